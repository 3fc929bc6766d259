//! The matrix product: cache blocking, and the portable tile kernel.

use super::{PRODUCTS_PER_FOLD, add_assign, combine_windows, dot_product};
use crate::Fp;
use crate::element::fold_bits;

/// The rows of a panel of the right operand. A panel takes at most 16 KB of the L1 cache.
const BLOCK_INNER: usize = 256;
/// The rows of a block of the left operand. A block takes at most 512 KB of the L2 cache.
const BLOCK_ROWS: usize = 512;
/// Up to this many columns, dot products are faster than tiles that are mostly padding.
const MAX_DOT_PRODUCT_COLUMNS: usize = 4;
/// Up to this many rows, packing the right operand costs more than it saves.
const MAX_UNPACKED_ROWS: usize = 2;

/// The operands of `output += left * right`, none of which is empty.
pub(super) struct Operands<'a> {
    left: &'a [Fp],
    right: &'a [Fp],
    output: &'a mut [Fp],
    inner: usize,
    columns: usize,
}

/// Computes `output += left * right` on row-major matrices.
///
/// Panics unless `left` is `rows` x `inner`, `right` is `inner` x `columns` and `output` is `rows` x `columns`.
pub fn multiply_matrices(left: &[Fp], right: &[Fp], output: &mut [Fp], rows: usize, inner: usize, columns: usize) {
    assert_eq!(
        [left.len(), right.len(), output.len()],
        [rows * inner, inner * columns, rows * columns],
        "the lengths of left, right and output do not match {rows} x {inner} x {columns}"
    );
    if output.is_empty() || inner == 0 {
        return;
    }
    let operands = Operands { left, right, output, inner, columns };
    if columns <= MAX_DOT_PRODUCT_COLUMNS && inner >= 16 * columns {
        multiply_by_columns(operands);
    } else if rows <= MAX_UNPACKED_ROWS {
        for (left_row, output_row) in left.chunks_exact(inner).zip(operands.output.chunks_exact_mut(columns)) {
            combine_windows(output_row, left_row, right, columns);
        }
    } else {
        #[cfg(target_arch = "x86_64")]
        if let Some(multiply) = super::tile_x86::iter_supported_kernels().next() {
            return multiply(operands);
        }
        multiply_portably(operands);
    }
}

fn multiply_by_columns(Operands { left, right, output, inner, columns }: Operands<'_>) {
    for column in 0..columns {
        let right_column: Vec<Fp> = right.chunks_exact(columns).map(|row| row[column]).collect();
        for (left_row, output_row) in left.chunks_exact(inner).zip(output.chunks_exact_mut(columns)) {
            output_row[column] += dot_product(left_row, &right_column);
        }
    }
}

fn multiply_portably(operands: Operands<'_>) {
    multiply_blocks(operands, multiply_tile::<2, 4>, multiply_tile::<1, 4>);
}

/// Returns the product of `ROWS` rows of the left operand and a panel of the right operand. This is
/// the scalar twin of the SIMD tile kernels.
fn multiply_tile<const ROWS: usize, const WIDTH: usize>(
    left_rows: [&[Fp]; ROWS],
    panel: &[[Fp; WIDTH]],
) -> [[Fp; WIDTH]; ROWS] {
    left_rows.map(|left_row| {
        let mut sums = [0u64; WIDTH];
        for (factors, panel_rows) in left_row.chunks(PRODUCTS_PER_FOLD).zip(panel.chunks(PRODUCTS_PER_FOLD)) {
            for (factor, panel_row) in factors.iter().zip(panel_rows) {
                for (sum, element) in sums.iter_mut().zip(panel_row) {
                    *sum += u64::from(factor.0) * u64::from(element.0);
                }
            }
            sums = sums.map(fold_bits);
        }
        sums.map(Fp::from_u64)
    })
}

/// Copies each panel of `WIDTH` columns of the right operand into a contiguous buffer, and multiplies
/// a block of the left operand by it: `ROWS` rows at a time, and then the remaining rows singly.
#[inline(always)]
pub(super) fn multiply_blocks<const ROWS: usize, const WIDTH: usize>(
    Operands { left, right, output, inner, columns }: Operands<'_>,
    multiply_rows: impl Fn([&[Fp]; ROWS], &[[Fp; WIDTH]]) -> [[Fp; WIDTH]; ROWS],
    multiply_row: impl Fn([&[Fp]; 1], &[[Fp; WIDTH]]) -> [[Fp; WIDTH]; 1],
) {
    let mut buffer = vec![[Fp::ZERO; WIDTH]; inner.min(BLOCK_INNER)];
    for (left, output) in left.chunks(BLOCK_ROWS * inner).zip(output.chunks_mut(BLOCK_ROWS * columns)) {
        let row_count = left.len() / inner;
        for (block_index, right) in right.chunks(BLOCK_INNER * columns).enumerate() {
            let panel = &mut buffer[..right.len() / columns];
            for first_column in (0..columns).step_by(WIDTH) {
                let width = WIDTH.min(columns - first_column);
                for (panel_row, right_row) in panel.iter_mut().zip(right.chunks_exact(columns)) {
                    match right_row[first_column..].first_chunk() {
                        Some(elements) => *panel_row = *elements,
                        // The rest of the row keeps older elements, whose products are discarded.
                        None => panel_row[..width].copy_from_slice(&right_row[first_column..]),
                    }
                }
                let get_left_row = |row: usize| &left[row * inner + block_index * BLOCK_INNER..][..panel.len()];
                let mut add_to_row = |row: usize, sums: &[Fp; WIDTH]| {
                    let output_row = &mut output[row * columns + first_column..][..width];
                    match output_row.first_chunk_mut::<WIDTH>() {
                        Some(elements) => *elements = std::array::from_fn(|index| elements[index] + sums[index]),
                        None => add_assign(output_row, &sums[..width]),
                    }
                };
                let tiled_row_count = row_count - row_count % ROWS;
                for first_row in (0..tiled_row_count).step_by(ROWS) {
                    let tile = multiply_rows(std::array::from_fn(|offset| get_left_row(first_row + offset)), panel);
                    for (offset, sums) in tile.iter().enumerate() {
                        add_to_row(first_row + offset, sums);
                    }
                }
                for row in tiled_row_count..row_count {
                    add_to_row(row, &multiply_row([get_left_row(row)], panel)[0]);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate_elements;

    fn list_kernels() -> Vec<fn(Operands<'_>)> {
        let dispatch = |Operands { left, right, output, inner, columns }: Operands<'_>| {
            multiply_matrices(left, right, output, left.len() / inner, inner, columns);
        };
        let kernels = [dispatch, multiply_portably, multiply_by_columns].into_iter();
        #[cfg(target_arch = "x86_64")]
        let kernels = kernels.chain(crate::kernels::tile_x86::iter_supported_kernels());
        kernels.collect()
    }

    #[test]
    fn every_kernel_matches_the_definition_on_random_and_maximal_elements() {
        let small_shapes = (0..400).map(|index| (1 + index % 19, 1 + index % 23, 1 + index % 37));
        for (rows, inner, columns) in small_shapes.chain([(515, 259, 18), (9, 1030, 33), (2, 600, 50), (5, 99, 3)]) {
            let lengths = [rows * inner, inner * columns, rows * columns];
            let random_operands = lengths.map(|length| generate_elements(length, length));
            for [left, right, initial] in [random_operands, lengths.map(|length| vec![-Fp::ONE; length])] {
                let compute_element = |index: usize| {
                    let terms =
                        (0..inner).map(|k| left[index / columns * inner + k] * right[k * columns + index % columns]);
                    initial[index] + terms.sum()
                };
                let expected: Vec<Fp> = (0..initial.len()).map(compute_element).collect();
                for (kernel_index, multiply) in list_kernels().into_iter().enumerate() {
                    let mut output = initial.clone();
                    multiply(Operands { left: &left, right: &right, output: &mut output, inner, columns });
                    assert!(output == expected, "kernel {kernel_index} is wrong at {rows} x {inner} x {columns}");
                }
            }
        }
    }

    #[test]
    fn sum_equal_to_the_modulus_is_reduced_to_zero() {
        let (left, right) = ([Fp::ONE, -Fp::ONE].repeat(9), [Fp::ONE; 2 * 17]);
        for multiply in list_kernels() {
            let mut output = [Fp::ZERO; 9 * 17];
            multiply(Operands { left: &left, right: &right, output: &mut output, inner: 2, columns: 17 });
            assert_eq!(output, [Fp::ZERO; 9 * 17]);
        }
    }
}
