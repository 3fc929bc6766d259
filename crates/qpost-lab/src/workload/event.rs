//! The events of a workload.

use std::collections::BTreeSet;

use qpost_server::Phase;
use serde::{Deserialize, Serialize};

use super::Stall;

/// What a restarted server finds on its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskState {
    /// Everything that it had at the kill.
    #[default]
    Keep,
    /// Only its identity key and the genesis.
    Wipe,
    /// A copy from some rounds before the kill.
    Stale,
}

/// Which payloads a server alters, and how.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Corruption {
    /// The names of the protocol steps, as in a report's bytes by step. Empty means all.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub steps: Vec<String>,
    /// The indices of the receiving servers. Empty means all, and all inbound connections.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub receivers: Vec<usize>,
    /// The change to each payload.
    pub mode: CorruptionMode,
    /// The steps in which the server also sends nothing to any server.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub silent_steps: Vec<String>,
}

/// A change to a payload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CorruptionMode {
    /// Flips 7 bits in every four bytes of the second half. In a short payload that includes the header.
    #[default]
    SecondHalf,
    /// Flips 7 bits in the last four bytes, which leaves every header valid.
    LastElement,
    /// Empties the payload, so that the receiver discards it.
    Omit,
    /// Leaves all submissions but one out of a shuffle's manifest.
    OmitSenders,
    /// Adds the previous round's submissions to a shuffle's manifest.
    ReplaySubmissions,
    /// Alters all but the first sixteenth of the payload, and so every cell of a poll reply.
    AfterHeader,
}

/// One side of a partition. A client that is not on it reaches every server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    /// The servers on this side.
    pub servers: Vec<usize>,
    /// The clients on this side.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub clients: Vec<usize>,
    /// Whether this side still receives from the other servers. It never sends to them.
    #[serde(default)]
    pub one_way: bool,
}

/// What happens at an [`Event`]. `server`, `client`, `from` and `to` are indices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant documents its fields")]
pub enum Action {
    /// The client queues a random text of `bytes` bytes, whether it is online or not.
    Send { from: usize, to: usize, bytes: usize },
    /// Likewise, a random file of `bytes` bytes with a short caption.
    SendFile { from: usize, to: usize, bytes: usize },
    /// Likewise, a random text to `group`, once the client has joined it. Its later sends wait for that.
    SendGroup { from: usize, group: usize, bytes: usize },
    /// Likewise, an announcement, once the client is an announcer.
    Announce { from: usize, bytes: usize },
    /// The first of `members` creates `group`, or changes its members. The next 50 may write, and all accept.
    GroupMembers { group: usize, members: Vec<usize> },
    /// The organizer submits an order that names the announcers.
    NetworkAnnouncers { clients: Vec<usize> },
    /// The client shuts down.
    ClientOffline { client: usize },
    /// The client starts.
    ClientOnline { client: usize },
    /// SIGKILL: at once, or when the server next enters `phase`.
    ServerKill {
        server: usize,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        phase: Option<Phase>,
    },
    /// The server starts again. A server that still runs is killed first.
    ServerRestart {
        server: usize,
        #[serde(default)]
        disk: DiskState,
    },
    /// SIGTERM: the server leaves gracefully.
    ServerStop { server: usize },
    /// Once every member of the client's entry committee has acknowledged the last cell of a message,
    /// the client shuts down, and `count` of those members are killed.
    CommitteeKill { client: usize, count: usize },
    /// SIGSTOP.
    ServerPause { server: usize },
    /// SIGCONT.
    ServerResume { server: usize },
    /// A new server starts. Parsing sets `server` to the next index.
    ServerJoin {
        #[serde(default)]
        server: usize,
    },
    /// The server alters its payloads from now on.
    ServerCorrupt {
        server: usize,
        #[serde(flatten)]
        corruption: Corruption,
    },
    /// Simulation only: the client stops and loses its unsynced writes.
    ClientCrash { client: usize },
    /// Simulation only: copies the client's directory.
    ClientBackup { client: usize },
    /// Simulation only: the client stops, and its directory is replaced by its latest copy.
    ClientRestore { client: usize },
    /// Simulation only: the client cancels its latest message, unless that is saved.
    ClientCancel { client: usize },
    /// Simulation only: the client deletes its conversation with the client `peer`.
    ClientDelete { client: usize, peer: usize },
    /// Simulation only: the wall clocks of `servers` and `clients` move forward by `millis`, or back if it is negative.
    ClockStep { servers: Vec<usize>, clients: Vec<usize>, millis: i64 },
    /// Simulation only: the organizer restarts the network among the servers that answer, with `min_threshold`.
    NetworkRestart { min_threshold: usize },
    /// Splits the network until it heals.
    NetworkPartition(Partition),
    /// Simulation only: everything that `servers` send takes `millis` longer.
    NetworkDelay { servers: Vec<usize>, millis: u64 },
    /// Ends every partition and delay.
    NetworkHeal,
    /// Simulation only: servers lose this many in 1,000 of the packets that they send, until the next such action.
    NetworkLoss { per_mille: u32 },
    /// The servers of each pair cannot reach each other, until the next such action.
    NetworkDisconnect { pairs: Vec<[usize; 2]> },
    /// Servers are stopped repeatedly, until the next such action.
    NetworkStall(Stall),
    /// The organizer submits an order that sets `min_threshold` or raises `client_capacity`.
    NetworkOrder {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        min_threshold: Option<usize>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        client_capacity: Option<usize>,
    },
}

impl Action {
    /// Returns the server to which the action applies, if it applies to exactly one.
    pub fn get_server(&self) -> Option<usize> {
        match *self {
            Self::ServerKill { server, .. }
            | Self::ServerRestart { server, .. }
            | Self::ServerStop { server }
            | Self::ServerPause { server }
            | Self::ServerResume { server }
            | Self::ServerJoin { server }
            | Self::ServerCorrupt { server, .. } => Some(server),
            _ => None,
        }
    }

    /// Returns whether the action queues a message, which takes the next identifier.
    pub fn is_send(&self) -> bool {
        matches!(self, Self::Send { .. } | Self::SendFile { .. } | Self::SendGroup { .. } | Self::Announce { .. })
    }

    /// Returns the client that performs the action.
    pub fn get_client(&self) -> Option<usize> {
        match *self {
            Self::Send { from: client, .. }
            | Self::SendFile { from: client, .. }
            | Self::SendGroup { from: client, .. }
            | Self::Announce { from: client, .. }
            | Self::ClientOffline { client }
            | Self::ClientOnline { client }
            | Self::CommitteeKill { client, .. }
            | Self::ClientBackup { client }
            | Self::ClientRestore { client }
            | Self::ClientCancel { client }
            | Self::ClientDelete { client, .. }
            | Self::ClientCrash { client } => Some(client),
            _ => None,
        }
    }

    /// Adds the server that the action starts to `running_servers`, or removes the one that it ends.
    pub(crate) fn update_running_servers(&self, running_servers: &mut BTreeSet<usize>) {
        match *self {
            Self::ServerKill { server, .. } | Self::ServerStop { server } => _ = running_servers.remove(&server),
            Self::ServerRestart { server, .. } | Self::ServerJoin { server } => _ = running_servers.insert(server),
            _ => {}
        }
    }

    /// Returns whether real processes cannot perform the action.
    pub fn is_simulation_only(&self) -> bool {
        matches!(
            self,
            Self::ClientCrash { .. }
                | Self::ClientBackup { .. }
                | Self::ClientRestore { .. }
                | Self::ClientCancel { .. }
                | Self::ClientDelete { .. }
                | Self::ClockStep { .. }
                | Self::NetworkRestart { .. }
                | Self::NetworkDelay { .. }
                | Self::NetworkLoss { .. }
        )
    }
}

/// An action and its time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// What happens.
    #[serde(flatten)]
    pub action: Action,
    /// The workload round, counted from 0.
    pub round: u64,
    /// The fraction of the round, from 0 to 1.
    #[serde(default)]
    pub offset: f64,
}

impl Event {
    /// Returns an event at `time` rounds after the start of round 0.
    pub fn from_time(time: f64, action: Action) -> Self {
        Self { action, round: time as u64, offset: (time.fract() * 1000.0).floor() / 1000.0 }
    }

    /// Returns the time in rounds since the start of round 0.
    pub fn get_time(&self) -> f64 {
        self.round as f64 + self.offset
    }
}
