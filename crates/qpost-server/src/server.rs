//! Starts a server's tasks, restarts them after a disk failure, and stops them on request.

use std::convert::Infallible;
use std::num::NonZeroU32;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use qpost_dropbox::{Dropbox, RepairConfig, create_repair_channel, run_repair};
use qpost_net::{Mesh, Pacing, Traffic};
use qpost_protocol::admission::Endpoint;
use qpost_runtime::Environment;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::attempt::{Timeouts, run_accusations};
use crate::chain::{LinkStore, run_certification, run_signer};
use crate::entry::EntryStore;
use crate::guest::{GuestQueue, serve_guests_in_standby};
use crate::identity::{Identity, parse_port};
use crate::ledger::{Ledger, LedgerApplication, LedgerView};
use crate::membership::{
    EpochKeys, Presence, check_first_start, download_base_view, leave_network, read_base_view, run_introductions,
    run_link_downloads, run_link_key_derivation, run_membership,
};
use crate::node::Node;
use crate::outage::{Outage, RestartBackoff, report_outage, track_disk_users, wait_for_disk};
use crate::round::{ResultStore, build_repair_view, run_preparations, run_rounds, run_settlement};
use crate::routing::{Topic, create_interceptor, route_message};
use crate::{Observer, ServerError, gateway, guest, status};

/// The most database transactions for saved submissions per round. Acknowledgements that arrive in
/// one interval share an fsync.
const ENTRY_BATCHES_PER_ROUND: u32 = 100;

/// The settings of one run of a server.
pub struct ServerOptions {
    /// Where to listen. The default is every interface, with the port of the admitted address.
    pub listen_address: Option<String>,
    /// Servers to catch up from, in addition to those of the invitation and the ledger.
    pub bootstrap: Vec<Endpoint>,
    /// The speed of the uplink, to which messages to other servers are paced. The default is 20 for rounds of 60 s,
    /// and proportionally more for shorter ones.
    pub upload_mbit_per_second: Option<NonZeroU32>,
    /// Receives events and the status.
    pub observer: Arc<dyn Observer>,
}

/// Returns the pacing for an uplink. A tenth of its speed is left for clients. See journal/pacing.md.
fn select_pacing(upload_mbit_per_second: Option<NonZeroU32>, round_duration: Duration, timeouts: Timeouts) -> Pacing {
    const DEFAULT_MBIT_PER_SECOND: f64 = 20.0;
    let default_speed = DEFAULT_MBIT_PER_SECOND * (60.0 / round_duration.as_secs_f64()).max(1.0);
    let mbit_per_second = upload_mbit_per_second.map_or(default_speed, |speed| speed.get().into());
    Pacing { bytes_per_second: (0.9 * mbit_per_second * 1e6 / 8.0) as u64, max_delay: timeouts.step * 3 / 4 }
}

type Tasks = JoinSet<Result<Infallible, ServerError>>;

/// The parts of a server that outlive a restart of its tasks.
struct Process {
    environment: Environment,
    identity: Identity,
    bootstrap: Vec<Endpoint>,
    upload_mbit_per_second: Option<NonZeroU32>,
    observer: Arc<dyn Observer>,
    mesh: Mesh,
    guests: Arc<GuestQueue>,
    traffic: Traffic,
    presence: Arc<Presence>,
    /// Receives the mesh's messages. The mesh has peers only while the node exists.
    node: Arc<RwLock<Weak<Node>>>,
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
    let (process, mut tasks) = (Process::start_listening(environment, options).await?, Tasks::new());
    let leave = async {
        shutdown.await;
        if let Some(node) = process.find_node() {
            leave_network(&node).await;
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
        if bootstrap.is_empty() {
            check_first_start(&environment, &identity)?;
        }
        let (id, traffic) = (identity.admission.get_id(), Traffic::default());
        let default_address = format!("0.0.0.0:{}", parse_port(&identity.admission.keys.value.endpoint.address)?);
        let listen_address = options.listen_address.unwrap_or(default_address);
        let node: Arc<RwLock<Weak<Node>>> = Arc::default();
        let handler_node = node.clone();
        let handler = Arc::new(move |from, topic, message| {
            let node = handler_node.read().upgrade();
            node.inspect(|node| route_message(node, from, topic, message));
        });
        let credentials = identity.get_credentials();
        let (mesh, guests) =
            Mesh::start(&environment, credentials, id, &listen_address, handler, traffic.clone()).await?;
        mesh.set_interceptor(create_interceptor(options.observer.clone()));
        let (guests, observer, presence) = (Arc::new(GuestQueue::new(guests)), options.observer, Arc::default());
        Ok(Self {
            environment,
            identity,
            bootstrap,
            upload_mbit_per_second: options.upload_mbit_per_second,
            observer,
            mesh,
            guests,
            traffic,
            presence,
            node,
        })
    }

    fn find_node(&self) -> Option<Arc<Node>> {
        self.node.read().upgrade()
    }

    /// Runs the tasks, and starts them again from the disk's content after each disk failure.
    async fn supervise_tasks(&self, tasks: &mut Tasks) -> Result<Infallible, ServerError> {
        let mut backoff = RestartBackoff::new();
        loop {
            let (environment, disk_users) = track_disk_users(&self.environment);
            let (error, node) = match start_tasks(self, environment, tasks).await {
                Ok(node) => (wait_for_failure(tasks).await, Some(node)),
                Err(error) => (error, None),
            };
            if !error.is_disk_failure() {
                return Err(error);
            }
            tracing::error!(%error, "the disk failed; the server resumes once it can write again");
            let outage = node.map(|node| Outage::new(&node, &error));
            *self.node.write() = Weak::new();
            tasks.shutdown().await;
            self.mesh.set_peers(Vec::new());
            let recover = async {
                tokio::select! {
                    biased;
                    () = wait_for_disk(&self.environment, disk_users, &mut backoff) => Ok(()),
                    () = report_outage(outage.as_ref(), &*self.observer, &self.environment.clock) => Ok(()),
                }
            };
            self.run_in_standby(outage.as_ref().map(Outage::get_view), recover).await?;
        }
    }

    /// Runs `work` while the server has no node. See [`serve_guests_in_standby`] for `last_view`.
    async fn run_in_standby<T>(
        &self,
        last_view: Option<Arc<LedgerView>>,
        work: impl Future<Output = Result<T, ServerError>>,
    ) -> Result<T, ServerError> {
        let (network, clock) = (self.identity.network, &self.environment.clock);
        tokio::select! {
            biased;
            result = work => result,
            Err(error) = serve_guests_in_standby(network, clock, &self.presence, last_view, &self.guests) => Err(error),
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

async fn start_tasks(process: &Process, environment: Environment, tasks: &mut Tasks) -> Result<Arc<Node>, ServerError> {
    let (identity, bootstrap, mesh) = (process.identity.clone(), process.bootstrap.clone(), process.mesh.clone());
    let (id, traffic, guests) = (identity.admission.get_id(), process.traffic.clone(), process.guests.clone());
    let links = Arc::new(LinkStore::open(environment.disk.clone(), identity.network, identity.checkpoint)?);
    let base_view = match read_base_view(&environment, &identity)? {
        Some(view) => view,
        None => {
            let download = download_base_view(&environment, &identity, &links, &bootstrap, &process.presence, &traffic);
            process.run_in_standby(None, download).await?
        }
    };
    let parameters = base_view.state.get_parameters().clone();
    let mut application = LedgerApplication::new(environment.clock.clone(), links.clone(), base_view);
    let consensus_store = application.restore_state(&environment).await?;
    let (consensus, consensus_inbox) = qpost_consensus::create_channel();
    let (repair, repair_inbox) = create_repair_channel();
    let round_duration = parameters.get_round_duration();
    let timeouts = Timeouts::from_round_duration(round_duration);
    mesh.set_idle_timeout(4 * timeouts.step);
    let pacing = select_pacing(process.upload_mbit_per_second, round_duration, timeouts);
    mesh.set_pacing(pacing);

    let node = Arc::new(Node {
        id,
        identity,
        timeouts,
        link_bytes_per_second: pacing.bytes_per_second,
        observer: process.observer.clone(),
        mesh: mesh.clone(),
        traffic,
        ledger: Ledger::new(&application, consensus),
        links,
        chain_signatures: Default::default(),
        epoch_keys: EpochKeys::open(&environment, id)?,
        presence: process.presence.clone(),
        entry: EntryStore::open(&environment)?,
        relay: Default::default(),
        gateway: Default::default(),
        results: ResultStore::new(&environment),
        dropbox: Dropbox::open(&environment, parameters.column_count)?,
        repair,
        forwarded_pieces: Default::default(),
        requested_pieces: Default::default(),
        piece_request_quota: Default::default(),
        undeliverable: Default::default(),
        forwarded_fetches: Default::default(),
        round_inbox: Default::default(),
        poll_inbox: Default::default(),
        preparation_inbox: Default::default(),
        preparation: Default::default(),
        evidence: Default::default(),
        unresponsive: Default::default(),
        progress: Mutex::default(),
        parameters,
        environment: environment.clone(),
    });
    *process.node.write() = Arc::downgrade(&node);

    let consensus_config = qpost_consensus::Config {
        network: node.identity.network,
        own_id: id,
        signing_key: node.identity.seed.get_signing_key(),
        topic: Topic::Consensus as u8,
        timeouts: qpost_consensus::Timeouts {
            propose: 3 * timeouts.grace,
            vote: timeouts.grace,
            heartbeat: timeouts.step / 3,
        },
    };
    let engine = qpost_consensus::run_engine(
        environment.clone(),
        consensus_config,
        mesh.clone(),
        consensus_inbox,
        consensus_store,
        application,
    );
    tasks.spawn(async move { Ok(engine.await?) });

    let (repair_view_sender, repair_view) = watch::channel(build_repair_view(&node.get_view().state));
    let repair_config = RepairConfig { own_id: id, topic: Topic::Repair as u8, round_duration };
    let repair = run_repair(environment, repair_config, node.dropbox.clone(), mesh, repair_inbox, repair_view.clone());
    tasks.spawn(async move { Ok(repair.await?) });

    let (mailbox_sender, mailboxes) = watch::channel(None);
    let (fetch_sender, fetches) = watch::channel(None);
    macro_rules! spawn_task {
        (|$node:ident| $task:expr) => {{
            let $node = node.clone();
            tasks.spawn(async move { $task.await });
        }};
    }
    spawn_task!(|node| run_membership(&node, bootstrap));
    spawn_task!(|node| run_link_key_derivation(&node));
    spawn_task!(|node| run_introductions(&node));
    spawn_task!(|node| run_signer(&node));
    spawn_task!(|node| run_certification(&node));
    spawn_task!(|node| run_link_downloads(&node));
    spawn_task!(|node| node.entry.run_writer(round_duration / ENTRY_BATCHES_PER_ROUND));
    spawn_task!(|node| run_settlement(&node, mailbox_sender, repair_view_sender));
    spawn_task!(|node| run_preparations(&node));
    spawn_task!(|node| run_rounds(&node));
    spawn_task!(|node| run_accusations(&node));
    spawn_task!(|node| gateway::run_polls(&node, fetch_sender, repair_view));
    spawn_task!(|node| gateway::run_mailbox_reads(&node, mailboxes, fetches));
    spawn_task!(|node| guest::serve_guests(node, guests));
    spawn_task!(|node| status::run_status_reports(&node));
    Ok(node)
}
