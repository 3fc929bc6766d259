//! The receiving half of a conversation: the assembly of messages from their parts.

mod ordering;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use qpost_protocol::Round;
use serde::{Deserialize, Serialize};

pub use ordering::ShownMessage;
pub(super) use ordering::{ShownPosition, has_timed_out};

use super::id::{IdRange, MessageId};
use super::payload::{Header, Part, Payload, Receipt};
use super::receipts::Receipts;
use super::sealing::Sealing;
use crate::Arrival;
use crate::rules::is_rule_enabled;

/// The most messages of one peer that wait for a part or a predecessor. Further ones are dropped, and get no receipt.
const MAX_BUFFERED_MESSAGES: usize = 1 << 16;
const MAX_CANCELLATIONS: usize = 32;

/// What the caller stores for good of each message that has had its turn.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum HistoryEntry {
    /// It has been shown.
    Shown,
    /// Release 0.3.0 has cancelled it in a cell of `round`. Its successor names it.
    V1Tombstone {
        /// The submission round.
        round: Round,
    },
}

/// The stored entries of the identifiers that a payload names.
pub type History = BTreeMap<MessageId, HistoryEntry>;

/// Names the chunks that form one message.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChunkSet {
    /// The message.
    pub id: MessageId,
    /// The bytes from which they are cut.
    pub sealing: Sealing,
}

impl ChunkSet {
    /// Returns the first identifier of the message, which its released duplicates share.
    pub fn get_original_id(self) -> MessageId {
        self.sealing.find_original_id().unwrap_or(self.id)
    }
}

/// A change that the caller must make to its tables.
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Action {
    /// Store `bytes` under `chunks` and `index`, unless a message with the same original identifier has been shown.
    StoreChunk { chunks: ChunkSet, index: u16, bytes: Vec<u8> },
    /// Remove these chunks.
    DiscardChunks(ChunkSet),
    /// Store this entry of the history.
    RecordHistory(MessageId, HistoryEntry),
}

/// A header, and what the history said of its predecessor.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct ReceivedHeader {
    pub header: Header,
    /// `header.previous_id`, until that message has had its turn.
    pub missing_id: Option<MessageId>,
    /// The submission round of the cell that carried it.
    pub round: Round,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct PartialMessage {
    pub header: Option<ReceivedHeader>,
    pub part_count: u16,
    pub stored_indices: BTreeSet<u16>,
    /// The highest submission round of its parts.
    pub submission_round: Round,
    /// The round from which its timeout counts, and the highest row of its parts.
    pub arrival: Arrival,
    /// Whether one timeout has ended. The chunks are kept for a second, because the sender can submit the last part at the
    /// end of the first, and a saved cell can wait for a retention period.
    pub is_overdue: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct CompleteMessage {
    pub header: ReceivedHeader,
    pub sealing: Sealing,
    /// The round of its completion, and the highest row of its parts.
    pub arrival: Arrival,
}

/// The floor of the peer's newest cell.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Floor {
    pub id: MessageId,
    pub submission_round: Round,
    /// The row of the first cell that stated `id`. A sender raises its floor only past messages whose outcome it knows, so
    /// those were committed before that cell.
    pub row: u64,
}

/// The messages from one peer that have not been shown. The caller stores their chunks and the history.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Incoming {
    pub(super) partial: BTreeMap<ChunkSet, PartialMessage>,
    pub(super) complete: BTreeMap<MessageId, CompleteMessage>,
    pub(super) floor: Floor,
    /// The latest ranges that headers have listed as cancelled, each with the submission round of the first such header.
    pub(super) cancellations: VecDeque<(IdRange, Round)>,
    pub(super) position: ShownPosition,
}

impl Incoming {
    /// Renumbers the dropbox rows that the conversation refers to.
    pub fn convert_rows(&mut self, convert_row: impl Fn(u64) -> u64) {
        let partial_rows = self.partial.values_mut().map(|message| &mut message.arrival.row);
        let complete_rows = self.complete.values_mut().map(|message| &mut message.arrival.row);
        partial_rows.chain(complete_rows).chain([&mut self.floor.row]).for_each(|row| *row = convert_row(*row));
    }

    /// Returns a bound on the identifiers of the messages that have been shown.
    pub fn get_highest_id(&self) -> MessageId {
        self.position.highest_id
    }

    /// Makes the next text report the `missing_count` of a message that the caller has dropped.
    pub fn defer_missing_count(&mut self, missing_count: u64) {
        self.position.unreported_missing_count = self.position.unreported_missing_count.saturating_add(missing_count);
    }

    /// Drops the parts of message `id`, which has been shown under another identifier.
    pub fn discard_partial_message(&mut self, id: MessageId) -> Vec<Action> {
        self.partial
            .extract_if(.., |chunks, _| chunks.id == id)
            .map(|(chunks, _)| Action::DiscardChunks(chunks))
            .collect()
    }

    /// Completes each partial message that has its header and repeats a shown one, so that no successor waits for its other parts.
    /// Returns whether there was one.
    pub fn complete_duplicates<E>(&mut self, is_duplicate: impl Fn(ChunkSet) -> Result<bool, E>) -> Result<bool, E> {
        let mut duplicates = Vec::new();
        for (&chunks, message) in self.partial.iter().filter(|(chunks, _)| chunks.get_original_id() != chunks.id) {
            if let Some(header) = &message.header
                && is_duplicate(chunks)?
            {
                let (header, sealing, arrival) = (header.clone(), chunks.sealing, message.arrival);
                duplicates.push((chunks, CompleteMessage { header, sealing, arrival }));
            }
        }
        // Of several sealings, that with the newest header is inserted last.
        duplicates.sort_by_key(|(_, message)| message.header.round);
        let has_duplicate = !duplicates.is_empty();
        for (chunks, message) in duplicates {
            self.partial.remove(&chunks);
            self.complete.insert(chunks.id, message);
        }
        Ok(has_duplicate)
    }

    /// Returns whether the peer has stated that message `id` is confirmed, cancelled or suspended.
    pub fn is_below_floor(&self, id: MessageId) -> bool {
        id < self.floor.id
    }

    /// Removes the chunks of the buffered duplicates of the `shown` messages. Those keep their turn and get a receipt.
    fn discard_duplicate_chunks(&self, shown: &[ShownMessage]) -> Vec<Action> {
        if shown.is_empty() || !is_rule_enabled!(DropReleasedDuplicate) || !is_rule_enabled!(DropRepeatedMessage) {
            return Vec::new();
        }
        let original_ids = BTreeSet::from_iter(shown.iter().map(|message| message.chunks.get_original_id()));
        let complete = self.complete.iter().map(|(&id, message)| ChunkSet { id, sealing: message.sealing });
        let buffered = self.partial.keys().copied().chain(complete);
        buffered.filter(|chunks| original_ids.contains(&chunks.get_original_id())).map(Action::DiscardChunks).collect()
    }

    /// Returns whether a message waits for a part or a predecessor.
    pub fn has_messages(&self) -> bool {
        !self.partial.is_empty() || !self.complete.is_empty()
    }

    pub(super) fn handle_floor(&mut self, payload: &Payload, is_exact: bool, arrival: Arrival) {
        let is_newer =
            if is_exact { payload.round >= self.floor.submission_round } else { payload.floor > self.floor.id };
        if is_newer {
            let row = if payload.floor == self.floor.id { self.floor.row } else { arrival.row };
            self.floor = Floor { id: payload.floor, submission_round: payload.round, row };
        }
    }

    pub(super) fn handle_payload(
        &mut self,
        payload: Payload,
        arrival: Arrival,
        history: &History,
        receipts: &mut Receipts,
    ) -> Vec<Action> {
        let (round, mut actions) = (payload.round, Vec::new());
        for part in payload.parts {
            match history.get(&part.id) {
                Some(HistoryEntry::Shown) if is_rule_enabled!(DropRepeatedMessage) => {
                    if is_rule_enabled!(ConfirmRepeatedMessage) {
                        receipts.queue_receipt(Receipt { id: part.id, follows_gap: false }, arrival.round);
                    }
                }
                Some(&HistoryEntry::V1Tombstone { round: tombstone_round }) if round <= tombstone_round => {}
                _ if self.is_cancelled(part.id, round) => {}
                _ => self.handle_part(part, round, arrival, history, &mut actions),
            }
        }
        actions
    }

    /// Returns whether a part of message `id` that was submitted in `round` is obsolete. Only a sender that is restored
    /// from before the cancellation submits one later, and that sender expects it to be shown.
    fn is_cancelled(&self, id: MessageId, round: Round) -> bool {
        let round = if is_rule_enabled!(AcceptRestoredMessage) { round } else { 0 };
        self.cancellations.iter().any(|&(range, last_round)| range.contains_id(id) && round <= last_round)
    }

    /// Drops the messages in `range` that were submitted up to `round`. One could otherwise be shown after its replacement.
    fn handle_cancellation(&mut self, range: IdRange, round: Round, actions: &mut Vec<Action>) {
        if self.cancellations.iter().any(|&(known, _)| known == range) || !is_rule_enabled!(DropCancelledMessage) {
            return;
        }
        self.cancellations.push_back((range, round));
        self.cancellations.drain(..self.cancellations.len().saturating_sub(MAX_CANCELLATIONS));
        let partial = self
            .partial
            .extract_if(.., |chunks, message| range.contains_id(chunks.id) && message.submission_round <= round);
        actions.extend(partial.map(|(chunks, _)| Action::DiscardChunks(chunks)));
        let complete =
            self.complete.extract_if(.., |&id, message| range.contains_id(id) && message.header.round <= round);
        actions.extend(complete.map(|(id, message)| Action::DiscardChunks(ChunkSet { id, sealing: message.sealing })));
    }

    fn handle_part(
        &mut self,
        part: Part,
        round: Round,
        arrival: Arrival,
        history: &History,
        actions: &mut Vec<Action>,
    ) {
        let Part { id, sealing, index, count, header, chunk } = part;
        for &range in header.iter().flat_map(|header| &header.cancelled_ids) {
            self.handle_cancellation(range, round, actions);
        }
        let header = header.map(|header| {
            let missing_id = header.previous_id.filter(|id| !history.contains_key(id));
            ReceivedHeader { header, missing_id, round }
        });
        // Two copies of a sender can give one message different predecessors. The newer copy is the one that resends.
        match self.complete.get_mut(&id) {
            Some(message) if message.sealing == Sealing::V1Tombstone && message.header.round < round => {
                self.complete.remove(&id);
            }
            Some(message) => {
                if let Some(mut newer) = header.filter(|_| message.header.round < round) {
                    newer.header.first_round = newer.header.first_round.min(message.header.header.first_round);
                    message.header = newer;
                }
                return;
            }
            None => {}
        }
        let chunks = ChunkSet { id, sealing };
        let mut message = match self.partial.remove(&chunks) {
            Some(message) => message,
            None if self.partial.len() + self.complete.len() >= MAX_BUFFERED_MESSAGES => return,
            None => PartialMessage {
                header: None,
                part_count: count,
                stored_indices: BTreeSet::new(),
                submission_round: round,
                arrival,
                is_overdue: false,
            },
        };
        if index < message.part_count && message.stored_indices.insert(index) {
            actions.push(Action::StoreChunk { chunks, index, bytes: chunk });
        }
        let arrival = Arrival { round: arrival.round, row: arrival.row.max(message.arrival.row) };
        match message.header.take().into_iter().chain(header).max_by_key(|header| header.round) {
            Some(header) if message.stored_indices.len() == usize::from(message.part_count) => {
                let others = self.partial.extract_if(.., |other, _| other.id == id);
                actions.extend(others.map(|(other, _)| Action::DiscardChunks(other)));
                self.complete.insert(id, CompleteMessage { header, sealing, arrival });
            }
            header => {
                let submission_round = round.max(message.submission_round);
                self.partial
                    .insert(chunks, PartialMessage { header, submission_round, arrival, is_overdue: false, ..message });
            }
        }
    }
}
