//! The replicated record of the membership, the epochs, and each round's commit.

mod admission_list;
mod application;
mod block;
mod budget_code;
mod chain;
mod chain_store;
mod checkpoint;
mod client_revocations;
mod closing;
mod commits;
mod confirmations;
mod directory;
mod epochs;
mod exclusions;
mod floor;
mod holders;
mod incarnations;
mod joint_joins;
mod members;
mod partitions;
mod proposals;
mod reencoding;
mod restart;
mod retention;
mod revocations;
mod slots;
mod snapshot;
mod stalls;
mod state;
#[cfg(test)]
pub mod tests;
mod transactions;
mod transition;
mod view;

use std::sync::Arc;

use parking_lot::Mutex;
use qpost_protocol::admission::ServerAdmission;
use qpost_protocol::chain::EpochCertificate;
use qpost_protocol::codec::decode;
use qpost_protocol::incarnation::Incarnation;
use qpost_protocol::wire::Refusal;
use qpost_protocol::{Digest, Round, ServerId, ServerSet};
use tokio::sync::watch;

pub use self::application::LedgerApplication;
pub use self::block::{Action, MAX_BLOCK_TRANSACTIONS, RoundResult, Transaction};
pub use self::chain_store::ChainStore;
pub use self::checkpoint::ReplicatedState;
pub use self::closing::{EpochRelease, MAX_LEDGER_LAG_ROUNDS, OpenEpoch};
pub use self::commits::{CommittedRound, V1SealedRound};
pub use self::confirmations::Confirmations;
pub use self::epochs::EPOCH_OVERLAP_ROUNDS;
pub use self::exclusions::Accusation;
pub use self::holders::RowReport;
pub use self::joint_joins::{JoinRequest, WaitingJoins};
pub use self::partitions::{Partition, PartitionTurn, Partitions};
use self::proposals::Proposals;
pub use self::reencoding::EncodingReport;
pub use self::snapshot::{SNAPSHOT_CHUNK_BYTES, SnapshotError};
pub use self::state::{LedgerState, Rules};
pub use self::transactions::ANNOUNCEMENT_ROUNDS;
pub use self::view::LedgerView;
use crate::transport::RoundQuota;

/// The transactions with invalid signatures that one peer may send per round before it is ignored.
const MAX_FORGERIES_PER_ROUND: usize = 4;

/// The other tasks' access to the ledger.
pub struct Ledger {
    pub consensus: qpost_consensus::Handle,
    view: watch::Receiver<Arc<LedgerView>>,
    proposals: Arc<Mutex<Proposals>>,
    forgery_quota: RoundQuota<ServerId>,
}

impl Ledger {
    pub fn new(application: &LedgerApplication, consensus: qpost_consensus::Handle) -> Self {
        let (view, proposals) = (application.watch_view(), application.get_proposals());
        Self { consensus, view, proposals, forgery_quota: RoundQuota::default() }
    }

    pub fn get_view(&self) -> Arc<LedgerView> {
        self.view.borrow().clone()
    }

    /// Waits until the state satisfies `predicate`.
    pub async fn wait_for_state(&self, mut predicate: impl FnMut(&LedgerState) -> bool) -> Arc<LedgerView> {
        let view = self.view.clone().wait_for(|view| predicate(&view.state)).await.map(|view| view.clone());
        // The sender is dropped only when the consensus engine fails, which ends every task.
        match view {
            Ok(view) => view,
            Err(_) => std::future::pending().await,
        }
    }

    /// Waits for a state above `height`.
    pub async fn wait_for_block(&self, height: u64) -> Arc<LedgerView> {
        self.wait_for_state(|state| state.height > height).await
    }

    pub fn is_caught_up(&self) -> bool {
        self.consensus.watch_status().borrow().is_caught_up
    }

    /// Returns the incarnation of this server's consensus log.
    pub fn get_own_incarnation(&self) -> Incarnation {
        self.consensus.watch_status().borrow().incarnation
    }

    pub async fn wait_until_caught_up(&self) {
        if self.consensus.watch_status().wait_for(|status| status.is_caught_up).await.is_err() {
            std::future::pending().await
        }
    }

    /// Returns whether enough servers hold the shares of an action that this server has announced.
    pub fn has_ready_action(&self) -> bool {
        self.proposals.lock().find_ready_action(&self.get_view().state).is_some()
    }

    /// Returns the servers that have recently announced their shares of the action with `digest`.
    pub fn list_holders(&self, digest: &Digest) -> ServerSet {
        self.proposals.lock().list_holders(digest)
    }

    /// Returns the admissions in the pool that give a member another address.
    pub fn list_moved_members(&self) -> Vec<ServerAdmission> {
        let (view, proposals) = (self.get_view(), self.proposals.lock());
        let admissions = proposals.iter_transactions().filter_map(|pooled| match &pooled.transaction {
            Transaction::AssignSlot(slot, _) => view.state.find_member(&slot.0).map(|_| slot.0.clone()),
            _ => None,
        });
        admissions.collect()
    }

    /// Adds a verified `certificate` to this server's pool. Every server builds its own, so none is sent.
    pub fn offer_certificate(&self, certificate: EpochCertificate) {
        self.proposals
            .lock()
            .add_transaction(Transaction::CertifyStatement(Box::new(certificate)), &self.get_view().state);
        self.consensus.notify_change();
    }

    pub fn deliver_held_digest(&self, from: ServerId, message: &[u8]) {
        if let Ok(digest) = decode(message) {
            self.proposals.lock().add_holder(from, digest);
            self.consensus.notify_change();
        }
    }

    pub fn deliver_transaction(&self, from: ServerId, message: &[u8], round: Round) {
        let Ok(transaction) = decode::<Transaction>(message) else { return };
        let state = &self.get_view().state;
        let is_ignored = !self.forgery_quota.use_resource(round, from, 0, MAX_FORGERIES_PER_ROUND);
        let is_known = self.proposals.lock().contains_valid_transaction(&transaction, state, round);
        if is_ignored || is_known || state.check_transaction(&transaction, round).is_err() {
            return;
        }
        if state.authenticate_transaction(&transaction).is_err() {
            self.forgery_quota.use_resource(round, from, 1, MAX_FORGERIES_PER_ROUND);
            return;
        }
        self.proposals.lock().add_transaction(transaction, state);
        self.consensus.notify_change();
    }

    /// Checks `transaction`, and returns whether it is missing from the pool.
    pub fn needs_broadcast(&self, transaction: &Transaction, round: Round) -> Result<bool, Refusal> {
        let state = &self.get_view().state;
        state.check_transaction(transaction, round)?;
        if self.proposals.lock().contains_valid_transaction(transaction, state, round) {
            return Ok(false);
        }
        state.authenticate_transaction(transaction).map(|()| true)
    }

    /// Lets this server propose `action`, and returns its digest.
    pub fn add_own_action(&self, action: Action) -> Digest {
        let digest = action.compute_digest();
        self.proposals.lock().add_own_action(action);
        digest
    }
}
