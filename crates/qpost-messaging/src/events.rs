//! All that the messages learn from reading, from the rounds and from a recovery of the network.

use qpost_protocol::contact::Contact;
use qpost_protocol::{ClientId, Round, SubmissionId};
use serde::{Deserialize, Serialize};

use crate::conversation::Frame;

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

/// When and where a cell was fetched.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Arrival {
    /// The round of the fetch.
    pub round: Round,
    /// The dropbox row.
    pub row: u64,
}

/// What decides whether a missing message can still arrive.
#[derive(Clone, Copy)]
pub struct Watermark {
    /// The current round.
    pub round: Round,
    /// The retention period, with the outages during which the oldest retained row has not aged.
    pub retention_rounds: u64,
    /// The lowest dropbox row in which a cell for this client is still to be polled.
    pub lowest_pending_row: Option<u64>,
    /// The same, without the cells that wait for an index search, are outside the window or did not decrypt.
    pub lowest_scheduled_row: Option<u64>,
}

/// What a real submission carries. The worker stores it until the submission's last outcome.
#[derive(Clone, Serialize, Deserialize)]
pub struct SubmittedPayload {
    /// The recipient.
    pub peer: ClientId,
    /// The output of [`crate::messages::Payload::list_part_keys`]. Releases up to 0.3.0 stored sequence numbers instead of
    /// identifiers, and release 0.1.0 an `Option`, which has the encoding of a list of at most one.
    pub part_keys: Vec<(u64, u16)>,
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
