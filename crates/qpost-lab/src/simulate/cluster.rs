//! The servers and clients of one simulation.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use qpost_admin::restart::{RestartOptions, Survey, survey_network};
use qpost_admin::{Network, OrderFile, ProvisionOptions, ServerHost, StartTime, format_client_name, provision_network};
use qpost_protocol::admission::Endpoint;
use qpost_runtime::{Environment, MemoryDisk, Rng};
use qpost_server::{ServerOptions, run_server};
use qpost_simulation::{HostId, Simulation};
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::sync::Notify;

use super::logging::set_log_time;
use super::{LinkOptions, SimulationOptions};
use crate::disk;
use crate::driver::{BOOTSTRAP_SERVER_COUNT, Cluster, OrderSigner};
use crate::fleet::{Fleet, FleetMember};
use crate::node::Sink;
use crate::node::client::{ClientCommand, ClientNode};
use crate::node::instrumentation::Instrumentation;
use crate::node::organizer::submit_with_retries;
use crate::node::server::{FaultPlan, LabObserver};
use crate::record::{LoadCounters, LoadRecorder, Observation, TimedObservation, Timeline, get_sample_millis};
use crate::workload::{Action, Header, Partition, Stall};

pub(crate) const SERVER_PORT: u16 = 7400;
const MAX_SERVER_SKEW_ROUNDS: f64 = 0.02;
const MAX_CLIENT_SKEW_MILLIS: i64 = 180_000;
const SKEWED_CLIENT_PROBABILITY: f64 = 0.25;
/// The probability that a killed server's peers see silence instead of closed connections.
const POWER_LOSS_PROBABILITY: f64 = 0.3;

struct Server {
    host: HostId,
    is_paused: bool,
    plan: Arc<Mutex<FaultPlan>>,
    shutdown: Arc<Notify>,
    /// The disk of the next start, if it is not the host's current one.
    next_disk: Option<MemoryDisk>,
    load_recorder: LoadRecorder,
}

pub(super) struct SimulatedCluster {
    pub genesis_timeline: Timeline,
    simulation: Simulation,
    rng: Rng,
    has_clock_skew: bool,
    links: LinkOptions,
    fleet: Fleet,
    instrumentation: Arc<Instrumentation>,
    network: Network,
    /// All admitted servers, newest first.
    endpoints: Arc<Mutex<Vec<Endpoint>>>,
    servers: Vec<Server>,
    clients: Vec<(HostId, Arc<ClientNode>)>,
    disk_copies: BTreeMap<usize, MemoryDisk>,
    client_backups: BTreeMap<usize, MemoryDisk>,
    /// The partitions in force, which also apply to a joining server.
    partitions: Vec<Partition>,
    /// The pairs of servers that never connect, and those that the workload has disconnected.
    unconnected_pairs: Vec<[usize; 2]>,
    disconnected_pairs: Vec<[usize; 2]>,
    loss_per_mille: u32,
    stall: Stall,
    /// A finished survey, with the threshold of the restart that it is for.
    survey: Arc<Mutex<Option<(Survey, usize)>>>,
    next_sample_unix_millis: u64,
    /// The start of the current step.
    unix_millis: Arc<Mutex<u64>>,
    observations: Arc<Mutex<Vec<TimedObservation>>>,
}

pub(crate) fn add_server_host(simulation: &mut Simulation, server: usize) -> (HostId, ServerHost) {
    let name = format!("server{server}");
    let host = simulation.add_host(&name);
    (host, ServerHost { environment: simulation.get_environment(host), address: format!("{name}:{SERVER_PORT}") })
}

impl SimulatedCluster {
    /// Provisions the network, and starts the founding servers and the clients.
    pub fn start_nodes(
        header: &Header,
        options: &SimulationOptions,
        has_clock_skew: bool,
        seed: u64,
        instrumentation: Arc<Instrumentation>,
    ) -> Result<Self> {
        let (round_millis, links) = (options.round_seconds * 1000, options.links);
        let mut simulation = Simulation::with_options(seed, links.build_simulation_options());
        let organizer = simulation.add_host("organizer");
        let (server_hosts, servers): (Vec<_>, Vec<_>) =
            (0..header.servers).map(|server| add_server_host(&mut simulation, server)).unzip();
        let client_hosts =
            Vec::from_iter((0..header.clients).map(|client| simulation.add_host(&format_client_name(client))));
        let clients: Vec<Environment> = client_hosts.iter().map(|&host| simulation.get_environment(host)).collect();
        let genesis_unix_millis = simulation.get_unix_millis();
        let options = ProvisionOptions {
            start: StartTime::At(genesis_unix_millis),
            client_capacity: Some(header.count_mailboxes()),
            mailbox_counts: header.mailbox_counts.clone(),
            seed: Some(seed),
            thread_count: 1,
            changes: header.get_parameter_changes(),
            ..ProvisionOptions::new(Duration::from_millis(round_millis))
        };
        let network = provision_network(&simulation.get_environment(organizer), &servers, &clients, &options)?;
        simulation.crash_host(organizer);

        let endpoints = network.genesis.value.servers.iter().map(|server| server.keys.value.endpoint.clone());
        let mut cluster = Self {
            genesis_timeline: Timeline { genesis_unix_millis, round_millis, first_round: 0 },
            rng: simulation.create_rng(),
            simulation,
            has_clock_skew,
            links,
            fleet: Fleet::new(links.fleet, header.servers, seed),
            instrumentation,
            endpoints: Arc::new(Mutex::new(endpoints.collect())),
            network,
            servers: Vec::new(),
            clients: Vec::new(),
            disk_copies: BTreeMap::new(),
            client_backups: BTreeMap::new(),
            partitions: Vec::new(),
            unconnected_pairs: Vec::new(),
            disconnected_pairs: Vec::new(),
            loss_per_mille: 0,
            stall: Stall::default(),
            survey: Arc::default(),
            next_sample_unix_millis: 0,
            unix_millis: Arc::new(Mutex::new(genesis_unix_millis)),
            observations: Arc::default(),
        };
        server_hosts.into_iter().for_each(|host| cluster.install_server(host));
        client_hosts.into_iter().for_each(|host| cluster.install_client(host, seed));
        let pairs = Vec::from_iter((0..header.servers).flat_map(|high| (0..high).map(move |low| [low, high])));
        let unconnected_count = (pairs.len() as f64 * links.unconnected_percent / 100.0).ceil() as usize;
        cluster.unconnected_pairs = pairs.sample(&mut cluster.rng, unconnected_count).copied().collect();
        cluster.block_partitioned_paths();
        Ok(cluster)
    }

    fn create_sink(&self) -> Sink {
        let (unix_millis, observations) = (self.unix_millis.clone(), self.observations.clone());
        Arc::new(move |observation| {
            tracing::trace!(?observation);
            observations.lock().push((*unix_millis.lock(), observation));
        })
    }

    /// Draws the host's clock skew, and returns it.
    fn skew_clock(&mut self, host: HostId, limit_millis: i64) -> i64 {
        let offset_millis = if self.has_clock_skew { self.rng.random_range(-limit_millis..=limit_millis) } else { 0 };
        self.simulation.set_clock_offset(host, offset_millis);
        offset_millis
    }

    fn install_server(&mut self, host: HostId) {
        let (server, genesis_timeline) = (self.servers.len(), self.genesis_timeline);
        let offset_millis =
            self.skew_clock(host, (genesis_timeline.round_millis as f64 * MAX_SERVER_SKEW_ROUNDS) as i64);
        let (sink, endpoints, plan) = (self.create_sink(), self.endpoints.clone(), Arc::<Mutex<FaultPlan>>::default());
        let shutdown = Arc::new(Notify::new());
        let FleetMember { actual, announced } = self.fleet.draw_member(self.links.get_mbit_per_second(server));
        let [uplink, downlink] =
            [actual.uplink, actual.downlink].map(|rate| NonZeroU64::new(1_000_000 * u64::from(rate?.get())));
        self.simulation.set_host_link_rates(host, uplink, downlink);
        self.simulation.set_host_loss(host, self.links.get_loss_probability(self.loss_per_mille));
        self.simulation.set_host_processing_time(host, self.links.get_processing_time());
        self.servers.push(Server {
            host,
            is_paused: false,
            plan: plan.clone(),
            shutdown: shutdown.clone(),
            next_disk: None,
            load_recorder: LoadRecorder::new(server, actual),
        });
        let instrumentation = self.instrumentation.clone();
        self.simulation.start_program(host, move |environment| {
            let clock = environment.clock.with_offset(-offset_millis);
            let observer = LabObserver::new(server, genesis_timeline, clock, sink.clone(), plan.clone());
            let observer = Arc::new(observer.with_instrumentation(&instrumentation, &environment));
            let options = ServerOptions {
                upload_mbit_per_second: announced.uplink,
                download_mbit_per_second: announced.downlink,
                bootstrap: endpoints.lock().clone(),
                observer,
                ..Default::default()
            };
            run_server(environment, options, shutdown.clone().notified_owned())
        });
    }

    fn install_client(&mut self, host: HostId, text_seed: u64) {
        if self.rng.random_bool(SKEWED_CLIENT_PROBABILITY) {
            self.skew_clock(host, MAX_CLIENT_SKEW_MILLIS);
        }
        let node = ClientNode::new(self.clients.len(), text_seed, self.create_sink(), self.instrumentation.clone());
        self.clients.push((host, node.clone()));
        self.simulation.start_program(host, move |environment| {
            let run = node.clone().run_client(environment);
            async move {
                run.await;
                Ok::<_, Infallible>(())
            }
        });
    }

    /// Stops the servers that are paused or stalled, and resumes the others.
    fn update_stopped_servers(&mut self) {
        for (index, server) in self.servers.iter().enumerate() {
            if server.is_paused || self.stall.is_stopped(index, self.simulation.get_unix_millis()) {
                self.simulation.pause_host(server.host);
            } else {
                self.simulation.resume_host(server.host);
            }
        }
    }

    /// Reads the servers' counters if a sample is due.
    fn sample_loads(&mut self, observations: &mut Vec<TimedObservation>) {
        let unix_millis = self.simulation.get_unix_millis();
        if unix_millis < self.next_sample_unix_millis {
            return;
        }
        self.next_sample_unix_millis = unix_millis + get_sample_millis(self.genesis_timeline.round_millis);
        let options = self.links.build_simulation_options();
        let round_trip_micros = Some((options.min_latency + options.max_latency).as_micros() as u64);
        for Server { host, load_recorder, .. } in &mut self.servers {
            let load = self.simulation.get_host_load(*host);
            let counters = LoadCounters {
                cpu_millis: self.links.processing_time.then_some(load.processing_time.as_millis() as u64),
                sent_kilobytes: Some(load.sent_bytes / 1000),
                received_kilobytes: Some(load.received_bytes / 1000),
                ..LoadCounters::default()
            };
            let series = match self.simulation.is_running(*host) {
                true => load_recorder.add_reading(unix_millis, counters),
                false => load_recorder.interrupt_series(),
            };
            let series = series.map(|series| Box::new(series.with_round_trip(round_trip_micros)));
            observations.extend(series.map(|series| (unix_millis, Observation::Load(series))));
        }
    }

    fn block_partitioned_paths(&mut self) {
        for &[left, right] in self.unconnected_pairs.iter().chain(&self.disconnected_pairs) {
            self.simulation.partition_hosts(&[self.servers[left].host], &[self.servers[right].host]);
        }
        for Partition { servers, clients, one_way } in &self.partitions {
            let mut inside = self.list_hosts(|server| servers.contains(&server));
            inside.extend(clients.iter().map(|&client| self.clients[client].0));
            let outside = self.list_hosts(|server| !servers.contains(&server));
            self.simulation.block_traffic(&inside, &outside);
            if !one_way {
                self.simulation.block_traffic(&outside, &inside);
            }
        }
    }

    fn start_submission(&mut self, order: OrderFile) {
        let serial =
            self.network.organizer.get_registry().parameters.as_ref().map_or(0, |parameters| parameters.serial);
        let host = self.simulation.add_host(&format!("order{serial}"));
        self.simulation.start_program(host, move |environment| submit_with_retries(environment, order.clone()));
    }

    fn start_survey(&mut self, min_threshold: usize) -> Result<()> {
        let (request, survey) = (Arc::new(self.network.organizer.request_survey()?), self.survey.clone());
        let host = self.simulation.add_host(&format!("survey{}", self.simulation.get_unix_millis()));
        self.simulation.start_program(host, move |environment| {
            let (request, survey) = (request.clone(), survey.clone());
            async move {
                survey_network(&environment, &request)
                    .await
                    .map(|result| *survey.lock() = Some((result, min_threshold)))
            }
        });
        Ok(())
    }

    fn sign_surveyed_restart(&mut self) -> Result<()> {
        let Some((survey, min_threshold)) = self.survey.lock().take() else { return Ok(()) };
        let options = RestartOptions { min_threshold: Some(min_threshold), ..RestartOptions::default() };
        let (order, plan) = self.network.organizer.restart_network(&survey, &options)?;
        tracing::info!(?plan, "signed a restart");
        self.start_submission(order);
        Ok(())
    }

    fn list_hosts(&self, select: impl Fn(usize) -> bool) -> Vec<HostId> {
        (0..self.servers.len()).filter(|&server| select(server)).map(|server| self.servers[server].host).collect()
    }
}

impl Cluster for SimulatedCluster {
    fn get_unix_millis(&self) -> u64 {
        self.simulation.get_unix_millis()
    }

    fn run_until(&mut self, unix_millis: u64) -> Result<Vec<TimedObservation>> {
        let (mut observations, step_duration) = (Vec::new(), self.links.build_simulation_options().min_latency);
        while let remaining_millis @ 1.. = unix_millis.saturating_sub(self.get_unix_millis()) {
            set_log_time(self.genesis_timeline.to_workload_time(self.get_unix_millis()));
            self.update_stopped_servers();
            self.sign_surveyed_restart()?;
            self.simulation.run_for(step_duration.min(Duration::from_millis(remaining_millis)))?;
            *self.unix_millis.lock() = self.get_unix_millis();
            let step_observations = std::mem::take(&mut *self.observations.lock());
            for (_, observation) in &step_observations {
                if let Observation::KilledAtPhase { server, .. } = *observation {
                    self.kill_server(server)?;
                }
            }
            observations.extend(step_observations);
            self.sample_loads(&mut observations);
        }
        Ok(observations)
    }

    fn admit_server(&mut self, server: usize) -> Result<()> {
        let (host, server_host) = add_server_host(&mut self.simulation, server);
        let admission = self.network.add_server(&server_host)?;
        self.endpoints.lock().insert(0, admission.keys.value.endpoint);
        self.simulation.crash_host(host);
        self.install_server(host);
        self.block_partitioned_paths();
        Ok(())
    }

    fn start_server(&mut self, server: usize) -> Result<()> {
        let Server { host, is_paused, next_disk, .. } = &mut self.servers[server];
        *is_paused = false;
        let disk = next_disk.take().unwrap_or_else(|| self.simulation.get_disk(*host));
        self.simulation.restart_host_with_disk(*host, disk);
        Ok(())
    }

    fn kill_server(&mut self, server: usize) -> Result<()> {
        let host = self.servers[server].host;
        if self.rng.random_bool(POWER_LOSS_PROBABILITY) {
            self.simulation.power_off_host(host);
        } else {
            self.simulation.crash_host(host);
        }
        Ok(())
    }

    fn stop_server(&mut self, server: usize) -> Result<()> {
        self.servers[server].shutdown.notify_waiters();
        Ok(())
    }

    fn set_server_paused(&mut self, server: usize, is_paused: bool) -> Result<()> {
        self.servers[server].is_paused = is_paused;
        Ok(())
    }

    fn set_fault_plan(&mut self, server: usize, plan: FaultPlan) -> Result<()> {
        *self.servers[server].plan.lock() = plan;
        Ok(())
    }

    fn copy_disk(&mut self, server: usize, copy: usize) -> Result<()> {
        self.disk_copies.insert(copy, self.simulation.get_disk(self.servers[server].host).copy_contents());
        Ok(())
    }

    fn restore_disk(&mut self, server: usize, copy: usize) -> Result<()> {
        self.servers[server].next_disk = Some(self.disk_copies.remove(&copy).context("the disk was never copied")?);
        Ok(())
    }

    fn wipe_disk(&mut self, server: usize) -> Result<()> {
        Ok(disk::wipe_disk(&self.simulation.get_disk(self.servers[server].host))?)
    }

    fn command_client(&mut self, client: usize, command: ClientCommand) -> Result<()> {
        let (host, node) = &self.clients[client];
        node.apply_command(command.clone());
        if matches!(command, ClientCommand::Start) && !self.simulation.is_running(*host) {
            self.simulation.restart_host(*host);
        }
        Ok(())
    }

    fn update_bootstrap(&mut self, client: usize) -> Result<()> {
        let environment = Environment::from_disk(Arc::new(self.simulation.get_disk(self.clients[client].0)));
        let endpoints = Vec::from_iter(self.endpoints.lock().iter().take(BOOTSTRAP_SERVER_COUNT).cloned());
        Ok(endpoints.iter().try_for_each(|endpoint| qpost_client::add_bootstrap_server(&environment, endpoint))?)
    }

    fn submit_order(&mut self, sign_order: &OrderSigner) -> Result<()> {
        let order = sign_order(&mut self.network.organizer)?;
        self.start_submission(order);
        Ok(())
    }

    fn apply_fault(&mut self, action: &Action) -> Result<()> {
        match action {
            Action::ClientCrash { client } => self.simulation.crash_host(self.clients[*client].0),
            Action::ClientBackup { client } => {
                self.client_backups.insert(*client, self.simulation.get_disk(self.clients[*client].0).copy_contents());
            }
            Action::ClientRestore { client } => {
                let backup =
                    self.client_backups.get(client).with_context(|| format!("client {client} has no backup"))?;
                let host = self.clients[*client].0;
                self.simulation.crash_host(host);
                disk::copy_disk(backup, &self.simulation.get_disk(host))?;
                self.clients[*client].1.record_restore();
            }
            Action::NetworkPartition(partition) => {
                self.partitions.push(partition.clone());
                self.block_partitioned_paths();
            }
            Action::NetworkDelay { servers, millis } => {
                for host in self.list_hosts(|server| servers.contains(&server)) {
                    self.simulation.set_host_delay(host, Duration::from_millis(*millis));
                }
            }
            Action::NetworkHeal => {
                self.partitions.clear();
                self.simulation.heal_partitions();
                self.block_partitioned_paths();
                self.servers.iter().for_each(|server| self.simulation.set_host_delay(server.host, Duration::ZERO));
            }
            Action::NetworkLoss { per_mille } => {
                self.loss_per_mille = *per_mille;
                let probability = self.links.get_loss_probability(*per_mille);
                self.servers.iter().for_each(|server| self.simulation.set_host_loss(server.host, probability));
            }
            Action::NetworkDisconnect { pairs } => {
                self.disconnected_pairs = pairs.clone();
                self.simulation.heal_partitions();
                self.block_partitioned_paths();
            }
            Action::ClockStep { servers, clients, millis } => {
                let mut hosts = self.list_hosts(|server| servers.contains(&server));
                hosts.extend(clients.iter().map(|&client| self.clients[client].0));
                hosts.into_iter().for_each(|host| self.simulation.step_clock(host, *millis));
            }
            Action::NetworkRestart { min_threshold } => self.start_survey(*min_threshold)?,
            Action::NetworkStall(stall) => self.stall = stall.clone(),
            _ => bail!("{action:?} is not a simulated fault"),
        }
        Ok(())
    }
}
