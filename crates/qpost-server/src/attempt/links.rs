//! What servers announce about their speed, and the roles that follow from it.

use std::collections::BTreeMap;

use qpost_mpc::cost::LinkRates;
use qpost_protocol::{ServerId, ServerSet};
use serde::{Deserialize, Serialize};

/// Exchanges wait for servers whose rate is at least that of the slowest but t divided by this.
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
    /// The rate of its uplink.
    pub bytes_per_second: u64,
    pub download_bytes_per_second: u64,
    /// Whether it paused, or was late for most layers, in a recent attempt.
    pub is_lagging: bool,
    /// Whether it must save traffic.
    pub prefers_light_work: bool,
    /// What it has recently sent per round.
    #[serde(with = "postcard::fixint::le")]
    pub upload_kilobytes: u32,
    /// The row from which it holds all settled ones in the polled code that are not lost, or 0 if it lacks none.
    pub first_held_row: u64,
    /// The work that it can do for a round's fetches. Only the attempts of polls announce any.
    pub poll_capacity: qpost_mpc::poll::Work,
}

/// The status of each server. They are unverified, so only timing and the division of work depend on them. Rates count
/// only relative to the median or to the slowest but t, which t servers cannot move outside the honest rates.
pub struct Links(pub BTreeMap<ServerId, LinkStatus>);

impl Links {
    pub fn get_download_rates(&self) -> BTreeMap<ServerId, u64> {
        self.0.iter().map(|(&id, status)| (id, status.download_bytes_per_second)).collect()
    }

    /// Returns the result of `get_rate` that `index` servers are below, or the highest one.
    fn find_ranked_rate(&self, index: usize, get_rate: impl Fn(&LinkStatus) -> u64) -> u64 {
        let mut rates = Vec::from_iter(self.0.values().map(get_rate));
        rates.sort_unstable();
        rates.get(index).or(rates.last()).copied().unwrap_or(u64::MAX)
    }

    /// Returns the lowest rate for which a timeout allows. `threshold` servers cannot lower it by false rates.
    fn get_rate_floor(&self, threshold: usize) -> u64 {
        let get_lower_rate = |status: &LinkStatus| status.bytes_per_second.min(status.download_bytes_per_second);
        (self.find_ranked_rate(threshold, get_lower_rate) / MAX_AWAITED_SLOWDOWN).max(1)
    }

    /// Returns the rate of the slowest link that every exchange waits for: a downlink that gets shares, or an uplink that is not slow.
    pub fn get_min_awaited_rate(&self, light_servers: &ServerSet, threshold: usize) -> u64 {
        let slow_uplinks = self.find_slow_links(|status| status.bytes_per_second);
        let get_rate = |(&id, status): (&ServerId, &LinkStatus)| {
            let upload_rate = if slow_uplinks.contains(id) { u64::MAX } else { status.bytes_per_second };
            (!light_servers.contains(id)).then(|| upload_rate.min(status.download_bytes_per_second))
        };
        self.0.iter().filter_map(get_rate).min().unwrap_or(u64::MAX).max(self.get_rate_floor(threshold))
    }

    /// Returns the [slow uplinks](qpost_mpc::SessionConfig::slow_upload_rates).
    pub fn list_slow_upload_rates(&self, threshold: usize) -> BTreeMap<ServerId, u64> {
        let (slow_uplinks, floor) =
            (self.find_slow_links(|status| status.bytes_per_second), self.get_rate_floor(threshold));
        slow_uplinks.iter().map(|id| (id, self.0[&id].bytes_per_second.max(floor))).collect()
    }

    /// Returns the [weight](qpost_mpc::layer::SliceWeights) of each of `participants`. The faster half deals every slice in any case.
    pub fn compute_slice_weights(&self, participants: &ServerSet) -> Vec<u8> {
        let median = self.find_ranked_rate(self.0.len() / 2, |status| status.bytes_per_second).max(1);
        let scale_rate =
            |status: &LinkStatus| u128::from(status.bytes_per_second) * u128::from(u8::MAX) / u128::from(median);
        participants.iter().map(|id| self.0.get(&id).map_or(0, scale_rate).try_into().unwrap_or(u8::MAX)).collect()
    }

    /// Returns the input of the cost model.
    pub fn describe_rates(&self, light_servers: &ServerSet) -> LinkRates {
        let receivers = self.0.iter().filter(|&(&id, _)| !light_servers.contains(id));
        let download_rates = Vec::from_iter(receivers.map(|(_, status)| status.download_bytes_per_second));
        LinkRates::new(self.0.values().map(|status| status.bytes_per_second).collect(), &download_rates)
    }

    pub fn find_lagging_servers(&self) -> ServerSet {
        self.0.iter().filter(|(_, status)| status.is_lagging).map(|(&id, _)| id).collect()
    }

    /// Returns the servers whose result of `get_rate` is far below the median.
    fn find_slow_links(&self, get_rate: fn(&LinkStatus) -> u64) -> ServerSet {
        let min_rate = self.find_ranked_rate(self.0.len() / 2, get_rate) / MAX_FAST_SLOWDOWN;
        self.0.iter().filter(|(_, status)| get_rate(status) < min_rate).map(|(&id, _)| id).collect()
    }

    /// Returns the servers that would be slow leaders, dealers or receivers.
    pub fn find_slow_servers(&self) -> ServerSet {
        (self.find_slow_links(|status| status.bytes_per_second))
            .union(&self.find_slow_links(|status| status.download_bytes_per_second))
            .union(&self.find_lagging_servers())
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

    /// Returns up to `max_count` servers: the slow ones, those with the lowest downlinks first, and then those that prefer
    /// light work.
    pub fn select_light_servers(&self, max_count: usize) -> ServerSet {
        let slow_servers = self.find_slow_servers();
        let mut servers = Vec::from_iter(
            self.0.iter().filter(|&(&id, status)| slow_servers.contains(id) || status.prefers_light_work),
        );
        servers.sort_by_key(|&(&id, status)| {
            (!slow_servers.contains(id), status.download_bytes_per_second, status.bytes_per_second)
        });
        servers.into_iter().map(|(&id, _)| id).take(max_count).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_status(bytes_per_second: u64) -> LinkStatus {
        LinkStatus { bytes_per_second, download_bytes_per_second: bytes_per_second, ..Default::default() }
    }

    fn build_links(rates: &[u64]) -> Links {
        let statuses = rates.iter().copied().map(create_status);
        Links((0..).map(ServerId).zip(statuses).collect())
    }

    #[test]
    fn slowest_servers_are_light_and_their_rate_delays_no_timeout() {
        let mut links = build_links(&[20, 5, 20, 20, 12]);
        links.0.insert(ServerId(0), LinkStatus { is_lagging: true, ..create_status(20) });
        assert_eq!(links.find_slow_servers(), ServerSet::from_iter([ServerId(0), ServerId(1)]));
        assert_eq!(links.select_light_servers(1), ServerSet::from_iter([ServerId(1)]));
        assert_eq!([0, 1].map(|count| links.get_min_awaited_rate(&links.select_light_servers(count), 1)), [5, 12]);
    }

    #[test]
    fn slow_downlink_gets_seeds_and_a_slow_uplink_delays_only_the_layers_that_need_it() {
        let mut links = build_links(&[20; 5]);
        links.0.insert(ServerId(0), LinkStatus { bytes_per_second: 4, ..create_status(20) });
        links.0.insert(ServerId(1), LinkStatus { download_bytes_per_second: 8, ..create_status(20) });
        let light_servers = links.select_light_servers(1);
        assert_eq!(light_servers, ServerSet::from_iter([ServerId(1)]));
        assert_eq!(links.get_min_awaited_rate(&light_servers, 1), 20);
        assert_eq!(links.list_slow_upload_rates(1), [(ServerId(0), 4)].into());
    }

    #[test]
    fn request_for_light_work_displaces_no_slow_server() {
        let mut links = build_links(&[20, 20, 20, 20, 5]);
        links.0.insert(ServerId(0), LinkStatus { prefers_light_work: true, ..create_status(15) });
        links.0.insert(ServerId(1), LinkStatus { is_lagging: true, ..create_status(20) });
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
        assert_eq!(build_links(&[20, 20, 20, 20, 0]).get_min_awaited_rate(&ServerSet::default(), 1), 5);
        assert_eq!(build_links(&[20, 20, 20, 20, 0]).list_slow_upload_rates(1), [(ServerId(4), 5)].into());
        assert!(build_links(&[20, 20, 20, 20, u64::MAX]).find_slow_servers().is_empty());
    }
}
