//! Random sharings of zero, which hide everything but the lanes of an opened product.

use qpost_field::{Fp, dot_product};

use super::Request;
use crate::tensor::evaluate_vanishing_polynomial;
use crate::{Layout, Tensor};

/// Returns the exponents s of the terms x^s q(x) of a zero mask. Consecutive ones differ by at most
/// `lanes`, the entropy that each q keeps when `threshold` of its shares are known.
fn get_mask_shifts(lanes: usize, threshold: usize) -> Vec<u64> {
    let Some(last_shift) = threshold.checked_sub(1) else { return Vec::new() };
    (0..last_shift).step_by(lanes).chain([last_shift]).map(|shift| shift as u64).collect()
}

/// Requests the random sharings from which [`build_zero_mask`] builds a mask of `shape`.
pub(crate) fn request_zero_mask([planes, rows, columns]: [usize; 3], lanes: usize, threshold: usize) -> Request {
    Request::randomize([planes, rows * get_mask_shifts(lanes, threshold).len().max(1), columns], lanes)
}

/// Builds random sharings of zero with the degree of a product. Their lanes are zero by construction,
/// so no dealer can add an error to a masked value.
pub(crate) fn build_zero_mask(randomness: &Tensor, threshold: usize, point: Fp) -> Tensor {
    let layout = randomness.get_layout();
    let vanishing = evaluate_vanishing_polynomial(layout.get_lane_range(), point);
    let weights: Vec<Fp> =
        get_mask_shifts(layout.lanes, threshold).into_iter().map(|shift| vanishing * point.pow(shift)).collect();
    let layout = Layout { row_count: layout.row_count / weights.len().max(1), degree: 2 * layout.degree, ..layout };
    Tensor::from_fn(layout, |tile, plane, row| {
        dot_product(&weights, &randomness.get_plane(tile, plane)[row * weights.len()..][..weights.len()])
    })
}
