//! The signatures of a robust session, which let a third server verify what a dealer has sent.

use std::collections::BTreeMap;

use qpost_protocol::codec::hash_value;
use qpost_protocol::keys::{Signature, SigningKey, VerifyingKey};
use qpost_protocol::{Digest, ServerId};
use serde::Serialize;

/// This server's private key, and the public keys of all participants.
pub struct SessionKeys {
    /// The private key.
    pub signing_key: SigningKey,
    /// The public keys. A participant without one cannot deal in a robust session.
    pub verifying_keys: BTreeMap<ServerId, VerifyingKey>,
}

/// What a signed message says about one dealing.
#[derive(Clone, Copy, Serialize)]
pub(crate) enum Purpose {
    /// From the dealer: the dealing.
    Dealing,
    /// From the receiver: a one-time key, to which the dealer is to encrypt the dealing.
    RelayKey,
    /// From the dealer: the encrypted dealing.
    RelayedDealing,
}

/// Identifies the dealing of one dealer to one receiver.
#[derive(Clone, Copy, Serialize)]
pub(crate) struct DealingId {
    /// The transcript at the start of the layer, which includes its parts. A dealing of another transcript may be
    /// malformed under this one although its dealer is honest, so its signature must not count.
    pub transcript: Digest,
    pub dealer: ServerId,
    pub receiver: ServerId,
}

impl DealingId {
    fn hash_message(&self, purpose: Purpose, body: &[u8]) -> Digest {
        hash_value("dealing signature", &(self, purpose, blake3::hash(body).as_bytes()))
    }

    /// Returns the transcript, the signature of `body`, and `body`.
    pub fn sign_body(&self, key: &SigningKey, purpose: Purpose, body: &[u8]) -> Vec<u8> {
        [&self.transcript[..], &key.sign_bytes(&self.hash_message(purpose, body)).to_bytes(), body].concat()
    }

    /// Returns the body of a result of [`Self::sign_body`], or `None` if its signature is invalid.
    pub fn verify_body<'a>(&self, keys: &SessionKeys, purpose: Purpose, signed: &'a [u8]) -> Option<&'a [u8]> {
        let signer = if matches!(purpose, Purpose::RelayKey) { self.receiver } else { self.dealer };
        let ((signature, body), key) =
            (signed.strip_prefix(&self.transcript)?.split_first_chunk()?, keys.verifying_keys.get(&signer)?);
        key.verify_bytes(&self.hash_message(purpose, body), &Signature::from_bytes(signature)).then_some(body)
    }
}
