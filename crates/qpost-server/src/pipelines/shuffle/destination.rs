//! The mailboxes and the rows to which an attempt delivers, and the action that records its result.

use qpost_consensus::MAX_BLOCK_BYTES;
use qpost_field::Fp;
use qpost_mpc::{Destination, MailboxShares, PreviousMailboxes, RoundOutput, RoundShares};
use qpost_protocol::codec::{encode, hash_value};
use qpost_protocol::parameters::get_dealer_quorum;
use qpost_protocol::{Round, ServerSet, SubmissionSet};

use crate::attempt::{Attempt, AttemptError, Manifest};
use crate::ledger::{Action, LedgerState, PartitionTurn, RoundResult};
use crate::pipelines::lanes::has_recent_failures;

/// Leaves an eighth of a block to transactions.
const MAX_ACTION_BYTES: usize = MAX_BLOCK_BYTES - MAX_BLOCK_BYTES / 8;

/// What a finished attempt leaves on this server.
pub struct AttemptResult {
    pub action: Action,
    /// `None` if it was too late to receive them.
    pub shares: Option<RoundShares>,
    /// Those of the partition that the action changes, if it holds them.
    pub partition_shares: Option<MailboxShares>,
}

/// Fails unless `holders` can reshare `shares`, which have `degree`.
pub fn check_holders(
    state: &LedgerState,
    shares: &'static str,
    holders: &ServerSet,
    degree: usize,
) -> Result<(), AttemptError> {
    let (holder_count, quorum) = (holders.len(), get_dealer_quorum(state.threshold, degree));
    if holder_count < quorum { Err(AttemptError::TooFewHolders { shares, holder_count, quorum }) } else { Ok(()) }
}

/// Returns the destination of `attempt`. `holders` hold the mailboxes, and this server has `shares`.
pub fn build_destination(
    attempt: &Attempt<'_>,
    holders: ServerSet,
    shares: Option<MailboxShares>,
) -> Result<Destination, AttemptError> {
    let state = attempt.state;
    let layout = state.committed.as_ref().map(|committed| committed.mailbox_layout.get_total_layout());
    layout.iter().try_for_each(|layout| check_holders(state, "mailboxes", &holders, layout.degree))?;
    let mailboxes = layout.map(|layout| PreviousMailboxes { layout, holders, shares });
    Ok(Destination { mailboxes, ..build_empty_destination(attempt) })
}

/// Returns the destination of `attempt` without the previous mailboxes.
pub fn build_empty_destination(attempt: &Attempt<'_>) -> Destination {
    let state = attempt.get_agreed_state();
    let client_capacity = state.get_parameters().client_capacity;
    Destination {
        mailboxes: None,
        keeps_mailboxes: false,
        client_capacity,
        partition: None,
        first_row: state.rows.end,
        first_line: state.lines.get_lines().end,
        spare_holder_count: if attempt.id.index > 0 || has_recent_failures(attempt) { state.threshold } else { 0 },
    }
}

/// `cell_ids` is parallel to `accepted`, or empty. `has_few_holders` is that of the [`PartitionTurn`].
pub fn build_result<Inputs>(
    attempt: &Attempt<'_>,
    manifest: &Manifest<Inputs>,
    (round, accepted, rejected): (Round, SubmissionSet, SubmissionSet),
    mut cell_ids: Vec<Fp>,
    preparation_serial: u64,
    (output, has_few_holders): (RoundOutput, bool),
) -> Result<AttemptResult, AttemptError> {
    let RoundOutput { body_layout, mailbox_layout, holders, non_holders, row_senders, transcript, .. } = output;
    // An attempt that defers rounds follows a failed or a late one, so the ledger must not count it as a healthy first attempt.
    let min_attempt_count = if attempt.state.sealed.is_none() && round < attempt.id.round { 2 } else { 1 };
    let attempt_count = (u32::from(attempt.id.index) + 1).max(min_attempt_count);
    let coin = hash_value("round coin", &transcript);
    let result = RoundResult {
        round,
        accepted,
        rejected,
        coin,
        preparation_serial,
        body_layout,
        row_senders,
        mailbox_layout,
        non_holders,
    };
    // The senders of the omitted identifiers resend their mail. That needs over 30,000 cells in one commit.
    cell_ids.truncate(MAX_ACTION_BYTES.saturating_sub(encode(&result).len()) / size_of::<Fp>());
    let lanes = body_layout.lanes.max(mailbox_layout.lanes);
    let action = Action {
        stage: attempt.id.stage,
        participants: manifest.participants.clone(),
        lanes,
        transcript,
        attempt_count,
        has_spare_servers: attempt.find_wide_lanes(manifest).is_some(),
        result,
        cell_ids,
        partition_turn: output.partition_update.map(|update| PartitionTurn { update, has_few_holders }),
    };
    match attempt.get_agreed_state().find_commit_quorum(&action).filter(|&quorum| holders.len() < quorum) {
        Some(quorum) => Err(AttemptError::TooFewHolders { shares: "results", holder_count: holders.len(), quorum }),
        None => Ok(AttemptResult { action, shares: output.shares, partition_shares: output.partition_shares }),
    }
}
