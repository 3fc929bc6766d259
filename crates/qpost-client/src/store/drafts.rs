//! The key of a draft's text, and its further recipients.

use qpost_protocol::ClientId;
use qpost_protocol::contact::Contact;
use qpost_store::KeyKind;

use super::{DRAFTS, Readable, Records, Table, Transaction};
use crate::Draft;
use crate::contacts::LOCAL_ID_LIMIT;
use crate::error::Result;

/// By peer. The user can choose them before the draft has a text.
const DRAFT_RECIPIENTS: Table<Vec<ClientId>> = Table::new(25);

/// Returns the owner of the text key of the draft for `peer`. No contact or group has that identifier. A separate key lets each
/// change erase the previous text without encrypting the conversation again.
fn get_draft_key_owner(peer: ClientId) -> ClientId {
    ClientId(peer.0 ^ LOCAL_ID_LIMIT)
}

impl<Raw: Readable> Records<Raw> {
    pub fn load_draft(&self, peer: ClientId) -> Result<Draft> {
        let also_to = self.get(DRAFT_RECIPIENTS, (peer.0.into(), 0, 0))?.unwrap_or_default();
        Ok(Draft { text: self.get_draft(peer)?, also_to })
    }
}

impl Transaction<'_> {
    pub(super) fn insert_draft_text(&mut self, peer: ClientId, text: &String) -> Result<()> {
        self.insert_text(DRAFTS, (peer.0.into(), 0, 0), get_draft_key_owner(peer), text)
    }

    /// Removes the text of the draft for `peer`, and erases its key.
    pub(super) fn erase_draft_text(&mut self, peer: ClientId) -> Result<()> {
        let Some(record) = self.get(DRAFTS, (peer.0.into(), 0, 0))? else { return Ok(()) };
        self.remove(DRAFTS, (peer.0.into(), 0, 0))?;
        if record.peer == peer { self.erase_sent_texts(peer) } else { self.rotate_key(record.peer, KeyKind::Text) }
    }

    /// Moves a draft of a release up to 0.4.0 from the text key of `peer` to its own.
    pub(super) fn migrate_draft_text(&mut self, peer: ClientId) -> Result<()> {
        let Some(record) = self.get(DRAFTS, (peer.0.into(), 0, 0))?.filter(|record| record.peer == peer) else {
            return Ok(());
        };
        self.insert_draft_text(peer, &self.decrypt_text(&record)?)
    }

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
