//! The upgrade of an identity whose client does not require [tags](qpost_client::Identity::requires_tags) yet.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use qpost_client::{Client, ClientError, Identity, Passphrase, RoundsError};

use crate::error::{DaemonError, Result};
use crate::start_requests::is_file_locked;
use crate::{
    DAEMON_LOCK_FILE, STORE_LOCK_FILE, has_linked_identity, is_acquired, open_environment, open_identity_environment,
    open_private_file,
};

/// The longest wait for a command that has the store open.
const STORE_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(5);

/// Trusts the downloaded files of the stopped client in `directory`, unless its store has required tags before: anybody can put
/// an earlier identity file back.
fn trust_downloads_once(directory: &Path, identity: &Arc<Identity>) -> Result<()> {
    let (environment, deadline) = (open_environment(directory)?, Instant::now() + STORE_TIMEOUT);
    let store_lock = open_private_file(&directory.join(STORE_LOCK_FILE))?;
    while !is_acquired(store_lock.try_lock())? {
        if is_file_locked(&directory.join(DAEMON_LOCK_FILE)) {
            return Err(ClientError::Rounds(RoundsError::AlreadyRunning).into());
        }
        if Instant::now() > deadline {
            return Err(std::io::Error::other(format!("another process holds {STORE_LOCK_FILE}")).into());
        }
        std::thread::sleep(RETRY_DELAY);
    }
    drop(Client::open_unlocked(environment.clone(), identity.clone(), Arc::new(()))?);
    if !identity.requires_tags() {
        identity.trust_downloads(&*environment.disk)?;
    }
    Ok(())
}

/// Makes the next write of `identity` under a passphrase require tags. After a failure, as on a full disk, the next start does.
pub fn prepare_passphrase_change(directory: &Path, identity: &Arc<Identity>) {
    // A daemon that has had a passphrase has upgraded the identity at its start.
    if !identity.requires_tags()
        && let Err(DaemonError::Client(ClientError::Rounds(RoundsError::AlreadyRunning))) =
            trust_downloads_once(directory, identity)
        && let Ok(environment) = open_environment(directory)
        && let Ok(false) = Identity::is_encrypted(&environment)
    {
        let _ = identity.trust_downloads(&*environment.disk);
    }
}

/// Calls [`trust_downloads_once`], and rewrites the identity file. It changes nothing while a daemon runs, which can be of an
/// earlier release.
pub fn upgrade_identity(directory: &Path, identity: &Arc<Identity>, passphrase: &Passphrase) -> Result<()> {
    match trust_downloads_once(directory, identity) {
        Err(DaemonError::Client(ClientError::Rounds(RoundsError::AlreadyRunning))) => return Ok(()),
        result => result?,
    }
    Ok(identity.rewrite_file(&open_identity_environment(directory)?, passphrase, has_linked_identity(directory)?)?)
}
