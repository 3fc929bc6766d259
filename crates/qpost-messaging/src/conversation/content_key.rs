//! The encryption of one payload under a content key, which travels through the ratchet and to the recipient's backup keys.
//!
//! The ratchet carries a *frame key*. It gives the content key, and the key of the sender's own backup keys. A backup secret
//! thus yields only the payload.

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce};
use qpost_protocol::Round;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::keys::Secret;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::backup_secret::{BackupPublicKey, BackupSecret, WrappedKey};
use super::{RatchetMessage, SessionId};
use crate::Rng;

/// The first byte of a [`Ciphertext`] of a release up to 0.3.0: the version of an Olm message.
const OLM_VERSION: u8 = 3;
/// The first byte of a later one. No Olm message has it.
const CIPHERTEXT_VERSION: u8 = 5;

/// The backup keys that a client announces.
pub type BackupKeyList = [Option<BackupPublicKey>; 2];

impl BackupSecret {
    /// Returns the payload of `message` if its content key is encrypted to this secret. `pair_key` is that of the incoming
    /// direction, and is all that authenticates the result.
    pub fn decrypt_message(&self, message: &RatchetMessage, pair_key: &Secret) -> Option<Zeroizing<Vec<u8>>> {
        let EncryptedContent { wrapped_keys, payload, .. } = Ciphertext::from_bytes(&message.ciphertext)?.content?;
        wrapped_keys.iter().flatten().find_map(|key| decrypt_bytes(&self.unwrap_key(key, pair_key)?, &payload))
    }
}

/// The plaintext of an Olm message.
#[derive(Serialize, Deserialize)]
pub(super) struct OlmPlaintext {
    /// New in each frame. It is first, because a disk that is rolled back repeats an Olm key and its IV.
    pub frame_key: Secret,
    /// The first round in which the message's ratchet key was sent.
    pub key_round: Round,
}

/// What one Olm message of a frame decrypts.
#[derive(Default)]
pub(super) struct Content {
    pub payload: Zeroizing<Vec<u8>>,
    /// The sender's.
    pub backup_keys: BackupKeyList,
    /// Releases up to 0.3.0 state none.
    pub key_round: Option<Round>,
}

/// A payload under its content key, and its sender's backup keys under another key.
#[derive(Serialize, Deserialize)]
pub(super) struct EncryptedContent {
    wrapped_keys: [Option<WrappedKey>; 2],
    payload: Vec<u8>,
    sender_keys: Vec<u8>,
}

/// Returns the content key, and the key of the sender's backup keys.
fn derive_keys(frame_key: &Secret) -> [Secret; 2] {
    ["content key", "backup key list"].map(|purpose| frame_key.derive_secret(purpose, &()))
}

/// Each `key` encrypts one plaintext, so the nonce is constant.
fn encrypt_bytes(key: &Secret, plaintext: &[u8]) -> Vec<u8> {
    let cipher = ChaCha20Poly1305::new(key.expose_bytes().into());
    cipher.encrypt(&Nonce::default(), plaintext).expect("the plaintext is short")
}

fn decrypt_bytes(key: &Secret, ciphertext: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
    ChaCha20Poly1305::new(key.expose_bytes().into()).decrypt(&Nonce::default(), ciphertext).ok().map(Zeroizing::new)
}

impl EncryptedContent {
    pub fn encrypt_payload(
        payload: &[u8],
        sender_keys: BackupKeyList,
        frame_key: &Secret,
        recipient_keys: BackupKeyList,
        pair_key: &Secret,
        rng: &mut Rng,
    ) -> Self {
        let [content_key, list_key] = derive_keys(frame_key);
        Self {
            wrapped_keys: recipient_keys.map(|key| key?.wrap_key(&content_key, pair_key, rng)),
            payload: encrypt_bytes(&content_key, payload),
            sender_keys: encrypt_bytes(&list_key, &encode(&sender_keys)),
        }
    }
}

/// The Olm message in the session that a request has displaced, with the sender's end of that session.
type DisplacedMessage = Option<(SessionId, Vec<u8>)>;

/// The content of [`RatchetMessage::ciphertext`].
pub(super) struct Ciphertext {
    pub olm_message: Vec<u8>,
    displaced_message: DisplacedMessage,
    /// Without it, the plaintext of `olm_message` is a random prefix and the payload, as in releases up to 0.3.0.
    content: Option<EncryptedContent>,
}

impl Ciphertext {
    const V1_PREFIX_BYTES: usize = 15;

    pub fn encode_parts(
        olm_message: &[u8],
        displaced_message: &DisplacedMessage,
        content: &EncryptedContent,
    ) -> Vec<u8> {
        encode(&(CIPHERTEXT_VERSION, olm_message, displaced_message, content))
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        match bytes {
            [OLM_VERSION, ..] => Some(Self { olm_message: bytes.to_vec(), displaced_message: None, content: None }),
            [CIPHERTEXT_VERSION, fields @ ..] => {
                let (olm_message, displaced_message, content) = decode(fields).ok()?;
                Some(Self { olm_message, displaced_message, content: Some(content) })
            }
            _ => None,
        }
    }

    /// Iterates over the Olm messages with their sessions. That of `session_id`, which the frame names, is last.
    pub fn iter_olm_messages(&self, session_id: SessionId) -> impl Iterator<Item = (SessionId, &[u8])> {
        let displaced_message = self.displaced_message.iter().map(|(id, message)| (*id, &message[..]));
        displaced_message.chain([(session_id, &self.olm_message[..])])
    }

    /// Returns `None` if the sender has encrypted the content wrongly.
    pub fn decrypt_content(&self, olm_plaintext: &[u8]) -> Option<Content> {
        let Some(content) = &self.content else {
            let payload = olm_plaintext.get(Self::V1_PREFIX_BYTES..)?.to_vec().into();
            return Some(Content { payload, ..Content::default() });
        };
        let OlmPlaintext { frame_key, key_round } = decode(olm_plaintext).ok()?;
        let [content_key, list_key] = derive_keys(&frame_key);
        Some(Content {
            payload: decrypt_bytes(&content_key, &content.payload)?,
            backup_keys: decode(&decrypt_bytes(&list_key, &content.sender_keys)?).ok()?,
            key_round: Some(key_round),
        })
    }
}
