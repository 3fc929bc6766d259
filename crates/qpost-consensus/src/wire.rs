//! The messages between engines. The mesh handshake compares their version, `PROTOCOL_VERSION`.

use bytes::Bytes;
use qpost_protocol::certificate::{Certificate, VoteKind, VoteStatus, encode_vote};
use qpost_protocol::codec::encode;
use qpost_protocol::keys::{NetworkId, Signature, VerifyingKey};
use qpost_protocol::{Digest, ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use crate::chunks::SnapshotIndex;
use crate::{Config, MAX_BLOCK_BYTES};

/// The length of the largest message other than the reply to a request.
pub const MAX_UNSOLICITED_BYTES: usize = MAX_BLOCK_BYTES + (16 << 10);

pub const VOTE_KINDS: [VoteKind; 2] = [VoteKind::Prevote, VoteKind::Precommit];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// The sender's own vote.
    Vote(Vote),
    /// A proposal, and the peers to which the receiver relays it.
    Proposal(Proposal, ServerSet),
    /// The sender's applied height. A receiver with a greater height answers with its own.
    Height(u64),
    /// Asks for a `Report`. The sender has started since it last had one.
    Query,
    /// The sender's applied height, and the latest vote that it has seen of the receiver.
    Report { height: u64, last_vote: Option<Vote> },
    /// Asks for what follows the applied `height`, and is not in `summaries`.
    Request { height: u64, summaries: Vec<RoundSummary> },
    /// The sender's applied height, and its answer to a `Request`.
    Reply { height: u64, content: Content },
    /// Asks for chunks of the receiver's [`Content::Index`].
    ChunkRequest(Vec<Digest>),
    /// Those chunks, or `None` if the sender has replaced that snapshot.
    Chunks(Option<Vec<Bytes>>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// The responder has nothing that follows the requester's height.
    Empty,
    /// Consecutive decisions.
    Decisions(Vec<Decision>),
    /// The application's snapshot, because the next block is pruned.
    Snapshot(Bytes),
    /// Messages of the height that both servers are deciding.
    Difference(Difference),
    /// In place of a large `Snapshot`.
    Index(SnapshotIndex),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Difference {
    /// Whole quorums for a value. They take precedence over a conflicting vote of an equivocator.
    pub quorums: Vec<(VoteKind, Certificate)>,
    pub votes: Vec<(ServerId, Vote)>,
    pub proposals: Vec<Proposal>,
}

/// What a server holds of one round. The arrays are parallel to [`VOTE_KINDS`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundSummary {
    pub round: u32,
    pub voters: [ServerSet; 2],
    pub has_quorum: [bool; 2],
    pub proposed_ids: Vec<Digest>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    pub certificate: Certificate,
    pub block: Bytes,
}

/// A signed vote. Its signer is the sender, or is named beside it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub height: u64,
    pub round: u32,
    pub kind: VoteKind,
    pub value_id: Option<Digest>,
    pub signature: Signature,
}

impl Vote {
    pub fn sign_with_status(
        config: &Config,
        status: VoteStatus,
        (height, round, kind): (u64, u32, VoteKind),
        value_id: Option<Digest>,
    ) -> Self {
        let message = encode_vote(config.network, status, kind, height, round, value_id);
        Self { height, round, kind, value_id, signature: config.signing_key.sign_bytes(&message) }
    }

    /// Returns the status with which `key` has signed the vote, or `None` if the signature is invalid.
    pub fn verify_signature(&self, network: NetworkId, key: &VerifyingKey) -> Option<VoteStatus> {
        [VoteStatus::Recorded, VoteStatus::Provisional].into_iter().find(|&status| {
            let message = encode_vote(network, status, self.kind, self.height, self.round, self.value_id);
            key.verify_bytes(&message, &self.signature)
        })
    }

    /// Returns a key that orders an honest validator's votes by time.
    pub fn get_sequence_key(&self) -> (u64, u32, VoteKind) {
        (self.height, self.round, self.kind)
    }
}

/// Iterates over the signers and votes of `certificate`, whose votes are of `kind`.
pub fn iter_votes(kind: VoteKind, certificate: &Certificate) -> impl Iterator<Item = (ServerId, Vote)> {
    let (height, round, value_id) = (certificate.height, certificate.consensus_round, Some(certificate.value_id));
    let signatures = certificate.signatures.iter();
    signatures.map(move |&(signer, signature)| (signer, Vote { height, round, kind, value_id, signature }))
}

/// A block, signed by the proposer of its round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub height: u64,
    pub round: u32,
    /// The earlier round in which the block had a quorum of prevotes, if it is proposed again.
    pub polka_round: Option<u32>,
    pub block: Bytes,
    pub signature: Signature,
}

fn encode_proposal(network: NetworkId, height: u64, round: u32, polka_round: Option<u32>, block: &[u8]) -> Vec<u8> {
    encode(&("proposal", network, height, round, polka_round, blake3::hash(block).as_bytes()))
}

impl Proposal {
    pub fn sign_proposal(config: &Config, height: u64, round: u32, polka_round: Option<u32>, block: Bytes) -> Self {
        let message = encode_proposal(config.network, height, round, polka_round, &block);
        Self { height, round, polka_round, block, signature: config.signing_key.sign_bytes(&message) }
    }

    pub fn is_signed_by(&self, network: NetworkId, key: &VerifyingKey) -> bool {
        let message = encode_proposal(network, self.height, self.round, self.polka_round, &self.block);
        key.verify_bytes(&message, &self.signature)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use qpost_protocol::codec::decode;
    use qpost_simulation::{TrackingAllocator, fuzz_values};

    use super::*;
    use crate::pool::Pool;
    use crate::tests::fixtures::*;

    #[global_allocator]
    static ALLOCATOR: TrackingAllocator = TrackingAllocator;

    #[test]
    fn vote_is_compact() {
        let vote = Vote::sign_vote(&create_config(0), 1_000_000, 0, VoteKind::Precommit, Some([1; 32]));
        assert_eq!(encode(&Message::Vote(vote)).len(), 104);
    }

    #[test]
    fn fuzz_messages_of_one_validator_decide_nothing() {
        let validators = create_validator_set(1, 4);
        let (from, (proposal, value_id)) = (validators.select_proposer(0), create_proposal(&validators, 0, 0));
        let config = create_config(from.0);
        let vote = Vote::sign_vote(&config, 1, 0, VoteKind::Precommit, Some(value_id));
        let quorums = vec![(vote.kind, create_certificate(vote.kind, 1, value_id, &[from.0; 3]))];
        let difference = Difference { quorums, votes: vec![(from, vote)], proposals: vec![proposal.clone()] };
        let messages = vec![
            Message::Vote(vote),
            Message::Proposal(proposal, ServerSet::default()),
            Message::Request { height: 0, summaries: vec![RoundSummary::default()] },
            Message::Reply { height: 0, content: Content::Difference(difference) },
        ];
        fuzz_values(&[messages], 500, |messages| {
            let (mut pool, mut chain) = (Pool::new(create_validator_set(1, 4)), Chain::new(0, 4, Default::default()));
            for message in messages {
                match message {
                    Message::Vote(Vote { round, kind, value_id, .. }) => {
                        _ = pool.add_vote(from, Vote::sign_vote(&config, 1, round, kind, value_id));
                    }
                    Message::Proposal(Proposal { round, polka_round, block, .. }, _) => {
                        let proposal = Proposal::sign_proposal(&config, 1, round, polka_round, block);
                        _ = pool.add_proposal(&proposal, false, &mut chain);
                    }
                    Message::Request { summaries, .. } => drop(pool.compute_difference(&summaries)),
                    Message::Reply { content: Content::Difference(difference), .. } => {
                        _ = pool.merge_difference(&difference, &mut chain);
                    }
                    _ => {}
                }
            }
            assert_eq!((pool.find_decision(), pool.get_round()), (None, 0));
        });
    }

    proptest! {
        #![proptest_config(create_proptest_config())]

        #[test]
        fn altered_reply_decides_nothing_else(index: prop::sample::Index, byte: u8) {
            let mut pool = Pool::new(create_validator_set(1, 4));
            let (proposal, value_id) = create_proposal(&pool.validators, 0, 0);
            let certificate = create_certificate(VoteKind::Precommit, 1, value_id, &[0, 1, 2]);
            let expected = Decision { certificate: certificate.clone(), block: proposal.block.clone() };
            let difference =
                Difference { quorums: vec![(VoteKind::Precommit, certificate)], votes: vec![], proposals: vec![proposal] };
            let original = encode(&difference);
            let mut altered = original.clone();
            altered[index.index(original.len())] = byte;
            if let Ok(difference) = decode(&altered) {
                let _ = pool.merge_difference(&difference, &mut Chain::new(0, 4, Default::default()));
            }
            prop_assert_eq!(pool.find_decision(), (altered == original).then_some(expected));
        }
    }
}
