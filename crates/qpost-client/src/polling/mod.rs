//! The choice of each round's polls. Nothing here does I/O.
//!
//! A [`qpost_rounds::schedule::Schedule`] chooses all that servers see of a fetch, and none of its inputs depends on mail. The [`Backlog`] then
//! chooses the secret rows within that fetch, and cannot change it.

mod backlog;
mod gap;
#[cfg(test)]
pub mod tests;
mod v1;

pub use backlog::{Backlog, MailboxReading, Poll};
pub use qpost_rounds::schedule::{Extent, REPLY_ROUNDS, ReadingProfile};
#[cfg(test)]
pub use qpost_rounds::schedule::{PublicInputs, SWEEP_PERIOD_PASSES, Schedule};
pub use v1::{V1Mailbox, V1Poller, convert_position};
