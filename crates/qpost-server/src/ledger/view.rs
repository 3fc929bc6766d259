//! A decided state with its proof, and snapshots of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use qpost_protocol::admission::ClientAdmission;
use qpost_protocol::certificate::{Attestation, AttestationError, Certificate, Header};
use qpost_protocol::codec::{DecodeError, decode_record, encode_record};
use qpost_protocol::epoch::{Committees, Epoch};
use qpost_protocol::keys::NetworkId;

use super::state::LedgerState;

const SNAPSHOT_VERSION: u8 = 1;

/// What the ledger publishes to the server's other tasks after each block.
pub struct LedgerView {
    pub state: LedgerState,
    /// The proof of `state`. The genesis has none.
    pub attestation: Option<Attestation>,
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
}

impl LedgerView {
    pub fn new(state: LedgerState, attestation: Option<Attestation>) -> Self {
        let committees = state.iter_open_epochs().map(|epoch| (epoch.number, epoch.assign_committees())).collect();
        Self { state, attestation, committees }
    }

    /// Returns the committees of `epoch`, which must be an open epoch of `state`.
    pub fn get_committees(&self, epoch: &Epoch) -> &Committees {
        &self.committees[&epoch.number]
    }

    /// Attests `state` with the fewest signers of `certificate` that a client accepts. `previous` is
    /// the state whose members voted.
    pub fn from_decision(
        previous: &LedgerState,
        state: LedgerState,
        header: Header,
        certificate: &Certificate,
    ) -> Self {
        let signers = (certificate.signatures.iter())
            .filter_map(|(id, signature)| Some(((*previous.members.get(id)?.admission).clone(), *signature)))
            .take(state.epoch.threshold + 1)
            .collect();
        let Certificate { height, consensus_round, .. } = *certificate;
        Self::new(state, Some(Attestation { header, height, consensus_round, signers }))
    }

    pub fn encode_snapshot(&self) -> Vec<u8> {
        encode_record(SNAPSHOT_VERSION, &(&self.state, self.state.directory.get_admissions(), &self.attestation))
    }

    /// Decodes and verifies a snapshot. See [`Attestation::verify_epoch`] for the last two arguments.
    pub fn decode_snapshot(
        snapshot: &[u8],
        network: NetworkId,
        known_threshold: usize,
        known_serial: u32,
    ) -> Result<Self, SnapshotError> {
        let (mut state, clients, attestation): (LedgerState, Vec<ClientAdmission>, Option<Attestation>) =
            decode_record(SNAPSHOT_VERSION, snapshot)?;
        let attestation = attestation.ok_or(SnapshotError::Unattested)?;
        attestation.verify_epoch(network, &state.epoch, known_threshold, known_serial)?;
        state.directory = Arc::new(clients.into_iter().collect());
        if attestation.header.state_digest != state.compute_digest() {
            return Err(AttestationError::DigestMismatch.into());
        }
        Ok(Self::new(state, Some(attestation)))
    }
}
