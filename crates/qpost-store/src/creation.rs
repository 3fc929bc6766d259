//! The atomic creation of a database, and the detection of one that is lost.

use qpost_keystore::KeyRing;
use qpost_protocol::codec::DecodeError;
use qpost_runtime::{Disk, Environment, File, MemoryDisk, has_file};

use crate::error::{Result, StoreError};
use crate::mirror::clear_mirrors;
use crate::pages::{count_pages, open_encrypted_database};
use crate::{DATABASE_FILE, RECORDS, RawRecord};

/// Returns whether [`DATABASE_FILE`] must be created. Refuses a file that `redb` would replace with an empty database.
pub fn needs_database(disk: &dyn Disk, key_file: &dyn File) -> Result<bool> {
    let is_present = has_file(disk, DATABASE_FILE)?;
    if is_present && count_pages(&*disk.open_file(DATABASE_FILE)?)? == 0 {
        return Err(StoreError::Damaged { name: DATABASE_FILE, cause: DecodeError::ChecksumMismatch });
    }
    // A new database would overwrite the keys of the old one.
    if !is_present && key_file.get_length()? > 0 {
        return Err(StoreError::MissingDatabase);
    }
    Ok(!is_present)
}

/// Creates [`DATABASE_FILE`] with `records`.
pub fn create_database(environment: &Environment, page_key: &KeyRing, records: &[RawRecord]) -> Result<()> {
    clear_mirrors(&*environment.disk)?;
    let (disk, rng) = (MemoryDisk::new(), environment.entropy.create_rng());
    let database = open_encrypted_database(disk.open_file(DATABASE_FILE)?, page_key.clone(), rng, true)?;
    let insert_records = || -> Result<(), redb::Error> {
        let mut transaction = database.begin_write()?;
        transaction.set_two_phase_commit(true);
        for (key, record) in records {
            transaction.open_table(RECORDS)?.insert(key, &record[..])?;
        }
        Ok(transaction.commit()?)
    };
    if !records.is_empty() {
        insert_records().map_err(StoreError::from_database)?;
    }
    drop(database);
    Ok(environment.disk.replace_file(DATABASE_FILE, &disk.read_file(DATABASE_FILE)?.unwrap_or_default())?)
}
