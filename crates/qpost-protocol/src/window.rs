//! The ranges of dropbox rows that fetches cover, and the selectors that name one row of them.
//!
//! The *entries* of a window are its rows, and then its [index pages](crate::index). Entry `b (b - 1) / 2 + a` is named
//! by the pair a < b. A *selector* x is nonzero at a and b only, so the sum of `x[a] x[b] entry[a, b]` over all pairs is a
//! multiple of that entry.
//!
//! The digits of a long window each name only [`DIGIT_VALUES`] indices: the first the lowest, and the second the
//! [`COMMON_INDICES`] and the highest. From entry 1,079,715 on, the enumeration skips the pairs that they cannot name.

use std::ops::Range;

use qpost_field::Fp;
use serde::{Deserialize, Serialize};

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

/// The rows that a fetch covers. Those that the dropbox does not store read as zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Window {
    /// The first row.
    pub start: u64,
    /// The row after the last.
    pub end: u64,
}

impl From<Range<u64>> for Window {
    fn from(rows: Range<u64>) -> Self {
        Self { start: rows.start, end: rows.end }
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

    /// Returns the number of elements of a selector.
    pub fn get_selector_length(self, code: Code) -> usize {
        get_entry_pair(self.get_page_entry(code, self.end.saturating_sub(1).max(self.start)))[1] + 1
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
    fn reversed_and_oversized_windows_are_invalid() {
        assert!(Window::from(5..5).is_valid() && Window::from(5..5 + MAX_WINDOW_ROWS).is_valid());
        assert!(!Window { start: 5, end: 4 }.is_valid() && !Window::from(5..6 + MAX_WINDOW_ROWS).is_valid());
        assert!(!Window::from(u64::MAX..u64::MAX).is_valid());
    }
}
