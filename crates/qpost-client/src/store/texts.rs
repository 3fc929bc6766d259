//! The erasable records of each peer, and the rule that a text is never lost with its key unnoticed.

use std::ops::RangeInclusive;

use qpost_protocol::ClientId;
use qpost_store::{Erasable, KeyKind, StoreError, decode_value, encode_value};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use super::chunks::CHUNKS;
use super::file_transfers::MANIFESTS;
use super::groups::{GROUP_CHUNKS, GROUPS, V1_GROUPS};
use super::v1_conversations::V1_FRAGMENTS;
use super::{DRAFTS, INBOX, Key, OUTBOX_TEXTS, Readable, Records, Table, Transaction, get_peer_keys};
use crate::error::Result;

/// The tables whose records are encrypted again at each rotation of the text key.
pub(super) const TEXT_TABLES: &[u8] =
    &[DRAFTS.0, INBOX.0, OUTBOX_TEXTS.0, CHUNKS.0, V1_FRAGMENTS.0, MANIFESTS.0, GROUPS.0, V1_GROUPS.0, GROUP_CHUNKS.0];

impl<Raw: Readable> Records<Raw> {
    /// See [`Self::list_erasable`].
    pub fn get_erasable<Value: DeserializeOwned>(
        &self,
        table: Table<Erasable<Value>>,
        key: Key,
    ) -> Result<Option<Value>> {
        Ok(self.list_erasable(table, key..=key)?.pop())
    }

    /// A record whose key has been erased is an error in [`TEXT_TABLES`], and is omitted from other tables.
    pub fn list_erasable<Value: DeserializeOwned>(
        &self,
        table: Table<Erasable<Value>>,
        keys: RangeInclusive<Key>,
    ) -> Result<Vec<Value>> {
        let (mut values, is_text_table) = (Vec::new(), TEXT_TABLES.contains(&table.0));
        for erasable in self.list_values(table, keys, usize::MAX)? {
            match self.tables.decrypt_record(&erasable)? {
                Some(record) => values.push(decode_value(&record)?),
                None if is_text_table => return Err(StoreError::MismatchedKeyFile.into()),
                None => {}
            }
        }
        Ok(values)
    }

    /// Decrypts a record of one of the [`TEXT_TABLES`].
    pub(super) fn decrypt_text<Value: DeserializeOwned>(&self, erasable: &Erasable<Value>) -> Result<Value> {
        Ok(decode_value(&self.tables.decrypt_record(erasable)?.ok_or(StoreError::MismatchedKeyFile)?)?)
    }

    pub fn has_texts(&self, peer: ClientId) -> Result<bool> {
        let peer_key = u64::from(peer.0);
        Ok(!self.list_last_entries(peer, 0..u64::MAX, 1)?.is_empty()
            || self.get(DRAFTS, (peer_key, 0, 0))?.is_some()
            || !self.list_values(CHUNKS, get_peer_keys(peer), 1)?.is_empty())
    }
}

impl Transaction<'_> {
    /// Stores `value` under the current text key of `peer`.
    pub(super) fn insert_text<Value: Serialize>(
        &mut self,
        table: Table<Erasable<Value>>,
        key: Key,
        peer: ClientId,
        value: &Value,
    ) -> Result<()> {
        self.insert_erasable(table, key, peer, KeyKind::Text, value)
    }

    pub(super) fn insert_erasable<Value: Serialize>(
        &mut self,
        table: Table<Erasable<Value>>,
        key: Key,
        peer: ClientId,
        kind: KeyKind,
        value: &Value,
    ) -> Result<()> {
        let erasable = self.tables.encrypt_record(peer, kind, &Zeroizing::new(encode_value(value)))?;
        self.insert(table, key, &erasable)
    }

    /// Makes every existing record of `peer` and `kind` unreadable at the commit. Replaces a damaged key,
    /// unless a text still needs it.
    pub(super) fn rotate_key(&mut self, peer: ClientId, kind: KeyKind) -> Result<()> {
        Ok(match self.tables.rotate_key(peer, kind) {
            Err(StoreError::Damaged { .. }) if kind == KeyKind::Ratchet || !self.has_texts(peer)? => {
                self.tables.replace_damaged_key(peer, kind)
            }
            result => result,
        }?)
    }
}
