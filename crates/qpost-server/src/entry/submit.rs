//! Step 1, submit: a committee member saves its share of a client's cell.

use std::sync::Arc;

use qpost_protocol::epoch::Epoch;
use qpost_protocol::parameters::MAX_PENDING_SUBMISSIONS;
use qpost_protocol::submission::{Grade, GradedShare};
use qpost_protocol::wire::Refusal;
use qpost_protocol::{Round, ServerId, SubmissionId};
use serde::{Deserialize, Serialize};

use super::Entry;
use super::store::SavedShare;
use crate::Phase;
use crate::ledger::{EPOCH_OVERLAP_ROUNDS, LedgerState, MAX_LEDGER_LAG_ROUNDS};

/// What a client states with a share or an upload.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SubmissionHeader {
    pub id: SubmissionId,
    pub epoch: u64,
    /// Which of the client's entry committees this is.
    pub choice: u8,
}

/// Returns the epoch `number` if clients may use it in `round`. A further epoch does not shorten the overlap, since
/// the fetches that gateways have accepted are opened only in the next round.
pub fn find_accepting_epoch(state: &LedgerState, number: u64, round: Round) -> Result<&Arc<Epoch>, Refusal> {
    let overlapping = state.epochs.earlier.iter().filter(|open| round <= open.end_round + EPOCH_OVERLAP_ROUNDS);
    let mut epochs = overlapping.map(|open| &open.epoch).chain([&state.epoch]);
    let is_current = |epoch: &Epoch| !epoch.is_v3 && epoch.ancestry.lineage == state.get_lineage();
    epochs.rfind(|epoch| epoch.number == number && is_current(epoch)).ok_or(Refusal::WrongEpoch)
}

/// Returns the epoch and the committee of `header`, if this server is a member and accepts its round.
pub fn check_header(entry: &Entry, header: SubmissionHeader) -> Result<(Arc<Epoch>, Vec<ServerId>), Refusal> {
    let (view, id) = (entry.context.get_view(), header.id);
    // Without a current certificate this server joins no attempt, and its ledger may be a fork.
    if !entry.context.ledger.is_caught_up()
        || entry.presence.is_leaving()
        || !view.state.has_current_certificate(entry.context.get_round())
    {
        return Err(Refusal::Unavailable);
    }
    if id.round.abs_diff(entry.context.get_round()) > 1 {
        return Err(Refusal::WrongRound);
    }
    let epoch = find_accepting_epoch(&view.state, header.epoch, id.round)?;
    let committee = view.get_committees(epoch).get_committee(id.client, header.choice);
    if !committee.contains(&entry.context.id) || view.state.directory.find_client(id.client).is_none() {
        return Err(Refusal::Malformed);
    }
    Ok((epoch.clone(), committee))
}

fn check_submission(entry: &Entry, header: SubmissionHeader, saved: &SavedShare) -> Result<(), Refusal> {
    let ((epoch, _), state, id) = (check_header(entry, header)?, &entry.context.get_view().state, header.id);
    if !saved.share.has_valid_length(&epoch, id) {
        return Err(Refusal::Malformed);
    }
    if let Some(earlier) = entry.store.find_share(id) {
        let grade = earlier.share.get_grade().min(saved.share.get_grade());
        let is_same = earlier.epoch == saved.epoch && earlier.share.get_prefix(grade) == saved.share.get_prefix(grade);
        return is_same.then_some(()).ok_or(Refusal::OverQuota);
    }
    if id.round.saturating_sub(state.round) > MAX_LEDGER_LAG_ROUNDS {
        return Err(Refusal::Unavailable);
    }
    if !state.is_submission_pending(saved.epoch, id) {
        return Err(Refusal::WrongRound);
    }
    // Nobody could deliver it. The ledger learns of a lost key only later, so each member also checks its own.
    if !state.has_input_keys(&epoch) || entry.epoch_keys.find_epoch_key(&epoch).is_none() {
        return Err(Refusal::Unavailable);
    }
    check_capacity(entry, id)
}

/// Refuses a new submission while the storage or its client's backlog is full. That needs no share, so it precedes the relay.
pub fn check_capacity(entry: &Entry, id: SubmissionId) -> Result<(), Refusal> {
    if entry.store.find_share(id).is_some() {
        return Ok(());
    }
    let state = &entry.context.get_view().state;
    if state.is_storage_full() {
        return Err(Refusal::StorageFull);
    }
    // A share that a commit passed over was never saved by enough members, and must not block its client.
    let first_unsealed_round = state.get_last_sealed_round().map_or(0, |round| round + 1);
    // Nor must one that this server accepted while its clock was ahead.
    let future_count = entry.store.count_shares(id.client, entry.context.get_latest_plausible_round() + 1);
    if entry.store.count_shares(id.client, first_unsealed_round) >= future_count + MAX_PENDING_SUBMISSIONS {
        return Err(Refusal::Backlog);
    }
    Ok(())
}

/// Saves a share that its client has authenticated, and returns its grade. `Ok` is the acknowledgement, and follows the fsync.
pub async fn save_submission(entry: &Entry, header: SubmissionHeader, share: GradedShare) -> Result<Grade, Refusal> {
    let (id, grade, saved) = (header.id, share.get_grade(), SavedShare { epoch: header.epoch, share });
    check_submission(entry, header, &saved)?;
    if !entry.store.save_share(id, saved).await {
        return Err(Refusal::Unavailable);
    }
    if entry.last_submit_round.lock().replace(id.round) != Some(id.round) {
        entry.context.report_phase(id.round, Phase::Submit);
    }
    Ok(grade)
}
