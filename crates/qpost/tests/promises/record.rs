//! What the clients sent and got back, and the injected faults.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Node {
    Server(usize),
    Client(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Fault {
    Kill,
    Pause,
    WipedDisk,
    StaleDisk,
    /// SIGKILL for every server and every client.
    KillAll,
}

/// A state that `qpost outbox` prints.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Queued,
    Resending,
    Saved,
    Delivered,
    Read,
    Expired,
}

impl State {
    pub fn is_saved(self) -> bool {
        matches!(self, Self::Saved | Self::Delivered | Self::Read)
    }
}

/// A message that its sender's client has accepted.
#[derive(Clone, Debug, Serialize)]
pub struct SentMessage {
    pub sender: usize,
    /// Its identifier in the sender's outbox.
    pub id: u64,
    pub recipient: usize,
    pub digest: u64,
    pub byte_count: usize,
    /// Whether `send --wait saved` succeeded.
    pub is_saved: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct InboxEntry {
    pub sender: usize,
    pub digest: u64,
    pub missing_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutboxEntry {
    pub id: u64,
    pub state: State,
    /// The resends since the message was first saved.
    pub resend_count: u64,
}

#[derive(Clone, Debug, Serialize)]
pub enum Event {
    Sent(SentMessage),
    Inbox {
        client: usize,
        entries: Vec<InboxEntry>,
    },
    Outbox {
        client: usize,
        entries: Vec<OutboxEntry>,
    },
    Killed(Node),
    Started(Node),
    /// A process exited without a signal from the test.
    Exited(Node),
    FaultStarted {
        fault: Fault,
        servers: Vec<usize>,
    },
    FaultEnded,
    /// The recorder has stopped waiting for mail, with every node running except `absent_clients`.
    Drained {
        absent_clients: BTreeSet<usize>,
    },
}

/// An event took effect between `start_round` and `end_round`, which count rounds since the recorder's start.
#[derive(Clone, Debug, Serialize)]
pub struct Entry {
    pub start_round: f64,
    pub end_round: f64,
    pub event: Event,
}

/// The entries of a run, in the order of `end_round`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Record {
    pub entries: Vec<Entry>,
}

impl Record {
    pub fn iter_messages(&self) -> impl Iterator<Item = &SentMessage> {
        self.entries.iter().filter_map(|entry| match &entry.event {
            Event::Sent(message) => Some(message),
            _ => None,
        })
    }

    pub fn format_summary(&self) -> String {
        let count_events =
            |is_match: fn(&Event) -> bool| self.entries.iter().filter(|entry| is_match(&entry.event)).count();
        format!(
            "{:.0} rounds, {} messages ({} over 4 KiB, {} from departed senders), {} faults, {} server kills, {} client kills",
            self.entries.last().map_or(0.0, |entry| entry.end_round),
            self.iter_messages().count(),
            self.iter_messages().filter(|message| message.byte_count > 4096).count(),
            self.iter_messages().filter(|message| message.is_saved).count(),
            count_events(|event| matches!(event, Event::FaultStarted { .. })),
            count_events(|event| matches!(event, Event::Killed(Node::Server(_)))),
            count_events(|event| matches!(event, Event::Killed(Node::Client(_)))),
        )
    }
}
