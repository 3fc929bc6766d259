//! Permanent statements: the signed values that stay in effect when a restart discards the blocks that recorded them.
//!
//! After [`Hello::Statements`](crate::wire::Hello::Statements), the initiator sends a list of [`StatementId`]s, the server
//! answers with those that it lacks, and the initiator sends a list of [`Statement`]s.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::admission::{Order, ServerAdmission};
use crate::codec::hash_value;
use crate::delegation::Delegation;
use crate::keys::{NetworkId, Signable, Signature, Signed, VerifyingKey};
use crate::{Digest, ServerId};

/// The most identifiers in one offer.
pub const MAX_OFFERED_IDS: usize = 4096;
/// The most statements in one offer.
pub const MAX_OFFERED_STATEMENTS: usize = 128;

/// A server's claim that its ledger has applied the online key's order with this [digest](Order::compute_digest).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation(pub Digest);

impl Signable for Attestation {
    const DOMAIN: &'static str = "order attestation";
}

/// An order of an online key, with the evidence that a ledger applied it while it regarded the key as valid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderCertificate {
    /// The order.
    pub order: Signed<Order>,
    /// The signatures of its [`Attestation`], by the key of each *witness*.
    pub signatures: BTreeMap<VerifyingKey, Signature>,
}

impl OrderCertificate {
    /// Returns whether an online key has signed the order, and all signatures are valid in `network`.
    pub fn is_authentic(&self, network: NetworkId) -> bool {
        let value = Attestation(self.order.value.compute_digest());
        self.order.value.get_permit().is_some()
            && self.order.is_authentic(network)
            && self.signatures.iter().all(|(key, &signature)| Signed { value, signature }.is_signed_by(network, key))
    }
}

/// A permanent statement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Statement {
    /// An order of the organizer, other than a restart.
    Order(Box<Signed<Order>>),
    /// An order of an online key.
    OnlineOrder(Box<OrderCertificate>),
    /// An operator's assignment of a slot.
    Slot(Box<(ServerAdmission, Delegation)>),
}

/// Identifies the statements that supersede each other. A set keeps one per key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StatementKey {
    /// The order with this digest.
    Order(Digest),
    /// Any order for parameters.
    Parameters,
    /// Any assignment of this slot by this operator key.
    Slot(ServerId, VerifyingKey),
}

/// A key, and the version by which the statements with that key are ordered.
pub type StatementId = (StatementKey, u64);

impl Statement {
    /// Returns `None` if `order` is a restart.
    pub fn from_order(order: Signed<Order>) -> Option<Self> {
        if order.value.get_permit().is_some() {
            return Some(Self::OnlineOrder(Box::new(OrderCertificate { order, signatures: BTreeMap::new() })));
        }
        (order.value.is_access_order() || matches!(order.value, Order::SetParameters(_)))
            .then(|| Self::Order(Box::new(order)))
    }

    /// Returns the identifier.
    pub fn compute_id(&self) -> StatementId {
        match self {
            Self::Order(order) => match &order.value {
                Order::SetParameters(parameters) => (StatementKey::Parameters, parameters.value.serial.into()),
                order => (StatementKey::Order(order.compute_digest()), 0),
            },
            Self::OnlineOrder(certificate) => (StatementKey::Order(certificate.order.value.compute_digest()), 0),
            Self::Slot(slot) => {
                let (admission, Delegation { permit, assignment }) = &**slot;
                (StatementKey::Slot(admission.get_id(), permit.value.operator_key), assignment.value.unix_millis)
            }
        }
    }
}

impl Order {
    /// Returns the hash that identifies the order.
    pub fn compute_digest(&self) -> Digest {
        hash_value("order identifier", self)
    }

    /// Returns whether only the organizer can sign the order, and it changes only which parties, mailboxes and keys are
    /// accepted, where they find the network, or who announces.
    pub fn is_access_order(&self) -> bool {
        match self {
            Self::RevokeServer(_)
            | Self::RevokeClient(_)
            | Self::RevokeServerGrant(_)
            | Self::RevokeClientGrant(_, None)
            | Self::RevokeOnlineKey(_)
            | Self::RevokeOnlineKeysBefore(_)
            | Self::RegisterOnlineKey(..)
            | Self::RevokeOperatorKey(_)
            | Self::RevokeInvitation(_)
            | Self::SuspendClient(..)
            | Self::ReinstateClient(..)
            | Self::RegisterOperatorKey(_)
            | Self::SetRendezvous(_)
            | Self::AddMailbox(_)
            | Self::SetAnnouncers(_) => true,
            // These two are statements with rules of their own.
            Self::RevokeClientGrant(_, Some(_)) | Self::SetParameters(_) => false,
            Self::V2Restart(retired) | Self::V3Restart(retired) => match *retired {},
        }
    }
}
