//! The delays between retries.

use std::time::Duration;

/// Exponential backoff. The caller passes the limit with each retry, since it may depend on the failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backoff {
    next_delay: Duration,
}

impl Backoff {
    /// Returns a backoff that starts with `first_delay`.
    pub fn new(first_delay: Duration) -> Self {
        Self { next_delay: first_delay }
    }

    /// Returns the next delay: twice the previous one, and at most `max_delay`.
    pub fn take_delay(&mut self, max_delay: Duration) -> Duration {
        let delay = self.next_delay.min(max_delay);
        self.next_delay = delay.saturating_mul(2);
        delay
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
}
