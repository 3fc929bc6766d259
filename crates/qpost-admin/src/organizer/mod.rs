//! The organizer's directory: the signing key and the registry. Nothing here uses the network.

mod announcers;
mod mailboxes;
mod monitoring;
mod name;
mod operators;
mod registry;
mod rendezvous;
mod restart;
mod revocations;
mod roster;
mod settings;
mod sheet;
mod storage;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU8;
use std::time::Duration;

use qpost_client::{KeystoreError, Passphrase, PassphraseSource};
use qpost_protocol::admission::{ClientAdmission, Endpoint, Genesis, Grant, Invitation, Order, ServerAdmission};
use qpost_protocol::chain::{ChainPosition, SignerSet};
use qpost_protocol::ids::DenseId;
use qpost_protocol::keys::{NetworkId, Secret, Signable, Signed, SigningKey, VerifyingKey};
use qpost_protocol::parameters::{
    MIN_SERVERS, Parameters, derive_order_capacity_limit, get_healthy_quorum, get_max_client_capacity, get_threshold,
};
use qpost_protocol::{ClientId, ServerId};
use qpost_runtime::Environment;
use rand::seq::IndexedRandom;
use serde::Serialize;

pub use self::operators::OperatorGrant;
pub use self::registry::{Invitee, Registry, Revocation, SheetKind};
pub use self::revocations::RevocationTargets;
pub use self::roster::RosterImport;
pub(crate) use self::settings::derive_parameters;
pub use self::settings::{FoundingOptions, ParameterChanges, compute_default_capacity};
pub use self::sheet::Sheet;
pub use self::storage::ORGANIZER_KEY_FILE;
use crate::error::AdminError;
use crate::order::{Confirmers, OrderFile};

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
    /// Those of [`Registry::unwritten_names`] whose tokens this instance has returned.
    returned_names: BTreeSet<(SheetKind, String)>,
}

impl Organizer {
    /// Generates the key of a new network, without a passphrase.
    pub fn create(environment: &Environment) -> Result<Self, AdminError> {
        Self::create_protected(environment, || Ok(None))
    }

    /// Generates the key of a new network. It refuses a directory that has any file of an existing one.
    pub fn create_protected(
        environment: &Environment,
        choose_passphrase: impl FnOnce() -> Result<Option<Passphrase>, KeystoreError>,
    ) -> Result<Self, AdminError> {
        if let Some(name) = storage::find_existing_file(environment)? {
            return Err(AdminError::InvalidState(format!(
                "the directory already holds {name}: a new network needs a new directory"
            )));
        }
        let (passphrase, seed) = (choose_passphrase()?, Secret::generate(&mut environment.entropy.create_rng()));
        storage::write_registry(environment, &Registry::default())?;
        storage::write_key(environment, &seed, passphrase.as_ref())?;
        Self::from_seed(environment, seed)
    }

    /// Opens a directory whose key has no passphrase.
    pub fn open(environment: &Environment) -> Result<Self, AdminError> {
        Self::open_protected(environment, Passphrase::refuse_request)
    }

    /// Opens a directory. It calls `get_passphrase` only if the key has a passphrase.
    pub fn open_protected(environment: &Environment, get_passphrase: PassphraseSource) -> Result<Self, AdminError> {
        Self::from_seed(environment, storage::read_key(environment, get_passphrase)?)
    }

    fn from_seed(environment: &Environment, seed: Secret) -> Result<Self, AdminError> {
        let registry = storage::read_registry(environment)?;
        Ok(Self {
            environment: environment.clone(),
            signing_key: SigningKey::from_seed(&seed),
            seed,
            registry,
            returned_names: BTreeSet::new(),
        })
    }

    /// Sets, replaces or removes the passphrase of the key, and overwrites a copy that lacks the new one.
    pub fn change_passphrase(&self, passphrase: Option<&Passphrase>) -> Result<(), AdminError> {
        match passphrase {
            Some(_) => storage::replace_key(&self.environment, &self.seed, passphrase),
            // A hard link to the old file must keep its passphrase.
            None => storage::write_key(&self.environment, &self.seed, None),
        }
    }

    /// Returns the organizer's public key.
    pub fn get_network(&self) -> NetworkId {
        self.signing_key.get_verifying_key()
    }

    /// Returns the registry.
    pub fn get_registry(&self) -> &Registry {
        &self.registry
    }

    /// Stores `registry`, the state before an operation whose tokens could not be written.
    pub fn restore_registry(&mut self, registry: Registry) -> Result<(), AdminError> {
        self.update_registry(|current| Ok(std::mem::replace(current, registry))).map(drop)
    }

    /// Returns the genesis that [`Self::found_network`] signed.
    pub fn read_genesis(&self) -> Result<Signed<Genesis>, AdminError> {
        self.registry.get_parameters()?;
        storage::read_genesis(&self.environment)
    }

    /// Invites one server for each element of `operators`. The invitations expire after `lifetime`.
    pub fn invite_servers(
        &mut self,
        operators: &[String],
        lifetime: Duration,
    ) -> Result<Vec<Invitation<ServerId>>, AdminError> {
        let expiry = self.compute_expiry(lifetime);
        let servers = self.registry.resolve_operators(operators)?.into_iter().map(|name| Invitee::new(name, expiry));
        let ids: Vec<_> =
            self.update_registry(|registry| servers.map(|server| registry.add_servers(server, 1)).collect())?;
        Ok(self.sign_invitations(&ids.concat(), &self.registry.servers))
    }

    /// Invites one client for each element of `names` to a founded network.
    pub fn invite_clients(
        &mut self,
        names: &[String],
        lifetime: Duration,
    ) -> Result<Vec<Invitation<ClientId>>, AdminError> {
        self.registry.get_parameters()?;
        self.issue_client_invitations(
            &Vec::from_iter(names.iter().map(|name| (name.clone(), NonZeroU8::MIN))),
            lifetime,
        )
    }

    /// Invites each pair of a name and a number of mailboxes, which get consecutive identifiers. Before founding, the
    /// invitations have no bootstrap list.
    pub fn issue_client_invitations(
        &mut self,
        clients: &[(String, NonZeroU8)],
        lifetime: Duration,
    ) -> Result<Vec<Invitation<ClientId>>, AdminError> {
        let expiry = self.compute_expiry(lifetime);
        let ids = self.update_invited_clients(|registry| registry.add_clients(clients, expiry))?;
        Ok(self.sign_client_invitations(&ids))
    }

    /// Signs `count` further mailboxes of `grant` with the next identifiers, so that a provisioned client's identifier
    /// stays its index.
    pub(crate) fn issue_detached_grants(
        &mut self,
        grant: &Grant<ClientId>,
        count: u8,
    ) -> Result<Vec<Signed<Grant<ClientId>>>, AdminError> {
        let first_index = self.registry.clients.len();
        let invitees = (0..count).map(|_| Invitee::new(grant.name.clone(), grant.expiry_unix_millis));
        self.update_registry(|registry| {
            registry.clients.extend(invitees);
            Ok(())
        })?;
        let ids = (first_index..self.registry.clients.len()).filter_map(ClientId::from_index);
        Ok(ids.map(|id| self.signing_key.sign_value(self.get_network(), Grant { id, ..grant.clone() })).collect())
    }

    /// Signs the invitations of the clients whose first mailboxes are `ids`.
    fn sign_client_invitations(&self, ids: &[ClientId]) -> Vec<Invitation<ClientId>> {
        let mut invitations = self.sign_invitations(ids, &self.registry.clients);
        let groups = BTreeMap::from_iter(self.registry.group_mailboxes().into_iter().map(|group| (group[0], group)));
        for Invitation { network, grant, extra_grants, .. } in &mut invitations {
            let extra_indices = groups.get(&grant.value.id.to_index()).into_iter().flatten().skip(1);
            let extra_ids = extra_indices.copied().filter_map(ClientId::from_index);
            extra_grants
                .extend(extra_ids.map(|id| self.signing_key.sign_value(*network, Grant { id, ..grant.value.clone() })));
        }
        invitations
    }

    /// Signs another invitation for a server that has lost its own or let it expire. The next revocation order voids the
    /// earlier one.
    pub fn reissue_server(&mut self, id: ServerId, lifetime: Duration) -> Result<Invitation<ServerId>, AdminError> {
        let expiry = self.compute_expiry(lifetime);
        let seed = self.seed.clone();
        self.update_registry(|registry| {
            let replaced = find_replaced_invitation(&seed, id, registry.get_server_mut(id)?, expiry);
            registry.replaced_invitations.extend(replaced);
            renew_invitee(registry.get_server_mut(id)?, expiry)
        })?;
        Ok(self.sign_invitations(&[id], &self.registry.servers).remove(0))
    }

    /// Does the same as [`Self::reissue_server`] for a client.
    pub fn reissue_client(&mut self, id: ClientId, lifetime: Duration) -> Result<Invitation<ClientId>, AdminError> {
        let expiry = self.compute_expiry(lifetime);
        let seed = self.seed.clone();
        let first_id = self.update_invited_clients(|registry| renew_client(registry, &seed, id, expiry))?;
        Ok(self.sign_client_invitations(&[first_id]).remove(0))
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
        let (server_count, capacity) = (servers.len(), options.client_capacity);
        let max_capacity = get_max_client_capacity(server_count);
        if capacity > max_capacity {
            return Err(AdminError::InvalidInput(format!(
                "the client capacity must be 1 to {max_capacity} for {server_count} servers, but is {capacity}"
            )));
        }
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
            changes.apply_changes(&mut parameters, servers.len(), servers.len())?;
            registry.check_operator_limits()?;
            registry.parameters = Some(parameters.clone());
            let threshold = get_threshold(servers.len()).max(parameters.min_threshold);
            let keys = servers.iter().map(|server| server.keys.value.first_chain_key).collect();
            let signers =
                signing_key.sign_value(network, SignerSet { position: ChainPosition::default(), threshold, keys });
            let parameters = signing_key.sign_value(network, parameters);
            let genesis = signing_key.sign_value(network, Genesis { parameters, servers, signers, clients, row_count });
            storage::write_genesis(&environment, &genesis)?;
            Ok(genesis)
        })
    }

    /// Signs the latest parameters with `changes` and the next serial number. It refuses to repeat a fall of the privacy
    /// threshold that may never have been submitted.
    pub fn set_parameters(&mut self, changes: &ParameterChanges) -> Result<OrderFile, AdminError> {
        let mut parameters = self.registry.get_parameters()?.clone();
        let confirmed = self.read_confirmed_parameters()?;
        // The ledger's threshold is at most this, unless an unconfirmed order has raised it.
        let max_threshold = confirmed.min_threshold.max(get_threshold(self.registry.servers.len()));
        let (member_count, confirmed_threshold) = self.read_confirmed_size()?;
        let derive_limits = |min_threshold: usize| {
            let (threshold, old_values) =
                (confirmed_threshold.max(min_threshold), (confirmed_threshold, confirmed.client_capacity));
            (threshold, derive_order_capacity_limit(member_count, old_values, threshold.min(member_count)))
        };
        if changes.min_threshold.is_none() && parameters.threshold_serial > confirmed.serial {
            if self.registry.lowered_threshold.is_some() || parameters.min_threshold < max_threshold {
                return Err(AdminError::InvalidInput(format!(
                    "an earlier order lets the privacy threshold fall to {}, and may not have been submitted: run `qpost \
                     network import-members` if it is in effect, or pass --min-threshold",
                    parameters.min_threshold
                )));
            }
            // The ledger refuses such a rise. `threshold_serial` stays, since clients that have missed a fall need it.
            let server_count = self.registry.list_endpoints().len();
            let is_feasible = |threshold: usize| {
                get_healthy_quorum(server_count, threshold.min(server_count)) <= server_count
                    && confirmed.client_capacity <= derive_limits(threshold).1
            };
            if !is_feasible(parameters.min_threshold) {
                parameters.min_threshold = max_threshold;
            }
            // Unused identifiers can make that bound too high as well. No unconfirmed order allows a fall here.
            if !is_feasible(parameters.min_threshold) {
                (parameters.min_threshold, parameters.threshold_serial) =
                    (confirmed.min_threshold, confirmed.threshold_serial);
            }
        }
        // The ledger refuses a higher capacity, so an earlier order for one must not reach this order.
        let (_, max_capacity) = derive_limits(parameters.min_threshold);
        if parameters.client_capacity > max_capacity {
            parameters.client_capacity = self.registry.clients.len().min(max_capacity);
        }
        parameters.client_capacity = parameters.client_capacity.max(confirmed.client_capacity);
        let parameters = self.update_registry(|registry| {
            parameters.serial = parameters.serial.saturating_add(1);
            if let Some(threshold) = changes.min_threshold {
                let pending = registry.lowered_threshold.filter(|_| parameters.threshold_serial > confirmed.serial);
                let may_fall = threshold < parameters.min_threshold.max(max_threshold);
                registry.lowered_threshold = pending.into_iter().chain(may_fall.then_some(threshold)).min();
            }
            let invited_count = registry.servers.iter().filter(|server| !server.is_revoked()).count();
            changes.apply_changes(&mut parameters, registry.list_endpoints().len(), invited_count)?;
            let (threshold, max_capacity) = derive_limits(parameters.min_threshold);
            if parameters.client_capacity > max_capacity {
                return Err(AdminError::InvalidInput(format!(
                    "client_capacity must be at most {max_capacity} for {member_count} members with privacy threshold \
                     {threshold}, but is {}; if they have changed, or an earlier order has set it, run `qpost network import-members` first",
                    parameters.client_capacity
                )));
            }
            registry.order_serial = parameters.serial;
            Ok(registry.parameters.insert(parameters).clone())
        })?;
        Ok(self.sign_orders(vec![Order::SetParameters(self.signing_key.sign_value(self.get_network(), parameters))]))
    }

    fn sign_orders(&self, orders: Vec<Order>) -> OrderFile {
        let network = self.get_network();
        // No wrong clock and no old copy of the directory may keep an order from being submitted.
        let confirmers = Confirmers::Membership(Box::new(self.sign_credential(ORDER_LIFETIME, u64::MAX)));
        let orders = orders.into_iter().map(|order| self.signing_key.sign_value(network, order)).collect();
        OrderFile { network, orders, confirmers }
    }

    /// Returns the latest parameters that are known to have been in effect.
    fn read_confirmed_parameters(&self) -> Result<Parameters, AdminError> {
        match self.registry.membership.get_epoch() {
            Some(epoch) => Ok(epoch.parameters.value.clone()),
            None => Ok(self.read_genesis()?.value.parameters.value),
        }
    }

    /// Returns the number of members and the privacy threshold at the latest import, or else in the genesis.
    fn read_confirmed_size(&self) -> Result<(usize, usize), AdminError> {
        match self.registry.membership.get_epoch() {
            Some(epoch) if self.registry.member_count == 0 => Ok((epoch.holders.len(), epoch.threshold)),
            Some(epoch) => Ok((self.registry.member_count.min(self.registry.servers.len()), epoch.threshold)),
            None => {
                self.read_genesis().map(|genesis| (genesis.value.servers.len(), genesis.value.signers.value.threshold))
            }
        }
    }

    /// Returns a bound that the network meets whether or not the latest order is in effect.
    fn get_min_threshold(&self) -> usize {
        let (Some(signed), Ok(confirmed)) = (&self.registry.parameters, self.read_confirmed_parameters()) else {
            return self.registry.parameters.as_ref().map_or(get_threshold(MIN_SERVERS), |signed| signed.min_threshold);
        };
        let lowered = self.registry.lowered_threshold.filter(|_| signed.threshold_serial > confirmed.serial);
        lowered.into_iter().fold(signed.min_threshold.min(confirmed.min_threshold), usize::min)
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
        let (mut rng, min_threshold) = (self.environment.entropy.create_rng(), self.get_min_threshold());
        let sign_invitation = |&id: &Id| {
            let invitation_seed = derive_invitation_seed(&self.seed, id, &invitees[id.to_index()]);
            let Invitee { name, expiry_unix_millis, .. } = invitees[id.to_index()].clone();
            let invitation_key = SigningKey::from_seed(&invitation_seed).get_verifying_key();
            Invitation {
                network,
                grant: self.signing_key.sign_value(network, Grant { id, name, invitation_key, expiry_unix_millis }),
                invitation_seed,
                min_threshold,
                checkpoint: self.registry.membership.get_checkpoint(),
                bootstrap: self.append_rendezvous_names(sample_bootstrap(&endpoints, &mut rng)),
                extra_grants: Vec::new(),
                max_earlier_lineage: Some(self.registry.invitation_lineage),
            }
        };
        ids.iter().map(sign_invitation).collect()
    }

    /// Does the same as [`Self::update_registry`], and records the time of the invitations that are signed next.
    fn update_invited_clients<T>(
        &mut self,
        update: impl FnOnce(&mut Registry) -> Result<T, AdminError>,
    ) -> Result<T, AdminError> {
        let lineage = self.registry.derive_invitation_lineage(self.environment.clock.get_unix_millis());
        self.update_registry(|registry| {
            registry.invitation_lineage = registry.invitation_lineage.max(lineage);
            update(registry)
        })
    }

    /// Runs `update` on a copy of the registry, and stores the copy if `update` succeeds.
    fn update_registry<T>(
        &mut self,
        update: impl FnOnce(&mut Registry) -> Result<T, AdminError>,
    ) -> Result<T, AdminError> {
        let mut registry = self.registry.clone();
        let result = update(&mut registry)?;
        storage::write_registry(&self.environment, &registry)?;
        self.registry = registry;
        Ok(result)
    }
}

/// Returns a random bootstrap list, so that new members spread over all servers.
pub(crate) fn sample_bootstrap(endpoints: &[Endpoint], rng: &mut qpost_runtime::Rng) -> Vec<Endpoint> {
    endpoints.sample(rng, BOOTSTRAP_SERVERS).cloned().collect()
}

fn derive_invitation_seed<Id: Serialize>(seed: &Secret, id: Id, invitee: &Invitee) -> Secret
where
    Grant<Id>: Signable,
{
    seed.derive_secret(Grant::<Id>::DOMAIN, &(id, &invitee.name, invitee.expiry_unix_millis))
}

/// Returns the key, name and expiry of the invitation of `invitee`, unless `new_expiry_unix_millis` gives the same key.
fn find_replaced_invitation<Id: Serialize>(
    seed: &Secret,
    id: Id,
    invitee: &Invitee,
    new_expiry_unix_millis: u64,
) -> Option<(VerifyingKey, (String, u64))>
where
    Grant<Id>: Signable,
{
    let key = SigningKey::from_seed(&derive_invitation_seed(seed, id, invitee)).get_verifying_key();
    (invitee.expiry_unix_millis != new_expiry_unix_millis)
        .then(|| (key, (invitee.name.clone(), invitee.expiry_unix_millis)))
}

/// Replaces the invitation of the client with the mailbox `id`, and returns its first mailbox.
fn renew_client(registry: &mut Registry, seed: &Secret, id: ClientId, expiry: u64) -> Result<ClientId, AdminError> {
    registry.get_client_mut(id)?;
    let mailboxes = registry.find_mailboxes(id);
    let first_id = ClientId(mailboxes[0] as u32);
    let replaced = find_replaced_invitation(seed, first_id, registry.get_client_mut(first_id)?, expiry);
    registry.replaced_invitations.extend(replaced);
    mailboxes.into_iter().try_for_each(|index| renew_invitee(&mut registry.clients[index], expiry))?;
    Ok(first_id)
}

fn renew_invitee(invitee: &mut Invitee, expiry_unix_millis: u64) -> Result<(), AdminError> {
    let states = [
        (invitee.is_revoked(), "revoked"),
        (invitee.is_slot, "an operator grant: run `qpost network invite-operator` again"),
        (invitee.has_joined || invitee.endpoint.is_some(), "already used"),
    ];
    if let Some((_, state)) = states.into_iter().find(|&(is_current, _)| is_current) {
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
        if server.name != admission.grant.value.name {
            return refuse(
                "names another operator, so this directory is an old copy: run `qpost network import-members`",
            );
        }
        if server.is_revoked() {
            return refuse("is revoked");
        }
        if server.endpoint.replace(endpoint.clone()).is_some_and(|earlier| earlier != *endpoint && !server.is_slot) {
            return refuse("differs from the one that was confirmed before");
        }
        server.is_absent = false;
    }
    Ok(())
}
