//! The state of a part or a receipt on its way to the recipient's mailbox.

use qpost_protocol::SubmissionId;
use serde::{Deserialize, Serialize};

use crate::CellOutcome;

/// How far a transmission has come.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Stage {
    Queued,
    Submitted,
    Saved,
    Delivered,
}

/// How far a transmission has come, with its latest submission.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants are those of `CellOutcome`")]
pub enum Transmission {
    Queued,
    Submitted(SubmissionId),
    Saved(SubmissionId),
    /// The cell is in a row before `row_count`.
    Delivered {
        submission: SubmissionId,
        row_count: u64,
    },
    /// A file's chunk whose saved cell can still arrive, and that is sent once more. It is queued while it has no submission.
    Repeated(Option<SubmissionId>),
}

impl Transmission {
    pub(super) fn get_stage(self) -> Stage {
        match self {
            Self::Queued => Stage::Queued,
            Self::Submitted(_) => Stage::Submitted,
            Self::Saved(_) | Self::Repeated(_) => Stage::Saved,
            Self::Delivered { .. } => Stage::Delivered,
        }
    }

    pub(super) fn get_submission(self) -> Option<SubmissionId> {
        match self {
            Self::Queued => None,
            Self::Repeated(submission) => submission,
            Self::Submitted(submission) | Self::Saved(submission) | Self::Delivered { submission, .. } => {
                Some(submission)
            }
        }
    }

    /// Returns whether it waits to be submitted.
    pub(super) fn is_queued(self) -> bool {
        self.get_submission().is_none()
    }

    /// Returns the state of a queued transmission that `submission` carries.
    pub(super) fn apply_submission(self, submission: SubmissionId) -> Self {
        if self == Self::Repeated(None) { Self::Repeated(Some(submission)) } else { Self::Submitted(submission) }
    }

    /// Returns the row count of its confirmation, if it is delivered.
    pub fn find_row_count(self) -> Option<u64> {
        if let Self::Delivered { row_count, .. } = self { Some(row_count) } else { None }
    }

    /// Returns whether it was delivered in a row that can be `first_lost_row` or a later one.
    pub fn may_be_lost(self, first_lost_row: u64) -> bool {
        matches!(self, Self::Delivered { row_count, .. } if row_count > first_lost_row)
    }

    /// Returns the state after `outcome` of `submission`. An outcome that repeats, or that is of another submission, changes
    /// nothing.
    pub fn apply_outcome(self, submission: SubmissionId, outcome: CellOutcome) -> Self {
        match (self, outcome) {
            _ if self.get_submission() != Some(submission) => self,
            (Self::Delivered { .. }, _) | (Self::Saved(_), CellOutcome::Closed) => self,
            (_, CellOutcome::Saved) => Self::Saved(submission),
            (_, CellOutcome::Delivered { row_count }) => Self::Delivered { submission, row_count },
            (Self::Repeated(_), CellOutcome::Closed | CellOutcome::Failed) => Self::Repeated(None),
            (_, CellOutcome::Closed | CellOutcome::Failed) => Self::Queued,
        }
    }
}
