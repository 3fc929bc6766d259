//! The three kinds of conversations.

use qpost_protocol::ClientId;

/// The number of the announcements. Those of groups follow it, and those of contacts precede it.
const ANNOUNCEMENTS_NUMBER: u32 = 0xff << 24;

/// Counts the groups of one device from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LocalGroupId(u32);

impl LocalGroupId {
    /// Returns the identifier of a device's group with `ordinal`, unless the numbers are exhausted. The store reserves the last two.
    pub fn from_ordinal(ordinal: u32) -> Option<Self> {
        (1..u32::MAX - 1 - ANNOUNCEMENTS_NUMBER).contains(&ordinal).then_some(Self(ordinal))
    }
}

/// Identifies a conversation on one device. Records and the local API have it as one number, in the form of a [`ClientId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ConversationId {
    /// That with one other client, by its local identifier.
    Contact(ClientId),
    /// The texts of the announcers to every client.
    Announcements,
    /// That of a group.
    Group(LocalGroupId),
}

impl ConversationId {
    /// Returns the conversation that has `number`.
    pub const fn from_number(number: ClientId) -> Self {
        match number.0.checked_sub(ANNOUNCEMENTS_NUMBER) {
            None => Self::Contact(number),
            Some(0) => Self::Announcements,
            Some(ordinal) => Self::Group(LocalGroupId(ordinal)),
        }
    }

    /// Reverses [`Self::from_number`].
    pub const fn to_number(self) -> ClientId {
        match self {
            Self::Contact(id) => id,
            Self::Announcements => ClientId(ANNOUNCEMENTS_NUMBER),
            Self::Group(LocalGroupId(ordinal)) => ClientId(ANNOUNCEMENTS_NUMBER + ordinal),
        }
    }

    /// Returns whether its messages have one recipient, a ratchet and receipts.
    pub const fn is_contact(self) -> bool {
        matches!(self, Self::Contact(_))
    }
}
