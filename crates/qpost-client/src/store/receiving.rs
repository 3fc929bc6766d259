//! The inbox: fragments, their assembly in send order, and the receipts that arrive with them.

use std::collections::{BTreeMap, BTreeSet};

use qpost_field::Elements;
use qpost_messaging::UnreadCells;
use qpost_messaging::conversation::{Arrival, MessageHeader, Payload, Step, Watermark, count_fragments};
use qpost_protocol::contact::Contact;
use qpost_protocol::parameters::MAX_TEXT_BYTES;
use qpost_protocol::position::Position;
use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};

use super::approvals::FIRST_HIDDEN_INDICES;
use super::task_index::{Peer, Task};
use super::timeline::MessageReference;
use super::{
    ALL_KEYS, DEFERRED_CELLS, FRAGMENTS, HISTORY, INBOX, Key, Readable, Records, SINGLE_KEY, Table, Transaction,
};
use crate::error::Result;
use crate::polling::Backlog;
use crate::{Event, InboxMessage};

/// By peer and message identifier, for each tombstone in [`HISTORY`]: its submission round.
const TOMBSTONE_ROUNDS: Table<Round> = Table::new(101);
/// The inbox index after the highest that has been listed. The messages of release 0.2.0 count as listed.
const LISTED_END_INDEX: Table<u64> = Table::new(102);
/// Present from a restore or the replacement of a store until the next message arrives. A follower can have any index of an
/// earlier store, so the indices continue from the Unix time in milliseconds. Only a client that is online has corrected its clock.
pub(super) const PENDING_INDEX_RAISE: Table<()> = Table::new(132);

/// A cell whose claimed sender is not in the directory yet.
#[derive(Serialize, Deserialize)]
pub struct DeferredCell {
    pub position: Position,
    pub round: Round,
    pub body: Elements,
}

impl DeferredCell {
    pub fn get_key(&self) -> Key {
        (self.position.row, self.position.column as u64, 0)
    }
}

impl<Raw: Readable> Records<Raw> {
    /// Returns the messages from `start_index` on, except those of blocked contacts.
    pub fn list_inbox(&self, start_index: u64) -> Result<Vec<InboxMessage>> {
        let mut messages = self.list_erasable(INBOX, (start_index, 0, 0)..=*ALL_KEYS.end())?;
        let mut blocked_ids = BTreeSet::new();
        for id in BTreeSet::from_iter(messages.iter().map(|message| message.from_id)) {
            blocked_ids.extend(self.get_peer_state(id)?.is_blocked.then_some(id));
        }
        messages.retain(|message| !blocked_ids.contains(&message.from_id));
        Ok(messages)
    }

    /// Returns whether [`Transaction::record_inbox_listing`] would store nothing for `messages`, the list from `start_index`.
    pub fn is_listing_recorded(&self, start_index: u64, messages: &[InboxMessage]) -> Result<bool> {
        Ok(get_end_index(messages) <= self.get_listed_end_index()?
            && self.find_passed_indices(start_index, messages)?.is_empty())
    }

    fn get_listed_end_index(&self) -> Result<u64> {
        Ok(self.get(LISTED_END_INDEX, SINGLE_KEY)?.unwrap_or(u64::MAX))
    }

    /// Returns by peer the first index that `messages` omits, unless [`FIRST_HIDDEN_INDICES`] covers it. A listing from
    /// index 0 need not be a follower's, so it counts only for the messages that were never listed.
    fn find_passed_indices(&self, start_index: u64, messages: &[InboxMessage]) -> Result<BTreeMap<ClientId, u64>> {
        let mut next_index = if start_index == 0 { self.get_listed_end_index()? } else { start_index };
        let mut indices = BTreeMap::new();
        for &InboxMessage { index: listed_index, .. } in messages {
            if next_index < listed_index {
                for InboxMessage { from_id, index, .. } in
                    self.list_erasable(INBOX, (next_index, 0, 0)..=(listed_index - 1, 0, 0))?
                {
                    if self.get(FIRST_HIDDEN_INDICES, (from_id.0.into(), 0, 0))?.is_none_or(|first| index < first) {
                        indices.entry(from_id).or_insert(index);
                    }
                }
            }
            next_index = next_index.max(listed_index + 1);
        }
        Ok(indices)
    }
}

fn get_end_index(messages: &[InboxMessage]) -> u64 {
    messages.last().map_or(0, |message| message.index + 1)
}

impl Transaction<'_> {
    /// Like [`Self::list_inbox`], but records which hidden messages an unblocking must list again.
    pub fn record_inbox_listing(&mut self, start_index: u64) -> Result<Vec<InboxMessage>> {
        let messages = self.list_inbox(start_index)?;
        for (peer, index) in self.find_passed_indices(start_index, &messages)? {
            self.insert(FIRST_HIDDEN_INDICES, (peer.0.into(), 0, 0), &index)?;
        }
        if get_end_index(&messages) > self.get_listed_end_index()? {
            self.insert(LISTED_END_INDEX, SINGLE_KEY, &get_end_index(&messages))?;
        }
        Ok(messages)
    }

    /// Returns the watermark of the cells that are pending in `backlog`, and of the deferred ones.
    pub fn compute_watermark(&self, backlog: &Backlog, round: Round, retention_rounds: u64) -> Result<Watermark> {
        let deferred_row = self.list_values(DEFERRED_CELLS, ALL_KEYS, 1)?.pop().map(|cell| cell.position.row);
        let lowest_pending_row = backlog.find_lowest_pending_row().into_iter().chain(deferred_row).min();
        Ok(Watermark {
            round,
            retention_rounds: self.compute_timeout_rounds(round, retention_rounds)?,
            lowest_pending_row,
            lowest_scheduled_row: backlog.find_lowest_scheduled_row(),
        })
    }

    /// Reports the cells of `backlog` that have expired since the last call. A restored sender does not know that it
    /// sent them, so nothing else shows their loss.
    pub fn report_expired_cells(&mut self, backlog: &Backlog) -> Result<()> {
        let count = backlog.count_expired_cells();
        if self.update_counters(|counters| std::mem::replace(&mut counters.reported_expired_count, count))? < count {
            self.events.push(Event::CellsMissed);
        }
        Ok(())
    }

    /// Applies the receipts of an authenticated `payload`, and stores its new fragments. `is_answer` states that
    /// `sender` has accepted this client.
    pub(super) fn record_payload(
        &mut self,
        own_id: ClientId,
        sender: &Contact,
        payload: &Payload,
        is_answer: bool,
        arrival: Arrival,
    ) -> Result<()> {
        let sender_key = u64::from(sender.id.0);
        // A sender that is restored from before a cancellation submits the text after its tombstone, and expects it to be read.
        for fragment in payload.fragments.iter().filter(|fragment| fragment.has_text()) {
            let key = (sender_key, fragment.header.id, 0);
            if self.get(TOMBSTONE_ROUNDS, key)?.is_some_and(|round| round < payload.round) {
                self.remove(TOMBSTONE_ROUNDS, key)?;
                self.remove(HISTORY, key)?;
            }
        }
        self.update_peer(sender.id, |records, Peer { conversation, state, .. }| {
            // A receipt can cover the tombstone of a restored message, or the successor that took its sequence number. The
            // recipient answers that message with another receipt.
            let receipts = if records.has_undelivered_restored_message(&conversation.outgoing)? {
                [None; 2]
            } else {
                payload.receipts
            };
            let receipts = Vec::from_iter(receipts.into_iter().flatten());
            conversation.sealed.apply_receipts(&receipts, &conversation.outgoing);
            let transitions = conversation.outgoing.apply_receipts(receipts);
            records.apply_transitions(own_id, transitions)?;
            if is_answer {
                state.has_answered = true;
                records.apply_transitions(own_id, conversation.outgoing.resume_messages())?;
            }
            let find_in_history = |id| records.get(HISTORY, (sender_key, id, 0));
            for new in conversation.incoming.record_payload(payload, arrival, find_in_history)? {
                records.insert_text(FRAGMENTS, (sender_key, new.header.id, new.index.into()), sender.id, new)?;
            }
            Ok(())
        })?;
        Ok(())
    }

    /// Moves every message that is complete, and whose predecessor is read or unavailable, to the inbox.
    pub fn read_messages(
        &mut self,
        unread_cells: impl UnreadCells,
        is_revoked: impl Fn(ClientId) -> Result<bool>,
    ) -> Result<()> {
        for id in self.list_due_peers(Task::CheckGaps, u64::MAX)? {
            let watermark = unread_cells.get_watermark(id);
            self.update_peer(id, |records, Peer { contact, conversation, .. }| {
                let find_in_history = |records: &Self, message_id| records.get(HISTORY, (id.0.into(), message_id, 0));
                while let Some(step) = conversation.incoming.take_step(watermark, |id| find_in_history(records, id))? {
                    records.apply_step(contact, is_revoked(id)?, step)?;
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    fn apply_step(&mut self, sender: &Contact, is_sender_revoked: bool, step: Step) -> Result<()> {
        let (header, receipt, missing_count) = match step {
            Step::Read { header, receipt, missing_count } => (header, receipt, missing_count),
            Step::Keep => return Ok(()),
            Step::Discard(header) => return self.take_text(sender.id, header).map(drop),
            Step::Cancel { receipt, submission_round } => {
                self.insert(TOMBSTONE_ROUNDS, (sender.id.0.into(), receipt.id, 0), &submission_round)?;
                for index in 0..count_fragments(MAX_TEXT_BYTES) as u64 {
                    self.remove(FRAGMENTS, (sender.id.0.into(), receipt.id, index))?;
                }
                return self.insert(HISTORY, (sender.id.0.into(), receipt.id, 0), &receipt);
            }
        };
        let text = self.take_text(sender.id, header)?;
        let index = self.allocate_inbox_index()?;
        self.remove(PENDING_INDEX_RAISE, SINGLE_KEY)?;
        self.update_counters(|counters| counters.inbox_count += 1)?;
        if self.get(LISTED_END_INDEX, SINGLE_KEY)?.is_none() {
            self.insert(LISTED_END_INDEX, SINGLE_KEY, &index)?;
        }
        self.append_to_timeline(sender, MessageReference::Inbox(index))?;
        let (from, from_id, sent_unix_millis) = (sender.name.clone(), sender.id, header.sent_unix_millis);
        let message = InboxMessage { index, from, from_id, text, missing_count, is_sender_revoked, sent_unix_millis };
        self.insert_text(INBOX, (index, 0, 0), from_id, &message)?;
        self.insert(HISTORY, (from_id.0.into(), header.id, 0), &receipt)?;
        self.events.push(Event::Read { from: from_id, text: message.text, missing_count });
        Ok(())
    }

    pub(super) fn allocate_inbox_index(&mut self) -> Result<u64> {
        let min_index = self.get(PENDING_INDEX_RAISE, SINGLE_KEY)?.map_or(0, |()| self.unix_millis);
        self.update_counters(|counters| {
            counters.next_inbox_index = counters.next_inbox_index.max(min_index) + 1;
            counters.next_inbox_index - 1
        })
    }

    pub(super) fn remove_from_inbox(&mut self, index: u64) -> Result<()> {
        self.update_counters(|counters| counters.inbox_count = counters.inbox_count.saturating_sub(1))?;
        self.remove(INBOX, (index, 0, 0))
    }

    /// Removes the fragments of a message, and returns their concatenation with invalid UTF-8 replaced.
    fn take_text(&mut self, sender: ClientId, header: MessageHeader) -> Result<String> {
        let mut bytes = Vec::new();
        for index in 0..header.fragment_count {
            let key = (sender.0.into(), header.id, index.into());
            bytes.extend(self.get_erasable(FRAGMENTS, key)?.map(|fragment| fragment.bytes).unwrap_or_default());
            self.remove(FRAGMENTS, key)?;
        }
        Ok(String::from_utf8_lossy(&bytes).into_owned())
    }
}
