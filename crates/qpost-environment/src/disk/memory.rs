//! An in-memory disk with a model of power loss.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rand::RngExt;

use super::pages::PagedBytes;
use super::{DISK_PAGE_BYTES, Disk, File, FileIdentity, create_lock_error, validate_file_name};

/// The unit that a power loss keeps or loses as a whole.
const SECTOR_BYTES: usize = 512;

/// A [`Disk`] in memory. Clones share their files.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<DiskState>>);

#[derive(Default)]
struct DiskState {
    files: BTreeMap<String, Arc<Mutex<Content>>>,
    capacity: Option<u64>,
    power_loss_count: u64,
    last_identity: FileIdentity,
    /// A prefix of names, and the number of further operations under it that fail.
    outage: (String, usize),
}

#[derive(Clone, Default)]
struct Content {
    identity: FileIdentity,
    current: PagedBytes,
    durable: PagedBytes,
    unsynced: Vec<Change>,
    /// Alive while the handle that holds the lock is.
    lock_owner: Weak<()>,
    /// A read that includes this offset fails.
    unreadable_offset: Option<usize>,
    open_error: Option<io::ErrorKind>,
    /// Whether `current` has writes that no sync will make durable.
    has_failed_writeback: bool,
}

#[derive(Clone)]
enum Change {
    Write { offset: usize, data: Vec<u8> },
    Resize { length: usize },
}

impl Change {
    fn apply_to(&self, file: &mut PagedBytes) {
        match self {
            Self::Write { offset, data } => file.write_at(*offset, data),
            Self::Resize { length } => file.set_length(*length),
        }
    }
}

impl Content {
    fn check_readable(&self, offsets: Range<usize>) -> io::Result<()> {
        match self.unreadable_offset.filter(|offset| offsets.contains(offset)) {
            Some(offset) => {
                let error = super::create_sector_error();
                Err(io::Error::new(error.kind(), format!("the sector at offset {offset} is unreadable: {error}")))
            }
            None => Ok(()),
        }
    }

    /// Applies each unsynced resize and sector write for which `is_kept` returns true, and discards the others.
    fn lose_power(&mut self, is_kept: &mut impl FnMut() -> bool) {
        let changes = std::mem::take(&mut self.unsynced);
        for run in changes.split_inclusive(|change| matches!(change, Change::Resize { .. })) {
            let mut sector_writes = Vec::new();
            for change in run {
                let Change::Write { offset, data } = change else { continue };
                let (head, tail) = data.split_at(data.len().min(SECTOR_BYTES - offset % SECTOR_BYTES));
                sector_writes.push((*offset, head));
                sector_writes.extend((offset + head.len()..).step_by(SECTOR_BYTES).zip(tail.chunks(SECTOR_BYTES)));
            }
            // The outcome must not depend on the order in which a page cache with a hash table flushes its pages.
            sector_writes.sort_by_key(|(offset, _)| offset / SECTOR_BYTES);
            for (offset, data) in sector_writes.into_iter().filter(|_| is_kept()) {
                self.durable.write_at(offset, data);
            }
            if let Some(resize @ Change::Resize { .. }) = run.last().filter(|_| is_kept()) {
                resize.apply_to(&mut self.durable);
            }
        }
        self.current.clone_from(&self.durable);
        self.lock_owner = Weak::new();
    }
}

impl DiskState {
    fn allocate_identity(&mut self) -> FileIdentity {
        self.last_identity += 1;
        self.last_identity
    }

    fn check_outage(&mut self, name: &str) -> io::Result<()> {
        let (prefix, failure_count) = &mut self.outage;
        if *failure_count == 0 || !name.starts_with(&*prefix) {
            return Ok(());
        }
        *failure_count -= 1;
        Err(io::Error::other(format!("the volume of {name} is unavailable")))
    }

    fn get_used_bytes(&self) -> u64 {
        self.files.values().map(|content| content.lock().current.get_length() as u64).sum()
    }

    fn check_free_space(&self, added_bytes: u64) -> io::Result<()> {
        match self.capacity {
            Some(capacity) if added_bytes > 0 && self.get_used_bytes().saturating_add(added_bytes) > capacity => {
                Err(io::Error::new(io::ErrorKind::StorageFull, format!("the disk of {capacity} bytes is full")))
            }
            _ => Ok(()),
        }
    }
}

impl MemoryDisk {
    /// Returns an empty disk of unlimited capacity.
    pub fn new() -> Self {
        Self::default()
    }

    /// Simulates a power loss that discards every unsynced write. Open handles lose their locks, and can no longer
    /// change their files.
    pub fn lose_unsynced_writes(&self) {
        self.lose_power(|| false);
    }

    /// Like [`Self::lose_unsynced_writes`], but keeps a random subset of the unsynced resizes and 512-byte sectors.
    pub fn lose_random_unsynced_writes(&self, rng: &mut impl rand::Rng) {
        let kept_quarters = rng.random_range(0..=4);
        self.lose_power(|| rng.random_ratio(kept_quarters, 4));
    }

    /// Like [`Self::lose_unsynced_writes`], but also destroys the old content of each disk page with an unsynced write.
    pub fn garble_unsynced_pages(&self) {
        for content in self.0.lock().files.values() {
            let Content { durable, unsynced, .. } = &mut *content.lock();
            for change in unsynced {
                let Change::Write { offset, data } = change else { continue };
                let end = (*offset + data.len()).next_multiple_of(DISK_PAGE_BYTES).min(durable.get_length());
                let start = (*offset - *offset % DISK_PAGE_BYTES).min(end);
                durable.write_at(start, &vec![0xa5; end - start]);
            }
        }
        self.lose_unsynced_writes();
    }

    fn lose_power(&self, mut is_kept: impl FnMut() -> bool) {
        let mut state = self.0.lock();
        state.power_loss_count += 1;
        state.files.values().for_each(|content| content.lock().lose_power(&mut is_kept));
    }

    /// Like [`Self::copy_contents`], but each file gets a new identity, as from `cp -r`.
    pub fn copy_files(&self) -> Self {
        let copy = self.copy_contents();
        let (mut state, mut source) = (copy.0.lock(), self.0.lock());
        state.files.values().for_each(|content| content.lock().identity = source.allocate_identity());
        state.last_identity = source.last_identity;
        drop(state);
        copy
    }

    /// Returns an image of the disk, with the same capacity, files and identities. Unsynced writes stay unsynced.
    pub fn copy_contents(&self) -> Self {
        let state = self.0.lock();
        let files = state.files.iter().map(|(name, content)| {
            (name.clone(), Arc::new(Mutex::new(Content { lock_owner: Weak::new(), ..content.lock().clone() })))
        });
        Self(Arc::new(Mutex::new(DiskState { files: files.collect(), outage: state.outage.clone(), ..*state })))
    }

    /// Makes operations that raise the total length of all files above `capacity` bytes fail with
    /// [`io::ErrorKind::StorageFull`]. `None` removes the limit.
    pub fn set_capacity(&self, capacity: Option<u64>) {
        self.0.lock().capacity = capacity;
    }

    /// Simulates a bad sector: reads of the existing file `name` that include `offset` fail, until it is replaced.
    pub fn set_unreadable_offset(&self, name: &str, offset: usize) {
        self.0.lock().files[name].lock().unreadable_offset = Some(offset);
    }

    /// Makes [`Disk::open_file`] fail with `kind` for the existing file `name`, until it is replaced or removed.
    pub fn set_open_error(&self, name: &str, kind: io::ErrorKind) {
        self.0.lock().files[name].lock().open_error = Some(kind);
    }

    /// Simulates an outage of a volume: the next `failure_count` opens, reads and replacements under `prefix` fail.
    pub fn start_outage(&self, prefix: &str, failure_count: usize) {
        self.0.lock().outage = (prefix.to_owned(), failure_count);
    }

    /// Simulates a failed fsync on Linux: the unsynced writes stay readable, but no later sync makes them durable.
    pub fn fail_writeback(&self) {
        for content in self.0.lock().files.values() {
            let mut content = content.lock();
            content.has_failed_writeback |= !std::mem::take(&mut content.unsynced).is_empty();
        }
    }

    /// Returns the total length of all files.
    pub fn get_used_bytes(&self) -> u64 {
        self.0.lock().get_used_bytes()
    }

    fn take_file(&self, name: &str) -> io::Result<Option<Arc<Mutex<Content>>>> {
        validate_file_name(name).map(|()| self.0.lock().files.remove(name))
    }
}

impl Disk for MemoryDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        validate_file_name(name)?;
        let mut state = self.0.lock();
        state.check_outage(name)?;
        if !state.files.contains_key(name) {
            let content = Content { identity: state.allocate_identity(), ..Content::default() };
            state.files.insert(name.to_owned(), Arc::new(Mutex::new(content)));
        }
        let content = state.files[name].clone();
        content.lock().open_error.map_or(Ok(()), Err)?;
        let power_loss_count = state.power_loss_count;
        Ok(Arc::new(MemoryFile {
            disk: self.clone(),
            name: name.to_owned(),
            content,
            power_loss_count,
            lock_token: Arc::new(()),
        }))
    }

    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        validate_file_name(name)?;
        self.0.lock().check_outage(name)?;
        let read_content = |content: &Content| content.check_readable(0..usize::MAX).map(|()| content.current.to_vec());
        self.0.lock().files.get(name).map(|content| read_content(&content.lock())).transpose()
    }

    fn replace_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        validate_file_name(name)?;
        let mut state = self.0.lock();
        state.check_outage(name)?;
        state.check_free_space(content.len() as u64)?;
        let bytes = PagedBytes::from_slice(content);
        let content = Content {
            identity: state.allocate_identity(),
            current: bytes.clone(),
            durable: bytes,
            ..Content::default()
        };
        state.files.insert(name.to_owned(), Arc::new(Mutex::new(content)));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.take_file(name).map(drop)
    }

    fn erase_file(&self, name: &str) -> io::Result<()> {
        if let Some(content) = self.take_file(name)? {
            content.lock().current.fill_with_zeros();
        }
        Ok(())
    }

    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>> {
        Ok(self.0.lock().files.keys().filter(|name| name.starts_with(prefix)).cloned().collect())
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    name: String,
    content: Arc<Mutex<Content>>,
    /// The disk's count when this handle was opened.
    power_loss_count: u64,
    lock_token: Arc<()>,
}

impl MemoryFile {
    /// Runs `modify` if the handle is valid and the disk has space for a file of `required_length`.
    fn modify_content<T>(&self, required_length: u64, modify: impl FnOnce(&mut Content) -> T) -> io::Result<T> {
        let state = self.disk.0.lock();
        if state.power_loss_count != self.power_loss_count {
            return Err(io::Error::other("the file was opened before a power loss"));
        }
        state.check_free_space(required_length.saturating_sub(self.get_length()?))?;
        Ok(modify(&mut self.content.lock()))
    }

    fn apply_change(&self, required_length: u64, change: Change) -> io::Result<()> {
        self.modify_content(required_length, |content| {
            change.apply_to(&mut content.current);
            content.unsynced.push(change);
        })
    }
}

impl File for MemoryFile {
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        self.disk.0.lock().check_outage(&self.name)?;
        let (content, offset) = (self.content.lock(), offset as usize);
        content.check_readable(offset..offset.saturating_add(output.len()))?;
        Ok(content.current.read_at(offset, output).ok_or(io::ErrorKind::UnexpectedEof)?)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        if data.is_empty() {
            return Ok(());
        }
        let end = offset.checked_add(data.len() as u64).ok_or(io::ErrorKind::FileTooLarge)?;
        self.apply_change(end, Change::Write { offset: offset as usize, data: data.to_vec() })
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.content.lock().current.get_length() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.apply_change(length, Change::Resize { length: length as usize })
    }

    fn sync(&self) -> io::Result<()> {
        self.modify_content(0, |content| {
            if content.has_failed_writeback {
                content.unsynced.iter().for_each(|change| change.apply_to(&mut content.durable));
            } else {
                content.durable.clone_from(&content.current);
            }
            content.unsynced.clear();
        })
    }

    fn get_identity(&self) -> io::Result<Option<FileIdentity>> {
        Ok(Some(self.content.lock().identity))
    }

    fn try_lock(&self) -> io::Result<()> {
        self.modify_content(0, |content| {
            if content.lock_owner.upgrade().is_some_and(|owner| !Arc::ptr_eq(&owner, &self.lock_token)) {
                return Err(create_lock_error());
            }
            content.lock_owner = Arc::downgrade(&self.lock_token);
            Ok(())
        })?
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::Rng;

    fn create_partly_synced_file(disk: &MemoryDisk) -> Arc<dyn File> {
        let file = disk.open_file("log").unwrap();
        file.write_at(0, &[1; 100]).unwrap();
        file.sync().unwrap();
        file.write_at(100, &[2; 4000]).unwrap();
        file
    }

    #[test]
    fn power_loss_discards_unsynced_writes_and_invalidates_handles() {
        let disk = MemoryDisk::new();
        let file = create_partly_synced_file(&disk);
        let copy = disk.copy_contents();
        disk.lose_unsynced_writes();
        assert!(file.write_at(0, &[3]).is_err());
        assert_eq!(disk.read_file("log").unwrap().unwrap(), [1; 100]);
        assert_eq!(copy.get_used_bytes(), 4100);
    }

    #[test]
    fn random_power_loss_is_seeded_and_tears_only_unsynced_writes() {
        let read_after_loss = |seed| {
            let disk = MemoryDisk::new();
            create_partly_synced_file(&disk);
            disk.lose_random_unsynced_writes(&mut Rng::seed_from_u64(seed));
            disk.read_file("log").unwrap().unwrap()
        };
        let outcomes: Vec<Vec<u8>> = (0..20).map(read_after_loss).collect();
        assert_eq!(outcomes, (0..20).map(read_after_loss).collect::<Vec<_>>());
        assert!(outcomes.iter().all(|content| content.starts_with(&[1; 100])));
        assert!(outcomes.iter().any(|content| content.contains(&0) && content.contains(&2)));
    }

    #[test]
    fn full_disk_refuses_only_growth() {
        let disk = MemoryDisk::new();
        let file = create_partly_synced_file(&disk);
        disk.set_capacity(Some(4100));
        file.write_at(0, &[3; 4100]).unwrap();
        for result in [file.write_at(4100, &[3]), file.set_length(4101), disk.replace_file("other", &[3])] {
            assert_eq!(result.unwrap_err().kind(), io::ErrorKind::StorageFull);
        }
        disk.remove_file("log").unwrap();
        disk.replace_file("other", &[3]).unwrap();
    }
}
