//! Proofs of ledger decisions that can be verified without the ledger's history.

use serde::{Deserialize, Serialize};

use crate::admission::ServerAdmission;
use crate::codec::{encode, hash_value};
use crate::epoch::{Epoch, FormerServers};
use crate::keys::{NetworkId, Signature};
use crate::parameters::get_threshold;
use crate::{Digest, ServerId, ServerSet};

/// The two voting steps of consensus.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum VoteKind {
    /// The first step.
    Prevote,
    /// The second step. A quorum of these decides a block.
    Precommit,
}

/// Returns the bytes that a validator signs for a vote. `value_id` is `None` for a nil vote.
pub fn encode_vote(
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
    /// The hash of the current epoch after the block.
    pub epoch_digest: Digest,
}

impl Header {
    /// Returns the hash that votes contain.
    pub fn compute_value_id(&self) -> Digest {
        hash_value("header", self)
    }
}

/// A header with the precommits of more than t admitted servers, of which at least one is honest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    /// The decided header.
    pub header: Header,
    /// The block's height.
    pub height: u64,
    /// The consensus round of the precommits.
    pub consensus_round: u32,
    /// Each signer's admission and precommit signature.
    pub signers: Vec<(ServerAdmission, Signature)>,
}

/// The epoch lifetimes for which a verifier ignores the signatures of servers that had departed at the
/// start of its epoch. After that they count again, since they may have returned and replaced all others.
pub const DEPARTED_EXCLUSION_EPOCHS: u64 = 2;

/// What a verifier already knows, and so requires of an attestation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrustAnchor {
    /// The lowest acceptable privacy threshold.
    pub threshold: usize,
    /// Only parameters with a greater `threshold_serial` lift `threshold`.
    pub serial: u32,
    /// The servers whose signatures do not count.
    pub excluded_signers: ServerSet,
}

impl TrustAnchor {
    /// Returns the anchor of a verifier that knows no epoch.
    pub fn from_threshold(threshold: usize, serial: u32) -> Self {
        Self { threshold, serial, excluded_signers: ServerSet::default() }
    }

    /// Returns the anchor of a verifier whose latest epoch is `epoch`, and whose clock reads `unix_millis`.
    pub fn from_epoch(epoch: &Epoch, unix_millis: u64) -> Self {
        let (parameters, FormerServers { departed, revoked }) = (&epoch.parameters.value, &epoch.former_servers);
        let age = parameters.get_round_at(unix_millis).saturating_sub(epoch.first_round);
        let is_recent = age <= parameters.epoch_rounds.saturating_mul(DEPARTED_EXCLUSION_EPOCHS);
        let excluded_signers = if is_recent { revoked.union(departed) } else { revoked.clone() };
        Self { threshold: epoch.threshold, serial: parameters.serial, excluded_signers }
    }
}

/// The reason that an attestation is refused.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum AttestationError {
    /// The attested hash belongs to other data.
    #[error("the attested digest does not match the data")]
    DigestMismatch,
    /// The parameters lack the organizer's signature.
    #[error("the parameters are not signed by the organizer")]
    UnsignedParameters,
    /// The epoch would weaken privacy.
    #[error("privacy threshold is {threshold}, below the required {required}")]
    ThresholdTooLow {
        /// The epoch's threshold.
        threshold: usize,
        /// The lower bound.
        required: usize,
    },
    /// Too few admitted servers signed.
    #[error("{signer_count} valid signatures do not exceed the privacy threshold {threshold}")]
    TooFewSigners {
        /// The number of distinct valid signers.
        signer_count: usize,
        /// The privacy threshold.
        threshold: usize,
    },
}

impl Attestation {
    /// Counts the distinct admitted servers outside `excluded` that signed the header.
    fn count_signers(&self, network: NetworkId, excluded: &ServerSet) -> usize {
        let value_id = Some(self.header.compute_value_id());
        let vote = encode_vote(network, VoteKind::Precommit, self.height, self.consensus_round, value_id);
        let valid_signers = self.signers.iter().filter(|(admission, signature)| {
            admission.is_authentic(network) && admission.keys.value.verifying_key.verify_bytes(&vote, signature)
        });
        valid_signers.map(|(admission, _)| admission.get_id()).collect::<ServerSet>().difference(excluded).len()
    }

    /// Verifies that the ledger decided `epoch`, and that it meets the bounds of `anchor`.
    pub fn verify_epoch(
        &self,
        network: NetworkId,
        epoch: &Epoch,
        anchor: &TrustAnchor,
    ) -> Result<(), AttestationError> {
        if self.header.epoch_digest != epoch.compute_digest() {
            return Err(AttestationError::DigestMismatch);
        }
        if !epoch.parameters.is_signed_by(network, &network) {
            return Err(AttestationError::UnsignedParameters);
        }
        let (parameters, threshold) = (&epoch.parameters.value, epoch.threshold);
        let known_bound = if parameters.threshold_serial > anchor.serial { 0 } else { anchor.threshold };
        let required = known_bound.max(parameters.min_threshold).max(get_threshold(epoch.holders.len()));
        if threshold < required {
            return Err(AttestationError::ThresholdTooLow { threshold, required });
        }
        let signer_count = self.count_signers(network, &anchor.excluded_signers);
        if signer_count > threshold { Ok(()) } else { Err(AttestationError::TooFewSigners { signer_count, threshold }) }
    }
}
