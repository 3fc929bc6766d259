//! Derives the health of each round from the injected faults alone, never from the outcome.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::Presence;
use crate::history::History;
use crate::workload::{Action, Corruption, Event};

/// The rounds that a network gets to recover from a mass failure or an outage, the first included.
const RECOVERY_ROUNDS: usize = 3;
/// The rounds that a network gets to exclude a corrupt server.
const EXCLUSION_ROUNDS: usize = 5;
/// The largest error of its clock that a client corrects.
const MAX_CLIENT_CLOCK_ERROR_MILLIS: u64 = 3_600_000;
/// The servers on which one fetch depends: its gateway, and the leaders of the round's shuffle and polls.
const FETCH_ROLE_COUNT: i32 = 3;

/// Returns whether a server with `corruption` can spoil the fetches that depend on it, and remain a member. Gateways correct
/// wrong replies, and a server that corrupts every message to every receiver is excluded.
fn can_lose_fetches(Corruption { steps, receivers, .. }: &Corruption) -> bool {
    steps.iter().any(|step| step == "poll forward" || step == "manifest") || (steps.is_empty() && !receivers.is_empty())
}

/// Adds `millis` to the clock error of `node`, and returns whether an error remains.
fn add_clock_step(errors: &mut BTreeMap<usize, i64>, node: usize, millis: i64) -> bool {
    let error = errors.entry(node).or_default();
    *error = error.saturating_add(millis);
    *error != 0
}

/// Which rounds the injected faults affect.
pub(crate) struct Health {
    is_healthy: Vec<bool>,
    has_outage: Vec<bool>,
    /// By round: an upper bound of the probability that its faults cost a client a fetch.
    fetch_loss_probabilities: Vec<f64>,
    /// By round: the clients that a partition cuts off.
    partitioned_clients: Vec<BTreeSet<usize>>,
}

impl Health {
    pub fn from_history(history: &History) -> Self {
        let round_count = history.get_last_round() as usize + 1;
        let mut events_by_round: BTreeMap<u64, Vec<&Event>> = BTreeMap::new();
        for event in history.iter_events() {
            events_by_round.entry(event.round).or_default().push(event);
        }
        let mut size = history.header.servers;
        let mut health = Self {
            is_healthy: vec![true; round_count],
            has_outage: vec![false; round_count],
            fetch_loss_probabilities: Vec::new(),
            partitioned_clients: Vec::new(),
        };
        let (mut stopped, mut corrupt, mut disruptive) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        let (mut join_count, mut is_partitioned, mut partitioned_clients) = (0, false, BTreeSet::new());
        let (mut server_clock_errors, mut client_clock_errors) = (BTreeMap::new(), BTreeMap::new());
        for round in 0..round_count {
            let is_outage = |stopped: &BTreeSet<usize>, corrupt: &BTreeSet<usize>, size: usize, join_count: usize| {
                stopped.union(corrupt).count() > size / 5 + join_count
            };
            let mut has_outage = is_partitioned || is_outage(&stopped, &corrupt, size, join_count);
            let (mut failure_count, mut return_count) = (0, 0);
            let exceeds_tolerance =
                |(_, millis): &(&usize, &i64)| millis.unsigned_abs() > MAX_CLIENT_CLOCK_ERROR_MILLIS;
            let unsynchronized_clients = client_clock_errors.iter().filter(exceeds_tolerance).map(|(client, _)| client);
            health
                .partitioned_clients
                .push(partitioned_clients.iter().chain(unsynchronized_clients).copied().collect());
            for event in events_by_round.remove(&(round as u64)).unwrap_or_default() {
                match event.action {
                    Action::ServerKill { server, .. }
                    | Action::ServerStop { server }
                    | Action::ServerPause { server } => {
                        failure_count += usize::from(stopped.insert(server));
                    }
                    Action::ServerRestart { server, .. } | Action::ServerResume { server } => {
                        stopped.remove(&server);
                        return_count += 1;
                    }
                    Action::ServerJoin { .. } => join_count += 1,
                    Action::ServerCorrupt { server, ref corruption } => {
                        disruptive.extend(can_lose_fetches(corruption).then_some(server));
                        corrupt.insert(server);
                        health.mark_unhealthy(round, EXCLUSION_ROUNDS);
                    }
                    Action::NetworkPartition(ref partition) => {
                        is_partitioned |= !partition.servers.is_empty();
                        partitioned_clients.extend(&partition.clients);
                        health.partitioned_clients[round].extend(&partition.clients);
                    }
                    // A server with a wrong clock counts as stopped. A client may miss the round of the step.
                    Action::ClockStep { ref servers, ref clients, millis } => {
                        for &server in servers {
                            if add_clock_step(&mut server_clock_errors, server, millis) {
                                failure_count += usize::from(stopped.insert(server));
                            } else {
                                return_count += usize::from(stopped.remove(&server));
                            }
                        }
                        for &client in clients {
                            add_clock_step(&mut client_clock_errors, client, millis);
                        }
                        health.partitioned_clients[round].extend(clients);
                    }
                    Action::NetworkRestart { .. } => {
                        size = (size + join_count).saturating_sub(stopped.len());
                        (stopped, join_count) = Default::default();
                    }
                    Action::NetworkHeal => (is_partitioned, partitioned_clients) = Default::default(),
                    _ => {}
                }
                has_outage |= is_partitioned || is_outage(&stopped, &corrupt, size, join_count);
            }
            health.has_outage[round] = has_outage;
            let faulty_count = failure_count + return_count + disruptive.len();
            let live_count = size.saturating_add(join_count).saturating_sub(stopped.len()).max(1);
            let correct_share = 1.0 - (faulty_count as f64 / live_count as f64).min(1.0);
            health.fetch_loss_probabilities.push(1.0 - correct_share.powi(FETCH_ROLE_COUNT));
            if has_outage || failure_count > (size / 10).max(1) {
                health.mark_unhealthy(round, RECOVERY_ROUNDS);
            }
        }
        health
    }

    fn mark_unhealthy(&mut self, first_round: usize, round_count: usize) {
        self.is_healthy.iter_mut().skip(first_round).take(round_count).for_each(|is_healthy| *is_healthy = false);
    }

    /// Returns whether the latency promise applies in `round`.
    pub fn is_healthy(&self, round: u64) -> bool {
        self.is_healthy.get(round as usize) == Some(&true)
    }

    /// Returns whether `round` has a partition, or more than 20% of the servers down and not replaced.
    pub fn has_outage(&self, round: u64) -> bool {
        self.has_outage.get(round as usize) == Some(&true)
    }

    /// Returns whether an outage or a partition may keep `client` from every server in `round`.
    pub fn is_unreachable(&self, client: usize, round: u64) -> bool {
        let clients = self.partitioned_clients.get(round as usize);
        self.has_outage(round) || clients.is_some_and(|clients| clients.contains(&client))
    }

    /// Returns the probability that a fetch depends on a server that fails, returns or corrupts fetches in `round`.
    pub fn get_fetch_loss_probability(&self, round: u64) -> f64 {
        self.fetch_loss_probabilities.get(round as usize).copied().unwrap_or(0.0)
    }

    /// Returns whether `round` is healthy, and `client` is online and reachable throughout.
    pub fn can_fetch(&self, presence: &Presence, client: usize, round: u64) -> bool {
        self.is_healthy(round) && !self.is_unreachable(client, round) && presence.is_online_throughout(client, round)
    }

    /// Returns the number of `rounds` in which `client` [can fetch](Self::can_fetch).
    pub fn count_fetch_rounds(&self, presence: &Presence, client: usize, rounds: Range<u64>) -> u64 {
        rounds.filter(|&round| self.can_fetch(presence, client, round)).count() as u64
    }

    /// Returns the rounds that are not healthy.
    pub fn list_unhealthy_rounds(&self) -> Vec<u64> {
        (0..self.is_healthy.len() as u64).filter(|&round| !self.is_healthy(round)).collect()
    }
}
