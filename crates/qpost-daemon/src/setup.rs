//! The page on which a user joins, chooses a proxy and unlocks. It is served until the daemon runs.
//!
//! Another program can take the port once this process has ended. Requests and responses are therefore encrypted under the key in
//! the page's link, which also authenticates them.

use std::net::Ipv4Addr;
use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use aes_gcm::aead::{Aead, Payload};
use aes_gcm::{Aes256Gcm, KeyInit};
use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use axum::middleware::from_fn_with_state;
use axum::routing::post;
use futures::FutureExt;
use qpost_client::{ClientError, IDENTITY_FILE, Identity, KeystoreError, Passphrase, init_protected_client};
use qpost_protocol::ClientId;
use qpost_protocol::admission::Invitation;
use qpost_protocol::keys::Secret;
use qpost_runtime::Environment;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use zeroize::Zeroizing;

use crate::daemon::PENDING_PROXY_FILE;
use crate::error::{DaemonError, Result};
use crate::guard::require_own_origin;
use crate::lease::{KeyLease, LeasedIdentity, protect_memory};
use crate::{API_FILE, DaemonOptions, LocalClient, page, parse_proxy_address, run_daemon, serve_connections};

const NONCE_BYTES: usize = 12;
const START_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the unexpired invitation in a pasted text, or the reason that it has none.
pub type InvitationParser = fn(&str) -> Result<Invitation<ClientId>, String>;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum ProxyChoice {
    Unchanged,
    Direct,
    Socks5(String),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StartRequest {
    invitation: Zeroizing<String>,
    passphrase: Zeroizing<String>,
    proxy: ProxyChoice,
}

#[derive(Default, Serialize)]
struct SetupStatus {
    has_identity: bool,
    has_passphrase: bool,
    /// Whether the client has run, so that the user has chosen its proxy before.
    has_run: bool,
    error: Option<String>,
    /// The link to the page of the running client.
    url: Option<String>,
}

/// A request of the page, which is `None` if it only asks for the status.
type Exchange = (Option<StartRequest>, oneshot::Sender<SetupStatus>);

#[derive(Clone)]
struct Channel {
    key: Secret,
    environment: Environment,
    exchanges: mpsc::Sender<Exchange>,
}

/// The body is a nonce and a ciphertext. The response authenticates the request's nonce.
async fn answer_request(State(channel): State<Channel>, body: Bytes) -> Result<Vec<u8>, StatusCode> {
    let cipher = Aes256Gcm::new(channel.key.expose_bytes().into());
    let (request_nonce, ciphertext) = body.split_first_chunk::<NONCE_BYTES>().ok_or(StatusCode::UNAUTHORIZED)?;
    let plaintext = Zeroizing::new(cipher.decrypt(request_nonce.into(), ciphertext).or(Err(StatusCode::UNAUTHORIZED))?);
    let (request, (sender, receiver)) =
        (serde_json::from_slice(&plaintext).or(Err(StatusCode::BAD_REQUEST))?, oneshot::channel());
    channel.exchanges.send((request, sender)).await.or(Err(StatusCode::GONE))?;
    let status = serde_json::to_vec(&receiver.await.or(Err(StatusCode::GONE))?).or(Err(StatusCode::GONE))?;
    let nonce: [u8; NONCE_BYTES] = channel.environment.entropy.create_rng().random();
    let ciphertext = cipher.encrypt(&nonce.into(), Payload { msg: &status, aad: request_nonce });
    Ok([nonce.to_vec(), ciphertext.or(Err(StatusCode::INTERNAL_SERVER_ERROR))?].concat())
}

fn read_status(directory: &Path, environment: &Environment, error: Option<DaemonError>) -> SetupStatus {
    let describe_error = |error| match error {
        DaemonError::Client(ClientError::UnknownProxy) => "the earlier connection is unknown, so choose one".to_owned(),
        error => error.to_string(),
    };
    SetupStatus {
        has_identity: directory.join(IDENTITY_FILE).symlink_metadata().is_ok(),
        has_passphrase: Identity::is_encrypted(environment).unwrap_or(false),
        has_run: directory.join(API_FILE).exists(),
        error: error.map(describe_error),
        url: None,
    }
}

/// Creates the client unless it exists, and unlocks it. Blocks.
fn unlock_client(directory: &Path, parse_invitation: InvitationParser, request: StartRequest) -> Result<DaemonOptions> {
    let environment = qpost_runtime::open_directory_environment(directory)?;
    let status = read_status(directory, &environment, None);
    let refuse_input = |message| DaemonError::Refused { status: StatusCode::BAD_REQUEST.as_u16(), message };
    let socks5_address = match &request.proxy {
        ProxyChoice::Socks5(address) => {
            Some(parse_proxy_address(address).map_err(|cause| refuse_input(format!("the proxy is invalid: {cause}")))?)
        }
        ProxyChoice::Unchanged if !status.has_run => return Err(ClientError::UnknownProxy.into()),
        ProxyChoice::Unchanged | ProxyChoice::Direct => None,
    };
    let get_passphrase = || Passphrase::new(&request.passphrase);
    if socks5_address.is_some() {
        // If this start fails, the next one must not connect directly. `run_daemon` reports a failure of the write.
        let _ = environment.disk.replace_file(PENDING_PROXY_FILE, &[]);
    }
    let lease = KeyLease::acquire(directory)?;
    protect_memory();
    if !status.has_identity {
        let invitation = parse_invitation(&request.invitation).map_err(refuse_input)?;
        init_protected_client(&environment, &invitation, || Ok::<_, KeystoreError>(Some(get_passphrase()?)))?;
    }
    let identity = Some(LeasedIdentity::unlock_and_pad_with_lease(directory, lease, get_passphrase)?);
    let removes_proxy = matches!(request.proxy, ProxyChoice::Direct);
    Ok(DaemonOptions { socks5_address, removes_proxy, identity, ..DaemonOptions::default() })
}

async fn wait_for_page_link(directory: &Path, environment: &Environment) -> Result<String> {
    loop {
        let client = LocalClient::new(directory);
        match environment.run_blocking(move || client.create_page_link()).await {
            Err(DaemonError::NotRunning) => tokio::time::sleep(START_POLL_INTERVAL).await,
            result => return result,
        }
    }
}

/// Serves the setup page of the client in `directory`, whose link it passes to `open_link`. Once the page has started the client,
/// it continues as [`run_daemon`].
pub async fn run_with_setup_page(
    directory: &Path,
    parse_invitation: InvitationParser,
    open_link: impl FnOnce(&str),
    shutdown: impl Future<Output = ()> + Send,
) -> Result<()> {
    let (environment, shutdown) = (qpost_runtime::open_directory_environment(directory)?, shutdown.shared());
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let (address, key) = (listener.local_addr()?, Secret::generate(&mut environment.entropy.create_rng()));
    open_link(&format!("http://{address}/setup.html#{}", hex::encode(key.expose_bytes())));
    let (exchanges, mut receiver) = mpsc::channel(1);
    let channel = Channel { key, environment: environment.clone(), exchanges };
    let router = page::create_router().route("/setup", post(answer_request).with_state(channel));
    let (stop_sender, stop_receiver) = oneshot::channel::<()>();
    let router = router.layer(from_fn_with_state(address, require_own_origin));
    tokio::spawn(serve_connections(listener, router, stop_receiver));
    loop {
        let (request, response) = tokio::select! {
            biased;
            () = shutdown.clone() => return Ok(()),
            Some(exchange) = receiver.recv() => exchange,
        };
        let Some(request) = request else {
            _ = response.send(read_status(directory, &environment, None));
            continue;
        };
        let path = directory.to_owned();
        let options = match environment.run_blocking(move || unlock_client(&path, parse_invitation, request)).await {
            Ok(options) => options,
            Err(error) => {
                _ = response.send(read_status(directory, &environment, Some(error)));
                continue;
            }
        };
        let mut daemon = pin!(run_daemon(directory, options, shutdown.clone()));
        let error = tokio::select! {
            biased;
            result = &mut daemon => match result {
                Ok(()) => return Ok(()),
                Err(error) => error,
            },
            url = wait_for_page_link(directory, &environment) => {
                _ = response.send(SetupStatus { url: Some(url?), ..SetupStatus::default() });
                drop((stop_sender, receiver));
                return daemon.await;
            }
        };
        _ = response.send(read_status(directory, &environment, Some(error)));
    }
}
