//! Sets of dropbox rows that servers exchange.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

/// The most ranges of a [`RowSet`].
pub const MAX_ROW_RANGES: usize = 256;

/// Rows in at most [`MAX_ROW_RANGES`] ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Range<u64>>", into = "Vec<Range<u64>>")]
pub struct RowSet(RangeSet<u64>);

impl RowSet {
    /// Returns the smallest set that has the ascending, disjoint `ranges`. If they are too many, it joins the closest ones.
    pub fn from_ranges(ranges: &[Range<u64>]) -> Self {
        let mut spaces = Vec::from_iter(ranges.array_windows().map(|[left, right]| left.end..right.start));
        spaces.sort_by_key(|space| space.end - space.start);
        spaces.truncate(ranges.len().saturating_sub(MAX_ROW_RANGES));
        Self(ranges.iter().cloned().chain(spaces).filter(|rows| !rows.is_empty()).collect())
    }

    /// Returns the ascending ranges of the rows that at least `min_count` of `sets` have. `min_count` must be positive.
    pub fn list_common_rows<'a>(sets: impl Iterator<Item = &'a Self>, min_count: usize) -> Vec<Range<u64>> {
        let mut changes = BTreeMap::<u64, isize>::new();
        for rows in sets.flat_map(|set| set.0.iter()) {
            *changes.entry(rows.start).or_default() += 1;
            *changes.entry(rows.end).or_default() -= 1;
        }
        let (mut common, mut count) = (RangeSet::new(), 0);
        for ((&start, change), &end) in changes.iter().zip(changes.keys().skip(1)) {
            count += change;
            common.extend((count as usize >= min_count).then_some(start..end));
        }
        common.into_iter().collect()
    }

    /// Iterates over its ranges, in ascending order.
    pub fn iter_ranges(&self) -> impl Iterator<Item = &Range<u64>> {
        self.0.iter()
    }

    /// Returns whether it has no row.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether it has one of `rows`.
    pub fn has_any_row(&self, rows: &Range<u64>) -> bool {
        !rows.is_empty() && self.0.overlaps(rows)
    }

    /// Returns the parts of `rows` that it does not have, in ascending order.
    pub fn list_other_rows(&self, rows: &Range<u64>) -> Vec<Range<u64>> {
        if rows.is_empty() { Vec::new() } else { self.0.gaps(rows).collect() }
    }
}

impl TryFrom<Vec<Range<u64>>> for RowSet {
    type Error = &'static str;

    fn try_from(ranges: Vec<Range<u64>>) -> Result<Self, Self::Error> {
        if ranges.len() > MAX_ROW_RANGES || ranges.iter().any(Range::is_empty) {
            return Err("ranges must have at most MAX_ROW_RANGES elements, none of which is empty");
        }
        Ok(Self(ranges.into_iter().collect()))
    }
}

impl From<RowSet> for Vec<Range<u64>> {
    fn from(set: RowSet) -> Self {
        set.0.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    #[test]
    fn excess_ranges_are_joined_where_the_fewest_rows_lie_between_them() {
        let ranges =
            Vec::from_iter((1..=MAX_ROW_RANGES as u64 + 2).map(|index| 2 * index * index..2 * index * index + 1));
        let expected = Vec::from_iter(std::iter::once(2..19).chain(ranges[3..].iter().cloned()));
        assert_eq!(Vec::from(RowSet::from_ranges(&ranges)), expected);
    }

    #[test]
    fn common_rows_are_those_of_enough_sets() {
        let sets = [[0..5, 8..9], [3..6, 8..20], [4..8, 30..31]].map(|ranges| RowSet::from_ranges(&ranges));
        let common_rows = [1, 2, 3].map(|min_count| RowSet::list_common_rows(sets.iter(), min_count));
        assert_eq!(common_rows, [vec![0..20, 30..31], vec![3..6, 8..9], Vec::from_iter(Some(4..5))]);
    }

    #[test]
    fn fuzz_decoded_set_has_no_row_of_its_complement() {
        qpost_simulation::fuzz_parser(&[encode(&RowSet::from_ranges(&[1..3, 700..900]))], 2000, |input| {
            let Ok(set) = decode::<RowSet>(input) else { return false };
            assert!(set.iter_ranges().count() <= MAX_ROW_RANGES);
            assert!(!set.list_other_rows(&(0..u64::MAX)).iter().any(|rows| set.has_any_row(rows)));
            true
        });
    }
}
