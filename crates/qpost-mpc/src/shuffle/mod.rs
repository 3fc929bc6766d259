//! A round's computation: validate the submissions, shuffle them, and add their positions to the mailboxes.

mod bypass;
mod grid;
mod input;
mod opening;
mod permutation;
mod positions;
mod powers;
mod prepare;
mod released;
#[cfg(test)]
mod tests;
mod validate;

use qpost_field::Fp;
use qpost_protocol::parameters::CellLayout;
use qpost_protocol::position::Position;
use qpost_protocol::table::CIPHERTEXT_ELEMENTS;

use self::bypass::Bypass;
pub(crate) use self::grid::{Grid, Slot, StoredGrid};
pub use self::input::InputGroup;
use self::input::{Inputs, reshare_inputs};
pub(crate) use self::permutation::list_stages;
pub(crate) use self::powers::{Basis, Stage};
pub(crate) use self::prepare::BatchLanes;
pub use self::prepare::{
    MAX_BATCH_SIZE, Preparation, PreparationId, PreparedShuffle, add_slot_margin, choose_batch_size, prepare_shuffles,
};
use self::prepare::{Permutations, combine_preparations};
pub use self::released::{ShuffledLayout, ShuffledShares, complete_sealed_round};
pub(crate) use self::validate::TERM_COUNT;
use self::validate::{discard_slots, find_invalid_cells, request_constraints};
use crate::error::require_argument;
use crate::layer::{Request, Shared, run_layer, take_array};
use crate::products::{Factors, LeftFactor, ProductChecks};
use crate::publish::{Addresses, SecondStage, assemble_bodies, deliver_cells};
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
    let submission_count = groups.iter().map(|group| group.ids.len()).sum();
    let has_valid_capacity = |group: &InputGroup| group.client_capacity <= client_capacity;
    require_argument(groups.iter().all(has_valid_capacity), "an input group exceeds client_capacity")?;
    let descriptions = Vec::from_iter(
        groups
            .iter()
            .map(|group| (&group.dealers, &group.incomplete, &group.holders, group.lanes, &group.ids, group.has_tags)),
    );
    let prepared = Vec::from_iter(preparations.iter().map(|preparation| (preparation.id, &preparation.holders)));
    session.extend_transcript(&("shuffle", lanes, client_capacity, descriptions, prepared));
    destination.extend_transcript(session)?;

    let (grid, Permutations { first, second, positions }) = if preparations.is_empty() {
        let grid = Grid::choose(submission_count, lanes.product);
        (
            grid,
            Permutations::generate_batch(session, &[StoredGrid { grid, lanes: lanes.product }], lanes).await?.remove(0),
        )
    } else {
        combine_preparations(preparations, submission_count, client_capacity, threshold)?
    };
    let first_position = Position { row: destination.first_row, column: 0 }.to_element();
    let slot_factors = [first, positions.map(|indices| indices.add_constant(first_position))];
    let ids = Vec::from_iter(groups.iter().flat_map(|group| &group.ids).copied());
    let (cell_layout, own_point) = (CellLayout::from_capacity(client_capacity), session.get_own_point());
    let Inputs { cells, factors, slots, mut invalid, unproven, cell_ids, coin } =
        reshare_inputs(session, (grid, cell_layout, lanes), groups, &slot_factors).await?;
    #[cfg(feature = "lab")]
    session.channel.get_interceptor().observe_slots(&Vec::from_iter(slots.iter().map(|slot| (slot.plane, slot.block))));
    let mut bypass = Bypass { cell_layout, submissions: slots.iter().copied().zip(ids).collect(), own_point };
    invalid.iter().for_each(|&index| _ = bypass.submissions.remove(&slots[index]));

    // The constraints share the first stage's layer, which is repeated if one fails.
    let requests = request_constraints(&cells, cell_layout, coin, lanes.check, threshold).into();
    let (mut result, mut constraints) =
        run_first_stage(session, lanes, (&cells, &bypass), (factors, &second), requests).await?;
    let malformed = find_invalid_cells(session, take_array(&mut constraints), coin, &slots).await?;
    if !malformed.is_empty() {
        let slots = malformed.iter().map(|&index| slots[index]);
        slots.clone().for_each(|slot| _ = bypass.submissions.remove(&slot));
        let sources = slot_factors.map(|factor| factor.map(|all| discard_slots(&all, slots.clone(), own_point)));
        let factors =
            run_layer(session, Step::Discard, sources.map(|source| Request::transpose_factor(lanes, source))).await?;
        (result, _) = run_first_stage(session, lanes, (&cells, &bypass), (factors, &second), Vec::new()).await?;
    }
    drop(cells);
    invalid.extend(malformed);

    let FirstStageResult { stage, addresses, entries } = result;
    #[cfg(feature = "lab")]
    crate::lab::open_early_entries(session, &entries).await?;
    let (bodies, first_line) = ((stage, CIPHERTEXT_ELEMENTS.len(), vec![entries]), destination.first_line);
    let assemble = |ciphertexts, mut entries: Vec<Shared>| {
        assemble_bodies(ciphertexts, entries.remove(0), &bypass.submissions, first_line, own_point)
    };
    let output = deliver_cells(session, lanes, bodies, addresses, destination, assemble).await?;
    Ok((output, Rejections { invalid: invalid.into_iter().collect(), unproven, cell_ids }))
}

/// The unverified results of the first stage's layer.
struct FirstStageResult {
    stage: SecondStage,
    addresses: Addresses,
    /// `[2, b; i]`.
    entries: Shared,
}

/// Moves the ciphertext at position i of each block of `cells`, `[w, i; b]`, to position j. Those at position j of all
/// blocks form block j of the second stage. `factors` are [`Inputs::factors`]. Also returns the results of `requests`.
async fn run_first_stage<C: Channel>(
    session: &mut Session<C>,
    lanes: Lanes,
    (cells, bypass): (&Shared, &Bypass),
    (factors, second_permutations): ([Shared; 2], &[Shared]),
    mut requests: Vec<Request>,
) -> Result<(FirstStageResult, Vec<Shared>), MpcError> {
    let input_plane_count = cells.get_layout().row_count;
    let [permutations, positions] = factors.map(|factor| factor.map(|all| all.slice_rows(0..input_plane_count)));
    let Layout { plane_count: block_size, column_count: block_count, .. } = permutations.get_layout();
    let stripe_count = Grid { block_size, block_count }.choose_stripe_count(lanes.product);
    let ciphertexts = permutations.zip(cells.as_ref()).map(|(permutations, cells)| {
        Factors::new(LeftFactor::Dense(permutations), cells.slice_planes(CIPHERTEXT_ELEMENTS))
            .with_stripes(stripe_count)
    });
    let positions = positions.zip(cells.as_ref()).map(|(positions, cells)| bypass.factor_positions(cells, positions));
    let products = [
        (ciphertexts, lanes.fit_columns(stripe_count * block_size)),
        (positions, lanes.fit_columns(input_plane_count)),
    ];

    let repeat_blocks = |part: &Tensor| {
        let plane_count = part.get_layout().plane_count;
        part.gather_rows(plane_count, stripe_count * block_size, |plane, row| Some((plane, row % block_size)))
    };
    requests.splice(..0, bypass.request_other_elements(cells, lanes.fit_columns(input_plane_count)));
    requests.extend(
        second_permutations.iter().map(|part| Request::transpose_factor(lanes, part.as_ref().map(repeat_blocks))),
    );
    let mut checks = ProductChecks::new(lanes);
    let mut results = checks.run_layer(session, Step::FirstStage, &products, requests).await?;
    let permutations = results.split_off(results.len() - second_permutations.len());
    let (permutations, other_results) = (Shared::zip_all(permutations).map(build_block_diagonal), results.split_off(4));
    let [cells, products, low_digit, entries] = take_array(&mut results);
    let (addresses, entries) = bypass.combine_results(products, [low_digit, entries]);
    Ok((
        FirstStageResult { stage: SecondStage { cells, permutations, stripe_count, checks }, addresses, entries },
        other_results,
    ))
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
