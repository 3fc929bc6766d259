//! The messages to one peer that have no receipt yet.

mod sealed;

use std::collections::BTreeMap;
use std::ops::Range;

use qpost_protocol::Round;
use qpost_protocol::parameters::CELL_TEXT_BYTES;
pub use sealed::SealedMessages;
use serde::{Deserialize, Serialize};

use super::{
    CELL_CAPACITY_BYTES, FLOOR_UPDATE_FRAGMENT_COUNT, FRAGMENT_OVERHEAD_BYTES, Fragment, MessageHeader, MessageId,
    Receipt, ResendTimeouts, TOMBSTONE_FRAGMENT_COUNT, count_fragments,
};
use crate::MessageState;

/// The resends for lack of a receipt for which a silent recipient waits. Further ones back off exponentially.
const MAX_RETENTION_RESENDS: u8 = 2;
/// The outbox identifier of a message that the user has erased, but for which the recipient may wait. It has no text.
pub const ERASED_OUTBOX_ID: u64 = u64::MAX;

/// A message's sequence number and the index of one of its fragments.
pub type FragmentIndex = (u64, u8);

/// What became of a submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CellResult {
    /// No further acknowledgement is counted. The cell fails unless it is already saved.
    Closed,
    /// It has its threshold of acknowledgements.
    Saved,
    /// It is in a committed round.
    Delivered,
    /// It was refused, not saved, lost or overdue.
    Failed,
}

/// A state that a message has entered. `Resending` repeats for each failure.
#[derive(Debug, PartialEq, Eq)]
pub struct Transition {
    /// The message's outbox identifier.
    pub outbox_id: u64,
    /// Its new state.
    pub state: MessageState,
    /// The submission round of each cell that is not queued.
    pub rounds: Vec<Round>,
}

/// How far a message without a receipt has been sent.
pub struct Progress {
    /// The fragments that are saved.
    pub saved_count: usize,
    /// Whether a fragment waits to be submitted.
    pub is_queued: bool,
    /// Whether its resends back off until the peer answers.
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
    /// The timeouts since the peer's latest answer. Above [`MAX_RETENTION_RESENDS`], the message is suspended.
    retention_resend_count: u8,
}

impl Message {
    fn get_stage(&self) -> Option<Stage> {
        self.cells.iter().map(|cell| cell.map(|(stage, _)| stage)).min().flatten()
    }

    fn is_suspended(&self) -> bool {
        self.retention_resend_count > MAX_RETENTION_RESENDS
    }

    /// Returns whether the message is suspended, and no resend of it is in progress.
    fn is_backing_off(&self) -> bool {
        self.is_suspended() && self.get_stage() == Some(Stage::Delivered)
    }

    fn is_erased(&self) -> bool {
        self.outbox_id == ERASED_OUTBOX_ID
    }

    fn is_tombstone(&self) -> bool {
        self.header.fragment_count == TOMBSTONE_FRAGMENT_COUNT
    }

    fn is_floor_update(&self) -> bool {
        self.header.fragment_count == FLOOR_UPDATE_FRAGMENT_COUNT
    }

    /// Queues the fragments in `indices` again. An erased message cannot be resent, and becomes a floor update.
    fn requeue_fragments(&mut self, indices: Range<usize>) -> Transition {
        self.cells[indices].fill(None);
        if self.is_erased() && !self.is_tombstone() {
            (self.header.fragment_count, self.cells) = (FLOOR_UPDATE_FRAGMENT_COUNT, vec![None]);
        }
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
        self.get_stage().and(self.iter_rounds().min())
    }

    fn has_timed_out(&self, round: Round, timeouts: ResendTimeouts) -> bool {
        let timeout_rounds = timeouts.get_timeout_rounds(self.retention_resend_count);
        self.find_retention_start().is_some_and(|start| start.saturating_add(timeout_rounds) <= round)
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
        // The recipient waits for the last tombstones, whose cells can expire long before those of this message.
        self.requeue_preceding_tombstones(self.next_sequence);
        let seconds = self.last_id.map_or(0, |id| (id >> 32) + 1).max(local_unix_millis / 1000);
        let id = seconds << 32 | u64::from(nonce);
        let cells = vec![None; count_fragments(byte_count)];
        let (sequence, previous_id) = (self.next_sequence, self.last_id.replace(id));
        let header = MessageHeader { sequence, id, previous_id, fragment_count: cells.len() as u8, sent_unix_millis };
        self.messages.insert(sequence, Message { outbox_id, header, cells, retention_resend_count: 0 });
        self.next_sequence += 1;
    }

    /// Queues the delivered tombstones from `start_sequence` on again.
    fn requeue_tombstones(&mut self, start_sequence: u64) {
        for (_, message) in self.messages.range_mut(start_sequence..) {
            if message.is_tombstone() && message.get_stage() == Some(Stage::Delivered) {
                message.cells.fill(None);
            }
        }
    }

    /// Queues the tombstones again that no text separates from `end_sequence`, whatever the outcome of their cells.
    fn requeue_preceding_tombstones(&mut self, end_sequence: u64) {
        let earlier = self.messages.range_mut(..end_sequence).rev().map(|(_, message)| message);
        let replacements = earlier.take_while(|message| message.is_tombstone() || message.is_floor_update());
        replacements.filter(|message| message.is_tombstone()).for_each(|message| message.cells.fill(None));
    }

    /// Queues every submitted cell again.
    pub(super) fn requeue_messages(&mut self) -> Vec<Transition> {
        let submitted = self.messages.values_mut().filter(|message| message.iter_rounds().next().is_some());
        submitted.map(Message::requeue_all_fragments).collect()
    }

    /// Queues every message with a delivered cell again.
    pub fn requeue_delivered_messages(&mut self) -> Vec<Transition> {
        let is_delivered =
            |message: &&mut Message| message.cells.iter().flatten().any(|cell| cell.0 == Stage::Delivered);
        self.messages.values_mut().filter(is_delivered).map(Message::requeue_all_fragments).collect()
    }

    /// Queues all fragments of each message that is not completely saved.
    pub fn restart_unsaved_messages(&mut self) {
        let is_unsaved = |message: &&mut Message| !message.is_erased() && message.get_stage() < Some(Stage::Saved);
        self.messages.values_mut().filter(is_unsaved).for_each(|message| message.cells.fill(None));
    }

    /// Returns whether a message has no receipt.
    pub fn has_messages(&self) -> bool {
        !self.messages.is_empty()
    }

    /// Returns whether a fragment waits to be submitted.
    pub fn is_queued(&self, (sequence, index): FragmentIndex) -> bool {
        self.messages.get(&sequence).is_some_and(|message| message.cells.get(usize::from(index)) == Some(&None))
    }

    /// Returns whether a message has been queued, and not cancelled.
    pub fn has_written(&self) -> bool {
        self.skip_last_messages(Message::is_tombstone).1.is_some()
    }

    /// Returns the next sequence number and the last identifier without the last messages for which `is_skipped` holds.
    fn skip_last_messages(&self, is_skipped: fn(&Message) -> bool) -> (u64, Option<MessageId>) {
        let (mut end_sequence, mut last_id) = (self.next_sequence, self.last_id);
        for message in self.messages.values().rev() {
            if !is_skipped(message) || last_id != Some(message.header.id) {
                break;
            }
            (end_sequence, last_id) = (message.header.sequence, message.header.previous_id);
        }
        (end_sequence, last_id)
    }

    /// Returns the sequence number from which nothing is sent. A replacement matters only once it has a successor.
    fn find_end_sequence(&self) -> u64 {
        self.skip_last_messages(|message| message.is_tombstone() || message.is_floor_update()).0
    }

    fn iter_queued_messages(&self) -> impl Iterator<Item = &Message> {
        let messages = self.messages.range(..self.find_end_sequence()).map(|(_, message)| message);
        messages.filter(|message| message.cells.contains(&None))
    }

    /// Returns the sequence number of the first message that has a queued fragment, or `u64::MAX`.
    pub(super) fn find_queued_sequence(&self) -> u64 {
        self.iter_queued_messages().next().map_or(u64::MAX, |message| message.header.sequence)
    }

    /// Iterates over the erased messages without an outcome for which a successor waits at the recipient.
    fn iter_unresolved_erasures(&self) -> impl Iterator<Item = &Message> {
        let last_sequence = self.find_end_sequence().saturating_sub(1);
        let messages = self.messages.range(..last_sequence).map(|(_, message)| message);
        messages.filter(|message| message.is_erased() && message.get_stage() < Some(Stage::Delivered))
    }

    /// Stops sending the message with `outbox_id`. `is_resending` is its state, and `was_saved` states that it was saved
    /// before that.
    ///
    /// If no fragment has left, its successors take its sequence number. Otherwise it stays in the chain, because it can be
    /// committed after them.
    pub fn remove_message(&mut self, outbox_id: u64, is_resending: bool, was_saved: bool) {
        let Some((&sequence, _)) = self.messages.iter().rfind(|(_, message)| message.outbox_id == outbox_id) else {
            return;
        };
        let has_submission = self.messages.range(sequence..).any(|(_, message)| message.iter_rounds().next().is_some());
        let Some(mut message) = self.messages.remove(&sequence) else { return };
        if message.get_stage() < Some(Stage::Saved)
            && self.iter_queued_messages().any(|other| other.header.sequence > sequence)
        {
            self.requeue_preceding_tombstones(sequence);
        }
        if !is_resending && !has_submission {
            return self.unlink_message(message.header);
        }
        message.outbox_id = ERASED_OUTBOX_ID;
        if message.get_stage() < Some(Stage::Saved) {
            let was_saved = was_saved || message.retention_resend_count > 0;
            let fragment_count = if was_saved { FLOOR_UPDATE_FRAGMENT_COUNT } else { TOMBSTONE_FRAGMENT_COUNT };
            (message.header.fragment_count, message.cells) = (fragment_count, vec![None]);
        }
        self.messages.insert(sequence, message);
        self.remove_resolved_erasures();
    }

    fn unlink_message(&mut self, header: MessageHeader) {
        let replace_id = |id: Option<MessageId>| if id == Some(header.id) { header.previous_id } else { id };
        for (sequence, mut successor) in self.messages.split_off(&header.sequence) {
            successor.header.previous_id = replace_id(successor.header.previous_id);
            successor.header.sequence = sequence - 1;
            self.messages.insert(sequence - 1, successor);
        }
        (self.last_id, self.next_sequence) = (replace_id(self.last_id), self.next_sequence - 1);
    }

    /// Removes the delivered erased messages that no other message needs. A receipt that names one confirms its
    /// predecessors, and a tombstone is resent with its successors. One before a removed message would only keep the floor
    /// below that gap.
    ///
    /// The tombstones at the end of the chain are queued again instead, and leave with the next message. Their cells can expire
    /// long before that, so the recipient would wait for them if they stayed delivered, and count them as missing if removed.
    fn remove_resolved_erasures(&mut self) {
        let first_sequence = self.messages.iter().find(|(_, message)| !message.is_erased()).map(|(&key, _)| key);
        if first_sequence.is_none() {
            self.requeue_tombstones(self.skip_last_messages(Message::is_tombstone).0);
        }
        let is_resolved = |_: &u64, message: &mut Message| {
            message.get_stage() == Some(Stage::Delivered) && (first_sequence.is_none() || !message.is_tombstone())
        };
        self.messages.extract_if(..first_sequence.unwrap_or(u64::MAX), is_resolved).for_each(drop);
        let gap_sequence = (0..first_sequence.unwrap_or(0)).rfind(|sequence| !self.messages.contains_key(sequence));
        let is_delivered = |_: &u64, message: &mut Message| message.get_stage() == Some(Stage::Delivered);
        self.messages.extract_if(..gap_sequence.unwrap_or(0), is_delivered).for_each(drop);
    }

    /// Returns the lowest sequence number for which the recipient should wait. The resend of a suspended message counts only
    /// if no later one is backing off, because the recipient would wait for that one too.
    fn get_floor(&self) -> u64 {
        let mut floor = None;
        for message in self.messages.values().filter(|message| !message.is_floor_update()) {
            floor = floor.or(Some(message.header.sequence)).filter(|_| !message.is_backing_off());
            if !message.is_suspended() {
                break;
            }
        }
        floor.unwrap_or(self.next_sequence)
    }

    /// Iterates over the outbox identifier and the progress of each message.
    pub fn iter_progress(&self) -> impl Iterator<Item = (u64, Progress)> {
        self.messages.values().filter(|message| !message.is_erased()).map(|message| {
            let saved_count = message.cells.iter().flatten().filter(|(stage, _)| *stage >= Stage::Saved).count();
            let (is_queued, is_suspended) = (message.cells.contains(&None), message.is_suspended());
            (message.outbox_id, Progress { saved_count, is_queued, is_suspended })
        })
    }

    /// Returns the number of cells that the queued fragments fill. `get_byte_count` takes an outbox identifier.
    pub fn count_queued_cells<E>(&self, get_byte_count: impl Fn(u64) -> Result<usize, E>) -> Result<u64, E> {
        let (mut cell_count, mut free_bytes) = (0, 0);
        for message in self.iter_queued_messages() {
            let byte_count = if message.is_erased() { 0 } else { get_byte_count(message.outbox_id)? };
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
        self.iter_queued_messages().next().map(|message| message.outbox_id)
    }

    /// Returns the outbox identifier of the message of a fragment, if that was last submitted in `round`.
    pub fn find_submitted_message(&self, (sequence, index): FragmentIndex, round: Round) -> Option<u64> {
        let message = self.messages.get(&sequence).filter(|message| !message.is_erased())?;
        (message.cells.get(usize::from(index))?.as_ref()?.1 == round).then_some(message.outbox_id)
    }

    /// Returns the round of the oldest submission of the completely submitted messages that are not backing off.
    pub fn find_oldest_round(&self) -> Option<Round> {
        self.messages
            .values()
            .filter(|message| !message.is_backing_off())
            .filter_map(Message::find_retention_start)
            .min()
    }

    /// Returns whether a suspended message waits for its timeout, and no fragment is queued.
    pub fn is_backing_off(&self) -> bool {
        self.messages.values().any(Message::is_backing_off) && self.find_queued_message().is_none()
    }

    /// Returns as many of the first queued fragments as fit into one cell, and marks them as submitted in `round`. It omits the
    /// messages from `blocked_sequence` on.
    pub(super) fn take_fragments<E>(
        &mut self,
        blocked_sequence: u64,
        round: Round,
        read_text: impl Fn(u64) -> Result<String, E>,
    ) -> Result<Vec<Fragment>, E> {
        let (mut fragments, mut free_bytes) = (Vec::new(), CELL_CAPACITY_BYTES);
        let end_sequence = self.find_end_sequence().min(blocked_sequence);
        for (_, message) in self.messages.range_mut(..end_sequence).filter(|(_, message)| message.cells.contains(&None))
        {
            let text = if message.is_erased() { String::new() } else { read_text(message.outbox_id)? };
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
        let transitions = [(Stage::Saved, MessageState::Saved), (Stage::Delivered, MessageState::Delivered)]
            .into_iter()
            .filter(|&(stage, _)| old_stage < Some(stage) && Some(stage) <= message.get_stage())
            .map(|(_, state)| message.create_transition(state))
            .collect();
        self.remove_resolved_erasures();
        transitions
    }

    /// Removes the messages that `receipts` cover. Resends each delivered one that the peer has skipped, unless it has
    /// been resent since a covered successor was submitted.
    pub fn apply_receipts(&mut self, receipts: impl IntoIterator<Item = Receipt>) -> Vec<Transition> {
        let mut covered = BTreeMap::new();
        for receipt in receipts {
            let Some(last_sequence) = self.find_message(receipt.id).map(|message| message.header.sequence) else {
                continue;
            };
            covered.extend(
                self.messages.extract_if(receipt.first_sequence.min(last_sequence)..=last_sequence, |_, _| true),
            );
        }
        let mut transitions =
            Vec::from_iter(covered.values().map(|message| message.create_transition(MessageState::Read)));
        if let Some((_, successor)) = covered.last_key_value() {
            transitions.extend(self.requeue_skipped_messages(successor));
        }
        transitions
    }

    fn find_message(&self, id: MessageId) -> Option<&Message> {
        self.messages.values().find(|message| message.header.id == id)
    }

    /// Queues the delivered predecessors of the confirmed `successor` that were not submitted after it.
    fn requeue_skipped_messages(&mut self, successor: &Message) -> Vec<Transition> {
        let is_skipped = |message: &&mut Message| {
            message.get_stage() == Some(Stage::Delivered)
                && message.iter_rounds().max() <= successor.iter_rounds().max()
        };
        let earlier = self.messages.range_mut(..successor.header.sequence).map(|(_, message)| message);
        earlier.filter(is_skipped).map(Message::requeue_all_fragments).collect()
    }

    /// Resends each completely submitted message whose timeout has ended in `round`.
    ///
    /// The timeout after [`MAX_RETENTION_RESENDS`] resends only suspends a delivered message, and each later one resends it.
    /// Silence does not show that it has expired: a peer that has read it may not have accepted the sender, or may have been
    /// offline in each of the sender's slots.
    pub fn apply_retention(&mut self, round: Round, timeouts: ResendTimeouts) -> Vec<Transition> {
        let mut transitions = Vec::new();
        for message in self.messages.values_mut() {
            if !message.has_timed_out(round, timeouts) {
                continue;
            }
            let was_suspended = message.is_suspended();
            message.retention_resend_count = message.retention_resend_count.saturating_add(1);
            if was_suspended || !message.is_backing_off() {
                transitions.push(message.requeue_all_fragments());
            }
        }
        transitions
    }

    /// Returns the outbox identifiers of the messages whose timeout has ended in `round`.
    pub fn list_overdue_messages(&self, round: Round, timeouts: ResendTimeouts) -> Vec<u64> {
        let messages = self.messages.values().filter(|message| message.has_timed_out(round, timeouts));
        messages.map(|message| message.outbox_id).collect()
    }

    /// Resets the timeouts of every message, and queues those that are backing off, because the peer has answered.
    pub fn resume_messages(&mut self) -> Vec<Transition> {
        let suspended = self.messages.values_mut().filter(|message| message.is_backing_off());
        let transitions = suspended.map(Message::requeue_all_fragments).collect();
        self.messages.values_mut().for_each(|message| message.retention_resend_count = 0);
        transitions
    }
}
