//! The keys that this server reports in surveys: one file per surveyed stage. Erasing one voids every order that names it.

use qpost_protocol::chain::ChainPosition;
use qpost_protocol::keys::{Secret, SigningKey, VerifyingKey};
use qpost_runtime::Environment;

use crate::ServerError;
use crate::ledger::LedgerState;
use crate::storage::{get_position_name, read_replaceable_record, write_record};

const KEY_DIRECTORY: &str = "founder-keys/";
const KEY_VERSION: u8 = 1;

fn get_key_name(state: &LedgerState, stage: u64) -> String {
    get_position_name(KEY_DIRECTORY, ChainPosition { generation: state.get_lineage(), index: stage })
}

/// Returns the key for the stage of `state`, after generating and fsyncing it if there is none. Blocks.
pub fn ensure_founder_key(environment: &Environment, state: &LedgerState) -> Result<VerifyingKey, ServerError> {
    let name = get_key_name(state, state.stage);
    let seed = match read_replaceable_record(&*environment.disk, &name, KEY_VERSION)? {
        Some(seed) => seed,
        None => {
            let seed = Secret::generate(&mut environment.entropy.create_rng());
            write_record(&*environment.disk, &name, KEY_VERSION, &seed).map(|()| seed)?
        }
    };
    Ok(SigningKey::from_seed(&seed).get_verifying_key())
}

/// Returns the seed of `key`, unless it is erased. Blocks.
pub fn find_founder_seed(environment: &Environment, key: VerifyingKey) -> Result<Option<Secret>, ServerError> {
    for name in environment.disk.list_files(KEY_DIRECTORY)? {
        let seed = read_replaceable_record(&*environment.disk, &name, KEY_VERSION)?;
        if seed.as_ref().is_some_and(|seed| SigningKey::from_seed(seed).get_verifying_key() == key) {
            return Ok(seed);
        }
    }
    Ok(None)
}

/// Erases the keys of lower lineages, and of the stages after which `state` has recovered. Blocks.
pub fn erase_founder_keys(environment: &Environment, state: &LedgerState) -> Result<(), ServerError> {
    let (first_name, names) =
        (get_key_name(state, state.get_first_restart_stage()), environment.disk.list_files(KEY_DIRECTORY)?);
    Ok(names.iter().filter(|&name| *name < first_name).try_for_each(|name| environment.disk.erase_file(name))?)
}
