//! The errors of this crate. Each displays as one line that includes its cause.

use std::io;
use std::path::Path;

/// The reason that an administrative operation failed.
#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    /// The operating system refused an operation.
    #[error("cannot {operation}: {cause}")]
    Io {
        /// The operation and its object.
        operation: String,
        /// The operating system's error.
        cause: io::Error,
    },
    /// An argument, token or file that the user supplied is invalid.
    #[error("{0}")]
    InvalidInput(String),
    /// The state of the directory or the network does not allow the operation.
    #[error("{0}")]
    InvalidState(String),
    /// A process or a remote server failed, or did not respond in time.
    #[error("{0}")]
    Unavailable(String),
    /// An operator would run more than 20% of the servers.
    #[error("operator {operator:?} would run {operator_count} of {server_count} servers, which is more than 20%")]
    OperatorLimit {
        /// The operator's name.
        operator: String,
        /// The operator's servers and unconfirmed invitations.
        operator_count: usize,
        /// The confirmed servers of all other operators, plus `operator_count`.
        server_count: usize,
    },
    /// A server could not be initialized, or stopped with an error.
    #[error(transparent)]
    Server(#[from] qpost_server::ServerError),
    /// A client's directory could not be initialized or read.
    #[error(transparent)]
    Client(#[from] qpost_client::ClientError),
    /// A passphrase could not be read or used.
    #[error(transparent)]
    Keystore(#[from] qpost_client::KeystoreError),
}

/// Adds the failed operation to an I/O error.
pub(crate) trait IoContext<T> {
    /// Describes the failure as "cannot `operation`".
    fn with_operation(self, operation: impl Into<String>) -> Result<T, AdminError>;

    /// Describes the failure as "cannot `verb` `path`".
    fn with_path(self, verb: &str, path: &Path) -> Result<T, AdminError>
    where
        Self: Sized,
    {
        self.with_operation(format!("{verb} {}", path.display()))
    }
}

impl<T> IoContext<T> for io::Result<T> {
    fn with_operation(self, operation: impl Into<String>) -> Result<T, AdminError> {
        self.map_err(|cause| AdminError::Io { operation: operation.into(), cause })
    }
}
