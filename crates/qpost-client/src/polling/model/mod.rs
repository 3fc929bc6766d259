//! One client's real schedules and backlog, against a dropbox that holds only positions.

mod network;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use qpost_field::{Fp, add_assign};
use qpost_protocol::index::IndexEntry;
use qpost_protocol::mailbox::compute_power_sums;
use qpost_protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT};
use qpost_protocol::poll::{FetchHeader, PriorityLimit, select_deferred_fetches};
use qpost_protocol::position::Position;
use qpost_protocol::{ClientId, Round, SubmissionId};
use qpost_rounds::schedule::{PublicInputs, ReplySummary, Schedule};
use qpost_runtime::Rng;
use rand::{RngExt, SeedableRng};

pub use self::network::{MassReturn, ModelNetwork};
use super::{Backlog, Extent, MailboxReading, Poll};

/// A modelled client.
pub struct Model {
    network: ModelNetwork,
    /// Those of the first mailbox, in the current round.
    pub inputs: PublicInputs,
    /// The rows that the network has published.
    pub row_count: u64,
    /// The other clients with long fetches.
    pub mass_return: Option<Arc<MassReturn>>,
    /// The probability that a gateway returns nothing.
    pub loss_probability: f64,
    /// The probability that it alters every cell and page of a reply.
    pub alteration_probability: f64,
    pub(crate) backlog: Backlog,
    /// The cells that have a tag of the client, with its mailbox.
    pub tagged: BTreeMap<Position, ClientId>,
    /// The cells that decrypt, and have not been read.
    pub unread: BTreeSet<Position>,
    /// The round in which each cell was read, in ascending order.
    pub read_rounds: Vec<Round>,
    /// The row from which the mailboxes hold cells.
    reset_row: u64,
    mailboxes: Vec<(Schedule, Vec<Fp>)>,
    /// It draws the faults. They are independent of the mail, which `mail_rng` draws.
    fault_rng: Rng,
    mail_rng: Rng,
}

impl Model {
    /// Returns a client that has never been online before `round`.
    pub fn join_network(network: ModelNetwork, mailbox_count: usize, round: Round, seed: u64) -> Self {
        let mut fault_rng = Rng::seed_from_u64(seed);
        let inputs = network.create_inputs(round, ClientId(fault_rng.random_range(0..5000)));
        Self {
            network,
            inputs: PublicInputs { mailbox_count, ..inputs },
            row_count: network.get_rows(round).end,
            mass_return: None,
            loss_probability: 0.0,
            alteration_probability: 0.0,
            backlog: Backlog::default(),
            tagged: BTreeMap::new(),
            unread: BTreeSet::new(),
            read_rounds: Vec::new(),
            reset_row: 0,
            mailboxes: (0..mailbox_count).map(|_| (Schedule::default(), compute_power_sums(&[]))).collect(),
            mail_rng: Rng::seed_from_u64(!seed),
            fault_rng,
        }
    }

    /// Runs one round as a client that has always been online.
    pub fn skip_stored_rows(&mut self) {
        let online_schedule = self.network.create_online_schedule(self.inputs.round);
        self.mailboxes.iter_mut().for_each(|(schedule, _)| schedule.clone_from(&online_schedule));
        self.run_round(0);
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
        let rows = self.row_count..self.row_count + round_count * self.network.rows_per_round;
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

    /// Returns the oldest row within retention.
    pub fn get_first_row(&self) -> u64 {
        self.network.get_rows(self.inputs.round).start
    }

    /// Gives each mailbox the schedule that follows an upgrade.
    #[cfg(test)]
    pub fn forget_scans(&mut self) {
        let upgraded = Schedule::from_unscanned_rows(self.network.get_rows(self.inputs.round), self.inputs.round - 1);
        self.mailboxes.iter_mut().for_each(|(schedule, _)| schedule.clone_from(&upgraded));
    }

    #[cfg(test)]
    pub fn reset_mailboxes(&mut self) {
        self.reset_row = self.row_count;
        self.mailboxes.iter_mut().for_each(|(_, sums)| sums.fill(Fp::ZERO));
    }

    /// Sends the fetches of the current round, commits it with `mail_count` cells for the client, and applies the replies.
    pub fn run_round(&mut self, mail_count: usize) -> Vec<FetchHeader> {
        let (round, retention_rounds) = (self.inputs.round, self.network.retention_rounds);
        let extent = Extent { first_row: self.get_first_row(), row_count: self.row_count, retention_rounds };
        self.backlog.record_extent(extent);
        let mut fetches: Vec<(PublicInputs, FetchHeader, Vec<Poll>)> = Vec::new();
        for (mailbox_index, (schedule, _)) in self.mailboxes.iter_mut().enumerate() {
            let mailbox = ClientId(self.inputs.mailbox.0 + mailbox_index as u32);
            let inputs = PublicInputs { mailbox, mailbox_index, ..self.inputs };
            self.backlog.add_mailbox(mailbox);
            let header = schedule.choose_header(&inputs);
            let unanswered = Vec::from_iter(fetches.iter().flat_map(|fetch| &fetch.2));
            let polls = self.backlog.choose_polls(&schedule.forecast_scans(&inputs, header), &unanswered);
            fetches.push((inputs, header, polls.into_iter().flatten().collect()));
        }
        let ids = fetches.iter().map(|(inputs, header, _)| (SubmissionId { round, client: inputs.mailbox }, header));
        let (deferred, priority_limit) = self.admit_fetches(ids);
        self.publish_rounds(1, mail_count, 0);
        for (inputs, header, polls) in &fetches {
            if self.fault_rng.random_bool(self.loss_probability) {
                continue;
            }
            let (schedule, sums) = &mut self.mailboxes[inputs.mailbox_index];
            schedule.record_rows(round, self.network.get_rows(round + 1));
            let reading = MailboxReading { sums: sums.clone(), rows: self.reset_row..self.row_count };
            self.backlog.apply_reading(inputs.mailbox, Some(reading));
            let has_cells = !deferred.contains(&SubmissionId { round, client: inputs.mailbox });
            schedule.record_reply(inputs, ReplySummary { has_cells, priority_limit, ..ReplySummary::default() });
            if !has_cells {
                continue;
            }
            let is_altered = self.fault_rng.random_bool(self.alteration_probability);
            polls.iter().for_each(|poll| self.answer_poll(inputs.round, *header, poll.clone(), is_altered));
            if let Some(position) = self.unread.range(Position { row: extent.first_row, column: 0 }..).next() {
                assert!(self.backlog.find_lowest_pending_row().is_some_and(|row| row <= position.row));
            }
        }
        fetches.into_iter().map(|(_, header, _)| header).collect()
    }

    /// Returns the deferred fetches of the current round, among which are the client's own `fetches`, and the replies' limit.
    fn admit_fetches<'a>(
        &self,
        fetches: impl Iterator<Item = (SubmissionId, &'a FetchHeader)> + Clone,
    ) -> (BTreeSet<SubmissionId>, PriorityLimit) {
        let ModelNetwork { scheme, long_budget, .. } = self.network;
        let others = self.mass_return.as_ref().map(|others| others.compute_admission(self.inputs.round));
        let others = others.unwrap_or_default();
        let demands = fetches.clone().map(|(id, header)| scheme.get_demand(id, header));
        let requests = fetches.map(|(id, header)| scheme.get_next_demand(id, header));
        let limits = [PriorityLimit::from_requests(requests, long_budget), others.priority_limit];
        (
            select_deferred_fetches(demands.chain(others.demands.iter().copied()), long_budget),
            limits.into_iter().filter(|&limit| limit != PriorityLimit::Unknown).min().unwrap_or_default(),
        )
    }

    fn answer_poll(&mut self, round: Round, header: FetchHeader, poll: Poll, is_altered: bool) {
        let content = if is_altered { Fp::random_nonzero(&mut self.mail_rng) } else { Fp::ONE };
        let (scheme, window, columns) = (&self.network.scheme, &header.window, header.get_columns());
        match poll {
            Poll::Cell(position @ Position { row, column }) => {
                assert!(window.find_row_entry(&scheme.levels, round, row).is_some() && columns.contains(&column));
                if !is_altered && self.unread.remove(&position) {
                    self.backlog.remove_cell(position, round);
                    self.read_rounds.push(round + 1);
                } else {
                    self.backlog.record_failure(position, Some(&[content]), round);
                }
            }
            Poll::Page { column, rows } => {
                let has_page = |row| window.find_page_entry(scheme, row).is_some();
                assert!(has_page(rows.start) && has_page(rows.end - 1) && columns.contains(&column));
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

    /// Runs rounds until no cell waits.
    pub fn finish_reading(&mut self) {
        while self.unread.last().is_some_and(|position| position.row >= self.get_first_row())
            || self.backlog.count_waiting_cells(u64::MAX) > 0
        {
            self.run_round(0);
        }
    }
}
