//! One client's real schedules and backlog, against a dropbox that holds only positions.

mod groups;
mod mail;
mod network;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use qpost_field::Fp;
use qpost_protocol::mailbox::{PartitionId, SumSet, get_partition_index};
use qpost_protocol::parameters::{COLUMN_COUNT, FETCH_CELLS};
use qpost_protocol::poll::{FetchHeader, PriorityLimit, select_deferred_fetches};
use qpost_protocol::position::Position;
use qpost_protocol::reply::get_partner_column;
use qpost_protocol::table::MAX_SENDER_SUBMISSIONS;
use qpost_protocol::{ClientId, Round, SubmissionId};
use qpost_rounds::schedule::{PublicInputs, ReplySummary, Schedule};
use qpost_runtime::Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use self::groups::{ModelGroup, add_group_polls};
use self::mail::Deliveries;
pub use self::network::{MassReturn, ModelNetwork};
use super::{Backlog, CellKey, Extent, MailboxReading, Poll};

/// A modelled client.
pub struct Model {
    pub(crate) network: ModelNetwork,
    /// Those of the first mailbox, in the current round.
    pub inputs: PublicInputs,
    /// The rows that the network has published.
    pub row_count: u64,
    /// The other clients with long fetches.
    pub mass_return: Option<Arc<MassReturn>>,
    /// The probability that a gateway returns nothing.
    pub loss_probability: f64,
    /// The rounds whose fetches get no reply at all, although they commit.
    pub outage_rounds: Range<Round>,
    /// The probability that a gateway alters every cell and page of a reply.
    pub alteration_probability: f64,
    /// The mailboxes that send junk in every round.
    pub flooders: Vec<ClientId>,
    /// The senders of all mail, which are then contacts. Without any, each cell has a random sender.
    contacts: Vec<ClientId>,
    pub(crate) backlog: Backlog,
    pub(crate) deliveries: Deliveries,
    pub(crate) groups: Vec<ModelGroup>,
    /// The cells that decrypt, and have not been read.
    pub unread: BTreeSet<Position>,
    /// The round in which each cell was read, in ascending order.
    pub read_rounds: Vec<Round>,
    /// The answered polls that were not dummies.
    pub poll_count: u64,
    /// The polls of `unread` cells that canaries have displaced.
    pub displaced_count: u64,
    /// The round from which the mailboxes hold cells.
    reset_round: Round,
    mailboxes: Vec<Schedule>,
    /// The polls that the second parts of the latest round's replies complete, and the round and the header of their fetch.
    second_parts: Vec<(Round, FetchHeader, Poll)>,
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
            outage_rounds: 0..0,
            alteration_probability: 0.0,
            flooders: Vec::new(),
            contacts: Vec::new(),
            backlog: Backlog::default(),
            deliveries: Deliveries::default(),
            groups: Vec::new(),
            unread: BTreeSet::new(),
            read_rounds: Vec::new(),
            poll_count: 0,
            displaced_count: 0,
            reset_round: 0,
            mailboxes: vec![Schedule::default(); mailbox_count],
            second_parts: Vec::new(),
            mail_rng: Rng::seed_from_u64(!seed),
            fault_rng,
        }
    }

    /// Runs one round as a client that has always been online.
    pub fn skip_stored_rows(&mut self) {
        let online_schedule = self.network.create_online_schedule(self.inputs.round);
        self.mailboxes.fill(online_schedule);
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

    /// Lets `round_count` rounds pass without a fetch, in which cells of random senders arrive. Returns their rows.
    pub fn publish_rounds(&mut self, round_count: u64, mail_count: usize, junk_count: usize) -> Range<u64> {
        let rows = self.row_count..self.row_count + round_count * self.network.rows_per_round;
        for (index, position) in self.draw_cells(mail_count + junk_count, rows.clone()).into_iter().enumerate() {
            let (round, sender_count) = (position.row / self.network.rows_per_round, self.network.sender_count);
            let contact = self.contacts.choose(&mut self.mail_rng).map(|contact| contact.0);
            let first_sender = contact.unwrap_or_else(|| self.mail_rng.random_range(0..sender_count));
            // If all senders have a cell in the round, the commit also has submissions of earlier rounds, without entries.
            let create_id = |offset: u32| SubmissionId {
                round: round - u64::from(offset / sender_count),
                client: ClientId((first_sender + offset) % sender_count),
            };
            let id = (0..).map(create_id).find(|id| {
                !self.flooders.contains(&id.client) && !self.deliveries.submissions.contains_key(&(id.client, id.round))
            });
            self.deliver_cell(id.filter(|_| round >= self.network.legacy_round_count), position, index < mail_count);
        }
        for round in self.inputs.round..self.inputs.round + round_count * u64::from(!self.flooders.is_empty()) {
            self.deliver_flood(round);
        }
        self.row_count = rows.end;
        self.inputs.round += round_count;
        rows
    }

    /// Delivers one junk cell of each flooder in the commit of `round`, unless its position has mail.
    fn deliver_flood(&mut self, round: Round) {
        let rows = self.network.get_rows(round).end..self.network.get_rows(round + 1).end;
        for (position, client) in self.draw_cells(self.flooders.len(), rows).into_iter().zip(self.flooders.clone()) {
            if !self.unread.contains(&position) {
                self.deliver_cell(Some(SubmissionId { round, client }), position, false);
            }
        }
    }

    /// Lets `contacts` send all later mail. A cell goes to the next mailbox if its sender already has one in that round.
    pub fn set_contacts(&mut self, contacts: Vec<ClientId>) {
        (self.backlog.contacts, self.contacts) = (contacts.iter().copied().collect(), contacts);
    }

    /// Blocks all [`Self::flooders`].
    pub fn block_flooders(&mut self) {
        self.backlog.set_blocked_senders(self.flooders.iter().copied().collect());
    }

    /// Delivers the submission `id`, or a legacy cell, to a random mailbox. Unless it `is_mail`, it does not decrypt.
    pub fn deliver_cell(&mut self, id: Option<SubmissionId>, position: Position, is_mail: bool) {
        let mailbox = ClientId(self.inputs.mailbox.0 + self.mail_rng.random_range(0..self.mailboxes.len()) as u32);
        self.deliveries.add_cell(id, (mailbox, self.network.get_partition_index(position.row)), position);
        if is_mail {
            self.deliveries.tagged_cells.extend(id.is_none().then_some((position, mailbox)));
            self.unread.insert(position);
        }
    }

    /// Returns the oldest row within retention.
    pub fn get_first_row(&self) -> u64 {
        self.network.get_rows(self.inputs.round).start
    }

    /// Gives each mailbox the schedule that follows an upgrade.
    #[cfg(test)]
    pub fn forget_scans(&mut self) {
        let upgraded = Schedule::from_unscanned_rows(self.network.get_rows(self.inputs.round), self.inputs.round - 1);
        self.mailboxes.iter_mut().for_each(|schedule| schedule.clone_from(&upgraded));
    }

    #[cfg(test)]
    pub fn reset_mailboxes(&mut self) {
        self.reset_round = self.inputs.round;
        self.deliveries.reset_sums();
    }

    /// Sends the fetches of the current round, commits it with `mail_count` cells for the client, and applies the replies.
    pub fn run_round(&mut self, mail_count: usize) -> Vec<FetchHeader> {
        let (round, retention_rounds) = (self.inputs.round, self.network.retention_rounds);
        let extent = Extent { first_row: self.get_first_row(), row_count: self.row_count, retention_rounds };
        self.backlog.record_extent(extent);
        let mut fetches: Vec<(PublicInputs, FetchHeader, Vec<Poll>)> = Vec::new();
        for (mailbox_index, schedule) in self.mailboxes.iter_mut().enumerate() {
            let mailbox = ClientId(self.inputs.mailbox.0 + mailbox_index as u32);
            let id = SubmissionId { round, client: mailbox };
            let has_routine_canary = schedule.has_polls(id) && self.network.has_canary(id);
            let inputs = PublicInputs { mailbox, mailbox_index, has_routine_canary, ..self.inputs };
            self.backlog.add_mailbox(mailbox);
            let header = schedule.choose_header(&inputs);
            let waiting = self.second_parts.iter().map(|(.., poll)| poll);
            let unanswered = Vec::from_iter(fetches.iter().flat_map(|fetch| &fetch.2).chain(waiting));
            let scans = schedule.forecast_scans(&inputs, header);
            let mut polls = self.backlog.choose_polls(&scans, &unanswered);
            add_group_polls((&self.groups, &self.backlog), &scans, &unanswered, &mut polls);
            if has_routine_canary {
                let column = self.fault_rng.random_range(0..FETCH_CELLS);
                let displaced = [column, get_partner_column(column)].map(|column| polls[column].take());
                self.displaced_count += displaced
                    .iter()
                    .filter(|poll| matches!(poll, Some(Poll::Cell(key)) if self.unread.contains(&key.position)))
                    .count() as u64;
            }
            fetches.push((inputs, header, polls.into_iter().flatten().collect()));
        }
        let ids = fetches.iter().map(|(inputs, header, _)| (SubmissionId { round, client: inputs.mailbox }, header));
        let (deferred, priority_limit) = self.admit_fetches(ids);
        self.publish_rounds(1, mail_count, 0);
        let is_outage = self.outage_rounds.contains(&round);
        // A client that has been away has lost them.
        for (fetch_round, header, poll) in
            std::mem::take(&mut self.second_parts).into_iter().filter(|part| part.0 + 1 == round && !is_outage)
        {
            self.answer_poll([fetch_round, round], header, poll, false);
        }
        for (inputs, header, polls) in &fetches {
            if self.fault_rng.random_bool(self.loss_probability) || is_outage {
                continue;
            }
            let (schedule, mut summary) =
                (&mut self.mailboxes[inputs.mailbox_index], self.network.summarize_mailbox(round));
            let reset_line = self.reset_round.saturating_sub(self.network.legacy_round_count);
            summary.table.first_mailbox_line = summary.table.first_line.max(reset_line);
            let rows = self.network.get_rows(self.reset_round).end..self.row_count;
            let mut create_reading = |sum_set| {
                let sums = self.deliveries.compute_reply_sums(inputs.mailbox, sum_set);
                MailboxReading { sums, rows: rows.clone(), table: summary.table, round }
            };
            let reading = create_reading(SumSet::All.choose_reply_set(header.has_all_sums));
            self.backlog.apply_reading(inputs.mailbox, Some(reading));
            if self.network.has_partitions && header.has_all_sums {
                let id = PartitionId { index: get_partition_index(round), first_stage: 0 };
                self.backlog.apply_partition(inputs.mailbox, id, create_reading(SumSet::Partition(id)));
            }
            let lines = summary.table.first_line..summary.table.line_count;
            schedule.record_mailbox(round, summary);
            self.record_group_extents(lines);
            if header.is_mailbox_only {
                continue;
            }
            let has_cells = !deferred.contains(&SubmissionId { round, client: inputs.mailbox });
            self.mailboxes[inputs.mailbox_index]
                .record_reply(inputs, ReplySummary { has_cells, priority_limit, ..ReplySummary::default() });
            if !has_cells {
                continue;
            }
            let is_altered = self.fault_rng.random_bool(self.alteration_probability);
            for poll in polls {
                if !is_altered && polls.iter().any(|other| other.get_column() == get_partner_column(poll.get_column()))
                {
                    self.second_parts.push((round, *header, poll.clone()));
                } else {
                    self.answer_poll([round; 2], *header, poll.clone(), is_altered);
                }
            }
            if let Some(position) = self.unread.range(Position { row: extent.first_row, column: 0 }..).next() {
                assert!(self.backlog.find_lowest_pending_row(|_| true).is_some_and(|row| row <= position.row));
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
        let routine_limit = fetches.clone().find_map(|(id, header)| self.network.find_routine_limit(id.round, header));
        let requests = fetches.map(|(id, header)| scheme.get_next_demand(id, header));
        let limits = [
            PriorityLimit::from_requests(requests, long_budget),
            others.priority_limit,
            routine_limit.unwrap_or_default(),
        ];
        (
            select_deferred_fetches(demands.chain(others.demands.iter().copied()), long_budget),
            limits.into_iter().filter(|&limit| limit != PriorityLimit::Unknown).min().unwrap_or_default(),
        )
    }

    /// Applies the reply to `poll` in the fetch of `round`, which arrives with those of the fetches of `reply_round`.
    fn answer_poll(&mut self, [round, reply_round]: [Round; 2], header: FetchHeader, poll: Poll, is_altered: bool) {
        let content = if is_altered { Fp::random_nonzero(&mut self.mail_rng) } else { Fp::ONE };
        let (scheme, window) = (&self.network.scheme, &header.window);
        assert!(poll.to_target().find_entry(scheme, window, round).is_some());
        self.poll_count += 1;
        let column = poll.get_column();

        match poll {
            Poll::Cell(cell @ CellKey { position, sender }) => {
                let cell_round = position.row / self.network.rows_per_round;
                let is_sender = |sender| {
                    let submissions = self.deliveries.submissions.range((sender, 0)..=(sender, cell_round));
                    submissions.rev().take(MAX_SENDER_SUBMISSIONS).any(|(_, other)| other.1 == position)
                };
                let is_mail = !is_altered && sender.is_none_or(is_sender) && self.unread.remove(&position);
                if is_mail || (!is_altered && self.groups.iter_mut().any(|group| group.unread.remove(&cell))) {
                    self.backlog.remove_cell(cell, round);
                    self.read_rounds.push(reply_round + 1);
                } else {
                    self.backlog.record_failure(cell, Some(&[content]), round);
                }
            }
            Poll::Page { page, .. } => {
                self.answer_group_page((page, column), &window.pages, content);
                self.deliveries.answer_page(
                    &mut self.backlog,
                    &self.network,
                    window.pages.get_lines(),
                    (page, column),
                    content,
                );
            }
            Poll::IndexPage { index, .. } => {
                self.deliveries.answer_index_page(
                    &mut self.backlog,
                    scheme.code,
                    &window.pages,
                    (index, column),
                    content,
                );
            }
        }
    }

    /// Runs rounds until no cell waits, apart from those of flooders.
    pub fn finish_reading(&mut self) {
        while self.unread.last().is_some_and(|position| position.row >= self.get_first_row())
            || self.has_unread_group_cells()
            || (self.flooders.is_empty() && self.backlog.count_waiting_cells(u64::MAX) > 0)
        {
            self.run_round(0);
        }
    }
}
