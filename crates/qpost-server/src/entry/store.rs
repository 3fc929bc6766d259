//! The durable shares of pending submissions, and the archive of delivered ones.

use std::collections::BTreeMap;
use std::convert::Infallible;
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
use crate::storage::STORAGE_VERSION;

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
    shares: Mutex<BTreeMap<(ClientId, Round), Arc<SavedShare>>>,
    next_batch: Mutex<WriteBatch>,
    batch_changed: Notify,
}

impl EntryStore {
    pub fn open(environment: &Environment) -> Result<Self, ServerError> {
        let database = open_database(environment, DATABASE_FILE, CACHE_BYTES)?;
        write_batch(&database, &WriteBatch::default())?;
        Ok(Self {
            environment: environment.clone(),
            shares: Mutex::new(read_shares(&database)?),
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
        read_clients().is_ok_and(|clients| clients.contains(id.client))
    }

    /// Writes the queued changes, at most one transaction per `batch_interval`.
    pub async fn run_writer(&self, batch_interval: Duration) -> Result<Infallible, ServerError> {
        loop {
            self.batch_changed.notified().await;
            let (database, batch) = (self.database.clone(), std::mem::take(&mut *self.next_batch.lock()));
            let batch = self.environment.run_blocking(move || write_batch(&database, &batch).map(|()| batch)).await?;
            batch.waiters.into_iter().for_each(|waiter| _ = waiter.send(()));
            tokio::time::sleep(batch_interval).await;
        }
    }
}

/// Loads the stored shares. A damaged one is left out, since other members of its committee have theirs.
fn read_shares(database: &Database) -> Result<BTreeMap<(ClientId, Round), Arc<SavedShare>>, redb::Error> {
    let mut shares = BTreeMap::new();
    for entry in database.begin_read()?.open_table(SHARES)?.iter()? {
        let (key, record) = entry?;
        let (client, round) = key.value();
        match decode_record(STORAGE_VERSION, record.value()) {
            Ok(share) => _ = shares.insert((ClientId(client), round), share),
            Err(error) => tracing::warn!(%error, "a saved share is unreadable"),
        }
    }
    Ok(shares)
}

fn read_delivered(table: &impl ReadableTable<Round, &'static [u8]>, round: Round) -> Result<ClientSet, redb::Error> {
    Ok(table.get(round)?.and_then(|record| decode_record(STORAGE_VERSION, record.value()).ok()).unwrap_or_default())
}

fn write_batch(database: &Database, batch: &WriteBatch) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    {
        let mut shares = transaction.open_table(SHARES)?;
        for (id, share) in &batch.insertions {
            shares.insert((id.client.0, id.round), &*encode_record(STORAGE_VERSION, share))?;
        }
        for id in &batch.removals {
            shares.remove((id.client.0, id.round))?;
        }
        let mut delivered = transaction.open_table(DELIVERED)?;
        for (round, clients) in batch.delivered.iter_rounds() {
            let clients = clients.union(&read_delivered(&delivered, round)?);
            delivered.insert(round, &*encode_record(STORAGE_VERSION, &clients))?;
        }
        delivered.retain_in(..batch.first_archived_round, |_, _| false)?;
    }
    Ok(transaction.commit()?)
}
