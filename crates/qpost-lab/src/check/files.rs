//! Checks the files. Their captions are ordinary messages, which the other checks cover.

use std::collections::BTreeMap;

use super::{Conversations, Health, MAX_PHOTO_ROUNDS, Presence, Promise, Verdict};
use crate::history::{Entry, History};
use crate::workload::Action;

/// The length of the longest reduced photo.
const MAX_PHOTO_BYTES: usize = 100_000;
/// A file of up to this length is sent even if its recipient confirms none of this many bytes.
const MAX_UNCONFIRMED_BYTES: usize = 1 << 20;
const CHUNK_BYTES: usize = 3600;

/// The rounds in which a file first reached each state.
pub(super) struct File<'a> {
    from: usize,
    pub to: usize,
    byte_count: usize,
    sha256: &'a str,
    pub queued: u64,
    is_delivered: bool,
    pub read: Option<u64>,
}

impl File<'_> {
    pub fn count_cells(&self) -> u64 {
        (self.byte_count / CHUNK_BYTES + 1) as u64
    }
}

/// Returns the files by the identifiers of their captions, and reports each read that is wrong or repeated.
pub(super) fn match_files<'a>(history: &'a History, verdict: &mut Verdict) -> BTreeMap<u64, File<'a>> {
    let (mut files, mut restore_rounds) = (BTreeMap::new(), BTreeMap::new());
    for entry in &history.entries {
        if let &Entry::FileQueued { round, id, from, to, bytes, ref sha256 } = entry {
            files.insert(
                id,
                File { from, to, byte_count: bytes, sha256, queued: round, is_delivered: false, read: None },
            );
        }
    }
    for entry in &history.entries {
        match *entry {
            Entry::FileDelivered { id, .. } => _ = files.entry(id).and_modify(|file| file.is_delivered = true),
            Entry::Applied(ref event) if matches!(event.action, Action::ClientRestore { .. }) => {
                restore_rounds.insert(event.action.get_client(), event.round);
            }
            Entry::FileRead { round, id, from, to, ref sha256 } => {
                let detail = format!("in round {round}, client {to} read file {id} from client {from}");
                match files.get_mut(&id).filter(|file| (file.from, file.to, file.sha256) == (from, to, sha256)) {
                    None => verdict.add_violation(Promise::Authenticity, format!("{detail}, which was not sent so")),
                    Some(file) if file.read > restore_rounds.get(&Some(to)).copied() => {
                        verdict.add_violation(Promise::ExactlyOnce, format!("{detail} again"))
                    }
                    Some(file) => file.read = Some(round),
                }
            }
            _ => {}
        }
    }
    files
}

/// Returns whether a user or a restore may have removed `file` at either end.
fn may_be_removed(history: &History, id: u64, file: &File, conversations: &Conversations) -> bool {
    let caption =
        conversations.get(&(file.from, file.to)).and_then(|messages| messages.iter().find(|message| message.id == id));
    let is_removal = |entry: &Entry| match *entry {
        Entry::Withdrawn { id: other_id, .. } => other_id == id && !file.is_delivered,
        Entry::Applied(ref event) => {
            event.round >= file.queued && event.action == Action::ClientDelete { client: file.to, peer: file.from }
        }
        _ => false,
    };
    // The loss of a caption is judged like that of any message.
    caption.is_none_or(|caption| caption.read.is_none() || caption.restores.is_rolled_back)
        || history.entries.iter().any(is_removal)
}

/// Accounts for every file: it is read, or a removal, a permanent absence or the limit of unconfirmed files explains why not.
pub(super) fn check_file_loss(
    history: &History,
    files: &BTreeMap<u64, File>,
    conversations: &Conversations,
    presence: &Presence,
    verdict: &mut Verdict,
) {
    let mut pair_bytes = BTreeMap::<_, usize>::new();
    for (&id, file @ &File { from, to, .. }) in files {
        let byte_count = pair_bytes.entry((from, to)).or_default();
        *byte_count += file.count_cells() as usize * CHUNK_BYTES;
        let is_stalled = *byte_count > MAX_UNCONFIRMED_BYTES && !conversations.contains_key(&(to, from));
        let is_excused =
            presence.has_departed(to) || (!file.is_delivered && (presence.has_departed(from) || is_stalled));
        verdict.files_queued += 1;
        if file.read.is_some() {
            verdict.files_read += 1;
        } else if !is_excused && !may_be_removed(history, id, file, conversations) {
            verdict.add_violation(
                Promise::NoLoss,
                format!("file {id} from client {from} to client {to} was never complete"),
            );
        }
    }
}

/// Reports each photo that was not complete after [`MAX_PHOTO_ROUNDS`] healthy rounds, although both ends were online, its
/// sender had at most 4 other cells to send, and its recipient at most one other per round to read.
pub(super) fn check_photo_latency(
    files: &BTreeMap<u64, File>,
    conversations: &Conversations,
    health: &Health,
    presence: &Presence,
    verdict: &mut Verdict,
) {
    for (&id, photo) in files.iter().filter(|(_, file)| file.byte_count <= MAX_PHOTO_BYTES) {
        let deadline = photo.queued + MAX_PHOTO_ROUNDS;
        let Some(read) = photo.read.filter(|&round| round > deadline) else { continue };
        let texts = conversations.iter().flat_map(|(&pair, messages)| {
            let others = messages.iter().filter(move |message| message.id != id);
            others.map(move |message| (pair, message.queued, message.read, super::reading::count_cells(message)))
        });
        let other_files = files.iter().filter(|&(&other_id, _)| other_id != id);
        let mail = texts
            .chain(other_files.map(|(_, file)| ((file.from, file.to), file.queued, file.read, file.count_cells())));
        let [mut sent_count, mut received_count] = [0; 2];
        for ((from, to), queued, read, cell_count) in mail {
            if queued <= deadline && read.is_none_or(|round| round >= photo.queued) {
                // Each message to the sender can cause a cell with its receipt.
                sent_count += u64::from(from == photo.from) * cell_count + u64::from(to == photo.from);
                received_count += u64::from(to == photo.to) * cell_count;
            }
        }
        let can_fetch =
            |round| [photo.from, photo.to].into_iter().all(|client| health.can_fetch(presence, client, round));
        if sent_count <= 4 && received_count <= MAX_PHOTO_ROUNDS && (photo.queued..=deadline).all(can_fetch) {
            let detail = format!("photo {id} was queued in round {} and complete in round {read}", photo.queued);
            verdict.add_violation(Promise::ReadLatency, detail);
        }
    }
}
