//! Draws a random fault schedule that stays within the network's tolerance.

use qpost_protocol::parameters::{CommitteeSizes, get_threshold};
use qpost_server::Phase;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, RngExt};

use crate::workload::{Action, DiskState, Event, Workload};

const PHASES: [Phase; 8] = [
    Phase::Submit,
    Phase::Forward,
    Phase::Shuffle,
    Phase::Seal,
    Phase::Publish,
    Phase::Commit,
    Phase::Mailbox,
    Phase::Poll,
];
/// The longest fault, and the longest interval between two faults.
const MAX_FAULT_ROUNDS: f64 = 3.0;
const CLIENT_CRASH_PROBABILITY: f64 = 0.2;

/// A kind of injected fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// Up to 20% of the servers crash at any time, and restart with their disks.
    Kill,
    /// The same, when they enter a phase.
    PhaseKill,
    /// Servers crash, and restart with a stale or empty disk.
    DiskLoss,
    /// All servers crash at once.
    FullCrash,
    /// Up to 20% of the servers pause.
    Pause,
    /// Any set of servers is cut off, one way or both.
    Partition,
    /// Up to 20% of the servers send with a delay.
    Delay,
    /// Clients crash and restart.
    ClientCrash,
    /// Server clocks are off by up to 2% of a round, and client clocks by up to 3 minutes.
    ClockSkew,
}

/// Returns faults of the kinds `faults` that have all ended by the end of `workload`. Server faults
/// do not overlap, and no more disks are lost in total than one entry committee tolerates.
pub(super) fn draw_faults(workload: &Workload, faults: &[Fault], round_millis: u64, rng: &mut impl Rng) -> Vec<Event> {
    let (server_count, end_time) = (workload.header.servers, workload.header.rounds as f64);
    let committee = CommitteeSizes::from_holder_count(server_count);
    let tolerated_count = get_threshold(server_count);
    let mut disk_loss_budget = tolerated_count.min(committee.save_count - committee.reconstruct_count);
    let server_faults = faults.iter().filter(|fault| ![Fault::ClientCrash, Fault::ClockSkew].contains(fault));
    let server_faults = Vec::from_iter(server_faults.copied());

    let mut events = Vec::new();
    let mut start = rng.random_range(0.0..MAX_FAULT_ROUNDS);
    while let Some(&fault) = server_faults.choose(rng) {
        // A phase occurs once per round, so a kill at a phase needs a further round.
        let end = start + rng.random_range(0.05..MAX_FAULT_ROUNDS) + f64::from(fault == Fault::PhaseKill);
        if end > end_time {
            break;
        }
        let count = match fault {
            Fault::FullCrash => server_count,
            Fault::Partition => rng.random_range(1..server_count),
            Fault::DiskLoss => rng.random_range(1..=tolerated_count).min(disk_loss_budget),
            _ => rng.random_range(1..=tolerated_count),
        };
        let servers = (0..server_count).sample(rng, count);
        let mut add_fault = |start_action, end_action| {
            events.extend([Event::from_time(start, start_action), Event::from_time(end, end_action)]);
        };
        let phase = PHASES.choose(rng).copied().filter(|_| fault == Fault::PhaseKill);
        match fault {
            Fault::Partition => add_fault(
                Action::NetworkPartition { servers, clients: Vec::new(), one_way: rng.random() },
                Action::NetworkHeal,
            ),
            Fault::Delay => {
                let millis = rng.random_range(round_millis / 200..=round_millis / 10);
                add_fault(Action::NetworkDelay { servers, millis }, Action::NetworkHeal);
            }
            Fault::Pause => {
                servers
                    .into_iter()
                    .for_each(|server| add_fault(Action::ServerPause { server }, Action::ServerResume { server }));
            }
            _ => {
                for server in servers {
                    let lost_disk = if rng.random() { DiskState::Stale } else { DiskState::Wipe };
                    let disk = if fault == Fault::DiskLoss { lost_disk } else { DiskState::Keep };
                    disk_loss_budget -= usize::from(disk != DiskState::Keep);
                    add_fault(Action::ServerKill { server, phase }, Action::ServerRestart { server, disk });
                }
            }
        }
        start = end + rng.random_range(0.05..MAX_FAULT_ROUNDS);
    }
    if faults.contains(&Fault::ClientCrash) {
        events.extend(draw_client_crashes(workload, rng));
    }
    events
}

/// Crashes only clients that the workload keeps online, so that no restart ends an absence.
fn draw_client_crashes(workload: &Workload, rng: &mut impl Rng) -> Vec<Event> {
    let mut events = Vec::new();
    for client in 0..workload.header.clients {
        let is_absent = workload.events.iter().any(|event| event.action == Action::ClientOffline { client });
        if !is_absent && rng.random_bool(CLIENT_CRASH_PROBABILITY) {
            // A crash in the first moments of a round could suppress the traffic report of the previous one.
            let start = rng.random_range(0..workload.header.rounds) as f64 + rng.random_range(0.05..1.0);
            let end = (start + rng.random_range(0.01..MAX_FAULT_ROUNDS)).min(workload.header.rounds as f64);
            events.push(Event::from_time(start, Action::ClientCrash { client }));
            events.push(Event::from_time(end, Action::ClientOnline { client }));
        }
    }
    events
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use clap::ValueEnum;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::workload::{GeneratorOptions, generate_workload};

    #[test]
    fn schedules_are_valid_end_every_fault_and_bound_disk_loss() {
        for seed in 0..200 {
            let mut workload = generate_workload(&GeneratorOptions::from_sizes(10, 8, 20, seed)).unwrap();
            let faults = draw_faults(&workload, Fault::value_variants(), 10_000, &mut ChaCha8Rng::seed_from_u64(seed));
            workload.insert_events(faults);
            let mut bytes = Vec::new();
            workload.write_lines(&mut bytes).unwrap();

            let (mut active_faults, mut disk_loss_count) = (BTreeSet::new(), 0);
            for Event { action, .. } in Workload::parse_bytes(&bytes).unwrap().events {
                let target = (action.get_server(), action.get_client());
                match action {
                    Action::Send { .. } => {}
                    Action::ServerRestart { disk, .. } => {
                        disk_loss_count += usize::from(disk != DiskState::Keep);
                        assert!(active_faults.remove(&target));
                    }
                    Action::ServerResume { .. } | Action::ClientOnline { .. } | Action::NetworkHeal => {
                        assert!(active_faults.remove(&target));
                    }
                    _ => assert!(active_faults.insert(target)),
                }
            }
            assert!(active_faults.is_empty() && disk_loss_count <= 2, "seed {seed}");
        }
    }
}
