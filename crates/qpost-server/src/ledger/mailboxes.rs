//! The clients that have a mailbox. Servers store and reshare none for an unused invitation, or for the rest of the capacity.

use qpost_protocol::admission::ClientAdmission;
use qpost_protocol::{ClientId, ClientSet};
use serde::{Deserialize, Serialize};

use super::block::Action;
use super::partitions::Partitions;
use super::state::LedgerState;

/// Names the mailboxes of a commit. Their shares are in ascending order of identifier.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MailboxSet {
    /// This many first admissions of the directory have a mailbox.
    pub directory_length: u32,
    /// So has every identifier below this.
    pub id_end: u32,
}

impl MailboxSet {
    /// Returns the set of all identifiers below `id_end`. Every commit before protocol version 6 has those of its capacity.
    pub fn from_id_end(id_end: usize) -> Self {
        Self { directory_length: 0, id_end: id_end.try_into().unwrap_or(u32::MAX) }
    }
}

/// What the state has from [`Rules::V6`](super::Rules::V6) on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MailboxRecords {
    /// That of the latest action.
    set: Option<MailboxSet>,
    pub(super) partitions: Partitions,
}

impl LedgerState {
    /// Returns the mailboxes of the latest commit.
    pub fn get_mailbox_set(&self) -> MailboxSet {
        let Some(committed) = &self.committed else { return MailboxSet::default() };
        self.mailboxes.set.unwrap_or(MailboxSet::from_id_end(committed.mailbox_layout.client_count))
    }

    /// Returns the mailboxes of a commit that covers `directory_length` admissions. They are never none, and include every
    /// identifier whose admission a restart may have discarded, since its contacts still write to it.
    pub fn plan_mailbox_set(&self, directory_length: u32) -> MailboxSet {
        let id_end = self.get_discarded_id_end().max(u32::from(directory_length == 0));
        MailboxSet { directory_length, id_end: id_end.min(self.get_parameters().client_capacity as u32) }
    }

    /// Returns the clients of `set`, whose admissions the directory must have.
    pub fn list_mailbox_clients(&self, set: MailboxSet) -> ClientSet {
        let admitted =
            self.directory.iter_admissions().take(set.directory_length as usize).map(ClientAdmission::get_id);
        admitted.chain((0..set.id_end).map(ClientId)).collect()
    }

    /// Applies `action` to the records, before it becomes the latest commit.
    pub(super) fn record_mailboxes(&mut self, action: &Action) {
        *self.mailboxes = MailboxRecords { set: action.mailbox_set, partitions: self.advance_partitions(action) };
    }
}
