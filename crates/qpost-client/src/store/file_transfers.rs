//! The stored files of both directions.
//!
//! Chunks are ciphertext, and only the manifest has their key. A deletion thus erases one small record, and a rotation of
//! the text key does not touch the chunks.

use std::ops::RangeInclusive;

use qpost_messaging::Arrival;
use qpost_messaging::messages::files::{
    EncryptedFile, FileAction, FileChunk, FileEntry, FileHistory, FileManifest, Files, PartialProgress,
};
use qpost_messaging::messages::{MessageId, ReceivedPayload};
use qpost_protocol::{ClientId, Round};
use qpost_store::Erasable;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::task_index::Peer;
use super::timeline::MessageReference;
use super::{ALL_KEYS, Key, Readable, Records, Table, Transaction, get_peer_keys};
use crate::error::{ClientError, Result};
use crate::{Event, FileStatus, MessageState};

/// By the key of the [`FileAddress`], with the index added.
pub(super) const FILE_CHUNKS: Table<Vec<u8>> = Table::with_version(210, 1);
/// By the key of the address.
pub(super) const MANIFESTS: Table<Erasable<(FileAddress, FileManifest)>> = Table::new(211);
/// By the key of the caption's [`MessageReference`].
const FILE_ADDRESSES: Table<FileAddress> = Table::with_version(212, 1);
/// By the key of the address of each received caption.
const FILE_ENTRIES: Table<FileEntry> = Table::with_version(213, 1);
/// By outbox identifier.
const FILE_STATES: Table<FileStates> = Table::with_version(214, 1);
/// By peer that is not accepted: the number of stored chunks of its incomplete files.
pub(super) const UNACCEPTED_CHUNK_COUNTS: Table<usize> = Table::with_version(215, 1);
/// The quota of all those peers together: 59 MB.
pub(super) const MAX_UNACCEPTED_CHUNKS: usize = 1 << 14;

/// Identifies a file on this device.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct FileAddress {
    peer: ClientId,
    id: MessageId,
    is_outgoing: bool,
}

impl FileAddress {
    fn from_incoming(peer: ClientId, id: MessageId) -> Self {
        Self { peer, id, is_outgoing: false }
    }

    fn from_outgoing(peer: ClientId, id: MessageId) -> Self {
        Self { peer, id, is_outgoing: true }
    }

    fn get_chunk_key(self, index: u8) -> Key {
        (self.peer.0.into(), self.id.0, u64::from(self.is_outgoing) << u8::BITS | u64::from(index))
    }

    fn get_key(self) -> Key {
        self.get_chunk_key(0)
    }

    fn get_chunk_keys(self) -> RangeInclusive<Key> {
        self.get_key()..=self.get_chunk_key(u8::MAX)
    }
}

/// The states of the two halves of a sent message. The outbox shows the one that has come less far.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct FileStates {
    pub caption: MessageState,
    pub chunks: MessageState,
}

impl FileStates {
    fn get_combined_state(self) -> MessageState {
        let get_rank = |state: &MessageState| match state {
            MessageState::Queued | MessageState::Resending => 0,
            MessageState::Saved => 1,
            MessageState::Expired => 2,
            MessageState::Delivered => 3,
            MessageState::Read => 4,
        };
        match std::cmp::min_by_key(self.chunks, self.caption, get_rank) {
            // The caption and the name are no longer only on this device.
            MessageState::Queued if self.caption != MessageState::Queued => MessageState::Resending,
            state => state,
        }
    }
}

impl<Raw: Readable> Records<Raw> {
    fn find_file(&self, reference: MessageReference) -> Result<Option<(FileAddress, FileManifest)>> {
        let Some(address) = self.get(FILE_ADDRESSES, reference.get_key())? else { return Ok(None) };
        self.get_erasable(MANIFESTS, address.get_key())
    }

    pub(super) fn find_manifest(&self, reference: MessageReference) -> Result<Option<FileManifest>> {
        Ok(self.find_file(reference)?.map(|(_, manifest)| manifest))
    }

    /// Returns the identifier of the file of sent message `outbox_id`, which is the original one of its caption.
    pub(super) fn find_file_id(&self, outbox_id: u64) -> Result<Option<MessageId>> {
        Ok(self.get(FILE_ADDRESSES, MessageReference::Outbox(outbox_id).get_key())?.map(|address| address.id))
    }

    pub(super) fn find_file_states(&self, outbox_id: u64) -> Result<Option<FileStates>> {
        self.get(FILE_STATES, (outbox_id, 0, 0))
    }

    /// Returns whether the recipient cannot complete the file of message `outbox_id` if `files` stops sending it.
    pub(super) fn is_file_stoppable(&self, files: &Files, outbox_id: u64) -> Result<bool> {
        Ok(self.find_file_id(outbox_id)?.is_some_and(|id| files.outgoing.has_unexposed_chunk(id)))
    }

    pub fn find_file_status(&self, reference: MessageReference) -> Result<Option<FileStatus>> {
        let Some((address, manifest)) = self.find_file(reference)? else { return Ok(None) };
        let (entry, part_count) = (self.get(FILE_ENTRIES, address.get_key())?, manifest.chunk_count.into());
        let progress = match entry {
            Some(FileEntry::Incomplete { .. }) => {
                self.get_peer(address.peer)?.conversation.files.incoming.get_progress(address.id)
            }
            _ => PartialProgress { chunk_count: part_count, ..PartialProgress::default() },
        };
        let (MessageReference::Inbox(id) | MessageReference::Outbox(id)) = reference;
        Ok(Some(FileStatus {
            id,
            name: manifest.name,
            bytes: manifest.byte_count,
            is_complete: matches!(entry, None | Some(FileEntry::Closed)),
            part_count,
            stored_part_count: progress.chunk_count.min(part_count),
            is_cancelled: progress.is_cancelled,
            is_stalled: progress.is_stalled,
            is_damaged: entry == Some(FileEntry::Damaged),
        }))
    }

    /// Returns the content of the complete file of a message.
    pub fn load_file_content(&self, reference: MessageReference) -> Result<Zeroizing<Vec<u8>>> {
        let (status, (address, manifest)) = self
            .find_file_status(reference)?
            .zip(self.find_file(reference)?)
            .ok_or(ClientError::UnknownFile(reference))?;
        status.check_completion()?;
        self.decrypt_file(address, &manifest)?.ok_or(ClientError::DamagedFile(status.name))
    }

    fn decrypt_file(&self, address: FileAddress, manifest: &FileManifest) -> Result<Option<Zeroizing<Vec<u8>>>> {
        let chunks = self.list_values(FILE_CHUNKS, address.get_chunk_keys(), manifest.chunk_count.into())?;
        Ok(manifest.decrypt_content(&chunks.concat()))
    }

    pub(super) fn load_next_chunk(&self, peer: &Peer) -> Result<Option<FileChunk>> {
        let Some((id, index)) = peer.conversation.files.outgoing.find_next_chunk() else { return Ok(None) };
        let bytes = self.get(FILE_CHUNKS, FileAddress::from_outgoing(peer.contact.id, id).get_chunk_key(index))?;
        Ok(bytes.map(|bytes| FileChunk { id, index, bytes }))
    }
}

impl Transaction<'_> {
    fn store_manifest(
        &mut self,
        reference: MessageReference,
        address: FileAddress,
        manifest: &FileManifest,
    ) -> Result<()> {
        self.insert(FILE_ADDRESSES, reference.get_key(), &address)?;
        self.insert_text(MANIFESTS, address.get_key(), address.peer, &(address, manifest.clone()))
    }

    /// Stores the manifests of `peer` under its current text key.
    pub(super) fn reencrypt_manifests(&mut self, peer: ClientId) -> Result<()> {
        let files = self.list_erasable(MANIFESTS, get_peer_keys(peer))?;
        files.iter().try_for_each(|file| self.insert_text(MANIFESTS, file.0.get_key(), peer, file))
    }

    /// Queues `file`, whose caption is message `id` to `peer`.
    pub(super) fn queue_file(
        &mut self,
        peer: &mut Peer,
        id: MessageId,
        outbox_id: u64,
        file: &EncryptedFile,
    ) -> Result<()> {
        let address = FileAddress::from_outgoing(peer.contact.id, id);
        peer.conversation.files.outgoing.handle_new_file(id, outbox_id, file.manifest.chunk_count);
        for (index, bytes) in file.iter_chunks() {
            self.insert(FILE_CHUNKS, address.get_chunk_key(index), &bytes.to_vec())?;
        }
        let states = FileStates { caption: MessageState::Queued, chunks: MessageState::Queued };
        self.insert(FILE_STATES, (outbox_id, 0, 0), &states)?;
        self.store_manifest(MessageReference::Outbox(outbox_id), address, &file.manifest)
    }

    /// Records the `state` of the caption or the chunks of message `outbox_id`, and returns the state of the whole message.
    pub(super) fn combine_states(
        &mut self,
        outbox_id: u64,
        state: MessageState,
        is_file: bool,
    ) -> Result<MessageState> {
        let Some(mut states) = self.find_file_states(outbox_id)? else { return Ok(state) };
        *(if is_file { &mut states.chunks } else { &mut states.caption }) = state;
        self.insert(FILE_STATES, (outbox_id, 0, 0), &states)?;
        Ok(states.get_combined_state())
    }

    /// Stores the `manifest` of message `id` from `peer`, which was submitted in `round` and is shown at `inbox_index`.
    pub(super) fn record_caption(
        &mut self,
        peer: ClientId,
        files: &mut Files,
        (id, round): (MessageId, Round),
        inbox_index: u64,
        manifest: &FileManifest,
    ) -> Result<()> {
        let (address, chunk_count) = (FileAddress::from_incoming(peer, id), manifest.chunk_count);
        self.store_manifest(MessageReference::Inbox(inbox_index), address, manifest)?;
        self.insert(FILE_ENTRIES, address.get_key(), &FileEntry::Incomplete { chunk_count })?;
        self.apply_file_actions(peer, files.incoming.handle_caption(id, chunk_count, round))
    }

    /// Applies and removes the file items of an authenticated `payload`.
    pub(super) fn record_file_items(
        &mut self,
        peer: &mut Peer,
        payload: &mut ReceivedPayload,
        arrival: Arrival,
    ) -> Result<()> {
        let (sender, mut history) = (peer.contact.id, FileHistory::new());
        for id in payload.iter_file_ids() {
            history.extend(
                self.get(FILE_ENTRIES, FileAddress::from_incoming(sender, id).get_key())?.map(|entry| (id, entry)),
            );
        }
        if !peer.is_accepted() && payload.iter_file_ids().next().is_some() {
            let counts = self.list_values(UNACCEPTED_CHUNK_COUNTS, ALL_KEYS, usize::MAX)?;
            if counts.into_iter().sum::<usize>() >= MAX_UNACCEPTED_CHUNKS {
                payload.discard_file_chunks();
            }
        }
        // A released caption can have another identifier than its file.
        if !peer.conversation.files.outgoing.is_empty() {
            let messages = peer.conversation.outgoing.list_progress().into_iter();
            let confirmed = messages.filter(|message| payload.iter_receipt_ids().any(|id| id == message.id));
            for outbox_id in confirmed.filter_map(|message| message.outbox_id) {
                if let Some(id) = self.find_file_id(outbox_id)? {
                    peer.conversation.files.outgoing.handle_caption_receipt(id, arrival.round);
                }
            }
        }
        // Until now, the peer could not report the chunks that it has missed or dropped.
        if payload.is_answer && !peer.state.has_answered {
            peer.conversation.files.outgoing.queue_queries();
        }
        let (transitions, actions) = peer.conversation.handle_file_items(payload, arrival, &history);
        self.apply_transitions(transitions)?;
        self.apply_file_actions(sender, actions)
    }

    pub(super) fn apply_file_actions(
        &mut self,
        peer: ClientId,
        actions: impl IntoIterator<Item = FileAction>,
    ) -> Result<()> {
        let get_address = |id| FileAddress::from_incoming(peer, id);
        actions.into_iter().try_for_each(|action| match action {
            FileAction::StoreChunk(FileChunk { id, index, bytes }) => {
                self.insert(FILE_CHUNKS, get_address(id).get_chunk_key(index), &bytes)
            }
            FileAction::DiscardChunks(id) => self.remove_values(FILE_CHUNKS, get_address(id).get_chunk_keys()),
            FileAction::CompleteFile(id) => self.verify_file(get_address(id)),
        })
    }

    fn verify_file(&mut self, address: FileAddress) -> Result<()> {
        let Some((_, manifest)) = self.get_erasable(MANIFESTS, address.get_key())? else { return Ok(()) };
        let Some(content) = self.decrypt_file(address, &manifest)? else {
            self.remove_values(FILE_CHUNKS, address.get_chunk_keys())?;
            return self.insert(FILE_ENTRIES, address.get_key(), &FileEntry::Damaged);
        };
        // The timer of a caption runs while its file is stalled or no longer being sent.
        for key in self.tables.list_keys(FILE_ADDRESSES)? {
            if self.get(FILE_ADDRESSES, key)?.is_some_and(|other| other.get_key() == address.get_key()) {
                self.stop_timer(MessageReference::Inbox(key.1))?;
            }
        }
        self.events.push(Event::FileRead { from: address.peer, name: manifest.name, content });
        self.insert(FILE_ENTRIES, address.get_key(), &FileEntry::Closed)
    }

    /// Moves the file of a received message, if it has one, to `new_index`.
    pub(super) fn move_file(&mut self, old_index: u64, new_index: u64) -> Result<()> {
        let [old_key, new_key] = [old_index, new_index].map(|index| MessageReference::Inbox(index).get_key());
        let Some(address) = self.get(FILE_ADDRESSES, old_key)? else { return Ok(()) };
        self.remove(FILE_ADDRESSES, old_key)?;
        self.insert(FILE_ADDRESSES, new_key, &address)
    }

    /// Stops sending the file of message `outbox_id`, if it has one, even if all of it was once saved.
    pub(super) fn cancel_file(&mut self, peer: &mut Peer, outbox_id: u64) -> Result<()> {
        if let Some(id) = self.find_file_id(outbox_id)? {
            peer.conversation.files.outgoing.handle_cancellation(id);
        }
        Ok(())
    }

    /// Removes the file of a message, if it has one. The chunks of a saved one stay until its receipt, without their key. The
    /// caller then erases the text key.
    pub(super) fn remove_file(&mut self, peer: &mut Peer, reference: MessageReference) -> Result<()> {
        let Some(address) = self.get(FILE_ADDRESSES, reference.get_key())? else { return Ok(()) };
        self.remove(FILE_ADDRESSES, reference.get_key())?;
        self.remove(MANIFESTS, address.get_key())?;
        let keeps_deleted_messages = self.keeps_deleted_messages(peer);
        let Files { outgoing, incoming } = &mut peer.conversation.files;
        match reference {
            MessageReference::Inbox(_) => {
                incoming.handle_deletion(address.id);
                if self.get(FILE_ENTRIES, address.get_key())? != Some(FileEntry::Closed) {
                    self.insert(FILE_ENTRIES, address.get_key(), &FileEntry::Deleted)?;
                }
            }
            MessageReference::Outbox(outbox_id) => {
                self.remove(FILE_STATES, (outbox_id, 0, 0))?;
                outgoing.handle_deletion(address.id);
                if !keeps_deleted_messages {
                    outgoing.abandon_deleted_files();
                }
                if outgoing.has_file(address.id) {
                    return Ok(());
                }
            }
        }
        self.remove_values(FILE_CHUNKS, address.get_chunk_keys())
    }

    /// Removes the chunks of the deleted files in `old` that `peer` no longer sends, and updates its share of the quota.
    pub(super) fn store_file_changes(&mut self, old: &Files, peer: &Peer) -> Result<()> {
        let (files, key) = (&peer.conversation.files, (peer.contact.id.0.into(), 0, 0));
        for id in old.outgoing.iter_deleted_ids().filter(|&id| !files.outgoing.has_file(id)) {
            self.remove_values(FILE_CHUNKS, FileAddress::from_outgoing(peer.contact.id, id).get_chunk_keys())?;
        }
        match files.incoming.count_chunks() {
            0 if old.incoming.count_chunks() == 0 => Ok(()),
            count if count > 0 && !peer.is_accepted() => self.insert(UNACCEPTED_CHUNK_COUNTS, key, &count),
            _ => self.remove(UNACCEPTED_CHUNK_COUNTS, key),
        }
    }
}
