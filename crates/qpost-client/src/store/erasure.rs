//! Records that are unreadable once they are erased, although `redb` keeps copies in its free pages.
//!
//! Each is encrypted under a key of its peer. A transaction that rotates the key writes under the next
//! generation, which the old key gives. The old key is overwritten after the commit.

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
    KEY_SLOTS, Key, RECORD_VERSION, RawKey, Records, SINGLE_KEY, SLOT_COUNT, Table, Transaction, decode_value,
};
use crate::cipher::{decrypt_bytes, encrypt_bytes};
use crate::error::{ClientError, Result};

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
    /// Returns `None` also if the record's key has been erased.
    pub fn get_erasable<Value: DeserializeOwned>(
        &self,
        table: Table<Erasable<Value>>,
        key: Key,
    ) -> Result<Option<Value>> {
        Ok(self.list_erasable(table, key..=key)?.pop())
    }

    /// Omits the records whose key has been erased, as happens to a snapshot during a deletion.
    pub fn list_erasable<Value: DeserializeOwned>(
        &self,
        table: Table<Erasable<Value>>,
        keys: RangeInclusive<Key>,
    ) -> Result<Vec<Value>> {
        let mut values = Vec::new();
        for erasable in self.list_values(table, keys, usize::MAX)? {
            values.extend(self.decrypt_record(&erasable)?.map(|record| decode_value(&record)).transpose()?);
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
        let cached_key = self.key_cache.borrow().get(&slot).cloned();
        let key = cached_key.map_or_else(|| self.key_file.read_key(slot), Ok)?;
        self.key_cache.borrow_mut().insert(slot, key.clone());
        Ok(key.advance_to(generation))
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

    /// Makes every existing record of `peer` and `kind` unreadable at the commit. Replaces a damaged key.
    pub(super) fn rotate_key(&mut self, peer: ClientId, kind: KeyKind) -> Result<()> {
        let mut keys = self.get_peer_keys(peer)?;
        let (slot, generation) = (Slot { index: keys.index, kind }, &mut keys.generations[kind as usize]);
        match self.get_key(slot, *generation) {
            Ok(key) => *generation = key.generation + 1,
            Err(ClientError::Damaged { .. }) => {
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
