//! Private retrieval from the dropbox: the servers' side of a poll.
//!
//! | step | function | result |
//! |---|---|---|
//! | Batch polls on distinct columns of one codeword | [`PollPlan::new`] | public |
//! | Reshare the row digits | [`share_digits`] | `[batch, digit; column]`, degree t + k - 1 |
//! | Sum `high[a] * low[b] * cell[a, b]` over the window | [`scan_windows`] | `[batch, element; column]`, degree 2t + 3k - 3 |
//! | Reshare to one poll per row | [`reshare_replies`] | `[plane, column; element]`; batches with disjoint lanes share a plane, and lane sets are merged |
//!
//! A nonzero syndrome never aborts a session, so a client's malformed digits affect only their own lane, and
//! `2t + 3k - 2` servers suffice. Further servers correct wrong dealings.
//!
//! A dealer that is not corrected adds an error to a reply. The secret factors of the
//! digits, the filler rows and the form of the checksum make the effect independent of the polled row.

mod audit;
mod crowding;
mod digits;
mod index_line;
mod inputs;
mod plan;
mod planes;
mod replies;
mod scan;
#[cfg(test)]
mod tests;

pub use digits::{DigitShares, share_digits};
pub use inputs::DigitInputs;
pub use plan::{FetchHeader, PollPlan};
pub use replies::reshare_replies;
pub(crate) use replies::{select_component_count, select_format};
pub use scan::{ScanError, ScannedReplies, scan_windows};
