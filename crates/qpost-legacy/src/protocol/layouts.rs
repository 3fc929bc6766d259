//! The shapes of the shares and rows that blocks and states name.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::parameters::COLUMN_COUNT;

/// An integer modulo 2^31 - 1, in little-endian bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "[u8; 4]")]
pub struct Fp([u8; 4]);

impl TryFrom<[u8; 4]> for Fp {
    type Error = &'static str;

    fn try_from(bytes: [u8; 4]) -> Result<Self, Self::Error> {
        (u32::from_le_bytes(bytes) < (1 << 31) - 1).then_some(Self(bytes)).ok_or("the element is not below the modulus")
    }
}

/// The shape of the mailbox shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MailboxLayout {
    pub client_count: usize,
    pub lanes: usize,
    pub degree: usize,
}

/// The shape of the shuffled bodies of a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BodyLayout {
    pub block_count: usize,
    pub block_size: usize,
    pub lanes: usize,
    pub degree: usize,
}

impl BodyLayout {
    pub(crate) fn get_row_count(&self) -> u64 {
        (self.block_count / COLUMN_COUNT).saturating_mul(self.block_size) as u64
    }
}

/// The shape of the shuffled shares of a seal of 0.1.0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShuffledLayout {
    block_count: usize,
    block_size: usize,
    high_digit_base: usize,
    low_digit_base: usize,
    lanes: usize,
    threshold: usize,
}

/// A code in which 0.1.0 stored the dropbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct V1Code {
    /// The cells of a row of 0.1.0.
    pub column_count: usize,
    pub lanes: usize,
    /// The first row of `column_count` cells that had not expired at the upgrade.
    pub first_row: u64,
    /// The rows of `column_count` cells that 0.1.0 committed.
    pub row_count: u64,
}

impl V1Code {
    /// Returns the rows of [`COLUMN_COUNT`] cells that hold a cell of `v1_rows`.
    pub(crate) fn convert_rows(self, v1_rows: Range<u64>) -> Range<u64> {
        let [start, end] = [v1_rows.start, v1_rows.end].map(|row| row * self.column_count as u64);
        start / COLUMN_COUNT as u64..end.div_ceil(COLUMN_COUNT as u64)
    }
}
