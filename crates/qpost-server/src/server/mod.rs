//! Runs a server: listens, restarts its tasks after a disk failure, and stops them on request.

mod backlog;
mod outage;
mod routing;
mod tasks;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::RwLock;
use qpost_net::{Mesh, Traffic};
use qpost_protocol::admission::Endpoint;
use qpost_runtime::Environment;
use tokio::task::JoinSet;
use tokio::time::timeout;

use self::outage::{Outage, report_outage};
use self::routing::Router;
pub use self::tasks::get_pacing_rate;
use self::tasks::start_tasks;
use crate::identity::{IDENTITY_FILE, Identity, parse_port};
use crate::inbound::{InboundQueue, serve_connections_in_standby};
use crate::ledger::LedgerView;
use crate::membership::{Presence, check_first_start, leave_network};
use crate::monitoring::Monitoring;
use crate::storage::{RestartBackoff, track_disk_users, wait_for_disk};
use crate::{Observer, ServerError};

/// The wait for the aborted task of a listener to release its port.
const LISTENER_CLOSE_DELAY: Duration = Duration::from_secs(1);
/// The time for which inbound connections wait for a planned restart of the tasks.
const MAX_QUEUEING_DURATION: Duration = Duration::from_secs(10);

/// The settings of one run of a server.
#[derive(Clone)]
pub struct ServerOptions {
    /// Where to listen. The default is every interface, with the port of the admitted address.
    pub listen_address: Option<String>,
    /// Servers to catch up from, in addition to those of the invitation and the ledger.
    pub bootstrap: Vec<Endpoint>,
    /// The speed of the uplink, to which messages to other servers are paced. The default is 20 for rounds of 60 s,
    /// and proportionally more for shorter ones.
    pub upload_mbit_per_second: Option<NonZeroU32>,
    /// The speed of the downlink, to which other servers pace their messages. The default is that of the uplink.
    pub download_mbit_per_second: Option<NonZeroU32>,
    /// Receives events and the status.
    pub observer: Arc<dyn Observer>,
    /// Counts the bytes at the server's sockets.
    pub traffic: Traffic,
    /// While this is set, the server asks each attempt for the light work of a server with a slow link.
    pub prefers_light_work: Arc<AtomicBool>,
}

impl Default for ServerOptions {
    fn default() -> Self {
        Self {
            listen_address: None,
            bootstrap: Vec::new(),
            upload_mbit_per_second: None,
            download_mbit_per_second: None,
            observer: Arc::new(()),
            traffic: Traffic::default(),
            prefers_light_work: Arc::default(),
        }
    }
}

type Tasks = JoinSet<Result<Infallible, ServerError>>;

/// The parts of a server that outlive a restart of its tasks.
struct Process {
    environment: Environment,
    identity: Identity,
    bootstrap: Vec<Endpoint>,
    upload_mbit_per_second: Option<NonZeroU32>,
    download_mbit_per_second: Option<NonZeroU32>,
    observer: Arc<dyn Observer>,
    mesh: Mesh,
    inbound_queue: Arc<InboundQueue>,
    traffic: Traffic,
    prefers_light_work: Arc<AtomicBool>,
    presence: Arc<Presence>,
    /// Receives the mesh's messages. The mesh has peers only while the instance exists.
    instance: Arc<RwLock<Weak<Instance>>>,
}

/// One run of the server's tasks, which a disk failure ends.
struct Instance {
    router: Router,
    monitoring: Arc<Monitoring>,
}

impl Instance {
    /// Waits until the rounds of all acknowledged submissions have committed, and no attempt is running.
    async fn wait_for_handover(&self) {
        let Router { context, entry, rounds, polls, .. } = &self.router;
        let last_round = entry.store.list_shares().iter().map(|(id, _)| id.round).max();
        loop {
            let state = &context.get_view().state;
            let is_settled = state.sealed.is_none()
                && state.get_last_sealed_round() >= last_round
                && rounds.publisher.has_rows(state);
            let is_idle = !rounds.driver.inbox.is_active() && !polls.driver.inbox.is_active();
            // A gateway also needs this interval to relay the last replies.
            tokio::time::sleep(context.timeouts.message).await;
            if is_settled && is_idle {
                return;
            }
        }
    }
}

/// Runs the server in `environment`'s directory.
///
/// When `shutdown` completes, the server hands over its submissions and returns, within two rounds and
/// at most 80 s. Dropping the future stops it at once, and is as safe as a crash. While the disk is
/// full or failing, the server refuses all work and keeps retrying.
pub async fn run_server(
    environment: Environment,
    options: ServerOptions,
    shutdown: impl Future<Output = ()> + Send,
) -> Result<(), ServerError> {
    let shutdown = shutdown.shared();
    loop {
        match run_process(environment.clone(), options.clone(), shutdown.clone()).await {
            Err(ServerError::AddressChanged(_)) => tokio::time::sleep(LISTENER_CLOSE_DELAY).await,
            result => return result,
        }
    }
}

/// Runs the server at the address in its identity.
async fn run_process(
    environment: Environment,
    options: ServerOptions,
    shutdown: impl Future<Output = ()> + Send,
) -> Result<(), ServerError> {
    let (process, mut tasks) = (Process::start_listening(environment, options).await?, Tasks::new());
    let leave = async {
        shutdown.await;
        if let Some(instance) = process.find_instance() {
            leave_network(&instance.router.membership, instance.wait_for_handover()).await;
        }
    };
    let result = tokio::select! {
        biased;
        () = leave => Ok(()),
        Err(error) = process.supervise_tasks(&mut tasks) => Err(error),
    };
    tasks.shutdown().await;
    result
}

impl Process {
    async fn start_listening(environment: Environment, options: ServerOptions) -> Result<Self, ServerError> {
        let identity = Identity::read_identity(&environment)?;
        let bootstrap = [options.bootstrap, identity.bootstrap.clone()].concat();
        // The server outlasts a disk failure, such as a volume that is mounted after its start.
        if bootstrap.is_empty()
            && let Err(error) = check_first_start(&environment, &identity)
            && !error.is_disk_failure()
        {
            return Err(error);
        }
        let (id, traffic) = (identity.admission.get_id(), options.traffic);
        let instance: Arc<RwLock<Weak<Instance>>> = Arc::default();
        let handler_node = instance.clone();
        let handler = Arc::new(move |from, topic, message| {
            let instance = handler_node.read().upgrade();
            instance.inspect(|instance| instance.router.route_message(from, topic, message));
        });
        let credentials = identity.get_credentials();
        let start_mesh = async |address: &str| {
            Mesh::start(&environment, credentials.clone(), id, address, handler.clone(), traffic.clone()).await
        };
        let address = &identity.admission.keys.value.endpoint.address;
        let port = parse_port(address)?;
        let (ipv4_address, dual_stack_address) = (format!("0.0.0.0:{port}"), format!("[::]:{port}"));
        let (mesh, inbound_queue) = match (options.listen_address, address.parse()) {
            (Some(listen_address), _) => start_mesh(&listen_address).await,
            (None, Ok(SocketAddr::V4(_))) => start_mesh(&ipv4_address).await,
            (None, literal) => match start_mesh(&dual_stack_address).await {
                // A host name may have addresses of both families, and the machine may lack IPv6.
                Err(_) if literal.is_err() => start_mesh(&ipv4_address).await,
                result => result,
            },
        }?;
        #[cfg(feature = "lab")]
        mesh.set_interceptor(routing::create_mesh_interceptor(options.observer.clone()));
        let (inbound_queue, observer, presence) =
            (Arc::new(InboundQueue::new(inbound_queue)), options.observer, Arc::default());
        Ok(Self {
            environment,
            identity,
            bootstrap,
            upload_mbit_per_second: options.upload_mbit_per_second,
            download_mbit_per_second: options.download_mbit_per_second.or(options.upload_mbit_per_second),
            observer,
            mesh,
            inbound_queue,
            traffic,
            prefers_light_work: options.prefers_light_work,
            presence,
            instance,
        })
    }

    fn find_instance(&self) -> Option<Arc<Instance>> {
        self.instance.read().upgrade()
    }

    /// Runs the tasks, and starts them again from the disk's content after each disk failure, correction of the clock
    /// or change of the lineage.
    async fn supervise_tasks(&self, tasks: &mut Tasks) -> Result<Infallible, ServerError> {
        let mut backoff = RestartBackoff::new();
        loop {
            let disk = self.environment.disk.clone();
            let erase_files = move || disk.erase_temporary_files(crate::storage::FILE_PATTERNS);
            if let Err(error) = self.environment.run_blocking(erase_files).await {
                tracing::warn!(%error, "cannot erase the temporary files of a crash");
            }
            let (environment, disk_users) = track_disk_users(&self.environment);
            let (error, instance) = match start_tasks(self, environment, tasks).await {
                Ok(instance) => (wait_for_failure(tasks).await, Some(instance)),
                Err(error) => (error, None),
            };
            if let ServerError::ClockSetBack(_)
            | ServerError::StartTimeChanged
            | ServerError::LineageChanged(_)
            | ServerError::AddressChanged(_) = error
            {
                tracing::warn!(%error, "restarting the server's tasks");
                backoff = RestartBackoff::new();
            } else if error.is_disk_failure() {
                tracing::error!(%error, "the disk failed; the server resumes once it can write again");
            } else {
                return Err(error);
            }
            let instance = instance.filter(|_| error.is_disk_failure());
            let outage =
                instance.map(|instance| Outage::new(&instance.monitoring, instance.router.context.get_view(), &error));
            *self.instance.write() = Weak::new();
            tasks.shutdown().await;
            self.mesh.set_peers(Vec::new());
            let recover = async {
                tokio::select! {
                    biased;
                    () = wait_for_disk(&self.environment, disk_users, IDENTITY_FILE, &mut backoff) => Ok(()),
                    () = report_outage(outage.as_ref(), &*self.observer, &self.environment) => Ok(()),
                }
            };
            let mut recover = std::pin::pin!(recover);
            // All founders restart their tasks at once, so refusing connections would cost each client its round.
            let is_refusing = error.is_disk_failure() || matches!(error, ServerError::AddressChanged(_));
            if is_refusing || timeout(MAX_QUEUEING_DURATION, &mut recover).await.is_err() {
                self.run_in_standby(outage.as_ref().map(Outage::get_view), recover).await?;
            }
            if error.is_disk_failure() {
                tracing::info!("the disk accepts writes again");
            } else if let ServerError::AddressChanged(_) = error {
                return Err(error);
            }
        }
    }

    /// Runs `work` while the server has no instance. See [`serve_connections_in_standby`] for `last_view`.
    async fn run_in_standby<T>(
        &self,
        last_view: Option<Arc<LedgerView>>,
        work: impl Future<Output = Result<T, ServerError>>,
    ) -> Result<T, ServerError> {
        let (network, clock) = (self.identity.network, &self.environment.clock);
        tokio::select! {
            biased;
            result = work => result,
            Err(error) = serve_connections_in_standby(network, clock, &self.presence, last_view, &self.inbound_queue) => Err(error),
        }
    }
}

async fn wait_for_failure(tasks: &mut Tasks) -> ServerError {
    match tasks.join_next().await {
        Some(Ok(Err(error))) => error,
        Some(Err(error)) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop the calling task.
        _ => std::future::pending().await,
    }
}
