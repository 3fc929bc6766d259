//! The copy of a deleted text that only its recipient can decrypt.
//!
//! It is encrypted under a key that is exchanged between an ephemeral key and the recipient's message key. It is sent only
//! within a ratchet message, which authenticates it and gives it forward secrecy.

use qpost_protocol::ClientId;
use qpost_protocol::contact::Contact;
use qpost_protocol::keys::{IdentitySeed, NetworkId, Secret};
use qpost_protocol::parameters::CELL_TEXT_BYTES;

use super::{Fragment, MessageHeader, Payload};
use crate::Rng;
use crate::envelope::MessageSecret;

/// The bit of a fragment's `index` that marks its `bytes` as an ephemeral key and a part of a ciphertext.
const SEALED_INDEX_BIT: u8 = 1 << 7;
pub(super) const EPHEMERAL_KEY_BYTES: usize = 32;

/// It has no authenticator, so a recipient with another message key would decrypt it to random bytes.
pub struct SealedText {
    /// The sender's public key for this text alone.
    pub ephemeral_key: [u8; EPHEMERAL_KEY_BYTES],
    /// As long as the text.
    pub ciphertext: Vec<u8>,
}

/// Encrypts or decrypts `bytes`, which start with fragment `index` of their text. Each `pair_key` is used for one text.
fn apply_key_stream(pair_key: &Secret, index: u8, bytes: &mut [u8]) {
    let mut stream =
        blake3::Hasher::new_keyed(pair_key.derive_secret("sealed text", &()).expose_bytes()).finalize_xof();
    stream.set_position(u64::from(index) * CELL_TEXT_BYTES as u64);
    let mut key_bytes = zeroize::Zeroizing::new(vec![0; bytes.len()]);
    stream.fill(&mut key_bytes);
    bytes.iter_mut().zip(key_bytes.iter()).for_each(|(byte, key_byte)| *byte ^= key_byte);
}

impl SealedText {
    /// Encrypts `text` from `sender` for `recipient`.
    pub fn encrypt_text(
        network: NetworkId,
        sender: ClientId,
        recipient: &Contact,
        text: String,
        rng: &mut Rng,
    ) -> Self {
        let ephemeral = MessageSecret::derive(&IdentitySeed(Secret::generate(rng)), network, sender);
        let mut ciphertext = text.into_bytes();
        apply_key_stream(&ephemeral.derive_outgoing_key(recipient), 0, &mut ciphertext);
        Self { ephemeral_key: ephemeral.get_public_key(), ciphertext }
    }

    /// Returns fragment `index`, whose part of the ciphertext is `bytes`.
    pub(super) fn create_fragment(&self, header: MessageHeader, index: u8, bytes: &[u8]) -> Fragment {
        Fragment { header, index: index | SEALED_INDEX_BIT, bytes: [&self.ephemeral_key, bytes].concat() }
    }
}

impl Fragment {
    /// Returns its index within its message.
    pub(super) fn get_index(&self) -> u8 {
        self.index & !SEALED_INDEX_BIT
    }

    /// Returns the length of its part of the text, or `None` if a sealed fragment has no ephemeral key.
    pub(super) fn get_text_length(&self) -> Option<usize> {
        self.bytes.len().checked_sub(if self.index & SEALED_INDEX_BIT == 0 { 0 } else { EPHEMERAL_KEY_BYTES })
    }
}

impl Payload {
    /// Replaces each sealed fragment from `sender` with the fragment of its text.
    pub fn unseal_fragments(&mut self, secret: &MessageSecret, sender: &Contact) {
        for fragment in self.fragments.iter_mut().filter(|fragment| fragment.index & SEALED_INDEX_BIT != 0) {
            let Some((&message_key, ciphertext)) = fragment.bytes.split_first_chunk() else { continue };
            let pair_key = secret.derive_incoming_key(&Contact { message_key, ..sender.clone() });
            (fragment.index, fragment.bytes) = (fragment.get_index(), ciphertext.to_vec());
            apply_key_stream(&pair_key, fragment.index, &mut fragment.bytes);
        }
    }
}
