//! Runs a server, records its traffic, and keeps that within the monthly limit.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use qpost_runtime::Environment;
use qpost_server::{ServerError, ServerOptions, erase_closed_epoch_keys, get_leave_timeout, run_server};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::traffic_log::{TrafficLog, WireBytes};
use super::{TrafficBudget, TrafficLimit, TrafficMode};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The time for a stopped server's tasks to release its port and files, in case the month ends during its leave.
const MIN_PAUSE: Duration = Duration::from_secs(5);
/// A crash omits the traffic of at most this interval from the log.
const MAX_WRITE_INTERVAL: Duration = Duration::from_secs(20);
/// A disk that hangs delays the end of the process by at most this.
const FINAL_WRITE_TIMEOUT: Duration = Duration::from_secs(2);

struct Supervisor<F> {
    environment: Environment,
    options: ServerOptions,
    limit: Option<TrafficLimit>,
    log: watch::Sender<TrafficLog>,
    get_round_duration: F,
}

/// Does the same as [`run_server`], and records the traffic on the server's disk. With a `limit`, the server asks for light
/// work, leaves and returns as [`TrafficMode`] describes. `get_round_duration` returns `None` until the server has a status.
pub async fn run_metered_server(
    environment: Environment,
    options: ServerOptions,
    limit: Option<TrafficLimit>,
    get_round_duration: impl Fn() -> Option<Duration> + Sync,
    shutdown: impl Future<Output = ()> + Send,
) -> Result<(), ServerError> {
    let log = watch::Sender::new(TrafficLog::read_file(&*environment.disk));
    let supervisor = Supervisor { environment, options, limit, log, get_round_duration };
    let result = tokio::select! {
        biased;
        never = supervisor.write_changes() => match never {},
        never = supervisor.sample_traffic() => match never {},
        result = supervisor.run_within_limit(shutdown) => result,
    };
    supervisor.update_budget();
    _ = timeout(FINAL_WRITE_TIMEOUT, supervisor.write_log()).await;
    result
}

impl<F: Fn() -> Option<Duration> + Sync> Supervisor<F> {
    async fn run_within_limit(&self, shutdown: impl Future<Output = ()> + Send) -> Result<(), ServerError> {
        let shutdown = shutdown.shared();
        let is_paused = |budget: Option<TrafficBudget>| budget.is_some_and(|budget| budget.mode == TrafficMode::Paused);
        loop {
            if let Some(TrafficBudget { mode: TrafficMode::Paused, used_bytes, limit_bytes, reset_date, .. }) =
                self.update_budget()
            {
                tracing::warn!(used_bytes, limit_bytes, %reset_date, "paused until the monthly traffic limit resets");
            }
            tokio::select! {
                biased;
                () = shutdown.clone() => return Ok(()),
                () = self.wait_for_budget(|budget| !is_paused(budget)) => {}
                never = self.erase_keys_within_limit() => match never {},
            }
            let leave = async {
                tokio::select! {
                    biased;
                    () = shutdown.clone() => {}
                    () = self.wait_for_budget(is_paused) => tracing::warn!("leaving before the monthly traffic limit is reached"),
                }
            };
            tokio::select! {
                biased;
                result = run_server(self.environment.clone(), self.options.clone(), leave) => result?,
                () = self.wait_for_budget(|budget| budget.is_some_and(|budget| budget.is_exhausted)) => {
                    tracing::warn!("stopping without a handover, which would exceed the monthly traffic limit");
                }
            }
            _ = timeout(MIN_PAUSE, shutdown.clone()).await;
        }
    }

    /// Erases the paused server's epoch keys as their epochs close, with the traffic that its leave has left.
    async fn erase_keys_within_limit(&self) -> Infallible {
        tokio::select! {
            biased;
            () = self.wait_for_budget(|budget| budget.is_some_and(|budget| !budget.allows_download)) => {}
            Err(error) = erase_closed_epoch_keys(self.environment.clone(), self.options.clone()) => {
                tracing::warn!(%error, "cannot erase the keys of closed epochs");
            }
        }
        std::future::pending().await
    }

    /// Records the latest traffic, and returns the budget if there is a limit.
    fn update_budget(&self) -> Option<TrafficBudget> {
        let (totals, unix_millis) = (self.options.traffic.get_totals(), self.environment.clock.get_unix_millis());
        let headers = self.options.traffic.estimate_header_bytes();
        let totals = WireBytes { sent: totals.bytes_sent, received: totals.bytes_received, headers };
        let leave_timeout = get_leave_timeout((self.get_round_duration)().unwrap_or(SAMPLE_INTERVAL));
        self.log.send_if_modified(|log| log.record_totals(unix_millis, totals, leave_timeout));
        self.limit.map(|limit| limit.compute_budget(&self.log.borrow(), unix_millis))
    }

    async fn wait_for_budget(&self, predicate: impl Fn(Option<TrafficBudget>) -> bool) {
        while !predicate(self.update_budget()) {
            sleep(SAMPLE_INTERVAL).await;
        }
    }

    async fn sample_traffic(&self) -> Infallible {
        loop {
            let prefers_light_work = self.update_budget().is_some_and(|budget| budget.mode != TrafficMode::Full);
            self.options.prefers_light_work.store(prefers_light_work, Ordering::Relaxed);
            sleep(SAMPLE_INTERVAL).await;
        }
    }

    async fn write_changes(&self) -> Infallible {
        let mut receiver = self.log.subscribe();
        loop {
            _ = receiver.changed().await;
            self.write_log().await;
            sleep((self.get_round_duration)().unwrap_or(Duration::from_secs(1)).min(MAX_WRITE_INTERVAL)).await;
        }
    }

    async fn write_log(&self) {
        let (log, disk) = (self.log.borrow().clone(), self.environment.disk.clone());
        if let Err(error) = self.environment.run_blocking(move || log.write_file(&*disk)).await {
            tracing::warn!(%error, "cannot write the traffic log");
        }
    }
}
