#![doc = include_str!("../README.md")]
// WebAssembly has only the routes and `EmbeddedClient`. The files of the routes also have the methods of `LocalClient`.
#![cfg_attr(target_family = "wasm", allow(dead_code, unused_imports))]

#[cfg(not(target_family = "wasm"))]
mod access;
mod api;
mod backups;
mod block_effects;
#[cfg(not(target_family = "wasm"))]
mod client_directory;
mod command;
mod conversations;
#[cfg(not(target_family = "wasm"))]
mod daemon;
mod embedded;
mod erasure;
mod error;
mod files;
mod groups;
mod guard;
#[cfg(not(target_family = "wasm"))]
mod guarded_disk;
mod http;
#[cfg(not(target_family = "wasm"))]
mod lease;
#[cfg(not(target_family = "wasm"))]
mod listener;
mod lock;
mod page;
mod page_session;
mod service;
#[cfg(not(target_family = "wasm"))]
mod setup;
#[cfg(not(target_family = "wasm"))]
mod start_requests;
#[cfg(test)]
mod tests;
#[cfg(not(target_family = "wasm"))]
mod upgrade;
#[cfg(not(target_family = "wasm"))]
mod wipe;
#[cfg(not(target_family = "wasm"))]
mod write_timeout;

use std::net::SocketAddr;

#[cfg(not(target_family = "wasm"))]
pub use access::LocalClient;
pub use block_effects::BlockEffect;
#[cfg(not(target_family = "wasm"))]
pub use client_directory::open_environment;
#[cfg(not(target_family = "wasm"))]
use client_directory::*;
#[cfg(not(target_family = "wasm"))]
pub use daemon::{DaemonOptions, parse_proxy_address, record_pending_proxy, run_daemon};
pub use embedded::{EmbeddedApi, EmbeddedClient, Exit};
pub use error::DaemonError;
pub use files::{PreparedFile, prepare_file};
pub use groups::GroupAction;
#[cfg(not(target_family = "wasm"))]
pub use lease::{KeyLease, LeasedIdentity, protect_memory};
#[cfg(not(target_family = "wasm"))]
pub use listener::serve_connections;
pub use lock::{LOCKED_STATUS, LockStatus};
pub use qpost_photo::MAX_INPUT_BYTES as MAX_PHOTO_BYTES;
use serde::{Deserialize, Serialize};
#[cfg(not(target_family = "wasm"))]
pub use setup::{InvitationParser, run_with_setup_page};
#[cfg(not(target_family = "wasm"))]
pub use wipe::{WipeReport, check_wipe_target, wipe_client};

/// Where the API listens, and its token. A daemon writes it to `api.json`.
#[derive(Clone, Serialize, Deserialize)]
struct ApiEndpoint {
    address: SocketAddr,
    token: String,
}
