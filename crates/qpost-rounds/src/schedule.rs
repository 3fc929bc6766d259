//! The public half of a fetch: its window and its columns.
//!
//! This file must import nothing from its crate. Its inputs are rounds, row counts, the client's profile, and which
//! replies arrived, all of which servers know. `journal/window-schedule.md` has the runs behind each constant.

use std::collections::BTreeMap;
use std::ops::Range;

use qpost_protocol::codec::hash_value;
use qpost_protocol::parameters::{COLUMN_COUNT, MAX_PENDING_SUBMISSIONS};
use qpost_protocol::poll::FetchHeader;
use qpost_protocol::window::{MAX_WINDOW_ROWS, SAMPLE_ROWS, Window};
use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};

/// The passes that every row is owed. A pass is one answered fetch of each half of the columns.
pub const ORDINARY_PASSES: u64 = 12;
/// The passes that read a full mailbox, whose fullest column has about 53 of its 511 cells.
pub const MAX_PASSES: u64 = 64;
/// One pass in this many is a sweep. It is prime, so that a client that connects at a fixed time of day has sweeps too.
pub const SWEEP_PERIOD_PASSES: u64 = 97;
/// Every window has at least these rows. Servers have that capacity to spare while few clients are online.
pub const MIN_WINDOW_ROWS: u64 = 4096;

/// The rows of a sweep. With 5,000 clients online, each pass over every row costs a server 0.8 billion multiplications
/// per round, and sweeps add 2.4 such passes. With 400 online they add 30. A larger dropbox is also sampled.
const SWEEP_ROWS: u64 = 200_000;
/// The sweeps of the even passes of each such period cover all rows, and read what samples have missed. Those passes are the
/// same for all clients, so servers read their whole disk only in them. It is coprime to the other periods.
const FULL_SWEEP_PERIOD_PASSES: u64 = 11;
/// The last of the ordinary passes, which are dropped if they would need a long window.
const OPTIONAL_PASSES: u64 = 8;
/// An absence is owed one further pass for this many of its rounds.
const ABSENT_ROUNDS_PER_PASS: u64 = 16;
/// The mailboxes that sweep in the same rounds, so that servers read the rows once for them.
const SWEEP_GROUP_SIZE: u64 = 52;
/// The unanswered long or sampled fetches from which each further one starts a [`Backoff`].
const MAX_UNANSWERED_FETCHES: u8 = 3;
/// The fetches of a backoff: one pass, which reads new mail.
const BACKOFF_FETCHES: u8 = 2;
/// The same for a standard mailbox whose absence has had [`ORDINARY_PASSES`]. Few clients have mail left by then, so the
/// budget of long fetches should go to first passes.
const LATE_BACKOFF_FETCHES: u8 = 64;
/// The rounds after a fetch in which its reply counts.
pub const REPLY_ROUNDS: u64 = 2;

/// How far back a client's windows reach. Servers see it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ReadingProfile {
    /// Windows cover recent rows and the client's absences, and rarely all rows.
    #[default]
    Standard,
    /// Every window covers all rows, so a backlog of any age is read at the full rate.
    Long,
}

impl ReadingProfile {
    /// What a user must know before choosing [`Self::Long`].
    pub const DISCLOSURE: &str = "Every server sees a client's profile, and when it changes. A switch to long suggests that \
        much mail is waiting, which tells someone who floods you how much other mail you get. Choosing it in advance, and \
        keeping it, reveals only that you expect much mail.";
}

/// The rows within retention.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Extent {
    /// The oldest row.
    pub first_row: u64,
    /// The row after the newest.
    pub row_count: u64,
    /// The rounds for which the dropbox currently keeps a row.
    pub retention_rounds: u64,
}

/// What decides a fetch's header, besides the replies that have arrived.
#[derive(Clone, Copy)]
pub struct PublicInputs {
    /// The round of the fetch.
    pub round: Round,
    /// The mailbox that fetches.
    pub mailbox: ClientId,
    /// The profile of its client.
    pub profile: ReadingProfile,
    /// The mailboxes of the client that owns `mailbox`.
    pub mailbox_count: usize,
    /// The mailboxes of the network.
    pub client_capacity: usize,
    /// The most rows of a short window.
    pub max_short_rows: u64,
}

/// The fetches that must still cover the rows from `start_row` on.
#[derive(Serialize, Deserialize)]
struct Debt {
    start_row: u64,
    /// By half of the columns.
    fetch_counts: [u64; 2],
    /// The last fetches of each half, which do not justify a long window.
    optional_count: u64,
}

/// Suspends a kind of fetch that servers do not answer, because their budget is used up or they lack old rows.
#[derive(Default)]
struct Backoff {
    unanswered_count: u8,
    /// The next fetches that must not be of that kind.
    remaining_count: u8,
}

impl Backoff {
    /// Returns whether the next fetch may be of that kind. If so, it counts as unanswered, and may suspend `fetch_count`.
    fn try_fetch(&mut self, fetch_count: u8) -> bool {
        if self.remaining_count > 0 {
            self.remaining_count -= 1;
            return false;
        }
        self.unanswered_count = self.unanswered_count.saturating_add(1);
        self.remaining_count = if self.unanswered_count >= MAX_UNANSWERED_FETCHES { fetch_count } else { 0 };
        true
    }
}

/// The windows of one mailbox's fetches.
#[derive(Default, Serialize, Deserialize)]
pub struct Schedule {
    /// The oldest row within retention, according to the newest verified mailbox reply.
    first_row: u64,
    /// The row count of that reply.
    version: u64,
    /// The round of the latest fetch with a verified mailbox reply.
    version_round: Round,
    debts: Vec<Debt>,
    /// The round of the latest fetch of this process, and whether it read the upper half.
    #[serde(skip)]
    latest_fetch: Option<(Round, bool)>,
    /// The rows that were due in each fetch that waits for its reply, and its header.
    #[serde(skip)]
    unanswered: BTreeMap<Round, (Range<u64>, FetchHeader)>,
    /// Whether the latest reply arrived after the next fetch was built.
    #[serde(skip)]
    are_replies_late: bool,
    #[serde(skip)]
    long_backoff: Backoff,
    #[serde(skip)]
    sample_backoff: Backoff,
    /// The long fetches that were answered since the latest absence.
    #[serde(skip)]
    answered_long_count: u64,
}

impl Schedule {
    /// Returns the header of a wide fetch of `inputs.round`.
    pub fn choose_header(&mut self, inputs: &PublicInputs) -> FetchHeader {
        let is_upper_half = self.choose_half(inputs.round);
        let is_sampled = self.version.saturating_sub(self.first_row) > SWEEP_ROWS;
        let short_start = self.version.saturating_sub(inputs.max_short_rows - u64::from(is_sampled) * SAMPLE_ROWS);
        self.limit_debts(short_start);
        let mut start = self.find_start_row(inputs, is_upper_half).max(self.first_row).min(self.version);
        if start >= short_start {
            self.long_backoff = Backoff::default();
        } else if !self.long_backoff.try_fetch(self.get_backoff_length(inputs)) {
            start = short_start;
        }
        let has_sample = is_sampled
            && start > self.first_row
            && (start < short_start || self.sample_backoff.try_fetch(BACKOFF_FETCHES));
        let window = Window { has_sample, ..limit_window(start, self.version, inputs.round) };
        let header = FetchHeader { window, is_upper_half, is_narrow: false };
        self.unanswered.retain(|round, _| round.abs_diff(inputs.round) <= REPLY_ROUNDS);
        self.unanswered.insert(inputs.round, (start..self.version, header));
        self.latest_fetch = Some((inputs.round, is_upper_half));
        header
    }

    /// Removes the debts without fetches, and the rows before `short_start` from those that have only optional fetches left.
    fn limit_debts(&mut self, short_start: u64) {
        let mut end_row = self.version;
        for debt in self.debts.iter_mut().rev() {
            let next_start_row = std::mem::replace(&mut end_row, debt.start_row);
            if debt.start_row < short_start && debt.fetch_counts.iter().all(|&count| count <= debt.optional_count) {
                debt.start_row = short_start;
                debt.fetch_counts = if next_start_row > short_start { debt.fetch_counts } else { [0; 2] };
            }
        }
        self.debts.retain(|debt| debt.fetch_counts != [0; 2]);
        // A window that covers the earlier of two equal debts covers both.
        self.debts.dedup_by_key(|debt| (debt.fetch_counts, debt.optional_count));
    }

    fn get_backoff_length(&self, inputs: &PublicInputs) -> u8 {
        let is_standard = inputs.profile == ReadingProfile::Standard && inputs.mailbox_count == 1;
        if is_standard && self.answered_long_count >= 2 * ORDINARY_PASSES {
            LATE_BACKOFF_FETCHES
        } else {
            BACKOFF_FETCHES
        }
    }

    /// Answered fetches alternate between the halves, so a lost one delays every cell by one round.
    fn choose_half(&self, round: Round) -> bool {
        match self.latest_fetch {
            Some((latest_round, was_upper_half)) => {
                let is_lost = self.unanswered.contains_key(&latest_round) && !self.are_replies_late;
                was_upper_half == is_lost
            }
            // With a fixed rule, some pattern of short sessions would always read the same half.
            None => hash_value("first half", &round)[0] % 2 == 1,
        }
    }

    fn find_start_row(&self, inputs: &PublicInputs, is_upper_half: bool) -> u64 {
        let pass = inputs.round / 2;
        let is_sweep = (pass + u64::from(inputs.mailbox.0) / SWEEP_GROUP_SIZE).is_multiple_of(SWEEP_PERIOD_PASSES);
        let is_full = (pass % FULL_SWEEP_PERIOD_PASSES).is_multiple_of(2);
        if inputs.profile == ReadingProfile::Long || (is_sweep && is_full) {
            return 0;
        }
        let min_row_count = if is_sweep { SWEEP_ROWS } else { MIN_WINDOW_ROWS };
        let debts = self.debts.iter().filter(|debt| debt.fetch_counts[usize::from(is_upper_half)] > 0);
        debts.fold(self.version.saturating_sub(min_row_count), |start, debt| start.min(debt.start_row))
    }

    /// Returns the row below which only samples, sweeps and the long profile read.
    pub fn get_oldest_owed_row(&self) -> u64 {
        self.debts.iter().fold(self.version.saturating_sub(MIN_WINDOW_ROWS), |start, debt| start.min(debt.start_row))
    }

    /// Owes no pass to the rows before `first_row`.
    #[cfg(feature = "lab")]
    pub fn skip_rows_before(&mut self, first_row: u64) {
        self.version = self.version.max(first_row);
    }

    /// Forgets the rows from `row_count` on, whose numbers a restart uses again.
    pub fn truncate_rows(&mut self, row_count: u64) {
        if self.version > row_count {
            self.debts.retain(|debt| debt.start_row < row_count);
            (self.first_row, self.version) = (self.first_row.min(row_count), row_count);
        }
    }

    /// Returns the rows within retention.
    pub fn get_rows(&self) -> Range<u64> {
        self.first_row..self.version
    }

    /// Records that the fetch of `inputs.round` got a verified mailbox, which states the `rows` within retention.
    pub fn record_rows(&mut self, inputs: &PublicInputs, rows: Range<u64>) {
        let Range { start: first_row, end: version } = rows;
        let absent_rounds = inputs.round.saturating_sub(std::mem::replace(&mut self.version_round, inputs.round));
        if version <= self.version {
            return;
        }
        let mut debt =
            Debt { start_row: self.version, fetch_counts: [ORDINARY_PASSES; 2], optional_count: OPTIONAL_PASSES };
        // An outage of the network adds fewer rows than this. If it counted, all clients would ask for long windows.
        let min_absence_rows = ((MAX_PENDING_SUBMISSIONS + 1) * inputs.client_capacity / COLUMN_COUNT) as u64;
        if inputs.mailbox_count > 1 {
            (debt.fetch_counts, debt.optional_count) = ([MAX_PASSES; 2], 0);
        } else if version - self.version > min_absence_rows {
            let pass_count = (ORDINARY_PASSES + absent_rounds / ABSENT_ROUNDS_PER_PASS).min(MAX_PASSES);
            (debt.fetch_counts, debt.optional_count) = ([pass_count; 2], 0);
            (self.long_backoff, self.answered_long_count) = Default::default();
            self.debts.iter_mut().for_each(|interrupted| interrupted.optional_count = 0);
        }
        self.debts.push(debt);
        self.debts.iter_mut().for_each(|debt| debt.start_row = debt.start_row.max(first_row));
        (self.first_row, self.version) = (first_row, version);
    }

    /// Records that the fetch of `inputs.round` got a reply of the right size, whatever it holds.
    pub fn record_answer(&mut self, inputs: &PublicInputs) {
        let Some((rows, FetchHeader { window, is_upper_half, .. })) = self.unanswered.remove(&inputs.round) else {
            return;
        };
        self.are_replies_late = self.latest_fetch.is_some_and(|(latest_round, _)| latest_round != inputs.round);
        if window.count_covered_rows().max(rows.end - rows.start) > inputs.max_short_rows {
            (self.long_backoff, self.answered_long_count) = (Backoff::default(), self.answered_long_count + 1);
        }
        if window.has_sample {
            self.sample_backoff = Backoff::default();
        }
        for debt in &mut self.debts {
            if rows.contains(&debt.start_row) {
                let count = &mut debt.fetch_counts[usize::from(is_upper_half)];
                *count = count.saturating_sub(1);
            }
        }
    }
}

/// Returns the rows `start..end`. If no window holds them all, the passes take their parts in turn, and the newest part
/// gets the spare turns of a cycle of four.
fn limit_window(start: u64, end: u64, round: Round) -> Window {
    let part_count = (end - start).div_ceil(MAX_WINDOW_ROWS);
    let part_index = Some(round / 2 % part_count.max(4)).filter(|&index| index < part_count).unwrap_or(0);
    let part_start = start.max(end.saturating_sub((part_index + 1) * MAX_WINDOW_ROWS));
    Window::from(part_start..end.min(part_start + MAX_WINDOW_ROWS))
}
