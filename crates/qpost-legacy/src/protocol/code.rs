//! The striped code in which servers store dropbox rows, and the rule by which its lanes follow the membership.
//!
//! A row has [`COLUMN_COUNT`] cells. Its columns form groups, and a group is a sequence of codewords of k lanes. Each
//! cell occupies s consecutive lanes of every codeword of its group. A server's share of a row is the value of each
//! codeword at that server's point, group by group.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT, FETCH_CELLS};

/// The most lanes over which one cell is striped.
const MAX_STRIPE_LANES: usize = 187;

/// A dropbox code. Its number of lanes, k, is a divisor of [`FETCH_CELLS`] or a multiple of [`COLUMN_COUNT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Code(usize);

impl Code {
    /// Returns the widest code with at most `lanes` lanes, or the code with one lane.
    pub(crate) fn from_lanes(lanes: usize) -> Self {
        Self::find_widest(|code| code.0 <= lanes)
    }

    /// Iterates over all codes in ascending order of their lanes.
    pub(crate) fn iter_codes() -> impl Iterator<Item = Self> {
        let divisors = (1..=FETCH_CELLS).filter(|&lanes| FETCH_CELLS.is_multiple_of(lanes));
        divisors.chain((1..=MAX_STRIPE_LANES).map(|stripe_lanes| stripe_lanes * COLUMN_COUNT)).map(Self)
    }

    /// Returns the widest code with which 70% of `server_count` servers answer a fetch, a narrow fetch corrects
    /// `threshold` wrong replies, and which is still tolerable after 5% of the servers have left.
    pub(crate) fn from_membership(server_count: usize, threshold: usize) -> Self {
        let is_suitable = |code: &Self| {
            100 * code.get_reply_quorum(threshold, code.get_fetch_lanes()) <= 70 * server_count
                && code.get_reply_quorum(threshold, code.get_stripe_lanes()) + 2 * threshold <= server_count
                && code.is_tolerable(server_count - server_count / 20, threshold)
        };
        Self::find_widest(is_suitable)
    }

    /// Returns the widest code up to which all satisfy `predicate`, or the code with one lane.
    pub(crate) fn find_widest(predicate: impl FnMut(&Self) -> bool) -> Self {
        Self::iter_codes().take_while(predicate).last().unwrap_or(Self(1))
    }

    /// Returns whether a network of `server_count` servers keeps this code, which it does while 76% of them answer a
    /// fetch and a narrow fetch corrects the replies of 20%.
    pub(crate) fn is_tolerable(self, server_count: usize, threshold: usize) -> bool {
        self.0 == 1
            || (100 * self.get_reply_quorum(threshold, self.get_fetch_lanes()) <= 76 * server_count
                && 5 * self.get_reply_quorum(threshold, self.get_stripe_lanes()) <= 3 * server_count)
    }

    /// Returns whether all of `server_count` servers together can answer a fetch.
    pub(crate) fn is_usable(self, server_count: usize, threshold: usize) -> bool {
        self.get_reply_quorum(threshold, self.get_fetch_lanes()) <= server_count
    }

    /// Returns k, the lanes of a codeword.
    pub(crate) fn get_lanes(self) -> usize {
        self.0
    }

    /// Returns the columns of one group.
    pub(crate) fn get_group_columns(self) -> usize {
        self.0.min(COLUMN_COUNT)
    }

    /// Returns s, the lanes over which one cell is striped. It is c in a narrow fetch.
    pub(crate) fn get_stripe_lanes(self) -> usize {
        self.0.div_ceil(COLUMN_COUNT)
    }

    /// Returns c of a wide fetch: the lanes that one batch reads.
    pub(crate) fn get_fetch_lanes(self) -> usize {
        self.0.min(FETCH_CELLS * self.get_stripe_lanes())
    }

    /// Returns the shares that determine the reply to a batch that reads `fetch_lanes` lanes: 2t + 2c + k - 2.
    pub(crate) fn get_reply_quorum(self, threshold: usize, fetch_lanes: usize) -> usize {
        2 * (threshold + fetch_lanes) + self.0 - 2
    }

    /// Returns the groups of a row.
    pub(crate) fn get_group_count(self) -> usize {
        COLUMN_COUNT / self.get_group_columns()
    }

    /// Returns the codewords of one group.
    pub(crate) fn get_group_codewords(self) -> usize {
        BODY_ELEMENTS.div_ceil(self.get_stripe_lanes())
    }

    /// Returns the elements of one server's share of a row: one for each codeword.
    pub(crate) fn get_row_elements(self) -> usize {
        self.get_group_count() * self.get_group_codewords()
    }

    /// Returns the size of one server's share of a row.
    pub(crate) fn get_row_bytes(self) -> u64 {
        (self.get_row_elements() * size_of::<u32>()) as u64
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
    pub(crate) fn from_lanes(lanes: usize) -> Self {
        Self { polled_lanes: lanes, target_lanes: lanes, stored_lanes: [lanes].into(), first_target_row: 0 }
    }

    /// Returns whether servers keep more than one code.
    pub(crate) fn is_reencoding(&self) -> bool {
        self.stored_lanes.len() > 1
    }
}
