//! The ranges of dropbox rows that fetches cover, and the selectors that name one row of them.
//!
//! The *entries* of a window are its rows, and then its [index pages](crate::index). Entry `b (b - 1) / 2 + a` is named
//! by the pair a < b. A *selector* x is nonzero at a and b only, so the sum of `x[a] x[b] entry[a, b]` over all pairs is a
//! multiple of that entry.

use std::ops::Range;

use qpost_field::Fp;
use serde::{Deserialize, Serialize};

use crate::code::Code;
use crate::index::get_page_length;

/// The length of a *digit*, which names an index of a selector as a selector names an entry.
pub const DIGIT_LENGTH: usize = 79;
/// The number of indices that a digit can name.
pub const MAX_SELECTOR_LENGTH: usize = DIGIT_LENGTH * (DIGIT_LENGTH - 1) / 2;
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

/// Returns the indices a < b at which the selector of `entry` is nonzero.
pub fn get_entry_pair(entry: u64) -> [usize; 2] {
    let high_index = (8 * entry + 1).isqrt().div_ceil(2);
    [(entry - high_index * (high_index - 1) / 2) as usize, high_index as usize]
}

/// Returns element `index` of the selector that two concatenated `digits` name. It applies to shares as well.
pub fn multiply_digits(digits: &[Fp], index: usize) -> Fp {
    let [low_index, high_index] = get_entry_pair((index % MAX_SELECTOR_LENGTH) as u64);
    digits.chunks(DIGIT_LENGTH).map(|digit| digit[low_index] * digit[high_index]).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_enumerate_all_pairs_in_order() {
        let pairs = (1..MAX_SELECTOR_LENGTH).flat_map(|high| (0..high).map(move |low| [low, high]));
        assert!((0..).zip(pairs).all(|(entry, pair)| get_entry_pair(entry) == pair));
    }

    #[test]
    fn reversed_and_oversized_windows_are_invalid() {
        assert!(Window::from(5..5).is_valid() && Window::from(5..5 + MAX_WINDOW_ROWS).is_valid());
        assert!(!Window { start: 5, end: 4 }.is_valid() && !Window::from(5..6 + MAX_WINDOW_ROWS).is_valid());
        assert!(!Window::from(u64::MAX..u64::MAX).is_valid());
    }
}
