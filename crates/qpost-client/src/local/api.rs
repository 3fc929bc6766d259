//! The HTTP routes of the local API.

use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::http::{StatusCode, header};
use axum::middleware::{from_fn, from_fn_with_state, map_response};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use qpost_protocol::keys::Secret;
use qpost_protocol::parameters::MAX_TEXT_BYTES;
use serde::{Deserialize, Serialize};

use super::guard::{Guard, create_page_link, log_in, require_own_origin, require_token, resume_session};
use super::http::{escape_response, receive_body};
use super::{ApiEndpoint, conversations, page};
use crate::error::{ClientError, Result};
use crate::{Client, ClientStatus, InboxMessage, OutboxMessage, ReadingProfile};

/// JSON escapes a byte to at most 6.
const MAX_BODY_BYTES: usize = 8 * MAX_TEXT_BYTES;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SendRequest {
    pub to: String,
    /// The names of further recipients.
    #[serde(default)]
    pub also_to: Vec<String>,
    pub text: String,
}

#[derive(Serialize, Deserialize)]
pub struct SendResponse {
    /// The message to the first recipient.
    pub id: u64,
    /// The messages to further recipients.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_ids: Vec<u64>,
}

impl SendResponse {
    /// `ids` must not be empty.
    pub fn from_ids(mut ids: Vec<u64>) -> Self {
        Self { id: ids.remove(0), other_ids: ids }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProfileRequest {
    pub profile: ReadingProfile,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReloadRequest {
    pub key: Option<Secret>,
}

#[derive(Serialize, Deserialize)]
pub struct CancelResponse {
    pub may_arrive: bool,
}

#[derive(Serialize, Deserialize)]
pub struct ErrorResponse {
    pub error: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct InboxQuery {
    #[serde(default)]
    start_index: u64,
}

#[derive(Serialize)]
struct OutboxResponse {
    #[serde(flatten)]
    message: OutboxMessage,
    copy_ids: Vec<u64>,
}

pub fn create_router(client: Client, endpoint: ApiEndpoint) -> Router {
    let guard = Guard::new(endpoint, &client);
    Router::new()
        .route("/v1/status", get(get_status))
        .route("/v1/backup", get(create_backup))
        .route("/v1/identity/reload", post(reload_identity))
        .route("/v1/reading-profile", post(set_reading_profile))
        .route("/v1/inbox", get(list_inbox))
        .route("/v1/outbox", get(list_outbox).post(queue_message))
        .route("/v1/outbox/{id}", get(get_outbox_message))
        .route("/v1/outbox/{id}/cancel", post(cancel_message))
        .route("/v1/page-links", post(create_page_link).with_state(guard.clone()))
        .merge(conversations::create_router())
        .with_state(client)
        .route_layer(from_fn_with_state(guard.clone(), require_token))
        // The routes from here on need no token.
        .route("/v1/login", post(log_in).with_state(guard.clone()))
        .route("/v1/resume", post(resume_session).with_state(guard.clone()))
        .merge(page::create_router())
        .layer(from_fn(receive_body))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(map_response(convert_rejection))
        .layer(map_response(escape_response))
        .layer(from_fn_with_state(guard, require_own_origin))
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

impl IntoResponse for ClientError {
    fn into_response(self) -> Response {
        let status = match self {
            Self::UnknownMessage(_) | Self::UnknownContact(_) => StatusCode::NOT_FOUND,
            Self::UnknownRecipient(_)
            | Self::InexactRecipient { .. }
            | Self::RevokedRecipient(_)
            | Self::NoRecipient
            | Self::EmptyText
            | Self::TextTooLong => StatusCode::BAD_REQUEST,
            Self::KeyChanged(_)
            | Self::FingerprintMismatch(_)
            | Self::BlockedRecipient(_)
            | Self::RevokedDevice
            | Self::DraftChanged
            | Self::NotCancellable { .. } => StatusCode::CONFLICT,
            Self::EmptyDirectory => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        };
        create_error_response(status, self)
    }
}

async fn get_status(State(client): State<Client>) -> Result<Json<ClientStatus>> {
    client.get_status().await.map(Json)
}

async fn create_backup(State(client): State<Client>) -> Result<Vec<u8>> {
    client.create_backup().await
}

async fn reload_identity(State(client): State<Client>, Json(request): Json<ReloadRequest>) -> Result<Json<()>> {
    client.reload_identity(request.key).await.map(Json)
}

async fn list_inbox(State(client): State<Client>, Query(query): Query<InboxQuery>) -> Result<Json<Vec<InboxMessage>>> {
    client.list_inbox(query.start_index).await.map(Json)
}

async fn list_outbox(State(client): State<Client>) -> Result<Json<Vec<OutboxMessage>>> {
    client.list_outbox().await.map(Json)
}

async fn get_outbox_message(State(client): State<Client>, Path(id): Path<u64>) -> Result<Json<OutboxResponse>> {
    Ok(Json(OutboxResponse {
        message: client.get_outbox_message(id).await?,
        copy_ids: client.list_copy_ids(id).await?,
    }))
}

async fn queue_message(State(client): State<Client>, Json(request): Json<SendRequest>) -> Result<Json<SendResponse>> {
    let names = [vec![request.to], request.also_to].concat();
    client.queue_messages(names, &request.text).await.map(SendResponse::from_ids).map(Json)
}

async fn set_reading_profile(
    State(client): State<Client>,
    Json(request): Json<ProfileRequest>,
) -> Result<Json<ClientStatus>> {
    client.set_reading_profile(request.profile).await.map(Json)
}

async fn cancel_message(State(client): State<Client>, Path(id): Path<u64>) -> Result<Json<CancelResponse>> {
    client.cancel_message(id).await.map(|may_arrive| Json(CancelResponse { may_arrive }))
}
