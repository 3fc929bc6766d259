//! Decodes the published cells from the servers' shares of the dropbox. Anybody can, since the rows are public.

use std::collections::BTreeMap;

use qpost_field::{Fp, Matrix, compute_interpolation_matrix, get_lane_points, get_party_point};
use qpost_protocol::ClientId;
use qpost_protocol::code::Code;
use qpost_protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT};
use qpost_protocol::table::{CommitLines, Entry};

type SharesByServer = BTreeMap<usize, Vec<Fp>>;

/// The shares of each range of rows by its first row and code, or `None` once it is decoded.
#[derive(Default)]
pub(crate) struct RowDecoder(BTreeMap<(u64, Code), Option<SharesByServer>>);

/// What one commit has published.
pub(crate) struct PublishedCommit {
    /// The concatenated bodies.
    pub bodies: Vec<Fp>,
    /// Each entry of the sender table, after the rank of its line and its sender.
    pub entries: Vec<(u8, ClientId, Entry)>,
}

impl RowDecoder {
    /// Adds the `shares` of `server`. Returns the commit when it is first determined.
    pub fn add_shares(
        &mut self,
        server: usize,
        code: Code,
        first_row: u64,
        lines: CommitLines,
        shares: &[Fp],
    ) -> Option<PublishedCommit> {
        let entry = self.0.entry((first_row, code)).or_insert_with(|| Some(BTreeMap::new()));
        entry.as_mut()?.insert(server, shares.to_vec());
        let all_shares = entry.take_if(|all_shares| all_shares.len() == code.get_lanes())?;
        let points = Vec::from_iter(all_shares.keys().map(|&server| get_party_point(server as u16)));
        let shares = Matrix::from_vec(points.len(), shares.len(), all_shares.into_values().flatten().collect());
        let mut bodies = code
            .extract_cells(&compute_interpolation_matrix(&points, &get_lane_points(points.len())).multiply(&shares));
        let line_cells = bodies.split_off(bodies.len() - lines.get_row_count() as usize * COLUMN_COUNT * BODY_ELEMENTS);
        Some(PublishedCommit { bodies, entries: lines.read_entries(&line_cells) })
    }
}
