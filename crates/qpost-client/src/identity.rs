//! The client's keys, and the small files beside its database.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_protocol::admission::{ClientAdmission, ClientKeys, Endpoint, Invitation};
use qpost_protocol::chain::Checkpoint;
use qpost_protocol::codec::{decode_record, encode, encode_record, hash_value};
use qpost_protocol::keys::{IdentitySeed, NetworkId, Secret};
use qpost_protocol::{ClientId, Digest};
use qpost_runtime::{Environment, File};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::envelope::MessageSecret;
use crate::error::{ClientError, Result};
use crate::key_ring::KeyRing;
use crate::mailboxes::derive_mailbox_keys;
use crate::passphrase::{Passphrase, Protected};
use crate::store::{DATABASE_FILE, NEW_CLIENT_FILE, has_file};

/// The file that holds the client's private keys and admission.
pub const IDENTITY_FILE: &str = "identity.key";
/// The file that holds the servers that the user has added, newest first.
pub const BOOTSTRAP_FILE: &str = "bootstrap.bin";
/// The file that holds the accepted epoch, and the latest verified signer set.
pub(crate) const EPOCH_FILE: &str = "epoch.bin";
/// An empty file that marks the store beside it as the incomplete output of a restore.
pub(crate) const RESTORE_MARKER_FILE: &str = "incomplete-restore";
const MAX_BOOTSTRAP_SERVERS: usize = 16;
const FILE_VERSION: u8 = 2;
/// Its lock guards the replacement of [`IDENTITY_FILE`], for which the store need not be open.
const IDENTITY_LOCK_FILE: &str = "identity.lock";
/// An encrypted identity is padded to a multiple of this, which exceeds 255 mailboxes with the longest name.
const PADDED_IDENTITY_BYTES: usize = 128 << 10;

/// The decrypted content of [`IDENTITY_FILE`].
#[derive(Serialize, Deserialize)]
pub struct Identity {
    pub(crate) network: NetworkId,
    pub(crate) seed: IdentitySeed,
    /// The root of the keys of the store and of backups. The added keys are encoded last.
    pub(crate) storage_key: KeyRing,
    pub(crate) admission: ClientAdmission,
    pub(crate) min_threshold: usize,
    /// The link from which the client follows the chain of signer sets.
    pub(crate) checkpoint: Option<Checkpoint>,
    pub(crate) bootstrap: Vec<Endpoint>,
    /// The further mailboxes. They are encoded after the other fields.
    #[serde(skip)]
    extra_admissions: Vec<ClientAdmission>,
    /// Identifies the content that this process has read or written, which has the newest storage key.
    #[serde(skip)]
    file_digest: Mutex<Digest>,
}

impl Identity {
    /// Reads the identity, and calls `get_passphrase` if it is encrypted. Blocks.
    pub fn unlock(environment: &Environment, get_passphrase: impl FnOnce() -> Result<Passphrase>) -> Result<Self> {
        Self::decrypt(read_protected_identity(environment)?, get_passphrase)
    }

    /// Like [`Self::unlock`], but also pads an encrypted identity that a release up to 0.2.0 wrote. The old file is
    /// erased unless it `has_other_links`.
    pub(crate) fn unlock_and_pad(
        environment: &Environment,
        has_other_links: bool,
        get_passphrase: impl FnOnce() -> Result<Passphrase>,
    ) -> Result<Self> {
        let (content, mut passphrase) = (read_identity_bytes(environment)?, None);
        let identity = Self::unlock(environment, || Ok(passphrase.insert(get_passphrase()?).clone()))?;
        let rewrite_identity = || {
            let _lock = lock_identity(environment)?;
            // Another process may have changed the passphrase.
            match read_identity_bytes(environment)? == content {
                true if has_other_links => identity.write(environment, passphrase.as_ref()),
                true => replace_and_erase_identity(environment, &identity, passphrase.as_ref(), None),
                false => Ok(()),
            }
        };
        if passphrase.is_some()
            && content.len() < PADDED_IDENTITY_BYTES
            && let Err(error) = rewrite_identity()
        {
            tracing::warn!("cannot pad {IDENTITY_FILE} before the next start: {error}");
        }
        Ok(identity)
    }

    /// Returns whether the identity in `environment` has a passphrase.
    pub fn is_encrypted(environment: &Environment) -> Result<bool> {
        Ok(matches!(read_protected_identity(environment)?, Protected::Encrypted { .. }))
    }

    pub(crate) fn decrypt(protected: Protected, get_passphrase: impl FnOnce() -> Result<Passphrase>) -> Result<Self> {
        let file_digest = compute_file_digest(&protected).into();
        Ok(Self { file_digest, ..Self::decode_plaintext(&protected.decrypt(get_passphrase)?)? })
    }

    /// Fails if another process has rewritten the file, because the store may then be under a key that `self` lacks.
    pub(crate) fn refuse_changed_file(&self, environment: &Environment) -> Result<()> {
        if read_protected_identity(environment).is_ok_and(|file| !self.is_current_file(&file)) {
            let message = format!("{IDENTITY_FILE} has changed meanwhile, as by a new passphrase; repeat the command");
            return Err(io::Error::other(message).into());
        }
        Ok(())
    }

    /// Returns whether `file` is known to have the newest storage key.
    pub(crate) fn is_current_file(&self, file: &Protected) -> bool {
        compute_file_digest(file) == *self.file_digest.lock()
    }

    /// Adopts the storage keys that another process has added to the file, which `key` decrypts.
    pub(crate) fn load_added_keys(&self, environment: &Environment, key: Option<Secret>) -> Result<()> {
        let file = read_protected_identity(environment)?;
        let file_digest = compute_file_digest(&file);
        let stored = Self::decode_plaintext(&file.decrypt_with_key(key)?)?;
        self.storage_key.add_keys(stored.storage_key.list_added_keys());
        if stored.storage_key.derive_newest_key().expose_bytes() == self.storage_key.derive_newest_key().expose_bytes()
        {
            *self.file_digest.lock() = file_digest;
        }
        Ok(())
    }

    fn decode_plaintext(plaintext: &[u8]) -> Result<Self> {
        let decode_identity = || {
            let (identity, rest) = postcard::take_from_bytes::<Self>(plaintext)?;
            // Releases up to 0.2.0 omit an empty list, and have no added keys. Padding may follow the lists.
            let (extra_admissions, rest) = take_optional_list(rest)?;
            identity.storage_key.add_keys(take_optional_list(rest)?.0);
            postcard::Result::Ok(Self { extra_admissions, ..identity })
        };
        decode_identity().map_err(|error| ClientError::Damaged { name: IDENTITY_FILE, cause: error.into() })
    }

    /// Iterates over the admission of each mailbox. The first is the client's own.
    pub fn iter_admissions(&self) -> impl Iterator<Item = &ClientAdmission> {
        std::iter::once(&self.admission).chain(&self.extra_admissions)
    }

    pub(crate) fn write(&self, environment: &Environment, passphrase: Option<&Passphrase>) -> Result<()> {
        self.write_with_key(environment, passphrase, None)
    }

    /// Also stores `new_key`, and then makes it the newest storage key.
    fn write_with_key(
        &self,
        environment: &Environment,
        passphrase: Option<&Passphrase>,
        new_key: Option<Secret>,
    ) -> Result<()> {
        let added_keys = Vec::from_iter(self.storage_key.list_added_keys().into_iter().chain(new_key));
        let mut plaintext = Zeroizing::new(encode(&(self, &self.extra_admissions, &added_keys)));
        if passphrase.is_some() {
            // The length would identify the client, because names and mailbox counts are public.
            let padded_length = plaintext.len().next_multiple_of(PADDED_IDENTITY_BYTES);
            plaintext.resize(padded_length, 0);
        }
        let protected = Protected::new(&plaintext, passphrase, &mut environment.entropy.create_rng())?;
        write_record_file(environment, IDENTITY_FILE, &protected)?;
        *self.file_digest.lock() = compute_file_digest(&protected);
        self.storage_key.add_keys(added_keys);
        Ok(())
    }

    pub(crate) fn get_id(&self) -> ClientId {
        self.admission.get_id()
    }

    pub(crate) fn derive_message_secret(&self) -> MessageSecret {
        MessageSecret::derive(&self.seed, self.network, self.get_id())
    }
}

fn take_optional_list<T: DeserializeOwned>(bytes: &[u8]) -> postcard::Result<(Vec<T>, &[u8])> {
    if bytes.is_empty() { Ok((Vec::new(), bytes)) } else { postcard::take_from_bytes(bytes) }
}

fn compute_file_digest(protected: &Protected) -> Digest {
    hash_value("identity file", protected)
}

pub(crate) fn read_protected_identity(environment: &Environment) -> Result<Protected> {
    read_record_file(environment, IDENTITY_FILE)?.ok_or(ClientError::NotInitialized)
}

/// Calls [`init_protected_client`] without a passphrase. Whoever can read the files can read everything.
pub fn init_client(environment: &Environment, invitation: &Invitation<ClientId>) -> Result<ClientAdmission> {
    init_protected_client(environment, invitation, || Ok(None))
}

/// Refuses a directory with an identity, or with a complete store, which only its own identity can decrypt.
pub(crate) fn refuse_existing_client(environment: &Environment) -> Result<()> {
    let disk = &*environment.disk;
    if has_file(disk, IDENTITY_FILE)? || (has_file(disk, DATABASE_FILE)? && !has_file(disk, RESTORE_MARKER_FILE)?) {
        return Err(ClientError::AlreadyInitialized);
    }
    Ok(())
}

/// Generates a client's keys, binds them to `invitation`, and stores them under the passphrase that
/// `choose_passphrase` returns.
pub fn init_protected_client(
    environment: &Environment,
    invitation: &Invitation<ClientId>,
    choose_passphrase: impl FnOnce() -> Result<Option<Passphrase>>,
) -> Result<ClientAdmission> {
    refuse_existing_client(environment)?;
    if has_file(&*environment.disk, RESTORE_MARKER_FILE)? {
        return Err(ClientError::AlreadyInitialized);
    }
    let network = invitation.network;
    let mut rng = environment.entropy.create_rng();
    let seed = IdentitySeed(Secret::generate(&mut rng));
    let admission = invitation.admit_keys(ClientKeys {
        transport_key: seed.get_transport_secret().get_public_key(),
        link_key: seed.get_link_secret().get_public_key(),
        message_key: MessageSecret::derive(&seed, network, invitation.grant.value.id).get_public_key(),
    });
    let mailbox = invitation.admit_keys(derive_mailbox_keys(&admission));
    let extra_admissions = Vec::from_iter(
        invitation.extra_grants.iter().map(|grant| ClientAdmission { grant: grant.clone(), ..mailbox.clone() }),
    );
    if !extra_admissions.iter().chain([&admission]).all(|admission| admission.is_authentic(network)) {
        return Err(ClientError::InvalidInvitation);
    }
    let (min_threshold, checkpoint, bootstrap) =
        (invitation.min_threshold, invitation.checkpoint, invitation.bootstrap.clone());
    let (storage_key, file_digest) = (Secret::generate(&mut rng).into(), Mutex::default());
    let identity = Identity {
        network,
        seed,
        storage_key,
        admission,
        min_threshold,
        checkpoint,
        bootstrap,
        extra_admissions,
        file_digest,
    };
    let passphrase = choose_passphrase()?;
    environment.disk.replace_file(NEW_CLIENT_FILE, &[])?;
    identity.write(environment, passphrase.as_ref())?;
    Ok(identity.admission)
}

/// Encrypts `identity` under `passphrase`, or removes the passphrase, and adds a storage key. It is atomic.
///
/// A daemon may be running, and uses the new key after [`crate::Client::reload_identity`].
pub fn change_passphrase(
    environment: &Environment,
    identity: &Identity,
    passphrase: Option<&Passphrase>,
) -> Result<()> {
    let _lock = lock_identity(environment)?;
    identity.refuse_changed_file(environment)?;
    let new_key = Secret::generate(&mut environment.entropy.create_rng());
    replace_and_erase_identity(environment, identity, passphrase, Some(new_key))
}

fn replace_and_erase_identity(
    environment: &Environment,
    identity: &Identity,
    passphrase: Option<&Passphrase>,
    new_key: Option<Secret>,
) -> Result<()> {
    let (old_file, old_content) = (environment.disk.open_file(IDENTITY_FILE)?, read_identity_bytes(environment)?);
    // A file that cannot be erased fails before any change.
    old_file.write_at(0, &[])?;
    let result = identity.write_with_key(environment, passphrase, new_key).and_then(|()| {
        old_file.write_at(0, &vec![0; old_content.len()])?;
        Ok(old_file.sync()?)
    });
    result.map_err(|error| match read_identity_bytes(environment) {
        Ok(content) if content == old_content => error,
        _ => ClientError::IncompletePassphraseChange(error.into()),
    })
}

/// Like [`change_passphrase`], but keeps the content of the old file, which has another name.
pub(crate) fn change_linked_passphrase(
    environment: &Environment,
    identity: &Identity,
    passphrase: Option<&Passphrase>,
) -> Result<()> {
    let lock = lock_identity(environment)?;
    // The copy has no other name, so it may be erased.
    environment.disk.replace_file(IDENTITY_FILE, &read_identity_bytes(environment)?)?;
    drop(lock);
    change_passphrase(environment, identity, passphrase)
}

fn read_identity_bytes(environment: &Environment) -> Result<Zeroizing<Vec<u8>>> {
    environment.disk.read_file(IDENTITY_FILE)?.map(Zeroizing::new).ok_or(ClientError::NotInitialized)
}

fn lock_identity(environment: &Environment) -> io::Result<Arc<dyn File>> {
    let file = environment.disk.open_file(IDENTITY_LOCK_FILE)?;
    file.try_lock().map(|()| file)
}

/// Erases the copies, also of the identity, that a crash has left. The caller must have the store open.
pub(crate) fn erase_temporary_files(environment: &Environment) -> io::Result<()> {
    let _lock = lock_identity(environment)?;
    environment.disk.erase_temporary_files()
}

/// Adds a server that the client asks for the current epoch, and forgets all but the 16 that were added last.
///
/// The server needs no trust: the client verifies its answers from its own last signer set. A daemon may be running.
pub fn add_bootstrap_server(environment: &Environment, endpoint: &Endpoint) -> Result<()> {
    if environment.disk.read_file(IDENTITY_FILE)?.is_none() {
        return Err(ClientError::NotInitialized);
    }
    let mut endpoints: Vec<Endpoint> = read_record_file(environment, BOOTSTRAP_FILE)?.unwrap_or_default();
    endpoints.retain(|known| known != endpoint);
    endpoints.insert(0, endpoint.clone());
    endpoints.truncate(MAX_BOOTSTRAP_SERVERS);
    write_record_file(environment, BOOTSTRAP_FILE, &endpoints)
}

pub(crate) fn read_record_file<T: DeserializeOwned>(
    environment: &Environment,
    name: &'static str,
) -> Result<Option<T>> {
    let bytes = environment.disk.read_file(name)?.map(Zeroizing::new);
    bytes
        .map(|bytes| decode_record(FILE_VERSION, &bytes))
        .transpose()
        .map_err(|cause| ClientError::Damaged { name, cause })
}

pub(crate) fn write_record_file<T: Serialize + ?Sized>(environment: &Environment, name: &str, value: &T) -> Result<()> {
    Ok(environment.disk.replace_file(name, &Zeroizing::new(encode_record(FILE_VERSION, value)))?)
}
