//! Locks or stops a daemon that has its keys but no API yet, as while it waits for the store or for free space.
//!
//! A request is an empty file, which needs no block of a full disk. It counts only while its sender holds its lock, so a
//! stale one has no effect. The daemon confirms it by removing it, after it has changed the state in its memory.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;

use crate::error::{DaemonError, Result};
use crate::lease::{RELEASE_TIMEOUT, revoke_leases, wait_for_release};
use crate::lock::DeviceLock;
use crate::{DAEMON_LOCK_FILE, LocalClient, is_acquired, open_private_file};

const LOCK_REQUEST_FILE: &str = "lock-request";
const STOP_REQUEST_FILE: &str = "stop-request";
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub enum StartRequest {
    Lock,
    Stop,
}

impl StartRequest {
    fn get_path(self, directory: &Path) -> PathBuf {
        directory.join(match self {
            Self::Lock => LOCK_REQUEST_FILE,
            Self::Stop => STOP_REQUEST_FILE,
        })
    }
}

/// Returns whether another handle holds the exclusive lock of the file `path`.
pub fn is_file_locked(path: &Path) -> bool {
    File::open(path).is_ok_and(|file| !is_acquired(file.try_lock_shared()).unwrap_or(true))
}

/// Applies the requests to `lock`, and returns at a request to stop.
pub async fn wait_for_stop_request(directory: &Path, lock: &DeviceLock) {
    let [lock_path, stop_path] = [StartRequest::Lock, StartRequest::Stop].map(|request| request.get_path(directory));
    while !is_file_locked(&stop_path) {
        if is_file_locked(&lock_path) && lock.get_status().has_passphrase {
            lock.force_lock();
            let _ = fs::remove_file(&lock_path);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    lock.force_lock();
    let _ = fs::remove_file(stop_path);
}

impl LocalClient {
    /// Like [`Self::control_daemon`], and also makes every other process drop its keys.
    pub(crate) fn control_processes<T: DeserializeOwned>(
        &self,
        route: &str,
        request: StartRequest,
    ) -> Result<Option<T>> {
        let deadline = Instant::now() + RELEASE_TIMEOUT;
        revoke_leases(&self.directory);
        let mut result = self.control_daemon(route, request);
        let release_result = wait_for_release(&self.directory, deadline);
        // A starting client keeps its lease until it is the daemon.
        if result.as_ref().is_err_and(DaemonError::is_daemon_absent) {
            result = self.control_daemon(route, request);
        }
        release_result.and(result)
    }

    /// Posts to `route`, or returns `None` once a daemon without an API has confirmed `request`.
    fn control_daemon<T: DeserializeOwned>(&self, route: &str, request: StartRequest) -> Result<Option<T>> {
        let (path, deadline) = (request.get_path(&self.directory), Instant::now() + self.timeout);
        // No sender removes the file, because another one would take that for a confirmation.
        let mut request_file = None;
        loop {
            // A daemon holds this lock from before its API starts until after that ends.
            let is_running = is_file_locked(&self.directory.join(DAEMON_LOCK_FILE));
            if request_file.is_some() && !path.exists() {
                return Ok(None);
            }
            match self.call_daemon(route, Some(&[])) {
                Err(error) if is_running && error.is_daemon_absent() => {}
                result => break result.map(Some),
            }
            let send_request = || open_private_file(&path).and_then(|file| Ok(file.try_lock().map(|()| file)?));
            let result = request_file.take().map_or_else(send_request, Ok).map(|file| request_file = Some(file));
            if Instant::now() > deadline {
                break Err(DaemonError::UnreachableDaemon(result.err().unwrap_or(std::io::ErrorKind::TimedOut.into())));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}
