use std::fs::{DirBuilder, File, Metadata, OpenOptions, TryLockError};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use rustix::io::Errno;

pub fn create_private_options() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.mode(0o600);
    options
}

pub fn create_private_directories(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

pub fn open_directory(path: &Path) -> io::Result<File> {
    File::open(path)
}

pub fn read_exact_at(file: &File, output: &mut [u8], offset: u64) -> io::Result<()> {
    file.read_exact_at(output, offset)
}

pub fn write_all_at(file: &File, data: &[u8], offset: u64) -> io::Result<()> {
    file.write_all_at(data, offset)
}

pub fn find_inode(metadata: &Metadata) -> Option<u64> {
    Some(metadata.ino())
}

pub fn count_links(path: &Path) -> io::Result<u64> {
    Ok(path.metadata()?.nlink())
}

pub fn duplicate_stdout() -> io::Result<File> {
    io::stdout().as_fd().try_clone_to_owned().map(File::from)
}

pub fn lock_file(file: &File) -> io::Result<()> {
    file.lock()
}

pub fn try_lock_file(file: &File, is_shared: bool) -> Result<(), TryLockError> {
    if is_shared { file.try_lock_shared() } else { file.try_lock() }
}

pub fn is_descriptor_shortage(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}
