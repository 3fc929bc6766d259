//! Segment files. Each has one fixed-size slot for each row of a range.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use qpost_field::{Fp, encode_elements};
use qpost_runtime::{Disk, File};

use super::geometry::{CHECKSUM_BYTES, Geometry};

/// The most bytes of one read, unless one slot is larger. They fit in an L2 cache.
const READ_BYTES: usize = 128 << 10;

/// An open segment file.
pub(super) struct Segment {
    file: Arc<dyn File>,
    geometry: Geometry,
}

impl Segment {
    /// Opens or creates the segment with `segment_index`.
    pub fn open(disk: &dyn Disk, geometry: Geometry, segment_index: u64) -> io::Result<Self> {
        Ok(Self { file: disk.open_file(&geometry.get_segment_name(segment_index))?, geometry })
    }

    /// Like [`Self::open`], but if that fails because of the file, removes it and returns `None`, so that repair replaces
    /// its rows. The caller must exclude other writers.
    pub fn open_or_remove(disk: &dyn Disk, geometry: Geometry, segment_index: u64) -> io::Result<Option<Self>> {
        let open_segment = || match Self::open(disk, geometry, segment_index) {
            Err(error) if !matches!(error.kind(), io::ErrorKind::ResourceBusy | io::ErrorKind::OutOfMemory) => {
                Ok(Err(error))
            }
            result => result.map(Ok),
        };
        if let Ok(segment) = open_segment()? {
            return Ok(Some(segment));
        }
        probe_volume(disk, geometry)?;
        let error = match open_segment()? {
            Ok(segment) => return Ok(Some(segment)),
            Err(error) => error,
        };
        probe_volume(disk, geometry)?;
        tracing::warn!(%error, "removing a dropbox segment that cannot be opened");
        disk.remove_file(&geometry.get_segment_name(segment_index)).map(|()| None)
    }

    fn get_slot_offset(&self, row: u64) -> u64 {
        row % self.geometry.get_segment_rows() * self.geometry.get_slot_bytes() as u64
    }

    /// Writes the slots of the rows that are concatenated in `elements`. They are durable only after [`Self::sync`].
    pub fn write_rows(&self, first_row: u64, elements: &[Fp]) -> io::Result<()> {
        let mut slots = Vec::new();
        for (row, elements) in (first_row..).zip(elements.chunks(self.geometry.get_row_elements())) {
            let start = slots.len();
            encode_elements(elements, &mut slots);
            slots.extend(self.geometry.compute_checksum(row, &slots[start..]));
            slots.resize(start + self.geometry.get_slot_bytes(), 0);
        }
        self.file.write_at(self.get_slot_offset(first_row), &slots)
    }

    /// Durably removes the slots from `first_row` on.
    pub fn truncate_slots(&self, first_row: u64) -> io::Result<()> {
        self.file.set_length(self.get_slot_offset(first_row).min(self.file.get_length()?))?;
        self.sync()
    }

    /// Makes all written rows durable.
    pub fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    /// Calls `visit(row, content)` for each of `rows`. The content is `None` if it is unreadable or fails its checksum.
    pub fn visit_slots(&self, rows: Range<u64>, mut visit: impl FnMut(u64, Option<&[u8]>)) {
        let (slot_bytes, row_bytes) =
            (self.geometry.get_slot_bytes(), self.geometry.get_row_elements() * size_of::<Fp>());
        let (mut buffer, part_rows) = (Vec::new(), (READ_BYTES / slot_bytes).max(1) as u64);
        for start in rows.clone().step_by(part_rows as usize) {
            let part = start..rows.end.min(start + part_rows);
            buffer.resize(part.clone().count() * slot_bytes, 0);
            let is_read = self.file.read_at(self.get_slot_offset(part.start), &mut buffer).is_ok();
            for (row, slot) in part.zip(buffer.chunks_mut(slot_bytes)) {
                // After a failed read, single slots may still be readable.
                let is_read = is_read || self.file.read_at(self.get_slot_offset(row), slot).is_ok();
                let (content, checksum) = slot.split_at(row_bytes);
                let is_intact = is_read && checksum[..CHECKSUM_BYTES] == self.geometry.compute_checksum(row, content);
                visit(row, is_intact.then_some(content));
            }
        }
    }
}

/// Fails during an outage of the whole volume, after which its rows are intact.
pub(super) fn probe_volume(disk: &dyn Disk, geometry: Geometry) -> io::Result<()> {
    let name = geometry.get_directory() + "probe";
    match disk.replace_file(&name, &[1]) {
        Err(error) if qpost_runtime::is_disk_full(&error) => Ok(()),
        result => result.and_then(|()| disk.remove_file(&name)),
    }
}

/// Returns the indices of the segments on `disk`, each with the rows that have a slot in it.
pub(super) fn list_segments(disk: &dyn Disk, geometry: Geometry) -> io::Result<Vec<(u64, Range<u64>)>> {
    let (prefix, segment_rows) = (geometry.get_segment_prefix(), geometry.get_segment_rows());
    let parse_name = |name: &String| {
        let index: u64 = name.strip_prefix(&prefix)?.parse().ok()?;
        (index < u64::MAX / segment_rows).then(|| (index, index * segment_rows..(index + 1) * segment_rows))
    };
    Ok(disk.list_files(&prefix)?.iter().filter_map(parse_name).collect())
}

/// Deletes the segments that have no slot from `first_row` on.
pub(super) fn remove_segments_before(disk: &dyn Disk, geometry: Geometry, first_row: u64) -> io::Result<()> {
    let mut segments = list_segments(disk, geometry)?.into_iter().filter(|(_, rows)| rows.end <= first_row);
    segments.try_for_each(|(segment_index, _)| disk.remove_file(&geometry.get_segment_name(segment_index)))
}

/// Iterates over the elements of a row's `content`.
pub(super) fn decode_row(content: &[u8]) -> impl Iterator<Item = Fp> {
    // The mask changes no stored element, and reduces `Fp::new` to a few vector instructions.
    content.as_chunks::<4>().0.iter().map(|&word| Fp::new(u32::from_le_bytes(word) & Fp::MODULUS))
}

/// Splits `rows` at the multiples of `part_rows`, and pairs each part with its first row divided by `part_rows`.
pub(crate) fn split_rows(rows: Range<u64>, part_rows: u64) -> impl DoubleEndedIterator<Item = (u64, Range<u64>)> {
    (rows.start / part_rows..rows.end.div_ceil(part_rows))
        .map(move |index| {
            (index, (index * part_rows).max(rows.start)..(index + 1).saturating_mul(part_rows).min(rows.end))
        })
        .filter(|(_, part)| !part.is_empty())
}
