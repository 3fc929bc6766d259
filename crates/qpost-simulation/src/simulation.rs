//! The scheduler and the faults.
//!
//! Hosts run one after another through a step no longer than the minimum latency. No packet sent in a step arrives in
//! it, so the order of the hosts does not affect arrival times.

use std::fmt::Display;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use qpost_runtime::{Environment, MemoryDisk, Rng};
use rand::SeedableRng;

use crate::host::{ClockError, Process};
use crate::link::{HostLoad, ProcessingTime};
use crate::network::Network;
use crate::panics::detect_panic;
use crate::parallel::run_parallel_step;

/// The index of a host, in the order of [`Simulation::add_host`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HostId(pub usize);

/// The settings of a [`Simulation`].
#[derive(Clone, Debug)]
pub struct Options {
    /// The least one-way latency, and the length of a step. At least 1 ms; 10 ms by default.
    pub min_latency: Duration,
    /// The greatest one-way latency; 30 ms by default. Each packet draws its own.
    pub max_latency: Duration,
    /// The wall clock at the start.
    pub start_unix_millis: u64,
    /// Whether a crash keeps a random subset of the unsynced writes (the default) instead of none.
    pub tears_unsynced_writes: bool,
    /// Whether the hosts of a step run on the current `rayon` pool. It lets a large network use many
    /// cores, and is off by default because a seed then no longer repeats a run (`journal/simulation.md`).
    pub is_parallel: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            min_latency: Duration::from_millis(10),
            max_latency: Duration::from_millis(30),
            start_unix_millis: 1_800_000_000_000,
            tears_unsynced_writes: true,
            is_parallel: false,
        }
    }
}

/// The reason that a simulation stopped early.
#[derive(Debug, thiserror::Error)]
pub enum SimulationError {
    /// A program returned an error, or a task panicked.
    #[error("seed {seed}: host {host} failed after {elapsed:?}: {message}")]
    HostFailed {
        /// The simulation's seed.
        seed: u64,
        /// The host's name.
        host: String,
        /// The virtual time since the start.
        elapsed: Duration,
        /// The error or the panic.
        message: String,
    },
    /// A condition did not hold in time.
    #[error("seed {seed}: timed out after {timeout:?} of virtual time")]
    Timeout {
        /// The simulation's seed.
        seed: u64,
        /// The limit.
        timeout: Duration,
    },
}

type Program = Box<dyn FnMut(Environment) -> BoxFuture<'static, ()>>;

struct Host {
    /// `None` after a crash.
    process: Option<Process>,
    programs: Vec<Program>,
    disk: MemoryDisk,
    clock_error: ClockError,
    program_error: Arc<Mutex<Option<String>>>,
    span: tracing::Span,
}

/// Simulated hosts and the network between them. Methods panic if a [`HostId`] does not belong to this simulation.
pub struct Simulation {
    seed: u64,
    options: Options,
    rng: Rng,
    hosts: Vec<Host>,
    network: Arc<Network>,
}

fn to_millis(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

impl Simulation {
    /// Returns a simulation with default options and no hosts.
    pub fn new(seed: u64) -> Self {
        Self::with_options(seed, Options::default())
    }

    /// Returns a simulation with no hosts. Panics unless 1 ms <= `min_latency` <= `max_latency`.
    pub fn with_options(seed: u64, options: Options) -> Self {
        let latency = to_millis(options.min_latency)..=to_millis(options.max_latency);
        assert!(*latency.start() >= 1 && !latency.is_empty(), "expected 1 ms <= min_latency <= max_latency");
        let mut rng = Rng::seed_from_u64(seed);
        let network = Network::new(options.start_unix_millis, latency, Rng::from_rng(&mut rng), options.is_parallel);
        Self { seed, options, rng, hosts: Vec::new(), network: Arc::new(network) }
    }

    /// Adds a running host with an empty disk and no programs. Panics if `name` is in use, or at 65,536 hosts.
    pub fn add_host(&mut self, name: &str) -> HostId {
        let host = self.network.add_host(name);
        self.hosts.push(Host {
            process: Some(Process::new(&self.network, host, &mut self.rng)),
            programs: Vec::new(),
            disk: MemoryDisk::new(),
            clock_error: ClockError::default(),
            program_error: Arc::default(),
            span: tracing::error_span!("host", name),
        });
        host
    }

    /// Makes [`Sockets::resolve_address`](qpost_runtime::Sockets::resolve_address) return `hosts` for the host name `alias`.
    pub fn set_host_alias(&mut self, alias: &str, hosts: &[HostId]) {
        self.network.hosts_by_alias.write().insert(alias.to_owned(), hosts.to_vec());
    }

    /// Returns the host's environment until its next crash. Disk, clock and entropy also work outside the host's tasks.
    /// Panics if the host is down.
    pub fn get_environment(&self, host: HostId) -> Environment {
        let Host { disk, clock_error, .. } = &self.hosts[host.0];
        self.get_process(host).create_environment(disk, clock_error)
    }

    fn get_process(&self, host: HostId) -> &Process {
        self.hosts[host.0].process.as_ref().unwrap_or_else(|| panic!("host {} is down", host.0))
    }

    /// Returns the host's current disk.
    pub fn get_disk(&self, host: HostId) -> MemoryDisk {
        self.hosts[host.0].disk.clone()
    }

    /// Returns the wall clock without skew.
    pub fn get_unix_millis(&self) -> u64 {
        self.network.now.load(Relaxed)
    }

    /// Returns the virtual time since the start.
    pub fn get_elapsed(&self) -> Duration {
        Duration::from_millis(self.get_unix_millis() - self.options.start_unix_millis)
    }

    /// Returns a hash of the times, lengths and last bytes of all packets so far.
    pub fn get_trace_digest(&self) -> u64 {
        self.network.get_trace_digest()
    }

    /// Returns a generator derived from the seed, for drawing workloads and faults.
    pub fn create_rng(&mut self) -> Rng {
        Rng::from_rng(&mut self.rng)
    }

    /// Returns whether the host is neither down nor paused.
    pub fn is_running(&self, host: HostId) -> bool {
        self.hosts[host.0].process.as_ref().is_some_and(|process| !process.is_paused)
    }

    /// Starts `program` if the host is up, and again at each restart. Tasks that it spawns outlive it.
    pub fn start_program<F, T, E>(&mut self, host: HostId, mut program: impl FnMut(Environment) -> F + 'static)
    where
        F: Future<Output = Result<T, E>> + Send + 'static,
        E: Display,
    {
        let Host { programs, program_error, .. } = &mut self.hosts[host.0];
        let (first_index, program_error) = (programs.len(), program_error.clone());
        programs.push(Box::new(move |environment| {
            let program_error = program_error.clone();
            Box::pin(program(environment).map(move |result| {
                if let Err(error) = result {
                    program_error.lock().get_or_insert(format!("{error:#}"));
                }
            }))
        }));
        self.spawn_programs(host, first_index);
    }

    /// Restarts the host without any of its programs.
    pub fn remove_programs(&mut self, host: HostId) {
        self.hosts[host.0].programs.clear();
        self.restart_host(host);
    }

    fn spawn_programs(&mut self, host: HostId, first_index: usize) {
        let Host { process: Some(process), programs, disk, clock_error, .. } = &mut self.hosts[host.0] else {
            return;
        };
        let _guard = process.runtime.enter();
        for program in &mut programs[first_index..] {
            tokio::spawn(program(process.create_environment(disk, clock_error)));
        }
    }

    /// Runs `task` once on the host, and advances the simulation until it returns. Panics if the host is down.
    pub fn run_task<F>(
        &mut self,
        host: HostId,
        timeout: Duration,
        task: impl FnOnce(Environment) -> F,
    ) -> Result<F::Output, SimulationError>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let handle = {
            let _guard = self.get_process(host).runtime.enter();
            tokio::spawn(task(self.get_environment(host)))
        };
        self.run_until(timeout, || handle.is_finished())?;
        Ok(handle.now_or_never().and_then(Result::ok).expect("the task has finished without a panic"))
    }

    /// Advances the simulation by `duration`.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), SimulationError> {
        self.run_steps(duration, || false).map(drop)
    }

    /// Advances the simulation until `condition` holds between two steps.
    pub fn run_until(&mut self, timeout: Duration, condition: impl FnMut() -> bool) -> Result<(), SimulationError> {
        self.run_steps(timeout, condition)?.then_some(()).ok_or(SimulationError::Timeout { seed: self.seed, timeout })
    }

    /// Returns whether `condition` held within `duration`.
    fn run_steps(&mut self, duration: Duration, mut condition: impl FnMut() -> bool) -> Result<bool, SimulationError> {
        let deadline = self.get_unix_millis().saturating_add(to_millis(duration));
        while !condition() {
            let start = self.get_unix_millis();
            if start == deadline {
                return Ok(false);
            }
            self.run_step(start, deadline.min(start + to_millis(self.options.min_latency)))?;
        }
        Ok(true)
    }

    /// Completes the step on every host even if one fails, so that the caller can continue after the error.
    fn run_step(&mut self, start: u64, end: u64) -> Result<(), SimulationError> {
        let mut failure = None;
        let processes = self.hosts.iter().map(|host| (host.process.as_ref(), &host.span));
        let mut panics = self.options.is_parallel.then(|| run_parallel_step(processes.collect(), start, end));
        for (index, host) in self.hosts.iter().enumerate() {
            let Some(process) = host.process.as_ref().filter(|process| !process.is_paused) else {
                self.network.deliver_packets(HostId(index), end);
                continue;
            };
            let panic = match &mut panics {
                Some(panics) => panics[index].take(),
                None => host.span.in_scope(|| detect_panic(|| process.run_step(start, end))),
            };
            if failure.is_none() {
                failure = panic.or_else(|| host.program_error.lock().take()).map(|message| (index, message));
            } else if panic.is_some() {
                *host.program_error.lock() = panic;
            }
        }
        self.network.now.store(end, Relaxed);
        let Some((index, message)) = failure else { return Ok(()) };
        let host = self.network.get_interface(HostId(index)).name.clone();
        Err(SimulationError::HostFailed { seed: self.seed, host, elapsed: self.get_elapsed(), message })
    }

    /// Ends the host's tasks, closes its connections and loses its unsynced writes. Does nothing if it is down.
    pub fn crash_host(&mut self, host: HostId) {
        let Some(process) = self.hosts[host.0].process.take() else { return };
        // Sockets and open files become invalid first, so that destructors cannot shut down cleanly.
        self.network.crash_host(host);
        if self.options.tears_unsynced_writes {
            self.hosts[host.0].disk.lose_random_unsynced_writes(&mut Rng::from_rng(&mut self.rng));
        } else {
            self.hosts[host.0].disk.lose_unsynced_writes();
        }
        drop(process);
    }

    /// Like [`Self::crash_host`], but the host sends nothing, not even a reset, until it restarts.
    pub fn power_off_host(&mut self, host: HostId) {
        self.network.get_interface(host).is_powered_off.store(true, Relaxed);
        self.crash_host(host);
    }

    /// Crashes the host if it is up, and starts its programs again on the same disk.
    pub fn restart_host(&mut self, host: HostId) {
        self.restart_host_with_disk(host, self.get_disk(host));
    }

    /// Like [`Self::restart_host`], with `disk` instead of the host's disk.
    pub fn restart_host_with_disk(&mut self, host: HostId, disk: MemoryDisk) {
        self.crash_host(host);
        self.network.get_interface(host).is_powered_off.store(false, Relaxed);
        self.network.release_packets();
        self.hosts[host.0].disk = disk;
        self.hosts[host.0].process = Some(Process::new(&self.network, host, &mut self.rng));
        self.spawn_programs(host, 0);
    }

    /// Stops the host's tasks, like `SIGSTOP`. Does nothing if it is down.
    pub fn pause_host(&mut self, host: HostId) {
        self.hosts[host.0].process.iter_mut().for_each(|process| process.is_paused = true);
    }

    /// Undoes [`Self::pause_host`].
    pub fn resume_host(&mut self, host: HostId) {
        self.hosts[host.0].process.iter_mut().for_each(|process| process.is_paused = false);
    }

    /// Holds all packets from `sources` to `destinations`, in addition to earlier partitions.
    pub fn block_traffic(&mut self, sources: &[HostId], destinations: &[HostId]) {
        for &destination in destinations {
            let mut ingress = self.network.get_interface(destination).ingress.lock();
            ingress.blocked_sources.extend(sources.iter().filter(|&&source| source != destination));
        }
    }

    /// Holds all packets between `left` and `right`, in addition to earlier partitions.
    pub fn partition_hosts(&mut self, left: &[HostId], right: &[HostId]) {
        self.block_traffic(left, right);
        self.block_traffic(right, left);
    }

    /// Ends all partitions, and delivers the held packets.
    pub fn heal_partitions(&mut self) {
        self.network.list_interfaces().for_each(|interface| interface.ingress.lock().blocked_sources.clear());
        self.network.release_packets();
    }

    /// Limits the host's link to `bits_per_second` in each direction, TCP and IP headers included. Excess packets
    /// queue, and are never dropped. `None`, the default, is unlimited.
    pub fn set_host_bandwidth(&mut self, host: HostId, bits_per_second: Option<NonZeroU64>) {
        self.set_host_link_rates(host, bits_per_second, bits_per_second);
    }

    /// Like [`Self::set_host_bandwidth`], with separate bits per second for each direction.
    pub fn set_host_link_rates(&mut self, host: HostId, uplink: Option<NonZeroU64>, downlink: Option<NonZeroU64>) {
        let interface = self.network.get_interface(host);
        interface.egress.lock().uplink.bits_per_second = uplink;
        interface.ingress.lock().downlink.bits_per_second = downlink;
    }

    /// Returns the use of the host's link and processor so far.
    pub fn get_host_load(&self, host: HostId) -> HostLoad {
        let interface = self.network.get_interface(host);
        let (sent_bytes, ingress) = (interface.egress.lock().uplink.total_bytes, interface.ingress.lock());
        HostLoad {
            sent_bytes,
            received_bytes: ingress.downlink.total_bytes,
            processing_time: ingress.processor.total_time,
        }
    }

    /// Loses each TCP segment that the host sends from now on with `probability`. Panics unless that is in 0..1.
    pub fn set_host_loss(&mut self, host: HostId, probability: f64) {
        assert!((0.0..1.0).contains(&probability), "probability is {probability}, expected 0..1");
        self.network.get_interface(host).egress.lock().loss_probability = probability;
    }

    /// Makes the data that the host receives queue for one processor. By default it takes no time.
    pub fn set_host_processing_time(&mut self, host: HostId, time: ProcessingTime) {
        self.network.get_interface(host).ingress.lock().processor.time = time;
    }

    /// Adds `delay` to the latency of each packet that the host sends from now on.
    pub fn set_host_delay(&mut self, host: HostId, delay: Duration) {
        self.network.get_interface(host).egress.lock().extra_delay = to_millis(delay);
    }

    /// Sets the clock skew of the environments that the host's programs and tasks receive from now on.
    pub fn set_clock_offset(&mut self, host: HostId, offset_millis: i64) {
        self.hosts[host.0].clock_error.offset_millis = offset_millis;
    }

    /// Moves the host's wall clock forward by `step_millis`, also for its running programs. Monotonic time is unchanged.
    pub fn step_clock(&mut self, host: HostId, step_millis: i64) {
        self.hosts[host.0].clock_error.step_millis.fetch_add(step_millis, Ordering::Relaxed);
    }
}
