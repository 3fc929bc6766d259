//! The verified votes and proposals of the height that is being decided.

mod ballot;
mod difference;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use qpost_protocol::certificate::{Certificate, VoteKind, VoteStatus};
use qpost_protocol::{Digest, ServerId, ServerSet};

pub use self::ballot::Ballot;
use crate::validators::ValidatorSet;
use crate::wire::{Decision, Proposal, VOTE_KINDS, Vote, iter_votes};
use crate::{Application, MAX_BLOCK_BYTES, Verdict};

/// The number of future rounds in which one validator's votes are kept: its highest.
const MAX_FUTURE_ROUNDS_PER_VALIDATOR: usize = 2;

/// The number of proposals per round that are evaluated without a request.
const MAX_PROPOSALS_PER_ROUND: usize = 2;

/// The sender of a message passed on a signature that it could not have verified.
#[derive(Debug, PartialEq, Eq)]
pub struct InvalidSignature;

struct ValidBlock {
    bytes: Bytes,
    /// `None` if the application has changed since the evaluation.
    is_endorsed: Option<bool>,
}

pub struct Pool {
    pub validators: Arc<ValidatorSet>,
    /// The highest round that an honest validator is known to have entered.
    round: u32,
    has_honest_vote: bool,
    ballots: BTreeMap<(u32, VoteKind), Ballot>,
    future_rounds: BTreeMap<ServerId, BTreeSet<u32>>,
    /// The proposals of valid blocks, by round and value identifier.
    proposals: BTreeMap<(u32, Digest), Proposal>,
    /// The number of evaluated proposals per round, invalid ones included.
    proposal_counts: BTreeMap<u32, usize>,
    blocks: BTreeMap<Digest, ValidBlock>,
}

impl Pool {
    pub fn new(validators: ValidatorSet) -> Self {
        Self {
            validators: Arc::new(validators),
            round: 0,
            has_honest_vote: false,
            ballots: BTreeMap::new(),
            future_rounds: BTreeMap::new(),
            proposals: BTreeMap::new(),
            proposal_counts: BTreeMap::new(),
            blocks: BTreeMap::new(),
        }
    }

    pub fn get_round(&self) -> u32 {
        self.round
    }

    pub fn raise_round(&mut self, round: u32) {
        self.round = self.round.max(round);
    }

    /// Returns whether the current proposer, or more than a third, have started the height.
    pub fn is_started(&self) -> bool {
        self.has_honest_vote || self.iter_proposals(self.round).next().is_some()
    }

    /// Verifies and adds `vote`, unless it could have no effect.
    pub fn add_vote(&mut self, signer: ServerId, vote: Vote) -> Result<(), InvalidSignature> {
        let is_redundant =
            self.get_vote(signer, vote.round, vote.kind).is_some() || self.has_quorum(vote.round, vote.kind);
        if is_redundant || !self.validators.ids.contains(signer) {
            return Ok(());
        }
        self.add_vote_without_quota(signer, vote)?;
        if vote.round > self.round {
            self.enforce_round_quota(signer, vote.round);
        }
        Ok(())
    }

    /// Verifies and adds `vote`, which replaces an earlier one of `signer`.
    pub fn add_vote_without_quota(&mut self, signer: ServerId, vote: Vote) -> Result<(), InvalidSignature> {
        let status = self.validators.verify_vote(signer, &vote).ok_or(InvalidSignature)?;
        self.insert_vote(signer, vote, status);
        Ok(())
    }

    /// Adds a vote that this server has signed, unless an earlier incarnation's vote, which a quorum may need, is there.
    pub fn add_own_vote(&mut self, own_id: ServerId, vote: Vote, status: VoteStatus) {
        if self.get_vote(own_id, vote.round, vote.kind).is_none() {
            self.insert_vote(own_id, vote, status);
        }
    }

    fn enforce_round_quota(&mut self, signer: ServerId, new_round: u32) {
        let rounds = self.future_rounds.entry(signer).or_default();
        rounds.retain(|&round| round > self.round);
        rounds.insert(new_round);
        if rounds.len() > MAX_FUTURE_ROUNDS_PER_VALIDATOR
            && let Some(round) = rounds.pop_first()
        {
            for kind in VOTE_KINDS {
                self.ballots.entry((round, kind)).and_modify(|ballot| ballot.remove_vote(signer));
            }
            self.ballots.retain(|_, ballot| !ballot.get_voters().is_empty());
        }
    }

    /// Adds a vote that is known to be valid.
    fn insert_vote(&mut self, signer: ServerId, vote: Vote, status: VoteStatus) {
        self.ballots.entry((vote.round, vote.kind)).or_default().insert_vote(signer, vote, status);
        if vote.round > self.round || !self.has_honest_vote {
            let [prevoters, precommitters] = VOTE_KINDS.map(|kind| self.get_voters(vote.round, kind));
            if self.validators.exceeds_third(prevoters.union(&precommitters).len()) {
                self.has_honest_vote = true;
                self.raise_round(vote.round);
            }
        }
    }

    /// Returns the status of `vote`, if the pool holds it.
    pub fn find_status(&self, signer: ServerId, vote: &Vote) -> Option<VoteStatus> {
        let ballot = self.get_ballot(vote.round, vote.kind)?;
        (ballot.get_vote(signer) == Some(vote)).then(|| ballot.get_status(signer))
    }

    /// Verifies `certificate`, except for the signatures that the pool holds, and returns the status of each vote.
    pub fn verify_quorum(
        &self,
        kind: VoteKind,
        certificate: &Certificate,
    ) -> Result<Vec<VoteStatus>, InvalidSignature> {
        self.validators
            .verify_quorum(kind, certificate, |signer, vote| self.find_status(signer, vote))
            .ok_or(InvalidSignature)
    }

    /// Verifies and adds a quorum. It replaces the conflicting votes of equivocators and of other incarnations.
    pub fn add_quorum(&mut self, kind: VoteKind, certificate: &Certificate) -> Result<(), InvalidSignature> {
        for ((signer, vote), status) in iter_votes(kind, certificate).zip(self.verify_quorum(kind, certificate)?) {
            self.insert_vote(signer, vote, status);
        }
        Ok(())
    }

    /// Verifies, evaluates and adds `proposal`, and returns whether it is new and valid. Beyond the
    /// quota of a round, only a requested proposal that an honest validator voted for is added.
    pub fn add_proposal(
        &mut self,
        proposal: &Proposal,
        is_requested: bool,
        application: &mut impl Application,
    ) -> Result<bool, InvalidSignature> {
        let round = proposal.round;
        let exceeds_quota = self.proposal_counts.get(&round).is_some_and(|&count| count >= MAX_PROPOSALS_PER_ROUND);
        if round > self.round.saturating_add(1)
            || (exceeds_quota && !is_requested)
            || self.iter_proposals(round).any(|(_, known)| known.block == proposal.block)
        {
            return Ok(false);
        }
        if !self.validators.verify_proposal(proposal) {
            return Err(InvalidSignature);
        }
        *self.proposal_counts.entry(round).or_default() += 1;
        if proposal.block.len() > MAX_BLOCK_BYTES || proposal.polka_round >= Some(round) {
            return Ok(false);
        }
        match application.evaluate_block(&proposal.block) {
            Verdict::Valid { value_id, is_endorsed } if !exceeds_quota || self.is_supported(value_id) => {
                self.insert_proposal(proposal.clone(), value_id, Some(is_endorsed));
                Ok(true)
            }
            _ => Ok(false),
        }
    }

    /// Adds a proposal that is known to be valid.
    pub fn insert_proposal(&mut self, proposal: Proposal, value_id: Digest, is_endorsed: Option<bool>) {
        self.blocks.insert(value_id, ValidBlock { bytes: proposal.block.clone(), is_endorsed });
        self.proposals.insert((proposal.round, value_id), proposal);
    }

    pub fn invalidate_endorsements(&mut self) {
        self.blocks.values_mut().for_each(|block| block.is_endorsed = None);
    }

    /// Returns whether this server, or an honest validator, endorses the block of `value_id`.
    pub fn check_endorsement(&mut self, value_id: Digest, application: &mut impl Application) -> bool {
        let is_premature = |block: &ValidBlock| application.is_block_premature(&block.bytes);
        (self.is_supported(value_id) && !self.blocks.get(&value_id).is_some_and(is_premature))
            || self.blocks.get_mut(&value_id).is_some_and(|block| {
                *block.is_endorsed.get_or_insert_with(|| {
                    matches!(application.evaluate_block(&block.bytes), Verdict::Valid { is_endorsed: true, .. })
                })
            })
    }

    /// Returns whether more than a third voted for `value_id` in one ballot.
    fn is_supported(&self, value_id: Digest) -> bool {
        self.ballots.values().any(|ballot| self.validators.exceeds_third(ballot.get_tally(Some(value_id)).vote_count))
    }

    /// Returns whether the proposer of `round` sent only invalid proposals.
    pub fn has_invalid_proposal(&self, round: u32) -> bool {
        self.proposal_counts.contains_key(&round) && self.iter_proposals(round).next().is_none()
    }

    pub fn iter_proposals(&self, round: u32) -> impl Iterator<Item = (Digest, &Proposal)> {
        let proposals = self.proposals.range((round, [0; 32])..=(round, [u8::MAX; 32]));
        proposals.map(|(&(_, value_id), proposal)| (value_id, proposal))
    }

    /// Iterates over the round and value identifier of each proposal up to `last_round`.
    pub fn iter_proposal_keys(&self, last_round: u32) -> impl Iterator<Item = (u32, Digest)> {
        self.proposals.range(..=(last_round, [u8::MAX; 32])).map(|(&key, _)| key)
    }

    pub fn get_proposal(&self, round: u32, value_id: Digest) -> Option<&Proposal> {
        self.proposals.get(&(round, value_id))
    }

    pub fn get_block(&self, value_id: Digest) -> Option<&Bytes> {
        self.blocks.get(&value_id).map(|block| &block.bytes)
    }

    /// Iterates over the ballots up to `last_round`.
    pub fn iter_ballots(&self, last_round: u32) -> impl Iterator<Item = (u32, VoteKind, &Ballot)> {
        self.ballots.range(..=(last_round, VoteKind::Precommit)).map(|(&(round, kind), ballot)| (round, kind, ballot))
    }

    pub fn get_ballot(&self, round: u32, kind: VoteKind) -> Option<&Ballot> {
        self.ballots.get(&(round, kind))
    }

    fn get_vote(&self, signer: ServerId, round: u32, kind: VoteKind) -> Option<&Vote> {
        self.get_ballot(round, kind)?.get_vote(signer)
    }

    fn get_voters(&self, round: u32, kind: VoteKind) -> ServerSet {
        self.get_ballot(round, kind).map(|ballot| ballot.get_voters().clone()).unwrap_or_default()
    }

    /// Iterates over the votes of `signer`, oldest first.
    pub fn iter_votes_of(&self, signer: ServerId) -> impl Iterator<Item = &Vote> {
        self.ballots.values().filter_map(move |ballot| ballot.get_vote(signer))
    }

    pub fn count_nil_votes(&self, round: u32, kind: VoteKind) -> usize {
        self.get_ballot(round, kind).map_or(0, |ballot| ballot.get_tally(None).vote_count)
    }

    pub fn has_nil_quorum(&self, round: u32, kind: VoteKind) -> bool {
        self.get_ballot(round, kind).is_some_and(|ballot| self.validators.is_quorum(ballot.get_tally(None)))
    }

    /// Returns the value that has a quorum in the ballot.
    pub fn find_quorum_value(&self, round: u32, kind: VoteKind) -> Option<Digest> {
        self.get_ballot(round, kind)?.iter_values(|tally| self.validators.is_quorum(tally)).next()
    }

    /// Returns whether one value, or nil, has a quorum in the ballot.
    fn has_quorum(&self, round: u32, kind: VoteKind) -> bool {
        self.has_nil_quorum(round, kind) || self.find_quorum_value(round, kind).is_some()
    }

    /// Returns the votes for the value that has a quorum in the ballot.
    pub fn create_certificate(&self, round: u32, kind: VoteKind) -> Option<Certificate> {
        let value_id = self.find_quorum_value(round, kind)?;
        Some(self.get_ballot(round, kind)?.create_certificate(self.validators.height, round, value_id))
    }

    /// Returns the round and the value of a quorum of precommits.
    pub fn find_decided_value(&self) -> Option<(u32, Digest)> {
        let mut precommits = self.iter_ballots(self.round).filter(|&(_, kind, _)| kind == VoteKind::Precommit);
        precommits.find_map(|(round, kind, _)| Some((round, self.find_quorum_value(round, kind)?)))
    }

    /// Returns a valid block with a quorum of precommits.
    pub fn find_decision(&self) -> Option<Decision> {
        let (round, value_id) = self.find_decided_value()?;
        let block = self.get_block(value_id)?.clone();
        Some(Decision { certificate: self.create_certificate(round, VoteKind::Precommit)?, block })
    }
}

#[cfg(test)]
mod tests;
