//! The keys that this client has used, and those that its user has approved.

use qpost_protocol::ClientId;
use redb::ReadableTable;

use super::{ALL_KEYS, PEERS, RawKey, Records, Table, Transaction};
use crate::KeyApproval;
use crate::directory::Contact;
use crate::error::Result;

/// By peer. Each has a record in [`PEERS`], which pins the approved key.
const APPROVALS: Table<KeyApproval> = Table::new(63);

impl<Raw: ReadableTable<RawKey, &'static [u8]>> Records<Raw> {
    /// Returns the contact of an existing conversation.
    pub fn find_contact(&self, id: ClientId) -> Result<Option<Contact>> {
        Ok(self.get(PEERS, (id.0.into(), 0, 0))?.map(|peer| peer.contact))
    }

    /// Returns the peers whose keys are pinned.
    pub fn list_known_contacts(&self) -> Result<Vec<ClientId>> {
        Ok(self.list_values(PEERS, ALL_KEYS, usize::MAX)?.iter().map(|peer| peer.contact.id).collect())
    }

    pub fn find_approval(&self, id: ClientId) -> Result<Option<KeyApproval>> {
        self.get(APPROVALS, (id.0.into(), 0, 0))
    }
}

impl Transaction<'_> {
    /// Pins the key of `contact`, and stores `approval` unless the key is already verified.
    pub fn record_approval(&mut self, contact: &Contact, approval: &KeyApproval) -> Result<()> {
        self.add_contact(contact)?;
        match self.find_approval(contact.id)? {
            Some(previous) if previous.is_verified => Ok(()),
            _ => self.insert(APPROVALS, (contact.id.0.into(), 0, 0), approval),
        }
    }
}
