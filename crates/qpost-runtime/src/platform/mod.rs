//! The file operations that differ between Unix and Windows.

use std::fs::{File, OpenOptions, TryLockError};
use std::io;
use std::path::Path;

#[cfg_attr(unix, path = "unix.rs")]
#[cfg_attr(windows, path = "windows.rs")]
mod system;

pub(crate) use system::{create_private_directories, find_inode, is_descriptor_shortage, read_exact_at, write_all_at};

/// Returns options with which a new file is private. On Windows, it inherits the permissions of its directory.
pub fn create_private_options() -> OpenOptions {
    system::create_private_options()
}

/// Opens the directory `path` for [`File::sync_all`].
pub fn open_directory(path: &Path) -> io::Result<File> {
    system::open_directory(path)
}

/// Returns the number of names of the file `path`.
pub fn count_links(path: &Path) -> io::Result<u64> {
    system::count_links(path)
}

/// Returns standard output without a buffer.
pub fn duplicate_stdout() -> io::Result<File> {
    system::duplicate_stdout()
}

/// Waits for the exclusive lock of `file`. Unlike [`File::lock`], it blocks no reader or writer on any system.
pub fn lock_file(file: &File) -> io::Result<()> {
    system::lock_file(file)
}

/// Takes the lock of [`lock_file`] if it is free, or if it `is_shared` and has no exclusive holder.
pub fn try_lock_file(file: &File, is_shared: bool) -> Result<(), TryLockError> {
    system::try_lock_file(file, is_shared)
}
