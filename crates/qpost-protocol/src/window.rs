//! The ranges of dropbox rows that fetches cover, and the selectors that name one row of them.
//!
//! The *entries* of a window are its rows, its [index pages](crate::index), and the rows of its [`Sample`]. Entry
//! `b (b - 1) / 2 + a` is named by the pair a < b. A *selector* x is nonzero at a and b only, so the sum of
//! `x[a] x[b] entry[a, b]` over all pairs is a multiple of that entry.
//!
//! The digits of a long window each name only [`DIGIT_VALUES`] indices: the first the lowest, and the second the
//! [`COMMON_INDICES`] and the highest. From entry 1,079,715 on, the enumeration skips the pairs that they cannot name.

use std::ops::Range;

use qpost_field::Fp;
use serde::{Deserialize, Serialize};

use crate::Round;
use crate::code::Code;
use crate::index::get_page_length;

/// The length of a *digit*, which names an index of a selector as a selector names an entry.
/// The 12 digits of a fetch fit 6 rows of a client's sharing among 486 key holders.
pub const DIGIT_LENGTH: usize = 70;
/// The number of indices that a digit can name.
pub const DIGIT_VALUES: usize = DIGIT_LENGTH * (DIGIT_LENGTH - 1) / 2;
/// The number of the lowest indices, which both digits can name.
pub const COMMON_INDICES: usize = 1470;
/// The number of indices that either digit can name.
pub const MAX_SELECTOR_LENGTH: usize = 2 * DIGIT_VALUES - COMMON_INDICES;
/// The most rows of a window: 7 days of 5,000 clients. With their index pages they fit [`MAX_SELECTOR_LENGTH`].
pub const MAX_WINDOW_ROWS: u64 = 4_500_000;
/// The most rows of a [`Sample`]. While two rounds publish at most 860, as with 5,000 clients, samples cover every row with
/// each of the [`SAMPLE_STRIDES`].
pub const SAMPLE_ROWS: u64 = 2606;
/// The distances between the rows of a [`Sample`]. Each in turn is used once for each of its residues. Their sum is prime,
/// so that daily sessions see every residue.
pub const SAMPLE_STRIDES: [u64; 3] = [333, 337, 339];
/// Each stride divided by the golden ratio, so that any run of passes covers a proportional part of a round's rows. Each is
/// coprime to its stride.
const RESIDUE_STEPS: [u64; 3] = [206, 208, 209];

/// Evenly spaced rows before a window, whose residue changes after every two rounds and is the same for all clients.
///
/// A fetch reads one cell per column, so consecutive rows must be scanned as often as their fullest column has cells.
/// Samples separate the cells of a burst. Cells of one column that share a sample of one stride share none of the next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sample {
    /// Each row divided by the stride.
    pub indices: Range<u64>,
    stride: u64,
    residue: u64,
}

impl Sample {
    /// Returns the row that has `index`.
    pub fn get_row(&self, index: u64) -> u64 {
        index * self.stride + self.residue
    }

    /// Returns whether `row` is in the sample.
    pub fn has_row(&self, row: u64) -> bool {
        row % self.stride == self.residue && self.indices.contains(&(row / self.stride))
    }

    /// Returns the indices of the sample's rows that are in `rows`.
    pub fn intersect_rows(&self, rows: &Range<u64>) -> Range<u64> {
        let [start, end] = [rows.start, rows.end].map(|row| count_earlier_rows(row, self.stride, self.residue));
        Window::from(self.indices.clone()).intersect_rows(&(start..end))
    }
}

/// Returns the number of rows below `end_row` that have `residue` modulo `stride`.
fn count_earlier_rows(end_row: u64, stride: u64, residue: u64) -> u64 {
    end_row.saturating_sub(residue).div_ceil(stride)
}

/// Returns the stride and the residue of the samples of `round`.
fn get_sample_spacing(round: Round) -> (u64, u64) {
    let (mut pass, mut index) = (round / 2 % SAMPLE_STRIDES.iter().sum::<u64>(), 0);
    while pass >= SAMPLE_STRIDES[index] {
        (pass, index) = (pass - SAMPLE_STRIDES[index], index + 1);
    }
    (SAMPLE_STRIDES[index], pass * RESIDUE_STEPS[index] % SAMPLE_STRIDES[index])
}

/// The rows that a fetch covers. Those that the dropbox does not store read as zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Window {
    /// The first row.
    pub start: u64,
    /// The row after the last.
    pub end: u64,
    /// Whether the fetch also covers a [`Sample`].
    pub has_sample: bool,
}

impl From<Range<u64>> for Window {
    fn from(rows: Range<u64>) -> Self {
        Self { start: rows.start, end: rows.end, has_sample: false }
    }
}

impl Window {
    /// Returns whether the window has between 0 and [`MAX_WINDOW_ROWS`] rows, all below 2^48.
    pub fn is_valid(self) -> bool {
        self.end.checked_sub(self.start).is_some_and(|row_count| row_count <= MAX_WINDOW_ROWS) && self.end < 1 << 48
    }

    /// Returns the rows.
    pub fn get_rows(self) -> Range<u64> {
        self.start..self.end
    }

    /// Returns the number of rows.
    pub fn get_row_count(self) -> u64 {
        self.end.saturating_sub(self.start)
    }

    /// Returns the rows that are also in `rows`. The result's start never exceeds its end.
    pub fn intersect_rows(self, rows: &Range<u64>) -> Range<u64> {
        let start = self.start.max(rows.start);
        start..self.end.min(rows.end).max(start)
    }

    /// Returns the entry of the index page that lists `row`, which must not precede the window.
    pub fn get_page_entry(self, code: Code, row: u64) -> u64 {
        self.get_row_count() + row / get_page_length(code) - self.start / get_page_length(code)
    }

    /// Returns the number of rows, with the most that its sample has.
    pub fn count_covered_rows(self) -> u64 {
        self.get_row_count().saturating_add(self.get_sample_length())
    }

    fn get_sample_length(self) -> u64 {
        u64::from(self.has_sample) * SAMPLE_ROWS
    }

    /// Returns the sample of a fetch in `round`. It is empty unless `has_sample` is set.
    pub fn get_sample(self, round: Round) -> Sample {
        let (stride, residue) = get_sample_spacing(round);
        let end = count_earlier_rows(self.start, stride, residue);
        Sample { indices: end.saturating_sub(self.get_sample_length())..end, stride, residue }
    }

    /// Returns the entry of the sample's first row, which follows the last index page.
    pub fn get_first_sample_entry(self, code: Code) -> u64 {
        self.get_page_entry(code, self.end.saturating_sub(1).max(self.start)) + 1
    }

    /// Returns the entry of `row` in a fetch of `round`, if that covers it.
    pub fn find_row_entry(self, code: Code, round: Round, row: u64) -> Option<u64> {
        let sample = self.get_sample(round);
        if sample.has_row(row) {
            return Some(self.get_first_sample_entry(code) + row / sample.stride - sample.indices.start);
        }
        self.get_rows().contains(&row).then(|| row - self.start)
    }

    /// Returns the number of elements of a selector.
    pub fn get_selector_length(self, code: Code) -> usize {
        get_entry_pair(self.get_first_sample_entry(code) + self.get_sample_length() - 1)[1] + 1
    }
}

/// Returns the pair a < b with `index = b (b - 1) / 2 + a`.
fn get_pair(index: usize) -> [usize; 2] {
    let high_index = (8 * index + 1).isqrt().div_ceil(2);
    [index - high_index * (high_index - 1) / 2, high_index]
}

/// Returns the number of entries whose pair ends with `high_index`. Their low indices count from 0.
pub fn count_low_indices(high_index: usize) -> usize {
    if high_index < DIGIT_VALUES { high_index.min(COMMON_INDICES) } else { DIGIT_VALUES }
}

/// Returns the indices a < b at which the selector of `entry` is nonzero.
pub fn get_entry_pair(entry: u64) -> [usize; 2] {
    const COMMON_END: usize = COMMON_INDICES * (COMMON_INDICES - 1) / 2;
    const FIRST_DIGIT_END: usize = COMMON_END + (DIGIT_VALUES - COMMON_INDICES) * COMMON_INDICES;
    let (offset, width) = match entry as usize {
        entry @ ..COMMON_END => return get_pair(entry),
        entry @ COMMON_END..FIRST_DIGIT_END => (entry - COMMON_END, COMMON_INDICES),
        entry => (entry - FIRST_DIGIT_END, DIGIT_VALUES),
    };
    [offset % width, width + offset / width]
}

/// Writes the two digits of the selector of `entry`, whose nonzero elements are `factors`, to the zeros in `digits`.
pub(crate) fn write_digits(entry: u64, factors: [Fp; 2], digits: &mut [Fp]) {
    let [low_index, high_index] = get_entry_pair(entry);
    let terms = match high_index {
        ..COMMON_INDICES => [(low_index, factors[0]), (high_index, factors[1])],
        COMMON_INDICES..DIGIT_VALUES => [(high_index, factors[1]), (low_index, factors[0])],
        _ => [(low_index, factors[0]), (high_index - DIGIT_VALUES + COMMON_INDICES, factors[1])],
    };
    for (digit, (value, factor)) in digits.chunks_mut(DIGIT_LENGTH).zip(terms) {
        let [first, second] = get_pair(value);
        (digit[first], digit[second]) = (factor, Fp::ONE);
    }
}

/// Returns element `index` of the selector that two concatenated `digits` name. It applies to shares as well.
pub fn multiply_digits(digits: &[Fp], index: usize) -> Fp {
    let (digits, value) = match index {
        ..COMMON_INDICES => (digits, index),
        COMMON_INDICES..DIGIT_VALUES => (&digits[..DIGIT_LENGTH], index),
        DIGIT_VALUES..MAX_SELECTOR_LENGTH => (&digits[DIGIT_LENGTH..], index - DIGIT_VALUES + COMMON_INDICES),
        _ => return Fp::ZERO,
    };
    let [first, second] = get_pair(value);
    digits.chunks(DIGIT_LENGTH).map(|digit| digit[first] * digit[second]).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digits_expand_to_the_selector_of_entries_throughout_the_longest_window() {
        for entry in (0..4_750_000).step_by(4999) {
            let (mut digits, factors) = ([Fp::ZERO; 2 * DIGIT_LENGTH], [2, 3].map(Fp::new));
            write_digits(entry, factors, &mut digits);
            let selector = (0..MAX_SELECTOR_LENGTH + 9).map(|index| (index, multiply_digits(&digits, index)));
            let expected = get_entry_pair(entry).into_iter().zip(factors);
            assert!(selector.filter(|&(_, element)| element != Fp::ZERO).eq(expected), "entry is {entry}");
        }
    }

    #[test]
    fn entries_enumerate_all_pairs_in_order() {
        let pairs = (1..MAX_SELECTOR_LENGTH).flat_map(|high| (0..count_low_indices(high)).map(move |low| [low, high]));
        assert!((0..).zip(pairs).all(|(entry, pair)| get_entry_pair(entry) == pair));
    }

    #[test]
    fn samples_of_a_moving_window_cover_each_row_in_two_rounds_with_each_stride() {
        let (rows, mut strides) = (1_000_000..1_003_000, vec![Vec::new(); 3000]);
        for round in 0..5000 {
            let start = round * 430;
            let sample = Window { start, end: start + 9, has_sample: true }.get_sample(round);
            for index in sample.intersect_rows(&rows) {
                strides[(sample.get_row(index) - rows.start) as usize].push(sample.stride);
            }
        }
        for (row, strides) in rows.zip(strides) {
            let counts = SAMPLE_STRIDES.map(|stride| strides.iter().filter(|&&other| other == stride).count());
            assert!(counts.iter().all(|&count| count >= 2) && strides.len() <= 8, "row {row} has {counts:?}");
        }
    }

    #[test]
    fn rows_pages_and_the_sample_have_distinct_entries_within_the_selector() {
        let (code, window) = (Code::from_lanes(72), Window { start: 900_000, end: 900_300, has_sample: true });
        let rows = (0..window.end + 2 * SAMPLE_STRIDES[2]).filter_map(|row| window.find_row_entry(code, 77, row));
        let pages =
            std::collections::BTreeSet::from_iter(window.get_rows().map(|row| window.get_page_entry(code, row)));
        let mut entries = Vec::from_iter(rows.chain(pages));
        entries.sort_unstable();
        assert_eq!(entries, Vec::from_iter(0..300 + 3 + SAMPLE_ROWS));
        assert_eq!(get_entry_pair(302 + SAMPLE_ROWS)[1] + 1, window.get_selector_length(code));
    }

    #[test]
    fn reversed_and_oversized_windows_are_invalid() {
        assert!(Window::from(5..5).is_valid() && Window::from(5..5 + MAX_WINDOW_ROWS).is_valid());
        assert!(
            !Window { start: 5, end: 4, has_sample: false }.is_valid()
                && !Window::from(5..6 + MAX_WINDOW_ROWS).is_valid()
        );
        assert!(!Window::from(u64::MAX..u64::MAX).is_valid());
    }
}
