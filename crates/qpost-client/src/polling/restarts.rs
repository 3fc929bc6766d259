//! What a backlog forgets when a restart of the network has lost rows.

use std::collections::BTreeSet;
use std::ops::Range;

use qpost_protocol::ClientId;
use qpost_protocol::mailbox::MAILBOX_ELEMENTS;
use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_protocol::position::Position;
use qpost_protocol::restart::RestartRecord;
use serde::{Deserialize, Serialize};

use super::Backlog;
use super::cells::CellKey;
use super::gap::{Evidence, Gap};
use super::index_search::IndexSearch;
use super::snapshot::{MailboxReading, Snapshot};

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

/// Returns whether `restart` has the form of the record of a restart of 0.2.0, whose row count is that of the activation.
fn may_be_released(restart: &RestartRecord) -> bool {
    restart.first_kept_row > 0 && restart.get_voided_rows().is_empty()
}

impl Backlog {
    /// Forgets the rows that a new `restart` has rolled back, because their numbers are used again. Returns whether it
    /// has lost any row.
    pub fn apply_restart(&mut self, restart: &RestartRecord) -> bool {
        let is_rollback = self.get_newest_version() > restart.row_count;
        self.truncate_rows(restart.row_count, |rows| rows.end > restart.row_count);
        is_rollback || restart.first_kept_row > 0 || !restart.get_voided_rows().is_empty()
    }

    /// Forgets all readings since a superseded `restart`. Even one without a new row can have its reset of the mailboxes.
    pub fn undo_restart(&mut self, restart: &RestartRecord) {
        if may_be_released(restart) {
            self.forget_readings();
        }
        self.truncate_rows(restart.row_count, |rows| rows.end >= restart.row_count);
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
        self.truncate_rows(first_row, |rows| rows.end > first_row);
        self.forgotten_rows = ForgottenRows { end_row, unread_cells };
    }

    /// Adds the cells of `reading` in the retained rows that the `primary` backlog has passed, and gaps for the rows whose
    /// cells it cannot name. A restart without a record may have replaced any of those rows. Returns false, and changes
    /// nothing, if `reading` is short or is not the first of `mailbox`.
    pub fn start_rescan(&mut self, primary: &Self, mailbox: ClientId, reading: &MailboxReading) -> bool {
        if self.snapshots.contains_key(&mailbox) || reading.sums.len() < MAILBOX_ELEMENTS {
            return false;
        }
        let (first_row, reset_row) = (primary.extent.first_row.min(reading.rows.end), reading.rows.start);
        let snapshot = Snapshot { sums: Vec::new().into(), rows: 0..first_row, ..Snapshot::default() };
        snapshot.list_gaps(mailbox, reading, reading.sums.clone()).into_iter().for_each(|mut gap| {
            let end_row = primary.snapshots.get(&mailbox).map_or(0, |snapshot| snapshot.rows.end);
            self.add_cells(gap.resolve_sums().into_iter().filter(|cell| cell.position.row < end_row));
            gap.truncate_rows(end_row);
            self.add_gap(gap);
        });
        if (first_row.max(1)..reading.table.legacy_row_count).contains(&reset_row) {
            self.search_partial_row(mailbox, reset_row, COLUMN_COUNT);
        }
        self.snapshots.insert(mailbox, snapshot);
        true
    }

    /// Returns whether `restart` may be one of 0.2.0, and `reading` lacks rows or cells of the earlier snapshot of `mailbox`.
    pub fn has_released_rollback(
        &self,
        mailbox: ClientId,
        reading: &MailboxReading,
        restart: &RestartRecord,
        is_new: bool,
    ) -> bool {
        let has_removed_cell = |snapshot: &Snapshot| {
            !snapshot.is_unread()
                && snapshot.rows.start == reading.rows.start
                && snapshot.rows.end <= restart.row_count.min(reading.rows.end)
                && snapshot.has_removed_cell(reading)
        };
        may_be_released(restart)
            && ((is_new && self.get_newest_version() > restart.row_count)
                || self.snapshots.get(&mailbox).is_some_and(has_removed_cell))
    }

    /// Returns whether the snapshot of `mailbox` follows a later reset than `reading`.
    pub fn has_later_reset(&self, mailbox: ClientId, reading: &MailboxReading) -> bool {
        self.snapshots.get(&mailbox).is_some_and(|snapshot| snapshot.rows.start > reading.rows.start)
    }

    /// Forgets the rows from `row_count` on, and the sums of each snapshot for whose rows `is_outdated` holds.
    fn truncate_rows(&mut self, row_count: u64, is_outdated: impl Fn(&Range<u64>) -> bool) {
        self.versions.retain(|&version, _| version <= row_count);
        let min_line_count = self.versions.last_key_value().map_or(0, |(_, &line_count)| line_count);
        for snapshot in self.snapshots.values_mut().filter(|snapshot| is_outdated(&snapshot.rows)) {
            snapshot.truncate_rows(row_count, min_line_count);
        }
        self.gaps.iter_mut().for_each(|gap| gap.truncate_rows(row_count));
        self.remove_rows(row_count..u64::MAX);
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
