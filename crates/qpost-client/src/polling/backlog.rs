//! The private half of a fetch: the cells that are still to be polled, and the gaps that may have more.
//!
//! A client has one backlog for all of its mailboxes, and the fetch of any mailbox polls any of its cells.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qpost_field::Fp;
use qpost_messaging::Watermark;
use qpost_protocol::legacy::IndexEntry;
use qpost_protocol::lineage::Lineage;
use qpost_protocol::mailbox::PartitionId;
use qpost_protocol::table::MAX_SENDER_SUBMISSIONS;
use qpost_protocol::{ClientId, ClientSet, Round};
use serde::{Deserialize, Serialize};

use super::cells::{CellKey, UnreadCells};
use super::gap::{EntryOpener, Evidence, Gap, PolledPage};
use super::restarts::ForgottenRows;
use super::senders::SenderRecords;
use super::snapshot::{MailboxReading, Snapshot};
use crate::MailboxHealth;

/// The cells above which those of the largest sender return to a search, which bounds the size of the stored backlog.
pub(super) const MAX_PENDING_CELLS: usize = 1 << 16;
/// The gaps of one mailbox above which two are merged.
const MAX_GAPS: usize = 16;
/// The most versions that a backlog remembers.
const MAX_VERSIONS: usize = 256;

/// The rows within retention.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Extent {
    pub first_row: u64,
    pub row_count: u64,
    /// The rounds for which the dropbox currently keeps a row.
    pub retention_rounds: u64,
}

/// What a client knows of its unread cells.
#[derive(Default, Serialize, Deserialize)]
pub struct Backlog {
    pub(super) snapshots: BTreeMap<ClientId, Snapshot>,
    pub(super) gaps: Vec<Gap>,
    pub(super) cells: UnreadCells,
    /// Cells before its first row have expired.
    pub(super) extent: Extent,
    /// The fewest and the most expired cells that have been removed from `cells` and `gaps`.
    pub(super) removed_expired_counts: [u64; 2],
    /// The unread cells whose rows a restart has replaced or voided, each with the lineage that wrote it. They count as expired,
    /// but a later restart can restore them while their rows are within retention.
    pub(super) discarded_cells: BTreeSet<(CellKey, Lineage)>,
    pub(super) forgotten_rows: ForgottenRows,
    pub(super) senders: SenderRecords,
    /// The line count at each of the latest verified row counts. Each of those is the end of a commit.
    #[serde(skip)]
    pub(super) versions: BTreeMap<u64, u64>,
    /// The latest reading of a partition of each mailbox whose total has not arrived.
    #[serde(skip)]
    pub(super) early_partitions: BTreeMap<ClientId, (PartitionId, MailboxReading)>,
    /// The oldest row that is due in every pass.
    #[serde(skip)]
    pub first_dense_row: u64,
    /// The mailboxes whose pages a search reads first.
    #[serde(skip)]
    pub contacts: ClientSet,
}

fn add_counts(left: [u64; 2], right: [u64; 2]) -> [u64; 2] {
    [left[0].saturating_add(right[0]), left[1].saturating_add(right[1])]
}

impl Backlog {
    /// Makes `mailbox` known, so that the cells of other mailboxes do not count as all cells before its first reply.
    pub fn add_mailbox(&mut self, mailbox: ClientId) {
        self.snapshots.entry(mailbox).or_default();
    }

    /// Returns whether [`Self::add_mailbox`] has added `mailbox`.
    pub fn has_mailbox(&self, mailbox: ClientId) -> bool {
        self.snapshots.contains_key(&mailbox)
    }

    /// Iterates over the sums of each mailbox but the first, which are stored separately.
    pub fn iter_sums_mut(&mut self) -> impl Iterator<Item = (ClientId, &mut qpost_field::Elements)> {
        self.snapshots.iter_mut().skip(1).map(|(&mailbox, snapshot)| (mailbox, &mut snapshot.sums))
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
    pub fn list_cells(&self, rows: Range<u64>) -> Vec<qpost_protocol::position::Position> {
        self.cells.iter(rows).map(|(cell, _)| cell.position).collect()
    }

    pub fn get_health(&self) -> MailboxHealth {
        let is_overflowed =
            self.gaps.iter().any(|gap| gap.count_unknown_cells(self.extent.first_row, &self.cells.blocked_senders) > 0);
        let mut results = self.snapshots.values().map(|snapshot| snapshot.health);
        is_overflowed
            .then_some(MailboxHealth::Overflow)
            .or(results.find(|&health| health != MailboxHealth::Ok))
            .unwrap_or_default()
    }

    /// Returns the unexpired cells below `end_row`. It includes the unknown cells of each gap that starts there.
    pub fn count_waiting_cells(&self, end_row: u64) -> u64 {
        let first_row = self.extent.first_row;
        let gaps =
            self.gaps.iter().filter(|gap| gap.find_lowest_row(first_row, |_| true).is_some_and(|row| row < end_row));
        self.cells.iter_unblocked(first_row..end_row).count() as u64
            + gaps.map(|gap| gap.count_unknown_cells(first_row, &self.cells.blocked_senders)).sum::<u64>()
    }

    /// Returns the fewest and the most cells that have left retention unread. They differ if a gap has expired rows.
    pub fn count_expired_cells(&self) -> [u64; 2] {
        let first_row = self.extent.first_row;
        let cells = self.cells.iter_unblocked(0..first_row).filter(|(cell, _)| self.forgotten_rows.is_unread(cell));
        let blocked_count = self.senders.count_expired_cells(&self.cells.blocked_senders);
        let removed_counts = self.removed_expired_counts.map(|count| count.saturating_sub(blocked_count));
        let discarded = self.discarded_cells.iter().filter(|(cell, _)| !self.cells.is_blocked(cell.sender));
        let known_counts = add_counts(removed_counts, [(cells.count() + discarded.count()) as u64; 2]);
        self.gaps
            .iter()
            .map(|gap| gap.count_expired_cells(first_row, &self.cells.blocked_senders))
            .fold(known_counts, add_counts)
    }

    /// Returns the oldest row within retention.
    pub fn get_first_row(&self) -> u64 {
        self.extent.first_row
    }

    pub fn is_pending(&self, cell: CellKey) -> bool {
        self.cells.contains(cell)
    }

    /// Returns whether the positions of some cells may be known only to the pages.
    pub fn has_gaps(&self) -> bool {
        !self.gaps.is_empty()
    }

    /// Returns whether neither a cell nor a page is left to poll.
    pub fn is_empty(&self) -> bool {
        self.cells.is_empty() && self.gaps.is_empty()
    }

    /// Returns the line count of the latest mailbox reading, if there was one.
    pub fn find_line_count(&self) -> Option<u64> {
        self.snapshots.values().filter(|snapshot| snapshot.rows.end > 0).map(|snapshot| snapshot.line_count).max()
    }

    /// Returns the highest row count of any mailbox reading.
    pub fn get_newest_version(&self) -> u64 {
        self.snapshots.values().map(|snapshot| snapshot.rows.end).max().unwrap_or(0)
    }

    /// Returns the lowest row that has an unread cell, or may have an unknown one, of a mailbox for which `is_sender` holds.
    pub fn find_lowest_pending_row(&self, is_sender: impl Fn(ClientId) -> bool + Copy) -> Option<u64> {
        self.find_pending_row(0, is_sender, |_| true)
    }

    /// Like [`Self::find_lowest_pending_row`], from `min_row` on, and among the cells for which `is_counted` holds.
    pub fn find_pending_row(
        &self,
        min_row: u64,
        is_sender: impl Fn(ClientId) -> bool + Copy,
        is_counted: impl Fn(CellKey) -> bool,
    ) -> Option<u64> {
        let (first_row, newest_version) = (self.extent.first_row.max(min_row), self.get_newest_version());
        let mut cells = self.cells.iter(first_row..u64::MAX);
        let cell = cells.find(|&(&cell, _)| cell.sender.is_none_or(is_sender) && is_counted(cell));
        let is_stale =
            |snapshot: &&Snapshot| snapshot.health != MailboxHealth::Ok || snapshot.rows.end < newest_version;
        let unread_rows = self.snapshots.values().filter(is_stale).map(|snapshot| snapshot.rows.end);
        let gap_rows = self.gaps.iter().filter_map(|gap| gap.find_lowest_row(first_row, is_sender));
        unread_rows.chain(cell.map(|(cell, _)| cell.position.row)).chain(gap_rows).min()
    }

    /// Returns `watermark` with the cells of the mailboxes for which `is_sender` holds.
    pub fn extend_watermark(&self, watermark: Watermark, is_sender: impl Fn(ClientId) -> bool + Copy) -> Watermark {
        let mut dense_cells = self.cells.iter(self.extent.first_row.max(self.first_dense_row)..u64::MAX);
        let scheduled = dense_cells.find(|(key, cell)| cell.failure_count == 0 && key.sender.is_none_or(is_sender));
        Watermark {
            lowest_pending_row: self
                .find_lowest_pending_row(is_sender)
                .into_iter()
                .chain(watermark.lowest_pending_row)
                .min(),
            lowest_scheduled_row: scheduled.map(|(key, _)| key.position.row),
            ..watermark
        }
    }

    /// Returns the highest row that may be in the commit of `key`, and may have an unread cell of a mailbox for which
    /// `is_sender` holds. It is at least that of `key`. Cells of later submission rounds do not count.
    pub fn find_last_commit_row(&self, key: CellKey, is_sender: impl Fn(ClientId) -> bool + Copy) -> u64 {
        let row = key.position.row;
        let round = self.cells.iter(row..row + 1).find(|(other, _)| **other == key).and_then(|(_, cell)| cell.round);
        let end_row = self.versions.range(row + 1..).next().map_or(u64::MAX, |(&version, _)| version);
        // An absence has no versions, but a commit cannot have `key` and this many further cells of its mailbox.
        let mut later_cells = (self.cells.iter(row + 1..end_row))
            .filter(|(other, cell)| key.sender.is_some() && other.sender == key.sender && cell.round.is_some());
        let end_row = later_cells.nth(MAX_SENDER_SUBMISSIONS - 1).map_or(end_row, |(other, _)| other.position.row);
        let cells = self
            .cells
            .iter(row..end_row)
            .filter(|(other, cell)| other.sender.is_none_or(is_sender) && (round.is_none() || cell.round <= round));
        let gaps = self.gaps.iter().filter(|gap| gap.find_lowest_row(row, is_sender).is_some_and(|row| row < end_row));
        let gap_rows = gaps.map(|gap| gap.rows.end.min(end_row) - 1);
        cells.map(|(cell, _)| cell.position.row).chain(gap_rows).fold(row, u64::max)
    }

    /// Estimates the round in which the oldest waiting cell expires, as if rows had been added at a constant rate.
    pub fn estimate_expiry_round(&self, round: Round) -> Option<Round> {
        let Extent { first_row, row_count, retention_rounds } = self.extent;
        let gaps = self.gaps.iter().filter(|gap| gap.count_unknown_cells(first_row, &self.cells.blocked_senders) > 0);
        let cell_row = self.cells.iter_unblocked(first_row..u64::MAX).next().map(|(cell, _)| cell.position.row);
        let row = gaps.filter_map(|gap| gap.find_lowest_row(first_row, |_| true)).chain(cell_row).min()?;
        let scaled_age = row_count.saturating_sub(row).saturating_mul(retention_rounds.min(round));
        let age = scaled_age.checked_div(row_count.saturating_sub(first_row))?;
        Some((round - age).saturating_add(retention_rounds))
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
            Some(reading) => self.advance_snapshot(mailbox, &mut snapshot, &reading),
        };
        let is_changed = old_summary != (snapshot.health, self.cells.len(), self.gaps.len());
        self.snapshots.insert(mailbox, snapshot);
        let early_partition = self.early_partitions.remove(&mailbox);
        early_partition.is_some_and(|(id, reading)| self.apply_partition(mailbox, id, reading)) || is_changed
    }

    /// Subtracts the new cells in the `reading` of the partition `id` from the gaps of `mailbox`. If the total of its commit has not
    /// arrived, it waits for that, since their gap would be unknown. Returns whether the cells or the gaps changed.
    pub fn apply_partition(&mut self, mailbox: ClientId, id: PartitionId, reading: MailboxReading) -> bool {
        let Some(snapshot) = self.snapshots.get_mut(&mailbox).filter(|snapshot| snapshot.has_commit(&reading)) else {
            self.early_partitions.insert(mailbox, (id, reading));
            return false;
        };
        let old_counts = (self.cells.len(), self.gaps.len());
        if let Some(terms) = snapshot.advance_partition(id, &reading) {
            self.search_gaps(|gap| if gap.mailbox == mailbox { gap.record_partition(&terms) } else { Vec::new() });
        }
        old_counts != (self.cells.len(), self.gaps.len())
    }

    fn advance_snapshot(
        &mut self,
        mailbox: ClientId,
        snapshot: &mut Snapshot,
        reading: &MailboxReading,
    ) -> MailboxHealth {
        if self.versions.insert(reading.rows.end, reading.table.line_count).is_none()
            && self.versions.len() > MAX_VERSIONS
        {
            self.versions.pop_first();
        }
        self.gaps.iter_mut().for_each(|gap| gap.clip_lines(reading));
        match snapshot.advance_to_reading(mailbox, reading) {
            Ok(gaps) => gaps.into_iter().for_each(|gap| self.add_gap(gap)),
            Err(cells) => {
                self.add_cells(cells);
                return MailboxHealth::Overflow;
            }
        }
        while self.cells.len() > MAX_PENDING_CELLS
            && let Some((sender, first_row)) = self.cells.remove_largest_sender()
        {
            // A backlog does not record the mailbox of a cell.
            for mailbox in Vec::from_iter(self.snapshots.keys().copied().chain([mailbox])) {
                let (&end_row, &end_line) = self.versions.last_key_value().expect("it has the version of the reading");
                let gap = Gap::new(mailbox, reading, first_row..end_row.max(first_row), 0..end_line, Evidence::Partial);
                self.add_gap(gap.with_sender(sender));
            }
        }
        MailboxHealth::Ok
    }

    /// Adds the cells of the unresolved `gap`, and searches it unless those are all.
    pub(super) fn add_gap(&mut self, mut gap: Gap) {
        let cells = gap.resolve_sums();
        gap.attach_rounds(cells).into_iter().for_each(|(cell, round)| self.cells.insert(cell, round));
        if self.forgotten_rows.has_row(gap.rows.start) {
            gap.evidence = Evidence::None;
        }
        let mailbox = gap.mailbox;
        self.gaps.push(gap);
        self.remove_finished_gaps();
        let indices = Vec::from_iter(
            (0..self.gaps.len())
                .filter(|&index| self.gaps[index].mailbox == mailbox && self.gaps[index].count_residual_senders() > 0),
        );
        if indices.len() > MAX_GAPS
            && let Some(&pair) = indices.array_windows().min_by_key(|&&pair| {
                let [first, second] = pair.map(|index| &self.gaps[index]);
                (!first.is_continued_by(second), first.estimate_merged_size(second))
            })
            && let Ok([first, second]) = self.gaps.get_disjoint_mut(pair)
        {
            first.merge_gap(second);
            self.remove_finished_gaps();
        }
    }

    fn remove_finished_gaps(&mut self) {
        let first_row = self.extent.first_row;
        for gap in self.gaps.extract_if(.., |gap| gap.is_finished(first_row)) {
            let counts = gap.count_expired_cells(first_row, &self.cells.blocked_senders);
            self.removed_expired_counts = add_counts(self.removed_expired_counts, counts);
            gap.iter_expired_senders(first_row).for_each(|sender| self.senders.record_expiry(sender, first_row, 0));
        }
    }

    pub(super) fn add_cells(&mut self, cells: impl IntoIterator<Item = CellKey>) {
        cells.into_iter().for_each(|cell| self.cells.insert(cell, None));
    }

    fn search_gaps(&mut self, mut search_gap: impl FnMut(&mut Gap) -> Vec<CellKey>) {
        for gap in &mut self.gaps {
            let cells = search_gap(gap);
            gap.attach_rounds(cells).into_iter().for_each(|(cell, round)| self.cells.insert(cell, round));
        }
        self.remove_finished_gaps();
    }

    /// Searches a page of the sender table.
    pub fn record_page(&mut self, page: &PolledPage<'_>, open_entries: &EntryOpener<'_>) {
        self.search_gaps(|gap| gap.record_page(page, open_entries));
    }

    /// Searches the `entries` of an index page. `find_rows` returns the rows of those that have a tag of the given mailbox.
    pub fn record_index_page(
        &mut self,
        column: usize,
        rows: Range<u64>,
        entries: &[IndexEntry],
        find_rows: impl Fn(ClientId, &[IndexEntry]) -> Vec<u64>,
    ) {
        self.search_gaps(|&mut Gap { mailbox, ref mut index_search, .. }| {
            let positions =
                index_search.record_page(column, rows.clone(), entries, |entries| find_rows(mailbox, entries));
            positions.into_iter().map(CellKey::from).collect()
        });
    }

    /// Removes a cell that has been decrypted.
    pub fn remove_cell(&mut self, cell: CellKey, round: Round) {
        self.cells.record_read(cell, round);
        self.forgotten_rows.remove_cell(cell);
    }

    /// See [`UnreadCells::record_failure`].
    pub fn record_failure(&mut self, cell: CellKey, body: Option<&[Fp]>, round: Round) {
        self.cells.record_failure(cell, body, round);
    }

    /// Removes the known cells of `rows`, and counts them as expired.
    fn expire_cells(&mut self, rows: Range<u64>) {
        let mut cells = self.cells.extract_rows(rows);
        cells.retain(|cell| self.forgotten_rows.is_unread(cell));
        self.record_expiries(cells);
    }

    fn record_expiries(&mut self, cells: Vec<CellKey>) {
        for cell in cells {
            self.removed_expired_counts = add_counts(self.removed_expired_counts, [1; 2]);
            cell.sender.into_iter().for_each(|sender| self.senders.record_expiry(sender, cell.position.row, 1));
        }
    }

    /// Stops reading `rows`, which no server holds.
    pub fn remove_rows(&mut self, rows: Range<u64>) {
        if !rows.is_empty() {
            self.expire_cells(rows.clone());
            self.gaps.iter_mut().for_each(|gap| gap.remove_rows(rows.clone()));
            self.remove_finished_gaps();
        }
    }

    /// Records the verified `extent`, and removes the cells and gaps that have expired.
    pub fn record_extent(&mut self, extent: Extent) {
        self.extent = extent;
        self.expire_cells(0..extent.first_row);
        let discarded = self.discarded_cells.extract_if(.., |(cell, _)| cell.position.row < extent.first_row);
        let cells = discarded.map(|(cell, _)| cell).collect();
        self.record_expiries(cells);
        if !self.forgotten_rows.has_row(extent.first_row) && !self.has_unread_mailbox() {
            self.forgotten_rows = ForgottenRows::default();
        }
        self.remove_finished_gaps();
    }
}
