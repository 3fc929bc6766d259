//! Combines the servers' reports so that t false ones cannot change the result.
//!
//! A figure is the median of the reports. With more than 2t reports, it lies between two honest ones.
//! A round has an outcome only if more than t servers report the same one.

use std::collections::BTreeMap;

use qpost_protocol::query::{AdmissionList, CommitRecord, HISTORY_ROUNDS, HealthReport};
use qpost_protocol::{Round, ServerId};
use serde::{Deserialize, Serialize};

use super::alerts::{Alert, find_client_outage, is_stalled, list_alerts};
use super::history::{History, QueryRecord};
use super::query::{Answer, HealthQuery};
use super::servers::{ServerHealth, ServerState, list_servers};

/// The rounds from a round's start until it is overdue: its own, and two for the computation.
const OVERDUE_ROUNDS: Round = 3;

/// The medians of the servers' reports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct NetworkTotals {
    /// The size of the membership.
    pub member_count: usize,
    /// The members that a server is connected to, including itself.
    pub live_count: usize,
    /// The members that are neither connected nor key holders.
    pub absent_count: usize,
    /// The fewest servers with which a round can commit.
    pub quorum: usize,
    /// The fewest members that decide a block, and so an order.
    pub ledger_quorum: usize,
    /// The fewest servers with all rows that answer a poll of the whole dropbox.
    pub reply_quorum: usize,
    /// The latest committed round.
    pub last_committed_round: Option<Round>,
    /// The size of the dropbox on each server.
    pub dropbox_bytes: u64,
    /// The limit of `dropbox_bytes`.
    pub storage_budget_bytes: u64,
    /// The rounds for which new mail is kept at the current rate.
    pub retention_rounds: u64,
    /// The percentage of the budget that the minimum retention needs.
    pub required_budget_percent: u64,
    /// The rounds since the servers last agreed on the polls of one.
    pub idle_poll_round_count: u64,
    /// Whether too few servers hold the recent rows to answer a poll.
    pub lacks_row_holders: bool,
    /// Whether too few servers hold all rows to answer a poll of the whole dropbox.
    pub lacks_complete_servers: bool,
    /// Whether the servers refuse the latest epoch that clients can verify.
    pub is_certified_epoch_refused: bool,
}

impl NetworkTotals {
    /// Returns whether the servers refuse submissions for lack of storage.
    pub(super) fn is_storage_full(&self) -> bool {
        self.required_budget_percent >= 100
    }
}

/// What became of a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

/// The state of a network. Nothing in it depends on a sender or a recipient.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct NetworkHealth {
    /// This machine's clock at the start of the query.
    pub unix_millis: u64,
    /// The current round by the servers' clocks.
    pub round: Round,
    /// The length of a round.
    pub round_millis: u64,
    /// The latest attested epoch.
    pub epoch: u64,
    /// The round in which it started.
    #[serde(skip)]
    pub(super) epoch_first_round: Round,
    /// The round in which the servers answered. After a slow query it is later than `round`.
    #[serde(skip)]
    pub(super) report_round: Round,
    /// Whether its certificate has expired, by this machine's clock.
    pub is_certificate_expired: bool,
    /// t, its privacy threshold.
    pub threshold: usize,
    /// The servers of that epoch, which were asked.
    pub holder_count: usize,
    /// The servers that sent a report.
    pub report_count: usize,
    /// The network's figures, or `None` with at most 2t reports, since a coalition could then choose them.
    pub totals: Option<NetworkTotals>,
    /// The recent rounds, in ascending order.
    pub rounds: Vec<RoundHealth>,
    /// The recent queries, in ascending order.
    #[serde(rename = "surveys")]
    pub queries: Vec<QueryRecord>,
    /// The further servers that may fail before rounds stop, or `None` if too few are available.
    pub spare_count: Option<usize>,
    /// The same before too few servers hold all rows to answer a poll of the whole dropbox.
    pub reading_spare_count: Option<usize>,
    /// The same before the ledger decides no block, after which only their return or a restart helps.
    pub ledger_spare_count: Option<usize>,
    /// Whether saved mail is delivered and can be read, or `None` if too few servers answered.
    pub is_delivering: Option<bool>,
    /// Whether a round has begun and committed while fewer servers than it needs answered the monitor. The others then run.
    #[serde(skip)]
    has_unreachable_participants: bool,
    /// The former members that run with another protocol version.
    #[serde(skip)]
    pub(super) outdated_former_count: usize,
    /// Every server that is or was a member.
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

fn compute_totals(reports: &[&HealthReport], threshold: usize) -> Option<NetworkTotals> {
    let reply_quorum = find_median(reports.iter().map(|report| report.reply_quorum))?;
    let lacks_quorum = |lacks_rows: fn(&HealthReport) -> bool| {
        let incomplete_count = reports.iter().filter(|report| lacks_rows(report)).count();
        incomplete_count > threshold && reports.len() - incomplete_count < reply_quorum
    };
    let member_count = find_median(reports.iter().map(|report| report.member_count))?;
    Some(NetworkTotals {
        idle_poll_round_count: find_median(reports.iter().map(|report| report.idle_poll_round_count))?,
        lacks_row_holders: lacks_quorum(|report| report.lacks_recent_rows),
        lacks_complete_servers: lacks_quorum(|report| report.missing_row_count > 0),
        is_certified_epoch_refused: find_median(reports.iter().map(|report| report.is_certified_epoch_refused))?,
        member_count,
        ledger_quorum: member_count.saturating_mul(2) / 3 + 1,
        reply_quorum,
        live_count: find_median(reports.iter().map(|report| report.connected_count))?,
        absent_count: find_median(reports.iter().map(|report| report.absent_count))?,
        quorum: find_median(reports.iter().map(|report| report.quorum))?,
        last_committed_round: find_median(reports.iter().map(|report| report.last_committed_round))?,
        dropbox_bytes: find_median(reports.iter().map(|report| report.dropbox_bytes))?,
        storage_budget_bytes: find_median(reports.iter().map(|report| report.storage_budget_bytes))?,
        retention_rounds: find_median(reports.iter().map(|report| report.retention_rounds))?,
        required_budget_percent: find_median(reports.iter().map(|report| report.required_budget_percent))?,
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

impl NetworkHealth {
    pub(super) fn from_query(
        query: &HealthQuery,
        admissions: &AdmissionList,
        history: &mut History,
        unix_millis: u64,
        expiry_unix_millis: u64,
    ) -> Self {
        let epoch = &query.epoch;
        let (parameters, threshold) = (&epoch.parameters.value, epoch.threshold);
        let (reports, offsets): (Vec<&HealthReport>, Vec<i64>) = (query.answers.iter())
            .filter_map(|answer| match answer {
                Answer::Report { report, clock_offset_millis } => Some((report, *clock_offset_millis)),
                _ => None,
            })
            .unzip();
        let has_honest_majority = reports.len() > threshold.saturating_mul(2);
        let offset_millis = find_median(offsets.into_iter()).filter(|_| has_honest_majority).unwrap_or(0);
        let round = parameters.get_round_at(unix_millis.saturating_add_signed(offset_millis));
        let mut health = Self {
            unix_millis,
            round,
            round_millis: parameters.round_millis,
            epoch: epoch.number,
            epoch_first_round: epoch.first_round,
            report_round: find_median(reports.iter().map(|report| parameters.get_round_at(report.unix_millis)))
                .map_or(round, |median| median.max(round)),
            is_certificate_expired: query.is_certificate_expired,
            threshold,
            holder_count: epoch.holders.len(),
            report_count: reports.len(),
            totals: compute_totals(&reports, threshold).filter(|_| has_honest_majority),
            rounds: list_rounds(&reports, round, threshold),
            queries: Vec::new(),
            spare_count: None,
            reading_spare_count: None,
            ledger_spare_count: None,
            is_delivering: None,
            has_unreachable_participants: false,
            outdated_former_count: 0,
            servers: list_servers(query, admissions, offset_millis),
            alerts: Vec::new(),
        };
        if let Some(totals) = &health.totals {
            let is_delivering = totals.live_count >= totals.quorum
                && !is_stalled(&health, totals)
                && !health.is_certificate_expired
                && find_client_outage(totals).is_none();
            let first_round = history.find_first_round_below(totals.quorum, round);
            health.is_delivering = Some(is_delivering);
            health.has_unreachable_participants = is_delivering
                && health.report_count < totals.quorum
                && first_round.is_some_and(|round| totals.last_committed_round > Some(round));
            let available_count = health.count_available_servers(totals);
            let repairing_count = health.count_servers(|state| matches!(state, ServerState::Repairing(_)));
            // A block needs the votes of a majority that has its consensus logs.
            let provisional_count = reports.iter().filter(|report| report.has_provisional_votes).count();
            let log_spare_count = available_count.checked_sub(provisional_count + totals.member_count / 2 + 1);
            let signer_spare_count = find_median(reports.iter().map(|report| report.spare_signer_count)).flatten();
            let disk_spare_count = log_spare_count.min(signer_spare_count);
            health.spare_count = available_count.checked_sub(totals.quorum).min(disk_spare_count);
            // A member without a key answers no poll, and its rows are unknown.
            let keyless_count =
                health.count_servers(|state| *state == ServerState::Inactive) - health.count_absent_members(totals);
            health.reading_spare_count =
                available_count.saturating_sub(repairing_count + keyless_count).checked_sub(totals.reply_quorum);
            health.ledger_spare_count = available_count.checked_sub(totals.ledger_quorum).min(disk_spare_count);
        }
        history.merge_health(&mut health);
        health.alerts = list_alerts(&health, expiry_unix_millis);
        health
    }

    /// Records the protocol `versions` of members without a key, which then count as unavailable instead of absent, and of
    /// former members.
    pub(super) fn record_other_versions(&mut self, versions: &BTreeMap<ServerId, u16>, expiry_unix_millis: u64) {
        for server in &mut self.servers {
            let Some(&version) = versions.get(&server.id) else { continue };
            if server.state.has_left() {
                self.outdated_former_count += 1;
                continue;
            }
            server.state = ServerState::OtherVersion(version);
            self.totals.iter_mut().for_each(|totals| totals.absent_count = totals.absent_count.saturating_sub(1));
        }
        self.alerts = list_alerts(self, expiry_unix_millis);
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

    /// Returns whether the network is known to accept and deliver mail.
    pub fn is_operational(&self) -> bool {
        self.is_delivering == Some(true) && self.totals.as_ref().is_some_and(|totals| !totals.is_storage_full())
    }

    /// Returns the number of servers whose state satisfies `predicate`.
    pub(super) fn count_servers(&self, predicate: fn(&ServerState) -> bool) -> usize {
        self.servers.iter().filter(|server| predicate(&server.state)).count()
    }

    /// Returns whether fewer servers are available than a round needs, and the others do not contradict that.
    pub(super) fn is_outage(&self) -> bool {
        self.spare_count.is_none() && self.is_delivering != Some(true)
    }

    /// Returns the members that only the floor keeps. They hold no key, and so are not asked.
    pub(super) fn count_absent_members(&self, totals: &NetworkTotals) -> usize {
        let inactive_count = self.count_servers(|state| *state == ServerState::Inactive);
        totals.absent_count.min(totals.member_count).min(inactive_count)
    }

    /// Returns the members that are connected to their peers, and that have not failed this query. Peers notice a
    /// failure only after a timeout.
    pub(super) fn count_available_servers(&self, totals: &NetworkTotals) -> usize {
        if self.has_unreachable_participants {
            return totals.live_count;
        }
        let present_count = totals.member_count - self.count_absent_members(totals);
        totals.live_count.min(present_count.saturating_sub(self.count_servers(ServerState::is_unavailable)))
    }
}
