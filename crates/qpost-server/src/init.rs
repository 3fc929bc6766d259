//! The commands that prepare a server's directory before it runs.

use qpost_consensus::INITIAL_FILE_NAMES;
use qpost_dropbox::Dropbox;
use qpost_field::Fp;
use qpost_protocol::ServerId;
use qpost_protocol::admission::{Endpoint, Invitation, ServerAdmission, ServerKeys};
use qpost_protocol::chain::ChainPosition;
use qpost_protocol::code::Code;
use qpost_protocol::delegation::SlotInvitation;
use qpost_protocol::keys::{IdentitySeed, Secret};
use qpost_runtime::Environment;

use crate::ServerError;
use crate::epochs::ensure_chain_key;
use crate::identity::{IDENTITY_FILE, Identity, parse_port, read_genesis};
use crate::membership::store_new_epoch_key;

/// The rows that `prefill_dropbox` writes at a time.
const PREFILL_BATCH_BYTES: u64 = 32 << 20;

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
    // An interrupted `init` leaves only those files.
    if environment.disk.list_files("consensus/")?.iter().any(|name| !INITIAL_FILE_NAMES.contains(&name.as_str())) {
        return Err(ServerError::IdentityMissing);
    }
    let seed = IdentitySeed(Secret::generate(&mut environment.entropy.create_rng()));
    let admission = invitation.admit_keys(ServerKeys {
        endpoint: Endpoint { address: address.to_owned(), transport_key: seed.get_transport_secret().get_public_key() },
        verifying_key: seed.get_signing_key().get_verifying_key(),
        first_epoch_key: store_new_epoch_key(environment)?,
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
    qpost_consensus::initialize_log(&*environment.disk)?;
    identity.write_identity(environment, slot)?;
    Ok(identity.admission)
}

/// Returns the admission that [`init_server`] created.
pub fn read_admission(environment: &Environment) -> Result<ServerAdmission, ServerError> {
    Ok(Identity::read_identity(environment)?.admission)
}

/// Stores this server's code shares of the rows that the genesis declares. `fill_rows` writes their elements in order.
pub fn prefill_dropbox(environment: &Environment, mut fill_rows: impl FnMut(&mut [Fp])) -> Result<(), ServerError> {
    let (genesis, _) = read_genesis(environment)?.ok_or(ServerError::NoGenesis)?;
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
