//! Typed tables in one `redb` table, which keeps the file small.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::ops::{Range, RangeBounds, RangeInclusive};
use std::sync::Arc;

use qpost_protocol::codec::{decode_record, encode_record};
use qpost_runtime::Rng;
use redb::{ReadOnlyTable, ReadableTable, TableDefinition};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::{Result, StoreError};
use crate::key_file::{KeyCache, KeyFile, Slot};
use crate::{DATABASE_FILE, EncryptedStore};

const RECORD_VERSION: u8 = 3;
/// The only table of the database.
pub const RECORDS: TableDefinition<RawKey, &[u8]> = TableDefinition::new("records");

/// A record's key within its table. Unused components are 0.
pub type Key = (u64, u64, u64);
/// The number of a table, and a [`Key`].
pub type RawKey = (u8, u64, u64, u64);
/// A key, and the output of [`encode_value`].
pub type RawRecord = (RawKey, Vec<u8>);

/// The key of the record of a table that has only one.
pub const SINGLE_KEY: Key = (0, 0, 0);
/// Every key.
pub const ALL_KEYS: RangeInclusive<Key> = SINGLE_KEY..=(u64::MAX, u64::MAX, u64::MAX);

/// The number of a table, the version of its records, and the type of their values.
pub struct Table<Value>(pub u8, u8, PhantomData<Value>);

impl<Value> Table<Value> {
    /// Returns the table with `number`.
    pub const fn new(number: u8) -> Self {
        Self::with_version(number, RECORD_VERSION)
    }

    /// Returns the table with `number`, whose records have a `version` of their own. They must not be erasable.
    pub const fn with_version(number: u8, version: u8) -> Self {
        Self(number, version, PhantomData)
    }

    /// Prefixes `key` with the table's number.
    pub fn to_raw_key(&self, key: Key) -> RawKey {
        (self.0, key.0, key.1, key.2)
    }
}

/// Returns the record of `value`, with its version and checksum.
pub fn encode_value<Value: Serialize>(value: &Value) -> Vec<u8> {
    encode_record(RECORD_VERSION, value)
}

/// Reverses [`encode_value`].
pub fn decode_value<Value: DeserializeOwned>(record: &[u8]) -> Result<Value> {
    decode_versioned_value(RECORD_VERSION, record)
}

fn decode_versioned_value<Value: DeserializeOwned>(version: u8, record: &[u8]) -> Result<Value> {
    decode_record(version, record).map_err(|cause| StoreError::Damaged { name: DATABASE_FILE, cause })
}

/// The database's table within a snapshot.
pub type ReadOnly = ReadOnlyTable<RawKey, &'static [u8]>;
/// The same within a write transaction.
pub type Writable<'a> = redb::Table<'a, RawKey, &'static [u8]>;

/// [`ReadOnly`] or [`Writable`].
pub trait Readable: ReadableTable<RawKey, &'static [u8]> {}

impl<Raw: ReadableTable<RawKey, &'static [u8]>> Readable for Raw {}

/// The tables, within one transaction.
pub struct Tables<Raw> {
    raw: Raw,
    /// The generator of the transaction.
    pub rng: Rng,
    pub(crate) is_modified: bool,
    pub(crate) key_file: Arc<KeyFile>,
    pub(crate) key_cache: Arc<KeyCache>,
    /// The generations before which keys are erased after the commit.
    pub(crate) rotated_keys: BTreeMap<Slot, u64>,
}

/// The tables within a write transaction.
pub type WriteTables<'a> = Tables<Writable<'a>>;

impl<Raw: Readable> Tables<Raw> {
    pub(crate) fn new(raw: Raw, store: &EncryptedStore, key_cache: Arc<KeyCache>) -> Self {
        let (rng, key_file) = (store.environment.entropy.create_rng(), store.key_file.clone());
        Self { raw, rng, is_modified: false, key_file, key_cache, rotated_keys: BTreeMap::new() }
    }

    /// Returns the value at `key`.
    pub fn get<Value: DeserializeOwned>(&self, table: Table<Value>, key: Key) -> Result<Option<Value>> {
        let record = self.raw.get(table.to_raw_key(key)).map_err(StoreError::from_database)?;
        record.map(|record| decode_versioned_value(table.1, record.value())).transpose()
    }

    /// Iterates over the values in `keys`, which must have both bounds.
    pub fn iter_values<Value: DeserializeOwned>(
        &self,
        table: Table<Value>,
        keys: impl RangeBounds<Key>,
    ) -> Result<impl DoubleEndedIterator<Item = Result<Value>>> {
        let [start, end] = [keys.start_bound(), keys.end_bound()].map(|bound| bound.map(|&key| table.to_raw_key(key)));
        let entries = self.raw.range((start, end)).map_err(StoreError::from_database)?;
        Ok(entries
            .map(move |entry| decode_versioned_value(table.1, entry.map_err(StoreError::from_database)?.1.value())))
    }

    /// Returns the keys of all records of `table`.
    pub fn list_keys<Value>(&self, table: Table<Value>) -> Result<Vec<Key>> {
        let keys = table.to_raw_key(*ALL_KEYS.start())..=table.to_raw_key(*ALL_KEYS.end());
        let entries = self.raw.range(keys).map_err(StoreError::from_database)?;
        let raw_keys = entries.map(|entry| Ok(entry.map_err(StoreError::from_database)?.0.value()));
        raw_keys.map(|key| key.map(|(_, first, second, third)| (first, second, third))).collect()
    }

    /// Iterates over the records of all tables.
    pub fn iter_records(&self) -> Result<impl Iterator<Item = Result<RawRecord>>> {
        let entries = self.raw.iter().map_err(StoreError::from_database)?;
        Ok(entries.map(|entry| {
            entry.map(|(key, record)| (key.value(), record.value().to_vec())).map_err(StoreError::from_database)
        }))
    }
}

impl WriteTables<'_> {
    /// Stores `value` at `key`.
    pub fn insert<Value: Serialize>(&mut self, table: Table<Value>, key: Key, value: &Value) -> Result<()> {
        self.insert_record(table.to_raw_key(key), &encode_record(table.1, value))
    }

    /// Stores the encoded `record` at `key`.
    pub fn insert_record(&mut self, key: RawKey, record: &[u8]) -> Result<()> {
        self.is_modified = true;
        self.raw.insert(key, record).map(drop).map_err(StoreError::from_database)
    }

    /// Removes the value at `key`, if there is one.
    pub fn remove<Value>(&mut self, table: Table<Value>, key: Key) -> Result<()> {
        self.is_modified = true;
        self.raw.remove(table.to_raw_key(key)).map(drop).map_err(StoreError::from_database)
    }

    /// Removes the values in `keys`.
    pub fn remove_range<Value>(&mut self, table: Table<Value>, keys: Range<Key>) -> Result<()> {
        self.is_modified = true;
        let keys = table.to_raw_key(keys.start)..table.to_raw_key(keys.end);
        self.raw.retain_in(keys, |_, _| false).map_err(StoreError::from_database)
    }
}
