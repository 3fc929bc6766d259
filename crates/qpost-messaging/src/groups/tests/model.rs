//! Five clients of one group under seeded loss, reordering, stalls, absences, rollbacks, restores and revocations.
//!
//! `GROUP_MODEL_SEEDS=START..END` runs other seeds.

use std::collections::BTreeSet;
use std::ops::Range;

use qpost_protocol::ClientSet;
use qpost_protocol::table::{MASK_INDEX, TAG_INDEX};
use rand::RngExt;

use super::client::{Client, OWNER};
use super::*;
use crate::{MessageState, REMOVED_RULE, Rule};

/// It is also the retention, in commits.
pub const EPOCH_ROUNDS: u64 = 80;
const CLIENT_COUNT: u32 = 5;
const FAULTY_ROUNDS: Round = 170;
const TOTAL_ROUNDS: Round = 240;
const DELETION_RATE: f64 = 0.4;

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
    pub revoked_ids: ClientSet,
    pub link_keys: Vec<ExchangeKey>,
}

impl Network {
    pub fn get_size(&self) -> DropboxSize {
        let [lineage, row_count, line_count] =
            [self.rollbacks.len(), self.rows.len(), self.commits.len()].map(|count| count as u64);
        DropboxSize { lineage, row_count, line_count }
    }

    pub fn get_first_line(&self) -> u64 {
        (self.commits.len() as u64).saturating_sub(EPOCH_ROUNDS)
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
    /// No client has the key of a text that was written after its removal was complete, or before it was added, or sent after
    /// its revocation.
    Secrecy,
    /// A member shows no cell that follows its writer's removal, once it knows of that.
    RemovedWriterIsSilent,
    /// Each text is shown once, and those of one writer in their order.
    Order,
    /// A member shows each text that its writer reports as delivered.
    NoLoss,
    /// It reports no gap, and withholds nothing, if it has lost nothing.
    NoFalseGap,
    /// Once the faults end, each member has the owner's epoch, and each writer's texts are delivered.
    Progress,
}

struct Text {
    writer: ClientId,
    /// The clients that must never have the key of a later cell of it.
    excluded_ids: BTreeSet<ClientId>,
    /// The members that must show it.
    reader_ids: BTreeSet<ClientId>,
    is_sent: bool,
}

struct Model {
    rng: Rng,
    network: Network,
    clients: Vec<Client>,
    backups: Vec<Option<Client>>,
    /// The round in which each client is online again.
    return_rounds: Vec<Round>,
    stall_end_round: Round,
    /// The probability that a client deletes one of its latest texts in a round of a burst.
    deletion_rate: f64,
    /// The clients that the owner has never added, or whose removal it has reported as complete.
    excluded_ids: BTreeSet<ClientId>,
    /// The clients that have been removed, restored, revoked or absent for a period. They may cause or report a gap.
    disrupted_ids: BTreeSet<ClientId>,
    texts: Vec<Text>,
    /// The keys that were sent to each client.
    keys: BTreeSet<(ClientId, [u8; 32])>,
    forbidden_keys: BTreeSet<(ClientId, [u8; 32])>,
    /// Each session request that is on its way, from a recipient to a sender.
    requests: Vec<(ClientId, ClientId)>,
    violations: BTreeSet<Invariant>,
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
            network: Network { link_keys, ..Network::default() },
            backups: iter_ids().map(|_| None).collect(),
            return_rounds: iter_ids().map(|_| 0).collect(),
            stall_end_round: 0,
            deletion_rate,
            excluded_ids: iter_ids().skip(1).collect(),
            disrupted_ids: BTreeSet::new(),
            texts: Vec::new(),
            keys: BTreeSet::new(),
            forbidden_keys: BTreeSet::new(),
            requests: Vec::new(),
            violations: BTreeSet::new(),
        };
        (1..4).for_each(|id| model.add_member(ClientId(id)));
        model
    }

    fn get_owner_group(&mut self) -> &mut Group {
        self.clients[0].group.as_mut().unwrap()
    }

    fn list_member_ids(&self) -> BTreeSet<ClientId> {
        self.clients[0].group.iter().flat_map(Group::list_members).map(|member| member.id).collect()
    }

    fn admit_client(&mut self, id: ClientId) {
        self.excluded_ids.remove(&id);
        self.texts.iter_mut().for_each(|text| _ = text.excluded_ids.remove(&id));
    }

    fn add_member(&mut self, id: ClientId) {
        if !self.network.revoked_ids.contains(id) {
            self.get_owner_group().request_changes(&[Change::Add { id, is_writer: true }]).unwrap();
            self.admit_client(id);
        }
    }

    /// The client need not show the texts that are on their way.
    fn disrupt_client(&mut self, id: ClientId) {
        self.disrupted_ids.insert(id);
        self.texts.iter_mut().for_each(|text| _ = text.reader_ids.remove(&id));
    }

    fn write_text(&mut self, writer: ClientId) {
        if !self.clients[writer.0 as usize].queue_text(self.texts.len(), &self.network, &mut self.rng) {
            return;
        }
        // A member reads a writer from the epoch on that the writer knows.
        let members =
            self.clients[writer.0 as usize].group.iter().flat_map(Group::list_members).map(|member| member.id);
        let reader_ids = members.filter(|&id| id != writer && !self.disrupted_ids.contains(&id)).collect();
        self.texts.push(Text { writer, excluded_ids: self.excluded_ids.clone(), reader_ids, is_sent: false });
    }

    fn roll_back_commits(&mut self, count: usize) {
        let network = &mut self.network;
        network.commits.truncate(network.commits.len().saturating_sub(count));
        let lost = network.rows.split_off(network.commits.last().map_or(0, |commit| commit.rows.end as usize));
        network.pending.clear();
        network.rollbacks.push(DropboxSize { lineage: network.rollbacks.len() as u64 + 1, ..network.get_size() });
        // The removals are incomplete again, until the owner has seen the restart.
        if lost.iter().any(|(id, cell)| id.client == OWNER && matches!(cell, Cell::Notice { .. })) {
            let removed_ids = Vec::from_iter(self.excluded_ids.intersection(&self.disrupted_ids).copied());
            removed_ids.into_iter().for_each(|id| self.admit_client(id));
        }
    }

    fn inject_event(&mut self, kinds: u64) {
        let (id, round) = (ClientId(self.rng.random_range(0..CLIENT_COUNT)), self.network.round);
        let (index, kind) = (id.0 as usize, self.rng.random_range(0..60));
        match kind {
            20.. => {}
            // Each seed has some kinds of events only, so that the others do not excuse its losses.
            _ if kinds >> (kind / 2) & 1 == 0 => {}
            0 | 1 => self.add_member(id),
            2 | 3 if self.get_owner_group().request_changes(&[Change::Remove(id)]).is_ok() => self.disrupt_client(id),
            4..=7 => self.return_rounds[index] = self.return_rounds[index].max(round + self.rng.random_range(1..12)),
            8 | 9 => self.stall_end_round = round + self.rng.random_range(1..6),
            10 | 11 => self.backups[index] = Some(self.clients[index].clone()),
            12 | 13 => {
                let Some(backup) = &self.backups[index] else { return };
                self.clients[index] = backup.restore_backup(&mut self.rng);
                // A restored owner can lack an addition that its original has not completed.
                iter_ids().filter(|&other| other == id || id == OWNER).for_each(|other| self.disrupt_client(other));
            }
            14 => {
                let count = self.rng.random_range(1..6);
                self.roll_back_commits(count);
            }
            16 if id != OWNER => {
                self.network.revoked_ids.insert(id);
                self.disrupt_client(id);
            }
            18 if round < 60 => {
                // The member's snapshots expire, and the owner sends no further one.
                self.return_rounds[index] = round + EPOCH_ROUNDS + 20;
                self.return_rounds[0] = self.return_rounds[0].max(round + 1);
                iter_ids().for_each(|id| self.disrupt_client(id));
            }
            _ => {}
        }
    }

    fn submit_cell(&mut self, id: ClientId, has_faults: bool) {
        let Some(cell) = self.clients[id.0 as usize].take_cell(&self.network, &mut self.rng) else { return };
        match &cell {
            Cell::Notice { recipient, bytes } => {
                let Some(Notice::Snapshot(snapshot)) = Notice::from_bytes(bytes) else {
                    return self.submit_to_network(id, cell, has_faults);
                };
                let keys = snapshot.epochs.iter().filter_map(|epoch| epoch.key.as_ref());
                self.keys.extend(keys.map(|key| (*recipient, *key.expose_bytes())));
            }
            Cell::Group { key, texts, .. } => {
                let excluded = texts.iter().flat_map(|&index| self.texts[index].excluded_ids.iter().copied());
                self.forbidden_keys.extend(excluded.filter(|&other| other != id).map(|id| (id, *key)));
                let is_leaked = self.network.revoked_ids.iter().any(|id| self.keys.contains(&(id, *key)));
                self.violations.extend(is_leaked.then_some(Invariant::Secrecy));
                texts.iter().for_each(|&index| self.texts[index].is_sent = true);
            }
        }
        self.submit_to_network(id, cell, has_faults);
    }

    fn submit_to_network(&mut self, client: ClientId, cell: Cell, has_faults: bool) {
        if !(has_faults && self.rng.random_bool(0.12)) {
            self.network.pending.push((SubmissionId { round: self.network.round, client }, cell));
        }
    }

    fn read_replies(&mut self, id: ClientId, has_faults: bool) {
        let (client, network, rng) = (&mut self.clients[id.0 as usize], &self.network, &mut self.rng);
        client.read_mailbox(network, rng);
        self.requests.extend(client.read_notices(network, has_faults, rng).into_iter().map(|sender| (id, sender)));
        for row in client.read_cells(network, rng) {
            let (SubmissionId { client: writer, .. }, group) =
                (network.rows[row as usize].0, client.group.as_ref().unwrap());
            let is_removed = !group.list_writers().contains(&writer) && row >= group.get_newest_start().row_count;
            self.violations.extend(is_removed.then_some(Invariant::RemovedWriterIsSilent));
        }
        let Some(group) = &mut client.group else { return };
        if rng.random_bool(0.3) {
            group.accept_invitation();
        }
        for (peer, _) in self.requests.extract_if(.., |&mut (_, sender)| sender == id && rng.random_bool(0.2)) {
            group.handle_session_request(peer);
        }
        if id == OWNER {
            self.record_owner_report();
        }
    }

    /// Lets the user confirm the members of a restored owner, and records the removals that the owner reports as complete.
    fn record_owner_report(&mut self) {
        let member_ids = self.list_member_ids();
        match self.get_owner_group().find_obstacle(&ClientSet::default()) {
            Some(Obstacle::UnconfirmedMembers) if self.rng.random_bool(0.1) => {
                self.get_owner_group().confirm_members().unwrap();
                member_ids.into_iter().for_each(|id| self.admit_client(id));
            }
            None if !self.get_owner_group().is_removal_pending() && self.backups[0].is_none() => {
                self.excluded_ids.extend(iter_ids().filter(|id| !member_ids.contains(id)));
            }
            // A restored owner may not know that its original has begun to add a client.
            None if !self.get_owner_group().is_removal_pending() => {
                let has_no_key = |group: &Group, id| {
                    let key = group.epochs.last_key_value().and_then(|(_, known)| known.epoch.key.as_ref());
                    key.is_some_and(|key| !self.keys.contains(&(id, *key.expose_bytes())))
                };
                let newest = self
                    .clients
                    .iter()
                    .filter_map(|client| client.group.as_ref())
                    .map(|group| group.newest_epoch)
                    .max();
                let owner = self.clients[0].group.as_ref().unwrap();
                let is_newest = newest == Some(owner.newest_epoch) && owner.count_pending_snapshots()[1] == 0;
                let ids = Vec::from_iter(
                    iter_ids().filter(|&id| is_newest && !member_ids.contains(&id) && has_no_key(owner, id)),
                );
                self.excluded_ids.extend(ids);
            }
            _ => {}
        }
    }

    fn run_round(&mut self, kinds: u64) {
        let has_faults = self.network.round < FAULTY_ROUNDS;
        if has_faults {
            self.inject_event(kinds);
        }
        // A deletion matters most in a burst of texts whose outcomes are late.
        let is_burst = has_faults && self.deletion_rate > 0.0 && (FAULTY_ROUNDS - self.network.round) % 40 < 6;
        for id in iter_ids().filter(|_| has_faults) {
            if self.rng.random_bool(if is_burst { 0.7 } else { 0.08 }) {
                self.write_text(id);
            }
            if is_burst && self.rng.random_bool(self.deletion_rate) {
                self.clients[id.0 as usize].delete_text(self.rng.random_range(0..4));
            }
        }
        let is_online = |&id: &ClientId| {
            self.return_rounds[id.0 as usize] <= self.network.round && !self.network.revoked_ids.contains(id)
        };
        let online_ids = Vec::from_iter(iter_ids().filter(is_online));
        online_ids.iter().for_each(|&id| self.submit_cell(id, has_faults));
        let network = &mut self.network;
        if network.round >= self.stall_end_round {
            let first_row = network.rows.len() as u64;
            network.rows.append(&mut network.pending);
            network.commits.push(Commit { round: network.round, rows: first_row..network.rows.len() as u64 });
        }
        for id in online_ids {
            if !(has_faults && self.rng.random_bool(if is_burst { 0.6 } else { 0.1 })) {
                self.read_replies(id, has_faults);
            }
        }
        self.network.round += 1;
    }

    /// Returns the committed cells, and each client's inbox with the missing counts.
    fn describe_run(&self) -> String {
        let describe_cell = |(SubmissionId { round, client }, cell): &(SubmissionId, Cell)| match cell {
            Cell::Notice { recipient, .. } => format!("{round}:{client}>{recipient}"),
            Cell::Group { key, texts, .. } => format!("{round}:{client}{texts:?}k{}", key[0]),
        };
        let cells = Vec::from_iter(self.network.rows.iter().map(describe_cell)).join(" ");
        let list_texts =
            |client: &Client| Vec::from_iter(client.inbox.iter().map(|shown| (shown.index, shown.missing_count)));
        let inboxes = Vec::from_iter(self.clients.iter().map(|client| format!("{:?}", list_texts(client)))).join("\n");
        let lines = Vec::from_iter(self.network.rollbacks.iter().map(|size| size.line_count));
        format!("{cells}\n{inboxes}\ndisrupted: {:?}, rollbacks to lines {lines:?}", self.disrupted_ids)
    }

    fn check_client(&mut self, id: ClientId) {
        let (client, member_ids) = (&self.clients[id.0 as usize], self.list_member_ids());
        let is_intact = |id| !self.disrupted_ids.contains(&id);
        let mut check = |invariant, is_met: bool| self.violations.extend((!is_met).then_some(invariant));
        for writer in iter_ids().filter(|&writer| is_intact(writer) && is_intact(id)) {
            let shown = Vec::from_iter(client.inbox.iter().filter(|shown| self.texts[shown.index].writer == writer));
            check(Invariant::Order, shown.is_sorted_by(|left, right| left.index < right.index));
            let is_deleted = |&index: &usize| {
                self.texts[index].writer == writer && !self.clients[writer.0 as usize].outbox.contains_key(&index)
            };
            let mut start_index = 0;
            for shown in shown {
                let deleted_count = (start_index..shown.index).filter(is_deleted).count();
                check(Invariant::NoFalseGap, shown.missing_count <= deleted_count as u64);
                start_index = shown.index + 1;
            }
        }
        check(
            Invariant::Order,
            BTreeSet::from_iter(client.inbox.iter().map(|shown| shown.index)).len() == client.inbox.len(),
        );
        check(
            Invariant::NoFalseGap,
            client.count_withheld_messages() == 0
                || !self.disrupted_ids.is_empty()
                || !self.network.rollbacks.is_empty(),
        );
        for (index, text) in self.texts.iter().enumerate().filter(|(_, text)| text.reader_ids.contains(&id)) {
            let state = self.clients[text.writer.0 as usize].outbox.get(&index).map(|&(_, state)| state);
            let is_due = state == Some(MessageState::Delivered) && !self.network.revoked_ids.contains(text.writer);
            let is_excused = !is_intact(text.writer) && self.backups[text.writer.0 as usize].is_some();
            check(Invariant::NoLoss, !is_due || is_excused || client.inbox.iter().any(|shown| shown.index == index));
        }
        if member_ids.contains(&id) {
            let [number, owner_number] =
                [client, &self.clients[0]].map(|client| client.group.as_ref().map_or(0, |group| group.newest_epoch));
            let is_renewing = owner_number + 15 > self.network.round;
            check(Invariant::Progress, number == owner_number || is_renewing);
            check(Invariant::Progress, client.outbox.values().all(|&(_, state)| state == MessageState::Delivered));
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
    model.violations.extend(model.keys.intersection(&model.forbidden_keys).next().map(|_| Invariant::Secrecy));
    if !model.violations.is_empty() && removed_rule.is_none() {
        println!("seed {seed}: {:?}\n{}", model.violations, model.describe_run());
    }
    assert!(model.texts.iter().any(|text| text.is_sent), "seed {seed} has sent nothing");
    model.violations
}

#[test]
fn seeds_violate_no_invariant() {
    check_seeds("0..60", 0.0);
}

#[test]
fn seeds_with_deletions_violate_no_invariant() {
    check_seeds("0..30", DELETION_RATE);
}

#[test]
fn client_that_reads_its_removal_before_its_invitation_writes_nothing() {
    assert_eq!(list_violations_with_deletions(167, None, DELETION_RATE), BTreeSet::new());
}

/// S313
#[test]
#[should_panic(expected = "Secrecy")]
fn excluded_client_has_no_later_key_after_three_rollbacks() {
    assert_eq!(list_violations(1345, None), BTreeSet::new());
}

fn check_seeds(default_range: &str, deletion_rate: f64) {
    let range = std::env::var("GROUP_MODEL_SEEDS").unwrap_or_else(|_| default_range.to_owned());
    let (start, end) = range.split_once("..").expect("GROUP_MODEL_SEEDS has the form START..END");
    let seeds = start.parse().unwrap()..end.parse().unwrap();
    let results = seeds.map(|seed| (seed, list_violations_with_deletions(seed, None, deletion_rate)));
    assert_eq!(Vec::from_iter(results.filter(|(_, violations)| !violations.is_empty())), []);
}

#[test]
fn second_removal_is_pending_until_the_first_removed_writer_is_told() {
    [1080, 1081, 1292].into_iter().for_each(|seed| assert_eq!(list_violations(seed, None), BTreeSet::new()));
}

#[test]
fn rejected_text_of_a_writer_that_is_added_again_after_its_epoch_has_ended_is_not_shown_as_delivered() {
    assert!(!list_violations(1588, None).contains(&Invariant::NoLoss));
    assert!(list_violations(1588, Some(Rule::LowerExclusionRow)).contains(&Invariant::NoLoss));
}

/// If a change has outdated the seed of a rule, this searches for another and prints it.
#[test]
fn removing_any_rule_violates_an_invariant() {
    let mutations = [
        (Rule::WithholdEarlierKeys, Invariant::Secrecy, 12),
        (Rule::WaitForOwnerCells, Invariant::Secrecy, 5),
        (Rule::WaitAfterUndecryptedCell, Invariant::Secrecy, 86),
        (Rule::WaitForRevokedMember, Invariant::Secrecy, 2),
        (Rule::StopAtEpochEnd, Invariant::Secrecy, 148),
        (Rule::AwaitOwnSnapshots, Invariant::Secrecy, 232),
        (Rule::ResendSnapshotAfterRollback, Invariant::Secrecy, 217),
        (Rule::ScanFromEpochStart, Invariant::NoLoss, 2),
        (Rule::RejectRemovedWriter, Invariant::RemovedWriterIsSilent, 7),
        (Rule::RepeatAtEpochChange, Invariant::NoFalseGap, 103),
        (Rule::OmitGapOfNewcomer, Invariant::NoFalseGap, 18),
        (Rule::LowerFloorAfterRollback, Invariant::Order, 640),
    ];
    let is_undetected = |&(rule, invariant, known_seed): &(Rule, Invariant, u64)| {
        let is_detected = |&seed: &u64| list_violations(seed, Some(rule)).contains(&invariant);
        let seed = std::iter::once(known_seed).chain(0..400).find(is_detected);
        seed.inspect(|seed| println!("(Rule::{rule:?}, Invariant::{invariant:?}, {seed}),")).is_none()
    };
    assert_eq!(Vec::from_iter(mutations.into_iter().filter(is_undetected)), []);
}
