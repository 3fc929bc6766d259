//! The preparations that no commit has used. They are kept in memory only.

use qpost_mpc::Preparation;
use tokio::sync::watch;

use crate::ledger::LedgerState;

/// The most preparations that a server keeps.
pub const MAX_POOL_SIZE: usize = 12;

#[derive(Default)]
struct PoolState {
    is_batch_running: bool,
    /// Whether a shuffle waits for the end of the next batch.
    is_batch_requested: bool,
    /// Whether a shuffle has computed its own preparation since the latest batch.
    is_bypassed: bool,
    /// In ascending order of their serial numbers.
    preparations: Vec<Preparation>,
}

#[derive(Default)]
pub struct PreparationPool(watch::Sender<PoolState>);

impl PreparationPool {
    /// Adds the results of `batch`, and drops the oldest preparations beyond [`MAX_POOL_SIZE`].
    pub async fn add_batch(&self, batch: impl Future<Output = Vec<Preparation>>) {
        self.0.send_modify(|pool| pool.is_batch_running = true);
        let batch = batch.await;
        self.0.send_modify(|PoolState { is_batch_running, is_batch_requested, is_bypassed, preparations }| {
            if !batch.is_empty() && std::mem::take(is_bypassed) {
                preparations.clear();
            }
            (*is_batch_running, *is_batch_requested) = (false, false);
            preparations.extend(batch);
            preparations.drain(..preparations.len().saturating_sub(MAX_POOL_SIZE));
        });
    }

    /// Drops the preparations up to the latest that a commit of `state` has used, and returns the others.
    pub fn list_unused(&self, state: &LedgerState) -> Vec<Preparation> {
        let is_unused = |preparation: &Preparation| preparation.get_id().serial > state.commits.preparation_serial;
        self.0.send_modify(|pool| pool.preparations.retain(is_unused));
        self.0.borrow().preparations.clone()
    }

    /// Records that a shuffle could use none of the preparations, for example because too few live servers hold them.
    /// The next batch replaces them.
    pub fn record_bypass(&self) {
        self.0.send_modify(|pool| pool.is_bypassed = true);
    }

    /// Returns whether a shuffle has computed its own preparation since the latest batch.
    pub fn is_bypassed(&self) -> bool {
        self.0.borrow().is_bypassed
    }

    /// Requests a batch unless one is running, and waits until it has succeeded or failed.
    pub async fn request_batch(&self) {
        self.0.send_modify(|pool| pool.is_batch_requested = true);
        _ = self.0.subscribe().wait_for(|pool| !pool.is_batch_requested).await;
    }

    pub async fn wait_for_batch_end(&self) {
        _ = self.0.subscribe().wait_for(|pool| !pool.is_batch_running).await;
    }

    pub async fn wait_for_request(&self) {
        _ = self.0.subscribe().wait_for(|pool| pool.is_batch_requested).await;
    }
}
