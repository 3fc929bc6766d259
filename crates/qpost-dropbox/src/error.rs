//! The errors of the store.

use std::io;

use qpost_protocol::codec::DecodeError;

/// The reason that a dropbox operation failed. No error affects rows that were already stored.
#[derive(Debug, thiserror::Error)]
pub enum DropboxError {
    /// The disk refused an operation.
    #[error("dropbox storage failed: {0}")]
    Disk(#[from] io::Error),
    /// This server does not hold a requested row.
    #[error("this server does not hold dropbox row {0}")]
    MissingRow(u64),
    /// A row failed its checksum or could not be read. It now counts as missing.
    #[error("dropbox row {0} is corrupt on this server's disk, and is queued for repair")]
    CorruptRow(u64),
    /// The caller passed elements that are not whole rows.
    #[error("API misuse: {found} elements are not whole dropbox rows of {expected} elements")]
    InvalidRowLength {
        /// The number of the caller's elements.
        found: usize,
        /// The elements of one row.
        expected: usize,
    },
    /// The stored rows belong to another code.
    #[error("the stored dropbox has column_count {column_count} and code_lanes {code_lanes}, unlike the parameters")]
    ParameterMismatch {
        /// The columns of a stored row.
        column_count: usize,
        /// The columns of a stored codeword.
        code_lanes: usize,
    },
    /// Another release wrote the index.
    #[error("cannot read the dropbox index: {0}")]
    UnsupportedIndex(DecodeError),
}

impl DropboxError {
    /// Returns whether the operation can succeed once disk space is freed.
    pub fn is_disk_full(&self) -> bool {
        matches!(self, Self::Disk(error) if qpost_runtime::is_disk_full(error))
    }
}
