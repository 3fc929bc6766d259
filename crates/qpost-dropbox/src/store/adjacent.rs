//! A copy of the held rows that share a disk page with the latest write. A power loss can garble such a page.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use qpost_protocol::codec::{decode_record, encode_record};
use qpost_runtime::{DISK_PAGE_BYTES, Disk};

use super::geometry::Geometry;
use super::index::Index;
use super::segment::{Segment, decode_row, list_segments};

const ADJACENT_ROWS_VERSION: u8 = 1;

type RowContents = BTreeMap<u64, Bytes>;

fn get_file_name(geometry: Geometry) -> String {
    geometry.get_directory() + "adjacent-rows"
}

/// Extends `rows`, which lie in one segment, to all rows that have a part of their slot in the same pages.
fn extend_to_pages(geometry: Geometry, rows: &Range<u64>) -> Range<u64> {
    let (slot_bytes, page_bytes) = (geometry.get_slot_bytes() as u64, DISK_PAGE_BYTES as u64);
    let first_row = rows.start - rows.start % geometry.get_segment_rows();
    let start_offset = (rows.start - first_row) * slot_bytes / page_bytes * page_bytes;
    let end_offset = ((rows.end - first_row) * slot_bytes).next_multiple_of(page_bytes);
    let end_slot = end_offset.div_ceil(slot_bytes).min(geometry.get_segment_rows());
    first_row + start_offset / slot_bytes..first_row.saturating_add(end_slot)
}

/// Durably copies the rows of `index` that share a page with one of `written_rows`, each of which lies in one segment.
/// It overwrites the previous copy, whose write is durable.
pub(super) fn save_adjacent_rows(
    disk: &dyn Disk,
    geometry: Geometry,
    index: &Index,
    written_rows: &[Range<u64>],
) -> io::Result<()> {
    let mut contents = RowContents::new();
    for rows in written_rows.iter().map(|rows| extend_to_pages(geometry, rows)) {
        for held_rows in index.held_rows.overlapping(&rows) {
            let segment = Segment::open(disk, geometry, rows.start / geometry.get_segment_rows())?;
            segment.visit_slots(held_rows.start.max(rows.start)..held_rows.end.min(rows.end), |row, content| {
                contents.extend(content.map(|content| (row, Bytes::copy_from_slice(content))));
            });
        }
    }
    let (file, record) = (disk.open_file(&get_file_name(geometry))?, encode_record(ADJACENT_ROWS_VERSION, &contents));
    file.write_at(0, &record)?;
    file.set_length(record.len() as u64)?;
    file.sync()
}

/// Writes back the copied rows whose slots are damaged. A copy that is torn belongs to a write that never started.
pub(super) fn restore_adjacent_rows(disk: &dyn Disk, geometry: Geometry) -> io::Result<()> {
    let record = disk.read_file(&get_file_name(geometry))?.unwrap_or_default();
    let contents: RowContents = decode_record(ADJACENT_ROWS_VERSION, &record).unwrap_or_default();
    for (segment_index, rows) in list_segments(disk, geometry)? {
        for (&row, content) in contents.range(rows) {
            let Some(segment) = Segment::open_or_remove(disk, geometry, segment_index)? else { break };
            let mut is_intact = false;
            segment.visit_slots(row..row + 1, |_, content| is_intact = content.is_some());
            let elements = Vec::from_iter(decode_row(content));
            if !is_intact && elements.len() == geometry.get_row_elements() {
                segment.write_rows(row, &elements)?;
                segment.sync()?;
            }
        }
    }
    Ok(())
}
