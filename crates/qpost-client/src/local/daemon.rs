//! The process that runs a client's rounds and serves its local API.

use std::fs::File;
use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use qpost_protocol::keys::Secret;
use tokio::net::TcpListener;
use tokio::sync::oneshot;

use super::api::create_router;
use super::http::serve_connections;
use super::{
    API_FILE, ApiEndpoint, DAEMON_LOCK_FILE, STORE_LOCK_FILE, add_path, is_acquired, open_environment,
    open_private_file,
};
use crate::error::{ClientError, Result};
use crate::{Client, Identity, Passphrase, PassphraseSource};

/// The time that requests in progress get to finish at shutdown.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

/// The settings of [`run_daemon`].
#[derive(Default)]
pub struct DaemonOptions {
    /// The loopback port of the local API, or 0 for that of the previous run, or else any.
    pub port: u16,
    /// The `host:port` of a SOCKS5 proxy that carries every connection, and resolves every name. It is stored.
    pub socks5_address: Option<String>,
    /// Whether to remove the stored proxy.
    pub removes_proxy: bool,
    /// The result of [`unlock_identity`]. A client without a passphrase does not need it.
    pub identity: Option<Identity>,
}

/// Decrypts the identity of the client in `directory`. Blocks.
pub fn unlock_identity(directory: &Path, passphrase_source: PassphraseSource) -> Result<Identity> {
    Identity::unlock(&open_environment(directory)?, passphrase_source)
}

/// Runs the client in `directory` and serves its local API until `shutdown` completes.
pub async fn run_daemon(
    directory: &Path,
    options: DaemonOptions,
    shutdown: impl Future<Output = ()> + Send,
) -> Result<()> {
    let DaemonOptions { port, socks5_address, removes_proxy, identity } = options;
    let environment = open_environment(directory)?;
    let identity = identity.map_or_else(|| Identity::unlock(&environment, Passphrase::refuse_request), Ok)?;
    let daemon_lock = open_private_file(&directory.join(DAEMON_LOCK_FILE))?;
    if !is_acquired(daemon_lock.try_lock())? {
        return Err(ClientError::AlreadyRunning);
    }
    let store_lock = open_private_file(&directory.join(STORE_LOCK_FILE))?;
    let _store_lock = environment.run_blocking(move || store_lock.lock().map(|()| store_lock)).await?;
    let token = hex::encode(Secret::generate(&mut environment.entropy.create_rng()).expose_bytes());
    let client = Client::open_unlocked(environment, Arc::new(identity), Arc::new(()))?;
    if socks5_address.is_some() || removes_proxy {
        client.set_proxy_address(socks5_address).await?;
    }
    client.check_proxy_setting().await?;

    let listener = bind_listener(directory, port)
        .await
        .map_err(|error| io::Error::new(error.kind(), format!("cannot listen on 127.0.0.1:{port}: {error}")))?;
    let endpoint = ApiEndpoint { address: listener.local_addr()?, token };
    tracing::info!(address = %endpoint.address, "serving the local API");
    let api_file =
        publish_endpoint(directory, &endpoint).map_err(|error| add_path(error, &directory.join(API_FILE)))?;
    let (stop_sender, stop_receiver) = oneshot::channel::<()>();
    let mut server = tokio::spawn(serve_connections(listener, create_router(client.clone(), endpoint), stop_receiver));

    let result = client.run(shutdown).await;
    drop(api_file);
    drop(stop_sender);
    if tokio::time::timeout(DRAIN_TIMEOUT, &mut server).await.is_err() {
        server.abort();
    }
    result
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

/// Writes [`API_FILE`] atomically, and returns it locked. The lock ends with the process, so that no
/// command sends the token or a text to a port that another program has taken since.
fn publish_endpoint(directory: &Path, endpoint: &ApiEndpoint) -> io::Result<File> {
    let temporary_path = directory.join(API_FILE).with_extension("tmp");
    let mut file = open_private_file(&temporary_path)?;
    file.lock()?;
    file.set_len(0)?;
    file.write_all(&serde_json::to_vec(endpoint)?)?;
    std::fs::rename(temporary_path, directory.join(API_FILE))?;
    Ok(file)
}
