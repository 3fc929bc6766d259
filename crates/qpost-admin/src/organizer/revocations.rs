//! The signatures of revocations, and of the online keys that may revoke clients.

use std::time::Duration;

use qpost_protocol::admission::Order;
use qpost_protocol::keys::{Secret, SigningKey};
use qpost_protocol::revocation::RevocationPermit;
use qpost_protocol::{ClientId, ServerId};

use super::Organizer;
use super::operators::derive_operator_seed;
use super::registry::Revocation;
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
                let mailboxes = registry.find_mailboxes(id);
                registry.clients[mailboxes].iter_mut().for_each(|client| client.revocation = Revocation::Signed);
            }
            // Another copy of the directory may have signed further slots of a grant, and further online keys.
            for slot in
                targets.operators.iter().map(|id| &registry.servers[usize::from(id.0)]).filter(|server| server.is_slot)
            {
                let operator_seed = derive_operator_seed(&seed, &slot.name, slot.expiry_unix_millis);
                registry.revoked_operator_keys.insert(SigningKey::from_seed(&operator_seed).get_verifying_key());
            }
            if targets.has_online_keys {
                registry.online_key_cutoff_unix_millis =
                    unix_millis.max(registry.online_key_cutoff_unix_millis.saturating_add(1));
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
