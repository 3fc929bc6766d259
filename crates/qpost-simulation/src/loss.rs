//! How packet loss delays the writes of a TCP connection. Times are milliseconds, and the timers are those of Linux.

use qpost_runtime::Rng;
use rand::RngExt;

/// A retransmission timeout exceeds the round trip by this much.
const MIN_TIMEOUT_MARGIN: u64 = 200;
/// The first retransmission timeout of a connection that has not measured its round trip.
const HANDSHAKE_TIMEOUT: u64 = 1000;
const MAX_TIMEOUT: u64 = 120_000;
const INITIAL_WINDOW_SEGMENTS: usize = 10;
const MIN_WINDOW_SEGMENTS: usize = 2;

/// A network path that loses packets.
#[derive(Clone, Copy)]
pub(crate) struct LossyPath {
    pub(crate) loss_probability: f64,
    pub(crate) round_trip: u64,
}

impl LossyPath {
    /// Returns the time until a transmission succeeds, if the first failure takes `timeout` and each further one twice as long.
    fn draw_backoff(&self, mut timeout: u64, rng: &mut Rng) -> u64 {
        let mut delay = 0;
        while rng.random_bool(self.loss_probability) {
            delay += timeout;
            timeout = (2 * timeout).min(MAX_TIMEOUT);
        }
        delay
    }

    /// Returns the delay of a segment of the TCP handshake.
    pub(crate) fn draw_handshake_delay(&self, rng: &mut Rng) -> u64 {
        self.draw_backoff(HANDSHAKE_TIMEOUT, rng)
    }
}

/// The times at which a write is transmitted successfully.
pub(crate) struct Transmission {
    /// That of its latest segment.
    pub(crate) end: u64,
    /// The new `end` of the previous write, if this one reveals the loss of that write's last segment before its timeout.
    pub(crate) previous_end: Option<u64>,
}

/// The loss of the last segment of a write.
struct TailLoss {
    /// The time of the lost transmission.
    time: u64,
    /// The time that further losses of the segment add to its retransmission.
    backoff: u64,
    /// The latest successful transmission of the write's other segments.
    other_end: u64,
}

/// The congestion control of one direction of a connection. A flight is the segments of one round trip.
pub(crate) struct CongestionWindow {
    window_segments: usize,
    is_in_slow_start: bool,
    flight_start: u64,
    flight_segments: usize,
    /// That of the latest write.
    tail_loss: Option<TailLoss>,
}

impl Default for CongestionWindow {
    fn default() -> Self {
        Self {
            window_segments: INITIAL_WINDOW_SEGMENTS,
            is_in_slow_start: true,
            flight_start: 0,
            flight_segments: 0,
            tail_loss: None,
        }
    }
}

impl CongestionWindow {
    /// Returns the time at which the window admits a segment that is written at `now`.
    fn admit_segment(&mut self, now: u64, round_trip: u64) -> u64 {
        if now >= self.flight_start + round_trip {
            (self.flight_start, self.flight_segments) = (now, 0);
        } else if self.flight_segments >= self.window_segments {
            (self.flight_start, self.flight_segments) = (self.flight_start + round_trip, 0);
            self.window_segments += if self.is_in_slow_start { self.window_segments } else { 1 };
        }
        self.flight_segments += 1;
        now.max(self.flight_start)
    }

    /// Draws the losses of `segment_count` segments that are written at `now`.
    pub(crate) fn draw_transmission(
        &mut self,
        path: LossyPath,
        now: u64,
        segment_count: usize,
        rng: &mut Rng,
    ) -> Transmission {
        let (timeout, reordering_timeout) = (path.round_trip + MIN_TIMEOUT_MARGIN, 5 * path.round_trip / 4);
        let (mut previous_loss, mut result) = (self.tail_loss.take(), Transmission { end: now, previous_end: None });
        for remaining_count in (0..segment_count).rev() {
            let mut transmission = self.admit_segment(now, path.round_trip);
            if rng.random_bool(path.loss_probability) {
                // The acknowledgement of a later segment reveals a loss. That of the last segment needs the timer.
                let backoff = path.draw_backoff(2 * timeout, rng);
                self.tail_loss =
                    (remaining_count == 0).then_some(TailLoss { time: transmission, backoff, other_end: result.end });
                transmission += backoff + if remaining_count > 0 { reordering_timeout } else { timeout };
                self.window_segments = (7 * self.window_segments / 10).max(MIN_WINDOW_SEGMENTS);
                self.is_in_slow_start = false;
            } else if let Some(TailLoss { time, backoff, other_end }) = previous_loss.take() {
                let retransmission = (time + reordering_timeout).max(transmission + path.round_trip);
                result.previous_end =
                    (retransmission < time + timeout).then_some(other_end.max(retransmission + backoff));
            }
            result.end = result.end.max(transmission);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    const PATH: LossyPath = LossyPath { loss_probability: 0.01, round_trip: 100 };

    #[test]
    fn lost_single_segment_waits_for_timeouts_that_double() {
        let rng = &mut Rng::seed_from_u64(1);
        let delays =
            Vec::from_iter((0..1_000_000).map(|_| CongestionWindow::default().draw_transmission(PATH, 0, 1, rng).end));
        let count_delays = |delay| delays.iter().filter(|&&other| other == delay).count();
        assert!((9_500..10_300).contains(&count_delays(300)) && (60..140).contains(&count_delays(900)));
    }

    #[test]
    fn later_write_reveals_a_lost_last_segment_after_one_round_trip() {
        let rng = &mut Rng::seed_from_u64(1);
        for (write_time, expected) in [(0, Some(125)), (25, Some(125)), (150, Some(250)), (200, None)] {
            let draw_loss = || {
                let mut window = CongestionWindow::default();
                (window.draw_transmission(PATH, 0, 1, rng).end == 300).then_some(window)
            };
            let mut window = std::iter::repeat_with(draw_loss).flatten().next().unwrap();
            let transmission =
                window.draw_transmission(LossyPath { loss_probability: 0.0, ..PATH }, write_time, 1, rng);
            assert_eq!(transmission.previous_end, expected, "write_time is {write_time}");
        }
    }

    #[test]
    fn long_write_is_limited_by_the_congestion_window() {
        let delay = CongestionWindow::default().draw_transmission(PATH, 0, 100_000, &mut Rng::seed_from_u64(1)).end;
        let segments_per_round_trip = 100_000 * PATH.round_trip / delay;
        assert!((12..22).contains(&segments_per_round_trip), "{segments_per_round_trip}");
    }
}
