//! Draws a random fault schedule that stays within the network's tolerance.

use std::ops::Range;

use qpost_protocol::parameters::{CommitteeSizes, get_threshold};
use rand::seq::{IndexedRandom, IteratorRandom, index};
use rand::{Rng, RngExt};

use super::resize::draw_resize;
use crate::workload::{Action, DiskState, Event, Header, PHASES, Partition, Stall, Workload};

/// The longest fault, and the longest interval between the starts of two faults.
const MAX_FAULT_ROUNDS: f64 = 3.0;
const CLIENT_CRASH_PROBABILITY: f64 = 0.2;
const CLIENT_RESTORE_PROBABILITY: f64 = 0.1;
/// The probability of each of joins, short epochs, short retention, packet loss, stalls and disconnected pairs in a run.
const FEATURE_PROBABILITY: f64 = 0.4;
const EPOCH_ROUNDS: Range<u64> = 3..9;
/// Three retention periods, after which a message expires, outlast every absence and outage.
const RETENTION_ROUNDS: Range<u64> = 8..16;

/// A kind of injected fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// Servers crash at any time, and restart with their disks.
    Kill,
    /// The same, when they enter a phase.
    PhaseKill,
    /// Servers leave gracefully, and restart.
    Stop,
    /// Servers crash, and restart with a stale or empty disk.
    DiskLoss,
    /// Servers crash, and never return.
    Departure,
    /// All servers crash at once.
    FullCrash,
    /// Servers pause.
    Pause,
    /// Any set of servers is cut off, one way or both.
    Partition,
    /// Any set of clients is cut off, alone or with some servers.
    ClientPartition,
    /// Up to 20% of the servers send with a delay.
    Delay,
    /// The cluster grows by up to a half.
    Join,
    /// The cluster grows until the dropbox is re-encoded, and shrinks from round 20 on. The client capacity rises.
    Resize,
    /// Clients crash and restart.
    ClientCrash,
    /// Clients are restored from an old copy.
    ClientRestore,
    /// Epochs last 3 to 8 rounds.
    ShortEpochs,
    /// The dropbox keeps a row for 8 to 15 rounds.
    ShortRetention,
    /// Server clocks are off by up to 2% of a round, and client clocks by up to 3 minutes.
    ClockSkew,
    /// Servers lose up to 2% of their packets.
    PacketLoss,
    /// Up to 20% of the servers stop repeatedly, for up to a fortieth of a round.
    Stall,
    /// 1% of the pairs of servers, and at least one, cannot connect.
    Disconnection,
}

impl Fault {
    /// The faults that can last for most of a run.
    const LASTING: [Self; 3] = [Self::PacketLoss, Self::Stall, Self::Disconnection];

    /// Returns whether the fault is drawn repeatedly, with a start and an end.
    fn is_interval(self) -> bool {
        use Fault::{ClientCrash, ClientRestore, ClockSkew, Join, Resize, ShortEpochs, ShortRetention};
        !matches!(self, Join | Resize | ClientCrash | ClientRestore | ShortEpochs | ShortRetention | ClockSkew)
            && !Self::LASTING.contains(&self)
    }
}

/// The faults so far. They are drawn in the order of their starts.
struct Schedule<'a, R> {
    rng: &'a mut R,
    events: Vec<Event>,
    founder_count: usize,
    client_count: usize,
    /// By server: the time of its join, and the end of its latest fault.
    lifetimes: Vec<(f64, f64)>,
    network_fault_end: f64,
    /// The disks that may still be lost.
    disk_loss_budget: usize,
}

impl<R: Rng> Schedule<'_, R> {
    fn add_interval(&mut self, times: &Range<f64>, start_action: Action, end_action: Action) {
        self.events.extend([Event::from_time(times.start, start_action), Event::from_time(times.end, end_action)]);
    }

    fn draw_joins(&mut self, end_time: f64) {
        let join_count = self.rng.random_range(1..=self.founder_count / 2);
        let mut times = Vec::from_iter((0..join_count).map(|_| self.rng.random_range(0.0..end_time)));
        times.sort_by(f64::total_cmp);
        for time in times {
            self.events.push(Event::from_time(time, Action::ServerJoin { server: self.lifetimes.len() }));
            self.lifetimes.push((time, 0.0));
        }
    }

    /// Returns the servers that have joined and have no fault at `time`. Event times have three decimals.
    fn list_running_servers(&self, time: f64) -> Vec<usize> {
        let is_running = |(join_time, fault_end): (f64, f64)| join_time.max(fault_end) + 0.001 < time;
        (0..self.lifetimes.len()).filter(|&server| is_running(self.lifetimes[server])).collect()
    }

    fn draw_network_fault(&mut self, fault: Fault, times: &Range<f64>, round_millis: u64) {
        // `network_heal` ends all network faults, so they do not overlap each other.
        if times.start < self.network_fault_end + 0.001 {
            return;
        }
        self.network_fault_end = times.end;
        let server_count = match fault {
            Fault::Delay => self.rng.random_range(1..=get_threshold(self.founder_count)),
            Fault::ClientPartition if self.rng.random() => 0,
            _ => self.rng.random_range(1..self.founder_count),
        };
        let client_count =
            if fault == Fault::ClientPartition { self.rng.random_range(1..=self.client_count) } else { 0 };
        let servers = (0..self.founder_count).sample(self.rng, server_count);
        let clients = (0..self.client_count).sample(self.rng, client_count);
        let action = match fault {
            Fault::Delay => {
                Action::NetworkDelay { servers, millis: self.rng.random_range(round_millis / 200..=round_millis / 10) }
            }
            _ => Action::NetworkPartition(Partition { servers, clients, one_way: self.rng.random() }),
        };
        self.add_interval(times, action, Action::NetworkHeal);
    }

    fn draw_server_fault(&mut self, fault: Fault, times: &Range<f64>) {
        let running_servers = self.list_running_servers(times.start);
        let down_count = self.lifetimes.iter().filter(|&&(_, fault_end)| fault_end > times.start).count();
        let tolerated_count = get_threshold(self.founder_count);
        let mut count = self.rng.random_range(1..=tolerated_count).min(tolerated_count.saturating_sub(down_count));
        match fault {
            Fault::FullCrash => count = running_servers.len(),
            Fault::DiskLoss | Fault::Departure => {
                count = count.min(self.disk_loss_budget);
                self.disk_loss_budget -= count;
            }
            _ => {}
        }
        let phase = PHASES.choose(self.rng).copied().filter(|_| fault == Fault::PhaseKill);
        for server in running_servers.into_iter().sample(self.rng, count) {
            let lost_disk = if self.rng.random() { DiskState::Stale } else { DiskState::Wipe };
            let disk = if fault == Fault::DiskLoss { lost_disk } else { DiskState::Keep };
            let (kill, restart) = (Action::ServerKill { server, phase }, Action::ServerRestart { server, disk });
            self.lifetimes[server].1 = if fault == Fault::Departure { f64::INFINITY } else { times.end };
            match fault {
                Fault::Departure => self.events.push(Event::from_time(times.start, kill)),
                Fault::Pause => {
                    self.add_interval(times, Action::ServerPause { server }, Action::ServerResume { server })
                }
                Fault::Stop => self.add_interval(times, Action::ServerStop { server }, restart),
                _ => self.add_interval(times, kill, restart),
            }
        }
    }

    fn draw_client_fault(&mut self, client: usize, faults: &[Fault], rounds: u64) {
        // A crash in the first moments of a round could suppress the traffic report of the previous one.
        let start = self.rng.random_range(0..rounds) as f64 + self.rng.random_range(0.05..1.0);
        let times = start..(start + self.rng.random_range(0.01..MAX_FAULT_ROUNDS)).min(rounds as f64);
        if faults.contains(&Fault::ClientCrash) && self.rng.random_bool(CLIENT_CRASH_PROBABILITY) {
            self.add_interval(&times, Action::ClientCrash { client }, Action::ClientOnline { client });
        } else if faults.contains(&Fault::ClientRestore) && self.rng.random_bool(CLIENT_RESTORE_PROBABILITY) {
            let backup_time = (start - self.rng.random_range(0.5..2.0 * MAX_FAULT_ROUNDS)).max(0.0);
            self.events.push(Event::from_time(backup_time, Action::ClientBackup { client }));
            self.add_interval(&times, Action::ClientRestore { client }, Action::ClientOnline { client });
        }
    }
}

/// Returns the start and the end of one of [`Fault::LASTING`].
fn draw_lasting_fault(fault: Fault, header: &Header, round_millis: u64, rng: &mut impl Rng) -> [Event; 2] {
    let server_count = header.servers;
    let (start_action, end_action) = match fault {
        Fault::PacketLoss => {
            (Action::NetworkLoss { per_mille: rng.random_range(1..=20) }, Action::NetworkLoss { per_mille: 0 })
        }
        Fault::Stall => {
            let (count, stop_millis) =
                (rng.random_range(1..=get_threshold(server_count)), rng.random_range(1..=round_millis / 40));
            let period_millis = rng.random_range(stop_millis + 10..=20 * stop_millis);
            let stall = Stall { servers: (0..server_count).sample(rng, count), stop_millis, period_millis };
            (Action::NetworkStall(stall), Action::NetworkStall(Stall::default()))
        }
        _ => {
            let pair_count = (server_count * (server_count - 1) / 2).div_ceil(100);
            let pairs = (0..pair_count).filter_map(|_| index::sample_array(rng, server_count)).collect();
            (Action::NetworkDisconnect { pairs }, Action::NetworkDisconnect { pairs: Vec::new() })
        }
    };
    let end_time = header.rounds as f64;
    [Event::from_time(rng.random_range(0.0..end_time / 2.0), start_action), Event::from_time(end_time, end_action)]
}

/// Adds faults of the kinds `faults`, which may overlap. All but departures end with `workload`. Apart from
/// full crashes, at most 20% of the founding size is down at once, and no more disks are lost in total than
/// one entry committee tolerates.
pub(super) fn add_faults(workload: &mut Workload, faults: &[Fault], round_millis: u64, rng: &mut impl Rng) {
    let has_joins = workload.count_servers() > workload.header.servers;
    let header = &mut workload.header;
    let [draws_joins, has_short_epochs, has_short_retention] = [Fault::Join, Fault::ShortEpochs, Fault::ShortRetention]
        .map(|fault| rng.random_bool(FEATURE_PROBABILITY) && faults.contains(&fault));
    header.epoch_rounds = header.epoch_rounds.or(has_short_epochs.then(|| rng.random_range(EPOCH_ROUNDS)));
    header.retention_rounds =
        header.retention_rounds.or(has_short_retention.then(|| rng.random_range(RETENTION_ROUNDS)));

    let (committee, end_time) = (CommitteeSizes::from_holder_count(header.servers), header.rounds as f64);
    let mut schedule = Schedule {
        rng,
        events: Vec::new(),
        founder_count: header.servers,
        client_count: header.clients,
        lifetimes: vec![(-1.0, -1.0); header.servers],
        network_fault_end: -1.0,
        disk_loss_budget: get_threshold(header.servers).min(committee.save_count - committee.reconstruct_count),
    };
    if draws_joins && !has_joins {
        schedule.draw_joins(end_time);
    }
    let interval_faults = Vec::from_iter(faults.iter().copied().filter(|fault| fault.is_interval()));
    let mut start = schedule.rng.random_range(0.0..MAX_FAULT_ROUNDS);
    while let Some(&fault) = interval_faults.choose(schedule.rng).filter(|_| start < end_time - 0.05) {
        // A phase occurs once per round, so a kill at a phase needs a further round.
        let duration = schedule.rng.random_range(0.05..MAX_FAULT_ROUNDS) + f64::from(fault == Fault::PhaseKill);
        let times = start..(start + duration).min(end_time);
        match fault {
            Fault::Partition | Fault::ClientPartition | Fault::Delay => {
                schedule.draw_network_fault(fault, &times, round_millis)
            }
            _ => schedule.draw_server_fault(fault, &times),
        }
        start += schedule.rng.random_range(0.05..1.5 * MAX_FAULT_ROUNDS);
    }
    // A restart must not end one of the workload's absences.
    let is_absent = |client| workload.events.iter().any(|event| event.action == Action::ClientOffline { client });
    for client in (0..workload.header.clients).filter(|&client| !is_absent(client)) {
        schedule.draw_client_fault(client, faults, workload.header.rounds);
    }
    workload.insert_events(schedule.events);
    if faults.contains(&Fault::Resize) && workload.count_servers() == workload.header.servers && rng.random() {
        workload.insert_events(draw_resize(&workload.header, rng));
    }
    for fault in Fault::LASTING {
        if faults.contains(&fault) && rng.random_bool(FEATURE_PROBABILITY) {
            workload.insert_events(draw_lasting_fault(fault, &workload.header, round_millis, rng));
        }
    }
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
    fn schedules_are_valid_and_bound_departures_and_disk_loss() {
        for seed in 0..500 {
            let mut workload = generate_workload(&GeneratorOptions::from_sizes(10, 8, 20, seed)).unwrap();
            add_faults(&mut workload, Fault::value_variants(), 10_000, &mut ChaCha8Rng::seed_from_u64(seed));
            let mut bytes = Vec::new();
            workload.write_lines(&mut bytes).unwrap();
            assert_eq!(Workload::parse_bytes(&bytes).unwrap(), workload);

            let (mut active_faults, mut disk_loss_count) = (BTreeSet::new(), 0);
            for Event { action, .. } in workload.events {
                let target = (action.get_server(), action.get_client());
                match action {
                    Action::Send { .. }
                    | Action::ServerJoin { .. }
                    | Action::ClientBackup { .. }
                    | Action::NetworkLoss { .. }
                    | Action::NetworkStall(_)
                    | Action::NetworkDisconnect { .. }
                    | Action::NetworkOrder { .. } => {}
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
            assert!(active_faults.iter().all(|(server, _)| server.is_some()), "seed {seed}");
            assert!(active_faults.len() + disk_loss_count <= 2, "seed {seed}");
        }
    }
}
