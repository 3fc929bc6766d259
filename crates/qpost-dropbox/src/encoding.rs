//! The encodings in which a server may hold rows, and their common structure.
//!
//! In each of them, consecutive cells form *groups*, and a share of a group has one element for each of its codewords.

use std::ops::Range;

use qpost_protocol::code::Code;
use qpost_protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT};
use serde::{Deserialize, Serialize};

use crate::V1Code;

/// The way in which cells map to codewords.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Encoding {
    /// A code of this release.
    Striped(Code),
    /// A code of 0.1.0, which is only a source for re-encoding.
    V1(V1Code),
}

impl Encoding {
    /// Returns k, the shares that determine a codeword.
    pub fn get_lanes(self) -> usize {
        match self {
            Self::Striped(code) => code.get_lanes(),
            Self::V1(code) => code.lanes,
        }
    }

    /// Returns s, the lanes over which one cell is striped.
    pub(crate) fn get_stripe_lanes(self) -> usize {
        match self {
            Self::Striped(code) => code.get_stripe_lanes(),
            Self::V1(_) => 1,
        }
    }

    /// Returns the index of the first lane point of `group`.
    pub(crate) fn get_first_lane(self, group: u64) -> usize {
        match self {
            Self::Striped(_) => 0,
            Self::V1(code) => code.get_first_lane(group),
        }
    }

    pub(crate) fn get_group_columns(self) -> usize {
        self.get_lanes() / self.get_stripe_lanes()
    }

    pub(crate) fn get_group_codewords(self) -> usize {
        BODY_ELEMENTS.div_ceil(self.get_stripe_lanes())
    }

    /// Returns the groups, counted from genesis, that hold a cell of `rows`.
    pub(crate) fn get_groups(self, rows: Range<u64>) -> Range<u64> {
        let [start, end] = [rows.start, rows.end].map(|row| row.saturating_mul(COLUMN_COUNT as u64));
        start / self.get_group_columns() as u64..end.div_ceil(self.get_group_columns() as u64)
    }

    /// Returns the elements of one server's share of `rows`.
    pub(crate) fn get_share_elements(self, rows: Range<u64>) -> usize {
        self.get_groups(rows).count() * self.get_group_codewords()
    }
}
