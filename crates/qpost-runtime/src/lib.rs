#![doc = include_str!("../README.md")]

#[cfg(not(target_family = "wasm"))]
mod database;
#[cfg(not(target_family = "wasm"))]
mod disk;
#[cfg(not(target_family = "wasm"))]
mod environment;
#[cfg(not(target_family = "wasm"))]
pub mod platform;
#[cfg(not(target_family = "wasm"))]
mod sockets;
#[cfg(not(target_family = "wasm"))]
mod upload_history;

#[cfg(not(target_family = "wasm"))]
pub use database::open_database;
#[cfg(not(target_family = "wasm"))]
pub use disk::DirectoryDisk;
#[cfg(not(target_family = "wasm"))]
use environment::add_context;
#[cfg(not(target_family = "wasm"))]
pub use environment::{create_system_environment, open_directory_environment};
pub use qpost_environment::*;
#[cfg(not(target_family = "wasm"))]
pub use sockets::TcpSockets;
#[cfg(not(target_family = "wasm"))]
pub use upload_history::UploadHistory;
