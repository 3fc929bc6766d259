//! The index: which slots of the segment files hold a row.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_protocol::codec::{DecodeError, decode_record, encode_record};
use qpost_runtime::Disk;
use rangemap::RangeSet;

use super::geometry::Geometry;
use super::segment::{Segment, list_segments};
use crate::DropboxError;

const INDEX_VERSION: u8 = 1;

/// The shape of the code, and the held rows.
type IndexContent = ((usize, usize), Vec<Range<u64>>);

fn decode_index(record: &[u8]) -> Result<IndexContent, DecodeError> {
    decode_record(INDEX_VERSION, record)
}

/// The rows that a server holds. Its size depends on the number of gaps, not of rows.
#[derive(Clone, Default)]
pub(super) struct Index {
    /// Rows below this one have left retention.
    pub first_row: u64,
    pub held_rows: RangeSet<u64>,
    /// The file's content when this index or a clone last read or wrote it.
    known_record: Arc<Mutex<Vec<u8>>>,
}

impl Index {
    /// Reads the index, or rebuilds it from the segments if it is absent or corrupt.
    pub fn load(disk: &dyn Disk, geometry: Geometry) -> Result<Self, DropboxError> {
        let segments = list_segments(disk, geometry)?;
        let record = disk.read_file(&geometry.get_index_name())?.unwrap_or_default();
        let (shape, ranges) = match decode_index(&record) {
            Ok(content) => content,
            Err(error @ DecodeError::UnsupportedVersion { .. }) => return Err(DropboxError::UnsupportedIndex(error)),
            Err(_) => return Ok(Self::rebuild(disk, geometry, segments)?),
        };
        if shape != geometry.get_shape() {
            let (column_count, code_lanes) = shape;
            return Err(DropboxError::ParameterMismatch { column_count, code_lanes });
        }
        let listed_rows: RangeSet<u64> = ranges.into_iter().filter(|range| !range.is_empty()).collect();
        let existing_slots: RangeSet<u64> = segments.into_iter().map(|(_, rows)| rows).collect();
        let held_rows = listed_rows.intersection(&existing_slots).collect();
        Ok(Self { first_row: 0, held_rows, known_record: Arc::new(record.into()) })
    }

    /// Only committed rows are ever written, so every slot with a valid checksum is correct.
    fn rebuild(disk: &dyn Disk, geometry: Geometry, segments: Vec<(u64, Range<u64>)>) -> io::Result<Self> {
        let mut index = Self::default();
        for (segment_index, rows) in segments {
            let Some(segment) = Segment::open_or_remove(disk, geometry, segment_index)? else { continue };
            // The page cache may hold writes of a process that was killed before it synced them.
            segment.sync()?;
            segment.visit_slots(rows, |row, content| index.held_rows.extend(content.map(|_| row..row + 1)));
        }
        if !index.held_rows.is_empty() {
            tracing::warn!("the dropbox index was absent or corrupt, and was rebuilt from the segment files");
            // A full disk must not prevent a start. The next write saves the index again.
            if let Err(error) = index.save(disk, geometry) {
                tracing::warn!(%error, "cannot save the rebuilt dropbox index");
            }
        }
        Ok(index)
    }

    /// Replaces the index file atomically. Fails if the file is another valid index, as after a mount over the
    /// directory, because its rows would be forgotten. The dropbox must then be opened again.
    pub fn save(&self, disk: &dyn Disk, geometry: Geometry) -> io::Result<()> {
        let (name, mut known_record) = (geometry.get_index_name(), self.known_record.lock());
        if let Ok(Some(record)) = disk.read_file(&name)
            && record != *known_record
            && decode_index(&record).is_ok()
        {
            return Err(io::Error::other(format!("{name} was replaced while the dropbox was open")));
        }
        let ranges: Vec<&Range<u64>> = self.held_rows.iter().collect();
        let record = encode_record(INDEX_VERSION, &(geometry.get_shape(), ranges));
        disk.replace_file(&name, &record).map(|()| *known_record = record)
    }

    /// Returns the parts of `rows` that are not held, in ascending order.
    pub fn find_gaps(&self, rows: Range<u64>) -> Vec<Range<u64>> {
        if rows.is_empty() { Vec::new() } else { self.held_rows.gaps(&rows).collect() }
    }

    /// Like [`Self::find_gaps`], without the rows that have left retention.
    pub fn find_retained_gaps(&self, rows: Range<u64>) -> Vec<Range<u64>> {
        self.find_gaps(rows.start.max(self.first_row)..rows.end)
    }
}
