//! Rate limits on `tokio`'s clock.

use std::time::Duration;

use tokio::time::Instant;

/// A token bucket that allows debt, stored as the time at which it is full again. The bucket with less debt is smaller.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RateLimiter {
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
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn debt_accumulates_and_idle_time_earns_no_credit() {
        let (mut limiter, second) = (RateLimiter::default(), Duration::from_secs(1));
        for _ in 0..2 {
            limiter.charge_cost(2 * second);
            assert_eq!(limiter.get_delay(2 * second), Duration::ZERO);
            limiter.charge_cost(3 * second);
            assert_eq!(limiter.get_delay(2 * second), 3 * second);
            tokio::time::advance(60 * second).await;
        }
    }
}
