//! The listing of a part of the inbox. Its work follows the length of the result, not that of the inbox.

use std::collections::BTreeSet;

use qpost_protocol::ClientId;
use serde::{Deserialize, Serialize};

use super::groups::INBOX_GROUPS;
use super::timeline::MessageReference;
use super::{ALL_KEYS, INBOX, Readable, Records, Transaction};
use crate::InboxMessage;
use crate::contacts::SearchQuery;
use crate::error::{ClientError, Result};

/// The stored part of an [`InboxMessage`], which describes the fields.
#[derive(Clone, Serialize, Deserialize)]
pub struct InboxRecord {
    pub index: u64,
    pub from: String,
    pub from_id: ClientId,
    pub text: String,
    pub missing_count: u64,
    pub is_sender_revoked: bool,
    pub sent_unix_millis: u64,
}

/// Selects messages of the inbox. The default selects all.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct InboxFilter {
    /// The lowest index.
    pub start_index: u64,
    /// Words that the sender's name must contain.
    pub from: String,
    /// Whether to omit the messages that are marked as read.
    #[serde(rename = "unread")]
    pub is_unread: bool,
    /// Only the latest this many of the others are listed.
    pub limit: Option<usize>,
    /// Whether the listing starts no timer, because its caller reports the messages that it shows.
    #[serde(rename = "peek")]
    pub is_peek: bool,
    /// Whether the caller is a follower although `start_index` is 0. An unblocking then lists each hidden message again.
    #[serde(rename = "follow")]
    pub is_follower: bool,
}

/// The messages that a filter selects.
pub struct InboxListing {
    /// Those that no block hides, in reading order.
    pub messages: Vec<InboxMessage>,
    /// The sender and the index of each other one, in descending order. Without `is_follower`, only those before the last of `messages`.
    pub(super) hidden_messages: Vec<(ClientId, u64)>,
}

impl<Raw: Readable> Records<Raw> {
    /// Adds the fields of other tables to `record`.
    pub(super) fn load_inbox_message(&self, record: InboxRecord) -> Result<InboxMessage> {
        let InboxRecord { index, from, from_id, text, missing_count, is_sender_revoked, sent_unix_millis } = record;
        let reference = MessageReference::Inbox(index);
        let (file, timer) = (self.find_file_status(reference)?, self.find_message_timer(reference)?);
        let (group_id, group) = self.get(INBOX_GROUPS, (index, 0, 0))?.unzip();
        Ok(InboxMessage {
            index,
            from,
            from_id,
            text,
            missing_count,
            is_sender_revoked,
            sent_unix_millis,
            file,
            timer,
            group,
            group_id,
        })
    }

    pub fn find_inbox_message(&self, index: u64) -> Result<Option<InboxMessage>> {
        self.get_erasable(INBOX, (index, 0, 0))?.map(|record| self.load_inbox_message(record)).transpose()
    }

    /// Returns the messages that `filter` selects, except the direct ones of blocked contacts, in reading order.
    pub fn filter_inbox(&self, filter: &InboxFilter) -> Result<Vec<InboxMessage>> {
        Ok(self.load_listing(filter)?.messages)
    }

    pub fn load_listing(&self, filter: &InboxFilter) -> Result<InboxListing> {
        let senders = SearchQuery::new(&filter.from);
        // A follower's range of the inbox is shorter than a conversation.
        let indices = match (filter.is_unread, filter.from.is_empty() || filter.start_index > 0) {
            (true, _) => Some(BTreeSet::from_iter(self.list_unread_entries()?.into_iter().map(|entry| entry.index))),
            (false, false) => Some(self.list_candidate_indices(&senders)?),
            (false, true) => None,
        };
        let erasables: Box<dyn Iterator<Item = Result<_>>> = if let Some(indices) = indices {
            let indices = indices.into_iter().rev().take_while(|&index| index >= filter.start_index);
            Box::new(indices.filter_map(|index| self.get(INBOX, (index, 0, 0)).transpose()))
        } else {
            let erasables = self.tables.iter_values(INBOX, (filter.start_index, 0, 0)..=*ALL_KEYS.end())?;
            Box::new(erasables.rev().map(|erasable| erasable.map_err(ClientError::from)))
        };
        let (mut messages, mut hidden_messages) = (Vec::new(), Vec::new());
        for erasable in erasables {
            if filter.limit == Some(messages.len()) {
                break;
            }
            let record = self.decrypt_text(&erasable?)?;
            if !senders.matches_text(&record.from) {
                continue;
            }
            // A group's conversation keeps showing the texts that preceded the block.
            if !self.get_peer_state(record.from_id)?.is_blocked
                || self.get(INBOX_GROUPS, (record.index, 0, 0))?.is_some()
            {
                messages.push(self.load_inbox_message(record)?);
            } else if !messages.is_empty() || filter.is_follower {
                hidden_messages.push((record.from_id, record.index));
            }
        }
        messages.reverse();
        Ok(InboxListing { messages, hidden_messages })
    }
}

impl Transaction<'_> {
    /// Returns the unread messages of the senders whose names contain the words of `from`, and marks them as read.
    pub fn take_unread_messages(&mut self, from: String) -> Result<Vec<InboxMessage>> {
        let messages = self.filter_inbox(&InboxFilter { from, is_unread: true, ..InboxFilter::default() })?;
        messages.iter().try_for_each(|message| self.start_shown_timer(message.index, false))?;
        self.mark_messages_read(messages.iter().map(|message| message.index).collect()).map(|()| messages)
    }

    /// Marks the messages with `indices` as read.
    pub fn mark_messages_read(&mut self, indices: BTreeSet<u64>) -> Result<()> {
        for entries in self.list_unread_entries()?.chunk_by(|left, right| left.peer == right.peer) {
            let positions = entries.iter().filter(|entry| indices.contains(&entry.index)).map(|entry| entry.position);
            self.mark_positions_read(entries[0].peer, &Vec::from_iter(positions))?;
        }
        Ok(())
    }
}
