//! The mailbox snapshot, its gaps, and the cells that are still to be polled. They are stored as one record.

use std::collections::BTreeMap;
use std::ops::Range;

use qpost_field::{Elements, Fp};
use qpost_protocol::Round;
use qpost_protocol::index::IndexEntry;
use qpost_protocol::mailbox::{MailboxDelta, decode_mailbox};
use qpost_protocol::parameters::MAILBOX_ELEMENTS;
use serde::{Deserialize, Serialize};

use super::MAX_PENDING_CELLS;
use super::columns::{CellAddress, Slot};
use super::gap::{Gap, locate_cells};
use crate::MailboxHealth;

/// The gaps at which an overflow keeps the snapshot, which bounds the record's size.
const MAX_GAPS: usize = 16;
/// The cells at which a batch ends with its current row. Larger batches waste fewer polls, and
/// smaller ones keep closer to the order of rows.
const BATCH_CELLS: usize = 256;
/// A row is sparse if at most this many sixteenths of the columns are pending. Polled alone, it wastes under 15% of its
/// polls.
const SPARSE_ROW_SIXTEENTHS: usize = 4;
/// The same near the end of a backlog. Joining rows of this density saves about a tenth of the polls at best, and the last
/// cells of such a batch wait for rounds until a rare column is drawn.
const FINAL_SPARSE_ROW_SIXTEENTHS: usize = 13;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum CellState {
    /// No poll has depended on the cell's column.
    New,
    /// A plan or a retry holds the cell.
    Planned,
    /// The servers have seen the column, and the retries are used up.
    Unanswered,
    /// The servers have seen the column, and the body with this hash did not decrypt.
    Undecryptable(u64),
}

/// An authenticated mailbox reply.
pub struct MailboxReading {
    pub sums: Vec<Fp>,
    /// The rows whose cells are in `sums`.
    pub rows: Range<u64>,
}

/// What the client knows of its mailbox.
#[derive(Serialize, Deserialize)]
pub struct Mailbox {
    snapshot: Elements,
    /// The rows whose cells are in the snapshot. The end is the mailbox's version.
    snapshot_rows: Range<u64>,
    /// In ascending order of rows.
    gaps: Vec<Gap>,
    pending: BTreeMap<CellAddress, CellState>,
    /// The result of the latest reply. Unless it is `Ok`, the snapshot did not advance.
    reply_health: MailboxHealth,
    /// The oldest row within retention, as the entry committee claims. Older cells are ignored.
    first_row: u64,
    /// A round and the version at that time. One retention period later, all of its rows have expired.
    checkpoint: (Round, u64),
    /// The expired cells that have been removed from `pending` and `gaps`.
    removed_expired_count: u64,
}

impl Default for Mailbox {
    fn default() -> Self {
        Self {
            snapshot: vec![Fp::ZERO; MAILBOX_ELEMENTS].into(),
            snapshot_rows: 0..0,
            gaps: Vec::new(),
            pending: BTreeMap::new(),
            reply_health: MailboxHealth::Ok,
            first_row: 0,
            checkpoint: (0, 0),
            removed_expired_count: 0,
        }
    }
}

impl Mailbox {
    pub fn get_health(&self) -> MailboxHealth {
        if self.find_lowest_gap_row().is_some() { MailboxHealth::Overflow } else { self.reply_health }
    }

    pub(super) fn get_version(&self) -> u64 {
        self.snapshot_rows.end
    }

    pub fn get_pending_count(&self) -> usize {
        self.pending.range((self.first_row, 0)..).count()
    }

    /// Returns the cells that have left retention unread. A gap with expired rows counts as one.
    pub fn count_expired_cells(&self) -> u64 {
        let gap_count = self.gaps.iter().filter(|gap| gap.get_live_rows(0).start < self.first_row).count();
        self.removed_expired_count + (self.pending.range(..(self.first_row, 0)).count() + gap_count) as u64
    }

    pub fn is_pending(&self, address: CellAddress) -> bool {
        self.pending.contains_key(&address)
    }

    fn find_lowest_gap_row(&self) -> Option<u64> {
        self.gaps.iter().find_map(|gap| gap.get_live_rows(self.first_row).next())
    }

    /// Returns the lowest row that has a cell to be read, or may have one that the client does not know.
    pub fn find_lowest_pending_row(&self) -> Option<u64> {
        let cell_row = self.pending.range((self.first_row, 0)..).next().map(|(&(row, _), _)| row);
        let unread_row = (self.reply_health != MailboxHealth::Ok).then_some(self.get_version());
        [cell_row, self.find_lowest_gap_row(), unread_row].into_iter().flatten().min()
    }

    /// Returns the lowest row that has a cell for which a poll is planned, or will be.
    pub fn find_lowest_scheduled_row(&self) -> Option<u64> {
        let mut cells = self.pending.range((self.first_row, 0)..);
        cells.find(|(_, state)| matches!(state, CellState::New | CellState::Planned)).map(|(&(row, _), _)| row)
    }

    /// Compares `reading` with the snapshot. It is `None` if the reply did not open. Returns whether
    /// anything but the version changed.
    pub fn apply_reply(&mut self, reading: Option<MailboxReading>, column_count: usize) -> bool {
        let Range { start, end } = self.snapshot_rows;
        if reading.as_ref().is_some_and(|reading| (reading.rows.start, reading.rows.end) < (start, end)) {
            return false;
        }
        let summarize = |mailbox: &Self| (mailbox.reply_health, mailbox.pending.len(), mailbox.gaps.len());
        let old_summary = summarize(self);
        self.reply_health =
            reading.map_or(MailboxHealth::Corrupt, |reading| self.advance_snapshot(reading, column_count));
        old_summary != summarize(self)
    }

    fn advance_snapshot(
        &mut self,
        MailboxReading { sums, rows }: MailboxReading,
        column_count: usize,
    ) -> MailboxHealth {
        if rows.start > self.snapshot_rows.start {
            // The mailboxes were reset, and the cells since the snapshot are known to the index alone.
            let lost_rows = self.get_version()..rows.start;
            self.gaps.extend((!lost_rows.is_empty()).then(|| Gap::new(lost_rows, None)));
            self.snapshot.fill(Fp::ZERO);
            self.snapshot_rows = rows.start..rows.start;
        }
        if self.pending.len() >= MAX_PENDING_CELLS {
            return MailboxHealth::Overflow;
        }
        let (new_rows, delta) = (self.get_version()..rows.end, decode_mailbox(&sums, &self.snapshot));
        let cells = match &delta {
            MailboxDelta::Positions(elements) => locate_cells(elements, column_count, rows.end),
            MailboxDelta::Overflow { .. } | MailboxDelta::Corrupt => None,
        };
        match cells {
            Some(cells) => self.add_cells(cells),
            None if self.gaps.len() >= MAX_GAPS => return MailboxHealth::Overflow,
            None => {
                let difference = sums.iter().zip(self.snapshot.iter()).map(|(&new, &old)| new - old);
                self.gaps.push(Gap::new(new_rows, Some(difference.collect())));
            }
        }
        (self.snapshot, self.snapshot_rows) = (sums.into(), rows);
        MailboxHealth::Ok
    }

    pub(super) fn add_cells(&mut self, addresses: Vec<CellAddress>) {
        for address in addresses {
            self.pending.entry(address).or_insert(CellState::New);
        }
    }

    /// Returns the index page that may replace a dummy poll of `column` in the window of `window_rows`.
    pub(super) fn find_index_page(&self, column: usize, window_rows: &Range<u64>) -> Option<u64> {
        self.gaps
            .iter()
            .filter_map(|gap| gap.find_page(column, window_rows, self.first_row))
            .min()
            .map(|(_, page)| page)
    }

    /// Records the `body` of a page and column, and adds the cells of each gap whose search it ends.
    /// `find_rows` returns the rows of the entries with a tag of this client.
    pub fn record_page(
        &mut self,
        address: (u64, usize),
        body: &[Fp],
        column_count: usize,
        find_rows: impl Fn(&[IndexEntry]) -> Vec<u64>,
    ) {
        self.gaps.iter_mut().for_each(|gap| gap.record_page(address, body, column_count, &find_rows));
        self.close_gaps(column_count);
    }

    pub(super) fn close_gaps(&mut self, column_count: usize) {
        let cells = self.gaps.iter_mut().filter_map(|gap| gap.take_cells(self.first_row, column_count));
        let cells = cells.flatten().collect();
        self.add_cells(cells);
        self.gaps.retain(|gap| !gap.get_live_rows(0).is_empty());
    }

    /// Removes a cell that has been decrypted.
    pub fn remove_cell(&mut self, address: CellAddress) {
        self.pending.remove(&address);
    }

    /// Removes a cell once two consecutive polls have returned the same `body` that does not decrypt.
    /// A body that a server has altered is different each time.
    pub fn record_decryption_failure(&mut self, address: CellAddress, body: &[Fp]) {
        let hash = qpost_protocol::codec::hash_value("undecryptable body", body);
        let new_state = CellState::Undecryptable(u64::from_le_bytes(std::array::from_fn(|index| hash[index])));
        if self.pending.remove(&address).is_some_and(|state| state != new_state) {
            self.pending.insert(address, new_state);
        }
    }

    pub(super) fn record_unanswered_poll(&mut self, slot: Slot) {
        if let Some(state @ CellState::Planned) = slot.row.and_then(|row| self.pending.get_mut(&(row, slot.column))) {
            *state = CellState::Unanswered;
        }
    }

    /// Records the claim that rows before `first_row` have expired. Their cells and gaps are deleted only
    /// when the client's own record confirms it, so that a false claim cannot destroy mail.
    pub(super) fn expire_rows(&mut self, first_row: u64, round: Round, retention_rounds: u64) {
        self.first_row = first_row;
        if round.saturating_sub(self.checkpoint.0) > retention_rounds {
            let first_kept_row = first_row.min(self.checkpoint.1);
            let cell_count = self.pending.extract_if(..(first_kept_row, 0), |_, _| true).count();
            let gap_count = self.gaps.extract_if(.., |gap| gap.get_end_row() <= first_kept_row).count();
            self.removed_expired_count += (cell_count + gap_count) as u64;
            self.checkpoint = (round, self.get_version());
        }
    }

    /// Marks the new cells of the lowest of `rows` as planned, and returns them. A sparse row ends the batch.
    pub(super) fn take_batch(&mut self, rows: Range<u64>, column_count: usize) -> Vec<CellAddress> {
        let new_cells = self.pending.range(to_addresses(rows.clone())).filter(|(_, state)| **state == CellState::New);
        let is_backlog_long = new_cells.take(2 * BATCH_CELLS).count() == 2 * BATCH_CELLS;
        let sixteenths = if is_backlog_long { SPARSE_ROW_SIXTEENTHS } else { FINAL_SPARSE_ROW_SIXTEENTHS };
        let (mut batch, mut row_cell_count): (Vec<CellAddress>, usize) = (Vec::new(), 0);
        for (&address, state) in self.pending.range_mut(to_addresses(rows)) {
            if batch.last().is_some_and(|last| last.0 != address.0) && row_cell_count > 0 {
                if batch.len() >= BATCH_CELLS || row_cell_count <= column_count * sixteenths / 16 {
                    break;
                }
                row_cell_count = 0;
            }
            if *state == CellState::New {
                *state = CellState::Planned;
                batch.push(address);
                row_cell_count += 1;
            }
        }
        batch
    }

    /// Returns the lowest of `rows` with a cell in `column` that may only replace a dummy poll.
    pub(super) fn find_suspended_row(&self, column: usize, rows: Range<u64>) -> Option<u64> {
        let mut cells = self.pending.range(to_addresses(rows));
        let is_suspended = |state| matches!(state, CellState::Unanswered | CellState::Undecryptable(_));
        cells.find(|&(address, &state)| address.1 == column && is_suspended(state)).map(|(address, _)| address.0)
    }
}

/// Returns the addresses of the cells in `rows`, which may be an empty range with `start > end`.
fn to_addresses(rows: Range<u64>) -> Range<CellAddress> {
    (rows.start, 0)..(rows.end.max(rows.start), 0)
}
