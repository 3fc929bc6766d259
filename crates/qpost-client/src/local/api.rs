//! The HTTP routes of the local API.

use axum::extract::{DefaultBodyLimit, Path, Query, Request, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use qpost_protocol::parameters::MAX_TEXT_BYTES;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use super::ApiEndpoint;
use crate::error::{ClientError, Result};
use crate::{Client, ClientStatus, InboxMessage, OutboxMessage};

/// JSON escapes a byte to at most 6.
const MAX_BODY_BYTES: usize = 8 * MAX_TEXT_BYTES;

#[derive(Serialize, Deserialize)]
pub struct SendRequest {
    pub to: String,
    pub text: String,
}

#[derive(Serialize, Deserialize)]
pub struct SendResponse {
    pub id: u64,
}

#[derive(Serialize, Deserialize)]
pub struct ErrorResponse {
    pub error: String,
}

#[derive(Deserialize)]
struct InboxQuery {
    #[serde(default)]
    start_index: u64,
}

pub fn create_router(client: Client, endpoint: ApiEndpoint) -> Router {
    Router::new()
        .route("/v1/status", get(get_status))
        .route("/v1/inbox", get(list_inbox))
        .route("/v1/outbox", get(list_outbox).post(queue_message))
        .route("/v1/outbox/{id}", get(get_outbox_message))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(from_fn_with_state(endpoint, authorize_request))
        .with_state(client)
}

async fn authorize_request(State(endpoint): State<ApiEndpoint>, request: Request, next: Next) -> Response {
    let mut response = match check_headers(&endpoint, request.headers()) {
        Ok(()) => next.run(request).await,
        Err((status, error)) => (status, Json(ErrorResponse { error: error.to_owned() })).into_response(),
    };
    response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response.headers_mut().insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}

/// The Host check stops DNS rebinding, and the Origin check stops other sites' pages.
fn check_headers(endpoint: &ApiEndpoint, headers: &HeaderMap) -> Result<(), (StatusCode, &'static str)> {
    let get_header = |name| headers.get(name).map(HeaderValue::as_bytes);
    let own_hosts = [endpoint.address.to_string(), format!("localhost:{}", endpoint.address.port())];
    let Some(host) = own_hosts.iter().find(|host| get_header(header::HOST) == Some(host.as_bytes())) else {
        return Err((StatusCode::FORBIDDEN, "the Host header does not name this API"));
    };
    if get_header(header::ORIGIN).is_some_and(|origin| origin != format!("http://{host}").as_bytes()) {
        return Err((StatusCode::FORBIDDEN, "the Origin header names another site"));
    }
    let token = get_header(header::AUTHORIZATION).and_then(|value| value.strip_prefix(b"Bearer "));
    match token.is_some_and(|token| token.ct_eq(endpoint.token.as_bytes()).into()) {
        true => Ok(()),
        false => Err((StatusCode::UNAUTHORIZED, "the Authorization header lacks the bearer token of api.json")),
    }
}

impl IntoResponse for ClientError {
    fn into_response(self) -> Response {
        let status = match self {
            Self::UnknownMessage(_) => StatusCode::NOT_FOUND,
            Self::UnknownRecipient(_) | Self::RevokedRecipient(_) | Self::EmptyText | Self::TextTooLong => {
                StatusCode::BAD_REQUEST
            }
            Self::EmptyDirectory => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        };
        (status, Json(ErrorResponse { error: self.to_string() })).into_response()
    }
}

async fn get_status(State(client): State<Client>) -> Result<Json<ClientStatus>> {
    client.get_status().await.map(Json)
}

async fn list_inbox(State(client): State<Client>, Query(query): Query<InboxQuery>) -> Result<Json<Vec<InboxMessage>>> {
    client.list_inbox(query.start_index).await.map(Json)
}

async fn list_outbox(State(client): State<Client>) -> Result<Json<Vec<OutboxMessage>>> {
    client.list_outbox().await.map(Json)
}

async fn get_outbox_message(State(client): State<Client>, Path(id): Path<u64>) -> Result<Json<OutboxMessage>> {
    client.get_outbox_message(id).await.map(Json)
}

async fn queue_message(State(client): State<Client>, Json(request): Json<SendRequest>) -> Result<Json<SendResponse>> {
    client.queue_message(&request.to, &request.text).await.map(|id| Json(SendResponse { id }))
}
