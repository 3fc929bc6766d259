//! The hidden subcommands: a server process, and a process that runs many clients.
//!
//! A child reads JSON commands from standard input, writes JSON observations to standard output,
//! and logs to standard error.

use std::collections::BTreeMap;
use std::io::{self, BufRead};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::signal::{Signal, raise};
use nix::sys::time::TimeValLike;
use parking_lot::Mutex;
use qpost_admin::NetworkLayout;
use qpost_runtime::{Clock, Environment};
use qpost_server::{ServerOptions, run_server};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tracing::Instrument;
use tracing_subscriber::EnvFilter;

use super::provision::Manifest;
use crate::json_lines::write_line;
use crate::node::Sink;
use crate::node::client::{ClientCommand, ClientNode};
use crate::node::server::{FaultPlan, LabObserver};
use crate::record::Observation;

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
        text_seed: u64,
    },
}

/// Runs the child that `config` describes, until it fails or the parent process ends.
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

    let mut builder = tokio::runtime::Builder::new_current_thread();
    match serde_json::from_str(config).context("the child configuration is invalid")? {
        ChildConfig::Server { root, server, is_on_loopback, admitted_count } => {
            let environment = Environment::from_directory(&NetworkLayout::new(&root).get_server_directory(server))?;
            let manifest = Manifest::read_manifest(&root)?;
            let (genesis_timeline, bootstrap) = (manifest.genesis_timeline, manifest.list_bootstrap(admitted_count));
            let listen_address = is_on_loopback.then(|| manifest.endpoints[server].address.clone());
            let plan = Arc::new(Mutex::new(FaultPlan::default()));
            let observer =
                Arc::new(LabObserver::new(server, genesis_timeline, Clock::from_system(), create_sink(), plan.clone()));
            spawn_command_reader(move |new_plan| *plan.lock() = new_plan);
            let options = ServerOptions { listen_address, bootstrap, observer };
            let runtime = builder.enable_all().build()?;
            let result = runtime.block_on(run_server(environment, options, std::future::pending()));
            runtime.shutdown_background();
            result?;
            bail!("the server returned without a shutdown request")
        }
        ChildConfig::Clients { root, clients, text_seed } => {
            let runtime = builder.enable_all().max_blocking_threads(CLIENT_BLOCKING_THREADS).build()?;
            let (sink, mut nodes) = (create_sink(), BTreeMap::new());
            for client in clients {
                let environment = Environment::from_directory(&NetworkLayout::new(&root).get_client_directory(client))?;
                let node = ClientNode::new(client, text_seed, sink.clone());
                runtime.spawn(node.clone().run_client(environment).instrument(tracing::info_span!("client", client)));
                nodes.insert(client, node);
            }
            spawn_command_reader(move |(client, command): (usize, ClientCommand)| {
                nodes[&client].apply_command(command)
            });
            runtime.block_on(std::future::pending())
        }
    }
}

/// Passes each line of standard input to `handle`, and exits the process at its end.
fn spawn_command_reader<T: DeserializeOwned>(handle: impl Fn(T) + Send + 'static) {
    std::thread::spawn(move || {
        let lines = io::stdin().lock().lines().map_while(Result::ok);
        lines.map_while(|line| serde_json::from_str(&line).ok()).for_each(handle);
        std::process::exit(1)
    });
}

/// The write is synchronous, so an observation survives a SIGKILL. A thread of the parent drains the pipe.
fn create_sink() -> Sink {
    let clock = Clock::from_system();
    Arc::new(move |mut observation| {
        if let Observation::Usage(usage) = &mut observation
            && let Ok(resources) = getrusage(UsageWho::RUSAGE_SELF)
        {
            usage.cpu_seconds = (resources.user_time() + resources.system_time()).num_microseconds() as f64 / 1e6;
            usage.peak_rss_bytes = read_peak_rss_bytes().unwrap_or(resources.max_rss() as u64);
        }
        let is_written = write_line(&mut io::stdout().lock(), &(clock.get_unix_millis(), &observation)).is_ok();
        if !is_written || matches!(observation, Observation::KilledAtPhase { .. }) {
            _ = raise(Signal::SIGKILL);
        }
    })
}

/// Reads the peak of this program alone. On Linux, `getrusage` includes the parent's size at the fork.
fn read_peak_rss_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"))?;
    Some(kibibytes.trim().parse::<u64>().ok()? * 1024)
}
