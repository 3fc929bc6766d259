#![doc = include_str!("../README.md")]

mod commit;
mod creation;
pub mod database;
mod erasure;
mod error;
pub mod key_file;
pub mod mirror;
pub mod pages;
mod reencryption;
mod tables;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use database::{Access, DatabaseHandle};
pub use erasure::Erasable;
use error::{Result, extract_store_error};
pub use error::{StoreError, TransactionError};
pub use key_file::{KEY_FILE, KeyKind};
use key_file::{KeyFile, Slot};
use parking_lot::Mutex;
use qpost_keystore::KeyRing;
use qpost_runtime::{Environment, File, FileIdentity};
use redb::ReadableDatabase;
pub use tables::{
    ALL_KEYS, Key, RECORDS, RawKey, RawRecord, ReadOnly, Readable, SINGLE_KEY, Table, Tables, Writable, WriteTables,
    decode_value, encode_value,
};

/// The file of the database.
pub const DATABASE_FILE: &str = "messages.redb";
/// The numbers of the tables that describe the files of one store, and must not be copied to another.
pub const LOCAL_TABLES: [u8; 3] = [erasure::KEY_SLOTS.0, erasure::SLOT_COUNT.0, commit::LAST_COMMIT_ID.0];

/// The database and its key file.
pub struct EncryptedStore {
    /// The database.
    pub database: DatabaseHandle,
    /// The identity of [`DATABASE_FILE`].
    pub file_identity: Option<FileIdentity>,
    key_file: Arc<KeyFile>,
    /// The slots that may hold an older key than the database names. Its lock serializes the updates.
    unerased_slots: Mutex<BTreeSet<Slot>>,
    environment: Environment,
    prepare_update: Box<dyn Fn() -> io::Result<()> + Send + Sync>,
}

impl EncryptedStore {
    /// Opens and locks the store. If it is absent, creates it with the records that `prepare_creation` returns.
    pub fn open<E: From<StoreError>>(
        environment: &Environment,
        key: &KeyRing,
        prepare_creation: impl FnOnce() -> Result<Vec<RawRecord>, E>,
    ) -> Result<Self, E> {
        let key_file = environment.disk.open_file(KEY_FILE).map_err(StoreError::Io)?;
        // This lock covers the creation of the database file.
        key_file.try_lock().map_err(StoreError::Io)?;
        let page_key = key.derive_keys("pages");
        if creation::needs_database(&*environment.disk, &*key_file)? {
            creation::create_database(environment, &page_key, &prepare_creation()?)?;
        }
        Ok(Self::open_files(environment, page_key, key_file, key.derive_keys("key file"))?)
    }

    fn open_files(
        environment: &Environment,
        page_key: KeyRing,
        key_file: Arc<dyn File>,
        slot_key: KeyRing,
    ) -> Result<Self> {
        let file = environment.disk.open_file(DATABASE_FILE)?;
        file.try_lock()?;
        let file_identity = file.get_identity()?;
        let file = mirror::attach_database_mirror(environment, file, page_key.clone())?;
        // This fails on a read-only disk, where reading must work.
        let _ = reencryption::replay_journal(&*environment.disk, &*file, &page_key);
        let database = DatabaseHandle::open(file, page_key, environment.entropy.clone())?;
        let key_file = mirror::attach_key_mirror(&*environment.disk, key_file, slot_key.clone())?;
        let store = Self {
            database,
            file_identity,
            key_file: Arc::new(KeyFile::new(key_file, slot_key)),
            unerased_slots: Mutex::default(),
            environment: environment.clone(),
            prepare_update: Box::new(|| Ok(())),
        };
        let generations = store.read_tables(|tables| tables.list_key_generations())?;
        store.key_file.check_length(generations.iter().map(|(slot, _)| slot.index).max())?;
        store.resume_erasures(generations);
        Ok(store)
    }

    /// Makes each update call `prepare_update` first, and fail if that fails.
    pub fn with_update_hook(self, prepare_update: impl Fn() -> io::Result<()> + Send + Sync + 'static) -> Self {
        Self { prepare_update: Box::new(prepare_update), ..self }
    }

    /// Runs `function` on a snapshot, without blocking writers. An empty store gives the default.
    pub fn read<T: Default, E: TransactionError>(
        &self,
        function: impl Fn(Tables<ReadOnly>) -> Result<T, E>,
    ) -> Result<T, E> {
        let result = self.read_tables(|tables| extract_store_error(function(tables)).map(Some))?;
        result.unwrap_or_else(|| Ok(T::default()))
    }

    fn read_tables<T: Default>(&self, function: impl Fn(Tables<ReadOnly>) -> Result<T>) -> Result<T> {
        match self.read_snapshot(&function) {
            // After a failed write, `redb` also fails the reads in progress. The second attempt excludes writers.
            Err(StoreError::Database(_)) => {
                let _update_lock = self.unerased_slots.lock();
                self.read_snapshot(&function)
            }
            result => result,
        }
    }

    fn read_snapshot<T: Default>(&self, function: impl FnOnce(Tables<ReadOnly>) -> Result<T>) -> Result<T> {
        // The cache precedes the snapshot, so it gets every key that a later commit erases.
        let key_cache = self.key_file.register_cache();
        self.database.run_operation(Access::Read, |database| {
            match database.begin_read().map_err(StoreError::from_database)?.open_table(RECORDS) {
                Ok(raw) => function(Tables::new(raw, self, key_cache)),
                Err(redb::TableError::TableDoesNotExist(_)) => Ok(T::default()),
                Err(error) => Err(StoreError::from_database(error)),
            }
        })
    }
}
