//! The worker's polling half: choosing polls, and applying their replies to the backlog and the store.

mod groups;

use std::collections::BTreeMap;
use std::sync::Arc;

use qpost_field::Fp;
use qpost_keystore::Identity;
use qpost_messaging::Arrival;
use qpost_messaging::MessageEvent;
use qpost_messaging::conversation::Frame;
use qpost_messaging::envelope::{MessageSecret, bind_receiving_mailbox};
use qpost_protocol::contact::get_ledger_id;
use qpost_protocol::legacy::{find_tagged_rows, read_entries};
use qpost_protocol::mailbox::PartitionId;
use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_protocol::reply::{PollReply, Polled};
use qpost_protocol::row_writers::{RowChanges, RowWriters};
use qpost_protocol::table::EntryKey;
use qpost_protocol::wire::PublicStatus;
use qpost_protocol::{ClientId, Round, SubmissionId};
use qpost_rounds::{Fetch, FetchPlan, PublicFiles, View, count_ledger_admissions};

use super::entry_keys::EntryKeys;
use super::senders::{SenderWatermarks, list_other_mailboxes};
use crate::contacts::{BlockedMailboxes, find_owner, list_id_holders};
use crate::creation::derive_message_secret;
use crate::error::Result;
use crate::polling::{Backlog, CellKey, Extent, MailboxReading, Poll, PolledPage, REPLY_ROUNDS, get_page_rows};
use crate::report::ReadingForecast;
use crate::store::{
    ALL_KEYS, DEFERRED_CELLS, DeferredCell, FORECAST, ROW_WRITERS, SINGLE_KEY, Store, StoredSums, Transaction,
};

/// The rounds after which a complete directory must name the sender of a deferred cell.
const DEFERRAL_ROUNDS: u64 = 8;
/// The deferred cells that one round retries.
const MAX_DEFERRED_RETRIES: usize = 64;

#[derive(PartialEq, Eq)]
enum CellVerdict {
    Accepted,
    UnknownSender,
    /// The sending mailbox, or a group's writer, is on a page of the directory that has not arrived.
    UnknownMailbox,
    Invalid,
}

pub struct Reader {
    identity: Arc<Identity>,
    files: Arc<PublicFiles>,
    secret: MessageSecret,
    /// The latest status of this process on which the entry committee agreed.
    status: Option<PublicStatus>,
    backlog: Backlog,
    stored_sums: StoredSums,
    /// The writers of the rows of `backlog`.
    row_writers: RowWriters,
    /// The polls of each recent fetch without a reply.
    unanswered: BTreeMap<SubmissionId, [Option<Poll>; COLUMN_COUNT]>,
    /// The forecast of the latest fetch, until it is stored.
    forecast: Option<ReadingForecast>,
    entry_keys: EntryKeys,
    blocked_mailboxes: BlockedMailboxes,
    latest_reading: Option<groups::LatestReading>,
}

impl Reader {
    pub fn load(identity: Arc<Identity>, files: Arc<PublicFiles>, store: &Store) -> Result<Self> {
        let backlog = store.read(|records| records.load_backlog())?;
        let row_writers = store.read(|records| records.load_row_writers())?;
        let (secret, entry_keys) = (derive_message_secret(&identity), EntryKeys::default());
        Ok(Self {
            identity,
            files,
            secret,
            status: None,
            backlog,
            stored_sums: StoredSums::new(),
            row_writers,
            unanswered: BTreeMap::new(),
            forecast: None,
            entry_keys,
            blocked_mailboxes: BlockedMailboxes::default(),
            latest_reading: None,
        })
    }

    #[cfg(feature = "lab")]
    pub fn get_backlog(&self) -> &Backlog {
        &self.backlog
    }

    pub fn store_state(&mut self, records: &mut Transaction) -> Result<()> {
        if let Some(forecast) = self.forecast.take() {
            records.insert(FORECAST, SINGLE_KEY, &forecast)?;
            records.report_expired_cells(&self.backlog)?;
        }
        records.store_backlog(&mut self.backlog, &mut self.stored_sums)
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

    /// Converts the backlogs of an earlier release, unless that has been done.
    fn migrate_rows(&mut self, records: &mut Transaction, view: &View) -> Result<()> {
        if records.migrate_backlogs()? {
            self.backlog = records.load_backlog()?;
        }
        if let Some(backlog) =
            records.migrate_rows(self.secret.get_id(), view.get_parameters().founding_column_count)?
        {
            self.backlog = backlog;
        }
        Ok(())
    }

    /// Returns the polls of the fetch `id`.
    pub fn choose_polls(
        &mut self,
        records: &mut Transaction,
        view: &View,
        id: SubmissionId,
        plan: FetchPlan,
    ) -> Result<[Option<Poll>; COLUMN_COUNT]> {
        let SubmissionId { round, client: mailbox } = id;
        self.migrate_rows(records, view)?;
        self.identity.iter_admissions().for_each(|admission| self.backlog.add_mailbox(admission.get_id()));
        self.remove_refused_mailboxes()?;
        // A damaged directory must stop no poll, so the backlog keeps its old values then.
        if let Err(error) = self.update_senders(records, round) {
            tracing::debug!(%error, "cannot determine the clients of the sending mailboxes");
        }
        self.expire_cells(view, round, &plan);
        self.backlog.record_floods(round);
        if self.backlog.has_gaps() {
            let directory = self.files.open_directory()?;
            for id in records.list_known_contacts()? {
                if !self.backlog.contacts.contains(get_ledger_id(id)) {
                    self.backlog.contacts = self.backlog.contacts.union(&directory.list_namesake_ids(id));
                }
            }
        }
        self.unanswered.retain(|other, _| other.round.abs_diff(round) <= 1);
        // A mailbox polls a column again only once its previous poll of it is answered or lost.
        let others = self.unanswered.iter().filter(|(other, _)| other.client != mailbox);
        let unanswered = Vec::from_iter(others.flat_map(|(_, polls)| polls.iter().flatten()));
        let mut polls = self.backlog.choose_polls(&plan.scans, &unanswered);
        self.add_group_polls(records, &plan.scans, &unanswered, &mut polls)?;
        self.unanswered.insert(id, polls.clone());
        Ok(polls)
    }

    /// Gives the backlog the blocked mailboxes, and once per round the clients of those with recent cells.
    fn update_senders(&mut self, records: &Transaction, round: Round) -> Result<()> {
        if !self.backlog.is_empty() {
            let mailboxes = self.blocked_mailboxes.load_mailboxes(records, &self.files.open_directory()?)?;
            self.backlog.set_blocked_senders(mailboxes);
        }
        if self.unanswered.keys().any(|id| id.round == round) {
            return Ok(());
        }
        self.count_sender_cells(records, round)
    }

    fn count_sender_cells(&mut self, records: &Transaction, round: Round) -> Result<()> {
        let find_owner_id =
            |mailbox| Ok(find_owner(records, &self.files.open_directory()?, mailbox)?.map(|owner| owner.id));
        self.backlog.update_senders(round, find_owner_id, |owner| records.count_file_cells(owner, round))?;
        self.backlog.update_accepted_senders(|owner| records.is_accepted_contact(owner))?;
        self.backlog.update_missing_parts(|owner| records.count_missing_parts(owner, round))
    }

    /// Stops waiting for the mailboxes that the complete directory lacks. Nobody can address them.
    fn remove_refused_mailboxes(&mut self) -> Result<()> {
        let mailboxes = Vec::from_iter(self.identity.iter_admissions().skip(1).map(|admission| admission.get_id()));
        if mailboxes.is_empty() || self.status.is_none() || !self.backlog.has_unread_mailbox() {
            return Ok(());
        }
        let directory = self.files.open_directory()?;
        if directory.get_length() >= self.get_directory_length() && !self.is_directory_stale()? {
            // The directory can have the identifier of a refused mailbox for another client.
            let admissions = directory.list_extra_mailboxes(self.secret.get_id())?;
            let refused_ids =
                mailboxes.into_iter().filter(|&id| admissions.iter().all(|admission| admission.get_id() != id));
            refused_ids.for_each(|id| self.backlog.remove_unread_mailbox(id));
        }
        Ok(())
    }

    /// Removes the cells that have left retention, and computes the forecast for the others.
    fn expire_cells(
        &mut self,
        view: &View,
        round: Round,
        &FetchPlan { ref rows, lineage, first_dense_row, .. }: &FetchPlan,
    ) {
        let (parameters, retention_rounds) = (view.get_parameters(), self.get_retention_rounds(view));
        let extent = Extent { first_row: rows.start, row_count: rows.end, retention_rounds };
        if lineage >= self.row_writers.get_lineage() {
            self.backlog.record_extent(extent);
        }
        self.backlog.first_dense_row = first_dense_row;
        let [min_expired_count, max_expired_count] = self.backlog.count_expired_cells();
        self.forecast = Some(ReadingForecast {
            retention_seconds: retention_rounds.saturating_mul(parameters.round_millis) / 1000,
            expiry_unix_millis: self
                .backlog
                .estimate_expiry_round(round)
                .map(|round| parameters.get_round_time(round, 0.0)),
            old_cell_count: self.backlog.count_waiting_cells(first_dense_row),
            possibly_expired_cell_count: max_expired_count - min_expired_count,
        });
    }

    /// Retries the deferred cells if the directory is complete, or gains pages in a long download.
    pub fn retry_deferred_cells(&self, records: &mut Transaction, view: &View, round: Round) -> Result<()> {
        let cells = records.list_values(DEFERRED_CELLS, ALL_KEYS, MAX_DEFERRED_RETRIES)?;
        if cells.is_empty() {
            return Ok(());
        }
        let directory = self.files.open_directory()?;
        if !directory.is_partial() && self.is_directory_stale()? {
            return Ok(());
        }
        for cell in cells {
            let arrival = Arrival { round, row: cell.position.row };
            let verdict = self.receive_cell(records, arrival, &cell.body, cell.position.into())?;
            let is_final = match verdict {
                CellVerdict::Accepted => true,
                _ if directory.is_partial() => false,
                CellVerdict::Invalid => true,
                CellVerdict::UnknownSender | CellVerdict::UnknownMailbox => {
                    round.abs_diff(cell.round) > DEFERRAL_ROUNDS
                }
            };
            if is_final {
                records.remove(DEFERRED_CELLS, cell.get_key())?;
            }
        }
        self.read_messages(records, view, round)
    }

    /// Returns whether the backlog is of a higher lineage than `view`.
    pub fn is_view_superseded(&self, view: &View) -> bool {
        view.epoch.ancestry.lineage < self.row_writers.get_lineage()
    }

    /// Applies the authentic `reading` of the partition `id` in a reply to `fetch`.
    pub fn open_partition(
        &mut self,
        records: &mut Transaction,
        fetch: &Fetch,
        id: PartitionId,
        reading: MailboxReading,
    ) -> Result<()> {
        if self.backlog.apply_partition(fetch.id.client, id, reading) {
            self.backlog.remove_voided_rows(&self.row_writers);
            records.store_backlog(&mut self.backlog, &mut self.stored_sums)?;
        }
        Ok(())
    }

    /// Applies the `reading` of the mailbox reply to `fetch`, which is `None` unless the reply is authentic. The first reading
    /// of a lineage replaces the rows of the previous one, and returns the changes.
    pub fn open_mailbox(
        &mut self,
        records: &mut Transaction,
        Fetch { view, id, .. }: &Fetch,
        reading: Option<MailboxReading>,
    ) -> Result<Option<RowChanges>> {
        // The migration is still due if the choice of this fetch's polls has failed.
        self.migrate_rows(records, view)?;
        let (writers, mut has_lost_rows) = (&view.epoch.ancestry.row_writers, false);
        let changes =
            (reading.is_some() && *writers != self.row_writers).then(|| self.row_writers.find_changes(writers));
        if let Some(RowChanges { first_replaced_row, first_voided_row }) = changes {
            has_lost_rows = first_replaced_row < self.backlog.get_newest_version() || first_voided_row < u64::MAX;
            self.backlog.change_row_writers(&self.row_writers, writers);
            self.row_writers = writers.clone();
            records.insert(ROW_WRITERS, SINGLE_KEY, writers)?;
        }
        if let Some(reading) = &reading {
            self.backlog.search_reset_row(id.client, reading, view.get_parameters().founding_column_count);
            let retention_rounds = view.get_parameters().retention_rounds;
            records.record_row_count(id.round, self.backlog.get_first_row(), reading.rows.end, retention_rounds)?;
        }
        let has_reading = reading.is_some();
        let is_changed = self.backlog.apply_reading(id.client, reading);
        // A reset, an overflow or a search can name voided rows at any later time.
        self.backlog.remove_voided_rows(&self.row_writers);
        if is_changed || changes.is_some() {
            records.store_backlog(&mut self.backlog, &mut self.stored_sums)?;
        }
        self.read_messages(records, view, id.round)?;
        if has_reading {
            let watermark = records.compute_watermark(id.round, view.get_parameters().retention_rounds)?;
            // The cells of a blocked contact are never fetched, so they must not delay the erasure.
            if records.is_secret_erasure_due()?
                && self
                    .backlog
                    .extend_watermark(watermark, |sender| !self.backlog.is_blocked(sender))
                    .lowest_pending_row
                    .is_none()
            {
                records.erase_exposing_secret()?;
            }
            let watermark = self.backlog.extend_watermark(watermark, |_| true);
            records.expire_backup_ratchets(&self.backlog, watermark, has_lost_rows)?;
        }
        Ok(changes)
    }

    /// Applies the last part of a reply to the polls of `fetch`. `reply` is `None` if it has no cells.
    pub fn open_polls(
        &mut self,
        records: &mut Transaction,
        fetch: &Fetch,
        polls: &[Option<Poll>; COLUMN_COUNT],
        reply: Option<PollReply>,
        is_repeated: bool,
    ) -> Result<()> {
        let Fetch { view, id, secrets, .. } = fetch;
        let is_second_part = reply.as_ref().is_some_and(|reply| reply.second_part.is_some());
        let columns = secrets.list_completed_columns(is_second_part);
        let waiting_columns =
            if reply.is_some() && !is_second_part { secrets.list_completed_columns(true) } else { Vec::new() };
        let unanswered = self.unanswered.get_mut(id).into_iter().flatten().enumerate();
        unanswered.filter(|(column, _)| !waiting_columns.contains(column)).for_each(|(_, poll)| *poll = None);
        let has_same_rows = view.epoch.ancestry.lineage == self.row_writers.get_lineage();
        let reply = reply.filter(|_| has_same_rows && !columns.is_empty());
        let Some(mut results) = reply.and_then(|reply| secrets.open_polls(&view.epoch, &view.keys[&id.client], &reply))
        else {
            return Ok(());
        };
        let mut pages = Vec::new();
        for column in columns {
            match (polls[column].clone(), results[column].take()) {
                (Some(Poll::Cell(key)), Some(Polled::Cell(body))) if self.backlog.is_pending(key) => {
                    let cell = DeferredCell { position: key.position, round: id.round, body: body.into() };
                    self.store_cell(records, key, cell, is_repeated)?;
                }
                _ if is_repeated => {}
                (Some(Poll::Cell(key)), _) => self.backlog.record_failure(key, None, id.round),
                (Some(poll), Some(Polled::Page(cell))) => pages.push((poll, cell)),
                _ => {}
            }
        }
        if !pages.is_empty() {
            self.search_group_pages(records, fetch, &pages)?;
        }
        if !pages.is_empty() && self.backlog.has_gaps() {
            self.search_pages(fetch, pages)?;
        }
        records.store_backlog(&mut self.backlog, &mut self.stored_sums)?;
        self.read_messages(records, view, id.round)?;
        // The replies can show a flood. It suffices to check after those of the first mailbox.
        if id.client == self.secret.get_id() && self.count_sender_cells(records, id.round).is_ok() {
            let old_flooders = self.backlog.list_flooders();
            self.backlog.record_floods(id.round);
            if self.backlog.list_flooders() != old_flooders {
                records.store_backlog(&mut self.backlog, &mut self.stored_sums)?;
            }
        }
        Ok(())
    }

    /// Returns whether the directory may lack the sender of a delivered cell. Only an authentic mailbox reply decides that,
    /// because an entry committee can state any length.
    fn is_directory_stale(&self) -> Result<bool> {
        let length = count_ledger_admissions(&self.files, &self.files.open_directory()?)?;
        Ok(self.latest_reading.is_none_or(|reading| length < reading.directory_length))
    }

    /// Searches the `pages` that `fetch` has returned. They stay unread while the directory lacks some senders.
    fn search_pages(&mut self, Fetch { view, id, secrets, .. }: &Fetch, pages: Vec<(Poll, Vec<Fp>)>) -> Result<()> {
        if self.is_directory_stale()? {
            return Ok(());
        }
        let directory = self.files.open_directory()?;
        let (keys, own_id) = (self.entry_keys.derive_keys(&self.secret, &directory)?, self.secret.get_id());
        let bind_key = |key: &EntryKey, mailbox| bind_receiving_mailbox(EntryKey(key.0.clone()), own_id, mailbox);
        let open_entries = |[sender, mailbox]: [ClientId; 2], entries: &[_], rounds| {
            keys.get(&sender).map(|key| bind_key(key, mailbox).open_entries(entries, rounds)).unwrap_or_default()
        };
        let oldest_round = id.round.saturating_sub(view.get_parameters().retention_rounds.saturating_mul(2));
        let find_rows = |mailbox, entries: &[_]| {
            let keys = Vec::from_iter(keys.values().map(|key| bind_key(key, mailbox)));
            find_tagged_rows(entries, &keys, oldest_round..=id.round + REPLY_ROUNDS)
        };
        let (window, code) = (secrets.get_context().header.window.pages, view.epoch.get_code());
        let backlog = &mut self.backlog;
        for (poll, cell) in &pages {
            match *poll {
                Poll::Page { column, page } => {
                    backlog.record_page(
                        &PolledPage { page, column, code, lines: window.get_lines(), cell },
                        &open_entries,
                    );
                }
                Poll::IndexPage { column, index } => {
                    let rows = get_page_rows(window.get_legacy_rows(), code, index);
                    backlog.record_index_page(column, rows.clone(), &read_entries(code, cell, rows), find_rows);
                }
                Poll::Cell(_) => {}
            }
        }
        Ok(())
    }

    fn store_cell(
        &mut self,
        records: &mut Transaction,
        key: CellKey,
        cell: DeferredCell,
        is_repeated: bool,
    ) -> Result<()> {
        let arrival = Arrival { round: cell.round, row: cell.position.row };
        match self.receive_cell(records, arrival, &cell.body, key)? {
            CellVerdict::Accepted => self.backlog.remove_cell(key, cell.round),
            CellVerdict::Invalid | CellVerdict::UnknownMailbox if is_repeated => {}
            CellVerdict::UnknownMailbox => self.backlog.record_failure(key, None, cell.round),
            CellVerdict::Invalid => self.backlog.record_failure(key, Some(&cell.body), cell.round),
            CellVerdict::UnknownSender => {
                records.insert(DEFERRED_CELLS, cell.get_key(), &cell)?;
                self.backlog.remove_cell(key, cell.round);
            }
        }
        Ok(())
    }

    /// Decrypts and authenticates `body`, and passes its frame to the sender's conversation.
    ///
    /// A body whose envelope does not name the owner of the sending `mailbox` is a copy. It counts as undecryptable, or that
    /// owner could test whom the original was for.
    fn receive_cell(
        &self,
        records: &mut Transaction,
        arrival: Arrival,
        body: &[Fp],
        key @ CellKey { sender: mailbox, .. }: CellKey,
    ) -> Result<CellVerdict> {
        // The verdict must not depend on the body until the directory shows who owns the mailbox.
        if let Some(mailbox) = mailbox
            && self.is_directory_stale()?
            && self.files.open_directory()?.find_admission(mailbox)?.is_none()
        {
            return Ok(CellVerdict::UnknownMailbox);
        }
        let Some(cell) = self.secret.decrypt_body(body) else {
            return self.receive_group_cell(records, arrival, body, key);
        };
        let other_mailboxes = list_other_mailboxes(&self.files, cell.claimed_sender)?;
        let is_sender = |mailbox| !other_mailboxes.contains(mailbox);
        if !mailbox.is_none_or(is_sender) {
            return Ok(CellVerdict::Invalid);
        }
        if cell.is_dummy() {
            // Release 0.1.0 addressed some dummies to their own sender.
            return Ok(CellVerdict::Accepted);
        }
        // After a restart, the sender can have a key or a name that the directory or the store has yet to replace.
        let senders =
            list_id_holders(&self.files.open_directory()?, cell.claimed_sender, |id| records.find_id_holder(id))?;
        let sender = senders.into_iter().find(|sender| self.secret.is_cell_from(&cell, sender));
        let Some(sender) = sender else { return Ok(CellVerdict::UnknownSender) };
        let Some(frame) = self.secret.authenticate_cell(cell, &sender) else { return Ok(CellVerdict::Invalid) };
        // The shuffle orders the cells of one commit at random, so a predecessor can be in a later row.
        let row = match frame {
            Frame::Message(_) | Frame::SessionRequest(_) => self.backlog.find_last_commit_row(key, is_sender),
            _ => arrival.row,
        };
        let arrival = Arrival { row, ..arrival };
        records.handle_event(&self.secret, &self.files, MessageEvent::CellRead { sender: &sender, frame, arrival })?;
        Ok(CellVerdict::Accepted)
    }

    fn read_messages(&self, records: &mut Transaction, view: &View, round: Round) -> Result<()> {
        let is_revoked = |id| Ok(self.files.open_directory()?.get_revoked().contains(get_ledger_id(id)));
        let common = records.compute_watermark(round, view.get_parameters().retention_rounds)?;
        let watermarks = SenderWatermarks {
            common,
            backlog: &self.backlog,
            files: &self.files,
            blocked_mailboxes: &self.blocked_mailboxes,
        };
        records.decrypt_cells(&self.secret, watermarks)?;
        records.read_messages(&self.secret, watermarks, is_revoked)?;
        self.read_group_messages(records, common)?;
        records.apply_pending_timers(&watermarks)
    }
}
