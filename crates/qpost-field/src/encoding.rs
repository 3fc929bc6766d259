//! Conversions between field elements and bytes.

use std::fmt;
use std::ops::{Deref, DerefMut};

use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Fp;

pub(crate) const ELEMENT_BITS: usize = 31;
/// The fewest elements that fill whole bytes, and those bytes.
const GROUP_ELEMENTS: usize = 8;
const GROUP_BYTES: usize = ELEMENT_BITS;

/// The reason that bytes are not encoded field elements.
#[derive(Clone, Copy, Debug, thiserror::Error, PartialEq, Eq)]
pub enum FieldError {
    /// The bytes end inside an element.
    #[error("encoded field elements have {0} bytes, which is not a multiple of 4")]
    InvalidLength(usize),
    /// A value is not reduced.
    #[error("an encoded field element is not below the modulus 2^31 - 1")]
    NonCanonical,
}

/// Appends 4 little-endian bytes per element to `output`.
pub fn encode_elements(elements: &[Fp], output: &mut Vec<u8>) {
    output.extend(elements.iter().flat_map(|element| element.0.to_le_bytes()));
}

/// Decodes the output of [`encode_elements`].
pub fn decode_elements(bytes: &[u8]) -> Result<Vec<Fp>, FieldError> {
    let (words, []) = bytes.as_chunks::<4>() else {
        return Err(FieldError::InvalidLength(bytes.len()));
    };
    let elements: Vec<Fp> = words.iter().map(|&word| Fp(u32::from_le_bytes(word))).collect();
    if are_canonical(&elements) { Ok(elements) } else { Err(FieldError::NonCanonical) }
}

fn are_canonical(elements: &[Fp]) -> bool {
    // A fold vectorizes, unlike a search that exits early.
    elements.iter().fold(true, |is_canonical, element| is_canonical & (element.0 < Fp::MODULUS))
}

/// Packs `bytes` into elements of 31 bits each, and pads the last with zero bits. Returns `None`
/// if a chunk equals the modulus.
pub fn pack_bytes(bytes: &[u8]) -> Option<Vec<Fp>> {
    let (groups, remainder) = bytes.as_chunks::<GROUP_BYTES>();
    let mut elements = Vec::with_capacity((groups.len() + 1) * GROUP_ELEMENTS);
    groups.iter().for_each(|group| elements.extend_from_slice(&pack_group(group)));
    elements.extend_from_slice(&pack_group(&pad_group(remainder)));
    elements.truncate((bytes.len() * 8).div_ceil(ELEMENT_BITS));
    are_canonical(&elements).then_some(elements)
}

/// Reverses [`pack_bytes`], and returns `31 * elements.len() / 8` bytes.
pub fn unpack_bytes(elements: &[Fp]) -> Vec<u8> {
    unpack_prefix(elements, elements.len() * ELEMENT_BITS / 8)
}

/// Returns the first `byte_count` bytes of the bits of `elements`, whose last byte is padded with zero bits.
pub(crate) fn unpack_prefix(elements: &[Fp], byte_count: usize) -> Vec<u8> {
    let (groups, remainder) = elements.as_chunks::<GROUP_ELEMENTS>();
    let mut bytes = Vec::with_capacity((groups.len() + 1) * GROUP_BYTES);
    groups.iter().for_each(|group| bytes.extend_from_slice(&unpack_group(group)));
    bytes.extend_from_slice(&unpack_group(&pad_group(remainder)));
    bytes.truncate(byte_count);
    bytes
}

fn pad_group<T: Copy + Default, const LENGTH: usize>(items: &[T]) -> [T; LENGTH] {
    std::array::from_fn(|index| items.get(index).copied().unwrap_or_default())
}

#[inline(always)]
fn pack_group(bytes: &[u8; GROUP_BYTES]) -> [Fp; GROUP_ELEMENTS] {
    let mut elements = [Fp::ZERO; GROUP_ELEMENTS];
    for (index, element) in elements.iter_mut().enumerate() {
        let (mut word, start) = ([0; 8], (index * ELEMENT_BITS / 8).min(GROUP_BYTES - 8));
        word.copy_from_slice(&bytes[start..start + 8]);
        element.0 = (u64::from_le_bytes(word) >> (index * ELEMENT_BITS - 8 * start)) as u32 & Fp::MODULUS;
    }
    elements
}

#[inline(always)]
fn unpack_group(elements: &[Fp; GROUP_ELEMENTS]) -> [u8; GROUP_BYTES] {
    let mut bytes = [0; GROUP_BYTES];
    for (index, output) in bytes.chunks_mut(4).enumerate() {
        let next_bits = elements.get(index + 1).map_or(0, |next| next.0 << (ELEMENT_BITS - index));
        output.copy_from_slice(&(elements[index].0 >> index | next_bits).to_le_bytes()[..output.len()]);
    }
    bytes
}

/// Field elements that serialize as one byte string. `Debug` prints only their number.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Elements(pub Vec<Fp>);

impl Deref for Elements {
    type Target = Vec<Fp>;

    fn deref(&self) -> &Vec<Fp> {
        &self.0
    }
}

impl DerefMut for Elements {
    fn deref_mut(&mut self) -> &mut Vec<Fp> {
        &mut self.0
    }
}

impl From<Vec<Fp>> for Elements {
    fn from(elements: Vec<Fp>) -> Self {
        Self(elements)
    }
}

impl FromIterator<Fp> for Elements {
    fn from_iter<I: IntoIterator<Item = Fp>>(elements: I) -> Self {
        Self(elements.into_iter().collect())
    }
}

impl fmt::Debug for Elements {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Elements(length {})", self.len())
    }
}

impl Serialize for Elements {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        encode_elements(self, &mut bytes);
        serializer.serialize_bytes(&bytes)
    }
}

impl<'de> Deserialize<'de> for Elements {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_bytes(ElementsVisitor)
    }
}

struct ElementsVisitor;

impl Visitor<'_> for ElementsVisitor {
    type Value = Elements;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a byte string of field elements")
    }

    fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<Elements, E> {
        decode_elements(bytes).map(Elements).map_err(E::custom)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::generate_elements;

    #[test]
    fn elements_serialize_as_one_byte_string() {
        let elements = Elements(generate_elements(1, 20));
        let bytes = postcard::to_stdvec(&elements).unwrap();
        assert_eq!(bytes.len(), 1 + 4 * 20);
        assert_eq!(postcard::from_bytes(&bytes), Ok(elements));
    }

    #[test]
    fn decoding_names_the_defect() {
        assert_eq!(decode_elements(&[0; 5]), Err(FieldError::InvalidLength(5)));
        assert_eq!(decode_elements(&Fp::MODULUS.to_le_bytes()), Err(FieldError::NonCanonical));
        assert_eq!(decode_elements(&[0, 0, 0, 0, 0, 0, 0, 0x80]), Err(FieldError::NonCanonical));
    }

    #[test]
    fn arbitrary_bytes_are_refused_or_encode_to_themselves() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for case in 0..2000 {
            let mut bytes = vec![0; case % 13];
            rng.fill_bytes(&mut bytes);
            if let Ok(elements) = decode_elements(&bytes) {
                let mut encoded = Vec::new();
                encode_elements(&elements, &mut encoded);
                assert_eq!(encoded, bytes);
            }
        }
    }

    #[test]
    fn packing_round_trips_at_every_length() {
        let mut rng = ChaCha8Rng::seed_from_u64(2);
        for length in 0..100 {
            let mut bytes = vec![0; length];
            rng.fill_bytes(&mut bytes);
            let elements = pack_bytes(&bytes).unwrap();
            assert_eq!(elements.len(), (8 * length).div_ceil(31));
            for bit in 0..8 * length {
                assert_eq!(elements[bit / 31].0 >> (bit % 31) & 1, u32::from(bytes[bit / 8] >> (bit % 8) & 1));
            }
            bytes.resize(31 * elements.len() / 8, 0);
            assert_eq!(unpack_bytes(&elements), bytes);
        }
    }

    #[test]
    fn packing_refuses_a_chunk_equal_to_the_modulus() {
        assert_eq!(pack_bytes(&[0xff, 0xff, 0xff, 0x7f]), None);
    }
}
