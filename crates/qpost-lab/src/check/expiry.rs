//! Decides whether injected faults kept a recipient from fetching a message within retention.

use super::{Health, Presence};
use crate::history::History;

/// The consecutive rounds in which a recipient receives its mailbox, polls a cell and receives the reply.
const FETCH_ROUNDS: u64 = 3;

/// Returns whether the retention of a message delivered in `delivered_round` ended within `history`, and had no
/// `FETCH_ROUNDS` consecutive healthy rounds in which `recipient` was online and reachable.
pub(super) fn has_expired_during_faults(
    history: &History,
    health: &Health,
    presence: &Presence,
    recipient: usize,
    delivered_round: u64,
) -> bool {
    let Some(retention_rounds) = history.header.retention_rounds else { return false };
    let expiry_round = delivered_round.saturating_add(retention_rounds);
    let can_fetch = |round| {
        health.is_healthy(round)
            && !health.is_unreachable(recipient, round)
            && presence.is_online_throughout(recipient, round)
    };
    let mut start_rounds = delivered_round..expiry_round.saturating_sub(FETCH_ROUNDS - 1);
    expiry_round <= history.get_last_round() && !start_rounds.any(|start| (start..start + FETCH_ROUNDS).all(can_fetch))
}
