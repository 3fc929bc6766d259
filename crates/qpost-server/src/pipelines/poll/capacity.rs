//! How many short fetches this server answers in a round, if its processor or its link does not suffice for all.
//!
//! Work that ends too late answers nobody, and delays the next round. All servers therefore answer in one public
//! [order](qpost_protocol::poll::get_answer_rank), and defer the rest. Whatever their speeds, a reply quorum then shares the first fetches.

use std::time::Duration;

use qpost_protocol::Round;

/// The rounds after one whose replies the link has not carried in which it counts as full.
const FULL_LINK_ROUNDS: Round = 4;
/// The fetches divided by this are answered however full the link is, so that four doublings restore all.
const MIN_ANSWERED_DIVISOR: usize = 16;

/// The measured costs of this server's scans and replies.
#[derive(Default)]
pub struct ScanCapacity {
    /// The time for which the latest slice read rows. It does not fall with the number of fetches.
    read_duration: Duration,
    /// The rest of that slice's time, for each fetch.
    fetch_duration: Duration,
    /// The most fetches of a round whose replies the link carries, if it has had a backlog.
    link_limit: Option<usize>,
    /// The latest round whose replies the link has not carried in time.
    pub full_link_round: Option<Round>,
}

impl ScanCapacity {
    /// Returns whether the link has recently been too slow for the replies, as of `round`.
    pub fn has_full_link(&self, round: Round) -> bool {
        self.full_link_round.is_some_and(|full_round| full_round.abs_diff(round) <= FULL_LINK_ROUNDS)
    }

    /// Returns how many of a round's `fetch_count` fetches the link allows. `has_backlog` is whether it still holds the
    /// replies of an earlier round.
    pub fn update_link_limit(&mut self, fetch_count: usize, has_backlog: bool) -> usize {
        let previous_limit = self.link_limit.unwrap_or(fetch_count).min(fetch_count);
        let limit = if has_backlog { previous_limit / 2 } else { 2 * previous_limit };
        let limit = limit.max(fetch_count.div_ceil(MIN_ANSWERED_DIVISOR)).min(fetch_count);
        self.link_limit = (limit < fetch_count).then_some(limit);
        limit
    }

    /// Returns how many of `fetch_count` fetches the next slice has, if the scan should end in `remaining`. A round's
    /// first slice has at least one.
    pub fn choose_slice_length(&self, fetch_count: usize, remaining: Duration, is_first: bool) -> usize {
        let count_fetches = |duration: Duration| duration.div_duration_f64(self.fetch_duration) as usize;
        let available = remaining.saturating_sub(self.read_duration);
        if self.fetch_duration.is_zero() || count_fetches(available) >= fetch_count {
            return if is_first || !available.is_zero() { fetch_count } else { 0 };
        }
        // Half of the time allows for a wrong estimate. A slice that reads for longer than it computes wastes its time.
        let length = count_fetches((available / 2).max(self.read_duration)).clamp(1, fetch_count.max(1));
        if is_first || length <= count_fetches(available) { length.min(fetch_count) } else { 0 }
    }

    /// Records that a slice of `fetch_count` fetches has run for `duration`, of which it read rows for `read_duration`.
    pub fn record_slice(&mut self, fetch_count: usize, duration: Duration, read_duration: Duration) {
        if fetch_count > 0 {
            self.read_duration = read_duration;
            self.fetch_duration = duration.saturating_sub(read_duration) / fetch_count as u32;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Returns the slices of 1,000 fetches within 60 s, if each slice takes `read_seconds` and `fetch_millis` per fetch.
    fn list_slices(read_seconds: u32, fetch_millis: u32) -> Vec<usize> {
        let (mut capacity, mut remaining, mut slices) = (ScanCapacity::default(), 60 * SECOND, Vec::new());
        let get_duration = |length| read_seconds * SECOND + length as u32 * fetch_millis * SECOND / 1000;
        capacity.record_slice(10, get_duration(10), read_seconds * SECOND);
        while let length @ 1.. =
            capacity.choose_slice_length(1000 - slices.iter().sum::<usize>(), remaining, slices.is_empty())
        {
            remaining = remaining.saturating_sub(get_duration(length));
            slices.push(length);
        }
        slices
    }

    #[test]
    fn scan_is_sliced_only_if_that_lets_it_end_in_time() {
        assert_eq!(list_slices(1, 50), [1000]);
        assert_eq!(list_slices(4, 125), [224, 96, 32]);
        // Fewer fetches would not shorten a scan that waits for the disk.
        assert_eq!(list_slices(70, 10), [1000]);
    }

    #[test]
    fn backlog_halves_the_answered_fetches_and_four_rounds_restore_them() {
        let mut capacity = ScanCapacity::default();
        let limits = [0, 1, 1, 1, 1, 1, 0, 0, 0, 0].map(|backlog| capacity.update_link_limit(1600, backlog == 1));
        assert_eq!(limits, [1600, 800, 400, 200, 100, 100, 200, 400, 800, 1600]);
    }
}
