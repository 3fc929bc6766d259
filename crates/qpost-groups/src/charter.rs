//! What never changes in a group: its name and its administrators.

use qpost_protocol::codec::hash_value;
use qpost_protocol::contact::{compute_name_key, get_ledger_id};
use qpost_protocol::keys::ExchangeKey;
use qpost_protocol::{ClientId, Digest, Round};
use serde::{Deserialize, Serialize};

use crate::ANNOUNCEMENTS_NAME;

/// The most administrators of a group, with its founder.
pub const MAX_ADMINISTRATORS: usize = 5;
/// The length of the longest name of a group.
pub const MAX_GROUP_NAME_BYTES: usize = 100;

/// The hash of a [`Charter`]. Every signature and every slot covers it.
pub type GroupId = Digest;

/// A client as its admission states it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    /// The ledger identifier of its first mailbox.
    pub id: ClientId,
    /// The key that verifies its signatures.
    pub link_key: ExchangeKey,
}

/// The identity of a group.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Charter {
    /// Only present and former members know it.
    pub(crate) nonce: [u8; 16],
    /// No text is from an earlier round.
    pub(crate) first_round: Round,
    /// It is untrusted, and not unique.
    pub name: String,
    /// The founder is first.
    pub administrators: Vec<Identity>,
}

impl Charter {
    /// Returns the identifier of the group.
    pub fn compute_id(&self) -> GroupId {
        hash_value("group charter", self)
    }

    /// Returns whether `id` is the ledger identifier of an administrator.
    pub fn is_administrator(&self, id: ClientId) -> bool {
        self.iter_administrator_ids().any(|other| other == id)
    }

    pub(crate) fn iter_administrator_ids(&self) -> impl Iterator<Item = ClientId> {
        self.administrators.iter().map(|administrator| administrator.id)
    }

    pub(crate) fn find_index(&self, identity: Identity) -> Option<u8> {
        self.administrators.iter().position(|&other| other == identity).map(|index| index as u8)
    }

    pub(crate) fn has_valid_name(&self) -> bool {
        let key = compute_name_key(&self.name);
        let is_reserved = key.is_empty() || key == compute_name_key(ANNOUNCEMENTS_NAME);
        !is_reserved && self.name.len() <= MAX_GROUP_NAME_BYTES && !self.name.chars().any(char::is_control)
    }

    pub(crate) fn has_valid_administrators(&self) -> bool {
        let is_valid =
            |id| id == get_ledger_id(id) && self.iter_administrator_ids().filter(|&other| other == id).count() == 1;
        (1..=MAX_ADMINISTRATORS).contains(&self.administrators.len()) && self.iter_administrator_ids().all(is_valid)
    }
}
