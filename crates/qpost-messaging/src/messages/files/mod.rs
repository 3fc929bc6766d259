//! The files that two peers exchange. docs/protocol/files.md has the rules.
//!
//! An ordinary message, the *caption*, has a file's [`FileManifest`]. The file's chunks follow in no order, and only in space
//! that no text needs. The caller stores the chunks, and a [`FileEntry`] for each caption that it has shown.

mod manifest;
mod name;
mod receiving;
mod sending;
#[cfg(test)]
mod tests;
mod transfer_list;

use std::collections::BTreeSet;

use qpost_protocol::codec::encode;
use qpost_protocol::{Round, SubmissionId};
use serde::{Deserialize, Serialize};

pub use manifest::{EncryptedFile, FileManifest, MAX_FILE_BYTES};
pub(super) use name::MAX_NAME_BYTES;
pub use name::sanitize_file_name;
pub use receiving::{FileAction, FileEntry, FileHistory, IncomingFiles, PartialProgress};
pub use sending::{FileProgress, MAX_UNCONFIRMED_CHUNKS, OutgoingFiles, Transfer};
pub use transfer_list::TransferList;

use super::id::MessageId;
use super::payload::CHUNK_BYTES;
use super::transmission::Transmission;
use super::unconfirmed::Transition;
use crate::{Arrival, CellOutcome, MessageState};
pub use manifest::MAX_CHUNK_COUNT;

/// A piece of an encrypted file.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct FileChunk {
    /// The identifier of the caption.
    pub id: MessageId,
    /// Counts from 0.
    pub index: u8,
    /// At most [`CHUNK_BYTES`].
    pub bytes: Vec<u8>,
}

/// What a payload states about a file. The first three come from its sender.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum FileItem {
    Chunk(FileChunk),
    /// Requests a `Receipt`, or a `Report` with `round`.
    Query {
        id: MessageId,
        round: Round,
    },
    /// The user has cancelled the file.
    Abort(MessageId),
    /// The recipient has had the complete file.
    Receipt(MessageId),
    /// The recipient has read all cells up to the query of `query_round`, and has only `stored_indices`.
    Report {
        id: MessageId,
        query_round: Round,
        stored_indices: BTreeSet<u8>,
        has_caption: bool,
    },
    /// The recipient needs no further chunk, although it has never had the file.
    Refusal(MessageId),
}

impl FileItem {
    pub fn is_well_formed(&self) -> bool {
        match self {
            Self::Chunk(chunk) => chunk.index < MAX_CHUNK_COUNT && chunk.bytes.len() <= CHUNK_BYTES,
            Self::Report { stored_indices, .. } => stored_indices.last().is_none_or(|&index| index < MAX_CHUNK_COUNT),
            Self::Query { .. } | Self::Abort(_) | Self::Receipt(_) | Self::Refusal(_) => true,
        }
    }

    /// Returns the identifier if the item comes from the file's sender.
    pub fn find_incoming_id(&self) -> Option<MessageId> {
        match *self {
            Self::Chunk(FileChunk { id, .. }) | Self::Query { id, .. } | Self::Abort(id) => Some(id),
            Self::Receipt(_) | Self::Report { .. } | Self::Refusal(_) => None,
        }
    }

    /// Returns the identifier and the resulting state if the item ends a transfer.
    pub fn find_final_state(&self) -> Option<(MessageId, MessageState)> {
        match *self {
            Self::Receipt(id) => Some((id, MessageState::Read)),
            Self::Refusal(id) => Some((id, MessageState::Expired)),
            _ => None,
        }
    }
}

/// The items of one payload.
struct ItemList {
    items: Vec<FileItem>,
    free_bytes: usize,
}

impl ItemList {
    /// Appends `item` if it fits, and returns whether it did.
    fn try_push_item(&mut self, item: FileItem) -> bool {
        let Some(free_bytes) = self.free_bytes.checked_sub(encode(&item).len()) else { return false };
        self.free_bytes = free_bytes;
        self.items.push(item);
        true
    }
}

/// The transfers in both directions of a pair.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Files {
    /// The files to the peer.
    pub outgoing: OutgoingFiles,
    /// The files from the peer.
    pub incoming: IncomingFiles,
}

impl Files {
    /// Returns the items of `submission`, whose encodings have at most `free_bytes`.
    pub(super) fn poll_items(
        &mut self,
        submission: SubmissionId,
        chunk: Option<FileChunk>,
        free_bytes: usize,
    ) -> Vec<FileItem> {
        let mut list = ItemList { items: Vec::new(), free_bytes };
        self.incoming.poll_replies(submission, &mut list);
        self.outgoing.poll_items(submission, chunk, &mut list);
        list.items
    }

    /// Applies the `items` of a payload that was first submitted in `round`.
    pub(super) fn handle_items(
        &mut self,
        items: Vec<FileItem>,
        round: Round,
        arrival: Arrival,
        history: &FileHistory,
    ) -> (Vec<Transition>, Vec<FileAction>) {
        let (mut transitions, mut actions, mut history) = (Vec::new(), Vec::new(), history.clone());
        for item in items {
            match item {
                FileItem::Receipt(_) | FileItem::Refusal(_) => transitions
                    .extend(item.find_final_state().and_then(|(id, state)| self.outgoing.finish_file(id, state))),
                FileItem::Report { id, query_round, stored_indices, has_caption } => {
                    transitions.extend(self.outgoing.handle_report(id, query_round, &stored_indices, has_caption))
                }
                item => self.incoming.handle_item(item, round, arrival, &mut history, &mut actions),
            }
        }
        self.outgoing.handle_answer();
        (transitions, actions)
    }

    pub(super) fn handle_outcome(&mut self, submission: SubmissionId, outcome: CellOutcome) {
        let transmissions = self.outgoing.iter_transmissions_mut().chain(self.incoming.iter_transmissions_mut());
        transmissions.for_each(|transmission| *transmission = transmission.apply_outcome(submission, outcome));
    }

    /// Repeats the replies and aborts, and queries the files, because the peer could not decrypt a cell.
    pub(super) fn handle_session_request(&mut self) {
        self.outgoing.handle_session_request();
        self.incoming.iter_transmissions_mut().for_each(|reply| *reply = Transmission::Queued);
    }

    /// Queues everything again that can have been in a row from `first_lost_row` on, or whose saved cell no longer waits.
    pub fn handle_rollback(&mut self, first_lost_row: u64) {
        // The answer tells which of the queued chunks the peer has nevertheless, and replaces a lost receipt.
        self.outgoing.queue_queries();
        let transmissions = self.outgoing.iter_transmissions_mut().chain(self.incoming.iter_transmissions_mut());
        for transmission in transmissions.filter(|transmission| {
            transmission.may_be_lost(first_lost_row) || matches!(transmission, Transmission::Repeated(_))
        }) {
            *transmission = Transmission::Queued;
        }
    }
}
