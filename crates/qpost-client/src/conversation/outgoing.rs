//! The messages to one peer that have no receipt yet.

use std::collections::BTreeMap;

use qpost_protocol::Round;
use qpost_protocol::parameters::CELL_TEXT_BYTES;
use serde::{Deserialize, Serialize};

use super::{MessageHeader, MessageId, Receipt};
use crate::MessageState;

/// The number of times that a message is resent because retention ended without a receipt.
const MAX_RETENTION_RESENDS: u8 = 2;

/// A message's sequence number and the index of one of its fragments.
pub type CellIndex = (u64, u8);

/// What became of a submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CellResult {
    /// No further acknowledgement is counted. The cell fails unless it is already saved.
    Closed,
    Saved,
    Delivered,
    /// It was refused, not saved or lost, or the servers have no record of it.
    Failed,
}

/// A state that a message has entered. `Resending` repeats for each failure.
#[derive(Debug, PartialEq, Eq)]
pub struct Transition {
    pub outbox_id: u64,
    pub state: MessageState,
    /// The submission round of each cell that is not queued.
    pub rounds: Vec<Round>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Stage {
    Submitted,
    Saved,
    Delivered,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Message {
    outbox_id: u64,
    header: MessageHeader,
    /// The latest submission of each fragment, or `None` while the fragment is queued.
    cells: Vec<Option<(Stage, Round)>>,
    retention_resend_count: u8,
}

impl Message {
    fn get_stage(&self) -> Option<Stage> {
        self.cells.iter().map(|cell| cell.map(|(stage, _)| stage)).min().flatten()
    }

    fn iter_rounds(&self) -> impl Iterator<Item = Round> + '_ {
        self.cells.iter().flatten().map(|&(_, round)| round)
    }

    /// Returns the round from which retention counts. It is `None` while a fragment is queued, because
    /// queueing the earlier fragments again could keep the message from ever being complete.
    fn find_retention_start(&self) -> Option<Round> {
        self.get_stage().and(self.iter_rounds().min())
    }

    fn create_transition(&self, state: MessageState) -> Transition {
        Transition { outbox_id: self.outbox_id, state, rounds: self.iter_rounds().collect() }
    }
}

/// The sending half of a conversation.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Outgoing {
    next_sequence: u64,
    last_id: Option<MessageId>,
    messages: BTreeMap<u64, Message>,
}

impl Outgoing {
    /// Appends a message of `byte_count` bytes, which is at most `MAX_TEXT_BYTES`. `nonce` must be random.
    pub fn queue_message(&mut self, outbox_id: u64, nonce: u32, byte_count: usize, sent_unix_millis: u64) {
        let seconds = self.last_id.map_or(0, |id| (id >> 32) + 1).max(sent_unix_millis / 1000);
        let id = seconds << 32 | u64::from(nonce);
        let cells = vec![None; byte_count.div_ceil(CELL_TEXT_BYTES).max(1)];
        let (sequence, previous_id) = (self.next_sequence, self.last_id.replace(id));
        let header = MessageHeader { sequence, id, previous_id, fragment_count: cells.len() as u8, sent_unix_millis };
        self.messages.insert(sequence, Message { outbox_id, header, cells, retention_resend_count: 0 });
        self.next_sequence += 1;
    }

    /// Queues every submitted cell again.
    pub(super) fn requeue_messages(&mut self) -> Vec<Transition> {
        let submitted = self.messages.values_mut().filter(|message| message.iter_rounds().next().is_some());
        let requeue = |message: &mut Message| {
            message.cells.fill(None);
            message.create_transition(MessageState::Resending)
        };
        submitted.map(requeue).collect()
    }

    /// Stops sending every message that has no receipt.
    pub fn cancel_messages(&mut self) {
        self.messages.clear();
    }

    /// Returns the lowest sequence number that may still be sent.
    pub fn get_floor(&self) -> u64 {
        self.messages.keys().next().copied().unwrap_or(self.next_sequence)
    }

    /// Returns the outbox identifier of the first message that has a queued fragment.
    pub fn find_queued_message(&self) -> Option<u64> {
        self.messages.values().find(|message| message.cells.contains(&None)).map(|message| message.outbox_id)
    }

    /// Returns the round of the oldest submission of the completely submitted messages.
    pub fn find_oldest_round(&self) -> Option<Round> {
        self.messages.values().filter_map(Message::find_retention_start).min()
    }

    /// Marks the first queued fragment as submitted in `round`, and returns its outbox identifier,
    /// header and index.
    pub(super) fn take_cell(&mut self, round: Round) -> Option<(u64, MessageHeader, u8)> {
        self.messages.values_mut().find_map(|message| {
            let index = message.cells.iter().position(Option::is_none)?;
            message.cells[index] = Some((Stage::Submitted, round));
            Some((message.outbox_id, message.header, index as u8))
        })
    }

    /// Ignores a result that repeats, or that concerns a submission other than the cell's latest.
    pub(super) fn record_result(&mut self, cell: CellIndex, round: Round, result: CellResult) -> Vec<Transition> {
        let Some(message) = self.messages.get_mut(&cell.0) else { return Vec::new() };
        let old_stage = message.get_stage();
        let Some(cell) = message.cells.get_mut(usize::from(cell.1)) else { return Vec::new() };
        if !cell.is_some_and(|(stage, cell_round)| cell_round == round && stage != Stage::Delivered) {
            return Vec::new();
        }
        *cell = match result {
            CellResult::Saved => Some((Stage::Saved, round)),
            CellResult::Delivered => Some((Stage::Delivered, round)),
            CellResult::Closed if cell.is_some_and(|(stage, _)| stage == Stage::Saved) => return Vec::new(),
            CellResult::Closed | CellResult::Failed => None,
        };
        if cell.is_none() {
            return vec![message.create_transition(MessageState::Resending)];
        }
        [(Stage::Saved, MessageState::Saved), (Stage::Delivered, MessageState::Delivered)]
            .into_iter()
            .filter(|&(stage, _)| old_stage < Some(stage) && Some(stage) <= message.get_stage())
            .map(|(_, state)| message.create_transition(state))
            .collect()
    }

    /// Removes the messages that `receipt` covers.
    pub fn apply_receipt(&mut self, receipt: Receipt) -> Vec<Transition> {
        let last = self.messages.values().find(|message| message.header.id == receipt.id);
        let Some(last_sequence) = last.map(|message| message.header.sequence) else { return Vec::new() };
        let covered = self.messages.extract_if(receipt.first_sequence.min(last_sequence)..=last_sequence, |_, _| true);
        covered.map(|(_, message)| message.create_transition(MessageState::Read)).collect()
    }

    /// Resends or expires each completely submitted message that has a cell of `last_expired_round` or earlier.
    pub fn apply_retention(&mut self, last_expired_round: Round) -> Vec<Transition> {
        let mut transitions = Vec::new();
        self.messages.retain(|_, message| {
            if message.find_retention_start().is_none_or(|round| round > last_expired_round) {
                return true;
            }
            let is_resent = message.retention_resend_count < MAX_RETENTION_RESENDS;
            message.retention_resend_count += 1;
            message.cells.fill(None);
            let state = if is_resent { MessageState::Resending } else { MessageState::Expired };
            transitions.push(message.create_transition(state));
            is_resent
        });
        transitions
    }
}
