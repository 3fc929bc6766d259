//! Measurements for the volunteer's status and the organizer's monitor. No protocol step depends on them.

mod history;
mod probe;
mod status;
mod survey;

use std::convert::Infallible;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_dropbox::Dropbox;
use qpost_protocol::query::HealthReport;

use self::history::{CommitHistory, record_commits};
pub use self::probe::{ContactSummary, probe_bootstrap};
use self::probe::{Contacts, run_probes};
pub use self::status::{build_status, report_status, run_status_reports};
pub use self::survey::fetch_proven_summary;
use crate::attempt::AttemptHistory;
use crate::context::Context;
use crate::membership::EpochKeys;
use crate::migration::count_missing_rows;

/// The measurements of one run of the server's tasks.
pub struct Monitoring {
    context: Arc<Context>,
    epoch_keys: Arc<EpochKeys>,
    dropbox: Dropbox,
    pub contacts: Mutex<Contacts>,
    history: Mutex<CommitHistory>,
    attempts: Arc<AttemptHistory>,
}

impl Monitoring {
    pub fn new(
        context: Arc<Context>,
        epoch_keys: Arc<EpochKeys>,
        dropbox: Dropbox,
        attempts: Arc<AttemptHistory>,
    ) -> Self {
        Self { context, epoch_keys, dropbox, contacts: Mutex::default(), history: Mutex::default(), attempts }
    }
}

pub async fn run_monitoring(monitoring: &Monitoring) -> Infallible {
    tokio::select! {
        biased;
        never = record_commits(monitoring) => never,
        never = run_probes(monitoring) => never,
    }
}

pub fn build_health_report(monitoring: &Monitoring) -> HealthReport {
    let state = &monitoring.context.get_view().state;
    let parameters = state.get_parameters();
    let (first_observed_round, commits) = monitoring.history.lock().list_commits();
    HealthReport {
        unix_millis: monitoring.context.environment.clock.get_unix_millis(),
        is_caught_up: monitoring.context.ledger.is_caught_up(),
        member_count: state.members.len(),
        connected_count: monitoring.context.mesh.get_connected().len(),
        quorum: state.get_round_quorum(),
        last_committed_round: state.committed.as_ref().map(|committed| committed.round),
        dropbox_bytes: state.get_dropbox_bytes(),
        storage_budget_bytes: parameters.storage_budget_bytes,
        retention_rounds: state.estimate_retention_rounds(),
        required_budget_percent: state.estimate_required_budget_percent(),
        missing_row_count: count_missing_rows(&monitoring.dropbox, state, state.codes.polled_lanes),
        first_observed_round,
        commits,
        admissions_digest: state.build_admission_list().compute_digest(),
    }
}
