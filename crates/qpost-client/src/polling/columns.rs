//! The choice of columns, with the same distribution whether polls are real or dummy.
//!
//! An idle client draws every column independently and uniformly. The cells of one row have distinct
//! columns, so polling them directly would repeat columns too rarely. A plan therefore starts from an idle
//! client's draws, continued until their pattern of repeated columns can hold the batch, and then renames
//! the columns. The pattern does not depend on the mail. The names are uniform, because the shuffle
//! makes the batch's columns uniform and nothing here depends on a column's value.

use std::cmp::Reverse;

use qpost_runtime::Rng;
use rand::RngExt;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

/// The row and column of a cell in the dropbox.
pub type CellAddress = (u64, usize);

/// One poll.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Slot {
    pub column: usize,
    /// `None` for a dummy.
    pub row: Option<u64>,
}

/// Returns a sequence of polls that fetch every cell of `batch`.
///
/// `batch` must hold all pending cells of each of its rows, because the columns of one row are not
/// independent.
pub fn plan_polls(mut batch: Vec<CellAddress>, column_count: usize, rng: &mut Rng) -> Vec<Slot> {
    // The order within a row is random, since otherwise low columns would be polled first.
    batch.shuffle(rng);
    batch.sort_by_key(|&(row, _)| row);
    let mut rows_by_column = vec![Vec::new(); column_count];
    let mut batch_columns = Vec::new();
    for (row, column) in batch {
        if rows_by_column[column].is_empty() {
            batch_columns.push(column);
        }
        rows_by_column[column].push(row);
    }
    // Columns with more cells choose first, which always succeeds. Ties keep the order of rows.
    batch_columns.sort_by_key(|&column| Reverse(rows_by_column[column].len()));
    let mut other_columns: Vec<usize> = (0..column_count).filter(|&column| rows_by_column[column].is_empty()).collect();
    other_columns.shuffle(rng);

    let mut classes = draw_pattern(rows_by_column.iter().map(Vec::len), column_count, rng);
    let mut slots = vec![Slot::default(); classes.iter().map(Vec::len).sum()];
    for column in batch_columns.into_iter().chain(other_columns) {
        let rows = &rows_by_column[column];
        let last_occurrence = rows.len().saturating_sub(1);
        let candidates =
            classes.iter().enumerate().filter_map(|(index, class)| Some((*class.get(last_occurrence)?, index)));
        let Some((_, class_index)) = candidates.min() else { break };
        for (occurrence, slot_index) in classes.swap_remove(class_index).into_iter().enumerate() {
            slots[slot_index] = Slot { column, row: rows.get(occurrence).copied() };
        }
    }
    slots
}

/// Draws columns of an idle client until, for every k, at least as many columns occur k times as
/// `cell_counts` has values of k or more. Returns the slot indices of each column that occurs.
fn draw_pattern(cell_counts: impl Iterator<Item = usize>, column_count: usize, rng: &mut Rng) -> Vec<Vec<usize>> {
    // Element k counts the further columns that must occur more than k times.
    let mut deficits: Vec<usize> = Vec::new();
    for cell_count in cell_counts {
        deficits.resize(deficits.len().max(cell_count), 0);
        deficits[..cell_count].iter_mut().for_each(|deficit| *deficit += 1);
    }
    let mut classes = vec![Vec::new(); column_count];
    let mut slot_count = 0;
    while deficits.iter().any(|&deficit| deficit > 0) {
        let class = &mut classes[rng.random_range(0..column_count)];
        if let Some(deficit) = deficits.get_mut(class.len()) {
            *deficit = deficit.saturating_sub(1);
        }
        class.push(slot_count);
        slot_count += 1;
    }
    classes.retain(|class| !class.is_empty());
    classes
}

#[cfg(test)]
mod tests {
    use proptest::prelude::{prop, prop_assert_eq, proptest};
    use rand::SeedableRng;
    use rand::seq::index;

    use super::*;
    use crate::testing::create_proptest_config;

    fn draw_batch(row_count: u64, cells_per_row: usize, column_count: usize, rng: &mut Rng) -> Vec<CellAddress> {
        let draw_row =
            |row| index::sample(rng, column_count, cells_per_row).into_iter().map(move |column| (row, column));
        let mut batch: Vec<_> = (0..row_count).flat_map(draw_row).collect();
        batch.sort_unstable();
        batch
    }

    proptest! {
        #![proptest_config(create_proptest_config(128))]
        #[test]
        fn polls_each_cell_once(batch in prop::collection::btree_set((0..40u64, 0..16usize), 0..200), seed: u64) {
            let slots = plan_polls(batch.iter().copied().collect(), 16, &mut Rng::seed_from_u64(seed));
            let mut polled: Vec<_> = slots.iter().filter_map(|slot| Some((slot.row?, slot.column))).collect();
            polled.sort_unstable();
            prop_assert_eq!(polled, Vec::from_iter(batch));
        }
    }

    #[test]
    fn columns_are_independent_and_uniform_under_every_load() {
        const COLUMN_COUNT: usize = 32;
        const POLL_COUNT: usize = 400_000;
        let mut rng = Rng::seed_from_u64(2);
        for (row_count, cells_per_row) in [(1, 1), (1, 3), (1, 20), (12, 10)] {
            let mut columns: Vec<usize> = Vec::new();
            while columns.len() < POLL_COUNT {
                let batch = draw_batch(row_count, cells_per_row, COLUMN_COUNT, &mut rng);
                columns.extend(plan_polls(batch, COLUMN_COUNT, &mut rng).iter().map(|slot| slot.column));
            }
            // The tolerance is 5 standard deviations.
            let is_expected = |count: usize| (count as f64 / columns.len() as f64 - 1.0 / 32.0).abs() < 0.0014;
            for lag in 1..=24 {
                let count = columns.iter().zip(&columns[lag..]).filter(|(left, right)| left == right).count();
                assert!(is_expected(count), "{count} columns repeat at lag {lag}");
            }
            for column in 0..COLUMN_COUNT {
                let count = columns.iter().filter(|&&polled| polled == column).count();
                assert!(is_expected(count), "column {column} is polled {count} times");
            }
        }
    }
}
