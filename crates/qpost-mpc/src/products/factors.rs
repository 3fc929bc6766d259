//! The factors of a product, in a form that Freivalds' test can compress.

use std::ops::Range;

use qpost_field::{Fp, Matrix, Prf, add_assign, add_products, multiply_matrices};

use super::weights::{combine_planes, combine_rows, gather_weights, multiply_pairs};
use crate::coin::{CHALLENGE_COUNT, draw_challenges};
use crate::{Layout, Tensor};

/// The points whose powers are in memory at one time.
const POINTS_PER_BATCH: usize = 256;

/// Consecutive values of j, which have the powers of public points from the zeroth on.
#[derive(Clone)]
pub(crate) struct PowerFamily {
    pub rows: Range<usize>,
    /// One for each h.
    pub points: Vec<Fp>,
}

/// The factor `A[g, j, h]` of a product.
#[derive(Clone)]
pub(crate) enum LeftFactor {
    /// `[j, h; c]`, for a single g.
    Dense(Tensor),
    /// `[g, h; c]` where j equals h, and zero elsewhere.
    Diagonal(Tensor),
    /// `[g, h; c]` times the power that one of `families` has for j and h, where j has `row_count` values.
    Powers { tensor: Tensor, families: Vec<PowerFamily>, row_count: usize },
}

/// The product `[(g, k), j; c]`: the sum over h of `left[g, j, h] right[k, h]` in each column c, plus `addend`.
#[derive(Clone)]
pub(crate) struct Factors {
    left: LeftFactor,
    /// `[k, h; c]`.
    right: Tensor,
    addend: Option<Tensor>,
    /// The consecutive values of k that share one plane of the product.
    stripe_count: usize,
}

/// The challenges of one product. Element `[(g, (k, s)), j]` has the product of the weights of its four indices.
pub(super) struct Weights {
    groups: Matrix,
    planes: Matrix,
    stripes: Matrix,
    rows: Matrix,
}

impl Weights {
    /// Returns the weights of the planes and of the rows of the product.
    pub fn get_product_weights(&self) -> [Matrix; 2] {
        [multiply_pairs(&self.groups, &self.planes), multiply_pairs(&self.stripes, &self.rows)]
    }
}

impl Factors {
    pub fn new(left: LeftFactor, right: Tensor) -> Self {
        Self { left, right, addend: None, stripe_count: 1 }
    }

    /// Returns the empty sum plus `addend`, whose dealers are located like those of a product.
    pub(super) fn from_addend(addend: Tensor) -> Self {
        let layout = addend.get_layout();
        let [left, right] = [layout.row_count, layout.plane_count]
            .map(|plane_count| Tensor::zeros(Layout { plane_count, row_count: 0, degree: 0, ..layout }));
        Self::new(LeftFactor::Dense(left), right).with_addend(Some(addend))
    }

    pub fn with_addend(self, addend: Option<Tensor>) -> Self {
        Self { addend, ..self }
    }

    /// Makes the product `[(g, k / stripe_count), (k % stripe_count, j); c]`, so that its reshare fills more lanes.
    pub fn with_stripes(self, stripe_count: usize) -> Self {
        let plane_count = self.right.get_layout().plane_count.next_multiple_of(stripe_count);
        Self { right: self.right.slice_planes(0..plane_count), stripe_count, ..self }
    }

    fn get_left_tensor(&self) -> &Tensor {
        let (LeftFactor::Dense(tensor) | LeftFactor::Diagonal(tensor) | LeftFactor::Powers { tensor, .. }) = &self.left;
        tensor
    }

    /// Returns the number of values of g, k and j.
    fn get_dimensions(&self) -> [usize; 3] {
        let (left, plane_count) = (self.get_left_tensor().get_layout(), self.right.get_layout().plane_count);
        match self.left {
            LeftFactor::Dense(_) => [1, plane_count, left.plane_count],
            LeftFactor::Diagonal(_) => [left.plane_count, plane_count, left.row_count],
            LeftFactor::Powers { row_count, .. } => [left.plane_count, plane_count, row_count],
        }
    }

    pub(super) fn compute_product(&self) -> Tensor {
        let ([group_count, plane_count, row_count], left, right) =
            (self.get_dimensions(), self.get_left_tensor(), &self.right);
        let degree = left.get_layout().degree + right.get_layout().degree;
        let layout = Layout { plane_count: group_count * plane_count, row_count, degree, ..right.get_layout() };
        let mut product = match &self.left {
            LeftFactor::Dense(_) => right.multiply_columns(&left.swap_planes_and_rows()),
            LeftFactor::Diagonal(_) => Tensor::from_fn(layout, |tile, plane, row| {
                left.get_share(tile, plane / plane_count, row) * right.get_share(tile, plane % plane_count, row)
            }),
            LeftFactor::Powers { families, .. } => sum_powers(layout, families, [left, right]),
        };
        self.addend.iter().for_each(|addend| product.add_tensor(addend));
        product.reshape_planes(layout.plane_count / self.stripe_count)
    }

    pub(super) fn draw_weights(&self, stream: &mut Prf) -> Weights {
        let [group_count, plane_count, row_count] = self.get_dimensions();
        let counts = [group_count, plane_count / self.stripe_count, self.stripe_count, row_count];
        let [groups, planes, stripes, rows] = counts.map(|count| draw_challenges(stream, count));
        Weights { groups, planes, stripes, rows }
    }

    /// Returns two tensors `[challenge, h; c]` of one degree, whose inner product over h is the product's weighted sum.
    pub(super) fn compress_factors(&self, Weights { groups, planes, stripes, rows }: &Weights) -> [Tensor; 2] {
        let (tensor, planes) = (self.get_left_tensor(), multiply_pairs(planes, stripes));
        let scale_groups = |factors: &Matrix| {
            let sums = combine_planes(tensor, groups);
            Tensor::from_fn(sums.get_layout(), |tile, index, row| {
                sums.get_share(tile, index, row) * factors[(index, row)]
            })
        };
        let left = match &self.left {
            LeftFactor::Dense(_) => combine_planes(tensor, &multiply_pairs(groups, rows)),
            LeftFactor::Diagonal(_) => scale_groups(rows),
            LeftFactor::Powers { families, .. } => scale_groups(&evaluate_polynomials(rows, families)),
        };
        let right = combine_planes(&self.right, &planes);
        let Some(addend) = &self.addend else { return [left, right] };
        // The addend is one more term, whose right factor is the constant polynomial 1.
        let addend = combine_rows(&combine_planes(addend, &multiply_pairs(groups, &planes)), rows);
        let ones = Tensor::from_fn(addend.get_layout(), |_, _, _| Fp::ONE);
        [(left, addend), (right, ones)].map(|(terms, last_term)| {
            let layout = terms.get_layout();
            let mut all_terms = Tensor::zeros(Layout { row_count: layout.row_count + 1, ..layout });
            all_terms.write_block(0, 0, &terms);
            all_terms.write_block(0, layout.row_count, &last_term);
            all_terms
        })
    }
}

/// Returns the matrix whose row e has the e-th powers of `points`, for each e below `row_count`, which is positive.
fn compute_powers(points: &[Fp], row_count: usize) -> Matrix {
    let mut powers = Matrix::zeros(row_count, points.len());
    powers.row_mut(0).fill(Fp::ONE);
    for exponent in 1..row_count {
        let (lower, higher) = powers.as_mut_slice()[(exponent - 1) * points.len()..].split_at_mut(points.len());
        add_products(&mut higher[..points.len()], lower, points);
    }
    powers
}

/// Splits the indices of `point_count` points into batches.
fn iter_batches(point_count: usize) -> impl Iterator<Item = Range<usize>> {
    (0..point_count).step_by(POINTS_PER_BATCH).map(move |start| start..point_count.min(start + POINTS_PER_BATCH))
}

/// Returns, for each challenge and h, the sum of the powers of one or more `families` with the weights `coefficients` of j.
pub(crate) fn evaluate_polynomials(coefficients: &Matrix, families: &[PowerFamily]) -> Matrix {
    let mut values = Matrix::zeros(CHALLENGE_COUNT, families[0].points.len());
    for PowerFamily { rows, points } in families {
        let coefficients = gather_weights(coefficients, rows.len(), |exponent| Some(rows.start + exponent));
        for batch in iter_batches(points.len()) {
            let terms = coefficients.multiply(&compute_powers(&points[batch.clone()], rows.len()));
            (0..CHALLENGE_COUNT)
                .for_each(|index| add_assign(&mut values.row_mut(index)[batch.clone()], terms.row(index)));
        }
    }
    values
}

/// Returns `[(g, k), j; c]`: the sum over h of `left[g, h] right[k, h]` times the power that `families` have for j and h.
fn sum_powers(layout: Layout, families: &[PowerFamily], [left, right]: [&Tensor; 2]) -> Tensor {
    let (Layout { plane_count, row_count, .. }, right_count) = (layout, right.get_layout().plane_count);
    let sum_count = layout.get_tile_count() * plane_count;
    let mut sums = Matrix::zeros(row_count, sum_count);
    for batch in iter_batches(right.get_layout().row_count) {
        let mut terms = Matrix::zeros(sum_count, batch.len());
        for index in 0..sum_count {
            let (tile, plane) = (index / plane_count, index % plane_count);
            let (left, right) = (left.get_plane(tile, plane / right_count), right.get_plane(tile, plane % right_count));
            add_products(terms.row_mut(index), &left[batch.clone()], &right[batch.clone()]);
        }
        let terms = terms.transpose();
        for PowerFamily { rows, points } in families {
            let powers = compute_powers(&points[batch.clone()], rows.len());
            let sums = &mut sums.as_mut_slice()[rows.start * sum_count..rows.end * sum_count];
            multiply_matrices(powers.as_slice(), terms.as_slice(), sums, rows.len(), batch.len(), sum_count);
        }
    }
    Tensor::from_fn(layout, |tile, plane, row| sums[(row, tile * plane_count + plane)])
}
