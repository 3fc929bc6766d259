//! The sent texts that have disappeared although the members have rejected them. The device keeps no copy, so it fetches their cells again.

use std::collections::BTreeMap;

use qpost_messaging::groups::{Group, RejectedText};
use qpost_messaging::messages::{ChunkSet, Message, MessageId, Payload};
use qpost_protocol::ClientId;
use qpost_protocol::keys::NetworkId;

use super::super::chunks::StoredChunk;
use super::super::held_messages::ORIGINAL_IDS;
use super::super::task_index::Peer;
use super::super::{Readable, Records, Transaction};
use super::receiving::{GROUP_CHUNKS, get_stream_chunk_keys};
use crate::MessageState;
use crate::error::Result;

impl<Raw: Readable> Records<Raw> {
    /// Returns the texts to `group`, which is `peer`, that have disappeared, and that its members may have rejected.
    fn list_rejected_texts(&self, peer: &Peer, group: &Group) -> Result<Vec<RejectedText>> {
        let mut texts = Vec::new();
        for text in group.list_rejected_deleted_texts(&peer.conversation.outgoing) {
            texts.extend(self.has_disappeared(peer.contact.id, text.id)?.then_some(text));
        }
        Ok(texts)
    }
}

impl Transaction<'_> {
    /// Erases the refetched chunks of the incomplete texts to group `id` for which `is_discarded` holds.
    fn discard_refetched_chunks(&mut self, id: ClientId, is_discarded: impl Fn(MessageId) -> bool) -> Result<()> {
        let stream = (id, self.mailbox_ids[0]);
        let mut sets = self.list_stream_chunk_sets(stream)?;
        sets.retain(|chunks| is_discarded(chunks.id));
        sets.iter().try_for_each(|&chunks| self.remove_values(GROUP_CHUNKS, get_stream_chunk_keys(stream, chunks)))?;
        if sets.is_empty() { Ok(()) } else { self.erase_sent_texts(id) }
    }

    /// Lets no text to group `id` that has disappeared return. The owner's texts are never rejected.
    pub(in crate::store) fn abandon_disappeared_texts(&mut self, id: ClientId) -> Result<()> {
        if self.find_group(id)?.is_none_or(|group| group.is_owned()) || self.find_peer(id)?.is_none() {
            return Ok(());
        }
        for message in self.load_complete_peer(id)?.conversation.outgoing.list_progress() {
            self.take_disappeared_message(id, message.id)?;
        }
        self.discard_refetched_chunks(id, |_| true)
    }

    /// Lets `group`, which is `peer`, refetch each text that has disappeared, and that the members have certainly rejected. Any other that
    /// they may have rejected causes the notice of loss, and so does one whose cells are gone.
    pub(super) fn refetch_rejected_texts(&mut self, peer: &Peer, group: &mut Group) -> Result<Vec<MessageId>> {
        let (certain, mut lost): (Vec<_>, Vec<_>) =
            self.list_rejected_texts(peer, group)?.into_iter().partition(|text| text.is_certain);
        if group.poll_refetch(&certain) {
            lost.extend(certain);
        }
        for text in &lost {
            self.take_disappeared_message(peer.contact.id, text.id)?;
            self.set_group_loss(peer.contact.id, true)?;
        }
        Ok(lost.into_iter().map(|text| text.id).collect())
    }

    /// Erases what has been refetched of the texts with `lost_ids` to group `id`.
    pub(super) fn discard_lost_texts(&mut self, id: ClientId, lost_ids: &[MessageId]) -> Result<()> {
        if lost_ids.is_empty() { Ok(()) } else { self.discard_refetched_chunks(id, |other| lost_ids.contains(&other)) }
    }

    /// Stores the chunks of the rejected texts in this client's own `payload` to group `id`.
    pub fn record_refetched_payload(&mut self, id: ClientId, payload: &Payload) -> Result<()> {
        let texts = self.list_rejected_texts(&self.load_complete_peer(id)?, &self.get_group(id)?)?;
        let is_awaited = |chunks: ChunkSet| texts.iter().any(|text| text.is_certain && text.id == chunks.id);
        for (chunks, index, bytes) in payload.iter_chunks().filter(|&(chunks, ..)| is_awaited(chunks)) {
            self.store_group_chunk(&((id, self.mailbox_ids[0]), StoredChunk { chunks, index, bytes: bytes.to_vec() }))?;
        }
        Ok(())
    }

    /// Returns the refetched texts of `group`, which has `id`, to the outbox once all are complete, or no further cell will be read. The
    /// caller holds them together, so that they return their sequence numbers.
    pub fn restore_refetched_texts(&mut self, id: ClientId, group: &Group, network: NetworkId) -> Result<()> {
        let Some(is_finished) = group.is_refetch_finished() else { return Ok(()) };
        let (peer, stream) = (self.load_complete_peer(id)?, (id, self.mailbox_ids[0]));
        let (secret, mut messages) = (group.derive_sealing_secret(network), BTreeMap::new());
        for chunks in self.list_stream_chunk_sets(stream)? {
            let stored = self.list_erasable(GROUP_CHUNKS, get_stream_chunk_keys(stream, chunks))?;
            let bytes = Vec::from_iter(stored.into_iter().flat_map(|(_, chunk)| chunk.bytes));
            messages.extend(secret.open_content(&peer.contact, chunks, &bytes).map(|message| (chunks.id, message)));
        }
        let texts = self.list_rejected_texts(&peer, group)?;
        if is_finished || texts.iter().all(|text| !text.is_certain || messages.contains_key(&text.id)) {
            self.discard_refetched_chunks(id, |other| messages.contains_key(&other))?;
            messages
                .into_iter()
                .try_for_each(|(message_id, message)| self.restore_rejected_text(id, message_id, message))?;
        }
        Ok(())
    }

    /// Returns `message`, which has had `message_id`, to the outbox of group `id`.
    fn restore_rejected_text(&mut self, id: ClientId, message_id: MessageId, message: Message) -> Result<()> {
        let Some(outbox_id) = self.take_disappeared_message(id, message_id)? else { return Ok(()) };
        self.update_peer(id, |records, peer| {
            records.update_counters(|counters| counters.outbox_count += 1)?;
            let state = (outbox_id, MessageState::Delivered);
            records.insert_outbox_message(&peer.contact, state, &message.text, message.timer)?;
            let original_id = peer.conversation.outgoing.attach_group_text(message_id, outbox_id);
            original_id.map_or(Ok(()), |original_id| records.insert(ORIGINAL_IDS, (outbox_id, 0, 0), &original_id))
        })?;
        Ok(())
    }
}
