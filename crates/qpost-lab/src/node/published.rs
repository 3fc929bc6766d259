//! Decodes the published cells from the servers' shares of the dropbox. Anybody can, since the rows are public.

use std::collections::BTreeMap;

use qpost_field::{Fp, Matrix, compute_interpolation_matrix, get_lane_points, get_party_point};
use qpost_protocol::code::Code;

type SharesByServer = BTreeMap<usize, Vec<Fp>>;

/// The shares of each range of rows by its first row and code, or `None` once it is decoded.
#[derive(Default)]
pub(crate) struct RowDecoder(BTreeMap<(u64, Code), Option<SharesByServer>>);

impl RowDecoder {
    /// Adds the `shares` of `server`. Returns the concatenated bodies when they are first determined.
    pub fn add_shares(&mut self, server: usize, code: Code, first_row: u64, shares: &[Fp]) -> Option<Vec<Fp>> {
        let entry = self.0.entry((first_row, code)).or_insert_with(|| Some(BTreeMap::new()));
        entry.as_mut()?.insert(server, shares.to_vec());
        let all_shares = entry.take_if(|all_shares| all_shares.len() == code.get_lanes())?;
        let points = Vec::from_iter(all_shares.keys().map(|&server| get_party_point(server as u16)));
        let shares = Matrix::from_vec(points.len(), shares.len(), all_shares.into_values().flatten().collect());
        Some(
            code.extract_cells(
                &compute_interpolation_matrix(&points, &get_lane_points(points.len())).multiply(&shares),
            ),
        )
    }
}
