//! The order in which a server repairs rows, and the codes from which it repairs them.

use std::ops::Range;

use qpost_protocol::ServerId;
use qpost_protocol::code::DropboxCodes;
use qpost_protocol::parameters::WINDOW_ROWS;
use twox_hash::XxHash3_64;

use super::RepairView;

/// Returns whether all servers obtain their share of `row` with `code_lanes` by re-encoding.
pub(super) fn is_reencoded(codes: &DropboxCodes, code_lanes: usize, row: u64) -> bool {
    codes.is_reencoding() && code_lanes == codes.target_lanes && row < codes.first_target_row
}

/// Returns the stored codes, starting with the likeliest source of a share of `row` with `code_lanes`.
pub(super) fn list_source_lanes(codes: &DropboxCodes, code_lanes: usize, row: u64) -> Vec<usize> {
    let mut sources = Vec::from_iter(codes.stored_lanes.iter().copied());
    sources.sort_by_key(|&lanes| (is_reencoded(codes, lanes, row), lanes != code_lanes, lanes != codes.polled_lanes));
    sources
}

/// Splits the retained rows into ranges, in the order in which `server` repairs them with `code_lanes`. Each range is
/// repaired newest first.
///
/// All servers re-encode at the same time. Each starts every window at another row, so that their requests reach
/// all decoders evenly.
pub(super) fn list_repair_ranges(view: &RepairView, code_lanes: usize, server: ServerId) -> Vec<Range<u64>> {
    let Range { start, end } = view.rows;
    let is_reencoding = is_reencoded(&view.codes, code_lanes, start);
    let mut window_end = if is_reencoding { view.codes.first_target_row.min(end) } else { start };
    let mut ranges = Vec::from_iter(Some(window_end..end));
    let offset = XxHash3_64::oneshot(&server.0.to_le_bytes());
    while window_end > start {
        let window_start = window_end.saturating_sub(WINDOW_ROWS).max(start);
        let pivot = window_start + offset % (window_end - window_start);
        ranges.extend([window_start..pivot, pivot..window_end]);
        window_end = window_start;
    }
    ranges
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn servers_reencode_every_row_once_and_start_at_different_rows() {
        let codes =
            DropboxCodes { polled_lanes: 1, target_lanes: 2, stored_lanes: [1, 2].into(), first_target_row: 12_000 };
        let view = RepairView { rows: 50..12_010, members: Default::default(), threshold: 2, codes };
        let mut first_rows = BTreeSet::new();
        for server in (0..20).map(ServerId) {
            assert_eq!(list_repair_ranges(&view, 1, server), std::slice::from_ref(&view.rows));
            let mut rows = Vec::from_iter(list_repair_ranges(&view, 2, server).into_iter().flat_map(Iterator::rev));
            first_rows.insert(rows[10]);
            rows.sort_unstable();
            assert!(rows.into_iter().eq(view.rows.clone()));
        }
        assert_eq!(first_rows.len(), 20);
        assert_eq!([11_999, 12_000].map(|row| list_source_lanes(&view.codes, 2, row)), [[1, 2], [2, 1]]);
    }
}
