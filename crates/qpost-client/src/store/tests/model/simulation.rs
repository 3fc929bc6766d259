//! Applies a scenario to two clients. It has the part of the worker: it submits cells, reports outcomes and fetches rows.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::rc::Rc;

use parking_lot::Mutex;
use qpost_messaging::MessageEvent;
use qpost_messaging::conversation::{Frame, Ratchet};
use qpost_messaging::messages::files::EncryptedFile;
use qpost_messaging::messages::{Message, MessageId, Progress};
use rand::seq::IteratorRandom;

use super::backups::BackupLog;
use super::invariants::{DELETED_COPY_COUNT, DeviceLog, Invariant, SentText, Text};
use super::network::{Network, SentCell};
use super::scenario::{Action, EVENT_ROUNDS, Fault, Profile, Scenario};
use crate::store::tests::ratchets::restore_after_minutes;
use crate::store::tests::*;

const MAX_DRAIN_ROUNDS: Round = 600;
const ROUND_MILLIS: u64 = 60_000;
const START_UNIX_MILLIS: u64 = 1 << 40;
const SLOW_CLOCK_ERROR_MILLIS: u64 = 50 * ROUND_MILLIS;

/// By text. All runs share it, because compression would take most of their time.
static COMPRESSED_TEXTS: Mutex<BTreeMap<String, Arc<CompressedContent>>> = Mutex::new(BTreeMap::new());

enum Image {
    Backup(Vec<u8>),
    Copy(MemoryDisk),
}

/// Each array has one element per client.
pub struct Simulation<'a> {
    pub scenario: &'a Scenario,
    /// Whether each cell and each shown text is printed.
    pub is_traced: bool,
    pub round: Round,
    pub network: Network,
    pub texts: Vec<Text>,
    /// By sender and identifier.
    pub text_indices: BTreeMap<(usize, MessageId), usize>,
    /// By sender and identifier.
    pub ranks: BTreeMap<(usize, MessageId), usize>,
    /// By rank: the round in which it was queued.
    pub rank_rounds: Vec<Round>,
    pub logs: [DeviceLog; 2],
    /// The texts that the client may still send.
    pub unconfirmed: [BTreeSet<usize>; 2],
    pub is_restored: [bool; 2],
    /// The first.
    pub violation: OnceCell<Invariant>,
    pub parties: [Rc<Party>; 2],
    pub backup_logs: [BackupLog; 2],
    /// The start of each request that has started a session.
    pub answered_prekeys: BTreeSet<Vec<u8>>,
    images: [Vec<(Image, DeviceLog)>; 2],
    offline_end_rounds: [Round; 2],
    faults: [Option<Fault>; 2],
}

impl<'a> Simulation<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        let open_party =
            |side| Party::open(Party::create(side).disk.copy_contents(), scenario.create_rng("keys", 0, side).random());
        Self {
            scenario,
            is_traced: false,
            round: 0,
            network: Network::default(),
            texts: Vec::new(),
            text_indices: BTreeMap::new(),
            ranks: BTreeMap::new(),
            rank_rounds: Vec::new(),
            logs: Default::default(),
            unconfirmed: Default::default(),
            is_restored: [false; 2],
            violation: OnceCell::new(),
            parties: [0, 1].map(open_party).map(Rc::new),
            backup_logs: Default::default(),
            answered_prekeys: BTreeSet::new(),
            images: Default::default(),
            offline_end_rounds: [0; 2],
            faults: [None; 2],
        }
    }

    /// Runs the events, and then rounds without faults until both clients are idle. Returns the first violated invariant.
    pub fn run_scenario(mut self) -> Option<Invariant> {
        let mut events = self.scenario.events.iter().peekable();
        let rng = &mut self.scenario.create_rng("probe", 0, 0);
        let (probed_side, probe_round) = (rng.random_range(0..2), rng.random_range(0..EVENT_ROUNDS / 2));
        while self.violation.get().is_none() {
            self.network.commit_round(self.round, &mut self.scenario.create_rng("shuffle", self.round, 0));
            while let Some(&(_, side, action)) = events.next_if(|event| event.0 == self.round) {
                self.apply_action(side, action);
            }
            for side in 0..2 {
                if self.round == EVENT_ROUNDS {
                    self.parties[side].accept_contact(&self.parties[1 - side]);
                    self.apply_action(side, Action::Release);
                }
                if self.round >= self.offline_end_rounds[side].min(EVENT_ROUNDS) {
                    self.run_round(side);
                }
            }
            if self.round == probe_round {
                self.probe_repeated_key(probed_side);
            }
            if self.round == EVENT_ROUNDS + MAX_DRAIN_ROUNDS / 2 && self.awaits_missing_timeout() {
                self.apply_action(1, Action::Reveal);
            }
            if self.round >= EVENT_ROUNDS && self.is_idle() {
                self.check_losses();
                (0..2).for_each(|side| self.check_leftover_chunks(side));
                (0..2).for_each(|side| self.recover_mail(side));
                self.check_access_of_copy();
                (0..2).for_each(|side| self.check_incomplete_files(side));
                // The check of the copy can have caused a request after 51 rounds, and requests are 16 rounds apart.
                let is_prompt = (0..2).all(|side| self.get_next_request_round(side) <= self.round + 51 + 16);
                self.check_invariant(Invariant::PromptRequest, is_prompt);
                let round = self.round + 60;
                self.probe_planted_key(probed_side, round);
                self.probe_trial_run(probed_side, round);
                match rng.random_range(0..3) {
                    0 => self.probe_growing_request(probed_side, round),
                    kind => self.probe_second_answer(probed_side, round, kind == 1),
                }
                break;
            }
            self.check_invariant(Invariant::AllConfirmed, self.round < EVENT_ROUNDS + MAX_DRAIN_ROUNDS);
            (self.round, self.faults) = (self.round + 1, [None; 2]);
        }
        self.violation.take()
    }

    pub fn print_trace(&self, side: usize, text: std::fmt::Arguments) {
        if self.is_traced {
            println!("round {}, client {side} {text}", self.round);
        }
    }

    /// Returns whether the second client lacks a text that only an earlier copy of it has shown and confirmed. Without a further
    /// cell and its floor, only a timeout or the user ends the wait for that text.
    fn awaits_missing_timeout(&self) -> bool {
        let is_missing = |(&index, sent): (&usize, &SentText)| sent.is_confirmed && !self.logs[1].is_shown(index);
        self.scenario.profile == Profile::NoTimeouts && self.logs[0].sent.iter().any(is_missing)
    }

    fn is_idle(&self) -> bool {
        let is_client_idle = |side: usize| {
            self.unconfirmed[side].is_empty()
                && self.logs[side].pending_rows.is_empty()
                && self.logs[side].unresolved_cells.is_empty()
                && !self.is_sending_files(side)
                && !self.has_pending_withdrawal(side)
        };
        self.network.is_idle() && (0..2).all(is_client_idle)
    }

    pub fn get_peer_id(&self, side: usize) -> ClientId {
        self.parties[1 - side].contact.id
    }

    pub fn list_progress(&self, records: &Transaction, side: usize) -> Result<Vec<Progress>> {
        let Some(stored) = records.find_peer(self.get_peer_id(side))? else { return Ok(Vec::new()) };
        let mut outgoing = records.load_complete_peer(stored.contact.id)?.conversation.outgoing;
        let messages = outgoing.list_progress();
        outgoing.extract_idle_messages();
        // Otherwise an event has not loaded an idle message that it has affected.
        let is_stored = |id| stored.conversation.outgoing.list_progress().iter().any(|message| message.id == id);
        assert!(outgoing.list_progress().iter().all(|message| is_stored(message.id)));
        Ok(messages)
    }

    /// Runs `function` in a transaction of `side` at the time of the round, and checks the result.
    pub fn update_client<T>(
        &mut self,
        side: usize,
        function: impl FnOnce(&mut Self, &mut Transaction) -> Result<T>,
    ) -> T {
        self.parties[side].clone().update(|records| {
            let is_slow = self.scenario.profile == Profile::SlowClock && self.is_restored[side];
            records.unix_millis = START_UNIX_MILLIS + self.round * ROUND_MILLIS;
            records.local_unix_millis = records.unix_millis - if is_slow { SLOW_CLOCK_ERROR_MILLIS } else { 0 };
            let output = function(self, records)?;
            self.check_events(side, take(&mut records.events), false);
            self.check_outbox(side, &self.list_progress(records, side)?);
            Ok(output)
        })
    }

    fn apply_action(&mut self, side: usize, action: Action) {
        let (party, peer_id) = (self.parties[side].clone(), self.get_peer_id(side));
        let mut rng = self.scenario.create_rng(&format!("{action:?}"), self.round, side);
        match action {
            Action::Write { byte_count } => {
                self.update_client(side, |this, records| this.write_text(records, side, byte_count, None))
            }
            Action::WriteFile { byte_count } => {
                self.update_client(side, |this, records| this.write_file(records, side, byte_count))
            }
            Action::CancelFile => self.update_client(side, |this, records| this.cancel_file(records, side)),
            Action::Cancel { age, includes_successors } => {
                self.update_client(side, |this, records| this.cancel_text(records, side, age, includes_successors))
            }
            Action::Delete => {
                self.update_client(side, |this, records| this.delete_conversation(records, side));
                party.update(|records| self.check_erasure(records, side));
            }
            Action::DeleteMessage { age } => {
                self.update_client(side, |this, records| this.delete_text(records, side, age))
            }
            Action::Release => self.update_client(side, |this, records| this.release_texts(records, side)),
            Action::Block => self.update_client(side, |this, records| this.block_peer(records, side)),
            Action::Reveal => self.update_client(side, |this, records| {
                records.reveal_messages(&party.secret, peer_id, false)?;
                this.check_events(side, take(&mut records.events), true);
                Ok(())
            }),
            Action::LosePower => {
                let disk = party.disk.copy_contents();
                disk.lose_random_unsynced_writes(&mut rng);
                self.parties[side] = Party::open(disk, rng.random()).into();
            }
            Action::GoOffline { round_count } => self.offline_end_rounds[side] = self.round + round_count,
            Action::CreateBackup => {
                let backup = party.write_backup();
                self.backup_logs[side].record_backup(&backup);
                self.images[side].push((Image::Backup(backup), self.logs[side].clone()));
            }
            Action::InterruptBackup => {
                crate::backup::create_backup(&party.client, None).unwrap();
            }
            Action::CreateCopy => {
                let mut log = self.logs[side].clone();
                log.sent.values_mut().for_each(|sent| sent.is_copied = true);
                self.images[side].push((Image::Copy(party.disk.copy_contents()), log));
            }
            Action::Restore { age } => {
                let Some((image, log)) = self.images[side].iter().rev().take(age + 1).next_back() else { return };
                let is_rolled_back =
                    matches!(image, Image::Copy(_)) && self.scenario.create_rng("rollback", 0, side).random();
                self.parties[side] = Rc::new(match image {
                    Image::Backup(backup) => {
                        self.backup_logs[side].record_restore(Some(backup), false);
                        restore_after_minutes(backup, rng.random::<u32>().into(), self.round)
                    }
                    Image::Copy(disk) => {
                        self.backup_logs[side].record_restore(None, is_rolled_back);
                        Party::open(if is_rolled_back { disk.copy_contents() } else { disk.copy_files() }, rng.random())
                    }
                });
                (self.logs[side], self.is_restored[side]) = (log.clone(), true);
                self.logs[side].sent.keys().for_each(|&index| self.texts[index].cannot_arrive = false);
                self.logs[side].sent.values_mut().for_each(|sent| sent.is_deleted_in_image = sent.is_deleted);
                self.record_file_restore(side);
                if !is_rolled_back {
                    self.record_holds(side);
                }
            }
            Action::Recover => self.recover_mail(side),
            Action::ForgetBackups => self.forget_backups(side),
            Action::MoveStore => {
                self.parties[side] = Party::open(party.disk.copy_files(), rng.random()).into();
                self.backup_logs[side].record_move();
                self.logs[side].reset_unanswered_counts(self.network.cells.len());
                self.record_holds(side);
            }
            Action::Fault(fault) => self.faults[side] = Some(fault),
            Action::Stall { round_count } => self.network.stall_end_round = self.round + round_count,
            Action::RollBack { row_count } => {
                let first_lost_row = self.network.rows.len().saturating_sub(row_count);
                self.network.rows[first_lost_row..].iter_mut().for_each(|row| row.is_lost = true);
                self.network.rollbacks.push(first_lost_row);
            }
        }
    }

    pub fn write_text(
        &mut self,
        records: &mut Transaction,
        side: usize,
        byte_count: usize,
        file: Option<&EncryptedFile>,
    ) -> Result<()> {
        let (index, content) = (self.texts.len(), create_random_text(self.texts.len(), byte_count));
        let compress_text = || Arc::new(CompressedContent::from_text(&content));
        let compressed = match file {
            Some(file) => Arc::new(CompressedContent::from_message(&Message {
                file: Some(file.manifest.clone()),
                ..Message::from_text(&content)
            })),
            None => COMPRESSED_TEXTS.lock().entry(content.clone()).or_insert_with(compress_text).clone(),
        };
        let outbox_id = records.queue_message_with_file(
            self.parties[1 - side].contact.clone(),
            content.clone(),
            &compressed,
            file,
        )?;
        let Progress { id, part_count, .. } = self.list_progress(records, side)?.pop().unwrap();
        self.texts.push(Text { sender: side, content, part_count, ..Text::default() });
        self.logs[side].sent.insert(index, SentText { outbox_id, ..SentText::default() });
        self.record_message_id(side, index, id);
        Ok(())
    }

    /// Records that `side` has queued text `index` as message `id`.
    pub fn record_message_id(&mut self, side: usize, index: usize, id: MessageId) {
        self.text_indices.insert((side, id), index);
        let rank = *self.ranks.entry((side, id)).or_insert_with(|| {
            self.rank_rounds.push(self.round);
            self.rank_rounds.len() - 1
        });
        self.texts[index].rank = rank;
        self.texts[index].vacated_ranks.remove(&rank);
        self.logs[side].sent.entry(index).and_modify(|sent| sent.rank = rank);
    }

    fn cancel_text(
        &mut self,
        records: &mut Transaction,
        side: usize,
        age: usize,
        includes_successors: bool,
    ) -> Result<()> {
        let unsent = self.list_progress(records, side)?.into_iter().rev().filter(|message| !message.is_saved);
        let Some(outbox_id) = unsent.filter_map(|message| message.outbox_id).take(age + 1).last() else {
            return Ok(());
        };
        let cancellation = match records.cancel_messages(outbox_id, includes_successors) {
            Err(ClientError::HasSentSuccessors(_) | ClientError::HasSavedSuccessor) => return Ok(()),
            result => result?,
        };
        cancellation.outbox_ids.into_iter().for_each(|id| self.record_cancellation(side, id, cancellation.may_arrive));
        Ok(())
    }

    pub fn record_cancellation(&mut self, side: usize, outbox_id: u64, may_arrive: bool) {
        let index = self.logs[side].find_sent_text(outbox_id);
        let (sent, text) = (self.logs[side].sent.remove(&index).unwrap(), &mut self.texts[index]);
        (text.is_cancelled, text.cannot_arrive) = (true, !may_arrive && !sent.is_copied);
        text.cancellation_cell_count = self.network.cells.len();
        let is_true = !(text.cannot_arrive && text.was_shown);
        self.check_invariant(Invariant::TrueCancellation, is_true);
        self.record_withdrawn_file(index);
    }

    fn delete_conversation(&mut self, records: &mut Transaction, side: usize) -> Result<()> {
        let had_secret = records.has_backup_secret()?;
        records.delete_conversation(self.get_peer_id(side), u64::MAX)?;
        self.check_invariant(Invariant::BackupReadsMail, records.has_backup_secret()? == had_secret);
        // The user sometimes confirms the erasure of the backup secret. Otherwise only a reading erases it.
        if self.round.is_multiple_of(8) {
            records.erase_backup_secret()?;
        }
        self.record_deleted_files(side);
        self.logs[side].deleted_count = self.logs[side].shown.len();
        self.check_outbox(side, &self.list_progress(records, side)?);
        self.logs[side].sent.retain(|&index, sent| {
            let is_cancelled = !sent.was_saved && !sent.is_deleted && !self.unconfirmed[side].contains(&index);
            self.texts[index].is_cancelled |= is_cancelled;
            sent.is_deleted = true;
            !is_cancelled
        });
        Ok(())
    }

    fn handle_event(&self, records: &mut Transaction, side: usize, event: MessageEvent) -> Result<()> {
        records.handle_event(&self.parties[side].secret, &self.parties[side].client.rounds.files, event)
    }

    fn run_round(&mut self, side: usize) {
        let (party, mut rng) = (self.parties[side].clone(), self.scenario.create_rng("round", self.round, side));
        self.update_client(side, |this, records| {
            this.report_outcomes(records, side)?;
            let Client { identity, rounds, .. } = &party.client;
            records.apply_timeouts(identity, &rounds.files, this.round, this.scenario.get_retention_rounds())?;
            this.fetch_rows(records, side, &mut rng)?;
            for mailbox in 0..this.scenario.mailbox_counts[side] {
                let slot_owner = records.load_slot_owners()?.pop().filter(|_| mailbox == 0 && rng.random_bool(0.25));
                this.submit_cell(
                    records,
                    side,
                    SubmissionId { round: this.round, client: ClientId(mailbox) },
                    slot_owner,
                )?;
            }
            Ok(())
        });
    }

    fn report_outcome(
        &mut self,
        records: &mut Transaction,
        side: usize,
        index: usize,
        outcome: CellOutcome,
    ) -> Result<()> {
        let (cell, log) = (&self.network.cells[index], &mut self.logs[side]);
        if outcome != CellOutcome::Saved {
            log.unresolved_cells.remove(&index);
        }
        if let CellOutcome::Delivered { row_count } = outcome {
            log.confirmed_row_counts.insert(index, row_count as usize);
            for &(text, part) in &cell.parts {
                let is_last = usize::from(part) + 1 == self.texts[text].part_count;
                let sent =
                    log.sent.get_mut(&text).filter(|sent| is_last && sent.cell_indices.get(&part) == Some(&index));
                sent.into_iter()
                    .for_each(|sent| sent.unanswered_count += usize::from(index >= sent.first_counted_cell));
            }
        }
        self.handle_event(
            records,
            side,
            MessageEvent::CellResolved { submission: cell.submission, payload: &cell.payload, outcome },
        )
    }

    fn report_outcomes(&mut self, records: &mut Transaction, side: usize) -> Result<()> {
        let known_count = std::mem::replace(&mut self.logs[side].rollback_count, self.network.rollbacks.len());
        let first_lost_row = self.network.rollbacks[known_count..].iter().copied().min();
        for index in self.logs[side].unresolved_cells.clone() {
            let outcome =
                first_lost_row.map(|_| CellOutcome::Failed).or(self.network.find_last_outcome(index, self.round));
            outcome.map_or(Ok(()), |outcome| self.report_outcome(records, side, index, outcome))?;
        }
        let Some(first_lost_row) = first_lost_row else { return Ok(()) };
        self.logs[side].reset_unanswered_counts(self.network.cells.len());
        let event_count = records.events.len();
        self.handle_event(records, side, MessageEvent::Rollback { first_lost_row: first_lost_row as u64 })?;
        self.check_rollback(side, first_lost_row, &records.events[event_count..]);
        Ok(())
    }

    /// Fetches up to 3 random rows of those that are pending.
    fn fetch_rows(&mut self, records: &mut Transaction, side: usize, rng: &mut Rng) -> Result<()> {
        let (old_messages, round, retention_rounds) =
            (self.list_progress(records, side)?, self.round, self.scenario.get_retention_rounds());
        let (log, network) = (&mut self.logs[side], &self.network);
        let new_rows = std::mem::replace(&mut log.row_count, network.rows.len())..network.rows.len();
        log.pending_rows.extend(new_rows.filter(|&row| network.get_cell(row).sender != side));
        if !log.pending_rows.is_empty() {
            log.reset_unanswered_counts(network.cells.len());
        }
        log.pending_rows
            .retain(|&row| !network.rows[row].is_lost && round < network.rows[row].commit_round + retention_rounds);
        let mut rows = Vec::new();
        let restored_ratchet =
            records.has_backup_secret()?.then(|| records.load_ratchet(self.get_peer_id(side))).transpose()?;
        for _ in 0..rng.random_range(0..=3) {
            let log = &mut self.logs[side];
            let Some(&row) = log.pending_rows.iter().choose(rng) else { break };
            log.pending_rows.remove(&row);
            log.read_rows.insert(row);
            rows.push(row);
            let cell = self.network.get_cell(row);
            for (&(index, part), &(id, _)) in cell.parts.iter().zip(&cell.payload.part_keys) {
                let fetched = log.fetched.entry(index).or_default();
                fetched.ranks.insert(self.ranks[&(1 - side, MessageId(id))]);
                fetched.rows.insert(row, round);
                let is_earlier = |&count: &usize| count <= self.network.rows[row].cell_index;
                let release_count = self.texts[index].release_cell_counts.partition_point(is_earlier);
                let part_rounds = fetched.part_rounds.entry(release_count).or_default();
                part_rounds.insert(part, round);
                let recent_count = part_rounds.values().filter(|&&other| other + 2 * retention_rounds >= round).count();
                fetched.is_complete |= recent_count == self.texts[index].part_count;
            }
            self.print_trace(side, format_args!("fetches cell {} from row {row}", self.network.rows[row].cell_index));
            let (sender, arrival) = (&self.parties[1 - side].contact, Arrival { round, row: row as u64 });
            let old_ratchet = cell.payload.is_request.then(|| records.load_ratchet(sender.id)).transpose()?;
            self.handle_event(records, side, MessageEvent::CellRead { sender, frame: cell.decode_frame(), arrival })?;
            old_ratchet.map_or(Ok(()), |ratchet| self.check_answer(records, side, row, ratchet))?;
        }
        let lowest_row = self.logs[side].pending_rows.first().map(|&row| row as u64);
        if lowest_row.is_none() {
            let complete = self.logs[side].fetched.values_mut().filter(|fetched| fetched.is_complete);
            complete.for_each(|fetched| _ = fetched.completion_round.get_or_insert(round));
        }
        let watermark =
            Watermark { round, retention_rounds, lowest_pending_row: lowest_row, lowest_scheduled_row: lowest_row };
        records.decrypt_cells(&self.parties[side].secret, watermark)?;
        self.check_decryption(records, side)?;
        self.check_request(records, side, &rows, restored_ratchet)?;
        records.expire_backup_secret(watermark)?;
        self.check_backup_secret(records, side)?;
        records.read_messages(&self.parties[side].secret, watermark, |_| Ok(false))?;
        self.check_events(side, take(&mut records.events), false);
        self.check_skipped_texts(side, &old_messages, &self.list_progress(records, side)?);
        if lowest_row.is_none() {
            self.check_withheld_texts(records, side);
        }
        self.check_transfers(records, side)
    }

    fn submit_cell(
        &mut self,
        records: &mut Transaction,
        side: usize,
        submission: SubmissionId,
        slot_owner: Option<ClientId>,
    ) -> Result<()> {
        let party = self.parties[side].clone();
        let mail = records.take_frame(&party.secret, &party.client.open_directory()?, submission, slot_owner)?;
        let messages = self.list_progress(records, side)?;
        // A file's chunk does not count, because texts overtake files.
        let is_text_part = |key: &&(u64, u16)| key.0 < u64::MAX - 2;
        let is_used = mail
            .as_ref()
            .is_some_and(|(.., payload)| payload.is_request || payload.part_keys.iter().any(|key| is_text_part(&key)));
        self.check_invariant(Invariant::NoIdleCell, is_used || messages.iter().all(|message| !message.is_queued));
        let Some((_, frame, payload)) = mail else { return Ok(()) };
        // A cell that only a backup's keys decrypt changes no list, and causes a request instead.
        if !records.load_ratchet(payload.peer)?.has_request() {
            self.check_withdrawal(side, &frame);
        }
        let parts = Vec::from_iter(
            payload
                .part_keys
                .iter()
                .filter(is_text_part)
                .map(|&(id, part)| (self.text_indices[&(side, MessageId(id))], part)),
        );
        let cell_index = self.network.cells.len();
        self.print_trace(
            side,
            format_args!("submits cell {cell_index} with parts {parts:?}, is_request {}", payload.is_request),
        );
        for &(index, part) in &parts {
            let text = &mut self.texts[index];
            let is_last = usize::from(part) + 1 == text.part_count;
            text.header_rounds.extend(is_last.then_some(self.round));
            let sent = self.logs[side].sent.get_mut(&index).unwrap();
            sent.cell_indices.insert(part, cell_index);
            let is_needless = is_last && sent.is_deleted && sent.unanswered_count >= DELETED_COPY_COUNT;
            let is_held = sent.is_held;
            self.check_invariant(Invariant::NoNeedlessResend, !is_needless);
            self.check_invariant(Invariant::WithdrawnTextIsNotSent, !is_held);
        }
        let first_active = messages.iter().find(|message| !(message.is_suspended && message.is_delivered));
        let first_active_rank = first_active.map(|message| self.ranks[&(side, message.id)]);
        let sent = &self.logs[side].sent;
        let find_predecessor = |&(index, _): &(usize, u16)| {
            let earlier = sent.iter().filter(|(_, other)| !other.is_held && other.rank < sent[&index].rank);
            Some((index, *earlier.max_by_key(|(_, other)| other.rank)?.0))
        };
        let predecessors = parts.iter().filter_map(find_predecessor).collect();
        let cell = SentCell {
            sender: side,
            submission,
            payload,
            frame: encode(&frame),
            parts,
            predecessors,
            first_active_rank,
        };
        let outcome = self.network.submit_cell(cell, self.faults[side]);
        self.logs[side].unresolved_cells.insert(cell_index);
        outcome.map_or(Ok(()), |outcome| self.report_outcome(records, side, cell_index, outcome))
    }

    /// Checks the store of `side` after a deletion.
    fn check_erasure(&self, records: &Transaction, side: usize) -> Result<()> {
        let (log, peer) = (&self.logs[side], &self.parties[1 - side].contact);
        let exported = String::from_utf8_lossy(&encode(&records.export_records()?)).into_owned();
        let mut indices = log.sent.keys().copied().chain(log.shown.iter().map(|shown| shown.index));
        self.check_invariant(
            Invariant::DeletedTextIsErased,
            indices.all(|index| !exported.contains(&self.texts[index].content)),
        );
        for chunk in records.list_erasable(chunks::CHUNKS, ALL_KEYS)? {
            let index = self.text_indices[&(1 - side, chunk.chunks.id)];
            self.check_invariant(Invariant::DeletedTextIsErased, !log.is_shown(index));
        }
        let ratchets = [
            vec![records.load_ratchet(peer.id)?],
            records.load_snapshots(peer.id)?,
            records.load_backup_ratchets(peer.id)?,
        ];
        let (ratchets, pair_key) = (ratchets.concat(), self.parties[side].secret.derive_incoming_key(peer));
        // Each attempt takes a key exchange, so only the latest texts are tried.
        for &row in log.shown.iter().rev().take(3).flat_map(|shown| log.fetched[&shown.index].rows.keys()) {
            let Frame::Message(message) = self.network.get_cell(row).decode_frame() else { continue };
            let can_decrypt = |ratchet: &Ratchet| ratchet.clone().decrypt_message(&message, &pair_key).is_some();
            // `check_backup_secret` requires a due erasure to happen at the next reading without a pending row.
            let secret = if records.is_secret_erasure_due()? { None } else { records.load_backup_secret()? };
            let has_secret = secret.is_some_and(|secret| secret.decrypt_message(&message, &pair_key).is_some());
            let is_erased = !(has_secret || ratchets.iter().any(can_decrypt)) || can_decrypt(&Ratchet::default());
            // While rows are pending, a fetched cell can still wait for its decryption.
            self.check_invariant(Invariant::DeletedTextIsErased, is_erased || !log.pending_rows.is_empty());
        }
        Ok(())
    }

    fn check_access_of_copy(&self) {
        let side = self.scenario.create_rng("copy", 0, 0).random_range(0..2);
        let (device, peer, round) = (&self.parties[side], &self.parties[1 - side], self.round);
        // Without an answer to the pending session requests, the next cells would not be those of the texts.
        exchange_cells(device, peer, round + 1..round + 20);
        let copy = Party::open(device.disk.copy_contents(), 1);
        for (round, text) in (round + 50..).zip(["answer", "secret"]) {
            let question = device.send_message(peer, "question", round);
            peer.receive_cell(device, &question, None);
            let cell = peer.send_message(device, text, round);
            let session_ids = [&question, &cell].map(|cell| match decode(&cell.1) {
                Ok(Frame::Message(message)) => Some(message.session_id),
                _ => None,
            });
            self.print_trace(side, format_args!("is copied, and exchanges cells in sessions {session_ids:?}"));
            [device, &copy].iter().for_each(|party| party.receive_cell(peer, &cell, None));
        }
        copy.reveal_messages(peer);
        let has_secret = [device, &copy].map(|party| party.list_texts().contains(&"secret".to_owned()));
        self.print_trace(side, format_args!("and its copy have read the last text: {has_secret:?}"));
        self.check_invariant(Invariant::CopyLosesAccess, has_secret == [true, false]);
    }
}
