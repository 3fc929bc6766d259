//! What the servers did until 90% had finished, and what they waited for.

use std::collections::BTreeMap;
use std::ops::Range;

use qpost_server::Pipeline;

use super::load::Resource;
use super::markdown::{MISSING, format_percent, format_seconds, format_table};
use super::observations::{Milestone, RoundTimes, RunTimes};
use super::{find_mean, find_median, find_percentile};

/// Shorter waits are left out.
const MIN_LISTED_SECONDS: f64 = 0.05;

/// Something that a server waits for.
#[derive(Clone, Copy)]
pub(super) enum Wait<'a> {
    /// From the deadline until the first attempt: the end of a preparation, or of the previous round.
    Entry,
    Step(Pipeline, &'a str),
    /// From its announcement until the commit.
    Ledger,
    /// From the commit until it has the new rows.
    Rows,
}

impl<'a> Wait<'a> {
    /// Returns the waits of `pipeline` and those next to it, in order.
    pub fn list_waits(run: &RunTimes<'a>, pipeline: Pipeline) -> Vec<Self> {
        let steps = run.steps.get(&pipeline).into_iter().flatten().map(|step| Self::Step(pipeline, step));
        match pipeline {
            Pipeline::Round => [Self::Entry].into_iter().chain(steps).chain([Self::Ledger]).collect(),
            Pipeline::Poll => [Self::Rows].into_iter().chain(steps).collect(),
            Pipeline::Preparation => steps.collect(),
        }
    }

    pub fn get_name(self) -> String {
        match self {
            Self::Entry => "The preparation or the previous round".into(),
            Self::Step(pipeline, step) => format!("{pipeline:?} `{step}`"),
            Self::Ledger => "The ledger".into(),
            Self::Rows => "The rows".into(),
        }
    }

    /// Returns the milliseconds of each server that waited in `round`.
    fn list_millis(self, round: &RoundTimes) -> BTreeMap<usize, u64> {
        match self {
            Self::Entry => round
                .iter_times(Milestone::Entry)
                .map(|(server, time)| (server, time.saturating_sub(round.deadline)))
                .collect(),
            Self::Step(pipeline, step) => round.waits.get(&(pipeline, step)).cloned().unwrap_or_default(),
            Self::Ledger => round.list_durations(Milestone::Announcement, Milestone::Commit),
            Self::Rows => round.list_durations(Milestone::Commit, Milestone::Rows),
        }
    }

    pub fn find_seconds(self, round: &RoundTimes, percent: usize) -> Option<f64> {
        find_percentile(self.list_millis(round).into_values().map(|millis| millis as f64 / 1000.0), percent)
    }
}

/// A part of a round over which the use of resources is averaged.
#[derive(Clone, Copy)]
enum Interval {
    UntilCommit,
    UntilScan,
    Period { is_committed: bool },
}

impl Interval {
    /// Returns the Unix times in `round`, and the pipeline that runs in them.
    fn find_times(self, run: &RunTimes, round: &RoundTimes) -> Option<(Range<u64>, Option<Pipeline>)> {
        let commit_time = round.find_time(Milestone::Commit, 90);
        match self {
            Self::UntilCommit => Some((round.deadline..commit_time?, Some(Pipeline::Round))),
            Self::UntilScan => Some((
                round.find_time(Milestone::Commit, 50)?..round.find_time(Milestone::Scan, 90)?,
                Some(Pipeline::Poll),
            )),
            Self::Period { is_committed } => {
                (round.is_committed() == is_committed).then(|| (run.get_period(round), None))
            }
        }
    }

    fn get_name(self) -> &'static str {
        match self {
            Self::UntilCommit => "Until 90% had committed",
            Self::UntilScan => "From the commit until 90% had scanned",
            Self::Period { is_committed: true } => "Whole periods of rounds with a commit",
            Self::Period { is_committed: false } => "Whole periods of rounds without one",
        }
    }
}

fn format_activity_row(run: &RunTimes, interval: Interval, is_slow: bool) -> Option<Vec<String>> {
    let (mut uses, mut waiting_fractions) = (Vec::new(), Vec::new());
    for round in run.iter_measured_rounds() {
        let Some((times, pipeline)) = interval.find_times(run, round) else { continue };
        let waits = pipeline.map(|pipeline| Wait::list_waits(run, pipeline)).unwrap_or_default();
        let waits = Vec::from_iter(waits.into_iter().map(|wait| wait.list_millis(round)));
        for (server, load) in run.loads.iter().filter(|&(&server, _)| run.has_slow_link(server) == is_slow) {
            let Some(utilization) = load.find_utilization(&times) else { continue };
            uses.push(utilization);
            let millis =
                waits.iter().filter_map(|wait| Some(*wait.get(server)? as f64)).reduce(|sum, millis| sum + millis);
            waiting_fractions.extend(millis.map(|millis| (millis / (times.end - times.start) as f64).min(1.0)));
        }
    }
    let resources =
        [Resource::Cpu, Resource::RunQueue, Resource::Uplink, Resource::Downlink, Resource::Disk, Resource::Idle];
    let means = resources.map(|resource| find_mean(uses.iter().filter_map(|each| each.get_use(resource))));
    let names = [interval.get_name(), if is_slow { "Slow" } else { "Fast" }].map(String::from);
    let figures = means.into_iter().chain([find_mean(waiting_fractions)]).map(format_percent);
    (!uses.is_empty()).then(|| names.into_iter().chain(figures).collect())
}

pub(super) fn format_activity(run: &RunTimes) -> String {
    let periods = [true, false].map(|is_committed| Interval::Period { is_committed });
    let intervals = [Interval::UntilCommit, Interval::UntilScan].into_iter().chain(periods);
    let rows = intervals.flat_map(|interval| [false, true].map(|is_slow| format_activity_row(run, interval, is_slow)));
    format!(
        "## What the servers did\n\n\
         These are means over servers and rounds. Each column is measured by itself, so they overlap. A dash is not measured.\n\n{}\n\
         Computing and waiting for a core are sums over a server's threads. A link's time is its bytes, with headers, over its rate. \
         The disk is that of the machine. A server is idle in a sample in which it uses none of those for more than a tenth of the \
         time. It waits for messages in the waits of the next table, which include its own transfers.\n",
        format_table(
            "interval | links | computing | waiting for a core | uplink busy | downlink busy | disk busy | idle | waiting for messages",
            rows.flatten()
        )
    )
}

fn format_wait_row(run: &RunTimes, wait: Wait) -> Option<Vec<String>> {
    let find_seconds = |is_committed, percent| {
        let rounds = run.iter_measured_rounds().filter(|round| round.is_committed() == is_committed);
        find_median(rounds.filter_map(|round| wait.find_seconds(round, percent)))
    };
    let seconds = [find_seconds(true, 50), find_seconds(true, 90), find_seconds(false, 50)];
    let round_count = run.iter_measured_rounds().filter(|round| wait.find_seconds(round, 50).is_some()).count();
    let late_lists = Vec::from_iter(run.iter_measured_rounds().flat_map(|round| match wait {
        Wait::Step(pipeline, step) => round.late_servers.get(&(pipeline, step)).map_or(&[][..], Vec::as_slice),
        _ => &[],
    }));
    let late_count = find_mean(late_lists.iter().map(|servers| servers.len() as f64));
    let slow_share = find_mean(late_lists.into_iter().flatten().map(|&server| f64::from(run.has_slow_link(server))));
    let late_cells = [late_count.map_or(MISSING.into(), |count| format!("{count:.1}")), format_percent(slow_share)];
    let cells =
        [wait.get_name(), round_count.to_string()].into_iter().chain(seconds.map(format_seconds)).chain(late_cells);
    seconds.iter().any(|&seconds| seconds >= Some(MIN_LISTED_SECONDS)).then(|| cells.collect())
}

pub(super) fn format_waits(run: &RunTimes) -> String {
    let pipelines = [Pipeline::Round, Pipeline::Poll, Pipeline::Preparation];
    let waits = pipelines.into_iter().flat_map(|pipeline| Wait::list_waits(run, pipeline));
    format!(
        "## What the servers waited for\n\n\
         These are seconds per round, summed over its attempts, as medians over the rounds with that wait. Preparations run ahead of \
         the deadline. The last two columns are the servers without which a leader ended the wait.\n\n{}",
        format_table(
            "wait | rounds | median server | 90% | median server without a commit | late servers | with slow links",
            waits.filter_map(|wait| format_wait_row(run, wait))
        )
    )
}
