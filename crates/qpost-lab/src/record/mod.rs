//! The raw observations of a run, from which its history and report are derived.

mod assemble;
mod external;
mod file;
mod merge;
mod shard;
mod timing;

use std::collections::BTreeMap;

use qpost_protocol::codec::hash_value;
use qpost_protocol::{Round, SubmissionId, SubmissionSet};
use qpost_server::{AttemptTrace, ByteCounts, Phase};
use serde::{Deserialize, Serialize};

pub use self::external::ExternalFault;
pub(crate) use self::file::RecordWriter;
pub(crate) use self::shard::{Hosts, Shard};
pub(crate) use self::timing::{
    AttemptWaits, LatencyHistogram, LoadCounters, LoadRecorder, LoadSeries, RequestTimes, get_sample_millis,
};
use crate::workload::{Event, Header};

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

    /// Returns the Unix time at which the network's `round` ends, and the work on its submissions starts.
    pub fn get_deadline(self, round: Round) -> u64 {
        self.genesis_unix_millis.saturating_add(self.round_millis.saturating_mul(round.saturating_add(1)))
    }

    /// Returns the network's round at `unix_millis`.
    pub fn get_round_at(self, unix_millis: u64) -> Round {
        unix_millis.saturating_sub(self.genesis_unix_millis) / self.round_millis
    }

    /// Returns the workload's number of the network's `round`, or `None` for a warm-up round.
    pub fn to_workload_round(self, round: Round) -> Option<u64> {
        round.checked_sub(self.first_round)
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
    /// The hash of `delivered`.
    pub digest: u64,
    /// Empty if a record file has left it to another report of the same commit.
    pub delivered: SubmissionSet,
}

impl Commit {
    pub fn compute_digest(delivered: &SubmissionSet) -> u64 {
        let hash = hash_value("lab commit", delivered);
        u64::from_le_bytes(std::array::from_fn(|index| hash[index]))
    }
}

/// The IP packets of a process, with their headers, acknowledgements and retransmissions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct IpTraffic {
    pub bytes: ByteCounts,
    pub sent_packets: u64,
}

/// The counters of a server process, at its start and at the middle of each round.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub server: usize,
    pub round: Round,
    pub is_process_start: bool,
    /// Whether the process has not yet been a member with every row at the middle of a round.
    pub is_newcomer: bool,
    pub socket_bytes: ByteCounts,
    pub ip_traffic: IpTraffic,
    pub received_repair_bytes: u64,
    pub sent_bytes_by_step: BTreeMap<String, u64>,
    pub cpu_seconds: f64,
    pub peak_rss_bytes: u64,
    pub rss_bytes: u64,
    pub descriptor_count: u64,
    /// The disk space of the ledger.
    pub ledger_bytes: u64,
    /// The disk space of the whole directory.
    pub disk_bytes: u64,
}

/// A kind of a server's responses to clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ResponseKind {
    Acknowledgement,
    RefusedSubmission,
    Mailbox,
    DecodedPolls,
    DeferredPolls,
    UndecodablePolls,
}

/// What a node or the driver observed. A `Round` is the network's, and `id` is the workload's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Observation {
    Applied(Event),
    /// The driver has reached the time at which this is [`Record::round_count`].
    RoundCount(u64),
    Failure {
        cause: String,
    },
    KilledAtPhase {
        server: usize,
        phase: Phase,
    },
    /// `server` has saved a submission of a client that has a committee kill.
    Acknowledged {
        server: usize,
        submission: SubmissionId,
    },
    Committed(Commit),
    Aborted {
        server: usize,
        round: Round,
        phase: Phase,
        reason: String,
    },
    /// The waits of the leader of one attempt.
    AttemptLed(AttemptTrace),
    Usage(Usage),
    /// The resources of a client process. `server` is its first client, whose directory is measured.
    ClientUsage(Usage),
    Queued {
        id: u64,
        from: usize,
        to: usize,
        bytes: usize,
        sha256: String,
    },
    Confirmed {
        id: u64,
    },
    Resend {
        id: u64,
    },
    /// The client has told its user that it could not read some cells.
    Missed {
        client: usize,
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
    /// The sender has cancelled or deleted the message.
    Withdrawn {
        id: u64,
        may_arrive: bool,
    },
    /// What a server has sent to clients for `round` since its previous report.
    Responded {
        round: Round,
        kind: ResponseKind,
        count: usize,
        last_unix_millis: u64,
    },
    FileQueued {
        id: u64,
        from: usize,
        to: usize,
        bytes: usize,
        sha256: String,
    },
    FileDelivered {
        id: u64,
    },
    FileRead {
        id: u64,
        from: usize,
        to: usize,
        sha256: String,
    },
    Group(crate::history::GroupEvent),
    PhaseStarted {
        server: usize,
        round: Round,
        phase: Phase,
    },
    Waited(AttemptWaits),
    Requests(RequestTimes),
    Load(Box<LoadSeries>),
}

/// An observation and its Unix time.
pub(crate) type TimedObservation = (u64, Observation);

/// What one machine observed, or, after [`Record::merge_parts`], what all of them did.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub(crate) header: Header,
    pub(crate) timeline: Timeline,
    pub(crate) shard: Shard,
    /// Empty for a run on one machine.
    pub(crate) hosts: Hosts,
    /// The workload's server events, which replace the observations of a lost machine.
    pub(crate) planned_events: Vec<Event>,
    /// The rounds, drain included, whose outcome is known. Traffic is known for one more.
    pub(crate) round_count: u64,
    #[serde(skip)]
    pub(crate) observations: Vec<TimedObservation>,
}

impl Record {
    pub(crate) fn new(header: Header, timeline: Timeline, shard: Shard) -> Self {
        let (hosts, planned_events) = Default::default();
        Self { header, timeline, shard, hosts, planned_events, round_count: 0, observations: Vec::new() }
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
            reports.dedup_by_key(|(_, commit)| (commit.server, commit.digest));
            reports.sort_by_key(|&(unix_millis, _)| unix_millis);
        }
        commits
    }
}
