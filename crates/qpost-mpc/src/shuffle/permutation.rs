//! Shared, uniformly random permutation matrices, one for each block.
//!
//! Each position i of a block gets a jointly random key x_i. Opening the power sums reveals the set of
//! keys, but not their order. With V the Vandermonde matrix of the sorted keys and X[e][i] = x_i^e, the
//! matrix V^-1 X is the permutation that sorts the keys.

use qpost_field::{Fp, find_roots_from_power_sums, invert_vandermonde};

use super::grid::{Grid, StoredGrid};
use super::opening::open_rows;
use super::powers::{Stage, compute_powers};
use crate::layer::Shared;
use crate::{Channel, Lanes, Layout, MpcError, Session, Step, Tensor};

/// Returns the permutation matrices `[j, b; i]`, from `powers`, `[e - 1, b; i]`, and the sorted `keys` of each block.
fn compute_matrices(powers: &Tensor, keys: &[Vec<Fp>]) -> Tensor {
    let layout = Layout { plane_count: powers.get_layout().column_count, ..powers.get_layout() };
    let mut permutations = Tensor::zeros(layout);
    // The inverses of all blocks together would take 100 MB at 50,000 cells.
    for (block, inverse) in keys.iter().map(|keys| invert_vandermonde(keys)).enumerate() {
        for tile in 0..layout.get_tile_count() {
            // The constant polynomial 1 shares the zeroth powers.
            let higher_powers = (1..layout.plane_count).map(|exponent| powers.get_share(tile, exponent - 1, block));
            let column: Vec<Fp> = [Fp::ONE].into_iter().chain(higher_powers).collect();
            for (output_position, share) in inverse.multiply_vector(&column).into_iter().enumerate() {
                permutations.get_plane_mut(tile, output_position)[block] = share;
            }
        }
    }
    permutations
}

/// Returns the permutations that sort the keys whose `powers` have the `power_sums` of each block.
fn sort_keys(powers: Shared, power_sums: &[Vec<Fp>]) -> Result<Shared, MpcError> {
    let block_size = powers.get_layout().column_count;
    let keys: Option<Vec<_>> = power_sums.iter().map(|sums| find_roots_from_power_sums(&sums[..block_size])).collect();
    let keys = keys.ok_or(MpcError::DegenerateRandomness(Step::PowerSums))?;
    Ok(powers.map(|powers| compute_matrices(&powers, &keys)))
}

/// Returns the verified permutations of the first stage, `[j, b; i]`, and of the second, `[m, j; b]`, for each of `grids`.
pub(super) async fn generate_permutations<C: Channel>(
    session: &mut Session<C>,
    grids: &[StoredGrid],
    lanes: Lanes,
) -> Result<Vec<[Shared; 2]>, MpcError> {
    let powers = compute_powers(session, &list_stages(grids), lanes).await?;
    let sums = open_rows(session, Step::PowerSums, &Vec::from_iter(powers.iter().map(|stage| &stage.sums))).await?;
    let stages = powers.into_iter().zip(sums).map(|(stage, sums)| sort_keys(stage.table, &sums));
    #[cfg(feature = "lab")]
    let stages = stages.map(|stage| Ok(crate::lab::weaken_permutations(session, stage?)));
    let stages = stages.collect::<Result<Vec<_>, MpcError>>()?;
    let mut permutations = Vec::new();
    for (run, stages) in grids.chunk_by(StoredGrid::eq).zip(stages.chunks(2)) {
        permutations.extend(run.iter().enumerate().map(|(index, StoredGrid { grid, .. })| {
            [(&stages[0], grid.block_count), (&stages[1], grid.block_size)].map(|(blocks, count)| {
                blocks.as_ref().map(|blocks| blocks.slice_rows(index * count..(index + 1) * count))
            })
        }));
    }
    Ok(permutations)
}

/// Returns both stages of each run of equal `grids`, whose blocks are concatenated.
pub(crate) fn list_stages(grids: &[StoredGrid]) -> Vec<Stage> {
    let list_run_stages = |run: &[StoredGrid]| {
        let StoredGrid { grid: Grid { block_size, block_count }, lanes: table_lanes } = run[0];
        [(block_size, block_count), (block_count, block_size)].map(|(block_size, count)| Stage {
            block_size,
            block_count: run.len() * count,
            table_lanes,
        })
    };
    grids.chunk_by(StoredGrid::eq).flat_map(list_run_stages).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use qpost_protocol::{ServerId, ServerSet};

    use super::*;
    use crate::layer::open;
    use crate::memory::MemoryNetwork;

    #[tokio::test(start_paused = true)]
    async fn generates_every_permutation_equally_often() {
        let (servers, grid): (ServerSet, _) =
            ((0..10).map(ServerId).collect(), Grid { block_size: 48, block_count: 4 });
        let (mut network, mut counts) = (MemoryNetwork::new(1), BTreeMap::<Vec<Vec<u32>>, u32>::new());
        for _ in 0..50 {
            let protocol = async |session: &mut Session<_>| {
                let [_, second] = generate_permutations(
                    session,
                    &[StoredGrid { grid, lanes: 2 }],
                    Lanes { product: 2, check: 1, body: 1, mailbox: 1 },
                )
                .await?
                .remove(0);
                open(session, Step::PowerSums, [&second]).await
            };
            let mut results = network.run_attempt(&servers, ServerId(0), 2, protocol).await;
            let [matrices] = results.pop_first().unwrap().1.unwrap();
            for block in 0..grid.block_size {
                let get_row = |output| matrices.get_row(output, block).into_iter().map(Fp::value).collect();
                *counts.entry((0..grid.block_count).map(get_row).collect()).or_default() += 1;
            }
        }
        for mut rows in counts.keys().cloned() {
            rows.sort();
            assert_eq!(rows, [[0, 0, 0, 1], [0, 0, 1, 0], [0, 1, 0, 0], [1, 0, 0, 0]]);
        }
        assert_eq!(counts.len(), 24);
        let chi_square: f64 = counts.values().map(|&count| (f64::from(count) - 100.0).powi(2) / 100.0).sum();
        assert!(chi_square < 49.7, "chi_square {chi_square} exceeds the 0.999 quantile for 23 degrees of freedom");
    }
}
