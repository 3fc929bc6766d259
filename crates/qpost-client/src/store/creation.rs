//! The atomic creation of a database, and the detection of one that is lost.

use std::io;

use qpost_protocol::codec::{DecodeError, encode_record};
use qpost_runtime::{Disk, Environment, File, MemoryDisk};

use super::mirror::clear_mirrors;
use super::pages::{count_pages, open_encrypted_database};
use super::receiving::PENDING_INDEX_RAISE;
use super::request_file::{REQUEST_FILE, RequestFile};
use super::{COUNTERS, Counters, DATABASE_FILE, RECORD_VERSION, RECORDS, SINGLE_KEY, UNKNOWN_PROXY};
use crate::error::{ClientError, Result};
use crate::key_ring::KeyRing;

/// An empty file that exists from the creation of an identity until that of its first database.
pub const NEW_CLIENT_FILE: &str = "new-client";

pub fn has_file(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    Ok(disk.list_files(name)?.iter().any(|listed_name| listed_name == name))
}

/// Creates [`DATABASE_FILE`] if it is absent. Refuses a file that `redb` would replace with an empty database.
pub fn prepare_database(
    environment: &Environment,
    page_key: &KeyRing,
    key_file: &dyn File,
    request_file: &RequestFile,
) -> Result<()> {
    let disk = &*environment.disk;
    let is_present = has_file(disk, DATABASE_FILE)?;
    if is_present && count_pages(&*disk.open_file(DATABASE_FILE)?)? == 0 {
        return Err(ClientError::Damaged { name: DATABASE_FILE, cause: DecodeError::ChecksumMismatch });
    }
    if !is_present {
        // A new database would overwrite the keys of the old one.
        if key_file.get_length()? > 0 {
            return Err(ClientError::MissingDatabase);
        }
        // The schedules of the old one would skip the rows that it had read. Its used rounds must not be used again.
        match request_file.read_state() {
            Ok(Some(mut state)) => {
                state.mailboxes.values_mut().for_each(|mailbox| mailbox.schedule = Default::default());
                request_file.write_state(&state)?;
            }
            _ => disk.remove_file(REQUEST_FILE)?,
        }
        clear_mirrors(disk)?;
        let content = encode_new_database(environment, page_key, has_file(disk, NEW_CLIENT_FILE)?)?;
        disk.replace_file(DATABASE_FILE, &content)?;
        disk.remove_file(NEW_CLIENT_FILE)?;
    } else if has_file(disk, NEW_CLIENT_FILE)? {
        // A crash during the creation has left it. This fails on a read-only disk, where reading must work.
        let _ = disk.remove_file(NEW_CLIENT_FILE);
    }
    Ok(())
}

/// Unless `is_first`, the database replaces one that may have had a proxy, and whose inbox indices and outbox
/// identifiers a script may have kept.
fn encode_new_database(environment: &Environment, page_key: &KeyRing, is_first: bool) -> Result<Vec<u8>> {
    let (disk, rng) = (MemoryDisk::new(), environment.entropy.create_rng());
    let database = open_encrypted_database(disk.open_file(DATABASE_FILE)?, page_key.clone(), rng, true)?;
    let insert_records = || -> Result<(), redb::Error> {
        let mut transaction = database.begin_write()?;
        transaction.set_two_phase_commit(true);
        let record = encode_record(RECORD_VERSION, &());
        transaction.open_table(RECORDS)?.insert(UNKNOWN_PROXY.to_raw_key(SINGLE_KEY), &record[..])?;
        transaction.open_table(RECORDS)?.insert(PENDING_INDEX_RAISE.to_raw_key(SINGLE_KEY), &record[..])?;
        let counters = Counters { next_outbox_id: environment.clock.get_unix_millis(), ..Counters::default() };
        let record = encode_record(RECORD_VERSION, &counters);
        transaction.open_table(RECORDS)?.insert(COUNTERS.to_raw_key(SINGLE_KEY), &record[..])?;
        Ok(transaction.commit()?)
    };
    if !is_first {
        insert_records().map_err(ClientError::from_database)?;
    }
    drop(database);
    Ok(disk.read_file(DATABASE_FILE)?.unwrap_or_default())
}
