//! The errors of connections.

use std::io;
use std::time::Duration;

use qpost_protocol::codec::DecodeError;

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
    /// The endpoint has no key, so it was not dialed.
    #[error("no current server was found at the rendezvous name {0}")]
    UndiscoveredName(String),
    /// The peer, or someone on the path, sent invalid data.
    #[error(transparent)]
    PeerMisbehaved(#[from] PeerFault),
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

impl NetError {
    /// Returns whether [`discover_endpoint`](crate::discover_endpoint) may find a server at the same address.
    pub fn needs_discovery(&self) -> bool {
        matches!(self, Self::HandshakeRefused { .. } | Self::UndiscoveredName(_))
    }
}

/// The invalid data of [`NetError::PeerMisbehaved`].
#[derive(Debug, thiserror::Error)]
pub enum PeerFault {
    /// The record with this nonce fails authentication.
    #[error("the peer sent record {0}, which fails authentication")]
    UnauthenticRecord(u64),
    /// A record has this priority, which does not exist.
    #[error("the peer sent a record with the unknown priority {0}")]
    UnknownPriority(usize),
    /// A frame's header does not decode.
    #[error("the peer sent a malformed frame header: {0}")]
    MalformedFrameHeader(postcard::Error),
    /// A handshake message lacks qpost's prefix.
    #[error("the peer sent data of another protocol")]
    OtherProtocol,
    /// A handshake message fails authentication.
    #[error("the peer sent a handshake message for another key or network")]
    UnauthenticHandshake,
    /// The hello does not decode.
    #[error("the peer sent a malformed hello: {0}")]
    MalformedHello(DecodeError),
    /// The handshake has no static key.
    #[error("the peer sent no static key")]
    MissingStaticKey,
    /// Tunnels are only for the mesh.
    #[error("the peer sent a hello other than a peer's through a tunnel")]
    TunneledInboundHello,
    /// The initiator of a mesh connection is no peer.
    #[error("the peer sent a mesh hello, but its key is not in the peer list")]
    UnknownPeer,
    /// The confirmation of a dial does not decode.
    #[error("the peer sent a malformed confirmation: {0}")]
    MalformedConfirmation(DecodeError),
    /// A record's length, and the limit that it exceeds.
    #[error("the peer sent a record of {0} bytes, above the limit of {1}, or data of another protocol")]
    OversizedRecord(usize, usize),
    /// A pull does not decode.
    #[error("the peer sent a malformed pull: {0}")]
    MalformedPull(DecodeError),
}
