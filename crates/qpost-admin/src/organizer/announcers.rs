//! The order that sets the announcers.

use qpost_protocol::admission::Order;
use qpost_protocol::announcers::{Announcers, MAX_ANNOUNCERS};
use qpost_protocol::ids::DenseId;
use qpost_protocol::revocation::Target;

use super::Organizer;
use crate::error::AdminError;
use crate::order::OrderFile;

impl Organizer {
    /// Signs an order that replaces all announcers by the clients with `names`.
    pub fn set_announcers(&mut self, names: &[String]) -> Result<OrderFile, AdminError> {
        self.registry.get_parameters()?;
        let mut clients = Vec::new();
        for name in names {
            let index = self.registry.find_mailboxes(self.registry.find_clients(name)?[0])[0];
            let invitee = &self.registry.clients[index];
            if invitee.is_revoked() {
                return Err(AdminError::InvalidInput(format!("the client {name:?} is revoked, and cannot announce")));
            }
            clients.extend(DenseId::from_index(index).map(|id| Target { id, name: invitee.name.clone() }));
        }
        clients.sort_unstable();
        clients.dedup();
        if clients.len() > MAX_ANNOUNCERS {
            return Err(AdminError::InvalidInput(format!(
                "a network has at most {MAX_ANNOUNCERS} announcers, but {} are given",
                clients.len()
            )));
        }
        let imported = self.registry.membership.get_epoch().and_then(|epoch| epoch.announcers.last());
        let min_version = imported.map_or(0, |term| term.announcers.value.version.saturating_add(1));
        let version = self.environment.clock.get_unix_millis().max(min_version);
        let announcers = self.signing_key.sign_value(self.get_network(), Announcers { version, clients });
        Ok(self.sign_orders(vec![Order::SetAnnouncers(Box::new(announcers))]))
    }
}
