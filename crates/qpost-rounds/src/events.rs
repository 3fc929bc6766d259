//! All that the round loop tells the worker. The worker answers only through a [`SlotWriter`].

use std::ops::Range;
use std::sync::Arc;

use qpost_field::Fp;
use qpost_protocol::lineage::Lineage;
use qpost_protocol::reply::{MailboxFormat, PollReply};
use qpost_protocol::wire::PublicStatus;
use qpost_protocol::{ClientId, Round, SubmissionId};
use tokio::sync::mpsc;

use crate::builder::Fetch;
use crate::content::SlotWriter;
use crate::schedule::ScanForecast;
use crate::view::View;

/// What the public schedules have decided for a fetch.
#[derive(Clone)]
pub struct FetchPlan {
    /// Its header, which is all that the servers see of it, and the rows that later fetches will cover.
    pub scans: ScanForecast,
    /// The rows within retention.
    pub rows: Range<u64>,
    /// The lineage of `rows`. After a crash it can precede that of the worker's latest reading.
    pub lineage: Lineage,
    /// The oldest row that is due in every pass.
    pub first_dense_row: u64,
}

/// The public facts of a submission whose cell the worker may write.
pub struct CellOffer {
    /// The current epoch. The cell's address must be below its client capacity.
    pub view: Arc<View>,
    /// The submission.
    pub id: SubmissionId,
    /// The identifier by which a mailbox reply confirms the submission.
    pub cell_id: Fp,
    /// The cell must be a dummy if this is `None`, or if the directory has fewer admissions or revocations.
    pub min_directory_counts: Option<(usize, usize)>,
}

/// An output of the round loop.
#[expect(missing_docs, reason = "each variant describes its fields")]
#[allow(clippy::large_enum_variant, reason = "a round has few events")]
pub enum RoundEvent {
    /// `slot` accepts a cell. If the offer `is_early`, a second one follows shortly before the deadline.
    CellOffered { offer: CellOffer, slot: SlotWriter, is_early: bool },
    /// `slot` accepts the polls of the fetch `id`.
    PollsOffered { view: Arc<View>, id: SubmissionId, plan: FetchPlan, slot: SlotWriter },
    /// The slot of `id` accepts no further write. Unless `is_cell_shared`, no result of `id` counts for the cell that it had.
    SlotClosed { id: SubmissionId, is_cell_shared: bool },
    /// The submission has its threshold of acknowledgements.
    Saved(SubmissionId),
    /// No further acknowledgement of `id` is counted. `status` is the one on which the entry committee agrees.
    Acknowledged { view: Arc<View>, id: SubmissionId, is_saved: bool, status: Option<PublicStatus> },
    /// The entry committee agrees on this status.
    Status(PublicStatus),
    /// A gateway states that another copy of the client has used the round.
    Conflict(SubmissionId),
    /// A reply has the mailbox of `fetch`. `sums` is `None` unless it is authentic.
    MailboxReply { fetch: Arc<Fetch>, format: MailboxFormat, sums: Option<Vec<Fp>> },
    /// A reply answers the polls of `fetch`. `reply` is `None` if it has no cells. It is sent again with
    /// its second part. It `is_repeated` if an earlier one had as many parts.
    PollReply { fetch: Arc<Fetch>, reply: Option<PollReply>, is_repeated: bool },
    /// `round` has ended, and the client ran since its first half. Bytes are counted at the sockets.
    Traffic {
        round: Round,
        mailbox: ClientId,
        cells_sent: usize,
        polls_sent: usize,
        bytes_sent: u64,
        bytes_received: u64,
    },
}

/// The sending end of the events. It never blocks, and reveals nothing of their receiver.
#[derive(Clone)]
pub struct EventSender(mpsc::UnboundedSender<RoundEvent>);

impl EventSender {
    /// Returns a sender and its receiver. The queue has no limit, so the receiver must not wait for the worker.
    pub fn create_channel() -> (Self, mpsc::UnboundedReceiver<RoundEvent>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), receiver)
    }

    pub(crate) fn send_event(&self, event: RoundEvent) {
        // If the worker has failed, its error ends the session.
        let _ = self.0.send(event);
    }
}
