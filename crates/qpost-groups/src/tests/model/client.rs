//! One whole client: a group, its message streams, its mailbox and its scan. It uses only the crate's public interface, in the order in
//! which a real client must.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qpost_messaging::messages::files::{FileAction, FileChunk, FileEntry, FileHistory};
use qpost_messaging::messages::{Action, ChunkSet, Conversation, History, MessageId, SealedMessage, TransitionKind};
use qpost_messaging::{Arrival, CellOutcome, MessageState, Rng, Watermark};
use qpost_protocol::{ClientId, Round, SubmissionId};
use rand::RngExt;

use super::network::{Cell, Network, PERIOD_ROUNDS};
use super::record::{Record, Sighting};
use crate::tests::{CLIENT_COUNT, derive_pair_key, get_identity, get_link_secret};
use crate::{Effect, Group, Notice, OpenedText, Position, Reading, Standing};

pub const FILE_CHUNK_COUNT: u8 = 3;

/// The texts of one other writer.
#[derive(Clone, Default)]
struct Stream {
    conversation: Conversation,
    history: History,
    file_history: FileHistory,
    chunks: BTreeMap<ChunkSet, BTreeMap<u16, Vec<u8>>>,
    unread_lines: BTreeSet<u64>,
    /// The submission round of each unread cell, by row.
    unread_cells: BTreeMap<u64, Round>,
}

impl Stream {
    fn apply_actions(&mut self, actions: Vec<Action>) {
        for action in actions {
            match action {
                Action::StoreChunk { chunks, index, bytes } => {
                    _ = self.chunks.entry(chunks).or_default().insert(index, bytes)
                }
                Action::DiscardChunks(chunks) => _ = self.chunks.remove(&chunks),
                Action::RecordHistory(id, entry) => _ = self.history.insert(id, entry),
            }
        }
    }

    /// Returns the files that `actions` complete.
    fn apply_file_actions(&mut self, actions: Vec<FileAction>) -> Vec<MessageId> {
        let get_id = |action| if let FileAction::CompleteFile(id) = action { Some(id) } else { None };
        let ids = Vec::from_iter(actions.into_iter().filter_map(get_id));
        self.file_history.extend(ids.iter().map(|&id| (id, FileEntry::Closed)));
        ids
    }
}

/// All that a backup has. The outbox identifier of a text is its index in the [`Record`].
#[derive(Clone)]
pub struct Client {
    pub id: ClientId,
    pub group: Option<Group>,
    pub blocked_ids: BTreeSet<ClientId>,
    /// The removal stamp of each membership that the user of this copy has accepted.
    pub accepted_stamps: BTreeSet<u64>,
    /// The index of each shown text, in the order of the inbox, with the gap that it reports.
    pub inbox: Vec<(usize, u64)>,
    /// The texts that are neither held nor deleted.
    pub outbox: BTreeMap<MessageId, usize>,
    /// It differs between all copies, and is not 0, which a real one has with a probability of 2^-32.
    pub run_tag: u32,
    /// The generations of backups whose cells it decrypts.
    pub readable_generations: BTreeSet<usize>,
    conversation: Conversation,
    sealed_messages: BTreeMap<MessageId, SealedMessage>,
    streams: BTreeMap<ClientId, Stream>,
    /// That of the latest mailbox reply.
    position: Position,
    /// The latest mailbox reply of this process.
    reading: Option<Reading>,
    unread_rows: BTreeSet<u64>,
    /// By sender.
    undecrypted_rows: BTreeMap<ClientId, u64>,
    reinstatement_count: usize,
    /// The first row after the latest reinstatement.
    reinstatement_row: Option<u64>,
    unresolved_rounds: BTreeSet<Round>,
}

/// Returns the content of the text with `index`. Every fifth one takes two cells.
fn create_content(index: usize) -> Vec<u8> {
    [&index.to_le_bytes()[..], &vec![0; if index % 5 == 4 { 5000 } else { 0 }]].concat()
}

impl Client {
    pub fn new(id: ClientId) -> Self {
        Self {
            id,
            group: None,
            blocked_ids: BTreeSet::new(),
            accepted_stamps: BTreeSet::new(),
            inbox: Vec::new(),
            outbox: BTreeMap::new(),
            run_tag: u32::MAX,
            readable_generations: BTreeSet::from([0]),
            conversation: Conversation::default(),
            sealed_messages: BTreeMap::new(),
            streams: BTreeMap::new(),
            position: Position::default(),
            reading: None,
            unread_rows: BTreeSet::new(),
            undecrypted_rows: BTreeMap::new(),
            reinstatement_count: 0,
            reinstatement_row: None,
            unresolved_rounds: BTreeSet::new(),
        }
    }

    /// Returns the client that this backup becomes. It holds its unsaved texts.
    pub fn restore_backup(&self, run_tag: u32, record: &mut Record) -> Self {
        let group = self.group.as_ref().map(|group| Group::from_record(&group.to_record()).unwrap());
        let mut client = Self { group, run_tag, reading: None, ..self.clone() };
        client.conversation.outgoing.handle_restore();
        client.conversation.files.outgoing.handle_restore();
        client.group.iter_mut().for_each(Group::handle_restore);
        let messages = client.conversation.outgoing.list_progress().into_iter();
        client.hold_texts(&Vec::from_iter(messages.filter(|text| !text.is_saved).map(|text| text.id)), record);
        client
    }

    /// Queues the text with `index`. The clock of the device shows `round`.
    pub fn queue_text(&mut self, index: usize, has_file: bool, round: Round) -> MessageId {
        let (unix_millis, outgoing) = (round * 60_000, &mut self.conversation.outgoing);
        let id = outgoing.allocate_id(unix_millis, self.run_tag);
        self.group.as_mut().unwrap().record_audience(id, round);
        let unsealed = SealedMessage { encapsulated_key: [0; 32], ciphertext: create_content(index) };
        outgoing.handle_new_message(id, index as u64, unix_millis, &unsealed);
        if has_file {
            self.conversation.files.outgoing.handle_new_file(id, index as u64, FILE_CHUNK_COUNT);
        }
        self.outbox.insert(id, index);
        id
    }

    /// Deletes the newest text.
    pub fn delete_text(&mut self, record: &mut Record) {
        let Some((id, index)) = self.outbox.pop_last() else { return };
        self.conversation.outgoing.handle_deletion(|outbox_id| outbox_id == index as u64);
        self.conversation.files.outgoing.handle_cancellation(id);
        record.texts[index].is_deleted = true;
    }

    fn hold_texts(&mut self, ids: &[MessageId], record: &mut Record) {
        let indices = Vec::from_iter(ids.iter().filter_map(|id| self.outbox.remove(id)).map(|index| index as u64));
        self.conversation.outgoing.hold_group_texts(&indices);
        self.conversation.outgoing.handle_deletion(|index| indices.contains(&index));
        ids.iter().for_each(|&id| self.conversation.files.outgoing.handle_cancellation(id));
        indices.iter().for_each(|&index| record.texts[index as usize].is_held = true);
    }

    /// Returns whether a text that is neither held nor deleted is not delivered.
    pub fn has_undelivered_text(&self) -> bool {
        let files = self.conversation.files.outgoing.list_progress();
        self.conversation.outgoing.list_progress().iter().any(|text| text.outbox_id.is_some() && !text.is_delivered)
            || files.iter().any(|file| file.state != MessageState::Delivered)
    }

    /// Applies what the group's latest events have caused.
    pub fn apply_effects(&mut self, record: &mut Record) {
        let Some(group) = &mut self.group else { return };
        for effect in group.poll_effects() {
            match effect {
                Effect::ScanLines { writer, lines } => {
                    self.streams.entry(writer).or_default().unread_lines.extend(lines)
                }
                Effect::Loss(rounds) => record.record_loss(self.id, rounds),
                Effect::TextsUnconfirmed(ids) => ids.into_iter().for_each(|id| record.mark_text(self.id, id)),
                Effect::ChangeOverridden(id) => record.record_override(self.id, id),
                Effect::KeysErased => {}
            }
        }
        if !group.is_reading() {
            self.streams
                .values_mut()
                .for_each(|stream| (stream.unread_lines, stream.unread_cells) = Default::default());
        }
        let held_ids = group.poll_held_texts(&mut self.conversation);
        self.hold_texts(&held_ids, record);
        let (texts, files) = (&mut self.conversation.outgoing, &mut self.conversation.files.outgoing);
        for transition in texts.poll_transitions().into_iter().chain(files.poll_transitions()) {
            let text = &mut record.texts[transition.outbox_id as usize];
            text.is_delivered |= matches!(transition.kind, TransitionKind::Delivered);
            text.is_file_delivered |= matches!(transition.kind, TransitionKind::File(MessageState::Delivered));
        }
    }

    /// Passes the directory and the latest mailbox reply to the group.
    fn update_group(&mut self, network: &Network, record: &mut Record, rng: &mut Rng) {
        let Some(group) = &mut self.group else { return };
        for id in (0..CLIENT_COUNT).map(ClientId) {
            let standing = match (network.revoked_ids.contains(&id), self.blocked_ids.contains(&id)) {
                (true, _) => Standing::Lost,
                (_, true) => Standing::Blocked,
                _ => Standing::Active,
            };
            group.handle_standing(id, standing);
        }
        if let Some(reading) = self.reading.filter(|reading| reading.position.lineage == network.get_lineage()) {
            let is_from_administrator = |row: &u64| {
                network.rows[*row as usize]
                    .as_ref()
                    .is_some_and(|(id, _)| group.get_charter().is_administrator(id.client))
            };
            let has_backlog = |stream: &Stream| !stream.unread_lines.is_empty() || !stream.unread_cells.is_empty();
            let reading = Reading {
                present_round: network.round,
                lowest_unread_row: self.unread_rows.iter().copied().find(is_from_administrator),
                has_unread_text: self.streams.values().any(has_backlog),
                has_undelivered_text: self.conversation.has_undelivered_group_cell(),
                ..reading
            };
            group.handle_reading(&reading, &get_link_secret(self.id), rng);
        }
        self.apply_effects(record);
    }

    /// Returns the cell of the present round, unless that is a dummy.
    pub fn take_cell(&mut self, network: &Network, record: &mut Record, rng: &mut Rng) -> Option<Cell> {
        let reinstatement_count = network.reinstated_ids.iter().filter(|&&id| id == self.id).count();
        if std::mem::replace(&mut self.reinstatement_count, reinstatement_count) < reinstatement_count {
            self.reinstatement_row = Some(u64::MAX);
            self.group.iter_mut().for_each(|group| group.handle_missed_row(u64::MAX));
        }
        self.update_group(network, record, rng);
        self.reading.filter(|reading| reading.position.lineage == network.get_lineage())?;
        let (group, link_secret) = (self.group.as_mut()?, get_link_secret(self.id));
        let id = SubmissionId { round: network.round, client: self.id };
        let slot_owner = ClientId(((id.round + u64::from(self.id.0)) % u64::from(CLIENT_COUNT)) as u32);
        let recipient = group.find_notice_recipient(id.round, Some(slot_owner));
        let permit = group.poll_permit(&self.conversation, id.round);
        let cell = match (recipient, permit) {
            (Some((recipient, is_urgent)), permit) if is_urgent || permit.is_none() || id.round % 2 == 1 => {
                let backup_generation = record.backup_generations[recipient.0 as usize];
                Cell::Notice { recipient, bytes: group.poll_notice(recipient, id, &link_secret), backup_generation }
            }
            (_, permit) => {
                let (permit, mut sealed_messages) = (permit?, BTreeMap::new());
                while let Some(text_id) = permit.find_required_text(&self.conversation.outgoing, &sealed_messages) {
                    let index = self.outbox[&text_id];
                    let sealed = self.sealed_messages.entry(text_id).or_insert_with(|| {
                        let keys =
                            group.list_readers(text_id).into_iter().map(|to| (to, derive_pair_key(id.client, to)));
                        let sealed = group.seal_text(&permit, text_id, &create_content(index), keys, rng);
                        record.record_sealing(index, group, &sealed);
                        sealed
                    });
                    self.conversation.outgoing.handle_sealed_message(text_id, sealed);
                    sealed_messages.insert(text_id, sealed.clone());
                }
                let chunk = permit.chunk.map(|(id, index)| FileChunk { id, index, bytes: vec![index; 100] });
                let payload = permit.take_payload(&mut self.conversation, id, &sealed_messages, chunk);
                let text_indices = payload.iter_group_ids().filter_map(|id| self.outbox.get(&id).copied()).collect();
                Cell::Group { body: group.seal_cell(&permit, id, &payload, &link_secret, rng), text_indices }
            }
        };
        self.unresolved_rounds.insert(id.round);
        Some(cell)
    }

    pub fn handle_outcome(&mut self, id: SubmissionId, outcome: CellOutcome) {
        self.group.iter_mut().for_each(|group| group.handle_outcome(id, outcome));
        self.conversation.handle_outcome(id, outcome);
    }

    fn handle_restart(&mut self, (row_count, line_count): (u64, u64)) {
        self.position.row_count = self.position.row_count.min(row_count);
        self.position.line_count = self.position.line_count.min(line_count);
        self.unread_rows.retain(|&row| row < row_count);
        self.undecrypted_rows.values_mut().for_each(|row| *row = row_count.min(*row));
        for stream in self.streams.values_mut() {
            stream.unread_lines.retain(|&line| line < line_count);
            stream.unread_cells.retain(|&row, _| row < row_count);
            stream.conversation.incoming.handle_group_rollback(row_count);
        }
        self.conversation.handle_rollback(row_count);
    }

    /// Applies the mailbox reply of the present round.
    pub fn read_mailbox(&mut self, network: &Network, record: &mut Record, rng: &mut Rng) {
        let restarts = &network.restarts[self.position.lineage as usize..];
        restarts.iter().for_each(|&size| self.handle_restart(size));
        let (row_count, line_count) = (network.rows.len() as u64, network.lines.len() as u64);
        let first_row = network.get_first_row();
        for round in self.unresolved_rounds.clone() {
            let id = SubmissionId { round, client: self.id };
            let outcome = match network.rows.iter().rev().flatten().any(|(other, _)| *other == id) {
                true => CellOutcome::Delivered { row_count },
                false if network.pending.iter().any(|(other, _)| *other == id) => continue,
                false => CellOutcome::Failed,
            };
            self.unresolved_rounds.remove(&round);
            self.handle_outcome(id, outcome);
        }
        let is_own = |row: &u64| matches!(network.rows[*row as usize], Some((_, Cell::Notice { recipient, .. })) if recipient == self.id);
        self.unread_rows.extend((self.position.row_count..row_count).filter(is_own));
        self.unread_rows.retain(|&row| row >= first_row);
        self.reinstatement_row = self.reinstatement_row.map(|row| row.min(row_count));
        let new_lines = self.position.line_count..line_count;
        let round = network.round.max(network.get_commit_round() + 1);
        self.position = Position { lineage: network.get_lineage(), row_count, line_count, round };
        self.reading = Some(Reading {
            position: self.position,
            commit_round: network.get_commit_round(),
            first_row,
            first_line: network.first_line,
            first_round: network.get_first_round(),
            period_rounds: PERIOD_ROUNDS,
            ..Reading::default()
        });
        for writer in self.group.iter().flat_map(|group| group.list_active_writers(new_lines.start)) {
            self.streams.entry(writer).or_default().unread_lines.extend(new_lines.clone());
        }
        self.conversation.outgoing.requeue_expired_parts(first_row);
        self.update_group(network, record, rng);
        self.conversation.outgoing.remove_expired_messages(first_row);
        self.conversation.files.outgoing.settle_group_files(first_row);
    }

    /// Reads some pairwise cells in any order, of which it fails to decrypt `failure_rate`. Returns the senders that get a session request.
    pub fn read_notices(
        &mut self,
        network: &Network,
        (read_rate, failure_rate): (f64, f64),
        record: &mut Record,
        rng: &mut Rng,
    ) -> Vec<ClientId> {
        let mut senders = Vec::new();
        for row in self.unread_rows.clone() {
            let Some((id, Cell::Notice { bytes, backup_generation, .. })) = &network.rows[row as usize] else {
                continue;
            };
            if self.blocked_ids.contains(&id.client) || !rng.random_bool(read_rate) {
                continue;
            }
            self.unread_rows.remove(&row);
            if !self.readable_generations.contains(backup_generation) || rng.random_bool(failure_rate) {
                record.log_event(format!("{} cannot decrypt the cell of {} in round {}", self.id, id.client, id.round));
                self.group.iter_mut().for_each(|group| group.handle_undecrypted_cell(id.client, row));
                self.undecrypted_rows.entry(id.client).and_modify(|old| *old = row.max(*old)).or_insert(row);
                senders.push(id.client);
            } else if let Some(notice) = Notice::from_bytes(bytes) {
                self.apply_notice(id.client, notice, network.round);
                self.apply_effects(record);
            }
        }
        senders
    }

    fn apply_notice(&mut self, sender: ClientId, notice: Notice, round: Round) {
        if let Some(group) = &mut self.group {
            return group.handle_notice(get_identity(sender), notice, round);
        }
        self.group = Group::from_notice(get_identity(self.id), get_identity(sender), notice, round);
        if let Some(group) = &mut self.group {
            self.undecrypted_rows.iter().for_each(|(&sender, &row)| group.handle_undecrypted_cell(sender, row));
            self.reinstatement_row.inspect(|&row| group.handle_missed_row(row.saturating_sub(1)));
        }
    }

    /// Reads some lines and cells of the group in any order, and shows the texts that need not wait.
    pub fn read_texts(&mut self, network: &Network, read_rate: f64, record: &mut Record, rng: &mut Rng) {
        let (Some(group), round) = (&self.group, network.round) else { return };
        for (&writer, stream) in &mut self.streams {
            // The scan of a real client gives the notice of loss for these.
            let lines = stream.unread_lines.extract_if(..network.first_line, |_| true);
            let rows = Vec::from_iter(lines.filter_map(|line| Some(network.find_group_cell(line, writer)?.0)));
            let cells = stream.unread_cells.extract_if(..network.get_first_row(), |_, _| true);
            for row in rows.into_iter().chain(cells.map(|(row, _)| row)) {
                record.expired_cells.extend(network.rows[row as usize].as_ref().map(|(id, _)| (self.id, *id)));
            }
            let mut file_ids = Vec::new();
            for (row, cell_round) in
                Vec::from_iter(stream.unread_cells.extract_if(.., |_, _| rng.random_bool(read_rate)))
            {
                let Some((_, Cell::Group { body, .. })) = &network.rows[row as usize] else { panic!("row {row}") };
                let id = SubmissionId { round: cell_round, client: writer };
                let Some(mut cell) = group.open_cell(id, &get_identity(writer).link_key, body) else { continue };
                record.record_opened_cell(self.id, group, id);
                let Stream { conversation, history, file_history, .. } = stream;
                let arrival = Arrival { round, row };
                let file_actions = conversation.files.handle_group_items(&mut cell.payload, arrival, file_history);
                let find_entry = |id| Ok::<_, ()>(history.get(&id).copied());
                let actions =
                    conversation.incoming.handle_group_payload(cell.payload, cell.first_sequence, arrival, find_entry);
                stream.apply_actions(actions.unwrap());
                file_ids.extend(stream.apply_file_actions(file_actions));
            }
            for line in Vec::from_iter(stream.unread_lines.extract_if(.., |_| rng.random_bool(read_rate))) {
                let Some(entry) = network.find_entry(line, writer) else { continue };
                let cells = group.open_entries(writer, &[entry], &(line..line + 1), network.get_first_round()..=round);
                stream
                    .unread_cells
                    .extend(cells.into_iter().map(|(round, element)| (u64::from(element.value()), round)));
            }
            let line_row = stream.unread_lines.first().map(|&line| network.lines[line as usize].rows.start);
            let lowest_pending_row = line_row.into_iter().chain(stream.unread_cells.keys().copied()).min();
            let retention_rounds = network.retention_rounds;
            let watermark = Watermark { round, retention_rounds, lowest_pending_row, lowest_scheduled_row: None };
            let watermark = Some(group.adjust_watermark(writer, watermark));
            stream.conversation.incoming.pass_earlier_membership(watermark, 0);
            let (messages, actions) = stream.conversation.incoming.poll_group_messages(watermark);
            for message in messages {
                let (id, chunks) = (message.chunks.id, stream.chunks.remove(&message.chunks).unwrap());
                let bytes = Vec::from_iter(chunks.into_values().flatten());
                let Some(OpenedText { content, is_first }) =
                    group.open_text(writer, &derive_pair_key(writer, self.id), id, &bytes)
                else {
                    record.record_sighting(self.id, (writer, id), Sighting::Omission);
                    continue;
                };
                let index = usize::from_le_bytes(content[..8].try_into().unwrap());
                assert_eq!((&content[..], record.texts[index].writer), (&create_content(index)[..], writer));
                self.inbox.push((index, if is_first { 0 } else { message.missing_count }));
                record.record_shown_text(self.id, &self.accepted_stamps, index);
                if record.texts[index].has_file {
                    stream.file_history.insert(id, FileEntry::Incomplete { chunk_count: FILE_CHUNK_COUNT });
                    let actions = stream.conversation.files.incoming.handle_caption(
                        id,
                        FILE_CHUNK_COUNT,
                        message.submission_round,
                    );
                    file_ids.extend(stream.apply_file_actions(actions));
                }
            }
            stream.apply_actions(actions);
            file_ids.into_iter().for_each(|id| record.record_sighting(self.id, (writer, id), Sighting::File));
        }
    }

    /// Returns the rounds of the notice that the group shows while it lacks a lease.
    pub fn find_lapse(&self) -> Option<Range<Round>> {
        self.group.as_ref()?.find_lapse_start().map(|round| round..Round::MAX)
    }
}
