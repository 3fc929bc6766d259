//! Errors that stop a server, or a command on its directory.

use std::io;

use qpost_protocol::codec::DecodeError;
use qpost_protocol::wire::Refusal;

/// The reason that a server cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    /// A socket or file operation failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A file of the server's directory is damaged, or has another format version.
    #[error("cannot read {name}: {cause}")]
    UnreadableFile {
        /// The file, relative to the directory.
        name: String,
        /// What is wrong with it.
        cause: DecodeError,
    },
    /// The directory has no identity.
    #[error("the directory has no {}: run `qpost server init` first", crate::IDENTITY_FILE)]
    NotInitialized,
    /// The directory has an identity, which would be lost.
    #[error("the directory already has an {}", crate::IDENTITY_FILE)]
    AlreadyInitialized,
    /// New keys would adopt, and then erase, the data of another server.
    #[error(
        "the directory holds a server's data but not its identity.key: put that file back, or use an empty directory"
    )]
    IdentityMissing,
    /// The server was admitted with another grant.
    #[error("the server was not initialized from this operator grant")]
    ForeignSlot,
    /// The address is not `host:port`.
    #[error("address {0:?} is not host:port of at most 128 bytes")]
    InvalidAddress(String),
    /// The genesis belongs to another network.
    #[error("the genesis is not signed by the organizer who issued this server's invitation")]
    ForeignGenesis,
    /// The server knows neither the first state of the ledger nor a server that has it.
    #[error(
        "the server has neither a genesis nor a bootstrap server: install the organizer's genesis file, or if the \
         network already runs, set bootstrap in server.toml"
    )]
    NoGenesis,
    /// Every bootstrap server that answered refused the admission.
    #[error("the network refuses this server: {0}")]
    Refused(Refusal),
    /// The server has stored the address that the ledger has for it. It starts again with that address.
    #[error("identity.key is from before a change of address; the server now uses {0}")]
    AddressChanged(String),
    /// The ledger has a later address of the server, which does not reach this process.
    #[error(
        "this server has moved to {0}, which does not reach this process: run it there, or stop it there and \
         give it this address with `qpost server set-address`"
    )]
    Moved(String),
    /// The task that accepts connections has ended.
    #[error("the listener has stopped")]
    ListenerStopped,
    /// The wall clock was set back, so the running tasks hold rounds that have not begun. The server restarts them.
    #[error("the clock was set back by {0} rounds")]
    ClockSetBack(u64),
    /// An order has moved the start of round 0, from which the running tasks derive all times. The server restarts them.
    #[error("an order of the organizer has changed start_unix_millis")]
    StartTimeChanged,
    /// The server has stored the state of a higher lineage. It restarts its tasks with that state.
    #[error("the server joins lineage {0} of the restarted network")]
    LineageChanged(u64),
    /// The database of saved submissions failed.
    #[error("the submission database failed: {0}")]
    Database(#[from] redb::Error),
    /// The ledger's store failed.
    #[error(transparent)]
    Consensus(#[from] qpost_consensus::Error),
    /// The dropbox's store failed.
    #[error(transparent)]
    Dropbox(#[from] qpost_dropbox::DropboxError),
}

impl ServerError {
    /// Returns whether the disk is full, failing or damaged, so that a later start can succeed.
    pub(crate) fn is_disk_failure(&self) -> bool {
        match self {
            Self::Io(error)
            | Self::Consensus(qpost_consensus::Error::Disk { source: error, .. })
            | Self::Dropbox(qpost_dropbox::DropboxError::Disk(error)) => {
                // Another process holds the lock, or the directory belongs to another user.
                !matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::PermissionDenied)
            }
            Self::Database(_) => true,
            _ => false,
        }
    }
}
