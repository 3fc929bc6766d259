//! The cells whose positions a client knows, and the choice of one for each poll.
//!
//! A sender's *class* is the bit length of the count of unread and recently read cells from all mailboxes of its client. A poll
//! goes to the lowest class that it can read, so a flood delays only the senders of about as many cells.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use qpost_field::Fp;
use qpost_protocol::codec::hash_value;
use qpost_protocol::parameters::{COLUMN_COUNT, FETCH_CELLS};
use qpost_protocol::position::Position;
use qpost_protocol::{ClientId, ClientSet, Round};
use qpost_rounds::schedule::ScanForecast;
use serde::{Deserialize, Serialize};

use super::matching::match_cells;

/// The rounds for which a finished cell counts toward its sender's class.
pub const RECENT_ROUNDS: u64 = 64;
/// The failures after which a cell of a small backlog still precedes the later cells of its column.
const IMMEDIATE_RETRIES: u32 = 2;
/// The failures up to which an altered cell precedes its own sender's later cells, which cannot be shown before it.
const MAX_ORDERED_FAILURES: u32 = 8;
/// The failures that raise one cell's class by 1, so that it cannot block its column.
const FAILURES_PER_CLASS: u32 = 3;
/// The senders for which the count of the lowest class grows by 1. A higher class is read last, when its rows are scanned
/// rarely, so a few cells must not demote one of many senders.
const SENDERS_PER_MIN_COUNT: u32 = 64;
/// The classes up to this one become class 0 in rows with sparse scans. One matching then sees all of their cells, and newer
/// mail does not take the poll of a cell's last scan.
pub(super) const MAX_PROMOTED_CLASS: u32 = 5;
/// The readable cells above which a poll takes the first one without a matching.
const MAX_MATCHED_CANDIDATES: usize = 64;

/// Identifies an unread cell. A sender that names another's position thus affects only its own entry.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CellKey {
    pub position: Position,
    /// The sending mailbox, unless it is a [legacy](qpost_protocol::legacy) cell.
    pub sender: Option<ClientId>,
}

impl From<Position> for CellKey {
    fn from(position: Position) -> Self {
        Self { position, sender: None }
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct PendingCell {
    /// The replies that did not decrypt.
    pub failure_count: u32,
    /// That of its submission, if it is known.
    pub round: Option<Round>,
    /// The hash of the latest body that did not decrypt.
    body_hash: Option<u64>,
}

/// A cell that a poll can read. The least one is preferred.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChosenCell {
    /// The polls of other fetches for it, whose replies may still arrive.
    pub unanswered_count: usize,
    /// That of its sender, raised by its failures.
    pub class: u32,
    /// The failures that count against it.
    pub failure_count: u32,
    pub key: CellKey,
}

/// The cells that a client has yet to read, for all of its mailboxes.
#[derive(Default, Serialize, Deserialize)]
pub struct UnreadCells {
    cells: BTreeMap<CellKey, PendingCell>,
    /// The round and the sender of each recently finished cell, oldest first.
    #[serde(skip)]
    finished_cells: VecDeque<(Round, Option<ClientId>)>,
    /// The mailboxes whose cells get no poll.
    #[serde(skip)]
    pub blocked_senders: ClientSet,
    /// The client of each mailbox with recent cells, as far as it is known.
    #[serde(skip)]
    pub(super) owners: BTreeMap<ClientId, ClientId>,
}

fn get_keys(rows: Range<u64>) -> Range<CellKey> {
    Position { row: rows.start, column: 0 }.into()..Position { row: rows.end.max(rows.start), column: 0 }.into()
}

impl UnreadCells {
    /// Adds `key`, unless it is unread already.
    pub fn insert(&mut self, key: CellKey, round: Option<Round>) {
        self.cells.entry(key).or_insert(PendingCell { round, ..PendingCell::default() });
    }

    pub fn contains(&self, key: CellKey) -> bool {
        self.cells.contains_key(&key)
    }

    pub fn len(&self) -> usize {
        self.cells.len()
    }

    pub fn is_empty(&self) -> bool {
        self.cells.is_empty()
    }

    /// Iterates over the cells in `rows`, oldest first.
    pub fn iter(&self, rows: Range<u64>) -> impl Iterator<Item = (&CellKey, &PendingCell)> {
        self.cells.range(get_keys(rows))
    }

    pub fn is_blocked(&self, sender: Option<ClientId>) -> bool {
        sender.is_some_and(|sender| self.blocked_senders.contains(sender))
    }

    /// Like [`Self::iter`], without the cells of blocked senders.
    pub fn iter_unblocked(&self, rows: Range<u64>) -> impl Iterator<Item = (&CellKey, &PendingCell)> {
        self.iter(rows).filter(|(key, _)| !self.is_blocked(key.sender))
    }

    /// Removes and returns the cells in `rows`.
    pub fn extract_rows(&mut self, rows: Range<u64>) -> Vec<CellKey> {
        self.cells.extract_if(get_keys(rows), |_, _| true).map(|(key, _)| key).collect()
    }

    /// Removes a cell that a poll of `round` has finished.
    pub fn record_read(&mut self, key: CellKey, round: Round) {
        while self.finished_cells.pop_front_if(|(other, _)| other.abs_diff(round) >= RECENT_ROUNDS).is_some() {}
        self.finished_cells.extend(self.cells.remove(&key).map(|_| (round, key.sender)));
    }

    /// Records a reply that did not decrypt. `body` is `None` if it was all zeros. The cell is removed once two polls have
    /// returned the same body, because a body that a server has altered is different each time.
    pub fn record_failure(&mut self, key: CellKey, body: Option<&[Fp]>, round: Round) {
        let Some(cell) = self.cells.get_mut(&key) else { return };
        cell.failure_count = cell.failure_count.saturating_add(1);
        let Some(hash) = body.map(|body| hash_value("undecryptable body", body)) else { return };
        let body_hash = u64::from_le_bytes(std::array::from_fn(|index| hash[index]));
        if cell.body_hash.replace(body_hash) == Some(body_hash) {
            self.record_read(key, round);
        }
    }

    /// Iterates over the sender of each cell that was finished shortly before `round`.
    fn iter_finished_senders(&self, round: Round) -> impl Iterator<Item = Option<ClientId>> {
        let finished = self.finished_cells.iter().filter(move |(other, _)| other.abs_diff(round) < RECENT_ROUNDS);
        finished.map(|&(_, sender)| sender)
    }

    /// Returns each unblocked sender's cells that are unread, or were finished shortly before `round`.
    pub fn count_recent_cells(&self, round: Round) -> BTreeMap<Option<ClientId>, u32> {
        let mut counts = BTreeMap::new();
        let senders = self.cells.keys().map(|key| key.sender).chain(self.iter_finished_senders(round));
        for sender in senders.filter(|&sender| !self.is_blocked(sender)) {
            *counts.entry(sender).or_default() += 1;
        }
        counts
    }

    /// Returns the client of `sender`. A mailbox without a known one counts as a client.
    pub(super) fn get_owner(&self, sender: Option<ClientId>) -> Option<ClientId> {
        sender.map(|mailbox| self.owners.get(&mailbox).copied().unwrap_or(mailbox))
    }

    /// Adds up `counts` by the client of each mailbox.
    pub(super) fn sum_by_owner(
        &self,
        counts: impl IntoIterator<Item = (Option<ClientId>, u32)>,
    ) -> BTreeMap<Option<ClientId>, u32> {
        let mut totals = BTreeMap::new();
        counts.into_iter().for_each(|(sender, count)| *totals.entry(self.get_owner(sender)).or_default() += count);
        totals
    }

    /// Returns each client's cells that were finished shortly before `round`.
    pub(super) fn count_finished_cells(&self, round: Round) -> BTreeMap<Option<ClientId>, u32> {
        self.sum_by_owner(self.iter_finished_senders(round).map(|sender| (sender, 1)))
    }

    /// Returns each client's unread cells whose reply did not decrypt.
    pub(super) fn count_invalid_cells(&self) -> BTreeMap<Option<ClientId>, u32> {
        let invalid_cells = self.cells.iter().filter(|(_, cell)| cell.body_hash.is_some());
        self.sum_by_owner(invalid_cells.map(|(key, _)| (key.sender, 1)))
    }

    /// Returns the class of each sender in `round`, unless it is 0.
    pub fn list_classes(&self, round: Round) -> BTreeMap<Option<ClientId>, u32> {
        let counts = self.count_recent_cells(round);
        let totals = self.sum_by_owner(counts.iter().map(|(&sender, &count)| (sender, count)));
        let min_count = totals.len() as u32 / SENDERS_PER_MIN_COUNT;
        counts.into_keys().map(|sender| (sender, totals[&self.get_owner(sender)].max(min_count).ilog2() + 1)).collect()
    }

    /// Removes the cells of the sender that has the most, blocked ones first. Returns that sender, and the lowest of their rows.
    pub fn remove_largest_sender(&mut self) -> Option<(ClientId, u64)> {
        let mut counts = BTreeMap::<_, usize>::new();
        self.cells.keys().filter_map(|key| key.sender).for_each(|sender| *counts.entry(sender).or_default() += 1);
        let (sender, _) = counts.into_iter().max_by_key(|&(sender, count)| (self.is_blocked(Some(sender)), count))?;
        let cells = self.cells.extract_if(.., |key, _| key.sender == Some(sender));
        Some((sender, cells.map(|(key, _)| key.position.row).min()?))
    }

    /// Returns the failures that count against `cell`. In a small backlog, the first ones are probably a gateway's, and
    /// the later cells of its sender wait for it.
    fn count_failures(&self, cell: &PendingCell) -> u32 {
        let is_retried_first = self.cells.len() <= FETCH_CELLS && cell.body_hash.is_some();
        cell.failure_count.saturating_sub(if is_retried_first { IMMEDIATE_RETRIES } else { 0 })
    }

    /// Returns a cell for each column, if the fetch of `forecast` covers one. `unanswered` has the cells of other
    /// fetches whose reply may still arrive, which are repeated only in place of a dummy.
    ///
    /// Each call matches all cells to the future polls anew, so nothing needs an update after a loss or a wrong forecast.
    pub fn choose_cells(
        &self,
        forecast: &ScanForecast,
        classes: &BTreeMap<Option<ClientId>, u32>,
        unanswered: &[CellKey],
    ) -> [Option<ChosenCell>; COLUMN_COUNT] {
        let mut unanswered_counts = BTreeMap::<_, usize>::new();
        unanswered.iter().for_each(|key| *unanswered_counts.entry(key).or_default() += 1);
        let mut cells_by_poll: [Vec<ChosenCell>; COLUMN_COUNT] = Default::default();
        let (sparse_end, mut waiting_senders) = (forecast.find_sparse_end(), BTreeSet::new());
        for (key, cell) in self.iter_unblocked(0..u64::MAX) {
            let Position { row, column } = key.position;
            if waiting_senders.contains(&(key.sender, column)) {
                continue;
            }
            // Rows before `sparse_end` have too few scans to pass over any.
            let is_altered = cell.body_hash.is_some() && cell.failure_count <= MAX_ORDERED_FAILURES;
            let is_due = || row >= sparse_end && forecast.has_row(row) && !unanswered_counts.contains_key(key);
            waiting_senders.extend((is_altered && is_due() && key.sender.is_some()).then_some((key.sender, column)));
            let class = Some(classes[&key.sender])
                .filter(|&class| class > MAX_PROMOTED_CLASS || key.position.row >= sparse_end);
            cells_by_poll[column].push(ChosenCell {
                unanswered_count: unanswered_counts.get(key).copied().unwrap_or(0),
                class: class.unwrap_or(0) + cell.failure_count / FAILURES_PER_CLASS,
                failure_count: self.count_failures(cell),
                key: *key,
            });
        }
        cells_by_poll.map(|cells| choose_cell(forecast, cells))
    }
}

/// Returns the one of a column's `cells` that the matching assigns to the current poll.
fn choose_cell(forecast: &ScanForecast, mut cells: Vec<ChosenCell>) -> Option<ChosenCell> {
    let get_rank = |cell: &ChosenCell| (cell.unanswered_count, cell.class);
    let readable = Vec::from_iter(cells.iter().copied().filter(|cell| forecast.has_row(cell.key.position.row)));
    let first = *readable.iter().min()?;
    let candidate_count = readable.iter().filter(|cell| get_rank(cell) == get_rank(&first)).count();
    if first.unanswered_count > 0 || !(2..=MAX_MATCHED_CANDIDATES).contains(&candidate_count) {
        return Some(first);
    }
    cells.retain(|cell| get_rank(cell) <= get_rank(&first));
    cells.sort_unstable();
    let mut assigned = BTreeMap::new();
    for cells in cells.chunk_by(|left, right| left.class == right.class) {
        let matching = match_cells(cells.len(), |index, first_slot| {
            let find_next_slot = |&slot: &u64| forecast.find_next_slot(cells[index].key.position.row, slot);
            let is_readable = first_slot == 0 && forecast.has_row(cells[index].key.position.row);
            let slot = if is_readable { Some(0) } else { find_next_slot(&first_slot.saturating_sub(1)) };
            std::iter::successors(slot, |slot| assigned.contains_key(slot).then(|| find_next_slot(slot)).flatten())
                .find(|slot| !assigned.contains_key(slot))
        });
        assigned.extend(matching.into_iter().map(|(slot, index)| (slot, cells[index])));
    }
    assigned.remove(&0)
}
