//! The factors of a product, in a form that Freivalds' test can compress.

use qpost_field::{Fp, Matrix, add_scaled, dot_product};

use crate::{Layout, Tensor};

/// The points whose powers are in memory at one time.
const POINTS_PER_BATCH: usize = 256;

/// The factor `A[g, j, h]` of a product.
pub(crate) enum LeftFactor {
    /// `[(g, j), h; c]`, where j has `row_count` values.
    Dense { tensor: Tensor, row_count: usize },
    /// `[g, h; c]` where j equals h, and zero elsewhere.
    Diagonal(Tensor),
    /// `[g, h; c]` times the j-th power of the public `points[h]`, where j has `row_count` values.
    Powers { tensor: Tensor, points: Vec<Fp>, row_count: usize },
}

/// The product `[(g, k), j; c]`: the sum over h of `left[g, j, h] right[k, h]` in each column c, plus `addend`.
pub(crate) struct Factors {
    pub left: LeftFactor,
    /// `[k, h; c]`.
    pub right: Tensor,
    pub addend: Option<Tensor>,
}

/// One challenge. Element `[(g, k), j]` of a product has the weight `groups[g] planes[k] rows[j]`.
pub(super) struct Weights {
    pub groups: Vec<Fp>,
    pub planes: Vec<Fp>,
    pub rows: Vec<Fp>,
}

/// Returns the product of each of `outer` with each of `inner`.
pub(super) fn multiply_pairs(outer: &[Fp], inner: &[Fp]) -> Vec<Fp> {
    outer.iter().flat_map(|&left| inner.iter().map(move |&right| left * right)).collect()
}

/// Returns the sum of the planes of `tile`, each multiplied by its entry of `weights`.
fn combine_planes(tensor: &Tensor, tile: usize, weights: &[Fp]) -> Vec<Fp> {
    let mut sums = vec![Fp::ZERO; tensor.get_layout().row_count];
    weights.iter().zip(0..).for_each(|(&weight, plane)| add_scaled(&mut sums, weight, tensor.get_plane(tile, plane)));
    sums
}

impl Factors {
    /// Returns the factors of `[k, j; c]`, from `left`, `[j, h; c]`, and `right`, `[k, h; c]`.
    pub fn from_matrices(left: Tensor, right: Tensor) -> Self {
        Self { left: LeftFactor::Dense { row_count: left.get_layout().plane_count, tensor: left }, right, addend: None }
    }

    fn get_left_tensor(&self) -> &Tensor {
        let (LeftFactor::Dense { tensor, .. } | LeftFactor::Diagonal(tensor) | LeftFactor::Powers { tensor, .. }) =
            &self.left;
        tensor
    }

    /// Returns the number of values of g, k and j.
    pub(super) fn get_dimensions(&self) -> [usize; 3] {
        let (left, plane_count) = (self.get_left_tensor().get_layout(), self.right.get_layout().plane_count);
        match self.left {
            LeftFactor::Dense { row_count, .. } => [left.plane_count / row_count, plane_count, row_count],
            LeftFactor::Diagonal(_) => [left.plane_count, plane_count, left.row_count],
            LeftFactor::Powers { row_count, .. } => [left.plane_count, plane_count, row_count],
        }
    }

    pub(super) fn compute_product(&self) -> Tensor {
        let ([group_count, plane_count, row_count], left, right) =
            (self.get_dimensions(), self.get_left_tensor(), &self.right);
        let degree = left.get_layout().degree + right.get_layout().degree;
        let layout = Layout { plane_count: group_count * plane_count, row_count, degree, ..right.get_layout() };
        let multiply_shares = |tile, plane: usize, inner| {
            left.get_share(tile, plane / plane_count, inner) * right.get_share(tile, plane % plane_count, inner)
        };
        let mut product = match &self.left {
            LeftFactor::Dense { .. } => {
                let get_source = |plane, row| Some((plane % plane_count, plane / plane_count * row_count + row));
                right.multiply_columns(&left.swap_planes_and_rows()).gather_rows(
                    layout.plane_count,
                    row_count,
                    get_source,
                )
            }
            LeftFactor::Diagonal(_) => Tensor::from_fn(layout, multiply_shares),
            LeftFactor::Powers { points, .. } => sum_powers(layout, points, multiply_shares),
        };
        self.addend.iter().for_each(|addend| product.add_tensor(addend));
        product
    }

    /// Returns two tensors `[challenge, h; c]`, whose inner product over h is the product's weighted sum.
    pub(super) fn compress_factors(&self, challenges: &[Weights]) -> [Tensor; 2] {
        let (tensor, (mut left, mut right)) = (self.get_left_tensor(), (Vec::new(), Vec::new()));
        for tile in 0..tensor.get_layout().get_tile_count() {
            for Weights { groups, planes, rows } in challenges {
                let scale_groups = |factors: &[Fp]| {
                    combine_planes(tensor, tile, groups)
                        .iter()
                        .zip(factors)
                        .map(|(&sum, &factor)| sum * factor)
                        .collect()
                };
                let evaluate_rows = |&point: &Fp| rows.iter().rfold(Fp::ZERO, |value, &weight| value * point + weight);
                left.extend(match &self.left {
                    LeftFactor::Dense { .. } => combine_planes(tensor, tile, &multiply_pairs(groups, rows)),
                    LeftFactor::Diagonal(_) => scale_groups(rows),
                    LeftFactor::Powers { points, .. } => {
                        scale_groups(&Vec::from_iter(points.iter().map(evaluate_rows)))
                    }
                });
                right.extend(combine_planes(&self.right, tile, planes));
                if let Some(addend) = &self.addend {
                    left.push(dot_product(&combine_planes(addend, tile, &multiply_pairs(groups, planes)), rows));
                    right.push(Fp::ONE);
                }
            }
        }
        let row_count = tensor.get_layout().row_count + usize::from(self.addend.is_some());
        let layout = Layout { plane_count: challenges.len(), row_count, ..tensor.get_layout() };
        [left, right].map(|shares| Tensor::from_shares(layout, shares).expect("the factors have one packing"))
    }
}

/// Returns the tensor whose row j is the sum over h of `get_term(tile, plane, h)` times the j-th power of `points[h]`.
fn sum_powers(layout: Layout, points: &[Fp], get_term: impl Fn(usize, usize, usize) -> Fp) -> Tensor {
    let (Layout { plane_count, row_count, .. }, mut total) = (layout, Tensor::zeros(layout));
    for (batch, points) in points.chunks(POINTS_PER_BATCH).enumerate() {
        let terms = Matrix::from_fn(layout.get_tile_count() * plane_count, points.len(), |index, offset| {
            get_term(index / plane_count, index % plane_count, batch * POINTS_PER_BATCH + offset)
        });
        let powers = (points.iter())
            .flat_map(|&point| std::iter::successors(Some(Fp::ONE), move |&power| Some(power * point)).take(row_count));
        let sums = terms.multiply(&Matrix::from_vec(points.len(), row_count, powers.collect()));
        total.add_tensor(&Tensor::from_fn(layout, |tile, plane, row| sums[(tile * plane_count + plane, row)]));
    }
    total
}
