//! Attempts to shuffle and deliver a round's cells, until the ledger commits one.

mod cells;
mod destination;
mod mailboxes;
mod manifest;
mod partition;
mod recovery;
mod released;
mod workload;

use std::sync::Arc;

use qpost_protocol::Round;
use qpost_protocol::schedule::LATEST_PREPARATION_ENTRY_TIME;
use tokio::time::{sleep, timeout};

use self::destination::AttemptResult;
use super::ResultStore;
use super::prepare::Preparations;
use super::publish::{Publisher, wait_for_rows};
use crate::attempt::{Attempt, AttemptDriver, AttemptError, AttemptId, AttemptOutcome, AttemptPipeline};
use crate::context::Context;
use crate::entry::{Entry, forward_pieces, reconstruct_omitted_submissions, report_undeliverable, restrict_epoch_keys};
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

/// Extrapolates the submissions of `round` from those that this server has saved, less a tenth for uneven committees.
fn estimate_submission_count(entry: &Entry, state: &LedgerState, round: Round) -> usize {
    let saved_count = entry.store.list_shares().iter().filter(|(id, _)| id.round == round).count();
    saved_count * state.epoch.holders.len() / state.epoch.get_committee_sizes().member_count * 9 / 10
}

/// Fsyncs and announces this server's shares of an action. Its commit erases the bodies of the previous one, so the
/// announcement also attests that this server has their rows.
async fn announce_result(
    rounds: &Rounds,
    attempt: &Attempt<'_>,
    AttemptResult { action, shares, partition_shares }: AttemptResult,
) -> Result<(), ServerError> {
    rounds.context.ledger.add_own_action(action.clone());
    let Some(shares) = shares else { return Ok(()) };
    rounds.context.report_phase(attempt.id.round, Phase::Seal);
    rounds.results.save_shares(&action, shares).await?;
    rounds.publisher.wake_row_sender();
    let announcement = async {
        let step_timeout = attempt.extend_timeout(attempt.timeouts.step);
        if timeout(step_timeout, wait_for_rows(&rounds.publisher, attempt.state)).await.is_ok() {
            rounds.context.report_phase(attempt.id.round, Phase::Commit);
            rounds.context.announce_action(action.clone());
        }
    };
    // No quorum covers the partition, so the announcement does not wait for it.
    let save_partition = async {
        let Some(shares) = partition_shares else { return Ok(()) };
        rounds.results.save_partition(&action, shares).await
    };
    futures::future::join(announcement, save_partition).await.1
}

/// Takes part in one attempt. `Ok` means that the ledger has moved to the next stage.
async fn run_until_commit(rounds: &Rounds, attempt: &Attempt<'_>, view: &LedgerView) -> Result<(), AttemptError> {
    let work = attempt.run_work(async move {
        let result = match &view.state.sealed {
            Some(sealed) => released::run_completion(rounds, attempt, sealed).await?,
            None => cells::run_shuffle(rounds, attempt, view).await?,
        };
        announce_result(rounds, attempt, result).await?;
        let wait_for_ledger = async {
            sleep(attempt.extend_timeout(attempt.timeouts.announcement)).await;
            // With enough holders only consensus is left, and a new attempt would not help it.
            if rounds.context.ledger.has_ready_action() {
                std::future::pending::<()>().await;
            }
        };
        tokio::select! {
            biased;
            () = rounds.wait_for_stage_end(attempt.id.stage) => Ok(()),
            () = wait_for_ledger => Err(AttemptError::Timeout("enough holders")),
        }
    });
    // A server that is slightly behind the quorum still gets its shares.
    let wait_until_obsolete = async {
        rounds.wait_for_stage_end(attempt.id.stage).await;
        sleep(rounds.context.timeouts.message).await;
    };
    tokio::select! {
        biased;
        result = work => result,
        () = wait_until_obsolete => Ok(()),
    }
}

impl AttemptPipeline for Rounds {
    fn get_first_attempt(&self, state: &LedgerState) -> AttemptId {
        let round = match &state.sealed {
            Some(sealed) => sealed.round,
            None => state.get_last_sealed_round().map_or(0, |round| round + 1),
        };
        AttemptId::from_round(state.stage, round)
    }

    async fn wait_for_stage_end(&self, stage: u64) {
        self.context.ledger.wait_for_state(|state| state.stage != stage).await;
    }

    async fn wait_for_start(&self, id: AttemptId) {
        if id.index == 0 && self.context.has_round_time_passed(id.round, LATEST_PREPARATION_ENTRY_TIME) {
            self.preparations.refill_pool_if_saturated().await;
        }
        self.context.sleep_until_round_time(id.round, 1.0).await;
        let state = &self.context.get_view().state;
        if id.index == 0 && state.sealed.is_none() {
            // Finishing a preparation takes less time than starting again.
            let submission_count = estimate_submission_count(&self.entry, state, id.round);
            let batch = self.preparations.wait_for_needed_batch(state, submission_count);
            _ = timeout(self.context.timeouts.preparation, batch).await;
        }
    }

    async fn begin_attempt(&self, id: AttemptId, is_first_of_round: bool) -> Option<(Arc<LedgerView>, usize)> {
        let view = self.context.get_view();
        if view.state.stage != id.stage || !view.state.has_current_certificate(self.context.get_round()) {
            return None;
        }
        if is_first_of_round && view.state.sealed.is_none() {
            self.context.report_phase(id.round, Phase::Forward);
            forward_pieces(&self.entry, &view, id.round);
        }
        Some((view.clone(), view.state.get_round_quorum()))
    }

    async fn run_attempt(&self, attempt: Attempt<'_>, view: &LedgerView) -> Result<AttemptOutcome, ServerError> {
        let round = attempt.id.round;
        let result = run_until_commit(self, &attempt, view).await;
        drop(attempt);
        if view.state.sealed.is_none() {
            reconstruct_omitted_submissions(&self.entry, view.state.stage, round);
            report_undeliverable(&self.entry, view, round);
            restrict_epoch_keys(&self.entry, view, round).await?;
        }
        match result {
            Ok(()) => Ok(AttemptOutcome::Finished),
            Err(AttemptError::Local(error)) => Err(error),
            Err(error) => {
                self.context.report_abort(round, Phase::Shuffle, &error);
                self.context.progress.lock().waiting_reason = Some(error.to_string());
                Ok(AttemptOutcome::Failed)
            }
        }
    }
}
