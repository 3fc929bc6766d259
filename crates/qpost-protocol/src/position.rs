//! Positions in the dropbox, and the checksum that binds a stored body to its position.

use std::sync::LazyLock;

use qpost_field::{Fp, Matrix, Prf, compute_interpolation_matrix, dot_product, get_lane_point};
use serde::{Deserialize, Serialize};

use crate::parameters::{BODY_ELEMENTS, CHECKSUM_ELEMENTS};

/// The number of nonzero field elements.
const NONZERO_COUNT: u64 = Fp::MODULUS as u64 - 1;
/// Two generators of the multiplicative group.
const CHECKSUM_BASES: [Fp; CHECKSUM_ELEMENTS] = [Fp::new(16_807), Fp::new(48_271)];

static BODY_WEIGHTS: LazyLock<Matrix> = LazyLock::new(|| {
    let weights = Prf::new(&[0; 32], b"body checksum").take_elements(CHECKSUM_ELEMENTS * BODY_ELEMENTS);
    Matrix::from_vec(CHECKSUM_ELEMENTS, BODY_ELEMENTS, weights)
});

/// The coordinates of a cell in the dropbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// Counts from genesis.
    pub row: u64,
    /// Below the network's `column_count`.
    pub column: usize,
}

/// Returns the number of rows after which position elements repeat: 8 million at 256 columns.
fn get_row_period(column_count: usize) -> u64 {
    NONZERO_COUNT / column_count as u64
}

impl Position {
    /// Returns the nonzero element that represents the position in a mailbox.
    pub fn to_element(self, column_count: usize) -> Fp {
        Fp::from_u64(self.row % get_row_period(column_count) * column_count as u64 + self.column as u64 + 1)
    }

    /// Returns the newest position below row `row_count` that `element` represents.
    pub fn from_element(element: Fp, column_count: usize, row_count: u64) -> Option<Self> {
        let (index, period) = (u64::from(element.value().checked_sub(1)?), get_row_period(column_count));
        let residue = Some(index / column_count as u64).filter(|&residue| residue < period)?;
        let period_count = row_count.checked_sub(residue + 1)? / period;
        Some(Self { row: period_count * period + residue, column: (index % column_count as u64) as usize })
    }
}

/// Returns the number of disjoint sets of lane points that the groups of the dropbox code have in turn. Servers merge
/// the replies to polls of groups with different sets into one sharing.
///
/// With one lane, a single set keeps the sizes of all messages independent of the polled columns.
pub fn get_lane_set_count(code_lanes: usize) -> usize {
    if code_lanes == 1 { 1 } else { 4 }
}

/// Returns the points at which the codeword of `group` has its `code_lanes` columns.
pub fn get_code_points(code_lanes: usize, group: usize) -> Vec<Fp> {
    (0..code_lanes).map(|lane| get_lane_point(group % get_lane_set_count(code_lanes) * code_lanes + lane)).collect()
}

/// Returns the weights that turn one value for each column of `group` into the code share at `point`.
pub fn compute_code_weights(code_lanes: usize, group: usize, point: Fp) -> Vec<Fp> {
    compute_interpolation_matrix(&get_code_points(code_lanes, group), &[point]).into_vec()
}

/// Returns the checksum that follows `body` at `position`: the sum of [`compute_body_checksum`] and
/// [`compute_position_checksum`].
pub fn compute_checksum(position: Position, column_count: usize, body: &[Fp]) -> [Fp; CHECKSUM_ELEMENTS] {
    let (body_part, position_part) = (compute_body_checksum(body), compute_position_checksum(position));
    debug_assert!(position.column < column_count, "position.column is out of range");
    std::array::from_fn(|index| body_part[index] + position_part[index])
}

/// Returns a public linear form of `body`, so it applies to shares as well. Panics unless `body`
/// has [`BODY_ELEMENTS`] elements.
pub fn compute_body_checksum(body: &[Fp]) -> [Fp; CHECKSUM_ELEMENTS] {
    std::array::from_fn(|index| dot_product(BODY_WEIGHTS.row(index), body))
}

/// Returns the nonzero part of the checksum that depends on `position`.
///
/// It is an exponential, so it factors over the two digits of a row. An error that a server adds to
/// the digits of a poll therefore passes the checksum for every row or for none. With a random
/// function, a server could choose an error that passes for half of the rows, and learn from the
/// client's retry which half was polled.
pub fn compute_position_checksum(position: Position) -> [Fp; CHECKSUM_ELEMENTS] {
    const ROW_STRIDE: u64 = 65_537;
    let exponent = position.row % NONZERO_COUNT * ROW_STRIDE + position.column as u64 % NONZERO_COUNT + 1;
    CHECKSUM_BASES.map(|base| base.pow(exponent % NONZERO_COUNT))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn positions_round_trip_across_the_row_period() {
        let period = get_row_period(256);
        for row in [0, 1, period - 1, period, 3 * period + 7] {
            for column in [0, 255] {
                let position = Position { row, column };
                for row_count in [row + 1, row + period] {
                    assert_eq!(Position::from_element(position.to_element(256), 256, row_count), Some(position));
                }
            }
        }
    }

    #[test]
    fn elements_without_a_stored_position_are_refused() {
        assert_eq!(Position::from_element(Fp::ZERO, 256, 10), None);
        assert_eq!(Position::from_element(-Fp::ONE, 256, u64::MAX), None);
        assert_eq!(Position::from_element(Position { row: 10, column: 0 }.to_element(256), 256, 10), None);
    }

    #[test]
    fn checksum_depends_on_row_column_and_body() {
        let mut body = [Fp::ONE; BODY_ELEMENTS];
        let checksum = compute_checksum(Position { row: 3, column: 4 }, 16, &body);
        assert_ne!(checksum, compute_checksum(Position { row: 4, column: 4 }, 16, &body));
        assert_ne!(checksum, compute_checksum(Position { row: 3, column: 5 }, 16, &body));
        body[BODY_ELEMENTS - 1] = Fp::ZERO;
        assert_ne!(checksum, compute_checksum(Position { row: 3, column: 4 }, 16, &body));
    }

    #[test]
    fn position_checksum_factors_over_row_digits() {
        let [a, b, c, d] = [3, 40, 753, 790].map(|row| compute_position_checksum(Position { row, column: 9 }));
        assert!((0..CHECKSUM_ELEMENTS).all(|index| a[index] * d[index] == b[index] * c[index]));
    }
}
