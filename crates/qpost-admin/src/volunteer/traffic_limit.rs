//! The monthly traffic limit: how much work the recorded traffic allows. See journal/traffic-limit.md.

use std::ops::Range;

use jiff::ToSpan;
use jiff::civil::{Date, date};
use serde::{Deserialize, Serialize};

use super::traffic_log::{DAY_MILLIS, TrafficLog};

/// The least fraction of the limit that a graceful leave is assumed to need.
const MIN_LEAVE_FRACTION: f64 = 0.002;
/// The leaves' worth of bytes that remain when the server begins to leave. It stops at once when one remains.
const RESERVED_LEAVE_COUNT: f64 = 3.0;
/// The leaves' worth of bytes that remain when a paused server ends its downloads of the ledger's state.
const MIN_REMAINING_LEAVE_COUNT: f64 = 0.125;
const UNIX_EPOCH: Date = date(1970, 1, 1);
/// A day in the year 9910. The calendar ends in 9999.
const MAX_DAY: u64 = 2_900_000;

/// The most traffic that a volunteer donates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficLimit {
    /// The bytes per month, in both directions together.
    pub limit_bytes: u64,
    /// The day on which a month begins, at 00:00 UTC, from 1 to 31. A shorter month uses its last day.
    pub reset_day: i8,
}

/// The work that a server's remaining traffic allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TrafficMode {
    /// The used fraction of the limit is below the elapsed fraction of the month.
    Full,
    /// It is above, so the server asks for light work.
    Light,
    /// The server leaves the network until the next month.
    Paused,
}

/// The use of a [`TrafficLimit`] in the current month.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct TrafficBudget {
    /// The limit.
    pub limit_bytes: u64,
    /// The traffic so far, with an estimate of its TCP/IP headers.
    pub used_bytes: u64,
    /// The first day of the next month.
    pub reset_date: Date,
    /// The work that the server does.
    pub mode: TrafficMode,
    /// Whether too few bytes remain to continue a graceful leave.
    #[serde(skip)]
    pub(super) is_exhausted: bool,
    /// Whether enough bytes remain to continue a download of the ledger's state.
    #[serde(skip)]
    pub(super) allows_download: bool,
}

impl TrafficLimit {
    /// Returns the month that contains `unix_millis`.
    fn find_month(&self, unix_millis: u64) -> Range<Date> {
        let today = UNIX_EPOCH + ((unix_millis / DAY_MILLIS).min(MAX_DAY) as i64).days();
        let get_reset_date = |month_offset: i8| {
            let first_day = today.first_of_month() + month_offset.months();
            (first_day + (self.reset_day - 1).days()).min(first_day.last_of_month())
        };
        let start_offset = -i8::from(today < get_reset_date(0));
        get_reset_date(start_offset)..get_reset_date(start_offset + 1)
    }

    /// The result depends only on the stored log, so a restarted server and `server status` reach the same one.
    pub(super) fn compute_budget(&self, log: &TrafficLog, unix_millis: u64) -> TrafficBudget {
        let month = self.find_month(unix_millis);
        let [start_day, end_day] = [month.start, month.end].map(|date| (date - UNIX_EPOCH).get_days().max(0) as u64);
        let elapsed_fraction =
            (unix_millis - start_day * DAY_MILLIS) as f64 / ((end_day - start_day) * DAY_MILLIS) as f64;
        let (summary, limit_bytes) = (log.summarize_days(start_day..end_day), self.limit_bytes as f64);
        let used_bytes = summary.bytes.get_total() as f64;
        let leave_bytes = (summary.peak_bytes as f64).max(limit_bytes * MIN_LEAVE_FRACTION);
        let usable_bytes = limit_bytes - RESERVED_LEAVE_COUNT * leave_bytes;
        let mode = if used_bytes >= usable_bytes {
            TrafficMode::Paused
        } else if used_bytes > (usable_bytes - leave_bytes) * elapsed_fraction {
            TrafficMode::Light
        } else {
            TrafficMode::Full
        };
        TrafficBudget {
            limit_bytes: self.limit_bytes,
            used_bytes: used_bytes as u64,
            reset_date: month.end,
            mode,
            is_exhausted: used_bytes + leave_bytes >= limit_bytes,
            allows_download: used_bytes + MIN_REMAINING_LEAVE_COUNT * leave_bytes < limit_bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::volunteer::traffic_log::WireBytes;

    fn get_unix_millis(date: Date) -> u64 {
        (date - UNIX_EPOCH).get_days() as u64 * DAY_MILLIS
    }

    #[test]
    fn month_begins_on_the_reset_day_or_the_last_day_of_a_shorter_month() {
        for (reset_day, today, expected) in [
            (1, date(2027, 1, 1), date(2027, 1, 1)..date(2027, 2, 1)),
            (15, date(2027, 1, 14), date(2026, 12, 15)..date(2027, 1, 15)),
            (31, date(2028, 2, 28), date(2028, 1, 31)..date(2028, 2, 29)),
            (31, date(2028, 2, 29), date(2028, 2, 29)..date(2028, 3, 31)),
        ] {
            let limit = TrafficLimit { limit_bytes: 1, reset_day };
            assert_eq!(limit.find_month(get_unix_millis(today)), expected);
            for unix_millis in [0, u64::MAX] {
                assert_eq!(limit.compute_budget(&TrafficLog::default(), unix_millis).mode, TrafficMode::Full);
            }
        }
    }

    /// Returns the mode in each hour of January and in the first hour of February, for a server that moves 1,000 bytes
    /// in an hour of full work, and 500 in an hour of light work, with headers.
    fn list_modes(limit_bytes: u64) -> Vec<TrafficMode> {
        let (limit, mut log, mut sent) = (TrafficLimit { limit_bytes, reset_day: 1 }, TrafficLog::default(), 0);
        let run_hour = |hour| {
            let unix_millis = get_unix_millis(date(2027, 1, 1)) + hour * DAY_MILLIS / 24;
            let budget = limit.compute_budget(&log, unix_millis);
            assert!(budget.used_bytes < limit_bytes && !budget.is_exhausted, "{budget:?}");
            sent += [800, 400, 0][budget.mode as usize];
            log.record_totals(unix_millis, WireBytes { sent, received: 0, headers: sent / 4 }, Duration::from_secs(80));
            budget.mode
        };
        (0..=31 * 24).map(run_hour).collect()
    }

    #[test]
    fn server_does_the_most_work_that_its_limit_allows() {
        for (limit_bytes, expected_days) in [(800_000, [31, 0, 0]), (612_000, [20, 11, 0]), (123_000, [0, 10, 21])] {
            let modes = list_modes(limit_bytes);
            let count_days = |mode| (modes.iter().filter(|&&other| other == mode).count() + 12) / 24;
            assert_eq!([TrafficMode::Full, TrafficMode::Light, TrafficMode::Paused].map(count_days), expected_days);
            assert_eq!(modes.last(), Some(&TrafficMode::Full));
        }
    }
}
