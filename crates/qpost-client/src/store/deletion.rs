//! The erasure of messages: a conversation, or one message that waits to be sent.

use qpost_protocol::ClientId;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::erasure::Erasable;
use super::key_file::KeyKind;
use super::sending::REQUEUED_MESSAGES;
use super::timeline::{MessageReference, TimelineEntry};
use super::{DRAFTS, FRAGMENTS, INBOX, Key, OUTBOX_TEXTS, TIMELINE, Table, Transaction};
use crate::MessageState;
use crate::error::{ClientError, Result};

impl Transaction<'_> {
    /// Erases the draft and the messages with `peer` before `end_position`, and returns the number of messages.
    pub fn delete_conversation(&mut self, _own_id: ClientId, peer: ClientId, end_position: u64) -> Result<u64> {
        let entries = self.list_last_entries(peer, 0..end_position, usize::MAX)?;
        self.mark_read(peer, end_position)?;
        self.remove(DRAFTS, (peer.0.into(), 0, 0))?;
        self.erase_messages(peer, &entries)?;
        Ok(entries.len() as u64)
    }

    /// Erases message `id` unless it is saved. Returns whether each of its fragments may have been submitted.
    pub fn cancel_message(&mut self, _own_id: ClientId, id: u64) -> Result<bool> {
        let record = self.get_outbox_record(id)?;
        if !record.state.is_unsent() {
            return Err(ClientError::NotCancellable { id, state: record.state });
        }
        let outgoing = self.get_peer(record.to_id)?.conversation.outgoing;
        let is_queued = outgoing.iter_progress().any(|(outbox_id, progress)| outbox_id == id && progress.is_queued);
        let mut entries = self.list_last_entries(record.to_id, 0..u64::MAX, usize::MAX)?;
        entries.retain(|entry| entry.reference == MessageReference::Outbox(id));
        self.erase_messages(record.to_id, &entries)?;
        Ok(record.state == MessageState::Resending || !is_queued)
    }

    /// Removes `entries`, of which the latest is first, and erases the key of their texts.
    fn erase_messages(&mut self, id: ClientId, entries: &[TimelineEntry]) -> Result<()> {
        self.update_peer(id, |records, peer| {
            for entry in entries {
                match entry.reference {
                    MessageReference::Inbox(index) => records.remove_from_inbox(index)?,
                    MessageReference::Outbox(outbox_id) => {
                        let is_resending = records.get_outbox_record(outbox_id)?.state == MessageState::Resending;
                        let was_saved = records.get(REQUEUED_MESSAGES, (outbox_id, 0, 0))?.is_some();
                        peer.conversation.outgoing.remove_message(outbox_id, is_resending, was_saved);
                        records.remove_from_outbox(outbox_id)?;
                    }
                }
                records.remove(TIMELINE, (id.0.into(), entry.position, 0))?;
            }
            peer.state.deleted_count += entries.len() as u64;
            records.rotate_text_key(id)
        })?;
        Ok(())
    }

    /// Erases the text key of `peer`, and keeps its remaining messages, fragments and draft under the next.
    fn rotate_text_key(&mut self, peer: ClientId) -> Result<()> {
        let peer_key = u64::from(peer.0);
        self.remove_sent_frames(peer, u64::MAX)?;
        self.rotate_key(peer, KeyKind::Text)?;
        for fragment in self.list_erasable(FRAGMENTS, (peer_key, 0, 0)..=(peer_key, u64::MAX, u64::MAX))? {
            self.insert_text(FRAGMENTS, (peer_key, fragment.header.id, fragment.index.into()), peer, &fragment)?;
        }
        for entry in self.list_last_entries(peer, 0..u64::MAX, usize::MAX)? {
            match entry.reference {
                MessageReference::Inbox(index) => self.reencrypt_text(INBOX, (index, 0, 0), peer)?,
                MessageReference::Outbox(id) => self.reencrypt_text(OUTBOX_TEXTS, (id, 0, 0), peer)?,
            }
        }
        self.reencrypt_text(DRAFTS, (peer_key, 0, 0), peer)
    }

    /// The old key stays readable until the commit.
    fn reencrypt_text<Value: Serialize + DeserializeOwned>(
        &mut self,
        table: Table<Erasable<Value>>,
        key: Key,
        peer: ClientId,
    ) -> Result<()> {
        let value: Option<Value> = self.get_erasable(Table::new(table.0), key)?;
        value.map_or(Ok(()), |value| self.insert_text(table, key, peer, &value))
    }
}
