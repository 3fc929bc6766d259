//! A running client: concurrent tasks, of which only the worker uses the stored mail.
//!
//! `rounds` talks to the entry committee of each mailbox, and `sync` downloads epochs and the directory. Both act on
//! public state alone. `builder` builds each round's requests ahead of their public time, with the same work for mail and
//! for dummies. `worker` does all work that depends on mail, and no other task ever waits for it.

mod acknowledgements;
mod builder;
mod connection;
mod content;
mod gateway;
mod health;
mod online_orders;
mod prepared_rounds;
mod query;
mod reader;
mod request_state;
mod restarted_directory;
mod revocations;
mod rounds;
mod sync;
mod tag_keys;
#[cfg(test)]
mod tests;
mod view;
mod worker;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::FusedFuture;
use parking_lot::Mutex;
use qpost_net::{Connection, Credentials, NetError, Traffic};
use qpost_protocol::ClientId;
use qpost_protocol::admission::{ClientAdmission, Endpoint};
use qpost_protocol::codec::{DecodeError, encode};
use qpost_protocol::wire::Hello;
use qpost_runtime::{Clock, Environment, Rng, Socks5Sockets};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

pub use builder::Builder;
pub use request_state::RequestState;
pub use worker::{WireState, Worker};

use crate::client::Context;
use crate::error::{ClientError, Result};
use crate::public_files::{discard_damaged_files, is_public_file};
use crate::store::PROXY_ADDRESS;
use worker::Job;

/// The replies per mailbox that wait for the worker. It gets no further one, and polls those cells again.
const MAX_QUEUED_REPLIES: usize = 64;
/// The rounds without an error of the store after which its problem ends. A waiting cell is polled in every second round.
const RECOVERY_ROUNDS: usize = 3;
/// The delay before the tasks start again after a failed read of a public file that was not discarded.
const READ_RETRY_DELAY: Duration = Duration::from_secs(1);

/// What has a problem. The status shows the first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ProblemSource {
    RequestFile,
    Store,
    PublicFiles,
    Downloads,
    Mailbox(ClientId),
    LateContent(ClientId),
}

/// The public state that all mailboxes share.
#[derive(Default)]
struct SharedState {
    problems: Mutex<BTreeMap<ProblemSource, String>>,
    /// The `revoked_count` of the latest status for which the directory has every revocation that servers can prove.
    checked_revoked_count: AtomicU32,
    /// The admissions and the revocations that the directory has had. With fewer, its file has been removed or replaced.
    directory_counts: Mutex<(usize, usize)>,
    /// The local time at which servers that no entry committee chooses were last asked for their revocations.
    revocation_check_millis: Mutex<Option<u64>>,
}

/// The public state that the tasks of one mailbox share.
struct Session {
    admission: ClientAdmission,
    shared: Arc<SharedState>,
    health: Mutex<health::Health>,
    context: Arc<Context>,
    /// That of `context`, with the sockets of the proxy if there is one.
    environment: Environment,
    credentials: Credentials,
    traffic: Traffic,
    /// The generator of the choices that servers see. No work on mail draws from it.
    public_rng: Mutex<Rng>,
    /// Whether a submission has been saved since the servers last failed to answer, which proves that the ledger has the admission.
    is_admitted: AtomicBool,
}

impl Session {
    fn get_local_time(&self) -> u64 {
        self.context.environment.clock.get_unix_millis()
    }

    fn get_clock_offset(&self) -> i64 {
        self.context.store.clock_offset_millis.load(Ordering::Relaxed)
    }

    fn set_clock_offset(&self, offset_millis: i64) {
        self.context.store.clock_offset_millis.store(offset_millis, Ordering::Relaxed);
        self.context.update_status(|status| status.clock_offset_millis = offset_millis);
    }

    /// Returns the estimate of the servers' clock.
    fn get_network_clock(&self) -> Clock {
        self.context.store.get_corrected_clock()
    }

    fn set_problem(&self, problem: Option<String>) {
        if self.admission.get_id() == self.context.identity.get_id()
            && problem.as_deref().is_none_or(crate::advice::states_revocation)
        {
            *self.context.stated_revocation.lock() = Some(problem.is_some());
        }
        self.report_problem(ProblemSource::Mailbox(self.admission.get_id()), problem);
    }

    /// Reports `error` if it can end by itself, as a full disk does, and otherwise returns it.
    fn report_storage_error(&self, source: ProblemSource, error: ClientError) -> Result<()> {
        let (ClientError::Io(_)
        | ClientError::Database(_)
        | ClientError::UnknownOutcome(_)
        | ClientError::IncompleteErasure(_)) = error
        else {
            return Err(error);
        };
        self.report_problem(source, Some(format!("{error}; the client keeps trying")));
        Ok(())
    }

    fn report_problem(&self, source: ProblemSource, problem: Option<String>) {
        let mut problems = self.shared.problems.lock();
        problems.remove(&source);
        problems.extend(problem.map(|problem| (source, problem)));
        let problem = problems.values().next().cloned();
        self.context.update_status(|status| {
            if let Some(problem) = problem.as_ref().filter(|_| status.problem != problem) {
                tracing::warn!("{problem}");
            }
            status.problem = problem;
        });
    }

    async fn connect(&self, endpoint: &Endpoint) -> Result<Connection, NetError> {
        let hello = match self.is_admitted.load(Ordering::Relaxed) {
            true => Hello::Client(self.admission.get_id()),
            false => Hello::JoiningClient(Box::new(self.admission.clone())),
        };
        qpost_net::connect(&self.environment, &self.credentials, endpoint, &encode(&hello), &self.traffic).await
    }
}

/// Marks the client as running for as long as it exists.
struct RunningGuard<'a>(&'a Context);

impl<'a> RunningGuard<'a> {
    fn acquire(context: &'a Context) -> Result<Self> {
        let mut status = context.network_status.lock();
        if status.is_some() {
            return Err(ClientError::AlreadyRunning);
        }
        *status = Some(Default::default());
        Ok(Self(context))
    }
}

impl Drop for RunningGuard<'_> {
    fn drop(&mut self) {
        *self.0.network_status.lock() = None;
    }
}

/// Returns the session of each mailbox. Blocks.
fn create_sessions(context: &Arc<Context>) -> Result<Vec<Arc<Session>>> {
    let (Context { identity, store, .. }, mut environment) = (&**context, context.environment.clone());
    if let Some(proxy_address) = store.read(|records| records.get_single(PROXY_ADDRESS))? {
        environment.sockets = Arc::new(Socks5Sockets { proxy_address });
    }
    let shared = Arc::<SharedState>::default();
    let create_session = |admission: &ClientAdmission| {
        let is_admitted =
            Builder::run_locked(context, |builder| Ok(builder.state.get_mailbox(admission.get_id()).is_admitted))?;
        Ok(Arc::new(Session {
            admission: admission.clone(),
            shared: shared.clone(),
            health: Mutex::default(),
            context: context.clone(),
            environment: environment.clone(),
            credentials: Credentials { network: identity.network, secret: identity.seed.get_transport_secret() },
            traffic: context.usage_meter.create_counter(),
            public_rng: environment.entropy.create_rng().into(),
            is_admitted: is_admitted.into(),
        }))
    };
    identity.iter_admissions().map(create_session).collect()
}

/// Takes part in rounds until `shutdown` completes, and then stores the results that have arrived.
pub async fn run_session(context: &Arc<Context>, shutdown: impl Future<Output = ()>) -> Result<()> {
    let _guard = RunningGuard::acquire(context)?;
    let mut shutdown = std::pin::pin!(shutdown.fuse());
    let prepare_files = |context: &Context| {
        discard_damaged_files(context)?;
        context.open_directory()?.normalize_split(&context.get_download_environment())
    };
    // The tasks report and retry an I/O error of these files.
    if let Err(error) = context.run_blocking(prepare_files).await {
        tracing::warn!("{error}");
    }
    loop {
        let result = run_tasks(context, &mut shutdown).await;
        let is_repairable = matches!(result, Err(ClientError::Damaged { name, .. }) if is_public_file(name));
        // A read can fail only for a time, and so can the removal of its file.
        let is_read_error = matches!(result, Err(ClientError::Damaged { cause: DecodeError::BadSector, .. }));
        let mut is_retried = is_repairable && !shutdown.is_terminated();
        if is_retried {
            match context.run_blocking(discard_damaged_files).await {
                Ok(true) => {}
                _ if is_read_error => is_retried = timeout(READ_RETRY_DELAY, &mut shutdown).await.is_err(),
                is_discarded => is_retried = is_discarded?,
            }
        }
        if !is_retried {
            // The next session downloads what this one could not store.
            let _ = context.run_blocking(|context| context.download_disk.flush_files()).await;
            return result;
        }
    }
}

/// Stores the latest of `states`, and the builder's final state once the builder has ended. Mail can delay these writes, so
/// no request waits for them. A round whose write has already failed is skipped.
async fn run_request_writer(session: &Session, mut states: watch::Receiver<Option<Arc<RequestState>>>) -> Result<()> {
    while states.changed().await.is_ok() {
        let Some(state) = states.borrow_and_update().clone() else { continue };
        let write_state = move |context: &Context| {
            let result = context.store.request_file.write_state(&state);
            result.inspect_err(|_| context.builder.lock().iter_mut().for_each(Builder::cancel_reservations))
        };
        match session.context.run_blocking(write_state).await {
            Ok(()) => session.report_problem(ProblemSource::RequestFile, None),
            Err(error) => session.report_storage_error(ProblemSource::RequestFile, error)?,
        }
    }
    let write_final_state = |context: &Context| {
        Builder::run_locked(context, |builder| context.store.request_file.write_state(&builder.state))
    };
    session.context.run_blocking(write_final_state).await
}

async fn run_tasks(context: &Arc<Context>, shutdown: impl Future<Output = ()>) -> Result<()> {
    let (local_start_millis, own_context) = (context.environment.clock.get_unix_millis(), context.clone());
    let sessions = &context.run_blocking(move |_| create_sessions(&own_context)).await?;
    // Each round adds a bounded number of jobs, and waits until all earlier ones are done.
    let (builder_sender, mut builder_receiver) = mpsc::unbounded_channel();
    // Only the jobs with a reply are large, and `queued_reply_count` bounds them.
    let queued_reply_count = &AtomicUsize::new(0);
    let (job_sender, mut job_receiver) = mpsc::unbounded_channel();
    let (view_sender, view_receiver) = watch::channel(None);
    let (status_sender, status_receiver) = watch::channel(None);

    let (state_sender, state_receiver) = watch::channel(None);

    let reply_sender = job_sender.clone();
    let builder_task = async move {
        let run_job = |job| {
            let states = state_sender.clone();
            context.run_blocking(move |context| {
                Builder::run_locked(context, |builder| Ok(builder.run_job(context, job, &states)))
            })
        };
        while let Some(job) = builder_receiver.recv().await {
            match run_job(job).await {
                // A dropped reply is repeated by a later one, but a conflict is not.
                Ok(Some(conflict_job @ Job::RecordConflict(_))) => _ = reply_sender.send(conflict_job),
                Ok(Some(reply_job))
                    if queued_reply_count.load(Ordering::Relaxed) < MAX_QUEUED_REPLIES * sessions.len() =>
                {
                    queued_reply_count.fetch_add(1, Ordering::Relaxed);
                    let _ = reply_sender.send(reply_job);
                }
                Ok(_) => {}
                Err(error) => sessions[0].report_storage_error(ProblemSource::RequestFile, error)?,
            }
        }
        Ok(())
    };
    let request_writer_task = run_request_writer(&sessions[0], state_receiver);
    let network_tasks = async move {
        let run_mailbox = |session: &Arc<Session>| {
            rounds::run_rounds(
                session.clone(),
                local_start_millis,
                view_receiver.clone(),
                status_sender.clone(),
                builder_sender.clone(),
                job_sender.clone(),
            )
        };
        tokio::select! {
            biased;
            () = shutdown => Ok(()),
            _ = futures::future::join_all(sessions.iter().map(run_mailbox)) => Ok(()),
            result = sync::run_sync(&sessions[0], view_sender, status_receiver.clone()) => result,
            result = sync::run_download_writer(&sessions[0], status_receiver) => result,
            never = online_orders::run_order_repetition(&sessions[0], view_receiver.clone()) => match never {},
        }
    };
    let worker_task = async {
        let run_job = |job| {
            context.run_blocking(|context| {
                // After an error, the next job tries again.
                let _ = context.store_revocation();
                Worker::run_job(context, job)
            })
        };
        // The cells that were taken since the latest error.
        let mut cell_count = 0;
        while let Some(job) = job_receiver.recv().await {
            if matches!(job, Job::OpenMailbox { .. } | Job::OpenPolls { .. }) {
                queued_reply_count.fetch_sub(1, Ordering::Relaxed);
            }
            match run_job(job).await {
                Ok(Some((response, mail))) => {
                    // After the deadline, the following `FinishCell` requeues the mail.
                    let _ = response.send(mail);
                    cell_count += 1;
                    if cell_count == RECOVERY_ROUNDS * sessions.len() {
                        sessions[0].report_problem(ProblemSource::Store, None);
                    }
                }
                Ok(None) => {}
                Err(error) => {
                    cell_count = 0;
                    sessions[0].report_storage_error(ProblemSource::Store, error)?;
                }
            }
        }
        run_job(Job::Flush).await
    };
    tokio::try_join!(biased; network_tasks, builder_task, request_writer_task, worker_task).map(drop)
}
