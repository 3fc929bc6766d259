//! The incomplete files from one peer, and the answers to their sender.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use qpost_protocol::{Round, SubmissionId};
use serde::{Deserialize, Serialize};

use super::manifest::MAX_CHUNK_COUNT;
use super::{FileChunk, FileItem, ItemList, TransferList};
use crate::messages::id::MessageId;
use crate::messages::incoming::has_timed_out;
use crate::messages::transmission::{Stage, Transmission};
use crate::rules::is_rule_enabled;
use crate::{Arrival, Watermark};

/// The quota of one peer: 4 MiB in this many files. A sender that follows the rules needs a quarter of the bytes.
const MAX_PARTIAL_FILES: usize = 512;
pub(super) const MAX_PARTIAL_CHUNKS: usize = 8 * MAX_CHUNK_COUNT as usize;
/// The retention periods for which chunks wait for their caption, which can itself be withheld for two.
const ORPHAN_TIMEOUT_PERIODS: u64 = 3;
/// The latest replies, which are kept after their delivery because a session request or a rollback repeats them.
const REPEATED_REPLY_COUNT: usize = 16;

/// What the caller stores for good of each file whose caption it has shown.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum FileEntry {
    /// A chunk is missing.
    Incomplete {
        /// From the manifest.
        chunk_count: u8,
    },
    /// The file has been complete. Release 0.4.0 also stored it for an incomplete one that the user deleted.
    Closed,
    /// All chunks have arrived, but do not match the manifest. Only a deviating sender causes this.
    Damaged,
    /// The user has deleted it before it was complete.
    Deleted,
}

/// The stored entries of the files that a payload names.
pub type FileHistory = BTreeMap<MessageId, FileEntry>;

/// A change that the caller must make to its tables.
pub enum FileAction {
    /// Store the chunk.
    StoreChunk(FileChunk),
    /// Remove all chunks of the file.
    DiscardChunks(MessageId),
    /// All chunks are stored. Verify them, and store [`FileEntry::Closed`] or [`FileEntry::Damaged`].
    CompleteFile(MessageId),
}

/// How much of an incomplete file has arrived.
#[derive(Clone, Copy, Default)]
pub struct PartialProgress {
    /// The number of stored chunks.
    pub chunk_count: usize,
    /// Whether its sender has cancelled it, or no longer has it.
    pub is_cancelled: bool,
    /// Whether its sender has sent nothing of it for a retention period.
    pub is_stalled: bool,
}

/// What the latest poll has concluded about a file with a caption. It discards no chunk, because a saved cell can be committed
/// late, and a restored sender can have the file again.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Activity {
    #[default]
    Arriving,
    Stalled,
    Unlisted,
}

/// The [`TransferList`] of the peer's newest cell that has one.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct ReceivedList {
    list: TransferList,
    submission_round: Round,
    row: u64,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct PartialFile {
    stored_indices: BTreeSet<u8>,
    has_caption: bool,
    /// The round in which its latest item was fetched.
    arrival_round: Round,
    /// The round and the row of an unanswered query.
    query: Option<(Round, u64)>,
    /// The submission round of an abort. Only a sender that is restored from before it submits a later item.
    abort_round: Option<Round>,
    /// The highest submission round of its caption and its items.
    submission_round: Round,
    activity: Activity,
}

impl ReceivedList {
    /// Returns whether the list was submitted after everything of `file`, and excludes its `id`.
    fn excludes_file(&self, id: MessageId, file: &PartialFile) -> bool {
        file.submission_round < self.submission_round && self.list.excludes_id(id) && is_rule_enabled!(EndUnlistedFile)
    }
}

/// The first two variants have the encoding of an `Option<Round>`, which release 0.4.0 stored.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum ReplyKind {
    Receipt,
    /// With the round of its query.
    Report(Round),
    Refusal,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Reply {
    id: MessageId,
    kind: ReplyKind,
    transmission: Transmission,
}

/// The incomplete files from one peer. The caller stores their chunks.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct IncomingFiles {
    partial: BTreeMap<MessageId, PartialFile>,
    /// Oldest first, and at most one for each file.
    replies: VecDeque<Reply>,
    transfer_list: Option<ReceivedList>,
}

impl IncomingFiles {
    /// Returns the progress of file `id`, whose entry is [`FileEntry::Incomplete`].
    pub fn get_progress(&self, id: MessageId) -> PartialProgress {
        // The quota drops the file that has waited longest.
        let dropped_progress = PartialProgress { is_stalled: true, ..PartialProgress::default() };
        self.partial.get(&id).map_or(dropped_progress, |file| PartialProgress {
            chunk_count: file.stored_indices.len(),
            is_cancelled: file.abort_round.is_some() || file.activity == Activity::Unlisted,
            is_stalled: file.abort_round.is_none() && file.activity == Activity::Stalled,
        })
    }

    /// Returns the number of stored chunks of incomplete files.
    pub fn count_chunks(&self) -> usize {
        self.partial.values().map(|file| file.stored_indices.len()).sum()
    }

    /// Returns whether [`Self::poll_files`] can have work in a later round.
    pub fn needs_poll(&self) -> bool {
        self.partial.iter().any(|(&id, file)| {
            let may_change = match file.activity {
                Activity::Arriving => true,
                Activity::Stalled => self.transfer_list.as_ref().is_some_and(|list| list.excludes_file(id, file)),
                Activity::Unlisted => false,
            };
            file.query.is_some() || !file.has_caption || (may_change && file.abort_round.is_none())
        })
    }

    /// Records the `list` of a cell that was submitted in `round`, unless a newer one is known.
    pub fn handle_transfer_list(&mut self, list: TransferList, round: Round, arrival: Arrival) {
        let submission_round = round.min(arrival.round);
        if !list.is_well_formed()
            || self.transfer_list.as_ref().is_some_and(|old| old.submission_round > submission_round)
        {
            return;
        }
        for (_, file) in self.partial.iter_mut().filter(|(id, _)| list.contains_id(**id)) {
            file.activity = if file.activity == Activity::Unlisted { Activity::Arriving } else { file.activity };
        }
        self.transfer_list = Some(ReceivedList { list, submission_round, row: arrival.row });
    }

    pub(in crate::messages) fn has_queued_reply(&self) -> bool {
        self.replies.iter().any(|reply| reply.transmission == Transmission::Queued)
    }

    /// Records that the caption of file `id`, which was submitted in `round`, is shown. The caller has stored
    /// [`FileEntry::Incomplete`].
    pub fn handle_caption(&mut self, id: MessageId, chunk_count: u8, round: Round) -> Vec<FileAction> {
        let file = self.partial.entry(id).or_default();
        (file.has_caption, file.arrival_round) = (true, file.arrival_round.max(round));
        file.submission_round = file.submission_round.max(round);
        let mut actions = Vec::from_iter(self.complete_file(id, chunk_count));
        self.enforce_quota(&mut actions);
        actions
    }

    /// Forgets file `id`, which the user has deleted. The caller removes its chunks, and stores [`FileEntry::Deleted`] unless it is
    /// complete.
    pub fn handle_deletion(&mut self, id: MessageId) {
        if self.partial.remove(&id).is_some_and(|file| file.query.is_some()) {
            self.queue_reply(id, ReplyKind::Refusal);
        }
    }

    /// Applies a chunk, a query or an abort that was first submitted in `round`.
    pub(super) fn handle_item(
        &mut self,
        item: FileItem,
        round: Round,
        arrival: Arrival,
        history: &mut FileHistory,
        actions: &mut Vec<FileAction>,
    ) {
        let Some(id) = item.find_incoming_id() else { return };
        let chunk_count = match history.get(&id) {
            Some(&FileEntry::Incomplete { chunk_count }) => Some(chunk_count),
            Some(_) if matches!(item, FileItem::Abort(_)) => return,
            Some(FileEntry::Closed) => return self.queue_reply(id, ReplyKind::Receipt),
            Some(FileEntry::Damaged | FileEntry::Deleted) => return self.queue_reply(id, ReplyKind::Refusal),
            None => None,
        };
        let file = self.partial.entry(id).or_default();
        if file.abort_round.is_some_and(|abort_round| round <= abort_round) {
            return;
        }
        (file.has_caption, file.arrival_round, file.abort_round) = (chunk_count.is_some(), arrival.round, None);
        (file.submission_round, file.activity) =
            (file.submission_round.max(round.min(arrival.round)), Activity::Arriving);
        match item {
            FileItem::Chunk(chunk) => {
                if chunk_count.is_none_or(|count| chunk.index < count) && file.stored_indices.insert(chunk.index) {
                    actions.push(FileAction::StoreChunk(chunk));
                }
            }
            FileItem::Query { round, .. } => file.query = file.query.max(Some((round, arrival.row))),
            _ => {
                (file.stored_indices, file.query, file.abort_round) = (BTreeSet::new(), None, Some(round));
                actions.push(FileAction::DiscardChunks(id));
            }
        }
        if let Some(action) = chunk_count.and_then(|count| self.complete_file(id, count)) {
            history.insert(id, FileEntry::Closed);
            actions.push(action);
        }
        self.enforce_quota(actions);
    }

    fn complete_file(&mut self, id: MessageId, chunk_count: u8) -> Option<FileAction> {
        if self.partial.get(&id)?.stored_indices.range(..chunk_count).count() < chunk_count.into() {
            return None;
        }
        self.partial.remove(&id);
        self.queue_reply(id, ReplyKind::Receipt);
        Some(FileAction::CompleteFile(id))
    }

    /// Discards the files that have waited longest. Their sender's next query shows that their chunks are missing.
    fn enforce_quota(&mut self, actions: &mut Vec<FileAction>) {
        while self.partial.len() > MAX_PARTIAL_FILES || self.count_chunks() > MAX_PARTIAL_CHUNKS {
            let Some((&id, _)) = self.partial.iter().min_by_key(|(_, file)| file.arrival_round) else { return };
            self.partial.remove(&id);
            actions.push(FileAction::DiscardChunks(id));
        }
    }

    /// Answers each query whose earlier cells have been read, ends the wait for the files that are unlisted or stalled, and discards
    /// the chunks whose caption has timed out.
    pub fn poll_files(&mut self, watermark: Watermark) -> Vec<FileAction> {
        let mut queries = Vec::new();
        let is_read = |row: u64| watermark.lowest_pending_row.is_none_or(|pending| pending > row);
        let list =
            self.transfer_list.as_ref().filter(|list| is_read(list.row) || !is_rule_enabled!(ReadRowsBeforeList));
        for (&id, file) in &mut self.partial {
            if list.is_some_and(|list| list.excludes_file(id, file)) && file.has_caption {
                file.activity = Activity::Unlisted;
            } else if file.activity == Activity::Arriving
                && watermark.lowest_pending_row.is_none()
                && has_timed_out(file.arrival_round, watermark)
            {
                file.activity = Activity::Stalled;
            }
            let query = file.query.take_if(|&mut (_, row)| is_read(row));
            queries.extend(query.map(|(round, _)| (id, round)));
        }
        queries.into_iter().for_each(|(id, round)| self.queue_reply(id, ReplyKind::Report(round)));
        let timeout_rounds = watermark.retention_rounds.saturating_mul(ORPHAN_TIMEOUT_PERIODS);
        let expired = self.partial.extract_if(.., |_, file| {
            !file.has_caption
                && watermark.lowest_pending_row.is_none()
                && watermark.round.saturating_sub(file.arrival_round) > timeout_rounds
        });
        expired.map(|(id, _)| FileAction::DiscardChunks(id)).collect()
    }

    fn queue_reply(&mut self, id: MessageId, kind: ReplyKind) {
        let (mut index, end_index) = (0, self.replies.len().saturating_sub(REPEATED_REPLY_COUNT));
        self.replies.retain(|reply| {
            index += 1;
            reply.id != id && (index > end_index || reply.transmission.get_stage() < Stage::Delivered)
        });
        self.replies.push_back(Reply { id, kind, transmission: Transmission::Queued });
        self.replies.drain(..self.replies.len().saturating_sub(MAX_PARTIAL_FILES));
    }

    /// Adds the queued replies to `list`, as far as they fit.
    pub(super) fn poll_replies(&mut self, submission: SubmissionId, list: &mut ItemList) {
        for Reply { id, kind, transmission } in &mut self.replies {
            let create_item = || match *kind {
                ReplyKind::Receipt => FileItem::Receipt(*id),
                ReplyKind::Refusal => FileItem::Refusal(*id),
                ReplyKind::Report(query_round) => {
                    let stored_indices =
                        self.partial.get(id).map(|file| file.stored_indices.clone()).unwrap_or_default();
                    let has_caption = self.partial.get(id).is_none_or(|file| file.has_caption);
                    FileItem::Report { id: *id, query_round, stored_indices, has_caption }
                }
            };
            if *transmission == Transmission::Queued && list.try_push_item(create_item()) {
                *transmission = Transmission::Submitted(submission);
            }
        }
    }

    pub(super) fn iter_transmissions_mut(&mut self) -> impl Iterator<Item = &mut Transmission> {
        self.replies.iter_mut().map(|reply| &mut reply.transmission)
    }
}
