//! What a server's operator should fix, derived from the server's status.

use qpost_protocol::codec::PROTOCOL_VERSION;
use qpost_protocol::parameters::MAX_LEDGER_LEAD_ROUNDS;
use qpost_protocol::wire::Refusal;
use qpost_server::{ContactSummary, FINAL_REFUSALS, PROBE_BYTES, Pipeline, REACHABILITY_ACTION, ServerStatus};
use serde::Serialize;

use super::{TrafficBudget, TrafficMode};

/// The rounds without a status, or without a commit, after which the absence is reported.
pub(super) const STALE_ROUNDS: u64 = 3;
/// The rounds without an inbound probe, of two per round, after which the server counts as unreachable.
const UNREACHABLE_ROUNDS: u64 = 5;
const LOW_DISK_BYTES: u64 = 1_000_000_000;

/// One thing that the operator should know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Finding {
    /// Whether the server does not serve rounds or clients because of it.
    pub is_blocking: bool,
    /// What is the case.
    pub condition: String,
    /// What the operator should do.
    pub action: String,
}

fn create_problem(condition: impl Into<String>, action: impl Into<String>) -> Finding {
    Finding { is_blocking: true, condition: condition.into(), action: action.into() }
}

fn create_note(condition: impl Into<String>, action: impl Into<String>) -> Finding {
    Finding { is_blocking: false, ..create_problem(condition, action) }
}

fn create_refusal_problem(refusal: Refusal) -> Finding {
    create_problem(format!("the network refuses this server: {refusal}"), "ask the organizer")
}

/// Returns the clock offset above which a server is told to correct its clock.
pub(crate) fn get_clock_tolerance_millis(round_millis: u64) -> u64 {
    (round_millis / 30).max(1000)
}

/// Returns whether other servers have dialed this one recently, or `None` if that is not known. No probe is
/// expected while the server is outside the membership, or most members are down.
pub(super) fn find_reachability(status: &ServerStatus) -> Option<bool> {
    let max_age_millis = UNREACHABLE_ROUNDS.saturating_mul(status.round_millis);
    let is_recent = |unix_millis: u64| status.unix_millis.abs_diff(unix_millis) <= max_age_millis;
    if status.contacts.rounds_without_inbound >= UNREACHABLE_ROUNDS {
        Some(false)
    } else if status.contacts.last_inbound_unix_millis.is_some_and(is_recent) {
        Some(true)
    } else {
        status.waiting_reason.as_ref().filter(|reason| reason.ends_with(REACHABILITY_ACTION)).map(|_| false)
    }
}

/// Returns what the probes show. A blocking finding explains the other symptoms.
fn list_contact_findings(contacts: &ContactSummary, round_millis: u64) -> Vec<Finding> {
    let mut findings = Vec::new();
    if let Some(refusal) = contacts.refusal {
        findings.push(create_refusal_problem(refusal));
    }
    if let Some(&version) = contacts.other_versions.iter().max() {
        let (count, total) = (contacts.other_versions.len(), contacts.answered_count);
        findings.push(Finding {
            is_blocking: 2 * count > total,
            condition: format!(
                "{count} of {total} probed servers use protocol version {version}, but this release uses version \
                 {PROTOCOL_VERSION}"
            ),
            action: "ask the organizer which release the network runs, and install it".into(),
        });
    }
    let tolerance_millis = get_clock_tolerance_millis(round_millis);
    if let Some(offset) = contacts.clock_offset_millis.filter(|offset| offset.unsigned_abs() > tolerance_millis) {
        let (seconds, direction) =
            (offset.unsigned_abs() as f64 / 1000.0, if offset > 0 { "ahead of" } else { "behind" });
        findings.push(Finding {
            // Clients submit in the second half of a round, so an offset of that order misses their submissions.
            is_blocking: offset.unsigned_abs() > round_millis / 4,
            condition: format!("this machine's clock is {seconds:.1} s {direction} the other servers'"),
            action: "enable NTP, for example with `timedatectl set-ntp true`".into(),
        });
    }
    findings
}

/// Returns the first reason that a running server takes no part in rounds.
fn find_round_problem(status: &ServerStatus) -> Option<Finding> {
    let ServerStatus { connected_count, member_count, quorum, .. } = *status;
    let idle_rounds = status.round.saturating_sub(status.last_committed_round.unwrap_or(0));
    let lead_rounds = status.last_committed_round.unwrap_or(0).saturating_sub(status.round);
    let reason = status.waiting_reason.as_ref().map_or(String::new(), |reason| format!(": {}", reason.escape_debug()));
    let is_isolated = !status.is_member || connected_count < quorum;
    Some(if let Some(cause) = reason.strip_suffix(REACHABILITY_ACTION).filter(|_| is_isolated) {
        create_problem(cause.trim_matches([':', ';', ' ']), REACHABILITY_ACTION)
    } else if let Some(refusal) =
        FINAL_REFUSALS.into_iter().find(|refusal| is_isolated && reason.ends_with(&refusal.to_string()))
    {
        create_refusal_problem(refusal)
    } else if !status.is_member && reason.contains(&Refusal::OperatorLimit.to_string()) {
        let action = "keep the server running, and ask the organizer to invite servers of other operators";
        create_problem(format!("the server cannot join, because {}", Refusal::OperatorLimit), action)
    } else if !status.is_member {
        let action = "wait a few rounds; if this lasts, send this output to the organizer";
        create_problem(format!("the server is not in the membership{reason}"), action)
    } else if connected_count < quorum {
        create_problem(
            format!("{connected_count} of {member_count} members are connected, but a round needs {quorum}{reason}"),
            "check this machine's network connection; if it works, other servers are down, so keep this one running",
        )
    } else if !status.is_caught_up {
        create_problem("the server is catching up with the ledger", "wait")
    } else if lead_rounds > MAX_LEDGER_LEAD_ROUNDS {
        let condition = format!("the ledger is {lead_rounds} rounds ahead of this machine's clock");
        create_problem(condition, "check the clock; if it is correct, send this output to the organizer")
    } else if idle_rounds > STALE_ROUNDS {
        let condition = format!("no round has committed for {idle_rounds} rounds{reason}");
        create_problem(condition, "keep the server running, and send this output to the organizer")
    } else if let Some(reason) = reason
        .strip_prefix(": ")
        .filter(|reason| reason.contains("no current certificate") || reason.contains("rounds ahead"))
    {
        create_problem(reason, "keep the server running, and send this output to the organizer")
    } else if status.rounds_served == 0 {
        let action = "wait two rounds; if this lasts, check this machine's bandwidth and CPU load";
        create_problem("the server has not yet taken part in a committed round", action)
    } else if status.is_signer_key_needed {
        create_problem(
            "the server does not yet sign the certificates of epochs",
            "wait a few rounds before you replace another",
        )
    } else {
        return None;
    })
}

/// Returns the reason that a server which takes part in rounds does not answer all polls.
pub(super) fn find_poll_problem(status: &ServerStatus, last_complete_round: Option<u64>) -> Option<Finding> {
    let is_recent = |round: u64, max_age| round.abs_diff(status.round) <= max_age;
    let mut polls = status.attempts.iter().filter(|attempt| attempt.pipeline == Pipeline::Poll);
    // A round's polls are answered in the next one.
    let is_idle =
        status.idle_poll_round_count > STALE_ROUNDS + 1 || !polls.any(|attempt| is_recent(attempt.round, STALE_ROUNDS));
    if status.missing_row_count > status.lost_row_count && !last_complete_round.is_some_and(|round| is_recent(round, 1))
    {
        Some(create_problem("the server's repair is incomplete", "keep it running; if this lasts, tell the organizer"))
    } else if status.rounds_served > STALE_ROUNDS && is_idle {
        let action = "check this machine's clock, disk speed and CPU load, then restart the server";
        Some(create_problem("the server answers no polls", action))
    } else {
        None
    }
}

/// Returns the findings about a running server, most important first. `address` is its admitted address.
pub(super) fn list_status_findings(status: &ServerStatus, unix_millis: u64, address: &str) -> Vec<Finding> {
    let age_millis = unix_millis.saturating_sub(status.unix_millis);
    if age_millis / STALE_ROUNDS > status.round_millis {
        let condition = format!("the server has not reported for {} s", age_millis / 1000);
        return vec![create_problem(condition, "check for a full disk or a suspended process, then restart it")];
    }
    if let Some(cause) = &status.disk_failure {
        let condition = format!("the disk is full or failing: {cause}");
        return vec![create_problem(condition, "free space or replace the disk; the server resumes by itself")];
    }
    let mut findings = list_contact_findings(&status.contacts, status.round_millis);
    if findings.iter().all(|finding| !finding.is_blocking) {
        findings.extend(find_round_problem(status));
    }
    if status.contacts.rounds_without_inbound >= UNREACHABLE_ROUNDS {
        let rounds = status.contacts.rounds_without_inbound;
        findings.push(create_problem(
            format!("no server has reached {address} for {rounds} rounds, so clients cannot either"),
            REACHABILITY_ACTION,
        ));
    }
    // The state of a server without peers can be outdated, and its key can be locked.
    if status.is_member && !status.is_key_holder && status.connected_count >= status.quorum {
        findings.push(create_note("the server serves clients only from the next epoch", "wait"));
    }
    let waits = status.attempts.iter().flat_map(|attempt| &attempt.waits);
    let late_steps =
        Vec::from_iter(waits.filter(|wait| wait.late_servers.contains(&status.id)).map(|wait| &wait.step[..]));
    if late_steps.len() > 1 {
        findings.push(create_note(
            format!(
                "the last round continued without this server in the steps {}",
                late_steps.join(", ").escape_debug()
            ),
            "check this machine's bandwidth and CPU load, and set upload_mbit_per_second to its true upload speed",
        ));
    }
    if status.lost_row_count > 0 {
        findings.push(create_note(
            format!("too few running servers hold {} dropbox rows", status.lost_row_count),
            "keep the server running, and tell the organizer; the rows return with their servers",
        ));
    }
    if status.missing_row_count > status.lost_row_count {
        findings.push(create_note(
            format!("the server lacks {} of {} dropbox rows", status.missing_row_count, status.retained_row_count),
            "keep it running; it repairs them, and answers polls for the windows that it holds",
        ));
    }
    findings.sort_by_key(|finding| !finding.is_blocking);
    findings
}

/// Returns the findings about a running server that has no state of the ledger yet.
pub(super) fn list_joining_findings(contacts: &ContactSummary) -> Vec<Finding> {
    // The round length is unknown, so the default sets the clock tolerance.
    let mut findings = list_contact_findings(contacts, 60_000);
    if contacts.dialed_count > 0 && contacts.answered_count == 0 {
        findings.push(create_problem(
            format!("none of {} probed bootstrap servers answers", contacts.dialed_count),
            "check this machine's network connection; if it works, add a running server's endpoint to bootstrap in \
             server.toml",
        ));
    } else if contacts.dialed_count == 0 {
        findings.push(create_problem(
            "the server is starting, or knows no bootstrap server and waits for a member to dial its address",
            "if this lasts, read the server's log; after a change of address or a long absence, add a \
             running server's endpoint to bootstrap in server.toml",
        ));
    } else if findings.iter().all(|finding| !finding.is_blocking) {
        findings.insert(0, create_problem("the server is starting or joining", "if this lasts, read the server's log"));
    }
    findings
}

pub(super) fn create_stopped_finding() -> Finding {
    create_problem("the server is not running", "start it with `qpost server run`")
}

pub(super) fn find_traffic_finding(budget: &TrafficBudget) -> Option<Finding> {
    let action = "none; to help more, raise monthly_traffic_limit_gb in server.toml, and restart the server";
    match budget.mode {
        TrafficMode::Full => None,
        TrafficMode::Light => {
            Some(create_note("the server asks for light work, to stay within its monthly traffic limit", action))
        }
        TrafficMode::Paused => {
            let date = budget.reset_date;
            Some(create_problem(
                format!("the server has reached its monthly traffic limit, and resumes on {date}"),
                action,
            ))
        }
    }
}

pub(super) fn find_disk_finding(available_bytes: u64) -> Option<Finding> {
    let condition = format!("only {} of the disk is free", indicatif::DecimalBytes(available_bytes));
    // A server cannot write its status to a full disk.
    if available_bytes < PROBE_BYTES as u64 {
        return Some(create_problem(
            format!("the disk is full: {condition}"),
            "free space; the server resumes by itself",
        ));
    }
    (available_bytes < LOW_DISK_BYTES).then(|| create_note(condition, "free space; a full disk suspends the server"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_healthy_status;

    fn list_changed_findings(change: fn(&mut ServerStatus)) -> Vec<Finding> {
        let mut status = create_healthy_status();
        let unix_millis = status.unix_millis;
        change(&mut status);
        list_status_findings(&status, unix_millis, "127.0.0.1:7400")
    }

    fn assert_finding(findings: &[Finding], is_blocking: bool, expected: &str) {
        let is_expected =
            |finding: &Finding| finding.is_blocking == is_blocking && finding.condition.contains(expected);
        assert!(matches!(findings, [finding] if is_expected(finding)), "expected {expected:?}: {findings:?}");
    }

    #[test]
    fn each_fault_gives_one_finding() {
        let assert_change = |change, is_blocking, expected| {
            assert_finding(&list_changed_findings(change), is_blocking, expected);
        };
        assert_eq!(list_changed_findings(|_| {}), []);
        assert_change(|status| status.unix_millis = 0, true, "has not reported");
        assert_change(|status| status.connected_count = 1, true, "1 of 10 members");
        assert_change(|status| status.is_caught_up = false, true, "catching up");
        assert_change(|status| status.is_member = false, true, "not in the membership");
        assert_change(|status| status.last_committed_round = Some(2), true, "for 8 rounds");
        assert_change(|status| status.last_committed_round = Some(15), true, "the ledger is 5 rounds ahead");
        assert_change(
            |status| (status.is_member, status.waiting_reason) = (false, Some(Refusal::OperatorLimit.to_string())),
            true,
            "cannot join, because the operator already runs",
        );
        assert_change(|status| status.rounds_served = 0, true, "not yet taken part");
        assert_change(|status| status.is_signer_key_needed = true, true, "does not yet sign");
        assert_change(|status| status.is_key_holder = false, false, "next epoch");
        assert_change(|status| status.missing_row_count = 4, false, "lacks 4 of 9");
        assert_change(
            |status| status.contacts.rounds_without_inbound = 5,
            true,
            "no server has reached 127.0.0.1:7400",
        );
        assert_change(|status| status.contacts.clock_offset_millis = Some(-3000), false, "3.0 s behind");
        assert_change(|status| status.contacts.other_versions = vec![77], false, "1 of 9 probed servers use protocol");
    }

    #[test]
    fn cause_replaces_its_symptoms() {
        let assert_cause = |change: fn(&mut ServerStatus), expected| {
            let mut status = ServerStatus { connected_count: 1, is_caught_up: false, ..create_healthy_status() };
            change(&mut status);
            assert_finding(&list_status_findings(&status, status.unix_millis, "127.0.0.1:7400"), true, expected);
        };
        assert_cause(|status| status.contacts.other_versions = vec![77; 9], "protocol version 77");
        assert_cause(|status| status.contacts.clock_offset_millis = Some(300_000), "300.0 s ahead of");
        assert_cause(|status| status.contacts.refusal = Some(Refusal::Revoked), "revoked");
        assert_cause(|status| status.disk_failure = Some("no space".into()), "disk is full or failing: no space");
    }

    #[test]
    fn closed_port_replaces_the_counts_of_an_outdated_membership() {
        let findings = list_changed_findings(|status| {
            status.connected_count = 1;
            status.waiting_reason = Some(format!("3 of 3 servers cannot connect; {REACHABILITY_ACTION}"));
        });
        assert_eq!(findings, [create_problem("3 of 3 servers cannot connect", REACHABILITY_ACTION)]);
    }

    #[test]
    fn joining_server_names_what_prevents_the_join() {
        assert_finding(&list_joining_findings(&ContactSummary::default()), true, "knows no bootstrap server");
        assert!(
            format!("{:?}", list_joining_findings(&ContactSummary::default())).contains("bootstrap in server.toml")
        );
        let contacts = ContactSummary { dialed_count: 9, ..Default::default() };
        assert_finding(&list_joining_findings(&contacts), true, "none of 9");
        let contacts = ContactSummary { answered_count: 1, ..contacts };
        assert_finding(&list_joining_findings(&contacts), true, "starting or joining");
        assert_finding(&list_joining_findings(&ContactSummary { other_versions: vec![77], ..contacts }), true, "77");
    }

    #[test]
    fn full_disk_is_a_problem_without_a_status() {
        assert_finding(find_disk_finding(0).as_slice(), true, "the disk is full");
        assert_finding(find_disk_finding(PROBE_BYTES as u64).as_slice(), false, "of the disk is free");
    }

    #[test]
    fn server_does_not_help_while_it_refuses_clients_or_answers_no_polls() {
        let findings = list_changed_findings(|status| {
            status.waiting_reason = Some("the epoch has no current certificate: 7 of 10 signers".into());
        });
        assert_finding(&findings, true, "no current certificate");

        let mut status = create_healthy_status();
        assert_finding(find_poll_problem(&status, Some(10)).as_slice(), true, "answers no polls");
        let (pipeline, leader, waits) = (Pipeline::Poll, Some(status.id), Vec::new());
        status.attempts.push(qpost_server::AttemptTrace { pipeline, round: 9, index: 0, leader, waits });
        status.missing_row_count = 1;
        assert_eq!(find_poll_problem(&status, Some(9)), None);
        for last_complete_round in [None, Some(8)] {
            assert_finding(find_poll_problem(&status, last_complete_round).as_slice(), true, "repair is incomplete");
        }
    }

    #[test]
    fn server_does_not_help_while_its_poll_attempts_answer_nobody() {
        let (mut status, pipeline) = (create_healthy_status(), Pipeline::Poll);
        status.attempts.push(qpost_server::AttemptTrace {
            pipeline,
            round: 9,
            index: 0,
            leader: None,
            waits: Vec::new(),
        });
        status.idle_poll_round_count = 5;
        assert!(find_poll_problem(&status, Some(10)).is_some(), "a failed attempt counts as an answer");
    }

    #[test]
    fn lost_rows_are_no_incomplete_repair() {
        let (mut status, pipeline) = (create_healthy_status(), Pipeline::Poll);
        status.attempts.push(qpost_server::AttemptTrace {
            pipeline,
            round: 9,
            index: 0,
            leader: None,
            waits: Vec::new(),
        });
        (status.missing_row_count, status.lost_row_count) = (2, 2);
        assert_eq!(find_poll_problem(&status, None), None);
        assert_finding(&list_status_findings(&status, status.unix_millis, ""), false, "too few running servers hold 2");
        status.missing_row_count = 3;
        assert_finding(find_poll_problem(&status, None).as_slice(), true, "repair is incomplete");
    }

    /// The server may not have seen the block that removed it.
    #[test]
    fn revoked_or_replaced_server_is_not_told_to_wait() {
        for (refusal, is_member) in
            [(Refusal::Revoked, true), (Refusal::Revoked, false), (Refusal::SlotReassigned, true)]
        {
            let waiting_reason = Some(format!("cannot join through 127.0.0.1:7401: {refusal}"));
            let status = ServerStatus {
                is_member,
                is_key_holder: false,
                connected_count: 0,
                waiting_reason,
                ..create_healthy_status()
            };
            assert_eq!(list_status_findings(&status, status.unix_millis, ""), [create_refusal_problem(refusal)]);
        }
    }

    #[test]
    fn old_inbound_probe_does_not_show_reachability() {
        let mut status = create_healthy_status();
        status.contacts.last_inbound_unix_millis = Some(status.unix_millis);
        assert_eq!(find_reachability(&status), Some(true));
        // A server without a quorum of connections, or outside the membership, counts no rounds without a probe.
        status.unix_millis += 76 * status.round_millis;
        assert_eq!(find_reachability(&status), None);
        status.waiting_reason = Some(format!("3 of 3 servers cannot connect; {REACHABILITY_ACTION}"));
        assert_eq!(find_reachability(&status), Some(false));
    }
}
