//! The errors of the client.

use std::io;

use qpost_keystore::KeystoreError;
use qpost_messaging::messages::MIN_LIFETIME_SECONDS;
use qpost_protocol::ClientId;
use qpost_protocol::codec::DecodeError;
use qpost_protocol::parameters::MAX_TEXT_BYTES;
use qpost_rounds::RoundsError;
use qpost_runtime::is_disk_full;
use qpost_store::{StoreError, TransactionError};

use crate::{MAX_FILE_BYTES, MessageReference, MessageState};

/// The reason that a client operation fails.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The directory already has an identity file.
    #[error("the directory already holds a client, whose keys and messages are never overwritten; use a new --dir")]
    AlreadyInitialized,
    /// The store may have lost the proxy that the user has set.
    #[error(
        "this client was restored, has lost its store or was stopped during a start, so it cannot tell whether you \
         use a proxy; run it once with --socks5 ADDRESS, or with --no-proxy to let the servers see this \
         device's IP address"
    )]
    UnknownProxy,
    /// The organizer has revoked this client.
    #[error("nothing was queued, because this device is revoked; ask the organizer for a new invitation")]
    RevokedDevice,
    /// The stored draft is not the expected one.
    #[error("the draft has changed")]
    DraftChanged,
    /// A signature of the invitation is invalid.
    #[error("the invitation is not signed by the organizer of its network")]
    InvalidInvitation,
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
    /// The pages of the directory that have arrived do not determine the recipient.
    #[error(
        "the list of admitted clients is still being downloaded, and does not have exactly {0:?} yet; try again later"
    )]
    PartialDirectory(String),
    /// The organizer has revoked the recipient.
    #[error("the organizer has revoked the recipient {0:?}; you can write again once that person has a new device")]
    RevokedRecipient(String),
    /// The user has blocked the recipient.
    #[error("you have blocked {0:?}; unblock the contact to write to it")]
    BlockedRecipient(String),
    /// Several recipients are refused.
    #[error("nothing was queued, because {} recipients are invalid: {}", .0.len(), describe_recipients(.0))]
    InvalidRecipients(Vec<ClientError>),
    /// The list of recipients is empty.
    #[error("the message has no recipient")]
    NoRecipient,
    /// The servers already have the message.
    #[error("the message is already {state}, so it cannot be cancelled; send a correction instead")]
    NotCancellable {
        /// The outbox identifier.
        id: u64,
        /// The message's state.
        state: MessageState,
    },
    /// Later messages have left the device, and their recipient would wait for this one.
    #[error(
        "later messages to the same recipient have already left the device, and would wait for this one; cancel them \
         together with it (`qpost cancel --with-successors {0}`), or send a correction"
    )]
    HasSentSuccessors(u64),
    /// One of those can no longer be cancelled.
    #[error(
        "a later message to the same recipient is already saved, so this one cannot be cancelled; send a correction instead"
    )]
    HasSavedSuccessor,
    /// The message with this outbox identifier announces a lifetime that can no longer be undone.
    #[error(
        "message {0} announces a change of disappearing messages that is already in effect; change that with `qpost disappear`"
    )]
    LifetimeInEffect(u64),
    /// The message with this outbox identifier does not wait for a release.
    #[error("message {0} does not wait for a release; `qpost outbox` shows its state")]
    NotReleasable(u64),
    /// The text has no bytes.
    #[error("the text is empty")]
    EmptyText,
    /// The text exceeds the size limit.
    #[error("the text is longer than the limit of {MAX_TEXT_BYTES} bytes (64 KiB); split it into several messages")]
    TextTooLong,
    /// A file of this length exceeds the size limit.
    #[error("the file has {0} bytes, and the limit is {MAX_FILE_BYTES} (512 KiB); compress or split it")]
    FileTooLarge(usize),
    /// The message does not exist, or has no file.
    #[error("there is no {0} with a file")]
    UnknownFile(MessageReference),
    /// A part of the file has not arrived.
    #[error("{name:?} is not complete: {stored_part_count} of {part_count} parts have arrived")]
    IncompleteFile {
        /// The file's name.
        name: String,
        /// The number of parts that have arrived.
        stored_part_count: usize,
        /// The number of all parts.
        part_count: usize,
    },
    /// The sender has cancelled or lost the file with this name.
    #[error("{0:?} is incomplete and no longer being sent; ask its sender to send it again")]
    CancelledFile(String),
    /// The parts of the file with this name do not match its manifest.
    #[error("{0:?} has arrived damaged; ask its sender to send it again")]
    DamagedFile(String),
    /// The outbox has no message with this identifier.
    #[error("the outbox has no message with id {0}")]
    UnknownMessage(u64),
    /// The inbox has no message with this index.
    #[error("the inbox has no message with index {0}")]
    UnknownReceivedMessage(u64),
    /// Messages would disappear before they are seen.
    #[error("messages cannot disappear after less than {MIN_LIFETIME_SECONDS} seconds")]
    ShortLifetime,
    /// A copy of a disappearing text would stay longer.
    #[error(
        "nothing was queued: the text disappears after {}, but its copy for {names:?} would stay longer; set that time there \
         with `qpost disappear`, or accept it with --allow-longer-lifetime",
        crate::describe_seconds(*.lifetime_seconds)
    )]
    LongerLifetime {
        /// The shortest lifetime.
        lifetime_seconds: u32,
        /// The recipients whose conversations have a longer one, or none.
        names: Vec<String>,
    },
    /// A backup cannot be decoded.
    #[error("cannot read the backup: {0}")]
    DamagedBackup(DecodeError),
    /// A backup has the keys of another client.
    #[error("the backup belongs to another client")]
    ForeignBackup,
    /// The client does not announce the backup key with this identifier.
    #[error("the client has no backup key with id {0}: a later backup has replaced it, or it was withdrawn")]
    UnknownBackupKey(u32),
    /// An operation on a group is refused.
    #[error(transparent)]
    Group(#[from] crate::GroupError),
    /// The identity cannot be read or written.
    #[error(transparent)]
    Keystore(#[from] KeystoreError),
    /// The store cannot be read or written.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The round loop cannot run, or one of its files cannot be read or written.
    #[error(transparent)]
    Rounds(#[from] RoundsError),
    /// The operating system reports an error.
    #[error("I/O error: {0}")]
    Io(io::Error),
}

/// Names the recipient and the cause of each of `errors`.
fn describe_recipients(errors: &[ClientError]) -> String {
    let describe_recipient = |error: &ClientError| match error {
        ClientError::UnknownRecipient(name) => format!("{name:?} is unknown or has not joined yet"),
        ClientError::InexactRecipient { name, suggestions } => format!("{name:?} is only a part of {suggestions:?}"),
        ClientError::RevokedRecipient(name) => format!("{name:?} is revoked"),
        ClientError::BlockedRecipient(name) => format!("{name:?} is blocked"),
        ClientError::KeyChanged(name) => format!("{name:?} has a changed key, which you have not accepted"),
        error => error.to_string(),
    };
    Vec::from_iter(errors.iter().map(describe_recipient)).join("; ")
}

/// What a caller can do about a [`ClientError`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// The message or the contact does not exist.
    NotFound,
    /// The caller must correct the text or the recipient.
    InvalidInput,
    /// The state of a contact, a draft or a message forbids the operation.
    Conflict,
    /// The operation needs a download that has not happened yet.
    Unavailable,
    /// The operation can succeed once the disk has space.
    DiskFull,
    /// A read or a write has failed, and may succeed later.
    TransientStorage,
    /// The error's message says what the user must do.
    Other,
}

impl ClientError {
    /// Returns the kind of the error.
    pub fn get_kind(&self) -> ErrorKind {
        match self {
            Self::UnknownMessage(_)
            | Self::UnknownContact(_)
            | Self::UnknownBackupKey(_)
            | Self::UnknownFile(_)
            | Self::UnknownReceivedMessage(_) => ErrorKind::NotFound,
            Self::InvalidRecipients(errors) => errors.first().map_or(ErrorKind::InvalidInput, Self::get_kind),
            Self::UnknownRecipient(_)
            | Self::InexactRecipient { .. }
            | Self::RevokedRecipient(_)
            | Self::NoRecipient
            | Self::DamagedBackup(_)
            | Self::ForeignBackup
            | Self::Keystore(KeystoreError::WrongPassphrase | KeystoreError::EmptyPassphrase)
            | Self::EmptyText
            | Self::FileTooLarge(_)
            | Self::ShortLifetime
            | Self::TextTooLong => ErrorKind::InvalidInput,
            Self::KeyChanged(_)
            | Self::FingerprintMismatch(_)
            | Self::BlockedRecipient(_)
            | Self::RevokedDevice
            | Self::DraftChanged
            | Self::LongerLifetime { .. }
            | Self::IncompleteFile { .. }
            | Self::CancelledFile(_)
            | Self::DamagedFile(_)
            | Self::HasSentSuccessors(_)
            | Self::HasSavedSuccessor
            | Self::LifetimeInEffect(_)
            | Self::NotReleasable(_)
            | Self::NotCancellable { .. } => ErrorKind::Conflict,
            Self::Group(error) => error.get_kind(),
            Self::EmptyDirectory | Self::PartialDirectory(_) => ErrorKind::Unavailable,
            Self::Io(error) | Self::Keystore(KeystoreError::Io(error)) | Self::Rounds(RoundsError::Io(error)) => {
                if is_disk_full(error) {
                    ErrorKind::DiskFull
                } else {
                    ErrorKind::TransientStorage
                }
            }
            Self::Store(error) if error.is_disk_full() => ErrorKind::DiskFull,
            Self::Store(error) if error.is_transient() => ErrorKind::TransientStorage,
            _ => ErrorKind::Other,
        }
    }

    /// Returns whether a key or a record of the store is damaged.
    pub(crate) fn is_store_damaged(&self) -> bool {
        matches!(self, Self::Store(StoreError::Damaged { .. }))
    }
}

impl From<io::Error> for ClientError {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

impl TransactionError for ClientError {
    fn into_store_error(self) -> Result<StoreError> {
        match self {
            Self::Store(error) => Ok(error),
            error => Err(error),
        }
    }
}

pub(crate) type Result<T, E = ClientError> = std::result::Result<T, E>;
