//! Random texts and their digests.

use std::hash::{DefaultHasher, Hash, Hasher};

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

pub const CELL_BYTES: usize = 4096;
const MAX_TEXT_BYTES: usize = 65_536;
/// Characters of one to four bytes, with line ends, controls and a combining mark.
const CHARACTERS: [char; 14] =
    ['a', 'Z', ' ', '"', '\\', '\n', '\r', '\u{1b}', 'é', '\u{301}', 'ש', '\u{202e}', '橋', '🌉'];

pub fn compute_digest(text: &str) -> u64 {
    let mut hasher = DefaultHasher::new();
    text.hash(&mut hasher);
    hasher.finish()
}

/// Returns a text of exactly `byte_count` bytes, which must be at least 16.
pub fn generate_text(rng: &mut impl Rng, byte_count: usize) -> String {
    let mut text = format!("{:016x}", rng.random::<u64>());
    while text.len() < byte_count {
        let character = CHARACTERS.choose(rng).filter(|character| text.len() + character.len_utf8() <= byte_count);
        text.push(*character.unwrap_or(&'.'));
    }
    text
}

/// Returns a repeated text, one at a cell's size limit, one of several cells, or a short one.
pub fn generate_workload_text(rng: &mut impl Rng, allows_max_size: bool) -> String {
    let byte_count = match rng.random_range(0..100) {
        0..10 => return "ok".to_owned(),
        10..20 => rng.random_range(CELL_BYTES - 1..=CELL_BYTES + 1),
        20..35 => rng.random_range(CELL_BYTES..3 * CELL_BYTES),
        35 if allows_max_size => MAX_TEXT_BYTES,
        _ => rng.random_range(16..CELL_BYTES),
    };
    generate_text(rng, byte_count)
}
