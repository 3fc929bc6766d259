//! What a server does when a restart has discarded blocks that it had applied.

use std::collections::VecDeque;
use std::sync::Arc;

use qpost_protocol::Round;
use qpost_protocol::admission::Order;
use qpost_protocol::keys::Signed;
use qpost_protocol::restart::{MAX_RESTART_RECORDS, RestartRecord};
use qpost_protocol::wire::Refusal;
use serde::{Deserialize, Serialize};

use super::Publisher;
use crate::ServerError;
use crate::ledger::{LedgerState, Transaction};
use crate::storage::{read_record, write_record};

/// Holds the generation of the latest restart whose discarded rows this server has removed.
const GENERATION_FILE: &str = "dropbox-generation.bin";
const GENERATION_VERSION: u8 = 1;
/// Holds the order for parameters with the highest serial. It can be later than a restart that discards it.
const PARAMETER_ORDER_FILE: &str = "parameter-order.bin";
const PARAMETER_ORDER_VERSION: u8 = 1;
/// Holds [`KnownRevocations`]. The snapshot of a restart replaces the stored blocks that contain these orders.
const REVOCATIONS_FILE: &str = "revocation-orders.bin";
const REVOCATIONS_VERSION: u8 = 1;

/// The revocations, and the registrations of online keys, that this server has applied.
#[derive(Clone, Default, Serialize, Deserialize)]
struct KnownRevocations {
    /// The generation of the state from which `client_revocations` and `repeatable_orders` were copied.
    generation: u64,
    client_revocations: Arc<Vec<Signed<Order>>>,
    repeatable_orders: Arc<Vec<Signed<Order>>>,
    /// The orders of other generations that the ledger may lack, by [`get_order_rank`].
    /// Each follows an unused byte, which 0.3.0 wrote as the variant of a transaction.
    pending_orders: [Vec<(u8, Signed<Order>)>; 3],
}

impl KnownRevocations {
    /// Returns a value that differs after each change: within a generation, applied orders are only appended, and pending
    /// ones only removed.
    fn get_revision(&self) -> (u64, [usize; 2], [usize; 3]) {
        let applied_counts = [self.client_revocations.len(), self.repeatable_orders.len()];
        (self.generation, applied_counts, self.pending_orders.each_ref().map(Vec::len))
    }
}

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
    /// The content of [`PARAMETER_ORDER_FILE`], once that has been read.
    parameter_order: Option<Option<Arc<Signed<Order>>>>,
    /// The content of [`REVOCATIONS_FILE`], once that has been read.
    revocations: Option<KnownRevocations>,
}

impl RollbackState {
    /// Removes the rows of the blocks that `state` has discarded, and proposes their revocations again.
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
        self.repeat_parameter_order(publisher, state).await?;
        self.repeat_revocations(publisher, state).await
    }

    /// Proposes the revocations of other generations until `state` has them, and stores those of `state`.
    async fn repeat_revocations(&mut self, publisher: &Publisher, state: &LedgerState) -> Result<(), ServerError> {
        let (environment, disk) = (&publisher.context.environment, publisher.context.environment.disk.clone());
        if self.revocations.is_none() {
            let disk = disk.clone();
            let read_revocations = move || match read_record(&*disk, REVOCATIONS_FILE, REVOCATIONS_VERSION) {
                Err(ServerError::UnreadableFile { .. }) => Ok(None),
                result => result,
            };
            self.revocations = environment.run_blocking(read_revocations).await?;
        }
        let known = self.revocations.get_or_insert_default();
        let (stored_revision, generation) = (known.get_revision(), state.chain.get_position().generation);
        if std::mem::replace(&mut known.generation, generation) != generation {
            for order in known.client_revocations.iter().chain(known.repeatable_orders.iter()) {
                known.pending_orders[get_order_rank(&order.value)].push((0, order.clone()));
            }
        }
        known.client_revocations = state.revocations.client_orders.clone();
        known.repeatable_orders = state.revocations.repeatable_orders.clone();
        for orders in &mut known.pending_orders {
            // The removal of a server may have to wait for a commit, or for further members.
            orders.retain(|(_, order)| {
                matches!(
                    publisher.context.propose_transaction(&Transaction::ApplyOrder(Box::new(order.clone()))),
                    Ok(()) | Err(Refusal::Unavailable | Refusal::TooFewServers)
                )
            });
            if !orders.is_empty() {
                break;
            }
        }
        if known.get_revision() != stored_revision {
            let known = known.clone();
            environment
                .run_blocking(move || write_record(&*disk, REVOCATIONS_FILE, REVOCATIONS_VERSION, &known))
                .await?;
        }
        Ok(())
    }

    /// Proposes the latest order for parameters until `state` has them, or later ones. Its threshold may need more members.
    async fn repeat_parameter_order(&mut self, publisher: &Publisher, state: &LedgerState) -> Result<(), ServerError> {
        let (environment, disk) = (&publisher.context.environment, publisher.context.environment.disk.clone());
        if self.parameter_order.is_none() {
            let disk = disk.clone();
            let read_order = move || match read_record(&*disk, PARAMETER_ORDER_FILE, PARAMETER_ORDER_VERSION) {
                Err(ServerError::UnreadableFile { .. }) => Ok(None),
                result => result,
            };
            self.parameter_order = Some(environment.run_blocking(read_order).await?);
        }
        let stored = self.parameter_order.get_or_insert_default();
        if let Some(order) = stored
            && matches!(&order.value, Order::SetParameters(new) if new.value.serial > state.get_parameters().serial)
        {
            _ = publisher.context.propose_transaction(&Transaction::ApplyOrder(Box::new((**order).clone())));
        } else if let Some(order) = state.parameter_order.clone().filter(|new| stored.as_ref() != Some(new)) {
            *stored = Some(order.clone());
            environment
                .run_blocking(move || write_record(&*disk, PARAMETER_ORDER_FILE, PARAMETER_ORDER_VERSION, &order))
                .await?;
        }
        Ok(())
    }
}

/// Returns the generation of the latest restart by 0.1.0 or 0.2.0 in `state`, or 0. No descendant has a lower one.
fn get_v2_generation(state: &LedgerState) -> u64 {
    state.restarts.v2_record.map_or(0, |record| record.generation)
}

/// The orders of an online key must follow its registration, and precede its revocation.
fn get_order_rank(order: &Order) -> usize {
    match order {
        Order::RegisterOnlineKey(..) => 0,
        Order::RevokeClient(_) | Order::RevokeClientGrant(..) => 1,
        _ => 2,
    }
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
