//! The loop that runs the attempts of every pipeline, and keeps the servers in the same one without a coordinator.
//!
//! A server enters an attempt at its pipeline's start time, after its previous attempt failed, or when more
//! than t servers have entered it, since one of those is honest. No timeout runs until a quorum has
//! entered, so a server that fails alone does not run ahead of the others. It follows nobody out of an attempt that still has a quorum.

use std::convert::Infallible;
use std::sync::Arc;

use qpost_protocol::parameters::get_crash_tolerance;
use qpost_protocol::{Round, ServerId, ServerSet};

use super::evidence::{wait_for_accusations, wait_if_excluded};
use super::inbox::AttemptId;
use super::{Attempt, AttemptDriver};
use crate::ServerError;
use crate::ledger::{LedgerState, LedgerView};
use crate::transport::Topic;

/// The attempts after which a pipeline waits for the next deadline.
const MAX_ATTEMPTS_PER_ROUND: u8 = 4;

/// How an attempt has ended for this server.
pub enum AttemptOutcome {
    /// The pipeline has no further attempt in this round.
    Finished,
    /// The server starts no retry, but follows more than t of `participants` into one.
    Standby { participants: ServerSet },
    /// The attempt may be retried.
    Failed,
}

/// What differs between the pipelines. [`run_attempts`] calls the methods in this order.
pub trait AttemptPipeline {
    /// The fraction of the next round after which a failed attempt is not retried.
    const LATEST_RETRY_TIME: Option<f64> = None;
    /// The same for the first attempt of a round.
    const LATEST_FIRST_RETRY_TIME: Option<f64> = None;

    /// Returns the earliest attempt that this server may enter now.
    fn get_first_attempt(&self, state: &LedgerState) -> AttemptId;

    /// Waits until attempts of `stage` have no use.
    async fn wait_for_stage_end(&self, _stage: u64) {
        std::future::pending().await
    }

    /// Waits until this server starts attempt `id` by itself.
    async fn wait_for_start(&self, id: AttemptId);

    /// Forwards the inputs of attempt `id`, also if this server is excluded. Returns the attempt's view and its fewest
    /// participants, or `None` if the attempt has become obsolete.
    async fn begin_attempt(&self, id: AttemptId, is_first_of_round: bool) -> Option<(Arc<LedgerView>, usize)>;

    /// Takes part in `attempt`, and uses its result.
    async fn run_attempt(&self, attempt: Attempt<'_>, view: &LedgerView) -> Result<AttemptOutcome, ServerError>;
}

/// Runs the attempts of `pipeline` for as long as this server's disk works.
pub async fn run_attempts<P: AttemptPipeline>(driver: &AttemptDriver, pipeline: &P) -> Result<Infallible, ServerError> {
    let (context, mut earliest, mut begun_round) = (&driver.context, AttemptId::from_round(0, 0), None);
    let mut standby = None;
    loop {
        let first = pipeline.get_first_attempt(&context.wait_for_membership().await.state);
        earliest = if first.stage == earliest.stage { earliest.max(first) } else { first };
        let wait_for_start = async {
            driver.wait_for_pause_end().await;
            pipeline.wait_for_start(earliest).await
        };
        let awaited_retry: Option<(AttemptId, ServerSet)> = standby.take();
        let wait_for_retry = async {
            let (retry, participants) = awaited_retry?;
            Some(wait_for_peer_attempt(driver, retry, |id| participants.contains(id)).await)
        };
        let id = tokio::select! {
            biased;
            () = pipeline.wait_for_stage_end(earliest.stage) => continue,
            id = wait_for_due_attempt(driver, earliest, wait_for_start) => id,
            Some(id) = wait_for_retry => id,
        };
        let round = Some((id.stage, id.round));
        let Some((view, quorum)) = pipeline.begin_attempt(id, begun_round != round).await else { continue };
        begun_round = round;
        if wait_if_excluded(driver, id.round).await {
            continue;
        }
        earliest = AttemptId::from_round(id.stage, id.round + 1);
        match Box::pin(pipeline.run_attempt(Attempt::new(driver, &view.state, id, quorum), &view)).await? {
            AttemptOutcome::Finished => {}
            AttemptOutcome::Standby { participants } => standby = Some((id.get_successor(), participants)),
            AttemptOutcome::Failed => {
                wait_for_accusations(driver).await;
                let latest_time = if id.index == 0 { P::LATEST_FIRST_RETRY_TIME } else { P::LATEST_RETRY_TIME };
                if !latest_time.is_some_and(|time| context.has_round_time_passed(id.round + 1, time)) {
                    earliest = id.get_successor();
                }
            }
        }
    }
}

impl AttemptId {
    pub fn from_round(stage: u64, round: Round) -> Self {
        Self { stage, round, index: 0 }
    }

    /// Returns the attempt that follows a failure of this one.
    pub fn get_successor(self) -> Self {
        match self.index.saturating_add(1) {
            index if index < MAX_ATTEMPTS_PER_ROUND => Self { index, ..self },
            _ => Self::from_round(self.stage, self.round + 1),
        }
    }
}

/// Waits until more than t servers are in `earliest` or a later attempt of the same stage, and returns
/// the latest attempt for which that holds. Honest servers can have wrong clocks, so attempts of future rounds do not count.
///
/// An attempt whose deadline has not passed here needs more servers than may crash. It would end the round before clients
/// have sent, so a tolerated group with fast clocks must not start it.
///
/// Within the round of `earliest`, only the servers for which `is_counted` holds count.
pub async fn wait_for_peer_attempt(
    driver: &AttemptDriver,
    earliest: AttemptId,
    is_counted: impl Fn(ServerId) -> bool,
) -> AttemptId {
    let threshold = driver.context.get_view().state.threshold;
    let early_count = threshold.max(get_crash_tolerance(driver.context.get_view().state.members.len()));
    driver
        .inbox
        .wait_for_value(|state| {
            let excluded = driver.context.get_view().state.exclusions.get_excluded();
            let peers = state.peers.iter().filter(|&(&id, _)| !excluded.contains(id));
            let peers = peers.filter(|&(&id, peer)| is_counted(id) || peer.attempt.round > earliest.round);
            let attempts = peers.map(|(_, peer)| peer.attempt);
            let latest_round = driver.context.get_latest_plausible_round();
            let attempts = attempts.filter(|id| id.round <= latest_round);
            let mut attempts: Vec<_> = attempts.filter(|id| id.stage == earliest.stage && *id >= earliest).collect();
            attempts.sort_unstable_by(|a, b| b.cmp(a));
            let is_due = |id: &&AttemptId| driver.topic == Topic::Preparation || id.round < driver.context.get_round();
            attempts.iter().skip(threshold).find(is_due).max(attempts.get(early_count)).copied()
        })
        .await
}

/// Waits until `earliest` or a later attempt is due, and returns the latest that is. `earliest` is due once
/// `start` completes.
pub async fn wait_for_due_attempt(
    driver: &AttemptDriver,
    earliest: AttemptId,
    start: impl Future<Output = ()>,
) -> AttemptId {
    let attempt = tokio::select! {
        biased;
        attempt = wait_for_peer_attempt(driver, earliest, |_| true) => attempt,
        () = start => earliest,
    };
    attempt.max(AttemptId::from_round(earliest.stage, driver.context.get_round().saturating_sub(1)))
}
