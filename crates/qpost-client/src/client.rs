//! The handle through which a program uses a client.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use qpost_keystore::{IDENTITY_FILE, Identity, KeystoreError, Passphrase, erase_temporary_files};
use qpost_messaging::create_dummy_body;
use qpost_protocol::admission::Endpoint;
use qpost_protocol::keys::Secret;
use qpost_protocol::{ClientId, Digest};
use qpost_rounds::{Directory, Rounds};
use qpost_runtime::{Environment, has_file};
use qpost_store::StoreError;

use crate::contacts::{BlockedMailboxes, name_senders};
use crate::creation::{NEW_CLIENT_FILE, RESTORE_MARKER_FILE};
use crate::error::{ClientError, Result};
use crate::session::{CellRequests, MailboxChecks, Worker, run_session};
use crate::store::{
    COUNTERS, FORECAST, IDLE_SECONDS, IS_REVOKED, PROXY_ADDRESS, REQUIRES_TAGS, ROUND_MILLIS, SINGLE_KEY, Store,
    StoredSession, Transaction, UNKNOWN_PROXY, USAGE,
};
use crate::{ClientStatus, Observer, ReadingProgress};

/// Adds a server that the client in `environment` asks for the current epoch. The server needs no trust, and a daemon may be
/// running.
pub fn add_bootstrap_server(environment: &Environment, endpoint: &Endpoint) -> Result<()> {
    environment.disk.read_file(IDENTITY_FILE)?.ok_or(KeystoreError::NotInitialized)?;
    Ok(qpost_rounds::public_files::add_bootstrap_server(environment, endpoint)?)
}

/// An open client directory. Every method works whether or not [`Client::run`] is active.
#[derive(Clone)]
pub struct Client {
    pub(crate) environment: Environment,
    pub(crate) identity: Arc<Identity>,
    pub(crate) store: Arc<Store>,
    pub(crate) rounds: Arc<Rounds>,
    pub(crate) observer: Arc<dyn Observer>,
    /// `None` before the first job and after a failed one. It outlives a cancelled round loop.
    pub(crate) worker: Arc<Mutex<Option<Worker>>>,
    pub(crate) cell_requests: Arc<CellRequests>,
    pub(crate) mailbox_checks: Arc<MailboxChecks>,
    /// A copy of the stored [`IS_REVOKED`].
    stored_revocation: Arc<AtomicBool>,
}

impl Client {
    /// Opens a client that has no passphrase, and locks its database. Blocks.
    pub fn open(environment: Environment, observer: Arc<dyn Observer>) -> Result<Self> {
        let identity = Identity::unlock(&environment, Passphrase::refuse_request)?;
        Self::open_unlocked(environment, Arc::new(identity), observer)
    }

    /// Opens the client whose `identity` is in `environment`, and locks its database. Blocks.
    pub fn open_unlocked(
        environment: Environment,
        identity: Arc<Identity>,
        observer: Arc<dyn Observer>,
    ) -> Result<Self> {
        identity.refuse_changed_file(&environment)?;
        let rounds = Arc::new(Rounds::open(environment.clone(), identity.clone(), create_dummy_body)?);
        let store = Arc::new(Store::open(&environment, &identity, &rounds, observer.clone())?);
        if has_file(&*environment.disk, RESTORE_MARKER_FILE)? {
            environment.disk.remove_file(RESTORE_MARKER_FILE)?;
        }
        // These fail on a read-only or full disk, where reading must work. The next opening repeats them.
        let _ = (erase_temporary_files(&environment), rounds.request_file.pad_file(), store.reencrypt_keys());
        if store.read(|records| records.get_single(REQUIRES_TAGS))? {
            identity.set_requires_tags(true);
        }
        let stored_revocation = Arc::new(store.read(|records| records.get_single(IS_REVOKED))?.into());
        let (worker, cell_requests, mailbox_checks) = Default::default();
        Ok(Self {
            environment,
            identity,
            store,
            rounds,
            observer,
            worker,
            cell_requests,
            mailbox_checks,
            stored_revocation,
        })
    }

    /// Submits and fetches in every round until `shutdown` completes. After an I/O error, such as a full
    /// disk, it reports a problem and retries. It may be cancelled, and called again.
    pub async fn run(&self, shutdown: impl Future<Output = ()> + Send) -> Result<()> {
        run_session(self, shutdown).await
    }

    /// If the identity requires tags on the downloaded files, makes every identity that opens this store require them.
    pub async fn record_required_tags(&self) -> Result<()> {
        let record_requirement = |Self { identity, store, .. }: &Self| {
            if !identity.requires_tags() || store.read(|records| records.get_single(REQUIRES_TAGS))? {
                return Ok(());
            }
            store.update(|records| records.insert(REQUIRES_TAGS, SINGLE_KEY, &true))
        };
        self.run_blocking(record_requirement).await
    }

    /// Makes [`Client::run`] use `content` for the downloaded file `name`, whatever the disk has by then.
    pub fn preload_file(&self, name: &str, content: Option<&[u8]>) -> Result<()> {
        Ok(self.rounds.files.preload_file(name, content)?)
    }

    /// Stores the `host:port` of the SOCKS5 proxy that every later run uses, or removes it.
    pub async fn set_proxy_address(&self, address: Option<String>) -> Result<()> {
        let store_address = move |Self { store, environment, .. }: &Self| {
            if store.read(|records| records.get_single(PROXY_ADDRESS))? == address && !store.is_proxy_unknown()? {
                return Ok(());
            }
            // A crash during the creation of the database may have left it.
            environment.disk.remove_file(NEW_CLIENT_FILE)?;
            store.update(|records| {
                records.remove(UNKNOWN_PROXY, SINGLE_KEY)?;
                records.insert(PROXY_ADDRESS, SINGLE_KEY, &address)
            })
        };
        self.run_blocking(store_address).await
    }

    /// Fails if the store may have lost the user's proxy, until [`Client::set_proxy_address`] is called. A program with
    /// real sockets calls it before [`Client::run`].
    pub async fn check_proxy_setting(&self) -> Result<()> {
        let is_unknown = self.run_blocking(|client| client.store.is_proxy_unknown()).await?;
        if is_unknown { Err(ClientError::UnknownProxy) } else { Ok(()) }
    }

    /// Writes under the storage key of a passphrase change by another process. `key` decrypts the new identity file.
    pub async fn reload_identity(&self, key: Option<Secret>) -> Result<()> {
        let reload_identity = |Self { identity, environment, store, .. }: &Self| {
            identity.load_added_keys(environment, key)?;
            store.reencrypt_keys()
        };
        self.run_blocking(reload_identity).await
    }

    /// Succeeds if `passphrase` decrypts the identity file, and that has the storage key in use.
    pub async fn verify_passphrase(&self, passphrase: Passphrase) -> Result<()> {
        Ok(self.run_blocking(|client| client.identity.verify_passphrase(&client.environment, passphrase)).await?)
    }

    /// Returns the time without activity after which a daemon locks.
    pub async fn get_idle_seconds(&self) -> Result<Option<u32>> {
        self.run_blocking(|client| client.store.read(|records| records.get_single(IDLE_SECONDS))).await
    }

    /// Stores the result of [`Client::get_idle_seconds`].
    pub async fn set_idle_seconds(&self, seconds: Option<u32>) -> Result<()> {
        self.run_blocking(move |client| {
            client.store.update(|records| records.insert(IDLE_SECONDS, SINGLE_KEY, &seconds))
        })
        .await
    }

    /// Returns the client's state.
    pub async fn get_status(&self) -> Result<ClientStatus> {
        let mut status = self.run_blocking(Self::load_status).await?;
        if status.reading == ReadingProgress::Complete
            && self.list_groups().await?.iter().any(|group| group.is_catching_up)
        {
            status.reading = ReadingProgress::Fetching;
        }
        Ok(status)
    }

    /// Returns the client's sockets, disk, clock and entropy.
    pub fn get_environment(&self) -> &Environment {
        &self.environment
    }

    /// Returns the client's keys.
    pub fn get_identity(&self) -> &Identity {
        &self.identity
    }

    /// Stores the session of an open page, and forgets all but the latest 64.
    pub async fn insert_page_session(&self, session: StoredSession) -> Result<()> {
        self.run_blocking(|client| client.store.insert_page_session(session)).await
    }

    /// Returns the stored session with `id_digest`.
    pub async fn find_page_session(&self, id_digest: Digest) -> Result<Option<StoredSession>> {
        self.run_blocking(move |client| client.store.find_page_session(id_digest)).await
    }

    pub(crate) fn open_directory(&self) -> Result<Directory> {
        Ok(self.rounds.files.open_directory()?)
    }

    pub(crate) fn is_revoked(&self, directory: &Directory) -> bool {
        directory.get_revoked().contains(self.identity.get_id())
            || self.rounds.status.get_stated_revocation().unwrap_or(self.stored_revocation.load(Ordering::Relaxed))
    }

    /// Stores `stated_revocation` if it has changed, because a revoked client cannot download its revocation.
    pub(crate) fn store_revocation(&self) -> Result<()> {
        let Some(is_revoked) = self.rounds.status.get_stated_revocation() else { return Ok(()) };
        if is_revoked != self.stored_revocation.load(Ordering::Relaxed) {
            self.store.update(|records| {
                if is_revoked {
                    records.handle_group_event(|group| group.handle_own_revocation())?;
                }
                records.insert(IS_REVOKED, SINGLE_KEY, &is_revoked)
            })?;
            self.stored_revocation.store(is_revoked, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Runs an update that blocks `peer` or removes its messages, and withdraws its cell if that may be committed.
    pub(crate) fn update_with_withdrawal<T>(
        &self,
        peer: ClientId,
        function: impl FnOnce(&mut Transaction) -> Result<T>,
    ) -> Result<T> {
        self.update_with_withdrawals(|records, peers| {
            peers.insert(peer);
            function(records)
        })
    }

    /// Like [`Self::update_with_withdrawal`], for the peers that `function` adds to its set.
    pub(crate) fn update_with_withdrawals<T>(
        &self,
        function: impl FnOnce(&mut Transaction, &mut BTreeSet<ClientId>) -> Result<T>,
    ) -> Result<T> {
        let mut peers = BTreeSet::new();
        let result = self.store.update(|records| function(records, &mut peers));
        if let Ok(_) | Err(ClientError::Store(StoreError::UnknownOutcome(_) | StoreError::IncompleteErasure(_))) =
            result
        {
            peers.into_iter().for_each(|peer| self.cell_requests.withdraw_cells(peer));
        }
        result
    }

    /// Runs `function` where it may block.
    pub(crate) async fn run_blocking<T: Send + 'static>(
        &self,
        function: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let client = self.clone();
        self.environment.run_blocking(move || function(&client)).await
    }

    fn load_status(&self) -> Result<ClientStatus> {
        // A check is recorded after its transaction, so the backlog below has the cells of each of these.
        let checked_mailboxes =
            self.mailbox_checks.list_current_mailboxes(self.rounds.clock.get_corrected_clock().get_unix_millis());
        let (mut backlog, forecast) =
            self.store.read(|records| Ok((records.load_backlog_for_status()?, records.get(FORECAST, SINGLE_KEY)?)))?;
        let directory = self.open_directory()?;
        backlog.set_blocked_senders(
            self.store.read(|records| BlockedMailboxes::default().load_mailboxes(records, &directory))?,
        );
        let name_mailboxes = |counts: Vec<_>| self.store.read(|records| name_senders(records, &directory, &counts));
        let cells_per_round = self.identity.iter_admissions().count() as u64;
        let (counters, queue) =
            self.store.read(|records| Ok((records.get_single(COUNTERS)?, records.measure_queue(&directory)?)))?;
        let (usage, round_millis) =
            self.store.read(|records| Ok((records.get_single(USAGE)?, records.get(ROUND_MILLIS, SINGLE_KEY)?)))?;
        let network = self.rounds.status.get_status();
        let unsent_message_count = counters.unsent_count.saturating_sub(queue.held_message_count);
        // The backlog lacks an added mailbox that the ledger has refused.
        let mut mailboxes = self.identity.iter_admissions().map(|admission| admission.get_id());
        let is_unchecked =
            |id| !checked_mailboxes.contains(&id) && (id == self.identity.get_id() || backlog.has_mailbox(id));
        let pending_poll_count = backlog.count_waiting_cells(u64::MAX);
        let reading = match pending_poll_count {
            _ if network.is_none() || mailboxes.any(is_unchecked) => ReadingProgress::Unchecked,
            0 => ReadingProgress::Complete,
            _ => ReadingProgress::Fetching,
        };
        Ok(ClientStatus {
            name: self.identity.admission.grant.value.name.clone(),
            id: self.identity.get_id(),
            proxy_address: self.store.read(|records| records.get_single(PROXY_ADDRESS))?,
            inbox_count: counters.inbox_count,
            outbox_count: counters.outbox_count,
            unsent_message_count,
            undelivered_message_count: unsent_message_count + queue.saved_message_count,
            held_message_count: queue.held_message_count,
            releasable_message_count: queue.releasable_message_count,
            withheld_message_count: self.store.read(|records| records.count_withheld_messages())?,
            queued_cell_count: queue.cell_count,
            stalled_file_count: queue.stalled_file_count,
            cells_per_round,
            mailbox_request: qpost_protocol::ownership::encode_request(&self.identity.admission),
            round_millis: round_millis.or(network.as_ref().and_then(|network| network.round_millis)),
            is_revoked: self.is_revoked(&directory),
            data_usage: usage.compute_usage(self.rounds.clock.get_corrected_clock().get_unix_millis()),
            pending_poll_count,
            reading,
            forecast,
            expired_cell_count: backlog.count_expired_cells()[0],
            expired_senders: name_mailboxes(backlog.list_expired_senders())?,
            flooders: name_mailboxes(backlog.list_flooders())?,
            undecryptable_cell_count: counters.undecryptable_count,
            backups: self.load_backup_status(&directory)?,
            mailbox: backlog.get_health(),
            directory_length: self.open_directory()?.get_length(),
            network,
        })
    }
}
