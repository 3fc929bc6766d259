//! One client's real schedules and backlog, against a dropbox that holds only positions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::LazyLock;

use qpost_field::{Fp, add_assign};
use qpost_protocol::index::IndexEntry;
use qpost_protocol::mailbox::compute_power_sums;
use qpost_protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT};
use qpost_protocol::poll::{FetchHeader, select_deferred_fetches};
use qpost_protocol::position::Position;
use qpost_protocol::{ClientId, Round, SubmissionId};
use qpost_runtime::Rng;
use rand::{RngExt, SeedableRng};

use super::budget::{LongFetch, create_scheme, get_budget, simulate_network};
use crate::polling::{Backlog, Extent, MailboxReading, Poll, PublicInputs, ReadingProfile, Schedule};

pub const DAY_ROUNDS: u64 = 1440;
pub const RETENTION_ROUNDS: u64 = 7 * DAY_ROUNDS;
/// The rows of 5,000 submissions, with the empty slots of the shuffle's grid.
pub const ROWS_PER_ROUND: u64 = 430;

/// The rounds after which a client owes nothing for its absences.
pub const WARM_UP_ROUNDS: u64 = 140;

static MAX_SHORT_ROWS: LazyLock<u64> = LazyLock::new(|| create_scheme().get_max_short_rows());
/// The long fetches of the other clients in a sample of rounds. Every 4 rounds, one returns after 3 days.
static OTHER_FETCHES: LazyLock<Vec<Vec<LongFetch>>> = LazyLock::new(|| {
    simulate_network(400, |mailbox| Some(4 * u64::from(mailbox.checked_sub(4900)?)), |_, _| {}).split_off(200)
});

fn is_deferred(inputs: &PublicInputs, header: &FetchHeader) -> bool {
    let (id, cost) =
        (SubmissionId { round: inputs.round, client: inputs.mailbox }, create_scheme().get_fetch_cost(header));
    let others = OTHER_FETCHES[id.round as usize % OTHER_FETCHES.len()].iter().map(|&(id, cost, _)| (id, cost));
    let costs = others.chain([(id, cost)]);
    let is_over_budget = cost > 0 && costs.clone().map(|(_, cost)| cost).sum::<u64>() > get_budget();
    is_over_budget && select_deferred_fetches(&Vec::from_iter(costs), get_budget()).contains(&id)
}

/// Returns the inputs of a client of 500 servers and 5,000 clients, which are all online.
pub fn create_inputs(round: Round, mailbox: u32) -> PublicInputs {
    PublicInputs {
        round,
        mailbox: ClientId(mailbox),
        profile: ReadingProfile::Standard,
        mailbox_count: 1,
        client_capacity: 5000,
        max_short_rows: *MAX_SHORT_ROWS,
    }
}

pub struct Model {
    /// Those of the first mailbox, in the current round.
    pub inputs: PublicInputs,
    pub rows_per_round: u64,
    pub row_count: u64,
    /// The probability that a gateway returns nothing.
    pub loss_probability: f64,
    /// The probability that it alters every cell and page of a reply.
    pub alteration_probability: f64,
    pub backlog: Backlog,
    /// The cells that have a tag of the client, with its mailbox.
    pub tagged: BTreeMap<Position, ClientId>,
    /// The cells that decrypt, and have not been read.
    pub unread: BTreeSet<Position>,
    /// The row from which the mailboxes hold cells.
    reset_row: u64,
    mailboxes: Vec<(Schedule, Vec<Fp>)>,
    /// It draws the faults. They are independent of the mail, which `mail_rng` draws.
    fault_rng: Rng,
    mail_rng: Rng,
}

impl Model {
    /// Returns a client that has never been online, of a network that is older than its retention period.
    pub fn new(mailbox_count: usize, rows_per_round: u64, seed: u64) -> Self {
        let mut fault_rng = Rng::seed_from_u64(seed);
        let round = RETENTION_ROUNDS + fault_rng.random_range(0..DAY_ROUNDS);
        Self {
            inputs: PublicInputs { mailbox_count, ..create_inputs(round, fault_rng.random_range(0..5000)) },
            rows_per_round,
            row_count: round * rows_per_round,
            loss_probability: 0.0,
            alteration_probability: 0.0,
            backlog: Backlog::default(),
            tagged: BTreeMap::new(),
            unread: BTreeSet::new(),
            reset_row: 0,
            mailboxes: (0..mailbox_count).map(|_| (Schedule::default(), compute_power_sums(&[]))).collect(),
            mail_rng: Rng::seed_from_u64(!seed),
            fault_rng,
        }
    }

    /// Returns a client that has been online for longer than any debt lasts.
    pub fn start_online(mailbox_count: usize, rows_per_round: u64, seed: u64) -> Self {
        let mut model = Self::new(mailbox_count, rows_per_round, seed);
        model.run_rounds(WARM_UP_ROUNDS);
        model
    }

    /// Returns `count` distinct random positions in `rows`.
    pub fn draw_cells(&mut self, count: usize, rows: Range<u64>) -> Vec<Position> {
        let indices =
            rand::seq::index::sample(&mut self.mail_rng, (rows.end - rows.start) as usize * COLUMN_COUNT, count);
        let to_position =
            |index| Position { row: rows.start + (index / COLUMN_COUNT) as u64, column: index % COLUMN_COUNT };
        indices.into_iter().map(to_position).collect()
    }

    /// Lets `round_count` rounds pass without a fetch, in which cells arrive in random mailboxes. Returns their rows.
    pub fn publish_rounds(&mut self, round_count: u64, mail_count: usize, junk_count: usize) -> Range<u64> {
        let rows = self.row_count..self.row_count + round_count * self.rows_per_round;
        for (index, position) in self.draw_cells(mail_count + junk_count, rows.clone()).into_iter().enumerate() {
            let offset = self.mail_rng.random_range(0..self.mailboxes.len());
            add_assign(&mut self.mailboxes[offset].1, &compute_power_sums(&[position.to_element()]));
            if index < mail_count {
                self.tagged.insert(position, ClientId(self.inputs.mailbox.0 + offset as u32));
                self.unread.insert(position);
            }
        }
        self.row_count = rows.end;
        self.inputs.round += round_count;
        rows
    }

    pub fn get_first_row(&self) -> u64 {
        self.row_count - RETENTION_ROUNDS * self.rows_per_round
    }

    pub fn reset_mailboxes(&mut self) {
        self.reset_row = self.row_count;
        self.mailboxes.iter_mut().for_each(|(_, sums)| sums.fill(Fp::ZERO));
    }

    /// Sends the fetches of the current round, commits it with `mail_count` cells for the client, and applies the replies.
    pub fn run_round(&mut self, mail_count: usize) -> Vec<FetchHeader> {
        let extent =
            Extent { first_row: self.get_first_row(), row_count: self.row_count, retention_rounds: RETENTION_ROUNDS };
        self.backlog.record_extent(extent);
        let mut fetches: Vec<(PublicInputs, FetchHeader, Vec<Poll>)> = Vec::new();
        for ((schedule, _), mailbox) in self.mailboxes.iter_mut().zip(self.inputs.mailbox.0..) {
            let inputs = PublicInputs { mailbox: ClientId(mailbox), ..self.inputs };
            self.backlog.add_mailbox(inputs.mailbox);
            let header = schedule.choose_header(&inputs);
            let unanswered = Vec::from_iter(fetches.iter().flat_map(|fetch| &fetch.2));
            let polls = self.backlog.choose_polls(inputs.round, header, create_scheme().code, &unanswered);
            fetches.push((inputs, header, polls.into_iter().flatten().collect()));
        }
        self.publish_rounds(1, mail_count, 0);
        for (index, (inputs, header, polls)) in fetches.iter().enumerate() {
            if self.fault_rng.random_bool(self.loss_probability) {
                continue;
            }
            let (schedule, sums) = &mut self.mailboxes[index];
            schedule.record_rows(inputs, extent.first_row + self.rows_per_round..self.row_count);
            let reading = MailboxReading { sums: sums.clone(), rows: self.reset_row..self.row_count };
            self.backlog.apply_reading(inputs.mailbox, Some(reading));
            if is_deferred(inputs, header) {
                continue;
            }
            schedule.record_answer(inputs);
            let is_altered = self.fault_rng.random_bool(self.alteration_probability);
            polls.iter().for_each(|poll| self.answer_poll(inputs.round, *header, poll.clone(), is_altered));
            if let Some(position) = self.unread.range(Position { row: extent.first_row, column: 0 }..).next() {
                assert!(self.backlog.find_lowest_pending_row().is_some_and(|row| row <= position.row));
            }
        }
        fetches.into_iter().map(|(_, header, _)| header).collect()
    }

    fn answer_poll(&mut self, round: Round, header: FetchHeader, poll: Poll, is_altered: bool) {
        let content = if is_altered { Fp::random_nonzero(&mut self.mail_rng) } else { Fp::ONE };
        let sample = matches!(poll, Poll::Cell(_)).then(|| header.window.get_sample(round));
        let assert_covered = |row, column| {
            let is_sampled = sample.as_ref().is_some_and(|sample| sample.has_row(row));
            assert!((is_sampled || header.window.get_rows().contains(&row)) && header.get_columns().contains(&column));
        };
        match poll {
            Poll::Cell(position) => {
                assert_covered(position.row, position.column);
                if !is_altered && self.unread.remove(&position) {
                    self.backlog.remove_cell(position);
                } else {
                    self.backlog.record_failure(position, Some(&[content]));
                }
            }
            Poll::Page { column, rows } => {
                [rows.start, rows.end - 1].into_iter().for_each(|row| assert_covered(row, column));
                let body = [content; BODY_ELEMENTS];
                let entries = Vec::from_iter(rows.clone().map(|row| IndexEntry::from_body(row, &body)));
                self.backlog.record_page(column, rows, &entries, |mailbox, entries| {
                    let is_tagged =
                        |&row: &u64| !is_altered && self.tagged.get(&Position { row, column }) == Some(&mailbox);
                    entries.iter().map(|entry| entry.row).filter(is_tagged).collect()
                });
            }
        }
    }

    /// Returns the headers of `round_count` rounds without new mail.
    pub fn run_rounds(&mut self, round_count: u64) -> Vec<FetchHeader> {
        (0..round_count).flat_map(|_| self.run_round(0)).collect()
    }

    /// Runs rounds until no cell waits, and returns their number. The first commits `mail_count` cells.
    pub fn drain_backlog(&mut self, mail_count: usize) -> u64 {
        let start_round = self.inputs.round;
        self.run_round(mail_count);
        while self.backlog.count_waiting_cells(u64::MAX) > 0
            || self.unread.last().is_some_and(|position| position.row >= self.get_first_row())
        {
            self.run_round(0);
        }
        self.inputs.round - start_round
    }
}
