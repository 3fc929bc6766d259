//! The public limit on the work that the long fetches of one round cause.

use std::collections::BTreeSet;

use super::{FetchHeader, FetchScheme};
use crate::SubmissionId;
use crate::codec::hash_value;
use crate::parameters::Parameters;

/// The budget for each millisecond of a round. It is 6% of one core at the 25e9 multiplications per second of the kernels.
const MULTIPLICATIONS_PER_MILLISECOND: u64 = 1_500_000;
/// The multiplications that count as much as the 9 bytes which each server sends for one element of a selector.
pub const SELECTOR_ELEMENT_COST: u64 = 90_000;

/// Returns the total [cost](FetchScheme::get_fetch_cost) of the fetches that servers answer in one round.
pub fn get_long_budget(parameters: &Parameters) -> u64 {
    parameters.round_millis.saturating_mul(MULTIPLICATIONS_PER_MILLISECOND)
}

impl FetchScheme {
    /// Returns the part of the [budget](get_long_budget) that a fetch uses. A short one uses none.
    pub fn get_fetch_cost(&self, header: &FetchHeader) -> u64 {
        if !self.is_long(header.window) {
            return 0;
        }
        let scan_cost = header.window.count_covered_rows() * self.code.get_group_codewords() as u64;
        let selector_cost = header.window.get_selector_length(self.code) as u64 * SELECTOR_ELEMENT_COST;
        self.list_batches(header).len() as u64 * (scan_cost + selector_cost)
    }
}

/// Returns those of the fetches with `costs` that are not answered. At least one with a nonzero cost is answered.
///
/// Fetches are admitted in the order of their cost times a pseudorandom fraction, which is new in each round. So every
/// client can expect a similar part of `budget`, or all that it asks for, whatever other clients ask for.
pub fn select_deferred_fetches(costs: &[(SubmissionId, u64)], mut budget: u64) -> BTreeSet<SubmissionId> {
    let mut costs = Vec::from_iter(costs.iter().copied().filter(|&(_, cost)| cost > 0));
    costs.sort_by_cached_key(|&(id, cost)| {
        let [low_byte, high_byte, ..] = hash_value("long fetch order", &id);
        // A fetch fits only while its predecessors use at most `budget - cost`. This factor compensates for that.
        let weight = u128::from(cost) * u128::from(budget.saturating_sub(cost).max(budget.div_ceil(2)));
        weight.saturating_mul(1 + u128::from(u16::from_le_bytes([low_byte, high_byte])))
    });
    let mut deferred = BTreeSet::new();
    for (rank, (id, cost)) in costs.into_iter().enumerate() {
        if rank == 0 || cost <= budget {
            budget = budget.saturating_sub(cost);
        } else {
            deferred.insert(id);
        }
    }
    deferred
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClientId;

    #[test]
    fn clients_get_similar_parts_of_the_budget_whatever_they_ask_for() {
        let (costs, mut totals) = ([0, 10, 100, 100, 200, 200, 300, 300, 300, 300, 300, 300], [0; 12]);
        for round in 0..1000 {
            let ids = (0..).map(|client| SubmissionId { round, client: ClientId(client) });
            let fetches = Vec::from_iter(ids.zip(costs));
            let deferred = select_deferred_fetches(&fetches, 700);
            let answered = fetches.iter().filter(|(id, _)| !deferred.contains(id));
            let used_budget: u64 = answered.clone().map(|(_, cost)| cost).sum();
            assert!(used_budget <= 700);
            assert!(deferred.iter().all(|id| used_budget + costs[id.client.0 as usize] > 700), "a deferred fetch fits");
            answered.for_each(|(id, cost)| totals[id.client.0 as usize] += cost);
        }
        assert!(totals[1] > 9900 && totals[2..].iter().all(|total| (45_000..85_000).contains(total)), "{totals:?}");
    }

    #[test]
    fn fetch_that_exceeds_the_whole_budget_is_answered_alone() {
        let fetches = [0, 1].map(|client| (SubmissionId { round: 1, client: ClientId(client) }, 900));
        assert_eq!(select_deferred_fetches(&fetches, 700).len(), 1);
    }
}
