//! The rules of the orders that revoke servers, clients and online keys.

use std::sync::Arc;

use crate::ledger::Refusal;
use crate::protocol::admission::{Grant, MAX_NAME_BYTES, Order};
use crate::protocol::keys::{Signed, VerifyingKey};
use crate::protocol::parameters::get_product_quorum;
use crate::protocol::revocation::{RevocationPermit, Target};
use crate::protocol::{ClientId, Round, ServerId};

use super::state::LedgerState;
use super::transactions::require_condition;

/// Refuses a target whose identifier the ledger has admitted under another name.
fn check_target<Id>(target: &Target<Id>, admitted: Option<&Grant<Id>>) -> Result<(), Refusal> {
    require_condition(target.name.len() <= MAX_NAME_BYTES, Refusal::Rejected)?;
    require_condition(admitted.is_none_or(|grant| grant.name == target.name), Refusal::OtherName)
}

fn find_client_target(order: &Signed<Order>) -> Option<Target<ClientId>> {
    if let Order::RevokeClientGrant(target, _) = &order.value { Some(target.clone()) } else { None }
}

impl LedgerState {
    /// Refuses the revocation of a member without which no round could commit. One that would leave too few
    /// holders of the mailboxes waits until the next commit has reshared them.
    pub(crate) fn check_server_removal(&self, id: ServerId) -> Result<(), Refusal> {
        let has_spare_member = self.members.len() > get_product_quorum(self.threshold, self.get_quorum_lanes());
        require_condition(has_spare_member || !self.members.contains_key(&id), Refusal::TooFewServers)?;
        let mut present = self.get_present_members();
        let spare_count = self.count_spare_commit_holders(&present, self.threshold);
        let is_essential = present.contains(id) && present.len() == get_product_quorum(self.threshold, 1);
        require_condition(!(self.is_activated() && is_essential), Refusal::TooFewServers)?;
        present.remove(id);
        let remaining_count = self.count_spare_commit_holders(&present, self.threshold);
        let is_dispensable = remaining_count == spare_count || remaining_count >= Some(self.get_commit_margin());
        require_condition(!self.is_activated() || is_dispensable, Refusal::Unavailable)
    }

    pub(crate) fn check_server_revocation(&self, target: &Target<ServerId>) -> Result<(), Refusal> {
        check_target(target, self.find_server_grant(target.id))?;
        self.check_server_removal(target.id)
    }

    fn list_operator_members(&self, key: &VerifyingKey) -> Vec<Target<ServerId>> {
        let grants = self.members.values().map(|member| &member.admission.grant.value);
        grants.filter(|grant| grant.invitation_key == *key).map(Into::into).collect()
    }

    /// Returns whether the operator grant with `key` is revoked, and has no member left.
    pub(crate) fn is_operator_revoked(&self, key: &VerifyingKey) -> bool {
        self.activation.revoked_operator_keys.contains(key) && self.list_operator_members(key).is_empty()
    }

    /// The order is allowed again whenever it can remove a further member.
    pub(crate) fn check_operator_revocation(&self, key: &VerifyingKey) -> Result<(), Refusal> {
        require_condition(self.is_activated(), Refusal::Rejected)?;
        let is_new = !self.activation.revoked_operator_keys.contains(key);
        let removals = self.list_operator_members(key).into_iter().map(|target| self.check_server_removal(target.id));
        removals.fold(require_condition(is_new, Refusal::Rejected), Result::or)
    }

    pub(crate) fn revoke_operator(&mut self, key: &VerifyingKey) {
        self.activation.revoked_operator_keys.insert(*key);
        for target in self.list_operator_members(key) {
            if self.check_server_removal(target.id).is_ok() {
                self.revoke_server_grant(&target);
            }
        }
    }

    pub(crate) fn check_client_revocation(
        &self,
        target: &Target<ClientId>,
        permit: Option<&RevocationPermit>,
        round: Round,
    ) -> Result<(), Refusal> {
        check_target(target, self.directory.find_client(target.id).map(|client| &client.grant.value))?;
        let is_valid = |permit: &RevocationPermit| {
            self.get_parameters().get_round_time(round, 0.0) <= permit.expiry_unix_millis
                && self.extension.online_order_counts.get(&permit.key).map_or(0, |&count| count)
                    < permit.max_order_count
                && !self.extension.revoked_targets.online_keys.contains(&permit.key)
                && self.activation.online_key_times.get(&permit.key).map_or(0, |&unix_millis| unix_millis)
                    >= self.activation.online_key_cutoff_unix_millis
        };
        require_condition(permit.is_none_or(is_valid), Refusal::PermitInvalid)
    }

    /// Keeps `order` unless it sets parameters, or revokes an admitted client, which [`Self::revoke_client`] records.
    pub(crate) fn record_repeatable_order(&mut self, order: &Signed<Order>) {
        let is_repeatable = match order.value {
            Order::RevokeServer(_)
            | Order::RevokeServerGrant(_)
            | Order::RevokeOnlineKey(_)
            | Order::RevokeOnlineKeysBefore(_)
            | Order::RegisterOnlineKey(..)
            | Order::RevokeOperatorKey(_)
            | Order::RevokeInvitation(_) => true,
            Order::RevokeClient(id) | Order::RevokeClientGrant(Target { id, .. }, _) => {
                self.directory.find_client(id).is_none()
            }
            Order::SetParameters(_) | Order::Restart(_) | Order::ExtendedRestart(..) => false,
        };
        // Only this kind is applied repeatedly. A search for each of a restart's revocations would take quadratic time.
        let is_new = || {
            !matches!(order.value, Order::RevokeOperatorKey(_)) || !self.activation.repeatable_orders.contains(order)
        };
        if is_repeatable && self.is_activated() && is_new() {
            Arc::make_mut(&mut self.activation.repeatable_orders).push(order.clone());
        }
    }

    pub(crate) fn revoke_server(&mut self, id: ServerId) {
        self.revoked_servers.insert(id);
        self.departed_servers.remove(&id);
        self.activation.row_reports.remove(&id);
        if let Some(member) = self.members.remove(&id) {
            self.record_former_grant(&member);
        }
    }

    fn append_client_revocation(&mut self, order: &Signed<Order>) {
        Arc::make_mut(&mut self.client_revocations).push(order.clone());
        Arc::make_mut(&mut self.client_revocation_index).extend(find_client_target(order));
    }

    pub(crate) fn rebuild_revocation_index(&mut self) {
        self.client_revocation_index =
            Arc::new(self.client_revocations.iter().filter_map(find_client_target).collect());
    }

    pub(crate) fn revoke_client(&mut self, id: ClientId, order: &Signed<Order>) {
        if self.revoked_clients.insert(id) {
            self.append_client_revocation(order);
            if self.is_activated() {
                Arc::make_mut(&mut self.activation.revocation_rounds).entry(id).or_insert(self.round);
            }
        }
    }

    /// An identifier that is not admitted yet stays usable by a grant with another name.
    pub(crate) fn revoke_server_grant(&mut self, target: &Target<ServerId>) {
        Arc::make_mut(&mut self.extension.revoked_targets).servers.insert(target.clone());
        if self.find_server_grant(target.id).is_some() {
            self.revoke_server(target.id);
        }
    }

    /// Returns whether clients lack an order for `target`, although a restart may have discarded a join that they still know.
    /// Release 0.2.0 has kept no such order, so it is allowed again.
    pub(crate) fn is_revocation_unlisted(&self, target: &Target<ClientId>) -> bool {
        self.is_activated()
            && self.chain.get_position().generation > 0
            && self.directory.find_client(target.id).is_none()
            && !self.client_revocation_index.contains(target)
    }

    pub(crate) fn revoke_client_grant(
        &mut self,
        target: &Target<ClientId>,
        permit: Option<&RevocationPermit>,
        order: &Signed<Order>,
    ) {
        Arc::make_mut(&mut self.extension.revoked_targets).clients.insert(target.clone());
        if let Some(permit) = permit {
            *self.extension.online_order_counts.entry(permit.key).or_default() += 1;
        }
        if self.directory.find_client(target.id).is_some() {
            self.revoke_client(target.id, order);
        } else if self.is_revocation_unlisted(target) {
            self.append_client_revocation(order);
        }
    }
}
