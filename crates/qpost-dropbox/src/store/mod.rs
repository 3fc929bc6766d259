//! This server's shares of the dropbox rows, on disk.

mod adjacent;
mod code_store;
mod geometry;
mod index;
mod segment;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_field::Fp;
use qpost_protocol::code::Code;
use qpost_runtime::{Disk, Environment};

use self::adjacent::restore_adjacent_rows;
pub use self::code_store::CodeStore;
use self::geometry::Geometry;
use self::index::Index;
use self::segment::remove_segments_before;
pub(crate) use self::segment::split_rows;
use crate::{DropboxError, Encoding};

/// One [`CodeStore`] for each code in use. Clones share their state.
#[derive(Clone)]
pub struct Dropbox {
    disk: Arc<dyn Disk>,
    /// Has an entry for every code that has files.
    stores: Arc<Mutex<BTreeMap<Geometry, Arc<CodeStore>>>>,
}

impl Dropbox {
    /// Opens the dropbox on the environment's disk. Any rows that 0.1.0 stored have `founding_column_count` columns.
    /// It blocks, but reads no row unless an index must be rebuilt.
    pub fn open(environment: &Environment, founding_column_count: usize) -> Result<Self, DropboxError> {
        let (disk, mut stores) = (environment.disk.clone(), BTreeMap::new());
        let names = disk.list_files("dropbox/")?;
        let geometries = names.iter().filter_map(|name| Geometry::from_file_name(name, founding_column_count));
        for geometry in BTreeSet::from_iter(geometries) {
            restore_adjacent_rows(&*disk, geometry)?;
            let index = Index::load(&*disk, geometry)?;
            stores.insert(geometry, Arc::new(CodeStore::new(disk.clone(), geometry, Some(index))));
        }
        Ok(Self { disk, stores: Arc::new(stores.into()) })
    }

    /// Returns the shares in `code`. It never waits for the disk.
    pub fn open_code(&self, code: Code) -> Arc<CodeStore> {
        self.open_store(Encoding::Striped(code))
    }

    /// Returns the shares in `encoding`. The store of a code of 0.1.0 counts the rows of 0.1.0.
    pub fn open_store(&self, encoding: Encoding) -> Arc<CodeStore> {
        let geometry = Geometry::from(encoding);
        let create_store = || Arc::new(CodeStore::new(self.disk.clone(), geometry, None));
        self.stores.lock().entry(geometry).or_insert_with(create_store).clone()
    }

    /// Returns how many of `rows` this server does not hold in `code`. It never waits for the disk.
    pub fn count_missing_rows(&self, code: Code, rows: Range<u64>) -> u64 {
        self.open_code(code).count_missing_rows(rows)
    }

    /// Returns the parts of `rows` that this server holds in none of `encodings`, in ascending order.
    pub fn find_absent_rows(&self, encodings: &[Encoding], rows: Range<u64>) -> Vec<Range<u64>> {
        encodings.iter().fold(vec![rows], |gaps, &encoding| {
            let store = self.open_store(encoding);
            let find_missing_rows = |gap| match encoding {
                Encoding::Striped(_) => store.find_missing_rows(gap),
                Encoding::V1(code) => code.find_missing_rows(&store, gap),
            };
            gaps.into_iter().flat_map(find_missing_rows).collect()
        })
    }

    pub(crate) fn has_rows(&self, encoding: Encoding, rows: Range<u64>) -> bool {
        match encoding {
            Encoding::Striped(code) => self.open_code(code).has_rows(rows),
            Encoding::V1(_) => self.find_absent_rows(&[encoding], rows).is_empty(),
        }
    }

    /// Returns this server's share of the groups that hold `rows`, or `None` if a part is missing or unreadable.
    pub(crate) fn read_share(&self, encoding: Encoding, rows: Range<u64>) -> Option<Vec<Fp>> {
        let store = Some(self.open_store(encoding)).filter(|_| self.has_rows(encoding, rows.clone()))?;
        match encoding {
            Encoding::Striped(_) => store.read_rows(rows).ok(),
            Encoding::V1(code) => code.read_share(&store, rows),
        }
    }

    /// Applies [`CodeStore::remove_rows_before`] to every striped code.
    pub fn remove_rows_before(&self, first_row: u64) -> Result<(), DropboxError> {
        let stores = self.list_stores(|geometry| matches!(geometry, Geometry::Striped(_)));
        stores.iter().try_for_each(|store| store.remove_rows_before(first_row))
    }

    /// Applies [`CodeStore::remove_rows_from`] to every striped code.
    pub fn remove_rows_from(&self, first_row: u64) -> Result<(), DropboxError> {
        let stores = self.list_stores(|geometry| matches!(geometry, Geometry::Striped(_)));
        stores.iter().try_for_each(|store| store.remove_rows_from(first_row))
    }

    /// Deletes the segments of striped codes that end before `first_row`, from a dropbox on `disk` that is not open.
    pub fn remove_expired_segments(disk: &dyn Disk, first_row: u64) -> Result<(), DropboxError> {
        let names = disk.list_files("dropbox/")?;
        let geometries = BTreeSet::from_iter(names.iter().filter_map(|name| Geometry::from_file_name(name, 0)));
        let mut geometries = geometries.into_iter().filter(|geometry| matches!(geometry, Geometry::Striped(_)));
        Ok(geometries.try_for_each(|geometry| remove_segments_before(disk, geometry, first_row))?)
    }

    /// Deletes the shares in every encoding but `kept_encodings`. It touches the disk only if there are any.
    pub fn remove_other_codes(&self, kept_encodings: &[Encoding]) -> Result<(), DropboxError> {
        let stores = self.list_stores(|geometry| kept_encodings.iter().all(|&kept| geometry != kept.into()));
        stores.iter().try_for_each(|store| store.remove_all_rows())
    }

    fn list_stores(&self, predicate: impl Fn(Geometry) -> bool) -> Vec<Arc<CodeStore>> {
        let stores = self.stores.lock();
        stores.iter().filter(|&(&geometry, _)| predicate(geometry)).map(|(_, store)| store.clone()).collect()
    }
}
