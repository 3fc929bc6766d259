//! The rules of the orders that revoke servers, and the record of all revocations.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qpost_protocol::admission::{Grant, MAX_NAME_BYTES, Order};
use qpost_protocol::keys::{Signed, VerifyingKey};
use qpost_protocol::parameters::get_product_quorum;
use qpost_protocol::revocation::{RevokedTargets, Target};
use qpost_protocol::wire::Refusal;
use qpost_protocol::{ClientId, ClientSet, Round, ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::client_revocations::RevocationSource;
use super::state::{LedgerState, Rules};
use super::transactions::require_condition;

/// Refuses a target whose identifier the ledger has admitted under another name.
pub(super) fn check_target<Id>(target: &Target<Id>, admitted: Option<&Grant<Id>>) -> Result<(), Refusal> {
    require_condition(target.name.len() <= MAX_NAME_BYTES, Refusal::Rejected)?;
    require_condition(admitted.is_none_or(|grant| grant.name == target.name), Refusal::OtherName)
}

/// The revocations that are in effect, and the online keys that may sign further ones.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Revocations {
    pub servers: ServerSet,
    /// The revoked and the suspended clients.
    pub clients: ClientSet,
    /// The orders that have revoked, suspended or reinstated a client, oldest first. Clients verify them. The last one
    /// for a target states whether it is refused.
    pub client_orders: Arc<Vec<Signed<Order>>>,
    /// The refused targets of `client_orders`. It is rebuilt when a snapshot is decoded.
    #[serde(skip)]
    pub client_order_targets: Arc<BTreeSet<Target<ClientId>>>,
    /// The round of each client's revocation, or a later one if 0.1.0 or 0.2.0 applied it.
    pub client_rounds: Arc<BTreeMap<ClientId, Round>>,
    pub targets: Arc<RevokedTargets>,
    /// The invitation keys of the revoked operator grants.
    pub operator_keys: BTreeSet<VerifyingKey>,
    /// The keys of the revoked invitations, which admit nobody new.
    pub invitation_keys: BTreeSet<VerifyingKey>,
    /// The orders that each online key has had applied.
    pub online_order_counts: BTreeMap<VerifyingKey, u32>,
    /// The online keys that were issued before this time are revoked.
    pub online_key_cutoff_unix_millis: u64,
    /// The time at which each registered online key was issued.
    pub online_key_times: BTreeMap<VerifyingKey, u64>,
    /// The sources of the revocations in `targets` that the organizer has not signed, and can thus reverse.
    pub reversible: Arc<BTreeMap<Target<ClientId>, BTreeSet<RevocationSource>>>,
    /// The time in the latest [`Order::ReinstateClient`] of each target.
    pub reinstatements: Arc<BTreeMap<Target<ClientId>, u64>>,
    /// The applied [access orders](Order::is_access_order) that `client_orders` may lack.
    pub repeatable_orders: Arc<Vec<Signed<Order>>>,
}

impl LedgerState {
    /// Refuses the revocation of a member without which no round could commit. One that would leave too few
    /// holders of the mailboxes, holders of the rows or signers waits for the next commit, repair or handover.
    pub(super) fn check_server_removal(&self, id: ServerId) -> Result<(), Refusal> {
        if !self.members.contains_key(&id) {
            return Ok(());
        }
        require_condition(self.members.len() > get_product_quorum(self.threshold, 1), Refusal::TooFewServers)?;
        let mut present = self.get_present_members();
        let spare_count = self.count_spare_commit_holders(&present, self.threshold);
        let is_essential = present.contains(id) && present.len() == get_product_quorum(self.threshold, 1);
        require_condition(!is_essential, Refusal::TooFewServers)?;
        present.remove(id);
        let remaining_count = self.count_spare_commit_holders(&present, self.threshold);
        let is_dispensable = remaining_count == spare_count || remaining_count >= Some(self.get_commit_margin());
        require_condition(
            is_dispensable && !self.is_essential_row_holder(id) && !self.is_essential_signer(id),
            Refusal::Unavailable,
        )
    }

    /// Returns whether the present members are a quorum of the current or the pending signer set only with `id`.
    fn is_essential_signer(&self, id: ServerId) -> bool {
        let (chain, present) = (&self.chain, self.get_present_members());
        let has_key = |id: &ServerId| chain.announcements.get(id).is_none_or(|latest| !latest.is_current_key_lost);
        let current = (chain.get_signers(), &chain.signer_ids, present.iter().filter(has_key).collect());
        let successor = chain.successor.as_ref().map(|(signers, signer_ids)| (signers, signer_ids, present));
        std::iter::once(current).chain(successor).any(|(signers, signer_ids, usable): (_, _, ServerSet)| {
            let has_quorum_without = |removed: Option<ServerId>| {
                let remaining =
                    signer_ids.iter().zip(&signers.keys).filter(|&(id, _)| usable.contains(id) && Some(id) != removed);
                let keys = BTreeSet::from_iter(remaining.map(|(_, key)| key));
                signers.keys.iter().filter(|key| keys.contains(key)).count() >= signers.get_quorum()
            };
            !has_quorum_without(Some(id)) && has_quorum_without(None)
        })
    }

    pub(super) fn check_server_revocation(&self, target: &Target<ServerId>) -> Result<(), Refusal> {
        check_target(target, self.find_server_grant(target.id))?;
        self.check_server_removal(target.id)
    }

    fn list_operator_members(&self, key: &VerifyingKey) -> Vec<Target<ServerId>> {
        let grants = self.members.values().map(|member| &member.admission.grant.value);
        grants.filter(|grant| grant.invitation_key == *key).map(Into::into).collect()
    }

    /// Returns whether the operator grant with `key` is revoked, and has no member left.
    pub(super) fn is_operator_revoked(&self, key: &VerifyingKey) -> bool {
        self.revocations.operator_keys.contains(key) && self.list_operator_members(key).is_empty()
    }

    /// The order is allowed again whenever it can remove a further member.
    pub(super) fn check_operator_revocation(&self, key: &VerifyingKey) -> Result<(), Refusal> {
        let is_new = !self.revocations.operator_keys.contains(key);
        let removals = self.list_operator_members(key).into_iter().map(|target| self.check_server_removal(target.id));
        removals.fold(require_condition(is_new, Refusal::Rejected), Result::or)
    }

    pub(super) fn revoke_operator(&mut self, key: &VerifyingKey) {
        self.revocations.operator_keys.insert(*key);
        for target in self.list_operator_members(key) {
            if self.check_server_removal(target.id).is_ok() {
                self.revoke_server_grant(&target);
            }
        }
    }

    /// Returns whether `order` revokes an invitation with which somebody has joined. It must not outlast this ledger, since
    /// that party may have to join again after a restart.
    pub fn is_used_invitation_revoked_by(&self, order: &Order) -> bool {
        let Order::RevokeInvitation(key) = order else { return false };
        let mut server_grants =
            self.members.values().map(|member| &member.admission.grant).chain(self.departures.grants.values());
        server_grants.any(|grant| grant.value.invitation_key == *key)
            || self.directory.iter_admissions().any(|client| client.grant.value.invitation_key == *key)
    }

    /// Keeps `order`, which is about to be applied, unless it sets parameters or is certain to enter `client_orders`.
    pub(super) fn record_repeatable_order(&mut self, order: &Signed<Order>) {
        let is_repeatable = match order.value {
            Order::RevokeClient(id)
            | Order::RevokeClientGrant(Target { id, .. }, _)
            | Order::SuspendClient(Target { id, .. }, _) => {
                self.directory.find_client(id).is_none() || self.revocations.clients.contains(id)
            }
            Order::AddMailbox(_) => self.rules >= Rules::V5,
            _ => order.value.is_access_order(),
        };
        // Only this kind is applied repeatedly. A search for each of a restart's revocations would take quadratic time.
        let is_new = || {
            !matches!(order.value, Order::RevokeOperatorKey(_)) || !self.revocations.repeatable_orders.contains(order)
        };
        if is_repeatable && is_new() {
            Arc::make_mut(&mut self.revocations.repeatable_orders).push(order.clone());
        }
    }

    pub(super) fn revoke_server(&mut self, id: ServerId) {
        self.revocations.servers.insert(id);
        self.departures.servers.remove(&id);
        self.row_holders.reports.remove(&id);
        if let Some(member) = self.members.remove(&id) {
            self.record_former_grant(&member);
        }
    }

    /// An identifier that is not admitted yet stays usable by a grant with another name.
    pub(super) fn revoke_server_grant(&mut self, target: &Target<ServerId>) {
        Arc::make_mut(&mut self.revocations.targets).servers.insert(target.clone());
        if self.find_server_grant(target.id).is_some() {
            self.revoke_server(target.id);
        }
    }
}
