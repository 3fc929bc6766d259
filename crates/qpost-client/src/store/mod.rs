//! The durable state of a client: its tables, and the transactions on them.

mod approvals;
mod backlog;
mod backup_keys;
mod backup_ratchets;
mod cell_summaries;
mod chunks;
mod copies;
mod deletion;
mod deletion_report;
mod disappeared_messages;
mod drafts;
mod events;
mod export;
mod exposures;
mod file_transfers;
mod groups;
mod held_messages;
mod idle_messages;
mod inbox_listing;
mod migration;
mod missed_settings;
mod outbox;
mod page_sessions;
mod ratchets;
mod receiving;
mod resends;
mod restores;
mod row_ages;
mod row_writers;
mod sealed_messages;
mod sending;
mod setting_notices;
mod submissions;
mod task_index;
#[cfg(test)]
mod tests;
mod texts;
mod timeline;
mod timer_clock;
mod timers;
mod transaction;
mod undecryptable;
mod v1_conversations;

use std::ops::RangeInclusive;

pub use backlog::StoredSums;
pub use backup_keys::BACKUP_KEY_FILE;
pub use export::{ExportedRecord, extract_ratchets};
pub use inbox_listing::InboxFilter;
use inbox_listing::InboxRecord;
pub use page_sessions::StoredSession;
use qpost_messaging::conversation::Ratchet;
use qpost_messaging::messages::HistoryEntry;
use qpost_protocol::{ClientId, Round};
use qpost_rounds::RequestState;
pub use qpost_store::{ALL_KEYS, Key, SINGLE_KEY, Table};
use qpost_store::{Erasable, Readable};
use ratchets::WaitingCell;
pub use receiving::DeferredCell;
pub use row_writers::ROW_WRITERS;
pub use sending::Counters;
pub use submissions::{ADDED_MAILBOXES, PendingSubmissions, SubmissionEpoch};
use task_index::{Peer, PeerState};
pub use timeline::MessageReference;
use timeline::{StoredSummary, TimelineEntry};
pub use transaction::{Records, Store, Transaction};
pub use undecryptable::RecoveryKeys;

use crate::OutboxRecord;
use crate::polling::Backlog;
use crate::report::ReadingForecast;
use crate::usage::UsageLog;

// Tables 0, 1, 12 and 140 are in `migration`. Tables 15, 34, 35 and 95 are in `qpost-store`. `v1_conversations` has the
// numbers that only earlier releases used.
pub const COUNTERS: Table<Counters> = Table::new(2);
/// By task, due value and peer.
const TASK_INDEX: Table<ClientId> = Table::new(3);
/// By peer.
const PEERS: Table<Peer> = Table::with_version(150, 1);
/// By outbox identifier.
const OUTBOX: Table<OutboxRecord> = Table::new(5);
/// By outbox identifier.
const OUTBOX_TEXTS: Table<Erasable<String>> = Table::new(6);
/// By inbox index.
const INBOX: Table<Erasable<InboxRecord>> = Table::new(7);
/// By peer, message identifier and in a group the writer, for every message that has been read.
const HISTORY: Table<HistoryEntry> = Table::with_version(151, 1);
/// By dropbox row and column.
pub const DEFERRED_CELLS: Table<DeferredCell> = Table::new(10);
/// By the index of the mailbox.
pub const PENDING_SUBMISSIONS: Table<PendingSubmissions> = Table::new(11);
const BACKLOG: Table<Backlog> = Table::new(160);
// Table 14 is reserved: stores of earlier releases can have a record in it.
pub const FORECAST: Table<ReadingForecast> = Table::new(31);
/// The `host:port` of the SOCKS5 proxy.
pub const PROXY_ADDRESS: Table<Option<String>> = Table::new(20);
/// By peer and position.
const TIMELINE: Table<TimelineEntry> = Table::new(32);
/// By peer.
const SUMMARIES: Table<StoredSummary> = Table::new(33);
/// By peer.
const RATCHETS: Table<Erasable<Ratchet>> = Table::new(36);
/// By sender, send order and digest.
const WAITING_CELLS: Table<WaitingCell> = Table::new(37);
/// By sender and digest. The ratchet alone cannot tell a replay from a restored sender's message.
const SEEN_FRAMES: Table<()> = Table::new(38);
/// By due round and peer.
const DUE_REQUESTS: Table<(Round, ClientId)> = Table::new(39);
/// By peer.
const PEER_STATES: Table<PeerState> = Table::new(40);
/// By peer.
const DRAFTS: Table<Erasable<String>> = Table::new(41);
pub const USAGE: Table<UsageLog> = Table::new(42);
/// The duration of the latest round, for estimates while the client is stopped.
pub const ROUND_MILLIS: Table<u64> = Table::new(43);
const SLOT_OWNERS: Table<Vec<ClientId>> = Table::new(50);
/// The state from a backup. It counts only while [`qpost_rounds::REQUEST_FILE`] is absent.
const RESTORED_REQUEST_STATE: Table<RequestState> = Table::new(60);
/// Its key, which is its format version. Version 1 has [`SINGLE_KEY`].
const REQUEST_STATE_KEY: Key = (2, 0, 0);
/// Present if the store may lack a proxy that the user has set: it is restored, or replaces a lost one.
pub const UNKNOWN_PROXY: Table<()> = Table::new(22);
/// The time without activity after which the daemon locks.
pub const IDLE_SECONDS: Table<Option<u32>> = Table::with_version(219, 1);
/// Whether the identity has ever required tags on the downloaded files. An earlier `identity.key` cannot undo that.
pub const REQUIRES_TAGS: Table<bool> = Table::with_version(185, 1);
/// Whether the servers last refused this client as revoked.
pub const IS_REVOKED: Table<bool> = Table::new(23);

/// Returns the keys that start with `peer`.
fn get_peer_keys(peer: ClientId) -> RangeInclusive<Key> {
    (peer.0.into(), 0, 0)..=(peer.0.into(), u64::MAX, u64::MAX)
}
