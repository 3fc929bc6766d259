//! One server's shares of a three-dimensional array, and the local operations on them.

use std::ops::Range;

use qpost_field::{
    Elements, Fp, Matrix, add_assign, compute_interpolation_matrix, get_lane_point, get_lane_points, multiply_matrices,
};
use serde::{Deserialize, Serialize};

/// The public shape of a shared tensor, written `[plane, row; column]`.
///
/// Column c is lane `c % lanes` of tile `c / lanes`. A server holds one share per tile, plane and row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The length of the axis that resharing leaves unchanged.
    pub plane_count: usize,
    /// The length of the axis that resharing moves into lanes.
    pub row_count: usize,
    /// The length of the axis that is packed into lanes.
    pub column_count: usize,
    /// The secrets per sharing.
    pub lanes: usize,
    /// The degree of each sharing.
    pub degree: usize,
    /// The index of the first lane's point. It is nonzero only in the selectors of polls, and in the low digits.
    pub first_lane: usize,
}

impl Layout {
    /// Returns the layout of `[planes, rows, columns]` with the given packing.
    pub fn new([plane_count, row_count, column_count]: [usize; 3], lanes: usize, degree: usize) -> Self {
        Self { plane_count, row_count, column_count, lanes, degree, first_lane: 0 }
    }

    /// Returns the points at which each sharing has its secrets.
    pub fn list_lane_points(&self) -> Vec<Fp> {
        self.get_lane_range().map(get_lane_point).collect()
    }

    /// Returns the indices of the lane points.
    pub(crate) fn get_lane_range(&self) -> Range<usize> {
        self.first_lane..self.first_lane + self.lanes
    }

    /// Returns the indices of the points of the lanes that hold a column.
    pub(crate) fn get_used_lanes(&self) -> Range<usize> {
        self.first_lane..self.first_lane + self.lanes.min(self.column_count)
    }

    /// Returns the number of sharings that hold one row of one plane.
    pub fn get_tile_count(&self) -> usize {
        self.column_count.div_ceil(self.lanes)
    }

    /// Returns the number of shares that each server holds.
    pub fn get_share_count(&self) -> usize {
        self.get_tile_count() * self.plane_count * self.row_count
    }
}

/// One server's shares of a tensor, ordered by tile, plane and row.
///
/// Operations panic if the layouts of their operands do not match, which peers cannot cause.
#[derive(Clone)]
pub struct Tensor {
    layout: Layout,
    shares: Vec<Fp>,
}

impl Tensor {
    /// Returns the tensor whose shares are all zero.
    pub fn zeros(layout: Layout) -> Self {
        Self { layout, shares: vec![Fp::ZERO; layout.get_share_count()] }
    }

    /// Wraps `shares`, ordered by tile, plane and row. Returns `None` if their number does not match `layout`.
    pub fn from_shares(layout: Layout, shares: Vec<Fp>) -> Option<Self> {
        (shares.len() == layout.get_share_count()).then_some(Self { layout, shares })
    }

    /// Builds a tensor from `get_share(tile, plane, row)`.
    pub fn from_fn(layout: Layout, mut get_share: impl FnMut(usize, usize, usize) -> Fp) -> Self {
        let mut shares = Vec::with_capacity(layout.get_share_count());
        for tile in 0..layout.get_tile_count() {
            for plane in 0..layout.plane_count {
                shares.extend((0..layout.row_count).map(|row| get_share(tile, plane, row)));
            }
        }
        Self { layout, shares }
    }

    /// Returns the shares at `point` of the public values `get_value(plane, row, column)`. They have no randomness.
    pub(crate) fn from_public_values(layout: Layout, point: Fp, get_value: impl Fn(usize, usize, usize) -> Fp) -> Self {
        let weights = compute_lane_weights(layout.lanes, point);
        Self::from_fn(layout, |tile, plane, row| {
            let columns = tile * layout.lanes..layout.column_count;
            columns.zip(&weights).map(|(column, &weight)| get_value(plane, row, column) * weight).sum()
        })
    }

    /// Returns the layout.
    pub fn get_layout(&self) -> Layout {
        self.layout
    }

    /// Returns all shares, ordered by tile, plane and row.
    pub fn get_shares(&self) -> &[Fp] {
        &self.shares
    }

    pub(crate) fn get_shares_mut(&mut self) -> &mut [Fp] {
        &mut self.shares
    }

    /// Returns all shares in their serializable form.
    pub fn into_elements(self) -> Elements {
        self.shares.into()
    }

    fn get_plane_range(&self, tile: usize, plane: usize) -> Range<usize> {
        let start = (tile * self.layout.plane_count + plane) * self.layout.row_count;
        start..start + self.layout.row_count
    }

    /// Returns the shares of every row of `plane` in `tile`.
    pub fn get_plane(&self, tile: usize, plane: usize) -> &[Fp] {
        &self.shares[self.get_plane_range(tile, plane)]
    }

    /// Returns the shares of every row of `plane` in `tile`, for writing.
    pub fn get_plane_mut(&mut self, tile: usize, plane: usize) -> &mut [Fp] {
        let range = self.get_plane_range(tile, plane);
        &mut self.shares[range]
    }

    /// Returns one share.
    pub fn get_share(&self, tile: usize, plane: usize, row: usize) -> Fp {
        self.get_plane(tile, plane)[row]
    }

    /// Returns `plane_count` planes of `row_count` rows. Each is a copy of the plane and row that
    /// `get_source(plane, row)` names, or zero.
    pub fn gather_rows(
        &self,
        plane_count: usize,
        row_count: usize,
        get_source: impl Fn(usize, usize) -> Option<(usize, usize)>,
    ) -> Self {
        Self::from_fn(Layout { plane_count, row_count, ..self.layout }, |tile, plane, row| {
            get_source(plane, row).map_or(Fp::ZERO, |(plane, row)| self.get_share(tile, plane, row))
        })
    }

    /// Turns `[a, b; c]` into `[b, a; c]`.
    pub fn swap_planes_and_rows(&self) -> Self {
        self.gather_rows(self.layout.row_count, self.layout.plane_count, |plane, row| Some((row, plane)))
    }

    /// Returns `rows` of every plane.
    pub fn slice_rows(&self, rows: Range<usize>) -> Self {
        self.gather_rows(self.layout.plane_count, rows.len(), |plane, row| Some((plane, rows.start + row)))
    }

    /// Returns `planes`. Those beyond the last one are zero.
    pub fn slice_planes(&self, planes: Range<usize>) -> Self {
        let mut slice = Self::zeros(Layout { plane_count: planes.len(), ..self.layout });
        for tile in 0..self.layout.get_tile_count() {
            for plane in planes.start..planes.end.min(self.layout.plane_count) {
                slice.get_plane_mut(tile, plane - planes.start).copy_from_slice(self.get_plane(tile, plane));
            }
        }
        slice
    }

    /// Returns these planes followed by those of `other`.
    pub fn concatenate_planes(&self, other: &Self) -> Self {
        let mut planes = self.slice_planes(0..self.layout.plane_count + other.layout.plane_count);
        planes.write_block(self.layout.plane_count, 0, other);
        planes
    }

    /// Divides the rows of all planes, in their order, into `plane_count` planes.
    pub fn reshape_planes(self, plane_count: usize) -> Self {
        let row_count = self.layout.plane_count * self.layout.row_count;
        assert!(row_count.is_multiple_of(plane_count), "plane_count {plane_count} does not divide {row_count} rows");
        Self { layout: Layout { plane_count, row_count: row_count / plane_count, ..self.layout }, ..self }
    }

    /// Overwrites the planes from `first_plane` and the rows from `first_row` with `source`.
    pub fn write_block(&mut self, first_plane: usize, first_row: usize, source: &Self) {
        self.assert_same_packing(source);
        self.layout.degree = self.layout.degree.max(source.layout.degree);
        for tile in 0..self.layout.get_tile_count() {
            for plane in 0..source.layout.plane_count {
                let rows = source.get_plane(tile, plane);
                self.get_plane_mut(tile, first_plane + plane)[first_row..][..rows.len()].copy_from_slice(rows);
            }
        }
    }

    /// Adds `other`, which has the same shape and lanes.
    pub fn add_tensor(&mut self, other: &Self) {
        assert_eq!(self.layout, Layout { degree: self.layout.degree, ..other.layout });
        self.layout.degree = self.layout.degree.max(other.layout.degree);
        add_assign(&mut self.shares, &other.shares);
    }

    /// Adds the public `value` to every element.
    pub fn add_constant(mut self, value: Fp) -> Self {
        self.shares.iter_mut().for_each(|share| *share += value);
        self
    }

    /// Returns the elementwise product with `other`, which has the same shape and lanes.
    pub fn multiply_elements(&self, other: &Self) -> Self {
        assert_eq!(self.layout, Layout { degree: self.layout.degree, ..other.layout });
        let shares = self.shares.iter().zip(&other.shares).map(|(&left, &right)| left * right).collect();
        Self { layout: Layout { degree: self.layout.degree + other.layout.degree, ..self.layout }, shares }
    }

    /// Multiplies `[a, b; c]` by `[b, d; c]` as one matrix per column, which gives `[a, d; c]`.
    pub fn multiply_columns(&self, other: &Self) -> Self {
        self.assert_same_packing(other);
        assert_eq!(self.layout.row_count, other.layout.plane_count);
        let (rows, inner, columns) = (self.layout.plane_count, self.layout.row_count, other.layout.row_count);
        let degree = self.layout.degree + other.layout.degree;
        let mut product = Self::zeros(Layout { row_count: columns, degree, ..self.layout });
        for tile in 0..self.layout.get_tile_count() {
            let left = &self.shares[tile * rows * inner..][..rows * inner];
            let right = &other.shares[tile * inner * columns..][..inner * columns];
            let output = &mut product.shares[tile * rows * columns..][..rows * columns];
            multiply_matrices(left, right, output, rows, inner, columns);
        }
        product
    }

    /// Turns `[a, b; c]` into `[a, 1; c]` by adding the rows.
    pub fn sum_rows(&self) -> Self {
        let layout = Layout { row_count: 1, ..self.layout };
        Self::from_fn(layout, |tile, plane, _| self.get_plane(tile, plane).iter().copied().sum())
    }

    fn assert_same_packing(&self, other: &Self) {
        let get_packing = |layout: Layout| (layout.column_count, layout.lanes, layout.first_lane);
        assert_eq!(get_packing(self.layout), get_packing(other.layout));
    }
}

/// The values of an opened tensor.
pub struct OpenedTensor {
    pub(crate) layout: Layout,
    /// One row per lane, and one column per sharing.
    pub(crate) values: Matrix,
}

impl OpenedTensor {
    /// Returns one value.
    pub fn get_value(&self, plane: usize, row: usize, column: usize) -> Fp {
        let Layout { plane_count, row_count, lanes, .. } = self.layout;
        self.values[(column % lanes, (column / lanes * plane_count + plane) * row_count + row)]
    }

    /// Returns the values of every column of one row.
    pub fn get_row(&self, plane: usize, row: usize) -> Vec<Fp> {
        (0..self.layout.column_count).map(|column| self.get_value(plane, row, column)).collect()
    }

    /// Returns whether every lane of every sharing is zero.
    pub fn is_zero(&self) -> bool {
        self.values.as_slice().iter().all(|&value| value == Fp::ZERO)
    }
}

/// Returns the weights that turn `lanes` public values into the share at `point` of their sharing of
/// degree `lanes - 1`.
pub(crate) fn compute_lane_weights(lanes: usize, point: Fp) -> Vec<Fp> {
    compute_interpolation_matrix(&get_lane_points(lanes), &[point]).into_vec()
}

/// Evaluates at `point` the monic polynomial whose roots are the points of `lanes`.
pub(crate) fn evaluate_vanishing_polynomial(lanes: Range<usize>, point: Fp) -> Fp {
    lanes.fold(Fp::ONE, |product, lane| product * (point - get_lane_point(lane)))
}
