//! What the members of an entry committee agree on. Nothing here does I/O.

use std::collections::BTreeMap;

use qpost_protocol::parameters::CommitteeSizes;
use qpost_protocol::submission::{Grade, SaveRule};
use qpost_protocol::wire::{PublicStatus, Refusal};
use qpost_protocol::{Round, ServerId};

use crate::advice::{describe_missing_acknowledgements, describe_refusal};
use crate::status::Problem;

/// The largest clock error that a client corrects: an hour. A dishonest entry committee sets the offset, and could
/// otherwise move the clock past retention, which expires the outbox.
const MAX_CLOCK_OFFSET_MILLIS: i64 = 3600 * 1000;
/// The part of an apparent clock error that latency can explain.
const MAX_ANSWER_DELAY_MILLIS: i64 = 10_000;
/// The furthest that a bare majority moves the clock forward.
const MAX_MAJORITY_STEP_MILLIS: i64 = 1000;

/// Returns the clock offset nearest to `current_offset` with which `server_millis` lies between the
/// local times at which the request was sent and the response received.
pub fn estimate_offset(current_offset: i64, server_millis: u64, sent_millis: u64, received_millis: u64) -> i64 {
    let subtract = |local_millis| server_millis.checked_signed_diff(local_millis).unwrap_or(i64::MAX);
    let offset = current_offset.min(subtract(sent_millis)).max(subtract(received_millis));
    offset.clamp(-MAX_CLOCK_OFFSET_MILLIS, MAX_CLOCK_OFFSET_MILLIS)
}

/// Returns the error of the local clock, if it is too large to be corrected.
pub fn find_clock_error(server_millis: u64, local_millis: u64) -> Option<i64> {
    let offset = server_millis.checked_signed_diff(local_millis)?;
    (offset.saturating_abs() > MAX_CLOCK_OFFSET_MILLIS + MAX_ANSWER_DELAY_MILLIS).then_some(offset)
}

/// Returns how many of `server_count` servers must agree to move the clock by `step_millis`.
///
/// The rounds that a fast clock uses are lost to the client. A step forward therefore needs as many servers as a saved
/// submission, and fewer could save none at their time anyway.
pub fn get_clock_quorum(step_millis: i64, server_count: usize) -> usize {
    match step_millis > MAX_MAJORITY_STEP_MILLIS {
        true => CommitteeSizes::from_holder_count(server_count).save_count,
        false => server_count / 2 + 1,
    }
}

/// Moves `current_offset` only as far as the `offsets` of a [quorum](get_clock_quorum) of `server_count` servers all lie
/// on that side. A minority thus cannot move it by delaying the other answers. Returns `None` without a majority of answers.
pub fn find_majority_offset(current_offset: i64, mut offsets: Vec<i64>, server_count: usize) -> Option<i64> {
    offsets.sort_unstable();
    let (lower_bound, upper_bound) = (offsets.iter().nth_back(server_count / 2)?, offsets.get(server_count / 2)?);
    let quorum = get_clock_quorum(lower_bound.saturating_sub(current_offset), server_count);
    let lower_bound = offsets.iter().nth_back(quorum.saturating_sub(1)).unwrap_or(&current_offset);
    Some(current_offset.max(*lower_bound).min(*upper_bound))
}

/// Returns the most frequent value, and the lowest among equals, if it occurs at least `min_count` times.
pub fn find_agreed_value<T: Ord>(values: impl Iterator<Item = T>, min_count: usize) -> Option<T> {
    let mut counts = BTreeMap::<T, usize>::new();
    values.for_each(|value| *counts.entry(value).or_default() += 1);
    counts
        .into_iter()
        .rev()
        .max_by_key(|&(_, count)| count)
        .filter(|&(_, count)| count >= min_count)
        .map(|(value, _)| value)
}

/// One member's acknowledgement.
pub struct Answer {
    pub result: Result<(), Refusal>,
    pub status: PublicStatus,
    pub clock_offset: i64,
}

/// The acknowledgements of one submission.
pub struct AcknowledgementSet {
    pub round: Round,
    pub sent_unix_millis: u64,
    sizes: CommitteeSizes,
    /// The members to which the submission was sent.
    answers: BTreeMap<ServerId, Option<Answer>>,
    /// For a submission, its rule and the highest grade that each member has acknowledged.
    grades: Option<(SaveRule, BTreeMap<ServerId, Grade>)>,
}

impl AcknowledgementSet {
    pub fn new(round: Round, sent_unix_millis: u64, sizes: CommitteeSizes, members: &[ServerId]) -> Self {
        let answers = members.iter().map(|&member| (member, None)).collect();
        Self { round, sent_unix_millis, sizes, answers, grades: None }
    }

    /// Makes saving depend on the grades too.
    pub fn with_save_rule(self, rule: SaveRule) -> Self {
        Self { grades: Some((rule, BTreeMap::new())), ..self }
    }

    /// Returns the answer that arrived at the local time `received_unix_millis`, while the clock had `current_offset`.
    pub fn build_answer(
        &self,
        result: Result<(), Refusal>,
        status: PublicStatus,
        current_offset: i64,
        received_unix_millis: u64,
    ) -> Answer {
        let clock_offset =
            estimate_offset(current_offset, status.unix_millis, self.sent_unix_millis, received_unix_millis);
        Answer { result, status, clock_offset }
    }

    /// Records the first answer of a member.
    pub fn record_answer(&mut self, member: ServerId, answer: Answer) {
        if let Some(entry @ None) = self.answers.get_mut(&member) {
            *entry = Some(answer);
        }
    }

    /// Records that `member` has fsynced a share of `grade`.
    pub fn record_grade(&mut self, member: ServerId, grade: Grade) {
        if let Some((_, grades)) = self.grades.as_mut().filter(|_| self.answers.contains_key(&member)) {
            grades.entry(member).and_modify(|own_grade| *own_grade = grade.max(*own_grade)).or_insert(grade);
        }
    }

    pub fn has_all_answers(&self) -> bool {
        self.answers.values().all(Option::is_some)
    }

    /// Returns whether enough members have acknowledged, but grades that are too low.
    pub fn needs_higher_grade(&self) -> bool {
        self.count_acknowledgements() >= self.sizes.save_count && !self.is_saved()
    }

    fn iter_answers(&self) -> impl Iterator<Item = &Answer> {
        self.answers.values().flatten()
    }

    /// Iterates over the members, and whether each has answered.
    pub fn iter_members(&self) -> impl Iterator<Item = (ServerId, bool)> {
        self.answers.iter().map(|(&member, answer)| (member, answer.is_some()))
    }

    pub fn count_acknowledgements(&self) -> usize {
        self.iter_answers().filter(|answer| answer.result.is_ok()).count()
    }

    /// Returns the acknowledgements of the highest grade, of which `save_count` save a submission.
    fn count_complete_shares(&self) -> usize {
        let Some((rule, grades)) = &self.grades else { return self.count_acknowledgements() };
        grades.values().filter(|&&grade| grade >= rule.get_max_grade()).count().min(self.count_acknowledgements())
    }

    pub fn is_saved(&self) -> bool {
        self.count_acknowledgements() >= self.sizes.save_count
            && self.grades.as_ref().is_none_or(|(rule, grades)| rule.is_saved(grades.values().copied()))
    }

    pub fn find_refusal(&self) -> Option<Refusal> {
        find_agreed_value(self.iter_answers().filter_map(|answer| answer.result.err()), self.sizes.reconstruct_count)
    }

    /// Returns whether the members that are unavailable or have another epoch suffice to prevent the saving.
    pub fn is_committee_unavailable(&self) -> bool {
        let is_refused = |answer: &&Answer| matches!(answer.result, Err(Refusal::Unavailable | Refusal::WrongEpoch));
        self.iter_answers().filter(is_refused).count() > self.sizes.member_count - self.sizes.save_count
    }

    /// Returns whether the members that have refused the submission suffice to prevent the saving.
    pub fn is_refused(&self) -> bool {
        self.count_answers() - self.count_acknowledgements() > self.sizes.member_count - self.sizes.save_count
    }

    /// Returns whether the client should move to its next committee.
    pub fn is_committee_failing(&self) -> bool {
        !self.is_saved()
            && !matches!(self.find_refusal(), Some(Refusal::Backlog | Refusal::StorageFull | Refusal::OverQuota))
    }

    pub fn count_answers(&self) -> usize {
        self.iter_answers().count()
    }

    pub fn find_clock_error(&self) -> Option<i64> {
        find_clock_error(self.find_status()?.unix_millis, self.sent_unix_millis)
    }

    /// Returns the reason that the submission is not saved.
    pub fn find_problem(&self) -> Option<Problem> {
        (!self.is_saved()).then(|| match self.find_refusal() {
            _ if let Some(offset) = self.find_clock_error() => crate::advice::describe_clock_error(offset).into(),
            Some(refusal) => Problem { refusal: Some(refusal), description: describe_refusal(refusal) },
            None => describe_missing_acknowledgements(self.count_complete_shares(), self.sizes.save_count).into(),
        })
    }

    /// Returns, for each counter, the highest value that `reconstruct_count` members have reached.
    /// Counters only grow, so members that answer on either side of a commit still agree.
    pub fn find_status(&self) -> Option<PublicStatus> {
        Some(PublicStatus {
            unix_millis: self.find_counter(|status| status.unix_millis)?,
            epoch: self.find_counter(|status| status.epoch)?,
            first_row: self.find_counter(|status| status.first_row)?,
            row_count: self.find_counter(|status| status.row_count)?,
            retention_rounds: self.find_counter(|status| status.retention_rounds)?,
            directory_length: self.find_counter(|status| status.directory_length)?,
            revoked_count: self.find_counter(|status| status.revoked_count)?,
        })
    }

    fn find_counter<T: Ord + Copy>(&self, get_counter: impl Fn(&PublicStatus) -> T) -> Option<T> {
        let mut values: Vec<T> = self.iter_answers().map(|answer| get_counter(&answer.status)).collect();
        values.sort_unstable();
        values.get(values.len().checked_sub(self.sizes.reconstruct_count)?).copied()
    }

    /// Returns whether the outstanding answers decide if the clock moves far forward from `current_offset`.
    pub fn is_clock_undecided(&self, current_offset: i64) -> bool {
        let is_ahead = |answer: &&Answer| answer.clock_offset.saturating_sub(current_offset) > MAX_MAJORITY_STEP_MILLIS;
        let ahead_count = self.iter_answers().filter(is_ahead).count();
        let outstanding_count = self.answers.len() - self.count_answers();
        (ahead_count + 1..=ahead_count + outstanding_count).contains(&self.sizes.save_count)
    }

    pub fn find_clock_offset(&self, current_offset: i64) -> Option<i64> {
        let offsets = self.iter_answers().map(|answer| answer.clock_offset).collect();
        find_majority_offset(current_offset, offsets, self.sizes.member_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the acknowledgement set of 15 members, of which each group gives the same result and value.
    fn create_acknowledgements(groups: &[(usize, Result<(), Refusal>, u64)]) -> AcknowledgementSet {
        let members: Vec<_> = (0..15).map(ServerId).collect();
        let mut acknowledgements = AcknowledgementSet::new(9, 0, CommitteeSizes::from_holder_count(15), &members);
        let answers = groups.iter().flat_map(|group| std::iter::repeat_n(group, group.0));
        for (member, &(_, result, value)) in members.into_iter().zip(answers) {
            let status = PublicStatus {
                unix_millis: 0,
                epoch: value,
                first_row: 0,
                row_count: value,
                retention_rounds: 0,
                directory_length: 0,
                revoked_count: 0,
            };
            // A repeated answer does not count twice.
            for _ in 0..2 {
                acknowledgements.record_answer(member, Answer { result, status, clock_offset: value as i64 });
            }
        }
        acknowledgements
    }

    #[test]
    fn six_false_answers_change_no_agreed_value() {
        let acknowledgements = create_acknowledgements(&[(6, Err(Refusal::Backlog), 999), (9, Ok(()), 5)]);
        assert_eq!(
            (acknowledgements.find_status().unwrap().row_count, acknowledgements.find_clock_offset(0)),
            (5, Some(5))
        );
        assert!(!acknowledgements.is_saved() && acknowledgements.is_committee_failing());
    }

    #[test]
    fn applies_the_thresholds_exactly() {
        assert!(create_acknowledgements(&[(11, Ok(()), 0)]).is_saved());
        assert!(!create_acknowledgements(&[(10, Ok(()), 0)]).is_saved());
        assert!(!create_acknowledgements(&[(7, Err(Refusal::StorageFull), 0)]).is_committee_failing());
        let acknowledgements = create_acknowledgements(&[(6, Ok(()), 0)]);
        assert!(acknowledgements.find_status().is_none() && acknowledgements.find_clock_offset(0).is_none());
    }

    #[test]
    fn eleven_acknowledgements_save_only_once_each_has_the_highest_grade() {
        let rule = SaveRule::new(CommitteeSizes::from_holder_count(500), 100);
        let mut acknowledgements = create_acknowledgements(&[(11, Ok(()), 0)]).with_save_rule(rule);
        // Server 15 is no member.
        (0..11).for_each(|index| acknowledgements.record_grade(ServerId(index), 2));
        (0..10).chain([15]).for_each(|index| acknowledgements.record_grade(ServerId(index), 7));
        assert!(!acknowledgements.is_saved() && acknowledgements.needs_higher_grade());
        [7, 2].into_iter().for_each(|grade| acknowledgements.record_grade(ServerId(10), grade));
        assert!(acknowledgements.is_saved() && !acknowledgements.needs_higher_grade());
    }

    #[test]
    fn only_a_majority_of_the_whole_committee_moves_the_clock() {
        for (false_count, false_offset) in (0..=8).flat_map(|count| [(count, 0), (count, 999)]) {
            for honest_count in 0..=15 - false_count {
                let groups = [(false_count, false_offset), (honest_count, 5)];
                let acknowledgements = create_acknowledgements(&groups.map(|(count, offset)| (count, Ok(()), offset)));
                let expected = if false_count == 8 { false_offset as i64 } else { 5 };
                assert_eq!(acknowledgements.find_clock_offset(5).unwrap_or(5), expected, "groups is {groups:?}");
            }
        }
    }

    #[test]
    fn only_as_many_members_as_save_a_submission_move_the_clock_far_forward() {
        for (ahead_count, other_count) in (8..=15).flat_map(|count| [(count, 0), (count, 15 - count)]) {
            let acknowledgements = create_acknowledgements(&[(ahead_count, Ok(()), 60_000), (other_count, Ok(()), 5)]);
            let expected = if ahead_count >= 11 { 60_000 } else { 5 };
            assert_eq!(acknowledgements.find_clock_offset(5), Some(expected), "ahead_count is {ahead_count}");
        }
    }

    #[test]
    fn early_answers_of_slow_members_do_not_end_a_step_forward() {
        let is_undecided = |slow_count, ahead_count| {
            create_acknowledgements(&[(slow_count, Ok(()), 0), (ahead_count, Ok(()), 60_000)]).is_clock_undecided(0)
        };
        let counts = [(1, 10), (4, 7), (4, 11), (5, 6), (11, 0)];
        assert_eq!(counts.map(|(slow, ahead)| is_undecided(slow, ahead)), [true, true, false, false, false]);
    }

    #[test]
    fn latency_does_not_move_a_correct_clock() {
        assert_eq!(estimate_offset(0, 1010, 1000, 9000), 0);
        assert_eq!(estimate_offset(0, 301_000, 1000, 1100), 299_900);
    }

    #[test]
    fn servers_cannot_move_the_clock_by_more_than_an_hour() {
        const DAY_MILLIS: u64 = 24 * 3600 * 1000;
        assert_eq!(estimate_offset(0, u64::MAX, 1000, 1100), 3_600_000);
        assert_eq!(estimate_offset(3_600_000, DAY_MILLIS, 1000, 1100), 3_600_000);
        assert_eq!(estimate_offset(0, 0, DAY_MILLIS, DAY_MILLIS), -3_600_000);
    }
}
