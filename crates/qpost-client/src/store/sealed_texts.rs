//! The stored copies of deleted messages that have no receipt. Only their recipients can decrypt them.

use std::collections::{BTreeMap, BTreeSet};

use qpost_keystore::Identity;
use qpost_messaging::conversation::{SealedMessages, SealedText};
use qpost_protocol::ClientId;
use qpost_protocol::contact::Contact;
use qpost_store::{Erasable, StoreError};

use super::ratchets::RATCHET_SNAPSHOTS;
use super::sending::REQUEUED_MESSAGES;
use super::timeline::MessageReference;
use super::{OUTBOX_TEXTS, Readable, Records, Table, Transaction};
use crate::error::{ClientError, Result};

/// By peer and outbox identifier: the recipient's message key, and the ciphertext. A backup omits them.
pub(super) const SEALED_TEXTS: Table<([u8; 32], Vec<u8>)> = Table::new(103);
/// By peer, under its text key: the ephemeral key of each sealed text, without which nobody can decrypt it.
pub(super) const EPHEMERAL_KEYS: Table<Erasable<EphemeralKeys>> = Table::new(104);

/// By outbox identifier.
type EphemeralKeys = BTreeMap<u64, [u8; 32]>;

impl<Raw: Readable> Records<Raw> {
    /// Returns the text of `outbox_id`, unless it is missing or damaged, or `recipient` has another key by now.
    pub(super) fn find_sealed_text(&self, recipient: &Contact, outbox_id: u64) -> Result<Option<SealedText>> {
        let text = self.get(SEALED_TEXTS, (recipient.id.0.into(), outbox_id, 0))?;
        let ciphertext = text.filter(|(message_key, _)| *message_key == recipient.message_key).map(|text| text.1);
        let parts = self.load_ephemeral_keys(recipient.id)?.remove(&outbox_id).zip(ciphertext);
        Ok(parts.map(|(ephemeral_key, ciphertext)| SealedText { ephemeral_key, ciphertext }))
    }

    pub(super) fn load_ephemeral_keys(&self, peer: ClientId) -> Result<EphemeralKeys> {
        Ok(self.get_unless_damaged(EPHEMERAL_KEYS, (peer.0.into(), 0, 0))?.unwrap_or_default())
    }
}

impl Transaction<'_> {
    pub(super) fn store_ephemeral_keys(&mut self, peer: ClientId, keys: &EphemeralKeys) -> Result<()> {
        let key = (peer.0.into(), 0, 0);
        if keys.is_empty() {
            self.remove(EPHEMERAL_KEYS, key)
        } else {
            self.insert_text(EPHEMERAL_KEYS, key, peer, keys)
        }
    }

    /// Seals the saved messages to `id` before `end_position` that have no receipt. The caller then deletes them.
    pub fn seal_unconfirmed_messages(&mut self, identity: &Identity, id: ClientId, end_position: u64) -> Result<()> {
        self.update_peer(id, |records, peer| {
            // This client could decrypt a text that is sealed for itself.
            if id == identity.get_id() || peer.state.is_blocked {
                return Ok(());
            }
            let mut keys = records.load_ephemeral_keys(id)?;
            for entry in records.list_last_entries(id, 0..end_position, usize::MAX)? {
                let MessageReference::Outbox(outbox_id) = entry.reference else { continue };
                let was_saved = records.get(REQUEUED_MESSAGES, (outbox_id, 0, 0))?.is_some();
                if !peer.conversation.sealed.add_message(&peer.conversation.outgoing, outbox_id, was_saved) {
                    continue;
                }
                let text = match records.get_erasable(OUTBOX_TEXTS, (outbox_id, 0, 0)) {
                    Ok(Some(text)) => SealedText::encrypt_text(
                        identity.network,
                        identity.get_id(),
                        &peer.contact,
                        text,
                        &mut records.tables.rng,
                    ),
                    // A deletion must succeed without the text key.
                    Ok(None) | Err(ClientError::Store(StoreError::Damaged { .. } | StoreError::MismatchedKeyFile)) => {
                        continue;
                    }
                    Err(error) => return Err(error),
                };
                keys.insert(outbox_id, text.ephemeral_key);
                records.insert(
                    SEALED_TEXTS,
                    (id.0.into(), outbox_id, 0),
                    &(peer.contact.message_key, text.ciphertext),
                )?;
            }
            records.store_ephemeral_keys(id, &keys)
        })?;
        Ok(())
    }

    /// Erases the texts of the messages of `peer` that are in `old` and not in `new`.
    pub(super) fn erase_sealed_texts(
        &mut self,
        peer: ClientId,
        old: &SealedMessages,
        new: &SealedMessages,
    ) -> Result<()> {
        let remaining_ids = BTreeSet::from_iter(new.iter_outbox_ids());
        let ids = Vec::from_iter(old.iter_outbox_ids().filter(|id| !remaining_ids.contains(id)));
        if ids.is_empty() {
            return Ok(());
        }
        ids.into_iter().try_for_each(|id| self.remove(SEALED_TEXTS, (peer.0.into(), id, 0)))?;
        let (mut keys, snapshots) = (self.load_ephemeral_keys(peer)?, self.load_snapshots(peer)?);
        keys.retain(|id, _| remaining_ids.contains(id));
        self.store_ephemeral_keys(peer, &keys)?;
        match self.rotate_text_key(peer) {
            // No text is readable under a damaged key.
            Err(error) if error.is_store_damaged() => Ok(()),
            Ok(()) if !snapshots.is_empty() => {
                self.insert_text(RATCHET_SNAPSHOTS, (peer.0.into(), 0, 0), peer, &snapshots)
            }
            result => result,
        }
    }
}
