//! The routes for conversations and contacts.

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::routing::{delete, get, post};
use axum::{Json, Router};
use qpost_protocol::ClientId;
use serde::{Deserialize, Serialize};

use super::api::SendResponse;
use crate::error::Result;
use crate::{Client, ContactCard, ConversationMessage, KeyApproval};

const DEFAULT_PAGE_LENGTH: usize = 50;
const PREVIEW_CHARACTERS: usize = 100;

#[derive(Serialize)]
struct Conversation {
    contact: ContactCard,
    message_count: u64,
    unread_count: u64,
    last_unix_millis: u64,
    /// The start of the latest message.
    preview: String,
}

#[derive(Deserialize)]
struct PageQuery {
    end_position: Option<u64>,
    limit: Option<usize>,
}

#[derive(Deserialize)]
struct SearchQuery {
    #[serde(default)]
    query: String,
    limit: Option<usize>,
}

#[derive(Deserialize)]
struct NameQuery {
    name: String,
}

#[derive(Deserialize)]
struct TextRequest {
    text: String,
}

#[derive(Deserialize)]
struct ReadRequest {
    end_position: u64,
}

pub fn create_router() -> Router<Client> {
    Router::new()
        .route("/v1/conversations", get(list_conversations))
        .route("/v1/conversations/{id}", delete(delete_conversation))
        .route("/v1/conversations/{id}/messages", get(list_messages).post(queue_message))
        .route("/v1/conversations/{id}/read", post(mark_read))
        .route("/v1/contacts", get(search_contacts))
        .route("/v1/contacts/by-name", get(resolve_contact))
        .route("/v1/contacts/{id}", get(get_contact))
        .route("/v1/contacts/{id}/approval", post(approve_key))
        .route("/v1/notices", get(list_notices))
}

async fn list_conversations(State(client): State<Client>) -> Result<Json<Vec<Conversation>>> {
    let summaries = client.list_conversations().await?;
    let contacts = client.list_contacts(summaries.iter().map(|summary| summary.peer_id).collect()).await?;
    let mut conversations = Vec::new();
    for (summary, contact) in summaries.into_iter().zip(contacts) {
        let latest = client.list_messages(contact.id, u64::MAX, 1).await?;
        conversations.push(Conversation {
            contact,
            message_count: summary.message_count,
            unread_count: summary.unread_count,
            last_unix_millis: summary.last_unix_millis,
            preview: latest.iter().flat_map(|message| message.text.chars()).take(PREVIEW_CHARACTERS).collect(),
        });
    }
    Ok(Json(conversations))
}

async fn delete_conversation(State(client): State<Client>, Path(id): Path<ClientId>) -> Result<StatusCode> {
    client.delete_conversation(id).await.map(|_| StatusCode::NO_CONTENT)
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
    Json(request): Json<TextRequest>,
) -> Result<Json<SendResponse>> {
    client.queue_message_by_id(id, &request.text).await.map(|id| Json(SendResponse { id }))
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
