//! A keyed stream of uniform field elements.

use zeroize::Zeroize;

use crate::Fp;

const BLOCK_BYTES: usize = 64;
/// The 16 blocks that BLAKE3 computes in parallel with AVX-512.
const BULK_BYTES: usize = 16 * BLOCK_BYTES;

/// A pseudorandom stream: the low 31 bits of each little-endian word of keyed BLAKE3 output, with
/// the words that equal the modulus skipped. The stream does not depend on how reads divide it.
#[derive(Clone)]
pub struct Prf {
    reader: blake3::OutputReader,
    block: [u8; BLOCK_BYTES],
    /// The number of bytes of `block` that are consumed.
    block_offset: usize,
}

impl Prf {
    /// Starts the stream of `key` and `label`. Streams of distinct labels are independent.
    pub fn new(key: &[u8; 32], label: &[u8]) -> Self {
        let reader = blake3::Hasher::new_keyed(key).update(label).finalize_xof();
        Self { reader, block: [0; BLOCK_BYTES], block_offset: BLOCK_BYTES }
    }

    /// Overwrites `output` with the next elements.
    pub fn fill(&mut self, mut output: &mut [Fp]) {
        while !output.is_empty() {
            // Several blocks take hardly longer than one.
            let bulk_bytes = (4 * output.len() / BLOCK_BYTES * BLOCK_BYTES).min(BULK_BYTES);
            let element_count = if self.block_offset == BLOCK_BYTES && bulk_bytes > BLOCK_BYTES {
                let bytes = &mut [0; BULK_BYTES][..bulk_bytes];
                self.reader.fill(bytes);
                sample_elements(bytes, output)
            } else {
                if self.block_offset == BLOCK_BYTES {
                    self.reader.fill(&mut self.block);
                    self.block_offset = 0;
                }
                let start = self.block_offset;
                self.block_offset = BLOCK_BYTES.min(start + 4 * output.len());
                sample_elements(&self.block[start..self.block_offset], output)
            };
            output = &mut output[element_count..];
        }
    }

    /// Returns the next element.
    pub fn next_element(&mut self) -> Fp {
        let mut element = [Fp::ZERO];
        self.fill(&mut element);
        element[0]
    }

    /// Returns the next `count` elements.
    pub fn take_elements(&mut self, count: usize) -> Vec<Fp> {
        let mut elements = vec![Fp::ZERO; count];
        self.fill(&mut elements);
        elements
    }
}

impl Drop for Prf {
    fn drop(&mut self) {
        self.reader.zeroize();
        self.block.zeroize();
    }
}

/// Writes one element per accepted word of `bytes` to the start of `output`, and returns their number.
fn sample_elements(bytes: &[u8], output: &mut [Fp]) -> usize {
    let words = bytes.as_chunks::<4>().0;
    let mut has_rejection = false;
    for (element, &word) in output[..words.len()].iter_mut().zip(words) {
        element.0 = u32::from_le_bytes(word) & Fp::MODULUS;
        has_rejection |= element.0 == Fp::MODULUS;
    }
    if !has_rejection {
        return words.len();
    }
    let mut accepted_count = 0;
    for index in 0..words.len() {
        output[accepted_count] = output[index];
        accepted_count += usize::from(output[index].0 != Fp::MODULUS);
    }
    accepted_count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stream_is_masked_blake3_output_for_every_read_length() {
        let mut bytes = [0; 4 * 3000];
        blake3::Hasher::new_keyed(&[7; 32]).update(b"label").finalize_xof().fill(&mut bytes);
        let expected: Vec<Fp> =
            bytes.as_chunks::<4>().0.iter().map(|&word| Fp(u32::from_le_bytes(word) & Fp::MODULUS)).collect();
        for read_length in [1, 5, 16, 17, 32, 100, 255, 256, 300, 3000] {
            let mut prf = Prf::new(&[7; 32], b"label");
            let mut actual = vec![Fp::ZERO; expected.len()];
            actual.chunks_mut(read_length).for_each(|chunk| prf.fill(chunk));
            assert_eq!(actual, expected);
        }
    }

    #[test]
    fn sampling_skips_words_equal_to_the_modulus() {
        let bytes: Vec<u8> = [1, u32::MAX, 2, Fp::MODULUS, 3].into_iter().flat_map(u32::to_le_bytes).collect();
        let mut output = [Fp::ZERO; 5];
        assert_eq!(sample_elements(&bytes, &mut output), 3);
        assert_eq!(output[..3], [1, 2, 3].map(Fp));
    }
}
