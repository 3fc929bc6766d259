//! The messages that wait until the user releases them, such as the unsaved ones of a restored backup.
//!
//! They stay in the outbox but leave their conversation, so no later message waits for them. A released one that follows a later
//! message gets a new identifier, and states its original one. Its file keeps that. If a caption is saved, only its file is held.

use qpost_messaging::is_rule_enabled;
use qpost_messaging::messages::files::Transfer;
use qpost_messaging::messages::{
    ChunkSet, HistoryEntry, MessageId, Progress, ReceivedPayload, Transition, TransitionKind,
};
use qpost_protocol::ClientId;
use serde::{Deserialize, Serialize};

use super::sending::PART_COUNTS;
use super::task_index::Peer;
use super::{ALL_KEYS, HISTORY, Key, Readable, Records, Table, Transaction, get_peer_keys};
use crate::error::{ClientError, Result};
use crate::{ConversationId, MessageState};

/// By peer and outbox identifier.
const HELD_MESSAGES: Table<HeldMessage> = Table::with_version(158, 1);
/// By outbox identifier: the first identifier of a message that has been held and may have arrived.
pub(super) const ORIGINAL_IDS: Table<MessageId> = Table::with_version(159, 1);

#[derive(Serialize, Deserialize)]
pub(super) struct HeldMessage {
    outbox_id: u64,
    id: MessageId,
    /// The time that the header of `id` states.
    sent_unix_millis: u64,
    /// Whether a message with a higher identifier has been queued during the hold. Its header omits this one, and can arrive even
    /// after its own hold or cancellation.
    is_overtaken: bool,
    /// Whether the recipient can have the text.
    pub may_arrive: bool,
    /// Whether only `transfer` is held.
    pub is_caption_saved: bool,
    pub transfer: Option<Transfer>,
}

fn get_held_key(peer: ClientId, outbox_id: u64) -> Key {
    (peer.0.into(), outbox_id, 0)
}

fn get_original_key(peer: ClientId, sender: ClientId, chunks: ChunkSet) -> Key {
    (peer.0.into(), chunks.get_original_id().0, if peer == sender { 0 } else { u64::from(sender.0) + 1 })
}

impl<Raw: Readable> Records<Raw> {
    /// Returns whether a message from `sender` to `peer` with the original identifier of `chunks` has been shown.
    pub(super) fn is_duplicate(&self, peer: ClientId, sender: ClientId, chunks: ChunkSet) -> Result<bool> {
        let is_shown = self.get(HISTORY, get_original_key(peer, sender, chunks))? == Some(HistoryEntry::Shown);
        Ok(is_shown && is_rule_enabled!(DropReleasedDuplicate) && is_rule_enabled!(DropRepeatedMessage))
    }

    pub(super) fn find_held_message(&self, peer: ClientId, outbox_id: u64) -> Result<Option<HeldMessage>> {
        self.get(HELD_MESSAGES, get_held_key(peer, outbox_id))
    }

    /// Returns the number of the held messages to `peer`.
    pub fn count_held_messages(&self, peer: ClientId) -> Result<usize> {
        Ok(self.tables.iter_values(HELD_MESSAGES, get_peer_keys(peer))?.count())
    }

    /// Returns the held files to `peer`. The peer must not take them for cancelled, which lets their captions disappear.
    pub(super) fn list_held_file_ids(&self, peer: ClientId) -> Result<Vec<MessageId>> {
        let messages = self.list_values(HELD_MESSAGES, get_peer_keys(peer), usize::MAX)?.into_iter();
        let files = messages.filter(|held| held.transfer.is_some());
        files.filter_map(|held| self.find_file_id(held.outbox_id).transpose()).collect()
    }

    /// Returns the number of messages that wait for [`Transaction::release_message`].
    pub fn count_releasable_messages(&self) -> Result<u64> {
        Ok(self.tables.iter_values(HELD_MESSAGES, ALL_KEYS)?.count() as u64)
    }
}

impl Transaction<'_> {
    /// Holds the messages and files to the contact or group `peer_id` that were never saved. The original can have
    /// released those that were held already.
    pub fn hold_unsent_messages(&mut self, peer_id: ClientId) -> Result<()> {
        for held in self
            .list_values(HELD_MESSAGES, get_peer_keys(peer_id), usize::MAX)?
            .into_iter()
            .filter(|held| !held.may_arrive)
        {
            self.keep_original_id(held.outbox_id, held.id)?;
            self.insert(
                HELD_MESSAGES,
                get_held_key(peer_id, held.outbox_id),
                &HeldMessage { may_arrive: true, ..held },
            )?;
        }
        self.update_peer(peer_id, |records, Peer { conversation, .. }| {
            for message in conversation.outgoing.extract_unsaved_messages() {
                let file_id = message.outbox_id.map(|id| records.find_file_id(id)).transpose()?.flatten();
                let transfer = file_id.and_then(|id| conversation.files.outgoing.extract_transfer(id));
                records.record_held_message(peer_id, &message, transfer)?;
            }
            for file in conversation.files.outgoing.list_progress().into_iter().filter(|file| !file.was_saved) {
                let Some(outbox_id) = file.outbox_id else { continue };
                let transfer = conversation.files.outgoing.extract_transfer(file.id);
                let held = HeldMessage {
                    outbox_id,
                    id: file.id,
                    sent_unix_millis: 0,
                    is_overtaken: false,
                    may_arrive: true,
                    is_caption_saved: true,
                    transfer,
                };
                records.insert(HELD_MESSAGES, get_held_key(peer_id, outbox_id), &held)?;
            }
            Ok(())
        })
        .map(drop)
    }

    /// Records `id` as the first identifier of message `outbox_id`, unless that has one.
    fn keep_original_id(&mut self, outbox_id: u64, id: MessageId) -> Result<()> {
        let original_id = self.get(ORIGINAL_IDS, (outbox_id, 0, 0))?.unwrap_or(id);
        self.insert(ORIGINAL_IDS, (outbox_id, 0, 0), &original_id)
    }

    /// Records `message` to `peer` as held, with the `transfer` of its file. Its outbox state must be unsent, and the caller
    /// detaches it from the conversation.
    pub(super) fn record_held_message(
        &mut self,
        peer: ClientId,
        message: &Progress,
        transfer: Option<Transfer>,
    ) -> Result<()> {
        let Some(outbox_id) = message.outbox_id else { return Ok(()) };
        let original_id = self.get(ORIGINAL_IDS, (outbox_id, 0, 0))?;
        let may_arrive = message.may_arrive || original_id.is_some() || transfer.is_some();
        if may_arrive {
            self.keep_original_id(outbox_id, message.id)?;
        }
        if message.part_count > 1 {
            self.insert(PART_COUNTS, (outbox_id, 0, 0), &message.part_count)?;
        }
        let held = HeldMessage {
            outbox_id,
            id: message.id,
            sent_unix_millis: message.sent_unix_millis,
            is_overtaken: false,
            may_arrive,
            is_caption_saved: false,
            transfer,
        };
        self.insert(HELD_MESSAGES, get_held_key(peer, outbox_id), &held)
    }

    /// Records that message `id` is queued for `peer` without the held messages before it.
    pub(super) fn record_overtaking(&mut self, peer: ClientId, id: MessageId) -> Result<()> {
        let messages = self.list_values(HELD_MESSAGES, get_peer_keys(peer), usize::MAX)?.into_iter();
        messages.filter(|held| held.id < id && !held.is_overtaken).try_for_each(|held| {
            self.insert(HELD_MESSAGES, get_held_key(peer, held.outbox_id), &HeldMessage { is_overtaken: true, ..held })
        })
    }

    /// Queues the held message `outbox_id` after all others of its conversation.
    pub fn release_message(&mut self, outbox_id: u64) -> Result<()> {
        let record = self.get_outbox_record(outbox_id)?;
        let held = self.take_held_message(record.to_id, outbox_id)?.ok_or(ClientError::NotReleasable(outbox_id))?;
        self.update_peer(record.to_id, |records, peer| {
            if !held.is_caption_saved {
                let keeps_id = ConversationId::from_number(record.to_id).is_contact()
                    && !held.is_overtaken
                    && peer.conversation.outgoing.can_append_id(held.id);
                // A recipient orders by identifier and time, so both are new or neither is.
                let (id, unix_millis) = if keeps_id {
                    (held.id, held.sent_unix_millis)
                } else {
                    (records.allocate_message_id(peer)?, records.unix_millis)
                };
                // A backup can have the message under its first identifier.
                if !keeps_id {
                    records.keep_original_id(outbox_id, held.id)?;
                }
                records.record_overtaking(record.to_id, id)?;
                records.update_sent_setting(record.to_id, outbox_id)?;
                let sealed = records.seal_outbox_message(&peer.contact, id, outbox_id)?;
                let ids = (id, records.get(ORIGINAL_IDS, (outbox_id, 0, 0))?);
                peer.conversation.outgoing.handle_released_message(ids, outbox_id, unix_millis, &sealed);
            }
            if let Some((id, transfer)) = records.find_file_id(outbox_id)?.zip(held.transfer) {
                let caption_state = records.find_file_states(outbox_id)?.map(|states| states.caption);
                peer.conversation.files.outgoing.resume_transfer(
                    id,
                    transfer,
                    caption_state == Some(MessageState::Read),
                );
            }
            Ok(())
        })
        .map(drop)
    }

    /// Removes the hold of message `outbox_id`, which is being erased, and tells `peer` that its file has ended.
    pub(super) fn remove_held_message(&mut self, peer: &mut Peer, outbox_id: u64) -> Result<()> {
        let transfer = self.take_held_message(peer.contact.id, outbox_id)?.and_then(|held| held.transfer);
        if let Some((id, transfer)) = self.find_file_id(outbox_id)?.zip(transfer) {
            peer.conversation.files.outgoing.resume_transfer(id, transfer, false);
            peer.conversation.files.outgoing.handle_cancellation(id);
        }
        Ok(())
    }

    fn take_held_message(&mut self, peer: ClientId, outbox_id: u64) -> Result<Option<HeldMessage>> {
        let held = self.find_held_message(peer, outbox_id)?;
        self.remove(HELD_MESSAGES, get_held_key(peer, outbox_id)).map(|()| held)
    }

    /// Applies the receipts of `payload` to the held messages to `peer`, which another copy of this client has then sent.
    pub(super) fn confirm_held_messages(&mut self, peer: ClientId, payload: &ReceivedPayload) -> Result<()> {
        for mut held in self.list_values(HELD_MESSAGES, get_peer_keys(peer), usize::MAX)? {
            let (outbox_id, mut kinds) = (held.outbox_id, Vec::new());
            let ids = [held.id, self.get(ORIGINAL_IDS, (outbox_id, 0, 0))?.unwrap_or(held.id)];
            let final_state = payload.iter_finished_files().find(|(id, _)| ids.contains(id)).map(|(_, state)| state);
            if !held.is_caption_saved
                && (final_state.is_some() || payload.iter_receipt_ids().any(|id| ids.contains(&id)))
            {
                held.is_caption_saved = true;
                kinds.push(TransitionKind::Confirmed {
                    part_count: self.get(PART_COUNTS, (outbox_id, 0, 0))?.unwrap_or(1),
                });
            }
            kinds.extend(final_state.and_then(|state| held.transfer.take().map(|_| TransitionKind::File(state))));
            match held.transfer {
                _ if kinds.is_empty() => continue,
                Some(_) => self.insert(HELD_MESSAGES, get_held_key(peer, outbox_id), &held)?,
                None => self.remove(HELD_MESSAGES, get_held_key(peer, outbox_id))?,
            }
            self.apply_transitions(kinds.into_iter().map(|kind| Transition { outbox_id, kind }).collect())?;
        }
        Ok(())
    }

    /// Records that the message of `chunks` from `sender` to `peer` is shown, and returns the earlier result of
    /// [`Records::is_duplicate`].
    pub(super) fn record_original_id(&mut self, peer: ClientId, sender: ClientId, chunks: ChunkSet) -> Result<bool> {
        let is_duplicate = self.is_duplicate(peer, sender, chunks)?;
        self.insert(HISTORY, get_original_key(peer, sender, chunks), &HistoryEntry::Shown).map(|()| is_duplicate)
    }
}
