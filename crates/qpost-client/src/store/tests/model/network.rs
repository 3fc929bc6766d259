//! The modelled network: what becomes of each cell, and the rows in which cells are published.

use std::collections::BTreeMap;

use qpost_messaging::conversation::Frame;
use qpost_messaging::{CellOutcome, SubmittedPayload};
use qpost_protocol::codec::decode;
use qpost_protocol::{Round, SubmissionId};
use qpost_runtime::Rng;
use rand::seq::SliceRandom;

use super::scenario::Fault;

/// The rounds after which a sender learns that a saved cell is lost.
const LOSS_REPORT_ROUNDS: u64 = 4;

pub struct SentCell {
    pub sender: usize,
    pub submission: SubmissionId,
    pub payload: SubmittedPayload,
    pub frame: Vec<u8>,
    /// The index of the text, and the index within it, of each part.
    pub parts: Vec<(usize, u16)>,
    /// By each text of `parts`: the index of the one that directly preceded it in the sender's order.
    pub predecessors: BTreeMap<usize, usize>,
    /// That of the first text that the sender was still sending.
    pub first_active_rank: Option<usize>,
}

impl SentCell {
    pub fn decode_frame(&self) -> Frame {
        decode(&self.frame).unwrap()
    }
}

pub struct Row {
    pub cell_index: usize,
    pub commit_round: Round,
    pub is_lost: bool,
}

#[derive(Default)]
pub struct Network {
    pub cells: Vec<SentCell>,
    /// By cell: the round from which its last outcome is known, and whether that is a delivery.
    reports: Vec<(Round, bool)>,
    /// Each cell index with the earliest round of its commit.
    uncommitted: Vec<(usize, Round)>,
    pub rows: Vec<Row>,
    pub stall_end_round: Round,
    /// The first lost row of each restart.
    pub rollbacks: Vec<usize>,
}

impl Network {
    /// Returns the outcome that the sender learns within the round.
    pub fn submit_cell(&mut self, cell: SentCell, fault: Option<Fault>) -> Option<CellOutcome> {
        let (commit_delays, first_outcome, report_delay, is_delivered) = match fault {
            Some(Fault::TimedOut) if cell.submission.client.0 == 0 => (vec![], None, 1, false),
            None | Some(Fault::TimedOut) => (vec![1], Some(CellOutcome::Saved), 1 + cell.submission.round % 2, true),
            Some(Fault::Refused) => (vec![], Some(CellOutcome::Failed), 0, false),
            Some(Fault::Unacknowledged(delay)) => (vec![delay], Some(CellOutcome::Failed), 0, false),
            Some(Fault::Lost) => (vec![], Some(CellOutcome::Saved), LOSS_REPORT_ROUNDS, false),
            Some(Fault::Delayed(delay)) => (vec![delay], Some(CellOutcome::Saved), delay, true),
            Some(Fault::Overdue(delay)) => (vec![delay], Some(CellOutcome::Saved), LOSS_REPORT_ROUNDS, false),
            Some(Fault::Duplicated(delay)) => (vec![1, delay], Some(CellOutcome::Saved), 1, true),
        };
        let (index, round) = (self.cells.len(), cell.submission.round);
        self.uncommitted.extend(commit_delays.into_iter().map(|delay| (index, round + delay)));
        self.reports.push((round + report_delay, is_delivered));
        self.cells.push(cell);
        first_outcome
    }

    /// Publishes the due cells in a random order.
    pub fn commit_round(&mut self, round: Round, rng: &mut Rng) {
        let mut due = Vec::from_iter(self.uncommitted.extract_if(.., |cell| cell.1.max(self.stall_end_round) <= round));
        due.shuffle(rng);
        self.rows.extend(due.into_iter().map(|(cell_index, _)| Row {
            cell_index,
            commit_round: round,
            is_lost: false,
        }));
    }

    pub fn find_last_outcome(&self, cell_index: usize, round: Round) -> Option<CellOutcome> {
        let ((report_round, is_delivered), row_count) = (self.reports[cell_index], self.rows.len() as u64);
        let outcome = if is_delivered { CellOutcome::Delivered { row_count } } else { CellOutcome::Failed };
        (report_round.max(self.stall_end_round) <= round).then_some(outcome)
    }

    pub fn get_cell(&self, row: usize) -> &SentCell {
        &self.cells[self.rows[row].cell_index]
    }

    pub fn is_published(&self, cell_index: usize) -> bool {
        self.rows.iter().any(|row| row.cell_index == cell_index && !row.is_lost)
    }

    pub fn is_idle(&self) -> bool {
        self.uncommitted.is_empty()
    }
}
