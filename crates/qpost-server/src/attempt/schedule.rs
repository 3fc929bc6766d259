//! Keeps the servers of a pipeline in the same attempt without a coordinator.
//!
//! A server enters an attempt at its pipeline's start time, after its previous attempt failed, or when more
//! than t servers have entered it, since one of those is honest. No timeout runs until a quorum has
//! entered, so a server that fails alone does not run ahead of the others.

use qpost_protocol::Round;

use super::AttemptDriver;
use super::inbox::AttemptId;

/// The attempts after which a pipeline waits for the next deadline.
const MAX_ATTEMPTS_PER_ROUND: u8 = 4;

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
/// the latest attempt for which that holds.
pub async fn wait_for_peer_attempt(driver: &AttemptDriver, earliest: AttemptId) -> AttemptId {
    let threshold = driver.context.get_view().state.threshold;
    driver
        .inbox
        .wait_for_value(|state| {
            let excluded = driver.context.get_view().state.exclusions.get_excluded();
            let attempts = state.peers.iter().filter(|&(&id, _)| !excluded.contains(id)).map(|(_, peer)| peer.attempt);
            let mut attempts: Vec<_> = attempts.filter(|id| id.stage == earliest.stage && *id >= earliest).collect();
            (attempts.len() > threshold).then(|| *attempts.select_nth_unstable_by(threshold, |a, b| b.cmp(a)).1)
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
        attempt = wait_for_peer_attempt(driver, earliest) => attempt,
        () = start => earliest,
    };
    attempt.max(AttemptId::from_round(earliest.stage, driver.context.get_round().saturating_sub(1)))
}
