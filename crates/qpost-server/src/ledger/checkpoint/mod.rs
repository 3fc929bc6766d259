//! The *checkpoint*: the block with which a ledger of 0.1.0, 0.2.0 or 0.3.0 passes to the current rules.
//!
//! Until then, `qpost-legacy` validates and applies the blocks. Only this module distinguishes the two sets of rules.

mod import;

use std::sync::Arc;

use qpost_legacy::{LedgerState as V3State, StoredState};
use qpost_protocol::admission::Genesis;
use qpost_protocol::certificate::{Certificate, Header};
use qpost_protocol::chain::EpochStatement;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::keys::{NetworkId, Signed, VerifyingKey};
use qpost_protocol::{Digest, Round};
use serde::{Deserialize, Serialize};

pub(super) use self::import::import_snapshot;
use self::import::{convert_value, import_state};
use super::block::Block;
use super::directory::Directory;
use super::partitions::PartitionRecords;
use super::state::{LedgerState, Rules};

/// The bytes of the checkpoint, which decode as no block. Its header has the hash of the imported state.
pub(super) const CHECKPOINT_BLOCK: &[u8] = b"qpost checkpoint 4";

/// A state as validators hash it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "EncodedState", into = "EncodedState")]
pub enum ReplicatedState {
    /// A state before the checkpoint.
    V3(Arc<V3State>),
    Current(Arc<LedgerState>),
}

#[derive(Serialize, Deserialize)]
enum EncodedState {
    V3(Box<StoredState>),
    V4(Arc<LedgerState>, Arc<Directory>),
    V5(Arc<LedgerState>, Arc<Directory>),
    V6(Arc<LedgerState>, Arc<Directory>, Box<PartitionRecords>),
}

impl From<ReplicatedState> for EncodedState {
    fn from(state: ReplicatedState) -> Self {
        match state {
            ReplicatedState::V3(state) => Self::V3(Box::new(state.into())),
            ReplicatedState::Current(state) => match state.rules {
                Rules::V4 => Self::V4(state.clone(), state.directory.clone()),
                Rules::V5 => Self::V5(state.clone(), state.directory.clone()),
                Rules::V6 => Self::V6(state.clone(), state.directory.clone(), state.partition_records.clone()),
            },
        }
    }
}

impl From<EncodedState> for ReplicatedState {
    fn from(state: EncodedState) -> Self {
        let (rules, state, directory, partition_records) = match state {
            EncodedState::V3(state) => return V3State::from(*state).into(),
            EncodedState::V4(state, directory) => (Rules::V4, state, directory, Box::default()),
            EncodedState::V5(state, directory) => (Rules::V5, state, directory, Box::default()),
            EncodedState::V6(state, directory, partition_records) => (Rules::V6, state, directory, partition_records),
        };
        let mut state = LedgerState { rules, directory, partition_records, ..Arc::unwrap_or_clone(state) };
        state.rebuild_revocation_index();
        state.into()
    }
}

impl From<LedgerState> for ReplicatedState {
    fn from(state: LedgerState) -> Self {
        Self::Current(Arc::new(state))
    }
}

impl From<V3State> for ReplicatedState {
    fn from(state: V3State) -> Self {
        Self::V3(Arc::new(state))
    }
}

impl ReplicatedState {
    /// Returns the state at height 0 under the rules of the release that signed `genesis`, if it is authentic.
    pub fn from_genesis(network: NetworkId, genesis: &Signed<Genesis>) -> Option<Self> {
        match genesis.is_signed_by(network, &network) {
            true => Some(LedgerState::from_genesis(network, &genesis.value).into()),
            false => V3State::from_signed_genesis(network.0, &encode(genesis)).map(Self::from),
        }
    }

    /// Returns the state in the current types. It must be verified, since the import relies on its invariants.
    pub(super) fn to_current(&self) -> Arc<LedgerState> {
        match self {
            Self::V3(state) => Arc::new(import_state(state)),
            Self::Current(state) => state.clone(),
        }
    }

    pub(super) fn is_checkpoint_due(&self) -> bool {
        matches!(self, Self::V3(_))
    }

    pub(super) fn get_network(&self) -> NetworkId {
        match self {
            Self::V3(state) => VerifyingKey(state.network.0),
            Self::Current(state) => state.network,
        }
    }

    pub(super) fn get_height(&self) -> u64 {
        match self {
            Self::V3(state) => state.height,
            Self::Current(state) => state.height,
        }
    }

    /// Returns whether this is the state that issued the authentic `statement`.
    pub(super) fn is_state_of(&self, statement: &EpochStatement) -> bool {
        match self {
            Self::V3(state) => state.is_state_of(&convert_value(statement)),
            Self::Current(state) => state.is_state_of(statement),
        }
    }

    /// Returns whether `certificate` decides the next block. This release decides the checkpoint, and a locked block before
    /// it, so their certificates can have provisional votes.
    pub(super) fn has_precommit_quorum(&self, certificate: &Certificate) -> bool {
        let has_v3_quorum =
            |state: &V3State| decode(&encode(certificate)).is_ok_and(|old| state.has_precommit_quorum(&old));
        matches!(self, Self::V3(state) if has_v3_quorum(state))
            || self.to_current().get_validators().have_decided(self.get_network(), self.get_height() + 1, certificate)
    }

    /// Returns the round of the next `block`. The checkpoint has none.
    pub(super) fn decode_block_round(&self, block: &[u8]) -> Option<Round> {
        match self {
            Self::V3(_) => qpost_legacy::decode_block_round(block),
            Self::Current(_) => Some(decode::<Block>(block).ok()?.round),
        }
    }

    /// Returns the state after `block`, or `None` if that is invalid. An old block stays valid until the checkpoint,
    /// because validators may be locked on it.
    pub(super) fn apply_block(&self, block: &[u8]) -> Option<Self> {
        match self {
            Self::V3(state) if block == CHECKPOINT_BLOCK => {
                Some(LedgerState { height: state.height + 1, ..import_state(state) }.into())
            }
            Self::V3(state) => state.apply_encoded_block(block).map(Self::from),
            Self::Current(state) => {
                let result = state.apply_block(&decode(block).ok()?);
                result.inspect_err(|error| tracing::warn!(%error, "invalid block")).ok().map(Self::from)
            }
        }
    }

    /// Returns the state after the encoded `signed_order`, if that is a restart of this state by a release up to 0.3.0.
    pub(super) fn apply_v3_restart(&self, signed_order: &[u8]) -> Option<Self> {
        let Self::V3(state) = self else { return None };
        state.apply_encoded_restart(signed_order).map(Self::from)
    }

    /// Returns the hash in the votes for `block`, whose result is this state.
    pub(super) fn compute_value_id(&self, block: &[u8]) -> Digest {
        match self {
            Self::V3(state) => state.compute_value_id(block),
            Self::Current(state) => {
                Header { block_digest: blake3::hash(block).into(), state_digest: state.compute_digest() }
                    .compute_value_id()
            }
        }
    }
}
