//! A disk that keeps a file's new content in memory until it is flushed.

use std::collections::BTreeMap;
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
    /// By name, the disk that holds each file of [`Self::load_file`], unless that file is absent.
    loaded_files: Mutex<BTreeMap<String, Arc<dyn Disk>>>,
    /// Serializes the writes to `inner`.
    write_lock: Mutex<()>,
    replacement: Notify,
}

impl WriteBackDisk {
    /// Returns a disk with the files of `inner`.
    pub fn new(inner: Arc<dyn Disk>) -> Self {
        let (dirty_files, loaded_files, write_lock, replacement) = Default::default();
        Self { inner, dirty_files, loaded_files, write_lock, replacement }
    }

    /// Keeps the file `name` in memory from now on, so that no later read of it reaches the inner disk. Nobody may replace
    /// it meanwhile.
    pub fn load_file(&self, name: &str) -> io::Result<()> {
        self.load_content(name, self.read_file(name)?.as_deref())
    }

    /// Like [`Self::load_file`], with the `content` that the file had at an earlier time.
    pub fn load_content(&self, name: &str, content: Option<&[u8]>) -> io::Result<()> {
        let disk = MemoryDisk::new();
        content.map_or(Ok(()), |content| disk.replace_file(name, content))?;
        self.loaded_files.lock().insert(name.to_owned(), Arc::new(disk));
        Ok(())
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
        let dirty_disk = dirty_files.iter().find(|(other, _)| other == name).map(|(_, disk)| disk);
        dirty_disk.or(self.loaded_files.lock().get(name)).unwrap_or(&self.inner).clone()
    }

    fn replace_loaded_file(&self, name: &str, disk: Arc<dyn Disk>) {
        if let Some(loaded_disk) = self.loaded_files.lock().get_mut(name) {
            *loaded_disk = disk;
        }
    }

    fn discard_memory_copy(&self, name: &str) {
        self.replace_loaded_file(name, Arc::new(MemoryDisk::new()));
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
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
        disk.replace_file(name, content)?;
        let mut dirty_files = self.dirty_files.lock();
        self.replace_loaded_file(name, disk.clone());
        dirty_files.retain(|(other, _)| other != name);
        dirty_files.push((name.to_owned(), disk));
        self.replacement.notify_one();
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let _guard = self.write_lock.lock();
        self.inner.remove_file(name).map(|()| self.discard_memory_copy(name))
    }

    fn erase_file(&self, name: &str) -> io::Result<()> {
        let _guard = self.write_lock.lock();
        self.inner.erase_file(name).map(|()| self.discard_memory_copy(name))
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
    fn loaded_file_follows_only_the_changes_through_this_disk() {
        let inner = MemoryDisk::new();
        let disk = WriteBackDisk::new(Arc::new(inner.clone()));
        inner.replace_file("a", b"old").unwrap();
        let read_files =
            || ["a", "b"].map(|name| inner.replace_file(name, b"foreign").and_then(|()| disk.read_file(name)).unwrap());
        ["a", "b"].into_iter().for_each(|name| disk.load_file(name).unwrap());
        assert_eq!(read_files(), [Some(b"old".to_vec()), None]);
        disk.remove_file("a").and_then(|()| disk.replace_file("b", b"new")).and_then(|()| disk.flush_files()).unwrap();
        assert_eq!(inner.read_file("b").unwrap().unwrap(), b"new");
        assert_eq!(read_files(), [None, Some(b"new".to_vec())]);
    }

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
