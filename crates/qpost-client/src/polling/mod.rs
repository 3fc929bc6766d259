//! The choice of each round's polls. Nothing here does I/O.
//!
//! A [`Schedule`] chooses all that servers see of a fetch, and none of its inputs depends on mail. The [`Backlog`] then
//! chooses the secret rows within that fetch, and cannot change it.

mod backlog;
mod gap;
mod released;
mod schedule;
#[cfg(test)]
pub mod tests;

pub use backlog::{Backlog, MailboxReading, Poll};
pub use released::{ReleasedMailbox, ReleasedPoller, convert_position};
pub use schedule::{
    Extent, MAX_PASSES, MIN_WINDOW_ROWS, ORDINARY_PASSES, PublicInputs, REPLY_ROUNDS, ReadingProfile,
    SWEEP_PERIOD_PASSES, Schedule,
};
