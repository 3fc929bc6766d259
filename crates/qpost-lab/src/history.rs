//! The history format: what clients observed, and which faults were applied.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::num::{NonZeroU8, NonZeroU64};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::json_lines::{parse_header, parse_lines, write_line};
use crate::workload::{Event, MAX_CLIENTS, MAX_ROUNDS};

/// The first line of a history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename = "header")]
pub struct Header {
    /// The number of founding servers.
    pub servers: usize,
    /// The number of clients.
    pub clients: usize,
    /// The cells that each client must send in each round.
    pub send_cells: usize,
    /// The polls that each client must send in each round.
    pub fetch_cells: usize,
    /// The retention of the dropbox, if the workload sets it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retention_rounds: Option<u64>,
    /// The length of a round, from which the strides of the windows follow. The default is a minute.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub round_millis: Option<NonZeroU64>,
    /// The mailboxes of each client that has several.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub mailbox_counts: BTreeMap<usize, NonZeroU8>,
}

/// Whether the ledger committed the attempt that a round's deadline started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// It did.
    Committed,
    /// It did not.
    Aborted,
}

/// What a client did or saw in a group. `group` is the workload's index, which the announcements lack.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant documents its fields")]
pub enum GroupEvent {
    /// The owner, which is the first of `members`, has stored them.
    Changed { group: usize, members: Vec<usize> },
    /// The owner shows that no member that its first `change_count` changes have removed can read a later text.
    RemovalsDelivered { group: usize, change_count: usize },
    /// The client has accepted an invitation.
    Joined { group: usize, client: usize },
    /// The writer stored the text durably.
    Queued { id: u64, from: usize, group: Option<usize>, bytes: usize, sha256: String },
    /// The writer's client refused the text, or had no invitation in time.
    Refused { id: u64, from: usize, group: Option<usize> },
    /// The writer has learned that the ledger has committed every cell of the text.
    Delivered { id: u64 },
    /// The writer's client sends the text only if its user releases it.
    Held { id: u64 },
    /// A member's client returned a text with the hash `sha256`.
    Read { from: usize, to: usize, group: Option<usize>, sha256: String },
    /// The next text that client `to` reads of that writer follows a reported gap.
    Gap { from: usize, to: usize, group: Option<usize> },
    /// The client has told its user that texts may be lost.
    Missed { group: Option<usize>, client: usize },
}

/// One line of a history. `round` is the workload's wall-clock period, and `id` names a message.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant documents its fields")]
pub enum Entry {
    /// The sender stored the message durably.
    Queued { round: u64, id: u64, from: usize, to: usize, bytes: usize, sha256: String },
    /// The sender must send a cell of the message again.
    Resend { round: u64, id: u64 },
    /// Every cell of the message has its threshold of acknowledgements.
    Saved { round: u64, id: u64 },
    /// The ledger has committed every cell of the message.
    Delivered { round: u64, id: u64 },
    /// The sender has the recipient's receipt. Only the history of a run with a client restore has these.
    Confirmed { round: u64, id: u64 },
    /// The client has told its user of expired or undecryptable cells. Only a run with a client restore has these.
    Missed { round: u64, client: usize },
    /// The sender cancelled or deleted the message. Without `may_arrive`, its client said that no cell had left.
    Withdrawn { round: u64, id: u64, may_arrive: bool },
    /// The recipient's client returned a text with the hash `sha256`.
    Read { round: u64, from: usize, to: usize, sha256: String },
    /// The sender stored a file, of which message `id` is the caption.
    FileQueued { round: u64, id: u64, from: usize, to: usize, bytes: usize, sha256: String },
    /// The sender has learned that the ledger has committed every chunk of the file.
    FileDelivered { round: u64, id: u64 },
    /// The recipient's client has the whole file of message `id`, with the hash `sha256`.
    FileRead { round: u64, id: u64, from: usize, to: usize, sha256: String },
    /// An event of a group.
    Group { round: u64, event: GroupEvent },
    /// What a client that was online throughout the round sent, with the bytes at its sockets.
    Traffic {
        round: u64,
        client: usize,
        cells_sent: usize,
        polls_sent: usize,
        bytes_sent: u64,
        bytes_received: u64,
        /// The peers from which a new receipt arrived in the round. Each may have taken a poll.
        #[serde(default, skip_serializing_if = "is_zero")]
        receipts_read: u16,
    },
    /// The result of the round's deadline.
    Round { round: u64, outcome: Outcome, attempts: u32, live_servers: usize },
    /// A node stopped without a workload event, or servers reported conflicting commits.
    Failure { round: u64, cause: String },
    /// A workload event other than a send, when it was applied.
    #[serde(untagged)]
    Applied(Event),
}

fn is_zero(count: &u16) -> bool {
    *count == 0
}

impl Entry {
    /// Returns the round of the entry.
    pub fn get_round(&self) -> u64 {
        match *self {
            Self::Queued { round, .. }
            | Self::Resend { round, .. }
            | Self::Saved { round, .. }
            | Self::Delivered { round, .. }
            | Self::Confirmed { round, .. }
            | Self::Missed { round, .. }
            | Self::Withdrawn { round, .. }
            | Self::Read { round, .. }
            | Self::FileQueued { round, .. }
            | Self::FileDelivered { round, .. }
            | Self::FileRead { round, .. }
            | Self::Group { round, .. }
            | Self::Traffic { round, .. }
            | Self::Round { round, .. }
            | Self::Failure { round, .. }
            | Self::Applied(Event { round, .. }) => round,
        }
    }
}

/// The observations of one run.
#[derive(Clone, Debug, PartialEq)]
pub struct History {
    /// The sizes.
    pub header: Header,
    /// The entries, in the order in which each client observed them.
    pub entries: Vec<Entry>,
}

impl History {
    /// Parses a history file.
    pub fn parse_bytes(bytes: &[u8]) -> Result<Self> {
        let mut lines = parse_lines(bytes);
        let (number, header) = parse_header::<Header>(&mut lines)?;
        ensure!(header.clients <= MAX_CLIENTS, "line {number}: clients exceeds {MAX_CLIENTS}");
        let mut entries = Vec::new();
        for line in lines {
            let line = line?;
            let entry: Entry = line.decode_value().or_else(|_| {
                anyhow::bail!("line {}: unknown type {:?}, or a missing or invalid field", line.number, line.get_type())
            })?;
            ensure!(entry.get_round() <= 2 * MAX_ROUNDS, "line {}: round exceeds {}", line.number, 2 * MAX_ROUNDS);
            entries.push(entry);
        }
        Ok(Self { header, entries })
    }

    /// Writes the history as JSON Lines.
    pub fn write_lines(&self, writer: &mut impl Write) -> io::Result<()> {
        write_line(writer, &self.header)?;
        self.entries.iter().try_for_each(|entry| write_line(writer, entry))
    }

    /// Iterates over the applied workload events.
    pub fn iter_events(&self) -> impl Iterator<Item = &Event> {
        self.entries.iter().filter_map(|entry| if let Entry::Applied(event) = entry { Some(event) } else { None })
    }

    /// Returns the latest round of any entry.
    pub fn get_last_round(&self) -> u64 {
        self.entries.iter().map(Entry::get_round).max().unwrap_or(0)
    }
}
