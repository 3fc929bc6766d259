//! An append-only file of checksummed records. All operations block.
//!
//! The prefix of a record has its length and that of its padding, as little-endian `u32`. An fsynced record is padded with
//! zeros to the end of its page, because a power loss can garble the whole page of a later append.

use std::io;
use std::sync::Arc;

use qpost_protocol::codec::{DecodeError, decode_record, encode_record};
use qpost_runtime::{DISK_PAGE_BYTES, Disk, File};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The version of every stored record.
pub const FORMAT_VERSION: u8 = 1;

const PREFIX_BYTES: usize = size_of::<u64>();

/// The extent of one record in its file, without the length prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub offset: u64,
    /// It includes the padding.
    pub length: usize,
}

impl Extent {
    pub fn get_end(&self) -> u64 {
        self.offset + self.length as u64
    }
}

/// Decodes a record. Returns `None` if it is torn or damaged.
pub fn decode_intact<T: DeserializeOwned>(record: &[u8]) -> Result<Option<T>, DecodeError> {
    match decode_record(FORMAT_VERSION, record) {
        Err(DecodeError::ChecksumMismatch) => Ok(None),
        result => result.map(Some),
    }
}

/// Decodes the record whose length prefix is at `offset`. Returns `None` if it is torn or damaged.
fn parse_record<T: DeserializeOwned>(content: &[u8], offset: usize) -> Result<Option<(Extent, T)>, DecodeError> {
    let find_record = || {
        let (prefix, body) = content.get(offset..)?.split_first_chunk::<PREFIX_BYTES>()?;
        let prefix = u64::from_le_bytes(*prefix);
        let (record, rest) = body.split_at_checked(prefix as u32 as usize)?;
        let padding = rest.get(..(prefix >> u32::BITS) as usize).filter(|padding| padding.len() < DISK_PAGE_BYTES)?;
        let length = record.len() + padding.len();
        let is_aligned = (offset + PREFIX_BYTES + length).is_multiple_of(DISK_PAGE_BYTES);
        padding.iter().all(|&byte| is_aligned && byte == 0).then_some((record, length))
    };
    let Some((record, length)) = find_record() else { return Ok(None) };
    let extent = Extent { offset: (offset + PREFIX_BYTES) as u64, length };
    Ok(decode_intact(record)?.map(|value| (extent, value)))
}

/// Decodes the records of a log, up to the first that is torn or damaged.
pub fn parse_records<T: DeserializeOwned>(content: &[u8]) -> Result<Vec<(Extent, T)>, DecodeError> {
    let (mut records, mut offset) = (Vec::new(), 0);
    while let Some((extent, value)) = parse_record(content, offset)? {
        offset = extent.get_end() as usize;
        records.push((extent, value));
    }
    Ok(records)
}

/// Iterates over the intact records that start at any offset from `first_offset` on.
pub fn scan_records<T: DeserializeOwned>(content: &[u8], first_offset: usize) -> impl Iterator<Item = T> {
    (first_offset..content.len()).filter_map(|offset| Some(parse_record(content, offset).ok()??.1))
}

pub struct Log {
    file: Arc<dyn File>,
    length: u64,
}

impl Log {
    /// Opens or creates the log `name`, and truncates it after the record at `last_extent`. The kept
    /// records are written again, since a kill or a failed fsync may have left them in the page cache only.
    pub fn open_log(disk: &dyn Disk, name: &str, last_extent: Option<Extent>) -> io::Result<Self> {
        let file = disk.open_file(name)?;
        let length = last_extent.map_or(0, |extent| extent.get_end());
        if file.get_length()? > 0 {
            file.set_length(length)?;
            file.rewrite_content()?;
        }
        Ok(Self { file, length })
    }

    /// Appends `value` and fsyncs.
    pub fn append_record(&mut self, value: &impl Serialize) -> io::Result<Extent> {
        let extent = self.write_record(value, DISK_PAGE_BYTES as u64)?;
        self.file.sync()?;
        Ok(extent)
    }

    /// Appends `value`, which a crash may tear.
    pub fn append_unsynced_record(&mut self, value: &impl Serialize) -> io::Result<Extent> {
        self.write_record(value, 1)
    }

    fn write_record(&mut self, value: &impl Serialize, end_alignment: u64) -> io::Result<Extent> {
        let (record, offset) = (encode_record(FORMAT_VERSION, value), self.length + PREFIX_BYTES as u64);
        let end = offset + record.len() as u64;
        let padding = vec![0; (end.next_multiple_of(end_alignment) - end) as usize];
        let prefix = [&record, &padding].map(|part| (part.len() as u32).to_le_bytes());
        self.file.write_at(self.length, &[prefix.as_flattened(), &record, &padding].concat())?;
        let extent = Extent { offset, length: record.len() + padding.len() };
        self.length = extent.get_end();
        Ok(extent)
    }

    /// Removes all records. The next append makes the removal durable.
    pub fn clear_records(&mut self) -> io::Result<()> {
        self.length = 0;
        self.file.set_length(0)
    }

    /// Reads the record at `extent`. Returns `None` if it is damaged.
    pub fn read_record<T: DeserializeOwned>(&self, extent: Extent) -> io::Result<Option<T>> {
        let page_offset = (extent.offset as usize - PREFIX_BYTES) % DISK_PAGE_BYTES;
        let mut content = vec![0; page_offset + PREFIX_BYTES + extent.length];
        self.file.read_at(extent.get_end() - content.len() as u64, &mut content)?;
        Ok(parse_record(&content, page_offset).ok().flatten().map(|(_, value)| value))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use qpost_runtime::MemoryDisk;

    use super::*;
    use crate::tests::fixtures::create_proptest_config;

    #[test]
    fn fuzz_log_yields_only_written_records() {
        let (disk, values) = (MemoryDisk::new(), [7u64, u64::MAX]);
        let mut log = Log::open_log(&disk, "log", None).unwrap();
        values.iter().for_each(|value| _ = log.append_record(value).unwrap());
        qpost_simulation::fuzz_parser(&[disk.read_file("log").unwrap().unwrap()], 1000, |content| {
            assert!(scan_records(content, 0).all(|value| values.contains(&value)));
            parse_records::<u64>(content).unwrap().len() == values.len()
        });
    }

    proptest! {
        #![proptest_config(create_proptest_config())]

        #[test]
        fn damaged_log_yields_the_records_before_the_damage(
            values in prop::collection::vec(any::<Vec<u8>>(), 1..6),
            index: prop::sample::Index,
            is_truncated: bool,
        ) {
            let disk = MemoryDisk::new();
            let mut log = Log::open_log(&disk, "log", None).unwrap();
            let records: Vec<_> = values.into_iter().map(|value| (log.append_record(&value).unwrap(), value)).collect();
            let mut content = disk.read_file("log").unwrap().unwrap();
            prop_assert_eq!(&parse_records::<Vec<u8>>(&content).unwrap(), &records);

            let index = index.index(content.len());
            if is_truncated { content.truncate(index) } else { content[index] ^= 0x80 }
            let expected = records.into_iter().filter(|(extent, _)| extent.offset as usize + extent.length <= index);
            prop_assert_eq!(parse_records::<Vec<u8>>(&content).unwrap(), expected.collect::<Vec<_>>());
        }
    }

    #[test]
    fn records_of_a_failed_writeback_are_durable_once_the_log_is_open() {
        let disk = MemoryDisk::new();
        let extent = Log::open_log(&disk, "log", None).unwrap().append_unsynced_record(&7u64).unwrap();
        disk.fail_writeback();
        Log::open_log(&disk, "log", Some(extent)).unwrap();
        disk.lose_unsynced_writes();
        assert_eq!(parse_records(&disk.read_file("log").unwrap().unwrap()).unwrap(), [(extent, 7u64)]);
    }
}
