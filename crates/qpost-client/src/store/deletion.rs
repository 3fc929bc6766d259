//! The erasure of messages: a conversation, or one message that waits to be sent.

use qpost_messaging::conversation::{MessageId, Outgoing, Payload};
use qpost_protocol::ClientId;
use qpost_store::{Erasable, KeyKind};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::ratchets::RATCHET_SNAPSHOTS;
use super::sending::REQUEUED_MESSAGES;
use super::timeline::{MessageReference, TimelineEntry};
use super::{DRAFTS, FRAGMENTS, HISTORY, INBOX, Key, OUTBOX_TEXTS, TIMELINE, Table, Transaction};
use crate::error::{ClientError, Result};
use crate::{MessageState, OutboxRecord};

/// The outbox identifier after the last of the restored backup.
pub(super) const RESTORED_OUTBOX_END: Table<u64> = Table::new(80);
/// By peer: the highest identifier of its messages at the latest deletion.
const HIGHEST_DELETED_IDS: Table<MessageId> = Table::new(81);

impl Transaction<'_> {
    /// Erases the draft and the messages with `peer` before `end_position`, and returns the number of messages.
    pub fn delete_conversation(&mut self, _own_id: ClientId, peer: ClientId, end_position: u64) -> Result<u64> {
        let entries = self.list_last_entries(peer, 0..end_position, usize::MAX)?;
        self.mark_read(peer, end_position)?;
        self.remove(DRAFTS, (peer.0.into(), 0, 0))?;
        self.erase_messages(peer, &entries)?;
        let highest_id = self.find_peer(peer)?.map_or(0, |peer| peer.conversation.incoming.get_highest_id());
        self.insert(HIGHEST_DELETED_IDS, (peer.0.into(), 0, 0), &highest_id)?;
        Ok(entries.len() as u64)
    }

    /// Returns whether `payload` repeats a text of `peer` that may have been deleted.
    pub(super) fn repeats_deleted_text(&self, peer: ClientId, payload: &Payload) -> Result<bool> {
        let highest_id = match self.get(HIGHEST_DELETED_IDS, (peer.0.into(), 0, 0))? {
            Some(id) => id,
            // Releases up to 0.2.0 did not store it. Each of their deletions removed the first message.
            None if self.list_last_entries(peer, 0..1, 1)?.is_empty() => MessageId::MAX,
            None => return Ok(false),
        };
        for id in payload.fragments.iter().map(|fragment| fragment.header.id).filter(|&id| id <= highest_id) {
            if self.get(HISTORY, (peer.0.into(), id, 0))?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether an unsent message may have been submitted before. The original of a restored client may have sent it.
    fn may_have_left(&self, record: &OutboxRecord) -> Result<bool> {
        Ok(record.state == MessageState::Resending || record.id < self.get_single(RESTORED_OUTBOX_END)?)
    }

    /// Returns whether `outgoing` has a message of the restored backup that is not delivered. The original may have cancelled it.
    pub(super) fn has_undelivered_restored_message(&self, outgoing: &Outgoing) -> Result<bool> {
        let end_id = self.get_single(RESTORED_OUTBOX_END)?;
        for (id, _) in outgoing.iter_progress().take_while(|&(id, _)| id < end_id) {
            if self.get_outbox_record(id)?.state != MessageState::Delivered {
                return Ok(true);
            }
        }
        Ok(false)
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
        // They decrypt only received cells, whose texts remain.
        let snapshots = self.load_snapshots(record.to_id)?;
        self.erase_messages(record.to_id, &entries)?;
        if !snapshots.is_empty() {
            self.insert_text(RATCHET_SNAPSHOTS, (record.to_id.0.into(), 0, 0), record.to_id, &snapshots)?;
        }
        Ok(self.may_have_left(&record)? || !is_queued)
    }

    /// Removes `entries`, of which the latest is first, and erases the key of their texts.
    fn erase_messages(&mut self, id: ClientId, entries: &[TimelineEntry]) -> Result<()> {
        self.update_peer(id, |records, peer| {
            // The loop can remove delivered tombstones, and add new ones.
            peer.conversation.sealed.add_tombstones(&peer.conversation.outgoing);
            for entry in entries {
                match entry.reference {
                    MessageReference::Inbox(index) => records.remove_from_inbox(index)?,
                    MessageReference::Outbox(outbox_id) => {
                        let is_resending = records.may_have_left(&records.get_outbox_record(outbox_id)?)?;
                        let was_saved = records.get(REQUEUED_MESSAGES, (outbox_id, 0, 0))?.is_some();
                        peer.conversation.outgoing.remove_message(outbox_id, is_resending, was_saved);
                        records.remove_from_outbox(outbox_id)?;
                    }
                }
                records.remove(TIMELINE, (id.0.into(), entry.position, 0))?;
            }
            peer.conversation.sealed.add_tombstones(&peer.conversation.outgoing);
            peer.state.deleted_count += entries.len() as u64;
            records.rotate_text_key(id)
        })?;
        Ok(())
    }

    /// Erases the text key of `peer`, and keeps its remaining messages, fragments, sealed texts and draft under the next.
    pub(super) fn rotate_text_key(&mut self, peer: ClientId) -> Result<()> {
        let (peer_key, ephemeral_keys) = (u64::from(peer.0), self.load_ephemeral_keys(peer)?);
        self.remove_sent_frames(peer, u64::MAX)?;
        self.rotate_key(peer, KeyKind::Text)?;
        self.store_ephemeral_keys(peer, &ephemeral_keys)?;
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
