//! The reasons that an operation on a group fails.

use qpost_messaging::groups::{MAX_GROUP_NAME_BYTES, MAX_MEMBERS, MAX_WRITERS, Obstacle};
use qpost_protocol::ClientId;

use crate::ErrorKind;

/// The reason that an operation on a group fails.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant has its message")]
pub enum GroupError {
    #[error("there is no group with id {0}")]
    UnknownId(ClientId),
    #[error("there is no group named {0:?}; `qpost group list` shows the groups and invitations")]
    UnknownName(String),
    #[error("several groups are named {name:?}: instead of that name, use {}", .alternatives.join(" or "))]
    AmbiguousName { name: String, alternatives: Vec<String> },
    #[error(
        "a group's name must have 1 to {MAX_GROUP_NAME_BYTES} bytes and no control character, and must not be \"Announcements\""
    )]
    InvalidName,
    #[error("you already own a group named {0:?}; `qpost group add` adds members to it")]
    NameInUse(String),
    #[error("nothing was changed, because of {} name(s): {}", .0.len(), .0.join("; "))]
    InvalidMembers(Vec<String>),
    #[error("only the owner of the open group {0:?} changes its members")]
    NotOwner(String),
    #[error("the owner of a group is always a member that writes; `qpost group leave` closes the group")]
    ChangesOwner,
    #[error("a group has at most {MAX_MEMBERS} members besides its owner")]
    TooManyMembers,
    #[error("at most {MAX_WRITERS} members besides the owner may write; add the others as read-only")]
    TooManyWriters,
    #[error(
        "this restored client is still reading the changes of the group {0:?} since its backup; keep it running, and confirm the members only if `qpost group show` then asks for that"
    )]
    UnreadSnapshots(String),
    #[error("nothing was confirmed yet; confirm again to accept this: {}", .0.join(" "))]
    UnstatedCauses(Vec<String>),
    #[error("this client has used all identifiers for groups")]
    TooManyGroups,
    #[error("there is no open invitation to the group {0:?}")]
    NotInvited(String),
    #[error("every client gets the announcements; block an announcer to stop reading its texts")]
    LeavesAnnouncements,
    #[error("nothing was queued for the group {name:?}: {}", describe_obstacle(*.obstacle))]
    CannotWrite { name: String, obstacle: Obstacle },
    #[error(
        "nothing was queued, because you are not an announcer; the organizer names those with `qpost network set-announcers`"
    )]
    NotAnnouncer,
    #[error("a file cannot be sent to a group; send it to each recipient with --also")]
    HasFile,
    #[error("only the owner of a group sets the time after which its messages disappear")]
    ChangesLifetime,
    #[error("the inbox has no message with index {0}")]
    UnknownInboxIndex(u64),
}

/// Returns why texts to a group are not sent, and what ends that.
pub fn describe_obstacle(obstacle: Obstacle) -> &'static str {
    match obstacle {
        Obstacle::NotMember => {
            "you are not a member, because you have not accepted its invitation, have left or were removed"
        }
        Obstacle::NotWriter => "you may only read it",
        Obstacle::OwnerUnreachable => "its owner is revoked, replaced or blocked, which stops the group",
        Obstacle::UnconfirmedMembers => {
            "this client was restored, and may not know of a removal; check the members, and confirm them with `qpost group confirm`"
        }
        Obstacle::EpochEnded => "its key has expired, so texts wait until its owner is online",
        Obstacle::RevokedMember => "a member is revoked, so texts wait until the owner is online and replaces the key",
        Obstacle::UndecryptedCell => {
            "mail from its owner was undecryptable, or this device was revoked, so texts wait until the owner is online"
        }
        Obstacle::UnverifiedMembers => {
            "its owner was restored from a backup, so texts wait until the owner is online and has learned each removal from the members"
        }
        Obstacle::PendingChange => "texts wait until this client is online, and has the key for the current members",
    }
}

impl GroupError {
    pub(crate) fn get_kind(&self) -> ErrorKind {
        match self {
            Self::UnknownId(_) | Self::UnknownName(_) | Self::UnknownInboxIndex(_) => ErrorKind::NotFound,
            Self::NameInUse(_)
            | Self::NotOwner(_)
            | Self::NotInvited(_)
            | Self::UnreadSnapshots(_)
            | Self::UnstatedCauses(_)
            | Self::CannotWrite { .. }
            | Self::ChangesLifetime
            | Self::NotAnnouncer => ErrorKind::Conflict,
            _ => ErrorKind::InvalidInput,
        }
    }
}
