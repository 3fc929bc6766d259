//! Directory locks, and files that users supply or receive.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
#[cfg(unix)]
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use encoding_rs::Encoding;
use qpost_runtime::Environment;
use tempfile::NamedTempFile;

use crate::error::{AdminError, IoContext};

const LOCK_FILE: &str = "directory.lock";
/// Covers a predecessor that is still exiting, and the shared lock of [`is_directory_locked`].
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const MAX_INPUT_BYTES: u64 = 64 << 20;

/// An exclusive lock on a directory. The operating system releases it when the process ends.
pub struct DirectoryLock {
    _file: File,
}

/// Locks `directory`, which must exist, against other qpost processes.
pub fn lock_directory(directory: &Path) -> Result<DirectoryLock, AdminError> {
    let file = File::create(directory.join(LOCK_FILE)).with_path("open directory", directory)?;
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(DirectoryLock { _file: file }),
            Err(TryLockError::Error(cause)) => return Err(cause).with_path("lock", directory),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => std::thread::sleep(LOCK_RETRY_INTERVAL),
            Err(TryLockError::WouldBlock) => {
                let directory = directory.display();
                return Err(AdminError::InvalidState(format!("{directory} is in use by another qpost process")));
            }
        }
    }
}

/// Returns whether a process holds the [`DirectoryLock`] of `directory`.
pub(crate) fn is_directory_locked(directory: &Path) -> bool {
    File::open(directory.join(LOCK_FILE))
        .is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

/// Returns the real environment of `directory`, which is created if it is absent.
pub fn open_environment(directory: &Path) -> Result<Environment, AdminError> {
    qpost_runtime::open_directory_environment(directory).with_path("open directory", directory)
}

/// Returns the content of `path`, or `None` if it does not exist.
pub(crate) fn read_optional_file(path: &Path) -> Result<Option<String>, AdminError> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_path("read", path),
    }
}

/// Reads text in `encoding`, unless a byte order mark selects another. The path `-` is standard input.
pub(crate) fn read_text(path: &Path, encoding: &'static Encoding) -> Result<String, AdminError> {
    // Malformed sequences become U+FFFD, which the token parser refuses.
    Ok(encoding.decode(&read_bytes(path)?).0.into_owned())
}

/// Reads a file of limited size. The path `-` is standard input.
pub(crate) fn read_bytes(path: &Path) -> Result<Vec<u8>, AdminError> {
    let reader: Box<dyn Read> = if path == Path::new("-") {
        Box::new(io::stdin())
    } else {
        Box::new(File::open(path).with_path("read", path)?)
    };
    let mut bytes = Vec::new();
    reader.take(MAX_INPUT_BYTES + 1).read_to_end(&mut bytes).with_path("read", path)?;
    if bytes.len() as u64 > MAX_INPUT_BYTES {
        return Err(AdminError::InvalidInput(format!("{} exceeds {MAX_INPUT_BYTES} bytes", path.display())));
    }
    Ok(bytes)
}

fn create_existing_output_error(path: &Path) -> AdminError {
    let path = path.display();
    AdminError::InvalidInput(format!("output file {path} already exists; delete it or choose another --output"))
}

/// A new file, private to its owner, that appears under its name only when it is complete.
///
/// Create it before changing other state, so that an unusable path fails the command first.
pub struct OutputFile {
    temporary_file: NamedTempFile,
    directory: File,
    path: PathBuf,
    is_new: bool,
}

impl OutputFile {
    /// Prepares to write `path`, which must not exist.
    pub fn create(path: &Path) -> Result<Self, AdminError> {
        if path.symlink_metadata().is_ok() {
            return Err(create_existing_output_error(path));
        }
        Ok(Self { is_new: true, ..Self::create_replacement(path)? })
    }

    /// Prepares to write `path`, whether or not it exists.
    pub(crate) fn create_replacement(path: &Path) -> Result<Self, AdminError> {
        let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
        let temporary_file = NamedTempFile::new_in(parent).with_path("create", path)?;
        Ok(Self {
            temporary_file,
            directory: qpost_runtime::platform::open_directory(parent).with_path("open directory", parent)?,
            path: path.to_owned(),
            is_new: false,
        })
    }

    /// Writes and fsyncs `content`, gives the file its name, and fsyncs its directory. A failure removes a new file.
    pub fn commit_content(mut self, content: &str) -> Result<(), AdminError> {
        self.temporary_file.write_all(content.as_bytes()).with_path("write", &self.path)?;
        #[cfg(unix)]
        if !self.is_new
            && let Ok(owner) = self.path.metadata().or_else(|_| self.directory.metadata())
        {
            // This succeeds only for root, whose replacement the owner could not open otherwise.
            _ = fchown(self.temporary_file.as_file(), Some(owner.uid()), None);
        }
        self.temporary_file.as_file().sync_all().with_path("write", &self.path)?;
        let result = match self.temporary_file.persist_noclobber(&self.path) {
            Err(_) if self.is_new && self.path.symlink_metadata().is_ok() => {
                return Err(create_existing_output_error(&self.path));
            }
            // This also covers file systems that have neither RENAME_NOREPLACE nor hard links, such as exFAT under FUSE.
            Err(error) => error.file.persist(&self.path),
            result => result,
        };
        result.map_err(io::Error::from).with_path("write", &self.path)?;
        let result = self.directory.sync_all();
        if result.is_err() && self.is_new {
            _ = fs::remove_file(&self.path);
        }
        result.with_path("sync the directory of", &self.path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lock_is_exclusive_until_dropped() {
        let directory = tempfile::tempdir().unwrap();
        let lock = lock_directory(directory.path()).unwrap();
        assert!(is_directory_locked(directory.path()));
        assert!(lock_directory(directory.path()).is_err_and(|error| error.to_string().contains("in use")));
        drop(lock);
        assert!(lock_directory(directory.path()).is_ok());
    }

    #[test]
    fn output_file_appears_on_commit_and_is_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("output.txt");
        drop(OutputFile::create(&path).unwrap());
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
        OutputFile::create(&path).unwrap().commit_content("content").unwrap();
        assert!(OutputFile::create(&path).is_err());
        assert_eq!(fs::read_to_string(&path).unwrap(), "content");
    }

    #[test]
    fn commit_fails_if_the_directory_cannot_be_synced() {
        let directory = tempfile::tempdir().unwrap();
        let output = OutputFile::create(&directory.path().join("output.txt")).unwrap();
        // The fsync of a pipe fails with EINVAL.
        let output = OutputFile { directory: std::os::fd::OwnedFd::from(io::pipe().unwrap().0).into(), ..output };
        assert!(output.commit_content("content").unwrap_err().to_string().contains("sync the directory"));
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0, "the failed command left its output");
    }

    #[test]
    fn file_that_is_created_during_the_command_is_not_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("output.txt");
        let [first, second] = [(); 2].map(|()| OutputFile::create(&path).unwrap());
        first.commit_content("first").unwrap();
        assert!(second.commit_content("second").is_err_and(|error| error.to_string().contains("already exists")));
        assert_eq!(fs::read_to_string(&path).unwrap(), "first");
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }

    /// Only root can give the file to another user.
    #[test]
    fn replacement_keeps_the_owner() {
        let file = NamedTempFile::new().unwrap();
        _ = fchown(file.as_file(), Some(4242), None);
        let expected_id = file.path().metadata().unwrap().uid();
        OutputFile::create_replacement(file.path()).unwrap().commit_content("new").unwrap();
        assert_eq!((file.path().metadata().unwrap().uid(), &*fs::read_to_string(&file).unwrap()), (expected_id, "new"));
    }
}
