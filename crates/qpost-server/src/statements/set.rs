//! The grow-only set of statements, and its relation to a ledger state. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qpost_protocol::admission::Order;
use qpost_protocol::delegation::Delegation;
use qpost_protocol::keys::{NetworkId, Signed, SigningKey, VerifyingKey};
use qpost_protocol::statement::{Attestation, OrderCertificate, Statement, StatementId, StatementKey};
use qpost_protocol::{Digest, Round, ServerId};

use crate::ledger::{LedgerState, Transaction};

/// Returns a transaction that puts `statement` into effect, if `state` lacks it and allows that in `round`.
/// It verifies no signature.
pub fn build_transaction(state: &LedgerState, statement: &Statement, round: Round) -> Option<Transaction> {
    let filter_allowed = |transaction| state.check_transaction(&transaction, round).is_ok().then_some(transaction);
    match statement {
        Statement::Order(order) => {
            let is_permanent = order.value.is_access_order() || matches!(order.value, Order::SetParameters(_));
            (is_permanent && !state.is_order_applied(&order.value)).then_some(())?;
            filter_allowed(Transaction::ApplyOrder(order.clone()))
                .or_else(|| filter_allowed(Transaction::RecoverParameters(order.clone())))
        }
        Statement::OnlineOrder(certificate) if state.is_order_applied(&certificate.order.value) => None,
        Statement::OnlineOrder(certificate) => {
            let order = certificate.order.clone();
            order.value.get_permit()?;
            filter_allowed(Transaction::ApplyOrder(Box::new(order.clone()))).or_else(|| {
                let witness_keys = state.list_witness_keys();
                let signatures = certificate.signatures.iter().filter(|(key, _)| witness_keys.contains(key));
                let signatures =
                    signatures.take(state.threshold + 1).map(|(&key, &signature)| (key, signature)).collect();
                filter_allowed(Transaction::ApplyCertifiedOrder(Box::new(OrderCertificate { order, signatures })))
            })
        }
        Statement::Slot(slot) => filter_allowed(Transaction::RecordSlot(slot.clone())),
    }
}

/// The servers whose attestations a ledger state counts.
pub struct Witnesses {
    keys: BTreeSet<VerifyingKey>,
    threshold: usize,
}

impl Witnesses {
    pub fn from_state(state: &LedgerState) -> Self {
        Self { keys: state.list_witness_keys(), threshold: state.threshold }
    }

    /// With 2t + 1 witnesses, a certificate stays valid if t of them are revoked, or if t doubles.
    fn is_complete(&self, certificate: &OrderCertificate) -> bool {
        certificate.signatures.keys().filter(|key| self.keys.contains(key)).count() > 2 * self.threshold
    }
}

/// The latest authentic statement of each key.
pub struct StatementSet {
    network: NetworkId,
    /// Signs this server's attestations.
    signing_key: SigningKey,
    statements: BTreeMap<StatementKey, Statement>,
    has_changes: bool,
    /// The parts of the latest copied state. A block that does not change one keeps its allocation.
    copied_orders: [Arc<Vec<Signed<Order>>>; 2],
    copied_delegations: Arc<BTreeMap<ServerId, Delegation>>,
}

/// Replaces `copied` by `current`, and returns whether they were different allocations.
fn replace_allocation<T>(copied: &mut Arc<T>, current: &Arc<T>) -> bool {
    !Arc::ptr_eq(&std::mem::replace(copied, current.clone()), current)
}

impl StatementSet {
    pub fn new(network: NetworkId, signing_key: SigningKey) -> Self {
        let (statements, copied_orders, copied_delegations) = Default::default();
        Self { network, signing_key, statements, has_changes: false, copied_orders, copied_delegations }
    }

    pub fn iter_statements(&self) -> impl Iterator<Item = &Statement> {
        self.statements.values()
    }

    pub fn find_statement(&self, key: StatementKey) -> Option<&Statement> {
        self.statements.get(&key)
    }

    /// Returns whether the set has neither this statement nor one that supersedes it.
    pub fn lacks_statement(&self, (key, version): StatementId) -> bool {
        self.find_statement(key).is_none_or(|known| version > 0 && known.compute_id().1 < version)
    }

    /// Adds an authentic `statement`, and returns whether the set lacked it.
    pub fn insert_statement(&mut self, statement: Statement) -> bool {
        let id = statement.compute_id();
        let is_new = self.lacks_statement(id);
        self.statements.extend(is_new.then_some((id.0, statement)));
        self.has_changes |= is_new;
        is_new
    }

    /// Adds an `order` that this server's ledger has applied, attests it if an online key has signed it, and returns
    /// whether the set lacked it.
    pub fn insert_applied_order(&mut self, order: &Signed<Order>) -> bool {
        let statement = Statement::from_order(order.clone());
        let Some(mut statement) = statement.filter(|new| self.lacks_statement(new.compute_id())) else { return false };
        if let Statement::OnlineOrder(certificate) = &mut statement {
            let attestation = self.signing_key.sign_value(self.network, Attestation(order.value.compute_digest()));
            certificate.signatures.insert(self.signing_key.get_verifying_key(), attestation.signature);
        }
        self.insert_statement(statement)
    }

    /// Adds the statements of `state`, and returns whether the set lacked one.
    pub fn copy_from_ledger(&mut self, state: &LedgerState) -> bool {
        let mut has_new = state.parameter_order.as_ref().is_some_and(|order| self.insert_applied_order(order));
        for (index, orders) in
            [&state.revocations.client_orders, &state.revocations.repeatable_orders].into_iter().enumerate()
        {
            if replace_allocation(&mut self.copied_orders[index], orders) {
                let orders = orders.iter().filter(|order| !state.is_used_invitation_revoked_by(&order.value));
                orders.for_each(|order| has_new |= self.insert_applied_order(order));
            }
        }
        if replace_allocation(&mut self.copied_delegations, &state.slots.delegations) {
            for (&id, delegation) in state.slots.delegations.iter() {
                let Some(admission) = state.find_slot_admission(id) else { continue };
                has_new |= self.insert_statement(Statement::Slot(Box::new((admission.clone(), delegation.clone()))));
            }
        }
        has_new
    }

    /// Returns all statements if one has changed since the previous call.
    pub fn take_changes(&mut self) -> Option<Vec<Statement>> {
        std::mem::take(&mut self.has_changes).then(|| self.iter_statements().cloned().collect())
    }

    /// Returns the digests of the online keys' orders that need further `witnesses`.
    pub fn list_uncertified_orders(&self, witnesses: &Witnesses) -> Vec<Digest> {
        let digests = self.statements.iter().filter_map(|entry| match entry {
            (&StatementKey::Order(digest), Statement::OnlineOrder(certificate)) => {
                (!witnesses.is_complete(certificate)).then_some(digest)
            }
            _ => None,
        });
        digests.collect()
    }

    /// Returns this server's attestation of the order with `digest`, if it has applied that.
    pub fn find_own_attestation(&self, digest: Digest) -> Option<Signed<Attestation>> {
        let Statement::OnlineOrder(certificate) = self.find_statement(StatementKey::Order(digest))? else {
            return None;
        };
        let signature = *certificate.signatures.get(&self.signing_key.get_verifying_key())?;
        Some(Signed { value: Attestation(digest), signature })
    }

    /// Adds `attestation` to the certificate of its order, if that needs it and `key` has signed it.
    pub fn add_attestation(&mut self, witnesses: &Witnesses, key: VerifyingKey, attestation: &Signed<Attestation>) {
        if let Some(Statement::OnlineOrder(certificate)) =
            self.statements.get_mut(&StatementKey::Order(attestation.value.0))
            && !certificate.signatures.contains_key(&key)
            && !witnesses.is_complete(certificate)
            && attestation.is_signed_by(self.network, &key)
        {
            certificate.signatures.insert(key, attestation.signature);
            self.has_changes = true;
        }
    }
}
