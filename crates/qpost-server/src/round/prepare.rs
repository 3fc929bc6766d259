//! An attempt before the deadline, which computes the randomness of the next shuffle while the links are idle.

use std::collections::BTreeMap;
use std::convert::Infallible;

use qpost_mpc::{Preparation, PreparationId, add_slot_margin, prepare_shuffle};
use qpost_protocol::parameters::get_dealer_quorum;
use qpost_protocol::schedule::{LATEST_PREPARATION_ENTRY_TIME, LATEST_PREPARATION_START_TIME, PREPARATION_START_TIME};
use qpost_protocol::{ClientSet, Round, ServerId, ServerSet};

use super::Rounds;
use super::destination::start_session;
use super::get_first_attempt;
use crate::ServerError;
use crate::attempt::{Attempt, AttemptError, AttemptId, wait_for_due_attempt};
use crate::ledger::LedgerState;

/// Returns a number of submissions that the next shuffle is unlikely to exceed.
fn predict_submission_count(state: &LedgerState) -> usize {
    let client_count = state.directory.get_admissions().len();
    let last_count = state.committed.as_ref().map_or(client_count, |committed| {
        let rejected = state.rejected.iter().filter(|id| id.round == committed.round);
        ClientSet::from_iter(committed.delivered.iter().chain(rejected).map(|id| id.client)).len()
    });
    add_slot_margin(last_count).min(client_count)
}

async fn compute_preparation(attempt: &Attempt<'_>) -> Result<Option<Preparation>, AttemptError> {
    let (mut session, lanes) = start_session(attempt, &attempt.agree_on_manifest(&(), |_| Ok(())).await?);
    Ok(prepare_shuffle(&mut session, lanes, predict_submission_count(attempt.state)).await?)
}

/// Waits until the preparation of `round` is due. It follows the previous round's commit unless that is late, since an
/// unprepared shuffle would make the next commit late as well.
async fn wait_for_preparation_start(rounds: &Rounds, round: Round) {
    rounds.context.sleep_until_round_time(round, PREPARATION_START_TIME).await;
    let is_idle = |state: &LedgerState| state.sealed.is_none() && get_first_attempt(state).round >= round;
    tokio::select! {
        biased;
        _ = rounds.context.ledger.wait_for_state(is_idle) => {}
        () = rounds.context.sleep_until_round_time(round, LATEST_PREPARATION_START_TIME) => {}
    }
}

/// Prepares the shuffle of `id.round`, in one attempt. After a failure, that shuffle computes its own randomness.
async fn run_preparation(rounds: &Rounds, id: AttemptId) -> Option<Preparation> {
    let (view, round) = (rounds.context.get_view(), id.round);
    if view.state.exclusions.get_excluded().contains(rounds.context.id) {
        return None;
    }
    let attempt = Attempt::new(&rounds.preparation_driver, &view.state, id, view.state.get_round_quorum());
    let result = tokio::select! {
        biased;
        () = rounds.preparation.wait_for_shuffle(round) => Err(AttemptError::Superseded),
        result = attempt.run_work(compute_preparation(&attempt)) => result,
    };
    let preparation = result.inspect_err(|error| tracing::warn!(round, %error, "preparation aborted")).ok()?;
    tracing::debug!(round, millis_after_deadline = rounds.context.get_millis_after_deadline(round), "shuffle prepared");
    preparation
}

/// Prepares each round's shuffle, whatever the ledger's stage is.
pub async fn run_preparations(rounds: &Rounds) -> Result<Infallible, ServerError> {
    let mut earliest_round = 0;
    loop {
        rounds.context.wait_for_membership().await;
        let earliest = AttemptId::from_round(0, rounds.context.get_round().max(earliest_round));
        let start = wait_for_preparation_start(rounds, earliest.round);
        let round = wait_for_due_attempt(&rounds.preparation_driver, earliest, start).await.round;
        earliest_round = round + 1;
        let latest_entry = rounds.context.parameters.get_round_time(round, LATEST_PREPARATION_ENTRY_TIME);
        if rounds.context.environment.clock.get_unix_millis() <= latest_entry {
            rounds.preparation.set_running(round);
            rounds.preparation.store_result(run_preparation(rounds, AttemptId::from_round(0, round)).await);
        }
    }
}

/// Returns the preparation with room for `submission_count` cells that most of `holders` hold, and those holders.
///
/// They must be a quorum without `threshold` of them, which could otherwise fail every attempt by claiming it.
pub fn select_preparation(
    state: &LedgerState,
    holders: impl Iterator<Item = (ServerId, PreparationId)>,
    submission_count: usize,
) -> Option<(PreparationId, ServerSet)> {
    let mut candidates: BTreeMap<PreparationId, ServerSet> = BTreeMap::new();
    holders.for_each(|(holder, id)| _ = candidates.entry(id).or_default().insert(holder));
    candidates.into_iter().max_by_key(|(_, holders)| holders.len()).filter(|(id, holders)| {
        id.is_usable(submission_count, state.get_parameters().client_capacity, state.threshold)
            && holders.len() >= get_dealer_quorum(state.threshold, id.get_degree()) + state.threshold
    })
}
