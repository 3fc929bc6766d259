//! The methods of [`Client`] that create, change, join and leave groups. A text is queued for a group's identifier as for a
//! contact's.

mod authors;
mod card;
mod error;
mod forwarding;
mod selection;

use qpost_groups::ConversationId;
use qpost_messaging::groups::{
    ANNOUNCEMENTS_NAME, Change, ChangeError, Group, MAX_GROUP_NAME_BYTES, MAX_MEMBERS, MAX_WRITERS, Membership,
};
use qpost_protocol::ClientId;
use qpost_protocol::contact::{Contact, compute_name_key};
use qpost_protocol::keys::NetworkId;
use qpost_rounds::Directory;
use serde::{Deserialize, Serialize};

pub use self::card::{GroupCard, GroupMember, GroupSummary};
pub use self::error::GroupError;
pub use self::selection::{GroupPurpose, select_group};
use crate::contacts::Contacts;
use crate::error::{ClientError, ErrorKind, Result};
use crate::store::Transaction;
use crate::{Client, Recipients};

/// The number of the announcements' conversation.
pub const ANNOUNCEMENTS_ID: ClientId = ConversationId::Announcements.to_number();

/// Returns the peer of the conversation of `group`, which has `id`.
pub(crate) fn create_group_contact(id: ClientId, group: &Group, network: NetworkId) -> Contact {
    Contact { id, name: group.name.clone(), message_key: group.derive_sealing_secret(network).get_public_key() }
}

/// A change of a group's members, by their names.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MemberChanges {
    /// The clients to add. They may write, as far as the limit of writers allows. A promotion beyond that is refused.
    pub add: Vec<String>,
    /// The clients to add as members that only read, or to make such members.
    pub add_read_only: Vec<String>,
    /// The members to remove.
    pub remove: Vec<String>,
}

/// The contacts of [`MemberChanges::add`] and [`MemberChanges::add_read_only`], each with whether it is of the former.
type Additions = Vec<(Contact, bool)>;

/// Returns the additions of `changes`, and the cause for each name that cannot be added.
fn resolve_additions(client: &Client, changes: &MemberChanges) -> Result<(Additions, Vec<String>)> {
    let (contacts, mut additions, mut causes) = (Contacts::open(client)?, Vec::new(), Vec::new());
    if changes.add.len() + changes.add_read_only.len() > 2 * MAX_MEMBERS {
        return Err(GroupError::TooManyMembers.into());
    }
    for (names, is_writer) in [(&changes.add, true), (&changes.add_read_only, false)] {
        for name in names {
            match contacts.list_recipients(Recipients::Names(vec![name.clone()])) {
                Ok(recipients) => additions.extend(recipients.into_iter().map(|contact| (contact, is_writer))),
                Err(error @ ClientError::RevokedDevice) => return Err(error),
                Err(error) if matches!(error.get_kind(), ErrorKind::InvalidInput | ErrorKind::Conflict) => {
                    causes.push(error.to_string())
                }
                Err(error) => return Err(error),
            }
        }
    }
    Ok((additions, causes))
}

fn convert_error(error: ChangeError, name: &str) -> GroupError {
    match error {
        ChangeError::NotOwner => GroupError::NotOwner(name.to_owned()),
        ChangeError::ChangesOwner => GroupError::ChangesOwner,
        ChangeError::NotMember(id) => GroupError::InvalidMembers(vec![format!("client {id} is no member")]),
        ChangeError::TooManyMembers => GroupError::TooManyMembers,
        ChangeError::TooManyWriters => GroupError::TooManyWriters,
        ChangeError::UnreadSnapshots => GroupError::UnreadSnapshots(name.to_owned()),
        ChangeError::UnstatedCauses => GroupError::UnstatedCauses(Vec::new()),
    }
}

/// Records the `additions` and the removal of `removed_names` for the next epoch of group `id`, unless there are `causes`.
fn request_changes(
    records: &mut Transaction,
    (id, directory): (ClientId, &Directory),
    (mut additions, mut causes): (Additions, Vec<String>),
    removed_names: &[String],
) -> Result<()> {
    let (GroupCard { mut members, summary }, mut changes) = (GroupCard::load(records, directory, id)?, Vec::new());
    if !summary.is_owner {
        return Err(GroupError::NotOwner(summary.name).into());
    }
    for name in removed_names {
        let namesakes = members.iter().filter(|member| compute_name_key(&member.name) == compute_name_key(name));
        causes.extend(namesakes.clone().next().is_none().then(|| format!("{name:?} is no member")));
        changes.extend(namesakes.map(|member| Change::Remove(member.id)));
    }
    if !causes.is_empty() {
        return Err(GroupError::InvalidMembers(causes).into());
    }
    let member_ids = Vec::from_iter(members.iter().map(|member| member.id));
    members.retain(|member| {
        member.is_writer && !changes.iter().any(|change| matches!(*change, Change::Remove(id) if id == member.id))
    });
    let mut writer_ids = Vec::from_iter(members.iter().map(|member| member.id));
    // A change to read-only frees the role for another member, and decides for a name that is in both lists.
    let reader_ids = Vec::from_iter(additions.iter().filter(|addition| !addition.1).map(|addition| addition.0.id));
    additions.retain(|(contact, is_writer)| !is_writer || !reader_ids.contains(&contact.id));
    writer_ids.retain(|id| !reader_ids.contains(id));
    additions.sort_by_key(|(contact, _)| !member_ids.contains(&contact.id));
    for (contact, is_writer) in additions {
        writer_ids.retain(|&id| id != contact.id);
        // The group refuses a promotion beyond the limit, which would otherwise have no effect.
        let is_writer = is_writer && (writer_ids.len() <= MAX_WRITERS || member_ids.contains(&contact.id));
        writer_ids.extend(is_writer.then_some(contact.id));
        changes.push(Change::Add { id: contact.id, is_writer });
        records.accept_contact(&contact)?;
    }
    let unix_millis = records.get_unix_millis();
    records.update_group(id, |_, group| {
        Ok(group.request_changes(&changes, unix_millis).map_err(|error| convert_error(error, &group.name))?)
    })
}

impl Client {
    /// Returns the announcements, the groups and the invitations. It omits the invitations of blocked contacts, and the
    /// groups that the user has left, unless they have a message.
    pub async fn list_groups(&self) -> Result<Vec<GroupSummary>> {
        self.run_blocking(|client| {
            let directory = client.open_directory()?;
            client.store.read(|records| {
                let mut summaries = Vec::new();
                for (id, group) in records.list_groups()? {
                    let is_listed = match (group.membership, group.owner) {
                        (Membership::Invited, Some(owner)) => !records.is_contact_held(&directory, owner)?,
                        (Membership::Left, _) => {
                            records.has_texts(id)?
                                || group.is_reading()
                                || records.find_group_loss_time(id)?.is_some()
                                || (group.is_owned() && group.count_pending_notices()[1] > 0)
                        }
                        _ => true,
                    };
                    if is_listed {
                        summaries.push(GroupSummary::load(records, &directory, id, &group)?);
                    }
                }
                Ok(summaries)
            })
        })
        .await
    }

    /// Returns group `id` with its members.
    pub async fn get_group(&self, id: ClientId) -> Result<GroupCard> {
        self.run_blocking(move |client| {
            let directory = client.open_directory()?;
            let card = client.store.read(|records| GroupCard::load(records, &directory, id).map(Some))?;
            Ok(card.ok_or(GroupError::UnknownId(id))?)
        })
        .await
    }

    /// Returns the group that `name` denotes for `purpose`. See [`select_group`].
    pub async fn resolve_group(&self, name: &str, purpose: GroupPurpose) -> Result<GroupCard> {
        self.get_group(select_group(&self.list_groups().await?, name, purpose)?.id).await
    }

    /// Creates a group that this client owns. Its invitations leave once the client runs, in one cell for each member.
    pub async fn create_group(&self, name: &str, changes: MemberChanges) -> Result<GroupCard> {
        let (name, key) = (name.trim().to_owned(), compute_name_key(name));
        let is_reserved = key.is_empty() || key == compute_name_key(ANNOUNCEMENTS_NAME);
        if is_reserved || name.len() > MAX_GROUP_NAME_BYTES || name.chars().any(char::is_control) {
            return Err(GroupError::InvalidName.into());
        }
        self.run_blocking(move |client| {
            let (directory, additions) = (client.open_directory()?, resolve_additions(client, &changes)?);
            let group =
                Group::create_group(client.identity.get_id(), name, &mut client.environment.entropy.create_rng());
            client.store.update(|records| {
                let is_namesake = |(_, other): &(ClientId, Group)| {
                    other.is_owned() && other.membership == Membership::Joined && compute_name_key(&other.name) == key
                };
                if records.list_groups()?.iter().any(is_namesake) {
                    return Err(GroupError::NameInUse(group.name).into());
                }
                records.accept_contact(&client.identity.admission.clone().into())?;
                let id = records.insert_group(&group)?;
                records.open_group_conversation(id, &group, client.identity.network)?;
                request_changes(records, (id, &directory), additions, &changes.remove)?;
                GroupCard::load(records, &directory, id)
            })
        })
        .await
    }

    /// Runs `function` in a transaction, withdraws a cell that is about to leave for group `id`, and returns that group.
    async fn change_group(
        &self,
        id: ClientId,
        function: impl FnOnce(&mut Transaction, &Directory) -> Result<()> + Send + 'static,
    ) -> Result<GroupCard> {
        self.run_blocking(move |client| {
            let directory = client.open_directory()?;
            client.update_with_withdrawal(id, |records| {
                function(records, &directory)?;
                GroupCard::load(records, &directory, id)
            })
        })
        .await
    }

    /// Applies all of `changes` to group `id`, or none. The client's own texts use a new key at once, and those of another
    /// writer once the change is delivered to it.
    pub async fn change_members(&self, id: ClientId, changes: MemberChanges) -> Result<GroupCard> {
        let (additions, removed_names) = self
            .run_blocking(move |client| {
                resolve_additions(client, &changes).map(|additions| (additions, changes.remove))
            })
            .await?;
        self.change_group(id, move |records, directory| {
            request_changes(records, (id, directory), additions, &removed_names)
        })
        .await
    }

    /// Lets a restored owner continue group `id` with the members that it knows, under a new key. A further call decides
    /// [`GroupSummary::confirmation_causes`].
    pub async fn confirm_members(&self, id: ClientId) -> Result<GroupCard> {
        self.run_blocking(move |client| {
            let directory = client.open_directory()?;
            // A refusal is stored too.
            let (result, card) = client.update_with_withdrawal(id, |records| {
                Ok((records.confirm_group_members(id)?, GroupCard::load(records, &directory, id)?))
            })?;
            match result {
                Ok(()) => Ok(card),
                Err(ChangeError::UnstatedCauses) => {
                    Err(GroupError::UnstatedCauses(card.summary.confirmation_causes).into())
                }
                Err(error) => Err(convert_error(error, &card.summary.name).into()),
            }
        })
        .await
    }

    /// Accepts the invitation to group `id`, and its owner as a contact. It succeeds for a group that the user has joined.
    pub async fn accept_group(&self, id: ClientId) -> Result<GroupCard> {
        let (owner_id, network) = (self.get_group(id).await?.summary.owner_id, self.identity.network);
        let resolve_owner = move |client: &Client| {
            owner_id.map(|id| Contacts::open(client)?.list_recipients(Recipients::Ids(vec![id]))).transpose()
        };
        let owner = self.run_blocking(resolve_owner).await?;
        self.change_group(id, move |records, _| {
            owner.iter().flatten().try_for_each(|owner| records.accept_contact(owner))?;
            records.update_group(id, |records, group| match group.accept_invitation() {
                true => records.open_group_conversation(id, group, network),
                false => Err(GroupError::NotInvited(group.name.clone()).into()),
            })
        })
        .await
    }

    /// Leaves group `id`, and erases its keys. It declines an invitation without an answer. The owner closes the group once its
    /// queued texts are delivered, and keeps the keys until it has read every delivered text. The queued texts of another member are held.
    pub async fn leave_group(&self, id: ClientId) -> Result<GroupCard> {
        if id == ANNOUNCEMENTS_ID {
            return Err(GroupError::LeavesAnnouncements.into());
        }
        self.change_group(id, move |records, _| records.leave_group(id)).await
    }

    /// Hides the notice that messages of group `id` may have expired unread.
    pub async fn dismiss_group_loss(&self, id: ClientId) -> Result<GroupCard> {
        self.change_group(id, move |records, _| records.set_group_loss(id, false)).await
    }

    /// Returns the summary of group `id`.
    pub(crate) fn load_group_summary(&self, directory: &Directory, id: ClientId) -> Result<GroupSummary> {
        let load_summary = |records: &crate::store::Records<_>| {
            records.find_group(id)?.map(|group| GroupSummary::load(records, directory, id, &group)).transpose()
        };
        Ok(self.store.read(load_summary)?.ok_or(GroupError::UnknownId(id))?)
    }

    /// Shows the messages of group `id` that wait for an earlier one.
    pub(crate) fn reveal_group_messages(&self, id: ClientId) -> Result<()> {
        let directory = self.open_directory()?;
        self.store.update(|records| records.read_group_messages(id, (self.identity.network, &directory), |_| None))
    }

    /// Refuses a text to group `id` that would not be sent without a further act of a user.
    pub(crate) fn check_group_writer(&self, directory: &Directory, id: ClientId) -> Result<()> {
        match self.load_group_summary(directory, id) {
            Ok(GroupSummary { can_write: true, .. }) => Ok(()),
            Ok(_) | Err(ClientError::Group(_)) if id == ANNOUNCEMENTS_ID => Err(GroupError::NotAnnouncer.into()),
            Ok(GroupSummary { name, obstacle, .. }) => {
                obstacle.map_or(Ok(()), |obstacle| Err(GroupError::CannotWrite { name, obstacle }.into()))
            }
            Err(error) => Err(error),
        }
    }
}
