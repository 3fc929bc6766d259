//! The search of index pages for the [legacy](qpost_protocol::legacy) cells of one mailbox.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qpost_field::{Elements, Fp};
use qpost_protocol::code::Code;
use qpost_protocol::legacy::{IndexEntry, get_page_length, reconcile_cells};
use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_protocol::position::Position;
use qpost_protocol::window::{PageKind, PageRanges, intersect_rows};
use serde::{Deserialize, Serialize};

use super::backlog::MAX_PENDING_CELLS;
use super::page_readings::compute_fingerprint;

/// Consecutive rows of one column whose entries are not confirmed.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Segment {
    start_row: u64,
    poll_count: u32,
    /// The fingerprint of the latest reading. A server may have altered it, so only an equal one confirms it.
    fingerprint: Option<u32>,
}

/// The search of a range of rows. Release 0.3.0 has stored it in the same encoding.
#[derive(Serialize, Deserialize)]
pub struct IndexSearch {
    end_row: u64,
    /// The power sums of the mailbox's cells in the rows and possibly in earlier ones, if they are known.
    pub(super) sums: Option<Elements>,
    /// The cells that have a tag of the mailbox.
    candidates: BTreeSet<Position>,
    /// By column, then by end row.
    segments: [BTreeMap<u64, Segment>; COLUMN_COUNT],
}

impl IndexSearch {
    pub fn new(rows: Range<u64>, sums: Option<Elements>) -> Self {
        let segment = Segment { start_row: rows.start, poll_count: 0, fingerprint: None };
        let segments = std::array::from_fn(|_| (!rows.is_empty()).then_some((rows.end, segment)).into_iter().collect());
        Self { end_row: rows.end, sums, candidates: BTreeSet::new(), segments }
    }

    /// Returns a search of the first `column_count` cells of `row`.
    pub fn from_partial_row(row: u64, column_count: usize) -> Self {
        let mut search = Self::new(row..row + 1, None);
        search.segments.iter_mut().skip(column_count).for_each(BTreeMap::clear);
        search
    }

    /// Ends the search of `rows`.
    pub fn remove_rows(&mut self, rows: Range<u64>) {
        for column in 0..COLUMN_COUNT {
            for (end_row, segment) in Vec::from_iter(self.iter_segments(column, rows.clone())) {
                self.split_segment(column, end_row, segment, &rows);
            }
        }
    }

    /// Removes the rows from `row_count` on. The power sums are dropped if they may include cells of those rows.
    pub fn truncate_rows(&mut self, row_count: u64) {
        if self.end_row > row_count {
            self.remove_rows(row_count..u64::MAX);
            (self.end_row, self.sums) = (row_count, None);
        }
    }

    /// Replaces `segment` with its parts outside `rows`.
    fn split_segment(&mut self, column: usize, end_row: u64, segment: Segment, rows: &Range<u64>) {
        self.segments[column].remove(&end_row);
        for rest in [segment.start_row..rows.start, rows.end..end_row].into_iter().filter(|rest| !rest.is_empty()) {
            self.segments[column].insert(rest.end, Segment { start_row: rest.start, fingerprint: None, ..segment });
        }
    }

    pub fn set_sums(&mut self, sums: Vec<Fp>) {
        self.sums = Some(sums.into());
    }

    /// Returns the rows from the lowest unconfirmed one on.
    pub fn get_open_rows(&self) -> Range<u64> {
        self.find_lowest_row(0).unwrap_or(self.end_row)..self.end_row
    }

    fn iter_segments(&self, column: usize, rows: Range<u64>) -> impl Iterator<Item = (u64, Segment)> {
        let segments =
            self.segments[column].range(rows.start.saturating_add(1)..).map(|(&end, &segment)| (end, segment));
        segments.take_while(move |(_, segment)| segment.start_row.max(rows.start) < rows.end)
    }

    /// Returns the lowest row from `first_row` on that may hold an unknown cell.
    pub fn find_lowest_row(&self, first_row: u64) -> Option<u64> {
        let segments = (0..COLUMN_COUNT).filter_map(|column| self.iter_segments(column, first_row..u64::MAX).next());
        segments.map(|(_, segment)| segment.start_row.max(first_row)).min()
    }

    /// Returns the cells that the search has not found, if the sums are known.
    fn count_missing_cells(&self) -> Option<u64> {
        Some(u64::from(self.sums.as_ref()?.first()?.value()).saturating_sub(self.candidates.len() as u64))
    }

    /// Returns the most unknown cells from `first_row` on, or 1 if only the search can show that.
    pub fn count_unknown_cells(&self, first_row: u64) -> u64 {
        self.find_lowest_row(first_row).map_or(0, |_| self.count_missing_cells().unwrap_or(0).max(1))
    }

    /// Returns the fewest and the most of the unknown cells that lie before `first_row`.
    pub fn count_expired_cells(&self, first_row: u64) -> [u64; 2] {
        let segments = (0..COLUMN_COUNT).flat_map(|column| self.iter_segments(column, 0..first_row));
        let cell_count: u64 = segments.map(|(end_row, segment)| end_row.min(first_row) - segment.start_row).sum();
        let max_count = self.count_missing_cells().map(|count| count.min(cell_count));
        [max_count.filter(|_| self.find_lowest_row(first_row).is_none()).unwrap_or(0), max_count.unwrap_or(cell_count)]
    }

    /// Returns the number of polls and the index of the least polled of `pages` that the search needs in `column`.
    pub fn choose_page(&self, pages: &PageRanges, code: Code, column: usize) -> Option<(u32, u64)> {
        let (_, range) = pages.ranges.iter().find(|(kind, _)| *kind == PageKind::Index)?;
        let list_segments = |index| {
            self.iter_segments(column, get_page_rows(pages.window.get_legacy_rows(), code, index))
                .map(move |(_, segment)| (segment.poll_count, index))
        };
        range.indices.clone().map(|index| range.class.get_row(index)).flat_map(list_segments).min()
    }

    /// Records the `entries` that a poll for the page of `page_rows` in `column` returned, and returns the cells that
    /// this identifies. `find_rows` returns the rows of the entries that have a tag of the mailbox.
    pub fn record_page(
        &mut self,
        column: usize,
        page_rows: Range<u64>,
        entries: &[IndexEntry],
        mut find_rows: impl FnMut(&[IndexEntry]) -> Vec<u64>,
    ) -> Vec<Position> {
        let (mut cells, first_row) = (Vec::new(), self.get_open_rows().start);
        for (end_row, segment) in Vec::from_iter(self.iter_segments(column, page_rows.clone())) {
            let rows = segment.start_row.max(page_rows.start)..end_row.min(page_rows.end);
            let entries = Vec::from_iter(entries.iter().copied().filter(|entry| rows.contains(&entry.row)));
            // Servers can cause an empty reply at will, so two of them confirm nothing.
            let fingerprint = (!entries.is_empty()).then(|| compute_fingerprint(&entries));
            self.split_segment(column, end_row, segment, &rows);
            if fingerprint.is_none() || fingerprint != segment.fingerprint {
                let poll_count = segment.poll_count.saturating_add(1);
                self.segments[column].insert(rows.end, Segment { start_row: rows.start, poll_count, fingerprint });
                cells.extend(find_rows(&entries).into_iter().map(|row| Position { row, column }));
            }
        }
        cells.retain(|&cell| self.candidates.len() < MAX_PENDING_CELLS && self.candidates.insert(cell));
        if !cells.is_empty() {
            cells.extend(self.reconcile_candidates(first_row));
        }
        cells
    }

    /// Ends the search and returns the remaining cells, if the sums determine them.
    pub fn resolve_sums(&mut self) -> impl Iterator<Item = Position> + use<> {
        self.find_lowest_row(0).map(|first_row| self.reconcile_candidates(first_row)).into_iter().flatten()
    }

    /// Like [`Self::resolve_sums`], for the cells from `first_row` on.
    fn reconcile_candidates(&mut self, first_row: u64) -> Vec<Position> {
        let reconcile_sums = |sums: &Elements| reconcile_cells(sums, self.candidates.iter().copied(), self.end_row);
        let Some(mut cells) = self.sums.as_ref().and_then(reconcile_sums) else { return Vec::new() };
        cells.retain(|cell| cell.row >= first_row && !self.candidates.contains(cell));
        self.segments = Default::default();
        cells
    }
}

/// Returns those of `legacy_rows` that the page with `index` lists.
pub fn get_page_rows(legacy_rows: Range<u64>, code: Code, index: u64) -> Range<u64> {
    intersect_rows(&(index * get_page_length(code)..(index + 1) * get_page_length(code)), &legacy_rows)
}
