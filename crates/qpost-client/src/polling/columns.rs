//! The choice of columns, with the same distribution whether polls are real or dummy.
//!
//! Two cells in one column cannot be polled in one round, and polling the second in the next round
//! would repeat columns more often than an idle client does. A plan therefore starts from an idle
//! client's schedule, drawn until its pattern of repeated columns can hold the batch, and then renames
//! the columns. The pattern does not depend on the mail. The names are uniform, because the shuffle
//! makes the batch's columns uniform and nothing here depends on a column's value.

use std::cmp::Reverse;

use qpost_protocol::parameters::FETCH_CELLS;
use qpost_runtime::Rng;
use rand::seq::{SliceRandom, index};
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

/// Returns the polls of one or more rounds, which together fetch every cell of `batch`.
///
/// `batch` must hold all pending cells of each of its rows, because the columns of one row are not
/// independent. `column_count` is at least [`FETCH_CELLS`].
pub fn plan_rounds(mut batch: Vec<CellAddress>, column_count: usize, rng: &mut Rng) -> Vec<[Slot; FETCH_CELLS]> {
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
    slots.as_chunks().0.to_vec()
}

/// Draws rounds of an idle client until, for every k, at least as many columns occur k times as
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
    while slot_count == 0 || deficits.iter().any(|&deficit| deficit > 0) {
        for column in index::sample(rng, column_count, FETCH_CELLS) {
            if let Some(deficit) = deficits.get_mut(classes[column].len()) {
                *deficit = deficit.saturating_sub(1);
            }
            classes[column].push(slot_count);
            slot_count += 1;
        }
    }
    classes.retain(|class| !class.is_empty());
    classes
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::{prop, prop_assert_eq, proptest};
    use rand::SeedableRng;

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
        fn polls_each_cell_once_on_distinct_columns(
            batch in prop::collection::btree_set((0..40u64, 0..16usize), 0..200),
            seed: u64,
        ) {
            let rounds = plan_rounds(batch.iter().copied().collect(), 16, &mut Rng::seed_from_u64(seed));
            for round in &rounds {
                prop_assert_eq!(round.iter().map(|slot| slot.column).collect::<BTreeSet<_>>().len(), FETCH_CELLS);
            }
            let mut polled: Vec<_> = rounds.iter().flatten().filter_map(|slot| Some((slot.row?, slot.column))).collect();
            polled.sort_unstable();
            prop_assert_eq!(polled, Vec::from_iter(batch));
        }
    }

    #[test]
    fn polls_up_to_six_cells_of_one_row_in_one_round() {
        let mut rng = Rng::seed_from_u64(1);
        for cell_count in 0..=FETCH_CELLS {
            assert_eq!(plan_rounds(draw_batch(1, cell_count, 256, &mut rng), 256, &mut rng).len(), 1);
        }
    }

    #[test]
    fn column_statistics_do_not_depend_on_the_load() {
        const COLUMN_COUNT: usize = 32;
        const ROUND_COUNT: usize = 40_000;
        let mut rng = Rng::seed_from_u64(2);
        for (row_count, cells_per_row) in [(0, 0), (6, 1), (1, 20), (12, 4)] {
            let mut masks: Vec<u32> = Vec::new();
            while masks.len() < ROUND_COUNT {
                let batch = draw_batch(row_count, cells_per_row, COLUMN_COUNT, &mut rng);
                let rounds = plan_rounds(batch, COLUMN_COUNT, &mut rng);
                masks.extend(rounds.iter().map(|round| round.iter().map(|slot| 1 << slot.column).sum::<u32>()));
            }
            let mean = |sum: u32| f64::from(sum) / masks.len() as f64;
            // Both tolerances are about 5 standard deviations.
            for lag in 1..=4 {
                let overlap =
                    mean(masks.iter().zip(&masks[lag..]).map(|(left, right)| (left & right).count_ones()).sum());
                assert!((overlap - 36.0 / 32.0).abs() < 0.022, "overlap is {overlap} at lag {lag}");
            }
            for column in 0..COLUMN_COUNT {
                let frequency = mean(masks.iter().map(|mask| mask >> column & 1).sum());
                assert!((frequency - 6.0 / 32.0).abs() < 0.01, "frequency of column {column} is {frequency}");
            }
        }
    }

    /// Prints the table of `journal/poll-columns.md` under `--nocapture`.
    #[test]
    fn backlogs_drain_at_more_than_half_of_the_poll_rate() {
        let mut rng = Rng::seed_from_u64(3);
        for (column_count, row_count, cells_per_row) in
            [(256, 6, 1), (256, 1, 25), (256, 10, 25), (256, 256, 1), (16, 6, 1), (16, 12, 4), (16, 64, 4)]
        {
            let mut lengths: Vec<usize> = (0..1000)
                .map(|_| {
                    plan_rounds(draw_batch(row_count, cells_per_row, column_count, &mut rng), column_count, &mut rng)
                        .len()
                })
                .collect();
            lengths.sort_unstable();
            let mean = lengths.iter().sum::<usize>() as f64 / 1000.0;
            let least = (row_count as usize * cells_per_row).div_ceil(FETCH_CELLS);
            println!("{column_count} | {row_count} x {cells_per_row} | {least} | {mean:.1} | {}", lengths[989]);
            assert!(mean < 2.0 * least as f64);
        }
    }
}
