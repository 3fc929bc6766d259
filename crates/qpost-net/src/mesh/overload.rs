//! Detects that records are late because they are queued, and not because they are lost.
//!
//! A pull then adds four messages and further copies to the same queues, which makes more records late. The sign is that
//! the copies arrive after their originals. Relays can feign that, so it must show on many disjoint paths, unless the sockets'
//! timestamps show queues too. Such queues also extend an overload, since pulls that test for their end would add to them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use qpost_protocol::parameters::get_threshold;
use qpost_protocol::schedule::Timeouts;
use qpost_protocol::{ServerId, ServerSet};
use tokio::time::Instant;

use super::Shared;
use super::peer::Path;
use crate::recovery::QueueDelays;

/// An overload lasts for this many idle timeouts. One that recurs sooner after its end multiplies its duration by as much.
const OVERLOAD_IDLE_TIMEOUTS: u32 = 4;
const MAX_OVERLOAD_IDLE_TIMEOUTS: u32 = 64;
/// Pulls are worthwhile if they recover one record for this many peers whose copies were redundant.
const PEERS_PER_RECOVERED_RECORD: usize = 8;

/// The test for a long queue visits every connection, and a step may pull from all of them at once.
const QUEUE_SAMPLE_LIFETIME: Duration = Duration::from_millis(100);

/// Returns the time in queues beyond which a record is delayed. A step pulls a message that is later than others by as much.
pub(super) fn get_max_queue_delay(idle_timeout: Duration) -> Duration {
    Timeouts::from_round_duration(idle_timeout).tick
}

/// The pulled records of one idle timeout.
#[derive(Default)]
struct Sample {
    start: Option<Instant>,
    /// The peers of which a pulled copy has followed its original.
    redundant_peers: ServerSet,
    /// The members of disjoint pairs of such a peer and the relay of its copy.
    paired_servers: ServerSet,
    /// The pulled records that had not arrived before.
    recovered_count: usize,
}

/// A record that has arrived through a relay.
pub(super) struct PulledCopy {
    pub source: ServerId,
    pub relay: ServerId,
    pub is_new: bool,
}

#[derive(Default)]
pub(super) struct OverloadDetector {
    /// The most Byzantine servers, if they can be over a fifth.
    pub threshold: usize,
    sample: Sample,
    /// The time and the result of the latest test for a long queue.
    queue_sample: Option<(Instant, bool)>,
    /// The latest overload.
    overload: Option<Range<Instant>>,
}

impl OverloadDetector {
    /// An overload needs redundant copies of over a third of `peer_count` peers within `idle_timeout`. Unless the mesh
    /// `has_queues`, they must also have more disjoint paths than the Byzantine servers can be on.
    fn record_copy(&mut self, copy: PulledCopy, has_queues: bool, peer_count: usize, idle_timeout: Duration) {
        let (sample, now) = (&mut self.sample, Instant::now());
        if sample.start.is_none_or(|start| now - start > idle_timeout) {
            *sample = Sample { start: Some(now), ..Sample::default() };
        }
        if copy.is_new {
            sample.recovered_count += 1;
            return;
        }
        sample.redundant_peers.insert(copy.source);
        if !sample.paired_servers.contains(copy.source) && sample.paired_servers.insert(copy.relay) {
            sample.paired_servers.insert(copy.source);
        }
        let has_honest_path = sample.paired_servers.len() > 2 * self.threshold.max(get_threshold(peer_count + 1));
        if 3 * sample.redundant_peers.len() <= peer_count || !(has_queues || has_honest_path) {
            return;
        }
        let Sample { redundant_peers, recovered_count, .. } = std::mem::take(sample);
        if PEERS_PER_RECOVERED_RECORD * recovered_count < redundant_peers.len() && !self.is_overloaded() {
            let recent = self.overload.as_ref().filter(|last| now - last.end < OVERLOAD_IDLE_TIMEOUTS * idle_timeout);
            let duration = OVERLOAD_IDLE_TIMEOUTS * recent.map_or(idle_timeout, |last| last.end - last.start);
            self.overload = Some(now..now + duration.min(MAX_OVERLOAD_IDLE_TIMEOUTS * idle_timeout));
        }
    }

    /// Renews an overload that would end within half of `idle_timeout`, up to the longest duration.
    fn renew_overload(&mut self, idle_timeout: Duration) {
        let next_interval = Instant::now()..=Instant::now() + idle_timeout / 2;
        if let Some(Range { start, end }) = self.overload.as_mut().filter(|last| next_interval.contains(&last.end)) {
            *end =
                (*end + OVERLOAD_IDLE_TIMEOUTS * idle_timeout).min(*start + MAX_OVERLOAD_IDLE_TIMEOUTS * idle_timeout);
        }
    }

    pub(super) fn is_overloaded(&self) -> bool {
        self.overload.as_ref().is_some_and(|overload| Instant::now() < overload.end)
    }
}

impl Shared {
    /// Returns the highest value of `measure` that the sockets of over a third of the peers reach, or else the default.
    fn measure_sockets<T: Copy + Default + Ord>(&self, measure: impl Fn(&QueueDelays) -> T) -> T {
        self.measure_part_of_sockets(3, measure)
    }

    /// The same for more than one in `divisor` peers.
    pub(super) fn measure_part_of_sockets<T: Copy + Default + Ord>(
        &self,
        divisor: usize,
        measure: impl Fn(&QueueDelays) -> T,
    ) -> T {
        let peers = self.peers.read();
        // The relay of a tunnel can delay its records.
        let direct_peers = peers.values().filter(|peer| peer.queue.get_path() == Some(Path::Direct));
        let connections = direct_peers.filter_map(|peer| peer.queue.get_recovery());
        let mut values = Vec::from_iter(connections.map(|recovery| measure(&recovery.delays.lock())));
        values.sort_unstable_by(|a, b| b.cmp(a));
        values.get(peers.len() / divisor).copied().unwrap_or_default()
    }

    fn has_queued_sockets(&self) -> bool {
        self.measure_sockets(QueueDelays::is_queued)
    }

    /// Returns whether the latest records have waited in a long queue at this server's downlink or processor.
    pub(super) fn has_long_queue(&self) -> bool {
        let cached =
            self.relaying.lock().overload.queue_sample.filter(|(time, _)| time.elapsed() < QUEUE_SAMPLE_LIFETIME);
        let sample = cached.unwrap_or_else(|| (Instant::now(), self.measure_sockets(QueueDelays::has_long_queue)));
        self.relaying.lock().overload.queue_sample = Some(sample);
        sample.1
    }

    /// Returns how long recent records have waited for links and processors after they were written.
    pub(super) fn measure_socket_delay(&self) -> Duration {
        self.measure_sockets(QueueDelays::get_longest_delay)
    }

    pub(super) fn record_pulled_copy(&self, copy: PulledCopy) {
        let (peer_count, idle_timeout) = (self.peers.read().len(), self.get_idle_timeout());
        // The test visits every connection, so it runs only if this copy can complete the sample.
        let can_complete = 3 * (self.relaying.lock().overload.sample.redundant_peers.len() + 1) > peer_count;
        let has_queues = can_complete && self.has_queued_sockets();
        self.relaying.lock().overload.record_copy(copy, has_queues, peer_count, idle_timeout);
    }
}

/// Limits the pacer's rate under a backlog by the delays of the received records, whose senders have a similar backlog. It never returns.
async fn run_rate_control(shared: &Shared) {
    let wait_for_feedback = || async {
        tokio::time::sleep(2 * get_max_queue_delay(shared.get_idle_timeout())).await;
        shared.measure_sockets(QueueDelays::has_long_queue)
    };
    shared.pacer.adjust_rate_limit(wait_for_feedback).await;
}

/// Extends each overload while the sockets show queues, and decides on trailers. It never returns.
async fn run_overload_extension(shared: &Shared) {
    loop {
        let timeout_changed = shared.idle_timeout_changed.notified();
        _ = tokio::time::timeout(shared.get_idle_timeout() / 3, timeout_changed).await;
        shared.update_trailer_use();
        if shared.has_queued_sockets() {
            let idle_timeout = shared.get_idle_timeout();
            shared.relaying.lock().overload.renew_overload(idle_timeout);
        }
    }
}

/// Runs all reactions to the queues of the sockets. It never returns.
pub(super) async fn run_congestion_control(shared: Arc<Shared>) {
    tokio::join!(biased; run_overload_extension(&shared), run_rate_control(&shared));
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

    fn create_copy(source: u16, relay: u16, is_new: bool) -> PulledCopy {
        PulledCopy { source: ServerId(source), relay: ServerId(relay), is_new }
    }

    #[tokio::test(start_paused = true)]
    async fn copies_without_queues_are_an_overload_only_if_a_fifth_of_the_servers_cannot_cause_them() {
        for (relay_count, threshold, expected) in [(20, 0, false), (21, 0, true), (21, 21, false)] {
            let mut detector = OverloadDetector { threshold, ..Default::default() };
            for server in relay_count..99 {
                for (source, relay) in [(server, server % relay_count), (server % relay_count, server)] {
                    detector.record_copy(create_copy(source, relay, false), false, 99, IDLE_TIMEOUT);
                }
            }
            assert_eq!(detector.is_overloaded(), expected, "relay_count is {relay_count}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_redundant_copies_of_over_a_third_of_the_peers_are_an_overload_and_it_ends() {
        for (redundant_count, recovered_count, expected) in [(33, 0, false), (34, 4, true), (34, 5, false)] {
            let mut detector = OverloadDetector::default();
            (0..recovered_count).for_each(|_| detector.record_copy(create_copy(0, 1, true), true, 99, IDLE_TIMEOUT));
            (0..1000).for_each(|index: u16| {
                let source = (index / 20).min(redundant_count - 1);
                detector.record_copy(create_copy(source, 98, false), true, 99, IDLE_TIMEOUT);
            });
            assert_eq!(detector.is_overloaded(), expected, "{redundant_count} peers, {recovered_count} records");
            tokio::time::advance(OVERLOAD_IDLE_TIMEOUTS * IDLE_TIMEOUT).await;
            assert!(!detector.is_overloaded());
        }
    }
}
