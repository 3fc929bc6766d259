//! The server processes and client processes of one machine.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use qpost_admin::{DirectoryLock, NetworkLayout, Organizer, lock_directory};
use qpost_runtime::{Clock, DirectoryDisk};

use super::RunOptions;
use super::child::{ChildCommand, ChildConfig};
use super::handle::ChildHandle;
use super::provision::{Manifest, prepare_directory};
use crate::disk;
use crate::driver::{BOOTSTRAP_SERVER_COUNT, Cluster, OrderSigner};
use crate::node::client::ClientCommand;
use crate::node::organizer::submit_with_retries;
use crate::node::server::FaultPlan;
use crate::record::{Shard, TimedObservation};
use crate::workload::{Action, Partition, Stall, Workload};

/// A client has about 20 descriptors, so a process stays below a limit of 10,000.
const MAX_CLIENTS_PER_PROCESS: usize = 400;
const MIN_CLIENTS_PER_PROCESS: usize = 20;

pub(super) struct ProcessCluster<'a> {
    pub manifest: Manifest,
    executable: &'a Path,
    options: &'a RunOptions,
    layout: NetworkLayout,
    shard: Shard,
    /// The founding servers and those that have joined.
    admitted_count: usize,
    servers: BTreeMap<usize, ChildHandle>,
    /// The killed processes that are not reaped yet.
    killed_servers: BTreeMap<usize, ChildHandle>,
    client_processes: Vec<ChildHandle>,
    partitions: Vec<Partition>,
    disconnected_pairs: Vec<[usize; 2]>,
    stall: Stall,
    sender: mpsc::Sender<TimedObservation>,
    receiver: mpsc::Receiver<TimedObservation>,
    _lock: DirectoryLock,
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

impl<'a> ProcessCluster<'a> {
    /// Provisions the network, and starts this machine's clients. On a single machine it also starts the founders.
    pub fn start_nodes(executable: &'a Path, workload: &Workload, options: &'a RunOptions) -> Result<Self> {
        let (directory, shard) = (&options.directory, options.find_shard()?);
        fs::create_dir_all(directory.join("logs")).with_context(|| format!("cannot create {}", directory.display()))?;
        let (sender, receiver) = mpsc::channel();
        let mut cluster = Self {
            _lock: lock_directory(directory)?,
            manifest: prepare_directory(workload, options, shard)?,
            executable,
            options,
            layout: NetworkLayout::new(directory),
            shard,
            admitted_count: workload.header.servers,
            servers: BTreeMap::new(),
            killed_servers: BTreeMap::new(),
            client_processes: Vec::new(),
            partitions: Vec::new(),
            disconnected_pairs: Vec::new(),
            stall: Stall::default(),
            sender,
            receiver,
        };
        if options.host.is_none() {
            (0..workload.header.servers).try_for_each(|server| cluster.start_server(server))?;
        }
        cluster.start_clients(workload.header.clients, &options.list_cold_clients(workload))?;
        Ok(cluster)
    }

    fn start_clients(&mut self, client_count: usize, cold_clients: &BTreeSet<usize>) -> Result<()> {
        let clients = Vec::from_iter(self.shard.clients.iter_nodes(client_count));
        let process_count = clients.len().div_ceil(MIN_CLIENTS_PER_PROCESS).min(count_cores());
        let process_count = process_count.max(clients.len().div_ceil(MAX_CLIENTS_PER_PROCESS));
        let text_seed = self.options.seed.unwrap_or_else(rand::random);
        for index in 0..process_count {
            let clients = Vec::from_iter(clients[index..].iter().step_by(process_count).copied());
            let cold_clients = clients.iter().copied().filter(|client| cold_clients.contains(client)).collect();
            let config =
                ChildConfig::Clients { root: self.options.directory.clone(), clients, cold_clients, text_seed };
            self.client_processes.push(self.spawn_child(&config, &format!("clients-{index}"))?);
        }
        Ok(())
    }

    fn spawn_child(&self, config: &ChildConfig, log_name: &str) -> Result<ChildHandle> {
        let log_path = self.options.directory.join(format!("logs/{log_name}.log"));
        let mut child = ChildHandle::spawn_child(self.executable, config, log_path, self.sender.clone())?;
        child.send_command(&ChildCommand::SetPartitions(self.partitions.clone(), self.disconnected_pairs.clone()));
        Ok(child)
    }

    fn open_server_disk(&self, server: usize) -> Result<DirectoryDisk> {
        Ok(DirectoryDisk::open(&self.layout.get_server_directory(server))?)
    }

    fn get_copy_directory(&self, copy: usize) -> PathBuf {
        self.options.directory.join(format!("stale-disks/{copy}"))
    }
}

impl Cluster for ProcessCluster<'_> {
    fn get_unix_millis(&self) -> u64 {
        Clock::from_system().get_unix_millis()
    }

    fn run_until(&mut self, unix_millis: u64) -> Result<Vec<TimedObservation>> {
        if unix_millis > self.get_unix_millis() {
            self.killed_servers.clear();
        }
        while let remaining_millis @ 1.. = unix_millis.saturating_sub(self.get_unix_millis()) {
            for (&server, child) in &mut self.servers {
                child.set_stalled(self.stall.is_stopped(server, unix_millis - remaining_millis))?;
            }
            std::thread::sleep(Duration::from_millis(if self.stall.servers.is_empty() { remaining_millis } else { 1 }));
        }
        Ok(self.receiver.try_iter().collect())
    }

    fn admit_server(&mut self, server: usize) -> Result<()> {
        self.admitted_count = server + 1;
        Ok(())
    }

    fn start_server(&mut self, server: usize) -> Result<()> {
        let config = ChildConfig::Server {
            root: self.options.directory.clone(),
            server,
            is_on_loopback: self.options.is_on_loopback(server),
            admitted_count: self.admitted_count,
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

    fn stop_server(&mut self, server: usize) -> Result<()> {
        self.servers.get_mut(&server).map_or(Ok(()), ChildHandle::stop_child)
    }

    fn wait_for_exit(&mut self, server: usize) {
        self.killed_servers.remove(&server);
    }

    fn set_server_paused(&mut self, server: usize, is_paused: bool) -> Result<()> {
        self.servers.get_mut(&server).map_or(Ok(()), |child| child.set_paused(is_paused))
    }

    fn set_fault_plan(&mut self, server: usize, plan: FaultPlan) -> Result<()> {
        self.servers.entry(server).and_modify(|child| child.send_command(&ChildCommand::SetFaultPlan(plan)));
        Ok(())
    }

    fn copy_disk(&mut self, server: usize, copy: usize) -> Result<()> {
        let (source, directory) = (self.open_server_disk(server)?, self.get_copy_directory(copy));
        let copy_files = || {
            disk::copy_disk(&source, &DirectoryDisk::open(&directory.with_extension("new"))?)?;
            Ok(fs::rename(directory.with_extension("new"), &directory)?)
        };
        self.wait_for_exit(server);
        match self.servers.get_mut(&server) {
            // The pause makes the copy a state that a crash could have left.
            Some(child) => child.run_while_paused(copy_files),
            None => copy_files(),
        }
    }

    fn restore_disk(&mut self, server: usize, copy: usize) -> Result<()> {
        if !self.get_copy_directory(copy).exists() {
            eprintln!("warning: server {server} keeps its disk, since this machine was down when the copy was due");
            return Ok(());
        }
        let directory = self.layout.get_server_directory(server);
        fs::remove_dir_all(&directory)?;
        Ok(fs::rename(self.get_copy_directory(copy), directory)?)
    }

    fn wipe_disk(&mut self, server: usize) -> Result<()> {
        Ok(disk::wipe_disk(&self.open_server_disk(server)?)?)
    }

    fn command_client(&mut self, client: usize, command: ClientCommand) -> Result<()> {
        let index = client / self.shard.clients.count % self.client_processes.len();
        self.client_processes[index].send_command(&ChildCommand::CommandClient(client, command));
        Ok(())
    }

    fn update_bootstrap(&mut self, client: usize) -> Result<()> {
        let environment = qpost_runtime::open_directory_environment(&self.layout.get_client_directory(client))?;
        let mut endpoints = self.manifest.list_bootstrap(self.admitted_count);
        endpoints.truncate(BOOTSTRAP_SERVER_COUNT);
        Ok(endpoints.iter().try_for_each(|endpoint| qpost_client::add_bootstrap_server(&environment, endpoint))?)
    }

    fn submit_order(&mut self, sign_order: &OrderSigner) -> Result<()> {
        let environment = qpost_runtime::open_directory_environment(&self.layout.get_organizer_directory())?;
        let order = sign_order(&mut Organizer::open(&environment)?)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::spawn(move || runtime.block_on(submit_with_retries(environment, order)));
        Ok(())
    }

    fn apply_fault(&mut self, action: &Action) -> Result<()> {
        match action {
            Action::NetworkPartition(partition) => self.partitions.push(partition.clone()),
            Action::NetworkHeal => self.partitions.clear(),
            Action::NetworkDisconnect { pairs } => self.disconnected_pairs = pairs.clone(),
            Action::NetworkStall(stall) => self.stall = stall.clone(),
            _ => bail!("real processes do not support {action:?}"),
        }
        let command = ChildCommand::SetPartitions(self.partitions.clone(), self.disconnected_pairs.clone());
        self.client_processes
            .iter_mut()
            .chain(self.servers.values_mut())
            .for_each(|child| child.send_command(&command));
        Ok(())
    }
}

impl Drop for ProcessCluster<'_> {
    /// Kills all children before it waits for any, so that none reacts to the end of the others.
    fn drop(&mut self) {
        self.client_processes.iter_mut().chain(self.servers.values_mut()).for_each(ChildHandle::kill_child);
    }
}
