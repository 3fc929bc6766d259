//! This server's epoch keys, and the link keys that it derives from them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use qpost_protocol::codec::DecodeError;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::keys::{ExchangeKey, ExchangeSecret, LinkKey, Secret};
use qpost_protocol::{ClientId, ServerId};
use qpost_runtime::Environment;

use crate::ServerError;
use crate::ledger::LedgerState;
use crate::storage::{get_file_name, read_record, write_record};

const KEY_DIRECTORY: &str = "epoch-keys/";

/// Generates an epoch key and fsyncs it.
pub fn store_new_epoch_key(environment: &Environment) -> Result<ExchangeSecret, ServerError> {
    let secret = ExchangeSecret(Secret::generate(&mut environment.entropy.create_rng()));
    write_record(&*environment.disk, &get_file_name(KEY_DIRECTORY, &secret.get_public_key().0), &secret)?;
    Ok(secret)
}

/// Returns whether the private half of `public_key` is on the disk.
pub fn is_epoch_key_stored(environment: &Environment, public_key: &ExchangeKey) -> Result<bool, ServerError> {
    Ok(!environment.disk.list_files(&get_file_name(KEY_DIRECTORY, &public_key.0))?.is_empty())
}

/// One epoch key, with a cache of its link keys.
pub struct EpochKey {
    own_id: ServerId,
    secret: ExchangeSecret,
    link_keys: Mutex<BTreeMap<ClientId, LinkKey>>,
    /// The length of the directory's prefix that [`Self::prepare_link_keys`] has covered.
    prepared_count: AtomicUsize,
}

impl EpochKey {
    /// Returns the link key with an admitted client that is not revoked.
    pub fn get_link_key(&self, state: &LedgerState, client: ClientId) -> Option<LinkKey> {
        let admission = state.directory.find_client(client).filter(|_| !state.revoked_clients.contains(client))?;
        if let Some(key) = self.link_keys.lock().get(&client) {
            return Some(key.clone());
        }
        let key = LinkKey::derive_key(&self.secret, &admission.keys.value.link_key, client, self.own_id);
        self.link_keys.lock().insert(client, key.clone());
        Some(key)
    }

    /// Returns whether [`Self::prepare_link_keys`] has covered the directory of `state`.
    pub fn is_prepared(&self, state: &LedgerState) -> bool {
        self.prepared_count.load(Ordering::Relaxed) >= state.directory.get_admissions().len()
    }

    /// Caches the link keys of the next `client_count` clients of the directory.
    pub fn prepare_link_keys(&self, state: &LedgerState, client_count: usize) {
        let admissions = state.directory.get_admissions();
        for admission in admissions.iter().skip(self.prepared_count.load(Ordering::Relaxed)).take(client_count) {
            self.get_link_key(state, admission.get_id());
            self.prepared_count.fetch_add(1, Ordering::Relaxed);
        }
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
        for name in environment.disk.list_files(KEY_DIRECTORY)? {
            match read_record(&*environment.disk, &name) {
                Ok(secret) => secret.into_iter().for_each(|secret| _ = keys.insert_key(secret)),
                Err(ServerError::UnreadableFile { cause: DecodeError::ChecksumMismatch, .. }) => {
                    tracing::warn!(name, "erasing a damaged epoch key");
                    environment.disk.erase_file(&name)?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(keys)
    }

    fn insert_key(&self, secret: ExchangeSecret) -> ExchangeKey {
        let public_key = secret.get_public_key();
        let key =
            EpochKey { own_id: self.own_id, secret, link_keys: Mutex::default(), prepared_count: AtomicUsize::new(0) };
        self.keys.lock().insert(public_key, Arc::new(key));
        public_key
    }

    /// Generates and fsyncs a key.
    pub async fn create_key(&self) -> Result<ExchangeKey, ServerError> {
        let environment = self.environment.clone();
        Ok(self.insert_key(self.environment.run_blocking(move || store_new_epoch_key(&environment)).await?))
    }

    pub fn contains_key(&self, public_key: &ExchangeKey) -> bool {
        self.keys.lock().contains_key(public_key)
    }

    pub fn find_key(&self, public_key: &ExchangeKey) -> Option<Arc<EpochKey>> {
        self.keys.lock().get(public_key).cloned()
    }

    /// Returns this server's index among the key holders of `epoch` and its key, if it still has it.
    pub fn find_epoch_key(&self, epoch: &Epoch) -> Option<(usize, Arc<EpochKey>)> {
        let holder_index = epoch.find_holder_index(self.own_id)?;
        Some((holder_index, self.find_key(&epoch.holders[holder_index].epoch_key)?))
    }

    /// Overwrites and removes every key that is not in `needed`.
    pub async fn erase_other_keys(&self, needed: &[ExchangeKey]) -> Result<(), ServerError> {
        let obsolete: Vec<_> = self.keys.lock().extract_if(.., |key, _| !needed.contains(key)).collect();
        for (public_key, _) in obsolete {
            let (disk, name) = (self.environment.disk.clone(), get_file_name(KEY_DIRECTORY, &public_key.0));
            self.environment.run_blocking(move || disk.erase_file(&name)).await?;
        }
        Ok(())
    }
}
