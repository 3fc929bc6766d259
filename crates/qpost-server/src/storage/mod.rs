//! Files that hold one versioned, checksummed record each, and the handling of damaged files.

mod file_names;
mod recovery;
mod tracking;

use std::io;

use qpost_protocol::chain::ChainPosition;
use qpost_protocol::codec::{DecodeError, decode_record, encode_record};
use qpost_runtime::Disk;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::file_names::FILE_PATTERNS;
pub use self::recovery::{RestartBackoff, wait_for_disk};
pub use self::tracking::track_disk_users;
use crate::ServerError;

/// Holds the latest damaged copy of each file, for diagnosis.
const DAMAGED_DIRECTORY: &str = "damaged/";
const PROBE_FILE: &str = "space-probe";
/// The free space with which a server resumes after a disk failure.
pub const PROBE_BYTES: usize = 4 << 20;

/// Replaces the file `name` atomically and durably with a record in format `version`.
pub fn write_record<T: Serialize>(disk: &dyn Disk, name: &str, version: u8, value: &T) -> Result<(), ServerError> {
    Ok(disk.replace_file(name, &encode_record(version, value))?)
}

/// Reads the file `name` in format `version`, or returns `None` if it does not exist.
pub fn read_record<T: DeserializeOwned>(disk: &dyn Disk, name: &str, version: u8) -> Result<Option<T>, ServerError> {
    let record = disk.read_file(name)?.map(|bytes| decode_record(version, &bytes));
    record.transpose().map_err(|cause| ServerError::UnreadableFile { name: name.to_owned(), cause })
}

/// Like [`read_record`], but a damaged file counts as absent.
pub fn read_replaceable_record<T: DeserializeOwned>(
    disk: &dyn Disk,
    name: &str,
    version: u8,
) -> Result<Option<T>, ServerError> {
    match read_record(disk, name, version) {
        Err(ServerError::UnreadableFile { cause: DecodeError::ChecksumMismatch, .. }) => Ok(None),
        result => result,
    }
}

/// Returns the name of the file in `directory` that belongs to a hash or a public key.
pub fn get_file_name(directory: &str, key: &[u8; 32]) -> String {
    format!("{directory}{}", blake3::Hash::from_bytes(*key))
}

/// Returns the name of the file in `directory` that belongs to `position`. Names sort like positions.
pub fn get_position_name(directory: &str, position: ChainPosition) -> String {
    format!("{directory}{:020}-{:020}", position.generation, position.index)
}

/// Checks that the disk accepts writes and reads, and has some free space.
pub fn probe_disk(disk: &dyn Disk) -> io::Result<()> {
    probe_file(disk, PROBE_FILE)
}

fn probe_file(disk: &dyn Disk, name: &str) -> io::Result<()> {
    disk.remove_file(name)?;
    let result = disk.replace_file(name, &vec![1; PROBE_BYTES]).and_then(|()| disk.read_file(name));
    disk.remove_file(name).and(result.map(drop))
}

/// Moves the damaged file `name` to `damaged/`. It fails on a full disk, which may be the only
/// reason that the file appears damaged.
pub fn quarantine_file(disk: &dyn Disk, name: &str, cause: impl std::fmt::Display) -> io::Result<()> {
    probe_disk(disk)?;
    tracing::warn!(name, %cause, "moving a damaged file to {DAMAGED_DIRECTORY}");
    disk.replace_file(&format!("{DAMAGED_DIRECTORY}{name}"), &disk.read_file(name)?.unwrap_or_default())?;
    disk.remove_file(name)
}
