//! The messages to one peer that have no receipt yet.

use std::collections::BTreeMap;
use std::ops::Range;

use qpost_protocol::Round;
use qpost_protocol::parameters::CELL_TEXT_BYTES;
use serde::{Deserialize, Serialize};

use super::{
    CELL_CAPACITY_BYTES, FRAGMENT_OVERHEAD_BYTES, Fragment, MessageHeader, MessageId, Receipt, ResendTimeouts,
    count_fragments,
};
use crate::MessageState;

/// The number of times that a message is resent for lack of a receipt, while its recipient sends nothing.
const MAX_RETENTION_RESENDS: u8 = 2;

/// A message's sequence number and the index of one of its fragments.
pub type FragmentIndex = (u64, u8);

/// What became of a submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CellResult {
    /// No further acknowledgement is counted. The cell fails unless it is already saved.
    Closed,
    Saved,
    Delivered,
    /// It was refused, not saved, lost or overdue.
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

/// How far a message without a receipt has been sent.
pub struct Progress {
    pub saved_count: usize,
    /// Whether a fragment waits to be submitted.
    pub is_queued: bool,
    /// Whether it is not resent until the peer answers.
    pub is_suspended: bool,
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
    /// Above [`MAX_RETENTION_RESENDS`], the message is suspended.
    retention_resend_count: u8,
}

impl Message {
    fn get_stage(&self) -> Option<Stage> {
        self.cells.iter().map(|cell| cell.map(|(stage, _)| stage)).min().flatten()
    }

    fn is_suspended(&self) -> bool {
        self.retention_resend_count > MAX_RETENTION_RESENDS
    }

    /// Queues the fragments in `indices` again.
    fn requeue_fragments(&mut self, indices: Range<usize>) -> Transition {
        self.cells[indices].fill(None);
        self.retention_resend_count = self.retention_resend_count.min(MAX_RETENTION_RESENDS);
        self.create_transition(MessageState::Resending)
    }

    fn requeue_all_fragments(&mut self) -> Transition {
        self.requeue_fragments(0..self.cells.len())
    }

    fn iter_rounds(&self) -> impl Iterator<Item = Round> + '_ {
        self.cells.iter().flatten().map(|&(_, round)| round)
    }

    /// Returns the round from which retention counts. It is `None` while a fragment is queued, because
    /// queueing the earlier fragments again could keep the message from ever being complete.
    fn find_retention_start(&self) -> Option<Round> {
        self.get_stage().and(self.iter_rounds().min()).filter(|_| !self.is_suspended())
    }

    fn create_transition(&self, state: MessageState) -> Transition {
        Transition { outbox_id: self.outbox_id, state, rounds: self.iter_rounds().collect() }
    }
}

/// Returns the offsets of fragment `index` within a text of `byte_count` bytes.
fn get_fragment_range(byte_count: usize, index: usize) -> Range<usize> {
    (index * CELL_TEXT_BYTES).min(byte_count)..((index + 1) * CELL_TEXT_BYTES).min(byte_count)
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
    ///
    /// The identifier follows `local_unix_millis`, because a restore can undo the correction of `sent_unix_millis`.
    pub fn queue_message(
        &mut self,
        outbox_id: u64,
        nonce: u32,
        byte_count: usize,
        local_unix_millis: u64,
        sent_unix_millis: u64,
    ) {
        let seconds = self.last_id.map_or(0, |id| (id >> 32) + 1).max(local_unix_millis / 1000);
        let id = seconds << 32 | u64::from(nonce);
        let cells = vec![None; count_fragments(byte_count)];
        let (sequence, previous_id) = (self.next_sequence, self.last_id.replace(id));
        let header = MessageHeader { sequence, id, previous_id, fragment_count: cells.len() as u8, sent_unix_millis };
        self.messages.insert(sequence, Message { outbox_id, header, cells, retention_resend_count: 0 });
        self.next_sequence += 1;
    }

    /// Queues every submitted cell again.
    pub(super) fn requeue_messages(&mut self) -> Vec<Transition> {
        let submitted = self.messages.values_mut().filter(|message| message.iter_rounds().next().is_some());
        submitted.map(Message::requeue_all_fragments).collect()
    }

    /// Returns whether a message has been queued, and not cancelled.
    pub fn has_written(&self) -> bool {
        self.last_id.is_some()
    }

    /// Stops sending the message with `outbox_id`. If it was never saved, it also leaves the chain, so that the recipient
    /// does not wait for it. A successor that was submitted with the old predecessor is sent again.
    pub fn remove_message(&mut self, outbox_id: u64) -> Vec<Transition> {
        let removed = self.messages.extract_if(.., |_, message| message.outbox_id == outbox_id).next();
        let Some((sequence, Message { header, .. })) = removed
            .filter(|(_, message)| message.get_stage() < Some(Stage::Saved) && message.retention_resend_count == 0)
        else {
            return Vec::new();
        };
        if self.last_id == Some(header.id) {
            self.last_id = header.previous_id;
        }
        let successor = self.messages.range_mut(sequence..).map(|(_, message)| message).next();
        let Some(successor) = successor.filter(|message| message.header.previous_id == Some(header.id)) else {
            return Vec::new();
        };
        successor.header.previous_id = header.previous_id;
        Vec::from_iter(successor.get_stage().map(|_| successor.requeue_fragments(0..1)))
    }

    /// Returns the lowest sequence number for which the recipient should wait.
    pub fn get_floor(&self) -> u64 {
        let first = self.messages.values().find(|message| !message.is_suspended());
        first.map_or(self.next_sequence, |message| message.header.sequence)
    }

    /// Iterates over the outbox identifier and the progress of each message.
    pub fn iter_progress(&self) -> impl Iterator<Item = (u64, Progress)> {
        self.messages.values().map(|message| {
            let saved_count = message.cells.iter().flatten().filter(|(stage, _)| *stage >= Stage::Saved).count();
            let (is_queued, is_suspended) = (message.cells.contains(&None), message.is_suspended());
            (message.outbox_id, Progress { saved_count, is_queued, is_suspended })
        })
    }

    /// Returns the number of cells that the queued fragments fill. `get_byte_count` takes an outbox identifier.
    pub fn count_queued_cells<E>(&self, get_byte_count: impl Fn(u64) -> Result<usize, E>) -> Result<u64, E> {
        let (mut cell_count, mut free_bytes) = (0, 0);
        for message in self.messages.values().filter(|message| message.cells.contains(&None)) {
            let byte_count = get_byte_count(message.outbox_id)?;
            for index in (0..message.cells.len()).filter(|&index| message.cells[index].is_none()) {
                let required_bytes = get_fragment_range(byte_count, index).len() + FRAGMENT_OVERHEAD_BYTES;
                if required_bytes > free_bytes {
                    (cell_count, free_bytes) = (cell_count + 1, CELL_CAPACITY_BYTES);
                }
                free_bytes -= required_bytes;
            }
        }
        Ok(cell_count)
    }

    /// Returns the outbox identifier of the first message that has a queued fragment.
    pub fn find_queued_message(&self) -> Option<u64> {
        self.messages.values().find(|message| message.cells.contains(&None)).map(|message| message.outbox_id)
    }

    /// Returns the outbox identifier of the message of a fragment, if that was last submitted in `round`.
    pub fn find_submitted_message(&self, (sequence, index): FragmentIndex, round: Round) -> Option<u64> {
        let message = self.messages.get(&sequence)?;
        (message.cells.get(usize::from(index))?.as_ref()?.1 == round).then_some(message.outbox_id)
    }

    /// Returns the round of the oldest submission of the completely submitted messages.
    pub fn find_oldest_round(&self) -> Option<Round> {
        self.messages.values().filter_map(Message::find_retention_start).min()
    }

    /// Returns as many of the first queued fragments as fit into one cell, and marks them as submitted in `round`.
    pub(super) fn take_fragments<E>(
        &mut self,
        round: Round,
        read_text: impl Fn(u64) -> Result<String, E>,
    ) -> Result<Vec<Fragment>, E> {
        let (mut fragments, mut free_bytes) = (Vec::new(), CELL_CAPACITY_BYTES);
        for message in self.messages.values_mut().filter(|message| message.cells.contains(&None)) {
            let text = read_text(message.outbox_id)?;
            for (index, cell) in message.cells.iter_mut().enumerate().filter(|(_, cell)| cell.is_none()) {
                let bytes = &text.as_bytes()[get_fragment_range(text.len(), index)];
                let Some(remaining_bytes) = free_bytes.checked_sub(bytes.len() + FRAGMENT_OVERHEAD_BYTES) else {
                    return Ok(fragments);
                };
                (free_bytes, *cell) = (remaining_bytes, Some((Stage::Submitted, round)));
                fragments.push(Fragment { header: message.header, index: index as u8, bytes: bytes.to_vec() });
            }
        }
        Ok(fragments)
    }

    /// Ignores a result that repeats, or that concerns a submission other than the cell's latest.
    pub(super) fn record_result(
        &mut self,
        (sequence, index): FragmentIndex,
        round: Round,
        result: CellResult,
    ) -> Vec<Transition> {
        let Some(message) = self.messages.get_mut(&sequence) else { return Vec::new() };
        let (old_stage, index) = (message.get_stage(), usize::from(index));
        let Some(cell) = message.cells.get_mut(index) else { return Vec::new() };
        if !cell.is_some_and(|(stage, cell_round)| cell_round == round && stage != Stage::Delivered) {
            return Vec::new();
        }
        *cell = match result {
            CellResult::Saved => Some((Stage::Saved, round)),
            CellResult::Delivered => Some((Stage::Delivered, round)),
            CellResult::Closed if cell.is_some_and(|(stage, _)| stage == Stage::Saved) => return Vec::new(),
            CellResult::Closed | CellResult::Failed => {
                return vec![message.requeue_fragments(index..index + 1)];
            }
        };
        [(Stage::Saved, MessageState::Saved), (Stage::Delivered, MessageState::Delivered)]
            .into_iter()
            .filter(|&(stage, _)| old_stage < Some(stage) && Some(stage) <= message.get_stage())
            .map(|(_, state)| message.create_transition(state))
            .collect()
    }

    /// Removes the messages that `receipts` cover. Resends each delivered one that the peer has skipped, unless it has
    /// been resent since a covered successor was submitted.
    pub fn apply_receipts(&mut self, receipts: impl IntoIterator<Item = Receipt>) -> Vec<Transition> {
        let mut covered = BTreeMap::new();
        for receipt in receipts {
            let last = self.messages.values().find(|message| message.header.id == receipt.id);
            let Some(last_sequence) = last.map(|message| message.header.sequence) else { continue };
            covered.extend(
                self.messages.extract_if(receipt.first_sequence.min(last_sequence)..=last_sequence, |_, _| true),
            );
        }
        let mut transitions =
            Vec::from_iter(covered.values().map(|message| message.create_transition(MessageState::Read)));
        if let Some((&sequence, successor)) = covered.last_key_value() {
            let is_skipped = |message: &&mut Message| {
                message.get_stage() == Some(Stage::Delivered)
                    && message.iter_rounds().max() <= successor.iter_rounds().max()
            };
            let earlier = self.messages.range_mut(..sequence).map(|(_, message)| message);
            transitions.extend(earlier.filter(is_skipped).map(Message::requeue_all_fragments));
        }
        transitions
    }

    /// Resends each completely submitted message whose timeout has ended in `round`.
    ///
    /// After the last resend, a message is suspended and keeps its state. Silence does not show that it has expired: a
    /// peer that has read it may not have accepted the sender, or may have been offline in each of the sender's slots.
    pub fn apply_retention(&mut self, round: Round, timeouts: ResendTimeouts) -> Vec<Transition> {
        let mut transitions = Vec::new();
        for message in self.messages.values_mut() {
            let timeout_rounds = timeouts.get_timeout_rounds(message.retention_resend_count);
            if message.find_retention_start().is_none_or(|start| start.saturating_add(timeout_rounds) > round) {
                continue;
            }
            message.retention_resend_count += 1;
            if !message.is_suspended() || message.get_stage() < Some(Stage::Saved) {
                transitions.push(message.requeue_all_fragments());
            }
        }
        transitions
    }

    /// Gives every message all of its resends again, and queues the suspended ones, because the peer has answered.
    pub fn resume_messages(&mut self) -> Vec<Transition> {
        let suspended = self.messages.values_mut().filter(|message| message.is_suspended());
        let transitions = suspended.map(Message::requeue_all_fragments).collect();
        self.messages.values_mut().for_each(|message| message.retention_resend_count = 0);
        transitions
    }
}
