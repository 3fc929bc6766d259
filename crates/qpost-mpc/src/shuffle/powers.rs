//! The powers of jointly random keys, and their sums over each block.
//!
//! Each layer transposes, so it must reshare every power that a later one needs. Only a *basis* is therefore built by
//! doubling: the low powers 1 to a, and the multiples of a. One last product of the two halves gives all powers.

use std::ops::Range;

use qpost_field::{Fp, Prf};

use crate::coin::draw_challenges;
use crate::layer::{Request, Shared, run_requests};
use crate::products::weights::{combine_planes, create_unit_weights, gather_weights};
use crate::products::{Equation, Factors, LeftFactor, Product, ProductChecks};
use crate::{Channel, Lanes, Layout, MpcError, Session, Step, Tensor, balance_lanes};

/// The sharings per tile that are worth one layer fewer.
const SHARINGS_PER_LAYER: usize = 16;

/// The exponents 1 to `low_count`, and then the further multiples of `low_count` below `low_count * high_count`.
#[derive(Clone, Copy)]
pub(crate) struct Basis {
    low_count: usize,
    high_count: usize,
}

/// The blocks whose keys are drawn together.
#[derive(Clone, Copy)]
pub(crate) struct Stage {
    pub block_size: usize,
    pub block_count: usize,
    /// The most lanes of [`Powers::table`].
    pub table_lanes: usize,
}

/// The verified powers of one stage's keys. They may have more exponents than a block has keys.
pub(super) struct Powers {
    /// `[e - 1, b; i]`.
    pub table: Shared,
    /// `[1, b; e - 1]`, as fresh sharings.
    pub sums: Shared,
}

/// Iterates over the amounts by which a count grows from 1 to `final_count`, if it at most doubles each time.
fn iter_increments(final_count: usize) -> impl Iterator<Item = usize> {
    let shifts = (0..final_count.next_power_of_two().ilog2()).rev();
    shifts.map(move |shift| final_count.div_ceil(1 << shift) - final_count.div_ceil(2 << shift))
}

impl Basis {
    /// Returns the cheapest basis of at least `power_count` powers.
    pub fn choose(power_count: usize) -> Self {
        let create_basis = |low_count| Self { low_count, high_count: power_count.div_ceil(low_count) };
        let estimate_cost = |basis: &Self| {
            basis.iter_plane_counts().map(|count| count + SHARINGS_PER_LAYER).sum::<usize>() + basis.get_power_count()
        };
        (1..=power_count).map(create_basis).min_by_key(estimate_cost).unwrap_or(create_basis(1))
    }

    pub fn get_power_count(self) -> usize {
        self.low_count * self.high_count
    }

    /// Iterates over the planes that each layer multiplies by the highest power so far.
    fn iter_extensions(self) -> impl Iterator<Item = Range<usize>> {
        let multiples = iter_increments(self.high_count - 1).map(move |count| (self.low_count - 1, count));
        iter_increments(self.low_count)
            .map(|count| (0, count))
            .chain(multiples)
            .map(|(start, count)| start..start + count)
    }

    /// Iterates over the number of planes after each layer.
    pub fn iter_plane_counts(self) -> impl Iterator<Item = usize> {
        self.iter_extensions().scan(1, |count, planes| {
            *count += planes.len();
            Some(*count)
        })
    }

    /// Returns the plane of the basis that has `exponent`.
    fn find_plane(self, exponent: usize) -> Option<usize> {
        let is_multiple = exponent.is_multiple_of(self.low_count) && exponent < self.get_power_count();
        let plane = is_multiple.then(|| self.low_count + exponent / self.low_count - 2);
        plane.or((exponent <= self.low_count).then(|| exponent - 1))
    }

    /// Returns the products `[e - 1, i; b]` and `[1, e - 1; b]` of the powers in `basis`, `[plane, i; b]`.
    fn factor_all_powers(self, basis: &Shared, lanes: Lanes, table_lanes: usize) -> [Product; 2] {
        let halves = basis.as_ref().map(|basis| {
            // The constant polynomial 1 shares the zeroth powers.
            let high =
                Tensor::from_fn(Layout { plane_count: self.high_count, ..basis.get_layout() }, |tile, plane, row| {
                    if plane == 0 { Fp::ONE } else { basis.get_share(tile, self.low_count + plane - 2, row) }
                });
            (basis.slice_planes(0..self.low_count), high)
        });
        let table = halves.clone().map(|(low, high)| Factors::new(LeftFactor::Diagonal(high), low));
        let sums = halves.map(|(low, high)| Factors::new(LeftFactor::Dense(low), high).with_stripes(self.high_count));
        [
            (table, balance_lanes(basis.get_layout().row_count, table_lanes)),
            (sums, lanes.fit_columns(self.get_power_count())),
        ]
    }

    /// Adds the equations that each power in `table` is the key times the previous one, that it includes `basis`, and that
    /// `sums` are its sums. All hold only if no product of any layer had an error.
    fn add_equations(self, equation: &mut Equation, [basis, table, sums]: [&Shared; 3], stream: &mut Prf) {
        let Layout { plane_count, row_count: block_count, column_count: block_size, .. } = table.get_layout();
        let mut draw_weights = |count| [count, block_count, block_size].map(|count| draw_challenges(stream, count));

        let [exponents, blocks, keys] = draw_weights(plane_count - 1);
        let lower = gather_weights(&exponents, plane_count, |plane| (plane + 1 < plane_count).then_some(plane));
        let higher = gather_weights(&exponents, plane_count, |plane| plane.checked_sub(1));
        equation.subtract_sum(table, [&higher, &blocks, &keys]);
        let factors = table.as_ref().map(|table| {
            let powers = combine_planes(table, &lower);
            let scale_key = |tile, challenge, block| blocks[(challenge, block)] * table.get_share(tile, 0, block);
            [Tensor::from_fn(powers.get_layout(), scale_key), powers]
        });
        equation.add_product(factors, keys);

        let [planes, blocks, keys] = &draw_weights(basis.get_layout().plane_count);
        equation.add_sum(basis, [planes, keys, blocks]);
        equation.subtract_sum(
            table,
            [&gather_weights(planes, plane_count, |plane| self.find_plane(plane + 1)), blocks, keys],
        );

        let [exponents, blocks, _] = &draw_weights(plane_count);
        equation.add_sum(table, [exponents, blocks, &create_unit_weights(block_size)]);
        equation.subtract_sum(sums, [&create_unit_weights(1), blocks, exponents]);
    }
}

/// Runs one layer under the equation of `build_equation`, whose value depends on the keys if a product is wrong. A robust
/// session keeps its keys in that case, and so uses the ordinary equations.
async fn run_product_layer<C: Channel>(
    session: &mut Session<C>,
    checks: &mut ProductChecks,
    step: Step,
    (products, requests): (&[Product], Vec<Request>),
    build_equation: impl Fn(&[Shared], &mut Prf) -> Equation,
) -> Result<Vec<Shared>, MpcError> {
    if session.config.is_robust {
        checks.run_layer(session, step, products, requests).await
    } else {
        checks.run_layer_with_equation(session, step, products, requests, build_equation).await
    }
}

/// Draws the keys of `stages`, and returns their powers.
pub(super) async fn compute_powers<C: Channel>(
    session: &mut Session<C>,
    stages: &[Stage],
    lanes: Lanes,
) -> Result<Vec<Powers>, MpcError> {
    let bases = Vec::from_iter(stages.iter().map(|stage| Basis::choose(stage.block_size)));
    let extensions = Vec::from_iter(bases.iter().map(|basis| Vec::from_iter(basis.iter_extensions())));
    // Each extension transposes the tensor, which must end as `[plane, i; b]`.
    let request_keys = |stage: usize| {
        let (Stage { block_size, block_count, .. }, is_even) =
            (stages[stage], extensions[stage].len().is_multiple_of(2));
        let shape = if is_even { [1, block_size, block_count] } else { [1, block_count, block_size] };
        Request::randomize(shape, lanes.fit_columns(shape[2]))
    };
    let mut tensors = run_requests(session, Step::Powers, (0..stages.len()).map(request_keys).collect()).await?.results;
    let mut checks = ProductChecks::new(lanes);
    for layer in 0..extensions.iter().map(Vec::len).fold(0, usize::max) {
        let (mut products, mut requests, mut extended) = (Vec::new(), Vec::new(), Vec::new());
        for (tensor, extensions) in tensors.iter_mut().zip(&extensions) {
            let Some(planes) = extensions.get(layer).cloned() else { continue };
            let Layout { plane_count, row_count, .. } = tensor.get_layout();
            let factors = tensor.as_ref().map(|powers| {
                let highest = powers.slice_planes(plane_count - 1..plane_count);
                Factors::new(LeftFactor::Diagonal(highest), powers.slice_planes(planes))
            });
            products.push((factors, lanes.fit_columns(row_count)));
            requests.push(Request::transpose_factor(lanes, tensor.clone()));
            extended.push(tensor);
        }
        let mut higher =
            run_product_layer(session, &mut checks, Step::Powers, (&products, requests), |_, _| Equation::default())
                .await?;
        let lower = higher.split_off(extended.len());
        for (tensor, (lower, higher)) in extended.into_iter().zip(lower.into_iter().zip(higher)) {
            *tensor = lower.zip(higher).map(|(lower, higher)| lower.concatenate_planes(&higher));
        }
    }

    let factor_stage = |index: usize| bases[index].factor_all_powers(&tensors[index], lanes, stages[index].table_lanes);
    let products = Vec::from_iter((0..stages.len()).map(factor_stage));
    let build_equation = |results: &[Shared], stream: &mut Prf| {
        let mut equation = Equation::default();
        for ((basis, tensor), results) in bases.iter().zip(&tensors).zip(results.chunks(2)) {
            basis.add_equations(&mut equation, [tensor, &results[0], &results[1]], stream);
        }
        equation
    };
    let inputs = (products.as_flattened(), Vec::new());
    let results = run_product_layer(session, &mut checks, Step::Permutations, inputs, build_equation).await?;
    checks.verify_all(session).await?;
    let mut results = results.into_iter();
    Ok(std::iter::from_fn(|| Some(Powers { table: results.next()?, sums: results.next()? })).collect())
}

#[cfg(test)]
mod tests {
    use qpost_protocol::{ServerId, ServerSet};

    use super::*;
    use crate::layer::open;
    use crate::memory::MemoryNetwork;
    use crate::products::tests::{INJECTED_ERROR, InjectedError};

    #[test]
    fn extensions_yield_the_exponents_of_the_basis() {
        for basis in (1..400).map(Basis::choose) {
            let mut exponents = vec![1];
            for planes in basis.iter_extensions() {
                exponents.extend(Vec::from_iter(planes.map(|plane| exponents[plane] + exponents[exponents.len() - 1])));
            }
            let find_plane = |exponent| exponents.iter().position(|&each| each == exponent);
            assert!((1..=basis.get_power_count()).all(|exponent| basis.find_plane(exponent) == find_plane(exponent)));
        }
    }

    /// A dealer that has guessed a key could cancel its error of the basis in the table, and a pass would confirm the guess.
    #[tokio::test(start_paused = true)]
    async fn error_of_the_basis_fails_the_equations_although_the_table_is_right() {
        let (servers, basis): (ServerSet, _) = ((0..10).map(ServerId).collect(), Basis { low_count: 2, high_count: 2 });
        let share_constants = |shape, values: &[u32]| {
            let layout = Layout::new(shape, 1, 2);
            let tensor = Tensor::from_shares(layout, values.iter().copied().map(Fp::new).collect());
            Shared::new(layout, servers.clone(), tensor)
        };
        let [table, sums] = [[4, 1, 1], [1, 1, 4]].map(|shape| share_constants(shape, &[3, 9, 27, 81]));
        for (square, is_accepted) in [(9, true), (10, false)] {
            let (powers, mut network) = (share_constants([2, 1, 1], &[3, square]), MemoryNetwork::new(1));
            let build_equation = |_: &[Shared], stream: &mut Prf| {
                let mut equation = Equation::default();
                basis.add_equations(&mut equation, [&powers, &table, &sums], stream);
                equation
            };
            let results = network.run_attempt(&servers, ServerId(0), 2, async |session| {
                let lanes = Lanes::choose(10, 10, 2);
                let (mut checks, products) =
                    (ProductChecks::new(lanes), basis.factor_all_powers(&powers, lanes, lanes.product));
                checks.run_layer_with_equation(session, Step::Powers, &products, Vec::new(), build_equation).await?;
                checks.verify_all(session).await
            });
            assert!(results.await.values().all(|result| result.is_ok() == is_accepted), "square is {square}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn wrong_value_in_any_product_fails_an_ordinary_session_and_is_removed_by_a_robust_one() {
        let [servers, dealers] = [1, 5].map(|step| ServerSet::from_iter((0..20).step_by(step).map(ServerId)));
        let products = [0, 1]
            .map(|index| (Step::Powers, index))
            .into_iter()
            .chain((0..4).map(|index| (Step::Permutations, index)));
        for ((step, index), is_robust) in products.flat_map(|product| [(product, false), (product, true)]) {
            INJECTED_ERROR.set(Some(InjectedError { dealers: dealers.clone(), step, index }));
            let mut network = MemoryNetwork::new(1);
            network.set_configuration(move |config| config.is_robust = is_robust);
            let results = network.run_attempt(&servers, ServerId(19), 4, async |session| {
                let lanes = Lanes { product: 4, check: 2, body: 1, mailbox: 1 };
                let Powers { table, sums } = compute_powers(
                    session,
                    &[2, 3].map(|block_count| Stage { block_size: 24, block_count, table_lanes: lanes.product }),
                    lanes,
                )
                .await?
                .remove(0);
                let [table, sums] = open(session, Step::PowerSums, [&table, &sums]).await?;
                let sum_powers = |exponent| table.get_row(0, 1).iter().map(|key| key.pow(exponent)).sum::<Fp>();
                Ok(sums.get_row(0, 1).into_iter().zip(1..).all(|(sum, exponent)| sum == sum_powers(exponent)))
            });
            let expected = if is_robust { Ok(true) } else { Err(MpcError::NonzeroSyndrome) };
            assert!(results.await.values().all(|result| *result == expected), "{step:?} {index} {is_robust}");
            let evidence = network.take_evidence();
            assert!(evidence.len() == 20 && evidence.iter().all(|(_, own)| own.accused.is_subset(&dealers)));
        }
    }
}
