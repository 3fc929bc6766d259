//! This server's keys of signer sets: one file per position.

use qpost_protocol::chain::ChainPosition;
use qpost_protocol::keys::{Secret, Signature, SigningKey, VerifyingKey};
use qpost_runtime::Environment;

use crate::ServerError;
use crate::ledger::LedgerState;
use crate::lineage::{erase_founder_keys, find_founder_seed};
use crate::storage::{get_position_name, read_replaceable_record, write_record};

const KEY_VERSION: u8 = 2;
const SIGNATURE_VERSION: u8 = 2;
const KEY_DIRECTORY: &str = "chain-keys/";

/// Returns the stored key for the set at `position`. A damaged key counts as lost. Blocks.
pub fn read_chain_key(environment: &Environment, position: ChainPosition) -> Result<Option<SigningKey>, ServerError> {
    Ok(read_seed(environment, &get_position_name(KEY_DIRECTORY, position))?.map(|seed| SigningKey::from_seed(&seed)))
}

fn read_seed(environment: &Environment, name: &str) -> Result<Option<Secret>, ServerError> {
    read_replaceable_record(&*environment.disk, name, KEY_VERSION)
}

/// Stores the private half of `listed_key` for `position`, if it is a founder key or the key of an earlier set. The
/// ledger lists the latter again for a server that was absent at a handover. Blocks.
pub fn carry_over_chain_key(
    environment: &Environment,
    position: ChainPosition,
    listed_key: VerifyingKey,
) -> Result<(), ServerError> {
    let current_name = get_position_name(KEY_DIRECTORY, position);
    if let Some(seed) = find_founder_seed(environment, listed_key)? {
        return write_record(&*environment.disk, &current_name, KEY_VERSION, &seed);
    }
    for name in environment.disk.list_files(KEY_DIRECTORY)? {
        // A signature or a temporary file has a longer name.
        if name < current_name
            && name.len() == current_name.len()
            && let Some(seed) = read_seed(environment, &name)?
            && SigningKey::from_seed(&seed).get_verifying_key() == listed_key
        {
            return write_record(&*environment.disk, &current_name, KEY_VERSION, &seed);
        }
    }
    Ok(())
}

/// Returns the key for the set at `position`, after generating and fsyncing it if there is none. Blocks.
pub fn ensure_chain_key(environment: &Environment, position: ChainPosition) -> Result<SigningKey, ServerError> {
    if let Some(key) = read_chain_key(environment, position)? {
        return Ok(key);
    }
    let seed = Secret::generate(&mut environment.entropy.create_rng());
    write_record(&*environment.disk, &get_position_name(KEY_DIRECTORY, position), KEY_VERSION, &seed)?;
    Ok(SigningKey::from_seed(&seed))
}

/// Sorts between the key of `position` and the next one, so it becomes obsolete with that key.
fn get_signature_name(position: ChainPosition) -> String {
    get_position_name(KEY_DIRECTORY, position) + "-handover"
}

fn erase_chain_key(environment: &Environment, position: ChainPosition) -> Result<(), ServerError> {
    let name = get_position_name(KEY_DIRECTORY, position);
    if environment.disk.list_files(KEY_DIRECTORY)?.contains(&name) {
        environment.disk.erase_file(&name)?;
    }
    Ok(())
}

/// Fsyncs the `signature` of the handover at `height`, the last statement of the set at `position`, and erases the key. Blocks.
pub fn replace_key_with_signature(
    environment: &Environment,
    position: ChainPosition,
    (height, signature): (u64, Signature),
) -> Result<(), ServerError> {
    write_record(&*environment.disk, &get_signature_name(position), SIGNATURE_VERSION, &(height, signature))?;
    erase_chain_key(environment, position)
}

/// Returns what [`replace_key_with_signature`] stored, and completes an interrupted erasure. Blocks.
pub fn restore_handover_signature(
    environment: &Environment,
    position: ChainPosition,
) -> Result<Option<(u64, Signature)>, ServerError> {
    let signature = read_replaceable_record(&*environment.disk, &get_signature_name(position), SIGNATURE_VERSION)?;
    if signature.is_some() {
        erase_chain_key(environment, position)?;
    }
    Ok(signature)
}

/// Overwrites and removes the keys of the sets before that of `state`, and of restarts that it has made void. Releases up
/// to 0.3.0 stored the latter under higher generations. Blocks.
pub fn erase_obsolete_keys(environment: &Environment, state: &LedgerState) -> Result<(), ServerError> {
    let next_generation = ChainPosition { generation: state.get_lineage().saturating_add(1), index: 0 };
    let [current_name, end_name] =
        [state.chain.get_position(), next_generation].map(|position| get_position_name(KEY_DIRECTORY, position));
    for name in environment.disk.list_files(KEY_DIRECTORY)? {
        if name < current_name || name >= end_name {
            environment.disk.erase_file(&name)?;
        }
    }
    erase_founder_keys(environment, state)
}
