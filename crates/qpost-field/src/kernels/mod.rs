//! Vector and matrix kernels that select an instruction set at run time.

mod product;
mod vector;

pub use product::multiply_matrices;
pub(crate) use vector::multiply_by_differences;
pub use vector::{add_assign, add_products, add_scaled, dot_product};
