//! The seeded workload generator.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use qpost_protocol::parameters::{CELL_TEXT_BYTES, FETCH_CELLS, MAX_TEXT_BYTES};
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Action, Event, GroupOptions, Header, Workload, generate_group_events};
use crate::TYPICAL_REAL_FRACTION;

/// The cells per round that a recipient is assumed to read. Receipts and equal columns use its other polls.
const READ_RATE: usize = FETCH_CELLS - 2;
/// The rounds of unread cells at which a recipient gets no further message, so that the workload drains.
const MAX_BACKLOG_ROUNDS: usize = 4;
const MULTI_CELL_PROBABILITY: f64 = 0.03;
const PHOTO_BYTES: usize = 100_000;
const RECIPIENT_DRAW_LIMIT: usize = 1000;

/// The share of cells that are real.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Load {
    /// 5% of all cells.
    Typical,
    /// The cell of every online client in every round.
    Saturated,
}

/// The settings of [`generate_workload`].
#[derive(Clone, Debug, clap::Args)]
pub struct GeneratorOptions {
    /// The number of founding servers
    #[arg(long)]
    pub servers: usize,
    /// The number of clients
    #[arg(long)]
    pub clients: usize,
    /// The number of rounds; with --scenario, 0 selects the scenario's own
    #[arg(long, required_unless_present = "scenario", default_value_t = 0, hide_default_value = true)]
    pub rounds: u64,
    /// The same seed and options give the same workload
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// The share of cells that are real
    #[arg(long, value_enum, default_value = "typical")]
    pub load: Load,
    /// The exponent of the recipients' Zipf distribution; 0 is uniform
    #[arg(long, default_value_t = 1.0)]
    pub zipf_exponent: f64,
    /// The probability that a round has a burst of messages to one recipient
    #[arg(long, default_value_t = 0.1)]
    pub burst_probability: f64,
    /// The probability that a message has a photo of 100,000 bytes, whose cells the load does not count
    #[arg(long, default_value_t = 0.0)]
    pub photo_probability: f64,
    /// The fraction of clients that go offline once and return
    #[arg(long, default_value_t = 0.1)]
    pub absent_fraction: f64,
    /// The fraction of clients that are online in each round, in sessions of --session-rounds
    #[arg(long, default_value_t = 1.0)]
    pub online_fraction: f64,
    /// The length of each session, if --online-fraction is below 1
    #[arg(long, default_value_t = 10)]
    pub session_rounds: u64,
    /// Only this many clients are online before --ramp-round, during which the others come online [default: all]
    #[arg(long, requires = "ramp_round")]
    pub initial_clients: Option<usize>,
    /// The round in which the clients beyond --initial-clients come online
    #[arg(long, requires = "initial_clients")]
    pub ramp_round: Option<u64>,
    /// The cells per round that a recipient gets at most, on average; it may have 4 rounds of them unread
    #[arg(long, default_value_t = READ_RATE)]
    pub recipient_cells: usize,
    /// The fraction of servers that are killed and replaced per 60 rounds; above 1 speeds churn up
    #[arg(long, default_value_t = 0.0)]
    pub churn_per_hour: f64,
    /// The fraction of servers that are killed together, permanently
    #[arg(long, default_value_t = 0.0)]
    pub kill_fraction: f64,
    /// The fraction of servers that are paused together
    #[arg(long, default_value_t = 0.0)]
    pub pause_fraction: f64,
    /// The length of that pause
    #[arg(long, default_value_t = 3)]
    pub pause_rounds: u64,
    /// The round of the mass kill or pause [default: a third of the rounds]
    #[arg(long)]
    pub fault_round: Option<u64>,
    /// The groups and announcements
    #[command(flatten)]
    pub group_options: GroupOptions,
}

impl GeneratorOptions {
    /// Returns options for a typical load with bursts and absences, and without faults.
    pub fn from_sizes(servers: usize, clients: usize, rounds: u64, seed: u64) -> Self {
        Self {
            servers,
            clients,
            rounds,
            seed,
            load: Load::Typical,
            zipf_exponent: 1.0,
            burst_probability: 0.1,
            photo_probability: 0.0,
            absent_fraction: 0.1,
            online_fraction: 1.0,
            session_rounds: 10,
            initial_clients: None,
            ramp_round: None,
            recipient_cells: READ_RATE,
            churn_per_hour: 0.0,
            kill_fraction: 0.0,
            pause_fraction: 0.0,
            pause_rounds: 3,
            fault_round: None,
            group_options: GroupOptions::default(),
        }
    }

    /// Returns whether `round` is in a session of `client`. Sessions are periodic, with evenly spread starts.
    fn is_in_session(&self, client: usize, round: u64) -> bool {
        let period_count = round as f64 * self.online_fraction / self.session_rounds as f64;
        ((client as f64 + 0.5) / self.clients as f64 + period_count).fract() < self.online_fraction
    }

    /// Returns the time at which `client` first comes online, unless it is one of the initial clients.
    fn find_ramp_time(&self, client: usize) -> Option<f64> {
        let (initial_count, round) = self.initial_clients.zip(self.ramp_round)?;
        Some(round as f64 + client.checked_sub(initial_count)? as f64 / (self.clients - initial_count) as f64)
    }

    fn validate_ranges(&self) -> Result<()> {
        for (name, value, limit) in [
            ("--zipf-exponent", self.zipf_exponent, 10.0),
            ("--burst-probability", self.burst_probability, 1.0),
            ("--photo-probability", self.photo_probability, 1.0),
            ("--absent-fraction", self.absent_fraction, 1.0),
            ("--online-fraction", self.online_fraction, 1.0),
            ("--churn-per-hour", self.churn_per_hour, 60.0),
            ("--kill-fraction", self.kill_fraction, 1.0),
            ("--pause-fraction", self.pause_fraction, 1.0),
            ("--group-text-probability", self.group_options.group_text_probability, 1.0),
            ("--member-change-probability", self.group_options.member_change_probability, 1.0),
            ("--announcement-probability", self.group_options.announcement_probability, 1.0),
        ] {
            ensure!((0.0..=limit).contains(&value), "{name} is {value}, expected 0 to {limit}");
        }
        ensure!(self.clients >= 2, "--clients is {}, expected at least 2", self.clients);
        ensure!(self.session_rounds > 0, "--session-rounds is 0, expected at least 1");
        ensure!(self.recipient_cells > 0, "--recipient-cells is 0, expected at least 1");
        if let Some(round) = self.ramp_round {
            ensure!((1..self.rounds).contains(&round), "--ramp-round is {round}, expected 1 to --rounds minus 1");
        }
        let fault_round = self.fault_round.unwrap_or(0);
        ensure!(fault_round < self.rounds, "--fault-round is {fault_round}, but there are {} rounds", self.rounds);
        Ok(())
    }
}

/// Generates a workload. Every absent client that has mail returns, and every paused server resumes.
pub fn generate_workload(options: &GeneratorOptions) -> Result<Workload> {
    let name = format!("{:?}-seed-{}", options.load, options.seed).to_lowercase();
    let header = Header::from_sizes(&name, options.servers, options.clients, options.rounds);
    header.validate_sizes()?;
    options.validate_ranges()?;
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    let mut workload = Workload { header, events: generate_traffic(options, &mut rng)? };
    workload.insert_events(generate_server_faults(options, &mut rng));
    workload.insert_events(generate_group_events(options)?);
    Ok(workload)
}

fn generate_traffic(options: &GeneratorOptions, rng: &mut ChaCha8Rng) -> Result<Vec<Event>> {
    let mut recipients_by_rank: Vec<usize> = (0..options.clients).collect();
    recipients_by_rank.shuffle(rng);
    let ranks = WeightedIndex::new((1..=options.clients).map(|rank| (rank as f64).powf(-options.zipf_exponent)))?;
    let absences: Vec<_> = (0..options.clients)
        .map(|_| {
            let start = rng.random_range(0..options.rounds);
            let end = (start + rng.random_range(1..=options.rounds.div_ceil(2))).min(options.rounds - 1);
            if start < end && rng.random_bool(options.absent_fraction) { start..end } else { 0..0 }
        })
        .collect();

    let mut events = Vec::new();
    let mut backlogs = vec![0_usize; options.clients];
    let mut cell_budget = 0.0;
    let mut offline_clients = BTreeSet::new();
    for round in 0..options.rounds {
        let mut add_event = |action| events.push(Event { action, round, offset: 0.0 });
        let (mut senders, mut ramp_events) = (Vec::new(), Vec::new());
        for (client, absence) in absences.iter().enumerate() {
            let ramp_time = options.find_ramp_time(client).filter(|&time| time as u64 >= round);
            let is_before_ramp = ramp_time.is_some_and(|time| time as u64 > round);
            if is_before_ramp || absence.contains(&round) || !options.is_in_session(client, round) {
                if offline_clients.insert(client) {
                    add_event(Action::ClientOffline { client });
                }
                continue;
            }
            if offline_clients.remove(&client) {
                if let Some(time) = ramp_time {
                    ramp_events.push(Event::from_time(time, Action::ClientOnline { client }));
                    continue;
                }
                add_event(Action::ClientOnline { client });
            }
            backlogs[client] = backlogs[client].saturating_sub(options.recipient_cells);
            senders.push(client);
        }
        senders.shuffle(rng);

        let burst_recipient = rng.random_bool(options.burst_probability).then(|| recipients_by_rank[ranks.sample(rng)]);
        let is_typical = options.load == Load::Typical;
        let initial_count = options.initial_clients.filter(|_| Some(round) <= options.ramp_round);
        let client_count = initial_count.unwrap_or(usize::MAX).min(options.clients);
        cell_budget += TYPICAL_REAL_FRACTION * options.online_fraction * client_count as f64;
        for from in senders {
            let has_capacity = |&to: &usize| {
                to != from && to < client_count && backlogs[to] / MAX_BACKLOG_ROUNDS < options.recipient_cells
            };
            // A burst borrows cells from the budget of later rounds.
            let burst_target = burst_recipient.filter(has_capacity);
            if is_typical && cell_budget <= 0.0 && burst_target.is_none() {
                continue;
            }
            let mut draws = (0..RECIPIENT_DRAW_LIMIT).map(|_| recipients_by_rank[ranks.sample(rng)]);
            let target = burst_target.or_else(|| draws.find(has_capacity));
            let Some(to) = target.or_else(|| (0..options.clients).find(has_capacity)) else { continue };
            // The senders of a burst write several messages each, which tests the order within a pair.
            let message_count = if is_typical && burst_target.is_some() { rng.random_range(1..=3) } else { 1 };
            for _ in 0..message_count {
                let cell_limit = if is_typical && rng.random_bool(MULTI_CELL_PROBABILITY) {
                    (options.rounds - round) as usize
                } else {
                    1
                };
                let bytes = rng.random_range(1..=(cell_limit * CELL_TEXT_BYTES).min(MAX_TEXT_BYTES));
                // Without photos, nothing more is drawn, so that a seed keeps its workload.
                match options.photo_probability > 0.0 && rng.random_bool(options.photo_probability) {
                    true => add_event(Action::SendFile { from, to, bytes: PHOTO_BYTES }),
                    false => add_event(Action::Send { from, to, bytes }),
                }
                backlogs[to] += bytes.div_ceil(CELL_TEXT_BYTES);
                cell_budget -= bytes.div_ceil(CELL_TEXT_BYTES) as f64;
            }
        }
        events.append(&mut ramp_events);
    }
    let correspondents = events.iter().filter_map(|event| match event.action {
        Action::Send { from, to, .. } | Action::SendFile { from, to, .. } => Some([from, to]),
        _ => None,
    });
    for &client in BTreeSet::from_iter(correspondents.flatten()).intersection(&offline_clients) {
        events.push(Event::from_time(options.rounds as f64, Action::ClientOnline { client }));
    }
    Ok(events)
}

fn generate_server_faults(options: &GeneratorOptions, rng: &mut ChaCha8Rng) -> Vec<Event> {
    let mut events = Vec::new();
    let mut live_servers: Vec<usize> = (0..options.servers).collect();
    let mut next_server = options.servers;
    let mut departure_budget = rng.random::<f64>();
    for round in 0..options.rounds {
        if round == options.fault_round.unwrap_or(options.rounds / 3) {
            // The shuffle runs in the first part of a period.
            let time = round as f64 + rng.random_range(0.02..0.2);
            let count_servers = |fraction: f64| (fraction * options.servers as f64).round() as usize;
            live_servers.shuffle(rng);
            for server in live_servers.split_off(options.servers - count_servers(options.kill_fraction)) {
                events.push(Event::from_time(time, Action::ServerKill { server, phase: None }));
            }
            let resume_time = (time + options.pause_rounds as f64).min(options.rounds as f64);
            for &server in live_servers.sample(rng, count_servers(options.pause_fraction)) {
                events.push(Event::from_time(time, Action::ServerPause { server }));
                events.push(Event::from_time(resume_time, Action::ServerResume { server }));
            }
        }
        departure_budget += options.churn_per_hour * options.servers as f64 / 60.0;
        let departure_count = (departure_budget as usize).min(live_servers.len());
        departure_budget = departure_budget.fract();
        let mut times: Vec<f64> = (0..departure_count).map(|_| round as f64 + rng.random::<f64>()).collect();
        times.sort_by(f64::total_cmp);
        for time in times {
            let index = rng.random_range(0..live_servers.len());
            let server = std::mem::replace(&mut live_servers[index], next_server);
            events.push(Event::from_time(time, Action::ServerKill { server, phase: None }));
            events.push(Event::from_time(time, Action::ServerJoin { server: next_server }));
            next_server += 1;
        }
    }
    events
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_cells_by_recipient(options: &GeneratorOptions) -> Vec<usize> {
        let mut counts = vec![0; options.clients];
        for event in generate_workload(options).unwrap().events {
            if let Action::Send { to, bytes, .. } = event.action {
                counts[to] += bytes.div_ceil(CELL_TEXT_BYTES);
            }
        }
        counts.sort_unstable_by(|left, right| right.cmp(left));
        counts
    }

    #[test]
    fn typical_load_fills_five_percent_of_the_cells_unevenly() {
        let counts = count_cells_by_recipient(&GeneratorOptions::from_sizes(60, 1000, 40, 1));
        assert!((2000..2050).contains(&counts.iter().sum::<usize>()));
        assert!(counts[0] > 20 * counts[100]);
    }

    #[test]
    fn saturated_load_fills_every_cell_and_drains() {
        let base = GeneratorOptions::from_sizes(60, 300, 20, 2);
        let counts =
            count_cells_by_recipient(&GeneratorOptions { load: Load::Saturated, absent_fraction: 0.0, ..base });
        assert_eq!(counts.iter().sum::<usize>(), 300 * 20);
        assert!(counts[0] <= (20 + MAX_BACKLOG_ROUNDS) * READ_RATE);
    }

    #[test]
    fn short_sessions_keep_a_fifth_of_the_clients_online_and_every_recipient_returns() {
        let base = GeneratorOptions::from_sizes(500, 5000, 15, 3);
        let workload =
            generate_workload(&GeneratorOptions { online_fraction: 0.2, absent_fraction: 0.0, ..base }).unwrap();
        let (mut online_clients, mut recipients) = (BTreeSet::from_iter(0..5000), BTreeSet::new());
        for events in workload.events.chunk_by(|left, right| left.round == right.round) {
            let previous_clients = online_clients.clone();
            for event in events {
                match event.action {
                    Action::ClientOffline { client } => assert!(online_clients.remove(&client)),
                    Action::ClientOnline { client } => assert!(online_clients.insert(client)),
                    Action::Send { to, .. } => _ = recipients.insert(to),
                    _ => {}
                }
            }
            if (1..15).contains(&events[0].round) {
                assert_eq!([online_clients.len(), online_clients.difference(&previous_clients).count()], [1000, 100]);
            }
        }
        assert!(recipients.len() > 100 && recipients.is_subset(&online_clients));
    }

    #[test]
    fn clients_beyond_the_initial_ones_come_online_during_the_ramp_round() {
        let base = GeneratorOptions { absent_fraction: 0.0, ..GeneratorOptions::from_sizes(20, 500, 8, 4) };
        let options = GeneratorOptions { initial_clients: Some(100), ramp_round: Some(3), ..base };
        let (workload, mut bytes) = (generate_workload(&options).unwrap(), Vec::new());
        workload.write_lines(&mut bytes).unwrap();
        assert_eq!(Workload::parse_bytes(&bytes).unwrap(), workload);
        let (mut online_times, mut last_sender) = (Vec::new(), 0);
        for event in &workload.events {
            match event.action {
                Action::ClientOffline { client } => assert!(client >= 100 && event.round == 0),
                Action::ClientOnline { .. } => online_times.push(event.get_time()),
                Action::Send { from, to, .. } if event.round <= 3 => assert!(from.max(to) < 100),
                Action::Send { from, .. } => last_sender = last_sender.max(from),
                _ => unreachable!(),
            }
        }
        assert_eq!((online_times.len(), online_times[0], online_times[200]), (400, 3.0, 3.5));
        assert!(last_sender >= 100);
    }

    #[test]
    fn workload_with_faults_is_deterministic_and_parses() {
        for seed in 0..20 {
            let base = GeneratorOptions::from_sizes(20, 50, 30, seed);
            let options = GeneratorOptions { churn_per_hour: 3.0, kill_fraction: 0.1, pause_fraction: 0.1, ..base };
            let workload = generate_workload(&options).unwrap();
            assert_eq!(workload, generate_workload(&options).unwrap());
            assert_eq!(workload.count_servers(), 20 + 30);
            let mut bytes = Vec::new();
            workload.write_lines(&mut bytes).unwrap();
            assert_eq!(Workload::parse_bytes(&bytes).unwrap(), workload);
        }
    }
}
