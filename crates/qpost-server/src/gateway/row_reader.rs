//! The dropbox reads of a poll's scan, which end with its attempt.
//!
//! A blocking scan cannot be dropped. Without this, the scans of timed-out attempts would pile up, each with its buffers.

use std::ops::Range;
use std::sync::{Arc, Weak};

use qpost_dropbox::{Dropbox, DropboxError};
use qpost_field::Fp;

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Dropbox(#[from] DropboxError),
    #[error("the poll attempt has ended")]
    Cancelled,
}

pub struct RowReader {
    dropbox: Dropbox,
    code_lanes: usize,
    guard: Weak<()>,
}

/// Returns a reader of the code with `code_lanes`, and a guard after whose drop every read fails.
pub fn open_row_reader(dropbox: &Dropbox, code_lanes: usize) -> (RowReader, Arc<()>) {
    let guard = Arc::new(());
    (RowReader { dropbox: dropbox.clone(), code_lanes, guard: Arc::downgrade(&guard) }, guard)
}

impl RowReader {
    pub fn read_rows(&self, rows: Range<u64>, visit: &mut dyn FnMut(u64, &[Fp])) -> Result<(), ReadError> {
        self.guard.upgrade().ok_or(ReadError::Cancelled)?;
        Ok(self.dropbox.get_store(self.code_lanes)?.read_rows(rows, visit)?)
    }
}

#[cfg(test)]
mod tests {
    use qpost_runtime::{Environment, MemoryDisk};

    use super::*;

    #[test]
    fn reads_fail_once_the_guard_is_dropped() {
        let dropbox = Dropbox::open(&Environment::from_disk(Arc::new(MemoryDisk::new())), 4).unwrap();
        let (reader, guard) = open_row_reader(&dropbox, 2);
        assert!(reader.read_rows(0..0, &mut |_, _| {}).is_ok());
        drop(guard);
        assert!(matches!(reader.read_rows(0..0, &mut |_, _| {}), Err(ReadError::Cancelled)));
    }
}
