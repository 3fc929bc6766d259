//! The pages of a window.

use std::collections::VecDeque;

use qpost_protocol::table::TableExtent;
use qpost_protocol::window::{Depth, PageWindow, Window};
use serde::{Deserialize, Serialize};

/// The lines of a window of [`Depth::Recent`]. Its levels span their rows.
const RECENT_LINES: u64 = 72;
/// The lines between two mailbox replies above which the first one becomes a checkpoint.
const MIN_ABSENCE_LINES: u64 = 8;
/// The lines before an absence that have long pages too. A member of a large group confirms its readings with those.
const EARLIER_LONG_LINES: u64 = 500;
/// The short pages of one block and column that a member of a group can read twice while the next block grows.
const MAX_CONFIRMED_SLICES: u16 = 3;
const MAX_CHECKPOINTS: usize = 16;

/// What the verified mailbox replies have stated about the sender table.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct KnownTable {
    extent: TableExtent,
    /// The row count and the line count before each of the latest absences, oldest first.
    checkpoints: VecDeque<(u64, u64)>,
}

impl KnownTable {
    /// Records the `extent` of a reply that follows one with `old_row_count` rows. After an absence, it returns the
    /// number of retained lines between the two.
    pub fn record_extent(&mut self, old_row_count: u64, extent: TableExtent) -> Option<u64> {
        self.checkpoints.retain(|&(row_count, line_count)| row_count < old_row_count && line_count < extent.line_count);
        let old_line_count = std::mem::replace(&mut self.extent, extent).line_count;
        (extent.line_count > old_line_count + MIN_ABSENCE_LINES).then(|| {
            self.checkpoints.drain(..self.checkpoints.len().saturating_sub(MAX_CHECKPOINTS - 1));
            self.checkpoints.push_back((old_row_count, old_line_count));
            extent.line_count.saturating_sub(old_line_count.max(extent.first_line))
        })
    }

    /// Returns whether a group can have more pages in one column than a member can read as short ones, and the oldest line has passed
    /// a quarter of `min_retention_rounds`.
    pub fn needs_long_pages(&self, min_retention_rounds: u64) -> bool {
        let TableExtent { first_line, line_count, sender_count, .. } = self.extent;
        PageWindow::count_short_slices(sender_count) > MAX_CONFIRMED_SLICES
            && line_count.saturating_sub(first_line) > min_retention_rounds / 4
    }

    /// Returns the pages that suit the depth and the lagging rows of `window`. `first_row` is the oldest within retention.
    pub fn choose_pages(&self, window: &Window, first_row: u64) -> PageWindow {
        let pages = PageWindow::from_extent(&self.extent, first_row);
        let find_earlier_line =
            |row| self.checkpoints.iter().rfind(|checkpoint| checkpoint.0 <= row).map_or(0, |checkpoint| checkpoint.1);
        let lagging_lines = window
            .iter_lagging_rows()
            .map(|rows| find_earlier_line(rows.start).saturating_sub(EARLIER_LONG_LINES).max(pages.first_line));
        match window.depth {
            Depth::Dense => PageWindow::default(),
            Depth::Recent | Depth::Available(_) => PageWindow {
                first_line: pages.end_line.saturating_sub(RECENT_LINES).max(pages.first_line),
                legacy_rows: (0, 0),
                ..pages
            },
            Depth::Full => {
                PageWindow { long_line_count: pages.end_line - lagging_lines.fold(pages.end_line, u64::min), ..pages }
            }
        }
    }
}
