//! Shared, uniformly random permutation matrices, one for each block.
//!
//! Each position i of a block gets a jointly random key x_i. Opening the power sums reveals the set of
//! keys, but not their order. With V the Vandermonde matrix of the sorted keys and X[e][i] = x_i^e, the
//! matrix V^-1 X is the permutation that sorts the keys.

use qpost_field::{Fp, find_roots_from_power_sums, invert_vandermonde};

use crate::open::OpenedTensor;
use crate::reshare::{Pipeline, take_array};
use crate::{Layout, MpcError, Request, Step, Tensor};

/// The powers of the keys of one stage, which double in number with each exchange.
pub(super) struct PowerTable {
    /// Plane e - 1 holds the e-th powers. Each exchange transposes it, and it ends as `[e, b; i]`.
    powers: Tensor,
    /// The number of powers after each remaining exchange, last first.
    remaining_counts: Vec<usize>,
    /// `[1, b; e]` once the pipeline is complete, and empty until then.
    power_sums: Tensor,
}

/// Returns the number of powers after each exchange, last first.
pub(crate) fn list_power_counts(block_size: usize) -> Vec<usize> {
    std::iter::successors(Some(block_size), |count| Some(count.div_ceil(2))).take_while(|&count| count > 1).collect()
}

impl PowerTable {
    /// Requests the keys of `block_count` blocks of `block_size` positions. `block_size` is at least 2.
    pub fn request_keys(block_size: usize, block_count: usize, lanes: usize) -> Request {
        let is_transposed = list_power_counts(block_size).len().is_multiple_of(2);
        Request::randomize(
            if is_transposed { [1, block_count, block_size] } else { [1, block_size, block_count] },
            lanes,
        )
    }

    /// Starts from the result of [`Self::request_keys`].
    pub fn new(keys: Tensor, block_size: usize) -> Self {
        Self { power_sums: keys.slice_rows(0..0), powers: keys, remaining_counts: list_power_counts(block_size) }
    }

    /// Returns the power sums of each block. The pipeline must be complete.
    pub fn get_power_sums(&self) -> &Tensor {
        &self.power_sums
    }

    /// Returns the permutation matrices, `[j, b; i]`, given the opened power sums.
    pub fn compute_permutations(self, power_sums: &OpenedTensor) -> Result<Tensor, MpcError> {
        let layout = self.powers.get_layout();
        let Layout { plane_count: block_size, row_count: block_count, .. } = layout;
        let (tile_count, mut permutations) = (layout.get_tile_count(), Tensor::zeros(layout));
        // The inverses of all blocks together would take 100 MB at 50,000 cells.
        for block in 0..block_count {
            let keys = find_roots_from_power_sums(&power_sums.get_row(0, block));
            let inverse = invert_vandermonde(&keys.ok_or(MpcError::DegenerateRandomness(Step::PowerSums))?);
            for tile in 0..tile_count {
                // The constant polynomial 1 shares the zeroth powers.
                let higher_powers = (1..block_size).map(|exponent| self.powers.get_share(tile, exponent - 1, block));
                let powers: Vec<Fp> = [Fp::ONE].into_iter().chain(higher_powers).collect();
                for (output_position, share) in inverse.multiply_vector(&powers).into_iter().enumerate() {
                    permutations.get_plane_mut(tile, output_position)[block] = share;
                }
            }
        }
        Ok(permutations)
    }
}

impl Pipeline for PowerTable {
    fn create_requests(&mut self) -> Vec<Request> {
        let Some(power_count) = self.remaining_counts.pop() else { return Vec::new() };
        let source = self.powers.get_layout();
        let layout = Layout { plane_count: power_count, degree: 2 * source.degree, ..source };
        let products = Tensor::from_fn(layout, |tile, plane, row| {
            let get_power = |exponent: usize| {
                exponent.checked_sub(1).map_or(Fp::ONE, |plane| self.powers.get_share(tile, plane, row))
            };
            let exponent = plane + 1;
            get_power(exponent / 2) * get_power(exponent.div_ceil(2))
        });
        let sums = self.remaining_counts.is_empty().then(|| products.sum_rows().swap_planes_and_rows());
        [products].into_iter().chain(sums).map(|tensor| Request::transpose(tensor, layout.lanes)).collect()
    }

    fn accept_results(&mut self, mut results: Vec<Tensor>) {
        if self.remaining_counts.is_empty() {
            [self.power_sums] = take_array(&mut results);
        }
        [self.powers] = take_array(&mut results);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use qpost_protocol::{ServerId, ServerSet};

    use super::*;
    use crate::memory::MemoryNetwork;
    use crate::reshare::run_pipelines;
    use crate::{open, reshare, reshare_and_verify};

    #[tokio::test(start_paused = true)]
    async fn generates_every_permutation_equally_often() {
        let (servers, block_size, block_count, lanes): (ServerSet, _, _, _) =
            ((0..10).map(ServerId).collect(), 4, 2400, 2);
        let mut results = MemoryNetwork::new(1)
            .run_attempt(&servers, ServerId(0), 2, async |session| {
                let request = PowerTable::request_keys(block_size, block_count, lanes);
                let [keys] = reshare(session, Step::Input, [request]).await?;
                let mut powers = PowerTable::new(keys, block_size);
                run_pipelines(session, Step::Powers, &mut [&mut powers]).await?;
                let [sums] = open(session, Step::PowerSums, [powers.get_power_sums()]).await?;
                let request = Request::transpose(powers.compute_permutations(&sums)?, lanes);
                let [matrices] = reshare_and_verify(session, Step::Permutations, [request]).await?;
                open(session, Step::KeepBits, [&matrices]).await
            })
            .await;
        let [matrices] = results.pop_first().unwrap().1.unwrap();

        let mut counts: BTreeMap<Vec<Vec<u32>>, u32> = BTreeMap::new();
        for block in 0..block_count {
            let get_row =
                |output| (0..block_size).map(|input| matrices.get_value(output, input, block).value()).collect();
            *counts.entry((0..block_size).map(get_row).collect()).or_default() += 1;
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
