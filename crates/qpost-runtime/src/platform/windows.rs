use std::fs::{self, File, Metadata, OpenOptions, TryLockError};
use std::io;
use std::os::windows::fs::{FileExt, OpenOptionsExt};
use std::os::windows::io::{AsHandle, AsRawHandle};
use std::path::Path;

use windows_sys::Win32::Foundation::{ERROR_LOCK_VIOLATION, ERROR_TOO_MANY_OPEN_FILES};
use windows_sys::Win32::Storage::FileSystem::{
    FILE_FLAG_BACKUP_SEMANTICS, LOCKFILE_EXCLUSIVE_LOCK, LOCKFILE_FAIL_IMMEDIATELY, LockFileEx,
};
use windows_sys::Win32::System::IO::OVERLAPPED;

/// The upper half of the offset of the locked byte. A lock blocks access to its range, so that is beyond any content.
const LOCK_OFFSET_HIGH: u32 = 1 << 30;

pub fn create_private_options() -> OpenOptions {
    OpenOptions::new()
}

pub fn create_private_directories(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)
}

pub fn open_directory(path: &Path) -> io::Result<File> {
    // A flush needs write access.
    OpenOptions::new().write(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)
}

pub fn read_exact_at(file: &File, output: &mut [u8], offset: u64) -> io::Result<()> {
    let mut length = 0;
    while length < output.len() {
        match file.seek_read(&mut output[length..], offset + length as u64)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            byte_count => length += byte_count,
        }
    }
    Ok(())
}

pub fn write_all_at(file: &File, data: &[u8], offset: u64) -> io::Result<()> {
    let mut length = 0;
    while length < data.len() {
        match file.seek_write(&data[length..], offset + length as u64)? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            byte_count => length += byte_count,
        }
    }
    Ok(())
}

pub fn find_inode(_: &Metadata) -> Option<u64> {
    None
}

pub fn count_links(path: &Path) -> io::Result<u64> {
    Ok(winapi_util::file::information(File::open(path)?)?.number_of_links())
}

pub fn duplicate_stdout() -> io::Result<File> {
    io::stdout().as_handle().try_clone_to_owned().map(File::from)
}

#[expect(unsafe_code, reason = "the standard library locks only whole files")]
fn lock_byte(file: &File, flags: u32) -> io::Result<()> {
    let mut position = OVERLAPPED::default();
    position.Anonymous.Anonymous.OffsetHigh = LOCK_OFFSET_HIGH;
    // SAFETY: `file` keeps the handle open. It is synchronous, so the call does not use `position` after it returns.
    match unsafe { LockFileEx(file.as_raw_handle(), flags, 0, 1, 0, &mut position) } {
        0 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}

pub fn lock_file(file: &File) -> io::Result<()> {
    lock_byte(file, LOCKFILE_EXCLUSIVE_LOCK)
}

pub fn try_lock_file(file: &File, is_shared: bool) -> Result<(), TryLockError> {
    let flags = LOCKFILE_FAIL_IMMEDIATELY | if is_shared { 0 } else { LOCKFILE_EXCLUSIVE_LOCK };
    lock_byte(file, flags).map_err(|error| match has_code(&error, ERROR_LOCK_VIOLATION) {
        true => TryLockError::WouldBlock,
        false => TryLockError::Error(error),
    })
}

pub fn is_descriptor_shortage(error: &io::Error) -> bool {
    has_code(error, ERROR_TOO_MANY_OPEN_FILES)
}

fn has_code(error: &io::Error, code: u32) -> bool {
    error.raw_os_error() == Some(code.cast_signed())
}
