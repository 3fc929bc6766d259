//! The chain of signer sets, which proves an epoch to a party that does not follow the ledger.
//!
//! The organizer signs the first set. A quorum of each set certifies the ledger's epochs, and finally the
//! next set. Servers then erase their keys of the old set, so a later coalition cannot extend it.

use serde::{Deserialize, Serialize};

use crate::protocol::codec::hash_value;
use crate::protocol::keys::{NetworkId, Signable, Signature, Signed, VerifyingKey};
use crate::protocol::{Digest, Round, ServerId};

/// Identifies a signer set. A later set has a greater position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChainPosition {
    /// 0 from the genesis on. A restart sets it to the ledger's next stage.
    pub generation: u64,
    /// The handovers since the start of the generation.
    pub index: u64,
}

impl ChainPosition {
    /// Returns the position of the signer set of a restart at `stage`.
    pub(crate) fn from_restart_stage(stage: u64) -> Self {
        Self { generation: stage.saturating_add(1), index: 0 }
    }

    /// Returns the position after one handover.
    pub(crate) fn get_successor(self) -> Self {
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
    pub(crate) fn get_quorum(&self) -> usize {
        self.keys.len().saturating_add(self.threshold) / 2 + 1
    }

    /// Returns the hash that identifies the set.
    pub(crate) fn compute_digest(&self) -> Digest {
        hash_value(Self::DOMAIN, self)
    }

    /// Returns the bytes that a member of this set signs to certify `statement`.
    pub(crate) fn compute_message(&self, network: NetworkId, statement: &EpochStatement) -> Digest {
        hash_value("epoch statement", &(network, self.compute_digest(), statement))
    }

    /// Returns whether a quorum of this set has signed `certificate`.
    pub(crate) fn verify_certificate(&self, network: NetworkId, certificate: &EpochCertificate) -> bool {
        let (signature_count, required) = (certificate.signatures.iter().flatten().count(), self.get_quorum());
        if signature_count < required {
            return false;
        }
        let message = self.compute_message(network, &certificate.statement);
        let is_valid = |(key, signature): (&VerifyingKey, &Option<Signature>)| {
            signature.is_none_or(|signature| key.verify_bytes(&message, &signature))
        };
        certificate.signatures.len() == self.keys.len() && self.keys.iter().zip(&certificate.signatures).all(is_valid)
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

/// A statement and its signatures. Deserialization does not verify them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochCertificate {
    /// The signed statement.
    pub statement: EpochStatement,
    /// Parallel to the keys of the signer set.
    pub signatures: Vec<Option<Signature>>,
}

/// The organizer's authorization of the signer set of a restart.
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
    /// The first set of a restart.
    ExpiringRoot(SignerSet, Signed<RootExpiry>),
}

impl ChainElement {
    /// Returns the set that the element authorizes.
    pub(crate) fn get_signers(&self) -> &SignerSet {
        match self {
            Self::Root(Signed { value: signers, .. }) | Self::Handover(signers, _) | Self::ExpiringRoot(signers, _) => {
                signers
            }
        }
    }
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
