//! A disk that keeps a file's new content in memory until it is flushed.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{Disk, File, MemoryDisk};

/// A [`Disk`] for files that can be downloaded again. `replace_file` neither waits for the inner disk nor fails with it, and
/// is durable only after [`Self::flush_files`].
pub struct WriteBackDisk {
    inner: Arc<dyn Disk>,
    /// In the order of their latest replacement. Each disk holds the file of that name.
    dirty_files: Mutex<Vec<(String, Arc<dyn Disk>)>>,
    /// Serializes the writes to `inner`.
    write_lock: Mutex<()>,
    replacement: Notify,
}

impl WriteBackDisk {
    /// Returns a disk with the files of `inner`.
    pub fn new(inner: Arc<dyn Disk>) -> Self {
        Self { inner, dirty_files: Mutex::default(), write_lock: Mutex::default(), replacement: Notify::new() }
    }

    /// Waits until a file has been replaced since the previous call.
    pub async fn wait_for_replacement(&self) {
        self.replacement.notified().await;
    }

    /// Writes the files that are only in memory to the inner disk, and returns the first error.
    pub fn flush_files(&self) -> io::Result<()> {
        let (_guard, dirty_files) = (self.write_lock.lock(), self.dirty_files.lock().clone());
        for (name, disk) in dirty_files {
            self.inner.replace_file(&name, &disk.read_file(&name)?.unwrap_or_default())?;
            self.dirty_files.lock().retain(|(_, other)| !Arc::ptr_eq(other, &disk));
        }
        Ok(())
    }

    fn select_disk(&self, name: &str) -> Arc<dyn Disk> {
        let dirty_files = self.dirty_files.lock();
        dirty_files.iter().find(|(other, _)| other == name).map_or(&self.inner, |(_, disk)| disk).clone()
    }

    fn discard_dirty_file(&self, name: &str) {
        self.dirty_files.lock().retain(|(other, _)| other != name);
    }
}

impl Disk for WriteBackDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.select_disk(name).open_file(name)
    }

    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.select_disk(name).read_file(name)
    }

    fn replace_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        let disk = MemoryDisk::new();
        disk.replace_file(name, content)?;
        let mut dirty_files = self.dirty_files.lock();
        dirty_files.retain(|(other, _)| other != name);
        dirty_files.push((name.to_owned(), Arc::new(disk)));
        self.replacement.notify_one();
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let _guard = self.write_lock.lock();
        self.inner.remove_file(name).map(|()| self.discard_dirty_file(name))
    }

    fn erase_file(&self, name: &str) -> io::Result<()> {
        let _guard = self.write_lock.lock();
        self.inner.erase_file(name).map(|()| self.discard_dirty_file(name))
    }

    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>> {
        let mut names = self.inner.list_files(prefix)?;
        names.extend(
            self.dirty_files.lock().iter().map(|(name, _)| name.clone()).filter(|name| name.starts_with(prefix)),
        );
        names.sort_unstable();
        names.dedup();
        Ok(names)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn latest_content_is_readable_on_a_full_disk_and_stored_later() {
        let inner = MemoryDisk::new();
        let disk = WriteBackDisk::new(Arc::new(inner.clone()));
        inner.set_capacity(Some(0));
        ["a", "b"].into_iter().for_each(|name| disk.replace_file(name, b"old").unwrap());
        assert_eq!(disk.flush_files().unwrap_err().kind(), io::ErrorKind::StorageFull);
        assert_eq!(disk.read_file("a").unwrap().unwrap(), b"old");
        assert_eq!(disk.list_files("").unwrap(), ["a", "b"]);
        inner.set_capacity(None);
        disk.replace_file("b", b"new").unwrap();
        disk.flush_files().unwrap();
        assert_eq!(["a", "b"].map(|name| inner.read_file(name).unwrap().unwrap()), [b"old", b"new"]);
    }
}
