//! The body of a group's cell, which looks like uniformly random field elements to anybody without the epoch's key.
//!
//! | elements | content |
//! |---|---|
//! | 1 | mask: a PRF of the epoch's key, the writer and the submission round |
//! | 1120 | 4,340 bytes: a random nonce, then the AEAD ciphertext |
//! | 1 | tag: another PRF of the same |
//!
//! The plaintext is a version, the writer's signature, the [`CellContent`] and zeros.

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce};
use curve25519_dalek::Scalar;
use curve25519_dalek::scalar::clamp_integer;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use qpost_field::{Fp, pack_bytes, unpack_bytes};
use qpost_protocol::codec::{encode, hash_value};
use qpost_protocol::keys::{ExchangeKey, ExchangeSecret, Secret, Signature, VerifyingKey};
use qpost_protocol::table::{CIPHERTEXT_ELEMENTS, EntryKey};
use qpost_protocol::{ClientId, Digest, SubmissionId};
use rand::RngExt;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::Rng;
use crate::envelope::{AEAD_TAG_BYTES, PACKED_BYTES};
use crate::messages::Payload;

const CELL_VERSION: u8 = 2;
const NONCE_BYTES: usize = 32;
const PLAINTEXT_BYTES: usize = PACKED_BYTES - NONCE_BYTES - AEAD_TAG_BYTES;

/// Where a writer's messages of one epoch start.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct EpochStart {
    /// The latest epoch under which an earlier message first left.
    pub previous_epoch: Option<u64>,
    /// The sequence number of its first message in this one.
    pub sequence: u64,
}

impl EpochStart {
    /// Lets no reader skip a message.
    pub(super) const UNKNOWN: Self = Self { previous_epoch: Some(u64::MAX), sequence: 0 };
}

/// Texts that have left under an epoch although a later one may already have added a member.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Omission {
    /// The epoch of the texts.
    pub epoch: u64,
    /// The time at which the last one was queued.
    pub unix_millis: u64,
}

/// What a writer signs.
#[derive(Clone, Serialize, Deserialize)]
pub struct CellContent {
    /// It lets a newcomer tell the messages that it may not read from missing ones.
    pub start: EpochStart,
    /// The parts.
    pub payload: Payload,
    /// Only a floor cell has any. The padding of a cell of version 1 decodes as none.
    pub omissions: Vec<Omission>,
}

/// An Ed25519 signature under the scalar of an X25519 key, as in XEdDSA. A client's admission has no other signing key.
#[derive(Serialize, Deserialize)]
struct WriterSignature {
    /// One of the two Edwards points of the X25519 key.
    key: VerifyingKey,
    signature: Signature,
}

impl WriterSignature {
    fn sign_digest(secret: &ExchangeSecret, digest: &Digest) -> Self {
        let scalar = Scalar::from_bytes_mod_order(clamp_integer(*secret.0.expose_bytes()));
        let hash_prefix = *secret.0.derive_secret("signature nonce", &()).expose_bytes();
        let expanded = ExpandedSecretKey { scalar, hash_prefix };
        let key = ed25519_dalek::VerifyingKey::from(&expanded);
        Self { key: VerifyingKey(key.to_bytes()), signature: raw_sign::<sha2::Sha512>(&expanded, digest, &key) }
    }

    fn is_valid(&self, signer: &ExchangeKey, digest: &Digest) -> bool {
        ed25519_dalek::VerifyingKey::from_bytes(&self.key.0).is_ok_and(|key| key.to_montgomery().0 == signer.0)
            && self.key.verify_bytes(digest, &self.signature)
    }
}

/// Returns the key of the table entries of `writer` in the epoch with `key`.
pub fn derive_entry_key(key: &Secret, writer: ClientId) -> EntryKey {
    EntryKey(key.derive_secret("group tag", &writer))
}

/// Each key encrypts one plaintext, so the cipher's own nonce is constant.
fn create_cipher(key: &Secret, nonce: &[u8; NONCE_BYTES]) -> ChaCha20Poly1305 {
    ChaCha20Poly1305::new(key.derive_secret("group cell key", nonce).expose_bytes().into())
}

fn compute_digest(key: &Secret, submission: SubmissionId, content: &impl Serialize) -> Digest {
    hash_value("group cell", &(key.derive_secret("signed epoch", &()), submission, content))
}

/// Returns the body that carries `content` in `submission`, whose mailbox has `link_secret`.
pub fn seal_cell(
    key: &Secret,
    link_secret: &ExchangeSecret,
    submission: SubmissionId,
    content: &CellContent,
    rng: &mut Rng,
) -> Vec<Fp> {
    let signature = WriterSignature::sign_digest(link_secret, &compute_digest(key, submission, content));
    let mut plaintext = Zeroizing::new(encode(&(CELL_VERSION, signature, content)));
    assert!(plaintext.len() <= PLAINTEXT_BYTES, "a payload has at most MAX_PAYLOAD_BYTES");
    plaintext.resize(PLAINTEXT_BYTES, 0);
    // A 31-bit chunk equals the modulus once in 2 million bodies. Redrawing keeps the rest uniform.
    let packed = loop {
        let nonce = rng.random();
        let ciphertext = create_cipher(key, &nonce).encrypt(&Nonce::default(), &plaintext[..]);
        if let Some(packed) = pack_bytes(&[&nonce[..], &ciphertext.expect("the plaintext is short")].concat()) {
            break packed;
        }
    };
    let entry_key = derive_entry_key(key, submission.client);
    [&[entry_key.compute_mask(submission.round)], &packed[..], &[entry_key.compute_tag(submission.round)]].concat()
}

/// Returns the content of `body`, if it is encrypted under `key`, and signed for `submission` by the owner of `link_key`.
pub fn open_cell(key: &Secret, submission: SubmissionId, link_key: &ExchangeKey, body: &[Fp]) -> Option<CellContent> {
    let bytes = unpack_bytes(body.get(CIPHERTEXT_ELEMENTS)?);
    let (nonce, ciphertext) = bytes.split_first_chunk()?;
    let plaintext = Zeroizing::new(create_cipher(key, nonce).decrypt(&Nonce::default(), ciphertext).ok()?);
    let ((version, signature, content), _padding) =
        postcard::take_from_bytes::<(u8, WriterSignature, CellContent)>(&plaintext).ok()?;
    let digest = match version {
        1 if content.omissions.is_empty() => compute_digest(key, submission, &(content.start, &content.payload)),
        CELL_VERSION => compute_digest(key, submission, &content),
        _ => return None,
    };
    (signature.is_valid(link_key, &digest) && content.payload.is_well_formed()).then_some(content)
}
