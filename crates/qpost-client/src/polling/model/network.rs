//! The modelled network: its rows, and the real schedules of the clients that compete for the budget of long fetches.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_protocol::codec::hash_value;
use qpost_protocol::mailbox::get_partition_index;
use qpost_protocol::parameters::{COLUMN_COUNT, Parameters, has_partitions};
use qpost_protocol::poll::{
    Demand, FetchHeader, FetchScheme, FetchWidth, PriorityLimit, ROUTINE_NICENESS, get_long_budget,
    select_deferred_fetches,
};
use qpost_protocol::table::TableExtent;
use qpost_protocol::window::PASS_ROUNDS;
use qpost_protocol::{ClientId, Round, SubmissionId};
use qpost_rounds::CANARY_PERIOD;
use qpost_rounds::schedule::{MailboxSummary, PublicInputs, ReplySummary, Schedule};

/// The rounds for which a modelled client has been online, so that its newest rows have their own ages.
pub const WARM_UP_ROUNDS: u64 = 140;
/// The first identifier of a returning client. Those of measured clients are lower.
const FIRST_RETURNING_ID: u32 = 1 << 30;

/// The requests that stand for those of all online clients.
const SAMPLED_REQUESTS: u64 = 100;

/// A network with a full dropbox, which commits the same number of rows in every round.
#[derive(Clone, Copy)]
pub struct ModelNetwork {
    /// That of every epoch.
    pub scheme: FetchScheme,
    /// The budget of each round's long fetches.
    pub long_budget: u64,
    /// The rows of a commit.
    pub rows_per_round: u64,
    /// The rounds for which a row is kept.
    pub retention_rounds: u64,
    /// The mailboxes that send. Each commit has one line of their entries.
    pub sender_count: u32,
    /// Whether the mailboxes have partitions.
    pub has_partitions: bool,
    /// The rounds before the upgrade from protocol 3.
    pub legacy_round_count: u64,
    /// Whether too few servers reply to verify the cells, as with whole rows in a large network.
    pub has_canaries: bool,
}

impl ModelNetwork {
    /// Returns a network of `server_count` servers, which all hold keys.
    pub fn new(parameters: &Parameters, server_count: usize, rows_per_round: u64, retention_rounds: u64) -> Self {
        let scheme = FetchScheme::from_parameters(parameters, server_count);
        Self {
            scheme,
            long_budget: get_long_budget(parameters),
            rows_per_round,
            retention_rounds,
            sender_count: parameters.client_capacity as u32,
            has_partitions: has_partitions(parameters.client_capacity, scheme.threshold),
            legacy_round_count: 0,
            has_canaries: scheme.get_max_width() == FetchWidth::Whole,
        }
    }

    /// Returns the network in an epoch of only `holder_count` key holders.
    pub fn with_holders(self, parameters: &Parameters, holder_count: usize) -> Self {
        let scheme = FetchScheme::new(parameters, self.scheme.threshold, self.scheme.code, holder_count);
        Self { scheme, has_canaries: scheme.get_max_width() == FetchWidth::Whole, ..self }
    }

    /// Returns the rows within retention before the commit of `round`.
    pub fn get_rows(&self, round: Round) -> Range<u64> {
        round.saturating_sub(self.retention_rounds) * self.rows_per_round..round * self.rows_per_round
    }

    /// Returns the partition that has the cells of `row`. Those of protocol 3 are in the first.
    pub fn get_partition_index(&self, row: u64) -> u8 {
        let commit_count = (row / self.rows_per_round).saturating_sub(self.legacy_round_count);
        if self.has_partitions { get_partition_index(commit_count) } else { 0 }
    }

    /// Returns the public part of the mailbox reply to a fetch of `round`.
    pub fn summarize_mailbox(&self, round: Round) -> MailboxSummary {
        let mut summary = MailboxSummary::from_uniform_commits(
            round,
            self.get_rows(round + 1),
            self.rows_per_round,
            self.sender_count,
        );
        let TableExtent { first_line, line_count, first_mailbox_line, legacy_row_count, .. } = &mut summary.table;
        [first_line, line_count, first_mailbox_line]
            .into_iter()
            .for_each(|line| *line = line.saturating_sub(self.legacy_round_count));
        *legacy_row_count = self.legacy_round_count.min(round + 1) * self.rows_per_round;
        summary
    }

    /// Returns the inputs of a client with one mailbox.
    pub fn create_inputs(&self, round: Round, mailbox: ClientId) -> PublicInputs {
        PublicInputs { min_retention_rounds: self.retention_rounds, ..PublicInputs::new(round, mailbox, self.scheme) }
    }

    /// Returns whether the fetch `id` has a routine canary, if it has polls. No two are consecutive.
    pub fn has_canary(&self, id: SubmissionId) -> bool {
        let draw_canary =
            |round: Round| u32::from(hash_value("canary", &(round, id.client))[0]) < 256 / (CANARY_PERIOD - 1);
        self.has_canaries && draw_canary(id.round) && !draw_canary(id.round.saturating_sub(1))
    }

    /// Returns the limit for the routine sweep that `header` requests in `round`, since every online client requests the same.
    pub fn find_routine_limit(&self, round: Round, header: &FetchHeader) -> Option<PriorityLimit> {
        let polling_count =
            (self.rows_per_round * COLUMN_COUNT as u64).min(self.sender_count.into()).div_ceil(PASS_ROUNDS);
        // Their polls are scheduled in the same rounds.
        let ids = (0..SAMPLED_REQUESTS as u32)
            .map(|index| SubmissionId { round, client: ClientId(2 * index + round as u32 % 2) });
        let requests = ids.map(|id| {
            self.scheme.get_next_demand(id, &FetchHeader { max_width: self.scheme.get_scheduled_width(id), ..*header })
        });
        (header.request.niceness == ROUTINE_NICENESS)
            .then(|| PriorityLimit::from_requests(requests, self.long_budget * SAMPLED_REQUESTS / polling_count))
    }

    /// Returns the schedule of a mailbox that has always been online before `end_round`.
    pub fn create_online_schedule(&self, end_round: Round) -> Schedule {
        let first_round = end_round - WARM_UP_ROUNDS;
        let row_count = self.get_rows(first_round).end;
        let mut schedule = Schedule::from_unscanned_rows(row_count..row_count, first_round - 1);
        for inputs in (first_round..end_round).map(|round| self.create_inputs(round, ClientId(0))) {
            schedule.choose_header(&inputs);
            schedule.record_mailbox(inputs.round, self.summarize_mailbox(inputs.round));
            schedule.record_reply(&inputs, ReplySummary { has_cells: true, ..ReplySummary::default() });
        }
        schedule
    }
}

/// The long fetches of one round, and the limit that its replies state.
#[derive(Default)]
pub struct RoundAdmission {
    /// They include those that the budget defers.
    pub demands: Vec<Demand>,
    /// It is unknown if no client competes.
    pub priority_limit: PriorityLimit,
}

/// Clients that return in the same round after the same absence, and then stay online.
pub struct MassReturn {
    network: ModelNetwork,
    return_round: Round,
    state: Mutex<MassReturnState>,
}

struct MassReturnState {
    /// Those of the clients that still have lagging rows.
    schedules: Vec<(ClientId, Schedule)>,
    /// The rounds since the return that some model has asked for.
    rounds: Vec<Arc<RoundAdmission>>,
}

impl MassReturn {
    /// Returns `client_count` clients that are away in the `absence`.
    pub fn new(network: ModelNetwork, client_count: usize, absence: Range<Round>) -> Self {
        let schedules = std::iter::repeat_n(network.create_online_schedule(absence.start), client_count);
        let schedules = (FIRST_RETURNING_ID..).map(ClientId).zip(schedules).collect();
        Self { network, return_round: absence.end, state: MassReturnState { schedules, rounds: Vec::new() }.into() }
    }

    /// Runs the clients through `round`, unless that has been done.
    pub fn compute_admission(&self, round: Round) -> Arc<RoundAdmission> {
        let (Some(offset), mut state) = (round.checked_sub(self.return_round), self.state.lock()) else {
            return Arc::default();
        };
        while state.rounds.len() as u64 <= offset && !state.schedules.is_empty() {
            let admission = self.run_round(self.return_round + state.rounds.len() as u64, &mut state.schedules);
            state.rounds.push(admission.into());
        }
        state.rounds.get(offset as usize).cloned().unwrap_or_default()
    }

    fn run_round(&self, round: Round, schedules: &mut Vec<(ClientId, Schedule)>) -> RoundAdmission {
        let network @ ModelNetwork { scheme, long_budget, .. } = &self.network;
        let fetches = Vec::from_iter(schedules.iter_mut().map(|&mut (client, ref mut schedule)| {
            (SubmissionId { round, client }, schedule.choose_header(&network.create_inputs(round, client)))
        }));
        let long_fetches = fetches.iter().filter(|(_, header)| header.window.is_long());
        let demands = Vec::from_iter(long_fetches.map(|(id, header)| scheme.get_demand(*id, header)));
        let requests = fetches.iter().map(|(id, header)| scheme.get_next_demand(*id, header));
        let priority_limit = PriorityLimit::from_requests(requests, *long_budget);
        let deferred = select_deferred_fetches(demands.iter().copied(), *long_budget);
        for ((id, header), (_, schedule)) in fetches.iter().zip(&mut *schedules) {
            schedule.record_mailbox(round, network.summarize_mailbox(round));
            let reply = ReplySummary { has_cells: !deferred.contains(id), priority_limit, ..ReplySummary::default() };
            if !header.is_mailbox_only {
                schedule.record_reply(&network.create_inputs(round, id.client), reply);
            }
        }
        let mut is_finished = fetches.iter().map(|(_, header)| {
            let is_short = !header.is_mailbox_only && header.request.size == 0 && !header.window.is_long();
            is_short || header.request.niceness == ROUTINE_NICENESS
        });
        schedules.retain(|_| is_finished.next() == Some(false));
        RoundAdmission { demands, priority_limit }
    }
}
