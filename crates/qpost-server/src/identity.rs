//! The two files that define a server: its identity, and the network's genesis.

use qpost_net::Credentials;
use qpost_protocol::admission::{Endpoint, Genesis, MAX_NAME_BYTES, ServerAdmission};
use qpost_protocol::chain::Checkpoint;
use qpost_protocol::codec::{DecodeError, decode_record, encode_record};
use qpost_protocol::delegation::{Delegation, ServerCredential, SlotInvitation};
use qpost_protocol::keys::{IdentitySeed, NetworkId, Signed};
use qpost_runtime::{Disk, Environment};
use serde::{Deserialize, Serialize};

use crate::ServerError;
use crate::ledger::ReplicatedState;
use crate::storage::{read_record, write_record};

/// The file with the assignment of an operator's slot. An [`IDENTITY_FILE`] of 0.2.0 lacks it.
const DELEGATION_FILE: &str = "delegation.bin";
const DELEGATION_VERSION: u8 = 1;
const IDENTITY_VERSION: u8 = 2;
/// The version in which the delegation follows the identity. A restart can discard the ledger's record of it.
const DELEGATED_IDENTITY_VERSION: u8 = 3;
const GENESIS_VERSION: u8 = 2;
/// The file with the server's long-term keys and admission.
pub const IDENTITY_FILE: &str = "identity.key";
/// The file with a founding server's copy of the genesis.
pub const GENESIS_FILE: &str = "genesis.bin";

#[derive(Clone, Serialize, Deserialize)]
pub struct Identity {
    pub network: NetworkId,
    pub seed: IdentitySeed,
    pub admission: ServerAdmission,
    /// The privacy threshold below which the server accepts no snapshot.
    pub min_threshold: usize,
    /// A chain element through which the chain of signer sets must pass.
    pub checkpoint: Option<Checkpoint>,
    pub bootstrap: Vec<Endpoint>,
    /// The assignment of an operator's slot to `admission`.
    #[serde(skip)]
    pub delegation: Option<Delegation>,
}

impl Identity {
    pub fn read_identity(environment: &Environment) -> Result<Self, ServerError> {
        let disk = &*environment.disk;
        let record = disk.read_file(IDENTITY_FILE)?.ok_or(ServerError::NotInitialized)?;
        let (identity, own_delegation): (Self, Option<Delegation>) = match decode_record(IDENTITY_VERSION, &record) {
            Err(DecodeError::UnsupportedVersion { found: DELEGATED_IDENTITY_VERSION, .. }) => {
                decode_record(DELEGATED_IDENTITY_VERSION, &record)
            }
            result => result.map(|identity| (identity, None)),
        }
        .map_err(|cause| ServerError::UnreadableFile { name: IDENTITY_FILE.to_owned(), cause })?;
        let delegation: Option<Delegation> =
            read_record(disk, DELEGATION_FILE, DELEGATION_VERSION).unwrap_or_else(|error| {
                tracing::warn!(%error, "continuing without {DELEGATION_FILE}");
                None
            });
        // An interrupted change of the address leaves the delegation of an admission that was never stored.
        let delegation = (own_delegation.into_iter().chain(delegation))
            .filter(|delegation| delegation.is_authentic(identity.network, &identity.admission))
            .max_by_key(|delegation| delegation.assignment.value.unix_millis);
        Ok(Self { delegation, ..identity })
    }

    pub fn write_identity(&self, environment: &Environment, slot: Option<&SlotInvitation>) -> Result<(), ServerError> {
        let Some(slot) = slot else {
            return Self { delegation: None, ..self.clone() }.write_identity_file(environment);
        };
        let delegation = slot.assign_slot(&self.admission, environment.clock.get_unix_millis());
        write_record(&*environment.disk, DELEGATION_FILE, DELEGATION_VERSION, &delegation)?;
        Self { delegation: Some(delegation), ..self.clone() }.write_identity_file(environment)
    }

    /// Stores the identity with its present delegation. It follows a symbolic link, so that the keys stay on their volume.
    pub fn write_identity_file(&self, environment: &Environment) -> Result<(), ServerError> {
        let record = match self.delegation {
            None => encode_record(IDENTITY_VERSION, self),
            Some(_) => encode_record(DELEGATED_IDENTITY_VERSION, &(self, &self.delegation)),
        };
        Ok(environment.disk.replace_link_target(IDENTITY_FILE, &record)?)
    }

    pub fn build_credential(&self) -> Box<ServerCredential> {
        Box::new(ServerCredential { admission: self.admission.clone(), delegation: self.delegation.clone() })
    }

    pub fn get_credentials(&self) -> Credentials {
        Credentials { network: self.network, secret: self.seed.get_transport_secret() }
    }
}

/// Returns the port of a `host:port` address.
pub fn parse_port(address: &str) -> Result<u16, ServerError> {
    let port = address.rsplit_once(':').filter(|(host, _)| !host.is_empty()).and_then(|(_, port)| port.parse().ok());
    let is_printable = address.len() <= MAX_NAME_BYTES && address.bytes().all(|byte| byte.is_ascii_graphic());
    port.filter(|&port| port != 0 && is_printable).ok_or_else(|| ServerError::InvalidAddress(address.to_owned()))
}

/// Verifies and stores the genesis, from which a founding server starts.
pub fn install_genesis(environment: &Environment, genesis: &Signed<Genesis>) -> Result<(), ServerError> {
    verify_genesis(environment, genesis)?;
    write_record(&*environment.disk, GENESIS_FILE, GENESIS_VERSION, genesis)
}

/// Returns the stored genesis without verifying it.
pub fn read_signed_genesis(disk: &dyn Disk) -> Result<Option<Signed<Genesis>>, ServerError> {
    read_record(disk, GENESIS_FILE, GENESIS_VERSION)
}

/// Returns the stored genesis, and the ledger's state at height 0.
pub fn read_genesis(environment: &Environment) -> Result<Option<(Genesis, ReplicatedState)>, ServerError> {
    let Some(genesis) = read_signed_genesis(&*environment.disk)? else { return Ok(None) };
    verify_genesis(environment, &genesis).map(|state| Some((genesis.value, state)))
}

fn verify_genesis(environment: &Environment, genesis: &Signed<Genesis>) -> Result<ReplicatedState, ServerError> {
    let network = Identity::read_identity(environment)?.network;
    ReplicatedState::from_genesis(network, genesis).ok_or(ServerError::ForeignGenesis)
}
