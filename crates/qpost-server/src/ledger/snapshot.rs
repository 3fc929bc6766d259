//! Snapshots: a state that a signer set or the founders of a lineage have signed, and the decided blocks after it.
//!
//! Long-term keys never authenticate a state. They only decide blocks, as in any other catch-up.

use std::sync::Arc;

use bytes::Bytes;
use qpost_protocol::certificate::Certificate;
use qpost_protocol::chain::{ChainElement, ChainError, EpochCertificate};
use qpost_protocol::codec::{DecodeError, decode_record, encode_record};
use qpost_protocol::keys::NetworkId;
use qpost_protocol::lineage::StartCertificate;
use qpost_protocol::restart::RestartOrder;
use serde::{Deserialize, Serialize};

use super::ChainStore;
use super::checkpoint::{ReplicatedState, import_snapshot};

const SNAPSHOT_VERSION: u8 = 12;
/// The version of 0.4.0, which lacks only the variants of protocol version 5.
const V4_SNAPSHOT_VERSION: u8 = 11;

/// The bytes of a snapshot in each response to a joining server. A shorter chunk is the last.
pub const SNAPSHOT_CHUNK_BYTES: usize = 64 << 10;

/// The longest history. Only a chain that certifies nothing reaches it, and the history then restarts unproven.
pub(super) const MAX_HISTORY_BLOCKS: usize = 512;

/// The reason that a snapshot is refused.
#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    #[error("the snapshot is unreadable: {0}")]
    Unreadable(#[from] DecodeError),
    #[error("the snapshot's base state has no certificate, or belongs to another network")]
    Unproven,
    #[error("the snapshot does not follow from the chain of signer sets: {0}")]
    Chain(#[from] ChainError),
    #[error("the snapshot's block {height} lacks a quorum of precommits of the members")]
    Undecided { height: u64 },
    #[error("the snapshot's block {height} is invalid, or does not match its precommits")]
    InvalidBlock { height: u64 },
    #[error("the snapshot has another lineage, older parameters or an older signer set than the known state")]
    Outdated,
    #[error("the snapshot's start certificate is invalid, or is for another order or state")]
    InvalidRestart,
    #[error("the snapshot ends before the checkpoint, which the known state has passed")]
    CheckpointMissing,
}

/// A block, and the precommits that decided it.
#[derive(Serialize, Deserialize)]
pub(super) struct DecidedBlock {
    pub bytes: Bytes,
    pub certificate: Certificate,
}

impl DecidedBlock {
    /// Returns the state after this block, which this server has already verified.
    pub fn apply_to(&self, state: &ReplicatedState) -> Result<ReplicatedState, SnapshotError> {
        let next_state = state.apply_block(&self.bytes);
        next_state.ok_or(SnapshotError::InvalidBlock { height: self.certificate.height })
    }

    /// Returns the state after this block, if a quorum of the members of `state` has decided it.
    pub fn verify_and_apply_to(&self, state: &ReplicatedState) -> Result<ReplicatedState, SnapshotError> {
        let height = state.get_height() + 1;
        if !state.has_precommit_quorum(&self.certificate) {
            return Err(SnapshotError::Undecided { height });
        }
        let next_state = self.apply_to(state)?;
        let is_decided = next_state.compute_value_id(&self.bytes) == self.certificate.value_id;
        is_decided.then_some(next_state).ok_or(SnapshotError::InvalidBlock { height })
    }
}

/// What authenticates the base state of a history.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum BaseProof {
    /// The genesis, or the state after `MAX_HISTORY_BLOCKS` blocks without a certificate.
    None,
    /// The certificate of the state's pending statement: the second field, or else that of the element.
    Statement(Arc<ChainElement>, Option<Arc<EpochCertificate>>),
    /// An encoded restart order of a release up to 0.3.0. It may be unused, so only a server's own disk can supply it.
    V3Restart(Bytes),
    /// The order and the certificate of the lineage that continues the state. The blocks follow its first state.
    Start(Arc<(RestartOrder, StartCertificate)>),
}

/// The content of a snapshot. Decoding does not verify it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct History {
    pub base: ReplicatedState,
    pub proof: BaseProof,
    pub blocks: Vec<Arc<DecidedBlock>>,
}

impl History {
    pub fn from_base(base: ReplicatedState, proof: BaseProof) -> Self {
        Self { base, proof, blocks: Vec::new() }
    }

    pub fn encode_snapshot(&self) -> Vec<u8> {
        encode_record(SNAPSHOT_VERSION, self)
    }

    pub fn decode_snapshot(snapshot: &[u8], network: NetworkId) -> Result<Self, SnapshotError> {
        let history: Self = decode_record(SNAPSHOT_VERSION, snapshot).or_else(|error| {
            decode_record(V4_SNAPSHOT_VERSION, snapshot).ok().or_else(|| import_snapshot(snapshot)).ok_or(error)
        })?;
        (history.base.get_network() == network).then_some(history).ok_or(SnapshotError::Unproven)
    }

    /// Returns the state that the first block follows. It verifies a start certificate, but no statement.
    pub fn build_initial_state(&self) -> Result<ReplicatedState, SnapshotError> {
        let state = match (&self.proof, &self.base) {
            (BaseProof::None | BaseProof::Statement(..), base) => Some(base.clone()),
            (BaseProof::V3Restart(order), base) => base.apply_v3_restart(order),
            (BaseProof::Start(start), ReplicatedState::Current(base)) => {
                let (order, certificate) = &**start;
                certificate.verify_signatures(base.network).or(Err(SnapshotError::InvalidRestart))?;
                base.start_lineage(order, certificate).map(ReplicatedState::from)
            }
            (BaseProof::Start(_), ReplicatedState::V3(_)) => None,
        };
        state.ok_or(SnapshotError::InvalidRestart)
    }

    /// Verifies that the chain in `chain_store` certifies the base state, unless a start certificate names it.
    pub fn verify_base(&self, chain_store: &ChainStore) -> Result<(), SnapshotError> {
        match &self.proof {
            BaseProof::None | BaseProof::V3Restart(_) => Err(SnapshotError::Unproven),
            BaseProof::Start(_) => Ok(()),
            BaseProof::Statement(element, certificate) => {
                let statement = chain_store.verify_statement(element, certificate.as_deref())?;
                self.base.is_state_of(&statement).then_some(()).ok_or(ChainError::DigestMismatch.into())
            }
        }
    }
}
