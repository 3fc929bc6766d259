//! Starting the processes of a local network, and waiting until they work.

use std::path::Path;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use futures::StreamExt;
use serde::Deserialize;

use super::{Localnet, Node, StopMode};
use crate::error::AdminError;
use crate::files::lock_directory;
use crate::volunteer::StatusFile;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const BASE_TIMEOUT: Duration = Duration::from_secs(30);
const TIMEOUT_ROUNDS: u32 = 8;
const CONCURRENT_STATUS_QUERIES: usize = 16;

/// The processes that one command has started. Unless `children` is cleared, dropping it kills them,
/// so that neither an error nor a cancelled future leaves a partial network running.
struct Startup<'a> {
    localnet: &'a Localnet,
    program: &'a Path,
    children: Vec<(Node, Child)>,
    deadline: Instant,
}

/// The part of the output of `client status --json` that shows whether a client can send.
#[derive(Deserialize)]
struct ClientReadiness {
    is_running: bool,
    epoch: Option<u64>,
}

impl Localnet {
    /// Runs `program`, the `qpost` binary, for each node that is not running. Returns once a round has
    /// committed since the call, and each started client has an epoch. On failure or cancellation,
    /// it kills the processes that it started.
    pub async fn start_network(&self, program: &Path) -> Result<(), AdminError> {
        let _lock = lock_directory(&self.root)?;
        // A round commits during the period of the next one.
        let (current_round, previous_commit) = (self.settings.get_current_round(), self.read_last_committed_round());
        let min_commit = Some(current_round.saturating_sub(1));
        let mut startup = Startup::spawn_nodes(self, program, &self.list_nodes())?;
        let is_restart = !startup.children.is_empty();
        startup.wait_for_servers().await?;
        loop {
            let commit = self.read_last_committed_round();
            if commit >= min_commit && (!is_restart || commit > previous_commit) {
                break;
            }
            startup.wait_for_retry(|| self.describe_missing_commit()).await?;
        }
        startup.wait_for_page().await?;
        startup.wait_for_clients(|readiness| readiness.is_running && readiness.epoch.is_some()).await?;
        startup.children.clear();
        Ok(())
    }

    /// Starts `node`, after stopping it if it is running. Returns once the process has started up,
    /// whether or not the rest of the network is running.
    pub async fn restart_node(&self, program: &Path, node: Node) -> Result<(), AdminError> {
        self.stop_nodes(&[node], StopMode::Graceful)?;
        let mut startup = Startup::spawn_nodes(self, program, &[node])?;
        startup.wait_for_servers().await?;
        startup.wait_for_page().await?;
        startup.wait_for_clients(|readiness| readiness.is_running).await?;
        startup.children.clear();
        Ok(())
    }

    fn describe_missing_commit(&self) -> String {
        let reason = self.iter_status_files().find_map(|file| file.status.waiting_reason);
        format!("no round has committed: {}", reason.as_deref().unwrap_or("no server has reported a cause"))
    }
}

impl<'a> Startup<'a> {
    fn spawn_nodes(localnet: &'a Localnet, program: &'a Path, nodes: &[Node]) -> Result<Self, AdminError> {
        let mut startup = Self { localnet, program, children: Vec::new(), deadline: Instant::now() };
        for &node in nodes {
            let daemon = localnet.get_daemon(node);
            if daemon.find_pid().is_none() {
                startup.children.push((node, daemon.spawn_process(program)?));
            }
        }
        let timeout = BASE_TIMEOUT + TIMEOUT_ROUNDS * localnet.settings.get_round_duration();
        startup.deadline = Instant::now() + timeout + POLL_INTERVAL * startup.children.len() as u32;
        Ok(startup)
    }

    /// Sleeps for one interval. Fails if a process has exited, or with `describe_wait` at the deadline.
    async fn wait_for_retry(&mut self, describe_wait: impl FnOnce() -> String) -> Result<(), AdminError> {
        tokio::time::sleep(POLL_INTERVAL).await;
        for (node, child) in &mut self.children {
            if !matches!(child.try_wait(), Ok(None)) {
                return Err(AdminError::Unavailable(self.localnet.get_daemon(*node).describe_exit()));
            }
        }
        if Instant::now() > self.deadline {
            let root = self.localnet.root.display();
            return Err(AdminError::Unavailable(format!("timeout: {} (see the logs under {root})", describe_wait())));
        }
        Ok(())
    }

    async fn wait_for_servers(&mut self) -> Result<(), AdminError> {
        let started: Vec<(Node, u32)> = self.children.iter().map(|(node, child)| (*node, child.id())).collect();
        for (node, pid) in started.into_iter().filter(|(node, _)| matches!(node, Node::Server(_))) {
            let daemon = self.localnet.get_daemon(node);
            while StatusFile::read_file(&daemon.directory).is_none_or(|file| file.pid != pid) {
                self.wait_for_retry(|| format!("{} has not reported a status", daemon.label)).await?;
            }
        }
        Ok(())
    }

    async fn wait_for_page(&mut self) -> Result<(), AdminError> {
        let localnet = self.localnet;
        let find_port = |&(node, _): &(Node, Child)| Some((node, localnet.page.as_ref()?.find_port(node)?));
        for (node, port) in Vec::from_iter(self.children.iter().filter_map(find_port)) {
            while tokio::net::TcpStream::connect((std::net::Ipv4Addr::LOCALHOST, port)).await.is_err() {
                self.wait_for_retry(|| format!("{} does not listen", localnet.get_daemon(node).label)).await?;
            }
        }
        Ok(())
    }

    async fn wait_for_clients(&mut self, is_ready: fn(&ClientReadiness) -> bool) -> Result<(), AdminError> {
        let mut pending: Vec<Node> =
            self.children.iter().map(|(node, _)| *node).filter(|node| matches!(node, Node::Client(_))).collect();
        while let Some(&first) = pending.first() {
            let localnet = self.localnet;
            self.wait_for_retry(|| format!("{} is not ready to send", localnet.get_daemon(first).label)).await?;
            let queries = futures::stream::iter(&pending).map(|&node| self.query_client(node));
            let answers: Vec<_> = queries.buffered(CONCURRENT_STATUS_QUERIES).collect().await;
            let mut answers = answers.iter();
            pending.retain(|_| !answers.next().and_then(Option::as_ref).is_some_and(is_ready));
        }
        Ok(())
    }

    async fn query_client(&self, node: Node) -> Option<ClientReadiness> {
        let mut command = tokio::process::Command::new(self.program);
        command.args(["client", "status", "--json", "--dir"]).arg(self.localnet.get_daemon(node).directory);
        let output = command.stdin(Stdio::null()).kill_on_drop(true).output();
        serde_json::from_slice(&tokio::time::timeout_at(self.deadline.into(), output).await.ok()?.ok()?.stdout).ok()
    }
}

impl Drop for Startup<'_> {
    fn drop(&mut self) {
        // These fail only for a process that has already exited.
        for (_, child) in &mut self.children {
            let _ = child.kill();
        }
        for (_, child) in &mut self.children {
            let _ = child.wait();
        }
    }
}
