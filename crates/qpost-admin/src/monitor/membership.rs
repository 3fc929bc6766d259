//! The latest verified epoch, and the proof of it that a members file holds.

use qpost_protocol::chain::{ChainError, ChainPosition, ChainVerifier, Checkpoint, EpochProof, EpochStatement};
use qpost_protocol::codec::encode;
use qpost_protocol::epoch::{Epoch, ThresholdBound};
use qpost_protocol::keys::{NetworkId, Signable, Signed};
use serde::{Deserialize, Serialize};

/// The chain elements of a members file end at this size. In base64, they take half of the size limit of a token.
const MAX_PROOF_BYTES: usize = 24 << 20;

/// What the organizer or a monitor has verified of the chain of signer sets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    verifier: ChainVerifier,
    /// The latest epoch, and its statement.
    epoch: Option<(Epoch, EpochStatement)>,
    /// Leads to `epoch` from where the verifier was when it was deserialized.
    #[serde(skip)]
    proof: EpochProof,
}

impl Signable for Membership {
    const DOMAIN: &'static str = "imported membership";
}

impl Membership {
    /// Returns the latest verified epoch.
    pub fn get_epoch(&self) -> Option<&Epoch> {
        self.epoch.as_ref().map(|(epoch, _)| epoch)
    }

    /// Returns the checkpoint of the latest verified element.
    pub fn get_checkpoint(&self) -> Option<Checkpoint> {
        self.verifier.get_head()
    }

    pub(crate) fn get_verifier(&self) -> &ChainVerifier {
        &self.verifier
    }

    /// Returns the height of the statement of the latest verified epoch.
    pub(crate) fn get_height(&self) -> Option<u64> {
        self.epoch.as_ref().map(|(_, statement)| statement.height)
    }

    /// Returns whether the latest epoch's certificate has expired at `unix_millis`, so that its servers may have left.
    pub(crate) fn is_expired(&self, unix_millis: u64) -> bool {
        self.epoch.as_ref().is_none_or(|(epoch, statement)| {
            let parameters = &epoch.parameters.value;
            statement.is_expired(parameters, parameters.get_round_at(unix_millis))
        })
    }

    /// Returns the proof that brings the organizer from the credential's state to this one, or its first page.
    pub(crate) fn build_proof(&self) -> EpochProof {
        self.build_page(MAX_PROOF_BYTES)
    }

    /// Returns the proof, or only the elements within `max_bytes` if further ones follow.
    pub(super) fn build_page(&self, max_bytes: usize) -> EpochProof {
        let mut byte_count = 0;
        let excess_index = self.proof.elements.iter().position(|element| {
            byte_count += encode(element).len();
            byte_count > max_bytes
        });
        if let Some(index) = excess_index {
            return EpochProof { elements: self.proof.elements[..index].to_vec(), certificate: None, epoch: None };
        }
        EpochProof { epoch: self.get_epoch().cloned(), ..self.proof.clone() }
    }

    /// Returns a value that rises with each verified element and epoch.
    pub(crate) fn get_progress(&self) -> (ChainPosition, Option<u64>) {
        (self.verifier.get_next_position(), self.get_height())
    }

    /// Continues from `anchor` if it is ahead, and returns whether it was.
    pub(crate) fn accept_anchor(
        &mut self,
        network: NetworkId,
        anchor: Option<&Signed<Self>>,
    ) -> Result<bool, ChainError> {
        let Some(anchor) = anchor else { return Ok(false) };
        if !anchor.is_signed_by(network, &network) {
            return Err(ChainError::InvalidSignature);
        }
        let is_ahead = anchor.value.get_progress() > self.get_progress();
        if is_ahead {
            *self = anchor.value.clone_without_proof();
        }
        Ok(is_ahead)
    }

    /// Returns the state that deserialization gives.
    pub(crate) fn clone_without_proof(&self) -> Self {
        Self { verifier: self.verifier.clone(), epoch: self.epoch.clone(), proof: EpochProof::default() }
    }

    /// Verifies what is new in `proof`, and returns whether it has advanced the chain or the epoch.
    pub(crate) fn accept_proof(&mut self, network: NetworkId, proof: EpochProof) -> Result<bool, ChainError> {
        let last_element_statement = || proof.elements.last()?.get_statement();
        let statement =
            proof.certificate.as_ref().map(|certificate| &certificate.statement).or_else(last_element_statement);
        let known_height = self.verifier.get_statement().map(|statement| statement.height);
        // A proof has no statement if its sender has had the epoch from the start, and so shows its age only by that epoch.
        let get_order = |epoch: &Epoch| (epoch.ancestry.lineage, epoch.number);
        let has_older_epoch = || {
            let epoch = proof.epoch.as_ref().filter(|epoch| epoch.parameters.is_signed_by(network, &network));
            epoch.zip(self.get_epoch()).is_some_and(|(epoch, known)| get_order(epoch) < get_order(known))
        };
        if statement.map_or_else(has_older_epoch, |statement| Some(statement.height) < known_height) {
            return Ok(false);
        }
        let mut bound = self.get_epoch().map(ThresholdBound::from_epoch).unwrap_or_default();
        // A later restart ends the known lineage, whatever orders that has applied since. Its permit sets the bound.
        let ancestry = proof.epoch.as_ref().map(|epoch| &epoch.ancestry);
        let later = ancestry.filter(|new| self.get_epoch().is_some_and(|known| new.lineage > known.ancestry.lineage));
        if let Some(permit) = later.and_then(|ancestry| ancestry.verify_permit(network)) {
            bound = ThresholdBound { threshold: permit.threshold, serial: permit.serial };
        }
        let verifier = self.verifier.follow_proof(network, &proof, bound)?;
        let old_progress = self.get_progress();
        let mut next_position = self.verifier.get_next_position();
        for element in proof.elements {
            let position = element.get_signers().position;
            if (next_position..verifier.get_next_position()).contains(&position) {
                next_position = position.get_successor();
                self.proof.elements.push(element);
            }
        }
        if verifier != self.verifier {
            self.proof.certificate = proof.certificate.filter(|new| Some(&new.statement) == verifier.get_statement());
        }
        if let Some((epoch, statement)) = proof.epoch.zip(verifier.get_statement()) {
            self.epoch = Some((epoch, *statement));
        }
        self.verifier = verifier;
        Ok(old_progress != self.get_progress())
    }

    /// Returns whether the epoch belongs to the latest verified statement.
    pub fn is_complete(&self) -> bool {
        self.verifier.get_statement().is_some_and(|statement| Some(statement.height) == self.get_height())
    }
}
