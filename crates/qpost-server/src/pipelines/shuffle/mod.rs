//! Attempts to shuffle and deliver a round's cells, until the ledger commits one.

mod cells;
mod destination;
mod manifest;
mod released;

use std::convert::Infallible;
use std::sync::Arc;

use tokio::time::{sleep, timeout};

use self::destination::AttemptResult;
use super::ResultStore;
use super::prepare::Preparations;
use super::publish::{Publisher, wait_for_rows};
use crate::attempt::{
    Attempt, AttemptDriver, AttemptError, AttemptId, wait_for_accusations, wait_for_due_attempt, wait_if_excluded,
};
use crate::context::Context;
use crate::entry::{Entry, forward_pieces, report_undeliverable, restrict_epoch_keys};
use crate::ledger::{LedgerState, LedgerView};
use crate::{Phase, ServerError};

/// The state of the shuffle pipeline.
pub struct Rounds {
    pub context: Arc<Context>,
    pub entry: Arc<Entry>,
    pub results: Arc<ResultStore>,
    pub preparations: Arc<Preparations>,
    pub publisher: Arc<Publisher>,
    pub driver: AttemptDriver,
}

/// Returns the first attempt of the ledger's current stage.
fn get_first_attempt(state: &LedgerState) -> AttemptId {
    let round = match &state.sealed {
        Some(sealed) => sealed.seal.round,
        None => state.get_last_sealed_round().map_or(0, |round| round + 1),
    };
    AttemptId::from_round(state.stage, round)
}

/// Waits until the ledger has left `stage`.
async fn wait_for_next_stage(rounds: &Rounds, stage: u64) {
    rounds.context.ledger.wait_for_state(|state| state.stage != stage).await;
}

/// Fsyncs and announces this server's shares of an action. Its commit erases the bodies of the previous one, so the
/// announcement also attests that this server has their rows.
async fn announce_result(
    rounds: &Rounds,
    attempt: &Attempt<'_>,
    (action, shares): AttemptResult,
) -> Result<(), ServerError> {
    rounds.context.ledger.add_own_action(action.clone());
    let Some(shares) = shares else { return Ok(()) };
    rounds.context.report_phase(attempt.id.round, Phase::Seal);
    rounds.results.save_shares(&action, shares).await?;
    rounds.publisher.wake_row_sender();
    if timeout(rounds.context.timeouts.step, wait_for_rows(&rounds.publisher, attempt.state)).await.is_ok() {
        rounds.context.report_phase(attempt.id.round, Phase::Commit);
        rounds.context.announce_action(action);
    }
    Ok(())
}

/// Takes part in one attempt. `Ok` means that the ledger has moved to the next stage.
async fn run_attempt(rounds: &Rounds, view: &LedgerView, id: AttemptId) -> Result<(), AttemptError> {
    let state = &view.state;
    let attempt = &Attempt::new(&rounds.driver, state, id, state.get_round_quorum());
    let work = attempt.run_work(async move {
        let result = match &state.sealed {
            Some(sealed) => released::run_completion(rounds, attempt, sealed).await?,
            None => cells::run_shuffle(rounds, attempt, view).await?,
        };
        announce_result(rounds, attempt, result).await?;
        let wait_for_ledger = async {
            sleep(rounds.context.timeouts.overdue + rounds.context.timeouts.message).await;
            // With enough holders only consensus is left, and a new attempt would not help it.
            if rounds.context.ledger.has_ready_action() {
                std::future::pending::<()>().await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_next_stage(rounds, id.stage) => Ok(()),
            () = wait_for_ledger => Err(AttemptError::Timeout("enough holders")),
        }
    });
    // A server that is slightly behind the quorum still gets its shares.
    let wait_until_obsolete = async {
        wait_for_next_stage(rounds, id.stage).await;
        sleep(rounds.context.timeouts.message).await;
    };
    tokio::select! {
        biased;
        result = work => result,
        () = wait_until_obsolete => Ok(()),
    }
}

/// Takes part in attempts until the ledger leaves `stage`.
async fn run_stage(rounds: &Rounds, first_attempt: AttemptId) -> Result<(), ServerError> {
    let (mut earliest, mut forwarded_round) = (first_attempt, None);
    loop {
        let start = async {
            rounds.context.sleep_until_round_time(earliest.round, 1.0).await;
            let view = rounds.context.get_view();
            if earliest.index == 0 && view.state.sealed.is_none() {
                // Finishing a preparation takes less time than starting again.
                let preparation = rounds.preparations.pool.wait_if_empty(&view.state);
                _ = timeout(2 * rounds.context.timeouts.step, preparation).await;
            }
        };
        let id = tokio::select! {
            biased;
            () = wait_for_next_stage(rounds, earliest.stage) => return Ok(()),
            id = wait_for_due_attempt(&rounds.driver, earliest, start) => id,
        };
        let view = rounds.context.get_view();
        if view.state.stage != id.stage || !view.state.has_current_certificate(rounds.context.get_round()) {
            return Ok(());
        }
        let is_sealed = view.state.sealed.is_some();
        if !is_sealed && forwarded_round.replace(id.round) != Some(id.round) {
            rounds.context.report_phase(id.round, Phase::Forward);
            forward_pieces(&rounds.entry, &view, id.round);
        }
        if wait_if_excluded(&rounds.driver, id.round).await {
            continue;
        }
        let result = run_attempt(rounds, &view, id).await;
        if !is_sealed {
            report_undeliverable(&rounds.entry, &view, id.round);
            restrict_epoch_keys(&rounds.entry, &view, id.round).await?;
        }
        match result {
            Ok(()) => return Ok(()),
            Err(AttemptError::Local(error)) => return Err(error),
            Err(error) => {
                rounds.context.report_abort(id.round, Phase::Shuffle, &error);
                rounds.context.progress.lock().waiting_reason = Some(error.to_string());
            }
        }
        wait_for_accusations(&rounds.driver).await;
        earliest = id.get_successor();
    }
}

/// Runs rounds for as long as this server's disk works.
pub async fn run_rounds(rounds: &Rounds) -> Result<Infallible, ServerError> {
    loop {
        let first_attempt = get_first_attempt(&rounds.context.wait_for_membership().await.state);
        run_stage(rounds, first_attempt).await?;
    }
}
