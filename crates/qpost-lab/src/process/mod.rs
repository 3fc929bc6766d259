//! Replays a workload on real processes, on one machine or on several.

mod child;
mod cluster;
mod handle;
mod load;
mod packets;
mod partition;
mod prefill;
mod provision;
mod resources;
mod shaping;

use std::collections::BTreeSet;
use std::net::{IpAddr, TcpListener};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

pub use self::child::run_child;
use self::cluster::ProcessCluster;
use crate::driver::{DriverOptions, RecordStorage, replay_workload};
use crate::fleet::FleetOptions;
use crate::json_lines::{read_file, write_file};
use crate::record::{Hosts, Record, Shard};
use crate::report::write_time_table;
use crate::workload::{Action, Workload};

const LOOPBACK_HOST: &str = "127.0.0.1";
/// The warm-up of a run on several machines, which cannot agree on when every node is ready.
const SHARED_WARMUP_ROUNDS: u64 = 4;

/// The settings of [`run_processes`].
#[derive(Clone, Debug, clap::Args)]
pub struct RunOptions {
    /// The directory for the nodes' data and logs; with --hosts, an earlier run in it resumes
    #[arg(long = "dir", value_name = "DIRECTORY")]
    pub directory: PathBuf,
    /// The length of a round
    #[arg(long)]
    pub round_seconds: f64,
    /// Server I listens on this port plus I [default: free ports below 32768]
    #[arg(long)]
    pub base_port: Option<u16>,
    /// Start with this many days of typical traffic in the dropbox, at 1,440 rounds a day
    #[arg(long, default_value_t = 0.0)]
    pub prefill_days: f64,
    /// Start with the prefilled rows under the steady repair of 10% churn an hour
    #[arg(long)]
    pub steady_repair: bool,
    /// The uplink speed to which each server of this machine paces its messages [default: the server's]
    #[arg(long, conflicts_with = "uplink_range")]
    pub upload_mbit_per_second: Option<NonZeroU32>,
    /// With any of these, each server's sockets are limited to its link
    #[command(flatten)]
    pub fleet: FleetOptions,
    /// The most rounds after the workload's last. With --hosts, all of them run
    #[arg(long, default_value_t = 40)]
    pub max_drain_rounds: u64,
    /// The rounds before the workload's round 0 [default: until every node is ready; 4 with --hosts]
    #[arg(long)]
    pub warmup_rounds: Option<u64>,
    /// Start no client in the warm-up that is offline at the start of round 0
    #[arg(long)]
    pub cold_start: bool,
    /// Derives the texts and all long-term keys, which are then not secret [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// The names or addresses of the machines that run servers, in the same order on each
    #[arg(long, value_delimiter = ',', requires_all = ["host", "start_unix_millis", "seed", "base_port"])]
    pub hosts: Vec<String>,
    /// The names of the machines that run clients [default: --hosts]
    #[arg(long, value_delimiter = ',', requires = "hosts")]
    pub client_hosts: Vec<String>,
    /// This machine's entry in --hosts or --client-hosts
    #[arg(long, requires = "hosts")]
    pub host: Option<String>,
    /// The file for this machine's raw record, the input of `merge` [default: record.jsonl.gz in --dir]
    #[arg(long)]
    pub record: Option<PathBuf>,
    /// The start of the warm-up [default: once the nodes are provisioned]
    #[arg(long)]
    pub start_unix_millis: Option<u64>,
    /// Write where the time went on this machine's servers, as Markdown, also if the run fails
    #[arg(long, value_name = "FILE")]
    pub time_table: Option<PathBuf>,
}

impl RunOptions {
    /// Returns the path of this machine's record.
    pub fn get_record_path(&self) -> PathBuf {
        self.record.clone().unwrap_or_else(|| self.directory.join("record.jsonl.gz"))
    }

    /// Returns the clients that first run at a `client_online` event.
    fn list_cold_clients(&self, workload: &Workload) -> BTreeSet<usize> {
        let first_events = workload.events.iter().take_while(|event| self.cold_start && event.get_time() == 0.0);
        let offline_events = first_events.filter(|event| matches!(event.action, Action::ClientOffline { .. }));
        offline_events.filter_map(|event| event.action.get_client()).collect()
    }

    fn get_hosts(&self) -> Hosts {
        let clients = if self.client_hosts.is_empty() { &self.hosts } else { &self.client_hosts };
        Hosts { servers: self.hosts.clone(), clients: clients.clone() }
    }

    fn find_shard(&self) -> Result<Shard> {
        let Some(host) = &self.host else { return Ok(Shard::WHOLE) };
        self.get_hosts().find_shard(host).with_context(|| format!("--host {host} is not in --hosts or --client-hosts"))
    }

    fn get_host(&self, server: usize) -> &str {
        self.hosts.get(server % self.hosts.len().max(1)).map_or(LOOPBACK_HOST, String::as_str)
    }

    fn format_address(&self, base_port: u16, server: usize) -> String {
        format!("{}:{}", self.get_host(server), usize::from(base_port) + server)
    }

    /// Returns whether `server` should accept connections from this machine only.
    fn is_on_loopback(&self, server: usize) -> bool {
        self.get_host(server).parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
    }

    fn validate_ranges(&self) -> Result<()> {
        let Self { round_seconds, prefill_days, max_drain_rounds, .. } = *self;
        ensure!((0.1..=3600.0).contains(&round_seconds), "--round-seconds is {round_seconds}, expected 0.1 to 3600");
        ensure!((0.0..=365.0).contains(&prefill_days), "--prefill-days is {prefill_days}, expected 0 to 365");
        ensure!(max_drain_rounds <= 100_000, "--max-drain-rounds is {max_drain_rounds}, expected at most 100000");
        for (option, hosts) in [("--hosts", &self.hosts), ("--client-hosts", &self.client_hosts)] {
            ensure!(BTreeSet::from_iter(hosts).len() == hosts.len(), "{option} has a repeated entry");
        }
        ensure!(!self.steady_repair || prefill_days > 0.0, "--steady-repair needs --prefill-days above 0");
        Ok(())
    }

    /// Returns the port of server 0, such that the ports of this machine's servers are free.
    fn choose_base_port(&self, server_count: usize) -> Result<u16> {
        let Some(base_port) = self.base_port else { return Ok(qpost_admin::find_free_ports(server_count)?) };
        ensure!(
            base_port > 0 && usize::from(base_port) + server_count <= 1 << 16,
            "--base-port is {base_port}, but {server_count} servers need ports from 1 to 65535"
        );
        for server in self.find_shard()?.servers.iter_nodes(server_count) {
            let port = base_port + server as u16;
            TcpListener::bind((LOOPBACK_HOST, port)).with_context(|| format!("cannot listen on port {port}"))?;
        }
        Ok(base_port)
    }
}

/// Runs this machine's share of `workload`. `executable` is `qpost-lab`, which runs the children.
/// No child outlives the call.
pub fn run_processes(executable: &Path, workload: &Workload, options: &RunOptions) -> Result<Record> {
    options.validate_ranges()?;
    if let Some(event) = workload.events.iter().find(|event| event.action.is_simulation_only()) {
        bail!("only `simulate` can apply the event {}", serde_json::to_string(event)?);
    }
    let has_committee_kill = workload.events.iter().any(|event| matches!(event.action, Action::CommitteeKill { .. }));
    ensure!(!has_committee_kill || options.host.is_none(), "a committee_kill event needs a run on one machine");
    let mut cluster = ProcessCluster::start_nodes(executable, workload, options)?;
    let shard = options.find_shard()?;
    let time_table = options.time_table.as_ref().filter(|_| shard.servers.index.is_some());
    // An unwritable path must not show only at the end of a long run. A refused run has kept an earlier table by now.
    time_table.map_or(Ok(()), |path| write_file(path, |_| Ok(())))?;
    let driver_options = DriverOptions {
        genesis_timeline: cluster.manifest.genesis_timeline,
        shard,
        warmup_rounds: options.warmup_rounds.or(options.host.is_some().then_some(SHARED_WARMUP_ROUNDS)),
        cold_clients: options.list_cold_clients(workload),
        storage: Some(RecordStorage { path: options.get_record_path(), hosts: options.get_hosts() }),
        min_drain_rounds: 0,
        max_drain_rounds: options.max_drain_rounds,
        show_progress: |line| eprintln!("{line}"),
    };
    let result = replay_workload(&mut cluster, workload, &driver_options);
    drop(cluster);
    if let Some(path) = time_table {
        let write_table = |record: &Record| write_time_table(path, &[record], None);
        let written = match &result {
            Ok(record) => write_table(record),
            Err(_) => {
                read_file(&options.get_record_path(), Record::parse_bytes).and_then(|record| write_table(&record))
            }
        };
        // The record remains, and the caller still has to write the history.
        written.unwrap_or_else(|error| eprintln!("warning: no --time-table was written: {error:#}"));
    }
    result
}
