//! The erasure of a whole client. It needs no passphrase, and can be repeated after an interruption.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use qpost_client::{IDENTITY_FILE, KeystoreError};
use qpost_runtime::{Environment, platform};

use crate::error::{DaemonError, Result};
use crate::{DAEMON_LOCK_FILE, LocalClient, STORE_LOCK_FILE, add_path, is_acquired};

/// The longest wait for another process to close the client.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// Nothing else can be decrypted without them.
const KEY_FILES: [&str; 3] = [IDENTITY_FILE, "conversations.key", "conversations.key.mirror"];
/// Only a client has one of these. A server's directory has an identity file too. They are removed last.
const MARKER_FILES: [&str; 3] = ["new-client", "incomplete-restore", "messages.redb"];
/// The other files of a client. A wipe removes no unknown file, because the directory may be the user's home.
const OTHER_FILES: &[&str] = &[
    "api.json",
    "api.tmp",
    "backups.state",
    "bootstrap.bin",
    "daemon.lock",
    "directory-recent.bin",
    "directory.bin",
    "epoch.bin",
    "fence.bin",
    "identity.lock",
    "login.html",
    "messages.redb.journal",
    "messages.redb.mirror",
    "offered-lineage.bin",
    "online-revocations.bin",
    "pending-proxy",
    "rendezvous.bin",
    "requests.state",
    "reserved-space",
    "restart.bin",
    "store.lock",
    "threshold.bin",
    "void-revocations.bin",
];

/// What a wipe has left.
#[derive(Default)]
pub struct WipeReport {
    /// The entries of the directory that are not the client's.
    pub remaining_paths: Vec<PathBuf>,
    /// Whether a process that has not ended still has the keys in its memory.
    pub is_still_open: bool,
}

/// Durably overwrites the file at `path` with zeros, and thus also its hard links and the target of a symbolic link.
fn overwrite_file(path: &Path) -> io::Result<()> {
    let write_zeros = || {
        let mut file = OpenOptions::new().write(true).open(path)?;
        io::copy(&mut io::repeat(0).take(file.metadata()?.len()), &mut file)?;
        file.sync_all()
    };
    match write_zeros() {
        // A link whose target is missing can lead to a drive that has the keys.
        Err(error) if error.kind() != io::ErrorKind::NotFound || path.is_symlink() => Err(add_path(error, path)),
        _ => Ok(()),
    }
}

fn erase_file(path: &Path) -> io::Result<()> {
    overwrite_file(path)?;
    let Ok(target_path) = path.canonicalize() else { return Ok(()) };
    [&target_path, path].into_iter().try_for_each(|path| match fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(add_path(error, path)),
        _ => Ok(()),
    })
}

/// Applies `function` to each file of `names`, also after an error, and returns the first error.
fn apply_to_files(directory: &Path, names: &[&str], function: fn(&Path) -> io::Result<()>) -> io::Result<()> {
    Vec::from_iter(names.iter().map(|name| function(&directory.join(name)))).into_iter().collect()
}

/// Makes the client's files unreadable within milliseconds, also while a daemon runs.
pub(crate) fn overwrite_keys(directory: &Path) -> io::Result<()> {
    apply_to_files(directory, &KEY_FILES, overwrite_file)
}

/// Erases every file of the client, and removes `directory` if that is empty then. Returns its remaining entries.
pub(crate) fn erase_directory(directory: &Path) -> Result<Vec<PathBuf>> {
    // A crash can have left a copy of the identity.
    let temporary_result =
        Environment::from_directory(directory).and_then(|environment| environment.disk.erase_temporary_files());
    let results = [&KEY_FILES[..], OTHER_FILES].map(|names| apply_to_files(directory, names, erase_file));
    // After an error a marker stays, so that the wipe can be repeated.
    apply_to_files(directory, &MARKER_FILES, overwrite_file)?;
    results.into_iter().chain([temporary_result]).collect::<io::Result<()>>()?;
    apply_to_files(directory, &MARKER_FILES, erase_file)?;
    platform::open_directory(directory)?.sync_all()?;
    let paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    if paths.is_empty() {
        // It can be a mount point or the working directory.
        let _ = fs::remove_dir(directory);
    }
    Ok(paths)
}

fn is_file_locked(path: &Path) -> bool {
    File::open(path).is_ok_and(|file| !is_acquired(file.try_lock()).unwrap_or(true))
}

/// Refuses a `directory` that is not a client's.
pub fn check_wipe_target(directory: &Path) -> Result<()> {
    match MARKER_FILES.iter().any(|name| directory.join(name).exists()) {
        true => Ok(()),
        false if directory.join(IDENTITY_FILE).exists() => Err(DaemonError::NoClientStore),
        false => Err(KeystoreError::NotInitialized.into()),
    }
}

/// Stops the client in `directory` if it runs, and erases it. Blocks.
pub fn wipe_client(directory: &Path) -> Result<WipeReport> {
    check_wipe_target(directory)?;
    // This does not depend on a daemon that answers. The later steps report an error.
    let _ = overwrite_keys(directory);
    let deadline = Instant::now() + EXIT_TIMEOUT;
    let _ = LocalClient::with_timeout(directory, EXIT_TIMEOUT).call_daemon::<()>("wipe", Some(&[]));
    let is_open = || [DAEMON_LOCK_FILE, STORE_LOCK_FILE].iter().any(|name| is_file_locked(&directory.join(name)));
    while is_open() && Instant::now() < deadline {
        std::thread::sleep(RETRY_DELAY);
    }
    let is_still_open = is_open();
    match erase_directory(directory) {
        Ok(remaining_paths) => Ok(WipeReport { remaining_paths, is_still_open }),
        // The daemon has finished the wipe.
        Err(_) if !directory.exists() => Ok(WipeReport::default()),
        Err(error) => Err(error),
    }
}
