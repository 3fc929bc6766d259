#![doc = include_str!("../README.md")]

mod error;
mod repair;
mod store;

pub use error::DropboxError;
pub use repair::{RepairConfig, RepairHandle, RepairInbox, RepairView, create_repair_channel, run_repair};
pub use store::{CodeStore, Dropbox};
