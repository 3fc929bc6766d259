//! One summary per round, also of the records of a run that has not ended.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use qpost_protocol::Round;
use qpost_server::AttemptTrace;
use serde::Serialize;

use super::Spread;
use crate::record::{Observation, Record, ResponseKind, Usage};

/// The shortest wait of a leader that the table names.
const MIN_LISTED_WAIT_MILLIS: u64 = 1000;
/// The most frequent causes of aborts that the table names.
const LISTED_ABORT_COUNT: usize = 3;

/// What the nodes observed of one round. Times are seconds after its deadline. Resources are used from its middle to the
/// middle of the next round.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RoundSummary {
    /// The workload's round. Those of the warm-up are negative.
    pub round: i64,
    /// The mailboxes that sent a cell.
    pub sender_count: usize,
    /// The committee members' refusals of submissions.
    pub refusal_count: usize,
    /// The submissions of the commit.
    pub submission_count: usize,
    /// The attempts of the commit, or 0 without one.
    pub attempt_count: u32,
    /// The participants of the commit.
    pub participant_count: usize,
    /// When each server applied the commit.
    pub commit_seconds: Spread,
    /// The gateways' replies with a mailbox.
    pub mailbox_reply_count: usize,
    /// Their replies with the polled cells.
    pub answered_fetch_count: usize,
    /// Their replies to fetches that were not scanned.
    pub deferred_fetch_count: usize,
    /// Their replies to fetches with too many wrong shares.
    pub undecodable_fetch_count: usize,
    /// When the polled cells of each fetch were sent.
    pub poll_seconds: Spread,
    /// The bytes that each established server sent or received, whichever are more.
    pub server_bytes: Spread,
    /// The user plus system time of each established server.
    pub server_cpu_seconds: Spread,
    /// The largest resident set that any server has had so far.
    pub server_peak_rss_bytes: u64,
    /// The user plus system time of all client processes.
    pub client_cpu_seconds: f64,
    /// The sum of their resident sets.
    pub client_rss_bytes: u64,
    /// The messages that were queued during the round.
    pub queued_count: usize,
    /// The messages that were read during it.
    pub read_count: usize,
    /// The servers' reports of aborted attempts, by phase and cause, with `#` for each number.
    pub abort_counts: BTreeMap<String, usize>,
    /// The waits of the leaders. The report has them in `attempts`.
    #[serde(skip)]
    attempts: Vec<AttemptTrace>,
}

/// The observations of one round.
#[derive(Default)]
struct Samples<'a> {
    observations: Vec<(u64, &'a Observation)>,
    /// The first and the last sample of each interval.
    server_intervals: Vec<[&'a Usage; 2]>,
    client_intervals: Vec<[&'a Usage; 2]>,
}

/// Replaces each number of `text`, with the list that it starts, so that equal causes are counted together.
fn mask_numbers(text: &str) -> String {
    let mut masked = String::new();
    for character in text.chars() {
        match character.is_ascii_digit() {
            true if masked.ends_with("#, ") => masked.truncate(masked.len() - 2),
            true if masked.ends_with('#') => {}
            true => masked.push('#'),
            false => masked.push(character),
        }
    }
    masked
}

impl RoundSummary {
    fn from_samples(round: i64, deadline_unix_millis: u64, samples: &Samples) -> Self {
        let to_seconds = |unix_millis: u64| unix_millis.saturating_sub(deadline_unix_millis) as f64 / 1000.0;
        let count_observations = |is_counted: fn(&Observation) -> bool| {
            samples.observations.iter().filter(|(_, observation)| is_counted(observation)).count()
        };
        let (mut commits, mut commit_servers, mut attempts) = (Vec::new(), BTreeSet::new(), Vec::new());
        let (mut response_seconds, mut abort_counts) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for &(unix_millis, observation) in &samples.observations {
            match observation {
                Observation::Committed(commit) if commit_servers.insert(commit.server) => {
                    commits.push((unix_millis, commit))
                }
                &Observation::Responded { kind, count, last_unix_millis, .. } => {
                    response_seconds.entry(kind).or_default().push((count, to_seconds(last_unix_millis)))
                }
                Observation::Aborted { phase, reason, .. } => {
                    *abort_counts.entry(format!("{phase:?}: {}", mask_numbers(reason))).or_default() += 1
                }
                Observation::AttemptLed(trace) => attempts.push(trace.clone()),
                _ => {}
            }
        }
        let list_responses = |kind| response_seconds.get(&kind).into_iter().flatten();
        let count_responses = |kind| list_responses(kind).map(|(count, _)| count).sum();
        let established = samples.server_intervals.iter().filter(|[start, _]| !start.is_newcomer);
        let count_bytes = |[start, end]: &[&Usage; 2]| {
            let (start, end) = (start.socket_bytes, end.socket_bytes);
            end.sent.saturating_sub(start.sent).max(end.received.saturating_sub(start.received)) as f64
        };
        let count_cpu_seconds = |[start, end]: &[&Usage; 2]| end.cpu_seconds - start.cpu_seconds;
        let last_server_samples = samples.server_intervals.iter().map(|[_, end]| end);
        Self {
            round,
            sender_count: count_observations(|each| matches!(each, Observation::Traffic { cells_sent: 1.., .. })),
            refusal_count: count_responses(ResponseKind::RefusedSubmission),
            submission_count: commits.iter().map(|(_, commit)| commit.delivered.len()).max().unwrap_or(0),
            attempt_count: commits.first().map_or(0, |(_, commit)| commit.attempt_count),
            participant_count: commits.first().map_or(0, |(_, commit)| commit.live_count),
            commit_seconds: Spread::from_samples(commits.iter().map(|&(unix_millis, _)| to_seconds(unix_millis))),
            mailbox_reply_count: count_responses(ResponseKind::Mailbox),
            answered_fetch_count: count_responses(ResponseKind::DecodedPolls),
            deferred_fetch_count: count_responses(ResponseKind::DeferredPolls),
            undecodable_fetch_count: count_responses(ResponseKind::UndecodablePolls),
            poll_seconds: Spread::from_samples(
                list_responses(ResponseKind::DecodedPolls).flat_map(|&(count, time)| std::iter::repeat_n(time, count)),
            ),
            server_bytes: Spread::from_samples(established.clone().map(count_bytes)),
            server_cpu_seconds: Spread::from_samples(established.map(count_cpu_seconds)),
            server_peak_rss_bytes: last_server_samples.map(|usage| usage.peak_rss_bytes).max().unwrap_or(0),
            client_cpu_seconds: samples
                .client_intervals
                .iter()
                .map(count_cpu_seconds)
                .fold(0.0, |sum, time| sum + time),
            client_rss_bytes: samples.client_intervals.iter().map(|[_, end]| end.rss_bytes).sum(),
            queued_count: count_observations(|each| matches!(each, Observation::Queued { .. })),
            read_count: count_observations(|each| matches!(each, Observation::Read { .. })),
            abort_counts,
            attempts,
        }
    }
}

/// The summaries of consecutive rounds. Its alternate format adds the leaders' long waits.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(transparent)]
pub struct RoundTable(pub Vec<RoundSummary>);

impl RoundTable {
    /// Summarizes the `records` of any machines of one run.
    pub fn from_records(records: &[&Record]) -> Self {
        let Some(timeline) = records.first().map(|record| record.timeline) else { return Self(Vec::new()) };
        let mut rounds: BTreeMap<Round, Samples> = BTreeMap::new();
        let (mut server_samples, mut client_samples) = (BTreeMap::new(), BTreeMap::new());
        for (unix_millis, observation) in records.iter().flat_map(|record| &record.observations) {
            let round = match observation {
                Observation::Committed(commit) => commit.round,
                Observation::AttemptLed(trace) => trace.round,
                Observation::Aborted { round, .. }
                | Observation::Responded { round, .. }
                | Observation::Traffic { round, .. } => *round,
                Observation::Queued { .. } | Observation::Read { .. } => timeline.get_round_at(*unix_millis),
                Observation::Usage(end) => {
                    let start = server_samples.insert(end.server, end).filter(|start| start.round + 1 == end.round);
                    if let Some(start) = start.filter(|start| !start.is_process_start && !end.is_process_start) {
                        rounds.entry(start.round).or_default().server_intervals.push([start, end]);
                    }
                    continue;
                }
                Observation::ClientUsage(end) => {
                    if let Some(start) = client_samples.insert(end.server, end) {
                        rounds.entry(start.round).or_default().client_intervals.push([start, end]);
                    }
                    continue;
                }
                _ => continue,
            };
            rounds.entry(round).or_default().observations.push((*unix_millis, observation));
        }
        let summaries = rounds.iter().map(|(&round, samples)| {
            let deadline = timeline.get_deadline(round);
            RoundSummary::from_samples(round.wrapping_sub(timeline.first_round).cast_signed(), deadline, samples)
        });
        Self(summaries.collect())
    }
}

impl fmt::Display for RoundTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "round senders refusals  cells attempts servers    commit s mailboxes answered deferred undecodable     \
             polls s   server MB server CPU s RSS MB client CPU s, MB queued   read"
        )?;
        let format_spread =
            |Spread { median, max }, unit: f64| format!("{:>11}", format!("{:.1}/{:.1}", median / unit, max / unit));
        for summary in &self.0 {
            writeln!(
                formatter,
                "{:5} {:7} {:8} {:6} {:8} {:7} {} {:9} {:8} {:8} {:11} {} {}  {} {:6} {:9.1} {:6} {:6} {:6}",
                summary.round,
                summary.sender_count,
                summary.refusal_count,
                summary.submission_count,
                summary.attempt_count,
                summary.participant_count,
                format_spread(summary.commit_seconds, 1.0),
                summary.mailbox_reply_count,
                summary.answered_fetch_count,
                summary.deferred_fetch_count,
                summary.undecodable_fetch_count,
                format_spread(summary.poll_seconds, 1.0),
                format_spread(summary.server_bytes, 1e6),
                format_spread(summary.server_cpu_seconds, 1.0),
                summary.server_peak_rss_bytes / 1_000_000,
                summary.client_cpu_seconds,
                summary.client_rss_bytes / 1_000_000,
                summary.queued_count,
                summary.read_count,
            )?;
            let mut aborts = Vec::from_iter(&summary.abort_counts);
            aborts.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
            for (reason, count) in aborts.into_iter().take(LISTED_ABORT_COUNT) {
                writeln!(formatter, "      {count} aborts: {reason}")?;
            }
            let attempts = if formatter.alternate() { &summary.attempts[..] } else { &[] };
            for AttemptTrace { pipeline, index, waits, .. } in attempts {
                let total_millis: u64 = waits.iter().map(|wait| wait.millis).sum();
                write!(formatter, "      {pipeline:?} {index} waited {:.1} s:", total_millis as f64 / 1000.0)?;
                for wait in waits.iter().filter(|wait| wait.millis >= MIN_LISTED_WAIT_MILLIS) {
                    let (seconds, late_count) = (wait.millis as f64 / 1000.0, wait.late_servers.len());
                    write!(formatter, " {} {seconds:.1} ({late_count} late)", wait.step)?;
                }
                writeln!(formatter)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use qpost_server::{ByteCounts, Phase};

    use super::*;
    use crate::record::{Shard, Timeline};
    use crate::workload::Header;

    #[test]
    fn records_of_two_machines_add_up_to_one_summary_per_round() {
        let timeline = Timeline { genesis_unix_millis: 0, round_millis: 1000, first_round: 2 };
        let records = [1, 2].map(|server| {
            let (kind, count) = (ResponseKind::DecodedPolls, 10 * server);
            let create_usage = |round, sent| {
                Observation::Usage(Usage {
                    server,
                    round,
                    socket_bytes: ByteCounts { sent, received: 0 },
                    ..Usage::default()
                })
            };
            let observations = [
                create_usage(1, 50),
                Observation::Responded { round: 1, kind, count, last_unix_millis: 2000 + 250 * server as u64 },
                Observation::Aborted { server, round: 1, phase: Phase::Poll, reason: format!("[{server}, 17] left") },
                create_usage(2, 50 + 100 * server as u64),
            ];
            let observations = observations.into_iter().map(|observation| (0, observation)).collect();
            Record { observations, ..Record::new(Header::from_sizes("", 10, 2, 3), timeline, Shard::WHOLE) }
        });
        let table = RoundTable::from_records(&records.each_ref());
        let [summary] = &table.0[..] else { panic!("the table is {table}") };
        assert_eq!((summary.round, summary.answered_fetch_count, summary.poll_seconds.median), (-1, 30, 0.5));
        assert_eq!(summary.server_bytes, Spread { median: 100.0, max: 200.0 });
        assert!(table.to_string().ends_with("2 aborts: Poll: [#] left\n"));
    }
}
