//! The table from names to file numbers. It has two copies, which are written one after the other.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use qpost_environment::File;
use qpost_protocol::codec::{DecodeError, decode_record, encode_record};

use super::Volume;

const FORMAT_VERSION: u8 = 1;
/// The files 0 and 1 are the copies.
pub const FIRST_DATA_NUMBER: u32 = 2;

pub type Names = BTreeMap<String, u32>;

pub fn read_content(file: &dyn File) -> io::Result<Vec<u8>> {
    let mut content = vec![0; usize::try_from(file.get_length()?).map_err(io::Error::other)?];
    file.read_at(0, &mut content).map(|()| content)
}

pub struct Table {
    /// The first one is complete and current, and is therefore overwritten last.
    copies: [Arc<dyn File>; 2],
    /// Rises with each write. After a crash, the complete copy with the higher one counts.
    generation: u64,
}

impl Table {
    /// Returns the table and its names. It may create an empty one unless the volume `has_data_files`.
    pub fn open(volume: &dyn Volume, has_data_files: bool) -> io::Result<(Self, Names)> {
        let mut copies = [volume.open_file(0)?, volume.open_file(1)?];
        let decode_copy = |file: &dyn File| match decode_record::<(u64, Names)>(FORMAT_VERSION, &read_content(file)?) {
            Err(error @ DecodeError::UnsupportedVersion { .. }) => {
                Err(io::Error::new(io::ErrorKind::InvalidData, error))
            }
            result => Ok(result.ok()),
        };
        let (first, second) = (decode_copy(&*copies[0])?, decode_copy(&*copies[1])?);
        let are_equal = first.is_some() && first == second;
        if second > first {
            copies.swap(0, 1);
        }
        let Some((generation, names)) = first.max(second).or_else(|| (!has_data_files).then(Default::default)) else {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "both tables of the browser's files are damaged"));
        };
        let mut table = Self { copies, generation };
        if !are_equal {
            table.store_names(&names)?;
        }
        Ok((table, names))
    }

    /// Durably replaces the names. After an error, a later opening finds the old or the new ones.
    pub fn store_names(&mut self, names: &Names) -> io::Result<()> {
        self.generation = self.generation.checked_add(1).ok_or_else(|| io::Error::other("no generation is left"))?;
        let record = encode_record(FORMAT_VERSION, &(self.generation, names));
        let write_copy = |file: &dyn File| {
            file.write_at(0, &record).and_then(|()| file.set_length(record.len() as u64)).and_then(|()| file.sync())
        };
        write_copy(&*self.copies[1])?;
        self.copies.swap(0, 1);
        // The change has taken effect. This copy only protects it from damage to the other.
        let _ = write_copy(&*self.copies[1]);
        Ok(())
    }
}
