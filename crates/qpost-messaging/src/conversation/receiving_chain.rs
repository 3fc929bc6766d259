//! The message keys of one of the peer's sending chains.
//!
//! A session of `vodozemac` keeps 40 skipped keys, and a cell can be committed after far more of its successors. The keys
//! are therefore stored here. They follow from the chain key as the Olm specification defines it, and the library verifies
//! and decrypts each message.

use std::collections::BTreeMap;

use hkdf::Hkdf;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::keys::Secret;
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use vodozemac::hazmat::{Cipher, Mac};
use vodozemac::olm::Message;
use zeroize::Zeroizing;

/// The most keys that one message skips, which bounds the time that a peer can consume.
const MAX_MESSAGE_GAP: u64 = 1 << 18;
/// The keys that are kept at each end of a longer gap. Its middle is a run of refused submissions of release 0.2.0.
const GAP_END_KEYS: u64 = 4096;
/// The first byte of a stored chain. That of a [`V1Pickle`] is `{`.
const CHAIN_VERSION: u8 = 1;
const MESSAGE_KEY_SEED: u8 = 1;
const CHAIN_KEY_SEED: u8 = 2;

#[derive(Serialize, Deserialize)]
pub struct ReceivingChain {
    chain_key: Secret,
    /// The index of the message whose key follows from `chain_key`.
    next_index: u64,
    /// By index.
    pub skipped_keys: BTreeMap<u64, Secret>,
}

impl ReceivingChain {
    pub fn new(chain_key: Secret) -> Self {
        Self { chain_key, next_index: 0, skipped_keys: BTreeMap::new() }
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        if let [CHAIN_VERSION, fields @ ..] = bytes {
            return decode(fields).ok();
        }
        let chain = serde_json::from_slice::<V1Pickle>(bytes).ok()?.receiving_chains.inner.pop()?;
        let skipped_keys = chain.skipped_message_keys.inner.into_iter().map(|key| (key.index, key.key)).collect();
        Some(Self { chain_key: chain.hkdf_ratchet.key, next_index: chain.hkdf_ratchet.index, skipped_keys })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        encode(&(CHAIN_VERSION, self))
    }

    /// Returns the plaintext of `message`, and erases its key. A failure leaves the chain unchanged.
    pub fn decrypt_message(&mut self, message: &Message) -> Option<Zeroizing<Vec<u8>>> {
        let index = message.chain_index();
        let Some(gap) = index.checked_sub(self.next_index) else {
            let plaintext = decrypt_with_key(self.skipped_keys.get(&index)?, message)?;
            self.skipped_keys.remove(&index);
            return Some(plaintext);
        };
        if gap > MAX_MESSAGE_GAP {
            return None;
        }
        let (mut chain_key, mut skipped_keys) = (self.chain_key.clone(), BTreeMap::new());
        for offset in 0..gap {
            if offset < GAP_END_KEYS || gap - offset <= GAP_END_KEYS {
                skipped_keys.insert(self.next_index + offset, derive_key(&chain_key, MESSAGE_KEY_SEED));
            }
            chain_key = derive_key(&chain_key, CHAIN_KEY_SEED);
        }
        let plaintext = decrypt_with_key(&derive_key(&chain_key, MESSAGE_KEY_SEED), message)?;
        self.chain_key = derive_key(&chain_key, CHAIN_KEY_SEED);
        self.next_index = index + 1;
        self.skipped_keys.extend(skipped_keys);
        Some(plaintext)
    }
}

/// Returns HMAC-SHA-256 of `seed` under `chain_key`, which is the extraction step of HKDF.
fn derive_key(chain_key: &Secret, seed: u8) -> Secret {
    Secret::from_bytes(Hkdf::<Sha256>::extract(Some(chain_key.expose_bytes()), &[seed]).0.into())
}

fn decrypt_with_key(message_key: &Secret, message: &Message) -> Option<Zeroizing<Vec<u8>>> {
    let (cipher, bytes) = (Cipher::new(message_key.expose_bytes()), message.to_bytes());
    let (content, mac) = bytes.split_last_chunk::<{ Mac::TRUNCATED_LEN }>()?;
    cipher.verify_truncated_mac(content, mac).ok()?;
    cipher.decrypt(message.ciphertext()).ok().map(Zeroizing::new)
}

/// What releases 0.1.0 and 0.2.0 store for a chain: the JSON of a session of the library.
#[derive(Deserialize)]
struct V1Pickle {
    receiving_chains: V1List<V1Chain>,
}

#[derive(Deserialize)]
struct V1List<T> {
    inner: Vec<T>,
}

#[derive(Deserialize)]
struct V1Chain {
    hkdf_ratchet: V1Key,
    skipped_message_keys: V1List<V1Key>,
}

#[derive(Deserialize)]
struct V1Key {
    key: Secret,
    index: u64,
}
