//! The durable shares and replicas of pending submissions.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::ErrorKind;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qpost_protocol::codec::{decode_record, encode_record};
use qpost_protocol::submission::{EntryShare, SubmissionUpload};
use qpost_protocol::{ClientId, Round, SubmissionId};
use qpost_runtime::{Environment, open_database};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};

use crate::ServerError;
use crate::ledger::LedgerState;
use crate::storage::quarantine_file;

const SUBMISSION_VERSION: u8 = 2;
pub const DATABASE_FILE: &str = "submissions.redb";
/// It holds the inner pages of the tables. The shares are in memory anyway.
const CACHE_BYTES: usize = 256 << 10;
/// Maps a client and a round to a [`SavedShare`].
const SHARES: SubmissionTable = TableDefinition::new("shares");
/// Maps a client and a round to the [`SubmissionUpload`] of its share.
const REPLICAS: SubmissionTable = TableDefinition::new("replicas");
/// The delivered submissions, which only version 0.1.0 kept.
const DELIVERED: TableDefinition<Round, &[u8]> = TableDefinition::new("delivered");

/// This server's share of one submission.
#[derive(Serialize, Deserialize)]
pub struct SavedShare {
    pub epoch: u64,
    pub share: EntryShare,
}

type SubmissionTable = TableDefinition<'static, (u32, Round), &'static [u8]>;
type Shares = BTreeMap<(ClientId, Round), Arc<SavedShare>>;
type Replicas = BTreeMap<(ClientId, Round), Arc<SubmissionUpload>>;

/// The changes of one database transaction.
#[derive(Default)]
struct WriteBatch {
    insertions: Vec<(SubmissionId, Arc<SavedShare>)>,
    removals: Vec<SubmissionId>,
    replica_insertions: Vec<(SubmissionId, Arc<SubmissionUpload>)>,
    replica_removals: Vec<SubmissionId>,
    /// Each is told once the transaction is durable.
    waiters: Vec<oneshot::Sender<()>>,
}

pub struct EntryStore {
    environment: Environment,
    database: Arc<Database>,
    /// The shares that are durable or in a batch, by client and then round.
    shares: Mutex<Shares>,
    /// The replicas of those shares, until they are overdue.
    replicas: Mutex<Replicas>,
    next_batch: Mutex<WriteBatch>,
    batch_changed: Notify,
}

impl EntryStore {
    /// Opens the database. A damaged one is replaced by an empty one, which costs each of its
    /// submissions one committee member.
    pub fn open(environment: &Environment) -> Result<Self, ServerError> {
        let (database, shares, replicas) = match load_database(environment) {
            Err(error) if is_damage(&error) => {
                quarantine_file(&*environment.disk, DATABASE_FILE, error)?;
                load_database(environment)?
            }
            result => result?,
        };
        Ok(Self {
            environment: environment.clone(),
            shares: Mutex::new(shares),
            replicas: Mutex::new(replicas),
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

    pub fn find_replica(&self, id: SubmissionId) -> Option<Arc<SubmissionUpload>> {
        self.replicas.lock().get(&(id.client, id.round)).cloned()
    }

    /// Stores a share and its `replica`, and returns `true` once they are fsynced.
    pub async fn save_share(
        &self,
        id: SubmissionId,
        share: Arc<SavedShare>,
        replica: Option<Arc<SubmissionUpload>>,
    ) -> bool {
        let (waiter, durable) = oneshot::channel();
        self.shares.lock().insert((id.client, id.round), share.clone());
        {
            let mut batch = self.next_batch.lock();
            batch.insertions.push((id, share));
            if let Some(replica) = replica {
                self.replicas.lock().insert((id.client, id.round), replica.clone());
                batch.replica_insertions.push((id, replica));
            }
            batch.waiters.push(waiter);
        }
        self.batch_changed.notify_one();
        durable.await.is_ok()
    }

    /// Removes the shares of submissions that are final in `state`, and the replicas of those that are final or overdue.
    pub fn settle_submissions(&self, state: &LedgerState) {
        let mut batch = self.next_batch.lock();
        self.shares.lock().retain(|&(client, round), share| {
            let id = SubmissionId { round, client };
            // A server whose ledger lags behind its shares does not know their epoch yet.
            let is_pending = share.epoch > state.epoch.number || state.is_submission_pending(share.epoch, id);
            batch.removals.extend((!is_pending).then_some(id));
            is_pending
        });
        let (shares, overdue_end_round) = (self.shares.lock(), state.get_overdue_end_round());
        self.replicas.lock().retain(|key @ &(client, round), _| {
            let is_needed = round >= overdue_end_round && shares.contains_key(key);
            batch.replica_removals.extend((!is_needed).then_some(SubmissionId { round, client }));
            is_needed
        });
        self.batch_changed.notify_one();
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

fn load_database(environment: &Environment) -> Result<(Database, Shares, Replicas), ServerError> {
    catch_corruption(|| {
        let mut database = open_database(environment, DATABASE_FILE, CACHE_BYTES)?;
        database.check_integrity().map_err(redb::Error::from)?;
        environment.disk.open_file(DATABASE_FILE)?.rewrite_content()?;
        write_batch(&database, &WriteBatch::default())?;
        let (shares, replicas) = (read_shares(&database, SHARES)?, read_shares(&database, REPLICAS)?);
        Ok((database, shares, replicas))
    })
}

/// Loads the shares or replicas in `table`. A damaged one is left out, since other members of its committee have theirs.
fn read_shares<T: DeserializeOwned>(
    database: &Database,
    table: SubmissionTable,
) -> Result<BTreeMap<(ClientId, Round), T>, redb::Error> {
    let mut shares = BTreeMap::new();
    for entry in database.begin_read()?.open_table(table)?.iter()? {
        let (key, record) = entry?;
        let (client, round) = key.value();
        match decode_record(SUBMISSION_VERSION, record.value()) {
            Ok(share) => _ = shares.insert((ClientId(client), round), share),
            Err(error) => tracing::warn!(%error, "a saved share is unreadable"),
        }
    }
    Ok(shares)
}

fn update_table<T: Serialize>(
    transaction: &WriteTransaction,
    table: SubmissionTable,
    insertions: &[(SubmissionId, T)],
    removals: &[SubmissionId],
) -> Result<(), redb::Error> {
    let mut table = transaction.open_table(table)?;
    for (id, value) in insertions {
        table.insert((id.client.0, id.round), &*encode_record(SUBMISSION_VERSION, value))?;
    }
    for id in removals {
        table.remove((id.client.0, id.round))?;
    }
    Ok(())
}

fn write_batch(database: &Database, batch: &WriteBatch) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    update_table(&transaction, SHARES, &batch.insertions, &batch.removals)?;
    update_table(&transaction, REPLICAS, &batch.replica_insertions, &batch.replica_removals)?;
    transaction.delete_table(DELIVERED)?;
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

    /// Returns a disk that holds submissions of client 3 in rounds 0 to 999.
    fn create_database() -> MemoryDisk {
        let disk = MemoryDisk::new();
        let share = Arc::new(SavedShare { epoch: 1, share: qpost_protocol::codec::decode(&[0]).unwrap() });
        let insertions = (0..1000).map(|round| (SubmissionId { round, client: ClientId(3) }, share.clone())).collect();
        write_batch(&open_store(&disk).unwrap().database, &WriteBatch { insertions, ..WriteBatch::default() }).unwrap();
        disk
    }

    #[test]
    fn damaged_database_opens_and_invents_no_share() {
        let (original, mut rng) = (create_database().read_file(DATABASE_FILE).unwrap().unwrap(), Rng::seed_from_u64(1));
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
            assert!((0..1000).all(|round| store.find_share(SubmissionId { round, client: ClientId(2) }).is_none()));
            write_batch(&store.database, &WriteBatch::default()).unwrap();
        }
    }

    #[test]
    fn full_disk_does_not_discard_the_database() {
        let disk = create_database();
        disk.set_capacity(Some(0));
        assert!(open_store(&disk).err().is_none_or(|error| error.is_disk_failure()));
        disk.set_capacity(None);
        assert!(open_store(&disk).unwrap().find_share(SubmissionId { round: 999, client: ClientId(3) }).is_some());
    }

    #[test]
    fn shares_of_a_failed_writeback_are_durable_once_the_store_is_open() {
        let (disk, content) = (MemoryDisk::new(), create_database().read_file(DATABASE_FILE).unwrap().unwrap());
        disk.open_file(DATABASE_FILE).unwrap().write_at(0, &content).unwrap();
        disk.fail_writeback();
        assert_eq!(open_store(&disk).unwrap().list_shares().len(), 1000);
        disk.lose_unsynced_writes();
        assert_eq!(open_store(&disk).unwrap().list_shares().len(), 1000);
    }
}
