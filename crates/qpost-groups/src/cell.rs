//! The body of a group's cell, which looks like uniformly random field elements to anybody without its secret.
//!
//! | elements | content |
//! |---|---|
//! | 1 | mask: a PRF of the secret, the writer and the submission round |
//! | 1120 | 4,340 bytes: a random nonce, then the AEAD ciphertext |
//! | 1 | tag: another PRF of the same |
//!
//! The plaintext is a version, the writer's signature, the encoded payload and zeros.

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce};
use qpost_field::{Fp, pack_bytes, unpack_bytes};
use qpost_messaging::Rng;
use qpost_messaging::envelope::{AEAD_TAG_BYTES, PACKED_BYTES};
use qpost_messaging::messages::Payload;
use qpost_protocol::codec::{encode, hash_value};
use qpost_protocol::keys::{ExchangeKey, ExchangeSecret, Secret};
use qpost_protocol::table::{CIPHERTEXT_ELEMENTS, EntryKey};
use qpost_protocol::{ClientId, Digest, SubmissionId};
use rand::RngExt;
use serde::Serialize;
use zeroize::Zeroizing;

use crate::roster::LinkSignature;

const CELL_VERSION: u8 = 3;
const NONCE_BYTES: usize = 32;
const PLAINTEXT_BYTES: usize = PACKED_BYTES - NONCE_BYTES - AEAD_TAG_BYTES;

/// What encrypts a cell, and gives the tag and the mask of its entry.
#[derive(Clone)]
pub(crate) enum CellSecret {
    /// The value of a group key's chain in the submission round.
    Round(Secret),
    /// The public key of the announcements, or that of an epoch of an earlier release.
    Static(Secret),
}

/// An authentic cell of a client that could write in its round.
pub struct OpenedCell {
    /// Its parts and its chunks.
    pub payload: Payload,
    /// Only a cell of an earlier release can state that its writer's messages before this sequence number were not for this client.
    pub first_sequence: Option<u64>,
}

/// Returns the key of the table entries of `writer` under a static `secret`.
pub(crate) fn derive_entry_key(secret: &Secret, writer: ClientId) -> EntryKey {
    EntryKey(secret.derive_secret("group tag", &writer))
}

/// Returns those of the entry of `writer` in the round that has the chain `value`. Each reduces 128 bits, so its bias is below 2^-96.
pub(crate) fn derive_tag_and_mask(value: &[u8; 32], writer: ClientId) -> [Fp; 2] {
    let hash = blake3::keyed_hash(value, &writer.0.to_le_bytes());
    let (halves, _) = hash.as_bytes().as_chunks();
    [0, 1].map(|index| Fp::from_u64((u128::from_le_bytes(halves[index]) % u128::from(Fp::MODULUS)) as u64))
}

impl CellSecret {
    fn get_secret(&self) -> &Secret {
        let (Self::Round(secret) | Self::Static(secret)) = self;
        secret
    }

    pub fn compute_tag_and_mask(&self, SubmissionId { round, client }: SubmissionId) -> [Fp; 2] {
        match self {
            Self::Round(value) => derive_tag_and_mask(value.expose_bytes(), client),
            Self::Static(secret) => {
                let key = derive_entry_key(secret, client);
                [key.compute_tag(round), key.compute_mask(round)]
            }
        }
    }

    /// Each key encrypts one plaintext, so the cipher's own nonce is constant.
    fn create_cipher(&self, nonce: &[u8; NONCE_BYTES]) -> ChaCha20Poly1305 {
        ChaCha20Poly1305::new(self.get_secret().derive_secret("group cell key", nonce).expose_bytes().into())
    }

    pub fn compute_digest(&self, submission: SubmissionId, content: &impl Serialize) -> Digest {
        hash_value("group cell", &(self.get_secret().derive_secret("signed epoch", &()), submission, content))
    }
}

/// Returns the body that carries `payload` in `submission`, whose mailbox has `link_secret`.
pub(crate) fn seal_body(
    secret: &CellSecret,
    submission: SubmissionId,
    payload: &Payload,
    link_secret: &ExchangeSecret,
    rng: &mut Rng,
) -> Vec<Fp> {
    let bytes = Zeroizing::new(payload.to_bytes());
    let signature =
        LinkSignature::sign_digest(link_secret, &secret.compute_digest(submission, &(CELL_VERSION, &bytes[..])));
    let mut plaintext = Zeroizing::new(encode(&(CELL_VERSION, signature, &bytes[..])));
    assert!(plaintext.len() <= PLAINTEXT_BYTES, "a payload has at most MAX_PAYLOAD_BYTES");
    plaintext.resize(PLAINTEXT_BYTES, 0);
    // A 31-bit chunk equals the modulus once in 2 million bodies. Redrawing keeps the rest uniform.
    let packed = loop {
        let nonce = rng.random();
        let ciphertext = secret.create_cipher(&nonce).encrypt(&Nonce::default(), &plaintext[..]);
        if let Some(packed) = pack_bytes(&[&nonce[..], &ciphertext.expect("the plaintext is short")].concat()) {
            break packed;
        }
    };
    let [tag, mask] = secret.compute_tag_and_mask(submission);
    [&[mask], &packed[..], &[tag]].concat()
}

/// Returns the content of `body`, if it is encrypted under `secret`, and signed for `submission` by the owner of `link_key`.
pub(crate) fn open_body(
    secret: &CellSecret,
    submission: SubmissionId,
    link_key: &ExchangeKey,
    body: &[Fp],
) -> Option<OpenedCell> {
    let bytes = unpack_bytes(body.get(CIPHERTEXT_ELEMENTS)?);
    let (nonce, ciphertext) = bytes.split_first_chunk()?;
    let plaintext = Zeroizing::new(secret.create_cipher(nonce).decrypt(&Nonce::default(), ciphertext).ok()?);
    let ((version, signature), content) = postcard::take_from_bytes::<(u8, LinkSignature)>(&plaintext).ok()?;
    let (digest, cell) = match (version, secret) {
        (CELL_VERSION, _) => {
            let (bytes, _padding) = postcard::take_from_bytes::<&[u8]>(content).ok()?;
            let cell = OpenedCell { payload: Payload::from_group_bytes(bytes)?, first_sequence: None };
            (secret.compute_digest(submission, &(CELL_VERSION, bytes)), cell)
        }
        (_, CellSecret::Static(_)) => crate::migration::parse_cell(version, content, secret, submission)?,
        (_, CellSecret::Round(_)) => return None,
    };
    signature.is_valid(link_key, &digest).then_some(cell)
}
