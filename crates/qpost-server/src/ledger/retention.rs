//! When dropbox rows expire: after the retention period, or earlier if the dropbox exceeds its storage budget.
//!
//! Ages and checkpoints are in *retention rounds*, which advance only while rounds commit. Servers cannot tell an outage
//! from clocks that are all ahead, and nobody can read in either.

use std::collections::VecDeque;

use qpost_protocol::Round;
use qpost_protocol::code::Code;
use qpost_protocol::parameters::Parameters;
use serde::{Deserialize, Serialize};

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

/// The ages of the stored rows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Retention {
    /// Pairs of a retention round and the row count at that time.
    pub row_checkpoints: VecDeque<(Round, u64)>,
    /// Pairs of a recent retention round, and the row before which the storage budget then ended retention.
    pub budget_expiries: VecDeque<(Round, u64)>,
    /// The round of the block with the latest commit.
    pub expiry_round: Round,
    /// The rounds of stalls and of jumps of the clocks up to `expiry_round`, which do not count toward retention.
    pub skipped_round_count: u64,
}

impl LedgerState {
    fn get_max_gap_rounds(&self) -> u64 {
        (MAX_COMMIT_GAP_MILLIS / self.get_parameters().round_millis).max(MIN_COMMIT_GAP_ROUNDS)
    }

    /// Returns the retention round of `round`, if no commit precedes it but those on the ledger.
    pub(super) fn get_retention_round(&self, round: Round) -> Round {
        let last_counted_round = self.retention.expiry_round.saturating_add(self.get_max_gap_rounds());
        round.min(last_counted_round).saturating_sub(self.retention.skipped_round_count)
    }

    /// Returns the oldest row that is within retention in `round`, which may be later than the latest block's.
    pub fn find_first_pollable_row(&self, round: Round) -> u64 {
        let round = self.get_retention_round(round);
        let retention_rounds = self.get_parameters().retention_rounds;
        let is_expired = |&&(checkpoint_round, _): &&_| round.saturating_sub(checkpoint_round) > retention_rounds;
        (self.retention.row_checkpoints.iter().take_while(is_expired).chain(&self.retention.budget_expiries))
            .map(|&(_, row_count)| row_count)
            .fold(self.rows.start, u64::max)
    }

    /// Returns the oldest row that a server must keep if it has not followed the ledger for `elapsed_rounds`.
    pub fn find_first_required_row(&self, elapsed_rounds: u64) -> u64 {
        self.find_first_pollable_row(self.round.saturating_add(elapsed_rounds))
    }

    fn count_pollable_rows(&self) -> u64 {
        self.rows.end.saturating_sub(self.find_first_pollable_row(self.round))
    }

    /// Returns the size of one server's shares of the rows within retention. It counts only the target code.
    pub fn get_dropbox_bytes(&self) -> u64 {
        self.count_pollable_rows().saturating_mul(Code::from_lanes(self.codes.target_lanes).get_row_bytes())
    }

    fn is_over_budget(&self) -> bool {
        self.count_budget_bytes(self.find_first_pollable_row(self.round)) >= self.get_parameters().storage_budget_bytes
    }

    fn get_checkpoint_interval(&self) -> u64 {
        let interval = self.get_parameters().retention_rounds.div_ceil(RETENTION_CHECKPOINTS);
        let max_interval = self.get_parameters().get_min_retention_rounds().div_ceil(MIN_RETENTION_CHECKPOINTS);
        interval.min(max_interval)
    }

    /// Returns whether submissions are refused. Even an empty round adds a row, so a refusal cannot shrink the dropbox
    /// below one row per retained round. It ends there whatever the budget, which a lower k may have made too small.
    pub fn is_storage_full(&self) -> bool {
        let slack_rounds = self.get_checkpoint_interval() + EXPIRY_DELAY_ROUNDS;
        let min_row_count = self.get_parameters().get_min_retention_rounds().saturating_add(slack_rounds);
        self.epochs.is_snapshot_full || (self.is_over_budget() && self.count_pollable_rows() > min_row_count)
    }

    /// Returns the rounds of rows that the storage budget holds, at the mean rate of the stored ones.
    fn estimate_budget_rounds(&self) -> u64 {
        let round = self.get_retention_round(self.round);
        let (first_round, first_row) =
            self.retention.row_checkpoints.front().copied().unwrap_or((round, self.rows.end));
        let row_bytes = self.get_budget_code().get_row_bytes();
        let added_bytes = u128::from(self.rows.end - first_row) * u128::from(row_bytes);
        let budget = u128::from(self.get_parameters().storage_budget_bytes) * u128::from((round - first_round).max(1));
        budget.checked_div(added_bytes).and_then(|round_count| round_count.try_into().ok()).unwrap_or(u64::MAX)
    }

    /// Returns the rounds for which a new row is kept if rows keep arriving at their mean rate.
    pub fn estimate_retention_rounds(&self) -> u64 {
        let parameters = self.get_parameters();
        self.estimate_budget_rounds().clamp(parameters.get_min_retention_rounds(), parameters.retention_rounds)
    }

    /// Returns the percentage of the budget that the minimum retention needs. It is 100 while submissions are refused.
    pub fn estimate_required_budget_percent(&self) -> u64 {
        let percent = 100 * self.get_parameters().get_min_retention_rounds() / self.estimate_budget_rounds().max(1);
        if self.is_storage_full() { 100 } else { percent.min(99) }
    }

    /// Keeps the rows that have left retention from returning to it under the `new` parameters. Servers with full disks
    /// delete them without a commit.
    pub(super) fn record_expired_rows(&mut self, new: &Parameters) {
        if new.retention_rounds > self.get_parameters().retention_rounds {
            let expiry = (self.get_retention_round(self.round), self.find_first_pollable_row(self.round));
            self.retention.budget_expiries.push_back(expiry);
        }
    }

    pub(super) fn expire_rows(&mut self) {
        let now = self.get_retention_round(self.round);
        (self.retention.expiry_round, self.retention.skipped_round_count) = (self.round, self.round - now);
        if self.retention.row_checkpoints.back().is_none_or(|&(round, _)| now - round >= self.get_checkpoint_interval())
        {
            self.retention.row_checkpoints.push_back((now, self.rows.end));
        }
        while let Some(row_count) = self.find_budget_expiry() {
            self.retention.budget_expiries.push_back((now, row_count));
        }
        let storage_rounds = self.get_parameters().retention_rounds.saturating_add(EXPIRY_DELAY_ROUNDS);
        for (checkpoints, max_age) in [
            (&mut self.retention.row_checkpoints, storage_rounds),
            (&mut self.retention.budget_expiries, EXPIRY_DELAY_ROUNDS),
        ] {
            while let Some((_, row_count)) = checkpoints.pop_front_if(|(round, _)| now - *round > max_age) {
                self.rows.start = self.rows.start.max(row_count);
            }
        }
        self.retention.row_checkpoints.retain(|&(_, row_count)| row_count >= self.rows.start);
    }

    /// Returns the row count of the next checkpoint, if the budget requires its expiry and its age allows it.
    fn find_budget_expiry(&self) -> Option<u64> {
        let first_row = self.find_first_pollable_row(self.round);
        let &(round, row_count) =
            self.retention.row_checkpoints.iter().find(|&&(_, row_count)| row_count > first_row)?;
        let is_old = self.get_retention_round(self.round) - round > self.get_parameters().get_min_retention_rounds();
        (self.is_over_budget() && is_old).then_some(row_count)
    }
}
