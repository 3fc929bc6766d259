//! The AVX2 and AVX-512 tile kernels of the matrix product.
//!
//! A vector holds one panel row. Its even and odd elements are multiplied separately into 64-bit
//! sums, which are folded after every fourth product and reduced once per tile.

#![allow(unsafe_code)]

use super::product::Operands;

/// Iterates over the kernels that this processor supports, fastest first.
pub(super) fn iter_supported_kernels() -> impl Iterator<Item = fn(Operands<'_>)> {
    avx512::select_kernel().into_iter().chain(avx2::select_kernel())
}

macro_rules! define_kernel {
    ($module:ident, $feature:tt, $vector:ident, width: $width:literal, rows: $rows:literal,
     $broadcast_32:ident, $broadcast_64:ident, $multiply:ident, $add:ident, $and:ident, $shift_left:ident,
     $shift_right:ident, $subtract_32:ident, $minimum_32:ident) => {
        mod $module {
            use std::arch::x86_64::*;
            use std::mem::transmute;

            use crate::Fp;
            use crate::kernels::PRODUCTS_PER_FOLD;
            use crate::kernels::product::{Operands, multiply_blocks};

            type PanelRow = [Fp; $width];

            pub(super) fn select_kernel() -> Option<fn(Operands<'_>)> {
                // SAFETY: the function is returned only if the processor has the target feature.
                is_x86_feature_detected!($feature).then_some(|operands| unsafe { multiply_operands(operands) })
            }

            #[target_feature(enable = $feature)]
            fn multiply_operands(operands: Operands<'_>) {
                multiply_blocks(
                    operands,
                    |left_rows, panel| multiply_tile::<$rows>(left_rows, panel),
                    |left_rows, panel| multiply_tile::<1>(left_rows, panel),
                );
            }

            #[target_feature(enable = $feature)]
            fn multiply_tile<const ROWS: usize>(left_rows: [&[Fp]; ROWS], panel: &[PanelRow]) -> [PanelRow; ROWS] {
                assert!(left_rows.iter().all(|row| row.len() == panel.len()));
                let mut sums = [[$broadcast_64(0); 2]; ROWS];
                let (groups, remainder) = panel.as_chunks::<PRODUCTS_PER_FOLD>();
                for (group_index, group) in groups.iter().enumerate() {
                    // SAFETY: `group` lies within `panel`, which is as long as each left row.
                    unsafe { add_group(&mut sums, &left_rows, group_index * PRODUCTS_PER_FOLD, group) };
                }
                // SAFETY: `remainder` is the end of `panel`, which is as long as each left row.
                unsafe { add_group(&mut sums, &left_rows, panel.len() - remainder.len(), remainder) };

                let mut tile = [[Fp::ZERO; $width]; ROWS];
                for (tile_row, [even, odd]) in tile.iter_mut().zip(sums) {
                    // After a second fold, each sum is below twice the modulus.
                    let merged = $add(fold_bits(even), $shift_left::<32>(fold_bits(odd)));
                    let reduced = $minimum_32(merged, $subtract_32(merged, $broadcast_32(Fp::MODULUS as i32)));
                    // SAFETY: `Fp` is a transparent `u32`, and each element is below the modulus.
                    *tile_row = unsafe { transmute::<$vector, PanelRow>(reduced) };
                }
                tile
            }

            /// Adds the products of at most `PRODUCTS_PER_FOLD` panel rows to `sums`, and folds them.
            ///
            /// # Safety
            /// Each left row must have at least `first_index + group.len()` elements.
            #[inline]
            #[target_feature(enable = $feature)]
            unsafe fn add_group<const ROWS: usize>(
                sums: &mut [[$vector; 2]; ROWS],
                left_rows: &[&[Fp]; ROWS],
                first_index: usize,
                group: &[PanelRow],
            ) {
                for (offset, &panel_row) in group.iter().enumerate() {
                    // SAFETY: `Fp` is a transparent `u32`, and every bit pattern is a vector.
                    let even = unsafe { transmute::<PanelRow, $vector>(panel_row) };
                    let odd = $shift_right::<32>(even);
                    for (sums, left_row) in sums.iter_mut().zip(left_rows) {
                        // SAFETY: the caller guarantees the length.
                        let factor = $broadcast_32(unsafe { left_row.get_unchecked(first_index + offset) }.0 as i32);
                        *sums = [$add(sums[0], $multiply(factor, even)), $add(sums[1], $multiply(factor, odd))];
                    }
                }
                for sum in sums.as_flattened_mut() {
                    *sum = fold_bits(*sum);
                }
            }

            #[inline]
            #[target_feature(enable = $feature)]
            fn fold_bits(sums: $vector) -> $vector {
                $add($and(sums, $broadcast_64(Fp::MODULUS.into())), $shift_right::<31>(sums))
            }
        }
    };
}

define_kernel! {
    avx512, "avx512f", __m512i, width: 16, rows: 6,
    _mm512_set1_epi32, _mm512_set1_epi64, _mm512_mul_epu32, _mm512_add_epi64, _mm512_and_si512, _mm512_slli_epi64,
    _mm512_srli_epi64, _mm512_sub_epi32, _mm512_min_epu32
}

define_kernel! {
    avx2, "avx2", __m256i, width: 8, rows: 3,
    _mm256_set1_epi32, _mm256_set1_epi64x, _mm256_mul_epu32, _mm256_add_epi64, _mm256_and_si256, _mm256_slli_epi64,
    _mm256_srli_epi64, _mm256_sub_epi32, _mm256_min_epu32
}
