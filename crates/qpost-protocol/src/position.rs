//! Positions in the dropbox.

use qpost_field::Fp;
use serde::{Deserialize, Serialize};

use crate::parameters::COLUMN_COUNT;

/// The number of rows after which position elements repeat. The elements of one commit are consecutive, so it leaves 4.9
/// million rows below the modulus for a commit that starts at its end.
const ROW_PERIOD: u64 = 174_000_000;

/// The coordinates of a cell in the dropbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// Counts from genesis.
    pub row: u64,
    /// Below [`COLUMN_COUNT`].
    pub column: usize,
}

impl Position {
    /// Returns the position of the cell that follows `linear_index` other cells.
    pub fn from_linear_index(linear_index: u64) -> Self {
        Self { row: linear_index / COLUMN_COUNT as u64, column: (linear_index % COLUMN_COUNT as u64) as usize }
    }

    /// Returns the nonzero element that represents the position in a mailbox. That plus n represents the n-th later cell of
    /// its commit.
    pub fn to_element(self) -> Fp {
        self.to_periodic_element(ROW_PERIOD)
    }

    /// Returns the newest position below row `row_count` that `element` represents.
    pub fn from_element(element: Fp, row_count: u64) -> Option<Self> {
        Self::from_periodic_element(element, row_count, ROW_PERIOD)
    }

    pub(crate) fn to_periodic_element(self, row_period: u64) -> Fp {
        Fp::from_u64(self.row % row_period * COLUMN_COUNT as u64 + self.column as u64 + 1)
    }

    pub(crate) fn from_periodic_element(element: Fp, row_count: u64, row_period: u64) -> Option<Self> {
        let Self { row, column } = Self::from_linear_index(element.value().checked_sub(1)?.into());
        let period_count = row_count.checked_sub(row + 1)? / row_period;
        Some(Self { row: period_count * row_period + row, column })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn positions_round_trip_across_the_row_period() {
        for row in [0, 1, ROW_PERIOD - 1, ROW_PERIOD, 3 * ROW_PERIOD + 7] {
            for column in [0, COLUMN_COUNT - 1] {
                let position = Position { row, column };
                for row_count in [row + 1, row + ROW_PERIOD] {
                    assert_eq!(Position::from_element(position.to_element(), row_count), Some(position));
                }
            }
        }
    }

    #[test]
    fn elements_of_a_commit_are_consecutive_across_the_row_period() {
        let first = Position { row: 2 * ROW_PERIOD - 1, column: 0 };
        let element = first.to_element() + Fp::new(5 * COLUMN_COUNT as u32 + 3);
        assert_eq!(Position::from_element(element, first.row + 9), Some(Position { row: first.row + 5, column: 3 }));
    }

    #[test]
    fn elements_without_a_stored_position_are_refused() {
        assert_eq!(Position::from_element(Fp::ZERO, 10), None);
        assert_eq!(Position::from_element(-Fp::ONE, ROW_PERIOD), None);
        assert_eq!(Position::from_element(Position { row: 10, column: 0 }.to_element(), 10), None);
    }
}
