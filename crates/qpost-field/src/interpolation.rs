//! Evaluation points, Lagrange interpolation and packed Shamir sharing.

use std::ops::Range;

use crate::kernels::{apply_and_extend_products, multiply_by_differences};
use crate::polynomial::multiply_linear_factors;
use crate::{Fp, Matrix, add_products, add_scaled, batch_invert, multiply_matrices};

/// Returns the evaluation point of the party with `index`.
pub fn get_party_point(index: u16) -> Fp {
    Fp::new(u32::from(index) + 1)
}

/// Returns the evaluation point of the secret in `lane`.
pub fn get_lane_point(lane: usize) -> Fp {
    -Fp::from_u64(lane as u64 + 1)
}

/// Returns the evaluation points of the first `count` lanes.
pub fn get_lane_points(count: usize) -> Vec<Fp> {
    (0..count).map(get_lane_point).collect()
}

/// Returns, for each of `targets`, the product of its nonzero differences from `points`.
pub fn multiply_differences(targets: &[Fp], points: &[Fp]) -> Vec<Fp> {
    let mut products = vec![Fp::ONE; targets.len()];
    for &point in points {
        multiply_by_differences(&mut products, targets, point);
    }
    products
}

/// Returns the barycentric weights of `points`, which must be distinct.
pub(crate) fn compute_weights(points: &[Fp]) -> Vec<Fp> {
    let mut weights = multiply_differences(points, points);
    batch_invert(&mut weights);
    weights
}

/// Returns the `to.len()` x `from.len()` matrix that maps the values at `from` of a polynomial of
/// degree below `from.len()` to its values at `to`. The points of `from` must be distinct; `to` may
/// overlap them.
pub fn compute_interpolation_matrix(from: &[Fp], to: &[Fp]) -> Matrix {
    // Element (i, j) is weights[j] * prod(to[i] - from[k], k != j). Prefix and suffix products
    // need no division, so overlapping points are no special case, and they vectorize over i.
    let mut transposed = Matrix::zeros(from.len(), to.len());
    let (mut prefix, mut suffix) = (vec![Fp::ONE; to.len()], vec![Fp::ONE; to.len()]);
    for (index, (&point, weight)) in from.iter().zip(compute_weights(from)).enumerate() {
        transposed.row_mut(index).fill(weight);
        apply_and_extend_products(transposed.row_mut(index), &mut prefix, to, point);
    }
    for (index, &point) in from.iter().enumerate().rev() {
        apply_and_extend_products(transposed.row_mut(index), &mut suffix, to, point);
    }
    transposed.transpose()
}

/// Returns the inverse of the matrix `V[e][j] = roots[j]^e`. The roots must be distinct.
pub fn invert_vandermonde(roots: &[Fp]) -> Matrix {
    // Row j holds the coefficients of the Lagrange polynomial of roots[j]. One synthetic division
    // per root computes them, vectorized over the roots.
    let mut transposed = Matrix::zeros(roots.len(), roots.len());
    let (product, weights) = (multiply_linear_factors(roots), compute_weights(roots));
    let mut previous_row = vec![Fp::ZERO; roots.len()];
    for exponent in (0..roots.len()).rev() {
        let row = transposed.row_mut(exponent);
        add_scaled(row, product[exponent + 1], &weights);
        add_products(row, &previous_row, roots);
        previous_row.copy_from_slice(row);
    }
    transposed.transpose()
}

/// Completes packed sharings of degree `lanes + seeded_points.len() - 1` whose shares at
/// `seeded_points` are given, typically by PRFs.
#[derive(Clone, Debug)]
pub struct PackedDealer {
    secret_weights: Matrix,
    seeded_weights: Matrix,
}

impl PackedDealer {
    /// Prepares sharings of `lanes` secrets each. `seeded_points` must be distinct party points.
    pub fn new(lanes: usize, seeded_points: &[Fp], other_points: &[Fp]) -> Self {
        Self::from_lane_points(&get_lane_points(lanes), seeded_points, other_points)
    }

    /// Like [`PackedDealer::new`], with the secrets at the distinct `lane_points`.
    pub fn from_lane_points(lane_points: &[Fp], seeded_points: &[Fp], other_points: &[Fp]) -> Self {
        let (lanes, known_points) = (lane_points.len(), [lane_points, seeded_points].concat());
        let weights = compute_interpolation_matrix(&known_points, other_points);
        let select_columns = |first_column: usize, count: usize| {
            Matrix::from_fn(other_points.len(), count, |row, column| weights[(row, first_column + column)])
        };
        Self { secret_weights: select_columns(0, lanes), seeded_weights: select_columns(lanes, seeded_points.len()) }
    }

    /// Returns the shares at the other points, one row per point and one column per sharing.
    /// `secrets` has one row per lane, and `seeded_shares` one per seeded point.
    pub fn deal(&self, secrets: &Matrix, seeded_shares: &Matrix) -> Matrix {
        self.deal_rows(secrets, seeded_shares, 0..self.secret_weights.row_count())
    }

    /// Returns only `rows` of the result of [`PackedDealer::deal`].
    pub fn deal_rows(&self, secrets: &Matrix, seeded_shares: &Matrix, rows: Range<usize>) -> Matrix {
        let columns = secrets.column_count();
        let mut shares = Matrix::zeros(rows.len(), columns);
        for (weights, values) in [(&self.secret_weights, secrets), (&self.seeded_weights, seeded_shares)] {
            let inner = weights.column_count();
            let weights = &weights.as_slice()[rows.start * inner..rows.end * inner];
            multiply_matrices(weights, values.as_slice(), shares.as_mut_slice(), rows.len(), inner, columns);
        }
        shares
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate_elements;
    use crate::polynomial::evaluate_polynomial;

    #[test]
    fn interpolation_evaluates_at_new_and_overlapping_points() {
        for point_count in [1, 2, 7, 40] {
            let (coefficients, from) = (generate_elements(1, point_count), generate_elements(2, point_count));
            let to = [generate_elements(3, 20), from.clone(), vec![Fp::ZERO]].concat();
            let matrix = compute_interpolation_matrix(&from, &to);
            let values = evaluate_polynomial(&coefficients, &from);
            assert_eq!(matrix.multiply_vector(&values), evaluate_polynomial(&coefficients, &to));
        }
    }

    #[test]
    fn vandermonde_inverse_yields_the_identity() {
        for size in [0, 1, 2, 73] {
            let roots = generate_elements(size, size);
            let vandermonde = Matrix::from_fn(size, size, |exponent, index| roots[index].pow(exponent as u64));
            let identity = Matrix::from_fn(size, size, |row, column| Fp::new((row == column).into()));
            assert_eq!(invert_vandermonde(&roots).multiply(&vandermonde), identity);
        }
    }

    #[test]
    fn dealt_shares_reconstruct_the_secrets_and_the_seeded_shares() {
        let points: Vec<Fp> = (0..12).map(get_party_point).collect();
        let (seeded_points, other_points) = points.split_at(4);
        let secrets = Matrix::from_vec(3, 5, generate_elements(1, 15));
        let seeded_shares = Matrix::from_vec(4, 5, generate_elements(2, 20));
        let shares = PackedDealer::new(3, seeded_points, other_points).deal(&secrets, &seeded_shares);
        let quorum_shares = Matrix::from_fn(7, 5, |row, column| shares[(row + 1, column)]);
        let reconstruct = |to: &[Fp]| compute_interpolation_matrix(&other_points[1..], to).multiply(&quorum_shares);
        assert_eq!(reconstruct(&get_lane_points(3)), secrets);
        assert_eq!(reconstruct(seeded_points), seeded_shares);
    }
}
