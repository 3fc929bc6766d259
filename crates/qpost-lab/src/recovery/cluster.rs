//! The simulated hosts of one run, and the effect of each event on them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use qpost_admin::{OrderFile, RevocationTargets, format_client_name};
use qpost_protocol::ClientId;
use qpost_protocol::admission::Endpoint;
use qpost_runtime::{Disk, MemoryDisk};
use qpost_server::{GENESIS_FILE, read_admission};
use qpost_simulation::{HostId, Options, Simulation};

use super::ROUND;
use super::checker::{Checker, DiskRecord, ProcessRecord, get_server_id};
use super::nodes::{ClientSlot, SharedChecker, run_observed_client, run_observed_server, run_sampler};
use super::organizer::{OrganizerMachines, RestartOrder};
use super::plan::{CLIENT_COUNT, Event, Header, RestartChoices, SEIZED_CLIENT, STOLEN_KEY_TARGET};
use crate::disk::wipe_disk;
use crate::simulate::{SERVER_PORT, add_server_host};

const MIN_LATENCY: Duration = Duration::from_millis(50);
/// The time after which the organizer interrupts a survey, or the submission of a restart order.
const RESTART_TIMEOUT: Duration = ROUND.saturating_mul(8);
/// The same for its other commands, which a stalled ledger never answers.
const COMMAND_TIMEOUT: Duration = ROUND.saturating_mul(3);
const RENDEZVOUS_HOST: &str = "rendezvous";
const SKIPPED_MILLIS: i64 = 8 * 24 * 3600 * 1000;

pub(super) struct Cluster {
    pub simulation: Simulation,
    pub checker: SharedChecker,
    pub destroyed_servers: BTreeSet<usize>,
    /// Whether a ledger can forget a departed server within the run, whose operator then sets `bootstrap`.
    pub sets_bootstrap: bool,
    /// The latest order that revokes the online key.
    pub key_revocation: Option<OrderFile>,
    organizer: OrganizerMachines,
    organizer_host: HostId,
    server_hosts: Vec<HostId>,
    clock_error_millis: Vec<i64>,
    clients: Vec<(HostId, ClientSlot)>,
    restart_orders: Vec<RestartOrder>,
    directory_copy: MemoryDisk,
    disk_copy: Option<(usize, MemoryDisk, DiskRecord)>,
}

impl Cluster {
    pub fn start_nodes(header: &Header, seed: u64) -> Result<Self> {
        let options = Options { min_latency: MIN_LATENCY, max_latency: 2 * MIN_LATENCY, ..Options::default() };
        let mut simulation = Simulation::with_options(seed, options);
        let [sampler_host, organizer_host] = ["sampler", "organizer"].map(|name| simulation.add_host(name));
        let (server_hosts, servers): (Vec<_>, Vec<_>) =
            (0..header.servers).map(|server| add_server_host(&mut simulation, server)).unzip();
        let add_client_host = |client| (simulation.add_host(&format_client_name(client)), ClientSlot::default());
        let clients = Vec::from_iter((0..CLIENT_COUNT).map(add_client_host));
        let client_environments = Vec::from_iter(clients.iter().map(|&(host, _)| simulation.get_environment(host)));
        let online = simulation.get_environment(organizer_host);
        let organizer = OrganizerMachines::found_network(online, (&servers, &client_environments), header, seed)?;

        let checker = SharedChecker::new(Checker::new(header.servers).into());
        let sampled_checker = checker.clone();
        simulation.start_program(sampler_host, move |_| run_sampler(sampled_checker.clone()));
        for (server, &host) in server_hosts.iter().enumerate() {
            let checker = checker.clone();
            simulation
                .start_program(host, move |environment| run_observed_server(environment, server, checker.clone()));
        }
        for (client, (host, slot)) in clients.iter().cloned().enumerate() {
            let checker = checker.clone();
            simulation.start_program(host, move |environment| {
                run_observed_client(environment, (client, slot.clone()), checker.clone())
            });
        }
        Ok(Self {
            simulation,
            checker,
            destroyed_servers: BTreeSet::new(),
            sets_bootstrap: header.retention_rounds.is_some() && !header.omits_bootstrap,
            key_revocation: None,
            directory_copy: organizer.directory.copy_contents(),
            organizer,
            organizer_host,
            server_hosts,
            clock_error_millis: vec![0; header.servers],
            clients,
            restart_orders: Vec::new(),
            disk_copy: None,
        })
    }

    /// Fails only if a node does.
    pub fn apply_event(&mut self, event: &Event) -> Result<()> {
        self.checker.lock().write_trace(format_args!("> {}", serde_json::to_string(event)?));
        match *event {
            Event::Run { rounds } => self.simulation.run_for(ROUND.mul_f64(rounds))?,
            Event::Send { from } => self.queue_message(from)?,
            Event::Partition { ref servers, ref clients } => self.set_partition(servers, clients),
            Event::Stop { ref servers, ref clients } => self.set_stopped_nodes(servers, clients),
            Event::Destroy { ref servers } => {
                for &server in servers {
                    self.stop_server(server);
                    self.destroyed_servers.insert(server);
                    self.checker.lock().disks[server] = DiskRecord::default();
                }
            }
            Event::Wipe { ref servers, keeps_genesis } => {
                for &server in servers {
                    let disk = self.copy_disk(server);
                    wipe_disk(&disk)?;
                    if !keeps_genesis {
                        disk.remove_file(GENESIS_FILE)?;
                    }
                    self.replace_disk(server, disk, DiskRecord::default());
                }
            }
            Event::CopyDisk { server } => {
                self.disk_copy = Some((server, self.copy_disk(server), self.checker.lock().disks[server].clone()));
            }
            Event::RestoreDisk => {
                if let Some((server, disk, record)) = self.disk_copy.clone() {
                    self.replace_disk(server, disk.copy_contents(), record);
                }
            }
            Event::SetClock { server, error_minutes } => {
                self.set_clock_error(server, i64::from(error_minutes) * 60_000)
            }
            Event::SkipWeek => {
                self.list_hosts().into_iter().for_each(|host| self.simulation.step_clock(host, SKIPPED_MILLIS))
            }
            Event::CopyDirectory => self.directory_copy = self.organizer.directory.copy_contents(),
            Event::RestoreDirectory => self.organizer.directory = self.directory_copy.copy_contents(),
            Event::ReplaceOnlineMachine => self.organizer.online.disk = Arc::new(MemoryDisk::new()),
            Event::ImportMembers => _ = self.run_command(COMMAND_TIMEOUT, self.organizer.clone().import_members())?,
            Event::SignRestart(choices) => self.sign_restart(choices)?,
            Event::SubmitRestart { age, timeout_millis } => self.submit_restart(age, timeout_millis)?,
            Event::RevokeServers { ref servers } => {
                self.checker.lock().revoked_servers.extend(servers);
                let servers = servers.iter().copied().map(get_server_id).collect();
                self.revoke_targets(&RevocationTargets { servers, ..Default::default() })?;
            }
            Event::RevokeClient => {
                let clients = vec![ClientId(SEIZED_CLIENT as u32)];
                self.revoke_targets(&RevocationTargets { clients, ..Default::default() })?;
            }
            Event::RevokeOnline => {
                let client = if self.key_revocation.is_some() { STOLEN_KEY_TARGET } else { SEIZED_CLIENT };
                self.run_command(COMMAND_TIMEOUT, self.organizer.clone().revoke_online(client))?;
            }
            Event::SetRendezvous { ref servers } => {
                self.point_rendezvous_name(servers);
                let name = format!("{RENDEZVOUS_HOST}:{SERVER_PORT}");
                self.run_command(COMMAND_TIMEOUT, self.organizer.clone().set_rendezvous_name(name))?;
            }
            Event::RevokeOnlineKey => {
                let targets = RevocationTargets { has_online_keys: true, ..Default::default() };
                self.key_revocation = Some(self.revoke_targets(&targets)?);
            }
        }
        Ok(())
    }

    /// Connects and starts all nodes that are not destroyed, and corrects their clocks.
    pub fn end_faults(&mut self) {
        self.checker.lock().write_trace("> healing");
        (0..self.server_hosts.len()).for_each(|server| self.set_clock_error(server, 0));
        self.set_partition(&[], &[]);
        self.set_stopped_nodes(&[], &[]);
    }

    pub fn point_rendezvous_name(&mut self, servers: &[usize]) {
        let hosts = Vec::from_iter(servers.iter().map(|&server| self.server_hosts[server]));
        self.simulation.set_host_alias(RENDEZVOUS_HOST, &hosts);
    }

    /// Restarts `server` with the endpoint of `peer` in its configuration.
    pub fn set_bootstrap_server(&mut self, server: usize, peer: usize) -> Result<()> {
        self.checker.lock().write_trace(format_args!("> server {server} gets the endpoint of server {peer}"));
        let record = DiskRecord::from_bootstrap(vec![self.read_endpoint(peer)?]);
        self.replace_disk(server, self.copy_disk(server), record);
        Ok(())
    }

    /// Returns the endpoint of the running `server`.
    pub fn read_endpoint(&self, server: usize) -> Result<Endpoint> {
        Ok(read_admission(&self.simulation.get_environment(self.server_hosts[server]))?.keys.value.endpoint)
    }

    fn list_hosts(&self) -> Vec<HostId> {
        let client_hosts = self.clients.iter().map(|&(host, _)| host);
        self.server_hosts.iter().copied().chain(client_hosts).chain([self.organizer_host]).collect()
    }

    fn set_partition(&mut self, servers: &[usize], clients: &[usize]) {
        let server_hosts = servers.iter().map(|&server| self.server_hosts[server]);
        let separated = Vec::from_iter(server_hosts.chain(clients.iter().map(|&client| self.clients[client].0)));
        let others = Vec::from_iter(self.list_hosts().into_iter().filter(|host| !separated.contains(host)));
        self.simulation.heal_partitions();
        self.simulation.partition_hosts(&separated, &others);
    }

    fn stop_server(&mut self, server: usize) {
        self.simulation.crash_host(self.server_hosts[server]);
        self.checker.lock().processes[server] = ProcessRecord::default();
    }

    fn set_stopped_nodes(&mut self, servers: &[usize], clients: &[usize]) {
        for (server, host) in self.server_hosts.clone().into_iter().enumerate() {
            if servers.contains(&server) {
                self.stop_server(server);
            } else if !self.simulation.is_running(host) && !self.destroyed_servers.contains(&server) {
                self.simulation.restart_host(host);
            }
        }
        for (client, (host, slot)) in self.clients.iter().enumerate() {
            if clients.contains(&client) {
                self.simulation.crash_host(*host);
                *slot.lock() = None;
            } else if !self.simulation.is_running(*host) {
                self.simulation.restart_host(*host);
            }
        }
    }

    fn set_clock_error(&mut self, server: usize, error_millis: i64) {
        let old_error_millis = std::mem::replace(&mut self.clock_error_millis[server], error_millis);
        self.simulation.step_clock(self.server_hosts[server], error_millis - old_error_millis);
    }

    fn copy_disk(&self, server: usize) -> MemoryDisk {
        self.simulation.get_disk(self.server_hosts[server]).copy_contents()
    }

    fn replace_disk(&mut self, server: usize, disk: MemoryDisk, record: DiskRecord) {
        if self.destroyed_servers.contains(&server) {
            return;
        }
        let was_running = self.simulation.is_running(self.server_hosts[server]);
        self.stop_server(server);
        self.checker.lock().disks[server] = record;
        self.simulation.restart_host_with_disk(self.server_hosts[server], disk);
        if !was_running {
            self.stop_server(server);
        }
    }

    fn queue_message(&mut self, from: usize) -> Result<()> {
        let (host, slot) = self.clients[from].clone();
        if self.simulation.is_running(host) {
            self.simulation.run_until(ROUND, || slot.lock().is_some())?;
        }
        let Some(client) = slot.lock().clone() else { return Ok(()) };
        let text = self.checker.lock().clients[from].sent_count.to_string();
        let queue_message = |_| async move { client.queue_message(&format_client_name(1 - from), &text).await };
        self.simulation.run_task(host, ROUND, queue_message)??;
        self.checker.lock().clients[from].sent_count += 1;
        Ok(())
    }

    /// Runs `command` on the online machine for at most `timeout`, traces its result, and returns its output on success.
    fn run_command<T: Send + 'static>(
        &mut self,
        timeout: Duration,
        command: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<Option<T>> {
        let run_with_timeout = |_| async move { tokio::time::timeout(timeout, command).await? };
        let result = self.simulation.run_task(self.organizer_host, timeout + ROUND, run_with_timeout)?;
        self.checker.lock().write_trace(match &result {
            Ok(_) => "the command succeeds".to_owned(),
            Err(error) => format!("the command fails: {error:#}"),
        });
        Ok(result.ok())
    }

    fn sign_restart(&mut self, choices: RestartChoices) -> Result<()> {
        if let Some(order) = self.run_command(RESTART_TIMEOUT, self.organizer.clone().sign_restart(choices))? {
            self.checker.lock().write_trace(&order.description);
            self.restart_orders.push(order);
        }
        Ok(())
    }

    fn submit_restart(&mut self, age: usize, timeout_millis: Option<u32>) -> Result<()> {
        let Some(order) = self.restart_orders.iter().nth_back(age).cloned() else { return Ok(()) };
        self.checker.lock().submitted_thresholds.insert(order.threshold);
        let timeout = timeout_millis.map_or(RESTART_TIMEOUT, |millis| Duration::from_millis(millis.into()));
        self.run_command(timeout, self.organizer.clone().submit_order(order.file)).map(drop)
    }

    pub fn submit_revocation(&mut self, file: OrderFile) -> Result<()> {
        self.run_command(COMMAND_TIMEOUT, self.organizer.clone().submit_order(file)).map(drop)
    }

    fn revoke_targets(&mut self, targets: &RevocationTargets) -> Result<OrderFile> {
        let file = self.organizer.sign_revocation(targets)?;
        self.submit_revocation(file.clone()).map(|()| file)
    }
}
