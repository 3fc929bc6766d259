//! The organizer's directory: the signing key and the registry. Nothing here uses the network.

mod monitoring;
mod name;
mod registry;
mod restart;
mod roster;
mod settings;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qpost_protocol::admission::{ClientAdmission, Endpoint, Genesis, Grant, Invitation, Order, ServerAdmission};
use qpost_protocol::chain::{ChainPosition, SignerSet};
use qpost_protocol::codec::{decode_record, encode_record};
use qpost_protocol::ids::DenseId;
use qpost_protocol::keys::{NetworkId, Secret, Signable, Signed, SigningKey};
use qpost_protocol::parameters::{MIN_SERVERS, get_threshold};
use qpost_protocol::{ClientId, ServerId};
use qpost_runtime::Environment;
use rand::seq::IndexedRandom;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::registry::{Invitee, Registry};
pub use self::roster::{format_invitations, read_roster};
pub(crate) use self::settings::derive_parameters;
pub use self::settings::{FoundingOptions, ParameterChanges, compute_default_capacity};
use crate::error::{AdminError, IoContext};
use crate::order::{Confirmers, OrderFile};

/// The file that holds the organizer's private key.
pub const ORGANIZER_KEY_FILE: &str = "organizer.key";
const REGISTRY_FILE: &str = "registry.bin";
const GENESIS_FILE: &str = "genesis.bin";
const FORMAT_VERSION: u8 = 2;
/// The endpoints in an invitation. Each adds about 70 characters to its token.
const BOOTSTRAP_SERVERS: usize = 16;
/// The lifetime of the monitoring credential in an order.
const ORDER_LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);

/// The organizer's key and registry. Each method either stores all of its changes or none.
pub struct Organizer {
    environment: Environment,
    seed: Secret,
    signing_key: SigningKey,
    registry: Registry,
}

impl Organizer {
    /// Generates the key of a new network. It refuses to overwrite an existing key.
    pub fn create(environment: &Environment) -> Result<Self, AdminError> {
        if environment.disk.read_file(ORGANIZER_KEY_FILE).with_operation("read the organizer's key")?.is_some() {
            return Err(AdminError::InvalidState(format!("the directory already holds {ORGANIZER_KEY_FILE}")));
        }
        write_record(environment, REGISTRY_FILE, &Registry::default())?;
        write_record(environment, ORGANIZER_KEY_FILE, &Secret::generate(&mut environment.entropy.create_rng()))?;
        Self::open(environment)
    }

    /// Opens a directory that [`Self::create`] initialized.
    pub fn open(environment: &Environment) -> Result<Self, AdminError> {
        let seed = read_record(environment, ORGANIZER_KEY_FILE)?;
        let registry = read_record(environment, REGISTRY_FILE)?;
        Ok(Self { environment: environment.clone(), signing_key: SigningKey::from_seed(&seed), seed, registry })
    }

    /// Returns the organizer's public key.
    pub fn get_network(&self) -> NetworkId {
        self.signing_key.get_verifying_key()
    }

    /// Returns the registry.
    pub fn get_registry(&self) -> &Registry {
        &self.registry
    }

    /// Returns the genesis that [`Self::found_network`] signed.
    pub fn read_genesis(&self) -> Result<Signed<Genesis>, AdminError> {
        self.registry.get_parameters()?;
        read_record(&self.environment, GENESIS_FILE)
    }

    /// Invites one server for each element of `operators`. The invitations expire after `lifetime`.
    pub fn invite_servers(
        &mut self,
        operators: &[String],
        lifetime: Duration,
    ) -> Result<Vec<Invitation<ServerId>>, AdminError> {
        let expiry = self.compute_expiry(lifetime);
        let ids: Vec<ServerId> =
            self.update_registry(|registry| operators.iter().map(|name| registry.add_server(name, expiry)).collect())?;
        Ok(self.sign_invitations(&ids, &self.registry.servers))
    }

    /// Invites one client for each element of `names` to a founded network.
    pub fn invite_clients(
        &mut self,
        names: &[String],
        lifetime: Duration,
    ) -> Result<Vec<Invitation<ClientId>>, AdminError> {
        self.registry.get_parameters()?;
        self.issue_client_invitations(names, lifetime)
    }

    /// Invites clients, also before founding, when their invitations have no bootstrap list.
    pub(crate) fn issue_client_invitations(
        &mut self,
        names: &[String],
        lifetime: Duration,
    ) -> Result<Vec<Invitation<ClientId>>, AdminError> {
        let expiry = self.compute_expiry(lifetime);
        let ids = self.update_registry(|registry| registry.add_clients(names, expiry))?;
        Ok(self.sign_invitations(&ids, &self.registry.clients))
    }

    /// Signs another invitation for a server that has lost its own or let it expire.
    pub fn reissue_server(&mut self, id: ServerId, lifetime: Duration) -> Result<Invitation<ServerId>, AdminError> {
        let expiry = self.compute_expiry(lifetime);
        self.update_registry(|registry| renew_invitee(registry.get_server_mut(id)?, expiry))?;
        Ok(self.sign_invitations(&[id], &self.registry.servers).remove(0))
    }

    /// Signs another invitation for a client that has lost its own or let it expire.
    pub fn reissue_client(&mut self, id: ClientId, lifetime: Duration) -> Result<Invitation<ClientId>, AdminError> {
        let expiry = self.compute_expiry(lifetime);
        self.update_registry(|registry| renew_invitee(registry.get_client_mut(id)?, expiry))?;
        Ok(self.sign_invitations(&[id], &self.registry.clients).remove(0))
    }

    /// Verifies and records the admissions of servers that have joined. From then on they appear in
    /// bootstrap lists, and count toward the total of the operator limit.
    pub fn confirm_servers(&mut self, admissions: &[ServerAdmission]) -> Result<(), AdminError> {
        self.registry.get_parameters()?;
        let network = self.get_network();
        self.update_registry(|registry| record_admissions(registry, network, admissions))
    }

    /// Verifies the founders' admissions, and signs the genesis. A network is founded once.
    pub fn found_network(
        &mut self,
        servers: Vec<ServerAdmission>,
        options: &FoundingOptions,
    ) -> Result<Signed<Genesis>, AdminError> {
        self.sign_genesis(servers, Vec::new(), options)
    }

    /// Founds the network with `clients`, whose admissions the caller has generated itself.
    pub(crate) fn sign_genesis(
        &mut self,
        mut servers: Vec<ServerAdmission>,
        clients: Vec<ClientAdmission>,
        options: &FoundingOptions,
    ) -> Result<Signed<Genesis>, AdminError> {
        if self.registry.parameters.is_some() {
            return Err(AdminError::InvalidState("the network is already founded".into()));
        }
        let (network, signing_key, environment) =
            (self.get_network(), self.signing_key.clone(), self.environment.clone());
        servers.sort_by_key(ServerAdmission::get_id);
        self.update_registry(|registry| {
            let FoundingOptions { round_duration, start_unix_millis, client_capacity, row_count, changes } = *options;
            record_admissions(registry, network, &servers)?;
            let mut parameters = derive_parameters(servers.len(), client_capacity, round_duration, start_unix_millis)?;
            changes.apply_changes(&mut parameters, servers.len())?;
            registry.check_operator_limits()?;
            registry.parameters = Some(parameters.clone());
            let threshold = get_threshold(servers.len()).max(parameters.min_threshold);
            let keys = servers.iter().map(|server| server.keys.value.first_chain_key).collect();
            let signers =
                signing_key.sign_value(network, SignerSet { position: ChainPosition::default(), threshold, keys });
            let parameters = signing_key.sign_value(network, parameters);
            let genesis = signing_key.sign_value(network, Genesis { parameters, servers, signers, clients, row_count });
            write_record(&environment, GENESIS_FILE, &genesis)?;
            Ok(genesis)
        })
    }

    /// Signs the revocation of a server. It may be repeated to obtain the order again.
    pub fn revoke_server(&mut self, id: ServerId) -> Result<OrderFile, AdminError> {
        self.update_registry(|registry| registry.get_server_mut(id).map(|server| server.is_revoked = true))?;
        Ok(self.sign_order(Order::RevokeServer(id)))
    }

    /// Signs the revocation of a client. It may be repeated to obtain the order again.
    pub fn revoke_client(&mut self, id: ClientId) -> Result<OrderFile, AdminError> {
        self.update_registry(|registry| registry.get_client_mut(id).map(|client| client.is_revoked = true))?;
        Ok(self.sign_order(Order::RevokeClient(id)))
    }

    /// Signs the latest parameters with `changes` and the next serial number.
    pub fn set_parameters(&mut self, changes: &ParameterChanges) -> Result<OrderFile, AdminError> {
        let parameters = self.update_registry(|registry| {
            let mut parameters = registry.get_parameters()?.clone();
            parameters.serial = parameters.serial.saturating_add(1);
            changes.apply_changes(&mut parameters, registry.list_endpoints().len())?;
            Ok(registry.parameters.insert(parameters).clone())
        })?;
        Ok(self.sign_order(Order::SetParameters(self.signing_key.sign_value(self.get_network(), parameters))))
    }

    fn sign_order(&self, order: Order) -> OrderFile {
        let network = self.get_network();
        let confirmers = Confirmers::Membership(Box::new(self.authorize_monitor(ORDER_LIFETIME)));
        OrderFile { network, order: self.signing_key.sign_value(network, order), confirmers }
    }

    fn get_min_threshold(&self) -> usize {
        self.registry.parameters.as_ref().map_or(get_threshold(MIN_SERVERS), |parameters| parameters.min_threshold)
    }

    fn compute_expiry(&self, lifetime: Duration) -> u64 {
        self.environment.clock.get_unix_millis().saturating_add(lifetime.as_millis().try_into().unwrap_or(u64::MAX))
    }

    /// Signs an invitation for each of `ids`, which must be valid indices of `invitees`.
    fn sign_invitations<Id: DenseId + Serialize>(&self, ids: &[Id], invitees: &[Invitee]) -> Vec<Invitation<Id>>
    where
        Grant<Id>: Signable,
    {
        let (network, endpoints) = (self.get_network(), self.registry.list_endpoints());
        let mut rng = self.environment.entropy.create_rng();
        let sign_invitation = |&id: &Id| {
            let Invitee { name, expiry_unix_millis, .. } = invitees[id.to_index()].clone();
            let invitation_seed = self.seed.derive_secret(Grant::<Id>::DOMAIN, &(id, &name, expiry_unix_millis));
            let invitation_key = SigningKey::from_seed(&invitation_seed).get_verifying_key();
            Invitation {
                network,
                grant: self.signing_key.sign_value(network, Grant { id, name, invitation_key, expiry_unix_millis }),
                invitation_seed,
                min_threshold: self.get_min_threshold(),
                checkpoint: self.registry.membership.get_checkpoint(),
                bootstrap: sample_bootstrap(&endpoints, &mut rng),
            }
        };
        ids.iter().map(sign_invitation).collect()
    }

    /// Runs `update` on a copy of the registry, and stores the copy if `update` succeeds.
    fn update_registry<T>(
        &mut self,
        update: impl FnOnce(&mut Registry) -> Result<T, AdminError>,
    ) -> Result<T, AdminError> {
        let mut registry = self.registry.clone();
        let result = update(&mut registry)?;
        write_record(&self.environment, REGISTRY_FILE, &registry)?;
        self.registry = registry;
        Ok(result)
    }
}

/// Returns a random bootstrap list, so that new members spread over all servers.
pub(crate) fn sample_bootstrap(endpoints: &[Endpoint], rng: &mut qpost_runtime::Rng) -> Vec<Endpoint> {
    endpoints.sample(rng, BOOTSTRAP_SERVERS).cloned().collect()
}

fn renew_invitee(invitee: &mut Invitee, expiry_unix_millis: u64) -> Result<(), AdminError> {
    if invitee.is_revoked || invitee.endpoint.is_some() {
        let state = if invitee.is_revoked { "revoked" } else { "already used" };
        return Err(AdminError::InvalidState(format!("the invitation of {:?} is {state}", invitee.name)));
    }
    invitee.expiry_unix_millis = expiry_unix_millis;
    Ok(())
}

fn record_admissions(
    registry: &mut Registry,
    network: NetworkId,
    admissions: &[ServerAdmission],
) -> Result<(), AdminError> {
    let (mut ids, mut addresses, mut keys) = (BTreeSet::new(), BTreeMap::new(), BTreeMap::new());
    for admission in admissions {
        let (id, endpoint) = (admission.get_id(), &admission.keys.value.endpoint);
        let refuse = |cause: &str| Err(AdminError::InvalidInput(format!("the admission of server {id} {cause}")));
        if !admission.is_authentic(network) {
            return refuse("is not signed for this network");
        }
        if !ids.insert(id) {
            return refuse("is given twice");
        }
        if let Some(other_id) = addresses.insert(&endpoint.address, id).or(keys.insert(endpoint.transport_key, id)) {
            return refuse(&format!("has the same address or transport key as server {other_id}"));
        }
        let server = registry.get_server_mut(id)?;
        if server.is_revoked {
            return refuse("is revoked");
        }
        if server.endpoint.get_or_insert_with(|| endpoint.clone()) != endpoint {
            return refuse("differs from the one that was confirmed before");
        }
        server.is_absent = false;
    }
    Ok(())
}

fn write_record<T: Serialize>(environment: &Environment, name: &str, value: &T) -> Result<(), AdminError> {
    environment.disk.replace_file(name, &encode_record(FORMAT_VERSION, value)).with_operation(format!("write {name}"))
}

fn read_record<T: DeserializeOwned>(environment: &Environment, name: &str) -> Result<T, AdminError> {
    let record = environment.disk.read_file(name).with_operation(format!("read {name}"))?;
    let record = record.ok_or_else(|| AdminError::InvalidState(format!("the organizer's directory has no {name}")))?;
    decode_record(FORMAT_VERSION, &record)
        .map_err(|cause| AdminError::InvalidState(format!("cannot read {name}: {cause}")))
}
