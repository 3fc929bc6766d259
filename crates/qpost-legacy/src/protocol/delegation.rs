//! An operator's right to admit one server after another under the same identifiers.
//!
//! The organizer signs one ordinary server grant for each *slot* of the operator. All name the operator's key as their
//! invitation key, and an [`OperatorPermit`] makes that key reusable. The ledger keeps the latest admission of each slot.
//! So the operator never has more servers than slots, and a replacement uses up no identifier.

use serde::{Deserialize, Serialize};

use crate::protocol::Digest;
use crate::protocol::admission::ServerAdmission;
use crate::protocol::codec::hash_value;
use crate::protocol::keys::{NetworkId, Signable, Signed, VerifyingKey};

/// The organizer's statement that the grants with this invitation key are slots.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorPermit {
    /// The operator's public key.
    pub operator_key: VerifyingKey,
}

impl Signable for OperatorPermit {
    const DOMAIN: &'static str = "operator permit";
}

/// An operator's assignment of a slot to one admission.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotAssignment {
    /// The [`compute_admission_digest`] of the admission.
    pub admission_digest: Digest,
    /// The time of signing. A later assignment of the slot supersedes this one.
    pub unix_millis: u64,
}

impl Signable for SlotAssignment {
    const DOMAIN: &'static str = "slot assignment";
}

/// Returns the hash by which a [`SlotAssignment`] names `admission`.
pub(crate) fn compute_admission_digest(admission: &ServerAdmission) -> Digest {
    hash_value("server admission", admission)
}

/// The proof that an admission may replace the earlier ones of its identifier.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delegation {
    /// Signed by the organizer.
    pub permit: Signed<OperatorPermit>,
    /// Signed by the operator.
    pub assignment: Signed<SlotAssignment>,
}

impl Delegation {
    /// Returns whether this belongs to `admission`, and both signatures are valid in `network`.
    pub(crate) fn is_authentic(&self, network: NetworkId, admission: &ServerAdmission) -> bool {
        let operator_key = self.permit.value.operator_key;
        operator_key == admission.grant.value.invitation_key
            && self.assignment.value.admission_digest == compute_admission_digest(admission)
            && self.permit.is_signed_by(network, &network)
            && self.assignment.is_signed_by(network, &operator_key)
    }
}
