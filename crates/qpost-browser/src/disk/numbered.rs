//! Named files on one [`Volume`]. A replacement writes a new file, and then changes the table.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Mutex, RwLock};
use qpost_environment::{Disk, File, create_lock_error, validate_file_name};

use super::Volume;
use super::table::{FIRST_DATA_NUMBER, Table, read_content};

const ERASURE_CHUNK_BYTES: u64 = 1 << 16;

/// A file of the volume. It is removed once it has neither a name nor a handle.
struct Entry {
    volume: Arc<dyn Volume>,
    number: u32,
    file: Arc<dyn File>,
    is_named: AtomicBool,
    is_locked: AtomicBool,
}

impl Entry {
    fn open(volume: &Arc<dyn Volume>, number: u32, is_named: bool) -> io::Result<Arc<Self>> {
        let file = volume.open_file(number)?;
        Ok(Arc::new(Self { volume: volume.clone(), number, file, is_named: is_named.into(), is_locked: false.into() }))
    }

    fn overwrite_content(&self) -> io::Result<()> {
        let (length, zeros) = (self.file.get_length()?, vec![0; ERASURE_CHUNK_BYTES as usize]);
        for offset in (0..length).step_by(zeros.len()) {
            self.file.write_at(offset, &zeros[..(length - offset).min(ERASURE_CHUNK_BYTES) as usize])?;
        }
        self.file.sync()
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        // After a failure, the next opening of the disk removes it.
        if !*self.is_named.get_mut() {
            let _ = self.volume.remove_file(self.number);
        }
    }
}

struct TableWriter {
    table: Table,
    next_number: u32,
    /// The files that the stored table may name, because its latest writes have failed.
    uncertain_entries: Vec<Arc<Entry>>,
}

pub struct NumberedDisk {
    volume: Arc<dyn Volume>,
    /// Only the holder of `writer` changes it, so a lookup never waits for a flush.
    entries: RwLock<BTreeMap<String, Arc<Entry>>>,
    writer: Mutex<TableWriter>,
}

impl NumberedDisk {
    /// Opens the disk, and erases the files without a name, which can hold replaced keys.
    pub fn open(volume: Arc<dyn Volume>) -> io::Result<Self> {
        let numbers = Vec::from_iter(volume.list_numbers()?.into_iter().filter(|&number| number >= FIRST_DATA_NUMBER));
        let (table, names) = Table::open(&*volume, !numbers.is_empty())?;
        let used_numbers = numbers.iter().chain(names.values());
        let next_number = used_numbers.map(|number| number.saturating_add(1)).fold(FIRST_DATA_NUMBER, u32::max);
        let mut entries = BTreeMap::new();
        for number in numbers {
            match names.iter().find(|&(_, &named_number)| named_number == number) {
                Some((name, _)) => _ = entries.insert(name.clone(), Entry::open(&volume, number, true)?),
                None => Entry::open(&volume, number, false)?.overwrite_content()?,
            }
        }
        let writer = TableWriter { table, next_number, uncertain_entries: Vec::new() };
        Ok(Self { volume, entries: entries.into(), writer: writer.into() })
    }

    fn find_entry(&self, name: &str) -> io::Result<Option<Arc<Entry>>> {
        validate_file_name(name).map(|()| self.entries.read().get(name).cloned())
    }

    /// Durably gives `name` to `entry`, or removes it.
    fn set_entry(&self, writer: &mut TableWriter, name: &str, entry: Option<Arc<Entry>>) -> io::Result<()> {
        let mut entries = self.entries.read().clone();
        let old_entry = entries.remove(name);
        entry.iter().for_each(|entry| entry.is_named.store(true, Ordering::Relaxed));
        entries.extend(entry.clone().map(|entry| (name.to_owned(), entry)));
        let names = entries.iter().map(|(name, entry)| (name.clone(), entry.number)).collect();
        writer.table.store_names(&names).inspect_err(|_| writer.uncertain_entries.extend(entry))?;
        *self.entries.write() = entries;
        let unnamed_entries = writer.uncertain_entries.drain(..).chain(old_entry);
        unnamed_entries.for_each(|entry| entry.is_named.store(false, Ordering::Relaxed));
        Ok(())
    }

    fn create_entry(&self, writer: &mut TableWriter, name: &str, content: &[u8]) -> io::Result<Arc<Entry>> {
        let number = writer.next_number;
        writer.next_number = number.checked_add(1).ok_or_else(|| io::Error::other("no file number is left"))?;
        let entry = Entry::open(&self.volume, number, false)?;
        entry.file.write_at(0, content).and_then(|()| entry.file.sync())?;
        self.set_entry(writer, name, Some(entry.clone())).map(|()| entry)
    }
}

impl Disk for NumberedDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let create_entry = || {
            let mut writer = self.writer.lock();
            self.find_entry(name)?.map_or_else(|| self.create_entry(&mut writer, name, &[]), Ok)
        };
        Ok(Arc::new(Handle { entry: self.find_entry(name)?.map_or_else(create_entry, Ok)?, has_lock: false.into() }))
    }

    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.find_entry(name)?.map(|entry| read_content(&*entry.file)).transpose()
    }

    fn replace_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        validate_file_name(name)?;
        self.create_entry(&mut self.writer.lock(), name, content).map(drop)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.find_entry(name)?.map_or(Ok(()), |_| self.set_entry(&mut self.writer.lock(), name, None))
    }

    fn erase_file(&self, name: &str) -> io::Result<()> {
        self.find_entry(name)?.map_or(Ok(()), |entry| entry.overwrite_content())?;
        self.remove_file(name)
    }

    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>> {
        Ok(self.entries.read().keys().filter(|name| name.starts_with(prefix)).cloned().collect())
    }
}

struct Handle {
    entry: Arc<Entry>,
    has_lock: AtomicBool,
}

impl File for Handle {
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        self.entry.file.read_at(offset, output)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.entry.file.write_at(offset, data)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.entry.file.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.entry.file.set_length(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.entry.file.sync()
    }

    fn try_lock(&self) -> io::Result<()> {
        if !self.has_lock.load(Ordering::SeqCst) && self.entry.is_locked.swap(true, Ordering::SeqCst) {
            return Err(create_lock_error());
        }
        self.has_lock.store(true, Ordering::SeqCst);
        Ok(())
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        if *self.has_lock.get_mut() {
            self.entry.is_locked.store(false, Ordering::SeqCst);
        }
    }
}
