//! The private half of a round: building the requests, and applying results and replies to the store.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use qpost_protocol::cell::build_cell;
use qpost_protocol::codec::encode;
use qpost_protocol::confirmation::{CONFIRMED_SUBMISSION_COUNT, Outcome};
use qpost_protocol::reply::{MailboxFormat, MailboxReply, PollReply};
use qpost_protocol::submission::{EntryShare, split_submission};
use qpost_protocol::wire::{PublicStatus, Request, ShareSource};
use qpost_protocol::{ClientId, Round, ServerId, SubmissionId};
use rand::RngExt;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::prepared_rounds::PreparedRounds;
use super::reader::Reader;
use super::view::View;
use crate::client::Context;
use crate::conversation::{CellResult, Frame};
use crate::directory::Contact;
use crate::envelope::MessageSecret;
use crate::error::Result;
use crate::receipt_schedule::ReceiptSchedule;
use crate::store::{ROUND_MILLIS, SINGLE_KEY, SubmittedPayload, Transaction, USAGE, WIRE_STATE};

/// The state that shapes future requests.
///
/// It is stored only once per round and at shutdown. Storing it together with mail would let the
/// requests after a crash reveal whether the last round had any.
#[derive(Default, Serialize, Deserialize)]
pub struct WireState {
    pub is_admitted: bool,
    /// The offset at the latest submission, with which the next session starts.
    pub clock_offset_millis: i64,
    prepared_rounds: PreparedRounds,
    /// The submissions without an outcome. A dummy has no payload.
    unresolved: BTreeMap<Round, Option<SubmittedPayload>>,
}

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
    /// Whether the following rounds should use the next committee.
    pub needs_other_committee: bool,
}

pub enum Job {
    /// The response is `None` if the client has already built the submission `id`.
    Prepare {
        view: Arc<View>,
        id: SubmissionId,
        choice: u8,
        /// Otherwise the cell is a dummy.
        may_send_mail: bool,
        response: oneshot::Sender<Option<Requests>>,
    },
    RecordSaved {
        id: SubmissionId,
    },
    RecordAcknowledgements {
        view: Arc<View>,
        id: SubmissionId,
        is_saved: bool,
        status: Option<PublicStatus>,
    },
    /// It directly precedes `Prepare`, so its duration must not depend on mail.
    RecordStatus(PublicStatus),
    OpenMailbox {
        id: SubmissionId,
        reply: MailboxReply,
    },
    OpenPolls {
        id: SubmissionId,
        reply: PollReply,
    },
    Flush,
}

/// The submissions of one mailbox.
#[derive(Default)]
struct MailboxState {
    wire: WireState,
    /// The latest submission that was saved and then lost.
    lost_round: Option<Round>,
    /// The last round before the latest change of committee.
    change_round: Option<Round>,
}

impl MailboxState {
    /// Returns whether the client should move to its next committee after `round`, because this one has saved a
    /// submission, real or dummy, that was not delivered.
    fn take_committee_change(&mut self, round: Round) -> bool {
        let is_due = self.lost_round > self.change_round;
        if is_due {
            self.change_round = self.lost_round.max(Some(round));
        }
        is_due
    }
}

pub struct Worker {
    secret: MessageSecret,
    mailboxes: BTreeMap<ClientId, MailboxState>,
    reader: Reader,
}

impl Worker {
    /// Runs `job` in one transaction. After a failure, the next job reloads the stored state.
    pub(super) fn run_job(context: &Context, job: Job) -> Result<()> {
        let mut slot = context.worker.lock();
        let mut worker = slot.take().map_or_else(|| Self::load(context), Ok)?;
        let store = &context.store;
        match job {
            Job::Prepare { view, id, choice, may_send_mail, response } => {
                let requests = store
                    .update(|records| worker.prepare_requests(context, records, view, id, choice, may_send_mail))?;
                // If the round loop has ended, the next session resends the cell.
                let _ = response.send(requests);
            }
            Job::RecordSaved { id } => {
                worker.get_mailbox(id).wire.is_admitted = true;
                store.update(|records| worker.record_result(records, id, CellResult::Saved))?;
            }
            Job::RecordAcknowledgements { view, id, is_saved, status } => store.update(|records| {
                if !is_saved {
                    worker.resolve_submission(records, id, CellResult::Failed)?;
                }
                let Some(status) = status else { return Ok(()) };
                worker.reader.record_status(status);
                if id.client == worker.secret.get_id() {
                    records.apply_retention(
                        &context.identity,
                        id.round + 1,
                        worker.reader.get_retention_rounds(&view),
                    )?;
                }
                worker.reader.retry_deferred_cells(context, records, &view, id.round)
            })?,
            Job::RecordStatus(status) => worker.reader.record_status(status),
            Job::OpenMailbox { id, reply } => store.update(|records| {
                if !worker.reader.open_mailbox(context, records, id, &reply)? {
                    return Ok(());
                }
                worker.apply_confirmation(records, id, reply.format)
            })?,
            Job::OpenPolls { id, reply } => {
                store.update(|records| worker.reader.open_polls(context, records, id, &reply))?
            }
            Job::Flush => store.update(|records| worker.store_state(context, records))?,
        }
        *slot = Some(worker);
        Ok(())
    }

    fn load(context: &Context) -> Result<Self> {
        let mut mailboxes = BTreeMap::new();
        for (index, admission) in (0..).zip(context.identity.iter_admissions()) {
            let wire = context.store.read(|records| records.load_wire_state(index))?;
            mailboxes.insert(admission.get_id(), MailboxState { wire, ..MailboxState::default() });
        }
        Ok(Self { secret: context.identity.derive_message_secret(), mailboxes, reader: Reader::load(context)? })
    }

    fn get_mailbox(&mut self, id: SubmissionId) -> &mut MailboxState {
        self.mailboxes.entry(id.client).or_default()
    }

    fn store_state(&self, context: &Context, records: &mut Transaction) -> Result<()> {
        let mut usage = records.get_single(USAGE)?;
        usage.add_bytes(context.store.get_corrected_clock().get_unix_millis(), context.usage_meter.take_bytes());
        records.insert(USAGE, SINGLE_KEY, &usage)?;
        for (index, admission) in (0..).zip(context.identity.iter_admissions()) {
            records.insert(WIRE_STATE, (index, 0, 0), &self.mailboxes[&admission.get_id()].wire)?;
        }
        self.reader.store_state(records)
    }

    /// Builds the requests of `id`. A dummy is encrypted, shared and recorded like a real cell.
    fn prepare_requests(
        &mut self,
        context: &Context,
        records: &mut Transaction,
        view: Arc<View>,
        id: SubmissionId,
        choice: u8,
        may_send_mail: bool,
    ) -> Result<Option<Requests>> {
        let (SubmissionId { round, client }, parameters, epoch) = (id, view.get_parameters(), view.epoch.number);
        let wire = &mut self.get_mailbox(id).wire;
        wire.clock_offset_millis = context.store.clock_offset_millis.load(Ordering::Relaxed);
        if !wire.prepared_rounds.insert_round(round) {
            return Ok(None);
        }
        let mut rng = context.environment.entropy.create_rng();
        let unresolved_rounds = Vec::from_iter(self.get_mailbox(id).wire.unresolved.keys().copied());
        if unresolved_rounds.len() >= CONFIRMED_SUBMISSION_COUNT {
            self.resolve_submission(records, SubmissionId { round: unresolved_rounds[0], client }, CellResult::Failed)?;
        }
        // If the client stopped before its latest acknowledgement set, possibly no server has that submission. Its
        // outcome would then stay `Pending` until it is overdue.
        if let Some(&round) = unresolved_rounds.last() {
            self.record_result(records, SubmissionId { round, client }, CellResult::Closed)?;
        }

        records.insert(ROUND_MILLIS, SINGLE_KEY, &parameters.round_millis)?;
        let directory = context.open_directory()?;
        let client_count = directory.get_length().max(self.reader.get_directory_length());
        // Only the first mailbox sends cells without a text, so that receipts stay sparse.
        let contacts = if client == self.secret.get_id() { records.load_slot_owners()? } else { Vec::new() };
        let schedule = ReceiptSchedule {
            seed: &context.identity.seed,
            retention_rounds: parameters.retention_rounds,
            client_count,
        };
        let slot_owner = match !contacts.is_empty() && schedule.is_shared_slot(round, contacts.len()) {
            true => records.find_request_recipient(&directory, round)?,
            false => schedule.find_slot_owner(round, &contacts),
        };
        // A committee that has lost a submission gets one more, which must not be the resend.
        let needs_other_committee = self.get_mailbox(id).take_committee_change(round);
        let may_send_mail = may_send_mail && !needs_other_committee;
        let mail = if may_send_mail { records.take_frame(&self.secret, &directory, round, slot_owner)? } else { None };
        // Nobody has the secret of a random key, so nobody recognizes a dummy's tag or decrypts its body.
        let dummy_recipient = Contact { id: client, name: String::new(), message_key: rng.random() };
        let (recipient, frame, submitted_payload) = match mail {
            Some((recipient, frame, submitted_payload)) => (recipient, frame, Some(submitted_payload)),
            None => (dummy_recipient, Frame::Dummy, None),
        };
        let mailbox = directory.choose_mailbox(recipient.id, &mut context.environment.entropy.create_rng())?;
        let body = self.secret.seal_body(&recipient, mailbox, id, &frame, &mut rng);
        #[cfg(feature = "lab")]
        let body = context.intercept_body(id, submitted_payload.is_some().then_some(recipient.id), body);
        let cell = build_cell(parameters.get_cell_layout(), &body, submitted_payload.is_some().then_some(mailbox));
        let committee = view.committees.get_committee(client, choice);
        let upload = split_submission(&view.epoch, id, &view.keys[&client], &cell, &mut rng);
        let encode_submit = |share| encode(&Request::Submit { epoch, round, choice, share });
        let encode_frames = |(&member, share): (&ServerId, EntryShare)| SubmitFrames {
            member,
            relayed: encode_submit(ShareSource::Relayed(share.compute_digest(epoch, id))),
            attached: encode_submit(ShareSource::Attached(share)),
        };
        let submits =
            committee.iter().zip(upload.encode_shares(&view.epoch, id, &committee)).map(encode_frames).collect();
        let relay = encode(&Request::Relay { epoch, round, choice, upload });
        #[cfg(feature = "lab")]
        let (submits, relay) =
            match submitted_payload.is_none() && context.has_weakness(crate::lab::Weakness::DroppedDummies) {
                true if self.mailboxes[&client].wire.is_admitted => (Vec::new(), encode(&Request::GetStatus { round })),
                _ => (submits, relay),
            };
        self.get_mailbox(id).wire.unresolved.insert(round, submitted_payload);

        let fetch = self.reader.build_fetch(context, records, view, id, self.mailboxes.len())?;
        self.store_state(context, records)?;
        Ok(Some(Requests { submits, relay, fetch, needs_other_committee }))
    }

    fn record_result(&mut self, records: &mut Transaction, id: SubmissionId, result: CellResult) -> Result<()> {
        let own_id = self.secret.get_id();
        let Some(Some(submitted_payload)) = self.get_mailbox(id).wire.unresolved.get(&id.round) else { return Ok(()) };
        records.record_result(own_id, id, submitted_payload, result)
    }

    /// Records the final `result` of `id`.
    fn resolve_submission(&mut self, records: &mut Transaction, id: SubmissionId, result: CellResult) -> Result<()> {
        self.record_result(records, id, result)?;
        self.get_mailbox(id).wire.unresolved.remove(&id.round);
        Ok(())
    }

    /// Resolves submissions by the verified reply to `fetch_id`, which more than t servers authenticate. The entry
    /// committee is never asked, because a coalition can hold most of it.
    fn apply_confirmation(
        &mut self,
        records: &mut Transaction,
        fetch_id: SubmissionId,
        format: MailboxFormat,
    ) -> Result<()> {
        for round in Vec::from_iter(self.get_mailbox(fetch_id).wire.unresolved.keys().copied()) {
            let id = SubmissionId { round, ..fetch_id };
            match format.confirmation.get_outcome(format.commit_round, round) {
                Outcome::Pending => {}
                Outcome::Delivered => self.resolve_submission(records, id, CellResult::Delivered)?,
                Outcome::Lost => {
                    let mailbox = self.get_mailbox(id);
                    mailbox.lost_round = mailbox.lost_round.max(Some(round));
                    self.resolve_submission(records, id, CellResult::Failed)?;
                }
            }
        }
        Ok(())
    }
}
