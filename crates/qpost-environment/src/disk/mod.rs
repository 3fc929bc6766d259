//! Durable storage.

#[cfg(any(test, feature = "test-util"))]
mod contract;
mod memory;
mod pages;
mod write_back;

use std::io;
use std::sync::Arc;

#[cfg(any(test, feature = "test-util"))]
pub use contract::check_disk_contract;
pub use memory::MemoryDisk;
pub use write_back::WriteBackDisk;

/// The unit in which the operating system reads and writes a file.
pub const DISK_PAGE_BYTES: usize = 4096;

/// A set of named files. Every operation blocks, and is durable when it returns.
///
/// A name has one or more components, separated by `/`. No component is empty or starts with a dot.
pub trait Disk: Send + Sync {
    /// Opens file `name`, and creates it empty if it is absent. A read-only file opens, and its writes fail.
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// Returns the content of file `name`, or `None` if it is absent.
    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>>;

    /// Atomically creates or replaces file `name`. Open handles keep the old file.
    fn replace_file(&self, name: &str, content: &[u8]) -> io::Result<()>;

    /// Like [`Self::replace_file`], but a symbolic link stays, and its target is replaced.
    fn replace_link_target(&self, name: &str, content: &[u8]) -> io::Result<()> {
        self.replace_file(name, content)
    }

    /// Like [`Self::replace_file`], and then overwrites the old file with zeros. One that cannot be written fails before any change.
    fn replace_and_erase_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        replace_and_erase_open_file(self, name, content)
    }

    /// Removes file `name` if it exists.
    fn remove_file(&self, name: &str) -> io::Result<()>;

    /// Overwrites file `name` with zeros, syncs it and removes it, if it exists. Flash storage and copy-on-write file
    /// systems may still keep the old blocks.
    fn erase_file(&self, name: &str) -> io::Result<()>;

    /// Returns the sorted names that start with `prefix`.
    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>>;

    /// Erases the copies that crashes during [`Self::replace_file`] have left, on a disk that makes such copies. The
    /// caller must exclude all other writers.
    ///
    /// The directory can have other programs' files, so this covers only the files that `patterns` match. Each is a name
    /// without a slash, or the start of the names of directories and a `*`.
    fn erase_temporary_files(&self, _patterns: &[&str]) -> io::Result<()> {
        Ok(())
    }
}

/// Implements [`Disk::replace_and_erase_file`] through a handle of the old file.
pub fn replace_and_erase_open_file(disk: &(impl Disk + ?Sized), name: &str, content: &[u8]) -> io::Result<()> {
    let old_file = disk.open_file(name)?;
    old_file.write_at(0, &[])?;
    let zeros = vec![0; old_file.get_length()? as usize];
    disk.replace_file(name, content)?;
    old_file.write_at(0, &zeros)?;
    old_file.sync()
}

/// A value that stays with a file for its lifetime, and that a copy of the file does not have.
pub type FileIdentity = u128;

/// An open file. Every operation blocks.
pub trait File: Send + Sync {
    /// Fills `output` from `offset`. The error has kind [`io::ErrorKind::UnexpectedEof`] if the file is too short.
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()>;

    /// Writes all of `data` at `offset`, and extends the file with zeros if necessary.
    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()>;

    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;

    /// Truncates the file to `length`, or extends it with zeros.
    fn set_length(&self, length: u64) -> io::Result<()>;

    /// Makes all earlier writes and length changes durable.
    fn sync(&self) -> io::Result<()>;

    /// Makes the whole content durable by writing it again. After a failed sync, even that of another process, Linux
    /// returns the unwritten pages to readers, and a later [`Self::sync`] skips them.
    fn rewrite_content(&self) -> io::Result<()> {
        let (length, mut buffer) = (self.get_length()?, vec![0; DISK_PAGE_BYTES]);
        for offset in (0..length).step_by(DISK_PAGE_BYTES) {
            let chunk = &mut buffer[..(length - offset).min(DISK_PAGE_BYTES as u64) as usize];
            self.read_at(offset, chunk)?;
            match self.write_at(offset, chunk) {
                // The page is a hole.
                Err(error) if crate::is_disk_full(&error) && chunk.iter().all(|&byte| byte == 0) => {}
                result => result?,
            }
        }
        self.sync()
    }

    /// Returns the identity of the file, if its disk has such values.
    fn get_identity(&self) -> io::Result<Option<FileIdentity>> {
        Ok(None)
    }

    /// Takes an exclusive advisory lock until this handle is dropped. The error has kind
    /// [`io::ErrorKind::WouldBlock`] if another handle holds it.
    fn try_lock(&self) -> io::Result<()>;
}

/// Refuses a `name` that no [`Disk`] accepts.
pub fn validate_file_name(name: &str) -> io::Result<()> {
    if name.split('/').any(|component| component.is_empty() || component.starts_with('.')) {
        let message = format!("file name {name:?} has a component that is empty or starts with a dot");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    }
    Ok(())
}

/// Returns the error of [`File::try_lock`] for a file that another handle has locked.
pub fn create_lock_error() -> io::Error {
    io::Error::new(io::ErrorKind::WouldBlock, "another process has locked the file")
}

/// Returns the system's error for an unreadable sector.
pub fn create_sector_error() -> io::Error {
    // `ERROR_CRC` on Windows, and otherwise `EIO`.
    io::Error::from_raw_os_error(cfg_select! { windows => 23, target_os = "wasi" => 29, _ => 5 })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_disk_follows_the_contract() {
        check_disk_contract(&MemoryDisk::new());
        check_disk_contract(&WriteBackDisk::new(Arc::new(MemoryDisk::new())));
    }
}
