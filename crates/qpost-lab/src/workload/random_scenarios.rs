//! The scenarios whose sizes, times and targets are drawn from the seed.

use qpost_protocol::parameters::{CELL_TEXT_BYTES, get_crash_tolerance, get_ledger_quorum, get_threshold};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, RngExt};

use super::{Action, DiskState, Partition};

/// More than the 40 skipped message keys that a ratchet keeps.
const MIN_STALL_ROUNDS: f64 = 45.0;
const WITHDRAWAL_ROUNDS: f64 = 20.0;
const WITHDRAWAL_COUNT: usize = 12;
const CLOCK_STEP_COUNT: usize = 4;
const CLOCK_ERRORS_MILLIS: [i64; 4] = [30_000, 600_000, 3_000_000, 172_800_000];
/// The rounds of saturated load that fill the dropbox before the membership changes.
pub(super) const FILL_ROUNDS: f64 = 12.0;
/// The rounds from the loss of the quorum until the organizer restarts the network.
const MIN_RESTART_DELAY_ROUNDS: f64 = 2.0;

/// Passes the events of one scenario to `add_event`, with their times in rounds. Each public method returns the time at
/// which the network has settled.
pub(super) struct RandomSchedule<'a, R, F> {
    pub rng: &'a mut R,
    /// The founding servers, in random order.
    pub servers: &'a [usize],
    pub client_count: usize,
    pub add_event: F,
}

impl<R: Rng, F: FnMut(f64, Action)> RandomSchedule<'_, R, F> {
    /// Adds `count` messages of up to two cells in the first `round_count` rounds after `start`.
    fn add_sends(&mut self, from: usize, to: usize, count: usize, start: f64, round_count: f64) {
        for _ in 0..count {
            let bytes = *[20, CELL_TEXT_BYTES, CELL_TEXT_BYTES + 400].choose(self.rng).unwrap_or(&20);
            (self.add_event)(start + self.rng.random_range(0.0..round_count), Action::Send { from, to, bytes });
        }
    }

    /// Takes enough servers for a stall out of service from `start` to `end`, by one of four faults.
    fn add_outage(&mut self, start: f64, end: f64) {
        let count = self.rng.random_range(self.servers.len() * 2 / 5..=self.servers.len());
        let fault_index = self.rng.random_range(0..4);
        if fault_index == 0 {
            let servers = self.servers[..self.servers.len() / 2].to_vec();
            (self.add_event)(start, Action::NetworkPartition(Partition { servers, ..Partition::default() }));
            return (self.add_event)(end, Action::NetworkHeal);
        }
        for &server in &self.servers[..count] {
            let restart = Action::ServerRestart { server, disk: DiskState::Keep };
            let (start_action, end_action) = match fault_index {
                1 => (Action::ServerKill { server, phase: None }, restart),
                2 => (Action::ServerStop { server }, restart),
                _ => (Action::ServerPause { server }, Action::ServerResume { server }),
            };
            (self.add_event)(start + self.rng.random_range(0.0..0.5), start_action);
            (self.add_event)(end + self.rng.random_range(0.0..0.5), end_action);
        }
    }

    pub fn add_long_stall(&mut self) -> f64 {
        let end = self.rng.random_range(MIN_STALL_ROUNDS..MIN_STALL_ROUNDS + 20.0);
        let start = self.rng.random_range(1.0..2.0);
        self.add_sends(0, self.client_count - 1, 6, 0.0, 4.0);
        self.add_outage(start, end);
        end
    }

    pub fn add_withdrawals(&mut self) -> f64 {
        let (client, peer) = (0, self.client_count - 1);
        for _ in 0..WITHDRAWAL_COUNT {
            let time = self.rng.random_range(0.0..WITHDRAWAL_ROUNDS);
            self.add_sends(client, peer, 2, time, 0.5);
            let action = if self.rng.random_bool(0.6) {
                Action::ClientCancel { client }
            } else {
                Action::ClientDelete { client, peer }
            };
            (self.add_event)(time + self.rng.random_range(0.5..2.5), action);
        }
        self.add_sends(peer, client, 4, 0.0, WITHDRAWAL_ROUNDS);
        self.add_sends(client, peer, 2, WITHDRAWAL_ROUNDS + 2.5, 1.0);
        // After an outage, one commit shuffles the cells of several rounds.
        for first_round in [2.0, WITHDRAWAL_ROUNDS / 2.0 + 2.0] {
            let start = first_round + self.rng.random_range(0.0..2.0);
            let end = start + self.rng.random_range(3.0..5.0);
            self.add_outage(start, end);
        }
        WITHDRAWAL_ROUNDS
    }

    pub fn add_clock_steps(&mut self) -> f64 {
        let mut time = 0.0;
        for _ in 0..CLOCK_STEP_COUNT {
            let server_count = self.rng.random_range(1..=self.servers.len() * 2 / 5);
            let servers = self.servers.iter().copied().sample(self.rng, server_count);
            let clients = (0..self.client_count).sample(self.rng, self.client_count.div_ceil(4));
            let millis = CLOCK_ERRORS_MILLIS.choose(self.rng).unwrap_or(&0) * if self.rng.random() { 1 } else { -1 };
            for millis in [millis, -millis] {
                time += self.rng.random_range(0.5..4.0);
                (self.add_event)(
                    time,
                    Action::ClockStep { servers: servers.clone(), clients: clients.clone(), millis },
                );
            }
        }
        time
    }

    pub fn add_growth(&mut self) -> f64 {
        let join_count = self.rng.random_range(self.servers.len() / 2..=2 * self.servers.len());
        let round_count = self.rng.random_range(0.1..3.0);
        for index in 0..join_count {
            let time = FILL_ROUNDS + round_count * index as f64 / join_count as f64;
            (self.add_event)(time, Action::ServerJoin { server: self.servers.len() + index });
        }
        self.add_lasting_loss(FILL_ROUNDS + round_count)
    }

    /// Kills a fifth of the founders for good soon after `start`.
    pub fn add_lasting_loss(&mut self, start: f64) -> f64 {
        let time = start + self.rng.random_range(0.0..6.0);
        for &server in &self.servers[..get_threshold(self.servers.len())] {
            (self.add_event)(time, Action::ServerKill { server, phase: None });
        }
        time + 10.0
    }

    /// Kills 30% of the servers at any time of a round. One more pauses during the recovery, if the ledger can spare it.
    pub fn add_mass_loss(&mut self) -> f64 {
        let time = self.rng.random_range(0.95..1.95);
        let (lost_servers, survivors) = self.servers.split_at(get_crash_tolerance(self.servers.len()));
        for &server in lost_servers {
            (self.add_event)(time, Action::ServerKill { server, phase: None });
        }
        if survivors.len() > get_ledger_quorum(self.servers.len()) {
            (self.add_event)(time + self.rng.random_range(1.0..3.0), Action::ServerPause { server: survivors[0] });
            (self.add_event)(time + 9.0, Action::ServerResume { server: survivors[0] });
        }
        time + 5.0
    }

    pub fn add_network_restart(&mut self) -> f64 {
        let (time, lost_count) = (self.rng.random_range(1.0..4.0), self.servers.len() * 2 / 5);
        for &server in &self.servers[..lost_count] {
            (self.add_event)(time, Action::ServerKill { server, phase: None });
        }
        self.add_sends(1, self.client_count - 1, 4, time - 1.0, 2.0);
        let restart_time = time + MIN_RESTART_DELAY_ROUNDS + self.rng.random_range(0.0..8.0);
        let min_threshold = get_threshold(self.servers.len() - lost_count);
        (self.add_event)(restart_time, Action::NetworkRestart { min_threshold });
        restart_time + 4.0
    }
}
