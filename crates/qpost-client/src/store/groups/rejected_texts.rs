//! The sent texts that have disappeared although the members have rejected them. The device keeps no copy, so it fetches their cells again.

use qpost_messaging::groups::{Group, RejectedText};
use qpost_messaging::messages::{ChunkSet, Message, MessageId, Payload};
use qpost_protocol::keys::NetworkId;
use qpost_protocol::{ClientId, Round};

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

    /// Stores the chunks of the rejected texts in this client's own `payload` to group `id`, which it has read in `round`. Each complete
    /// text returns to the outbox, and is held.
    pub fn record_refetched_payload(
        &mut self,
        (id, network): (ClientId, NetworkId),
        payload: &Payload,
        round: Round,
    ) -> Result<()> {
        let (group, peer, stream) = (self.get_group(id)?, self.load_complete_peer(id)?, (id, self.mailbox_ids[0]));
        let texts = self.list_rejected_texts(&peer, &group)?;
        let is_awaited = |chunks: ChunkSet| texts.iter().any(|text| text.is_certain && text.id == chunks.id);
        for (chunks, index, count, bytes) in payload.iter_chunks().filter(|&(chunks, ..)| is_awaited(chunks)) {
            self.store_group_chunk(&(stream, StoredChunk { chunks, index, bytes: bytes.to_vec() }))?;
            let stored = self.list_erasable(GROUP_CHUNKS, get_stream_chunk_keys(stream, chunks))?;
            if stored.len() < count.into() {
                continue;
            }
            let bytes = Vec::from_iter(stored.into_iter().flat_map(|(_, chunk)| chunk.bytes));
            self.remove_values(GROUP_CHUNKS, get_stream_chunk_keys(stream, chunks))?;
            if let Some(message) = group.derive_sealing_secret(network).open_content(&peer.contact, chunks, &bytes) {
                self.restore_rejected_text(id, chunks.id, message)?;
                self.update_group(id, |records, group| records.hold_group_texts(id, group, round))?;
            }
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
