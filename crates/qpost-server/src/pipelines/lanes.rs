//! The lanes and quorums of preparations and shuffles.

use qpost_mpc::Lanes;
use qpost_protocol::parameters::{get_healthy_quorum, get_receiver_quorum, is_outage_refuted};
use qpost_protocol::{Round, ServerSet};
use serde::Serialize;

use crate::attempt::{Attempt, AttemptSession, Manifest, Roles};
use crate::inputs::ManifestFault;

/// The rounds for which the attempts after a commit with two failures expect them again.
const FAILURE_MEMORY_ROUNDS: Round = 8;

/// Returns whether two attempts of this round have failed with narrow lanes.
pub fn has_failed_twice(attempt: &Attempt<'_>) -> bool {
    attempt.get_agreed_state().count_narrow_failures(attempt.id.round, attempt.id.index.into()) >= 2
}

/// Returns whether this round or a recent one has had two such failures.
pub fn has_recent_failures(attempt: &Attempt<'_>) -> bool {
    let failure_round = attempt.get_agreed_state().commits.repeated_failure_round;
    has_failed_twice(attempt)
        || failure_round.is_some_and(|round| attempt.id.round.saturating_sub(round) <= FAILURE_MEMORY_ROUNDS)
}

fn choose_lanes(attempt: &Attempt<'_>, participant_count: usize) -> Lanes {
    let choose = if has_recent_failures(attempt) { Lanes::choose_after_failures } else { Lanes::choose };
    choose(attempt.get_agreed_state().members.len(), participant_count, attempt.get_agreed_state().threshold)
}

/// Returns the servers that a step before the manifest can expect, if a few of the connected ones are late.
pub fn count_awaited_servers(attempt: &Attempt<'_>) -> usize {
    let members = attempt.get_agreed_state().get_member_set();
    get_receiver_quorum(
        members.len(),
        attempt.get_candidates().intersection(&members).len(),
        attempt.get_agreed_state().threshold,
    )
}

/// Refuses `participants` if they are an outage that this server does not observe.
pub fn check_participants(attempt: &Attempt<'_>, participants: &ServerSet) -> Result<(), ManifestFault> {
    let (members, threshold) = (attempt.get_agreed_state().get_member_set(), attempt.get_agreed_state().threshold);
    let ready_count = attempt.list_entered_servers().intersection(&members).union(participants).len();
    if is_outage_refuted(members.len(), participants.len(), ready_count, threshold) {
        let quorum = get_healthy_quorum(members.len(), threshold);
        return Err(ManifestFault::TooFewMembers { member_count: participants.len(), quorum });
    }
    Ok(())
}

/// Returns whether a shuffle has wide lanes if its own participants suffice.
pub fn allows_wide_shuffle(attempt: &Attempt<'_>) -> bool {
    attempt.get_agreed_state().allows_wide_lanes(attempt.id.round, attempt.id.index.into())
}

/// Returns the lanes that [`start_session`] returns for a manifest with `roles`, and whether they are wide.
pub fn predict_lanes(attempt: &Attempt<'_>, roles: &Roles, allows_wide_lanes: bool) -> (Lanes, bool) {
    match attempt.fit_wide_lanes(roles).filter(|_| allows_wide_lanes) {
        Some(wide) => (wide.lanes, true),
        None => (choose_lanes(attempt, roles.participants.len()), false),
    }
}

/// Returns the session and its lanes. They are wide if `allows_wide_lanes`, and `manifest` has the spare servers.
pub fn start_session<'a, Inputs: Serialize>(
    attempt: &'a Attempt<'_>,
    manifest: &Manifest<Inputs>,
    allows_wide_lanes: bool,
) -> (AttemptSession<'a>, Lanes) {
    let (state, participant_count) = (attempt.get_agreed_state(), manifest.participants.len());
    let mut session = attempt.start_session(manifest);
    if let Some(wide) = attempt.find_wide_lanes(manifest).filter(|_| allows_wide_lanes) {
        attempt.record_wide_lanes();
        session.require_receivers(wide.receiver_count);
        return (session, wide.lanes);
    }
    session.set_quorum(get_receiver_quorum(state.members.len(), participant_count, state.threshold));
    (session, choose_lanes(attempt, participant_count))
}
