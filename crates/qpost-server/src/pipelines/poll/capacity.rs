//! The work that this server announces it can do for one round's fetches.
//!
//! That of the link follows from its declared rate and the cost model. That of the processor is measured in earlier scans, whose
//! duration depends only on the public plan. A link that carries less than predicted lowers the announcement too.

use std::time::Duration;

use qpost_mpc::poll::Work;
use qpost_protocol::Round;
use tokio::time::Instant;

/// The fraction of a round for which the link and the processor are planned. Repair and retries get the rest.
const PLANNED_ROUND_FRACTION: f64 = 0.8;
/// The fraction of a link that fetches get whatever the rest of a round takes. Deferring them would hardly speed up a late shuffle.
const MIN_LINK_FRACTION: f64 = 0.2;
/// The rounds after one whose polls the link has not carried in time in which it counts as full.
const FULL_LINK_ROUNDS: Round = 4;
/// The shortest time over which the sent bytes are averaged.
const MIN_SAMPLE_ROUNDS: f64 = 0.9;
/// One round's measurement changes the limit of the link by at most this factor.
const MAX_LIMIT_STEP: f64 = 2.0;
/// A slice that computes for less than this fraction of a round mostly measures its overhead, and lowers no estimate.
const MIN_MEASURED_ROUND_FRACTION: f64 = 1.0 / 16.0;
/// The fraction of a round for which one slice of a scan computes.
const SLICE_ROUND_FRACTION: f64 = 0.25;

/// How the link has carried the selectors of one attempt.
#[derive(Clone, Copy, Default)]
pub struct DealingMeasurement {
    pub duration: Duration,
    /// Whether the link was busy, or frames were late because of queues.
    pub is_congested: bool,
}

/// The measured speed of this server's scans and link.
pub struct ScanCapacity {
    round_duration: Duration,
    /// It is infinite until a slice has been slow enough to measure.
    multiplications_per_second: f64,
    /// The time for which the latest slice read rows. It does not fall with the number of fetches.
    pub read_duration: Duration,
    /// The round of the latest plan, and its predicted bytes or half of this value of the round before, whichever is more. A leader
    /// that stalls a tiny plan thus cannot make the link seem as small.
    recent_bytes: (Round, u64),
    /// The predicted bytes that the link carries in time, if it has recently been full.
    link_limit: Option<u64>,
    /// The time of the latest sample of the link, and the bytes that this server had sent by then.
    traffic_sample: Option<(Instant, u64)>,
    /// What it has sent per round between the last two samples.
    sent_round_bytes: u64,
    /// The latest round whose polls the link has not carried in time.
    full_link_round: Option<Round>,
}

/// Returns the bytes that a link of `bytes_per_second` leaves for fetches, if the rest of a round takes `other_bytes`.
fn get_free_bytes(bytes_per_second: u64, round_duration: Duration, other_bytes: u64) -> u64 {
    let round_bytes = bytes_per_second as f64 * round_duration.as_secs_f64();
    let planned_bytes = ((PLANNED_ROUND_FRACTION * round_bytes) as u64).saturating_sub(other_bytes);
    planned_bytes.max((MIN_LINK_FRACTION * round_bytes) as u64)
}

impl ScanCapacity {
    pub fn new(round_duration: Duration) -> Self {
        Self {
            round_duration,
            multiplications_per_second: f64::INFINITY,
            read_duration: Duration::ZERO,
            recent_bytes: (0, 0),
            link_limit: None,
            traffic_sample: None,
            sent_round_bytes: 0,
            full_link_round: None,
        }
    }

    /// Returns whether the link has recently been too slow for the polls, as of `round`.
    pub fn has_full_link(&self, round: Round) -> bool {
        self.full_link_round.is_some_and(|full_round| full_round.abs_diff(round) <= FULL_LINK_ROUNDS)
    }

    fn count_multiplications(&self, duration: Duration) -> u64 {
        (self.multiplications_per_second * duration.as_secs_f64()) as u64
    }

    /// Returns the announcement of a server whose link has `bytes_per_second`, and carries `other_bytes` in each round.
    /// `unfinished_multiplications` remain of earlier scans.
    pub fn get_capacity(&self, bytes_per_second: u64, other_bytes: u64, unfinished_multiplications: u64) -> Work {
        let planned_duration = self.round_duration.mul_f64(PLANNED_ROUND_FRACTION);
        // Deferring further fetches would not shorten the reads.
        let scan_duration = planned_duration - self.read_duration.min(planned_duration / 2);
        let min_limit = (MIN_LINK_FRACTION * self.sent_round_bytes as f64) as u64;
        Work {
            bytes: get_free_bytes(bytes_per_second, self.round_duration, other_bytes)
                .min(self.link_limit.map_or(u64::MAX, |limit| limit.max(min_limit))),
            multiplications: self.count_multiplications(scan_duration).saturating_sub(unfinished_multiplications),
        }
    }

    /// Records that this server has sent `total_bytes` of all traffic so far. On a full link, that shows its true rate.
    pub fn record_traffic(&mut self, total_bytes: u64) {
        if let Some((time, earlier_bytes)) = self.traffic_sample {
            let round_count = time.elapsed().div_duration_f64(self.round_duration);
            if round_count < MIN_SAMPLE_ROUNDS {
                return;
            }
            self.sent_round_bytes = (total_bytes.saturating_sub(earlier_bytes) as f64 / round_count) as u64;
        }
        self.traffic_sample = Some((Instant::now(), total_bytes));
    }

    /// Records that the polls of `round`, which were predicted to have `byte_count` bytes, have waited for the link for
    /// `duration` so far. Unless it `is_congested`, slow servers or failures were the cause.
    pub fn record_delay(&mut self, round: Round, byte_count: u64, duration: Duration, is_congested: bool) {
        let (latest_round, latest_bytes) = self.recent_bytes;
        let byte_count = byte_count.max(if round > latest_round { latest_bytes / 2 } else { latest_bytes });
        self.recent_bytes = (round.max(latest_round), byte_count);
        if is_congested && duration > self.round_duration.mul_f64(PLANNED_ROUND_FRACTION) {
            (self.link_limit, self.full_link_round) = (Some(self.scale_bytes(byte_count, duration)), Some(round));
        }
    }

    /// Records that all bytes of those polls are queued after `duration`.
    pub fn record_completion(&mut self, round: Round, byte_count: u64, duration: Duration) {
        if duration <= self.round_duration.mul_f64(PLANNED_ROUND_FRACTION) {
            let raised_limit = self.link_limit.map(|limit| limit.max(self.scale_bytes(byte_count, duration)));
            self.link_limit = raised_limit.filter(|_| self.has_full_link(round));
        }
    }

    /// Records that the replies of a round before `round` are still queued.
    pub fn record_backlog(&mut self, round: Round) {
        (self.link_limit, self.full_link_round) =
            (Some(self.scale_bytes(self.recent_bytes.1, Duration::MAX)), Some(round));
    }

    /// Returns the bytes that take the planned time, if `byte_count` take `duration`.
    fn scale_bytes(&self, byte_count: u64, duration: Duration) -> u64 {
        let factor = PLANNED_ROUND_FRACTION * self.round_duration.div_duration_f64(duration);
        (byte_count as f64 * factor.clamp(1.0 / MAX_LIMIT_STEP, MAX_LIMIT_STEP)) as u64
    }

    /// Returns the multiplications of the next slice of a scan that expires after `remaining`. Each slice reads the rows again.
    pub fn choose_slice_size(&self, remaining: Duration) -> u64 {
        let duration = self.round_duration.mul_f64(SLICE_ROUND_FRACTION).max(2 * self.read_duration);
        // Half of the time allows for a wrong estimate.
        self.count_multiplications(
            duration.min(remaining.saturating_sub(self.read_duration) / 2).max(Duration::from_nanos(1)),
        )
    }

    /// Records that a slice of `multiplications` has run for `duration`, of which it read rows for `read_duration`. Unless it
    /// `is_complete`, it is assumed to need as long again.
    pub fn record_slice(
        &mut self,
        multiplications: u64,
        duration: Duration,
        read_duration: Duration,
        is_complete: bool,
    ) {
        let compute_duration = duration.saturating_sub(read_duration);
        let rate = multiplications.max(1) as f64 / compute_duration.as_secs_f64();
        let is_measured = compute_duration >= self.round_duration.mul_f64(MIN_MEASURED_ROUND_FRACTION);
        self.multiplications_per_second = match (is_complete, is_measured) {
            (true, true) => rate,
            (true, false) => self.multiplications_per_second.max(rate),
            (false, true) => self.multiplications_per_second.min(rate / 2.0),
            (false, false) => self.multiplications_per_second,
        };
        self.read_duration = if is_complete { read_duration } else { self.read_duration.max(read_duration) };
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU32;

    use qpost_mpc::poll::{FetchShape, predict_other_bytes};
    use qpost_protocol::parameters::Parameters;
    use qpost_protocol::poll::{FetchScheme, FetchWidth, Window};

    use super::super::budget::Capacities;
    use super::*;
    use crate::get_pacing_rate;

    const SECOND: Duration = Duration::from_secs(1);
    const ROUND: Duration = Duration::from_secs(60);

    /// Returns the fetches of half rows that fit the budget, relative to the scheduled ones. A tenth of `server_count` servers has
    /// `slow_mbit_per_second`, and `lost_count` others are down. Each scans 20e9 multiplications per second.
    fn compute_headroom(
        [server_count, lost_count, client_count]: [usize; 3],
        [mbit_per_second, slow_mbit_per_second]: [u32; 2],
    ) -> f64 {
        let parameters = Parameters::derive_defaults(server_count, client_count, ROUND, 0);
        let (scheme, live_count) = (FetchScheme::from_parameters(&parameters, server_count), server_count - lost_count);
        let other_bytes = predict_other_bytes(&parameters, &scheme, live_count, client_count);
        let capacity = ScanCapacity { multiplications_per_second: 20e9, ..ScanCapacity::new(ROUND) };
        let announce_capacity = |server| {
            let mbit_per_second = if server < server_count / 10 { slow_mbit_per_second } else { mbit_per_second };
            capacity.get_capacity(get_pacing_rate(NonZeroU32::new(mbit_per_second), ROUND), other_bytes, 0)
        };
        let budget =
            Capacities::new(&Vec::from_iter((0..live_count).map(announce_capacity)), scheme.threshold).choose_budget();
        let work = FetchShape::new(scheme, &Window::from_end(1 << 30), FetchWidth::Half).predict_work(live_count);
        let counts = budget.combine_with(work, u64::saturating_div);
        println!("other_bytes is {other_bytes}, work is {work:?}, and counts is {counts:?}");
        counts.bytes.min(counts.multiplications) as f64 / (client_count / 2) as f64
    }

    /// The further fetches are the repetitions of a failed round, and the long ones, which have twice the bytes of all short ones.
    #[test]
    fn budget_of_the_reference_network_admits_everything_also_after_the_loss_of_30_percent() {
        for lost_count in [0, 100, 150] {
            let headroom = compute_headroom([500, lost_count, 5000], [20, 5]);
            assert!(headroom > 4.0, "lost_count is {lost_count}, and headroom is {headroom}");
        }
    }

    #[test]
    fn budgets_of_the_crowded_and_the_large_network_admit_all_scheduled_fetches() {
        for counts in [[500, 0, 25_000], [500, 100, 25_000], [1000, 0, 50_000], [1000, 200, 50_000]] {
            let headroom = compute_headroom(counts, [50, 50]);
            assert!(headroom >= 1.0, "counts is {counts:?}, and headroom is {headroom}");
        }
    }

    #[test]
    fn other_bytes_are_predicted_for_any_number_of_live_servers() {
        for (server_count, client_count) in [(5, 1), (10, 3), (33, 500), (200, 70_000)] {
            let parameters = Parameters::derive_defaults(server_count, client_count, ROUND, 0);
            let scheme = FetchScheme::from_parameters(&parameters, server_count);
            for live_count in (0..server_count + 9).step_by(server_count / 20 + 1) {
                let [idle_bytes, full_bytes] =
                    [0, 2 * client_count].map(|count| predict_other_bytes(&parameters, &scheme, live_count, count));
                assert!(
                    (1..=full_bytes).contains(&idle_bytes),
                    "server_count is {server_count}, and live_count is {live_count}"
                );
            }
        }
    }

    #[test]
    fn only_a_slice_that_is_long_enough_to_measure_lowers_the_scan_capacity() {
        let mut capacity = ScanCapacity::new(ROUND);
        let slices =
            [(10, 1, true), (1000, 10, true), (10, 1, true), (900, 30, false), (900, 1, false), (500, 1, true)];
        let record_slice = |(multiplications, seconds, is_complete): (u64, u32, bool)| {
            capacity.record_slice(multiplications, (seconds + 8) * SECOND, 8 * SECOND, is_complete);
            capacity.get_capacity(0, 0, 100).multiplications
        };
        assert_eq!(slices.map(record_slice), [u64::MAX - 100, 3900, 3900, 500, 500, 19_900]);
    }

    /// The link is declared far too fast. It carries 1,000 bytes in 48 s, and from round 10 on all.
    #[test]
    fn link_below_its_declared_rate_gets_what_it_carries_and_all_within_four_rounds_of_its_recovery() {
        let mut capacity = ScanCapacity::new(ROUND);
        let run_round = |round| {
            let byte_count = capacity.get_capacity(1 << 20, 0, 0).bytes.min(8000);
            let duration = if round < 10 { SECOND + byte_count as u32 * 48 * SECOND / 1000 } else { SECOND };
            capacity.record_delay(round, byte_count, duration, true);
            capacity.record_completion(round, byte_count, duration);
            byte_count
        };
        let byte_counts = Vec::from_iter((0..16).map(run_round));
        assert!(byte_counts[3..9].iter().all(|count| (900..=1000).contains(count)), "byte_counts is {byte_counts:?}");
        assert_eq!(byte_counts[14..], [8000; 2], "byte_counts is {byte_counts:?}");
    }

    #[test]
    fn stalled_attempt_with_a_tiny_plan_leaves_a_quarter_of_the_previous_bytes() {
        let mut capacity = ScanCapacity::new(ROUND);
        capacity.record_delay(1, 8000, SECOND, true);
        (0..2).for_each(|_| capacity.record_delay(2, 1, 2 * ROUND, true));
        assert_eq!(capacity.get_capacity(1 << 20, 0, 0).bytes, 2000);
    }

    #[tokio::test(start_paused = true)]
    async fn fetches_keep_a_fifth_of_the_link_behind_a_late_shuffle_whatever_rate_it_declares() {
        let mut capacity = ScanCapacity::new(ROUND);
        for round in 0..9 {
            capacity.record_traffic(round * 60_000);
            capacity.record_delay(round, 1, 2 * ROUND, true);
            tokio::time::advance(ROUND).await;
        }
        assert_eq!([1000, 1 << 30].map(|rate| capacity.get_capacity(rate, 90_000, 0).bytes), [12_000; 2]);
    }

    #[test]
    fn slow_attempt_on_an_idle_link_lowers_no_capacity() {
        let mut capacity = ScanCapacity::new(ROUND);
        capacity.record_delay(1, 1000, 2 * ROUND, false);
        assert_eq!((capacity.get_capacity(1000, 8000, 0).bytes, capacity.has_full_link(1)), (40_000, false));
    }
}
