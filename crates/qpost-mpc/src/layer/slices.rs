//! The division of a layer's dealings by link rate.
//!
//! The sharings of a request are cut into *slices*. Each is a part of the layer, so it has its own holders, dealer quorum and
//! syndromes, and the transcript has its description. A slow uplink deals few slices, and a fast one all.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use qpost_protocol::{ServerId, ServerSet};

use super::request::Part;
use crate::{Channel, Session};

/// The slices of a request.
pub(crate) const SLICE_COUNT: usize = 16;

/// The rate of each participant's uplink, relative to the others. A missing one is `u8::MAX`, and 0 counts as 1.
pub type SliceWeights = BTreeMap<ServerId, u8>;

/// Returns the dealers of each slice, at least `dealer_count` of `holders`. The most slices per weight are as few as possible.
fn assign_slices(holders: &ServerSet, weights: &SliceWeights, dealer_count: usize) -> Vec<ServerSet> {
    const MAX_WEIGHT: usize = u8::MAX as usize;
    let count_slices = |id, scale: usize| {
        let weight = weights.get(&id).map_or(MAX_WEIGHT, |&weight| usize::from(weight).max(1));
        (weight * scale / MAX_WEIGHT).min(SLICE_COUNT)
    };
    let is_too_low =
        |&scale: &usize| holders.iter().map(|id| count_slices(id, scale)).sum::<usize>() < SLICE_COUNT * dealer_count;
    let scale = Vec::from_iter(0..SLICE_COUNT * MAX_WEIGHT).partition_point(is_too_low);
    let mut slices = vec![ServerSet::default(); SLICE_COUNT];
    let turns = holders.iter().flat_map(|id| std::iter::repeat_n(id, count_slices(id, scale)));
    turns.enumerate().for_each(|(turn, id)| _ = slices[turn % SLICE_COUNT].insert(id));
    slices
}

/// Returns the slices of `part`, or only `part` if it has few sharings, or needs nearly all its timely holders.
///
/// A random part mixes all its sharings, so it stays whole. It needs few dealers, and only the fastest hold it.
pub(super) fn slice_part<C: Channel>(session: &Session<C>, weights: &SliceWeights, part: Part) -> Vec<Part> {
    let dealer_count = part.min_dealer_count + session.config.spare_dealer_count / 2;
    let holders = part.holders.intersection(&session.latest_receivers);
    if part.sharing_count < SLICE_COUNT || holders.len() <= dealer_count {
        return vec![part];
    }
    if part.source.is_none() {
        let mut holders = Vec::from_iter(holders.iter());
        holders.sort_by_key(|id| Reverse(weights.get(id).copied().unwrap_or(u8::MAX)));
        holders.truncate(part.min_dealer_count + session.config.spare_dealer_count);
        return vec![Part { holders: holders.into_iter().collect(), ..part }];
    }
    let get_start = |index: usize| index * part.sharing_count / SLICE_COUNT;
    let describe_slice = |(index, holders)| Part {
        first_sharing: get_start(index),
        sharing_count: get_start(index + 1) - get_start(index),
        holders,
        ..part
    };
    assign_slices(&holders, weights, dealer_count).into_iter().enumerate().map(describe_slice).collect()
}

/// Returns the rate at which a dealing of all `parts` would take as long as the slowest dealer needs for its own.
pub(super) fn find_equivalent_rate<C: Channel>(session: &Session<C>, parts: &[Part]) -> u64 {
    let count_sharings = |is_dealt: &dyn Fn(&Part) -> bool| -> u64 {
        parts.iter().filter(|part| is_dealt(part)).map(|part| part.sharing_count as u64).sum()
    };
    let scale_rate = |(&id, &rate): (&ServerId, &u64)| {
        rate.saturating_mul(count_sharings(&|_| true)).checked_div(count_sharings(&|part| part.holders.contains(id)))
    };
    session.config.slow_upload_rates.iter().filter_map(scale_rate).min().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn assign_by_weights(weights: &[u8], dealer_count: usize) -> Vec<ServerSet> {
        let weights = SliceWeights::from_iter((0..).map(ServerId).zip(weights.iter().copied()));
        assign_slices(&weights.keys().copied().collect(), &weights, dealer_count)
    }

    #[test]
    fn slow_uplinks_deal_only_what_the_fast_ones_cannot() {
        let weights = [vec![255; 30], vec![64; 8]].concat();
        let count_slices = |dealer_count| {
            let slices = assign_by_weights(&weights, dealer_count);
            [0, 37].map(|id| slices.iter().filter(|slice| slice.contains(ServerId(id))).count())
        };
        assert_eq!([16, 32, 34, 38].map(count_slices), [[8, 2], [16, 4], [16, 8], [16, 16]]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn every_slice_has_its_dealers_under_any_weights(weights: Vec<u8>, percent in 0..=100usize) {
            let dealer_count = weights.len() * percent / 100;
            prop_assert!(assign_by_weights(&weights, dealer_count).iter().all(|slice| slice.len() >= dealer_count));
        }
    }
}
