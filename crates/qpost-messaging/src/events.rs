//! All that the messages learn from reading, from the rounds and from a recovery of the network.

use qpost_protocol::contact::Contact;
use qpost_protocol::{ClientId, SubmissionId};
use serde::{Deserialize, Serialize};

use crate::conversation::{Arrival, CellResult, FragmentIndex, Frame, Watermark};

/// An input of the messages.
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum MessageEvent<'a> {
    /// A cell with `frame` was read at `arrival`, and its envelope authenticates `sender`. It may be a replay.
    CellRead { sender: &'a Contact, frame: Frame, arrival: Arrival },
    /// The cell of `submission`, which carried `payload`, has reached `outcome`.
    CellResolved { submission: SubmissionId, payload: &'a SubmittedPayload, outcome: CellOutcome },
    /// A restart of the network has lost or replaced rows, none of which precedes `first_lost_row`.
    Rollback { first_lost_row: u64 },
}

/// What the network has done with a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CellOutcome {
    /// No further acknowledgement is counted. The cell fails unless it is already saved.
    Closed,
    /// It has its threshold of acknowledgements.
    Saved,
    /// It is in a committed round.
    Delivered {
        /// The row count of the confirmation. The cell is in an earlier row.
        row_count: u64,
    },
    /// It was withdrawn, refused, not saved, lost or overdue.
    Failed,
}

impl From<CellOutcome> for CellResult {
    fn from(outcome: CellOutcome) -> Self {
        match outcome {
            CellOutcome::Closed => Self::Closed,
            CellOutcome::Saved => Self::Saved,
            CellOutcome::Delivered { .. } => Self::Delivered,
            CellOutcome::Failed => Self::Failed,
        }
    }
}

/// What a real submission carries. The worker stores it until the submission's last outcome.
#[derive(Clone, Serialize, Deserialize)]
pub struct SubmittedPayload {
    /// The recipient.
    pub peer: ClientId,
    /// Empty if the cell has only receipts or a session request. Release 0.1.0 stores an `Option`, which has the
    /// encoding of a list of at most one.
    pub fragments: Vec<FragmentIndex>,
    /// Whether the cell is a session request.
    pub is_request: bool,
}

/// The cells that are delivered to this client and not read yet.
pub trait UnreadCells {
    /// Returns the watermark of the cells that may be from `sender`. Without such a cell, its `lowest_pending_row` is `None`.
    fn get_watermark(&self, sender: ClientId) -> Watermark;
}

/// Counts each unread cell for every sender.
impl UnreadCells for Watermark {
    fn get_watermark(&self, _sender: ClientId) -> Watermark {
        *self
    }
}
