//! Shared, uniformly random permutation matrices, one for each block.
//!
//! Each position i of a block gets a jointly random key x_i. Opening the power sums reveals the set of
//! keys, but not their order. With V the Vandermonde matrix of the sorted keys and X[e][i] = x_i^e, the
//! matrix V^-1 X is the permutation that sorts the keys.

use qpost_field::{Fp, find_roots_from_power_sums, invert_vandermonde};

use super::grid::Grid;
use crate::layer::{Request, Shared, open, run_layer};
use crate::products::{Factors, LeftFactor, ProductChecks};
use crate::{Channel, Lanes, Layout, MpcError, OpenedTensor, Session, Step, Tensor};

/// Returns the number of powers before the first layer and after each one. It at most doubles.
pub(crate) fn list_power_counts(block_size: usize, grid: Grid) -> Vec<usize> {
    let layer_count = grid.block_size.max(grid.block_count).next_power_of_two().ilog2();
    (0..=layer_count).rev().map(|shift| block_size.div_ceil(1 << shift)).collect()
}

/// Returns the factors of the next `count` powers. Plane e - 1 of `powers` holds the e-th.
fn factor_next_powers(powers: &Tensor, count: usize) -> Factors {
    let Layout { plane_count, row_count, .. } = powers.get_layout();
    let highest = powers.gather_rows(1, row_count, |_, row| Some((plane_count - 1, row)));
    let right = powers.gather_rows(count, row_count, |plane, row| Some((plane, row)));
    Factors::new(LeftFactor::Diagonal(highest), right)
}

fn concatenate_planes(first: &Tensor, second: &Tensor) -> Tensor {
    let layout = first.get_layout();
    let mut planes =
        Tensor::zeros(Layout { plane_count: layout.plane_count + second.get_layout().plane_count, ..layout });
    planes.write_block(0, 0, first);
    planes.write_block(layout.plane_count, 0, second);
    planes
}

/// Returns the verified powers of each stage's keys, `[e - 1, i; b]`. Each layer that extends a table transposes it.
async fn compute_powers<C: Channel>(
    session: &mut Session<C>,
    grid: Grid,
    lanes: Lanes,
    grid_count: usize,
) -> Result<[Shared; 2], MpcError> {
    let stages = [(grid.block_size, grid_count * grid.block_count), (grid.block_count, grid_count * grid.block_size)];
    let request_keys = |(block_size, block_count): (usize, usize)| {
        let is_transposed = !block_size.next_power_of_two().ilog2().is_multiple_of(2);
        let shape = if is_transposed { [1, block_count, block_size] } else { [1, block_size, block_count] };
        Request::randomize(shape, lanes.fit_columns(shape[2]))
    };
    let mut tables = run_layer(session, Step::Powers, stages.map(request_keys)).await?;
    let mut checks = ProductChecks::new(lanes);
    let [first_counts, second_counts] = stages.map(|(block_size, _)| list_power_counts(block_size, grid));
    for counts in first_counts.into_iter().zip(second_counts).skip(1) {
        let (mut products, mut requests, mut extended) = (Vec::new(), Vec::new(), Vec::new());
        for (table, count) in tables.iter_mut().zip(<[usize; 2]>::from(counts)) {
            let Layout { plane_count, row_count, .. } = table.get_layout();
            if count > plane_count {
                let factors = table.as_ref().map(|powers| factor_next_powers(powers, count - plane_count));
                products.push((factors, lanes.fit_columns(row_count)));
                requests.push(Request::transpose(table.clone(), lanes.fit_columns(row_count)));
                extended.push(table);
            }
        }
        let mut higher = checks.run_layer(session, Step::Powers, &products, requests).await?;
        let lower = higher.split_off(extended.len());
        for (table, (lower, higher)) in extended.into_iter().zip(lower.into_iter().zip(higher)) {
            *table = lower.zip(higher).map(|(lower, higher)| concatenate_planes(&lower, &higher));
        }
    }
    checks.verify_all(session).await?;
    Ok(tables)
}

/// Returns the permutation matrices `[j, b; i]`, from `powers`, `[e - 1, b; i]`, and the sorted `keys` of each block.
fn compute_matrices(powers: &Tensor, keys: &[Vec<Fp>]) -> Tensor {
    let layout = powers.get_layout();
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

/// Returns the permutations that sort the keys whose `powers` have the `power_sums`, `[e - 1, 1; b]`.
fn sort_keys(powers: Shared, power_sums: &OpenedTensor) -> Result<Shared, MpcError> {
    let Layout { plane_count: block_size, row_count: block_count, .. } = powers.get_layout();
    let find_keys = |block| {
        find_roots_from_power_sums(&Vec::from_iter((0..block_size).map(|plane| power_sums.get_value(plane, 0, block))))
    };
    let keys: Option<Vec<_>> = (0..block_count).map(find_keys).collect();
    let keys = keys.ok_or(MpcError::DegenerateRandomness(Step::PowerSums))?;
    Ok(powers.map(|powers| compute_matrices(&powers, &keys)))
}

/// Returns the verified permutations of the first stage, `[j, b; i]`, and of the second, `[m, j; b]`. The blocks of
/// `grid_count` grids are concatenated.
pub(super) async fn generate_permutations<C: Channel>(
    session: &mut Session<C>,
    grid: Grid,
    lanes: Lanes,
    grid_count: usize,
) -> Result<[Shared; 2], MpcError> {
    let tables = compute_powers(session, grid, lanes, grid_count).await?;
    let sums = tables.each_ref().map(|powers| powers.as_ref().map(Tensor::sum_rows));
    let [first_sums, second_sums] = open(session, Step::PowerSums, sums.each_ref()).await?;
    let requests = tables.map(|powers| lanes.request_factor(powers));
    let [first_powers, second_powers] = run_layer(session, Step::Permutations, requests).await?;
    let permutations = [sort_keys(first_powers, &first_sums)?, sort_keys(second_powers, &second_sums)?];
    #[cfg(feature = "lab")]
    let permutations = permutations.map(|stage| crate::lab::weaken_permutations(session, stage));
    Ok(permutations)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use qpost_protocol::{ServerId, ServerSet};

    use super::*;
    use crate::memory::MemoryNetwork;

    #[tokio::test(start_paused = true)]
    async fn generates_every_permutation_equally_often() {
        let (servers, grid): (ServerSet, _) =
            ((0..10).map(ServerId).collect(), Grid { block_size: 48, block_count: 4 });
        let (mut network, mut counts) = (MemoryNetwork::new(1), BTreeMap::<Vec<Vec<u32>>, u32>::new());
        for _ in 0..50 {
            let protocol = async |session: &mut Session<_>| {
                let [_, second] =
                    generate_permutations(session, grid, Lanes { product: 2, check: 1, body: 1, mailbox: 1 }, 1)
                        .await?;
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
