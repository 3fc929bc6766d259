//! The position to which the two stages move each slot: their inverses, applied to the public indices of the output.

use qpost_field::Fp;

use crate::layer::{Request, Shared, run_requests};
use crate::products::{Factors, LeftFactor, Product, ProductChecks};
use crate::{Channel, Lanes, Layout, MpcError, Session, Step, Tensor};

/// Turns the second stage's permutations, `[m, j; b]`, into the output index of each of its inputs, `[1, j; b]`.
fn invert_second_stage(permutations: &Tensor) -> Tensor {
    let layout @ Layout { plane_count, row_count: block_size, .. } = permutations.get_layout();
    Tensor::from_fn(Layout { plane_count: 1, ..layout }, |tile, _, row| {
        let get_term =
            |plane| Fp::from_u64((plane * block_size + row) as u64) * permutations.get_share(tile, plane, row);
        (0..plane_count).map(get_term).sum()
    })
}

/// Returns the product `[1, i; b]` of the positions of each grid. Its result has the lanes of the first stage.
async fn factor_positions<C: Channel>(
    session: &mut Session<C>,
    permutations: &[[Shared; 2]],
) -> Result<Vec<Product>, MpcError> {
    let requests = permutations
        .iter()
        .map(|[first, second]| Request::transpose(first.clone(), second.get_layout().lanes))
        .collect();
    let transposed = run_requests(session, Step::Inversion, requests).await?.results;
    let factor_grid = |(first, [original, second]): (Shared, &[Shared; 2])| {
        let factors = first.zip(second.as_ref()).map(|(first, second)| {
            Factors::new(LeftFactor::Dense(first.swap_planes_and_rows()), invert_second_stage(second))
        });
        (factors, original.get_layout().lanes)
    };
    Ok(transposed.into_iter().zip(permutations).map(factor_grid).collect())
}

/// Returns the verified output index of each slot, `[1, b; i]`, for the `permutations` of each grid's two stages.
///
/// The test has its weights on the slots. With weights on the outputs, a dealer's error in one slot would reveal its position.
pub(super) async fn compute_positions<C: Channel>(
    session: &mut Session<C>,
    lanes: Lanes,
    permutations: &[[Shared; 2]],
) -> Result<Vec<Shared>, MpcError> {
    let (products, mut checks) = (factor_positions(session, permutations).await?, ProductChecks::new(lanes));
    let positions = checks.run_layer(session, Step::Positions, &products, Vec::new()).await?;
    checks.verify_all(session).await?;
    Ok(positions)
}

#[cfg(test)]
mod tests {
    use qpost_protocol::{ServerId, ServerSet};
    use rand::SeedableRng;

    use super::*;
    use crate::coin::draw_challenges;
    use crate::layer::run_layer;
    use crate::memory::{MemoryNetwork, share_tensor};
    use crate::products::Equation;
    use crate::products::tests::{INJECTED_ERROR, InjectedError, record_equation_values};
    use crate::products::weights::{combine_planes, create_unit_weights};
    use crate::shuffle::Grid;

    const GRID: Grid = Grid { block_size: 12, block_count: 4 };
    const LANES: Lanes = Lanes { product: 4, check: 2, body: 4, mailbox: 4 };
    const THRESHOLD: usize = 4;

    /// The control: tests that the first stage moves the positions to those of the second stage's inputs.
    async fn test_with_output_weights<C: Channel>(
        session: &mut Session<C>,
        stages: [Shared; 2],
    ) -> Result<(), MpcError> {
        let (products, [first, second]) = (factor_positions(session, std::slice::from_ref(&stages)).await?, stages);
        let [expected] = run_layer(
            session,
            Step::Inversion,
            [Request::transpose_factor(LANES, second.as_ref().map(invert_second_stage))],
        )
        .await?;
        let build_equation = |results: &[Shared], stream: &mut _| {
            let (mut equation, outputs) = (Equation::default(), draw_challenges(stream, GRID.block_size));
            let [planes, blocks, slots] = [1, GRID.block_count, GRID.block_size].map(create_unit_weights);
            equation.subtract_sum(&expected, [&planes, &blocks, &outputs]);
            let factors = first.as_ref().zip(results[0].as_ref());
            equation.add_product(
                factors.map(|(first, positions)| [combine_planes(first, &outputs), combine_planes(positions, &planes)]),
                slots,
            );
            equation
        };
        let mut checks = ProductChecks::new(LANES);
        checks.run_layer_with_equation(session, Step::Positions, &products, Vec::new(), build_equation).await?;
        checks.verify_all(session).await
    }

    /// Returns what the test opens if the first stage rotates each block by `shift`, and `dealers` alter one slot's position.
    async fn open_test(shift: usize, dealers: ServerSet, is_control: bool) -> Vec<Fp> {
        let (servers, mut rng): (ServerSet, _) = ((0..20).map(ServerId).collect(), SeedableRng::seed_from_u64(1));
        let shares = [(12, 4, shift), (4, 12, 1)].map(|(size, count, shift)| {
            let get_value = |output, _, input| Fp::new((output == (input + shift) % size).into());
            share_tensor(Layout::new([size, count, size], 4, THRESHOLD + 3), &servers, &mut rng, get_value)
        });
        INJECTED_ERROR.set(Some(InjectedError { dealers, step: Step::Positions, index: 0 }));
        let mut network = MemoryNetwork::new(1);
        let get_values = record_equation_values(&mut network, THRESHOLD, LANES);
        let protocol = async |session: &mut Session<_>| {
            let own_shares = shares.each_ref().map(|all| all[&session.config.own_id].clone());
            let stages = own_shares.map(|own| Shared::new(own.get_layout(), servers.clone(), Some(own)));
            match is_control {
                true => test_with_output_weights(session, stages).await,
                false => compute_positions(session, LANES, &[stages]).await.map(drop),
            }
        };
        network.run_attempt(&servers, ServerId(19), THRESHOLD, protocol).await;
        get_values()
    }

    #[tokio::test(start_paused = true)]
    async fn error_in_a_position_reveals_the_permutation_only_with_weights_on_the_outputs() {
        let dealers = ServerSet::from_iter((0..20).step_by(5).map(ServerId));
        for is_control in [false, true] {
            assert_eq!(open_test(1, ServerSet::default(), is_control).await, [Fp::ZERO; 4]);
            let values =
                [open_test(1, dealers.clone(), is_control).await, open_test(2, dealers.clone(), is_control).await];
            assert!(!values[0].contains(&Fp::ZERO));
            assert_eq!(values[0] != values[1], is_control);
        }
    }
}
