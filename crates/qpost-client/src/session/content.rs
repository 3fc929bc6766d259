//! The secret content of a round's requests, which the round loop takes from the worker without waiting for it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use qpost_field::Fp;
use qpost_protocol::parameters::FETCH_CELLS;
use qpost_protocol::poll::FetchHeader;
use qpost_protocol::{ClientId, SubmissionId};
use tokio::sync::{mpsc, oneshot};

use super::Session;
use super::view::View;
use super::worker::Job;
use crate::client::Context;
use crate::conversation::Frame;
use crate::directory::Contact;
use crate::polling::Poll;

/// The content of a cell.
pub struct Mail {
    pub recipient: Contact,
    /// One of the recipient's mailboxes.
    pub mailbox: ClientId,
    pub frame: Frame,
}

/// What the public schedules have decided for a fetch.
#[derive(Clone)]
pub struct FetchPlan {
    pub header: FetchHeader,
    /// The rows within retention.
    pub rows: Range<u64>,
    /// The row below which only samples, sweeps and the long profile read.
    pub oldest_owed_row: u64,
}

/// The content of a fetch.
pub struct PollChoice {
    /// By column. `None` is a dummy.
    pub polls: [Option<Poll>; FETCH_CELLS],
    #[cfg(feature = "lab")]
    pub weakened_header: FetchHeader,
}

/// A request for the cell of one submission. Dropping it requeues the mail, unless that has been submitted. Otherwise the
/// acknowledgements of the dummy that replaced the mail would count for it.
pub struct CellRequest {
    id: SubmissionId,
    jobs: mpsc::UnboundedSender<Job>,
    pub response: oneshot::Receiver<Option<Box<Mail>>>,
    pub is_submitted: bool,
    /// Those of the context before the cell was taken.
    withdrawal_counts: BTreeMap<ClientId, u64>,
}

impl CellRequest {
    pub fn start(
        Session { context, shared, .. }: &Session,
        jobs: &mpsc::UnboundedSender<Job>,
        view: Arc<View>,
        id: SubmissionId,
        cell_id: Fp,
        may_send_mail: bool,
    ) -> Self {
        let ((sender, response), withdrawal_counts) = (oneshot::channel(), context.withdrawal_counts.lock().clone());
        let min_directory_counts = may_send_mail.then(|| *shared.directory_counts.lock());
        // If the worker has failed, its error ends the session.
        let _ = jobs.send(Job::TakeCell { view, id, cell_id, min_directory_counts, response: sender });
        Self { id, jobs: jobs.clone(), response, is_submitted: false, withdrawal_counts }
    }

    /// Returns the peers that the user has blocked since the request, or whose messages the user has erased.
    pub fn list_withdrawn_peers(&self, context: &Context) -> Vec<ClientId> {
        let counts = context.withdrawal_counts.lock();
        counts.keys().copied().filter(|peer| counts.get(peer) != self.withdrawal_counts.get(peer)).collect()
    }
}

impl Drop for CellRequest {
    fn drop(&mut self) {
        let _ = self.jobs.send(Job::FinishCell { id: self.id, is_submitted: self.is_submitted });
    }
}
