//! What the user sees of the outbox: each message's progress, and the cells that are left to send.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::RangeInclusive;

use qpost_messaging::messages::files::FileProgress;
use qpost_messaging::messages::{CancelScope, Progress};
use qpost_protocol::ClientId;
use qpost_rounds::Directory;

use super::resends::REQUEUED_MESSAGES;
use super::sending::PART_COUNTS;
use super::task_index::Task;
use super::{MessageReference, OUTBOX, Readable, Records};
use crate::error::{ClientError, Result};
use crate::{Delivery, MessageState, OutboxMessage, OutboxRecord};

/// What waits to be delivered.
#[derive(Default)]
pub struct QueueSize {
    /// Without those of held messages.
    pub cell_count: u64,
    pub held_message_count: u64,
    /// Those of them that wait for their release.
    pub releasable_message_count: u64,
    /// The messages in state `saved`, and the deleted ones, the aborts of files and the changes of groups that are not delivered.
    pub saved_message_count: u64,
    /// The unsent files that wait for the receipts of earlier ones. `cell_count` omits them.
    pub stalled_file_count: u64,
}

struct PeerProgress {
    is_held: bool,
    /// By outbox identifier.
    messages: BTreeMap<u64, Progress>,
    /// By outbox identifier.
    files: BTreeMap<u64, FileProgress>,
}

/// The progress of each peer that a listing has met.
pub(super) struct ProgressCache<'a> {
    directory: &'a Directory,
    peers: BTreeMap<ClientId, PeerProgress>,
}

impl<'a> ProgressCache<'a> {
    pub fn new(directory: &'a Directory) -> Self {
        Self { directory, peers: BTreeMap::new() }
    }
}

impl<Raw: Readable> Records<Raw> {
    pub fn list_outbox(&self, directory: &Directory, ids: RangeInclusive<u64>) -> Result<Vec<OutboxMessage>> {
        let mut cache = ProgressCache::new(directory);
        let create_message = |record: OutboxRecord| {
            let reference = MessageReference::Outbox(record.id);
            let (file, timer) = (self.find_file_status(reference)?, self.find_message_timer(reference)?);
            Ok(OutboxMessage { delivery: self.compute_delivery(&mut cache, &record)?, record, file, timer })
        };
        let records = self.list_values(OUTBOX, (*ids.start(), 0, 0)..=(*ids.end(), 0, 0), usize::MAX)?;
        records.into_iter().map(create_message).collect()
    }

    pub(super) fn get_outbox_record(&self, id: u64) -> Result<OutboxRecord> {
        self.get(OUTBOX, (id, 0, 0))?.ok_or(ClientError::UnknownMessage(id))
    }

    /// Refuses the cancellation of message `id` if it is resent after it was saved. Its earlier cells can still arrive.
    pub fn check_cancellation(&self, directory: &Directory, id: u64) -> Result<()> {
        let record = self.get_outbox_record(id)?;
        let Delivery { cancel_scope, resend_count, .. } =
            self.compute_delivery(&mut ProgressCache::new(directory), &record)?;
        match record.state.is_unsent() && cancel_scope == CancelScope::None && resend_count > 0 {
            true => Err(ClientError::NotCancellable { id, state: MessageState::Saved }),
            false => Ok(()),
        }
    }

    pub(super) fn compute_delivery(&self, cache: &mut ProgressCache, record: &OutboxRecord) -> Result<Delivery> {
        let PeerProgress { is_held, messages, files } = match cache.peers.entry(record.to_id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let peer = self.load_complete_peer(record.to_id)?;
                let messages = peer.conversation.outgoing.list_progress().into_iter();
                let messages = messages.filter_map(|message| Some((message.outbox_id?, message)));
                let files = peer.conversation.files.outgoing.list_progress().into_iter();
                let files = files.filter_map(|file| Some((file.outbox_id?, file))).collect();
                entry.insert(PeerProgress {
                    is_held: peer.is_held(cache.directory)?,
                    messages: messages.collect(),
                    files,
                })
            }
        };
        let progress = messages.get(&record.id);
        let part_count = match progress {
            Some(progress) => progress.part_count,
            None => self.get(PART_COUNTS, (record.id, 0, 0))?.unwrap_or(1),
        };
        let resends = self.get(REQUEUED_MESSAGES, (record.id, 0, 0))?.unwrap_or_default();
        let held = self.find_held_message(record.to_id, record.id)?;
        let is_text_held = held.as_ref().is_some_and(|held| !held.is_caption_saved);
        let caption = Delivery {
            part_count,
            saved_part_count: progress
                .map_or(if is_text_held { 0 } else { part_count }, |progress| progress.saved_part_count),
            is_held: held.is_some()
                || (*is_held && progress.is_some_and(|progress| progress.needs_submission && !progress.is_saved)),
            needs_release: held.is_some(),
            is_caption_saved: false,
            is_unconfirmed: progress
                .is_some_and(|progress| progress.is_suspended || (*is_held && resends.has_timed_out)),
            is_receipt_overdue: progress.is_some_and(|progress| progress.is_suspended || resends.has_timed_out),
            resend_count: resends.resend_count,
            cancel_scope: progress
                .map_or(if is_text_held { CancelScope::Single } else { CancelScope::None }, |progress| {
                    progress.cancel_scope
                }),
            is_awaiting_receipts: false,
        };
        // Only a message that is not sent anyway can be cancelled after it was saved.
        let is_final = |was_saved: bool| was_saved && !*is_held;
        let Some(manifest) = self.find_manifest(MessageReference::Outbox(record.id))? else {
            let is_final = is_final(progress.is_some_and(|progress| progress.was_saved));
            return Ok(Delivery {
                cancel_scope: if is_final { CancelScope::None } else { caption.cancel_scope },
                ..caption
            });
        };
        let (chunk_count, file) = (usize::from(manifest.chunk_count), files.get(&record.id));
        let has_flag = |get_flag: fn(&FileProgress) -> bool| file.is_some_and(get_flag);
        let is_caption_saved = progress.map_or(!is_text_held, |progress| progress.is_saved);
        let saved_chunk_count = match (file, held.and_then(|held| held.transfer)) {
            (Some(file), _) => file.saved_chunk_count,
            (None, Some(transfer)) => transfer.count_saved_chunks(),
            (None, None) if record.state == MessageState::Expired => 0,
            (None, None) => chunk_count,
        };
        Ok(Delivery {
            part_count: caption.part_count + chunk_count,
            saved_part_count: caption.saved_part_count + saved_chunk_count,
            is_caption_saved,
            is_held: caption.is_held || (*is_held && has_flag(|file| file.queued_chunk_count > 0)),
            is_unconfirmed: caption.is_unconfirmed || has_flag(|file| file.is_suspended),
            is_receipt_overdue: caption.is_receipt_overdue || has_flag(|file| file.has_timed_out),
            cancel_scope: if is_final(
                has_flag(|file| file.was_saved) && progress.is_none_or(|progress| progress.was_saved),
            ) {
                CancelScope::None
            } else if is_caption_saved && record.state.is_unsent() {
                CancelScope::Single
            } else {
                caption.cancel_scope
            },
            is_awaiting_receipts: has_flag(|file| file.is_awaiting_receipts),
            ..caption
        })
    }

    pub fn measure_queue(&self, directory: &Directory) -> Result<QueueSize> {
        let count = self.count_releasable_messages()?;
        let mut size = QueueSize { held_message_count: count, releasable_message_count: count, ..QueueSize::default() };
        for [queued_count, pending_count] in self.list_groups()?.iter().map(|(_, group)| group.count_pending_notices())
        {
            size.cell_count += queued_count as u64;
            size.saved_message_count += u64::from(pending_count > 0);
        }
        for id in [self.list_due_peers(Task::AwaitDelivery, u64::MAX)?, self.list_v1_contacts()?].concat() {
            let peer = self.load_complete_peer(id)?;
            let (outgoing, is_held) = (&peer.conversation.outgoing, peer.is_held(directory)?);
            size.cell_count += if is_held { 0 } else { outgoing.count_queued_cells() };
            let mut messages = BTreeMap::from_iter(outgoing.list_progress().into_iter().map(|message| {
                let Progress { id, outbox_id, needs_submission, is_saved, is_delivered, .. } = message;
                (id, (outbox_id, needs_submission, is_saved, is_delivered))
            }));
            let files = &peer.conversation.files.outgoing;
            let caption_ids =
                messages.iter().filter(|(_, fields)| fields.0.is_some()).map(|(&id, fields)| (fields.0, id));
            let caption_ids = BTreeMap::from_iter(caption_ids);
            for file in files.list_progress() {
                // A released caption can have another identifier than its file.
                let caption_id = caption_ids.get(&file.outbox_id).copied().unwrap_or(file.id);
                let (_, is_queued, is_saved, is_delivered) =
                    messages.entry(caption_id).or_insert((file.outbox_id, false, true, true));
                *is_queued |= file.queued_chunk_count > 0;
                *is_saved &= !file.state.is_unsent();
                *is_delivered &= file.state == MessageState::Delivered;
                match file.is_awaiting_receipts {
                    _ if is_held => {}
                    true => size.stalled_file_count += 1,
                    false => size.cell_count += file.queued_chunk_count as u64,
                }
            }
            size.saved_message_count += if is_held { 0 } else { files.count_undelivered_aborts() as u64 };
            for (outbox_id, is_queued, is_saved, _) in
                messages.into_values().filter(|&(.., is_delivered)| !is_delivered)
            {
                if outbox_id.map(|outbox_id| self.find_held_message(id, outbox_id)).transpose()?.flatten().is_some() {
                    continue;
                }
                let is_deleted = outbox_id.is_none();
                size.held_message_count += u64::from(is_held && is_queued && !is_saved && !is_deleted);
                size.saved_message_count +=
                    u64::from(if is_deleted { !is_held } else { is_saved && !(is_held && is_queued) });
            }
        }
        Ok(size)
    }
}
