//! Measures how busy this server's link is.

use qpost_net::{Traffic, TrafficTotals};
use tokio::time::Instant;

/// The socket bytes at one time.
pub struct TrafficSample {
    time: Instant,
    totals: TrafficTotals,
}

impl TrafficSample {
    pub fn new(traffic: &Traffic) -> Self {
        Self { time: Instant::now(), totals: traffic.get_totals() }
    }

    /// Returns whether either direction has exceeded `bytes_per_second` since this sample, and replaces it.
    pub fn has_exceeded_rate(&mut self, traffic: &Traffic, bytes_per_second: f64) -> bool {
        let Self { time, totals: previous } = std::mem::replace(self, Self::new(traffic));
        let byte_count =
            (self.totals.bytes_sent - previous.bytes_sent).max(self.totals.bytes_received - previous.bytes_received);
        byte_count as f64 > bytes_per_second * time.elapsed().as_secs_f64()
    }
}
