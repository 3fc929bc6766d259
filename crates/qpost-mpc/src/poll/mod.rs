//! Private retrieval from the dropbox: the servers' side of a fetch.
//!
//! | step | function | result |
//! |---|---|---|
//! | Decide which fetches are answered | [`PollPlan::new`] | public |
//! | Reshare and check the selectors | [`share_selectors`] | c lanes at the polled columns, degree t + c - 1 |
//! | Fix the one transcript of a set of pads | [`endorse_selectors`] | public |
//! | Sum `x[a] x[b] row[a, b]` over the window | [`scan_windows`] | degree 2t + 2c + k - 3 |
//!
//! The gateway sees the syndromes of the replies. They reveal nothing only if all honest replies lie on one polynomial,
//! so a server replies only with selector shares that it has verified, under the endorsed transcript.

mod admission;
mod combinations;
mod cost;
mod endorsement;
mod expansion;
mod layers;
mod merging;
mod page_scan;
mod plan;
mod rows;
mod scan;
mod selectors;
mod spreads;
#[cfg(test)]
mod tests;

pub use cost::{FetchShape, Work, predict_other_bytes};
pub use endorsement::{Endorsements, Readiness, endorse_selectors};
pub use plan::{PlannedFetch, PollLimits, PollPlan};
pub use rows::{ReadPart, RowSource};
pub use scan::{has_window_rows, scan_windows};
pub use selectors::{FetchInputs, SelectorShares, UnendorsedSelectors, share_selectors};
