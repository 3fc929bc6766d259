//! Turns the events of the round loop into jobs. It never waits for the worker, and has the counters that depend on its speed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use qpost_keystore::Identity;
use qpost_protocol::{ClientId, Round, SubmissionId};
use qpost_rounds::schedule::REPLY_ROUNDS;
use qpost_rounds::{ProblemSource, RoundEvent, StatusReporter};
use tokio::sync::mpsc;

use super::cell_requests::{CellRequest, CellRequests};
use super::worker::{Job, SharedPolls};
use crate::{Client, Event, Observer};

/// The replies per mailbox that wait for the worker. It gets no further one, and polls those cells again.
const MAX_QUEUED_REPLIES: usize = 64;
/// The rounds after late content in which the cell is requested early, which delays newly queued mail.
const EARLY_CELL_ROUNDS: u8 = 16;
/// The consecutive rounds with late content that are reported.
const MAX_LATE_ROUNDS: u8 = 3;
pub const SLOW_DEVICE: &str = "this device's disk or processor is too slow to handle mail within a round, so mail is \
    delayed; close other programs, or move the client's directory to a faster disk";

/// The requests to the worker for one mailbox.
#[derive(Default)]
struct MailboxRequests {
    /// The request for the cell of the open slot.
    cell: Option<Arc<CellRequest>>,
    /// The polls of the open slot, once they are requested.
    open_polls: Option<SharedPolls>,
    /// The polls of each recent fetch.
    polls: BTreeMap<Round, SharedPolls>,
    /// The consecutive rounds with late content.
    late_round_count: u8,
    /// The remaining [`EARLY_CELL_ROUNDS`].
    early_round_count: u8,
}

pub struct Dispatcher<'a> {
    cell_requests: &'a CellRequests,
    status: &'a StatusReporter,
    observer: &'a dyn Observer,
    queued_reply_count: &'a AtomicUsize,
    identity: &'a Identity,
    mailboxes: BTreeMap<ClientId, MailboxRequests>,
}

impl<'a> Dispatcher<'a> {
    /// The worker decrements `queued_reply_count` for each job with a reply.
    pub fn new(client: &'a Client, queued_reply_count: &'a AtomicUsize) -> Self {
        Self {
            cell_requests: &client.cell_requests,
            status: &client.rounds.status,
            observer: &*client.observer,
            queued_reply_count,
            identity: &client.identity,
            mailboxes: BTreeMap::new(),
        }
    }

    /// Runs until the round loop has dropped its sender.
    pub async fn dispatch_events(
        mut self,
        mut events: mpsc::UnboundedReceiver<RoundEvent>,
        jobs: mpsc::UnboundedSender<Job>,
    ) {
        while let Some(event) = events.recv().await {
            if let Some(job) = self.create_job(event).filter(|job| !job.has_reply() || self.admit_reply()) {
                // If the worker has failed, its error ends the session.
                let _ = jobs.send(job);
            }
        }
    }

    fn admit_reply(&self) -> bool {
        let max_reply_count = MAX_QUEUED_REPLIES * self.identity.iter_admissions().count();
        let is_admitted = self.queued_reply_count.load(Ordering::Relaxed) < max_reply_count;
        self.queued_reply_count.fetch_add(is_admitted.into(), Ordering::Relaxed);
        is_admitted
    }

    fn create_job(&mut self, event: RoundEvent) -> Option<Job> {
        Some(match event {
            RoundEvent::CellOffered { offer, slot, is_early } => {
                let mailbox = self.mailboxes.entry(offer.id.client).or_default();
                if mailbox.cell.is_some() || (is_early && mailbox.early_round_count == 0) {
                    return None;
                }
                Job::TakeCell { offer, request: mailbox.cell.insert(self.cell_requests.create_request(slot)).clone() }
            }
            RoundEvent::PollsOffered { view, id, plan, slot } => {
                let (mailbox, polls) = (self.mailboxes.entry(id.client).or_default(), SharedPolls::default());
                mailbox.polls.retain(|round, _| round.abs_diff(id.round) <= REPLY_ROUNDS);
                mailbox.polls.insert(id.round, polls.clone());
                mailbox.open_polls = Some(polls.clone());
                Job::ChoosePolls { view, id, plan, slot, polls }
            }
            RoundEvent::SlotClosed { id, is_cell_shared } => {
                Job::FinishCell { id, is_submitted: self.finish_requests(id)?.has_mail() && is_cell_shared }
            }
            RoundEvent::Saved(id) => Job::RecordSaved { id },
            RoundEvent::Acknowledged { view, id, is_saved, status } => {
                Job::RecordAcknowledgements { view, id, is_saved, status }
            }
            RoundEvent::Status(status) => Job::RecordStatus(status),
            RoundEvent::Conflict(id) => Job::RecordConflict(id),
            RoundEvent::MailboxReply { fetch, format, sums } => Job::OpenMailbox { fetch, format, sums },
            RoundEvent::PollReply { fetch, reply, is_repeated } => {
                let polls = self.mailboxes.get(&fetch.id.client)?.polls.get(&fetch.id.round)?.clone();
                Job::OpenPolls { fetch, polls, reply, is_repeated }
            }
            RoundEvent::Traffic { round, mailbox, cells_sent, polls_sent, bytes_sent, bytes_received } => {
                self.observer.record_event(Event::Traffic {
                    round,
                    mailbox,
                    cells_sent,
                    polls_sent,
                    bytes_sent,
                    bytes_received,
                });
                return None;
            }
        })
    }

    /// Records whether the worker has missed the deadline of `id`, and returns the request for its cell if there is one.
    fn finish_requests(&mut self, id: SubmissionId) -> Option<Arc<CellRequest>> {
        let mailbox = self.mailboxes.get_mut(&id.client)?;
        let (polls, cell) = (mailbox.open_polls.take(), mailbox.cell.take()?);
        // A skipped round has neither polls nor a deadline.
        if let Some(polls) = polls {
            (mailbox.late_round_count, mailbox.early_round_count) = match polls.get().is_some() && cell.is_answered() {
                true => (0, mailbox.early_round_count.saturating_sub(1)),
                false => (mailbox.late_round_count.saturating_add(1), EARLY_CELL_ROUNDS),
            };
            let problem = (mailbox.late_round_count >= MAX_LATE_ROUNDS).then(|| SLOW_DEVICE.to_owned());
            self.status.report_problem(ProblemSource::LateContent(id.client), problem);
        }
        Some(cell)
    }
}
