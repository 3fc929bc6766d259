//! The encryption of a message to its recipient's message key, with HPKE.
//!
//! The sender can resend a sealed message, but cannot read it. The ratchet authenticates it, and gives it forward secrecy.

use std::ops::Range;

use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::{Deserializable, OpModeR, OpModeS, Serializable};
use qpost_protocol::codec::encode;
use qpost_protocol::contact::Contact;
use serde::{Deserialize, Serialize};

use super::content::{CompressedContent, Content, MAX_CONTENT_BYTES, Message};
use super::id::MessageId;
use super::incoming::ChunkSet;
use super::kem::{PrivateKey, PublicKey, RistrettoKem};
use super::payload::{CHUNK_BYTES, RELEASED_CHUNK_BYTES};
use crate::Rng;
use crate::envelope::{MessageSecret, decode_point};
use crate::rules::is_rule_enabled;

pub(super) const AEAD_TAG_BYTES: usize = 16;
pub(super) const MAX_SEALED_BYTES: usize = size_of::<EncapsulatedKey>() + 1 + MAX_CONTENT_BYTES + AEAD_TAG_BYTES;

/// Nobody can decrypt a sealed message without it.
pub type EncapsulatedKey = [u8; 32];

/// Names the bytes from which a chunk is cut. A restored sender seals its messages again, and two sealings must not mix.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Sealing {
    /// A [`SealedMessage`] whose encapsulated key starts with these bytes.
    Hpke([u8; 4]),
    /// The text itself, in fragments of a release up to 0.3.0.
    V1Text,
    /// No bytes. Release 0.3.0 sent it instead of a cancelled message.
    V1Tombstone,
    /// Like [`Self::Hpke`], for a message that its sender has held and released. Each part names the identifier that it had before,
    /// so that a recipient keeps no part of a duplicate.
    ReleasedHpke([u8; 4], MessageId),
}

impl Sealing {
    /// Returns a number below 2^34 that no other sealing of the same message has.
    pub fn to_number(self) -> u64 {
        match self {
            Self::Hpke(prefix) => u32::from_le_bytes(prefix).into(),
            Self::V1Text => 1 << 32,
            Self::V1Tombstone => 2 << 32,
            Self::ReleasedHpke(prefix, _) => 3 << 32 | u64::from(u32::from_le_bytes(prefix)),
        }
    }

    pub(super) fn find_original_id(self) -> Option<MessageId> {
        if let Self::ReleasedHpke(_, id) = self { Some(id) } else { None }
    }
}

/// What a sender must know of a sealed message to fill its cells.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Layout {
    pub sealing: Sealing,
    pub byte_count: usize,
}

impl Layout {
    /// Returns the layout of the same bytes as a released duplicate of `original_id`, if there is one.
    pub fn with_original_id(self, original_id: Option<MessageId>) -> Self {
        match (self.sealing, original_id) {
            (Sealing::Hpke(prefix), Some(id)) => Self { sealing: Sealing::ReleasedHpke(prefix, id), ..self },
            _ => self,
        }
    }

    fn get_chunk_bytes(self) -> usize {
        if self.sealing.find_original_id().is_some() { RELEASED_CHUNK_BYTES } else { CHUNK_BYTES }
    }

    pub fn count_parts(self) -> usize {
        self.byte_count.div_ceil(self.get_chunk_bytes())
    }

    pub fn get_chunk_range(self, index: usize) -> Range<usize> {
        let get_offset = |index: usize| (index * self.get_chunk_bytes()).min(self.byte_count);
        get_offset(index)..get_offset(index + 1)
    }

    /// Returns the bytes that part `index` takes for its chunk and for an original identifier.
    pub fn count_part_bytes(self, index: usize) -> usize {
        self.get_chunk_range(index).len() + CHUNK_BYTES - self.get_chunk_bytes()
    }
}

/// A message that only its recipient can decrypt.
#[derive(Clone)]
pub struct SealedMessage {
    /// The first bytes of the first chunk.
    pub encapsulated_key: EncapsulatedKey,
    /// The remaining bytes.
    pub ciphertext: Vec<u8>,
}

fn encode_info(id: MessageId) -> Vec<u8> {
    encode(&("qpost sealed message", id))
}

impl SealedMessage {
    /// Encrypts `content` as message `id`.
    pub fn seal_content(recipient: &Contact, id: MessageId, content: &CompressedContent, rng: &mut Rng) -> Self {
        let (key, ciphertext) = hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, RistrettoKem>(
            &OpModeS::Base,
            &PublicKey(decode_point(recipient.message_key)),
            &encode_info(id),
            &content.0,
            &[],
            rng,
        )
        .expect("the base mode accepts every key, and the content is short");
        Self { encapsulated_key: key.to_bytes().into(), ciphertext }
    }

    pub(super) fn get_layout(&self) -> Layout {
        let prefix = std::array::from_fn(|index| self.encapsulated_key[index]);
        let sealing = Sealing::Hpke(if is_rule_enabled!(SeparateSealings) { prefix } else { [0; 4] });
        Layout { sealing, byte_count: self.encapsulated_key.len() + self.ciphertext.len() }
    }

    /// Returns the concatenation of all chunks.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.encapsulated_key[..], &self.ciphertext].concat()
    }
}

impl MessageSecret {
    /// Returns the text of [`Self::open_content`].
    pub fn open_message(&self, sender: &Contact, chunks: ChunkSet, bytes: &[u8]) -> Option<String> {
        Some(self.open_content(sender, chunks, bytes)?.text)
    }

    /// Returns the message from `sender` whose `chunks` form `bytes`, or `None` if they are malformed or for another client.
    pub fn open_content(&self, sender: &Contact, chunks: ChunkSet, bytes: &[u8]) -> Option<Message> {
        if chunks.sealing == Sealing::V1Text {
            return Some(Message::from_text(String::from_utf8_lossy(bytes)));
        }
        let (key, ciphertext) = bytes.split_at_checked(size_of::<EncapsulatedKey>())?;
        let plaintext = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, RistrettoKem>(
            &OpModeR::Base,
            &PrivateKey(self.scalar.clone()),
            &PublicKey::from_bytes(key).ok()?,
            &encode_info(chunks.id),
            ciphertext,
            &[],
        );
        let (timer, content) = CompressedContent(plaintext.ok()?.into()).split_timer();
        let message = match content.to_content()? {
            Content::Text(text) => Some(Message::from_text(text)),
            Content::V1SealedText(text) => {
                Some(Message::from_text(String::from_utf8_lossy(&text.decrypt_bytes(self, sender, 0))))
            }
            Content::Message(message) => message.validate_fields(),
        };
        Some(Message { timer, ..message? })
    }
}
