//! The texts that the status page and `qpost network status` share.

use std::cmp::Reverse;
use std::time::Duration;

use indicatif::HumanDuration;
use qpost_protocol::Round;

use super::health::{NetworkHealth, NetworkTotals};
use super::servers::{ServerHealth, ServerState};

/// The most former members that are listed. Churn adds hundreds in a day.
const MAX_LISTED_DEPARTURES: usize = 500;

impl NetworkHealth {
    /// Returns the main figures as pairs of a label and a value.
    pub fn describe_figures(&self) -> Vec<(&'static str, String)> {
        let mut figures = Vec::new();
        if let Some(totals) = &self.totals {
            let NetworkTotals { member_count, quorum, dropbox_bytes, storage_budget_bytes, .. } = *totals;
            let (used, budget) =
                (indicatif::DecimalBytes(dropbox_bytes), indicatif::DecimalBytes(storage_budget_bytes));
            let commit = totals.last_committed_round.map_or("none".into(), |round| round.to_string());
            let live_count = self.count_available_servers(totals);
            let stopped = match self.count_servers(|state| *state == ServerState::Stopped) {
                0 => String::new(),
                count => format!("; {count} more stopped"),
            };
            let shortage = if self.is_outage() { "too many have failed" } else { "not known yet" };
            let describe_margin = |spare_count: Option<usize>, subject: &str, quorum: usize| {
                let spare = spare_count.map_or(shortage.to_owned(), |count| format!("{count} more"));
                format!("{spare}; {subject} needs {quorum}")
            };
            let reading_margin = match self.reading_spare_count {
                Some(count) => format!("{count} more; {} must hold all rows", totals.reply_quorum),
                None => format!("none; fewer than {} hold all rows", totals.reply_quorum),
            };
            let retention = Duration::from_millis(totals.retention_rounds.saturating_mul(self.round_millis));
            figures.extend([
                ("live servers", format!("{live_count} of {member_count} members{stopped}")),
                ("servers that may fail", describe_margin(self.spare_count, "a round", quorum)),
                ("before old mail waits", reading_margin),
                ("before a restart", describe_margin(self.ledger_spare_count, "the ledger", totals.ledger_quorum)),
                ("round", format!("{} in epoch {}; last committed: {commit}", self.round, self.epoch)),
                ("storage per server", format!("{used} of {budget}")),
                ("unread mail is kept for", describe_duration(retention)),
            ]);
        }
        let limited_servers =
            self.servers.iter().filter(|server| server.is_traffic_limited && !server.state.has_left());
        if let count @ 1.. = limited_servers.filter(|server| !server.is_paused()).count() {
            figures.push((
                "near a traffic limit",
                format!("{count} of the members, which ask for light work and may pause"),
            ));
        }
        figures.push(("privacy threshold", format!("any {} servers learn nothing", self.threshold)));
        let durations = self.list_durations_millis();
        if let (Some(first), Some(last)) = (self.rounds.first(), self.rounds.last()) {
            let unknown = match last.round - first.round + 1 - self.rounds.len() as u64 {
                0 => String::new(),
                count => format!("; no record of {count} more"),
            };
            figures.push(("recent rounds", format!("{} of {} committed{unknown}", durations.len(), self.rounds.len())));
        }
        if let (Some(&median), Some(&max)) = (durations.get(durations.len() / 2), durations.last()) {
            let (median, max) = (median as f64 / 1000.0, max as f64 / 1000.0);
            figures.push(("deadline to commit", format!("median {median:.2} s, maximum {max:.2} s")));
        }
        if let Some(outage) = self.queries.iter().rfind(|query| query.is_outage) {
            let age = if self.is_outage() { "now".to_owned() } else { self.describe_round_age(outage.round) };
            figures.push(("latest outage", age));
        }
        figures.push(("reports", format!("from {} of the epoch's {} servers", self.report_count, self.holder_count)));
        figures
    }

    /// Returns one sentence that states whether mail is delivered.
    pub fn describe_verdict(&self) -> &'static str {
        match &self.totals {
            None => "The state of the network is unknown.",
            Some(_) if self.is_delivering == Some(false) => "The network is not delivering mail.",
            Some(totals) if totals.is_storage_full() => "The network delivers saved mail, but refuses new mail.",
            Some(_) if self.alerts.is_empty() => "The network is delivering mail.",
            Some(_) => "The network is delivering mail, but needs attention.",
        }
    }

    /// Returns the failed members, the latest departures and then the other members, and the number of servers omitted.
    pub fn list_servers_by_urgency(&self) -> (Vec<&ServerHealth>, usize) {
        let (mut servers, members): (Vec<_>, Vec<_>) = self.servers.iter().partition(|server| server.state.has_left());
        servers.sort_by_key(|server| Reverse(server.departure_round));
        servers.truncate(MAX_LISTED_DEPARTURES);
        servers.extend(members);
        servers.sort_by_key(|server| match &server.state {
            state if state.is_unavailable() => 0,
            ServerState::Stopped => 2,
            ServerState::Healthy if !server.is_traffic_limited => 3,
            ServerState::Retired => 4,
            _ => 1,
        });
        let omitted_count = self.servers.len() - servers.len();
        (servers, omitted_count)
    }

    /// Returns when `server` last answered this monitor, or else when it left the membership.
    pub fn describe_last_seen(&self, server: &ServerHealth) -> String {
        match (server.last_seen_unix_millis, server.departure_round) {
            (Some(unix_millis), _) if unix_millis >= self.unix_millis => "now".to_owned(),
            (Some(unix_millis), _) => describe_age(self.unix_millis - unix_millis),
            (None, Some(round)) => format!("at least {}", self.describe_round_age(round)),
            (None, None) => "not by this monitor".to_owned(),
        }
    }

    fn describe_round_age(&self, round: Round) -> String {
        describe_age(self.round.saturating_sub(round).saturating_mul(self.round_millis))
    }
}

fn describe_age(millis: u64) -> String {
    format!("{} ago", describe_duration(Duration::from_millis(millis)))
}

fn describe_duration(duration: Duration) -> String {
    match duration.as_secs() / (24 * 3600) {
        day_count @ 2.. => format!("{day_count} days"),
        _ => HumanDuration(duration).to_string(),
    }
}
