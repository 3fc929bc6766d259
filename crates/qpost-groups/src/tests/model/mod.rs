//! Runs whole clients through random commands and faults, and checks the promises of the crate's README.
//!
//! `QPOST_MODEL_SEEDS=0..10000` selects other seeds, and `QPOST_MODEL_LOG=1` prints the events of each failing one.

mod client;
mod hostile;
mod network;
mod promises;
mod record;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qpost_messaging::{CellOutcome, Rng};
use qpost_protocol::table::TAG_INDEX;
use qpost_protocol::{ClientId, Round, SubmissionId};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use self::client::Client;
use self::network::{Cell, FIRST_ROUND, Network, PERIOD_ROUNDS};
use self::record::{Command, GroupCell, Promise, Record, Text, list_stamps};
use super::{CLIENT_COUNT, get_identity};
use crate::notice::Body;
use crate::table::Table;
use crate::{Change, Group, Membership, Notice, Obstacle, Role};

const FAULT_ROUNDS: u64 = 360;
/// They cover the two timeouts of a text whose predecessor is lost.
const QUIET_ROUNDS: u64 = 5 * PERIOD_ROUNDS;
const MAX_CLOCK_ERROR_ROUNDS: u64 = 4;
/// No honest administrator adds it in a run with a seizure.
const ACCOMPLICE_ID: ClientId = ClientId(CLIENT_COUNT - 1);

/// The kinds of events of one run. The administrators have the lowest identifiers.
#[derive(Clone, Copy, Debug)]
struct Profile {
    administrator_count: u32,
    /// Without faults, only the commands, single failed submissions and absences of up to 10 rounds in 30 remain.
    has_faults: bool,
    has_restores: bool,
    has_restarts: bool,
    has_revocations: bool,
    has_closing: bool,
    /// The probability that a cell is undecryptable.
    failure_rate: f64,
    /// The probability that a client polls a waiting line or cell in one round.
    read_rate: f64,
}

struct Model {
    profile: Profile,
    is_logged: bool,
    rng: Rng,
    network: Network,
    record: Record,
    clients: Vec<Client>,
    /// By client: each backup with its generation.
    backups: Vec<Vec<(usize, Client)>>,
    /// By client: the first round in which it is online again.
    return_rounds: Vec<Round>,
    clock_errors: Vec<i64>,
    restore_rounds: Vec<(ClientId, Round)>,
    /// The requester and the recipient of each session request on its way.
    session_requests: Vec<(ClientId, ClientId)>,
    /// By administrator: the round since which it has waited for reports.
    wait_rounds: BTreeMap<ClientId, Round>,
    /// By the index of a completed removal, and by client: the round since which its present copy has had the removal.
    knowledge_rounds: BTreeMap<(usize, ClientId), Round>,
    /// By the same index: the stamp of the removal.
    removal_stamps: BTreeMap<usize, u64>,
    declined_ids: BTreeSet<ClientId>,
    /// That of the first command that closes the group.
    closing_round: Round,
    /// The administrator that waits for its closing.
    closing_id: Option<ClientId>,
    /// The round in which that wait has ended, and the clients that it listed then.
    completed_closing: Option<(Round, BTreeSet<ClientId>)>,
    hostile_id: Option<ClientId>,
    hostile_notices: Vec<Notice>,
    seized_id: ClientId,
    seizure_round: Round,
    /// By honest client: those that it listed at the seizure.
    members_at_seizure: BTreeMap<ClientId, BTreeSet<ClientId>>,
}

impl Model {
    fn new(seed: u64) -> Self {
        let mut rng = Rng::seed_from_u64(seed);
        let has_faults = !seed.is_multiple_of(8);
        let mut draw_flag = |probability| rng.random_bool(probability) && has_faults;
        let profile = Profile {
            administrator_count: [1, 3, 2][seed as usize % 3],
            has_faults,
            has_restores: draw_flag(0.7),
            has_restarts: draw_flag(0.3),
            has_revocations: draw_flag(0.4),
            failure_rate: if draw_flag(0.4) { 0.04 } else { 0.0 },
            read_rate: if draw_flag(0.3) { 0.3 } else { 0.7 },
            has_closing: rng.random_bool(0.25),
        };
        let mut model = Self {
            profile,
            is_logged: std::env::var_os("QPOST_MODEL_LOG").is_some(),
            network: Network::new(PERIOD_ROUNDS * rng.random_range(1..=2)),
            record: Record { round: FIRST_ROUND, ..Record::default() },
            clients: (0..CLIENT_COUNT).map(|id| Client::new(ClientId(id))).collect(),
            backups: vec![Vec::new(); CLIENT_COUNT as usize],
            return_rounds: vec![0; CLIENT_COUNT as usize],
            clock_errors: (0..CLIENT_COUNT)
                .map(|_| [0, 0, -1, 1].choose(&mut rng).unwrap() * MAX_CLOCK_ERROR_ROUNDS as i64)
                .collect(),
            restore_rounds: Vec::new(),
            session_requests: Vec::new(),
            wait_rounds: BTreeMap::new(),
            knowledge_rounds: BTreeMap::new(),
            removal_stamps: BTreeMap::new(),
            declined_ids: BTreeSet::new(),
            closing_round: Round::MAX,
            closing_id: None,
            completed_closing: None,
            hostile_id: (seed % 8 == 1 || seed % 8 == 2).then_some(ACCOMPLICE_ID),
            hostile_notices: Vec::new(),
            seized_id: ClientId(rng.random_range(0..profile.administrator_count)),
            seizure_round: if seed % 8 == 3 { FIRST_ROUND + rng.random_range(60..250) } else { Round::MAX },
            members_at_seizure: BTreeMap::new(),
            rng,
        };
        let others = Vec::from_iter((1..profile.administrator_count).map(|id| get_identity(ClientId(id))));
        let group = Group::create_group(get_identity(ClientId(0)), "desk", &others, FIRST_ROUND, &mut model.rng);
        model.clients[0].group = Some(group.unwrap());
        model.clients[0].accepted_stamps.insert(0);
        for id in profile.administrator_count..6 {
            model.change_role(ClientId(0), ClientId(id), if id < 5 { Role::Writer } else { Role::Reader });
        }
        model
    }

    fn is_online(&self, id: ClientId) -> bool {
        self.return_rounds[id.0 as usize] <= self.network.round && !self.network.revoked_ids.contains(&id)
    }

    /// Returns the round that the device of `id` shows. An online one follows the servers' time.
    fn get_device_round(&self, id: ClientId) -> Round {
        self.network.round.saturating_add_signed(if self.is_online(id) { 0 } else { self.clock_errors[id.0 as usize] })
    }

    fn record_command(&mut self, issuer: ClientId, target: ClientId, role: Role, is_awaited: bool) {
        self.record.log_event(format!("{issuer} makes {target} {role:?}"));
        let earlier = self.record.commands.iter_mut().filter(|command| command.target == target);
        earlier.filter(|command| command.issuer == issuer).for_each(|command| command.is_awaited = false);
        let (round, completion, forgotten_round) = (self.network.round, None, None);
        self.record.commands.push(Command {
            round,
            issuer,
            target,
            role,
            is_awaited,
            is_overridden: false,
            completion,
            forgotten_round,
        });
    }

    fn change_role(&mut self, issuer: ClientId, id: ClientId, role: Role) {
        let round = self.get_device_round(issuer);
        let Some(group) = &mut self.clients[issuer.0 as usize].group else { return };
        if group.request_changes(&[Change { id, role }], round).is_ok() {
            self.record_command(issuer, id, role, true);
        }
    }

    fn queue_text(&mut self, writer: ClientId) {
        let (index, round, has_file) =
            (self.record.texts.len(), self.get_device_round(writer), self.rng.random_bool(0.1));
        let client = &mut self.clients[writer.0 as usize];
        let Some(group) =
            client.group.as_ref().filter(|group| group.find_obstacle().is_none_or(Obstacle::is_transient))
        else {
            return;
        };
        let (listed_stamps, run_tag, queue_round) = (list_stamps(group), client.run_tag, self.network.round);
        let id = client.queue_text(index, has_file, round);
        self.record.texts.push(Text::new((writer, run_tag), id, queue_round, has_file, listed_stamps));
        self.record.log_event(format!("{writer} queues text {index}, has_file={has_file}"));
    }

    fn create_backup(&mut self, id: ClientId) {
        let (index, generation) = (id.0 as usize, &mut self.record.backup_generations[id.0 as usize]);
        *generation += 1;
        self.clients[index].readable_generations.insert(*generation);
        self.backups[index].push((*generation, self.clients[index].clone()));
        self.record.log_event(format!("{id} creates backup {}", self.record.backup_generations[index]));
    }

    /// Only the two newest backups decrypt the cells that were sent to a later copy.
    fn restore_backup(&mut self, id: ClientId) {
        let index = id.0 as usize;
        let Some((generation, backup)) = self.backups[index].choose(&mut self.rng) else { return };
        self.restore_rounds.push((id, self.network.round));
        let mut client = backup.restore_backup(self.restore_rounds.len() as u32, &mut self.record);
        let next_generation = self.record.backup_generations[index] + 1;
        let first_generation = if generation + 2 >= next_generation { *generation } else { next_generation };
        client.readable_generations = (first_generation..=next_generation).collect();
        self.record.log_event(format!("{id} is restored from backup {generation}"));
        (self.clients[index], self.record.backup_generations[index]) = (client, next_generation);
        let commands = self.record.commands.iter_mut().filter(|command| command.issuer == id);
        commands.for_each(|command| command.is_awaited = false);
        self.knowledge_rounds.retain(|&(_, other), _| other != id);
        self.wait_rounds.remove(&id);
        self.closing_id.take_if(|other| *other == id);
    }

    fn leave_group(&mut self, id: ClientId) {
        let Some(group) = &mut self.clients[id.0 as usize].group else { return };
        let (membership, is_administrator) = (group.get_membership(), group.get_charter().is_administrator(id));
        if membership == Membership::Left
            || (is_administrator && (membership != Membership::Joined || group.is_closed()))
        {
            return;
        }
        group.leave_group();
        if is_administrator {
            self.record.log_event(format!("{id} closes the group"));
            (self.closing_round, self.closing_id) = (self.closing_round.min(self.network.round), Some(id));
        } else {
            self.members_at_seizure.remove(&id);
            self.declined_ids.extend((membership == Membership::Invited).then_some(id));
            self.knowledge_rounds.retain(|&(_, other), _| other != id);
            self.record_command(id, id, Role::Removed, false);
        }
        self.clients[id.0 as usize].apply_effects(&mut self.record);
    }

    fn restart_network(&mut self) {
        let first_lost_round = self.network.round - self.rng.random_range(0..8);
        self.record.log_event(format!("the network restarts without the commits from round {first_lost_round} on"));
        self.network.restart_lineage(first_lost_round);
        for command in &mut self.record.commands {
            if command.completion.take_if(|(round, _)| *round >= first_lost_round).is_some() {
                command.is_awaited = false;
            }
        }
        self.completed_closing.take_if(|(round, _)| *round >= first_lost_round);
    }

    /// Lets the user of `id` act, and its device fail.
    fn inject_events(&mut self, id: ClientId) {
        let (profile, index, round) = (self.profile, id.0 as usize, self.network.round);
        let is_administrator = id.0 < profile.administrator_count;
        let last_id = if self.seizure_round < Round::MAX { ACCOMPLICE_ID.0 } else { CLIENT_COUNT };
        let other = ClientId(self.rng.random_range(profile.administrator_count..last_id));
        match self.rng.random_range(0..1000) {
            0..12 if self.is_online(id) && (profile.has_faults || self.return_rounds[index] + 20 <= round) => {
                let durations: &[u64] = if profile.has_faults { &[2, 5, 10, 25, 25, 70, 130] } else { &[2, 5, 10] };
                self.return_rounds[index] = round + durations.choose(&mut self.rng).unwrap();
                self.record.log_event(format!("{id} is offline until {}", self.return_rounds[index]));
            }
            12..18 if profile.has_restores => self.create_backup(id),
            18..24 if profile.has_restores && (is_administrator || self.rng.random_bool(0.4)) => {
                self.restore_backup(id)
            }
            24..64 if is_administrator && self.rng.random_ratio(1, profile.administrator_count) => {
                let role = *[Role::Removed, Role::Removed, Role::Writer, Role::Writer, Role::Reader]
                    .choose(&mut self.rng)
                    .unwrap();
                if !self.network.revoked_ids.contains(&other) && !self.clients[index].blocked_ids.contains(&other) {
                    self.change_role(id, other, role);
                }
            }
            64..66 if is_administrator && profile.has_revocations => {
                self.clients[index].blocked_ids.insert(other);
                self.record_command(id, other, Role::Removed, false);
            }
            66..86 if !self.clients[index].blocked_ids.is_empty() => self.unblock_clients(id),
            86 if profile.has_revocations && self.seizure_round == Round::MAX && self.network.revoked_ids.len() < 2 => {
                self.network.revoked_ids.insert(id);
                if is_administrator {
                    self.record.log_event(format!("{id} is revoked"));
                } else {
                    self.record_command(id, id, Role::Removed, false);
                }
            }
            87..107 if self.seizure_round == Round::MAX => self.reinstate_client(id),
            107..109 if !is_administrator || (profile.has_closing && round > FIRST_ROUND + 150) => self.leave_group(id),
            109..113 if profile.has_faults => self.clients[index].delete_text(&mut self.record),
            113..163 if !self.network.revoked_ids.contains(&id) => self.queue_text(id),
            _ => {}
        }
    }

    /// A block or a revocation removes its client at any time until it ends.
    fn unblock_clients(&mut self, id: ClientId) {
        for other in std::mem::take(&mut self.clients[id.0 as usize].blocked_ids) {
            self.record_command(id, other, Role::Removed, false);
        }
    }

    fn reinstate_client(&mut self, id: ClientId) {
        if self.network.revoked_ids.remove(&id) {
            self.record.log_event(format!("{id} is reinstated"));
            self.network.reinstated_ids.push(id);
            if id.0 >= self.profile.administrator_count {
                self.record_command(id, id, Role::Removed, false);
            }
        }
    }

    /// Records the saved `cell` of `id`, and checks what its sender may not send.
    fn record_cell(&mut self, id: SubmissionId, cell: &Cell, is_honest: bool) {
        let group = self.clients[id.client.0 as usize].group.as_ref().filter(|_| is_honest);
        let is_invited = group.is_some_and(|group| group.get_membership() == Membership::Invited);
        self.record.check_promise(Promise::Acceptance, !is_invited, || format!("{id:?} is of an invited client"));
        match cell {
            Cell::Notice { recipient, bytes, .. } => {
                let Some(notice) = Notice::from_bytes(bytes) else { return assert!(!is_honest, "{id:?} is malformed") };
                let tables =
                    Vec::from_iter(notice.rosters.iter().filter_map(|roster| roster.get_table(&notice.charter)));
                if self.is_logged {
                    let describe_table = |table: &Table| {
                        let entries = table
                            .entries
                            .iter()
                            .map(|(id, it)| (id.0, it.get_rank(), it.first_round, it.write_end_round));
                        format!("{} {:?} {:?}", table.horizon, table.closing_round, Vec::from_iter(entries))
                    };
                    let tables = Vec::from_iter(tables.iter().map(describe_table));
                    self.record.log_event(format!("{} > {recipient}: {notice:?} {tables:?}", id.client));
                }
                if let Body::Sync(sync) = &notice.body {
                    let stamp = tables.iter().map(|table| table.get_entry(*recipient).removal_stamp).max().unwrap_or(0);
                    let keys = sync.keys.iter().filter(|_| id.round < self.seizure_round);
                    self.record.addressed_keys[recipient.0 as usize]
                        .extend(keys.map(|key| ((key.id, key.rounds.start, stamp), key.clone())));
                }
                self.hostile_notices.extend((is_honest && self.hostile_id == Some(*recipient)).then_some(notice));
            }
            Cell::Group { body, text_indices } => {
                let Some(group) = group else { return };
                self.record.log_event(format!("{} writes {text_indices:?}", id.client));
                let (table, ids) =
                    (group.get_intended_table(), (self.profile.administrator_count..CLIENT_COUNT).map(ClientId));
                let removal_stamps = ids.map(|id| (id, table.get_entry(id).removal_stamp)).collect();
                self.record.cells.push(GroupCell {
                    id,
                    tag: body[TAG_INDEX],
                    text_indices: text_indices.clone(),
                    removal_stamps,
                });
                text_indices.iter().for_each(|&index| self.record.texts[index].submissions.push(id));
                let is_stopped =
                    self.network.revoked_ids.first().is_some_and(|id| id.0 < self.profile.administrator_count);
                let is_closed = self.completed_closing.as_ref().is_some_and(|(round, ids)| {
                    ids.contains(&id.client)
                        && text_indices.iter().any(|&index| self.record.texts[index].queue_round > *round)
                });
                self.record.check_promise(Promise::Stop, !is_stopped && !is_closed, || format!("{id:?}"));
            }
        }
    }

    fn submit_cell(&mut self, client: ClientId, is_quiet: bool) {
        let id = SubmissionId { round: self.network.round, client };
        let is_seized = client == self.seized_id && id.round >= self.seizure_round;
        let is_deviating = is_seized || (self.hostile_id == Some(client) && !is_quiet && self.rng.random_bool(0.4));
        let is_honest = !is_deviating;
        let cell = match (is_honest, is_seized) {
            (true, _) => self.clients[client.0 as usize].take_cell(&self.network, &mut self.record, &mut self.rng),
            (_, true) => self.forge_sync(client, client.0 as u8),
            _ => self.forge_member_cell(id),
        };
        let Some(cell) = cell else { return };
        let is_saved = self.network.pending.iter().filter(|(other, _)| other.client == client).count() < 3
            && self.rng.random_bool(0.95);
        self.clients[client.0 as usize]
            .handle_outcome(id, if is_saved { CellOutcome::Saved } else { CellOutcome::Failed });
        if is_saved {
            self.record_cell(id, &cell, is_honest);
            self.network.pending.push((id, cell));
        }
    }

    /// Records that the administrator `id` continues with the members that it lists. It cannot know of a removal or a closing that none of them has
    /// had since its wait began, nor of any if `is_confirmed`.
    fn record_resumption(&mut self, id: ClientId, wait_round: Round, is_confirmed: bool) {
        let listed_ids = list_stamps(self.clients[id.0 as usize].group.as_ref().unwrap());
        self.record.log_event(format!("{id} resumes, is_confirmed={is_confirmed}"));
        let is_closed = |id: &ClientId| self.clients[id.0 as usize].group.as_ref().is_some_and(Group::is_closed);
        if !is_closed(&id) && (is_confirmed || !listed_ids.keys().any(is_closed)) {
            self.completed_closing = None;
        }
        for (index, command) in self.record.commands.iter_mut().enumerate() {
            let is_known = |other| self.knowledge_rounds.get(&(index, other)).is_some_and(|&round| round <= wait_round);
            let is_remembered = is_known(id) || (!is_confirmed && listed_ids.keys().any(|&other| is_known(other)));
            if command.completion.is_some() && !is_remembered {
                command.forgotten_round.get_or_insert(self.network.round);
            }
        }
    }

    /// Lets the user of `id` accept, confirm, and see its commands complete.
    fn observe_group(&mut self, id: ClientId, is_quiet: bool) {
        let (client, round) = (&mut self.clients[id.0 as usize], self.network.round);
        let Some(group) = &mut client.group else { return };
        if group.get_membership() == Membership::Invited && self.rng.random_bool(0.3) {
            self.record.log_event(format!("{id} accepts"));
            assert!(group.accept_invitation());
        }
        let (stamps, table) = (list_stamps(group), group.get_intended_table());
        client.accepted_stamps.extend(stamps.get(&id).filter(|_| group.get_membership() == Membership::Joined));
        for (&index, &stamp) in &self.removal_stamps {
            let entry = table.get_entry(self.record.commands[index].target);
            if entry.removal_stamp.max(entry.change_stamp) >= stamp && group.get_membership() != Membership::Left {
                self.knowledge_rounds.entry((index, id)).or_insert(round);
            }
        }
        let obstacle = group.find_obstacle();
        if group.count_pending_notices()[1] == 0 && obstacle.is_none_or(|obstacle| obstacle == Obstacle::Closed) {
            let listed_ids = BTreeSet::from_iter(stamps.keys().copied());
            for (index, command) in
                self.record.commands.iter_mut().enumerate().filter(|(_, it)| it.issuer == id && it.is_awaited)
            {
                (command.is_awaited, command.completion) = (false, Some((round, listed_ids.clone())));
                let entry = table.get_entry(command.target);
                self.removal_stamps.insert(index, entry.removal_stamp.max(entry.change_stamp));
                self.knowledge_rounds.insert((index, id), round);
            }
            if self.closing_id.take_if(|other| *other == id).is_some() {
                self.completed_closing.get_or_insert((round, listed_ids));
            }
        }
        // A pending removal ends the renewals of its member's key.
        let is_removed =
            self.record.commands.iter().rfind(|it| it.target == id).is_some_and(|it| it.role == Role::Removed);
        let has_lapse = !is_removed
            && group.find_lapse_start().is_some()
            && !self.profile.has_faults
            && self.hostile_id != Some(id);
        self.record.check_promise(Promise::NoFalseAlarm, !has_lapse, || format!("{id} lacks a lease in round {round}"));
        let is_waiting = !group.list_silent_ids().is_empty();
        let wait_round =
            if is_waiting { Some(*self.wait_rounds.entry(id).or_insert(round)) } else { self.wait_rounds.remove(&id) };
        let Some(wait_round) = wait_round else { return };
        // The user confirms without checking the members. It must not have to if all of them are online and have accepted.
        let is_impatient = !is_quiet && self.rng.random_bool(0.01);
        let is_stuck = is_quiet && round > wait_round.max(FIRST_ROUND + FAULT_ROUNDS) + PERIOD_ROUNDS;
        if is_waiting && (is_impatient || is_stuck) {
            let silent_ids = group.list_silent_ids();
            if group.confirm_members().is_ok() {
                let can_answer = |id: &ClientId| {
                    let group = self.clients[id.0 as usize].group.as_ref();
                    group.is_some_and(|group| group.get_membership() == Membership::Joined)
                };
                let is_needless = is_stuck && self.seizure_round == Round::MAX && stamps.keys().all(can_answer);
                self.record
                    .check_promise(Promise::NoFalseAlarm, !is_needless, || format!("{id} waits for {silent_ids:?}"));
                self.record_resumption(id, round, true);
            }
        } else if !is_waiting {
            let is_closing = self.closing_id == Some(id);
            self.record_resumption(id, wait_round, is_closing);
        }
    }

    fn run_round(&mut self) {
        let (round, profile) = (self.network.round, self.profile);
        let is_quiet = round >= FIRST_ROUND + FAULT_ROUNDS;
        self.record.round = round;
        if profile.has_restarts && !is_quiet && self.rng.random_bool(0.005) {
            self.restart_network();
        }
        if round == self.seizure_round {
            let groups = self
                .clients
                .iter()
                .filter(|client| client.id != self.seized_id)
                .filter_map(|client| Some((client.id, client.group.as_ref()?)));
            self.members_at_seizure = groups
                .filter(|(_, group)| group.is_reading())
                .map(|(id, group)| (id, group.list_known_member_ids()))
                .collect();
        } else if round == self.seizure_round.saturating_add(40) {
            self.network.revoked_ids.insert(self.seized_id);
        }
        let ids = Vec::from_iter((0..CLIENT_COUNT).map(ClientId));
        for &id in &ids {
            if !is_quiet {
                self.inject_events(id);
            } else if self.seizure_round == Round::MAX {
                self.return_rounds[id.0 as usize] = 0;
                self.unblock_clients(id);
                if id.0 < profile.administrator_count {
                    self.reinstate_client(id);
                }
            }
            if self.is_online(id) {
                self.submit_cell(id, is_quiet);
            }
        }
        if is_quiet || self.rng.random_bool(0.9) {
            self.network.commit_round();
        }
        for id in ids {
            if !self.is_online(id) || !self.rng.random_bool(0.95) {
                continue;
            }
            let (client, network, record, rng) =
                (&mut self.clients[id.0 as usize], &self.network, &mut self.record, &mut self.rng);
            client.read_mailbox(network, record, rng);
            let rates = (profile.read_rate, if is_quiet { 0.0 } else { profile.failure_rate });
            self.session_requests
                .extend(client.read_notices(network, rates, record, rng).into_iter().map(|sender| (id, sender)));
            for (requester, _) in
                self.session_requests.extract_if(.., |&mut (_, recipient)| recipient == id && rng.random_bool(0.2))
            {
                client.group.iter_mut().for_each(|group| group.handle_session_request(requester));
            }
            client.read_texts(network, profile.read_rate, record, rng);
            self.observe_group(id, is_quiet);
        }
        self.network.round += 1;
    }
}

fn read_seeds(default: Range<u64>) -> Range<u64> {
    let Ok(range) = std::env::var("QPOST_MODEL_SEEDS") else { return default };
    let (start, end) = range.split_once("..").expect("QPOST_MODEL_SEEDS has the form START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

fn check_seeds(seeds: impl IntoIterator<Item = u64>) {
    qpost_protocol::keys::enable_public_cache();
    let (mut failures, mut totals) = (BTreeMap::<_, Vec<_>>::new(), [0; 5]);
    for seed in seeds {
        let mut model = Model::new(seed);
        (0..FAULT_ROUNDS + QUIET_ROUNDS).for_each(|_| model.run_round());
        let [shown_count, lost_count] = model.check_promises();
        let Record { texts, commands, violations, log, .. } = &model.record;
        let counts = [shown_count, lost_count, texts.len(), commands.len(), model.restore_rounds.len()];
        totals = std::array::from_fn(|index| totals[index] + counts[index]);
        if !violations.is_empty() {
            if model.is_logged {
                println!("{}", log.join("\n"));
            }
            println!("seed {seed}: {violations:?}, {:?}, retention {}", model.profile, model.network.retention_rounds);
            violations.keys().for_each(|&promise| failures.entry(promise).or_default().push(seed));
        }
    }
    let [shown_count, lost_count, text_count, command_count, restore_count] = totals;
    println!(
        "{text_count} texts, {command_count} commands, {restore_count} restores; of the expected texts, {shown_count} shown and {lost_count} not"
    );
    assert!(failures.is_empty(), "seeds by broken promise: {failures:?}");
    assert!(shown_count > 4 * lost_count, "notices excuse too many texts for the check of their delivery to mean much");
}

#[test]
fn seeds_break_no_promise() {
    check_seeds(read_seeds(0..64));
}

/// Each has shown a fault of an earlier version of the rules.
#[test]
fn formerly_failing_seeds_break_no_promise() {
    check_seeds([116, 193, 441, 700, 3989, 6437, 11224, 13441, 14134, 15265, 16405, 18769]);
}
