//! The server processes and client processes of one machine.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use qpost_admin::{Network, NetworkLayout, ProvisionOptions, ServerHost, StartTime, provision_directories};
use qpost_protocol::admission::Endpoint;
use qpost_protocol::parameters::Parameters;
use qpost_runtime::{Clock, DirectoryDisk, Environment};

use super::child::ChildConfig;
use super::handle::ChildHandle;
use super::{RunOptions, prefill};
use crate::disk;
use crate::driver::Fleet;
use crate::json_lines::write_line;
use crate::node::client::ClientCommand;
use crate::node::server::FaultPlan;
use crate::record::{TimedObservation, Timeline};
use crate::workload::{Action, Workload};

/// A client has about 20 descriptors, so a process stays below a limit of 10,000.
const MAX_CLIENTS_PER_PROCESS: usize = 400;
const MIN_CLIENTS_PER_PROCESS: usize = 20;
/// The time from the end of provisioning to the network's round 0.
const START_DELAY: Duration = Duration::from_millis(500);
const ENDPOINTS_FILE: &str = "endpoints.json";

pub(super) struct ProcessFleet<'a> {
    pub genesis_timeline: Timeline,
    executable: &'a Path,
    options: &'a RunOptions,
    layout: NetworkLayout,
    base_port: u16,
    network: Network,
    /// All admitted servers, newest first.
    endpoints: Vec<Endpoint>,
    servers: BTreeMap<usize, ChildHandle>,
    /// The killed processes that are not reaped yet.
    killed_servers: BTreeMap<usize, ChildHandle>,
    client_processes: Vec<ChildHandle>,
    sender: mpsc::Sender<TimedObservation>,
    receiver: mpsc::Receiver<TimedObservation>,
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Every machine generates the keys of all nodes, so that all derive the same genesis from the seed.
fn provision_nodes(workload: &Workload, options: &RunOptions, base_port: u16) -> Result<Network> {
    let (server_count, client_count) = (workload.header.servers, workload.header.clients);
    eprintln!("provisioning {server_count} servers and {client_count} clients in {}", options.directory.display());
    let layout = NetworkLayout::new(&options.directory);
    let addresses = Vec::from_iter((0..server_count).map(|server| options.format_address(base_port, server)));
    let round_duration = Duration::from_millis((options.round_seconds * 1000.0).round() as u64);
    let column_count = Parameters::derive_defaults(server_count, client_count, round_duration, 0).column_count;
    let row_count = prefill::count_rows(options.prefill_days, client_count, column_count);
    let provision_options = ProvisionOptions {
        start: options.start_unix_millis.map_or(StartTime::After(START_DELAY), StartTime::At),
        client_capacity: Some(client_count),
        row_count,
        seed: options.seed,
        ..ProvisionOptions::new(round_duration)
    };
    let network = provision_directories(&layout, &addresses, client_count, &provision_options)?;
    if row_count > 0 {
        let open_server =
            |server| Ok((server as u16, Environment::from_directory(&layout.get_server_directory(server))?));
        let servers: Vec<_> = options.get_shard().iter_nodes(server_count).map(open_server).collect::<Result<_>>()?;
        prefill::prefill_servers(&servers, &network.genesis.value.parameters.value, row_count)?;
    }
    Ok(network)
}

impl<'a> ProcessFleet<'a> {
    /// Provisions the network, and starts this machine's founding servers and clients.
    pub fn start_nodes(executable: &'a Path, workload: &Workload, options: &'a RunOptions) -> Result<Self> {
        let directory = &options.directory;
        ensure!(!directory.join("servers").exists(), "--dir {} already holds a network", directory.display());
        let base_port = options.choose_base_port(workload.count_servers())?;
        fs::create_dir_all(directory.join("logs")).with_context(|| format!("cannot create {}", directory.display()))?;
        let network = provision_nodes(workload, options, base_port)?;

        let genesis = &network.genesis.value;
        let Parameters { start_unix_millis, round_millis, .. } = genesis.parameters.value;
        let (sender, receiver) = mpsc::channel();
        let mut fleet = Self {
            genesis_timeline: Timeline { genesis_unix_millis: start_unix_millis, round_millis, first_round: 0 },
            endpoints: genesis.servers.iter().map(|server| server.keys.value.endpoint.clone()).collect(),
            executable,
            options,
            layout: NetworkLayout::new(directory),
            base_port,
            network,
            servers: BTreeMap::new(),
            killed_servers: BTreeMap::new(),
            client_processes: Vec::new(),
            sender,
            receiver,
        };
        fleet.write_endpoints()?;
        for server in options.get_shard().iter_nodes(workload.header.servers) {
            fleet.start_server(server)?;
        }
        fleet.start_clients(workload.header.clients)?;
        Ok(fleet)
    }

    fn start_clients(&mut self, client_count: usize) -> Result<()> {
        let clients = Vec::from_iter(self.options.get_shard().iter_nodes(client_count));
        let process_count = clients.len().div_ceil(MIN_CLIENTS_PER_PROCESS).min(count_cores());
        let process_count = process_count.max(clients.len().div_ceil(MAX_CLIENTS_PER_PROCESS));
        let text_seed = self.options.seed.unwrap_or_else(rand::random);
        for index in 0..process_count {
            let clients = clients[index..].iter().step_by(process_count).copied().collect();
            let config = ChildConfig::Clients { root: self.options.directory.clone(), clients, text_seed };
            self.client_processes.push(self.spawn_child(&config, &format!("clients-{index}"))?);
        }
        Ok(())
    }

    fn spawn_child(&self, config: &ChildConfig, log_name: &str) -> Result<ChildHandle> {
        let log_path = self.options.directory.join(format!("logs/{log_name}.log"));
        ChildHandle::spawn_child(self.executable, config, log_path, self.sender.clone())
    }

    /// The replacement is atomic, since a server may be starting.
    fn write_endpoints(&self) -> Result<()> {
        let mut bytes = Vec::new();
        write_line(&mut bytes, &self.endpoints)?;
        Ok(Environment::from_directory(&self.options.directory)?.disk.replace_file(ENDPOINTS_FILE, &bytes)?)
    }

    fn open_server_disk(&self, server: usize) -> Result<DirectoryDisk> {
        Ok(DirectoryDisk::open(&self.layout.get_server_directory(server))?)
    }

    fn get_copy_directory(&self, copy: usize) -> PathBuf {
        self.options.directory.join(format!("stale-disks/{copy}"))
    }
}

impl Fleet for ProcessFleet<'_> {
    fn get_unix_millis(&self) -> u64 {
        Clock::from_system().get_unix_millis()
    }

    fn run_until(&mut self, unix_millis: u64) -> Result<Vec<TimedObservation>> {
        if unix_millis > self.get_unix_millis() {
            self.killed_servers.clear();
        }
        std::thread::sleep(Duration::from_millis(unix_millis.saturating_sub(self.get_unix_millis())));
        Ok(self.receiver.try_iter().collect())
    }

    fn admit_server(&mut self, server: usize) -> Result<()> {
        let environment = Environment::from_directory(&self.layout.get_server_directory(server))?;
        let address = self.options.format_address(self.base_port, server);
        let admission = self.network.add_server(&ServerHost { environment, address })?;
        self.endpoints.insert(0, admission.keys.value.endpoint);
        self.write_endpoints()
    }

    fn start_server(&mut self, server: usize) -> Result<()> {
        let address = self.options.format_address(self.base_port, server);
        let config = ChildConfig::Server {
            server,
            directory: self.layout.get_server_directory(server),
            listen_address: self.options.is_on_loopback(server).then_some(address),
            endpoints_path: self.options.directory.join(ENDPOINTS_FILE),
            genesis_timeline: self.genesis_timeline,
        };
        self.servers.insert(server, self.spawn_child(&config, &format!("server-{server}"))?);
        Ok(())
    }

    fn kill_server(&mut self, server: usize) -> Result<()> {
        if let Some(mut child) = self.servers.remove(&server) {
            child.kill_child();
            self.killed_servers.insert(server, child);
        }
        Ok(())
    }

    fn wait_for_exit(&mut self, server: usize) {
        self.killed_servers.remove(&server);
    }

    fn set_server_paused(&mut self, server: usize, is_paused: bool) -> Result<()> {
        self.servers.get_mut(&server).map_or(Ok(()), |child| child.set_paused(is_paused))
    }

    fn set_fault_plan(&mut self, server: usize, plan: FaultPlan) -> Result<()> {
        self.servers.entry(server).and_modify(|child| child.send_command(&plan));
        Ok(())
    }

    fn copy_disk(&mut self, server: usize, copy: usize) -> Result<()> {
        let (source, target) = (self.open_server_disk(server)?, DirectoryDisk::open(&self.get_copy_directory(copy))?);
        let copy_files = || Ok(disk::copy_disk(&source, &target)?);
        self.wait_for_exit(server);
        match self.servers.get_mut(&server) {
            // The pause makes the copy a state that a crash could have left.
            Some(child) => child.run_while_paused(copy_files),
            None => copy_files(),
        }
    }

    fn restore_disk(&mut self, server: usize, copy: usize) -> Result<()> {
        let directory = self.layout.get_server_directory(server);
        fs::remove_dir_all(&directory)?;
        Ok(fs::rename(self.get_copy_directory(copy), directory)?)
    }

    fn wipe_disk(&mut self, server: usize) -> Result<()> {
        Ok(disk::wipe_disk(&self.open_server_disk(server)?)?)
    }

    fn command_client(&mut self, client: usize, command: ClientCommand) -> Result<()> {
        let index = client / self.options.get_shard().count % self.client_processes.len();
        self.client_processes[index].send_command(&(client, command));
        Ok(())
    }

    fn apply_simulated_fault(&mut self, action: &Action) -> Result<()> {
        bail!("real processes do not support {action:?}")
    }
}

impl Drop for ProcessFleet<'_> {
    /// Kills all children before it waits for any, so that none reacts to the end of the others.
    fn drop(&mut self) {
        self.client_processes.iter_mut().chain(self.servers.values_mut()).for_each(ChildHandle::kill_child);
    }
}
