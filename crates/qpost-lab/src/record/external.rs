//! Translates faults of whole machines, injected from outside the lab, into workload events.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::{Observation, Record, Shard};
use crate::json_lines::parse_lines;
use crate::workload::{Action, DiskState, Event, Partition};

/// A year. A fault further from the start of the run has a time in another unit.
const MAX_FAULT_DISTANCE_SECONDS: f64 = 365.0 * 86_400.0;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    HostDown,
    HostUp,
    HostPause,
    HostResume,
    NetworkPartition,
    NetworkDelay,
    NetworkHeal,
}

/// One line of a file of external faults.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExternalFault {
    #[serde(rename = "type")]
    kind: Kind,
    unix_seconds: f64,
    #[serde(default)]
    hosts: Vec<String>,
    #[serde(default)]
    disk: DiskState,
    #[serde(default)]
    one_way: bool,
    #[serde(default)]
    millis: u64,
}

impl ExternalFault {
    /// Parses a file of external faults.
    pub fn parse_bytes(bytes: &[u8]) -> Result<Vec<Self>> {
        parse_lines(bytes).map(|line| line?.decode_value()).collect()
    }
}

enum Input<'a> {
    Observed(Event),
    /// An event of the workload that no record has.
    Planned(Event),
    External(&'a ExternalFault),
}

/// The state of the nodes according to the workload, and the machines that are down.
#[derive(Default)]
struct ClusterState {
    running_servers: BTreeSet<usize>,
    /// The servers whose machine was down at their join.
    deferred_joins: BTreeSet<usize>,
    offline_clients: BTreeSet<usize>,
    down_shards: Vec<Shard>,
}

impl ClusterState {
    /// Applies a workload event, and returns whether it changes a running machine.
    fn apply_action(&mut self, action: &Action) -> bool {
        let is_down = |server| self.down_shards.iter().any(|shard| shard.servers.contains_node(server));
        let is_effective = !action.get_server().is_some_and(is_down);
        match *action {
            Action::ServerJoin { server } if !is_effective => _ = self.deferred_joins.insert(server),
            Action::ClientOffline { client } => _ = self.offline_clients.insert(client),
            Action::ClientOnline { client } => _ = self.offline_clients.remove(&client),
            _ => {}
        }
        action.update_running_servers(&mut self.running_servers);
        is_effective
    }

    /// Returns the actions by which `fault` affects the nodes of `shards`.
    fn apply_fault(&mut self, fault: &ExternalFault, shards: &[Shard], client_count: usize) -> Vec<Action> {
        let is_affected = |server: &usize| shards.iter().any(|shard| shard.servers.contains_node(*server));
        let servers = self.running_servers.iter().copied().filter(is_affected);
        let clients = shards.iter().flat_map(|shard| shard.clients.iter_nodes(client_count));
        let clients = clients.filter(|client| !self.offline_clients.contains(client));
        match fault.kind {
            Kind::HostDown => {
                self.down_shards.extend(shards);
                let kills = servers.map(|server| Action::ServerKill { server, phase: None });
                kills.chain(clients.map(|client| Action::ClientCrash { client })).collect()
            }
            Kind::HostUp => {
                self.down_shards.retain(|shard| !shards.contains(shard));
                let starts = servers.map(|server| match self.deferred_joins.remove(&server) {
                    true => Action::ServerJoin { server },
                    false => Action::ServerRestart { server, disk: fault.disk },
                });
                starts.chain(clients.map(|client| Action::ClientOnline { client })).collect()
            }
            Kind::HostPause => servers.map(|server| Action::ServerPause { server }).collect(),
            Kind::HostResume => servers.map(|server| Action::ServerResume { server }).collect(),
            Kind::NetworkPartition => vec![Action::NetworkPartition(Partition {
                servers: servers.collect(),
                clients: clients.collect(),
                one_way: fault.one_way,
            })],
            Kind::NetworkDelay => vec![Action::NetworkDelay { servers: servers.collect(), millis: fault.millis }],
            Kind::NetworkHeal => vec![Action::NetworkHeal],
        }
    }
}

impl Record {
    /// Adds the events of `faults`, and the planned events of machines whose record is missing or partial.
    pub(super) fn add_external_faults(&mut self, faults: &[ExternalFault]) -> Result<()> {
        let mut state = ClusterState { running_servers: (0..self.header.servers).collect(), ..ClusterState::default() };
        for (unix_millis, input) in self.list_inputs(faults)? {
            let time = self.timeline.to_workload_time(unix_millis);
            let events = match input {
                Input::Observed(event) => {
                    state.apply_action(&event.action);
                    continue;
                }
                Input::Planned(event) => Vec::from_iter(state.apply_action(&event.action).then_some(event)),
                Input::External(fault) => {
                    let find_shard = |host: &String| {
                        self.hosts.find_shard(host).with_context(|| format!("a fault names the unknown host {host:?}"))
                    };
                    let shards: Vec<Shard> = fault.hosts.iter().map(find_shard).collect::<Result<_>>()?;
                    let actions = state.apply_fault(fault, &shards, self.header.clients);
                    actions.into_iter().map(|action| Event::from_time(time, action)).collect()
                }
            };
            self.observations.extend(events.into_iter().map(|event| (unix_millis, Observation::Applied(event))));
        }
        Ok(())
    }

    /// Returns the observed, planned and external events up to the end of the history, in time order.
    fn list_inputs<'a>(&self, faults: &'a [ExternalFault]) -> Result<Vec<(u64, Input<'a>)>> {
        let mut inputs = Vec::new();
        let mut planned_events = self.planned_events.clone();
        for (unix_millis, observation) in &self.observations {
            let event = match *observation {
                Observation::Applied(ref event) => event.clone(),
                Observation::KilledAtPhase { server, .. } => {
                    Event::from_time(0.0, Action::ServerKill { server, phase: None })
                }
                _ => continue,
            };
            planned_events.retain(|planned_event| *planned_event != event);
            inputs.push((*unix_millis, Input::Observed(event)));
        }
        for event in planned_events {
            inputs.push((self.timeline.to_unix_millis(event.get_time()), Input::Planned(event)));
        }
        for fault in faults {
            let (ExternalFault { kind, unix_seconds, .. }, start) = (fault, self.timeline.genesis_unix_millis / 1000);
            ensure!(
                (unix_seconds - start as f64).abs() < MAX_FAULT_DISTANCE_SECONDS,
                "a fault has unix_seconds {unix_seconds}, but the run started at {start}"
            );
            ensure!(
                matches!(kind, Kind::NetworkHeal) || !fault.hosts.is_empty(),
                "the fault at {unix_seconds} has no hosts"
            );
            inputs.push(((unix_seconds * 1000.0) as u64, Input::External(fault)));
        }
        let end_unix_millis = self.timeline.to_unix_millis(self.round_count as f64 + 2.0);
        inputs.retain(|&(unix_millis, _)| unix_millis < end_unix_millis);
        inputs.sort_by_key(|&(unix_millis, _)| unix_millis);
        Ok(inputs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{Hosts, Timeline};
    use crate::workload::Header;

    /// Merges the records of `names`. Hosts a to e run two of the ten servers each, and host f the clients.
    fn merge_hosts(names: &[&str], faults: &str) -> Result<Vec<Event>> {
        let hosts = Hosts { servers: ["a", "b", "c", "d", "e"].map(String::from).into(), clients: vec!["f".into()] };
        let timeline = Timeline { genesis_unix_millis: 0, round_millis: 1000, first_round: 0 };
        let planned_events = vec![
            Event::from_time(1.0, Action::ServerKill { server: 0, phase: None }),
            Event::from_time(3.0, Action::ServerJoin { server: 10 }),
        ];
        let build_part = |name: &&str| Record {
            hosts: hosts.clone(),
            planned_events: planned_events.clone(),
            round_count: 9,
            ..Record::new(Header::from_sizes("", 10, 2, 9), timeline, hosts.find_shard(name).unwrap())
        };
        let faults = ExternalFault::parse_bytes(faults.as_bytes())?;
        let record = Record::merge_parts(names.iter().map(build_part).collect(), &faults)?;
        Ok(record.assemble_history().iter_events().cloned().collect())
    }

    #[test]
    fn host_faults_become_the_events_of_its_running_servers() {
        let faults = r#"{"type":"host_down","unix_seconds":2.5,"hosts":["a"]}
            {"type":"host_up","unix_seconds":4,"hosts":["a"]}
            {"type":"network_partition","unix_seconds":5,"hosts":["b"]}"#;
        let expected = [
            (1.0, Action::ServerKill { server: 0, phase: None }),
            (2.5, Action::ServerKill { server: 5, phase: None }),
            (4.0, Action::ServerRestart { server: 5, disk: DiskState::Keep }),
            (4.0, Action::ServerJoin { server: 10 }),
            (5.0, Action::NetworkPartition(Partition { servers: vec![1, 6], ..Partition::default() })),
        ];
        assert_eq!(
            merge_hosts(&["b", "f"], faults).unwrap(),
            expected.map(|(time, action)| Event::from_time(time, action))
        );
    }

    #[test]
    fn errors_name_the_missing_record_or_the_invalid_fault() {
        let cases: [(&[&str], &str, &str); 6] = [
            (&["a"], "", "client hosts are missing: [\"f\"]"),
            (&["f"], "", "no record is from a server host"),
            (&["a", "f", "f"], "", "repeats client host 0"),
            (&["a", "f"], r#"{"type":"host_down","unix_seconds":1,"hosts":["x"]}"#, "unknown host \"x\""),
            (&["a", "f"], r#"{"type":"host_down","unix_seconds":1,"host":"a"}"#, "line 1: unknown field `host`"),
            (&["a", "f"], r#"{"type":"network_heal","unix_seconds":1e12}"#, "the run started at 0"),
        ];
        for (names, faults, cause) in cases {
            let error = format!("{:#}", merge_hosts(names, faults).unwrap_err());
            assert!(error.contains(cause), "{error}");
        }
    }
}
