//! The worker's polling half: building fetches, and applying their replies to the backlog and the store.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use qpost_field::Fp;
use qpost_protocol::codec::encode;
use qpost_protocol::index::{IndexEntry, STAMP_INDEX, TagKey, decode_stamp, find_tagged_rows};
use qpost_protocol::parameters::{COLUMN_COUNT, FETCH_CELLS};
use qpost_protocol::poll::{FetchScheme, FetchSecrets, split_fetch};
use qpost_protocol::reply::{MailboxReply, PollOutcome, PollReply, Polled};
use qpost_protocol::wire::{PublicStatus, Request};
use qpost_protocol::{ClientId, Round, SubmissionId};

use super::tag_keys::TagKeys;
use super::view::View;
use crate::client::Context;
use crate::conversation::{Arrival, Frame};
use crate::envelope::{MessageSecret, bind_receiving_mailbox};
use crate::error::Result;
use crate::polling::{Backlog, Extent, MailboxReading, Poll, PublicInputs, REPLY_ROUNDS, Schedule};
use crate::report::ReadingForecast;
use crate::store::{
    ALL_KEYS, BACKLOG, DEFERRED_CELLS, DeferredCell, FORECAST, READING_PROFILE, SCHEDULES, SINGLE_KEY, Transaction,
};

/// The rounds after which a complete directory must name the sender of a deferred cell.
const DEFERRAL_ROUNDS: u64 = 8;
/// The deferred cells that one round retries.
const MAX_DEFERRED_RETRIES: usize = 64;

#[derive(PartialEq, Eq)]
enum CellVerdict {
    Accepted,
    UnknownSender,
    Invalid,
}

struct Fetch {
    view: Arc<View>,
    inputs: PublicInputs,
    secrets: FetchSecrets,
    is_narrow: bool,
    /// By column.
    polls: [Option<Poll>; FETCH_CELLS],
    has_reply: bool,
    /// Whether a reply had cells. Two gateways can alter theirs in the same way, so a second one confirms nothing.
    is_answered: bool,
}

pub struct Reader {
    secret: MessageSecret,
    /// By mailbox. They are stored only once per round and at shutdown. Storing them together with mail would let the
    /// windows after a crash reveal whether the last round had any.
    schedules: BTreeMap<ClientId, Schedule>,
    /// The latest status of this process on which the entry committee agreed.
    status: Option<PublicStatus>,
    backlog: Backlog,
    fetches: BTreeMap<SubmissionId, Fetch>,
    tag_keys: TagKeys,
}

impl Reader {
    pub fn load(context: &Context) -> Result<Self> {
        let (schedules, backlog) =
            context.store.read(|records| Ok((records.get_single(SCHEDULES)?, records.get_single(BACKLOG)?)))?;
        let (secret, tag_keys) = (context.identity.derive_message_secret(), TagKeys::default());
        Ok(Self { secret, schedules, status: None, backlog, fetches: BTreeMap::new(), tag_keys })
    }

    pub fn store_state(&self, records: &mut Transaction) -> Result<()> {
        records.insert(SCHEDULES, SINGLE_KEY, &self.schedules)?;
        records.insert(BACKLOG, SINGLE_KEY, &self.backlog)
    }

    /// Returns the length of the ledger's directory, or 0 before the first status.
    pub fn get_directory_length(&self) -> usize {
        self.status.map_or(0, |status| status.directory_length as usize)
    }

    /// Returns the current retention. The entry committee's claim counts only within the signed limits.
    pub fn get_retention_rounds(&self, view: &View) -> u64 {
        let claimed_rounds = self.status.map_or(u64::MAX, |status| status.retention_rounds);
        claimed_rounds.clamp(view.get_parameters().get_min_retention_rounds(), view.get_parameters().retention_rounds)
    }

    pub fn record_status(&mut self, status: PublicStatus) {
        self.status = Some(status);
    }

    /// Returns the encoded fetch `id` of one of the client's `mailbox_count` mailboxes, for its first and second gateway.
    pub fn build_fetch(
        &mut self,
        context: &Context,
        records: &mut Transaction,
        view: Arc<View>,
        id: SubmissionId,
        mailbox_count: usize,
    ) -> Result<[Vec<u8>; 2]> {
        let (SubmissionId { round, client: mailbox }, parameters) = (id, view.get_parameters());
        let inputs = PublicInputs {
            round,
            mailbox,
            profile: records.get_single(READING_PROFILE)?,
            mailbox_count,
            client_capacity: parameters.client_capacity,
            max_short_rows: FetchScheme::from_epoch(&view.epoch).get_max_short_rows(),
        };
        let header = self.schedules.entry(mailbox).or_default().choose_header(&inputs);
        #[cfg(feature = "lab")]
        let header = context.weaken_header(header, &self.backlog);

        if let Some(backlog) = records.migrate_rows(self.secret.get_id(), parameters.founding_column_count)? {
            self.backlog = backlog;
        }
        self.backlog.add_mailbox(mailbox);
        self.expire_cells(records, &view, round)?;
        self.fetches.retain(|other, _| other.round.abs_diff(round) <= REPLY_ROUNDS);
        // A mailbox polls a column again only once its previous poll of it is answered or lost.
        let others = self
            .fetches
            .iter()
            .filter(|(other, fetch)| !fetch.has_reply && other.client != mailbox && other.round.abs_diff(round) <= 1);
        let unanswered = Vec::from_iter(others.flat_map(|(_, fetch)| fetch.polls.iter().flatten()));
        let polls = self.backlog.choose_polls(round, header, view.epoch.get_code(), &unanswered);
        let targets = polls.each_ref().map(|poll| poll.as_ref().map(Poll::to_target));
        let mut rng = context.environment.entropy.create_rng();
        let (upload, secrets) = split_fetch(&view.epoch, id, &view.keys[&id.client], header, &targets, &mut rng);
        let second_upload = secrets.build_second_upload(&view.epoch, &view.keys[&id.client], &upload);
        let frames =
            [upload, second_upload].map(|upload| encode(&Request::Fetch { epoch: view.epoch.number, round, upload }));
        self.fetches.insert(
            id,
            Fetch { view, inputs, secrets, is_narrow: header.is_narrow, polls, has_reply: false, is_answered: false },
        );
        Ok(frames)
    }

    /// Reports the cells that have left retention, and stores the forecast for the others.
    fn expire_cells(&mut self, records: &mut Transaction, view: &View, round: Round) -> Result<()> {
        let rows = self.schedules.values().map(Schedule::get_rows).max_by_key(|rows| rows.end).unwrap_or_default();
        let (parameters, retention_rounds) = (view.get_parameters(), self.get_retention_rounds(view));
        self.backlog.record_extent(Extent { first_row: rows.start, row_count: rows.end, retention_rounds });
        let oldest_owed_row = self.schedules.values().map(Schedule::get_oldest_owed_row).min().unwrap_or(0);
        let forecast = ReadingForecast {
            retention_seconds: retention_rounds.saturating_mul(parameters.round_millis) / 1000,
            expiry_unix_millis: self
                .backlog
                .estimate_expiry_round(round)
                .map(|round| parameters.get_round_time(round, 0.0)),
            old_cell_count: self.backlog.count_waiting_cells(oldest_owed_row),
        };
        records.insert(FORECAST, SINGLE_KEY, &forecast)?;
        records.report_expired_cells(&self.backlog)
    }

    /// Retries the deferred cells if the directory is complete.
    pub fn retry_deferred_cells(
        &self,
        context: &Context,
        records: &mut Transaction,
        view: &View,
        round: Round,
    ) -> Result<()> {
        let cells = records.list_values(DEFERRED_CELLS, ALL_KEYS, MAX_DEFERRED_RETRIES)?;
        if cells.is_empty() || context.open_directory()?.get_length() < self.get_directory_length() {
            return Ok(());
        }
        for cell in cells {
            let verdict = self.receive_cell(context, records, Arrival { round, row: cell.position.row }, &cell.body)?;
            if verdict != CellVerdict::UnknownSender || round.abs_diff(cell.round) > DEFERRAL_ROUNDS {
                records.remove(DEFERRED_CELLS, cell.get_key())?;
            }
        }
        self.read_messages(context, records, view, round)
    }

    /// Returns whether `reply` is authentic.
    pub fn open_mailbox(
        &mut self,
        context: &Context,
        records: &mut Transaction,
        id: SubmissionId,
        reply: &MailboxReply,
    ) -> Result<bool> {
        let Some(Fetch { view, inputs, secrets, .. }) = self.fetches.get(&id) else { return Ok(false) };
        let sums = secrets.open_mailbox(&view.epoch, &view.keys[&id.client], reply);
        let is_authentic = sums.is_some();
        if is_authentic {
            let schedule = self.schedules.entry(id.client).or_default();
            #[cfg(feature = "lab")]
            schedule.skip_rows_before(
                context.interceptor.get().map_or(0, |interceptor| interceptor.count_prefilled_rows()),
            );
            schedule.record_rows(inputs, reply.format.first_retained_row..reply.format.version);
        }
        let reading = sums.map(|sums| MailboxReading { sums, rows: reply.format.first_row..reply.format.version });
        if self.backlog.apply_reading(id.client, reading) {
            records.insert(BACKLOG, SINGLE_KEY, &self.backlog)?;
        }
        self.read_messages(context, records, view, id.round)?;
        Ok(is_authentic)
    }

    pub fn open_polls(
        &mut self,
        context: &Context,
        records: &mut Transaction,
        id: SubmissionId,
        reply: &PollReply,
    ) -> Result<()> {
        let Some(Fetch { view, inputs, secrets, is_narrow, polls, has_reply, is_answered }) = self.fetches.get_mut(&id)
        else {
            return Ok(());
        };
        let (view, polls, schedule) = (view.clone(), polls.clone(), self.schedules.entry(id.client).or_default());
        *has_reply = true;
        if reply.outcome != PollOutcome::Deferred {
            schedule.record_narrow_vote(reply.outcome.needs_narrow_fetch(&view.epoch, *is_narrow));
        }
        let Some(results) = secrets.open_polls(&view.epoch, &view.keys[&id.client], reply) else { return Ok(()) };
        #[cfg(feature = "lab")]
        if context.has_weakness(crate::lab::Weakness::ContentRetries)
            && results
                .iter()
                .any(|result| matches!(result, Some(Polled::Cell(body)) if self.secret.decrypt_body(body).is_none()))
        {
            return Ok(());
        }
        schedule.record_answer(inputs);
        let is_repeated = std::mem::replace(is_answered, true);

        if polls.iter().all(Option::is_none) {
            return Ok(());
        }
        for (poll, result) in polls.into_iter().zip(results) {
            match (poll, result) {
                (None, _) => {}
                (Some(Poll::Cell(position)), Some(Polled::Cell(body))) if self.backlog.is_pending(position) => {
                    let cell = DeferredCell { position, round: id.round, body: body.into() };
                    self.store_cell(context, records, cell, is_repeated)?;
                }
                _ if is_repeated => {}
                (Some(Poll::Cell(position)), _) => self.backlog.record_failure(position, None),
                (Some(Poll::Page { column, rows }), result) => {
                    let entries = if let Some(Polled::IndexPage(entries)) = result { entries } else { Vec::new() };
                    self.search_page(context, &view, id.round, (column, rows), &entries)?;
                }
            }
        }
        records.insert(BACKLOG, SINGLE_KEY, &self.backlog)?;
        self.read_messages(context, records, &view, id.round)
    }

    /// Searches an index page for the tags of every sender. The page stays unread while the directory lacks some.
    fn search_page(
        &mut self,
        context: &Context,
        view: &View,
        round: Round,
        (column, rows): (usize, Range<u64>),
        entries: &[IndexEntry],
    ) -> Result<()> {
        let keys = self.tag_keys.derive_keys(&self.secret, &context.open_directory()?)?;
        if self.status.is_some_and(|status| keys.len() >= status.directory_length as usize) {
            let oldest_round = round.saturating_sub(view.get_parameters().retention_rounds.saturating_mul(2));
            let find_rows = |mailbox, entries: &[_]| {
                let keys = Vec::from_iter(
                    keys.iter().map(|key| bind_receiving_mailbox(TagKey(key.0.clone()), self.secret.get_id(), mailbox)),
                );
                find_tagged_rows(entries, &keys, oldest_round..=round + REPLY_ROUNDS)
            };
            self.backlog.record_page(column, rows, entries, find_rows);
        }
        Ok(())
    }

    fn store_cell(
        &mut self,
        context: &Context,
        records: &mut Transaction,
        cell: DeferredCell,
        is_repeated: bool,
    ) -> Result<()> {
        let arrival = Arrival { round: cell.round, row: cell.position.row };
        match self.receive_cell(context, records, arrival, &cell.body)? {
            CellVerdict::Accepted => self.backlog.remove_cell(cell.position),
            CellVerdict::Invalid if is_repeated => {}
            CellVerdict::Invalid => self.backlog.record_failure(cell.position, Some(&cell.body)),
            CellVerdict::UnknownSender => {
                records.insert(DEFERRED_CELLS, cell.get_key(), &cell)?;
                self.backlog.remove_cell(cell.position);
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
        if cell.is_dummy() {
            // Release 0.1.0 addressed some dummies to their own sender.
            return Ok(CellVerdict::Accepted);
        }
        let sender = match records.find_contact(cell.claimed_sender)? {
            None => context.open_directory()?.find_by_id(cell.claimed_sender)?,
            contact => contact,
        };
        let Some(sender) = sender else { return Ok(CellVerdict::UnknownSender) };
        let Some(frame) = self.secret.authenticate_cell(cell, &sender) else { return Ok(CellVerdict::Invalid) };
        let row = match &frame {
            Frame::Message(message) => {
                self.find_last_predecessor_row(context, sender.id, message.order.run_round.into(), arrival, body)?
            }
            _ => arrival.row,
        };
        records.record_frame(&self.secret, &sender, frame, Arrival { row, ..arrival })?;
        Ok(CellVerdict::Accepted)
    }

    /// Returns the last row that must be read before a cell of `sender` may skip its predecessors.
    ///
    /// The shuffle orders the cells of one commit at random. Later rows thus matter if the commit can hold many cells of
    /// `sender`, or one from before a restore in `run_round`.
    fn find_last_predecessor_row(
        &self,
        context: &Context,
        sender: ClientId,
        run_round: Round,
        Arrival { round, row }: Arrival,
        body: &[Fp],
    ) -> Result<u64> {
        let rounds = body.get(STAMP_INDEX).and_then(|&stamp| decode_stamp(stamp, &(0..=round + REPLY_ROUNDS)));
        let (Some(rounds), directory) = (rounds, context.open_directory()?) else { return Ok(row) };
        if *rounds.start() >= run_round && directory.list_extra_mailboxes(sender)?.is_empty() {
            return Ok(row);
        }
        // The factor allows for the empty slots of a shuffle.
        let max_commit_rows = 2 * directory.get_length().div_ceil(COLUMN_COUNT) * rounds.count();
        Ok(self.backlog.find_highest_row(row..row.saturating_add(max_commit_rows as u64)).unwrap_or(row))
    }

    fn read_messages(&self, context: &Context, records: &mut Transaction, view: &View, round: Round) -> Result<()> {
        let is_revoked = |id| Ok(context.open_directory()?.get_revoked().contains(id));
        let watermark = records.compute_watermark(&self.backlog, round, view.get_parameters().retention_rounds)?;
        records.decrypt_cells(&self.secret, watermark)?;
        records.read_messages(watermark, is_revoked)
    }
}
