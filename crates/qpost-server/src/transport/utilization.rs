//! Measures how busy this server's link is.

use qpost_net::{Traffic, TrafficTotals};
use tokio::time::Instant;

use crate::context::Context;

/// The socket bytes at one time.
pub struct TrafficSample {
    time: Instant,
    totals: TrafficTotals,
    /// The rate of the downlink divided by that of the uplink.
    download_factor: f64,
}

impl TrafficSample {
    pub fn new(context: &Context) -> Self {
        let download_factor = context.download_bytes_per_second as f64 / context.link_bytes_per_second as f64;
        Self { time: Instant::now(), totals: context.traffic.get_totals(), download_factor }
    }

    /// Returns whether the uplink has exceeded `bytes_per_second` since this sample, or the downlink the same part of its own
    /// rate. Replaces the sample.
    pub fn has_exceeded_rate(&mut self, traffic: &Traffic, bytes_per_second: f64) -> bool {
        let current = Self { time: Instant::now(), totals: traffic.get_totals(), ..*self };
        let Self { time, totals: previous, download_factor } = std::mem::replace(self, current);
        let max_bytes = bytes_per_second * time.elapsed().as_secs_f64();
        (self.totals.bytes_sent - previous.bytes_sent) as f64 > max_bytes
            || (self.totals.bytes_received - previous.bytes_received) as f64 > download_factor * max_bytes
    }
}
