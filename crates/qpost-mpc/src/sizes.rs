//! Bounds on the messages of preparations and shuffles, from the tensors that [`crate::cost`] lists.

use qpost_protocol::code::Code;
use qpost_protocol::parameters::CellLayout;

use crate::cost::Traffic;
use crate::layer::{ELEMENT_BYTES, MAX_PROOFS_PER_VICTIM};
use crate::shuffle::Grid;
use crate::{Lanes, MAX_BATCH_SIZE, Step};

/// Tensors are rounded up to whole sharings, so fewer cells or more lanes can give a message that is longer by this factor.
const ROUNDING_FACTOR: usize = 2;

/// The largest attempts that a network runs.
#[derive(Clone, Debug)]
pub struct AttemptBounds {
    /// n, the number of members.
    pub member_count: usize,
    /// t, the privacy threshold.
    pub threshold: usize,
    /// The fewest lanes of an attempt, of its preparations and of the mailboxes that it reshares.
    pub lanes: Lanes,
    /// The number of mailboxes.
    pub client_capacity: usize,
    /// The most submissions.
    pub cell_count: usize,
    /// The lanes of each input group.
    pub input_lanes: Vec<usize>,
    /// The dropbox code with the fewest lanes.
    pub code: Code,
}

/// Returns a bound on the messages that carry the shares for which [`AttemptBounds`] gives `share_bytes`, without headers.
pub fn get_max_message_bytes(share_bytes: usize) -> usize {
    MAX_PROOFS_PER_VICTIM * ROUNDING_FACTOR * share_bytes
}

impl AttemptBounds {
    fn create_traffic(&self) -> Traffic {
        Traffic::from_lanes(self.member_count, self.threshold, self.lanes)
    }

    /// Returns the grid of a shuffle that computes its permutations, and the largest that preparations give it.
    fn list_grids(&self) -> [Grid; 2] {
        let prepared = Grid::choose(self.client_capacity, self.lanes.product);
        let block_count = self.cell_count / prepared.block_size + prepared.block_count;
        [Grid::choose(self.cell_count, self.lanes.product), Grid { block_count, ..prepared }]
    }

    fn predict_shuffle(&self, grid: Grid) -> Traffic {
        let mut traffic = self.create_traffic();
        traffic.add_shuffle(grid, self.cell_count, self.client_capacity, &self.input_lanes, self.code);
        traffic
    }

    /// Returns the bytes of a correction's message that has `row_count` values of each input.
    fn get_correction_bytes(&self, row_count: usize) -> usize {
        row_count * self.cell_count.div_ceil(self.lanes.product) * ELEMENT_BYTES
    }

    /// Returns the bytes of the opening in which a correction reveals all syndromes of all inputs.
    pub fn get_syndrome_bytes(&self) -> usize {
        self.get_correction_bytes(self.member_count - self.threshold)
    }

    /// Returns the bytes of shares in the longest dealing of a shuffle.
    pub fn get_shuffle_bytes(&self) -> usize {
        let [mut computed, prepared] = self.list_grids().map(|grid| self.predict_shuffle(grid));
        computed.add_preparation(self.cell_count, 1);
        let steps = computed.message_bytes.into_iter().chain(prepared.message_bytes);
        let byte_counts = steps.filter(|&(step, _)| step != Step::Rows).map(|(_, byte_count)| byte_count);
        let element_count = CellLayout::from_capacity(self.client_capacity).get_element_count();
        let corrections =
            self.input_lanes.iter().map(|&lanes| self.get_correction_bytes(element_count.div_ceil(lanes)));
        byte_counts.chain(corrections).max().unwrap_or(0)
    }

    /// Like [`Self::get_shuffle_bytes`], for a batch of preparations.
    pub fn get_preparation_bytes(&self) -> usize {
        let mut traffic = self.create_traffic();
        traffic.add_preparation(self.client_capacity, MAX_BATCH_SIZE as usize);
        traffic.message_bytes.into_values().max().unwrap_or(0)
    }

    /// Returns the bytes of shares in one holder's message of a commit's rows.
    pub fn get_row_bytes(&self) -> usize {
        let byte_counts = self.list_grids().map(|grid| self.predict_shuffle(grid).message_bytes[&Step::Rows]);
        byte_counts.into_iter().max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use qpost_protocol::parameters::{get_input_lanes, get_round_quorum};

    use super::*;

    /// Asserts that an attempt of `actual` on `grid` has no message beyond those of `bounds` and their rounding.
    fn assert_within_bounds(actual: &AttemptBounds, grid: Grid, bounds: [usize; 2]) {
        const HEADER_BYTES: usize = 64 << 10;
        for (step, byte_count) in actual.predict_shuffle(grid).message_bytes {
            let max_bytes = ROUNDING_FACTOR * bounds[usize::from(step == Step::Rows)] + HEADER_BYTES;
            assert!(byte_count <= max_bytes, "{step:?} of {grid:?}, {actual:?}: {byte_count} > {max_bytes}");
        }
    }

    #[test]
    fn attempts_with_more_servers_or_fewer_cells_stay_within_the_bounds() {
        for (threshold, client_capacity) in [(2, 40), (2, 5000), (16, 95), (20, 6250), (100, 300), (100, 6250)] {
            let member_counts = (0..5 * threshold + 5).filter(|&count| count >= get_round_quorum(count, threshold));
            for member_count in member_counts {
                let quorum = get_round_quorum(member_count, threshold);
                let bounds = AttemptBounds {
                    member_count,
                    threshold,
                    lanes: Lanes::choose(member_count, quorum, threshold),
                    client_capacity,
                    cell_count: 3 * client_capacity,
                    input_lanes: vec![get_input_lanes(member_count, threshold); 8],
                    code: Code::from_lanes(1),
                };
                let byte_counts = [bounds.get_shuffle_bytes(), bounds.get_row_bytes()];
                let mut all_lanes =
                    Vec::from_iter((quorum..=member_count).map(|count| Lanes::choose(member_count, count, threshold)));
                all_lanes.dedup();
                for (lanes, tenths) in
                    all_lanes.into_iter().flat_map(|lanes| [0, 5, 9, 10].map(|tenths| (lanes, tenths)))
                {
                    let actual = AttemptBounds { lanes, cell_count: bounds.cell_count * tenths / 10, ..bounds.clone() };
                    for grid in actual.list_grids() {
                        assert_within_bounds(&actual, grid, byte_counts);
                    }
                }
            }
        }
    }
}
