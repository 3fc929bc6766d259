//! Which senders flood a client, and whose cells have expired.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use qpost_protocol::{ClientId, ClientSet, Round};
use serde::{Deserialize, Serialize};

use super::Backlog;

/// The unread and recent cells from which a mailbox floods. The longest message has fewer.
const MIN_FLOOD_CELLS: u32 = 20;
/// If at least [`MIN_GROUP_SIZE`] mailboxes reach this count, it suffices for those with half of their median.
const MIN_GROUP_FLOOD_CELLS: u32 = 8;
const MIN_GROUP_SIZE: usize = 20;

/// What the status says about sending mailboxes.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct SenderRecords {
    /// The cells of each flooding one at the latest fetch.
    flood_counts: BTreeMap<ClientId, u32>,
    /// The highest row that has expired with a cell of each, and the fewest of its cells that have.
    expiries: BTreeMap<ClientId, (u64, u64)>,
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

    /// Determines the mailboxes that flood in `round`.
    pub fn record_floods(&mut self, round: Round) {
        let counts = self.cells.count_recent_cells(round);
        let mut group_counts = Vec::from_iter(counts.values().filter(|&&count| count >= MIN_GROUP_FLOOD_CELLS));
        group_counts.sort_unstable();
        let min_count = match group_counts.len() {
            size @ MIN_GROUP_SIZE.. => (group_counts[size / 2] / 2).clamp(MIN_GROUP_FLOOD_CELLS, MIN_FLOOD_CELLS),
            _ => MIN_FLOOD_CELLS,
        };
        let counts = counts.into_iter().filter(|&(_, count)| count >= min_count);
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
