//! The leader's choice of the preparations of a shuffle.

use std::collections::BTreeMap;

use qpost_mpc::{Lanes, PreparationId};
use qpost_protocol::parameters::get_product_quorum;
use qpost_protocol::{ServerId, ServerSet};

use super::MAX_POOL_SIZE;
use crate::attempt::Attempt;
use crate::ledger::LedgerState;
use crate::pipelines::lanes::has_failed_twice;

/// The spare holders of a usable preparation are the threshold divided by this.
const SPARE_HOLDER_DIVISOR: usize = 20;

/// A preparation of a smaller membership can have fewer lanes than the frame limits of `state` allow for.
pub(super) fn is_valid(state: &LedgerState, id: &PreparationId) -> bool {
    let min_lanes = Lanes::choose(state.members.len(), state.get_round_quorum(), state.threshold).product;
    id.is_valid(state.get_parameters().client_capacity, state.threshold) && id.get_max_lanes() >= min_lanes
}

/// Returns the fewest holders with which the valid preparation `id` is *usable*.
pub(super) fn get_usable_holder_count(id: &PreparationId, threshold: usize) -> usize {
    id.get_dealer_quorum() + threshold / SPARE_HOLDER_DIVISOR
}

/// Returns usable preparations with room for `submission_count` cells, or else none, each with its holders. `pools` has what each
/// server has reported.
pub fn select_preparations<'a>(
    attempt: &Attempt<'_>,
    pools: impl Iterator<Item = (ServerId, &'a Vec<PreparationId>)>,
    submission_count: usize,
    has_wide_lanes: bool,
) -> Vec<(PreparationId, ServerSet)> {
    let (state, mut candidates, mut reporter_count) =
        (attempt.state, BTreeMap::<PreparationId, ServerSet>::new(), 0usize);
    for (holder, pool) in pools {
        reporter_count += 1;
        pool.iter().take(MAX_POOL_SIZE).for_each(|&id| _ = candidates.entry(id).or_default().insert(holder));
    }
    // Byzantine servers could fail every attempt by claiming a preparation that too few others hold. A new one helps only
    // against as many as its checked products can do without.
    let withholder_count = reporter_count.saturating_sub(get_product_quorum(state.threshold, 1)).min(state.threshold);
    // The first condition keeps Byzantine servers from making the leader derive the grids of invented identifiers.
    candidates.retain(|id, holders| {
        holders.len() > state.threshold
            && is_valid(state, id)
            && holders.len() >= get_usable_holder_count(id, state.threshold)
            && (!has_failed_twice(attempt) || holders.len() >= id.get_dealer_quorum() + withholder_count)
    });
    let ids = select_ids(&Vec::from_iter(candidates.keys().copied()), submission_count, has_wide_lanes);
    ids.into_iter().filter_map(|id| candidates.remove_entry(&id)).collect()
}

/// Returns some of the ascending `ids` that one shuffle of `submission_count` cells can combine. It prefers a grid that suits the
/// lanes, then few preparations, then a fitting size, and then the oldest, since a commit uses up all older ones.
fn select_ids(ids: &[PreparationId], submission_count: usize, has_wide_lanes: bool) -> Vec<PreparationId> {
    let extend_selection = |first_index: usize| {
        let (mut selected, mut slot_count) = (Vec::new(), 0);
        for id in ids[first_index..].iter().filter(|id| id.is_compatible(&ids[first_index])) {
            selected.push(*id);
            slot_count += id.get_slot_count();
            if slot_count >= submission_count {
                return Some(selected);
            }
        }
        None
    };
    let get_cost = |selected: &Vec<PreparationId>| {
        let is_oversized = selected.iter().any(|id| id.is_oversized(submission_count));
        (!has_wide_lanes && selected[0].has_wide_grid, selected.len(), is_oversized)
    };
    (0..ids.len()).filter_map(extend_selection).min_by_key(get_cost).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use qpost_protocol::Digest;
    use qpost_protocol::codec::{decode, encode};

    use super::*;

    /// Returns preparations for 1,000 cells, from their lanes and whether their grid is wide.
    fn create_ids(kinds: &[(usize, bool)]) -> Vec<PreparationId> {
        let create_id = |(serial, &(lanes, has_wide_grid)): (u64, _)| {
            decode(&encode(&(serial, Digest::default(), 1000usize, lanes, lanes, has_wide_grid, 100usize))).unwrap()
        };
        (1..).zip(kinds).map(create_id).collect()
    }

    fn select_serials(kinds: &[(usize, bool)], submission_count: usize, has_wide_lanes: bool) -> Vec<u64> {
        select_ids(&create_ids(kinds), submission_count, has_wide_lanes).iter().map(|id| id.serial).collect()
    }

    #[test]
    fn narrow_shuffle_prefers_a_narrow_grid_and_accepts_a_wide_one() {
        let kinds = [(90, true), (90, true), (55, false)];
        assert_eq!([true, false].map(|has_wide_lanes| select_serials(&kinds, 1000, has_wide_lanes)), [[1], [3]]);
        assert_eq!(select_serials(&kinds, 2000, false), [1, 2]);
    }

    #[test]
    fn older_grid_is_combined_if_the_newest_ones_are_too_few() {
        let kinds = [(90, false), (55, false), (90, false), (90, false), (60, false), (55, false)];
        assert_eq!(select_serials(&kinds, 3000, true), [1, 3, 4]);
        assert!(select_serials(&kinds, 4000, true).is_empty());
    }
}
