//! This server's epoch keys, and the link keys that it derives from them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::keys::{ExchangeKey, ExchangeSecret, LinkKey, Secret};
use qpost_protocol::{ClientId, ClientSet, Round, ServerId, SubmissionId};
use qpost_runtime::Environment;

use super::escrow::{Escrow, ReceivedMasks, derive_mask, get_escrow_quorum};
use super::key_files::{KeyContent, KeyFile, read_key_files, store_new_key_file};
use crate::ServerError;
use crate::ledger::{LedgerState, Rules};

/// A member's clock can be a round ahead of the block that revokes a client, and it accepts the next round's submissions.
const REVOCATION_MARGIN_ROUNDS: Round = 2;

/// One epoch key with a cache of its link keys, or only some link keys once it is restricted.
pub struct EpochKey {
    own_id: ServerId,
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

    fn from_content(own_id: ServerId, content: KeyContent) -> Arc<Self> {
        let (secret, secrets) = match content {
            KeyContent::Whole(secret) => (Some(secret), BTreeMap::new()),
            KeyContent::Restricted(secrets) => (None, secrets),
        };
        let link_keys = Mutex::new(secrets.into_iter().map(|(client, secret)| (client, LinkKey(secret))).collect());
        Arc::new(Self { own_id, secret, link_keys, prepared_count: AtomicUsize::new(0) })
    }
}

enum KeyAccess {
    /// `file_secret` is the secret of the file's escrow.
    Unlocked { key: Arc<EpochKey>, file_secret: Option<Secret> },
    /// An earlier process has encrypted the key, and too few masks have arrived. It is neither usable nor lost.
    Locked(ReceivedMasks),
}

struct StoredKey {
    file_name: String,
    file: KeyFile,
    access: KeyAccess,
}

impl StoredKey {
    fn from_file(own_id: ServerId, (file_name, file): (String, KeyFile)) -> Self {
        let access = match &file.escrow {
            Some(escrow) => KeyAccess::Locked(escrow.list_own_masks(own_id)),
            None => {
                KeyAccess::Unlocked { key: EpochKey::from_content(own_id, file.content.clone()), file_secret: None }
            }
        };
        let mut stored = Self { file_name, file, access };
        stored.try_unlock(own_id);
        stored
    }

    fn try_unlock(&mut self, own_id: ServerId) {
        if let (KeyAccess::Locked(received), Some(escrow)) = (&self.access, &self.file.escrow)
            && let Some(file_secret) = escrow.recover_secret(received)
        {
            let key = EpochKey::from_content(own_id, self.file.content.apply_key_stream(&file_secret));
            self.access = KeyAccess::Unlocked { key, file_secret: Some(file_secret) };
        }
    }

    fn find_unlocked_key(&self) -> Option<Arc<EpochKey>> {
        match &self.access {
            KeyAccess::Unlocked { key, .. } => Some(key.clone()),
            KeyAccess::Locked(_) => None,
        }
    }

    fn find_plain_secret(&self) -> Option<&ExchangeSecret> {
        match (&self.file.content, &self.file.escrow) {
            (KeyContent::Whole(secret), None) => Some(secret),
            _ => None,
        }
    }

    /// A restart from an earlier state can give an encrypted key to a further epoch, whose key holders could not unlock it.
    fn is_usable_in(&self, epoch: &Epoch) -> bool {
        self.file.escrow.as_ref().is_none_or(|escrow| escrow.contains_epoch(epoch.number))
    }
}

/// The epoch keys that have not been erased.
pub struct EpochKeys {
    own_id: ServerId,
    environment: Environment,
    keys: Mutex<BTreeMap<ExchangeKey, StoredKey>>,
    /// The masks of the keys without an escrow, by key, epoch and owner, so that repeated requests cost no key exchange.
    derived_masks: Mutex<BTreeMap<(ExchangeKey, u64, ServerId), Secret>>,
    /// Held during the rewrite of a file.
    rewrite_lock: tokio::sync::Mutex<()>,
    /// The first epoch that this process has seen as the current one under the rules of version 5. The key holders of an earlier
    /// one may have restricted their keys under an earlier release, which kept no masks.
    first_escrow_epoch: OnceLock<u64>,
}

impl EpochKeys {
    /// Loads the stored keys. A damaged key counts as lost, and the server announces a new one.
    pub fn open(environment: &Environment, own_id: ServerId) -> Result<Self, ServerError> {
        let files = read_key_files(&*environment.disk)?.into_iter();
        let keys = Mutex::new(files.map(|file| (file.1.public_key, StoredKey::from_file(own_id, file))).collect());
        let (derived_masks, rewrite_lock, first_escrow_epoch) = Default::default();
        Ok(Self { own_id, environment: environment.clone(), keys, derived_masks, rewrite_lock, first_escrow_epoch })
    }

    /// Generates and fsyncs a key.
    pub async fn create_key(&self) -> Result<ExchangeKey, ServerError> {
        let environment = self.environment.clone();
        let file = self.environment.run_blocking(move || store_new_key_file(&environment)).await?;
        let public_key = file.1.public_key;
        self.keys.lock().insert(public_key, StoredKey::from_file(self.own_id, file));
        Ok(public_key)
    }

    /// Returns whether this server can use the private half of `public_key`.
    pub fn contains_key(&self, public_key: &ExchangeKey) -> bool {
        self.find_key(public_key).is_some_and(|key| key.secret.is_some())
    }

    /// Returns whether the private half of `public_key` is stored without encryption, so that any later epoch can use it.
    pub fn contains_plain_key(&self, public_key: &ExchangeKey) -> bool {
        self.keys.lock().get(public_key).is_some_and(|stored| stored.find_plain_secret().is_some())
    }

    fn find_own_public_key(&self, epoch: &Epoch) -> Option<ExchangeKey> {
        Some(epoch.holders[epoch.find_holder_index(self.own_id)?].epoch_key)
    }

    /// Returns whether this server is a key holder of `epoch` and stores its whole key, which may be locked.
    pub fn is_key_stored(&self, epoch: &Epoch) -> bool {
        let is_whole = |key: &StoredKey| key.is_usable_in(epoch) && matches!(key.file.content, KeyContent::Whole(_));
        self.find_own_public_key(epoch)
            .is_some_and(|public_key| self.keys.lock().get(&public_key).is_some_and(is_whole))
    }

    /// Returns the public halves of all keys, including the restricted and the locked ones.
    pub fn list_public_keys(&self) -> Vec<ExchangeKey> {
        self.keys.lock().keys().copied().collect()
    }

    pub fn find_key(&self, public_key: &ExchangeKey) -> Option<Arc<EpochKey>> {
        self.keys.lock().get(public_key)?.find_unlocked_key()
    }

    /// Returns this server's index among the key holders of `epoch` and its key, if it still has it and it is unlocked.
    pub fn find_epoch_key(&self, epoch: &Epoch) -> Option<(usize, Arc<EpochKey>)> {
        let (holder_index, keys) = (epoch.find_holder_index(self.own_id)?, self.keys.lock());
        let stored = keys.get(&epoch.holders[holder_index].epoch_key).filter(|stored| stored.is_usable_in(epoch))?;
        Some((holder_index, stored.find_unlocked_key()?))
    }

    /// Returns the clients whose link keys of `public_key` this server has or can derive.
    pub fn list_clients(&self, public_key: &ExchangeKey, state: &LedgerState) -> Vec<ClientId> {
        match self.find_key(public_key) {
            Some(key) if key.secret.is_none() => key.link_keys.lock().keys().copied().collect(),
            Some(_) => state.directory.iter_admissions().map(|client| client.get_id()).collect(),
            None => Vec::new(),
        }
    }

    /// Returns the mask that the member `owner` needs for its key of the epoch `number`, while that is open in `state`.
    pub(super) fn find_mask(&self, state: &LedgerState, number: u64, owner: ServerId) -> Option<Secret> {
        let epoch = state.find_open_epoch(number)?;
        let holder = &epoch.holders[epoch.find_holder_index(owner)?];
        // A successor in an operator's slot has the same identifier.
        state
            .members
            .get(&owner)
            .filter(|member| member.get_endpoint().transport_key == holder.endpoint.transport_key)?;
        let keys = self.keys.lock();
        let stored = keys.get(&self.find_own_public_key(epoch)?)?;
        match &stored.file.escrow {
            Some(escrow) => escrow.find_outgoing_mask(number, owner).cloned(),
            None => {
                let (secret, mut masks) = (stored.find_plain_secret()?, self.derived_masks.lock());
                let entry = masks.entry((stored.file.public_key, number, owner));
                Some(entry.or_insert_with(|| derive_mask(secret, holder, number, self.own_id, owner)).clone())
            }
        }
    }

    /// Returns the epoch and the sender of each mask that a locked key lacks.
    pub(super) fn list_missing_masks(&self) -> Vec<(u64, ServerId)> {
        let mut missing = Vec::new();
        for stored in self.keys.lock().values() {
            if let (KeyAccess::Locked(received), Some(escrow)) = (&stored.access, &stored.file.escrow) {
                let is_missing =
                    |(epoch, sender): &_| received.get(epoch).is_none_or(|masks| !masks.contains_key(sender));
                missing.extend(escrow.iter_holders().filter(is_missing));
            }
        }
        missing
    }

    /// Records the `mask` of `sender` for a locked key of `epoch`, and unlocks that key if the masks are a quorum.
    pub(super) fn add_mask(&self, epoch: u64, sender: ServerId, mask: Secret) {
        for stored in self.keys.lock().values_mut() {
            if let (KeyAccess::Locked(received), Some(escrow)) = (&mut stored.access, &stored.file.escrow) {
                escrow.add_mask(received, epoch, sender, mask.clone());
                stored.try_unlock(self.own_id);
            }
        }
    }

    /// Returns each open epoch that uses `public_key`, with the quorum of its escrow. A quorum of 1 needs no other server.
    fn list_escrow_epochs(&self, public_key: &ExchangeKey, state: &LedgerState) -> Vec<(Arc<Epoch>, usize)> {
        let epochs = state.iter_open_epochs().filter(|epoch| self.find_own_public_key(epoch) == Some(*public_key));
        let has_masks = |epoch: &Epoch| self.first_escrow_epoch.get().is_some_and(|&first| first <= epoch.number);
        epochs.map(|epoch| (epoch.clone(), if has_masks(epoch) { get_escrow_quorum(epoch) } else { 1 })).collect()
    }

    /// Encrypts the file of each key that an open epoch of `state` uses, and that no later one can use.
    pub(super) async fn encrypt_keys(&self, state: &LedgerState) -> Result<(), ServerError> {
        if state.rules >= Rules::V5 {
            self.first_escrow_epoch.get_or_init(|| state.epoch.number);
        }
        let (_guard, announced_key) =
            (self.rewrite_lock.lock().await, state.members.get(&self.own_id).map(|member| member.epoch_key));
        for public_key in self.list_public_keys().into_iter().filter(|&key| Some(key) != announced_key) {
            let secret = self.keys.lock().get(&public_key).and_then(|stored| stored.find_plain_secret().cloned());
            let Some(secret) = secret else { continue };
            let epochs = self.list_escrow_epochs(&public_key, state);
            if !epochs.is_empty() && epochs.iter().all(|&(_, quorum)| quorum > 1) {
                self.rewrite_key(public_key, KeyContent::Whole(secret), epochs).await?;
            }
        }
        Ok(())
    }

    /// Fsyncs the link keys of `public_key` with `clients`, and then erases its private half and all other link keys.
    pub async fn restrict_key(
        &self,
        public_key: &ExchangeKey,
        state: &LedgerState,
        clients: &ClientSet,
    ) -> Result<(), ServerError> {
        let _guard = self.rewrite_lock.lock().await;
        let Some(key) = self.find_key(public_key) else { return Ok(()) };
        let secrets = clients.iter().filter_map(|client| Some((client, key.get_link_key(state, client)?.0)));
        let secrets = BTreeMap::from_iter(secrets);
        if key.secret.is_none() && secrets.len() == key.link_keys.lock().len() {
            return Ok(());
        }
        self.rewrite_key(*public_key, KeyContent::Restricted(secrets), self.list_escrow_epochs(public_key, state)).await
    }

    /// Replaces the unlocked key `public_key` by `content`. A whole key without an escrow gets one for `epochs`.
    async fn rewrite_key(
        &self,
        public_key: ExchangeKey,
        content: KeyContent,
        epochs: Vec<(Arc<Epoch>, usize)>,
    ) -> Result<(), ServerError> {
        let (own_id, environment) = (self.own_id, self.environment.clone());
        let (old_name, old_key, escrow) = match self.keys.lock().get(&public_key) {
            Some(StoredKey { file_name, file, access: KeyAccess::Unlocked { key, file_secret } }) => {
                (file_name.clone(), key.clone(), file.escrow.clone().zip(file_secret.clone()))
            }
            _ => return Ok(()),
        };
        let write = move || {
            let share_secret = |secret| {
                let epochs = Vec::from_iter(epochs.iter().map(|(epoch, quorum)| (&**epoch, *quorum)));
                Escrow::share_new_secret((own_id, secret), &epochs)
            };
            let (escrow, file_secret) = escrow.or_else(|| old_key.secret.as_ref().map(share_secret)).unzip();
            let stored_content =
                file_secret.as_ref().map_or(content.clone(), |secret| content.apply_key_stream(secret));
            let file = KeyFile { public_key, content: stored_content, escrow };
            // A whole key keeps its cache.
            let key =
                if let KeyContent::Whole(_) = content { old_key } else { EpochKey::from_content(own_id, content) };
            let file_name = file.write_file(&*environment.disk)?;
            Ok::<_, ServerError>(StoredKey { file_name, file, access: KeyAccess::Unlocked { key, file_secret } })
        };
        let stored = self.environment.run_blocking(write).await?;
        // If the epoch has closed meanwhile, the next `erase_other_keys` removes the key again.
        self.keys.lock().insert(public_key, stored);
        self.erase_key_file(old_name).await
    }

    async fn erase_key_file(&self, name: String) -> Result<(), ServerError> {
        let disk = self.environment.disk.clone();
        Ok(self.environment.run_blocking(move || disk.erase_file(&name)).await?)
    }

    /// Overwrites and removes every key that is not in `needed`.
    pub async fn erase_other_keys(&self, needed: &[ExchangeKey]) -> Result<(), ServerError> {
        let obsolete: Vec<_> = self.keys.lock().extract_if(.., |key, _| !needed.contains(key)).collect();
        self.derived_masks.lock().retain(|(key, ..), _| needed.contains(key));
        for (_, stored) in obsolete {
            self.erase_key_file(stored.file_name).await?;
        }
        Ok(())
    }
}
