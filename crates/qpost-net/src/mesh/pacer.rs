//! Spreads the writes to all peers over time.
//!
//! An all-to-all step writes to hundreds of connections at once. Each is within its congestion window, so TCP sends them
//! all, the uplink's queue overflows, and the step waits for retransmission timeouts. The pacer releases the records at
//! the uplink's rate instead. Each server starts with its own successor, so that receivers get an even inflow too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qpost_protocol::ServerId;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until};

/// The headers of the record, TCP and IP, and the acknowledgement of a record in the other direction.
const RECORD_OVERHEAD_BYTES: usize = 130;
/// How far the writes may run ahead of the rate.
const BURST_DURATION: Duration = Duration::from_millis(10);

/// The rate at which a mesh writes.
#[derive(Clone, Copy, Debug)]
pub struct Pacing {
    /// The rate for all peers together. It must not be 0.
    pub bytes_per_second: u64,
    /// The rate rises if the queued bytes would take longer than this, so that pacing alone never causes a timeout.
    pub max_delay: Duration,
}

struct Waiter {
    record_bytes: usize,
    /// Includes `record_bytes`.
    queued_bytes: usize,
    release: oneshot::Sender<()>,
}

#[derive(Default)]
struct PacerState {
    pacing: Option<Pacing>,
    waiters: BTreeMap<ServerId, Waiter>,
    /// The sum over `waiters`.
    queued_bytes: usize,
}

impl PacerState {
    /// Removes the first waiter after `cursor`, in cyclic order.
    fn pop_waiter(&mut self, cursor: ServerId) -> Option<(ServerId, Waiter)> {
        let mut later_peers = self.waiters.range(cursor..).filter(|&(&peer, _)| peer != cursor);
        let peer = *later_peers.next().or(self.waiters.first_key_value())?.0;
        let waiter = self.waiters.remove(&peer)?;
        self.queued_bytes -= waiter.queued_bytes;
        Some((peer, waiter))
    }
}

#[derive(Default)]
pub(super) struct Pacer {
    state: Mutex<PacerState>,
    has_waiter: Notify,
}

impl Pacer {
    pub(super) fn set_pacing(&self, pacing: Pacing) {
        self.state.lock().pacing = Some(pacing);
    }

    /// Waits until a record of `record_bytes` may be written to `peer`, behind which `later_bytes` are queued.
    pub(super) async fn wait_for_turn(&self, peer: ServerId, record_bytes: usize, later_bytes: usize) {
        let (release, released) = oneshot::channel();
        {
            let mut state = self.state.lock();
            if state.pacing.is_none() {
                return;
            }
            let record_bytes = record_bytes + RECORD_OVERHEAD_BYTES;
            let queued_bytes = record_bytes + later_bytes;
            // The waiter of a closed connection may still be there.
            let replaced = state.waiters.insert(peer, Waiter { record_bytes, queued_bytes, release });
            state.queued_bytes = state.queued_bytes + queued_bytes - replaced.map_or(0, |waiter| waiter.queued_bytes);
        }
        self.has_waiter.notify_one();
        _ = released.await;
    }

    /// Releases the waiters. It never returns.
    pub(super) async fn release_waiters(self: Arc<Self>, own_id: ServerId) {
        let (mut cursor, mut link_free_time, mut rate) = (own_id, Instant::now(), 0.0_f64);
        loop {
            let next = {
                let mut state = self.state.lock();
                if let Some(Pacing { bytes_per_second, max_delay }) = state.pacing {
                    rate = rate.max(bytes_per_second as f64).max(state.queued_bytes as f64 / max_delay.as_secs_f64());
                }
                state.pop_waiter(cursor)
            };
            let Some((peer, waiter)) = next else {
                self.has_waiter.notified().await;
                if link_free_time <= Instant::now() {
                    (cursor, rate) = (own_id, 0.0);
                }
                continue;
            };
            cursor = peer;
            _ = waiter.release.send(());
            let now = Instant::now();
            link_free_time = link_free_time.max(now) + Duration::from_secs_f64(waiter.record_bytes as f64 / rate);
            if link_free_time > now + BURST_DURATION {
                sleep_until(link_free_time - BURST_DURATION / 2).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns each of 10 peers with the virtual milliseconds at which its record of 1,000 bytes is released.
    async fn record_releases(pacing: Pacing) -> Vec<(u16, u128)> {
        let (pacer, start) = (Arc::new(Pacer::default()), Instant::now());
        pacer.set_pacing(pacing);
        tokio::spawn(pacer.clone().release_waiters(ServerId(6)));
        let releases = Mutex::new(Vec::new());
        let wait_for_release = async |peer| {
            pacer.wait_for_turn(ServerId(peer), 1000 - RECORD_OVERHEAD_BYTES, 0).await;
            releases.lock().push((peer, start.elapsed().as_millis()));
        };
        futures::future::join_all((0..=10).filter(|&peer| peer != 6).map(wait_for_release)).await;
        releases.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn records_leave_at_the_rate_starting_with_the_successor() {
        let releases = record_releases(Pacing { bytes_per_second: 10_000, max_delay: Duration::from_secs(60) }).await;
        assert_eq!(releases.iter().map(|&(peer, _)| peer).collect::<Vec<_>>(), [7, 8, 9, 10, 0, 1, 2, 3, 4, 5]);
        assert!((890..=900).contains(&releases[9].1), "{releases:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn rate_rises_for_a_backlog_beyond_max_delay() {
        let releases = record_releases(Pacing { bytes_per_second: 10, max_delay: Duration::from_secs(2) }).await;
        assert!((1790..=1800).contains(&releases[9].1), "{releases:?}");
    }
}
