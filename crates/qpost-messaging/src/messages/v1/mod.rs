//! Readers of the payloads and conversations of releases 0.1.0 to 0.3.0. Nothing writes these formats.

mod conversation;
mod payload;

pub use conversation::{V1Additions, V1Conversation, V1OutboxEntry, V1Tables};
pub(super) use payload::convert_payload;
pub use payload::{V1Fragment, V1Receipt, V1SealedText, count_fragments};
