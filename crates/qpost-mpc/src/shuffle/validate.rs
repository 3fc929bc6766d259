//! Validation of the submissions. An invalid one is discarded, and costs the others extra exchanges only.
//!
//! Each test first opens one combination over all planes, and opens one per slot only if that is nonzero.

use std::collections::BTreeSet;

use qpost_field::{Fp, dot_product};
use qpost_protocol::parameters::CellLayout;

use super::grid::{Grid, Slot};
use super::input::Inputs;
use crate::coin::{CHALLENGE_COUNT, Coin, draw_challenges};
use crate::open::{OpenedTensor, open};
use crate::reshare::take_array;
use crate::tensor::compute_lane_weights;
use crate::verify::{build_zero_mask, request_zero_mask, reshare_and_verify_degrees};
use crate::{Channel, Layout, MpcError, Request, Session, Step, Tensor, balance_lanes, reshare};

/// The validated input planes.
pub(super) struct ValidCells {
    /// `[i, w; b]`. Unless `controls` replaces them, the keep bit and the address of a rejected cell are zero.
    pub cells: Tensor,
    /// After a failed constraint, requests the rows of `cells` from the keep bit on, with the rejected cells' set to zero.
    pub controls: Option<Request>,
    /// The sum of the keep bits, `[1, 1; 1]`.
    pub kept_count: Tensor,
    pub rejected: Vec<usize>,
    pub ambiguous: Vec<usize>,
    pub unproven: Vec<usize>,
}

/// Requests the masks of [`validate_cells`]: one for each input plane, and one for their combination.
pub(super) fn request_masks(grid: Grid, threshold: usize) -> Request {
    request_zero_mask([CHALLENGE_COUNT, grid.input_plane_count + 1, grid.block_count], grid.lanes, threshold)
}

/// Verifies all dealings so far and validates `cells`, the result of `inputs`.
pub(super) async fn validate_cells<C: Channel>(
    session: &mut Session<C>,
    mut inputs: Inputs,
    mut cells: Tensor,
    masks: &Tensor,
) -> Result<ValidCells, MpcError> {
    let requests = vec![request_block_counts(&cells, CellLayout::KEEP_INDEX)];
    let (mut results, check) = reshare_and_verify_degrees(session, Step::Count, requests).await?;
    let [mut block_counts] = take_array(&mut results);
    let mut coin = check.coin;
    let syndromes = check.input_syndromes.clone();
    let syndromes = check.finish(session, &Vec::from_iter(&syndromes)).await?;

    if !syndromes.iter().all(OpenedTensor::is_zero) {
        // The constraints of a cell that a dealer has altered would reveal its address.
        (cells, block_counts, coin) = inputs.correct_cells(session).await?;
    }

    let mut rejected_slots = inputs.list_invalid_slots();
    let plane_count = inputs.grid.input_plane_count;
    let masks = build_zero_mask(masks, session.config.threshold, session.get_own_point());
    let mut constraints = compute_constraints(&cells, inputs.cell_layout, coin);
    let mut combined = combine_rows(&constraints, coin, "constraint planes");
    combined.add_tensor(&masks.slice_rows(plane_count..plane_count + 1));
    let [combined] = open(session, Step::Validation, [&combined]).await?;
    let mut controls = None;
    if !combined.is_zero() {
        constraints.add_tensor(&masks.slice_rows(0..plane_count));
        let [constraints] = open(session, Step::Validation, [&constraints]).await?;
        rejected_slots.extend(inputs.find_nonzero_slots(&constraints));
        let (request, counts) = discard_cells(session, &cells, &rejected_slots).await?;
        (controls, block_counts) = (Some(request), counts);
    }
    let rejected = inputs.list_submissions(&rejected_slots);
    Ok(ValidCells {
        cells,
        controls,
        kept_count: block_counts.sum_rows(),
        rejected,
        ambiguous: inputs.sharings.ambiguous,
        unproven: inputs.sharings.unproven,
    })
}

/// Requests the number of kept cells of each block, `[1, b; 1]`.
fn request_block_counts(cells: &Tensor, keep_row: usize) -> Request {
    let keep_bits = cells.slice_rows(keep_row..keep_row + 1);
    Request::transpose(keep_bits.swap_planes_and_rows().sum_rows(), 1)
}

/// Turns `[challenge, i; b]` into the random combination `[challenge, 1; b]`.
fn combine_rows(tensor: &Tensor, coin: Coin, purpose: &str) -> Tensor {
    let weights = draw_challenges(&mut coin.create_stream(purpose), tensor.get_layout().row_count);
    Tensor::from_fn(Layout { row_count: 1, ..tensor.get_layout() }, |tile, challenge, _| {
        dot_product(weights.row(challenge), tensor.get_plane(tile, challenge))
    })
}

/// Returns the product `[challenge, i; b]`. It is zero where the keep bit and every element of the address
/// are bits, and the elements of each digit add up to the keep bit.
fn compute_constraints(cells: &Tensor, cell_layout: CellLayout, coin: Coin) -> Tensor {
    let source = cells.get_layout();
    let constraint_count = cell_layout.get_element_count() - CellLayout::KEEP_INDEX + 2;
    let weights = draw_challenges(&mut coin.create_stream("constraints"), constraint_count);
    let layout =
        Layout { plane_count: CHALLENGE_COUNT, row_count: source.plane_count, degree: 2 * source.degree, ..source };
    Tensor::from_fn(layout, |tile, challenge, plane| {
        let cell = cells.get_plane(tile, plane);
        let (high_digit, low_digit) = cell[CellLayout::HIGH_DIGIT_INDEX..].split_at(cell_layout.high_digit_base);
        let sum_errors =
            [high_digit, low_digit].map(|digit| digit.iter().copied().sum::<Fp>() - cell[CellLayout::KEEP_INDEX]);
        let bit_errors = cell[CellLayout::KEEP_INDEX..].iter().map(|&bit| bit * bit - bit);
        bit_errors.chain(sum_errors).zip(weights.row(challenge)).map(|(error, &weight)| error * weight).sum()
    })
}

/// Zeroes the keep bits and addresses in `slots`, and returns their last request and the new block counts.
/// The bodies stay, since a body
/// whose keep bit is zero is never opened. The verification before the seal covers these reshares: until then, only the
/// masked count is opened.
async fn discard_cells<C: Channel>(
    session: &mut Session<C>,
    cells: &Tensor,
    slots: &BTreeSet<Slot>,
) -> Result<(Request, Tensor), MpcError> {
    let controls = cells.slice_rows(CellLayout::KEEP_INDEX..cells.get_layout().row_count);
    let layout @ Layout { lanes, plane_count, row_count, .. } = controls.get_layout();
    let lane_weights = compute_lane_weights(lanes, session.get_own_point());
    let selectors = Tensor::from_fn(Layout { row_count: 1, degree: lanes - 1, ..layout }, |tile, plane, _| {
        let is_retained = |lane: &usize| !slots.contains(&Slot { plane, block: tile * lanes + lane });
        (0..lanes).filter(is_retained).map(|lane| lane_weights[lane]).sum()
    });
    let controls =
        controls.multiply_elements(&selectors.gather_rows(plane_count, row_count, |plane, _| Some((plane, 0))));

    // The first transposition reduces the degree, and the second restores the layout.
    let count_request = request_block_counts(&controls, 0);
    let requests = [Request::transpose(controls, balance_lanes(row_count, lanes)), count_request];
    let [controls, block_counts] = reshare(session, Step::Discard, requests).await?;
    Ok((Request::transpose(controls, lanes), block_counts))
}
