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

/// The congestion control of one direction of a connection. A flight is the segments of one round trip.
pub(crate) struct CongestionWindow {
    window_segments: usize,
    is_in_slow_start: bool,
    flight_start: u64,
    flight_segments: usize,
}

impl Default for CongestionWindow {
    fn default() -> Self {
        Self { window_segments: INITIAL_WINDOW_SEGMENTS, is_in_slow_start: true, flight_start: 0, flight_segments: 0 }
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

    /// Returns how much later than without loss the last of `segment_count` segments that are written at `now` arrives.
    pub(crate) fn draw_write_delay(&mut self, path: LossyPath, now: u64, segment_count: usize, rng: &mut Rng) -> u64 {
        let (timeout, mut last_transmission) = (path.round_trip + MIN_TIMEOUT_MARGIN, now);
        for remaining_count in (0..segment_count).rev() {
            let mut transmission = self.admit_segment(now, path.round_trip);
            if rng.random_bool(path.loss_probability) {
                // The acknowledgement of a later segment reveals a loss. That of the last segment needs the timer.
                transmission += if remaining_count > 0 { 5 * path.round_trip / 4 } else { timeout };
                transmission += path.draw_backoff(2 * timeout, rng);
                self.window_segments = (7 * self.window_segments / 10).max(MIN_WINDOW_SEGMENTS);
                self.is_in_slow_start = false;
            }
            last_transmission = last_transmission.max(transmission);
        }
        last_transmission - now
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
            Vec::from_iter((0..1_000_000).map(|_| CongestionWindow::default().draw_write_delay(PATH, 500, 1, rng)));
        let count_delays = |delay| delays.iter().filter(|&&other| other == delay).count();
        assert!((9_500..10_300).contains(&count_delays(300)) && (60..140).contains(&count_delays(900)));
    }

    #[test]
    fn long_write_is_limited_by_the_congestion_window() {
        let delay = CongestionWindow::default().draw_write_delay(PATH, 500, 100_000, &mut Rng::seed_from_u64(1));
        let segments_per_round_trip = 100_000 * PATH.round_trip / delay;
        assert!((12..22).contains(&segments_per_round_trip), "{segments_per_round_trip}");
    }
}
