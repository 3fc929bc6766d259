//! Records that are unreadable once they are erased, although `redb` keeps copies in its free pages.
//!
//! Each is encrypted under a key of its peer. A transaction that rotates the key writes under the next
//! generation, which the old key gives. The old key is overwritten after the commit, and
//! open snapshots keep it in memory.

use std::marker::PhantomData;

use qpost_keystore::cipher::{decrypt_bytes, encrypt_bytes};
use qpost_protocol::ClientId;
use qpost_protocol::codec::DecodeError;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::error::{Result, StoreError};
use crate::key_file::{ChainKey, KEY_FILE, KeyKind, Slot};
use crate::{ALL_KEYS, Readable, SINGLE_KEY, Table, Tables, WriteTables};

/// By peer.
pub(crate) const KEY_SLOTS: Table<PeerKeys> = Table::new(34);
pub(crate) const SLOT_COUNT: Table<u32> = Table::new(35);

/// An encrypted record of a `Value`.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Erasable<Value> {
    /// The peer under whose key the record is encrypted.
    pub peer: ClientId,
    slot: Slot,
    generation: u64,
    ciphertext: Vec<u8>,
    value_type: PhantomData<Value>,
}

/// A peer's slot index, and the generation of its keys by [`KeyKind`].
#[derive(Serialize, Deserialize)]
pub(crate) struct PeerKeys {
    index: u32,
    generations: [u64; 2],
}

impl<Raw: Readable> Tables<Raw> {
    /// Returns the encoded record of `erasable`, or `None` if its key has been erased.
    pub fn decrypt_record<Value>(&self, erasable: &Erasable<Value>) -> Result<Option<Zeroizing<Vec<u8>>>> {
        let key = self.get_key(erasable.slot, erasable.generation)?;
        if key.generation > erasable.generation {
            return Ok(None);
        }
        let record = decrypt_bytes(&key.secret, &[], &erasable.ciphertext);
        record.map(Some).ok_or(StoreError::Damaged { name: KEY_FILE, cause: DecodeError::ChecksumMismatch })
    }

    /// Returns the key of `generation`, or the oldest that is not erased if that is later.
    fn get_key(&self, slot: Slot, generation: u64) -> Result<ChainKey> {
        Ok(self.key_file.read_cached_key(slot, &self.key_cache)?.advance_to(generation))
    }

    /// Returns the generation of each slot that is in use.
    pub fn list_key_generations(&self) -> Result<Vec<(Slot, u64)>> {
        let list_slots = |PeerKeys { index, generations }| {
            [KeyKind::Text, KeyKind::Ratchet].map(|kind| (Slot { index, kind }, generations[kind as usize]))
        };
        let peer_keys = self.iter_values(KEY_SLOTS, ALL_KEYS)?.collect::<Result<Vec<_>>>()?;
        Ok(peer_keys.into_iter().flat_map(list_slots).collect())
    }
}

impl WriteTables<'_> {
    /// Encrypts the encoded `record` under the current key of `peer` and `kind`.
    pub fn encrypt_record<Value>(&mut self, peer: ClientId, kind: KeyKind, record: &[u8]) -> Result<Erasable<Value>> {
        let PeerKeys { index, generations } = self.get_peer_keys(peer)?;
        let slot = Slot { index, kind };
        let ChainKey { generation, secret } = self.get_key(slot, generations[kind as usize])?;
        let ciphertext = encrypt_bytes(&secret, &[], record, &mut self.rng);
        Ok(Erasable { peer, slot, generation, ciphertext, value_type: PhantomData })
    }

    /// Makes every existing record of `peer` and `kind` unreadable at the commit. Fails without a change if the key is damaged.
    pub fn rotate_key(&mut self, peer: ClientId, kind: KeyKind) -> Result<()> {
        self.advance_generation(peer, kind, |tables, slot, generation| {
            Ok(tables.get_key(slot, generation)?.generation + 1)
        })
    }

    /// Like [`Self::rotate_key`], but overwrites the key at once, without reading it.
    pub fn replace_damaged_key(&mut self, peer: ClientId, kind: KeyKind) -> Result<()> {
        self.advance_generation(peer, kind, |tables, slot, generation| {
            tables.key_file.create_key(slot, generation + 1, &mut tables.rng).map(|()| generation + 1)
        })
    }

    fn advance_generation(
        &mut self,
        peer: ClientId,
        kind: KeyKind,
        create_generation: impl FnOnce(&mut Self, Slot, u64) -> Result<u64>,
    ) -> Result<()> {
        let mut keys = self.get_peer_keys(peer)?;
        let (slot, generation) = (Slot { index: keys.index, kind }, &mut keys.generations[kind as usize]);
        *generation = create_generation(self, slot, *generation)?;
        self.rotated_keys.insert(slot, *generation);
        self.insert(KEY_SLOTS, (peer.0.into(), 0, 0), &keys)
    }

    /// Creates the keys of a new `peer`.
    fn get_peer_keys(&mut self, peer: ClientId) -> Result<PeerKeys> {
        if let Some(keys) = self.get(KEY_SLOTS, (peer.0.into(), 0, 0))? {
            return Ok(keys);
        }
        let keys = PeerKeys { index: self.get(SLOT_COUNT, SINGLE_KEY)?.unwrap_or(0), generations: [0; 2] };
        for kind in [KeyKind::Text, KeyKind::Ratchet] {
            self.key_file.create_key(Slot { index: keys.index, kind }, 0, &mut self.rng)?;
        }
        self.insert(SLOT_COUNT, SINGLE_KEY, &(keys.index + 1))?;
        self.insert(KEY_SLOTS, (peer.0.into(), 0, 0), &keys)?;
        Ok(keys)
    }
}
