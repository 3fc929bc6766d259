//! The shuffled cells, as servers store them between the seal and the commit.

use qpost_field::Elements;
use qpost_protocol::parameters::{BODY_ELEMENTS, CellLayout, get_degree};
use serde::{Deserialize, Serialize};

use crate::{Layout, Request, Tensor, balance_lanes};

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
    max_lanes: usize,
    threshold: usize,
}

impl ShuffledLayout {
    pub(super) fn new(
        block_count: usize,
        block_size: usize,
        cell_layout: CellLayout,
        max_lanes: usize,
        threshold: usize,
    ) -> Self {
        Self { block_count, block_size, cell_layout, max_lanes, threshold }
    }

    /// Returns whether a deserialized layout has dimensions that a shuffle can produce.
    pub fn is_valid(&self) -> bool {
        let CellLayout { high_digit_base, low_digit_base } = self.cell_layout;
        let dimensions = [self.block_count, self.block_size, high_digit_base, low_digit_base, self.max_lanes];
        dimensions.iter().all(|dimension| (1..=MAX_DIMENSION).contains(dimension)) && self.threshold <= MAX_DIMENSION
    }

    /// Returns the most lanes that any of the sharings has. The layout must be valid.
    pub fn get_lanes(&self) -> usize {
        self.get_tensor_layouts().iter().fold(1, |lanes, layout| lanes.max(layout.lanes))
    }

    /// Returns the highest degree that any of the sharings has. The layout must be valid.
    pub fn get_degree(&self) -> usize {
        get_degree(self.threshold, self.get_lanes())
    }

    pub(crate) fn get_cell_layout(&self) -> CellLayout {
        self.cell_layout
    }

    /// Returns the layouts of the keep bits `[1, j; m]`, the bodies `[m, j; w]` and the addresses
    /// `[m, j; w]`. Each body and each address has its own sharings, so it can be opened alone.
    pub(crate) fn get_tensor_layouts(&self) -> [Layout; 3] {
        let address_length = self.cell_layout.high_digit_base + self.cell_layout.low_digit_base;
        let shapes = [
            [1, self.block_count, self.block_size],
            [self.block_size, self.block_count, BODY_ELEMENTS],
            [self.block_size, self.block_count, address_length],
        ];
        shapes.map(|shape| {
            let lanes = balance_lanes(shape[2], self.max_lanes);
            Layout::new(shape, lanes, get_degree(self.threshold, lanes))
        })
    }

    /// Requests the three tensors from the output of the second stage, `[m, w; j]`.
    pub(super) fn create_requests(&self, cells: &Tensor) -> [Request; 3] {
        let [keep_bits, bodies, addresses] = self.get_tensor_layouts();
        let keep_rows = CellLayout::KEEP_INDEX..CellLayout::HIGH_DIGIT_INDEX;
        let address_rows = CellLayout::HIGH_DIGIT_INDEX..self.cell_layout.get_element_count();
        [
            Request::transpose(cells.slice_rows(keep_rows).swap_planes_and_rows(), keep_bits.lanes),
            Request::transpose(cells.slice_rows(0..BODY_ELEMENTS), bodies.lanes),
            Request::transpose(cells.slice_rows(address_rows), addresses.lanes),
        ]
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

    /// Returns the keep bits, bodies and addresses, or `None` unless the shares match the valid `layout`.
    pub(crate) fn into_tensors(self, layout: ShuffledLayout) -> Option<[Tensor; 3]> {
        let ([keep_bits, bodies, addresses], layouts) = (self.tensors, layout.get_tensor_layouts());
        (self.layout == layout).then_some([
            Tensor::from_shares(layouts[0], keep_bits.0)?,
            Tensor::from_shares(layouts[1], bodies.0)?,
            Tensor::from_shares(layouts[2], addresses.0)?,
        ])
    }
}
