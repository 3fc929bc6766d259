#![doc = include_str!("../README.md")]

pub mod conversation;
pub mod envelope;
mod events;
pub mod groups;
pub mod messages;
pub mod receipt_schedule;
mod rules;
mod state;

pub use envelope::create_dummy_body;
pub use events::{Arrival, CellOutcome, MessageEvent, SubmittedPayload, UnreadCells, Watermark};
#[cfg(feature = "mutations")]
pub use rules::{REMOVED_RULE, Rule};
pub use state::MessageState;

/// The generator that callers supply. This crate has no other source of randomness.
pub type Rng = rand_chacha::ChaCha20Rng;
