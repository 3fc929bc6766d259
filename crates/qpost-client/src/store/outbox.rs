//! What the user sees of the outbox: each message's progress, and the cells that are left to send.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::RangeInclusive;

use qpost_messaging::conversation::{Progress, count_fragments};
use qpost_protocol::ClientId;
use qpost_rounds::Directory;

use super::sealed_texts::SEALED_TEXTS;
use super::sending::REQUEUED_MESSAGES;
use super::task_index::Task;
use super::{ALL_KEYS, OUTBOX, Readable, Records, SAVED_MESSAGES, SINGLE_KEY, Table, Transaction};
use crate::error::{ClientError, Result};
use crate::{Delivery, MessageState, OutboxMessage, OutboxRecord};

/// Whether [`SAVED_MESSAGES`] includes the messages that release 0.1.0 saved.
const IS_SAVED_INDEX_COMPLETE: Table<bool> = Table::new(77);

/// What waits to be delivered.
#[derive(Default)]
pub struct QueueSize {
    /// Without those of held messages, and with all cells of the rounds that sealed resends take.
    pub cell_count: u64,
    pub held_message_count: u64,
    /// With the erased messages that are being resent, or for whose outcome a later message waits.
    pub saved_message_count: u64,
    /// Whether a peer that is not held waits for an erased message. Unlike the count, it includes tombstones.
    pub has_unresolved_erasure: bool,
}

/// For each peer that a listing has met: whether its mail is held, and the progress by outbox identifier.
pub(super) struct ProgressCache<'a> {
    directory: &'a Directory,
    peers: BTreeMap<ClientId, (bool, BTreeMap<u64, Progress>)>,
}

impl<'a> ProgressCache<'a> {
    pub fn new(directory: &'a Directory) -> Self {
        Self { directory, peers: BTreeMap::new() }
    }
}

impl<Raw: Readable> Records<Raw> {
    pub fn list_outbox(&self, directory: &Directory, ids: RangeInclusive<u64>) -> Result<Vec<OutboxMessage>> {
        let mut cache = ProgressCache::new(directory);
        let create_message =
            |record| Ok(OutboxMessage { delivery: self.compute_delivery(&mut cache, &record)?, record });
        let records = self.list_values(OUTBOX, (*ids.start(), 0, 0)..=(*ids.end(), 0, 0), usize::MAX)?;
        records.into_iter().map(create_message).collect()
    }

    pub(super) fn get_outbox_record(&self, id: u64) -> Result<OutboxRecord> {
        self.get(OUTBOX, (id, 0, 0))?.ok_or(ClientError::UnknownMessage(id))
    }

    pub(super) fn compute_delivery(&self, cache: &mut ProgressCache, record: &OutboxRecord) -> Result<Delivery> {
        let (is_held, progress) = match cache.peers.entry(record.to_id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let peer = self.get_peer(record.to_id)?;
                entry.insert((peer.is_held(cache.directory)?, peer.conversation.outgoing.iter_progress().collect()))
            }
        };
        let (progress, part_count) = (progress.get(&record.id), count_fragments(record.byte_count));
        let resends = self.get(REQUEUED_MESSAGES, (record.id, 0, 0))?.unwrap_or_default();
        Ok(Delivery {
            part_count,
            saved_part_count: progress.map_or(part_count, |progress| progress.saved_count),
            is_held: *is_held && progress.is_some_and(|progress| progress.is_queued),
            is_unconfirmed: progress
                .is_some_and(|progress| progress.is_suspended || (*is_held && resends.has_timed_out)),
            is_receipt_overdue: progress.is_some_and(|progress| progress.is_suspended || resends.has_timed_out),
            resend_count: resends.resend_count,
        })
    }

    /// Returns the identifiers of the messages in state `saved`. It reads the whole outbox.
    fn list_saved_ids(&self) -> Result<Vec<u64>> {
        let records = self.list_values(OUTBOX, ALL_KEYS, usize::MAX)?.into_iter();
        Ok(records.filter(|record| record.state == MessageState::Saved).map(|record| record.id).collect())
    }

    pub fn measure_queue(&self, directory: &Directory, cells_per_round: u64) -> Result<QueueSize> {
        let saved_message_count = match self.get_single(IS_SAVED_INDEX_COMPLETE)? {
            true => self.list_values(SAVED_MESSAGES, ALL_KEYS, usize::MAX)?.len() as u64,
            false => self.list_saved_ids()?.len() as u64,
        };
        let mut size = QueueSize { saved_message_count, ..QueueSize::default() };
        for id in self.list_due_peers(Task::SendFragment, u64::MAX)? {
            let peer = self.get_peer(id)?;
            let outgoing = &peer.conversation.outgoing;
            if peer.is_held(directory)? {
                let queued = outgoing.iter_progress().filter(|(_, progress)| progress.is_queued);
                size.held_message_count += queued.count() as u64;
            } else {
                let get_byte_count = |id| self.get_outbox_record(id).map(|record| record.byte_count);
                size.cell_count += outgoing.count_queued_cells(get_byte_count)?;
                let get_sealed_byte_count = |outbox_id| {
                    let text = self.get(SEALED_TEXTS, (id.0.into(), outbox_id, 0));
                    text.map(|text| text.map_or(0, |(_, ciphertext)| ciphertext.len()))
                };
                size.cell_count +=
                    peer.conversation.sealed.count_queued_cells(cells_per_round, get_sealed_byte_count)?;
            }
        }
        for id in self.list_due_peers(Task::ResolveErasures, u64::MAX)? {
            let peer = self.get_peer(id)?;
            if !peer.is_held(directory)? {
                size.saved_message_count +=
                    peer.conversation.sealed.count_unresolved_erasures(&peer.conversation.outgoing, false);
                size.has_unresolved_erasure = true;
            }
        }
        Ok(size)
    }
}

impl Transaction<'_> {
    /// Adds the saved messages of release 0.1.0 to [`SAVED_MESSAGES`], unless that has been done. Returns whether this is
    /// the first call since the store's creation or upgrade.
    pub(super) fn complete_saved_index(&mut self) -> Result<bool> {
        if self.get_single(IS_SAVED_INDEX_COMPLETE)? {
            return Ok(false);
        }
        self.list_saved_ids()?.into_iter().try_for_each(|id| self.insert(SAVED_MESSAGES, (id, 0, 0), &()))?;
        self.insert(IS_SAVED_INDEX_COMPLETE, SINGLE_KEY, &true).map(|()| true)
    }
}
