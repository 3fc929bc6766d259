//! The snapshots that 0.1.0, 0.2.0 and 0.3.0 stored. Decoding verifies no signature.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ledger::LedgerState;
use crate::ledger::activation::Activation;
use crate::ledger::upgrade::Extension;
use crate::protocol::admission::{ClientAdmission, Order};
use crate::protocol::certificate::Certificate;
use crate::protocol::chain::{ChainElement, EpochCertificate};
use crate::protocol::codec::decode_record;
use crate::protocol::keys::Signed;

const V1_SNAPSHOT_VERSION: u8 = 8;
const V2_SNAPSHOT_VERSION: u8 = 9;
const V3_SNAPSHOT_VERSION: u8 = 10;

/// A state, with the fields that its own encoding omits.
#[derive(Serialize, Deserialize)]
pub struct StoredState(Arc<LedgerState>, Vec<ClientAdmission>, Option<Extension>, Option<Activation>);

impl From<Arc<LedgerState>> for StoredState {
    fn from(state: Arc<LedgerState>) -> Self {
        let (extension, activation) = (state.find_extension().cloned(), state.find_activation().cloned());
        Self(state.clone(), state.directory.get_admissions().to_vec(), extension, activation)
    }
}

impl From<StoredState> for LedgerState {
    fn from(StoredState(state, clients, extension, activation): StoredState) -> Self {
        let mut state = Arc::unwrap_or_clone(state);
        // The hash does not cover an extension that is not marked as upgraded.
        state.extension = extension.filter(|extension| extension.is_upgraded).unwrap_or_default();
        state.activation = activation.filter(|activation| activation.is_activated).unwrap_or_default();
        state.directory = Arc::new(clients.into_iter().collect());
        state.rebuild_revocation_index();
        state
    }
}

/// What authenticates the base state of a snapshot.
#[derive(Deserialize)]
pub enum BaseProof {
    None,
    /// The certificate of the state's pending statement: the second field, or else that of the element.
    Statement(Box<ChainElement>, Option<Box<EpochCertificate>>),
    /// An order that names the state's hash. The blocks follow the state after the order.
    Restart(Box<Signed<Order>>),
}

/// A base state, and the decided blocks after it.
pub struct Snapshot {
    pub base: LedgerState,
    pub proof: BaseProof,
    pub blocks: Vec<(Vec<u8>, Certificate)>,
}

impl Snapshot {
    /// Returns `None` if `record` is damaged or malformed, or has no version of those releases.
    pub fn decode_snapshot(record: &[u8]) -> Option<Self> {
        let (((state, clients, proof, blocks), extension), activation) = match *record.first()? {
            V1_SNAPSHOT_VERSION => ((decode_record(V1_SNAPSHOT_VERSION, record).ok()?, None), None),
            V2_SNAPSHOT_VERSION => (decode_record(V2_SNAPSHOT_VERSION, record).ok()?, None),
            _ => decode_record(V3_SNAPSHOT_VERSION, record).ok()?,
        };
        Some(Self { base: StoredState(state, clients, extension, activation).into(), proof, blocks })
    }
}
