//! The age of the dropbox's rows in rounds, from which a recipient's timeouts follow.
//!
//! Rows and saved submissions age only while rounds commit. A timeout of a fixed number of rounds would end during an
//! outage, although the cell for which it waits can still arrive.

use qpost_protocol::Round;

use super::{SINGLE_KEY, Table, Transaction};
use crate::error::Result;

/// Oldest first: a round, and the row count of a verified mailbox reply to its fetch.
const ROW_CHECKPOINTS: Table<Vec<(Round, u64)>> = Table::new(100);
const CHECKPOINTS_PER_RETENTION: u64 = 16;
const MAX_CHECKPOINTS: usize = 256;

impl Transaction<'_> {
    /// Records that the dropbox had `row_count` rows in `round`, and removes the checkpoints whose rows precede `first_row`.
    pub fn record_row_count(
        &mut self,
        round: Round,
        first_row: u64,
        row_count: u64,
        retention_rounds: u64,
    ) -> Result<()> {
        let old_checkpoints = self.get(ROW_CHECKPOINTS, SINGLE_KEY)?;
        // A store of release 0.2.0 may already have waited through an outage.
        let mut checkpoints = old_checkpoints.clone().unwrap_or_else(|| vec![(0, row_count)]);
        // A restart can lower the row count, and a correction of the clocks the round.
        checkpoints.iter_mut().for_each(|entry| *entry = (entry.0.min(round), entry.1.min(row_count)));
        checkpoints.retain(|&(_, count)| count > first_row);
        let interval_rounds = retention_rounds.div_ceil(CHECKPOINTS_PER_RETENTION);
        let is_due = |&(last_round, count): &(Round, u64)| round - last_round >= interval_rounds && count < row_count;
        if row_count > first_row && checkpoints.last().is_none_or(is_due) && checkpoints.len() < MAX_CHECKPOINTS {
            checkpoints.push((round, row_count));
        }
        if old_checkpoints.as_ref() == Some(&checkpoints) {
            return Ok(());
        }
        self.insert(ROW_CHECKPOINTS, SINGLE_KEY, &checkpoints)
    }

    /// Returns `retention_rounds`, or the age in `round` of a retained row if that is greater. No timeout ends before
    /// the first checkpoint.
    pub(super) fn compute_timeout_rounds(&self, round: Round, retention_rounds: u64) -> Result<u64> {
        let first_round = self.get_single(ROW_CHECKPOINTS)?.first().map_or(0, |&(round, _)| round);
        Ok(retention_rounds.max(round.saturating_sub(first_round)))
    }
}
