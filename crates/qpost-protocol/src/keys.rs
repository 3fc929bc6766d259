//! Signing keys, key agreement keys and signed values.

#[cfg(any(test, fast_simulation))]
mod cached_curve;
mod curve;
mod public_cache;

pub use ed25519_dalek::Signature;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop};

#[cfg(fast_simulation)]
use self::cached_curve as operations;
#[cfg(fast_simulation)]
pub use self::cached_curve::compute_shared_secret;
#[cfg(not(fast_simulation))]
use self::curve as operations;
use self::public_cache::PublicCache;
pub use self::public_cache::enable_public_cache;
use crate::codec::{encode, hash_value};
use crate::{ClientId, Digest, ServerId};

/// Returns the key under which a cache stores the result of a verification.
fn hash_verification(key: &[u8; 32], message: &[u8], signature: &Signature) -> Digest {
    blake3::Hasher::new().update(key).update(&signature.to_bytes()).update(message).finalize().into()
}

/// 32 secret bytes, wiped on drop.
#[derive(Clone, Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
pub struct Secret([u8; 32]);

impl Secret {
    /// Draws a new secret.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut secret = Self([0; 32]);
        rng.fill_bytes(&mut secret.0);
        secret
    }

    /// Wraps existing key material.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// Returns the key material.
    pub fn expose_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Derives an independent secret for each pair of `domain` and `label`.
    pub fn derive_secret<T: Serialize + ?Sized>(&self, domain: &str, label: &T) -> Self {
        Self(blake3::keyed_hash(&self.0, &encode(&(domain, label))).into())
    }
}

/// An Ed25519 private key.
#[derive(Clone)]
pub struct SigningKey(ed25519_dalek::SigningKey);

/// An Ed25519 public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VerifyingKey(pub [u8; 32]);

/// The organizer's public key, which identifies the network.
pub type NetworkId = VerifyingKey;

impl SigningKey {
    /// Derives the signing key of `seed`.
    pub fn from_seed(seed: &Secret) -> Self {
        Self(operations::derive_signing_key(seed.derive_secret("signing key", &()).expose_bytes()))
    }

    /// Returns the public key.
    pub fn get_verifying_key(&self) -> VerifyingKey {
        VerifyingKey(self.0.verifying_key().to_bytes())
    }

    /// Signs `message`, which must start with its own domain separator.
    pub fn sign_bytes(&self, message: &[u8]) -> Signature {
        operations::sign_message(&self.0, message)
    }

    /// Signs `value` for use in `network`.
    pub fn sign_value<T: Signable>(&self, network: NetworkId, value: T) -> Signed<T> {
        let signature = self.sign_bytes(&hash_value(T::DOMAIN, &(network, &value)));
        Signed { value, signature }
    }
}

impl VerifyingKey {
    /// Returns whether `signature` is this key's signature of `message`.
    pub fn verify_bytes(&self, message: &[u8], signature: &Signature) -> bool {
        match PublicCache::find_enabled() {
            Some(cache) => cache.verify_signature(&self.0, message, signature),
            None => operations::verify_signature(&self.0, message, signature),
        }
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
    pub fn is_signed_by(&self, network: NetworkId, signer: &VerifyingKey) -> bool {
        signer.verify_bytes(&hash_value(T::DOMAIN, &(network, &self.value)), &self.signature)
    }
}

/// An X25519 public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ExchangeKey(pub [u8; 32]);

/// An X25519 private key.
#[derive(Clone, Serialize, Deserialize)]
pub struct ExchangeSecret(pub Secret);

impl ExchangeSecret {
    /// Returns the public key.
    pub fn get_public_key(&self) -> ExchangeKey {
        ExchangeKey(operations::derive_exchange_key(self.0.expose_bytes()))
    }

    /// Computes the Diffie-Hellman secret with `peer`, and binds it to `domain` and `label`.
    pub fn agree_secret<T: Serialize + ?Sized>(&self, peer: &ExchangeKey, domain: &str, label: &T) -> Secret {
        let shared_secret = match PublicCache::find_enabled() {
            Some(cache) => cache.compute_shared_secret(self.0.expose_bytes(), &peer.0),
            None => operations::compute_shared_secret(self.0.expose_bytes(), &peer.0),
        };
        Secret(shared_secret).derive_secret(domain, label)
    }
}

/// The key that one client shares with one server while the server's epoch key lasts.
#[derive(Clone)]
pub struct LinkKey(pub Secret);

impl LinkKey {
    /// Derives the key from the client's link secret and the server's epoch key, or the reverse.
    pub fn derive_key(own: &ExchangeSecret, peer: &ExchangeKey, client: ClientId, server: ServerId) -> Self {
        Self(own.agree_secret(peer, "link key", &(client, server)))
    }
}

/// The long-term private keys of a server or client, all derived from one seed.
#[derive(Clone, Serialize, Deserialize)]
pub struct IdentitySeed(pub Secret);

impl IdentitySeed {
    /// Returns the key that signs a server's votes and transactions.
    pub fn get_signing_key(&self) -> SigningKey {
        SigningKey::from_seed(&self.0)
    }

    /// Returns the static key of encrypted connections.
    pub fn get_transport_secret(&self) -> ExchangeSecret {
        ExchangeSecret(self.0.derive_secret("transport key", &()))
    }

    /// Returns the key from which a client derives its [`LinkKey`]s.
    pub fn get_link_secret(&self) -> ExchangeSecret {
        ExchangeSecret(self.0.derive_secret("link secret", &()))
    }
}
