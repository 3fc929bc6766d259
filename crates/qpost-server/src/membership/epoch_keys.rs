//! This server's epoch keys, and the link keys that it derives from them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use qpost_protocol::codec::DecodeError;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::keys::{ExchangeKey, ExchangeSecret, LinkKey, Secret};
use qpost_protocol::{ClientId, ClientSet, Round, ServerId, SubmissionId};
use qpost_runtime::{Disk, Environment};
use serde::de::DeserializeOwned;

use crate::ServerError;
use crate::ledger::LedgerState;
use crate::storage::{get_file_name, read_record, write_record};

const KEY_VERSION: u8 = 2;
const KEY_DIRECTORY: &str = "epoch-keys/";
/// Each file has a [`LinkKeyRecord`], which replaces an epoch key.
const LINK_KEY_DIRECTORY: &str = "link-keys/";
/// A member's clock can be a round ahead of the block that revokes a client, and it accepts the next round's submissions.
const REVOCATION_MARGIN_ROUNDS: Round = 2;

/// The public half of an epoch key, and the link keys that remain of it.
type LinkKeyRecord = (ExchangeKey, BTreeMap<ClientId, Secret>);

/// Generates an epoch key and fsyncs it.
pub fn store_new_epoch_key(environment: &Environment) -> Result<ExchangeSecret, ServerError> {
    let secret = ExchangeSecret(Secret::generate(&mut environment.entropy.create_rng()));
    write_record(&*environment.disk, &get_file_name(KEY_DIRECTORY, &secret.get_public_key().0), KEY_VERSION, &secret)?;
    Ok(secret)
}

/// Returns whether the private half of `public_key` is on the disk.
pub fn is_epoch_key_stored(environment: &Environment, public_key: &ExchangeKey) -> Result<bool, ServerError> {
    Ok(!environment.disk.list_files(&get_file_name(KEY_DIRECTORY, &public_key.0))?.is_empty())
}

/// One epoch key with a cache of its link keys, or only some link keys once it is restricted.
pub struct EpochKey {
    own_id: ServerId,
    file_name: String,
    secret: Option<ExchangeSecret>,
    link_keys: Mutex<BTreeMap<ClientId, LinkKey>>,
    /// The length of the directory's prefix that [`Self::prepare_link_keys`] has covered.
    prepared_count: AtomicUsize,
}

impl EpochKey {
    /// Returns the link key that opens submission `id`, unless its client was revoked before honest members could save it.
    pub fn get_submission_key(&self, state: &LedgerState, id: SubmissionId) -> Option<LinkKey> {
        let revoked_id = state.find_revoked_client(id.client);
        let revocation_round = revoked_id.and_then(|client| state.revocations.client_rounds.get(&client));
        let is_timely =
            revocation_round.is_some_and(|&round| id.round.saturating_sub(round) <= REVOCATION_MARGIN_ROUNDS);
        self.get_link_key(state, id.client).filter(|_| is_timely || revoked_id.is_none())
    }

    /// Returns the link key that opens a fetch of `client`, unless it is revoked.
    pub fn get_fetch_key(&self, state: &LedgerState, client: ClientId) -> Option<LinkKey> {
        self.get_link_key(state, client).filter(|_| state.find_revoked_client(client).is_none())
    }

    /// Returns the link key with an admitted client, unless it is erased.
    fn get_link_key(&self, state: &LedgerState, client: ClientId) -> Option<LinkKey> {
        let admission = state.directory.find_client(client)?;
        if let Some(key) = self.link_keys.lock().get(&client) {
            return Some(key.clone());
        }
        let key = LinkKey::derive_key(self.secret.as_ref()?, &admission.keys.value.link_key, client, self.own_id);
        self.link_keys.lock().insert(client, key.clone());
        Some(key)
    }

    /// Returns whether [`Self::prepare_link_keys`] has covered the directory of `state`.
    pub fn is_prepared(&self, state: &LedgerState) -> bool {
        self.prepared_count.load(Ordering::Relaxed) >= state.directory.get_length()
    }

    /// Caches the link keys of the next `client_count` clients of the directory.
    pub fn prepare_link_keys(&self, state: &LedgerState, client_count: usize) {
        let admissions = state.directory.iter_admissions();
        for admission in admissions.skip(self.prepared_count.load(Ordering::Relaxed)).take(client_count) {
            self.get_link_key(state, admission.get_id());
            self.prepared_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    fn from_link_keys(own_id: ServerId, file_name: String, secrets: BTreeMap<ClientId, Secret>) -> Self {
        let link_keys = secrets.into_iter().map(|(client, secret)| (client, LinkKey(secret))).collect();
        Self { own_id, file_name, secret: None, link_keys: Mutex::new(link_keys), prepared_count: AtomicUsize::new(0) }
    }
}

/// Reads the key file `name`, and erases it if it is damaged.
fn read_key_file<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> Result<Option<T>, ServerError> {
    match read_record(disk, name, KEY_VERSION) {
        Err(ServerError::UnreadableFile { cause: DecodeError::ChecksumMismatch, .. }) => {
            tracing::warn!(name, "erasing a damaged epoch key");
            Ok(disk.erase_file(name).map(|()| None)?)
        }
        result => result,
    }
}

/// The epoch keys that have not been erased.
pub struct EpochKeys {
    own_id: ServerId,
    environment: Environment,
    keys: Mutex<BTreeMap<ExchangeKey, Arc<EpochKey>>>,
}

impl EpochKeys {
    /// Loads the stored keys. A damaged key counts as lost, and the server announces a new one.
    pub fn open(environment: &Environment, own_id: ServerId) -> Result<Self, ServerError> {
        let keys = Self { own_id, environment: environment.clone(), keys: Mutex::default() };
        let disk = &*environment.disk;
        for name in disk.list_files(KEY_DIRECTORY)? {
            read_key_file(disk, &name)?.into_iter().for_each(|secret| _ = keys.insert_key(secret));
        }
        for name in disk.list_files(LINK_KEY_DIRECTORY)? {
            let Some((public_key, secrets)) = read_key_file::<LinkKeyRecord>(disk, &name)? else { continue };
            // A crash during a restriction leaves two files, of which each has the needed keys.
            let replaced =
                keys.keys.lock().insert(public_key, Arc::new(EpochKey::from_link_keys(own_id, name, secrets)));
            replaced.into_iter().try_for_each(|key| disk.erase_file(&key.file_name))?;
        }
        Ok(keys)
    }

    fn insert_key(&self, secret: ExchangeSecret) -> ExchangeKey {
        let public_key = secret.get_public_key();
        let file_name = get_file_name(KEY_DIRECTORY, &public_key.0);
        let key = EpochKey {
            own_id: self.own_id,
            file_name,
            secret: Some(secret),
            link_keys: Mutex::default(),
            prepared_count: AtomicUsize::new(0),
        };
        self.keys.lock().insert(public_key, Arc::new(key));
        public_key
    }

    /// Generates and fsyncs a key.
    pub async fn create_key(&self) -> Result<ExchangeKey, ServerError> {
        let environment = self.environment.clone();
        Ok(self.insert_key(self.environment.run_blocking(move || store_new_epoch_key(&environment)).await?))
    }

    /// Returns whether this server has the private half of `public_key`.
    pub fn contains_key(&self, public_key: &ExchangeKey) -> bool {
        self.keys.lock().get(public_key).is_some_and(|key| key.secret.is_some())
    }

    /// Returns the public halves of all keys, including the restricted ones.
    pub fn list_public_keys(&self) -> Vec<ExchangeKey> {
        self.keys.lock().keys().copied().collect()
    }

    pub fn find_key(&self, public_key: &ExchangeKey) -> Option<Arc<EpochKey>> {
        self.keys.lock().get(public_key).cloned()
    }

    /// Returns this server's index among the key holders of `epoch` and its key, if it still has it.
    pub fn find_epoch_key(&self, epoch: &Epoch) -> Option<(usize, Arc<EpochKey>)> {
        let holder_index = epoch.find_holder_index(self.own_id)?;
        Some((holder_index, self.find_key(&epoch.holders[holder_index].epoch_key)?))
    }

    /// Returns the clients whose link keys of `public_key` this server has or can derive.
    pub fn list_clients(&self, public_key: &ExchangeKey, state: &LedgerState) -> Vec<ClientId> {
        match self.keys.lock().get(public_key) {
            Some(key) if key.secret.is_none() => key.link_keys.lock().keys().copied().collect(),
            Some(_) => state.directory.iter_admissions().map(|client| client.get_id()).collect(),
            None => Vec::new(),
        }
    }

    /// Fsyncs the link keys of `public_key` with `clients`, and then erases its private half and all other link keys.
    pub async fn restrict_key(
        &self,
        public_key: &ExchangeKey,
        state: &LedgerState,
        clients: &ClientSet,
    ) -> Result<(), ServerError> {
        let Some(key) = self.find_key(public_key) else { return Ok(()) };
        let secrets = clients.iter().filter_map(|client| Some((client, key.get_link_key(state, client)?.0)));
        let record: LinkKeyRecord = (*public_key, secrets.collect());
        if key.secret.is_none() && record.1.len() == key.link_keys.lock().len() {
            return Ok(());
        }
        // The number of keys falls with each restriction, so the new file replaces none that is not overwritten.
        let name = format!("{}-{}", get_file_name(LINK_KEY_DIRECTORY, &public_key.0), record.1.len());
        let (disk, own_id) = (self.environment.disk.clone(), self.own_id);
        let write = move || {
            write_record(&*disk, &name, KEY_VERSION, &record).map(|()| EpochKey::from_link_keys(own_id, name, record.1))
        };
        let restricted = self.environment.run_blocking(write).await?;
        // If the epoch has closed meanwhile, the next `erase_other_keys` removes the key again.
        self.keys.lock().insert(*public_key, Arc::new(restricted));
        self.erase_key_file(&key).await
    }

    async fn erase_key_file(&self, key: &EpochKey) -> Result<(), ServerError> {
        let (disk, name) = (self.environment.disk.clone(), key.file_name.clone());
        Ok(self.environment.run_blocking(move || disk.erase_file(&name)).await?)
    }

    /// Overwrites and removes every key that is not in `needed`.
    pub async fn erase_other_keys(&self, needed: &[ExchangeKey]) -> Result<(), ServerError> {
        let obsolete: Vec<_> = self.keys.lock().extract_if(.., |key, _| !needed.contains(key)).collect();
        for (_, key) in obsolete {
            self.erase_key_file(&key).await?;
        }
        Ok(())
    }
}
