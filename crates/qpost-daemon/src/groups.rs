//! The routes of groups, announcements and forwarding, and the methods of [`LocalClient`] that use them.

use std::io;

use axum::extract::{Path, Query, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use qpost_client::{
    ANNOUNCEMENTS_ID, Client, ClientError, GroupCard, GroupPurpose, GroupSummary, MemberChanges, NewMessage,
    Recipients, check_text_length, select_group,
};
use qpost_protocol::ClientId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

#[cfg(not(target_family = "wasm"))]
use crate::LocalClient;
use crate::command::{Command, Output, SendResponse, encode_json, execute_command};
use crate::error::Result;

/// A change of a group that has no argument.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum GroupAction {
    /// See [`Client::accept_group`].
    Accept,
    /// See [`Client::leave_group`].
    Leave,
    /// See [`Client::confirm_members`].
    Confirm,
    /// See [`Client::dismiss_group_loss`].
    Dismiss,
}

/// Each variant has the arguments of a method of [`Client`].
pub enum GroupCommand {
    ListGroups,
    GetGroup(ClientId),
    CreateGroup(CreateRequest),
    ChangeMembers(ClientId, MemberChanges),
    ApplyAction(ClientId, GroupAction),
    ForwardMessage(u64, ForwardRequest),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NameQuery {
    name: String,
    #[serde(default)]
    prefers_invitation: bool,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CreateRequest {
    name: String,
    #[serde(default)]
    add: Vec<String>,
    #[serde(default)]
    add_read_only: Vec<String>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForwardRequest {
    to_id: ClientId,
    #[serde(default)]
    is_anonymous: bool,
    #[serde(default)]
    allow_longer_lifetime: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TextRequest {
    text: String,
}

impl GroupCommand {
    pub async fn execute_on(self, client: &Client) -> Result<Output> {
        encode_json(match self {
            Self::ListGroups => return encode_json(client.list_groups().await?),
            Self::ForwardMessage(index, ForwardRequest { to_id, is_anonymous, allow_longer_lifetime }) => {
                return encode_json(SendResponse::from_ids(
                    client.forward_message(index, to_id, is_anonymous, allow_longer_lifetime).await?,
                ));
            }
            Self::GetGroup(id) => client.get_group(id).await,
            Self::CreateGroup(CreateRequest { name, add, add_read_only }) => {
                client.create_group(&name, MemberChanges { add, add_read_only, remove: Vec::new() }).await
            }
            Self::ChangeMembers(id, changes) => client.change_members(id, changes).await,
            Self::ApplyAction(id, GroupAction::Accept) => client.accept_group(id).await,
            Self::ApplyAction(id, GroupAction::Leave) => client.leave_group(id).await,
            Self::ApplyAction(id, GroupAction::Confirm) => client.confirm_members(id).await,
            Self::ApplyAction(id, GroupAction::Dismiss) => client.dismiss_group_loss(id).await,
        }?)
    }
}

pub fn create_router() -> Router<Client> {
    Router::new()
        .route("/v1/groups", get(list_groups).post(create_group))
        .route("/v1/groups/by-name", get(resolve_group))
        .route("/v1/groups/{id}", get(get_group))
        .route("/v1/groups/{id}/members", post(change_members))
        .route("/v1/groups/{id}/{action}", post(apply_action))
        .route("/v1/announcements", post(queue_announcement))
        .route("/v1/inbox/{index}/forward", post(forward_message))
}

async fn list_groups(State(client): State<Client>) -> Result<Output> {
    GroupCommand::ListGroups.execute_on(&client).await
}

async fn create_group(State(client): State<Client>, Json(request): Json<CreateRequest>) -> Result<Output> {
    GroupCommand::CreateGroup(request).execute_on(&client).await
}

async fn resolve_group(State(client): State<Client>, Query(query): Query<NameQuery>) -> Result<Output> {
    let purpose = if query.prefers_invitation { GroupPurpose::Accept } else { GroupPurpose::Any };
    encode_json(client.resolve_group(&query.name, purpose).await?)
}

async fn get_group(State(client): State<Client>, Path(id): Path<ClientId>) -> Result<Output> {
    GroupCommand::GetGroup(id).execute_on(&client).await
}

async fn change_members(
    State(client): State<Client>,
    Path(id): Path<ClientId>,
    Json(changes): Json<MemberChanges>,
) -> Result<Output> {
    GroupCommand::ChangeMembers(id, changes).execute_on(&client).await
}

async fn apply_action(
    State(client): State<Client>,
    Path((id, action)): Path<(ClientId, GroupAction)>,
) -> Result<Output> {
    GroupCommand::ApplyAction(id, action).execute_on(&client).await
}

async fn queue_announcement(State(client): State<Client>, Json(request): Json<TextRequest>) -> Result<Output> {
    execute_command(
        &client,
        Command::QueueNewMessage(NewMessage::from_text(Recipients::Ids(vec![ANNOUNCEMENTS_ID]), &request.text)),
    )
    .await
}

async fn forward_message(
    State(client): State<Client>,
    Path(index): Path<u64>,
    Json(request): Json<ForwardRequest>,
) -> Result<Output> {
    GroupCommand::ForwardMessage(index, request).execute_on(&client).await
}

#[cfg(not(target_family = "wasm"))]
impl LocalClient {
    fn post_json<T: DeserializeOwned>(&self, route: &str, body: &impl Serialize, command: Command) -> Result<T> {
        self.call(route, Some(&serde_json::to_vec(body).map_err(io::Error::from)?), command)
    }

    /// See [`Client::list_groups`].
    pub fn list_groups(&self) -> Result<Vec<GroupSummary>> {
        self.call("groups", None, Command::Group(GroupCommand::ListGroups))
    }

    /// See [`Client::get_group`].
    pub fn get_group(&self, id: ClientId) -> Result<GroupCard> {
        self.call(&format!("groups/{}", id.0), None, Command::Group(GroupCommand::GetGroup(id)))
    }

    /// See [`select_group`].
    pub fn resolve_group(&self, name: &str, purpose: GroupPurpose) -> Result<GroupSummary> {
        Ok(select_group(&self.list_groups()?, name, purpose).map_err(ClientError::from)?)
    }

    /// See [`Client::create_group`].
    pub fn create_group(
        &self,
        name: &str,
        MemberChanges { add, add_read_only, .. }: MemberChanges,
    ) -> Result<GroupCard> {
        let request = CreateRequest { name: name.to_owned(), add, add_read_only };
        self.post_json("groups", &request, Command::Group(GroupCommand::CreateGroup(request.clone())))
    }

    /// See [`Client::change_members`].
    pub fn change_members(&self, id: ClientId, changes: MemberChanges) -> Result<GroupCard> {
        let command = Command::Group(GroupCommand::ChangeMembers(id, changes.clone()));
        self.post_json(&format!("groups/{}/members", id.0), &changes, command)
    }

    /// Applies `action` to group `id`.
    pub fn apply_group_action(&self, id: ClientId, action: GroupAction) -> Result<GroupCard> {
        let route = format!("groups/{}/{action:?}", id.0).to_lowercase();
        self.call(&route, Some(&[]), Command::Group(GroupCommand::ApplyAction(id, action)))
    }

    /// Queues `text` for group `id`, which may be [`ANNOUNCEMENTS_ID`], and returns its outbox identifier.
    pub fn queue_group_text(&self, id: ClientId, text: &str) -> Result<u64> {
        check_text_length(text.len())?;
        let command = Command::QueueNewMessage(NewMessage::from_text(Recipients::Ids(vec![id]), text));
        let request = TextRequest { text: text.to_owned() };
        Ok(self.post_json::<SendResponse>(&format!("conversations/{}/messages", id.0), &request, command)?.id)
    }

    /// See [`Client::forward_message`].
    pub fn forward_message(
        &self,
        index: u64,
        to_id: ClientId,
        is_anonymous: bool,
        allow_longer_lifetime: bool,
    ) -> Result<Vec<u64>> {
        let request = ForwardRequest { to_id, is_anonymous, allow_longer_lifetime };
        let command = Command::Group(GroupCommand::ForwardMessage(index, request));
        let SendResponse { id, other_ids } = self.post_json(&format!("inbox/{index}/forward"), &request, command)?;
        Ok([vec![id], other_ids].concat())
    }
}
