//! The start of a server whose network was stored by 0.1.0. The conversion of the ledger is in `ledger/upgrade.rs`.

use std::ops::Range;

use qpost_dropbox::{Dropbox, Encoding, ReleasedCode};
use qpost_protocol::code::Code;

use crate::ServerError;
use crate::context::Context;
use crate::ledger::LedgerState;
use crate::pipelines::ResultStore;

/// Waits until the ledger is upgraded. If 0.1.0 made the latest commit, its rows may be only in its result file, so
/// they then move into the dropbox from which the servers re-encode.
pub async fn complete_upgrade(context: &Context, results: &ResultStore, dropbox: Dropbox) -> Result<(), ServerError> {
    let state = &context.ledger.wait_for_state(LedgerState::is_upgraded).await.state;
    let codes = state.extension.released_codes.clone();
    if codes.is_empty() || state.find_committed_bodies().is_some() {
        return Ok(());
    }
    let Some(published) = results.load_published_shares(state).await else { return Ok(()) };
    let write_rows = move |code: ReleasedCode| {
        let rows = published.rows.get(&code.lanes).into_iter().flatten();
        let elements = Vec::from_iter(rows.flat_map(|row| row.iter().copied()));
        dropbox.open_store(Encoding::Released(code)).write_rows(published.first_row, &elements)
    };
    Ok(context.environment.run_blocking(move || codes.into_iter().try_for_each(write_rows)).await?)
}

/// Returns how many rows of `state` this server lacks in the code with `lanes`, also before the upgrade.
pub fn count_missing_rows(dropbox: &Dropbox, state: &LedgerState, lanes: usize) -> u64 {
    let encoding = match state.is_upgraded() {
        true => Encoding::Striped(Code::from_lanes(lanes)),
        false => Encoding::Released(state.get_released_code(lanes)),
    };
    dropbox.open_store(encoding).count_missing_rows(state.rows.clone())
}

/// Returns the rows of `state` that this server holds in no code, in ascending order, also before the upgrade.
pub fn find_absent_rows(dropbox: &Dropbox, state: &LedgerState) -> Vec<Range<u64>> {
    if state.is_upgraded() {
        return dropbox.find_absent_rows(&state.build_repair_view().list_encodings(), state.rows.clone());
    }
    state.codes.stored_lanes.iter().fold(vec![state.rows.clone()], |gaps, &lanes| {
        let store = dropbox.open_store(Encoding::Released(state.get_released_code(lanes)));
        gaps.into_iter().flat_map(|gap| store.find_missing_rows(gap)).collect()
    })
}
