//! The further recipients of a draft.

use qpost_protocol::ClientId;
use qpost_protocol::contact::Contact;

use super::{DRAFTS, Readable, Records, Table, Transaction};
use crate::Draft;
use crate::error::Result;

/// By peer. The user can choose them before the draft has a text.
const DRAFT_RECIPIENTS: Table<Vec<ClientId>> = Table::new(25);

impl<Raw: Readable> Records<Raw> {
    pub fn load_draft(&self, peer: ClientId) -> Result<Draft> {
        let also_to = self.get(DRAFT_RECIPIENTS, (peer.0.into(), 0, 0))?.unwrap_or_default();
        Ok(Draft { text: self.get_draft(peer)?, also_to })
    }
}

impl Transaction<'_> {
    /// Pins `others`, the further recipients, so that their identifiers cannot pass to other people.
    pub fn replace_draft(&mut self, peer: &Contact, draft: Draft, others: &[Contact]) -> Result<()> {
        others.iter().try_for_each(|other| self.add_contact(other))?;
        self.store_draft(peer, draft.text)?;
        if draft.also_to.is_empty() {
            return self.remove(DRAFT_RECIPIENTS, (peer.id.0.into(), 0, 0));
        }
        self.add_contact(peer)?;
        self.insert(DRAFT_RECIPIENTS, (peer.id.0.into(), 0, 0), &draft.also_to)
    }

    /// Removes the further recipients of `peer` unless its draft has a text.
    pub fn remove_unused_draft_recipients(&mut self, peer: ClientId) -> Result<()> {
        let key = (peer.0.into(), 0, 0);
        if self.get(DRAFTS, key)?.is_none() { self.remove(DRAFT_RECIPIENTS, key) } else { Ok(()) }
    }
}
