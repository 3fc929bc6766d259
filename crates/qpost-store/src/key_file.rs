//! The keys that can be erased: two hash chains per peer, in a file that is overwritten in place.
//!
//! The file has blocks of 32 slots, alternately of text keys and of ratchet keys, so that the frequent
//! writes of the latter never touch a sector of the former.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use qpost_keystore::KeyRing;
use qpost_keystore::cipher::OVERHEAD_BYTES;
use qpost_protocol::codec::{DecodeError, decode_record, encode_record};
use qpost_protocol::keys::Secret;
use qpost_runtime::{File, Rng};
use rand::Rng as _;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::EncryptedStore;
use crate::error::{Result, StoreError};

/// The name of the [`KeyFile`].
pub const KEY_FILE: &str = "conversations.key";
const FILE_VERSION: u8 = 1;
const SLOT_BYTES: usize = 128;
const BLOCK_SLOTS: u64 = 32;
const BLOCK_BYTES: u64 = BLOCK_SLOTS * SLOT_BYTES as u64;
/// The version, the generation, the key and the checksum.
const RECORD_BYTES: usize = 1 + 8 + 32 + 8;

/// What a key encrypts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum KeyKind {
    /// Records that the user deletes.
    Text,
    /// Records that are replaced often.
    Ratchet,
}

/// The position of a key in the file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slot {
    pub(crate) index: u32,
    pub(crate) kind: KeyKind,
}

impl Slot {
    fn get_offset(self) -> u64 {
        let index = u64::from(self.index);
        (index / BLOCK_SLOTS * 2 + self.kind as u64) * BLOCK_BYTES + index % BLOCK_SLOTS * SLOT_BYTES as u64
    }
}

/// An element of a hash chain. It gives the later generations, and no earlier one.
#[derive(Clone, Serialize, Deserialize)]
pub struct ChainKey {
    #[serde(with = "postcard::fixint::le")]
    pub(crate) generation: u64,
    pub(crate) secret: Secret,
}

impl ChainKey {
    /// Returns the key of `generation`, or `self` if that is later.
    pub(crate) fn advance_to(mut self, generation: u64) -> Self {
        while self.generation < generation {
            self = Self { generation: self.generation + 1, secret: self.secret.derive_secret("next generation", &()) };
        }
        self
    }
}

/// The keys of one transaction.
pub(crate) type KeyCache = Mutex<BTreeMap<Slot, ChainKey>>;

/// The file of the erasable keys.
pub struct KeyFile {
    /// The lock keeps a read from overlapping a write.
    file: Mutex<Arc<dyn File>>,
    key: KeyRing,
    /// The caches of the open snapshots.
    caches: Mutex<Vec<Weak<KeyCache>>>,
}

impl KeyFile {
    /// Refers to `file`, whose slots are encrypted under `key`.
    pub fn new(file: Arc<dyn File>, key: KeyRing) -> Self {
        Self { file: Mutex::new(file), key, caches: Mutex::default() }
    }

    /// Refuses a file that ends before the keys of `last_index`, so that no write conceals its truncation.
    pub(crate) fn check_length(&self, last_index: Option<u32>) -> Result<()> {
        let Some(index) = last_index else { return Ok(()) };
        if self.file.lock().get_length()? < (Slot { index, kind: KeyKind::Ratchet }).get_offset() + SLOT_BYTES as u64 {
            return Err(StoreError::Damaged { name: KEY_FILE, cause: DecodeError::ChecksumMismatch });
        }
        Ok(())
    }

    /// Returns a cache that receives each key before its erasure, for as long as the cache exists.
    pub(crate) fn register_cache(&self) -> Arc<KeyCache> {
        let (cache, mut caches) = (Arc::default(), self.caches.lock());
        caches.retain(|cache| cache.strong_count() > 0);
        caches.push(Arc::downgrade(&cache));
        cache
    }

    /// Returns the key of `slot` from `cache`, after reading it if necessary.
    pub(crate) fn read_cached_key(&self, slot: Slot, cache: &KeyCache) -> Result<ChainKey> {
        if let Some(key) = cache.lock().get(&slot) {
            return Ok(key.clone());
        }
        let key = self.read_key(slot)?;
        // A concurrent erasure may have inserted an older key, which takes precedence.
        Ok(cache.lock().entry(slot).or_insert(key).clone())
    }

    /// Returns the oldest key of `slot` that is not erased.
    pub fn read_key(&self, slot: Slot) -> Result<ChainKey> {
        self.read_slot(&**self.file.lock(), slot)
    }

    /// Durably stores a new random key of `generation` in `slot`.
    pub(crate) fn create_key(&self, slot: Slot, generation: u64, rng: &mut Rng) -> Result<()> {
        let file = self.file.lock();
        let (length, required_length) = (file.get_length()?, (slot.get_offset() + 1).next_multiple_of(2 * BLOCK_BYTES));
        // Unused slots are random, so the file shows the number of peers only to a multiple of 32.
        let mut padding = vec![0; required_length.saturating_sub(length) as usize];
        rng.fill_bytes(&mut padding);
        file.write_at(length, &padding)?;
        self.write_slot(&**file, slot, &ChainKey { generation, secret: Secret::generate(rng) }, rng)?;
        Ok(file.sync()?)
    }

    /// Durably overwrites the key of each slot of `generations` if it is older than that generation.
    pub(crate) fn erase_older_keys(&self, generations: &BTreeMap<Slot, u64>, rng: &mut Rng) -> Result<()> {
        if generations.is_empty() {
            return Ok(());
        }
        let file = self.file.lock();
        let result = generations.iter().try_for_each(|(&slot, &generation)| {
            let key = self.read_slot(&**file, slot)?;
            for cache in self.caches.lock().iter().filter_map(Weak::upgrade) {
                cache.lock().entry(slot).or_insert_with(|| key.clone());
            }
            self.write_slot(&**file, slot, &key.advance_to(generation), rng)
        });
        file.sync()?;
        result
    }

    /// Rewrites those of `slots` that are under an earlier storage key. The first use of a damaged one reports it.
    fn reencrypt_slots(&self, slots: impl Iterator<Item = Slot>, rng: &mut Rng) -> Result<()> {
        let (file, mut is_modified) = (self.file.lock(), false);
        let newest = Self::new(file.clone(), self.key.derive_newest_key().into());
        for slot in slots.filter(|&slot| newest.read_key(slot).is_err()) {
            if let Ok(key) = self.read_slot(&**file, slot) {
                self.write_slot(&**file, slot, &key, rng)?;
                is_modified = true;
            }
        }
        Ok(if is_modified { file.sync() } else { Ok(()) }?)
    }

    fn read_slot(&self, file: &dyn File, slot: Slot) -> Result<ChainKey> {
        let (offset, mut bytes) = (slot.get_offset(), [0; RECORD_BYTES + OVERHEAD_BYTES]);
        if offset + SLOT_BYTES as u64 <= file.get_length()? {
            file.read_at(offset, &mut bytes)?;
        }
        let record = self.key.decrypt_bytes(&offset.to_le_bytes(), &bytes).ok_or(DecodeError::ChecksumMismatch);
        let key = record.and_then(|record| decode_record(FILE_VERSION, &record));
        key.map_err(|cause| StoreError::Damaged { name: KEY_FILE, cause })
    }

    fn write_slot(&self, file: &dyn File, slot: Slot, key: &ChainKey, rng: &mut Rng) -> Result<()> {
        let (offset, record) = (slot.get_offset(), Zeroizing::new(encode_record(FILE_VERSION, key)));
        Ok(file.write_at(offset, &self.key.encrypt_bytes(&offset.to_le_bytes(), &record, rng))?)
    }
}

impl EncryptedStore {
    /// Moves the keys of all texts and ratchets under the newest storage key, so that an earlier `identity.key` opens
    /// none of those on the pages that have not been rewritten.
    pub fn reencrypt_keys(&self) -> Result<()> {
        if self.key_file.key.list_added_keys().is_empty() {
            return Ok(());
        }
        let slots = self.read_tables(|tables| tables.list_key_generations())?.into_iter().map(|(slot, _)| slot);
        self.key_file.reencrypt_slots(slots, &mut self.environment.entropy.create_rng())?;
        self.reencrypt_pages()
    }
}
