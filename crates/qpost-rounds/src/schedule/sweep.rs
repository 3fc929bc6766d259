//! The *sweep*: scans of the rows of an absence at one stride, for as long as a client could need to find and read their mail.
//!
//! The common window scans an old row only once or twice more, and a row lags for a third of its age. A search of the sender table, or a
//! large backlog, takes longer than that. Servers must not learn whether a client has either, so every absence is swept.
//! A backlog can also arise online, so each mailbox has a *routine sweep* of all old rows whenever servers admit it.

use std::ops::Range;

use qpost_protocol::parameters::{COLUMN_COUNT, FETCH_CELLS};
use qpost_protocol::table::{PageGeometry, PageShape};
use qpost_protocol::window::{DISTANCE_BITS, Levels, MAX_LAGGING_ENTRIES, MAX_LAGGING_RANGES, Window, intersect_rows};
use serde::{Deserialize, Serialize};

use super::PublicInputs;

/// The levels that have a larger stride than a sweep.
const SPARSER_LEVEL_COUNT: usize = 3;
/// The last levels, whose rows a sweep covers. A cell that is found earlier has a scan in each of them.
const SWEPT_LEVEL_COUNT: usize = 2;

/// The lines of an absence from which long pages save more than they cost.
const MIN_LONG_PAGE_LINES: u64 = 72;
/// The fetches that have long pages after such an absence, and the lines that add one. That reads 8 writers of one column twice.
const MIN_LONG_PAGE_FETCHES: u64 = 16;
const LINES_PER_LONG_PAGE_FETCH: u64 = 32;

/// The sweep of all absences since the previous one ended.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sweep {
    /// From the first missed row to the last.
    rows: Range<u64>,
    /// An upper bound of the missed lines of the sender table.
    line_count: u64,
    /// The parts of the replies that have scanned all of `rows` at the sweep's stride or a smaller one.
    part_count: u64,
    /// The further answered fetches that are long even if no row lags or is due, since only those have long pages.
    #[serde(skip)]
    long_page_fetch_count: u64,
}

/// Returns the level whose stride a sweep has, and the least distance of a swept row.
pub fn find_sweep_level(levels: &Levels) -> (usize, u64) {
    let level = levels.get_level_count() - SPARSER_LEVEL_COUNT - 1;
    let mut last_levels = levels.iter_levels().skip(levels.get_level_count() - SWEPT_LEVEL_COUNT);
    let first_swept = last_levels.find(|other| other.stride > levels.get_stride(level));
    (level, first_swept.map_or(u64::MAX, |other| other.distances.start))
}

/// Returns the ones of `rows` that a sweep before `end` adds to the levels.
fn select_due_rows(levels: &Levels, rows: &Range<u64>, end: u64) -> Range<u64> {
    let distances = [(1 << DISTANCE_BITS) - 1, find_sweep_level(levels).1];
    let [first_row, end_row] = distances.map(|distance| end.saturating_sub(distance));
    intersect_rows(rows, &(first_row..end_row))
}

/// Returns `window` with `rows` as a further lagging range at the stride of a sweep, if they fit.
fn add_swept_rows(levels: &Levels, window: Window, rows: Range<u64>) -> Window {
    if rows.is_empty() || window.lagging_ranges.len() == MAX_LAGGING_RANGES {
        return window;
    }
    let extended = window.with_lagging_rows(rows, find_sweep_level(levels).0);
    if extended.count_lagging_entries(levels) <= MAX_LAGGING_ENTRIES { extended } else { window }
}

/// Returns `window` with the routine sweep of the rows from `first_row` on, if any are old enough.
pub fn add_routine_sweep(levels: &Levels, window: Window, first_row: u64) -> Window {
    add_swept_rows(levels, window, select_due_rows(levels, &(first_row..u64::MAX), window.end))
}

/// Returns a long `window`, which has the long pages of `rows`.
pub(super) fn add_long_pages(levels: &Levels, window: Window, rows: &Range<u64>) -> Window {
    if window.is_long() {
        return window;
    }
    // The first lagging row determines the lines with long pages.
    let rows = intersect_rows(rows, &(window.end.saturating_sub((1 << DISTANCE_BITS) - 1)..window.end));
    add_swept_rows(levels, window, rows.start..rows.end.min(rows.start + 1))
}

impl Sweep {
    /// Adds the `rows` and the lines that a mailbox reply has announced after an absence.
    pub fn record_absence(&mut self, rows: Range<u64>, line_count: u64) {
        self.rows = if self.rows.is_empty() { rows } else { self.rows.start..rows.end };
        // Each line has a row of its own.
        self.line_count = self.line_count.saturating_add(line_count).min(self.rows.end - self.rows.start);
        if line_count.min(self.line_count) >= MIN_LONG_PAGE_LINES {
            self.long_page_fetch_count = MIN_LONG_PAGE_FETCHES + self.line_count / LINES_PER_LONG_PAGE_FETCH;
        }
    }

    /// Forgets all other rows than `rows`.
    pub fn retain_rows(&mut self, rows: &Range<u64>) {
        self.rows = intersect_rows(&self.rows, rows);
        if self.rows.is_empty() {
            *self = Self::default();
        }
    }

    /// Returns `window` with the sweep as a further lagging range, if that is due and fits.
    pub fn extend_window(&self, levels: &Levels, window: Window) -> Window {
        let window = add_swept_rows(levels, window, select_due_rows(levels, &self.rows, window.end));
        if self.long_page_fetch_count == 0 { window } else { add_long_pages(levels, window, &self.rows) }
    }

    /// Returns the rows of the sweep, unless `window` omits some that are due.
    pub fn find_swept_rows(&self, levels: &Levels, window: &Window) -> Option<Range<u64>> {
        let due_rows = select_due_rows(levels, &self.rows, window.end);
        let has_due_rows = window.iter_lagging_rows().any(|rows| intersect_rows(&rows, &due_rows) == due_rows);
        (due_rows.is_empty() || has_due_rows).then(|| self.rows.clone())
    }

    /// Returns the further parts of replies after which the sweep ends. In all, they suffice for every short page of the missed
    /// lines, for mail that has arrived at the rate of the polls, and for a quarter more.
    pub fn count_remaining_parts(&self, inputs: &PublicInputs, window: &Window) -> u64 {
        let line_count = self.line_count.min(window.pages.end_line - window.pages.first_line);
        let blocks = PageGeometry::new(PageShape::Short, inputs.scheme.code).get_blocks(&(0..line_count));
        let page_count = blocks.end * window.pages.count_slices(PageShape::Short) * COLUMN_COUNT as u64;
        let part_count = page_count / (FETCH_CELLS * inputs.mailbox_count) as u64 + self.line_count;
        (part_count + part_count / 4).saturating_sub(self.part_count)
    }

    /// Counts an answered `window` that has all levels, and whose reply has `new_count` parts.
    pub fn record_scan(&mut self, inputs: &PublicInputs, window: &Window, new_count: u64) {
        self.part_count += new_count * u64::from(self.find_swept_rows(&inputs.scheme.levels, window).is_some());
        self.long_page_fetch_count = self.long_page_fetch_count.saturating_sub(window.is_long().into());
        if self.count_remaining_parts(inputs, window) == 0 {
            *self = Self::default();
        }
    }
}
