//! A client whose page is in the same program, as in a browser. It serves the daemon's routes without a socket.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::http::{HeaderValue, Request, Response, header};
use qpost_client::file_names::{KEY_FILES, list_client_files};
use qpost_client::{Client, Identity};
use qpost_protocol::keys::Secret;
use qpost_runtime::{Disk, Environment};
use tokio::sync::watch;
use tower_service::Service;

use crate::ApiEndpoint;
use crate::api::create_router;
use crate::erasure::{DaemonControl, ExitRequest};
use crate::error::Result;
use crate::lock::DeviceLock;
use crate::service::{apply_deadlines, open_client};

/// Why an [`EmbeddedClient`] has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// Its user has stopped it.
    Stopped,
    /// Its user has wiped it, and its files are erased.
    Wiped,
}

/// The routes of an [`EmbeddedClient`]. Whoever holds it has the token.
#[derive(Clone)]
pub struct EmbeddedApi {
    router: Router,
    headers: [(header::HeaderName, HeaderValue); 2],
}

impl EmbeddedApi {
    /// Returns the response to `request`. Its work depends on mail, so it must not run on the thread of the rounds.
    pub async fn answer_request(mut self, mut request: Request<Bytes>) -> Result<Response<Bytes>> {
        request.headers_mut().extend(self.headers);
        let Ok(response) = self.router.call(request.map(Body::from)).await;
        let (parts, body) = response.into_parts();
        Ok(Response::from_parts(parts, axum::body::to_bytes(body, usize::MAX).await.map_err(std::io::Error::other)?))
    }
}

/// An open client, before its rounds start.
pub struct EmbeddedClient {
    client: Client,
    lock: Arc<DeviceLock>,
    exit_request: watch::Receiver<Option<ExitRequest>>,
}

/// Goes on after an error, and returns the first.
fn erase_files(disk: &dyn Disk, names: &[&str]) -> Result<()> {
    Ok(names.iter().map(|name| disk.erase_file(name)).fold(Ok(()), std::io::Result::and)?)
}

impl EmbeddedClient {
    /// Opens the client whose `identity` is in `environment`. The caller must exclude every other user of that disk.
    pub async fn open(environment: Environment, identity: Identity) -> Result<(Self, EmbeddedApi)> {
        let lock = DeviceLock::new(None, environment.clock.clone(), Identity::is_encrypted(&environment)?);
        let client_environment = environment.clone();
        let client = environment.run_blocking(move || open_client(client_environment, Arc::new(identity))).await?;
        client.check_proxy_setting().await?;
        // The next start repeats it, as after a full disk.
        let _ = client.record_required_tags().await;
        lock.load_idle_seconds(&client).await?;
        let token = hex::encode(Secret::generate(&mut environment.entropy.create_rng()).expose_bytes());
        let endpoint = ApiEndpoint { address: SocketAddr::from((Ipv4Addr::LOCALHOST, 0)), token };
        let create_value = |text: String| HeaderValue::try_from(text).map_err(std::io::Error::other);
        let headers = [
            (header::HOST, create_value(endpoint.address.to_string())?),
            (header::AUTHORIZATION, create_value(format!("Bearer {}", endpoint.token))?),
        ];
        let (exit_sender, exit_request) = watch::channel(None);
        let overwrite_keys = Arc::new(move || erase_files(&*environment.disk, KEY_FILES));
        let control = DaemonControl { overwrite_keys, exit_request: exit_sender };
        let router = create_router(client.clone(), endpoint, lock.clone(), control);
        Ok((Self { client, lock, exit_request }, EmbeddedApi { router, headers }))
    }

    /// Takes part in rounds until a request stops or wipes the client. `close_api` must then finish the requests in
    /// progress, and drop every [`EmbeddedApi`], which keeps the store open.
    pub async fn run(mut self, close_api: impl Future<Output = ()>) -> Result<Exit> {
        let result = tokio::select! {
            biased;
            result = self.client.run(async { _ = self.exit_request.wait_for(Option::is_some).await }) => result.map_err(Into::into),
            result = apply_deadlines(&self.client, &self.lock) => result,
        };
        close_api.await;
        let (environment, is_wipe) =
            (self.client.get_environment().clone(), *self.exit_request.borrow() >= Some(ExitRequest::Wipe));
        // Closing the store writes to it. An error of the rounds can come from the erased keys.
        drop(self);
        if !is_wipe {
            return result.map(|()| Exit::Stopped);
        }
        erase_files(&*environment.disk, &list_client_files()).map(|()| Exit::Wiped)
    }
}
