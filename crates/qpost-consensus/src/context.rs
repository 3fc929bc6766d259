//! The types that Malachite is generic over.
//!
//! Malachite sees only verified messages, so its signatures and keys are `()`. Its values are hashes,
//! and the blocks stay in the pool.

use std::convert::Infallible;
use std::fmt;
use std::sync::Arc;

use malachite_types::{self as types, NilOrVal, Round, SignedExtension, VoteType, VotingPower};
use qpost_protocol::{Digest, ServerId};

use crate::validators::ValidatorSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Context;

/// Adapts an identifier to Malachite's traits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id<T>(pub T);

impl<T: fmt::Debug> fmt::Display for Id<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl types::Address for Id<ServerId> {}

impl types::Validator<Context> for Id<ServerId> {
    fn address(&self) -> &Self {
        self
    }

    fn public_key(&self) -> &() {
        &()
    }

    fn voting_power(&self) -> VotingPower {
        1
    }
}

impl types::Height for Id<u64> {
    const ZERO: Self = Self(0);
    const INITIAL: Self = Self(1);

    fn increment_by(&self, count: u64) -> Self {
        Self(self.0.saturating_add(count))
    }

    fn decrement_by(&self, count: u64) -> Option<Self> {
        self.0.checked_sub(count).map(Self)
    }

    fn as_u64(&self) -> u64 {
        self.0
    }
}

impl types::Value for Id<Digest> {
    type Id = Self;

    fn id(&self) -> Self {
        *self
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Members {
    validators: Arc<ValidatorSet>,
    /// Parallel to `validators.members`.
    addresses: Arc<[Id<ServerId>]>,
}

impl Members {
    pub fn new(validators: Arc<ValidatorSet>) -> Self {
        Self { addresses: validators.members.iter().map(|&(id, _)| Id(id)).collect(), validators }
    }
}

impl types::ValidatorSet<Context> for Members {
    fn count(&self) -> usize {
        self.addresses.len()
    }

    fn total_voting_power(&self) -> VotingPower {
        self.addresses.len() as VotingPower
    }

    fn get_by_address(&self, address: &Id<ServerId>) -> Option<&Id<ServerId>> {
        self.addresses.get(self.validators.find_index(address.0)?)
    }

    fn get_by_index(&self, index: usize) -> Option<&Id<ServerId>> {
        self.addresses.get(index)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vote {
    pub height: Id<u64>,
    pub round: Round,
    pub vote_type: VoteType,
    pub value: NilOrVal<Id<Digest>>,
    pub signer: Id<ServerId>,
}

impl types::Vote<Context> for Vote {
    fn height(&self) -> Id<u64> {
        self.height
    }

    fn round(&self) -> Round {
        self.round
    }

    fn value(&self) -> &NilOrVal<Id<Digest>> {
        &self.value
    }

    fn take_value(self) -> NilOrVal<Id<Digest>> {
        self.value
    }

    fn vote_type(&self) -> VoteType {
        self.vote_type
    }

    fn validator_address(&self) -> &Id<ServerId> {
        &self.signer
    }

    fn extension(&self) -> Option<&SignedExtension<Context>> {
        None
    }

    fn take_extension(&mut self) -> Option<SignedExtension<Context>> {
        None
    }

    fn extend(self, _: SignedExtension<Context>) -> Self {
        self
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    pub height: Id<u64>,
    pub round: Round,
    pub polka_round: Round,
    pub value: Id<Digest>,
    pub signer: Id<ServerId>,
}

impl types::Proposal<Context> for Proposal {
    fn height(&self) -> Id<u64> {
        self.height
    }

    fn round(&self) -> Round {
        self.round
    }

    fn value(&self) -> &Id<Digest> {
        &self.value
    }

    fn take_value(self) -> Id<Digest> {
        self.value
    }

    fn pol_round(&self) -> Round {
        self.polka_round
    }

    fn validator_address(&self) -> &Id<ServerId> {
        &self.signer
    }
}

/// Proposals are not streamed in parts.
impl types::ProposalPart<Context> for Infallible {
    fn is_first(&self) -> bool {
        match *self {}
    }

    fn is_last(&self) -> bool {
        match *self {}
    }
}

impl types::SigningScheme for Context {
    type DecodingError = Infallible;
    type Signature = ();
    type PublicKey = ();
    type PrivateKey = ();

    fn decode_signature(_: &[u8]) -> Result<(), Infallible> {
        Ok(())
    }

    fn encode_signature((): &()) -> Vec<u8> {
        Vec::new()
    }

    fn decode_public_key(_: &[u8]) -> Result<(), Infallible> {
        Ok(())
    }

    fn encode_public_key((): &()) -> Vec<u8> {
        Vec::new()
    }
}

impl types::Context for Context {
    type Address = Id<ServerId>;
    type Height = Id<u64>;
    type ProposalPart = Infallible;
    type Proposal = Proposal;
    type Validator = Id<ServerId>;
    type ValidatorSet = Members;
    type Timeouts = types::LinearTimeouts;
    type Value = Id<Digest>;
    type Vote = Vote;
    type Extension = ();
    type SigningScheme = Self;

    fn select_proposer<'a>(&self, members: &'a Members, _: Id<u64>, round: Round) -> &'a Id<ServerId> {
        let proposer = members.validators.select_proposer(round.as_u32().unwrap_or(0));
        &members.addresses[members.validators.find_index(proposer).expect("every proposer is a member")]
    }

    fn new_proposal(
        &self,
        height: Id<u64>,
        round: Round,
        value: Id<Digest>,
        polka_round: Round,
        signer: Id<ServerId>,
    ) -> Proposal {
        Proposal { height, round, polka_round, value, signer }
    }

    fn new_prevote(&self, height: Id<u64>, round: Round, value: NilOrVal<Id<Digest>>, signer: Id<ServerId>) -> Vote {
        Vote { height, round, vote_type: VoteType::Prevote, value, signer }
    }

    fn new_precommit(&self, height: Id<u64>, round: Round, value: NilOrVal<Id<Digest>>, signer: Id<ServerId>) -> Vote {
        Vote { height, round, vote_type: VoteType::Precommit, value, signer }
    }
}
