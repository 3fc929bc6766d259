//! What a mailbox reply states about its client's submissions.
//!
//! It lists the latest committed ones however old they are, so a client that returns after any absence resends none of them.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tinyvec::ArrayVec;

use crate::Round;

/// The committed submissions of one client that a [`Confirmation`] lists. A client has at most as many unresolved ones.
pub const CONFIRMED_SUBMISSION_COUNT: usize = 32;
const MAX_RUN_LENGTH: Round = CONFIRMED_SUBMISSION_COUNT as Round;

/// What became of a submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Its sender waits for a commit.
    Pending,
    /// A committed round holds it.
    Delivered,
    /// Its sender resends the cell: it was invalid, its round was voided, or it is overdue.
    Lost,
}

/// The outcomes of one client's submissions. All rounds are relative to that of a commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Confirmation {
    /// The latest rounds, in which a submission that is not listed is pending.
    pending_round_count: u32,
    /// The runs of consecutive committed rounds, newest first. Each is `gap * MAX_RUN_LENGTH + length - 1`, where `gap`
    /// counts the rounds between it and the next newer run, or up to the commit.
    runs: ArrayVec<[u32; CONFIRMED_SUBMISSION_COUNT]>,
}

impl Confirmation {
    /// Returns the confirmation at the commit of `commit_round`. `committed_rounds` are nonempty, disjoint and ascending,
    /// and hold at most [`CONFIRMED_SUBMISSION_COUNT`] rounds. Any other submission before `first_pending_round` is lost.
    pub fn new(commit_round: Round, first_pending_round: Round, committed_rounds: &[Range<Round>]) -> Self {
        let mut end_round = commit_round.saturating_add(1);
        let pending_round_count = end_round.saturating_sub(first_pending_round).try_into().unwrap_or(u32::MAX);
        let encode_run = |run: &Range<Round>| {
            let gap = std::mem::replace(&mut end_round, run.start).checked_sub(run.end)?;
            u32::try_from(gap.checked_mul(MAX_RUN_LENGTH)? + (run.end - run.start - 1)).ok()
        };
        Self { pending_round_count, runs: committed_rounds.iter().rev().map_while(encode_run).collect() }
    }

    /// Returns the outcome of the submission of `round`, if this is the confirmation at the commit of `commit_round`.
    pub fn get_outcome(&self, commit_round: Round, round: Round) -> Outcome {
        let Some(age) = commit_round.checked_sub(round) else { return Outcome::Pending };
        let mut ages = 0..0;
        for run in self.runs.into_iter().map(Round::from) {
            let first_age = ages.end + run / MAX_RUN_LENGTH;
            ages = first_age..first_age + run % MAX_RUN_LENGTH + 1;
            if ages.contains(&age) {
                return Outcome::Delivered;
            }
        }
        if age < self.pending_round_count.into() { Outcome::Pending } else { Outcome::Lost }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    #[test]
    fn confirms_exactly_the_committed_rounds() {
        let committed_rounds = [3..5, 6..7, 70_000..70_028, 99_995..99_996];
        let confirmation: Confirmation =
            decode(&encode(&Confirmation::new(99_999, 99_991, &committed_rounds))).unwrap();
        for round in 0..100_010 {
            let expected = match committed_rounds.iter().any(|run| run.contains(&round)) {
                true => Outcome::Delivered,
                false if round < 99_991 => Outcome::Lost,
                false => Outcome::Pending,
            };
            assert_eq!(confirmation.get_outcome(99_999, round), expected, "round is {round}");
        }
    }

    #[test]
    fn online_client_takes_three_bytes_and_too_many_runs_do_not_decode() {
        assert_eq!(encode(&Confirmation::new(99_999, 99_991, std::slice::from_ref(&(99_968..100_000)))).len(), 3);
        let decode_runs = |count| decode::<Confirmation>(&encode(&(0u32, vec![u32::MAX; count])));
        assert_eq!(decode_runs(CONFIRMED_SUBMISSION_COUNT).unwrap().get_outcome(Round::MAX, 0), Outcome::Lost);
        assert!(decode_runs(CONFIRMED_SUBMISSION_COUNT + 1).is_err());
    }
}
