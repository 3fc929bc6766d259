//! The connections over which one fetch is sent and answered. Every round has other gateways.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use qpost_net::{Connection, FrameReceiver, FrameSender};
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::poll::list_gateways;
use qpost_protocol::reply::{MailboxReply, PollOutcome, PollReply};
use qpost_protocol::schedule::ClientTimeline;
use qpost_protocol::wire::{MAX_RESPONSE_BYTES, Refusal, Request, Response};
use qpost_protocol::{ServerId, SubmissionId};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;

use crate::builder::{BuilderJob, FetchFrames};
use crate::health::ConflictSource;
use crate::session::Session;
use crate::view::View;

/// The fraction of a round after which the next candidate is tried beside those that have not connected.
const CANDIDATE_DELAY: f64 = 0.125;
/// The fraction of a round after a mailbox reply at which its remainder is requested. It hides how long the verification took.
const REMAINDER_DELAY: f64 = 0.02;
/// The further gateways that get a fetch after refusals. All refuse one of an outdated epoch.
const MAX_REPLACEMENTS: usize = 3;
/// One notice of a conflict, a request for syndromes, up to two replies each for the polls, the mailbox and a partition, the
/// remainders of the last two, and a second part.
const MAX_REPLIES: usize = 13;

/// What the gateways of one fetch have sent. Neither a refusal nor a deferral without a proof counts.
#[derive(Default)]
struct ResponseFlags {
    has_deferral: AtomicBool,
    has_other: AtomicBool,
}

/// The handle of a task that connects to a gateway, sends it the fetch, and passes the replies to the builder.
/// Dropping it closes the connection.
pub struct GatewayConnection {
    epoch: u64,
    /// It takes the fetch, and whether a second gateway gets it too.
    frame_sender: Option<oneshot::Sender<([FetchFrames; 2], bool)>>,
    responses: Arc<ResponseFlags>,
    task: JoinHandle<Option<()>>,
}

impl GatewayConnection {
    pub fn start(
        session: Arc<Session>,
        view: Arc<View>,
        id: SubmissionId,
        jobs: mpsc::UnboundedSender<BuilderJob>,
    ) -> Self {
        let (frame_sender, frame) = oneshot::channel();
        let epoch = view.epoch.number;
        let exchange = Exchange { session, view, id, jobs, responses: Arc::default() };
        let responses = exchange.responses.clone();
        Self { epoch, frame_sender: Some(frame_sender), responses, task: tokio::spawn(exchange.send_fetch(frame)) }
    }

    /// Returns whether the fetch after those of `connections` needs two gateways, because one of those has had no response.
    /// A proved deferral shows that the servers are late, and a second gateway would add to their work.
    pub fn needs_second_gateway<'a>(mut connections: impl Iterator<Item = &'a Self> + Clone) -> bool {
        let is_lost = |each: &Self| each.frame_sender.is_none() && !each.responses.has_other.load(Ordering::Relaxed);
        connections.clone().any(is_lost) && !connections.any(|each| each.responses.has_deferral.load(Ordering::Relaxed))
    }

    /// Returns whether a fetch of `view` can still be sent.
    pub fn is_usable(&self, view: &View) -> bool {
        self.epoch == view.epoch.number && self.frame_sender.as_ref().is_some_and(|sender| !sender.is_closed())
    }

    /// Queues the fetch, and returns false if every candidate has failed. If `is_duplicated`, the next candidate gets
    /// the second of `frames`, and key holders answer through both.
    pub fn send_fetch(&mut self, frames: [FetchFrames; 2], is_duplicated: bool) -> bool {
        self.frame_sender.take().is_some_and(|sender| sender.send((frames, is_duplicated)).is_ok())
    }
}

impl Drop for GatewayConnection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Connects to `candidates` in order, and removes and returns the first that accepts.
async fn connect_candidate(session: &Session, view: &View, candidates: &mut Vec<ServerId>) -> Option<Connection> {
    let connect = |server| async move {
        let result = session.connect(view.find_endpoint(server)?).await;
        Some((server, result.inspect_err(|error| tracing::debug!(%server, %error, "cannot connect")).ok()?))
    };
    let delay = view.get_parameters().get_round_duration().mul_f64(CANDIDATE_DELAY);
    let (mut untried, mut attempts) = (candidates.clone().into_iter(), FuturesUnordered::new());
    loop {
        attempts.extend(untried.next().map(connect));
        if let Ok(attempt) = tokio::time::timeout(delay, attempts.next()).await
            && let Some((server, connection)) = attempt?
        {
            candidates.retain(|&candidate| candidate != server);
            return Some(connection);
        }
    }
}

struct Exchange {
    session: Arc<Session>,
    view: Arc<View>,
    id: SubmissionId,
    jobs: mpsc::UnboundedSender<BuilderJob>,
    responses: Arc<ResponseFlags>,
}

impl Exchange {
    async fn send_fetch(self, mut frame: oneshot::Receiver<([FetchFrames; 2], bool)>) -> Option<()> {
        let (session, view) = (&self.session, &self.view);
        let mut candidates = list_gateways(&view.epoch, self.id);
        let (sender, receiver, ([first_frames, second_frames], is_duplicated)) = loop {
            let (sender, mut receiver) = connect_candidate(session, view, &mut candidates).await?.split();
            tokio::select! {
                biased;
                // A gateway sends nothing before the fetch, so this is the end of the connection.
                _ = receiver.receive_frame(MAX_RESPONSE_BYTES) => {}
                frame = &mut frame => break (sender, receiver, frame.ok()?),
            }
        };
        let candidates = tokio::sync::Mutex::new(candidates);
        let use_next_gateway = || async {
            let connection = connect_candidate(session, view, &mut *candidates.lock().await).await?;
            self.exchange_frames(connection.split(), second_frames.clone()).await
        };
        let mut exchanges = FuturesUnordered::new();
        exchanges.push(self.exchange_frames((sender, receiver), first_frames).left_future());
        exchanges.extend(is_duplicated.then(|| use_next_gateway().right_future()));
        let (mut replacement_count, last_send_millis) =
            (0, view.get_parameters().get_round_time(self.id.round, ClientTimeline::LAST_SEND_TIME));
        while let Some(refusal) = exchanges.next().await {
            let has_time = session.get_network_clock().get_unix_millis() < last_send_millis;
            if refusal.is_some() && has_time && replacement_count < MAX_REPLACEMENTS {
                replacement_count += 1;
                exchanges.push(use_next_gateway().right_future());
            }
        }
        None
    }

    /// Has the builder verify `reply`. The result returns it after [`REMAINDER_DELAY`], if it does not open.
    fn verify_mailbox(&self, reply: MailboxReply) -> impl Future<Output = Option<MailboxReply>> + use<> {
        let delay = tokio::time::sleep(self.view.get_parameters().get_round_duration().mul_f64(REMAINDER_DELAY));
        let (rejection, rejected) = oneshot::channel();
        // If the builder has failed, its error ends the session.
        _ = self.jobs.send(BuilderJob::VerifyMailbox { id: self.id, reply, rejection: Some(rejection) });
        async move {
            let reply = rejected.await.ok()?;
            delay.await;
            Some(reply)
        }
    }

    /// Sends the fetch, and handles the gateway's responses. Returns only if the upload fails, or with the gateway's refusal.
    async fn exchange_frames(
        &self,
        (mut sender, mut receiver): (FrameSender, FrameReceiver),
        FetchFrames { upload, mut syndromes }: FetchFrames,
    ) -> Option<Refusal> {
        let &Self { ref session, id, ref jobs, .. } = self;
        sender.send_frame(&upload).await.ok()?;
        drop(upload);
        let (mut verifications, mut rejected_mailboxes) = (FuturesUnordered::new(), Vec::<MailboxReply>::new());
        // Only this gateway's second part fits its first.
        let (mut has_polls, mut has_cells, mut first_part) = (false, false, None);
        for _ in 0..MAX_REPLIES {
            let frame = loop {
                let rejected: Option<MailboxReply> = tokio::select! {
                    biased;
                    Some(rejected) = verifications.next() => rejected,
                    frame = receiver.receive_frame(MAX_RESPONSE_BYTES) => break frame,
                };
                if let Some(reply) = rejected {
                    let (round, reply_id) = (id.round, reply.format.get_reply_id());
                    // After a failure the receiver fails too, once it has returned the frames that have arrived.
                    _ = sender.send_frame(&encode(&Request::GetMailboxRemainder { round, reply_id })).await;
                    rejected_mailboxes.push(reply);
                }
            };
            let Ok(Ok(response)) = frame.map(|frame| decode(&frame)) else { break };
            if let Response::Refused(refusal) = response
                && refusal != Refusal::OverQuota
            {
                tracing::debug!(%refusal, "fetch refused");
                return Some(refusal);
            }
            let flag = match &response {
                Response::Polls { reply, .. } if reply.outcome == PollOutcome::Deferred => {
                    let is_proved = reply.proves_deferral(&self.view.epoch, &self.view.keys[&id.client], id);
                    is_proved.then_some(&self.responses.has_deferral)
                }
                _ => Some(&self.responses.has_other),
            };
            flag.inspect(|flag| flag.store(true, Ordering::Relaxed));
            match response {
                Response::Polls { round, reply } if round == id.round && !has_cells => {
                    // A second attempt can answer a fetch whose first has failed.
                    has_cells = matches!(reply.outcome, PollOutcome::Decoded { .. });
                    if !std::mem::replace(&mut has_polls, true) {
                        session.health.lock().record_reply();
                    }
                    session.health.lock().record_outcome(reply.outcome);
                    first_part = has_cells.then(|| reply.clone());
                    jobs.send(BuilderJob::VerifyPolls { id, reply }).ok()?;
                }
                Response::SecondPart { round, values } if round == id.round => {
                    let Some(first_part) = first_part.take() else { continue };
                    let reply = PollReply { second_part: Some(values), ..first_part };
                    jobs.send(BuilderJob::VerifyPolls { id, reply }).ok()?;
                }
                Response::Mailbox { round, reply } if round == id.round => {
                    verifications.push(self.verify_mailbox(reply))
                }
                Response::MailboxRemainder { round, reply_id, values } if round == id.round => {
                    let mut replies =
                        rejected_mailboxes.extract_if(.., |reply| reply.format.get_reply_id() == reply_id);
                    let Some(reply) = replies.next() else { continue };
                    let reply = MailboxReply { remainder: Some(values), ..reply };
                    jobs.send(BuilderJob::VerifyMailbox { id, reply, rejection: None }).ok()?;
                }
                Response::SyndromeRequest { round } if round == id.round => {
                    let Some(frame) = syndromes.take() else { continue };
                    _ = sender.send_frame(&frame).await;
                }
                Response::Refused(Refusal::OverQuota) => {
                    session.health.lock().record_conflict(id.round, ConflictSource::Gateway);
                    jobs.send(BuilderJob::RecordConflict(id)).ok()?;
                }
                _ => {}
            }
        }
        // The round loop closes the connection at a public time. Closing it now would show how busy the replies keep the device.
        std::future::pending().await
    }
}
