//! Lets a lock or a wipe reach every process that has a client's passphrase or keys.
//!
//! Such a process holds a shared lock of [`LEASE_FILE`] from before its hash of the passphrase until it has dropped the keys, or
//! has become the daemon. A change of that file's modification time revokes all current leases, which needs no free block.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use qpost_client::{IDENTITY_FILE, Identity, KeystoreError, Passphrase};
use qpost_runtime::platform::try_lock_file;
use same_file::Handle;

use crate::access::ACCESS_TIMEOUT;
use crate::error::{DaemonError, Result};
use crate::upgrade::{prepare_passphrase_change, upgrade_identity};
use crate::{add_path, change_directory_passphrase, is_acquired, open_environment, open_private_file};

/// The last holder removes it. A process that cannot create it locks [`IDENTITY_FILE`] instead.
pub(crate) const LEASE_FILE: &str = "key-leases.lock";
/// The longest wait for the holders of revoked leases.
pub(crate) const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);
/// The resolution of FAT.
const MODIFICATION_TIME_STEP: Duration = Duration::from_secs(2);
/// A quarter of the smallest stack, that of the main thread on Windows.
const ZEROIZED_STACK_BYTES: usize = 256 << 10;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Keeps other processes of the same user, and core dumps, from reading this one's memory and environment.
pub fn protect_memory() {
    #[cfg(any(target_os = "linux", target_os = "android"))]
    if let Err(error) = rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable) {
        tracing::warn!("other programs of this user can read the client's memory: {error}");
    }
}

/// Runs `function`, and then overwrites the copies of keys that it has left on the stack, which no revocation could drop.
pub(crate) fn run_and_zeroize_stack<T>(function: impl FnOnce() -> T) -> T {
    #[inline(never)]
    fn call_function<T>(function: impl FnOnce() -> T) -> T {
        function()
    }
    let output = call_function(function);
    zeroize::zeroize_stack::<ZEROIZED_STACK_BYTES>();
    output
}

fn open_lock_file(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).open(path).or_else(|_| File::open(path))
}

/// Returns whether `file` has got the lock, and still has the name `path`.
fn try_lock_named_file(file: &File, path: &Path, is_shared: bool) -> io::Result<bool> {
    let handle = Handle::from_file(file.try_clone()?)?;
    Ok(is_acquired(try_lock_file(file, is_shared))? && Handle::from_path(path).is_ok_and(|named| named == handle))
}

/// The registration of a process that has the keys of a client. A lock or a wipe waits until it is dropped.
pub struct KeyLease {
    path: PathBuf,
    file: Option<File>,
    modification_time: SystemTime,
}

impl KeyLease {
    /// Waits for the end of a wipe of `directory` that is in progress. Blocks.
    pub fn acquire(directory: &Path) -> Result<Self> {
        let (lease_path, deadline) = (directory.join(LEASE_FILE), Instant::now() + ACCESS_TIMEOUT);
        loop {
            let (path, file) =
                open_private_file(&lease_path).map(|file| (lease_path.clone(), file)).or_else(|error| {
                    let open_file = |path: PathBuf| File::open(&path).ok().map(|file| (path, file));
                    [lease_path.clone(), directory.join(IDENTITY_FILE)].into_iter().find_map(open_file).ok_or(error)
                })?;
            // It precedes the lock, so that the lease misses no revocation that has found that lock.
            let modification_time = file.metadata()?.modified()?;
            if try_lock_named_file(&file, &path, true).map_err(|error| add_path(error, &path))? {
                return Ok(Self { path, file: Some(file), modification_time });
            }
            if Instant::now() > deadline {
                return Err(add_path(io::ErrorKind::TimedOut.into(), &path).into());
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Returns whether the client has been locked, stopped or wiped since the acquisition. An unreadable file counts as that.
    pub(crate) fn is_revoked(&self) -> bool {
        self.path.metadata().and_then(|metadata| metadata.modified()).ok() != Some(self.modification_time)
    }
}

impl Drop for KeyLease {
    fn drop(&mut self) {
        drop(self.file.take());
        if self.path.ends_with(LEASE_FILE)
            && let Ok(file) = open_lock_file(&self.path)
            && try_lock_named_file(&file, &self.path, false).unwrap_or(false)
        {
            let _ = fs::remove_file(&self.path);
        }
    }
}

/// Revokes the current leases of `directory`, and returns whether there is one.
pub(crate) fn revoke_leases(directory: &Path) -> bool {
    let revoke_file = |name| {
        let file = open_lock_file(&directory.join(name)).ok()?;
        is_acquired(try_lock_file(&file, false)).ok().filter(|is_free| !is_free)?;
        let modification_time = file.metadata().and_then(|metadata| metadata.modified()).ok();
        // After a failure the lease stays, which `wait_for_release` reports.
        let _ = modification_time
            .and_then(|time| time.checked_add(MODIFICATION_TIME_STEP))
            .map(|time| file.set_modified(time));
        Some(())
    };
    [LEASE_FILE, IDENTITY_FILE].map(revoke_file).iter().any(Option::is_some)
}

/// Revokes the leases of `directory` until none is left, and fails at `deadline`.
pub(crate) fn wait_for_release(directory: &Path, deadline: Instant) -> Result<()> {
    while revoke_leases(directory) {
        if Instant::now() >= deadline {
            return Err(DaemonError::UnreachableDaemon(io::ErrorKind::TimedOut.into()));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Like [`wait_for_release`], and prevents new leases until the result is dropped.
pub(crate) fn exclude_leases(directory: &Path, deadline: Instant) -> Result<Option<File>> {
    loop {
        wait_for_release(directory, deadline)?;
        let path = directory.join(LEASE_FILE);
        let Ok(file) = open_private_file(&path) else { return Ok(None) };
        match try_lock_named_file(&file, &path, false) {
            Ok(false) if Instant::now() < deadline => {}
            Ok(false) => return Err(DaemonError::UnreachableDaemon(io::ErrorKind::TimedOut.into())),
            Ok(true) | Err(_) => return Ok(Some(file)),
        }
    }
}

/// The decrypted keys of a client.
pub struct LeasedIdentity {
    pub(crate) identity: Arc<Identity>,
    /// It is dropped after `identity`.
    pub(crate) lease: KeyLease,
}

/// Calls `passphrase_source` if the client in `directory` has a passphrase, and then acquires a lease. A process has no lease
/// during the prompt, because only its user can answer that.
fn acquire_with_passphrase(
    directory: &Path,
    passphrase_source: impl FnOnce() -> Result<Passphrase, KeystoreError>,
) -> Result<(KeyLease, impl FnOnce() -> Result<Passphrase, KeystoreError>)> {
    let passphrase = Identity::is_encrypted(&open_environment(directory)?)?.then(passphrase_source).transpose()?;
    Ok((KeyLease::acquire(directory)?, move || passphrase.ok_or(KeystoreError::PassphraseRequired)))
}

impl LeasedIdentity {
    /// Decrypts the identity of the client in `directory`. Blocks.
    pub(crate) fn unlock(
        directory: &Path,
        passphrase_source: impl FnOnce() -> Result<Passphrase, KeystoreError>,
    ) -> Result<Self> {
        let (lease, get_passphrase) = acquire_with_passphrase(directory, passphrase_source)?;
        Ok(Self { identity: Identity::unlock(&open_environment(directory)?, get_passphrase)?.into(), lease })
    }

    /// Decrypts the identity of the client in `directory`, and upgrades an encrypted one of an earlier release. Blocks.
    pub fn unlock_and_pad(
        directory: &Path,
        passphrase_source: impl FnOnce() -> Result<Passphrase, KeystoreError>,
    ) -> Result<Self> {
        let (lease, get_passphrase) = acquire_with_passphrase(directory, passphrase_source)?;
        Self::unlock_and_pad_with_lease(directory, lease, get_passphrase)
    }

    pub(crate) fn unlock_and_pad_with_lease(
        directory: &Path,
        lease: KeyLease,
        get_passphrase: impl FnOnce() -> Result<Passphrase, KeystoreError>,
    ) -> Result<Self> {
        let mut passphrase = None;
        let identity =
            Identity::unlock(&open_environment(directory)?, || Ok(passphrase.insert(get_passphrase()?).clone()))?;
        let identity = Arc::new(identity);
        if let Some(passphrase) = passphrase.filter(|_| !identity.requires_tags())
            && let Err(error) = upgrade_identity(directory, &identity, &passphrase)
        {
            tracing::warn!("cannot upgrade {IDENTITY_FILE} before the next start: {error}");
        }
        Ok(Self { identity, lease })
    }

    /// Sets or removes the passphrase of the client in `directory`, which also protects its downloaded files. Returns whether the
    /// identity file had other hard links, which keep the old content.
    pub fn change_passphrase(&self, directory: &Path, passphrase: Option<&Passphrase>) -> Result<bool> {
        if passphrase.is_some() {
            prepare_passphrase_change(directory, &self.identity);
        }
        change_directory_passphrase(directory, &self.identity, passphrase)
    }
}

#[derive(Default)]
enum CacheState {
    #[default]
    Empty,
    Unlocked(Arc<LeasedIdentity>),
    Revoked,
}

impl CacheState {
    fn find_identity(&mut self) -> Result<Option<Arc<LeasedIdentity>>> {
        match self {
            Self::Empty => Ok(None),
            Self::Unlocked(identity) if !identity.lease.is_revoked() => Ok(Some(identity.clone())),
            _ => {
                *self = Self::Revoked;
                Err(DaemonError::RevokedLease)
            }
        }
    }
}

/// Keeps the keys between the operations of a command. A thread drops them at a revocation, whatever the command waits for.
#[derive(Default)]
pub(crate) struct IdentityCache(Arc<Mutex<CacheState>>);

impl IdentityCache {
    /// Returns the keys if they are decrypted, and fails after a revocation.
    pub(crate) fn find_identity(&self) -> Result<Option<Arc<LeasedIdentity>>> {
        self.0.lock().find_identity()
    }

    /// Like [`Self::find_identity`], but calls `unlock_identity` the first time.
    pub(crate) fn load_identity(
        &self,
        unlock_identity: impl FnOnce() -> Result<LeasedIdentity>,
    ) -> Result<Arc<LeasedIdentity>> {
        let mut state = self.0.lock();
        if let CacheState::Empty = *state {
            let (identity, weak_state) = (run_and_zeroize_stack(unlock_identity)?, Arc::downgrade(&self.0));
            std::thread::Builder::new().name("key-lease".to_owned()).spawn(move || watch_lease(&weak_state))?;
            *state = CacheState::Unlocked(Arc::new(identity));
        }
        state.find_identity()?.ok_or(DaemonError::RevokedLease)
    }
}

/// The thread can own the state for a moment, and the process can exit meanwhile.
impl Drop for IdentityCache {
    fn drop(&mut self) {
        *self.0.lock() = CacheState::Revoked;
    }
}

fn watch_lease(state: &Weak<Mutex<CacheState>>) {
    while state.upgrade().is_some_and(|state| state.lock().find_identity().is_ok()) {
        std::thread::sleep(POLL_INTERVAL);
    }
}
