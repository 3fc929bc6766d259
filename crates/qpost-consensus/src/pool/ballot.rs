//! The votes of one kind in one round.

use std::collections::BTreeMap;

use qpost_protocol::certificate::{Certificate, VoteStatus};
use qpost_protocol::{Digest, ServerId, ServerSet};

use crate::validators::Tally;
use crate::wire::Vote;

/// At most one verified vote per validator.
#[derive(Default)]
pub struct Ballot {
    votes: BTreeMap<ServerId, Vote>,
    voters: ServerSet,
    provisional_voters: ServerSet,
    /// The votes per value, where `None` is nil.
    tallies: BTreeMap<Option<Digest>, Tally>,
}

impl Ballot {
    /// Adds `vote`, and replaces an earlier one of `signer`.
    pub fn insert_vote(&mut self, signer: ServerId, vote: Vote, status: VoteStatus) {
        self.remove_vote(signer);
        self.votes.insert(signer, vote);
        self.voters.insert(signer);
        if status == VoteStatus::Provisional {
            self.provisional_voters.insert(signer);
        }
        self.tallies.entry(vote.value_id).or_default().add_vote(status);
    }

    pub fn remove_vote(&mut self, signer: ServerId) {
        let Some(vote) = self.votes.remove(&signer) else { return };
        let status = self.get_status(signer);
        self.voters.remove(signer);
        self.provisional_voters.remove(signer);
        self.tallies.entry(vote.value_id).and_modify(|tally| tally.remove_vote(status));
        self.tallies.retain(|_, tally| tally.vote_count > 0);
    }

    /// Returns the status of the vote of `signer`, which must be a voter.
    pub fn get_status(&self, signer: ServerId) -> VoteStatus {
        if self.provisional_voters.contains(signer) { VoteStatus::Provisional } else { VoteStatus::Recorded }
    }

    pub fn get_vote(&self, signer: ServerId) -> Option<&Vote> {
        self.votes.get(&signer)
    }

    pub fn get_voters(&self) -> &ServerSet {
        &self.voters
    }

    pub fn get_tally(&self, value_id: Option<Digest>) -> Tally {
        self.tallies.get(&value_id).copied().unwrap_or_default()
    }

    /// Iterates over the values, nil aside, whose tally satisfies `is_enough`.
    pub fn iter_values(&self, is_enough: impl Fn(Tally) -> bool) -> impl Iterator<Item = Digest> {
        self.tallies.iter().filter_map(move |(value_id, &tally)| value_id.filter(|_| is_enough(tally)))
    }

    /// Returns the votes whose signers are not in `excluded`.
    pub fn collect_votes(&self, excluded: &ServerSet) -> Vec<(ServerId, Vote)> {
        if self.voters.is_subset(excluded) {
            return Vec::new();
        }
        self.voters.difference(excluded).iter().filter_map(|id| Some((id, *self.votes.get(&id)?))).collect()
    }

    /// Collects the votes for `value_id`. `height` and `round` are those of the ballot.
    pub fn create_certificate(&self, height: u64, round: u32, value_id: Digest) -> Certificate {
        let votes = self.votes.iter().filter(|(_, vote)| vote.value_id == Some(value_id));
        let signatures = votes.map(|(&signer, vote)| (signer, vote.signature)).collect();
        Certificate { height, consensus_round: round, value_id, signatures }
    }
}
