//! The errors that end the engine.

use std::io;

use qpost_protocol::codec::DecodeError;

/// The reason that the engine cannot continue. No peer's message causes one.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A disk operation failed, so votes and decisions are no longer durable.
    #[error("local disk failed to {operation}: {source}")]
    Disk {
        /// The operation that failed.
        operation: &'static str,
        /// The operating system's error.
        source: io::Error,
    },
    /// An intact record has a format that this release does not read.
    #[error("local file {name} was written by an incompatible release: {source}")]
    IncompatibleFile {
        /// The file's name in the data directory.
        name: String,
        /// The decoder's error.
        source: DecodeError,
    },
    /// The application refused the intact snapshot on the local disk.
    #[error("the application refused the stored snapshot: {0}")]
    RefusedSnapshot(String),
    /// The application broke the contract of [`crate::Application`].
    #[error("application bug at height {height}: {reason}")]
    Application {
        /// The height that was being decided.
        height: u64,
        /// The broken requirement.
        reason: &'static str,
    },
    /// Malachite refused an input that the engine had verified.
    #[error("consensus engine bug at height {height}: {reason}")]
    Library {
        /// The height that was being decided.
        height: u64,
        /// Malachite's error.
        reason: String,
    },
}
