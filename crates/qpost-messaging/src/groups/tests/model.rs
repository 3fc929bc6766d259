//! Five clients of one group under seeded loss, reordering, stalls, absences, rollbacks, restores, revocations, reinstatements,
//! blocks, departures, changes of the members, their roles and the retention, and a closing.
//!
//! `GROUP_MODEL_SEEDS=START..END` runs other seeds.

use std::collections::BTreeSet;
use std::ops::Range;

use qpost_protocol::ClientSet;
use qpost_protocol::table::{MASK_INDEX, TAG_INDEX};
use rand::RngExt;

use super::super::confirmation::ReplyWait;
use super::super::owner::QueuedChange;
use super::client::{Client, OWNER};
use super::*;
use crate::{MessageState, REMOVED_RULE, Rule};

/// In commits. It is also the length of an epoch.
const RETENTION_ROUNDS: u64 = 80;
const LOWERED_RETENTION_ROUNDS: u64 = 40;
const CLIENT_COUNT: u32 = 5;
const FAULTY_ROUNDS: Round = 170;
const TOTAL_ROUNDS: Round = 260;
const DELETION_RATE: f64 = 0.4;
/// If the events have stopped every text until this round, each client writes one.
const LAST_TEXT_ROUND: Round = 230;

pub enum Cell {
    Notice {
        recipient: ClientId,
        bytes: Vec<u8>,
    },
    /// `texts` are the indices of those that have a part in it.
    Group {
        body: Vec<Fp>,
        key: [u8; 32],
        texts: Vec<usize>,
    },
}

/// Each has one line.
pub struct Commit {
    pub round: Round,
    pub rows: Range<u64>,
}

#[derive(Default)]
pub struct Network {
    pub round: Round,
    /// Each has one cell.
    pub rows: Vec<(SubmissionId, Cell)>,
    pub commits: Vec<Commit>,
    pub pending: Vec<(SubmissionId, Cell)>,
    /// The dropbox after each restart.
    pub rollbacks: Vec<DropboxSize>,
    /// The texts with a part in a row that a restart has lost.
    pub lost_texts: BTreeSet<usize>,
    pub revoked_ids: ClientSet,
    /// The target of each order that has reinstated a client.
    pub reinstated_ids: Vec<ClientId>,
    pub link_keys: Vec<ExchangeKey>,
    pub row_writers: RowWriters,
    pub retention_rounds: u64,
    /// No restart brings an earlier line back.
    first_line: u64,
}

impl Network {
    pub fn get_size(&self) -> DropboxSize {
        let [lineage, row_count, line_count] =
            [self.rollbacks.len(), self.rows.len(), self.commits.len()].map(|count| count as u64);
        DropboxSize { lineage, row_count, line_count }
    }

    pub fn get_first_line(&self) -> u64 {
        self.first_line
    }

    pub fn get_first_row(&self) -> u64 {
        self.commits.get(self.get_first_line() as usize).map_or(0, |commit| commit.rows.start)
    }

    /// The position element of a cell is its row.
    pub fn list_entries(&self, line: u64, sender: ClientId) -> Vec<Entry> {
        let create_entry = |row: u64| match &self.rows[row as usize] {
            (id, Cell::Group { body, .. }) if id.client == sender => {
                Some(Entry { tag: body[TAG_INDEX], masked_position: body[MASK_INDEX] + Fp::from_u64(row) })
            }
            _ => None,
        };
        self.commits[line as usize].rows.clone().filter_map(create_entry).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Invariant {
    /// No client has the key of a text that was queued after its removal was complete, or before it was added, or sent after
    /// its revocation.
    Secrecy,
    /// No text leaves whose writer has been unable to write since its queueing.
    HeldTextStays,
    /// A member shows no cell that follows its writer's removal, once it knows of that.
    RemovedWriterIsSilent,
    /// After a confirmation, the owner starts an epoch for writing only once each member has replied, or the user has decided.
    AllMembersReply,
    /// The owner removes only the members for which it has a cause.
    NoFalseRemoval,
    /// Each text is shown once, and those of one writer in their order, unless one was reported as missing.
    Order,
    /// A member shows each text that its writer reports as delivered. Only if it lacks a key or a row, a notice suffices.
    NoLoss,
    /// It reports no gap or loss, and withholds nothing, if it has lost nothing.
    NoFalseGap,
    /// Once the faults end, each member has the owner's epoch, and each writer's texts are delivered, or held after a change.
    Progress,
}

struct Text {
    writer: ClientId,
    round: Round,
    /// The newest epoch that its writer knew.
    epoch: u64,
    /// The clients that had never been added.
    stranger_ids: BTreeSet<ClientId>,
    /// The clients that must never have the key of a cell of it.
    excluded_ids: BTreeSet<ClientId>,
    /// The members that must show it.
    reader_ids: BTreeSet<ClientId>,
    /// The members that its writer knew.
    listed_ids: BTreeSet<ClientId>,
    is_sent: bool,
    is_stopped: bool,
}

struct Model {
    rng: Rng,
    network: Network,
    clients: Vec<Client>,
    backups: Vec<Option<Client>>,
    absences: Vec<(ClientId, Range<Round>)>,
    /// The round, the client and the kind of each event that an earlier one has scheduled.
    scheduled_events: Vec<(Round, ClientId, u64)>,
    stall_end_round: Round,
    /// The probability that a client deletes one of its latest texts in a round of a burst.
    deletion_rate: f64,
    /// The clients that the owner has never added.
    stranger_ids: BTreeSet<ClientId>,
    /// Those, and the clients whose removal it has reported as complete.
    excluded_ids: BTreeSet<ClientId>,
    /// The clients whose addition it has reported as complete, and that have had no cause for a removal since.
    member_ids: BTreeSet<ClientId>,
    /// The clients that have had such a cause since their latest addition.
    removed_ids: BTreeSet<ClientId>,
    /// The clients that have ever had one, or were added after the start.
    changed_ids: BTreeSet<ClientId>,
    /// The clients that have left. A list that the user has confirmed since can have that membership, which their replies end.
    departed_ids: BTreeSet<ClientId>,
    has_confirmed: bool,
    /// The round of each client's latest addition.
    addition_rounds: BTreeMap<ClientId, Round>,
    /// The texts that a restored backup had queued, and not sent.
    backup_texts: BTreeSet<usize>,
    /// The round and the client of each departure.
    departures: Vec<(Round, ClientId)>,
    /// The members of the latest confirmed list that the original had removed, and that had not replied before its last round, or whose
    /// latest addition no client has read.
    silent_ids: BTreeSet<ClientId>,
    /// Each member of each snapshot that any other client than the owner has read, with its epoch. A restore erases what the owner has read.
    read_listings: BTreeSet<(ClientId, u64)>,
    /// The number of each epoch that a restored owner has started by a confirmation.
    confirmed_epochs: BTreeSet<u64>,
    /// Those whose missing replies the user has skipped.
    skipped_epochs: BTreeSet<u64>,
    /// By each epoch that has only renewed the wait for the replies: the one that has started that wait.
    first_wait_epochs: BTreeMap<u64, u64>,
    /// The round of each closing at which the owner had no other member, or had yet to read its original's snapshots.
    immediate_closing_rounds: Vec<Round>,
    /// The texts that an owner has held at its closing, because the replies to its confirmation have timed out.
    unverified_texts: BTreeSet<usize>,
    /// The clients that have been removed, restored, revoked, read-only or absent for the retention, or whose owner has. Two other
    /// clients have no excuse toward each other.
    disrupted_ids: BTreeSet<ClientId>,
    /// The round of each client's latest restore.
    restore_rounds: BTreeMap<ClientId, Round>,
    /// The members and the last round of each epoch.
    epochs: BTreeMap<u64, (Vec<Member>, Round)>,
    texts: Vec<Text>,
    /// The keys that were sent to each client.
    keys: BTreeSet<(ClientId, [u8; 32])>,
    /// Each has the index of a text that it decrypts.
    forbidden_keys: BTreeMap<(ClientId, [u8; 32]), usize>,
    /// Each session request that is on its way, from a recipient to a sender.
    requests: Vec<(ClientId, ClientId)>,
    violations: BTreeSet<Invariant>,
    /// The events and the violations, for the output of a failed seed.
    log: Vec<String>,
}

fn iter_ids() -> impl Iterator<Item = ClientId> {
    (0..CLIENT_COUNT).map(ClientId)
}

impl Model {
    fn new(seed: u64, deletion_rate: f64) -> Self {
        let mut rng = Rng::seed_from_u64(seed);
        let link_keys = iter_ids().map(|id| get_link_secret(id).get_public_key()).collect();
        let mut model = Self {
            clients: iter_ids().map(|id| Client::new(id, &mut rng)).collect(),
            rng,
            network: Network { link_keys, retention_rounds: RETENTION_ROUNDS, ..Network::default() },
            backups: iter_ids().map(|_| None).collect(),
            absences: Vec::new(),
            scheduled_events: Vec::new(),
            stall_end_round: 0,
            deletion_rate,
            stranger_ids: iter_ids().skip(1).collect(),
            excluded_ids: iter_ids().skip(1).collect(),
            member_ids: [OWNER].into(),
            removed_ids: BTreeSet::new(),
            changed_ids: BTreeSet::new(),
            departed_ids: BTreeSet::new(),
            has_confirmed: false,
            addition_rounds: BTreeMap::new(),
            backup_texts: BTreeSet::new(),
            departures: Vec::new(),
            silent_ids: BTreeSet::new(),
            read_listings: BTreeSet::new(),
            confirmed_epochs: BTreeSet::new(),
            skipped_epochs: BTreeSet::new(),
            first_wait_epochs: BTreeMap::new(),
            immediate_closing_rounds: Vec::new(),
            unverified_texts: BTreeSet::new(),
            disrupted_ids: BTreeSet::new(),
            restore_rounds: BTreeMap::new(),
            epochs: BTreeMap::new(),
            texts: Vec::new(),
            keys: BTreeSet::new(),
            forbidden_keys: BTreeMap::new(),
            requests: Vec::new(),
            violations: BTreeSet::new(),
            log: Vec::new(),
        };
        (1..4).for_each(|id| model.add_member(ClientId(id), true));
        model.changed_ids.clear();
        model
    }

    fn log_event(&mut self, event: String) {
        self.log.push(format!("round {}: {event}", self.network.round));
    }

    fn check_invariant(&mut self, invariant: Invariant, is_met: bool, describe_case: impl FnOnce() -> String) {
        if !is_met && self.violations.insert(invariant) {
            self.log_event(format!("{invariant:?} is violated: {}", describe_case()));
        }
    }

    fn get_owner_group(&mut self) -> &mut Group {
        self.clients[0].group.as_mut().unwrap()
    }

    fn list_member_ids(&self, client: ClientId) -> BTreeSet<ClientId> {
        self.clients[client.0 as usize].group.iter().flat_map(Group::list_members).map(|member| member.id).collect()
    }

    fn request_change(&mut self, change: Change) -> bool {
        let unix_millis = self.network.round * 60_000;
        self.get_owner_group().request_changes(&[change], unix_millis).is_ok()
    }

    fn add_member(&mut self, id: ClientId, is_writer: bool) {
        let is_held = self.network.revoked_ids.contains(id) || self.clients[0].blocked_ids.contains(&id);
        let owner = self.get_owner_group();
        // Making a writer read-only is no invitation, and so cancels no earlier removal.
        let is_reported = |change: &QueuedChange| matches!(*change, QueuedChange::Demotion { id: other, epoch } if other == id && epoch < u64::MAX);
        let may_write =
            |member: &Member| member.is_writer || owner.ownership.as_ref().unwrap().changes.iter().any(is_reported);
        let is_demotion = !is_writer && owner.list_members().iter().any(|member| member.id == id && may_write(member));
        if !is_held && self.request_change(Change::Add { id, is_writer }) {
            self.log_event(format!("add {id}, is_writer={is_writer}"));
            self.changed_ids.insert(id);
            self.disrupted_ids.extend((!is_writer).then_some(id));
            if is_demotion {
                return;
            }
            [&mut self.stranger_ids, &mut self.excluded_ids, &mut self.removed_ids]
                .into_iter()
                .for_each(|ids| _ = ids.remove(&id));
            self.addition_rounds.insert(id, self.network.round);
        }
    }

    /// Records a cause for the removal of `id`. It need not show the texts that are not delivered yet, nor any unless it has joined.
    fn record_removal(&mut self, id: ClientId, cause: &str) {
        self.log_event(format!("{cause} {id}"));
        self.member_ids.remove(&id);
        [&mut self.removed_ids, &mut self.changed_ids, &mut self.disrupted_ids]
            .into_iter()
            .for_each(|ids| _ = ids.insert(id));
        let has_joined =
            self.clients[id.0 as usize].group.as_ref().is_some_and(|group| group.membership == Membership::Joined);
        for (index, text) in self.texts.iter_mut().enumerate() {
            let state = self.clients[text.writer.0 as usize].outbox.get(&index).map(|&(_, state)| state);
            if !has_joined || state != Some(MessageState::Delivered) {
                text.reader_ids.remove(&id);
            }
        }
    }

    fn remove_member(&mut self, id: ClientId) {
        if self.request_change(Change::Remove(id)) {
            self.record_removal(id, "remove");
        }
    }

    fn write_text(&mut self, writer: ClientId) {
        if !self.clients[writer.0 as usize].queue_text(self.texts.len(), &self.network, &mut self.rng) {
            return;
        }
        // The owner's own texts use a new key at once.
        let listed_ids = self.list_member_ids(OWNER);
        // No confirmation undoes a removal that the writer has read.
        let has_read_removal = |id: &ClientId| {
            let lists = self.clients[writer.0 as usize]
                .lists
                .range(self.addition_rounds.get(id).map_or(0, |round| round + 1)..);
            writer != OWNER
                && lists.map(|(_, ids)| ids.contains(id)).skip_while(|is_listed| !is_listed).any(|is_listed| !is_listed)
        };
        let is_excluded = |id: &ClientId| {
            self.excluded_ids.contains(id)
                || has_read_removal(id)
                || (writer == OWNER
                    && self.removed_ids.contains(id)
                    && !listed_ids.contains(id)
                    && !self.restore_rounds.contains_key(&OWNER))
        };
        self.texts.push(Text {
            writer,
            round: self.network.round,
            epoch: self.clients[writer.0 as usize].group.as_ref().unwrap().newest_epoch,
            stranger_ids: self.stranger_ids.clone(),
            excluded_ids: iter_ids().filter(is_excluded).collect(),
            reader_ids: self.member_ids.iter().copied().filter(|&id| id != writer).collect(),
            listed_ids: self.list_member_ids(writer),
            is_sent: false,
            is_stopped: false,
        });
    }

    fn roll_back_commits(&mut self, count: usize) {
        self.log_event(format!("roll back {count} commits"));
        let network = &mut self.network;
        network.commits.truncate(network.commits.len().saturating_sub(count));
        let lost = network.rows.split_off(network.commits.last().map_or(0, |commit| commit.rows.end as usize));
        network.pending.clear();
        for (_, cell) in &lost {
            if let Cell::Group { texts, .. } = cell {
                network.lost_texts.extend(texts);
            }
        }
        network.rollbacks.push(DropboxSize { lineage: network.rollbacks.len() as u64 + 1, ..network.get_size() });
        network.row_writers.start_lineage(network.rollbacks.len() as u64, network.rows.len() as u64);
        // The changes are incomplete again until the owner has seen the restart, for each writer that has not read them.
        if lost.iter().any(|(id, cell)| id.client == OWNER && matches!(cell, Cell::Notice { .. })) {
            self.excluded_ids.clone_from(&self.stranger_ids);
            let lists = Vec::from_iter(iter_ids().map(|id| self.list_member_ids(id)));
            self.member_ids.retain(|id| lists.iter().all(|list| list.is_empty() || list.contains(id)));
            for text in self.texts.iter_mut().filter(|text| !text.is_sent) {
                let list = &lists[text.writer.0 as usize];
                text.excluded_ids.retain(|id| text.stranger_ids.contains(id) || !list.contains(id));
                text.reader_ids.retain(|id| list.contains(id));
            }
        }
    }

    /// Returns whether the client `id` has left its present membership, and has since been invited again and restored.
    fn has_forgotten_departure(&self, id: ClientId) -> bool {
        let member = self.clients[id.0 as usize].group.as_ref().and_then(Group::find_own_member);
        let last_round = self.restore_rounds.get(&id).min(self.addition_rounds.get(&id));
        member.zip(last_round).is_some_and(|(member, &last_round)| {
            self.departures
                .iter()
                .any(|&(round, other)| other == id && (member.first_epoch..=last_round).contains(&round))
        })
    }

    fn restore_client(&mut self, id: ClientId) {
        let Some(backup) = &self.backups[id.0 as usize] else { return };
        self.clients[id.0 as usize] = backup.restore_backup(&mut self.rng);
        self.restore_rounds.insert(id, self.network.round);
        self.disrupted_ids.extend(iter_ids().filter(|&other| other == id || id == OWNER));
        self.log_event(format!("restore {id}"));
        let client = &self.clients[id.0 as usize];
        let queued_texts = client.outbox.iter().filter(|(_, (_, state))| *state == MessageState::Queued);
        self.backup_texts.extend(queued_texts.map(|(&index, _)| index));
        // Only a restored owner lists a membership again that a backup has left, and that a later one has replaced.
        let left_group = client.group.as_ref().filter(|group| id != OWNER && group.membership == Membership::Left);
        let mut members = self.clients[0].group.iter().flat_map(|group| &group.members);
        let is_listed =
            |group: &Group| members.any(|member| member.id == id && member.first_epoch <= group.newest_epoch);
        if self.restore_rounds.contains_key(&OWNER) && left_group.is_some_and(is_listed) {
            self.record_removal(id, "the backup has left the listed membership of");
        }
        for blocked_id in self.clients[id.0 as usize].blocked_ids.clone() {
            self.record_removal(blocked_id, "the backup blocks");
        }
        // No snapshot to the owner has a repeated invitation until the reply to it has arrived.
        for other in iter_ids().filter(|_| id == OWNER) {
            if self.clients[other.0 as usize]
                .group
                .as_ref()
                .is_some_and(|group| group.has_returned || group.membership == Membership::Left)
                || (self.has_confirmed && self.departed_ids.contains(&other))
                || self.has_forgotten_departure(other)
            {
                self.record_removal(other, "the restore loses the invitation of");
            } else if other != OWNER && self.removed_ids.contains(&OWNER) {
                self.record_removal(other, "the original has closed the group of");
            }
        }
        // A client that is restored from before its acceptance is a newcomer again.
        if self.clients[id.0 as usize].group.as_ref().is_none_or(|group| group.membership != Membership::Joined) {
            self.texts.iter_mut().for_each(|text| _ = text.reader_ids.remove(&id));
        }
    }

    fn inject_events(&mut self, kinds: u64) {
        let (id, kind) = (ClientId(self.rng.random_range(0..CLIENT_COUNT)), self.rng.random_range(0..70));
        // Each seed has some kinds of events only, so that the others do not excuse its losses.
        self.scheduled_events.extend((kinds >> (kind / 2) & 1 == 1).then_some((self.network.round, id, kind)));
        let due_events = self.scheduled_events.extract_if(.., |event| event.0 <= self.network.round);
        Vec::from_iter(due_events).into_iter().for_each(|(_, id, kind)| self.apply_event(id, kind));
    }

    fn apply_event(&mut self, id: ClientId, kind: u64) {
        let (index, round) = (id.0 as usize, self.network.round);
        match kind {
            0 | 1 | 20 => self.add_member(id, true),
            21 => self.add_member(id, false),
            2 | 3 => self.remove_member(id),
            4..=7 => self.absences.push((id, round..round + self.rng.random_range(1..12))),
            8 | 9 => self.stall_end_round = round + self.rng.random_range(1..6),
            10 | 11 => {
                self.log_event(format!("back up {id}"));
                self.backups[index] = Some(self.clients[index].clone());
            }
            12 | 13 => self.restore_client(id),
            14 => {
                let count = self.rng.random_range(1..6);
                self.roll_back_commits(count);
            }
            16 if id != OWNER => {
                self.network.revoked_ids.insert(id);
                self.record_removal(id, "revoke");
            }
            17 => self.network.reinstated_ids.extend(std::mem::take(&mut self.network.revoked_ids).iter()),
            18 if round < 60 => {
                self.log_event(format!("{id} is absent for the retention"));
                self.absences.push((id, round..round + RETENTION_ROUNDS + 20));
                self.disrupted_ids.extend(iter_ids());
            }
            22 if id != OWNER && self.clients[0].blocked_ids.insert(id) => {
                self.get_owner_group().handle_unreachable_client(id);
                self.record_removal(id, "block");
            }
            23 => self.clients[0].blocked_ids.clear(),
            24 | 25 if self.clients[index].group.is_some() && id != OWNER => {
                self.clients[index].leave_group(round);
                self.departed_ids.insert(id);
                self.departures.push((round, id));
                self.record_removal(id, "leave");
            }
            26 if round < 110 && self.network.retention_rounds == RETENTION_ROUNDS => {
                // The snapshot of the removal expires before the epoch ends, and the owner sends no further one.
                self.log_event(format!("lower the retention while {id} is absent"));
                self.network.retention_rounds = LOWERED_RETENTION_ROUNDS;
                self.absences.extend([(id, round..round + 52), (OWNER, round + 12..round + 58)]);
                self.disrupted_ids.extend(iter_ids());
                self.remove_member(ClientId(id.0 % (CLIENT_COUNT - 1) + 1));
            }
            30 if id != OWNER => {
                self.absences.push((id, round..round + 12));
                self.scheduled_events.extend([(round + 4, id, 2), (round + 6, id, 0)]);
            }
            32 if round < 120 => {
                let events = [(1, OWNER, 10), (2, id, 24), (20, id, 0), (45, OWNER, 12)];
                self.scheduled_events.extend(events.map(|(delay, id, kind)| (round + delay, id, kind)));
            }
            28 if round > 140 => {
                self.write_text(OWNER);
                let is_restored = self.get_owner_group().ownership.as_ref().unwrap().restored_change_count.is_some();
                if is_restored || self.list_member_ids(OWNER).len() == 1 {
                    self.immediate_closing_rounds.push(round);
                }
                self.disrupted_ids.extend(iter_ids());
                let listed_ids = BTreeSet::from_iter(self.get_owner_group().members.iter().map(|member| member.id));
                let unlisted_ids = Vec::from_iter(self.member_ids.difference(&listed_ids).copied());
                for id in unlisted_ids.into_iter().filter(|_| is_restored) {
                    self.record_removal(id, "the closing omits");
                }
                self.clients[0].leave_group(round);
                self.log_event("close".into());
                self.removed_ids.extend(iter_ids());
                self.changed_ids.extend(iter_ids());
                self.member_ids.remove(&OWNER);
                self.texts.iter_mut().for_each(|text| _ = text.reader_ids.remove(&OWNER));
            }
            _ => {}
        }
    }

    fn submit_cell(&mut self, id: ClientId, has_faults: bool) {
        let Some(cell) = self.clients[id.0 as usize].take_cell(&self.network, &mut self.rng) else { return };
        match &cell {
            Cell::Notice { recipient, bytes } => {
                if let Notice::Snapshot(snapshot) = Notice::from_bytes(bytes).unwrap() {
                    let keys = snapshot.epochs.iter().filter_map(|epoch| epoch.key.as_ref());
                    self.keys.extend(keys.map(|key| (*recipient, *key.expose_bytes())));
                }
            }
            Cell::Group { key, texts, .. } => {
                for &index in texts {
                    let text = &mut self.texts[index];
                    let excluded_ids = text.excluded_ids.iter().filter(|&&other| other != id);
                    self.forbidden_keys.extend(excluded_ids.map(|&id| ((id, *key), index)));
                    // A resend leaves out the members that have been removed since.
                    text.reader_ids.retain(|reader| !self.removed_ids.contains(reader));
                    text.is_sent = true;
                    let is_stopped = text.is_stopped && !self.restore_rounds.contains_key(&id);
                    self.check_invariant(Invariant::HeldTextStays, !is_stopped, || format!("text {index}"));
                }
                let is_leaked = self.network.revoked_ids.iter().any(|id| self.keys.contains(&(id, *key)));
                self.check_invariant(Invariant::Secrecy, !is_leaked, || format!("a revoked client reads {id}"));
            }
        }
        if !(has_faults && self.rng.random_bool(0.12)) {
            let submission = SubmissionId { round: self.network.round, client: id };
            self.network.pending.push((submission, cell));
            self.clients[id.0 as usize].handle_outcome(submission, CellOutcome::Saved);
        }
    }

    fn read_replies(&mut self, id: ClientId, has_faults: bool) {
        let (client, network, rng) = (&mut self.clients[id.0 as usize], &self.network, &mut self.rng);
        let collecting_owner = client.group.as_ref().filter(|group| group.is_owned() && group.is_collecting_lists());
        let collection_epoch = collecting_owner.map(|group| group.newest_epoch);
        let first_wait_epoch =
            collection_epoch.map_or(0, |number| self.first_wait_epochs.get(&number).copied().unwrap_or(number));
        let has_replied = |client: &Client, id| {
            id == OWNER || client.replies.range((id, first_wait_epoch)..=(id, u64::MAX)).next().is_some()
        };
        // The shortest timeout is half of the retention.
        let is_closing_unverified = collecting_owner.is_some_and(|group| {
            group.membership == Membership::Left
                && group.is_awaiting_replies()
                && first_wait_epoch + network.retention_rounds / 2 <= network.round
                && !group.members.iter().all(|member| has_replied(client, member.id))
        });
        // Only the end of its epoch, or the expiry of its first row, renews a wait.
        let has_wait_ended = collecting_owner.is_some_and(|group| {
            group.epochs.get(&group.newest_epoch).is_none_or(|KnownEpoch { epoch, .. }| {
                let restarts = network.rollbacks.iter().filter(|size| size.lineage > epoch.start.lineage);
                let start_row = restarts.map(|size| size.row_count).fold(epoch.start.row_count, u64::min);
                epoch.rounds.end <= network.round
                    || epoch.start.line_count < network.get_first_line()
                    || start_row < network.get_first_row()
            })
        });
        client.read_mailbox(network, rng);
        if let Some(group) = client.group.as_ref().filter(|group| has_wait_ended && group.is_collecting_lists()) {
            self.first_wait_epochs.insert(group.newest_epoch, first_wait_epoch);
        }
        // The member to which the owner has just given a key, without its reply or the user's decision.
        let silent_id = collection_epoch.filter(|number| !self.skipped_epochs.contains(number)).and_then(|number| {
            let group =
                client.group.as_ref().filter(|group| group.newest_epoch > number && group.confirmed_epoch == number)?;
            group
                .members
                .iter()
                .find(|member| member.first_epoch <= number && !has_replied(client, member.id))
                .map(|member| member.id)
        });
        let ownership = client.group.as_ref().and_then(|group| group.ownership.as_ref());
        if is_closing_unverified && ownership.is_some_and(|ownership| ownership.reply_wait == ReplyWait::TimedOut) {
            let held_now = client.held_indices.iter().filter(|&(_, &round)| round >= network.round);
            self.unverified_texts.extend(held_now.map(|(&index, _)| index));
        }
        let is_stopped = client.group.as_ref().is_some_and(|group| !group.may_send_texts());
        for (&index, _) in client.outbox.iter().filter(|(_, (_, state))| is_stopped && *state == MessageState::Queued) {
            self.texts[index].is_stopped |= !self.texts[index].is_sent;
        }
        self.requests.extend(client.read_notices(network, has_faults, rng).into_iter().map(|sender| (id, sender)));
        for (&number, ids) in client.lists.iter().filter(|_| id != OWNER) {
            self.read_listings.extend(ids.iter().map(|&id| (id, number)));
        }
        let (rows, Some(group)) = (client.read_cells(network, rng), &mut client.group) else { return };
        let start = group.get_newest_start();
        let later_restarts = network.rollbacks.iter().filter(|size| size.lineage > start.lineage);
        let start_row = later_restarts.map(|size| size.row_count).fold(start.row_count, u64::min);
        let is_removed = |&row: &u64| !group.list_writers().contains(&network.rows[row as usize].0.client);
        let late_row = rows.into_iter().find(|row| *row >= start_row && is_removed(row));
        if rng.random_bool(0.3) {
            group.accept_invitation();
        }
        for (peer, _) in self.requests.extract_if(.., |&mut (_, sender)| sender == id && rng.random_bool(0.2)) {
            group.handle_session_request(peer);
        }
        // A client that has left reads nothing, and one that has not accepted need not.
        if group.membership == Membership::Left {
            self.texts.iter_mut().for_each(|text| _ = text.reader_ids.remove(&id));
        }
        self.check_invariant(Invariant::RemovedWriterIsSilent, late_row.is_none(), || {
            format!("{id} reads {late_row:?}")
        });
        self.check_invariant(Invariant::AllMembersReply, silent_id.is_none(), || format!("{silent_id:?}"));
        if id == OWNER {
            self.record_owner_report();
        }
    }

    /// Lets the user confirm the members of a restored owner, and records the changes that the owner reports as complete.
    fn record_owner_report(&mut self) {
        let listed_ids = self.list_member_ids(OWNER);
        let owner = self.clients[0].group.as_ref().unwrap();
        let (obstacle, is_removal_pending) = (owner.find_obstacle(&ClientSet::default()), owner.is_removal_pending());
        if let Some(known) = owner.epochs.get(&owner.newest_epoch) {
            self.epochs.insert(owner.newest_epoch, (owner.members.clone(), known.epoch.rounds.end));
        }
        self.confirmed_epochs.insert(owner.confirmed_epoch);
        if owner.is_collecting_lists() {
            let was_removed = |member: &&Member| {
                self.epochs
                    .range(member.first_epoch..)
                    .any(|(_, (members, _))| members.iter().all(|other| other.id != member.id))
            };
            // The snapshots of its latest addition can have expired unread.
            let is_addition_unread = |member: &Member| {
                let earlier_members = self.epochs.range(..owner.confirmed_epoch).flat_map(|(_, (members, _))| members);
                let first_epochs = earlier_members.filter(|other| other.id == member.id).map(|other| other.first_epoch);
                first_epochs.max().filter(|&number| number > member.first_epoch).is_some_and(|number| {
                    self.addition_rounds.get(&member.id).is_some_and(|&round| round < owner.confirmed_epoch)
                        && self.clients[0]
                            .lists
                            .range(number..owner.confirmed_epoch)
                            .all(|(_, ids)| !ids.contains(&member.id))
                        && self
                            .read_listings
                            .range((member.id, number)..(member.id, owner.confirmed_epoch))
                            .next()
                            .is_none()
                })
            };
            let members =
                owner.members.iter().filter(|member| !owner.has_joined(member.id) || is_addition_unread(member));
            self.silent_ids = members.filter(was_removed).map(|member| member.id).collect();
        }
        let is_complete = owner.count_pending_notices()[1] == 0;
        // The user also tries it before the client asks for it.
        let rate = if obstacle == Some(Obstacle::UnconfirmedMembers) { 0.2 } else { 0.02 };
        let is_restored = owner.ownership.as_ref().unwrap().restored_change_count.is_some();
        if is_restored && self.rng.random_bool(rate) && self.get_owner_group().confirm_members().is_ok() {
            self.log_event(format!("confirm {listed_ids:?} at {obstacle:?}"));
            if obstacle == Some(Obstacle::UnconfirmedMembers) {
                self.has_confirmed = true;
                self.excluded_ids.retain(|id| !listed_ids.contains(id));
                self.changed_ids.extend(iter_ids());
            }
            let unlisted_ids = Vec::from_iter(self.member_ids.difference(&listed_ids).copied());
            unlisted_ids.into_iter().for_each(|id| self.record_removal(id, "the confirmation omits"));
            // Neither end knows of an earlier addition whose invitation is unread, even if the user has repeated it.
            for id in iter_ids() {
                let is_known = self.get_owner_group().members.iter().any(|member| member.id == id);
                if !is_known && self.clients[id.0 as usize].group.is_none() {
                    self.texts.iter_mut().for_each(|text| _ = text.reader_ids.remove(&id));
                }
            }
        } else if obstacle == Some(Obstacle::UnconfirmedMembers) && !is_restored && self.rng.random_bool(rate) {
            self.log_event("continue without the missing replies".into());
            let owner = self.get_owner_group();
            owner.confirm_members().or_else(|_| owner.confirm_members()).unwrap();
            let number = owner.newest_epoch;
            self.skipped_epochs.insert(number);
        } else if obstacle.is_none() {
            // A restored owner may not know that its original has begun to add a client.
            let newest = self.clients.iter().flat_map(|client| &client.group).map(|group| group.newest_epoch).max();
            let has_pending_snapshot =
                self.network.pending.iter().any(|(id, cell)| id.client == OWNER && matches!(cell, Cell::Notice { .. }));
            let is_newest = newest == Some(self.get_owner_group().newest_epoch) && !has_pending_snapshot;
            let is_final =
                !is_removal_pending && (!self.restore_rounds.contains_key(&OWNER) || (is_newest && is_complete));
            self.excluded_ids.extend(iter_ids().filter(|id| is_final && !listed_ids.contains(id)));
            // Without the reply of a member that was added again, the owner knows only of its removal.
            for id in &(&self.member_ids - &listed_ids) & &self.silent_ids {
                self.record_removal(id, "an earlier list removes");
            }
            let missing_id = self.member_ids.difference(&listed_ids).next().copied();
            self.check_invariant(Invariant::NoFalseRemoval, missing_id.is_none(), || format!("{missing_id:?}"));
            let has_joined = |id: &ClientId| {
                let group = self.clients[id.0 as usize].group.as_ref();
                group.is_none_or(|group| group.membership != Membership::Left) && !self.removed_ids.contains(id)
            };
            self.member_ids.extend(listed_ids.into_iter().filter(|id| is_complete && has_joined(id)));
        }
    }

    fn run_round(&mut self, kinds: u64) {
        let round = self.network.round;
        let has_faults = round < FAULTY_ROUNDS;
        if has_faults {
            self.inject_events(kinds);
        }
        if round == LAST_TEXT_ROUND && !self.texts.iter().any(|text| text.is_sent) {
            iter_ids().for_each(|id| self.write_text(id));
        }
        // A deletion matters most in a burst of texts whose outcomes are late.
        let is_burst = has_faults && self.deletion_rate > 0.0 && (FAULTY_ROUNDS - round) % 40 < 6;
        for id in iter_ids().filter(|_| has_faults) {
            if self.rng.random_bool(if is_burst { 0.7 } else { 0.08 }) {
                self.write_text(id);
            }
            if is_burst && self.rng.random_bool(self.deletion_rate) {
                self.clients[id.0 as usize].delete_text(self.rng.random_range(0..4));
            }
        }
        let is_running =
            |&id: &ClientId| self.absences.iter().all(|(other, rounds)| *other != id || !rounds.contains(&round));
        let (refused_ids, online_ids): (Vec<_>, Vec<_>) =
            iter_ids().filter(is_running).partition(|&id| self.network.revoked_ids.contains(id));
        for id in refused_ids {
            if let Some(group) = &mut self.clients[id.0 as usize].group {
                group.handle_own_revocation();
            }
        }
        online_ids.iter().for_each(|&id| self.submit_cell(id, has_faults));
        let network = &mut self.network;
        if round >= self.stall_end_round {
            let first_row = network.rows.len() as u64;
            network.rows.append(&mut network.pending);
            network.commits.push(Commit { round, rows: first_row..network.rows.len() as u64 });
            let first_line = (network.commits.len() as u64).saturating_sub(network.retention_rounds);
            network.first_line = network.first_line.max(first_line);
        }
        for id in online_ids {
            if !(has_faults && self.rng.random_bool(if is_burst { 0.6 } else { 0.1 })) {
                self.read_replies(id, has_faults);
            }
        }
        self.network.round += 1;
    }

    /// Returns the events, the committed cells, and each client's inbox with the missing counts.
    fn describe_run(&self) -> String {
        let describe_cell = |(SubmissionId { round, client }, cell): &(SubmissionId, Cell)| match cell {
            Cell::Notice { recipient, bytes } => match Notice::from_bytes(bytes).unwrap() {
                Notice::Snapshot(Snapshot { epochs, members, .. }) => {
                    format!("{round}:{client}>{recipient}e{}m{}", epochs.last().unwrap().number, members.len())
                }
                Notice::Reply { reply, .. } => format!("{round}:{client}{reply:?}"),
            },
            Cell::Group { key, texts, .. } => format!("{round}:{client}{texts:?}k{}", key[0]),
        };
        let describe_client = |client: &Client| {
            let texts = Vec::from_iter(client.inbox.iter().map(|shown| (shown.index, shown.missing_count)));
            format!("{texts:?}, held {:?}, notices in rounds {:?}", client.held_indices, client.loss_rounds)
        };
        let cells = Vec::from_iter(self.network.rows.iter().map(describe_cell)).join(" ");
        [self.log.clone(), vec![cells], self.clients.iter().map(describe_client).collect()].concat().join("\n")
    }

    /// Returns whether `client` has lacked a key or a row of the text with `index`.
    fn is_unavailable(&self, client: &Client, index: usize) -> bool {
        let has_key = |(_, cell): &(_, Cell)| match cell {
            Cell::Group { key, texts, .. } if texts.contains(&index) => Some(client.keys.contains(key)),
            _ => None,
        };
        let keys = Vec::from_iter(self.network.rows.iter().filter_map(has_key));
        // A cell under the key of an earlier membership can follow the reader's own removal, if a restart has lost its first one, or
        // the writer's snapshot of that removal, after which the text was queued.
        let is_excluded = client.rejection_epochs.get(&index).is_some_and(|number| {
            self.epochs[number].0.iter().all(|member| member.id != client.id)
                && (self.network.lost_texts.contains(&index)
                    || (!self.network.rollbacks.is_empty()
                        && (self.texts[index].epoch + 1..self.texts[index].round).contains(number)))
        });
        // A restored writer can lack a text that it had to resend.
        (keys.is_empty() && self.restore_rounds.contains_key(&self.texts[index].writer))
            || keys.contains(&false)
            || is_excluded
            || client.expired_indices.contains(&index)
    }

    /// Returns whether a restored owner has confirmed a list in epoch `number` or later, and can thus lack that epoch or an earlier writer.
    fn has_confirmation_since(&self, number: u64) -> bool {
        self.confirmed_epochs.range(number..u64::MAX).next().is_some()
    }

    /// Returns whether `client` has rejected the text with `index` for an exclusion of which no owner can tell its writer.
    fn is_rejected_by_unknown_exclusion(&self, client: &Client, index: usize) -> bool {
        let ownership = self.clients[0].group.as_ref().and_then(|group| group.ownership.as_ref()).unwrap();
        let known_epochs = ownership.exclusions.get(&self.texts[index].writer).map_or(&[][..], |known| &known.epochs);
        let is_unknown = |&&number: &&u64| known_epochs.iter().all(|known| known.0 != number);
        let mut numbers = client
            .rejection_epochs
            .get(&index)
            .filter(is_unknown)
            .into_iter()
            .chain(client.rejected_indices.get(&index));
        numbers.any(|&number| self.has_confirmation_since(number))
    }

    fn check_inbox(&mut self, id: ClientId, writer: ClientId) {
        let (client, texts) = (self.clients[id.0 as usize].clone(), &self.texts);
        let shown = Vec::from_iter(client.inbox.iter().filter(|shown| texts[shown.index].writer == writer));
        let outbox = self.clients[writer.0 as usize].outbox.clone();
        let restore_round = self.restore_rounds.get(&writer).copied();
        for (position, text) in shown.iter().enumerate() {
            let (index, earlier) = (text.index, &shown[..position]);
            let describe_case = || format!("{id} shows text {index}");
            self.check_invariant(Invariant::Order, earlier.iter().all(|other| other.index != index), describe_case);
            // The texts of a restored writer fork from those of its original.
            if restore_round.is_some() {
                continue;
            }
            let may_be_late = !self.texts[index].reader_ids.contains(&id) || self.is_unavailable(&client, index);
            let successor = earlier.iter().filter(|other| other.index > index).min_by_key(|other| other.index);
            self.check_invariant(
                Invariant::Order,
                successor.is_none_or(|other| other.missing_count > 0 && may_be_late),
                describe_case,
            );
            let first_index = earlier.last().map_or(0, |other| other.index + 1);
            let skipped = Vec::from_iter((first_index..index).filter(|&other| self.texts[other].writer == writer));
            let is_missing = |&other: &usize| {
                // A confirmation joins two memberships if no client knows of the removal between them.
                let Text { stranger_ids, excluded_ids, .. } = &self.texts[other];
                !(if self.has_confirmed { stranger_ids } else { excluded_ids }).contains(&id)
                    && (!outbox.contains_key(&other)
                        || client.rejected_indices.contains_key(&other)
                        || self.is_rejected_by_unknown_exclusion(&client, other)
                        || !self.texts[other].reader_ids.contains(&id)
                        || self.is_unavailable(&client, other))
            };
            // A newcomer that misses its first texts cannot know how many have preceded its addition.
            let missing_count = skipped.iter().filter(|other| is_missing(other)).count();
            let is_newcomer =
                earlier.is_empty() || skipped.iter().any(|&other| self.texts[other].excluded_ids.contains(&id));
            let max_count = if is_newcomer && missing_count > 0 { skipped.len() } else { missing_count };
            self.check_invariant(Invariant::NoFalseGap, text.missing_count <= max_count as u64, describe_case);
            let follows_expiry = skipped.iter().any(|other| client.expired_indices.contains(other));
            self.check_invariant(Invariant::NoFalseGap, !text.is_timed_out || follows_expiry, describe_case);
        }
        for (index, (_, state)) in outbox {
            let is_due = state == MessageState::Delivered && self.texts[index].reader_ids.contains(&id);
            let is_revoked = [id, writer].into_iter().any(|id| self.network.revoked_ids.contains(id));
            if !is_due || is_revoked || shown.iter().any(|text| text.index == index) {
                continue;
            }
            let has_gap = shown.iter().find(|text| text.index > index).is_some_and(|text| text.missing_count > 0);
            let has_notice = has_gap
                || client.reported_indices.contains(&index)
                || client.group.as_ref().is_some_and(Group::has_expired_last_key)
                || client.loss_rounds.last() >= Some(&self.texts[index].round);
            let is_rejected = self.is_rejected_by_unknown_exclusion(&client, index);
            let is_excused = has_notice && (is_rejected || self.is_unavailable(&client, index));
            self.check_invariant(Invariant::NoLoss, is_excused, || format!("{id} lacks text {index}"));
        }
    }

    /// Returns whether the epochs since the one that the writer knew give a cause to hold the text with `index` in `round`.
    fn may_hold_text(&self, index: usize, round: Round) -> bool {
        let &Text { writer, epoch, .. } = &self.texts[index];
        let epochs = Vec::from_iter(self.epochs.range(epoch..=round.max(epoch)).map(|(_, epoch)| epoch));
        let has_writer = |members: &[Member]| members.iter().any(|member| member.id == writer && member.is_writer);
        let count_changes = |[from, to]: [usize; 2]| {
            let is_kept = |old: &Member, members: &[Member]| {
                members.iter().any(|new| (new.id, new.first_epoch) == (old.id, old.first_epoch))
            };
            epochs.windows(2).filter(|pair| pair[from].0.iter().any(|old| !is_kept(old, &pair[to].0))).count()
        };
        // After two additions, the writer can lack the members of the epoch between them.
        let has_no_old_key = count_changes([0, 1]) > 0
            || count_changes([1, 0]) > 1
            || epochs.first().is_some_and(|first| first.1 <= round)
            || epochs.windows(2).any(|pair| pair[0].1 <= round && pair[0].0.len() < pair[1].0.len());
        // A closing sends no text of a restored owner, or of one without members.
        let is_closed_at_once = self.immediate_closing_rounds.iter().any(|other| (epoch..=round).contains(other));
        !epochs.iter().all(|(members, _)| has_writer(members))
            || (count_changes([1, 0]) > 0 && has_no_old_key)
            || self.departures.iter().any(|&(other, id)| id == writer && (epoch..=round).contains(&other))
            || self.confirmed_epochs.iter().any(|number| (epoch + 1..=round).contains(number))
            || is_closed_at_once
            || self.unverified_texts.contains(&index)
            // The real client holds each unsaved text of a backup.
            || self.backup_texts.contains(&index)
    }

    /// Checks that the undisrupted client `id` shows the texts of the undisrupted `writer` in order, whatever notices it has. Only a
    /// deleted or held text causes a gap.
    fn check_undisrupted_inbox(&mut self, id: ClientId, writer: ClientId) {
        let (mut shown, outbox) =
            (self.clients[id.0 as usize].inbox.clone(), self.clients[writer.0 as usize].outbox.clone());
        shown.retain(|text| self.texts[text.index].writer == writer);
        let describe_case = || format!("the undisrupted {id} and {writer}");
        self.check_invariant(Invariant::Order, shown.is_sorted_by_key(|text| text.index), describe_case);
        for (position, text) in shown.iter().enumerate() {
            let first_index = shown[..position].last().map_or(0, |other| other.index + 1);
            let is_deleted = |&index: &usize| self.texts[index].writer == writer && !outbox.contains_key(&index);
            let deleted_count = (first_index..text.index).filter(is_deleted).count() as u64;
            self.check_invariant(Invariant::NoFalseGap, text.missing_count <= deleted_count, describe_case);
        }
        for (&index, &(_, state)) in outbox.iter().filter(|_| id != writer) {
            let is_due = state == MessageState::Delivered && self.texts[index].listed_ids.contains(&id);
            let is_shown = shown.iter().any(|text| text.index == index);
            self.check_invariant(Invariant::NoLoss, is_shown || !is_due, || format!("{id} lacks text {index}"));
        }
    }

    fn check_client(&mut self, id: ClientId) {
        for writer in iter_ids() {
            self.check_inbox(id, writer);
            if self.disrupted_ids.is_disjoint(&[id, writer].into()) {
                self.check_undisrupted_inbox(id, writer);
            }
        }
        let client = self.clients[id.0 as usize].clone();
        let has_long_absence = self.absences.iter().any(|(_, rounds)| rounds.end - rounds.start > 12);
        let has_lost_rows = !self.network.rollbacks.is_empty() || has_long_absence;
        let is_unchanged = self.changed_ids.is_empty() && self.restore_rounds.is_empty();
        let may_lose = has_lost_rows || self.changed_ids.contains(&id) || !self.restore_rounds.is_empty();
        let has_no_notice = client.loss_rounds.is_empty() || may_lose;
        self.check_invariant(Invariant::NoFalseGap, has_no_notice, || format!("{id} has a notice"));
        for index in &client.reported_indices {
            let has_cause = self.has_confirmation_since(client.rejection_epochs[index] + 1);
            self.check_invariant(Invariant::NoFalseGap, has_cause, || format!("{id} reports text {index} as lost"));
        }
        let withholds_nothing = client.count_withheld_messages() == 0 || has_lost_rows || !is_unchanged;
        self.check_invariant(Invariant::NoFalseGap, withholds_nothing, || format!("{id} withholds a text"));
        for (&index, &round) in &client.held_indices {
            self.check_invariant(Invariant::Progress, self.may_hold_text(index, round), || {
                format!("{id} holds text {index}")
            });
        }
        let owner = self.clients[0].group.clone().unwrap();
        let is_closed = owner.membership != Membership::Left || owner.count_pending_notices() == [0; 2];
        self.check_invariant(Invariant::Progress, is_closed, || "the closing is incomplete".into());
        if self.list_member_ids(OWNER).contains(&id) {
            let number = client.group.as_ref().map_or(0, |group| group.newest_epoch);
            let is_current = number == owner.newest_epoch || owner.newest_epoch + 15 > self.network.round;
            // The modelled client reads each notice with a probability of 0.5 per round.
            let is_current = is_current || client.has_unread_snapshot(&self.network, owner.newest_epoch);
            self.check_invariant(Invariant::Progress, is_current, || format!("{id} has epoch {number}"));
            let is_delivered = client.outbox.values().all(|&(_, state)| state == MessageState::Delivered);
            let may_send = client.group.as_ref().is_some_and(Group::may_send_texts);
            self.check_invariant(Invariant::Progress, is_delivered || !may_send, || format!("{id} has an unsent text"));
        }
    }
}

fn list_violations(seed: u64, removed_rule: Option<Rule>) -> BTreeSet<Invariant> {
    list_violations_with_deletions(seed, removed_rule, 0.0)
}

fn list_violations_with_deletions(seed: u64, removed_rule: Option<Rule>, deletion_rate: f64) -> BTreeSet<Invariant> {
    REMOVED_RULE.set(removed_rule);
    let mut model = Model::new(seed, deletion_rate);
    let kinds = model.rng.random();
    (0..TOTAL_ROUNDS).for_each(|_| model.run_round(kinds));
    REMOVED_RULE.set(None);
    iter_ids().for_each(|id| model.check_client(id));
    let leak = model.keys.iter().find_map(|entry| Some((entry.0, *model.forbidden_keys.get(entry)?)));
    let leak = leak.map(|(id, index)| format!("{id} can read text {index} of round {}", model.texts[index].round));
    model.check_invariant(Invariant::Secrecy, leak.is_none(), || leak.unwrap_or_default());
    if !model.violations.is_empty() && removed_rule.is_none() {
        println!("seed {seed}: {:?}\n{}", model.violations, model.describe_run());
    }
    assert!(model.texts.iter().any(|text| text.is_sent), "seed {seed} has sent nothing:\n{}", model.describe_run());
    model.violations
}

#[test]
fn seeds_violate_no_invariant() {
    check_seeds(read_seeds("0..60"), 0.0);
}

#[test]
fn seeds_with_deletions_violate_no_invariant() {
    check_seeds(read_seeds("0..30"), DELETION_RATE);
}

/// Each has failed in some version of the model or of the rules.
#[test]
fn formerly_failing_seeds_violate_no_invariant() {
    let seeds = [
        59, 88, 123, 181, 185, 235, 245, 301, 313, 404, 484, 502, 918, 1021, 1050, 1080, 1081, 1292, 1345, 1588, 1635,
        1859, 5570, 5949, 6110, 9188, 21571, 25238, 26589, 26816, 27161, 27221, 28362, 31510, 32509, 33054, 36955,
        45311, 45796, 48190, 48460, 48550, 50507, 50851, 51186, 52777, 53062, 60538, 60733, 61595, 62118, 70195, 70260,
        70385, 70604, 70726, 70928, 71154, 72860, 73348, 74448, 101603, 103620, 105090, 106009, 108351, 109185, 200059,
        205332, 206726, 207317, 302183, 302785, 304028, 304363, 307031, 312621, 316375, 328885, 331834, 332010, 336361,
        342300, 343822, 349537, 350845, 351968, 355304, 356405, 373676, 380729, 382978, 404977, 414153,
    ];
    check_seeds(seeds.into_iter(), 0.0);
    check_seeds([167].into_iter(), DELETION_RATE);
}

/// The confirmed list omits a writer that the original has added, and that goes on with its key.
#[test]
fn seed_with_a_confirmation_that_omits_a_writer_violates_no_invariant() {
    assert_eq!(list_violations(32523, None), BTreeSet::new(), "L531");
}

#[test]
fn seed_with_a_blocked_writer_that_the_owner_knows_only_from_its_reply_violates_no_invariant() {
    check_seeds([375487].into_iter(), 0.0);
}

#[test]
fn seed_with_a_text_after_the_first_notice_of_a_confirmation_violates_no_invariant() {
    check_seeds([376488].into_iter(), 0.0);
}

#[test]
fn seed_with_a_late_list_after_a_change_to_read_only_violates_no_invariant() {
    check_seeds([374115].into_iter(), 0.0);
}

#[test]
fn seed_with_an_exclusion_that_only_one_member_knows_violates_no_invariant() {
    check_seeds([376253].into_iter(), 0.0);
}

#[test]
#[should_panic(expected = "L915")]
fn unexamined_seed_loses_no_text() {
    assert!(!list_violations(509696, None).contains(&Invariant::NoLoss), "L915");
}

#[test]
#[should_panic(expected = "L915")]
fn unexamined_seed_reports_no_false_gap() {
    assert!(!list_violations(503399, None).contains(&Invariant::NoFalseGap), "L915");
}

#[test]
#[should_panic(expected = "L915")]
fn unexamined_seed_removes_no_member_wrongly() {
    assert!(!list_violations(501025, None).contains(&Invariant::NoFalseRemoval), "L915");
}

fn read_seeds(default_range: &str) -> Range<u64> {
    let range = std::env::var("GROUP_MODEL_SEEDS").unwrap_or_else(|_| default_range.to_owned());
    let (start, end) = range.split_once("..").expect("GROUP_MODEL_SEEDS has the form START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

fn check_seeds(seeds: impl Iterator<Item = u64>, deletion_rate: f64) {
    let results = seeds.map(|seed| (seed, list_violations_with_deletions(seed, None, deletion_rate)));
    assert_eq!(Vec::from_iter(results.filter(|(_, violations)| !violations.is_empty())), []);
}

/// If a change has outdated the seed of a rule, this searches for another and prints it.
#[test]
fn removing_any_rule_violates_an_invariant() {
    let mutations = [
        (Rule::WithholdEarlierKeys, Invariant::Secrecy, 12),
        (Rule::WaitForOwnerCells, Invariant::Secrecy, 12),
        (Rule::WaitAfterUndecryptedCell, Invariant::Secrecy, 8),
        (Rule::WaitForRevokedMember, Invariant::Secrecy, 2),
        (Rule::StopAtEpochEnd, Invariant::Secrecy, 39),
        (Rule::AwaitOwnSnapshots, Invariant::Secrecy, 12),
        (Rule::ResendSnapshotAfterRollback, Invariant::Secrecy, 4),
        (Rule::ScanFromEpochStart, Invariant::NoLoss, 3),
        (Rule::RejectRemovedWriter, Invariant::RemovedWriterIsSilent, 7),
        (Rule::LowerExclusionRow, Invariant::RemovedWriterIsSilent, 649),
        (Rule::LowerExclusionRow, Invariant::NoLoss, 2685),
        (Rule::LimitAudience, Invariant::Secrecy, 0),
        (Rule::HoldAfterExclusion, Invariant::NoLoss, 17),
        (Rule::ReportOmittedText, Invariant::NoLoss, 331),
        (Rule::BindDepartureToEpoch, Invariant::NoFalseRemoval, 16),
        (Rule::ReopenRemovalAfterRollback, Invariant::Secrecy, 930),
        (Rule::StopAtExpiredStart, Invariant::Secrecy, 39),
        (Rule::WaitAfterRevocation, Invariant::Secrecy, 29),
        (Rule::HoldAfterConfirmation, Invariant::Secrecy, 59),
        (Rule::SaveOwnSnapshotFirst, Invariant::NoLoss, 4234),
        (Rule::ResendAfterRollback, Invariant::NoLoss, 15),
        (Rule::AwaitAllReplies, Invariant::AllMembersReply, 49),
        (Rule::ReportLoss, Invariant::NoLoss, 67),
        (Rule::IgnoreErasedKey, Invariant::NoFalseGap, 29),
        (Rule::AwaitEarlierMembership, Invariant::Order, 30),
        (Rule::OmitGapOfNewcomer, Invariant::NoFalseGap, 2),
        (Rule::LowerFloorAfterRollback, Invariant::Order, 1274),
    ];
    let is_undetected = |&(rule, invariant, known_seed): &(Rule, Invariant, u64)| {
        let is_detected = |&seed: &u64| list_violations(seed, Some(rule)).contains(&invariant);
        let seed = std::iter::once(known_seed).chain(read_seeds("0..400")).find(is_detected);
        seed.inspect(|seed| println!("(Rule::{rule:?}, Invariant::{invariant:?}, {seed}),")).is_none()
    };
    let undetected = std::thread::scope(|scope| {
        let searches = mutations.map(|mutation| scope.spawn(move || Some(mutation).filter(is_undetected)));
        Vec::from_iter(searches.into_iter().filter_map(|search| search.join().unwrap()))
    });
    assert_eq!(undetected, []);
}
