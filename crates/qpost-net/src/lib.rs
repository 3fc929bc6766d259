#![doc = include_str!("../README.md")]

#[cfg(fast_simulation)]
mod cached_exchange;
mod connection;
mod discovery;
mod error;
mod frame;
mod handshake;
mod held_bytes;
mod mesh;
mod record;
mod recovery;
mod traffic;

pub use connection::{Connection, FrameReceiver, FrameSender, InboundConnection, connect};
pub use discovery::{connect_anonymously, discover_endpoint, discover_signer, sample_host_addresses};
pub use error::{NetError, PeerFault};
pub use frame::{FrameClass, MAX_FRAME_BYTES, Priority, Topic};
pub use handshake::{Credentials, MAX_HELLO_BYTES};
pub use held_bytes::HeldBytes;
pub use mesh::{Handler, Interceptor, Limits, MAX_LARGE_FRAMES, Mesh, Pacing, RELAY_TOPIC};
pub use traffic::{Traffic, TrafficTotals};
