//! What the client reports to its user: messages, status and events.

use std::time::Duration;

use qpost_messaging::MessageState;
use qpost_protocol::{ClientId, Round, SubmissionId};
use qpost_rounds::NetworkStatus;
use serde::{Deserialize, Serialize};

use crate::escape_line;

/// The rounds from a submission to the mailbox reply that confirms its delivery.
const DELIVERY_ROUNDS: u64 = 2;

/// The stored part of an [`OutboxMessage`].
#[derive(Clone, Serialize, Deserialize)]
pub struct OutboxRecord {
    /// Counts from 0, in send order.
    pub id: u64,
    /// The recipient's name.
    pub to: String,
    /// The recipient's identifier.
    pub to_id: ClientId,
    /// The message's progress.
    pub state: MessageState,
    /// The length of the text.
    pub byte_count: usize,
    /// The corrected time at which the message was queued.
    pub queued_unix_millis: u64,
}

/// A message in the outbox. It dereferences to its record.
#[derive(Clone, Serialize, Deserialize)]
pub struct OutboxMessage {
    /// The stored fields.
    #[serde(flatten)]
    pub record: OutboxRecord,
    /// The details of `state`.
    #[serde(flatten)]
    pub delivery: Delivery,
    /// The file of which the text is the caption.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file: Option<crate::FileStatus>,
    /// When it disappears.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timer: Option<crate::MessageTimer>,
}

impl std::ops::Deref for OutboxMessage {
    type Target = OutboxRecord;

    fn deref(&self) -> &OutboxRecord {
        &self.record
    }
}

/// The details of a sent message's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    /// The number of parts of the compressed text and file, each of which fills up to one cell.
    pub part_count: usize,
    /// The number of parts that the servers have saved.
    pub saved_part_count: usize,
    /// Whether the message is not sent, because its recipient is revoked, replaced or blocked, or it `needs_release`.
    pub is_held: bool,
    /// Whether it is sent only after [`crate::Client::release_message`], as after a restore.
    pub needs_release: bool,
    /// Whether it has a file whose caption and name are saved. They arrive even if the file is cancelled.
    pub is_caption_saved: bool,
    /// Whether the message has been sent three times without an answer. It is still resent, at doubling intervals, and at
    /// once if the recipient answers without confirming it. It also holds if the receipt is overdue, and the message cannot be
    /// resent because its recipient is revoked, replaced or blocked.
    pub is_unconfirmed: bool,
    /// Whether the message has had no receipt for up to a retention period since its first delivery. It may have been read,
    /// or have expired unread.
    #[serde(default)]
    pub is_receipt_overdue: bool,
    /// The number of times that the message was queued again after it had been saved.
    #[serde(default)]
    pub resend_count: u64,
    /// What a cancellation of the message requires.
    pub cancel_scope: crate::CancelScope,
    /// Whether its file is not sent until the recipient confirms an earlier one, because 1 MiB has no receipt.
    #[serde(default)]
    pub is_awaiting_receipts: bool,
}

/// A message in the inbox.
#[derive(Clone, Serialize, Deserialize)]
pub struct InboxMessage {
    /// Counts from 0, in reading order.
    pub index: u64,
    /// The authenticated sender's name.
    pub from: String,
    /// The authenticated sender's identifier.
    pub from_id: ClientId,
    /// The text. It is untrusted, and may contain control characters.
    pub text: String,
    /// The number of unavailable messages from this sender directly before this one.
    pub missing_count: u64,
    /// Whether the sender was revoked when the message was read. For a text to a group, also whether it is now.
    pub is_sender_revoked: bool,
    /// The time at which the message was queued, as the sender states it.
    pub sent_unix_millis: u64,
    /// The file of which the text is the caption.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file: Option<crate::FileStatus>,
    /// The name of the group to which it was written. An announcement has `Announcements`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<String>,
    /// The identifier of that group's conversation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group_id: Option<ClientId>,
    /// When it disappears.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timer: Option<crate::MessageTimer>,
}

/// A peer with which messages have been exchanged.
#[derive(Clone, Serialize, Deserialize)]
pub struct ConversationSummary {
    /// The peer's identifier. A replacement device has the same name and a new identifier.
    pub peer_id: ClientId,
    /// The peer's name.
    pub name: String,
    /// The number of messages in both directions.
    pub message_count: u64,
    /// The position of the next message.
    pub end_position: u64,
    /// The number of incoming messages that are not marked as read.
    pub unread_count: u64,
    /// The messages before this position are marked as read.
    pub first_unread_position: u64,
    /// The time at which the latest message was written, or the draft if there is no message.
    pub last_unix_millis: u64,
    /// Whether the conversation has a draft.
    pub has_draft: bool,
    /// The start of the draft, or else of the latest message.
    pub preview: String,
}

/// A message that matches a search.
#[derive(Clone, Serialize, Deserialize)]
pub struct SearchResult {
    /// The identifier of the conversation's peer.
    pub peer_id: ClientId,
    /// The peer's name.
    pub name: String,
    /// The indices of the code points of the text that match the query, or its first word.
    #[serde(default)]
    pub match_range: Option<std::ops::Range<usize>>,
    /// The message.
    #[serde(flatten)]
    pub message: ConversationMessage,
}

/// A message of either direction within a conversation.
#[derive(Clone, Serialize, Deserialize)]
pub struct ConversationMessage {
    /// Counts from 0, in the order in which this client queued or received the messages. Deletions leave gaps.
    pub position: u64,
    /// The corrected time at which the message was queued or received.
    pub unix_millis: u64,
    /// The text. It is untrusted, and may contain control characters.
    pub text: String,
    /// The direction, and the fields that depend on it.
    #[serde(flatten)]
    pub direction: Direction,
    /// The copies of a sent text for its other recipients.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub copies: Vec<crate::MessageCopy>,
    /// The file of which the text is the caption.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file: Option<crate::FileStatus>,
    /// When it disappears.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timer: Option<crate::MessageTimer>,
    /// The writer of a message that a group has received.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub author: Option<Author>,
}

/// The authenticated writer of a message to a group.
#[derive(Clone, Serialize, Deserialize)]
pub struct Author {
    /// Its identifier.
    pub id: ClientId,
    /// Its name.
    pub name: String,
    /// Whether it now has [`crate::Trust::Changed`].
    pub is_key_changed: bool,
}

/// The direction of a [`ConversationMessage`].
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(tag = "direction", rename_all = "lowercase")]
#[allow(missing_docs)]
pub enum Direction {
    /// The fields are those of [`InboxMessage`].
    Incoming { index: u64, missing_count: u64, is_sender_revoked: bool, sent_unix_millis: u64 },
    /// The fields are those of [`OutboxMessage`].
    Outgoing {
        id: u64,
        state: MessageState,
        #[serde(flatten)]
        delivery: Delivery,
    },
}

/// The result of the latest mailbox read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MailboxHealth {
    /// The mailbox decoded, or has not been read yet.
    #[default]
    Ok,
    /// The mailbox cannot name some cells, and the client is searching the sender table for them.
    Overflow,
    /// The reply failed authentication. The next round reads the mailbox again.
    Corrupt,
}

/// Whether all mail has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ReadingProgress {
    /// Some mailbox has no recent authentic reply, so more mail than the known cells may wait.
    Unchecked,
    /// Known cells wait, or the client is searching for the earlier messages of a group.
    Fetching,
    /// Every mailbox has a recent reply, and nothing waits.
    Complete,
}

/// The prospects of the waiting cells, as of the client's latest round.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadingForecast {
    /// The time for which the network currently keeps a cell.
    pub retention_seconds: u64,
    /// An estimate of the time at which the oldest waiting cell expires, if one waits.
    pub expiry_unix_millis: Option<u64>,
    /// The waiting cells whose rows are so old that only some fetches cover them.
    pub old_cell_count: u64,
    /// The most cells that may have expired in addition to `expired_cell_count`, in rows that a search did not reach.
    #[serde(default, deserialize_with = "qpost_protocol::codec::deserialize_appended_field")]
    pub possibly_expired_cell_count: u64,
}

/// The bytes that a client has sent and received, without TCP and IP headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataUsage {
    /// In the current hour and the 23 before it.
    pub last_day_bytes: u64,
    /// Since the client was created, or upgraded from release 0.1.0.
    pub total_bytes: u64,
}

/// Some cells of one sender.
#[derive(Clone, Serialize, Deserialize)]
pub struct SenderCells {
    /// The sender's identifier.
    pub id: ClientId,
    /// Its name.
    pub name: String,
    /// The number of the cells.
    pub cell_count: u64,
}

/// Returns the escaped names of the first of `senders`, and the number of the others.
fn describe_senders(senders: &[SenderCells]) -> String {
    const MAX_NAME_COUNT: usize = 10;
    let describe_sender = |sender: &SenderCells| match sender.cell_count {
        0 => format!("\"{}\" (possibly)", escape_line(&sender.name)),
        count => format!("\"{}\" ({count})", escape_line(&sender.name)),
    };
    let others =
        (senders.len() > MAX_NAME_COUNT).then(|| "and others, which `qpost client status --json` lists".to_owned());
    Vec::from_iter(senders.iter().take(MAX_NAME_COUNT).map(describe_sender).chain(others)).join(", ")
}

/// The state of a client.
#[derive(Clone, Serialize, Deserialize)]
pub struct ClientStatus {
    /// The client's name.
    pub name: String,
    /// The client's identifier.
    pub id: ClientId,
    /// The SOCKS5 proxy that carries every connection.
    pub proxy_address: Option<String>,
    /// The number of messages in the inbox.
    pub inbox_count: u64,
    /// The number of messages in the outbox.
    pub outbox_count: u64,
    /// The messages in state `queued` or `resending` that are not held.
    pub unsent_message_count: u64,
    /// Those, and the messages in state `saved`, which a captured committee can drop. At 0 staying online sends nothing more.
    pub undelivered_message_count: u64,
    /// The messages that are not sent, because their recipients are revoked, replaced or blocked, or they need a release.
    pub held_message_count: u64,
    /// Those of them that have [`Delivery::needs_release`].
    pub releasable_message_count: u64,
    /// The received messages that are not shown yet, because an earlier one from their sender has not arrived.
    pub withheld_message_count: usize,
    /// The cells that wait to be submitted, without those of held messages.
    pub queued_cell_count: u64,
    /// The unsent files that wait for the receipts of earlier ones. `queued_cell_count` omits them.
    #[serde(default)]
    pub stalled_file_count: u64,
    /// The cells that the client sends in one round.
    pub cells_per_round: u64,
    /// The public token with which the organizer adds mailboxes to this client.
    pub mailbox_request: String,
    /// The duration of a round. `None` before the first one.
    pub round_millis: Option<u64>,
    /// Whether the organizer has revoked this client.
    pub is_revoked: bool,
    /// The data that the client has used.
    pub data_usage: DataUsage,
    /// The cells that are in the mailbox, within retention and not fetched yet. No count or list of cells has blocked senders.
    pub pending_poll_count: u64,
    /// Whether `pending_poll_count` is current, and whether any mail waits.
    pub reading: ReadingProgress,
    /// `None` until the client has taken part in a round.
    pub forecast: Option<ReadingForecast>,
    /// The cells that left retention before they were fetched. Their senders resend them, unless they were restored.
    pub expired_cell_count: u64,
    /// Their senders, as far as they are known, latest first. A count of 0 means that the sender's cells may have expired.
    pub expired_senders: Vec<SenderCells>,
    /// The senders of at least 20 cells that wait or were fetched within 64 rounds, largest first. If 20 senders have 8
    /// such cells, 8 can suffice.
    pub flooders: Vec<SenderCells>,
    /// The authentic cells whose key this client lacked, after a restore at either end. The same applies to them.
    pub undecryptable_cell_count: u64,
    /// The backups that can read this client's mail.
    pub backups: crate::BackupStatus,
    /// The result of the latest mailbox read.
    pub mailbox: MailboxHealth,
    /// The number of admitted clients that this client knows.
    pub directory_length: usize,
    /// `None` unless the round loop is running.
    pub network: Option<NetworkStatus>,
}

impl ClientStatus {
    /// Returns the time until every queued cell is delivered if no round fails. It includes the wait for the next round.
    /// There is no estimate before the first epoch, while the client reports a problem, or while a file is stalled.
    pub fn estimate_send_duration(&self) -> Option<Duration> {
        if self.stalled_file_count > 0 || self.network.as_ref().is_some_and(|network| network.problem.is_some()) {
            return None;
        }
        let round_count = self.queued_cell_count.div_ceil(self.cells_per_round.max(1)) + DELIVERY_ROUNDS;
        Some(Duration::from_millis(self.round_millis?.saturating_mul(round_count)))
    }

    /// Returns a warning that names the senders which flood this client, if there are any.
    pub fn describe_flooders(&self) -> Option<String> {
        (!self.flooders.is_empty()).then(|| {
            format!(
                "many cells arrive from {}; other senders' are fetched first, and `qpost contacts NAME --block` stops fetching a sender's",
                describe_senders(&self.flooders)
            )
        })
    }

    /// Returns a warning if a cell has expired or was undecryptable.
    pub fn describe_missed_cells(&self) -> Option<String> {
        let Self { expired_cell_count, undecryptable_cell_count, .. } = self;
        let upper_bound = match self.forecast.map_or(0, |forecast| forecast.possibly_expired_cell_count) {
            0 => String::new(),
            count => format!(" to {}", expired_cell_count + count),
        };
        let senders = match &self.expired_senders[..] {
            [] => String::new(),
            senders => format!("; the expired ones are from {}", describe_senders(senders)),
        };
        (*expired_cell_count > 0 || !senders.is_empty() || !upper_bound.is_empty() || *undecryptable_cell_count > 0).then(|| {
            format!(
                "{expired_cell_count}{upper_bound} cells expired unread, and {undecryptable_cell_count} were undecryptable; \
                 their senders resend them, unless they have restored a backup{senders}"
            )
        })
    }
}

/// Something that the client observed. `id` is the identifier of an [`OutboxMessage`].
#[allow(missing_docs)]
pub enum Event {
    /// A message is in the outbox.
    Queued { id: u64, to: ClientId },
    /// A cell of the message must be submitted again.
    Resend { id: u64 },
    /// Every cell of the message is saved. `submissions` has one entry per cell.
    Saved { id: u64, submissions: Vec<SubmissionId> },
    /// Every cell of the message is in a committed round.
    Delivered { id: u64 },
    /// The recipient has sent a receipt for the message.
    Receipted { id: u64 },
    /// A message is in the inbox.
    Read { from: ClientId, text: String, missing_count: u64 },
    /// The chunks of the message's file have reached `state`. The other events concern only its caption.
    FileProgressed { id: u64, state: MessageState },
    /// A received file is complete.
    FileRead { from: ClientId, name: String, content: zeroize::Zeroizing<Vec<u8>> },
    /// A message to a group is in the inbox.
    GroupRead { group: String, from: ClientId, text: String, missing_count: u64 },
    /// The text `id` to a group waits for its release.
    GroupTextHeld { id: u64 },
    /// Messages to a group may have been lost unread.
    GroupCellsMissed { group: String },
    /// The status has counted further expired or undecryptable cells.
    CellsMissed,
    /// `round` has ended, and the client ran since its first half. Bytes are counted at the sockets.
    Traffic {
        round: Round,
        mailbox: ClientId,
        cells_sent: usize,
        polls_sent: usize,
        bytes_sent: u64,
        bytes_received: u64,
    },
}

/// Receives a client's events, each after the fsync that makes it durable.
pub trait Observer: Send + Sync {
    /// Records `event`. It must not block.
    fn record_event(&self, event: Event);
}

impl Observer for () {
    fn record_event(&self, _event: Event) {}
}

impl<F: Fn(Event) + Send + Sync> Observer for F {
    fn record_event(&self, event: Event) {
        self(event);
    }
}
