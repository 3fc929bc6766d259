//! Write transactions: their true outcome after an I/O error, and the erasure of the keys that they rotate.

use std::collections::BTreeSet;

use rand::RngExt;

use super::database::Access;
use super::key_file::Slot;
use super::{LAST_COMMIT_ID, RECORDS, Records, SINGLE_KEY, Store, Transaction};
use crate::error::{ClientError, Result};

/// The file length from which each commit also stores the allocator, so that recovery need not read the file.
const QUICK_REPAIR_BYTES: u64 = 8 << 20;

impl Store {
    /// Runs `function` atomically. If it modifies a record, commits durably and reports its events.
    ///
    /// An error means that nothing has changed, except [`ClientError::UnknownOutcome`] and
    /// [`ClientError::IncompleteErasure`].
    pub fn update<T>(&self, function: impl FnOnce(&mut Transaction) -> Result<T>) -> Result<T> {
        let mut unerased_slots = self.unerased_slots.lock();
        self.retry_erasures(&mut unerased_slots);
        self.reserve.allocate_space()?;
        let mut prepared = None;
        let result = self.database.run_operation(Access::Write, |database| {
            let mut transaction = database.begin_write().map_err(ClientError::from_database)?;
            // The pages are synced before the header names them. Otherwise recovery cannot tell a damaged page from a
            // torn commit, and discards a commit that was reported as durable.
            transaction.set_two_phase_commit(true);
            transaction.set_quick_repair(self.database.file.get_length()? >= QUICK_REPAIR_BYTES);
            let is_modified = {
                let table = transaction.open_table(RECORDS).map_err(ClientError::from_database)?;
                let mut records = Records::new(table, self, Default::default());
                let (output, commit_id) = (function(&mut records)?, records.rng.random());
                if records.is_modified {
                    records.insert(LAST_COMMIT_ID, SINGLE_KEY, &commit_id)?;
                }
                unerased_slots.extend(records.rotated_keys.keys());
                prepared = Some((output, commit_id, records.events, records.rotated_keys, records.rng));
                records.is_modified
            };
            if is_modified { transaction.commit().map_err(ClientError::from_database) } else { Ok(()) }
        });
        let Some((output, commit_id, events, rotated_keys, mut rng)) = prepared else {
            return Err(result.expect_err("a successful operation sets `prepared`"));
        };
        result.or_else(|error| self.resolve_failed_commit(commit_id, error))?;
        let erasure_result = rotated_keys.into_iter().try_for_each(|(slot, generation)| {
            self.key_file.erase_older_keys(slot, generation, &mut rng).map(|()| _ = unerased_slots.remove(&slot))
        });
        drop(unerased_slots);
        events.into_iter().for_each(|event| self.observer.record_event(event));
        erasure_result.map(|()| output).map_err(|error| ClientError::IncompleteErasure(error.into()))
    }

    /// Succeeds if the commit that failed with `error` is durable. `redb` writes the header before its last sync.
    fn resolve_failed_commit(&self, commit_id: [u8; 16], error: ClientError) -> Result<()> {
        let is_synced = self.reopen_for_writing().is_ok();
        match self.read_snapshot(|records| records.get(LAST_COMMIT_ID, SINGLE_KEY)) {
            Ok(last_commit_id) if last_commit_id != Some(commit_id) => Err(error),
            Ok(_) if is_synced => Ok(()),
            _ => Err(ClientError::UnknownOutcome(error.into())),
        }
    }

    /// Makes the visible commit durable, because a writable opening rewrites and syncs the header.
    fn reopen_for_writing(&self) -> Result<()> {
        self.database.run_operation(Access::Write, |_| Ok(()))
    }

    /// Erases the keys older than the committed `generations`, which a crash has left in the key file.
    pub(super) fn resume_erasures(&self, mut generations: Vec<(Slot, u64)>) {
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
            let mut generations = self.read_snapshot(|records| records.list_key_generations())?;
            generations.retain(|(slot, _)| unerased_slots.contains(slot));
            generations
                .into_iter()
                .try_for_each(|(slot, generation)| self.key_file.erase_older_keys(slot, generation, &mut rng))
        });
        match result {
            Ok(()) => unerased_slots.clear(),
            Err(error) => tracing::warn!("cannot erase old keys yet: {error}"),
        }
    }
}
