//! What a server does when a restart has discarded blocks that it had applied.

use std::collections::VecDeque;
use std::sync::Arc;

use qpost_protocol::Round;
use qpost_protocol::admission::Order;
use qpost_protocol::keys::Signed;

use super::Publisher;
use crate::ServerError;
use crate::ledger::{LedgerState, Transaction};
use crate::storage::{read_record, write_record};

/// Holds the generation of the latest restart whose discarded rows this server has removed.
const GENERATION_FILE: &str = "dropbox-generation.bin";
const GENERATION_VERSION: u8 = 1;

/// The part of the previous state that a restart may discard.
#[derive(Default)]
pub struct RollbackState {
    generation: u64,
    stage: u64,
    row_checkpoints: VecDeque<(Round, u64)>,
    client_revocations: Arc<Vec<Signed<Order>>>,
    /// The revocations of earlier generations that the ledger may lack. The organizer cannot repeat those of online keys.
    pending_revocations: Vec<Transaction>,
}

impl RollbackState {
    /// Removes the rows of the blocks that `state` has discarded, and proposes their revocations again.
    pub async fn follow_state(&mut self, publisher: &Publisher, state: &LedgerState) -> Result<(), ServerError> {
        let generation = state.chain.get_position().generation;
        let revocations = std::mem::replace(&mut self.client_revocations, state.client_revocations.clone());
        if std::mem::replace(&mut self.generation, generation) != generation {
            remove_discarded_rows(publisher, state).await?;
            // A restart of 0.2.0 has no record. It kept the stages below `generation`, and so each common checkpoint's rows.
            if self.stage >= generation
                && state.activation.restarts.iter().all(|record| record.generation != generation)
            {
                let common = self.row_checkpoints.iter().rfind(|checkpoint| state.row_checkpoints.contains(checkpoint));
                let (dropbox, first_row) = (publisher.dropbox.clone(), common.map_or(0, |&(_, row_count)| row_count));
                publisher.context.environment.run_blocking(move || dropbox.remove_rows_from(first_row)).await?;
            }
            publisher.received_row_count.send_modify(|row_count| *row_count = state.rows.end.min(*row_count));
            self.pending_revocations
                .extend(revocations.iter().map(|order| Transaction::ApplyOrder(Box::new(order.clone()))));
        }
        (self.stage, self.row_checkpoints) = (state.stage, state.row_checkpoints.clone());
        self.pending_revocations.retain(|revocation| publisher.context.propose_transaction(revocation).is_ok());
        Ok(())
    }
}

/// The restarted network uses the numbers of these rows again.
async fn remove_discarded_rows(publisher: &Publisher, state: &LedgerState) -> Result<(), ServerError> {
    let (environment, dropbox, records) =
        (&publisher.context.environment, publisher.dropbox.clone(), state.activation.restarts.clone());
    let (Some(&latest), disk) = (records.last(), environment.disk.clone()) else { return Ok(()) };
    let remove_rows = move || {
        let known_generation = match read_record(&*disk, GENERATION_FILE, GENERATION_VERSION) {
            Err(ServerError::UnreadableFile { .. }) => None,
            result => result?,
        };
        let new_records = records.iter().filter(|record| Some(record.generation) > known_generation);
        let Some(first_row) = new_records.map(|record| record.row_count).min() else { return Ok(()) };
        dropbox.remove_rows_from(first_row)?;
        write_record(&*disk, GENERATION_FILE, GENERATION_VERSION, &latest.generation)
    };
    environment.run_blocking(remove_rows).await
}
