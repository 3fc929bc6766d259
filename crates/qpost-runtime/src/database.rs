//! `redb` on a [`File`].

use std::sync::Arc;
use std::{fmt, io};

use crate::{Environment, File, add_context};

/// Opens or creates the database in file `name`, and locks the file until the database is dropped. Blocks.
///
/// The error has kind [`io::ErrorKind::WouldBlock`] if the database is already open.
pub fn open_database(environment: &Environment, name: &str, cache_bytes: usize) -> io::Result<redb::Database> {
    let file = environment.disk.open_file(name)?;
    file.try_lock()?;
    redb::Builder::new().set_cache_size(cache_bytes).create_with_backend(Backend(file)).map_err(|error| {
        let error = match error {
            redb::DatabaseError::Storage(redb::StorageError::Io(error)) => error,
            error => io::Error::new(io::ErrorKind::InvalidData, error),
        };
        add_context(error, format_args!("cannot open database {name}"))
    })
}

struct Backend(Arc<dyn File>);

impl fmt::Debug for Backend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Backend")
    }
}

impl redb::StorageBackend for Backend {
    fn len(&self) -> Result<u64, redb::BackendError> {
        Ok(self.0.get_length()?)
    }

    fn read(&self, offset: u64, output: &mut [u8]) -> Result<(), redb::BackendError> {
        Ok(self.0.read_at(offset, output)?)
    }

    fn set_len(&self, length: u64) -> Result<(), redb::BackendError> {
        Ok(self.0.set_length(length)?)
    }

    fn sync_data(&self) -> Result<(), redb::BackendError> {
        Ok(self.0.sync()?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), redb::BackendError> {
        Ok(self.0.write_at(offset, data)?)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use redb::{Durability, ReadableDatabase, ReadableTable, TableDefinition};

    use super::*;
    use crate::{MemoryDisk, Rng};

    const TABLE: TableDefinition<u32, &[u8]> = TableDefinition::new("table");

    #[test]
    fn durable_commit_survives_a_power_loss() {
        for seed in 0..20 {
            let disk = MemoryDisk::new();
            let environment = Environment::from_disk(Arc::new(disk.clone()));
            let database = open_database(&environment, "database", 0).unwrap();
            for (key, durability) in [(1, Durability::Immediate), (2, Durability::None)] {
                let mut transaction = database.begin_write().unwrap();
                transaction.set_durability(durability).unwrap();
                transaction.open_table(TABLE).unwrap().insert(key, &vec![7; 700_000][..]).unwrap();
                transaction.commit().unwrap();
            }
            disk.lose_random_unsynced_writes(&mut Rng::seed_from_u64(seed));
            drop(database);
            let database = open_database(&environment, "database", 0).unwrap();
            let table = database.begin_read().unwrap().open_table(TABLE).unwrap();
            assert_eq!(table.get(1).unwrap().unwrap().value(), vec![7; 700_000]);
            assert!(table.get(2).unwrap().is_none());
        }
    }

    #[test]
    fn open_database_is_locked() {
        let directory = tempfile::tempdir().unwrap();
        let environment = crate::open_directory_environment(directory.path()).unwrap();
        let database = open_database(&environment, "database", 1 << 20).unwrap();
        assert_eq!(open_database(&environment, "database", 1 << 20).unwrap_err().kind(), io::ErrorKind::WouldBlock);
        drop(database);
        open_database(&environment, "database", 1 << 20).unwrap();
    }
}
