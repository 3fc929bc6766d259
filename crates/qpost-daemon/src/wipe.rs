//! The erasure of a whole client. It needs no passphrase, goes on after every error, and can be repeated.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use qpost_client::file_names::{DOWNLOADED_FILES, IDENTITY_LOCK_FILE, KEY_FILES, list_client_files};
use qpost_client::{IDENTITY_FILE, Identity, KeystoreError};
use qpost_runtime::{DISK_PAGE_BYTES, DirectoryDisk, platform};
use same_file::Handle;

use crate::error::{DaemonError, Result};
use crate::lease::{LEASE_FILE, exclude_leases};
use crate::start_requests::{StartRequest, is_file_locked};
use crate::{DAEMON_LOCK_FILE, LocalClient, STORE_LOCK_FILE, add_path, open_environment, open_private_file};

/// The longest wait for another process to close the client.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// An empty file that marks the directory as a client's for as long as a wipe has left any of its files.
const WIPE_MARKER_FILE: &str = "incomplete-wipe";
/// The names that neither a server nor another program uses.
const MARKER_FILES: [&str; 12] = [
    "backups.state",
    "conversations.key",
    "conversations.key.mirror",
    "incomplete-restore",
    LEASE_FILE,
    "messages.redb",
    "messages.redb.journal",
    "messages.redb.mirror",
    "new-client",
    "requests.state",
    "reserved-space",
    WIPE_MARKER_FILE,
];

/// What a wipe has left.
#[derive(Default)]
pub struct WipeReport {
    /// Describes each file of the client that remains, or that was removed without being overwritten.
    pub failures: Vec<String>,
    /// The entries of the directory that are not the client's.
    pub remaining_paths: Vec<PathBuf>,
    /// Whether a process that has not ended still has the keys in its memory.
    pub is_still_open: bool,
}

impl WipeReport {
    /// Fails if the report has a failure.
    pub fn check_completion(&self) -> Result<()> {
        if self.failures.is_empty() { Ok(()) } else { Err(DaemonError::IncompleteWipe(self.failures.join("; "))) }
    }
}

/// Gives the owner of `path` all access to it, if this process may change its mode.
fn grant_owner_access(path: &Path) -> io::Result<()> {
    let mut permissions = path.metadata()?.permissions();
    #[cfg(unix)]
    {
        use std::os::unix::fs::PermissionsExt;
        permissions.set_mode(permissions.mode() | 0o700);
    }
    #[cfg(windows)]
    #[expect(clippy::permissions_set_readonly_false, reason = "the attribute grants no access on Windows")]
    permissions.set_readonly(false);
    fs::set_permissions(path, permissions)
}

/// A failed write is no error if the page has only zeros. It is a hole then, for which a full disk has no block.
fn overwrite_page(mut file: &File, offset: u64, length: usize) -> io::Result<()> {
    let (zeros, mut content) = (&[0; DISK_PAGE_BYTES][..length], [1; DISK_PAGE_BYTES]);
    file.seek(SeekFrom::Start(offset)).and_then(|_| file.write_all(zeros)).or_else(|error| {
        let result = file.seek(SeekFrom::Start(offset)).and_then(|_| file.read_exact(&mut content[..length]));
        if result.is_ok() && content[..length] == *zeros { Ok(()) } else { Err(error) }
    })
}

/// Opens `path` for writing, or returns `None` if it is no regular file.
fn open_regular_file(path: &Path) -> io::Result<Option<File>> {
    if !path.metadata()?.is_file() {
        return Ok(None);
    }
    let open_file = || OpenOptions::new().read(true).write(true).open(path);
    open_file().or_else(|error| grant_owner_access(path).or(Err(error)).and_then(|()| open_file())).map(Some)
}

fn overwrite_open_file(file: &File) -> io::Result<()> {
    let length = file.metadata()?.len();
    let write_page = |offset| overwrite_page(file, offset, (length - offset).min(DISK_PAGE_BYTES as u64) as usize);
    (0..length).step_by(DISK_PAGE_BYTES).map(write_page).fold(Ok(()), io::Result::and).and(file.sync_all())
}

/// Durably overwrites the regular file at `path` with zeros, and thus also its hard links and the target of a symbolic link.
fn overwrite_file(path: &Path) -> io::Result<()> {
    let write_zeros = || open_regular_file(path)?.as_ref().map_or(Ok(()), overwrite_open_file);
    // A link whose target is missing can lead to a drive that has the keys.
    if path.is_symlink() { write_zeros() } else { ignore_absence(write_zeros()) }
}

fn ignore_absence(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn describe_unlinked_file(name: &str, error: &io::Error) -> String {
    format!("{name} was removed, but not overwritten ({error})")
}

/// The clients of a local network share their list of clients through hard links.
fn is_shared_file(directory: &Path, name: &str) -> bool {
    name.starts_with("directory")
        && DOWNLOADED_FILES.contains(&name)
        && platform::count_links(&directory.join(name)).is_ok_and(|link_count| link_count > 1)
}

/// Overwrites and removes the file `name`. The error describes what remains.
fn erase_file(directory: &Path, name: &str) -> Result<(), String> {
    let path = directory.join(name);
    let result = if is_shared_file(directory, name) { Ok(()) } else { overwrite_file(&path) };
    let remove_files = || {
        // A link stays for as long as its target does, so that a later wipe finds that.
        if path.is_symlink() && path.metadata()?.is_file() {
            fs::remove_file(path.canonicalize()?)?;
        }
        ignore_absence(fs::remove_file(&path))
    };
    match remove_files() {
        Err(error) if path.symlink_metadata().is_ok() => Err(match result {
            Ok(()) => format!("{name} is overwritten, but remains ({error})"),
            Err(_) if path.is_symlink() && !path.exists() => {
                format!("{name} remains, because the target of that link is missing; connect its drive")
            }
            Err(error) => format!("{name} remains ({error})"),
        }),
        _ => result.map_err(|error| describe_unlinked_file(name, &error)),
    }
}

/// Returns the names of the copies of `original_names` that crashes have left in `directory`.
fn list_temporary_copies(directory: &Path, original_names: &[&str]) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let Ok(name) = entry.file_name().into_string() else { continue };
        // No temporary file is a symbolic link.
        if DirectoryDisk::find_original_name(&name)
            .is_some_and(|original_name| original_names.contains(&&*original_name))
            && entry.file_type().is_ok_and(|file_type| file_type.is_file())
        {
            names.push(name);
        }
    }
    Ok(names)
}

/// Returns the directory that has the target of a linked identity file.
fn find_identity_directory(directory: &Path) -> Option<PathBuf> {
    let path = directory.join(IDENTITY_FILE);
    let target_path = path.canonicalize().ok().filter(|target| path.is_symlink() && target.ends_with(IDENTITY_FILE))?;
    target_path.parent().map(Path::to_owned)
}

/// Overwrites each of [`KEY_FILES`] and its temporary copies, and returns those for which that fails.
fn list_failed_overwrites(directory: &Path) -> Vec<(String, io::Error)> {
    let copy_names = list_temporary_copies(directory, KEY_FILES).unwrap_or_default();
    let names = KEY_FILES.iter().map(|&name| name.to_owned()).chain(copy_names);
    names.filter_map(|name| overwrite_file(&directory.join(&name)).err().map(|error| (name, error))).collect()
}

/// The directory in which a daemon has started. It can be renamed or unmounted, and another client can then take its path.
pub struct DaemonDirectory {
    path: PathBuf,
    handle: Handle,
}

impl DaemonDirectory {
    pub(crate) fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { path: path.to_owned(), handle: Handle::from_path(path).map_err(|error| add_path(error, path))? })
    }

    /// Fails if the path leads to another directory. The caller's own access reports a path that leads to none.
    pub(crate) fn refuse_other_directory(&self) -> io::Result<()> {
        match Handle::from_path(&self.path) {
            Ok(handle) if handle != self.handle => Err(io::Error::other(format!(
                "{} is no longer this client's directory, because that was moved or unmounted",
                self.path.display()
            ))),
            _ => Ok(()),
        }
    }

    /// Returns the path if it still leads to the daemon's files. Otherwise their absence proves no erasure.
    pub(crate) fn verify_path(&self) -> io::Result<&Path> {
        let has_files = self.path.join(IDENTITY_FILE).symlink_metadata().is_ok()
            || is_file_locked(&self.path.join(DAEMON_LOCK_FILE));
        if has_files && Handle::from_path(&self.path).is_ok_and(|handle| handle == self.handle) {
            return Ok(&self.path);
        }
        Err(io::Error::other(format!(
            "the keys are not erased, because the client's directory is no longer at {}; run `qpost client wipe` on its current path",
            self.path.display()
        )))
    }

    /// Makes the client's files unreadable within milliseconds, also while the daemon runs.
    pub(crate) fn overwrite_keys(&self) -> io::Result<()> {
        let failure = list_failed_overwrites(self.verify_path()?).into_iter().next();
        failure.map_or(Ok(()), |(name, error)| Err(add_path(error, &self.path.join(name))))
    }
}

/// Returns whether `is_locked` has become false before `deadline`.
fn wait_for_unlock(deadline: Instant, is_locked: impl Fn() -> bool) -> bool {
    while is_locked() {
        if Instant::now() >= deadline {
            return false;
        }
        std::thread::sleep(RETRY_DELAY);
    }
    true
}

/// Waits for a process that has read the identity file and is about to replace it. A later one finds it overwritten.
fn wait_for_identity_writer(directory: &Path) -> Result<(), String> {
    let path = directory.join(IDENTITY_FILE);
    let lock_path = path.canonicalize().unwrap_or(path).with_file_name(IDENTITY_LOCK_FILE);
    match wait_for_unlock(Instant::now() + EXIT_TIMEOUT, || is_file_locked(&lock_path)) {
        true => Ok(()),
        false => Err(format!("a process that holds {IDENTITY_LOCK_FILE} can write {IDENTITY_FILE} again; kill it")),
    }
}

/// Erases the temporary copies of `original_names` in `directory`, and describes each failure.
fn erase_temporary_copies(directory: &Path, original_names: &[&str]) -> Vec<String> {
    match list_temporary_copies(directory, original_names) {
        Ok(names) => names.iter().filter_map(|name| erase_file(directory, name).err()).collect(),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        Err(error) => vec![format!("a temporary copy may remain in {} ({error})", directory.display())],
    }
}

/// Erases every file of the client, and removes `directory` if that is empty then. It waits until `deadline` for the processes
/// that have the keys.
pub(crate) fn erase_directory(directory: &Path, deadline: Instant) -> WipeReport {
    let (names, marker_path) = (list_client_files(), directory.join(WIPE_MARKER_FILE));
    let read_only_permissions = directory.metadata().ok().map(|metadata| metadata.permissions());
    let read_only_permissions = read_only_permissions.filter(fs::Permissions::readonly);
    read_only_permissions.iter().for_each(|_| _ = grant_owner_access(directory));
    // Without it, the other markers serve: some are among the last files.
    let _ = open_private_file(&marker_path);
    let lease_exclusion = exclude_leases(directory, deadline);
    let mut failures = Vec::from_iter(wait_for_identity_writer(directory).err());
    // A change of the passphrase leaves its files beside the target of a linked identity file.
    if let Some(identity_directory) = find_identity_directory(directory) {
        failures.extend(erase_temporary_copies(&identity_directory, &[IDENTITY_FILE]));
        failures.extend(erase_file(&identity_directory, IDENTITY_LOCK_FILE).err());
    }
    failures.extend(erase_temporary_copies(directory, &names));
    let may_have_other_files = !failures.is_empty();
    // A repeated wipe must find the holders that remain.
    let is_erased = |name: &&&str| **name != WIPE_MARKER_FILE && (**name != LEASE_FILE || lease_exclusion.is_ok());
    failures.extend(names.iter().filter(is_erased).filter_map(|name| erase_file(directory, name).err()));
    let has_file = |name: &&str| *name != WIPE_MARKER_FILE && directory.join(name).symlink_metadata().is_ok();
    if !may_have_other_files && !names.iter().any(has_file) {
        failures.extend(erase_file(directory, WIPE_MARKER_FILE).err());
    }
    let result = ignore_absence(platform::open_directory(directory).and_then(|file| file.sync_all()));
    failures.extend(result.err().map(|error| format!("the removals are not durable ({error})")));
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let foreign_entries = entries.filter(|entry| !names.iter().any(|name| entry.file_name() == *name));
    let remaining_paths = foreign_entries.map(|entry| entry.path()).collect();
    // This fails unless it is empty. It can also be a mount point.
    if fs::remove_dir(directory).is_err() {
        read_only_permissions.into_iter().for_each(|permissions| _ = fs::set_permissions(directory, permissions));
    }
    WipeReport { failures, remaining_paths, is_still_open: lease_exclusion.is_err() }
}

/// Refuses a `directory` that is not a client's. A server has an identity file too, of another format.
pub fn check_wipe_target(directory: &Path) -> Result<()> {
    let has_file = |name: &str| directory.join(name).symlink_metadata().is_ok_and(|metadata| !metadata.is_dir());
    let has_identity =
        || open_environment(directory).is_ok_and(|environment| Identity::is_encrypted(&environment).is_ok());
    match MARKER_FILES.into_iter().any(has_file) || has_identity() {
        true => Ok(()),
        false if has_file(IDENTITY_FILE) => Err(DaemonError::NoClientStore),
        false => Err(KeystoreError::NotInitialized.into()),
    }
}

/// Stops the client in `directory` if it runs, and erases it. Blocks.
pub fn wipe_client(directory: &Path) -> Result<WipeReport> {
    check_wipe_target(directory)?;
    // This does not depend on a daemon that answers.
    let mut failed_overwrites = list_failed_overwrites(directory);
    let _ = open_private_file(&directory.join(WIPE_MARKER_FILE));
    // The daemon also removes a file that it cannot overwrite, and only an open handle reaches that afterwards.
    let names =
        list_client_files().into_iter().filter(|name| !KEY_FILES.contains(name) && !is_shared_file(directory, name));
    let open_files =
        Vec::from_iter(names.filter_map(|name| Some((name, open_regular_file(&directory.join(name)).ok()??))));
    let deadline = Instant::now() + EXIT_TIMEOUT;
    let _ = LocalClient::with_timeout(directory, EXIT_TIMEOUT)
        .control_processes::<()>("wipe?by_command=true", StartRequest::Stop);
    let is_open = || [DAEMON_LOCK_FILE, STORE_LOCK_FILE].iter().any(|name| is_file_locked(&directory.join(name)));
    let is_still_open = !wait_for_unlock(deadline, is_open);
    // The daemon has removed these.
    let is_removed = |name: &str| directory.join(name).symlink_metadata().is_err();
    failed_overwrites.retain(|(name, _)| is_removed(name));
    let removed_files = open_files.into_iter().filter(|(name, _)| is_removed(name));
    failed_overwrites
        .extend(removed_files.filter_map(|(name, file)| Some((name.to_owned(), overwrite_open_file(&file).err()?))));
    let mut report = if directory.exists() { erase_directory(directory, deadline) } else { WipeReport::default() };
    report.failures.extend(failed_overwrites.iter().map(|(name, error)| describe_unlinked_file(name, error)));
    Ok(WipeReport { is_still_open: is_still_open || report.is_still_open, ..report })
}
