//! How long the steps of recent attempts waited, and for which servers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use qpost_mpc::{MpcError, Step};
use qpost_protocol::row_set::RowSet;
use qpost_protocol::{Round, ServerId, ServerSet};
use qpost_runtime::UploadHistory;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

/// The rounds for which a server calls itself lagging after it paused, or was late for most layers of an attempt. Single
/// events are common on lossy links, and each lagging server takes a spare of the wide lanes.
const FIRST_LAGGING_ROUNDS: Round = 2;
/// The same if it has lagged within as many rounds. It is then given less work, so it cannot tell earlier whether it has recovered.
const REPEATED_LAGGING_ROUNDS: Round = 8;
/// The rounds after a lack of receivers in which all pipelines allow for servers that go silent. Polls often have no time for
/// a retry.
const RECENT_FAILURE_ROUNDS: Round = 4;
/// A failure within this multiple of the previous allowance multiplies it by as much. Byzantine servers would otherwise
/// cause one whenever it ends.
const FAILURE_ROUNDS_FACTOR: Round = 8;
const MAX_FAILURE_ROUNDS: Round = 2048;
/// The rounds for which a leader avoids a dealer whose share a correction has changed.
const CORRECTED_DEALER_ROUNDS: Round = 2048;

/// The work of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pipeline {
    /// The randomness of a shuffle.
    Preparation,
    /// The shuffle and the delivery.
    Round,
    /// The answers to polls.
    Poll,
}

/// One wait of an attempt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepWait {
    /// The name of the step.
    pub step: String,
    /// The time from this server's entry into the step until it continued or failed.
    pub millis: u64,
    /// The servers without which the step ended.
    pub late_servers: Vec<ServerId>,
}

/// The waits of one server in one attempt. Like all timing, they do not depend on any client's mail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptTrace {
    /// The pipeline.
    pub pipeline: Pipeline,
    /// The round whose deadline started the attempt.
    pub round: Round,
    /// The number of earlier attempts of that round.
    pub index: u8,
    /// The leader, if a manifest was accepted.
    pub leader: Option<ServerId>,
    /// The waits, in order.
    pub waits: Vec<StepWait>,
}

/// What all pipelines remember of their attempts.
#[derive(Default)]
pub struct AttemptHistory {
    /// The attempts of each pipeline's latest round.
    traces: Mutex<BTreeMap<Pipeline, Vec<AttemptTrace>>>,
    /// The latest round in which this server paused, or was late for most layers of an attempt, and the last in which that counts.
    lagging_rounds: Mutex<Option<(Round, Round)>>,
    /// The rounds that allow for silent servers, from the latest in which an attempt failed for lack of receivers.
    failure_rounds: Mutex<Range<Round>>,
    /// The latest round for which this server sent its shares of the poll replies in time, or had none to send.
    pub answered_poll_round: Mutex<Option<Round>>,
    /// The rows that this server regarded as lost when it last entered the polls.
    pub lost_rows: Mutex<RowSet>,
    /// The latest consecutive rounds whose polls this server answered promptly.
    pub(super) prompt_poll_rounds: watch::Sender<Range<Round>>,
    /// Whether the steps of the latest shuffle took longer than a round.
    pub(super) has_long_shuffle: Mutex<bool>,
    /// The latest round in which a correction changed a share of each server.
    correction_rounds: Mutex<BTreeMap<ServerId, Round>>,
    /// The connected servers that missed an attempt, and have sent nothing since. A machine that loses power closes no
    /// connection, and would otherwise delay every attempt until the idle timeout.
    pub(super) silent_servers: Mutex<ServerSet>,
    /// The servers that have most recently announced that they are slow.
    pub(super) light_servers: Mutex<ServerSet>,
    /// This server's upload since its first attempt.
    upload: Mutex<Option<UploadHistory>>,
}

impl AttemptHistory {
    /// Returns the attempts of each pipeline's latest round.
    pub fn list_traces(&self) -> Vec<AttemptTrace> {
        self.traces.lock().values().flatten().cloned().collect()
    }

    pub(super) fn add_trace(&self, trace: AttemptTrace) {
        let mut traces = self.traces.lock();
        let traces = traces.entry(trace.pipeline).or_default();
        traces.retain(|earlier| earlier.round == trace.round && earlier.index < trace.index);
        traces.push(trace);
    }

    /// Records the failure if more receivers could have prevented it: some left the attempt, or withheld their checks.
    pub(super) fn record_failure(&self, round: Round, error: &MpcError) {
        if matches!(error, MpcError::QuorumLost { .. } | MpcError::Timeout { step: Step::DegreeCheck, .. }) {
            self.extend_allowance(round);
        }
    }

    /// Makes the attempts from `round` on allow for silent servers.
    pub(super) fn extend_allowance(&self, round: Round) {
        let mut rounds = self.failure_rounds.lock();
        let length = match rounds.end - rounds.start {
            length if round < rounds.end => length,
            length if round < rounds.start + FAILURE_ROUNDS_FACTOR * length => FAILURE_ROUNDS_FACTOR * length,
            _ => RECENT_FAILURE_ROUNDS,
        };
        *rounds = round..round + length.min(MAX_FAILURE_ROUNDS);
    }

    pub(super) fn has_recent_failure(&self, round: Round) -> bool {
        round < self.failure_rounds.lock().end
    }

    pub(super) fn record_corrected_dealers(&self, round: Round, dealers: &ServerSet) {
        self.correction_rounds.lock().extend(dealers.iter().map(|id| (id, round)));
    }

    /// Returns up to `max_count` of `dealers` whose shares were recently corrected, the latest first.
    pub(super) fn select_corrected_dealers(&self, round: Round, dealers: &ServerSet, max_count: usize) -> ServerSet {
        let mut rounds = self.correction_rounds.lock();
        rounds.retain(|_, correction_round| round.saturating_sub(*correction_round) < CORRECTED_DEALER_ROUNDS);
        let mut corrected = Vec::from_iter(dealers.iter().filter_map(|id| Some((*rounds.get(&id)?, id))));
        corrected.sort_unstable();
        corrected.into_iter().rev().take(max_count).map(|(_, id)| id).collect()
    }

    /// Returns the recent kilobytes per round of this server, which has sent `total_bytes` so far.
    pub(super) fn measure_upload(&self, total_bytes: u64, round_duration: Duration) -> u32 {
        let mut upload = self.upload.lock();
        upload.get_or_insert_with(|| UploadHistory::new(total_bytes)).measure_rate(total_bytes, round_duration)
    }

    pub(super) fn record_lag(&self, round: Round) {
        let mut rounds = self.lagging_rounds.lock();
        // The pipelines of one round overlap, so one pause can delay several.
        if rounds.is_none_or(|(latest_round, _)| round > latest_round) {
            let is_repeated = rounds.is_some_and(|(_, last_round)| round <= last_round + REPEATED_LAGGING_ROUNDS);
            *rounds = Some((round, round + if is_repeated { REPEATED_LAGGING_ROUNDS } else { FIRST_LAGGING_ROUNDS }));
        }
    }

    pub(super) fn is_lagging(&self, round: Round) -> bool {
        self.lagging_rounds.lock().is_some_and(|(_, last_round)| round <= last_round)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn single_lag_counts_for_2_rounds_and_a_repeated_one_for_8() {
        let history = AttemptHistory::default();
        for (round, expected_end_round) in [(10, 13), (10, 13), (13, 22), (22, 31), (39, 42)] {
            history.record_lag(round);
            assert_eq!((round..).find(|&round| !history.is_lagging(round)), Some(expected_end_round));
        }
    }

    #[test]
    fn failures_at_the_end_of_each_allowance_become_rare_and_single_ones_are_forgotten() {
        let (history, error) =
            (AttemptHistory::default(), MpcError::QuorumLost { step: Step::DegreeCheck, required: 2, available: 1 });
        let unprotected_rounds = (0..5000).filter(|&round| !history.has_recent_failure(round));
        let failure_rounds = Vec::from_iter(unprotected_rounds.inspect(|&round| history.record_failure(round, &error)));
        assert_eq!(failure_rounds, [0, 4, 36, 292, 2340, 4388]);
        history.record_failure(100_000, &error);
        assert!(!history.has_recent_failure(100_000 + RECENT_FAILURE_ROUNDS));
    }

    #[test]
    fn only_a_lack_of_receivers_is_a_recent_failure() {
        let (required, available) = (28, 27);
        for (error, expected) in [
            (MpcError::Timeout { step: Step::DegreeCheck, required, available }, true),
            (MpcError::QuorumLost { step: Step::DegreeCheck, required, available }, true),
            (MpcError::QuorumLost { step: Step::InputShares, required, available }, true),
            (MpcError::Timeout { step: Step::FirstStage, required, available }, false),
        ] {
            let history = AttemptHistory::default();
            history.record_failure(10, &error);
            assert_eq!(history.has_recent_failure(9 + RECENT_FAILURE_ROUNDS), expected, "{error}");
            assert!(!history.has_recent_failure(10 + RECENT_FAILURE_ROUNDS), "{error}");
        }
    }
}
