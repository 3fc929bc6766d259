//! The routes that erase single messages or a whole client, and the methods of [`LocalClient`] that use them.

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::routing::{delete, get, post};
use axum::{Extension, Json, Router};
use qpost_client::{Client, Deletion, MessageReference, MessageState, ShownMessages};
use qpost_protocol::ClientId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

#[cfg(not(target_family = "wasm"))]
use crate::LocalClient;
#[cfg(not(target_family = "wasm"))]
use crate::access::{Method, parse_json};
use crate::backups::encode_body;
use crate::command::{Command, Output, SendResponse, execute_command};
use crate::error::Result;
use crate::files::format_route;
use crate::lock::DeviceLock;

/// What a request has asked the daemon to do. A wipe replaces a stop.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ExitRequest {
    Stop,
    Wipe,
    /// The requester erases the directory too, under its current path, and reports the result.
    WipeByCommand,
}

/// Lets a route end its daemon.
#[derive(Clone)]
pub struct DaemonControl {
    /// Makes the client unusable at once. The other files are erased after its store is closed.
    pub overwrite_keys: Arc<dyn Fn() -> Result<()> + Send + Sync>,
    pub exit_request: watch::Sender<Option<ExitRequest>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lifetime {
    /// It must be present, so that an empty body does not turn disappearing off.
    #[serde(deserialize_with = "Option::deserialize")]
    pub lifetime_seconds: Option<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ReportQuery {
    #[serde(default)]
    report: bool,
}

/// Executes the deletion `command`, and returns its [`Deletion`] only if `has_report`.
pub async fn execute_deletion(client: &Client, command: Command, has_report: bool) -> Result<Output> {
    execute_command(client, command).await.map(|output| if has_report { output } else { Output::Empty })
}

pub fn create_router() -> Router<Client> {
    let delete_message = |create_reference: fn(u64) -> MessageReference| {
        move |State(client): State<Client>, Path(id), Query(query): Query<ReportQuery>| async move {
            execute_deletion(&client, Command::DeleteMessage(create_reference(id)), query.report).await
        }
    };
    Router::new()
        .route("/v1/inbox/{id}", delete(delete_message(MessageReference::Inbox)))
        .route("/v1/outbox/{id}", delete(delete_message(MessageReference::Outbox)))
        .route("/v1/outbox/{id}/state", get(get_message_state))
        .route("/v1/inbox/shown", post(record_shown_messages))
        .route("/v1/conversations/{id}/lifetime", get(get_lifetime).post(set_lifetime))
}

/// Returns the routes that work while the client is locked.
pub fn create_open_router() -> Router<Client> {
    Router::new().route("/v1/stop", post(stop_daemon)).route("/v1/wipe", post(wipe_daemon))
}

async fn record_shown_messages(State(client): State<Client>, Json(shown): Json<ShownMessages>) -> Result<Output> {
    execute_command(&client, Command::RecordShownMessages(shown)).await
}

async fn get_message_state(State(client): State<Client>, Path(id): Path<u64>) -> Result<Output> {
    execute_command(&client, Command::GetMessageState(id)).await
}

async fn get_lifetime(State(client): State<Client>, Path(peer): Path<ClientId>) -> Result<Output> {
    execute_command(&client, Command::GetLifetimeSeconds(peer)).await
}

async fn set_lifetime(
    State(client): State<Client>,
    Path(peer): Path<ClientId>,
    Json(lifetime): Json<Lifetime>,
) -> Result<Output> {
    execute_command(&client, Command::SetLifetimeSeconds { peer, lifetime_seconds: lifetime.lifetime_seconds }).await
}

fn request_exit(control: &DaemonControl, lock: &DeviceLock, request: ExitRequest) {
    lock.force_lock();
    control.exit_request.send_modify(|earlier| *earlier = Some(request).max(*earlier));
}

async fn stop_daemon(
    Extension(control): Extension<DaemonControl>,
    Extension(lock): Extension<Arc<DeviceLock>>,
) -> Json<()> {
    request_exit(&control, &lock, ExitRequest::Stop);
    Json(())
}

#[derive(Deserialize)]
struct WipeQuery {
    #[serde(default)]
    by_command: bool,
}

async fn wipe_daemon(
    Extension(control): Extension<DaemonControl>,
    Extension(lock): Extension<Arc<DeviceLock>>,
    Query(WipeQuery { by_command }): Query<WipeQuery>,
) -> Result<Json<()>> {
    request_exit(&control, &lock, if by_command { ExitRequest::WipeByCommand } else { ExitRequest::Wipe });
    Ok(Json((control.overwrite_keys)()?))
}

#[cfg(not(target_family = "wasm"))]
impl LocalClient {
    /// See [`Client::delete_message`].
    pub fn delete_message(&self, reference: MessageReference) -> Result<Deletion> {
        self.request_deletion(&format_route(reference), Command::DeleteMessage(reference))
    }

    /// See [`Client::delete_conversation`]. It deletes all messages.
    pub fn delete_conversation(&self, peer: ClientId) -> Result<Deletion> {
        let command = Command::DeleteConversation { peer, end_position: u64::MAX };
        self.request_deletion(&format!("conversations/{}", peer.0), command)
    }

    fn request_deletion(&self, route: &str, command: Command) -> Result<Deletion> {
        parse_json(self.run_request(&format!("{route}?report=true"), Method::Delete, command)?)
    }

    /// See [`Client::record_shown_messages`].
    pub fn record_shown_messages(&self, shown: ShownMessages) -> Result<()> {
        self.call("inbox/shown", Some(&encode_body(&shown)?), Command::RecordShownMessages(shown))
    }

    /// See [`Client::get_message_state`].
    pub fn get_message_state(&self, id: u64) -> Result<MessageState> {
        self.call(&format!("outbox/{id}/state"), None, Command::GetMessageState(id))
    }

    /// See [`Client::get_lifetime_seconds`].
    pub fn get_lifetime_seconds(&self, peer: ClientId) -> Result<Option<u32>> {
        let route = format!("conversations/{}/lifetime", peer.0);
        Ok(self.call::<Lifetime>(&route, None, Command::GetLifetimeSeconds(peer))?.lifetime_seconds)
    }

    /// See [`Client::set_lifetime_seconds`].
    pub fn set_lifetime_seconds(&self, peer: ClientId, lifetime_seconds: Option<u32>) -> Result<u64> {
        let (route, body) =
            (format!("conversations/{}/lifetime", peer.0), encode_body(&Lifetime { lifetime_seconds })?);
        Ok(self.call::<SendResponse>(&route, Some(&body), Command::SetLifetimeSeconds { peer, lifetime_seconds })?.id)
    }

    /// Makes the daemon exit, also one that is still starting, and waits until no command has the keys.
    pub fn stop_daemon(&self) -> Result<()> {
        self.control_processes::<()>("stop", crate::start_requests::StartRequest::Stop).map(drop)
    }
}
