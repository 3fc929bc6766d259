//! What a block does in the groups that the user shares with the contact.

use axum::Router;
use axum::extract::{Path, State};
use axum::routing::get;
use qpost_client::{Client, GroupCard, Membership};
use qpost_protocol::ClientId;
use serde::{Deserialize, Serialize};

#[cfg(not(target_family = "wasm"))]
use crate::LocalClient;
use crate::command::{Command, execute_command};
use crate::error::Result;

/// The effect of a block on one group.
#[derive(Serialize, Deserialize)]
pub struct BlockEffect {
    /// The group's name, which is untrusted.
    pub group: String,
    /// The sentences for the user.
    pub description: String,
}

fn describe_effect(GroupCard { summary, members }: &GroupCard, contact: ClientId) -> Option<&'static str> {
    let member = members.iter().find(|member| member.id == contact)?;
    Some(match summary.owner_id {
        None => "You stop getting their announcements.",
        Some(_) if summary.is_owner && member.is_writer => {
            "They are removed from your group, and they and the other members are told. Unblocking does not add them again."
        }
        Some(_) if summary.is_owner => {
            "They are removed from your group, and the other members are told. Unblocking does not add them again."
        }
        Some(owner) if owner == contact => {
            "They own this group, so you cannot write there during the block. You do not see what they write there, nor what anybody writes after its next change of keys."
        }
        Some(_) => "They still get what you write in this group. You do not see what they write there.",
    })
}

/// Returns the effect of blocking `contact` on each group that has it and the user.
pub async fn list_block_effects(client: &Client, contact: ClientId) -> Result<Vec<BlockEffect>> {
    let mut effects = Vec::new();
    for group in client.list_groups().await?.into_iter().filter(|group| group.membership == Membership::Joined) {
        let description = describe_effect(&client.get_group(group.id).await?, contact);
        effects.extend(description.map(|text| BlockEffect { group: group.name, description: text.to_owned() }));
    }
    Ok(effects)
}

pub fn create_router() -> Router<Client> {
    let list_effects =
        async |State(client): State<Client>, Path(id)| execute_command(&client, Command::ListBlockEffects(id)).await;
    Router::new().route("/v1/contacts/{id}/block-effects", get(list_effects))
}

#[cfg(not(target_family = "wasm"))]
impl LocalClient {
    /// Returns the effect of blocking the contact `id` on each group that has it and the user.
    pub fn list_block_effects(&self, id: ClientId) -> Result<Vec<BlockEffect>> {
        self.call(&format!("contacts/{}/block-effects", id.0), None, Command::ListBlockEffects(id))
    }
}
