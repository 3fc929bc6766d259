//! The epochs and rounds whose submissions one attempt shuffles.
//!
//! A window follows from the ledger and the attempt's round alone, so no leader chooses it. It always has the latest rounds,
//! whose submissions cover the older ones. The rest is the next part of the backlog, and moves on with each commit whatever
//! that has delivered. Submissions that stay pending therefore displace no others.

use std::ops::RangeInclusive;

use crate::protocol::Round;
use crate::protocol::limits::MAX_BLOCK_BYTES;
use serde::{Deserialize, Serialize};

use crate::ledger::LedgerState;

/// The newest epochs, whose latest rounds are in every window. Up to three accept the submissions of one round.
const RECENT_EPOCH_COUNT: usize = 4;
/// The epochs of the backlog in one window.
const BACKLOG_EPOCH_COUNT: usize = 4;
const MAX_RECENT_ROUNDS: u64 = 16;
const MAX_BACKLOG_ROUNDS: u64 = 2048;
/// The size of a set of a window's submissions. A commit has two such sets, and leaves a quarter of its block to the rest.
const MAX_SET_BYTES: usize = 3 * MAX_BLOCK_BYTES / 8;

/// Returns a bound on the encoding of one round of a `SubmissionSet`.
fn get_round_bytes(client_capacity: usize) -> usize {
    const ROUND_HEADER_BYTES: usize = 16;
    client_capacity.div_ceil(8) + ROUND_HEADER_BYTES
}

/// Returns the number of recent rounds in a window, and the most rounds of the backlog.
fn count_window_rounds(client_capacity: usize) -> (u64, u64) {
    let round_count = (MAX_SET_BYTES / get_round_bytes(client_capacity)) as u64;
    let recent_count = (round_count / 2).clamp(1, MAX_RECENT_ROUNDS);
    (recent_count, round_count.saturating_sub(recent_count).clamp(1, MAX_BACKLOG_ROUNDS))
}

/// Pairs of an epoch's number and some of its rounds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmissionWindow(Vec<(u64, RangeInclusive<Round>)>);

impl SubmissionWindow {
    /// Returns the window of an attempt of `round` whose backlog starts at `cursor`, an epoch and a round, and the cursor
    /// after its commit. `open_rounds` has the possible rounds of the submissions of each open epoch, oldest first.
    fn new(
        open_rounds: &[(u64, RangeInclusive<Round>)],
        cursor: (u64, Round),
        round: Round,
        client_capacity: usize,
    ) -> (Self, (u64, Round)) {
        let (recent_count, mut free_count) = count_window_rounds(client_capacity);
        let (mut ranges, mut backlog) = (Vec::new(), Vec::new());
        for (index, (epoch, rounds)) in open_rounds.iter().enumerate() {
            let (first_round, mut end_round) = (*rounds.start(), round.min(*rounds.end()).saturating_add(1));
            let first_recent_round = round.saturating_sub(recent_count - 1).max(first_round);
            if index + RECENT_EPOCH_COUNT >= open_rounds.len() && first_recent_round < end_round {
                ranges.push((*epoch, first_recent_round..=end_round - 1));
                end_round = first_recent_round;
            }
            backlog.extend((first_round < end_round).then_some((*epoch, first_round..end_round)));
        }
        // A cursor beyond the backlog, whose epochs have closed meanwhile, starts again at the oldest.
        if let Some(index) = backlog.iter().position(|(epoch, rounds)| (*epoch, rounds.end) > cursor) {
            backlog.drain(..index);
            let (epoch, rounds) = &mut backlog[0];
            rounds.start = cursor.max((*epoch, rounds.start)).1;
        }
        for (index, (epoch, rounds)) in backlog.into_iter().enumerate() {
            let count = if index < BACKLOG_EPOCH_COUNT { free_count.min(rounds.end - rounds.start) } else { 0 };
            ranges.extend((count > 0).then(|| (epoch, rounds.start..=rounds.start + count - 1)));
            free_count -= count;
            if rounds.start + count < rounds.end {
                return (Self(ranges), (epoch, rounds.start + count));
            }
        }
        (Self(ranges), Default::default())
    }
}

impl LedgerState {
    /// Returns the window of an attempt of `round`, and the backlog's cursor after its commit.
    pub(crate) fn plan_submission_window(&self, round: Round) -> (SubmissionWindow, (u64, Round)) {
        let (open_rounds, cursor) = (Vec::from_iter(self.iter_open_rounds()), self.activation.backlog_cursor);
        SubmissionWindow::new(&open_rounds, cursor, round, self.get_parameters().client_capacity)
    }
}
