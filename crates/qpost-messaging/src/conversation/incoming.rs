//! Reassembly and ordering of the messages from one peer, and the receipts for them.

use std::collections::BTreeMap;

use qpost_protocol::Round;
use qpost_protocol::codec::deserialize_appended_field;
use serde::{Deserialize, Serialize};

use super::{
    FLOOR_UPDATE_FRAGMENT_COUNT, Fragment, MessageHeader, MessageId, Payload, Receipt, TOMBSTONE_FRAGMENT_COUNT,
};

/// The rounds for which a receipt waits for a reply that can carry it.
const RECEIPT_DELAY_ROUNDS: u64 = 4;
/// The least distance between two cells to one peer that carry only receipts.
const RECEIPT_INTERVAL_ROUNDS: u64 = 16;
/// The most messages of one peer that wait for a fragment or a predecessor. Further ones get no receipt.
const MAX_BUFFERED_MESSAGES: usize = 1 << 16;
/// The bit of a `fragment_mask` that records a floor update.
const ABANDONED_BIT: u32 = 1 << 31;

/// When and where a cell was fetched.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Arrival {
    /// The round of the fetch.
    pub round: Round,
    /// The dropbox row.
    pub row: u64,
}

/// What decides whether a missing message can still arrive.
#[derive(Clone, Copy)]
pub struct Watermark {
    /// The current round.
    pub round: Round,
    /// The retention period, with the outages during which the oldest retained row has not aged.
    pub retention_rounds: u64,
    /// The lowest dropbox row in which a cell for this client is still to be polled.
    pub lowest_pending_row: Option<u64>,
    /// The same, without the cells that wait for an index search, are outside the window or did not decrypt.
    pub lowest_scheduled_row: Option<u64>,
}

/// What the caller must do with the stored fragments of a message.
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Step {
    /// Append the message to the inbox, and `receipt` to the history.
    Read { header: MessageHeader, receipt: Receipt, missing_count: u64 },
    /// Nothing. The message is overdue, and its successors no longer wait for it.
    Keep,
    /// Delete the fragments, because the rest of the message will not arrive.
    Discard(MessageHeader),
    /// Delete the fragments, because the sender has cancelled the message, and append `receipt` to the history.
    /// `submission_round` is that of the tombstone.
    Cancel { receipt: Receipt, submission_round: Round },
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct BufferedMessage {
    header: MessageHeader,
    /// Bit i is set once fragment i is stored.
    fragment_mask: u32,
    /// The submission round of the first fragment that arrived, or of the tombstone.
    submission_round: Round,
    last_arrival_round: Round,
}

impl BufferedMessage {
    /// A sender that is online resends after one retention period. A backlog may hold that resend.
    fn has_timed_out(&self, watermark: Watermark) -> bool {
        let period_count = if watermark.lowest_pending_row.is_none() { 1 } else { 2 };
        let timeout_rounds =
            watermark.retention_rounds.saturating_mul(period_count).saturating_add(RECEIPT_INTERVAL_ROUNDS);
        watermark.round.saturating_sub(self.last_arrival_round) > timeout_rounds
    }

    fn is_complete(&self) -> bool {
        (self.fragment_mask & !ABANDONED_BIT).count_ones() == u32::from(self.header.fragment_count)
    }
}

/// The peer's latest statement of the lowest sequence number that it may still send.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Floor {
    sequence: u64,
    submission_round: Round,
    /// The row of the first cell that stated `sequence`. The sender raises its floor only past messages whose
    /// outcome it knows, so those were committed before that cell, or are overdue. Sealed resends follow it in their order, so
    /// each unread fragment or tombstone up to `sequence` raises the row.
    row: u64,
}

/// The receiving half of a conversation. The caller keeps the history: the [`Receipt`] of every
/// message that has been read.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Incoming {
    buffered: BTreeMap<(u64, MessageId), BufferedMessage>,
    floor: Floor,
    next_sequence: u64,
    latest_receipt: Option<Receipt>,
    duplicate_receipt: Option<Receipt>,
    receipt_due_round: Option<Round>,
    next_receipt_round: Round,
    /// The highest identifier that has been read.
    #[serde(deserialize_with = "deserialize_appended_field")]
    highest_id: MessageId,
    /// The messages that were missing before a tombstone. The next message reports them.
    #[serde(deserialize_with = "deserialize_appended_field")]
    unreported_missing_count: u64,
    /// The incomplete messages for which no successor waits any more. Their fragments are kept for a second timeout, because
    /// the sender can submit the last one at the end of the first, and a saved cell can wait for a retention period.
    #[serde(deserialize_with = "deserialize_appended_field")]
    overdue: BTreeMap<MessageId, BufferedMessage>,
    /// Whether `duplicate_receipt` is that of a late message, and no cell has carried it. No duplicate replaces it then.
    #[serde(deserialize_with = "deserialize_appended_field")]
    is_late_receipt_unsent: bool,
}

impl Incoming {
    /// Renumbers the dropbox rows that the conversation refers to.
    pub fn convert_rows(&mut self, convert_row: impl Fn(u64) -> u64) {
        self.floor.row = convert_row(self.floor.row);
    }

    /// Returns the highest identifier that has been read. Releases up to 0.2.0 stored only the latest.
    pub fn get_highest_id(&self) -> MessageId {
        self.highest_id.max(self.latest_receipt.map_or(0, |receipt| receipt.id))
    }

    /// Returns whether a message waits for a fragment or a predecessor.
    pub fn is_blocked(&self) -> bool {
        !self.buffered.is_empty()
    }

    /// Returns whether [`Self::take_step`] can have a step without a further payload.
    pub fn has_timeouts(&self) -> bool {
        self.is_blocked() || !self.overdue.is_empty()
    }

    /// Returns the round from which the receipts may take a cell of their own.
    pub fn get_receipt_due_round(&self) -> Option<Round> {
        self.receipt_due_round
    }

    /// Records a well-formed `payload`, and returns those of its fragments that the caller must store.
    pub fn record_payload<'a, E>(
        &mut self,
        payload: &'a Payload,
        arrival: Arrival,
        find_in_history: impl Fn(MessageId) -> Result<Option<Receipt>, E>,
    ) -> Result<Vec<&'a Fragment>, E> {
        if payload.round >= self.floor.submission_round {
            let row = if payload.floor == self.floor.sequence { self.floor.row } else { arrival.row };
            self.floor = Floor { sequence: payload.floor, submission_round: payload.round, row };
        }
        let (mut new_fragments, mut duplicate_run) = (Vec::new(), None);
        for fragment in &payload.fragments {
            if let Some(receipt) = find_in_history(fragment.header.id)? {
                // The peer lacks the receipt. If it was restored, it does not know the latest message either.
                // The cell's first unbroken run is confirmed, because the latest receipt covers only the last run.
                if *duplicate_run.get_or_insert(receipt.first_sequence) == receipt.first_sequence
                    && !self.is_late_receipt_unsent
                {
                    self.duplicate_receipt = Some(receipt);
                }
                self.schedule_receipts(arrival.round);
            } else {
                if fragment.header.sequence <= self.floor.sequence {
                    self.floor.row = self.floor.row.max(arrival.row);
                }
                new_fragments.extend(self.buffer_fragment(fragment, payload.round, arrival).then_some(fragment));
            }
        }
        Ok(new_fragments)
    }

    /// Returns whether `fragment` is a new part of a text.
    fn buffer_fragment(&mut self, fragment: &Fragment, submission_round: Round, arrival: Arrival) -> bool {
        // A message has two sequence numbers if only one of a restored sender and its original cancels a predecessor.
        let key = self.buffered.keys().rev().copied().find(|key| key.1 == fragment.header.id);
        let key = key.unwrap_or((fragment.header.sequence, fragment.header.id));
        let header = &MessageHeader { sequence: key.0, ..fragment.header };
        let is_awaited = header.sequence == self.next_sequence && self.buffered.len() == MAX_BUFFERED_MESSAGES;
        if self.buffered.len() >= MAX_BUFFERED_MESSAGES && !is_awaited && !self.buffered.contains_key(&key) {
            return false;
        }
        let mut new_message =
            BufferedMessage { header: *header, fragment_mask: 0, submission_round, last_arrival_round: arrival.round };
        if let Some(overdue) = self.overdue.remove(&header.id) {
            let header = MessageHeader { sequence: key.0, ..overdue.header };
            new_message = BufferedMessage { header, last_arrival_round: arrival.round, ..overdue };
        }
        let message = self.buffered.entry(key).or_insert(new_message);
        if header.fragment_count == FLOOR_UPDATE_FRAGMENT_COUNT {
            message.fragment_mask |= ABANDONED_BIT;
            self.floor.row = self.floor.row.max(arrival.row);
            return false;
        }
        if message.header.fragment_count == FLOOR_UPDATE_FRAGMENT_COUNT {
            (message.header, message.submission_round) = (*header, submission_round);
        }
        if header.fragment_count == TOMBSTONE_FRAGMENT_COUNT {
            if !message.is_complete() && submission_round >= message.submission_round {
                (message.header, message.fragment_mask, message.submission_round) = (*header, 0, submission_round);
            }
            return false;
        }
        // Only a sender that is restored from before the cancellation submits the text after its tombstone.
        if message.header.fragment_count == TOMBSTONE_FRAGMENT_COUNT && submission_round > message.submission_round {
            (message.header, message.submission_round) = (*header, submission_round);
        }
        if (MessageHeader { previous_id: header.previous_id, ..message.header }) != *header {
            return false;
        }
        // If the sender has cancelled the predecessor, it names an earlier one.
        message.header.previous_id = message.header.previous_id.min(header.previous_id);
        message.last_arrival_round = arrival.round;
        let is_new = message.fragment_mask >> fragment.index & 1 == 0;
        message.fragment_mask |= 1 << fragment.index;
        is_new
    }

    /// Removes the next message that is readable or can never be completed. The caller applies the
    /// step, and calls again until the result is `None`.
    pub fn take_step<E>(
        &mut self,
        watermark: Watermark,
        find_in_history: impl Fn(MessageId) -> Result<Option<Receipt>, E>,
    ) -> Result<Option<Step>, E> {
        if watermark.lowest_pending_row.is_none()
            && let Some((_, message)) =
                self.overdue.extract_if(.., |_, message| message.has_timed_out(watermark)).next()
        {
            return Ok(Some(Step::Discard(message.header)));
        }
        // Several messages are readable only if a restore has forked the chain. The older branch goes first.
        let mut readable = Vec::new();
        for &BufferedMessage { header, submission_round, .. } in
            self.buffered.values().filter(|message| message.is_complete())
        {
            let first_sequence = match header.previous_id {
                None => Some(header.sequence),
                Some(id) if self.buffered.contains_key(&(header.sequence.wrapping_sub(1), id)) => None,
                Some(id) => find_in_history(id)?.map(|receipt| receipt.first_sequence),
            };
            readable.extend(first_sequence.map(|first_sequence| (submission_round, header, first_sequence)));
        }
        let (header, first_sequence) = match readable.into_iter().min_by_key(|&(round, ..)| round) {
            Some((_, header, first_sequence)) => (header, Some(first_sequence)),
            None if let Some(header) = self.find_message_after_gap(watermark) => (header, None),
            // An overdue fragment can still be committed, so only a timeout stops the wait for it.
            None => match self.buffered.values().next().filter(|first| first.has_timed_out(watermark)) {
                None => return Ok(None),
                Some(first) if first.is_complete() => (first.header, None),
                // Rows do not age during an outage, so a pending one can have the rest of the message at any time.
                Some(_) if watermark.lowest_pending_row.is_some() => {
                    let successor = self.buffered.values().find(|message| message.is_complete());
                    let Some(successor) = successor.filter(|message| message.has_timed_out(watermark)) else {
                        return Ok(None);
                    };
                    (successor.header, None)
                }
                Some(first) => {
                    let (header, message) =
                        (first.header, BufferedMessage { last_arrival_round: watermark.round, ..first.clone() });
                    self.buffered.remove(&(header.sequence, header.id));
                    if self.overdue.len() >= MAX_BUFFERED_MESSAGES {
                        return Ok(Some(Step::Discard(header)));
                    }
                    self.overdue.insert(header.id, message);
                    return Ok(Some(Step::Keep));
                }
            },
        };
        let (header, first_sequence) = match self.find_orphan(header) {
            Some(orphan) => (orphan, None),
            None => (header, first_sequence),
        };
        let missing_count = first_sequence.map_or(header.sequence.saturating_sub(self.next_sequence).max(1), |_| 0);
        Ok(Some(self.read_message(header, first_sequence.unwrap_or(header.sequence), missing_count, watermark.round)))
    }

    /// Returns the first complete message that was queued before `next`, but has a higher sequence number. Its sender
    /// has been restored without it, so its missing predecessor is never resent, and it must not wait behind `next`.
    fn find_orphan(&self, next: MessageHeader) -> Option<MessageHeader> {
        let later = self.buffered.range((next.sequence.checked_add(1)?, 0)..).map(|(_, message)| message);
        let mut headers = later.filter(|message| message.is_complete()).map(|message| message.header);
        headers.find(|header| header.id >> 32 < next.id >> 32)
    }

    /// Returns the first complete message if the sender resends none of its missing predecessors, and no row before that
    /// statement is left to read.
    fn find_message_after_gap(&self, watermark: Watermark) -> Option<MessageHeader> {
        let header = self.buffered.values().find(|message| message.is_complete())?.header;
        let find_abandoned_predecessor = |header: &MessageHeader| {
            let message = self.buffered.get(&(header.sequence.checked_sub(1)?, header.previous_id?))?;
            (message.fragment_mask & ABANDONED_BIT != 0).then_some(message.header)
        };
        let first_sequence = std::iter::successors(Some(header), find_abandoned_predecessor).last()?.sequence;
        let is_final = first_sequence.saturating_sub(1) < self.floor.sequence
            || (first_sequence < header.sequence && first_sequence <= self.next_sequence);
        (is_final && watermark.lowest_pending_row.is_none_or(|row| row > self.floor.row)).then_some(header)
    }

    fn read_message(&mut self, header: MessageHeader, first_sequence: u64, missing_count: u64, round: Round) -> Step {
        let message = self.buffered.remove(&(header.sequence, header.id));
        // The number falls after a restore of the sender, but not for a late message.
        let min_sequence = if header.id < self.highest_id { self.next_sequence } else { 0 };
        self.next_sequence = header.sequence.saturating_add(1).max(min_sequence);
        self.highest_id = self.highest_id.max(header.id);
        let receipt = Receipt { id: header.id, first_sequence };
        // The receipt of a later run makes the sender repeat what it skips. That of a late message has no such effect.
        match self.latest_receipt {
            Some(latest) if header.id < latest.id && header.sequence < latest.first_sequence => {
                (self.duplicate_receipt, self.is_late_receipt_unsent) = (Some(receipt), true)
            }
            _ => self.latest_receipt = Some(receipt),
        }
        self.schedule_receipts(round);
        self.unreported_missing_count = self.unreported_missing_count.saturating_add(missing_count);
        if header.fragment_count == TOMBSTONE_FRAGMENT_COUNT {
            return Step::Cancel { receipt, submission_round: message.map_or(0, |message| message.submission_round) };
        }
        Step::Read { header, receipt, missing_count: std::mem::take(&mut self.unreported_missing_count) }
    }

    fn schedule_receipts(&mut self, round: Round) {
        self.receipt_due_round.get_or_insert(self.next_receipt_round.max(round.saturating_add(RECEIPT_DELAY_ROUNDS)));
    }

    /// Returns the receipts for a cell of `round`. `is_standalone` states that it has no fragment.
    pub(super) fn take_receipts(&mut self, round: Round, is_standalone: bool) -> [Option<Receipt>; 2] {
        (self.receipt_due_round, self.is_late_receipt_unsent) = (None, false);
        if is_standalone {
            self.next_receipt_round = round.saturating_add(RECEIPT_INTERVAL_ROUNDS);
        }
        [self.latest_receipt, self.duplicate_receipt]
    }

    pub(super) fn has_receipt(&self) -> bool {
        self.latest_receipt.is_some()
    }

    /// Makes the receipts due at once, because their submission in `round` failed.
    pub(super) fn repeat_receipts(&mut self, round: Round) {
        self.receipt_due_round = Some(round);
    }
}
