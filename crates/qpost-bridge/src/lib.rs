#![doc = include_str!("../README.md")]

mod client;
#[cfg(not(target_family = "wasm"))]
pub mod server;
mod tunnel;

pub use client::{BridgeSockets, LinkOpener};

/// The WebSocket subprotocol, which names the version of the link's format.
pub const SUBPROTOCOL: &str = "qpost-bridge.1";
/// The longest WebSocket message that a bridge accepts.
pub const MAX_MESSAGE_BYTES: usize = 64 << 10;
