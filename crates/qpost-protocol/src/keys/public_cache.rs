//! Caches that depend on public values alone, for a process that runs many clients of one network.
//!
//! Those verify the same certificates, and derive link keys for the same epoch keys. The caches make that several times
//! cheaper. They are off by default, because a single client repeats no such operation, and a full cache has 60 MB. The
//! lab's client processes turn them on. See journal/thousand-servers.md.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use curve25519_dalek::MontgomeryPoint;
use curve25519_dalek::edwards::EdwardsBasepointTable;
use curve25519_dalek::traits::BasepointTable;
use ed25519_dalek::Signature;

use super::{hash_verification, operations};

/// A full cache is cleared.
const MAX_VERIFICATION_COUNT: usize = 50_000;
/// A table has 30 KB.
const MAX_TABLE_COUNT: usize = 2048;

static PUBLIC_CACHE: OnceLock<PublicCache> = OnceLock::new();

/// Values are computed outside the lock of the map.
struct Cache<T>(Mutex<HashMap<[u8; 32], Arc<OnceLock<T>>>>);

impl<T> Default for Cache<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Cache<T> {
    fn get_entry(&self, key: [u8; 32], max_entry_count: usize) -> Arc<OnceLock<T>> {
        let mut entries = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if entries.len() >= max_entry_count && !entries.contains_key(&key) {
            entries.clear();
        }
        entries.entry(key).or_default().clone()
    }
}

#[derive(Default)]
pub(super) struct PublicCache {
    /// An entry has a value once its signature has been accepted.
    verifications: Cache<()>,
    /// The multiples of each public key. A key on the curve's twist has none.
    tables: Cache<Option<Box<EdwardsBasepointTable>>>,
}

/// Turns the caches on for the whole process. No result changes.
pub fn enable_public_cache() {
    PUBLIC_CACHE.get_or_init(PublicCache::default);
}

impl PublicCache {
    pub fn find_enabled() -> Option<&'static Self> {
        PUBLIC_CACHE.get()
    }

    pub fn verify_signature(&self, key: &[u8; 32], message: &[u8], signature: &Signature) -> bool {
        let entry = self.verifications.get_entry(hash_verification(key, message, signature), MAX_VERIFICATION_COUNT);
        let is_valid = entry.get().is_some() || operations::verify_signature(key, message, signature);
        is_valid.then(|| entry.set(())).is_some()
    }

    pub fn compute_shared_secret(&self, secret: &[u8; 32], peer_key: &[u8; 32]) -> [u8; 32] {
        let create_table = || Some(Box::new(EdwardsBasepointTable::create(&MontgomeryPoint(*peer_key).to_edwards(0)?)));
        match self.tables.get_entry(*peer_key, MAX_TABLE_COUNT).get_or_init(create_table) {
            Some(table) => table.mul_base_clamped(*secret).to_montgomery().to_bytes(),
            None => operations::compute_shared_secret(secret, peer_key),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::hash_value;
    use crate::keys::curve;

    #[test]
    fn cached_shared_secrets_equal_the_plain_ones_for_any_peer_key() {
        let cache = PublicCache::default();
        // About half of the hashes are on the twist, and most others are outside the prime-order subgroup.
        let hashes = (0..12).map(|index| hash_value("peer", &index));
        for peer_key in hashes.chain([[0; 32], [255; 32], curve::derive_exchange_key(&[7; 32])]) {
            for secret in [0, 1].map(|index| hash_value("own", &index)) {
                let expected = curve::compute_shared_secret(&secret, &peer_key);
                assert_eq!(cache.compute_shared_secret(&secret, &peer_key), expected, "peer_key is {peer_key:?}");
            }
        }
    }

    #[test]
    fn cached_verification_accepts_no_other_key_or_message() {
        let cache = PublicCache::default();
        let [key, other_key] = [[1; 32], [2; 32]].map(|seed| curve::derive_signing_key(&seed));
        let signature = curve::sign_message(&key, b"signed");
        let cases = [(&key, b"signed", true), (&key, b"forged", false), (&other_key, b"signed", false)];
        for (key, message, expected) in cases.into_iter().chain(cases) {
            assert_eq!(cache.verify_signature(key.verifying_key().as_bytes(), message, &signature), expected);
        }
    }
}
