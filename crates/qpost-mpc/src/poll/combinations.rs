//! Random combinations that show whether the dealers of a transposition without surplus have dealt their true shares.
//!
//! Every value that is opened here is masked by a fresh sharing, or depends only on the dealers' errors.

use qpost_field::{Fp, Matrix, Prf, add_scaled, dot_product, multiply_matrices};

use super::merging::Transposition;
use crate::coin::{CHALLENGE_COUNT, draw_challenges};
use crate::layer::{Request, Shared};
use crate::tensor::evaluate_vanishing_polynomial;
use crate::{Layout, OpenedTensor, Tensor};

/// Returns one linear combination of the planes for each row of `weights`.
pub(super) fn combine_planes(tensor: &Tensor, weights: &Matrix) -> Tensor {
    let layout @ Layout { plane_count, row_count, .. } = tensor.get_layout();
    let mut combined = Tensor::zeros(Layout { plane_count: weights.row_count(), ..layout });
    let outputs = combined.get_shares_mut().chunks_mut(weights.row_count() * row_count);
    for (tile, output) in tensor.get_shares().chunks(plane_count * row_count).zip(outputs) {
        multiply_matrices(weights.as_slice(), tile, output, weights.row_count(), plane_count, row_count);
    }
    combined
}

/// Returns one sharing for each plane: the combination of its rows in all tiles by that row of `weights`.
fn combine_rows(tensor: &Tensor, weights: &Matrix) -> Tensor {
    let layout = tensor.get_layout();
    Tensor::from_fn(Layout { row_count: 1, column_count: layout.lanes, ..layout }, |_, plane, _| {
        let tile_weights = weights.row(plane).chunks(layout.row_count).enumerate();
        tile_weights.map(|(tile, weights)| dot_product(weights, tensor.get_plane(tile, plane))).sum()
    })
}

/// Returns [`CHALLENGE_COUNT`] sharings, which are zero if `checked` equals the combinations of `unchecked` by `weights`.
pub(super) fn compute_difference(checked: Shared, unchecked: &Shared, weights: &Matrix, stream: &mut Prf) -> Shared {
    let mut row_weights = draw_challenges(stream, checked.get_layout().get_share_count() / CHALLENGE_COUNT);
    // The fresh sharing masks the difference, so no coin may give it a weight of zero.
    (0..CHALLENGE_COUNT).for_each(|plane| row_weights[(plane, 0)] = Fp::ONE);
    checked.zip(unchecked.as_ref()).map(|(mut difference, unchecked)| {
        add_scaled(difference.get_shares_mut(), -Fp::ONE, combine_planes(unchecked, weights).get_shares());
        combine_rows(&difference, &row_weights)
    })
}

/// Divides `differences` by the vanishing polynomials of their lanes. The results have a degree below `threshold` if the
/// differences are zero. Otherwise no polynomial of that degree has more of their shares than a difference's degree.
pub(super) fn divide_differences(differences: &[Shared], threshold: usize, own_point: Fp) -> Shared {
    let layout = Layout::new([1, differences.len() * CHALLENGE_COUNT, 1], 1, threshold.saturating_sub(1));
    Shared::zip_all(differences.iter().map(Shared::as_ref)).map(|differences| {
        Tensor::from_fn(layout, |_, _, row| {
            let difference = differences[row / CHALLENGE_COUNT];
            let divisor = evaluate_vanishing_polynomial(difference.get_layout().get_lane_range(), own_point);
            difference.get_share(0, row % CHALLENGE_COUNT, 0)
                * divisor.inverse().expect("a server's point is no lane's")
        })
    })
}

/// Requests the random planes that mask the [`MaskedSums`] of a source with `layout`.
pub(super) fn request_mask(layout: Layout) -> Request {
    Request::randomize([CHALLENGE_COUNT, layout.row_count, layout.lanes], layout.lanes)
        .with_first_lane(layout.first_lane)
}

/// Returns `transposition` with the planes of `mask` before those of its source, which has one tile.
pub(super) fn prepend_mask(transposition: &Transposition, mask: &Shared) -> Transposition {
    let source = transposition.source.as_ref().zip(mask.as_ref()).map(|(source, mask)| {
        let layout = source.get_layout();
        let mut masked = Tensor::zeros(Layout { plane_count: CHALLENGE_COUNT + layout.plane_count, ..layout });
        masked.write_block(0, 0, mask);
        masked.write_block(CHALLENGE_COUNT, 0, source);
        masked
    });
    Transposition { source, ..*transposition }
}

/// Removes the planes of [`prepend_mask`] from the result of the transposition.
pub(super) fn remove_mask(result: Shared) -> Shared {
    let Layout { plane_count, row_count, .. } = result.get_layout();
    let get_source = |plane, row| Some((CHALLENGE_COUNT + plane, row));
    result.map(|result| result.gather_rows(plane_count - CHALLENGE_COUNT, row_count, get_source))
}

/// Combinations of a source with a mask and of its transposition, whose weighted lanes must have equal sums.
pub(super) struct MaskedSums {
    /// Those of the source, and those of the result. A mask hides one such pair only.
    pub sharings: [Shared; 2],
    /// The weights of the lanes of each, which are those of the rows of the other.
    lane_weights: [Matrix; 2],
}

impl MaskedSums {
    pub fn new(source: &Shared, result: &Shared, stream: &mut Prf) -> Self {
        let Layout { plane_count, row_count, lanes, .. } = source.get_layout();
        let [mut plane_weights, row_weights, lane_weights] =
            [plane_count, row_count, lanes].map(|length| draw_challenges(stream, length));
        for challenge in 0..CHALLENGE_COUNT {
            (0..CHALLENGE_COUNT)
                .for_each(|plane| plane_weights[(challenge, plane)] = Fp::new((challenge == plane).into()));
        }
        let sharings = [(source, &row_weights), (result, &lane_weights)].map(|(tensor, weights)| {
            tensor.as_ref().map(|tensor| combine_rows(&combine_planes(tensor, &plane_weights), weights))
        });
        Self { sharings, lane_weights: [lane_weights, row_weights] }
    }

    /// Returns whether the sums are equal. `opened` has the values of [`Self::sharings`].
    pub fn are_equal(&self, opened: &[OpenedTensor]) -> bool {
        let sum_lanes =
            |side: usize, plane| dot_product(self.lane_weights[side].row(plane), &opened[side].get_row(plane, 0));
        (0..CHALLENGE_COUNT).all(|plane| sum_lanes(0, plane) == sum_lanes(1, plane))
    }
}

#[cfg(test)]
mod tests {
    use qpost_protocol::ServerSet;

    use super::*;

    #[test]
    fn each_masked_sum_has_its_own_plane_of_the_mask() {
        let layout = Layout::new([CHALLENGE_COUNT, 1, 1], 1, 2);
        let create_tensor = |nonzero_plane| {
            let tensor = Tensor::from_fn(layout, |_, plane, _| Fp::new((Some(plane) == nonzero_plane).into()));
            Shared::new(layout, ServerSet::default(), Some(tensor))
        };
        for plane in 0..CHALLENGE_COUNT {
            let transposition = Transposition { source: create_tensor(None), first_lane: 0, lanes: 1 };
            let masked = prepend_mask(&transposition, &create_tensor(Some(plane))).source;
            for sums in MaskedSums::new(&masked, &masked, &mut Prf::new(&[1; 32], b"")).sharings {
                let sums = sums.into_held().unwrap();
                assert!((0..CHALLENGE_COUNT).all(|index| (sums.get_shares()[index] != Fp::ZERO) == (index == plane)));
            }
        }
    }
}
