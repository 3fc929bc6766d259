//! The lineage that has written each row of the dropbox. Lineages reuse row numbers, so only both identify a row.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::lineage::Lineage;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Writer {
    lineage: Lineage,
    is_voided: bool,
}

/// The writer of every row number, by the first row of each range. The last range has the future rows, and the genesis
/// has written those before the first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowWriters(BTreeMap<u64, Writer>);

/// The differences between two [`RowWriters`]. Each is `u64::MAX` if there is no such row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowChanges {
    /// The first row that has another writer, or is no longer voided. A party forgets it and all later rows.
    pub first_replaced_row: u64,
    /// The first row that has become voided.
    pub first_voided_row: u64,
}

/// What 0.3.0 stored of a restart: its generation, its first kept row, the rows that it voided, and its row count.
pub type V3RestartRecord = (Lineage, u64, Range<u64>, u64);

impl RowWriters {
    /// Converts the `records` of 0.3.0, oldest first. That of a restart by 0.2.0 has a first kept row and no voided one.
    /// It lacks the row count of its base, so that restart counts as the writer of every row.
    pub fn from_v3_records(records: &[V3RestartRecord]) -> Self {
        let mut writers = Self::default();
        for (lineage, first_kept_row, voided_rows, row_count) in records.iter().filter(|record| record.0 > 0) {
            writers.start_lineage(*lineage, if *first_kept_row > 0 && voided_rows.is_empty() { 0 } else { *row_count });
        }
        records.iter().for_each(|(_, _, voided_rows, _)| writers.void_rows(voided_rows.clone()));
        writers
    }

    fn get_writer(&self, row: u64) -> Writer {
        self.0.range(..=row).next_back().map(|(_, &writer)| writer).unwrap_or_default()
    }

    /// Returns the lineage that has written `row`, and whether a restart has voided it.
    pub fn describe_row(&self, row: u64) -> (Lineage, bool) {
        let Writer { lineage, is_voided } = self.get_writer(row);
        (lineage, is_voided)
    }

    /// Returns the lineage that writes the future rows.
    pub fn get_lineage(&self) -> Lineage {
        self.get_writer(u64::MAX).lineage
    }

    /// Returns the first row whose writer is higher than `lineage`.
    pub fn find_first_later_row(&self, lineage: Lineage) -> Option<u64> {
        self.0.iter().find(|(_, writer)| writer.lineage > lineage).map(|(&row, _)| row)
    }

    /// Returns whether a restart by a release up to 0.3.0 counts as the writer of row 0. It has probably kept most rows.
    pub fn has_v3_first_writer(&self) -> bool {
        (1..=u32::MAX.into()).contains(&self.get_writer(0).lineage)
    }

    /// Makes `lineage` the writer of the rows from `row_count` on.
    pub fn start_lineage(&mut self, lineage: Lineage, row_count: u64) {
        self.0.split_off(&row_count);
        self.0.insert(row_count, Writer { lineage, is_voided: false });
    }

    /// Records that a restart has given up `rows`.
    pub fn void_rows(&mut self, rows: Range<u64>) {
        if !rows.is_empty() {
            self.0.extend([rows.start, rows.end].map(|row| (row, self.get_writer(row))));
            self.0.range_mut(rows).for_each(|(_, writer)| writer.is_voided = true);
        }
    }

    /// Returns the voided ranges that end after `first_row`, in ascending order.
    pub fn list_voided_rows(&self, first_row: u64) -> Vec<Range<u64>> {
        let ranges = self.0.iter().zip(self.0.keys().skip(1));
        let voided = ranges.filter(|&((_, writer), &end)| writer.is_voided && end > first_row);
        voided.map(|((&start, _), &end)| start..end).collect()
    }

    /// Returns what a party with these writers loses when it adopts `new`.
    pub fn find_changes(&self, new: &Self) -> RowChanges {
        let find_first_row = |is_change: fn(Writer, Writer) -> bool| {
            let rows = self.0.keys().chain(new.0.keys()).copied();
            rows.filter(|&row| is_change(self.get_writer(row), new.get_writer(row))).min().unwrap_or(u64::MAX)
        };
        RowChanges {
            first_replaced_row: find_first_row(|old, new| {
                old.lineage != new.lineage || (old.is_voided && !new.is_voided)
            }),
            first_voided_row: find_first_row(|old, new| new.is_voided && old != new),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha20Rng;

    use super::*;

    /// The content of a row is a unique number, or 0 once it is voided.
    #[test]
    fn rows_before_the_first_change_are_equal_in_any_two_lineages() {
        let (mut rng, mut lineages) = (ChaCha20Rng::seed_from_u64(1), vec![(RowWriters::default(), vec![1, 2, 3])]);
        for lineage in 1..60 {
            let (mut writers, mut rows) = lineages[rng.random_range(0..lineages.len())].clone();
            rows.truncate(rng.random_range(rows.len() - 3..=rows.len()));
            writers.start_lineage(lineage, rows.len() as u64);
            let start = rng.random_range(0..=rows.len());
            let end = rng.random_range(start..=rows.len().min(start + 1));
            writers.void_rows(start as u64..end as u64);
            rows[start..end].fill(0);
            rows.extend([1, 2, 3].map(|index| 10 * lineage + index));
            lineages.push((writers, rows));
        }
        for (old_writers, old_rows) in &lineages {
            let voided = Vec::from_iter(old_writers.list_voided_rows(0).into_iter().flatten());
            assert!((0..).zip(old_rows).all(|(row, &content)| voided.contains(&row) == (content == 0)));
            for (new_writers, new_rows) in &lineages {
                let RowChanges { first_replaced_row, first_voided_row } = old_writers.find_changes(new_writers);
                for (row, &content) in (0..first_replaced_row).zip(old_rows) {
                    let new_content = new_rows[row as usize];
                    assert!(new_content == content || (new_content == 0 && row >= first_voided_row), "row {row}");
                }
            }
        }
    }

    #[test]
    fn lossless_restart_changes_no_row_of_its_base() {
        let mut writers = RowWriters::default();
        writers.void_rows(3..5);
        let old_writers = writers.clone();
        writers.start_lineage(7, 100);
        let expected = RowChanges { first_replaced_row: 100, first_voided_row: u64::MAX };
        assert_eq!((old_writers.find_changes(&writers), writers.get_lineage()), (expected, 7));
    }
}
