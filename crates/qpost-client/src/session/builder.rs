//! The construction of requests, and the part of each reply that shapes later ones.
//!
//! The round loop waits for these jobs. Each must therefore do the same work with and without mail, and must use neither
//! the database nor any lock that the worker holds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use qpost_protocol::cell::build_cell;
use qpost_protocol::codec::encode;
use qpost_protocol::parameters::FETCH_CELLS;
use qpost_protocol::poll::{FetchScheme, FetchSecrets, Nonce, split_fetch};
use qpost_protocol::reply::{MailboxReply, PollOutcome, PollReply};
use qpost_protocol::submission::{EntryShare, split_submission_with_nonce};
use qpost_protocol::wire::{Request, ShareSource};
use qpost_protocol::{ClientId, ServerId, SubmissionId};
use rand::RngExt;
use tokio::sync::{oneshot, watch};

use super::content::{FetchPlan, Mail, PollChoice};
use super::request_state::RequestState;
use super::view::View;
use super::worker::Job;
use crate::client::Context;
use crate::conversation::Frame;
use crate::directory::Contact;
use crate::envelope::MessageSecret;
use crate::error::Result;
use crate::polling::{Poll, PublicInputs, REPLY_ROUNDS, Schedule};

/// The two encodings of the `Submit` for one member.
pub struct SubmitFrames {
    pub member: ServerId,
    pub relayed: Vec<u8>,
    pub attached: Vec<u8>,
}

/// The encoded requests of one round.
pub struct Requests {
    pub submits: Vec<SubmitFrames>,
    pub relay: Vec<u8>,
    /// For the first and the second gateway.
    pub fetch: [Vec<u8>; 2],
    pub needs_other_committee: bool,
}

/// The public choices of one round. At most one exists for each `id`, and building the requests consumes it.
pub struct Plan {
    view: Arc<View>,
    id: SubmissionId,
    inputs: PublicInputs,
    pub fetch: FetchPlan,
    /// Whether the following rounds should use the next committee.
    pub needs_other_committee: bool,
    pub committed_revoked_count: u32,
    /// See [`Builder::revocation_check_millis`].
    pub revocation_check_millis: Option<u64>,
}

/// A fetch that has been built.
pub struct Fetch {
    pub view: Arc<View>,
    pub id: SubmissionId,
    inputs: PublicInputs,
    /// By the device's clock.
    built_unix_millis: u64,
    pub secrets: FetchSecrets,
    /// By column.
    pub polls: [Option<Poll>; FETCH_CELLS],
}

#[allow(clippy::large_enum_variant, reason = "a round has few jobs")]
pub enum BuilderJob {
    /// There is no response if the client has already planned the submission `id`.
    Plan {
        view: Arc<View>,
        id: SubmissionId,
        response: oneshot::Sender<Box<Plan>>,
    },
    /// Absent content is replaced by dummies. There is no response if the round's reservation has failed.
    Build {
        plan: Box<Plan>,
        choice: u8,
        nonce: Nonce,
        mail: Option<Box<Mail>>,
        polls: Option<Box<PollChoice>>,
        response: oneshot::Sender<Requests>,
    },
    RecordSaved(SubmissionId),
    RecordUnsaved(SubmissionId),
    /// It only passes through the builder, so that the worker gets it before the gateway's replies.
    RecordConflict(SubmissionId),
    VerifyMailbox {
        id: SubmissionId,
        reply: MailboxReply,
    },
    VerifyPolls {
        id: SubmissionId,
        reply: PollReply,
    },
}

pub struct Builder {
    secret: MessageSecret,
    pub(super) state: RequestState,
    /// The latest submission of each mailbox that is planned and not built, unless its reservation has failed.
    reservations: BTreeMap<ClientId, SubmissionId>,
    /// The revocations that the latest authentic mailbox reply counts. An entry committee cannot conceal these.
    committed_revoked_count: u32,
    /// The time of that reply's fetch, unless its commit was old. The next plan takes it.
    revocation_check_millis: Option<u64>,
    /// Each recent fetch, and whether a reply to it had cells.
    fetches: BTreeMap<SubmissionId, (Arc<Fetch>, bool)>,
}

impl Builder {
    /// Runs `function` on the builder of `context`, which it loads on first use. Blocks.
    pub(super) fn run_locked<T>(context: &Context, function: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let mut slot = context.builder.lock();
        let builder = slot.take().map_or_else(|| Self::load(context), Ok)?;
        function(slot.insert(builder))
    }

    fn load(context: &Context) -> Result<Self> {
        let (secret, state) = (context.identity.derive_message_secret(), RequestState::load(context)?);
        let (reservations, committed_revoked_count, revocation_check_millis, fetches) = Default::default();
        Ok(Self { secret, state, reservations, committed_revoked_count, revocation_check_millis, fetches })
    }

    /// Runs `job`. If it has a reply, returns the worker's job for that reply. `states` gets each state to store.
    pub(super) fn run_job(
        &mut self,
        context: &Context,
        job: BuilderJob,
        states: &watch::Sender<Option<Arc<RequestState>>>,
    ) -> Option<Job> {
        match job {
            BuilderJob::Plan { view, id, response } => {
                if let Some(plan) = self.plan_round(context, view, id) {
                    self.reservations.insert(id.client, id);
                    // The worker chooses the content during the write.
                    states.send_replace(Some(Arc::new(self.state.copy_stored_fields())));
                    let _ = response.send(Box::new(plan));
                }
            }
            BuilderJob::Build { plan, choice, nonce, mail, polls, response } => {
                if self.reservations.remove(&plan.id.client) == Some(plan.id) {
                    let needs_other_committee = plan.needs_other_committee;
                    let (submits, relay) = self.build_submission(context, &plan, choice, nonce, mail);
                    let fetch = self.build_fetch(context, *plan, polls);
                    // If the round loop has ended, the next session resends the cell.
                    let _ = response.send(Requests { submits, relay, fetch, needs_other_committee });
                }
            }
            BuilderJob::RecordSaved(id) => self.state.get_mailbox(id.client).is_admitted = true,
            BuilderJob::RecordUnsaved(id) => self.remove_submission(id),
            BuilderJob::RecordConflict(id) => return Some(Job::RecordConflict(id)),
            BuilderJob::VerifyMailbox { id, reply } => return self.verify_mailbox(context, id, &reply),
            BuilderJob::VerifyPolls { id, reply } => return self.verify_polls(context, id, reply),
        }
        None
    }

    /// Skips the rounds that are planned and not built.
    pub(super) fn cancel_reservations(&mut self) {
        std::mem::take(&mut self.reservations).into_values().for_each(|id| self.remove_submission(id));
    }

    fn remove_submission(&mut self, id: SubmissionId) {
        self.state.get_mailbox(id.client).unresolved_rounds.remove(&id.round);
    }

    fn plan_round(&mut self, context: &Context, view: Arc<View>, id: SubmissionId) -> Option<Plan> {
        self.state.clock_offset_millis = context.store.clock_offset_millis.load(Ordering::Relaxed);
        let inputs = PublicInputs {
            round: id.round,
            mailbox: id.client,
            profile: *context.reading_profile.lock(),
            mailbox_count: self.state.mailboxes.len(),
            client_capacity: view.get_parameters().client_capacity,
            max_short_rows: FetchScheme::from_epoch(&view.epoch).get_max_short_rows(),
        };
        let mailbox = self.state.get_mailbox(id.client);
        mailbox.reserve_round(id.round).then_some(())?;
        let needs_other_committee = mailbox.take_committee_change(id.round);
        let header = mailbox.schedule.choose_header(&inputs);
        self.fetches.retain(|other, _| other.round.abs_diff(id.round) <= REPLY_ROUNDS);
        let schedules = self.state.mailboxes.values().map(|mailbox| &mailbox.schedule);
        let rows = schedules.clone().map(Schedule::get_rows).max_by_key(|rows| rows.end).unwrap_or_default();
        let oldest_owed_row = schedules.map(Schedule::get_oldest_owed_row).min().unwrap_or(0);
        Some(Plan {
            view,
            id,
            inputs,
            fetch: FetchPlan { header, rows, oldest_owed_row },
            committed_revoked_count: self.committed_revoked_count,
            revocation_check_millis: self.revocation_check_millis.take(),
            needs_other_committee,
        })
    }

    /// Returns each member's `Submit`, and the `Relay`. A dummy is encrypted and shared like a real cell.
    fn build_submission(
        &self,
        context: &Context,
        &Plan { ref view, id, .. }: &Plan,
        choice: u8,
        nonce: Nonce,
        mail: Option<Box<Mail>>,
    ) -> (Vec<SubmitFrames>, Vec<u8>) {
        let (SubmissionId { round, client }, epoch) = (id, view.epoch.number);
        let (mut rng, is_real) = (context.environment.entropy.create_rng(), mail.is_some());
        // Nobody has the secret of a random key, so nobody recognizes a dummy's tag or decrypts its body.
        let dummy_recipient = Contact { id: client, name: String::new(), message_key: rng.random() };
        let dummy = Mail { recipient: dummy_recipient, mailbox: client, frame: Frame::Dummy };
        let Mail { recipient, mailbox, frame } = mail.map_or(dummy, |mail| *mail);
        let body = self.secret.seal_body(&recipient, mailbox, id, &frame, &mut rng);
        #[cfg(feature = "lab")]
        let body = context.intercept_body(id, is_real.then_some(recipient.id), body);
        #[cfg(feature = "lab")]
        if !is_real
            && context.has_weakness(crate::lab::Weakness::DroppedDummies)
            && self.state.mailboxes[&client].is_admitted
        {
            return (Vec::new(), encode(&Request::GetStatus { round }));
        }
        let cell = build_cell(view.get_parameters().get_cell_layout(), &body, is_real.then_some(mailbox));
        let committee = view.committees.get_committee(client, choice);
        let upload = split_submission_with_nonce(&view.epoch, id, &view.keys[&client], &cell, nonce);
        let replica_digest = view.epoch.has_replicas().then(|| upload.compute_digest(epoch, id));
        let encode_submit = |share| encode(&Request::Submit { epoch, round, choice, share });
        let encode_frames = |(&member, share): (&ServerId, EntryShare)| SubmitFrames {
            member,
            relayed: encode_submit(ShareSource::Relayed(
                replica_digest.unwrap_or_else(|| share.compute_digest(epoch, id)),
            )),
            attached: encode_submit(ShareSource::Attached(share)),
        };
        let submits =
            committee.iter().zip(upload.encode_shares(&view.epoch, id, &committee)).map(encode_frames).collect();
        (submits, encode(&Request::Relay { epoch, round, choice, upload }))
    }

    /// Returns the encoded fetch, for its first and second gateway.
    fn build_fetch(&mut self, context: &Context, plan: Plan, choice: Option<Box<PollChoice>>) -> [Vec<u8>; 2] {
        let Plan { view, id, inputs, fetch: FetchPlan { header, .. }, .. } = plan;
        #[cfg(feature = "lab")]
        let header = choice.as_ref().map_or(header, |choice| choice.weakened_header);
        let polls = choice.map(|choice| choice.polls).unwrap_or_default();
        let targets = polls.each_ref().map(|poll| poll.as_ref().map(Poll::to_target));
        let (epoch, keys, mut rng) = (&view.epoch, &view.keys[&id.client], context.environment.entropy.create_rng());
        let (upload, secrets) = split_fetch(epoch, id, keys, header, &targets, &mut rng);
        let second_upload = secrets.build_second_upload(epoch, keys, &upload);
        let encode_fetch = |upload| encode(&Request::Fetch { epoch: epoch.number, round: id.round, upload });
        let frames = [upload, second_upload].map(encode_fetch);
        let built_unix_millis = context.environment.clock.get_unix_millis();
        self.fetches.insert(id, (Arc::new(Fetch { view, id, inputs, built_unix_millis, secrets, polls }), false));
        frames
    }

    #[cfg_attr(not(feature = "lab"), expect(unused_variables, reason = "only the lab's hook uses `context`"))]
    fn verify_mailbox(&mut self, context: &Context, id: SubmissionId, reply: &MailboxReply) -> Option<Job> {
        let (fetch, format) = (self.fetches.get(&id)?.0.clone(), reply.format);
        let sums = fetch.secrets.open_mailbox(&fetch.view.epoch, &fetch.view.keys[&id.client], reply);
        if sums.is_some() {
            self.state.apply_restarts(&format).then_some(())?;
            self.committed_revoked_count = format.revoked_count;
            let is_current = format.commit_round.saturating_add(1) >= id.round;
            self.revocation_check_millis = is_current.then_some(fetch.built_unix_millis);
            let mailbox = self.state.get_mailbox(id.client);
            #[cfg(feature = "lab")]
            mailbox.schedule.skip_rows_before(
                context.interceptor.get().map_or(0, |interceptor| interceptor.count_prefilled_rows()),
            );
            mailbox.schedule.record_rows(&fetch.inputs, format.first_retained_row..format.version);
            mailbox.apply_confirmation(format);
        }
        Some(Job::OpenMailbox { fetch, format, sums })
    }

    #[cfg_attr(not(feature = "lab"), expect(unused_variables, reason = "only the lab's hook uses `context`"))]
    fn verify_polls(&mut self, context: &Context, id: SubmissionId, reply: PollReply) -> Option<Job> {
        let (fetch, is_answered) = self.fetches.get_mut(&id)?;
        let (Fetch { view, inputs, secrets, .. }, is_repeated) = (&**fetch, *is_answered);
        let schedule = &mut self.state.get_mailbox(id.client).schedule;
        if reply.outcome != PollOutcome::Deferred {
            let is_narrow = secrets.get_context().header.is_narrow;
            schedule.record_narrow_vote(reply.outcome.needs_narrow_fetch(&view.epoch, is_narrow));
        }
        let has_cells = secrets.is_reply_well_formed(&view.epoch, &reply);
        #[cfg(feature = "lab")]
        let has_cells = has_cells
            && !context.needs_content_retry(|| secrets.open_polls(&view.epoch, &view.keys[&id.client], &reply));
        if has_cells {
            schedule.record_answer(inputs);
            *is_answered = true;
        }
        Some(Job::OpenPolls { fetch: fetch.clone(), reply: has_cells.then_some(reply), is_repeated })
    }
}
