//! Random linear combinations of a tensor. Weights are matrices with one row per challenge.

use qpost_field::{Fp, Matrix, dot_product, multiply_matrices};

use crate::coin::CHALLENGE_COUNT;
use crate::{Layout, Tensor};

/// Returns `count` weights of one.
pub(crate) fn create_unit_weights(count: usize) -> Matrix {
    Matrix::from_fn(CHALLENGE_COUNT, count, |_, _| Fp::ONE)
}

/// Returns the weights of the index pairs (a, b), from `outer` for a and `inner` for b.
pub(crate) fn multiply_pairs(outer: &Matrix, inner: &Matrix) -> Matrix {
    let inner_count = inner.column_count();
    Matrix::from_fn(CHALLENGE_COUNT, outer.column_count() * inner_count, |challenge, pair| {
        outer[(challenge, pair / inner_count)] * inner[(challenge, pair % inner_count)]
    })
}

/// Returns `count` weights. Each is the one of `weights` that `get_source` names, or zero.
pub(crate) fn gather_weights(weights: &Matrix, count: usize, get_source: impl Fn(usize) -> Option<usize>) -> Matrix {
    Matrix::from_fn(CHALLENGE_COUNT, count, |challenge, index| {
        get_source(index).map_or(Fp::ZERO, |source| weights[(challenge, source)])
    })
}

/// Turns `[a, b; c]` into `[challenge, b; c]`, with `weights` for a.
pub(crate) fn combine_planes(tensor: &Tensor, weights: &Matrix) -> Tensor {
    let layout @ Layout { plane_count, row_count, .. } = tensor.get_layout();
    let mut sums = Tensor::zeros(Layout { plane_count: CHALLENGE_COUNT, ..layout });
    for tile in 0..layout.get_tile_count() {
        let planes = &tensor.get_shares()[tile * plane_count * row_count..][..plane_count * row_count];
        let output = &mut sums.get_shares_mut()[tile * CHALLENGE_COUNT * row_count..][..CHALLENGE_COUNT * row_count];
        multiply_matrices(weights.as_slice(), planes, output, CHALLENGE_COUNT, plane_count, row_count);
    }
    sums
}

/// Turns `[challenge, b; c]` into `[challenge, 1; c]`, with `weights` for b.
pub(super) fn combine_rows(tensor: &Tensor, weights: &Matrix) -> Tensor {
    Tensor::from_fn(Layout { row_count: 1, ..tensor.get_layout() }, |tile, challenge, _| {
        dot_product(weights.row(challenge), tensor.get_plane(tile, challenge))
    })
}
