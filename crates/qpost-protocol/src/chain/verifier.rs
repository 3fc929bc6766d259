//! Verifies elements, certificates and epochs, for clients, servers and the monitor.

use serde::{Deserialize, Serialize};

use super::{ChainElement, ChainPosition, Checkpoint, EpochCertificate, EpochProof, EpochStatement, SignerSet};
use crate::Round;
use crate::epoch::{Epoch, ThresholdBound};
use crate::keys::{NetworkId, VerifyingKey};
use crate::lineage::Lineage;
use crate::parameters::get_threshold;

/// The reason that a chain element, a certificate or an epoch is refused.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum ChainError {
    /// A certificate lacks a quorum.
    #[error("the certificate has {signature_count} signatures, but needs {required}")]
    TooFewSignatures {
        /// The number of signatures.
        signature_count: usize,
        /// The quorum of the signer set.
        required: usize,
    },
    /// A signature is not by the expected key.
    #[error("a signature is not by the expected signer set or by the organizer")]
    InvalidSignature,
    /// The elements before a chain element or certificate are absent.
    #[error("element {} of lineage {} is missing", .0.index, .0.generation)]
    MissingElement(ChainPosition),
    /// The network has continued beyond the expiry of a restart order.
    #[error("the restart order expired in round {expiry_round}, but the network has continued to round {known_round}")]
    ExpiredRoot {
        /// The last round of a statement that the order may supersede.
        expiry_round: Round,
        /// The round of the verifier's latest statement.
        known_round: Round,
    },
    /// A chain element contradicts the checkpoint.
    #[error("the chain differs from the checkpoint of the invitation")]
    CheckpointMismatch,
    /// The certified hash belongs to other data.
    #[error("the data does not match the latest certified digest")]
    DigestMismatch,
    /// The parameters, the rendezvous names or the announcers lack the organizer's signature.
    #[error("the parameters, the rendezvous names or the announcers are not signed by the organizer")]
    UnsignedParameters,
    /// The epoch would weaken privacy.
    #[error("privacy threshold is {threshold}, below the required {required}")]
    ThresholdTooLow {
        /// The epoch's threshold.
        threshold: usize,
        /// The lower bound.
        required: usize,
    },
}

/// The latest signer set and statement that a party has verified.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainVerifier {
    /// A chain element that is trusted without its predecessors. No earlier set certifies an epoch.
    checkpoint: Option<Checkpoint>,
    /// The latest set, and the checkpoint of its element.
    head: Option<(SignerSet, Checkpoint)>,
    statement: Option<EpochStatement>,
}

impl ChainVerifier {
    /// Returns a verifier that trusts only the organizer's key, and `checkpoint` if given.
    pub fn new(checkpoint: Option<Checkpoint>) -> Self {
        Self { checkpoint, head: None, statement: None }
    }

    /// Returns the next position that the verifier needs.
    pub fn get_next_position(&self) -> ChainPosition {
        let first_position = self.checkpoint.map(|checkpoint| checkpoint.position).unwrap_or_default();
        self.head.as_ref().map_or(first_position, |(signers, _)| signers.position.get_successor())
    }

    /// Returns the lineage below which the verifier accepts nothing.
    pub fn get_lineage(&self) -> Lineage {
        self.get_next_position().generation
    }

    /// Returns the checkpoint of the latest element.
    pub fn get_head(&self) -> Option<Checkpoint> {
        self.head.as_ref().map(|&(_, checkpoint)| checkpoint)
    }

    /// Iterates over the keys of the latest signer set.
    pub fn iter_signer_keys(&self) -> impl Iterator<Item = &VerifyingKey> {
        self.head.iter().flat_map(|(signers, _)| &signers.keys)
    }

    /// Returns whether the latest element is the verifier's checkpoint or a later one.
    pub fn has_reached_checkpoint(&self) -> bool {
        self.get_head().map(|head| head.position) >= self.checkpoint.map(|checkpoint| checkpoint.position)
    }

    /// Returns the latest certified statement, if the verifier has reached its checkpoint.
    pub fn get_statement(&self) -> Option<&EpochStatement> {
        self.statement.as_ref().filter(|_| self.has_reached_checkpoint())
    }

    /// Continues from `element` without verifying it. The caller has it from the ledger or its own disk.
    pub fn adopt_element(&mut self, element: &ChainElement) {
        self.head = Some((element.get_signers().clone(), element.compute_checkpoint()));
        self.statement = element.get_statement().copied();
    }

    fn verify_element(&self, network: NetworkId, element: &ChainElement) -> Result<(), ChainError> {
        let position = element.get_signers().position;
        let checkpoint = self.checkpoint.filter(|checkpoint| checkpoint.position == position);
        if checkpoint.is_some_and(|checkpoint| checkpoint != element.compute_checkpoint()) {
            return Err(ChainError::CheckpointMismatch);
        }
        match (element, &self.head) {
            (ChainElement::Root(root), _) => {
                root.is_signed_by(network, &network).then_some(()).ok_or(ChainError::InvalidSignature)
            }
            (ChainElement::ExpiringRoot(signers, expiry), _) => {
                let is_signed =
                    expiry.value.signers_digest == signers.compute_digest() && expiry.is_signed_by(network, &network);
                is_signed.then_some(()).ok_or(ChainError::InvalidSignature)
            }
            (ChainElement::Start(certificate), _) => certificate.verify_signatures(network),
            (ChainElement::Handover(..), None) if checkpoint.is_some() => Ok(()),
            (ChainElement::Handover(signers, certificate), Some((previous, _)))
                if position == self.get_next_position() =>
            {
                if certificate.statement.successor_digest != Some(signers.compute_digest()) {
                    return Err(ChainError::DigestMismatch);
                }
                previous.verify_certificate(network, certificate)
            }
            (ChainElement::Handover(..), _) => Err(ChainError::MissingElement(self.get_next_position())),
        }
    }

    /// Returns the verifier after `elements` and `certificate`. It skips those that are not newer than its own.
    ///
    /// A root without a start certificate counts only once its set has signed something, since its order may be unused.
    pub fn follow_elements(
        &self,
        network: NetworkId,
        elements: &[ChainElement],
        certificate: Option<&EpochCertificate>,
    ) -> Result<Self, ChainError> {
        let (mut next, mut is_started) = (self.clone(), false);
        for element in elements {
            if Some(element.get_signers().position) > next.get_head().map(|head| head.position) {
                next.verify_element(network, element)?;
                self.statement.map_or(Ok(()), |known| element.check_expiry(known.round, known.height))?;
                next.adopt_element(element);
                is_started = matches!(element, ChainElement::Start(_));
            }
        }
        let known_height = next.statement.map(|statement| statement.height);
        if let Some(certificate) = certificate.filter(|certificate| Some(certificate.statement.height) > known_height) {
            let (signers, _) = next.head.as_ref().ok_or(ChainError::MissingElement(next.get_next_position()))?;
            signers.verify_certificate(network, certificate)?;
            next.statement = Some(certificate.statement);
        }
        Ok(if is_started || next.statement.is_some() { next } else { self.clone() })
    }

    /// Returns the verifier after `proof`. If that has an epoch, it must be the latest certified one, and meet `bound`.
    pub fn follow_proof(
        &self,
        network: NetworkId,
        proof: &EpochProof,
        bound: ThresholdBound,
    ) -> Result<Self, ChainError> {
        let next = self.follow_elements(network, &proof.elements, proof.certificate.as_ref())?;
        if let Some(epoch) = &proof.epoch {
            let statement = next.get_statement().ok_or(ChainError::MissingElement(next.get_next_position()))?;
            let has_lineage = epoch.is_v3 || epoch.ancestry.lineage == next.get_lineage();
            if statement.epoch_digest != epoch.compute_digest() || !has_lineage {
                return Err(ChainError::DigestMismatch);
            }
            bound.verify_epoch(network, epoch)?;
        }
        Ok(next)
    }
}

impl ThresholdBound {
    /// Verifies that the organizer signed the parameters and names of `epoch`, and that its threshold is high enough.
    pub fn verify_epoch(self, network: NetworkId, epoch: &Epoch) -> Result<(), ChainError> {
        if !epoch.parameters.is_signed_by(network, &network)
            || !epoch.rendezvous.iter().all(|rendezvous| rendezvous.is_signed_by(network, &network))
            || !epoch.announcers.iter().all(|term| term.announcers.is_signed_by(network, &network))
        {
            return Err(ChainError::UnsignedParameters);
        }
        let (parameters, threshold) = (&epoch.parameters.value, epoch.threshold);
        let permit = epoch.ancestry.verify_permit(network).filter(|permit| permit.serial > self.serial);
        let bound = permit.map_or(self, |permit| Self { threshold: permit.threshold, serial: permit.serial });
        let known_bound = if parameters.threshold_serial > bound.serial { 0 } else { bound.threshold };
        let required = known_bound.max(parameters.min_threshold).max(get_threshold(epoch.holders.len()));
        if threshold < required { Err(ChainError::ThresholdTooLow { threshold, required }) } else { Ok(()) }
    }
}
