//! Measurements for the volunteer's status and the organizer's monitor. No protocol step depends on them.

mod history;
mod probe;
mod status;
mod survey;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use qpost_dropbox::Dropbox;
use qpost_protocol::Round;
use qpost_protocol::code::Code;
use qpost_protocol::poll::{FetchScheme, FetchWidth};
use qpost_protocol::query::HealthReport;
use qpost_protocol::window::RECENT_CHUNKS;

use self::history::{CommitHistory, record_commits};
pub use self::probe::{ContactSummary, probe_bootstrap};
use self::probe::{Contacts, run_probes};
use self::status::has_provisional_votes;
pub use self::status::{build_status, report_status, run_status_reports};
pub use self::survey::{ProvenState, fetch_proven_state};
use crate::attempt::AttemptHistory;
use crate::context::Context;
use crate::entry::find_accepting_epoch;
use crate::ledger::LedgerState;
use crate::membership::EpochKeys;

/// The measurements of one run of the server's tasks.
pub struct Monitoring {
    context: Arc<Context>,
    epoch_keys: Arc<EpochKeys>,
    dropbox: Dropbox,
    pub contacts: Mutex<Contacts>,
    history: Mutex<CommitHistory>,
    attempts: Arc<AttemptHistory>,
    start_round: Round,
}

impl Monitoring {
    pub fn new(
        context: Arc<Context>,
        epoch_keys: Arc<EpochKeys>,
        dropbox: Dropbox,
        attempts: Arc<AttemptHistory>,
    ) -> Self {
        let (contacts, history, start_round) = (Mutex::default(), Mutex::default(), context.get_round());
        Self { context, epoch_keys, dropbox, contacts, history, attempts, start_round }
    }

    /// Returns the rounds since the latest one whose polls this server answered in time, or else since the start.
    fn count_idle_poll_rounds(&self) -> u64 {
        self.context.get_round().saturating_sub(self.attempts.answered_poll_round.lock().unwrap_or(self.start_round))
    }

    /// Returns whether clients cannot know an epoch that this server accepts in `round`.
    fn is_certified_epoch_refused(state: &LedgerState, round: qpost_protocol::Round) -> bool {
        let is_refused = |number| find_accepting_epoch(state, number, round).is_err();
        state.chain.certified.as_ref().is_none_or(|certified| is_refused(certified.epoch_number))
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
    let end_row =
        state.rows.end.saturating_sub(state.find_committed_bodies().map_or(0, |(_, layout)| layout.get_row_count()));
    // Every window includes these, unless they are lost.
    let recent_count = RECENT_CHUNKS * state.epoch.code_lanes as u64;
    let recent_rows = state.rows.start.max(end_row.saturating_sub(recent_count)).min(end_row)..end_row;
    let recent_rows = monitoring.attempts.lost_rows.lock().list_other_rows(&recent_rows);
    let recent_store = monitoring.dropbox.open_code(state.epoch.get_code());
    // Every server lacks the rows of the latest commit for a moment.
    let lanes = state.codes.polled_lanes;
    let connected = monitoring.context.mesh.get_connected();
    // The monitor asks the key holders of the certified epoch, and counts the absent ones among those itself.
    let is_unasked = |id| state.find_certified_epoch().is_some_and(|epoch| epoch.find_holder_index(id).is_none());
    let is_absent = |&&id: &&_| !connected.contains(id) && is_unasked(id);
    HealthReport {
        lacks_recent_rows: !recent_rows.into_iter().all(|rows| recent_store.has_rows(rows)),
        reply_quorum: FetchScheme::from_epoch(&state.epoch).get_reply_quorum(FetchWidth::Narrow),
        idle_poll_round_count: monitoring.count_idle_poll_rounds(),
        is_certified_epoch_refused: monitoring.context.is_fenced()
            || Monitoring::is_certified_epoch_refused(state, monitoring.context.get_round()),
        unix_millis: monitoring.context.environment.clock.get_unix_millis(),
        is_caught_up: monitoring.context.ledger.is_caught_up(),
        member_count: state.members.len(),
        connected_count: connected.len(),
        absent_count: state.members.keys().filter(is_absent).count(),
        quorum: state.get_round_quorum(),
        last_committed_round: state.committed.as_ref().map(|committed| committed.round),
        dropbox_bytes: state.get_dropbox_bytes(),
        storage_budget_bytes: parameters.storage_budget_bytes,
        retention_rounds: state.estimate_retention_rounds(),
        required_budget_percent: state.estimate_required_budget_percent(),
        missing_row_count: monitoring.dropbox.count_missing_rows(Code::from_lanes(lanes), state.rows.start..end_row),
        has_provisional_votes: has_provisional_votes(&monitoring.context, state),
        spare_signer_count: state.count_spare_signers(&connected),
        first_observed_round,
        commits,
        admissions_digest: state.build_admission_list().compute_digest(),
        is_traffic_limited: monitoring.context.prefers_light_work.load(Ordering::Relaxed),
    }
}
