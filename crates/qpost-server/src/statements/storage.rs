//! The file of the statements, and the migration of the two files in which 0.3.0 kept orders.

use qpost_protocol::admission::Order;
use qpost_protocol::codec::DecodeError;
use qpost_protocol::keys::Signed;
use qpost_protocol::statement::Statement;
use qpost_runtime::Disk;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::StatementSet;
use crate::ServerError;
use crate::storage::{quarantine_file, read_record, write_record};

const STATEMENTS_FILE: &str = "statements.bin";
const STATEMENTS_VERSION: u8 = 1;
const V3_PARAMETER_ORDER_FILE: &str = "parameter-order.bin";
const V3_REVOCATIONS_FILE: &str = "revocation-orders.bin";
const V3_FILE_VERSION: u8 = 1;

/// The content of [`V3_REVOCATIONS_FILE`]. The server had applied all of these orders, the pending ones before a restart.
#[derive(Default, Deserialize)]
struct V3Revocations {
    _generation: u64,
    applied_orders: [Vec<Signed<Order>>; 2],
    /// Each follows the variant index of a transaction.
    pending_orders: [Vec<(u8, Signed<Order>)>; 3],
}

/// Moves a damaged file away, because the ledger and the other servers have copies of its statements.
fn read_intact_record<T: DeserializeOwned>(disk: &dyn Disk, name: &str, version: u8) -> Result<Option<T>, ServerError> {
    match read_record(disk, name, version) {
        Err(ServerError::UnreadableFile { cause: cause @ DecodeError::ChecksumMismatch, .. }) => {
            quarantine_file(disk, name, cause)?;
            Ok(None)
        }
        result => result,
    }
}

/// Adds the stored statements to the empty `set`.
pub fn load_statements(disk: &dyn Disk, set: &mut StatementSet) -> Result<(), ServerError> {
    let statements: Option<Vec<Statement>> = read_intact_record(disk, STATEMENTS_FILE, STATEMENTS_VERSION)?;
    statements.into_iter().flatten().for_each(|statement| _ = set.insert_statement(statement));
    set.take_changes();
    migrate_v3_files(disk, set)
}

/// Stores the result of [`StatementSet::take_changes`].
pub fn store_changes(disk: &dyn Disk, changes: Option<Vec<Statement>>) -> Result<(), ServerError> {
    changes.map_or(Ok(()), |statements| write_record(disk, STATEMENTS_FILE, STATEMENTS_VERSION, &statements))
}

/// A crash repeats all steps.
fn migrate_v3_files(disk: &dyn Disk, set: &mut StatementSet) -> Result<(), ServerError> {
    let parameter_order: Option<Signed<Order>> = read_intact_record(disk, V3_PARAMETER_ORDER_FILE, V3_FILE_VERSION)?;
    let revocations: Option<V3Revocations> = read_intact_record(disk, V3_REVOCATIONS_FILE, V3_FILE_VERSION)?;
    if parameter_order.is_none() && revocations.is_none() {
        return Ok(());
    }
    let V3Revocations { applied_orders, pending_orders, .. } = revocations.unwrap_or_default();
    let pending_orders = pending_orders.iter().flatten().map(|(_, order)| order);
    for order in applied_orders.iter().flatten().chain(pending_orders).chain(&parameter_order) {
        set.insert_applied_order(order);
    }
    store_changes(disk, set.take_changes())?;
    Ok([V3_PARAMETER_ORDER_FILE, V3_REVOCATIONS_FILE].into_iter().try_for_each(|name| disk.remove_file(name))?)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use qpost_protocol::ServerId;
    use qpost_protocol::keys::{Secret, SigningKey};
    use qpost_protocol::parameters::Parameters;
    use qpost_runtime::MemoryDisk;

    use super::*;

    #[test]
    fn orders_of_0_3_0_move_to_the_statements_and_a_damaged_file_is_quarantined() {
        let (disk, key) = (MemoryDisk::new(), SigningKey::from_seed(&Secret::from_bytes([1; 32])));
        let network = key.get_verifying_key();
        let count_statements = || {
            let mut set = StatementSet::new(network, key.clone());
            load_statements(&disk, &mut set).unwrap();
            set.iter_statements().count()
        };
        let sign_revocation = |id| key.sign_value(network, Order::RevokeServer(ServerId(id)));
        let pending_orders = [2, 3, 4].map(|id| vec![(6u8, sign_revocation(id))]);
        let revocations = (300u64, vec![sign_revocation(0)], vec![sign_revocation(1)], pending_orders);
        write_record(&disk, "revocation-orders.bin", 1, &revocations).unwrap();
        let parameters = key.sign_value(network, Parameters::derive_defaults(10, 8, Duration::from_secs(1), 0));
        write_record(&disk, "parameter-order.bin", 1, &key.sign_value(network, Order::SetParameters(parameters)))
            .unwrap();
        assert_eq!([count_statements(), count_statements()], [6, 6]);
        assert_eq!(disk.list_files("").unwrap(), [STATEMENTS_FILE]);
        disk.replace_file(STATEMENTS_FILE, b"damaged content").unwrap();
        assert_eq!((count_statements(), disk.list_files("").unwrap()), (0, vec!["damaged/statements.bin".into()]));
    }
}
