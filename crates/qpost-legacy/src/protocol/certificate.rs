//! The votes and certificates of the ledger's consensus.

use serde::{Deserialize, Serialize};

use crate::protocol::codec::{encode, hash_value};
use crate::protocol::keys::{NetworkId, Signature};
use crate::protocol::{Digest, ServerId};

/// The two voting steps of consensus.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum VoteKind {
    /// The first step.
    Prevote,
    /// The second step. A quorum of these decides a block.
    Precommit,
}

/// Returns the bytes that a validator signs for a vote. `value_id` is `None` for a nil vote.
pub(crate) fn encode_vote(
    network: NetworkId,
    kind: VoteKind,
    height: u64,
    consensus_round: u32,
    value_id: Option<Digest>,
) -> Vec<u8> {
    encode(&("vote", network, kind, height, consensus_round, value_id))
}

/// The precommits that decided one block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// The block's height. The first block has height 1.
    pub height: u64,
    /// The consensus round of the precommits.
    pub consensus_round: u32,
    /// The result of [`Header::compute_value_id`].
    pub value_id: Digest,
    /// The signers and their signatures.
    pub signatures: Vec<(ServerId, Signature)>,
}

/// What validators vote on: a block and the state after it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The hash of the block.
    pub block_digest: Digest,
    /// The hash of the ledger's state after the block.
    pub state_digest: Digest,
}

impl Header {
    /// Returns the hash that votes contain.
    pub(crate) fn compute_value_id(&self) -> Digest {
        hash_value("header", self)
    }
}
