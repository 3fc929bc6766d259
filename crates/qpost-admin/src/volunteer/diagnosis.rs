//! Collects what is known about a server's directory and process.

use std::path::Path;

use qpost_protocol::ServerId;
use qpost_protocol::codec::PROTOCOL_VERSION;
use qpost_server::{ByteCounts, ServerStatus};
use serde::Serialize;

use super::findings::{
    Finding, STALE_ROUNDS, create_stopped_finding, find_disk_finding, find_poll_problem, find_reachability,
    find_traffic_finding, list_joining_findings, list_status_findings,
};
use super::status_file::read_running_limit;
use super::traffic_log::TrafficLog;
use super::{ServerConfig, StatusFile, TrafficBudget, TrafficMode, open_server_directory};
use crate::error::AdminError;
use crate::files::is_directory_locked;
use crate::token::encode_token;

const MONTH_MILLIS: f64 = 30.0 * 24.0 * 3600.0 * 1000.0;

/// The state of a server's directory and process.
#[derive(Clone, Debug, Serialize)]
pub struct ServerDiagnosis {
    /// The server.
    pub id: ServerId,
    /// The name of its operator.
    pub operator: String,
    /// The address at which others reach it.
    pub address: String,
    /// The token for the `bootstrap` setting of other servers.
    pub endpoint: String,
    /// The protocol version of this release.
    pub protocol_version: u16,
    /// Whether a process holds the directory's lock.
    pub is_running: bool,
    /// Whether the server takes part in rounds that commit, answers polls, and clients can reach it.
    pub is_helping: bool,
    /// Whether other servers have dialed it recently, or `None` if that is not known.
    pub is_reachable: Option<bool>,
    /// What the operator should know, most important first.
    pub findings: Vec<Finding>,
    /// The size of the directory.
    pub disk_bytes: u64,
    /// The least free space among the file systems of it and its subdirectories.
    pub available_disk_bytes: Option<u64>,
    /// The traffic of the last 30 days, across restarts.
    pub monthly_bytes: ByteCounts,
    /// The traffic of 30 days at the mean rate of the running process.
    pub projected_monthly_bytes: Option<ByteCounts>,
    /// The use of the monthly traffic limit of the running process, or else of the configuration.
    pub traffic_budget: Option<TrafficBudget>,
    /// The latest status of the running process.
    pub status: Option<ServerStatus>,
}

/// Reads the state of the server in `directory`, whether or not it is running. If it is running but has
/// not joined yet, this probes its bootstrap servers for the cause.
pub async fn diagnose_server(directory: &Path) -> Result<ServerDiagnosis, AdminError> {
    let environment = open_server_directory(directory)?;
    let admission = qpost_server::read_admission(&environment)?;
    let (endpoint, unix_millis) = (&admission.keys.value.endpoint, environment.clock.get_unix_millis());
    let is_running = is_directory_locked(directory);
    let (config, traffic_log) = (ServerConfig::read_config(directory), TrafficLog::read_file(&*environment.disk));
    let configured_limit = config.as_ref().ok().and_then(ServerConfig::get_traffic_limit);
    let traffic_limit = read_running_limit(directory).filter(|_| is_running).unwrap_or(configured_limit);
    let limit_finding = (config.is_ok() && traffic_limit != configured_limit).then(|| Finding {
        is_blocking: false,
        condition: "the running server does not use the monthly traffic limit of server.toml".to_owned(),
        action: "restart the server".to_owned(),
    });
    let traffic_budget = traffic_limit.map(|limit| limit.compute_budget(&traffic_log, unix_millis));
    let is_paused = traffic_budget.is_some_and(|budget| budget.mode == TrafficMode::Paused);
    let file = StatusFile::read_file(directory).filter(|_| is_running && !is_paused);
    let config_finding = config.as_ref().err().map(|error| Finding {
        is_blocking: !is_running,
        condition: error.to_string(),
        action: "correct that line, or the server cannot start".to_owned(),
    });
    let mut findings = match &file {
        Some(file) => {
            list_status_findings(&file.status, file.compute_current_unix_millis(&environment.clock), &endpoint.address)
        }
        None if is_running && is_paused => Vec::new(),
        None if is_running => {
            let bootstrap = config?.parse_bootstrap()?;
            list_joining_findings(&qpost_server::probe_bootstrap(&environment, &bootstrap).await?)
        }
        None => vec![create_stopped_finding()],
    };
    findings.extend(
        [traffic_budget.as_ref().and_then(find_traffic_finding), config_finding, limit_finding].into_iter().flatten(),
    );
    // A server that starts without one of its volumes has no status yet.
    let links = walkdir::WalkDir::new(directory).min_depth(1).max_depth(1).into_iter().flatten();
    let dangling_links = links.filter(|entry| file.is_none() && entry.path_is_symlink() && !entry.path().exists());
    let prefixes = dangling_links.map(|entry| format!("{}/", entry.file_name().display())).chain([String::new()]);
    let mut errors = prefixes.filter_map(|prefix| environment.disk.list_files(&prefix).err());
    if let Some(error) = errors.find(|error| error.kind() == std::io::ErrorKind::ResourceBusy) {
        let action = "correct that; a running server resumes by itself".to_owned();
        findings.insert(0, Finding { is_blocking: true, condition: error.to_string(), action });
    }
    let volumes = walkdir::WalkDir::new(directory).max_depth(1).into_iter().flatten();
    let available_disk_bytes = volumes.filter_map(|entry| fs4::available_space(entry.path()).ok()).min();
    findings.extend(available_disk_bytes.and_then(find_disk_finding));
    if let Some(file) = file.as_ref().filter(|_| findings.iter().all(|finding| !finding.is_blocking)) {
        findings.extend(find_poll_problem(&file.status, file.last_complete_round));
    }
    findings.sort_by_key(|finding| !finding.is_blocking);
    let entries =
        walkdir::WalkDir::new(directory).follow_links(true).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
    Ok(ServerDiagnosis {
        id: admission.get_id(),
        operator: admission.grant.value.name.clone(),
        address: endpoint.address.clone(),
        endpoint: encode_token(endpoint),
        protocol_version: PROTOCOL_VERSION,
        is_running,
        is_helping: !findings.iter().any(|finding| finding.is_blocking),
        is_reachable: file.as_ref().and_then(|file| {
            let unix_millis = file.compute_current_unix_millis(&environment.clock);
            find_reachability(&ServerStatus { unix_millis, ..file.status.clone() })
        }),
        findings,
        disk_bytes: entries.filter(|metadata| metadata.is_file()).map(|metadata| metadata.len()).sum(),
        available_disk_bytes,
        monthly_bytes: traffic_log.sum_recent_bytes(unix_millis),
        projected_monthly_bytes: file.as_ref().and_then(project_monthly_bytes),
        traffic_budget,
        status: file.map(|file| file.status),
    })
}

fn project_monthly_bytes(file: &StatusFile) -> Option<ByteCounts> {
    let uptime_millis = file.steady_millis.checked_sub(file.start_steady_millis)?;
    let scale_bytes = |bytes: u64| (bytes as f64 * MONTH_MILLIS / uptime_millis as f64) as u64;
    let ByteCounts { sent, received } = file.status.socket_bytes;
    let has_enough_data = uptime_millis / STALE_ROUNDS > file.status.round_millis;
    has_enough_data.then(|| ByteCounts { sent: scale_bytes(sent), received: scale_bytes(received) })
}
