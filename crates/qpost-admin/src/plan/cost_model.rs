//! Predicted traffic and storage. [`qpost_mpc::cost`] predicts the joint computations.

use std::collections::BTreeMap;

use qpost_mpc::cost::{Traffic, predict_row_count};
use qpost_mpc::poll::get_expansion_lanes;
use qpost_mpc::{Lanes, Layout, Step, add_slot_margin, balance_lanes, choose_batch_size};
use qpost_protocol::parameters::{
    BODY_ELEMENTS, CommitteeSizes, FETCH_CELLS, MAILBOX_ELEMENTS, Parameters, get_dealer_quorum, get_degree,
    get_input_lanes,
};
use qpost_protocol::poll::NONCE_ELEMENTS;
use qpost_protocol::poll::{FETCH_MAC_ELEMENTS, FetchHeader, FetchScheme};
use qpost_protocol::submission::SUBMISSION_MAC_ELEMENTS;
use qpost_protocol::window::{MAX_WINDOW_ROWS, Window};
use serde::Serialize;

/// An element of a submission, a fetch or a reply.
const DENSE_ELEMENT_BYTES: f64 = 31.0 / 8.0;
/// The client, nonce, header, epoch and length of a forwarded fetch.
const FETCH_HEADER_BYTES: f64 = 25.0;
/// The round, epoch and lengths of a forwarded batch of submissions, without its two bitmaps.
const BATCH_HEADER_BYTES: f64 = 15.0;
/// A `Submit` with a digest, and its acknowledgement, without framing.
const SUBMIT_BYTES: f64 = 45.0;
/// The messages to each other server outside the joint computations: forwarding, replies and ledger votes.
const OTHER_MESSAGE_COUNT: f64 = 14.0;
/// The attempt header, frame header and authentication tag of one message. Measured.
const MESSAGE_OVERHEAD_BYTES: f64 = 25.0;
/// The ledger's bytes to each other server in a round. Measured at 60 and 500 servers.
const LEDGER_BYTES_PER_PEER: f64 = 240.0;
/// The headers, masks and check that a layer sends to each other server.
const LAYER_BYTES_PER_PEER: f64 = 80.0;
/// The fraction of the servers that is replaced in an hour.
const HOURLY_CHURN: f64 = 0.1;

/// Returns the fraction of its stored bytes that the mean server uploads per hour: the shares of the newcomers that stay
/// long enough to get them, and k shares for each chunk whose decoder changes. See journal/steady-repair.md.
fn get_hourly_repair_fraction(code: qpost_protocol::code::Code, servers: f64) -> f64 {
    HOURLY_CHURN * (0.945 + 1.5 * code.get_lanes() as f64 / servers)
}
/// The fraction of an ordinary client's fetches that are sweeps.
const SWEEP_FRACTION: f64 = 1.0 / 97.0;
/// The rows of a sweep, except for the one in [`FULL_SWEEP_PERIOD`] that covers all.
const SWEEP_ROWS: u64 = 200_000;
const FULL_SWEEP_PERIOD: usize = 11;
const SECONDS_PER_MONTH: f64 = 30.0 * 24.0 * 3600.0;

/// Bytes by protocol step.
#[derive(Clone, Debug, Serialize)]
pub struct ByteBreakdown {
    /// The sum of `by_step`.
    pub total: u64,
    /// The bytes of each step.
    pub by_step: BTreeMap<&'static str, u64>,
}

impl ByteBreakdown {
    fn from_steps(steps: &[(&'static str, f64)]) -> Self {
        let by_step: BTreeMap<_, _> = steps.iter().map(|&(step, bytes)| (step, bytes as u64)).collect();
        Self { total: by_step.values().sum(), by_step }
    }
}

/// The predicted cost of a network. It depends on who is online, and not on their mail.
#[derive(Clone, Debug, Serialize)]
pub struct Cost {
    /// The bytes that a server sends in a round. It receives about as many.
    pub server_bytes_per_round: ByteBreakdown,
    /// The bytes that a server sends and receives in 30 days.
    pub server_bytes_per_month: u64,
    /// The bytes that a client sends and receives in a round, for each of its mailboxes.
    pub client_bytes_per_round: ByteBreakdown,
    /// The same in 30 days online.
    pub client_bytes_per_month: u64,
    /// The rows that a round adds to the dropbox.
    pub rows_per_round: u64,
    /// The rounds for which the storage budget lets the dropbox keep a row.
    pub retained_rounds: u64,
    /// The size of a server's shares of those rows.
    pub server_storage_bytes: u64,
}

/// The mailboxes that take part in a round.
#[derive(Clone, Copy)]
pub(super) struct Presence {
    pub online_count: usize,
    /// The online mailboxes whose windows always cover all rows.
    pub long_count: usize,
}

/// Adds the layers of `count` fetches of `window`.
fn add_fetches(traffic: &mut Traffic, scheme: FetchScheme, window: Window, count: usize) {
    let (lanes, batches) = (scheme.input_lanes, scheme.list_batches(&FetchHeader { window, ..FetchHeader::default() }));
    let tile_count = count * window.get_selector_length(scheme.code).div_ceil(lanes);
    let mut add_sharings =
        |step, count, degree| traffic.add_transposition(step, Layout::new([count, 1, 1], 1, degree), 1);
    if scheme.is_long(window) {
        // Each fetch has one lane of the digits and of their products.
        let fetch_lanes =
            balance_lanes(count, get_expansion_lanes(scheme.holder_count, scheme.holder_count, scheme.threshold));
        let fetch_tiles = count.div_ceil(fetch_lanes);
        let product_count = FETCH_CELLS * tile_count / count.max(1) * fetch_tiles;
        add_sharings(Step::PollSelectors, fetch_tiles * scheme.get_input_rows(window), scheme.get_input_degree());
        add_sharings(Step::PollProducts, product_count, 2 * (scheme.threshold + fetch_lanes - 1));
        add_sharings(Step::PollLongSelectors, batches.len() * tile_count, scheme.get_input_degree());
    } else {
        // Two clients' selectors form one sharing, which needs t + 2 `lanes` dealers.
        add_sharings(Step::PollSelectors, (batches.len() * tile_count).div_ceil(2), 2 * lanes - 1);
    }
}

/// Predicts the cost of a network with a full dropbox, in which every server is live.
pub(super) fn predict_cost(parameters: &Parameters, scheme: FetchScheme, presence: Presence) -> Cost {
    let FetchScheme { threshold, code, holder_count: server_count, .. } = scheme;
    let input_lanes = get_input_lanes(server_count, threshold);
    let (lanes, capacity) = (Lanes::choose(server_count, server_count, threshold), parameters.client_capacity);
    let cell_count = add_slot_margin(presence.online_count).min(capacity);
    let rows_per_round = predict_row_count(cell_count, lanes) as u64;
    let retained_rounds =
        parameters.retention_rounds.min(parameters.storage_budget_bytes / (rows_per_round * code.get_row_bytes()));
    let server_storage_bytes = retained_rounds * rows_per_round * code.get_row_bytes();

    let ordinary_count = presence.online_count - presence.long_count;
    let sweep_count = (ordinary_count as f64 * SWEEP_FRACTION).round() as usize;
    let fetches = [
        (scheme.get_max_short_rows(), ordinary_count - sweep_count),
        (SWEEP_ROWS, sweep_count - sweep_count / FULL_SWEEP_PERIOD),
        (MAX_WINDOW_ROWS, presence.long_count + sweep_count / FULL_SWEEP_PERIOD),
    ];
    let fetches = fetches.map(|(rows, count)| (Window::from(0..rows.min(retained_rounds * rows_per_round)), count));
    let mut traffic = Traffic::new(server_count, server_count, threshold);
    traffic.add_preparation(cell_count, choose_batch_size(cell_count) as usize);
    traffic.add_round(cell_count, capacity, input_lanes, code);
    fetches.iter().for_each(|&(window, count)| add_fetches(&mut traffic, scheme, window, count));
    let layer_count = traffic.layer_count + if scheme.is_long(fetches[1].0) { 3 } else { 2 };

    let committee = CommitteeSizes::from_holder_count(server_count);
    let (member_count, reconstruct_count) = (committee.member_count as f64, committee.reconstruct_count as f64);
    let (servers, clients) = (server_count as f64, presence.online_count as f64);
    let count_bytes = |element_count: usize| element_count as f64 * DENSE_ELEMENT_BYTES;
    // The sub-shares of `threshold` holders come from PRFs.
    let predict_upload = |row_count: usize, mac_length: usize| {
        count_bytes(mac_length * server_count + row_count * (server_count - threshold))
    };
    let cell_rows = parameters.get_cell_layout().get_element_count().div_ceil(input_lanes);
    let upload_bytes = predict_upload(cell_rows, SUBMISSION_MAC_ELEMENTS);
    let relay_bytes = (member_count - 1.0) * (upload_bytes / reconstruct_count + MESSAGE_OVERHEAD_BYTES);
    let part_bytes = count_bytes(NONCE_ELEMENTS) + upload_bytes / servers;
    let predict_fetch_parts = |&(window, count): &(Window, usize)| {
        count as f64
            * (predict_upload(scheme.get_input_rows(window), FETCH_MAC_ELEMENTS) / servers + FETCH_HEADER_BYTES)
    };
    let (reply_bytes, mailbox_elements) =
        (count_bytes(FETCH_CELLS * BODY_ELEMENTS), MAILBOX_ELEMENTS.div_ceil(lanes.mailbox) + 2);
    let mailbox_quorum = get_dealer_quorum(threshold, get_degree(threshold, lanes.mailbox));
    let mailbox_bytes = count_bytes((mailbox_quorum + threshold) * mailbox_elements);
    let syndrome_bytes = count_bytes(server_count - scheme.get_reply_quorum(false));
    let round_seconds = parameters.get_round_duration().as_secs_f64();
    let message_count = ((2 * layer_count + traffic.opening_count) as f64 + OTHER_MESSAGE_COUNT) * servers;

    let mut server_steps = vec![
        ("relay", clients / servers * relay_bytes),
        ("forward", clients * (part_bytes + 2.0 * member_count / 8.0) + servers * BATCH_HEADER_BYTES),
        ("poll forward", fetches.iter().map(predict_fetch_parts).sum()),
        ("poll return", clients * count_bytes(scheme.get_reply_share_length(false))),
        ("mailbox return", clients * count_bytes(mailbox_elements)),
        ("clients", clients / servers * (reply_bytes + mailbox_bytes)),
        ("ledger", servers * LEDGER_BYTES_PER_PEER),
        ("repair", server_storage_bytes as f64 * get_hourly_repair_fraction(code, servers) * round_seconds / 3600.0),
        ("framing", layer_count as f64 * servers * LAYER_BYTES_PER_PEER + message_count * MESSAGE_OVERHEAD_BYTES),
    ];
    server_steps.extend(traffic.share_bytes.iter().map(|(step, &bytes)| (step.get_name(), bytes as f64)));
    let client_steps = [
        ("submission", upload_bytes + member_count * SUBMIT_BYTES),
        ("polls", predict_upload(scheme.get_max_input_rows(), FETCH_MAC_ELEMENTS) + syndrome_bytes),
        ("poll_replies", reply_bytes),
        ("mailbox", mailbox_bytes),
        ("framing", 2.0 * (member_count + 1.0) * MESSAGE_OVERHEAD_BYTES),
    ];
    let (server, client) = (ByteBreakdown::from_steps(&server_steps), ByteBreakdown::from_steps(&client_steps));
    let scale_to_month = |bytes: u64| (bytes as f64 * SECONDS_PER_MONTH / round_seconds) as u64;
    Cost {
        server_bytes_per_month: scale_to_month(2 * server.total),
        client_bytes_per_month: scale_to_month(client.total),
        server_bytes_per_round: server,
        client_bytes_per_round: client,
        rows_per_round,
        retained_rounds,
        server_storage_bytes,
    }
}
