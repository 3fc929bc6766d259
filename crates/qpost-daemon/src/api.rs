//! The HTTP routes of the local API.

use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::http::{StatusCode, header};
use axum::middleware::{from_fn, from_fn_with_state, map_response};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use qpost_client::{Client, ErrorKind, Identity, InboxFilter, NewMessage, Recipients};
use qpost_protocol::keys::Secret;
use qpost_protocol::parameters::MAX_TEXT_BYTES;
use serde::{Deserialize, Serialize};

use crate::command::{Command, Output, execute_command};
use crate::erasure::{self, DaemonControl};
use crate::error::{DaemonError, Result};
use crate::guard::{Guard, create_page_link, log_in, require_own_origin, require_token, resume_session};
use crate::http::{escape_response, receive_body};
use crate::lock::{self, DeviceLock, require_unlocked};
use crate::{ApiEndpoint, backups, conversations, files, page};

/// JSON escapes a byte to at most 6.
pub const MAX_BODY_BYTES: usize = 8 * MAX_TEXT_BYTES;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SendRequest {
    pub to: String,
    /// The names of further recipients.
    #[serde(default)]
    pub also_to: Vec<String>,
    pub text: String,
    #[serde(default)]
    pub allow_longer_lifetime: bool,
}

impl From<SendRequest> for Command {
    fn from(SendRequest { to, also_to, text, allow_longer_lifetime }: SendRequest) -> Self {
        let message = NewMessage::from_text(Recipients::Names([vec![to], also_to].concat()), &text);
        Self::QueueNewMessage(NewMessage { allows_longer_lifetime: allow_longer_lifetime, ..message })
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReloadRequest {
    pub key: Option<Secret>,
}

#[derive(Serialize, Deserialize)]
pub struct ErrorResponse {
    pub error: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UnreadRequest {
    /// Words that the sender's name must contain.
    #[serde(default)]
    pub from: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CancelQuery {
    #[serde(default)]
    with_successors: bool,
}

pub fn create_router(client: Client, endpoint: ApiEndpoint, lock: Arc<DeviceLock>, control: DaemonControl) -> Router {
    let address = endpoint.address;
    let guard = Guard::new(endpoint, &client);
    let token_layer = from_fn_with_state(guard.clone(), require_token);
    let lock_layer = from_fn_with_state(lock.clone(), require_unlocked);
    let upload_router = backups::create_recovery_router()
        .merge(files::create_upload_router())
        .merge(conversations::create_draft_router());
    Router::new()
        .route("/v1/status", get(get_status))
        .route("/v1/identity/reload", post(reload_identity))
        .route("/v1/inbox", get(list_inbox))
        .route("/v1/inbox/read", post(take_unread_messages))
        .route("/v1/outbox", get(list_outbox).post(queue_message))
        .route("/v1/outbox/{id}", get(get_outbox_message))
        .route("/v1/outbox/{id}/cancel", post(cancel_message))
        .route("/v1/outbox/{id}/cancel-copies", post(cancel_copies))
        .merge(conversations::create_router())
        .merge(crate::groups::create_router())
        .merge(crate::block_effects::create_router())
        .merge(backups::create_router())
        .merge(files::create_router())
        .merge(erasure::create_router())
        .merge(lock::create_router())
        .route_layer(lock_layer.clone())
        // These work while the client is locked.
        .route("/v1/page-links", post(create_page_link).with_state(guard.clone()))
        .merge(erasure::create_open_router())
        .merge(lock::create_open_router())
        .with_state(client.clone())
        .route_layer(token_layer.clone())
        // These two routes and the page's files need no token.
        .route("/v1/login", post(log_in).with_state(guard.clone()))
        .route("/v1/resume", post(resume_session).with_state(guard.clone()))
        .merge(page::create_router())
        .layer(from_fn(receive_body))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .merge(upload_router.with_state(client).route_layer(lock_layer).route_layer(token_layer))
        .layer((Extension(lock), Extension(control), Extension(backups::PassphraseLimiter::default())))
        .layer(map_response(convert_rejection))
        .layer(map_response(escape_response))
        .layer(from_fn_with_state(address, require_own_origin))
}

pub fn create_error_response(status: StatusCode, error: impl ToString) -> Response {
    (status, Json(ErrorResponse { error: error.to_string() })).into_response()
}

/// Gives the errors of axum's router and extractors the form of all others.
async fn convert_rejection(response: Response) -> Response {
    let status = response.status();
    if status.is_success()
        || response.headers().get(header::CONTENT_TYPE).is_some_and(|value| value == "application/json")
    {
        return response;
    }
    match axum::body::to_bytes(response.into_body(), MAX_BODY_BYTES).await {
        Ok(body) if !body.is_empty() => create_error_response(status, String::from_utf8_lossy(&body)),
        _ => create_error_response(status, status),
    }
}

impl IntoResponse for DaemonError {
    fn into_response(self) -> Response {
        let status = match self.get_kind() {
            _ if matches!(self, Self::Locked) => StatusCode::LOCKED,
            ErrorKind::NotFound => StatusCode::NOT_FOUND,
            ErrorKind::InvalidInput => StatusCode::BAD_REQUEST,
            ErrorKind::Conflict => StatusCode::CONFLICT,
            ErrorKind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            ErrorKind::DiskFull | ErrorKind::TransientStorage | ErrorKind::Other => StatusCode::INTERNAL_SERVER_ERROR,
        };
        create_error_response(status, self)
    }
}

async fn get_status(State(client): State<Client>) -> Result<Output> {
    execute_command(&client, Command::GetStatus).await
}

async fn reload_identity(
    State(client): State<Client>,
    Extension(lock): Extension<Arc<DeviceLock>>,
    Json(request): Json<ReloadRequest>,
) -> Result<Output> {
    let output = execute_command(&client, Command::ReloadIdentity { key: request.key }).await;
    lock.set_has_passphrase(Identity::is_encrypted(client.get_environment())?);
    output
}

async fn list_inbox(State(client): State<Client>, Query(filter): Query<InboxFilter>) -> Result<Output> {
    execute_command(&client, Command::FilterInbox(filter)).await
}

async fn take_unread_messages(State(client): State<Client>, Json(request): Json<UnreadRequest>) -> Result<Output> {
    execute_command(&client, Command::TakeUnreadMessages { from: request.from }).await
}

async fn list_outbox(State(client): State<Client>) -> Result<Output> {
    execute_command(&client, Command::ListOutbox).await
}

async fn get_outbox_message(State(client): State<Client>, Path(id): Path<u64>) -> Result<Output> {
    execute_command(&client, Command::GetOutboxMessage(id)).await
}

async fn queue_message(State(client): State<Client>, Json(request): Json<SendRequest>) -> Result<Output> {
    execute_command(&client, request.into()).await
}

async fn cancel_message(
    State(client): State<Client>,
    Path(id): Path<u64>,
    Query(query): Query<CancelQuery>,
) -> Result<Output> {
    execute_command(&client, Command::CancelMessages { id, includes_successors: query.with_successors }).await
}

async fn cancel_copies(
    State(client): State<Client>,
    Path(id): Path<u64>,
    Query(query): Query<CancelQuery>,
) -> Result<Output> {
    execute_command(&client, Command::CancelCopies { id, includes_successors: query.with_successors }).await
}
