//! Public keys and signed values.

pub use ed25519_dalek::Signature;
use serde::{Deserialize, Serialize};

use crate::protocol::codec::hash_value;

/// An Ed25519 public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VerifyingKey(pub [u8; 32]);

/// The organizer's public key, which identifies the network.
pub type NetworkId = VerifyingKey;

impl VerifyingKey {
    /// Returns whether `signature` is this key's signature of `message`.
    pub(crate) fn verify_bytes(&self, message: &[u8], signature: &Signature) -> bool {
        ed25519_dalek::VerifyingKey::from_bytes(&self.0).is_ok_and(|key| key.verify_strict(message, signature).is_ok())
    }
}

/// A type that is signed under its own domain separator.
pub trait Signable: Serialize {
    /// The domain separator.
    const DOMAIN: &'static str;
}

/// A value and a signature of it. Deserialization does not verify the signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    /// The signed value.
    pub value: T,
    /// The signature.
    pub signature: Signature,
}

impl<T: Signable> Signed<T> {
    /// Returns whether `signer` signed the value for `network`.
    pub(crate) fn is_signed_by(&self, network: NetworkId, signer: &VerifyingKey) -> bool {
        signer.verify_bytes(&hash_value(T::DOMAIN, &(network, &self.value)), &self.signature)
    }
}

/// An X25519 public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ExchangeKey(pub [u8; 32]);
