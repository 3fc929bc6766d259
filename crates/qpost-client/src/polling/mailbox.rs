//! The mailbox snapshot and the cells that are still to be polled. They are stored as one record.

use std::collections::BTreeMap;
use std::ops::Range;

use qpost_field::{Elements, Fp};
use qpost_protocol::Round;
use qpost_protocol::mailbox::{MailboxDelta, decode_mailbox};
use qpost_protocol::parameters::MAILBOX_ELEMENTS;
use qpost_protocol::position::Position;
use serde::{Deserialize, Serialize};

use super::columns::{CellAddress, Slot};
use crate::MailboxHealth;

/// The backlog at which the snapshot stops advancing, which bounds the record's size.
const MAX_PENDING_CELLS: usize = 1 << 16;
/// The cells at which a batch ends with its current row. Larger batches waste fewer polls, and
/// smaller ones keep closer to the order of rows.
const BATCH_CELLS: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum CellState {
    /// No poll has depended on the cell's column.
    New,
    /// A plan or a retry holds the cell.
    Planned,
    /// The servers have seen the column, and the retries are used up.
    Unanswered,
    /// The servers have seen the column, and the body did not decrypt.
    Undecryptable,
}

/// What the client knows of its mailbox.
#[derive(Serialize, Deserialize)]
pub struct Mailbox {
    snapshot: Elements,
    /// The dropbox's row count at the snapshot. The servers' pads authenticate it.
    version: u64,
    pending: BTreeMap<CellAddress, CellState>,
    health: MailboxHealth,
    /// The oldest row within retention, as the entry committee claims. Older cells are ignored.
    first_row: u64,
    /// A round and the version at that time. One retention period later, all of its rows have expired.
    checkpoint: (Round, u64),
}

impl Default for Mailbox {
    fn default() -> Self {
        let snapshot = vec![Fp::ZERO; MAILBOX_ELEMENTS].into();
        Self {
            snapshot,
            version: 0,
            pending: BTreeMap::new(),
            health: MailboxHealth::Ok,
            first_row: 0,
            checkpoint: (0, 0),
        }
    }
}

impl Mailbox {
    pub fn get_health(&self) -> MailboxHealth {
        self.health
    }

    pub(super) fn get_version(&self) -> u64 {
        self.version
    }

    pub fn get_pending_count(&self) -> usize {
        self.pending.range((self.first_row, 0)..).count()
    }

    pub fn is_pending(&self, address: CellAddress) -> bool {
        self.pending.contains_key(&address)
    }

    /// Returns the lowest row that has a cell to be read, or may have one that the snapshot lacks.
    pub fn find_lowest_pending_row(&self) -> Option<u64> {
        let cell = self.pending.range((self.first_row, 0)..).find(|(_, state)| **state != CellState::Undecryptable);
        cell.map(|(&(row, _), _)| row).or((self.health != MailboxHealth::Ok).then_some(self.version))
    }

    /// Compares the power sums of mailbox `version` with the snapshot. `sums` is `None` if the reply
    /// did not open. Returns whether the pending cells or the health changed.
    pub fn apply_reply(&mut self, sums: Option<Vec<Fp>>, version: u64, column_count: usize) -> bool {
        if version < self.version {
            return false;
        }
        let old_state = (self.health, self.pending.len());
        self.health = sums.map_or(MailboxHealth::Corrupt, |sums| self.advance_snapshot(sums, version, column_count));
        old_state != (self.health, self.pending.len())
    }

    fn advance_snapshot(&mut self, sums: Vec<Fp>, version: u64, column_count: usize) -> MailboxHealth {
        let elements = match decode_mailbox(&sums, &self.snapshot) {
            MailboxDelta::Positions(elements) if self.pending.len() + elements.len() <= MAX_PENDING_CELLS => elements,
            MailboxDelta::Overflow { count } if (count / column_count) as u64 > version - self.version => {
                return MailboxHealth::Corrupt;
            }
            // Index pages can name the cells of rows `self.version..version`, so both are kept.
            MailboxDelta::Positions(_) | MailboxDelta::Overflow { .. } => return MailboxHealth::Overflow,
            MailboxDelta::Corrupt => return MailboxHealth::Corrupt,
        };
        let positions = elements.iter().map(|&element| Position::from_element(element, column_count, version));
        let Some(positions) = positions.collect::<Option<Vec<_>>>() else { return MailboxHealth::Corrupt };
        self.add_cells(positions.iter().map(|position| (position.row, position.column)), version);
        self.snapshot = sums.into();
        MailboxHealth::Ok
    }

    pub(super) fn add_cells(&mut self, addresses: impl IntoIterator<Item = CellAddress>, version: u64) {
        self.version = version;
        for address in addresses {
            self.pending.entry(address).or_insert(CellState::New);
        }
    }

    /// Removes a cell that has been decrypted.
    pub fn remove_cell(&mut self, address: CellAddress) {
        self.pending.remove(&address);
    }

    /// Allows one more poll of a cell that did not decrypt, and removes it after the second failure.
    pub fn record_decryption_failure(&mut self, address: CellAddress) {
        if self.pending.remove(&address).is_some_and(|state| state != CellState::Undecryptable) {
            self.pending.insert(address, CellState::Undecryptable);
        }
    }

    pub(super) fn record_unanswered_poll(&mut self, slot: Slot) {
        if let Some(state @ CellState::Planned) = slot.row.and_then(|row| self.pending.get_mut(&(row, slot.column))) {
            *state = CellState::Unanswered;
        }
    }

    /// Records the claim that rows before `first_row` have expired. Their cells are deleted only when
    /// the client's own record confirms it, so that a false claim cannot destroy mail.
    pub(super) fn expire_rows(&mut self, first_row: u64, round: Round, retention_rounds: u64) {
        self.first_row = first_row;
        if round.saturating_sub(self.checkpoint.0) > retention_rounds {
            self.pending = self.pending.split_off(&(first_row.min(self.checkpoint.1), 0));
            self.checkpoint = (round, self.version);
        }
    }

    /// Marks the new cells of the lowest of `rows` as planned, and returns them.
    pub(super) fn take_batch(&mut self, rows: Range<u64>) -> Vec<CellAddress> {
        let mut batch: Vec<CellAddress> = Vec::new();
        for (&address, state) in self.pending.range_mut(to_addresses(rows)) {
            if batch.len() >= BATCH_CELLS && batch.last().is_some_and(|last| last.0 != address.0) {
                break;
            }
            if *state == CellState::New {
                *state = CellState::Planned;
                batch.push(address);
            }
        }
        batch
    }

    /// Returns the lowest of `rows` with a cell in `column` that may only replace a dummy poll.
    pub(super) fn find_suspended_row(&self, column: usize, rows: Range<u64>) -> Option<u64> {
        let mut cells = self.pending.range(to_addresses(rows));
        let is_suspended = |state| matches!(state, CellState::Unanswered | CellState::Undecryptable);
        cells.find(|&(address, &state)| address.1 == column && is_suspended(state)).map(|(address, _)| address.0)
    }
}

/// Returns the addresses of the cells in `rows`, which may be an empty range with `start > end`.
fn to_addresses(rows: Range<u64>) -> Range<CellAddress> {
    (rows.start, 0)..(rows.end.max(rows.start), 0)
}
