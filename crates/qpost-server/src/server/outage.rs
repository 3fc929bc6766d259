//! What a server does while its disk is full or failing.

use std::sync::Arc;

use qpost_dropbox::Dropbox;
use qpost_protocol::schedule::STATUS_TIME;
use qpost_runtime::Environment;
use tokio::time::Instant;

use crate::ledger::LedgerView;
use crate::monitoring::{Monitoring, build_status};
use crate::{Observer, ServerError, ServerStatus};

/// What a server still knows after a disk failure.
pub struct Outage {
    view: Arc<LedgerView>,
    status: ServerStatus,
    start_time: Instant,
}

impl Outage {
    pub fn new(monitoring: &Monitoring, view: Arc<LedgerView>, error: &ServerError) -> Self {
        let waiting_reason = Some(format!("the disk is full or failing: {error}"));
        let status =
            ServerStatus { is_caught_up: false, connected_count: 1, waiting_reason, ..build_status(monitoring) };
        let status = ServerStatus { disk_failure: Some(error.to_string()), ..status };
        Self { view, status, start_time: Instant::now() }
    }

    /// Frees the rows whose retention has ended even if no round has committed since the failure.
    /// It counts rounds on the monotonic clock, which is never ahead.
    async fn remove_expired_rows(&self, environment: &Environment) {
        let state = &self.view.state;
        let elapsed_rounds = self.start_time.elapsed().div_duration_f64(state.get_parameters().get_round_duration());
        let (disk, first_row) = (environment.disk.clone(), state.find_first_required_row(elapsed_rounds as u64));
        if let Err(error) = environment.run_blocking(move || Dropbox::remove_expired_segments(&*disk, first_row)).await
        {
            tracing::warn!(%error, "cannot delete expired rows");
        }
    }

    pub fn get_view(&self) -> Arc<LedgerView> {
        self.view.clone()
    }
}

/// Reports the status of `outage` and deletes expired rows, once per round. It never returns.
pub async fn report_outage(outage: Option<&Outage>, observer: &dyn Observer, environment: &Environment) {
    let Some(outage @ Outage { view, status, .. }) = outage else { return std::future::pending().await };
    let (parameters, clock) = (view.state.get_parameters(), &environment.clock);
    loop {
        let unix_millis = clock.get_unix_millis();
        let round = parameters.get_round_at(unix_millis);
        observer.observe_status(&ServerStatus { unix_millis, round, ..status.clone() });
        outage.remove_expired_rows(environment).await;
        // The clock may be set back meanwhile.
        let sleep = clock.sleep_until(parameters.get_round_time(round + 1, STATUS_TIME));
        _ = tokio::time::timeout(2 * parameters.get_round_duration(), sleep).await;
    }
}
