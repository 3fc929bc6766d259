//! Combines the servers' reports so that t false ones cannot change the result.
//!
//! A figure is the median of the reports. With more than 2t reports, it lies between two honest ones.
//! A round has an outcome only if more than t servers report the same one.

use std::collections::BTreeMap;

use qpost_protocol::epoch::KeyHolder;
use qpost_protocol::inquiry::{CommitRecord, HISTORY_ROUNDS, HealthReport};
use qpost_protocol::{Round, ServerId};
use serde::Serialize;

use super::alerts::{Alert, list_alerts};
use super::survey::{Answer, Survey};
use crate::volunteer::get_clock_tolerance_millis;

/// The rounds from a round's start until it is overdue: its own, and two for the computation.
const OVERDUE_ROUNDS: Round = 3;

/// The medians of the servers' reports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct NetworkTotals {
    /// The size of the membership.
    pub member_count: usize,
    /// The members that a server is connected to, including itself.
    pub live_count: usize,
    /// The fewest servers with which a round can commit.
    pub quorum: usize,
    /// The latest committed round.
    pub last_committed_round: Option<Round>,
    /// The size of the dropbox on each server.
    pub dropbox_bytes: u64,
    /// The size at which the network refuses submissions.
    pub storage_budget_bytes: u64,
}

/// What became of a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum RoundOutcome {
    /// The ledger committed it.
    Committed {
        /// The time from the submission deadline to the commit.
        duration_millis: u64,
        /// The attempts that it needed.
        attempt_count: u32,
        /// The servers that took part.
        live_count: usize,
    },
    /// It has no commit. Its saved submissions go into a later round.
    Aborted,
}

/// A round whose outcome more than t servers confirm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct RoundHealth {
    /// The round.
    pub round: Round,
    /// Its outcome.
    #[serde(flatten)]
    pub outcome: RoundOutcome,
}

/// The most important fact about one server, by its own report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "state", content = "detail", rename_all = "snake_case")]
pub enum ServerState {
    /// Nothing is wrong.
    Healthy,
    /// It sent no valid report, for this reason.
    Unreachable(String),
    /// It uses this protocol version.
    OtherVersion(u16),
    /// Its clock is this many milliseconds ahead of the median.
    ClockOffset(i64),
    /// It is catching up with the ledger.
    CatchingUp,
    /// It lacks this many dropbox rows.
    Repairing(u64),
}

impl std::fmt::Display for ServerState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Healthy => write!(formatter, "healthy"),
            Self::Unreachable(cause) => write!(formatter, "unreachable: {}", cause.escape_debug()),
            Self::OtherVersion(version) => write!(formatter, "uses protocol version {version}"),
            Self::ClockOffset(millis) => write!(formatter, "clock offset {:+.1} s", *millis as f64 / 1000.0),
            Self::CatchingUp => write!(formatter, "catching up with the ledger"),
            Self::Repairing(row_count) => write!(formatter, "repairing {row_count} dropbox rows"),
        }
    }
}

/// One server of the current epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ServerHealth {
    /// The server.
    pub id: ServerId,
    /// The address that its volunteer chose. It may hold any character.
    pub address: String,
    /// Its state.
    #[serde(flatten)]
    pub state: ServerState,
}

/// The state of a network. Nothing in it depends on a sender or a recipient.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct NetworkHealth {
    /// This machine's clock at the start of the survey.
    pub unix_millis: u64,
    /// The current round by the servers' clocks.
    pub round: Round,
    /// The length of a round.
    pub round_millis: u64,
    /// The latest attested epoch.
    pub epoch: u64,
    /// Whether its certificate has expired, by this machine's clock.
    pub is_certificate_expired: bool,
    /// t, its privacy threshold.
    pub threshold: usize,
    /// The servers that sent a report.
    pub report_count: usize,
    /// The network's figures, or `None` with at most 2t reports, since a coalition could then choose them.
    pub totals: Option<NetworkTotals>,
    /// The recent rounds, in ascending order.
    pub rounds: Vec<RoundHealth>,
    /// The servers of the epoch.
    pub servers: Vec<ServerHealth>,
    /// What needs the organizer's attention, most severe first.
    pub alerts: Vec<Alert>,
}

fn find_median<T: Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<T> = values.collect();
    values.sort_unstable();
    let index = values.len() / 2;
    values.into_iter().nth(index)
}

fn compute_totals(reports: &[&HealthReport]) -> Option<NetworkTotals> {
    Some(NetworkTotals {
        member_count: find_median(reports.iter().map(|report| report.member_count))?,
        live_count: find_median(reports.iter().map(|report| report.connected_count))?,
        quorum: find_median(reports.iter().map(|report| report.quorum))?,
        last_committed_round: find_median(reports.iter().map(|report| report.last_committed_round))?,
        dropbox_bytes: find_median(reports.iter().map(|report| report.dropbox_bytes))?,
        storage_budget_bytes: find_median(reports.iter().map(|report| report.storage_budget_bytes))?,
    })
}

fn list_rounds(reports: &[&HealthReport], current_round: Round, threshold: usize) -> Vec<RoundHealth> {
    // A map counts a server once per round, however often it repeats a record.
    let histories: Vec<BTreeMap<Round, &CommitRecord>> =
        reports.iter().map(|report| report.commits.iter().map(|commit| (commit.round, commit)).collect()).collect();
    let find_outcome = |round: Round| {
        let commits: Vec<&CommitRecord> = histories.iter().filter_map(|history| history.get(&round).copied()).collect();
        if commits.len() > threshold {
            return Some(RoundOutcome::Committed {
                duration_millis: find_median(commits.iter().map(|commit| commit.duration_millis))?,
                attempt_count: find_median(commits.iter().map(|commit| commit.attempt_count))?,
                live_count: find_median(commits.iter().map(|commit| commit.live_count))?,
            });
        }
        let is_overdue = current_round - round >= OVERDUE_ROUNDS;
        let denials = reports.iter().zip(&histories).filter(|(report, history)| {
            report.first_observed_round.is_some_and(|first_round| first_round <= round)
                && (is_overdue || report.last_committed_round > Some(round))
                && !history.contains_key(&round)
        });
        (denials.count() > threshold).then_some(RoundOutcome::Aborted)
    };
    let rounds = current_round.saturating_sub(HISTORY_ROUNDS)..current_round;
    rounds.filter_map(|round| Some(RoundHealth { round, outcome: find_outcome(round)? })).collect()
}

fn classify_answer(answer: &Answer, median_offset_millis: i64, round_millis: u64) -> ServerState {
    match answer {
        Answer::Failure(cause) => ServerState::Unreachable(cause.clone()),
        Answer::OtherVersion(version) => ServerState::OtherVersion(*version),
        Answer::Report { report, clock_offset_millis } => {
            match clock_offset_millis.saturating_sub(median_offset_millis) {
                offset if offset.unsigned_abs() > get_clock_tolerance_millis(round_millis) => {
                    ServerState::ClockOffset(offset)
                }
                _ if !report.is_caught_up => ServerState::CatchingUp,
                _ if report.missing_row_count > 0 => ServerState::Repairing(report.missing_row_count),
                _ => ServerState::Healthy,
            }
        }
    }
}

impl NetworkHealth {
    pub(super) fn from_survey(survey: &Survey, unix_millis: u64, expiry_unix_millis: u64) -> Self {
        let epoch = &survey.epoch;
        let (parameters, threshold) = (&epoch.parameters.value, epoch.threshold);
        let (reports, offsets): (Vec<&HealthReport>, Vec<i64>) = (survey.answers.iter())
            .filter_map(|answer| match answer {
                Answer::Report { report, clock_offset_millis } => Some((report, *clock_offset_millis)),
                _ => None,
            })
            .unzip();
        let has_honest_majority = reports.len() > threshold.saturating_mul(2);
        let offset_millis = find_median(offsets.into_iter()).filter(|_| has_honest_majority).unwrap_or(0);
        let round = parameters.get_round_at(unix_millis.saturating_add_signed(offset_millis));
        let describe_server = |(holder, answer): (&KeyHolder, _)| ServerHealth {
            id: holder.id,
            address: holder.endpoint.address.clone(),
            state: classify_answer(answer, offset_millis, parameters.round_millis),
        };
        let mut health = Self {
            unix_millis,
            round,
            round_millis: parameters.round_millis,
            epoch: epoch.number,
            is_certificate_expired: survey.is_certificate_expired,
            threshold,
            report_count: reports.len(),
            totals: compute_totals(&reports).filter(|_| has_honest_majority),
            rounds: list_rounds(&reports, round, threshold),
            servers: epoch.holders.iter().zip(&survey.answers).map(describe_server).collect(),
            alerts: Vec::new(),
        };
        health.alerts = list_alerts(&health, expiry_unix_millis);
        health
    }

    /// Returns the time from deadline to commit of each committed round, in ascending order of time.
    pub fn list_durations_millis(&self) -> Vec<u64> {
        let get_duration = |round: &RoundHealth| match round.outcome {
            RoundOutcome::Committed { duration_millis, .. } => Some(duration_millis),
            RoundOutcome::Aborted => None,
        };
        let mut durations: Vec<u64> = self.rounds.iter().filter_map(get_duration).collect();
        durations.sort_unstable();
        durations
    }

    /// Returns the main figures as pairs of a label and a value.
    pub fn describe_figures(&self) -> Vec<(&'static str, String)> {
        let mut figures = Vec::new();
        if let Some(totals) = &self.totals {
            let NetworkTotals { live_count, member_count, quorum, dropbox_bytes, storage_budget_bytes, .. } = *totals;
            let (used, budget) =
                (indicatif::DecimalBytes(dropbox_bytes), indicatif::DecimalBytes(storage_budget_bytes));
            let commit = totals.last_committed_round.map_or("none".into(), |round| round.to_string());
            figures.extend([
                ("live servers", format!("{live_count} of {member_count}; a round needs {quorum}")),
                ("round", format!("{} in epoch {}; last committed: {commit}", self.round, self.epoch)),
                ("storage per server", format!("{used} of {budget}")),
            ]);
        }
        figures.push(("privacy threshold", format!("any {} servers learn nothing", self.threshold)));
        let durations = self.list_durations_millis();
        if !self.rounds.is_empty() {
            figures.push(("recent rounds", format!("{} of {} committed", durations.len(), self.rounds.len())));
        }
        if let (Some(&median), Some(&max)) = (durations.get(durations.len() / 2), durations.last()) {
            let (median, max) = (median as f64 / 1000.0, max as f64 / 1000.0);
            figures.push(("deadline to commit", format!("median {median:.2} s, maximum {max:.2} s")));
        }
        figures.push(("reports", format!("from {} of the epoch's {} servers", self.report_count, self.servers.len())));
        figures
    }

    /// Returns one sentence that states whether mail is delivered.
    pub fn describe_verdict(&self) -> &'static str {
        match (&self.totals, self.alerts.iter().any(|alert| alert.severity == super::Severity::Critical)) {
            (None, _) => "The state of the network is unknown.",
            (Some(_), true) => "The network is not delivering mail.",
            (Some(_), false) => "The network is delivering mail.",
        }
    }
}
