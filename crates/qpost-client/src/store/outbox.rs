//! What the user sees of the outbox: each message's progress, and the cells that are left to send.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::RangeInclusive;

use qpost_messaging::messages::{CancelScope, Progress};
use qpost_protocol::ClientId;
use qpost_rounds::Directory;

use super::resends::REQUEUED_MESSAGES;
use super::sending::PART_COUNTS;
use super::task_index::Task;
use super::{OUTBOX, Readable, Records};
use crate::error::{ClientError, Result};
use crate::{Delivery, OutboxMessage, OutboxRecord};

/// What waits to be delivered.
#[derive(Default)]
pub struct QueueSize {
    /// Without those of held messages.
    pub cell_count: u64,
    pub held_message_count: u64,
    /// The messages in state `saved`, and the deleted ones that are not delivered.
    pub saved_message_count: u64,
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
                let peer = self.load_complete_peer(record.to_id)?;
                let messages = peer.conversation.outgoing.list_progress().into_iter();
                let messages = messages.filter_map(|message| Some((message.outbox_id?, message)));
                entry.insert((peer.is_held(cache.directory)?, messages.collect()))
            }
        };
        let progress = progress.get(&record.id);
        let part_count = match progress {
            Some(progress) => progress.part_count,
            None => self.get(PART_COUNTS, (record.id, 0, 0))?.unwrap_or(1),
        };
        let resends = self.get(REQUEUED_MESSAGES, (record.id, 0, 0))?.unwrap_or_default();
        Ok(Delivery {
            part_count,
            saved_part_count: progress.map_or(part_count, |progress| progress.saved_part_count),
            is_held: *is_held && progress.is_some_and(|progress| progress.is_queued),
            is_unconfirmed: progress
                .is_some_and(|progress| progress.is_suspended || (*is_held && resends.has_timed_out)),
            is_receipt_overdue: progress.is_some_and(|progress| progress.is_suspended || resends.has_timed_out),
            resend_count: resends.resend_count,
            cancel_scope: progress.map_or(CancelScope::None, |progress| progress.cancel_scope),
        })
    }

    pub fn measure_queue(&self, directory: &Directory) -> Result<QueueSize> {
        let mut size = QueueSize::default();
        for id in [self.list_due_peers(Task::AwaitDelivery, u64::MAX)?, self.list_v1_contacts()?].concat() {
            let peer = self.load_complete_peer(id)?;
            let (outgoing, is_held) = (&peer.conversation.outgoing, peer.is_held(directory)?);
            size.cell_count += if is_held { 0 } else { outgoing.count_queued_cells() };
            for message in outgoing.list_progress().iter().filter(|message| !message.is_delivered) {
                let is_deleted = message.outbox_id.is_none();
                size.held_message_count += u64::from(is_held && message.is_queued && !is_deleted);
                size.saved_message_count += u64::from(if is_deleted { !is_held } else { message.is_saved });
            }
        }
        Ok(size)
    }
}
