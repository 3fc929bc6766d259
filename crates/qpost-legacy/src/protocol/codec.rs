//! Serialization of wire messages and stored records.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::protocol::Digest;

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
}

/// Serializes `value`.
pub(crate) fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every sequence of a protocol type has a known length")
}

/// Deserializes a value that occupies all of `bytes`.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(DecodeError::TrailingBytes(rest.len())),
    }
}

const CHECKSUM_BYTES: usize = 8;

/// Deserializes the output of [`encode_record`].
pub(crate) fn decode_record<T: DeserializeOwned>(version: u8, record: &[u8]) -> Result<T, DecodeError> {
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
pub(crate) fn hash_value<T: Serialize + ?Sized>(domain: &str, value: &T) -> Digest {
    blake3::hash(&encode(&(domain, value))).into()
}
