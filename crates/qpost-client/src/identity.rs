//! The client's keys, and the small files beside its database.

use qpost_protocol::ClientId;
use qpost_protocol::admission::{ClientAdmission, ClientKeys, Endpoint, Invitation};
use qpost_protocol::codec::{decode_record, encode_record};
use qpost_protocol::keys::{IdentitySeed, NetworkId, Secret};
use qpost_runtime::Environment;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::envelope::MessageSecret;
use crate::error::{ClientError, Result};

/// The file that holds the client's private keys and admission.
pub const IDENTITY_FILE: &str = "identity.key";
/// The file that holds further servers to contact first. It is only ever replaced.
pub const BOOTSTRAP_FILE: &str = "bootstrap.bin";
const FILE_VERSION: u8 = 1;

/// The content of [`IDENTITY_FILE`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Identity {
    pub network: NetworkId,
    pub seed: IdentitySeed,
    pub admission: ClientAdmission,
    pub min_threshold: usize,
    pub bootstrap: Vec<Endpoint>,
}

impl Identity {
    pub fn read(environment: &Environment) -> Result<Self> {
        read_record_file(environment, IDENTITY_FILE)?.ok_or(ClientError::NotInitialized)
    }

    pub fn get_id(&self) -> ClientId {
        self.admission.get_id()
    }

    pub fn derive_message_secret(&self) -> MessageSecret {
        MessageSecret::derive(&self.seed, self.network, self.get_id())
    }
}

/// Generates a client's keys, binds them to `invitation` and stores them.
pub fn init_client(environment: &Environment, invitation: &Invitation<ClientId>) -> Result<ClientAdmission> {
    if environment.disk.read_file(IDENTITY_FILE)?.is_some() {
        return Err(ClientError::AlreadyInitialized);
    }
    let network = invitation.network;
    let seed = IdentitySeed(Secret::generate(&mut environment.entropy.create_rng()));
    let admission = invitation.admit_keys(ClientKeys {
        transport_key: seed.get_transport_secret().get_public_key(),
        link_key: seed.get_link_secret().get_public_key(),
        message_key: MessageSecret::derive(&seed, network, invitation.grant.value.id).get_public_key(),
    });
    if !admission.is_authentic(network) {
        return Err(ClientError::InvalidInvitation);
    }
    let (min_threshold, bootstrap) = (invitation.min_threshold, invitation.bootstrap.clone());
    let identity = Identity { network, seed, admission, min_threshold, bootstrap };
    write_record_file(environment, IDENTITY_FILE, &identity)?;
    Ok(identity.admission)
}

/// Returns the admission that [`init_client`] stored.
pub fn read_admission(environment: &Environment) -> Result<ClientAdmission> {
    Ok(Identity::read(environment)?.admission)
}

/// Stores servers that the client contacts in addition to those of its invitation.
pub fn set_bootstrap(environment: &Environment, endpoints: &[Endpoint]) -> Result<()> {
    write_record_file(environment, BOOTSTRAP_FILE, endpoints)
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
