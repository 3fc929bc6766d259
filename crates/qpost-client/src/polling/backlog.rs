//! The private half of a fetch: the cells that are still to be polled, and the choice among them.
//!
//! A client has one backlog for all of its mailboxes, and the fetch of any mailbox polls any of its cells.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qpost_field::{Elements, Fp};
use qpost_protocol::index::{IndexEntry, get_page_rows};
use qpost_protocol::mailbox::{MailboxDelta, decode_mailbox};
use qpost_protocol::parameters::{COLUMN_COUNT, FETCH_CELLS, MAILBOX_ELEMENTS};
use qpost_protocol::poll::PollTarget;
use qpost_protocol::position::Position;
use qpost_protocol::restart::RestartRecord;
use qpost_protocol::{ClientId, Round};
use qpost_rounds::schedule::ScanForecast;
use serde::{Deserialize, Serialize};

use super::cells::{ChosenCell, PendingCell, UnreadCells};
use super::gap::{Gap, locate_cells};
use crate::MailboxHealth;

/// The cells at which snapshots stop advancing, which bounds the size of the stored backlog.
pub(super) const MAX_PENDING_CELLS: usize = 1 << 16;
/// The same for the gaps of one mailbox.
const MAX_GAPS: usize = 16;
/// The most versions that a backlog remembers.
const MAX_VERSIONS: usize = 256;

/// A poll that is not a dummy.
#[derive(Clone, PartialEq, Eq)]
pub enum Poll {
    Cell(Position),
    /// The index entries of `rows`, which lie in one page.
    Page {
        column: usize,
        rows: Range<u64>,
    },
}

impl Poll {
    pub fn to_target(&self) -> PollTarget {
        match self {
            Self::Cell(position) => PollTarget::Cell(position.row),
            Self::Page { rows, .. } => PollTarget::IndexPage(rows.start),
        }
    }
}

/// An authenticated mailbox reply.
pub struct MailboxReading {
    pub sums: Vec<Fp>,
    /// The rows whose cells are in `sums`.
    pub rows: Range<u64>,
}

/// The rows within retention.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Extent {
    pub first_row: u64,
    pub row_count: u64,
    /// The rounds for which the dropbox currently keeps a row.
    pub retention_rounds: u64,
}

/// The latest decoded state of one mailbox.
#[derive(Serialize, Deserialize)]
pub(super) struct Snapshot {
    /// Empty after a rollback, which leaves the sums of `rows` unknown.
    pub sums: Elements,
    /// The rows whose cells are in `sums`.
    pub rows: Range<u64>,
    /// The result of the latest reply. Unless it is `Ok`, the snapshot did not advance.
    pub health: MailboxHealth,
}

impl Snapshot {
    /// Returns whether the mailbox has had no reply, or none since a rollback.
    fn is_unread(&self) -> bool {
        self.rows.end == 0 || self.sums.is_empty()
    }
}

impl Default for Snapshot {
    fn default() -> Self {
        Self { sums: vec![Fp::ZERO; MAILBOX_ELEMENTS].into(), rows: 0..0, health: MailboxHealth::Ok }
    }
}

/// The rows whose readings were forgotten. Most of their cells have been read, and so do not count when they expire.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ForgottenRows {
    end_row: u64,
    unread_cells: BTreeSet<Position>,
}

impl ForgottenRows {
    fn is_unread(&self, position: &Position) -> bool {
        position.row >= self.end_row || self.unread_cells.contains(position)
    }
}

/// What a client knows of its unread cells.
#[derive(Default, Serialize, Deserialize)]
pub struct Backlog {
    pub(super) snapshots: BTreeMap<ClientId, Snapshot>,
    pub(super) gaps: Vec<Gap>,
    pub(super) cells: UnreadCells,
    /// Cells before its first row have expired.
    pub(super) extent: Extent,
    /// The expired cells that have been removed from `cells` and `gaps`.
    pub(super) removed_expired_count: u64,
    #[serde(deserialize_with = "qpost_protocol::codec::deserialize_appended_field")]
    pub(super) forgotten_rows: ForgottenRows,
    /// The latest verified row counts. Each is the end of a commit.
    #[serde(skip)]
    pub(super) versions: BTreeSet<u64>,
    /// The oldest row that is due in every pass.
    #[serde(skip)]
    pub first_dense_row: u64,
}

/// Returns whether `restart` has the form of the record of a restart of 0.2.0, whose row count is that of the activation.
fn may_be_released(restart: &RestartRecord) -> bool {
    restart.first_kept_row > 0 && restart.get_voided_rows().is_empty()
}

/// Returns the cells that are in `sums` and not in `old_sums`, unless they are too many.
fn decode_cells(sums: &[Fp], old_sums: &[Fp], row_count: u64) -> Option<Vec<Position>> {
    match decode_mailbox(sums, old_sums) {
        MailboxDelta::Positions(elements) => locate_cells(&elements, row_count),
        MailboxDelta::Overflow { .. } | MailboxDelta::Corrupt => None,
    }
}

impl Backlog {
    /// Makes `mailbox` known, so that the cells of other mailboxes do not count as all cells before its first reply.
    pub fn add_mailbox(&mut self, mailbox: ClientId) {
        self.snapshots.entry(mailbox).or_default();
    }

    /// Returns whether a known mailbox has had no reply, or none since a rollback.
    pub fn has_unread_mailbox(&self) -> bool {
        self.snapshots.values().any(Snapshot::is_unread)
    }

    /// Undoes [`Self::add_mailbox`] if `mailbox` is unread, because the ledger has refused or discarded its admission.
    pub fn remove_unread_mailbox(&mut self, mailbox: ClientId) {
        self.snapshots.retain(|&id, snapshot| id != mailbox || !snapshot.is_unread());
    }

    #[cfg(feature = "lab")]
    pub fn list_cells(&self, rows: Range<u64>) -> Vec<Position> {
        self.iter_cells(rows).map(|(&position, _)| position).collect()
    }

    pub fn get_health(&self) -> MailboxHealth {
        let overflow = self.find_lowest_gap_row().map(|_| MailboxHealth::Overflow);
        let mut results = self.snapshots.values().map(|snapshot| snapshot.health);
        overflow.or(results.find(|&health| health != MailboxHealth::Ok)).unwrap_or_default()
    }

    fn iter_cells(&self, rows: Range<u64>) -> impl Iterator<Item = (&Position, &PendingCell)> {
        self.cells.iter(rows).map(|(key, cell)| (&key.position, cell))
    }

    /// Returns the unexpired cells below `end_row`. It includes the unknown cells of each gap that starts there.
    pub fn count_waiting_cells(&self, end_row: u64) -> u64 {
        let first_row = self.extent.first_row;
        let gaps = self.gaps.iter().filter(|gap| gap.find_lowest_row(first_row).is_some_and(|row| row < end_row));
        self.iter_cells(first_row..end_row).count() as u64 + gaps.map(Gap::count_unknown_cells).sum::<u64>()
    }

    /// Returns the cells that have left retention unread. A gap with expired rows counts as one until its search ends.
    pub fn count_expired_cells(&self) -> u64 {
        let first_row = self.extent.first_row;
        let gaps = self.iter_expired_gaps();
        let gap_counts = gaps.map(|gap| gap.find_lowest_row(first_row).map_or(gap.count_unknown_cells(), |_| 1));
        let cells = self.iter_cells(0..first_row).filter(|(position, _)| self.forgotten_rows.is_unread(position));
        self.removed_expired_count + cells.count() as u64 + gap_counts.sum::<u64>()
    }

    /// Returns the most cells that [`Self::count_expired_cells`] omits: the other unknown cells of each gap that has both
    /// expired and unsearched rows. Only the search of the latter shows how many lie in the former.
    pub fn count_possibly_expired_cells(&self) -> u64 {
        let searched_gaps = self.iter_expired_gaps().filter(|gap| gap.find_lowest_row(self.extent.first_row).is_some());
        searched_gaps.map(|gap| gap.count_unknown_cells() - 1).sum()
    }

    /// Iterates over the gaps with an expired row that may have held a cell.
    fn iter_expired_gaps(&self) -> impl Iterator<Item = &Gap> {
        let has_expired_row = |gap: &&Gap| gap.find_lowest_row(0).is_some_and(|row| row < self.extent.first_row);
        self.gaps.iter().filter(has_expired_row).filter(|gap| gap.is_expiry_reported())
    }

    /// Returns the oldest row within retention.
    pub fn get_first_row(&self) -> u64 {
        self.extent.first_row
    }

    pub fn is_pending(&self, position: Position) -> bool {
        self.cells.contains(position.into())
    }

    /// Returns the highest row count of any mailbox reading.
    pub fn get_newest_version(&self) -> u64 {
        self.snapshots.values().map(|snapshot| snapshot.rows.end).max().unwrap_or(0)
    }

    fn find_lowest_gap_row(&self) -> Option<u64> {
        self.gaps.iter().filter_map(|gap| gap.find_lowest_row(self.extent.first_row)).min()
    }

    /// Returns the lowest row that has a cell to be read, or may have one that the client does not know.
    pub fn find_lowest_pending_row(&self) -> Option<u64> {
        let cell_row = self.iter_cells(self.extent.first_row..u64::MAX).next().map(|(position, _)| position.row);
        let newest_version = self.get_newest_version();
        let is_stale =
            |snapshot: &&Snapshot| snapshot.health != MailboxHealth::Ok || snapshot.rows.end < newest_version;
        let unread_rows = self.snapshots.values().filter(is_stale).map(|snapshot| snapshot.rows.end);
        unread_rows.chain(cell_row).chain(self.find_lowest_gap_row()).min()
    }

    /// Returns the lowest dense row that has a known cell for which no reply has arrived.
    pub fn find_lowest_scheduled_row(&self) -> Option<u64> {
        let mut cells = self.iter_cells(self.extent.first_row.max(self.first_dense_row)..u64::MAX);
        cells.find(|(_, cell)| cell.failure_count == 0).map(|(position, _)| position.row)
    }

    /// Estimates the round in which the oldest waiting cell expires, as if rows had been added at a constant rate.
    pub fn estimate_expiry_round(&self, round: Round) -> Option<Round> {
        let Extent { first_row, row_count, retention_rounds } = self.extent;
        let row = self.find_lowest_pending_row().filter(|_| self.count_waiting_cells(u64::MAX) > 0)?.max(first_row);
        let scaled_age = row_count.saturating_sub(row).saturating_mul(retention_rounds.min(round));
        let age = scaled_age.checked_div(row_count.saturating_sub(first_row))?;
        Some((round - age).saturating_add(retention_rounds))
    }

    /// Returns the polls of the fetch of `scans`, by column. `None` is a dummy. `unanswered` has the polls of other
    /// fetches whose reply may still arrive, which are repeated only in place of a dummy.
    pub fn choose_polls(&self, scans: &ScanForecast, unanswered: &[&Poll]) -> [Option<Poll>; FETCH_CELLS] {
        let unanswered_cells = Vec::from_iter(unanswered.iter().filter_map(|poll| match poll {
            Poll::Cell(position) => Some((*position).into()),
            Poll::Page { .. } => None,
        }));
        let (cells, columns) = (self.cells.choose_cells(scans, &unanswered_cells), scans.get_header().get_columns());
        std::array::from_fn(|index| self.choose_poll(columns.start + index, cells[index], scans, unanswered))
    }

    /// Replaces dummies in `polls` with the index pages of later cells that may be in the commit of a polled one. After
    /// an absence, only their stamps show that the polled cell need not wait for them.
    pub fn add_stamp_polls(&self, polls: &mut [Option<Poll>; FETCH_CELLS], scans: &ScanForecast) {
        if self.has_gaps() {
            return;
        }
        let (header, code) = (scans.get_header(), scans.inputs.scheme.code);
        let (window, mut pages) = (header.window.get_indexed_rows(&scans.inputs.scheme), BTreeSet::new());
        for poll in polls.iter().flatten() {
            let Poll::Cell(Position { row, .. }) = *poll else { continue };
            let later_rows = (row + 1).max(window.start)..self.find_next_version(row).min(window.end);
            for (position, _) in self.iter_cells(later_rows).take(FETCH_CELLS) {
                let page = get_page_rows(code, position.row);
                pages.insert((page.start.max(window.start), page.end.min(window.end)));
            }
        }
        let dummies = header.get_columns().zip(polls).filter(|(_, poll)| poll.is_none());
        for ((column, poll), (start, end)) in dummies.zip(pages) {
            *poll = Some(Poll::Page { column, rows: start..end });
        }
    }

    /// Chooses between the column's best `cell` and its pages. The least tried goes first, so that junk cannot block a
    /// column. Among equals, a cell precedes the pages unless their search has found it, since few windows have old pages.
    fn choose_poll(
        &self,
        column: usize,
        cell: Option<ChosenCell>,
        scans: &ScanForecast,
        unanswered: &[&Poll],
    ) -> Option<Poll> {
        let (window, code) =
            (scans.get_header().window.get_indexed_rows(&scans.inputs.scheme), scans.inputs.scheme.code);
        let cells = cell.into_iter().map(|ChosenCell { key, failure_count, .. }| {
            let follows_pages =
                window.start > self.extent.first_row && self.gaps.iter().any(|gap| gap.has_candidate(key.position));
            (failure_count, follows_pages, Poll::Cell(key.position))
        });
        let open_rows = self.gaps.iter().flat_map(|gap| gap.iter_open_rows(column, window.clone()));
        let pages = open_rows.flat_map(|(poll_count, rows)| {
            let get_next_page = move |page: &Range<u64>| (page.end < rows.end).then(|| get_page_rows(code, page.end));
            let pages = std::iter::successors(Some(get_page_rows(code, rows.start)), get_next_page);
            let clipped_pages = pages.map(|page| page.start.max(window.start)..page.end.min(window.end));
            clipped_pages.map(move |rows| (poll_count, false, Poll::Page { column, rows }))
        });
        let mut best: Option<((usize, u32, bool), Poll)> = None;
        for (poll_count, follows_pages, poll) in cells.chain(pages) {
            let rank = (unanswered.iter().filter(|&&other| *other == poll).count(), poll_count, follows_pages);
            if rank == (0, 0, false) {
                return Some(poll);
            }
            best = best.filter(|(best_rank, _)| *best_rank <= rank).or(Some((rank, poll)));
        }
        best.map(|(_, poll)| poll)
    }

    /// Compares `reading` with the snapshot of `mailbox`. It is `None` if the reply did not open. Returns whether
    /// anything but the snapshot's rows changed.
    pub fn apply_reading(&mut self, mailbox: ClientId, reading: Option<MailboxReading>) -> bool {
        let mut snapshot = self.snapshots.remove(&mailbox).unwrap_or_default();
        let old_summary = (snapshot.health, self.cells.len(), self.gaps.len());
        snapshot.health = match reading {
            None => MailboxHealth::Corrupt,
            Some(MailboxReading { rows, .. }) if (rows.start, rows.end) < (snapshot.rows.start, snapshot.rows.end) => {
                snapshot.health
            }
            Some(reading) => self.advance_snapshot(mailbox, &mut snapshot, reading),
        };
        let is_changed = old_summary != (snapshot.health, self.cells.len(), self.gaps.len());
        self.snapshots.insert(mailbox, snapshot);
        is_changed
    }

    fn advance_snapshot(
        &mut self,
        mailbox: ClientId,
        snapshot: &mut Snapshot,
        reading: MailboxReading,
    ) -> MailboxHealth {
        let MailboxReading { sums, rows } = reading;
        if self.versions.insert(rows.end) && self.versions.len() > MAX_VERSIONS {
            self.versions.pop_first();
        }
        if snapshot.sums.is_empty() && rows.start < snapshot.rows.end {
            let new_rows = snapshot.rows.end..rows.end;
            match decode_cells(&sums, &Snapshot::default().sums, rows.end) {
                Some(cells) => self.add_cells(cells.into_iter().filter(|cell| new_rows.contains(&cell.row))),
                None => self.add_gap(mailbox, new_rows, None),
            }
            (snapshot.sums, snapshot.rows) = (sums.into(), rows);
            return MailboxHealth::Ok;
        }
        if rows.start > snapshot.rows.start || snapshot.sums.is_empty() {
            // The mailboxes were reset, and the cells since the snapshot are known to the index alone.
            let lost_rows = snapshot.rows.end..rows.start;
            let lost_sums = (snapshot.rows.end == 0).then(|| Vec::new().into());
            self.add_gap(mailbox, lost_rows, lost_sums);
            *snapshot = Snapshot { rows: rows.start..rows.start, ..Snapshot::default() };
        }
        if self.cells.len() >= MAX_PENDING_CELLS {
            return MailboxHealth::Overflow;
        }
        match decode_cells(&sums, &snapshot.sums, rows.end) {
            Some(cells) => self.add_cells(cells),
            None if self.gaps.iter().filter(|gap| gap.mailbox == mailbox).count() >= MAX_GAPS => {
                return MailboxHealth::Overflow;
            }
            None => {
                let difference = Vec::from_iter(sums.iter().zip(snapshot.sums.iter()).map(|(&new, &old)| new - old));
                if snapshot.rows.end < self.forgotten_rows.end_row {
                    self.add_gap(mailbox, snapshot.rows.end..rows.end, None);
                } else {
                    self.gaps.push(Gap::new(mailbox, snapshot.rows.end..rows.end, Some(difference.into())));
                }
            }
        }
        (snapshot.sums, snapshot.rows) = (sums.into(), rows);
        MailboxHealth::Ok
    }

    /// Searches `rows`. The expiry of forgotten ones is not reported.
    fn add_gap(&mut self, mailbox: ClientId, rows: Range<u64>, sums: Option<Elements>) {
        let split_row = self.forgotten_rows.end_row.max(rows.start).min(rows.end);
        for (rows, sums) in [(rows.start..split_row, Some(Vec::new().into())), (split_row..rows.end, sums)] {
            self.gaps.extend((!rows.is_empty()).then(|| Gap::new(mailbox, rows, sums)));
        }
    }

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
        let unread_cells = self
            .cells
            .iter(0..u64::MAX)
            .map(|(key, _)| key.position)
            .filter(|position| self.forgotten_rows.is_unread(position));
        let unread_cells = unread_cells.chain(self.forgotten_rows.unread_cells.iter().copied()).collect();
        self.cells.extract_rows(first_row..u64::MAX);
        for snapshot in self.snapshots.values_mut() {
            (snapshot.sums, snapshot.rows.start) = (Vec::new().into(), 0);
        }
        self.truncate_rows(first_row, |rows| rows.end > first_row);
        self.forgotten_rows = ForgottenRows { end_row, unread_cells };
    }

    /// Adds the cells of `reading` in the retained rows that the `primary` backlog has passed, and a gap for the rows whose
    /// cells it cannot name. A restart without a record may have replaced any of those rows. Returns false, and changes
    /// nothing, after the first call for `mailbox`.
    pub fn start_rescan(&mut self, primary: &Self, mailbox: ClientId, reading: &MailboxReading) -> bool {
        if self.snapshots.contains_key(&mailbox) {
            return false;
        }
        let end_row = primary.snapshots.get(&mailbox).map_or(0, |snapshot| snapshot.rows.end);
        let rows = primary.extent.first_row..end_row;
        let cells = decode_cells(&reading.sums, &Snapshot::default().sums, reading.rows.end);
        let gap_end_row = match (&cells, reading.rows.start) {
            (None, _) => end_row,
            (Some(_), 0) => 0,
            // A reset of release 0.1.0 can lie within `reset_row`.
            (Some(_), reset_row) => end_row.min(reset_row.saturating_add(1)),
        };
        self.gaps.extend((rows.start < gap_end_row).then(|| Gap::new(mailbox, rows.start..gap_end_row, None)));
        self.add_cells(cells.into_iter().flatten().filter(|cell| rows.contains(&cell.row)));
        self.snapshots.insert(mailbox, Snapshot { sums: Vec::new().into(), ..Snapshot::default() });
        true
    }

    /// Returns whether neither a cell nor an index page is left to poll.
    pub fn is_empty(&self) -> bool {
        self.cells.is_empty() && self.gaps.is_empty()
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
            let is_comparable = !snapshot.is_unread()
                && snapshot.rows.start == reading.rows.start
                && snapshot.rows.end <= restart.row_count.min(reading.rows.end);
            is_comparable
                && match decode_mailbox(&reading.sums, &snapshot.sums) {
                    MailboxDelta::Positions(_) => false,
                    // A negative count wraps around.
                    MailboxDelta::Overflow { count } => (count / COLUMN_COUNT) as u64 > reading.rows.end,
                    MailboxDelta::Corrupt => true,
                }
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
        for snapshot in self.snapshots.values_mut().filter(|snapshot| is_outdated(&snapshot.rows)) {
            (snapshot.sums, snapshot.rows) = (Vec::new().into(), 0..row_count);
        }
        self.gaps.iter_mut().for_each(|gap| gap.truncate_rows(row_count));
        self.versions.retain(|&version| version <= row_count);
        self.remove_rows(row_count..u64::MAX);
        self.forgotten_rows.end_row = self.forgotten_rows.end_row.min(row_count);
    }

    /// Stops reading `rows`, which no server holds. Their known cells count as expired.
    pub fn remove_rows(&mut self, rows: Range<u64>) {
        if rows.is_empty() {
            return;
        }
        let cells = self.cells.extract_rows(rows.clone()).into_iter();
        self.removed_expired_count += cells.filter(|key| self.forgotten_rows.is_unread(&key.position)).count() as u64;
        self.gaps.iter_mut().for_each(|gap| gap.remove_rows(rows.clone()));
        self.gaps.retain(|gap| gap.find_lowest_row(0).is_some());
    }

    /// Searches the start of the first row of `reading`, if that follows a reset which `mailbox` has not seen. Release
    /// 0.1.0 had rows of `column_count` cells, so its resets can lie within a current row.
    pub fn search_reset_row(&mut self, mailbox: ClientId, reading: &MailboxReading, column_count: usize) {
        let (row, known_rows) = (reading.rows.start, self.snapshots.get(&mailbox).map(|snapshot| &snapshot.rows));
        let first_index = row.saturating_mul(COLUMN_COUNT as u64);
        let last_index = first_index.saturating_add(COLUMN_COUNT as u64 - 1);
        let reset_index = last_index - last_index % column_count.max(1) as u64;
        if reset_index > first_index && row > known_rows.map_or(0, |rows| rows.start) && !reading.rows.is_empty() {
            self.gaps.push(Gap::from_partial_row(mailbox, row, (reset_index - first_index) as usize));
        }
    }

    pub(super) fn add_cells(&mut self, positions: impl IntoIterator<Item = Position>) {
        positions.into_iter().for_each(|position| self.cells.insert(position.into()));
    }

    /// Records the `entries` that a poll of a page returned. `find_rows` returns the rows of the entries that have a tag
    /// of the given mailbox.
    pub fn record_page(
        &mut self,
        column: usize,
        rows: Range<u64>,
        entries: &[IndexEntry],
        mut find_rows: impl FnMut(ClientId, &[IndexEntry]) -> Vec<u64>,
    ) {
        let mut cells = Vec::new();
        for gap in &mut self.gaps {
            let mailbox = gap.mailbox;
            cells.extend(gap.record_page(column, rows.clone(), entries, |entries| find_rows(mailbox, entries)));
        }
        self.add_cells(cells);
        self.gaps.retain(|gap| gap.find_lowest_row(0).is_some());
    }

    /// Returns whether the positions of some cells are known only to the index.
    pub fn has_gaps(&self) -> bool {
        !self.gaps.is_empty()
    }

    /// Returns an upper bound of the end of the commit that has `row`.
    fn find_next_version(&self, row: u64) -> u64 {
        self.versions.iter().copied().find(|&version| version > row).unwrap_or(u64::MAX)
    }

    /// Returns the highest of `rows` that has an unread cell, and may be in the same commit as the first.
    pub fn find_highest_row(&self, rows: Range<u64>) -> Option<u64> {
        let end = self.find_next_version(rows.start).min(rows.end);
        self.iter_cells(rows.start..end).map(|(position, _)| position.row).max()
    }

    /// Removes a cell that has been decrypted.
    pub fn remove_cell(&mut self, position: Position, round: Round) {
        self.cells.record_read(position.into(), round);
        self.forgotten_rows.unread_cells.remove(&position);
    }

    /// See [`UnreadCells::record_failure`].
    pub fn record_failure(&mut self, position: Position, body: Option<&[Fp]>, round: Round) {
        self.cells.record_failure(position.into(), body, round);
    }

    /// Records the verified `extent`, and removes the cells and gaps that have expired.
    pub fn record_extent(&mut self, extent: Extent) {
        self.extent = extent;
        let cells = self.cells.extract_rows(0..extent.first_row).into_iter();
        let cell_count = cells.filter(|key| self.forgotten_rows.is_unread(&key.position)).count() as u64;
        if self.forgotten_rows.end_row <= extent.first_row && !self.has_unread_mailbox() {
            self.forgotten_rows = ForgottenRows::default();
        }
        let gaps = self.gaps.extract_if(.., |gap| gap.end_row <= extent.first_row).filter(Gap::is_expiry_reported);
        self.removed_expired_count += cell_count + gaps.map(|gap| gap.count_unknown_cells()).sum::<u64>();
    }
}
