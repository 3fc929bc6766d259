//! The handle through which a program uses a client.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use qpost_protocol::ClientId;
use qpost_protocol::keys::Secret;
use qpost_runtime::{Environment, WriteBackDisk};

use crate::directory::Directory;
use crate::error::{ClientError, Result};
use crate::identity::{Identity, RESTORE_MARKER_FILE, erase_temporary_files};
use crate::passphrase::Passphrase;
use crate::polling::ReadingProfile;
use crate::session::{Builder, Worker, run_session};
use crate::store::{
    COUNTERS, FORECAST, IS_REVOKED, NEW_CLIENT_FILE, PROXY_ADDRESS, READING_PROFILE, ROUND_MILLIS, SINGLE_KEY,
    SpaceReserve, Store, Transaction, UNKNOWN_PROXY, USAGE, has_file,
};
use crate::usage::UsageMeter;
use crate::{ClientStatus, NetworkStatus, Observer};

pub(crate) struct DownloadDisk {
    disk: Arc<WriteBackDisk>,
    reserve: SpaceReserve,
}

impl DownloadDisk {
    pub async fn wait_for_replacement(&self) {
        self.disk.wait_for_replacement().await;
    }

    /// Stores the files that are only in memory, if necessary in reserved space.
    pub fn flush_files(&self) -> io::Result<()> {
        self.reserve.run_with_space(|| self.disk.flush_files())
    }
}

/// What all parts of one client share.
pub(crate) struct Context {
    pub environment: Environment,
    /// The disk of the epoch and the directory. No request may show that it is slow or full, which depends on mail.
    pub download_disk: DownloadDisk,
    pub identity: Arc<Identity>,
    pub store: Store,
    pub observer: Arc<dyn Observer>,
    /// `None` unless the round loop is running.
    pub network_status: Mutex<Option<NetworkStatus>>,
    /// `None` before the first job and after a failed one. It outlives a cancelled round loop.
    pub worker: Mutex<Option<Worker>>,
    /// `None` before the first session. It also outlives a cancelled round loop.
    pub builder: Mutex<Option<Builder>>,
    /// A copy of the stored profile for the builder, which must not wait for the database.
    pub reading_profile: Mutex<ReadingProfile>,
    pub usage_meter: UsageMeter,
    /// Whether the servers refuse this client as revoked, or `None` before they have accepted or refused it.
    pub stated_revocation: Mutex<Option<bool>>,
    /// A copy of the stored [`IS_REVOKED`].
    stored_revocation: AtomicBool,
    /// By contact, the blocks, cancellations and deletions since the opening. Each withdraws a cell that is taken but
    /// not built.
    pub withdrawal_counts: Mutex<BTreeMap<ClientId, u64>>,
    #[cfg(feature = "lab")]
    pub interceptor: std::sync::OnceLock<Arc<dyn crate::lab::Interceptor>>,
}

impl Context {
    pub fn get_download_environment(&self) -> Environment {
        Environment { disk: self.download_disk.disk.clone(), ..self.environment.clone() }
    }

    pub fn open_directory(&self) -> Result<Directory> {
        Directory::open(&self.get_download_environment(), self.identity.network)
    }

    pub fn record_withdrawal(&self, peer: ClientId) {
        *self.withdrawal_counts.lock().entry(peer).or_default() += 1;
    }

    pub fn is_revoked(&self, directory: &Directory) -> bool {
        directory.get_revoked().contains(self.identity.get_id())
            || self.stated_revocation.lock().unwrap_or(self.stored_revocation.load(Ordering::Relaxed))
    }

    /// Stores `stated_revocation` if it has changed, because a revoked client cannot download its revocation.
    pub fn store_revocation(&self) -> Result<()> {
        let Some(is_revoked) = *self.stated_revocation.lock() else { return Ok(()) };
        if is_revoked != self.stored_revocation.load(Ordering::Relaxed) {
            self.store.update(|records| records.insert(IS_REVOKED, SINGLE_KEY, &is_revoked))?;
            self.stored_revocation.store(is_revoked, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Runs an update that blocks `peer` or removes its messages, and withdraws its cell if that may be committed.
    pub fn update_with_withdrawal<T>(
        &self,
        peer: ClientId,
        function: impl FnOnce(&mut Transaction) -> Result<T>,
    ) -> Result<T> {
        let result = self.store.update(function);
        if let Ok(_) | Err(ClientError::UnknownOutcome(_) | ClientError::IncompleteErasure(_)) = result {
            self.record_withdrawal(peer);
        }
        result
    }

    pub fn update_status(&self, function: impl FnOnce(&mut NetworkStatus)) {
        self.network_status.lock().as_mut().map(function);
    }

    /// Runs `function` where it may block.
    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        function: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let context = self.clone();
        #[cfg(not(test))]
        let run_function = Environment::run_blocking;
        #[cfg(test)]
        let run_function = crate::testing::run_delayed;
        run_function(&self.environment, move || function(&context)).await
    }

    fn get_status(&self) -> Result<ClientStatus> {
        let (backlog, forecast) =
            self.store.read(|records| Ok((records.load_backlog_for_status()?, records.get(FORECAST, SINGLE_KEY)?)))?;
        let reading_profile = *self.reading_profile.lock();
        let directory = self.open_directory()?;
        let cells_per_round = self.identity.iter_admissions().count() as u64;
        let (counters, queue) = self
            .store
            .read(|records| Ok((records.get_single(COUNTERS)?, records.measure_queue(&directory, cells_per_round)?)))?;
        let (usage, round_millis) =
            self.store.read(|records| Ok((records.get_single(USAGE)?, records.get(ROUND_MILLIS, SINGLE_KEY)?)))?;
        let network = self.network_status.lock().clone();
        let unsent_message_count = counters.unsent_count.saturating_sub(queue.held_message_count);
        Ok(ClientStatus {
            name: self.identity.admission.grant.value.name.clone(),
            id: self.identity.get_id(),
            proxy_address: self.store.read(|records| records.get_single(PROXY_ADDRESS))?,
            inbox_count: counters.inbox_count,
            outbox_count: counters.outbox_count,
            unsent_message_count,
            undelivered_message_count: (unsent_message_count + queue.saved_message_count)
                .max(queue.has_unresolved_erasure.into()),
            held_message_count: queue.held_message_count,
            queued_cell_count: queue.cell_count,
            cells_per_round,
            round_millis,
            is_revoked: self.is_revoked(&directory),
            data_usage: usage.compute_usage(self.store.get_corrected_clock().get_unix_millis()),
            pending_poll_count: backlog.count_waiting_cells(u64::MAX),
            reading_profile,
            forecast,
            expired_cell_count: backlog.count_expired_cells(),
            undecryptable_cell_count: counters.undecryptable_count,
            mailbox: backlog.get_health(),
            directory_length: self.open_directory()?.get_length(),
            network,
        })
    }
}

/// An open client directory. Every method works whether or not [`Client::run`] is active.
#[derive(Clone)]
pub struct Client {
    pub(crate) context: Arc<Context>,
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
        let store = Store::open(&environment, &identity.storage_key, observer.clone())?;
        if has_file(&*environment.disk, RESTORE_MARKER_FILE)? {
            environment.disk.remove_file(RESTORE_MARKER_FILE)?;
        }
        // These fail on a read-only or full disk, where reading must work. The next opening repeats them.
        let _ = (erase_temporary_files(&environment), store.request_file.pad_file(), store.reencrypt_keys());
        let stored_revocation = store.read(|records| records.get_single(IS_REVOKED))?.into();
        let reading_profile = store.read(|records| records.get_single(READING_PROFILE))?.into();
        let (network_status, worker, builder, usage_meter) = Default::default();
        Ok(Self {
            context: Arc::new(Context {
                #[cfg(feature = "lab")]
                interceptor: Default::default(),
                download_disk: DownloadDisk {
                    disk: Arc::new(WriteBackDisk::new(environment.disk.clone())),
                    reserve: store.reserve.clone(),
                },
                environment,
                identity,
                store,
                observer,
                network_status,
                worker,
                builder,
                reading_profile,
                usage_meter,
                stated_revocation: Mutex::default(),
                stored_revocation,
                withdrawal_counts: Mutex::default(),
            }),
        })
    }

    /// Submits and fetches in every round until `shutdown` completes. After an I/O error, such as a full
    /// disk, it reports a problem and retries. It may be cancelled, and called again.
    pub async fn run(&self, shutdown: impl Future<Output = ()> + Send) -> Result<()> {
        run_session(&self.context, shutdown).await
    }

    /// Stores the `host:port` of the SOCKS5 proxy that every later run uses, or removes it.
    pub async fn set_proxy_address(&self, address: Option<String>) -> Result<()> {
        let store_address = move |Context { store, environment, .. }: &Context| {
            let stored = store
                .read(|records| Ok((records.get_single(PROXY_ADDRESS)?, records.get(UNKNOWN_PROXY, SINGLE_KEY)?)))?;
            if stored == (address.clone(), None) {
                return Ok(());
            }
            // A crash during the creation of the database may have left it.
            environment.disk.remove_file(NEW_CLIENT_FILE)?;
            store.update(|records| {
                records.remove(UNKNOWN_PROXY, SINGLE_KEY)?;
                records.insert(PROXY_ADDRESS, SINGLE_KEY, &address)
            })
        };
        self.context.run_blocking(store_address).await
    }

    /// Fails if the store may have lost the user's proxy, until [`Client::set_proxy_address`] is called. A program with
    /// real sockets calls it before [`Client::run`].
    pub async fn check_proxy_setting(&self) -> Result<()> {
        let read_marker = |context: &Context| context.store.read(|records| records.get(UNKNOWN_PROXY, SINGLE_KEY));
        self.context.run_blocking(read_marker).await?.map_or(Ok(()), |()| Err(ClientError::UnknownProxy))
    }

    /// Writes under the storage key of a passphrase change by another process. `key` decrypts the new identity file.
    pub async fn reload_identity(&self, key: Option<Secret>) -> Result<()> {
        let reload_identity = |Context { identity, environment, store, .. }: &Context| {
            identity.load_added_keys(environment, key)?;
            store.reencrypt_keys()
        };
        self.context.run_blocking(reload_identity).await
    }

    /// Returns a backup for [`crate::restore_backup`], which the client's passphrase protects, if it has one.
    pub async fn create_backup(&self) -> Result<Vec<u8>> {
        self.context.run_blocking(crate::backup::create_backup).await
    }

    /// Sets the profile of later fetches, and returns the status. [`ReadingProfile::DISCLOSURE`] says what that reveals.
    pub async fn set_reading_profile(&self, profile: ReadingProfile) -> Result<ClientStatus> {
        let store_profile = move |records: &mut Transaction| records.insert(READING_PROFILE, SINGLE_KEY, &profile);
        // The caller may drop this future, so the blocking call also updates the copy.
        let update_profile = move |context: &Context| {
            // A read after the commit could fail although the profile is stored.
            let status = context.get_status()?;
            let result = context.store.update(store_profile);
            *context.reading_profile.lock() = match result {
                Ok(()) => profile,
                Err(_) => context.store.read(|records| records.get_single(READING_PROFILE))?,
            };
            result.map(|()| ClientStatus { reading_profile: profile, ..status })
        };
        self.context.run_blocking(update_profile).await
    }

    /// Returns the client's state.
    pub async fn get_status(&self) -> Result<ClientStatus> {
        self.context.run_blocking(Context::get_status).await
    }
}
