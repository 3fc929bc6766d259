//! Indexes the observations of a run by round and server.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qpost_protocol::Round;
use qpost_server::{Phase, Pipeline};

use super::load::ServerLoad;
use super::{find_median, find_percentile};
use crate::record::{AttemptWaits, LatencyHistogram, Observation, Record, RequestTimes, ResponseKind, Timeline};
use crate::workload::{Action, Header};

/// The first two waits of every attempt.
const READY_STEP: &str = "ready";
const MANIFEST_STEP: &str = "manifest";

/// The end of a part of a round at one server, in the order in which a server reaches them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Milestone {
    /// The server has its preparation, and enters the first attempt.
    Entry,
    Manifest,
    Shuffle,
    /// It has fsynced its shares and the previous rows, and announces that.
    Announcement,
    Commit,
    Rows,
    PollManifest,
    /// It has sent its last share of polled cells.
    Scan,
    /// It has sent its last reply as a gateway.
    Replies,
}

impl Milestone {
    pub const ALL: [Self; 9] = [
        Self::Entry,
        Self::Manifest,
        Self::Shuffle,
        Self::Announcement,
        Self::Commit,
        Self::Rows,
        Self::PollManifest,
        Self::Scan,
        Self::Replies,
    ];

    /// Returns the milestone at which `phase` starts.
    fn from_phase(phase: Phase) -> Option<Self> {
        match phase {
            Phase::Forward => Some(Self::Entry),
            Phase::Shuffle => Some(Self::Manifest),
            Phase::Seal => Some(Self::Shuffle),
            Phase::Commit => Some(Self::Announcement),
            Phase::Mailbox => Some(Self::Rows),
            Phase::Poll => Some(Self::PollManifest),
            Phase::Submit | Phase::Publish => None,
        }
    }

    /// Returns whether the first report counts. Otherwise the last does, which is that of the last attempt.
    fn is_first_report_final(self) -> bool {
        matches!(self, Self::Entry | Self::Commit | Self::Rows)
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Entry => "Attempt entered",
            Self::Manifest => "Manifest",
            Self::Shuffle => "Shuffle and delivery",
            Self::Announcement => "Shares fsynced",
            Self::Commit => "Commit",
            Self::Rows => "Rows published",
            Self::PollManifest => "Polls' manifest",
            Self::Scan => "Polls scanned",
            Self::Replies => "Replies sent",
        }
    }
}

/// What the servers observed of one round.
#[derive(Default)]
pub(super) struct RoundTimes<'a> {
    pub deadline: u64,
    /// By server, the Unix time.
    milestones: BTreeMap<Milestone, BTreeMap<usize, u64>>,
    /// By pipeline, step and server, the milliseconds of all attempts.
    pub waits: BTreeMap<(Pipeline, &'a str), BTreeMap<usize, u64>>,
    /// By pipeline and index, the servers that entered the attempt.
    entry_counts: BTreeMap<(Pipeline, u8), usize>,
    /// By server, the Unix time at which its latest attempt of the shuffle ended.
    attempt_ends: BTreeMap<usize, u64>,
    /// By pipeline and step, the servers without which each wait of a leader ended.
    pub late_servers: BTreeMap<(Pipeline, &'a str), Vec<Vec<usize>>>,
    pub request_counts: BTreeMap<ResponseKind, u64>,
    pub latencies: BTreeMap<ResponseKind, LatencyHistogram>,
    /// The servers that still lacked rows.
    pub newcomers: BTreeSet<usize>,
}

impl<'a> RoundTimes<'a> {
    fn add_wait(&mut self, pipeline: Pipeline, step: &'a str, server: usize, millis: u64) {
        let total = self.waits.entry((pipeline, step)).or_default().entry(server).or_default();
        *total = total.saturating_add(millis);
    }

    fn add_attempt(&mut self, attempt: &'a AttemptWaits, end_unix_millis: u64) {
        let AttemptWaits { server, pipeline, index, .. } = *attempt;
        *self.entry_counts.entry((pipeline, index)).or_default() += 1;
        attempt.millis_by_step.iter().for_each(|(step, millis)| self.add_wait(pipeline, step, server, *millis));
        if pipeline != Pipeline::Round {
            return;
        }
        // A trace lacks a wait that failed before the computation, but the attempt has ended with it.
        let start =
            self.attempt_ends.insert(server, end_unix_millis).or(self.find_server_time(Milestone::Entry, server));
        let millis = start.map(|start| end_unix_millis.saturating_sub(start));
        match (&attempt.millis_by_step[..], millis) {
            ([], Some(millis)) => self.add_wait(pipeline, READY_STEP, server, millis),
            ([(step, ready_millis)], Some(millis)) if step == READY_STEP => {
                self.add_wait(pipeline, MANIFEST_STEP, server, millis.saturating_sub(*ready_millis))
            }
            _ => {}
        }
    }

    /// Omits the retries of a few servers, such as those that a manifest has left out.
    pub fn count_attempts(&self, pipeline: Pipeline) -> usize {
        let counts = self.entry_counts.range((pipeline, 0)..=(pipeline, u8::MAX)).map(|(_, &count)| count);
        let max_count = counts.clone().max().unwrap_or(0);
        counts.filter(|count| 2 * count > max_count).count()
    }

    fn find_server_time(&self, milestone: Milestone, server: usize) -> Option<u64> {
        self.milestones.get(&milestone)?.get(&server).copied()
    }

    fn add_milestone(&mut self, milestone: Milestone, server: usize, unix_millis: u64) {
        let time = self.milestones.entry(milestone).or_default().entry(server).or_insert(unix_millis);
        *time = if milestone.is_first_report_final() { unix_millis.min(*time) } else { unix_millis.max(*time) };
    }

    fn add_requests(&mut self, times: &RequestTimes) {
        for (&kind, &count) in &times.request_counts {
            let total = self.request_counts.entry(kind).or_default();
            *total = total.saturating_add(count);
        }
        for (&kind, histogram) in &times.latencies {
            self.latencies.entry(kind).or_default().add_histogram(histogram);
        }
        for (milestone, time) in
            [(Milestone::Scan, times.last_scan_unix_millis), (Milestone::Replies, times.last_reply_unix_millis)]
        {
            time.inspect(|&unix_millis| self.add_milestone(milestone, times.server, unix_millis));
        }
    }

    pub fn is_committed(&self) -> bool {
        self.milestones.contains_key(&Milestone::Commit)
    }

    /// Iterates over the servers that reached `milestone`, each with its Unix time.
    pub fn iter_times(&self, milestone: Milestone) -> impl Iterator<Item = (usize, u64)> {
        self.milestones.get(&milestone).into_iter().flatten().map(|(&server, &unix_millis)| (server, unix_millis))
    }

    /// Returns the Unix time by which `percent` of those servers had reached it.
    pub fn find_time(&self, milestone: Milestone, percent: usize) -> Option<u64> {
        find_percentile(self.iter_times(milestone).map(|(_, time)| time as f64), percent).map(|time| time as u64)
    }

    /// Like [`Self::find_time`], in seconds after the deadline.
    pub fn find_seconds(&self, milestone: Milestone, percent: usize) -> Option<f64> {
        Some(self.find_time(milestone, percent)?.saturating_sub(self.deadline) as f64 / 1000.0)
    }

    /// Returns the milliseconds from `start` to `end` of each server that reached both.
    pub fn list_durations(&self, start: Milestone, end: Milestone) -> BTreeMap<usize, u64> {
        let ends = self.iter_times(end);
        ends.filter_map(|(server, time)| Some((server, time.saturating_sub(self.find_server_time(start, server)?))))
            .collect()
    }
}

/// What all servers observed.
pub(super) struct RunTimes<'a> {
    pub header: &'a Header,
    pub timeline: Timeline,
    /// The names of the servers' machines. Empty for a run on one machine.
    pub hosts: &'a [String],
    pub rounds: BTreeMap<Round, RoundTimes<'a>>,
    /// The rounds that the medians cover.
    pub measured_rounds: Range<Round>,
    pub loads: BTreeMap<usize, ServerLoad>,
    /// The end of the last sample of any server.
    pub end_unix_millis: u64,
    /// Each injected fault or join, with its Unix time.
    pub faults: Vec<(u64, Action)>,
    /// By pipeline, its steps in the order in which servers wait for them.
    pub steps: BTreeMap<Pipeline, Vec<&'a str>>,
    pub round_trip_seconds: Option<f64>,
    /// In Mbit/s. `None` if it is unlimited.
    pub median_uplink: Option<f64>,
}

impl<'a> RunTimes<'a> {
    /// `first` is any of `records`, and `selected_rounds` are the workload's.
    pub fn from_records(first: &'a Record, records: &[&'a Record], selected_rounds: Range<u64>) -> Self {
        let timeline = first.timeline;
        let mut run = Self {
            header: &first.header,
            timeline,
            hosts: &first.hosts.servers,
            rounds: BTreeMap::new(),
            measured_rounds: timeline.first_round.saturating_add(selected_rounds.start)
                ..timeline.first_round.saturating_add(selected_rounds.end),
            loads: BTreeMap::new(),
            end_unix_millis: 0,
            faults: Vec::new(),
            steps: [(Pipeline::Round, vec![READY_STEP, MANIFEST_STEP])].into(),
            round_trip_seconds: None,
            median_uplink: None,
        };
        let mut round_trips = Vec::new();
        for (unix_millis, observation) in records.iter().flat_map(|record| &record.observations) {
            if let Observation::Load(series) = observation {
                run.loads.entry(series.server).or_default().add_series(series);
                round_trips.extend(series.round_trip_micros.map(|micros| micros as f64 / 1e6));
            }
            run.add_observation(*unix_millis, observation);
        }
        run.round_trip_seconds = find_median(round_trips);
        run.end_unix_millis = run.loads.values().map(ServerLoad::get_end).max().unwrap_or(0);
        let uplinks = run.loads.values().map(|load| load.link.uplink.map_or(f64::INFINITY, |rate| rate.get().into()));
        run.median_uplink = find_median(uplinks).filter(|rate| rate.is_finite());
        run.rounds.retain(|_, round| round.deadline < run.end_unix_millis);
        if run.iter_measured_rounds().next().is_none() && selected_rounds.start == 0 {
            // The run has ended in its warm-up.
            run.measured_rounds.start = 0;
        }
        run
    }

    fn get_round(&mut self, round: Round) -> &mut RoundTimes<'a> {
        let deadline = self.timeline.get_deadline(round);
        self.rounds.entry(round).or_insert_with(|| RoundTimes { deadline, ..RoundTimes::default() })
    }

    fn add_observation(&mut self, unix_millis: u64, observation: &'a Observation) {
        match observation {
            &Observation::PhaseStarted { server, round, phase } => {
                Milestone::from_phase(phase)
                    .inspect(|&each| self.get_round(round).add_milestone(each, server, unix_millis));
            }
            Observation::Committed(commit) => {
                self.get_round(commit.round).add_milestone(Milestone::Commit, commit.server, unix_millis)
            }
            Observation::Waited(attempt) => {
                let (steps, mut index) = (self.steps.entry(attempt.pipeline).or_default(), 0);
                for (step, _) in &attempt.millis_by_step {
                    index = 1 + steps.iter().position(|known| known == step).unwrap_or_else(|| {
                        steps.insert(index, step);
                        index
                    });
                }
                self.get_round(attempt.round).add_attempt(attempt, unix_millis);
            }
            Observation::AttemptLed(trace) => {
                for wait in &trace.waits {
                    let late_servers = self.get_round(trace.round).late_servers.entry((trace.pipeline, &wait.step));
                    late_servers.or_default().push(wait.late_servers.iter().map(|id| id.0.into()).collect());
                }
            }
            Observation::Requests(times) => self.get_round(times.round).add_requests(times),
            Observation::Usage(usage) if !usage.is_process_start => {
                let newcomers = &mut self.get_round(usage.round).newcomers;
                newcomers.extend(usage.is_newcomer.then_some(usage.server));
            }
            Observation::Applied(event) if event.action.get_client().is_none() => {
                self.faults.push((unix_millis, event.action.clone()))
            }
            &Observation::KilledAtPhase { server, phase } => {
                self.faults.push((unix_millis, Action::ServerKill { server, phase: Some(phase) }))
            }
            _ => {}
        }
    }

    pub fn iter_measured_rounds(&self) -> impl Iterator<Item = &RoundTimes<'a>> + Clone {
        self.rounds.iter().filter(|(round, _)| self.measured_rounds.contains(round)).map(|(_, times)| times)
    }

    pub fn iter_committed_rounds(&self) -> impl Iterator<Item = &RoundTimes<'a>> + Clone {
        self.iter_measured_rounds().filter(|round| round.is_committed())
    }

    /// Returns the period after the deadline of `round`, in which its work runs, as far as the run has lasted.
    pub fn get_period(&self, round: &RoundTimes) -> Range<u64> {
        round.deadline..round.deadline.saturating_add(self.timeline.round_millis).min(self.end_unix_millis)
    }

    /// Returns whether the uplink of `server` has under half the median rate.
    pub fn has_slow_link(&self, server: usize) -> bool {
        let uplink = self.loads.get(&server).and_then(|load| load.link.uplink);
        uplink.is_some_and(|rate| 2.0 * f64::from(rate.get()) < self.median_uplink.unwrap_or(f64::INFINITY))
    }

    /// Returns the index of the machine of `server`.
    pub fn get_host(&self, server: usize) -> usize {
        server % self.hosts.len().max(1)
    }
}
