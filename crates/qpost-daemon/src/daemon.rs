//! The process that runs a client's rounds and serves its local API.

use std::fs::File;
use std::future::ready;
use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use axum::Router;
use futures::FutureExt;
use qpost_client::file_names::DOWNLOADED_FILES;
use qpost_client::{ClientError, ErrorKind, IDENTITY_FILE, Identity, Passphrase, RoundsError};
use qpost_protocol::keys::Secret;
use qpost_runtime::{Environment, has_file, platform};
use tokio::net::TcpListener;
use tokio::sync::{oneshot, watch};

use crate::api::create_router;
use crate::erasure::{DaemonControl, ExitRequest};
use crate::error::{DaemonError, Result};
use crate::guarded_disk::GuardedDisk;
use crate::lease::{LeasedIdentity, RELEASE_TIMEOUT};
use crate::listener::serve_connections;
use crate::lock::DeviceLock;
use crate::service::{apply_deadlines, open_client};
use crate::start_requests::wait_for_stop_request;
use crate::wipe::{DaemonDirectory, erase_directory};
use crate::{
    API_FILE, ApiEndpoint, DAEMON_LOCK_FILE, STORE_LOCK_FILE, add_path, is_acquired, open_environment,
    open_private_file,
};

/// The time that requests in progress get to finish at shutdown.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// After a request to stop or wipe, the locked API stays for this long. A visible page then drops all that it has loaded.
const PAGE_NOTICE_DELAY: Duration = Duration::from_millis(1500);
const FULL_DISK_RETRY_DELAY: Duration = Duration::from_secs(1);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(5);
/// A command that tests [`DAEMON_LOCK_FILE`] holds its lock for a moment.
const DAEMON_LOCK_ATTEMPTS: usize = 40;
/// An empty file that exists from the start of a run with a proxy until the store has that proxy.
pub(crate) const PENDING_PROXY_FILE: &str = "pending-proxy";
const TEMPORARY_API_FILE: &str = "api.tmp";

/// The settings of [`run_daemon`].
#[derive(Default)]
pub struct DaemonOptions {
    /// The loopback port of the local API, or 0 for that of the previous run, or else any.
    pub port: u16,
    /// The `host:port` of a SOCKS5 proxy that carries every connection, and resolves every name. It is stored.
    pub socks5_address: Option<String>,
    /// Whether to remove the stored proxy.
    pub removes_proxy: bool,
    /// Whether all servers are on this machine, so that a store that may have lost a proxy needs no choice.
    pub is_local_network: bool,
    /// A client without a passphrase does not need it.
    pub identity: Option<LeasedIdentity>,
}

/// Returns `address` if it has the form of [`DaemonOptions::socks5_address`].
pub fn parse_proxy_address(address: &str) -> Result<String, &'static str> {
    let is_valid = address
        .rsplit_once(':')
        .is_some_and(|(host, port)| !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok());
    is_valid.then(|| address.to_owned()).ok_or("expected HOST:PORT")
}

/// Records that a run with a proxy has started, so that the next one does not connect directly if this one ends before
/// [`run_daemon`]. That function repeats the write, and reports its failure.
pub fn record_pending_proxy(directory: &Path) {
    // The identity file can be a link to a drive that is not mounted.
    if directory.join(IDENTITY_FILE).symlink_metadata().is_ok() {
        let _ = qpost_runtime::open_directory_environment(directory)
            .and_then(|environment| environment.disk.replace_file(PENDING_PROXY_FILE, &[]));
    }
}

/// Runs the client in `directory` and serves its local API until `shutdown` completes.
pub async fn run_daemon(
    directory: &Path,
    options: DaemonOptions,
    shutdown: impl Future<Output = ()> + Send,
) -> Result<()> {
    let DaemonOptions { port, socks5_address, removes_proxy, is_local_network, identity } = options;
    let environment = open_environment(directory)?;
    let LeasedIdentity { identity, lease } =
        identity.map_or_else(|| LeasedIdentity::unlock(directory, Passphrase::refuse_request), Ok)?;
    identity.refuse_changed_file(&environment)?;
    let lock = DeviceLock::new(Some(directory), environment.clock.clone(), Identity::is_encrypted(&environment)?);
    let _daemon_lock = acquire_daemon_lock(directory).await?;
    let daemon_directory = Arc::new(DaemonDirectory::open(directory)?);
    let disk = Arc::new(GuardedDisk { disk: environment.disk, directory: daemon_directory.clone() });
    let environment = Environment { disk, ..environment };
    // The client can be locked while it waits below. Whoever then replaced the epoch would choose its key holders.
    let read_file = |&name| Some((name, environment.disk.read_file(name).ok()?));
    let downloaded_files = Vec::from_iter(DOWNLOADED_FILES.iter().filter_map(read_file));
    // The sender of a revocation waits for the lease, and then finds this process as the daemon.
    if lease.is_revoked() && lock.get_status().has_passphrase {
        lock.force_lock();
    }
    // An empty file needs no block. If even that fails, a start that is stopped before it has stored the proxy fails.
    let marker_result =
        socks5_address.as_ref().map_or(Ok(()), |_| environment.disk.replace_file(PENDING_PROXY_FILE, &[]));
    drop(lease);
    let token = hex::encode(Secret::generate(&mut environment.entropy.create_rng()).expose_bytes());
    let mut shutdown = Box::pin(shutdown);
    // A failed attempt closes and unlocks the store, so that commands can read it while the disk is full.
    let prepare_client = || async {
        let store_lock = open_private_file(&directory.join(STORE_LOCK_FILE))?;
        while !is_acquired(store_lock.try_lock())? {
            tokio::time::sleep(LOCK_RETRY_DELAY).await;
        }
        let (client_environment, identity) = (environment.clone(), identity.clone());
        let open_client = move || open_client(client_environment, identity).map(|client| (store_lock, client));
        let (store_lock, client) = environment.run_blocking(open_client).await?;
        if socks5_address.is_some() || removes_proxy {
            client.set_proxy_address(socks5_address.clone()).await?;
        }
        allocate_api_file(directory)?;
        Ok((store_lock, client))
    };
    let prepared = tokio::select! {
        biased;
        () = wait_for_stop_request(directory, &lock) => None,
        result = retry_while_disk_is_full(prepare_client, &mut shutdown) => result?,
    };
    let Some((_store_lock, client)) = prepared else { return Ok(marker_result?) };
    if has_file(&*environment.disk, PENDING_PROXY_FILE)? {
        if socks5_address.is_none() && !removes_proxy {
            return Err(ClientError::UnknownProxy.into());
        }
        environment.disk.remove_file(PENDING_PROXY_FILE)?;
    }
    match client.check_proxy_setting().await {
        Err(ClientError::UnknownProxy) if is_local_network => client.set_proxy_address(None).await?,
        result => result?,
    }
    // The next start repeats it, as after a full disk.
    let _ = client.record_required_tags().await;
    downloaded_files.into_iter().try_for_each(|(name, content)| client.preload_file(name, content.as_deref()))?;

    let listener = bind_listener(directory, port)
        .await
        .map_err(|error| io::Error::new(error.kind(), format!("cannot listen on 127.0.0.1:{port}: {error}")))?;
    let endpoint = ApiEndpoint { address: listener.local_addr()?, token };
    tracing::info!(address = %endpoint.address, "serving the local API");
    lock.load_idle_seconds(&client).await?;
    let (exit_sender, mut exit_request) = watch::channel(None);
    let wiped_directory = daemon_directory.clone();
    let overwrite_keys = Arc::new(move || Ok(wiped_directory.overwrite_keys()?));
    let control = DaemonControl { overwrite_keys, exit_request: exit_sender };
    let router = create_router(client.clone(), endpoint.clone(), lock.clone(), control.clone());
    let (stop_sender, server_thread) = spawn_api_server(thread::Builder::new(), listener, router).await?;

    let hold_api_file = async {
        let publish =
            || publish_endpoint(directory, &endpoint).map_err(|error| add_path(error, &directory.join(API_FILE)));
        let publish = || ready(publish().map_err(DaemonError::from));
        let stop_request = pin!(wait_for_stop_request(directory, &lock));
        let Some(_api_file) = retry_while_disk_is_full(publish, stop_request).await? else { return Ok(()) };
        std::future::pending().await
    };
    let shutdown = async {
        tokio::select! {
            () = shutdown => {}
            _ = exit_request.wait_for(Option::is_some) => {}
        }
    };
    let result = tokio::select! {
        biased;
        // This is first, so that the status shows a running client as soon as the file is published.
        result = client.run(shutdown) => result.map_err(DaemonError::from),
        result = hold_api_file => result,
        result = apply_deadlines(&client, &lock) => result,
    };
    if control.exit_request.borrow().is_some() {
        tokio::time::sleep(PAGE_NOTICE_DELAY).await;
    }
    drop(stop_sender);
    environment
        .run_blocking(move || server_thread.join())
        .await
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    let request = *control.exit_request.borrow();
    if request < Some(ExitRequest::Wipe) {
        return result;
    }
    // Closing the store writes to it. An error of the rounds can come from the erased keys.
    drop(client);
    let report = match daemon_directory.verify_path() {
        Err(_) if request == Some(ExitRequest::WipeByCommand) => return Ok(()),
        result => erase_directory(result?, Instant::now() + RELEASE_TIMEOUT),
    };
    report.check_completion()?;
    if report.is_still_open { Err(DaemonError::UnreachableDaemon(io::ErrorKind::TimedOut.into())) } else { Ok(()) }
}

async fn acquire_daemon_lock(directory: &Path) -> Result<File> {
    let file = open_private_file(&directory.join(DAEMON_LOCK_FILE))?;
    for _ in 0..DAEMON_LOCK_ATTEMPTS {
        if is_acquired(file.try_lock())? {
            return Ok(file);
        }
        tokio::time::sleep(LOCK_RETRY_DELAY).await;
    }
    Err(ClientError::Rounds(RoundsError::AlreadyRunning).into())
}

/// Returns `None` if `shutdown` completes between two attempts.
async fn retry_while_disk_is_full<T, Attempt: Future<Output = Result<T>>>(
    operation: impl Fn() -> Attempt,
    mut shutdown: impl Future<Output = ()> + Unpin,
) -> Result<Option<T>> {
    let mut is_reported = false;
    loop {
        match operation().await {
            Err(error) if error.get_kind() == ErrorKind::DiskFull => {
                if !std::mem::replace(&mut is_reported, true) {
                    tracing::warn!("{error}; the client keeps trying");
                }
            }
            result => return result.map(Some),
        }
        if tokio::time::timeout(FULL_DISK_RETRY_DELAY, &mut shutdown).await.is_ok() {
            return Ok(None);
        }
    }
}

/// Serves `router` until the returned sender is dropped. It has its own thread and runtime, because the work of a
/// response depends on mail, and must not delay a request to the servers.
async fn spawn_api_server(
    builder: thread::Builder,
    listener: TcpListener,
    router: Router,
) -> io::Result<(oneshot::Sender<()>, JoinHandle<()>)> {
    let ((stop_sender, stop_receiver), (start_sender, start_receiver)) = (oneshot::channel(), oneshot::channel());
    let listener = listener.into_std()?;
    // The runtime exists only on its own thread, because dropping it in async code panics.
    let create_runtime = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async { TcpListener::from_std(listener) }).map(|listener| (runtime, listener))
    };
    let server_thread = builder.name("local-api".to_owned()).spawn(move || {
        let (runtime, listener) = match create_runtime() {
            Ok(output) => output,
            Err(error) => return drop(start_sender.send(Err(error))),
        };
        let (_, stop_signal) = (start_sender.send(Ok(())), stop_receiver.shared());
        runtime.block_on(async {
            tokio::select! {
                biased;
                () = serve_connections(listener, router, stop_signal.clone()) => {}
                () = stop_signal.then(|_| tokio::time::sleep(DRAIN_TIMEOUT)) => {}
            }
        });
        runtime.shutdown_timeout(DRAIN_TIMEOUT);
    })?;
    start_receiver.await.map_err(io::Error::other)??;
    Ok((stop_sender, server_thread))
}

/// A `port` of 0 prefers that of the previous run, on which an open page waits.
async fn bind_listener(directory: &Path, port: u16) -> io::Result<TcpListener> {
    if port == 0
        && let Ok(bytes) = std::fs::read(directory.join(API_FILE))
        && let Ok(ApiEndpoint { address, .. }) = serde_json::from_slice(&bytes)
        && let Ok(listener) = TcpListener::bind((Ipv4Addr::LOCALHOST, address.port())).await
    {
        return Ok(listener);
    }
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await
}

/// Allocates the block that [`publish_endpoint`] needs, unless the file of a previous run has one. Without an endpoint,
/// commands can use neither the daemon nor the store that it locks.
fn allocate_api_file(directory: &Path) -> io::Result<()> {
    if std::fs::metadata(directory.join(API_FILE)).is_ok_and(|metadata| metadata.len() > 0) {
        return Ok(());
    }
    let path = directory.join(TEMPORARY_API_FILE);
    open_private_file(&path)?.write_all(b" ").map_err(|error| add_path(error, &path))
}

/// Writes [`API_FILE`], and returns it locked. The lock ends with the process, so that no
/// command sends the token or a text to a port that another program has taken since.
fn publish_endpoint(directory: &Path, endpoint: &ApiEndpoint) -> io::Result<File> {
    let (path, content) = (directory.join(API_FILE), serde_json::to_vec(endpoint)?);
    // A command reads the file only while it is locked.
    let write_and_lock = |path: &Path| {
        let mut file = open_private_file(path)?;
        // A copied file may have another mode. FAT has none, and refuses this.
        #[cfg(unix)]
        let _ = file.set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o600));
        file.write_all(&content)?;
        file.set_len(content.len() as u64)?;
        platform::lock_file(&file).map(|()| file)
    };
    let temporary_path = directory.join(TEMPORARY_API_FILE);
    write_and_lock(&temporary_path)
        .and_then(|file| std::fs::rename(&temporary_path, &path).map(|()| file))
        // Overwriting the file of the previous run needs no free space.
        .or_else(|_| write_and_lock(&path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn failed_creation_of_the_api_thread_is_an_error() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        // No address space holds this stack.
        let builder = thread::Builder::new().stack_size(usize::MAX / 2);
        assert!(spawn_api_server(builder, listener, Router::new()).await.is_err());
    }
}
