//! Predicted traffic and storage. [`qpost_mpc::cost`] predicts the joint computations.

use std::collections::BTreeMap;

use qpost_mpc::cost::{Traffic, predict_row_count};
use qpost_mpc::{Lanes, add_slot_margin, choose_batch_size};
use qpost_protocol::code::Code;
use qpost_protocol::parameters::{CommitteeSizes, Parameters, get_input_lanes};
use qpost_protocol::poll::{FetchScheme, NONCE_ELEMENTS};
use qpost_protocol::submission::{SUBMISSION_MAC_ELEMENTS, SaveRule};
use qpost_protocol::table::count_line_rows;
use serde::Serialize;

use super::Usage;
use super::read_cost::{Repliers, add_fetch_steps, add_selectors, list_fetches};
use super::steps::{Presence, StepBytes, count_dense_bytes, predict_upload_bytes};

/// The round, epoch and lengths of a forwarded batch of submissions, without its two bitmaps.
const BATCH_HEADER_BYTES: f64 = 15.0;
/// A `Submit` with a digest, and its acknowledgement, without framing.
const SUBMIT_BYTES: f64 = 46.0;
/// The messages to each other server outside the joint computations: forwarding, replies and ledger votes.
const OTHER_MESSAGE_COUNT: f64 = 14.0;
/// The attempt header, frame header and authentication tag of one message. Measured.
const MESSAGE_OVERHEAD_BYTES: f64 = 27.0;
/// The ledger's bytes to each other server in a round. Measured at 100 servers under churn.
const LEDGER_BYTES_PER_PEER: f64 = 320.0;
/// What a server sends beyond the modelled messages, such as pulls, keep-alives and handshakes, per other server. Fitted to 500
/// servers on links that lose 1% of the packets. Without loss it is about a third of that.
const OTHER_BYTES_PER_PEER: f64 = 1300.0;
/// The bytes of the busiest established server relative to the mean of the fast ones. Measured over 12 rounds.
const BUSIEST_SERVER_FACTOR: f64 = 1.05;
/// The part of the dropbox that the mean newcomer gets before it leaves.
const COMPLETED_REPAIR_FRACTION: f64 = 0.955;
/// How often the chunks of a departed server are decoded: by their next owner, and some by a spare decoder before that.
const DECODINGS_PER_DEPARTURE: f64 = 1.2;
/// The bytes that repair sends for a stored one: 31 of 32 bits, and its requests and fingerprints.
const REPAIR_ENCODING_FACTOR: f64 = 0.975;
const SECONDS_PER_MONTH: f64 = 30.0 * 24.0 * 3600.0;

/// Returns the fraction of its stored bytes that the mean server uploads per hour: the shares of the newcomers that stay
/// long enough to get them, and k shares for each chunk whose decoder changes. A server that returns with its disk needs
/// only the rows of one hour, and decoders fetch older chunks only for newcomers. See journal/decoder-slots.md.
fn get_hourly_repair_fraction(code: Code, servers: f64, usage: Usage, retained_hours: f64) -> f64 {
    let newcomer_fraction = 1.0 - usage.returning_fraction;
    let decoder_fraction = code.get_lanes() as f64 * newcomer_fraction.min(DECODINGS_PER_DEPARTURE / servers);
    let returning_fraction = usage.returning_fraction / retained_hours.max(1.0);
    let stored_fraction = COMPLETED_REPAIR_FRACTION * newcomer_fraction + decoder_fraction + returning_fraction;
    usage.hourly_churn * REPAIR_ENCODING_FACTOR * stored_fraction
}

/// Returns the mean number of shares that a gateway sends to other members, if each is down with `absent_fraction`.
fn predict_relayed_shares(committee: CommitteeSizes, threshold: usize, absent_fraction: f64) -> f64 {
    let (rule, other_count) = (SaveRule::new(committee, threshold), committee.member_count - 1);
    let (mut subset_count, mut share_count) = (1.0, 0.0);
    for live_count in 0..=other_count {
        let probability = subset_count
            * (1.0 - absent_fraction).powi(live_count as i32)
            * absent_fraction.powi((other_count - live_count) as i32);
        share_count += probability * live_count as f64 * f64::from(rule.choose_grade(live_count + 1));
        subset_count *= (other_count - live_count) as f64 / (live_count + 1) as f64;
    }
    share_count
}

/// Returns what the busiest established server sends, if the mean one sends `mean`, of which `dealt_bytes` are dealings.
/// Light servers deal nothing, and newcomers answer few polls. Repair evens out the others.
fn predict_busiest_bytes(mean: &ByteBreakdown, dealt_bytes: f64, light_fraction: f64, usage: Usage) -> u64 {
    let reply_bytes = mean.by_step.get("poll return").copied().unwrap_or(0) as f64;
    // A newcomer repairs a full dropbox in about an hour.
    let established_fraction = (-usage.hourly_churn * (1.0 - usage.returning_fraction)).exp();
    let fast_bytes = (dealt_bytes + reply_bytes / established_fraction) / (1.0 - light_fraction);
    ((mean.total as f64 - dealt_bytes - reply_bytes + fast_bytes) * BUSIEST_SERVER_FACTOR) as u64
}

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
    /// The bytes that the mean server sends in a round. It receives about as many.
    pub server_bytes_per_round: ByteBreakdown,
    /// Their total for the busiest server that is no newcomer, as its mean over a dozen rounds.
    pub busiest_server_bytes_per_round: u64,
    /// The bytes that this server sends and receives in 30 days.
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

/// Predicts the cost of a network with a full dropbox, in which every server is live.
pub(super) fn predict_cost(parameters: &Parameters, scheme: FetchScheme, presence: Presence, usage: Usage) -> Cost {
    let FetchScheme { threshold, code, holder_count: server_count, .. } = scheme;
    let input_lanes = get_input_lanes(server_count, threshold);
    let (lanes, capacity) = (Lanes::choose_healthy(server_count, threshold), parameters.client_capacity);
    let cell_count = add_slot_margin(presence.online_count).min(capacity);
    let rows_per_round = predict_row_count(cell_count, lanes) as u64 + count_line_rows(capacity as u64);
    let retained_rounds =
        parameters.retention_rounds.min(parameters.storage_budget_bytes / (rows_per_round * code.get_row_bytes()));
    let server_storage_bytes = retained_rounds * rows_per_round * code.get_row_bytes();

    // A newcomer repairs a full dropbox in about an hour.
    let reads = (scheme, Repliers::new(scheme, usage.hourly_churn * (1.0 - usage.returning_fraction)));
    let fetches = list_fetches(reads, presence, rows_per_round, retained_rounds * rows_per_round, parameters);
    let mut traffic = Traffic::from_healthy_network(server_count, threshold);
    traffic.add_preparation(cell_count, choose_batch_size(cell_count) as usize);
    traffic.add_round(cell_count, capacity, input_lanes, code);
    add_selectors(&mut traffic, parameters, reads, &fetches);

    let committee = CommitteeSizes::from_holder_count(server_count);
    let (member_count, reconstruct_count) = (committee.member_count as f64, committee.reconstruct_count as f64);
    let (servers, clients) = (server_count as f64, presence.online_count as f64);
    let cell_rows = parameters.get_cell_layout().get_element_count().div_ceil(input_lanes);
    let upload_bytes = predict_upload_bytes(scheme, cell_rows, SUBMISSION_MAC_ELEMENTS);
    // Key holders that have left stay in their committees until the epoch ends.
    let epoch_hours = parameters.epoch_rounds as f64 * parameters.get_round_duration().as_secs_f64() / 3600.0;
    let share_count = predict_relayed_shares(committee, threshold, (usage.hourly_churn * epoch_hours / 2.0).min(0.1));
    let relay_bytes = share_count * upload_bytes / reconstruct_count + (member_count - 1.0) * MESSAGE_OVERHEAD_BYTES;
    let part_bytes = count_dense_bytes(NONCE_ELEMENTS) + upload_bytes / servers;
    let round_seconds = parameters.get_round_duration().as_secs_f64();
    let repair_fraction =
        get_hourly_repair_fraction(code, servers, usage, retained_rounds as f64 * round_seconds / 3600.0);
    let message_count = ((2 * traffic.layer_count + traffic.opening_count) as f64 + OTHER_MESSAGE_COUNT) * servers;

    let mut server_steps = vec![
        ("relay", clients / servers * relay_bytes),
        ("forward", clients * (part_bytes + 2.0 * member_count / 8.0) + servers * BATCH_HEADER_BYTES),
        ("ledger", servers * LEDGER_BYTES_PER_PEER),
        ("connections", servers * OTHER_BYTES_PER_PEER),
        ("repair", server_storage_bytes as f64 * repair_fraction * round_seconds / 3600.0),
        ("framing", traffic.get_overhead_bytes() as f64 + message_count * MESSAGE_OVERHEAD_BYTES),
    ];
    server_steps.extend(traffic.share_bytes.iter().map(|(step, &bytes)| (step.get_name(), bytes as f64)));
    let client_steps = vec![
        ("submission", upload_bytes + member_count * SUBMIT_BYTES),
        ("framing", 2.0 * (member_count + 1.0) * MESSAGE_OVERHEAD_BYTES),
    ];
    let mut steps = StepBytes { server: server_steps, client: client_steps };
    add_fetch_steps(&mut steps, parameters, reads, &fetches);
    let (server, client) = (ByteBreakdown::from_steps(&steps.server), ByteBreakdown::from_steps(&steps.client));
    let dealt_bytes = traffic.share_bytes.values().sum::<usize>() as f64;
    let light_fraction = usage.slow_fraction.min(threshold as f64 / servers);
    let busiest_server_bytes_per_round = predict_busiest_bytes(&server, dealt_bytes, light_fraction, usage);
    let scale_to_month = |bytes: u64| (bytes as f64 * SECONDS_PER_MONTH / round_seconds) as u64;
    Cost {
        server_bytes_per_month: scale_to_month(2 * busiest_server_bytes_per_round),
        busiest_server_bytes_per_round,
        client_bytes_per_month: scale_to_month(client.total),
        server_bytes_per_round: server,
        client_bytes_per_round: client,
        rows_per_round,
        retained_rounds,
        server_storage_bytes,
    }
}
