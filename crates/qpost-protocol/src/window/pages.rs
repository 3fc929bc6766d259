//! The [index pages](crate::index) of a window, whose entries follow those of its rows.

use std::ops::Range;

use super::{MAX_LAGGING_ENTRIES, Window};
use crate::index::get_page_length;
use crate::poll::FetchScheme;

/// The passes of a full network whose rows the pages of a short window list.
const INDEXED_PASSES: u64 = 32;

impl Window {
    /// Returns the rows that the pages list: the newest ones, and all back to the oldest lagging range.
    pub fn get_indexed_rows(&self, scheme: &FetchScheme) -> Range<u64> {
        // The rows can start and end in a partial page.
        let max_short_rows = (scheme.get_page_capacity() - 2) * get_page_length(scheme.code);
        let short_rows = max_short_rows.min(INDEXED_PASSES * scheme.levels.get_level_entries());
        let row_count = self.iter_lagging_rows().map(|rows| self.end - rows.start).fold(short_rows, u64::max);
        self.get_rows(0..row_count.min(MAX_LAGGING_ENTRIES))
    }

    /// Returns the number of pages, which is at least 1.
    pub fn count_pages(&self, scheme: &FetchScheme) -> u64 {
        let (rows, page_length) = (self.get_indexed_rows(scheme), get_page_length(scheme.code));
        rows.end / page_length - rows.start / page_length + 1
    }

    /// Returns the entry of the page that lists `row`, if the window has it.
    pub fn find_page_entry(&self, scheme: &FetchScheme, row: u64) -> Option<u64> {
        let (rows, page_length) = (self.get_indexed_rows(scheme), get_page_length(scheme.code));
        rows.contains(&row)
            .then(|| self.count_row_entries(&scheme.levels) + row / page_length - rows.start / page_length)
    }
}
