//! The status of a server whose disk is full or failing.

use std::sync::Arc;

use qpost_protocol::schedule::STATUS_TIME;
use qpost_runtime::Clock;

use crate::ledger::LedgerView;
use crate::monitoring::{Monitoring, build_status};
use crate::{Observer, ServerError, ServerStatus};

/// What a server still knows after a disk failure.
pub struct Outage {
    view: Arc<LedgerView>,
    status: ServerStatus,
}

impl Outage {
    pub fn new(monitoring: &Monitoring, view: Arc<LedgerView>, error: &ServerError) -> Self {
        let waiting_reason = Some(format!("the disk is full or failing: {error}"));
        let status =
            ServerStatus { is_caught_up: false, connected_count: 1, waiting_reason, ..build_status(monitoring) };
        Self { view, status: ServerStatus { disk_failure: Some(error.to_string()), ..status } }
    }

    pub fn get_view(&self) -> Arc<LedgerView> {
        self.view.clone()
    }
}

/// Reports the status of `outage` once per round. It never returns.
pub async fn report_outage(outage: Option<&Outage>, observer: &dyn Observer, clock: &Clock) {
    let Some(Outage { view, status }) = outage else { return std::future::pending().await };
    let parameters = view.state.get_parameters();
    loop {
        let unix_millis = clock.get_unix_millis();
        let round = parameters.get_round_at(unix_millis);
        observer.observe_status(&ServerStatus { unix_millis, round, ..status.clone() });
        clock.sleep_until(parameters.get_round_time(round + 1, STATUS_TIME)).await;
    }
}
