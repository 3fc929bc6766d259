//! An append-only file of checksummed records. All operations block.

use std::io;
use std::sync::Arc;

use qpost_protocol::codec::{DecodeError, decode_record, encode_record};
use qpost_runtime::{Disk, File};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The version of every stored record.
pub const FORMAT_VERSION: u8 = 1;

const PREFIX_BYTES: usize = size_of::<u64>();

/// The extent of one record in its file, without the length prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub offset: u64,
    pub length: usize,
}

/// Decodes a record. Returns `None` if it is torn or damaged.
pub fn decode_intact<T: DeserializeOwned>(record: &[u8]) -> Result<Option<T>, DecodeError> {
    match decode_record(FORMAT_VERSION, record) {
        Err(DecodeError::ChecksumMismatch) => Ok(None),
        result => result.map(Some),
    }
}

/// Decodes the records of a log, up to the first that is torn or damaged.
pub fn parse_records<T: DeserializeOwned>(content: &[u8]) -> Result<Vec<(Extent, T)>, DecodeError> {
    let (mut records, mut rest) = (Vec::new(), content);
    while let Some((prefix, body)) = rest.split_first_chunk::<PREFIX_BYTES>()
        && let Ok(length) = usize::try_from(u64::from_le_bytes(*prefix))
        && let Some((record, tail)) = body.split_at_checked(length)
        && let Some(value) = decode_intact(record)?
    {
        records.push((Extent { offset: (content.len() - body.len()) as u64, length }, value));
        rest = tail;
    }
    Ok(records)
}

pub struct Log {
    file: Arc<dyn File>,
    length: u64,
}

impl Log {
    /// Opens or creates the log `name`, and truncates it after the record at `last_extent`. The kept
    /// records are fsynced, since a killed process may have left them in the page cache only.
    pub fn open_log(disk: &dyn Disk, name: &str, last_extent: Option<Extent>) -> io::Result<Self> {
        let file = disk.open_file(name)?;
        let length = last_extent.map_or(0, |extent| extent.offset + extent.length as u64);
        if file.get_length()? > 0 {
            file.set_length(length)?;
            file.sync()?;
        }
        Ok(Self { file, length })
    }

    /// Appends `value` and fsyncs.
    pub fn append_record(&mut self, value: &impl Serialize) -> io::Result<Extent> {
        let record = encode_record(FORMAT_VERSION, value);
        self.file.write_at(self.length, &[&(record.len() as u64).to_le_bytes()[..], &record].concat())?;
        self.file.sync()?;
        let extent = Extent { offset: self.length + PREFIX_BYTES as u64, length: record.len() };
        self.length = extent.offset + extent.length as u64;
        Ok(extent)
    }

    /// Removes all records. The next append makes the removal durable.
    pub fn clear_records(&mut self) -> io::Result<()> {
        self.length = 0;
        self.file.set_length(0)
    }

    /// Reads the record at `extent`. Returns `None` if it is damaged.
    pub fn read_record<T: DeserializeOwned>(&self, extent: Extent) -> io::Result<Option<T>> {
        let mut record = vec![0; extent.length];
        self.file.read_at(extent.offset, &mut record)?;
        Ok(decode_record(FORMAT_VERSION, &record).ok())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use qpost_runtime::MemoryDisk;

    use super::*;
    use crate::tests::fixtures::create_proptest_config;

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
}
