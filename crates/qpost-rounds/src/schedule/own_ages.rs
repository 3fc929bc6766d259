//! Which rows lag, because the common window has passed over them while the client was away.
//!
//! A row's *own age* counts the answered fetches with polls since a mailbox reply covered it. Its *common age* is its
//! distance from the newest row, in units of a level's entries.

use std::ops::Range;

use qpost_protocol::window::{DISTANCE_BITS, Levels, MAX_LAGGING_ENTRIES, MAX_LAGGING_RANGES, Window, intersect_rows};
use serde::{Deserialize, Serialize};

/// A lagging row has the stride of this fraction of its own age, so each level scans it this often.
pub const CATCH_UP_SCANS: u64 = 4;
/// A row lags only while its common age is at least this multiple of its own age.
const LAG_RATIO: u64 = 4;
/// The most segments, which bounds the stored state.
const MAX_SEGMENTS: usize = 24;

/// Consecutive rows with one own age.
#[derive(Clone, Serialize, Deserialize)]
struct Segment {
    rows: Range<u64>,
    age: u32,
}

/// Lower bounds of the own ages, in ascending order of the rows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct OwnAges(Vec<Segment>);

/// The lagging rows with their levels, by ascending own age, and then oldest first.
pub struct LaggingRows(Vec<(Segment, usize)>);

/// Returns the level of the rows of `own_age` that lag, and the least distance at which they do.
pub fn find_lag(levels: &Levels, own_age: u64) -> Option<(usize, u64)> {
    let scaled_age = own_age * levels.get_level_entries();
    let mut later_levels =
        levels.iter_levels().enumerate().skip_while(|(_, level)| level.distances.end * CATCH_UP_SCANS <= scaled_age);
    let (index, level) = later_levels.next()?;
    let equal_levels = later_levels.take_while(|(_, other)| other.stride == level.stride);
    let end_distance = equal_levels.last().map_or(level.distances.end, |(_, other)| other.distances.end);
    Some((index, end_distance.max(LAG_RATIO * scaled_age)))
}

impl Segment {
    /// Returns the part that lags in `window`, which may be empty, and its level.
    fn find_lagging_rows(&self, levels: &Levels, window @ &Window { end, .. }: &Window) -> (Range<u64>, usize) {
        let min_distance = LAG_RATIO * u64::from(self.age) * levels.get_level_entries();
        let may_lag = end.saturating_sub(self.rows.start) > min_distance;
        let (level, distance) = may_lag.then(|| find_lag(levels, self.age.into())).flatten().unwrap_or((0, u64::MAX));
        let end_row = end.saturating_sub(distance).min(window.get_dense_rows(levels).start);
        let rows = end.saturating_sub((1 << DISTANCE_BITS) - 1)..end_row;
        (intersect_rows(&self.rows, &rows), level)
    }
}

impl OwnAges {
    /// Appends `rows` with `age`.
    fn push_rows(&mut self, rows: Range<u64>, age: u32) {
        match self.0.last_mut() {
            _ if rows.is_empty() => {}
            Some(last) if (last.rows.end, last.age) == (rows.start, age) => last.rows.end = rows.end,
            _ => self.0.push(Segment { rows, age }),
        }
    }

    /// Adds the new `rows` of a mailbox reply.
    pub fn add_rows(&mut self, rows: Range<u64>) {
        self.push_rows(rows, 0);
    }

    /// Forgets all other rows than `rows`.
    pub fn retain_rows(&mut self, rows: &Range<u64>) {
        self.0.iter_mut().for_each(|segment| segment.rows = intersect_rows(&segment.rows, rows));
        self.0.retain(|segment| !segment.rows.is_empty());
    }

    /// Returns the own age of `row`. A row without one never lags.
    pub fn find_age(&self, row: u64) -> Option<u32> {
        let segment = self.0.get(self.0.partition_point(|segment| segment.rows.end <= row))?;
        segment.rows.contains(&row).then_some(segment.age)
    }

    /// Returns the rows that lag in `window`.
    pub fn list_lagging_rows(&self, levels: &Levels, window: &Window) -> LaggingRows {
        let mut parts = Vec::from_iter(self.0.iter().filter_map(|segment| {
            let (rows, level) = segment.find_lagging_rows(levels, window);
            (!rows.is_empty()).then_some((Segment { rows, age: segment.age }, level))
        }));
        parts.sort_by_key(|(segment, _)| segment.age);
        LaggingRows(parts)
    }

    /// Ages the rows before the end of an answered `window`, except for the lagging ones that it omits.
    pub fn record_scan(&mut self, levels: &Levels, window: &Window) {
        let mut scanned = Vec::from_iter(window.iter_lagging_rows());
        scanned.sort_by_key(|rows| rows.start);
        for segment in std::mem::replace(&mut self.0, Vec::with_capacity(2 * MAX_SEGMENTS)) {
            let (lagging_rows, mut next_row) = (segment.find_lagging_rows(levels, window).0, segment.rows.start);
            let common_rows = lagging_rows.end.max(window.get_first_row())..window.end;
            for rows in scanned.iter().map(|rows| intersect_rows(rows, &lagging_rows)).chain([common_rows]) {
                let rows = intersect_rows(&rows, &(next_row..segment.rows.end));
                if !rows.is_empty() {
                    self.push_rows(next_row..rows.start, segment.age);
                    next_row = rows.end;
                    self.push_rows(rows, segment.age.saturating_add(1));
                }
            }
            self.push_rows(next_row..segment.rows.end, segment.age);
        }
        while self.0.len() > MAX_SEGMENTS {
            self.merge_closest_segments();
        }
    }

    /// Gives two adjacent segments the lower of their ages, where that adds the fewest entries to later windows.
    fn merge_closest_segments(&mut self) {
        let costs = self.0.windows(2).map(|pair| {
            let [younger, older] = if pair[0].age < pair[1].age { [&pair[0], &pair[1]] } else { [&pair[1], &pair[0]] };
            let get_density = |segment: &Segment| 1.0 / (1.0 + f64::from(segment.age));
            (older.rows.end - older.rows.start) as f64 * (get_density(younger) - get_density(older))
        });
        let Some((index, _)) = costs.enumerate().min_by(|left, right| left.1.total_cmp(&right.1)) else { return };
        let (next, segment) = (self.0.remove(index + 1), &mut self.0[index]);
        (segment.rows.end, segment.age) = (next.rows.end, segment.age.min(next.age));
    }
}

impl LaggingRows {
    pub fn get_lowest_age(&self) -> Option<u32> {
        self.0.first().map(|(segment, _)| segment.age)
    }

    /// Returns the oldest of the rows that have level 0.
    pub fn find_first_dense_row(&self) -> Option<u64> {
        self.0.iter().filter(|&&(_, level)| level == 0).map(|(segment, _)| segment.rows.start).min()
    }

    /// Returns `window` with as many of the rows as it holds. With `is_reduced`, it gets only those of the lowest own age.
    pub fn extend_window(&self, levels: &Levels, window: Window, is_reduced: bool) -> Window {
        let (mut ranges, mut free_count) = (Vec::<(Range<u64>, usize)>::new(), MAX_LAGGING_ENTRIES);
        for &(Segment { ref rows, age }, level) in &self.0 {
            if free_count == 0 || (is_reduced && Some(age) != self.get_lowest_age()) {
                break;
            }
            let stride = levels.get_stride(level);
            let mut rows = rows.start..rows.end.min(rows.start.saturating_add(free_count * stride));
            free_count -= (rows.end - rows.start).div_ceil(stride);
            let part = rows.clone();
            let is_adjacent = |(other, other_level): &mut (Range<u64>, usize)| {
                *other_level == level && (other.end == part.start || other.start == part.end)
            };
            for (other, _) in ranges.extract_if(.., is_adjacent) {
                rows = rows.start.min(other.start)..rows.end.max(other.end);
            }
            if ranges.len() == MAX_LAGGING_RANGES {
                break;
            }
            ranges.push((rows, level));
        }
        ranges.into_iter().fold(window, |window, (rows, level)| window.with_lagging_rows(rows, level))
    }
}
