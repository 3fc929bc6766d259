//! The state transition of one block.

use crate::protocol::{Digest, Round, SubmissionSet};

use super::block::{Action, ActionKind, Block, Commit, MAX_BLOCK_TRANSACTIONS, RoundResult, Seal};
use super::state::{CommittedRound, LedgerState, SealedRound};

/// A validator applies a proposed result before it checks its holders. This bound keeps sums of rounds from overflowing.
const MAX_RESULT_ROUND: Round = 1 << 48;

/// The reason that a block cannot follow a state. It is the proposer's fault.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum InvalidBlock {
    RoundDecreased,
    TooManyTransactions,
    WrongStage,
    RoundTooLarge,
    Transaction,
}

fn find_last_round(result: &RoundResult) -> Round {
    result
        .accepted
        .iter_rounds()
        .chain(result.rejected.iter_rounds())
        .map(|(round, _)| round)
        .fold(result.round, Round::max)
}

impl LedgerState {
    /// Returns the state after `block`. Whether enough servers hold the shares of the block's action
    /// is not on the ledger: each validator checks it before it votes.
    pub(crate) fn apply_block(&self, block: &Block) -> Result<Self, InvalidBlock> {
        if block.transactions.len() > MAX_BLOCK_TRANSACTIONS {
            return Err(InvalidBlock::TooManyTransactions);
        }
        let mut state = self.start_block(block)?;
        for transaction in &block.transactions {
            state.check_transaction(transaction, block.round).or(Err(InvalidBlock::Transaction))?;
            state.authenticate_transaction(transaction).or(Err(InvalidBlock::Transaction))?;
            state.apply_transaction(transaction);
        }
        if state.is_upgraded() {
            state.exclusions.release_pairs();
        } else {
            state.exclusions.record_stall(block.round, state.get_committed_round());
            state.exclusions.match_disputes(&state.get_member_set(), state.get_round_quorum());
        }
        state.start_probe_if_due();
        state.renew_epoch();
        state.issue_statement();
        Ok(state)
    }

    /// Returns the state to which the transactions of `block` apply.
    pub(crate) fn start_block(&self, block: &Block) -> Result<Self, InvalidBlock> {
        if block.round < self.round {
            return Err(InvalidBlock::RoundDecreased);
        }
        let mut state = Self { height: self.height + 1, round: block.round, ..self.clone() };
        state.exclusions.remove_expired(block.round);
        if let Some(action) = &block.action {
            match (&action.kind, state.sealed.take()) {
                _ if action.stage != state.stage => return Err(InvalidBlock::WrongStage),
                (kind, _) if kind.find_result().is_some_and(|result| find_last_round(result) > MAX_RESULT_ROUND) => {
                    return Err(InvalidBlock::RoundTooLarge);
                }
                (ActionKind::Seal(seal), None) => state.apply_seal(action, seal),
                (ActionKind::Commit(commit), Some(sealed)) => {
                    state.apply_commit(action, commit, sealed.seal.round, sealed.seal.accepted, sealed.attempt_count);
                }
                (ActionKind::Round(result), None) if state.is_upgraded() => {
                    state.record_shuffle(result.round, result.coin, &result.rejected);
                    state.apply_result(action, result);
                }
                (ActionKind::Round(result), Some(_)) if state.is_upgraded() => state.apply_result(action, result),
                (ActionKind::IdentifiedRound(result, cell_ids), sealed) if state.is_activated() => {
                    if sealed.is_none() {
                        state.record_shuffle(result.round, result.coin, &result.rejected);
                    }
                    state.apply_result(action, result);
                    state.record_cell_ids(result.accepted.iter().zip(cell_ids.iter().copied()));
                }
                _ => return Err(InvalidBlock::WrongStage),
            }
            if self.is_activated() {
                state.activation.backlog_cursor = self.plan_submission_window(state.get_committed_round()).1;
            }
            state.stage += 1;
        }
        Ok(state)
    }

    fn record_shuffle(&mut self, round: Round, coin: Digest, rejected: &SubmissionSet) {
        self.coin = coin;
        self.rejected = self.rejected.union(rejected);
        self.record_seal(round);
    }

    fn apply_result(&mut self, action: &Action, result: &RoundResult) {
        let commit =
            Commit { added_row_count: result.body_layout.get_row_count(), mailbox_layout: result.mailbox_layout };
        self.apply_commit(action, &commit, result.round, result.accepted.clone(), 1);
        self.extension.body_layout = Some(result.body_layout);
        self.extension.first_retained_row = self.find_first_pollable_row(result.round + 1);
        self.extension.preparation_serial = self.extension.preparation_serial.max(result.preparation_serial);
        if action.attempt_count > 2 {
            self.extension.repeated_failure_round = Some(result.round);
        }
        self.extension.row_senders = result.row_senders.clone();
    }

    fn apply_seal(&mut self, action: &Action, seal: &Seal) {
        self.record_shuffle(seal.round, seal.coin, &seal.rejected);
        let (digest, attempt_count) = (action.compute_digest(), action.attempt_count);
        self.sealed = Some(SealedRound { stage: action.stage, digest, attempt_count, seal: seal.clone() });
    }

    fn apply_commit(
        &mut self,
        action: &Action,
        commit: &Commit,
        round: Round,
        delivered: SubmissionSet,
        seal_attempt_count: u32,
    ) {
        self.delivered = self.delivered.union(&delivered);
        if self.is_upgraded() {
            let client_capacity = self.get_parameters().client_capacity;
            self.extension.committed_rounds.insert_submissions(&delivered, client_capacity);
        }
        self.rows.end = self.rows.end.saturating_add(commit.added_row_count);
        self.expire_rows();
        self.close_epochs();
        // An excluded member is not silent: it stays in the membership, and in its disputes.
        self.record_participation(&action.participants.union(&self.exclusions.get_excluded()));
        self.committed_threshold = self.threshold;
        if self.is_activated() {
            self.activation.committed_revoked_count = self.client_revocations.len() as u32;
            self.activation.probe_rounds = [None; 2];
            self.record_client_outage();
            self.prune_departed_servers();
        }
        self.advance_reencoding();
        self.adapt_codes();
        self.committed = Some(CommittedRound {
            stage: action.stage,
            digest: action.compute_digest(),
            round,
            attempt_count: seal_attempt_count.saturating_add(action.attempt_count).saturating_sub(1),
            participants: action.participants.clone(),
            delivered,
            mailbox_layout: commit.mailbox_layout,
        });
    }
}
