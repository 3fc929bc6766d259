//! Spreads the writes to all peers over time.
//!
//! An all-to-all step writes to hundreds of connections at once. Each is within its congestion window, so TCP sends them
//! all, the uplink's queue overflows, and the step waits for retransmission timeouts. The pacer releases the records at
//! the uplink's rate instead. Each server starts with its own successor, so that receivers get an even inflow too.
//! Higher priorities go first, but leave each lower one a part of the rate, so that late shuffles cannot starve the polls.
//! Control records leave no such part, since their quota bounds them.
//!
//! That inflow has the senders' rate, which would overflow the queue of a slower downlink. A record that waited behind b
//! bytes has about b bytes from other senders ahead of it at its receiver, so it also waits for b bytes at that rate. The
//! receiver of a short record, such as a seed, gets short ones from the others too, so each counts with that length.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qpost_protocol::{ServerId, ServerSet};
use qpost_runtime::get_wakeup_interval;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::frame::{PRIORITIES, Priority};

/// The headers of the record, TCP and IP, and the acknowledgement of a record in the other direction.
pub(super) const RECORD_OVERHEAD_BYTES: usize = 130;
/// How far the writes may run ahead of the rate, in addition to the interval between the wakeups of the thread.
const BURST_DURATION: Duration = Duration::from_millis(10);
/// How far the writes to a peer may run ahead of that peer's rate.
pub(super) const PEER_BURST_DURATION: Duration = Duration::from_millis(200);
/// The bytes of the highest waiting priority for each byte of a lower one. See journal/bugs/h281-work-after-a-failure.md.
const PRIORITY_RATIO: i64 = 7;
/// A record takes at most [`Pacing::max_delay`] divided by this, since each step of a lower priority waits for a few of them.
const RECORDS_PER_MAX_DELAY: f64 = 100.0;
/// Shorter records would mostly carry headers.
const MIN_RECORD_LIMIT_BYTES: usize = 4 << 10;
/// The factors on [`PacerState::max_rate_factor`] at each adjustment without and with queues in the sockets.
const RATE_INCREASE: f64 = 1.1;
const RATE_DECREASE: f64 = 0.85;

/// The rate at which a mesh writes.
#[derive(Clone, Copy, Debug)]
pub struct Pacing {
    /// The rate for all peers together. It must not be 0.
    pub bytes_per_second: u64,
    /// The rate rises if the queued bytes would take longer than this, as far as the sockets show no queues. Bulk frames do not
    /// count: above the rate of the link, they would fill its queue ahead of all other frames.
    pub max_delay: Duration,
}

#[derive(Clone, Copy, Default)]
struct Released {
    record_count: u64,
    byte_count: u64,
}

struct Waiter {
    record_bytes: usize,
    /// The bytes that count toward [`Pacing::max_delay`].
    queued_bytes: usize,
    /// Receives `Class::released` from before this record.
    release: oneshot::Sender<Released>,
}

/// The records of one priority.
#[derive(Default)]
struct Class {
    released: Released,
    waiters: BTreeMap<ServerId, Waiter>,
    /// The bytes of higher priorities that have overtaken its waiters, less [`PRIORITY_RATIO`] times its own meanwhile.
    credit_bytes: i64,
}

#[derive(Default)]
struct PacerState {
    pacing: Option<Pacing>,
    peer_rates: BTreeMap<ServerId, u64>,
    /// The peers whose next record disregards `peer_rates`.
    exempt_peers: ServerSet,
    /// Indexed by priority.
    classes: [Class; PRIORITIES.len()],
    /// The sum over all waiters.
    queued_bytes: usize,
    /// The bytes that have left without a turn since the latest release.
    unpaced_bytes: usize,
    /// The highest factor on the declared rate. `None` is no limit.
    max_rate_factor: Option<f64>,
}

impl PacerState {
    /// Releases the first waiter of one priority after that priority's cursor, in cyclic order, and moves the cursor to it.
    /// That is the highest priority, unless a lower one has credit. Returns the bytes that the link must carry.
    fn release_waiter(&mut self, cursors: &mut [ServerId; PRIORITIES.len()]) -> Option<usize> {
        let indices = PRIORITIES.into_iter().map(|priority| priority as usize);
        let mut waiting_indices = indices.filter(|&index| !self.classes[index].waiters.is_empty());
        let first_index = waiting_indices.next()?;
        let is_control = first_index == Priority::Control as usize;
        let index =
            waiting_indices.find(|&index| !is_control && self.classes[index].credit_bytes > 0).unwrap_or(first_index);
        let (Class { released, waiters, .. }, cursor) = (&mut self.classes[index], &mut cursors[index]);
        let mut later_peers = waiters.range(*cursor..).filter(|&(peer, _)| peer != cursor);
        *cursor = *later_peers.next().or(waiters.first_key_value())?.0;
        let waiter = waiters.remove(cursor)?;
        self.queued_bytes -= waiter.queued_bytes;
        if waiter.release.send(*released).is_err() {
            // Its frames were cancelled, or its connection has ended.
            return Some(0);
        }
        released.record_count += 1;
        released.byte_count += waiter.record_bytes as u64;
        let record_bytes = waiter.record_bytes as i64;
        if index != first_index {
            self.classes[index].credit_bytes -= PRIORITY_RATIO * record_bytes;
        } else if !is_control {
            for (other_index, class) in self.classes.iter_mut().enumerate() {
                let is_overtaken = other_index != index && !class.waiters.is_empty();
                class.credit_bytes =
                    if is_overtaken { class.credit_bytes + record_bytes } else { class.credit_bytes.min(0) };
            }
        }
        Some(waiter.record_bytes + std::mem::take(&mut self.unpaced_bytes))
    }

    /// Returns the factor on the rate with which the queued bytes would take [`Pacing::max_delay`].
    fn compute_needed_factor(&self) -> f64 {
        let count_bytes = |pacing: Pacing| pacing.max_delay.as_secs_f64() * pacing.bytes_per_second as f64;
        self.pacing.map_or(0.0, |pacing| self.queued_bytes as f64 / count_bytes(pacing))
    }

    /// Returns the time that the downlink of `peer` needs for `byte_count` bytes, up to [`Pacing::max_delay`].
    fn find_peer_duration(&self, peer: ServerId, byte_count: u64) -> Option<Duration> {
        let seconds = byte_count as f64 / (*self.peer_rates.get(&peer)?).max(1) as f64;
        Some(Duration::from_secs_f64(seconds).min(self.pacing?.max_delay))
    }

    /// Returns the least delay of a record to `peer` that has waited behind `preceding_bytes`.
    fn find_peer_delay(&self, peer: ServerId, preceding_bytes: u64) -> Option<Duration> {
        self.find_peer_duration(peer, preceding_bytes)?.checked_sub(PEER_BURST_DURATION)
    }
}

#[derive(Default)]
pub(super) struct Pacer {
    state: Mutex<PacerState>,
    has_waiter: Notify,
    /// Signals that a backlog needs more than the rate.
    has_backlog: Notify,
}

impl Pacer {
    pub(super) fn set_pacing(&self, pacing: Pacing) {
        self.state.lock().pacing = Some(pacing);
    }

    pub(super) fn set_peer_rates(&self, rates: BTreeMap<ServerId, u64>) {
        self.state.lock().peer_rates.extend(rates);
    }

    /// Returns the time that `byte_count` bytes take at the rate, or zero without pacing.
    pub(super) fn estimate_duration(&self, byte_count: usize) -> Duration {
        let get_duration = |pacing: Pacing| Duration::from_secs_f64(byte_count as f64 / pacing.bytes_per_second as f64);
        self.state.lock().pacing.map_or(Duration::ZERO, get_duration)
    }

    /// Returns the time that the queued bytes take at the rate, without bulk frames.
    pub(super) fn estimate_backlog(&self) -> Duration {
        let queued_bytes = self.state.lock().queued_bytes;
        self.estimate_duration(queued_bytes)
    }

    /// Returns the time that the downlink of `peer` needs for `byte_count` bytes, or zero if its rate is unknown.
    pub(super) fn estimate_peer_duration(&self, peer: ServerId, byte_count: usize) -> Duration {
        self.state.lock().find_peer_duration(peer, byte_count as u64).unwrap_or_default()
    }

    /// Returns the rate in bytes per second, or `None` without pacing.
    pub(super) fn get_rate(&self) -> Option<u64> {
        Some(self.state.lock().pacing?.bytes_per_second)
    }

    /// Counts a trailer, or the frames that have joined a record while it waited for its turn.
    pub(super) fn add_unpaced_bytes(&self, byte_count: usize) {
        let state = &mut *self.state.lock();
        state.unpaced_bytes += state.pacing.map_or(0, |_| byte_count);
    }

    /// Returns the most bytes of a record's plaintext.
    pub(super) fn get_max_record_bytes(&self) -> usize {
        let state = self.state.lock();
        let Some(Pacing { bytes_per_second, max_delay }) = state.pacing else { return usize::MAX };
        let rate = bytes_per_second as f64 * state.max_rate_factor.unwrap_or(1.0);
        ((rate * max_delay.as_secs_f64() / RECORDS_PER_MAX_DELAY) as usize).max(MIN_RECORD_LIMIT_BYTES)
    }

    /// Lets a backlog raise the rate only as far as the links carry it. Beyond that their own queues would grow, in which no priority
    /// overtakes another. `wait_for_feedback` precedes each adjustment, and returns whether there are such queues. It never returns.
    pub(super) async fn adjust_rate_limit<F: Future<Output = bool>>(&self, wait_for_feedback: impl Fn() -> F) {
        let mut factor = 1.0;
        loop {
            self.state.lock().max_rate_factor = Some(factor);
            self.has_backlog.notified().await;
            let has_queues = wait_for_feedback().await;
            let max_factor = self.state.lock().compute_needed_factor().max(factor);
            factor = (factor * if has_queues { RATE_DECREASE } else { RATE_INCREASE }).clamp(1.0, max_factor);
        }
    }

    pub(super) fn exempt_next_records(&self) {
        let state = &mut *self.state.lock();
        state.exempt_peers = state.peer_rates.keys().copied().collect();
    }

    /// Waits until a record of `record_bytes` may be written to `peer`, behind which `later_bytes` are queued.
    pub(super) async fn wait_for_turn(
        &self,
        peer: ServerId,
        priority: Priority,
        record_bytes: usize,
        later_bytes: usize,
    ) {
        let (release, released) = oneshot::channel();
        let start = Instant::now();
        let record_bytes = record_bytes + RECORD_OVERHEAD_BYTES;
        let (at_start, is_exempt) = {
            let mut state = self.state.lock();
            if state.pacing.is_none() {
                return;
            }
            let queued_bytes = if priority == Priority::Bulk { 0 } else { record_bytes + later_bytes };
            // The waiter of a closed connection or of cancelled frames may still be there.
            let replaced =
                state.classes[priority as usize].waiters.insert(peer, Waiter { record_bytes, queued_bytes, release });
            state.queued_bytes = state.queued_bytes + queued_bytes - replaced.map_or(0, |waiter| waiter.queued_bytes);
            let is_exempt = priority != Priority::Bulk && state.exempt_peers.contains(peer);
            if is_exempt {
                state.exempt_peers.remove(peer);
            }
            (state.classes[priority as usize].released, is_exempt)
        };
        self.has_waiter.notify_one();
        let Ok(at_end) = released.await else { return };
        let similar_bytes = (at_end.record_count - at_start.record_count) * record_bytes as u64;
        let peer_delay =
            self.state.lock().find_peer_delay(peer, similar_bytes.min(at_end.byte_count - at_start.byte_count));
        if let Some(delay) = peer_delay.filter(|&delay| !is_exempt && delay > start.elapsed()) {
            sleep_until(start + delay).await;
        }
    }

    /// Releases the waiters. It never returns.
    pub(super) async fn release_waiters(self: Arc<Self>, own_id: ServerId) {
        let (mut cursors, mut link_free_time, mut rate) = ([own_id; PRIORITIES.len()], Instant::now(), 0.0_f64);
        loop {
            let next = {
                let mut state = self.state.lock();
                if let Some(Pacing { bytes_per_second, .. }) = state.pacing {
                    let needed_factor = state.compute_needed_factor();
                    let (declared_rate, max_factor) =
                        (bytes_per_second as f64, state.max_rate_factor.unwrap_or(f64::INFINITY));
                    rate = rate.max(needed_factor.max(1.0) * declared_rate).min(max_factor * declared_rate);
                    if needed_factor > 1.0 || rate > declared_rate {
                        self.has_backlog.notify_one();
                    }
                }
                state.release_waiter(&mut cursors)
            };
            let Some(record_bytes) = next else {
                self.has_waiter.notified().await;
                if link_free_time <= Instant::now() {
                    (cursors, rate) = ([own_id; PRIORITIES.len()], 0.0);
                }
                continue;
            };
            let now = Instant::now();
            link_free_time = link_free_time.max(now) + Duration::from_secs_f64(record_bytes as f64 / rate);
            let interval = get_wakeup_interval();
            if link_free_time > now + interval + BURST_DURATION {
                sleep_until(link_free_time - interval - BURST_DURATION / 2).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Returns each of 10 peers with the virtual milliseconds at which its record of 1,000 bytes is released.
    async fn record_releases(pacing: Pacing, peer_rates: &[(ServerId, u64)]) -> Vec<(u16, u128)> {
        let (pacer, start) = (Arc::new(Pacer::default()), Instant::now());
        pacer.set_pacing(pacing);
        pacer.set_peer_rates(peer_rates.iter().copied().collect());
        tokio::spawn(pacer.clone().release_waiters(ServerId(6)));
        let releases = Mutex::new(Vec::new());
        let wait_for_release = async |peer| {
            pacer.wait_for_turn(ServerId(peer), Priority::Normal, 1000 - RECORD_OVERHEAD_BYTES, 0).await;
            releases.lock().push((peer, start.elapsed().as_millis()));
        };
        futures::future::join_all((0..=10).filter(|&peer| peer != 6).map(wait_for_release)).await;
        releases.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn records_leave_at_the_rate_starting_with_the_successor() {
        let releases =
            record_releases(Pacing { bytes_per_second: 10_000, max_delay: Duration::from_secs(60) }, &[]).await;
        assert_eq!(releases.iter().map(|&(peer, _)| peer).collect::<Vec<_>>(), [7, 8, 9, 10, 0, 1, 2, 3, 4, 5]);
        assert!((890..=900).contains(&releases[9].1), "{releases:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn record_to_a_slower_peer_waits_for_that_rate_and_delays_no_other() {
        let pacing = Pacing { bytes_per_second: 10_000, max_delay: Duration::from_secs(3) };
        let releases = record_releases(pacing, &[(ServerId(1), 2_500), (ServerId(2), 0), (ServerId(3), 20_000)]).await;
        assert!(releases[7].0 == 5 && releases[7].1 <= 900, "{releases:?}");
        assert_eq!(releases[8..], [(1, 1800), (2, 2800)]);
    }

    #[tokio::test(start_paused = true)]
    async fn short_record_to_a_slower_peer_does_not_wait_like_a_long_one() {
        let (pacer, start) = (Arc::new(Pacer::default()), Instant::now());
        pacer.set_pacing(Pacing { bytes_per_second: 10_000_000, max_delay: Duration::from_secs(60) });
        pacer.set_peer_rates(BTreeMap::from([(ServerId(2), 1000)]));
        tokio::spawn(pacer.clone().release_waiters(ServerId(0)));
        tokio::join!(
            pacer.wait_for_turn(ServerId(1), Priority::Normal, 10_000, 0),
            pacer.wait_for_turn(ServerId(2), Priority::Normal, 16, 0)
        );
        assert_eq!(start.elapsed(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn normal_record_overtakes_the_bulk_records_to_all_peers() {
        let (pacer, start) = (Arc::new(Pacer::default()), Instant::now());
        pacer.set_pacing(Pacing { bytes_per_second: 10_000, max_delay: Duration::from_secs(60) });
        tokio::spawn(pacer.clone().release_waiters(ServerId(0)));
        let bulk =
            futures::future::join_all((1..10).map(|peer| pacer.wait_for_turn(ServerId(peer), Priority::Bulk, 1000, 0)));
        let normal = async {
            pacer.wait_for_turn(ServerId(9), Priority::Normal, 10, 0).await;
            start.elapsed()
        };
        assert_eq!(tokio::join!(bulk, normal).1, Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn lower_priority_gets_an_eighth_of_the_rate_while_normal_records_wait() {
        let (pacer, start) = (Arc::new(Pacer::default()), Instant::now());
        pacer.set_pacing(Pacing { bytes_per_second: 10_000, max_delay: Duration::from_secs(60) });
        tokio::spawn(pacer.clone().release_waiters(ServerId(0)));
        let write_records = async |priority, peer_count| {
            let write_record = |peer| pacer.wait_for_turn(ServerId(peer), priority, 1000 - RECORD_OVERHEAD_BYTES, 0);
            futures::future::join_all((1..=peer_count).map(write_record)).await;
            start.elapsed().as_secs()
        };
        assert_eq!(tokio::join!(write_records(Priority::Normal, 200), write_records(Priority::Bulk, 10)), (20, 7));
    }

    #[tokio::test(start_paused = true)]
    async fn exemption_from_the_peer_rate_covers_one_record() {
        let pacer = Arc::new(Pacer::default());
        pacer.set_pacing(Pacing { bytes_per_second: 1_000_000, max_delay: Duration::from_secs(60) });
        pacer.set_peer_rates(BTreeMap::from([(ServerId(2), 1000)]));
        tokio::spawn(pacer.clone().release_waiters(ServerId(0)));
        pacer.exempt_next_records();
        for expected_millis in [0, 800] {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let start = Instant::now();
            let waits = [1, 2]
                .map(|peer| pacer.wait_for_turn(ServerId(peer), Priority::Normal, 1000 - RECORD_OVERHEAD_BYTES, 0));
            futures::future::join_all(waits).await;
            assert_eq!(start.elapsed().as_millis(), expected_millis);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_raises_the_rate_only_while_the_sockets_have_no_queues() {
        for (has_queues, expected_seconds) in [(true, 99..=100), (false, 10..=13)] {
            let (pacer, start) = (Arc::new(Pacer::default()), Instant::now());
            pacer.set_pacing(Pacing { bytes_per_second: 10_000, max_delay: Duration::from_secs(10) });
            let (adjusted, feedback_delay) = (pacer.clone(), Duration::from_millis(100));
            let wait_for_feedback = move || tokio::time::sleep(feedback_delay).map(move |()| has_queues);
            tokio::spawn(async move { adjusted.adjust_rate_limit(wait_for_feedback).await });
            tokio::spawn(pacer.clone().release_waiters(ServerId(0)));
            let write_record =
                |peer| pacer.wait_for_turn(ServerId(peer), Priority::Normal, 1000 - RECORD_OVERHEAD_BYTES, 0);
            futures::future::join_all((1..=1000).map(write_record)).await;
            assert!(
                expected_seconds.contains(&start.elapsed().as_secs()),
                "{:?} with has_queues {has_queues}",
                start.elapsed()
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn rate_rises_for_a_backlog_beyond_max_delay() {
        let releases = record_releases(Pacing { bytes_per_second: 10, max_delay: Duration::from_secs(2) }, &[]).await;
        assert!((1790..=1800).contains(&releases[9].1), "{releases:?}");
    }
}
