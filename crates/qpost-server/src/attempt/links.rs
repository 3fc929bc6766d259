//! What a server knows about the links of the others, and how long it therefore waits for them.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use qpost_protocol::{ServerId, ServerSet};

/// Exchanges wait for servers whose rate is at least the median divided by this.
const MAX_AWAITED_SLOWDOWN: u64 = 4;
/// A server leads first attempts if its rate is at least the median divided by this.
const MAX_LEADER_SLOWDOWN: u64 = 2;

/// The bytes per second that each server has announced for its link. They are unverified, so only timing depends on
/// them, and only relative to the median, which t servers cannot move outside the honest rates.
pub struct LinkRates(pub BTreeMap<ServerId, u64>);

impl LinkRates {
    fn get_median(&self) -> u64 {
        let mut rates = Vec::from_iter(self.0.values().copied());
        rates.sort_unstable();
        rates.get(rates.len() / 2).copied().unwrap_or(u64::MAX)
    }

    /// Returns the rate of the slowest server that an exchange waits for.
    pub fn get_min_awaited_rate(&self) -> u64 {
        let min_rate = self.0.values().copied().min().unwrap_or(u64::MAX);
        min_rate.max(self.get_median() / MAX_AWAITED_SLOWDOWN).max(1)
    }

    /// Returns the servers that would be slow leaders. They are fewer than half of all.
    pub fn find_slow_servers(&self) -> ServerSet {
        let min_rate = self.get_median() / MAX_LEADER_SLOWDOWN;
        self.0.iter().filter(|&(_, &rate)| rate < min_rate).map(|(&id, _)| id).collect()
    }
}

/// The connected servers that missed the start of an attempt, and have sent no message since. A machine
/// that loses power closes no connection, and would otherwise delay every attempt until the idle timeout.
#[derive(Default)]
pub struct UnresponsiveServers(Mutex<ServerSet>);

impl UnresponsiveServers {
    pub fn get_servers(&self) -> ServerSet {
        self.0.lock().clone()
    }

    pub fn set_servers(&self, servers: ServerSet) {
        *self.0.lock() = servers;
    }

    pub fn remove_server(&self, server: ServerId) {
        self.0.lock().remove(server);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_rates(rates: &[u64]) -> LinkRates {
        LinkRates((0..).map(ServerId).zip(rates.iter().copied()).collect())
    }

    #[test]
    fn exchanges_wait_for_slow_servers_but_fast_ones_lead() {
        let rates = build_rates(&[20, 5, 20, 20, 12]);
        assert_eq!(rates.get_min_awaited_rate(), 5);
        assert_eq!(rates.find_slow_servers(), ServerSet::from_iter([ServerId(1)]));
    }

    #[test]
    fn extreme_rates_of_a_minority_have_a_bounded_effect() {
        assert_eq!(build_rates(&[20, 20, 20, 20, 0]).get_min_awaited_rate(), 5);
        assert!(build_rates(&[20, 20, 20, 20, u64::MAX]).find_slow_servers().is_empty());
    }
}
