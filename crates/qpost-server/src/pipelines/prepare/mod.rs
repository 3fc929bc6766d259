//! Attempts that compute the permutations of several shuffles, some rounds before they are needed.

mod pool;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use qpost_mpc::{
    Lanes, MAX_BATCH_SIZE, Preparation, PreparationId, add_slot_margin, choose_batch_size, prepare_shuffles,
};
use qpost_protocol::parameters::{get_dealer_quorum, get_degree};
use qpost_protocol::schedule::{LATEST_PREPARATION_ENTRY_TIME, LATEST_PREPARATION_START_TIME, PREPARATION_START_TIME};
use qpost_protocol::{ClientSet, Round, ServerId, ServerSet};
use serde::{Deserialize, Serialize};

pub use self::pool::MAX_POOL_SIZE;
use self::pool::PreparationPool;
use super::lanes::{has_failed_twice, start_session};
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
        let pool = self.pool.list_unused(state);
        if pool.iter().map(|preparation| preparation.get_id().get_slot_count()).sum::<usize>() < submission_count {
            self.pool.wait_for_batch_end().await;
        }
        self.pool.wait_if_empty(state).await;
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
            self.inline_preparation.lock().strong_count() == 0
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

/// A preparation of a smaller membership can have fewer lanes than the frame limits of `state` allow for.
fn is_valid(state: &LedgerState, id: &PreparationId) -> bool {
    let min_lanes = Lanes::choose(state.members.len(), state.get_round_quorum(), state.threshold).product;
    id.is_valid(state.get_parameters().client_capacity, state.threshold)
        && id.get_degree() >= get_degree(state.threshold, min_lanes)
}

fn has_allowed_grid(state: &LedgerState, id: &PreparationId) -> bool {
    !id.has_wide_grid || state.commits.narrow_commit_count == 0
}

/// Returns the number of this server's unused preparations that have half of a new one's margin, are not oversized, and suit the
/// lanes of the next shuffle.
fn count_suitable_preparations(preparations: &Preparations, state: &LedgerState) -> u64 {
    let (last_count, client_count) = count_clients(state);
    let slot_count = last_count.midpoint(add_slot_margin(last_count)).min(client_count);
    let ids = preparations.pool.list_unused(state).into_iter().map(|preparation| preparation.get_id());
    let ids = ids.filter(|id| has_allowed_grid(state, id));
    ids.filter(|id| is_valid(state, id) && id.get_slot_count() >= slot_count && !id.is_oversized(last_count)).count()
        as u64
}

/// The leader's choice.
#[derive(Serialize, Deserialize)]
struct BatchDetails {
    is_full: bool,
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

/// Computes a full batch if most servers need one, and a single preparation otherwise.
async fn compute_batch(preparations: &Preparations, attempt: &Attempt<'_>) -> Result<Vec<Preparation>, AttemptError> {
    let select_details = |reports: &BTreeMap<ServerId, bool>| {
        Ok(BatchDetails {
            is_full: 2 * reports.values().filter(|&&is_low| is_low).count() > reports.len(),
            // The servers can be at different stages, and the ledger does not record failed preparations.
            allows_wide_lanes: attempt.state.commits.narrow_commit_count == 0 && !attempt.has_recent_wide_failure(),
            stage: attempt.context.get_view().state.stage,
        })
    };
    let is_low = preparations.is_pool_low(attempt.state);
    let manifest = attempt.agree_on_manifest(&is_low, |_| true, select_details).await?;
    let (last_count, client_count) = count_clients_at_stage(attempt, manifest.inputs.stage).await;
    let (mut session, lanes) = start_session(attempt, &manifest, manifest.inputs.allows_wide_lanes);
    let (first_serial, cell_count) =
        (attempt.id.round * MAX_BATCH_SIZE + 1, add_slot_margin(last_count).min(client_count));
    let serials = first_serial..first_serial + if manifest.inputs.is_full { choose_batch_size(cell_count) } else { 1 };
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

/// Returns the oldest preparation with room for `submission_count` cells, oversized ones last, or else several
/// together, or else none, each with its holders. `pools` has what each server has reported.
pub fn select_preparations<'a>(
    attempt: &Attempt<'_>,
    pools: impl Iterator<Item = (ServerId, &'a Vec<PreparationId>)>,
    submission_count: usize,
    has_wide_lanes: bool,
) -> Vec<(PreparationId, ServerSet)> {
    let (state, mut candidates) = (attempt.state, BTreeMap::<PreparationId, ServerSet>::new());
    for (holder, pool) in pools {
        pool.iter().take(MAX_POOL_SIZE).for_each(|&id| _ = candidates.entry(id).or_default().insert(holder));
    }
    // Byzantine servers could otherwise fail every attempt by claiming a preparation that too few others hold.
    let spare_count = if has_failed_twice(attempt) { state.threshold } else { state.threshold / 4 };
    candidates.retain(|id, holders| {
        is_valid(state, id)
            && (has_wide_lanes || !id.has_wide_grid)
            && holders.len() >= get_dealer_quorum(state.threshold, id.get_degree()) + spare_count
    });
    let sufficient = candidates.iter().filter(|(id, _)| id.get_slot_count() >= submission_count);
    if let Some((&id, holders)) = sufficient.min_by_key(|(id, _)| id.is_oversized(submission_count)) {
        return vec![(id, holders.clone())];
    }
    let select_compatible = |newest: &PreparationId| {
        let (mut selected, mut slot_count) = (Vec::new(), 0);
        for (&id, holders) in candidates.iter().filter(|(id, _)| id.is_compatible(newest)) {
            selected.push((id, holders.clone()));
            slot_count += id.get_slot_count();
            if slot_count >= submission_count {
                return Some(selected);
            }
        }
        None
    };
    // The newest preparation of a batch with wide lanes has another grid than the others.
    candidates.keys().rev().take(2).find_map(select_compatible).unwrap_or_default()
}
