//! What servers announce about their speed, and the roles that follow from it.

use std::collections::BTreeMap;

use qpost_protocol::{ServerId, ServerSet};
use serde::{Deserialize, Serialize};

/// Exchanges wait for servers whose rate is at least the median divided by this.
const MAX_AWAITED_SLOWDOWN: u64 = 4;
/// A server is slow if its rate is below the median divided by this.
const MAX_FAST_SLOWDOWN: u64 = 2;

/// A server that exceeds the median upload by that median divided by this deals last. See journal/dealer-turns.md.
const FULL_DELAY_DIVISOR: i64 = 16;
/// Up to this threshold, nearly all servers deal in every layer.
const MAX_UNBALANCED_THRESHOLD: usize = 10;

/// What a server says about itself when it enters an attempt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkStatus {
    pub bytes_per_second: u64,
    /// Whether it paused, or was late for most layers, in a recent attempt.
    pub is_lagging: bool,
    /// Whether it must save traffic.
    pub prefers_light_work: bool,
    /// What it has recently sent per round.
    #[serde(with = "postcard::fixint::le")]
    pub upload_kilobytes: u32,
    /// The row from which it holds all settled ones in the polled code that are not lost, or 0 if it lacks none.
    pub first_held_row: u64,
}

/// The status of each server. They are unverified, so only timing and the division of work depend on them. Rates count
/// only relative to the median, which t servers cannot move outside the honest rates.
pub struct Links(pub BTreeMap<ServerId, LinkStatus>);

impl Links {
    pub fn get_rates(&self) -> BTreeMap<ServerId, u64> {
        self.0.iter().map(|(&id, status)| (id, status.bytes_per_second)).collect()
    }

    fn get_median_rate(&self) -> u64 {
        let mut rates = Vec::from_iter(self.0.values().map(|status| status.bytes_per_second));
        rates.sort_unstable();
        rates.get(rates.len() / 2).copied().unwrap_or(u64::MAX)
    }

    /// Returns the rate of the slowest server whose transfer of shares an exchange waits for.
    pub fn get_min_awaited_rate(&self, light_servers: &ServerSet) -> u64 {
        let rates =
            self.0.iter().filter(|&(&id, _)| !light_servers.contains(id)).map(|(_, status)| status.bytes_per_second);
        rates.min().unwrap_or(u64::MAX).max(self.get_median_rate() / MAX_AWAITED_SLOWDOWN).max(1)
    }

    pub fn find_lagging_servers(&self) -> ServerSet {
        self.0.iter().filter(|(_, status)| status.is_lagging).map(|(&id, _)| id).collect()
    }

    /// Returns the servers whose rate is far below the median.
    pub fn find_slow_links(&self) -> ServerSet {
        let min_rate = self.get_median_rate() / MAX_FAST_SLOWDOWN;
        self.0.iter().filter(|(_, status)| status.bytes_per_second < min_rate).map(|(&id, _)| id).collect()
    }

    /// Returns the servers that would be slow leaders and dealers.
    pub fn find_slow_servers(&self) -> ServerSet {
        self.find_slow_links().union(&self.find_lagging_servers())
    }

    /// Returns the [delay](qpost_mpc::SessionConfig::dealer_delays) of each of `participants`, which evens out the uploads
    /// of those that are not light. It is empty if all would be 0.
    pub fn compute_dealer_delays(
        &self,
        participants: &ServerSet,
        light_servers: &ServerSet,
        threshold: usize,
    ) -> Vec<i8> {
        let find_upload = |id| self.0.get(&id).map(|status| i64::from(status.upload_kilobytes));
        let mut uploads = Vec::from_iter(participants.difference(light_servers).iter().filter_map(find_upload));
        uploads.sort_unstable();
        let median = uploads.get(uploads.len() / 2).copied().unwrap_or(0);
        if median == 0 || threshold <= MAX_UNBALANCED_THRESHOLD {
            return Vec::new();
        }
        let max_delay = i64::from(i8::MAX);
        let compute_delay = |upload| FULL_DELAY_DIVISOR * max_delay * (upload - median) / median;
        let delays = participants.iter().map(|id| find_upload(id).map_or(0, compute_delay));
        delays.map(|delay| delay.clamp(-max_delay, max_delay) as i8).collect()
    }

    /// Returns up to `max_count` servers: the slow ones, those with the lowest rates first, and then those that prefer
    /// light work.
    pub fn select_light_servers(&self, max_count: usize) -> ServerSet {
        let slow_servers = self.find_slow_servers();
        let mut servers = Vec::from_iter(
            self.0.iter().filter(|&(&id, status)| slow_servers.contains(id) || status.prefers_light_work),
        );
        servers.sort_by_key(|&(&id, status)| (!slow_servers.contains(id), status.bytes_per_second));
        servers.into_iter().map(|(&id, _)| id).take(max_count).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_links(rates: &[u64]) -> Links {
        let statuses = rates.iter().map(|&bytes_per_second| LinkStatus { bytes_per_second, ..Default::default() });
        Links((0..).map(ServerId).zip(statuses).collect())
    }

    #[test]
    fn slowest_servers_are_light_and_their_rate_delays_no_timeout() {
        let mut links = build_links(&[20, 5, 20, 20, 12]);
        links.0.insert(ServerId(0), LinkStatus { bytes_per_second: 20, is_lagging: true, ..Default::default() });
        assert_eq!(links.find_slow_servers(), ServerSet::from_iter([ServerId(0), ServerId(1)]));
        assert_eq!(links.select_light_servers(1), ServerSet::from_iter([ServerId(1)]));
        assert_eq!([0, 1].map(|count| links.get_min_awaited_rate(&links.select_light_servers(count))), [5, 12]);
    }

    #[test]
    fn request_for_light_work_displaces_no_slow_server() {
        let mut links = build_links(&[20, 20, 20, 20, 5]);
        links
            .0
            .insert(ServerId(0), LinkStatus { bytes_per_second: 15, prefers_light_work: true, ..Default::default() });
        links.0.insert(ServerId(1), LinkStatus { bytes_per_second: 20, is_lagging: true, ..Default::default() });
        assert_eq!(links.select_light_servers(2), ServerSet::from_iter([1, 4].map(ServerId)));
        assert_eq!(links.select_light_servers(4), ServerSet::from_iter([0, 1, 4].map(ServerId)));
    }

    #[test]
    fn dealer_delay_is_proportional_to_the_excess_upload_and_bounded() {
        let statuses = [1600, 1600, 1650, 1575, 0, u32::MAX, 400, 400]
            .map(|upload_kilobytes| LinkStatus { upload_kilobytes, ..Default::default() });
        let links = Links((0..).map(ServerId).zip(statuses).collect());
        let [participants, light_servers] = [0..9, 6..8].map(|ids| ids.map(ServerId).collect());
        let delays = [11, 10].map(|threshold| links.compute_dealer_delays(&participants, &light_servers, threshold));
        assert_eq!(delays, [vec![0, 0, 63, -31, -127, 127, -127, -127, 0], vec![]]);
        assert!(build_links(&[20; 9]).compute_dealer_delays(&participants, &light_servers, 11).is_empty());
    }

    #[test]
    fn extreme_rates_of_a_minority_have_a_bounded_effect() {
        assert_eq!(build_links(&[20, 20, 20, 20, 0]).get_min_awaited_rate(&ServerSet::default()), 5);
        assert!(build_links(&[20, 20, 20, 20, u64::MAX]).find_slow_servers().is_empty());
    }
}
