//! The conditions that need the organizer's attention.

use std::collections::BTreeMap;

use qpost_protocol::codec::PROTOCOL_VERSION;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::parameters::{MAX_LEDGER_LEAD_ROUNDS, MIN_SERVERS, get_round_quorum, get_threshold};
use qpost_protocol::query::AdmissionList;
use qpost_protocol::revocation::OnlineRevocation;
use serde::Serialize;

use super::health::{NetworkHealth, NetworkTotals, RoundOutcome};
use super::servers::ServerState;

/// The age of the latest commit above which the network counts as stalled. A healthy one has 1 or 2.
const STALLED_ROUNDS: u64 = 4;
/// The latest rounds in which aborts are counted.
const ABORT_WINDOW_ROUNDS: usize = 20;
/// Churn keeps a few servers of a large network failing, so a warning needs more than one member in this many.
const CHURN_DIVISOR: usize = 50;
/// The rounds after which the ledger knows that a server has stopped. In a stall it probes the members every 20 rounds.
pub(crate) const STOP_DETECTION_ROUNDS: u64 = 25;
const MAX_NAMED_CLIENTS: usize = 10;
const EXPIRY_WARNING_DAYS: u64 = 14;
const REPAIR_ACTION: &str = "keep the servers running until they have repaired their rows, and replace none meanwhile; if the \
                             missing rows do not decrease although no absent server can return, see `qpost network restart`";
const DAY_MILLIS: u64 = 24 * 3600 * 1000;

/// How urgent an alert is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Mail is not delivered, or the monitor cannot tell whether it is.
    Critical,
    /// Mail is delivered, but that is at risk.
    Warning,
}

impl Severity {
    /// Returns the name in lower case.
    pub fn get_label(self) -> &'static str {
        if self == Self::Critical { "critical" } else { "warning" }
    }
}

/// One thing that the organizer should act on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Alert {
    /// How urgent it is.
    pub severity: Severity,
    /// What is the case.
    pub condition: String,
    /// What the organizer should do.
    pub action: String,
}

/// Returns the steps that lower t to `threshold`. No order lowers it below the members of one operator, so each larger
/// operator first stops servers. Returns `None` if too few would remain to decide the order, or to run rounds.
fn describe_threshold_order(health: &NetworkHealth, totals: &NetworkTotals, threshold: usize) -> Option<String> {
    let mut counts = BTreeMap::new();
    for name in health.servers.iter().filter(|server| server.state.has_answered()).flat_map(|server| &server.operator) {
        counts.entry(name.to_lowercase()).or_insert((name, 0)).1 += 1;
    }
    counts.retain(|_, &mut (_, count)| count > threshold);
    let remaining_count = totals.live_count.saturating_sub(counts.values().map(|(_, count)| count - threshold).sum());
    let min_count = match totals.live_count < totals.quorum {
        true => get_round_quorum(remaining_count.min(health.servers.len()), threshold).max(totals.ledger_quorum),
        false => totals.quorum,
    };
    let describe_stop =
        |(name, count): &(_, usize)| format!("have {name:?} stop {} of its {count} servers, then ", count - threshold);
    let wait = if counts.is_empty() { String::new() } else { format!("wait {STOP_DETECTION_ROUNDS} rounds, then ") };
    (remaining_count >= min_count).then(|| {
        format!(
            "{}{wait}submit the order of `qpost network set-parameters --min-threshold {threshold} --dir organizer --output order.txt`",
            String::from_iter(counts.values().map(describe_stop))
        )
    })
}

/// Returns whether `live_count` is at least a fifth below the size that has set t.
fn has_lost_a_fifth(health: &NetworkHealth, live_count: usize) -> bool {
    live_count <= health.threshold.saturating_mul(4)
}

/// t never falls by itself, and a round needs over 3t servers. So a network stops once it has lost 40% of its peak size.
/// This warns from 10% on, for as long as the servers can still decide the order.
fn find_shrinkage_alert(health: &NetworkHealth) -> Option<Alert> {
    let (totals @ &NetworkTotals { live_count, member_count, quorum, .. }, threshold) =
        (health.totals.as_ref()?, health.threshold);
    let is_stalled = live_count < quorum;
    // The order removes the absent members that the floor has kept.
    let remaining_count = member_count - health.count_absent_members(totals);
    let has_shrunk = remaining_count.saturating_mul(2) <= threshold.saturating_mul(9)
        || has_lost_a_fifth(health, live_count)
        || is_stalled;
    let suited_threshold = get_threshold(remaining_count.max(MIN_SERVERS));
    let has_consensus = live_count >= totals.ledger_quorum;
    if !(has_shrunk && has_consensus && suited_threshold < threshold) {
        return None;
    }
    let action = match (suited_threshold..threshold).find_map(|lower| describe_threshold_order(health, totals, lower)) {
        Some(steps) => {
            format!("add servers, or, if the absent ones are gone for good, let the threshold fall: {steps}")
        }
        // The alert of the stall names the remaining actions.
        None if is_stalled => return None,
        None => "add servers of further operators: the present ones run too many each for a lower threshold".into(),
    };
    Some(Alert {
        severity: if is_stalled { Severity::Critical } else { Severity::Warning },
        condition: format!(
            "the network has shrunk to {live_count} live servers, and its privacy threshold of {threshold} stops rounds below {quorum}"
        ),
        action,
    })
}

/// Names the clients whose revocation by a revoked online key awaits the organizer's decision.
pub(super) fn find_suspension_alert(admissions: &AdmissionList) -> Option<Alert> {
    let suspended =
        admissions.online_revocations.iter().filter(|(_, state)| matches!(state, OnlineRevocation::Suspended(_)));
    let mut targets = Vec::from_iter(suspended.map(|(target, _)| target));
    // The mailboxes of a client have consecutive identifiers.
    targets.dedup_by_key(|target| &target.name);
    let named_targets = targets.iter().take(MAX_NAMED_CLIENTS);
    let mut names = Vec::from_iter(named_targets.map(|target| format!("{:?} (id {})", target.name, target.id)));
    names
        .extend((targets.len() > MAX_NAMED_CLIENTS).then(|| format!("and {} more", targets.len() - MAX_NAMED_CLIENTS)));
    (!names.is_empty()).then(|| Alert {
        severity: Severity::Warning,
        condition: format!("clients are suspended, because no valid key confirms their revocation: {}", names.join(", ")),
        action: "run `qpost network import-members`, then for each `qpost network revoke --client-id ID` or `qpost network reinstate --client NAME`".into(),
    })
}

/// Reports an `epoch` without rendezvous names.
pub(super) fn find_rendezvous_alert(epoch: &Epoch) -> Option<Alert> {
    epoch.rendezvous.as_ref().is_none_or(|rendezvous| rendezvous.value.names.is_empty()).then(|| Alert {
        severity: Severity::Warning,
        condition:
            "the network has no rendezvous names, so a client cannot find it once all servers that it knows have left"
                .into(),
        action: "submit the order of `qpost network set-rendezvous`, with host names that you keep pointing to servers"
            .into(),
    })
}

fn count_idle_rounds(health: &NetworkHealth, totals: &NetworkTotals) -> u64 {
    health.round.saturating_sub(totals.last_committed_round.unwrap_or(0))
}

/// Returns the rounds by which the latest commit or epoch is ahead of the servers' clocks, if only wrong clocks explain them.
fn find_ledger_lead(health: &NetworkHealth, totals: &NetworkTotals) -> Option<u64> {
    let ledger_round = totals.last_committed_round.unwrap_or(0).max(health.epoch_first_round);
    ledger_round.checked_sub(health.report_round).filter(|&round_count| round_count > MAX_LEDGER_LEAD_ROUNDS)
}

pub(super) fn is_stalled(health: &NetworkHealth, totals: &NetworkTotals) -> bool {
    count_idle_rounds(health, totals) > STALLED_ROUNDS || find_ledger_lead(health, totals).is_some()
}

/// Returns the condition that keeps clients from sending or reading although rounds commit, and the action against it.
pub(super) fn find_client_outage(totals: &NetworkTotals) -> Option<(String, &'static str)> {
    let action = "ask a few volunteers for the output of `qpost server status`";
    if totals.is_certified_epoch_refused {
        let action = "if too many servers have lost their disks, see `qpost network restart`";
        Some((
            "the current epoch has no certificate or precedes a restart, so servers refuse every client".into(),
            action,
        ))
    } else if totals.lacks_row_holders {
        Some(("too few servers hold the recent dropbox rows, so clients read nothing".into(), REPAIR_ACTION))
    } else {
        let round_count = totals.idle_poll_round_count;
        (round_count > STALLED_ROUNDS).then(|| (format!("no poll has been answered for {round_count} rounds"), action))
    }
}

/// Counts the servers that stopped within a day, less those that the history shows to have been replaced.
fn count_lost_servers(health: &NetworkHealth, member_count: usize) -> usize {
    let first_round = health.round.saturating_sub(DAY_MILLIS / health.round_millis.max(1));
    let count_departures = |last_round| {
        let rounds = health.servers.iter().filter_map(|server| server.departure_round);
        rounds.filter(|round| (first_round..=last_round).contains(round)).count()
    };
    let sizes = health.queries.iter().filter_map(|query| Some((query.round, query.member_count?)));
    let initial_size = sizes.clone().next().map(|(round, size)| size.saturating_add(count_departures(round)));
    let peak_size = sizes.map(|(_, size)| size).chain(initial_size).max().unwrap_or(0);
    peak_size.saturating_sub(member_count).min(count_departures(u64::MAX))
}

fn list_total_alerts(health: &NetworkHealth, totals: &NetworkTotals) -> Vec<(Severity, String, &'static str)> {
    let NetworkTotals { member_count, quorum, .. } = *totals;
    let live_count = health.count_available_servers(totals);
    let mut alerts = Vec::new();
    match health.spare_count {
        // Its alert follows that of the outage which it causes.
        None if live_count >= quorum => {}
        None if !health.is_outage() => alerts.push((
            Severity::Critical,
            format!(
                "{live_count} servers are available to this machine, and a round needs {quorum}, but they report {} connected members",
                totals.live_count
            ),
            "ask again in two rounds; if rounds still commit, check the firewalls of the servers below and of this machine",
        )),
        None => alerts.push((
            Severity::Critical,
            format!("{live_count} servers are live, but a round needs {quorum}"),
            "ask the volunteers to restart their servers; if they are gone for good, see `qpost network restart`",
        )),
        Some(spare_count) if spare_count <= member_count / 10 || has_lost_a_fifth(health, live_count) => alerts.push((
            Severity::Warning,
            format!(
                "rounds stop if {} more of the {live_count} live servers fail, and no order can resume them once {} have",
                spare_count + 1,
                health.ledger_spare_count.map_or(0, |count| count + 1)
            ),
            "ask the volunteers to restart their servers, or invite more",
        )),
        Some(_) => {}
    }
    let unreachable_count = health.count_servers(|state| matches!(state, ServerState::Unreachable(_)));
    if unreachable_count > member_count / CHURN_DIVISOR {
        let condition = format!("no answer came from {unreachable_count} of the {member_count} members");
        alerts.push((Severity::Warning, condition, "ask their operators, listed below, to run `qpost server status`"));
    }
    let lost_count = count_lost_servers(health, member_count).saturating_add(health.count_absent_members(totals));
    if lost_count > member_count / CHURN_DIVISOR {
        let plural = if lost_count == 1 { "" } else { "s" };
        let condition = format!("the network has lost {lost_count} server{plural} within a day");
        let action = match health.servers.iter().filter(|server| server.is_paused()).count() {
            0 => "ask their operators, listed below, to restart or replace them",
            count if count < lost_count => {
                "those at their traffic limit return by themselves; ask the operators of the others, listed below, to restart or replace them"
            }
            _ => "they return by themselves when their monthly traffic limits reset; their operators can raise those",
        };
        alerts.push((Severity::Warning, condition, action));
    }
    let idle_rounds = count_idle_rounds(health, totals);
    let recent_rounds = &health.rounds[health.rounds.len().saturating_sub(ABORT_WINDOW_ROUNDS)..];
    let abort_count = recent_rounds.iter().filter(|round| round.outcome == RoundOutcome::Aborted).count();
    let action = "ask a few volunteers for the output of `qpost server status`";
    if let Some(round_count) = find_ledger_lead(health, totals) {
        let condition = format!("the ledger is {round_count} rounds ahead of the servers' clocks, so mail waits");
        let action =
            "have the volunteers enable NTP; if their clocks are correct, wait, or see `qpost network restart`";
        alerts.push((Severity::Critical, condition, action));
    } else if is_stalled(health, totals) {
        alerts.push((Severity::Critical, format!("no round has committed for {idle_rounds} rounds"), action));
    } else if let Some((condition, action)) = find_client_outage(totals) {
        alerts.push((Severity::Critical, condition, action));
    } else if abort_count > ABORT_WINDOW_ROUNDS / 10 {
        let condition = format!("{abort_count} of the last {} rounds aborted", recent_rounds.len());
        alerts.push((Severity::Warning, condition, action));
    }
    if health.spare_count.is_none() && live_count >= quorum {
        alerts.push((
            Severity::Critical,
            format!("{live_count} servers are live, but too few of them have their consensus logs or signer keys"),
            "ask the volunteers to start the absent servers; if those do not suffice, see `qpost network restart`",
        ));
    }
    if totals.lacks_complete_servers && !totals.lacks_row_holders {
        let condition = "too few servers hold all dropbox rows, so older mail may be unreadable";
        alerts.push((Severity::Warning, condition.into(), REPAIR_ACTION));
    }
    let action = "raise --storage-budget-bytes with `qpost network set-parameters`";
    match totals.required_budget_percent {
        _ if totals.is_storage_full() => {
            alerts.push((Severity::Critical, "storage is full, so new mail is refused".into(), action))
        }
        percent @ 80.. => alerts.push((
            Severity::Warning,
            format!("the minimum retention needs {percent}% of the storage budget"),
            action,
        )),
        _ => {}
    }
    alerts
}

pub(super) fn list_alerts(health: &NetworkHealth, expiry_unix_millis: u64) -> Vec<Alert> {
    let mut alerts = match &health.totals {
        Some(totals) => list_total_alerts(health, totals),
        None => vec![(
            Severity::Critical,
            format!(
                "{} of {} servers answered, but reliable figures need {}",
                health.report_count,
                health.count_servers(|state| !state.has_left()),
                health.threshold.saturating_mul(2).saturating_add(1)
            ),
            "check this machine's connection; if it works, the network is below its quorum",
        )],
    };
    if health.is_certificate_expired {
        let condition = format!("the certificate of epoch {} has expired, so clients send nothing", health.epoch);
        let action =
            "check this machine's clock; if too many servers have lost their disks, see `qpost network restart`";
        alerts.push((Severity::Critical, condition, action));
    }
    let total = health.count_servers(|state| !state.has_left());
    let former_count = health.outdated_former_count;
    if let count @ 1.. = former_count + health.count_servers(|state| matches!(state, ServerState::OtherVersion(_))) {
        let total = total + former_count;
        let condition = format!("{count} of {total} servers use another protocol version than {PROTOCOL_VERSION}");
        alerts.push((Severity::Warning, condition, "have all volunteers and this machine install the same release"));
    }
    if let count @ 1.. = health.count_servers(|state| matches!(state, ServerState::ClockOffset(_))) {
        let condition = format!("{count} of {total} servers have a wrong clock");
        alerts.push((Severity::Warning, condition, "ask their volunteers to enable NTP"));
    }
    if let days @ ..EXPIRY_WARNING_DAYS = expiry_unix_millis.saturating_sub(health.unix_millis) / DAY_MILLIS {
        let condition = format!("the monitoring credential expires within {} days", days + 1);
        alerts.push((Severity::Warning, condition, "sign a new one with `qpost network authorize-monitor`"));
    }
    let alerts =
        alerts.into_iter().map(|(severity, condition, action)| Alert { severity, condition, action: action.into() });
    let mut alerts: Vec<Alert> = find_shrinkage_alert(health).into_iter().chain(alerts).collect();
    alerts.sort_by_key(|alert| alert.severity);
    alerts
}
