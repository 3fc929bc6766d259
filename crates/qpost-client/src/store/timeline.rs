//! Each conversation's messages of both directions in local order, with its unread count and its draft.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

use qpost_protocol::ClientId;
use qpost_protocol::contact::Contact;
use qpost_rounds::Directory;
use serde::{Deserialize, Serialize};

use super::groups::INBOX_GROUPS;
use super::outbox::ProgressCache;
use super::{
    ALL_KEYS, DRAFTS, INBOX, InboxRecord, Key, OUTBOX_TEXTS, Readable, Records, SUMMARIES, TIMELINE, Table, Transaction,
};
use crate::contacts::SearchQuery;
use crate::error::Result;
use crate::{Author, ConversationMessage, ConversationSummary, Direction, SearchResult};

const PREVIEW_CHARACTERS: usize = 100;
/// By peer and position: the received messages after the first unread one that are marked as read.
const READ_POSITIONS: Table<()> = Table::with_version(250, 1);

/// A reference to a message of the inbox or the outbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MessageReference {
    /// A received message, by its inbox index.
    Inbox(u64),
    /// A sent message, by its outbox identifier.
    Outbox(u64),
}

impl MessageReference {
    pub(super) fn get_key(self) -> Key {
        match self {
            Self::Inbox(index) => (0, index, 0),
            Self::Outbox(id) => (1, id, 0),
        }
    }
}

impl std::fmt::Display for MessageReference {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Inbox(index) => write!(formatter, "received message {index}"),
            Self::Outbox(id) => write!(formatter, "sent message {id}"),
        }
    }
}

/// A received message that is not marked as read.
pub(super) struct UnreadEntry {
    pub peer: ClientId,
    pub position: u64,
    pub index: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct TimelineEntry {
    pub(super) position: u64,
    pub unix_millis: u64,
    pub(super) reference: MessageReference,
}

impl TimelineEntry {
    pub(super) fn get_outbox_id(&self) -> Option<u64> {
        match self.reference {
            MessageReference::Inbox(_) => None,
            MessageReference::Outbox(id) => Some(id),
        }
    }
}

/// The stored part of a [`ConversationSummary`]. It outlives a deletion, so that no position is used twice.
#[derive(Serialize, Deserialize)]
pub struct StoredSummary {
    peer_id: ClientId,
    name: String,
    end_position: u64,
    unread_count: u64,
    /// The local time at which a message or the draft was last stored.
    changed_unix_millis: u64,
    first_unread_position: u64,
}

impl<Raw: Readable> Records<Raw> {
    /// Returns the conversations that have a message or a draft, by the local time of the latest message, descending.
    pub fn list_conversations(&self) -> Result<Vec<ConversationSummary>> {
        let mut summaries = Vec::new();
        for stored in self.list_values(SUMMARIES, ALL_KEYS, usize::MAX)? {
            let first_unread_position =
                self.find_first_unread_position(&stored)?.unwrap_or(stored.first_unread_position);
            let StoredSummary { peer_id, name, end_position, unread_count, .. } = stored;
            let latest = self.list_last_entries(peer_id, 0..u64::MAX, 1)?.pop();
            let local_unix_millis = latest.map_or(stored.changed_unix_millis, |entry| entry.unix_millis);
            let latest = latest.map(|entry| self.load_text_and_time(entry)).transpose()?.flatten();
            let draft = self.get_draft(peer_id)?;
            let has_draft = !draft.is_empty();
            if latest.is_none() && !has_draft {
                continue;
            }
            let (text, last_unix_millis) = latest.unwrap_or((String::new(), stored.changed_unix_millis));
            let summary = ConversationSummary {
                peer_id,
                name,
                message_count: end_position.saturating_sub(self.get_peer_state(peer_id)?.deleted_count),
                end_position,
                unread_count,
                first_unread_position,
                last_unix_millis,
                has_draft,
                preview: if has_draft { draft } else { text }.chars().take(PREVIEW_CHARACTERS).collect(),
            };
            summaries.push((local_unix_millis, summary));
        }
        summaries.sort_by_key(|(local_unix_millis, summary)| Reverse((*local_unix_millis, summary.last_unix_millis)));
        Ok(summaries.into_iter().map(|(_, summary)| summary).collect())
    }

    /// Returns the last `limit` messages with `peer` before `end_position`, the oldest first.
    pub fn list_messages(
        &self,
        directory: &Directory,
        peer: ClientId,
        end_position: u64,
        limit: usize,
    ) -> Result<Vec<ConversationMessage>> {
        let (entries, mut cache) =
            (self.list_last_entries(peer, 0..end_position, limit)?, ProgressCache::new(directory));
        entries.into_iter().rev().filter_map(|entry| self.load_message(&mut cache, entry).transpose()).collect()
    }

    /// Returns the messages to `peer` that are unsent, or have an unsent copy, the oldest first.
    pub fn list_unsent_messages(&self, directory: &Directory, peer: ClientId) -> Result<Vec<ConversationMessage>> {
        let (mut messages, mut cache) = (Vec::new(), ProgressCache::new(directory));
        for entry in self.list_last_entries(peer, 0..u64::MAX, usize::MAX)?.into_iter().rev() {
            let Some(id) = entry.get_outbox_id() else { continue };
            if self
                .list_copy_records(id)?
                .iter()
                .chain([&self.get_outbox_record(id)?])
                .any(|copy| copy.state.is_unsent())
            {
                messages.extend(self.load_message(&mut cache, entry)?);
            }
        }
        Ok(messages)
    }

    /// Returns the latest `limit` messages that match `query`, except those with blocked contacts.
    pub fn search_messages(
        &self,
        directory: &Directory,
        query: &SearchQuery,
        limit: usize,
    ) -> Result<Vec<SearchResult>> {
        let (summaries, mut entries) = (self.list_values(SUMMARIES, ALL_KEYS, usize::MAX)?, Vec::new());
        for summary in &summaries {
            if !self.get_peer_state(summary.peer_id)?.is_blocked {
                let timeline = self.list_last_entries(summary.peer_id, 0..u64::MAX, usize::MAX)?;
                entries.extend(timeline.into_iter().map(|entry| (summary, entry)));
            }
        }
        entries.sort_by_key(|(_, entry)| Reverse(entry.unix_millis));
        let mut cache = ProgressCache::new(directory);
        let mut load_result = |summary: &StoredSummary, entry| {
            if !self.load_text_and_time(entry)?.is_some_and(|(text, _)| query.matches_text(&text)) {
                return Ok(None);
            }
            let (peer_id, name) = (summary.peer_id, summary.name.clone());
            Ok(self.load_message(&mut cache, entry)?.map(|message| SearchResult {
                peer_id,
                name,
                match_range: query.find_match(&message.text),
                message,
            }))
        };
        entries.into_iter().filter_map(|(summary, entry)| load_result(summary, entry).transpose()).take(limit).collect()
    }

    /// Returns the inbox indices of the messages of each group, and of each contact whose name matches `senders`.
    pub(super) fn list_candidate_indices(&self, senders: &SearchQuery) -> Result<BTreeSet<u64>> {
        let mut indices = BTreeSet::new();
        for StoredSummary { peer_id, name, .. } in self.list_values(SUMMARIES, ALL_KEYS, usize::MAX)? {
            if !crate::ConversationId::from_number(peer_id).is_contact() || senders.matches_text(&name) {
                let entries = self.list_last_entries(peer_id, 0..u64::MAX, usize::MAX)?;
                indices.extend(entries.into_iter().filter_map(|entry| match entry.reference {
                    MessageReference::Inbox(index) => Some(index),
                    MessageReference::Outbox(_) => None,
                }));
            }
        }
        Ok(indices)
    }

    /// Returns the unread messages, by conversation and position.
    pub(super) fn list_unread_entries(&self) -> Result<Vec<UnreadEntry>> {
        let (summaries, mut unread) = (self.list_values(SUMMARIES, ALL_KEYS, usize::MAX)?, Vec::new());
        for summary in summaries {
            self.iter_unread_entries(&summary)?.try_for_each(|entry| entry.map(|entry| unread.push(entry)))?;
        }
        Ok(unread)
    }

    fn iter_unread_entries(&self, summary: &StoredSummary) -> Result<impl Iterator<Item = Result<UnreadEntry>>> {
        let (peer, peer_key) = (summary.peer_id, summary.peer_id.0.into());
        let find_unread = move |TimelineEntry { position, reference, .. }| {
            let MessageReference::Inbox(index) = reference else { return Ok(None) };
            let is_unread = self.get(READ_POSITIONS, (peer_key, position, 0))?.is_none();
            Ok(is_unread.then_some(UnreadEntry { peer, position, index }))
        };
        let keys = (peer_key, summary.first_unread_position, 0)..(peer_key, u64::MAX, 0);
        let entries = self.tables.iter_values(TIMELINE, keys)?;
        Ok(entries.filter_map(move |entry| entry.map_err(Into::into).and_then(find_unread).transpose()))
    }

    /// The stored position is only a lower bound, since sent and erased messages can follow it.
    fn find_first_unread_position(&self, summary: &StoredSummary) -> Result<Option<u64>> {
        if summary.unread_count == 0 {
            return Ok(None);
        }
        Ok(self.iter_unread_entries(summary)?.next().transpose()?.map(|entry| entry.position))
    }

    pub fn get_recipient_id(&self, outbox_id: u64) -> Result<ClientId> {
        Ok(self.get_outbox_record(outbox_id)?.to_id)
    }

    pub fn get_draft(&self, peer: ClientId) -> Result<String> {
        Ok(self.get_erasable(DRAFTS, (peer.0.into(), 0, 0))?.unwrap_or_default())
    }

    /// Returns the last `limit` entries in `positions`, the latest first.
    pub(super) fn list_last_entries(
        &self,
        peer: ClientId,
        positions: Range<u64>,
        limit: usize,
    ) -> Result<Vec<TimelineEntry>> {
        let keys = (peer.0.into(), positions.start, 0)..(peer.0.into(), positions.end, 0);
        Ok(self.tables.iter_values(TIMELINE, keys)?.rev().take(limit).collect::<Result<_, _>>()?)
    }

    /// Returns a message's text after its file's name, and the time at which it was written. A sender cannot claim a time after the arrival.
    fn load_text_and_time(&self, entry: TimelineEntry) -> Result<Option<(String, u64)>> {
        let fields = match entry.reference {
            MessageReference::Inbox(index) => self
                .get_erasable(INBOX, (index, 0, 0))?
                .map(|message| (message.text, message.sent_unix_millis.min(entry.unix_millis))),
            MessageReference::Outbox(id) => self.get_erasable(OUTBOX_TEXTS, (id, 0, 0))?.zip(Some(entry.unix_millis)),
        };
        Ok(match (fields, self.find_manifest(entry.reference)?) {
            (Some((text, unix_millis)), Some(file)) => {
                Some((format!("{} {text}", file.name).trim_end().into(), unix_millis))
            }
            (fields, _) => fields,
        })
    }

    fn load_message(&self, cache: &mut ProgressCache, entry: TimelineEntry) -> Result<Option<ConversationMessage>> {
        let TimelineEntry { position, unix_millis, reference } = entry;
        let mut author = None;
        let content = match reference {
            MessageReference::Inbox(index) => self.get_erasable(INBOX, (index, 0, 0))?.map(|message| {
                let InboxRecord { missing_count, is_sender_revoked, sent_unix_millis, .. } = message;
                author = Some(Author { id: message.from_id, name: message.from, is_key_changed: false });
                (message.text, Direction::Incoming { index, missing_count, is_sender_revoked, sent_unix_millis })
            }),
            MessageReference::Outbox(id) => {
                let record = self.get_outbox_record(id)?;
                let delivery = self.compute_delivery(cache, &record)?;
                let direction = Direction::Outgoing { id, state: record.state, delivery };
                self.get_erasable(OUTBOX_TEXTS, (id, 0, 0))?.zip(Some(direction))
            }
        };
        let copies = entry.get_outbox_id().map(|id| self.load_copies(cache, id)).transpose()?.unwrap_or_default();
        let (file, timer) = (self.find_file_status(reference)?, self.find_message_timer(reference)?);
        let author = match reference {
            MessageReference::Inbox(index) => self.get(INBOX_GROUPS, (index, 0, 0))?.and(author),
            MessageReference::Outbox(_) => None,
        };
        Ok(content.map(|(text, direction)| ConversationMessage {
            position,
            unix_millis,
            text,
            direction,
            copies,
            author,
            file,
            timer,
        }))
    }
}

impl Transaction<'_> {
    /// Applies `function` to the summary for `peer`, which it creates if necessary.
    fn update_summary<T>(&mut self, peer: &Contact, function: impl FnOnce(&mut StoredSummary) -> T) -> Result<T> {
        let key = (peer.id.0.into(), 0, 0);
        let mut summary = self.get(SUMMARIES, key)?.unwrap_or_else(|| StoredSummary {
            peer_id: peer.id,
            name: peer.name.clone(),
            end_position: 0,
            unread_count: 0,
            changed_unix_millis: 0,
            first_unread_position: 0,
        });
        summary.changed_unix_millis = self.unix_millis;
        let output = function(&mut summary);
        self.insert(SUMMARIES, key, &summary)?;
        Ok(output)
    }

    /// Returns the position of the new entry.
    pub(super) fn append_to_timeline(&mut self, peer: &Contact, reference: MessageReference) -> Result<u64> {
        if let MessageReference::Inbox(index) = reference {
            self.record_hidden_message(peer.id, index)?;
        }
        let position = self.update_summary(peer, |summary| {
            summary.unread_count += u64::from(matches!(reference, MessageReference::Inbox(_)));
            summary.end_position += 1;
            summary.end_position - 1
        })?;
        let entry = TimelineEntry { position, unix_millis: self.unix_millis, reference };
        self.insert(TIMELINE, (peer.id.0.into(), position, 0), &entry).map(|()| position)
    }

    pub fn store_draft(&mut self, peer: &Contact, text: String) -> Result<()> {
        self.erase_draft_text(peer.id)?;
        if text.is_empty() {
            return Ok(());
        }
        self.add_contact(peer)?;
        self.update_summary(peer, |_| ())?;
        self.insert_draft_text(peer.id, &text)
    }

    /// Marks the messages from `peer` before `end_position` as read. It starts no timer, because they may not have been shown.
    pub fn mark_read(&mut self, peer: ClientId, end_position: u64) -> Result<()> {
        let key = (peer.0.into(), 0, 0);
        let Some(mut summary) = self.get(SUMMARIES, key)? else { return Ok(()) };
        let end_position = end_position.min(summary.end_position);
        if end_position <= summary.first_unread_position {
            return Ok(());
        }
        summary.first_unread_position = end_position;
        self.tables.remove_range(READ_POSITIONS, key..(key.0, end_position, 0))?;
        self.store_unread_count(summary)
    }

    /// Marks the messages from `peer` at `positions` as read.
    pub(super) fn mark_positions_read(&mut self, peer: ClientId, positions: &[u64]) -> Result<()> {
        let summary = self.get(SUMMARIES, (peer.0.into(), 0, 0))?;
        let Some(summary) = summary.filter(|_| !positions.is_empty()) else { return Ok(()) };
        positions.iter().try_for_each(|&position| self.insert(READ_POSITIONS, (peer.0.into(), position, 0), &()))?;
        self.mark_read(peer, self.find_first_unread_position(&summary)?.unwrap_or(summary.end_position))?;
        self.recount_unread_messages(peer)
    }

    /// Counts the unread messages from `peer` again, after a deletion.
    pub(super) fn recount_unread_messages(&mut self, peer: ClientId) -> Result<()> {
        self.get(SUMMARIES, (peer.0.into(), 0, 0))?.map_or(Ok(()), |summary| self.store_unread_count(summary))
    }

    fn store_unread_count(&mut self, mut summary: StoredSummary) -> Result<()> {
        let unread_count = self.iter_unread_entries(&summary)?.try_fold(0, |count, entry| entry.map(|_| count + 1))?;
        summary.unread_count = unread_count;
        self.insert(SUMMARIES, (summary.peer_id.0.into(), 0, 0), &summary)
    }
}
