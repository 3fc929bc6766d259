//! The files to one peer that have no receipt.

mod groups;

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::{Round, SubmissionId};
use serde::{Deserialize, Serialize};

use super::manifest::MAX_CHUNK_COUNT;
use super::{FileChunk, FileItem, ItemList, TransferList};
use crate::MessageState;
use crate::messages::id::MessageId;
use crate::messages::resend_timeouts::ResendTimeouts;
use crate::messages::transmission::{Stage, Transmission};
use crate::messages::unconfirmed::{MAX_AWAITED_RESENDS, Transition, TransitionKind};
use crate::rules::is_rule_enabled;

/// The most chunks that are sent without a receipt: 1 MiB. An absent recipient has to fetch them all before any later text.
pub const MAX_UNCONFIRMED_CHUNKS: usize = 2 * MAX_CHUNK_COUNT as usize;
/// The session requests that may cause a query for one file. A peer cannot make a file repeat at will, because the gaps between
/// its chunks show when this client writes to others.
const MAX_REQUESTED_QUERIES: u8 = 3;
/// The latest aborts, which are kept after their delivery because a session request or a rollback repeats them.
const REPEATED_ABORT_COUNT: usize = 16;

/// How far a file without a receipt has been sent.
pub struct FileProgress {
    /// The identifier of the caption.
    pub id: MessageId,
    /// `None` if the user has deleted it.
    pub outbox_id: Option<u64>,
    /// The state of the chunks alone.
    pub state: MessageState,
    /// Whether all chunks have ever been saved.
    pub was_saved: bool,
    /// The number of chunks that are saved.
    pub saved_chunk_count: usize,
    /// The number of chunks that wait to be submitted.
    pub queued_chunk_count: usize,
    /// Whether those are not sent until the peer confirms an earlier file, because all that may be sent has left.
    pub is_awaiting_receipts: bool,
    /// Whether a timeout has ended since the peer's latest answer.
    pub has_timed_out: bool,
    /// Whether the peer has answered none of the latest queries.
    pub is_suspended: bool,
}

/// How much of a file may have left. Release 0.4.0 stored a boolean, which decodes as one of the first two.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Exposure {
    None,
    /// Every chunk may have left.
    Complete,
    /// A part of the caption or a chunk may have left, but the last chunk has not.
    Partial,
}

/// The state of one file that is sent.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Transfer {
    /// `None` once the user has deleted the message, and with it this client's copy of the key.
    outbox_id: Option<u64>,
    chunks: Vec<Transmission>,
    /// The latest query, until its answer.
    query: Option<Transmission>,
    /// The round in which that query was first submitted, which identifies it. A retry repeats it.
    query_round: Option<Round>,
    /// The submission round of the latest answered query. The next timeout counts from no earlier one.
    report_round: Round,
    /// The round in which the caption's receipt was fetched.
    caption_receipt_round: Option<Round>,
    /// The latest consecutive reports that lacked the caption.
    captionless_count: u8,
    /// The session requests since it began to leave.
    request_count: u8,
    exposure: Exposure,
    was_saved: bool,
    reported_state: MessageState,
    /// The timeouts since the peer's latest answer.
    timeout_count: u8,
}

impl Transfer {
    /// Returns the number of chunks that are saved.
    pub fn count_saved_chunks(&self) -> usize {
        self.chunks.iter().filter(|chunk| chunk.get_stage() >= Stage::Saved).count()
    }

    fn has_left(&self) -> bool {
        self.exposure != Exposure::None
    }

    /// Records that a part has left. Chunks first leave in the order of their indices, so the last one completes the file.
    fn record_exposure(&mut self, is_last_chunk: bool) {
        let is_complete = is_last_chunk || self.exposure == Exposure::Complete;
        self.exposure = if is_complete { Exposure::Complete } else { Exposure::Partial };
    }

    fn get_state(&self) -> MessageState {
        match self.chunks.iter().map(|chunk| chunk.get_stage()).fold(Stage::Delivered, Stage::min) {
            Stage::Queued | Stage::Submitted if self.was_saved => MessageState::Resending,
            Stage::Queued | Stage::Submitted => MessageState::Queued,
            Stage::Saved => MessageState::Saved,
            Stage::Delivered => MessageState::Delivered,
        }
    }

    fn queue_query(&mut self) {
        (self.query, self.query_round) = (Some(Transmission::Queued), None);
    }

    fn find_queued_index(&self) -> Option<usize> {
        self.chunks.iter().position(|chunk| chunk.is_queued())
    }

    /// Returns whether the rest of the file is still to be delivered in `round`, although its first chunks may have expired. A
    /// transfer without a pause is never that slow.
    fn has_stale_chunks(&self, round: Round, timeouts: ResendTimeouts) -> bool {
        let timeout_rounds = timeouts.get_timeout_rounds(0).max(2 * self.chunks.len() as u64);
        // A report has confirmed the chunks with a row count of 0.
        let mut delivered =
            self.chunks.iter().filter(|chunk| chunk.may_be_lost(0)).filter_map(|chunk| chunk.get_submission());
        self.get_state() != MessageState::Delivered
            && delivered.any(|submission| submission.round.saturating_add(timeout_rounds) <= round)
    }

    /// Returns the round of the latest submission, unless something is queued.
    fn find_timeout_start(&self) -> Option<Round> {
        let mut transmissions = self.chunks.iter().chain(&self.query);
        transmissions
            .try_fold(self.report_round, |round, transmission| Some(transmission.get_submission()?.round.max(round)))
    }
}

/// The files to one peer that have no receipt. The caller stores their chunks.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct OutgoingFiles {
    transfers: BTreeMap<MessageId, Transfer>,
    aborts: BTreeMap<MessageId, Transmission>,
}

impl OutgoingFiles {
    /// Appends the file of the caption `id`.
    pub fn handle_new_file(&mut self, id: MessageId, outbox_id: u64, chunk_count: u8) {
        let transfer = Transfer {
            outbox_id: Some(outbox_id),
            chunks: vec![Transmission::Queued; chunk_count.into()],
            query: None,
            query_round: None,
            report_round: 0,
            caption_receipt_round: None,
            captionless_count: 0,
            request_count: 0,
            exposure: Exposure::None,
            was_saved: false,
            reported_state: MessageState::Queued,
            timeout_count: 0,
        };
        self.transfers.insert(id, transfer);
    }

    /// Returns whether the chunks of file `id` are still needed.
    pub fn has_file(&self, id: MessageId) -> bool {
        self.transfers.contains_key(&id)
    }

    /// Returns whether file `id` has a chunk that has never left, so that the peer cannot complete it without this client.
    pub fn has_unexposed_chunk(&self, id: MessageId) -> bool {
        self.transfers.get(&id).is_some_and(|transfer| transfer.exposure != Exposure::Complete)
    }

    /// Iterates over the files that the user has deleted.
    pub fn iter_deleted_ids(&self) -> impl Iterator<Item = MessageId> {
        self.transfers.iter().filter(|(_, transfer)| transfer.outbox_id.is_none()).map(|(&id, _)| id)
    }

    /// Returns whether no file waits for a receipt.
    pub fn is_empty(&self) -> bool {
        self.transfers.is_empty()
    }

    /// Returns the list of the files of which the peer can know. `held_ids` are the extracted ones that can still be resumed.
    pub fn list_transfers(&self, held_ids: &[MessageId]) -> TransferList {
        let ids = self.transfers.iter().filter(|(_, transfer)| transfer.has_left()).map(|(id, _)| id);
        TransferList::from_ids(BTreeSet::from_iter(ids.chain(held_ids).copied()).into_iter())
    }

    /// Iterates over the oldest transfers that fit into [`MAX_UNCONFIRMED_CHUNKS`].
    fn iter_window(&self) -> impl Iterator<Item = (&MessageId, &Transfer)> {
        let mut chunk_count = 0;
        self.transfers.iter().take_while(move |(_, transfer)| {
            chunk_count += transfer.chunks.len();
            chunk_count <= MAX_UNCONFIRMED_CHUNKS || !is_rule_enabled!(LimitUnconfirmedFiles)
        })
    }

    /// Returns the file and the index of the chunk that is sent next.
    pub fn find_next_chunk(&self) -> Option<(MessageId, u8)> {
        self.iter_window().find_map(|(&id, transfer)| Some((id, transfer.find_queued_index()? as u8)))
    }

    /// Returns whether a chunk, a query or an abort may be sent.
    pub fn has_queued_item(&self) -> bool {
        let queries = self.transfers.values().filter_map(|transfer| transfer.query.as_ref());
        queries.chain(self.aborts.values()).any(|&notice| notice == Transmission::Queued)
            || self.find_next_chunk().is_some()
    }

    /// Returns the number of aborts that are not delivered.
    pub fn count_undelivered_aborts(&self) -> usize {
        self.aborts.values().filter(|abort| abort.get_stage() < Stage::Delivered).count()
    }

    /// Returns the progress of each file, oldest first.
    pub fn list_progress(&self) -> Vec<FileProgress> {
        let is_stalled = self.iter_window().all(|(_, transfer)| transfer.get_state() == MessageState::Delivered);
        let get_progress = |(&id, transfer): (_, &Transfer)| {
            let queued_chunk_count = transfer.chunks.iter().filter(|chunk| chunk.is_queued()).count();
            FileProgress {
                id,
                outbox_id: transfer.outbox_id,
                state: transfer.get_state(),
                was_saved: transfer.was_saved,
                saved_chunk_count: transfer.count_saved_chunks(),
                queued_chunk_count,
                is_awaiting_receipts: is_stalled && queued_chunk_count > 0,
                has_timed_out: transfer.timeout_count > 0,
                is_suspended: transfer.timeout_count > MAX_AWAITED_RESENDS,
            }
        };
        self.transfers.iter().map(get_progress).collect()
    }

    /// Reports each file whose state has changed. The caller polls after each change.
    pub fn poll_transitions(&mut self) -> Vec<Transition> {
        let report_state = |transfer: &mut Transfer| {
            let state = transfer.get_state();
            transfer.was_saved |= !state.is_unsent();
            let has_changed = std::mem::replace(&mut transfer.reported_state, state) != state;
            Some(Transition {
                outbox_id: transfer.outbox_id.filter(|_| has_changed)?,
                kind: TransitionKind::File(state),
            })
        };
        self.transfers.values_mut().filter_map(report_state).collect()
    }

    /// Records that a part of message `id` has left.
    pub(in crate::messages) fn handle_sent_part(&mut self, id: MessageId) {
        self.transfers.entry(id).and_modify(|transfer| transfer.record_exposure(false));
    }

    /// Adds the queued aborts and queries to `list`, and then `chunk`, as far as they fit.
    pub(super) fn poll_items(&mut self, submission: SubmissionId, chunk: Option<FileChunk>, list: &mut ItemList) {
        for (&id, abort) in &mut self.aborts {
            if *abort == Transmission::Queued && list.try_push_item(FileItem::Abort(id)) {
                *abort = Transmission::Submitted(submission);
            }
        }
        for (&id, transfer) in &mut self.transfers {
            let round = transfer.query_round.unwrap_or(submission.round);
            if transfer.query == Some(Transmission::Queued) && list.try_push_item(FileItem::Query { id, round }) {
                (transfer.query, transfer.query_round) = (Some(Transmission::Submitted(submission)), Some(round));
            }
        }
        let chunk = chunk.filter(|chunk| self.find_next_chunk() == Some((chunk.id, chunk.index)));
        chunk.into_iter().for_each(|chunk| self.push_chunk(submission, chunk, list));
    }

    /// Adds `chunk` to `list` if it fits.
    fn push_chunk(&mut self, submission: SubmissionId, chunk: FileChunk, list: &mut ItemList) {
        let (id, index) = (chunk.id, usize::from(chunk.index));
        if let Some(transfer) = self.transfers.get_mut(&id).filter(|_| list.try_push_item(FileItem::Chunk(chunk))) {
            transfer.chunks[index] = transfer.chunks[index].apply_submission(submission);
            transfer.record_exposure(index + 1 == transfer.chunks.len());
        }
    }

    /// Sends the saved chunk of `submission` once more, although it can still arrive. Its file stays saved.
    pub fn handle_repetition(&mut self, submission: SubmissionId) {
        let chunks = self.transfers.values_mut().flat_map(|transfer| &mut transfer.chunks);
        for chunk in chunks.filter(|chunk| **chunk == Transmission::Saved(submission)) {
            *chunk = Transmission::Repeated(None);
        }
    }

    pub(super) fn iter_transmissions_mut(&mut self) -> impl Iterator<Item = &mut Transmission> {
        let transfers = self.transfers.values_mut();
        transfers
            .flat_map(|transfer| transfer.chunks.iter_mut().chain(&mut transfer.query))
            .chain(self.aborts.values_mut())
    }

    /// Ends the transfer of file `id` in `state`.
    pub(super) fn finish_file(&mut self, id: MessageId, state: MessageState) -> Option<Transition> {
        Some(Transition { outbox_id: self.transfers.remove(&id)?.outbox_id?, kind: TransitionKind::File(state) })
    }

    /// Records that the receipt of message `id` was fetched in `round`.
    pub fn handle_caption_receipt(&mut self, id: MessageId, round: Round) {
        self.transfers.entry(id).and_modify(|transfer| _ = transfer.caption_receipt_round.get_or_insert(round));
    }

    /// Skips the queued chunks that the peer has, and queues those that it lacks although they preceded the query. It ignores
    /// a report that does not answer the latest query.
    pub(super) fn handle_report(
        &mut self,
        id: MessageId,
        query_round: Round,
        stored_indices: &BTreeSet<u8>,
        has_caption: bool,
    ) -> Option<Transition> {
        let transfer = self.transfers.get_mut(&id).filter(|transfer| transfer.query_round == Some(query_round))?;
        let query = transfer.query?.get_submission()?;
        (transfer.query, transfer.query_round, transfer.timeout_count) = (None, None, 0);
        transfer.report_round = query.round;
        transfer.captionless_count = if has_caption { 0 } else { transfer.captionless_count.saturating_add(1) };
        // A confirmed caption is never resent, so a peer that is restored from before it can never decrypt the file.
        let is_caption_lost = match transfer.caption_receipt_round {
            Some(round) => round < query_round,
            None => transfer.outbox_id.is_none() && transfer.captionless_count > MAX_AWAITED_RESENDS,
        };
        if !has_caption && is_caption_lost && is_rule_enabled!(ExpireFileWithoutCaption) {
            return self.finish_file(id, MessageState::Expired);
        }
        for (index, chunk) in (0..).zip(&mut transfer.chunks) {
            match (*chunk, stored_indices.contains(&index)) {
                // No rollback concerns a chunk that has been fetched.
                (Transmission::Queued | Transmission::Repeated(None), true) => {
                    *chunk = Transmission::Delivered { submission: query, row_count: 0 }
                }
                (Transmission::Delivered { submission, .. }, false)
                    if submission.round < query_round && is_rule_enabled!(ResendMissingChunks) =>
                {
                    *chunk = Transmission::Queued
                }
                _ => {}
            }
        }
        None
    }

    /// Queues a query for each file that has begun to leave.
    pub fn queue_queries(&mut self) {
        for transfer in self.transfers.values_mut().filter(|transfer| transfer.has_left()) {
            transfer.queue_query();
        }
    }

    /// Queues the aborts again, and asks which chunks the peer could not decrypt.
    pub(super) fn handle_session_request(&mut self) {
        self.aborts.values_mut().for_each(|abort| *abort = Transmission::Queued);
        for transfer in self.transfers.values_mut().filter(|transfer| transfer.has_left()) {
            if transfer.request_count < MAX_REQUESTED_QUERIES {
                transfer.request_count += 1;
                transfer.queue_query();
            }
        }
    }

    /// Resets the timeouts. The peer may have missed the queries that they caused, so those are repeated.
    pub(super) fn handle_answer(&mut self) {
        for transfer in self.transfers.values_mut() {
            if std::mem::take(&mut transfer.timeout_count) > 0 {
                transfer.queue_query();
            }
        }
    }

    /// Queues a query for each file whose timeout has ended in `round`, and up to twice the stale chunks too. A deleted file is abandoned after two.
    pub fn handle_timeouts(&mut self, round: Round, timeouts: ResendTimeouts) {
        for transfer in self.transfers.values_mut().filter(|_| is_rule_enabled!(QueryAfterTimeout)) {
            let timeout_rounds = timeouts.get_timeout_rounds(transfer.timeout_count);
            let is_stale = transfer.timeout_count < MAX_AWAITED_RESENDS && transfer.has_stale_chunks(round, timeouts);
            transfer
                .chunks
                .iter_mut()
                .filter(|chunk| is_stale && chunk.may_be_lost(0))
                .for_each(|chunk| *chunk = Transmission::Queued);
            if is_stale
                || transfer.find_timeout_start().is_some_and(|start| start.saturating_add(timeout_rounds) <= round)
            {
                transfer.timeout_count = transfer.timeout_count.saturating_add(1);
                transfer.queue_query();
            }
        }
        self.transfers
            .retain(|_, transfer| transfer.outbox_id.is_some() || transfer.timeout_count <= MAX_AWAITED_RESENDS);
    }

    /// Stops sending file `id`, and tells the peer if it can know of the file.
    pub fn handle_cancellation(&mut self, id: MessageId) {
        if self.transfers.remove(&id).is_some_and(|transfer| transfer.has_left()) {
            let delivered = self.aborts.iter().filter(|(_, abort)| abort.get_stage() == Stage::Delivered);
            let old_ids = Vec::from_iter(delivered.map(|(&id, _)| id).rev().skip(REPEATED_ABORT_COUNT));
            self.aborts.retain(|id, _| !old_ids.contains(id));
            self.aborts.insert(id, Transmission::Queued);
        }
    }

    /// Detaches file `id` from the outbox if it was ever saved, and otherwise cancels it.
    pub fn handle_deletion(&mut self, id: MessageId) {
        match self.transfers.get_mut(&id) {
            Some(transfer) if transfer.was_saved => transfer.outbox_id = None,
            _ => self.handle_cancellation(id),
        }
    }

    /// Stops sending file `id` without an abort, and returns its state.
    pub fn extract_transfer(&mut self, id: MessageId) -> Option<Transfer> {
        self.transfers.remove(&id)
    }

    /// Continues a result of [`Self::extract_transfer`]. `is_caption_confirmed` states that its caption has a receipt.
    pub fn resume_transfer(&mut self, id: MessageId, mut transfer: Transfer, is_caption_confirmed: bool) {
        // No outcome or rollback was recorded in the meantime. The report skips the chunks that the peer has.
        transfer.chunks.fill(Transmission::Queued);
        transfer.caption_receipt_round = transfer.caption_receipt_round.or(is_caption_confirmed.then_some(0));
        transfer.exposure = Exposure::Complete;
        transfer.queue_query();
        self.transfers.insert(id, transfer);
    }

    /// Stops sending each deleted file.
    pub fn abandon_deleted_files(&mut self) {
        self.transfers.retain(|_, transfer| transfer.outbox_id.is_some());
    }

    /// Records that this state is a copy, whose original may have sent or cancelled any of its files since.
    pub fn handle_restore(&mut self) {
        for transfer in self.transfers.values_mut() {
            transfer.exposure = Exposure::Complete;
            // An abort of the original has discarded the delivered chunks. The report skips those that the peer still has.
            if transfer.get_state().is_unsent() {
                transfer.chunks.fill(Transmission::Queued);
            }
        }
        if is_rule_enabled!(QueryAfterRestore) {
            self.queue_queries();
        }
    }
}
