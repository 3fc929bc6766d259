//! The messages of one writer to a group. They have no receipts, so the delivery of a message raises the floor.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use qpost_protocol::{Round, SubmissionId};

use super::files::{FileAction, FileChunk, FileHistory, FileItem, Files};
use super::incoming::{CompleteMessage, ReceivedHeader};
use super::payload::{Header, VERSION_MARKER};
use super::receipts::Receipts;
use super::transmission::{Stage, Transmission};
use super::unconfirmed::{HeaderState, UnconfirmedMessage};
use super::{
    Action, ChunkSet, Conversation, History, HistoryEntry, Incoming, MessageId, Outgoing, Payload, SealedMessage,
    ShownMessage, Transition,
};
use crate::rules::is_rule_enabled;
use crate::{Arrival, Watermark};

/// Replaces the predecessor of a writer's first message to a membership. No message has it.
const EARLIER_MEMBERSHIP_ID: MessageId = MessageId(0);

/// What the choice of a key needs of a message.
pub struct GroupText {
    /// Its identifier.
    pub id: MessageId,
    /// `None` if it is deleted or held.
    pub outbox_id: Option<u64>,
    /// Present once its header has left.
    pub sequence: Option<u64>,
    /// The time at which it was queued.
    pub sent_unix_millis: u64,
    /// Whether a part waits to be submitted.
    pub is_queued: bool,
    /// Whether all parts are delivered.
    pub is_delivered: bool,
    /// Whether it is queued only to repeat saved cells, which can have been delivered in any row.
    pub is_repeated: bool,
    /// Whether its header has left before all of its present submissions.
    pub is_resent: bool,
    /// Its delivered parts are in earlier rows.
    pub row_count: u64,
    /// Its parts were submitted in these.
    pub rounds: RangeInclusive<Round>,
}

/// The oldest message with a queued part.
pub struct QueuedText {
    /// Its identifier.
    pub id: MessageId,
    /// The predecessor that its header names, or will name.
    pub previous_id: Option<MessageId>,
    /// The sequence number of that header.
    pub sequence: u64,
    /// Whether every earlier message is delivered.
    pub follows_delivered_texts: bool,
}

impl UnconfirmedMessage {
    fn is_expired(&self, first_row: u64) -> bool {
        self.reported_stage == Stage::Delivered && !self.parts.iter().any(|part| part.may_be_lost(first_row))
    }

    fn has_expired_part(&self, first_row: u64) -> bool {
        let is_expired = |part: &Transmission| part.find_row_count().is_some_and(|row_count| row_count <= first_row);
        self.get_stage() < Stage::Delivered && self.parts.iter().any(is_expired)
    }

    fn is_repeated(&self) -> bool {
        self.is_queued() && self.reported_stage == Stage::Saved
    }

    fn is_deleted_and_queued(&self) -> bool {
        self.outbox_id.is_none() && self.is_queued()
    }
}

impl Outgoing {
    /// Returns a bound on the identifiers of the messages.
    pub fn get_highest_id(&self) -> MessageId {
        self.highest_id
    }

    /// Returns the oldest message with a queued part.
    pub fn find_first_queued_id(&self) -> Option<MessageId> {
        self.messages.iter().find(|(_, message)| message.is_queued()).map(|(&id, _)| id)
    }

    /// Returns the oldest message with a queued part.
    pub fn find_first_queued_text(&self) -> Option<QueuedText> {
        let id = self.find_first_queued_id()?;
        let (previous_id, sequence) = match &self.messages[&id].header {
            HeaderState::Sent(header) => (header.previous_id, header.sequence),
            _ => (self.chain_end.last_id, self.chain_end.next_sequence),
        };
        let follows_delivered_texts = self.find_first_undelivered().is_some_and(|(&first_id, _)| first_id == id);
        Some(QueuedText { id, previous_id, sequence, follows_delivered_texts })
    }

    /// Returns the sequence number of the next header.
    pub(crate) fn get_next_sequence(&self) -> u64 {
        self.chain_end.next_sequence
    }

    /// Iterates oldest first.
    pub fn iter_group_texts(&self) -> impl Iterator<Item = GroupText> {
        self.messages.iter().map(|(&id, message)| {
            let (sequence, sent_unix_millis) = match message.header {
                HeaderState::Sent(ref header) => (Some(header.sequence), header.sent_unix_millis),
                HeaderState::Unsent { sent_unix_millis } | HeaderState::Restored { sent_unix_millis } => {
                    (None, sent_unix_millis)
                }
            };
            let (outbox_id, is_queued, is_repeated) = (message.outbox_id, message.is_queued(), message.is_repeated());
            let row_counts = message.parts.iter().filter_map(|part| part.find_row_count());
            let row_count = if is_repeated { u64::MAX } else { row_counts.fold(0, u64::max) };
            let is_delivered = message.get_stage() == Stage::Delivered;
            let repeated_rounds = message.lost_parts.iter().map(|(submission, _)| submission.round);
            let rounds = Vec::from_iter(message.iter_rounds().chain(repeated_rounds.filter(|_| is_repeated)));
            let rounds = rounds.iter().copied().min().unwrap_or(0)..=rounds.iter().copied().fold(0, Round::max);
            let is_resent =
                matches!(&message.header, HeaderState::Sent(header) if header.first_round < *rounds.start());
            GroupText {
                id,
                outbox_id,
                sequence,
                sent_unix_millis,
                is_queued,
                is_delivered,
                is_repeated,
                is_resent,
                row_count,
                rounds,
            }
        })
    }

    /// Records that the cell of `submission` is in `row`. That ends its repetition.
    pub fn record_group_row(&mut self, submission: SubmissionId, row: u64) {
        let delivered = Transmission::Delivered { submission, row_count: row + 1 };
        for message in self.messages.values_mut() {
            for (_, index) in message.lost_parts.extract_if(.., |&mut (lost, _)| lost == submission) {
                message.parts[index] = delivered;
            }
            let is_found = |part: &&mut Transmission| {
                part.get_stage() == Stage::Delivered && part.get_submission() == Some(submission)
            };
            message.parts.iter_mut().filter(is_found).for_each(|part| *part = delivered);
        }
    }

    /// Gives the deleted text `id` its `outbox_id` again. Returns its first identifier, if it has been released.
    pub fn attach_group_text(&mut self, id: MessageId, outbox_id: u64) -> Option<MessageId> {
        let message = self.messages.get_mut(&id)?;
        message.outbox_id = Some(outbox_id);
        message.layout.sealing.find_original_id()
    }

    /// Reports the texts with `outbox_ids` as not sent. The caller then detaches them like deleted ones, so that no later text
    /// waits for them.
    pub fn hold_group_texts(&mut self, outbox_ids: &[u64]) -> Vec<Transition> {
        let is_held = |message: &&mut UnconfirmedMessage| message.outbox_id.is_some_and(|id| outbox_ids.contains(&id));
        let hold_text = |message: &mut UnconfirmedMessage| {
            // The last texts are cancelled then, so that their successor reports no gap.
            message.was_saved = false;
            if message.is_queued() && !message.is_repeated() { None } else { message.requeue_parts() }
        };
        self.messages.values_mut().filter(is_held).filter_map(hold_text).collect()
    }

    /// Inserts a deleted message without a header before the texts whose header has not left, unless an earlier one is queued. A floor
    /// cell is sent for it.
    pub(crate) fn queue_floor_cell(&mut self) {
        let first_unsent = self.iter_group_texts().find(|text| text.sequence.is_none() && text.outbox_id.is_some());
        // Two texts differ in the high half of their identifiers.
        let id = MessageId(first_unsent.map_or(self.highest_id.0.saturating_add(1), |text| text.id.0 - 1));
        let Some(layout) = self.messages.values().next().map(|message| message.layout) else { return };
        if self.messages.range(..=id).any(|(_, message)| message.is_deleted_and_queued()) {
            return;
        }
        let message = UnconfirmedMessage {
            outbox_id: None,
            header: HeaderState::Unsent { sent_unix_millis: 0 },
            layout,
            parts: vec![Transmission::Queued],
            lost_parts: Vec::new(),
            reported_stage: Stage::Queued,
            was_saved: false,
            timeout_count: 0,
        };
        self.highest_id = self.highest_id.max(id);
        self.messages.insert(id, message);
    }

    /// Returns whether a message is not delivered.
    pub fn has_undelivered_message(&self) -> bool {
        self.find_first_undelivered().is_some()
    }

    fn find_first_undelivered(&self) -> Option<(&MessageId, &UnconfirmedMessage)> {
        self.messages.iter().find(|(_, message)| message.get_stage() < Stage::Delivered)
    }

    /// Returns whether the next cell of a group only raises the floor, instead of resending a deleted message.
    pub fn is_floor_cell_due(&self) -> bool {
        self.find_first_undelivered().is_some_and(|(_, message)| message.is_deleted_and_queued())
    }

    /// Returns a bound on the messages that may leave, or `None` if no queued one may. A deleted message that is not delivered holds
    /// back the later ones, whose lower floors would otherwise replace that of its floor cell.
    pub fn find_last_sendable_id(&self) -> Option<MessageId> {
        let is_holding =
            |message: &UnconfirmedMessage| message.outbox_id.is_none() && message.get_stage() < Stage::Delivered;
        match self.messages.iter().find(|(_, message)| is_holding(message) && is_rule_enabled!(AwaitFloorCell)) {
            None => Some(MessageId(u64::MAX)),
            Some((&id, _)) if self.is_floor_cell_due() => Some(id),
            Some((&id, _)) => self.find_first_queued_id().filter(|&first| first < id).map(|_| MessageId(id.0 - 1)),
        }
    }

    /// Returns the payload of a group's cell, with as many of the first queued parts of `sealed_messages` as fit. A floor cell
    /// has none, and its outcome counts for the deleted messages that its floor passes.
    pub fn poll_group_payload(
        &mut self,
        submission: SubmissionId,
        sealed_messages: &BTreeMap<MessageId, SealedMessage>,
    ) -> Payload {
        let is_floor_cell = self.is_floor_cell_due();
        let mut floor = MessageId(self.highest_id.0.saturating_add(1));
        for (&id, message) in self.messages.iter_mut().filter(|(_, message)| message.get_stage() < Stage::Delivered) {
            if !message.is_deleted_and_queued() {
                floor = id;
                break;
            }
            message.parts.fill(Transmission::Submitted(submission));
        }
        let parts = if is_floor_cell { Vec::new() } else { self.poll_parts(submission, sealed_messages) };
        let floor = if is_floor_cell && !is_rule_enabled!(SendFloorCell) { MessageId::default() } else { floor };
        Payload { round: submission.round, floor, parts, ..Payload::default() }
    }

    /// Queues each incomplete message again that has a part before `first_row`, since members may have discarded or missed that.
    pub fn requeue_expired_parts(&mut self, first_row: u64) -> Vec<Transition> {
        let messages = self.messages.values_mut().filter(|message| message.has_expired_part(first_row));
        messages.filter_map(UnconfirmedMessage::requeue_parts).collect()
    }

    /// Returns whether [`Self::requeue_expired_parts`] has an effect.
    pub fn has_expired_part(&self, first_row: u64) -> bool {
        self.messages.values().any(|message| message.has_expired_part(first_row))
    }

    /// Returns whether the cells of the oldest message precede `first_row`, so that no restart can lose them.
    pub fn has_expired_message(&self, first_row: u64) -> bool {
        self.messages.values().next().is_some_and(|message| message.is_expired(first_row))
    }

    /// Removes the messages whose cells precede `first_row`. Returns the outbox identifier and the part count of each.
    pub fn remove_expired_messages(&mut self, first_row: u64) -> Vec<(u64, usize)> {
        let expired = self.messages.extract_if(.., |_, message| message.is_expired(first_row));
        expired.filter_map(|(_, message)| Some((message.outbox_id?, message.parts.len()))).collect()
    }
}

impl Conversation {
    /// Returns whether a part, a chunk or an abort to a group is not delivered.
    pub fn has_undelivered_group_cell(&self) -> bool {
        self.outgoing.has_undelivered_message() || self.files.outgoing.has_undelivered_item()
    }

    /// Returns the oldest text or file that a restart can make this client send again.
    pub fn find_first_group_id(&self) -> Option<MessageId> {
        self.outgoing.messages.keys().next().copied().into_iter().chain(self.files.outgoing.iter_ids().next()).min()
    }

    /// Iterates over the texts and the files that have a queued part or chunk, and are not deleted. A caption can occur twice.
    pub fn iter_queued_group_ids(&self) -> impl Iterator<Item = MessageId> {
        let texts = self.outgoing.messages.iter().filter(|(_, text)| text.outbox_id.is_some() && text.is_queued());
        texts.map(|(&id, _)| id).chain(self.files.outgoing.iter_queued_chunks().map(|(id, _)| id))
    }

    /// Returns the caption and the index of the chunk that is sent to a group next. No receipt limits those.
    pub fn find_next_group_chunk(&self) -> Option<(MessageId, u8)> {
        self.files.outgoing.iter_queued_chunks().next()
    }

    /// Returns the payload of a group's cell: that of [`Outgoing::poll_group_payload`], and the queued aborts and `chunk` as far as they fit.
    pub fn poll_group_payload(
        &mut self,
        submission: SubmissionId,
        sealed_messages: &BTreeMap<MessageId, SealedMessage>,
        chunk: Option<FileChunk>,
    ) -> Payload {
        let mut payload = self.outgoing.poll_group_payload(submission, sealed_messages);
        payload.parts.iter().for_each(|part| self.files.outgoing.handle_sent_part(part.id));
        payload.file_items = self.files.outgoing.poll_group_items(submission, chunk, payload.count_free_file_bytes());
        payload
    }
}

impl Files {
    /// Applies and removes the chunks and the aborts of a `payload` of one writer to a group. `history` needs the files of
    /// [`Payload::iter_group_ids`].
    pub fn handle_group_items(
        &mut self,
        payload: &mut Payload,
        arrival: Arrival,
        history: &FileHistory,
    ) -> Vec<FileAction> {
        let mut items = std::mem::take(&mut payload.file_items);
        items.retain(|item| matches!(item, FileItem::Chunk(_) | FileItem::Abort(_)));
        self.handle_items(items, payload.round, arrival, history).1
    }
}

impl Payload {
    /// Reverses [`Self::to_bytes`] for the cell of a group, if that is well-formed.
    pub fn from_group_bytes(bytes: &[u8]) -> Option<Self> {
        Self::from_versioned_bytes(bytes.strip_prefix(&VERSION_MARKER)?)
    }

    /// Iterates over the text of each part, and over the caption of each chunk and abort.
    pub fn iter_group_ids(&self) -> impl Iterator<Item = MessageId> {
        self.parts.iter().map(|part| part.id).chain(self.file_items.iter().filter_map(FileItem::find_incoming_id))
    }

    /// Removes the time from the identifier of the predecessor in the header with `sequence`. That message must be below the floor.
    pub fn mask_predecessor(&mut self, sequence: u64) {
        let headers = self.parts.iter_mut().filter_map(|part| part.header.as_mut());
        for header in headers.filter(|header| header.sequence == sequence) {
            header.previous_id = header.previous_id.map(MessageId::mask_time);
        }
    }

    /// Iterates over the chunk of each part, with its set and its index.
    pub fn iter_chunks(&self) -> impl Iterator<Item = (ChunkSet, u16, &[u8])> {
        let parts = self.parts.iter();
        parts.map(|part| (ChunkSet { id: part.id, sealing: part.sealing }, part.index, &part.chunk[..]))
    }

    /// Returns the latest time at which a message whose header it has was queued.
    pub(crate) fn find_latest_sent_time(&self) -> Option<u64> {
        self.parts.iter().filter_map(|part| Some(part.header.as_ref()?.sent_unix_millis)).max()
    }
}

/// Returns whether `header` names the message `id`, whose successor has `next_sequence`, after [`Payload::mask_predecessor`].
fn is_masked_predecessor(header: &Header, id: MessageId, next_sequence: u64) -> bool {
    header.sequence == next_sequence && header.previous_id == Some(id.mask_time())
}

impl Incoming {
    /// Gives each complete message whose predecessor is masked the identifier of that, once it is complete or the latest shown one. Until
    /// then, any earlier message can be the predecessor. If a restore or a cancellation has forked the chain after that, it can have been
    /// shown, so no gap follows the wait for the resends and for `pending_row`.
    fn unmask_predecessors(&mut self, pending_row: Option<u64>) {
        let is_masked = |id: MessageId| id == id.mask_time() && id != EARLIER_MEMBERSHIP_ID;
        let masked = self.complete.iter().filter(|(_, CompleteMessage { header, .. })| {
            header.missing_id.is_some() && header.header.previous_id.is_some_and(is_masked)
        });
        for id in Vec::from_iter(masked.map(|(&id, _)| id)) {
            let CompleteMessage { header: ReceivedHeader { header, .. }, arrival, .. } = &self.complete[&id];
            let latest_id = self.position.latest.map(|(id, _)| id);
            let shown_id = latest_id.filter(|&id| is_masked_predecessor(header, id, self.position.next_sequence));
            let mut earlier = self.complete.range(..id).rev();
            let complete_id = earlier
                .find(|&(&id, other)| is_masked_predecessor(header, id, other.header.header.sequence.saturating_add(1)))
                .map(|(&id, _)| id);
            let follows_fork = header.sequence < self.position.next_sequence
                && id <= self.floor.id
                && pending_row.is_none_or(|row| row > arrival.row.max(self.floor.row));
            let ids = match (shown_id, complete_id) {
                (Some(_), _) => (shown_id, None),
                (_, Some(_)) => (complete_id, complete_id),
                _ if follows_fork => (None, None),
                _ => (header.previous_id, Some(MessageId(id.0.saturating_sub(1)))),
            };
            if let Some(CompleteMessage { header, .. }) = self.complete.get_mut(&id) {
                (header.header.previous_id, header.missing_id) = ids;
            }
        }
    }

    /// Records the parts of a group's cell. No message before `first_sequence` is missing, but its successor waits for
    /// [`Self::pass_earlier_membership`]. `find_entry` reads the history.
    pub fn handle_group_payload<E>(
        &mut self,
        mut payload: Payload,
        first_sequence: Option<u64>,
        arrival: Arrival,
        find_entry: impl Fn(MessageId) -> Result<Option<HistoryEntry>, E>,
    ) -> Result<Vec<Action>, E> {
        let (mut history, latest_id) = (History::new(), self.position.latest.map(|(id, _)| id));
        for part in &mut payload.parts {
            for id in [part.id].into_iter().chain(part.header.as_ref().and_then(|header| header.previous_id)) {
                history.extend(find_entry(id)?.map(|entry| (id, entry)));
            }
            let Some(header) = &mut part.header else { continue };
            if let Some(id) = latest_id.filter(|id| is_masked_predecessor(header, *id, self.position.next_sequence)) {
                header.previous_id = Some(id);
                history.extend(find_entry(id)?.map(|entry| (id, entry)));
            }
            let is_cancelled = |id| header.cancelled_ids.iter().any(|range| range.contains_id(id));
            // A message that replaces a shown one has the same predecessor, whose absence that one has reported.
            if header.previous_id < latest_id && latest_id.is_some_and(is_cancelled) {
                header.previous_id = None;
            } else if Some(header.sequence) <= first_sequence {
                header.previous_id =
                    header.previous_id.map(|id| if history.contains_key(&id) { id } else { EARLIER_MEMBERSHIP_ID });
            }
        }
        self.position.next_sequence = self.position.next_sequence.max(first_sequence.unwrap_or(0));
        self.handle_floor(&payload, true, arrival);
        // A writer does not resend a predecessor that has expired unread, so an absence must not delay the timeout.
        let arrival = Arrival { round: arrival.round.min(payload.round), ..arrival };
        Ok(self.handle_payload(payload, arrival, &history, &mut Receipts::default()))
    }

    /// Lets the first message of a membership be shown without a gap, unless `watermark` has an earlier unread row before `end_row`,
    /// which can have a message to the previous membership. It precedes each [`Self::poll_group_messages`].
    pub fn pass_earlier_membership(&mut self, watermark: Option<Watermark>, end_row: u64) {
        let pending_row = watermark.and_then(|watermark| watermark.lowest_pending_row);
        self.unmask_predecessors(pending_row);
        let pending_row = pending_row.filter(|&row| row < end_row);
        for message in
            self.complete.values_mut().filter(|message| pending_row.is_none_or(|row| row > message.arrival.row))
        {
            if message.header.missing_id.take_if(|id| *id == EARLIER_MEMBERSHIP_ID).is_some() {
                message.header.header.previous_id = None;
            }
        }
    }

    /// Waits for the predecessors that a restart may have lost, if it has lost the cell that stated the floor. The writer resends
    /// them and that cell.
    pub fn handle_group_rollback(&mut self, first_lost_row: u64) {
        if self.floor.row >= first_lost_row && is_rule_enabled!(LowerFloorAfterRollback) {
            self.floor.id = MessageId::default();
        }
    }

    /// Shows each complete message of a group's writer that need not wait any longer, or all without a `watermark`.
    pub fn poll_group_messages(&mut self, watermark: Option<Watermark>) -> (Vec<ShownMessage>, Vec<Action>) {
        match watermark {
            Some(watermark) => self.poll_messages(watermark, &mut Receipts::default()),
            None => self.handle_reveal(&mut Receipts::default()),
        }
    }
}
