#![doc = include_str!("../README.md")]

mod encoding;
mod error;
mod released;
mod repair;
mod store;

pub use encoding::Encoding;
pub use error::DropboxError;
pub use released::ReleasedCode;
pub use repair::{
    MAX_REPAIR_PAYLOAD_BYTES, NetworkLoad, RepairConfig, RepairHandle, RepairInbox, RepairView, create_repair_channel,
    prefill_cache, run_repair,
};
pub use store::{CodeStore, Dropbox};
