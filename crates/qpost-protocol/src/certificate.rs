//! The votes and certificates of the ledger's consensus.

use serde::{Deserialize, Serialize};

use crate::codec::{encode, hash_value};
use crate::keys::{NetworkId, Signature};
use crate::{Digest, ServerId};

/// The two voting steps of consensus.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum VoteKind {
    /// The first step.
    Prevote,
    /// The second step. A quorum of these decides a block.
    Precommit,
}

/// Whether the state before a vote's height has the [incarnation](crate::incarnation) that signs the vote. Only the signed
/// bytes contain it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VoteStatus {
    /// The signer's log has all its recorded votes of the height. Releases up to 0.3.0 signed only such votes.
    Recorded,
    /// The signer may have lost a conflicting vote of the height.
    Provisional,
}

/// Returns the bytes that a validator signs for a vote. `value_id` is `None` for a nil vote.
pub fn encode_vote(
    network: NetworkId,
    status: VoteStatus,
    kind: VoteKind,
    height: u64,
    consensus_round: u32,
    value_id: Option<Digest>,
) -> Vec<u8> {
    let domain = match status {
        VoteStatus::Recorded => "vote",
        VoteStatus::Provisional => "provisional vote",
    };
    encode(&(domain, network, kind, height, consensus_round, value_id))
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
    pub fn compute_value_id(&self) -> Digest {
        hash_value("header", self)
    }
}
