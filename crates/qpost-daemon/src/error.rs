//! The errors of the daemon, and of the commands that use it.

use std::io;

use qpost_client::{ClientError, ErrorKind, KeystoreError};

#[cfg(not(target_family = "wasm"))]
use crate::{STORE_LOCK_FILE, access::ACCESS_TIMEOUT};

/// The reason that the daemon or a command fails.
#[derive(Debug, thiserror::Error)]
pub enum DaemonError {
    /// The client of this process has failed.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// The daemon has answered a request with an error.
    #[error("{message}")]
    Refused {
        /// The HTTP status code.
        status: u16,
        /// The daemon's description of the cause.
        message: String,
    },
    /// The command needs a daemon, and none is running.
    #[error("the client is not running; start it with `qpost client run`")]
    NotRunning,
    /// Another process has locked the store, and serves no API.
    #[cfg(not(target_family = "wasm"))]
    #[error("another process holds {STORE_LOCK_FILE}, and has not answered within {ACCESS_TIMEOUT:?}")]
    LockTimeout,
    /// A request that changes the store got no response.
    #[error(
        "the daemon did not answer ({0}), so the outcome is unknown; `qpost outbox` shows whether a message was queued"
    )]
    #[cfg(not(target_family = "wasm"))]
    UnknownOutcome(Box<ureq::Error>),
    /// The field of a request with this name is not Base64.
    #[error("{0} is not valid Base64: {1}")]
    InvalidBase64(&'static str, base64::DecodeError),
    /// A photo cannot be reduced.
    #[error(transparent)]
    Photo(#[from] qpost_photo::PhotoError),
    /// The daemon is locked.
    #[error("the client is locked, though it still sends and receives; run `qpost client unlock`")]
    Locked,
    /// A lock, a stop or a wipe has made this process drop the keys.
    #[error("the client was locked, stopped or wiped during this command")]
    RevokedLease,
    /// Nothing could unlock the client, and its files are readable.
    #[error("the client has no passphrase, so a lock would protect nothing; set one with `qpost client passphrase`")]
    NoPassphrase,
    /// The idle time is below this many seconds.
    #[error("the idle time must be at least {0} seconds")]
    ShortIdleTime(u32),
    /// The directory may be a server's.
    #[error("nothing was erased, because the directory has an identity.key but no client's store; check --dir")]
    NoClientStore,
    /// A wipe has left what this describes.
    #[error("the wipe is incomplete: {0}. All other files of the client are erased")]
    IncompleteWipe(String),
    /// A process has the keys, and has confirmed no request to lock or stop.
    #[error("a qpost process has the client's keys, but has not been locked or stopped ({0}); kill it")]
    UnreachableDaemon(io::Error),
    /// A response cannot be parsed.
    #[error("the running client is of another release ({0}); restart `qpost client run`")]
    OtherRelease(serde_json::Error),
}

impl DaemonError {
    /// Returns whether the error states that something does not exist, whichever process has found that.
    pub fn is_not_found(&self) -> bool {
        self.get_kind() == ErrorKind::NotFound || matches!(self, Self::Refused { status: 404, .. })
    }

    /// Returns whether the error is that of a request that has found no API.
    pub(crate) fn is_daemon_absent(&self) -> bool {
        matches!(self, Self::NotRunning | Self::Client(ClientError::Keystore(KeystoreError::NotInitialized)))
    }

    /// Returns the kind of an error of this process's client.
    pub(crate) fn get_kind(&self) -> ErrorKind {
        match self {
            Self::Client(error) => error.get_kind(),
            Self::InvalidBase64(..) | Self::Photo(_) | Self::ShortIdleTime(_) => ErrorKind::InvalidInput,
            Self::NoPassphrase => ErrorKind::Conflict,
            _ => ErrorKind::Other,
        }
    }
}

impl From<KeystoreError> for DaemonError {
    fn from(error: KeystoreError) -> Self {
        Self::Client(error.into())
    }
}

impl From<io::Error> for DaemonError {
    fn from(error: io::Error) -> Self {
        Self::Client(error.into())
    }
}

pub(crate) type Result<T, E = DaemonError> = std::result::Result<T, E>;
