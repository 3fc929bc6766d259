//! The write-ahead log, which holds every vote that this server has sent at its latest height.
//!
//! A marker, which is an empty batch, is appended after each batch has been fsynced. A crash can tear only the last
//! batch and the marker before it. An intact record beyond those proves that an fsynced record is damaged. A second
//! file has the fsynced length of the log, which reveals damage that leaves no such record.
//!
//! That file and a third one both have the log's incarnation, so that it is lost only together with votes.

use std::io;
use std::sync::Arc;

use qpost_protocol::codec::{DecodeError, decode_record, encode_record};
use qpost_protocol::incarnation::Incarnation;
use qpost_runtime::{Disk, File};

use crate::log::{Extent, FORMAT_VERSION, Log, decode_intact, parse_records, scan_records};
use crate::voter::Batch;

pub const WAL_NAME: &str = "consensus/wal";
pub const WAL_LENGTH_NAME: &str = "consensus/wal-length";
pub const INCARNATION_NAME: &str = "consensus/incarnation";
/// The files that [`initialize_log`] writes.
pub const INITIAL_FILE_NAMES: [&str; 2] = [INCARNATION_NAME, WAL_LENGTH_NAME];
/// The height of the log and its fsynced length. They have a fixed size, so that each record overwrites the last.
type LogEnd = [[u8; 8]; 2];
/// The version of a [`LogEnd`] with an incarnation. Release 0.3.0 stored only the former.
const LENGTH_VERSION: u8 = 2;
/// An upper bound of a marker with its length prefix. A batch with a vote or a block is longer.
const MAX_MARKER_BYTES: usize = 29;

/// The content of the log at the start.
#[derive(Default)]
pub struct Recovery {
    /// The batches to replay.
    pub batches: Vec<Batch>,
    /// The undecided height at which the server may have sent votes that the log has lost.
    damaged_height: Option<u64>,
    /// The incarnation in [`WAL_LENGTH_NAME`].
    incarnation: Option<Incarnation>,
    /// The part of the file that is kept.
    kept_extent: Option<Extent>,
}

impl Recovery {
    /// Parses the log of a server whose next block has `next_height`.
    pub fn parse_log(content: &[u8], next_height: u64) -> Result<Self, DecodeError> {
        let (extents, batches): (Vec<_>, Vec<Batch>) = parse_records(content)?.into_iter().unzip();
        let intact_bytes = extents.last().map_or(0, Extent::get_end) as usize;
        let mut later_batches = scan_records::<Batch>(content, intact_bytes + MAX_MARKER_BYTES + 1);
        let damaged_height = later_batches.any(|batch| batch.height >= next_height).then_some(next_height);
        Ok(Self { batches, damaged_height, incarnation: None, kept_extent: extents.last().copied() })
    }

    /// Marks the log as damaged if it ends before the position in `length_record`, the content of [`WAL_LENGTH_NAME`], or if
    /// neither file has an intact record.
    pub fn check_length(self, length_record: &[u8], next_height: u64) -> Result<Self, DecodeError> {
        let (end, incarnation) = match decode_record::<(LogEnd, Incarnation)>(LENGTH_VERSION, length_record) {
            Ok((end, incarnation)) => (Some(end), Some(incarnation)),
            Err(_) => (decode_intact(length_record)?, None),
        };
        if end.is_none() && !self.batches.is_empty() {
            return Ok(self);
        }
        let [height, length] = end.map_or([next_height, 1], |end| end.map(u64::from_le_bytes));
        let intact_end =
            self.batches.last().zip(self.kept_extent).map(|(batch, extent)| (batch.height, extent.get_end()));
        let is_intact = height < next_height || intact_end >= Some((height, length));
        Ok(Self { damaged_height: self.damaged_height.or((!is_intact).then_some(height)), incarnation, ..self })
    }

    /// Returns the incarnation of the log, or `None` if votes may be lost. `record` is the content of [`INCARNATION_NAME`].
    pub fn find_incarnation(&self, record: &[u8]) -> Result<Option<Incarnation>, DecodeError> {
        let incarnation = match (decode_intact::<Incarnation>(record)?, self.incarnation) {
            (None, None) => record.is_empty().then_some(Incarnation::INITIAL),
            // A crash has interrupted the replacement of the log.
            (Some(first), Some(second)) if first != second => None,
            (first, second) => first.or(second),
        };
        Ok(incarnation.filter(|_| self.damaged_height.is_none()))
    }
}

/// Creates the log of a new signing key, which distinguishes its disk from a lost one.
///
/// # Errors
///
/// Fails if the disk fails.
pub fn initialize_log(disk: &dyn Disk) -> io::Result<()> {
    write_empty_log(disk, Incarnation::INITIAL)
}

/// The earlier incarnation ends before its votes are removed.
fn write_empty_log(disk: &dyn Disk, incarnation: Incarnation) -> io::Result<()> {
    disk.replace_file(INCARNATION_NAME, &encode_record(FORMAT_VERSION, &incarnation))?;
    disk.remove_file(WAL_NAME)?;
    disk.replace_file(WAL_LENGTH_NAME, &encode_record(LENGTH_VERSION, &(LogEnd::default(), incarnation)))
}

pub struct WriteAheadLog {
    log: Log,
    length_file: Arc<dyn File>,
    /// The height of the batches in `log`.
    height: u64,
    incarnation: Incarnation,
}

impl WriteAheadLog {
    /// Opens the log for which [`Recovery::find_incarnation`] has returned `incarnation`, and repairs the copies of that.
    pub fn open_log(disk: &dyn Disk, recovery: &Recovery, incarnation: Incarnation) -> io::Result<Self> {
        let record = encode_record(FORMAT_VERSION, &incarnation);
        if disk.read_file(INCARNATION_NAME)?.as_ref() != Some(&record) {
            disk.replace_file(INCARNATION_NAME, &record)?;
        }
        let height = recovery.batches.last().map_or(0, |batch| batch.height);
        let log = Log::open_log(disk, WAL_NAME, recovery.kept_extent)?;
        let wal = Self { log, length_file: disk.open_file(WAL_LENGTH_NAME)?, height, incarnation };
        // The replay sends the votes of a last batch whose length a crash has left unrecorded.
        recovery.kept_extent.into_iter().try_for_each(|extent| wal.record_length(extent))?;
        Ok(wal)
    }

    /// Replaces the log with an empty one of the new `incarnation`.
    pub fn create_log(disk: &dyn Disk, incarnation: Incarnation) -> io::Result<Self> {
        write_empty_log(disk, incarnation)?;
        Self::open_log(disk, &Recovery::default(), incarnation)
    }

    fn record_length(&self, last_extent: Extent) -> io::Result<()> {
        let end: LogEnd = [self.height, last_extent.get_end()].map(u64::to_le_bytes);
        self.length_file.write_at(0, &encode_record(LENGTH_VERSION, &(end, self.incarnation)))?;
        self.length_file.sync()
    }

    /// Makes `batch` durable. The first batch of a height replaces those of earlier heights.
    pub fn append_batch(&mut self, batch: &Batch) -> io::Result<()> {
        if self.height != batch.height {
            self.log.clear_records()?;
            self.height = batch.height;
        }
        let extent = self.log.append_record(batch)?;
        self.record_length(extent)?;
        self.log.append_unsynced_record(&Batch { height: batch.height, ..Batch::default() }).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use qpost_runtime::MemoryDisk;

    use super::*;
    use crate::machine::Input;

    const HEIGHT: u64 = 7;

    /// Returns a log of two batches, and the end offset of each of its four records.
    fn create_log() -> (Vec<u8>, Vec<usize>) {
        let disk = MemoryDisk::new();
        let mut log = WriteAheadLog::create_log(&disk, Incarnation::INITIAL).unwrap();
        let batch = Batch { height: HEIGHT, inputs: vec![Input::Start; 64], votes: Vec::new() };
        (0..2).for_each(|_| log.append_batch(&batch).unwrap());
        let content = disk.read_file(WAL_NAME).unwrap().unwrap();
        let ends =
            parse_records::<Batch>(&content).unwrap().iter().map(|(extent, _)| extent.get_end() as usize).collect();
        (content, ends)
    }

    #[test]
    fn damage_to_any_byte_of_an_fsynced_batch_is_detected() {
        let (original, ends) = create_log();
        for index in 0..ends[2] {
            let mut content = original.clone();
            content[index] ^= 0x10;
            assert_eq!(Recovery::parse_log(&content, HEIGHT).unwrap().damaged_height, Some(HEIGHT), "byte {index}");
            assert_eq!(Recovery::parse_log(&content, HEIGHT + 1).unwrap().damaged_height, None, "byte {index}");
        }
    }

    #[test]
    fn torn_batch_or_marker_is_not_damage() {
        let (original, ends) = create_log();
        for index in ends[0]..ends[2] {
            let mut reordered = original[..ends[2]].to_vec();
            reordered[index] ^= 0x10;
            for content in [&original[..index], &reordered] {
                let recovery = Recovery::parse_log(content, HEIGHT).unwrap();
                assert!(recovery.damaged_height.is_none() && !recovery.batches.is_empty(), "byte {index}");
            }
        }
    }

    #[test]
    fn zeroed_or_truncated_end_of_an_fsynced_batch_is_detected() {
        let disk = MemoryDisk::new();
        let mut log = WriteAheadLog::create_log(&disk, Incarnation::INITIAL).unwrap();
        let batch = Batch { height: HEIGHT, inputs: vec![Input::Start; 64], votes: Vec::new() };
        (0..2).for_each(|_| log.append_batch(&batch).unwrap());
        let [original, record] = [WAL_NAME, WAL_LENGTH_NAME].map(|name| disk.read_file(name).unwrap().unwrap());
        let synced_bytes = parse_records::<Batch>(&original).unwrap()[2].0.get_end() as usize;
        for length in 0..=original.len() {
            for content in [original[..length].to_vec(), [&original[..length], &[0; 512]].concat()] {
                let find_damaged_height = |next_height| {
                    let recovery = Recovery::parse_log(&content, next_height).unwrap();
                    recovery.check_length(&record, next_height).unwrap().damaged_height
                };
                let is_damaged = !content.starts_with(&original[..synced_bytes]);
                assert_eq!(find_damaged_height(HEIGHT), is_damaged.then_some(HEIGHT), "length {length}");
                assert_eq!(find_damaged_height(HEIGHT + 1), None, "length {length}");
            }
        }
    }

    #[test]
    fn garbled_pages_of_unsynced_appends_are_not_damage() {
        let disk = MemoryDisk::new();
        let mut log = WriteAheadLog::create_log(&disk, Incarnation::INITIAL).unwrap();
        log.append_batch(&Batch { height: HEIGHT, inputs: vec![Input::Start; 64], votes: Vec::new() }).unwrap();
        let [mut content, record] = [WAL_NAME, WAL_LENGTH_NAME].map(|name| disk.read_file(name).unwrap().unwrap());
        let last_page_offset = (content.len() - 1) / 4096 * 4096;
        content[last_page_offset..].fill(0xa5);
        let recovery = Recovery::parse_log(&content, HEIGHT).unwrap().check_length(&record, HEIGHT).unwrap();
        assert_eq!((recovery.damaged_height, recovery.batches.len()), (None, 1));
    }
}
