//! The matrix product.

use super::{add_scaled, dot_product};
use crate::Fp;

/// Computes `output += left * right` on row-major matrices.
///
/// Panics unless `left` is `rows` x `inner`, `right` is `inner` x `columns` and `output` is `rows` x `columns`.
pub fn multiply_matrices(left: &[Fp], right: &[Fp], output: &mut [Fp], rows: usize, inner: usize, columns: usize) {
    assert_eq!([left.len(), right.len(), output.len()], [rows * inner, inner * columns, rows * columns]);
    if output.is_empty() || inner == 0 {
        return;
    }
    for (left_row, output_row) in left.chunks_exact(inner).zip(output.chunks_exact_mut(columns)) {
        if columns == 1 {
            output_row[0] += dot_product(left_row, right);
            continue;
        }
        for (&factor, right_row) in left_row.iter().zip(right.chunks_exact(columns)) {
            add_scaled(output_row, factor, right_row);
        }
    }
}
