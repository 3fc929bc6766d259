//! The durable shares of pending submissions, and the archive of delivered ones.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::ErrorKind;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qpost_protocol::codec::{decode_record, encode_record};
use qpost_protocol::submission::EntryShare;
use qpost_protocol::{ClientId, ClientSet, Round, SubmissionId, SubmissionSet};
use qpost_runtime::{Environment, open_database};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};

use crate::ServerError;
use crate::ledger::LedgerState;
use crate::storage::quarantine_file;

const SUBMISSION_VERSION: u8 = 2;
const DATABASE_FILE: &str = "submissions.redb";
const CACHE_BYTES: usize = 4 << 20;
/// Maps a client and a round to a [`SavedShare`].
const SHARES: TableDefinition<(u32, Round), &[u8]> = TableDefinition::new("shares");
/// Maps a round to the [`ClientSet`] whose submissions of that round were delivered.
const DELIVERED: TableDefinition<Round, &[u8]> = TableDefinition::new("delivered");

/// This server's share of one submission.
#[derive(Serialize, Deserialize)]
pub struct SavedShare {
    pub epoch: u64,
    pub share: EntryShare,
}

type Shares = BTreeMap<(ClientId, Round), Arc<SavedShare>>;

/// The changes of one database transaction.
#[derive(Default)]
struct WriteBatch {
    insertions: Vec<(SubmissionId, Arc<SavedShare>)>,
    removals: Vec<SubmissionId>,
    delivered: SubmissionSet,
    first_archived_round: Round,
    /// Each is told once the transaction is durable.
    waiters: Vec<oneshot::Sender<()>>,
}

pub struct EntryStore {
    environment: Environment,
    database: Arc<Database>,
    /// The shares that are durable or in a batch, by client and then round.
    shares: Mutex<Shares>,
    next_batch: Mutex<WriteBatch>,
    batch_changed: Notify,
}

impl EntryStore {
    /// Opens the database. A damaged one is replaced by an empty one, which costs each of its
    /// submissions one committee member.
    pub fn open(environment: &Environment) -> Result<Self, ServerError> {
        let (database, shares) = match load_database(environment) {
            Err(error) if is_damage(&error) => {
                quarantine_file(&*environment.disk, DATABASE_FILE, error)?;
                load_database(environment)?
            }
            result => result?,
        };
        Ok(Self {
            environment: environment.clone(),
            shares: Mutex::new(shares),
            database: Arc::new(database),
            next_batch: Mutex::default(),
            batch_changed: Notify::new(),
        })
    }

    /// Returns every share that this server holds.
    pub fn list_shares(&self) -> Vec<(SubmissionId, Arc<SavedShare>)> {
        let shares = self.shares.lock();
        shares.iter().map(|(&(client, round), share)| (SubmissionId { round, client }, share.clone())).collect()
    }

    /// Returns the number of shares that `client` submitted in `first_round` or later.
    pub fn count_shares(&self, client: ClientId, first_round: Round) -> usize {
        self.shares.lock().range((client, first_round)..=(client, Round::MAX)).count()
    }

    /// Returns the submissions of `epoch` of which this server holds a share.
    pub fn list_submissions(&self, epoch: u64) -> Vec<SubmissionId> {
        let shares = self.shares.lock();
        let shares = shares.iter().filter(|(_, share)| share.epoch == epoch);
        shares.map(|(&(client, round), _)| SubmissionId { round, client }).collect()
    }

    pub fn find_share(&self, id: SubmissionId) -> Option<Arc<SavedShare>> {
        self.shares.lock().get(&(id.client, id.round)).cloned()
    }

    /// Stores a share, and returns `true` once it is fsynced.
    pub async fn save_share(&self, id: SubmissionId, share: Arc<SavedShare>) -> bool {
        let (waiter, durable) = oneshot::channel();
        self.shares.lock().insert((id.client, id.round), share.clone());
        {
            let mut batch = self.next_batch.lock();
            batch.insertions.push((id, share));
            batch.waiters.push(waiter);
        }
        self.batch_changed.notify_one();
        durable.await.is_ok()
    }

    /// Removes the shares of submissions that are final in `state`, and archives its latest commit.
    pub fn settle_submissions(&self, state: &LedgerState) {
        let mut batch = self.next_batch.lock();
        self.shares.lock().retain(|&(client, round), share| {
            let id = SubmissionId { round, client };
            // A server whose ledger lags behind its shares does not know their epoch yet.
            let is_pending = share.epoch > state.epoch.number || state.is_submission_pending(share.epoch, id);
            batch.removals.extend((!is_pending).then_some(id));
            is_pending
        });
        if let Some(committed) = &state.committed {
            batch.delivered = batch.delivered.union(&committed.delivered);
        }
        batch.first_archived_round = state.round.saturating_sub(state.get_parameters().retention_rounds);
        self.batch_changed.notify_one();
    }

    /// Returns whether the archive shows that `id` was delivered.
    pub fn is_archived(&self, id: SubmissionId) -> bool {
        let read_clients = || read_delivered(&self.database.begin_read()?.open_table(DELIVERED)?, id.round);
        catch_corruption(read_clients).is_ok_and(|clients| clients.contains(id.client))
    }

    /// Writes the queued changes, at most one transaction per `batch_interval`.
    pub async fn run_writer(&self, batch_interval: Duration) -> Result<Infallible, ServerError> {
        loop {
            self.batch_changed.notified().await;
            let (database, batch) = (self.database.clone(), std::mem::take(&mut *self.next_batch.lock()));
            let write = move || catch_corruption(|| write_batch(&database, &batch)).map(|()| batch);
            let batch = self.environment.run_blocking(write).await?;
            batch.waiters.into_iter().for_each(|waiter| _ = waiter.send(()));
            tokio::time::sleep(batch_interval).await;
        }
    }
}

/// `redb` verifies checksums only in an integrity check, and can panic on a damaged page.
fn catch_corruption<T, E: From<redb::Error>>(access: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
    let result = catch_unwind(AssertUnwindSafe(access));
    result.unwrap_or_else(|_| Err(redb::Error::Corrupted("a page is malformed".to_owned()).into()))
}

fn is_damage(error: &ServerError) -> bool {
    match error {
        ServerError::Io(error) | ServerError::Database(redb::Error::Io(error)) => {
            matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
        }
        _ => true,
    }
}

fn load_database(environment: &Environment) -> Result<(Database, Shares), ServerError> {
    catch_corruption(|| {
        let mut database = open_database(environment, DATABASE_FILE, CACHE_BYTES)?;
        database.check_integrity().map_err(redb::Error::from)?;
        write_batch(&database, &WriteBatch::default())?;
        let shares = read_shares(&database)?;
        Ok((database, shares))
    })
}

/// Loads the stored shares. A damaged one is left out, since other members of its committee have theirs.
fn read_shares(database: &Database) -> Result<Shares, redb::Error> {
    let mut shares = BTreeMap::new();
    for entry in database.begin_read()?.open_table(SHARES)?.iter()? {
        let (key, record) = entry?;
        let (client, round) = key.value();
        match decode_record(SUBMISSION_VERSION, record.value()) {
            Ok(share) => _ = shares.insert((ClientId(client), round), share),
            Err(error) => tracing::warn!(%error, "a saved share is unreadable"),
        }
    }
    Ok(shares)
}

fn read_delivered(table: &impl ReadableTable<Round, &'static [u8]>, round: Round) -> Result<ClientSet, redb::Error> {
    Ok(table.get(round)?.and_then(|record| decode_record(SUBMISSION_VERSION, record.value()).ok()).unwrap_or_default())
}

fn write_batch(database: &Database, batch: &WriteBatch) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    {
        let mut shares = transaction.open_table(SHARES)?;
        for (id, share) in &batch.insertions {
            shares.insert((id.client.0, id.round), &*encode_record(SUBMISSION_VERSION, share))?;
        }
        for id in &batch.removals {
            shares.remove((id.client.0, id.round))?;
        }
        let mut delivered = transaction.open_table(DELIVERED)?;
        for (round, clients) in batch.delivered.iter_rounds() {
            let clients = clients.union(&read_delivered(&delivered, round)?);
            delivered.insert(round, &*encode_record(SUBMISSION_VERSION, &clients))?;
        }
        delivered.retain_in(..batch.first_archived_round, |_, _| false)?;
    }
    Ok(transaction.commit()?)
}

#[cfg(test)]
mod tests {
    use qpost_runtime::{Disk, MemoryDisk, Rng};
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn open_store(disk: &MemoryDisk) -> Result<EntryStore, ServerError> {
        EntryStore::open(&Environment::from_disk(Arc::new(disk.clone())))
    }

    /// Returns a disk whose archive holds the submissions of client 3 in rounds 0 to 999.
    fn create_archive() -> MemoryDisk {
        let disk = MemoryDisk::new();
        let delivered = (0..1000).map(|round| SubmissionId { round, client: ClientId(3) }).collect();
        write_batch(&open_store(&disk).unwrap().database, &WriteBatch { delivered, ..WriteBatch::default() }).unwrap();
        disk
    }

    #[test]
    fn damaged_database_opens_and_invents_no_delivery() {
        let (original, mut rng) = (create_archive().read_file(DATABASE_FILE).unwrap().unwrap(), Rng::seed_from_u64(1));
        let used_indices: Vec<_> = (0..original.len()).filter(|&index| original[index] != 0).collect();
        for case in 0..60 {
            let (disk, mut content) = (MemoryDisk::new(), original.clone());
            let limit = [100, used_indices.len()][case % 2];
            let index = used_indices[rng.random_range(0..limit)];
            if case % 5 == 0 {
                content.truncate(index)
            } else {
                content[index] ^= rng.random_range(1..=255)
            }
            disk.replace_file(DATABASE_FILE, &content).unwrap();
            let store = open_store(&disk).unwrap_or_else(|error| panic!("case {case}: {error}"));
            assert!((0..1000).all(|round| !store.is_archived(SubmissionId { round, client: ClientId(2) })));
            write_batch(&store.database, &WriteBatch::default()).unwrap();
        }
    }

    #[test]
    fn full_disk_does_not_discard_the_database() {
        let disk = create_archive();
        disk.set_capacity(Some(0));
        assert!(open_store(&disk).err().is_none_or(|error| error.is_disk_failure()));
        disk.set_capacity(None);
        assert!(open_store(&disk).unwrap().is_archived(SubmissionId { round: 999, client: ClientId(3) }));
    }
}
