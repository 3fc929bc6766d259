//! The predicted traffic of one attempt of a shuffle, and its fastest lanes.

use std::ops::RangeInclusive;
use std::time::Duration;

use qpost_protocol::code::Code;

use super::{LinkRates, Traffic};
use crate::shuffle::Grid;
use crate::{Lanes, PreparationId};

/// Fewer lanes cost bytes, so they must shorten the predicted time by at least its part divided by this.
const MIN_GAIN_DIVISOR: u32 = 8;

/// The public values on which the traffic of an attempt depends, besides its lanes.
#[derive(Clone, Debug)]
pub struct ShuffleSize {
    /// The servers that receive shares.
    pub participant_count: usize,
    /// t, the privacy threshold.
    pub threshold: usize,
    /// The submissions.
    pub cell_count: usize,
    /// The number of mailboxes.
    pub client_capacity: usize,
    /// The lanes of each input group.
    pub input_lanes: Vec<usize>,
    /// The preparations, which must be valid. Without any, the attempt computes its own.
    pub preparations: Vec<PreparationId>,
    /// The dropbox code.
    pub code: Code,
}

impl ShuffleSize {
    /// Returns the traffic of the attempt with `lanes`, if it needs no correction.
    pub fn predict_traffic(&self, lanes: Lanes) -> Traffic {
        let mut traffic = Traffic::from_lanes(self.participant_count, self.threshold, lanes);
        let grids = self.preparations.iter().map(PreparationId::get_grid);
        let grid = grids.reduce(|all, grid| Grid { block_count: all.block_count + grid.block_count, ..all });
        let grid = grid.unwrap_or_else(|| {
            traffic.add_preparation(self.cell_count, 1);
            Grid::choose(self.cell_count, lanes.product)
        });
        traffic.add_shuffle(grid, self.cell_count, self.client_capacity, &self.input_lanes, self.code);
        traffic
    }

    /// Returns whether the attempt may replace the product lanes of `usual_lanes` by `product_lanes`: they are in
    /// [`get_product_lane_range`], and no dealing exceeds `max_dealing_bytes`.
    pub fn allows_product_lanes(&self, usual_lanes: Lanes, product_lanes: usize, max_dealing_bytes: usize) -> bool {
        let lanes = Lanes { product: product_lanes, ..usual_lanes };
        lanes == usual_lanes
            || (get_product_lane_range(usual_lanes).contains(&product_lanes)
                && self.predict_traffic(lanes).get_max_dealing_bytes() <= max_dealing_bytes)
    }

    /// Returns the allowed product lanes with the least predicted time on `rates`, and that time.
    ///
    /// Each lane less spares two dealers, so that slow uplinks need not deal. It also enlarges the dealings of the others.
    pub fn choose_product_lanes(
        &self,
        usual_lanes: Lanes,
        rates: &LinkRates,
        max_dealing_bytes: usize,
    ) -> (usize, Duration) {
        let predict_time =
            |product| self.predict_traffic(Lanes { product, ..usual_lanes }).predict_transfer_time(rates);
        let usual_time = predict_time(usual_lanes.product);
        let mut choices =
            Vec::from_iter(get_product_lane_range(usual_lanes).rev().map(|lanes| (lanes, predict_time(lanes))));
        choices.retain(|&(_, time)| time < usual_time - usual_time / MIN_GAIN_DIVISOR);
        choices.sort_by_key(|&(_, time)| time);
        let is_allowed = |&(lanes, _): &_| self.allows_product_lanes(usual_lanes, lanes, max_dealing_bytes);
        choices.into_iter().find(is_allowed).unwrap_or((usual_lanes.product, usual_time))
    }
}

/// Returns the product lanes among which a leader chooses. The fewest cost at most four times the bytes of the usual ones.
fn get_product_lane_range(usual_lanes: Lanes) -> RangeInclusive<usize> {
    usual_lanes.product.div_ceil(2)..=usual_lanes.product
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAST_RATE: u64 = 2_500_000;
    const SLOW_RATE: u64 = FAST_RATE / 4;

    fn create_size(participant_count: usize) -> ShuffleSize {
        ShuffleSize {
            participant_count,
            threshold: 100,
            cell_count: 5000,
            client_capacity: 6250,
            input_lanes: vec![101],
            preparations: Vec::new(),
            code: Code::from_lanes(72),
        }
    }

    /// Returns the choice among 500 members for participants with `(count, rate)`, of which the 100 slowest at most are light.
    fn choose_lanes(links: &[(usize, u64)], max_dealing_bytes: usize) -> (usize, Duration) {
        let mut rates = Vec::from_iter(links.iter().flat_map(|&(count, rate)| vec![rate; count]));
        rates.sort_unstable();
        let light_count = rates.iter().take(100).filter(|&&rate| rate < FAST_RATE).count();
        let (size, usual_lanes) = (create_size(rates.len()), Lanes::choose(500, rates.len(), 100));
        size.choose_product_lanes(usual_lanes, &LinkRates::new(rates.clone(), &rates[light_count..]), max_dealing_bytes)
    }

    #[test]
    fn lanes_fall_only_if_the_fast_servers_are_too_few_for_a_product() {
        assert_eq!(choose_lanes(&[(450, FAST_RATE), (50, SLOW_RATE)], usize::MAX).0, 75);
        assert_eq!(choose_lanes(&[(350, FAST_RATE)], usize::MAX).0, 63);
        let outage = [(300, FAST_RATE), (50, SLOW_RATE)];
        let [(lanes, time), (usual_lanes, usual_time)] = [usize::MAX, 0].map(|bytes| choose_lanes(&outage, bytes));
        assert!((32..=47).contains(&lanes) && usual_lanes == 63, "{lanes} and {usual_lanes} lanes");
        assert!(time < usual_time, "{time:?} and {usual_time:?}");
    }

    #[test]
    fn fifth_that_announces_no_bandwidth_causes_no_fewer_lanes_than_its_crash() {
        let crash_lanes = choose_lanes(&[(400, FAST_RATE)], usize::MAX).0;
        for false_rate in [0, 1, SLOW_RATE, u64::MAX] {
            assert_eq!(choose_lanes(&[(400, FAST_RATE), (100, false_rate)], usize::MAX).0, crash_lanes);
        }
    }

    #[test]
    fn leader_may_name_neither_more_lanes_nor_under_half_nor_oversized_dealings() {
        let (size, usual_lanes) = (create_size(350), Lanes::choose(500, 350, 100));
        let results = [0, 31, 32, 63, 64].map(|lanes| size.allows_product_lanes(usual_lanes, lanes, usize::MAX));
        assert_eq!(results, [false, false, true, true, false]);
        assert_eq!([62, 63].map(|lanes| size.allows_product_lanes(usual_lanes, lanes, 1000)), [false, true]);
    }
}
