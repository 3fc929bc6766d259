//! The keys of the store. Each change of the passphrase adds one, which no earlier `identity.key` has.
//!
//! Data is written under the newest key, and read under any. A change therefore needs no stopped client, and the
//! pages of the database are encrypted again in batches.

use std::sync::Arc;

use parking_lot::RwLock;
use qpost_protocol::keys::Secret;
use qpost_runtime::Rng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::cipher::{decrypt_bytes, encrypt_bytes};

/// Clones and derived rings share their keys. Only the first key is serialized.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Secret", into = "Secret")]
pub struct KeyRing {
    /// Oldest first, and never empty.
    root_keys: Arc<RwLock<Vec<Secret>>>,
    #[serde(skip)]
    domain: Option<&'static str>,
}

impl From<Secret> for KeyRing {
    fn from(key: Secret) -> Self {
        Self { root_keys: Arc::new(RwLock::new(vec![key])), domain: None }
    }
}

impl From<KeyRing> for Secret {
    fn from(ring: KeyRing) -> Self {
        ring.root_keys.read()[0].clone()
    }
}

impl KeyRing {
    /// Returns the ring of the keys that `domain` derives from the root keys.
    pub fn derive_keys(&self, domain: &'static str) -> Self {
        Self { root_keys: self.root_keys.clone(), domain: Some(domain) }
    }

    /// Returns the root keys after the first.
    pub fn list_added_keys(&self) -> Vec<Secret> {
        self.root_keys.read()[1..].to_vec()
    }

    /// Appends those of `added_keys` that are new. They must be durable in `identity.key`.
    pub fn add_keys(&self, added_keys: Vec<Secret>) {
        let mut root_keys = self.root_keys.write();
        for key in added_keys {
            if root_keys.iter().all(|known| known.expose_bytes() != key.expose_bytes()) {
                root_keys.push(key);
            }
        }
    }

    /// Returns whether this ring has the newest root key of `other`.
    pub(crate) fn contains_newest_key(&self, other: &Self) -> bool {
        let hash_key = |key: &Secret| *key.derive_secret("comparison", &()).expose_bytes();
        let expected = other.root_keys.read().last().map(hash_key);
        self.root_keys.read().iter().any(|key| Some(hash_key(key)) == expected)
    }

    fn derive_key(&self, root_key: &Secret) -> Secret {
        self.domain.map_or_else(|| root_key.clone(), |domain| root_key.derive_secret(domain, &()))
    }

    /// Returns the key under which data is written.
    pub fn derive_newest_key(&self) -> Secret {
        self.derive_key(self.root_keys.read().last().expect("a ring has a key"))
    }

    /// Calls [`encrypt_bytes`] with the newest key.
    pub fn encrypt_bytes(&self, context: &[u8], plaintext: &[u8], rng: &mut Rng) -> Vec<u8> {
        encrypt_bytes(&self.derive_newest_key(), context, plaintext, rng)
    }

    /// Calls [`decrypt_bytes`] with each key, newest first.
    pub fn decrypt_bytes(&self, context: &[u8], bytes: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        self.root_keys.read().iter().rev().find_map(|key| decrypt_bytes(&self.derive_key(key), context, bytes))
    }
}
