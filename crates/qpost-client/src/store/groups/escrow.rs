//! The sent texts that have disappeared although the members may have rejected them. Each stays sealed to a key that only the notice of
//! an earlier exclusion brings. No backup has them.

use qpost_messaging::groups::{Group, RejectedText};
use qpost_messaging::messages::{CompressedContent, Message, MessageId};
use qpost_protocol::contact::Contact;
use qpost_protocol::{ClientId, Round};

use super::super::held_messages::ORIGINAL_IDS;
use super::super::task_index::Peer;
use super::super::{OUTBOX_TEXTS, Table, Transaction, get_peer_keys};
use crate::MessageState;
use crate::error::Result;

/// By group and message identifier: that identifier, and the result of [`Group::find_escrow_key`] for the message's sealed form.
const ESCROW_KEYS: Table<(MessageId, Round, [u8; 32])> = Table::with_version(205, 1);

fn create_recipient(id: ClientId, message_key: [u8; 32]) -> Contact {
    Contact { id, name: String::new(), message_key }
}

impl Transaction<'_> {
    /// Replaces the sealed form of each of `messages` to group `id`, given by outbox and message identifier, with one that this device
    /// cannot decrypt. The caller then deletes them.
    pub(in crate::store) fn escrow_group_texts(&mut self, id: ClientId, messages: &[(u64, MessageId)]) -> Result<()> {
        let escrow_key = self.find_group(id)?.and_then(|group| group.find_escrow_key());
        let Some((round, public_key)) = escrow_key.filter(|_| !messages.is_empty()) else { return Ok(()) };
        self.update_peer(id, |records, peer| {
            for (message_id, ..) in records.list_values(ESCROW_KEYS, get_peer_keys(id), usize::MAX)? {
                if !peer.conversation.outgoing.contains_message(message_id) {
                    records.remove(ESCROW_KEYS, (id.0.into(), message_id.0, 0))?;
                }
            }
            for &(outbox_id, message_id) in messages {
                let Some(text) = records.get_erasable(OUTBOX_TEXTS, (outbox_id, 0, 0))? else { continue };
                let content = CompressedContent::from_text(&text).add_timer(records.get_sent_setting(outbox_id)?);
                records.seal_message(&create_recipient(id, public_key), message_id, &content)?;
                records.insert(ESCROW_KEYS, (id.0.into(), message_id.0, 0), &(message_id, round, public_key))?;
                // The deletion removes the sealed form only of a message with an outbox identifier.
                peer.conversation.outgoing.detach_message(outbox_id);
            }
            Ok(())
        })?;
        // The earlier states have the key of `round`.
        self.erase_group_states()
    }

    /// Erases the result of [`Self::escrow_group_texts`] for group `id`.
    pub(in crate::store) fn erase_escrowed_texts(&mut self, id: ClientId) -> Result<()> {
        let keys = self.list_values(ESCROW_KEYS, get_peer_keys(id), usize::MAX)?;
        for &(message_id, ..) in &keys {
            self.take_disappeared_message(id, message_id)?;
            self.remove_sealed_message(id, message_id)?;
        }
        self.remove_values(ESCROW_KEYS, get_peer_keys(id))?;
        if keys.is_empty() { Ok(()) } else { self.erase_sent_texts(id) }
    }

    /// Returns the text of `rejected` to `group`, which has `id`, unless the members can have it or its key is not released.
    fn open_escrowed_text(
        &mut self,
        (id, group): (ClientId, &Group),
        rejected: RejectedText,
    ) -> Result<Option<Message>> {
        let key = (id.0.into(), rejected.id.0, 0);
        let Some((_, round, public_key)) = self.get(ESCROW_KEYS, key)? else { return Ok(None) };
        self.remove(ESCROW_KEYS, key)?;
        // A later submission is a floor cell, whose rejection shows nothing about the text.
        let is_rejected = rejected.is_certain && rejected.last_round <= round;
        let sealed = self.find_sealed_message(&create_recipient(id, public_key), rejected.id)?.filter(|_| is_rejected);
        self.remove_sealed_message(id, rejected.id)?;
        Ok(sealed.and_then(|sealed| group.open_escrowed_message(rejected.id, round, &sealed)))
    }

    /// Returns each text to `group` that has disappeared, and that the members have rejected, to the outbox. The caller then holds it.
    /// One that they only may have rejected causes the notice of loss instead.
    pub(super) fn recover_rejected_texts(&mut self, peer: &mut Peer, group: &Group) -> Result<()> {
        let id = peer.contact.id;
        for rejected in group.list_rejected_deleted_texts(&peer.conversation.outgoing) {
            let Some(outbox_id) = self.take_disappeared_message(id, rejected.id)? else { continue };
            let Some(Message { text, timer, .. }) = self.open_escrowed_text((id, group), rejected)? else {
                self.set_group_loss(id, true)?;
                continue;
            };
            self.update_counters(|counters| counters.outbox_count += 1)?;
            self.insert_outbox_message(&peer.contact, (outbox_id, MessageState::Delivered), &text, timer)?;
            let original_id = peer.conversation.outgoing.attach_group_text(rejected.id, outbox_id);
            original_id.map_or(Ok(()), |original_id| self.insert(ORIGINAL_IDS, (outbox_id, 0, 0), &original_id))?;
        }
        Ok(())
    }
}
