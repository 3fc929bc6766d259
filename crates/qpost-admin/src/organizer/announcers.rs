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
            let id = self.registry.find_client(name)?;
            if self.registry.find_mailboxes(id).into_iter().any(|index| self.registry.clients[index].is_revoked()) {
                return Err(AdminError::InvalidInput(format!("the client {name:?} is revoked, and cannot announce")));
            }
            clients.push(Target { id, name: self.registry.clients[id.to_index()].name.clone() });
        }
        clients.sort_unstable();
        clients.dedup();
        if clients.len() > MAX_ANNOUNCERS {
            return Err(AdminError::InvalidInput(format!(
                "a network has at most {MAX_ANNOUNCERS} announcers, but {} are given",
                clients.len()
            )));
        }
        let min_version = self.registry.announcers.as_ref().map_or(0, |latest| latest.version.saturating_add(1));
        let announcers = Announcers { version: self.environment.clock.get_unix_millis().max(min_version), clients };
        self.update_registry(|registry| Ok(registry.announcers.replace(announcers.clone())))?;
        Ok(self.sign_orders(vec![self.create_announcers_order(announcers)]))
    }

    pub(super) fn create_announcers_order(&self, announcers: Announcers) -> Order {
        Order::SetAnnouncers(Box::new(self.signing_key.sign_value(self.get_network(), announcers)))
    }
}
