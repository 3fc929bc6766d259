//! The public half of a fetch: whether it has polls, and their window.
//!
//! This module must import nothing from its crate. Its inputs are rounds, row counts, which replies arrived and what their
//! gateways reported, all of which servers know. `journal/strided-windows.md` has the runs behind each constant.

mod backoff;
mod extension;
mod forecast;
mod own_ages;
mod sweep;
mod table;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qpost_protocol::poll::{
    FetchHeader, FetchScheme, FetchWidth, IDLE_NICENESS, LongRequest, PriorityLimit, ROUTINE_NICENESS,
    is_poll_scheduled,
};
use qpost_protocol::reply::RowAvailability;
use qpost_protocol::table::{MAX_SENDER_SUBMISSIONS, TableExtent};
use qpost_protocol::window::{
    Depth, Levels, MAX_REPEAT_LAG, PASS_ROUNDS, PHASE_COUNT, REPEATED_LEVEL_COUNT, Substitution, Window,
};
use qpost_protocol::{ClientId, Round, SubmissionId};
use serde::{Deserialize, Serialize};

use self::backoff::OldRowBackoff;
use self::extension::{EXTENDED_FETCHES, Extension};
pub use self::forecast::ScanForecast;
use self::own_ages::{LaggingRows, OwnAges};
pub use self::sweep::add_routine_sweep;
use self::sweep::{Sweep, add_long_pages};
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
    /// The widest batches that the evidence of altered replies allows. Narrower ones raise the cost.
    pub max_width: FetchWidth,
    /// Whether it has a routine canary, and so leaves the rest of its pass to the next round. The header does not show that.
    pub has_routine_canary: bool,
    /// The shortest retention of the client's epoch.
    pub min_retention_rounds: u64,
}

impl PublicInputs {
    /// Returns the inputs of a client with one mailbox, which has no evidence of altered replies and no canary.
    pub fn new(round: Round, mailbox: ClientId, scheme: FetchScheme) -> Self {
        Self {
            round,
            mailbox,
            mailbox_index: 0,
            mailbox_count: 1,
            scheme,
            max_width: FetchWidth::Whole,
            has_routine_canary: false,
            min_retention_rounds: u64::MAX,
        }
    }

    /// Returns the round and the mailbox.
    pub fn get_id(&self) -> SubmissionId {
        SubmissionId { round: self.round, client: self.mailbox }
    }
}

/// What the first part of a gateway's reply to a fetch shows without its secrets.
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
    /// The limits within which the next fetch is answered.
    pub availability: RowAvailability,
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
    own_ages: OwnAges,
    sweep: Sweep,
    table: KnownTable,
    #[serde(skip)]
    recent: RecentFetches,
}

#[derive(Clone, Copy)]
struct UnansweredFetch {
    window: Window,
    has_second_part: bool,
    /// Whether the servers have proved that it exceeds their budget. A second attempt can still answer it.
    is_deferred: bool,
}

/// What a schedule forgets when its process ends.
#[derive(Clone, Default)]
struct RecentFetches {
    /// The round of the latest fetch.
    latest_round: Option<Round>,
    /// That of the first fetch since the client was offline.
    first_round: Option<Round>,
    /// That of the latest fetch with polls.
    latest_poll_round: Option<Round>,
    /// That of the latest fetch whose reply had cells, and showed neither a failure nor few repliers.
    success_round: Option<Round>,
    /// That of the latest fetch with a second part, unless its first part has shown a failure.
    second_part_round: Option<Round>,
    /// Whether the latest mailbox reply arrived after the next fetch was built, or preceded its round's commit. Polls follow that commit.
    is_commit_late: bool,
    /// Each fetch that waits for its cells.
    unanswered: BTreeMap<Round, UnansweredFetch>,
    /// Whether the latest reply arrived after the next fetch was built.
    are_replies_late: bool,
    /// The passes with a fetch whose last levels have not been scanned.
    unscanned_passes: BTreeSet<u64>,
    backoff: OldRowBackoff,
    extension: Extension,
    priority_limit: PriorityLimit,
    /// The latest round in which that limit refused a long fetch.
    refusal_round: Option<Round>,
    /// The latest round whose fetch got a reply without cells.
    deferral_round: Option<Round>,
    /// Whether the latest request was for a routine sweep. Otherwise `priority_limit` does not account for it.
    has_routine_request: bool,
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
        schedule.own_ages.add_rows(rows.clone());
        schedule.sweep.record_absence(rows, u64::MAX);
        schedule
    }

    /// Returns whether the fetch `id` has polls. It has none if the second part of the previous round's reply provides its six cells.
    /// A lost reply thus delays every new cell by only one round.
    pub fn has_polls(&self, id: SubmissionId) -> bool {
        let follows_first_part = self.recent.second_part_round.is_some_and(|round| round.saturating_add(1) == id.round);
        !follows_first_part || self.recent.is_latest_fetch_lost()
    }

    /// Returns the widest batches that the holders of the rows answer.
    pub fn get_max_width(&self) -> FetchWidth {
        self.recent.backoff.get_max_width()
    }

    /// Returns the header of the fetch of `inputs.round`.
    pub fn choose_header(&mut self, inputs: &PublicInputs) -> FetchHeader {
        let (&PublicInputs { round, ref scheme, .. }, is_mailbox_only) = (inputs, !self.has_polls(inputs.get_id()));
        self.update_unscanned_passes(&scheme.levels, round);
        // Lost replies do not count, or a slow link would get ever more of the large ones.
        let was_offline =
            self.recent.latest_round.replace(round).is_none_or(|other| other.abs_diff(round) > REPLY_ROUNDS);
        if was_offline {
            self.recent.first_round = Some(round);
            self.recent.extension.start_session(round);
        }
        // Otherwise they precede the scheduled polls, and do not arrive together with a first part.
        let has_all_sums = was_offline || (round + 1 + u64::from(inputs.mailbox.0)).is_multiple_of(ALL_SUMS_PERIOD);
        if is_mailbox_only {
            return FetchHeader { is_mailbox_only, has_all_sums, ..FetchHeader::default() };
        }
        let depth = if self.version == 0 || self.version_round.abs_diff(round) > MAX_VERSION_AGE_ROUNDS {
            Depth::Dense
        } else if let Some(first_row) = self.recent.backoff.find_first_row(scheme.code, self.version) {
            Depth::Available(first_row)
        } else {
            self.recent.backoff.choose_depth(round / PASS_ROUNDS, self.recent.is_latest_fetch_lost())
        };
        let phase = get_phase(inputs.mailbox_index as u64, inputs.mailbox_count as u64);
        let is_repetition = !is_poll_scheduled(inputs.get_id()) && !was_offline;
        let has_previous_pass = is_repetition && round.is_multiple_of(PASS_ROUNDS);
        let mut window = Window { end: self.version, depth, phase, has_previous_pass, ..Window::default() };
        window.substitution = self.choose_substitution(&scheme.levels, round, window.get_pass(round));
        let max_width = inputs.max_width.min(scheme.get_scheduled_width(inputs.get_id()));
        let mut header = FetchHeader { window, max_width, has_all_sums, ..FetchHeader::default() };
        self.add_lagging_rows(inputs, &mut header);
        self.request_routine_sweep(inputs, &mut header);
        header.window.pages = self.table.choose_pages(&header.window, self.first_row);
        self.recent.backoff.limit_pages(&mut header.window.pages);
        // A session's first mailbox reply names cells that the next round should poll, and the session may not last longer.
        let has_second_part = is_poll_scheduled(inputs.get_id()) && !was_offline && !inputs.has_routine_canary;
        let recent = &mut self.recent;
        recent.unanswered.retain(|other, _| other.abs_diff(round) <= REPLY_ROUNDS);
        recent.has_routine_request = header.request.niceness == ROUTINE_NICENESS;
        recent.unanswered.insert(round, UnansweredFetch { window: header.window, has_second_part, is_deferred: false });
        (recent.latest_poll_round, recent.second_part_round) = (Some(round), has_second_part.then_some(round));
        header
    }

    /// Returns what the fetch of `round`, which has the residues of `pass`, scans to make up for unanswered ones.
    fn choose_substitution(&mut self, levels: &Levels, round: Round, pass: u64) -> Substitution {
        // While few clients are online, level 0 scans each row as often without an extension.
        let first_strided_row = self.version.checked_sub(levels.get_dense_rows() + 1);
        let own_age = first_strided_row.and_then(|row| self.own_ages.find_age(row));
        self.recent.extension.record_fetch(round);
        if self.recent.extension.count_due_fetches() > 0 && own_age.is_some_and(|age| age < EXTENDED_FETCHES) {
            return Substitution::Extension;
        }
        let lag = self.recent.unscanned_passes.first().map_or(0, |&other| pass.saturating_sub(other) as u8);
        if lag > 0 { Substitution::Repeat(lag) } else { Substitution::None }
    }

    /// Returns the passes from that of `window` on that will be extended if each is answered.
    fn count_extended_passes(&self, window: &Window) -> u64 {
        if window.is_extended() { self.recent.extension.count_due_fetches().into() } else { 0 }
    }

    /// Adds the pass of `round` to those that a window should repeat if it is missed. The last levels scan a row only once each.
    fn update_unscanned_passes(&mut self, levels: &Levels, round: Round) {
        let (pass, recent) = (round / PASS_ROUNDS, &mut self.recent);
        let first_repeated = levels.iter_levels().nth(levels.get_level_count() - REPEATED_LEVEL_COUNT);
        let has_old_rows = first_repeated.is_some_and(|level| self.first_row + level.distances.start < self.version);
        let is_new_pass = recent.latest_round.is_none_or(|latest_round| latest_round / PASS_ROUNDS != pass);
        recent.unscanned_passes.retain(|&other| (other..=other + u64::from(MAX_REPEAT_LAG)).contains(&pass));
        recent.unscanned_passes.extend((has_old_rows && is_new_pass).then_some(pass));
    }

    /// Adds the request for the next polls to `header`, and the lagging ranges if the latest request was admitted.
    fn add_lagging_rows(&mut self, inputs: &PublicInputs, header: &mut FetchHeader) {
        let &PublicInputs { round, ref scheme, .. } = inputs;
        // After an absence, this estimate lets the second fetch be long without displacing one that was admitted.
        let new_row_count = round.saturating_sub(self.version_round).saturating_mul(self.round_rows);
        let mut next_window = Window::from_end(self.version.saturating_add(new_row_count));
        if self.count_extended_passes(&header.window) > 1 {
            next_window.substitution = Substitution::Extension;
        }
        let mut next_ages = self.own_ages.clone();
        next_ages.add_rows(self.version..next_window.end);
        let lagging = self.own_ages.list_lagging_rows(&scheme.levels, &header.window);
        let next_lagging = next_ages.list_lagging_rows(&scheme.levels, &next_window);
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
        // The budget that has deferred a fetch has no room for its repetition either.
        let follows_deferral = !is_poll_scheduled(inputs.get_id()) && recent.deferral_round == round.checked_sub(1);
        if header.window.depth == Depth::Full && !follows_deferral {
            let window = extend_window(&lagging, header.window, recent.is_request_reduced);
            let demand = scheme.get_demand(inputs.get_id(), &FetchHeader { window, ..*header });
            if recent.priority_limit.admits_demand(demand) {
                header.window = window;
            } else {
                recent.refusal_round = Some(round);
            }
        }
        recent.is_request_reduced = recent.refusal_round.is_some_and(|other| other.abs_diff(round) < PASS_ROUNDS);
        next_ages.record_scan(&scheme.levels, &header.window);
        let next_lagging = next_ages.list_lagging_rows(&scheme.levels, &next_window);
        let next_window = extend_window(&next_lagging, next_window, recent.is_request_reduced);
        header.request = LongRequest::new(next_window.count_lagging_entries(&scheme.levels), header.request.niceness);
    }

    /// Adds the request for a routine sweep to `header`, and the sweep if it is admitted, unless it has other lagging rows or
    /// requests any. It does neither after a failure, so that no failure causes further work.
    fn request_routine_sweep(&self, inputs: &PublicInputs, header: &mut FetchHeader) {
        let (id, scheme, recent) = (inputs.get_id(), &inputs.scheme, &self.recent);
        let is_idle = header.window.depth == Depth::Full && !header.window.is_long() && header.request.size == 0;
        let follows_success = recent.success_round.is_some() && recent.success_round == recent.latest_poll_round;
        if !is_idle || !follows_success || recent.priority_limit == PriorityLimit::Unknown {
            return;
        }
        let mut window = add_routine_sweep(&scheme.levels, header.window, self.first_row);
        if self.table.needs_long_pages(inputs.min_retention_rounds) {
            window = add_long_pages(&scheme.levels, window, &(self.first_row..window.end));
        }
        if window.is_long() {
            header.request = LongRequest::new(window.count_lagging_entries(&scheme.levels), ROUTINE_NICENESS);
            let demand = scheme.get_demand(id, &FetchHeader { window, ..*header });
            if recent.has_routine_request && is_poll_scheduled(id) && recent.priority_limit.admits_demand(demand) {
                header.window = window;
            }
        }
    }

    /// Returns what the fetch with `header` covers, and what the later fetches of all the client's mailboxes probably will.
    pub fn forecast_scans(&self, inputs: &PublicInputs, header: FetchHeader) -> ScanForecast {
        let pass_rows = Some(PASS_ROUNDS.saturating_mul(self.round_rows)).filter(|&row_count| row_count > 0);
        let has_second_part = self.recent.second_part_round == Some(inputs.round);
        let follows_first_fetch = self.recent.first_round.is_some_and(|round| round.saturating_add(1) == inputs.round);
        let pass_rows = pass_rows.unwrap_or(inputs.scheme.levels.get_level_entries());
        ScanForecast::new(
            *inputs,
            (header, [has_second_part, follows_first_fetch]),
            [pass_rows, self.first_row, self.count_extended_passes(&header.window)],
            self.own_ages.clone(),
            &self.sweep,
        )
    }

    /// Returns the oldest row that is due in every pass.
    pub fn find_first_dense_row(&self, levels: &Levels) -> u64 {
        let lagging_row =
            self.own_ages.list_lagging_rows(levels, &Window::from_end(self.version)).find_first_dense_row();
        lagging_row.into_iter().fold(self.version.saturating_sub(levels.get_dense_rows()), u64::min)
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
        self.own_ages.retain_rows(&(0..row_count));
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
            self.recent.is_commit_late = commit_round < round || self.recent.latest_round != Some(round);
        }
        if rows.end <= self.version {
            return;
        }
        if self.version > 0 {
            let round_rows = (rows.end - self.version).div_ceil(round_count.max(1));
            self.round_rows =
                if self.round_rows == 0 { round_rows } else { (3 * self.round_rows + round_rows + 2) / 4 };
        }
        self.own_ages.add_rows(self.version..rows.end);
        self.own_ages.retain_rows(&rows);
        (self.first_row, self.version) = (rows.start, rows.end);
    }

    /// Records a proof that the fetch of `round` exceeds the servers' budget. It is then neither repeated, nor a sign of missing
    /// rows. Its pass stays unscanned, so a later window repeats the last levels.
    pub fn record_deferral(&mut self, round: Round) {
        if let Some(fetch) = self.recent.unanswered.get_mut(&round)
            && !std::mem::replace(&mut fetch.is_deferred, true)
            && fetch.window.depth == Depth::Full
        {
            self.recent.backoff.cancel_failure();
        }
    }

    /// Records the first part of a reply to the fetch of `inputs.round`. Several can arrive, and the best one counts.
    pub fn record_reply(&mut self, inputs: &PublicInputs, reply: ReplySummary) {
        let recent = &mut self.recent;
        if reply.priority_limit != PriorityLimit::Unknown {
            recent.priority_limit = reply.priority_limit;
        }
        recent.backoff.record_availability(reply.availability, reply.has_cells);
        if !reply.has_cells {
            recent.deferral_round = Some(inputs.round);
        }
        let fetch = reply.has_cells.then(|| recent.unanswered.remove(&inputs.round)).flatten();
        let Some(UnansweredFetch { window, has_second_part, .. }) = fetch else { return };
        recent.are_replies_late = recent.latest_round != Some(inputs.round);
        // Narrow fetches can stay suspect although their cells are correct.
        let is_lost = reply.is_failure && inputs.max_width != FetchWidth::Narrow;
        if is_lost {
            recent.second_part_round.take_if(|round| *round == inputs.round);
        }
        recent.extension.record_reply(inputs.round, window.is_extended(), is_lost);
        if !reply.is_failure && !reply.has_few_repliers {
            recent.success_round = Some(inputs.round);
        }
        let is_complete = window.depth == Depth::Full && !reply.is_failure;
        if is_complete {
            recent.backoff.record_success(reply.has_few_repliers);
            self.sweep.record_scan(inputs, &window, 1 + u64::from(has_second_part));
        }
        if inputs.has_routine_canary {
            return;
        }
        self.own_ages.record_scan(&inputs.scheme.levels, &window);
        for lag in [0, window.get_repeat_lag()].into_iter().filter(|_| is_complete) {
            recent.unscanned_passes.remove(&window.get_pass(inputs.round).saturating_sub(lag.into()));
        }
    }
}

impl RecentFetches {
    /// Returns whether the reply to the latest polls is overdue.
    ///
    /// Late replies and commits explain one missing reply, but not two in a row. If every second round fails, a mailbox whose
    /// scheduled polls fall in those rounds would otherwise never get the reply that ends the lateness.
    fn is_latest_fetch_lost(&self) -> bool {
        let Some(round) = self.latest_poll_round else { return false };
        let is_unanswered = |age| {
            round
                .checked_sub(age)
                .is_some_and(|other| self.unanswered.get(&other).is_some_and(|fetch| !fetch.is_deferred))
        };
        let follows_unrepeated_loss = is_unanswered(PASS_ROUNDS) && !is_unanswered(1);
        is_unanswered(0) && (follows_unrepeated_loss || !(self.are_replies_late || self.is_commit_late))
    }
}
