//! The timing of requests and resends, and the choice of the peer to ask.

use std::time::Duration;

use qpost_protocol::{ServerId, ServerSet};
use qpost_runtime::{Backoff, Rng};
use rand::seq::IteratorRandom;
use tokio::time::Instant;

/// A timer that fires while a condition holds, at intervals that double up to a limit.
pub struct RetryTimer {
    backoff: Backoff,
    max_interval: Duration,
    /// The time of the first firing since the condition became true.
    start_time: Option<Instant>,
    /// The earliest time of the next firing. It outlasts the condition, which a peer may toggle.
    retry_time: Option<Instant>,
}

impl RetryTimer {
    pub fn new(interval: Duration, max_interval: Duration) -> Self {
        Self { backoff: Backoff::new(interval), max_interval, start_time: None, retry_time: None }
    }

    /// Returns whether the timer fires now. `delay` is the wait before the first firing, or `None`
    /// if the condition is false.
    pub fn poll_timer(&mut self, delay: Option<Duration>) -> bool {
        let now = Instant::now();
        self.start_time = delay.map(|delay| self.start_time.map_or(now + delay, |time| time.min(now + delay)));
        let is_due = self.get_deadline().is_some_and(|deadline| deadline <= now);
        if is_due {
            self.retry_time = Some(now + self.backoff.take_delay(self.max_interval));
        }
        is_due
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.start_time.map(|time| self.retry_time.map_or(time, |retry_time| time.max(retry_time)))
    }
}

/// Spaces concurrent downloads of a snapshot, which share one link. The delay quadruples with each, so a download of any
/// length completes, and a sender that withholds its end delays the next one only for a while.
pub struct DownloadPacer {
    first_delay: Duration,
    delay: Duration,
    start_time: Instant,
}

impl DownloadPacer {
    /// Creates a pacer that allows a second download `first_delay` after the first.
    pub fn new(first_delay: Duration) -> Self {
        Self { first_delay, delay: first_delay, start_time: Instant::now() }
    }

    /// Returns whether a download may start now, and records its start if so.
    pub fn try_start_download(&mut self, is_other_running: bool) -> bool {
        let is_allowed = !is_other_running || self.start_time.elapsed() >= self.delay;
        if is_allowed {
            self.delay = if is_other_running { self.delay.saturating_mul(4) } else { self.first_delay };
            self.start_time = Instant::now();
        }
        is_allowed
    }
}

/// The peers that were sent a request.
#[derive(Default)]
pub struct Fetcher {
    /// The peers whose reply is awaited.
    pending: ServerSet,
    /// The peers whose last request has not advanced the height.
    unproductive: ServerSet,
}

impl Fetcher {
    /// Selects a random candidate, if possible one that is not unproductive.
    pub fn select_peer(&mut self, candidates: &ServerSet, rng: &mut Rng) -> Option<ServerId> {
        if candidates.is_subset(&self.unproductive) {
            self.unproductive = self.unproductive.difference(candidates);
        }
        let peer = candidates.difference(&self.unproductive).iter().choose(rng)?;
        self.unproductive.insert(peer);
        Some(peer)
    }

    pub fn await_reply(&mut self, peer: ServerId) {
        self.pending.insert(peer);
    }

    pub fn is_pending(&self, peer: ServerId) -> bool {
        self.pending.contains(peer)
    }

    pub fn record_reply(&mut self, peer: ServerId, is_productive: bool) {
        self.pending.remove(peer);
        if is_productive {
            self.unproductive.remove(peer);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn timer_backs_off_although_its_condition_toggles() {
        let mut timer = RetryTimer::new(Duration::from_secs(2), Duration::from_secs(8));
        let mut firing_seconds = Vec::new();
        for second in 0..25 {
            assert!(!timer.poll_timer(None));
            firing_seconds.extend(timer.poll_timer(Some(Duration::ZERO)).then_some(second));
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(firing_seconds, [0, 2, 6, 14, 22]);
    }
}
