//! Removes the dropbox rows that another lineage has written.

use qpost_dropbox::Dropbox;
use qpost_protocol::lineage::Lineage;
use qpost_protocol::row_writers::RowWriters;
use qpost_runtime::Disk;

use crate::ServerError;
use crate::storage::{read_record, read_replaceable_record, write_record};

/// Holds the writers of the stored rows.
const WRITERS_FILE: &str = "row-writers.bin";
const WRITERS_VERSION: u8 = 1;
/// In 0.3.0, the latest restart whose discarded rows the server had removed.
const V3_GENERATION_FILE: &str = "dropbox-generation.bin";
const V3_GENERATION_VERSION: u8 = 1;

/// Removes the rows whose stored writers differ from `writers`, and then stores those. A crash repeats it. No other task
/// may use `dropbox`. Blocks.
pub fn remove_replaced_rows(disk: &dyn Disk, dropbox: &Dropbox, writers: &RowWriters) -> Result<(), ServerError> {
    let first_replaced_row = match read_record::<RowWriters>(disk, WRITERS_FILE, WRITERS_VERSION) {
        Ok(Some(stored)) if stored == *writers => return Ok(()),
        Ok(Some(stored)) => stored.find_changes(writers).first_replaced_row,
        // The rows are those of the ledger, unless 0.3.0 stopped between a restart and their removal.
        Ok(None) => match read_replaceable_record::<Lineage>(disk, V3_GENERATION_FILE, V3_GENERATION_VERSION)? {
            Some(lineage) if lineage < writers.get_lineage() => {
                RowWriters::default().find_changes(writers).first_replaced_row
            }
            _ => u64::MAX,
        },
        Err(ServerError::UnreadableFile { .. }) if writers.get_lineage() == 0 => u64::MAX,
        Err(error @ ServerError::UnreadableFile { .. }) => {
            tracing::warn!(%error, "removing all dropbox rows, because their writers are unknown");
            0
        }
        Err(error) => return Err(error),
    };
    dropbox.remove_rows_from(first_replaced_row)?;
    write_record(disk, WRITERS_FILE, WRITERS_VERSION, writers)
}
