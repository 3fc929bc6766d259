//! The outbox: queueing, the choice of each round's payload, and the states of messages.

use qpost_protocol::{ClientId, Round, SubmissionId};
use serde::{Deserialize, Serialize};

use super::agenda::Task;
use super::timeline::MessageReference;
use super::{COUNTERS, OUTBOX, OUTBOX_TEXTS, SINGLE_KEY, Transaction};
use crate::conversation::{CellIndex, CellResult, Frame, Transition};
use crate::directory::Contact;
use crate::envelope::MessageSecret;
use crate::error::{ClientError, Result};
use crate::{Event, MessageState, OutboxMessage};

/// The conversations whose retention is checked in one round, which bounds the work before a submission.
const MAX_RETENTION_CHECKS: usize = 4;

/// The sizes of the inbox and the outbox, and the cells that could not be read.
#[derive(Default, Serialize, Deserialize)]
pub struct Counters {
    pub inbox_count: u64,
    pub outbox_count: u64,
    pub unsent_count: u64,
    pub undecryptable_count: u64,
    /// The expired cells at the latest [`Event::CellsMissed`].
    pub(super) reported_expired_count: u64,
    next_outbox_id: u64,
    pub(super) next_inbox_index: u64,
}

/// What a real submission carries.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Cargo {
    peer: ClientId,
    /// `None` if the cell has only receipts or a session request.
    cell: Option<CellIndex>,
    is_request: bool,
}

fn is_unsent(state: MessageState) -> bool {
    matches!(state, MessageState::Queued | MessageState::Resending)
}

impl Transaction<'_> {
    /// Applies `function` to the counters, and returns its result.
    pub(super) fn update_counters<T>(&mut self, function: impl FnOnce(&mut Counters) -> T) -> Result<T> {
        let mut counters = self.get_single(COUNTERS)?;
        let output = function(&mut counters);
        self.insert(COUNTERS, SINGLE_KEY, &counters)?;
        Ok(output)
    }

    /// Appends `text` to the outbox, and returns its outbox identifier.
    pub fn queue_message(&mut self, to: Contact, text: String, nonce: u32, unix_millis: u64) -> Result<u64> {
        let id = self.update_counters(|counters| {
            counters.unsent_count += 1;
            counters.outbox_count += 1;
            counters.next_outbox_id += 1;
            counters.next_outbox_id - 1
        })?;
        self.add_contact(&to)?;
        self.update_peer(to.id, |_, peer| {
            peer.conversation.outgoing.queue_message(id, nonce, text.len(), unix_millis);
            Ok(())
        })?;
        self.append_to_timeline(&to, MessageReference::Outbox(id))?;
        let (state, byte_count) = (MessageState::Queued, text.len());
        let message =
            OutboxMessage { id, to: to.name, to_id: to.id, state, byte_count, queued_unix_millis: unix_millis };
        self.insert(OUTBOX, (id, 0, 0), &message)?;
        self.insert_text(OUTBOX_TEXTS, (id, 0, 0), to.id, &text)?;
        self.events.push(Event::Queued { id, to: to.id });
        Ok(id)
    }

    pub(super) fn remove_from_outbox(&mut self, id: u64) -> Result<()> {
        let was_unsent = self.get(OUTBOX, (id, 0, 0))?.is_some_and(|message| is_unsent(message.state));
        self.update_counters(|counters| {
            counters.outbox_count = counters.outbox_count.saturating_sub(1);
            counters.unsent_count = counters.unsent_count.saturating_sub(was_unsent.into());
        })?;
        self.remove(OUTBOX, (id, 0, 0))?;
        self.remove(OUTBOX_TEXTS, (id, 0, 0))
    }

    /// Returns what to submit in `round`: the oldest queued fragment, else the oldest due session
    /// request, else the oldest due receipts if more than `max_receipt_backlog` peers have some, else `None`.
    pub fn take_frame(
        &mut self,
        secret: &MessageSecret,
        round: Round,
        max_receipt_backlog: usize,
    ) -> Result<Option<(Contact, Frame, Cargo)>> {
        let sending_peer = self.list_due_peers(Task::SendFragment, u64::MAX, 1)?.pop();
        if sending_peer.is_none()
            && let Some((contact, frame)) = self.take_request(round)?
        {
            let cargo = Cargo { peer: contact.id, cell: None, is_request: true };
            return Ok(Some((contact, frame, cargo)));
        }
        let backlog = self.list_due_peers(Task::SendReceipts, round, max_receipt_backlog.saturating_add(1))?;
        let receipt_peer = backlog.first().copied().filter(|_| backlog.len() > max_receipt_backlog);
        let Some(id) = sending_peer.or(receipt_peer) else { return Ok(None) };
        self.update_peer(id, |records, peer| {
            let read_text = |id| records.get_erasable(OUTBOX_TEXTS, (id, 0, 0))?.ok_or(ClientError::UnknownMessage(id));
            let (payload, cell) = peer.conversation.take_payload(round, read_text)?;
            let frame = records.encrypt_payload(secret, &peer.contact, payload)?;
            Ok((peer.contact.clone(), frame, Cargo { peer: id, cell, is_request: false }))
        })
    }

    /// Records what became of `submission`, which carried `cargo`.
    pub fn record_result(&mut self, submission: SubmissionId, cargo: Cargo, result: CellResult) -> Result<()> {
        if cargo.is_request {
            let is_failed = result == CellResult::Failed;
            return if is_failed { self.schedule_request(cargo.peer, submission.round) } else { Ok(()) };
        }
        let transitions = self.update_peer(cargo.peer, |_, peer| {
            Ok(peer.conversation.record_result(cargo.cell, submission.round, result))
        })?;
        self.apply_transitions(submission.client, transitions.unwrap_or_default())
    }

    /// Resends or expires messages that have no receipt, and a cell of `last_expired_round` or earlier.
    pub fn apply_retention(&mut self, own_id: ClientId, last_expired_round: Round) -> Result<()> {
        for id in self.list_due_peers(Task::CheckRetention, last_expired_round, MAX_RETENTION_CHECKS)? {
            let transitions =
                self.update_peer(id, |_, peer| Ok(peer.conversation.outgoing.apply_retention(last_expired_round)))?;
            self.apply_transitions(own_id, transitions.unwrap_or_default())?;
        }
        Ok(())
    }

    pub(super) fn apply_transitions(&mut self, own_id: ClientId, transitions: Vec<Transition>) -> Result<()> {
        for Transition { outbox_id: id, state, rounds } in transitions {
            let mut message = self.get(OUTBOX, (id, 0, 0))?.ok_or(ClientError::UnknownMessage(id))?;
            let was_unsent = is_unsent(std::mem::replace(&mut message.state, state));
            self.insert(OUTBOX, (id, 0, 0), &message)?;
            self.update_counters(|counters| {
                counters.unsent_count =
                    (counters.unsent_count + u64::from(is_unsent(state))).saturating_sub(was_unsent.into());
            })?;
            let submissions = rounds.into_iter().map(|round| SubmissionId { round, client: own_id }).collect();
            self.events.push(match state {
                MessageState::Queued | MessageState::Resending => Event::Resend { id },
                MessageState::Saved => Event::Saved { id, submissions },
                MessageState::Delivered => Event::Delivered { id },
                MessageState::Read => Event::Receipted { id },
                MessageState::Expired => Event::Expired { id },
            });
        }
        Ok(())
    }
}
