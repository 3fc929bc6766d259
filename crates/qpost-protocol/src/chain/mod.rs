//! The chain of signer sets, which proves an epoch to a party that does not follow the ledger.
//!
//! The organizer signs the first set. A quorum of each set certifies the ledger's epochs, and finally the
//! next set. Servers then erase their keys of the old set, so a later coalition cannot extend it.

#[cfg(test)]
mod tests;
mod verifier;

use serde::{Deserialize, Serialize};

pub use self::verifier::{ChainError, ChainVerifier};
use crate::codec::hash_value;
use crate::epoch::Epoch;
use crate::keys::{NetworkId, Signable, Signature, Signed, VerifyingKey};
use crate::lineage::{Lineage, StartCertificate};
use crate::parameters::Parameters;
use crate::{Digest, Round, ServerId};

/// The rounds by which a statement outlasts `epoch_rounds`. They cover the certification of the next one.
pub const STATEMENT_MARGIN_ROUNDS: Round = 10;

/// Identifies a signer set. A later set has a greater position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChainPosition {
    /// The lineage.
    pub generation: Lineage,
    /// The handovers since the start of the lineage.
    pub index: u64,
}

impl ChainPosition {
    /// Returns the position after one handover.
    pub fn get_successor(self) -> Self {
        Self { index: self.index.saturating_add(1), ..self }
    }
}

/// The keys that certify epochs, one per server. Only the key of an absent server can also be in the next set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignerSet {
    /// The position in the chain.
    pub position: ChainPosition,
    /// The number of `keys` that may be corrupt: t, or 2t if some are listed twice.
    pub threshold: usize,
    /// The public keys, in ascending order of their servers' identifiers. Those of double weight then follow again.
    pub keys: Vec<VerifyingKey>,
}

impl Signable for SignerSet {
    const DOMAIN: &'static str = "signer set";
}

impl SignerSet {
    /// Returns the signatures that a certificate needs: more than (n + t) / 2.
    ///
    /// After a handover, the t corrupt servers and all that did not sign it are thus no quorum.
    pub fn get_quorum(&self) -> usize {
        self.keys.len().saturating_add(self.threshold) / 2 + 1
    }

    /// Returns the hash that identifies the set.
    pub fn compute_digest(&self) -> Digest {
        hash_value(Self::DOMAIN, self)
    }

    /// Returns the bytes that a member of this set signs to certify `statement`.
    pub fn compute_message(&self, network: NetworkId, statement: &EpochStatement) -> Digest {
        hash_value("epoch statement", &(network, self.compute_digest(), statement))
    }

    /// Verifies that a quorum of this set has signed `certificate`.
    pub fn verify_certificate(&self, network: NetworkId, certificate: &EpochCertificate) -> Result<(), ChainError> {
        let message = self.compute_message(network, &certificate.statement);
        self.verify_signatures(&message, &certificate.signatures, self.get_quorum())
    }

    pub(crate) fn verify_signatures(
        &self,
        message: &Digest,
        signatures: &[Option<Signature>],
        required: usize,
    ) -> Result<(), ChainError> {
        let signature_count = signatures.iter().flatten().count();
        if signature_count < required {
            return Err(ChainError::TooFewSignatures { signature_count, required });
        }
        let is_valid = |(key, signature): (&VerifyingKey, &Option<Signature>)| {
            signature.is_none_or(|signature| key.verify_bytes(message, &signature))
        };
        let has_valid_signatures =
            signatures.len() == self.keys.len() && self.keys.iter().zip(signatures).all(is_valid);
        has_valid_signatures.then_some(()).ok_or(ChainError::InvalidSignature)
    }
}

/// What a signer set certifies about a state that the ledger has decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochStatement {
    /// The height of the state.
    pub height: u64,
    /// The round of the state.
    pub round: Round,
    /// The hash of its current epoch.
    pub epoch_digest: Digest,
    /// The hash of the whole state, before it issued this statement.
    pub state_digest: Digest,
    /// The hash of the next signer set, if the statement is a handover.
    pub successor_digest: Option<Digest>,
}

impl EpochStatement {
    /// Returns the hash by which a client names the statement that it has.
    pub fn compute_digest(&self) -> Digest {
        hash_value("known statement", self)
    }

    /// Returns whether the statement is too old to rely on in `round`. Its servers may since have left.
    pub fn is_expired(&self, parameters: &Parameters, round: Round) -> bool {
        round.saturating_sub(self.round) > parameters.epoch_rounds.saturating_add(STATEMENT_MARGIN_ROUNDS)
    }
}

/// A statement and its signatures. Deserialization does not verify them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochCertificate {
    /// The signed statement.
    pub statement: EpochStatement,
    /// Parallel to the keys of the signer set.
    pub signatures: Vec<Option<Signature>>,
}

/// The organizer's authorization of the signer set of a restart by 0.3.0.
///
/// The holders of the set's keys can backdate its statements. So the expiry applies to the chain that the restart would
/// replace: whoever has followed that beyond both `round` and `height` knows that the network has outlived the order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootExpiry {
    /// The hash of the signer set.
    pub signers_digest: Digest,
    /// The set may supersede every statement up to this round.
    pub round: Round,
    /// It may also supersede every statement up to this height. Servers that return later thus have time to learn of it.
    pub height: u64,
}

impl Signable for RootExpiry {
    const DOMAIN: &'static str = "root expiry";
}

/// A signer set, and the signatures that authorize it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChainElement {
    /// The first set of the genesis, or of a restart that 0.1.0 or 0.2.0 has signed.
    Root(Signed<SignerSet>),
    /// A later set, and the previous set's certificate that names it.
    Handover(SignerSet, EpochCertificate),
    /// The first set of a restart that 0.3.0 has signed.
    ExpiringRoot(SignerSet, Signed<RootExpiry>),
    /// The first set of a restart.
    Start(Box<StartCertificate>),
}

impl ChainElement {
    /// Returns the set that the element authorizes.
    pub fn get_signers(&self) -> &SignerSet {
        match self {
            Self::Root(Signed { value: signers, .. }) | Self::Handover(signers, _) | Self::ExpiringRoot(signers, _) => {
                signers
            }
            Self::Start(certificate) => &certificate.signers,
        }
    }

    /// Returns whether the element starts a lineage.
    pub fn is_root(&self) -> bool {
        self.get_statement().is_none()
    }

    /// Returns whether the element is the root of a restart by 0.1.0 or 0.2.0. Nothing shows whether its order was used, so
    /// a party that has seen the network after its upgrade follows no new one.
    pub fn is_v2_restart(&self) -> bool {
        matches!(self, Self::Root(root) if root.value.position.generation > 0)
    }

    /// Fails if the element is a root of 0.3.0 that may not supersede a statement of `known_round` and `known_height`.
    pub fn check_expiry(&self, known_round: Round, known_height: u64) -> Result<(), ChainError> {
        match self {
            Self::ExpiringRoot(_, expiry) if expiry.value.round < known_round && expiry.value.height < known_height => {
                Err(ChainError::ExpiredRoot { expiry_round: expiry.value.round, known_round })
            }
            _ => Ok(()),
        }
    }

    /// Returns the statement of a handover.
    pub fn get_statement(&self) -> Option<&EpochStatement> {
        match self {
            Self::Root(_) | Self::ExpiringRoot(..) | Self::Start(_) => None,
            Self::Handover(_, certificate) => Some(&certificate.statement),
        }
    }

    /// Returns the position, and a hash of all but the signatures.
    pub fn compute_checkpoint(&self) -> Checkpoint {
        Checkpoint::from_signers(self.get_signers(), self.get_statement())
    }
}

/// Names one element. An invitation carries the latest that the organizer knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The position of the element's signer set.
    pub position: ChainPosition,
    /// The hash of the signer set and of the statement of the handover.
    pub digest: Digest,
}

impl Checkpoint {
    fn from_signers(signers: &SignerSet, statement: Option<&EpochStatement>) -> Self {
        Self { position: signers.position, digest: hash_value("chain link", &(signers, statement)) }
    }
}

/// One page of the path from a verifier's position to the latest certified epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochProof {
    /// Consecutive elements.
    #[serde(rename = "links")]
    pub elements: Vec<ChainElement>,
    /// The latest certificate, unless it is that of the latest element, or further elements follow.
    pub certificate: Option<EpochCertificate>,
    /// The epoch of the latest certificate. `None` if further elements follow, or no open epoch is certified.
    pub epoch: Option<Epoch>,
}

/// A member's key for the signer set after `position`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainKeyAnnouncement {
    /// The server, whose long-term key signs this.
    pub server: ServerId,
    /// The position of the current signer set.
    pub position: ChainPosition,
    /// The round of the announcement. The ledger accepts only recent ones, in increasing order.
    pub round: Round,
    /// The key for the next set.
    pub key: VerifyingKey,
    /// Whether the server lacks the private half of its key in the current set.
    pub is_current_key_lost: bool,
}

impl Signable for ChainKeyAnnouncement {
    const DOMAIN: &'static str = "chain key announcement";
}
