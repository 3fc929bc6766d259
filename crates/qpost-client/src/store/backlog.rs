//! The stored backlog. The sums of each further mailbox have their own record, because they are large and change only with its mail.

use std::collections::BTreeMap;
use std::mem::take;

use qpost_field::Elements;
use qpost_protocol::{ClientId, Round};

use super::{BACKLOG, Readable, Records, SINGLE_KEY, Table, Transaction};
use crate::error::Result;
use crate::polling::{Backlog, RECENT_ROUNDS};

/// By mailbox. Without a record, [`BACKLOG`] has the sums, as after a migration.
const MAILBOX_SUMS: Table<Elements> = Table::with_version(161, 1);

/// By the round of a recent fetch and by peer: that peer, and its cells that belonged to files.
const FILE_CELL_COUNTS: Table<(ClientId, u32)> = Table::with_version(251, 1);

/// The records of [`MAILBOX_SUMS`] that are known to be stored. It must be dropped after a failed transaction.
pub type StoredSums = BTreeMap<ClientId, Elements>;

impl<Raw: Readable> Records<Raw> {
    pub fn load_backlog(&self) -> Result<Backlog> {
        let mut backlog = self.get_single(BACKLOG)?;
        for (mailbox, sums) in backlog.iter_sums_mut() {
            *sums = self.get(MAILBOX_SUMS, (mailbox.0.into(), 0, 0))?.unwrap_or_else(|| take(sums));
        }
        Ok(backlog)
    }

    /// Returns the missing parts of the texts of which one was fetched from `peer` shortly before `round`.
    pub fn count_missing_parts(&self, peer: ClientId, round: Round) -> Result<u32> {
        let first_round = round.saturating_sub(RECENT_ROUNDS - 1);
        Ok(self.find_peer(peer)?.map_or(0, |peer| peer.conversation.incoming.count_missing_parts(first_round)))
    }

    /// Returns the cells of files that were fetched from `peer` shortly before `round`.
    pub fn count_file_cells(&self, peer: ClientId, round: Round) -> Result<u32> {
        let keys = (round.saturating_sub(RECENT_ROUNDS - 1), 0, 0)..=(round.saturating_add(RECENT_ROUNDS), 0, 0);
        let counts = self.list_values(FILE_CELL_COUNTS, keys, usize::MAX)?.into_iter();
        Ok(counts.filter(|&(sender, _)| sender == peer).map(|(_, count)| count).sum())
    }
}

impl Transaction<'_> {
    /// Records that `cell_count` cells of files were fetched from `peer` in `round`.
    pub(super) fn record_file_cells(&mut self, peer: ClientId, round: Round, cell_count: u32) -> Result<()> {
        self.tables.remove_range(FILE_CELL_COUNTS, (0, 0, 0)..(round.saturating_sub(RECENT_ROUNDS), 0, 0))?;
        let key = (round, peer.0.into(), 0);
        let old_count = self.get(FILE_CELL_COUNTS, key)?.map_or(0, |(_, count)| count);
        self.insert(FILE_CELL_COUNTS, key, &(peer, old_count + cell_count))
    }

    /// Stores `backlog`, except the sums that `stored_sums` has. It leaves `backlog` unchanged.
    pub fn store_backlog(&mut self, backlog: &mut Backlog, stored_sums: &mut StoredSums) -> Result<()> {
        for (mailbox, sums) in backlog.iter_sums_mut() {
            if stored_sums.get(&mailbox) != Some(sums) {
                self.insert(MAILBOX_SUMS, (mailbox.0.into(), 0, 0), sums)?;
                stored_sums.insert(mailbox, sums.clone());
            }
        }
        let all_sums = Vec::from_iter(backlog.iter_sums_mut().map(|(_, sums)| take(sums)));
        let result = self.insert(BACKLOG, SINGLE_KEY, backlog);
        backlog.iter_sums_mut().zip(all_sums).for_each(|((_, target), sums)| *target = sums);
        result
    }
}
