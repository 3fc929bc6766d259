//! The files to a group. No member answers, so each chunk is sent until it is delivered, and no query is sent.

use qpost_protocol::SubmissionId;

use super::super::{FileChunk, FileItem, ItemList};
use super::OutgoingFiles;
use crate::MessageState;
use crate::messages::id::MessageId;
use crate::messages::transmission::Transmission;

impl OutgoingFiles {
    pub(in crate::messages) fn iter_ids(&self) -> impl Iterator<Item = MessageId> {
        self.transfers.keys().copied()
    }

    /// Iterates over the first queued chunk of each file that is not deleted.
    pub(in crate::messages) fn iter_queued_chunks(&self) -> impl Iterator<Item = (MessageId, u8)> {
        let transfers = self.transfers.iter().filter(|(_, transfer)| transfer.outbox_id.is_some());
        transfers.filter_map(|(&id, transfer)| Some((id, transfer.find_queued_index()? as u8)))
    }

    /// Returns whether an abort waits to be submitted.
    pub fn has_queued_abort(&self) -> bool {
        self.aborts.values().any(|&abort| abort == Transmission::Queued)
    }

    pub(in crate::messages) fn has_undelivered_item(&self) -> bool {
        let mut transfers = self.transfers.values().filter(|transfer| transfer.outbox_id.is_some());
        self.count_undelivered_aborts() > 0 || transfers.any(|transfer| transfer.get_state() != MessageState::Delivered)
    }

    /// Returns the queued aborts, and then `chunk`, as far as their encodings fit into `free_bytes`.
    pub(in crate::messages) fn poll_group_items(
        &mut self,
        submission: SubmissionId,
        chunk: Option<FileChunk>,
        free_bytes: usize,
    ) -> Vec<FileItem> {
        let mut list = ItemList { items: Vec::new(), free_bytes };
        self.transfers.values_mut().for_each(|transfer| transfer.query = None);
        self.poll_items(submission, None, &mut list);
        chunk.into_iter().for_each(|chunk| self.push_chunk(submission, chunk, &mut list));
        list.items
    }

    /// Forgets each delivered file to a group whose chunks precede `first_row`. An incomplete one sends such chunks again, since members may
    /// have discarded or missed them.
    pub fn settle_group_files(&mut self, first_row: u64) {
        let is_expired = |chunk: &Transmission| chunk.find_row_count().is_some_and(|row_count| row_count <= first_row);
        self.transfers.retain(|_, transfer| {
            transfer.query = None;
            if transfer.get_state() == MessageState::Delivered {
                return !transfer.chunks.iter().all(is_expired);
            }
            transfer
                .chunks
                .iter_mut()
                .filter(|chunk| is_expired(chunk))
                .for_each(|chunk| *chunk = Transmission::Queued);
            transfer.outbox_id.is_some()
        });
    }
}
