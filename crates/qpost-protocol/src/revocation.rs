//! The targets of revocations, and the online keys that may revoke clients.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::admission::{Grant, Order};
use crate::keys::{NetworkId, Signable, Signed, VerifyingKey};
use crate::wire::DIRECTORY_PAGE_ENTRIES;
use crate::{ClientId, ClientSet, ServerId};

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
    pub fn contains_target(&self, order: &Order) -> bool {
        match order {
            Order::RevokeServerGrant(target) => self.servers.contains(target),
            Order::RevokeClientGrant(target, _) => self.clients.contains(target),
            Order::RevokeOnlineKey(key) => self.online_keys.contains(key),
            _ => false,
        }
    }
}

/// The state of a client that online keys have revoked, and the organizer has not. Times are Unix milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum OnlineRevocation {
    /// One of the keys is not revoked. The latest was issued at this time.
    Revoked(u64),
    /// All of the keys are revoked, so the client is refused until the organizer decides. The latest was issued at this time.
    Suspended(u64),
    /// The organizer has voided the orders of the keys that were issued before this time.
    Reinstated(u64),
}

impl OnlineRevocation {
    /// Returns the Unix time in the variant.
    pub fn get_unix_millis(self) -> u64 {
        let (Self::Revoked(unix_millis) | Self::Suspended(unix_millis) | Self::Reinstated(unix_millis)) = self;
        unix_millis
    }

    /// Returns whichever state follows the other.
    pub fn select_later(self, other: Self) -> Self {
        let get_rank = |state: &Self| {
            (state.get_unix_millis(), !matches!(state, Self::Reinstated(_)), matches!(state, Self::Suspended(_)))
        };
        std::cmp::max_by_key(self, other, get_rank)
    }
}

impl Order {
    /// Returns the permit, if an online key signs the order.
    pub fn get_permit(&self) -> Option<&RevocationPermit> {
        if let Self::RevokeClientGrant(_, Some(permit)) = self { Some(&permit.value) } else { None }
    }
}

impl Signed<Order> {
    /// Returns whether the organizer, or an online key with its permit, has signed the order and all values in it.
    pub fn is_authentic(&self, network: NetworkId) -> bool {
        match &self.value {
            Order::RevokeClientGrant(_, Some(permit)) => {
                permit.is_signed_by(network, &network) && self.is_signed_by(network, &permit.value.key)
            }
            Order::SetParameters(parameters) => {
                parameters.is_signed_by(network, &network) && self.is_signed_by(network, &network)
            }
            Order::SetRendezvous(rendezvous) => {
                rendezvous.is_signed_by(network, &network) && self.is_signed_by(network, &network)
            }
            Order::AddMailbox(mailbox) => mailbox.is_authentic(network) && self.is_signed_by(network, &network),
            Order::SetAnnouncers(announcers) => {
                announcers.is_signed_by(network, &network) && self.is_signed_by(network, &network)
            }
            _ => self.is_signed_by(network, &network),
        }
    }
}

/// The clients that one server reports as revoked, by the signer of their orders.
#[derive(Default)]
pub struct RevokedClients {
    /// The signature proves these.
    pub by_organizer: ClientSet,
    /// The ledger may have refused these, because the key's permit was expired, revoked or used up.
    pub by_online_keys: ClientSet,
    /// The organizer's targets that are not admitted. A restart may have discarded their joins.
    pub unadmitted_by_organizer: BTreeSet<Target<ClientId>>,
    /// The same for online keys.
    pub unadmitted_by_online_keys: BTreeSet<Target<ClientId>>,
    /// Whether an order reinstates a client, so that the result depends on the sequence of the orders.
    pub has_reinstatement: bool,
}

/// Returns the clients that a page of `orders` revokes, up to the first order that is not authentic. An order with a
/// name revokes its identifier only if that is the name of the `admitted` client.
pub fn list_revoked_clients(
    network: NetworkId,
    admitted: &BTreeSet<Target<ClientId>>,
    orders: &[Signed<Order>],
) -> RevokedClients {
    let mut clients = RevokedClients::default();
    for order in orders.iter().take(DIRECTORY_PAGE_ENTRIES).take_while(|order| order.is_authentic(network)) {
        match &order.value {
            Order::RevokeClient(id) => clients.by_organizer.insert(*id),
            Order::RevokeClientGrant(target, None) if admitted.contains(target) => {
                clients.by_organizer.insert(target.id)
            }
            Order::RevokeClientGrant(target, Some(_)) | Order::SuspendClient(target, _)
                if admitted.contains(target) =>
            {
                clients.by_online_keys.insert(target.id)
            }
            Order::RevokeClientGrant(target, None) => clients.unadmitted_by_organizer.insert(target.clone()),
            Order::RevokeClientGrant(target, Some(_)) | Order::SuspendClient(target, _) => {
                clients.unadmitted_by_online_keys.insert(target.clone())
            }
            order => {
                clients.has_reinstatement |= matches!(order, Order::ReinstateClient(..));
                continue;
            }
        };
    }
    clients
}
