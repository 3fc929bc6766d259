//! The search of index pages for the cells of rows that the mailbox could not name.
//!
//! Pages are read only in place of dummy polls, so the search does not show on the wire. The cells
//! that it finds are withheld until it ends: they lie in the columns that it has read, and polling
//! them earlier would repeat those columns.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qpost_field::{Elements, Fp};
use qpost_protocol::index::{IndexEntry, compute_fingerprint, get_page, get_page_rows, read_entries};
use qpost_protocol::mailbox::reconcile_positions;
use qpost_protocol::position::Position;
use serde::{Deserialize, Serialize};

use super::{CellAddress, MAX_PENDING_CELLS};

/// The expected number of cells in unread columns at which the power sums are decoded. It is over 6
/// standard deviations below their capacity, so the time of success does not depend on the cells' columns.
const MAX_EXPECTED_MISSING_CELLS: usize = 384;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Reading {
    Missing,
    /// The fingerprint of the entries. A server may have altered them.
    Unconfirmed(u32),
    /// Two polls returned the same entries.
    Confirmed,
}

/// A range of rows in which the client's cells are unknown.
#[derive(Serialize, Deserialize)]
pub struct Gap {
    rows: Range<u64>,
    /// The power sums of the client's cells in `rows`, if they are known.
    sums: Option<Elements>,
    /// The cells that have a tag of this client.
    candidates: BTreeSet<CellAddress>,
    /// By page, then column.
    readings: BTreeMap<u64, Vec<Reading>>,
}

impl Gap {
    pub fn new(rows: Range<u64>, sums: Option<Vec<Fp>>) -> Self {
        Self { rows, sums: sums.map(Into::into), candidates: BTreeSet::new(), readings: BTreeMap::new() }
    }

    pub fn get_end_row(&self) -> u64 {
        self.rows.end
    }

    /// Returns the rows from `first_row` on.
    pub fn get_live_rows(&self, first_row: u64) -> Range<u64> {
        self.rows.start.max(first_row)..self.rows.end
    }

    /// Iterates over the pages that list rows from `first_row` on, with the lowest such row of each.
    fn iter_pages(&self, first_row: u64) -> impl Iterator<Item = (u64, u64)> {
        let rows = self.get_live_rows(first_row);
        let pages = if rows.is_empty() { 0..0 } else { get_page(rows.start)..get_page(rows.end - 1) + 1 };
        pages.map(move |page| (page, get_page_rows(page).start.max(rows.start)))
    }

    fn get_reading(&self, page: u64, column: usize) -> Reading {
        self.readings.get(&page).and_then(|readings| readings.get(column)).copied().unwrap_or(Reading::Missing)
    }

    /// Returns the next page to read in `column` among those that start in `window_rows`, and whether
    /// it has been read before.
    pub fn find_page(&self, column: usize, window_rows: &Range<u64>, first_row: u64) -> Option<(bool, u64)> {
        let pages = self.iter_pages(first_row).filter(|(_, start_row)| window_rows.contains(start_row));
        let readings = pages.map(|(page, _)| (self.get_reading(page, column), page));
        let open_readings = readings.filter(|&(reading, _)| reading != Reading::Confirmed);
        open_readings.map(|(reading, page)| (reading != Reading::Missing, page)).min()
    }

    /// Records the `body` of a page. `find_rows` returns the rows of the entries with a tag of this client.
    pub fn record_page(
        &mut self,
        (page, column): (u64, usize),
        body: &[Fp],
        column_count: usize,
        find_rows: impl FnOnce(&[IndexEntry]) -> Vec<u64>,
    ) {
        let page_rows = get_page_rows(page);
        let rows = page_rows.start.max(self.rows.start)..page_rows.end.min(self.rows.end);
        let entries = read_entries(body, rows.clone());
        // The poll may have been answered before the last rows were stored.
        if entries.last().is_none_or(|entry| entry.row + 1 != rows.end) {
            return;
        }
        let readings = self.readings.entry(page).or_insert_with(|| vec![Reading::Missing; column_count]);
        let Some(reading) = readings.get_mut(column).filter(|reading| **reading != Reading::Confirmed) else { return };
        let new_reading = Reading::Unconfirmed(compute_fingerprint(&entries));
        if *reading == new_reading {
            *reading = Reading::Confirmed;
            return;
        }
        *reading = new_reading;
        let free_count = MAX_PENDING_CELLS.saturating_sub(self.candidates.len());
        self.candidates.extend(find_rows(&entries).into_iter().take(free_count).map(|row| (row, column)));
    }

    /// Ends the search if it can, and returns the cells. What remains of the gap is at most the rows
    /// before `first_row`, in case the claim that they have expired is withdrawn.
    pub fn take_cells(&mut self, first_row: u64, column_count: usize) -> Option<Vec<CellAddress>> {
        if let Some(cells) = self.decode_cells(first_row, column_count) {
            *self = Self::new(0..0, None);
            return Some(cells);
        }
        // Cells without a valid tag, or in expired rows, keep the sums from decoding.
        let is_confirmed = |page| (0..column_count).all(|column| self.get_reading(page, column) == Reading::Confirmed);
        if self.get_live_rows(first_row).is_empty() || !self.iter_pages(first_row).all(|(page, _)| is_confirmed(page)) {
            return None;
        }
        let cells = self.candidates.split_off(&(first_row, 0));
        *self = Self::new(if self.rows.start < first_row { self.rows.start..first_row } else { 0..0 }, None);
        Some(cells.into_iter().collect())
    }

    fn decode_cells(&self, first_row: u64, column_count: usize) -> Option<Vec<CellAddress>> {
        let sums = self.sums.as_ref()?;
        let count_unread =
            |page| (0..column_count).filter(|&column| self.get_reading(page, column) == Reading::Missing).count();
        let unread_count = self.iter_pages(first_row).map(|(page, _)| count_unread(page)).max()?;
        let cell_count = sums.first()?.value() as usize;
        let is_due = cell_count.saturating_mul(unread_count) <= MAX_EXPECTED_MISSING_CELLS * column_count;
        if !is_due || cell_count.abs_diff(self.candidates.len()) >= sums.len() {
            return None;
        }
        let to_element = |&(row, column): &CellAddress| Position { row, column }.to_element(column_count);
        let candidates: Vec<Fp> = self.candidates.iter().map(to_element).collect();
        locate_cells(&reconcile_positions(sums, &candidates)?, column_count, self.rows.end)
    }
}

/// Returns the cells that position `elements` represent in a dropbox of `row_count` rows.
pub fn locate_cells(elements: &[Fp], column_count: usize, row_count: u64) -> Option<Vec<CellAddress>> {
    let positions = elements.iter().map(|&element| Position::from_element(element, column_count, row_count));
    positions.map(|position| position.map(|Position { row, column }| (row, column))).collect()
}
