//! Records that are unreadable once they are erased, although `redb` keeps copies in its free pages.
//!
//! Each is encrypted under a key of its peer. A transaction that rotates the key writes under the next
//! generation, which the old key gives. The old key is overwritten after the commit, and
//! open snapshots keep it in memory.

use std::marker::PhantomData;
use std::ops::RangeInclusive;

use qpost_protocol::ClientId;
use qpost_protocol::codec::{DecodeError, encode_record};
use redb::ReadableTable;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::key_file::{ChainKey, KEY_FILE, KeyKind, Slot};
use super::{
    ALL_KEYS, DRAFTS, FRAGMENTS, INBOX, KEY_SLOTS, Key, OUTBOX_TEXTS, RECORD_VERSION, RawKey, Records, SINGLE_KEY,
    SLOT_COUNT, Table, Transaction, decode_value,
};
use crate::cipher::{decrypt_bytes, encrypt_bytes};
use crate::error::{ClientError, Result};

/// The tables whose records are encrypted again at each rotation of the text key.
pub(super) const TEXT_TABLES: [u8; 4] = [DRAFTS.0, INBOX.0, OUTBOX_TEXTS.0, FRAGMENTS.0];

/// An encrypted record of a `Value`.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Erasable<Value> {
    pub(super) peer: ClientId,
    slot: Slot,
    generation: u64,
    ciphertext: Vec<u8>,
    value_type: PhantomData<Value>,
}

/// A peer's slot index, and the generation of its keys by [`KeyKind`].
#[derive(Serialize, Deserialize)]
pub struct PeerKeys {
    index: u32,
    generations: [u64; 2],
}

impl<Raw: ReadableTable<RawKey, &'static [u8]>> Records<Raw> {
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
            match self.decrypt_record(&erasable)? {
                Some(record) => values.push(decode_value(&record)?),
                None if is_text_table => return Err(ClientError::MismatchedKeyFile),
                None => {}
            }
        }
        Ok(values)
    }

    pub(super) fn decrypt_record<Value>(&self, erasable: &Erasable<Value>) -> Result<Option<Zeroizing<Vec<u8>>>> {
        let key = self.get_key(erasable.slot, erasable.generation)?;
        if key.generation > erasable.generation {
            return Ok(None);
        }
        let record = decrypt_bytes(&key.secret, &[], &erasable.ciphertext);
        record.map(Some).ok_or(ClientError::Damaged { name: KEY_FILE, cause: DecodeError::ChecksumMismatch })
    }

    /// Returns the key of `generation`, or the oldest that is not erased if that is later.
    fn get_key(&self, slot: Slot, generation: u64) -> Result<ChainKey> {
        Ok(self.key_file.read_cached_key(slot, &self.key_cache)?.advance_to(generation))
    }

    /// Returns the generation of each slot that is in use.
    pub(super) fn list_key_generations(&self) -> Result<Vec<(Slot, u64)>> {
        let list_slots = |PeerKeys { index, generations }| {
            [KeyKind::Text, KeyKind::Ratchet].map(|kind| (Slot { index, kind }, generations[kind as usize]))
        };
        Ok(self.list_values(KEY_SLOTS, ALL_KEYS, usize::MAX)?.into_iter().flat_map(list_slots).collect())
    }

    fn has_texts(&self, peer: ClientId) -> Result<bool> {
        let peer_key = u64::from(peer.0);
        Ok(!self.list_last_entries(peer, 0..u64::MAX, 1)?.is_empty()
            || self.get(DRAFTS, (peer_key, 0, 0))?.is_some()
            || !self.list_values(FRAGMENTS, (peer_key, 0, 0)..=(peer_key, u64::MAX, u64::MAX), 1)?.is_empty())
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
        let erasable = self.encrypt_record(peer, kind, &Zeroizing::new(encode_record(RECORD_VERSION, value)))?;
        self.insert(table, key, &erasable)
    }

    pub(super) fn encrypt_record<Value>(
        &mut self,
        peer: ClientId,
        kind: KeyKind,
        record: &[u8],
    ) -> Result<Erasable<Value>> {
        let PeerKeys { index, generations } = self.get_peer_keys(peer)?;
        let slot = Slot { index, kind };
        let ChainKey { generation, secret } = self.get_key(slot, generations[kind as usize])?;
        let ciphertext = encrypt_bytes(&secret, &[], record, &mut self.rng);
        Ok(Erasable { peer, slot, generation, ciphertext, value_type: PhantomData })
    }

    /// Makes every existing record of `peer` and `kind` unreadable at the commit. Replaces a damaged key,
    /// unless a text still needs it.
    pub(super) fn rotate_key(&mut self, peer: ClientId, kind: KeyKind) -> Result<()> {
        let mut keys = self.get_peer_keys(peer)?;
        let (slot, generation) = (Slot { index: keys.index, kind }, &mut keys.generations[kind as usize]);
        match self.get_key(slot, *generation) {
            Ok(key) => *generation = key.generation + 1,
            Err(ClientError::Damaged { .. }) if kind == KeyKind::Ratchet || !self.has_texts(peer)? => {
                *generation += 1;
                self.key_file.create_key(slot, *generation, &mut self.rng)?;
            }
            Err(error) => return Err(error),
        }
        self.rotated_keys.insert(slot, *generation);
        self.insert(KEY_SLOTS, (peer.0.into(), 0, 0), &keys)
    }

    /// Creates the keys of a new `peer`.
    fn get_peer_keys(&mut self, peer: ClientId) -> Result<PeerKeys> {
        if let Some(keys) = self.get(KEY_SLOTS, (peer.0.into(), 0, 0))? {
            return Ok(keys);
        }
        let keys = PeerKeys { index: self.get_single(SLOT_COUNT)?, generations: [0; 2] };
        for kind in [KeyKind::Text, KeyKind::Ratchet] {
            self.key_file.create_key(Slot { index: keys.index, kind }, 0, &mut self.rng)?;
        }
        self.insert(SLOT_COUNT, SINGLE_KEY, &(keys.index + 1))?;
        self.insert(KEY_SLOTS, (peer.0.into(), 0, 0), &keys)?;
        Ok(keys)
    }
}
