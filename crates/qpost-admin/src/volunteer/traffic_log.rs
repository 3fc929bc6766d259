//! The server's traffic per day, across restarts.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::time::Duration;

use qpost_runtime::Disk;
use qpost_server::ByteCounts;
use serde::{Deserialize, Serialize};

pub(super) const TRAFFIC_FILE: &str = "traffic.json";
const FORMAT_VERSION: u8 = 1;
pub(super) const DAY_MILLIS: u64 = 24 * 3600 * 1000;
const RECENT_DAY_COUNT: u64 = 30;
/// Days are removed by count and not by age, so that a clock that is briefly wrong erases none of the current month.
const MAX_DAY_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct WireBytes {
    pub sent: u64,
    pub received: u64,
    /// The estimated packet headers of both directions, which `sent` and `received` omit.
    #[serde(default)]
    pub headers: u64,
}

impl WireBytes {
    pub fn get_total(self) -> u64 {
        self.sent.saturating_add(self.received).saturating_add(self.headers)
    }

    fn combine_counts(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            sent: combine(self.sent, other.sent),
            received: combine(self.received, other.received),
            headers: combine(self.headers, other.headers),
        }
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct TrafficSummary {
    #[serde(flatten)]
    pub bytes: WireBytes,
    /// The highest total within the duration of a graceful leave.
    #[serde(default)]
    pub peak_bytes: u64,
}

impl TrafficSummary {
    fn add_summary(self, other: &Self) -> Self {
        Self {
            bytes: self.bytes.combine_counts(other.bytes, u64::saturating_add),
            peak_bytes: self.peak_bytes.max(other.peak_bytes),
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct TrafficLog {
    version: u8,
    /// The key is the number of days since the Unix epoch.
    days: BTreeMap<u64, TrafficSummary>,
    /// The part of this process's traffic that `days` includes.
    #[serde(skip)]
    recorded: WireBytes,
    /// The index and the bytes of the current interval of `peak_bytes`.
    #[serde(skip)]
    interval: (u128, u64),
}

impl TrafficLog {
    /// Returns an empty log if the file is absent, damaged or of another version.
    pub fn read_file(disk: &dyn Disk) -> Self {
        let log = disk.read_file(TRAFFIC_FILE).ok().flatten().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        log.filter(|log: &Self| log.version == FORMAT_VERSION)
            .unwrap_or(Self { version: FORMAT_VERSION, ..Self::default() })
    }

    pub fn write_file(&self, disk: &dyn Disk) -> io::Result<()> {
        disk.replace_file(TRAFFIC_FILE, &serde_json::to_vec_pretty(self)?)
    }

    /// Adds the increase of this process's `totals` since the previous call, and returns whether there is any.
    pub fn record_totals(&mut self, unix_millis: u64, totals: WireBytes, leave_timeout: Duration) -> bool {
        let previous = std::mem::replace(&mut self.recorded, totals);
        let bytes = totals.combine_counts(previous, u64::saturating_sub);
        let interval_index = u128::from(unix_millis) / leave_timeout.as_millis().max(1);
        let earlier_bytes = if self.interval.0 == interval_index { self.interval.1 } else { 0 };
        self.interval = (interval_index, earlier_bytes + bytes.get_total());
        let today = unix_millis / DAY_MILLIS;
        let summary = self.days.entry(today).or_default();
        *summary = summary.add_summary(&TrafficSummary { bytes, peak_bytes: self.interval.1 });
        if self.days.len() > MAX_DAY_COUNT
            && let Some(&farthest_day) = self.days.keys().max_by_key(|day| day.abs_diff(today))
        {
            self.days.remove(&farthest_day);
        }
        totals != previous
    }

    pub fn summarize_days(&self, days: Range<u64>) -> TrafficSummary {
        self.days.range(days).map(|(_, summary)| summary).fold(TrafficSummary::default(), TrafficSummary::add_summary)
    }

    /// Returns the traffic of the last 30 days.
    pub fn sum_recent_bytes(&self, unix_millis: u64) -> ByteCounts {
        let WireBytes { sent, received, .. } =
            self.summarize_days((unix_millis / DAY_MILLIS).saturating_sub(RECENT_DAY_COUNT - 1)..u64::MAX).bytes;
        ByteCounts { sent, received }
    }
}

#[cfg(test)]
mod tests {
    use qpost_runtime::MemoryDisk;

    use super::*;

    #[test]
    fn traffic_accumulates_across_restarts_for_30_days() {
        let disk = MemoryDisk::new();
        disk.replace_file(TRAFFIC_FILE, b"{\"days\":").unwrap();
        for day in [0, 29] {
            let mut log = TrafficLog::read_file(&disk);
            for sent in [400, 1000] {
                log.record_totals(
                    day * DAY_MILLIS,
                    WireBytes { sent, received: 1, headers: 2 },
                    Duration::from_secs(80),
                );
            }
            log.write_file(&disk).unwrap();
        }
        let log = TrafficLog::read_file(&disk);
        assert_eq!(log.sum_recent_bytes(29 * DAY_MILLIS), ByteCounts { sent: 2000, received: 2 });
        assert_eq!(log.sum_recent_bytes(30 * DAY_MILLIS).sent, 1000);
        assert_eq!(log.summarize_days(0..30).peak_bytes, 1003);
    }

    #[test]
    fn released_file_keeps_its_days_although_the_clock_is_briefly_a_year_ahead() {
        let disk = MemoryDisk::new();
        disk.replace_file(TRAFFIC_FILE, br#"{"version": 1, "days": {"7": {"sent": 5, "received": 6}}}"#).unwrap();
        let mut log = TrafficLog::read_file(&disk);
        log.record_totals(372 * DAY_MILLIS, WireBytes::default(), Duration::from_secs(80));
        assert_eq!(log.summarize_days(0..31).bytes, WireBytes { sent: 5, received: 6, headers: 0 });
    }
}
