//! The times at which stalling servers are stopped.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

/// Each of `servers` is stopped for `stop_millis` out of every `period_millis`, at a pseudorandom offset.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Stall {
    /// The indices of the servers.
    pub servers: Vec<usize>,
    /// The length of a stop. It is below `period_millis`.
    pub stop_millis: u64,
    /// The mean interval between the starts of two stops.
    pub period_millis: u64,
}

impl Stall {
    /// Returns whether `server` is stopped at `unix_millis`.
    pub fn is_stopped(&self, server: usize, unix_millis: u64) -> bool {
        if !self.servers.contains(&server) {
            return false;
        }
        let draw_offset =
            |index: u64, limit: u64| ChaCha8Rng::seed_from_u64(index << 16 | server as u64).random_range(0..=limit);
        let time = unix_millis + draw_offset(0, self.period_millis);
        let start = draw_offset(time / self.period_millis, self.period_millis - self.stop_millis);
        (start..start + self.stop_millis).contains(&(time % self.period_millis))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listed_servers_stop_independently_for_their_fraction_of_the_time() {
        let stall = Stall { servers: vec![1, 2], stop_millis: 30, period_millis: 100 };
        let count_millis = |servers: &[usize]| {
            (0..20_000).filter(|&time| servers.iter().all(|&server| stall.is_stopped(server, time))).count()
        };
        assert_eq!(count_millis(&[0]), 0);
        assert!(count_millis(&[1]).abs_diff(6000) <= 30 && count_millis(&[1, 2]) < 3000);
    }
}
