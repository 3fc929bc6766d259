//! Creates the directories of one machine's nodes, or finds those of an interrupted run.

use std::fs;
use std::num::NonZeroU32;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use qpost_admin::{NetworkLayout, ProvisionOptions, ServerHost, StartTime, provision_selected_directories};
use qpost_protocol::admission::Endpoint;
use qpost_protocol::code::Code;
use qpost_protocol::codec::hash_value;
use qpost_protocol::parameters::Parameters;
use qpost_runtime::{DirectoryDisk, Disk, MemoryDisk};
use qpost_server::get_pacing_rate;
use serde::{Deserialize, Serialize};

use super::{RunOptions, prefill};
use crate::fleet::{Fleet, FleetMember, FleetOptions};
use crate::json_lines::read_file;
use crate::record::{Shard, Timeline};
use crate::workload::Workload;

/// The time from the end of provisioning to the network's round 0.
const START_DELAY: Duration = Duration::from_millis(500);
/// The hash of the settings. It is written before anything else.
const SETTINGS_FILE: &str = "settings.hash";
/// It is written after everything else is durable.
const MANIFEST_FILE: &str = "network.json";

/// What the lab needs to know about a provisioned network.
#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    pub genesis_timeline: Timeline,
    pub prefilled_row_count: u64,
    /// Those of the founding and the joining servers, by index.
    pub endpoints: Arc<[Endpoint]>,
    /// By index.
    pub links: Vec<FleetMember>,
    /// Whether the lab limits each server to its link. Otherwise the link is only what the server paces its messages to.
    pub is_shaped: bool,
}

impl Manifest {
    pub fn read_manifest(root: &Path) -> Result<Self> {
        read_file(&root.join(MANIFEST_FILE), |bytes| Ok(serde_json::from_slice(bytes)?))
    }

    /// Returns the endpoints of the first `admitted_count` servers, newest first.
    pub fn list_bootstrap(&self, admitted_count: usize) -> Vec<Endpoint> {
        self.endpoints.iter().take(admitted_count).rev().cloned().collect()
    }
}

/// Provisions this machine's nodes, unless the same distributed run has already done so.
pub(super) fn prepare_directory(workload: &Workload, options: &RunOptions, shard: Shard) -> Result<Manifest> {
    let RunOptions { directory, round_seconds, base_port, prefill_days, seed, start_unix_millis, .. } = options;
    let prefill = (prefill_days, options.steady_repair);
    let base = (round_seconds, base_port, prefill, seed, start_unix_millis, options.fleet);
    let settings = serde_json::to_vec(&(base, options.get_hosts(), shard, &workload.header, workload.count_servers()))?;
    let settings_hash = hash_value("lab settings", &settings);
    let base_port = options.choose_base_port(workload.count_servers())?;
    let disk = DirectoryDisk::open(directory)?;
    let node_directories = ["organizer", "servers", "clients"].map(|name| directory.join(name));
    let mut node_directories = node_directories.into_iter().filter(|path| path.exists()).peekable();
    if node_directories.peek().is_some() {
        let is_same_run =
            options.host.is_some() && disk.read_file(SETTINGS_FILE)?.is_some_and(|hash| hash == settings_hash);
        ensure!(is_same_run, "--dir {} already holds the network of another run", directory.display());
        if directory.join(MANIFEST_FILE).exists() {
            eprintln!("resuming the run in {}", directory.display());
            return Manifest::read_manifest(directory);
        }
        node_directories.try_for_each(fs::remove_dir_all).context("cannot remove a partly provisioned network")?;
    }
    disk.remove_file(MANIFEST_FILE)?;
    disk.replace_file(SETTINGS_FILE, &settings_hash)?;
    let start = Instant::now();
    let manifest = provision_nodes(workload, options, shard, base_port)?;
    if options.host.is_some() {
        // The hard links to the client directory have no fsync of their own.
        for client in shard.clients.iter_nodes(workload.header.clients) {
            fs::File::open(NetworkLayout::new(directory).get_client_directory(client))?.sync_all()?;
        }
    }
    disk.replace_file(MANIFEST_FILE, &serde_json::to_vec(&manifest)?)?;
    eprintln!("provisioned in {:.1} s", start.elapsed().as_secs_f64());
    Ok(manifest)
}

/// Returns the links of the founding and the joining servers. Every machine draws the same ones from the seed.
fn draw_links(workload: &Workload, options: &RunOptions, round_duration: Duration) -> Vec<FleetMember> {
    let [default_rate, rate_per_mbit] =
        [None, Some(NonZeroU32::MIN)].map(|mbit_per_second| get_pacing_rate(mbit_per_second, round_duration) as f64);
    let uplink = options.upload_mbit_per_second.or(NonZeroU32::new((default_rate / rate_per_mbit).round() as u32));
    let mut fleet = Fleet::new(options.fleet, workload.header.servers, options.seed.unwrap_or_else(rand::random));
    (0..workload.count_servers()).map(|_| fleet.draw_member(uplink)).collect()
}

/// Every machine generates the keys of all nodes, so that all derive the same genesis from the seed.
fn provision_nodes(workload: &Workload, options: &RunOptions, shard: Shard, base_port: u16) -> Result<Manifest> {
    let (server_count, client_count) = (workload.header.servers, workload.header.clients);
    eprintln!("provisioning {server_count} servers and {client_count} clients in {}", options.directory.display());
    let layout = NetworkLayout::new(&options.directory);
    let addresses = Vec::from_iter((0..server_count).map(|server| options.format_address(base_port, server)));
    let round_duration = Duration::from_millis((options.round_seconds * 1000.0).round() as u64);
    let row_count = prefill::count_rows(options.prefill_days, client_count);
    let provision_options = ProvisionOptions {
        start: options.start_unix_millis.map_or(StartTime::After(START_DELAY), StartTime::At),
        client_capacity: Some(workload.header.count_mailboxes()),
        mailbox_counts: workload.header.mailbox_counts.clone(),
        row_count,
        changes: workload.header.get_parameter_changes(),
        seed: options.seed,
        ..ProvisionOptions::new(round_duration)
    };
    let mut network = provision_selected_directories(
        &layout,
        &addresses,
        client_count,
        &provision_options,
        |server| shard.servers.contains_node(server),
        |client| shard.clients.contains_node(client),
    )?;
    let open_server = |server| match shard.servers.contains_node(server) {
        true => qpost_runtime::open_directory_environment(&layout.get_server_directory(server)),
        false => Ok(qpost_runtime::create_system_environment(Arc::new(MemoryDisk::default()))),
    };
    let parameters = network.genesis.value.parameters.value.clone();
    if row_count > 0 && shard.servers.index.is_some() {
        eprintln!("prefilling {row_count} dropbox rows");
        let servers = Vec::from_iter(shard.servers.iter_nodes(server_count));
        let code = Code::from_lanes(parameters.founding_code_lanes);
        prefill::prefill_servers(options, &servers, server_count, code, row_count)?;
    }
    let mut admissions = network.genesis.value.servers.clone();
    for server in server_count..workload.count_servers() {
        let host = ServerHost { environment: open_server(server)?, address: options.format_address(base_port, server) };
        admissions.push(network.add_server(&host)?);
    }
    let Parameters { start_unix_millis, round_millis, .. } = parameters;
    Ok(Manifest {
        prefilled_row_count: row_count,
        links: draw_links(workload, options, round_duration),
        is_shaped: options.fleet != FleetOptions::default(),
        genesis_timeline: Timeline { genesis_unix_millis: start_unix_millis, round_millis, first_round: 0 },
        endpoints: admissions.into_iter().map(|admission| admission.keys.value.endpoint).collect(),
    })
}
