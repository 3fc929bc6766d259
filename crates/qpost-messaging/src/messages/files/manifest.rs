//! The compression and encryption of a file. Each has its own key, so erasing that erases all stored chunks.

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce};
use qpost_protocol::keys::Secret;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::name::sanitize_file_name;
use crate::Rng;
use crate::messages::compression::{compress_bytes, decompress_bytes};
use crate::messages::payload::CHUNK_BYTES;
use crate::messages::sealing::AEAD_TAG_BYTES;

/// The length of the longest file.
pub const MAX_FILE_BYTES: usize = 512 << 10;
/// The chunks of the longest file.
pub const MAX_CHUNK_COUNT: u8 = (MAX_FILE_BYTES + AEAD_TAG_BYTES).div_ceil(CHUNK_BYTES) as u8;
/// The highest quality takes a second for the longest file.
const BROTLI_QUALITY: u32 = 9;

/// What a caption states about its file.
#[derive(Clone, Serialize, Deserialize)]
pub struct FileManifest {
    /// A result of [`sanitize_file_name`].
    pub name: String,
    /// The length of the file.
    pub byte_count: usize,
    /// The number of its chunks.
    pub chunk_count: u8,
    is_compressed: bool,
    key: Secret,
}

/// A file that is ready to be queued.
pub struct EncryptedFile {
    /// Its description and key.
    pub manifest: FileManifest,
    ciphertext: Vec<u8>,
}

fn create_cipher(key: &Secret) -> ChaCha20Poly1305 {
    ChaCha20Poly1305::new(key.expose_bytes().into())
}

impl EncryptedFile {
    /// Compresses `content` if that saves a chunk, and encrypts it. Returns `None` if it exceeds [`MAX_FILE_BYTES`].
    pub fn encrypt_content(name: &str, content: &[u8], rng: &mut Rng) -> Option<Self> {
        if content.len() > MAX_FILE_BYTES {
            return None;
        }
        let count_chunks = |bytes: &[u8]| (bytes.len() + AEAD_TAG_BYTES).div_ceil(CHUNK_BYTES) as u8;
        let (compressed, key) = (compress_bytes(content, BROTLI_QUALITY), Secret::generate(rng));
        let is_compressed = compressed.len() < content.len() && count_chunks(&compressed) < count_chunks(content);
        let plaintext = if is_compressed { &compressed } else { content };
        // The key encrypts nothing else.
        let ciphertext = create_cipher(&key).encrypt(&Nonce::default(), plaintext).ok()?;
        let (name, chunk_count) = (sanitize_file_name(name), count_chunks(plaintext));
        let manifest = FileManifest { name, byte_count: content.len(), chunk_count, is_compressed, key };
        Some(Self { manifest, ciphertext })
    }

    /// Iterates over the index and the bytes of each chunk.
    pub fn iter_chunks(&self) -> impl Iterator<Item = (u8, &[u8])> {
        (0..self.manifest.chunk_count).zip(self.ciphertext.chunks(CHUNK_BYTES))
    }
}

impl FileManifest {
    /// Returns a peer's manifest with a safe name, or `None` if it exceeds a limit.
    pub(in crate::messages) fn validate_fields(self) -> Option<Self> {
        let is_valid = self.byte_count <= MAX_FILE_BYTES && (1..=MAX_CHUNK_COUNT).contains(&self.chunk_count);
        is_valid.then(|| Self { name: sanitize_file_name(&self.name), ..self })
    }

    /// Returns the file whose chunks form `ciphertext`, or `None` if they do not match this manifest.
    pub fn decrypt_content(&self, ciphertext: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let plaintext = Zeroizing::new(create_cipher(&self.key).decrypt(&Nonce::default(), ciphertext).ok()?);
        let content = if self.is_compressed { decompress_bytes(&plaintext, self.byte_count)? } else { plaintext };
        (content.len() == self.byte_count).then_some(content)
    }
}
