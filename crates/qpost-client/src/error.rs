//! The errors of the client.

use std::io;

use qpost_protocol::ClientId;
use qpost_protocol::codec::DecodeError;
use qpost_protocol::parameters::MAX_TEXT_BYTES;

use crate::MessageState;

/// The error number of a failed read from the device.
const EIO: i32 = 5;

/// The reason that a client operation fails.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The directory has no identity file.
    #[error(
        "the directory holds no client, because it has no identity.key: check --dir, or run `qpost client restore` or \
         `qpost client init` with a new directory"
    )]
    NotInitialized,
    /// The directory already has an identity file.
    #[error("the directory already holds a client, whose keys and messages are never overwritten; use a new --dir")]
    AlreadyInitialized,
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
    /// The store may have lost the proxy that the user has set.
    #[error(
        "this client was restored, has lost its store or was stopped during a start, so it cannot tell whether you \
         use a proxy; run it once with --socks5 ADDRESS, or with --no-proxy to let the servers see this \
         device's IP address"
    )]
    UnknownProxy,
    /// A commit has failed after it may have become durable.
    #[error("{0}; it is unknown whether the change was stored, so check that before you repeat it")]
    UnknownOutcome(Box<ClientError>),
    /// A commit is durable, but a key that it has replaced is still on the disk.
    #[error("the change is stored, but the old key is not erased yet, which the next write or start does: {0}")]
    IncompleteErasure(Box<ClientError>),
    /// The identity file has been replaced, but the replacement or the erasure of the old file may not be durable.
    #[error("{0}; the new passphrase may already be in effect, so keep both and repeat the command")]
    IncompletePassphraseChange(Box<ClientError>),
    /// The organizer has revoked this client.
    #[error("nothing was queued, because this device is revoked; ask the organizer for a new invitation")]
    RevokedDevice,
    /// The stored draft is not the expected one.
    #[error("the draft has changed")]
    DraftChanged,
    /// A signature of the invitation is invalid.
    #[error("the invitation is not signed by the organizer of its network")]
    InvalidInvitation,
    /// The client's round loop is already running.
    #[error("the client is already running in this directory")]
    AlreadyRunning,
    /// The directory of clients has no authentic entry with this name.
    #[error(
        "unknown recipient {0:?}: the list of admitted clients has no such name; search it with `qpost contacts`, \
         and note that a name appears only after its owner has joined"
    )]
    UnknownRecipient(String),
    /// No client has this name, but some names contain it.
    #[error("unknown recipient {name:?}: use a complete name, such as one of {suggestions:?}")]
    InexactRecipient {
        /// The requested name.
        name: String,
        /// The first few names that contain it.
        suggestions: Vec<String>,
    },
    /// The directory of clients has no authentic entry with this identifier.
    #[error("the list of admitted clients has no client with id {0}")]
    UnknownContact(ClientId),
    /// The name has passed to a key that the user has not approved.
    #[error(
        "the key of {0:?} has changed: compare fingerprints, and then run `qpost contacts` with --verify or --accept"
    )]
    KeyChanged(String),
    /// The user's fingerprint differs from the contact's.
    #[error("the fingerprint does not match the key of {0:?}: check it for typing errors, or else tell the organizer")]
    FingerprintMismatch(String),
    /// The directory of clients is empty.
    #[error("the list of admitted clients has not been downloaded yet; start `qpost client run` first")]
    EmptyDirectory,
    /// The organizer has revoked the recipient.
    #[error("the organizer has revoked the recipient {0:?}; you can write again once that person has a new device")]
    RevokedRecipient(String),
    /// The user has blocked the recipient.
    #[error("you have blocked {0:?}; unblock the contact to write to it")]
    BlockedRecipient(String),
    /// The list of recipients is empty.
    #[error("the message has no recipient")]
    NoRecipient,
    /// The servers already have the message.
    #[error("message {id} is already {state}, so it cannot be cancelled; send a correction instead")]
    NotCancellable {
        /// The outbox identifier.
        id: u64,
        /// The message's state.
        state: MessageState,
    },
    /// The text has no bytes.
    #[error("the text is empty")]
    EmptyText,
    /// The text exceeds the size limit.
    #[error("the text is longer than the limit of {MAX_TEXT_BYTES} bytes (64 KiB); split it into several messages")]
    TextTooLong,
    /// The outbox has no message with this identifier.
    #[error("the outbox has no message with id {0}")]
    UnknownMessage(u64),
    /// A file or database record cannot be decoded.
    #[error("cannot read {name}: {cause}{}", crate::public_files::describe_remedy(name))]
    Damaged {
        /// The name of the file.
        name: &'static str,
        /// The decoder's error.
        cause: DecodeError,
    },
    /// The operating system reports an error.
    #[error("I/O error: {0}")]
    Io(io::Error),
    /// The database reports an error.
    #[error("cannot use messages.redb: {0}")]
    Database(Box<redb::Error>),
    /// The daemon refuses a request of the local API, or does not answer it.
    #[error("{0}")]
    Daemon(String),
}

impl From<io::Error> for ClientError {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

pub(crate) fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

impl ClientError {
    /// Converts the `error` of a read of the file `name`. A bad sector is damage.
    pub(crate) fn from_read(name: &'static str, error: io::Error) -> Self {
        // The disk keeps only the kind, which EIO shares with a file system's own checksum errors.
        match error.kind() == io::Error::from_raw_os_error(EIO).kind() {
            true => Self::Damaged { name, cause: DecodeError::BadSector },
            false => Self::Io(error),
        }
    }

    pub(crate) fn from_database(error: impl Into<redb::Error>) -> Self {
        Self::Database(Box::new(error.into()))
    }
}

pub(crate) type Result<T, E = ClientError> = std::result::Result<T, E>;
