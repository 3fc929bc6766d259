//! The private half of a round: choosing its content, and applying results and replies to the store.
//!
//! A job may take any time or fail, because no request waits for it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qpost_field::Fp;
use qpost_protocol::confirmation::{CONFIRMED_SUBMISSION_COUNT, Outcome};
use qpost_protocol::reply::{MailboxFormat, PollReply};
use qpost_protocol::wire::PublicStatus;
use qpost_protocol::{ClientId, Round, SubmissionId};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::builder::Fetch;
use super::content::{FetchPlan, Mail, PollChoice};
use super::prepared_rounds::PreparedRounds;
use super::reader::Reader;
use super::restarted_directory::PinCheck;
use super::view::View;
use crate::client::Context;
use crate::conversation::CellResult;
use crate::directory::Directory;
use crate::envelope::MessageSecret;
use crate::error::Result;
use crate::polling::MailboxReading;
use crate::receipt_schedule::ReceiptSchedule;
use crate::store::{ALL_KEYS, DEFERRED_CELLS, ROUND_MILLIS, SINGLE_KEY, SubmittedPayload, Transaction, USAGE};

/// The stored submissions of one mailbox. Only release 0.1.0 has set the other fields, which initialize the request state.
#[derive(Default, Serialize, Deserialize)]
pub struct WireState {
    pub is_admitted: bool,
    pub clock_offset_millis: i64,
    pub(super) prepared_rounds: PreparedRounds,
    /// The submissions without an outcome. A dummy has no payload.
    pub(super) unresolved: BTreeMap<Round, Option<SubmittedPayload>>,
    /// The cell identifier of each of those with a payload, unless a release up to 0.2.0 has made it. It has its own record.
    #[serde(skip)]
    pub cell_ids: BTreeMap<Round, Fp>,
}

#[allow(clippy::large_enum_variant, reason = "a round has few jobs")]
pub enum Job {
    ChoosePolls {
        view: Arc<View>,
        id: SubmissionId,
        plan: FetchPlan,
        response: oneshot::Sender<Box<PollChoice>>,
    },
    /// The response is `None` for a dummy.
    TakeCell {
        view: Arc<View>,
        id: SubmissionId,
        cell_id: Fp,
        /// The cell is a dummy if this is `None`, or if the directory has fewer admissions or revocations.
        min_directory_counts: Option<(usize, usize)>,
        response: oneshot::Sender<Option<Box<Mail>>>,
    },
    /// States whether the mail of the preceding `TakeCell`, if it had any, was submitted.
    FinishCell {
        id: SubmissionId,
        is_submitted: bool,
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
    RecordStatus(PublicStatus),
    /// A gateway states that another copy of the client has used the round. Neither cell may have a quorum, so the mail is
    /// resent before it is overdue.
    RecordConflict(SubmissionId),
    OpenMailbox {
        fetch: Arc<Fetch>,
        format: MailboxFormat,
        /// `None` unless the reply is authentic.
        sums: Option<Vec<Fp>>,
    },
    OpenPolls {
        fetch: Arc<Fetch>,
        /// `None` if it has no cells.
        reply: Option<PollReply>,
        /// Whether an earlier reply had cells. Two gateways can alter theirs in the same way, so this one confirms nothing.
        is_repeated: bool,
    },
    Flush,
}

/// The response to a `TakeCell` whose transaction is durable, and its channel.
type CellResponse = (oneshot::Sender<Option<Box<Mail>>>, Option<Box<Mail>>);

/// The submissions of one mailbox.
#[derive(Default)]
struct Submissions {
    wire: WireState,
    /// The round of the mail between its `TakeCell` and its `FinishCell`. No confirmation counts for it yet.
    taken_round: Option<Round>,
    /// Whether the latest submission of this session was saved, real or dummy.
    was_saved: Option<bool>,
}

pub struct Worker {
    secret: MessageSecret,
    mailboxes: BTreeMap<ClientId, Submissions>,
    /// The rounds of the payloads that an earlier session has left. A result names a fragment by its round, so no further
    /// mail is taken in them.
    closed_rounds: BTreeSet<Round>,
    reader: Reader,
    pin_check: PinCheck,
}

impl Worker {
    /// Runs `job` in one transaction. After a failure, the next job reloads the stored state.
    pub(super) fn run_job(context: &Context, job: Job) -> Result<Option<CellResponse>> {
        let mut slot = context.worker.lock();
        let mut worker = slot.take().map_or_else(|| Self::load(context), Ok)?;
        let response = context.store.update(|records| worker.apply_job(context, records, job))?;
        *slot = Some(worker);
        Ok(response)
    }

    fn apply_job(&mut self, context: &Context, records: &mut Transaction, job: Job) -> Result<Option<CellResponse>> {
        match job {
            Job::ChoosePolls { view, id, plan, response } => {
                // Polls that miss the deadline stay in the backlog.
                let _ = response.send(Box::new(self.reader.choose_polls(context, records, &view, id, plan)?));
            }
            Job::TakeCell { view, id, cell_id, min_directory_counts, response } => {
                let mail = self.take_cell(
                    context,
                    records,
                    &view,
                    id,
                    min_directory_counts.filter(|_| !response.is_closed()),
                )?;
                let mailbox = self.get_mailbox(id);
                mailbox.taken_round = mail.is_some().then_some(id.round);
                mailbox.wire.cell_ids.extend(mail.is_some().then_some((id.round, cell_id)));
                self.store_state(context, records)?;
                return Ok(Some((response, mail)));
            }
            Job::FinishCell { id, is_submitted } => {
                if self.get_mailbox(id).taken_round.take() == Some(id.round) && !is_submitted {
                    self.resolve_submission(records, id, CellResult::Failed)?;
                }
            }
            Job::RecordSaved { id } => self.record_result(records, id, CellResult::Saved)?,
            Job::RecordAcknowledgements { view, id, is_saved, status } => {
                self.get_mailbox(id).was_saved = Some(is_saved);
                if !is_saved {
                    self.resolve_submission(records, id, CellResult::Failed)?;
                }
                let Some(status) = status else { return Ok(None) };
                self.reader.record_status(status);
                // A fast clock must end no timeout.
                let id =
                    SubmissionId { round: id.round.min(view.get_parameters().get_round_at(status.unix_millis)), ..id };
                if id.client == self.secret.get_id() {
                    records.apply_timeouts(context, id.round + 1, self.reader.get_retention_rounds(&view))?;
                }
                // The retry drops an old cell whose sender's key is confirmed but not pinned yet.
                if !records.list_values(DEFERRED_CELLS, ALL_KEYS, 1)?.is_empty() {
                    self.replace_pinned_keys(context, records, &context.open_directory()?, id.round)?;
                }
                self.reader.retry_deferred_cells(context, records, &view, id.round)?;
            }
            Job::RecordConflict(id) => self.resolve_submission(records, id, CellResult::Failed)?,
            Job::RecordStatus(status) => self.reader.record_status(status),
            Job::OpenMailbox { fetch, format, sums } => {
                let first_row = if format.confirmation.is_admitted_after_reset() { 0 } else { format.first_row };
                let reading = sums.map(|sums| MailboxReading { sums, rows: first_row..format.version });
                let is_authentic = reading.is_some();
                let restarts = if is_authentic { &format.restarts[..] } else { &[] };
                let has_lost_rows = self.reader.open_mailbox(context, records, &fetch, reading, restarts)?;
                if is_authentic {
                    self.apply_confirmation(records, fetch.id, format)?;
                }
                if has_lost_rows {
                    self.fail_unresolved_submissions(records)?;
                    records.resend_delivered_messages(context)?;
                }
            }
            Job::OpenPolls { fetch, reply, is_repeated } => {
                self.reader.open_polls(context, records, &fetch, reply, is_repeated)?
            }
            Job::Flush => self.store_state(context, records)?,
        }
        Ok(None)
    }

    /// Loads the stored state, and requeues each submitted fragment that is not saved. A dummy may have replaced it before
    /// a crash or a failed `FinishCell`, and that dummy's results must not count for it.
    fn load(context: &Context) -> Result<Self> {
        let (secret, reader) = (context.identity.derive_message_secret(), Reader::load(context)?);
        let mut worker = Self {
            secret,
            mailboxes: BTreeMap::new(),
            closed_rounds: BTreeSet::new(),
            reader,
            pin_check: PinCheck::default(),
        };
        context.store.update(|records| {
            for (index, admission) in (0..).zip(context.identity.iter_admissions()) {
                let (wire, client) = (records.load_wire_state(index)?, admission.get_id());
                let rounds = Vec::from_iter(
                    wire.unresolved.iter().filter_map(|(&round, payload)| payload.as_ref().and(Some(round))),
                );
                worker.mailboxes.insert(client, Submissions { wire, ..Submissions::default() });
                for round in rounds {
                    worker.record_result(records, SubmissionId { round, client }, CellResult::Closed)?;
                    worker.closed_rounds.insert(round);
                }
            }
            Ok(())
        })?;
        Ok(worker)
    }

    fn get_mailbox(&mut self, id: SubmissionId) -> &mut Submissions {
        self.mailboxes.entry(id.client).or_default()
    }

    fn store_state(&mut self, context: &Context, records: &mut Transaction) -> Result<()> {
        let mut usage = records.get_single(USAGE)?;
        usage.add_bytes(context.store.get_corrected_clock().get_unix_millis(), context.usage_meter.take_bytes());
        records.insert(USAGE, SINGLE_KEY, &usage)?;
        for (index, admission) in (0..).zip(context.identity.iter_admissions()) {
            records.store_wire_state(index, &self.mailboxes[&admission.get_id()].wire)?;
        }
        self.reader.store_state(records)
    }

    /// Returns the mail of the submission `id`, or `None` for a dummy, and records either as submitted.
    fn take_cell(
        &mut self,
        context: &Context,
        records: &mut Transaction,
        view: &View,
        id: SubmissionId,
        min_directory_counts: Option<(usize, usize)>,
    ) -> Result<Option<Box<Mail>>> {
        let (SubmissionId { round, client }, parameters) = (id, view.get_parameters());
        let unresolved_rounds = Vec::from_iter(self.get_mailbox(id).wire.unresolved.keys().copied());
        if unresolved_rounds.len() >= CONFIRMED_SUBMISSION_COUNT {
            self.resolve_submission(records, SubmissionId { round: unresolved_rounds[0], client }, CellResult::Failed)?;
        }
        // If the client stopped before its latest acknowledgement set, possibly no server has that submission. Its
        // outcome would then stay `Pending` until it is overdue.
        if let Some(&round) = unresolved_rounds.last() {
            self.record_result(records, SubmissionId { round, client }, CellResult::Closed)?;
        }
        // The clock was set back, or an earlier session ended before it had reserved the round.
        if unresolved_rounds.contains(&round) {
            self.closed_rounds.insert(round);
            return self.record_result(records, id, CellResult::Closed).map(|()| None);
        }

        records.insert(ROUND_MILLIS, SINGLE_KEY, &parameters.round_millis)?;
        let directory = context.open_directory()?;
        self.replace_pinned_keys(context, records, &directory, round)?;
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
        let is_directory_complete = min_directory_counts.is_some_and(|(length, revoked_count)| {
            directory.get_length() >= length && directory.get_revoked().len() >= revoked_count
        });
        // A mailbox that is refused could otherwise take the same failed cell in every round, before the others.
        let is_bypassed = self.get_mailbox(id).was_saved == Some(false)
            && self.mailboxes.values().any(|mailbox| mailbox.was_saved == Some(true));
        let may_send_mail = is_directory_complete && !is_bypassed && !self.closed_rounds.contains(&round);
        let mail = if may_send_mail { records.take_frame(&self.secret, &directory, round, slot_owner)? } else { None };
        let unresolved = &mut self.get_mailbox(id).wire.unresolved;
        let Some((recipient, frame, submitted_payload)) = mail else {
            unresolved.insert(round, None);
            return Ok(None);
        };
        unresolved.insert(round, Some(submitted_payload));
        let mailbox = directory.choose_mailbox(recipient.id, &mut context.environment.entropy.create_rng())?;
        Ok(Some(Box::new(Mail { recipient, mailbox, frame })))
    }

    fn replace_pinned_keys(
        &mut self,
        context: &Context,
        records: &mut Transaction,
        directory: &Directory,
        round: Round,
    ) -> Result<()> {
        for (id, message_key) in self.pin_check.list_replaced_keys(context, records, directory, round)? {
            records.replace_pinned_key(self.secret.get_id(), id, message_key)?;
            self.fail_unresolved_submissions(records)?;
        }
        Ok(())
    }

    fn record_result(&mut self, records: &mut Transaction, id: SubmissionId, result: CellResult) -> Result<()> {
        let own_id = self.secret.get_id();
        let Some(Some(submitted_payload)) = self.get_mailbox(id).wire.unresolved.get(&id.round) else { return Ok(()) };
        records.record_result(own_id, id, submitted_payload, result)
    }

    /// Records the final `result` of `id`.
    fn resolve_submission(&mut self, records: &mut Transaction, id: SubmissionId, result: CellResult) -> Result<()> {
        self.record_result(records, id, result)?;
        let wire = &mut self.get_mailbox(id).wire;
        wire.unresolved.remove(&id.round);
        wire.cell_ids.remove(&id.round);
        Ok(())
    }

    /// Requeues the submitted mail of every mailbox, whose later confirmation could be for a row or a key that a restart has
    /// discarded.
    fn fail_unresolved_submissions(&mut self, records: &mut Transaction) -> Result<()> {
        let mut ids = Vec::new();
        for (&client, Submissions { wire, taken_round, .. }) in &self.mailboxes {
            let rounds = wire.unresolved.keys().copied().filter(|&round| *taken_round != Some(round));
            ids.extend(rounds.map(|round| SubmissionId { round, client }));
        }
        ids.into_iter().try_for_each(|id| self.resolve_submission(records, id, CellResult::Failed))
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
            if self.get_mailbox(id).wire.unresolved[&round].is_some() {
                // A later restart is recognized as a rollback of this delivery by the stored row count.
                self.reader.store_state(records)?;
            }
            let cell_id = self.get_mailbox(id).wire.cell_ids.get(&round).copied();
            match format.confirmation.get_cell_outcome(format.commit_round, round, cell_id) {
                _ if self.get_mailbox(id).taken_round == Some(round) => {}
                Outcome::Pending => {}
                Outcome::Delivered => self.resolve_submission(records, id, CellResult::Delivered)?,
                Outcome::Lost => self.resolve_submission(records, id, CellResult::Failed)?,
            }
        }
        Ok(())
    }
}
