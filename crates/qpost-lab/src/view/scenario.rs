//! The presence, faults and coalition that all runs of a view test share, and the mail in which they differ.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{Result, ensure};
use qpost_protocol::parameters::{CELL_TEXT_BYTES, get_threshold};
use rand::seq::index;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::simulate::{Fault, SimulationOptions, build_workload};
use crate::workload::{
    Action, Corruption, CorruptionMode, Event, GeneratorOptions, GroupOptions, Header, Workload, generate_group_events,
};

/// The kinds of colluding client: one floods, one sends markers, one crafts bodies, and one writes to colluders.
const ROLE_COUNT: usize = 4;
const MIN_CLIENTS: usize = 2 * ROLE_COUNT;
/// The probability that a reporter goes offline or returns in a round.
const PRESENCE_CHANGE_PROBABILITY: f64 = 0.25;
const EPOCH_ROUNDS: u64 = 7;
/// The flooded client makes the same announcements in every run, one in this many rounds.
const ANNOUNCEMENT_ROUNDS: usize = 3;
/// The steps that the coalition's servers alter, in turn. The first spoils replies that only a real poll would notice.
const DEVIATIONS: [(&[&str], CorruptionMode); 5] = [
    (&["poll reply"], CorruptionMode::SecondHalf),
    (&["poll return", "mailbox return"], CorruptionMode::LastElement),
    (&[], CorruptionMode::LastElement),
    (&["mailbox reply", "acknowledgement", "forward"], CorruptionMode::Omit),
    (&[], CorruptionMode::SecondHalf),
];
const FAULTS: [Fault; 9] = [
    Fault::Kill,
    Fault::PhaseKill,
    Fault::DiskLoss,
    Fault::Pause,
    Fault::Partition,
    Fault::ClientPartition,
    Fault::Join,
    Fault::ClientCrash,
    Fault::ClientRestore,
];

/// What the honest clients write to each other. With any mail, they also have groups whose members change.
#[derive(Clone, Copy, Debug)]
pub(super) enum Mail {
    None,
    /// A message in one of 10 rounds, to random recipients. Every other client starts with a file of 2 to 9 cells.
    Light,
    /// A message of up to 2 cells in every round, half of them to one recipient.
    Heavy,
}

pub(super) struct Scenario {
    pub seed: u64,
    pub options: SimulationOptions,
    pub coalition_servers: BTreeSet<usize>,
    /// The colluding clients follow these.
    pub honest_count: usize,
    /// Has everything but the honest clients' mail.
    base: Workload,
}

fn create_send(round: u64, from: usize, to: usize, bytes: usize) -> Event {
    Event { action: Action::Send { from, to, bytes }, round, offset: 0.0 }
}

/// Returns the sessions of the honest clients with an odd index. The others stay online.
fn draw_presence(honest_count: usize, rounds: u64, rng: &mut ChaCha8Rng) -> Vec<Event> {
    let mut events = Vec::new();
    for client in (1..honest_count).step_by(2) {
        let changes = (1..rounds).filter(|_| rng.random_bool(PRESENCE_CHANGE_PROBABILITY));
        let actions = [Action::ClientOffline { client }, Action::ClientOnline { client }].into_iter().cycle();
        events.extend(changes.zip(actions).map(|(round, action)| Event { action, round, offset: 0.0 }));
    }
    events
}

/// Returns a cell of each colluder in each round. Client 0 is flooded, and reporters get markers.
fn list_colluders_mail(colluders: Range<usize>, rounds: u64) -> Vec<Event> {
    let mut events = Vec::new();
    for (index, from) in colluders.clone().enumerate() {
        let to = [0, index, index, colluders.start][index % ROLE_COUNT];
        events.extend((0..rounds).map(|round| create_send(round, from, to, CELL_TEXT_BYTES)));
    }
    events
}

fn list_announcements(rounds: u64) -> impl Iterator<Item = Event> {
    let order = Event { action: Action::NetworkAnnouncers { clients: vec![0] }, round: 0, offset: 0.0 };
    let create_event = |round| Event { action: Action::Announce { from: 0, bytes: 100 }, round, offset: 0.0 };
    std::iter::once(order).chain((4..rounds).step_by(ANNOUNCEMENT_ROUNDS).map(create_event))
}

impl Scenario {
    /// Draws the coalition and the events. Honest nodes fail only if `has_faults`, and the coalition alters every step
    /// only if `has_wrong_dealings`.
    pub fn generate_events(
        (servers, clients, rounds): (usize, usize, u64),
        seed: u64,
        has_faults: bool,
        has_wrong_dealings: bool,
    ) -> Result<Self> {
        let header =
            Header { epoch_rounds: Some(EPOCH_ROUNDS), ..Header::from_sizes("view", servers, clients, rounds) };
        header.validate_sizes()?;
        ensure!(clients >= MIN_CLIENTS, "--clients is {clients}, expected at least {MIN_CLIENTS}");
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let honest_count = clients - (clients / 5).max(ROLE_COUNT);
        let coalition_servers = BTreeSet::from_iter(index::sample(&mut rng, servers, get_threshold(servers)));
        let mut base = Workload { header, events: Vec::new() };
        base.insert_events(draw_presence(honest_count, rounds, &mut rng));
        base.insert_events(list_colluders_mail(honest_count..clients, rounds));
        let deviations = DEVIATIONS.iter().filter(|(steps, _)| has_wrong_dealings || !steps.is_empty());
        for (index, (&server, (steps, mode))) in coalition_servers.iter().zip(deviations.cycle()).enumerate() {
            let steps = steps.iter().map(|&step| step.to_owned()).collect();
            let action = Action::ServerCorrupt {
                server,
                corruption: Corruption { steps, mode: *mode, ..Corruption::default() },
            };
            let round = if index == 0 { 0 } else { rng.random_range(0..rounds) };
            base.insert_events([Event { action, round, offset: 0.0 }]);
        }
        let faults = Some(if has_faults { FAULTS.into() } else { Vec::new() });
        let mut options = SimulationOptions { faults, ..SimulationOptions::default() };
        // With random latencies, the order of two writes in one millisecond would change all later times.
        options.links.round_trip_millis = Some(40);
        let mut base = build_workload(Some(&base), &options, seed)?;
        base.insert_events(list_announcements(rounds));
        Ok(Self { seed, options, coalition_servers, honest_count, base })
    }

    pub fn list_crafting_clients(&self) -> BTreeSet<usize> {
        (self.honest_count + 2..self.base.header.clients).step_by(ROLE_COUNT).collect()
    }

    pub fn build_workload(&self, mail: Mail) -> Result<Workload> {
        let (mut workload, mut rng) = (self.base.clone(), ChaCha8Rng::seed_from_u64(self.seed));
        rng.set_stream(mail as u64);
        let (send_probability, editor_probability, max_bytes) = match mail {
            Mail::None => return Ok(workload),
            Mail::Light => (0.1, 0.0, CELL_TEXT_BYTES),
            Mail::Heavy => (1.0, 0.5, 2 * CELL_TEXT_BYTES),
        };
        let mut events = Vec::new();
        for (round, from) in
            (0..workload.header.rounds).flat_map(|round| (0..self.honest_count).map(move |from| (round, from)))
        {
            let to = if rng.random_bool(editor_probability) { 0 } else { rng.random_range(0..self.honest_count) };
            if rng.random_bool(send_probability) && to != from {
                events.push(create_send(round, from, to, rng.random_range(1..=max_bytes)));
            }
        }
        // In heavy mail, texts would leave a file no cell.
        for from in (0..self.honest_count - 1).step_by(2).filter(|_| matches!(mail, Mail::Light)) {
            let action =
                Action::SendFile { from, to: from + 1, bytes: rng.random_range(CELL_TEXT_BYTES..8 * CELL_TEXT_BYTES) };
            events.push(Event { action, round: 0, offset: 0.0 });
        }
        let group_options = GroupOptions {
            groups: self.honest_count / 4,
            group_members: 3,
            group_text_probability: 0.5,
            member_change_probability: 0.2,
            ..GroupOptions::default()
        };
        let sizes = GeneratorOptions::from_sizes(0, self.honest_count, workload.header.rounds, rng.random());
        events.extend(generate_group_events(&GeneratorOptions { group_options, ..sizes })?);
        workload.insert_events(events);
        Ok(workload)
    }
}
