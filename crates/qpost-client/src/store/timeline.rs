//! Each conversation's messages of both directions in local order, with its unread count.

use qpost_protocol::ClientId;
use redb::ReadableTable;
use serde::{Deserialize, Serialize};

use super::{ALL_KEYS, INBOX, OUTBOX, OUTBOX_TEXTS, RawKey, Records, SUMMARIES, TIMELINE, Transaction};
use crate::directory::Contact;
use crate::error::Result;
use crate::{ConversationMessage, ConversationSummary, Direction};

/// A reference to a message of the inbox or the outbox.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum MessageReference {
    Inbox(u64),
    Outbox(u64),
}

#[derive(Serialize, Deserialize)]
pub struct TimelineEntry {
    position: u64,
    unix_millis: u64,
    reference: MessageReference,
}

/// A conversation's summary, and the position of its first message that is not marked as read.
#[derive(Serialize, Deserialize)]
pub struct StoredSummary {
    summary: ConversationSummary,
    first_unread_position: u64,
}

impl<Raw: ReadableTable<RawKey, &'static [u8]>> Records<Raw> {
    /// Returns the conversations that have a message, the most recently active first.
    pub fn list_conversations(&self) -> Result<Vec<ConversationSummary>> {
        let stored = self.list_values(SUMMARIES, ALL_KEYS, usize::MAX)?;
        let mut summaries: Vec<_> = stored.into_iter().map(|stored| stored.summary).collect();
        summaries.sort_by_key(|summary| std::cmp::Reverse(summary.last_unix_millis));
        Ok(summaries)
    }

    /// Returns the last `limit` messages with `peer` before `end_position`, the oldest first.
    pub fn list_messages(&self, peer: ClientId, end_position: u64, limit: usize) -> Result<Vec<ConversationMessage>> {
        let count = self.get(SUMMARIES, (peer.0.into(), 0, 0))?.map_or(0, |stored| stored.summary.message_count);
        let end_position = end_position.min(count);
        let entries = self.list_entries(peer, end_position.saturating_sub(limit as u64), end_position)?;
        entries.into_iter().filter_map(|entry| self.load_message(entry).transpose()).collect()
    }

    fn list_entries(&self, peer: ClientId, start_position: u64, end_position: u64) -> Result<Vec<TimelineEntry>> {
        let keys = (peer.0.into(), start_position, 0)..=(peer.0.into(), u64::MAX, 0);
        self.list_values(TIMELINE, keys, end_position.saturating_sub(start_position) as usize)
    }

    fn load_message(&self, entry: TimelineEntry) -> Result<Option<ConversationMessage>> {
        let TimelineEntry { position, unix_millis, reference } = entry;
        let content = match reference {
            MessageReference::Inbox(index) => self.get_erasable(INBOX, (index, 0, 0))?.map(|message| {
                let crate::InboxMessage { missing_count, is_sender_revoked, sent_unix_millis, .. } = message;
                (message.text, Direction::Incoming { index, missing_count, is_sender_revoked, sent_unix_millis })
            }),
            MessageReference::Outbox(id) => {
                let state = self.get(OUTBOX, (id, 0, 0))?.map(|message| message.state);
                self.get_erasable(OUTBOX_TEXTS, (id, 0, 0))?.zip(state.map(|state| Direction::Outgoing { id, state }))
            }
        };
        Ok(content.map(|(text, direction)| ConversationMessage { position, unix_millis, text, direction }))
    }
}

impl Transaction<'_> {
    pub(super) fn append_to_timeline(&mut self, peer: &Contact, reference: MessageReference) -> Result<()> {
        let (key, unix_millis) = ((peer.id.0.into(), 0, 0), self.unix_millis);
        let mut stored = self.get(SUMMARIES, key)?.unwrap_or_else(|| {
            let (peer_id, name) = (peer.id, peer.name.clone());
            let summary = ConversationSummary { peer_id, name, message_count: 0, unread_count: 0, last_unix_millis: 0 };
            StoredSummary { summary, first_unread_position: 0 }
        });
        let position = stored.summary.message_count;
        stored.summary.message_count += 1;
        stored.summary.unread_count += u64::from(matches!(reference, MessageReference::Inbox(_)));
        stored.summary.last_unix_millis = unix_millis;
        self.insert(TIMELINE, (key.0, position, 0), &TimelineEntry { position, unix_millis, reference })?;
        self.insert(SUMMARIES, key, &stored)
    }

    /// Marks the messages from `peer` before `end_position` as read.
    pub fn mark_read(&mut self, peer: ClientId, end_position: u64) -> Result<()> {
        let key = (peer.0.into(), 0, 0);
        let Some(mut stored) = self.get(SUMMARIES, key)? else { return Ok(()) };
        let end_position = end_position.min(stored.summary.message_count);
        if end_position <= stored.first_unread_position {
            return Ok(());
        }
        let later_entries = self.list_entries(peer, end_position, stored.summary.message_count)?;
        let unread = later_entries.iter().filter(|entry| matches!(entry.reference, MessageReference::Inbox(_)));
        (stored.summary.unread_count, stored.first_unread_position) = (unread.count() as u64, end_position);
        self.insert(SUMMARIES, key, &stored)
    }

    /// Removes every message with `peer`, cancels those without a receipt, and returns the number removed.
    pub fn delete_conversation(&mut self, peer: ClientId) -> Result<u64> {
        self.update_peer(peer, |records, stored| {
            stored.conversation.outgoing.cancel_messages();
            records.rotate_text_key(peer)
        })?;
        let entries = self.list_entries(peer, 0, u64::MAX)?;
        for entry in &entries {
            match entry.reference {
                MessageReference::Inbox(index) => self.remove_from_inbox(index)?,
                MessageReference::Outbox(id) => self.remove_from_outbox(id)?,
            }
            self.remove(TIMELINE, (peer.0.into(), entry.position, 0))?;
        }
        self.remove(SUMMARIES, (peer.0.into(), 0, 0))?;
        Ok(entries.len() as u64)
    }
}
