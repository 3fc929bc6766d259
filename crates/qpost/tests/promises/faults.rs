//! Server faults, each within the documented tolerance.

use std::path::Path;
use std::{fs, io};

use nix::sys::signal::Signal;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, RngExt};

use crate::network::Network;
use crate::record::{Event, Fault, Node};

const FAULTS: [Fault; 5] = [Fault::Kill, Fault::Pause, Fault::WipedDisk, Fault::StaleDisk, Fault::KillAll];
/// A committee of 15 saves with 11 acknowledgements, and reconstructs from 7.
const MAX_LOST_DISKS: usize = 4;
/// The files that a wipe keeps. The log and the configuration belong to `localnet`.
const KEPT_FILES: [&str; 4] = ["identity.key", "genesis.bin", "server.toml", "log"];

pub struct FaultInjector<'a> {
    network: &'a Network,
    servers: Vec<usize>,
    /// The only servers that lose their disks, so that no saved message exceeds its tolerance.
    disk_loss_servers: Vec<usize>,
    max_outage_rounds: f64,
}

/// Returns `fault_count` faults, in which each run of five has every kind once.
pub fn generate_schedule(rng: &mut impl Rng, fault_count: usize) -> Vec<Fault> {
    let mut schedule = Vec::from_iter(FAULTS.into_iter().cycle().take(fault_count));
    schedule.chunks_mut(FAULTS.len()).for_each(|faults| faults.shuffle(rng));
    schedule
}

/// Copies everything in `source` but the kept files.
fn copy_state(source: &Path, target: &Path) -> io::Result<()> {
    fs::create_dir_all(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy_state(&entry.path(), &target.join(entry.file_name()))?;
        } else if !KEPT_FILES.iter().any(|&name| entry.file_name() == name) {
            fs::copy(entry.path(), target.join(entry.file_name()))?;
        }
    }
    Ok(())
}

/// Removes everything in `directory` but the kept files.
fn remove_state(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            fs::remove_dir_all(entry.path())?;
        } else if !KEPT_FILES.iter().any(|&name| entry.file_name() == name) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// Repeats `operation` once after a failure: a signalled process can still complete a rename or a file creation.
fn run_file_operation(operation: impl Fn() -> io::Result<()>) {
    operation().or_else(|_| operation()).expect("the server's files are accessible");
}

fn list_server_nodes(servers: &[usize]) -> Vec<Node> {
    servers.iter().copied().map(Node::Server).collect()
}

impl<'a> FaultInjector<'a> {
    /// Chooses the servers that lose their disks, and takes the copies that a stale disk restores.
    pub fn new(network: &'a Network, rng: &mut impl Rng, server_count: usize, max_outage_rounds: f64) -> Self {
        let servers = Vec::from_iter(0..server_count);
        let disk_loss_servers = Vec::from_iter(servers.sample(rng, (server_count / 5).min(MAX_LOST_DISKS)).copied());
        for &server in &disk_loss_servers {
            network.signal_nodes(&[Node::Server(server)], Signal::SIGSTOP);
            let (source, target) = (network.get_server_directory(server), network.get_backup_directory(server));
            run_file_operation(|| copy_state(&source, &target));
            network.signal_nodes(&[Node::Server(server)], Signal::SIGCONT);
        }
        Self { network, servers, disk_loss_servers, max_outage_rounds }
    }

    /// Applies `fault` to 20% of the servers, or to all nodes, and returns once the servers run again.
    pub fn inject_fault(&self, rng: &mut impl Rng, fault: Fault) {
        let network = self.network;
        let servers = match fault {
            Fault::Kill | Fault::Pause => self.servers.sample(rng, self.servers.len() / 5).copied().collect(),
            Fault::WipedDisk | Fault::StaleDisk => self.disk_loss_servers.clone(),
            Fault::KillAll => self.servers.clone(),
        };
        let nodes = list_server_nodes(&servers);
        network.record_event(Event::FaultStarted { fault, servers: servers.clone() });
        match fault {
            Fault::Pause => network.signal_nodes(&nodes, Signal::SIGSTOP),
            Fault::KillAll => network.signal_nodes(&network.list_nodes(), Signal::SIGKILL),
            Fault::WipedDisk | Fault::StaleDisk => network.signal_nodes(&nodes, Signal::SIGKILL),
            Fault::Kill => {
                for &node in &nodes {
                    network.signal_nodes(&[node], Signal::SIGKILL);
                    network.sleep_rounds(rng.random_range(0.0..0.2));
                }
            }
        }
        network.sleep_rounds(rng.random_range(0.2..self.max_outage_rounds));
        for &server in &servers {
            let directory = network.get_server_directory(server);
            if matches!(fault, Fault::WipedDisk | Fault::StaleDisk) {
                run_file_operation(|| remove_state(&directory));
            }
            if fault == Fault::StaleDisk {
                run_file_operation(|| copy_state(&network.get_backup_directory(server), &directory));
            }
        }
        match fault {
            Fault::Pause => network.signal_nodes(&nodes, Signal::SIGCONT),
            _ => network.start_nodes(&nodes),
        }
        network.record_event(Event::FaultEnded);
    }
}
