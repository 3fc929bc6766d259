//! The index pages of a scan, which it assembles from the first codewords of each row.

use std::ops::Range;

use qpost_field::{Fp, add_scaled};
use qpost_protocol::code::Code;
use qpost_protocol::index::{get_entry_codewords, get_page_length, get_page_rows};
use qpost_protocol::selector::get_entry_pair;
use qpost_protocol::window::{ResidueClass, StridedRange, intersect_rows};

use super::plan::PlannedFetch;
use super::scan::{BatchScan, ReplyShares};

/// Returns those of `stored_rows` that the pages of `fetch` list, with the entry of the first one's page.
pub(super) fn get_indexed_range(fetch: &PlannedFetch, stored_rows: &Range<u64>) -> StridedRange {
    let rows = intersect_rows(&fetch.header.window.get_indexed_rows(&fetch.scheme), stored_rows);
    let first_entry = fetch.header.window.find_page_entry(&fetch.scheme, rows.start).unwrap_or(0);
    StridedRange { class: ResidueClass::from_pass(1, 0), indices: rows, first_entry }
}

/// Adds the terms of the parts of pages that list `block_rows` to the `replies` of `scans`.
pub(super) fn scan_page_block(
    code: Code,
    block_rows: &Range<u64>,
    elements: &[Fp],
    scans: &[BatchScan<'_>],
    replies: &mut ReplyShares,
) {
    let (entry_codewords, page_length) = (get_entry_codewords(code), get_page_length(code));
    let entries_by_group = Vec::from_iter((0..code.get_group_count()).map(|group| {
        let rows = elements[group * code.get_group_codewords()..].chunks(code.get_row_elements());
        Vec::from_iter(rows.map(|row| &row[..entry_codewords])).concat()
    }));
    let get_offset = |row_count: u64| row_count as usize * entry_codewords;
    for scan in scans {
        let Some(reply) = scan.find_reply(code, replies) else { continue };
        let mut rows = intersect_rows(&scan.range.indices, block_rows);
        while !rows.is_empty() {
            let entry = scan.range.first_entry + rows.start / page_length - scan.range.indices.start / page_length;
            let ([low_index, high_index], page_rows) = (get_entry_pair(entry), get_page_rows(code, rows.start));
            let entries = &entries_by_group[scan.group]
                [get_offset(rows.start - block_rows.start)..get_offset(rows.end.min(page_rows.end) - block_rows.start)];
            let weight = scan.selector[low_index] * scan.selector[high_index];
            add_scaled(&mut reply[get_offset(rows.start - page_rows.start)..][..entries.len()], weight, entries);
            rows.start = page_rows.end;
        }
    }
}
