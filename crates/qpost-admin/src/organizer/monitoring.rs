//! The exchange with an online monitor: its credential goes out, and the membership comes back.

use std::time::Duration;

use qpost_protocol::admission::Grant;
use qpost_protocol::ids::DenseId;
use qpost_protocol::keys::{ExchangeSecret, NetworkId, Secret, Signable, Signed, SigningKey};
use qpost_protocol::query::{AdmissionList, MonitorPermit, MonitorRegistration};
use qpost_protocol::revocation::{OnlineRevocation, Target};

use super::operators::derive_operator_seed;
use super::{Invitee, Organizer, Registry, Revocation, SheetKind};
use crate::error::AdminError;
use crate::monitor::{MembersFile, MonitorCredential};

impl Organizer {
    /// Generates a monitor's key, and signs its permit, which expires after `lifetime`.
    pub fn authorize_monitor(&self, lifetime: Duration) -> MonitorCredential {
        self.sign_credential(lifetime, self.get_registration_time())
    }

    /// Returns a credential that a revocation of the online keys ends only if that has a time after `unix_millis`.
    pub(super) fn sign_credential(&self, lifetime: Duration, unix_millis: u64) -> MonitorCredential {
        let network = self.get_network();
        let secret = ExchangeSecret(Secret::generate(&mut self.environment.entropy.create_rng()));
        let permit =
            MonitorPermit { transport_key: secret.get_public_key(), expiry_unix_millis: self.compute_expiry(lifetime) };
        let registration = MonitorRegistration { transport_key: permit.transport_key, unix_millis };
        MonitorCredential {
            network,
            registration: Some(Box::new(self.signing_key.sign_value(network, registration))),
            permit: self.signing_key.sign_value(network, permit),
            secret,
            bootstrap: self.append_rendezvous_names(self.registry.list_known_endpoints()),
            membership: self.registry.membership.clone_without_proof(),
            anchor: Some(self.signing_key.sign_value(network, self.registry.membership.clone_without_proof())),
        }
    }

    /// Verifies `file`, confirms its servers, marks all other confirmed servers as absent, and records who has joined and
    /// which revocations are in effect. An old copy of the directory also learns what later copies have signed.
    /// A file with only the first page of a long proof confirms no server, and leaves the membership incomplete.
    ///
    /// Returns the names whose invitations are void, because the ledger has given their identifiers to other names.
    pub fn import_membership(&mut self, file: MembersFile) -> Result<Vec<String>, AdminError> {
        let (network, epoch, seed) = (self.get_network(), file.proof.epoch.clone(), self.seed.clone());
        let unix_millis = self.registry.online_key_times.values().copied().fold(self.get_registration_time(), u64::max);
        self.update_registry(|registry| {
            let has_advanced = (registry.membership.accept_anchor(network, file.anchor.as_ref()))
                .and_then(|_| registry.membership.accept_proof(network, file.proof))
                .map_err(|cause| AdminError::InvalidInput(format!("the members file is not authentic: {cause}")))?;
            if has_advanced && epoch.is_none() {
                return import_admissions(registry, network, &seed, &file.admissions, unix_millis);
            }
            let epoch = epoch.filter(|epoch| registry.membership.get_epoch() == Some(epoch)).ok_or_else(|| {
                AdminError::InvalidInput("the members file is older than one that was imported before".into())
            })?;
            let void_names = import_admissions(registry, network, &seed, &file.admissions, unix_millis)?;
            if let Some(rendezvous) = epoch.rendezvous.filter(|rendezvous| rendezvous.value > registry.rendezvous) {
                registry.rendezvous = rendezvous.value;
            }
            registry.import_announcers();
            // The ledger refuses every order with a later start than its own.
            if let Some(signed) = &mut registry.parameters {
                signed.start_unix_millis = signed.start_unix_millis.min(epoch.parameters.value.start_unix_millis);
            }
            let serial = epoch.parameters.value.serial;
            if epoch.ancestry.permit.is_none_or(|permit| permit.value.serial != serial) {
                registry.order_serial = registry.order_serial.max(serial);
            }
            if registry.parameters.as_ref().is_none_or(|signed| serial >= signed.serial) {
                registry.parameters = Some(epoch.parameters.value);
            }
            registry
                .servers
                .iter_mut()
                .for_each(|server| server.is_absent = server.has_joined || server.endpoint.is_some());
            for holder in epoch.holders {
                let server = registry.get_server_mut(holder.id)?;
                (server.endpoint, server.is_absent) = (Some(holder.endpoint), false);
            }
            registry.admitted_servers = file.admissions.servers.iter().map(|server| server.grant.value.id).collect();
            registry.member_count = file.admissions.servers.iter().filter(|server| server.is_member).count();
            for member in file.admissions.servers.iter().filter(|server| server.is_member) {
                registry.get_server_mut(member.grant.value.id)?.is_absent = false;
            }
            // A former member may have a later state than every survivor, so the survey needs its current endpoint.
            for admitted in file.admissions.servers.iter().filter(|server| server.endpoint.is_some()) {
                let server = registry.get_server_mut(admitted.grant.value.id)?;
                if server.is_absent {
                    server.endpoint.clone_from(&admitted.endpoint);
                }
            }
            Ok(void_names)
        })
    }
}

/// Records that the invitee of `grant` has joined, and returns the other name that had its identifier, if any.
fn import_grant<Id: DenseId>(
    invitees: &mut Vec<Invitee>,
    network: NetworkId,
    grant: &Signed<Grant<Id>>,
) -> Result<Option<String>, AdminError>
where
    Grant<Id>: Signable,
{
    if !grant.is_signed_by(network, &network) {
        return Err(AdminError::InvalidInput("the members file has a grant that the organizer did not sign".into()));
    }
    let (index, name) = (grant.value.id.to_index(), &grant.value.name);
    invitees.resize(invitees.len().max(index + 1), Invitee::default());
    let invitee = &mut invitees[index];
    let replaced = (invitee.name != *name)
        .then(|| std::mem::replace(invitee, Invitee::new(name.clone(), grant.value.expiry_unix_millis)));
    invitee.has_joined = true;
    Ok(replaced.filter(Invitee::is_active).map(|replaced| replaced.name))
}

fn confirm_revocations<'a, Id: DenseId + 'a>(
    invitees: &mut [Invitee],
    targets: impl IntoIterator<Item = &'a Target<Id>>,
) {
    for target in targets {
        if let Some(invitee) = invitees.get_mut(target.id.to_index()).filter(|invitee| invitee.name == target.name) {
            invitee.revocation = Revocation::Confirmed;
        }
    }
}

/// The file's times are unverified, and one in the future would prevent a reinstatement or a revocation by a later key. So
/// `max_issue_unix_millis` bounds them.
fn import_online_revocations(clients: &mut [Invitee], admissions: &AdmissionList, max_issue_unix_millis: u64) {
    use OnlineRevocation::{Reinstated, Revoked, Suspended};
    for (target, mut state) in admissions.online_revocations.iter().map(|(target, &state)| (target, state)) {
        let Some(client) = clients.get_mut(target.id.to_index()).filter(|client| client.name == target.name) else {
            continue;
        };
        let (Revoked(unix_millis) | Suspended(unix_millis) | Reinstated(unix_millis)) = &mut state;
        *unix_millis = max_issue_unix_millis.min(*unix_millis);
        client.revocation = match (client.revocation, state) {
            // The ledger lacks the organizer's order, so the next one repeats it.
            (Revocation::Signed | Revocation::Confirmed, _) => Revocation::Signed,
            (Revocation::Online(known), _) if known.select_later(state) == known => continue,
            // Later orders repeat each recorded reinstatement, so the file could have any client reinstated.
            (Revocation::Online(Reinstated(_)), Reinstated(_)) => continue,
            (_, Reinstated(_)) => Revocation::None,
            _ => Revocation::Online(state),
        };
    }
}

pub(super) fn import_admissions(
    registry: &mut Registry,
    network: NetworkId,
    seed: &Secret,
    admissions: &AdmissionList,
    max_issue_unix_millis: u64,
) -> Result<Vec<String>, AdminError> {
    let mut void_names = Vec::new();
    for grant in admissions.servers.iter().map(|server| &server.grant) {
        void_names.extend(import_grant(&mut registry.servers, network, grant)?);
        let Grant { id, ref name, invitation_key, expiry_unix_millis } = grant.value;
        let operator_key = SigningKey::from_seed(&derive_operator_seed(seed, name, expiry_unix_millis));
        let server = registry.get_server_mut(id)?;
        server.is_slot = operator_key.get_verifying_key() == invitation_key;
        if server.is_slot {
            // A restored directory may have granted the slot again, with a key that the ledger now refuses for it.
            let old_expiry = std::mem::replace(&mut server.expiry_unix_millis, expiry_unix_millis);
            let is_revoked = admissions.revoked.servers.contains(&(&grant.value).into());
            let unused_slots =
                registry.servers.iter_mut().filter(|other| other.is_slot && !other.has_joined && !is_revoked);
            for other in unused_slots.filter(|other| (&other.name, other.expiry_unix_millis) == (name, old_expiry)) {
                other.expiry_unix_millis = expiry_unix_millis;
            }
        }
    }
    for grant in &admissions.clients {
        void_names.extend(import_grant(&mut registry.clients, network, grant)?);
        // The client may have used an invitation that `reissue` has replaced, or that another copy of the directory has signed.
        let Grant { id, expiry_unix_millis, .. } = grant.value;
        if registry.clients[id.to_index()].expiry_unix_millis != expiry_unix_millis {
            for index in registry.find_mailboxes(id) {
                if index == id.to_index() || !registry.clients[index].has_joined {
                    registry.clients[index].expiry_unix_millis = expiry_unix_millis;
                }
            }
        }
    }
    // A restart may discard the join, which must then be possible again.
    let server_keys = admissions.servers.iter().map(|server| &server.grant.value.invitation_key);
    for key in server_keys.chain(admissions.clients.iter().map(|grant| &grant.value.invitation_key)) {
        registry.replaced_invitations.remove(key);
    }
    registry.max_slot_counts = registry.list_max_slot_counts();
    // An earlier file can be of a part of the network that is lost. A file without a list confirms and refutes nothing.
    let invitees = registry.servers.iter_mut().chain(&mut registry.clients).map(|invitee| &mut invitee.revocation);
    for revocation in invitees.chain(registry.online_keys.iter_mut().map(|(_, revocation)| revocation)) {
        if *revocation == Revocation::Confirmed && !admissions.servers.is_empty() {
            *revocation = Revocation::Signed;
        }
    }
    confirm_revocations(&mut registry.servers, &admissions.revoked.servers);
    let permanent =
        admissions.revoked.clients.iter().filter(|target| !admissions.online_revocations.contains_key(target));
    confirm_revocations(&mut registry.clients, permanent);
    // The ledger refuses an added mailbox with its owner, and the order of an old copy of the directory does not name it.
    for grant in admissions.clients.iter().map(|grant| &grant.value).filter(|grant| grant.invitation_key == network) {
        let is_revoked_owner = |client: &Invitee| {
            (client.revocation, &client.name, client.expiry_unix_millis)
                == (Revocation::Confirmed, &grant.name, grant.expiry_unix_millis)
        };
        if registry.clients[..grant.id.to_index()].iter().any(is_revoked_owner) {
            registry.clients[grant.id.to_index()].revocation = Revocation::Confirmed;
        }
    }
    import_online_revocations(&mut registry.clients, admissions, max_issue_unix_millis);
    let operators = admissions
        .revoked
        .servers
        .iter()
        .map(|target| (SheetKind::Operators, target.name.clone(), target.id.to_index()));
    let clients =
        admissions.revoked.clients.iter().map(|target| (SheetKind::Clients, target.name.clone(), target.id.to_index()));
    registry.revoked_names.extend(operators.chain(clients));
    for (_, revocation) in
        registry.online_keys.iter_mut().filter(|(key, _)| admissions.revoked.online_keys.contains(key))
    {
        *revocation = Revocation::Confirmed;
    }
    void_names.dedup();
    Ok(void_names)
}
