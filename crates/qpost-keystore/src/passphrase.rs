//! Encryption of the identity under a passphrase.

use argon2::{Algorithm, Argon2, Block, Params, Version};
use qpost_protocol::keys::Secret;
use qpost_runtime::Rng;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use crate::cipher::{decrypt_bytes, encrypt_bytes};
use crate::error::{KeystoreError, Result};

/// The second recommended option of RFC 9106: 64 MiB, 3 passes and 4 lanes.
const ARGON2_PARAMETERS: Params = match Params::new(64 << 10, 3, 4, Some(32)) {
    Ok(parameters) => parameters,
    Err(_) => panic!("invalid Argon2 parameters"),
};

const BYTE_ORDER_MARK: char = '\u{feff}';

/// A passphrase in Unicode normalization form NFKC, so that every keyboard gives the same bytes.
#[derive(Clone)]
pub struct Passphrase(Zeroizing<String>);

/// Supplies the passphrase of an existing client. It is called only if the client has one.
pub type PassphraseSource = fn() -> Result<Passphrase>;

impl Passphrase {
    /// Removes a leading byte order mark, and refuses an empty `text`.
    pub fn new(text: &str) -> Result<Self> {
        let text = text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text);
        if text.is_empty() {
            return Err(KeystoreError::EmptyPassphrase);
        }
        Ok(Self(Zeroizing::new(text.nfkc().collect())))
    }

    /// The [`PassphraseSource`] of a program that has no passphrase.
    pub fn refuse_request() -> Result<Self> {
        Err(KeystoreError::PassphraseRequired)
    }

    /// Returns the normalized text.
    pub fn expose_text(&self) -> &str {
        &self.0
    }

    fn derive_key(&self, salt: &[u8; 16]) -> Result<Secret> {
        let mut memory = Zeroizing::new(vec![Block::default(); ARGON2_PARAMETERS.block_count()]);
        let mut key = Zeroizing::new([0; 32]);
        Argon2::new(Algorithm::Argon2id, Version::V0x13, ARGON2_PARAMETERS)
            .hash_password_into_with_memory(self.0.as_bytes(), salt, &mut *key, &mut *memory)
            .map_err(|error| std::io::Error::other(format!("cannot hash the passphrase: {error}")))?;
        Ok(Secret::from_bytes(*key))
    }
}

/// Bytes that are encrypted if their owner has chosen a passphrase.
#[derive(Clone, Serialize, Deserialize)]
pub enum Protected {
    /// There is no passphrase.
    Plain(Vec<u8>),
    /// The key is derived from the passphrase.
    Encrypted {
        /// The salt of Argon2id.
        salt: [u8; 16],
        /// The encrypted bytes.
        ciphertext: Vec<u8>,
    },
}

impl Protected {
    /// Encrypts `plaintext` if there is a `passphrase`.
    pub fn new(plaintext: &[u8], passphrase: Option<&Passphrase>, rng: &mut Rng) -> Result<Self> {
        let Some(passphrase) = passphrase else { return Ok(Self::Plain(plaintext.to_vec())) };
        let salt = rng.random();
        Ok(Self::Encrypted { salt, ciphertext: encrypt_bytes(&passphrase.derive_key(&salt)?, &[], plaintext, rng) })
    }

    /// Returns the key with which `passphrase` has encrypted the bytes, unless they are plain.
    pub fn derive_key(&self, passphrase: Option<&Passphrase>) -> Result<Option<Secret>> {
        let Self::Encrypted { salt, .. } = self else { return Ok(None) };
        passphrase.map(|passphrase| passphrase.derive_key(salt)).transpose()
    }

    /// Like [`Self::decrypt`], with the result of [`Self::derive_key`].
    pub(crate) fn decrypt_with_key(self, key: Option<Secret>) -> Result<Zeroizing<Vec<u8>>> {
        match self {
            Self::Plain(plaintext) => Ok(Zeroizing::new(plaintext)),
            Self::Encrypted { ciphertext, .. } => {
                let key = key.ok_or(KeystoreError::PassphraseRequired)?;
                decrypt_bytes(&key, &[], &ciphertext).ok_or(KeystoreError::WrongPassphrase)
            }
        }
    }

    /// The record's checksum has excluded damage, so a failure means a wrong passphrase.
    pub fn decrypt(self, get_passphrase: impl FnOnce() -> Result<Passphrase>) -> Result<Zeroizing<Vec<u8>>> {
        match self {
            Self::Plain(plaintext) => Ok(Zeroizing::new(plaintext)),
            Self::Encrypted { salt, ciphertext } => {
                let passphrase = get_passphrase()?;
                if let Some(plaintext) = decrypt_bytes(&passphrase.derive_key(&salt)?, &[], &ciphertext) {
                    return Ok(plaintext);
                }
                // Up to release 0.2.0, a file's byte order mark became part of the passphrase.
                let marked_passphrase = Passphrase(Zeroizing::new(format!("{BYTE_ORDER_MARK}{}", *passphrase.0)));
                decrypt_bytes(&marked_passphrase.derive_key(&salt)?, &[], &ciphertext)
                    .ok_or(KeystoreError::WrongPassphrase)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn released_passphrase_with_a_byte_order_mark_opens_with_or_without_it() {
        let released = Passphrase(Zeroizing::new("\u{feff}words".to_owned()));
        for text in ["\u{feff}words", "words"] {
            let protected = Protected::new(b"keys", Some(&released), &mut Rng::seed_from_u64(1)).unwrap();
            assert_eq!(*protected.decrypt(|| Passphrase::new(text)).unwrap(), b"keys");
        }
    }
}
