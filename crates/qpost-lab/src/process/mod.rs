//! Replays a workload on real processes, on one machine or on several.

mod child;
mod fleet;
mod handle;
mod prefill;

use std::net::{IpAddr, TcpListener};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

pub use self::child::run_child;
use self::fleet::ProcessFleet;
use crate::driver::{DriverOptions, replay_workload};
use crate::record::{Record, Shard};
use crate::workload::Workload;

const LOOPBACK_HOST: &str = "127.0.0.1";
/// The warm-up of a run on several machines, which cannot agree on when every node is ready.
const SHARED_WARMUP_ROUNDS: u64 = 4;

/// The settings of [`run_processes`].
#[derive(Clone, Debug, clap::Args)]
pub struct RunOptions {
    /// The directory for the nodes' data and logs; it must not hold an earlier run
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
    /// The most rounds after the workload's last. With --hosts, all of them run
    #[arg(long, default_value_t = 40)]
    pub max_drain_rounds: u64,
    /// The rounds before the workload's round 0 [default: until every node is ready; 4 with --hosts]
    #[arg(long)]
    pub warmup_rounds: Option<u64>,
    /// Derives the texts and all long-term keys, which are then not secret [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// The names or addresses of all machines, in the same order on each
    #[arg(long, value_delimiter = ',', requires_all = ["host_index", "start_unix_millis", "seed", "base_port"])]
    pub hosts: Vec<String>,
    /// This machine's index in --hosts
    #[arg(long, requires = "hosts")]
    pub host_index: Option<usize>,
    /// The start of the warm-up [default: once the nodes are provisioned]
    #[arg(long)]
    pub start_unix_millis: Option<u64>,
}

impl RunOptions {
    fn get_shard(&self) -> Shard {
        Shard { index: self.host_index.unwrap_or(0), count: self.hosts.len().max(1) }
    }

    fn get_host(&self, server: usize) -> &str {
        self.hosts.get(server % self.get_shard().count).map_or(LOOPBACK_HOST, String::as_str)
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
        let Shard { index, count } = self.get_shard();
        ensure!((0.1..=3600.0).contains(&round_seconds), "--round-seconds is {round_seconds}, expected 0.1 to 3600");
        ensure!((0.0..=30.0).contains(&prefill_days), "--prefill-days is {prefill_days}, expected 0 to 30");
        ensure!(max_drain_rounds <= 100_000, "--max-drain-rounds is {max_drain_rounds}, expected at most 100000");
        ensure!(index < count, "--host-index is {index}, but --hosts has {count} entries");
        Ok(())
    }

    /// Returns the port of server 0, such that the ports of this machine's servers are free.
    fn choose_base_port(&self, server_count: usize) -> Result<u16> {
        let Some(base_port) = self.base_port else { return Ok(qpost_admin::find_free_ports(server_count)?) };
        ensure!(
            base_port > 0 && usize::from(base_port) + server_count <= 1 << 16,
            "--base-port is {base_port}, but {server_count} servers need ports from 1 to 65535"
        );
        for server in self.get_shard().iter_nodes(server_count) {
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
    let mut fleet = ProcessFleet::start_nodes(executable, workload, options)?;
    let shard = options.get_shard();
    let driver_options = DriverOptions {
        genesis_timeline: fleet.genesis_timeline,
        shard,
        warmup_rounds: options.warmup_rounds.or((shard != Shard::WHOLE).then_some(SHARED_WARMUP_ROUNDS)),
        min_drain_rounds: 0,
        max_drain_rounds: options.max_drain_rounds,
        show_progress: |line| eprintln!("{line}"),
    };
    replay_workload(&mut fleet, workload, &driver_options)
}
