//! The order in which a server repairs rows, and the encodings from which it repairs them.

use std::ops::Range;

use qpost_protocol::ServerId;
use qpost_protocol::code::Code;
use qpost_protocol::window::RECENT_CHUNKS;
use twox_hash::XxHash3_64;

use super::RepairView;
use super::message::{Span, get_chunk_rows};
use crate::Encoding;
use crate::store::split_rows;

/// The chunks within which the servers re-encode in different orders.
const ROTATION_CHUNKS: u64 = 4096;

/// The newest chunks do not wait for the rate limit: a server that missed a round needs them for the next polls.
pub(super) fn get_first_recent_row(view: &RepairView, code: Code) -> u64 {
    (view.rows.end / get_chunk_rows(code)).saturating_sub(RECENT_CHUNKS) * get_chunk_rows(code)
}

/// Returns whether all servers obtain their share of `row` in `encoding` by re-encoding.
pub(super) fn is_reencoded(view: &RepairView, encoding: Encoding, row: u64) -> bool {
    let is_target = encoding == Encoding::Striped(Code::from_lanes(view.codes.target_lanes));
    is_target && row < view.codes.first_target_row && view.list_encodings().len() > 1
}

/// Returns the stored encodings, starting with the likeliest source of a share of `span` in `code`.
pub(super) fn list_sources(view: &RepairView, code: Code, span: Span) -> Vec<Encoding> {
    let mut sources = view.list_encodings();
    sources.sort_by_key(|&source| {
        let is_reencoded = is_reencoded(view, source, span.get_rows().start);
        (is_reencoded, source != Encoding::Striped(code), source.get_lanes() != view.codes.polled_lanes)
    });
    sources
}

/// Splits the retained rows into ranges, in the order in which `server` repairs them in `code`. Each range is repaired
/// newest first.
///
/// All servers re-encode at the same time. Each starts every [`ROTATION_CHUNKS`] chunks at another one, so that their
/// requests reach all decoders evenly.
pub(super) fn list_repair_ranges(view: &RepairView, code: Code, server: ServerId) -> Vec<Range<u64>> {
    let (Range { start, end }, chunk_rows) = (view.rows.clone(), get_chunk_rows(code));
    let is_reencoding = is_reencoded(view, Encoding::Striped(code), start);
    let first_published_row = if is_reencoding { view.codes.first_target_row.min(end) } else { start };
    let mut ranges = Vec::from_iter(Some(first_published_row..end));
    let offset = XxHash3_64::oneshot(&server.0.to_le_bytes());
    for (_, part) in split_rows(start..first_published_row, ROTATION_CHUNKS * chunk_rows).rev() {
        let pivot = ((part.start + offset % (part.end - part.start)) / chunk_rows * chunk_rows).max(part.start);
        ranges.extend([part.start..pivot, pivot..part.end]);
    }
    ranges
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use qpost_protocol::code::DropboxCodes;

    use super::*;

    #[test]
    fn servers_reencode_every_row_once_and_start_at_different_rows() {
        let codes =
            DropboxCodes { polled_lanes: 1, target_lanes: 2, stored_lanes: [1, 2].into(), first_target_row: 16_000 };
        let view = RepairView::new(50..16_010, Default::default(), 2, codes);
        let ([old_code, new_code], mut first_rows) = ([1, 2].map(Code::from_lanes), BTreeSet::new());
        for server in (0..20).map(ServerId) {
            assert_eq!(list_repair_ranges(&view, old_code, server), std::slice::from_ref(&view.rows));
            let mut rows =
                Vec::from_iter(list_repair_ranges(&view, new_code, server).into_iter().flat_map(Iterator::rev));
            first_rows.insert(rows[10]);
            rows.sort_unstable();
            assert!(rows.into_iter().eq(view.rows.clone()));
        }
        assert_eq!(first_rows.len(), 20);
        let sources = [15_999, 16_000].map(|row| list_sources(&view, new_code, Span::from_rows(row..row + 1))[0]);
        assert_eq!(sources, [old_code, new_code].map(Encoding::Striped));
    }
}
