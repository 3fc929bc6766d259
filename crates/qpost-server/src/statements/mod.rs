//! Keeps revocations, slot assignments and parameter orders in effect across restarts.
//!
//! A server copies them from every ledger state that it holds into a grow-only set on its disk. It proposes those that
//! its ledger lacks, and offers all of them to other servers while that ledger is stalled or superseded.

mod attestations;
mod offers;
mod set;
mod storage;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_protocol::ServerId;
use qpost_protocol::admission::{Order, ServerAdmission};
use qpost_protocol::keys::Signed;
use qpost_protocol::statement::{Statement, StatementId};
use tokio::sync::Notify;

use self::attestations::AttestationInbox;
pub use self::offers::run_statement_offers;
pub use self::set::{StatementSet, build_transaction};
use crate::ServerError;
use crate::context::Context;
use crate::ledger::{LedgerState, MAX_BLOCK_TRANSACTIONS};

/// This server's permanent statements.
pub struct Statements {
    context: Arc<Context>,
    set: Mutex<StatementSet>,
    attestation_inbox: AttestationInbox,
    /// The servers that have introduced themselves. They may belong to a ledger of which this one knows no address.
    introducers: Mutex<BTreeMap<ServerId, ServerAdmission>>,
    /// Signals a change of `set` or `attestation_inbox`.
    changed: Notify,
}

impl Statements {
    /// Reads the stored set, and adds the statements of the stored ledger before a snapshot can replace that. Blocks.
    pub fn open(context: Arc<Context>) -> Result<Self, ServerError> {
        let (disk, identity, state) = (&*context.environment.disk, &context.identity, &context.get_view().state);
        let mut set = StatementSet::new(identity.network, identity.seed.get_signing_key());
        storage::load_statements(disk, &mut set)?;
        set.copy_from_ledger(state);
        // The ledger of a release up to 0.3.0 has the assignment without its signature.
        if let Some(delegation) = &identity.delegation
            && state.slots.assignments.get(&context.id) == Some(&delegation.assignment.value)
        {
            set.insert_statement(Statement::Slot(Box::new((identity.admission.clone(), delegation.clone()))));
        }
        storage::store_changes(disk, set.take_changes())?;
        Ok(Self {
            set: Mutex::new(set),
            context,
            attestation_inbox: AttestationInbox::default(),
            introducers: Mutex::default(),
            changed: Notify::new(),
        })
    }

    pub fn lacks_statement(&self, id: StatementId) -> bool {
        self.set.lock().lacks_statement(id)
    }

    /// Keeps an authentic `order` if it is an [access order](Order::is_access_order), even while the ledger refuses it.
    /// Other statements enter the set only through the ledger, whose rules bound what a delegated key can add.
    pub fn insert_access_order(&self, order: &Signed<Order>) {
        if order.value.is_access_order()
            && !self.context.get_view().state.is_used_invitation_revoked_by(&order.value)
            && self.set.lock().insert_statement(Statement::Order(Box::new(order.clone())))
        {
            self.changed.notify_one();
        }
    }

    /// Handles an unverified `statement` from another server.
    pub fn receive_statement(&self, statement: &Statement) {
        if let Statement::Order(order) = statement
            && order.is_authentic(self.context.identity.network)
        {
            self.insert_access_order(order);
        }
        if let Some(transaction) =
            build_transaction(&self.context.get_view().state, statement, self.context.get_round())
        {
            _ = self.context.propose_transaction(&transaction);
        }
    }

    /// Records the authentic admission of a server that has introduced itself.
    pub fn record_introducer(&self, server: ServerAdmission) {
        self.introducers.lock().insert(server.get_id(), server);
    }

    fn propose_statements(&self, state: &LedgerState) {
        let (set, round) = (self.set.lock(), self.context.get_round());
        let transactions = set.iter_statements().filter_map(|statement| build_transaction(state, statement, round));
        let transactions = Vec::from_iter(transactions.take(MAX_BLOCK_TRANSACTIONS));
        drop(set);
        transactions.iter().for_each(|transaction| _ = self.context.propose_transaction(transaction));
    }
}

/// Copies the ledger's statements to the disk, certifies the orders of online keys, and proposes what the ledger lacks.
pub async fn run_statement_updates(statements: &Statements) -> Result<Infallible, ServerError> {
    let (context, mut request_round) = (&statements.context, None);
    loop {
        let (state, round) = (context.get_view().state.clone(), context.get_round());
        let has_new_statements = statements.set.lock().copy_from_ledger(&state);
        if request_round.replace(round) != Some(round) || has_new_statements {
            statements.request_attestations(&state);
        }
        statements.process_attestations(&state).await;
        let (disk, changes) = (context.environment.disk.clone(), statements.set.lock().take_changes());
        if changes.is_some() {
            context.environment.run_blocking(move || storage::store_changes(&*disk, changes)).await?;
        }
        if context.ledger.is_caught_up() {
            statements.propose_statements(&state);
        }
        tokio::select! {
            biased;
            _ = context.ledger.wait_for_state(|latest| !std::ptr::eq(latest, &*state)) => {}
            () = statements.changed.notified() => {}
            () = tokio::time::sleep(context.parameters.get_round_duration()) => {}
        }
    }
}
