//! Reed-Solomon parity checks and error location.

use crate::interpolation::compute_weights;
use crate::polynomial::evaluate_polynomial;
use crate::{Fp, Matrix, add_scaled, dot_product};

/// Returns the matrix whose kernel is the set of value vectors, at the distinct `points`, of the
/// polynomials of at most `degree`. It has `points.len() - degree - 1` rows, or none if there are
/// no surplus points.
pub fn compute_parity_matrix(points: &[Fp], degree: usize) -> Matrix {
    Matrix::from_weighted_powers(points.len().saturating_sub(degree + 1), points, &compute_weights(points))
}

/// Returns the ascending indices of the `values` that differ from the nearest polynomial of at most
/// `degree`, or `None` if every such polynomial differs in more than half of the surplus values.
pub fn locate_errors(points: &[Fp], values: &[Fp], degree: usize) -> Option<Vec<usize>> {
    locate_errors_from_syndromes(points, &compute_parity_matrix(points, degree).multiply_vector(values))
}

/// Like [`locate_errors`], from the product of [`compute_parity_matrix`] and the values.
pub fn locate_errors_from_syndromes(points: &[Fp], syndromes: &[Fp]) -> Option<Vec<usize>> {
    let locator = find_minimal_recurrence(syndromes);
    let error_count = locator.len() - 1;
    let locator_values = evaluate_polynomial(&locator, points);
    let indices: Vec<usize> = (0..points.len()).filter(|&index| locator_values[index] == Fp::ZERO).collect();
    (2 * error_count <= syndromes.len() && indices.len() == error_count).then_some(indices)
}

/// Returns the characteristic polynomial of the shortest linear recurrence that generates
/// `sequence` (Berlekamp-Massey).
pub(crate) fn find_minimal_recurrence(sequence: &[Fp]) -> Vec<Fp> {
    let reversed: Vec<Fp> = sequence.iter().rev().copied().collect();
    // The connection polynomial always has one coefficient more than the recurrence has terms.
    let mut connection = vec![Fp::ONE];
    let (mut previous, mut previous_inverse, mut shift) = (vec![Fp::ONE], Fp::ONE, 0);
    for index in 0..sequence.len() {
        shift += 1;
        let discrepancy = dot_product(&connection, &reversed[sequence.len() - 1 - index..][..connection.len()]);
        if discrepancy == Fp::ZERO {
            continue;
        }
        let mut updated = connection.clone();
        updated.resize(connection.len().max(shift + previous.len()), Fp::ZERO);
        add_scaled(&mut updated[shift..][..previous.len()], -discrepancy * previous_inverse, &previous);
        if updated.len() > connection.len() {
            (previous, previous_inverse, shift) = (connection, discrepancy.invert_or_zero(), 0);
        }
        connection = updated;
    }
    connection.reverse();
    connection
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate_elements;

    #[test]
    fn errors_are_located_up_to_half_the_redundancy_and_refused_beyond() {
        for (point_count, degree) in [(15, 6), (10, 4), (9, 6), (101, 30)] {
            let points: Vec<Fp> = (0..point_count as u32).map(Fp::new).collect();
            let capacity = (point_count - degree - 1) / 2;
            for error_count in 0..=capacity + 1 {
                let mut values = evaluate_polynomial(&generate_elements(1, degree + 1), &points);
                let indices: Vec<usize> = (0..error_count).map(|index| 2 * index).collect();
                for (&index, error) in indices.iter().zip(generate_elements(error_count, error_count)) {
                    values[index] += error;
                }
                assert_eq!(locate_errors(&points, &values, degree), (error_count <= capacity).then_some(indices));
            }
        }
    }

    #[test]
    fn errors_are_located_when_the_first_syndrome_is_zero() {
        let points: Vec<Fp> = (1..=9).map(Fp::new).collect();
        let parity = compute_parity_matrix(&points, 4);
        let mut values = vec![Fp::ZERO; 9];
        (values[2], values[5]) = (parity[(0, 5)], -parity[(0, 2)]);
        assert_eq!(locate_errors(&points, &values, 4), Some(vec![2, 5]));
    }

    #[test]
    fn values_without_redundancy_have_no_errors() {
        assert_eq!(locate_errors(&generate_elements(1, 4), &generate_elements(2, 4), 3), Some(vec![]));
    }
}
