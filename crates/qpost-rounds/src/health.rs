//! What the recent rounds of one mailbox show about its link, and about other running copies of the client.

use std::collections::BTreeMap;

use qpost_protocol::Round;
use qpost_protocol::reply::PollOutcome;
use qpost_protocol::schedule::ClientTimeline;

use crate::advice;
use crate::status::Problem;

/// The rounds for which a conflict counts.
const CONFLICT_ROUNDS: u64 = 10;
/// The total weight of conflicts at which another copy is presumed to run. A restore causes one conflict.
const COPY_WEIGHT: usize = 6;
/// The consecutive fetches without a reply that are reported.
const MAX_UNANSWERED_FETCHES: usize = 3;
/// The consecutive undecodable replies that are tolerated. By then the client has tried narrow fetches.
const MAX_UNDECODABLE_REPLIES: usize = 6;

/// Who states that it already has another request of this mailbox and round. The value is the statement's weight.
#[derive(Clone, Copy)]
pub enum ConflictSource {
    Gateway = 1,
    Committee = 3,
}

#[derive(Default)]
pub struct Health {
    /// The rounds from the latest upload to its first acknowledgement.
    pub upload_duration: f64,
    /// That of the upload before it.
    previous_upload_duration: f64,
    conflict_weights: BTreeMap<Round, usize>,
    unanswered_fetch_count: usize,
    undecodable_reply_count: usize,
}

impl Health {
    pub fn record_upload_duration(&mut self, duration: f64) {
        self.previous_upload_duration = std::mem::replace(&mut self.upload_duration, duration);
    }

    /// Returns the longer of the last two uploads, of which at least one had polls.
    pub fn get_max_upload_duration(&self) -> f64 {
        self.upload_duration.max(self.previous_upload_duration)
    }

    pub fn record_conflict(&mut self, round: Round, source: ConflictSource) {
        self.conflict_weights.retain(|other, _| other.abs_diff(round) <= CONFLICT_ROUNDS);
        let weight = self.conflict_weights.entry(round).or_default();
        *weight = (source as usize).max(*weight);
    }

    pub fn has_other_copy(&self, round: Round) -> bool {
        let recent = self.conflict_weights.iter().filter(|(other, _)| other.abs_diff(round) <= CONFLICT_ROUNDS);
        recent.map(|(_, weight)| weight).sum::<usize>() >= COPY_WEIGHT
    }

    pub fn record_fetch(&mut self) {
        self.unanswered_fetch_count += 1;
    }

    pub fn record_reply(&mut self) {
        self.unanswered_fetch_count = 0;
    }

    pub fn record_outcome(&mut self, outcome: PollOutcome) {
        match outcome {
            PollOutcome::Decoded { .. } => self.undecodable_reply_count = 0,
            PollOutcome::Undecodable => self.undecodable_reply_count += 1,
            PollOutcome::Deferred => {}
        }
    }

    /// Returns the most important of `submission_problem` and the problems that only several rounds show.
    pub fn choose_problem(&self, round: Round, submission_problem: Option<Problem>) -> Option<Problem> {
        if self.has_other_copy(round) {
            return Some(advice::OTHER_COPY.to_owned().into());
        }
        // A reply with all sums of the mailbox can delay the acknowledgements of a single round.
        let is_slow = self.upload_duration.min(self.previous_upload_duration) > ClientTimeline::MAX_UPLOAD_DURATION;
        // The latest fetch is not due yet.
        let is_unanswered = self.unanswered_fetch_count > MAX_UNANSWERED_FETCHES;
        let problem = is_slow.then_some(advice::SLOW_UPLINK).or(is_unanswered.then_some(advice::UNANSWERED_FETCHES));
        let is_undecodable = self.undecodable_reply_count > MAX_UNDECODABLE_REPLIES;
        let problem = problem.or(is_undecodable.then_some(advice::UNDECODABLE_REPLIES));
        submission_problem.or(problem.map(|description| description.to_owned().into()))
    }
}
