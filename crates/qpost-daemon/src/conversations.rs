//! The routes for conversations and contacts.

use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::http::StatusCode;
use axum::middleware::from_fn;
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post};
use axum::{Json, Router};
use qpost_client::{Client, CopyCancellation, Draft, ExpectedDraft, KeyApproval, NewMessage, Recipients};
use qpost_protocol::ClientId;
use serde::{Deserialize, Serialize};

#[cfg(not(target_family = "wasm"))]
use crate::LocalClient;
use crate::api::{MAX_BODY_BYTES, create_error_response};
use crate::command::{Command, Output, execute_command};
use crate::erasure::execute_deletion;
use crate::error::Result;

const DEFAULT_PAGE_LENGTH: usize = 50;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DeleteQuery {
    end_position: Option<u64>,
    #[serde(default)]
    report: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PageQuery {
    end_position: Option<u64>,
    limit: Option<usize>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SearchQuery {
    #[serde(default)]
    query: String,
    limit: Option<usize>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct IdsQuery {
    /// Identifiers that are separated by commas.
    #[serde(deserialize_with = "parse_ids")]
    ids: Vec<ClientId>,
}

fn parse_ids<'de, D: serde::Deserializer<'de>>(deserializer: D) -> std::result::Result<Vec<ClientId>, D::Error> {
    let parse_id = |text: &str| text.parse().map(ClientId).map_err(serde::de::Error::custom);
    String::deserialize(deserializer)?.split(',').map(parse_id).collect()
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NameQuery {
    name: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TextRequest {
    text: String,
    /// The identifiers of further recipients.
    #[serde(default)]
    also_to: Vec<ClientId>,
    /// Whether `text` and `also_to` must equal the stored draft.
    #[serde(default)]
    is_draft: bool,
    #[serde(default)]
    allow_longer_lifetime: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DraftRequest {
    text: String,
    #[serde(default)]
    also_to: Vec<ClientId>,
    expected_text: Option<String>,
    expected_also_to: Option<Vec<ClientId>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BlockRequest {
    pub is_blocked: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ReadRequest {
    end_position: u64,
}

pub fn create_router() -> Router<Client> {
    Router::new()
        .route("/v1/conversations", get(list_conversations))
        .route("/v1/conversations/{id}", delete(delete_conversation))
        .route("/v1/conversations/{id}/messages", get(list_messages).post(queue_message))
        .route("/v1/conversations/{id}/unsent", get(list_unsent_messages))
        .route("/v1/conversations/{id}/cancel", post(cancel_unsent_messages))
        .route("/v1/outbox/{id}/release", post(release_message))
        .route("/v1/conversations/{id}/read", post(mark_read))
        .route("/v1/conversations/{id}/reveal", post(reveal_messages))
        .route("/v1/messages", get(search_messages))
        .route("/v1/contacts", get(search_contacts))
        .route("/v1/contacts/by-id", get(list_contacts))
        .route("/v1/contacts/by-name", get(resolve_contact))
        .route("/v1/contacts/{id}", get(get_contact))
        .route("/v1/contacts/{id}/approval", post(approve_key))
        .route("/v1/contacts/{id}/block", post(set_blocked))
        .route("/v1/notices", get(list_notices))
}

/// Returns the route whose body has two texts of up to [`MAX_BODY_BYTES`], the stored and the new one, and their recipients.
pub fn create_draft_router() -> Router<Client> {
    Router::new()
        .route("/v1/conversations/{id}/draft", get(get_draft).put(store_draft))
        .route_layer(from_fn(crate::http::receive_body))
        .route_layer(DefaultBodyLimit::max(3 * MAX_BODY_BYTES))
}

async fn list_conversations(State(client): State<Client>) -> Result<Output> {
    execute_command(&client, Command::ListConversations).await
}

async fn delete_conversation(
    State(client): State<Client>,
    Path(peer): Path<ClientId>,
    Query(query): Query<DeleteQuery>,
) -> Result<Output> {
    let end_position = query.end_position.unwrap_or(u64::MAX);
    execute_deletion(&client, Command::DeleteConversation { peer, end_position }, query.report).await
}

async fn get_draft(State(client): State<Client>, Path(peer): Path<ClientId>) -> Result<Output> {
    execute_command(&client, Command::LoadDraft(peer)).await
}

async fn store_draft(
    State(client): State<Client>,
    Path(peer): Path<ClientId>,
    Json(DraftRequest { text, also_to, expected_text, expected_also_to }): Json<DraftRequest>,
) -> Response {
    if !serde_json::to_vec(&(&text, &also_to)).is_ok_and(|bytes| bytes.len() <= MAX_BODY_BYTES) {
        return create_error_response(
            StatusCode::PAYLOAD_TOO_LARGE,
            format!("the draft exceeds {MAX_BODY_BYTES} bytes of JSON"),
        );
    }
    let expected = ExpectedDraft { text: expected_text, also_to: expected_also_to };
    execute_command(&client, Command::ReplaceDraft { peer, draft: Draft { text, also_to }, expected })
        .await
        .into_response()
}

async fn search_messages(State(client): State<Client>, Query(search): Query<SearchQuery>) -> Result<Output> {
    let limit = search.limit.unwrap_or(DEFAULT_PAGE_LENGTH);
    execute_command(&client, Command::SearchMessages { query: search.query, limit }).await
}

async fn set_blocked(
    State(client): State<Client>,
    Path(id): Path<ClientId>,
    Json(request): Json<BlockRequest>,
) -> Result<Output> {
    execute_command(&client, Command::SetBlocked { id, is_blocked: request.is_blocked }).await
}

async fn list_messages(
    State(client): State<Client>,
    Path(peer): Path<ClientId>,
    Query(page): Query<PageQuery>,
) -> Result<Output> {
    let (end_position, limit) = (page.end_position.unwrap_or(u64::MAX), page.limit.unwrap_or(DEFAULT_PAGE_LENGTH));
    execute_command(&client, Command::ListMessages { peer, end_position, limit }).await
}

async fn list_unsent_messages(State(client): State<Client>, Path(peer): Path<ClientId>) -> Result<Output> {
    execute_command(&client, Command::ListUnsentMessages(peer)).await
}

async fn cancel_unsent_messages(State(client): State<Client>, Path(peer): Path<ClientId>) -> Result<Output> {
    execute_command(&client, Command::CancelUnsentMessages(peer)).await
}

async fn release_message(State(client): State<Client>, Path(id): Path<u64>) -> Result<Output> {
    execute_command(&client, Command::ReleaseMessage(id)).await
}

async fn queue_message(
    State(client): State<Client>,
    Path(peer): Path<ClientId>,
    Json(TextRequest { text, also_to, is_draft, allow_longer_lifetime }): Json<TextRequest>,
) -> Result<Output> {
    let recipients = Recipients::Ids([vec![peer], also_to].concat());
    let message = NewMessage { recipients, text, file: None, is_draft, allows_longer_lifetime: allow_longer_lifetime };
    execute_command(&client, Command::QueueNewMessage(message)).await
}

async fn mark_read(
    State(client): State<Client>,
    Path(peer): Path<ClientId>,
    Json(request): Json<ReadRequest>,
) -> Result<Output> {
    execute_command(&client, Command::MarkRead { peer, end_position: request.end_position }).await
}

async fn reveal_messages(State(client): State<Client>, Path(id): Path<ClientId>) -> Result<Output> {
    execute_command(&client, Command::RevealMessages(id)).await
}

async fn search_contacts(State(client): State<Client>, Query(search): Query<SearchQuery>) -> Result<Output> {
    let limit = search.limit.unwrap_or(usize::MAX);
    execute_command(&client, Command::SearchContacts { query: search.query, limit }).await
}

async fn resolve_contact(State(client): State<Client>, Query(query): Query<NameQuery>) -> Result<Output> {
    execute_command(&client, Command::ResolveContact(query.name)).await
}

async fn list_contacts(State(client): State<Client>, Query(query): Query<IdsQuery>) -> Result<Output> {
    execute_command(&client, Command::ListContacts(query.ids)).await
}

async fn get_contact(State(client): State<Client>, Path(id): Path<ClientId>) -> Result<Output> {
    execute_command(&client, Command::GetContact(id)).await
}

async fn approve_key(
    State(client): State<Client>,
    Path(id): Path<ClientId>,
    Json(approval): Json<KeyApproval>,
) -> Result<Output> {
    execute_command(&client, Command::ApproveKey { id, approval }).await
}

async fn list_notices(State(client): State<Client>) -> Result<Output> {
    execute_command(&client, Command::ListNotices).await
}

#[cfg(not(target_family = "wasm"))]
impl LocalClient {
    /// See [`Client::cancel_unsent_messages`].
    pub fn cancel_unsent_messages(&self, peer: ClientId) -> Result<Vec<CopyCancellation>> {
        self.call(&format!("conversations/{}/cancel", peer.0), Some(&[]), Command::CancelUnsentMessages(peer))
    }

    /// See [`Client::release_message`].
    pub fn release_message(&self, id: u64) -> Result<()> {
        self.call(&format!("outbox/{id}/release"), Some(&[]), Command::ReleaseMessage(id))
    }
}
