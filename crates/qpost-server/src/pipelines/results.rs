//! This server's durable shares of each attempt's result, stored under the digest of its action.
//!
//! Several attempts can finish before the ledger records one. Looking shares up by the recorded digest
//! means that a stale disk or a losing attempt can never supply wrong ones. A partition has a file of its own, which outlasts
//! the result until a later commit changes that partition.

use std::collections::BTreeMap;

use qpost_field::Elements;
use qpost_mpc::{MailboxLayout, MailboxShares, RoundShares};
use qpost_protocol::Digest;
use qpost_protocol::mailbox::{SumSet, get_partition_index};
use qpost_runtime::Environment;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::ServerError;
use crate::ledger::{Action, LedgerState, Partition};
use crate::storage::{get_file_name, read_record, write_record};

const RESULT_VERSION: u8 = 4;
/// The format of the commits of versions 0.2.0 and 0.3.0.
const V2_RESULT_VERSION: u8 = 3;
/// The format of the seals and commits of version 0.1.0.
const V1_RESULT_VERSION: u8 = 2;
const RESULT_DIRECTORY: &str = "results/";
const PARTITION_VERSION: u8 = 1;
const PARTITION_DIRECTORY: &str = "partitions/";

/// The mailboxes that the versions up to 0.3.0 have stored.
#[derive(Serialize, Deserialize)]
pub struct V1MailboxShares {
    client_count: usize,
    lanes: usize,
    degree: usize,
    shares: Elements,
}

impl V1MailboxShares {
    fn convert_shares(self) -> Option<MailboxShares> {
        let Self { client_count, lanes, degree, shares } = self;
        MailboxShares::new(MailboxLayout { client_count, lanes, degree, sum_set: SumSet::Legacy }, shares)
    }
}

/// The shares of a commit of version 0.1.0.
#[derive(Serialize, Deserialize)]
pub struct PublishedShares {
    pub first_row: u64,
    /// The rows in each published code, by its lanes.
    pub rows: BTreeMap<usize, Vec<Elements>>,
    pub mailboxes: V1MailboxShares,
}

pub struct ResultStore {
    environment: Environment,
    /// Signals a new result. A slow server stores its shares after the ledger has recorded them.
    pub result_saved: Notify,
}

fn get_stage_prefix(directory: &str, stage: u64) -> String {
    format!("{directory}{stage:020}-")
}

fn get_result_name(stage: u64, digest: &Digest) -> String {
    get_file_name(&get_stage_prefix(RESULT_DIRECTORY, stage), digest)
}

fn format_partition_name(stage: u64, digest: &Digest, index: u8) -> String {
    format!("{}-{index}", get_file_name(&get_stage_prefix(PARTITION_DIRECTORY, stage), digest))
}

fn get_partition_name(partition: &Partition) -> String {
    format_partition_name(partition.stage, &partition.digest, partition.id.index)
}

/// Returns whether the latest commit is one of protocol version 5 whose result has all partitions.
fn has_partitioned_result(state: &LedgerState) -> bool {
    state.committed.as_ref().is_some_and(|committed| matches!(committed.mailbox_layout.sum_set, SumSet::Partitions(_)))
}

/// Returns the file of the sealed round's shuffled shares.
fn find_sealed_name(state: &LedgerState) -> Option<String> {
    state.sealed.as_ref().map(|sealed| get_result_name(sealed.stage, &sealed.digest))
}

/// Returns the file of the latest commit's shares.
fn find_committed_name(state: &LedgerState) -> Option<String> {
    state.committed.as_ref().map(|committed| get_result_name(committed.stage, &committed.digest))
}

impl ResultStore {
    pub fn new(environment: &Environment) -> Self {
        Self { environment: environment.clone(), result_saved: Notify::new() }
    }

    /// Stores `shares`, and returns once they are fsynced.
    pub async fn save_shares(&self, action: &Action, shares: RoundShares) -> Result<(), ServerError> {
        let (disk, name) = (self.environment.disk.clone(), get_result_name(action.stage, &action.compute_digest()));
        self.environment.run_blocking(move || write_record(&*disk, &name, RESULT_VERSION, &shares)).await?;
        self.result_saved.notify_one();
        Ok(())
    }

    async fn write_partition(&self, name: String, shares: MailboxShares) -> Result<(), ServerError> {
        let disk = self.environment.disk.clone();
        self.environment.run_blocking(move || write_record(&*disk, &name, PARTITION_VERSION, &shares)).await
    }

    /// Stores the `shares` of the partition that `action` has changed.
    pub async fn save_partition(&self, action: &Action, shares: MailboxShares) -> Result<(), ServerError> {
        let name = format_partition_name(action.stage, &action.compute_digest(), get_partition_index(action.stage));
        self.write_partition(name, shares).await
    }

    /// Gives each partition in a result of protocol version 5 its own file, since the next commit erases that result.
    pub async fn migrate_partitions(&self, state: &LedgerState) -> Result<(), ServerError> {
        if !has_partitioned_result(state) {
            return Ok(());
        }
        let Some(RoundShares { mailboxes, .. }) = self.load_round_shares(state).await else { return Ok(()) };
        let disk = self.environment.disk.clone();
        let stored_names = self.environment.run_blocking(move || disk.list_files(PARTITION_DIRECTORY)).await?;
        for partition in state.list_partitions().into_iter().flatten() {
            let name = get_partition_name(&partition);
            if let Some(shares) =
                mailboxes.extract_partition(partition.id.index).filter(|_| !stored_names.contains(&name))
            {
                self.write_partition(name, shares).await?;
            }
        }
        Ok(())
    }

    /// Returns this server's shares of `partition`, if it has them in the ledger's version.
    pub async fn load_partition(&self, partition: &Partition) -> Option<MailboxShares> {
        let shares = self.load_shares(Some(get_partition_name(partition)), PARTITION_VERSION).await;
        shares.filter(|shares: &MailboxShares| shares.get_layout() == partition.layout)
    }

    /// Returns those of the partition to which the next commit delivers, also before [`Self::migrate_partitions`].
    pub async fn load_next_partition(&self, state: &LedgerState) -> Option<MailboxShares> {
        let partition = state.find_next_partition()?;
        match has_partitioned_result(state) {
            true => self.load_round_shares(state).await?.mailboxes.extract_partition(partition.id.index),
            false => self.load_partition(&partition).await,
        }
    }

    /// Unreadable shares count as not held: the next resharing replaces them.
    async fn load_shares<T: DeserializeOwned + Send + 'static>(&self, name: Option<String>, version: u8) -> Option<T> {
        let (disk, name) = (self.environment.disk.clone(), name?);
        let shares = self.environment.run_blocking(move || read_record(&*disk, &name, version)).await;
        shares.inspect_err(|error| tracing::warn!(%error, "stored shares are unreadable")).ok()?
    }

    pub async fn load_shuffled_shares(&self, state: &LedgerState) -> Option<qpost_mpc::ShuffledShares> {
        self.load_shares(find_sealed_name(state), V1_RESULT_VERSION).await
    }

    pub async fn load_published_shares(&self, state: &LedgerState) -> Option<PublishedShares> {
        self.load_shares(find_committed_name(state), V1_RESULT_VERSION).await
    }

    /// Returns this server's shares of the latest commit, unless version 0.1.0 made it.
    pub async fn load_round_shares(&self, state: &LedgerState) -> Option<RoundShares> {
        let ((committed, _), name) = (state.find_committed_bodies()?, find_committed_name(state));
        if committed.mailbox_layout.sum_set != SumSet::Legacy {
            return self.load_shares(name, RESULT_VERSION).await;
        }
        let (bodies, mailboxes): (_, V1MailboxShares) = self.load_shares(name, V2_RESULT_VERSION).await?;
        Some(RoundShares { bodies, mailboxes: mailboxes.convert_shares()?, tags: None })
    }

    /// Returns this server's shares of the total of the latest commit's mailboxes.
    pub async fn load_mailboxes(&self, state: &LedgerState) -> Option<MailboxShares> {
        match state.find_committed_bodies() {
            Some(_) => Some(self.load_round_shares(state).await?.mailboxes.into_total()),
            None => self.load_published_shares(state).await?.mailboxes.convert_shares(),
        }
    }

    /// Erases the shares of earlier stages that `state` no longer refers to.
    pub async fn erase_obsolete_shares(&self, state: &LedgerState) -> Result<(), ServerError> {
        let (disk, stage) = (self.environment.disk.clone(), state.stage);
        let mut needed = Vec::from_iter(state.list_partitions().iter().flatten().map(get_partition_name));
        needed.extend(find_sealed_name(state).into_iter().chain(find_committed_name(state)));
        let erase_files = move || {
            [RESULT_DIRECTORY, PARTITION_DIRECTORY].into_iter().try_for_each(|directory| {
                let (names, current_prefix) = (disk.list_files(directory)?, get_stage_prefix(directory, stage));
                let mut obsolete = names.iter().filter(|&name| *name < current_prefix && !needed.contains(name));
                obsolete.try_for_each(|name| disk.erase_file(name))
            })
        };
        Ok(self.environment.run_blocking(erase_files).await?)
    }
}

#[cfg(test)]
mod tests {
    use qpost_field::Fp;
    use qpost_mpc::PartitionUpdate;
    use qpost_protocol::ClientId;
    use qpost_protocol::mailbox::MAILBOX_ELEMENTS;
    use qpost_simulation::Simulation;

    use super::*;
    use crate::ledger::tests::partitions::{create_turn_block, create_v5_state};

    /// Stores a result of protocol version 5 whose share of row r of partition p of client c is `10,000 * (7 * c + p) + r`.
    async fn migrate_result(environment: Environment) {
        let (store, (state, action)) = (ResultStore::new(&environment), create_v5_state());
        let list_shares = |index: usize| (0..MAILBOX_ELEMENTS).map(move |row| Fp::new((10_000 * index + row) as u32));
        let shares = Vec::from_iter((0..8 * 7).flat_map(list_shares)).into();
        let mailboxes = MailboxShares::new(action.result.mailbox_layout, shares).unwrap();
        store.save_shares(&action, RoundShares { bodies: Elements::default(), mailboxes, tags: None }).await.unwrap();

        let mut total = vec![Fp::ZERO; MAILBOX_ELEMENTS];
        (21..28).for_each(|index| qpost_field::add_assign(&mut total, &Vec::from_iter(list_shares(index))));
        assert!(store.load_mailboxes(&state).await.unwrap().get_share(ClientId(3)) == total);
        let next_partition = store.load_next_partition(&state).await.unwrap();
        assert!(next_partition.get_share(ClientId(3)).iter().copied().eq(list_shares(22)));

        store.migrate_partitions(&state).await.unwrap();
        let state = state.apply_block(&create_turn_block(&state, PartitionUpdate::Added, false)).unwrap();
        store.erase_obsolete_shares(&state).await.unwrap();
        assert_eq!(environment.disk.list_files("").unwrap().len(), 6, "the result or the changed partition is stored");
        for (index, partition) in state.list_partitions().iter().flatten().enumerate() {
            let shares = store.load_partition(partition).await.map(|shares| shares.get_share(ClientId(7)).to_vec());
            assert!(shares == (index != 1).then(|| list_shares(49 + index).collect()), "index is {index}");
        }
    }

    #[test]
    fn result_of_protocol_version_5_yields_its_total_and_each_partition_until_a_commit_changes_that() {
        let mut simulation = Simulation::new(1);
        let host = simulation.add_host("server");
        simulation.run_task(host, std::time::Duration::from_secs(60), migrate_result).unwrap();
    }
}
