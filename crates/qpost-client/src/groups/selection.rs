//! The selection of a group by its name, which any client can choose for an invitation.

use qpost_messaging::groups::{Membership, Obstacle};
use qpost_protocol::contact::compute_name_key;

use super::{GroupError, GroupSummary};

/// What a command does with a group. It determines the groups to which the command applies.
#[derive(Clone, Copy)]
pub enum GroupPurpose {
    /// Showing or deleting, which applies to every group.
    Any,
    /// Sending, which applies to the joined groups that have not stopped.
    Write,
    /// Changing the members, which applies to the open groups that this client owns.
    Manage,
    /// Accepting, which applies to invitations.
    Accept,
    /// Leaving, declining or closing, which applies to every group that the user has not left.
    Leave,
}

impl GroupPurpose {
    /// Returns whether a command with this purpose applies to `group`.
    pub fn applies_to(self, group: &GroupSummary) -> bool {
        let is_stopped = group.obstacle == Some(Obstacle::OwnerUnreachable);
        match self {
            Self::Any => true,
            Self::Write => group.membership == Membership::Joined && !is_stopped,
            Self::Manage => group.membership == Membership::Joined && group.is_owner,
            Self::Accept => group.membership == Membership::Invited,
            Self::Leave => group.membership != Membership::Left,
        }
    }
}

/// Returns the strings that denote `group`: its name, `NAME@OWNER`, and its identifier.
fn list_selectors(group: &GroupSummary) -> [String; 3] {
    let qualified_name = format!("{}@{}", group.name, group.owner.as_deref().unwrap_or_default());
    [group.name.clone(), qualified_name, group.id.to_string()]
}

fn has_selector(group: &GroupSummary, selector: &str) -> bool {
    let key = compute_name_key(selector);
    list_selectors(group).iter().any(|other| compute_name_key(other) == key)
}

/// Returns a selector that denotes only `group` among `groups`, and the state of `group`.
fn describe_alternative(group: &GroupSummary, groups: &[GroupSummary]) -> String {
    let [_, qualified_name, id] = list_selectors(group);
    let is_unique = groups.iter().filter(|other| has_selector(other, &qualified_name)).count() == 1;
    let state = match group.membership {
        Membership::Invited => "an invitation",
        Membership::Left if group.is_owner => "closed by you",
        Membership::Left => "you have left",
        Membership::Removed => "you were removed",
        Membership::Joined if group.is_owner => "owned by you",
        Membership::Joined if group.obstacle == Some(Obstacle::OwnerUnreachable) => "stopped",
        Membership::Joined => "joined",
    };
    match is_unique {
        true => format!("{qualified_name:?} ({state})"),
        false => format!("{id} ({qualified_name:?}, {state})"),
    }
}

/// Returns the only one of `groups` that `selector` denotes and to which `purpose` applies. If it applies to none, the result
/// is the only one that `selector` denotes, so that the command can name the cause of its refusal.
pub fn select_group(
    groups: &[GroupSummary],
    selector: &str,
    purpose: GroupPurpose,
) -> Result<GroupSummary, GroupError> {
    let mut candidates = Vec::from_iter(groups.iter().filter(|group| has_selector(group, selector)));
    if candidates.iter().any(|group| purpose.applies_to(group)) {
        candidates.retain(|group| purpose.applies_to(group));
    }
    match candidates[..] {
        [] => Err(GroupError::UnknownName(selector.to_owned())),
        [group] => Ok(group.clone()),
        _ => Err(GroupError::AmbiguousName {
            name: selector.to_owned(),
            alternatives: candidates.iter().map(|group| describe_alternative(group, groups)).collect(),
        }),
    }
}
