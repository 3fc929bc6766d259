//! The errors of the round loop.

use std::io;

use qpost_protocol::codec::DecodeError;

use crate::public_files::describe_remedy;

/// The reason that an operation of the round loop fails.
#[derive(Debug, thiserror::Error)]
pub enum RoundsError {
    /// The client's round loop is already running.
    #[error("the client is already running in this directory")]
    AlreadyRunning,
    /// A file cannot be decoded.
    #[error("cannot read {name}: {cause}{}", describe_remedy(name))]
    Damaged {
        /// The name of the file.
        name: &'static str,
        /// The decoder's error.
        cause: DecodeError,
    },
    /// The operating system reports an error.
    #[error("I/O error: {0}")]
    Io(io::Error),
}

impl From<io::Error> for RoundsError {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

impl RoundsError {
    /// Converts the `error` of a read of the file `name`. A bad sector is damage.
    pub(crate) fn from_read(name: &'static str, error: io::Error) -> Self {
        // The disk keeps only the kind, which EIO shares with a file system's own checksum errors.
        match error.kind() == qpost_runtime::create_sector_error().kind() {
            true => Self::Damaged { name, cause: DecodeError::BadSector },
            false => Self::Io(error),
        }
    }
}

pub(crate) type Result<T, E = RoundsError> = std::result::Result<T, E>;
