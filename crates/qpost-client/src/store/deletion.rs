//! The erasure of messages: a conversation, some of its messages, or one that waits to be sent.

use std::collections::BTreeSet;

use qpost_messaging::is_rule_enabled;
use qpost_messaging::messages::{CancelScope, Cancellation, ReceivedPayload};
use qpost_protocol::ClientId;
use qpost_store::{Erasable, KeyKind};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::held_messages::ORIGINAL_IDS;
use super::ratchets::RATCHET_SNAPSHOTS;
use super::task_index::Peer;
use super::timeline::{MessageReference, TimelineEntry};
use super::{HISTORY, INBOX, Key, OUTBOX_TEXTS, TIMELINE, Table, Transaction};
use crate::error::{ClientError, Result};

/// By peer: the highest identifier of its messages at the latest deletion, or 0.
pub(super) const HIGHEST_DELETED_IDS: Table<u64> = Table::new(81);

impl Transaction<'_> {
    /// Erases the draft and the messages with `peer` before `end_position`, and returns the number of messages.
    pub fn delete_conversation(&mut self, peer: ClientId, end_position: u64) -> Result<u64> {
        let entries = self.list_last_entries(peer, 0..end_position, usize::MAX)?;
        self.mark_read(peer, end_position)?;
        self.erase_draft_text(peer)?;
        if !crate::ConversationId::from_number(peer).is_contact() {
            self.abandon_disappeared_texts(peer)?;
        }
        self.delete_entries(peer, &entries, true)?;
        if self.has_exposed_entry(peer, &entries)?.unwrap_or(true) && is_rule_enabled!(EraseSecretAtDeletion) {
            self.schedule_secret_erasure(peer)?;
        }
        Ok(entries.len() as u64)
    }

    /// Erases one message, and the copies of a sent one. Adds the recipients of those to `peers`.
    pub fn delete_message(&mut self, reference: MessageReference, peers: &mut BTreeSet<ClientId>) -> Result<()> {
        let messages = match reference {
            MessageReference::Inbox(index) => {
                // The record is under the key of its conversation, which can be a group.
                let peer = self.get(INBOX, (index, 0, 0))?.ok_or(ClientError::UnknownReceivedMessage(index))?.peer;
                vec![(peer, reference)]
            }
            MessageReference::Outbox(id) => {
                let copies = [vec![self.get_outbox_record(id)?], self.list_copy_records(id)?].concat();
                peers.extend(copies.iter().map(|copy| copy.to_id));
                copies.into_iter().map(|copy| (copy.to_id, MessageReference::Outbox(copy.id))).collect()
            }
        };
        messages.into_iter().try_for_each(|(peer, reference)| {
            let mut entries = self.list_last_entries(peer, 0..u64::MAX, usize::MAX)?;
            entries.retain(|entry| entry.reference == reference);
            if self.has_exposed_entry(peer, &entries)?.unwrap_or(matches!(reference, MessageReference::Inbox(_))) {
                self.schedule_secret_erasure(peer)?;
            }
            self.delete_selected_entries(peer, &entries)
        })
    }

    /// Applies [`Self::delete_entries`] to any messages of a conversation.
    pub(super) fn delete_selected_entries(&mut self, peer: ClientId, entries: &[TimelineEntry]) -> Result<()> {
        self.delete_entries(peer, entries, entries.iter().any(|entry| entry.get_outbox_id().is_none()))?;
        self.recount_unread_messages(peer)
    }

    /// Erases the messages of `entries`. If it `includes_received` ones, it also erases the ratchet states that decrypt their cells.
    fn delete_entries(&mut self, peer: ClientId, entries: &[TimelineEntry], includes_received: bool) -> Result<()> {
        let outbox_ids = BTreeSet::from_iter(entries.iter().filter_map(TimelineEntry::get_outbox_id));
        let highest_id = self.update_peer(peer, |records, peer| {
            records.detach_setting_notices(peer, &outbox_ids)?;
            records.detach_messages(peer, |id| outbox_ids.contains(&id))?;
            records.remove_entries(peer, entries).map(|()| peer.conversation.incoming.get_highest_id().0)
        })?;
        if !includes_received {
            return self.erase_sent_texts(peer);
        }
        if highest_id.is_some() {
            self.rotate_text_key(peer)?;
        }
        self.insert(HIGHEST_DELETED_IDS, (peer.0.into(), 0, 0), &highest_id.unwrap_or(0))
    }

    /// Returns whether deleted messages are still sent to `peer`. This client can decrypt what is sealed for itself or a group, and an
    /// unblocking must not send a deleted text.
    pub(super) fn keeps_deleted_messages(&self, peer: &Peer) -> bool {
        peer.contact.id != self.mailbox_ids[0]
            && crate::ConversationId::from_number(peer.contact.id).is_contact()
            && !peer.state.is_blocked
    }

    /// Keeps sending the notices of a new lifetime among `outbox_ids`, because the setting outlasts the deletion.
    fn detach_setting_notices(&mut self, peer: &mut Peer, outbox_ids: &BTreeSet<u64>) -> Result<()> {
        if !self.keeps_deleted_messages(peer) {
            return Ok(());
        }
        let unsaved = peer.conversation.outgoing.list_progress().into_iter().filter(|message| !message.was_saved);
        for id in unsaved.filter_map(|message| message.outbox_id).filter(|id| outbox_ids.contains(id)) {
            if self.is_setting_notice(id)? {
                peer.conversation.outgoing.detach_message(id);
            }
        }
        Ok(())
    }

    /// A text to a group keeps its state without its sealed form, because a floor cell replaces each of its resends.
    pub(super) fn detach_messages(&mut self, peer: &mut Peer, is_deleted: impl Fn(u64) -> bool) -> Result<()> {
        if crate::ConversationId::from_number(peer.contact.id).is_contact() {
            peer.conversation.outgoing.unlink_successors(&is_deleted);
        } else {
            for message in peer.conversation.outgoing.list_progress() {
                if message.outbox_id.is_some_and(&is_deleted) {
                    self.remove_sealed_message(peer.contact.id, message.id)?;
                }
            }
        }
        let messages = peer.conversation.outgoing.list_progress();
        peer.conversation.outgoing.handle_deletion(&is_deleted);
        if self.keeps_deleted_messages(peer) {
            for message in messages {
                match message.outbox_id.filter(|&id| is_deleted(id)) {
                    Some(id) if peer.conversation.outgoing.contains_message(message.id) => {
                        self.ensure_sealed_message(&peer.contact, message.id, id)?
                    }
                    // Only the caption has the key of a file.
                    Some(id) if !message.was_saved => self.cancel_file(peer, id)?,
                    _ => {}
                }
            }
        } else if crate::ConversationId::from_number(peer.contact.id).is_contact() {
            peer.conversation.outgoing.abandon_deleted_messages();
        }
        Ok(())
    }

    /// Stops sending the unsent message `id` and its file, or returns what that requires. A saved caption still arrives.
    pub(super) fn stop_message(
        &mut self,
        peer: &mut Peer,
        id: u64,
        includes_successors: bool,
    ) -> Result<Result<Cancellation, CancelScope>> {
        let held = self.find_held_message(peer.contact.id, id)?;
        let result = if let Some(held) = held.as_ref().filter(|held| !held.is_caption_saved) {
            Ok(Cancellation { outbox_ids: vec![id], may_arrive: held.may_arrive, is_caption_saved: false })
        } else if self.find_file_states(id)?.is_some_and(|states| !states.caption.is_unsent()) {
            self.detach_messages(peer, |other_id| other_id == id)?;
            let is_caption_saved = self.is_file_stoppable(&peer.conversation.files, id)?;
            Ok(Cancellation { outbox_ids: vec![id], may_arrive: true, is_caption_saved })
        } else {
            peer.conversation.outgoing.handle_cancellation(id, includes_successors)
        };
        let Ok(mut cancellation) = result else { return Ok(result) };
        for &id in &cancellation.outbox_ids {
            cancellation.may_arrive |= self.get(ORIGINAL_IDS, (id, 0, 0))?.is_some();
            self.cancel_file(peer, id)?;
        }
        Ok(Ok(cancellation))
    }

    /// Returns whether `payload` repeats a text of `peer` that may have been deleted.
    pub(super) fn repeats_deleted_text(&self, peer: ClientId, payload: &ReceivedPayload) -> Result<bool> {
        let highest_id = match self.get(HIGHEST_DELETED_IDS, (peer.0.into(), 0, 0))? {
            Some(id) => id,
            // Releases up to 0.2.0 did not store it. Each of their deletions removed the first message.
            None if self.list_last_entries(peer, 0..1, 1)?.is_empty() => u64::MAX,
            None => return Ok(false),
        };
        for id in payload.iter_part_and_original_ids().map(|id| id.0).filter(|&id| id <= highest_id) {
            if self.get(HISTORY, (peer.0.into(), id, 0))?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Erases message `id` unless it is saved, and with `includes_successors` the later messages that name it.
    pub fn cancel_messages(&mut self, id: u64, includes_successors: bool) -> Result<Cancellation> {
        let record = self.get_outbox_record(id)?;
        if !record.state.is_unsent() {
            return Err(ClientError::NotCancellable { id, state: record.state });
        }
        self.undo_noticed_change(record.to_id, id)?;
        let mut has_cancelled_notice = false;
        let cancellation = self.update_peer(record.to_id, |records, peer| {
            let cancellation = match records.stop_message(peer, id, includes_successors)? {
                Ok(cancellation) => cancellation,
                Err(CancelScope::WithSuccessors) => return Err(ClientError::HasSentSuccessors(id)),
                Err(_) => return Err(ClientError::HasSavedSuccessor),
            };
            for &successor_id in cancellation.outbox_ids.iter().skip(1) {
                has_cancelled_notice |= records.is_setting_notice(successor_id)?;
            }
            records.remove_sent_messages(peer, &cancellation.outbox_ids).map(|()| cancellation)
        })?;
        self.erase_sent_texts(record.to_id)?;
        if has_cancelled_notice {
            self.repeat_setting_notice(record.to_id)?;
        }
        cancellation.ok_or(ClientError::UnknownContact(record.to_id))
    }

    /// Applies [`Self::remove_entries`] to the messages to `peer` with `outbox_ids`.
    pub(super) fn remove_sent_messages(&mut self, peer: &mut Peer, outbox_ids: &[u64]) -> Result<()> {
        let mut entries = self.list_last_entries(peer.contact.id, 0..u64::MAX, usize::MAX)?;
        entries.retain(|entry| entry.get_outbox_id().is_some_and(|id| outbox_ids.contains(&id)));
        self.remove_entries(peer, &entries)
    }

    /// Removes the messages of `entries`. The caller then erases the key of their texts.
    fn remove_entries(&mut self, peer: &mut Peer, entries: &[TimelineEntry]) -> Result<()> {
        for entry in entries {
            entry.get_outbox_id().map_or(Ok(()), |id| self.remove_held_message(peer, id))?;
            self.remove_file(peer, entry.reference)?;
            self.remove_timer(entry.reference)?;
            match entry.reference {
                MessageReference::Inbox(index) => self.remove_from_inbox(index)?,
                MessageReference::Outbox(id) => self.remove_from_outbox(id)?,
            }
            self.remove(TIMELINE, (peer.contact.id.0.into(), entry.position, 0))?;
        }
        peer.state.deleted_count += entries.len() as u64;
        Ok(())
    }

    /// Like [`Self::rotate_text_key`], but keeps the ratchet's snapshots. They decrypt only received cells, whose texts remain.
    pub(super) fn erase_sent_texts(&mut self, peer: ClientId) -> Result<()> {
        let snapshots = self.load_snapshots(peer)?;
        self.rotate_text_key(peer)?;
        if snapshots.is_empty() {
            Ok(())
        } else {
            self.insert_text(RATCHET_SNAPSHOTS, (peer.0.into(), 0, 0), peer, &snapshots)
        }
    }

    /// Erases the text key of `peer`, and keeps its remaining messages, files, chunks and sealed messages under the next.
    pub(super) fn rotate_text_key(&mut self, peer: ClientId) -> Result<()> {
        let encapsulated_keys = self.load_encapsulated_keys(peer)?;
        self.remove_sent_frames(peer, u64::MAX)?;
        self.rotate_key(peer, KeyKind::Text)?;
        self.store_encapsulated_keys(peer, &encapsulated_keys)?;
        self.reencrypt_chunks(peer)?;
        self.reencrypt_group_chunks(peer)?;
        self.reencrypt_manifests(peer)?;
        for entry in self.list_last_entries(peer, 0..u64::MAX, usize::MAX)? {
            match entry.reference {
                MessageReference::Inbox(index) => self.reencrypt_text(INBOX, (index, 0, 0), peer)?,
                MessageReference::Outbox(id) => self.reencrypt_text(OUTBOX_TEXTS, (id, 0, 0), peer)?,
            }
        }
        self.migrate_draft_text(peer)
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
