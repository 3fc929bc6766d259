//! The size limits of frames between servers, derived from the network's parameters. See journal/memory-limits.md.

use qpost_consensus::MAX_BLOCK_BYTES;
use qpost_dropbox::MAX_REPAIR_PAYLOAD_BYTES;
use qpost_net::{Limits, MAX_FRAME_BYTES};
use qpost_protocol::code::Code;
use qpost_protocol::parameters::{COLUMN_COUNT, FETCH_CELLS, MAX_PENDING_SUBMISSIONS, Parameters, get_input_lanes};
use qpost_protocol::poll::{LONG_POLL_ELEMENTS, SELECTOR_ELEMENT_COST, get_long_budget};
use qpost_protocol::window::MAX_SELECTOR_LENGTH;
use qpost_protocol::wire::{MAX_REQUEST_BYTES, MAX_SNAPSHOT_BYTES};

use super::Topic;

const ELEMENT_BYTES: usize = 4;
/// Added to every limit. It covers headers, masks, sets of servers, and the rounding of tensors to whole sharings.
const MARGIN_BYTES: usize = 512 << 10;
/// The bytes of one round's batches from all servers together.
const BATCH_BUDGET_BYTES: usize = 512 << 20;
/// Holds a few snapshots, or the shares that several servers repair.
const QUEUE_POOL_BYTES: usize = 256 << 20;

/// Returns a bound on the elements that one server deals to another in a layer of the polls.
fn get_max_dealing_elements(parameters: &Parameters, member_count: usize, threshold: usize) -> usize {
    let long_elements = (get_long_budget(parameters) / SELECTOR_ELEMENT_COST) as usize + MAX_SELECTOR_LENGTH;
    let poll_elements = parameters.client_capacity * LONG_POLL_ELEMENTS + long_elements;
    // The factor covers partly filled sharings, and an epoch with fewer key holders than members.
    3 * FETCH_CELLS * poll_elements / get_input_lanes(member_count, threshold).min(LONG_POLL_ELEMENTS)
}

/// Returns a bound on the elements that a key holder returns to a gateway, which may serve 16 times its part of the clients.
fn get_max_reply_elements(parameters: &Parameters, member_count: usize, code: Code) -> usize {
    (16 * parameters.client_capacity.div_ceil(member_count)).min(parameters.client_capacity)
        * FETCH_CELLS
        * code.get_group_codewords()
}

/// Returns the limits for a network of `member_count` servers with the privacy threshold `threshold`, whose narrowest
/// stored code is `code`.
pub fn derive_limits(parameters: &Parameters, member_count: usize, threshold: usize, code: Code) -> Limits {
    let client_capacity = parameters.client_capacity;
    let member_count = member_count.max(1);
    // The fewest lanes of an attempt that meets the round quorum.
    let lanes = (3 * threshold / 16).max(1);
    let cell_bytes = parameters.get_cell_layout().get_element_count() * ELEMENT_BYTES;
    let backlog_bytes = (MAX_PENDING_SUBMISSIONS * client_capacity + COLUMN_COUNT) * cell_bytes;
    let get_limit = |topic| {
        let payload_bytes = match topic {
            Topic::Consensus | Topic::Transaction => MAX_BLOCK_BYTES,
            Topic::Held | Topic::ChainSignature => 0,
            Topic::Relay => MAX_REQUEST_BYTES,
            Topic::PieceRequest | Topic::Undeliverable => MAX_PENDING_SUBMISSIONS * client_capacity,
            Topic::Forward | Topic::Pieces | Topic::Fetch => backlog_bytes.min(BATCH_BUDGET_BYTES / member_count),
            // A resharing packs twice. The second stage also deals the replicated digits and the mailboxes.
            Topic::Round | Topic::Preparation => 3 * backlog_bytes / (lanes * lanes),
            Topic::Rows => 3 * backlog_bytes / (lanes * code.get_lanes()),
            Topic::Poll => get_max_dealing_elements(parameters, member_count, threshold) * ELEMENT_BYTES,
            Topic::Reply => get_max_reply_elements(parameters, member_count, code) * ELEMENT_BYTES,
            Topic::Repair => MAX_REPAIR_PAYLOAD_BYTES,
        };
        (payload_bytes + MARGIN_BYTES).min(MAX_FRAME_BYTES)
    };
    Limits {
        frame_bytes: Topic::ALL.into_iter().map(|topic| (topic as u8, get_limit(topic))).collect(),
        large_frame_bytes: MAX_SNAPSHOT_BYTES,
        queue_bytes: get_limit(Topic::Round) + get_limit(Topic::Poll),
        queue_pool_bytes: QUEUE_POOL_BYTES,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use qpost_admin::plan::{Usage, compute_plan};
    use qpost_mpc::cost::Traffic;
    use qpost_mpc::{Lanes, Step};
    use qpost_protocol::codec::encode;
    use qpost_protocol::parameters::{MAILBOX_ELEMENTS, get_round_quorum, get_threshold};
    use qpost_protocol::poll::{FetchScheme, list_gateways};
    use qpost_protocol::reply::{PollOutcome, PollReply};
    use qpost_protocol::wire::MAX_RESPONSE_BYTES;
    use qpost_protocol::{ClientId, SubmissionId};

    use super::*;

    const SIZES: [(usize, usize); 9] = [
        (10, 2),
        (10, 5000),
        (13, 2000),
        (25, 5000),
        (60, 300),
        (100, 5000),
        (500, 5000),
        (1000, 2000),
        (1000, 50_000),
    ];

    #[test]
    fn saturated_round_with_the_fewest_servers_and_a_full_backlog_fits() {
        for (server_count, client_count) in SIZES {
            let parameters = Parameters::derive_defaults(server_count, client_count, Duration::from_secs(60), 0);
            let threshold = get_threshold(server_count);
            let limits =
                derive_limits(&parameters, server_count, threshold, Code::from_membership(server_count, threshold));
            let quorum = get_round_quorum(server_count, threshold);
            for live_count in [quorum, server_count] {
                let (mut traffic, code) =
                    (Traffic::new(server_count, live_count, threshold), Code::from_membership(server_count, threshold));
                traffic.add_round(client_count, client_count, get_input_lanes(server_count, threshold), code);
                for (step, sent_bytes) in traffic.share_bytes {
                    let topic = if step == Step::Rows { Topic::Rows } else { Topic::Round };
                    let frame_bytes = MAX_PENDING_SUBMISSIONS * sent_bytes / (live_count - threshold - 1);
                    let max_bytes = limits.frame_bytes[&(topic as u8)];
                    assert!(
                        frame_bytes <= max_bytes,
                        "{step:?} with {live_count} of {server_count} servers: {frame_bytes} > {max_bytes}"
                    );
                }
            }
            println!("{server_count} servers, {client_count} clients: {limits:?}");
        }
    }

    #[test]
    fn polls_of_all_clients_fit() {
        for (server_count, client_count) in SIZES {
            let parameters = Parameters::derive_defaults(server_count, client_count, Duration::from_secs(60), 0);
            let threshold = get_threshold(server_count);
            let limits =
                derive_limits(&parameters, server_count, threshold, Code::from_membership(server_count, threshold));
            let plan = compute_plan(server_count, client_count, Duration::from_secs(60), Usage::default()).unwrap();
            for step in [Step::PollSelectors, Step::PollProducts] {
                // The plan has the mean over all servers, of which at least half deal.
                let sent_bytes = 2 * plan.cost.server_bytes_per_round.by_step[step.get_name()] as usize;
                let frame_bytes = sent_bytes / (server_count - threshold - 1);
                let max_bytes = limits.frame_bytes[&(Topic::Poll as u8)];
                assert!(frame_bytes <= max_bytes, "{step:?} with {server_count} servers: {frame_bytes} > {max_bytes}");
            }
        }
    }

    #[test]
    fn replies_fit_if_all_fetches_are_narrow_and_the_fewest_servers_are_gateways() {
        // A client's identifier and its confirmations.
        const CLIENT_BYTES: usize = 64;
        for (server_count, client_count) in SIZES {
            let parameters = Parameters::derive_defaults(server_count, client_count, Duration::from_secs(60), 0);
            let epoch = crate::ledger::tests::create_genesis_state(server_count as u16).epoch;
            let (threshold, code) = (epoch.threshold, epoch.get_code());
            let live_count = get_round_quorum(server_count, threshold);
            let mut fetch_counts = vec![0; live_count];
            for client in (0..client_count as u32).map(ClientId) {
                let gateways = list_gateways(&epoch, SubmissionId { round: 1, client }).into_iter();
                let gateway = gateways.map(|id| usize::from(id.0)).find(|&index| index < live_count);
                gateway.inspect(|&index| fetch_counts[index] += 1);
            }
            let lanes = Lanes::choose(server_count, live_count, threshold).mailbox;
            let mailbox_bytes = (MAILBOX_ELEMENTS.div_ceil(lanes) + 2) * ELEMENT_BYTES;
            let poll_bytes = FetchScheme::from_epoch(&epoch).get_reply_share_length(true) * ELEMENT_BYTES;
            let frame_bytes = fetch_counts.iter().max().unwrap() * (poll_bytes.max(mailbox_bytes) + CLIENT_BYTES);
            let limits = derive_limits(&parameters, server_count, threshold, code);
            let max_bytes = limits.frame_bytes[&(Topic::Reply as u8)];
            assert!(
                frame_bytes <= max_bytes,
                "{server_count} servers, {client_count} clients: {frame_bytes} > {max_bytes}"
            );

            let poll_reply_bytes = encode(&PollReply::from_outcome(&epoch, PollOutcome::Deferred)).len();
            let response_bytes = poll_reply_bytes.max(server_count * (mailbox_bytes + 1)) + CLIENT_BYTES;
            assert!(response_bytes <= MAX_RESPONSE_BYTES, "{server_count} servers: response_bytes is {response_bytes}");
        }
    }

    #[test]
    fn frames_of_the_reference_network_have_at_most_2_mib() {
        let limits = derive_limits(
            &Parameters::derive_defaults(500, 5000, Duration::from_secs(60), 0),
            500,
            100,
            Code::from_lanes(72),
        );
        assert!(limits.frame_bytes.values().all(|&max_bytes| max_bytes <= 2 << 20), "{limits:?}");
    }
}
