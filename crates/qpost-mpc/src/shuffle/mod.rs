//! The steps of a round before the seal: validate, pad, shuffle and verify.

mod first_stage;
mod grid;
mod input;
mod pad;
mod permutation;
mod prepare;
mod shares;
mod sharings;
mod validate;

use std::collections::BTreeSet;

use qpost_field::Fp;
use qpost_protocol::parameters::{BODY_ELEMENTS, CellLayout, Parameters};
use qpost_protocol::poll::Nonce;
use qpost_protocol::{Digest, ServerSet};

use self::first_stage::run_first_stage;
pub(crate) use self::first_stage::{Components, get_component_count};
pub(crate) use self::grid::Grid;
use self::input::Inputs;
pub(crate) use self::permutation::list_power_counts;
pub use self::prepare::{Preparation, prepare_shuffle};
use self::prepare::{Verification, run_preparation};
pub use self::shares::{ShuffledLayout, ShuffledShares};
use self::sharings::Sharings;
use self::validate::validate_cells;
use crate::error::require_argument;
use crate::reshare::take_array;
use crate::verify::reshare_and_verify_degrees;
use crate::{Channel, MpcError, Request, Session, Step, Tensor, open, reshare_all};

/// The submissions of one epoch. Everything but `shares`, `refuted` and `nonces` is the same on all participants.
pub struct InputGroup {
    /// The servers that deal first. One that lacks a submission abstains. If there are none, the attempt starts with a
    /// correction. The caller must ensure that the honest ones have the same nonce for each submission.
    pub dealers: ServerSet,
    /// The servers that deal in a correction, which include `dealers`.
    pub holders: ServerSet,
    /// l_in.
    pub lanes: usize,
    /// The threshold of the group's epoch, which may differ from the session's. Each client's sharing
    /// has degree `threshold + lanes - 1`.
    pub threshold: usize,
    /// The `client_capacity` of the group's epoch, which may be below the current one.
    pub client_capacity: usize,
    /// The number of submissions.
    pub submission_count: usize,
    /// This server's shares of each submission that it holds, or `None` unless it is one of `holders`.
    pub shares: Option<Vec<Option<Vec<Fp>>>>,
    /// The indices of the submissions that this server lacks because their client has sent it no valid share.
    pub refuted: BTreeSet<usize>,
    /// The nonce of each of `shares`, and any value for a missing one. It is unused if all holders are dealers.
    pub nonces: Vec<Nonce>,
}

/// The verified outcome of [`shuffle_cells`]. Servers with the same `transcript` agree on every public field.
pub struct Shuffled {
    /// The invalid submissions, as ascending indices into the concatenated groups.
    pub rejected: Vec<usize>,
    /// The rejected submissions whose clients may be honest. Each shrinks the anonymity set.
    pub ambiguous: Vec<usize>,
    /// The entries of `rejected` that could be valid with more holders, in ascending order. They must stay pending.
    pub unproven: Vec<usize>,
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
/// quorum of `lanes` throughout, and a dealer quorum of each group. Either all participants pass their
/// shares of the same `preparation`, or none does and the attempt first computes one.
/// It aborts if [`Shuffled::ambiguous`] would exceed `max_ambiguous_count`.
pub async fn shuffle_cells<C: Channel>(
    session: &mut Session<C>,
    parameters: &Parameters,
    lanes: usize,
    groups: Vec<InputGroup>,
    max_ambiguous_count: usize,
    preparation: Option<Preparation>,
) -> Result<Shuffled, MpcError> {
    let result = run_shuffle(session, parameters, lanes, groups, max_ambiguous_count, preparation).await;
    session.abort_on_error(result)
}

async fn run_shuffle<C: Channel>(
    session: &mut Session<C>,
    parameters: &Parameters,
    max_lanes: usize,
    mut groups: Vec<InputGroup>,
    max_ambiguous_count: usize,
    preparation: Option<Preparation>,
) -> Result<Shuffled, MpcError> {
    let (threshold, cell_layout) = (session.config.threshold, parameters.get_cell_layout());
    let submission_count = groups.iter().map(|group| group.submission_count).sum();
    let has_valid_capacity = |group: &InputGroup| group.client_capacity <= parameters.client_capacity;
    require_argument(groups.iter().all(has_valid_capacity), "an input group exceeds client_capacity")?;
    groups.retain(|group| group.submission_count > 0);
    let descriptions: Vec<_> =
        groups.iter().map(|group| (&group.dealers, &group.holders, group.lanes, group.submission_count)).collect();
    session.extend_transcript(&("shuffle", cell_layout, descriptions));
    let mut sharings = Sharings::new(&mut groups, max_ambiguous_count)?;
    if groups.iter().any(|group| group.dealers.is_empty()) {
        sharings.correct_groups(session, max_lanes).await?;
    }
    let preparation = match preparation {
        Some(preparation) => {
            let is_usable = preparation.is_usable(parameters, threshold, max_lanes, submission_count);
            require_argument(is_usable, "preparation must be usable for these lanes and submissions")?;
            preparation
        }
        None => {
            run_preparation(session, parameters, max_lanes, submission_count..=submission_count, Verification::Deferred)
                .await?
        }
    };
    let Preparation { grid, digest, first_permutations, second_permutations, sealed_permutations, padding, .. } =
        preparation;
    session.extend_transcript(&digest);

    let grid = grid.fit_submissions(submission_count).unwrap_or(grid);
    let inputs = Inputs::new(session, grid, cell_layout, groups, sharings);
    let mut requests = inputs.create_requests();
    requests.extend([
        Request::randomize([grid.filler_plane_count, BODY_ELEMENTS, grid.block_count], grid.lanes),
        validate::request_masks(grid, threshold),
    ]);
    let mut results = reshare_all(session, Step::Input, requests).await?;
    let [filler_bodies, masks] = take_array(&mut results);

    let cells = inputs.combine_cells(results);
    let components = inputs.components.clone();
    let valid = validate_cells(session, inputs, cells, &masks).await?;
    let [masked_count] = open(session, Step::Padding, [&padding.mask_count(valid.kept_count)]).await?;
    let requests = valid.controls.into_iter().chain([padding.request_keep_bits(&masked_count, grid)]).collect();
    let mut controls = reshare_all(session, Step::Padding, requests).await?;
    let [filler_bits] = take_array(&mut controls);

    // `[i, w; b]`: element w of the cell at position i of block b.
    let mut cells = Tensor::zeros(grid.get_layout(grid.block_size, cell_layout.get_element_count(), threshold));
    cells.write_block(0, 0, &valid.cells);
    controls.iter().for_each(|controls| cells.write_block(0, CellLayout::KEEP_INDEX, controls));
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
        ambiguous: valid.ambiguous,
        unproven: valid.unproven,
        transcript: session.get_transcript(),
        coin,
        lanes: layout.get_lanes(),
        shares: ShuffledShares::new(layout, [keep_bits, cells, sealed_permutations]),
    })
}
