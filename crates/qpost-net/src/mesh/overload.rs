//! Detects that records are late because they are queued, and not because they are lost.
//!
//! A pull then adds four messages and further copies to the same queues, which makes more records late. The sign is that
//! the copies arrive after their originals.

use std::ops::Range;
use std::time::Duration;

use qpost_protocol::{ServerId, ServerSet};
use tokio::time::Instant;

/// An overload lasts for this many idle timeouts. One that recurs sooner after its end multiplies its duration by as much.
const OVERLOAD_IDLE_TIMEOUTS: u32 = 4;
const MAX_OVERLOAD_IDLE_TIMEOUTS: u32 = 64;
/// Pulls are worthwhile if they recover one record for this many peers whose copies were redundant.
const PEERS_PER_RECOVERED_RECORD: usize = 8;

#[derive(Default)]
pub(super) struct OverloadDetector {
    /// The peers of which a pulled copy has followed its original in the current sample.
    redundant_peers: ServerSet,
    /// The pulled records of the current sample that had not arrived before.
    recovered_count: usize,
    sample_start: Option<Instant>,
    /// The latest overload.
    overload: Option<Range<Instant>>,
}

impl OverloadDetector {
    /// Records a pulled record of `source`. A sample needs over a third of `peer_count` peers within `idle_timeout`, so
    /// Byzantine sources cannot feign an overload. A relay that delays the answers to as many pulls can.
    pub(super) fn record_copy(&mut self, source: ServerId, is_new: bool, peer_count: usize, idle_timeout: Duration) {
        if self.sample_start.is_none_or(|start| start.elapsed() > idle_timeout) {
            *self = Self { sample_start: Some(Instant::now()), overload: self.overload.take(), ..Self::default() };
        }
        if is_new {
            self.recovered_count += 1;
        } else if self.redundant_peers.insert(source) && 3 * self.redundant_peers.len() > peer_count {
            if PEERS_PER_RECOVERED_RECORD * self.recovered_count < self.redundant_peers.len() && !self.is_overloaded() {
                let recent =
                    self.overload.as_ref().filter(|last| last.end.elapsed() < OVERLOAD_IDLE_TIMEOUTS * idle_timeout);
                let duration = OVERLOAD_IDLE_TIMEOUTS * recent.map_or(idle_timeout, |last| last.end - last.start);
                let now = Instant::now();
                self.overload = Some(now..now + duration.min(MAX_OVERLOAD_IDLE_TIMEOUTS * idle_timeout));
            }
            self.sample_start = None;
        }
    }

    pub(super) fn is_overloaded(&self) -> bool {
        self.overload.as_ref().is_some_and(|overload| Instant::now() < overload.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

    #[tokio::test(start_paused = true)]
    async fn only_redundant_copies_of_over_a_third_of_the_peers_are_an_overload_and_it_ends() {
        for (redundant_count, recovered_count, expected) in [(33, 0, false), (34, 4, true), (34, 5, false)] {
            let mut detector = OverloadDetector::default();
            (0..recovered_count).for_each(|_| detector.record_copy(ServerId(0), true, 99, IDLE_TIMEOUT));
            (0..1000).for_each(|index: u16| {
                let source = ServerId((index / 20).min(redundant_count - 1));
                detector.record_copy(source, false, 99, IDLE_TIMEOUT);
            });
            assert_eq!(detector.is_overloaded(), expected, "{redundant_count} peers, {recovered_count} records");
            tokio::time::advance(OVERLOAD_IDLE_TIMEOUTS * IDLE_TIMEOUT).await;
            assert!(!detector.is_overloaded());
        }
    }
}
