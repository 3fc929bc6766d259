//! Segment files. Each has one fixed-size slot for each of [`SEGMENT_ROWS`] consecutive rows.
//!
//! A slot holds the row's elements (4 bytes each, little-endian), their checksum, and zero padding to a page boundary.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use qpost_field::{Fp, encode_elements};
use qpost_protocol::codec::encode;
use qpost_protocol::parameters::STORED_CELL_ELEMENTS;
use qpost_runtime::{Disk, File};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// The number of slots in a segment.
pub(super) const SEGMENT_ROWS: u64 = 256;
/// Slots share no page, so a torn write cannot damage another row.
const PAGE_BYTES: usize = 4096;
const CHECKSUM_BYTES: usize = 8;

/// The shape of the dropbox code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Geometry {
    pub column_count: usize,
    pub code_lanes: usize,
}

impl Geometry {
    /// Returns the number of elements in one server's share of a row.
    pub fn get_row_elements(self) -> usize {
        self.column_count / self.code_lanes * STORED_CELL_ELEMENTS
    }

    /// Returns the encoded size of one server's share of a row.
    pub fn get_row_bytes(self) -> usize {
        self.get_row_elements() * size_of::<Fp>()
    }

    /// Returns the directory of the code's files, with a final slash.
    pub(super) fn get_directory(self) -> String {
        format!("dropbox/lanes-{}/", self.code_lanes)
    }

    pub(super) fn get_index_name(self) -> String {
        self.get_directory() + "index"
    }

    /// The prefix holds the format version.
    fn get_segment_prefix(self) -> String {
        self.get_directory() + "segments-v1/"
    }

    pub(super) fn get_segment_name(self, segment_index: u64) -> String {
        format!("{}{segment_index:010}", self.get_segment_prefix())
    }

    fn get_slot_bytes(self) -> usize {
        (self.get_row_bytes() + CHECKSUM_BYTES).next_multiple_of(PAGE_BYTES)
    }

    fn get_slot_offset(self, row: u64) -> u64 {
        row % SEGMENT_ROWS * self.get_slot_bytes() as u64
    }

    /// The seed binds the checksum to the row number and the code, which detects misdirected writes.
    fn compute_checksum(self, row: u64, content: &[u8]) -> [u8; CHECKSUM_BYTES] {
        XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(&encode(&(self, row))), content).to_le_bytes()
    }
}

/// An open segment file.
pub(super) struct Segment {
    file: Arc<dyn File>,
    geometry: Geometry,
    buffer: Vec<u8>,
}

impl Segment {
    /// Opens or creates the segment with `segment_index`.
    pub fn open(disk: &dyn Disk, geometry: Geometry, segment_index: u64) -> io::Result<Self> {
        Ok(Self { file: disk.open_file(&geometry.get_segment_name(segment_index))?, geometry, buffer: Vec::new() })
    }

    /// Writes the slot of `row`, which is durable only after [`Self::sync`].
    pub fn write_row(&mut self, row: u64, elements: &[Fp]) -> io::Result<()> {
        self.buffer.clear();
        encode_elements(elements, &mut self.buffer);
        let checksum = self.geometry.compute_checksum(row, &self.buffer);
        self.buffer.extend_from_slice(&checksum);
        self.buffer.resize(self.geometry.get_slot_bytes(), 0);
        self.file.write_at(self.geometry.get_slot_offset(row), &self.buffer)
    }

    /// Makes all written rows durable.
    pub fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    /// Appends the elements of `row` to `output`, unless its slot is unreadable or fails the checksum.
    pub fn read_row(&mut self, row: u64, output: &mut Vec<Fp>) -> io::Result<()> {
        let row_bytes = self.geometry.get_row_bytes();
        self.buffer.resize(row_bytes + CHECKSUM_BYTES, 0);
        self.file.read_at(self.geometry.get_slot_offset(row), &mut self.buffer)?;
        let (content, checksum) = self.buffer.split_at(row_bytes);
        if checksum != self.geometry.compute_checksum(row, content) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "checksum mismatch"));
        }
        // The mask changes no stored element, and reduces `Fp::new` to a few vector instructions.
        output.extend(content.as_chunks::<4>().0.iter().map(|&word| Fp::new(u32::from_le_bytes(word) & Fp::MODULUS)));
        Ok(())
    }
}

/// Returns the rows that have a slot in a segment.
pub(super) fn get_segment_rows(segment_index: u64) -> Range<u64> {
    let first_row = segment_index.saturating_mul(SEGMENT_ROWS);
    first_row..first_row.saturating_add(SEGMENT_ROWS)
}

/// Returns the indices of the segments on `disk`.
pub(super) fn list_segments(disk: &dyn Disk, geometry: Geometry) -> io::Result<Vec<u64>> {
    let mut indices = list_numbered_files(disk, &geometry.get_segment_prefix())?;
    indices.retain(|&index| index < u64::MAX / SEGMENT_ROWS);
    Ok(indices)
}

/// Returns the numbers that follow `prefix` in file names.
pub(crate) fn list_numbered_files(disk: &dyn Disk, prefix: &str) -> io::Result<Vec<u64>> {
    Ok(disk.list_files(prefix)?.iter().filter_map(|name| name.strip_prefix(prefix)?.parse().ok()).collect())
}

/// Splits `rows` at segment boundaries, and pairs each part with its segment index.
pub(super) fn split_by_segment(rows: Range<u64>) -> impl Iterator<Item = (u64, Range<u64>)> {
    (rows.start / SEGMENT_ROWS..rows.end.div_ceil(SEGMENT_ROWS))
        .map(move |index| {
            let slots = get_segment_rows(index);
            (index, slots.start.max(rows.start)..slots.end.min(rows.end))
        })
        .filter(|(_, part)| !part.is_empty())
}
