//! What the user sees of a group.

use qpost_messaging::groups::{Group, Membership, Obstacle};
use qpost_protocol::ClientId;
use qpost_protocol::contact::get_ledger_id;
use qpost_rounds::Directory;
use qpost_store::Readable;
use serde::{Deserialize, Serialize};

use super::error::describe_obstacle;
use crate::error::Result;
use crate::store::Records;

/// The newest lines, which a member that is up to date may not have read yet.
const MAX_CURRENT_LINES: u64 = 36;

/// A group, or the announcements.
#[derive(Clone, Serialize, Deserialize)]
pub struct GroupSummary {
    /// Its identifier on this device, which is also that of its conversation.
    pub id: ClientId,
    /// The name that its owner has chosen. It is untrusted, and not unique.
    pub name: String,
    /// The owner's name. The announcements have none.
    pub owner: Option<String>,
    /// The owner's identifier.
    pub owner_id: Option<ClientId>,
    /// Whether this client is the owner.
    pub is_owner: bool,
    /// The user's relation to it.
    pub membership: Membership,
    /// The members with the owner, or the announcers.
    pub member_count: usize,
    /// Whether a text can be queued.
    pub can_write: bool,
    /// Why texts are refused, or why they wait.
    pub obstacle: Option<Obstacle>,
    /// The same as a sentence.
    pub obstacle_description: Option<String>,
    /// Whether the owner is revoked, replaced or blocked, which stops the group.
    pub is_owner_unreachable: bool,
    /// This client's texts that wait for their release, because the members have changed or may have rejected them.
    pub held_message_count: usize,
    /// The clients to which the owner's latest change, or the reply that this member has left, is not delivered yet.
    pub pending_client_count: usize,
    /// For the owner: whether a removed member can still read what some writer sends.
    pub is_removal_pending: bool,
    /// Whether this client is still searching for earlier messages.
    pub is_catching_up: bool,
    /// The messages that are not shown yet, because an earlier one of their writer has not arrived.
    pub withheld_message_count: usize,
    /// The time at which this client found that messages may have expired unread, until the user dismisses that.
    pub loss_unix_millis: Option<u64>,
}

/// A member of a group, or an announcer.
#[derive(Clone, Serialize, Deserialize)]
pub struct GroupMember {
    /// The client's identifier.
    pub id: ClientId,
    /// Its name, which is empty until this client has downloaded it.
    pub name: String,
    /// Whether it may write.
    pub is_writer: bool,
    /// Whether the organizer has revoked it.
    pub is_revoked: bool,
    /// For the owner: whether it has confirmed that it has accepted the invitation.
    pub has_joined: Option<bool>,
}

/// A group with its members.
#[derive(Clone, Serialize, Deserialize)]
pub struct GroupCard {
    /// The other fields.
    #[serde(flatten)]
    pub summary: GroupSummary,
    /// The owner is first.
    pub members: Vec<GroupMember>,
}

/// Returns the identifier of each member or announcer of `group`, and whether it may write.
fn list_roles(group: &Group) -> Vec<(ClientId, bool)> {
    match group.owner {
        Some(_) => group.list_members().iter().map(|member| (member.id, member.is_writer)).collect(),
        None => group.list_writers().iter().map(|&id| (id, true)).collect(),
    }
}

fn find_name(records: &Records<impl Readable>, directory: &Directory, id: ClientId) -> Result<String> {
    let contact =
        records.find_contact(id)?.map_or_else(|| directory.find_by_id(get_ledger_id(id)), |pinned| Ok(Some(pinned)))?;
    Ok(contact.map(|contact| contact.name).unwrap_or_default())
}

impl GroupSummary {
    pub(crate) fn load(
        records: &Records<impl Readable>,
        directory: &Directory,
        id: ClientId,
        group: &Group,
    ) -> Result<Self> {
        let obstacle = group.find_obstacle(directory.get_revoked());
        Ok(Self {
            id,
            name: group.name.clone(),
            owner: group.owner.map(|owner| find_name(records, directory, owner)).transpose()?,
            owner_id: group.owner,
            is_owner: group.is_owned(),
            membership: group.membership,
            member_count: list_roles(group).len(),
            can_write: obstacle.is_none_or(Obstacle::is_transient),
            obstacle,
            obstacle_description: obstacle.map(|obstacle| describe_obstacle(obstacle).to_owned()),
            is_owner_unreachable: group.is_owner_unreachable(),
            held_message_count: records.count_held_messages(id)?,
            pending_client_count: group.count_pending_notices()[1],
            is_removal_pending: group.is_removal_pending(),
            is_catching_up: records.find_group_scan(id)?.is_some_and(|scan| scan.has_unread_lines(MAX_CURRENT_LINES)),
            withheld_message_count: records.list_withheld_counts(id)?.into_iter().map(|(_, count)| count).sum(),
            loss_unix_millis: records.find_group_loss_time(id)?,
        })
    }
}

impl GroupCard {
    pub(crate) fn load(records: &Records<impl Readable>, directory: &Directory, id: ClientId) -> Result<Self> {
        let group = records.get_group(id)?;
        let load_member = |(id, is_writer)| {
            // The owner's local identifiers mean nothing to other members.
            let id = if group.is_owned() { id } else { get_ledger_id(id) };
            Ok(GroupMember {
                id,
                name: find_name(records, directory, id)?,
                is_writer,
                is_revoked: directory.get_revoked().contains(get_ledger_id(id)),
                has_joined: group.is_owned().then(|| group.has_joined(id)),
            })
        };
        let members = list_roles(&group).into_iter().map(load_member).collect::<Result<_>>()?;
        Ok(Self { summary: GroupSummary::load(records, directory, id, &group)?, members })
    }
}
