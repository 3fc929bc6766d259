//! Whether a client can have missed a cell of an administrator.

use qpost_protocol::Round;
use qpost_protocol::lineage::Lineage;
use qpost_protocol::table::MAX_SENDER_SUBMISSIONS;
use serde::{Deserialize, Serialize};

/// The most rounds from the fetch of a client's latest mailbox reply to its cell.
const MAX_READING_AGE_ROUNDS: u64 = 2;
/// The rounds without a mailbox reply after which a client has been absent.
const MIN_ABSENCE_ROUNDS: u64 = 5;

/// The size of the dropbox after a commit. A later one is greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// A restart can number rows and lines anew.
    pub lineage: Lineage,
    /// The number of rows.
    pub row_count: u64,
    /// The number of lines of the sender table.
    pub line_count: u64,
    /// It has every commit before this round: the later of the fetch's round, and the round after the commit.
    pub round: Round,
}

/// The latest verified mailbox reply, and how far the client has read what that shows.
#[derive(Clone, Copy, Default)]
pub struct Reading {
    /// The dropbox of the reply.
    pub position: Position,
    /// The round of its commit.
    pub commit_round: Round,
    /// The oldest row within retention.
    pub first_row: u64,
    /// The oldest line within retention.
    pub first_line: u64,
    /// No submission of a retained line has an earlier round.
    pub first_round: Round,
    /// The shortest retention, for which a key lasts.
    pub period_rounds: u64,
    /// The round that the corrected clock shows.
    pub present_round: Round,
    /// The lowest row that may have an unread cell of an administrator to one of this client's mailboxes.
    pub lowest_unread_row: Option<u64>,
    /// Whether the scan of the group has an unread line or cell.
    pub has_unread_text: bool,
    /// Whether a cell of this client to the group is not delivered.
    pub has_undelivered_text: bool,
}

impl Reading {
    /// Returns a line before which no submission from `first_round` on is.
    pub(crate) fn compute_min_line(&self, first_round: Round) -> u64 {
        let commit_count = self.commit_round.saturating_add(1).saturating_sub(first_round);
        self.position.line_count.saturating_sub(commit_count.saturating_mul(MAX_SENDER_SUBMISSIONS as u64))
    }
}

/// A client has a *lease* if an administrator has told it all that happened up to a position that follows every cell which it can have missed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Lease {
    /// An administrator that had read its cells up to here has sent this client the table of its view, and all keys.
    pub granted: Position,
    /// A cell before this row of this lineage can be expired, undecryptable, refused or lost in a restart.
    gap: (Lineage, u64),
    /// The same for the lineage of the next reading.
    unplaced_gap_row: Option<u64>,
    /// This client has read the administrators' cells up to here.
    pub informed: Position,
    /// The next value of `informed`. Later cells do not move it, so a stream of mail from an administrator stops nobody.
    awaited: Option<Position>,
    /// That of the latest reading.
    pub latest: Position,
    /// The round of the first reading after an absence or a restore.
    return_round: Round,
    /// Those of the latest reading.
    pub period_rounds: u64,
    pub first_retained_round: Round,
}

impl Lease {
    pub fn covers_position(&self, position: Position) -> bool {
        self.unplaced_gap_row.is_none() && (position.lineage, position.row_count) >= self.gap
    }

    pub fn is_valid(&self) -> bool {
        self.granted != Position::default() && self.covers_position(self.granted)
    }

    /// Returns whether the administrators' cells from before `round`, and from before this client's return, are read.
    pub fn is_informed(&self, round: Round) -> bool {
        let min_round = self.return_round.max(self.latest.round.saturating_sub(self.period_rounds / 4));
        self.informed.lineage == self.latest.lineage && self.informed.round >= round.max(min_round).max(1)
    }

    /// Returns whether a cell may leave in `round`, if it must follow the administrators' cells from before `min_round`.
    pub fn may_send(&self, round: Round, min_round: Round) -> bool {
        round <= self.latest.round.saturating_add(MAX_READING_AGE_ROUNDS) && self.is_informed(min_round)
    }

    pub fn handle_missed_row(&mut self, row: u64) {
        self.unplaced_gap_row = self.unplaced_gap_row.max(Some(row.saturating_add(1)));
    }

    pub fn handle_restore(&mut self) {
        (self.latest.round, self.return_round) = (0, Round::MAX);
    }

    pub fn handle_reading(&mut self, reading: &Reading) {
        let position = reading.position;
        if position.round >= self.latest.round.saturating_add(MIN_ABSENCE_ROUNDS)
            || position.lineage != self.latest.lineage
        {
            (self.return_round, self.awaited) = (position.round, None);
        }
        let gap_row = self.unplaced_gap_row.take().unwrap_or(0).min(position.row_count).max(reading.first_row);
        (self.gap, self.latest) = (self.gap.max((position.lineage, gap_row)), position);
        (self.period_rounds, self.first_retained_round) = (reading.period_rounds, reading.first_round);
        let is_read = |position: &Position| reading.lowest_unread_row.is_none_or(|row| row >= position.row_count);
        if let Some(informed) = [Some(position), self.awaited].into_iter().flatten().find(is_read) {
            (self.informed, self.awaited) = (informed, None);
        }
        self.awaited = self.awaited.or(Some(position).filter(|position| !is_read(position)));
    }
}
