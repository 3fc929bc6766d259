//! Measures how long the records of a connection's socket wait in queues.
//!
//! Each record ends with its sender's clock. The least difference from the receiver's clock consists of their offset and
//! the path's latency, so the excess over it is the time in queues. A loss delays a few records, and a queue many.

use std::time::Duration;

use tokio::time::Instant;

/// The milliseconds since the start of the sender's connection, big-endian and modulo 2^32.
pub(crate) type Timestamp = [u8; 4];

/// The intervals between checks that are remembered: 1 idle timeout. Clocks drift little in them.
const INTERVAL_COUNT: usize = 6;
/// A socket is *queued* if more than one in this many of its records are delayed.
const RECORDS_PER_DELAYED_RECORD: usize = 4;
/// A queue is *long* if records wait in it for longer. A lower value would leave the link partly idle.
const LONG_QUEUE_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Default)]
struct Interval {
    /// The least difference of the clocks, relative to that of the connection's first record.
    min_difference_millis: Option<i32>,
    record_count: u32,
    delayed_count: u32,
    longest_delay: Duration,
}

pub(crate) struct QueueDelays {
    start: Instant,
    /// A record is *delayed* if it waited for longer than this.
    pub(crate) max_delay: Duration,
    /// The time in queues of the latest record.
    latest_delay: Duration,
    first_difference_millis: Option<u32>,
    /// The latest first.
    intervals: [Interval; INTERVAL_COUNT],
}

impl QueueDelays {
    pub(super) fn new() -> Self {
        let intervals = Default::default();
        Self {
            start: Instant::now(),
            max_delay: Duration::MAX,
            latest_delay: Duration::ZERO,
            first_difference_millis: None,
            intervals,
        }
    }

    /// Returns the timestamp of a record that this end writes now.
    pub(super) fn create_timestamp(&self) -> Timestamp {
        (self.start.elapsed().as_millis() as u32).to_be_bytes()
    }

    /// Counts a record with the peer's `timestamp` that has just arrived on the socket.
    pub(super) fn record_arrival(&mut self, timestamp: Timestamp) {
        let difference = u32::from_be_bytes(self.create_timestamp()).wrapping_sub(u32::from_be_bytes(timestamp));
        let difference = difference.wrapping_sub(*self.first_difference_millis.get_or_insert(difference)) as i32;
        let base = self.intervals.iter().filter_map(|each| each.min_difference_millis).fold(difference, i32::min);
        let (current, delay) = (&mut self.intervals[0], Duration::from_millis(difference.abs_diff(base).into()));
        current.min_difference_millis =
            Some(current.min_difference_millis.map_or(difference, |min| min.min(difference)));
        current.longest_delay = current.longest_delay.max(delay);
        current.record_count = current.record_count.saturating_add(1);
        current.delayed_count = current.delayed_count.saturating_add((delay > self.max_delay).into());
        self.latest_delay = delay;
    }

    /// Starts the next interval between checks, and forgets the oldest.
    pub(crate) fn start_interval(&mut self) {
        self.intervals.rotate_right(1);
        self.intervals[0] = Interval::default();
    }

    /// Returns the longest time in queues of the remembered records.
    pub(crate) fn get_longest_delay(&self) -> Duration {
        self.intervals.iter().map(|interval| interval.longest_delay).max().unwrap_or_default()
    }

    /// Returns whether the latest record has waited in a long queue.
    pub(crate) fn has_long_queue(&self) -> bool {
        self.latest_delay > LONG_QUEUE_DELAY
    }

    pub(crate) fn is_queued(&self) -> bool {
        let sum_counts = |get_count: fn(&Interval) -> u32| {
            self.intervals.iter().map(|interval| get_count(interval) as usize).sum::<usize>()
        };
        RECORDS_PER_DELAYED_RECORD * sum_counts(|each| each.delayed_count) > sum_counts(|each| each.record_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Passes one interval with a record for each of `delay_millis`, from a peer whose clock is ahead by `offset_millis`.
    async fn run_interval(delays: &mut QueueDelays, offset_millis: u32, delay_millis: [u32; 4]) {
        delays.start_interval();
        for delay in delay_millis {
            tokio::time::advance(Duration::from_secs(1)).await;
            let own_millis = u32::from_be_bytes(delays.create_timestamp());
            delays.record_arrival(own_millis.wrapping_add(offset_millis).wrapping_sub(delay).to_be_bytes());
        }
    }

    fn create_delays() -> QueueDelays {
        QueueDelays { max_delay: Duration::from_millis(40), ..QueueDelays::new() }
    }

    #[tokio::test(start_paused = true)]
    async fn socket_is_queued_only_while_over_a_quarter_of_its_records_are_delayed_at_any_clock_offset() {
        for offset_millis in [0, 1 << 31, u32::MAX - 30_000] {
            let mut delays = create_delays();
            for (delay_millis, expected) in [([0, 40, 40, 9000], false), ([0, 0, 41, 41], true), ([0; 4], false)] {
                for _ in 0..INTERVAL_COUNT {
                    run_interval(&mut delays, offset_millis, delay_millis).await;
                }
                assert_eq!(delays.is_queued(), expected, "offset_millis {offset_millis}, delays {delay_millis:?}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn permanently_longer_path_stops_counting_as_a_queue() {
        let mut delays = create_delays();
        run_interval(&mut delays, 0, [0; 4]).await;
        for interval_count in 1..=2 * INTERVAL_COUNT {
            run_interval(&mut delays, 0, [500; 4]).await;
            assert!(delays.is_queued() || interval_count >= INTERVAL_COUNT);
        }
        assert!(!delays.is_queued());
    }
}
