//! The private half of a round: choosing its content, and applying results and replies to the store.
//!
//! A job may take any time or fail, because no request waits for it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use qpost_field::Fp;
use qpost_keystore::Identity;
use qpost_messaging::envelope::MessageSecret;
use qpost_messaging::receipt_schedule::ReceiptSchedule;
use qpost_messaging::{CellOutcome, MessageEvent, SubmittedPayload};
use qpost_protocol::confirmation::{CONFIRMED_SUBMISSION_COUNT, Outcome};
use qpost_protocol::epoch::KeyHolder;
use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_protocol::reply::{MailboxFormat, PollReply};
use qpost_protocol::wire::PublicStatus;
use qpost_protocol::{ClientId, Round, SubmissionId};
use qpost_rounds::{CellOffer, Directory, Fetch, FetchPlan, Private, Rounds, SlotWriter, View};
use qpost_runtime::Entropy;

use super::cell_requests::{CellRequest, Mail};
use super::mail_choice::MailChoice;
use super::pin_check::PinCheck;
use super::reader::Reader;
use crate::ConversationId;
use crate::creation::derive_message_secret;
use crate::error::Result;
use crate::polling::{MailboxReading, Poll, has_block_tail};
use crate::store::{
    ADDED_MAILBOXES, ALL_KEYS, DEFERRED_CELLS, PendingSubmissions, ROUND_MILLIS, SINGLE_KEY, Store, SubmissionEpoch,
    Transaction, USAGE,
};

/// The rounds after the start of an epoch in which a client that is online gets it.
const EPOCH_ADOPTION_ROUNDS: Round = 2;

/// The polls of one fetch, by column. It stays empty if they miss the deadline, and the fetch then has only dummies.
pub type SharedPolls = Arc<OnceLock<[Option<Poll>; COLUMN_COUNT]>>;

#[allow(clippy::large_enum_variant, reason = "a round has few jobs")]
pub enum Job {
    ChoosePolls {
        view: Arc<View>,
        id: SubmissionId,
        plan: FetchPlan,
        slot: SlotWriter,
        polls: SharedPolls,
    },
    TakeCell {
        offer: CellOffer,
        request: Arc<CellRequest>,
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
        polls: SharedPolls,
        /// `None` if it has no cells.
        reply: Option<PollReply>,
        /// Whether an earlier reply had cells. Two gateways can alter theirs in the same way, so this one confirms nothing.
        is_repeated: bool,
    },
    Flush,
}

impl Job {
    pub fn has_reply(&self) -> bool {
        matches!(self, Self::OpenMailbox { .. } | Self::OpenPolls { .. })
    }
}

/// A request and its mail, which must not be written before the transaction of its `TakeCell` is durable.
type CellResponse = (Arc<CellRequest>, Option<Mail>);

/// The submissions of one mailbox.
#[derive(Default)]
struct Submissions {
    pending: PendingSubmissions,
    /// Whether the store has `pending`.
    is_stored: bool,
    /// The round of the mail between its `TakeCell` and its `FinishCell`. No confirmation counts for it yet.
    taken_round: Option<Round>,
    /// Whether the latest submission of this session was saved, real or dummy.
    was_saved: Option<bool>,
    /// The line count of the latest confirmation of this session, or 0.
    line_count: u64,
    /// The view of the latest submission of this session, and the latest consecutive rounds that have used its epoch.
    latest_view: Option<(Arc<View>, RangeInclusive<Round>)>,
}

pub struct Worker {
    identity: Arc<Identity>,
    rounds: Arc<Rounds>,
    entropy: Entropy,
    secret: MessageSecret,
    mailboxes: BTreeMap<ClientId, Submissions>,
    /// The number of the client's mailboxes at the latest write of [`ADDED_MAILBOXES`].
    stored_mailbox_count: usize,
    reader: Reader,
    pin_check: PinCheck,
}

impl Worker {
    /// Runs `job` in the transaction `records`. If that fails, the worker must be loaded again.
    pub(super) fn apply_job(&mut self, records: &mut Transaction, job: Job) -> Result<Option<CellResponse>> {
        match job {
            Job::ChoosePolls { view, id, plan, slot, polls } => {
                #[cfg(feature = "lab")]
                let plan = {
                    let header =
                        crate::lab::weaken_header(&self.rounds, *plan.scans.get_header(), self.reader.get_backlog());
                    let header = crate::lab::weaken_member_header(&self.rounds, header, records)?;
                    slot.write_weakened_header(header);
                    FetchPlan { scans: plan.scans.replace_header(header), ..plan }
                };
                let chosen_polls = self.reader.choose_polls(records, &view, id, plan)?;
                // Polls that miss the deadline stay in the backlog.
                if slot
                    .write_polls(Private::new(chosen_polls.each_ref().map(|poll| poll.as_ref().map(Poll::to_target))))
                {
                    polls.get_or_init(|| chosen_polls);
                }
            }
            Job::TakeCell { offer: CellOffer { view, id, cell_id, min_directory_counts }, request } => {
                self.resend_stranded_cells(records, &view, id)?;
                let mail = self.take_cell(records, &view, id, min_directory_counts.filter(|_| !request.is_closed()))?;
                let mailbox = self.get_mailbox(id);
                mailbox.taken_round = mail.is_some().then_some(id.round);
                mailbox.pending.cell_ids.extend(mail.is_some().then_some((id.round, cell_id)));
                mailbox
                    .pending
                    .epochs
                    .extend(mail.is_some().then(|| (id.round, SubmissionEpoch::from_epoch(&view.epoch))));
                self.store_submissions(records)?;
                // A reply that changes the unread cells stores the backlog itself.
                if id.client == self.secret.get_id() {
                    self.store_state(records)?;
                }
                // The directory can name a mailbox before the client has the epoch whose capacity admits it.
                let is_addressable = |mailbox: ClientId| (mailbox.0 as usize) < view.get_parameters().client_capacity;
                return Ok(Some((request, mail.filter(|mail| mail.cell.mailbox.is_none_or(is_addressable)))));
            }
            Job::FinishCell { id, is_submitted } => {
                if self.get_mailbox(id).taken_round.take() == Some(id.round) && !is_submitted {
                    // The cause can be specific to the recipient, whose retries must then not delay other mail.
                    self.remove_submission(records, id, CellOutcome::Failed)?;
                }
            }
            Job::RecordSaved { id } => self.record_outcome(records, id, CellOutcome::Saved)?,
            Job::RecordAcknowledgements { view, id, is_saved, status } => {
                self.get_mailbox(id).was_saved = Some(is_saved);
                if !is_saved {
                    self.resolve_submission(records, id, CellOutcome::Failed)?;
                }
                let Some(status) = status else { return Ok(None) };
                self.reader.record_status(status);
                records.synchronize_timer_clock(status.unix_millis)?;
                // A fast clock must end no timeout.
                let id =
                    SubmissionId { round: id.round.min(view.get_parameters().get_round_at(status.unix_millis)), ..id };
                if id.client == self.secret.get_id() {
                    records.apply_timeouts(
                        &self.identity,
                        &self.rounds.files,
                        id.round + 1,
                        self.reader.get_retention_rounds(&view),
                    )?;
                }
                // The retry drops an old cell whose sender's key is confirmed but not pinned yet.
                if !records.list_values(DEFERRED_CELLS, ALL_KEYS, 1)?.is_empty() {
                    self.replace_pinned_keys(records, &self.rounds.files.open_directory()?, id.round)?;
                }
                self.reader.retry_deferred_cells(records, &view, id.round)?;
            }
            Job::RecordConflict(id) => self.resolve_submission(records, id, CellOutcome::Failed)?,
            Job::RecordStatus(status) => self.reader.record_status(status),
            Job::OpenMailbox { fetch, .. } if self.reader.is_view_superseded(&fetch.view) => {}
            Job::OpenMailbox { fetch, format, sums } => {
                let first_row = if format.confirmation.is_admitted_after_reset() { 0 } else { format.first_row };
                let reading = sums.map(|sums| MailboxReading {
                    sums,
                    rows: first_row..format.version,
                    table: format.table,
                    round: format.commit_round,
                });
                if let Some(id) = format.sum_set.find_partition() {
                    reading.map_or(Ok(()), |reading| self.reader.open_partition(records, &fetch, id, reading))?;
                    return Ok(None);
                }
                let (is_authentic, old_line_count) = (reading.is_some(), self.reader.find_line_count());
                let changes = self.reader.open_mailbox(records, &fetch, reading)?;
                if let Some(changes) = changes {
                    // The ledger still confirms a cell whose row is voided.
                    if changes.first_voided_row < u64::MAX || changes.first_replaced_row == 0 {
                        self.fail_unresolved_submissions(records, |_| true)?;
                    }
                    let first_lost_row = changes.first_replaced_row.min(changes.first_voided_row);
                    self.handle_event(records, MessageEvent::Rollback { first_lost_row })?;
                }
                if is_authentic {
                    self.apply_confirmation(records, &fetch, format)?;
                    self.reader.update_groups(records, &fetch, &format, (changes, old_line_count), &self.entropy)?;
                }
            }
            Job::OpenPolls { fetch, polls, reply, is_repeated } => {
                let polls = polls.get().cloned().unwrap_or_default();
                self.reader.open_polls(records, &fetch, &polls, reply, is_repeated)?
            }
            Job::Flush => self.store_state(records)?,
        }
        Ok(None)
    }

    /// Returns the fetch whose mailbox reply `job` applies to the backlog. A partition alone does not check a mailbox.
    pub(super) fn find_checked_fetch(&self, job: &Job) -> Option<Arc<Fetch>> {
        let Job::OpenMailbox { fetch, format, sums: Some(_) } = job else { return None };
        let is_total = format.sum_set.find_partition().is_none();
        (is_total && !self.reader.is_view_superseded(&fetch.view)).then(|| fetch.clone())
    }

    /// Loads the stored state, and requeues each submitted part that is not saved. A dummy may have replaced it before
    /// a crash or a failed `FinishCell`, and that dummy's results must not count for it.
    pub(super) fn load(
        identity: &Arc<Identity>,
        rounds: &Arc<Rounds>,
        entropy: &Entropy,
        store: &Store,
    ) -> Result<Self> {
        let (secret, reader) =
            (derive_message_secret(identity), Reader::load(identity.clone(), rounds.files.clone(), store)?);
        let mut worker = Self {
            identity: identity.clone(),
            rounds: rounds.clone(),
            entropy: entropy.clone(),
            secret,
            mailboxes: BTreeMap::new(),
            stored_mailbox_count: identity.iter_admissions().count() - identity.iter_added_admissions().count(),
            reader,
            pin_check: PinCheck::default(),
        };
        store.update(|records| {
            for (index, admission) in (0..).zip(identity.iter_admissions()) {
                let (pending, client) = (records.load_pending_submissions(index)?, admission.get_id());
                let rounds = Vec::from_iter(
                    pending.unresolved.iter().filter_map(|(&round, payload)| payload.as_ref().and(Some(round))),
                );
                worker.mailboxes.insert(client, Submissions { pending, ..Submissions::default() });
                for round in rounds {
                    worker.record_outcome(records, SubmissionId { round, client }, CellOutcome::Closed)?;
                }
            }
            Ok(())
        })?;
        Ok(worker)
    }

    fn get_mailbox(&mut self, id: SubmissionId) -> &mut Submissions {
        let mailbox = self.mailboxes.entry(id.client).or_default();
        mailbox.is_stored = false;
        mailbox
    }

    /// Stores the submissions of the mailboxes that may have changed.
    fn store_submissions(&mut self, records: &mut Transaction) -> Result<()> {
        // The round loop can add a mailbox at any time.
        let admissions = Vec::from_iter(self.identity.iter_admissions());
        if std::mem::replace(&mut self.stored_mailbox_count, admissions.len()) != admissions.len() {
            records.insert(ADDED_MAILBOXES, SINGLE_KEY, &self.identity.iter_added_admissions().cloned().collect())?;
        }
        for (index, admission) in (0..).zip(admissions) {
            if let Some(mailbox) = self.mailboxes.get_mut(&admission.get_id()).filter(|mailbox| !mailbox.is_stored) {
                records.store_pending_submissions(index, &mailbox.pending)?;
                mailbox.is_stored = true;
            }
        }
        Ok(())
    }

    fn store_state(&mut self, records: &mut Transaction) -> Result<()> {
        let mut usage = records.get_single(USAGE)?;
        usage
            .add_bytes(self.rounds.clock.get_corrected_clock().get_unix_millis(), self.rounds.usage_meter.take_bytes());
        records.insert(USAGE, SINGLE_KEY, &usage)?;
        self.store_submissions(records)?;
        self.reader.store_state(records)
    }

    /// Returns the mail of the submission `id`, or `None` for a dummy, and records either as submitted.
    fn take_cell(
        &mut self,
        records: &mut Transaction,
        view: &View,
        id: SubmissionId,
        min_directory_counts: Option<(usize, usize)>,
    ) -> Result<Option<Mail>> {
        let (SubmissionId { round, client }, parameters) = (id, view.get_parameters());
        let unresolved_rounds = Vec::from_iter(self.get_mailbox(id).pending.unresolved.keys().copied());
        if unresolved_rounds.len() >= CONFIRMED_SUBMISSION_COUNT {
            self.resolve_submission(
                records,
                SubmissionId { round: unresolved_rounds[0], client },
                CellOutcome::Failed,
            )?;
        }
        // If the client stopped before its latest acknowledgement set, possibly no server has that submission. Its
        // outcome would then stay `Pending` until it is overdue.
        if let Some(&round) = unresolved_rounds.last() {
            self.record_outcome(records, SubmissionId { round, client }, CellOutcome::Closed)?;
        }
        // The clock was set back, or an earlier session ended before it had reserved the round.
        if unresolved_rounds.contains(&round) {
            return self.record_outcome(records, id, CellOutcome::Closed).map(|()| None);
        }

        records.insert(ROUND_MILLIS, SINGLE_KEY, &parameters.round_millis)?;
        records.record_round_times(parameters)?;
        // An announcement or an incomplete directory must not postpone this, because texts are read meanwhile.
        records.date_settings(round)?;
        let directory = self.rounds.files.open_directory()?;
        self.replace_pinned_keys(records, &directory, round)?;
        let client_count = directory.get_length().max(self.reader.get_directory_length());
        // Only the first mailbox sends cells without a text, so that receipts stay sparse.
        let contacts = if client == self.secret.get_id() { records.load_slot_owners()? } else { Vec::new() };
        let schedule =
            ReceiptSchedule { seed: &self.identity.seed, retention_rounds: parameters.retention_rounds, client_count };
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
        let may_send_mail = is_directory_complete && !is_bypassed;
        let Self { identity, secret, entropy, reader, .. } = &*self;
        let choice = MailChoice {
            identity,
            secret,
            entropy,
            reader,
            view,
            files: &self.rounds.files,
            directory: &directory,
            id,
        };
        #[cfg(feature = "lab")]
        if self.rounds.has_weakness(crate::lab::Weakness::AnnouncementAfterMail)
            && may_send_mail
            && let Some((mail, payload)) = choice.take_pairwise_mail(records)?
        {
            self.get_mailbox(id).pending.unresolved.insert(round, Some(payload));
            return Ok(Some(mail));
        }
        let (mail, payload) = if may_send_mail { choice.take_mail(records, slot_owner)? } else { None }.unzip();
        self.get_mailbox(id).pending.unresolved.insert(round, payload);
        Ok(mail)
    }

    fn handle_event(&self, records: &mut Transaction, event: MessageEvent) -> Result<()> {
        records.handle_event(&self.secret, &self.rounds.files, event)
    }

    fn replace_pinned_keys(&mut self, records: &mut Transaction, directory: &Directory, round: Round) -> Result<()> {
        for (id, message_key) in self.pin_check.list_replaced_keys(&self.rounds.files, records, directory, round)? {
            records.replace_pinned_key(id, message_key)?;
            // The repetition of an announcement is public, and would show that the key was pinned.
            self.fail_unresolved_submissions(records, |peer| peer == id)?;
        }
        Ok(())
    }

    fn record_outcome(&mut self, records: &mut Transaction, id: SubmissionId, outcome: CellOutcome) -> Result<()> {
        let payload = self.mailboxes.get(&id.client).and_then(|mailbox| mailbox.pending.unresolved.get(&id.round));
        let Some(Some(payload)) = payload else { return Ok(()) };
        self.handle_event(records, MessageEvent::CellResolved { submission: id, payload, outcome })
    }

    /// Like [`Self::remove_submission`], but the parts of a failed cell are sent next.
    fn resolve_submission(&mut self, records: &mut Transaction, id: SubmissionId, outcome: CellOutcome) -> Result<()> {
        if let Some(Some(payload)) = self.get_mailbox(id).pending.unresolved.get(&id.round)
            && outcome == CellOutcome::Failed
            && !payload.part_keys.is_empty()
        {
            records.prioritize_peer(payload.peer)?;
        }
        self.remove_submission(records, id, outcome)
    }

    /// Records the final `outcome` of `id`.
    fn remove_submission(&mut self, records: &mut Transaction, id: SubmissionId, outcome: CellOutcome) -> Result<()> {
        self.record_outcome(records, id, outcome)?;
        let pending = &mut self.get_mailbox(id).pending;
        pending.unresolved.remove(&id.round);
        pending.cell_ids.remove(&id.round);
        pending.epochs.remove(&id.round);
        Ok(())
    }

    /// Requeues the mail that any mailbox has submitted to a peer that `is_affected`, because its later confirmation could be for a
    /// row or a key that a restart has discarded.
    fn fail_unresolved_submissions(
        &mut self,
        records: &mut Transaction,
        is_affected: impl Fn(ClientId) -> bool,
    ) -> Result<()> {
        let mut ids = Vec::new();
        for (&client, Submissions { pending, taken_round, is_stored, .. }) in &mut self.mailboxes {
            *is_stored &= pending.lost.extract_if(.., |_, (payload, _)| is_affected(payload.peer)).count() == 0;
            let cells =
                pending.unresolved.iter().filter(|(_, cell)| cell.as_ref().is_none_or(|cell| is_affected(cell.peer)));
            let rounds = cells.map(|(&round, _)| round).filter(|&round| *taken_round != Some(round));
            ids.extend(rounds.map(|round| SubmissionId { round, client }));
        }
        ids.into_iter().try_for_each(|id| self.resolve_submission(records, id, CellOutcome::Failed))?;
        self.store_submissions(records)
    }

    /// Resends the unresolved cells of the previous epoch if that of `view` has under an input quorum of its key holders. The
    /// confirmation that reports them as lost needs a fetch in the new epoch, and so comes a round later.
    ///
    /// A cell that is itself a resend waits for it, since the returning key holders may have delivered the original. So does
    /// every cell of a client that has missed a round or an epoch, or gets the epoch late: it was probably delivered during that absence.
    fn resend_stranded_cells(&mut self, records: &mut Transaction, view: &Arc<View>, id: SubmissionId) -> Result<()> {
        let Submissions { pending, latest_view, .. } = self.get_mailbox(id);
        let previous =
            latest_view.take().filter(|(_, rounds)| (*rounds.start()..=rounds.end() + 1).contains(&id.round));
        let same_epoch = previous.as_ref().filter(|(previous, _)| previous.epoch.number == view.epoch.number);
        *latest_view = Some((view.clone(), same_epoch.map_or(id.round, |(_, rounds)| *rounds.start())..=id.round));
        let Some((previous, rounds)) = previous.filter(|(previous, _)| {
            previous.epoch.number + 1 == view.epoch.number && id.round <= view.epoch.first_round + EPOCH_ADOPTION_ROUNDS
        }) else {
            return Ok(());
        };
        let is_remaining = |holder: &&KeyHolder| view.epoch.find_holder_index(holder.id).is_some();
        if previous.epoch.holders.iter().filter(is_remaining).count() >= previous.epoch.get_input_quorum() {
            return Ok(());
        }
        let is_original = |payload: &SubmittedPayload| {
            let mut lost = pending.lost.values().filter(|(lost, _)| lost.peer == payload.peer);
            !lost.any(|(lost, _)| lost.part_keys.iter().any(|key| payload.part_keys.contains(key)))
        };
        let unresolved = pending.unresolved.iter().filter(|(round, _)| (*rounds.start()..id.round).contains(round));
        let stranded = unresolved.filter(|(_, payload)| payload.as_ref().is_some_and(is_original));
        let ids = Vec::from_iter(stranded.map(|(&round, _)| SubmissionId { round, ..id }));
        ids.into_iter().try_for_each(|stranded_id| self.record_lost_submission(records, stranded_id, view, id.round))
    }

    /// Calls [`Transaction::repeat_saved_parts`] for the unresolved submission `id`, whose failure then changes no state of a text.
    fn repeat_saved_parts(&mut self, records: &mut Transaction, id: SubmissionId, is_stranded: bool) -> Result<()> {
        let Some(Some(payload)) = self.get_mailbox(id).pending.unresolved.get(&id.round) else { return Ok(()) };
        records.repeat_saved_parts(id, payload.peer, is_stranded)
    }

    /// Resends the cell of `id`, and keeps it for [`Self::apply_late_deliveries`] if it has parts for one contact. A message to
    /// a group has no receipt, which would reveal that a member has missed a late cell.
    ///
    /// Its messages stay saved if it still waits in `round` for key holders that `view` lacks.
    fn record_lost_submission(
        &mut self,
        records: &mut Transaction,
        id: SubmissionId,
        view: &View,
        round: Round,
    ) -> Result<()> {
        let epoch = self.get_mailbox(id).pending.epochs.get(&id.round);
        if epoch.is_some_and(|epoch| epoch.is_stranded_in(&view.epoch))
            && round.saturating_sub(id.round) < view.get_parameters().retention_rounds
        {
            self.repeat_saved_parts(records, id, true)?;
        }
        let pending = &mut self.get_mailbox(id).pending;
        if let (Some(Some(payload)), Some(&cell_id)) =
            (pending.unresolved.get(&id.round), pending.cell_ids.get(&id.round))
            && !payload.part_keys.is_empty()
            && ConversationId::from_number(payload.peer).is_contact()
        {
            pending.lost.insert(id.round, (payload.clone(), cell_id));
            if pending.lost.len() > CONFIRMED_SUBMISSION_COUNT {
                pending.lost.pop_first();
            }
        }
        self.resolve_submission(records, id, CellOutcome::Failed)
    }

    /// Reports the lost submissions of the mailbox of `fetch_id` that `format` confirms after all, and forgets those that no
    /// later confirmation can list.
    fn apply_late_deliveries(
        &mut self,
        records: &mut Transaction,
        fetch_id: SubmissionId,
        &MailboxFormat { confirmation, commit_round, version, .. }: &MailboxFormat,
    ) -> Result<()> {
        let lost = &mut self.get_mailbox(fetch_id).pending.lost;
        let first_round = confirmation.find_first_listable_round(commit_round);
        lost.retain(|&round, _| round >= first_round);
        let is_delivered = |&round: &Round, &mut (_, cell_id): &mut (_, Fp)| {
            confirmation.get_cell_outcome(commit_round, round, Some(cell_id)) == Outcome::Delivered
        };
        for (round, (payload, _)) in Vec::from_iter(lost.extract_if(.., is_delivered)) {
            // A later restart is recognized as a rollback of this delivery by the stored row count.
            self.reader.store_state(records)?;
            let (submission, outcome) =
                (SubmissionId { round, ..fetch_id }, CellOutcome::Delivered { row_count: version });
            self.handle_event(records, MessageEvent::CellResolved { submission, payload: &payload, outcome })?;
        }
        Ok(())
    }

    /// Resolves submissions by the verified reply to a fetch, which more than t servers authenticate. The entry
    /// committee is never asked, because a coalition can hold most of it.
    fn apply_confirmation(
        &mut self,
        records: &mut Transaction,
        &Fetch { id: fetch_id, ref view, .. }: &Fetch,
        format: MailboxFormat,
    ) -> Result<()> {
        let line_count = format.table.line_count;
        let first_line = std::mem::replace(&mut self.get_mailbox(fetch_id).line_count, line_count).min(line_count);
        let needs_repetition = has_block_tail(view.epoch.get_code(), &(first_line..line_count));
        self.apply_late_deliveries(records, fetch_id, &format)?;
        for round in Vec::from_iter(self.get_mailbox(fetch_id).pending.unresolved.keys().copied()) {
            let id = SubmissionId { round, ..fetch_id };
            if self.get_mailbox(id).pending.unresolved[&round].is_some() {
                // A later restart is recognized as a rollback of this delivery by the stored row count.
                self.reader.store_state(records)?;
            }
            let cell_id = self.get_mailbox(id).pending.cell_ids.get(&round).copied();
            let payload = self.get_mailbox(id).pending.unresolved[&round].as_ref();
            let is_announcement = payload.is_some_and(|payload| payload.peer == crate::ANNOUNCEMENTS_ID);
            match format.confirmation.get_cell_outcome(format.commit_round, round, cell_id) {
                _ if self.get_mailbox(id).taken_round == Some(round) => {}
                Outcome::Pending => {}
                // Clients read the last lines of a page only once, and a gateway can alter that reading.
                Outcome::Delivered if needs_repetition && is_announcement => {
                    self.repeat_saved_parts(records, id, false)?;
                    self.resolve_submission(records, id, CellOutcome::Failed)?
                }
                Outcome::Delivered => {
                    self.resolve_submission(records, id, CellOutcome::Delivered { row_count: format.version })?
                }
                Outcome::Lost => self.record_lost_submission(records, id, view, fetch_id.round)?,
            }
        }
        Ok(())
    }
}
