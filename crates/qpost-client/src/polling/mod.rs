//! The choice of each round's polls. Nothing here does I/O.
//!
//! A [`qpost_rounds::schedule::Schedule`] chooses all that servers see of a fetch, and none of its inputs depends on mail. The [`Backlog`] then
//! chooses the secret rows within that fetch, and cannot change it.

mod backlog;
mod cells;
mod choice;
mod gap;
mod group_choice;
mod group_scan;
mod index_search;
mod matching;
#[cfg(any(test, feature = "lab"))]
pub mod model;
mod page_readings;
mod pairs;
mod restarts;
mod senders;
mod snapshot;
mod tag_matches;
mod tag_samples;
#[cfg(test)]
pub mod tests;
mod v1;
mod v2;

pub use backlog::{Backlog, Extent};
pub use cells::{CellKey, RECENT_ROUNDS};
pub use choice::Poll;
pub use gap::{PolledPage, locate_cell};
pub use group_choice::GroupPageChoice;
pub use group_scan::{GroupScan, has_block_tail};
pub use index_search::get_page_rows;
pub use qpost_rounds::schedule::REPLY_ROUNDS;
pub use snapshot::MailboxReading;
pub use v1::{V1Mailbox, V1Poller, convert_position};
pub use v2::V2Backlog;
