//! The choice of each round's window. It depends only on the round, the dropbox's size and the client's presence.

use std::collections::BTreeMap;
use std::ops::Range;

use qpost_protocol::Round;
use qpost_protocol::parameters::{MAX_PENDING_SUBMISSIONS, Parameters, WINDOW_ROWS, WINDOW_SIDE};
use qpost_protocol::poll::Window;
use serde::{Deserialize, Serialize};

/// The recent window moves in steps of `WINDOW_SIDE` rows, and the dropbox grows until a poll is answered.
const RECENT_MARGIN_ROWS: u64 = WINDOW_SIDE as u64 + 256;
/// The age at which a status no longer tells which rows are stored. A longer silence is an absence.
pub const MAX_STATUS_AGE_ROUNDS: u64 = 3;
/// The most rounds that absences reserve for one window.
const MAX_CREDIT_ROUNDS: u64 = 512;
/// After an absence, one round in this many revisits the archive, until the absence leaves retention.
const SWEEP_PERIOD_ROUNDS: u64 = 8;
/// Every client revisits the archive in the rounds that are a multiple of this, so servers scan one window for all.
const ROUTINE_SWEEP_ROUNDS: u64 = 16;

/// The rows that the entry committee reported as within retention. They stay stored until a poll is answered.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Extent {
    pub first_row: u64,
    pub row_count: u64,
}

impl Extent {
    /// Returns the rows that are polled through `window`. No row belongs to two windows.
    pub fn get_rows(&self, window: Window) -> Range<u64> {
        let first_row = self.first_row;
        let first_recent_row = first_row.max(self.row_count.saturating_sub(WINDOW_ROWS - RECENT_MARGIN_ROWS));
        match window {
            Window::Recent => first_recent_row..self.row_count,
            Window::Archive(index) => {
                let start = index.saturating_mul(WINDOW_ROWS);
                first_row.max(start)..first_recent_row.min(start.saturating_add(WINDOW_ROWS))
            }
        }
    }

    /// Returns the window through which polls that were meant for `window`, and for rows before `end_row`, are sent
    /// now. It is `None` if those rows have expired.
    pub fn find_current_window(&self, window: Window, end_row: u64) -> Option<Window> {
        let last_row = end_row.checked_sub(1).filter(|&row| row >= self.first_row)?;
        let is_archived = window == Window::Recent && last_row < self.get_rows(Window::Recent).start;
        let window = if is_archived { Window::Archive(last_row / WINDOW_ROWS) } else { window };
        (!self.get_rows(window).is_empty()).then_some(window)
    }

    /// Returns the indices of the archive windows that have rows.
    fn get_archive_indices(&self) -> Range<u64> {
        let rows = self.first_row..self.get_rows(Window::Recent).start;
        if rows.is_empty() { 0..0 } else { rows.start / WINDOW_ROWS..rows.end.div_ceil(WINDOW_ROWS) }
    }
}

/// Returns the archive window that every client polls in `round`, if there is one.
pub fn find_routine_window(round: Round, extent: Extent) -> Option<Window> {
    let Range { start, end } = extent.get_archive_indices();
    let offset = (round / ROUTINE_SWEEP_ROUNDS).checked_rem(end - start)?;
    round.is_multiple_of(ROUTINE_SWEEP_ROUNDS).then_some(Window::Archive(start + offset))
}

/// The client's record of its absences.
#[derive(Default, Serialize, Deserialize)]
pub struct WindowSchedule {
    latest_status: Option<(Round, Extent)>,
    /// The rounds that each archive window is still owed.
    credits: BTreeMap<u64, u64>,
    /// The end of the rows of the latest long absence.
    absence_end_row: u64,
    choice_count: u64,
}

impl WindowSchedule {
    /// Returns the stored rows, unless the latest status is too old for `round` or the dropbox is empty.
    pub fn get_extent(&self, round: Round) -> Option<Extent> {
        let (status_round, extent) = self.latest_status?;
        (round.abs_diff(status_round) <= MAX_STATUS_AGE_ROUNDS && extent.first_row < extent.row_count).then_some(extent)
    }

    /// Records the status of `round`, and the absence that precedes it.
    pub fn record_status(&mut self, round: Round, extent: Extent, parameters: &Parameters) {
        let (last_round, last_row_count) = self.latest_status.map_or((0, 0), |(round, last)| (round, last.row_count));
        self.latest_status = Some((round, extent));
        self.credits.retain(|&index, _| index >= extent.first_row / WINDOW_ROWS);

        let absent_rounds = round.saturating_sub(last_round);
        let rows_per_round =
            (MAX_PENDING_SUBMISSIONS * parameters.client_capacity / parameters.column_count + 1) as u64;
        let earliest_row = extent.row_count.saturating_sub(absent_rounds.saturating_mul(rows_per_round));
        // The newer half of the recent window stays recent long enough to be polled there.
        let rows =
            last_row_count.max(earliest_row).max(extent.first_row)..extent.row_count.saturating_sub(WINDOW_ROWS / 2);
        if absent_rounds <= MAX_STATUS_AGE_ROUNDS || rows.is_empty() {
            return;
        }
        self.absence_end_row = rows.end;
        for index in (rows.start / WINDOW_ROWS..rows.end.div_ceil(WINDOW_ROWS)).take(usize::from(u16::MAX)) {
            let credit = self.credits.entry(index).or_default();
            *credit = credit.saturating_add(absent_rounds).min(MAX_CREDIT_ROUNDS);
        }
    }

    /// Returns the window of the next round that has no routine sweep. It has rows if `extent` has any.
    pub fn choose_window(&mut self, extent: Extent) -> Window {
        let indices = extent.get_archive_indices();
        if indices.is_empty() || self.absence_end_row <= extent.first_row {
            return Window::Recent;
        }
        self.choice_count += 1;
        if self.choice_count.is_multiple_of(SWEEP_PERIOD_ROUNDS) {
            return Window::Archive(
                indices.start + self.choice_count / SWEEP_PERIOD_ROUNDS % (indices.end - indices.start),
            );
        }
        // The window with the most credit goes next, and the oldest among equals.
        let favored = self.credits.range_mut(indices).rev().max_by_key(|(_, credit)| **credit);
        match favored {
            Some((&index, credit)) if *credit > 0 && self.choice_count % 2 == 1 => {
                *credit -= 1;
                Window::Archive(index)
            }
            _ => Window::Recent,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::create_parameters;

    /// Returns the number of rounds, of 800, that poll each archive window and the recent window.
    fn count_choices(statuses: &[(Round, u64)]) -> (BTreeMap<u64, usize>, usize) {
        let mut schedule = WindowSchedule::default();
        for &(round, row_count) in statuses {
            schedule.record_status(round, Extent { first_row: 0, row_count }, &create_parameters());
        }
        let extent = schedule.get_extent(statuses[statuses.len() - 1].0).unwrap();
        let (mut archive_counts, mut recent_count) = (BTreeMap::new(), 0);
        for _ in 0..800 {
            let window = schedule.choose_window(extent);
            assert!(!extent.get_rows(window).is_empty());
            match window {
                Window::Recent => recent_count += 1,
                Window::Archive(index) => *archive_counts.entry(index).or_default() += 1,
            }
        }
        (archive_counts, recent_count)
    }

    #[test]
    fn polls_the_recent_window_without_a_long_absence_or_an_archive() {
        assert_eq!(count_choices(&[(1, 40_000), (2, 40_001), (100, 40_100)]).1, 800);
        assert_eq!(count_choices(&[(1, 1), (5000, 5000)]).1, 800);
    }

    #[test]
    fn favors_the_windows_of_an_absence_and_revisits_the_others() {
        let (archive_counts, recent_count) = count_choices(&[(1, 4 * WINDOW_ROWS), (20_000, 7 * WINDOW_ROWS)]);
        assert_eq!(recent_count, 300);
        assert!((0..4).all(|index| (10..20).contains(&archive_counts[&index])));
        assert!((4..7).all(|index| archive_counts[&index] > 100));
    }
}
