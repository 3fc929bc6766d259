//! Rate limits. They count chunks per round, so that repair takes the same number of rounds in every network.

use std::time::Duration;

use qpost_protocol::code::Code;

use super::RepairView;
use super::message::{Query, Request};

/// A requester downloads all retained rows in this many rounds, and in k / n more for those that it decodes itself.
/// Long windows need all of them.
const FULL_REPAIR_ROUNDS: f64 = 45.0;
const MIN_CHUNKS_PER_ROUND: f64 = 70.0;
/// The factor by which the download rate rises for rows that too few members hold.
pub(super) const URGENT_RATE_FACTOR: f64 = 4.0;
/// The factor by which one peer may exceed its even share of the urgent download rate.
const PEER_RATE_FACTOR: f64 = 4.0;
const MIN_PEER_CHUNKS_PER_ROUND: f64 = 16.0;
/// The part of the download rate that a decoder may use. Decoding costs the network k times the data, so without this
/// limit one newcomer to cold caches would load every server with k / n of its own download.
const DECODING_RATE_FRACTION: f64 = 1.0 / 32.0;
const MIN_DECODING_CHUNKS_PER_ROUND: f64 = 40.0;
/// The part of its link that a requester may use.
const LINK_FRACTION: f64 = 0.5;
/// The cost of a small response, and of the fingerprint of one chunk, in sent chunks.
pub(super) const SMALL_RESPONSE_COST: f64 = 1.0 / 64.0;

/// Returns the chunks per round that a requester downloads.
pub(super) fn get_download_rate(view: &RepairView) -> f64 {
    let retained_rows = view.rows.end.saturating_sub(view.rows.start);
    let chunk_rows = view.codes.polled_lanes.min(view.codes.target_lanes);
    (retained_rows as f64 / chunk_rows as f64 / FULL_REPAIR_ROUNDS).max(MIN_CHUNKS_PER_ROUND)
}

/// Returns the most chunks per round that a requester downloads over a link of `bytes_per_second`.
pub(super) fn get_link_download_rate(bytes_per_second: u64, round_duration: Duration) -> f64 {
    let chunk_bytes = Code::from_lanes(1).get_row_bytes() as f64;
    (LINK_FRACTION * bytes_per_second as f64 * round_duration.as_secs_f64() / chunk_bytes).max(1.0)
}

/// Returns the stored shares of chunks that a decoder downloads per round.
pub(super) fn get_decoding_rate(view: &RepairView) -> f64 {
    (DECODING_RATE_FRACTION * get_download_rate(view)).max(MIN_DECODING_CHUNKS_PER_ROUND)
}

/// Returns the chunks per round that a server sends to all peers together.
pub(super) fn get_upload_rate(view: &RepairView) -> f64 {
    URGENT_RATE_FACTOR * get_download_rate(view)
}

/// Returns the chunks per round that a server sends to one peer.
pub(super) fn get_peer_upload_rate(view: &RepairView) -> f64 {
    (PEER_RATE_FACTOR * get_upload_rate(view) / view.members.len().max(1) as f64).max(MIN_PEER_CHUNKS_PER_ROUND)
}

/// Returns the cost of serving the valid `request`, in sent chunks.
pub(super) fn get_request_cost(request: &Request) -> f64 {
    let chunk_count: f64 =
        request.query.get_spans().iter().map(|span| span.count_chunks(request.encoding).max(1.0)).sum();
    match request.query {
        Query::Inventory(_) => SMALL_RESPONSE_COST,
        Query::Fingerprints { .. } => SMALL_RESPONSE_COST * (1.0 + chunk_count),
        Query::StoredShare(_) | Query::RepairedShare(_) => chunk_count,
    }
}
