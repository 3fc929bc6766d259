//! The votes of one kind in one round.

use std::collections::BTreeMap;

use qpost_protocol::certificate::Certificate;
use qpost_protocol::{Digest, ServerId, ServerSet};

use crate::wire::Vote;

/// At most one verified vote per validator.
#[derive(Default)]
pub struct Ballot {
    votes: BTreeMap<ServerId, Vote>,
    voters: ServerSet,
    /// The number of votes per value, where `None` is nil.
    counts: BTreeMap<Option<Digest>, usize>,
}

impl Ballot {
    /// Adds `vote`, and replaces an earlier one of `signer`.
    pub fn insert_vote(&mut self, signer: ServerId, vote: Vote) {
        self.remove_vote(signer);
        self.votes.insert(signer, vote);
        self.voters.insert(signer);
        *self.counts.entry(vote.value_id).or_default() += 1;
    }

    pub fn remove_vote(&mut self, signer: ServerId) {
        let Some(vote) = self.votes.remove(&signer) else { return };
        self.voters.remove(signer);
        self.counts.entry(vote.value_id).and_modify(|count| *count -= 1);
        self.counts.retain(|_, count| *count > 0);
    }

    pub fn get_vote(&self, signer: ServerId) -> Option<&Vote> {
        self.votes.get(&signer)
    }

    pub fn get_voters(&self) -> &ServerSet {
        &self.voters
    }

    pub fn count_votes(&self, value_id: Option<Digest>) -> usize {
        self.counts.get(&value_id).copied().unwrap_or(0)
    }

    /// Iterates over the values, nil aside, whose number of votes satisfies `is_enough`.
    pub fn iter_values(&self, is_enough: impl Fn(usize) -> bool) -> impl Iterator<Item = Digest> {
        self.counts.iter().filter_map(move |(value_id, &count)| value_id.filter(|_| is_enough(count)))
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
