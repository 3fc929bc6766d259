//! The lanes of preparations and shuffles.

use qpost_mpc::Lanes;
use qpost_protocol::Round;
use serde::Serialize;

use crate::attempt::{Attempt, AttemptSession, Manifest};

/// The rounds for which the attempts after a commit with two failures expect them again.
const FAILURE_MEMORY_ROUNDS: Round = 8;

/// Returns whether this round or a recent one has had two failed attempts.
pub fn has_recent_failures(attempt: &Attempt<'_>) -> bool {
    let failure_round = attempt.state.commits.repeated_failure_round;
    attempt.id.index >= 2
        || failure_round.is_some_and(|round| attempt.id.round.saturating_sub(round) <= FAILURE_MEMORY_ROUNDS)
}

fn choose_lanes(attempt: &Attempt<'_>, participant_count: usize) -> Lanes {
    let choose = if has_recent_failures(attempt) { Lanes::choose_after_failures } else { Lanes::choose };
    choose(attempt.state.members.len(), participant_count, attempt.state.threshold)
}

/// Returns the session and its lanes.
pub fn start_session<'a, Inputs: Serialize>(
    attempt: &'a Attempt<'_>,
    manifest: &Manifest<Inputs>,
) -> (AttemptSession<'a>, Lanes) {
    (attempt.start_session(manifest), choose_lanes(attempt, manifest.participants.len()))
}
