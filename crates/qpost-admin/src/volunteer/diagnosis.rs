//! Whether a server contributes to the network, and what its operator should fix.

use std::path::Path;

use qpost_protocol::ServerId;
use qpost_server::ServerStatus;
use serde::Serialize;

use super::{StatusFile, open_server_directory};
use crate::error::AdminError;
use crate::files::is_directory_locked;
use crate::token::encode_token;

/// The rounds without a status, or without a commit, after which the absence is reported.
const STALE_ROUNDS: u64 = 3;
const MONTH_MILLIS: f64 = 30.0 * 24.0 * 3600.0 * 1000.0;

/// One thing that the operator should know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Finding {
    /// Whether the server does not contribute to rounds because of it.
    pub is_blocking: bool,
    /// What is the case.
    pub condition: String,
    /// What the operator should do.
    pub action: String,
}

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
    /// Whether a process holds the directory's lock.
    pub is_running: bool,
    /// Whether the server takes part in rounds that commit.
    pub is_helping: bool,
    /// What the operator should know, most important first.
    pub findings: Vec<Finding>,
    /// The size of the directory.
    pub disk_bytes: u64,
    /// The bytes sent in 30 days at the mean rate of the latest process.
    pub projected_monthly_sent_bytes: Option<u64>,
    /// The latest status of the latest process.
    pub status: Option<ServerStatus>,
}

/// Reads the state of the server in `directory`, whether or not it is running.
pub fn diagnose_server(directory: &Path) -> Result<ServerDiagnosis, AdminError> {
    let environment = open_server_directory(directory)?;
    let admission = qpost_server::read_admission(&environment)?;
    let endpoint = &admission.keys.value.endpoint;
    let (is_running, file) = (is_directory_locked(directory), StatusFile::read_file(directory));
    let status = file.as_ref().map(|file| file.status.clone());
    let findings = list_findings(is_running, status.as_ref(), environment.clock.get_unix_millis(), &endpoint.address);
    let entries = walkdir::WalkDir::new(directory).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
    Ok(ServerDiagnosis {
        id: admission.get_id(),
        operator: admission.grant.value.name.clone(),
        address: endpoint.address.clone(),
        endpoint: encode_token(endpoint),
        is_running,
        is_helping: !findings.iter().any(|finding| finding.is_blocking),
        findings,
        disk_bytes: entries.filter(|metadata| metadata.is_file()).map(|metadata| metadata.len()).sum(),
        projected_monthly_sent_bytes: file.as_ref().and_then(project_monthly_bytes),
        status,
    })
}

fn project_monthly_bytes(file: &StatusFile) -> Option<u64> {
    let uptime_millis = file.status.unix_millis.checked_sub(file.start_unix_millis)?;
    let has_enough_data = uptime_millis / STALE_ROUNDS > file.status.round_millis;
    has_enough_data.then(|| (file.status.socket_bytes.sent as f64 * MONTH_MILLIS / uptime_millis as f64) as u64)
}

fn list_findings(is_running: bool, status: Option<&ServerStatus>, unix_millis: u64, address: &str) -> Vec<Finding> {
    let create_finding = |is_blocking, condition: &str, action: &str| Finding {
        is_blocking,
        condition: condition.into(),
        action: action.into(),
    };
    let Some(status) = status.filter(|_| is_running) else {
        return vec![if is_running {
            create_finding(true, "the server is starting or joining", "if this lasts, read the server's log")
        } else {
            create_finding(true, "the server is not running", "start it with `qpost server run`")
        }];
    };
    let ServerStatus { connected_count, member_count, quorum, missing_row_count, retained_row_count, .. } = *status;
    let age_millis = unix_millis.saturating_sub(status.unix_millis);
    let idle_rounds = status.round.saturating_sub(status.last_committed_round.unwrap_or(0));
    let reason = status.waiting_reason.as_deref().unwrap_or("no attempt has reported a cause");

    let blocking_finding = if age_millis / STALE_ROUNDS > status.round_millis {
        let condition = format!("the server has not reported for {} s", age_millis / 1000);
        Some(create_finding(true, &condition, "check for a full disk or a suspended process, then restart it"))
    } else if connected_count < quorum {
        let condition =
            format!("{connected_count} of {member_count} members are connected, but a round needs {quorum}");
        let action = format!("check that {address} is reachable from outside; if it is, other servers are down");
        Some(create_finding(true, &condition, &action))
    } else if !status.is_caught_up {
        Some(create_finding(true, "the server is catching up with the ledger", "wait"))
    } else if !status.is_member {
        let action = "wait a few rounds; if this lasts, ask the organizer whether the server was revoked";
        Some(create_finding(true, "the server is not in the membership", action))
    } else if idle_rounds > STALE_ROUNDS {
        let condition = format!("no round has committed for {idle_rounds} rounds: {reason}");
        Some(create_finding(true, &condition, "check this machine's clock, then tell the organizer"))
    } else if status.rounds_served == 0 {
        let action = "wait two rounds; if this lasts, check this machine's clock and bandwidth";
        Some(create_finding(true, "the server has not yet taken part in a committed round", action))
    } else {
        None
    };

    let mut findings = Vec::from_iter(blocking_finding);
    if status.is_member && !status.is_key_holder {
        findings.push(create_finding(false, "the server serves clients only from the next epoch", "wait"));
    }
    if missing_row_count > 0 {
        let condition = format!("the server lacks {missing_row_count} of {retained_row_count} dropbox rows");
        findings.push(create_finding(
            false,
            &condition,
            "keep it running; it answers polls for the windows that it holds",
        ));
    }
    findings
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_healthy_status;

    fn list_changed_findings(change: fn(&mut ServerStatus)) -> Vec<Finding> {
        let mut status = create_healthy_status();
        let unix_millis = status.unix_millis;
        change(&mut status);
        list_findings(true, Some(&status), unix_millis, "127.0.0.1:7400")
    }

    #[test]
    fn each_fault_gives_one_finding() {
        let assert_finding = |change, is_blocking: bool, expected: &str| {
            let findings = list_changed_findings(change);
            assert!(
                matches!(&findings[..], [f] if f.is_blocking == is_blocking && f.condition.contains(expected)),
                "{findings:?}"
            );
        };
        assert_eq!(list_changed_findings(|_| {}), []);
        assert_finding(|status| status.unix_millis = 0, true, "has not reported");
        assert_finding(|status| status.connected_count = 1, true, "1 of 10 members");
        assert_finding(|status| status.is_caught_up = false, true, "catching up");
        assert_finding(|status| status.is_member = false, true, "not in the membership");
        assert_finding(|status| status.last_committed_round = Some(2), true, "for 8 rounds");
        assert_finding(|status| status.rounds_served = 0, true, "not yet taken part");
        assert_finding(|status| status.is_key_holder = false, false, "next epoch");
        assert_finding(|status| status.missing_row_count = 4, false, "lacks 4 of 9");
    }

    #[test]
    fn status_of_a_stopped_server_is_not_trusted() {
        let status = create_healthy_status();
        let findings = list_findings(false, Some(&status), status.unix_millis, "127.0.0.1:7400");
        assert_eq!(findings[0].condition, "the server is not running");
    }
}
