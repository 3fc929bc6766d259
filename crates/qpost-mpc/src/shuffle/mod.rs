//! A round's computation: validate the submissions, shuffle them, and add their positions to the mailboxes.

mod grid;
mod input;
mod opening;
mod permutation;
mod powers;
mod prepare;
mod released;
mod validate;

use qpost_field::Fp;
use qpost_protocol::parameters::CellLayout;

pub(crate) use self::grid::Grid;
pub use self::input::InputGroup;
use self::input::{Inputs, reshare_inputs, select_input_planes};
use self::permutation::generate_permutations;
pub(crate) use self::powers::Basis;
use self::prepare::combine_preparations;
pub use self::prepare::{
    MAX_BATCH_SIZE, Preparation, PreparationId, PreparedShuffle, add_slot_margin, choose_batch_size, prepare_shuffles,
};
pub use self::released::{ShuffledLayout, ShuffledShares, complete_sealed_round};
pub(crate) use self::validate::TERM_COUNT;
use self::validate::{discard_slots, find_invalid_cells, request_constraints};
use crate::error::require_argument;
use crate::layer::{Request, Shared, run_layer, take_array};
use crate::products::{Factors, LeftFactor, ProductChecks};
use crate::publish::{SecondStage, run_second_stage};
use crate::{Channel, Destination, Lanes, Layout, MpcError, RoundOutput, Session, Step, Tensor};

/// The submissions that a round leaves out, as ascending indices into the concatenated groups, and the cells' identifiers.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Rejections {
    /// The invalid submissions.
    pub invalid: Vec<usize>,
    /// The entries of `invalid` that could be valid with more holders. They must stay pending.
    pub unproven: Vec<usize>,
    /// The identifier of every submission's cell, by the same indices. That of an invalid one has no meaning.
    pub cell_ids: Vec<Fp>,
}

/// Validates and shuffles the submissions of `groups`, and delivers their positions to the mailboxes of `destination`.
///
/// It opens nothing that depends on a valid cell or on the permutations, so a failed attempt can be repeated. Without
/// `preparations`, it first computes the permutations.
pub async fn shuffle_cells<C: Channel>(
    session: &mut Session<C>,
    lanes: Lanes,
    groups: Vec<InputGroup>,
    preparations: Vec<PreparedShuffle>,
    destination: Destination,
) -> Result<(RoundOutput, Rejections), MpcError> {
    let result = run_shuffle(session, lanes, groups, preparations, destination).await;
    session.abort_on_error(result)
}

async fn run_shuffle<C: Channel>(
    session: &mut Session<C>,
    lanes: Lanes,
    groups: Vec<InputGroup>,
    preparations: Vec<PreparedShuffle>,
    destination: Destination,
) -> Result<(RoundOutput, Rejections), MpcError> {
    let (threshold, client_capacity) = (session.config.threshold, destination.client_capacity);
    let submission_count = groups.iter().map(|group| group.submission_count).sum();
    let has_valid_capacity = |group: &InputGroup| group.client_capacity <= client_capacity;
    require_argument(groups.iter().all(has_valid_capacity), "an input group exceeds client_capacity")?;
    let descriptions: Vec<_> =
        groups.iter().map(|group| (&group.dealers, &group.holders, group.lanes, group.submission_count)).collect();
    let prepared = Vec::from_iter(preparations.iter().map(|preparation| (preparation.id, &preparation.holders)));
    session.extend_transcript(&("shuffle", lanes, client_capacity, descriptions, prepared));

    let (grid, first_permutations, second_permutations) = if preparations.is_empty() {
        let grid = Grid::choose(submission_count, lanes.product);
        let [first, second] = generate_permutations(session, grid, lanes, 1).await?;
        (grid, first, vec![second])
    } else {
        combine_preparations(preparations, submission_count, client_capacity, threshold)?
    };
    let cell_layout = CellLayout::from_capacity(client_capacity);
    let Inputs { cells, permutations, slots, mut invalid, unproven, cell_ids, coin } =
        reshare_inputs(session, (grid, cell_layout, lanes), groups, &first_permutations).await?;
    #[cfg(feature = "lab")]
    session.channel.get_interceptor().observe_slots(&Vec::from_iter(slots.iter().map(|slot| (slot.plane, slot.block))));

    // The constraints share the first stage's layer, which is repeated if one fails.
    let requests = request_constraints(&cells, cell_layout, coin, lanes.check, threshold).into();
    let (mut stage, mut results) =
        run_first_stage(session, lanes, cells.clone(), (permutations, second_permutations.clone()), requests).await?;
    let malformed = find_invalid_cells(session, take_array(&mut results), coin, &slots).await?;
    if !malformed.is_empty() {
        let (slots, own_point) = (malformed.iter().map(|&index| slots[index]), session.get_own_point());
        let request = lanes.request_factor(first_permutations.map(|all| discard_slots(&all, slots, own_point)));
        let [permutations] = run_layer(session, Step::Discard, [request]).await?;
        let permutations = (select_input_planes(permutations, &cells), second_permutations);
        (stage, _) = run_first_stage(session, lanes, cells, permutations, Vec::new()).await?;
    }
    invalid.extend(malformed);
    let output = run_second_stage(session, lanes, stage, cell_layout, destination).await?;
    Ok((output, Rejections { invalid: invalid.into_iter().collect(), unproven, cell_ids }))
}

/// Moves position i of each block of `cells`, `[w, i; b]`, to position j. The cells at position j of all blocks form
/// block j of the second stage. Also returns the results of `requests`.
async fn run_first_stage<C: Channel>(
    session: &mut Session<C>,
    lanes: Lanes,
    cells: Shared,
    (first_permutations, second_permutations): (Shared, Vec<Shared>),
    mut requests: Vec<Request>,
) -> Result<(SecondStage, Vec<Shared>), MpcError> {
    let Layout { plane_count: block_size, column_count: block_count, .. } = first_permutations.get_layout();
    let stripe_count = Grid { block_size, block_count }.choose_stripe_count(lanes.product);
    let factors = (first_permutations.zip(cells))
        .map(|(permutations, cells)| Factors::new(LeftFactor::Dense(permutations), cells).with_stripes(stripe_count));
    let repeat_blocks = |part: Tensor| {
        let plane_count = part.get_layout().plane_count;
        part.gather_rows(plane_count, stripe_count * block_size, |plane, row| Some((plane, row % block_size)))
    };
    let (mut checks, request_count) = (ProductChecks::new(lanes), requests.len());
    requests.extend(second_permutations.into_iter().map(|part| lanes.request_factor(part.map(repeat_blocks))));
    let products = &[(factors, lanes.fit_columns(stripe_count * block_size))];
    let mut results = checks.run_layer(session, Step::FirstStage, products, requests).await?;
    let permutations = Shared::zip_all(results.split_off(1 + request_count)).map(build_block_diagonal);
    Ok((SecondStage { cells: results.remove(0), permutations, stripe_count, checks }, results))
}

/// Returns the matrices `[m, b; j]` that have `parts` on their diagonal.
fn build_block_diagonal(parts: Vec<Tensor>) -> Tensor {
    let size = parts.iter().map(|part| part.get_layout().row_count).sum();
    let (mut matrices, mut offset) =
        (Tensor::zeros(Layout { plane_count: size, row_count: size, ..parts[0].get_layout() }), 0);
    for part in parts {
        matrices.write_block(offset, offset, &part);
        offset += part.get_layout().row_count;
    }
    matrices
}
