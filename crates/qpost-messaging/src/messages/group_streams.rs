//! The messages of one writer to a group. They have no receipts, so the delivery of a message raises the floor.

use std::collections::BTreeMap;

use qpost_protocol::SubmissionId;

use super::receipts::Receipts;
use super::transmission::{Stage, Transmission};
use super::unconfirmed::{HeaderState, UnconfirmedMessage};
use super::{Action, History, HistoryEntry, Incoming, MessageId, Outgoing, Payload, SealedMessage, ShownMessage};
use crate::rules::is_rule_enabled;
use crate::{Arrival, Watermark};

impl UnconfirmedMessage {
    fn is_expired(&self, first_row: u64) -> bool {
        self.reported_stage == Stage::Delivered && !self.parts.iter().any(|part| part.may_be_lost(first_row))
    }

    fn is_deleted_and_queued(&self) -> bool {
        self.outbox_id.is_none() && self.is_queued()
    }
}

impl Outgoing {
    /// Returns a bound on the identifiers of the messages.
    pub fn get_highest_id(&self) -> MessageId {
        self.highest_id
    }

    /// Returns the oldest message with a queued part.
    pub fn find_first_queued_id(&self) -> Option<MessageId> {
        self.messages.iter().find(|(_, message)| message.is_queued()).map(|(&id, _)| id)
    }

    /// Queues every message again from the first one that is not delivered, and returns the sequence number of that one.
    /// Returns `None` while a cell has no outcome.
    pub(crate) fn start_group_epoch(&mut self) -> Option<u64> {
        let mut stages = self.messages.values().flat_map(|message| &message.parts).map(|part| part.get_stage());
        if !is_rule_enabled!(RepeatAtEpochChange) {
            return Some(self.chain_end.next_sequence);
        }
        if stages.any(|stage| matches!(stage, Stage::Submitted | Stage::Saved)) {
            return None;
        }
        let mut sequence = self.chain_end.next_sequence;
        for message in self.messages.values_mut().filter(|message| message.reported_stage < Stage::Delivered) {
            message.reset_parts();
            if let HeaderState::Sent(header) = &message.header {
                sequence = sequence.min(header.sequence);
            }
        }
        Some(sequence)
    }

    fn find_first_undelivered(&self) -> Option<(&MessageId, &UnconfirmedMessage)> {
        self.messages.iter().find(|(_, message)| message.get_stage() < Stage::Delivered)
    }

    /// Returns whether the next cell of a group only raises the floor, instead of resending a deleted message.
    pub fn is_floor_cell_due(&self) -> bool {
        self.find_first_undelivered().is_some_and(|(_, message)| message.is_deleted_and_queued())
    }

    /// Returns a bound on the messages that may leave, or `None` if no queued one may. A deleted message that is not delivered holds
    /// back the later ones, whose lower floors would otherwise replace that of its floor cell.
    pub(crate) fn find_last_sendable_id(&self) -> Option<MessageId> {
        let is_holding =
            |message: &UnconfirmedMessage| message.outbox_id.is_none() && message.get_stage() < Stage::Delivered;
        match self.messages.iter().find(|(_, message)| is_holding(message) && is_rule_enabled!(AwaitFloorCell)) {
            None => Some(MessageId(u64::MAX)),
            Some((&id, _)) if self.is_floor_cell_due() => Some(id),
            Some((&id, _)) => self.find_first_queued_id().filter(|&first| first < id).map(|_| MessageId(id.0 - 1)),
        }
    }

    /// Returns the payload of a group's cell, with as many of the first queued parts of `sealed_messages` as fit. A floor cell
    /// has none, and its outcome counts for the deleted messages that its floor passes.
    pub fn poll_group_payload(
        &mut self,
        submission: SubmissionId,
        sealed_messages: &BTreeMap<MessageId, SealedMessage>,
    ) -> Payload {
        let is_floor_cell = self.is_floor_cell_due();
        let mut floor = MessageId(self.highest_id.0.saturating_add(1));
        for (&id, message) in self.messages.iter_mut().filter(|(_, message)| message.get_stage() < Stage::Delivered) {
            if !message.is_deleted_and_queued() {
                floor = id;
                break;
            }
            message.parts.fill(Transmission::Submitted(submission));
        }
        let parts = if is_floor_cell { Vec::new() } else { self.poll_parts(submission, sealed_messages) };
        let floor = if is_floor_cell && !is_rule_enabled!(SendFloorCell) { MessageId::default() } else { floor };
        Payload { round: submission.round, floor, parts, ..Payload::default() }
    }

    /// Returns whether the cells of the oldest message precede `first_row`, so that no restart can lose them.
    pub fn has_expired_message(&self, first_row: u64) -> bool {
        self.messages.values().next().is_some_and(|message| message.is_expired(first_row))
    }

    /// Removes the messages whose cells precede `first_row`. Returns the outbox identifier and the part count of each.
    pub fn remove_expired_messages(&mut self, first_row: u64) -> Vec<(u64, usize)> {
        let expired = self.messages.extract_if(.., |_, message| message.is_expired(first_row));
        expired.filter_map(|(_, message)| Some((message.outbox_id?, message.parts.len()))).collect()
    }
}

impl Incoming {
    /// Records the parts of a group's cell. No message before `first_sequence` is missing. `find_entry` reads the history.
    pub fn handle_group_payload<E>(
        &mut self,
        mut payload: Payload,
        first_sequence: Option<u64>,
        arrival: Arrival,
        find_entry: impl Fn(MessageId) -> Result<Option<HistoryEntry>, E>,
    ) -> Result<Vec<Action>, E> {
        let mut history = History::new();
        for part in &mut payload.parts {
            if let Some(header) = part.header.as_mut().filter(|header| Some(header.sequence) <= first_sequence) {
                header.previous_id = None;
            }
            for id in [part.id].into_iter().chain(part.header.as_ref().and_then(|header| header.previous_id)) {
                history.extend(find_entry(id)?.map(|entry| (id, entry)));
            }
        }
        self.position.next_sequence = self.position.next_sequence.max(first_sequence.unwrap_or(0));
        self.handle_floor(&payload, true, arrival);
        // A writer does not resend a predecessor that has expired unread, so an absence must not delay the timeout.
        let arrival = Arrival { round: arrival.round.min(payload.round), ..arrival };
        Ok(self.handle_payload(payload, arrival, &history, &mut Receipts::default()))
    }

    /// Waits for the predecessors that a restart may have lost, if it has lost the cell that stated the floor. The writer resends
    /// them and that cell.
    pub fn handle_group_rollback(&mut self, first_lost_row: u64) {
        if self.floor.row >= first_lost_row && is_rule_enabled!(LowerFloorAfterRollback) {
            self.floor.id = MessageId::default();
        }
    }

    /// Shows each complete message of a group's writer that need not wait any longer, or all without a `watermark`.
    pub fn poll_group_messages(&mut self, watermark: Option<Watermark>) -> (Vec<ShownMessage>, Vec<Action>) {
        match watermark {
            Some(watermark) => self.poll_messages(watermark, &mut Receipts::default()),
            None => self.handle_reveal(&mut Receipts::default()),
        }
    }
}
