//! The errors of the keystore.

use std::io;

use qpost_protocol::codec::DecodeError;

/// The reason that an operation of the keystore fails.
#[derive(Debug, thiserror::Error)]
pub enum KeystoreError {
    /// The directory has no identity file.
    #[error(
        "the directory holds no client, because it has no identity.key: check --dir, or run `qpost client restore` or \
         `qpost client init` with a new directory"
    )]
    NotInitialized,
    /// The client has a passphrase, and none was supplied.
    #[error("the client is encrypted; run the command on a terminal, or set QPOST_PASSPHRASE or QPOST_PASSPHRASE_FILE")]
    PassphraseRequired,
    /// The passphrase does not decrypt the identity.
    #[error("wrong passphrase")]
    WrongPassphrase,
    /// The source of the passphrase has failed.
    #[error("{0}")]
    PassphraseInput(String),
    /// The passphrase has no characters.
    #[error("the passphrase is empty")]
    EmptyPassphrase,
    /// The identity file has been replaced, but the replacement or the erasure of the old file may not be durable.
    #[error("{0}; the new passphrase may already be in effect, so keep both and repeat the command")]
    IncompletePassphraseChange(Box<Self>),
    /// The identity file cannot be decoded.
    #[error("cannot read identity.key: {0}")]
    Damaged(DecodeError),
    /// The operating system reports an error.
    #[error("I/O error: {0}")]
    Io(io::Error),
}

impl From<io::Error> for KeystoreError {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

pub(crate) type Result<T, E = KeystoreError> = std::result::Result<T, E>;
