//! The dropbox rows that a fetch covers.
//!
//! The *entries* of a window are the rows of its [`Levels`], those of its lagging ranges, and its pages. A
//! [selector](crate::selector) names one entry.

mod levels;
mod pages;
#[cfg(test)]
mod tests;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tinyvec::ArrayVec;

pub use self::levels::{Level, Levels, MAX_STRIDED_LEVELS};
pub(crate) use self::levels::{
    MIN_STRIDED_LEVELS, PLANNED_STRIDED_LEVELS, count_required_entries, derive_level_entries,
};
pub use self::pages::{PageKind, PageRanges, PageWindow};
use crate::Round;

/// The rounds of a *pass*, in which a client polls each column once. Their windows have the same residues.
pub const PASS_ROUNDS: u64 = 2;
/// The most lagging ranges of a window.
pub const MAX_LAGGING_RANGES: usize = 8;
/// The most entries of those ranges: the rows of 7 days of 5,000 clients.
pub const MAX_LAGGING_ENTRIES: u64 = 4_500_000;
/// The bits of a row number.
pub const ROW_BITS: usize = 48;
/// The bits of the distance of a lagging row. Positions repeat within that range.
pub const DISTANCE_BITS: usize = 28;
/// The number of values of [`Window::phase`].
pub const PHASE_COUNT: u8 = 12;
/// The largest lag of a [`Substitution::Repeat`].
pub const MAX_REPEAT_LAG: u8 = 31;
/// The largest stride of [`Depth::Recent`].
pub const MAX_RECENT_STRIDE: u64 = 50;
/// The newest chunks of k rows, which a server repairs without a rate limit.
pub const RECENT_CHUNKS: u64 = 64;
/// The largest stride to which a phase applies. Servers have the rows of those levels in their page cache.
const MAX_PHASED_STRIDE: u64 = 128;
/// The last levels, which no [`Substitution`] replaces.
pub const REPEATED_LEVEL_COUNT: usize = 2;
/// The levels between each of those and the one that its repeat replaces.
const REPLACED_LEVEL_OFFSET: usize = 3;
/// The lowest level that a repeat replaces. Ordinary mail needs the earlier ones.
const MIN_REPLACED_LEVEL: usize = 2;

/// The levels that a window has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Depth {
    /// Only level 0. No other depth is answered if the window's end is outdated.
    #[default]
    Dense,
    /// Those up to [`MAX_RECENT_STRIDE`], whose rows a new server obtains first.
    Recent,
    /// All levels.
    Full,
    /// Those of [`Self::Recent`] from this row on, since [too few servers](crate::reply::RowAvailability) hold earlier ones.
    Available(u64),
}

/// The rows that a window has in place of some strided levels, with as many entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Substitution {
    /// It has the levels of its [`Depth`].
    #[default]
    None,
    /// The last levels with the residues of this many passes earlier, in place of two middle levels. It requires [`Depth::Full`].
    Repeat(u8),
    /// A level 0 of [`Levels::get_extended_rows`], in place of all strided levels but the last ones. [`Depth::Dense`] ignores it.
    Extension,
}

/// Rows that a client scans with a smaller stride than that of the common window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LaggingRange {
    /// The rows of the window that are newer than the range.
    pub distance: u32,
    /// The rows that it spans.
    pub row_count: u32,
    /// The level whose stride it has.
    pub level: u8,
}

/// The rows that a fetch covers. Those that the dropbox does not store read as zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Window {
    /// The row after the newest.
    pub end: u64,
    /// The levels of the common window that it has.
    pub depth: Depth,
    /// Advances the residues of the first levels by this many twelfths of their cycle, so that the mailboxes of one client
    /// scan different rows.
    pub phase: u8,
    /// It makes up for scans that unanswered fetches have missed.
    pub substitution: Substitution,
    /// Whether it has the residues of the previous pass, because it completes a fetch of that pass's last round.
    pub has_previous_pass: bool,
    /// A window with any of these is *long*.
    pub lagging_ranges: ArrayVec<[LaggingRange; MAX_LAGGING_RANGES]>,
    /// The part of the sender table that it has.
    pub pages: PageWindow,
}

/// The rows that are congruent to `residue` modulo `stride`. The *index* of one is its quotient.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ResidueClass {
    stride: u64,
    residue: u64,
}

/// The rows of one residue class that a level or a lagging range has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StridedRange {
    /// The class of its rows.
    pub class: ResidueClass,
    /// Their indices in the class.
    pub indices: Range<u64>,
    /// The entry of the first.
    pub first_entry: u64,
}

/// Returns the rows that are in both ranges. The result's start never exceeds its end.
pub fn intersect_rows(left: &Range<u64>, right: &Range<u64>) -> Range<u64> {
    let start = left.start.max(right.start);
    start..left.end.min(right.end).max(start)
}

/// Returns the difference between the residues of consecutive passes. It is `stride` divided by the golden ratio, so that
/// any run of passes covers a proportional part of a commit's rows.
pub fn get_residue_step(stride: u64) -> u64 {
    (stride * 618_034 + 500_000) / 1_000_000
}

/// Returns the passes by which `phase` advances the residues of `stride`.
pub fn get_phase_offset(stride: u64, phase: u8) -> u64 {
    if stride <= MAX_PHASED_STRIDE { u64::from(phase) * stride / u64::from(PHASE_COUNT) } else { 0 }
}

impl ResidueClass {
    /// Returns the class that all clients scan in `pass`, so that servers read its rows once.
    pub fn from_pass(stride: u64, pass: u64) -> Self {
        Self { stride, residue: pass % stride * get_residue_step(stride) % stride }
    }

    /// Returns the distance between consecutive rows.
    pub fn get_stride(self) -> u64 {
        self.stride
    }

    /// Returns the row that has `index`.
    pub fn get_row(self, index: u64) -> u64 {
        index * self.stride + self.residue
    }

    /// Returns the indices of the class's rows that are in `rows`.
    pub fn get_indices(self, rows: &Range<u64>) -> Range<u64> {
        let count_earlier_rows = |row: u64| row.saturating_sub(self.residue).div_ceil(self.stride);
        count_earlier_rows(rows.start)..count_earlier_rows(rows.end)
    }
}

impl StridedRange {
    /// Returns its part in `rows`, with the same entries.
    pub fn clip_rows(self, rows: &Range<u64>) -> Self {
        let indices = intersect_rows(&self.indices, &self.class.get_indices(rows));
        Self { first_entry: self.first_entry + (indices.start - self.indices.start), indices, ..self }
    }

    /// Returns the entry of `row`, if the range has it.
    pub fn find_entry(&self, row: u64) -> Option<u64> {
        let ResidueClass { stride, residue } = self.class;
        let is_spanned = (self.indices.start * stride..self.indices.end * stride).contains(&row);
        (is_spanned && row % stride == residue).then(|| self.first_entry + row / stride - self.indices.start)
    }
}

impl LaggingRange {
    fn get_distances(&self) -> Range<u64> {
        self.distance.into()..u64::from(self.distance) + u64::from(self.row_count)
    }
}

impl Window {
    /// Returns the short window that has all levels before `end`.
    pub fn from_end(end: u64) -> Self {
        Self { end, depth: Depth::Full, ..Self::default() }
    }

    /// Adds `rows` with the stride of `level`. Panics if they exceed the window's end, or it has [`MAX_LAGGING_RANGES`].
    pub fn with_lagging_rows(mut self, rows: Range<u64>, level: usize) -> Self {
        let distance = self.end.checked_sub(rows.end).expect("rows must not exceed the window's end") as u32;
        let row_count = (rows.end - rows.start) as u32;
        self.lagging_ranges.push(LaggingRange { distance, row_count, level: level as u8 });
        self
    }

    /// Returns whether a client shares digits instead of selectors, and needs admission.
    pub fn is_long(&self) -> bool {
        !self.lagging_ranges.is_empty()
    }

    /// Returns whether every field is within its limit. The other methods require that.
    pub fn is_valid(&self, levels: &Levels) -> bool {
        let is_valid_range = |range: &LaggingRange| {
            usize::from(range.level) < levels.get_level_count()
                && range.get_distances().end <= self.end.min((1 << DISTANCE_BITS) - 1)
        };
        self.end < 1 << ROW_BITS
            && self.get_first_row() <= self.end
            && self.pages.is_valid()
            && self.phase < PHASE_COUNT
            && self.get_repeat_lag() <= MAX_REPEAT_LAG
            && self.lagging_ranges.iter().all(is_valid_range)
            && self.count_lagging_entries(levels) <= MAX_LAGGING_ENTRIES
    }

    /// Returns whether a dropbox of `row_count` rows answers the window. Strided levels before arbitrary ends would let each
    /// client cause thousands of disk reads that no other shares.
    pub fn is_current(&self, levels: &Levels, row_count: u64) -> bool {
        const MAX_AGE_PASSES: u64 = 8;
        self.depth == Depth::Dense || self.end.abs_diff(row_count) <= MAX_AGE_PASSES * levels.get_level_entries()
    }

    /// Returns the pass whose residues it has in `round`.
    pub fn get_pass(&self, round: Round) -> u64 {
        (round / PASS_ROUNDS).saturating_sub(self.has_previous_pass.into())
    }

    /// Returns the lag of its [`Substitution::Repeat`], or 0.
    pub fn get_repeat_lag(&self) -> u8 {
        if let Substitution::Repeat(lag) = self.substitution { lag } else { 0 }
    }

    /// Returns whether it has a [`Substitution::Extension`].
    pub fn is_extended(&self) -> bool {
        self.substitution == Substitution::Extension && self.depth != Depth::Dense
    }

    /// Returns the row before which it has none, whatever its levels span.
    pub fn get_first_row(&self) -> u64 {
        if let Depth::Available(first_row) = self.depth { first_row } else { 0 }
    }

    fn get_rows(&self, distances: Range<u64>) -> Range<u64> {
        let get_row = |distance| self.end.saturating_sub(distance).max(self.get_first_row());
        get_row(distances.end)..get_row(distances.start)
    }

    /// Returns the rows of level 0.
    pub fn get_dense_rows(&self, levels: &Levels) -> Range<u64> {
        self.get_rows(0..self.count_dense_rows(levels))
    }

    fn count_dense_rows(&self, levels: &Levels) -> u64 {
        if self.is_extended() { levels.get_extended_rows() } else { levels.get_dense_rows() }
    }

    /// Iterates over the rows that each lagging range spans.
    pub fn iter_lagging_rows(&self) -> impl Iterator<Item = Range<u64>> {
        self.lagging_ranges.iter().map(|range| self.get_rows(range.get_distances()))
    }

    /// Iterates over the rows that each level and lagging range spans in `round`, and their class, in the order of the entries.
    fn iter_spans(&self, levels: &Levels, round: Round) -> impl Iterator<Item = (Range<u64>, ResidueClass)> {
        let (pass, first_last_level) = (self.get_pass(round), levels.get_level_count() - REPEATED_LEVEL_COUNT);
        let has_repeat = self.get_repeat_lag() > 0 && self.depth == Depth::Full;
        let replaced_levels = if has_repeat {
            let first_level = (first_last_level - REPLACED_LEVEL_OFFSET).max(MIN_REPLACED_LEVEL);
            first_level..first_level + REPEATED_LEVEL_COUNT
        } else {
            1..if self.is_extended() { first_last_level } else { 1 }
        };
        let is_included = move |&(index, Level { stride, .. }): &(usize, Level)| {
            !replaced_levels.contains(&index)
                && match self.depth {
                    Depth::Dense => false,
                    Depth::Recent | Depth::Available(_) => stride <= MAX_RECENT_STRIDE,
                    Depth::Full => true,
                }
        };
        let dense = Level { distances: 0..self.count_dense_rows(levels), stride: 1 };
        let strided = levels.iter_levels().enumerate().skip(1).filter(is_included).map(|(_, level)| level);
        let current = std::iter::once(dense).chain(strided).map(move |level| (level, pass));
        let earlier_pass = pass.saturating_sub(self.get_repeat_lag().into());
        let repeated = levels.iter_levels().skip(first_last_level).filter(move |_| has_repeat);
        let repeated = repeated.map(move |level| (level, earlier_pass));
        let common = current.chain(repeated).map(|(Level { distances, stride }, pass)| {
            (distances, ResidueClass::from_pass(stride, pass + get_phase_offset(stride, self.phase)))
        });
        let lagging = self.lagging_ranges.iter().map(move |range| {
            (range.get_distances(), ResidueClass::from_pass(levels.get_stride(range.level.into()), pass))
        });
        common.chain(lagging).map(|(distances, class)| (self.get_rows(distances), class))
    }

    /// Iterates over the rows of a fetch in `round`. A row can be in a level and in lagging ranges.
    pub fn iter_ranges(&self, levels: &Levels, round: Round) -> impl Iterator<Item = StridedRange> {
        self.iter_spans(levels, round).scan(0, |end_entry, (rows, class)| {
            let first_entry = *end_entry;
            *end_entry += (rows.end - rows.start).div_ceil(class.stride);
            Some(StridedRange { class, indices: class.get_indices(&rows), first_entry })
        })
    }

    /// Returns an entry of `row` in a fetch of `round`, if that covers it.
    pub fn find_row_entry(&self, levels: &Levels, round: Round, row: u64) -> Option<u64> {
        self.iter_ranges(levels, round).find_map(|range| range.find_entry(row))
    }

    /// Returns the entries before the pages. It is the same in every round.
    pub fn count_row_entries(&self, levels: &Levels) -> u64 {
        self.iter_spans(levels, 0).map(|(rows, class)| (rows.end - rows.start).div_ceil(class.stride)).sum()
    }

    /// Returns the entries of the lagging ranges.
    pub fn count_lagging_entries(&self, levels: &Levels) -> u64 {
        let count_entries =
            |range: &LaggingRange| u64::from(range.row_count).div_ceil(levels.get_stride(range.level.into()));
        self.lagging_ranges.iter().map(count_entries).sum()
    }
}
