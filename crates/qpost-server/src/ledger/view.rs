//! A decided state with its proof, and snapshots of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use qpost_protocol::admission::{ClientAdmission, Order};
use qpost_protocol::certificate::{
    Attestation, AttestationError, Certificate, DEPARTED_EXCLUSION_EPOCHS, Header, TrustAnchor, VoteKind, encode_vote,
};
use qpost_protocol::codec::{DecodeError, decode_record, encode_record};
use qpost_protocol::epoch::{Committees, Epoch};
use qpost_protocol::keys::{NetworkId, Signature, Signed};
use qpost_protocol::{ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::state::LedgerState;

const SNAPSHOT_VERSION: u8 = 3;

type Precommits = Vec<(ServerId, Signature)>;

/// What makes the state in a snapshot trustworthy.
#[derive(Serialize, Deserialize)]
enum Proof {
    /// The attestation, and all precommits of the certificate.
    Decision(Attestation, Precommits),
    /// An order that names the state's hash. The snapshot stands for the state after the order.
    Restart(Signed<Order>),
}

/// What the ledger publishes to the server's other tasks after each block.
pub struct LedgerView {
    pub state: LedgerState,
    /// The proof of `state`. The genesis has none, nor has the state directly after a restart without a vote.
    pub attestation: Option<Attestation>,
    /// All precommits of the certificate from which `attestation` was built.
    precommits: Precommits,
    /// The committees of each open epoch.
    committees: BTreeMap<u64, Committees>,
}

/// The reason that a snapshot is refused.
#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    #[error("the snapshot is unreadable: {0}")]
    Unreadable(#[from] DecodeError),
    #[error("the snapshot has no attestation")]
    Unattested,
    #[error("the snapshot's attestation is invalid: {0}")]
    Attestation(#[from] AttestationError),
    #[error("the snapshot has {signer_count} valid precommits, but a decision needs {required}")]
    Undecided { signer_count: usize, required: usize },
    #[error("the snapshot has older parameters than the known state")]
    Outdated,
    #[error("the snapshot's restart order is not the organizer's, or is for another state")]
    InvalidRestart,
}

/// Verifies that the attested `state` is the only one that the ledger can decide at its height.
///
/// An attestation shows only that one honest server has precommitted, which a later consensus round can
/// overrule. It cannot once so many honest servers are locked that the others are no quorum.
fn verify_decision(
    state: &LedgerState,
    attestation: &Attestation,
    precommits: &Precommits,
) -> Result<(), SnapshotError> {
    let Attestation { header, height, consensus_round, .. } = attestation;
    let vote =
        encode_vote(state.network, VoteKind::Precommit, *height, *consensus_round, Some(header.compute_value_id()));
    let find_key = |id: &ServerId| {
        let member_key = state.members.get(id).map(|member| &member.admission.keys.value.verifying_key);
        member_key.or(state.departed_servers.get(id).map(|departed| &departed.verifying_key))
    };
    let mut signers = ServerSet::default();
    let is_valid = |(id, signature): &&(ServerId, Signature)| {
        signers.insert(*id) && find_key(id).is_some_and(|key| key.verify_bytes(&vote, signature))
    };
    let signer_count = precommits.iter().filter(is_valid).count();
    // The difference from the quorum allows for signers that the block has revoked.
    let quorum = state.voter_count - state.voter_count.saturating_sub(1) / 3;
    let required = quorum.min(state.threshold + state.voter_count.div_ceil(3));
    if signer_count >= required { Ok(()) } else { Err(SnapshotError::Undecided { signer_count, required }) }
}

impl LedgerView {
    pub fn new(state: LedgerState, attestation: Option<Attestation>) -> Self {
        let committees = state.iter_open_epochs().map(|epoch| (epoch.number, epoch.assign_committees())).collect();
        Self { state, attestation, precommits: Vec::new(), committees }
    }

    /// Returns the committees of `epoch`, which must be an open epoch of `state`.
    pub fn get_committees(&self, epoch: &Epoch) -> &Committees {
        &self.committees[&epoch.number]
    }

    /// Attests `state` with signers of `certificate`. `previous` is the state whose members voted.
    ///
    /// t + 1 signers suffice if no verifier excludes them as departed. Otherwise all are kept.
    pub fn from_decision(
        previous: &LedgerState,
        state: LedgerState,
        header: Header,
        certificate: &Certificate,
    ) -> Self {
        // The additional epoch covers a verifier whose clock is slow.
        let exclusion_rounds = state.get_parameters().epoch_rounds.saturating_mul(DEPARTED_EXCLUSION_EPOCHS + 1);
        let is_established = |id| {
            let member = state.members.get(id);
            member.is_some_and(|member| member.return_round.is_none_or(|round| state.round - round > exclusion_rounds))
        };
        let established = certificate.signatures.iter().filter(|(id, _)| is_established(id));
        let mut signatures: Vec<_> = established.take(state.epoch.threshold + 1).collect();
        if signatures.len() <= state.epoch.threshold {
            signatures = certificate.signatures.iter().collect();
        }
        let signers = (signatures.into_iter())
            .filter_map(|(id, signature)| Some(((*previous.members.get(id)?.admission).clone(), *signature)))
            .collect();
        let Certificate { height, consensus_round, .. } = *certificate;
        let attestation = Attestation { header, height, consensus_round, signers };
        Self { precommits: certificate.signatures.clone(), ..Self::new(state, Some(attestation)) }
    }

    fn encode_state(&self, proof: Option<Proof>) -> Vec<u8> {
        encode_record(SNAPSHOT_VERSION, &(&self.state, self.state.directory.get_admissions(), proof))
    }

    pub fn encode_snapshot(&self) -> Vec<u8> {
        self.encode_state(
            self.attestation.clone().map(|attestation| Proof::Decision(attestation, self.precommits.clone())),
        )
    }

    /// Returns the snapshot of the state after the restart `order`, whose base must be this state.
    pub fn encode_restart_snapshot(&self, order: Signed<Order>) -> Vec<u8> {
        self.encode_state(Some(Proof::Restart(order)))
    }

    /// Decodes and verifies a snapshot.
    pub fn decode_snapshot(snapshot: &[u8], network: NetworkId, anchor: &TrustAnchor) -> Result<Self, SnapshotError> {
        let (mut state, clients, proof): (LedgerState, Vec<ClientAdmission>, Option<Proof>) =
            decode_record(SNAPSHOT_VERSION, snapshot)?;
        state.directory = Arc::new(clients.into_iter().collect());
        let view = match proof.ok_or(SnapshotError::Unattested)? {
            Proof::Decision(attestation, precommits) => {
                attestation.verify_epoch(network, &state.epoch, anchor)?;
                if attestation.header.state_digest != state.compute_digest() {
                    return Err(AttestationError::DigestMismatch.into());
                }
                verify_decision(&state, &attestation, &precommits)?;
                Self { precommits, ..Self::new(state, Some(attestation)) }
            }
            Proof::Restart(order) => match &order.value {
                Order::Restart(restart) if order.is_signed_by(network, &network) => {
                    Self::new(state.force_restart(restart).or(Err(SnapshotError::InvalidRestart))?, None)
                }
                _ => return Err(SnapshotError::InvalidRestart),
            },
        };
        if view.state.get_parameters().serial < anchor.serial {
            return Err(SnapshotError::Outdated);
        }
        Ok(view)
    }
}
