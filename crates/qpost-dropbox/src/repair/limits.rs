//! Rate limits. They count rows per round, so that repair takes the same number of rounds in every network.

use std::time::Duration;

use qpost_protocol::parameters::WINDOW_ROWS;
use tokio::time::Instant;

use super::RepairView;
use super::message::Request;

/// A requester downloads at least one window in this many rounds.
const WINDOW_REPAIR_ROUNDS: f64 = 80.0;
/// A requester downloads all of retention in at most this many rounds. At 10% churn in 60 rounds, 78% of the members
/// are older than that, and polls need 60%.
const FULL_REPAIR_ROUNDS: f64 = 150.0;
/// The factor by which the download rate rises for rows that too few members hold.
pub(super) const URGENT_RATE_FACTOR: f64 = 4.0;
/// The factor by which one peer may exceed its even share of the urgent download rate.
const PEER_RATE_FACTOR: f64 = 4.0;
const MIN_PEER_ROWS_PER_ROUND: f64 = 16.0;
/// The cost of a small response, and of the fingerprint of one row, in sent rows.
const SMALL_RESPONSE_COST: f64 = 1.0 / 64.0;

/// Returns the rows per round that a requester downloads.
pub(super) fn get_download_rate(view: &RepairView) -> f64 {
    let retained_rows = view.rows.end.saturating_sub(view.rows.start);
    (WINDOW_ROWS as f64 / WINDOW_REPAIR_ROUNDS).max(retained_rows as f64 / FULL_REPAIR_ROUNDS)
}

/// Returns the rows per round that a server sends to all peers together.
pub(super) fn get_upload_rate(view: &RepairView) -> f64 {
    URGENT_RATE_FACTOR * get_download_rate(view)
}

/// Returns the rows per round that a server sends to one peer.
pub(super) fn get_peer_upload_rate(view: &RepairView) -> f64 {
    (PEER_RATE_FACTOR * get_upload_rate(view) / view.members.len().max(1) as f64).max(MIN_PEER_ROWS_PER_ROUND)
}

/// Returns the cost of serving `request`, in sent rows.
pub(super) fn get_request_cost(request: &Request) -> f64 {
    match request {
        Request::Inventory { .. } => SMALL_RESPONSE_COST,
        Request::Fingerprints { rows, .. } => SMALL_RESPONSE_COST * (1 + rows.len()) as f64,
        Request::StoredShare { .. } | Request::RepairedShare { .. } => 1.0,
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
