//! Named fault schedules on top of generated traffic.

use anyhow::{Result, bail, ensure};
use clap::ValueEnum;
use qpost_protocol::parameters::{CELL_TEXT_BYTES, COMMITTEE_SIZE};
use qpost_server::Phase;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::random_scenarios::{FILL_ROUNDS, RandomSchedule};
use super::resize::add_resize_events;
use super::sleep::{SLEEP_EPOCH_ROUNDS, add_sleep_events};
use super::{Action, Corruption, DiskState, Event, GeneratorOptions, Header, Load, Partition, Stall, Workload};

pub(crate) const PHASES: [Phase; 8] = [
    Phase::Submit,
    Phase::Forward,
    Phase::Shuffle,
    Phase::Seal,
    Phase::Publish,
    Phase::Commit,
    Phase::Mailbox,
    Phase::Poll,
];
/// The start of the first fault. The shuffle runs in the first part of a period.
const FAULT_TIME: f64 = 3.05;
/// The rounds without further faults at the end of a scenario.
const FINAL_ROUNDS: u64 = 4;
const PHASE_KILL_INTERVAL_ROUNDS: f64 = 3.0;
/// The rounds in which a turnover or a rolling restart goes through the cluster once.
const CLUSTER_PASS_ROUNDS: f64 = 20.0;
/// Longer than a graceful leave.
const STOP_ROUNDS: f64 = 2.2;
const WAITING_MESSAGE_COUNT: usize = 10;
const STALL_EPOCH_ROUNDS: u64 = 8;
const SOAK_ROUNDS: u64 = 900;
const SOAK_RETENTION_ROUNDS: u64 = 100;
/// The client whose mail the turnover and the committee kill test, and which has none in a soak.
const TESTED_CLIENT: usize = 0;

/// A named fault schedule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Scenario {
    /// One server is killed in each phase of a round, and restarts.
    PhaseKills,
    /// Every server is replaced twice, while mail from round 0 waits for an absent recipient.
    Turnover,
    /// 20% of the servers are killed at once at saturated load, and stay down.
    MassKill,
    /// 20% of the servers pause at saturated load.
    MassPause,
    /// A third of an entry committee is killed after all members have acknowledged, and the sender leaves.
    CommitteeKill,
    /// Every server stops gracefully and restarts.
    RollingRestart,
    /// Servers and clients are split in half for 5 rounds.
    Partition,
    /// Churn, crashes, lost disks, a partition and corrupt servers together.
    Combined,
    /// The cluster grows fourfold and shrinks back, with wiped disks, while mail from round 0 waits for an absent recipient.
    Resize,
    /// Three groups of 30% of the servers take turns to be off, without overlap, while mail waits for an absent recipient.
    SleepTurns,
    /// A long run under churn and stalls, with short retention and one client without mail.
    Soak,
    /// Rounds stall for 45 to 65 rounds, over several epochs, while mail is queued.
    LongStall,
    /// A sender cancels messages and deletes the conversation while they are in transit, also during outages.
    Withdrawals,
    /// The clocks of up to 40% of the servers and a quarter of the clients step by up to 2 days, and are corrected.
    ClockSteps,
    /// After saturated load, the cluster grows up to threefold within 3 rounds and loses a fifth of its founders, while mail waits for an absent recipient.
    FastGrowth,
    /// After saturated load, 20% of the servers are lost for good, while mail waits for an absent recipient.
    LastingLoss,
    /// 40% of the servers are lost for good and the organizer restarts the network, while mail waits for an absent recipient.
    NetworkRestart,
    /// 30% of the servers are lost for good at saturated load and one more pauses, while mail waits for an absent recipient.
    MassLoss,
    /// Parts of the network are restarted, wiped and revoked independently. It has no workload, and needs `simulate`.
    OverlappingRestarts,
}

impl Scenario {
    /// Returns whether mail from round 0 waits for [`TESTED_CLIENT`], which is absent until the faults have ended.
    fn has_waiting_mail(self) -> bool {
        matches!(
            self,
            Self::Turnover
                | Self::Resize
                | Self::SleepTurns
                | Self::FastGrowth
                | Self::LastingLoss
                | Self::NetworkRestart
                | Self::MassLoss
        )
    }
}

/// Returns generated traffic with the faults of `scenario`. If `options.rounds` is 0, the workload ends
/// soon after the last fault.
pub fn generate_scenario(scenario: Scenario, options: &GeneratorOptions) -> Result<Workload> {
    Header::from_sizes("", options.servers, options.clients, 1).validate_sizes()?;
    let name = scenario.to_possible_value().map_or_else(String::new, |value| value.get_name().to_owned());
    let mut events = list_events(scenario, options)?;
    let min_rounds = events.iter().map(|event| event.round + 1).max().unwrap_or(1);
    let mut options = options.clone();
    match scenario {
        Scenario::MassKill
        | Scenario::MassPause
        | Scenario::FastGrowth
        | Scenario::LastingLoss
        | Scenario::MassLoss => options.load = Load::Saturated,
        // An absence of half the run would outlast the retention and every resend.
        Scenario::Soak => options.absent_fraction = 0.0,
        _ => {}
    }
    if scenario == Scenario::Soak {
        options.churn_per_hour = options.churn_per_hour.max(0.1);
    } else {
        let has_server_faults = options.churn_per_hour + options.kill_fraction + options.pause_fraction > 0.0;
        ensure!(
            !has_server_faults,
            "--scenario {name} excludes --churn-per-hour, --kill-fraction and --pause-fraction"
        );
    }
    if options.rounds == 0 {
        options.rounds = if scenario == Scenario::Soak { SOAK_ROUNDS } else { min_rounds + FINAL_ROUNDS };
    }
    ensure!(options.rounds >= min_rounds, "--rounds is {}, but --scenario {name} needs {min_rounds}", options.rounds);

    let mut workload = super::generate_workload(&options)?;
    workload.header.name = name;
    if scenario == Scenario::SleepTurns {
        workload.header.epoch_rounds = Some(SLEEP_EPOCH_ROUNDS);
    }
    match scenario {
        Scenario::Soak => {
            workload.header.retention_rounds = Some(SOAK_RETENTION_ROUNDS);
            workload.events.retain(|event| {
                !matches!(
                    event.action,
                    Action::Send { from: TESTED_CLIENT, .. } | Action::Send { to: TESTED_CLIENT, .. }
                )
            });
        }
        Scenario::LongStall => workload.header.epoch_rounds = Some(STALL_EPOCH_ROUNDS),
        _ if scenario.has_waiting_mail() || scenario == Scenario::CommitteeKill => {
            workload.events.retain(|event| event.action.get_client() != Some(TESTED_CLIENT));
        }
        _ => {}
    }
    events.sort_by(|left, right| left.get_time().total_cmp(&right.get_time()));
    workload.insert_events(events);
    Ok(workload)
}

fn list_events(scenario: Scenario, options: &GeneratorOptions) -> Result<Vec<Event>> {
    let GeneratorOptions { servers: server_count, clients: client_count, .. } = *options;
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    let mut servers = Vec::from_iter(0..server_count);
    servers.shuffle(&mut rng);
    let mut events = Vec::new();
    let mut add_event = |rounds: f64, action| events.push(Event::from_time(FAULT_TIME + rounds, action));
    let kill_server = |server| Action::ServerKill { server, phase: None };
    let get_pass_time = |index: usize| index as f64 * CLUSTER_PASS_ROUNDS / server_count as f64;
    let client = TESTED_CLIENT;
    if scenario.has_waiting_mail() {
        add_event(-FAULT_TIME, Action::ClientOffline { client });
        for from in (1..client_count).cycle().take(WAITING_MESSAGE_COUNT) {
            add_event(-FAULT_TIME, Action::Send { from, to: client, bytes: CELL_TEXT_BYTES });
        }
    }
    match scenario {
        Scenario::PhaseKills => {
            for (index, (phase, &server)) in PHASES.into_iter().zip(&servers).enumerate() {
                let start = index as f64 * PHASE_KILL_INTERVAL_ROUNDS;
                add_event(start, Action::ServerKill { server, phase: Some(phase) });
                add_event(
                    start + PHASE_KILL_INTERVAL_ROUNDS - 0.5,
                    Action::ServerRestart { server, disk: DiskState::Keep },
                );
            }
        }
        Scenario::OverlappingRestarts => {
            bail!("--scenario overlapping-restarts has no workload: use `qpost-lab simulate`")
        }
        Scenario::Resize => {
            let end_time = add_resize_events(server_count, client_count, &mut add_event);
            add_event(end_time, Action::ClientOnline { client });
        }
        Scenario::SleepTurns => {
            let return_time = add_sleep_events(&servers, &mut rng, &mut add_event);
            add_event(return_time, Action::ClientOnline { client });
        }
        Scenario::Turnover => {
            let mut second_generation = Vec::from_iter(server_count..2 * server_count);
            second_generation[..server_count / 2].shuffle(&mut rng);
            for (index, &server) in servers.iter().chain(&second_generation).enumerate() {
                // The offsets vary, so that the kills fall into every phase.
                let time = get_pass_time(index) + get_pass_time(1) * (index % 7) as f64 / 7.0;
                add_event(time, kill_server(server));
                add_event(time, Action::ServerJoin { server: server_count + index });
            }
            add_event(2.0 * CLUSTER_PASS_ROUNDS + 1.0, Action::ClientOnline { client });
        }
        Scenario::MassKill => {
            servers[..server_count / 5].iter().for_each(|&server| add_event(0.0, kill_server(server)))
        }
        Scenario::MassPause => {
            for &server in &servers[..server_count / 5] {
                add_event(0.0, Action::ServerPause { server });
                add_event(options.pause_rounds as f64, Action::ServerResume { server });
            }
        }
        Scenario::CommitteeKill => {
            let count = COMMITTEE_SIZE / 3;
            ensure!(
                server_count >= 5 * count,
                "--scenario committee-kill needs {} servers, to kill at most 20%",
                5 * count
            );
            add_event(0.0, Action::Send { from: client, to: client_count - 1, bytes: CELL_TEXT_BYTES });
            add_event(0.0, Action::CommitteeKill { client, count });
        }
        Scenario::RollingRestart => {
            for (index, &server) in servers.iter().enumerate() {
                add_event(get_pass_time(index), Action::ServerStop { server });
                add_event(get_pass_time(index) + STOP_ROUNDS, Action::ServerRestart { server, disk: DiskState::Keep });
            }
        }
        Scenario::Partition => {
            let (servers, clients) = (servers[..server_count / 2].to_vec(), (0..client_count).step_by(2).collect());
            add_event(0.0, Action::NetworkPartition(Partition { servers, clients, one_way: false }));
            add_event(5.0, Action::NetworkHeal);
        }
        Scenario::Combined => {
            ensure!(server_count >= 20, "--scenario combined needs 20 servers");
            // Each group is 5% of the servers.
            let groups = Vec::from_iter(servers.chunks(server_count / 20));
            for &server in groups[0] {
                add_event(0.0, Action::ServerCorrupt { server, corruption: Corruption::default() });
            }
            for (index, &server) in groups[1..7].concat().iter().enumerate() {
                let time = 1.3 + get_pass_time(index) * 5.0;
                add_event(time, kill_server(server));
                add_event(time, Action::ServerJoin { server: server_count + index });
            }
            for (group, time, disk) in
                [(7, 2.4, DiskState::Keep), (8, 8.7, DiskState::Wipe), (9, 23.1, DiskState::Stale)]
            {
                for &server in groups[group] {
                    add_event(time, kill_server(server));
                    add_event(time + 2.0, Action::ServerRestart { server, disk });
                }
            }
            add_event(
                14.5,
                Action::NetworkPartition(Partition { servers: groups[10..18].concat(), ..Partition::default() }),
            );
            add_event(17.0, Action::NetworkHeal);
        }
        Scenario::Soak => {
            let stall = Stall { servers: servers[..server_count / 5].to_vec(), stop_millis: 200, period_millis: 3000 };
            add_event(-FAULT_TIME, Action::NetworkStall(stall));
        }
        Scenario::LongStall
        | Scenario::Withdrawals
        | Scenario::ClockSteps
        | Scenario::FastGrowth
        | Scenario::LastingLoss
        | Scenario::MassLoss
        | Scenario::NetworkRestart => {
            ensure!(client_count >= 3, "clients is {client_count}, but this scenario needs 3");
            let mut schedule =
                RandomSchedule { rng: &mut rng, servers: &servers, client_count, add_event: &mut add_event };
            let end_time = match scenario {
                Scenario::LongStall => schedule.add_long_stall(),
                Scenario::Withdrawals => schedule.add_withdrawals(),
                Scenario::ClockSteps => schedule.add_clock_steps(),
                Scenario::FastGrowth => schedule.add_growth(),
                Scenario::LastingLoss => schedule.add_lasting_loss(FILL_ROUNDS),
                Scenario::MassLoss => schedule.add_mass_loss(),
                _ => schedule.add_network_restart(),
            };
            if scenario.has_waiting_mail() {
                add_event(end_time, Action::ClientOnline { client });
            }
        }
    }
    Ok(events)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_scenario_parses_to_itself() {
        let scenarios = Scenario::value_variants().iter().filter(|&&value| value != Scenario::OverlappingRestarts);
        for (&scenario, servers) in scenarios.flat_map(|value| [(value, 25), (value, 130)]) {
            let workload = generate_scenario(scenario, &GeneratorOptions::from_sizes(servers, 30, 0, 1)).unwrap();
            let mut bytes = Vec::new();
            workload.write_lines(&mut bytes).unwrap();
            assert_eq!(Workload::parse_bytes(&bytes).unwrap(), workload, "{scenario:?}");
        }
    }

    #[test]
    fn turnover_replaces_every_server_twice_before_the_recipient_returns() {
        let workload = generate_scenario(Scenario::Turnover, &GeneratorOptions::from_sizes(20, 30, 0, 1)).unwrap();
        let mut running_servers = BTreeSet::from_iter(0..20);
        let events = workload.events.iter().take_while(|event| event.action != Action::ClientOnline { client: 0 });
        events.for_each(|event| event.action.update_running_servers(&mut running_servers));
        assert_eq!(running_servers, BTreeSet::from_iter(40..60));
    }
}
