//! The start of a server whose network an earlier release stored. The conversion of the ledger is in `ledger/checkpoint`.

use qpost_dropbox::{Dropbox, Encoding, V1Code};
use qpost_runtime::Environment;

use crate::ServerError;
use crate::context::Context;
use crate::entry::DATABASE_FILE;
use crate::identity::Identity;
use crate::ledger::LedgerState;
use crate::membership::is_epoch_key_stored;
use crate::pipelines::ResultStore;

/// Creates the consensus log of a server that 0.1.0 or 0.2.0 has initialized, and that has never run. Their `init` wrote none.
pub fn initialize_unused_log(environment: &Environment, identity: &Identity) -> Result<(), ServerError> {
    let disk = &*environment.disk;
    // A run creates the database of submissions before it votes, and a wipe removes the first epoch key.
    if disk.list_files("consensus/")?.is_empty()
        && disk.list_files(DATABASE_FILE)?.is_empty()
        && is_epoch_key_stored(environment, &identity.admission.keys.value.first_epoch_key)?
    {
        qpost_consensus::initialize_log(disk)?;
    }
    Ok(())
}

/// Waits until the ledger has the current rules, and the dropbox has the rows of each commit of 0.1.0 on the way.
pub async fn complete_upgrade(context: &Context, results: &ResultStore, dropbox: Dropbox) -> Result<(), ServerError> {
    loop {
        let view = context.get_view();
        store_v1_rows(context, results, dropbox.clone(), &view.state).await?;
        if !view.is_checkpoint_due() {
            return Ok(());
        }
        context.ledger.wait_for_block(view.state.height).await;
    }
}

/// If 0.1.0 made the latest commit, its rows may be only in its result file. They then move into the dropbox from which
/// the servers re-encode.
async fn store_v1_rows(
    context: &Context,
    results: &ResultStore,
    dropbox: Dropbox,
    state: &LedgerState,
) -> Result<(), ServerError> {
    let codes = state.v1_codes.clone();
    if codes.is_empty() || state.find_committed_bodies().is_some() {
        return Ok(());
    }
    let Some(published) = results.load_published_shares(state).await else { return Ok(()) };
    let write_rows = move |code: V1Code| {
        let rows = published.rows.get(&code.lanes).into_iter().flatten();
        let elements = Vec::from_iter(rows.flat_map(|row| row.iter().copied()));
        dropbox.open_store(Encoding::V1(code)).write_rows(published.first_row, &elements)
    };
    Ok(context.environment.run_blocking(move || codes.into_iter().try_for_each(write_rows)).await?)
}
