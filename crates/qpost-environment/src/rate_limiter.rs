//! Rate limits on `tokio`'s clock.

use std::pin::Pin;
use std::time::Duration;

use async_speed_limit::Limiter;
use async_speed_limit::clock::Clock;
use tokio::time::{Instant, Sleep};

const MICROS_PER_SECOND: f64 = 1e6;

#[derive(Clone, Debug, Default)]
struct TokioClock;

impl Clock for TokioClock {
    type Instant = Instant;
    type Delay = Pin<Box<Sleep>>;

    fn now(&self) -> Instant {
        Instant::now()
    }

    fn sleep(&self, duration: Duration) -> Self::Delay {
        Box::pin(tokio::time::sleep(duration))
    }
}

/// A token bucket that allows debt. Its tokens are microseconds, so each call may use another rate or burst.
#[derive(Debug)]
pub struct RateLimiter(Limiter<TokioClock>);

impl Default for RateLimiter {
    fn default() -> Self {
        Self(Limiter::builder(MICROS_PER_SECOND).refill(Duration::from_micros(1)).build())
    }
}

impl RateLimiter {
    /// Records work that uses the whole rate for `cost`.
    pub fn charge_cost(&mut self, cost: Duration) {
        self.0.consume_duration(cost.as_micros().try_into().unwrap_or(usize::MAX));
    }

    /// Returns the time until the next work may start, if work may run `burst` ahead of the rate.
    pub fn get_delay(&self, burst: Duration) -> Duration {
        self.0.consume_duration(0).saturating_sub(burst)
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
