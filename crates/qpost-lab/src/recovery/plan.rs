//! The events of one run, and their file.

use std::io::{self, Write};

use anyhow::{Context, Result, ensure};
use qpost_protocol::parameters::MIN_SERVERS;
use serde::{Deserialize, Serialize};

use crate::json_lines::{parse_header, parse_lines, write_line};

/// The clients that write to each other.
pub(super) const CORRESPONDENTS: [usize; 2] = [0, 1];
/// The client that the organizer revokes, offline or with its online key.
pub(super) const SEIZED_CLIENT: usize = 2;
/// The client that the online key revokes once the organizer has revoked that key.
pub(super) const STOLEN_KEY_TARGET: usize = 3;
pub(super) const CLIENT_COUNT: usize = 4;
/// The fewest servers of a restart.
pub(super) const MIN_RESTART_SERVERS: usize = MIN_SERVERS / 2;
const MAX_SERVERS: usize = 100;
const MAX_RUN_ROUNDS: f64 = 1000.0;

/// The network of a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename = "header")]
pub(super) struct Header {
    pub servers: usize,
    /// The last servers are no founders, and join when they first run.
    #[serde(default)]
    pub late_server_count: usize,
    pub min_threshold: Option<usize>,
    pub epoch_rounds: Option<u64>,
    pub retention_rounds: Option<u64>,
    /// Whether the healing gives a forgotten server without a ledger no `bootstrap` setting.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub omits_bootstrap: bool,
}

/// The choices of the organizer for one restart order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct RestartChoices {
    /// How far the clock of the offline machine is ahead.
    pub clock_error_days: i16,
    /// Whether the threshold stays if enough servers remain. Otherwise it is the lowest possible one.
    pub keeps_threshold: bool,
    pub discards_shares: bool,
}

/// One step of a run. Only `Run` and the organizer's online commands take virtual time, and those commands may fail.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub(super) enum Event {
    Run {
        rounds: f64,
    },
    /// One of the [`CORRESPONDENTS`] queues a message for the other, unless it is stopped.
    Send {
        from: usize,
    },
    /// Separates exactly these nodes from all others and from the organizer.
    Partition {
        servers: Vec<usize>,
        clients: Vec<usize>,
    },
    /// Kills these nodes, and starts all others.
    Stop {
        servers: Vec<usize>,
        clients: Vec<usize>,
    },
    /// Kills these servers permanently.
    Destroy {
        servers: Vec<usize>,
    },
    /// Leaves these servers only their identity, and optionally the genesis.
    Wipe {
        servers: Vec<usize>,
        keeps_genesis: bool,
    },
    CopyDisk {
        server: usize,
    },
    /// Returns the server of the latest `CopyDisk` to that copy.
    RestoreDisk,
    /// Sets how far the clock of a server is ahead.
    SetClock {
        server: usize,
        error_minutes: i16,
    },
    /// Moves every clock forward by 8 days.
    SkipWeek,
    CopyDirectory,
    /// Returns the organizer's directory to the latest copy, or to its state at the founding.
    RestoreDirectory,
    /// Replaces the organizer's online machine, which loses its log of revocations.
    ReplaceOnlineMachine,
    ImportMembers,
    /// Runs a survey, and signs an order.
    SignRestart(RestartChoices),
    /// Submits the order that has `age` successors, and optionally interrupts the command.
    SubmitRestart {
        age: usize,
        timeout_millis: Option<u32>,
    },
    RevokeServers {
        servers: Vec<usize>,
    },
    /// Revokes [`SEIZED_CLIENT`].
    RevokeClient,
    /// Revokes [`SEIZED_CLIENT`] with the online key, or [`STOLEN_KEY_TARGET`] after `RevokeOnlineKey`.
    RevokeOnline,
    RevokeOnlineKey,
    /// Submits an order for one rendezvous name, which points to these servers until the healing.
    SetRendezvous {
        servers: Vec<usize>,
    },
}

impl Event {
    fn validate_values(&self, server_count: usize) -> Result<()> {
        let check_indices = |name: &str, indices: &[usize], count: usize| {
            ensure!(
                indices.iter().all(|&index| index < count),
                "{name} is {indices:?}, expected indices below {count}"
            );
            Ok(())
        };
        match self {
            Self::Run { rounds } => {
                ensure!((0.0..=MAX_RUN_ROUNDS).contains(rounds), "rounds is {rounds}, expected 0 to {MAX_RUN_ROUNDS}");
                Ok(())
            }
            Self::Send { from } => check_indices("from", &[*from], CORRESPONDENTS.len()),
            Self::Partition { servers, clients } | Self::Stop { servers, clients } => {
                check_indices("servers", servers, server_count).and(check_indices("clients", clients, CLIENT_COUNT))
            }
            Self::Destroy { servers }
            | Self::Wipe { servers, .. }
            | Self::RevokeServers { servers }
            | Self::SetRendezvous { servers } => check_indices("servers", servers, server_count),
            Self::CopyDisk { server } | Self::SetClock { server, .. } => {
                check_indices("server", &[*server], server_count)
            }
            _ => Ok(()),
        }
    }
}

/// The network and the faults of one run. The healing follows the last event.
#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    pub(super) header: Header,
    pub(super) events: Vec<Event>,
}

impl Plan {
    /// Parses and validates JSON Lines.
    pub fn parse_bytes(bytes: &[u8]) -> Result<Self> {
        let mut lines = parse_lines(bytes);
        let (number, header @ Header { servers, .. }) = parse_header(&mut lines)?;
        ensure!(
            (MIN_SERVERS..=MAX_SERVERS).contains(&servers),
            "line {number}: servers is {servers}, expected {MIN_SERVERS} to {MAX_SERVERS}"
        );
        let events = lines.map(|line| {
            let line = line?;
            let event: Event = line.decode_value()?;
            event.validate_values(servers).with_context(|| format!("line {}", line.number)).map(|()| event)
        });
        Ok(Self { header, events: events.collect::<Result<_>>()? })
    }

    /// Writes JSON Lines.
    pub fn write_lines(&self, writer: &mut impl Write) -> io::Result<()> {
        write_line(writer, &self.header)?;
        self.events.iter().try_for_each(|event| write_line(writer, event))
    }
}
