//! The ledger's map from the lines of the table to the rows of the dropbox.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{CommitLines, count_line_rows};
use crate::Round;
use crate::parameters::COLUMN_COUNT;

/// The most commits of a run. Its `first_round` then precedes that of its last commit only by as many.
const MAX_RUN_COMMITS: u64 = 1024;
/// The most runs, which take 4 MB of a snapshot. The lines of older ones count as expired.
const MAX_RUNS: usize = 1 << 18;

/// Consecutive commits that have the same numbers of rows and lines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    first_line: u64,
    /// The first row of `first_line`.
    first_row: u64,
    /// The earliest round of a submission.
    first_round: Round,
    commit_count: u64,
    /// The rows of each commit, which end with its lines.
    commit_rows: u64,
    /// The lines of each commit.
    commit_lines: u64,
    /// The rows of each line.
    line_rows: u64,
}

/// What a mailbox reply states about the table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TableExtent {
    /// The oldest line within retention.
    pub first_line: u64,
    /// The number of lines so far.
    pub line_count: u64,
    /// The first line from `first_line` on whose cells the mailboxes hold.
    pub first_mailbox_line: u64,
    /// No submission of a retained line has an earlier round.
    pub first_round: Round,
    /// The senders of all lines are below it.
    pub sender_count: u32,
    /// The rows that protocol 3 and earlier ones have published. They have no lines.
    pub legacy_row_count: u64,
}

/// The rows of each retained line.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineIndex {
    runs: VecDeque<Run>,
    line_count: u64,
    sender_count: u32,
    /// See [`TableExtent::legacy_row_count`].
    pub legacy_row_count: u64,
}

impl LineIndex {
    /// Returns the index of a dropbox whose `legacy_row_count` rows have no lines.
    pub fn from_legacy_rows(legacy_row_count: u64) -> Self {
        Self { legacy_row_count, ..Self::default() }
    }

    /// Returns the index of a prefilled dropbox, as if commits of `sender_count` senders had published its `row_count` rows.
    pub fn from_prefilled_rows(row_count: u64, sender_count: u32) -> Self {
        let lines = CommitLines { line_count: 1, sender_count, ..CommitLines::default() };
        let commit_rows = (u64::from(sender_count).div_ceil(COLUMN_COUNT as u64) + lines.get_row_count()).max(1);
        let mut index = Self::default();
        for commit in 0..(row_count / commit_rows).min(MAX_RUNS as u64) {
            index.append_commit(commit * commit_rows..(commit + 1) * commit_rows, lines);
        }
        index
    }

    /// Returns the stored lines.
    pub fn get_lines(&self) -> Range<u64> {
        self.runs.front().map_or(self.line_count, |run| run.first_line)..self.line_count
    }

    /// See [`TableExtent::sender_count`].
    pub fn get_sender_count(&self) -> u32 {
        self.sender_count
    }

    /// Appends the `lines` with which the `rows` of a commit end.
    pub fn append_commit(&mut self, rows: Range<u64>, lines: CommitLines) {
        if lines.get_row_count() == 0 {
            return;
        }
        let new = Run {
            first_line: self.line_count,
            first_row: rows.end.saturating_sub(lines.get_row_count()),
            first_round: lines.first_round,
            commit_count: 1,
            commit_rows: rows.end - rows.start,
            commit_lines: lines.line_count.into(),
            line_rows: count_line_rows(lines.sender_count.into()),
        };
        let is_continued = |run: &&mut Run| {
            (run.commit_rows, run.commit_lines, run.line_rows) == (new.commit_rows, new.commit_lines, new.line_rows)
                && run.first_row + run.commit_count * run.commit_rows == new.first_row
                && run.commit_count < MAX_RUN_COMMITS
        };
        match self.runs.back_mut().filter(is_continued) {
            Some(run) => {
                (run.commit_count, run.first_round) = (run.commit_count + 1, run.first_round.min(new.first_round));
            }
            None => self.runs.push_back(new),
        }
        self.runs.drain(..self.runs.len().saturating_sub(MAX_RUNS));
        self.line_count += new.commit_lines;
        self.sender_count = self.sender_count.max(lines.sender_count);
    }

    /// Forgets the runs that have no row from `first_row` on.
    pub fn remove_rows_before(&mut self, first_row: u64) {
        let first_line = self.find_next_line(first_row);
        let is_expired = |run: &mut Run| run.first_line + run.commit_count * run.commit_lines <= first_line;
        while self.runs.pop_front_if(is_expired).is_some() {}
    }

    /// Returns the first stored line whose commit has no line before `row`, or else the number of lines.
    pub fn find_next_line(&self, row: u64) -> u64 {
        let earlier_runs = self.runs.range(..self.runs.partition_point(|run| run.first_row < row));
        earlier_runs.last().map_or(self.get_lines().start, |run| {
            let commit_count = (row - run.first_row).div_ceil(run.commit_rows.max(1)).min(run.commit_count);
            run.first_line + commit_count * run.commit_lines
        })
    }

    /// Returns the rows of `line`, if it is stored.
    pub fn find_line_rows(&self, line: u64) -> Option<Range<u64>> {
        let run = self.runs.get(self.runs.partition_point(|run| run.first_line <= line).checked_sub(1)?)?;
        let (offset, commit_lines) = (line - run.first_line, run.commit_lines);
        let commit = offset.checked_div(commit_lines).filter(|&commit| commit < run.commit_count)?;
        let first_row = run.first_row + commit * run.commit_rows + offset % commit_lines * run.line_rows;
        Some(first_row..first_row + run.line_rows)
    }

    /// Returns the extent of the table from `first_retained_row` on, for mailboxes that start at `first_mailbox_row`.
    pub fn get_extent(&self, first_retained_row: u64, first_mailbox_row: u64) -> TableExtent {
        // Clients use an extent for some rounds, so it omits the runs that `MAX_RUNS` is about to remove.
        let first_run = self.runs.get(self.runs.len().saturating_sub(MAX_RUNS - MAX_RUN_COMMITS as usize));
        let first_retained_row = first_run.map_or(0, |run| run.first_row).max(first_retained_row);
        TableExtent {
            first_line: self.find_next_line(first_retained_row),
            line_count: self.line_count,
            first_mailbox_line: self.find_next_line(first_mailbox_row.max(first_retained_row)),
            first_round: self.runs.iter().map(|run| run.first_round).min().unwrap_or(0),
            sender_count: self.sender_count,
            legacy_row_count: self.legacy_row_count,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn index_has_the_rows_of_each_retained_line_and_merges_equal_commits() {
        let (mut index, mut expected, mut row_count) = (LineIndex::default(), Vec::new(), 50);
        for round in 0..3000 {
            let line_count = if round % 500 == 9 { (round / 500 % 4) as u8 } else { 1 };
            let lines = CommitLines { first_line: 0, line_count, sender_count: 1 + round as u32, first_round: round };
            assert_eq!(index.find_next_line(row_count), expected.len() as u64);
            let (first_row, line_rows) = (row_count, count_line_rows(round + 1));
            row_count += 3 + round / 700;
            for _ in 0..line_count {
                expected.push(row_count..row_count + line_rows);
                row_count += line_rows;
            }
            index.append_commit(first_row..row_count, lines);
        }
        assert!(index.runs.len() < 20);
        assert!((0..).map_while(|line| index.find_line_rows(line)).eq(expected.iter().cloned()));
        index.remove_rows_before(expected[1999].end);
        assert!((2000..).map_while(|line| index.find_line_rows(line)).eq(expected[2000..].iter().cloned()));
        let extent = index.get_extent(expected[1999].end, expected[2099].end);
        assert_eq!((extent.first_line, extent.first_mailbox_line, extent.first_round), (2000, 2100, 1510));
        assert_eq!(index.find_line_rows(1000), None);
    }
}
