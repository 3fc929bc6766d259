//! The raw observations of a run, from which its history and report are derived.

mod assemble;

use std::collections::BTreeMap;
use std::io::{self, Write};

use anyhow::{Context, Result, ensure};
use qpost_protocol::{Round, SubmissionId, SubmissionSet};
use qpost_server::{ByteCounts, Phase};
use serde::{Deserialize, Serialize};

use crate::json_lines::write_line;
use crate::workload::{Event, Header};

const FORMAT_VERSION: u32 = 1;

/// Maps the workload's rounds to Unix time and to the network's rounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Timeline {
    /// The start of the network's round 0.
    pub genesis_unix_millis: u64,
    pub round_millis: u64,
    /// The network's round that is the workload's round 0.
    pub first_round: Round,
}

impl Timeline {
    /// Returns the Unix time at `time` rounds after the start of the workload.
    pub fn to_unix_millis(self, time: f64) -> u64 {
        self.genesis_unix_millis + self.first_round * self.round_millis + (time * self.round_millis as f64) as u64
    }

    /// Returns the rounds from the start of the workload to `unix_millis`, or 0 before the start.
    pub fn to_workload_time(self, unix_millis: u64) -> f64 {
        unix_millis.saturating_sub(self.to_unix_millis(0.0)) as f64 / self.round_millis as f64
    }

    /// Returns the workload's number of the network's `round`, or `None` for a warm-up round.
    pub fn to_workload_round(self, round: Round) -> Option<u64> {
        round.checked_sub(self.first_round)
    }
}

/// The machine that runs every server and client whose index is `index` modulo `count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shard {
    pub index: usize,
    pub count: usize,
}

impl Shard {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn contains_node(self, node: usize) -> bool {
        node % self.count == self.index
    }

    /// Iterates over this machine's indices below `node_count`.
    pub fn iter_nodes(self, node_count: usize) -> impl Iterator<Item = usize> {
        (self.index..node_count).step_by(self.count)
    }
}

/// A server's report of a ledger commit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Commit {
    pub server: usize,
    pub round: Round,
    pub attempt_count: u32,
    pub live_count: usize,
    pub threshold: usize,
    pub delivered: SubmissionSet,
}

/// The counters of a server process, at its start and at the middle of each round.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub server: usize,
    pub round: Round,
    pub is_process_start: bool,
    pub socket_bytes: ByteCounts,
    pub sent_bytes_by_step: BTreeMap<String, u64>,
    pub cpu_seconds: f64,
    pub peak_rss_bytes: u64,
}

/// What a node or the driver observed. A `Round` is the network's, and `id` is the workload's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Observation {
    Applied(Event),
    Failure {
        cause: String,
    },
    KilledAtPhase {
        server: usize,
        phase: Phase,
    },
    Committed(Commit),
    Aborted {
        server: usize,
        round: Round,
        phase: Phase,
        reason: String,
    },
    Usage(Usage),
    Queued {
        id: u64,
        from: usize,
        to: usize,
        bytes: usize,
        sha256: String,
    },
    Resend {
        id: u64,
    },
    /// `submissions` carry the cells of the message, in order. It repeats after a resend.
    Saved {
        id: u64,
        submissions: Vec<SubmissionId>,
    },
    Read {
        from: usize,
        to: usize,
        sha256: String,
    },
    Traffic {
        round: Round,
        client: usize,
        cells_sent: usize,
        polls_sent: usize,
        bytes: ByteCounts,
    },
}

/// An observation and its Unix time.
pub(crate) type TimedObservation = (u64, Observation);

/// What one machine observed, or, after [`Record::merge_parts`], what all of them did.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    version: u32,
    pub(crate) header: Header,
    pub(crate) timeline: Timeline,
    pub(crate) shard: Shard,
    /// The rounds, drain included, whose outcome is known. Traffic is known for one more.
    pub(crate) round_count: u64,
    pub(crate) observations: Vec<TimedObservation>,
}

impl Record {
    pub(crate) fn new(header: Header, timeline: Timeline, shard: Shard) -> Self {
        Self { version: FORMAT_VERSION, header, timeline, shard, round_count: 0, observations: Vec::new() }
    }

    /// Parses the output of [`Record::write_json`].
    pub fn parse_bytes(bytes: &[u8]) -> Result<Self> {
        let record: Self = serde_json::from_slice(bytes).context("not a record of `qpost-lab run`")?;
        let version = record.version;
        ensure!(version == FORMAT_VERSION, "format version is {version}, but this release reads {FORMAT_VERSION}");
        record.header.validate_sizes()?;
        Ok(record)
    }

    /// Writes the record as one JSON value.
    pub fn write_json(&self, writer: &mut impl Write) -> io::Result<()> {
        write_line(writer, self)
    }

    /// Combines the records of all machines of one run.
    pub fn merge_parts(mut parts: Vec<Self>) -> Result<Self> {
        parts.sort_by_key(|part| part.shard.index);
        let count = parts.len();
        let first = parts.first().context("no record was given")?;
        let mut merged = Self::new(first.header.clone(), first.timeline, Shard::WHOLE);
        merged.round_count = first.round_count;
        for (index, part) in parts.into_iter().enumerate() {
            let host_count = part.shard.count;
            ensure!(host_count == count, "the run had {host_count} hosts, but {count} records were given");
            ensure!(part.shard.index == index, "the record of host {index} is missing or repeated");
            ensure!(
                (&part.header, part.timeline, part.round_count)
                    == (&merged.header, merged.timeline, merged.round_count),
                "the records of hosts 0 and {index} differ in workload, start time, round length or round count"
            );
            merged.observations.extend(part.observations);
        }
        Ok(merged)
    }

    /// Returns each server's first report of each committed round, earliest first. A restarted
    /// server may repeat a report.
    pub(crate) fn group_commits(&self) -> BTreeMap<Round, Vec<(u64, &Commit)>> {
        let mut commits: BTreeMap<Round, Vec<(u64, &Commit)>> = BTreeMap::new();
        for (unix_millis, observation) in &self.observations {
            if let Observation::Committed(commit) = observation {
                commits.entry(commit.round).or_default().push((*unix_millis, commit));
            }
        }
        for reports in commits.values_mut() {
            reports.sort_by_key(|&(unix_millis, commit)| (commit.server, unix_millis));
            reports.dedup_by_key(|(_, commit)| (commit.server, &commit.delivered));
            reports.sort_by_key(|&(unix_millis, _)| unix_millis);
        }
        commits
    }
}
