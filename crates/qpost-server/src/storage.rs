//! Files that hold one versioned, checksummed record each.

use qpost_protocol::codec::{decode_record, encode_record};
use qpost_runtime::Disk;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::ServerError;

/// The format version of the server's files and database records.
pub const STORAGE_VERSION: u8 = 1;

/// Replaces the file `name` atomically and durably.
pub fn write_record<T: Serialize>(disk: &dyn Disk, name: &str, value: &T) -> Result<(), ServerError> {
    Ok(disk.replace_file(name, &encode_record(STORAGE_VERSION, value))?)
}

/// Reads the file `name`, or returns `None` if it does not exist.
pub fn read_record<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> Result<Option<T>, ServerError> {
    let record = disk.read_file(name)?.map(|bytes| decode_record(STORAGE_VERSION, &bytes));
    record.transpose().map_err(|cause| ServerError::UnreadableFile { name: name.to_owned(), cause })
}

/// Returns the name of the file in `directory` that belongs to a hash or a public key.
pub fn get_file_name(directory: &str, key: &[u8; 32]) -> String {
    format!("{directory}{}", blake3::Hash::from_bytes(*key))
}
