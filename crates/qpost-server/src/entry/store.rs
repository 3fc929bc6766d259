//! The durable shares of pending submissions.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::ErrorKind;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qpost_protocol::codec::{decode_record, encode_record};
use qpost_protocol::submission::GradedShare;
use qpost_protocol::{ClientId, Round, ServerId, SubmissionId};
use qpost_runtime::{Environment, open_database};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};

use super::migration::migrate_database;
use crate::ServerError;
use crate::ledger::LedgerState;
use crate::storage::quarantine_file;

pub(super) const SUBMISSION_VERSION: u8 = 3;
pub const DATABASE_FILE: &str = "submissions.redb";
/// It holds the inner pages of the tables. The shares are in memory anyway.
const CACHE_BYTES: usize = 256 << 10;
/// Maps a client and a round to a [`SavedShare`].
pub(super) const SHARES: SubmissionTable = TableDefinition::new("shares");

/// This server's share of one submission.
#[derive(Serialize, Deserialize)]
pub struct SavedShare {
    pub epoch: u64,
    /// It is cut to grade 1 once the submission is overdue.
    pub share: GradedShare,
}

pub(super) type SubmissionTable = TableDefinition<'static, (u32, Round), &'static [u8]>;
type Shares = BTreeMap<(ClientId, Round), Arc<SavedShare>>;

/// The changes of one database transaction.
#[derive(Default)]
struct WriteBatch {
    insertions: Vec<(SubmissionId, Arc<SavedShare>)>,
    removals: Vec<SubmissionId>,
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
    pub fn open(environment: &Environment, own_id: ServerId) -> Result<Self, ServerError> {
        let (database, shares) = match load_database(environment, own_id) {
            Err(error) if is_damage(&error) => {
                quarantine_file(&*environment.disk, DATABASE_FILE, error)?;
                load_database(environment, own_id)?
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

    /// Stores `saved`, unless the stored share of `id` has a higher grade, and returns `true` once either is fsynced.
    pub async fn save_share(&self, id: SubmissionId, saved: SavedShare) -> bool {
        let (waiter, durable) = oneshot::channel();
        {
            let (mut batch, mut shares) = (self.next_batch.lock(), self.shares.lock());
            let stored =
                shares.get(&(id.client, id.round)).filter(|own| own.share.get_grade() > saved.share.get_grade());
            let saved = stored.cloned().unwrap_or_else(|| Arc::new(saved));
            shares.insert((id.client, id.round), saved.clone());
            batch.insertions.push((id, saved));
            batch.waiters.push(waiter);
        }
        self.batch_changed.notify_one();
        durable.await.is_ok()
    }

    /// Removes the shares of submissions that are final in `state`, and cuts those of overdue ones to grade 1.
    pub fn settle_submissions(&self, state: &LedgerState) {
        let (mut batch, overdue_end_round) = (self.next_batch.lock(), state.get_overdue_end_round());
        self.shares.lock().retain(|&(client, round), saved| {
            let id = SubmissionId { round, client };
            // A server whose ledger lags behind its shares does not know their epoch yet.
            let is_pending = saved.epoch > state.epoch.number || state.is_submission_pending(saved.epoch, id);
            if !is_pending {
                batch.removals.push(id);
            } else if round < overdue_end_round && saved.share.get_grade() > 1 {
                *saved = Arc::new(SavedShare { epoch: saved.epoch, share: saved.share.get_prefix(1) });
                batch.insertions.push((id, saved.clone()));
            }
            is_pending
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

fn load_database(environment: &Environment, own_id: ServerId) -> Result<(Database, Shares), ServerError> {
    catch_corruption(|| {
        let mut database = open_database(environment, DATABASE_FILE, CACHE_BYTES)?;
        database.check_integrity().map_err(redb::Error::from)?;
        environment.disk.open_file(DATABASE_FILE)?.rewrite_content()?;
        migrate_database(&database, own_id)?;
        let shares = read_shares(&database)?;
        Ok((database, shares))
    })
}

/// Loads the shares. A damaged one is left out, since other members of its committee have theirs.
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

fn write_batch(database: &Database, batch: &WriteBatch) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    {
        let mut table = transaction.open_table(SHARES)?;
        for (id, saved) in &batch.insertions {
            table.insert((id.client.0, id.round), &*encode_record(SUBMISSION_VERSION, saved))?;
        }
        for id in &batch.removals {
            table.remove((id.client.0, id.round))?;
        }
    }
    Ok(transaction.commit()?)
}

#[cfg(test)]
mod tests {
    use qpost_runtime::{Disk, MemoryDisk, Rng};
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn open_store(disk: &MemoryDisk) -> Result<EntryStore, ServerError> {
        EntryStore::open(&Environment::from_disk(Arc::new(disk.clone())), ServerId(0))
    }

    /// Returns a disk that holds submissions of client 3 in rounds 0 to 999.
    fn create_database() -> MemoryDisk {
        let disk = MemoryDisk::new();
        let share = Arc::new(SavedShare { epoch: 1, share: qpost_protocol::codec::decode(&[1, 0]).unwrap() });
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
