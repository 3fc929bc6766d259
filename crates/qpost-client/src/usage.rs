//! The log of the bytes that the client has sent and received at its sockets.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::DataUsage;

const HOUR_MILLIS: u64 = 3_600_000;
const DAY_HOURS: u64 = 24;

/// The stored usage.
#[derive(Default, Serialize, Deserialize)]
pub struct UsageLog {
    total_bytes: u64,
    /// By Unix hour, for one day.
    hourly_bytes: BTreeMap<u64, u64>,
}

impl UsageLog {
    pub fn add_bytes(&mut self, unix_millis: u64, byte_count: u64) {
        let current_hour = unix_millis / HOUR_MILLIS;
        self.total_bytes += byte_count;
        *self.hourly_bytes.entry(current_hour).or_default() += byte_count;
        self.hourly_bytes.retain(|hour, _| hour.abs_diff(current_hour) < DAY_HOURS);
    }

    pub fn compute_usage(mut self, unix_millis: u64) -> DataUsage {
        self.add_bytes(unix_millis, 0);
        DataUsage { last_day_bytes: self.hourly_bytes.values().sum(), total_bytes: self.total_bytes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn last_day_omits_older_hours() {
        let mut log = UsageLog::default();
        for (hour, byte_count) in [(0, 1), (10, 20), (10, 300), (23, 4000)] {
            log.add_bytes(hour * HOUR_MILLIS, byte_count);
        }
        assert_eq!(log.compute_usage(24 * HOUR_MILLIS), DataUsage { last_day_bytes: 4320, total_bytes: 4321 });
    }
}
