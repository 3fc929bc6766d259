//! Elementwise kernels, which the compiler vectorizes once per instruction set.

use multiversion::multiversion;

use super::PRODUCTS_PER_FOLD;
use crate::Fp;
use crate::element::fold_bits;

/// [`combine_windows`] is fastest on outputs whose length is a multiple of this.
pub(crate) const WINDOW_CHUNK_LENGTH: usize = 16;

/// Returns the sum of the products of corresponding elements. Panics if the lengths differ.
#[multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
pub fn dot_product(left: &[Fp], right: &[Fp]) -> Fp {
    assert_eq!(left.len(), right.len(), "left and right differ in length");
    // Each term is below 2^32, so the sum cannot overflow within one chunk.
    const CHUNK_LENGTH: usize = 1 << 30;
    let mut total = Fp::ZERO;
    for (left, right) in left.chunks(CHUNK_LENGTH).zip(right.chunks(CHUNK_LENGTH)) {
        let mut sum = 0u64;
        for (left, right) in left.iter().zip(right) {
            sum = sum.wrapping_add(fold_bits(u64::from(left.0) * u64::from(right.0)));
        }
        total += Fp::from_u64(sum);
    }
    total
}

/// Computes `output[i] += factor * input[i]`. Panics if the lengths differ.
#[multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
pub fn add_scaled(output: &mut [Fp], factor: Fp, input: &[Fp]) {
    assert_eq!(output.len(), input.len(), "output and input differ in length");
    for (output, &input) in output.iter_mut().zip(input) {
        *output += factor * input;
    }
}

/// Computes `output[i] += left[i] * right[i]`. Panics if the lengths differ.
#[multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
pub fn add_products(output: &mut [Fp], left: &[Fp], right: &[Fp]) {
    assert!(output.len() == left.len() && left.len() == right.len(), "output, left and right differ in length");
    for ((output, &left), &right) in output.iter_mut().zip(left).zip(right) {
        *output += left * right;
    }
}

/// Computes `output[i] += input[i]`. Panics if the lengths differ.
#[multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
pub fn add_assign(output: &mut [Fp], input: &[Fp]) {
    assert_eq!(output.len(), input.len(), "output and input differ in length");
    for (output, &input) in output.iter_mut().zip(input) {
        *output += input;
    }
}

/// Computes `output[j] += sum(factors[i] * source[i * stride + j])`: a vector-matrix product if
/// `stride` is the row length, and a correlation if it is 1.
#[multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
pub(crate) fn combine_windows(output: &mut [Fp], factors: &[Fp], source: &[Fp], stride: usize) {
    if factors.is_empty() {
        return;
    }
    let (chunks, remainder) = output.as_chunks_mut::<WINDOW_CHUNK_LENGTH>();
    for (chunk_index, chunk) in chunks.iter_mut().enumerate() {
        combine_chunk(chunk, factors, &source[chunk_index * WINDOW_CHUNK_LENGTH..], stride);
    }
    let first_index = chunks.len() * WINDOW_CHUNK_LENGTH;
    if let Some(start) = (first_index + remainder.len()).checked_sub(WINDOW_CHUNK_LENGTH)
        && remainder.len() > 1
    {
        // One more chunk, which overlaps the previous one, is faster than single elements.
        let mut last_chunk = [Fp::ZERO; WINDOW_CHUNK_LENGTH];
        combine_chunk(&mut last_chunk, factors, &source[start..], stride);
        return remainder
            .iter_mut()
            .zip(&last_chunk[first_index - start..])
            .for_each(|(element, &sum)| *element += sum);
    }
    for (offset, element) in remainder.iter_mut().enumerate() {
        combine_chunk(std::array::from_mut(element), factors, &source[first_index + offset..], stride);
    }
}

#[inline(always)]
fn combine_chunk<const WIDTH: usize>(output: &mut [Fp; WIDTH], factors: &[Fp], source: &[Fp], stride: usize) {
    let mut sums = [0u64; WIDTH];
    let get_window = |index: usize| &source[index * stride..][..WIDTH];
    let (groups, remainder) = factors.as_chunks::<PRODUCTS_PER_FOLD>();
    for (group_index, group) in groups.iter().enumerate() {
        for (offset, &factor) in group.iter().enumerate() {
            add_wide_products(&mut sums, factor, get_window(group_index * PRODUCTS_PER_FOLD + offset));
        }
        for sum in &mut sums {
            *sum = fold_bits(*sum);
        }
    }
    for (offset, &factor) in remainder.iter().enumerate() {
        add_wide_products(&mut sums, factor, get_window(factors.len() - remainder.len() + offset));
    }
    for lane in 0..WIDTH {
        output[lane] += Fp::from_u64(sums[lane]);
    }
}

#[inline(always)]
fn add_wide_products<const WIDTH: usize>(sums: &mut [u64; WIDTH], factor: Fp, window: &[Fp]) {
    for lane in 0..WIDTH {
        sums[lane] = sums[lane].wrapping_add(u64::from(factor.0) * u64::from(window[lane].0));
    }
}

/// Computes `output[i] *= products[i]`, and then `products[i] *= points[i] - origin`.
#[multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
pub(crate) fn apply_and_extend_products(output: &mut [Fp], products: &mut [Fp], points: &[Fp], origin: Fp) {
    for ((output, product), &point) in output.iter_mut().zip(products).zip(points) {
        *output *= *product;
        *product *= point - origin;
    }
}

/// Computes `products[i] *= points[i] - origin`, and skips each factor that is zero.
#[multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
pub(crate) fn multiply_by_differences(products: &mut [Fp], points: &[Fp], origin: Fp) {
    for (product, &point) in products.iter_mut().zip(points) {
        *product *= Fp((point - origin).0.max(1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate_elements;

    #[test]
    fn window_combination_matches_scalar_arithmetic() {
        for (length, factor_count, stride) in (0..200).map(|index| (index % 37, index % 11, [1, 40][index % 2])) {
            let lengths = [length, factor_count, factor_count * stride + length];
            let random_inputs = lengths.map(|length| generate_elements(length, length));
            for [initial, factors, source] in [random_inputs, lengths.map(|length| vec![-Fp::ONE; length])] {
                let mut output = initial.clone();
                combine_windows(&mut output, &factors, &source, stride);
                for j in 0..length {
                    let sum: Fp = (0..factor_count).map(|i| factors[i] * source[i * stride + j]).sum();
                    assert_eq!(output[j], initial[j] + sum);
                }
            }
        }
    }

    #[test]
    fn kernels_match_scalar_arithmetic() {
        for length in (0..70).chain([1000]) {
            let random_inputs = [1, 2, 3].map(|seed| generate_elements(seed, length));
            for [initial, left, right] in [random_inputs, [(); 3].map(|()| vec![-Fp::ONE; length])] {
                assert_eq!(dot_product(&left, &right), (0..length).map(|i| left[i] * right[i]).sum());
                let mut output = initial.clone();
                add_scaled(&mut output, -Fp::new(2), &left);
                add_products(&mut output, &left, &right);
                add_assign(&mut output, &right);
                let expected = (0..length).map(|i| initial[i] - left[i] - left[i] + left[i] * right[i] + right[i]);
                assert_eq!(output, expected.collect::<Vec<_>>());
            }
        }
    }
}
