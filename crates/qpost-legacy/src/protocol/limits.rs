//! The limits of other crates that the rules read.

pub const MAX_BLOCK_BYTES: usize = 1 << 20;
pub const MAX_SNAPSHOT_BYTES: usize = 128 << 20;
/// The committed submissions of one client that a mailbox reply lists.
pub const CONFIRMED_SUBMISSION_COUNT: usize = 32;
