//! Replays workloads on virtual time, under seeded random faults.

mod cluster;
mod faults;
mod links;
mod logging;
mod resize;
mod trace;

use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;
use std::thread::{Scope, ScopedJoinHandle};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::cluster::SimulatedCluster;
pub(crate) use self::cluster::{SERVER_PORT, add_server_host};
pub use self::faults::Fault;
pub use self::links::LinkOptions;
pub use self::logging::init_logging;
pub(crate) use self::logging::{create_server_log_dispatch, set_log_time};
pub use self::trace::{ReadTrace, TracedCell, TracedFetch, simulate_traced_workload};
use crate::driver::{DriverOptions, replay_workload};
use crate::node::instrumentation::Instrumentation;
use crate::record::{Record, Shard};
use crate::workload::{GeneratorOptions, Load, Scenario, Workload, generate_scenario, generate_workload};

/// The rounds that run even if all mail is read, so that a late duplicate is observed.
const MIN_DRAIN_ROUNDS: u64 = 2;
const SATURATED_LOAD_PROBABILITY: f64 = 0.5;
const THREAD_STACK_BYTES: usize = 16 << 20;

/// The settings of a simulation.
#[derive(Clone, Debug, PartialEq, clap::Args)]
pub struct SimulationOptions {
    /// The number of servers of a generated workload
    #[arg(long, default_value_t = Self::default().servers)]
    pub servers: usize,
    /// The number of clients of a generated workload
    #[arg(long, default_value_t = Self::default().clients)]
    pub clients: usize,
    /// The number of rounds of a generated workload
    #[arg(long, default_value_t = Self::default().rounds)]
    pub rounds: u64,
    /// The virtual length of a round
    #[arg(long, default_value_t = Self::default().round_seconds)]
    pub round_seconds: u64,
    /// Generate each seed's workload with this fault schedule, which also sets the number of rounds
    #[arg(long, value_enum, conflicts_with_all = ["workload", "rounds"])]
    pub scenario: Option<Scenario>,
    /// The kinds of random faults; none if the list is empty [default: all, or none with --workload or --scenario]
    #[arg(long, value_enum, value_delimiter = ',', num_args = 0..)]
    pub faults: Option<Vec<Fault>>,
    /// The most rounds after the workload's last
    #[arg(long, default_value_t = Self::default().max_drain_rounds)]
    pub max_drain_rounds: u64,
    /// The latency and bandwidth of the network
    #[command(flatten)]
    pub links: LinkOptions,
    /// The seeds that run concurrently [default: the number of cores]
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
}

impl Default for SimulationOptions {
    fn default() -> Self {
        Self {
            servers: 10,
            clients: 12,
            rounds: 12,
            round_seconds: 20,
            scenario: None,
            faults: None,
            max_drain_rounds: 40,
            links: LinkOptions::default(),
            threads: None,
        }
    }
}

impl SimulationOptions {
    /// Returns the number of seeds that run concurrently.
    pub fn get_thread_count(&self) -> usize {
        self.threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, usize::from)
    }

    fn get_faults(&self, base: Option<&Workload>) -> &[Fault] {
        self.faults.as_deref().unwrap_or(if base.is_some() || self.scenario.is_some() {
            &[]
        } else {
            Fault::value_variants()
        })
    }
}

/// Returns the workload of `seed`: `base`, or else generated traffic, with random faults added.
pub fn build_workload(base: Option<&Workload>, options: &SimulationOptions, seed: u64) -> Result<Workload> {
    let SimulationOptions { servers, clients, rounds, round_seconds, .. } = *options;
    ensure!((1..=3600).contains(&round_seconds), "--round-seconds is {round_seconds}, expected 1 to 3600");
    options.links.validate_rates()?;
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut workload = match (base, options.scenario) {
        (Some(workload), _) => workload.clone(),
        (None, Some(scenario)) => {
            generate_scenario(scenario, &GeneratorOptions::from_sizes(servers, clients, 0, seed))?
        }
        (None, None) => generate_workload(&GeneratorOptions {
            load: if rng.random_bool(SATURATED_LOAD_PROBABILITY) { Load::Saturated } else { Load::Typical },
            burst_probability: 0.3,
            absent_fraction: 0.3,
            ..GeneratorOptions::from_sizes(servers, clients, rounds, seed)
        })?,
    };
    faults::add_faults(&mut workload, options.get_faults(base), round_seconds * 1000, &mut rng);
    Ok(workload)
}

fn simulate_workload(
    workload: &Workload,
    options: &SimulationOptions,
    has_clock_skew: bool,
    seed: u64,
    instrumentation: Arc<Instrumentation>,
) -> Result<Record> {
    let mut cluster = SimulatedCluster::start_nodes(&workload.header, options, has_clock_skew, seed, instrumentation)?;
    let driver_options = DriverOptions {
        cold_clients: Default::default(),
        genesis_timeline: cluster.genesis_timeline,
        shard: Shard::WHOLE,
        warmup_rounds: None,
        storage: None,
        min_drain_rounds: MIN_DRAIN_ROUNDS,
        max_drain_rounds: options.max_drain_rounds,
        show_progress: |line| tracing::info!("{line}"),
    };
    replay_workload(&mut cluster, workload, &driver_options)
}

/// Simulates `workload` on this thread, for a time that does not depend on its mail.
pub(crate) fn simulate_instrumented_workload(
    workload: &Workload,
    options: &SimulationOptions,
    seed: u64,
    instrumentation: Arc<Instrumentation>,
) -> Result<Record> {
    simulate_workload(
        workload,
        &SimulationOptions { max_drain_rounds: MIN_DRAIN_ROUNDS, ..options.clone() },
        true,
        seed,
        instrumentation,
    )
}

/// Starts a thread whose stack suffices for a simulation.
pub(crate) fn spawn_simulation_thread<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    run: impl FnOnce() -> T + Send + 'scope,
) -> ScopedJoinHandle<'scope, T> {
    let builder = std::thread::Builder::new().stack_size(THREAD_STACK_BYTES);
    builder.spawn_scoped(scope, run).expect("the system starts a simulation thread")
}

/// Simulates each seed on a pool of threads, and passes its workload and record to `evaluate`. A
/// record is an error if a server failed or the warm-up did. Returns the results in seed order.
pub fn simulate_seeds<T: Send>(
    seeds: Range<u64>,
    base: Option<&Workload>,
    options: &SimulationOptions,
    evaluate: impl Fn(u64, &Workload, Result<Record>) -> Result<T> + Sync,
) -> Vec<(u64, Result<T>)> {
    let has_clock_skew = options.get_faults(base).contains(&Fault::ClockSkew);
    map_on_threads(seeds, options.get_thread_count(), |seed| {
        let workload = build_workload(base, options, seed)?;
        evaluate(seed, &workload, simulate_workload(&workload, options, has_clock_skew, seed, Arc::default()))
    })
}

/// Calls `simulate` for each of `indices` on `thread_count` simulation threads, and returns the results in index order.
pub fn map_on_threads<T: Send>(
    indices: Range<u64>,
    thread_count: usize,
    simulate: impl Fn(u64) -> T + Sync,
) -> Vec<(u64, T)> {
    let (indices, results) = (Mutex::new(indices), Mutex::new(Vec::new()));
    let simulate_remaining_indices = || {
        for index in std::iter::from_fn(|| indices.lock().next()) {
            let result = simulate(index);
            results.lock().push((index, result));
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..thread_count {
            spawn_simulation_thread(scope, simulate_remaining_indices);
        }
    });
    let mut results = results.into_inner();
    results.sort_by_key(|(index, _)| *index);
    results
}
