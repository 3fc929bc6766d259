//! Carries what a session has learned about Byzantine servers to later attempts and to the ledger.

use std::convert::Infallible;

use qpost_protocol::{Round, ServerSet};
use tokio::sync::watch;
use tokio::time::timeout;

use super::AttemptDriver;
use crate::ServerError;
use crate::context::Context;
use crate::ledger::{Accusation, Transaction};

/// This server's knowledge of Byzantine servers that the ledger lacks.
#[derive(Default)]
pub struct EvidenceStore {
    /// The Byzantine servers whose accusation the ledger has not recorded yet.
    accused: watch::Sender<ServerSet>,
}

impl EvidenceStore {
    pub(super) fn add_accused(&self, accused: &ServerSet) {
        if !accused.is_empty() {
            tracing::warn!(?accused, "servers sent wrong shares");
            self.accused.send_modify(|all| *all = all.union(accused));
        }
    }
}

/// Waits a bounded time until the ledger has this server's accusations, so that the next attempt excludes
/// the Byzantine servers.
pub async fn wait_for_accusations(driver: &AttemptDriver) {
    let mut accused = driver.evidence.accused.subscribe();
    _ = timeout(driver.context.timeouts.step, async { accused.wait_for(ServerSet::is_empty).await.is_ok() }).await;
}

/// Returns whether this server is excluded. If so, it first waits for the end of the exclusion, or for the
/// deadline that follows the one of `round`.
pub async fn wait_if_excluded(driver: &AttemptDriver, round: Round) -> bool {
    if !driver.context.get_view().state.exclusions.get_excluded().contains(driver.context.id) {
        return false;
    }
    driver.context.progress.lock().waiting_reason =
        Some("this server is excluded after an accusation of a protocol violation".into());
    tokio::select! {
        biased;
        _ = driver.context.ledger.wait_for_state(|state| !state.exclusions.get_excluded().contains(driver.context.id)) => {}
        () = driver.context.sleep_until_round_time(round + 1, 1.0) => {}
    }
    true
}

/// Proposes this server's accusations until the ledger has them, and logs each change of the exclusions.
pub async fn run_accusations(context: &Context, evidence: &EvidenceStore) -> Result<Infallible, ServerError> {
    let (mut changes, mut logged) = (evidence.accused.subscribe(), ServerSet::default());
    loop {
        let state = &context.get_view().state;
        let excluded = state.exclusions.get_excluded();
        if excluded != logged {
            tracing::warn!(?excluded, "the set of excluded servers changed");
            logged = excluded;
        }
        evidence.accused.send_modify(|accused| {
            *accused = state.exclusions.find_new_opponents(context.id, &accused.intersection(&state.get_member_set()));
        });
        let accused = changes.borrow_and_update().clone();
        let is_pending = !accused.is_empty();
        if is_pending {
            let accusation = Accusation { accuser: context.id, round: context.get_round(), accused };
            let signed = context.identity.seed.get_signing_key().sign_value(state.network, accusation);
            if let Err(refusal) = context.propose_transaction(&Transaction::Accuse(signed)) {
                tracing::debug!(%refusal, "the accusation is not valid in the latest state");
            }
        }
        tokio::select! {
            biased;
            _ = context.ledger.wait_for_block(state.height) => {}
            _ = changes.changed() => {}
            () = tokio::time::sleep(context.parameters.get_round_duration()), if is_pending => {}
        }
    }
}
