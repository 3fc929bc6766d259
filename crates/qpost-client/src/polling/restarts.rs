//! What a backlog forgets when a restart of the network has lost rows.

use std::collections::BTreeSet;
use std::ops::Range;

use qpost_protocol::ClientId;
use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_protocol::position::Position;
use qpost_protocol::row_writers::RowWriters;
use serde::{Deserialize, Serialize};

use super::Backlog;
use super::cells::CellKey;
use super::gap::{Evidence, Gap};
use super::index_search::IndexSearch;
use super::snapshot::MailboxReading;

/// The rows whose readings were forgotten. Most of their cells have been read, and so do not count when they expire.
#[derive(Default, Serialize, Deserialize)]
pub struct ForgottenRows {
    end_row: u64,
    unread_cells: BTreeSet<Position>,
}

impl ForgottenRows {
    pub fn has_row(&self, row: u64) -> bool {
        row < self.end_row
    }

    pub fn is_unread(&self, cell: &CellKey) -> bool {
        !self.has_row(cell.position.row) || self.unread_cells.contains(&cell.position)
    }

    pub fn remove_cell(&mut self, cell: CellKey) {
        self.unread_cells.remove(&cell.position);
    }
}

impl Backlog {
    /// Forgets the rows that differ between the `old` and the `new` writers, and all later ones.
    pub fn change_row_writers(&mut self, old: &RowWriters, new: &RowWriters) {
        match old.find_changes(new).first_replaced_row {
            0 if new.has_v3_first_writer() => self.forget_readings(),
            row_count => {
                self.discard_cells(row_count..u64::MAX, old);
                self.truncate_rows(row_count);
            }
        }
        // The next readings name the others again.
        self.discarded_cells.retain(|&(cell, lineage)| new.describe_row(cell.position.row) != (lineage, false));
    }

    /// Stops reading the rows that `writers` has voided.
    pub fn remove_voided_rows(&mut self, writers: &RowWriters) {
        for rows in writers.list_voided_rows(self.extent.first_row) {
            self.discard_cells(rows.clone(), writers);
            self.remove_rows(rows);
        }
    }

    fn discard_cells(&mut self, rows: Range<u64>, writers: &RowWriters) {
        let cells = self.cells.extract_rows(rows).into_iter().filter(|cell| self.forgotten_rows.is_unread(cell));
        self.discarded_cells.extend(cells.map(|cell| (cell, writers.describe_row(cell.position.row).0)));
    }

    /// Forgets the readings of all retained rows, because some from an unknown row on are rolled back. The next readings name
    /// the kept cells again.
    pub fn forget_readings(&mut self) {
        let first_row = self.extent.first_row;
        let end_row = self.get_newest_version().max(self.forgotten_rows.end_row);
        let cells = self.cells.iter(0..u64::MAX).filter(|(cell, _)| self.forgotten_rows.is_unread(cell));
        let unread_cells =
            cells.map(|(cell, _)| &cell.position).chain(&self.forgotten_rows.unread_cells).copied().collect();
        self.cells.extract_rows(first_row..u64::MAX);
        for snapshot in self.snapshots.values_mut() {
            (snapshot.sums, snapshot.rows.start) = (Vec::new().into(), 0);
        }
        self.truncate_rows(first_row);
        self.forgotten_rows = ForgottenRows { end_row, unread_cells };
    }

    /// Forgets the rows from `row_count` on, and each snapshot that has one of them or follows a reset at one of them.
    pub fn truncate_rows(&mut self, row_count: u64) {
        let is_outdated = |rows: &Range<u64>| rows.end > row_count || rows.start >= row_count.max(1);
        self.versions.retain(|&version, _| version <= row_count);
        let min_line_count = self.versions.last_key_value().map_or(0, |(_, &line_count)| line_count);
        for snapshot in self.snapshots.values_mut().filter(|snapshot| is_outdated(&snapshot.rows)) {
            snapshot.truncate_rows(row_count, min_line_count);
        }
        self.gaps.iter_mut().for_each(|gap| gap.truncate_rows(row_count));
        self.remove_rows(row_count..u64::MAX);
        self.extent.first_row = self.extent.first_row.min(row_count);
        self.forgotten_rows.end_row = self.forgotten_rows.end_row.min(row_count);
    }

    /// Searches the start of the first row of `reading`, if that follows a reset which `mailbox` has not seen. Release
    /// 0.1.0 had rows of `column_count` cells, so its resets can lie within a current row.
    pub fn search_reset_row(&mut self, mailbox: ClientId, reading: &MailboxReading, column_count: usize) {
        let (row, known_rows) = (reading.rows.start, self.snapshots.get(&mailbox).map(|snapshot| &snapshot.rows));
        let first_index = row.saturating_mul(COLUMN_COUNT as u64);
        let last_index = first_index.saturating_add(COLUMN_COUNT as u64 - 1);
        let reset_index = last_index - last_index % column_count.max(1) as u64;
        let is_new_reset = row > known_rows.map_or(0, |rows| rows.start);
        if reset_index > first_index && is_new_reset && row < reading.table.legacy_row_count {
            self.search_partial_row(mailbox, row, (reset_index - first_index) as usize);
        }
    }

    fn search_partial_row(&mut self, mailbox: ClientId, row: u64, column_count: usize) {
        self.gaps.push(Gap::from_index_search(
            mailbox,
            IndexSearch::from_partial_row(row, column_count),
            Evidence::None,
        ));
    }
}
