//! The two files that define a server: its identity, and the network's genesis.

use qpost_dropbox::Dropbox;
use qpost_field::Fp;
use qpost_net::Credentials;
use qpost_protocol::ServerId;
use qpost_protocol::admission::{Endpoint, Genesis, Invitation, MAX_NAME_BYTES, ServerAdmission, ServerKeys};
use qpost_protocol::chain::{ChainPosition, Checkpoint};
use qpost_protocol::code::Code;
use qpost_protocol::delegation::{Delegation, ServerCredential, SlotInvitation};
use qpost_protocol::keys::{IdentitySeed, NetworkId, Secret, Signed};
use qpost_runtime::Environment;
use serde::{Deserialize, Serialize};

use crate::ServerError;
use crate::epochs::ensure_chain_key;
use crate::membership::store_new_epoch_key;
use crate::storage::{read_record, write_record};

/// The file with the assignment of an operator's slot. It is needed only until the ledger has recorded it.
const DELEGATION_FILE: &str = "delegation.bin";
const DELEGATION_VERSION: u8 = 1;
const IDENTITY_VERSION: u8 = 2;
const GENESIS_VERSION: u8 = 2;
/// The file with the server's long-term keys and admission.
pub const IDENTITY_FILE: &str = "identity.key";
/// The file with a founding server's copy of the genesis.
pub const GENESIS_FILE: &str = "genesis.bin";
/// The rows that `prefill_dropbox` writes at a time.
const PREFILL_BATCH_BYTES: u64 = 32 << 20;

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
    /// The content of [`DELEGATION_FILE`].
    #[serde(skip)]
    delegation: Option<Delegation>,
}

impl Identity {
    pub fn read_identity(environment: &Environment) -> Result<Self, ServerError> {
        let disk = &*environment.disk;
        let identity: Self = read_record(disk, IDENTITY_FILE, IDENTITY_VERSION)?.ok_or(ServerError::NotInitialized)?;
        let delegation: Option<Delegation> = read_record(disk, DELEGATION_FILE, DELEGATION_VERSION)?;
        // An interrupted change of the address leaves the delegation of an admission that was never stored.
        let delegation = delegation.filter(|delegation| delegation.is_authentic(identity.network, &identity.admission));
        Ok(Self { delegation, ..identity })
    }

    fn write_identity(&self, environment: &Environment, slot: Option<&SlotInvitation>) -> Result<(), ServerError> {
        if let Some(slot) = slot {
            let delegation = slot.assign_slot(&self.admission, environment.clock.get_unix_millis());
            write_record(&*environment.disk, DELEGATION_FILE, DELEGATION_VERSION, &delegation)?;
        }
        write_record(&*environment.disk, IDENTITY_FILE, IDENTITY_VERSION, self)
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

/// Generates a server's keys, and binds them and its public `address` to `invitation`.
pub fn init_server(
    environment: &Environment,
    invitation: &Invitation<ServerId>,
    address: &str,
) -> Result<ServerAdmission, ServerError> {
    create_identity(environment, invitation, None, address)
}

/// Does the same as [`init_server`] for an operator's slot. When the server runs, it replaces the slot's earlier server.
pub fn init_slot_server(
    environment: &Environment,
    slot: &SlotInvitation,
    address: &str,
) -> Result<ServerAdmission, ServerError> {
    create_identity(environment, &slot.invitation, Some(slot), address)
}

/// Binds the keys of the stopped server in `slot` to a new `address`, which the ledger records when the server runs.
pub fn change_address(
    environment: &Environment,
    slot: &SlotInvitation,
    address: &str,
) -> Result<ServerAdmission, ServerError> {
    parse_port(address)?;
    let mut identity = Identity::read_identity(environment)?;
    if identity.admission.grant != slot.invitation.grant {
        return Err(ServerError::ForeignSlot);
    }
    let mut keys = identity.admission.keys.value;
    keys.endpoint.address = address.to_owned();
    identity.admission = slot.invitation.admit_keys(keys);
    identity.write_identity(environment, Some(slot))?;
    Ok(identity.admission)
}

fn create_identity(
    environment: &Environment,
    invitation: &Invitation<ServerId>,
    slot: Option<&SlotInvitation>,
    address: &str,
) -> Result<ServerAdmission, ServerError> {
    parse_port(address)?;
    if environment.disk.read_file(IDENTITY_FILE)?.is_some() {
        return Err(ServerError::AlreadyInitialized);
    }
    if !environment.disk.list_files("consensus/")?.is_empty() {
        return Err(ServerError::IdentityMissing);
    }
    let seed = IdentitySeed(Secret::generate(&mut environment.entropy.create_rng()));
    let admission = invitation.admit_keys(ServerKeys {
        endpoint: Endpoint { address: address.to_owned(), transport_key: seed.get_transport_secret().get_public_key() },
        verifying_key: seed.get_signing_key().get_verifying_key(),
        first_epoch_key: store_new_epoch_key(environment)?.get_public_key(),
        first_chain_key: ensure_chain_key(environment, ChainPosition::default())?.get_verifying_key(),
    });
    let Invitation { network, min_threshold, checkpoint, ref bootstrap, .. } = *invitation;
    let identity = Identity {
        network,
        seed,
        admission,
        min_threshold,
        checkpoint,
        bootstrap: bootstrap.clone(),
        delegation: None,
    };
    identity.write_identity(environment, slot)?;
    Ok(identity.admission)
}

/// Returns the admission that [`init_server`] created.
pub fn read_admission(environment: &Environment) -> Result<ServerAdmission, ServerError> {
    Ok(Identity::read_identity(environment)?.admission)
}

/// Verifies and stores the genesis, from which a founding server starts.
pub fn install_genesis(environment: &Environment, genesis: &Signed<Genesis>) -> Result<(), ServerError> {
    verify_genesis(environment, genesis)?;
    write_record(&*environment.disk, GENESIS_FILE, GENESIS_VERSION, genesis)
}

pub fn read_genesis(environment: &Environment) -> Result<Option<Genesis>, ServerError> {
    let Some(genesis) = read_record(&*environment.disk, GENESIS_FILE, GENESIS_VERSION)? else { return Ok(None) };
    verify_genesis(environment, &genesis)?;
    Ok(Some(genesis.value))
}

fn verify_genesis(environment: &Environment, genesis: &Signed<Genesis>) -> Result<(), ServerError> {
    let network = Identity::read_identity(environment)?.network;
    genesis.is_signed_by(network, &network).then_some(()).ok_or(ServerError::ForeignGenesis)
}

/// Stores this server's code shares of the rows that the genesis declares. `fill_rows` writes their elements in order.
pub fn prefill_dropbox(environment: &Environment, mut fill_rows: impl FnMut(&mut [Fp])) -> Result<(), ServerError> {
    let genesis = read_genesis(environment)?.ok_or(ServerError::NoGenesis)?;
    let parameters = &genesis.parameters.value;
    let code = Code::from_lanes(parameters.founding_code_lanes);
    let store = Dropbox::open(environment, parameters.founding_column_count)?.open_code(code);
    let batch_rows = PREFILL_BATCH_BYTES / code.get_row_bytes();
    for first_row in (0..genesis.row_count).step_by(batch_rows as usize) {
        let mut elements =
            vec![Fp::ZERO; batch_rows.min(genesis.row_count - first_row) as usize * code.get_row_elements()];
        fill_rows(&mut elements);
        store.write_rows(first_row, &elements)?;
    }
    Ok(())
}
