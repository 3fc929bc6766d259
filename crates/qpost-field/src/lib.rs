#![doc = include_str!("../README.md")]

mod decoding;
pub mod dense;
mod element;
mod encoding;
mod interpolation;
mod kernels;
mod matrix;
mod polynomial;
mod prf;
mod roots;
mod weighted_sums;

pub use decoding::{compute_parity_matrix, locate_errors, locate_errors_from_syndromes};
pub use element::{Fp, batch_invert};
pub use encoding::{Elements, FieldError, decode_elements, encode_elements, pack_bytes, unpack_bytes};
pub use interpolation::{
    PackedDealer, compute_interpolation_matrix, get_lane_point, get_lane_points, get_party_point, invert_vandermonde,
    multiply_differences,
};
pub use kernels::{add_assign, add_products, add_scaled, dot_product, multiply_matrices};
pub use matrix::Matrix;
pub use polynomial::multiply_linear_factors;
pub use prf::Prf;
pub use roots::find_roots_from_power_sums;
pub use weighted_sums::{Term, add_weighted_powers, decode_weighted_sums};

/// Returns `count` pseudorandom elements that depend only on `seed`.
#[cfg(test)]
fn generate_elements(seed: usize, count: usize) -> Vec<Fp> {
    Prf::new(&[0; 32], &seed.to_le_bytes()).take_elements(count)
}
