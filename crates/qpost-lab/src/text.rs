//! The random texts of a workload's messages.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha256};

/// Code points whose UTF-8 encodings have 1, 2, 3 and 4 bytes.
const CHARACTER_RANGES: [(char, char); 4] =
    [(' ', '~'), ('\u{a1}', '\u{7ff}'), ('\u{800}', '\u{d7ff}'), ('\u{10000}', '\u{1faff}')];

/// Returns the text of message `id`: random characters that occupy exactly `byte_count` bytes.
pub fn generate_text(seed: u64, id: u64, byte_count: usize) -> String {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(id);
    let mut text = String::with_capacity(byte_count);
    while text.len() < byte_count {
        let width_limit = (byte_count - text.len()).min(CHARACTER_RANGES.len());
        let (first, last) = CHARACTER_RANGES[rng.random_range(0..width_limit)];
        text.push(rng.random_range(first..=last));
    }
    text
}

/// Returns the file of message `id`, which does not compress.
pub fn generate_file(seed: u64, id: u64, byte_count: usize) -> Vec<u8> {
    let (mut rng, mut bytes) = (ChaCha8Rng::seed_from_u64(!seed), vec![0; byte_count]);
    rng.set_stream(id);
    rng.fill(&mut bytes[..]);
    bytes
}

/// Returns the SHA-256 hash of `text` in lowercase hexadecimal.
pub fn hash_text(text: impl AsRef<[u8]>) -> String {
    Sha256::digest(text).iter().map(|byte| format!("{byte:02x}")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_has_the_exact_length_and_depends_on_seed_and_id() {
        for byte_count in (1..200).chain([4096, 65_536]) {
            assert_eq!(generate_text(1, byte_count as u64, byte_count).len(), byte_count);
        }
        assert_eq!(generate_text(1, 2, 50), generate_text(1, 2, 50));
        assert_ne!(generate_text(1, 2, 50), generate_text(1, 3, 50));
        assert_ne!(generate_text(1, 2, 50), generate_text(2, 2, 50));
    }

    #[test]
    fn hash_matches_the_sha256_test_vector() {
        assert_eq!(hash_text("abc"), "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
    }
}
