//! The outbox: queueing, the choice of each round's payload, and the states of messages.

use qpost_messaging::conversation::Frame;
use qpost_messaging::envelope::MessageSecret;
use qpost_messaging::messages::files::EncryptedFile;
use qpost_messaging::messages::{CompressedContent, IdleScope, MessageId, TimerSetting, Transition, TransitionKind};
use qpost_messaging::{CellOutcome, SubmittedPayload};
use qpost_protocol::contact::Contact;
use qpost_protocol::{ClientId, Round, SubmissionId};
use qpost_rounds::Directory;
use serde::{Deserialize, Serialize};

use super::held_messages::ORIGINAL_IDS;
use super::resends::REQUEUED_MESSAGES;
use super::task_index::{Peer, PeerState, Task};
use super::timeline::MessageReference;
use super::{COUNTERS, OUTBOX, OUTBOX_TEXTS, PEER_STATES, SINGLE_KEY, Table, Transaction};
use crate::ConversationId;
use crate::error::Result;
use crate::{Event, MessageState, OutboxRecord};

/// By outbox identifier, for each confirmed message that had several parts.
pub(super) const PART_COUNTS: Table<usize> = Table::with_version(155, 1);
/// Exceeds the cells that a client sends in one round.
const TURNS_PER_ROUND: u64 = 1 << 16;

/// The sizes of the inbox and the outbox, and the cells that could not be read.
#[derive(Default, Serialize, Deserialize)]
pub struct Counters {
    pub inbox_count: u64,
    pub outbox_count: u64,
    pub unsent_count: u64,
    pub undecryptable_count: u64,
    /// The expired cells at the latest [`Event::CellsMissed`].
    pub(super) reported_expired_count: u64,
    pub(super) next_outbox_id: u64,
    pub(super) next_inbox_index: u64,
}

impl Transaction<'_> {
    /// Applies `function` to the counters, and returns its result.
    pub(super) fn update_counters<T>(&mut self, function: impl FnOnce(&mut Counters) -> T) -> Result<T> {
        let mut counters = self.get_single(COUNTERS)?;
        let output = function(&mut counters);
        self.insert(COUNTERS, SINGLE_KEY, &counters)?;
        Ok(output)
    }

    /// Calls [`Self::queue_message_with_file`] without one.
    #[cfg(test)]
    pub fn queue_message(&mut self, to: Contact, text: String, content: &CompressedContent) -> Result<u64> {
        self.queue_message_with_file(to, text, content, None)
    }

    /// Appends `text` to the outbox, and returns its outbox identifier. `content` has the text and the manifest of `file`.
    pub fn queue_message_with_file(
        &mut self,
        to: Contact,
        text: String,
        content: &CompressedContent,
        file: Option<&EncryptedFile>,
    ) -> Result<u64> {
        let unix_millis = self.unix_millis;
        let id = self.update_counters(|counters| {
            counters.unsent_count += 1;
            counters.outbox_count += 1;
            counters.next_outbox_id += 1;
            counters.next_outbox_id - 1
        })?;
        self.add_contact(&to)?;
        let timer = self.get_timer_setting(to.id)?;
        self.update_peer_in_scope(to.id, IdleScope::Neighbors(Vec::new()), |records, peer| {
            let message_id = records.allocate_message_id(peer)?;
            records.record_overtaking(to.id, message_id)?;
            let sealed = records.seal_message(&peer.contact, message_id, &content.add_timer(timer))?;
            peer.conversation.outgoing.handle_new_message(message_id, id, unix_millis, &sealed);
            file.map_or(Ok(()), |file| records.queue_file(peer, message_id, id, file))
        })?;
        self.insert_outbox_message(&to, (id, MessageState::Queued), &text, timer)?;
        if self.get_draft(to.id)? == text {
            self.erase_draft_text(to.id)?;
        }
        self.events.push(Event::Queued { id, to: to.id });
        Ok(id)
    }

    /// Appends `text` to the conversation with `to`, as sent message `id` in `state`. The caller counts it.
    pub(super) fn insert_outbox_message(
        &mut self,
        to: &Contact,
        (id, state): (u64, MessageState),
        text: &String,
        timer: TimerSetting,
    ) -> Result<()> {
        let position = self.append_to_timeline(to, MessageReference::Outbox(id))?;
        self.record_timer((to.id, self.mailbox_ids[0]), position, MessageReference::Outbox(id), timer, None)?;
        let (byte_count, queued_unix_millis) = (text.len(), self.unix_millis);
        let message = OutboxRecord { id, to: to.name.clone(), to_id: to.id, state, byte_count, queued_unix_millis };
        self.insert(OUTBOX, (id, 0, 0), &message)?;
        self.insert_text(OUTBOX_TEXTS, (id, 0, 0), to.id, text)
    }

    /// Returns the identifier of a new or released message to `peer`.
    pub(super) fn allocate_message_id(&mut self, peer: &mut Peer) -> Result<MessageId> {
        let id = peer.conversation.outgoing.allocate_id(self.local_unix_millis, self.run_id as u32);
        self.record_group_audience(peer.contact.id, id).map(|()| id)
    }

    pub(super) fn remove_from_outbox(&mut self, id: u64) -> Result<()> {
        let was_unsent = self.get(OUTBOX, (id, 0, 0))?.is_some_and(|message| message.state.is_unsent());
        self.update_counters(|counters| {
            counters.outbox_count = counters.outbox_count.saturating_sub(1);
            counters.unsent_count = counters.unsent_count.saturating_sub(was_unsent.into());
        })?;
        self.remove(OUTBOX, (id, 0, 0))?;
        self.remove(REQUEUED_MESSAGES, (id, 0, 0))?;
        self.remove(PART_COUNTS, (id, 0, 0))?;
        self.remove(ORIGINAL_IDS, (id, 0, 0))?;
        self.remove(OUTBOX_TEXTS, (id, 0, 0))
    }

    /// Returns what to submit in `submission`. A due session request or receipt for `slot_owner` goes first, so
    /// that other mail never moves it. Otherwise it is the next peer's queued parts, and only without any, a file's chunk.
    ///
    /// No cell goes to a peer that is blocked, or that `directory` revokes or replaces.
    pub fn take_frame(
        &mut self,
        secret: &MessageSecret,
        directory: &Directory,
        submission: SubmissionId,
        slot_owner: Option<ClientId>,
    ) -> Result<Option<(Contact, Frame, SubmittedPayload)>> {
        if let Some(frame) = self.take_slot_frame(secret, directory, submission, slot_owner)? {
            return Ok(Some(frame));
        }
        for task in [Task::SendPart, Task::SendFileItem] {
            if let Some(id) = self.find_next_peer((task, submission.round), directory, &[])? {
                self.end_turn(task, id, submission.round)?;
                return self.take_peer_frame(secret, id, submission);
            }
        }
        Ok(None)
    }

    /// Returns the due session request or receipts for `slot_owner`.
    pub fn take_slot_frame(
        &mut self,
        secret: &MessageSecret,
        directory: &Directory,
        submission: SubmissionId,
        slot_owner: Option<ClientId>,
    ) -> Result<Option<(Contact, Frame, SubmittedPayload)>> {
        let round = submission.round;
        self.record_sending_round(round)?;
        self.date_settings(round)?;
        if let Some(peer) = slot_owner.map(|id| self.get_peer(id)).transpose()?
            && peer.can_use_slot(directory)?
        {
            if !peer.conversation.outgoing.has_queued_part() {
                self.schedule_restore_request(peer.contact.id)?;
            }
            if let Some(frame) = self.take_request(peer.contact.id, round)? {
                let submitted = SubmittedPayload { peer: peer.contact.id, part_keys: Vec::new(), is_request: true };
                return Ok(Some((peer.contact, frame, submitted)));
            }
            if peer.conversation.is_receipt_due(round) || self.is_withdrawal_due(peer.contact.id)? {
                return self.take_peer_frame(secret, peer.contact.id, submission);
            }
        }
        Ok(None)
    }

    fn take_peer_frame(
        &mut self,
        secret: &MessageSecret,
        id: ClientId,
        submission: SubmissionId,
    ) -> Result<Option<(Contact, Frame, SubmittedPayload)>> {
        self.record_withdrawal_submission(id, submission)?;
        self.update_peer_in_scope(id, IdleScope::Neighbors(Vec::new()), |records, peer| {
            let sealed_messages = records.load_next_messages(peer, MessageId(u64::MAX))?;
            let (chunk, timer) = (records.load_next_chunk(peer)?, records.get_timer_setting(id)?);
            let held_ids = records.list_held_file_ids(id)?;
            let settings = (timer, records.list_earlier_settings(peer, timer)?);
            let payload =
                peer.conversation.poll_payload_with_chunk(submission, &sealed_messages, chunk, settings, &held_ids);
            let submitted_payload =
                SubmittedPayload { peer: id, part_keys: payload.list_part_keys(), is_request: false };
            Ok((peer.contact.clone(), records.encrypt_payload(secret, &peer.contact, payload)?, submitted_payload))
        })
    }

    /// Returns the peers with `task`, in the order of their turns.
    fn list_turns(&self, task: Task) -> Result<Vec<(ClientId, PeerState)>> {
        let mut candidates = Vec::new();
        for id in self.list_due_peers(task, u64::MAX)? {
            candidates.push((id, self.get_peer_state(id)?));
        }
        // The sort is stable, so peers without a previous cell stay in send order.
        candidates.sort_by_key(|(_, state)| state.last_turn);
        Ok(candidates)
    }

    /// Returns the contact with `task`, or the one of `groups`, whose previous cell is the oldest, among those that may get one
    /// in `round`.
    fn find_next_peer(
        &self,
        (task, round): (Task, Round),
        directory: &Directory,
        groups: &[ClientId],
    ) -> Result<Option<ClientId>> {
        let must_wait = |id| -> Result<bool> {
            let peer = self.get_peer(id)?;
            Ok(peer.is_held(directory)? || peer.conversation.outgoing.is_resend_rate_reached(round))
        };
        for (id, _) in self.list_turns(task)? {
            if groups.contains(&id) || (ConversationId::from_number(id).is_contact() && !must_wait(id)?) {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    /// Moves peer `id` behind the others with `task`.
    fn end_turn(&mut self, task: Task, id: ClientId, round: Round) -> Result<()> {
        let next_turn = self.list_turns(task)?.last().map_or(0, |(_, state)| state.last_turn).saturating_add(1);
        let last_turn = next_turn.max(round.saturating_mul(TURNS_PER_ROUND));
        self.insert(PEER_STATES, (id.0.into(), 0, 0), &PeerState { last_turn, ..self.get_peer_state(id)? })
    }

    /// Returns the one of `groups` that gets the cell of `round`, unless it is a contact's turn.
    pub fn select_next_group(
        &mut self,
        directory: &Directory,
        round: Round,
        groups: &[ClientId],
    ) -> Result<Option<ClientId>> {
        let next =
            if groups.is_empty() { None } else { self.find_next_peer((Task::SendPart, round), directory, groups)? };
        next.filter(|&id| !ConversationId::from_number(id).is_contact())
            .map(|id| self.end_turn(Task::SendPart, id, round).map(|()| id))
            .transpose()
    }

    /// Moves `peer` before the others, because the network has refused or lost its cell.
    pub fn prioritize_peer(&mut self, peer: ClientId) -> Result<()> {
        let state = PeerState { last_turn: 0, ..self.get_peer_state(peer)? };
        self.insert(PEER_STATES, (peer.0.into(), 0, 0), &state)
    }

    /// Records what became of `submission`, which carried `payload`.
    pub fn record_outcome(
        &mut self,
        submission: SubmissionId,
        payload: &SubmittedPayload,
        outcome: CellOutcome,
    ) -> Result<()> {
        if payload.is_request {
            let is_failed = outcome == CellOutcome::Failed;
            return if is_failed { self.schedule_request(payload.peer, submission.round) } else { Ok(()) };
        }
        if let CellOutcome::Delivered { .. } = outcome {
            self.remove_sent_frame(payload.peer, &payload.part_keys)?;
        }
        if payload.part_keys.is_empty() {
            self.handle_group_event(|group| group.handle_outcome(submission, outcome))?;
        }
        self.record_withdrawal_outcome(payload.peer, submission, outcome)?;
        // A message that is queued again can be idle when its earlier submission is delivered.
        let named_ids = Vec::from_iter(payload.part_keys.iter().map(|&(id, _)| MessageId(id)));
        self.update_peer_in_scope(payload.peer, IdleScope::Neighbors(named_ids), |records, peer| {
            records.apply_transitions(peer.conversation.handle_outcome(submission, outcome))
        })?;
        Ok(())
    }

    pub(super) fn apply_transitions(&mut self, transitions: Vec<Transition>) -> Result<()> {
        for Transition { outbox_id: id, kind } in transitions {
            let is_file = matches!(kind, TransitionKind::File(_));
            let (state, event) = match kind {
                TransitionKind::File(state) => (state, Event::FileProgressed { id, state }),
                TransitionKind::Resending => (MessageState::Resending, Event::Resend { id }),
                TransitionKind::Saved(submissions) => (MessageState::Saved, Event::Saved { id, submissions }),
                TransitionKind::Delivered => (MessageState::Delivered, Event::Delivered { id }),
                TransitionKind::Confirmed { part_count } => {
                    if part_count > 1 {
                        self.insert(PART_COUNTS, (id, 0, 0), &part_count)?;
                    }
                    (MessageState::Read, Event::Receipted { id })
                }
            };
            let (state, mut message) = (self.combine_states(id, state, is_file)?, self.get_outbox_record(id)?);
            let was_unsent = std::mem::replace(&mut message.state, state).is_unsent();
            self.insert(OUTBOX, (id, 0, 0), &message)?;
            self.update_counters(|counters| {
                counters.unsent_count =
                    (counters.unsent_count + u64::from(state.is_unsent())).saturating_sub(was_unsent.into());
            })?;
            self.start_sent_timer(id, state)?;
            if state.is_unsent() && !was_unsent {
                self.update_resend_record(id, |record| record.resend_count += 1)?;
                // A deleted text to a group is never resent.
                if !ConversationId::from_number(message.to_id).is_contact() {
                    self.stop_timer(crate::MessageReference::Outbox(id))?;
                }
            }
            self.events.push(event);
        }
        Ok(())
    }
}
