//! Operator grants, with which an operator admits, replaces and re-addresses its own servers.

use qpost_protocol::ServerId;
use qpost_protocol::admission::{Endpoint, Grant, Invitation};
use qpost_protocol::chain::Checkpoint;
use qpost_protocol::delegation::{OperatorPermit, SlotInvitation};
use qpost_protocol::keys::{NetworkId, Secret, Signed, SigningKey};
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use super::Organizer;
use super::name::compute_name_key;
use super::registry::{Invitee, iter_with_ids};
use crate::error::AdminError;

/// The endpoints in a grant. It has more than an invitation, because it is used for longer.
const GRANT_BOOTSTRAP_SERVERS: usize = 64;

/// Lets its holder run one server at a time in each of its slots, until the organizer revokes them.
#[derive(Clone, Serialize, Deserialize)]
pub struct OperatorGrant {
    network: NetworkId,
    permit: Signed<OperatorPermit>,
    operator_seed: Secret,
    slots: Vec<Signed<Grant<ServerId>>>,
    min_threshold: usize,
    checkpoint: Option<Checkpoint>,
    /// Servers to contact first, and then the rendezvous names. It is empty before the network is founded.
    pub bootstrap: Vec<Endpoint>,
}

impl OperatorGrant {
    /// Returns the server identifier of each slot.
    pub fn list_server_ids(&self) -> Vec<ServerId> {
        self.slots.iter().map(|grant| grant.value.id).collect()
    }

    /// Returns the identifiers as text.
    pub fn describe_slots(&self) -> String {
        self.slots.iter().map(|grant| grant.value.id.to_string()).collect::<Vec<_>>().join(", ")
    }

    /// Returns the slot with the server identifier `id`, which may be omitted if there is only one.
    pub fn select_slot(&self, id: Option<ServerId>) -> Result<SlotInvitation, AdminError> {
        let grant = self.slots.iter().find(|grant| id.map_or(self.slots.len() == 1, |id| id == grant.value.id));
        let grant = grant.cloned().ok_or_else(|| {
            let cause = id.map_or("select one with --slot".to_owned(), |id| format!("{id} is not among them"));
            AdminError::InvalidInput(format!("the operator grant has the slots {}; {cause}", self.describe_slots()))
        })?;
        let Self { network, permit, operator_seed, min_threshold, checkpoint, bootstrap, .. } = self.clone();
        let invitation = Invitation {
            network,
            grant,
            invitation_seed: operator_seed,
            min_threshold,
            checkpoint,
            bootstrap,
            extra_grants: Vec::new(),
            max_earlier_lineage: None,
        };
        Ok(SlotInvitation { invitation, permit })
    }
}

/// Derives an operator's key. The expiry of a slot's grant is the time of the operator's first grant, so a revoked
/// operator that is invited again gets another key.
pub(super) fn derive_operator_seed(organizer_seed: &Secret, name: &str, expiry_unix_millis: u64) -> Secret {
    organizer_seed.derive_secret("operator key", &(name, expiry_unix_millis))
}

impl Organizer {
    /// Signs a grant for each pair of an operator and its total number of slots. An operator that has slots keeps them,
    /// and its earlier grant stays valid.
    pub fn invite_operators(&mut self, operators: &[(String, u16)]) -> Result<Vec<OperatorGrant>, AdminError> {
        let names = self.registry.resolve_operators(operators.iter().map(|(name, _)| name))?;
        let unix_millis = self.environment.clock.get_unix_millis();
        self.update_registry(|registry| {
            registry.max_slot_counts = registry.list_max_slot_counts();
            for (name, &(_, slot_count)) in names.iter().zip(operators) {
                let max_count = registry.max_slot_counts.entry(compute_name_key(name)).or_default();
                *max_count = usize::from(slot_count).max(*max_count);
                let slots = registry.servers.iter().filter(|server| server.is_slot && server.name == *name);
                let active: Vec<&Invitee> = slots.clone().filter(|slot| slot.is_active()).collect();
                let unused_expiry = slots.map(|slot| slot.expiry_unix_millis.saturating_add(1)).fold(unix_millis, u64::max);
                let expiry_unix_millis = active.last().map_or(unused_expiry, |slot| slot.expiry_unix_millis);
                let added_count = usize::from(slot_count).checked_sub(active.len()).filter(|_| slot_count > 0).ok_or_else(|| {
                    AdminError::InvalidInput(format!(
                        "operator {name:?} cannot go from {} slots to {slot_count}: remove slots with `qpost network revoke --server`",
                        active.len()
                    ))
                })?;
                let slot = Invitee { name: name.clone(), expiry_unix_millis, is_slot: true, ..Invitee::default() };
                registry.add_servers(slot, added_count)?;
            }
            Ok(())
        })?;
        Ok(names.iter().map(|name| self.sign_operator_grant(name)).collect())
    }

    fn sign_operator_grant(&self, name: &str) -> OperatorGrant {
        let is_own_slot = |(_, server): &(_, &Invitee)| server.is_slot && server.is_active() && server.name == name;
        let slots: Vec<(ServerId, _)> = iter_with_ids(&self.registry.servers).filter(is_own_slot).collect();
        let expiry_unix_millis = slots.last().map_or(0, |(_, slot)| slot.expiry_unix_millis);
        let (network, operator_seed) = (self.get_network(), derive_operator_seed(&self.seed, name, expiry_unix_millis));
        let operator_key = SigningKey::from_seed(&operator_seed).get_verifying_key();
        let sign_slot = |&(id, _): &_| {
            let grant = Grant { id, name: name.to_owned(), invitation_key: operator_key, expiry_unix_millis };
            self.signing_key.sign_value(network, grant)
        };
        let (endpoints, mut rng) = (self.registry.list_endpoints(), self.environment.entropy.create_rng());
        OperatorGrant {
            network,
            permit: self.signing_key.sign_value(network, OperatorPermit { operator_key }),
            operator_seed,
            slots: slots
                .iter()
                .filter(|(_, slot)| slot.expiry_unix_millis == expiry_unix_millis)
                .map(sign_slot)
                .collect(),
            min_threshold: self.get_min_threshold(),
            checkpoint: self.registry.membership.get_checkpoint(),
            bootstrap: self
                .append_rendezvous_names(endpoints.sample(&mut rng, GRANT_BOOTSTRAP_SERVERS).cloned().collect()),
        }
    }
}
