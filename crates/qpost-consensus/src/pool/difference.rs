//! Reconciliation of two servers' pools, which replaces the broadcast of certificates.

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::certificate::VoteKind;
use qpost_protocol::{Digest, ServerSet};

use super::{InvalidSignature, Pool};
use crate::Application;
use crate::wire::{Difference, RoundSummary, VOTE_KINDS};

/// The rounds of a request: the current, the previous, the decided, and that of a missing polka.
const MAX_SUMMARIES: usize = 4;

/// The ballots of a reply: two for each requested round, and for the responder's last two rounds.
const MAX_BALLOTS: usize = 2 * (MAX_SUMMARIES + 2);

const MAX_PROPOSALS: usize = 3;

impl Pool {
    /// Returns the round and value of a proposal that the pool lacks, although the value is decided,
    /// or has the votes of the current proposer or of more than a third.
    fn find_missing_proposal(&self) -> Option<(u32, Digest)> {
        self.find_decided_value().or_else(|| {
            let proposer = self.validators.select_proposer(self.round);
            let ballots = VOTE_KINDS.into_iter().filter_map(|kind| self.get_ballot(self.round, kind));
            let supported =
                ballots.flat_map(|ballot| ballot.iter_values(|tally| self.validators.exceeds_third(tally.vote_count)));
            let proposed = self.get_vote(proposer, self.round, VoteKind::Prevote).and_then(|vote| vote.value_id);
            let mut keys = supported.chain(proposed).map(|value_id| (self.round, value_id));
            keys.find(|key| !self.proposals.contains_key(key))
        })
    }

    /// Returns the round of the polka that a current proposal names and the pool lacks, and the value.
    fn find_missing_polka(&self) -> Option<(u32, Digest)> {
        let proposals = self.iter_proposals(self.round);
        let mut polkas = proposals.filter_map(|(value_id, proposal)| Some((proposal.polka_round?, value_id)));
        polkas.find(|&(round, _)| !self.has_quorum(round, VoteKind::Prevote))
    }

    /// Returns the round and value of the votes whose signers hold a proposal or polka that the pool lacks.
    pub fn find_gap(&self) -> Option<(u32, Digest)> {
        self.find_missing_proposal().or_else(|| self.find_missing_polka().map(|(_, value_id)| (self.round, value_id)))
    }

    /// Returns the validators that can fill the gap of [`Self::find_gap`].
    pub fn find_gap_sources(&self) -> ServerSet {
        let Some((round, value_id)) = self.find_gap() else { return ServerSet::default() };
        let ballots = VOTE_KINDS.into_iter().filter_map(|kind| self.get_ballot(round, kind));
        let votes = ballots.flat_map(|ballot| ballot.collect_votes(&ServerSet::default()));
        let voters = votes.filter(|(_, vote)| vote.value_id == Some(value_id)).map(|(signer, _)| signer);
        voters.chain([self.validators.select_proposer(round)]).collect()
    }

    /// Returns the validators that have precommitted a value in the current round, if the pool lacks its polka.
    pub fn find_hidden_locks(&self) -> ServerSet {
        let ballot = self.get_ballot(self.round, VoteKind::Precommit);
        let ballot = ballot.filter(|_| !self.has_quorum(self.round, VoteKind::Prevote));
        let votes = ballot.into_iter().flat_map(|ballot| ballot.collect_votes(&ServerSet::default()));
        votes.filter(|(_, vote)| vote.value_id.is_some()).map(|(signer, _)| signer).collect()
    }

    pub fn summarize_rounds(&self) -> Vec<RoundSummary> {
        let gap_rounds =
            [self.find_decided_value(), self.find_missing_polka()].into_iter().flatten().map(|(round, _)| round);
        let rounds: BTreeSet<u32> = gap_rounds.chain([self.round.saturating_sub(1), self.round]).collect();
        let summarize_round = |round| RoundSummary {
            round,
            voters: VOTE_KINDS.map(|kind| self.get_voters(round, kind)),
            has_quorum: VOTE_KINDS.map(|kind| self.has_quorum(round, kind)),
            proposed_ids: self.iter_proposals(round).map(|(value_id, _)| value_id).collect(),
        };
        rounds.into_iter().map(summarize_round).collect()
    }

    /// Returns what the author of `summaries` lacks of its rounds and of this pool's last two.
    pub fn compute_difference(&self, summaries: &[RoundSummary]) -> Difference {
        let empty = RoundSummary::default();
        let mut rounds = BTreeMap::from([(self.round.saturating_sub(1), &empty), (self.round, &empty)]);
        rounds.extend(summaries.iter().take(MAX_SUMMARIES).map(|summary| (summary.round, summary)));
        let mut difference = Difference::default();
        for (round, summary) in rounds.into_iter().rev() {
            for (index, kind) in VOTE_KINDS.into_iter().enumerate().filter(|&(index, _)| !summary.has_quorum[index]) {
                if let Some(certificate) = self.create_certificate(round, kind) {
                    difference.quorums.push((kind, certificate));
                } else if let Some(ballot) = self.get_ballot(round, kind) {
                    difference.votes.extend(ballot.collect_votes(&summary.voters[index]));
                }
            }
            let missing = self.iter_proposals(round).filter(|(value_id, _)| !summary.proposed_ids.contains(value_id));
            difference.proposals.extend(missing.map(|(_, proposal)| proposal.clone()));
        }
        difference.proposals.truncate(MAX_PROPOSALS);
        difference
    }

    /// Verifies and adds the messages of `difference` that belong to this height.
    pub fn merge_difference(
        &mut self,
        difference: &Difference,
        application: &mut impl Application,
    ) -> Result<(), InvalidSignature> {
        let height = self.validators.height;
        for (kind, certificate) in difference.quorums.iter().take(MAX_BALLOTS) {
            if certificate.height == height && !self.has_quorum(certificate.consensus_round, *kind) {
                self.add_quorum(*kind, certificate)?;
            }
        }
        let votes = difference.votes.iter().take(MAX_BALLOTS * self.validators.members.len());
        for &(signer, vote) in votes.filter(|(_, vote)| vote.height == height) {
            self.add_vote(signer, vote)?;
        }
        for proposal in difference.proposals.iter().take(MAX_PROPOSALS).filter(|proposal| proposal.height == height) {
            self.add_proposal(proposal, true, application)?;
        }
        Ok(())
    }
}
