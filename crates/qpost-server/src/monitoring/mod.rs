//! Measurements for the volunteer's status and the organizer's monitor. No protocol step depends on them.

mod history;
mod probe;

use std::convert::Infallible;

use qpost_protocol::inquiry::HealthReport;

use self::history::{CommitHistory, record_commits};
pub use self::probe::{ContactSummary, probe_bootstrap};
use self::probe::{Contacts, run_probes};
use crate::node::Node;

/// The measurements of one run of the server's tasks.
#[derive(Default)]
pub struct Monitoring {
    pub contacts: Contacts,
    history: CommitHistory,
}

pub async fn run_monitoring(node: &Node) -> Infallible {
    tokio::select! {
        biased;
        never = record_commits(node) => never,
        never = run_probes(node) => never,
    }
}

pub fn build_health_report(node: &Node) -> HealthReport {
    let state = &node.get_view().state;
    let parameters = state.get_parameters();
    let (first_observed_round, commits) = node.progress.lock().monitoring.history.list_commits();
    HealthReport {
        unix_millis: node.environment.clock.get_unix_millis(),
        is_caught_up: node.ledger.is_caught_up(),
        member_count: state.members.len(),
        connected_count: node.mesh.get_connected().len(),
        quorum: state.get_round_quorum(),
        last_committed_round: state.committed.as_ref().map(|committed| committed.round),
        dropbox_bytes: state.get_dropbox_bytes(),
        storage_budget_bytes: parameters.storage_budget_bytes,
        missing_row_count: node.dropbox.count_missing_rows(state.codes.polled_lanes, state.rows.clone()),
        first_observed_round,
        commits,
    }
}
