//! A database that reopens after an I/O error, and stays readable while its file cannot be written.

use std::sync::Arc;

use parking_lot::{RwLock, RwLockWriteGuard};
use qpost_keystore::KeyRing;
use qpost_runtime::{Entropy, File};
use redb::Database;

use crate::error::{Result, StoreError};
use crate::pages::open_encrypted_database;

/// What an operation needs, or what an open database allows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    /// Only snapshots.
    Read,
    /// Also commits.
    Write,
}

/// An open database.
pub struct DatabaseHandle {
    pub(crate) file: Arc<dyn File>,
    pub(crate) key: KeyRing,
    entropy: Entropy,
    /// `None` after an error, since `redb` then refuses every operation.
    database: RwLock<Option<(Database, Access)>>,
}

impl DatabaseHandle {
    /// Opens the database in `file`, whose pages are encrypted under `key`.
    pub fn open(file: Arc<dyn File>, key: KeyRing, entropy: Entropy) -> Result<Self> {
        let handle = Self { file, key, entropy, database: RwLock::default() };
        handle.run_operation(Access::Read, |_| Ok(()))?;
        Ok(handle)
    }

    /// Runs `operation` on a database that allows `access`. `operation` must not call this method.
    pub fn run_operation<T>(&self, access: Access, operation: impl FnOnce(&Database) -> Result<T>) -> Result<T> {
        let mut slot = self.database.read();
        let result = loop {
            if let Some((database, _)) = slot.as_ref().filter(|(_, allowed)| *allowed >= access) {
                break operation(database);
            }
            drop(slot);
            let mut exclusive_slot = self.database.write();
            exclusive_slot.take_if(|(_, allowed)| *allowed < access);
            if exclusive_slot.is_none() {
                *exclusive_slot = Some(self.open_database(access)?);
            }
            slot = RwLockWriteGuard::downgrade(exclusive_slot);
        };
        drop(slot);
        if let Err(StoreError::Database(_)) = result {
            *self.database.write() = None;
        }
        result
    }

    /// Runs `function` while no operation uses the file.
    pub(crate) fn run_exclusively<T>(&self, function: impl FnOnce() -> T) -> T {
        let _slot = self.database.write();
        function()
    }

    fn open_database(&self, min_access: Access) -> Result<(Database, Access)> {
        let open_with_access = |access| {
            let (file, key, rng) = (self.file.clone(), self.key.clone(), self.entropy.create_rng());
            Ok((open_encrypted_database(file, key, rng, access == Access::Write)?, access))
        };
        match open_with_access(Access::Write) {
            Err(_) if min_access == Access::Read => open_with_access(Access::Read),
            result => result,
        }
    }
}
