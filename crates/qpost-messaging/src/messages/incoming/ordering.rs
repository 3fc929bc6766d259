//! When a complete message is shown, and the gap that it reports.

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::Round;
use serde::{Deserialize, Serialize};

use super::{Action, ChunkSet, CompleteMessage, HistoryEntry, Incoming};
use crate::Watermark;
use crate::messages::id::MessageId;
use crate::messages::payload::{Header, Receipt};
use crate::messages::receipts::{RECEIPT_INTERVAL_ROUNDS, Receipts};
use crate::messages::sealing::Sealing;
use crate::rules::is_rule_enabled;

/// The messages that one poll has shown. Those that remain learn of them at its end, so that a poll takes linear time.
type ShownIds = BTreeSet<MessageId>;

/// A message that the caller must append to the inbox.
pub struct ShownMessage {
    /// The caller removes them.
    pub chunks: ChunkSet,
    /// The time at which it was queued, as its sender states it.
    pub sent_unix_millis: u64,
    /// The round in which its header was submitted.
    pub submission_round: Round,
    /// The round in which its header first left.
    pub first_round: Round,
    /// The number of unavailable messages directly before it.
    pub missing_count: u64,
}

/// How far the messages have been shown.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ShownPosition {
    pub highest_id: MessageId,
    /// The identifier and the time of writing of the latest message that was not late.
    pub latest: Option<(MessageId, u64)>,
    /// The sequence number of its successor.
    pub next_sequence: u64,
    /// The messages that were missing before one without a text. The next text that is not late reports them.
    pub unreported_missing_count: u64,
}

impl ShownPosition {
    /// The identifier alone does not decide this. A restore lowers the identifiers for good if the original's clock was fast.
    fn is_late(&self, id: MessageId, header: &Header) -> bool {
        self.latest.is_some_and(|(latest_id, millis)| id < latest_id && header.sent_unix_millis <= millis)
    }

    /// Advances past message `id` unless it is late, and returns whether it has.
    fn advance_past(&mut self, id: MessageId, header: &Header, has_gap: bool) -> bool {
        self.highest_id = self.highest_id.max(id);
        if self.is_late(id, header) && is_rule_enabled!(OmitGapOfLateMessage) {
            return false;
        }
        let missing_count = if has_gap { header.sequence.saturating_sub(self.next_sequence).max(1) } else { 0 };
        self.unreported_missing_count = self.unreported_missing_count.saturating_add(missing_count);
        (self.latest, self.next_sequence) = (Some((id, header.sent_unix_millis)), header.sequence.saturating_add(1));
        true
    }
}

/// A sender that is online resends within one retention period. A backlog may hold that resend.
pub fn has_timed_out(start_round: Round, watermark: Watermark) -> bool {
    let period_count = if watermark.lowest_pending_row.is_none() { 1 } else { 2 };
    let timeout_rounds =
        watermark.retention_rounds.saturating_mul(period_count).saturating_add(RECEIPT_INTERVAL_ROUNDS);
    watermark.round.saturating_sub(start_round) > timeout_rounds
}

impl CompleteMessage {
    fn find_missing_id(&self, shown_ids: &ShownIds) -> Option<MessageId> {
        self.header.missing_id.filter(|id| !shown_ids.contains(id))
    }
}

impl Incoming {
    /// Returns the number of complete texts from the first one on whose predecessor has not arrived.
    pub fn count_withheld_messages(&self) -> usize {
        let has_predecessor =
            |message: &&CompleteMessage| message.header.missing_id.is_none_or(|id| self.complete.contains_key(&id));
        let withheld = self.complete.values().skip_while(has_predecessor);
        withheld.filter(|message| message.sealing != Sealing::V1Tombstone).count()
    }

    /// Returns whether an unread cell can have a message that must precede message `id`.
    fn is_awaiting_cells(&self, id: MessageId, message: &CompleteMessage, has_gap: bool, watermark: Watermark) -> bool {
        if has_gap {
            let last_row = message.arrival.row.max(self.floor.row);
            return watermark.lowest_pending_row.is_some_and(|row| row <= last_row)
                && is_rule_enabled!(WaitForCellsAfterGap);
        }
        // A start is rarely a restore, so its first message waits only for the polls that are about to be sent.
        message.header.header.previous_id.map(MessageId::get_run_tag) != Some(id.get_run_tag())
            && watermark.lowest_scheduled_row.is_some_and(|row| row <= message.arrival.row)
            && is_rule_enabled!(WaitForCellsAfterStart)
    }

    /// Shows the messages that need not wait any longer, and discards the incomplete ones that have timed out.
    pub(in crate::messages) fn poll_messages(
        &mut self,
        watermark: Watermark,
        receipts: &mut Receipts,
    ) -> (Vec<ShownMessage>, Vec<Action>) {
        let (mut shown_ids, mut waiting_ids, mut is_blocked) = (ShownIds::new(), Vec::new(), false);
        let floor = if is_rule_enabled!(UseFloor) { self.floor.id } else { MessageId::default() };
        for id in self.list_in_order() {
            let message = &self.complete[&id];
            let missing_id = message.find_missing_id(&shown_ids);
            is_blocked |= self.is_awaiting_cells(id, message, missing_id.is_some(), watermark);
            let is_awaiting_resend = missing_id.is_some_and(|id| id >= floor) && is_rule_enabled!(WaitForResend);
            let is_overdue = has_timed_out(message.arrival.round, watermark) && is_rule_enabled!(ShowAfterTimeout);
            if is_overdue || !(is_blocked || is_awaiting_resend) {
                is_blocked = false;
                shown_ids.extend(waiting_ids.drain(..).chain([id]));
            } else if is_rule_enabled!(ShowEarlierMessagesFirst) {
                waiting_ids.push(id);
            }
        }
        let (messages, mut actions) = self.show_messages(&shown_ids, watermark.round, receipts);
        // Rows do not age during an outage, so a pending one can have the rest of a message at any time.
        if watermark.lowest_pending_row.is_none() {
            let expired = self.partial.extract_if(.., |_, message| {
                if !has_timed_out(message.arrival.round, watermark) {
                    return false;
                }
                message.arrival.round = watermark.round;
                std::mem::replace(&mut message.is_overdue, true)
            });
            actions.extend(expired.map(|(chunks, _)| Action::DiscardChunks(chunks)));
        }
        (messages, actions)
    }

    /// Shows all complete messages.
    pub(in crate::messages) fn handle_reveal(&mut self, receipts: &mut Receipts) -> (Vec<ShownMessage>, Vec<Action>) {
        let round = self.complete.values().map(|message| message.arrival.round).fold(0, Round::max);
        self.show_messages(&self.complete.keys().copied().collect(), round, receipts)
    }

    /// Returns the complete messages, sorted by identifier. If a restore has forked their chain, the branch that was submitted
    /// earlier goes first, because identifiers follow the clocks of two devices then.
    fn list_in_order(&self) -> Vec<MessageId> {
        // A later copy can have given a message a new header, but it first left no later than its successor. After a gap or a
        // cancellation, any message with a lower identifier can be a predecessor.
        let (mut rounds, mut max_round) = (BTreeMap::new(), Round::MAX);
        for (&id, CompleteMessage { header, .. }) in self.complete.iter().rev() {
            let mut round =
                if self.position.is_late(id, &header.header) { 0 } else { header.header.first_round.min(max_round) };
            let predecessor = header.missing_id.filter(|id| self.complete.contains_key(id));
            for id in [id].into_iter().chain(predecessor) {
                round = *rounds.entry(id).and_modify(|other| *other = round.min(*other)).or_insert(round);
            }
            if predecessor != header.missing_id || !header.header.cancelled_ids.is_empty() {
                max_round = round;
            }
        }
        let mut ids = Vec::from_iter(rounds.keys().copied());
        if is_rule_enabled!(OrderBranchesBySubmission) {
            ids.sort_by_key(|id| rounds[id]);
        }
        ids
    }

    fn show_messages(
        &mut self,
        shown_ids: &ShownIds,
        round: Round,
        receipts: &mut Receipts,
    ) -> (Vec<ShownMessage>, Vec<Action>) {
        let (mut messages, mut actions) = (Vec::new(), Vec::new());
        for id in self.list_in_order().into_iter().filter(|id| shown_ids.contains(id)) {
            let Some(message) = self.complete.remove(&id) else { continue };
            let (header, chunks) = (&message.header.header, ChunkSet { id, sealing: message.sealing });
            let follows_gap = message.find_missing_id(shown_ids).is_some();
            let is_in_order = self.position.advance_past(id, header, follows_gap);
            if message.sealing == Sealing::V1Tombstone {
                let entry = HistoryEntry::V1Tombstone { round: message.header.round };
                actions.extend([Action::DiscardChunks(chunks), Action::RecordHistory(id, entry)]);
                continue;
            }
            let missing_count =
                if is_in_order { std::mem::take(&mut self.position.unreported_missing_count) } else { 0 };
            let (sent_unix_millis, submission_round) = (header.sent_unix_millis, message.header.round.min(round));
            let first_round = header.first_round.min(message.header.round);
            messages.push(ShownMessage { chunks, sent_unix_millis, submission_round, first_round, missing_count });
            actions.push(Action::RecordHistory(id, HistoryEntry::Shown));
            receipts.queue_receipt(Receipt { id, follows_gap }, round);
        }
        let partial_headers = self.partial.values_mut().filter_map(|message| message.header.as_mut());
        for header in self.complete.values_mut().map(|message| &mut message.header).chain(partial_headers) {
            header.missing_id.take_if(|id| shown_ids.contains(id));
        }
        actions.extend(self.discard_duplicate_chunks(&messages));
        (messages, actions)
    }
}
