//! A running client: three concurrent tasks, of which only the worker sees private state.
//!
//! `rounds` talks to the entry committee and `sync` downloads epochs and the directory. Both act on
//! public state alone. `worker` builds each round's requests ahead of their public time, and
//! processes the replies, so that no socket ever waits for work that depends on mail.

mod confirmation;
mod gateway;
mod link;
mod prepared_rounds;
mod reader;
mod rounds;
mod survey;
mod sync;
mod tag_keys;
mod tally;
#[cfg(test)]
mod tests;
mod view;
mod worker;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};

use qpost_net::{Connection, Credentials, NetError, Traffic};
use qpost_protocol::admission::Endpoint;
use qpost_protocol::codec::encode;
use qpost_protocol::wire::Hello;
use qpost_runtime::{Clock, Environment, Socks5Sockets};
use tokio::sync::{mpsc, watch};

pub use worker::{WireState, Worker};

use crate::client::Context;
use crate::error::{ClientError, Result};
use crate::store::PROXY_ADDRESS;
use worker::Job;

/// The public state that the tasks of one call of [`run_session`] share.
struct Session {
    context: Arc<Context>,
    /// That of `context`, with the sockets of the proxy if there is one.
    environment: Environment,
    credentials: Credentials,
    traffic: Traffic,
    /// Whether a submission has ever been saved, which proves that the ledger has the admission.
    is_admitted: AtomicBool,
    clock_offset_millis: AtomicI64,
}

impl Session {
    fn get_local_time(&self) -> u64 {
        self.context.environment.clock.get_unix_millis()
    }

    fn get_clock_offset(&self) -> i64 {
        self.clock_offset_millis.load(Ordering::Relaxed)
    }

    fn set_clock_offset(&self, offset_millis: i64) {
        self.clock_offset_millis.store(offset_millis, Ordering::Relaxed);
        self.context.update_status(|status| status.clock_offset_millis = offset_millis);
    }

    /// Returns the estimate of the servers' clock.
    fn get_network_clock(&self) -> Clock {
        self.context.environment.clock.with_offset(self.get_clock_offset())
    }

    fn set_problem(&self, problem: Option<String>) {
        self.context.update_status(|status| {
            if let Some(problem) = problem.as_ref().filter(|_| status.problem != problem) {
                tracing::warn!("{problem}");
            }
            status.problem = problem;
        });
    }

    async fn connect(&self, endpoint: &Endpoint) -> Result<Connection, NetError> {
        let (environment, identity) = (&self.environment, &self.context.identity);
        let hello = match self.is_admitted.load(Ordering::Relaxed) {
            true => Hello::Client(identity.get_id()),
            false => Hello::JoiningClient(Box::new(identity.admission.clone())),
        };
        qpost_net::connect(environment, &self.credentials, endpoint, &encode(&hello), &self.traffic).await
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

/// Takes part in rounds until `shutdown` completes, and then stores the results that have arrived.
pub async fn run_session(context: &Arc<Context>, shutdown: impl Future<Output = ()>) -> Result<()> {
    let _guard = RunningGuard::acquire(context)?;
    let local_start_millis = context.environment.clock.get_unix_millis();
    let state = context.run_blocking(|context| context.store.read(|records| records.load_wire_state())).await?;
    let start_unix_millis = local_start_millis.saturating_add_signed(state.clock_offset_millis);
    let mut environment = context.environment.clone();
    if let Some(proxy_address) =
        context.run_blocking(|context| context.store.read(|records| records.get_single(PROXY_ADDRESS))).await?
    {
        environment.sockets = Arc::new(Socks5Sockets { proxy_address });
    }
    let session = Arc::new(Session {
        environment,
        context: context.clone(),
        credentials: Credentials {
            network: context.identity.network,
            secret: context.identity.seed.get_transport_secret(),
        },
        traffic: context.usage_meter.create_counter(),
        is_admitted: state.is_admitted.into(),
        clock_offset_millis: state.clock_offset_millis.into(),
    });
    // Each round adds a bounded number of jobs, and waits until all earlier ones are done.
    let (job_sender, mut job_receiver) = mpsc::unbounded_channel();
    let (view_sender, view_receiver) = watch::channel(None);
    let (status_sender, status_receiver) = watch::channel(None);

    let network_tasks = async move {
        tokio::select! {
            biased;
            () = shutdown => Ok(()),
            () = rounds::run_rounds(session.clone(), start_unix_millis, view_receiver, status_sender, job_sender) => Ok(()),
            result = sync::run_sync(&session, view_sender, status_receiver) => result,
        }
    };
    let worker_task = async {
        while let Some(job) = job_receiver.recv().await {
            context.run_blocking(|context| Worker::run_job(context, job)).await?;
        }
        context.run_blocking(|context| Worker::run_job(context, Job::Flush)).await
    };
    tokio::try_join!(biased; network_tasks, worker_task).map(drop)
}
