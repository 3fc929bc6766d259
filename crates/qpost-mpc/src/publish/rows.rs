//! The encoding of the kept bodies as rows of the dropbox.

use qpost_field::{Fp, Matrix, compute_interpolation_matrix, dot_product, get_lane_points};
use qpost_protocol::index::STAMP_INDEX;
use qpost_protocol::parameters::{BODY_ELEMENTS, CHECKSUM_ELEMENTS, STORED_CELL_ELEMENTS};
use qpost_protocol::position::{
    Position, compute_body_checksum, compute_code_weights, compute_position_checksum, get_code_points,
};

use crate::{Layout, Request, Tensor};

/// Requests the code shares `[group, w; lane]` of `bodies`, `[group, column; w]`. That reveals the bodies.
///
/// A reshare deals its secrets at the first lane points, so it is given each codeword's values at those.
pub(super) fn request_codewords(bodies: Tensor, group_count: usize) -> Request {
    let layout @ Layout { row_count: lanes, .. } = bodies.get_layout();
    let create_encoder = |group| compute_interpolation_matrix(&get_code_points(lanes, group), &get_lane_points(lanes));
    let encoders: Vec<Matrix> = (0..group_count).map(create_encoder).collect();
    let values = Tensor::from_fn(layout, |tile, group, lane| {
        dot_product(encoders[group % group_count].row(lane), bodies.get_plane(tile, group))
    });
    Request::transpose(values, lanes).without_privacy()
}

/// Adds the stamp and the code shares of the checksums to `codewords`, `[group, w; column]`, and splits them into rows.
pub(super) fn build_rows(
    codewords: &Tensor,
    positions: &[Position],
    group_count: usize,
    point: Fp,
    stamp: Fp,
) -> Vec<Vec<Fp>> {
    let Layout { plane_count, lanes, .. } = codewords.get_layout();
    let weights = Vec::from_iter((0..group_count).map(|group| compute_code_weights(lanes, group, point)));
    let mut rows = vec![Vec::new(); plane_count / group_count];
    for (group, positions) in positions.chunks(lanes).enumerate() {
        let (body, row) = (codewords.get_plane(0, group), &mut rows[group / group_count]);
        let position_checksums: Vec<_> = positions.iter().copied().map(compute_position_checksum).collect();
        let mut stored_cell = [Fp::ZERO; STORED_CELL_ELEMENTS];
        stored_cell[..BODY_ELEMENTS].copy_from_slice(body);
        // Every column has the same stamp, so its codeword is constant.
        stored_cell[STAMP_INDEX] = stamp;
        let body_checksum = compute_body_checksum(&stored_cell[..BODY_ELEMENTS]);
        stored_cell[BODY_ELEMENTS..].copy_from_slice(&body_checksum);
        for index in 0..CHECKSUM_ELEMENTS {
            let values: Vec<Fp> = position_checksums.iter().map(|checksum| checksum[index]).collect();
            stored_cell[BODY_ELEMENTS + index] += dot_product(&weights[group % group_count], &values);
        }
        row.extend(stored_cell);
    }
    rows
}
