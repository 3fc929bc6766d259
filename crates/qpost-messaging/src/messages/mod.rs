//! The messages with one peer: their order, cancellation, receipts and resends. docs/protocol/messages.md has the rules.
//!
//! A [`Conversation`] is a state machine. Its `handle_*` methods take events, and its `poll_*` methods return what is due. It
//! holds only the messages that are on their way. The caller stores texts, chunks and the history, and passes in those that
//! an event names.

mod compression;
mod content;
pub mod files;
mod group_streams;
mod id;
mod incoming;
mod kem;
mod outgoing;
mod payload;
mod receipts;
mod resend_timeouts;
mod sealing;
#[cfg(test)]
mod tests;
mod timer;
mod transmission;
mod unconfirmed;
pub mod v1;

use std::collections::BTreeMap;

use qpost_protocol::contact::Contact;
use qpost_protocol::{Round, SubmissionId};
use serde::{Deserialize, Serialize};

pub use content::{CompressedContent, Content, Message};
pub use group_streams::{GroupText, QueuedText};
pub use id::MessageId;
pub use incoming::{Action, ChunkSet, History, HistoryEntry, Incoming, ShownMessage};
pub use outgoing::{CancelScope, Cancellation, IdleMessage, IdleScope, Outgoing, Progress};
pub use payload::{CHUNK_BYTES, MAX_NOTICE_BYTES, MAX_PAYLOAD_BYTES, Payload};
pub use resend_timeouts::ResendTimeouts;
pub use sealing::{EncapsulatedKey, SealedMessage, Sealing};
pub use timer::{MIN_LIFETIME_SECONDS, RoundTimes, SettingHistory, TimerSetting};
pub use transmission::Transmission;
pub use unconfirmed::{Transition, TransitionKind};

use crate::envelope::MessageSecret;
use crate::{Arrival, CellOutcome, Watermark};
use files::{FileAction, FileChunk, FileHistory, FileItem, Files};
use payload::SenderState;
use receipts::Receipts;

/// The payload of a cell of any release.
pub struct ReceivedPayload {
    payload: Payload,
    /// Whether it shows that its sender has accepted the recipient. Release 0.1.0 answered everybody.
    pub is_answer: bool,
    /// Releases up to 0.3.0 stated a sequence number, from which only a lower bound of the floor follows. A notice has none.
    is_floor_exact: bool,
}

impl ReceivedPayload {
    /// Returns the payload that `sender` has encoded as `bytes`, if it is well-formed.
    pub fn from_bytes(bytes: &[u8], secret: &MessageSecret, sender: &Contact) -> Option<Self> {
        match bytes.strip_prefix(&payload::VERSION_MARKER) {
            Some(bytes) => {
                let payload = Payload::from_notice_bytes(bytes).or_else(|| Payload::from_versioned_bytes(bytes))?;
                Some(Self { is_answer: true, is_floor_exact: payload.notice.is_empty(), payload })
            }
            None => v1::convert_payload(bytes, secret, sender),
        }
    }

    /// Returns the round of its first submission.
    pub fn get_round(&self) -> Round {
        self.payload.round
    }

    /// Returns the [notice of a group](crate::groups::Notice), which is empty unless the payload has nothing else.
    pub fn get_notice(&self) -> &[u8] {
        &self.payload.notice
    }

    /// Returns the setting that its sender had, if it states that.
    pub fn find_timer_setting(&self) -> Option<TimerSetting> {
        self.payload.sender_state.as_ref().map(|state| state.timer)
    }

    /// Returns the settings that it states from before [`Self::find_timer_setting`], oldest first.
    pub fn get_earlier_settings(&self) -> &[TimerSetting] {
        &self.payload.earlier_settings
    }

    /// Iterates over the identifier of each part.
    pub fn iter_part_ids(&self) -> impl Iterator<Item = MessageId> {
        self.payload.parts.iter().map(|part| part.id)
    }

    /// Iterates over the identifier of each part, and over the original one of each released part.
    pub fn iter_part_and_original_ids(&self) -> impl Iterator<Item = MessageId> {
        self.iter_part_ids().chain(self.payload.parts.iter().filter_map(|part| part.sealing.find_original_id()))
    }

    /// Iterates over the messages that its receipts name.
    pub fn iter_receipt_ids(&self) -> impl Iterator<Item = MessageId> {
        self.payload.receipts.iter().map(|receipt| receipt.id)
    }

    /// Iterates over the files of which the peer needs no further chunk, each with its final state.
    pub fn iter_finished_files(&self) -> impl Iterator<Item = (MessageId, crate::MessageState)> {
        self.payload.file_items.iter().filter_map(FileItem::find_final_state)
    }

    /// Iterates over the files whose entries [`Conversation::handle_file_items`] needs.
    pub fn iter_file_ids(&self) -> impl Iterator<Item = MessageId> {
        self.payload.file_items.iter().filter_map(FileItem::find_incoming_id)
    }

    /// Iterates over the identifier of each part, with the number of parts of its message.
    pub fn iter_part_counts(&self) -> impl Iterator<Item = (MessageId, u16)> {
        self.payload.parts.iter().map(|part| (part.id, part.count))
    }

    /// Iterates over the index of each chunk of a file.
    pub fn iter_chunk_indices(&self) -> impl Iterator<Item = u8> {
        self.payload.file_items.iter().filter_map(|item| match item {
            FileItem::Chunk(chunk) => Some(chunk.index),
            _ => None,
        })
    }

    /// Drops the chunks of files. The answer to their sender's next query reports them as missing.
    pub fn discard_file_chunks(&mut self) {
        self.payload.file_items.retain(|item| !matches!(item, FileItem::Chunk(_)));
    }

    /// Iterates over the identifiers whose entries of the history [`Conversation::handle_payload`] needs.
    pub fn iter_named_ids(&self) -> impl Iterator<Item = MessageId> {
        self.iter_part_ids().chain(self.payload.parts.iter().filter_map(|part| part.header.as_ref()?.previous_id))
    }
}

/// Both directions of a pair.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Conversation {
    /// The messages to the peer.
    pub outgoing: Outgoing,
    /// The messages from the peer.
    pub incoming: Incoming,
    receipts: Receipts,
    /// The files of the messages.
    pub files: Files,
}

impl Conversation {
    /// Returns whether the receipts may take a cell of their own in `round`.
    pub fn is_receipt_due(&self, round: Round) -> bool {
        self.receipts.due_round.is_some_and(|due_round| due_round <= round)
            || (self.files.incoming.has_queued_reply() && self.receipts.min_due_round <= round)
    }

    /// Calls [`Self::poll_payload_with_chunk`] without a chunk or a timer.
    pub fn poll_payload(
        &mut self,
        submission: SubmissionId,
        sealed_messages: &BTreeMap<MessageId, SealedMessage>,
    ) -> Payload {
        self.poll_payload_with_chunk(submission, sealed_messages, None, (TimerSetting::default(), Vec::new()), &[])
    }

    /// Returns the payload of `submission`: as many of the first queued parts as fit, then of the file items, the list of the files
    /// with `timer`, and then the receipts. `sealed_messages` must leave [`Outgoing::poll_required_message`] no result. `chunk` is that of
    /// [`files::OutgoingFiles::find_next_chunk`].
    ///
    /// A receipt leaves only together with `timer` and all `earlier_settings`. Its recipient decides the lifetime of the text then,
    /// and may not have read their notices.
    pub fn poll_payload_with_chunk(
        &mut self,
        submission: SubmissionId,
        sealed_messages: &BTreeMap<MessageId, SealedMessage>,
        chunk: Option<FileChunk>,
        (timer, earlier_settings): (TimerSetting, Vec<TimerSetting>),
        held_file_ids: &[MessageId],
    ) -> Payload {
        let parts = self.outgoing.poll_parts(submission, sealed_messages);
        parts.iter().for_each(|part| self.files.outgoing.handle_sent_part(part.id));
        let mut payload =
            Payload { round: submission.round, floor: self.outgoing.get_floor(), parts, ..Payload::default() };
        // No chunk precedes its caption.
        let chunk = chunk.filter(|_| !self.outgoing.has_queued_part());
        payload.file_items = self.files.poll_items(submission, chunk, payload.count_free_file_bytes());
        payload.add_sender_state(SenderState { transfers: self.files.outgoing.list_transfers(held_file_ids), timer });
        let is_standalone = payload.list_part_keys().is_empty();
        payload.earlier_settings = earlier_settings;
        let lacks_timer = payload.sender_state.is_none() && timer != TimerSetting::default();
        let max_count = if lacks_timer { 0 } else { payload.count_fitting_receipts() };
        let receipts = self.receipts.poll_receipts(submission, max_count, is_standalone);
        if receipts.is_empty() {
            payload.earlier_settings.clear();
        }
        Payload { receipts, ..payload }
    }

    /// Records what became of `submission`.
    pub fn handle_outcome(&mut self, submission: SubmissionId, outcome: CellOutcome) -> Vec<Transition> {
        self.receipts.handle_outcome(submission, outcome);
        self.files.handle_outcome(submission, outcome);
        self.outgoing.handle_outcome(submission, outcome)
    }

    /// Applies and removes the file items of `received`.
    pub fn handle_file_items(
        &mut self,
        received: &mut ReceivedPayload,
        arrival: Arrival,
        history: &FileHistory,
    ) -> (Vec<Transition>, Vec<FileAction>) {
        if let Some(SenderState { transfers, .. }) = received.payload.sender_state.clone() {
            self.files.incoming.handle_transfer_list(transfers, received.payload.round, arrival);
        }
        let items = std::mem::take(&mut received.payload.file_items);
        self.files.handle_items(items, received.payload.round, arrival, history)
    }

    /// Stops sending the deleted messages and files.
    pub fn abandon_deleted_messages(&mut self) {
        self.outgoing.abandon_deleted_messages();
        self.files.outgoing.abandon_deleted_files();
    }

    /// Applies the receipts of `received`, and records its parts. Payloads may repeat, and come in any order.
    pub fn handle_payload(
        &mut self,
        received: ReceivedPayload,
        arrival: Arrival,
        history: &History,
    ) -> (Vec<Transition>, Vec<Action>) {
        for receipt in &received.payload.receipts {
            self.files.outgoing.handle_caption_receipt(receipt.id, arrival.round);
        }
        let mut transitions = self.outgoing.handle_receipts(&received.payload.receipts);
        if received.is_answer {
            transitions.extend(self.outgoing.handle_answer());
        }
        self.incoming.handle_floor(&received.payload, received.is_floor_exact, arrival);
        (transitions, self.incoming.handle_payload(received.payload, arrival, history, &mut self.receipts))
    }

    /// Queues every message and receipt again, because the peer could not decrypt a cell.
    pub fn handle_session_request(&mut self, round: Round) -> Vec<Transition> {
        self.receipts.handle_session_request(round);
        self.files.handle_session_request();
        self.outgoing.handle_session_request()
    }

    /// Queues the messages and receipts again that can have been in a row from `first_lost_row` on.
    pub fn handle_rollback(&mut self, first_lost_row: u64) -> Vec<Transition> {
        self.receipts.handle_rollback(first_lost_row);
        self.files.handle_rollback(first_lost_row);
        self.outgoing.handle_rollback(first_lost_row)
    }

    /// Shows each complete message that need not wait any longer. The caller polls in each round while
    /// [`Incoming::has_messages`].
    pub fn poll_messages(&mut self, watermark: Watermark) -> (Vec<ShownMessage>, Vec<Action>) {
        self.incoming.poll_messages(watermark, &mut self.receipts)
    }

    /// Shows all complete messages, because the user does not want to wait for their predecessors.
    pub fn handle_reveal(&mut self) -> (Vec<ShownMessage>, Vec<Action>) {
        self.incoming.handle_reveal(&mut self.receipts)
    }
}
