//! What a mailbox reply states about its client's submissions.
//!
//! It lists the latest committed ones however old they are, so a client that returns after any absence resends none of them.
//! Each has its *cell identifier*: a part of the public nonce of its sharing. It
//! tells a client its own cell from the one that a copy has submitted in the same round.

use std::ops::Range;

use qpost_field::Fp;
use serde::{Deserialize, Serialize};
use tinyvec::ArrayVec;

use crate::Round;
use crate::input::Nonce;

/// The committed submissions of one client that a [`Confirmation`] lists. A client has at most as many unresolved ones.
pub const CONFIRMED_SUBMISSION_COUNT: usize = 32;
const MAX_RUN_LENGTH: Round = CONFIRMED_SUBMISSION_COUNT as Round;

/// Returns the cell identifier of the submission whose sharing has `nonce`.
pub fn get_cell_id(nonce: &Nonce) -> Fp {
    nonce[0]
}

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
    /// The latest rounds, in which a submission that is not listed is pending, times 2. The lowest bit is
    /// [`Self::is_admitted_after_reset`].
    pending_rounds_and_flag: u32,
    /// The runs of consecutive committed rounds, newest first. Each is `gap * MAX_RUN_LENGTH + length - 1`, where `gap`
    /// counts the rounds between it and the next newer run, or up to the commit.
    runs: ArrayVec<[u32; CONFIRMED_SUBMISSION_COUNT]>,
    /// The cell identifier of each committed round, newest first.
    cell_ids: ArrayVec<[Fp; CONFIRMED_SUBMISSION_COUNT]>,
}

impl Confirmation {
    /// Returns the confirmation at the commit of `commit_round`. `committed_rounds` are nonempty, disjoint and ascending,
    /// and hold at most [`CONFIRMED_SUBMISSION_COUNT`] rounds. Any other submission before `first_pending_round` is lost.
    pub fn new(commit_round: Round, first_pending_round: Round, committed_rounds: &[Range<Round>]) -> Self {
        let mut end_round = commit_round.saturating_add(1);
        let pending_round_count = end_round.saturating_sub(first_pending_round).min((u32::MAX / 2).into()) as u32;
        let encode_run = |run: &Range<Round>| {
            let gap = std::mem::replace(&mut end_round, run.start).checked_sub(run.end)?;
            u32::try_from(gap.checked_mul(MAX_RUN_LENGTH)? + (run.end - run.start - 1)).ok()
        };
        let runs = committed_rounds.iter().rev().map_while(encode_run).collect();
        Self { pending_rounds_and_flag: 2 * pending_round_count, runs, cell_ids: ArrayVec::new() }
    }

    /// Sets [`Self::is_admitted_after_reset`].
    pub fn with_admission_after_reset(self, is_admitted_after_reset: bool) -> Self {
        Self { pending_rounds_and_flag: self.pending_rounds_and_flag & !1 | u32::from(is_admitted_after_reset), ..self }
    }

    /// Returns whether the client had no cells before the latest reset of the mailboxes, so that its mailbox holds all of them.
    pub fn is_admitted_after_reset(&self) -> bool {
        self.pending_rounds_and_flag & 1 == 1
    }

    /// Adds the result of `get_cell_id` for each committed round, if this is the confirmation at the commit of
    /// `commit_round`.
    pub fn with_cell_ids(self, commit_round: Round, get_cell_id: impl Fn(Round) -> Fp) -> Self {
        let rounds = self.iter_committed_rounds(commit_round).take(CONFIRMED_SUBMISSION_COUNT);
        Self { cell_ids: rounds.map(get_cell_id).collect(), ..self }
    }

    /// Iterates newest first.
    fn iter_committed_rounds(&self, commit_round: Round) -> impl Iterator<Item = Round> {
        let decode_run = |end_age: &mut Round, run: Round| {
            let first_age = *end_age + run / MAX_RUN_LENGTH;
            *end_age = first_age + run % MAX_RUN_LENGTH + 1;
            Some(first_age..*end_age)
        };
        let ages = self.runs.into_iter().map(Round::from).scan(0, decode_run).flatten();
        ages.map_while(move |age| commit_round.checked_sub(age))
    }

    /// Returns the oldest round that this confirmation at the commit of `commit_round`, or a later one, can list.
    pub fn find_first_listable_round(&self, commit_round: Round) -> Round {
        self.iter_committed_rounds(commit_round).nth(CONFIRMED_SUBMISSION_COUNT - 1).unwrap_or(0)
    }

    /// Returns the outcome of any submission of `round`, if this is the confirmation at the commit of `commit_round`.
    pub fn get_outcome(&self, commit_round: Round, round: Round) -> Outcome {
        self.get_cell_outcome(commit_round, round, None)
    }

    /// Like [`Self::get_outcome`], but the submission is lost if the committed cell does not have `cell_id`.
    pub fn get_cell_outcome(&self, commit_round: Round, round: Round, cell_id: Option<Fp>) -> Outcome {
        let Some(age) = commit_round.checked_sub(round) else { return Outcome::Pending };
        match self.iter_committed_rounds(commit_round).position(|committed_round| committed_round == round) {
            Some(index) if cell_id.is_none_or(|id| self.cell_ids.get(index) == Some(&id)) => Outcome::Delivered,
            None if age < (self.pending_rounds_and_flag / 2).into() => Outcome::Pending,
            _ => Outcome::Lost,
        }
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
    fn delivers_only_the_cell_with_the_committed_identifier() {
        let get_cell_id = |round| Fp::new(round as u32 + 1000);
        let unidentified = Confirmation::new(99, 90, &[3..5, 70..99]);
        let confirmation: Confirmation = decode(&encode(&unidentified.with_cell_ids(99, get_cell_id))).unwrap();
        for round in (3..5).chain(70..99) {
            let outcomes = [(confirmation, round), (confirmation, round + 1), (unidentified, round)]
                .map(|(confirmation, id_round)| confirmation.get_cell_outcome(99, round, Some(get_cell_id(id_round))));
            assert_eq!(outcomes, [Outcome::Delivered, Outcome::Lost, Outcome::Lost], "round is {round}");
        }
        assert_eq!(confirmation.get_cell_outcome(99, 99, Some(Fp::ONE)), Outcome::Pending);
    }

    #[test]
    fn online_client_takes_132_bytes_and_too_many_runs_do_not_decode() {
        let confirmation = Confirmation::new(99_999, 99_991, std::slice::from_ref(&(99_968..100_000)));
        assert_eq!(encode(&confirmation.with_cell_ids(99_999, |_| Fp::ONE)).len(), 132);
        let decode_runs = |count| decode::<Confirmation>(&encode(&(0u32, vec![u32::MAX; count], [Fp::ONE].as_slice())));
        assert_eq!(decode_runs(CONFIRMED_SUBMISSION_COUNT).unwrap().get_outcome(Round::MAX, 0), Outcome::Lost);
        assert!(decode_runs(CONFIRMED_SUBMISSION_COUNT + 1).is_err());
    }
}
