//! Decides whether the restore of a client explains an unread message.
//!
//! A restore excuses only a message of which no copy is left to resend. If that message was saved and never read, its
//! recipient must also have reported a loss.

use super::messages::Message;
use super::{Health, Presence};
use crate::history::{Entry, History};

/// The consecutive rounds in which a recipient receives its mailbox, polls a cell and receives the reply.
const FETCH_ROUNDS: u64 = 3;

/// What restores have done to one message.
#[derive(Default)]
pub(crate) struct Restores {
    /// Whether a restore removed the message from its sender's outbox.
    pub is_rolled_back: bool,
    /// Whether its sender has a receipt, and so never resends it.
    pub is_confirmed: bool,
    /// Whether its recipient was restored from a backup that lacks the message, and possibly its ratchet key.
    pub is_recipient_restored: bool,
    /// Whether its recipient had read it before that restore. Otherwise a receipt is false.
    pub was_read_before_restore: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Exemption {
    /// The only copy was in the sender's outbox.
    Unsaved,
    /// The restored recipient lacks the message or its key.
    Unrepeated,
    /// Faults kept the recipient from fetching the message within retention.
    Expired,
}

/// Returns the reason that `recipient` need not read `message`, if a restore gives one.
pub(super) fn find_exemption(
    history: &History,
    health: &Health,
    presence: &Presence,
    recipient: usize,
    message: &Message,
) -> Option<Exemption> {
    let Restores { is_rolled_back, is_confirmed, is_recipient_restored, was_read_before_restore } = message.restores;
    if was_read_before_restore && (is_confirmed || is_rolled_back) {
        return Some(Exemption::Unrepeated);
    }
    if !is_rolled_back {
        return None;
    }
    let Some(delivered_round) = message.delivered else {
        return message.saved.is_none().then_some(Exemption::Unsaved);
    };
    if is_recipient_restored && has_reported_loss(history, recipient, delivered_round) {
        return Some(Exemption::Unrepeated);
    }
    let expiry_round = delivered_round.saturating_add(history.header.retention_rounds?);
    let can_fetch_from =
        |start| (start..start + FETCH_ROUNDS).all(|round| health.can_fetch(presence, recipient, round));
    let has_expired = has_reported_loss(history, recipient, expiry_round)
        && !(delivered_round..expiry_round.saturating_sub(FETCH_ROUNDS - 1)).any(can_fetch_from);
    has_expired.then_some(Exemption::Expired)
}

fn has_reported_loss(history: &History, recipient: usize, first_round: u64) -> bool {
    let is_report = |entry: &Entry| matches!(*entry, Entry::Missed { round, client } if client == recipient && round >= first_round);
    history.entries.iter().any(is_report)
}
