//! The durable state of a client: typed tables in one `redb` table, which keeps the file small.

mod approvals;
mod backup_ratchets;
mod commit;
mod creation;
mod database;
mod deletion;
mod drafts;
mod erasure;
mod export;
mod key_file;
mod migration;
mod mirror;
mod outbox;
mod page_sessions;
mod pages;
mod ratchets;
mod receiving;
mod reencryption;
mod request_file;
mod reserve;
mod row_ages;
mod sealed_texts;
mod sending;
mod task_index;
#[cfg(test)]
mod tests;
mod timeline;

use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use parking_lot::Mutex;
use qpost_protocol::codec::{decode_record, encode_record};
use qpost_protocol::{ClientId, Round};
use qpost_runtime::{Clock, Environment, Rng};
use rand::RngExt;
use redb::{ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use creation::{NEW_CLIENT_FILE, has_file};
pub use export::ExportedRecord;
pub use key_file::KEY_FILE;
pub use mirror::{enable_mirrors, remove_empty_mirrors};
pub use page_sessions::StoredSession;
pub use receiving::DeferredCell;
pub use reserve::{SpaceReserve, enable_reserve};
pub use sending::{Counters, SubmittedPayload};

use crate::conversation::{Fragment, Ratchet, Receipt};
use crate::error::{ClientError, Result};
use crate::key_ring::KeyRing;
use crate::polling::{Backlog, ReadingProfile};
use crate::report::ReadingForecast;
use crate::session::{RequestState, WireState};
use crate::usage::UsageLog;
use crate::{Event, InboxMessage, Observer, OutboxRecord};
use database::{Access, DatabaseHandle};
use erasure::{Erasable, PeerKeys};
use key_file::{KeyCache, KeyFile, Slot};
use ratchets::WaitingCell;
use request_file::RequestFile;
use task_index::{Peer, PeerState};
use timeline::{StoredSummary, TimelineEntry};

pub const DATABASE_FILE: &str = "messages.redb";
const RECORD_VERSION: u8 = 3;
const RECORDS: TableDefinition<RawKey, &[u8]> = TableDefinition::new("records");

/// A record's key within its table. Unused components are 0.
pub type Key = (u64, u64, u64);
type RawKey = (u8, u64, u64, u64);

/// The key of the record of a table that has only one.
pub const SINGLE_KEY: Key = (0, 0, 0);
/// Every key.
pub const ALL_KEYS: RangeInclusive<Key> = SINGLE_KEY..=(u64::MAX, u64::MAX, u64::MAX);

/// The number of a table, and the type of its values.
pub struct Table<Value>(u8, PhantomData<Value>);

impl<Value> Table<Value> {
    const fn new(number: u8) -> Self {
        Self(number, PhantomData)
    }

    fn to_raw_key(&self, key: Key) -> RawKey {
        (self.0, key.0, key.1, key.2)
    }
}

// Tables 0 and 1 are in `migration`.
pub const COUNTERS: Table<Counters> = Table::new(2);
/// By task, due value and peer.
const TASK_INDEX: Table<ClientId> = Table::new(3);
/// By peer.
const PEERS: Table<Peer> = Table::new(4);
/// By outbox identifier.
const OUTBOX: Table<OutboxRecord> = Table::new(5);
/// By outbox identifier.
const OUTBOX_TEXTS: Table<Erasable<String>> = Table::new(6);
/// By inbox index.
const INBOX: Table<Erasable<InboxMessage>> = Table::new(7);
/// By peer and message identifier, for every message that has been read.
const HISTORY: Table<Receipt> = Table::new(8);
/// By peer, message identifier and fragment index, until the message is read.
const FRAGMENTS: Table<Erasable<Fragment>> = Table::new(9);
/// By dropbox row and column.
pub const DEFERRED_CELLS: Table<DeferredCell> = Table::new(10);
/// By the index of the mailbox.
pub const WIRE_STATE: Table<WireState> = Table::new(11);
pub const BACKLOG: Table<Backlog> = Table::new(12);
/// The cells and index pages of [`Backlog::start_rescan`].
pub const RESCAN_BACKLOG: Table<Backlog> = Table::new(140);
pub const READING_PROFILE: Table<ReadingProfile> = Table::new(14);
pub const FORECAST: Table<ReadingForecast> = Table::new(31);
/// The `host:port` of the SOCKS5 proxy.
pub const PROXY_ADDRESS: Table<Option<String>> = Table::new(20);
/// By outbox identifier: the mailbox that submitted each fragment, unless that is the first.
const FRAGMENT_MAILBOXES: Table<BTreeMap<u8, ClientId>> = Table::new(21);
/// By peer and position.
const TIMELINE: Table<TimelineEntry> = Table::new(32);
/// By peer.
const SUMMARIES: Table<StoredSummary> = Table::new(33);
/// By peer.
const KEY_SLOTS: Table<PeerKeys> = Table::new(34);
const SLOT_COUNT: Table<u32> = Table::new(35);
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
/// By outbox identifier, for each message in state `saved`.
const SAVED_MESSAGES: Table<()> = Table::new(44);
const SLOT_OWNERS: Table<Vec<ClientId>> = Table::new(50);
/// The state from a backup. It counts only while [`request_file::REQUEST_FILE`] is absent.
const RESTORED_REQUEST_STATE: Table<RequestState> = Table::new(60);
/// Present if the store may lack a proxy that the user has set: it is restored, or replaces a lost one.
pub const UNKNOWN_PROXY: Table<()> = Table::new(22);
/// Whether the servers last refused this client as revoked.
pub const IS_REVOKED: Table<bool> = Table::new(23);
/// Random, and new in each commit.
const LAST_COMMIT_ID: Table<[u8; 16]> = Table::new(15);

/// The tables, within one transaction.
pub struct Records<Raw> {
    raw: Raw,
    /// The corrected time at which the transaction began.
    unix_millis: u64,
    /// The same by the device's clock.
    local_unix_millis: u64,
    run_id: u64,
    is_modified: bool,
    events: Vec<Event>,
    rng: Rng,
    key_file: Arc<KeyFile>,
    key_cache: Arc<KeyCache>,
    /// The generations before which keys are erased after the commit.
    rotated_keys: BTreeMap<Slot, u64>,
}

/// The tables within a write transaction.
pub type Transaction<'a> = Records<redb::Table<'a, RawKey, &'static [u8]>>;

fn decode_value<Value: DeserializeOwned>(record: &[u8]) -> Result<Value> {
    decode_record(RECORD_VERSION, record).map_err(|cause| ClientError::Damaged { name: DATABASE_FILE, cause })
}

impl<Raw: ReadableTable<RawKey, &'static [u8]>> Records<Raw> {
    fn new(raw: Raw, store: &Store, key_cache: Arc<KeyCache>) -> Self {
        Self {
            raw,
            unix_millis: store.get_corrected_clock().get_unix_millis(),
            local_unix_millis: store.environment.clock.get_unix_millis(),
            run_id: store.run_id,
            rng: store.environment.entropy.create_rng(),
            key_file: store.key_file.clone(),
            key_cache,
            rotated_keys: BTreeMap::new(),
            is_modified: false,
            events: Vec::new(),
        }
    }

    pub fn get<Value: DeserializeOwned>(&self, table: Table<Value>, key: Key) -> Result<Option<Value>> {
        let record = self.raw.get(table.to_raw_key(key)).map_err(ClientError::from_database)?;
        record.map(|record| decode_value(record.value())).transpose()
    }

    /// Returns the only record of `table`, or the default.
    pub fn get_single<Value: DeserializeOwned + Default>(&self, table: Table<Value>) -> Result<Value> {
        Ok(self.get(table, SINGLE_KEY)?.unwrap_or_default())
    }

    /// Returns the first `limit` values in `keys`.
    pub fn list_values<Value: DeserializeOwned>(
        &self,
        table: Table<Value>,
        keys: RangeInclusive<Key>,
        limit: usize,
    ) -> Result<Vec<Value>> {
        let keys = table.to_raw_key(*keys.start())..=table.to_raw_key(*keys.end());
        let entries = self.raw.range(keys).map_err(ClientError::from_database)?;
        entries.take(limit).map(|entry| decode_value(entry.map_err(ClientError::from_database)?.1.value())).collect()
    }
}

impl Transaction<'_> {
    pub fn insert<Value: Serialize>(&mut self, table: Table<Value>, key: Key, value: &Value) -> Result<()> {
        self.insert_record(table.to_raw_key(key), &encode_record(RECORD_VERSION, value))
    }

    fn insert_record(&mut self, key: RawKey, record: &[u8]) -> Result<()> {
        self.is_modified = true;
        self.raw.insert(key, record).map(drop).map_err(ClientError::from_database)
    }

    pub fn remove<Value>(&mut self, table: Table<Value>, key: Key) -> Result<()> {
        self.is_modified = true;
        self.raw.remove(table.to_raw_key(key)).map(drop).map_err(ClientError::from_database)
    }
}

/// The database, and the observer of its commits.
pub struct Store {
    database: DatabaseHandle,
    key_file: Arc<KeyFile>,
    /// The slots that may hold an older key than the database names. Its lock serializes the updates.
    unerased_slots: Mutex<BTreeSet<Slot>>,
    pub request_file: RequestFile,
    pub reserve: SpaceReserve,
    environment: Environment,
    /// Random, and new at each opening.
    run_id: u64,
    observer: Arc<dyn Observer>,
    /// The servers' time minus the local time.
    pub clock_offset_millis: AtomicI64,
}

impl Store {
    /// Opens or creates the store, and locks it.
    pub fn open(environment: &Environment, key: &KeyRing, observer: Arc<dyn Observer>) -> Result<Self> {
        let (key_file, page_key) = (environment.disk.open_file(KEY_FILE)?, key.derive_keys("pages"));
        // This lock covers the creation of the database file.
        key_file.try_lock()?;
        let request_file = RequestFile::new(environment.clone(), key.derive_keys("request file"));
        creation::prepare_database(environment, &page_key, &*key_file, &request_file)?;
        let file = environment.disk.open_file(DATABASE_FILE)?;
        file.try_lock()?;
        let file = mirror::attach_database_mirror(environment, file, page_key.clone())?;
        // This fails on a read-only disk, where reading must work.
        let _ = reencryption::replay_journal(&*environment.disk, &*file, &page_key);
        let database = DatabaseHandle::open(file, page_key, environment.entropy.clone())?;
        let slot_key = key.derive_keys("key file");
        let key_file = mirror::attach_key_mirror(&*environment.disk, key_file, slot_key.clone())?;
        let key_file = Arc::new(KeyFile::new(key_file, slot_key));
        let run_id = environment.entropy.create_rng().random();
        let store = Self {
            database,
            key_file,
            unerased_slots: Mutex::default(),
            request_file,
            reserve: SpaceReserve::open(environment)?,
            environment: environment.clone(),
            run_id,
            observer,
            clock_offset_millis: 0.into(),
        };
        let generations = store.read(|records| records.list_key_generations())?;
        store.key_file.check_length(generations.iter().map(|(slot, _)| slot.index).max())?;
        store.resume_erasures(generations);
        // A damaged request file prevents a session, but not the reading of stored mail.
        let clock_offset_millis = match store.load_request_state() {
            Ok(Some(state)) => state.clock_offset_millis,
            _ => store.read(|records| records.load_wire_state(0))?.clock_offset_millis,
        };
        Ok(Self { clock_offset_millis: clock_offset_millis.into(), ..store })
    }

    /// Returns the state of the request file, or else that of a restored backup.
    pub fn load_request_state(&self) -> Result<Option<RequestState>> {
        match self.request_file.read_state()? {
            None => self.read(|records| records.get(RESTORED_REQUEST_STATE, SINGLE_KEY)),
            state => Ok(state),
        }
    }

    /// Returns the estimate of the servers' clock.
    pub fn get_corrected_clock(&self) -> Clock {
        self.environment.clock.with_offset(self.clock_offset_millis.load(Ordering::Relaxed))
    }

    /// Runs `function` on a snapshot, without blocking writers. An empty store gives the default.
    pub fn read<T: Default>(
        &self,
        function: impl Fn(&Records<ReadOnlyTable<RawKey, &'static [u8]>>) -> Result<T>,
    ) -> Result<T> {
        match self.read_snapshot(&function) {
            // After a failed write, `redb` also fails the reads in progress. The second attempt excludes writers.
            Err(ClientError::Database(_)) => {
                let _update_lock = self.unerased_slots.lock();
                self.read_snapshot(&function)
            }
            result => result,
        }
    }

    fn read_snapshot<T: Default>(
        &self,
        function: impl FnOnce(&Records<ReadOnlyTable<RawKey, &'static [u8]>>) -> Result<T>,
    ) -> Result<T> {
        // The cache precedes the snapshot, so it gets every key that a later commit erases.
        let key_cache = self.key_file.register_cache();
        self.database.run_operation(Access::Read, |database| {
            match database.begin_read().map_err(ClientError::from_database)?.open_table(RECORDS) {
                Ok(raw) => function(&Records::new(raw, self, key_cache)),
                Err(redb::TableError::TableDoesNotExist(_)) => Ok(T::default()),
                Err(error) => Err(ClientError::from_database(error)),
            }
        })
    }
}
