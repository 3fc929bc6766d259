//! What has truly happened to each text, and the checks of what the clients report against it.

use std::collections::{BTreeMap, BTreeSet};

use qpost_messaging::messages::Progress;
use qpost_protocol::Round;

use super::scenario::Profile;
use super::simulation::Simulation;
use crate::Event;
use crate::store::{HISTORY, Transaction};

/// The rounds that a recipient adds to the retention periods for which it withholds a text.
const EXTRA_WAIT_ROUNDS: u64 = 16;
/// A deleted text is sent once and resent twice.
pub const DELETED_COPY_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Invariant {
    NoPanic,
    /// A shown text is one that the peer has written.
    AuthenticText,
    AtMostOnce,
    /// No text is shown before an earlier one that is complete, or is in earlier rows.
    SendOrder,
    /// Without a restore of its sender, a text is late only if a later one has reported a gap.
    LateOnlyAfterGap,
    /// No text is skipped that its sender still sends, except at a timeout or at the user's request.
    WaitsForResend,
    /// A complete text waits only for one that its sender still sends, and only until the timeout.
    NotWithheld,
    ExactMissingCount,
    /// A confirmed text has been shown.
    TrueReceipt,
    /// A text is never shown if its cancellation said so.
    TrueCancellation,
    /// A held text is sent only after its release, and a withdrawn one only if a saved one names it.
    WithdrawnTextIsNotSent,
    SavedInOrder,
    /// A cell has a part whenever one is queued.
    NoIdleCell,
    /// A part is queued again as soon as its sender can know that it is lost.
    PromptResend,
    NoNeedlessResend,
    /// Every text in an outbox gets its receipt after the last fault, and both clients become idle.
    AllConfirmed,
    /// Every saved text is shown, unless it is cancelled, a restore has removed it, or it is deleted and was sent three times.
    NoLoss,
    /// A device has no deleted text, and no key of a cell of one, other than of an opening cell.
    DeletedTextIsErased,
    /// A copy of a device cannot read what follows the next exchange.
    CopyLosesAccess,
    /// A client that is restored from a current backup decrypts every cell: at once while it has the secret, or else in a recovery.
    BackupReadsMail,
    /// A client that was never restored decrypts every cell, unless its sender's disk was rolled back.
    CopyRepeatsNoKey,
    /// A contact that has read a cell from after a withdrawal encrypts to no withdrawn key.
    WithdrawnKeyIsUnused,
    /// The same holds for its ratchet alone, unless it has moved its store.
    NoNeedlessRequest,
    /// A client whose ratchet lacks the key of its peer's newest cell requests a session.
    PromptRequest,
    /// A request that names a further session starts one.
    RequestIsAnswered,
    /// No two sessions start from one prekey, unless a disk was rolled back.
    PrekeyIsAnsweredOnce,
    /// A restored client has erased its backup's secret after two retention periods.
    SecretExpires,
    /// A backup key of a copy of a device is never used after a repeated message key, nor after the next exchange.
    PlantedKeyIsUnused,
    /// A trial run of a backup that only requests a session leaves the original its access.
    TrialKeepsAccess,
    /// A complete file is the one that was sent with its caption, and one copy of a client completes it once.
    AuthenticFile,
    /// A confirmed file has been complete. Only its recipient's deletion or restore lets one expire.
    TrueFileReceipt,
    /// A client stores the chunks of no file that it has deleted and no longer sends.
    NoLeftoverChunk,
    /// The files that have begun to leave and have no receipt are within the limit.
    BoundedFiles,
    /// A file is shown as no longer being sent only for a reason, and after the cells before that. No other stays incomplete.
    TrueFileState,
}

/// What has happened to one text in any copy of its clients. Its index is its position in the order of writing.
///
/// The send order is that of the *ranks*. A text gets one with each identifier: when it is written, and at a release after a later text.
#[derive(Default)]
pub struct Text {
    pub sender: usize,
    pub content: String,
    pub part_count: usize,
    /// The submission round of each cell with its last part.
    pub header_rounds: Vec<Round>,
    pub is_cancelled: bool,
    /// The number of cells before its latest cancellation as a single message.
    pub cancellation_cell_count: usize,
    /// The ranks at which it has been held, and not released again. No header lists those as cancelled.
    pub vacated_ranks: BTreeSet<usize>,
    /// Whether the latest restore or move of its sender holds it.
    pub is_held: bool,
    /// Its latest position in the send order.
    pub rank: usize,
    /// The number of cells before each of its releases.
    pub release_cell_counts: Vec<usize>,
    pub cannot_arrive: bool,
    pub was_suspended: bool,
    pub was_shown: bool,
    pub file: Option<super::files::SentFile>,
}

/// A text in the outbox of one copy of its sender.
#[derive(Clone, Default)]
pub struct SentText {
    pub outbox_id: u64,
    pub rank: usize,
    pub was_saved: bool,
    pub is_confirmed: bool,
    pub is_deleted: bool,
    /// Whether it was deleted in the backup or the copy that has been restored.
    pub is_deleted_in_image: bool,
    pub is_held: bool,
    /// Whether a copy of the disk had it. Such a client does not know that it is restored.
    pub is_copied: bool,
    /// By part: the index of its latest cell.
    pub cell_indices: BTreeMap<u16, usize>,
    /// The deliveries of its last part since anything but a timeout could have caused a resend.
    pub unanswered_count: usize,
    pub first_counted_cell: usize,
}

/// A text in the inbox of one copy of its recipient.
#[derive(Clone)]
pub struct ShownText {
    pub index: usize,
    /// The lowest and the highest rank of its fetched parts. Those of either can have been shown.
    ranks: [usize; 2],
    missing_count: u64,
    /// Whether a timeout or the user has ended a wait.
    is_forced: bool,
    first_row: usize,
}

/// The parts of one text that one copy of its recipient has fetched.
#[derive(Clone, Default)]
pub struct FetchedText {
    /// By row: the round of its fetch.
    pub rows: BTreeMap<usize, Round>,
    /// By the number of earlier releases, each of which seals it again, and by part: the round of its latest fetch.
    pub part_rounds: BTreeMap<usize, BTreeMap<u16, Round>>,
    pub ranks: BTreeSet<usize>,
    pub is_complete: bool,
    /// The first round in which it was complete and no row was pending. The ratchet can delay a decryption until then.
    pub completion_round: Option<Round>,
}

/// What one copy of a client has done and seen. A backup includes it.
#[derive(Clone, Default)]
pub struct DeviceLog {
    pub sent: BTreeMap<usize, SentText>,
    pub fetched: BTreeMap<usize, FetchedText>,
    pub shown: Vec<ShownText>,
    /// The first of `shown` that the user has deleted.
    pub deleted_count: usize,
    pub unresolved_cells: BTreeSet<usize>,
    /// By delivered cell: the row count of its confirmation.
    pub confirmed_row_counts: BTreeMap<usize, usize>,
    pub row_count: usize,
    pub pending_rows: BTreeSet<usize>,
    pub read_rows: BTreeSet<usize>,
    pub rollback_count: usize,
    pub has_undecryptable_cell: bool,
    /// The texts that were fetched and not shown before a recovery. Their cells may have been undecryptable until then.
    pub recovered_texts: BTreeSet<usize>,
    /// The texts whose files are complete.
    pub complete_files: BTreeSet<usize>,
}

impl FetchedText {
    fn get_rank_bounds(&self) -> [usize; 2] {
        [self.ranks.first(), self.ranks.last()].map(|rank| *rank.unwrap())
    }
}

impl DeviceLog {
    pub fn is_shown(&self, index: usize) -> bool {
        self.shown.iter().any(|shown| shown.index == index)
    }

    pub fn reset_unanswered_counts(&mut self, next_cell: usize) {
        self.sent.values_mut().for_each(|sent| (sent.unanswered_count, sent.first_counted_cell) = (0, next_cell));
    }

    pub fn find_sent_text(&self, outbox_id: u64) -> usize {
        *self.sent.iter().rfind(|(_, sent)| sent.outbox_id == outbox_id).unwrap().0
    }
}

impl Simulation<'_> {
    pub fn check_invariant(&self, invariant: Invariant, is_satisfied: bool) {
        if !is_satisfied {
            self.violation.get_or_init(|| invariant);
        }
    }

    /// Iterates over the indices of the texts of `sender` with one of `ranks` that no copy has cancelled, and that are not held.
    fn iter_uncancelled(&self, sender: usize, ranks: std::ops::Range<usize>) -> impl Iterator<Item = usize> {
        (0..self.texts.len()).filter(move |&index| {
            let text = &self.texts[index];
            text.sender == sender && ranks.contains(&text.rank) && self.is_in_order(index, [text.rank; 2])
        })
    }

    /// Returns whether text `index` still has the position of `ranks`. A hold vacates a position like a cancellation.
    fn is_in_order(&self, index: usize, ranks: [usize; 2]) -> bool {
        let text = &self.texts[index];
        !text.is_cancelled && !text.is_held && ranks == [text.rank; 2]
    }

    /// Iterates over the uncancelled texts that `side` has completely and has not shown, each with the round of its completion.
    /// It omits all if their parts can be undecryptable or of different sealings.
    fn iter_withheld(&self, side: usize) -> impl Iterator<Item = (usize, Round)> {
        let log = &self.logs[side];
        let is_exact = !self.is_restored[1 - side] && !log.has_undecryptable_cell;
        let complete = log.fetched.iter().filter_map(|(&index, fetched)| Some((index, fetched.completion_round?)));
        complete.filter(move |&(index, _)| {
            is_exact && !log.is_shown(index) && self.is_in_order(index, log.fetched[&index].get_rank_bounds())
        })
    }

    /// Records and checks the `events` of one operation of `side`.
    pub fn check_events(&mut self, side: usize, events: Vec<Event>, is_revealed: bool) {
        let mut shown_texts = Vec::new();
        for event in events {
            match event {
                Event::Saved { id, .. } => {
                    let index = self.logs[side].find_sent_text(id);
                    let rank = self.logs[side].sent[&index].rank;
                    let mut earlier = self.logs[side].sent.values().filter(|sent| sent.rank < rank);
                    self.check_invariant(
                        Invariant::SavedInOrder,
                        earlier.all(|sent| sent.was_saved || sent.is_deleted || sent.is_held),
                    );
                    self.logs[side].sent.get_mut(&index).unwrap().was_saved = true;
                }
                Event::Receipted { id } => {
                    let index = self.logs[side].find_sent_text(id);
                    self.check_invariant(Invariant::TrueReceipt, self.texts[index].was_shown);
                    let sent = self.logs[side].sent.get_mut(&index).unwrap();
                    (sent.was_saved, sent.is_confirmed) = (true, true);
                }
                Event::Read { text, missing_count, .. } => {
                    let index = self.texts.iter().position(|other| other.content == text && other.sender != side);
                    self.check_invariant(Invariant::AuthenticText, index.is_some());
                    shown_texts.extend(index.zip(Some(missing_count)));
                }
                Event::CellsMissed => self.logs[side].has_undecryptable_cell = true,
                event => self.check_file_event(side, event),
            }
        }
        let timeout_rounds = self.scenario.get_retention_rounds() + EXTRA_WAIT_ROUNDS;
        let mut fetch_rounds = shown_texts.iter().flat_map(|(index, _)| self.logs[side].fetched[index].rows.values());
        let is_forced = is_revealed || fetch_rounds.any(|round| round + timeout_rounds < self.round);
        for (index, missing_count) in shown_texts {
            let first_row = *self.logs[side].fetched[&index].rows.keys().next().unwrap();
            self.print_trace(side, format_args!("shows text {index} with missing_count {missing_count}"));
            let ranks = self.logs[side].fetched[&index].get_rank_bounds();
            let shown = ShownText { index, ranks, missing_count, is_forced, first_row };
            self.check_invariant(Invariant::AtMostOnce, !self.logs[side].is_shown(index));
            self.check_invariant(Invariant::TrueCancellation, !self.texts[index].cannot_arrive);
            match self.logs[side].shown.iter().find(|other| other.ranks[0] > ranks[1]) {
                Some(successor) => self.check_late_text(side, &shown, successor),
                None => self.check_newest_text(side, &shown),
            }
            self.texts[index].was_shown = true;
            self.logs[side].shown.push(shown);
        }
    }

    /// `successor` is the first later text that was shown.
    fn check_late_text(&self, side: usize, shown: &ShownText, successor: &ShownText) {
        let (log, written_round) = (&self.logs[side], self.rank_rounds[successor.ranks[0]]);
        let is_earlier =
            |&row: &usize| row < successor.first_row && self.network.get_cell(row).submission.round < written_round;
        let was_readable =
            log.fetched[&shown.index].rows.keys().all(is_earlier) && !log.recovered_texts.contains(&shown.index);
        self.check_invariant(
            Invariant::SendOrder,
            !was_readable || successor.is_forced || self.texts[shown.index].is_cancelled,
        );
        if self.scenario.profile != Profile::SlowClock {
            self.check_invariant(Invariant::ExactMissingCount, shown.missing_count == 0);
        }
        let follows_gap = log.shown.iter().any(|other| other.ranks[1] > shown.ranks[1] && other.missing_count > 0);
        self.check_invariant(
            Invariant::LateOnlyAfterGap,
            follows_gap
                || self.is_restored[1 - side]
                || self.texts[shown.index].vacated_ranks.contains(&shown.ranks[0]),
        );
    }

    fn check_newest_text(&self, side: usize, shown: &ShownText) {
        let (log, sender) = (&self.logs[side], 1 - side);
        if self.is_restored[sender] || !self.is_in_order(shown.index, shown.ranks) {
            return;
        }
        let skips_complete_text = self.iter_withheld(side).any(|(index, _)| self.texts[index].rank < shown.ranks[0]);
        self.check_invariant(Invariant::SendOrder, !skips_complete_text);
        let start_rank = log.shown.iter().map(|other| other.ranks[1] + 1).max().unwrap_or(0);
        let skipped = self.iter_uncancelled(sender, start_rank..shown.ranks[0]).filter(|&index| !log.is_shown(index));
        let skipped = Vec::from_iter(skipped);
        let is_awaited = |index: &usize| self.unconfirmed[sender].contains(index) && !self.texts[*index].was_suspended;
        self.check_invariant(Invariant::WaitsForResend, shown.is_forced || !skipped.iter().any(is_awaited));
        let has_cancelled_text = log.shown.iter().any(|other| !self.is_in_order(other.index, other.ranks));
        self.check_invariant(
            Invariant::ExactMissingCount,
            has_cancelled_text || shown.missing_count == skipped.len() as u64,
        );
    }

    /// Returns whether the newest header that `side` has fetched of text `index` names an unshown text that was deleted since, or
    /// that a release has put behind it.
    fn has_retracted_header(&self, side: usize, index: usize) -> bool {
        let (log, text) = (&self.logs[side], &self.texts[index]);
        let has_header =
            |&&row: &&usize| self.network.get_cell(row).parts.contains(&(index, text.part_count as u16 - 1));
        let cell_index =
            log.fetched[&index].rows.keys().filter(has_header).map(|&row| self.network.rows[row].cell_index).max();
        let predecessor = cell_index.and_then(|cell_index| self.network.cells[cell_index].predecessors.get(&index));
        if predecessor.is_some_and(|&other| self.texts[other].rank > text.rank && !log.is_shown(other)) {
            return true;
        }
        self.texts.iter().enumerate().any(|(earlier, other)| {
            (other.sender == text.sender && other.rank < text.rank && !log.is_shown(earlier))
                && cell_index.is_some_and(|cell_index| cell_index < other.cancellation_cell_count)
        })
    }

    /// Checks the texts that `side` withholds after it has read all rows.
    pub fn check_withheld_texts(&self, records: &Transaction, side: usize) {
        let log = &self.logs[side];
        // The released duplicate of a shown text waits for its own predecessor, and so passes the gap on. It is no gap itself.
        let is_waiting_duplicate = |&index: &usize| {
            let rank = self.texts[index].rank;
            let &(_, id) = self.ranks.iter().find(|&(_, &other)| other == rank).unwrap().0;
            log.shown.iter().any(|shown| shown.index == index && shown.ranks[0] < rank)
                && records.get(HISTORY, (self.get_peer_id(side).0.into(), id.0, 0)).unwrap().is_none()
        };
        for (index, completion_round) in self.iter_withheld(side) {
            let rank = self.texts[index].rank;
            let previous = self
                .iter_uncancelled(1 - side, 0..rank)
                .filter(|index| !is_waiting_duplicate(index))
                .max_by_key(|&previous| self.texts[previous].rank);
            let has_gap =
                previous.is_some_and(|previous| !log.is_shown(previous)) || self.has_retracted_header(side, index);
            let cells = log.read_rows.iter().map(|&row| self.network.get_cell(row));
            let is_gap_active = cells
                .filter(|cell| cell.submission.round >= self.texts[index].header_rounds[0])
                .any(|cell| cell.first_active_rank.is_some_and(|first| first < rank));
            let is_overdue = self.round > completion_round + self.scenario.get_retention_rounds() + EXTRA_WAIT_ROUNDS;
            self.check_invariant(Invariant::NotWithheld, has_gap && is_gap_active && !is_overdue);
        }
    }

    /// Checks that each unconfirmed message of `side` is queued, or has all parts in cells that are not known to be lost.
    pub fn check_outbox(&mut self, side: usize, messages: &[Progress]) {
        self.unconfirmed[side] = messages.iter().map(|message| self.text_indices[&(side, message.id)]).collect();
        for message in messages {
            let (index, log) = (self.text_indices[&(side, message.id)], &self.logs[side]);
            self.texts[index].was_suspended |= message.is_suspended;
            let is_intact = |cell: &usize| log.unresolved_cells.contains(cell) || self.network.is_published(*cell);
            self.check_invariant(
                Invariant::PromptResend,
                message.is_queued
                    || log.rollback_count < self.network.rollbacks.len()
                    || log.sent[&index].cell_indices.values().all(is_intact),
            );
        }
    }

    /// Checks that the receipt of a text that has reported a gap causes a resend. `old` and `new` are the unconfirmed
    /// messages of `side` before and after it has read cells.
    pub fn check_skipped_texts(&self, side: usize, old: &[Progress], new: &[Progress]) {
        let get_index = |message: &Progress| self.text_indices[&(side, message.id)];
        let get_last_cell = |index: usize| self.logs[side].sent[&index].cell_indices.values().max();
        let has_reported_gap = |&index: &usize| {
            self.logs[1 - side].shown.iter().any(|shown| shown.index == index && shown.missing_count > 0)
        };
        let confirmed = old
            .iter()
            .filter(|message| !message.is_queued)
            .map(get_index)
            .filter(|index| self.logs[side].sent[index].is_confirmed);
        for successor in confirmed.filter(has_reported_gap).filter(|_| self.is_restored == [false; 2]) {
            let mut delivered = new.iter().filter(|message| message.is_delivered).map(get_index);
            let is_skipped = |index: usize| {
                self.texts[index].rank < self.texts[successor].rank && get_last_cell(index) <= get_last_cell(successor)
            };
            self.check_invariant(Invariant::PromptResend, !delivered.any(is_skipped));
        }
    }

    /// Checks that each resend in `events` is of a text that can have a cell from `first_lost_row` on.
    pub fn check_rollback(&self, side: usize, first_lost_row: usize, events: &[Event]) {
        let log = &self.logs[side];
        for event in events {
            let &Event::Resend { id } = event else { continue };
            let cells = log.sent[&log.find_sent_text(id)].cell_indices.values();
            let mut row_counts = cells.filter_map(|cell| log.confirmed_row_counts.get(cell));
            self.check_invariant(Invariant::NoNeedlessResend, row_counts.any(|&count| count > first_lost_row));
        }
    }

    pub fn check_losses(&self) {
        for log in &self.logs {
            for (&index, sent) in &log.sent {
                let text = &self.texts[index];
                let is_abandoned =
                    sent.is_deleted && (sent.is_deleted_in_image || text.header_rounds.len() >= DELETED_COPY_COUNT);
                self.check_invariant(Invariant::NoLoss, text.was_shown || is_abandoned);
            }
        }
    }
}
