//! When the servers finished each phase, and why the last ones were last.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::find_median;
use super::limit::Limits;
use super::load::{Resource, Utilization};
use super::markdown::{MISSING, format_percent, format_seconds, format_table};
use super::observations::{Milestone, RoundTimes, RunTimes};
use crate::workload::Action;

/// A fault explains a server's delay in this many later periods.
const FAULT_PERIODS: u64 = 2;
/// The use from which a link limits its server.
const SATURATED_LINK_USE: f64 = 0.8;
/// A server is an outlier from this multiple of the median.
const OUTLIER_FACTOR: f64 = 1.5;
/// The least fraction of the time by which a resource must exceed the median to explain a delay.
const MIN_EXCESS_USE: f64 = 0.05;
const LISTED_SERVER_COUNT: usize = 3;

/// Why a server may be late. The first that applies counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cause {
    Fault,
    SlowLink,
    SlowMachine,
    MoreWork,
    Others,
}

impl Cause {
    const ALL: [Self; 5] = [Self::Fault, Self::SlowLink, Self::SlowMachine, Self::MoreWork, Self::Others];
}

pub(super) fn format_times(run: &RunTimes, limits: &Limits) -> String {
    let rows = Milestone::ALL.into_iter().map(|milestone| {
        let rounds = run.iter_committed_rounds().filter(|round| round.find_time(milestone, 50).is_some());
        let list_seconds = |percent| rounds.clone().filter_map(move |round| round.find_seconds(milestone, percent));
        let [half, most, last] = [50, 90, 100].map(|percent| find_median(list_seconds(percent)));
        let tail = find_median(list_seconds(100).zip(list_seconds(90)).map(|(last, most)| last - most));
        let server_count = find_median(rounds.clone().map(|round| round.iter_times(milestone).count() as f64));
        let seconds = [limits.get_seconds(milestone), half, most, last, tail, list_seconds(90).reduce(f64::max)];
        let counts = [server_count.unwrap_or(0.0).to_string(), rounds.count().to_string()];
        [milestone.get_name().into()].into_iter().chain(seconds.map(format_seconds)).chain(counts).collect()
    });
    format!(
        "## When each phase ended\n\n\
         These are medians over the rounds with a commit. Half, 90% and last are of the servers that finished the phase. The tail is \
         the time from 90% to the last.\n\n{}",
        format_table("phase ends | limit | half | 90% | last | tail | 90% in the worst round | servers | rounds", rows)
    )
}

fn list_affected_servers(action: &Action) -> Vec<usize> {
    match action {
        Action::NetworkPartition(partition) => partition.servers.clone(),
        Action::NetworkStall(stall) => stall.servers.clone(),
        Action::NetworkDelay { servers, .. } | Action::ClockStep { servers, .. } => servers.clone(),
        _ => Vec::from_iter(action.get_server()),
    }
}

/// Returns the interval from the time at which half of the servers had reached the previous milestone until 90% had reached `milestone`.
fn find_phase_interval(round: &RoundTimes, milestone: Milestone) -> Option<Range<u64>> {
    let end = round.find_time(milestone, 90)?;
    let earlier = Milestone::ALL.into_iter().filter(|&other| other < milestone);
    let start = earlier.filter_map(|other| round.find_time(other, 50)).filter(|&time| time < end).max();
    Some(start.unwrap_or(round.deadline)..end)
}

/// Returns each server that reached `milestone`, with whether it did so after 90% had, and with its cause.
pub(super) fn classify_servers(run: &RunTimes, round: &RoundTimes, milestone: Milestone) -> Vec<(usize, bool, Cause)> {
    let Some(interval) = find_phase_interval(round, milestone) else { return Vec::new() };
    let times = BTreeMap::from_iter(round.iter_times(milestone));
    let find_utilization = |&server: &usize| Some((server, run.loads.get(&server)?.find_utilization(&interval)?));
    let uses = BTreeMap::from_iter(times.keys().filter_map(find_utilization));
    let find_outliers = |resource, min_excess: f64| {
        let median = find_median(uses.values().filter_map(|each| each.get_use(resource))).unwrap_or(f64::INFINITY);
        let is_outlier = move |value: f64| value > (OUTLIER_FACTOR * median).max(median + min_excess);
        uses.iter().filter(move |(_, each)| each.get_use(resource).is_some_and(is_outlier)).map(|(&server, _)| server)
    };
    let delayed = [Resource::RunQueue, Resource::Disk].map(|resource| find_outliers(resource, MIN_EXCESS_USE));
    let delayed = BTreeSet::from_iter(delayed.into_iter().flatten());
    let busy =
        BTreeSet::from_iter(find_outliers(Resource::Cpu, MIN_EXCESS_USE).chain(find_outliers(Resource::Bytes, 0.0)));
    // By machine, its servers and the late ones.
    let mut host_counts = BTreeMap::<usize, (usize, usize)>::new();
    for (&server, &time) in &times {
        let (count, late_count) = host_counts.entry(run.get_host(server)).or_default();
        (*count, *late_count) = (*count + 1, *late_count + usize::from(time > interval.end));
    }
    let fault_times = round.deadline.saturating_sub(FAULT_PERIODS.saturating_mul(run.timeline.round_millis))
        ..=round.find_time(milestone, 100).unwrap_or(interval.end);
    let faults = run.faults.iter().filter(|(unix_millis, _)| fault_times.contains(unix_millis));
    let faulty = BTreeSet::from_iter(faults.flat_map(|(_, action)| list_affected_servers(action)));
    let find_cause = |server: usize| {
        let (count, late_count) = host_counts[&run.get_host(server)];
        if faulty.contains(&server) || round.newcomers.contains(&server) {
            Cause::Fault
        } else if run.has_slow_link(server) {
            Cause::SlowLink
        } else if delayed.contains(&server) || (count > 1 && late_count == count) {
            Cause::SlowMachine
        } else if busy.contains(&server) {
            Cause::MoreWork
        } else if uses.get(&server).and_then(Utilization::get_link_use) >= Some(SATURATED_LINK_USE) {
            Cause::SlowLink
        } else {
            Cause::Others
        }
    };
    times.iter().map(|(&server, &time)| (server, time > interval.end, find_cause(server))).collect()
}

fn describe_server(run: &RunTimes, server: usize) -> String {
    let host = run.hosts.get(run.get_host(server)).map(|host| format!(" on {host}"));
    format!("{server}{}", host.unwrap_or_default())
}

pub(super) fn format_tails(run: &RunTimes) -> String {
    let rows = Milestone::ALL.into_iter().map(|milestone| {
        let servers =
            Vec::from_iter(run.iter_committed_rounds().flat_map(|round| classify_servers(run, round, milestone)));
        let late = Vec::from_iter(servers.iter().copied().filter(|&(_, is_late, _)| is_late));
        let format_share = |servers: &[(usize, bool, Cause)], cause| {
            let count = servers.iter().filter(|&&(.., other)| other == cause).count();
            format_percent(Some(count as f64 / servers.len() as f64))
        };
        let shares = Cause::ALL.map(|cause| match late.is_empty() {
            true => MISSING.into(),
            false => format!("{} ({})", format_share(&late, cause), format_share(&servers, cause)),
        });
        let mut round_counts = BTreeMap::<usize, usize>::new();
        late.iter().for_each(|&(server, ..)| *round_counts.entry(server).or_default() += 1);
        let mut round_counts = Vec::from_iter(round_counts);
        round_counts.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        let frequent = round_counts.into_iter().take(LISTED_SERVER_COUNT);
        let frequent =
            Vec::from_iter(frequent.map(|(server, count)| format!("{} ({count})", describe_server(run, server))));
        [milestone.get_name().into(), late.len().to_string()]
            .into_iter()
            .chain(shares)
            .chain([frequent.join(", ")])
            .collect()
    });
    format!(
        "## Why the last servers were last\n\n\
         These are the servers that finished after 90% had, summed over the rounds with a commit. Each has the first cause that \
         applies. In parentheses is the share of all servers with that cause, so a cause matters where the first figure is higher.\n\n{}\n\
         A fault is one of that server in the last {FAULT_PERIODS} periods, or a lack of rows. A slow link has under half the median \
         rate, or is busy for {:.0}% of the phase without more work. On a slow machine, the server waits for a core or the disk \
         {OUTLIER_FACTOR} times as long as the median one, or all servers are late. More work is {OUTLIER_FACTOR} times the median's \
         processor time or bytes.\n",
        format_table(
            "phase | late | fault | slow link | slow machine | more work | none, so it waited for others | latest servers (rounds)",
            rows
        ),
        100.0 * SATURATED_LINK_USE,
    )
}
