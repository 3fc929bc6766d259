//! The measurements of a run. Costs and round figures exclude the warm-up and the drain.

mod backlog;
mod costs;
mod growth;
mod plot;
mod rounds;
mod time_table;
mod trend;

use std::collections::BTreeMap;
use std::ops::Range;

use qpost_protocol::parameters::FETCH_CELLS;
use qpost_server::AttemptTrace;
use serde::{Deserialize, Serialize};

pub use self::costs::GroupCosts;
use self::costs::{ServerCosts, compute_mean_sent_bytes, compute_step_bytes, sum_server_costs};
pub use self::growth::{Growth, MIN_SOAK_ROUNDS};
pub use self::plot::{Axis, Measurement, draw_cost_plot};
pub use self::rounds::{RoundSummary, RoundTable};
pub use self::time_table::{format_time_table, write_time_table};
pub use self::trend::TrendInterval;
use crate::check::{Presence, Verdict, check_history, list_resumptions, match_messages};
use crate::history::{Entry, History, Outcome};
use crate::record::{Observation, Record};

/// The median and maximum over servers or clients. Both are 0 without samples.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spread {
    /// The median.
    pub median: f64,
    /// The maximum.
    pub max: f64,
}

/// Nearest-rank percentiles. All are 0 without samples.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The maximum.
    pub max: f64,
}

/// Returns the nearest-rank percentile, or `None` without samples.
fn find_percentile(samples: impl IntoIterator<Item = f64>, percent: usize) -> Option<f64> {
    let mut samples = Vec::from_iter(samples);
    let index = (samples.len() * percent).div_ceil(100).checked_sub(1)?;
    Some(*samples.select_nth_unstable_by(index, f64::total_cmp).1)
}

impl Percentiles {
    fn from_samples(samples: impl IntoIterator<Item = f64>) -> Self {
        let samples = Vec::from_iter(samples);
        let get_percentile = |percent| find_percentile(samples.iter().copied(), percent).unwrap_or(0.0);
        Self { p50: get_percentile(50), p99: get_percentile(99), max: get_percentile(100) }
    }
}

impl Spread {
    fn from_samples(samples: impl IntoIterator<Item = f64>) -> Self {
        let Percentiles { p50, max, .. } = Percentiles::from_samples(samples);
        Self { median: p50, max }
    }
}

/// The payload bytes that a server sends per round in one protocol step.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct StepBytes {
    /// The mean over servers.
    pub mean: f64,
    /// On the server that has the maximum of `server_bytes_per_round`.
    pub busiest: f64,
}

/// How soon mail flowed again after 20% or more of the servers were killed or paused in one round.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Resumption {
    /// That round.
    pub round: u64,
    /// The servers that failed in it.
    pub failed_servers: usize,
    /// The online clients that had messages to send, all of one cell.
    pub sender_count: usize,
    /// The online recipients of their first messages.
    pub recipient_count: usize,
    /// Over the senders, the rounds until a message was delivered that was saved after `round`.
    pub sending_rounds: Percentiles,
    /// Over the recipients, the rounds until each read a message that was delivered after `round`.
    pub reading_rounds: Percentiles,
}

/// The report of a run.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    /// The workload's name.
    pub name: String,
    /// The founding servers.
    pub servers: usize,
    /// The clients.
    pub clients: usize,
    /// The workload's rounds.
    pub rounds: u64,
    /// The further rounds of the history.
    pub drain_rounds: u64,
    /// The length of a round.
    pub period_seconds: f64,
    /// All messages.
    pub messages_queued: usize,
    /// The messages that were read by the end of the drain.
    pub messages_read: usize,
    /// The rounds whose attempt the ledger committed.
    pub rounds_committed: usize,
    /// The other rounds.
    pub rounds_aborted: usize,
    /// The lowest threshold of any commit.
    pub privacy_threshold: usize,
    /// Each server's mean bytes sent or received at its sockets, whichever is larger.
    pub server_bytes_per_round: Spread,
    /// The bytes that all servers sent at their sockets, per server and round. `qpost plan` predicts it.
    pub mean_server_sent_bytes: f64,
    /// The servers that were no newcomers in any measured round.
    pub established_servers: GroupCosts,
    /// The other servers, in the rounds from the start of a process until it first has every row.
    pub newcomers: GroupCosts,
    /// Each client's mean bytes sent plus received at its sockets.
    pub client_bytes_per_round: Spread,
    /// Each server's mean user plus system time.
    pub server_cpu_seconds_per_round: Spread,
    /// The largest resident set of any server process.
    pub server_peak_rss_bytes: u64,
    /// From the submission deadline until the median server has applied the commit.
    pub round_seconds: Percentiles,
    /// Over the messages that were saved and delivered.
    pub saved_to_delivered_rounds: Percentiles,
    /// Over the messages that were read, absences of sender and recipient included.
    pub queued_to_read_rounds: Percentiles,
    /// Over the one-cell messages between online clients that waited behind no other mail.
    pub queued_to_read_rounds_without_backlog: Percentiles,
    /// The number of those messages.
    pub messages_without_backlog: usize,
    /// The latency of those of them whose recipient had no other message to read.
    pub queued_to_read_rounds_single_cell: Percentiles,
    /// One entry for each mass failure.
    pub resumptions: Vec<Resumption>,
    /// Payload bytes sent per server and round.
    pub bytes_per_step: BTreeMap<String, StepBytes>,
    /// The number of servers' reports of an aborted attempt, by phase and cause.
    pub abort_reasons: BTreeMap<String, usize>,
    /// How long each step of each attempt waited at its leader, and for which servers. Rounds are the workload's.
    pub attempts: Vec<AttemptTrace>,
    /// Each round, with those of the warm-up and the drain.
    pub round_summaries: RoundTable,
    /// The resources and the round time over the course of the workload.
    pub trend: Vec<TrendInterval>,
    /// The checker's result.
    pub verdict: Verdict,
}

fn list_attempts(record: &Record) -> Vec<AttemptTrace> {
    let traces = record.observations.iter().filter_map(|(_, observation)| match observation {
        Observation::AttemptLed(trace) => {
            Some(AttemptTrace { round: record.timeline.to_workload_round(trace.round)?, ..trace.clone() })
        }
        _ => None,
    });
    traces.collect()
}

impl Report {
    /// Measures and checks a run. `history` is that of `record`.
    pub fn from_run(record: &Record, history: &History) -> Self {
        Self::from_rounds(record, history, 0..record.header.rounds)
    }

    /// Like [`Self::from_run`], with the costs and round figures of only the `selected_rounds` of the workload.
    pub fn from_rounds(record: &Record, history: &History, selected_rounds: Range<u64>) -> Self {
        let (timeline, rounds) = (record.timeline, record.header.rounds);
        let measured_rounds = timeline.first_round.saturating_add(selected_rounds.start)
            ..timeline.first_round.saturating_add(selected_rounds.end);
        let mut outcomes = Vec::new();
        let mut client_totals: BTreeMap<usize, (u64, u64)> = BTreeMap::new();
        for entry in history.entries.iter().filter(|entry| selected_rounds.contains(&entry.get_round())) {
            match *entry {
                Entry::Round { outcome, .. } => outcomes.push(outcome),
                Entry::Traffic { client, bytes_sent, bytes_received, .. } => {
                    let (byte_count, round_count) = client_totals.entry(client).or_default();
                    *byte_count += bytes_sent + bytes_received;
                    *round_count += 1;
                }
                _ => {}
            }
        }
        let mut abort_reasons = BTreeMap::new();
        for (_, observation) in &record.observations {
            if let Observation::Aborted { round, phase, reason, .. } = observation
                && measured_rounds.contains(round)
            {
                *abort_reasons.entry(format!("{phase:?}: {reason}")).or_default() += 1;
            }
        }
        let commits = record.group_commits();
        let commits = commits.range(measured_rounds.clone());
        let round_seconds = BTreeMap::from_iter(commits.clone().map(|(round, reports)| {
            let deadline = timeline.to_unix_millis((round - timeline.first_round + 1) as f64);
            (round - timeline.first_round, reports[reports.len() / 2].0.saturating_sub(deadline) as f64 / 1000.0)
        }));
        let conversations = match_messages(history, &mut Verdict::default());
        let messages = conversations.values().flatten();
        let presence = Presence::from_events(history.iter_events());
        let costs = sum_server_costs(record, &measured_rounds, |_| true);
        let [latencies_without_backlog, single_cell_latencies] = [FETCH_CELLS, 1]
            .map(|max_cells| backlog::list_latencies_without_backlog(&conversations, &presence, max_cells));
        let summarize_delays =
            |delays: BTreeMap<usize, u64>| Percentiles::from_samples(delays.into_values().map(|delay| delay as f64));
        let resumptions = list_resumptions(history, &conversations, &presence).into_iter().map(|each| Resumption {
            round: each.round,
            failed_servers: each.failure_count,
            sender_count: each.sending_delays.len(),
            recipient_count: each.reading_delays.len(),
            sending_rounds: summarize_delays(each.sending_delays),
            reading_rounds: summarize_delays(each.reading_delays),
        });
        let verdict = check_history(history);
        Self {
            name: record.header.name.clone(),
            servers: record.header.servers,
            clients: record.header.clients,
            rounds,
            drain_rounds: record.round_count.saturating_sub(rounds),
            period_seconds: timeline.round_millis as f64 / 1000.0,
            messages_queued: verdict.messages_queued,
            messages_read: verdict.messages_read,
            rounds_committed: outcomes.iter().filter(|&&outcome| outcome == Outcome::Committed).count(),
            rounds_aborted: outcomes.iter().filter(|&&outcome| outcome == Outcome::Aborted).count(),
            privacy_threshold: commits.map(|(_, reports)| reports[0].1.threshold).min().unwrap_or(0),
            server_bytes_per_round: Spread::from_samples(costs.iter().map(ServerCosts::get_bytes_per_round)),
            mean_server_sent_bytes: compute_mean_sent_bytes(&costs),
            established_servers: GroupCosts::from_servers(costs.iter().filter(|server| !server.was_newcomer)),
            newcomers: GroupCosts::from_servers(
                sum_server_costs(record, &measured_rounds, |start| start.is_newcomer).iter(),
            ),
            client_bytes_per_round: Spread::from_samples(
                client_totals.values().map(|(byte_count, round_count)| (byte_count / round_count) as f64),
            ),
            server_cpu_seconds_per_round: Spread::from_samples(
                costs.iter().map(|server| server.divide_by_rounds(server.cpu_seconds)),
            ),
            server_peak_rss_bytes: costs.iter().map(|server| server.peak_rss_bytes).max().unwrap_or(0),
            round_seconds: Percentiles::from_samples(round_seconds.values().copied()),
            saved_to_delivered_rounds: Percentiles::from_samples(
                messages.clone().filter_map(|message| Some(message.delivered?.saturating_sub(message.saved?) as f64)),
            ),
            queued_to_read_rounds: Percentiles::from_samples(
                messages.filter_map(|message| Some((message.read? - message.queued) as f64)),
            ),
            queued_to_read_rounds_single_cell: Percentiles::from_samples(
                single_cell_latencies.into_iter().map(|round_count| round_count as f64),
            ),
            messages_without_backlog: latencies_without_backlog.len(),
            queued_to_read_rounds_without_backlog: Percentiles::from_samples(
                latencies_without_backlog.into_iter().map(|round_count| round_count as f64),
            ),
            resumptions: resumptions.collect(),
            bytes_per_step: compute_step_bytes(&costs),
            abort_reasons,
            attempts: list_attempts(record),
            round_summaries: RoundTable::from_records(&[record]),
            trend: trend::compute_trend(record, &round_seconds),
            verdict,
        }
    }
}

#[cfg(test)]
mod tests {
    use qpost_server::ByteCounts;

    use super::*;
    use crate::record::{Shard, Timeline, Usage};
    use crate::workload::Header;

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let percentiles = Percentiles::from_samples((1..=200).rev().map(f64::from));
        assert_eq!(percentiles, Percentiles { p50: 100.0, p99: 198.0, max: 200.0 });
        assert_eq!(Percentiles::from_samples([]).max, 0.0);
    }

    #[test]
    fn server_costs_exclude_warm_up_and_drain_and_span_a_restart() {
        let header = Header::from_sizes("", 10, 2, 3);
        let timeline = Timeline { genesis_unix_millis: 0, round_millis: 1000, first_round: 2 };
        let mut record = Record::new(header, timeline, Shard::WHOLE);
        let samples = [(0, true, 0), (1, false, 5000), (2, false, 9000), (3, false, 9100)];
        let restarted_samples = [(4, true, 20), (4, false, 50), (5, false, 300), (6, false, 7000)];
        for (round, is_process_start, sent) in samples.into_iter().chain(restarted_samples) {
            let socket_bytes = ByteCounts { sent, received: sent / 2 };
            let sent_bytes_by_step = [("deal".to_owned(), sent / 10)].into();
            let usage = Usage { round, is_process_start, socket_bytes, sent_bytes_by_step, ..Usage::default() };
            record.observations.push((0, Observation::Usage(usage)));
        }
        let report = Report::from_run(&record, &record.assemble_history());
        assert_eq!(report.server_bytes_per_round, Spread { median: 200.0, max: 200.0 });
        assert_eq!(report.mean_server_sent_bytes, 200.0);
        assert_eq!(report.bytes_per_step["deal"], StepBytes { mean: 20.0, busiest: 20.0 });
    }
}
