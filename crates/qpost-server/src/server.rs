//! Starts a server's tasks, and runs them until one fails or the server is told to stop.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use qpost_dropbox::{Dropbox, RepairConfig, create_repair_channel, run_repair};
use qpost_net::{Mesh, Traffic};
use qpost_protocol::admission::Endpoint;
use qpost_runtime::Environment;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::attempt::{Timeouts, run_accusations};
use crate::entry::EntryStore;
use crate::identity::{Identity, parse_port};
use crate::ledger::{Ledger, LedgerApplication};
use crate::membership::{EpochKeys, load_base_view, run_membership};
use crate::node::Node;
use crate::round::{ResultStore, build_repair_view, run_rounds, run_settlement};
use crate::routing::{Topic, route_message};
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
    /// Receives events and the status.
    pub observer: Arc<dyn Observer>,
}

type Tasks = JoinSet<Result<Infallible, ServerError>>;

/// Runs the server in `environment`'s directory until `shutdown` completes or its disk fails.
pub async fn run_server(
    environment: Environment,
    options: ServerOptions,
    shutdown: impl Future<Output = ()> + Send,
) -> Result<(), ServerError> {
    let mut tasks = Tasks::new();
    let run_tasks = async {
        start_tasks(environment, options, &mut tasks).await?;
        match tasks.join_next().await {
            Some(Ok(Err(error))) => Err(error),
            Some(Err(error)) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            _ => Ok(()),
        }
    };
    let result = tokio::select! {
        biased;
        () = shutdown => Ok(()),
        result = run_tasks => result,
    };
    tasks.shutdown().await;
    result
}

async fn start_tasks(environment: Environment, options: ServerOptions, tasks: &mut Tasks) -> Result<(), ServerError> {
    let identity = Identity::read_identity(&environment)?;
    let (id, traffic) = (identity.admission.get_id(), Traffic::default());
    let default_address = format!("0.0.0.0:{}", parse_port(&identity.admission.keys.value.endpoint.address)?);
    let listen_address = options.listen_address.unwrap_or(default_address);

    // The mesh has no peers, and so no messages, until the node exists.
    let node_slot: Arc<OnceLock<Weak<Node>>> = Arc::default();
    let handler_slot = node_slot.clone();
    let handler = Arc::new(move |from, topic, message| {
        if let Some(node) = handler_slot.get().and_then(Weak::upgrade) {
            route_message(&node, from, topic, message);
        }
    });
    let (mesh, guests) =
        Mesh::start(&environment, identity.get_credentials(), id, &listen_address, handler, traffic.clone()).await?;

    let bootstrap = [options.bootstrap, identity.bootstrap.clone()].concat();
    let base_view = load_base_view(&environment, &identity, &bootstrap, &traffic).await?;
    let parameters = base_view.state.get_parameters().clone();
    let mut application = LedgerApplication::new(environment.clock.clone(), base_view);
    let consensus_store = qpost_consensus::restore_application(&environment, &mut application).await?;
    let (consensus, consensus_inbox) = qpost_consensus::create_channel();
    let (repair, repair_inbox) = create_repair_channel();
    let round_duration = parameters.get_round_duration();
    let timeouts = Timeouts::from_round_duration(round_duration);
    mesh.set_idle_timeout(4 * timeouts.step);

    let node = Arc::new(Node {
        id,
        identity,
        timeouts,
        observer: options.observer,
        mesh: mesh.clone(),
        traffic,
        ledger: Ledger::new(&application, consensus),
        epoch_keys: EpochKeys::open(&environment, id)?,
        entry: EntryStore::open(&environment)?,
        gateway: Default::default(),
        results: ResultStore::new(&environment),
        dropbox: Dropbox::open(&environment, &parameters)?,
        repair,
        forwarded_pieces: Default::default(),
        forwarded_fetches: Default::default(),
        round_inbox: Default::default(),
        poll_inbox: Default::default(),
        evidence: Default::default(),
        progress: Mutex::default(),
        parameters,
        environment: environment.clone(),
    });
    node_slot.get_or_init(|| Arc::downgrade(&node));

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
    let repair = run_repair(environment, repair_config, node.dropbox.clone(), mesh, repair_inbox, repair_view);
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
    spawn_task!(|node| node.entry.run_writer(round_duration / ENTRY_BATCHES_PER_ROUND));
    spawn_task!(|node| run_settlement(&node, mailbox_sender, repair_view_sender));
    spawn_task!(|node| run_rounds(&node));
    spawn_task!(|node| run_accusations(&node));
    spawn_task!(|node| gateway::run_polls(&node, fetch_sender));
    spawn_task!(|node| gateway::run_mailbox_reads(&node, mailboxes, fetches));
    spawn_task!(|node| guest::serve_guests(node, guests));
    spawn_task!(|node| status::run_status_reports(&node));
    Ok(())
}
