//! The latencies of single requests and messages.

use std::collections::{BTreeMap, VecDeque};

use super::markdown::{format_seconds, format_table};
use super::observations::RunTimes;
use crate::record::{LatencyHistogram, Observation, Record, ResponseKind};

/// The messages that were queued in the measured rounds.
#[derive(Default)]
struct MessageLatencies {
    count: u64,
    until_saved: LatencyHistogram,
    until_read: LatencyHistogram,
}

impl MessageLatencies {
    fn from_records(run: &RunTimes, records: &[&Record]) -> Self {
        let is_measured = |unix_millis: &u64| run.measured_rounds.contains(&run.timeline.get_round_at(*unix_millis));
        let iter_observations = || records.iter().flat_map(|record| &record.observations);
        let (mut latencies, mut unsaved, mut unread) =
            (Self::default(), BTreeMap::new(), BTreeMap::<_, VecDeque<_>>::new());
        for (unix_millis, observation) in iter_observations() {
            if let Observation::Queued { id, from, to, sha256, .. } = observation {
                latencies.count += u64::from(is_measured(unix_millis));
                unsaved.insert(id, *unix_millis);
                unread.entry((from, to, sha256)).or_default().push_back(*unix_millis);
            }
        }
        for (unix_millis, observation) in iter_observations() {
            let (queued_time, histogram) = match observation {
                Observation::Saved { id, .. } => (unsaved.remove(id), &mut latencies.until_saved),
                Observation::Read { from, to, sha256 } => {
                    (unread.get_mut(&(from, to, sha256)).and_then(VecDeque::pop_front), &mut latencies.until_read)
                }
                _ => continue,
            };
            queued_time.filter(is_measured).inspect(|&time| histogram.add_latency(unix_millis.saturating_sub(time)));
        }
        latencies
    }
}

fn format_row(name: &str, count: u64, latencies: &LatencyHistogram) -> Vec<String> {
    let counts = [count, count.saturating_sub(latencies.count_samples())].map(|count| count.to_string());
    let seconds = [50, 99, 100].map(|percent| format_seconds(latencies.find_percentile(percent)));
    [name.into()].into_iter().chain(counts).chain(seconds).collect()
}

pub(super) fn format_requests(run: &RunTimes, records: &[&Record]) -> String {
    let responses = [
        ("A submission, from its arrival at a member to the acknowledgement", ResponseKind::Acknowledgement),
        ("A fetch, from the deadline to the gateway's mailbox reply", ResponseKind::Mailbox),
        ("A fetch with polls, from the deadline to its cells", ResponseKind::DecodedPolls),
    ];
    let responses = responses.map(|(name, kind)| {
        let (mut count, mut latencies) = (0_u64, LatencyHistogram::default());
        for round in run.iter_measured_rounds() {
            count = count.saturating_add(round.request_counts.get(&kind).copied().unwrap_or(0));
            round.latencies.get(&kind).inspect(|histogram| latencies.add_histogram(histogram));
        }
        format_row(name, count, &latencies)
    });
    let MessageLatencies { count, until_saved, until_read } = MessageLatencies::from_records(run, records);
    let messages = [
        format_row("A message, from queued to saved", count, &until_saved),
        format_row("A message, from queued to read, with backlogs and absences", count, &until_read),
    ];
    format!(
        "## Single requests\n\n\
         These cover all measured rounds. The seconds are of the finished requests. A request counts once a server has received it.\n\n{}",
        format_table(
            "request | count | unfinished | median | slowest 1% | slowest",
            responses.into_iter().chain(messages)
        )
    )
}
