//! The workload format: a header, then messages, absences and faults in time order.

mod event;
mod generate;
mod groups;
mod random_scenarios;
mod resize;
mod scenario;
mod sleep;
mod stall;

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::num::NonZeroU8;

use anyhow::{Context, Result, ensure};
use qpost_admin::ParameterChanges;
use qpost_client::{MAX_FILE_BYTES, MAX_GROUP_MEMBERS};
use qpost_protocol::parameters::{COMMITTEE_SIZE, MAX_TEXT_BYTES, MIN_SERVERS};
use serde::{Deserialize, Serialize};

pub use self::event::{Action, Corruption, CorruptionMode, DiskState, Event, Partition};
pub use self::generate::{GeneratorOptions, Load, generate_workload};
pub use self::groups::GroupOptions;
pub(crate) use self::groups::{MAX_GROUP_TEXT_BYTES, generate_group_events};
pub(crate) use self::scenario::PHASES;
pub use self::scenario::{Scenario, generate_scenario};
pub use self::stall::Stall;
use crate::json_lines::{parse_header, parse_lines, write_line};

const MAX_SERVERS: usize = 10_000;
const MAX_CLOCK_STEP_MILLIS: u64 = 365 * 86_400_000;
pub(crate) const MAX_CLIENTS: usize = 1_000_000;
pub(crate) const MAX_ROUNDS: u64 = 1_000_000;

/// The first line of a workload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename = "header")]
pub struct Header {
    /// A label for reports.
    #[serde(default)]
    pub name: String,
    /// The number of founding servers.
    pub servers: usize,
    /// The number of clients.
    pub clients: usize,
    /// The number of rounds before the drain.
    pub rounds: u64,
    /// The longest lifetime of an epoch, if it is not the default.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub epoch_rounds: Option<u64>,
    /// The retention of the dropbox, if it is not the default.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retention_rounds: Option<u64>,
    /// The mailboxes of each client that has several.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub mailbox_counts: BTreeMap<usize, NonZeroU8>,
}

impl Header {
    /// Returns a header with the default parameters.
    pub fn from_sizes(name: &str, servers: usize, clients: usize, rounds: u64) -> Self {
        Self {
            name: name.to_owned(),
            servers,
            clients,
            rounds,
            epoch_rounds: None,
            retention_rounds: None,
            mailbox_counts: BTreeMap::new(),
        }
    }

    pub(crate) fn count_mailboxes(&self) -> usize {
        self.mailbox_counts.values().fold(self.clients, |total, count| total + usize::from(count.get() - 1))
    }

    pub(crate) fn get_parameter_changes(&self) -> ParameterChanges {
        let Self { epoch_rounds, retention_rounds, .. } = *self;
        ParameterChanges { epoch_rounds, retention_rounds, ..ParameterChanges::default() }
    }

    pub(crate) fn validate_sizes(&self) -> Result<()> {
        let Self { servers, clients, rounds, .. } = self;
        ensure!(
            (MIN_SERVERS..=MAX_SERVERS).contains(servers),
            "servers is {servers}, expected {MIN_SERVERS} to {MAX_SERVERS}"
        );
        ensure!((1..=MAX_CLIENTS).contains(clients), "clients is {clients}, expected 1 to {MAX_CLIENTS}");
        ensure!((1..=MAX_ROUNDS).contains(rounds), "rounds is {rounds}, expected 1 to {MAX_ROUNDS}");
        let last_index = self.mailbox_counts.keys().next_back().unwrap_or(&0);
        ensure!(last_index < clients, "mailbox_counts names client {last_index}, but clients is {clients}");
        Ok(())
    }

    /// Checks the ranges of `event`, when `server_count` servers have existed so far.
    fn validate_event(&self, event: &Event, server_count: usize) -> Result<()> {
        let Event { action, round, offset } = event;
        ensure!((0.0..=1.0).contains(offset), "offset is {offset}, expected 0 to 1");
        // The start of the drain is the end of the last round, so absences and faults may end there.
        let is_in_range = match action {
            _ if action.is_send() => *round < self.rounds,
            _ => event.get_time() <= self.rounds as f64,
        };
        ensure!(is_in_range, "round is {round}, but the header declares {} rounds", self.rounds);
        let mut servers = Vec::from_iter(action.get_server());
        let mut clients = Vec::from_iter(action.get_client());
        match action {
            Action::Send { from: _, to: client, bytes }
            | Action::SendGroup { from: client, bytes, .. }
            | Action::Announce { from: client, bytes } => {
                ensure!((1..=MAX_TEXT_BYTES).contains(bytes), "bytes is {bytes}, expected 1 to {MAX_TEXT_BYTES}");
                clients.push(*client);
            }
            Action::GroupMembers { members, .. } => {
                let count = members.len();
                ensure!((1..=MAX_GROUP_MEMBERS).contains(&count), "{count} members, expected 1 to {MAX_GROUP_MEMBERS}");
                clients.extend(members);
            }
            Action::NetworkAnnouncers { clients: announcers } => clients.extend(announcers),
            Action::SendFile { to, bytes, .. } => {
                ensure!(*bytes <= MAX_FILE_BYTES, "bytes is {bytes}, expected at most {MAX_FILE_BYTES}");
                clients.push(*to);
            }
            Action::NetworkPartition(partition) => {
                servers.extend(&partition.servers);
                clients.extend(&partition.clients);
            }
            Action::CommitteeKill { count, .. } => {
                ensure!(*count <= COMMITTEE_SIZE, "count is {count}, but a committee has {COMMITTEE_SIZE} members");
            }
            Action::NetworkLoss { per_mille } => {
                ensure!(*per_mille <= 500, "per_mille is {per_mille}, expected 0 to 500")
            }
            Action::NetworkDisconnect { pairs } => servers.extend(pairs.as_flattened()),
            Action::NetworkStall(Stall { servers: group, stop_millis, period_millis }) => {
                ensure!(
                    group.is_empty() || stop_millis < period_millis,
                    "stop_millis is {stop_millis}, expected less than period_millis ({period_millis})"
                );
                servers.extend(group);
            }
            Action::ClientDelete { peer, .. } => clients.push(*peer),
            Action::ClockStep { servers: server_group, clients: client_group, millis } => {
                ensure!(
                    millis.unsigned_abs() <= MAX_CLOCK_STEP_MILLIS,
                    "millis is {millis}, expected at most {MAX_CLOCK_STEP_MILLIS} in either direction"
                );
                servers.extend(server_group);
                clients.extend(client_group);
            }
            Action::NetworkDelay { servers: group, .. } => servers.extend(group),
            _ => {}
        }
        ensure!(server_count <= MAX_SERVERS, "the workload exceeds {MAX_SERVERS} servers");
        for server in servers {
            ensure!(server < server_count, "server {server} does not exist: there are {server_count} servers");
        }
        for client in clients {
            ensure!(client < self.clients, "client {client} does not exist: there are {} clients", self.clients);
        }
        Ok(())
    }
}

/// A validated workload.
#[derive(Clone, Debug, PartialEq)]
pub struct Workload {
    /// The sizes.
    pub header: Header,
    /// The events, sorted by time. The identifier of a message is its index among the sends.
    pub events: Vec<Event>,
}

impl Workload {
    /// Parses and validates a workload file.
    pub fn parse_bytes(bytes: &[u8]) -> Result<Self> {
        let mut lines = parse_lines(bytes);
        let (number, header) = parse_header::<Header>(&mut lines)?;
        header.validate_sizes().with_context(|| format!("line {number}"))?;

        let mut numbered_events: Vec<(usize, Event)> = Vec::new();
        let mut last_send_time = 0.0;
        for line in lines {
            let line = line?;
            let mut event: Event = line.decode_value()?;
            let previous_round = numbered_events.last().map_or(0, |(_, previous)| previous.round);
            ensure!(
                event.round >= previous_round,
                "line {}: round {} follows round {previous_round}, but events must be sorted by round",
                line.number,
                event.round
            );
            if event.action.is_send() {
                // File order is send order, whatever the offsets are.
                if event.offset >= 0.0 && event.get_time() < last_send_time {
                    event.offset = last_send_time - event.round as f64;
                }
                last_send_time = event.get_time();
            }
            numbered_events.push((line.number, event));
        }
        numbered_events.sort_by(|(_, left), (_, right)| left.get_time().total_cmp(&right.get_time()));

        let mut server_count = header.servers;
        for (number, event) in &mut numbered_events {
            if let Action::ServerJoin { server } = &mut event.action {
                *server = server_count;
                server_count += 1;
            }
            header.validate_event(event, server_count).with_context(|| format!("line {number}"))?;
        }
        Ok(Self { header, events: numbered_events.into_iter().map(|(_, event)| event).collect() })
    }

    /// Adds `events`, after the existing events of the same time.
    pub(crate) fn insert_events(&mut self, events: impl IntoIterator<Item = Event>) {
        self.events.extend(events);
        self.events.sort_by(|left, right| left.get_time().total_cmp(&right.get_time()));
    }

    /// Writes the workload as JSON Lines.
    pub fn write_lines(&self, writer: &mut impl Write) -> io::Result<()> {
        write_line(writer, &self.header)?;
        self.events.iter().try_for_each(|event| write_line(writer, event))
    }

    /// Returns the number of founding and joining servers.
    pub fn count_servers(&self) -> usize {
        let joins = self.events.iter().filter(|event| matches!(event.action, Action::ServerJoin { .. }));
        self.header.servers + joins.count()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use qpost_server::Phase;

    use super::*;

    const HEADER: &str = r#"{"type":"header","name":"x","servers":10,"clients":5,"rounds":9}"#;
    const EVENTS: [&str; 4] = [
        r#"{"type":"server_kill","round":1,"offset":0.9,"server":10,"phase":"seal"}"#,
        r#"{"type":"server_join","round":1,"offset":0.2}"#,
        r#"{"type":"send","round":1,"from":0,"to":4,"bytes":65536}"#,
        r#"{"type":"server_restart","round":2,"offset":0,"server":10,"disk":"stale"}"#,
    ];

    fn get_error(text: &str) -> String {
        format!("{:#}", Workload::parse_bytes(text.as_bytes()).unwrap_err())
    }

    #[test]
    fn parser_accepts_bom_crlf_and_blank_lines_and_sorts_by_offset() {
        let text = format!("\u{feff}{HEADER}\r\n \r\n{}\r\n\n", EVENTS.join("\r\n"));
        let workload = Workload::parse_bytes(text.as_bytes()).unwrap();
        let actions: Vec<_> = workload.events.into_iter().map(|event| event.action).collect();
        let expected = [
            Action::Send { from: 0, to: 4, bytes: 65_536 },
            Action::ServerJoin { server: 10 },
            Action::ServerKill { server: 10, phase: Some(Phase::Seal) },
            Action::ServerRestart { server: 10, disk: DiskState::Stale },
        ];
        assert_eq!(actions, expected);
    }

    #[test]
    fn errors_name_the_line_and_the_cause() {
        for (line, cause) in [
            (r#"{"type":"send","round":1,"from":0,"to":5,"bytes":1}"#, "client 5 does not exist"),
            (r#"{"type":"send","round":1,"from":0,"to":1,"bytes":0}"#, "bytes is 0"),
            (r#"{"type":"send","round":1,"from":0,"to":1,"bytes":65537}"#, "bytes is 65537"),
            (r#"{"type":"send","round":9,"from":0,"to":1,"bytes":1}"#, "declares 9 rounds"),
            (r#"{"type":"send","round":1,"from":0,"to":1}"#, "missing field `bytes`"),
            (r#"{"type":"server_pause","round":1,"server":10}"#, "server 10 does not exist"),
            (r#"{"type":"server_pause","round":1,"offset":1.5,"server":1}"#, "offset is 1.5"),
            (r#"{"type":"server_restart","round":1,"server":1,"disk":"old"}"#, "unknown variant `old`"),
            (r#"{"type":"reboot","round":1}"#, "unknown variant `reboot`"),
            (r#"{"type":"send","#, "invalid JSON"),
            ("[1]", "expected a JSON object"),
        ] {
            let error = get_error(&format!("{HEADER}\n\n{line}\n"));
            assert!(error.starts_with("line 3: ") && error.contains(cause), "{error}");
        }
        assert!(get_error("\n").contains("empty"));
        assert!(get_error(EVENTS[0]).contains("line 1: expected the type \"header\""));
        assert!(get_error(&HEADER.replace("10", "9")).contains("line 1: servers is 9"));
        assert!(get_error(&[HEADER, EVENTS[3], EVENTS[2]].join("\n")).contains("line 3: round 1 follows round 2"));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn altered_workload_is_rejected_or_round_trips(index: prop::sample::Index, byte: u8) {
            let mut bytes = format!("{HEADER}\n{}", EVENTS.join("\n")).into_bytes();
            *index.get_mut(&mut bytes) = byte;
            if let Ok(workload) = Workload::parse_bytes(&bytes) {
                let mut output = Vec::new();
                workload.write_lines(&mut output).unwrap();
                prop_assert_eq!(Workload::parse_bytes(&output).unwrap(), workload);
            }
        }
    }
}
