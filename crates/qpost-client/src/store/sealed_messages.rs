//! The sealed form of each message without a receipt. It is separate from the text, so that a deletion does not stop a resend.
//!
//! A backup has only the sealed messages that have disappeared, and so no trace of a text that the user has deleted.

use std::collections::{BTreeMap, BTreeSet};

use qpost_messaging::messages::{CompressedContent, EncapsulatedKey, Message, MessageId, Outgoing, SealedMessage};
use qpost_protocol::ClientId;
use qpost_protocol::contact::Contact;
use qpost_store::Erasable;

use super::task_index::Peer;
use super::{MessageReference, OUTBOX_TEXTS, Readable, Records, Table, Transaction, get_peer_keys};
use crate::error::{ClientError, Result};

/// By peer and message identifier: the recipient's message key, and the ciphertext.
pub(super) const CIPHERTEXTS: Table<([u8; 32], Vec<u8>)> = Table::with_version(153, CIPHERTEXT_VERSION);
pub(super) const CIPHERTEXT_VERSION: u8 = 1;
/// By peer and message identifier, under the peer's text key. Erasing one erases its ciphertext, which a deletion thus need not
/// encrypt again.
pub(super) const ENCAPSULATED_KEYS: Table<Erasable<(MessageId, EncapsulatedKey)>> = Table::new(154);

type EncapsulatedKeys = BTreeMap<MessageId, EncapsulatedKey>;

impl<Raw: Readable> Records<Raw> {
    /// Returns message `id`, unless it is missing or damaged, or `recipient` has another key by now.
    pub(super) fn find_sealed_message(&self, recipient: &Contact, id: MessageId) -> Result<Option<SealedMessage>> {
        let key = (recipient.id.0.into(), id.0, 0);
        let record = self.get(CIPHERTEXTS, key)?;
        let ciphertext = record.filter(|(message_key, _)| *message_key == recipient.message_key).map(|record| record.1);
        let fields = self.get_unless_damaged(ENCAPSULATED_KEYS, key)?.zip(ciphertext);
        Ok(fields.map(|((_, encapsulated_key), ciphertext)| SealedMessage { encapsulated_key, ciphertext }))
    }

    pub(super) fn load_encapsulated_keys(&self, peer: ClientId) -> Result<EncapsulatedKeys> {
        Ok(self.list_unless_damaged(ENCAPSULATED_KEYS, get_peer_keys(peer))?.into_iter().collect())
    }
}

impl Transaction<'_> {
    pub(super) fn store_encapsulated_keys(&mut self, peer: ClientId, keys: &EncapsulatedKeys) -> Result<()> {
        keys.iter()
            .try_for_each(|(&id, &key)| self.insert_text(ENCAPSULATED_KEYS, (peer.0.into(), id.0, 0), peer, &(id, key)))
    }

    /// Seals `content` as message `id`, and stores the result.
    pub(super) fn seal_message(
        &mut self,
        recipient: &Contact,
        id: MessageId,
        content: &CompressedContent,
    ) -> Result<SealedMessage> {
        let sealed = SealedMessage::seal_content(recipient, id, content, &mut self.tables.rng);
        self.insert(
            CIPHERTEXTS,
            (recipient.id.0.into(), id.0, 0),
            &(recipient.message_key, sealed.ciphertext.clone()),
        )?;
        self.store_encapsulated_keys(recipient.id, &[(id, sealed.encapsulated_key)].into()).map(|()| sealed)
    }

    /// Seals the stored text of `outbox_id` as message `id`, and stores the result.
    pub(super) fn seal_outbox_message(
        &mut self,
        recipient: &Contact,
        id: MessageId,
        outbox_id: u64,
    ) -> Result<SealedMessage> {
        let text = self.get_erasable(OUTBOX_TEXTS, (outbox_id, 0, 0))?.ok_or(ClientError::UnknownMessage(outbox_id))?;
        let message =
            Message { file: self.find_manifest(MessageReference::Outbox(outbox_id))?, ..Message::from_text(text) };
        let content = CompressedContent::from_message(&message).add_timer(self.get_sent_setting(outbox_id)?);
        self.seal_message(recipient, id, &content)
    }

    /// Seals message `id`, whose text `outbox_id` is about to be erased, unless it has a sealed form. A restored or converted store
    /// has none. A missing or damaged text must not prevent its deletion.
    pub(super) fn ensure_sealed_message(&mut self, recipient: &Contact, id: MessageId, outbox_id: u64) -> Result<()> {
        if self.find_sealed_message(recipient, id)?.is_none()
            && self.get_unless_damaged(OUTBOX_TEXTS, (outbox_id, 0, 0))?.is_some()
        {
            self.seal_outbox_message(recipient, id, outbox_id)?;
        }
        Ok(())
    }

    /// Returns the messages of the next cell to `peer`, up to `last_id`. One without a usable sealed form is sealed again from its
    /// text, or is abandoned if that is deleted.
    pub(super) fn load_next_messages(
        &mut self,
        peer: &mut Peer,
        last_id: MessageId,
    ) -> Result<BTreeMap<MessageId, SealedMessage>> {
        let (mut messages, outgoing) = (BTreeMap::new(), &mut peer.conversation.outgoing);
        while let Some((id, outbox_id)) = outgoing.poll_required_message(&messages).filter(|&(id, _)| id <= last_id) {
            let sealed = match (self.find_sealed_message(&peer.contact, id)?, outbox_id) {
                (Some(sealed), _) => sealed,
                (None, Some(outbox_id)) => self.seal_outbox_message(&peer.contact, id, outbox_id)?,
                (None, None) => {
                    outgoing.abandon_message(id);
                    continue;
                }
            };
            outgoing.handle_sealed_message(id, &sealed);
            messages.insert(id, sealed);
        }
        Ok(messages)
    }

    /// Removes the messages of `peer` that are in `old` and not in `new`. If one was deleted, its key is erased too.
    pub(super) fn erase_sealed_messages(&mut self, peer: ClientId, old: &Outgoing, new: &Outgoing) -> Result<()> {
        let remaining_ids = BTreeSet::from_iter(new.list_progress().iter().map(|message| message.id));
        let mut removed = old.list_progress();
        removed.retain(|message| !remaining_ids.contains(&message.id));
        let mut needs_rotation = false;
        for message in removed {
            let key = (peer.0.into(), message.id.0, 0);
            needs_rotation |= message.outbox_id.is_none() && self.get_unless_damaged(ENCAPSULATED_KEYS, key)?.is_some();
            self.remove_sealed_message(peer, message.id)?;
        }
        if needs_rotation { self.erase_sent_texts(peer) } else { Ok(()) }
    }

    /// The caller then erases the text key of `peer`.
    pub(super) fn remove_sealed_message(&mut self, peer: ClientId, id: MessageId) -> Result<()> {
        self.remove(CIPHERTEXTS, (peer.0.into(), id.0, 0))?;
        self.remove(ENCAPSULATED_KEYS, (peer.0.into(), id.0, 0))
    }
}
