//! Rate limits. They count rows per round, so that repair takes the same number of rounds in every network.

use std::time::Duration;

use qpost_protocol::parameters::WINDOW_ROWS;
use tokio::time::Instant;

use super::RepairView;
use super::message::Query;

/// A requester downloads the recent window in at most this many rounds. The full rate assumes that it is full.
const WINDOW_REPAIR_ROUNDS: f64 = 80.0;
/// A requester downloads all of retention in at most this many rounds. At 10% churn in 60 rounds, 78% of the members
/// are older than that, and polls need 60%.
const FULL_REPAIR_ROUNDS: f64 = 150.0;
/// The fraction of the members that lack a window at the full rate, with 10% churn in 60 rounds. While fewer lack
/// it, a partly filled window is downloaded proportionally more slowly.
const FULL_RATE_LACKING_FRACTION: f64 = 0.12;
/// The download per round below which the rate is not reduced.
const MIN_REDUCED_BYTES_PER_ROUND: f64 = 640e3;
/// The factor by which the download rate rises for rows that too few members hold.
pub(super) const URGENT_RATE_FACTOR: f64 = 4.0;
/// The factor by which one peer may exceed its even share of the urgent download rate.
const PEER_RATE_FACTOR: f64 = 4.0;
const MIN_PEER_ROWS_PER_ROUND: f64 = 16.0;
/// The cost of a small response, and of the fingerprint of one row, in sent rows.
const SMALL_RESPONSE_COST: f64 = 1.0 / 64.0;

/// Returns the rows per round that a requester downloads at the full rate.
pub(super) fn get_download_rate(view: &RepairView) -> f64 {
    scale_download_rate(view, 1.0)
}

fn scale_download_rate(view: &RepairView, factor: f64) -> f64 {
    let retained_rows = view.rows.end.saturating_sub(view.rows.start);
    let window_rows = (factor * WINDOW_ROWS as f64).max(retained_rows.min(WINDOW_ROWS) as f64);
    (window_rows / WINDOW_REPAIR_ROUNDS).max(retained_rows as f64 / FULL_REPAIR_ROUNDS)
}

/// Returns what a row of `row_bytes` that `lacking_fraction` of the members lack counts against the full rate, in rows.
pub(super) fn get_reduced_row_cost(view: &RepairView, row_bytes: usize, lacking_fraction: f64) -> f64 {
    let factor = (lacking_fraction / FULL_RATE_LACKING_FRACTION).clamp(1.0 / URGENT_RATE_FACTOR, 1.0);
    let reduced_rate = scale_download_rate(view, factor).max(MIN_REDUCED_BYTES_PER_ROUND / row_bytes as f64);
    (get_download_rate(view) / reduced_rate).max(1.0)
}

/// Returns the rows per round that a server sends to all peers together.
pub(super) fn get_upload_rate(view: &RepairView) -> f64 {
    URGENT_RATE_FACTOR * get_download_rate(view)
}

/// Returns the rows per round that a server sends to one peer.
pub(super) fn get_peer_upload_rate(view: &RepairView) -> f64 {
    (PEER_RATE_FACTOR * get_upload_rate(view) / view.members.len().max(1) as f64).max(MIN_PEER_ROWS_PER_ROUND)
}

/// Returns the cost of serving `query`, in sent rows.
pub(super) fn get_request_cost(query: &Query) -> f64 {
    match query {
        Query::Inventory { .. } => SMALL_RESPONSE_COST,
        Query::Fingerprints { rows, .. } => SMALL_RESPONSE_COST * (1 + rows.len()) as f64,
        Query::StoredShare { .. } | Query::RepairedShare { .. } => 1.0,
    }
}

/// A token bucket that allows debt, stored as the time at which it is full again. The bucket with less debt is smaller.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RateLimiter {
    refill_time: Option<Instant>,
}

impl RateLimiter {
    /// Records work that uses the whole rate for `cost`.
    pub fn charge_cost(&mut self, cost: Duration) {
        self.refill_time = Some(Instant::now() + self.get_delay(Duration::ZERO) + cost);
    }

    /// Returns the time until the next work may start, if work may run `burst` ahead of the rate.
    pub fn get_delay(&self, burst: Duration) -> Duration {
        self.refill_time.map_or(Duration::ZERO, |time| time.saturating_duration_since(Instant::now() + burst))
    }
}

#[cfg(test)]
mod tests {
    use qpost_protocol::code::DropboxCodes;

    use super::*;

    #[test]
    fn reduced_rate_still_repairs_the_recent_window_in_80_rounds() {
        for (row_count, expected_cost) in
            [(WINDOW_ROWS / 5, 4.0), (WINDOW_ROWS / 2, 2.0), (WINDOW_ROWS, 1.0), (50_000, 1.0)]
        {
            let codes = DropboxCodes::from_lanes(1);
            let view = RepairView { rows: 0..row_count, members: Default::default(), threshold: 2, codes };
            assert!((get_reduced_row_cost(&view, 72_000, 0.0) - expected_cost).abs() < 0.01, "{row_count} rows");
        }
    }
}
