//! The private half of a round: building the requests, and applying results and replies to the store.

use std::collections::BTreeMap;
use std::sync::Arc;

use qpost_field::Fp;
use qpost_protocol::cell::build_cell;
use qpost_protocol::codec::encode;
use qpost_protocol::index::find_tagged_rows;
use qpost_protocol::poll::{FetchSecrets, split_fetch};
use qpost_protocol::reply::{PaddedReply, ReplyKind};
use qpost_protocol::submission::{EntryShare, split_submission};
use qpost_protocol::wire::{MAX_OUTCOME_QUERIES, Outcome, PublicStatus, Request, ShareSource};
use qpost_protocol::{Round, ServerId, SubmissionId};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::prepared_rounds::PreparedRounds;
use super::replies::ReplyPolicy;
use super::tag_keys::TagKeys;
use super::view::View;
use crate::client::Context;
use crate::conversation::{Arrival, CellResult, Frame};
use crate::directory::Contact;
use crate::envelope::MessageSecret;
use crate::error::Result;
use crate::polling::{CellAddress, Extent, Mailbox, MailboxReading, PolledItem, Poller};
use crate::receipt_schedule::derive_max_backlog;
use crate::store::{
    ALL_KEYS, Cargo, DEFERRED_CELLS, DeferredCell, MAILBOX, ROUND_MILLIS, SINGLE_KEY, Transaction, USAGE, WIRE_STATE,
};

/// The submissions without an outcome at which the oldest counts as failed.
const MAX_UNRESOLVED_SUBMISSIONS: usize = 4 * MAX_OUTCOME_QUERIES;
/// The rounds for which the secrets of a fetch are kept.
const FETCH_SECRET_ROUNDS: u64 = 2;
/// The rounds after which a complete directory must name the sender of a deferred cell.
const DEFERRAL_ROUNDS: u64 = 8;
/// The deferred cells that one round retries.
const MAX_DEFERRED_RETRIES: usize = 64;

/// The state that shapes future requests.
///
/// It is stored only once per round and at shutdown. Storing it together with mail would let the
/// queries and retries after a crash reveal whether the last round had any.
#[derive(Default, Serialize, Deserialize)]
pub struct WireState {
    pub is_admitted: bool,
    /// The offset at the latest submission, with which the next session starts.
    pub clock_offset_millis: i64,
    prepared_rounds: PreparedRounds,
    /// The submissions without an outcome. A dummy or a cover cell has no cargo.
    unresolved: BTreeMap<Round, Option<Cargo>>,
    poller: Poller,
    reply_policy: ReplyPolicy,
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
    pub fetch: Vec<u8>,
    pub queries: Vec<Round>,
}

pub enum Job {
    /// The response is `None` if the client has already submitted in `round`.
    Prepare {
        view: Arc<View>,
        round: Round,
        choice: u8,
        clock_offset_millis: i64,
        response: oneshot::Sender<Option<Requests>>,
    },
    RecordSaved {
        round: Round,
    },
    RecordTally {
        view: Arc<View>,
        round: Round,
        is_saved: bool,
        outcomes: Vec<(Round, Outcome)>,
        status: Option<PublicStatus>,
    },
    /// It directly precedes `Prepare`, so its duration must not depend on mail.
    RecordExtent {
        view: Arc<View>,
        round: Round,
        status: PublicStatus,
    },
    OpenMailbox {
        round: Round,
        reply: PaddedReply,
    },
    OpenPolls {
        round: Round,
        reply: PaddedReply,
    },
    Flush,
}

#[derive(PartialEq, Eq)]
enum CellVerdict {
    Accepted,
    UnknownSender,
    Invalid,
}

pub struct Worker {
    secret: MessageSecret,
    state: WireState,
    mailbox: Mailbox,
    fetches: BTreeMap<Round, (Arc<View>, FetchSecrets)>,
    tag_keys: TagKeys,
    /// The length of the ledger's directory in the latest status.
    directory_length: usize,
}

impl Worker {
    /// Runs `job` in one transaction. After a failure, the next job reloads the stored state.
    pub(super) fn run_job(context: &Context, job: Job) -> Result<()> {
        let mut slot = context.worker.lock();
        let mut worker = slot.take().map_or_else(|| Self::load(context), Ok)?;
        let store = &context.store;
        match job {
            Job::Prepare { view, round, choice, clock_offset_millis, response } => {
                worker.state.clock_offset_millis = clock_offset_millis;
                let requests =
                    store.update(|records| worker.prepare_requests(context, records, view, round, choice))?;
                // If the round loop has ended, the submission's outcome will be `Unknown`.
                let _ = response.send(requests);
            }
            Job::RecordSaved { round } => {
                worker.state.is_admitted = true;
                store.update(|records| worker.record_result(context, records, round, CellResult::Saved))?;
            }
            Job::RecordTally { view, round, is_saved, outcomes, status } => store.update(|records| {
                worker.record_outcomes(context, records, (!is_saved).then_some(round), outcomes)?;
                status.map_or(Ok(()), |status| worker.record_status(context, records, &view, round, status))
            })?,
            Job::RecordExtent { view, round, status } => worker.record_extent(&view, round, status),
            Job::OpenMailbox { round, reply } => {
                store.update(|records| worker.open_mailbox(context, records, round, reply))?
            }
            Job::OpenPolls { round, reply } => {
                store.update(|records| worker.open_polls(context, records, round, reply))?
            }
            Job::Flush => store.update(|records| worker.store_state(context, records))?,
        }
        *slot = Some(worker);
        Ok(())
    }

    fn load(context: &Context) -> Result<Self> {
        let (state, mailbox) =
            context.store.read(|records| Ok((records.get_single(WIRE_STATE)?, records.get_single(MAILBOX)?)))?;
        Ok(Self {
            secret: context.identity.derive_message_secret(),
            state,
            mailbox,
            fetches: BTreeMap::new(),
            tag_keys: TagKeys::default(),
            directory_length: 0,
        })
    }

    fn store_state(&self, context: &Context, records: &mut Transaction) -> Result<()> {
        let mut usage = records.get_single(USAGE)?;
        usage.add_bytes(context.environment.clock.get_unix_millis(), context.usage_meter.take_bytes());
        records.insert(USAGE, SINGLE_KEY, &usage)?;
        records.insert(WIRE_STATE, SINGLE_KEY, &self.state)?;
        records.insert(MAILBOX, SINGLE_KEY, &self.mailbox)
    }

    fn get_own_contact(&self) -> Contact {
        Contact { id: self.secret.get_id(), name: String::new(), message_key: self.secret.get_public_key() }
    }

    /// Builds the requests of `round`. A dummy is encrypted, shared and recorded like a real cell.
    fn prepare_requests(
        &mut self,
        context: &Context,
        records: &mut Transaction,
        view: Arc<View>,
        round: Round,
        choice: u8,
    ) -> Result<Option<Requests>> {
        if !self.state.prepared_rounds.insert_round(round) {
            return Ok(None);
        }
        let (client, parameters) = (context.identity.get_id(), view.get_parameters());
        let (id, epoch) = (SubmissionId { round, client }, view.epoch.number);
        let mut rng = context.environment.entropy.create_rng();
        if let Some(last_expired_round) = round.checked_sub(parameters.retention_rounds) {
            records.apply_retention(client, last_expired_round)?;
        }
        if self.state.unresolved.len() >= MAX_UNRESOLVED_SUBMISSIONS {
            let oldest_round = self.state.unresolved.keys().next().copied();
            self.record_outcomes(context, records, oldest_round, Vec::new())?;
        }
        // If the client stopped before its latest tally, possibly no server has that submission. Its
        // outcome would then stay `Pending` until it is overdue.
        if let Some(&latest_round) = self.state.unresolved.keys().next_back() {
            self.record_result(context, records, latest_round, CellResult::Closed)?;
        }
        let queries: Vec<Round> = self.state.unresolved.keys().copied().take(MAX_OUTCOME_QUERIES).collect();

        records.insert(ROUND_MILLIS, SINGLE_KEY, &parameters.round_millis)?;
        let directory = context.open_directory()?;
        let client_count = directory.get_length().max(self.directory_length);
        let max_backlog = derive_max_backlog(&context.identity.seed, round, parameters.retention_rounds, client_count);
        let (recipient, frame, cargo) = match records.take_frame(&self.secret, &directory, round, max_backlog)? {
            Some((recipient, frame, cargo)) => (recipient, frame, Some(cargo)),
            None => (self.get_own_contact(), Frame::Dummy, None),
        };
        // A lagging server can show a new client an epoch from before its mailbox was added.
        let has_mailbox = (client.0 as usize) < parameters.client_capacity;
        let is_kept = cargo.is_some() || (max_backlog == 0 && has_mailbox);
        let body = self.secret.seal_body(&recipient, round, &frame, &mut rng);
        let cell = build_cell(parameters.get_cell_layout(), &body, is_kept.then_some(recipient.id));
        let committee = view.committees.get_committee(client, choice);
        let upload = split_submission(&view.epoch, id, &view.keys, &cell, &mut rng);
        let encode_submit = |share| encode(&Request::Submit { epoch, round, choice, share, queries: queries.clone() });
        let encode_frames = |(&member, share): (&ServerId, EntryShare)| SubmitFrames {
            member,
            relayed: encode_submit(ShareSource::Relayed(share.compute_digest(epoch, id))),
            attached: encode_submit(ShareSource::Attached(share)),
        };
        let submits =
            committee.iter().zip(upload.encode_shares(&view.epoch, id, &committee)).map(encode_frames).collect();
        let relay = encode(&Request::Relay { epoch, round, choice, upload });
        self.state.unresolved.insert(round, cargo);

        let polls = self.state.poller.choose_polls(round, &mut self.mailbox, parameters, &mut rng);
        records.report_expired_cells(&self.mailbox)?;
        let (upload, secrets) = split_fetch(&view.epoch, id, &view.keys, &polls, &mut rng);
        self.fetches.retain(|fetch_round, _| fetch_round.abs_diff(round) <= FETCH_SECRET_ROUNDS);
        self.fetches.insert(round, (view, secrets));
        self.store_state(context, records)?;
        let encoding = self.state.reply_policy.choose_encoding(round);
        Ok(Some(Requests {
            submits,
            relay,
            fetch: encode(&Request::Fetch { epoch, round, upload, encoding }),
            queries,
        }))
    }

    fn record_result(
        &self,
        context: &Context,
        records: &mut Transaction,
        round: Round,
        result: CellResult,
    ) -> Result<()> {
        let Some(Some(cargo)) = self.state.unresolved.get(&round) else { return Ok(()) };
        records.record_result(SubmissionId { round, client: context.identity.get_id() }, cargo, result)
    }

    /// Resolves the submissions that have a final outcome, and the one of `failed_round`.
    fn record_outcomes(
        &mut self,
        context: &Context,
        records: &mut Transaction,
        failed_round: Option<Round>,
        outcomes: Vec<(Round, Outcome)>,
    ) -> Result<()> {
        for (round, outcome) in outcomes.into_iter().chain(failed_round.map(|round| (round, Outcome::Lost))) {
            let result = match outcome {
                Outcome::Pending => continue,
                Outcome::Delivered => CellResult::Delivered,
                Outcome::Lost | Outcome::Unknown => CellResult::Failed,
            };
            self.record_result(context, records, round, result)?;
            self.state.unresolved.remove(&round);
        }
        Ok(())
    }

    fn record_extent(&mut self, view: &View, round: Round, status: PublicStatus) {
        let extent = Extent { first_row: status.first_row, row_count: status.row_count };
        self.state.poller.record_status(round, extent, view.get_parameters());
    }

    /// Records the dropbox's extent, and retries the deferred cells if the directory is complete.
    fn record_status(
        &mut self,
        context: &Context,
        records: &mut Transaction,
        view: &View,
        round: Round,
        status: PublicStatus,
    ) -> Result<()> {
        self.record_extent(view, round, status);
        self.directory_length = status.directory_length as usize;
        let cells = records.list_values(DEFERRED_CELLS, ALL_KEYS, MAX_DEFERRED_RETRIES)?;
        if cells.is_empty() || context.open_directory()?.get_length() < self.directory_length {
            return Ok(());
        }
        for DeferredCell { address, round: arrival_round, body } in cells {
            let verdict = self.receive_cell(context, records, Arrival { round, row: address.0 }, &body)?;
            if verdict != CellVerdict::UnknownSender || round.abs_diff(arrival_round) > DEFERRAL_ROUNDS {
                records.remove(DEFERRED_CELLS, (address.0, address.1 as u64, 0))?;
            }
        }
        self.read_messages(context, records, view, round)
    }

    fn open_mailbox(
        &mut self,
        context: &Context,
        records: &mut Transaction,
        round: Round,
        reply: PaddedReply,
    ) -> Result<()> {
        let (Some((view, secrets)), ReplyKind::Mailbox { version, first_row }) =
            (self.fetches.get(&round), reply.format.kind)
        else {
            return Ok(());
        };
        let reply = self.state.reply_policy.correct_reply(view, secrets, round, reply);
        let sums = secrets.open_mailbox(&view.epoch, &view.keys, &reply);
        if sums.is_none() {
            self.state.reply_policy.record_error(round);
        }
        let reading = sums.map(|sums| MailboxReading { sums, rows: first_row..version });
        if self.mailbox.apply_reply(reading, view.get_parameters().column_count) {
            records.insert(MAILBOX, SINGLE_KEY, &self.mailbox)?;
        }
        self.read_messages(context, records, view, round)
    }

    fn open_polls(
        &mut self,
        context: &Context,
        records: &mut Transaction,
        round: Round,
        reply: PaddedReply,
    ) -> Result<()> {
        let Some((view, secrets)) = self.fetches.get(&round) else { return Ok(()) };
        let reply = self.state.reply_policy.correct_reply(view, secrets, round, reply);
        let (view, bodies) = (view.clone(), secrets.open_polls(&view.epoch, &view.keys, &reply));
        if self.state.poller.is_unanswered(round) && bodies.iter().any(Option::is_none) {
            self.state.reply_policy.record_error(round);
        }
        let items = self.state.poller.record_reply(round, bodies, &mut self.mailbox);
        if items.is_empty() {
            return Ok(());
        }
        for (item, body) in items {
            match item {
                // A fetch that repeats a column can return one cell twice.
                PolledItem::Cell(address) if !self.mailbox.is_pending(address) => {}
                PolledItem::Cell(address) => self.store_polled_cell(context, records, round, address, body)?,
                PolledItem::Page(page, column) => self.search_page(context, &view, round, (page, column), &body)?,
            }
        }
        records.insert(MAILBOX, SINGLE_KEY, &self.mailbox)?;
        self.read_messages(context, records, &view, round)
    }

    /// Searches an index page for the tags of every sender. The page stays unread while the directory lacks some.
    fn search_page(
        &mut self,
        context: &Context,
        view: &View,
        round: Round,
        address: (u64, usize),
        body: &[Fp],
    ) -> Result<()> {
        let (keys, parameters) =
            (self.tag_keys.derive_keys(&self.secret, &context.open_directory()?)?, view.get_parameters());
        if keys.len() >= self.directory_length {
            let oldest_round = round.saturating_sub(parameters.retention_rounds.saturating_mul(2));
            let find_rows = |entries: &[_]| find_tagged_rows(entries, keys, oldest_round..=round + FETCH_SECRET_ROUNDS);
            self.mailbox.record_page(address, body, parameters.column_count, find_rows);
        }
        Ok(())
    }

    fn store_polled_cell(
        &mut self,
        context: &Context,
        records: &mut Transaction,
        round: Round,
        address: CellAddress,
        body: Vec<Fp>,
    ) -> Result<()> {
        match self.receive_cell(context, records, Arrival { round, row: address.0 }, &body)? {
            CellVerdict::Accepted => self.mailbox.remove_cell(address),
            CellVerdict::Invalid => self.mailbox.record_decryption_failure(address, &body),
            CellVerdict::UnknownSender => {
                let cell = DeferredCell { address, round, body: body.into() };
                records.insert(DEFERRED_CELLS, (address.0, address.1 as u64, 0), &cell)?;
                self.mailbox.remove_cell(address);
            }
        }
        Ok(())
    }

    /// Decrypts and authenticates `body`, and passes its frame to the sender's conversation.
    fn receive_cell(
        &self,
        context: &Context,
        records: &mut Transaction,
        arrival: Arrival,
        body: &[Fp],
    ) -> Result<CellVerdict> {
        let Some(cell) = self.secret.decrypt_body(body) else { return Ok(CellVerdict::Invalid) };
        if cell.claimed_sender == self.secret.get_id() && cell.is_dummy() {
            let is_cover = self.secret.authenticate_cell(cell, &self.get_own_contact()).is_some();
            return Ok(if is_cover { CellVerdict::Accepted } else { CellVerdict::Invalid });
        }
        let sender = match records.find_contact(cell.claimed_sender)? {
            None => context.open_directory()?.find_by_id(cell.claimed_sender)?,
            contact => contact,
        };
        let Some(sender) = sender else { return Ok(CellVerdict::UnknownSender) };
        let Some(frame) = self.secret.authenticate_cell(cell, &sender) else { return Ok(CellVerdict::Invalid) };
        records.record_frame(&self.secret, &sender, frame, arrival)?;
        Ok(CellVerdict::Accepted)
    }

    fn read_messages(&self, context: &Context, records: &mut Transaction, view: &View, round: Round) -> Result<()> {
        let is_revoked = |id| Ok(context.open_directory()?.get_revoked().contains(id));
        let horizon = records.compute_horizon(&self.mailbox, round, view.get_parameters().retention_rounds)?;
        records.decrypt_cells(&self.secret, horizon)?;
        records.read_messages(horizon, is_revoked)
    }
}
