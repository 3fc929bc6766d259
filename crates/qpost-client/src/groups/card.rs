//! What the user sees of a group.

use std::collections::BTreeSet;

use qpost_messaging::groups::{ConfirmationCause, Group, Membership, Obstacle};
use qpost_protocol::ClientId;
use qpost_protocol::contact::get_ledger_id;
use qpost_rounds::Directory;
use qpost_store::Readable;
use serde::{Deserialize, Serialize};

use super::error::describe_obstacle;
use crate::erasure::describe_seconds;
use crate::error::Result;
use crate::store::Records;

/// The newest lines, which a member that has stayed online may not have read yet.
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
    /// For a restored owner that has confirmed the members: a sentence for each matter that a further confirmation decides.
    #[serde(default)]
    pub confirmation_causes: Vec<String>,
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

/// Returns the [`GroupSummary::confirmation_causes`] of `group`.
fn describe_confirmation_causes(
    records: &Records<impl Readable>,
    directory: &Directory,
    group: &Group,
) -> Result<Vec<String>> {
    let quote_name = |id| find_name(records, directory, id).map(|name| format!("{name:?}"));
    let (mut sentences, mut missing_names) = (Vec::new(), Vec::new());
    let mut causes = group.list_confirmation_causes();
    // Several members can report one change.
    let mut reported_ids = BTreeSet::new();
    causes.retain(|cause| match *cause {
        ConfirmationCause::ReportedRemoval { id, .. } | ConfirmationCause::ReportedAddition { id, .. } => {
            reported_ids.insert(id)
        }
        _ => true,
    });
    for cause in causes {
        let (sender, report) = match cause {
            ConfirmationCause::MissingReply(id) => {
                missing_names.push(quote_name(id)?);
                continue;
            }
            ConfirmationCause::ReportedRemoval { sender, id } => (
                sender,
                format!(
                    "that you had removed {}. Confirming removes that member, unless you first add it again",
                    quote_name(id)?
                ),
            ),
            ConfirmationCause::ReportedAddition { sender, id } => (
                sender,
                format!(
                    "that you had added {}. Confirming tells that client of its removal, unless you first add it again",
                    quote_name(id)?
                ),
            ),
            ConfirmationCause::ReportedLifetime { sender, lifetime_seconds } => (
                sender,
                format!(
                    "that you had set messages to {}. Confirming sets that, unless you first set a time",
                    lifetime_seconds
                        .map_or("stay".into(), |seconds| format!("disappear after {}", describe_seconds(seconds)))
                ),
            ),
        };
        sentences.push(format!("{} reports without proof {report}, or remove its reporter.", quote_name(sender)?));
    }
    sentences.extend((!missing_names.is_empty()).then(|| format!(
        "No reply has come from {}, who may know of a removal that this client lacks. The group continues once they have replied or are removed. Confirm it earlier only if you are sure of every member.",
        missing_names.join(", "))));
    Ok(sentences)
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
            confirmation_causes: describe_confirmation_causes(records, directory, group)?,
            is_owner_unreachable: group.is_owner_unreachable(),
            held_message_count: records.count_held_messages(id)?,
            pending_client_count: group.count_pending_notices()[1],
            is_removal_pending: group.is_removal_pending(),
            is_catching_up: (group.membership == Membership::Left && group.is_reading())
                || (group.is_reading() && !group.is_owned() && group.has_unpolled_key())
                || (records.find_group_scan(id)?).is_some_and(|scan| {
                    scan.has_unread_lines(MAX_CURRENT_LINES) || scan.has_unread_line_before_return()
                }),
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
