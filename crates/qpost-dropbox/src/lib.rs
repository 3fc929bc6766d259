#![doc = include_str!("../README.md")]

mod encoding;
mod error;
mod repair;
mod store;
mod v1;

pub use encoding::Encoding;
pub use error::DropboxError;
pub use repair::{
    DecoderSlots, MAX_REPAIR_PAYLOAD_BYTES, NetworkLoad, RepairConfig, RepairHandle, RepairInbox, RepairView,
    create_repair_channel, predict_repair_rounds, prefill_cache, run_repair,
};
pub use store::{CodeStore, Dropbox};
pub use v1::V1Code;
