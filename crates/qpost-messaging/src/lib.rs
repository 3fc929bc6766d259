#![doc = include_str!("../README.md")]

pub mod conversation;
pub mod envelope;
mod events;
pub mod receipt_schedule;
mod state;

pub use envelope::create_dummy_body;
pub use events::{CellOutcome, MessageEvent, SubmittedPayload, UnreadCells};
pub use state::MessageState;

/// The generator that callers supply. This crate has no other source of randomness.
pub type Rng = rand_chacha::ChaCha20Rng;
