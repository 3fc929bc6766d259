//! The targets of revocations, and the online keys that may revoke clients.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::protocol::admission::{Grant, Order};
use crate::protocol::keys::{NetworkId, Signable, Signed, VerifyingKey};
use crate::protocol::restart::Restart;
use crate::protocol::{ClientId, ServerId};

/// An invitee. The identifier alone is ambiguous, because an old copy of the organizer's directory assigns it again.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Target<Id> {
    /// The identifier in the grant.
    pub id: Id,
    /// The name in the grant.
    pub name: String,
}

impl<Id: Copy> From<&Grant<Id>> for Target<Id> {
    fn from(grant: &Grant<Id>) -> Self {
        Self { id: grant.id, name: grant.name.clone() }
    }
}

/// The organizer's permission for an online key to revoke clients.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevocationPermit {
    /// The online key.
    pub key: VerifyingKey,
    /// The Unix time after which the ledger refuses the key's orders.
    pub expiry_unix_millis: u64,
    /// The most orders of the key that the ledger accepts. It bounds the damage that a stolen key does.
    pub max_order_count: u32,
}

impl Signable for RevocationPermit {
    const DOMAIN: &'static str = "revocation permit";
}

/// The targets of the orders that are in effect, whether or not they had joined.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevokedTargets {
    /// Of [`Order::RevokeServerGrant`].
    pub servers: BTreeSet<Target<ServerId>>,
    /// Of [`Order::RevokeClientGrant`].
    pub clients: BTreeSet<Target<ClientId>>,
    /// Of [`Order::RevokeOnlineKey`].
    pub online_keys: BTreeSet<VerifyingKey>,
}

impl RevokedTargets {
    /// Returns whether the target of `order` is among these.
    pub(crate) fn contains_target(&self, order: &Order) -> bool {
        match order {
            Order::RevokeServerGrant(target) => self.servers.contains(target),
            Order::RevokeClientGrant(target, _) => self.clients.contains(target),
            Order::RevokeOnlineKey(key) => self.online_keys.contains(key),
            _ => false,
        }
    }
}

impl Signed<Order> {
    /// Returns whether the organizer, or an online key with its permit, has signed the order and all values in it.
    pub(crate) fn is_authentic(&self, network: NetworkId) -> bool {
        match &self.value {
            Order::RevokeClientGrant(_, Some(permit)) => {
                permit.is_signed_by(network, &network) && self.is_signed_by(network, &permit.value.key)
            }
            Order::SetParameters(parameters)
            | Order::Restart(Restart { parameters, .. })
            | Order::ExtendedRestart(Restart { parameters, .. }, _) => {
                parameters.is_signed_by(network, &network) && self.is_signed_by(network, &network)
            }
            _ => self.is_signed_by(network, &network),
        }
    }
}
