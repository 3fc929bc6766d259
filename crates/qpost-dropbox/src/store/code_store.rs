//! This server's shares of the dropbox rows in one code.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_field::Fp;
use qpost_runtime::Disk;

use super::index::Index;
use super::segment::{Geometry, SEGMENT_ROWS, Segment, list_segments, split_by_segment};
use crate::DropboxError;

/// The largest chunk that [`CodeStore::read_rows`] visits, unless one row is larger. It fits in an L2 cache.
const CHUNK_BYTES: usize = 256 << 10;

/// This server's shares of the dropbox rows in one code. Clones share their state.
///
/// [`Self::count_missing_rows`] never waits for the disk. The other methods block.
#[derive(Clone)]
pub struct CodeStore(Arc<Store>);

struct Store {
    disk: Arc<dyn Disk>,
    geometry: Geometry,
    /// Never held during disk I/O.
    index: Mutex<Index>,
    /// Whether the code may have files. The lock serializes changes to them.
    has_files: Mutex<bool>,
}

impl CodeStore {
    pub(super) fn open(disk: Arc<dyn Disk>, geometry: Geometry) -> Result<Self, DropboxError> {
        let index = Mutex::new(Index::load(&*disk, geometry)?);
        let has_files = Mutex::new(!disk.list_files(&geometry.get_directory())?.is_empty());
        Ok(Self(Arc::new(Store { disk, geometry, index, has_files })))
    }

    /// Durably stores consecutive committed `rows`, each in group-major order. Skips rows that are already held or
    /// have left retention.
    pub fn write_rows(&self, first_row: u64, rows: &[Vec<Fp>]) -> Result<(), DropboxError> {
        self.write_numbered_rows((first_row..u64::MAX).zip(rows.iter().map(Vec::as_slice)))
    }

    /// Like [`Self::write_rows`], for rows with any numbers below `u64::MAX`.
    pub(crate) fn write_numbered_rows<'a>(
        &self,
        rows: impl Iterator<Item = (u64, &'a [Fp])>,
    ) -> Result<(), DropboxError> {
        let Store { disk, geometry, index, has_files } = &*self.0;
        let mut has_files = has_files.lock();
        let mut updated_index = index.lock().clone();
        let (mut segments, mut written_rows) = (BTreeMap::new(), Vec::new());
        for (row, elements) in rows {
            let (found, expected) = (elements.len(), geometry.get_row_elements());
            if found != expected {
                return Err(DropboxError::InvalidRowLength { found, expected });
            }
            if row < updated_index.first_row || updated_index.held_rows.contains(&row) {
                continue;
            }
            *has_files = true;
            let segment = match segments.entry(row / SEGMENT_ROWS) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(Segment::open(&**disk, *geometry, row / SEGMENT_ROWS)?),
            };
            segment.write_row(row, elements)?;
            written_rows.push(row..row + 1);
        }
        if written_rows.is_empty() {
            return Ok(());
        }
        // The index lists a row only after the row is durable.
        segments.values().try_for_each(Segment::sync)?;
        updated_index.held_rows.extend(written_rows.iter().cloned());
        updated_index.save(&**disk, *geometry)?;
        // A reader may have marked other rows as missing since the copy was taken.
        index.lock().held_rows.extend(written_rows);
        Ok(())
    }

    /// Calls `visit(first_row, elements)` for chunks of consecutive whole rows, in ascending order.
    ///
    /// If a row is missing, nothing is visited. If a row is corrupt, no later row is visited, and every corrupt row
    /// of `rows` is marked as missing, so that repair replaces them all at once.
    pub fn read_rows(&self, rows: Range<u64>, visit: &mut dyn FnMut(u64, &[Fp])) -> Result<(), DropboxError> {
        let Store { disk, geometry, index, .. } = &*self.0;
        if let Some(gap) = index.lock().find_gaps(rows.clone()).first() {
            return Err(DropboxError::MissingRow(gap.start));
        }
        let chunk_rows = (CHUNK_BYTES / geometry.get_row_bytes()).max(1);
        let (mut chunk, mut first_corrupt_row) = (Vec::new(), None);
        for (segment_index, part) in split_by_segment(rows) {
            let mut segment = Segment::open(&**disk, *geometry, segment_index)?;
            for first_row in part.clone().step_by(chunk_rows) {
                chunk.clear();
                for row in (first_row..part.end).take(chunk_rows) {
                    if let Err(error) = segment.read_row(row, &mut chunk) {
                        index.lock().held_rows.remove(row..row + 1);
                        if first_corrupt_row.is_none() {
                            tracing::warn!(row, %error, "a dropbox row is corrupt on disk");
                            first_corrupt_row = Some(row);
                        }
                    }
                }
                if first_corrupt_row.is_none() {
                    visit(first_row, &chunk);
                }
            }
        }
        first_corrupt_row.map_or(Ok(()), |row| Err(DropboxError::CorruptRow(row)))
    }

    /// Returns how many of `rows` this server does not hold.
    pub fn count_missing_rows(&self, rows: Range<u64>) -> u64 {
        self.0.index.lock().find_gaps(rows).iter().map(|gap| gap.end - gap.start).sum()
    }

    /// Forgets the rows below `first_row`, and deletes the segment files that hold no other slot. It needs no free
    /// space, and touches the disk only when `first_row` enters another segment. The rest of a partly retained
    /// segment can count as held again after a restart.
    pub fn remove_rows_before(&self, first_row: u64) -> Result<(), DropboxError> {
        let Store { disk, geometry, index, has_files } = &*self.0;
        let has_files = has_files.lock();
        let previous_first_row = index.lock().first_row;
        if first_row <= previous_first_row {
            return Ok(());
        }
        index.lock().held_rows.remove(0..first_row);
        let first_segment = first_row / SEGMENT_ROWS;
        if *has_files && first_segment > previous_first_row / SEGMENT_ROWS {
            for segment_index in list_segments(&**disk, *geometry)?.into_iter().filter(|&index| index < first_segment) {
                disk.remove_file(&geometry.get_segment_name(segment_index))?;
            }
        }
        index.lock().first_row = first_row;
        Ok(())
    }

    /// Deletes all files. The index goes first, so that a crash leaves segments from which it is rebuilt.
    pub(super) fn remove_all_rows(&self) -> Result<(), DropboxError> {
        let Store { disk, geometry, index, has_files } = &*self.0;
        let mut has_files = has_files.lock();
        if *has_files {
            index.lock().held_rows.clear();
            disk.remove_file(&geometry.get_index_name())?;
            disk.list_files(&geometry.get_directory())?.iter().try_for_each(|name| disk.remove_file(name))?;
            *has_files = false;
        }
        Ok(())
    }

    /// Returns the elements of `row`, or `None` if it is missing or unreadable.
    pub(crate) fn read_row(&self, row: u64) -> Option<Vec<Fp>> {
        let mut elements = Vec::new();
        self.read_rows(row..row.checked_add(1)?, &mut |_, chunk| elements.extend_from_slice(chunk)).ok()?;
        Some(elements)
    }

    /// Returns whether this server holds `row`.
    pub(crate) fn has_row(&self, row: u64) -> bool {
        self.0.index.lock().held_rows.contains(&row)
    }

    /// Returns the missing parts of `rows` that are within retention, in ascending order.
    pub fn find_missing_rows(&self, rows: Range<u64>) -> Vec<Range<u64>> {
        self.0.index.lock().find_retained_gaps(rows)
    }

    pub(crate) fn get_geometry(&self) -> Geometry {
        self.0.geometry
    }
}
