//! The sent texts that have disappeared although the members may have rejected them. Each stays sealed to a key whose seed only the
//! notice of an exclusion brings.

use qpost_messaging::groups::Group;
use qpost_messaging::messages::{CompressedContent, Message, MessageId};
use qpost_protocol::ClientId;
use qpost_protocol::contact::Contact;

use super::super::held_messages::ORIGINAL_IDS;
use super::super::task_index::Peer;
use super::super::{OUTBOX_TEXTS, Transaction};
use crate::MessageState;
use crate::error::Result;

fn find_recipient(id: ClientId, group: &Group) -> Option<Contact> {
    group.find_escrow_recipient().map(|recipient| Contact { id, ..recipient })
}

impl Transaction<'_> {
    /// Replaces the sealed form of each of `messages` to group `id`, given by outbox and message identifier, with one that this device
    /// cannot decrypt. The caller then deletes them.
    pub(in crate::store) fn escrow_group_texts(&mut self, id: ClientId, messages: &[(u64, MessageId)]) -> Result<()> {
        let Some(recipient) = self.find_group(id)?.and_then(|group| find_recipient(id, &group)) else { return Ok(()) };
        self.update_peer(id, |records, peer| {
            for &(outbox_id, message_id) in messages {
                let Some(text) = records.get_erasable(OUTBOX_TEXTS, (outbox_id, 0, 0))? else { continue };
                let content = CompressedContent::from_text(&text).add_timer(records.get_sent_setting(outbox_id)?);
                records.seal_message(&recipient, message_id, &content)?;
                // The deletion removes the sealed form only of a message with an outbox identifier.
                peer.conversation.outgoing.detach_message(outbox_id);
            }
            Ok(())
        })
        .map(drop)
    }

    /// Erases the result of [`Self::escrow_group_texts`] for group `id`, whose conversation the caller then deletes.
    pub(in crate::store) fn remove_escrowed_texts(&mut self, id: ClientId) -> Result<()> {
        if self.find_peer(id)?.is_none() {
            return Ok(());
        }
        for message in self.load_complete_peer(id)?.conversation.outgoing.list_progress() {
            if self.take_disappeared_message(id, message.id)?.is_some() {
                self.remove_sealed_message(id, message.id)?;
            }
        }
        Ok(())
    }

    /// Returns each text to `group` that has disappeared, and that the members have rejected, to the outbox. The caller then holds it.
    pub(super) fn recover_rejected_texts(&mut self, peer: &mut Peer, group: &Group) -> Result<()> {
        let id = peer.contact.id;
        for message_id in group.list_rejected_deleted_ids(&peer.conversation.outgoing) {
            let Some(outbox_id) = self.take_disappeared_message(id, message_id)? else { continue };
            let sealed = find_recipient(id, group).map(|recipient| self.find_sealed_message(&recipient, message_id));
            let message =
                sealed.transpose()?.flatten().and_then(|sealed| group.open_escrowed_message(message_id, &sealed));
            let Some(Message { text, timer, .. }) = message else {
                self.set_group_loss(id, true)?;
                continue;
            };
            self.update_counters(|counters| counters.outbox_count += 1)?;
            self.insert_outbox_message(&peer.contact, (outbox_id, MessageState::Delivered), &text, timer)?;
            let original_id = peer.conversation.outgoing.attach_group_text(message_id, outbox_id);
            original_id.map_or(Ok(()), |original_id| self.insert(ORIGINAL_IDS, (outbox_id, 0, 0), &original_id))?;
        }
        Ok(())
    }
}
