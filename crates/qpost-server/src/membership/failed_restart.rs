//! The return of a server that has applied a restart without a certificate, while the other servers resumed without it.
//!
//! The state of a restart has a greater height than the earlier chain ever reaches, so the ledger is replaced on the disk.

use std::sync::Arc;

use qpost_dropbox::Dropbox;
use qpost_protocol::admission::Endpoint;
use qpost_protocol::epoch::ThresholdBound;
use qpost_runtime::{Environment, MemoryDisk};

use super::Membership;
use super::base_view::BASE_SNAPSHOT_FILE;
use super::join::BootstrapPeer;
use crate::ServerError;
use crate::identity::Identity;
use crate::ledger::{ChainStore, LedgerView};
use crate::pipelines::publish::write_generation;
use crate::storage::{quarantine_file, read_record, write_record};

/// The rounds that a restart has for its first certificate, before its servers look for a network without it.
pub(super) const CERTIFICATE_TIMEOUT_ROUNDS: u32 = 3;
/// Holds the snapshot that replaces the ledger, the generation before the failed restart, and the first row that it has
/// overwritten with zeros.
const REPLACEMENT_FILE: &str = "ledger-replacement.bin";
const REPLACEMENT_VERSION: u8 = 1;
/// The directories whose content belongs to the restart.
const LEDGER_DIRECTORIES: [&str; 2] = ["consensus/", "chain/"];

/// Returns the certified state of the server at `endpoint`. This server's own chain store verifies no earlier generation.
async fn fetch_certified_view(membership: &Membership, endpoint: &Endpoint) -> Option<LedgerView> {
    let (context, identity) = (&membership.context, &membership.context.identity);
    let chain_store =
        Arc::new(ChainStore::open(Arc::new(MemoryDisk::new()), identity.network, identity.checkpoint).ok()?);
    let bound = ThresholdBound::from_epoch(&context.get_view().state.epoch);
    let mut peer = BootstrapPeer::connect_to(&context.environment, identity, endpoint, &context.traffic).await.ok()?;
    peer.fetch_view(&context.environment, &chain_store, None, bound, &Default::default()).await.ok()
}

/// Fails with [`ServerError::RestartFailed`] if this server's restart lacks a certificate, and the server at `endpoint` proves
/// that the replaced chain decides blocks. [`replace_ledger`] then installs that state.
pub(super) async fn check_failed_restart(membership: &Membership, endpoint: &Endpoint) -> Result<(), ServerError> {
    let context = &membership.context;
    let Some(running) = fetch_certified_view(membership, endpoint).await else { return Ok(()) };
    let (view, unix_millis) = (context.get_view(), context.environment.clock.get_unix_millis());
    if !view.is_restart_outlived_by(&running.state, unix_millis) {
        return Ok(());
    }
    let voided_rows = view.state.restarts.voided_rows.iter();
    let zeroed_rows = voided_rows.filter(|rows| !running.state.restarts.voided_rows.contains(rows));
    let generations = view.state.restarts.records.iter().map(|record| record.generation);
    let base_generation =
        generations.filter(|&generation| generation < view.state.chain.get_position().generation).max().unwrap_or(0);
    let replacement = (running.encode_snapshot(), base_generation, zeroed_rows.map(|rows| rows.start).min());
    let disk = context.environment.disk.clone();
    let write_replacement = move || write_record(&*disk, REPLACEMENT_FILE, REPLACEMENT_VERSION, &replacement);
    context.environment.run_blocking(write_replacement).await?;
    Err(ServerError::RestartFailed)
}

/// Installs the state that [`check_failed_restart`] has stored, if any. No task may run. A crash repeats all steps.
pub fn replace_ledger(environment: &Environment, identity: &Identity) -> Result<(), ServerError> {
    let disk = &*environment.disk;
    let (snapshot, base_generation, first_zeroed_row): (Vec<u8>, u64, Option<u64>) =
        match read_record(disk, REPLACEMENT_FILE, REPLACEMENT_VERSION) {
            Ok(Some(replacement)) => replacement,
            Err(ServerError::UnreadableFile { cause, .. }) => {
                return Ok(quarantine_file(disk, REPLACEMENT_FILE, cause)?);
            }
            result => return result.map(drop),
        };
    let state = match LedgerView::decode_own_snapshot(&snapshot, identity.network) {
        Ok(view) => view.state,
        Err(error) => return Ok(quarantine_file(disk, REPLACEMENT_FILE, error)?),
    };
    if let Some(first_row) = first_zeroed_row {
        Dropbox::open(environment, state.get_parameters().founding_column_count)?.remove_rows_from(first_row)?;
    }
    write_generation(disk, state.chain.get_position().generation.min(base_generation))?;
    disk.replace_file(BASE_SNAPSHOT_FILE, &snapshot)?;
    for directory in LEDGER_DIRECTORIES {
        disk.list_files(directory)?.iter().try_for_each(|name| disk.remove_file(name))?;
    }
    Ok(disk.remove_file(REPLACEMENT_FILE)?)
}
