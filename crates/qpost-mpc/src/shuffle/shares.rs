//! The state of a shuffle, as servers store it between the seal and the commit.
//!
//! The keep bits have passed both stages. The cells have passed the first, and are stored with the second
//! stage's permutations, so that only the kept ones have to pass it.

use qpost_field::Elements;
use qpost_protocol::parameters::{CellLayout, get_degree};
use serde::{Deserialize, Serialize};

use crate::{Layout, Tensor};

/// The bound on each dimension of a valid layout, which keeps size computations from overflowing.
const MAX_DIMENSION: usize = 1 << 16;

/// The public layout of [`ShuffledShares`], which the ledger records with the seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShuffledLayout {
    /// The blocks of the second stage.
    block_count: usize,
    /// The cells in each of them.
    block_size: usize,
    cell_layout: CellLayout,
    lanes: usize,
    threshold: usize,
}

impl ShuffledLayout {
    pub(super) fn new(
        block_count: usize,
        block_size: usize,
        cell_layout: CellLayout,
        lanes: usize,
        threshold: usize,
    ) -> Self {
        Self { block_count, block_size, cell_layout, lanes, threshold }
    }

    /// Returns whether a deserialized layout has dimensions that a shuffle can produce.
    pub fn is_valid(&self) -> bool {
        let CellLayout { high_digit_base, low_digit_base } = self.cell_layout;
        let dimensions = [self.block_count, self.block_size, high_digit_base, low_digit_base, self.lanes];
        dimensions.iter().all(|dimension| (1..=MAX_DIMENSION).contains(dimension)) && self.threshold <= MAX_DIMENSION
    }

    /// Returns the lanes of the sharings.
    pub fn get_lanes(&self) -> usize {
        self.lanes
    }

    /// Returns the degree of the sharings. The layout must be valid.
    pub fn get_degree(&self) -> usize {
        get_degree(self.threshold, self.lanes)
    }

    pub(crate) fn get_cell_layout(&self) -> CellLayout {
        self.cell_layout
    }

    /// Returns the layouts of the keep bits `[1, j; m]`, the cells `[w, b; j]` and the permutations
    /// `[m, j; b]`. In block j, the permutation moves position b to position m.
    pub(crate) fn get_tensor_layouts(&self) -> [Layout; 3] {
        let shapes = [
            [1, self.block_count, self.block_size],
            [self.cell_layout.get_element_count(), self.block_size, self.block_count],
            [self.block_size, self.block_count, self.block_size],
        ];
        shapes.map(|shape| Layout::new(shape, self.lanes, self.get_degree()))
    }
}

/// One server's shares of the shuffled cells.
#[derive(Clone, Serialize, Deserialize)]
pub struct ShuffledShares {
    layout: ShuffledLayout,
    tensors: [Elements; 3],
}

impl ShuffledShares {
    pub(super) fn new(layout: ShuffledLayout, tensors: [Tensor; 3]) -> Self {
        Self { layout, tensors: tensors.map(Tensor::into_elements) }
    }

    /// Returns the layout.
    pub fn get_layout(&self) -> ShuffledLayout {
        self.layout
    }

    /// Returns the keep bits, cells and permutations, or `None` unless the shares match the valid `layout`.
    pub(crate) fn into_tensors(self, layout: ShuffledLayout) -> Option<[Tensor; 3]> {
        let ([keep_bits, cells, permutations], layouts) = (self.tensors, layout.get_tensor_layouts());
        (self.layout == layout).then_some([
            Tensor::from_shares(layouts[0], keep_bits.0)?,
            Tensor::from_shares(layouts[1], cells.0)?,
            Tensor::from_shares(layouts[2], permutations.0)?,
        ])
    }
}
