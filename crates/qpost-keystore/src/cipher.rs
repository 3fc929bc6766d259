//! Authenticated encryption of stored data. Nonces are random, so a restored copy repeats none.

use chacha20poly1305::aead::{Aead, Payload};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use qpost_protocol::keys::Secret;
use qpost_runtime::Rng;
use rand::RngExt;
use zeroize::Zeroizing;

const NONCE_BYTES: usize = 24;
/// The bytes that [`encrypt_bytes`] adds: the nonce and the tag.
pub const OVERHEAD_BYTES: usize = NONCE_BYTES + 16;

/// Encrypts `plaintext`, and binds it to `context`.
pub fn encrypt_bytes(key: &Secret, context: &[u8], plaintext: &[u8], rng: &mut Rng) -> Vec<u8> {
    let (cipher, nonce) = (XChaCha20Poly1305::new(key.expose_bytes().into()), rng.random::<[u8; NONCE_BYTES]>());
    let ciphertext = cipher.encrypt(&nonce.into(), Payload { msg: plaintext, aad: context });
    [&nonce[..], &ciphertext.expect("the plaintext is shorter than 256 GiB")].concat()
}

/// Returns `None` unless [`encrypt_bytes`] produced `bytes` from the same `key` and `context`.
pub fn decrypt_bytes(key: &Secret, context: &[u8], bytes: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
    let (nonce, ciphertext) = bytes.split_first_chunk::<NONCE_BYTES>()?;
    let cipher = XChaCha20Poly1305::new(key.expose_bytes().into());
    cipher.decrypt(nonce.into(), Payload { msg: ciphertext, aad: context }).ok().map(Zeroizing::new)
}
