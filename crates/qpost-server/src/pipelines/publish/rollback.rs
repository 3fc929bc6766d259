//! What a server does when a restart has discarded blocks that it had applied.

use std::collections::VecDeque;

use qpost_protocol::Round;
use qpost_protocol::restart::{MAX_RESTART_RECORDS, RestartRecord};

use super::Publisher;
use crate::ServerError;
use crate::ledger::LedgerState;
use crate::storage::{read_record, write_record};

/// Holds the generation of the latest restart whose discarded rows this server has removed.
const GENERATION_FILE: &str = "dropbox-generation.bin";
const GENERATION_VERSION: u8 = 1;

/// The part of the previous state that a restart may discard.
#[derive(Default)]
pub struct RollbackState {
    generation: u64,
    /// The result of [`get_v2_generation`] for the previous state.
    v2_generation: u64,
    stage: u64,
    row_checkpoints: VecDeque<(Round, u64)>,
    /// The rows that this server has overwritten with zeros.
    voided_rows: Vec<std::ops::Range<u64>>,
    /// The latest restart of the previous state.
    last_restart: Option<RestartRecord>,
}

impl RollbackState {
    /// Removes the rows of the blocks that `state` has discarded.
    pub async fn follow_state(&mut self, publisher: &Publisher, state: &LedgerState) -> Result<(), ServerError> {
        let generation = state.chain.get_position().generation;
        let old_generation = std::mem::replace(&mut self.generation, generation);
        if old_generation != generation {
            remove_discarded_rows(publisher, state).await?;
            // A restart of 0.2.0 has no record. It kept the stages below `generation`, and so each common checkpoint's rows.
            // The same checkpoints bound the common rows if `state` supersedes such a restart, or another has followed it.
            let v2_generation = get_v2_generation(state);
            if (self.stage >= generation && state.restarts.records.iter().all(|record| record.generation != generation))
                || v2_generation < self.v2_generation
                || (old_generation < v2_generation && self.stage >= v2_generation)
            {
                let common = self
                    .row_checkpoints
                    .iter()
                    .rfind(|checkpoint| state.retention.row_checkpoints.contains(checkpoint));
                let (dropbox, first_row) = (publisher.dropbox.clone(), common.map_or(0, |&(_, row_count)| row_count));
                publisher.context.environment.run_blocking(move || dropbox.remove_rows_from(first_row)).await?;
            }
            // A superseded restart may have voided rows that this one keeps.
            let is_kept = |rows: &&std::ops::Range<u64>| {
                rows.end > state.rows.start && !state.restarts.voided_rows.contains(rows)
            };
            // Its own rows may start before those of this one. A full list may have dropped the record of an ancestor.
            let records = &state.restarts.records;
            let superseded = self.last_restart.filter(|own| {
                records.len() < MAX_RESTART_RECORDS && records.iter().all(|record| record.generation != own.generation)
            });
            let first_rows = self.voided_rows.iter().filter(is_kept).map(|rows| rows.start);
            if let Some(first_row) = first_rows.chain(superseded.map(|own| own.row_count)).min() {
                let dropbox = publisher.dropbox.clone();
                publisher.context.environment.run_blocking(move || dropbox.remove_rows_from(first_row)).await?;
            }
            publisher.received_row_count.send_modify(|row_count| *row_count = state.rows.end.min(*row_count));
        }
        (self.stage, self.row_checkpoints) = (state.stage, state.retention.row_checkpoints.clone());
        self.v2_generation = get_v2_generation(state);
        self.last_restart = state.restarts.records.last().copied();
        self.voided_rows.clone_from(&state.restarts.voided_rows);
        Ok(())
    }
}

/// Returns the generation of the latest restart by 0.1.0 or 0.2.0 in `state`, or 0. No descendant has a lower one.
fn get_v2_generation(state: &LedgerState) -> u64 {
    state.restarts.v2_record.map_or(0, |record| record.generation)
}

/// The restarted network uses the numbers of these rows again.
async fn remove_discarded_rows(publisher: &Publisher, state: &LedgerState) -> Result<(), ServerError> {
    let (environment, dropbox, records) =
        (&publisher.context.environment, publisher.dropbox.clone(), state.restarts.records.clone());
    let (Some(&latest), disk) = (records.last(), environment.disk.clone()) else { return Ok(()) };
    let remove_rows = move || {
        let known_generation = match read_record(&*disk, GENERATION_FILE, GENERATION_VERSION) {
            Err(ServerError::UnreadableFile { .. }) => None,
            result => result?,
        };
        let new_records = records.iter().filter(|record| Some(record.generation) > known_generation);
        let Some(first_row) = new_records.map(|record| record.row_count).min() else { return Ok(()) };
        dropbox.remove_rows_from(first_row)?;
        write_generation(&*disk, latest.generation)
    };
    environment.run_blocking(remove_rows).await
}

/// Records that the dropbox has no row that a restart up to `generation` has discarded. Blocks.
pub fn write_generation(disk: &dyn qpost_runtime::Disk, generation: u64) -> Result<(), ServerError> {
    write_record(disk, GENERATION_FILE, GENERATION_VERSION, &generation)
}
