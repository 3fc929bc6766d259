//! The operations of [`curve`] with identical results, for a simulation that runs all hosts on one thread.
//!
//! `--cfg fast_simulation` enables them, which saves about a third of a simulation's time. It is off by default, and `qpost`
//! refuses it, because the caches keep private keys. Use it for thousands of seeds. See journal/overlapping-restarts.md.

use std::cell::RefCell;
use std::collections::HashMap;
use std::thread::LocalKey;

use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{MontgomeryPoint, Scalar};
use ed25519_dalek::{Signature, SigningKey};

use super::{curve, hash_verification};

/// A full cache is cleared.
const MAX_ENTRY_COUNT: usize = 50_000;

type Cache<T> = RefCell<HashMap<[u8; 32], T>>;

thread_local! {
    static SIGNING_KEYS: Cache<SigningKey> = Cache::default();
    static VERIFICATIONS: Cache<bool> = Cache::default();
    static EXCHANGE_KEYS: Cache<[u8; 32]> = Cache::default();
    /// The inverse of `EXCHANGE_KEYS`.
    static EXCHANGE_SECRETS: Cache<[u8; 32]> = Cache::default();
    /// By the product of both private keys.
    static SHARED_SECRETS: Cache<[u8; 32]> = Cache::default();
}

fn get_or_compute<T: Clone>(cache: &'static LocalKey<Cache<T>>, key: [u8; 32], compute_value: impl FnOnce() -> T) -> T {
    cache.with_borrow_mut(|entries| {
        if entries.len() >= MAX_ENTRY_COUNT {
            entries.clear();
        }
        entries.entry(key).or_insert_with(compute_value).clone()
    })
}

pub fn derive_signing_key(seed: &[u8; 32]) -> SigningKey {
    get_or_compute(&SIGNING_KEYS, *seed, || curve::derive_signing_key(seed))
}

pub fn sign_message(key: &SigningKey, message: &[u8]) -> Signature {
    let signature = curve::sign_message(key, message);
    get_or_compute(&VERIFICATIONS, hash_verification(key.verifying_key().as_bytes(), message, &signature), || true);
    signature
}

pub fn verify_signature(key: &[u8; 32], message: &[u8], signature: &Signature) -> bool {
    let digest = hash_verification(key, message, signature);
    get_or_compute(&VERIFICATIONS, digest, || curve::verify_signature(key, message, signature))
}

pub fn derive_exchange_key(secret: &[u8; 32]) -> [u8; 32] {
    let key = get_or_compute(&EXCHANGE_KEYS, *secret, || curve::derive_exchange_key(secret));
    get_or_compute(&EXCHANGE_SECRETS, key, || *secret);
    key
}

/// Returns the X25519 secret. If the peer's private key is cached, both ends share one multiplication of the base point.
pub fn compute_shared_secret(secret: &[u8; 32], peer_key: &[u8; 32]) -> [u8; 32] {
    let Some(peer_secret) = EXCHANGE_SECRETS.with_borrow(|secrets| secrets.get(peer_key).copied()) else {
        return curve::compute_shared_secret(secret, peer_key);
    };
    let product: Scalar =
        [*secret, peer_secret].map(|bytes| Scalar::from_bytes_mod_order(clamp_integer(bytes))).iter().product();
    get_or_compute(&SHARED_SECRETS, product.to_bytes(), || MontgomeryPoint::mul_base(&product).to_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::hash_value;

    #[test]
    fn cached_operations_equal_the_plain_ones() {
        for index in 0..20 {
            let [secret, peer_secret] = ["own", "peer"].map(|domain| hash_value(domain, &index));
            let peer_key = curve::derive_exchange_key(&peer_secret);
            for _ in 0..3 {
                assert_eq!(compute_shared_secret(&secret, &peer_key), curve::compute_shared_secret(&secret, &peer_key));
                assert_eq!(derive_exchange_key(&peer_secret), peer_key);
            }
            let signature = sign_message(&derive_signing_key(&secret), b"signed");
            assert_eq!(signature, curve::sign_message(&curve::derive_signing_key(&secret), b"signed"));
            for (seed, message, expected) in
                [(secret, b"signed", true), (secret, b"forged", false), (peer_secret, b"signed", false)]
            {
                assert_eq!(
                    verify_signature(derive_signing_key(&seed).verifying_key().as_bytes(), message, &signature),
                    expected
                );
            }
        }
    }
}
