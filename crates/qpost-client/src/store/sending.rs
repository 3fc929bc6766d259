//! The outbox: queueing, the choice of each round's payload, and the states of messages.

use std::collections::BTreeSet;

use qpost_keystore::Identity;
use qpost_messaging::SubmittedPayload;
use qpost_messaging::conversation::{
    CellResult, Conversation, ERASED_OUTBOX_ID, FragmentIndex, Frame, ResendTimeouts, Transition,
};
use qpost_messaging::envelope::MessageSecret;
use qpost_protocol::contact::Contact;
use qpost_protocol::restart::RestartRecord;
use qpost_protocol::{ClientId, Round, SubmissionId};
use qpost_rounds::{Directory, PublicFiles};
use serde::{Deserialize, Serialize};

use super::task_index::{Peer, Task};
use super::timeline::MessageReference;
use super::{
    ALL_KEYS, COUNTERS, DRAFTS, FRAGMENT_MAILBOXES, OUTBOX, OUTBOX_TEXTS, PEER_STATES, PEERS, SAVED_MESSAGES,
    SINGLE_KEY, Table, Transaction,
};
use crate::error::{ClientError, Result};
use crate::{Event, MessageState, OutboxRecord};

/// By outbox identifier, for each message that was queued again or has timed out after it had been saved.
pub(super) const REQUEUED_MESSAGES: Table<ResendRecord> = Table::new(75);
/// The round of the latest scan for messages that are backing off or sealed. [`Task::CheckRetention`] omits them, because their
/// peers would be due in every round.
const BACKOFF_SCAN_ROUND: Table<Round> = Table::new(76);
const BACKOFF_SCANS_PER_RETENTION: u64 = 16;
/// By peer, from a restart that has lost rows until the peer is not held.
const PENDING_RESENDS: Table<ClientId> = Table::new(78);
/// By peer: the latest round with a cell to it, and the fragments of all cells of that round.
const ROUND_FRAGMENTS: Table<(Round, Vec<FragmentIndex>)> = Table::new(79);
/// The generation of the latest restart of the network that the outbox and the backlog reflect.
const RESTART_GENERATION: Table<u64> = Table::new(73);
/// The list of restarts that ended with that generation.
const KNOWN_RESTARTS: Table<Vec<RestartRecord>> = Table::new(106);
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

/// The resends of a message since it was first saved.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ResendRecord {
    pub resend_count: u64,
    /// Whether a timeout has ended while the message was delivered.
    pub has_timed_out: bool,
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
    pub fn queue_message(&mut self, to: Contact, text: String, nonce: u32) -> Result<u64> {
        let (local_unix_millis, unix_millis) = (self.local_unix_millis, self.unix_millis);
        let id = self.update_counters(|counters| {
            counters.unsent_count += 1;
            counters.outbox_count += 1;
            counters.next_outbox_id += 1;
            counters.next_outbox_id - 1
        })?;
        self.add_contact(&to)?;
        self.update_peer(to.id, |_, peer| {
            peer.conversation.outgoing.queue_message(id, nonce, text.len(), local_unix_millis, unix_millis);
            Ok(())
        })?;
        self.append_to_timeline(&to, MessageReference::Outbox(id))?;
        let (state, byte_count) = (MessageState::Queued, text.len());
        let message =
            OutboxRecord { id, to: to.name, to_id: to.id, state, byte_count, queued_unix_millis: unix_millis };
        self.insert(OUTBOX, (id, 0, 0), &message)?;
        self.insert_text(OUTBOX_TEXTS, (id, 0, 0), to.id, &text)?;
        if self.get_draft(to.id)? == text {
            self.remove(DRAFTS, (to.id.0.into(), 0, 0))?;
        }
        self.events.push(Event::Queued { id, to: to.id });
        Ok(id)
    }

    pub(super) fn remove_from_outbox(&mut self, id: u64) -> Result<()> {
        let was_unsent = self.get(OUTBOX, (id, 0, 0))?.is_some_and(|message| message.state.is_unsent());
        self.update_counters(|counters| {
            counters.outbox_count = counters.outbox_count.saturating_sub(1);
            counters.unsent_count = counters.unsent_count.saturating_sub(was_unsent.into());
        })?;
        self.remove(OUTBOX, (id, 0, 0))?;
        self.remove(SAVED_MESSAGES, (id, 0, 0))?;
        self.remove(REQUEUED_MESSAGES, (id, 0, 0))?;
        self.remove(FRAGMENT_MAILBOXES, (id, 0, 0))?;
        self.remove(OUTBOX_TEXTS, (id, 0, 0))
    }

    /// Returns what to submit in one cell of `round`. A due session request or receipt for `slot_owner` goes first, so
    /// that other mail never moves it. Otherwise it is the next peer's queued fragments.
    ///
    /// Every real cell comes from here, and none goes to a peer that is blocked, or that `directory` revokes or replaces.
    pub fn take_frame(
        &mut self,
        secret: &MessageSecret,
        directory: &Directory,
        round: Round,
        slot_owner: Option<ClientId>,
    ) -> Result<Option<(Contact, Frame, SubmittedPayload)>> {
        let mut recipient = None;
        if let Some(peer) = slot_owner.map(|id| self.get_peer(id)).transpose()?
            && peer.is_accepted()
            && !peer.is_held(directory)?
        {
            if peer.conversation.outgoing.find_queued_message().is_none() {
                self.schedule_restore_request(peer.contact.id)?;
            }
            if let Some(frame) = self.take_request(peer.contact.id, round)? {
                let submitted = SubmittedPayload { peer: peer.contact.id, fragments: Vec::new(), is_request: true };
                return Ok(Some((peer.contact, frame, submitted)));
            }
            let due_round = peer.conversation.incoming.get_receipt_due_round();
            if due_round.is_some_and(|due_round| due_round <= round) && !self.would_repeat_fragment(&peer, round)? {
                recipient = slot_owner;
            }
        }
        if recipient.is_none() {
            recipient = self.select_next_peer(directory, round)?;
        }
        let Some(id) = recipient else { return Ok(None) };
        self.update_peer(id, |records, peer| {
            let read_text = |id| records.get_erasable(OUTBOX_TEXTS, (id, 0, 0))?.ok_or(ClientError::UnknownMessage(id));
            let payload = match peer.conversation.sealed.is_next(&peer.conversation.outgoing) {
                true => {
                    peer.conversation.take_sealed_payload(round, |id| records.find_sealed_text(&peer.contact, id))?
                }
                false => peer.conversation.take_payload(round, read_text)?,
            };
            let submitted_payload =
                SubmittedPayload { peer: id, fragments: payload.list_fragment_indices(), is_request: false };
            let fragments = [records.list_round_fragments(id, round)?, payload.list_fragment_indices()].concat();
            records.insert(ROUND_FRAGMENTS, (id.0.into(), 0, 0), &(round, fragments))?;
            Ok((peer.contact.clone(), records.encrypt_payload(secret, &peer.contact, payload)?, submitted_payload))
        })
    }

    fn list_round_fragments(&self, peer: ClientId, round: Round) -> Result<Vec<FragmentIndex>> {
        let record = self.get(ROUND_FRAGMENTS, (peer.0.into(), 0, 0))?;
        Ok(record.filter(|record| record.0 == round).map(|record| record.1).unwrap_or_default())
    }

    /// Returns whether a fragment for `peer` is queued again after another mailbox took it in `round`. A result names only the
    /// fragment and the round, so that of the earlier cell would count for the later one.
    fn would_repeat_fragment(&self, peer: &Peer, round: Round) -> Result<bool> {
        let fragments = self.list_round_fragments(peer.contact.id, round)?;
        let Conversation { outgoing, sealed, .. } = &peer.conversation;
        Ok(fragments.into_iter().any(|fragment| outgoing.is_queued(fragment) || sealed.is_queued(fragment)))
    }

    /// Returns the peer with a queued fragment whose previous cell is the oldest, and moves it behind the others.
    fn select_next_peer(&mut self, directory: &Directory, round: Round) -> Result<Option<ClientId>> {
        let mut candidates = Vec::new();
        for id in self.list_due_peers(Task::SendFragment, u64::MAX)? {
            candidates.push((id, self.get_peer_state(id)?));
        }
        // The sort is stable, so peers without a previous cell stay in send order.
        candidates.sort_by_key(|(_, state)| state.last_turn);
        let next_turn = candidates.last().map_or(0, |(_, state)| state.last_turn).saturating_add(1);
        for (id, mut state) in candidates {
            let peer = self.get_peer(id)?;
            if peer.conversation.can_submit_fragment()
                && !peer.is_held(directory)?
                && !self.would_repeat_fragment(&peer, round)?
            {
                state.last_turn = next_turn.max(round.saturating_mul(TURNS_PER_ROUND));
                self.insert(PEER_STATES, (id.0.into(), 0, 0), &state)?;
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    /// Records what became of `submission`, which carried `submitted_payload`.
    pub fn record_result(
        &mut self,
        own_id: ClientId,
        submission: SubmissionId,
        submitted_payload: &SubmittedPayload,
        result: CellResult,
    ) -> Result<()> {
        if submitted_payload.is_request {
            let is_failed = result == CellResult::Failed;
            return if is_failed { self.schedule_request(submitted_payload.peer, submission.round) } else { Ok(()) };
        }
        if result == CellResult::Delivered {
            self.remove_sent_frame(submitted_payload.peer, &submitted_payload.fragments)?;
        }
        let transitions = self.update_peer(submitted_payload.peer, |records, peer| {
            for &(sequence, index) in &submitted_payload.fragments {
                let Some(id) = peer.conversation.outgoing.find_submitted_message((sequence, index), submission.round)
                else {
                    continue;
                };
                let mut mailboxes = records.get(FRAGMENT_MAILBOXES, (id, 0, 0))?.unwrap_or_default();
                if mailboxes.insert(index, submission.client).unwrap_or(own_id) != submission.client {
                    records.insert(FRAGMENT_MAILBOXES, (id, 0, 0), &mailboxes)?;
                }
            }
            Ok(peer.conversation.record_result(&submitted_payload.fragments, submission.round, result))
        })?;
        self.apply_transitions(own_id, transitions.unwrap_or_default())
    }

    /// Resends or suspends the messages that have no receipt, and whose timeout has ended in `round`. Those of a held
    /// peer are only marked as overdue, because it may have them, and they would be shown as not sent.
    pub fn apply_timeouts(
        &mut self,
        identity: &Identity,
        files: &PublicFiles,
        round: Round,
        retention_rounds: u64,
    ) -> Result<()> {
        if self.complete_saved_index()? {
            self.create_restore_prekeys()?;
        }
        self.apply_pending_resends(identity.get_id(), files)?;
        let due_ids = self.take_timeout_peers(round, retention_rounds)?;
        let ids = self.remove_held_peers(files, due_ids.clone())?;
        let mut held_peers = Vec::from_iter(due_ids.into_iter().filter(|id| !ids.contains(id)).map(|id| (id, round)));
        if self.get_single(BACKOFF_SCAN_ROUND)? == round {
            // A peer with a queued fragment is never due, so each scan covers the timeouts that end before the next.
            let queued_ids = self.list_due_peers(Task::SendFragment, u64::MAX)?;
            let other_ids = BTreeSet::from_iter(self.remove_held_peers(files, queued_ids.clone())?);
            let last_round = round.saturating_add((retention_rounds / BACKOFF_SCANS_PER_RETENTION).saturating_sub(1));
            held_peers.extend(queued_ids.into_iter().filter(|id| !other_ids.contains(id)).map(|id| (id, last_round)));
        }
        for (id, round) in held_peers {
            let timeouts = ResendTimeouts::derive_for_peer(&identity.seed, id, retention_rounds);
            let outbox_ids = self.update_peer(id, |_, peer| {
                // Whoever has a revoked device can decrypt the texts that are sealed for it.
                peer.conversation.sealed = Default::default();
                Ok(peer.conversation.outgoing.list_overdue_messages(round, timeouts))
            })?;
            self.mark_overdue_messages(outbox_ids.unwrap_or_default())?;
        }
        self.apply_peer_timeouts(identity, ids, round, retention_rounds)
    }

    /// The same for all peers.
    #[cfg(test)]
    pub fn apply_retention(&mut self, identity: &Identity, round: Round, retention_rounds: u64) -> Result<()> {
        let ids = self.take_timeout_peers(round, retention_rounds)?;
        self.apply_peer_timeouts(identity, ids, round, retention_rounds)
    }

    /// Returns the peers for which a timeout may have ended in `round`.
    fn take_timeout_peers(&mut self, round: Round, retention_rounds: u64) -> Result<Vec<ClientId>> {
        let last_due_round = round.checked_sub(ResendTimeouts::get_min_timeout_rounds(retention_rounds));
        let mut ids =
            last_due_round.map_or(Ok(Vec::new()), |round| self.list_due_peers(Task::CheckRetention, round))?;
        if round.abs_diff(self.get_single(BACKOFF_SCAN_ROUND)?) >= retention_rounds / BACKOFF_SCANS_PER_RETENTION {
            self.insert(BACKOFF_SCAN_ROUND, SINGLE_KEY, &round)?;
            for Peer { contact, conversation, .. } in self.list_values(PEERS, ALL_KEYS, usize::MAX)? {
                let is_due = conversation.outgoing.is_backing_off() || conversation.sealed.has_messages();
                ids.extend((is_due && !ids.contains(&contact.id)).then_some(contact.id));
            }
        }
        Ok(ids)
    }

    fn apply_peer_timeouts(
        &mut self,
        identity: &Identity,
        ids: Vec<ClientId>,
        round: Round,
        retention_rounds: u64,
    ) -> Result<()> {
        for id in ids {
            let timeouts = ResendTimeouts::derive_for_peer(&identity.seed, id, retention_rounds);
            let transitions = self.update_peer(id, |_, peer| {
                peer.conversation.sealed.apply_retention(round, timeouts);
                Ok(peer.conversation.outgoing.apply_retention(round, timeouts))
            })?;
            let transitions = transitions.unwrap_or_default();
            self.mark_overdue_messages(transitions.iter().map(|transition| transition.outbox_id))?;
            self.apply_transitions(identity.get_id(), transitions)?;
        }
        Ok(())
    }

    /// Records that the timeouts of `outbox_ids` have ended, for those that are delivered.
    fn mark_overdue_messages(&mut self, outbox_ids: impl IntoIterator<Item = u64>) -> Result<()> {
        for id in outbox_ids {
            if self.get(OUTBOX, (id, 0, 0))?.is_some_and(|record| record.state == MessageState::Delivered)
                && !self.get(REQUEUED_MESSAGES, (id, 0, 0))?.is_some_and(|record| record.has_timed_out)
            {
                self.update_resend_record(id, |record| record.has_timed_out = true)?;
            }
        }
        Ok(())
    }

    fn update_resend_record(&mut self, outbox_id: u64, function: impl FnOnce(&mut ResendRecord)) -> Result<()> {
        let mut record = self.get(REQUEUED_MESSAGES, (outbox_id, 0, 0))?.unwrap_or_default();
        function(&mut record);
        self.insert(REQUEUED_MESSAGES, (outbox_id, 0, 0), &record)
    }

    fn remove_held_peers(&self, files: &PublicFiles, ids: Vec<ClientId>) -> Result<Vec<ClientId>> {
        if ids.is_empty() {
            return Ok(ids);
        }
        let (directory, mut other_ids) = (files.open_directory()?, Vec::new());
        for id in ids {
            other_ids.extend((!self.get_peer(id)?.is_held(&directory)?).then_some(id));
        }
        Ok(other_ids)
    }

    /// Records `restarts` if they have a new generation. Returns the previous generation, and the first of the known restarts
    /// that they supersede.
    pub fn record_restarts(&mut self, restarts: &[RestartRecord]) -> Result<(u64, Option<RestartRecord>)> {
        let (known_generation, mut superseded) = (self.get_single(RESTART_GENERATION)?, None);
        let generation = restarts.iter().map(|restart| restart.generation).fold(known_generation, u64::max);
        if generation > known_generation {
            let is_omitted = |known: &RestartRecord| {
                known.generation > 0 && restarts.iter().all(|restart| restart.generation != known.generation)
            };
            superseded = self.get_single(KNOWN_RESTARTS)?.into_iter().rev().take_while(is_omitted).last();
            self.insert(RESTART_GENERATION, SINGLE_KEY, &generation)?;
            self.insert(KNOWN_RESTARTS, SINGLE_KEY, &restarts.to_vec())?;
        }
        Ok((known_generation, superseded))
    }

    /// Resends the delivered cells that have no receipt, because a restart has lost rows. A sender does not know the
    /// rows of its cells.
    pub fn resend_delivered_messages(&mut self, own_id: ClientId, files: &PublicFiles) -> Result<()> {
        for Peer { contact, conversation, .. } in self.list_values(PEERS, ALL_KEYS, usize::MAX)? {
            if conversation.outgoing.has_messages() || conversation.sealed.has_messages() {
                self.insert(PENDING_RESENDS, (contact.id.0.into(), 0, 0), &contact.id)?;
            }
        }
        self.apply_pending_resends(own_id, files)
    }

    fn apply_pending_resends(&mut self, own_id: ClientId, files: &PublicFiles) -> Result<()> {
        for id in self.remove_held_peers(files, self.list_values(PENDING_RESENDS, ALL_KEYS, usize::MAX)?)? {
            self.remove(PENDING_RESENDS, (id.0.into(), 0, 0))?;
            let transitions = self.update_peer(id, |_, peer| {
                peer.conversation.sealed.requeue_messages();
                Ok(peer.conversation.outgoing.requeue_delivered_messages())
            })?;
            self.apply_transitions(own_id, transitions.unwrap_or_default())?;
        }
        Ok(())
    }

    pub(super) fn apply_transitions(&mut self, own_id: ClientId, transitions: Vec<Transition>) -> Result<()> {
        for Transition { outbox_id: id, state, rounds } in transitions {
            if id == ERASED_OUTBOX_ID {
                continue;
            }
            let mut message = self.get_outbox_record(id)?;
            let was_unsent = std::mem::replace(&mut message.state, state).is_unsent();
            self.insert(OUTBOX, (id, 0, 0), &message)?;
            self.update_counters(|counters| {
                counters.unsent_count =
                    (counters.unsent_count + u64::from(state.is_unsent())).saturating_sub(was_unsent.into());
            })?;
            if state.is_unsent() && !was_unsent {
                self.update_resend_record(id, |record| record.resend_count += 1)?;
            }
            match state {
                MessageState::Saved => self.insert(SAVED_MESSAGES, (id, 0, 0), &())?,
                _ => self.remove(SAVED_MESSAGES, (id, 0, 0))?,
            }
            let mailboxes = self.get(FRAGMENT_MAILBOXES, (id, 0, 0))?.unwrap_or_default();
            let create_id = |(round, index)| SubmissionId { round, client: *mailboxes.get(&index).unwrap_or(&own_id) };
            let submissions = rounds.into_iter().zip(0..).map(create_id).collect();
            self.events.push(match state {
                MessageState::Queued | MessageState::Resending => Event::Resend { id },
                MessageState::Saved => Event::Saved { id, submissions },
                MessageState::Delivered => Event::Delivered { id },
                MessageState::Read => Event::Receipted { id },
                MessageState::Expired => continue,
            });
        }
        Ok(())
    }
}
