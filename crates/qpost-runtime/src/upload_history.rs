//! A moving average of a server's upload, by which the servers even out their work.

use std::time::Duration;

use tokio::time::Instant;

/// The time constant of [`UploadHistory`].
const UPLOAD_HISTORY_ROUNDS: f64 = 16.0;

/// The mean rate at which a server sends. Older bytes have less weight.
pub struct UploadHistory {
    time: Instant,
    total_bytes: u64,
    weighted_bytes: f64,
    weighted_rounds: f64,
}

impl UploadHistory {
    /// `total_bytes` is the count of the bytes that the server has sent so far.
    pub fn new(total_bytes: u64) -> Self {
        Self { time: Instant::now(), total_bytes, weighted_bytes: 0.0, weighted_rounds: 0.0 }
    }

    /// Records the current `total_bytes`, and returns the mean kilobytes per round.
    pub fn measure_rate(&mut self, total_bytes: u64, round_duration: Duration) -> u32 {
        let round_count = std::mem::replace(&mut self.time, Instant::now()).elapsed().div_duration_f64(round_duration);
        let byte_count = total_bytes.saturating_sub(std::mem::replace(&mut self.total_bytes, total_bytes));
        let decay = 1.0 + round_count / UPLOAD_HISTORY_ROUNDS;
        self.weighted_bytes = (self.weighted_bytes + byte_count as f64) / decay;
        self.weighted_rounds = (self.weighted_rounds + round_count) / decay;
        (self.weighted_bytes / self.weighted_rounds.max(1.0) / 1000.0) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn upload_rate_depends_neither_on_the_uptime_nor_on_the_interval_of_the_samples() {
        for (sample_count, round_count) in [(1, 2), (100, 2), (3, 50)] {
            let (mut history, round_duration) = (UploadHistory::new(7), Duration::from_secs(60));
            for index in 1..=sample_count {
                tokio::time::sleep(round_duration * round_count).await;
                let total_bytes = 7 + index * u64::from(round_count) * 20_000_500;
                assert_eq!(history.measure_rate(total_bytes, round_duration), 20_000);
            }
        }
    }
}
