//! The hidden subcommands: a server process, and a process that runs many clients.
//!
//! A child reads JSON commands from standard input, writes JSON observations to standard output,
//! and logs to standard error.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufRead};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, raise};
use parking_lot::Mutex;
use qpost_admin::{NetworkLayout, listen_for_shutdown};
use qpost_protocol::admission::Endpoint;
use qpost_runtime::{Clock, Environment};
use qpost_server::{ByteCounts, ServerOptions, run_server};
use serde::{Deserialize, Serialize};
use tracing::Instrument;
use tracing_subscriber::EnvFilter;

use super::load::spawn_load_sampler;
use super::packets::PacketMeter;
use super::partition::{Dialer, PartitionTable, PartitionedSockets};
use super::provision::Manifest;
use super::resources::{measure_resources, spawn_client_sampler};
use super::shaping::Shaped;
use crate::fleet::FleetMember;
use crate::json_lines::write_line;
use crate::node::Sink;
use crate::node::client::{ClientCommand, ClientNode};
use crate::node::instrumentation::Instrumentation;
use crate::node::server::{FaultPlan, LabObserver};
use crate::record::{LoadRecorder, Observation};
use crate::workload::Partition;

/// Clients mostly wait for fsync on these threads. The limit keeps thousands of clients from starting one each.
const CLIENT_BLOCKING_THREADS: usize = 16;

/// What a child runs. It is the child's only argument.
#[derive(Serialize, Deserialize)]
pub(super) enum ChildConfig {
    Server {
        /// The root of the [`NetworkLayout`].
        root: PathBuf,
        server: usize,
        is_on_loopback: bool,
        /// The servers that have existed so far.
        admitted_count: usize,
    },
    Clients {
        /// The root of the [`NetworkLayout`].
        root: PathBuf,
        clients: Vec<usize>,
        /// Those of `clients` that wait for a [`ClientCommand::Start`].
        cold_clients: BTreeSet<usize>,
        text_seed: u64,
    },
}

/// A line of a child's standard input.
#[derive(Serialize, Deserialize)]
pub(super) enum ChildCommand {
    SetFaultPlan(FaultPlan),
    CommandClient(usize, ClientCommand),
    /// The partitions, and the pairs of servers that cannot connect.
    SetPartitions(Vec<Partition>, Vec<[usize; 2]>),
}

/// Runs the child that `config` describes, until it fails, the parent process ends, or a server gets SIGTERM.
pub fn run_child(config: &str) -> Result<()> {
    // The end of standard input also ends a child, but a paused child cannot notice that.
    #[cfg(target_os = "linux")]
    nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("info"));
    tracing_subscriber::fmt().with_env_filter(filter).with_ansi(false).with_writer(io::stderr).init();
    // Tokio would confine a panic to its task, and the run would not notice it.
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{}", panic.to_string().replace('\n', " "));
        std::process::exit(101);
    }));

    let mut builder = qpost_runtime::create_runtime_builder();
    let table: Arc<Mutex<PartitionTable>> = Arc::default();
    let open_environment = |directory: &Path, dialer, endpoints: Arc<[Endpoint]>| {
        let environment = qpost_runtime::open_directory_environment(directory)?;
        let sockets = PartitionedSockets { sockets: environment.sockets, table: table.clone(), dialer, endpoints };
        io::Result::Ok(Environment { sockets: Arc::new(sockets), ..environment })
    };
    match serde_json::from_str(config).context("the child configuration is invalid")? {
        ChildConfig::Server { root, server, is_on_loopback, admitted_count } => {
            qpost_admin::limit_allocator_arenas();
            let directory = NetworkLayout::new(&root).get_server_directory(server);
            let manifest = Manifest::read_manifest(&root)?;
            let mut environment = open_environment(&directory, Dialer::Server(server), manifest.endpoints.clone())?;
            let FleetMember { actual, announced } = manifest.links[server];
            if manifest.is_shaped {
                environment.sockets = Arc::new(Shaped::new(environment.sockets, actual));
            }
            let (genesis_timeline, bootstrap) = (manifest.genesis_timeline, manifest.list_bootstrap(admitted_count));
            let listen_address = is_on_loopback.then(|| manifest.endpoints[server].address.clone());
            let plan = Arc::new(Mutex::new(FaultPlan::default()));
            let sink = create_sink(directory.clone());
            let observer =
                Arc::new(LabObserver::new(server, genesis_timeline, Clock::from_system(), sink.clone(), plan.clone()));
            spawn_command_reader(table, plan, BTreeMap::new());
            let options = ServerOptions {
                listen_address,
                upload_mbit_per_second: announced.uplink,
                download_mbit_per_second: announced.downlink,
                bootstrap,
                observer,
                ..Default::default()
            };
            let traffic = options.traffic.clone();
            let count_link_bytes = move || {
                let (totals, header_bytes) = (traffic.get_totals(), traffic.estimate_header_bytes() / 2);
                ByteCounts { sent: totals.bytes_sent + header_bytes, received: totals.bytes_received + header_bytes }
            };
            let recorder = LoadRecorder::new(server, actual);
            spawn_load_sampler(recorder, genesis_timeline.round_millis, &directory, count_link_bytes, sink);
            let runtime = builder.enable_all().build()?;
            let result =
                runtime.block_on(async { Ok(run_server(environment, options, listen_for_shutdown()?).await?) });
            runtime.shutdown_background();
            result
        }
        ChildConfig::Clients { root, clients, cold_clients, text_seed } => {
            qpost_protocol::keys::enable_public_cache();
            builder.on_thread_start(lower_thread_priority).max_blocking_threads(CLIENT_BLOCKING_THREADS);
            let runtime = builder.enable_all().build()?;
            let Manifest { endpoints, prefilled_row_count, genesis_timeline, .. } = Manifest::read_manifest(&root)?;
            let shared_index_cache = Some(Arc::default());
            let instrumentation =
                Arc::new(Instrumentation { prefilled_row_count, shared_index_cache, ..Instrumentation::default() });
            let (sink, mut nodes) = (create_sink(root.clone()), BTreeMap::new());
            if let Some(&client) = clients.first() {
                let directory = NetworkLayout::new(&root).get_client_directory(client);
                spawn_client_sampler(client, directory, genesis_timeline, sink.clone());
            }
            for client in clients {
                let directory = NetworkLayout::new(&root).get_client_directory(client);
                let environment = open_environment(&directory, Dialer::Client(client), endpoints.clone())?;
                let node = ClientNode::new(client, text_seed, sink.clone(), instrumentation.clone());
                if cold_clients.contains(&client) {
                    node.apply_command(ClientCommand::Stop { previous_round: 0, timeout_millis: 0 });
                }
                runtime.spawn(node.clone().run_client(environment).instrument(tracing::info_span!("client", client)));
                nodes.insert(client, node);
            }
            spawn_command_reader(table, Arc::default(), nodes);
            runtime.block_on(std::future::pending())
        }
    }
}

/// Lets the one thread that serves the sockets of all clients precede the arithmetic of each. A client would otherwise take
/// the queue for the processor for a slow link. Other systems than Linux have one priority per process.
fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(10);
}

/// Executes each line of standard input, and exits the process at its end.
fn spawn_command_reader(
    table: Arc<Mutex<PartitionTable>>,
    plan: Arc<Mutex<FaultPlan>>,
    clients: BTreeMap<usize, Arc<ClientNode>>,
) {
    std::thread::spawn(move || {
        let lines = io::stdin().lock().lines().map_while(Result::ok);
        for command in lines.map_while(|line| serde_json::from_str(&line).ok()) {
            match command {
                ChildCommand::SetFaultPlan(new_plan) => *plan.lock() = new_plan,
                ChildCommand::CommandClient(client, command) => clients[&client].apply_command(command),
                ChildCommand::SetPartitions(partitions, pairs) => table.lock().set_partitions(partitions, &pairs),
            }
        }
        std::process::exit(1)
    });
}

/// The write is synchronous, so an observation survives a SIGKILL. A thread of the parent drains the pipe.
fn create_sink(directory: PathBuf) -> Sink {
    let (clock, packet_meter) = (Clock::from_system(), Mutex::new(PacketMeter::default()));
    Arc::new(move |mut observation| {
        if let Observation::Usage(usage) = &mut observation {
            usage.ip_traffic = packet_meter.lock().measure_traffic(usage.socket_bytes);
            measure_resources(usage, &directory);
        }
        let is_written = write_line(&mut io::stdout().lock(), &(clock.get_unix_millis(), &observation)).is_ok();
        if !is_written || matches!(observation, Observation::KilledAtPhase { .. }) {
            _ = raise(Signal::SIGKILL);
        }
    })
}
