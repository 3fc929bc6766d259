//! A disk that records whether one run of the server's tasks still uses it, and on which files its operations failed.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_runtime::{Disk, Environment, File};

/// Each user of the tracked disk, and each of its open files, holds a reference.
#[derive(Clone, Default)]
pub struct DiskTracker(Arc<Mutex<BTreeMap<String, io::ErrorKind>>>);

impl DiskTracker {
    /// Returns whether a task or a blocking call still holds the disk or an open file.
    pub fn has_users(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    pub fn list_failed_files(&self) -> BTreeMap<String, io::ErrorKind> {
        self.0.lock().clone()
    }

    fn record_result<T>(&self, name: &str, result: io::Result<T>) -> io::Result<T> {
        if let Err(error) = &result
            && error.kind() != io::ErrorKind::UnexpectedEof
        {
            self.0.lock().insert(name.to_owned(), error.kind());
        }
        result
    }
}

struct TrackedDisk(Arc<dyn Disk>, DiskTracker);

impl Disk for TrackedDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.1.record_result(name, self.0.open_file(name))?;
        Ok(Arc::new(TrackedFile { file, name: name.to_owned(), tracker: self.1.clone() }))
    }

    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.1.record_result(name, self.0.read_file(name))
    }

    fn replace_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        self.1.record_result(name, self.0.replace_file(name, content))
    }

    fn replace_link_target(&self, name: &str, content: &[u8]) -> io::Result<()> {
        self.1.record_result(name, self.0.replace_link_target(name, content))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.1.record_result(name, self.0.remove_file(name))
    }

    fn erase_file(&self, name: &str) -> io::Result<()> {
        self.1.record_result(name, self.0.erase_file(name))
    }

    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.1.record_result(prefix, self.0.list_files(prefix))
    }

    fn erase_temporary_files(&self, patterns: &[&str]) -> io::Result<()> {
        self.0.erase_temporary_files(patterns)
    }
}

struct TrackedFile {
    file: Arc<dyn File>,
    name: String,
    /// It is dropped after `file`, and thus after the file's lock.
    tracker: DiskTracker,
}

impl File for TrackedFile {
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        self.tracker.record_result(&self.name, self.file.read_at(offset, output))
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.tracker.record_result(&self.name, self.file.write_at(offset, data))
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.tracker.record_result(&self.name, self.file.set_length(length))
    }

    fn sync(&self) -> io::Result<()> {
        self.tracker.record_result(&self.name, self.file.sync())
    }

    fn try_lock(&self) -> io::Result<()> {
        self.file.try_lock()
    }
}

/// Returns an environment for one run of the tasks, and the tracker of its disk.
pub fn track_disk_users(environment: &Environment) -> (Environment, DiskTracker) {
    let tracker = DiskTracker::default();
    let disk = Arc::new(TrackedDisk(environment.disk.clone(), tracker.clone()));
    (Environment { disk, ..environment.clone() }, tracker)
}

#[cfg(test)]
mod tests {
    use qpost_runtime::MemoryDisk;

    use super::*;

    #[test]
    fn open_file_counts_as_a_user_of_the_disk() {
        let (environment, users) = track_disk_users(&Environment::from_disk(Arc::new(MemoryDisk::new())));
        let file = environment.disk.open_file("database").unwrap();
        drop(environment);
        assert!(users.has_users());
        drop(file);
        assert!(!users.has_users());
    }
}
