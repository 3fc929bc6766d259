//! The encryption of a text to its audience.
//!
//! | bytes | content |
//! |---|---|
//! | 32 | A random nonce, without which nobody can decrypt the text |
//! | 32 | A commitment to the text's key, so that no two members get different texts |
//! | 1 or 2 | The number of slots |
//! | 16 each | One *slot* per reader, sorted by value: the key XOR a PRF of the pair's key and the nonce |
//! | the rest | The AEAD ciphertext |

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce};
use qpost_messaging::Rng;
use qpost_messaging::messages::{MessageId, SealedMessage};
use qpost_protocol::codec::{encode, hash_value};
use qpost_protocol::keys::Secret;
use qpost_protocol::{ClientId, Digest};
use rand::RngExt;
use zeroize::Zeroizing;

use crate::GroupId;

type Slot = [u8; 16];

/// Identifies a text: its group, the ledger identifier of its writer, and its own.
pub(crate) type TextContext = (GroupId, ClientId, MessageId);

/// A text that has a slot for this client.
pub struct OpenedText {
    /// What its writer has sealed.
    pub content: Zeroizing<Vec<u8>>,
    /// Whether its predecessor was written before this client's addition. The caller then reports no gap before it.
    pub is_first: bool,
}

/// Returns `slot` XOR the PRF, which turns a key into its slot and back. The slot states `is_first` at no cost in bytes.
fn mask_slot(slot: &Slot, pair_key: &Secret, label: (&TextContext, &[u8; 32], bool)) -> Zeroizing<Slot> {
    let mask = pair_key.derive_secret("group slot", &label);
    Zeroizing::new(std::array::from_fn(|index| slot[index] ^ mask.expose_bytes()[index]))
}

fn compute_commitment(key: &Slot, context: &TextContext, nonce: &[u8; 32]) -> Digest {
    hash_value("group text commitment", &(key, context, nonce))
}

/// Each key encrypts one plaintext, so the cipher's own nonce is constant.
fn create_cipher(key: &Slot, context: &TextContext, nonce: &[u8; 32]) -> ChaCha20Poly1305 {
    ChaCha20Poly1305::new(
        Secret::from_bytes(hash_value("group text key", &(key, context, nonce))).expose_bytes().into(),
    )
}

/// Encrypts `content` to the `readers`, each of which is the key of the direction to it, and [`OpenedText::is_first`].
pub(crate) fn seal_content(
    context: &TextContext,
    content: &[u8],
    readers: impl Iterator<Item = (Secret, bool)>,
    rng: &mut Rng,
) -> SealedMessage {
    let (key, nonce): (Zeroizing<Slot>, _) = (Zeroizing::new(rng.random()), rng.random());
    let mut slots =
        Vec::from_iter(readers.map(|(pair_key, is_first)| *mask_slot(&key, &pair_key, (context, &nonce, is_first))));
    slots.sort_unstable();
    let mut ciphertext = encode(&(compute_commitment(&key, context, &nonce), slots));
    ciphertext.extend(
        create_cipher(&key, context, &nonce).encrypt(&Nonce::default(), content).expect("the content is short"),
    );
    SealedMessage { encapsulated_key: nonce, ciphertext }
}

/// Decrypts the sealed `bytes` with the `pair_key` of the direction from their writer.
pub(crate) fn open_content(context: &TextContext, pair_key: &Secret, bytes: &[u8]) -> Option<OpenedText> {
    let ((nonce, commitment, slots), ciphertext) =
        postcard::take_from_bytes::<([u8; 32], Digest, Vec<Slot>)>(bytes).ok()?;
    [false, true].into_iter().find_map(|is_first| {
        let mut keys = slots.iter().map(|slot| mask_slot(slot, pair_key, (context, &nonce, is_first)));
        let key = keys.find(|key| compute_commitment(key, context, &nonce) == commitment)?;
        let content = create_cipher(&key, context, &nonce).decrypt(&Nonce::default(), ciphertext).ok()?;
        Some(OpenedText { content: content.into(), is_first })
    })
}
