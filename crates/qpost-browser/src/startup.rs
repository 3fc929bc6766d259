//! The threads of the program, and the creation or unlocking of its client.

use std::error::Error;
use std::sync::{Arc, Barrier};
use std::time::Duration;

use http::{Method, Request};
use qpost_client::{IDENTITY_FILE, Identity, Passphrase, init_protected_client};
use qpost_daemon::{EmbeddedApi, EmbeddedClient, Exit};
use qpost_environment::{Environment, has_file};
use qpost_protocol::token::{check_invitation_expiry, parse_token};
use serde::Deserialize;
use serde_json::json;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;
use zeroize::Zeroizing;

use crate::disk::SplitDisk;
use crate::host::OpfsVolume;
use crate::link::create_sockets;
use crate::page::{self, EXIT_ID, Requests};

/// The blocking threads that exist before the first round. Otherwise mail could take the last one, and a request to a server
/// would wait for the start of a worker.
const ROUND_THREAD_COUNT: usize = 8;
/// All blocking threads of the page's requests. A later one would load its script, which the page's host would see.
const PAGE_THREAD_COUNT: usize = 4;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StartRequest {
    /// It is ignored if the client exists.
    invitation: Zeroizing<String>,
    passphrase: Zeroizing<String>,
}

/// Returns the builder of a runtime whose threads never end, because `libc.rs` does not free a thread's stack.
fn create_runtime_builder() -> Builder {
    let mut builder = Builder::new_current_thread();
    builder.enable_time().thread_keep_alive(Duration::from_secs(u32::MAX.into()));
    builder
}

fn start_blocking_threads(runtime: &Runtime, thread_count: usize) {
    let barrier = Arc::new(Barrier::new(thread_count + 1));
    for barrier in std::iter::repeat_n(barrier.clone(), thread_count) {
        runtime.spawn_blocking(move || barrier.wait());
    }
    barrier.wait();
}

/// Creates the client unless it exists, and opens it.
async fn open_client(environment: &Environment, request: &Request<Vec<u8>>) -> Result<(EmbeddedClient, EmbeddedApi)> {
    let StartRequest { invitation, passphrase } = serde_json::from_slice(request.body())?;
    if !has_file(&*environment.disk, IDENTITY_FILE)? {
        let invitation = parse_token(&invitation)?;
        check_invitation_expiry(&invitation, environment.clock.get_unix_millis())?;
        init_protected_client(environment, &invitation, || Passphrase::new(&passphrase).map(Some))?;
    }
    let identity = Identity::unlock(environment, || Passphrase::new(&passphrase))?;
    Ok(EmbeddedClient::open(environment.clone(), identity).await?)
}

/// Answers `GET /setup` with whether a client exists, until a `POST /setup` has opened one.
async fn wait_for_client(environment: &Environment, requests: &mut Requests) -> Result<(EmbeddedClient, EmbeddedApi)> {
    loop {
        let (id, request) = requests.recv().await.ok_or("the page's requests have ended")?;
        let result = match (request.method(), request.uri().path()) {
            (&Method::GET, "/setup") => Ok(json!({ "has_identity": has_file(&*environment.disk, IDENTITY_FILE)? })),
            (&Method::POST, "/setup") => match open_client(environment, &request).await {
                Ok(opened) => {
                    page::send_result(id, Result::Ok(json!({})));
                    return Ok(opened);
                }
                Err(error) => Err(error),
            },
            _ => Err("the client is not running".into()),
        };
        page::send_result(id, result);
    }
}

fn run_until_exit(runtime: &Runtime, page_runtime: &'static Runtime) -> Result<Exit> {
    let disk = SplitDisk::open(Arc::new(OpfsVolume::new(0)), Arc::new(OpfsVolume::new(1)))?;
    let environment = Environment { sockets: Arc::new(create_sockets()), ..Environment::from_disk(Arc::new(disk)) };
    let mut requests = page::start_receiving();
    std::thread::spawn(|| page_runtime.block_on(std::future::pending::<()>()));
    start_blocking_threads(runtime, ROUND_THREAD_COUNT);
    start_blocking_threads(page_runtime, PAGE_THREAD_COUNT);
    runtime.block_on(async {
        let (client, api) = wait_for_client(&environment, &mut requests).await?;
        let (stop_sender, stop_receiver) = oneshot::channel();
        let server = page_runtime.spawn(page::serve_requests(requests, api, stop_receiver));
        let close_api = async {
            drop(stop_sender);
            // A panic aborts the program, so the task cannot fail.
            let _ = server.await;
        };
        Ok(client.run(close_api).await?)
    })
}

/// Runs the client until its user stops or wipes it, and reports the result to the page, which then ends all threads.
pub fn run_client() {
    // Dropping a runtime would join its threads.
    let create_runtime = |builder: &mut Builder| Result::Ok(&*Box::leak(Box::new(builder.build()?)));
    let result = create_runtime(&mut create_runtime_builder()).and_then(|runtime| {
        run_until_exit(runtime, create_runtime(create_runtime_builder().max_blocking_threads(PAGE_THREAD_COUNT))?)
    });
    page::send_result(EXIT_ID, result.map(|exit| json!({ "is_wiped": exit == Exit::Wiped })));
}
