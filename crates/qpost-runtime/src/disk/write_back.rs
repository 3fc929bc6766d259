//! A disk that keeps a file's new content in memory while it cannot be stored.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{Disk, File, MemoryDisk};

/// A [`Disk`] for files that can be downloaded again. If `replace_file` fails on the inner disk, it succeeds here, and is
/// durable only after [`Self::flush_files`]. Only one thread at a time may write or flush.
pub struct WriteBackDisk {
    inner: Arc<dyn Disk>,
    /// Each disk holds the file of its key.
    dirty_files: Mutex<BTreeMap<String, Arc<dyn Disk>>>,
}

impl WriteBackDisk {
    /// Returns a disk with the files of `inner`.
    pub fn new(inner: Arc<dyn Disk>) -> Self {
        Self { inner, dirty_files: Mutex::default() }
    }

    /// Writes the files that are only in memory to the inner disk, and returns the first error.
    pub fn flush_files(&self) -> io::Result<()> {
        let dirty_files = self.dirty_files.lock().clone();
        for (name, disk) in dirty_files {
            self.inner.replace_file(&name, &disk.read_file(&name)?.unwrap_or_default())?;
            self.dirty_files.lock().remove(&name);
        }
        Ok(())
    }

    fn select_disk(&self, name: &str) -> Arc<dyn Disk> {
        self.dirty_files.lock().get(name).unwrap_or(&self.inner).clone()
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
        if self.inner.replace_file(name, content).is_ok() {
            self.dirty_files.lock().remove(name);
        } else {
            let disk = MemoryDisk::new();
            disk.replace_file(name, content)?;
            self.dirty_files.lock().insert(name.to_owned(), Arc::new(disk));
        }
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name).map(|()| drop(self.dirty_files.lock().remove(name)))
    }

    fn erase_file(&self, name: &str) -> io::Result<()> {
        self.inner.erase_file(name).map(|()| drop(self.dirty_files.lock().remove(name)))
    }

    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>> {
        let mut names = self.inner.list_files(prefix)?;
        names.extend(self.dirty_files.lock().keys().filter(|name| name.starts_with(prefix)).cloned());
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
