//! Vector and matrix kernels that select an instruction set at run time.

mod product;
#[cfg(target_arch = "x86_64")]
mod tile_x86;
mod vector;

pub use product::multiply_matrices;
pub(crate) use vector::{WINDOW_CHUNK_LENGTH, apply_and_extend_products, combine_windows, multiply_by_differences};
pub use vector::{add_assign, add_products, add_scaled, dot_product};

/// The products that can be added to a result of [`fold_bits`](crate::element::fold_bits) without
/// overflow of 64 bits: 4 * (2^31 - 2)^2 is below 2^64 - 2^34.
const PRODUCTS_PER_FOLD: usize = 4;
