//! Which senders flood a client, and whose cells have expired.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use qpost_messaging::messages::files::MAX_UNCONFIRMED_CHUNKS;
use qpost_protocol::{ClientId, ClientSet, Round};
use serde::{Deserialize, Serialize};

use super::Backlog;
use crate::error::Result;

/// The unread and recent cells from which a client floods, apart from those of its files. The longest text has fewer.
const MIN_FLOOD_CELLS: u32 = 20;
/// The most unread cells of one client that count as those of files. It sends no further chunk without a receipt.
const MAX_FILE_CELLS: u32 = MAX_UNCONFIRMED_CHUNKS as u32;
/// The invalid cells of a client that show that it sends no file.
const MIN_INVALID_CELLS: u32 = 12;
/// The mailboxes whose clients one fetch looks up. Each lookup verifies signatures.
const MAX_OWNER_LOOKUPS: usize = 256;
/// If at least [`MIN_GROUP_SIZE`] clients reach this count, it suffices for those with half of their median.
const MIN_GROUP_FLOOD_CELLS: u32 = 8;
const MIN_GROUP_SIZE: usize = 20;
/// An accepted contact with fewer unread cells is no flooder, because the client reads as fast as it writes.
const MIN_BACKLOG_CELLS: u32 = 8;

/// What the status says about sending mailboxes.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct SenderRecords {
    /// The cells of each flooding one at the latest fetch or reply.
    flood_counts: BTreeMap<ClientId, u32>,
    /// The highest row that has expired with a cell of each, and the fewest of its cells that have.
    expiries: BTreeMap<ClientId, (u64, u64)>,
    /// By client with many recent cells, the finished ones that belonged to files.
    #[serde(skip)]
    file_cell_counts: BTreeMap<ClientId, u32>,
    /// By the same clients, the parts that their incomplete texts lack.
    #[serde(skip)]
    missing_part_counts: BTreeMap<ClientId, u32>,
    /// Those of the same clients that the user has accepted.
    #[serde(skip)]
    accepted_ids: Vec<ClientId>,
}

impl SenderRecords {
    /// Records that at least `cell_count` cells of `sender` up to `row` have expired.
    pub fn record_expiry(&mut self, sender: ClientId, row: u64, cell_count: u64) {
        let (highest_row, total_count) = self.expiries.entry(sender).or_default();
        (*highest_row, *total_count) = (row.max(*highest_row), total_count.saturating_add(cell_count));
    }

    /// Returns the recorded cells of `senders`.
    pub fn count_expired_cells(&self, senders: &ClientSet) -> u64 {
        senders.iter().filter_map(|sender| self.expiries.get(&sender)).map(|&(_, count)| count).sum()
    }
}

impl Backlog {
    /// Sets the mailboxes whose cells and pages get no poll, and count as neither waiting nor expired. Their cells stay known.
    pub fn set_blocked_senders(&mut self, senders: ClientSet) {
        self.cells.blocked_senders = senders;
    }

    pub fn is_blocked(&self, sender: ClientId) -> bool {
        self.cells.blocked_senders.contains(sender)
    }

    /// Records the client of each mailbox with recent cells in `round`, and the recent cells of files of those with many.
    pub fn update_senders(
        &mut self,
        round: Round,
        find_owner: impl Fn(ClientId) -> Result<Option<ClientId>>,
        count_file_cells: impl Fn(ClientId) -> Result<u32>,
    ) -> Result<()> {
        let (counts, owners) = (self.cells.count_recent_cells(round), &mut self.cells.owners);
        owners.retain(|&mailbox, _| counts.contains_key(&Some(mailbox)));
        let new_mailboxes = counts.keys().flatten().filter(|mailbox| !owners.contains_key(mailbox));
        for &mailbox in Vec::from_iter(new_mailboxes.take(MAX_OWNER_LOOKUPS)) {
            owners.extend(find_owner(mailbox)?.map(|owner| (mailbox, owner)));
        }
        let (totals, file_counts) = (self.cells.sum_by_owner(counts), &mut self.senders.file_cell_counts);
        file_counts.clear();
        for owner in self.cells.count_finished_cells(round).into_keys() {
            if let Some(id) = owner.filter(|_| totals.get(&owner) >= Some(&MIN_GROUP_FLOOD_CELLS)) {
                file_counts.insert(id, count_file_cells(id)?);
            }
        }
        Ok(())
    }

    /// Records the parts that the texts lack of each client that [`Self::update_senders`] has found with many cells.
    pub fn update_missing_parts(&mut self, count_missing_parts: impl Fn(ClientId) -> Result<u32>) -> Result<()> {
        let counts = self.senders.file_cell_counts.keys().map(|&id| Ok((id, count_missing_parts(id)?)));
        self.senders.missing_part_counts = counts.collect::<Result<_>>()?;
        Ok(())
    }

    /// Records which of the clients that [`Self::update_senders`] has found with many cells the user has accepted.
    pub fn update_accepted_senders(&mut self, is_accepted: impl Fn(ClientId) -> Result<bool>) -> Result<()> {
        let ids = self.senders.file_cell_counts.keys().map(|&id| Ok(is_accepted(id)?.then_some(id)));
        self.senders.accepted_ids = ids.filter_map(Result::transpose).collect::<Result<_>>()?;
        Ok(())
    }

    /// Determines the mailboxes that flood in `round`.
    pub fn record_floods(&mut self, round: Round) {
        let counts = self.cells.count_recent_cells(round);
        let totals = self.cells.sum_by_owner(counts.clone());
        let (finished_counts, invalid_counts) =
            (self.cells.count_finished_cells(round), self.cells.count_invalid_cells());
        let get_count = |counts: &BTreeMap<_, u32>, owner| counts.get(&owner).copied().unwrap_or(0);
        let get_file_count =
            |owner: Option<_>| *owner.and_then(|id| self.senders.file_cell_counts.get(&id)).unwrap_or(&0);
        // It presumes that unread cells belong to files, except as many as the incomplete texts lack.
        let count_other_cells = |owner: Option<_>, total: u32| {
            let finished_count = get_count(&finished_counts, owner);
            let missing_count = *owner.and_then(|id| self.senders.missing_part_counts.get(&id)).unwrap_or(&0);
            let unread_count = total.saturating_sub(finished_count);
            let unread_file_count = unread_count.saturating_sub(missing_count).min(MAX_FILE_CELLS);
            total - unread_file_count - get_file_count(owner).min(finished_count)
        };
        // A group of similar flooders gets that presumption only after a chunk, since each has few polls.
        let count_group_cells =
            |owner, total| if get_file_count(owner) > 0 { count_other_cells(owner, total) } else { total };
        let group_counts = totals.iter().map(|(&owner, &total)| count_group_cells(owner, total));
        let mut group_counts = Vec::from_iter(group_counts.filter(|&count| count >= MIN_GROUP_FLOOD_CELLS));
        group_counts.sort_unstable();
        let is_flooder = |owner: Option<_>| match (group_counts.len(), totals[&owner]) {
            (_, total)
                if total < get_count(&finished_counts, owner) + MIN_BACKLOG_CELLS
                    && owner.is_some_and(|id| self.senders.accepted_ids.contains(&id)) =>
            {
                false
            }
            (size @ MIN_GROUP_SIZE.., total) => {
                count_group_cells(owner, total)
                    >= (group_counts[size / 2] / 2).clamp(MIN_GROUP_FLOOD_CELLS, MIN_FLOOD_CELLS)
            }
            (_, total) if get_count(&invalid_counts, owner) >= MIN_INVALID_CELLS => {
                count_group_cells(owner, total) >= MIN_FLOOD_CELLS
            }
            (_, total) => count_other_cells(owner, total) >= MIN_FLOOD_CELLS,
        };
        let counts = counts.into_iter().filter(|&(sender, _)| is_flooder(self.cells.get_owner(sender)));
        self.senders.flood_counts = counts.filter_map(|(sender, count)| Some((sender?, count))).collect();
    }

    /// Returns the unblocked mailboxes that flood, with their unread and recent cells, largest first.
    pub fn list_flooders(&self) -> Vec<(ClientId, u64)> {
        let counts = self.senders.flood_counts.iter().map(|(&sender, &count)| (sender, count.into()));
        let mut counts = Vec::from_iter(counts.filter(|&(sender, _)| !self.cells.blocked_senders.contains(sender)));
        counts.sort_by_key(|&(_, count)| Reverse(count));
        counts
    }

    /// Returns the unblocked mailboxes whose cells have expired, latest first. Each has its count of those whose positions
    /// were known. A sender with a residual in expired rows can thus have a count of 0.
    pub fn list_expired_senders(&self) -> Vec<(ClientId, u64)> {
        let (first_row, expiries) = (self.extent.first_row, self.senders.expiries.clone());
        let mut records = SenderRecords { expiries, ..SenderRecords::default() };
        let gap_senders = self.gaps.iter().flat_map(|gap| gap.iter_expired_senders(first_row));
        gap_senders.for_each(|sender| records.record_expiry(sender, first_row, 0));
        for (cell, _) in &self.discarded_cells {
            cell.sender.into_iter().for_each(|sender| records.record_expiry(sender, cell.position.row, 1));
        }
        let mut expiries = Vec::from_iter(records.expiries);
        expiries.retain(|&(sender, _)| !self.cells.blocked_senders.contains(sender));
        expiries.sort_by_key(|&(_, (row, _))| Reverse(row));
        expiries.into_iter().map(|(sender, (_, count))| (sender, count)).collect()
    }
}
