//! When dropbox rows expire: after the retention period, or earlier if the dropbox exceeds its storage budget.
//!
//! Ages and checkpoints are in *retention rounds*, which advance only while rounds commit. Servers cannot tell an outage
//! from clocks that are all ahead, and nobody can read in either.

use crate::protocol::Round;
use crate::protocol::parameters::Parameters;

use super::state::LedgerState;

/// The checkpoints per retention period. A row outlives retention by at most one interval.
const RETENTION_CHECKPOINTS: u64 = 120;
/// The fewest checkpoints within the minimum retention, so that the budget can expire rows soon after it.
const MIN_RETENTION_CHECKPOINTS: u64 = 28;
/// The rounds for which a row stays stored after retention. A client polls on a status that is up to 3 rounds
/// old, and accepts the reply 2 rounds later.
pub(super) const EXPIRY_DELAY_ROUNDS: u64 = 5;
/// The most time between two commits that counts toward retention. It is the longest interval of checkpoints, so a server
/// with a full disk, which follows no ledger, can still delete the next group of rows.
const MAX_COMMIT_GAP_MILLIS: u64 = 6 * 3600 * 1000;
/// The lower bound of that time in rounds.
const MIN_COMMIT_GAP_ROUNDS: u64 = 10;

impl LedgerState {
    /// Returns the latest round in which a state before the activation is known to have committed.
    pub(crate) fn derive_expiry_round(&self) -> Round {
        let rounds = self.row_checkpoints.iter().chain(&self.extension.budget_expiries).map(|&(round, _)| round);
        rounds.fold(self.get_committed_round(), Round::max).min(self.round)
    }

    fn get_max_gap_rounds(&self) -> u64 {
        (MAX_COMMIT_GAP_MILLIS / self.get_parameters().round_millis).max(MIN_COMMIT_GAP_ROUNDS)
    }

    /// Returns the retention round of `round`, if no commit precedes it but those on the ledger.
    pub(crate) fn get_retention_round(&self, round: Round) -> Round {
        let Some(activation) = self.find_activation() else { return round };
        let last_counted_round = activation.expiry_round.saturating_add(self.get_max_gap_rounds());
        round.min(last_counted_round).saturating_sub(activation.skipped_round_count)
    }

    /// Returns the oldest row that is within retention in `round`, which may be later than the latest block's.
    pub(crate) fn find_first_pollable_row(&self, round: Round) -> u64 {
        let round = self.get_retention_round(round);
        let retention_rounds = self.get_parameters().retention_rounds;
        let is_expired = |&&(checkpoint_round, _): &&_| round.saturating_sub(checkpoint_round) > retention_rounds;
        (self.row_checkpoints.iter().take_while(is_expired).chain(&self.extension.budget_expiries))
            .map(|&(_, row_count)| row_count)
            .fold(self.rows.start, u64::max)
    }

    fn is_over_budget(&self) -> bool {
        self.count_budget_bytes(self.find_first_pollable_row(self.round)) >= self.get_parameters().storage_budget_bytes
    }

    fn get_checkpoint_interval(&self) -> u64 {
        let interval = self.get_parameters().retention_rounds.div_ceil(RETENTION_CHECKPOINTS);
        let max_interval = self.get_parameters().get_min_retention_rounds().div_ceil(MIN_RETENTION_CHECKPOINTS);
        if self.is_activated() { interval.min(max_interval) } else { interval }
    }

    /// Keeps the rows that have left retention from returning to it under the `new` parameters. Servers with full disks
    /// delete them without a commit.
    pub(crate) fn record_expired_rows(&mut self, new: &Parameters) {
        if self.is_activated() && new.retention_rounds > self.get_parameters().retention_rounds {
            let expiry = (self.get_retention_round(self.round), self.find_first_pollable_row(self.round));
            self.extension.budget_expiries.push_back(expiry);
        }
    }

    pub(crate) fn expire_rows(&mut self) {
        let now = self.get_retention_round(self.round);
        if self.is_activated() {
            (self.activation.expiry_round, self.activation.skipped_round_count) = (self.round, self.round - now);
        }
        if self.row_checkpoints.back().is_none_or(|&(round, _)| now - round >= self.get_checkpoint_interval()) {
            self.row_checkpoints.push_back((now, self.rows.end));
        }
        while let Some(row_count) = self.find_budget_expiry() {
            self.extension.budget_expiries.push_back((now, row_count));
        }
        let storage_rounds = self.get_parameters().retention_rounds.saturating_add(EXPIRY_DELAY_ROUNDS);
        for (checkpoints, max_age) in
            [(&mut self.row_checkpoints, storage_rounds), (&mut self.extension.budget_expiries, EXPIRY_DELAY_ROUNDS)]
        {
            while let Some((_, row_count)) = checkpoints.pop_front_if(|(round, _)| now - *round > max_age) {
                self.rows.start = self.rows.start.max(row_count);
            }
        }
        if self.is_upgraded() {
            self.row_checkpoints.retain(|&(_, row_count)| row_count >= self.rows.start);
        }
    }

    /// Returns the row count of the next checkpoint, if the budget requires its expiry and its age allows it.
    fn find_budget_expiry(&self) -> Option<u64> {
        let first_row = self.find_first_pollable_row(self.round);
        let &(round, row_count) = self.row_checkpoints.iter().find(|&&(_, row_count)| row_count > first_row)?;
        let is_old = self.get_retention_round(self.round) - round > self.get_parameters().get_min_retention_rounds();
        (self.is_upgraded() && self.is_over_budget() && is_old).then_some(row_count)
    }
}
