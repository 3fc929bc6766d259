//! The rules of the orders that revoke, suspend and reinstate clients.
//!
//! A client's state depends only on the set of applied orders, because a restart can change their sequence.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qpost_protocol::admission::Order;
use qpost_protocol::keys::{Signed, VerifyingKey};
use qpost_protocol::ownership::{find_claimed_owner, is_added_mailbox};
use qpost_protocol::revocation::{OnlineRevocation, RevocationPermit, Target};
use qpost_protocol::statement::OrderCertificate;
use qpost_protocol::wire::Refusal;
use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};

use super::revocations::{Revocations, check_target};
use super::state::LedgerState;
use super::transactions::require_condition;

/// Certified orders may exceed the limit of their key by this factor, because each part of a split network can use it up.
const CERTIFIED_LIMIT_FACTOR: u32 = 2;

/// The signer of a revocation that the organizer can reverse.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RevocationSource {
    OnlineKey(VerifyingKey),
    /// An [`Order::SuspendClient`] with this time.
    Suspension(u64),
}

impl RevocationSource {
    fn from_order(order: &Order) -> Option<Self> {
        match order {
            Order::SuspendClient(_, unix_millis) => Some(Self::Suspension(*unix_millis)),
            _ => order.get_permit().map(|permit| Self::OnlineKey(permit.key)),
        }
    }
}

fn update_target_index(targets: &mut BTreeSet<Target<ClientId>>, order: &Order) {
    match order {
        Order::RevokeClientGrant(target, _) | Order::SuspendClient(target, _) => _ = targets.insert(target.clone()),
        Order::ReinstateClient(target, _) => _ = targets.remove(target),
        _ => {}
    }
}

impl Revocations {
    /// A key without a registration counts as the oldest.
    fn get_issue_time(&self, source: RevocationSource) -> u64 {
        match source {
            RevocationSource::OnlineKey(key) => self.online_key_times.get(&key).copied().unwrap_or(0),
            RevocationSource::Suspension(unix_millis) => unix_millis,
        }
    }

    fn is_unrevoked_key(&self, source: RevocationSource) -> bool {
        matches!(source, RevocationSource::OnlineKey(key) if !self.targets.online_keys.contains(&key))
            && self.get_issue_time(source) >= self.online_key_cutoff_unix_millis
    }

    fn get_order_count(&self, permit: &RevocationPermit) -> u32 {
        self.online_order_counts.get(&permit.key).copied().unwrap_or(0)
    }

    fn append_client_order(&mut self, order: &Signed<Order>) {
        Arc::make_mut(&mut self.client_orders).push(order.clone());
        update_target_index(Arc::make_mut(&mut self.client_order_targets), &order.value);
    }

    /// Returns the state of `target`, if only online keys have revoked it.
    fn find_online_revocation(&self, target: &Target<ClientId>) -> Option<OnlineRevocation> {
        let Some(sources) = self.reversible.get(target) else {
            let unix_millis = self.reinstatements.get(target).filter(|_| !self.targets.clients.contains(target));
            return unix_millis.copied().map(OnlineRevocation::Reinstated);
        };
        let unix_millis = sources.iter().map(|&source| self.get_issue_time(source)).max()?;
        Some(match sources.iter().any(|&source| self.is_unrevoked_key(source)) {
            true => OnlineRevocation::Revoked(unix_millis),
            false => OnlineRevocation::Suspended(unix_millis),
        })
    }

    pub(super) fn list_online_revocations(&self) -> BTreeMap<Target<ClientId>, OnlineRevocation> {
        let targets = self.reversible.keys().chain(self.reinstatements.keys());
        targets.filter_map(|target| Some((target.clone(), self.find_online_revocation(target)?))).collect()
    }

    pub fn is_suspended(&self, target: &Target<ClientId>) -> bool {
        matches!(self.find_online_revocation(target), Some(OnlineRevocation::Suspended(_)))
    }
}

impl LedgerState {
    /// Returns `mailbox` or its owner, whichever is revoked. An old copy of the organizer's directory lacks added mailboxes.
    pub fn find_revoked_client(&self, mailbox: ClientId) -> Option<ClientId> {
        let admission = self.directory.find_client(mailbox).filter(|client| is_added_mailbox(self.network, client));
        let mut ids = std::iter::once(mailbox).chain(admission.and_then(find_claimed_owner));
        ids.find(|&id| self.revocations.clients.contains(id))
    }

    fn is_target_admitted(&self, target: &Target<ClientId>) -> bool {
        self.directory.find_client(target.id).is_some_and(|client| client.grant.value.name == target.name)
    }

    /// Returns whether `order`, which revokes or suspends `target`, is recorded, or a permanent revocation is.
    pub(super) fn is_client_order_applied(&self, target: &Target<ClientId>, order: &Order) -> bool {
        let (revocations, source) = (&self.revocations, RevocationSource::from_order(order));
        match (revocations.reversible.get(target), source) {
            (Some(sources), _) => source.is_some_and(|source| sources.contains(&source)),
            (None, None) => revocations.targets.clients.contains(target) && !self.is_revocation_unlisted(target),
            (None, Some(_)) => self.is_target_refused(target),
        }
    }

    /// The orders of 0.1.0 have no name, so `targets` lacks them.
    fn is_target_refused(&self, target: &Target<ClientId>) -> bool {
        self.revocations.targets.clients.contains(target)
            || (self.revocations.clients.contains(target.id) && self.is_target_admitted(target))
    }

    /// Refuses an `order` that names another client, or that a reinstatement has voided.
    fn check_client_target(&self, target: &Target<ClientId>, order: &Order) -> Result<(), Refusal> {
        check_target(target, self.directory.find_client(target.id).map(|client| &client.grant.value))?;
        let times = RevocationSource::from_order(order).zip(self.revocations.reinstatements.get(target));
        let is_void = times.is_some_and(|(source, &cutoff)| self.revocations.get_issue_time(source) < cutoff);
        require_condition(!is_void, Refusal::PermitInvalid)
    }

    /// Checks an `order` that revokes or suspends `target`.
    pub(super) fn check_client_order(
        &self,
        target: &Target<ClientId>,
        order: &Order,
        round: Round,
    ) -> Result<(), Refusal> {
        self.check_client_target(target, order)?;
        let is_valid = |permit: &RevocationPermit| {
            self.get_parameters().get_round_time(round, 0.0) <= permit.expiry_unix_millis
                && self.revocations.get_order_count(permit) < permit.max_order_count
                && self.revocations.is_unrevoked_key(RevocationSource::OnlineKey(permit.key))
        };
        require_condition(order.get_permit().is_none_or(is_valid), Refusal::PermitInvalid)
    }

    /// Returns the keys whose attestations count: the latest of each member and former member that is not revoked.
    pub fn list_witness_keys(&self) -> BTreeSet<VerifyingKey> {
        let members = self.members.iter().map(|(&id, member)| (id, member.admission.keys.value.verifying_key));
        let servers = members.chain(self.departures.servers.iter().map(|(&id, server)| (id, server.verifying_key)));
        let has_revoked_operator = |id| {
            self.find_server_grant(id)
                .is_some_and(|grant| self.revocations.operator_keys.contains(&grant.invitation_key))
        };
        servers.filter(|&(id, _)| !has_revoked_operator(id)).map(|(_, key)| key).collect()
    }

    /// Over t witnesses replace the check of the permit, which may have ended since their ledger applied the order.
    pub(super) fn check_order_certificate(&self, certificate: &OrderCertificate) -> Result<(), Refusal> {
        let OrderCertificate { order: Signed { value: order, .. }, signatures } = certificate;
        let Order::RevokeClientGrant(target, Some(permit)) = order else { return Err(Refusal::Rejected) };
        require_condition(!self.is_order_applied(order) && signatures.len() <= self.members.len(), Refusal::Rejected)?;
        self.check_client_target(target, order)?;
        let (witness_keys, max_order_count) =
            (self.list_witness_keys(), permit.value.max_order_count.saturating_mul(CERTIFIED_LIMIT_FACTOR));
        let is_valid = signatures.keys().filter(|key| witness_keys.contains(key)).count() > self.threshold
            && self.revocations.get_order_count(&permit.value) < max_order_count;
        require_condition(is_valid, Refusal::PermitInvalid)
    }

    pub(super) fn rebuild_revocation_index(&mut self) {
        let mut targets = BTreeSet::new();
        self.revocations.client_orders.iter().for_each(|order| update_target_index(&mut targets, &order.value));
        self.revocations.client_order_targets = Arc::new(targets);
    }

    pub(super) fn revoke_client(&mut self, id: ClientId, order: &Signed<Order>) {
        if self.revocations.clients.insert(id) {
            self.revocations.append_client_order(order);
            Arc::make_mut(&mut self.revocations.client_rounds).entry(id).or_insert(self.round);
        }
    }

    /// Returns whether clients lack an order for `target`, although a restart may have discarded a join that they still know.
    /// Release 0.2.0 has kept no such order, so it is allowed again.
    fn is_revocation_unlisted(&self, target: &Target<ClientId>) -> bool {
        self.chain.get_position().generation > 0
            && self.directory.find_client(target.id).is_none()
            && !self.revocations.client_order_targets.contains(target)
    }

    /// Applies an `order` that revokes or suspends `target`.
    pub(super) fn revoke_client_grant(&mut self, target: &Target<ClientId>, order: &Signed<Order>) {
        Arc::make_mut(&mut self.revocations.targets).clients.insert(target.clone());
        let reversible = Arc::make_mut(&mut self.revocations.reversible);
        match RevocationSource::from_order(&order.value) {
            Some(source) => _ = reversible.entry(target.clone()).or_default().insert(source),
            None => _ = reversible.remove(target),
        }
        if let Some(permit) = order.value.get_permit() {
            *self.revocations.online_order_counts.entry(permit.key).or_default() += 1;
        }
        if self.directory.find_client(target.id).is_some() {
            self.revoke_client(target.id, order);
        } else if self.is_revocation_unlisted(target) {
            self.revocations.append_client_order(order);
        }
    }

    /// Voids the revocations of `target` by the keys that were issued before `cutoff_unix_millis`.
    pub(super) fn reinstate_client(
        &mut self,
        target: &Target<ClientId>,
        cutoff_unix_millis: u64,
        order: &Signed<Order>,
    ) {
        let (is_admitted, revocations) = (self.is_target_admitted(target), &mut self.revocations);
        Arc::make_mut(&mut revocations.reinstatements).insert(target.clone(), cutoff_unix_millis);
        if let Some(mut sources) = Arc::make_mut(&mut revocations.reversible).remove(target) {
            sources.retain(|&source| revocations.get_issue_time(source) >= cutoff_unix_millis);
            if !sources.is_empty() {
                Arc::make_mut(&mut revocations.reversible).insert(target.clone(), sources);
                return;
            }
            Arc::make_mut(&mut revocations.targets).clients.remove(target);
            if is_admitted {
                revocations.clients.remove(target.id);
                Arc::make_mut(&mut revocations.client_rounds).remove(&target.id);
            }
        }
        // Clients may know a revocation from a discarded block, even if this ledger has none.
        if !self.is_target_refused(target) {
            self.revocations.append_client_order(order);
        }
    }
}
