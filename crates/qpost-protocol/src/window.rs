//! The ranges of dropbox rows that polls cover, and the two digits that select a row.
//!
//! A line is [`WINDOW_SIDE`] consecutive rows that start at a multiple of [`WINDOW_SIDE`]. The high
//! digit of a row selects its line within the window, and the low digit its offset in the line.
//! Every window has one further line, which holds its [index pages](crate::index).

use std::ops::Range;

use qpost_field::Prf;
use serde::{Deserialize, Serialize};

use crate::codec::encode;
use crate::parameters::{WINDOW_ROWS, WINDOW_SIDE};

/// The rows of a line.
pub const LINE_ROWS: u64 = WINDOW_SIDE as u64;
/// The first row of the index line. No stored row reaches it.
pub const INDEX_LINE_START: u64 = (1 << 56) * LINE_ROWS;
/// The values of the high digit: one for each line of stored rows, and one for the index line.
pub const HIGH_DIGIT_BASE: usize = WINDOW_SIDE + 1;

/// The rows that a poll covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Window {
    /// The newest [`WINDOW_SIDE`] lines, of which the last may be partly stored. They include at
    /// least the newest `WINDOW_ROWS - LINE_ROWS + 1` rows.
    Recent,
    /// The [`WINDOW_ROWS`] rows that start at this multiple of [`WINDOW_ROWS`].
    Archive(u64),
}

impl Window {
    /// Returns the rows of the window in a dropbox that stores `first_row..row_count`.
    pub fn get_rows(self, first_row: u64, row_count: u64) -> Range<u64> {
        let start = match self {
            Self::Recent => row_count.div_ceil(LINE_ROWS).saturating_sub(LINE_ROWS) * LINE_ROWS,
            Self::Archive(index) => index.saturating_mul(WINDOW_ROWS),
        };
        let end = start.saturating_add(WINDOW_ROWS).min(row_count);
        start.max(first_row).min(end)..end
    }
}

/// Returns the high and the low digit of `row`, which are the same in every window.
pub fn get_row_digits(row: u64) -> [usize; 2] {
    let high_digit = if row < INDEX_LINE_START { (row % WINDOW_ROWS / LINE_ROWS) as usize } else { WINDOW_SIDE };
    [high_digit, (row % LINE_ROWS) as usize]
}

/// Returns the stream of the public body that stands in for each cell of `row` while the row is
/// absent from a partly stored line. If absent rows counted as zero, a server could alter a poll so
/// that the reply changes for some rows only.
pub fn open_filler_stream(row: u64) -> Prf {
    Prf::new(&[0; 32], &encode(&("filler body", row)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recent_window_has_at_most_75_lines() {
        assert_eq!(Window::Recent.get_rows(0, 0), 0..0);
        assert_eq!(Window::Recent.get_rows(3, 100), 3..100);
        assert_eq!(Window::Recent.get_rows(0, 5625), 0..5625);
        assert_eq!(Window::Recent.get_rows(0, 5626), 75..5626);
    }

    #[test]
    fn archive_window_is_clamped_to_the_stored_rows() {
        assert_eq!(Window::Archive(1).get_rows(0, 20_000), 5625..11_250);
        assert_eq!(Window::Archive(1).get_rows(6000, 7000), 6000..7000);
        assert!(Window::Archive(0).get_rows(6000, 7000).is_empty());
        assert!(Window::Archive(u64::MAX).get_rows(0, 7000).is_empty());
    }
}
