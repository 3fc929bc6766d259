//! The lock of a running client. It closes the API and the page, and the rounds never learn of it.
//!
//! Whoever has the device can also change its files. No decision here therefore trusts one: the state is in memory, and a
//! passphrase counts only if it decrypts the keys that this process has.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use parking_lot::Mutex;
use qpost_client::{Client, Identity, KeystoreError, Passphrase};
use qpost_runtime::Clock;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use zeroize::Zeroizing;

use crate::backups::PassphraseLimiter;
use crate::command::{Command, execute_command};
use crate::error::{DaemonError, Result};
#[cfg(not(target_family = "wasm"))]
use crate::lease::{protect_memory, revoke_leases};
#[cfg(not(target_family = "wasm"))]
use crate::start_requests::StartRequest;
#[cfg(not(target_family = "wasm"))]
use crate::{LocalClient, open_environment};

/// A request in which this header is 1 follows an action of the user, and restarts the idle time. No other does, so that neither polling
/// nor arriving mail keeps the client unlocked.
pub const ACTIVITY_HEADER: &str = "qpost-activity";
/// The HTTP status of a locked daemon.
pub const LOCKED_STATUS: u16 = 423;
/// A shorter idle time could end before the user can change it again.
const MIN_IDLE_SECONDS: u32 = 5;

/// All that the API states while it is locked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockStatus {
    /// Whether the other routes are refused.
    pub is_locked: bool,
    /// Without one, the client cannot be locked.
    pub has_passphrase: bool,
    /// The time without activity after which it locks.
    pub idle_seconds: Option<u32>,
}

struct LockState {
    status: LockStatus,
    /// The monotonic clock stops during a suspension, and the wall clock can be set back, so both count.
    activity_times: (Instant, u64),
    /// The number of requests to lock.
    lock_count: u64,
}

/// The lock of one daemon.
pub struct DeviceLock {
    /// Where other processes lease the keys. A browser has no such process.
    directory: Option<PathBuf>,
    clock: Clock,
    state: Mutex<LockState>,
}

impl DeviceLock {
    /// Returns the open lock of a client whose user has just supplied any passphrase.
    pub fn new(directory: Option<&Path>, clock: Clock, has_passphrase: bool) -> Arc<Self> {
        let status = LockStatus { is_locked: false, has_passphrase, idle_seconds: None };
        let lock = Self {
            directory: directory.map(Path::to_owned),
            state: LockState { status, activity_times: (Instant::now(), clock.get_unix_millis()), lock_count: 0 }
                .into(),
            clock,
        };
        lock.set_has_passphrase(has_passphrase);
        Arc::new(lock)
    }

    /// Adopts the stored idle time of `client`. The wait for its store counts as idle.
    pub async fn load_idle_seconds(&self, client: &Client) -> Result<()> {
        let idle_seconds = client.get_idle_seconds().await?;
        self.update_state(|state| state.status.idle_seconds = idle_seconds);
        Ok(())
    }

    fn revoke_leases(&self) {
        #[cfg(not(target_family = "wasm"))]
        self.directory.as_deref().map(revoke_leases);
    }

    /// Applies `function` after locking if the idle time has ended.
    fn update_state<T>(&self, function: impl FnOnce(&mut LockState) -> T) -> T {
        let mut state = self.state.lock();
        let (instant, unix_millis) = state.activity_times;
        let idle_time =
            instant.elapsed().max(Duration::from_millis(self.clock.get_unix_millis().saturating_sub(unix_millis)));
        let is_idle = state.status.idle_seconds.is_some_and(|seconds| idle_time >= Duration::from_secs(seconds.into()));
        let starts_lock = is_idle && state.status.has_passphrase && !state.status.is_locked;
        state.status.is_locked |= starts_lock;
        let output = function(&mut state);
        drop(state);
        if starts_lock {
            self.revoke_leases();
        }
        output
    }

    /// Applies `function` to the status, restarts the idle time, and returns the result.
    fn record_activity(&self, function: impl FnOnce(&mut LockStatus)) -> LockStatus {
        self.update_state(|state| {
            function(&mut state.status);
            state.activity_times = (Instant::now(), self.clock.get_unix_millis());
            state.status
        })
    }

    /// The daemon calls it every second too, so that a clock that is set back after a suspension unlocks nothing.
    pub fn get_status(&self) -> LockStatus {
        self.update_state(|state| state.status)
    }

    pub fn set_has_passphrase(&self, has_passphrase: bool) {
        if has_passphrase {
            #[cfg(not(target_family = "wasm"))]
            protect_memory();
        }
        self.record_activity(|status| status.has_passphrase = has_passphrase);
    }

    /// Locks, also without a passphrase, and makes other processes drop their keys.
    pub fn force_lock(&self) -> LockStatus {
        let status = self.update_state(|state| {
            (state.status.is_locked, state.lock_count) = (true, state.lock_count + 1);
            state.status
        });
        self.revoke_leases();
        status
    }

    /// Unlocks, unless a request to lock has followed the one that `lock_count` counted last.
    fn open_lock(&self, lock_count: u64) -> Result<LockStatus> {
        let status = self.update_state(|state| {
            state.status.is_locked &= state.lock_count != lock_count;
            state.activity_times = (Instant::now(), self.clock.get_unix_millis());
            state.status
        });
        if status.is_locked { Err(DaemonError::Locked) } else { Ok(status) }
    }
}

/// Refuses a request while the client is locked, and withholds the response if it was locked meanwhile.
pub async fn require_unlocked(State(lock): State<Arc<DeviceLock>>, request: Request, next: Next) -> Response {
    let has_activity = request.headers().get(ACTIVITY_HEADER).is_some_and(|value| value == "1");
    if (if has_activity { lock.record_activity(|_| ()) } else { lock.get_status() }).is_locked {
        return DaemonError::Locked.into_response();
    }
    // A change has taken effect by then, and its caller must learn that.
    let is_read = request.method().is_safe();
    let response = next.run(request).await;
    if is_read && lock.get_status().is_locked { DaemonError::Locked.into_response() } else { response }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct UnlockRequest {
    passphrase: Zeroizing<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct IdleRequest {
    #[serde(deserialize_with = "Option::deserialize")]
    idle_seconds: Option<u32>,
}

/// Returns the routes that work while the client is locked.
pub fn create_open_router() -> Router<Client> {
    Router::new()
        .route(
            "/v1/lock",
            get(async |Extension(lock): Extension<Arc<DeviceLock>>| Json(lock.get_status())).post(lock_client),
        )
        .route("/v1/unlock", post(unlock_client))
}

pub fn create_router() -> Router<Client> {
    Router::new().route("/v1/lock/idle", post(set_idle_seconds))
}

async fn lock_client(Extension(lock): Extension<Arc<DeviceLock>>) -> Result<Json<LockStatus>> {
    if lock.get_status().has_passphrase { Ok(Json(lock.force_lock())) } else { Err(DaemonError::NoPassphrase) }
}

async fn unlock_client(
    State(client): State<Client>,
    Extension(lock): Extension<Arc<DeviceLock>>,
    Extension(limiter): Extension<PassphraseLimiter>,
    Json(request): Json<UnlockRequest>,
) -> Result<Json<LockStatus>> {
    let lock_count = lock.update_state(|state| state.lock_count);
    let passphrase = limiter.wait_for_check(Some(request.passphrase)).await?;
    client.verify_passphrase(passphrase.ok_or(KeystoreError::WrongPassphrase)?).await?;
    // Another process may have removed the passphrase.
    lock.set_has_passphrase(Identity::is_encrypted(client.get_environment())?);
    lock.open_lock(lock_count).map(Json)
}

/// Stores `idle_seconds` for the next run. A running daemon must adopt it too.
pub async fn store_idle_seconds(client: &Client, idle_seconds: Option<u32>) -> Result<()> {
    match idle_seconds {
        Some(..MIN_IDLE_SECONDS) => Err(DaemonError::ShortIdleTime(MIN_IDLE_SECONDS)),
        Some(_) if !Identity::is_encrypted(client.get_environment())? => Err(DaemonError::NoPassphrase),
        _ => Ok(client.set_idle_seconds(idle_seconds).await?),
    }
}

async fn set_idle_seconds(
    State(client): State<Client>,
    Extension(lock): Extension<Arc<DeviceLock>>,
    Json(IdleRequest { idle_seconds }): Json<IdleRequest>,
) -> Result<Json<()>> {
    execute_command(&client, Command::SetIdleSeconds(idle_seconds)).await?;
    lock.record_activity(|status| status.idle_seconds = idle_seconds);
    Ok(Json(()))
}

#[cfg(not(target_family = "wasm"))]
impl LocalClient {
    /// Returns the state of the running daemon's lock.
    pub fn get_lock_status(&self) -> Result<LockStatus> {
        self.call_daemon("lock", None)
    }

    /// Locks the daemon, also one that is still starting, and waits until no command has the keys.
    pub fn lock_client(&self) -> Result<LockStatus> {
        let is_plain = open_environment(&self.directory)
            .is_ok_and(|environment| matches!(Identity::is_encrypted(&environment), Ok(false)));
        // Only the API knows whether the daemon has a passphrase, since anybody can replace the file.
        if is_plain {
            return match self.call_daemon("lock", Some(&[])) {
                Err(DaemonError::NotRunning) => Err(DaemonError::NoPassphrase),
                result => result,
            };
        }
        let status = LockStatus { is_locked: true, has_passphrase: true, idle_seconds: None };
        Ok(self.control_processes("lock", StartRequest::Lock)?.unwrap_or(status))
    }

    /// Unlocks the running daemon.
    pub fn unlock_client(&self, passphrase: &Passphrase) -> Result<LockStatus> {
        let request = UnlockRequest { passphrase: passphrase.expose_text().to_owned().into() };
        self.call_daemon("unlock", Some(&crate::backups::encode_body(&request)?))
    }

    /// Sets the time without activity after which the daemon locks, now and in later runs.
    pub fn set_idle_seconds(&self, idle_seconds: Option<u32>) -> Result<()> {
        let body = crate::backups::encode_body(&IdleRequest { idle_seconds })?;
        self.call("lock/idle", Some(&body), Command::SetIdleSeconds(idle_seconds))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_lock(has_passphrase: bool) -> DeviceLock {
        let (clock, status) =
            (Clock::from_system(), LockStatus { is_locked: false, has_passphrase, idle_seconds: Some(600) });
        DeviceLock {
            directory: None,
            state: LockState { status, activity_times: (Instant::now(), clock.get_unix_millis()), lock_count: 0 }
                .into(),
            clock,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn idle_time_restarts_at_activity_and_late_activity_unlocks_nothing() {
        let (lock, unprotected_lock) = (create_lock(true), create_lock(false));
        for (seconds, is_locked) in [(599, false), (599, false), (600, true), (0, true)] {
            tokio::time::advance(Duration::from_secs(seconds)).await;
            assert_eq!(lock.record_activity(|_| ()).is_locked, is_locked);
        }
        assert!(!unprotected_lock.get_status().is_locked);
    }

    #[tokio::test(start_paused = true)]
    async fn suspension_counts_as_idle_time() {
        let mut lock = create_lock(true);
        lock.clock = lock.clock.with_offset(700_000);
        assert!(lock.get_status().is_locked);
    }
}
