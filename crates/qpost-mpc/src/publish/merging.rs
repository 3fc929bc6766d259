//! Deals the two digits of the addresses as one sharing.
//!
//! The low digit has the l lane points that follow those of the high digit. A sharing times the vanishing polynomial of
//! the other's points is zero there, so the sum of both products holds both digits. It needs t + 2l dealers once, instead of
//! t + l twice.

use qpost_field::{Fp, batch_invert};

use crate::tensor::evaluate_vanishing_polynomial;
use crate::{Layout, Tensor};

/// Returns the layout of the merged sharings of two tensors, or `None` unless `low` has the lanes that follow those of `high`.
pub(crate) fn get_merged_layout([high, low]: [Layout; 2]) -> Option<Layout> {
    let (plane_count, lanes) = (high.plane_count.max(low.plane_count), 2 * high.lanes);
    (high.first_lane == 0 && low == Layout { plane_count: low.plane_count, first_lane: high.lanes, ..high }).then(
        || Layout::new([plane_count, high.row_count, high.get_tile_count() * lanes], lanes, high.degree + high.lanes),
    )
}

/// Returns the merged `tensors`, which has `layout`.
pub(super) fn merge_tensors([high, low]: [&Tensor; 2], layout: Layout, own_point: Fp) -> Tensor {
    let scaled = [(high, low), (low, high)].map(|(tensor, other)| {
        let scale = evaluate_vanishing_polynomial(other.get_layout().get_lane_range(), own_point);
        (tensor.slice_planes(0..layout.plane_count), scale)
    });
    Tensor::from_fn(layout, |tile, plane, row| {
        scaled.iter().map(|(tensor, scale)| *scale * tensor.get_share(tile, plane, row)).sum()
    })
}

/// Turns the transposition of the merged tensors of `layouts` into that of each.
pub(super) fn split_transposition(merged: &Tensor, [high, low]: [Layout; 2]) -> [Tensor; 2] {
    [(high, low), (low, high)].map(|(source @ Layout { plane_count, column_count, lanes, first_lane, .. }, other)| {
        let get_scale = |point| evaluate_vanishing_polynomial(other.get_lane_range(), point);
        let mut factors = Vec::from_iter(source.list_lane_points().into_iter().map(get_scale));
        batch_invert(&mut factors);
        Tensor::from_fn(Layout { plane_count, row_count: column_count, ..merged.get_layout() }, |tile, plane, row| {
            merged.get_share(tile, plane, row / lanes * 2 * lanes + first_lane + row % lanes) * factors[row % lanes]
        })
    })
}
