//! The epochs and rounds whose submissions one attempt shuffles.
//!
//! A window follows from the ledger and the attempt's round alone, so no leader chooses it. It always has the latest rounds,
//! whose submissions cover the older ones. The rest is the next part of the backlog, and moves on with each commit whatever
//! that has delivered. Submissions that stay pending therefore displace no others. The backlog skips the epochs of which no present
//! server has anything to forward, and now and then repeats one of the oldest others, whose committee may have returned late.

use std::ops::RangeInclusive;

use qpost_consensus::MAX_BLOCK_BYTES;
use qpost_protocol::Round;
use serde::{Deserialize, Serialize};

use crate::ledger::LedgerState;

/// The newest epochs, whose latest rounds are in every window. Up to three accept the submissions of one round.
const RECENT_EPOCH_COUNT: usize = 4;
/// The epochs of the backlog in one window.
const BACKLOG_EPOCH_COUNT: usize = 4;
/// The most epochs of a window, each of which is an input group of the shuffle.
pub const MAX_WINDOW_EPOCHS: usize = RECENT_EPOCH_COUNT + BACKLOG_EPOCH_COUNT;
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

/// Returns a bound on the encodings of one `SubmissionSet` for each epoch of a window.
pub fn get_max_window_bytes(client_capacity: usize) -> usize {
    let (recent_count, backlog_count) = count_window_rounds(client_capacity);
    (RECENT_EPOCH_COUNT * recent_count as usize + backlog_count as usize) * get_round_bytes(client_capacity)
}

/// Returns which of the epochs before the cursor the window of `round` repeats: the oldest in every fourth round, the next in
/// every eighth, and so on. Epochs that stay pending thus take at most an eighth of the backlog's slots.
fn get_repeated_index(round: Round) -> Option<usize> {
    (round % 2 == 1).then(|| (round / 2).trailing_zeros() as usize)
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
        let mut free_epoch_count = BACKLOG_EPOCH_COUNT;
        // A cursor beyond the backlog, whose epochs have closed meanwhile, starts again at the oldest.
        if let Some(index) = backlog.iter().position(|(epoch, rounds)| (*epoch, rounds.end) > cursor) {
            if let Some((epoch, rounds)) = get_repeated_index(round).and_then(|repeated| backlog[..index].get(repeated))
            {
                let count = (free_count / 2).min(rounds.end - rounds.start);
                ranges.extend((count > 0).then(|| (*epoch, rounds.start..=rounds.start + count - 1)));
                (free_count, free_epoch_count) = (free_count - count, free_epoch_count - 1);
            }
            backlog.drain(..index);
            let (epoch, rounds) = &mut backlog[0];
            rounds.start = cursor.max((*epoch, rounds.start)).1;
        }
        for (index, (epoch, rounds)) in backlog.into_iter().enumerate() {
            let count = if index < free_epoch_count { free_count.min(rounds.end - rounds.start) } else { 0 };
            ranges.extend((count > 0).then(|| (epoch, rounds.start..=rounds.start + count - 1)));
            free_count -= count;
            if rounds.start + count < rounds.end {
                return (Self(ranges), (epoch, rounds.start + count));
            }
        }
        (Self(ranges), Default::default())
    }

    pub fn contains_epoch(&self, epoch: u64) -> bool {
        self.0.iter().any(|(number, _)| *number == epoch)
    }

    pub fn contains_round(&self, epoch: u64, round: Round) -> bool {
        self.0.iter().any(|(number, rounds)| *number == epoch && rounds.contains(&round))
    }
}

impl LedgerState {
    /// Returns the window of an attempt of `round`, and the backlog's cursor after its commit.
    pub fn plan_submission_window(&self, round: Round) -> (SubmissionWindow, (u64, Round)) {
        let open_rounds = self.iter_open_rounds().filter(|(epoch, _)| !self.submissions.idle_epochs.contains(epoch));
        let (open_rounds, cursor) = (Vec::from_iter(open_rounds), self.submissions.backlog_cursor);
        SubmissionWindow::new(&open_rounds, cursor, round, self.get_parameters().client_capacity)
    }

    pub fn get_submission_window(&self, round: Round) -> SubmissionWindow {
        self.plan_submission_window(round).0
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use qpost_protocol::codec::encode;
    use qpost_protocol::{ClientId, SubmissionId, SubmissionSet};

    use super::*;

    const WEEK_ROUNDS: Round = 7 * 24 * 60;

    /// Returns the open epochs after a stall of a week.
    fn list_open_rounds(epoch_rounds: u64) -> Vec<(u64, RangeInclusive<Round>)> {
        let get_rounds = |epoch: u64| (epoch * epoch_rounds).saturating_sub(2)..=(epoch + 1) * epoch_rounds + 60;
        (0..=WEEK_ROUNDS / epoch_rounds).map(|epoch| (epoch, get_rounds(epoch))).collect()
    }

    fn list_pairs(ranges: &[(u64, RangeInclusive<Round>)]) -> Vec<(u64, Round)> {
        ranges.iter().flat_map(|(epoch, rounds)| rounds.clone().map(|round| (*epoch, round))).collect()
    }

    #[test]
    fn backlog_of_a_week_drains_oldest_first_in_windows_that_fit_a_block() {
        for (epoch_rounds, client_capacity) in [(10, 30), (60, 6250), (60, 62_500), (100_000, 6250), (60, 500_000)] {
            let (open_rounds, mut cursor, mut drained) = (list_open_rounds(epoch_rounds), (0, 0), Vec::new());
            let is_old = |&(_, round): &(u64, Round)| round + MAX_RECENT_ROUNDS <= WEEK_ROUNDS;
            while drained.is_empty() || cursor != (0, 0) {
                let window;
                (window, cursor) = SubmissionWindow::new(&open_rounds, cursor, WEEK_ROUNDS, client_capacity);
                assert!(window.contains_round(WEEK_ROUNDS / epoch_rounds, WEEK_ROUNDS));
                assert!(BTreeSet::from_iter(window.0.iter().map(|(epoch, _)| epoch)).len() <= MAX_WINDOW_EPOCHS);
                let (pairs, client) = (list_pairs(&window.0), ClientId(client_capacity as u32 - 1));
                let set = SubmissionSet::from_iter(pairs.iter().map(|&(_, round)| SubmissionId { round, client }));
                assert!(encode(&set).len() <= MAX_SET_BYTES, "client_capacity {client_capacity}");
                assert!(pairs.len() * get_round_bytes(client_capacity) <= get_max_window_bytes(client_capacity));
                drained.extend(pairs.into_iter().filter(is_old));
            }
            assert!(drained.into_iter().eq(list_pairs(&open_rounds).into_iter().filter(is_old)));
        }
    }

    #[test]
    fn submission_that_misses_the_first_commit_after_a_long_stall_is_in_one_of_the_next_five_windows() {
        let (open_rounds, mut cursor) = (list_open_rounds(60), (0, 0));
        let windows = (WEEK_ROUNDS..WEEK_ROUNDS + 6).map(|round| {
            let window;
            (window, cursor) = SubmissionWindow::new(&open_rounds, cursor, round, 6250);
            window
        });
        assert!(windows.filter(|window| window.contains_round(0, 30)).count() > 1, "round 30 waits for a whole cycle");
    }

    #[test]
    fn repeated_epochs_fit_a_block_and_leave_most_of_each_window_to_the_cursor() {
        // Without repetitions, a cycle takes 49 commits. With a step of 2, every window has one.
        for (round_step, max_commit_count) in [(1, 57), (2, 68)] {
            let (open_rounds, mut cursor, mut drained) = (list_open_rounds(60), (0, 0), BTreeSet::new());
            for round in (WEEK_ROUNDS + 1..).step_by(round_step).take(max_commit_count) {
                let window;
                (window, cursor) = SubmissionWindow::new(&open_rounds, cursor, round, 6250);
                let pairs = list_pairs(&window.0);
                let ids = pairs.iter().map(|&(_, round)| SubmissionId { round, client: ClientId(6249) });
                assert!(encode(&SubmissionSet::from_iter(ids)).len() <= MAX_SET_BYTES, "round {round}");
                assert!(BTreeSet::from_iter(pairs.iter().map(|(epoch, _)| epoch)).len() <= MAX_WINDOW_EPOCHS);
                drained.extend(pairs);
            }
            let is_missing = |pair: &(u64, Round)| pair.1 <= WEEK_ROUNDS && !drained.contains(pair);
            assert_eq!(list_pairs(&open_rounds).into_iter().find(is_missing), None, "round_step {round_step}");
        }
    }

    #[test]
    fn window_of_a_healthy_network_has_every_open_round() {
        for cursor in [(0, 0), (9, 0)] {
            let (window, next_cursor) =
                SubmissionWindow::new(&[(3, 178..=300), (4, 238..=Round::MAX)], cursor, 270, 6250);
            let expected = BTreeSet::from_iter(list_pairs(&[(3, 178..=270), (4, 238..=270)]));
            assert_eq!((BTreeSet::from_iter(list_pairs(&window.0)), next_cursor), (expected, (0, 0)));
        }
    }
}
