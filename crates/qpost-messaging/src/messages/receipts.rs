//! The receipts to one peer. Each names one message, because a restored sender would read a range as covering other messages.

use std::collections::VecDeque;

use qpost_protocol::{Round, SubmissionId};
use serde::{Deserialize, Serialize};

use super::payload::Receipt;
use super::transmission::{Stage, Transmission};
use crate::CellOutcome;
use crate::rules::is_rule_enabled;

/// The rounds for which a receipt waits for a reply that can carry it.
const RECEIPT_DELAY_ROUNDS: u64 = 4;
/// The least distance between two cells to one peer that carry only receipts.
pub(super) const RECEIPT_INTERVAL_ROUNDS: u64 = 16;
/// The latest receipts that later cells repeat after their delivery, since the peer may not read that cell.
pub(super) const REPEATED_RECEIPT_COUNT: usize = 64;
/// Beyond this, the oldest receipt is dropped. The resend of its message then causes another.
pub(super) const MAX_RECEIPTS: usize = 4096;

/// The receipts of the latest messages that were shown or repeated, and when they are due.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Receipts {
    /// Oldest first.
    pub entries: VecDeque<(Receipt, Transmission)>,
    /// The round from which they may take a cell of their own.
    pub due_round: Option<Round>,
    /// The end of [`RECEIPT_INTERVAL_ROUNDS`].
    pub min_due_round: Round,
}

impl Receipts {
    /// Queues `receipt` in `round`, instead of an earlier one for its message.
    pub fn queue_receipt(&mut self, mut receipt: Receipt, round: Round) {
        let index = self.entries.iter().rposition(|(other, _)| other.id == receipt.id);
        if let Some((earlier, _)) = index.and_then(|index| self.entries.remove(index)) {
            receipt.follows_gap |= earlier.follows_gap;
        }
        self.entries.push_back((receipt, Transmission::Queued));
        self.entries.drain(..self.entries.len().saturating_sub(MAX_RECEIPTS));
        self.due_round.get_or_insert(self.min_due_round.max(round.saturating_add(RECEIPT_DELAY_ROUNDS)));
    }

    /// Returns up to `max_count` receipts for `submission`: the oldest queued ones, and then the latest others. They are
    /// sorted, so that a retry has the same content. `is_standalone` states that the cell has no part.
    pub fn poll_receipts(&mut self, submission: SubmissionId, max_count: usize, is_standalone: bool) -> Vec<Receipt> {
        let (queued, others): (Vec<_>, Vec<_>) =
            self.entries.iter_mut().partition(|(_, transmission)| *transmission == Transmission::Queued);
        if is_standalone {
            self.min_due_round = submission.round.saturating_add(RECEIPT_INTERVAL_ROUNDS);
        }
        self.due_round = self.due_round.max(Some(self.min_due_round)).filter(|_| queued.len() > max_count);
        let mut receipts = Vec::new();
        for (receipt, transmission) in queued.into_iter().chain(others.into_iter().rev()).take(max_count) {
            if *transmission == Transmission::Queued {
                *transmission = Transmission::Submitted(submission);
            }
            receipts.push(*receipt);
        }
        receipts.sort_by_key(|receipt| receipt.id);
        receipts
    }

    /// Makes the receipts of a failed `submission` due at once. The user can cancel the parts that it carried.
    pub fn handle_outcome(&mut self, submission: SubmissionId, outcome: CellOutcome) {
        for (_, transmission) in &mut self.entries {
            let old = std::mem::replace(transmission, transmission.apply_outcome(submission, outcome));
            if old != *transmission && *transmission == Transmission::Queued && is_rule_enabled!(RepeatFailedReceipts) {
                self.due_round = Some(submission.round);
            }
        }
        let latest = self.entries.split_off(self.entries.len().saturating_sub(REPEATED_RECEIPT_COUNT));
        self.entries.retain(|(_, transmission)| transmission.get_stage() < Stage::Delivered);
        self.entries.extend(latest);
    }

    /// Queues the receipts again that a restart may have lost.
    pub fn handle_rollback(&mut self, first_lost_row: u64) {
        for (_, transmission) in self.entries.iter_mut().filter(|entry| entry.1.may_be_lost(first_lost_row)) {
            *transmission = Transmission::Queued;
            self.due_round.get_or_insert(self.min_due_round);
        }
    }

    /// Makes all receipts due in `round`. The cell is due without any too, because it starts the session that the peer awaits.
    pub fn handle_session_request(&mut self, round: Round) {
        self.entries.iter_mut().for_each(|(_, transmission)| *transmission = Transmission::Queued);
        self.due_round = Some(round);
    }
}
