//! The routes for conversations and contacts.

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::routing::{delete, get, post};
use axum::{Json, Router};
use qpost_protocol::ClientId;
use serde::{Deserialize, Serialize};

use super::api::SendResponse;
use crate::error::Result;
use crate::{Client, ContactCard, ConversationMessage, ConversationSummary, Draft, KeyApproval, SearchResult};

const DEFAULT_PAGE_LENGTH: usize = 50;

#[derive(Serialize)]
struct Conversation {
    contact: ContactCard,
    #[serde(flatten)]
    summary: ConversationSummary,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DeleteQuery {
    end_position: Option<u64>,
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
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DraftRequest {
    text: String,
    #[serde(default)]
    also_to: Vec<ClientId>,
    expected_text: Option<String>,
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
        .route("/v1/conversations/{id}/read", post(mark_read))
        .route("/v1/conversations/{id}/draft", get(get_draft).put(store_draft))
        .route("/v1/messages", get(search_messages))
        .route("/v1/contacts", get(search_contacts))
        .route("/v1/contacts/by-id", get(list_contacts))
        .route("/v1/contacts/by-name", get(resolve_contact))
        .route("/v1/contacts/{id}", get(get_contact))
        .route("/v1/contacts/{id}/approval", post(approve_key))
        .route("/v1/contacts/{id}/block", post(set_blocked))
        .route("/v1/notices", get(list_notices))
}

async fn list_conversations(State(client): State<Client>) -> Result<Json<Vec<Conversation>>> {
    let summaries = client.list_conversations().await?;
    let contacts = client.list_contacts(summaries.iter().map(|summary| summary.peer_id).collect()).await?;
    Ok(Json(summaries.into_iter().zip(contacts).map(|(summary, contact)| Conversation { contact, summary }).collect()))
}

async fn delete_conversation(
    State(client): State<Client>,
    Path(id): Path<ClientId>,
    Query(query): Query<DeleteQuery>,
) -> Result<StatusCode> {
    client.delete_conversation(id, query.end_position.unwrap_or(u64::MAX)).await.map(|_| StatusCode::NO_CONTENT)
}

async fn get_draft(State(client): State<Client>, Path(id): Path<ClientId>) -> Result<Json<Draft>> {
    client.load_draft(id).await.map(Json)
}

async fn store_draft(
    State(client): State<Client>,
    Path(id): Path<ClientId>,
    Json(DraftRequest { text, also_to, expected_text }): Json<DraftRequest>,
) -> Result<StatusCode> {
    client.replace_draft(id, Draft { text, also_to }, expected_text).await.map(|()| StatusCode::NO_CONTENT)
}

async fn search_messages(
    State(client): State<Client>,
    Query(search): Query<SearchQuery>,
) -> Result<Json<Vec<SearchResult>>> {
    client.search_messages(&search.query, search.limit.unwrap_or(DEFAULT_PAGE_LENGTH)).await.map(Json)
}

async fn set_blocked(
    State(client): State<Client>,
    Path(id): Path<ClientId>,
    Json(request): Json<BlockRequest>,
) -> Result<Json<ContactCard>> {
    client.set_blocked(id, request.is_blocked).await.map(Json)
}

async fn list_messages(
    State(client): State<Client>,
    Path(id): Path<ClientId>,
    Query(page): Query<PageQuery>,
) -> Result<Json<Vec<ConversationMessage>>> {
    let (end_position, limit) = (page.end_position.unwrap_or(u64::MAX), page.limit.unwrap_or(DEFAULT_PAGE_LENGTH));
    client.list_messages(id, end_position, limit).await.map(Json)
}

async fn queue_message(
    State(client): State<Client>,
    Path(id): Path<ClientId>,
    Json(TextRequest { text, also_to, is_draft }): Json<TextRequest>,
) -> Result<Json<SendResponse>> {
    let outbox_ids = match is_draft {
        true => client.queue_draft(id, &Draft { text, also_to }).await,
        false => client.queue_messages_by_id([vec![id], also_to].concat(), &text).await,
    };
    outbox_ids.map(SendResponse::from_ids).map(Json)
}

async fn mark_read(
    State(client): State<Client>,
    Path(id): Path<ClientId>,
    Json(request): Json<ReadRequest>,
) -> Result<StatusCode> {
    client.mark_read(id, request.end_position).await.map(|()| StatusCode::NO_CONTENT)
}

async fn search_contacts(
    State(client): State<Client>,
    Query(search): Query<SearchQuery>,
) -> Result<Json<Vec<ContactCard>>> {
    client.search_contacts(&search.query, search.limit.unwrap_or(usize::MAX)).await.map(Json)
}

async fn resolve_contact(State(client): State<Client>, Query(query): Query<NameQuery>) -> Result<Json<ContactCard>> {
    client.resolve_contact(&query.name).await.map(Json)
}

async fn list_contacts(State(client): State<Client>, Query(query): Query<IdsQuery>) -> Result<Json<Vec<ContactCard>>> {
    client.list_contacts(query.ids).await.map(Json)
}

async fn get_contact(State(client): State<Client>, Path(id): Path<ClientId>) -> Result<Json<ContactCard>> {
    client.get_contact(id).await.map(Json)
}

async fn approve_key(
    State(client): State<Client>,
    Path(id): Path<ClientId>,
    Json(approval): Json<KeyApproval>,
) -> Result<Json<ContactCard>> {
    client.approve_key(id, approval).await.map(Json)
}

async fn list_notices(State(client): State<Client>) -> Result<Json<Vec<ContactCard>>> {
    client.list_notices().await.map(Json)
}
