//! The client's keys, and the small files beside its database.

use qpost_protocol::ClientId;
use qpost_protocol::admission::{ClientAdmission, ClientKeys, Endpoint, Invitation};
use qpost_protocol::chain::Checkpoint;
use qpost_protocol::codec::{decode, decode_record, encode, encode_record};
use qpost_protocol::keys::{IdentitySeed, NetworkId, Secret};
use qpost_runtime::Environment;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::envelope::MessageSecret;
use crate::error::{ClientError, Result};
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

/// The decrypted content of [`IDENTITY_FILE`].
#[derive(Serialize, Deserialize)]
pub struct Identity {
    pub(crate) network: NetworkId,
    pub(crate) seed: IdentitySeed,
    /// The root of the keys of the store and of backups.
    pub(crate) storage_key: Secret,
    pub(crate) admission: ClientAdmission,
    pub(crate) min_threshold: usize,
    /// The link from which the client follows the chain of signer sets.
    pub(crate) checkpoint: Option<Checkpoint>,
    pub(crate) bootstrap: Vec<Endpoint>,
    /// The further mailboxes. If there are any, they are encoded after the other fields.
    #[serde(skip)]
    extra_admissions: Vec<ClientAdmission>,
}

impl Identity {
    /// Reads the identity, and calls `get_passphrase` if it is encrypted. Blocks.
    pub fn unlock(environment: &Environment, get_passphrase: impl FnOnce() -> Result<Passphrase>) -> Result<Self> {
        Self::decrypt(read_protected_identity(environment)?, get_passphrase)
    }

    /// Returns whether the identity in `environment` has a passphrase.
    pub fn is_encrypted(environment: &Environment) -> Result<bool> {
        Ok(matches!(read_protected_identity(environment)?, Protected::Encrypted { .. }))
    }

    pub(crate) fn decrypt(protected: Protected, get_passphrase: impl FnOnce() -> Result<Passphrase>) -> Result<Self> {
        let plaintext = protected.decrypt(get_passphrase)?;
        let decode_with_mailboxes =
            |_| decode(&plaintext).map(|(identity, extra_admissions)| Self { extra_admissions, ..identity });
        decode(&plaintext)
            .or_else(decode_with_mailboxes)
            .map_err(|cause| ClientError::Damaged { name: IDENTITY_FILE, cause })
    }

    /// Iterates over the admission of each mailbox. The first is the client's own.
    pub fn iter_admissions(&self) -> impl Iterator<Item = &ClientAdmission> {
        std::iter::once(&self.admission).chain(&self.extra_admissions)
    }

    pub(crate) fn write(&self, environment: &Environment, passphrase: Option<&Passphrase>) -> Result<()> {
        let plaintext =
            if self.extra_admissions.is_empty() { encode(self) } else { encode(&(self, &self.extra_admissions)) };
        let protected = Protected::new(&Zeroizing::new(plaintext), passphrase, &mut environment.entropy.create_rng())?;
        write_record_file(environment, IDENTITY_FILE, &protected)
    }

    pub(crate) fn get_id(&self) -> ClientId {
        self.admission.get_id()
    }

    pub(crate) fn derive_message_secret(&self) -> MessageSecret {
        MessageSecret::derive(&self.seed, self.network, self.get_id())
    }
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
    let storage_key = Secret::generate(&mut rng);
    let identity =
        Identity { network, seed, storage_key, admission, min_threshold, checkpoint, bootstrap, extra_admissions };
    let passphrase = choose_passphrase()?;
    environment.disk.replace_file(NEW_CLIENT_FILE, &[])?;
    identity.write(environment, passphrase.as_ref())?;
    Ok(identity.admission)
}

/// Encrypts `identity` under `passphrase`, or removes the passphrase. It is atomic, and a daemon may be running.
pub fn change_passphrase(
    environment: &Environment,
    identity: &Identity,
    passphrase: Option<&Passphrase>,
) -> Result<()> {
    let old_file = environment.disk.open_file(IDENTITY_FILE)?;
    identity.write(environment, passphrase)?;
    old_file.write_at(0, &vec![0; old_file.get_length()? as usize])?;
    Ok(old_file.sync()?)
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
