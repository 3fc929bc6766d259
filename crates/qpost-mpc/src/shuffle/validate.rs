//! The constraints on an address: the flag is a bit, and each digit is one-hot if the flag is 1, and zero otherwise.
//!
//! With random weights g, (g·u)² - g²·u vanishes only if u is one-hot or zero. So three linear values per cell and
//! challenge suffice: z1 = g·u, z2 = g'·v, and z3, which has all linear terms. They are reshared to so few lanes that
//! z1² + z2² + z3 can be opened with surplus shares. It is zero for a valid cell.

use qpost_field::{Fp, dot_product};
use qpost_protocol::parameters::CellLayout;

use super::grid::Slot;
use crate::coin::{CHALLENGE_COUNT, Coin, draw_challenges};
use crate::layer::{Request, Shared, build_zero_mask, open, request_zero_mask};
use crate::tensor::compute_lane_weights;
use crate::{Channel, Layout, MpcError, Session, Step, Tensor, balance_lanes};

/// The linear values of a cell in each challenge.
pub(crate) const TERM_COUNT: usize = 3;

/// Turns `cells`, `[w, i; b]`, into `[(challenge, term), i; b]`.
fn compress_addresses(cells: &Tensor, cell_layout: CellLayout, coin: Coin) -> Tensor {
    let (layout, digit_count) = (cells.get_layout(), cell_layout.high_digit_base + cell_layout.low_digit_base);
    let challenges = draw_challenges(&mut coin.create_stream("constraints"), digit_count + 2);
    let addresses = cells
        .gather_rows(layout.row_count, digit_count + 1, |plane, index| Some((CellLayout::FLAG_INDEX + index, plane)));
    Tensor::from_fn(Layout { plane_count: CHALLENGE_COUNT * TERM_COUNT, ..layout }, |tile, index, plane| {
        let (address, weights) = (addresses.get_plane(tile, plane), challenges.row(index / TERM_COUNT));
        let ranges = [0..cell_layout.high_digit_base, cell_layout.high_digit_base..digit_count];
        let digits = ranges.map(|range| (&address[1..][range.clone()], &weights[range]));
        let compute_linear_terms = |(&(digit, weights), &sum_weight): (&(&[Fp], &[Fp]), &Fp)| {
            let terms = digit.iter().zip(weights).map(|(&element, &weight)| (sum_weight - weight * weight) * element);
            terms.sum::<Fp>() - sum_weight * address[0]
        };
        match digits.get(index % TERM_COUNT) {
            Some((digit, weights)) => dot_product(digit, weights),
            None => digits.iter().zip(&weights[digit_count..]).map(compute_linear_terms).sum(),
        }
    })
}

/// Requests the terms of `cells`, `[w, i; b]`, and masks for each block and for their combination. `coin` must follow
/// the cells.
pub(super) fn request_constraints(
    cells: &Shared,
    cell_layout: CellLayout,
    coin: Coin,
    max_lanes: usize,
    threshold: usize,
) -> [Request; 2] {
    let Layout { row_count: plane_count, column_count: block_count, .. } = cells.get_layout();
    let lanes = balance_lanes(plane_count, max_lanes);
    [
        Request::transpose(cells.as_ref().map(|cells| compress_addresses(cells, cell_layout, coin)), lanes),
        request_zero_mask([CHALLENGE_COUNT, block_count + 1, plane_count], lanes, threshold),
    ]
}

/// Returns the product `[challenge, b; i]`, with a last row that is a random combination of the others.
fn compute_constraints(terms: &Tensor, coin: Coin) -> Tensor {
    let layout @ Layout { row_count: block_count, degree, .. } = terms.get_layout();
    let weights = draw_challenges(&mut coin.create_stream("constraint blocks"), block_count);
    let layout = Layout { plane_count: CHALLENGE_COUNT, row_count: block_count + 1, degree: 2 * degree, ..layout };
    Tensor::from_fn(layout, |tile, challenge, row| {
        let evaluate_block = |block| {
            let [high, low, linear] = [0, 1, 2].map(|term| terms.get_share(tile, challenge * TERM_COUNT + term, block));
            high * high + low * low + linear
        };
        if row < block_count {
            evaluate_block(row)
        } else {
            (0..block_count).map(|block| weights[(challenge, block)] * evaluate_block(block)).sum()
        }
    })
}

/// Returns the indices of the `slots` whose cells are invalid, given the results of [`request_constraints`]. It opens
/// one value per cell only if their combination is nonzero.
pub(super) async fn find_invalid_cells<C: Channel>(
    session: &mut Session<C>,
    [terms, masks]: [Shared; 2],
    coin: Coin,
    slots: &[Slot],
) -> Result<Vec<usize>, MpcError> {
    let block_count = terms.get_layout().row_count;
    let constraints = terms.zip(masks).map(|(terms, masks)| {
        let mut constraints = compute_constraints(&terms, coin);
        constraints.add_tensor(&build_zero_mask(&masks, session.config.threshold, session.get_own_point()));
        constraints
    });
    let combined = constraints.as_ref().map(|constraints| constraints.slice_rows(block_count..block_count + 1));
    let [combined] = open(session, Step::Validation, [&combined]).await?;
    if combined.is_zero() {
        return Ok(Vec::new());
    }
    let [opened] = open(session, Step::Validation, [&constraints.map(|all| all.slice_rows(0..block_count))]).await?;
    let is_invalid = |&index: &usize| {
        (0..CHALLENGE_COUNT)
            .any(|challenge| opened.get_value(challenge, slots[index].block, slots[index].plane) != Fp::ZERO)
    };
    Ok((0..slots.len()).filter(is_invalid).collect())
}

/// Returns `factor`, `[j, b; i]`, with zeros in `slots`, whose cells then leave the first stage as zeros.
pub(super) fn discard_slots(factor: &Tensor, slots: impl Iterator<Item = Slot>, own_point: Fp) -> Tensor {
    let layout @ Layout { lanes, plane_count, row_count, .. } = factor.get_layout();
    let lane_weights = compute_lane_weights(lanes, own_point);
    let mut selectors = Tensor::from_fn(Layout { plane_count: 1, degree: lanes - 1, ..layout }, |_, _, _| Fp::ONE);
    slots.for_each(|slot| {
        selectors.get_plane_mut(slot.plane / lanes, 0)[slot.block] -= lane_weights[slot.plane % lanes]
    });
    factor.multiply_elements(&selectors.gather_rows(plane_count, row_count, |_, block| Some((0, block))))
}

#[cfg(test)]
mod tests {
    use qpost_protocol::{ServerId, ServerSet};

    use super::*;
    use crate::layer::run_layer;
    use crate::memory::MemoryNetwork;
    use crate::products::tests::record_openings;

    #[tokio::test(start_paused = true)]
    async fn opened_constraints_are_masked_even_if_all_shares_of_the_terms_are_zero() {
        let (servers, mut network): (ServerSet, _) = ((0..10).map(ServerId).collect(), MemoryNetwork::new(1));
        let opened = record_openings(&mut network, Step::Validation);
        let layout = Layout::new([CHALLENGE_COUNT * TERM_COUNT, 1, 1], 1, 2);
        let results = network.run_attempt(&servers, ServerId(0), 2, async |session| {
            let terms = Shared::new(layout, servers.clone(), Some(Tensor::zeros(layout)));
            let request = request_zero_mask([CHALLENGE_COUNT, 2, 1], 1, 2);
            let [masks] = run_layer(session, Step::FirstStage, [request]).await?;
            find_invalid_cells(session, [terms, masks], Coin([0; 32]), &[Slot { plane: 0, block: 0 }]).await
        });
        assert!(results.await.values().all(|result| *result == Ok(Vec::new())));
        assert!(opened.lock()[&ServerId(1)].iter().all(|&share| share != Fp::ZERO));
    }
}
