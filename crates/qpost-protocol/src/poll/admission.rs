//! The public limits on the work that the fetches of one round cause: one for the long ones, and one for the batches of all.
//!
//! Servers fill the budget in the order of each fetch's *priority*. They do the same with the requests for their clients' next polls,
//! and tell all clients the resulting [`PriorityLimit`]. A client above it sends a short fetch, and so keeps reading new mail.

use std::collections::BTreeSet;
use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

use super::{FetchHeader, FetchScheme, FetchWidth, get_next_poll_round, is_poll_scheduled};
use crate::SubmissionId;
use crate::codec::hash_value;
use crate::parameters::Parameters;
use crate::selector::get_selector_length;
use crate::window::{MAX_LAGGING_ENTRIES, PASS_ROUNDS};

/// The budget for each millisecond of a round. It is 6% of one core at the 25e9 multiplications per second of the kernels.
const MULTIPLICATIONS_PER_MILLISECOND: u64 = 1_500_000;
/// The multiplications that count as much as the 9 bytes which each server sends for one element of a selector.
pub const SELECTOR_ELEMENT_COST: u64 = 90_000;
/// 2^16 divided by the golden ratio. Its multiples spread a client's low priorities evenly over the passes.
const GOLDEN_FRACTION: u16 = 40_503;
/// The entries in one unit of [`LongRequest::size`].
const REQUEST_UNIT_ENTRIES: u64 = 128;
/// The niceness of the sweep after an absence. It follows all lower ones, and is admitted only within a part of the budget.
pub const IDLE_NICENESS: u8 = u8::MAX - 1;
/// The budget divided by that part.
const IDLE_BUDGET_DIVISOR: u64 = 4;
/// The niceness of a routine sweep, which is last, and has a part of its own.
pub const ROUTINE_NICENESS: u8 = u8::MAX;

/// The batch budget exceeds one batch per mailbox by this fraction, and by [`MIN_SPARE_BATCHES`], for unscheduled polls.
const SPARE_BATCH_DIVISOR: usize = 8;
const MIN_SPARE_BATCHES: usize = 256;

/// Returns the part of the `budget` of long fetches within which routine sweeps are admitted. It includes all other fetches.
pub fn get_routine_budget(budget: u64) -> u64 {
    budget - budget / 4
}

/// What a header states for admission.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LongRequest {
    /// The lagging entries of the client's next fetch, in units of 128.
    pub size: u16,
    /// The priority of both fetches is multiplied by one more than this. A client raises it as its lagging rows get scanned,
    /// which leaves the budget to the first scans of others.
    pub niceness: u8,
}

impl LongRequest {
    /// Returns the request for `entry_count` lagging entries.
    pub fn new(entry_count: u64, niceness: u8) -> Self {
        Self { size: entry_count.min(MAX_LAGGING_ENTRIES).div_ceil(REQUEST_UNIT_ENTRIES) as u16, niceness }
    }
}

/// The lowest priority that the next round's budget refuses. Its encoding has a fixed width.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "[u8; 8]", into = "[u8; 8]")]
pub enum PriorityLimit {
    /// The gateway has not taken part in the round's polls.
    #[default]
    Unknown,
    /// Lower priorities are admitted.
    Below(NonZeroU64),
}

impl From<[u8; 8]> for PriorityLimit {
    fn from(bytes: [u8; 8]) -> Self {
        NonZeroU64::new(u64::from_le_bytes(bytes)).map_or(Self::Unknown, Self::Below)
    }
}

impl From<PriorityLimit> for [u8; 8] {
    fn from(limit: PriorityLimit) -> Self {
        match limit {
            PriorityLimit::Unknown => [0; 8],
            PriorityLimit::Below(priority) => priority.get().to_le_bytes(),
        }
    }
}

impl PriorityLimit {
    /// Returns the limit under which `requests` fit `budget`, less a sixteenth for the fetches that differ from their request.
    /// It admits at least one. Those of [`IDLE_NICENESS`] only fill what the others leave of a quarter of `budget`. If all of
    /// them fit, those of [`ROUTINE_NICENESS`] fill it to [`get_routine_budget`].
    pub fn from_requests(requests: impl IntoIterator<Item = Demand>, budget: u64) -> Self {
        let mut used_budget = 0_u64;
        let first_refused = sort_demands(requests).into_iter().find(|(_, demand)| {
            let is_first = used_budget == 0;
            used_budget = used_budget.saturating_add(demand.cost);
            let max_budget = match demand.niceness {
                ROUTINE_NICENESS => get_routine_budget(budget),
                IDLE_NICENESS => budget / IDLE_BUDGET_DIVISOR,
                _ => budget - budget / 16,
            };
            !is_first && used_budget > max_budget
        });
        Self::Below(first_refused.map_or(NonZeroU64::MAX, |(priority, _)| priority))
    }

    /// Returns whether the budget is expected to admit `demand`. It does under an unknown limit.
    pub fn admits_demand(self, demand: Demand) -> bool {
        match self {
            Self::Below(limit) if demand.cost > 0 => demand.compute_priority() < limit,
            _ => true,
        }
    }
}

/// The claim of one fetch on the budget of its round.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    /// The round and the client.
    pub id: SubmissionId,
    /// In multiplications. It is 0 for a short fetch.
    pub cost: u64,
    /// The cost at the header's own width. Its client must know the priority before the servers choose theirs.
    priority_cost: u64,
    niceness: u8,
    /// Whether it is that of unscheduled polls, which no request has announced.
    is_unrequested: bool,
}

impl Demand {
    fn new(id: SubmissionId, cost: u64, niceness: u8) -> Self {
        Self { id, cost, priority_cost: cost, niceness, is_unrequested: false }
    }

    /// Returns the demand with `factor` times the cost, and the same priority.
    pub fn multiply_cost(self, factor: usize) -> Self {
        Self { cost: self.cost.saturating_mul(factor as u64), ..self }
    }

    /// Returns the cost times a fraction that differs among clients and passes. So every client can expect a similar part
    /// of the budget, or all that it asks for, whatever other clients of the same niceness ask for.
    fn compute_priority(&self) -> NonZeroU64 {
        let factor = (1 + u64::from(get_rotating_fraction(self.id))) * (1 + u64::from(self.niceness));
        let idle_offset = u64::from(self.niceness.saturating_sub(IDLE_NICENESS - 1)) << 62;
        NonZeroU64::MIN.saturating_add(self.priority_cost.saturating_mul(factor)).saturating_add(idle_offset)
    }
}

/// Returns a fraction of 2^16 that differs among clients and passes, and is low for each client at regular intervals.
fn get_rotating_fraction(id: SubmissionId) -> u16 {
    let [low_byte, high_byte, ..] = hash_value("long fetch order", &id.client);
    let offset = ((id.round / PASS_ROUNDS) as u16).wrapping_mul(GOLDEN_FRACTION);
    u16::from_le_bytes([low_byte, high_byte]).wrapping_add(offset)
}

/// Returns the key by which servers order the fetches of a round, if they cannot answer all. Scheduled polls go first.
///
/// The clients of a round are evenly spread over the order, so each is in any prefix about equally often, and at regular intervals.
pub fn get_answer_rank(id: SubmissionId) -> (bool, u16, SubmissionId) {
    let index = (id.round / PASS_ROUNDS).wrapping_add(u64::from(id.client.0) / PASS_ROUNDS);
    (!is_poll_scheduled(id), (index as u16).wrapping_mul(GOLDEN_FRACTION), id)
}

/// Returns those of `demands` that have a cost, with their priorities, in ascending order.
fn sort_demands(demands: impl IntoIterator<Item = Demand>) -> Vec<(NonZeroU64, Demand)> {
    let demands = demands.into_iter().filter(|demand| demand.cost > 0);
    let mut demands = Vec::from_iter(demands.map(|demand| (demand.compute_priority(), demand)));
    demands.sort_unstable_by_key(|&(priority, demand)| (priority, demand.id));
    demands
}

/// Returns the total [cost](Demand::cost) of the fetches that servers answer in one round.
pub fn get_long_budget(parameters: &Parameters) -> u64 {
    parameters.round_millis.saturating_mul(MULTIPLICATIONS_PER_MILLISECOND)
}

impl FetchScheme {
    /// Returns the cost of a fetch with `lagging_count` lagging entries. A short one has none.
    pub fn get_fetch_cost(&self, lagging_count: u64, width: FetchWidth) -> u64 {
        if lagging_count == 0 {
            return 0;
        }
        let entry_count = lagging_count + self.get_max_short_entries();
        let scan_cost = entry_count * self.code.get_group_codewords() as u64;
        let selector_cost = get_selector_length(entry_count) as u64 * SELECTOR_ELEMENT_COST;
        self.get_batch_count(width) as u64 * (scan_cost + selector_cost)
    }

    /// Returns the demand of the fetch `id`, whose window must be valid.
    pub fn get_demand(&self, id: SubmissionId, header: &FetchHeader) -> Demand {
        // Empty lagging ranges still make a fetch long.
        let lagging_count = header.window.count_lagging_entries(&self.levels).max(header.window.is_long().into());
        let entry_count = lagging_count.next_multiple_of(REQUEST_UNIT_ENTRIES);
        let cost = self.get_fetch_cost(entry_count, header.max_width);
        Demand { is_unrequested: !is_poll_scheduled(id), ..Demand::new(id, cost, header.request.niceness) }
    }

    /// Returns the demand that the fetch `id` announces for the next scheduled polls of its mailbox.
    pub fn get_next_demand(&self, id: SubmissionId, header: &FetchHeader) -> Demand {
        let LongRequest { size, niceness } = header.request;
        let next_id = SubmissionId { round: get_next_poll_round(id), ..id };
        // A width below the scheduled one follows from evidence, which lasts.
        let is_scheduled = header.max_width >= self.get_scheduled_width(id);
        let width = if is_scheduled { self.get_scheduled_width(next_id) } else { header.max_width };
        Demand::new(next_id, self.get_fetch_cost(u64::from(size) * REQUEST_UNIT_ENTRIES, width), niceness)
    }
}

/// Returns those of `demands` that exceed `budget`, and are not answered. At least one with a nonzero cost is answered.
/// Unscheduled polls were not requested, so they displace no others.
pub fn select_deferred_fetches(demands: impl IntoIterator<Item = Demand>, mut budget: u64) -> BTreeSet<SubmissionId> {
    let mut deferred = BTreeSet::new();
    let mut demands = sort_demands(demands);
    demands.sort_by_key(|(_, demand)| demand.is_unrequested);
    for (rank, (_, Demand { id, cost, .. })) in demands.into_iter().enumerate() {
        if rank == 0 || cost <= budget {
            budget = budget.saturating_sub(cost);
        } else {
            deferred.insert(id);
        }
    }
    deferred
}

/// Returns the batches that one attempt answers, where a fetch of whole rows counts as one, and any other as two.
///
/// All scheduled polls fit. A client whose reply was lost polls again in the next round, and without this limit a failed round
/// would double the work of the next.
pub fn get_batch_budget(parameters: &Parameters) -> usize {
    parameters.client_capacity + parameters.client_capacity / SPARE_BATCH_DIVISOR + MIN_SPARE_BATCHES
}

/// Returns those of `fetches` that exceed `batch_budget`. Scheduled ones go first, in a new order in each round.
pub fn select_excess_fetches(
    fetches: impl IntoIterator<Item = (SubmissionId, FetchWidth)>,
    batch_budget: usize,
) -> BTreeSet<SubmissionId> {
    let count_batches = |(id, width)| (id, if width == FetchWidth::Whole { 1 } else { 2 });
    let mut fetches = Vec::from_iter(fetches.into_iter().map(count_batches));
    let mut excess_count = fetches.iter().map(|(_, count)| count).sum::<usize>().saturating_sub(batch_budget);
    if excess_count > 0 {
        fetches.sort_by_cached_key(|&(id, _)| (is_poll_scheduled(id), hash_value("excess fetch order", &id)));
    }
    let take_excess = |(id, count)| {
        let is_excess = excess_count > 0;
        excess_count = excess_count.saturating_sub(count);
        is_excess.then_some(id)
    };
    fetches.into_iter().map_while(take_excess).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClientId;

    const COSTS: [u64; 12] = [0, 10, 100, 100, 200, 200, 300, 300, 300, 300, 300, 300];

    fn create_demands(round: u64, costs: &[u64]) -> Vec<Demand> {
        let ids = (0..).map(|client| SubmissionId { round, client: ClientId(client) });
        ids.zip(costs).map(|(id, &cost)| Demand::new(id, cost, 0)).collect()
    }

    #[test]
    fn clients_get_similar_parts_of_the_budget_whatever_they_ask_for() {
        let (costs, mut totals) = (COSTS.repeat(10), [0; 120]);
        for round in 0..1000 {
            let demands = create_demands(round, &costs);
            let deferred = select_deferred_fetches(demands.clone(), 7000);
            let answered = demands.iter().filter(|demand| !deferred.contains(&demand.id));
            let used_budget: u64 = answered.clone().map(|demand| demand.cost).sum();
            assert!(used_budget <= 7000);
            assert!(
                deferred.iter().all(|id| used_budget + costs[id.client.0 as usize] > 7000),
                "a deferred fetch fits"
            );
            answered.for_each(|demand| totals[demand.id.client.0 as usize] += demand.cost);
        }
        for totals in totals.chunks(COSTS.len()) {
            assert!(totals[1] > 9900 && totals[2..].iter().all(|total| (50_000..95_000).contains(total)), "{totals:?}");
        }
    }

    #[test]
    fn fetches_below_the_limit_are_not_deferred_and_come_in_whole_passes_at_regular_intervals() {
        let mut admitted_rounds = vec![Vec::new(); 100];
        for round in 0..400 {
            let mut demands = create_demands(round, &[100; 100]);
            let limit = PriorityLimit::from_requests(demands.clone(), 1100);
            demands.retain(|&demand| limit.admits_demand(demand));
            assert!(demands.len() == 10 && select_deferred_fetches(demands.clone(), 1100).is_empty());
            demands.iter().for_each(|demand| admitted_rounds[demand.id.client.0 as usize].push(round));
        }
        for rounds in admitted_rounds {
            assert!(rounds.chunks(2).all(|pass| pass[0] % 2 == 0 && pass[1] == pass[0] + 1), "{rounds:?}");
            assert!(rounds[0] < 70 && rounds.windows(2).all(|pair| pair[1] - pair[0] < 70), "{rounds:?}");
        }
    }

    #[test]
    fn routine_sweeps_get_only_what_the_other_sweeps_leave_of_three_quarters_of_the_budget() {
        let mut demands = create_demands(0, &[100; 40]);
        for (index, demand) in demands.iter_mut().enumerate() {
            demand.niceness = if index < 7 { IDLE_NICENESS } else { ROUTINE_NICENESS };
        }
        let limit = PriorityLimit::from_requests(demands.clone(), 4000);
        let count_admitted = |demands: &[Demand]| demands.iter().filter(|&&demand| limit.admits_demand(demand)).count();
        assert_eq!([count_admitted(&demands[..7]), count_admitted(&demands[7..])], [7, 23]);
    }

    #[test]
    fn batch_budget_defers_only_unscheduled_polls_if_every_client_repeats_its_own() {
        let budget = get_batch_budget(&Parameters::derive_defaults(500, 5000, std::time::Duration::from_secs(60), 0));
        for (width, expected_count) in [(FetchWidth::Whole, 0), (FetchWidth::Half, 2060), (FetchWidth::Narrow, 2060)] {
            let ids = (0..5000).map(|client| SubmissionId { round: 7, client: ClientId(client) });
            let excess = select_excess_fetches(ids.map(|id| (id, width)), budget);
            assert!(
                excess.len() == expected_count && !excess.iter().any(|&id| is_poll_scheduled(id)),
                "width is {width:?}"
            );
        }
    }

    #[test]
    fn fetch_that_exceeds_the_whole_budget_is_admitted_and_answered_alone() {
        let demands = create_demands(1, &[900, 900]);
        let limit = PriorityLimit::from_requests(demands.clone(), 700);
        assert_eq!(demands.iter().filter(|&&demand| limit.admits_demand(demand)).count(), 1);
        assert_eq!(select_deferred_fetches(demands, 700).len(), 1);
    }
}
