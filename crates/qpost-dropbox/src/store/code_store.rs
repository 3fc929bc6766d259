//! This server's shares of the dropbox rows in one code.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_field::Fp;
use qpost_runtime::Disk;
use rangemap::RangeSet;

use super::adjacent::save_adjacent_rows;
use super::geometry::Geometry;
use super::index::Index;
use super::segment::{Segment, decode_row, list_segments, probe_volume, remove_segments_before, split_rows};
use crate::DropboxError;

/// This server's shares of the dropbox rows in one code.
///
/// The methods that test, count or list missing rows never wait for the disk. The others block.
pub struct CodeStore {
    disk: Arc<dyn Disk>,
    geometry: Geometry,
    /// Never held during disk I/O.
    index: Mutex<Index>,
    /// Whether the code may have files. The lock serializes changes to them.
    has_files: Mutex<bool>,
    /// The segment of the latest successful read, and its index. Scans and fingerprints read a segment in many parts.
    open_segment: Mutex<Option<(u64, Segment)>>,
}

impl CodeStore {
    /// `index` is `None` if the code has no files.
    pub(super) fn new(disk: Arc<dyn Disk>, geometry: Geometry, index: Option<Index>) -> Self {
        Self {
            disk,
            geometry,
            has_files: index.is_some().into(),
            index: index.unwrap_or_default().into(),
            open_segment: Mutex::default(),
        }
    }

    /// Durably stores the consecutive committed rows that are concatenated in `elements`. Skips rows that are already
    /// held or have left retention.
    pub fn write_rows(&self, first_row: u64, elements: &[Fp]) -> Result<(), DropboxError> {
        self.write_ranges([(first_row, elements)])
    }

    /// Like [`Self::write_rows`] for each of `ranges`, with one fsync for each segment.
    pub(crate) fn write_ranges<'a>(
        &self,
        ranges: impl IntoIterator<Item = (u64, &'a [Fp])>,
    ) -> Result<(), DropboxError> {
        let Self { disk, geometry, index, has_files, .. } = self;
        let (mut has_files, row_elements) = (has_files.lock(), geometry.get_row_elements());
        let (mut segments, mut writes) = (BTreeMap::new(), Vec::new());
        for (first_row, elements) in ranges {
            if !elements.len().is_multiple_of(row_elements) {
                return Err(DropboxError::InvalidRowLength { found: elements.len(), expected: row_elements });
            }
            let rows = first_row..first_row.saturating_add((elements.len() / row_elements) as u64);
            let gaps = index.lock().find_retained_gaps(rows).into_iter();
            for (segment_index, part) in gaps.flat_map(|gap| split_rows(gap, geometry.get_segment_rows())) {
                let [start, end] = [part.start, part.end].map(|row| (row - first_row) as usize * row_elements);
                writes.push((segment_index, part, &elements[start..end]));
            }
        }
        if writes.is_empty() {
            return Ok(());
        }
        *has_files = true;
        for &(segment_index, ..) in &writes {
            if let Entry::Vacant(entry) = segments.entry(segment_index) {
                let create_segment = || Segment::open(&**disk, *geometry, segment_index);
                entry.insert(self.open_or_forget_segment(segment_index)?.map_or_else(create_segment, Ok)?);
            }
        }
        let mut updated_index = index.lock().clone();
        let written_rows = Vec::from_iter(writes.iter().map(|(_, part, _)| part.clone()));
        save_adjacent_rows(&**disk, *geometry, &updated_index, &written_rows)?;
        for (segment_index, part, elements) in writes {
            segments[&segment_index].write_rows(part.start, elements)?;
        }
        // The index lists a row only after the row is durable.
        segments.values().try_for_each(Segment::sync)?;
        updated_index.held_rows.extend(written_rows.iter().cloned());
        updated_index.save(&**disk, *geometry)?;
        // A reader may have marked other rows as missing since the copy was taken.
        index.lock().held_rows.extend(written_rows);
        Ok(())
    }

    /// Durably replaces `rows` with zeros, whether or not they are held.
    pub(crate) fn zero_rows(&self, rows: Range<u64>) -> Result<(), DropboxError> {
        let zeros = vec![Fp::ZERO; rows.clone().count() * self.geometry.get_row_elements()];
        if self.read_rows(rows.clone()).is_ok_and(|elements| elements == zeros) {
            return Ok(());
        }
        self.index.lock().held_rows.remove(rows.clone());
        self.write_rows(rows.start, &zeros)
    }

    /// Returns the concatenated elements of `rows`, each of which has passed its checksum.
    ///
    /// If a row is corrupt, every corrupt row of its segment is marked as missing, so that repair replaces them at once.
    pub fn read_rows(&self, rows: Range<u64>) -> Result<Vec<Fp>, DropboxError> {
        if let Some(gap) = self.index.lock().find_gaps(rows.clone()).first() {
            return Err(DropboxError::MissingRow(gap.start));
        }
        let segment_rows = self.geometry.get_segment_rows();
        let mut elements = Vec::with_capacity(rows.clone().count() * self.geometry.get_row_elements());
        for (segment_index, part) in split_rows(rows, segment_rows) {
            let open_segment = self.open_segment.lock().take().filter(|(index, _)| *index == segment_index);
            let (segment, mut corrupt_row) = match open_segment {
                Some((_, segment)) => (segment, None),
                None => (self.open_held_segment(segment_index)?, None),
            };
            segment.visit_slots(part, |row, content| match content {
                Some(content) => elements.extend(decode_row(content)),
                None => _ = corrupt_row.get_or_insert(row),
            });
            if let Some(row) = corrupt_row {
                tracing::warn!(row, "a dropbox row is unreadable or fails its checksum");
                _ = self.forget_corrupt_rows(
                    segment_index,
                    segment_index * segment_rows..(segment_index + 1) * segment_rows,
                );
                return Err(DropboxError::CorruptRow(row));
            }
            *self.open_segment.lock() = Some((segment_index, segment));
        }
        Ok(elements)
    }

    /// Opens a segment for reading. If that fails because of the file, its rows count as missing.
    fn open_held_segment(&self, segment_index: u64) -> io::Result<Segment> {
        Segment::open(&*self.disk, self.geometry, segment_index).or_else(|error| {
            let _has_files = self.has_files.lock();
            self.open_or_forget_segment(segment_index)?.ok_or(error)
        })
    }

    /// Applies [`Segment::open_or_remove`], and forgets the rows of a removed segment. The caller locks `has_files`.
    fn open_or_forget_segment(&self, segment_index: u64) -> io::Result<Option<Segment>> {
        let segment = Segment::open_or_remove(&*self.disk, self.geometry, segment_index)?;
        if segment.is_none() {
            let segment_rows = self.geometry.get_segment_rows();
            self.index.lock().held_rows.remove(segment_index * segment_rows..(segment_index + 1) * segment_rows);
            *self.open_segment.lock() = None;
        }
        Ok(segment)
    }

    /// Forgets those of a segment's `rows` that are corrupt between two successful probes of the volume.
    fn forget_corrupt_rows(&self, segment_index: u64, rows: Range<u64>) -> io::Result<()> {
        // Without the lock, a row that is written meanwhile would be forgotten.
        let _has_files = self.has_files.lock();
        probe_volume(&*self.disk, self.geometry)?;
        // A handle from before an outage keeps failing after the volume is mounted again.
        let Some(segment) = self.open_or_forget_segment(segment_index)? else { return Ok(()) };
        let mut corrupt_rows = RangeSet::new();
        segment.visit_slots(rows, |row, content| corrupt_rows.extend(content.is_none().then_some(row..row + 1)));
        probe_volume(&*self.disk, self.geometry)?;
        corrupt_rows.into_iter().for_each(|rows| self.index.lock().held_rows.remove(rows));
        Ok(())
    }

    /// Returns whether this server holds all of `rows`.
    pub fn has_rows(&self, rows: Range<u64>) -> bool {
        self.count_missing_rows(rows) == 0
    }

    /// Returns how many of `rows` this server does not hold.
    pub fn count_missing_rows(&self, rows: Range<u64>) -> u64 {
        self.index.lock().find_gaps(rows).iter().map(|gap| gap.end - gap.start).sum()
    }

    /// Forgets the rows below `first_row`, and deletes the segment files that hold no other slot. It needs no free
    /// space, and touches the disk only when `first_row` enters another segment. The rest of a partly retained
    /// segment can count as held again after a restart.
    pub fn remove_rows_before(&self, first_row: u64) -> Result<(), DropboxError> {
        let Self { disk, geometry, index, has_files, .. } = self;
        let has_files = has_files.lock();
        let previous_first_row = index.lock().first_row;
        if first_row <= previous_first_row {
            return Ok(());
        }
        index.lock().held_rows.remove(0..first_row);
        let first_segment = first_row / geometry.get_segment_rows();
        if *has_files && first_segment > previous_first_row / geometry.get_segment_rows() {
            *self.open_segment.lock() = None;
            remove_segments_before(&**disk, *geometry, first_row)?;
        }
        index.lock().first_row = first_row;
        Ok(())
    }

    /// Durably deletes the rows from `first_row` on, so that other rows can take their numbers. A call that a crash has
    /// interrupted must be repeated.
    pub fn remove_rows_from(&self, first_row: u64) -> Result<(), DropboxError> {
        let Self { disk, geometry, index, has_files, .. } = self;
        let has_files = has_files.lock();
        if !*has_files || first_row == u64::MAX {
            return Ok(());
        }
        index.lock().held_rows.remove(first_row..u64::MAX);
        let updated_index = index.lock().clone();
        updated_index.save(&**disk, *geometry)?;
        // Neither the copy of adjacent rows nor a rebuilt index may bring a row back.
        save_adjacent_rows(&**disk, *geometry, &updated_index, &[])?;
        for (segment_index, rows) in list_segments(&**disk, *geometry)? {
            if rows.end > first_row
                && let Some(segment) = self.open_or_forget_segment(segment_index)?
            {
                segment.truncate_slots(first_row.max(rows.start))?;
            }
        }
        Ok(())
    }

    /// Deletes all files. The index goes first, so that a crash leaves segments from which it is rebuilt.
    pub(super) fn remove_all_rows(&self) -> Result<(), DropboxError> {
        let Self { disk, geometry, index, has_files, .. } = self;
        let mut has_files = has_files.lock();
        if *has_files {
            index.lock().held_rows.clear();
            *self.open_segment.lock() = None;
            disk.remove_file(&geometry.get_index_name())?;
            disk.list_files(&geometry.get_directory())?.iter().try_for_each(|name| disk.remove_file(name))?;
            *has_files = false;
        }
        Ok(())
    }

    /// Returns the missing parts of `rows` that are within retention, in ascending order.
    pub fn find_missing_rows(&self, rows: Range<u64>) -> Vec<Range<u64>> {
        self.index.lock().find_retained_gaps(rows)
    }
}
