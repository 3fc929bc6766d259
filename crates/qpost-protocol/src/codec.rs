//! Serialization of wire messages and stored records.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::Digest;

/// The version of all wire messages. Peers compare it in the handshake.
pub const PROTOCOL_VERSION: u16 = 6;

/// The start of each token.
pub const TOKEN_PREFIX: &str = "qpost-";

/// Returns the one-line string in which people exchange a `record` of `kind`.
pub fn format_token(kind: &str, record: &[u8]) -> String {
    format!("{TOKEN_PREFIX}{kind}:{}", data_encoding::BASE64URL_NOPAD.encode(record))
}

/// The reason that bytes are not an encoded value.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum DecodeError {
    /// The bytes do not follow the schema.
    #[error("malformed data: {0}")]
    Malformed(#[from] postcard::Error),
    /// Bytes follow the value.
    #[error("malformed data: {0} trailing bytes")]
    TrailingBytes(usize),
    /// The record has a format version that this release does not read.
    #[error("format version is {found}, but this release reads version {supported}")]
    UnsupportedVersion {
        /// The record's version.
        found: u8,
        /// The version of this release.
        supported: u8,
    },
    /// The record's checksum does not match its content.
    #[error("data is damaged: checksum mismatch")]
    ChecksumMismatch,
    /// The disk returns an I/O error for the record.
    #[error("data is damaged: the disk reports an input/output error")]
    BadSector,
}

/// Serializes `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    // Each reallocation copies and wipes the bytes, and most values fit this capacity.
    const INITIAL_CAPACITY: usize = 120;
    postcard::to_extend(value, Vec::with_capacity(INITIAL_CAPACITY))
        .expect("every sequence of a protocol type has a known length")
}

/// Deserializes a value that occupies all of `bytes`.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(DecodeError::TrailingBytes(rest.len())),
    }
}

/// The length of the checksum at the end of a record.
pub const CHECKSUM_BYTES: usize = 8;

/// Serializes `value` for storage: the format version, the value and a checksum.
pub fn encode_record<T: Serialize + ?Sized>(version: u8, value: &T) -> Vec<u8> {
    let mut record = encode(&(version, value));
    let checksum = blake3::hash(&record);
    record.extend_from_slice(&checksum.as_bytes()[..CHECKSUM_BYTES]);
    record
}

/// Deserializes the output of [`encode_record`].
pub fn decode_record<T: DeserializeOwned>(version: u8, record: &[u8]) -> Result<T, DecodeError> {
    let (content, checksum) = record.split_last_chunk::<CHECKSUM_BYTES>().ok_or(DecodeError::ChecksumMismatch)?;
    if !blake3::hash(content).as_bytes().starts_with(checksum) {
        return Err(DecodeError::ChecksumMismatch);
    }
    match content.split_first() {
        Some((&found, value)) if found == version => decode(value),
        Some((&found, _)) => Err(DecodeError::UnsupportedVersion { found, supported: version }),
        None => Err(DecodeError::ChecksumMismatch),
    }
}

/// Hashes the encoding of `value`, separated from other uses by `domain`.
pub fn hash_value<T: Serialize + ?Sized>(domain: &str, value: &T) -> Digest {
    blake3::hash(&encode(&(domain, value))).into()
}

/// Returns the default at the end of a record of release 0.1.0 or 0.2.0, which lacks the fields that were appended later.
pub fn deserialize_appended_field<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use qpost_simulation::{TrackingAllocator, fuzz_parser};

    use super::*;
    use crate::wire::{Hello, Request, Response};

    #[global_allocator]
    static ALLOCATOR: TrackingAllocator = TrackingAllocator;

    /// Returns whether `input` starts with a `T`, and asserts that the encoding of that value decodes to itself.
    fn check_round_trip<T: Serialize + DeserializeOwned>(input: &[u8]) -> bool {
        let Ok(encoded) = postcard::from_bytes::<T>(input).map(|value| encode(&value)) else { return false };
        assert_eq!(encode(&decode::<T>(&encoded).unwrap()), encoded);
        true
    }

    #[test]
    fn fuzz_wire_messages_round_trip() {
        let seeds = Vec::from_iter((0..8).map(|variant| [vec![variant], vec![0; 600]].concat()));
        fuzz_parser(&seeds, 2000, |input| {
            check_round_trip::<Hello>(input) | check_round_trip::<Request>(input) | check_round_trip::<Response>(input)
        });
    }
}
