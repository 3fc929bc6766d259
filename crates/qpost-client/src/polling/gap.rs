//! The search of index pages for the cells that an overflowed mailbox could not name.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qpost_field::{Elements, Fp};
use qpost_protocol::ClientId;
use qpost_protocol::index::{IndexEntry, compute_fingerprint};
use qpost_protocol::mailbox::reconcile_positions;
use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_protocol::position::Position;
use serde::{Deserialize, Serialize};

use super::backlog::MAX_PENDING_CELLS;

/// Consecutive rows of one column whose entries are not confirmed.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Segment {
    start_row: u64,
    poll_count: u32,
    /// The fingerprint of the latest reading. A server may have altered it, so only an equal one confirms it.
    fingerprint: Option<u32>,
}

/// A range of rows in which the cells of one mailbox are unknown.
#[derive(Serialize, Deserialize)]
pub struct Gap {
    pub mailbox: ClientId,
    pub end_row: u64,
    /// The power sums of the mailbox's cells in the rows, if they are known. They are empty if the mailbox may
    /// not have existed yet.
    sums: Option<Elements>,
    /// The cells that have a tag of the mailbox.
    candidates: BTreeSet<Position>,
    /// By column, then by end row.
    segments: [BTreeMap<u64, Segment>; COLUMN_COUNT],
}

impl Gap {
    pub fn new(mailbox: ClientId, rows: Range<u64>, sums: Option<Elements>) -> Self {
        let segment = Segment { start_row: rows.start, poll_count: 0, fingerprint: None };
        let segments = std::array::from_fn(|_| (!rows.is_empty()).then_some((rows.end, segment)).into_iter().collect());
        Self { mailbox, end_row: rows.end, sums, candidates: BTreeSet::new(), segments }
    }

    /// Returns a gap of the first `column_count` cells of `row`.
    pub fn from_partial_row(mailbox: ClientId, row: u64, column_count: usize) -> Self {
        let mut gap = Self::new(mailbox, row..row + 1, Some(Vec::new().into()));
        gap.segments.iter_mut().skip(column_count).for_each(BTreeMap::clear);
        gap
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

    /// Returns whether the expiry of the gap's rows is reported as missed mail.
    pub fn is_expiry_reported(&self) -> bool {
        self.sums.as_ref().is_none_or(|sums| !sums.is_empty())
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

    /// Returns whether the search has found the cell at `position`.
    pub fn has_candidate(&self, position: Position) -> bool {
        self.candidates.contains(&position)
    }

    /// Returns the cells that the search has not found. Without power sums it is 1.
    pub fn count_unknown_cells(&self) -> u64 {
        let cell_count = self.sums.as_ref().and_then(|sums| sums.first()).map_or(0, |count| u64::from(count.value()));
        cell_count.saturating_sub(self.candidates.len() as u64).max(1)
    }

    /// Iterates over the unconfirmed parts of `rows` in `column`, each with the number of its polls.
    pub fn iter_open_rows(&self, column: usize, rows: Range<u64>) -> impl Iterator<Item = (u32, Range<u64>)> {
        let segments = self.iter_segments(column, rows.clone());
        segments.map(move |(end, segment)| (segment.poll_count, segment.start_row.max(rows.start)..end.min(rows.end)))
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
        let mut cells = Vec::new();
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
        if !cells.is_empty()
            && let Some(all_cells) = self.decode_cells()
        {
            cells.extend(all_cells.into_iter().filter(|cell| !self.candidates.contains(cell)));
            self.segments = Default::default();
        }
        cells
    }

    /// Returns all cells of the gap, once the candidates differ from them by less than a mailbox holds.
    fn decode_cells(&self) -> Option<Vec<Position>> {
        let sums = self.sums.as_ref()?;
        if (sums.first()?.value() as usize).abs_diff(self.candidates.len()) >= sums.len() {
            return None;
        }
        let candidates = Vec::from_iter(self.candidates.iter().map(|position| position.to_element()));
        locate_cells(&reconcile_positions(sums, &candidates)?, self.end_row)
    }
}

/// Returns the cells that position `elements` represent in a dropbox of `row_count` rows.
pub fn locate_cells(elements: &[Fp], row_count: u64) -> Option<Vec<Position>> {
    elements.iter().map(|&element| Position::from_element(element, row_count)).collect()
}
