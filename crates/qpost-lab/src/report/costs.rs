//! The servers' traffic and CPU time per round.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qpost_server::ByteCounts;
use serde::Serialize;

use super::{Spread, StepBytes};
use crate::record::{Observation, Record, Usage};

/// Each server's means per round, over a group of servers. Bytes are those sent or received, whichever are more.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct GroupCosts {
    /// The servers of the group.
    pub server_count: usize,
    /// At the sockets, with repair.
    pub socket_bytes: Spread,
    /// The mean of those over the servers.
    pub mean_socket_bytes: f64,
    /// At the sockets, without the payloads of repair.
    pub socket_bytes_without_repair: Spread,
    /// With the TCP and IP headers, acknowledgements and retransmissions. 0 in a simulation.
    pub ip_bytes: Spread,
    /// The IP packets. 0 in a simulation.
    pub sent_packets: Spread,
    /// User plus system time. 0 in a simulation.
    pub cpu_seconds: Spread,
}

impl GroupCosts {
    pub(super) fn from_servers<'a>(servers: impl Iterator<Item = &'a ServerCosts> + Clone) -> Self {
        let summarize_counts = |get_count: fn(&ServerCosts) -> u64| {
            Spread::from_samples(
                servers.clone().map(|server| server.divide_by_rounds(get_count(server) as f64).round()),
            )
        };
        Self {
            server_count: servers.clone().count(),
            socket_bytes: Spread::from_samples(servers.clone().map(ServerCosts::get_bytes_per_round)),
            mean_socket_bytes: (servers.clone().map(ServerCosts::get_bytes_per_round).sum::<f64>()
                / servers.clone().count().max(1) as f64)
                .round(),
            socket_bytes_without_repair: summarize_counts(ServerCosts::count_bytes_without_repair),
            ip_bytes: summarize_counts(|server| server.ip_bytes.sent.max(server.ip_bytes.received)),
            sent_packets: summarize_counts(|server| server.sent_packets),
            cpu_seconds: Spread::from_samples(
                servers.clone().map(|server| server.divide_by_rounds(server.cpu_seconds)),
            ),
        }
    }
}

fn add_difference(total: &mut ByteCounts, start: ByteCounts, end: ByteCounts) {
    total.sent += end.sent.saturating_sub(start.sent);
    total.received += end.received.saturating_sub(start.received);
}

/// What one server used, over all its processes.
#[derive(Default)]
pub(super) struct ServerCosts {
    pub was_newcomer: bool,
    round_count: u64,
    socket_bytes: ByteCounts,
    ip_bytes: ByteCounts,
    sent_packets: u64,
    received_repair_bytes: u64,
    pub cpu_seconds: f64,
    pub peak_rss_bytes: u64,
    bytes_by_step: BTreeMap<String, u64>,
}

impl ServerCosts {
    fn add_interval(&mut self, start: &Usage, end: &Usage) {
        self.round_count += end.round.saturating_sub(start.round);
        self.was_newcomer |= start.is_newcomer;
        add_difference(&mut self.socket_bytes, start.socket_bytes, end.socket_bytes);
        add_difference(&mut self.ip_bytes, start.ip_traffic.bytes, end.ip_traffic.bytes);
        self.sent_packets += end.ip_traffic.sent_packets.saturating_sub(start.ip_traffic.sent_packets);
        self.received_repair_bytes += end.received_repair_bytes.saturating_sub(start.received_repair_bytes);
        self.cpu_seconds += end.cpu_seconds - start.cpu_seconds;
        self.peak_rss_bytes = self.peak_rss_bytes.max(end.peak_rss_bytes);
        for (step, bytes) in &end.sent_bytes_by_step {
            let start_bytes = start.sent_bytes_by_step.get(step).copied().unwrap_or(0);
            *self.bytes_by_step.entry(step.clone()).or_default() += bytes.saturating_sub(start_bytes);
        }
    }

    pub fn divide_by_rounds(&self, total: f64) -> f64 {
        total / self.round_count.max(1) as f64
    }

    fn count_bytes_without_repair(&self) -> u64 {
        let sent_bytes = self.socket_bytes.sent.saturating_sub(self.bytes_by_step.get("repair").copied().unwrap_or(0));
        sent_bytes.max(self.socket_bytes.received.saturating_sub(self.received_repair_bytes))
    }

    pub fn get_bytes_per_round(&self) -> f64 {
        self.divide_by_rounds(self.socket_bytes.sent.max(self.socket_bytes.received) as f64).round()
    }

    fn get_step_bytes_per_round(&self, step: &str) -> f64 {
        self.divide_by_rounds(self.bytes_by_step.get(step).copied().unwrap_or(0) as f64)
    }
}

/// Sums each server's counters from the middle of the first of the network's `rounds` to the middle of the round after the
/// last. That interval holds the submissions and the computation of exactly those rounds.
/// The time between two samples counts only if `is_included` holds for the first.
pub(super) fn sum_server_costs(
    record: &Record,
    rounds: &Range<u64>,
    is_included: fn(&Usage) -> bool,
) -> Vec<ServerCosts> {
    let measured_rounds = rounds.start..=rounds.end;
    let mut previous_samples: BTreeMap<usize, Usage> = BTreeMap::new();
    let mut costs: BTreeMap<usize, ServerCosts> = BTreeMap::new();
    for (_, observation) in &record.observations {
        let Observation::Usage(usage) = observation else { continue };
        if !measured_rounds.contains(&usage.round) {
            continue;
        }
        if usage.is_process_start {
            // The interval starts at zero, so that catching up before the first status is counted.
            previous_samples
                .insert(usage.server, Usage { round: usage.round, is_newcomer: usage.is_newcomer, ..Usage::default() });
        } else if let Some(previous) = previous_samples.insert(usage.server, usage.clone()).filter(is_included) {
            costs.entry(usage.server).or_default().add_interval(&previous, usage);
        }
    }
    costs.into_values().collect()
}

/// Returns the bytes that the servers sent per round, each weighted by the rounds in which it ran.
pub(super) fn compute_mean_sent_bytes(costs: &[ServerCosts]) -> f64 {
    let round_count: u64 = costs.iter().map(|server| server.round_count).sum();
    (costs.iter().map(|server| server.socket_bytes.sent).sum::<u64>() as f64 / round_count.max(1) as f64).round()
}

pub(super) fn compute_step_bytes(costs: &[ServerCosts]) -> BTreeMap<String, StepBytes> {
    let busiest = costs.iter().max_by(|left, right| left.get_bytes_per_round().total_cmp(&right.get_bytes_per_round()));
    let steps: BTreeSet<&String> = costs.iter().flat_map(|server| server.bytes_by_step.keys()).collect();
    let compute_bytes = |step: &str| StepBytes {
        mean: (costs.iter().map(|server| server.get_step_bytes_per_round(step)).sum::<f64>() / costs.len() as f64)
            .round(),
        busiest: busiest.map_or(0.0, |server| server.get_step_bytes_per_round(step).round()),
    };
    steps.into_iter().map(|step| (step.clone(), compute_bytes(step))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{IpTraffic, Shard, Timeline};
    use crate::report::Report;
    use crate::workload::Header;

    #[test]
    fn newcomers_count_separately_and_only_while_they_repair() {
        let timeline = Timeline { genesis_unix_millis: 0, round_millis: 1000, first_round: 0 };
        let mut record = Record::new(Header::from_sizes("", 10, 2, 4), timeline, Shard::WHOLE);
        for round in 0..=4 {
            let repair_bytes = 500 * round.min(2);
            let socket_bytes = ByteCounts { sent: 100 * round + repair_bytes, received: 90 * round };
            let ip_traffic =
                IpTraffic { bytes: ByteCounts { sent: 400 * round, received: 0 }, sent_packets: 7 * round };
            let sent_bytes_by_step = [("repair".to_owned(), repair_bytes)].into();
            let established = Usage { round, socket_bytes, ip_traffic, sent_bytes_by_step, ..Usage::default() };
            let newcomer = Usage {
                server: 1,
                round,
                is_newcomer: round < 2,
                socket_bytes: ByteCounts { sent: 70 * round, received: 80 * round + repair_bytes },
                received_repair_bytes: repair_bytes,
                ..Usage::default()
            };
            record.observations.extend([established, newcomer].map(|usage| (0, Observation::Usage(usage))));
        }
        let report = Report::from_run(&record, &record.assemble_history());
        let list_maxima = |group: &GroupCosts| {
            assert_eq!(group.server_count, 1);
            [group.socket_bytes, group.socket_bytes_without_repair, group.ip_bytes, group.sent_packets]
                .map(|spread| spread.max)
        };
        assert_eq!(list_maxima(&report.established_servers), [350.0, 100.0, 400.0, 7.0]);
        assert_eq!(list_maxima(&report.newcomers), [580.0, 80.0, 0.0, 0.0]);
        let later_report = Report::from_rounds(&record, &record.assemble_history(), 2..4);
        assert_eq!(later_report.established_servers.mean_socket_bytes, 90.0);
    }
}
