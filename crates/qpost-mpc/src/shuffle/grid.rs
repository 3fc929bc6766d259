//! The grid of cells that the two shuffle stages permute.

use qpost_protocol::Digest;
use qpost_protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT};

use crate::coin::Coin;

/// The reshares of a whole permutation matrix that cost as much as its preparation.
const PREPARATION_RESHARES: usize = 3;
/// The reshares of a body that cost as much as its repair during the retention period.
const STORAGE_RESHARES: usize = 4;

/// A grid of `block_size` planes by `block_count` blocks. Submissions occupy the first planes, and all other slots are
/// zero. Every slot is published.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Grid {
    /// The cells that one permutation of the first stage covers. They fill whole rows of the dropbox.
    pub block_size: usize,
    /// The blocks of the first stage, and the cells that one permutation of the second stage covers.
    pub block_count: usize,
}

/// The grid of one preparation, and the most lanes of its results. Fewer lanes need fewer holders, and more bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StoredGrid {
    pub grid: Grid,
    pub lanes: usize,
}

/// The position of a cell in a [`Grid`] before the first stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Slot {
    pub plane: usize,
    pub block: usize,
}

impl Grid {
    /// Returns the grid with the fewest bytes among the nearly square ones. `max_lanes` must be positive.
    pub fn choose(cell_count: usize, max_lanes: usize) -> Self {
        let side = cell_count.isqrt();
        let row_counts = (2 * side / 3).div_ceil(COLUMN_COUNT).max(1)..=(3 * side / 2).div_ceil(COLUMN_COUNT).max(1);
        let grids = (row_counts.map(|row_count| row_count * COLUMN_COUNT))
            .map(|block_size| Self { block_size, block_count: cell_count.div_ceil(block_size).max(1) });
        grids.min_by_key(|grid| grid.estimate_cost(max_lanes)).expect("row_counts is not empty")
    }

    /// Returns the approximate cost of a round, in the sharings that each dealer deals.
    fn estimate_cost(&self, max_lanes: usize) -> usize {
        let Self { block_size, block_count } = *self;
        let stages = self.count_stage_sharings(self.choose_stripe_count(max_lanes), max_lanes);
        let inputs_and_rows = 2 * block_size * BODY_ELEMENTS / max_lanes;
        let preparation = PREPARATION_RESHARES * (block_size + block_count) * block_size.div_ceil(max_lanes);
        let storage = STORAGE_RESHARES * self.get_slot_count() * BODY_ELEMENTS / (max_lanes * max_lanes);
        block_count.div_ceil(max_lanes) * (stages + inputs_and_rows + preparation) + storage
    }

    /// Returns how many elements of each cell share the lanes between the stages. More fill the lanes better, but each
    /// needs a copy of the second stage's permutations.
    pub fn choose_stripe_count(&self, max_lanes: usize) -> usize {
        (1..=max_lanes).min_by_key(|&stripe_count| self.count_stage_sharings(stripe_count, max_lanes)).unwrap_or(1)
    }

    /// Returns the sharings of both stages and of the second's permutations, for each tile of blocks.
    fn count_stage_sharings(&self, stripe_count: usize, max_lanes: usize) -> usize {
        (stripe_count * self.block_size).div_ceil(max_lanes)
            * (2 * BODY_ELEMENTS.div_ceil(stripe_count) + self.block_count)
    }

    pub fn get_slot_count(&self) -> usize {
        self.block_size * self.block_count
    }

    /// Returns the number of planes that hold `submission_count` submissions.
    pub fn count_input_planes(&self, submission_count: usize) -> usize {
        submission_count.div_ceil(self.block_count).max(1)
    }

    /// Returns the slot of each submission, in the pseudorandom order of the public `seed`.
    pub fn assign_slots(&self, submission_count: usize, seed: Digest) -> Vec<Slot> {
        let indices = 0..self.count_input_planes(submission_count) * self.block_count;
        let mut slots = Vec::from_iter(
            indices.map(|index| Slot { plane: index / self.block_count, block: index % self.block_count }),
        );
        Coin(seed).shuffle_items("grid order", &mut slots);
        slots.truncate(submission_count);
        slots
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn reference_network_fits_one_tile() {
        assert_eq!(Grid::choose(5000, 75), Grid { block_size: 72, block_count: 70 });
    }

    #[test]
    fn stripes_fill_the_lanes_of_small_and_large_grids() {
        for (cell_count, max_lanes, expected) in
            [(5000, 75, [72, 70, 1]), (1062, 75, [24, 45, 3]), (50_000, 150, [336, 149, 3])]
        {
            let grid = Grid::choose(cell_count, max_lanes);
            assert_eq!([grid.block_size, grid.block_count, grid.choose_stripe_count(max_lanes)], expected);
        }
    }

    #[test]
    fn every_submission_gets_its_own_slot() {
        for (submission_count, max_lanes) in (0..400).flat_map(|count| [1, 2, 9, 75].map(|lanes| (count, lanes))) {
            let grid = Grid::choose(submission_count, max_lanes);
            let slots: BTreeSet<Slot> = grid.assign_slots(submission_count, [1; 32]).into_iter().collect();
            assert_eq!(slots.len(), submission_count);
            assert!(slots.iter().all(|slot| slot.plane < grid.block_size && slot.block < grid.block_count));
            assert!(grid.get_slot_count() <= submission_count + grid.block_size);
        }
    }
}
