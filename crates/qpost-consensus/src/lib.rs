#![doc = include_str!("../README.md")]

mod application;
mod channel;
mod chunks;
mod config;
mod context;
mod download;
mod engine;
mod error;
mod fetcher;
mod log;
mod machine;
mod peers;
mod pool;
mod store;
#[cfg(test)]
mod tests;
mod validators;
mod voter;
mod wal;
mod wire;

pub use application::{Application, MAX_BLOCK_BYTES, Validators, Verdict};
pub use channel::{Handle, Inbox, Status, create_channel};
pub use config::{Config, Timeouts};
pub use engine::run_engine;
pub use error::Error;
pub use fetcher::DownloadPacer;
pub use peers::MAX_HEIGHT_LEAD;
pub use store::{Store, restore_application};
pub use wal::{INITIAL_FILE_NAMES, initialize_log};
