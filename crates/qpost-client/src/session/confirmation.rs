//! The outcomes of submissions, as mailbox replies confirm them.
//!
//! A coalition can hold most of an entry committee, which could then drop a submission and report it as delivered. A
//! mailbox reply is authenticated by more than t servers.

use std::collections::BTreeSet;

use qpost_protocol::Round;
use qpost_protocol::parameters::{CONFIRMATION_ROUNDS, RESEND_COMMITS};
use qpost_protocol::reply::MailboxFormat;
use qpost_protocol::wire::Outcome;

/// What one mailbox's replies have shown since the client started.
#[derive(Default)]
pub struct Confirmations {
    /// The rounds of the latest commits.
    commit_rounds: BTreeSet<Round>,
    /// The latest submission that was not delivered.
    failed_round: Option<Round>,
    /// The last round before the latest change of committee.
    change_round: Option<Round>,
}

impl Confirmations {
    /// Returns the outcomes of the submissions of `rounds` according to a verified reply with `format`.
    pub fn read_reply(&mut self, format: MailboxFormat, rounds: impl Iterator<Item = Round>) -> Vec<(Round, Outcome)> {
        self.commit_rounds.insert(format.commit_round);
        if self.commit_rounds.len() > RESEND_COMMITS {
            self.commit_rounds.pop_first();
        }
        let find_outcome = |round| {
            let age = format.commit_round.checked_sub(round).filter(|&age| age < CONFIRMATION_ROUNDS)?;
            let is_overdue = self.commit_rounds.range(round..).count() == RESEND_COMMITS;
            let is_delivered = format.delivered >> age & 1 == 1;
            is_delivered.then_some(Outcome::Delivered).or(is_overdue.then_some(Outcome::Lost))
        };
        let outcomes = rounds.filter_map(|round| Some((round, find_outcome(round)?))).collect();
        self.record_failures(outcomes)
    }

    /// Returns the committee's `outcomes` of `current_round`, without the deliveries that a mailbox reply can confirm.
    /// An older delivery is `Unknown`, so that its cell is resent, but is no reason to change the committee.
    pub fn filter_outcomes(
        &mut self,
        current_round: Round,
        mut outcomes: Vec<(Round, Outcome)>,
    ) -> Vec<(Round, Outcome)> {
        let is_recent = |round| current_round.saturating_sub(round) <= CONFIRMATION_ROUNDS;
        outcomes.retain(|&(round, outcome)| outcome != Outcome::Delivered || !is_recent(round));
        let distrust_delivery =
            |(round, outcome)| (round, if outcome == Outcome::Delivered { Outcome::Unknown } else { outcome });
        self.record_failures(outcomes).into_iter().map(distrust_delivery).collect()
    }

    fn record_failures(&mut self, outcomes: Vec<(Round, Outcome)>) -> Vec<(Round, Outcome)> {
        let failures = outcomes.iter().filter(|(_, outcome)| matches!(outcome, Outcome::Lost | Outcome::Unknown));
        self.failed_round = self.failed_round.max(failures.map(|&(round, _)| round).max());
        outcomes
    }

    /// Returns whether the client should move to its next committee after `round`, because this one has saved a
    /// submission, real or dummy, that was not delivered.
    pub fn take_committee_change(&mut self, round: Round) -> bool {
        let is_due = self.failed_round > self.change_round;
        if is_due {
            self.change_round = self.failed_round.max(Some(round));
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn submission_that_only_its_committee_reports_as_delivered_is_resent_through_another() {
        let mut confirmations = Confirmations::default();
        for commit_round in 100..112 {
            let reported = vec![(60, Outcome::Delivered), (100, Outcome::Delivered)];
            assert_eq!(confirmations.filter_outcomes(commit_round + 1, reported), [(60, Outcome::Unknown)]);
            let delivered = 1 << (commit_round - 99);
            let format = MailboxFormat {
                version: 0,
                first_row: 0,
                first_retained_row: 0,
                commit_round,
                delivered,
                degree: 2,
                lanes: 1,
            };
            let outcomes = confirmations.read_reply(format, [60, 99, 100, 120].into_iter());
            let expected = [(99, Outcome::Delivered), (100, Outcome::Lost)];
            assert_eq!(outcomes, expected[..if commit_round < 109 { 1 } else { 2 }]);
            assert_eq!(confirmations.take_committee_change(commit_round + 1), commit_round == 109);
        }
    }
}
