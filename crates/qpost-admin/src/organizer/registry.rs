//! The organizer's record of invitations, and the rules for new ones.

use std::collections::BTreeSet;

use qpost_protocol::admission::Endpoint;
use qpost_protocol::ids::DenseId;
use qpost_protocol::parameters::{Parameters, get_threshold};
use qpost_protocol::{ClientId, ServerId};
use serde::{Deserialize, Serialize};

use super::name::{compute_name_key, normalize_name};
use crate::error::AdminError;
use crate::monitor::Membership;

/// An invited server or client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitee {
    /// A client's name, or the name of a server's operator.
    pub name: String,
    /// The expiry of the latest invitation.
    pub expiry_unix_millis: u64,
    /// Whether the organizer has signed a revocation.
    pub is_revoked: bool,
    /// A server's endpoint, once the organizer has confirmed its admission.
    pub endpoint: Option<Endpoint>,
    /// Whether a confirmed server is missing from the latest imported membership.
    pub is_absent: bool,
}

impl Invitee {
    fn new(name: String, expiry_unix_millis: u64) -> Self {
        Self { name, expiry_unix_millis, is_revoked: false, endpoint: None, is_absent: false }
    }

    fn is_present(&self) -> bool {
        self.endpoint.is_some() && !self.is_absent
    }
}

/// Everything that the organizer has signed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registry {
    /// The latest parameters, or `None` before founding.
    pub parameters: Option<Parameters>,
    /// The servers, indexed by [`ServerId`].
    pub servers: Vec<Invitee>,
    /// The clients, indexed by [`ClientId`].
    pub clients: Vec<Invitee>,
    /// The latest imported membership.
    pub membership: Membership,
}

impl Registry {
    /// Returns the parameters of a founded network.
    pub fn get_parameters(&self) -> Result<&Parameters, AdminError> {
        let message = "the network is not founded yet: run `qpost network found` first";
        self.parameters.as_ref().ok_or_else(|| AdminError::InvalidState(message.into()))
    }

    /// Returns the endpoints of the confirmed servers that are neither revoked nor absent.
    pub fn list_endpoints(&self) -> Vec<Endpoint> {
        let servers = self.iter_active_servers().filter(|server| server.is_present());
        servers.filter_map(|server| server.endpoint.clone()).collect()
    }

    /// Returns the endpoints of the confirmed servers that are not revoked.
    pub fn list_known_endpoints(&self) -> Vec<Endpoint> {
        self.iter_active_servers().filter_map(|server| server.endpoint.clone()).collect()
    }

    /// Returns the latest client that was invited as `name`.
    pub fn find_client(&self, name: &str) -> Result<ClientId, AdminError> {
        let key = compute_name_key(name);
        let index = self.clients.iter().rposition(|client| compute_name_key(&client.name) == key);
        index
            .and_then(ClientId::from_index)
            .ok_or_else(|| AdminError::InvalidInput(format!("no client named {name:?} was invited")))
    }

    /// Returns an error that names an operator with more than 20% of the servers, if there is one.
    pub fn check_operator_limits(&self) -> Result<(), AdminError> {
        let keys = self.compute_operator_keys();
        keys.iter().try_for_each(|(key, server)| check_operator_limit(&keys, key, &server.name))
    }

    pub(super) fn get_server_mut(&mut self, id: ServerId) -> Result<&mut Invitee, AdminError> {
        let server = self.servers.get_mut(id.to_index());
        server.ok_or_else(|| AdminError::InvalidInput(format!("no server with id {id} was invited")))
    }

    pub(super) fn get_client_mut(&mut self, id: ClientId) -> Result<&mut Invitee, AdminError> {
        let client = self.clients.get_mut(id.to_index());
        client.ok_or_else(|| AdminError::InvalidInput(format!("no client with id {id} was invited")))
    }

    /// Adds a server. Before founding the total is unknown, so founding checks the operator limit.
    pub(super) fn add_server(&mut self, operator: &str, expiry_unix_millis: u64) -> Result<ServerId, AdminError> {
        let name = normalize_name(operator).map_err(AdminError::InvalidInput)?;
        let id = ServerId::from_index(self.servers.len())
            .ok_or_else(|| AdminError::InvalidState("all 65,536 server ids are used".into()))?;
        self.servers.push(Invitee::new(name.clone(), expiry_unix_millis));
        if self.parameters.is_some() {
            check_operator_limit(&self.compute_operator_keys(), &compute_name_key(&name), &name)?;
        }
        Ok(id)
    }

    /// Adds clients. The name of a revoked client may be used again, but its mailbox may not.
    pub(super) fn add_clients(
        &mut self,
        names: &[String],
        expiry_unix_millis: u64,
    ) -> Result<Vec<ClientId>, AdminError> {
        let capacity = self.parameters.as_ref().map_or(u32::MAX as usize, |parameters| parameters.client_capacity);
        let free_count = capacity.saturating_sub(self.clients.len());
        if names.len() > free_count {
            return Err(AdminError::InvalidState(format!(
                "cannot invite {} clients: only {free_count} of the network's {capacity} mailboxes are free; \
                 add more with `qpost network set-parameters --client-capacity`",
                names.len()
            )));
        }
        let active_clients = self.clients.iter().filter(|client| !client.is_revoked);
        let mut keys: BTreeSet<String> = active_clients.map(|client| compute_name_key(&client.name)).collect();
        let mut ids = Vec::with_capacity(names.len());
        for name in names {
            let name = normalize_name(name).map_err(AdminError::InvalidInput)?;
            if !keys.insert(compute_name_key(&name)) {
                return Err(AdminError::InvalidInput(format!("a client named {name:?} is already invited")));
            }
            ids.push(ClientId(self.clients.len() as u32));
            self.clients.push(Invitee::new(name, expiry_unix_millis));
        }
        Ok(ids)
    }

    fn iter_active_servers(&self) -> impl Iterator<Item = &Invitee> {
        self.servers.iter().filter(|server| !server.is_revoked)
    }

    fn compute_operator_keys(&self) -> Vec<(String, &Invitee)> {
        self.iter_active_servers().map(|server| (compute_name_key(&server.name), server)).collect()
    }
}

/// The offline organizer cannot see which invitations were used, so this assumes the worst case:
/// the operator has used all of its invitations, and the others only those that are confirmed and not absent.
fn check_operator_limit(servers: &[(String, &Invitee)], operator_key: &str, operator: &str) -> Result<(), AdminError> {
    let operator_count = servers.iter().filter(|(key, _)| key == operator_key).count();
    let server_count = servers.iter().filter(|(key, server)| key == operator_key || server.is_present()).count();
    if operator_count > get_threshold(server_count) {
        return Err(AdminError::OperatorLimit { operator: operator.to_owned(), operator_count, server_count });
    }
    Ok(())
}
