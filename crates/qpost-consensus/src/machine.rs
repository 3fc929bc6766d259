//! Malachite's Tendermint state machine for one height, as a deterministic function from verified
//! inputs to the votes and proposals of this server.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use malachite_consensus::{self as consensus, Effect, LocallyProposedValue, Params, Resumable, Resume, State};
use malachite_types::{
    NilOrVal, PolkaCertificate, PolkaSignature, Round, RoundCertificate, RoundCertificateType, RoundSignature,
    SignedMessage, Timeout, TimeoutKind, ValuePayload, VoteExtensionPolicy, VoteType,
};
use qpost_protocol::certificate::{Certificate, VoteKind};
use qpost_protocol::{Digest, ServerId};
use serde::{Deserialize, Serialize};
use tracing::Dispatch;

use crate::Error;
use crate::context::{self, Context, Id, Members};
use crate::validators::ValidatorSet;
use crate::wire::{Proposal, Vote};

/// A step of a round, each of which has a timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Step {
    Propose,
    Prevote,
    Precommit,
}

/// An input, which is also an entry of the write-ahead log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Input {
    /// Starts round 0.
    Start,
    /// Other validators' votes of one round. For a future round, they are from more than a third.
    Votes(u32, Vec<(ServerId, Vote)>),
    /// A quorum of prevotes for one value.
    Polka(Certificate),
    /// Another validator's proposal of a valid block, and its value identifier.
    Proposal(Proposal, Digest),
    /// The valid block that this server built for the current round, and its value identifier.
    Block(Bytes, Digest),
    /// The expiry of a timeout of the current round.
    Timeout(Step),
}

pub enum Output {
    /// A round starts, which cancels all timeouts and block requests.
    StartRound,
    StartTimeout(Step),
    CancelTimeout(Step),
    RequestBlock,
    Vote {
        round: u32,
        kind: VoteKind,
        value_id: Option<Digest>,
    },
    Propose {
        round: u32,
        polka_round: Option<u32>,
        value_id: Digest,
    },
}

pub struct Machine {
    state: State<Context>,
    validators: Arc<ValidatorSet>,
}

impl Machine {
    pub fn new(own_id: ServerId, validators: Arc<ValidatorSet>) -> Self {
        let params = Params {
            address: Id(own_id),
            threshold_params: Default::default(),
            // This mode treats every proposal as valid, which holds for every `Input::Proposal`.
            value_payload: ValuePayload::ProposalOnly,
            enabled: true,
        };
        // No input is for a future height, so Malachite's queue for them has no capacity.
        let state = State::new(Context, Id(validators.height), Members::new(validators.clone()), params, 0, 0);
        Self { state, validators }
    }

    /// Returns the current round, or `None` before [`Input::Start`].
    pub fn get_round(&self) -> Option<u32> {
        self.state.round().as_u32()
    }

    /// Returns whether the machine holds the polka. It prunes those below the round of its lock.
    pub fn has_polka(&self, round: u32, value_id: Digest) -> bool {
        self.state.polka_certificate(round.into(), &Id(value_id)).is_some()
    }

    pub fn process_input(&mut self, input: &Input) -> Result<Vec<Output>, Error> {
        let mut outputs = Vec::new();
        // Malachite logs every vote at the info level.
        let result = tracing::dispatcher::with_default(&Dispatch::none(), || {
            self.convert_input(input).into_iter().try_for_each(|input| {
                let result: Result<(), Box<consensus::Error<Context>>> = consensus::process!(
                    input: input,
                    state: &mut self.state,
                    metrics: &(),
                    with: effect => Ok::<_, Infallible>(handle_effect(effect, &mut outputs))
                );
                result
            })
        });
        result.map_err(|error| Error::Library { height: self.validators.height, reason: error.to_string() })?;
        Ok(outputs)
    }

    fn convert_input(&self, input: &Input) -> Vec<consensus::Input<Context>> {
        let (height, round) = (Id(self.validators.height), self.state.round());
        let converted = match input {
            Input::Start => {
                let members = self.state.validator_set().clone();
                consensus::Input::StartHeight(height, members, false, None, VoteExtensionPolicy::Disabled)
            }
            Input::Votes(vote_round, votes) => {
                let votes = votes.iter().map(|(signer, vote)| convert_vote(*signer, vote));
                if Round::new(*vote_round) <= round {
                    return votes.map(|vote| consensus::Input::Vote(SignedMessage::new(vote, ()))).collect();
                }
                // Malachite drops single votes that are more than 10 rounds ahead.
                let signatures = votes.map(|vote| RoundSignature::new(vote.vote_type, vote.value, vote.signer, ()));
                consensus::Input::RoundCertificate(RoundCertificate {
                    height,
                    round: Round::new(*vote_round),
                    cert_type: RoundCertificateType::Skip,
                    round_signatures: signatures.collect(),
                })
            }
            Input::Polka(polka) => consensus::Input::PolkaCertificate(PolkaCertificate {
                height,
                round: polka.consensus_round.into(),
                value_id: Id(polka.value_id),
                polka_signatures: polka.signatures.iter().map(|&(id, _)| PolkaSignature::new(Id(id), ())).collect(),
            }),
            Input::Proposal(proposal, value_id) => {
                let signer = Id(self.validators.select_proposer(proposal.round));
                let (round, polka_round) = (proposal.round.into(), proposal.polka_round.into());
                let proposal = context::Proposal { height, round, polka_round, value: Id(*value_id), signer };
                consensus::Input::Proposal(SignedMessage::new(proposal, ()))
            }
            Input::Block(_, value_id) => {
                consensus::Input::Propose(LocallyProposedValue::new(height, round, Id(*value_id)))
            }
            Input::Timeout(step) => consensus::Input::TimeoutElapsed(match step {
                Step::Propose => Timeout::propose(round),
                Step::Prevote => Timeout::prevote(round),
                Step::Precommit => Timeout::precommit(round),
            }),
        };
        vec![converted]
    }
}

fn convert_vote(signer: ServerId, vote: &Vote) -> context::Vote {
    context::Vote {
        height: Id(vote.height),
        round: vote.round.into(),
        vote_type: match vote.kind {
            VoteKind::Prevote => VoteType::Prevote,
            VoteKind::Precommit => VoteType::Precommit,
        },
        value: vote.value_id.map_or(NilOrVal::Nil, |value_id| NilOrVal::Val(Id(value_id))),
        signer: Id(signer),
    }
}

fn convert_timeout(timeout: Timeout) -> Option<Step> {
    match timeout.kind {
        TimeoutKind::Propose => Some(Step::Propose),
        TimeoutKind::Prevote => Some(Step::Prevote),
        TimeoutKind::Precommit => Some(Step::Precommit),
        TimeoutKind::Rebroadcast | TimeoutKind::FinalizeHeight(_) => None,
    }
}

fn handle_effect(effect: Effect<Context>, outputs: &mut Vec<Output>) -> Resume<Context> {
    match effect {
        Effect::StartRound(..) => outputs.push(Output::StartRound),
        Effect::ScheduleTimeout(timeout, _) => outputs.extend(convert_timeout(timeout).map(Output::StartTimeout)),
        Effect::CancelTimeout(timeout, _) => outputs.extend(convert_timeout(timeout).map(Output::CancelTimeout)),
        Effect::GetValue(..) => outputs.push(Output::RequestBlock),
        Effect::SignVote(vote, resume) => {
            let kind = match vote.vote_type {
                VoteType::Prevote => VoteKind::Prevote,
                VoteType::Precommit => VoteKind::Precommit,
            };
            let value_id = vote.value.map(|value| Some(value.0)).value_or_default();
            outputs.extend(vote.round.as_u32().map(|round| Output::Vote { round, kind, value_id }));
            return resume.resume_with(SignedMessage::new(vote, ()));
        }
        Effect::SignProposal(proposal, resume) => {
            let (polka_round, value_id) = (proposal.polka_round.as_u32(), proposal.value.0);
            outputs.extend(proposal.round.as_u32().map(|round| Output::Propose { round, polka_round, value_id }));
            return resume.resume_with(SignedMessage::new(proposal, ()));
        }
        // The pool has verified every input.
        Effect::VerifySignature(.., resume) => return resume.resume_with(true),
        Effect::VerifyCommitCertificate(.., resume)
        | Effect::VerifyExtendedCommitCertificate(.., resume)
        | Effect::VerifyPolkaCertificate(.., resume)
        | Effect::VerifyRoundCertificate(.., resume) => return resume.resume_with(Ok(())),
        // Vote extensions are disabled, and catch-up bypasses the machine.
        Effect::ExtendVote(..)
        | Effect::VerifyVoteExtension(..)
        | Effect::CertVerifiedSyncValue(..)
        | Effect::CertRejectedSyncValue(..)
        // `StartRound` follows this effect.
        | Effect::CancelAllTimeouts(..)
        // The engine logs the inputs, and publishes each signed message after the fsync.
        | Effect::WalAppend(..)
        | Effect::PublishConsensusMsg(..)
        // Peers fetch these on demand, the polka and proposal of a hidden lock by `Pool::find_hidden_locks`.
        | Effect::PublishLivenessMsg(..)
        | Effect::RepublishVote(..)
        | Effect::RepublishRoundCertificate(..)
        | Effect::RestreamProposal(..)
        // The engine takes the certificate from the pool, which has the signatures.
        | Effect::Decide(..)
        | Effect::Finalize(..) => {}
    }
    Resume::Continue
}
