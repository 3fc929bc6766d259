//! The levels of the common window, in which a row's stride grows with its distance from the newest row.
//!
//! A level scans each row once per cycle of its residues, which takes days in the last ones. The strides therefore follow
//! only from values that churn and presence do not change. See `journal/strided-windows.md`.

use std::ops::Range;
use std::sync::LazyLock;

use serde::Serialize;
use tinyvec::ArrayVec;

use super::REPEATED_LEVEL_COUNT;
use crate::code::Code;
use crate::parameters::{COLUMN_COUNT, Parameters};

/// The most levels after the dense one.
pub const MAX_STRIDED_LEVELS: usize = 9;
/// The strided levels for which a selector is lengthened while all members hold keys.
pub(crate) const PLANNED_STRIDED_LEVELS: usize = 7;
/// The strided levels that remain however few members hold keys.
pub(crate) const MIN_STRIDED_LEVELS: usize = 5;
/// The fewest entries of a strided level. The shortest selector then leaves over 4,096 dense rows.
const MIN_LEVEL_ENTRIES: u64 = 296;

/// Element i is the first prime from 2^(i/16) on, or 1 for the first ones. A composite stride would resonate with sessions
/// at a fixed time of day.
static STRIDE_CANDIDATES: LazyLock<Vec<u32>> = LazyLock::new(|| {
    // 2^(1/16) and its powers have 16 fractional bits, since all platforms must round alike.
    let powers = std::iter::successors(Some(1_u64 << 16), |power| Some((power * 68_438) >> 16));
    let has_no_divisor = |&value: &u32| (2..=value.isqrt()).all(|divisor| !value.is_multiple_of(divisor));
    powers.take(320).filter_map(|power| (((power + (1 << 15)) >> 16) as u32..).find(has_no_divisor)).collect()
});

/// Returns the first stride from `min_stride` on.
pub(super) fn round_up_stride(min_stride: u64) -> u64 {
    let index = STRIDE_CANDIDATES.partition_point(|&stride| u64::from(stride) < min_stride);
    STRIDE_CANDIDATES.get(index).map_or(min_stride, |&stride| stride.into())
}

/// The dimensions of the common window. Level 0 is *dense*: it has the newest rows, with stride 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Levels {
    dense_rows: u32,
    level_entries: u32,
    /// Those of the levels from 1 on.
    strides: ArrayVec<[u32; MAX_STRIDED_LEVELS]>,
}

/// One level of the common window.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Level {
    /// For each of its rows, the number of newer rows.
    pub distances: Range<u64>,
    /// It is 1 or prime.
    pub stride: u64,
}

/// Returns Q, the entries of a strided level. It covers the rows of two commits with all clients online.
pub(crate) fn derive_level_entries(parameters: &Parameters) -> u64 {
    let capacity = parameters.client_capacity as u64;
    // The margins are for the unused slots of the shuffle's grid, and for rows without cells.
    let slot_count = capacity.saturating_add(3 * capacity.isqrt() / 2 + capacity / 80);
    (2 * (slot_count.div_ceil(COLUMN_COUNT as u64) + 1)).clamp(MIN_LEVEL_ENTRIES, u32::MAX.into())
}

/// Returns the entries of `strided_count` levels and of the shortest dense one, which spans 3.5 rounds.
pub(crate) fn count_required_entries(level_entries: u64, strided_count: usize) -> u64 {
    level_entries * (4 * strided_count as u64 + 7) / 4
}

/// Returns the strided levels that fit `entry_count` entries.
fn count_strided_levels(level_entries: u64, entry_count: u64) -> usize {
    let has_room = |&count: &usize| count_required_entries(level_entries, count) <= entry_count;
    (MIN_STRIDED_LEVELS..=MAX_STRIDED_LEVELS).rfind(has_room).unwrap_or(MIN_STRIDED_LEVELS)
}

/// Returns the rows that a full dropbox has just after its oldest ones have expired.
fn count_retained_rows(parameters: &Parameters, code: Code) -> u64 {
    let round_rows = parameters.client_capacity.div_ceil(COLUMN_COUNT) as u64;
    let budget_rows = parameters.storage_budget_bytes / code.get_row_bytes();
    let [min_rows, max_rows] = [parameters.get_min_retention_rounds(), parameters.retention_rounds]
        .map(|round_count| round_count.saturating_mul(round_rows + 1));
    (budget_rows - budget_rows / 28).clamp(min_rows, max_rows)
}

impl Levels {
    /// Returns the levels of a window of `entry_count` rows, which has `planned_entry_count` while all members hold keys.
    ///
    /// The strides grow geometrically, and the last level ends before its rows expire. A shorter window than the planned
    /// one omits some of the middle strides, and keeps the others.
    pub(crate) fn derive(parameters: &Parameters, code: Code, planned_entry_count: u64, entry_count: u64) -> Self {
        let level_entries = derive_level_entries(parameters).min(entry_count / (MIN_STRIDED_LEVELS as u64 + 1));
        let planned_count = count_strided_levels(level_entries, planned_entry_count);
        let list_strides = |last_index: usize| {
            (1..=planned_count).map(move |level| STRIDE_CANDIDATES[level * last_index / planned_count])
        };
        let max_sum = count_retained_rows(parameters, code) / level_entries;
        let (mut last_index, mut end_index) = (0, STRIDE_CANDIDATES.len());
        while end_index - last_index > 1 {
            let index = last_index.midpoint(end_index);
            let is_retained = list_strides(index).map(u64::from).sum::<u64>() <= max_sum;
            (last_index, end_index) = if is_retained { (index, end_index) } else { (last_index, index) };
        }
        let mut strides: ArrayVec<[u32; MAX_STRIDED_LEVELS]> = list_strides(last_index).collect();
        let omitted_count = planned_count.saturating_sub(count_strided_levels(level_entries, entry_count));
        // Every second level goes, from the fifth last backward, since ordinary mail depends on the first ones.
        for count in 0..omitted_count {
            let last_index = strides.len() - MIN_STRIDED_LEVELS;
            strides.remove(last_index.checked_sub(count).unwrap_or(last_index));
        }
        let dense_rows = entry_count - strides.len() as u64 * level_entries;
        Self { dense_rows: dense_rows as u32, level_entries: level_entries as u32, strides }
    }

    /// Returns the rows of level 0.
    pub fn get_dense_rows(&self) -> u64 {
        self.dense_rows.into()
    }

    /// Returns the rows of level 0 with a [`Substitution::Extension`](super::Substitution::Extension).
    pub fn get_extended_rows(&self) -> u64 {
        self.get_dense_rows() + (self.strides.len() - REPEATED_LEVEL_COUNT) as u64 * self.get_level_entries()
    }

    /// Returns Q, the entries of each strided level.
    pub fn get_level_entries(&self) -> u64 {
        self.level_entries.into()
    }

    /// Returns the number of levels, including the dense one.
    pub fn get_level_count(&self) -> usize {
        1 + self.strides.len()
    }

    /// Returns the stride of `level`, which must be below [`Self::get_level_count`].
    pub fn get_stride(&self, level: usize) -> u64 {
        level.checked_sub(1).map_or(1, |index| self.strides[index].into())
    }

    /// Iterates over the levels, newest first.
    pub fn iter_levels(&self) -> impl Iterator<Item = Level> + Clone {
        (0..self.get_level_count()).scan(0, |end, level| {
            let (start, stride) = (*end, self.get_stride(level));
            *end += if level == 0 { self.get_dense_rows() } else { stride * self.get_level_entries() };
            Some(Level { distances: start..*end, stride })
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::poll::FetchScheme;

    fn derive_levels(server_count: usize, holder_count: usize, client_count: usize) -> Levels {
        let parameters = Parameters::derive_defaults(server_count, client_count, Duration::from_secs(60), 0);
        let code = Code::from_lanes(parameters.founding_code_lanes);
        FetchScheme::new(&parameters, server_count / 5, code, holder_count).levels
    }

    #[test]
    fn reference_and_large_networks_have_the_documented_levels() {
        let describe_levels = |levels: Levels| (levels.dense_rows, levels.level_entries, levels.strides.to_vec());
        assert_eq!(
            [derive_levels(500, 500, 5000), derive_levels(1000, 1000, 50_000)].map(describe_levels),
            [
                (2841, 864, vec![2, 7, 17, 37, 83, 211, 491, 1223, 3037]),
                (16_338, 8496, vec![3, 11, 37, 103, 337, 1087, 3449])
            ]
        );
    }

    #[test]
    fn loss_of_key_holders_changes_no_stride_and_keeps_the_last_three() {
        for (server_count, client_count) in [(10, 3), (60, 2000), (500, 5000), (1000, 50_000)] {
            let planned = derive_levels(server_count, server_count, client_count);
            for holder_count in 7 * server_count / 10..server_count + 5 {
                let levels = derive_levels(server_count, holder_count, client_count);
                assert_eq!(levels.level_entries, planned.level_entries);
                assert_eq!(levels.strides.last_chunk::<3>(), planned.strides.last_chunk::<3>());
                assert!(levels.strides.iter().all(|stride| planned.strides.contains(stride)), "{levels:?}");
                assert!(levels.get_dense_rows() >= count_required_entries(levels.get_level_entries(), 0), "{levels:?}");
            }
        }
    }

    #[test]
    fn epoch_that_lacks_a_few_key_holders_keeps_the_first_two_strides() {
        assert_eq!(derive_levels(500, 480, 5000).strides[..], [2, 7, 17, 37, 211, 491, 1223, 3037]);
        assert_eq!(derive_levels(1000, 995, 50_000).strides[..], [3, 11, 103, 337, 1087, 3449]);
    }

    #[test]
    fn network_of_up_to_1600_clients_has_4096_dense_rows() {
        for server_count in (10..1000).step_by(7) {
            assert!(derive_levels(server_count, server_count - server_count / 5, 1600).dense_rows >= 4096);
        }
    }
}
