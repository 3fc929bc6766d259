//! Attempts that compute the permutations of several shuffles, some rounds before they are needed.

mod pool;
mod selection;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use qpost_mpc::{
    Lanes, MAX_BATCH_SIZE, Preparation, PreparationId, add_slot_margin, choose_batch_size, prepare_shuffles,
};
use qpost_protocol::parameters::get_commit_quorum;
use qpost_protocol::schedule::{LATEST_PREPARATION_ENTRY_TIME, LATEST_PREPARATION_START_TIME, PREPARATION_START_TIME};
use qpost_protocol::{ClientSet, Round, ServerId};
use serde::{Deserialize, Serialize};

pub use self::pool::MAX_POOL_SIZE;
use self::pool::PreparationPool;
pub use self::selection::select_preparations;
use self::selection::{get_usable_holder_count, is_valid};
use super::lanes::start_session;
use crate::ServerError;
use crate::attempt::{Attempt, AttemptDriver, AttemptError, AttemptId, AttemptOutcome, AttemptPipeline};
use crate::context::Context;
use crate::ledger::{LedgerState, LedgerView};

/// A server asks for a batch once it has fewer suitable preparations, which leaves time for two failed attempts.
const MIN_POOL_SIZE: u64 = 4;
/// The rounds for which a saturated server delays a shuffle for a batch.
const MAX_SHUFFLE_DELAY_ROUNDS: u32 = 3;

/// The state of the preparation pipeline.
pub struct Preparations {
    context: Arc<Context>,
    pub driver: AttemptDriver,
    pub(super) pool: PreparationPool,
    /// It is alive while a shuffle computes its own preparation.
    inline_preparation: Mutex<Weak<()>>,
}

impl Preparations {
    pub fn new(context: Arc<Context>, driver: AttemptDriver) -> Self {
        Self { context, driver, pool: PreparationPool::default(), inline_preparation: Mutex::default() }
    }

    /// Records that a shuffle computes its own preparation, until the result is dropped. A batch beside it would double the
    /// work of a round that is late already, and be too late for the next shuffle too.
    pub(super) fn start_inline_preparation(&self) -> Arc<()> {
        let guard = Arc::new(());
        self.pool.record_bypass();
        *self.inline_preparation.lock() = Arc::downgrade(&guard);
        guard
    }

    /// Waits for a running batch if the pool cannot serve the next shuffle, which has at least `submission_count` submissions.
    pub(super) async fn wait_for_needed_batch(&self, state: &LedgerState, submission_count: usize) {
        if self.list_usable_ids(state).iter().map(PreparationId::get_slot_count).sum::<usize>()
            < submission_count.max(1)
        {
            self.pool.wait_for_batch_end().await;
        }
    }

    /// Returns this server's unused preparations that a leader would accept from their responsive holders.
    fn list_usable_ids(&self, state: &LedgerState) -> Vec<PreparationId> {
        let responsive = self.context.get_responsive_servers();
        let is_usable = |preparation: &&Preparation| {
            let (id, holder_count) = (preparation.get_id(), preparation.get_holders().intersection(&responsive).len());
            is_valid(state, &id) && holder_count >= get_usable_holder_count(&id, state.threshold)
        };
        self.pool.list_unused(state).iter().filter(is_usable).map(Preparation::get_id).collect()
    }

    /// Lets a needed batch precede an overdue shuffle if this server is saturated. Each running pipeline lengthens every
    /// step of the polls, which become too late beside both. See journal/preparations-under-overload.md.
    ///
    /// So does a pool that a shuffle could not use, or that is exhausted after a long one. Every later shuffle would otherwise
    /// compute its own preparation, and leave no time for a batch.
    pub(super) async fn refill_pool_if_saturated(&self) {
        let state = &self.context.get_view().state;
        let is_exhausted = self.pool.is_bypassed()
            || (self.driver.has_long_shuffle() && count_suitable_preparations(self, state) == 0);
        if is_exhausted || (self.driver.is_saturated() && self.is_pool_low(state)) {
            let max_duration = MAX_SHUFFLE_DELAY_ROUNDS * self.context.parameters.get_round_duration();
            _ = tokio::time::timeout(max_duration, self.pool.request_batch()).await;
        }
    }

    fn is_pool_low(&self, state: &LedgerState) -> bool {
        self.pool.is_bypassed() || count_suitable_preparations(self, state) < MIN_POOL_SIZE
    }

    /// A batch follows the previous round's commit. If that is late, it runs beside the shuffle, unless the server is saturated.
    /// Returns only at the end of `round`, which is too late for an entry, if no batch is due.
    async fn wait_for_scheduled_start(&self, round: Round) {
        self.context.sleep_until_round_time(round, PREPARATION_START_TIME).await;
        let is_idle =
            |state: &LedgerState| state.sealed.is_none() && state.get_last_sealed_round() >= round.checked_sub(1);
        let may_start_beside_shuffle = async {
            self.context.sleep_until_round_time(round, LATEST_PREPARATION_START_TIME).await;
            // Without a usable preparation the shuffle computes its own, even if its manifest is still to come.
            let has_preparation = !self.list_usable_ids(&self.context.get_view().state).is_empty();
            has_preparation && self.inline_preparation.lock().strong_count() == 0
        };
        let has_capacity = tokio::select! {
            biased;
            _ = self.context.ledger.wait_for_state(is_idle) => true,
            true = may_start_beside_shuffle, if !self.driver.is_saturated() => true,
            () = self.context.sleep_until_round_time(round, 1.0) => false,
        };
        if !(has_capacity && self.is_pool_low(&self.context.get_view().state)) {
            self.context.sleep_until_round_time(round, 1.0).await;
        }
    }
}

/// Returns the number of clients in the latest commit, and that of all clients.
fn count_clients(state: &LedgerState) -> (usize, usize) {
    let client_count = state.directory.get_length();
    let last_count = state.committed.as_ref().map_or(client_count, |committed| {
        let rejected = state.submissions.rejected.iter().filter(|id| id.round == committed.round);
        ClientSet::from_iter(committed.delivered.iter().chain(rejected).map(|id| id.client)).len()
    });
    (last_count, client_count)
}

fn has_allowed_grid(state: &LedgerState, id: &PreparationId) -> bool {
    !id.has_wide_grid || state.commits.narrow_commit_count == 0
}

/// Returns the number of this server's usable preparations that have half of a new one's margin, are not oversized, and suit the
/// lanes of the next shuffle.
fn count_suitable_preparations(preparations: &Preparations, state: &LedgerState) -> u64 {
    let (last_count, client_count) = count_clients(state);
    let slot_count = last_count.midpoint(add_slot_margin(last_count)).min(client_count);
    let ids = preparations.list_usable_ids(state).into_iter().filter(|id| has_allowed_grid(state, id));
    ids.filter(|id| id.get_slot_count() >= slot_count && !id.is_oversized(last_count)).count() as u64
}

/// The leader's choice.
#[derive(Serialize, Deserialize)]
struct BatchDetails {
    /// The most preparations of the batch.
    max_size: u64,
    allows_wide_lanes: bool,
    /// The stage of the leader's ledger, whose latest commit determines the size of the preparations.
    stage: u64,
}

/// Returns [`count_clients`] at `stage`. A batch starts at a commit, so many servers enter it just before they apply that.
async fn count_clients_at_stage(attempt: &Attempt<'_>, stage: u64) -> (usize, usize) {
    if attempt.state.stage < stage {
        let view = attempt.context.ledger.wait_for_state(|state| state.stage >= stage);
        if let Ok(view) = tokio::time::timeout(attempt.timeouts.message, view).await {
            return count_clients(&view.state);
        }
    }
    count_clients(attempt.state)
}

/// Returns the most preparations of a batch of `round` that most servers need.
///
/// A full batch would take links and time from an overdue shuffle, so each overdue round gets one. For a saturated server, every
/// batch costs about the same.
fn limit_batch_size(preparations: &Preparations, round: Round) -> u64 {
    let next_round = preparations.context.get_view().state.get_last_sealed_round().map(|round| round + 1);
    match next_round.map_or(0, |next_round| round.saturating_sub(next_round)) {
        overdue_count @ 1.. if !preparations.driver.is_saturated() => overdue_count,
        _ => MAX_BATCH_SIZE,
    }
}

/// Returns the reports for which the leader of a batch waits. Each participant beyond a dealer quorum may fail before a shuffle.
fn count_awaited_reports(attempt: &Attempt<'_>) -> usize {
    let (state, candidate_count) = (attempt.state, attempt.get_candidates().len());
    let Lanes { body, mailbox, .. } = Lanes::choose(state.members.len(), candidate_count, state.threshold);
    get_commit_quorum(state.members.len(), candidate_count, state.threshold, [body, mailbox])
}

/// Computes a batch if most servers need one, and a single preparation otherwise.
async fn compute_batch(preparations: &Preparations, attempt: &Attempt<'_>) -> Result<Vec<Preparation>, AttemptError> {
    let select_details = |reports: &BTreeMap<ServerId, bool>| {
        let is_needed = 2 * reports.values().filter(|&&is_low| is_low).count() > reports.len();
        Ok(BatchDetails {
            max_size: if is_needed { limit_batch_size(preparations, attempt.id.round) } else { 1 },
            // The servers can be at different stages, and the ledger does not record failed preparations.
            allows_wide_lanes: attempt.state.commits.narrow_commit_count == 0 && !attempt.has_recent_wide_failure(),
            stage: attempt.context.get_view().state.stage,
        })
    };
    let is_low = preparations.is_pool_low(attempt.state);
    let are_sufficient = |reports: &BTreeMap<_, _>| reports.len() >= count_awaited_reports(attempt);
    let manifest = attempt.agree_on_manifest(&is_low, are_sufficient, select_details).await?;
    let (last_count, client_count) = count_clients_at_stage(attempt, manifest.inputs.stage).await;
    let (mut session, lanes) = start_session(attempt, &manifest, manifest.inputs.allows_wide_lanes);
    let (first_serial, cell_count) =
        (attempt.id.round * MAX_BATCH_SIZE + 1, add_slot_margin(last_count).min(client_count));
    let serials = first_serial..first_serial + manifest.inputs.max_size.clamp(1, choose_batch_size(cell_count));
    Ok(prepare_shuffles(&mut session, lanes, cell_count, serials).await?)
}

/// Computes a batch whenever more than t servers have too few preparations, whatever the ledger's stage is.
impl AttemptPipeline for Preparations {
    fn get_first_attempt(&self, _: &LedgerState) -> AttemptId {
        let round = self.context.get_round();
        let is_late = self.context.has_round_time_passed(round, LATEST_PREPARATION_ENTRY_TIME);
        AttemptId::from_round(0, round + Round::from(is_late))
    }

    async fn wait_for_start(&self, id: AttemptId) {
        tokio::select! {
            biased;
            () = self.pool.wait_for_request() => {}
            () = self.wait_for_scheduled_start(id.round) => {}
        }
    }

    async fn begin_attempt(&self, id: AttemptId, _: bool) -> Option<(Arc<LedgerView>, usize)> {
        let view = self.context.get_view();
        (id >= self.get_first_attempt(&view.state)).then(|| (view.clone(), view.state.get_round_quorum()))
    }

    async fn run_attempt(&self, attempt: Attempt<'_>, _: &LedgerView) -> Result<AttemptOutcome, ServerError> {
        let run_batch = async {
            let (round, result) = (attempt.id.round, attempt.run_work(compute_batch(self, &attempt)).await);
            let millis_after_deadline = self.context.get_millis_after_deadline(round);
            match &result {
                Ok(batch) => tracing::debug!(round, size = batch.len(), millis_after_deadline, "shuffles prepared"),
                // Only a few servers, such as new ones, have asked for this batch.
                Err(AttemptError::BelowQuorum { .. } | AttemptError::Superseded) => {}
                Err(error) => tracing::warn!(round, %error, "preparation aborted"),
            }
            result.unwrap_or_default()
        };
        self.pool.add_batch(run_batch).await;
        Ok(AttemptOutcome::Finished)
    }
}
