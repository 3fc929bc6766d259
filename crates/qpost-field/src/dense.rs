//! Serializes [`Elements`] in 31 bits each, for `#[serde(with = "qpost_field::dense")]`.
//!
//! It saves 3% of the bytes of the default, which has 4 bytes each.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serializer};

use crate::encoding::{ELEMENT_BITS, unpack_prefix};
use crate::{Elements, Fp, pack_bytes};

/// Returns the length of the result of [`encode_elements`].
pub fn get_byte_count(element_count: usize) -> usize {
    (element_count * ELEMENT_BITS).div_ceil(8)
}

/// Returns the bits of `elements`, with the last byte padded with zero bits.
pub fn encode_elements(elements: &[Fp]) -> Vec<u8> {
    unpack_prefix(elements, get_byte_count(elements.len()))
}

/// Reverses [`encode_elements`], and refuses every other byte string.
pub fn decode_elements(bytes: &[u8]) -> Result<Vec<Fp>, &'static str> {
    let mut elements = pack_bytes(bytes).ok_or("an element equals the modulus")?;
    let padding = elements.split_off(bytes.len() * 8 / ELEMENT_BITS);
    if bytes.len() != get_byte_count(elements.len()) || padding.iter().any(|&bits| bits != Fp::ZERO) {
        return Err("the bits after the last element are not zero padding");
    }
    Ok(elements)
}

/// Writes the result of [`encode_elements`] as one byte string.
pub fn serialize<S: Serializer>(elements: &Elements, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&encode_elements(elements))
}

/// Reverses [`serialize`].
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Elements, D::Error> {
    decode_elements(<&[u8]>::deserialize(deserializer)?).map(Elements).map_err(D::Error::custom)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use serde::Serialize;

    use super::*;
    use crate::generate_elements;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Dense(#[serde(with = "super")] Elements);

    #[test]
    fn elements_round_trip_in_31_bits_each() {
        for element_count in 0..33 {
            let dense = Dense(generate_elements(1, element_count).into());
            let bytes = postcard::to_stdvec(&dense).unwrap();
            assert_eq!(bytes.len(), 1 + (31 * element_count).div_ceil(8));
            assert_eq!(postcard::from_bytes(&bytes), Ok(dense));
        }
    }

    #[test]
    fn arbitrary_bytes_are_refused_or_encode_to_themselves() {
        let (mut rng, mut decoded_count) = (ChaCha8Rng::seed_from_u64(1), 0);
        for case in 0..4000 {
            let mut bytes = vec![0; case % 40];
            rng.fill_bytes(&mut bytes);
            let encoded = postcard::to_stdvec(&bytes).unwrap();
            if let Ok(dense) = postcard::from_bytes::<Dense>(&encoded) {
                assert_eq!(postcard::to_stdvec(&dense).unwrap(), encoded);
                decoded_count += 1;
            }
        }
        assert!(decoded_count > 200, "decoded_count is {decoded_count}");
        assert!(postcard::from_bytes::<Dense>(&[4, 0xff, 0xff, 0xff, 0x7f]).is_err());
    }
}
