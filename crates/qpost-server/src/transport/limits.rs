//! The size limits of frames between servers, derived from the ledger's state. See journal/memory-limits.md.

use std::collections::BTreeMap;

use qpost_consensus::MAX_BLOCK_BYTES;
use qpost_dropbox::MAX_REPAIR_PAYLOAD_BYTES;
use qpost_mpc::sizes::{AttemptBounds, get_max_message_bytes};
use qpost_mpc::{BodyLayout, Lanes};
use qpost_net::{Limits, MAX_FRAME_BYTES};
use qpost_protocol::code::Code;
use qpost_protocol::parameters::{
    COLUMN_COUNT, FETCH_CELLS, MAX_PENDING_SUBMISSIONS, MIN_SERVERS, Parameters, get_input_lanes,
};
use qpost_protocol::poll::{
    FetchScheme, LONG_POLL_ELEMENTS, SELECTOR_ELEMENT_COST, derive_selector_length, get_long_budget,
};
use qpost_protocol::selector::MAX_SELECTOR_LENGTH;
use qpost_protocol::wire::{MAX_REQUEST_BYTES, MAX_SNAPSHOT_BYTES};

use super::Topic;
use crate::inputs::{MAX_WINDOW_EPOCHS, get_max_window_bytes};
use crate::ledger::LedgerState;

const ELEMENT_BYTES: usize = 4;
/// Added to every limit. It covers headers, masks, sets of servers, and the rounding of tensors to whole sharings.
const MARGIN_BYTES: usize = 512 << 10;
/// The bytes of one round's batches from all servers together.
const BATCH_BUDGET_BYTES: usize = 512 << 20;
/// The bytes of one layer's dealings from all servers together, above which an attempt takes less of a backlog.
const LAYER_BUDGET_BYTES: usize = 1 << 30;
const MAX_SERVER_SET_BYTES: usize = (1 << u16::BITS) / 8;
/// Holds a few snapshots, or the shares that several servers repair.
const QUEUE_POOL_BYTES: usize = 256 << 20;
/// The topics whose payloads wait in a queue or an inbox, besides those of the pipelines.
const QUEUED_TOPICS: [Topic; 5] = [Topic::Forward, Topic::Pieces, Topic::Fetch, Topic::PieceRequest, Topic::Reply];

/// Returns a bound on the elements that one server deals to another in a layer of the polls.
fn get_max_dealing_elements(parameters: &Parameters, fetch_lanes: usize) -> usize {
    let long_elements = (get_long_budget(parameters) / SELECTOR_ELEMENT_COST) as usize + MAX_SELECTOR_LENGTH;
    let short_elements = derive_selector_length(parameters).max(LONG_POLL_ELEMENTS);
    // Two units of the budget are at most one batch per column.
    let poll_elements = qpost_protocol::poll::get_batch_budget(parameters).min(2 * parameters.client_capacity)
        * short_elements
        + long_elements;
    // The factor covers partly filled sharings, and the halved lanes of a robust attempt.
    3 * FETCH_CELLS * poll_elements / fetch_lanes.min(LONG_POLL_ELEMENTS)
}

/// Returns a bound on the elements that a key holder returns to a gateway, which may serve 16 times its part of the scheduled polls.
fn get_max_reply_elements(parameters: &Parameters, member_count: usize, code: Code) -> usize {
    (8 * parameters.client_capacity.div_ceil(member_count)).min(parameters.client_capacity)
        * COLUMN_COUNT
        * code.get_group_codewords()
}

/// Returns the bytes to which a committee member limits each of its batches.
pub fn get_batch_budget(parameters: &Parameters, member_count: usize) -> usize {
    let cell_bytes = parameters.get_cell_layout().get_element_count() * ELEMENT_BYTES;
    let backlog_bytes = (MAX_PENDING_SUBMISSIONS * parameters.client_capacity + COLUMN_COUNT) * cell_bytes;
    backlog_bytes.min(BATCH_BUDGET_BYTES / member_count.max(1))
}

/// Returns the most submissions that a key holder brings into an attempt on `state`.
pub fn get_max_cell_count(state: &LedgerState) -> usize {
    NetworkSizes::from_state(state).get_attempt_bounds().cell_count
}

/// Returns the bytes of shares in the longest dealing of the largest shuffle on `state`.
pub fn get_max_dealing_bytes(state: &LedgerState) -> usize {
    NetworkSizes::from_state(state).get_attempt_bounds().get_shuffle_bytes()
}

/// The values of the ledger's state on which the sizes of messages depend.
#[derive(Debug)]
struct NetworkSizes<'a> {
    parameters: &'a Parameters,
    member_count: usize,
    threshold: usize,
    round_quorum: usize,
    /// The stored code with the fewest lanes.
    code: Code,
    /// The lanes of a submission in the open epochs that have the fewest, up to as many as a window has.
    input_lanes: Vec<usize>,
    /// The fewest lanes of a fetch.
    fetch_lanes: usize,
    /// The fewest lanes of the latest commit's mailboxes and of their partitions.
    mailbox_lanes: Option<usize>,
    /// The elements of a dealing that recovers them. A commit of protocol version 5 has tagged all partitions.
    recovery_elements: usize,
    /// The layout of the latest commit's bodies.
    body_layout: Option<BodyLayout>,
}

impl<'a> NetworkSizes<'a> {
    fn from_state(state: &'a LedgerState) -> Self {
        let mut input_lanes = Vec::from_iter(state.iter_open_epochs().map(|epoch| epoch.input_lanes));
        input_lanes.sort_unstable();
        input_lanes.truncate(MAX_WINDOW_EPOCHS);
        let fetch_lanes = state.iter_open_epochs().map(|epoch| FetchScheme::from_epoch(epoch).input_lanes);
        Self {
            parameters: state.get_parameters(),
            member_count: state.members.len().max(state.get_round_quorum()),
            threshold: state.threshold,
            round_quorum: state.get_round_quorum(),
            code: Code::from_lanes(state.codes.stored_lanes.first().copied().unwrap_or(1)),
            input_lanes,
            fetch_lanes: fetch_lanes.fold(get_input_lanes(state.members.len(), state.threshold), usize::min),
            mailbox_lanes: (state.list_partitions().iter().flatten().map(|partition| partition.layout.lanes))
                .chain(state.committed.as_ref().map(|committed| committed.mailbox_layout.lanes))
                .min(),
            recovery_elements: state.committed.as_ref().map(|committed| committed.mailbox_layout).map_or(0, |layout| {
                let is_partitioned = layout.get_total_layout() != layout;
                if is_partitioned { layout.client_count * layout.get_row_count() / layout.lanes } else { 0 }
            }),
            body_layout: state.find_committed_bodies().map(|(_, layout)| layout),
        }
    }

    /// Returns the largest attempt. It has the cells of [`MAX_PENDING_SUBMISSIONS`] full rounds, or fewer if their messages
    /// exceed the budget. With those of a round and a half, a backlog still drains while all clients are online.
    fn get_attempt_bounds(&self) -> AttemptBounds {
        let Self { parameters: &Parameters { client_capacity, .. }, member_count, threshold, code, .. } = *self;
        let mut lanes = Lanes::choose_after_failures(member_count, self.round_quorum, threshold);
        lanes.mailbox =
            self.mailbox_lanes.map_or(lanes.mailbox, |committed_lanes| committed_lanes.clamp(1, lanes.mailbox));
        let create_bounds = |half_round_count: usize| AttemptBounds {
            member_count,
            threshold,
            lanes,
            client_capacity,
            cell_count: half_round_count * client_capacity / 2 + COLUMN_COUNT,
            input_lanes: self.input_lanes.clone(),
            code,
        };
        let is_within_budget = |bounds: &AttemptBounds| {
            bounds.get_shuffle_bytes().max(bounds.get_row_bytes()) <= LAYER_BUDGET_BYTES / member_count.max(MIN_SERVERS)
        };
        (4..=2 * MAX_PENDING_SUBMISSIONS)
            .rev()
            .map(create_bounds)
            .find(is_within_budget)
            .unwrap_or_else(|| create_bounds(3))
    }

    /// Returns a bound on a report and on a manifest. Each has two sets for each epoch.
    fn get_max_report_bytes(&self) -> usize {
        2 * (get_max_window_bytes(self.parameters.client_capacity) + MAX_WINDOW_EPOCHS * MAX_SERVER_SET_BYTES)
    }

    /// Returns a bound on the elements of a dealing of the polls, and of the syndromes in their correction.
    fn get_max_poll_elements(&self) -> usize {
        let syndrome_count = self.member_count.saturating_sub(self.threshold + self.fetch_lanes);
        let correction_elements =
            self.parameters.client_capacity.div_ceil(self.code.get_fetch_lanes()) * syndrome_count;
        get_max_dealing_elements(self.parameters, self.fetch_lanes).max(correction_elements)
    }

    fn derive_limits(&self) -> Limits {
        let (&Self { parameters, member_count, code, .. }, bounds) = (self, self.get_attempt_bounds());
        let get_payload_bytes = |topic| match topic {
            Topic::Consensus | Topic::Transaction => MAX_BLOCK_BYTES,
            Topic::Held | Topic::ChainSignature | Topic::Attestation | Topic::KeyMask => 0,
            Topic::Relay => MAX_REQUEST_BYTES,
            Topic::PieceRequest => MAX_PENDING_SUBMISSIONS * parameters.client_capacity,
            Topic::Undeliverable => get_max_window_bytes(parameters.client_capacity),
            Topic::Forward | Topic::Pieces | Topic::Fetch => get_batch_budget(parameters, member_count),
            // Key holders can differ in their submissions, and a manifest has those that a majority holds.
            Topic::Round => {
                get_max_message_bytes(bounds.get_shuffle_bytes().max(self.recovery_elements * ELEMENT_BYTES))
                    .max(2 * bounds.get_syndrome_bytes())
                    .max(self.get_max_report_bytes())
            }
            Topic::Preparation => get_max_message_bytes(bounds.get_preparation_bytes()),
            Topic::Rows => {
                let committed_elements = self.body_layout.map_or(0, |layout| layout.get_message_elements(code));
                get_max_message_bytes(bounds.get_row_bytes()).max(committed_elements * ELEMENT_BYTES)
            }
            Topic::Poll => self.get_max_poll_elements() * ELEMENT_BYTES,
            Topic::Reply => get_max_reply_elements(parameters, member_count, code) * ELEMENT_BYTES,
            Topic::Repair => MAX_REPAIR_PAYLOAD_BYTES,
        };
        let get_limit = |topic| (get_payload_bytes(topic) + MARGIN_BYTES).min(MAX_FRAME_BYTES);
        let pipelines = [Topic::Round, Topic::Preparation, Topic::Poll];
        Limits {
            frame_bytes: Topic::ALL.into_iter().map(|topic| (topic as u8, get_limit(topic))).collect(),
            large_frame_bytes: MAX_SNAPSHOT_BYTES,
            queue_bytes: get_limit(Topic::Round).max(get_limit(Topic::Rows)) + get_limit(Topic::Poll),
            queue_pool_bytes: QUEUE_POOL_BYTES,
            // An honest server can be two layers ahead of the others, and have a much larger batch.
            held_bytes: 2 * pipelines.map(get_limit).into_iter().fold(0, usize::max) + get_limit(Topic::Forward),
            held_topics: pipelines.iter().chain(&QUEUED_TOPICS).map(|&topic| topic as u8).collect(),
        }
    }
}

/// The highest limits of the latest two stages. An attempt keeps the state with which it began, and a peer may be one
/// commit behind, so limits must not fall at once.
#[derive(Default)]
pub struct LimitHistory(BTreeMap<u64, Limits>);

fn raise_limits(limits: &mut Limits, other: &Limits) {
    limits.frame_bytes.iter_mut().for_each(|(topic, max_bytes)| *max_bytes = other.frame_bytes[topic].max(*max_bytes));
    limits.queue_bytes = limits.queue_bytes.max(other.queue_bytes);
    limits.held_bytes = limits.held_bytes.max(other.held_bytes);
}

impl LimitHistory {
    /// Records the limits of `state`, and returns those that the mesh must apply.
    pub fn update_limits(&mut self, state: &LedgerState) -> Limits {
        let mut limits = NetworkSizes::from_state(state).derive_limits();
        raise_limits(self.0.entry(state.stage).or_insert_with(|| limits.clone()), &limits);
        self.0.retain(|&stage, _| stage.abs_diff(state.stage) <= 1);
        self.0.values().for_each(|recorded| raise_limits(&mut limits, recorded));
        limits
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use qpost_admin::plan::{Usage, compute_plan};
    use qpost_mpc::Step;
    use qpost_mpc::cost::Traffic;
    use qpost_protocol::codec::encode;
    use qpost_protocol::mailbox::SumSet;
    use qpost_protocol::parameters::{get_round_quorum, get_threshold};
    use qpost_protocol::poll::{MAX_HEADER_BYTES, list_gateways};
    use qpost_protocol::reply::{PollOutcome, PollReply};
    use qpost_protocol::submission::SUBMISSION_MAC_ELEMENTS;
    use qpost_protocol::wire::MAX_RESPONSE_BYTES;
    use qpost_protocol::{ClientId, SubmissionId};

    use super::*;

    const SIZES: [(usize, usize); 11] = [
        (10, 2),
        (10, 5000),
        (13, 2000),
        (25, 5000),
        (60, 300),
        (100, 5000),
        (100, 10_000),
        (500, 5000),
        (1000, 2000),
        (1000, 50_000),
        (1000, 65_536),
    ];

    /// Returns the sizes of a network without a commit, whose members are the key holders of its only epoch.
    fn create_sizes(parameters: &Parameters, member_count: usize, threshold: usize, code: Code) -> NetworkSizes<'_> {
        let lanes = get_input_lanes(member_count, threshold);
        NetworkSizes {
            parameters,
            member_count,
            threshold,
            round_quorum: get_round_quorum(member_count, threshold),
            code,
            input_lanes: vec![lanes],
            fetch_lanes: lanes,
            mailbox_lanes: None,
            recovery_elements: 0,
            body_layout: None,
        }
    }

    fn derive_limits(parameters: &Parameters, member_count: usize, threshold: usize, code: Code) -> Limits {
        create_sizes(parameters, member_count, threshold, code).derive_limits()
    }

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

    /// Iterates over each threshold and client capacity, with every membership from its round quorum upwards.
    fn iter_memberships() -> impl Iterator<Item = (Parameters, usize, usize)> {
        [(1, 5000), (2, 40), (16, 95), (16, 6250), (100, 300), (100, 6250)].into_iter().flat_map(
            |(threshold, capacity)| {
                let parameters = Parameters::derive_defaults(500, capacity, Duration::from_secs(60), 0);
                let member_counts =
                    (0..5 * threshold + 5).filter(move |&count| count >= get_round_quorum(count, threshold));
                member_counts.map(move |member_count| (parameters.clone(), member_count, threshold))
            },
        )
    }

    #[test]
    fn largest_attempt_fits_at_every_membership_with_the_fewest_lanes() {
        for (parameters, member_count, threshold) in iter_memberships() {
            for (input_lanes, code) in [
                (1, Code::from_lanes(1)),
                (get_input_lanes(member_count, threshold), Code::from_membership(member_count, threshold)),
            ] {
                let sizes = NetworkSizes {
                    input_lanes: vec![input_lanes],
                    ..create_sizes(&parameters, member_count, threshold, code)
                };
                let (limits, max_cell_count) = (sizes.derive_limits(), sizes.get_attempt_bounds().cell_count);
                assert!(2 * max_cell_count >= 3 * parameters.client_capacity, "{sizes:?}");
                for (live_count, cell_count) in [sizes.round_quorum, member_count]
                    .into_iter()
                    .flat_map(|count| [(count, 0), (count, max_cell_count)])
                {
                    let mut traffic = Traffic::new(member_count, live_count, threshold);
                    traffic.add_round(cell_count, parameters.client_capacity, input_lanes, code);
                    for (step, frame_bytes) in traffic.message_bytes {
                        let topic = if step == Step::Rows { Topic::Rows } else { Topic::Round };
                        assert!(
                            frame_bytes + MARGIN_BYTES <= limits.frame_bytes[&(topic as u8)],
                            "{step:?}: {sizes:?}"
                        );
                    }
                }
            }
        }
    }

    #[test]
    fn requests_fit_at_every_membership() {
        for (parameters, holder_count, threshold) in iter_memberships() {
            let element_count = parameters.get_cell_layout().get_element_count();
            let envelope_elements =
                element_count.div_ceil(get_input_lanes(holder_count, threshold)) + SUBMISSION_MAC_ELEMENTS;
            assert!(holder_count * envelope_elements * ELEMENT_BYTES <= MAX_REQUEST_BYTES, "{holder_count} holders");

            let scheme = FetchScheme::new(&parameters, threshold, Code::from_lanes(1), holder_count);
            let fetch_count = (4 * parameters.client_capacity.div_ceil(holder_count)).min(parameters.client_capacity);
            let batch_bytes = fetch_count * (scheme.get_max_input_rows() * ELEMENT_BYTES + 45 + MAX_HEADER_BYTES);
            assert!(batch_bytes <= get_batch_budget(&parameters, holder_count), "{holder_count} holders");
        }
    }

    #[test]
    fn rows_of_a_commit_above_the_cap_fit() {
        let mut state = crate::ledger::tests::create_genesis_state(10);
        state.parameters.value.client_capacity = 10;
        let layout = BodyLayout { block_count: 120, block_size: 100, lanes: 1, degree: 2, lines: Default::default() };
        let sizes = NetworkSizes { body_layout: Some(layout), ..NetworkSizes::from_state(&state) };
        let max_bytes = sizes.derive_limits().frame_bytes[&(Topic::Rows as u8)];
        assert!(layout.get_message_elements(sizes.code) * ELEMENT_BYTES < max_bytes);
    }

    #[test]
    fn limits_fall_only_two_stages_after_a_join() {
        let [mut small, mut large] = [31, 50].map(crate::ledger::tests::create_genesis_state);
        small.threshold = large.threshold;
        [&mut small, &mut large].into_iter().for_each(|state| state.parameters.value.client_capacity = 5000);
        let mut history = LimitHistory::default();
        let mut get_limit = |state: &LedgerState| history.update_limits(state).frame_bytes[&(Topic::Round as u8)];
        let small_bytes = get_limit(&small);
        let has_fallen = [0, 1, 2].map(|stage| get_limit(&LedgerState { stage, ..large.clone() }) < small_bytes);
        assert_eq!(has_fallen, [false, false, true]);
    }

    #[test]
    fn polls_of_all_clients_fit() {
        for (server_count, client_count) in SIZES {
            let parameters = Parameters::derive_defaults(server_count, client_count, Duration::from_secs(60), 0);
            let threshold = get_threshold(server_count);
            let limits =
                derive_limits(&parameters, server_count, threshold, Code::from_membership(server_count, threshold));
            // Only clients that have been away send long fetches.
            for (step, online_fraction) in [(Step::PollSelectors, 1.0), (Step::PollProducts, 0.2)] {
                let usage = Usage { online_fraction, ..Usage::default() };
                let plan = compute_plan(server_count, client_count, Duration::from_secs(60), usage).unwrap();
                // The plan has the mean over all servers, of which at least half deal.
                let sent_bytes =
                    2 * *plan.cost.server_bytes_per_round.by_step.get(step.get_name()).unwrap_or(&0) as usize;
                assert!(sent_bytes > 0 || client_count < 5000, "{step:?} is absent with {server_count} servers");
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
            let mailbox_bytes = (SumSet::All.count_rows(lanes) + 2) * ELEMENT_BYTES;
            let poll_bytes = FetchScheme::from_epoch(&epoch)
                .get_reply_share_length(qpost_protocol::poll::FetchWidth::Narrow)
                * ELEMENT_BYTES;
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
