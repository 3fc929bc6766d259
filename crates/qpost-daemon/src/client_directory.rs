//! The directory of a client in the operating system's file system.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;

use qpost_client::{IDENTITY_FILE, Identity, KeystoreError, Passphrase, change_linked_passphrase, change_passphrase};
use qpost_runtime::{Environment, platform};

use crate::error::Result;

pub const DAEMON_LOCK_FILE: &str = "daemon.lock";
pub const STORE_LOCK_FILE: &str = "store.lock";
pub const API_FILE: &str = "api.json";

/// Returns the environment of an existing client, without creating `directory`.
pub fn open_environment(directory: &Path) -> Result<Environment> {
    let path = directory.join(IDENTITY_FILE);
    if !path.try_exists().map_err(|error| add_path(error, &path))? {
        return Err(KeystoreError::NotInitialized.into());
    }
    Ok(qpost_runtime::open_directory_environment(directory)?)
}

/// Returns the environment in which the identity of the client in `directory` is replaced. It follows a symbolic link,
/// so that the keys stay on the drive that the user chose.
pub fn open_identity_environment(directory: &Path) -> Result<Environment> {
    let path = directory.join(IDENTITY_FILE);
    let target_path = path.canonicalize().map_err(|error| add_path(error, &path))?;
    match target_path.parent() {
        Some(parent) if target_path.ends_with(IDENTITY_FILE) => open_environment(parent),
        _ => Err(add_path(io::Error::other(format!("the link's target must be named {IDENTITY_FILE}")), &path).into()),
    }
}

pub fn has_linked_identity(directory: &Path) -> io::Result<bool> {
    let path = directory.join(IDENTITY_FILE);
    Ok(platform::count_links(&path).map_err(|error| add_path(error, &path))? > 1)
}

/// Calls [`change_passphrase`] for the client in `directory`. Returns whether the identity file had other hard
/// links, which keep the old content.
pub fn change_directory_passphrase(
    directory: &Path,
    identity: &Identity,
    passphrase: Option<&Passphrase>,
) -> Result<bool> {
    let (environment, has_other_links) = (open_identity_environment(directory)?, has_linked_identity(directory)?);
    let replace_identity = if has_other_links { change_linked_passphrase } else { change_passphrase };
    replace_identity(&environment, identity, passphrase)?;
    Ok(has_other_links)
}

/// Opens or creates a file that only its owner can read.
pub fn open_private_file(path: &Path) -> io::Result<File> {
    platform::create_private_options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .open(path)
        .map_err(|error| add_path(error, path))
}

pub fn add_path(error: io::Error, path: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("cannot access {}: {error}", path.display()))
}

/// Returns whether a `try_lock` call acquired the lock.
pub fn is_acquired(result: Result<(), TryLockError>) -> io::Result<bool> {
    match result {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}
