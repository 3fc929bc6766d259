//! Keeps the frames that all servers send to one peer within that peer's downlink.
//!
//! Each sender's congestion window admits its few segments, so together they would fill the queue of the downlink, in which no
//! priority overtakes another. Each sender therefore uses only an equal part of that link. Its records get consecutive
//! *intervals* at that rate, and each leaves at the sender's *phase* of its interval, so that the senders take turns.

use std::time::Duration;

use parking_lot::Mutex;
use qpost_protocol::ServerId;
use tokio::time::Instant;

use super::pacer::{PEER_BURST_DURATION, RECORD_OVERHEAD_BYTES};

/// The part of a downlink that the intervals fill. The rest drains the queue that other frames and the peer's clients cause.
const UTILIZATION: f64 = 0.75;
/// Other records lengthen an interval to at most this multiple. A shuffle that never pauses would otherwise stop all replies.
const MAX_INTERVAL_FACTOR: u32 = 2;

/// One connection's part of its peer's downlink.
pub(super) struct Inflow {
    /// From 0 to 1.
    phase: f64,
    /// The end of the latest interval.
    free_time: Mutex<Instant>,
    /// The time up to which other records can delay that end.
    max_free_time: Mutex<Instant>,
}

impl Inflow {
    pub fn new(own_id: ServerId, peer: ServerId) -> Self {
        // Multiples of the golden ratio are evenly spread for any range of identifiers.
        let phase = (u32::from(own_id.0) + u32::from(peer.0)).wrapping_mul(0x9E37_79B9);
        Self {
            phase: f64::from(phase) / f64::from(u32::MAX),
            free_time: Mutex::new(Instant::now()),
            max_free_time: Mutex::new(Instant::now()),
        }
    }

    /// Returns the time at which a record of `record_bytes` may leave. `find_interval` returns the time that the downlink needs if
    /// every sender sends it as many bytes.
    pub fn reserve_interval(&self, record_bytes: usize, find_interval: impl Fn(usize) -> Duration) -> Instant {
        let (interval, free_time) =
            (find_interval(record_bytes + RECORD_OVERHEAD_BYTES).div_f64(UTILIZATION), &mut *self.free_time.lock());
        let start = Instant::now().max(*free_time);
        *free_time = start + interval;
        *self.max_free_time.lock() = start + MAX_INTERVAL_FACTOR * interval;
        let send_time = start + interval.mul_f64(self.phase);
        send_time.checked_sub(PEER_BURST_DURATION).unwrap_or(start)
    }

    /// Counts a record of another class, which delays the further intervals. This server may be its only sender, so such records
    /// never put the next interval further ahead than the longest result of `find_interval`, nor beyond [`MAX_INTERVAL_FACTOR`].
    pub fn add_other_record(&self, record_bytes: usize, find_interval: impl Fn(usize) -> Duration) {
        let free_time = &mut *self.free_time.lock();
        if *free_time > Instant::now() {
            let max_time = (Instant::now() + find_interval(usize::MAX)).min(*self.max_free_time.lock()).max(*free_time);
            *free_time = max_time.min(*free_time + find_interval(record_bytes + RECORD_OVERHEAD_BYTES));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn other_records_delay_the_next_interval_by_a_bounded_time() {
        let max_interval = Duration::from_secs(30);
        let find_interval = |byte_count: usize| Duration::from_millis(byte_count as u64).min(max_interval);
        for (record_bytes, is_long) in [(1000, false), (20_000, true)] {
            let inflow = Inflow::new(ServerId(0), ServerId(0));
            inflow.reserve_interval(record_bytes, find_interval);
            (0..1000).for_each(|_| inflow.add_other_record(1000, find_interval));
            let interval = find_interval(record_bytes + RECORD_OVERHEAD_BYTES).div_f64(UTILIZATION);
            let delay = if is_long { max_interval } else { MAX_INTERVAL_FACTOR * interval };
            assert_eq!(inflow.reserve_interval(1000, find_interval), Instant::now() + delay - PEER_BURST_DURATION);
        }
    }
}
