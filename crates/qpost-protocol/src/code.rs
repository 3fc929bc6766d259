//! The striped code in which servers store dropbox rows, and the rule by which its lanes follow the membership.
//!
//! A row has [`COLUMN_COUNT`] cells. Its columns form groups, and a group is a sequence of codewords of k lanes. Each
//! cell occupies s consecutive lanes of every codeword of its group. A server's share of a row is the value of each
//! codeword at that server's point, group by group.

use std::collections::BTreeSet;
use std::ops::Range;

use qpost_field::{Fp, Matrix, compute_interpolation_matrix, get_lane_points};
use serde::{Deserialize, Serialize};

use crate::parameters::{BODY_ELEMENTS, COLUMN_COUNT, FETCH_CELLS, get_reply_quorum};

/// The most lanes over which one cell is striped.
const MAX_STRIPE_LANES: usize = 187;

/// A dropbox code. Its number of lanes, k, is a divisor of [`FETCH_CELLS`] or a multiple of [`COLUMN_COUNT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "usize")]
pub struct Code(usize);

/// The coordinates of one body element in the codewords of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot {
    /// The index of the codeword in a row share, which includes the offset of its group.
    pub codeword: usize,
    /// The lane, whose evaluation point is [`qpost_field::get_lane_point`].
    pub lane: usize,
}

impl TryFrom<usize> for Code {
    type Error = String;

    fn try_from(lanes: usize) -> Result<Self, String> {
        let code = Self::from_lanes(lanes);
        if code.0 == lanes { Ok(code) } else { Err(format!("no dropbox code has {lanes} lanes")) }
    }
}

impl Code {
    /// Returns the widest code with at most `lanes` lanes, or the code with one lane.
    pub fn from_lanes(lanes: usize) -> Self {
        Self::find_widest(|code| code.0 <= lanes)
    }

    /// Iterates over all codes in ascending order of their lanes.
    pub fn iter_codes() -> impl Iterator<Item = Self> {
        let divisors = (1..=FETCH_CELLS).filter(|&lanes| FETCH_CELLS.is_multiple_of(lanes));
        divisors.chain((1..=MAX_STRIPE_LANES).map(|stripe_lanes| stripe_lanes * COLUMN_COUNT)).map(Self)
    }

    /// Returns the widest code with which 70% of `server_count` servers answer a fetch, a narrow fetch corrects
    /// `threshold` wrong replies, and which is still tolerable after 5% of the servers have left.
    pub fn from_membership(server_count: usize, threshold: usize) -> Self {
        let is_suitable = |code: &Self| {
            100 * code.get_reply_quorum(threshold, code.get_fetch_lanes()) <= 70 * server_count
                && code.get_reply_quorum(threshold, code.get_stripe_lanes()) + 2 * threshold <= server_count
                && code.is_tolerable(server_count - server_count / 20, threshold)
        };
        Self::find_widest(is_suitable)
    }

    /// Returns the widest code up to which all satisfy `predicate`, or the code with one lane.
    pub fn find_widest(predicate: impl FnMut(&Self) -> bool) -> Self {
        Self::iter_codes().take_while(predicate).last().unwrap_or(Self(1))
    }

    /// Returns whether a network of `server_count` servers keeps this code, which it does while 76% of them answer a
    /// fetch and a narrow fetch corrects the replies of 20%.
    pub fn is_tolerable(self, server_count: usize, threshold: usize) -> bool {
        self.0 == 1
            || (100 * self.get_reply_quorum(threshold, self.get_fetch_lanes()) <= 76 * server_count
                && 5 * self.get_reply_quorum(threshold, self.get_stripe_lanes()) <= 3 * server_count)
    }

    /// Returns whether all of `server_count` servers together can answer a fetch.
    pub fn is_usable(self, server_count: usize, threshold: usize) -> bool {
        self.get_reply_quorum(threshold, self.get_fetch_lanes()) <= server_count
    }

    /// Returns k, the lanes of a codeword.
    pub fn get_lanes(self) -> usize {
        self.0
    }

    /// Returns the columns of one group.
    pub fn get_group_columns(self) -> usize {
        self.0.min(COLUMN_COUNT)
    }

    /// Returns s, the lanes over which one cell is striped. It is c in a narrow fetch.
    pub fn get_stripe_lanes(self) -> usize {
        self.0.div_ceil(COLUMN_COUNT)
    }

    /// Returns c of a wide fetch: the lanes that one batch reads.
    pub fn get_fetch_lanes(self) -> usize {
        self.0.min(FETCH_CELLS * self.get_stripe_lanes())
    }

    /// Returns the shares that determine the reply to a batch that reads `fetch_lanes` lanes: 2t + 2c + k - 2.
    pub fn get_reply_quorum(self, threshold: usize, fetch_lanes: usize) -> usize {
        get_reply_quorum(threshold, self.0, fetch_lanes)
    }

    /// Returns the groups of a row.
    pub fn get_group_count(self) -> usize {
        COLUMN_COUNT / self.get_group_columns()
    }

    /// Returns the codewords of one group.
    pub fn get_group_codewords(self) -> usize {
        BODY_ELEMENTS.div_ceil(self.get_stripe_lanes())
    }

    /// Returns the elements of one server's share of a row: one for each codeword.
    pub fn get_row_elements(self) -> usize {
        self.get_group_count() * self.get_group_codewords()
    }

    /// Returns the size of one server's share of a row.
    pub fn get_row_bytes(self) -> u64 {
        (self.get_row_elements() * size_of::<u32>()) as u64
    }

    /// Returns the indices in a row share of the codewords that hold `column`.
    pub fn get_column_codewords(self, column: usize) -> Range<usize> {
        let start = column / self.get_group_columns() * self.get_group_codewords();
        start..start + self.get_group_codewords()
    }

    /// Returns the lanes that hold `column`.
    pub fn get_column_lanes(self, column: usize) -> Range<usize> {
        let start = column % self.get_group_columns() * self.get_stripe_lanes();
        start..start + self.get_stripe_lanes()
    }

    /// Returns the slot of element `body_index` of the cell in `column`. The *stored order* starts with the
    /// last element of the body.
    pub fn locate_element(self, column: usize, body_index: usize) -> Slot {
        let stored_index = (body_index + 1) % BODY_ELEMENTS;
        Slot {
            codeword: self.get_column_codewords(column).start + stored_index / self.get_stripe_lanes(),
            lane: self.get_column_lanes(column).start + stored_index % self.get_stripe_lanes(),
        }
    }

    /// Returns the k x codewords matrix of the lane values of whole rows, whose bodies are concatenated in `cells`.
    pub fn stripe_cells(self, cells: &[Fp]) -> Matrix {
        let codeword_count = cells.len() / (COLUMN_COUNT * BODY_ELEMENTS) * self.get_row_elements();
        let mut values = vec![Fp::ZERO; self.0 * codeword_count];
        self.iter_value_indices(codeword_count).zip(cells).for_each(|(index, &element)| values[index] = element);
        Matrix::from_vec(self.0, codeword_count, values)
    }

    /// The inverse of [`Self::stripe_cells`].
    pub fn extract_cells(self, lane_values: &Matrix) -> Vec<Fp> {
        let values = lane_values.as_slice();
        self.iter_value_indices(values.len() / self.0).map(|index| values[index]).collect()
    }

    /// Iterates over the index in a k x `codeword_count` matrix of each body element of consecutive rows.
    fn iter_value_indices(self, codeword_count: usize) -> impl Iterator<Item = usize> {
        let slots = (0..COLUMN_COUNT * BODY_ELEMENTS)
            .map(|index| self.locate_element(index / BODY_ELEMENTS, index % BODY_ELEMENTS));
        let indices: std::rc::Rc<[usize]> = slots.map(|slot| slot.lane * codeword_count + slot.codeword).collect();
        (0..codeword_count).step_by(self.get_row_elements()).flat_map(move |row_offset| {
            let indices = indices.clone();
            (0..indices.len()).map(move |element| row_offset + indices[element])
        })
    }

    /// Returns the k weights that turn the lane values of a codeword into its share at `point`.
    pub fn compute_share_weights(self, point: Fp) -> Vec<Fp> {
        compute_interpolation_matrix(&get_lane_points(self.0), &[point]).into_vec()
    }

    /// Encodes whole rows, whose bodies are concatenated in `cells`. Row i of the result has their concatenated shares
    /// at `points[i]`.
    pub fn encode_cells(self, cells: &[Fp], points: &[Fp]) -> Matrix {
        compute_interpolation_matrix(&get_lane_points(self.0), points).multiply(&self.stripe_cells(cells))
    }
}

/// The lanes of the dropbox codes in use. All are equal unless the dropbox is being re-encoded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DropboxCodes {
    /// k, the code of the next epoch, in which its polls are answered.
    pub polled_lanes: usize,
    /// The code that suits the membership.
    pub target_lanes: usize,
    /// The codes that servers keep: the two above, and earlier ones as sources for re-encoding.
    pub stored_lanes: BTreeSet<usize>,
    /// The rows from this one on were published in the target code. Earlier ones are re-encoded.
    pub first_target_row: u64,
}

impl DropboxCodes {
    /// Returns the codes of a dropbox that is stored with `lanes` only.
    pub fn from_lanes(lanes: usize) -> Self {
        Self { polled_lanes: lanes, target_lanes: lanes, stored_lanes: [lanes].into(), first_target_row: 0 }
    }

    /// Returns whether servers keep more than one code.
    pub fn is_reencoding(&self) -> bool {
        self.stored_lanes.len() > 1
    }

    /// Returns the codes that servers keep. New rows are published in each of them.
    pub fn list_stored_codes(&self) -> Vec<Code> {
        self.stored_lanes.iter().map(|&lanes| Code::from_lanes(lanes)).collect()
    }
}

#[cfg(test)]
mod tests {
    use qpost_field::Prf;

    use super::*;
    use crate::codec::{decode, encode};
    use crate::parameters::{MIN_SERVERS, get_threshold};

    #[test]
    fn selected_code_survives_small_changes_of_the_membership() {
        let select_code = |server_count| Code::from_membership(server_count, get_threshold(server_count));
        assert_eq!([10, 20, 30, 60, 100, 500].map(|count| select_code(count).get_lanes()), [1, 2, 3, 6, 12, 72]);
        for server_count in MIN_SERVERS..1000 {
            let code = select_code(server_count);
            for other_count in server_count - server_count / 20..2 * server_count {
                let threshold = get_threshold(server_count.max(other_count));
                assert!(code.is_tolerable(other_count, threshold), "{server_count} servers, then {other_count}");
            }
        }
        assert_eq!([470, 469].map(|server_count| Code(72).is_tolerable(server_count, 100)), [true, false]);
    }

    #[test]
    fn every_body_element_has_its_own_slot_and_unused_slots_are_zero() {
        let cells = Prf::new(&[1; 32], b"cells").take_elements(2 * COLUMN_COUNT * BODY_ELEMENTS);
        for code in Code::iter_codes().take(14) {
            let lane_values = code.stripe_cells(&cells);
            assert!(code.extract_cells(&lane_values) == cells);
            assert_eq!(lane_values.as_slice().iter().filter(|&&value| value != Fp::ZERO).count(), cells.len());
            assert_eq!(code.locate_element(0, BODY_ELEMENTS - 1), Slot { codeword: 0, lane: 0 });
        }
    }

    #[test]
    fn only_the_lanes_of_a_code_are_decoded() {
        for lanes in [0, 1, 4, 6, 13, 32, 72, usize::MAX] {
            let expected = [1, 6, 72].contains(&lanes).then_some(Code(lanes));
            assert_eq!(decode(&encode(&Code(lanes))).ok(), expected);
        }
    }
}
