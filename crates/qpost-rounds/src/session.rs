//! One run of the tasks that act on public state alone.
//!
//! `rounds` talks to the entry committee of each mailbox, and `sync` downloads epochs and the directory. `builder` builds each
//! round's requests ahead of their public time, with the same work for mail and for dummies.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use parking_lot::Mutex;
use qpost_net::{Connection, Credentials, NetError, Traffic};
use qpost_protocol::admission::{ClientAdmission, Endpoint};
use qpost_protocol::codec::encode;
use qpost_protocol::wire::{Hello, Refusal};
use qpost_runtime::{Clock, Environment, Rng};
use tokio::sync::{mpsc, watch};

use crate::builder::Builder;
use crate::error::{Result, RoundsError};
use crate::events::EventSender;
use crate::public_files::PublicFiles;
use crate::request_state::RequestState;
use crate::rounds::run_rounds;
use crate::status::{Problem, ProblemSource};
use crate::view::View;
use crate::{Rounds, health, stored_orders, sync};

/// The public state that all mailboxes share.
#[derive(Default)]
pub(crate) struct SharedState {
    /// The `revoked_count` of the latest status for which the directory has every revocation that servers can prove.
    pub checked_revoked_count: AtomicU32,
    /// The admissions and the revocations that the directory has had. With fewer, its file has been removed or replaced.
    pub directory_counts: Mutex<(usize, usize)>,
    /// The local time at which servers that no entry committee chooses were last asked for their revocations.
    pub revocation_check_millis: Mutex<Option<u64>>,
}

/// The public state that the tasks of one mailbox share.
pub(crate) struct Session {
    pub admission: ClientAdmission,
    pub shared: Arc<SharedState>,
    pub health: Mutex<health::Health>,
    pub rounds: Arc<Rounds>,
    pub files: Arc<PublicFiles>,
    /// That of `rounds`, with the sockets of the proxy if there is one.
    pub environment: Environment,
    pub credentials: Credentials,
    pub traffic: Traffic,
    /// The generator of the choices that servers see. No work on mail draws from it.
    pub public_rng: Mutex<Rng>,
    /// Whether a submission has been saved since the servers last failed to answer, which proves that the ledger has the admission.
    pub is_admitted: AtomicBool,
}

impl Session {
    pub fn get_local_time(&self) -> u64 {
        self.environment.clock.get_unix_millis()
    }

    pub fn get_clock_offset(&self) -> i64 {
        self.rounds.clock.get_offset_millis()
    }

    pub fn set_clock_offset(&self, offset_millis: i64) {
        self.rounds.clock.set_offset_millis(offset_millis);
        self.rounds.status.update_status(|status| status.clock_offset_millis = offset_millis);
    }

    /// Returns the estimate of the servers' clock.
    pub fn get_network_clock(&self) -> Clock {
        self.rounds.clock.get_corrected_clock()
    }

    pub fn set_problem(&self, problem: Option<Problem>) {
        let (id, status) = (self.admission.get_id(), &self.rounds.status);
        // No server tells a revoked client anything else.
        let refusal = problem.as_ref().and_then(|problem| problem.refusal);
        if id == self.rounds.identity.get_id()
            && (problem.is_none() || matches!(refusal, Some(Refusal::Revoked | Refusal::Suspended)))
        {
            status.set_stated_revocation(refusal == Some(Refusal::Revoked));
        }
        status.report_problem(ProblemSource::Mailbox(id), problem.map(|problem| problem.description));
    }

    /// Reports `error` if it can end by itself, as a full disk does, and otherwise returns it.
    pub fn report_storage_error(&self, source: ProblemSource, error: RoundsError) -> Result<()> {
        let RoundsError::Io(_) = error else { return Err(error) };
        self.rounds.status.report_transient_error(source, &error);
        Ok(())
    }

    pub async fn connect(&self, endpoint: &Endpoint) -> Result<Connection, NetError> {
        let hello = match self.is_admitted.load(Ordering::Relaxed) {
            true => Hello::Client(self.admission.get_id()),
            false => Hello::JoiningClient(Box::new(self.admission.clone())),
        };
        qpost_net::connect(&self.environment, &self.credentials, endpoint, &encode(&hello), &self.traffic).await
    }
}

/// Stores the latest of `states`, and the builder's final state once the builder has ended. Mail can delay these writes, so
/// no request waits for them. A round whose write has already failed is skipped.
async fn run_request_writer(
    session: &Session,
    builder: &Arc<Mutex<Builder>>,
    mut states: watch::Receiver<Option<Arc<RequestState>>>,
) -> Result<()> {
    while states.changed().await.is_ok() {
        let Some(state) = states.borrow_and_update().clone() else { continue };
        let builder = builder.clone();
        let write_state = move |rounds: &Rounds| {
            rounds.request_file.write_state(&state).inspect_err(|_| builder.lock().cancel_reservations())
        };
        match session.rounds.run_blocking(write_state).await {
            Ok(()) => session.rounds.status.report_problem(ProblemSource::RequestFile, None),
            Err(error) => session.report_storage_error(ProblemSource::RequestFile, error)?,
        }
    }
    let builder = builder.clone();
    session.rounds.run_blocking(move |rounds| rounds.request_file.write_state(&builder.lock().state)).await
}

impl Session {
    fn new(
        rounds: &Arc<Rounds>,
        environment: Environment,
        shared: Arc<SharedState>,
        builder: &Mutex<Builder>,
        admission: &ClientAdmission,
    ) -> Arc<Self> {
        let identity = &rounds.identity;
        Arc::new(Self {
            admission: admission.clone(),
            shared,
            health: Mutex::default(),
            rounds: rounds.clone(),
            files: rounds.files.clone(),
            credentials: Credentials { network: identity.network, secret: identity.seed.get_transport_secret() },
            traffic: rounds.usage_meter.create_counter(),
            public_rng: environment.entropy.create_rng().into(),
            is_admitted: builder.lock().state.get_mailbox(admission.get_id()).is_admitted.into(),
            environment,
        })
    }
}

/// The tasks of all mailboxes, before their start.
pub struct RoundTasks {
    first_session: Arc<Session>,
    builder: Arc<Mutex<Builder>>,
    local_start_millis: u64,
}

impl RoundTasks {
    /// Prepares a run whose connections use the SOCKS5 proxy at `proxy_address`, if any. Only the first run of `rounds` calls
    /// `load_state`.
    pub fn new<E>(
        rounds: &Arc<Rounds>,
        proxy_address: Option<String>,
        load_state: impl FnOnce() -> Result<RequestState, E>,
    ) -> Result<Self, E> {
        let (identity, mut environment) = (&rounds.identity, rounds.environment.clone());
        let local_start_millis = environment.clock.get_unix_millis();
        if let Some(proxy_address) = proxy_address {
            environment.sockets = environment.sockets.create_proxy_sockets(proxy_address);
        }
        let builder = match rounds.builder.get() {
            Some(builder) => builder,
            None => load_state().map(|state| rounds.builder.get_or_init(|| Arc::new(Builder::new(state).into())))?,
        };
        rounds.status.clear_problems();
        let first_session = Session::new(rounds, environment, Arc::default(), builder, &identity.admission);
        Ok(Self { first_session, builder: builder.clone(), local_start_millis })
    }

    /// Takes part in rounds until `shutdown` completes. Drops `events` as soon as no further one can follow.
    pub async fn run_tasks(self, events: EventSender, shutdown: impl Future<Output = ()>) -> Result<()> {
        let Self { ref first_session, ref builder, local_start_millis } = self;
        // Each round adds a bounded number of jobs, and waits until all earlier ones are done.
        let (builder_sender, mut builder_receiver) = mpsc::unbounded_channel();
        let (view_sender, view_receiver) = watch::channel(None);
        let (status_sender, status_receiver) = watch::channel(None);
        let (state_sender, state_receiver) = watch::channel(None);

        let reply_events = events.clone();
        let builder_task = async move {
            while let Some(job) = builder_receiver.recv().await {
                let (builder, states) = (builder.clone(), state_sender.clone());
                let run_job = move |rounds: &Rounds| builder.lock().run_job(rounds, job, &states);
                if let Some(event) = first_session.rounds.run_blocking(run_job).await {
                    reply_events.send_event(event);
                }
            }
            Ok(())
        };
        let request_writer_task = run_request_writer(first_session, builder, state_receiver);
        let network_tasks = async move {
            let run_mailbox = |session, local_start_millis| {
                run_rounds(
                    session,
                    local_start_millis,
                    view_receiver.clone(),
                    status_sender.clone(),
                    builder_sender.clone(),
                    events.clone(),
                )
            };
            // A mailbox starts once the view has its keys. That of an added one follows from the public directory.
            let mailbox_tasks = async {
                let Session { rounds, environment, shared, .. } = &**first_session;
                let mut tasks = FuturesUnordered::from_iter([run_mailbox(first_session.clone(), local_start_millis)]);
                let (mut views, mut start_millis) = (view_receiver.clone(), local_start_millis);
                let mut mailbox_count = rounds.identity.iter_admissions().count();
                loop {
                    for admission in rounds.identity.iter_admissions().take(mailbox_count).skip(tasks.len()) {
                        let session = Session::new(rounds, environment.clone(), shared.clone(), builder, admission);
                        tasks.push(run_mailbox(session, start_millis));
                    }
                    let count_keys = |view: &Option<Arc<View>>| view.as_ref().map_or(0, |view| view.keys.len());
                    let next_count =
                        views.wait_for(|view| count_keys(view) > mailbox_count).map_ok(|view| count_keys(&view));
                    mailbox_count = tokio::select! {
                        biased;
                        _ = tasks.next() => return,
                        Ok(count) = next_count => count,
                    };
                    start_millis = environment.clock.get_unix_millis();
                }
            };
            tokio::select! {
                biased;
                () = shutdown => Ok(()),
                () = mailbox_tasks => Ok(()),
                result = sync::run_sync(first_session, view_sender, status_receiver.clone()) => result,
                result = sync::run_download_writer(first_session, status_receiver) => result,
                never = stored_orders::run_order_repetition(first_session, view_receiver.clone()) => match never {},
            }
        };
        tokio::try_join!(biased; network_tasks, builder_task, request_writer_task).map(drop)
    }
}
