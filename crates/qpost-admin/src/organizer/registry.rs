//! The organizer's record of invitations, and the rules for new ones.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU8;

use qpost_protocol::admission::{ClientAdmission, Endpoint, Order};
use qpost_protocol::announcers::Announcers;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::ids::DenseId;
use qpost_protocol::keys::VerifyingKey;
use qpost_protocol::lineage::{LINEAGE_STRIDE, get_clock_lineage};
use qpost_protocol::parameters::{Parameters, get_threshold};
use qpost_protocol::rendezvous::Rendezvous;
use qpost_protocol::revocation::{OnlineRevocation, Target};
use qpost_protocol::{ClientId, ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::name::{NameIndex, compute_name_key, normalize_name};
use crate::error::AdminError;
use crate::monitor::Membership;

/// How far a revocation has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Revocation {
    /// The organizer has signed none.
    #[default]
    None,
    /// It is signed, but may not have been submitted.
    Signed,
    /// An imported members file shows that it is in effect.
    Confirmed,
    /// Only online keys have revoked the client, so the organizer can reinstate it, or has done so.
    Online(OnlineRevocation),
}

/// What the rows of a sheet name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SheetKind {
    /// Clients.
    Clients,
    /// Operators.
    Operators,
}

/// An invited server or client.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitee {
    /// A client's name, or the name of a server's operator. It is empty if another copy of the directory has
    /// assigned the identifier.
    pub name: String,
    /// The expiry of the latest invitation.
    pub expiry_unix_millis: u64,
    /// The state of its revocation.
    pub revocation: Revocation,
    /// A server's endpoint, once the organizer has confirmed its admission.
    pub endpoint: Option<Endpoint>,
    /// Whether a confirmed server is missing from the latest imported membership.
    pub is_absent: bool,
    /// Whether an imported members file shows that the ledger has admitted it.
    pub has_joined: bool,
    /// Whether the identifier is a slot of an operator grant.
    pub is_slot: bool,
}

impl Invitee {
    pub(super) fn new(name: String, expiry_unix_millis: u64) -> Self {
        Self { name, expiry_unix_millis, ..Self::default() }
    }

    /// Returns whether the invitee is revoked or suspended, or the organizer has signed its revocation.
    pub fn is_revoked(&self) -> bool {
        !matches!(self.revocation, Revocation::None | Revocation::Online(OnlineRevocation::Reinstated(_)))
    }

    /// Returns whether the invitation has expired at `unix_millis`, and is not known to be used. An operator grant never expires.
    pub fn is_expired(&self, unix_millis: u64) -> bool {
        let is_used = self.has_joined || self.endpoint.is_some() || self.revocation != Revocation::None;
        self.is_active() && !is_used && !self.is_slot && self.expiry_unix_millis < unix_millis
    }

    /// Returns whether the invitee cannot be reinstated.
    pub(super) fn is_revoked_permanently(&self) -> bool {
        matches!(self.revocation, Revocation::Signed | Revocation::Confirmed)
    }

    pub(super) fn is_active(&self) -> bool {
        !self.is_revoked() && !self.name.is_empty()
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
    /// The online keys that may revoke clients.
    pub online_keys: Vec<(VerifyingKey, Revocation)>,
    /// The Unix time of the latest revocation of all online keys, or 0. No later key is registered with an earlier time.
    pub online_key_cutoff_unix_millis: u64,
    /// The Unix time with which each online key of this release is registered.
    pub online_key_times: BTreeMap<VerifyingKey, u64>,
    /// The keys of the revoked operator grants.
    pub revoked_operator_keys: BTreeSet<VerifyingKey>,
    /// The lowest value to which an order has let `min_threshold` fall. It counts until an import confirms the latest change.
    pub lowered_threshold: Option<usize>,
    /// The key of each invitation that `reissue` has replaced, with its name and expiry.
    pub replaced_invitations: BTreeMap<VerifyingKey, (String, u64)>,
    /// The Unix time until which a restart may have extended invitations, or 0.
    pub extended_expiry_unix_millis: u64,
    /// The survivors of the signed restarts, including those that were revoked since.
    pub survivor_endpoints: Vec<(ServerId, Endpoint)>,
    /// The highest first lineage of the signed restarts, or 0.
    pub restart_generation: u64,
    /// The number of members in the latest imported file, or 0. Its epoch may still have key holders that have left.
    pub member_count: usize,
    /// The members and former members whose grants the ledger had in the latest imported file.
    pub admitted_servers: ServerSet,
    /// The name keys whose tokens an import has signed, but may not have written. The next import repeats those.
    pub unwritten_names: BTreeSet<(SheetKind, String)>,
    /// The most slots that each operator has had at once, by name key.
    pub max_slot_counts: BTreeMap<String, usize>,
    /// The serial of the latest parameters that 0.1.0 or 0.2.0 has signed, or 0. Those releases record no restart.
    pub released_serial: u32,
    /// The names of the revocations in imported files, each with the index of its identifier. The invitees lack those that
    /// another copy of the directory has invited, and that never joined.
    pub revoked_names: BTreeSet<(SheetKind, String, usize)>,
    /// The latest rendezvous names that were signed or imported. The file has them after the other fields.
    #[serde(skip)]
    pub rendezvous: Rendezvous,
    /// The serial of the latest order for parameters that was signed or imported, without restarts. It follows `rendezvous`.
    #[serde(skip)]
    pub order_serial: u32,
    /// The latest announcers that were signed or imported. They follow `order_serial`.
    #[serde(skip)]
    pub announcers: Option<Announcers>,
    /// The mailboxes of the signed orders for more. They follow `announcers`.
    #[serde(skip)]
    pub added_mailboxes: BTreeMap<ClientId, ClientAdmission>,
    /// The highest `max_earlier_lineage` of the signed invitations of clients. It follows `added_mailboxes`.
    #[serde(skip)]
    pub invitation_lineage: u64,
}

impl Registry {
    /// Returns the `max_earlier_lineage` of an invitation that is signed at `unix_millis`. An old copy of the directory lacks
    /// restarts, and a slow clock precedes them.
    pub(super) fn derive_invitation_lineage(&self, unix_millis: u64) -> u64 {
        let serial = self.parameters.as_ref().map_or(0, |parameters| parameters.serial);
        let clock_lineage = get_clock_lineage(unix_millis.saturating_add(1000));
        self.get_highest_lineage().max(u64::from(serial) * LINEAGE_STRIDE).max(clock_lineage)
    }

    /// Returns the highest lineage that was signed or imported.
    pub(super) fn get_highest_lineage(&self) -> u64 {
        self.restart_generation.max(self.membership.get_verifier().get_lineage())
    }

    /// Returns the parameters of a founded network.
    pub fn get_parameters(&self) -> Result<&Parameters, AdminError> {
        let message = "the network is not founded yet: run `qpost network found` first, or `import-members` after restoring a backup";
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

    /// Returns the clients named `name` that are not revoked, or else the latest one.
    pub fn find_clients(&self, name: &str) -> Result<Vec<ClientId>, AdminError> {
        find_by_name(&self.clients, name, "client")
    }

    /// Returns the first mailbox of the client that contacts know as `name`. An old copy of the directory can have invited that
    /// name twice, and it then belongs to the highest identifier that has joined.
    pub fn find_client(&self, name: &str) -> Result<ClientId, AdminError> {
        let ids = self.find_clients(name)?;
        let id = ids.iter().max_by_key(|id| (self.clients[id.to_index()].has_joined, **id)).unwrap_or(&ids[0]);
        Ok(ClientId(self.find_mailboxes(*id)[0] as u32))
    }

    /// Adopts the announcers of the imported epoch if they are later than the known ones.
    pub(super) fn import_announcers(&mut self) {
        let imported = self.membership.get_epoch().and_then(|epoch| epoch.announcers.last());
        self.announcers = self.announcers.take().max(imported.map(|term| term.announcers.value.clone()));
    }

    /// Returns the servers of `operator` that are not revoked, or else the latest one.
    pub fn find_servers(&self, operator: &str) -> Result<Vec<ServerId>, AdminError> {
        find_by_name(&self.servers, operator, "operator")
    }

    /// Returns the most slots that each operator has had at once, by name key. If this directory has not recorded that,
    /// all slots of its largest grant count, including the revoked ones.
    pub(super) fn list_max_slot_counts(&self) -> BTreeMap<String, usize> {
        let (mut max_counts, mut grant_counts) = (self.max_slot_counts.clone(), BTreeMap::new());
        for slot in self.servers.iter().filter(|server| server.is_slot) {
            let key = compute_name_key(&slot.name);
            let grant_count = grant_counts.entry((key.clone(), slot.expiry_unix_millis)).or_insert(0);
            *grant_count += usize::from(slot.is_active() || !self.max_slot_counts.contains_key(&key));
            let max_count = max_counts.entry(key).or_default();
            *max_count = (*grant_count).max(*max_count);
        }
        max_counts
    }

    /// Returns the indices of the mailboxes of each client, in increasing order.
    pub(super) fn group_mailboxes(&self) -> Vec<Vec<usize>> {
        let (mut groups, mut group_indices) = (Vec::<Vec<usize>>::new(), BTreeMap::<_, usize>::new());
        for (index, mailbox) in self.clients.iter().enumerate() {
            let key = (&mailbox.name, mailbox.expiry_unix_millis);
            // An online key can revoke a subset of a client's mailboxes, whereas the organizer revokes all of them.
            let is_continued = |&group_index: &usize| {
                mailbox.is_revoked()
                    || !groups[group_index].iter().any(|&other| self.clients[other].is_revoked_permanently())
            };
            let group_index = group_indices.get(&key).copied().filter(is_continued).unwrap_or(groups.len());
            groups.resize(groups.len().max(group_index + 1), Vec::new());
            groups[group_index].push(index);
            group_indices.insert(key, group_index);
        }
        groups
    }

    /// Returns the indices of all mailboxes of the client that has the valid `id`.
    pub(super) fn find_mailboxes(&self, id: ClientId) -> Vec<usize> {
        self.group_mailboxes().into_iter().find(|group| group.contains(&id.to_index())).unwrap_or_default()
    }

    /// Iterates over the mailboxes of the clients that have no revoked mailbox.
    pub(super) fn iter_active_mailboxes(&self) -> impl Iterator<Item = &Invitee> {
        let is_active = |group: &Vec<usize>| group.iter().all(|&index| self.clients[index].is_active());
        self.group_mailboxes().into_iter().filter(is_active).flatten().map(|index| &self.clients[index])
    }

    /// Returns an order for each revocation that is signed but not confirmed.
    pub fn list_unconfirmed_revocations(&self) -> Vec<Order> {
        let mut orders = self.list_revocations(Revocation::Signed);
        // A members file confirms none of these kinds, so every order repeats them.
        let cutoff = Some(self.online_key_cutoff_unix_millis).filter(|&unix_millis| unix_millis > 0);
        orders.extend(cutoff.map(Order::RevokeOnlineKeysBefore));
        orders.extend(self.revoked_operator_keys.iter().copied().map(Order::RevokeOperatorKey));
        orders.extend(self.iter_online_orders().filter(|order| matches!(order, Order::ReinstateClient(..))));
        let parameters = self.membership.get_epoch().map(|epoch| (&epoch.parameters.value, epoch.first_round));
        let ledger_unix_millis = parameters.map_or(0, |(parameters, round)| parameters.get_round_time(round, 0.0));
        let is_active = |name: &str| {
            self.servers.iter().chain(&self.clients).any(|invitee| invitee.name == name && invitee.is_active())
        };
        let usable = self.replaced_invitations.iter().filter(|(_, (name, expiry))| {
            self.extended_expiry_unix_millis.max(*expiry) >= ledger_unix_millis && is_active(name)
        });
        orders.extend(usable.map(|(&key, _)| Order::RevokeInvitation(key)));
        orders
    }

    /// Iterates over an order for each client that only online keys have revoked. It keeps the client refused or reinstated.
    pub(super) fn iter_online_orders(&self) -> impl Iterator<Item = Order> {
        iter_with_ids(&self.clients).filter_map(|(id, client)| {
            let Revocation::Online(state) = client.revocation else { return None };
            let create_order = if client.is_revoked() { Order::SuspendClient } else { Order::ReinstateClient };
            Some(create_order(Target { id, name: client.name.clone() }, state.get_unix_millis()))
        })
    }

    /// Returns an order for each revocation that is in `state`.
    pub fn list_revocations(&self, state: Revocation) -> Vec<Order> {
        let keys = self.online_keys.iter().filter(|(_, revocation)| *revocation == state);
        (keys.map(|&(key, _)| Order::RevokeOnlineKey(key)))
            .chain(iter_revoked_targets(&self.clients, state).map(|target| Order::RevokeClientGrant(target, None)))
            .chain(iter_revoked_targets(&self.servers, state).map(Order::RevokeServerGrant))
            .collect()
    }

    /// Returns an error that names an operator with more than 20% of the servers, if there is one.
    pub fn check_operator_limits(&self) -> Result<(), AdminError> {
        let keys = self.compute_operator_keys();
        keys.iter().try_for_each(|(key, server)| check_operator_limit(&keys, key, &server.name))
    }

    pub(super) fn get_server_mut(&mut self, id: ServerId) -> Result<&mut Invitee, AdminError> {
        let server = self.servers.get_mut(id.to_index()).filter(|server| !server.name.is_empty());
        server.ok_or_else(|| AdminError::InvalidInput(format!("no server with id {id} was invited")))
    }

    pub(super) fn get_client_mut(&mut self, id: ClientId) -> Result<&mut Invitee, AdminError> {
        let client = self.clients.get_mut(id.to_index()).filter(|client| !client.name.is_empty());
        client.ok_or_else(|| AdminError::InvalidInput(format!("no client with id {id} was invited")))
    }

    /// Returns the name of each of `operators` as the registry spells it, since the ledger counts servers by spelling.
    pub(super) fn resolve_operators<'a>(
        &self,
        operators: impl IntoIterator<Item = &'a String>,
    ) -> Result<Vec<String>, AdminError> {
        let mut index: NameIndex = self.iter_active_servers().map(|server| &server.name).collect();
        let resolve_name = |operator: &String| {
            let name = normalize_name(operator)?;
            let name = index.find_name(&name)?.map_or(name, String::from);
            index.insert_name(&name);
            Ok(name)
        };
        operators.into_iter().map(resolve_name).collect::<Result<_, _>>().map_err(AdminError::InvalidInput)
    }

    /// Returns the identifier with the oldest invitation that the ledger accepts for a new one: the invitation had expired
    /// by the latest imported epoch, and the ledger had no grant of it. A revocation and a slot keep their identifiers.
    fn find_reusable_server(&self, is_allowed: impl Fn(&ServerId) -> bool) -> Option<ServerId> {
        let epoch_time = |epoch: &Epoch| epoch.parameters.value.get_round_time(epoch.first_round, 0.0);
        let unix_millis = self.membership.get_epoch().map_or(self.parameters.as_ref()?.start_unix_millis, epoch_time);
        let is_reusable = |&(id, server): &(ServerId, &Invitee)| {
            server.is_active()
                && is_allowed(&id)
                && !(server.is_slot || server.is_present() || self.admitted_servers.contains(id))
                && server.expiry_unix_millis.max(self.extended_expiry_unix_millis) <= unix_millis
        };
        let servers = iter_with_ids(&self.servers).filter(is_reusable);
        servers.min_by_key(|(_, server)| server.expiry_unix_millis).map(|(id, _)| id)
    }

    /// Returns whether an imported revocation makes the ledger refuse `name` under the identifier with `index`.
    fn has_imported_revocation(&self, kind: SheetKind, name: &str, index: usize) -> bool {
        self.revoked_names.contains(&(kind, name.to_owned(), index))
    }

    /// Stores `server` under an unused identifier, or else under a reusable one.
    fn assign_server_id(&mut self, server: Invitee) -> Result<ServerId, AdminError> {
        let is_allowed =
            |id: &ServerId| !self.has_imported_revocation(SheetKind::Operators, &server.name, id.to_index());
        let unused_id = (self.servers.len()..).map_while(ServerId::from_index).find(is_allowed);
        let id = unused_id.or_else(|| self.find_reusable_server(is_allowed)).ok_or_else(|| {
            AdminError::InvalidState(
                "all 65,536 server ids are used; `qpost network import-members` frees those that have expired".into(),
            )
        })?;
        self.servers.resize(self.servers.len().max(id.to_index() + 1), Invitee::default());
        self.servers[id.to_index()] = server;
        Ok(id)
    }

    /// Adds `count` copies of `server`. Before founding the total is unknown, so founding checks the operator limit.
    pub(super) fn add_servers(&mut self, server: Invitee, count: usize) -> Result<Vec<ServerId>, AdminError> {
        let ids = (0..count).map(|_| self.assign_server_id(server.clone())).collect::<Result<_, _>>()?;
        if self.parameters.is_some() && count > 0 {
            check_operator_limit(&self.compute_operator_keys(), &compute_name_key(&server.name), &server.name)?;
        }
        Ok(ids)
    }

    /// Adds pairs of a name and a mailbox count, and returns the first identifier of each.
    /// The name of a revoked client may be used again, but its mailbox may not.
    pub(super) fn add_clients(
        &mut self,
        clients: &[(String, NonZeroU8)],
        expiry_unix_millis: u64,
    ) -> Result<Vec<ClientId>, AdminError> {
        let old_count = self.clients.len();
        self.check_capacity(
            old_count,
            clients.iter().map(|(_, mailbox_count)| usize::from(mailbox_count.get())).sum(),
        )?;
        let mut index: NameIndex = self.clients.iter().map(|client| &client.name).collect();
        let active_clients = self.clients.iter().filter(|client| client.is_active());
        let mut active_keys: BTreeSet<String> = active_clients.map(|client| compute_name_key(&client.name)).collect();
        let mut ids = Vec::with_capacity(clients.len());
        for (name, mailbox_count) in clients {
            let name = normalize_name(name).map_err(AdminError::InvalidInput)?;
            index.find_name(&name).map_err(AdminError::InvalidInput)?;
            index.insert_name(&name);
            if !active_keys.insert(compute_name_key(&name)) {
                return Err(AdminError::InvalidInput(format!(
                    "a client named {name:?} is already invited; `qpost network reissue` replaces an unused invitation, and a \
                     new device needs `qpost network revoke` first, or after `revoke-online` the import of a members file that it or a \
                     later `qpost network status` has written"
                )));
            }
            ids.push(self.append_mailboxes(Invitee::new(name, expiry_unix_millis), mailbox_count.get().into()));
        }
        self.check_capacity(old_count, self.clients.len() - old_count)?;
        Ok(ids)
    }

    /// Appends `count` copies of `mailbox` under consecutive identifiers, and returns the first.
    pub(super) fn append_mailboxes(&mut self, mailbox: Invitee, count: usize) -> ClientId {
        // Another copy of the directory has assigned every identifier up to a revoked one.
        while (self.clients.len()..)
            .take(count)
            .any(|index| self.has_imported_revocation(SheetKind::Clients, &mailbox.name, index))
        {
            self.clients.push(Invitee::default());
        }
        let first_id = ClientId(self.clients.len() as u32);
        self.clients.extend(std::iter::repeat_n(mailbox, count));
        first_id
    }

    /// Fails unless the network has room for `new_count` mailboxes after `old_count`.
    pub(super) fn check_capacity(&self, old_count: usize, new_count: usize) -> Result<(), AdminError> {
        let capacity = self.parameters.as_ref().map_or(u32::MAX as usize, |parameters| parameters.client_capacity);
        let free_count = capacity.saturating_sub(old_count);
        if new_count > free_count {
            return Err(AdminError::InvalidState(format!(
                "cannot assign {new_count} mailboxes: only {free_count} of the network's {capacity} mailboxes are free; \
                 add more with `qpost network set-parameters --client-capacity`"
            )));
        }
        Ok(())
    }

    pub(super) fn iter_active_servers(&self) -> impl Iterator<Item = &Invitee> {
        self.servers.iter().filter(|server| server.is_active())
    }

    fn compute_operator_keys(&self) -> Vec<(String, &Invitee)> {
        self.iter_active_servers().map(|server| (compute_name_key(&server.name), server)).collect()
    }
}

/// Iterates over `invitees` with their identifiers.
pub(super) fn iter_with_ids<Id: DenseId>(invitees: &[Invitee]) -> impl Iterator<Item = (Id, &Invitee)> {
    invitees.iter().enumerate().filter_map(|(index, invitee)| Some((Id::from_index(index)?, invitee)))
}

fn iter_revoked_targets<Id: DenseId>(invitees: &[Invitee], state: Revocation) -> impl Iterator<Item = Target<Id>> {
    let revoked = iter_with_ids(invitees).filter(move |(_, invitee)| invitee.revocation == state);
    revoked.map(|(id, invitee)| Target { id, name: invitee.name.clone() })
}

fn find_by_name<Id: DenseId>(invitees: &[Invitee], name: &str, kind: &str) -> Result<Vec<Id>, AdminError> {
    let key = compute_name_key(name);
    let is_match = |(_, invitee): &(Id, &Invitee)| !key.is_empty() && compute_name_key(&invitee.name) == key;
    let matches: Vec<_> = iter_with_ids(invitees).filter(is_match).collect();
    let &(latest, _) =
        matches.last().ok_or_else(|| AdminError::InvalidInput(format!("no {kind} named {name:?} was invited")))?;
    let active: Vec<Id> = matches.iter().filter(|(_, invitee)| invitee.is_active()).map(|&(id, _)| id).collect();
    Ok(if active.is_empty() { vec![latest] } else { active })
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
