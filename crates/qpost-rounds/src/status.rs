//! The status that the user sees. The tasks that own sockets only write it.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use qpost_protocol::wire::Refusal;
use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};

use crate::error::{Result, RoundsError};

/// The state of the round loop.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NetworkStatus {
    /// The number of the accepted epoch.
    pub epoch: Option<u64>,
    /// The privacy threshold of the accepted epoch.
    pub privacy_threshold: Option<usize>,
    /// The length of a round of the accepted epoch.
    #[serde(skip)]
    pub round_millis: Option<u64>,
    /// The local time of the next submission.
    pub next_send_unix_millis: Option<u64>,
    /// The latest round whose submission, real or dummy, was saved.
    pub last_saved_round: Option<Round>,
    /// The members of the entry committee that were connected at the latest submission.
    pub connected_count: usize,
    /// The servers' time minus the local time.
    pub clock_offset_millis: i64,
    /// The reason that the latest submission or epoch request failed.
    pub problem: Option<String>,
}

/// The reason that a mailbox cannot take part in rounds.
pub(crate) struct Problem {
    /// The servers' refusal, if that is the reason.
    pub refusal: Option<Refusal>,
    pub description: String,
}

impl From<String> for Problem {
    fn from(description: String) -> Self {
        Self { refusal: None, description }
    }
}

/// What has a problem. The status shows the first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProblemSource {
    /// The file of the request state.
    RequestFile,
    /// The worker's store.
    Store,
    /// A read of the epoch or the directory.
    PublicFiles,
    /// A write of them.
    Downloads,
    /// The requests of a mailbox.
    Mailbox(ClientId),
    /// The worker, which misses the deadlines of a mailbox.
    LateContent(ClientId),
}

/// Collects the [`NetworkStatus`].
#[derive(Default)]
pub struct StatusReporter {
    /// `None` unless the round loop is running.
    status: Mutex<Option<NetworkStatus>>,
    problems: Mutex<BTreeMap<ProblemSource, String>>,
    stated_revocation: Mutex<Option<bool>>,
}

impl StatusReporter {
    /// Returns `None` unless the round loop is running.
    pub fn get_status(&self) -> Option<NetworkStatus> {
        self.status.lock().clone()
    }

    /// Returns whether the servers refuse this client as revoked, or `None` before they have accepted or refused it.
    pub fn get_stated_revocation(&self) -> Option<bool> {
        *self.stated_revocation.lock()
    }

    /// Marks the client as running until the guard is dropped. Fails if it already is.
    pub fn mark_running(&self) -> Result<RunningGuard<'_>> {
        let mut status = self.status.lock();
        if status.is_some() {
            return Err(RoundsError::AlreadyRunning);
        }
        *status = Some(Default::default());
        Ok(RunningGuard(self))
    }

    /// Replaces or ends the problem of `source`.
    pub fn report_problem(&self, source: ProblemSource, problem: Option<String>) {
        let mut problems = self.problems.lock();
        problems.remove(&source);
        problems.extend(problem.map(|problem| (source, problem)));
        let problem = problems.values().next().cloned();
        self.update_status(|status| {
            if let Some(problem) = problem.as_ref().filter(|_| status.problem != problem) {
                tracing::warn!("{problem}");
            }
            status.problem = problem;
        });
    }

    /// Reports an `error` of `source` that can end by itself, as a full disk does.
    pub fn report_transient_error(&self, source: ProblemSource, error: &dyn std::error::Error) {
        self.report_problem(source, Some(format!("{error}; the client keeps trying")));
    }

    pub(crate) fn clear_problems(&self) {
        self.problems.lock().clear();
    }

    pub(crate) fn set_stated_revocation(&self, is_revoked: bool) {
        *self.stated_revocation.lock() = Some(is_revoked);
    }

    pub(crate) fn update_status(&self, function: impl FnOnce(&mut NetworkStatus)) {
        self.status.lock().as_mut().map(function);
    }
}

/// Marks the client as running for as long as it exists.
pub struct RunningGuard<'a>(&'a StatusReporter);

impl Drop for RunningGuard<'_> {
    fn drop(&mut self) {
        *self.0.status.lock() = None;
    }
}
