//! This server's shares of the dropbox rows, on disk.

mod code_store;
mod index;
mod segment;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use qpost_runtime::Environment;

pub use self::code_store::CodeStore;
pub(crate) use self::segment::{Geometry, list_numbered_files};
use crate::DropboxError;

/// One [`CodeStore`] for each possible number of lanes. Most are empty, and have no files. Clones share their state.
#[derive(Clone)]
pub struct Dropbox {
    column_count: usize,
    stores: Arc<[CodeStore]>,
}

impl Dropbox {
    /// Opens the dropbox on the environment's disk. It blocks, but reads no row unless an index must be rebuilt.
    pub fn open(environment: &Environment, column_count: usize) -> Result<Self, DropboxError> {
        if !column_count.is_power_of_two() {
            return Err(DropboxError::InvalidParameters { column_count, code_lanes: 1 });
        }
        let open_store = |exponent: u32| {
            CodeStore::open(environment.disk.clone(), Geometry { column_count, code_lanes: 1 << exponent })
        };
        Ok(Self { column_count, stores: (0..=column_count.ilog2()).map(open_store).collect::<Result<_, _>>()? })
    }

    /// Returns the shares of the code with `code_lanes`.
    pub fn get_store(&self, code_lanes: usize) -> Result<&CodeStore, DropboxError> {
        let store = self.stores.iter().find(|store| store.get_geometry().code_lanes == code_lanes);
        store.ok_or(DropboxError::InvalidParameters { column_count: self.column_count, code_lanes })
    }

    /// Returns how many of `rows` this server does not hold with `code_lanes`. It never waits for the disk.
    pub fn count_missing_rows(&self, code_lanes: usize, rows: Range<u64>) -> u64 {
        let row_count = rows.end.saturating_sub(rows.start);
        self.get_store(code_lanes).map_or(row_count, |store| store.count_missing_rows(rows))
    }

    /// Returns the parts of `rows` that this server holds in none of the codes with `stored_lanes`, in ascending order.
    pub fn find_absent_rows(&self, stored_lanes: &BTreeSet<usize>, rows: Range<u64>) -> Vec<Range<u64>> {
        let stores = stored_lanes.iter().filter_map(|&lanes| self.get_store(lanes).ok());
        stores.fold(vec![rows], |gaps, store| gaps.into_iter().flat_map(|gap| store.find_missing_rows(gap)).collect())
    }

    /// Applies [`CodeStore::remove_rows_before`] to every code.
    pub fn remove_rows_before(&self, first_row: u64) -> Result<(), DropboxError> {
        self.stores.iter().try_for_each(|store| store.remove_rows_before(first_row))
    }

    /// Deletes the shares of every code but those with `kept_lanes`. It touches the disk only if there are any.
    pub fn remove_other_codes(&self, kept_lanes: &BTreeSet<usize>) -> Result<(), DropboxError> {
        let mut obsolete = self.stores.iter().filter(|store| !kept_lanes.contains(&store.get_geometry().code_lanes));
        obsolete.try_for_each(CodeStore::remove_all_rows)
    }

    pub(crate) fn get_column_count(&self) -> usize {
        self.column_count
    }
}
