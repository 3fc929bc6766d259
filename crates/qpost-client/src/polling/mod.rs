//! The choice of each round's polls. Nothing here does I/O.
//!
//! A [`qpost_rounds::schedule::Schedule`] chooses all that servers see of a fetch, and none of its inputs depends on mail. The [`Backlog`] then
//! chooses the secret rows within that fetch, and cannot change it.

mod backlog;
mod cells;
mod gap;
mod matching;
#[cfg(any(test, feature = "lab"))]
pub mod model;
#[cfg(test)]
pub mod tests;
mod v1;

pub use backlog::{Backlog, Extent, MailboxReading, Poll};
pub use qpost_rounds::schedule::REPLY_ROUNDS;
pub use v1::{V1Mailbox, V1Poller, convert_position};
