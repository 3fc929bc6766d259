//! The inbox: the payloads that arrive, and the messages that they complete.

use std::collections::BTreeMap;

use qpost_field::Elements;
use qpost_messaging::envelope::MessageSecret;
use qpost_messaging::messages::{Action, Conversation, History, IdleScope, Message, ReceivedPayload, ShownMessage};
use qpost_messaging::{Arrival, UnreadCells, Watermark};
use qpost_protocol::contact::Contact;
use qpost_protocol::position::Position;
use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};

use super::approvals::FIRST_HIDDEN_INDICES;
use super::chunks::StoredChunk;
use super::groups::INBOX_GROUPS;
use super::inbox_listing::InboxListing;
use super::task_index::{Peer, Task};
use super::timeline::MessageReference;
use super::{
    ALL_KEYS, COUNTERS, DEFERRED_CELLS, HISTORY, INBOX, InboxRecord, Key, Readable, Records, SINGLE_KEY, Table,
    Transaction,
};
use crate::error::Result;
use crate::polling::Backlog;
use crate::{Event, InboxFilter, InboxMessage};

/// The inbox index before which a follower has passed every message. The messages of release 0.2.0 count as listed.
const LISTED_END_INDEX: Table<u64> = Table::new(102);
/// By peer: the same for a follower that selects senders.
const SENDER_END_INDICES: Table<u64> = Table::with_version(252, 1);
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
    /// Returns the messages from `start_index` on, except the direct ones of blocked contacts.
    #[cfg(test)]
    pub fn list_inbox(&self, start_index: u64) -> Result<Vec<InboxMessage>> {
        self.filter_inbox(&InboxFilter { start_index, ..InboxFilter::default() })
    }

    /// Returns whether [`Transaction::record_inbox_listing`] would store nothing for the `listing` of `filter`.
    pub fn is_listing_recorded(&self, filter: &InboxFilter, listing: &InboxListing) -> Result<bool> {
        Ok(self.find_new_end_indices(filter, &listing.messages)?.is_empty()
            && self.find_passed_indices(filter, listing)?.is_empty())
    }

    /// Like [`Self::filter_inbox`], but a follower's list ends before a hidden message that an unblocking would not list again.
    pub fn list_inbox_without_record(&self, filter: &InboxFilter) -> Result<Vec<InboxMessage>> {
        let mut listing = self.load_listing(filter)?;
        // A follower that asks for only the latest messages continues at the end of the inbox.
        let can_wait = filter.start_index > 0 || (filter.is_follower && filter.limit.is_none());
        let end_index = self.find_passed_indices(filter, &listing)?.into_values().min().filter(|_| can_wait);
        listing.messages.retain(|message| end_index.is_none_or(|end_index| message.index < end_index));
        Ok(listing.messages)
    }

    /// Returns the number of messages that wait for an earlier one, without those of blocked contacts.
    pub fn count_withheld_messages(&self) -> Result<usize> {
        let ids = self.list_due_peers(Task::CheckGaps, u64::MAX)?;
        let mut count: usize =
            ids.into_iter().map(|id| Ok(self.get_peer_flags(id)?.withheld_message_count)).sum::<Result<_>>()?;
        for group in self.list_waiting_groups()? {
            count += self.list_withheld_counts(group)?.into_iter().map(|(_, count)| count).sum::<usize>();
        }
        Ok(count)
    }

    /// Returns the index before which a follower has passed every message of `peer`, or with `None` of everybody.
    pub(super) fn get_listed_end_index(&self, peer: Option<ClientId>) -> Result<u64> {
        let peer_index = peer.map(|peer| self.get(SENDER_END_INDICES, (peer.0.into(), 0, 0))).transpose()?.flatten();
        Ok(self.get(LISTED_END_INDEX, SINGLE_KEY)?.unwrap_or(u64::MAX).max(peer_index.unwrap_or(0)))
    }

    /// Returns each value of [`Self::get_listed_end_index`] that rises once the caller of `filter` has got `messages`.
    fn find_new_end_indices(
        &self,
        filter: &InboxFilter,
        messages: &[InboxMessage],
    ) -> Result<BTreeMap<Option<ClientId>, u64>> {
        let (has_all_senders, mut indices) = (filter.from.is_empty(), BTreeMap::new());
        if has_all_senders {
            indices.insert(None, filter.start_index.min(self.get_single(COUNTERS)?.next_inbox_index));
        }
        // A result that reaches its limit can omit messages that nobody has got.
        let messages = messages.iter().filter(|_| filter.limit != Some(messages.len()));
        indices.extend(messages.map(|message| ((!has_all_senders).then_some(message.from_id), message.index + 1)));
        let find_rise = |(peer, index)| Ok((index > self.get_listed_end_index(peer)?).then_some((peer, index)));
        indices.into_iter().filter_map(|entry| find_rise(entry).transpose()).collect()
    }

    /// Returns by peer the first hidden index that `listing` passes, unless [`FIRST_HIDDEN_INDICES`] covers it. A listing from
    /// index 0 need not be a follower's, so without `is_follower` it counts only for the messages that were never listed.
    fn find_passed_indices(&self, filter: &InboxFilter, listing: &InboxListing) -> Result<BTreeMap<ClientId, u64>> {
        let mut indices = BTreeMap::new();
        for &(peer, index) in &listing.hidden_messages {
            if (filter.start_index > 0 || filter.is_follower || index >= self.get_listed_end_index(Some(peer))?)
                && self.get(FIRST_HIDDEN_INDICES, (peer.0.into(), 0, 0))?.is_none_or(|first| index < first)
            {
                indices.insert(peer, index);
            }
        }
        Ok(indices)
    }
}

impl Transaction<'_> {
    /// Like [`Self::filter_inbox`], but records which hidden messages an unblocking must list again.
    pub fn record_inbox_listing(&mut self, filter: &InboxFilter) -> Result<Vec<InboxMessage>> {
        let listing = self.load_listing(filter)?;
        for (peer, index) in self.find_passed_indices(filter, &listing)? {
            self.insert(FIRST_HIDDEN_INDICES, (peer.0.into(), 0, 0), &index)?;
        }
        for (peer, index) in self.find_new_end_indices(filter, &listing.messages)? {
            match peer {
                Some(peer) => self.insert(SENDER_END_INDICES, (peer.0.into(), 0, 0), &index)?,
                None => self.insert(LISTED_END_INDEX, SINGLE_KEY, &index)?,
            }
        }
        Ok(listing.messages)
    }

    /// Returns the watermark of the deferred cells.
    pub fn compute_watermark(&self, round: Round, retention_rounds: u64) -> Result<Watermark> {
        let deferred_row = self.list_values(DEFERRED_CELLS, ALL_KEYS, 1)?.pop().map(|cell| cell.position.row);
        Ok(Watermark {
            round,
            retention_rounds: self.compute_timeout_rounds(round, retention_rounds)?,
            lowest_pending_row: deferred_row,
            lowest_scheduled_row: None,
        })
    }

    /// Reports the cells of `backlog` that have expired since the last call. A restored sender does not know that it
    /// sent them, so nothing else shows their loss.
    pub fn report_expired_cells(&mut self, backlog: &Backlog) -> Result<()> {
        let [min_count, max_count] = backlog.count_expired_cells();
        let count = min_count + u64::from(max_count > min_count);
        if self.update_counters(|counters| std::mem::replace(&mut counters.reported_expired_count, count))? < count {
            self.events.push(Event::CellsMissed);
        }
        Ok(())
    }

    /// Applies the receipts of an authenticated `payload`, and stores its new chunks.
    pub(super) fn record_payload(
        &mut self,
        sender: ClientId,
        mut payload: ReceivedPayload,
        arrival: Arrival,
    ) -> Result<()> {
        self.record_notice(sender, payload.get_notice(), arrival.row)?;
        for setting in payload.get_earlier_settings().iter().map(|setting| setting.clamp_fields()) {
            self.add_to_setting_history(sender, setting)?;
            self.record_setting_round(sender, setting, payload.get_round())?;
        }
        if let Some(setting) = payload.find_timer_setting() {
            self.recover_timer_setting(sender, setting)?;
            self.record_setting_round(sender, setting.clamp_fields(), payload.get_round())?;
        }
        self.confirm_held_messages(sender, &payload)?;
        self.confirm_disappeared_messages(sender, &payload)?;
        let mut history = History::new();
        for id in payload.iter_named_ids() {
            history.extend(self.get(HISTORY, (sender.0.into(), id.0, 0))?.map(|entry| (id, entry)));
        }
        let scope = self.get_peer(sender)?.conversation.outgoing.get_payload_scope(&payload);
        self.update_peer_in_scope(sender, scope, |records, peer| {
            records.record_file_items(peer, &mut payload, arrival)?;
            peer.state.has_answered |= payload.is_answer;
            let (transitions, actions) = peer.conversation.handle_payload(payload, arrival, &history);
            records.apply_transitions(transitions)?;
            records.apply_actions(sender, actions)
        })?;
        Ok(())
    }

    /// Moves every complete message that need not wait any longer to the inbox.
    pub fn read_messages(
        &mut self,
        secret: &MessageSecret,
        unread_cells: impl UnreadCells,
        is_revoked: impl Fn(ClientId) -> Result<bool>,
    ) -> Result<()> {
        self.relist_unblocked_messages()?;
        for id in self.list_due_peers(Task::CheckGaps, u64::MAX)? {
            self.update_peer_in_scope(
                id,
                IdleScope::Neighbors(Vec::new()),
                |records, Peer { contact, conversation, .. }| {
                    let (watermark, mut is_first_poll) = (unread_cells.get_watermark(id), true);
                    // A shown message can have a duplicate for which others wait.
                    while conversation.incoming.complete_duplicates(|chunks| records.is_duplicate(id, id, chunks))?
                        | std::mem::take(&mut is_first_poll)
                    {
                        let (messages, actions) = conversation.poll_messages(watermark);
                        for message in messages {
                            records.append_to_inbox(secret, contact, is_revoked(id)?, message, conversation)?;
                        }
                        records.apply_actions(id, actions)?;
                    }
                    records.apply_file_actions(id, conversation.files.incoming.poll_files(watermark))
                },
            )?;
        }
        self.apply_pending_timers(&unread_cells)
    }

    /// Moves every complete message from `sender` to the inbox.
    pub fn reveal_messages(&mut self, secret: &MessageSecret, sender: ClientId, is_revoked: bool) -> Result<()> {
        self.update_peer(sender, |records, Peer { contact, conversation, .. }| {
            let (messages, actions) = conversation.handle_reveal();
            messages
                .into_iter()
                .try_for_each(|message| records.append_to_inbox(secret, contact, is_revoked, message, conversation))?;
            records.apply_actions(sender, actions)
        })?;
        Ok(())
    }

    fn apply_actions(&mut self, sender: ClientId, actions: Vec<Action>) -> Result<()> {
        actions.into_iter().try_for_each(|action| match action {
            Action::StoreChunk { chunks, .. } if self.is_duplicate(sender, sender, chunks)? => Ok(()),
            Action::StoreChunk { chunks, index, bytes } => {
                self.store_chunk(sender, &StoredChunk { chunks, index, bytes })
            }
            Action::DiscardChunks(chunks) => self.remove_chunks(sender, chunks),
            Action::RecordHistory(id, entry) => self.insert(HISTORY, (sender.0.into(), id.0, 0), &entry),
        })
    }

    fn append_to_inbox(
        &mut self,
        secret: &MessageSecret,
        sender: &Contact,
        is_sender_revoked: bool,
        message: ShownMessage,
        conversation: &mut Conversation,
    ) -> Result<()> {
        let (chunks, round, missing_count) = (message.chunks, message.submission_round, message.missing_count);
        let bytes = self.take_chunks(sender.id, chunks)?;
        let (index, Message { file, .. }) =
            self.insert_inbox_message(secret, (sender, sender), is_sender_revoked, message, &bytes)?;
        let (is_exposed, id) = (self.is_message_exposed(sender.id, chunks.id)?, chunks.get_original_id());
        self.apply_actions(sender.id, conversation.incoming.discard_partial_message(id))?;
        let Some(index) = index else {
            conversation.incoming.defer_missing_count(missing_count);
            return self.record_repetition(sender.id, is_exposed);
        };
        file.map_or(Ok(()), |manifest| {
            self.record_caption(sender.id, &mut conversation.files, (id, round), index, &manifest)
        })
    }

    /// Erases the keys of a repeated message of `sender` if the user may have deleted it. The backup secret may decrypt it if
    /// `is_exposed`.
    fn record_repetition(&mut self, sender: ClientId, is_exposed: bool) -> Result<()> {
        let has_deletion = self.get_peer_state(sender)?.deleted_count > 0;
        match (is_exposed, has_deletion) {
            (true, true) => self.schedule_secret_erasure(sender)?,
            (true, false) => self.record_exposed_repetition(sender)?,
            (false, _) => {}
        }
        if has_deletion { self.rotate_text_key(sender) } else { Ok(()) }
    }

    /// Opens the `bytes` of a message from `sender` in the conversation with `peer`, which is that sender or a group. Returns
    /// the inbox index, and the message without its text. There is no index if the message was held and released, and has arrived both times.
    pub(super) fn insert_inbox_message(
        &mut self,
        secret: &MessageSecret,
        (peer, sender): (&Contact, &Contact),
        is_sender_revoked: bool,
        ShownMessage { chunks, sent_unix_millis, first_round, missing_count, .. }: ShownMessage,
        bytes: &[u8],
    ) -> Result<(Option<u64>, Message)> {
        if self.record_original_id(peer.id, sender.id, chunks)? {
            return Ok((None, Message::default()));
        }
        // Only a deviating sender writes a malformed message. The user sees that it has sent one.
        let Message { text, file, timer } = secret
            .open_content(sender, chunks, bytes)
            .unwrap_or_else(|| Message::from_text(char::REPLACEMENT_CHARACTER));
        let fields = Message { file, ..Message::default() };
        let index = self.allocate_inbox_index()?;
        self.remove(PENDING_INDEX_RAISE, SINGLE_KEY)?;
        self.update_counters(|counters| counters.inbox_count += 1)?;
        if self.get(LISTED_END_INDEX, SINGLE_KEY)?.is_none() {
            self.insert(LISTED_END_INDEX, SINGLE_KEY, &index)?;
        }
        let position = self.append_to_timeline(peer, MessageReference::Inbox(index))?;
        self.record_message_position(peer.id, chunks.id, position)?;
        self.record_timer((peer.id, sender.id), position, MessageReference::Inbox(index), timer, Some(first_round))?;
        let written_unix_millis = self.bound_written_time(sent_unix_millis, Some(first_round))?;
        self.record_written_time(peer.id, position, index, written_unix_millis)?;
        let (from, from_id) = (sender.name.clone(), sender.id);
        let message = InboxRecord { index, from, from_id, text, missing_count, is_sender_revoked, sent_unix_millis };
        self.insert_text(INBOX, (index, 0, 0), peer.id, &message)?;
        let (from, text) = (from_id, message.text);
        if peer.id == from {
            self.events.push(Event::Read { from, text, missing_count });
        } else {
            self.insert(INBOX_GROUPS, (index, 0, 0), &(peer.id, peer.name.clone()))?;
            self.events.push(Event::GroupRead { group: peer.name.clone(), from, text, missing_count });
        }
        Ok((Some(index), fields))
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
        self.remove(INBOX_GROUPS, (index, 0, 0))?;
        self.remove(INBOX, (index, 0, 0))
    }
}
