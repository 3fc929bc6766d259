//! Encryption of the identity under a passphrase.

use argon2::{Algorithm, Argon2, Block, Params, Version};
use qpost_protocol::keys::Secret;
use qpost_runtime::Rng;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use crate::cipher::{decrypt_bytes, encrypt_bytes};
use crate::error::{ClientError, Result};

/// The second recommended option of RFC 9106: 64 MiB, 3 passes and 4 lanes.
const ARGON2_PARAMETERS: Params = match Params::new(64 << 10, 3, 4, Some(32)) {
    Ok(parameters) => parameters,
    Err(_) => panic!("invalid Argon2 parameters"),
};

/// A passphrase in Unicode normalization form NFKC, so that every keyboard gives the same bytes.
#[derive(Clone)]
pub struct Passphrase(Zeroizing<String>);

/// Supplies the passphrase of an existing client. It is called only if the client has one.
pub type PassphraseSource = fn() -> Result<Passphrase>;

impl Passphrase {
    /// Refuses an empty `text`.
    pub fn new(text: &str) -> Result<Self> {
        if text.is_empty() {
            return Err(ClientError::EmptyPassphrase);
        }
        Ok(Self(Zeroizing::new(text.nfkc().collect())))
    }

    /// The [`PassphraseSource`] of a program that has no passphrase.
    pub fn refuse_request() -> Result<Self> {
        Err(ClientError::PassphraseRequired)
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
#[derive(Serialize, Deserialize)]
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

    /// The record's checksum has excluded damage, so a failure means a wrong passphrase.
    pub fn decrypt(self, get_passphrase: impl FnOnce() -> Result<Passphrase>) -> Result<Zeroizing<Vec<u8>>> {
        match self {
            Self::Plain(plaintext) => Ok(Zeroizing::new(plaintext)),
            Self::Encrypted { salt, ciphertext } => {
                decrypt_bytes(&get_passphrase()?.derive_key(&salt)?, &[], &ciphertext)
                    .ok_or(ClientError::WrongPassphrase)
            }
        }
    }
}
