//! The public half of a fetch: its window and its columns.
//!
//! This module must import nothing from its crate. Its inputs are rounds, row counts, which replies arrived and what their
//! gateways reported, all of which servers know. `journal/strided-windows.md` has the runs behind each constant.

mod backoff;
mod forecast;
mod own_ages;
mod sweep;
mod table;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qpost_protocol::codec::hash_value;
use qpost_protocol::poll::{FetchHeader, FetchScheme, IDLE_NICENESS, LongRequest, PriorityLimit};
use qpost_protocol::table::{MAX_SENDER_SUBMISSIONS, TableExtent};
use qpost_protocol::window::{Depth, Levels, MAX_REPEAT_LAG, PASS_ROUNDS, PHASE_COUNT, REPEATED_LEVEL_COUNT, Window};
use qpost_protocol::{ClientId, Round, SubmissionId};
use serde::{Deserialize, Serialize};

use self::backoff::OldRowBackoff;
pub use self::forecast::ScanForecast;
use self::own_ages::{LaggingRows, OwnAges};
use self::sweep::Sweep;
use self::table::KnownTable;

/// The rounds after a fetch in which its reply counts.
pub const REPLY_ROUNDS: u64 = 2;
/// The rounds after a mailbox reply in which a window that ends at its version [is current](Window::is_current).
const MAX_VERSION_AGE_ROUNDS: u64 = 8;
/// The rounds between two replies that have all sums of a mailbox.
pub const ALL_SUMS_PERIOD: u64 = 4;
/// The highest niceness of a request for lagging rows. It bounds the advantage of clients that always state 0.
const MAX_NICENESS: u32 = 15;

/// What decides a fetch's header, besides the replies that have arrived.
#[derive(Clone, Copy)]
pub struct PublicInputs {
    /// The round of the fetch.
    pub round: Round,
    /// The mailbox that fetches.
    pub mailbox: ClientId,
    /// Its index among the mailboxes of its client.
    pub mailbox_index: usize,
    /// The number of those.
    pub mailbox_count: usize,
    /// That of the client's epoch.
    pub scheme: FetchScheme,
    /// Whether the fetch is narrow, which raises its cost.
    pub is_narrow: bool,
}

/// What a gateway's reply to a fetch shows without its secrets.
#[derive(Clone, Copy, Default)]
pub struct ReplySummary {
    /// Whether it has the size of six cells, whatever they hold.
    pub has_cells: bool,
    /// Whether the fetch was deferred or undecodable, or too few shares agreed to outvote the wrong ones.
    pub is_failure: bool,
    /// Whether so few servers replied that colluders could have altered the cells unnoticed.
    pub has_few_repliers: bool,
    /// The answer to the fetch's request.
    pub priority_limit: PriorityLimit,
}

/// What a mailbox reply shows without its sums.
pub struct MailboxSummary {
    /// The rows within retention.
    pub rows: Range<u64>,
    /// The lines of the sender table.
    pub table: TableExtent,
    /// The round of its commit.
    pub commit_round: Round,
}

impl MailboxSummary {
    /// Returns the reply of `commit_round` in a modelled network, whose commits each have `commit_rows` rows and one line of
    /// `sender_count` senders.
    pub fn from_uniform_commits(commit_round: Round, rows: Range<u64>, commit_rows: u64, sender_count: u32) -> Self {
        let [first_line, line_count] = [rows.start, rows.end].map(|row| row / commit_rows);
        let table = TableExtent {
            first_line,
            line_count,
            first_mailbox_line: first_line,
            sender_count,
            ..TableExtent::default()
        };
        Self { rows, table, commit_round }
    }
}

/// The windows of one mailbox's fetches.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Schedule {
    /// The oldest row within retention, according to the newest verified mailbox reply.
    first_row: u64,
    /// The row count of that reply.
    version: u64,
    /// The round of the latest fetch with a verified mailbox reply.
    version_round: Round,
    /// The moving average of the rows per round, or 0 before the second reply.
    round_rows: u64,
    /// By half of the columns.
    own_ages: [OwnAges; 2],
    sweep: Sweep,
    table: KnownTable,
    #[serde(skip)]
    recent: RecentFetches,
}

/// What a schedule forgets when its process ends.
#[derive(Clone, Default)]
struct RecentFetches {
    /// The round of the latest fetch, and whether it read the upper half.
    latest_fetch: Option<(Round, bool)>,
    /// The round of the commit of the latest mailbox reply.
    commit_round: Option<Round>,
    /// The fetches that wait for their cells.
    unanswered: BTreeMap<Round, FetchHeader>,
    /// Whether the latest reply arrived after the next fetch was built.
    are_replies_late: bool,
    /// By half: the passes with a fetch whose last levels that half has not scanned.
    unscanned_passes: [BTreeSet<u64>; 2],
    backoff: OldRowBackoff,
    priority_limit: PriorityLimit,
    /// The latest round in which that limit refused a long fetch.
    refusal_round: Option<Round>,
    /// Whether the latest request was only for the rows of the lowest own age.
    is_request_reduced: bool,
}

/// Returns the [phase](Window::phase) of a client's mailbox.
fn get_phase(mailbox_index: u64, mailbox_count: u64) -> u8 {
    (mailbox_index * u64::from(PHASE_COUNT) / mailbox_count) as u8
}

impl Schedule {
    /// Returns a schedule that has learned of `rows` in `version_round`, and has scanned none of them.
    pub fn from_unscanned_rows(rows: Range<u64>, version_round: Round) -> Self {
        let mut schedule = Self { first_row: rows.start, version: rows.end, version_round, ..Self::default() };
        schedule.own_ages.iter_mut().for_each(|ages| ages.add_rows(rows.clone()));
        schedule.sweep.record_absence(rows, u64::MAX);
        schedule
    }

    /// Returns the header of the fetch of `inputs.round`.
    pub fn choose_header(&mut self, inputs: &PublicInputs) -> FetchHeader {
        let (&PublicInputs { round, ref scheme, is_narrow, .. }, is_lost) =
            (inputs, self.recent.is_latest_fetch_lost());
        let is_upper_half = match self.recent.latest_fetch {
            // Answered fetches alternate between the halves, so a lost one delays every new cell by one round.
            Some((_, was_upper_half)) => was_upper_half == is_lost,
            // With a fixed rule, some pattern of short sessions would always read the same half.
            None => hash_value("first half", &round)[0] % 2 == 1,
        };
        let depth = if self.version == 0 || self.version_round.abs_diff(round) > MAX_VERSION_AGE_ROUNDS {
            Depth::Dense
        } else {
            self.recent.backoff.choose_depth(round / PASS_ROUNDS, is_lost)
        };
        let phase = get_phase(inputs.mailbox_index as u64, inputs.mailbox_count as u64);
        let repeat_lag = self.choose_repeat_lag(&scheme.levels, round, is_upper_half);
        let window = Window { end: self.version, depth, phase, repeat_lag, ..Window::default() };
        // Lost replies do not count, or a slow link would get ever more of the large ones.
        let was_offline = self.recent.latest_fetch.is_none_or(|(other, _)| other.abs_diff(round) > REPLY_ROUNDS);
        let has_all_sums = was_offline || (round + u64::from(inputs.mailbox.0)).is_multiple_of(ALL_SUMS_PERIOD);
        let mut header =
            FetchHeader { window, is_upper_half, is_narrow, has_all_sums, request: LongRequest::default() };
        self.add_lagging_rows(inputs, &mut header);
        header.window.pages = self.table.choose_pages(&header.window, self.first_row);
        self.recent.unanswered.retain(|other, _| other.abs_diff(round) <= REPLY_ROUNDS);
        self.recent.unanswered.insert(round, header);
        self.recent.latest_fetch = Some((round, is_upper_half));
        header
    }

    /// Returns the passes since the oldest one that the half has missed, or 0. The last levels scan a row only once each.
    fn choose_repeat_lag(&mut self, levels: &Levels, round: Round, is_upper_half: bool) -> u8 {
        let (pass, recent) = (round / PASS_ROUNDS, &mut self.recent);
        let first_repeated = levels.iter_levels().nth(levels.get_level_count() - REPEATED_LEVEL_COUNT);
        let has_old_rows = first_repeated.is_some_and(|level| self.first_row + level.distances.start < self.version);
        let is_new_pass = recent.latest_fetch.is_none_or(|(latest_round, _)| latest_round / PASS_ROUNDS != pass);
        for passes in &mut recent.unscanned_passes {
            passes.retain(|&other| (other..=other + u64::from(MAX_REPEAT_LAG)).contains(&pass));
            passes.extend((has_old_rows && is_new_pass).then_some(pass));
        }
        recent.unscanned_passes[usize::from(is_upper_half)].first().map_or(0, |other| (pass - other) as u8)
    }

    /// Adds the request for the next round to `header`, and the lagging ranges if the latest request was admitted.
    fn add_lagging_rows(&mut self, inputs: &PublicInputs, header: &mut FetchHeader) {
        let (&PublicInputs { round, mailbox: client, ref scheme, .. }, half) =
            (inputs, usize::from(header.is_upper_half));
        // After an absence, this estimate lets the second fetch be long without displacing one that was admitted.
        let new_row_count = round.saturating_sub(self.version_round).saturating_mul(self.round_rows);
        let next_window = Window::from_end(self.version.saturating_add(new_row_count));
        let mut next_ages = self.own_ages[1 - half].clone();
        next_ages.add_rows(self.version..next_window.end);
        let lagging = self.own_ages[half].list_lagging_rows(&scheme.levels, self.version);
        let next_lagging = next_ages.list_lagging_rows(&scheme.levels, next_window.end);
        let lowest_age = lagging.get_lowest_age().into_iter().chain(next_lagging.get_lowest_age()).min();
        let is_sweep_due = self.sweep.extend_window(&scheme.levels, next_window).is_long();
        header.request.niceness = match lowest_age {
            None if is_sweep_due => IDLE_NICENESS,
            age => age.unwrap_or(0).min(MAX_NICENESS) as u8,
        };
        let extend_window = |lagging: &LaggingRows, window, is_reduced| {
            let window = lagging.extend_window(&scheme.levels, window, is_reduced);
            if is_reduced && window.is_long() { window } else { self.sweep.extend_window(&scheme.levels, window) }
        };

        let recent = &mut self.recent;
        if header.window.depth == Depth::Full {
            let window = extend_window(&lagging, header.window, recent.is_request_reduced);
            let demand = scheme.get_demand(SubmissionId { round, client }, &FetchHeader { window, ..*header });
            if recent.priority_limit.admits_demand(demand) {
                header.window = window;
            } else {
                recent.refusal_round = Some(round);
            }
        }
        recent.is_request_reduced = recent.refusal_round.is_some_and(|other| other.abs_diff(round) < PASS_ROUNDS);
        let next_window = extend_window(&next_lagging, next_window, recent.is_request_reduced);
        header.request = LongRequest::new(next_window.count_lagging_entries(&scheme.levels), header.request.niceness);
    }

    /// Returns what the fetch with `header` covers, and what the later fetches of all the client's mailboxes probably will.
    pub fn forecast_scans(&self, inputs: &PublicInputs, header: FetchHeader) -> ScanForecast {
        let pass_rows = Some(PASS_ROUNDS.saturating_mul(self.round_rows)).filter(|&row_count| row_count > 0);
        let own_ages = self.own_ages[usize::from(header.is_upper_half)].clone();
        let pass_rows = pass_rows.unwrap_or(inputs.scheme.levels.get_level_entries());
        ScanForecast::new(*inputs, header, [pass_rows, self.first_row], own_ages, &self.sweep)
    }

    /// Returns the oldest row that is due in every pass.
    pub fn find_first_dense_row(&self, levels: &Levels) -> u64 {
        let lagging = self.own_ages.iter().map(|ages| ages.list_lagging_rows(levels, self.version));
        let lagging_rows = lagging.filter_map(|lagging| lagging.find_first_dense_row());
        lagging_rows.fold(self.version.saturating_sub(levels.get_dense_rows()), u64::min)
    }

    /// Lets no row before `first_row` lag, as if the client had been online while they were published.
    #[cfg(feature = "lab")]
    pub fn skip_rows_before(&mut self, first_row: u64) {
        self.version = self.version.max(first_row);
    }

    /// Forgets the rows from `row_count` on, whose numbers a restart uses again.
    pub fn truncate_rows(&mut self, row_count: u64) {
        if self.version > row_count {
            self.table = KnownTable::default();
        }
        (self.first_row, self.version) = (self.first_row.min(row_count), self.version.min(row_count));
        self.own_ages.iter_mut().for_each(|ages| ages.retain_rows(&(0..row_count)));
        self.sweep.retain_rows(&(0..row_count));
    }

    /// Returns the rows within retention.
    pub fn get_rows(&self) -> Range<u64> {
        self.first_row..self.version
    }

    /// Records that the fetch of `round` got a verified mailbox reply.
    pub fn record_mailbox(&mut self, round: Round, MailboxSummary { rows, table, commit_round }: MailboxSummary) {
        let round_count = round.saturating_sub(std::mem::replace(&mut self.version_round, round));
        if rows.end >= self.version {
            if let Some(line_count) = self.table.record_extent(self.version, table) {
                // After a rollback, all lines count as new.
                let max_line_count = round_count.saturating_mul(MAX_SENDER_SUBMISSIONS as u64);
                self.sweep.record_absence(self.version..rows.end, line_count.min(max_line_count));
            }
            self.sweep.retain_rows(&rows);
            self.recent.commit_round = Some(commit_round);
        }
        if rows.end <= self.version {
            return;
        }
        if self.version > 0 {
            let round_rows = (rows.end - self.version).div_ceil(round_count.max(1));
            self.round_rows =
                if self.round_rows == 0 { round_rows } else { (3 * self.round_rows + round_rows + 2) / 4 };
        }
        for ages in &mut self.own_ages {
            ages.add_rows(self.version..rows.end);
            ages.retain_rows(&rows);
        }
        (self.first_row, self.version) = (rows.start, rows.end);
    }

    /// Records a reply to the fetch of `inputs.round`. Several can arrive, and the best one counts.
    pub fn record_reply(&mut self, inputs: &PublicInputs, reply: ReplySummary) {
        let recent = &mut self.recent;
        if reply.priority_limit != PriorityLimit::Unknown {
            recent.priority_limit = reply.priority_limit;
        }
        let header = reply.has_cells.then(|| recent.unanswered.remove(&inputs.round)).flatten();
        let Some(FetchHeader { window, is_upper_half, .. }) = header else { return };
        recent.are_replies_late = recent.latest_fetch.is_some_and(|(latest_round, _)| latest_round != inputs.round);
        self.own_ages[usize::from(is_upper_half)].record_scan(&inputs.scheme.levels, &window);
        if window.depth == Depth::Full && !reply.is_failure {
            self.sweep.record_scan(inputs, &window);
            recent.backoff.record_success(reply.has_few_repliers);
            for lag in [0, window.repeat_lag] {
                let pass = (inputs.round / PASS_ROUNDS).saturating_sub(lag.into());
                recent.unscanned_passes[usize::from(is_upper_half)].remove(&pass);
            }
        }
    }
}

impl RecentFetches {
    fn is_latest_fetch_lost(&self) -> bool {
        !self.are_replies_late && self.latest_fetch.is_some_and(|(round, _)| self.unanswered.contains_key(&round))
    }
}
