//! The signatures of revocations, and of the online keys that may revoke clients.

use std::collections::BTreeSet;
use std::time::Duration;

use qpost_protocol::admission::Order;
use qpost_protocol::keys::{Secret, SigningKey, VerifyingKey};
use qpost_protocol::revocation::{OnlineRevocation, RevocationPermit};
use qpost_protocol::{ClientId, ServerId};

use super::Organizer;
use super::name::compute_name_key;
use super::operators::derive_operator_seed;
use super::registry::{Invitee, Registry, Revocation};
use crate::error::AdminError;
use crate::order::OrderFile;
use crate::revocation_key::RevocationKey;

/// What one order revokes.
#[derive(Clone, Debug, Default)]
pub struct RevocationTargets {
    /// Servers and slots.
    pub servers: Vec<ServerId>,
    /// Servers and slots, each with every other slot of its operator grant.
    pub operators: Vec<ServerId>,
    /// Clients, each with all of its mailboxes.
    pub clients: Vec<ClientId>,
    /// Whether it revokes every online key and monitoring credential.
    pub has_online_keys: bool,
    /// Whether it makes every imported revocation by an online key permanent.
    pub has_online_revocations: bool,
}

fn derive_operator_key(seed: &Secret, slot: &Invitee) -> VerifyingKey {
    SigningKey::from_seed(&derive_operator_seed(seed, &slot.name, slot.expiry_unix_millis)).get_verifying_key()
}

fn list_active_name_keys(registry: &Registry) -> BTreeSet<String> {
    registry.iter_active_mailboxes().map(|client| compute_name_key(&client.name)).collect()
}

/// Records the reinstatement of all mailboxes of the client `id`.
fn reinstate_client(registry: &mut Registry, id: ClientId) -> Result<(), AdminError> {
    let (client, cutoff) = (registry.get_client_mut(id)?.clone(), registry.online_key_cutoff_unix_millis);
    let mailboxes = registry.find_mailboxes(id);
    let is_replaced = mailboxes.iter().any(|&index| registry.clients[index].is_revoked())
        && list_active_name_keys(registry).contains(&compute_name_key(&client.name));
    let has_revocation = mailboxes.iter().any(|&index| registry.clients[index].revocation != Revocation::None);
    for index in mailboxes {
        let mailbox = &mut registry.clients[index];
        let cause = match mailbox.revocation {
            Revocation::None if !has_revocation => {
                "no imported members file shows it as suspended: run `qpost network import-members`"
            }
            Revocation::Signed | Revocation::Confirmed => "its revocation is permanent: invite the name again",
            Revocation::Online(_) if is_replaced => "its name has been invited again",
            Revocation::Online(state) if mailbox.is_revoked() && state.get_unix_millis() >= cutoff => {
                "this directory has not revoked the key that revoked it: run `qpost network revoke --online-keys` first"
            }
            // The key may have revoked the client's other mailboxes after the import.
            Revocation::None | Revocation::Online(_) => {
                mailbox.revocation = Revocation::Online(OnlineRevocation::Reinstated(cutoff));
                continue;
            }
        };
        return Err(AdminError::InvalidInput(format!(
            "cannot reinstate client {:?} (id {id}), because {cause}",
            client.name
        )));
    }
    Ok(())
}

impl Organizer {
    /// Signs the revocation of `targets`. The order also has every earlier revocation that is not confirmed, in case that
    /// was never submitted.
    pub fn revoke_targets(&mut self, targets: &RevocationTargets) -> Result<OrderFile, AdminError> {
        let (unix_millis, seed) = (self.environment.clock.get_unix_millis(), self.seed.clone());
        let orders = self.update_registry(|registry| {
            for &id in targets.servers.iter().chain(&targets.operators) {
                registry.get_server_mut(id)?.revocation = Revocation::Signed;
            }
            for &id in &targets.clients {
                registry.get_client_mut(id)?;
                for index in registry.find_mailboxes(id) {
                    registry.clients[index].revocation = Revocation::Signed;
                }
            }
            // Another copy of the directory may have signed further slots of a grant, and further online keys.
            for slot in
                targets.operators.iter().map(|id| &registry.servers[usize::from(id.0)]).filter(|server| server.is_slot)
            {
                registry.revoked_operator_keys.insert(derive_operator_key(&seed, slot));
            }
            // A client whose name has been invited again cannot be reinstated.
            let active_keys = list_active_name_keys(registry);
            for mut indices in registry.group_mailboxes() {
                let is_replaced = active_keys.contains(&compute_name_key(&registry.clients[indices[0]].name));
                indices.retain(|&index| !registry.clients[index].is_revoked_permanently());
                if indices.iter().any(|&index| registry.clients[index].is_revoked())
                    && (targets.has_online_revocations || is_replaced)
                {
                    indices.into_iter().for_each(|index| registry.clients[index].revocation = Revocation::Signed);
                }
            }
            if targets.has_online_keys {
                let latest_unix_millis =
                    registry.online_key_times.values().copied().fold(registry.online_key_cutoff_unix_millis, u64::max);
                registry.online_key_cutoff_unix_millis = unix_millis.max(latest_unix_millis.saturating_add(1));
                registry.online_keys.iter_mut().for_each(|(_, revocation)| *revocation = Revocation::Signed);
            }
            Ok(registry.list_unconfirmed_revocations())
        })?;
        if orders.is_empty() {
            return Err(AdminError::InvalidInput(
                "there is nothing to revoke: pass --client, --client-id, --server, --operator or --online-keys".into(),
            ));
        }
        Ok(self.sign_orders(orders))
    }

    /// Signs the revocations that are not confirmed, including those of replaced invitations, if there are any.
    pub fn sign_unconfirmed_revocations(&self) -> Option<OrderFile> {
        let orders = self.registry.list_unconfirmed_revocations();
        (!orders.is_empty()).then(|| self.sign_orders(orders))
    }

    /// Signs the reinstatement of suspended `clients`, and every earlier revocation that is not confirmed.
    pub fn reinstate_clients(&mut self, clients: &[ClientId]) -> Result<OrderFile, AdminError> {
        let orders = self.update_registry(|registry| {
            clients.iter().try_for_each(|&id| reinstate_client(registry, id))?;
            Ok(registry.list_unconfirmed_revocations())
        })?;
        Ok(self.sign_orders(orders))
    }

    /// Returns the orders that replace what delegated keys have put on the ledger, which a restart can discard: the
    /// registrations of the valid online keys and operator keys, and a suspension for each imported online revocation.
    pub(super) fn list_discardable_orders(&self) -> Vec<Order> {
        let registry = &self.registry;
        let valid_keys = registry.online_keys.iter().filter(|&&(_, revocation)| revocation == Revocation::None);
        let times = valid_keys.filter_map(|(key, _)| registry.online_key_times.get_key_value(key));
        let slots = registry.servers.iter().filter(|server| server.is_slot && server.is_active());
        let operator_keys = BTreeSet::from_iter(slots.map(|slot| derive_operator_key(&self.seed, slot)));
        (times.map(|(&key, &unix_millis)| Order::RegisterOnlineKey(key, unix_millis)))
            .chain(operator_keys.into_iter().map(Order::RegisterOperatorKey))
            .chain(registry.iter_online_orders().filter(|order| matches!(order, Order::SuspendClient(..))))
            .collect()
    }

    /// Signs the revocation of one server.
    pub fn revoke_server(&mut self, id: ServerId) -> Result<OrderFile, AdminError> {
        self.revoke_targets(&RevocationTargets { servers: vec![id], ..Default::default() })
    }

    /// Signs the revocation of one client.
    pub fn revoke_client(&mut self, id: ClientId) -> Result<OrderFile, AdminError> {
        self.revoke_targets(&RevocationTargets { clients: vec![id], ..Default::default() })
    }

    /// Returns the Unix time in milliseconds with which a new key escapes every earlier revocation of the online keys.
    pub(super) fn get_registration_time(&self) -> u64 {
        self.environment.clock.get_unix_millis().max(self.registry.online_key_cutoff_unix_millis)
    }

    /// Generates an online key that may revoke `max_order_count` mailboxes within `lifetime`.
    pub fn authorize_revoker(&mut self, max_order_count: u32, lifetime: Duration) -> Result<RevocationKey, AdminError> {
        let seed = Secret::generate(&mut self.environment.entropy.create_rng());
        let key = SigningKey::from_seed(&seed).get_verifying_key();
        let unix_millis = self.get_registration_time();
        self.update_registry(|registry| {
            registry.online_keys.push((key, Revocation::None));
            registry.online_key_times.insert(key, unix_millis);
            registry.get_parameters().map(drop)
        })?;
        let permit = RevocationPermit { key, expiry_unix_millis: self.compute_expiry(lifetime), max_order_count };
        let permit = self.signing_key.sign_value(self.get_network(), permit);
        let registration = Order::RegisterOnlineKey(key, unix_millis);
        let registration = Some(self.signing_key.sign_value(self.get_network(), registration));
        Ok(RevocationKey { permit, seed, registration, credential: self.authorize_monitor(lifetime) })
    }
}
