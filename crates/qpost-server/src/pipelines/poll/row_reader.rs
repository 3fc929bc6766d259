//! The dropbox reads of a poll's scan, which end with its attempt.
//!
//! A blocking scan cannot be dropped. Without this, the scans of timed-out attempts would pile up, each with its buffers.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use qpost_dropbox::CodeStore;
use qpost_field::Fp;
use qpost_mpc::poll::RowSource;
use tokio::time::Instant;

/// The time that a scan has spent on reads.
pub type ReadDuration = Mutex<Duration>;

pub struct RowReader {
    store: Arc<CodeStore>,
    guard: Weak<ReadDuration>,
}

/// Returns a reader of `store`, and a guard after whose drop every read fails.
pub fn open_row_reader(store: Arc<CodeStore>) -> (RowReader, Arc<ReadDuration>) {
    let guard = Arc::default();
    (RowReader { store, guard: Arc::downgrade(&guard) }, guard)
}

impl RowSource for RowReader {
    fn has_rows(&self, rows: Range<u64>) -> bool {
        self.store.has_rows(rows)
    }

    fn read_rows(&self, rows: Range<u64>) -> Option<Vec<Fp>> {
        let (read_duration, start) = (self.guard.upgrade()?, Instant::now());
        let result = self.store.read_rows(rows);
        *read_duration.lock() += start.elapsed();
        result.inspect_err(|error| tracing::warn!(%error, "cannot scan the dropbox")).ok()
    }
}

#[cfg(test)]
mod tests {
    use qpost_dropbox::Dropbox;
    use qpost_protocol::code::Code;
    use qpost_runtime::{Environment, MemoryDisk};

    use super::*;

    #[test]
    fn reads_fail_once_the_guard_is_dropped() {
        let dropbox = Dropbox::open(&Environment::from_disk(Arc::new(MemoryDisk::new())), 12).unwrap();
        let (reader, guard) = open_row_reader(dropbox.open_code(Code::from_lanes(2)));
        assert!(reader.read_rows(0..0).is_some());
        drop(guard);
        assert!(reader.read_rows(0..0).is_none());
    }
}
