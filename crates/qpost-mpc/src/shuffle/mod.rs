//! The steps of a round before the seal: validate, pad, shuffle and verify.

mod first_stage;
mod grid;
mod input;
mod pad;
mod permutation;
mod shares;
mod validate;

use qpost_field::Fp;
use qpost_protocol::parameters::{BODY_ELEMENTS, CellLayout, Parameters};
use qpost_protocol::{Digest, ServerSet};

pub(crate) use self::first_stage::{Components, get_component_count};
use self::first_stage::{request_copies, run_first_stage};
pub(crate) use self::grid::Grid;
use self::input::Inputs;
use self::pad::PaddingMask;
use self::permutation::PowerTable;
pub(crate) use self::permutation::list_power_counts;
pub use self::shares::{ShuffledLayout, ShuffledShares};
use self::validate::validate_cells;
use crate::error::require_argument;
use crate::reshare::{run_pipelines, take_array};
use crate::verify::reshare_and_verify_degrees;
use crate::{Channel, MpcError, Request, Session, Step, Tensor, open, reshare_all, reshare_and_verify};

/// The submissions of one epoch. Everything but `shares` is public, and the same on all participants.
pub struct InputGroup {
    /// The servers that deal first. Unless they hold every submission, the group needs a correction.
    pub dealers: ServerSet,
    /// The servers that deal in a correction, which include `dealers`.
    pub holders: ServerSet,
    /// l_in.
    pub lanes: usize,
    /// The threshold of the group's epoch, which may differ from the session's. Each client's sharing
    /// has degree `threshold + lanes - 1`.
    pub threshold: usize,
    /// The number of submissions.
    pub submission_count: usize,
    /// This server's shares of each submission that it holds, or `None` unless it is one of `holders`.
    pub shares: Option<Vec<Option<Vec<Fp>>>>,
}

/// The verified outcome of [`shuffle_cells`]. Servers with the same `transcript` agree on every public field.
pub struct Shuffled {
    /// The invalid submissions, as ascending indices into the concatenated groups.
    pub rejected: Vec<usize>,
    /// The hash of the attempt's dealer sets, coins and opened values.
    pub transcript: Digest,
    /// A public coin, drawn after the shuffle was fixed. The leader can choose among several.
    pub coin: Digest,
    /// The most lanes that any sharing of `shares` has.
    pub lanes: usize,
    /// This server's shares of the shuffled cells.
    pub shares: ShuffledShares,
}

/// Validates, pads and shuffles the submissions of `groups`, with at most `lanes` lanes.
///
/// Nothing about a valid cell is opened, nor the number of real cells. The attempt needs the product
/// quorum of `lanes` throughout, and a dealer quorum of each group.
pub async fn shuffle_cells<C: Channel>(
    session: &mut Session<C>,
    parameters: &Parameters,
    lanes: usize,
    groups: Vec<InputGroup>,
) -> Result<Shuffled, MpcError> {
    let result = run_shuffle(session, parameters, lanes, groups).await;
    session.abort_on_error(result)
}

async fn run_shuffle<C: Channel>(
    session: &mut Session<C>,
    parameters: &Parameters,
    max_lanes: usize,
    groups: Vec<InputGroup>,
) -> Result<Shuffled, MpcError> {
    let (threshold, cell_layout) = (session.config.threshold, parameters.get_cell_layout());
    let filler_count = parameters.column_count;
    require_argument(max_lanes > 0, "lanes must be positive")?;
    require_argument(
        filler_count >= 4 && filler_count.is_power_of_two(),
        "column_count must be a power of two above 2",
    )?;
    let descriptions: Vec<_> =
        groups.iter().map(|group| (&group.dealers, group.lanes, group.submission_count)).collect();
    session.extend_transcript(&("shuffle", cell_layout, filler_count, max_lanes, descriptions));

    let submission_count = groups.iter().map(|group| group.submission_count).sum();
    let grid = Grid::choose(submission_count, filler_count, max_lanes);
    let inputs = Inputs::new(session, grid, cell_layout, groups)?;
    let mut requests = inputs.create_requests();
    requests.extend([
        PowerTable::request_keys(grid.block_size, grid.block_count, grid.lanes),
        PowerTable::request_keys(grid.block_count, grid.block_size, grid.lanes),
        Request::randomize([grid.filler_plane_count, BODY_ELEMENTS, grid.block_count], grid.lanes),
        PaddingMask::request_seeds(),
        validate::request_masks(grid, threshold),
    ]);
    let mut results = reshare_all(session, Step::Input, requests).await?;
    let [first_keys, second_keys, filler_bodies, seeds, masks] = take_array(&mut results);

    let cells = inputs.combine_cells(results);
    let components = inputs.components.clone();
    let seed_squares = PaddingMask::request_squares(&seeds, grid.lanes);
    let (valid, seed_squares) = validate_cells(session, inputs, cells, &masks, seed_squares).await?;

    let mut padding = PaddingMask::new(&seeds, &seed_squares, filler_count)?;
    let mut first_powers = PowerTable::new(first_keys, grid.block_size);
    let mut second_powers = PowerTable::new(second_keys, grid.block_count);
    run_pipelines(session, Step::Powers, &mut [&mut first_powers, &mut second_powers, &mut padding]).await?;
    let tensors =
        [first_powers.get_power_sums(), second_powers.get_power_sums(), &padding.mask_count(valid.kept_count)];
    let [first_sums, second_sums, masked_count] = open(session, Step::PowerSums, tensors).await?;
    let permutations =
        (first_powers.compute_permutations(&first_sums), second_powers.compute_permutations(&second_sums));
    let (first_permutations, sealed_permutations) = match permutations {
        (Ok(first), Ok(second)) => (first, second),
        (Err(error), _) | (_, Err(error)) => {
            // Power sums without roots usually come from a wrong dealing, which the verification locates.
            reshare_and_verify(session, Step::Permutations, []).await?;
            return Err(error);
        }
    };
    let mut requests = request_copies(&first_permutations, threshold);
    requests.extend([
        Request::transpose(sealed_permutations.clone(), grid.lanes),
        padding.request_keep_bits(&masked_count, grid),
    ]);
    let mut first_permutations = reshare_all(session, Step::Permutations, requests).await?;
    let [second_permutations, filler_bits] = take_array(&mut first_permutations);

    // `[i, w; b]`: element w of the cell at position i of block b.
    let mut cells = Tensor::zeros(grid.get_layout(grid.block_size, cell_layout.get_element_count(), threshold));
    cells.write_block(0, 0, &valid.cells);
    cells.write_block(grid.input_plane_count, 0, &filler_bodies);
    cells.write_block(grid.input_plane_count, CellLayout::KEEP_INDEX, &filler_bits);
    drop(valid.cells);
    let cells = run_first_stage(session, grid, &components, first_permutations, cells).await?;

    // Only the keep bits pass the second stage here. The kept cells follow after the seal.
    let keep_bits = cells.gather_rows(grid.block_count, 1, |position, _| Some((CellLayout::KEEP_INDEX, position)));
    let request =
        Request::transpose(second_permutations.multiply_columns(&keep_bits).swap_planes_and_rows(), grid.lanes);
    let (mut results, check) = reshare_and_verify_degrees(session, Step::SecondStage, vec![request]).await?;
    let [keep_bits] = take_array(&mut results);
    let layout = ShuffledLayout::new(grid.block_size, grid.block_count, cell_layout, grid.lanes, threshold);
    let coin = check.coin.0;
    check.finish(session, &[]).await?;
    Ok(Shuffled {
        rejected: valid.rejected,
        transcript: session.get_transcript(),
        coin,
        lanes: layout.get_lanes(),
        shares: ShuffledShares::new(layout, [keep_bits, cells, sealed_permutations]),
    })
}
