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
    /// The caller passed a row of the wrong length.
    #[error("API misuse: a dropbox row has {found} elements, but the parameters require {expected}")]
    InvalidRowLength {
        /// The length of the caller's row.
        found: usize,
        /// The length that the parameters require.
        expected: usize,
    },
    /// The parameters do not describe a code.
    #[error("code_lanes {code_lanes} and column_count {column_count} must be powers of two, in ascending order")]
    InvalidParameters {
        /// The columns of a row.
        column_count: usize,
        /// The columns of a codeword.
        code_lanes: usize,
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
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Disk(error) if matches!(error.kind(), StorageFull | QuotaExceeded))
    }
}
