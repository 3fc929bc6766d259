//! The further recipients of a draft, and the copies of a text that is queued for several.

use std::ops::RangeInclusive;

use qpost_messaging::messages::CompressedContent;
use qpost_protocol::ClientId;
use qpost_protocol::contact::Contact;

use super::{DRAFTS, OUTBOX, Readable, Records, Table, Transaction};
use crate::Draft;
use crate::error::Result;

/// By peer, while it has a draft.
const DRAFT_RECIPIENTS: Table<Vec<ClientId>> = Table::new(25);
/// By outbox identifier: the identifiers of all copies of its text, if there are several.
const COPY_RANGES: Table<RangeInclusive<u64>> = Table::new(26);

impl<Raw: Readable> Records<Raw> {
    pub fn load_draft(&self, peer: ClientId) -> Result<Draft> {
        let also_to = self.get(DRAFT_RECIPIENTS, (peer.0.into(), 0, 0))?.unwrap_or_default();
        Ok(Draft { text: self.get_draft(peer)?, also_to })
    }

    /// Returns the other messages of the outbox that were queued together with message `id`.
    pub fn list_copy_ids(&self, id: u64) -> Result<Vec<u64>> {
        let Some(ids) = self.get(COPY_RANGES, (id, 0, 0))? else { return Ok(Vec::new()) };
        let copies = self.list_values(OUTBOX, (*ids.start(), 0, 0)..=(*ids.end(), 0, 0), usize::MAX)?;
        Ok(copies.into_iter().map(|copy| copy.id).filter(|&copy_id| copy_id != id).collect())
    }
}

impl Transaction<'_> {
    /// Pins `others`, the further recipients, so that their identifiers cannot pass to other people.
    pub fn replace_draft(&mut self, peer: &Contact, draft: Draft, others: &[Contact]) -> Result<()> {
        if !draft.text.is_empty() {
            others.iter().try_for_each(|other| self.add_contact(other))?;
        }
        self.store_draft(peer, draft.text)?;
        self.insert(DRAFT_RECIPIENTS, (peer.id.0.into(), 0, 0), &draft.also_to)?;
        self.remove_unused_draft_recipients(peer.id)
    }

    pub fn remove_unused_draft_recipients(&mut self, peer: ClientId) -> Result<()> {
        let key = (peer.0.into(), 0, 0);
        if self.get(DRAFTS, key)?.is_none() { self.remove(DRAFT_RECIPIENTS, key) } else { Ok(()) }
    }

    /// Queues `text`, which compresses to `content`, for each of `recipients`, and returns the consecutive outbox identifiers.
    pub fn queue_copies(
        &mut self,
        recipients: Vec<Contact>,
        text: &str,
        content: &CompressedContent,
    ) -> Result<Vec<u64>> {
        let mut ids = Vec::new();
        for recipient in recipients {
            let peer = recipient.id;
            ids.push(self.queue_message(recipient, text.to_owned(), content)?);
            self.remove_unused_draft_recipients(peer)?;
        }
        if let [first_id, .., last_id] = ids[..] {
            ids.iter().try_for_each(|&id| self.insert(COPY_RANGES, (id, 0, 0), &(first_id..=last_id)))?;
        }
        Ok(ids)
    }
}
