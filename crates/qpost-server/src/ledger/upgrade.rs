//! The upgrade of a ledger that 0.1.0 started, and the state that later releases added.
//!
//! The blocks of 0.1.0 are replayed, and the hashes of their states are signed. So they keep the rules of 0.1.0, and
//! the first block that this release proposes after them starts with [`Transaction::Upgrade`](super::Transaction).

use std::collections::BTreeMap;
use std::sync::Arc;

use qpost_protocol::ServerId;
use qpost_protocol::admission::Grant;
use qpost_protocol::delegation::SlotAssignment;
use qpost_protocol::keys::{Signed, VerifyingKey};
use qpost_protocol::revocation::RevokedTargets;
use serde::{Deserialize, Serialize};

use super::state::LedgerState;

/// The state that 0.1.0 lacks. Until the upgrade it has its default value, and is neither hashed nor stored.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Extension {
    is_upgraded: bool,
    /// The grants of the servers that have departed or were revoked.
    pub former_grants: Arc<BTreeMap<ServerId, Signed<Grant<ServerId>>>>,
    /// The latest assignment of each operator's slot.
    pub slot_assignments: Arc<BTreeMap<ServerId, SlotAssignment>>,
    pub revoked_targets: Arc<RevokedTargets>,
    /// The orders that each online key has had applied.
    pub online_order_counts: BTreeMap<VerifyingKey, u32>,
}

impl LedgerState {
    /// Returns whether the rules of this release apply, and not those of 0.1.0.
    pub fn is_upgraded(&self) -> bool {
        self.extension.is_upgraded
    }

    /// Returns the extension if it is a part of the replicated state.
    pub(super) fn find_extension(&self) -> Option<&Extension> {
        self.is_upgraded().then_some(&self.extension)
    }

    /// Converts a state of 0.1.0.
    pub(super) fn apply_upgrade(&mut self) {
        self.extension.is_upgraded = true;
    }
}
