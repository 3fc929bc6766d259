//! This server's durable shares of each attempt's result, stored under the digest of its action.
//!
//! Several attempts can finish before the ledger records one. Looking shares up by the recorded digest
//! means that a stale disk or a losing attempt can never supply wrong ones.

use std::collections::BTreeMap;

use qpost_field::Elements;
use qpost_mpc::{MailboxLayout, MailboxShares, RoundShares};
use qpost_protocol::Digest;
use qpost_protocol::mailbox::SumSet;
use qpost_runtime::Environment;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::ServerError;
use crate::ledger::{Action, LedgerState};
use crate::storage::{get_file_name, read_record, write_record};

const RESULT_VERSION: u8 = 4;
/// The format of the commits of versions 0.2.0 and 0.3.0.
const V2_RESULT_VERSION: u8 = 3;
/// The format of the seals and commits of version 0.1.0.
const V1_RESULT_VERSION: u8 = 2;
const RESULT_DIRECTORY: &str = "results/";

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

fn get_stage_prefix(stage: u64) -> String {
    format!("{RESULT_DIRECTORY}{stage:020}-")
}

fn get_result_name(stage: u64, digest: &Digest) -> String {
    get_file_name(&get_stage_prefix(stage), digest)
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

    pub async fn load_mailboxes(&self, state: &LedgerState) -> Option<MailboxShares> {
        match state.find_committed_bodies() {
            Some(_) => Some(self.load_round_shares(state).await?.mailboxes),
            None => self.load_published_shares(state).await?.mailboxes.convert_shares(),
        }
    }

    /// Erases the shares of earlier stages that `state` no longer refers to.
    pub async fn erase_obsolete_shares(&self, state: &LedgerState) -> Result<(), ServerError> {
        let (disk, current_prefix) = (self.environment.disk.clone(), get_stage_prefix(state.stage));
        let needed: Vec<_> = find_sealed_name(state).into_iter().chain(find_committed_name(state)).collect();
        let erase_files = move || {
            let names = disk.list_files(RESULT_DIRECTORY)?;
            names
                .iter()
                .filter(|&name| *name < current_prefix && !needed.contains(name))
                .try_for_each(|name| disk.erase_file(name))
        };
        Ok(self.environment.run_blocking(erase_files).await?)
    }
}
