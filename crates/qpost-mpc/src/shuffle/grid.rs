//! The grid of cells that the two shuffle stages permute.

use qpost_protocol::Digest;
use qpost_protocol::parameters::get_degree;

use crate::Layout;
use crate::coin::Coin;

/// A grid of `block_size` planes by `block_count` blocks, both multiples of `lanes`. Submissions occupy
/// the first planes, and fillers the following ones. Any further planes are empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Grid {
    pub lanes: usize,
    /// The cells that one permutation of the first stage covers.
    pub block_size: usize,
    /// The blocks of the first stage, and the cells that one permutation of the second stage covers.
    pub block_count: usize,
    pub input_plane_count: usize,
    pub filler_plane_count: usize,
}

/// The position of a cell in the input planes of a [`Grid`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Slot {
    pub plane: usize,
    pub block: usize,
}

impl Grid {
    /// Returns the nearly square grid with the fewest tiles, and then the fewest lanes. The bytes of a
    /// stage are proportional to the number of tiles, whatever the lanes. `max_lanes` must be positive.
    pub fn choose(submission_count: usize, filler_count: usize, max_lanes: usize) -> Self {
        let create_grid = |size_index: usize, lanes: usize| {
            let (block_size, block_count) = (size_index / 2 * lanes, size_index.div_ceil(2) * lanes);
            let input_plane_count = submission_count.div_ceil(block_count);
            let filler_plane_count = filler_count.div_ceil(block_count);
            (input_plane_count + filler_plane_count <= block_size).then_some(Self {
                lanes,
                block_size,
                block_count,
                input_plane_count,
                filler_plane_count,
            })
        };
        (2..)
            .find_map(|size_index| (1..=max_lanes).find_map(|lanes| create_grid(size_index, lanes)))
            .expect("the grid grows without bound")
    }

    /// Returns this grid with the input planes of `submission_count`, or `None` if it has too few planes.
    pub fn fit_submissions(self, submission_count: usize) -> Option<Self> {
        let input_plane_count = submission_count.div_ceil(self.block_count);
        (input_plane_count + self.filler_plane_count <= self.block_size).then_some(Self { input_plane_count, ..self })
    }

    /// Returns the number of `lanes` by `lanes` tiles.
    pub fn get_tile_count(&self) -> usize {
        self.block_size / self.lanes * (self.block_count / self.lanes)
    }

    /// Returns the layout of a freshly reshared `[plane, row; block]`.
    pub fn get_layout(&self, plane_count: usize, row_count: usize, threshold: usize) -> Layout {
        Layout::new([plane_count, row_count, self.block_count], self.lanes, get_degree(threshold, self.lanes))
    }

    /// Iterates over the slots of the input planes.
    pub fn iter_slots(self) -> impl Iterator<Item = Slot> {
        (0..self.input_plane_count).flat_map(move |plane| (0..self.block_count).map(move |block| Slot { plane, block }))
    }

    /// Returns the slot of each submission, in the pseudorandom order of the public `seed`.
    pub fn assign_slots(&self, submission_count: usize, seed: Digest) -> Vec<Slot> {
        let mut slots: Vec<Slot> = self.iter_slots().collect();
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
        let expected =
            Grid { lanes: 73, block_size: 73, block_count: 73, input_plane_count: 69, filler_plane_count: 4 };
        assert_eq!(Grid::choose(5000, 256, 75), expected);
    }

    #[test]
    fn every_submission_gets_its_own_slot() {
        for (submission_count, max_lanes) in
            (0..400).step_by(7).flat_map(|count| [1, 2, 9, 75].map(|lanes| (count, lanes)))
        {
            let grid = Grid::choose(submission_count, 16, max_lanes);
            assert!(grid.lanes <= max_lanes && grid.block_size >= 2);
            assert!(grid.filler_plane_count * grid.block_count >= 16);
            let slots: BTreeSet<Slot> = grid.assign_slots(submission_count, [1; 32]).into_iter().collect();
            assert_eq!(slots.len(), submission_count);
        }
    }
}
