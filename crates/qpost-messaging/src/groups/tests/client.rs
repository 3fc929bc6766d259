//! One modelled client: the real state machines of a group, with their tables in memory.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::RngExt;

use super::model::{Cell, Commit, Network};
use super::*;
use crate::messages::{Action, ChunkSet, Conversation, History, TransitionKind};
use crate::{MessageState, Watermark};

pub const OWNER: ClientId = ClientId(0);

/// The messages of one other writer.
#[derive(Clone, Default)]
struct Stream {
    incoming: Incoming,
    history: History,
    chunks: BTreeMap<ChunkSet, BTreeMap<u16, Vec<u8>>>,
    unread_lines: BTreeSet<u64>,
    /// The submission round of each unread cell, by row.
    unread_cells: BTreeMap<u64, Round>,
    /// The index of the latest text with a part that has expired unread, until a later one is shown. Only that needs a timeout.
    expired_index: Option<usize>,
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
}

/// A text in an inbox.
#[derive(Clone, Copy)]
pub struct ShownText {
    pub index: usize,
    pub missing_count: u64,
    /// Whether only the timeout has ended the wait for its predecessor.
    pub is_timed_out: bool,
}

/// A clone is a backup.
#[derive(Clone)]
pub struct Client {
    pub id: ClientId,
    pub group: Option<Group>,
    conversation: Conversation,
    run_tag: u32,
    sealed_messages: BTreeMap<MessageId, SealedMessage>,
    /// By the index of the text.
    pub outbox: BTreeMap<usize, (MessageId, MessageState)>,
    /// The texts that have left `outbox`, and wait for their release, each with the round in which it was held, or the number of the newest epoch if that was higher.
    pub held_indices: BTreeMap<usize, Round>,
    pub inbox: Vec<ShownText>,
    /// The texts with a cell that follows the start of its newest epoch, which excludes their writer, each with the first such epoch.
    pub rejected_indices: BTreeMap<usize, u64>,
    /// The texts with a cell that it has opened and rejected, each with the first later epoch in which it knows no right of that writer.
    pub rejection_epochs: BTreeMap<usize, u64>,
    /// Those of them whose rejection has caused a notice of loss. That notice counts for no other text.
    pub reported_indices: BTreeSet<usize>,
    /// The round of each notice of loss.
    pub loss_rounds: Vec<Round>,
    /// The texts that had a part in a line or a cell that has expired unread.
    pub expired_indices: BTreeSet<usize>,
    /// The members of each snapshot that it has read since it last left, by epoch.
    pub lists: BTreeMap<u64, BTreeSet<ClientId>>,
    /// The number of its reinstatements that its group knows of.
    reinstatement_count: usize,
    /// The first row after the latest of those, or `u64::MAX` until the next mailbox reply.
    reinstatement_row: u64,
    /// The keys that it has had.
    pub keys: BTreeSet<[u8; 32]>,
    pub blocked_ids: BTreeSet<ClientId>,
    /// The sender and the epoch of each reply that it has read.
    pub replies: BTreeSet<(ClientId, u64)>,
    streams: BTreeMap<ClientId, Stream>,
    /// What the latest mailbox reply has shown.
    reading: Option<OwnerCells>,
    /// The size of the dropbox at the latest reading, which outlasts a restore.
    size: DropboxSize,
    /// The rows of the unread notices.
    unread_notices: BTreeSet<u64>,
    /// The highest row of an undecryptable notice of the owner.
    undecrypted_row: Option<u64>,
    unresolved_rounds: BTreeSet<Round>,
}

impl Client {
    pub fn new(id: ClientId, rng: &mut Rng) -> Self {
        Self {
            id,
            group: (id == OWNER).then(|| Group::create_group(id, "desk".into(), rng)),
            conversation: Conversation::default(),
            run_tag: 0,
            sealed_messages: BTreeMap::new(),
            outbox: BTreeMap::new(),
            held_indices: BTreeMap::new(),
            inbox: Vec::new(),
            rejected_indices: BTreeMap::new(),
            rejection_epochs: BTreeMap::new(),
            reported_indices: BTreeSet::new(),
            loss_rounds: Vec::new(),
            expired_indices: BTreeSet::new(),
            lists: BTreeMap::new(),
            reinstatement_count: 0,
            reinstatement_row: 0,
            keys: BTreeSet::new(),
            blocked_ids: BTreeSet::new(),
            replies: BTreeSet::new(),
            streams: BTreeMap::new(),
            reading: None,
            size: DropboxSize::default(),
            unread_notices: BTreeSet::new(),
            undecrypted_row: None,
            unresolved_rounds: BTreeSet::new(),
        }
    }

    pub fn restore_backup(&self, rng: &mut Rng) -> Self {
        let mut client = Self { run_tag: rng.random(), reading: None, ..self.clone() };
        client.conversation.outgoing.handle_restore();
        client.group.iter_mut().for_each(Group::handle_restore);
        client
    }

    pub fn count_withheld_messages(&self) -> usize {
        self.streams.values().map(|stream| stream.incoming.count_withheld_messages()).sum()
    }

    /// Queues the text with `index`, unless the client refuses that. Every fifth one takes two cells.
    pub fn queue_text(&mut self, index: usize, network: &Network, rng: &mut Rng) -> bool {
        let is_writable =
            |group: &&mut Group| group.find_obstacle(&network.revoked_ids).is_none_or(Obstacle::is_transient);
        let Some(group) = self.group.as_mut().filter(is_writable) else { return false };
        let (unix_millis, outgoing) = (network.round * 60_000, &mut self.conversation.outgoing);
        let padding = qpost_fixtures::create_random_text(index, if index % 5 == 4 { 5000 } else { 1 });
        let id = outgoing.allocate_id(unix_millis, self.run_tag);
        group.record_audience(id, unix_millis);
        let sealed = seal_text(group, id, &format!("{index} {padding}"), rng);
        outgoing.handle_new_message(id, index as u64, unix_millis, &sealed);
        self.sealed_messages.insert(id, sealed);
        self.outbox.insert(index, (id, MessageState::Queued));
        true
    }

    /// Deletes the text that is `age` before the newest.
    pub fn delete_text(&mut self, age: usize) {
        let Some((&index, &(id, _))) = self.outbox.iter().nth_back(age) else { return };
        self.conversation.outgoing.handle_deletion(|outbox_id| outbox_id == index as u64);
        self.sealed_messages.remove(&id);
        self.outbox.remove(&index);
        self.apply_transitions(Vec::new());
    }

    pub fn leave_group(&mut self, round: Round) {
        self.group.iter_mut().for_each(Group::leave_group);
        self.lists.clear();
        if !self.group.as_ref().is_some_and(Group::is_reading) {
            self.streams
                .values_mut()
                .for_each(|stream| (stream.unread_lines, stream.unread_cells) = Default::default());
        }
        self.hold_texts(round);
    }

    fn apply_transitions(&mut self, transitions: Vec<crate::messages::Transition>) {
        for transition in transitions.into_iter().chain(self.conversation.outgoing.poll_transitions()) {
            self.outbox.entry(transition.outbox_id as usize).and_modify(|(_, state)| {
                *state = match transition.kind {
                    TransitionKind::Saved(_) => MessageState::Saved,
                    TransitionKind::Delivered => MessageState::Delivered,
                    _ => MessageState::Resending,
                }
            });
        }
    }

    fn find_unread_row(&self, network: &Network, sender: ClientId) -> Option<u64> {
        self.unread_notices
            .iter()
            .copied()
            .find(|&row| network.rows.get(row as usize).is_none_or(|(id, _)| id.client == sender))
    }

    /// Returns whether a snapshot whose newest epoch is `number` waits in the mailbox.
    pub fn has_unread_snapshot(&self, network: &Network, number: u64) -> bool {
        self.unread_notices.iter().any(|&row| {
            let Cell::Notice { bytes, .. } = &network.rows[row as usize].1 else { return false };
            matches!(Notice::from_bytes(bytes), Some(Notice::Snapshot(snapshot)) if snapshot.epochs.last().unwrap().number == number)
        })
    }

    /// Returns the cell of the current round.
    pub fn take_cell(&mut self, network: &Network, rng: &mut Rng) -> Option<Cell> {
        let id = SubmissionId { round: network.round, client: self.id };
        let reinstatement_count = network.reinstated_ids.iter().filter(|&&other| other == self.id).count();
        if std::mem::replace(&mut self.reinstatement_count, reinstatement_count) < reinstatement_count {
            self.group.iter_mut().for_each(Group::handle_own_revocation);
            self.reinstatement_row = u64::MAX;
        }
        self.hold_texts(network.round);
        let cells =
            self.reading.map(|cells| OwnerCells { lowest_unread_row: self.find_unread_row(network, OWNER), ..cells });
        let (group, outgoing) = (self.group.as_mut()?, &mut self.conversation.outgoing);
        let may_write = outgoing.has_queued_part() && self.size.lineage == network.get_size().lineage;
        let permit = may_write.then(|| group.poll_permit(outgoing, id.round, cells, &network.revoked_ids)).flatten();
        let cell = match (group.find_snapshot_recipient(), permit) {
            (Some((recipient, _)), _)
                if network.revoked_ids.contains(recipient)
                    || (self.blocked_ids.contains(&recipient) && !group.is_removed_writer(recipient)) =>
            {
                group.handle_unreachable_client(recipient);
                group.set_delivery_suspended(recipient, true);
                return None;
            }
            (Some((recipient, is_urgent)), permit) if is_urgent || permit.is_none() || id.round % 2 == 1 => {
                Cell::Notice { recipient, bytes: group.poll_snapshot(recipient, id).into_bytes() }
            }
            _ if group.is_reply_due() && rng.random_bool(0.2) => {
                Cell::Notice { recipient: OWNER, bytes: group.poll_reply(id).into_bytes() }
            }
            (_, permit) => {
                let permit = permit?;
                let WritePermit { key, last_id, .. } = &permit;
                let allowed =
                    self.sealed_messages.range(..=last_id).map(|(&id, sealed)| (id, sealed.clone())).collect();
                let content = permit.create_content(outgoing.poll_group_payload(id, &allowed));
                let has_part = |id: MessageId| content.payload.list_part_keys().iter().any(|key| key.0 == id.0);
                let texts = self.outbox.iter().filter(|(_, (id, _))| has_part(*id)).map(|(&index, _)| index).collect();
                let body = seal_cell(key, &get_link_secret(self.id), id, &content, rng);
                Cell::Group { body, key: *key.expose_bytes(), texts }
            }
        };
        self.unresolved_rounds.insert(id.round);
        Some(cell)
    }

    pub fn handle_outcome(&mut self, id: SubmissionId, outcome: CellOutcome) {
        self.group.iter_mut().for_each(|group| group.handle_outcome(id, outcome));
        let transitions = self.conversation.handle_outcome(id, outcome);
        self.apply_transitions(transitions);
    }

    fn handle_rollback(&mut self, size: DropboxSize) {
        self.size = DropboxSize {
            row_count: self.size.row_count.min(size.row_count),
            line_count: self.size.line_count.min(size.line_count),
            ..size
        };
        self.unread_notices.retain(|&row| row < size.row_count);
        self.undecrypted_row = self.undecrypted_row.map(|row| row.min(size.row_count));
        for stream in self.streams.values_mut() {
            stream.unread_lines.retain(|&line| line < size.line_count);
            stream.incoming.handle_group_rollback(size.row_count);
            stream.unread_cells.retain(|&row, _| row < size.row_count);
        }
        self.group.iter_mut().for_each(|group| group.handle_rollback(size.row_count));
        let transitions = self.conversation.outgoing.handle_rollback(size.row_count);
        self.apply_transitions(transitions);
    }

    /// Applies the mailbox reply of the current round.
    pub fn read_mailbox(&mut self, network: &Network, rng: &mut Rng) {
        network.rollbacks[self.size.lineage as usize..].iter().for_each(|&size| self.handle_rollback(size));
        let (size, first_line) = (network.get_size(), network.get_first_line());
        self.reinstatement_row = self.reinstatement_row.min(size.row_count);
        for round in self.unresolved_rounds.clone() {
            let id = SubmissionId { round, client: self.id };
            let outcome = match network.rows.iter().any(|(other, _)| *other == id) {
                true => CellOutcome::Delivered { row_count: size.row_count },
                false if network.pending.iter().any(|(other, _)| *other == id) => continue,
                false => CellOutcome::Failed,
            };
            self.unresolved_rounds.remove(&round);
            self.handle_outcome(id, outcome);
        }
        let is_own =
            |&row: &u64| matches!(network.rows[row as usize].1, Cell::Notice { recipient, .. } if recipient == self.id);
        self.unread_notices.extend((self.size.row_count..size.row_count).filter(is_own));
        self.unread_notices.retain(|&row| row >= network.get_first_row());
        let reading = Reading {
            round: network.round,
            commit_round: network.commits.last().map_or(0, |commit| commit.round),
            size,
            first_line,
            first_row: network.get_first_row(),
            row_writers: &network.row_writers,
            epoch_rounds: network.retention_rounds,
            has_unread_owner_cell: self.find_unread_row(network, OWNER).is_some(),
            has_undelivered_text: self.conversation.outgoing.has_undelivered_message(),
            has_unread_own_line: self
                .streams
                .get(&self.id)
                .is_some_and(|own| !own.unread_lines.is_empty() || !own.unread_cells.is_empty()),
            has_unread_text: self.group.as_ref().is_some_and(|group| {
                group.has_unpolled_key() || !group.list_active_writers(self.size.line_count).is_empty()
            }) || self
                .streams
                .values()
                .any(|stream| !stream.unread_lines.is_empty() || !stream.unread_cells.is_empty()),
            list_key: &LIST_KEY,
        };
        let new_lines = std::mem::replace(&mut self.size, size).line_count..size.line_count;
        let Reading { round: reading_round, commit_round, .. } = reading;
        self.reading =
            Some(OwnerCells { reading_round, commit_round, row_count: size.row_count, lowest_unread_row: None });
        let Some(group) = &mut self.group else { return };
        let mut scans =
            Vec::from_iter(group.list_active_writers(new_lines.start).into_iter().map(|id| (id, new_lines.clone())));
        let is_held = |id| network.revoked_ids.contains(id) || self.blocked_ids.contains(&id);
        let held = group.list_members().into_iter().filter(|member| is_held(member.id));
        held.for_each(|member| group.handle_unreachable_client(member.id));
        for id in group.list_suspended_ids() {
            let is_notified = !network.revoked_ids.contains(id) && group.is_removed_writer(id);
            group.set_delivery_suspended(id, is_held(id) && !is_notified);
        }
        group.handle_reading(&reading, rng);
        scans.extend(group.poll_new_epochs(&reading));
        scans
            .into_iter()
            .for_each(|(writer, lines)| self.streams.entry(writer).or_default().unread_lines.extend(lines));
        for (id, cell) in network.rows.iter().skip(group.get_newest_start().row_count as usize) {
            let is_excluded = !group.list_writers().contains(&id.client);
            if let (true, Cell::Group { texts, .. }) = (is_excluded, cell) {
                texts.iter().for_each(|&index| _ = self.rejected_indices.entry(index).or_insert(group.newest_epoch));
            }
        }
        let transitions = self.conversation.outgoing.requeue_expired_parts(reading.first_row);
        let settled_row = group.get_settled_row(network.get_first_row());
        self.apply_transitions(transitions);
        self.hold_texts(network.round);
        self.conversation.outgoing.remove_expired_messages(settled_row);
    }

    fn hold_texts(&mut self, round: Round) {
        let (Some(group), outgoing) = (&mut self.group, &mut self.conversation.outgoing) else { return };
        let outbox_ids = group.list_held_texts(outgoing, round);
        assert!(outbox_ids.is_empty() || group.may_hold_texts(outgoing, round));
        outgoing.hold_group_texts(&outbox_ids);
        outgoing.handle_deletion(|id| outbox_ids.contains(&id));
        group.update_audiences(outgoing);
        for index in outbox_ids.into_iter().map(|id| id as usize) {
            self.sealed_messages.remove(&self.outbox.remove(&index).unwrap().0);
            self.held_indices.insert(index, round.max(group.newest_epoch));
        }
        self.apply_transitions(Vec::new());
    }

    /// Reads some notices in any order. Returns the senders of those that it could not decrypt, which `has_faults` allows.
    pub fn read_notices(&mut self, network: &Network, has_faults: bool, rng: &mut Rng) -> Vec<ClientId> {
        let mut senders = Vec::new();
        for row in Vec::from_iter(self.unread_notices.extract_if(.., |_| rng.random_bool(0.5))) {
            let (SubmissionId { client: sender, .. }, Cell::Notice { bytes, .. }) = &network.rows[row as usize] else {
                continue;
            };
            match (Notice::from_bytes(bytes).unwrap(), &mut self.group) {
                (_, group) if has_faults && rng.random_bool(0.1) => {
                    group.iter_mut().for_each(|group| group.handle_undecrypted_cell(*sender, row));
                    self.undecrypted_row = self.undecrypted_row.max((*sender == OWNER).then_some(row));
                    senders.push(*sender);
                }
                (Notice::Snapshot(snapshot), Some(group)) => {
                    let ids = BTreeSet::from_iter(snapshot.members.iter().map(|member| member.id));
                    self.lists.extend((!ids.is_empty()).then_some((snapshot.epochs.last().unwrap().number, ids)));
                    group.handle_snapshot(snapshot, row);
                    self.lists.retain(|_, _| group.membership != Membership::Left);
                }
                (Notice::Snapshot(snapshot), group) => {
                    *group = Group::from_snapshot(self.id, OWNER, snapshot);
                    let last_row = self.undecrypted_row.max(Some(self.reinstatement_row));
                    if let Some((group, last_row)) = group.as_mut().zip(last_row.filter(|&last| last > row)) {
                        group.handle_undecrypted_cell(OWNER, last_row);
                    }
                }
                (Notice::Reply { epoch, reply, invitation_round, earlier_list, newest_list, .. }, group) => {
                    self.replies.insert((*sender, epoch));
                    earlier_list.iter().for_each(|list| group.as_mut().unwrap().handle_earlier_list(*sender, list));
                    group.as_mut().unwrap().handle_reply(*sender, (epoch, invitation_round), reply);
                    newest_list.into_iter().for_each(|list| group.as_mut().unwrap().handle_newest_list(list));
                }
            }
        }
        senders
    }

    /// Reads some lines and cells in any order. Returns the row of each accepted cell.
    pub fn read_cells(&mut self, network: &Network, rng: &mut Rng) -> Vec<u64> {
        let (Some(group), round, mut rows) = (&mut self.group, network.round, Vec::new()) else { return Vec::new() };
        // The reading after a closing has its own generator, so that each recorded seed keeps its sequence of events.
        let mut closing_rng = Rng::seed_from_u64(round);
        let rng = if group.is_reading_after_closing() { &mut closing_rng } else { rng };
        let keys = group.epochs.values().filter_map(|known| known.epoch.key.as_ref());
        self.keys.extend(keys.map(|key| *key.expose_bytes()));
        // The scan of `qpost-client` gives this notice, which its reading model tests.
        let mut has_loss = false;
        if let Some(own) = self.streams.get_mut(&self.id) {
            own.unread_lines.retain(|&line| group.is_searching_own_cells() && line >= network.get_first_line());
        }
        for (&writer, stream) in &mut self.streams {
            let lines = stream.unread_lines.extract_if(..network.get_first_line(), |_| true);
            let cells = stream.unread_cells.extract_if(..network.get_first_row(), |_, _| true);
            let line_rows = lines.map(|line| network.commits[line as usize].rows.clone());
            for Range { start, end } in line_rows.chain(cells.map(|(row, _)| row..row + 1)) {
                has_loss = true;
                for (_, cell) in network.rows[start as usize..end as usize].iter().filter(|(id, _)| id.client == writer)
                {
                    if let Cell::Group { texts, .. } = cell {
                        self.expired_indices.extend(texts);
                        stream.expired_index = stream.expired_index.max(texts.last().copied());
                    }
                }
            }
            for (row, cell_round) in Vec::from_iter(stream.unread_cells.extract_if(.., |_, _| rng.random_bool(0.6))) {
                let Cell::Group { body, texts, key } = &network.rows[row as usize].1 else {
                    panic!("row {row} has a notice")
                };
                let (id, link_key) =
                    (SubmissionId { round: cell_round, client: writer }, network.link_keys[writer.0 as usize]);
                let cell = group.open_cell(id, &link_key, row, body);
                if writer == self.id {
                    cell.iter().for_each(|_| self.conversation.outgoing.record_group_row(id, row));
                    continue;
                }
                if let Some(OpenedCell::Rejected { is_lost }) = cell {
                    let epochs = group.epochs.values().map(|known| &known.epoch);
                    let mut later_epochs =
                        epochs.skip_while(|epoch| epoch.key.as_ref().map(Secret::expose_bytes) != Some(key));
                    let exclusion = later_epochs.find(|epoch| !epoch.writers.contains(&writer)).unwrap();
                    self.rejection_epochs.extend(texts.iter().map(|&index| (index, exclusion.number)));
                    self.reported_indices.extend(texts.iter().filter(|_| is_lost));
                }
                if let Some(OpenedCell::Accepted { payload, first_sequence, omissions, latest_text }) = cell {
                    group.forward_omission(id, latest_text);
                    group.handle_omissions(writer, &omissions);
                    let find_entry = |id| Ok::<_, ()>(stream.history.get(&id).copied());
                    let actions = stream.incoming.handle_group_payload(
                        payload,
                        first_sequence,
                        Arrival { round, row },
                        find_entry,
                    );
                    stream.apply_actions(actions.unwrap());
                    rows.push(row);
                }
            }
            for line in Vec::from_iter(stream.unread_lines.extract_if(.., |_| rng.random_bool(0.5))) {
                let entries = network.list_entries(line, writer);
                let cells = group.open_entries(writer, &entries, 0..=round).into_iter();
                stream.unread_cells.extend(cells.map(|(round, element)| (u64::from(element.value()), round)));
            }
            let get_row = |&line: &u64| network.commits.get(line as usize).map_or(0, |Commit { rows, .. }| rows.start);
            let lowest_pending_row =
                stream.unread_lines.first().map(get_row).into_iter().chain(stream.unread_cells.keys().copied()).min();
            let create_watermark = |retention_rounds| {
                let watermark = Watermark { round, retention_rounds, lowest_pending_row, lowest_scheduled_row: None };
                Some(group.adjust_watermark(writer, watermark))
            };
            let watermark = create_watermark(u64::MAX);
            stream.incoming.pass_earlier_membership(watermark, group.find_earlier_membership_end(writer));
            let (mut messages, mut actions) = stream.incoming.poll_group_messages(watermark);
            let timeout_position = messages.len();
            if stream.expired_index.is_some() {
                let (late_messages, late_actions) =
                    stream.incoming.poll_group_messages(create_watermark(network.retention_rounds));
                messages.extend(late_messages);
                actions.extend(late_actions);
            }
            for (position, message) in messages.into_iter().enumerate() {
                let bytes = Vec::from_iter(stream.chunks.remove(&message.chunks).unwrap().into_values().flatten());
                let sender = qpost_protocol::contact::Contact { id: writer, name: String::new(), message_key: [0; 32] };
                let text = group
                    .derive_sealing_secret(qpost_fixtures::get_network())
                    .open_message(&sender, message.chunks, &bytes)
                    .unwrap();
                let index = text.split(' ').next().unwrap().parse().unwrap();
                stream.expired_index.take_if(|expired_index| *expired_index < index);
                let is_timed_out = position >= timeout_position && message.missing_count > 0;
                self.inbox.push(ShownText { index, missing_count: message.missing_count, is_timed_out });
            }
            stream.apply_actions(actions);
        }
        self.loss_rounds.extend((group.poll_loss() || has_loss).then_some(round));
        rows
    }
}
