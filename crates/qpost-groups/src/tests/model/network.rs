//! The modelled servers: they save, commit, expire and lose cells, and know nothing of groups.

use std::collections::BTreeSet;
use std::ops::Range;

use qpost_field::Fp;
use qpost_protocol::lineage::Lineage;
use qpost_protocol::table::{Entry, MASK_INDEX, MAX_SENDER_SUBMISSIONS, TAG_INDEX};
use qpost_protocol::{ClientId, Round, SubmissionId};

pub const FIRST_ROUND: Round = 1000;
pub const PERIOD_ROUNDS: u64 = 60;

/// The content of a real cell.
#[derive(Clone)]
pub enum Cell {
    /// A pairwise cell. Only a copy of `recipient` that has the keys of `backup_generation` decrypts it.
    Notice { recipient: ClientId, bytes: Vec<u8>, backup_generation: usize },
    /// A cell to the group, with the indices of the texts of which it has a part or a chunk.
    Group { body: Vec<Fp>, text_indices: Vec<usize> },
}

/// One line of the sender table. Its last row holds the line itself.
pub struct Line {
    pub commit_round: Round,
    pub rows: Range<u64>,
}

pub struct Network {
    pub round: Round,
    pub retention_rounds: u64,
    pub rows: Vec<Option<(SubmissionId, Cell)>>,
    pub lines: Vec<Line>,
    pub first_line: u64,
    /// The saved cells, oldest first.
    pub pending: Vec<(SubmissionId, Cell)>,
    /// For each restart: the row count and the line count that have survived it.
    pub restarts: Vec<(u64, u64)>,
    pub revoked_ids: BTreeSet<ClientId>,
    pub reinstated_ids: Vec<ClientId>,
}

impl Network {
    pub fn new(retention_rounds: u64) -> Self {
        Self {
            round: FIRST_ROUND,
            retention_rounds,
            rows: vec![None],
            lines: vec![Line { commit_round: FIRST_ROUND - 1, rows: 0..1 }],
            first_line: 0,
            pending: Vec::new(),
            restarts: Vec::new(),
            revoked_ids: BTreeSet::new(),
            reinstated_ids: Vec::new(),
        }
    }

    pub fn get_lineage(&self) -> Lineage {
        self.restarts.len() as Lineage
    }

    pub fn get_first_row(&self) -> u64 {
        self.lines[self.first_line as usize].rows.start
    }

    pub fn get_commit_round(&self) -> Round {
        self.lines.last().unwrap().commit_round
    }

    /// Returns a round that no retained submission precedes.
    pub fn get_first_round(&self) -> Round {
        let first_line = &self.lines[self.first_line as usize];
        let rounds = self.rows[first_line.rows.start as usize..].iter().flatten().take(40).map(|(id, _)| id.round);
        rounds.fold(first_line.commit_round, Round::min)
    }

    /// Commits the pending cells, of which each sender has at most one in a line, and lets the oldest lines expire.
    pub fn commit_round(&mut self) {
        for index in 0..MAX_SENDER_SUBMISSIONS {
            let (first_row, mut senders) = (self.rows.len() as u64, BTreeSet::new());
            self.rows.extend(self.pending.extract_if(.., |(id, _)| senders.insert(id.client)).map(Some));
            if index == 0 || !senders.is_empty() {
                self.rows.push(None);
                self.lines.push(Line { commit_round: self.round, rows: first_row..self.rows.len() as u64 });
            }
        }
        while self.lines[self.first_line as usize].commit_round + self.retention_rounds < self.round {
            self.first_line += 1;
        }
    }

    /// Starts a lineage without the pending cells and the commits from `first_lost_round` on.
    pub fn restart_lineage(&mut self, first_lost_round: Round) {
        let line_count = self.lines.partition_point(|line| line.commit_round < first_lost_round);
        self.lines.truncate(line_count.max(self.first_line as usize + 1));
        self.rows.truncate(self.lines.last().unwrap().rows.end as usize);
        self.pending.clear();
        self.restarts.push((self.rows.len() as u64, self.lines.len() as u64));
    }

    /// Returns the group cell of `writer` in `line`, with its row.
    pub fn find_group_cell(&self, line: u64, writer: ClientId) -> Option<(u64, SubmissionId, &[Fp])> {
        self.lines[line as usize].rows.clone().find_map(|row| match &self.rows[row as usize] {
            Some((id, Cell::Group { body, .. })) if id.client == writer => Some((row, *id, &body[..])),
            _ => None,
        })
    }

    /// Returns the entry of `writer` in `line`. The position element of a cell is its row.
    pub fn find_entry(&self, line: u64, writer: ClientId) -> Option<Entry> {
        let (row, _, body) = self.find_group_cell(line, writer)?;
        Some(Entry { tag: body[TAG_INDEX], masked_position: Fp::from_u64(row) + body[MASK_INDEX] })
    }
}
