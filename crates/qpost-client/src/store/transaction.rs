//! The transactions of the client's store, which have a time and report events after their commit.

use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::RwLock;
use qpost_keystore::Identity;
use qpost_messaging::conversation::BackupKey;
use qpost_protocol::ClientId;
use qpost_rounds::{NetworkClock, Rounds};
use qpost_runtime::{BootTime, Environment, has_file};
use qpost_store::{EncryptedStore, RawRecord, ReadOnly, StoreError, Tables, Writable, encode_value};
use rand::RngExt;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::backup_keys::BackupKeyFile;
use super::receiving::PENDING_INDEX_RAISE;
use super::restores::{FILE_IDENTITY, RESTORE, Restore};
use super::{ADDED_MAILBOXES, COUNTERS, Counters, Key, Readable, SINGLE_KEY, Table, UNKNOWN_PROXY};
use crate::creation::{NEW_CLIENT_FILE, is_original_new_client};
use crate::error::{ClientError, Result};
use crate::{Event, Observer};

/// The tables, within one transaction.
pub struct Records<Raw> {
    pub(super) tables: Tables<Raw>,
    /// The corrected time at which the transaction began.
    pub(super) unix_millis: u64,
    /// The same by the device's clock.
    pub(super) local_unix_millis: u64,
    pub(super) boot_time: Option<BootTime>,
    pub(super) run_id: u64,
    /// The first is the identifier of the client.
    pub(super) mailbox_ids: Arc<[ClientId]>,
    /// The keys that the cells of a write transaction announce.
    pub(super) backup_keys: [Option<BackupKey>; 2],
    pub(super) events: Vec<Event>,
}

/// The tables within a write transaction.
pub type Transaction<'a> = Records<Writable<'a>>;

impl<Raw: Readable> Records<Raw> {
    fn new(tables: Tables<Raw>, store: &Store) -> Self {
        Self {
            tables,
            unix_millis: store.clock.get_corrected_clock().get_unix_millis(),
            local_unix_millis: store.clock.local.get_unix_millis(),
            boot_time: store.clock.local.get_boot_time(),
            run_id: store.run_id,
            mailbox_ids: store.mailbox_ids.clone(),
            backup_keys: [None; 2],
            events: Vec::new(),
        }
    }

    pub fn get<Value: DeserializeOwned>(&self, table: Table<Value>, key: Key) -> Result<Option<Value>> {
        Ok(self.tables.get(table, key)?)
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
        Ok(self.tables.iter_values(table, keys)?.take(limit).collect::<Result<_, _>>()?)
    }
}

impl Transaction<'_> {
    pub fn insert<Value: Serialize>(&mut self, table: Table<Value>, key: Key, value: &Value) -> Result<()> {
        Ok(self.tables.insert(table, key, value)?)
    }

    pub fn remove<Value>(&mut self, table: Table<Value>, key: Key) -> Result<()> {
        Ok(self.tables.remove(table, key)?)
    }

    pub(super) fn remove_values<Value>(&mut self, table: Table<Value>, keys: RangeInclusive<Key>) -> Result<()> {
        self.remove(Table::<Value>::new(table.0), *keys.end())?;
        Ok(self.tables.remove_range(table, *keys.start()..*keys.end())?)
    }
}

/// The encrypted store, and the observer of its commits.
pub struct Store {
    pub(super) encrypted: EncryptedStore,
    /// Each write transaction holds a read lock.
    pub(super) backup_key_file: RwLock<BackupKeyFile>,
    clock: Arc<NetworkClock>,
    /// Random, and new at each opening.
    run_id: u64,
    mailbox_ids: Arc<[ClientId]>,
    observer: Arc<dyn Observer>,
}

/// Returns the records of a new database. Unless it is the client's first, it replaces one that may have had a proxy, and whose
/// inbox indices and outbox identifiers a script may have kept.
fn list_initial_records(environment: &Environment) -> Result<Vec<RawRecord>> {
    if is_original_new_client(environment)? {
        return Ok(Vec::new());
    }
    let counters = Counters { next_outbox_id: environment.clock.get_unix_millis(), ..Counters::default() };
    let mut records = vec![
        (RESTORE.to_raw_key(SINGLE_KEY), encode_value(&Restore::default())),
        (PENDING_INDEX_RAISE.to_raw_key(SINGLE_KEY), encode_value(&())),
        (COUNTERS.to_raw_key(SINGLE_KEY), encode_value(&counters)),
    ];
    if !has_file(&*environment.disk, NEW_CLIENT_FILE)? {
        records.push((UNKNOWN_PROXY.to_raw_key(SINGLE_KEY), encode_value(&())));
    }
    Ok(records)
}

impl Store {
    /// Opens or creates the store, and locks it. Sets the clock of `rounds` to the stored offset.
    pub fn open(
        environment: &Environment,
        identity: &Identity,
        rounds: &Rounds,
        observer: Arc<dyn Observer>,
    ) -> Result<Self> {
        let (reserve, mut is_new) = (rounds.files.reserve.clone(), false);
        let encrypted = EncryptedStore::open(environment, &identity.storage_key, || {
            is_new = true;
            rounds.request_file.reset_schedules()?;
            list_initial_records(environment)
        })?;
        if is_new {
            // After an error, the next update records it.
            let _: Result<()> = encrypted.update(|mut tables| {
                encrypted
                    .file_identity
                    .iter()
                    .try_for_each(|identity| tables.insert(FILE_IDENTITY, SINGLE_KEY, identity))?;
                Ok((tables, ()))
            });
            environment.disk.remove_file(NEW_CLIENT_FILE)?;
        } else if has_file(&*environment.disk, NEW_CLIENT_FILE)? {
            // A crash during the creation has left it. This fails on a read-only disk, where reading must work.
            let _ = environment.disk.remove_file(NEW_CLIENT_FILE);
        }
        let store = Self {
            encrypted: encrypted.with_update_hook(move || reserve.allocate_space()),
            backup_key_file: BackupKeyFile::open(environment, identity.storage_key.derive_keys("backup keys"))?.into(),
            clock: rounds.clock.clone(),
            run_id: environment.entropy.create_rng().random(),
            mailbox_ids: identity.iter_admissions().map(|admission| admission.get_id()).collect(),
            observer,
        };
        identity.add_mailboxes(store.read(|records| records.get_single(ADDED_MAILBOXES))?);
        // A damaged request file prevents a session, but not the reading of stored mail.
        rounds.clock.set_offset_millis(match store.load_request_state(&rounds.request_file) {
            Ok(Some(state)) => state.clock_offset_millis,
            _ => store.read(|records| records.load_pending_submissions(0))?.clock_offset_millis,
        });
        if (!store.read(|records| records.list_v1_contacts())?.is_empty() || store.is_undetected_copy()?)
            && let Err(error) = store.update(|_| Ok(()))
        {
            // Reading must work on a read-only or full disk.
            tracing::warn!("cannot update the conversations of a copy or an earlier release yet: {error}");
        }
        Ok(store)
    }

    /// Runs `function` on a snapshot, without blocking writers. An empty store gives the default.
    pub fn read<T: Default>(&self, function: impl Fn(&Records<ReadOnly>) -> Result<T>) -> Result<T> {
        self.encrypted.read(|tables| function(&Records::new(tables, self)))
    }

    /// Runs `function` like [`EncryptedStore::update`], and reports its events if that commits.
    pub fn update<T>(&self, function: impl FnOnce(&mut Transaction) -> Result<T>) -> Result<T> {
        let (mut events, backup_key_file) = (Vec::new(), self.backup_key_file.read());
        let result = self.encrypted.update(|tables| {
            let mut records =
                Records { backup_keys: backup_key_file.keys.list_announced_keys(), ..Records::new(tables, self) };
            records.migrate_conversations()?;
            self.encrypted.file_identity.map_or(Ok(()), |identity| records.detect_plain_copy(identity))?;
            let output = function(&mut records)?;
            events = records.events;
            Ok((records.tables, output))
        });
        drop(backup_key_file);
        if let Ok(_) | Err(ClientError::Store(StoreError::IncompleteErasure(_))) = result {
            events.into_iter().for_each(|event| self.observer.record_event(event));
        }
        result
    }

    /// See [`EncryptedStore::reencrypt_keys`].
    pub fn reencrypt_keys(&self) -> Result<()> {
        Ok(self.encrypted.reencrypt_keys()?)
    }
}
