//! The conversion of a stored conversation.
//!
//! Texts keep their identifiers and the state of their cells, and are sealed when a part is next sent. Tombstones leave the
//! chain, and the message after each is sent again with a header that omits it.

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::{ClientId, Round, SubmissionId};
use serde::Deserialize;

use super::payload::{V1Header, V1Kind, V1Receipt, convert_floor};
use crate::messages::incoming::{CompleteMessage, Floor, PartialMessage, ReceivedHeader, ShownPosition};
use crate::messages::outgoing::ChainEnd;
use crate::messages::payload::{Header, Receipt};
use crate::messages::receipts::{MAX_RECEIPTS, REPEATED_RECEIPT_COUNT, Receipts};
use crate::messages::sealing::Layout;
use crate::messages::transmission::{Stage, Transmission};
use crate::messages::unconfirmed::{HeaderState, UnconfirmedMessage};
use crate::messages::{
    ChunkSet, Conversation, History, HistoryEntry, Incoming, MessageId, Outgoing, Sealing, Transition,
};
use crate::{Arrival, MessageState};

/// The outbox identifier of a message that the user had erased.
const ERASED_OUTBOX_ID: u64 = u64::MAX;
/// These releases stored no row count, so a delivered cell can be in any row.
const MAX_ROW_COUNT: u64 = u64::MAX;

#[derive(Clone, Copy, Deserialize)]
enum V1Stage {
    Submitted,
    Saved,
    Delivered,
}

#[derive(Deserialize)]
struct V1Message {
    outbox_id: u64,
    header: V1Header,
    /// `None` for a queued fragment.
    cells: Vec<Option<(V1Stage, Round)>>,
    timeout_count: u8,
}

#[derive(Default, Deserialize)]
struct V1Outgoing {
    next_sequence: u64,
    last_id: Option<u64>,
    /// By sequence number.
    messages: BTreeMap<u64, V1Message>,
}

#[derive(Deserialize)]
struct V1BufferedMessage {
    header: V1Header,
    /// Bit i is set if fragment i is stored.
    fragment_mask: u32,
    submission_round: Round,
    arrival_round: Round,
}

/// The fields that every release stored.
#[derive(Deserialize)]
pub struct V1Conversation {
    outgoing: V1Outgoing,
    buffered: BTreeMap<(u64, u64), V1BufferedMessage>,
    floor_sequence: u64,
    floor_round: Round,
    floor_row: u64,
    next_sequence: u64,
    latest_receipt: Option<V1Receipt>,
    duplicate_receipt: Option<V1Receipt>,
    receipt_due_round: Option<Round>,
    min_receipt_round: Round,
}

/// The fields that release 0.3.0 appended to a [`V1Conversation`].
#[derive(Default, Deserialize)]
pub struct V1Additions {
    highest_id: u64,
    unreported_missing_count: u64,
    overdue: BTreeMap<u64, V1BufferedMessage>,
    _is_late_receipt_unsent: bool,
    /// The deleted messages that have a sealed text, and the tombstones before them.
    sealed: V1Outgoing,
}

/// What other tables had of an unconfirmed message.
pub struct V1OutboxEntry {
    /// `None` if the message is deleted.
    pub state: Option<MessageState>,
    /// The length of the text.
    pub byte_count: usize,
    /// Whether it was queued again after it had been saved.
    pub was_requeued: bool,
    /// Whether it comes from a restored backup.
    pub is_restored: bool,
    /// By fragment index: the mailbox that has had a result for it, unless that is the first.
    pub mailboxes: BTreeMap<u8, ClientId>,
}

/// What the conversion needs from other tables.
pub struct V1Tables {
    /// The client's first mailbox.
    pub own_id: ClientId,
    /// The entries of [`V1Conversation::list_outbox_ids`].
    pub outbox: BTreeMap<u64, V1OutboxEntry>,
    /// By round, sequence number and fragment index: the mailbox of each submission to this peer without an outcome.
    pub pending_mailboxes: BTreeMap<(Round, u64, u16), ClientId>,
    /// The messages and tombstones that have been read.
    pub history: History,
    /// Whether the fragments of the unread messages are intact. Otherwise their sender must resend those.
    pub has_fragments: bool,
}

impl V1Conversation {
    /// Returns the outbox identifiers of the unconfirmed messages, including the deleted ones that have a sealed text.
    pub fn list_outbox_ids(&self, additions: &V1Additions) -> BTreeMap<u64, MessageId> {
        let messages = self.outgoing.messages.values().chain(additions.sealed.messages.values());
        let messages = messages.filter(|message| message.outbox_id != ERASED_OUTBOX_ID);
        messages.map(|message| (message.outbox_id, MessageId(message.header.id))).collect()
    }

    /// Returns the equivalent conversation, and the resends that the conversion causes.
    pub fn into_conversation(
        mut self,
        mut additions: V1Additions,
        tables: &V1Tables,
    ) -> (Conversation, Vec<Transition>) {
        self.outgoing.messages.append(&mut additions.sealed.messages);
        let (incoming, receipts) = (self.convert_incoming(&additions, tables), self.convert_receipts(tables));
        let (outgoing, transitions) = convert_outgoing(self.outgoing, tables);
        (Conversation { outgoing, incoming, receipts, ..Conversation::default() }, transitions)
    }

    fn convert_incoming(&self, additions: &V1Additions, tables: &V1Tables) -> Incoming {
        let messages = self.buffered.values().chain(additions.overdue.values());
        let floor_id = convert_floor(self.floor_sequence, messages.clone().map(|message| &message.header));
        let position = ShownPosition {
            highest_id: tables.history.keys().copied().fold(MessageId(additions.highest_id), MessageId::max),
            // Without the time of writing, only the identifier decides whether a message is late.
            latest: self.latest_receipt.map(|receipt| (MessageId(receipt.id), u64::MAX)),
            next_sequence: self.next_sequence,
            unreported_missing_count: additions.unreported_missing_count,
        };
        let floor = Floor { id: floor_id, submission_round: self.floor_round, row: self.floor_row };
        let mut incoming = Incoming { floor, position, ..Incoming::default() };
        for &V1BufferedMessage { header, fragment_mask, submission_round, arrival_round } in messages {
            let (id, kind, arrival) =
                (MessageId(header.id), header.kind, Arrival { round: arrival_round, row: self.floor_row });
            let missing_id = header.previous_id.map(MessageId).filter(|id| !tables.history.contains_key(id));
            let header =
                ReceivedHeader { header: header.to_header(submission_round), missing_id, round: submission_round };
            let (sealing, part_count) = match kind {
                V1Kind::Text { fragment_count } if tables.has_fragments => (Sealing::V1Text, u16::from(fragment_count)),
                V1Kind::Tombstone => (Sealing::V1Tombstone, 0),
                V1Kind::Text { .. } | V1Kind::FloorUpdate => continue,
            };
            let stored_indices = BTreeSet::from_iter((0..part_count).filter(|index| fragment_mask >> index & 1 == 1));
            if stored_indices.len() == usize::from(part_count) {
                incoming.complete.insert(id, CompleteMessage { header, sealing, arrival });
            } else {
                let (header, is_overdue) = (Some(header), false);
                let message =
                    PartialMessage { header, part_count, stored_indices, submission_round, arrival, is_overdue };
                incoming.partial.insert(ChunkSet { id, sealing }, message);
            }
        }
        incoming
    }

    /// Returns receipts for the latest messages, which the stored ones covered as ranges.
    fn convert_receipts(&self, tables: &V1Tables) -> Receipts {
        let (transmission, max_count) = match self.receipt_due_round {
            Some(_) => (Transmission::Queued, MAX_RECEIPTS),
            None => {
                let submission = SubmissionId { round: self.min_receipt_round, client: tables.own_id };
                let transmission = Transmission::Delivered { submission, row_count: MAX_ROW_COUNT };
                (transmission, REPEATED_RECEIPT_COUNT)
            }
        };
        let mut ids = BTreeSet::from_iter(tables.history.keys().copied().rev().take(max_count - 2));
        ids.extend(self.latest_receipt.iter().chain(&self.duplicate_receipt).map(|receipt| MessageId(receipt.id)));
        ids.retain(|id| tables.history.get(id) == Some(&HistoryEntry::Shown));
        let create_entry = |id| (Receipt { id, follows_gap: false }, transmission);
        let entries = ids.into_iter().map(create_entry).collect();
        Receipts { entries, due_round: self.receipt_due_round, min_due_round: self.min_receipt_round }
    }
}

fn convert_parts(message: &V1Message, tables: &V1Tables) -> Vec<Transmission> {
    let convert_cell = |(index, cell): (u8, &Option<(V1Stage, Round)>)| {
        let Some((stage, round)) = *cell else { return Transmission::Queued };
        let pending_mailbox = tables.pending_mailboxes.get(&(round, message.header.sequence, index.into()));
        let mailbox = pending_mailbox.or_else(|| tables.outbox.get(&message.outbox_id)?.mailboxes.get(&index));
        let submission = SubmissionId { round, client: *mailbox.unwrap_or(&tables.own_id) };
        match stage {
            V1Stage::Submitted => Transmission::Submitted(submission),
            V1Stage::Saved => Transmission::Saved(submission),
            V1Stage::Delivered => Transmission::Delivered { submission, row_count: MAX_ROW_COUNT },
        }
    };
    (0..=u8::MAX).zip(&message.cells).map(convert_cell).collect()
}

fn convert_message(message: &V1Message, header: Header, tables: &V1Tables) -> UnconfirmedMessage {
    let entry = tables.outbox.get(&message.outbox_id);
    let state = entry.and_then(|entry| entry.state);
    let mut converted = UnconfirmedMessage {
        outbox_id: state.map(|_| message.outbox_id),
        header: HeaderState::Sent(header),
        layout: Layout { sealing: Sealing::V1Text, byte_count: entry.map_or(0, |entry| entry.byte_count) },
        parts: convert_parts(message, tables),
        lost_parts: Vec::new(),
        reported_stage: Stage::Queued,
        was_saved: !state.is_some_and(MessageState::is_unsent)
            || entry.is_some_and(|entry| entry.was_requeued)
            || message.timeout_count > 0,
        timeout_count: message.timeout_count,
    };
    converted.reported_stage = converted.get_stage();
    converted
}

fn convert_outgoing(old: V1Outgoing, tables: &V1Tables) -> (Outgoing, Vec<Transition>) {
    let highest_id =
        MessageId(old.messages.values().map(|message| message.header.id).chain(old.last_id).fold(0, u64::max));
    let (mut outgoing, mut transitions) = (Outgoing { highest_id, ..Outgoing::default() }, Vec::new());
    // By tombstone: the nearest predecessor that is none.
    let mut predecessors = BTreeMap::new();
    let skip_tombstones = |predecessors: &BTreeMap<u64, Option<MessageId>>, id: Option<u64>| {
        id.and_then(|id| predecessors.get(&id).copied().unwrap_or(Some(MessageId(id))))
    };
    // No cell has completed the messages from this sequence number on, so their headers are not fixed yet.
    let is_unsent = |message: &&V1Message| {
        let state = tables.outbox.get(&message.outbox_id).and_then(|entry| entry.state);
        message.header.kind == V1Kind::Tombstone
            || (state == Some(MessageState::Queued) && matches!(message.cells.last(), Some(None)))
    };
    let (mut end_sequence, mut last_id) = (old.next_sequence, old.last_id);
    for message in old.messages.values().rev().take_while(is_unsent) {
        if last_id == Some(message.header.id) {
            (end_sequence, last_id) = (message.header.sequence, message.header.previous_id);
        }
    }
    let mut cancelled_ids = BTreeSet::new();
    for message in old.messages.values() {
        let V1Header { sequence, id, previous_id, kind, sent_unix_millis } = message.header;
        let follows_tombstone = previous_id.is_some_and(|id| predecessors.contains_key(&id));
        let header = Header {
            previous_id: skip_tombstones(&predecessors, previous_id),
            sequence: sequence.saturating_sub(predecessors.len() as u64),
            ..message.header.to_header(message.cells.iter().flatten().map(|&(_, round)| round).fold(0, Round::max))
        };
        match kind {
            V1Kind::Tombstone if sequence >= end_sequence => _ = cancelled_ids.insert(MessageId(id)),
            V1Kind::Tombstone => _ = predecessors.insert(id, header.previous_id),
            V1Kind::FloorUpdate => {}
            V1Kind::Text { .. } => {
                let (mut converted, entry) =
                    (convert_message(message, header, tables), tables.outbox.get(&message.outbox_id));
                if sequence >= end_sequence {
                    converted.header = match entry.is_some_and(|entry| entry.is_restored) {
                        true => HeaderState::Restored { sent_unix_millis },
                        false => HeaderState::Unsent { sent_unix_millis },
                    };
                } else if follows_tombstone {
                    transitions.extend(converted.requeue_parts());
                }
                // Without a text, it only keeps its successor waiting until its outcome is known.
                if entry.is_some() || converted.get_stage() < Stage::Delivered {
                    outgoing.messages.insert(MessageId(id), converted);
                }
            }
        }
    }
    let next_sequence = end_sequence.saturating_sub(predecessors.len() as u64);
    outgoing.chain_end = ChainEnd { last_id: skip_tombstones(&predecessors, last_id), next_sequence, cancelled_ids };
    (outgoing, transitions)
}
