//! Keeps new mail readable while too few servers hold the old rows. A server replies only if it has every row of a window.

use qpost_protocol::code::Code;
use qpost_protocol::poll::FetchWidth;
use qpost_protocol::reply::RowAvailability;
use qpost_protocol::window::{Depth, PageWindow, RECENT_CHUNKS};

/// The consecutive failures of full windows from which each is followed by recent ones.
const MAX_FAILURES: u32 = 3;
/// The fetches of recent windows after that failure and after each later one.
const BACKOFF_FETCHES: [u64; 4] = [1, 2, 4, 7];
/// One pass in this many has recent windows while few servers reply to full ones.
const FEW_REPLIERS_PERIOD_PASSES: u64 = 3;

#[derive(Clone, Default)]
pub struct OldRowBackoff {
    /// The full windows since the latest success, including those that wait for their reply.
    failure_count: u32,
    /// The next fetches, which must have recent windows.
    remaining_count: u64,
    was_suspended: bool,
    has_few_repliers: bool,
    availability: RowAvailability,
}

impl OldRowBackoff {
    /// Returns the widest batches that the gateways' reports allow.
    pub fn get_max_width(&self) -> FetchWidth {
        self.availability.get_max_width()
    }

    /// Removes the lines from `pages` whose rows too few servers hold.
    pub fn limit_pages(&self, pages: &mut PageWindow) {
        if self.availability.first_row > 0 {
            pages.first_line = self.availability.first_line.min(pages.end_line).max(pages.first_line);
        }
    }

    /// Returns the first row of a window that ends at `end`, if it must omit earlier ones. No gateway can exclude the rows
    /// that servers repair without a rate limit.
    pub fn find_first_row(&self, code: Code, end: u64) -> Option<u64> {
        let first_recent_row = end.saturating_sub(RECENT_CHUNKS * code.get_lanes() as u64);
        (self.availability.first_row > 0).then(|| self.availability.first_row.min(first_recent_row))
    }

    /// Records a gateway's `report`. If its reply `has_cells`, the previous limits suffice, and the report can only relax them.
    pub fn record_availability(&mut self, report: RowAvailability, has_cells: bool) {
        let is_stricter = report.first_row > self.availability.first_row
            || (report.first_row == self.availability.first_row
                && report.get_max_width() < self.availability.get_max_width());
        if !(has_cells && is_stricter) {
            self.availability = report;
        }
    }

    /// Returns the depth of the next fetch with polls, which is in `pass`.
    pub fn choose_depth(&mut self, pass: u64, is_latest_fetch_lost: bool) -> Depth {
        if std::mem::replace(&mut self.was_suspended, self.remaining_count > 0) && is_latest_fetch_lost {
            // Old rows are not the cause, so full windows should resume soon after the outage.
            self.failure_count = self.failure_count.saturating_sub(1);
        }
        if self.remaining_count > 0 {
            self.remaining_count -= 1;
            return Depth::Recent;
        }
        if self.has_few_repliers && pass.is_multiple_of(FEW_REPLIERS_PERIOD_PASSES) {
            return Depth::Recent;
        }
        self.failure_count = (self.failure_count + 1).min(MAX_FAILURES + BACKOFF_FETCHES.len() as u32 - 1);
        let index = self.failure_count.checked_sub(MAX_FAILURES);
        self.remaining_count = index.map_or(0, |index| BACKOFF_FETCHES[index as usize]);
        Depth::Full
    }

    /// Records that the servers have not tried the latest full window.
    pub fn cancel_failure(&mut self) {
        (self.failure_count, self.remaining_count) = (self.failure_count.saturating_sub(1), 0);
    }

    /// Records that a full window has succeeded.
    pub fn record_success(&mut self, has_few_repliers: bool) {
        *self = Self { has_few_repliers, availability: self.availability, ..Self::default() };
    }
}
