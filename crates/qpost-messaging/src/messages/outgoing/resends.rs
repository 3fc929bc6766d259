//! The events after which whole messages are sent again.

use std::collections::BTreeSet;

use qpost_protocol::parameters::FETCH_CELLS;
use qpost_protocol::{Round, SubmissionId};

use super::Outgoing;
use crate::messages::id::MessageId;
use crate::messages::resend_timeouts::ResendTimeouts;
use crate::messages::transmission::{Stage, Transmission};
use crate::messages::unconfirmed::{Transition, UnconfirmedMessage};
use crate::rules::is_rule_enabled;

/// The cells of one round that may repeat timed-out messages to one peer. It is half of the peer's polls, because cells fall into
/// random columns.
const MAX_RESENT_CELLS_PER_ROUND: usize = FETCH_CELLS / 2;

impl Outgoing {
    /// Returns whether the next cell must wait for a later round than `round`. A peer that sends no receipts cannot tell the
    /// copies that it needs from the others, so a burst that has exceeded its polls must not be repeated at the same rate.
    pub fn is_resend_rate_reached(&self, round: Round) -> bool {
        let is_resent = |message: &&UnconfirmedMessage| message.timeout_count > 0;
        if self.messages.values().find(|message| message.is_queued()).filter(is_resent).is_none() {
            return false;
        }
        let parts = self.messages.values().filter(is_resent).flat_map(|message| &message.parts);
        let submissions = parts.filter_map(|part| part.get_submission()).filter(|submission| submission.round == round);
        BTreeSet::from_iter(submissions).len() >= MAX_RESENT_CELLS_PER_ROUND
    }

    fn requeue_messages(&mut self, is_selected: impl Fn(MessageId, &UnconfirmedMessage) -> bool) -> Vec<Transition> {
        let messages = self.messages.iter_mut().filter(|(id, message)| is_selected(**id, message));
        messages.filter_map(|(_, message)| message.requeue_parts()).collect()
    }

    /// Sends the saved parts of `submission` once more, although it can still arrive. Their messages stay saved. Returns the outbox
    /// identifiers of those.
    pub fn handle_repetition(&mut self, submission: SubmissionId) -> Vec<u64> {
        let messages = self.messages.values_mut();
        messages.filter_map(|message| message.repeat_parts(submission).then_some(message.outbox_id)?).collect()
    }

    /// Resends the delivered messages before the confirmed `successor_id` that were not submitted after `successor_round`.
    pub(super) fn requeue_skipped_messages(
        &mut self,
        successor_id: MessageId,
        successor_round: Option<Round>,
    ) -> Vec<Transition> {
        self.requeue_messages(|id, message| {
            id < successor_id
                && message.get_stage() == Stage::Delivered
                && message.iter_rounds().max() <= successor_round
                && is_rule_enabled!(ResendAfterGap)
        })
    }

    pub(in crate::messages) fn handle_session_request(&mut self) -> Vec<Transition> {
        // The peer cannot decrypt a late cell of the earlier session either.
        self.messages.values_mut().for_each(|message| message.lost_parts.clear());
        self.requeue_messages(|_, message| {
            message.iter_rounds().next().is_some() && is_rule_enabled!(ResendAfterSessionRequest)
        })
    }

    /// Resets the timeouts, and resends the messages that are backing off, because the peer has answered.
    pub(in crate::messages) fn handle_answer(&mut self) -> Vec<Transition> {
        let transitions = self.requeue_messages(|_, message| message.is_backing_off());
        self.messages.values_mut().for_each(|message| message.timeout_count = 0);
        transitions
    }

    /// Resends each message that can have a delivered part in a row from `first_lost_row` on.
    pub fn handle_rollback(&mut self, first_lost_row: u64) -> Vec<Transition> {
        let first_lost_row = if is_rule_enabled!(KeepIntactDeliveries) { first_lost_row } else { 0 };
        let is_lost = |part: &Transmission| part.may_be_lost(first_lost_row);
        self.requeue_messages(|_, message| {
            // No stranded cell waits across a restart.
            let is_repeated = message.reported_stage == Stage::Saved && message.get_stage() < Stage::Saved;
            (is_repeated || message.parts.iter().any(is_lost)) && is_rule_enabled!(ResendAfterRollback)
        })
    }

    /// Returns the outbox identifiers of the messages that can have a delivered part in a row from `first_lost_row` on.
    pub fn list_lost_messages(&self, first_lost_row: u64) -> Vec<u64> {
        let is_lost = |message: &&UnconfirmedMessage| message.parts.iter().any(|part| part.may_be_lost(first_lost_row));
        self.messages.values().filter(is_lost).filter_map(|message| message.outbox_id).collect()
    }

    /// Resends each message whose timeout has ended in `round`. It waits while a part is queued, because repeating a long
    /// message could otherwise keep the next one from ever being sent.
    ///
    /// The timeout after the second resend only suspends a delivered message, and each later one resends it. Silence does
    /// not show that it has expired: a peer that has read it may not have accepted the sender, or may have been offline in
    /// each of the sender's slots. A deleted message is abandoned instead.
    pub fn handle_timeouts(&mut self, round: Round, timeouts: ResendTimeouts) -> Vec<Transition> {
        let mut transitions = Vec::new();
        if self.has_queued_part() || !is_rule_enabled!(ResendAfterTimeout) {
            return transitions;
        }
        for message in self.messages.values_mut().filter(|message| message.has_timed_out(round, timeouts)) {
            let was_suspended = message.is_suspended();
            message.timeout_count = message.timeout_count.saturating_add(1);
            if was_suspended || !message.is_backing_off() {
                transitions.extend(message.requeue_parts());
            }
        }
        if is_rule_enabled!(AbandonDeletedMessage) {
            self.messages.retain(|_, message| message.outbox_id.is_some() || !message.is_suspended());
        }
        transitions
    }

    /// Returns whether [`Self::handle_timeouts`] would change a message.
    pub fn is_timeout_due(&self, round: Round, timeouts: ResendTimeouts) -> bool {
        !self.has_queued_part() && self.messages.values().any(|message| message.has_timed_out(round, timeouts))
    }

    /// Returns the outbox identifiers of the delivered messages whose timeout has ended in `round`.
    pub fn list_overdue_messages(&self, round: Round, timeouts: ResendTimeouts) -> Vec<u64> {
        let is_overdue = |message: &&UnconfirmedMessage| {
            message.reported_stage == Stage::Delivered && message.has_timed_out(round, timeouts)
        };
        self.messages.values().filter(is_overdue).filter_map(|message| message.outbox_id).collect()
    }

    /// Returns the earliest round from which the timeout of a message counts that is not backing off.
    pub fn find_timeout_start(&self) -> Option<Round> {
        let messages = self.messages.values().filter(|message| !message.is_backing_off());
        messages.filter_map(UnconfirmedMessage::find_timeout_start).min()
    }

    /// Returns whether a suspended message waits for its timeout.
    pub fn is_backing_off(&self) -> bool {
        self.messages.values().any(UnconfirmedMessage::is_backing_off)
    }
}
