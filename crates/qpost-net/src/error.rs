//! The errors of connections.

use std::io;
use std::time::Duration;

/// The reason that a connection failed. The connection is unusable afterwards.
#[derive(Debug, thiserror::Error)]
pub enum NetError {
    /// The socket failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The peer closed the connection.
    #[error("the peer closed the connection")]
    Closed,
    /// The peer made no progress.
    #[error("{operation} timed out after {timeout:?}")]
    Timeout {
        /// What was in progress.
        operation: &'static str,
        /// The limit.
        timeout: Duration,
    },
    /// The peer runs an incompatible release.
    #[error("the peer uses protocol version {remote}, but this release uses version {local}")]
    VersionMismatch {
        /// The version of this release.
        local: u16,
        /// The peer's version.
        remote: u16,
    },
    /// The server closed the connection instead of answering the handshake.
    #[error("the server at {address} refused the handshake: it has another key or network, or is overloaded")]
    HandshakeRefused {
        /// The server's address.
        address: String,
    },
    /// The peer, or someone on the path, sent invalid data.
    #[error("the peer sent {0}")]
    PeerMisbehaved(&'static str),
    /// The peer announced a frame above the receiver's limit.
    #[error("the peer announced a frame of {length} bytes, above the limit of {max_bytes}")]
    FrameTooLarge {
        /// The announced length.
        length: usize,
        /// The limit.
        max_bytes: usize,
    },
    /// The peer reads more slowly than frames are queued for it.
    #[error("the send queue exceeded its limit")]
    QueueOverflow,
    /// Newer large frames of other peers have displaced the peer's.
    #[error("the peer did not complete a large frame in time")]
    LargeFrameEvicted,
    /// Relays have dropped a record that its sender no longer retains.
    #[error("the peer has missed a record that is no longer retained")]
    RecordLost,
    /// The caller broke a precondition.
    #[error("API misuse: {0}")]
    Misuse(&'static str),
    /// The local Noise state failed.
    #[error("local encryption failure: {0}")]
    Encryption(#[from] snow::Error),
}
