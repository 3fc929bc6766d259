//! The errors of the store.

use std::io;

use qpost_protocol::codec::DecodeError;
use qpost_runtime::is_disk_full;

/// The reason that an operation of the store fails.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The database is absent, although its key file shows that it had messages.
    #[error(
        "messages.redb is missing; copy messages.redb.mirror to it, restore a backup, or remove conversations.key to \
         start with no messages"
    )]
    MissingDatabase,
    /// A stored text is encrypted under a key that has been erased.
    #[error(
        "conversations.key no longer has the key of some texts in messages.redb, so the files are from different times \
         or were damaged; restore a backup"
    )]
    MismatchedKeyFile,
    /// A commit has failed after it may have become durable.
    #[error("{0}; it is unknown whether the change was stored, so check that before you repeat it")]
    UnknownOutcome(Box<Self>),
    /// A commit is durable, but a key that it has replaced is still on the disk.
    #[error("the change is stored, but the old key is not erased yet, which the next write or start does: {0}")]
    IncompleteErasure(Box<Self>),
    /// A file or a record cannot be decoded.
    #[error("cannot read {name}: {cause}")]
    Damaged {
        /// The name of the file.
        name: &'static str,
        /// The decoder's error.
        cause: DecodeError,
    },
    /// The database reports an error.
    #[error("cannot use messages.redb: {0}")]
    Database(Box<redb::Error>),
    /// The operating system reports an error.
    #[error("I/O error: {0}")]
    Io(io::Error),
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

impl StoreError {
    /// Returns whether the error can end by itself.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Io(_) | Self::Database(_) | Self::UnknownOutcome(_) | Self::IncompleteErasure(_))
    }

    /// Returns whether the operation has failed for lack of space.
    pub fn is_disk_full(&self) -> bool {
        match self {
            Self::Io(error) => is_disk_full(error),
            Self::Database(error) => matches!(&**error, redb::Error::Io(error) if is_disk_full(error)),
            Self::UnknownOutcome(cause) => cause.is_disk_full(),
            _ => false,
        }
    }

    pub(crate) fn from_database(error: impl Into<redb::Error>) -> Self {
        Self::Database(Box::new(error.into()))
    }
}

/// The error of a function that runs in a transaction. The store reopens its database after some of its own errors.
pub trait TransactionError: From<StoreError> {
    /// Reverses the conversion from [`StoreError`], and returns any other error unchanged.
    fn into_store_error(self) -> Result<StoreError, Self>;
}

impl TransactionError for StoreError {
    fn into_store_error(self) -> Result<StoreError, Self> {
        Ok(self)
    }
}

/// Moves an error of the store to the outer result.
pub(crate) fn extract_store_error<T, E: TransactionError>(result: Result<T, E>) -> Result<Result<T, E>> {
    match result.map_err(E::into_store_error) {
        Ok(output) => Ok(Ok(output)),
        Err(Ok(store_error)) => Err(store_error),
        Err(Err(other_error)) => Ok(Err(other_error)),
    }
}

pub(crate) type Result<T, E = StoreError> = std::result::Result<T, E>;
