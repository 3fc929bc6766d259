//! Draws the events of a seed.
//!
//! A run has several phases. In each, the organizer reaches one part of the servers, and the others are stopped or cut
//! off. Each seed enables a random subset of the fault kinds, and aims them at a few fixed groups of servers.

use qpost_protocol::parameters::get_threshold;
use rand::seq::{IndexedRandom, index};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::plan::{CLIENT_COUNT, CORRESPONDENTS, Event, Header, MIN_RESTART_SERVERS, Plan, RestartChoices};

/// The smallest network in which over two thirds remain beside the smallest restart.
const LARGE_NETWORK_SERVERS: usize = 16;
/// A part that runs this long forgets the addresses of departed servers.
const SHORT_RETENTION_ROUNDS: u64 = 16;

/// The correspondent that is stopped from before the late servers join until the healing.
const ABSENT_CLIENT: usize = CORRESPONDENTS[1];

/// The probability of each optional event in one phase. It is 0 for the kinds that a seed disables.
struct Probabilities {
    partition: f64,
    absent_clients: f64,
    other_split: f64,
    destruction: f64,
    wipe: f64,
    old_disk: f64,
    server_clock: f64,
    week: f64,
    old_directory: f64,
    import: f64,
    organizer_clock: f64,
    irregular_restart: f64,
    server_revocation: f64,
    client_revocation: f64,
    key_revocation: f64,
}

impl Probabilities {
    fn draw_subset(rng: &mut ChaCha8Rng) -> Self {
        let mut enable_kind = |seed_share, probability| if rng.random_bool(seed_share) { probability } else { 0.0 };
        Self {
            partition: enable_kind(0.7, 0.7),
            absent_clients: enable_kind(0.5, 0.5),
            other_split: enable_kind(0.5, 0.5),
            destruction: enable_kind(0.3, 0.6),
            wipe: enable_kind(0.3, 0.4),
            old_disk: enable_kind(0.3, 0.5),
            server_clock: enable_kind(0.15, 0.4),
            week: enable_kind(0.15, 0.3),
            old_directory: enable_kind(0.4, 0.6),
            import: enable_kind(0.3, 0.5),
            organizer_clock: enable_kind(0.4, 0.6),
            irregular_restart: enable_kind(0.5, 0.5),
            server_revocation: enable_kind(0.45, 0.8),
            client_revocation: enable_kind(0.7, 0.3),
            key_revocation: enable_kind(0.25, 0.4),
        }
    }
}

struct Generator {
    rng: ChaCha8Rng,
    header: Header,
    probabilities: Probabilities,
    /// Two groups of servers. A phase reaches one of them or its complement.
    splits: [Vec<usize>; 2],
    /// The only server with an old disk or a wrong clock, which count as Byzantine faults.
    faulty_server: usize,
    /// Whether a group is destroyed or revoked. The loss of another would mostly leave too few servers.
    has_lost_group: bool,
    events: Vec<Event>,
}

impl Generator {
    fn list_other_servers(&self, servers: &[usize]) -> Vec<usize> {
        (0..self.header.servers).filter(|server| !servers.contains(server)).collect()
    }

    fn draw_subset(&mut self, servers: &[usize], max_count: usize) -> Vec<usize> {
        let count = self.rng.random_range(1..=max_count);
        let mut subset = Vec::from_iter(servers.sample(&mut self.rng, count).copied());
        subset.sort_unstable();
        subset
    }

    fn add_optional_event(&mut self, probability: f64, event: Event) {
        if self.rng.random_bool(probability) {
            self.events.push(event);
        }
    }

    /// Ends at any time in a round, so that the next fault can interrupt each step.
    fn add_run(&mut self, min_rounds: u64, max_rounds: u64) {
        let rounds = self.rng.random_range(100 * min_rounds..100 * max_rounds) as f64 / 100.0;
        self.events.push(Event::Run { rounds });
    }

    fn add_mail(&mut self) {
        // Mail would expire under the short retention.
        if self.header.retention_rounds.is_none() {
            CORRESPONDENTS.into_iter().for_each(|from| self.add_optional_event(0.5, Event::Send { from }));
        }
    }

    /// The late servers join once [`ABSENT_CLIENT`] has the name and has left, so that it knows none of their addresses.
    fn add_rendezvous_name(&mut self) {
        let servers = self.draw_subset(&self.list_other_servers(&[]), 2);
        if self.header.late_server_count == 0 {
            return self.add_optional_event(0.3, Event::SetRendezvous { servers });
        }
        self.events.push(Event::Stop { servers: self.splits[0].clone(), clients: Vec::new() });
        self.events.push(Event::SetRendezvous { servers });
        self.add_run(4, 5);
        self.events.push(Event::Stop { servers: Vec::new(), clients: vec![ABSENT_CLIENT] });
        self.add_run(2, 4);
    }

    fn add_separation(&mut self, absent: &[usize]) {
        let is_partition = self.rng.random_bool(self.probabilities.partition);
        let are_all_stopped = self.rng.random_bool(self.probabilities.absent_clients);
        let (mut separated, mut stopped) = (Vec::new(), Vec::new());
        for client in 0..CLIENT_COUNT {
            let is_absent = client == ABSENT_CLIENT && self.header.late_server_count > 0;
            if are_all_stopped
                || is_absent
                || self.rng.random_bool(if CORRESPONDENTS.contains(&client) { 0.2 } else { 0.8 })
            {
                stopped.push(client);
            } else if is_partition && self.rng.random_bool(0.5) {
                separated.push(client);
            }
        }
        let select_servers = |is_selected: bool| if is_selected { absent.to_vec() } else { Vec::new() };
        self.events.push(Event::Partition { servers: select_servers(is_partition), clients: separated });
        self.events.push(Event::Stop { servers: select_servers(!is_partition), clients: stopped });
    }

    /// Returns the servers to destroy or revoke: mostly all of `absent` the first time, and otherwise one server.
    fn draw_lost_servers(&mut self, absent: &[usize]) -> Vec<usize> {
        if !absent.is_empty() && !self.has_lost_group && self.rng.random_bool(0.8) {
            self.has_lost_group = true;
            return absent.to_vec();
        }
        Vec::from_iter(self.rng.random_bool(0.3).then(|| self.rng.random_range(0..self.header.servers)))
    }

    fn add_machine_faults(&mut self, reached: &[usize], absent: &[usize]) {
        let Probabilities { destruction, wipe, old_disk, server_clock, week, old_directory, .. } = self.probabilities;
        if self.events.iter().any(|event| matches!(event, Event::SignRestart(_))) && self.rng.random_bool(destruction) {
            let servers = self.draw_lost_servers(absent);
            self.events.extend((!servers.is_empty()).then_some(Event::Destroy { servers }));
        }
        let max_wiped_count = if self.rng.random_bool(0.3) { reached.len().max(4) } else { 4 };
        let (servers, keeps_genesis) = (self.draw_subset(reached, max_wiped_count), self.rng.random());
        self.add_optional_event(wipe, Event::Wipe { servers, keeps_genesis });
        self.add_optional_event(old_disk, Event::RestoreDisk);
        self.add_optional_event(old_disk, Event::CopyDisk { server: self.faulty_server });
        let error_minutes = [-1500, -3, 0, 3, 1500][self.rng.random_range(0..5)];
        self.add_optional_event(server_clock, Event::SetClock { server: self.faulty_server, error_minutes });
        // Several weeks would exceed the default retention.
        if !self.events.contains(&Event::SkipWeek) {
            self.add_optional_event(week, Event::SkipWeek);
        }
        self.add_optional_event(old_directory, Event::RestoreDirectory);
        self.add_optional_event(old_directory / 3.0, Event::CopyDirectory);
    }

    fn add_restart(&mut self, reached: &[usize], absent: &[usize]) {
        let has_clock_error = self.rng.random_bool(self.probabilities.organizer_clock);
        self.events.push(Event::SignRestart(RestartChoices {
            clock_error_days: if has_clock_error { [-400, -1, 1, 400][self.rng.random_range(0..4)] } else { 0 },
            keeps_threshold: self.rng.random_bool(0.5),
            discards_shares: self.rng.random_bool(0.1),
        }));
        if self.rng.random_bool(self.probabilities.irregular_restart) {
            match self.rng.random_range(0..4) {
                // The order stays unused, unless a later phase submits it.
                0 => return,
                1 => self.add_run(0, 4),
                2 => {
                    let servers = [absent, &self.draw_subset(reached, 2)].concat();
                    self.events.push(Event::Partition { servers, clients: Vec::new() });
                }
                _ => {
                    let timeout_millis = Some(self.rng.random_range(200..2000));
                    self.events.push(Event::SubmitRestart { age: 0, timeout_millis });
                    if self.rng.random_bool(0.5) {
                        return;
                    }
                    self.add_run(0, 5);
                }
            }
        }
        self.events.push(Event::SubmitRestart { age: 0, timeout_millis: None });
    }

    fn add_revocations(&mut self, absent: &[usize], is_last_phase: bool) {
        let Probabilities { server_revocation, client_revocation, key_revocation, .. } = self.probabilities;
        if self.rng.random_bool(server_revocation) {
            let servers = self.draw_lost_servers(absent);
            self.events.extend((!servers.is_empty()).then_some(Event::RevokeServers { servers }));
        }
        // A repeated revocation would hide the loss of the first.
        let is_repetition = self.events.iter().any(|event| matches!(event, Event::RevokeClient | Event::RevokeOnline));
        let probability = if is_last_phase { 3.0 * client_revocation } else { client_revocation };
        if self.events.contains(&Event::RevokeOnlineKey) {
            self.add_optional_event(0.5, Event::RevokeOnline);
        } else if !is_repetition && self.rng.random_bool(probability) {
            self.events.push(if self.rng.random_bool(0.8) { Event::RevokeOnline } else { Event::RevokeClient });
            self.add_optional_event(0.5, Event::ReplaceOnlineMachine);
        }
        self.add_optional_event(key_revocation, Event::RevokeOnlineKey);
    }

    /// Reconnects the servers if no client is running, so that none can carry a restart or a revocation between the parts.
    fn add_merge_without_clients(&mut self) {
        let last_stop = self.events.iter().rfind(|event| matches!(event, Event::Stop { .. })).cloned();
        if let Some(Event::Stop { clients, .. }) = last_stop
            && clients.len() == CLIENT_COUNT
        {
            self.events.push(Event::Partition { servers: Vec::new(), clients: Vec::new() });
            self.events.push(Event::Stop { servers: Vec::new(), clients });
            self.add_run(5, 20);
        }
    }

    fn add_phase(&mut self, reached: &[usize], is_last_phase: bool) {
        let absent = &self.list_other_servers(reached);
        self.add_separation(absent);
        self.add_machine_faults(reached, absent);
        self.add_mail();
        self.add_run(1, 3);
        if self.rng.random_bool(0.7) {
            self.add_restart(reached, absent);
        }
        let age = self.rng.random_range(0..3);
        self.add_optional_event(
            self.probabilities.irregular_restart,
            Event::SubmitRestart { age, timeout_millis: None },
        );
        self.add_mail();
        self.add_run(1, 3);
        self.add_revocations(absent, is_last_phase);
        self.add_optional_event(self.probabilities.import, Event::ImportMembers);
        match self.header.retention_rounds.filter(|_| self.rng.random_bool(0.5)) {
            Some(retention_rounds) => self.add_run(retention_rounds + 8, retention_rounds + 10),
            None => self.add_run(0, 4),
        }
    }
}

/// Returns the network and the events of `seed`.
pub fn generate_plan(seed: u64) -> Plan {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let is_large = rng.random_bool(0.3);
    let server_count = if is_large { LARGE_NETWORK_SERVERS } else { 2 * MIN_RESTART_SERVERS };
    let header = Header {
        servers: server_count,
        late_server_count: if is_large && rng.random_bool(0.2) { MIN_RESTART_SERVERS } else { 0 },
        min_threshold: None,
        epoch_rounds: rng.random_bool(0.3).then_some(5),
        retention_rounds: (is_large && rng.random_bool(0.2)).then_some(SHORT_RETENTION_ROUNDS),
        omits_bootstrap: false,
    };
    let mut splits = [MIN_RESTART_SERVERS, rng.random_range(0..=MIN_RESTART_SERVERS)].map(|count| {
        let mut group = index::sample(&mut rng, server_count, count).into_vec();
        group.sort_unstable();
        group
    });
    if header.late_server_count > 0 {
        splits[0] = (server_count - header.late_server_count..server_count).collect();
    }
    let mut generator = Generator {
        probabilities: Probabilities::draw_subset(&mut rng),
        faulty_server: rng.random_range(0..server_count),
        rng,
        header,
        splits,
        has_lost_group: false,
        events: Vec::new(),
    };
    generator.add_mail();
    generator.add_run(1, 3);
    generator.add_rendezvous_name();
    let mut parts = [generator.splits[0].clone(), generator.list_other_servers(&generator.splits[0])];
    parts.rotate_left(generator.rng.random_bool(0.7).into());
    let phase_count = [2, 2, 2, 3, 3, 4][generator.rng.random_range(0..6)];
    for phase in 1..=phase_count {
        let reached = if generator.rng.random_bool(generator.probabilities.other_split) {
            generator.list_other_servers(&generator.splits[1])
        } else {
            if !generator.events.contains(&Event::Destroy { servers: parts[1].clone() }) {
                parts.reverse();
            }
            parts[0].clone()
        };
        generator.add_phase(&reached, phase == phase_count);
    }
    generator.add_merge_without_clients();
    // The large part then decides blocks, but commits no round. If it is to be revoked, it must be able to continue.
    if is_large
        && generator.header.late_server_count == 0
        && generator.probabilities.server_revocation == 0.0
        && generator.rng.random_bool(0.5)
    {
        generator.header.min_threshold = Some(get_threshold(server_count) + 1);
    }
    Plan { header: generator.header, events: generator.events }
}
