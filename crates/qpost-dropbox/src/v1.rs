//! The dropbox of 0.1.0, as a source from which servers re-encode.
//!
//! A row of 0.1.0 has a power of two of columns, and each cell ends with a checksum. Every cell keeps its linear index,
//! so mailboxes stay valid. Zero cells fill the first and the last of the new rows.

use std::ops::Range;

use qpost_field::Fp;
use qpost_protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT};
use serde::{Deserialize, Serialize};

use crate::{CodeStore, Encoding};

/// The elements of a stored cell of 0.1.0: the body and its checksum.
pub(crate) const V1_CELL_ELEMENTS: usize = BODY_ELEMENTS + 2;
/// The disjoint sets of lane points that the groups of a row had in turn.
const LANE_SET_COUNT: u64 = 4;

/// A code in which 0.1.0 stored the dropbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct V1Code {
    /// The cells of a row of 0.1.0.
    pub column_count: usize,
    /// k, which divides `column_count`.
    pub lanes: usize,
    /// The first row of `column_count` cells that had not expired at the upgrade.
    pub first_row: u64,
    /// The rows of `column_count` cells that 0.1.0 committed.
    pub row_count: u64,
}

impl V1Code {
    fn get_row_groups(self) -> u64 {
        (self.column_count / self.lanes) as u64
    }

    pub(crate) fn get_first_lane(self, group: u64) -> usize {
        (group % self.get_row_groups() % LANE_SET_COUNT) as usize * self.lanes
    }

    /// Returns the stored rows of 0.1.0 that hold a cell of the new `rows`.
    fn get_v1_rows(self, rows: Range<u64>) -> Range<u64> {
        let groups = Encoding::V1(self).get_groups(rows);
        (groups.start / self.get_row_groups()).max(self.first_row)
            ..groups.end.div_ceil(self.get_row_groups()).min(self.row_count)
    }

    /// Returns the new rows that hold a cell of `v1_rows`.
    pub fn convert_rows(self, v1_rows: Range<u64>) -> Range<u64> {
        let [start, end] = [v1_rows.start, v1_rows.end].map(|row| row * self.column_count as u64);
        start / COLUMN_COUNT as u64..end.div_ceil(COLUMN_COUNT as u64)
    }

    /// Returns the parts of the new `rows` of which `store` lacks a cell, in ascending order.
    pub(crate) fn find_missing_rows(self, store: &CodeStore, rows: Range<u64>) -> Vec<Range<u64>> {
        let gaps = store.find_missing_rows(self.get_v1_rows(rows.clone()));
        let later_rows = self.convert_rows(0..self.row_count).end..rows.end;
        (gaps.into_iter().map(|gap| self.convert_rows(gap)).chain([later_rows]))
            .map(|gap| gap.start.max(rows.start)..gap.end.min(rows.end))
            .filter(|gap| !gap.is_empty())
            .collect()
    }

    /// Returns the share of each group that holds a cell of the new `rows`, in the element order of a striped code.
    pub(crate) fn read_share(self, store: &CodeStore, rows: Range<u64>) -> Option<Vec<Fp>> {
        let (encoding, v1_rows) = (Encoding::V1(self), self.get_v1_rows(rows.clone()));
        let (first_stored_group, stored) = (v1_rows.start * self.get_row_groups(), store.read_rows(v1_rows).ok()?);
        let find_stored_group =
            |index: u64| stored.chunks(V1_CELL_ELEMENTS).nth(index.checked_sub(first_stored_group)? as usize);
        let mut share = vec![Fp::ZERO; encoding.get_share_elements(rows.clone())];
        for (group, index) in share.chunks_mut(BODY_ELEMENTS).zip(encoding.get_groups(rows)) {
            let Some(stored_group) = find_stored_group(index) else { continue };
            group.copy_from_slice(&stored_group[..BODY_ELEMENTS]);
            group.rotate_right(1);
        }
        Some(share)
    }
}
