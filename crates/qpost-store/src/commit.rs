//! Write transactions: their true outcome after an I/O error, and the erasure of the keys that they rotate.

use std::collections::BTreeSet;

use rand::RngExt;

use crate::database::Access;
use crate::error::{Result, StoreError, TransactionError, extract_store_error};
use crate::key_file::Slot;
use crate::{EncryptedStore, RECORDS, SINGLE_KEY, Table, Tables, WriteTables};

/// The file length from which each commit also stores the allocator, so that recovery need not read the file.
const QUICK_REPAIR_BYTES: u64 = 8 << 20;
/// Random, and new in each commit.
pub(crate) const LAST_COMMIT_ID: Table<[u8; 16]> = Table::new(15);

impl EncryptedStore {
    /// Runs `function` atomically. It returns the tables with its output, and they are committed durably if it has modified them.
    ///
    /// An error means that nothing has changed, except [`StoreError::UnknownOutcome`] and
    /// [`StoreError::IncompleteErasure`].
    pub fn update<T, E: TransactionError>(
        &self,
        function: impl FnOnce(WriteTables<'_>) -> Result<(WriteTables<'_>, T), E>,
    ) -> Result<T, E> {
        let mut unerased_slots = self.unerased_slots.lock();
        self.retry_erasures(&mut unerased_slots);
        (self.prepare_update)().map_err(StoreError::Io)?;
        let mut prepared = None;
        let result = self.database.run_operation(Access::Write, |database| {
            let mut transaction = database.begin_write().map_err(StoreError::from_database)?;
            // The pages are synced before the header names them. Otherwise recovery cannot tell a damaged page from a
            // torn commit, and discards a commit that was reported as durable.
            transaction.set_two_phase_commit(true);
            transaction.set_quick_repair(self.database.file.get_length()? >= QUICK_REPAIR_BYTES);
            let is_modified = {
                let table = transaction.open_table(RECORDS).map_err(StoreError::from_database)?;
                let (mut tables, output) =
                    match extract_store_error(function(Tables::new(table, self, Default::default())))? {
                        Ok(result) => result,
                        Err(error) => return Ok(Err(error)),
                    };
                let commit_id = tables.rng.random();
                if tables.is_modified {
                    tables.insert(LAST_COMMIT_ID, SINGLE_KEY, &commit_id)?;
                }
                unerased_slots.extend(tables.rotated_keys.keys());
                prepared = Some((output, commit_id, tables.rotated_keys, tables.rng));
                tables.is_modified
            };
            if is_modified {
                transaction.commit().map_err(StoreError::from_database)?;
            }
            Ok(Ok(()))
        });
        let Some((output, commit_id, rotated_keys, mut rng)) = prepared else {
            return Err(result?.expect_err("a successful operation sets `prepared`"));
        };
        result.map(drop).or_else(|error| self.resolve_failed_commit(commit_id, error))?;
        self.key_file
            .erase_older_keys(&rotated_keys, &mut rng)
            .map_err(|error| StoreError::IncompleteErasure(error.into()))?;
        unerased_slots.retain(|slot| !rotated_keys.contains_key(slot));
        Ok(output)
    }

    /// Succeeds if the commit that failed with `error` is durable. `redb` writes the header before its last sync.
    fn resolve_failed_commit(&self, commit_id: [u8; 16], error: StoreError) -> Result<()> {
        let is_synced = self.reopen_for_writing().is_ok();
        match self.read_snapshot(|tables| tables.get(LAST_COMMIT_ID, SINGLE_KEY)) {
            Ok(last_commit_id) if last_commit_id != Some(commit_id) => Err(error),
            Ok(_) if is_synced => Ok(()),
            _ => Err(StoreError::UnknownOutcome(error.into())),
        }
    }

    /// Makes the visible commit durable, because a writable opening rewrites and syncs the header.
    fn reopen_for_writing(&self) -> Result<()> {
        self.database.run_operation(Access::Write, |_| Ok(()))
    }

    /// Erases the keys older than the committed `generations`, which a crash has left in the key file.
    pub(crate) fn resume_erasures(&self, mut generations: Vec<(Slot, u64)>) {
        // The first use of a damaged key reports it.
        generations
            .retain(|&(slot, generation)| self.key_file.read_key(slot).is_ok_and(|key| key.generation < generation));
        let mut unerased_slots = self.unerased_slots.lock();
        unerased_slots.extend(generations.into_iter().map(|(slot, _)| slot));
        self.retry_erasures(&mut unerased_slots);
    }

    /// Advances `unerased_slots` to their committed generations. After an error, the next update tries again.
    fn retry_erasures(&self, unerased_slots: &mut BTreeSet<Slot>) {
        if unerased_slots.is_empty() {
            return;
        }
        let mut rng = self.environment.entropy.create_rng();
        let result = self.reopen_for_writing().and_then(|()| {
            let mut generations = self.read_snapshot(|tables| tables.list_key_generations())?;
            generations.retain(|(slot, _)| unerased_slots.contains(slot));
            self.key_file.erase_older_keys(&generations.into_iter().collect(), &mut rng)
        });
        match result {
            Ok(()) => unerased_slots.clear(),
            Err(error) => tracing::warn!("cannot erase old keys yet: {error}"),
        }
    }
}
