//! The grid of cells that the two shuffle stages permute.

use qpost_protocol::Digest;
use qpost_protocol::parameters::COLUMN_COUNT;

use crate::coin::Coin;

/// A grid of `block_size` planes by `block_count` blocks. Submissions occupy the first planes, and all other slots are
/// zero. Every slot is published.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Grid {
    /// The cells that one permutation of the first stage covers. They fill whole rows of the dropbox.
    pub block_size: usize,
    /// The blocks of the first stage, and the cells that one permutation of the second stage covers.
    pub block_count: usize,
}

/// The position of a cell in a [`Grid`] before the first stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Slot {
    pub plane: usize,
    pub block: usize,
}

impl Grid {
    /// Returns the nearly square grid with the fewest tiles, and then the fewest slots. The bytes of a stage are
    /// proportional to the tiles, and those of the dropbox to the slots. `max_lanes` must be positive.
    pub fn choose(cell_count: usize, max_lanes: usize) -> Self {
        let side = cell_count.isqrt();
        let row_counts = (3 * side / 4).div_ceil(COLUMN_COUNT).max(1)..=(4 * side / 3).div_ceil(COLUMN_COUNT).max(1);
        let grids = (row_counts.map(|row_count| row_count * COLUMN_COUNT))
            .map(|block_size| Self { block_size, block_count: cell_count.div_ceil(block_size).max(1) });
        let count_tiles = |grid: &Self| grid.block_size.div_ceil(max_lanes) * grid.block_count.div_ceil(max_lanes);
        grids.min_by_key(|grid| (count_tiles(grid), grid.get_slot_count())).expect("row_counts is not empty")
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
