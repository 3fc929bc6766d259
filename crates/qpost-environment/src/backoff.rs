//! The delays between retries.

use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBuilder};
use rand::RngExt;

use crate::Rng;

/// `backon`'s exponential backoff, with a limit that the caller passes with each retry, since it may depend on the failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backoff {
    delay: Duration,
    is_delay_taken: bool,
}

impl Backoff {
    /// Returns a backoff that starts with `first_delay`.
    pub fn new(first_delay: Duration) -> Self {
        Self { delay: first_delay, is_delay_taken: false }
    }

    /// Returns the next delay: twice the previous one, and at most `max_delay`.
    pub fn take_delay(&mut self, max_delay: Duration) -> Duration {
        let mut delays = ExponentialBuilder::new().with_min_delay(self.delay).with_max_delay(max_delay).build();
        *self = Self { delay: delays.nth(self.is_delay_taken.into()).unwrap_or(max_delay), is_delay_taken: true };
        self.delay
    }

    /// Returns a random time between half of the next delay and all of it.
    pub fn take_jittered_delay(&mut self, max_delay: Duration, rng: &mut Rng) -> Duration {
        let delays = ExponentialBuilder::new().with_min_delay(self.take_delay(max_delay) / 2).without_max_delay();
        delays.with_jitter().with_jitter_seed(rng.random()).build().next().unwrap_or(max_delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_doubles_up_to_the_limit_of_each_call() {
        let mut backoff = Backoff::new(Duration::from_secs(1));
        let seconds = [5, 5, 5, 5, 5, 60, 3].map(|limit| backoff.take_delay(Duration::from_secs(limit)).as_secs());
        assert_eq!(seconds, [1, 2, 4, 5, 5, 10, 3]);
    }

    #[test]
    fn jitter_covers_the_upper_half_of_the_delay_and_repeats_from_a_seed() {
        let draw_seconds = || {
            let (mut rng, limit) = (<Rng as rand::SeedableRng>::seed_from_u64(1), Duration::from_secs(200));
            let mut backoff = Backoff::new(limit);
            Vec::from_iter((0..2000).map(|_| backoff.take_jittered_delay(limit, &mut rng).as_secs()))
        };
        let seconds = draw_seconds();
        assert_eq!((seconds.iter().min(), seconds.iter().max()), (Some(&100), Some(&199)));
        assert_eq!(seconds, draw_seconds());
    }
}
