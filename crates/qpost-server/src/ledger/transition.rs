//! The state transition of one block.

use qpost_protocol::Round;
use qpost_protocol::wire::Refusal;

use super::block::{Block, MAX_BLOCK_TRANSACTIONS, RoundResult};
use super::state::{LedgerState, Rules};

/// A validator applies a proposed result before it checks its holders. This bound keeps sums of rounds from overflowing.
const MAX_RESULT_ROUND: Round = 1 << 48;

/// The reason that a block cannot follow a state. It is the proposer's fault.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidBlock {
    #[error("the block's round precedes the previous block's")]
    RoundDecreased,
    #[error("the block has more than {MAX_BLOCK_TRANSACTIONS} transactions")]
    TooManyTransactions,
    #[error("the action does not belong to the ledger's stage")]
    WrongStage,
    #[error("the result names a round above {MAX_RESULT_ROUND}")]
    RoundTooLarge,
    #[error("a transaction is invalid: {0}")]
    Transaction(#[from] Refusal),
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
    pub fn apply_block(&self, block: &Block) -> Result<Self, InvalidBlock> {
        if block.transactions.len() > MAX_BLOCK_TRANSACTIONS {
            return Err(InvalidBlock::TooManyTransactions);
        }
        let mut state = self.start_block(block)?;
        for transaction in &block.transactions {
            state.check_transaction(transaction, block.round)?;
            state.authenticate_transaction(transaction)?;
            state.apply_transaction(transaction);
        }
        state.start_probe_if_due();
        state.renew_epoch();
        state.issue_statement();
        Ok(state)
    }

    /// Returns the state to which the transactions of `block` apply.
    pub(super) fn start_block(&self, block: &Block) -> Result<Self, InvalidBlock> {
        if block.round < self.round {
            return Err(InvalidBlock::RoundDecreased);
        }
        let mut state = Self { height: self.height + 1, round: block.round, ..self.clone() };
        state.exclusions.remove_expired(block.round);
        state.restarts.rejected_end_round = state.restarts.rejected_end_round.min(block.round.saturating_add(1));
        state.set_first_poll_rounds();
        if let Some(action) = &block.action {
            if action.stage != state.stage {
                return Err(InvalidBlock::WrongStage);
            }
            if find_last_round(&action.result) > MAX_RESULT_ROUND {
                return Err(InvalidBlock::RoundTooLarge);
            }
            if action.partition_turn.is_some() {
                // The first attempt after an upgrade can end before the block that activates the rules.
                state.rules = state.rules.max(Rules::V6);
            }
            state.apply_commit(action);
            state.submissions.backlog_cursor = self.plan_submission_window(state.get_committed_round()).1;
            state.stage += 1;
        }
        Ok(state)
    }
}
