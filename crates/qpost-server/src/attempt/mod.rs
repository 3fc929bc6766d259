//! The driver that preparations, rounds and polls have in common: the servers enter an attempt, a leader collects their
//! reports, its manifest fixes participants and inputs, and they compute. No step waits for much more than a quorum.

mod agreement;
mod channel;
mod driver;
mod evidence;
mod history;
mod inbox;
mod links;
mod manifest;
mod overload;
mod session;
mod synchronization;
mod thread;
mod wide;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use qpost_mpc::MpcError;
use qpost_protocol::row_set::RowSet;
use qpost_protocol::schedule::Timeouts;
use qpost_protocol::{Round, ServerId, ServerSet};
use tokio::time::{Instant, sleep_until};

use self::channel::select_frame_class;
pub use self::driver::{AttemptOutcome, AttemptPipeline, run_attempts, wait_for_due_attempt};
pub use self::evidence::{EvidenceStore, run_accusations};
pub use self::history::{AttemptHistory, AttemptTrace, Pipeline, StepWait};
use self::inbox::MessageKind;
pub use self::inbox::{AttemptId, AttemptInbox};
pub use self::manifest::{Manifest, Roles};
pub use self::session::AttemptSession;
pub use self::thread::run_on_thread;
use crate::context::Context;
use crate::inputs::ManifestFault;
use crate::ledger::LedgerState;
use crate::transport::Topic;
use crate::{ServerError, ServerEvent};

/// The reason that this server left an attempt.
#[derive(Debug, thiserror::Error)]
pub enum AttemptError {
    #[error("only {live_count} servers are ready, and {quorum} are needed")]
    BelowQuorum { live_count: usize, quorum: usize },
    #[error("only {holder_count} live servers hold the {shares}, and {quorum} are needed")]
    TooFewHolders { shares: &'static str, holder_count: usize, quorum: usize },
    #[error("the other servers started a later attempt")]
    Superseded,
    #[error("timeout while waiting for {0}")]
    Timeout(&'static str),
    #[error("leaders {0:?} left the attempt or sent no manifest")]
    LeadersFailed(ServerSet),
    #[error("the manifest of leader {0} leaves this server out")]
    LeftOut(ServerId),
    #[error("the manifest of leader {leader} is refused: {reason}")]
    ManifestRefused { leader: ServerId, reason: ManifestFault },
    #[error(transparent)]
    Computation(#[from] MpcError),
    #[error(transparent)]
    Local(#[from] ServerError),
}

/// The state of one pipeline's attempts.
pub struct AttemptDriver {
    context: Arc<Context>,
    topic: Topic,
    pub inbox: AttemptInbox,
    evidence: Arc<EvidenceStore>,
    pub history: Arc<AttemptHistory>,
    /// The attempts that have failed after their manifest since the last one that succeeded.
    failure_count: Mutex<u32>,
    /// Whether one of them has found wrong shares.
    has_failed_check: Mutex<bool>,
    /// The latest round in which an attempt with wide lanes failed.
    wide_failure_round: Mutex<Option<Round>>,
    /// The latest round in which a layer was repeated without slices, or a check failed.
    slice_failure_round: Mutex<Option<Round>>,
    late_entries: Mutex<synchronization::LateEntries>,
    /// How often failures under overload have doubled the timeouts.
    doubling_count: Mutex<u32>,
    pause: Mutex<Option<overload::Pause>>,
    /// What this server announces as its [first held row](links::LinkStatus::first_held_row).
    pub first_held_row: AtomicU64,
    /// What it announces as its [absent rows](inbox::PeerMessages::absent_rows).
    pub absent_rows: Mutex<RowSet>,
    /// What it announces as its [capacity](links::LinkStatus::poll_capacity).
    pub poll_capacity: Mutex<qpost_mpc::poll::Work>,
}

impl AttemptDriver {
    /// All pipelines share `evidence` and `history`.
    pub fn new(
        context: Arc<Context>,
        topic: Topic,
        evidence: Arc<EvidenceStore>,
        history: Arc<AttemptHistory>,
    ) -> Self {
        Self {
            context,
            topic,
            inbox: Default::default(),
            evidence,
            history,
            failure_count: Mutex::default(),
            has_failed_check: Mutex::default(),
            wide_failure_round: Mutex::default(),
            slice_failure_round: Mutex::default(),
            late_entries: Mutex::default(),
            doubling_count: Mutex::default(),
            pause: Mutex::default(),
            first_held_row: AtomicU64::default(),
            absent_rows: Mutex::default(),
            poll_capacity: Mutex::default(),
        }
    }

    /// Stores a message of the driver's topic.
    pub fn deliver_message(&self, from: ServerId, message: &Bytes) {
        self.history.silent_servers.lock().remove(from);
        self.inbox.deliver_message(from, message, self.context.mesh.get_frame_limit(self.topic as u8));
    }

    /// Returns the first held row that each of `servers` has announced last.
    pub fn list_first_held_rows(&self, servers: &ServerSet) -> Vec<u64> {
        self.inbox.state.lock().collect_links(servers).0.values().map(|status| status.first_held_row).collect()
    }

    /// Returns the absent rows that each of `servers` has announced last, or none.
    pub fn list_absent_rows(&self, servers: &ServerSet) -> Vec<RowSet> {
        let peers = &self.inbox.state.lock().peers;
        servers.iter().map(|id| peers.get(&id).map(|peer| peer.absent_rows.clone()).unwrap_or_default()).collect()
    }

    fn get_pipeline(&self) -> Pipeline {
        match self.topic {
            Topic::Preparation => Pipeline::Preparation,
            Topic::Poll => Pipeline::Poll,
            _ => Pipeline::Round,
        }
    }
}

/// This server's part in one attempt of one pipeline.
pub struct Attempt<'a> {
    pub id: AttemptId,
    pub context: &'a Context,
    driver: &'a AttemptDriver,
    /// The ledger's state when the attempt started.
    pub state: &'a LedgerState,
    /// The state at the height that the manifest names.
    agreed_state: OnceLock<Arc<LedgerState>>,
    /// They are longer than those of `context` if the mesh was overloaded when the attempt started.
    pub timeouts: Timeouts,
    /// The fewest participants.
    quorum: usize,
    /// The report that this server has sent to the leader.
    own_report: OnceLock<Vec<u8>>,
    /// The roles in this server's manifest, if it leads.
    own_roles: OnceLock<Roles>,
    /// The session's [transfer counter](qpost_mpc::Session::get_transfer_counter).
    transfer_millis: OnceLock<Arc<AtomicU64>>,
    /// The participants of the session, once it has started.
    participants: OnceLock<ServerSet>,
    has_wide_lanes: Mutex<bool>,
    trace: Mutex<AttemptTrace>,
    /// The step before the session that has yet to end, and its start.
    pending_wait: Mutex<Option<(&'static str, Instant)>>,
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        self.cancel_dealings();
        self.driver.inbox.set_active_attempt(None);
        self.finish_wait(&ServerSet::default());
        let trace = self.trace.get_mut().clone();
        self.context.observer.observe_event(&ServerEvent::AttemptEnded(trace.clone()));
        self.driver.history.add_trace(trace);
    }
}

impl<'a> Attempt<'a> {
    fn new(driver: &'a AttemptDriver, state: &'a LedgerState, id: AttemptId, quorum: usize) -> Self {
        driver.inbox.retain_peers(&state.get_member_set());
        driver.inbox.set_active_attempt(Some(id));
        let trace = AttemptTrace {
            pipeline: driver.get_pipeline(),
            round: id.round,
            index: id.index,
            leader: None,
            waits: Vec::new(),
        };
        Self {
            id,
            context: &driver.context,
            driver,
            state,
            agreed_state: OnceLock::new(),
            timeouts: driver.select_timeouts(),
            quorum,
            own_report: OnceLock::new(),
            own_roles: OnceLock::new(),
            transfer_millis: OnceLock::new(),
            participants: OnceLock::new(),
            has_wide_lanes: Mutex::default(),
            trace: Mutex::new(trace),
            pending_wait: Mutex::default(),
        }
    }

    /// Announces the attempt, and runs `work` once a quorum has entered. It returns early if the other servers move on,
    /// or if the next deadline passes without a quorum.
    pub async fn run_work<T>(&self, work: impl Future<Output = Result<T, AttemptError>>) -> Result<T, AttemptError> {
        let start = Instant::now();
        let run = async {
            self.synchronize_servers().await?;
            // The leader's count of failures can differ, so any retry may be robust.
            let is_retry = *self.driver.failure_count.lock() > 0;
            let factor = if is_retry || self.expects_deviations() { 2 } else { 1 };
            tokio::select! {
                biased;
                result = work => result,
                () = self.wait_for_deadline(factor * self.timeouts.attempt) => Err(AttemptError::Timeout("the attempt")),
            }
        };
        let result = tokio::select! {
            biased;
            never = self.announce_attempt() => match never {},
            result = run => result,
            never = self.answer_queries() => match never {},
            next = self.wait_until_superseded() => {
                // The others have timed out first, so this server does not learn the cause. It may lead the next round.
                if next.round == self.id.round && self.driver.topic == Topic::Poll && self.trace.lock().leader.is_some() {
                    self.driver.history.extend_allowance(self.context.get_round());
                }
                Err(AttemptError::Superseded)
            }
        };
        match &result {
            Ok(_) => (*self.driver.failure_count.lock(), *self.driver.has_failed_check.lock()) = (0, false),
            Err(error) if self.trace.lock().leader.is_some() => self.count_failure(error),
            Err(_) => {}
        }
        if self.trace.lock().leader.is_some() {
            self.driver.adapt_timeouts(start.elapsed(), result.is_err());
        }
        if let Err(AttemptError::Computation(error)) = &result {
            self.driver.history.record_failure(self.context.get_round(), error);
            // Only the leader may have found the silent servers, for which the retry would wait.
            self.participants.get().inspect(|participants| self.context.mesh.probe_peers(participants));
            // The leader may have timed out first, and its abort does not state the cause.
            if self.driver.topic == Topic::Poll && matches!(error, qpost_mpc::MpcError::LeaderUnavailable(_)) {
                self.driver.history.extend_allowance(self.context.get_round());
            }
        }
        result
    }

    /// Waits for `timeout`. A shuffle also gets the time that its bytes need on the announced links, since a retry would
    /// have no fewer. Late polls are useless, and a shuffle can replace a late preparation.
    async fn wait_for_deadline(&self, timeout: Duration) {
        let start = Instant::now();
        loop {
            let transfer_time =
                if self.driver.topic == Topic::Round { self.get_transfer_time() } else { Duration::ZERO };
            let deadline = start + timeout + transfer_time;
            if Instant::now() >= deadline {
                return;
            }
            sleep_until(deadline).await;
        }
    }

    /// Returns the state from which all participants derive lanes and quorums: the one that the manifest names. Until
    /// there is a manifest it is [`Self::state`], which this server names if it leads. Both have the same threshold.
    pub fn get_agreed_state(&self) -> &LedgerState {
        self.agreed_state.get().map_or(self.state, |state| state)
    }

    /// Returns the fewest participants under [`Self::get_agreed_state`].
    fn get_agreed_quorum(&self) -> usize {
        if self.driver.topic == Topic::Poll { self.quorum } else { self.get_agreed_state().get_round_quorum() }
    }

    /// Returns the time that the session's bytes may need on the announced links.
    pub fn get_transfer_time(&self) -> Duration {
        Duration::from_millis(self.transfer_millis.get().map_or(0, |millis| millis.load(Ordering::Relaxed)))
    }

    /// Returns `timeout`, plus the session's transfer time beyond one round. Rows and announcements are queued behind it.
    pub fn extend_timeout(&self, timeout: Duration) -> Duration {
        timeout + self.get_transfer_time().saturating_sub(self.context.parameters.get_round_duration())
    }

    fn send_message(&self, to: ServerId, step: &'static str, kind: MessageKind, payload: &[u8]) {
        self.send_classified_message(
            to,
            step,
            kind,
            select_frame_class(self.driver.topic, step, kind, payload),
            payload,
        );
    }

    /// Starts a step before the session. The trace gets its wait also if the attempt ends first.
    fn start_wait(&self, step: &'static str) {
        *self.pending_wait.lock() = Some((step, Instant::now()));
    }

    fn finish_wait(&self, late_servers: &ServerSet) {
        if let Some((step, start)) = self.pending_wait.lock().take() {
            self.record_wait(step, start.elapsed(), late_servers);
        }
    }

    fn record_wait(&self, step: &str, duration: Duration, late_servers: &ServerSet) {
        let (pipeline, millis) = (self.driver.get_pipeline(), duration.as_millis() as u64);
        tracing::debug!(?pipeline, round = self.id.round, step, millis, ?late_servers, "wait ended");
        self.trace.lock().waits.push(StepWait {
            step: step.into(),
            millis,
            late_servers: late_servers.iter().collect(),
        });
    }
}
