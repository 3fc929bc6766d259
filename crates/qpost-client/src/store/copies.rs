//! The copies of a text that is queued for several recipients.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use qpost_messaging::messages::CompressedContent;
use qpost_messaging::messages::files::EncryptedFile;
use qpost_protocol::ClientId;
use qpost_protocol::contact::Contact;
use qpost_rounds::Directory;

use super::outbox::ProgressCache;
use super::resends::REQUEUED_MESSAGES;
use super::{OUTBOX, Readable, Records, Table, Transaction};
use crate::error::Result;
use crate::{CopyCancellation, Delivery, ErrorKind, MessageCopy, OutboxRecord};

/// By outbox identifier: the identifiers of all copies of its text, if there are several.
const COPY_RANGES: Table<RangeInclusive<u64>> = Table::new(26);

impl<Raw: Readable> Records<Raw> {
    /// Returns the other messages of the outbox that were queued together with message `id`.
    pub(super) fn list_copy_records(&self, id: u64) -> Result<Vec<OutboxRecord>> {
        let Some(ids) = self.get(COPY_RANGES, (id, 0, 0))? else { return Ok(Vec::new()) };
        let copies = self.list_values(OUTBOX, (*ids.start(), 0, 0)..=(*ids.end(), 0, 0), usize::MAX)?;
        Ok(copies.into_iter().filter(|copy| copy.id != id).collect())
    }

    pub fn list_copies(&self, directory: &Directory, id: u64) -> Result<Vec<MessageCopy>> {
        self.load_copies(&mut ProgressCache::new(directory), id)
    }

    pub(super) fn load_copies(&self, cache: &mut ProgressCache, id: u64) -> Result<Vec<MessageCopy>> {
        let load_copy = |record| {
            let Delivery {
                is_held,
                needs_release,
                is_caption_saved,
                is_receipt_overdue,
                resend_count,
                cancel_scope,
                ..
            } = self.compute_delivery(cache, &record)?;
            let OutboxRecord { id, to, to_id, state, .. } = record;
            Ok(MessageCopy {
                id,
                to,
                to_id,
                state,
                is_held,
                needs_release,
                is_caption_saved,
                is_receipt_overdue,
                resend_count,
                cancel_scope,
            })
        };
        self.list_copy_records(id)?.into_iter().map(load_copy).collect()
    }
}

impl Transaction<'_> {
    /// Calls [`Self::queue_message_with_file`] for each of `recipients`, and returns the consecutive outbox identifiers.
    pub fn queue_copies(
        &mut self,
        recipients: Vec<Contact>,
        text: &str,
        content: &CompressedContent,
        file: Option<&EncryptedFile>,
    ) -> Result<Vec<u64>> {
        let mut ids = Vec::new();
        for recipient in recipients {
            let (peer, is_draft) = (recipient.id, !text.is_empty() && self.get_draft(recipient.id)? == text);
            ids.push(self.queue_message_with_file(recipient, text.to_owned(), content, file)?);
            if is_draft {
                self.remove_unused_draft_recipients(peer)?;
            }
        }
        if let [first_id, .., last_id] = ids[..] {
            ids.iter().try_for_each(|&id| self.insert(COPY_RANGES, (id, 0, 0), &(first_id..=last_id)))?;
        }
        Ok(ids)
    }

    /// Cancels message `id` and its copies where that is possible, and adds their recipients to `peers`.
    pub fn cancel_copies(
        &mut self,
        directory: &Directory,
        id: u64,
        includes_successors: bool,
        peers: &mut BTreeSet<ClientId>,
    ) -> Result<Vec<CopyCancellation>> {
        let copies = [vec![self.get_outbox_record(id)?], self.list_copy_records(id)?].concat();
        copies.into_iter().map(|copy| self.try_cancel_message(directory, copy, includes_successors, peers)).collect()
    }

    /// Cancels each unsent message to `peer` where that is possible, the newest first, and adds `peer` to `peers`.
    pub fn cancel_unsent_messages(
        &mut self,
        directory: &Directory,
        peer: ClientId,
        peers: &mut BTreeSet<ClientId>,
    ) -> Result<Vec<CopyCancellation>> {
        let mut records = Vec::new();
        for id in self.list_sent_ids(peer, u64::MAX)? {
            records.extend(Some(self.get_outbox_record(id)?).filter(|record| record.state.is_unsent()));
        }
        // A released message follows those that were written later.
        let messages = self.find_peer(peer)?.map(|_| self.load_complete_peer(peer)).transpose()?;
        let messages = messages.iter().flat_map(|peer| peer.conversation.outgoing.list_progress());
        let ids = BTreeMap::from_iter(messages.map(|message| (message.outbox_id, message.id)));
        records.sort_by_key(|record| Reverse(ids.get(&Some(record.id))));
        records.into_iter().map(|record| self.try_cancel_message(directory, record, false, peers)).collect()
    }

    /// Like [`Self::cancel_messages`], but a refusal is part of the result.
    fn try_cancel_message(
        &mut self,
        directory: &Directory,
        OutboxRecord { id, to, to_id, .. }: OutboxRecord,
        includes_successors: bool,
        peers: &mut BTreeSet<ClientId>,
    ) -> Result<CopyCancellation> {
        match self.check_cancellation(directory, id).and_then(|()| self.cancel_messages(id, includes_successors)) {
            Ok(crate::Cancellation { outbox_ids, may_arrive, is_caption_saved }) => {
                peers.insert(to_id);
                Ok(CopyCancellation { id, to, outbox_ids, may_arrive, is_caption_saved, error: None })
            }
            Err(error) if error.get_kind() == ErrorKind::Conflict => {
                let error = Some(error.to_string());
                Ok(CopyCancellation {
                    id,
                    to,
                    outbox_ids: Vec::new(),
                    may_arrive: true,
                    is_caption_saved: false,
                    error,
                })
            }
            Err(error) => Err(error),
        }
    }

    /// Cancels the copies for others of the messages to `peer` before `end_position`, and adds their recipients to `peers`.
    /// As in a deletion, a copy stays if it or a later message was ever saved.
    pub fn cancel_unsaved_copies(
        &mut self,
        peer: ClientId,
        end_position: u64,
        peers: &mut BTreeSet<ClientId>,
    ) -> Result<()> {
        let mut ids_by_peer = BTreeMap::<_, Vec<_>>::new();
        for id in self.list_sent_ids(peer, end_position)? {
            for copy in self.list_copy_records(id)?.into_iter().filter(|copy| copy.state.is_unsent()) {
                if self.get(REQUEUED_MESSAGES, (copy.id, 0, 0))?.unwrap_or_default().resend_count == 0 {
                    ids_by_peer.entry(copy.to_id).or_default().push(copy.id);
                }
            }
        }
        for (recipient, latest_ids) in ids_by_peer {
            self.update_peer(recipient, |records, peer| {
                let mut cancelled_ids = Vec::new();
                peer.conversation.outgoing.unlink_successors(|id| latest_ids.contains(&id));
                for id in latest_ids {
                    cancelled_ids.extend(records.stop_message(peer, id, false)?.is_ok().then_some(id));
                }
                records.remove_sent_messages(peer, &cancelled_ids)
            })?;
            self.erase_sent_texts(recipient)?;
            peers.insert(recipient);
        }
        Ok(())
    }
}
