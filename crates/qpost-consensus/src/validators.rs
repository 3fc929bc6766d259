//! The validators of one height: thresholds, proposer rotation and certificate verification.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use qpost_protocol::certificate::{Certificate, VoteKind, VoteStatus};
use qpost_protocol::codec::hash_value;
use qpost_protocol::keys::{NetworkId, VerifyingKey};
use qpost_protocol::{ServerId, ServerSet};

use crate::wire::{Proposal, Vote, iter_votes};
use crate::{Error, Validators};

/// The most rounds that go to the application's proposers before all members take turns.
const PREFERRED_ROUND_COUNT: usize = 4;

/// The votes of distinct validators for one value.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub vote_count: usize,
    /// Those with [`VoteStatus::Recorded`].
    pub recorded_count: usize,
}

impl Tally {
    pub fn add_vote(&mut self, status: VoteStatus) {
        self.vote_count += 1;
        self.recorded_count += usize::from(status == VoteStatus::Recorded);
    }

    pub fn remove_vote(&mut self, status: VoteStatus) {
        self.vote_count -= 1;
        self.recorded_count -= usize::from(status == VoteStatus::Recorded);
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct ValidatorSet {
    pub height: u64,
    /// Sorted by identifier.
    pub members: Vec<(ServerId, VerifyingKey)>,
    pub ids: ServerSet,
    network: NetworkId,
    proposers: Vec<ServerId>,
    shuffled_ids: OnceLock<Vec<ServerId>>,
}

impl ValidatorSet {
    pub fn new(network: NetworkId, height: u64, validators: Validators) -> Result<Self, Error> {
        let members: Vec<_> = BTreeMap::from_iter(validators.members).into_iter().collect();
        let ids: ServerSet = members.iter().map(|&(id, _)| id).collect();
        if ids.is_empty() {
            return Err(Error::Application { height, reason: "get_validators returned no members" });
        }
        let proposers = validators.proposers.into_iter().filter(|&id| ids.contains(id)).collect();
        Ok(Self { height, members, ids, network, proposers, shuffled_ids: OnceLock::new() })
    }

    /// Returns whether `count` validators are more than two thirds.
    pub fn exceeds_two_thirds(&self, count: usize) -> bool {
        3 * count > 2 * self.members.len()
    }

    /// Returns whether `tally` has the votes of more than two thirds, and recorded votes of more than half. Two quorums
    /// thus share a validator that has lost no vote, however many logs are lost.
    pub fn is_quorum(&self, tally: Tally) -> bool {
        self.exceeds_two_thirds(tally.vote_count) && 2 * tally.recorded_count > self.members.len()
    }

    /// Returns whether `count` validators are more than a third, and so include an honest one.
    pub fn exceeds_third(&self, count: usize) -> bool {
        3 * count > self.members.len()
    }

    pub fn find_index(&self, id: ServerId) -> Option<usize> {
        self.members.binary_search_by_key(&id, |&(id, _)| id).ok()
    }

    /// Returns the proposer of `round`. Successive proposers do not have adjacent identifiers, since
    /// servers that were admitted together tend to fail together.
    pub fn select_proposer(&self, round: u32) -> ServerId {
        let (round, preferred_count) = (round as usize, self.proposers.len().min(PREFERRED_ROUND_COUNT));
        if round < preferred_count {
            let count = self.proposers.len();
            let first_index = (self.height % count as u64) as usize;
            return self.proposers[(first_index + round * (count / preferred_count)) % count];
        }
        let shuffled_ids = self.shuffled_ids.get_or_init(|| {
            let mut ids: Vec<_> = self.ids.iter().collect();
            ids.sort_by_cached_key(|id| hash_value("proposer order", &(self.height, id)));
            ids
        });
        shuffled_ids[round % shuffled_ids.len()]
    }

    fn get_key(&self, id: ServerId) -> Option<&VerifyingKey> {
        self.find_index(id).map(|index| &self.members[index].1)
    }

    pub fn verify_vote(&self, signer: ServerId, vote: &Vote) -> Option<VoteStatus> {
        vote.verify_signature(self.network, self.get_key(signer).filter(|_| vote.height == self.height)?)
    }

    pub fn verify_proposal(&self, proposal: &Proposal) -> bool {
        let key = self.get_key(self.select_proposer(proposal.round));
        proposal.height == self.height && key.is_some_and(|key| proposal.is_signed_by(self.network, key))
    }

    /// Returns the status of each vote, if `certificate` consists of a quorum of valid votes of distinct validators.
    /// Votes for which `find_status` returns a status are not verified again.
    pub fn verify_quorum(
        &self,
        kind: VoteKind,
        certificate: &Certificate,
        find_status: impl Fn(ServerId, &Vote) -> Option<VoteStatus>,
    ) -> Option<Vec<VoteStatus>> {
        let (mut signers, mut tally, mut statuses) = (ServerSet::default(), Tally::default(), Vec::new());
        let has_enough_signers = self.exceeds_two_thirds(certificate.signatures.len())
            && certificate.signatures.iter().all(|&(signer, _)| signers.insert(signer));
        for (signer, vote) in has_enough_signers.then(|| iter_votes(kind, certificate))? {
            let status = find_status(signer, &vote).or_else(|| self.verify_vote(signer, &vote))?;
            tally.add_vote(status);
            statuses.push(status);
        }
        self.is_quorum(tally).then_some(statuses)
    }
}

impl Validators {
    /// Returns whether a quorum of these validators has precommitted the value of `certificate` at `height`.
    pub fn have_decided(self, network: NetworkId, height: u64, certificate: &Certificate) -> bool {
        let validators = ValidatorSet::new(network, height, self);
        validators
            .is_ok_and(|validators| validators.verify_quorum(VoteKind::Precommit, certificate, |_, _| None).is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::fixtures::{NETWORK, create_certificate, create_provisional_vote, create_validator_set};

    #[test]
    fn certificate_needs_a_quorum_of_distinct_valid_signers() {
        let validators = create_validator_set(1, 6);
        let verify = |certificate: &Certificate| {
            validators.verify_quorum(VoteKind::Precommit, certificate, |_, _| None).is_some()
        };
        let create = |height, signers: &[u16]| create_certificate(VoteKind::Precommit, height, [7; 32], signers);
        assert!(verify(&create(1, &[0, 1, 2, 3, 5])));
        assert!(!verify(&create(1, &[0, 1, 2, 3])), "exactly two thirds");
        assert!(!verify(&create(1, &[0, 1, 2, 3, 3])), "duplicate signer");
        assert!(!verify(&create(1, &[0, 1, 2, 3, 6])), "signer is not a validator");
        assert!(!verify(&create(2, &[0, 1, 2, 3, 5])), "other height");
        assert!(!verify(&Certificate { value_id: [8; 32], ..create(1, &[0, 1, 2, 3, 5]) }), "other value");
        assert!(!verify(&create_certificate(VoteKind::Prevote, 1, [7; 32], &[0, 1, 2, 3, 5])), "prevotes");
    }

    #[test]
    fn certificate_needs_the_recorded_votes_of_a_majority() {
        for (member_count, recorded_count, provisional_count, expected) in [
            (4, 2, 2, false),
            (5, 3, 1, true),
            (5, 3, 0, false),
            (10, 6, 1, true),
            (10, 5, 5, false),
            (500, 251, 83, true),
            (500, 251, 82, false),
            (500, 250, 250, false),
        ] {
            let mut certificate =
                create_certificate(VoteKind::Precommit, 1, [7; 32], &Vec::from_iter(0..recorded_count));
            let sign_vote =
                |id| (ServerId(id), create_provisional_vote(id, VoteKind::Precommit, Some([7; 32])).signature);
            certificate.signatures.extend((recorded_count..recorded_count + provisional_count).map(sign_vote));
            let validators =
                Validators { members: create_validator_set(1, member_count).members, proposers: Vec::new() };
            assert_eq!(
                validators.have_decided(NETWORK, 1, &certificate),
                expected,
                "{recorded_count} of {member_count}"
            );
        }
    }

    #[test]
    fn rotation_starts_with_the_proposers_and_reaches_every_member() {
        let mut validators = create_validator_set(5, 10);
        validators.proposers = vec![ServerId(2), ServerId(7)];
        assert_eq!([0, 1].map(|round| validators.select_proposer(round)), [ServerId(7), ServerId(2)]);
        assert_eq!((2..12).map(|round| validators.select_proposer(round)).collect::<ServerSet>(), validators.ids);
    }
}
