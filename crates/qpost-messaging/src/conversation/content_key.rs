//! The encryption of one payload under a content key, which travels through the ratchet and to the recipient's backup keys.
//!
//! A backup secret thus yields only the payload. The sender's own backup keys stay inside the Olm message.

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce};
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::keys::Secret;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::RatchetMessage;
use super::backup_secret::{BackupPublicKey, BackupSecret, WrappedKey};
use crate::Rng;

/// The first byte of a [`Ciphertext::V1`]: the version of an Olm message.
const OLM_VERSION: u8 = 3;
/// The first byte of a [`Ciphertext::WithContentKey`]. No Olm message has it.
const CIPHERTEXT_VERSION: u8 = 5;

/// The backup keys that a client announces.
pub type BackupKeyList = [Option<BackupPublicKey>; 2];

impl BackupSecret {
    /// Returns the payload of `message` if its content key is encrypted to this secret. `pair_key` is that of the incoming
    /// direction, and is all that authenticates the result.
    pub fn decrypt_message(&self, message: &RatchetMessage, pair_key: &Secret) -> Option<Zeroizing<Vec<u8>>> {
        let Ciphertext::WithContentKey(_, payload) = Ciphertext::from_bytes(&message.ciphertext)? else { return None };
        payload.wrapped_keys.iter().flatten().find_map(|key| payload.decrypt_bytes(&self.unwrap_key(key, pair_key)?))
    }
}

/// The plaintext of an Olm message.
#[derive(Serialize, Deserialize)]
pub(super) struct OlmPlaintext {
    /// New in each message. It is first, because a disk that is rolled back repeats an Olm key and its IV.
    pub content_key: Secret,
    pub sender_state: SenderState,
}

/// What each Olm message states about its sender.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct SenderState {
    pub backup_keys: BackupKeyList,
    /// Whether it cannot send in the session of the recipient's newest message.
    pub is_reply_impossible: bool,
}

/// A payload under its content key.
#[derive(Serialize, Deserialize)]
pub(super) struct EncryptedPayload {
    wrapped_keys: [Option<WrappedKey>; 2],
    ciphertext: Vec<u8>,
}

impl EncryptedPayload {
    /// Each `content_key` encrypts one payload, so the nonce is constant.
    pub fn encrypt_bytes(
        payload: &[u8],
        content_key: &Secret,
        recipient_keys: BackupKeyList,
        pair_key: &Secret,
        rng: &mut Rng,
    ) -> Self {
        let ciphertext = ChaCha20Poly1305::new(content_key.expose_bytes().into()).encrypt(&Nonce::default(), payload);
        Self {
            wrapped_keys: recipient_keys.map(|key| key?.wrap_key(content_key, pair_key, rng)),
            ciphertext: ciphertext.expect("the payload is short"),
        }
    }

    fn decrypt_bytes(&self, content_key: &Secret) -> Option<Zeroizing<Vec<u8>>> {
        let cipher = ChaCha20Poly1305::new(content_key.expose_bytes().into());
        cipher.decrypt(&Nonce::default(), &self.ciphertext[..]).ok().map(Zeroizing::new)
    }
}

/// The content of [`RatchetMessage::ciphertext`].
pub(super) enum Ciphertext {
    /// An Olm message of a release up to 0.3.0. Its plaintext is a random prefix and the payload.
    V1(Vec<u8>),
    /// An Olm message with an [`OlmPlaintext`], and the payload.
    WithContentKey(Vec<u8>, EncryptedPayload),
}

impl Ciphertext {
    const V1_PREFIX_BYTES: usize = 15;

    pub fn encode_parts(olm_message: &[u8], payload: &EncryptedPayload) -> Vec<u8> {
        encode(&(CIPHERTEXT_VERSION, olm_message, payload))
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        match bytes {
            [OLM_VERSION, ..] => Some(Self::V1(bytes.to_vec())),
            [CIPHERTEXT_VERSION, fields @ ..] => {
                decode(fields).ok().map(|(olm_message, payload)| Self::WithContentKey(olm_message, payload))
            }
            _ => None,
        }
    }

    pub fn get_olm_message(&self) -> &[u8] {
        let (Self::V1(bytes) | Self::WithContentKey(bytes, _)) = self;
        bytes
    }

    /// Returns the payload and the sender's state, unless they are malformed.
    pub fn decrypt_payload(&self, olm_plaintext: &[u8]) -> Option<(Zeroizing<Vec<u8>>, SenderState)> {
        let Self::WithContentKey(_, payload) = self else {
            return Some((olm_plaintext.get(Self::V1_PREFIX_BYTES..)?.to_vec().into(), SenderState::default()));
        };
        let OlmPlaintext { content_key, sender_state } = decode(olm_plaintext).ok()?;
        Some((payload.decrypt_bytes(&content_key)?, sender_state))
    }
}
