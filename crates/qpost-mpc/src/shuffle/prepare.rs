//! The part of a shuffle that needs no input: the permutation matrices and the padding mask.

use std::ops::RangeInclusive;

use qpost_protocol::Digest;
use qpost_protocol::parameters::{Parameters, get_product_quorum};

use super::first_stage::request_copies;
use super::grid::Grid;
use super::pad::PaddingMask;
use super::permutation::PowerTable;
use crate::error::require_argument;
use crate::reshare::{run_pipelines, take_array};
use crate::verify::reshare_and_verify_degrees;
use crate::{Channel, MpcError, Request, Session, Step, Tensor, open, reshare, reshare_all, reshare_and_verify};

/// This server's shares of the randomness of one shuffle. A second shuffle with the same mask would reveal the
/// difference of two counts, so it can be neither cloned nor stored, and the shuffle consumes it.
pub struct Preparation {
    pub(super) grid: Grid,
    /// The transcript that produced it.
    pub(super) digest: Digest,
    /// `[j, i; b]`, once for each component of a cell.
    pub(super) first_permutations: Vec<Tensor>,
    /// `[m, b; j]`.
    pub(super) second_permutations: Tensor,
    /// The second permutations as `[m, j; b]`.
    pub(super) sealed_permutations: Tensor,
    pub(super) padding: PaddingMask,
    filler_count: usize,
    threshold: usize,
    participant_count: usize,
}

impl Preparation {
    /// Returns the identifier that the holders of the same preparation have in common.
    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    /// Returns whether it can serve a shuffle of `submission_count` cells with at most `max_lanes` lanes, at no more
    /// bytes than a new one for that many, or for as many as there are fillers.
    pub fn is_usable(
        &self,
        parameters: &Parameters,
        threshold: usize,
        max_lanes: usize,
        submission_count: usize,
    ) -> bool {
        // Otherwise a leader could split the holders into two attempts that both pass a verification.
        let is_exclusive = 2 * get_product_quorum(threshold, self.grid.lanes) > self.participant_count + threshold;
        is_exclusive
            && (self.filler_count, self.threshold) == (parameters.column_count, threshold)
            && self.grid.lanes <= max_lanes
            && self.grid.fit_submissions(submission_count).is_some()
            && self.grid.get_tile_count()
                <= Grid::choose(submission_count.max(self.filler_count), self.filler_count, max_lanes).get_tile_count()
    }
}

/// Computes and verifies the randomness for a later [`shuffle_cells`](super::shuffle_cells) with at most
/// `lanes` lanes. It has room for the end of `submission_counts`, unless the start needs fewer tiles. It needs the
/// product quorum of `lanes`.
pub async fn prepare_shuffle<C: Channel>(
    session: &mut Session<C>,
    parameters: &Parameters,
    lanes: usize,
    submission_counts: RangeInclusive<usize>,
) -> Result<Preparation, MpcError> {
    let result = run_preparation(session, parameters, lanes, submission_counts, Verification::Immediate).await;
    session.abort_on_error(result)
}

/// When the dealings of a preparation are verified.
#[derive(PartialEq, Eq)]
pub(super) enum Verification {
    Immediate,
    /// Together with the inputs of a shuffle in the same session.
    Deferred,
}

pub(super) async fn run_preparation<C: Channel>(
    session: &mut Session<C>,
    parameters: &Parameters,
    max_lanes: usize,
    submission_counts: RangeInclusive<usize>,
    verification: Verification,
) -> Result<Preparation, MpcError> {
    let filler_count = parameters.column_count;
    require_argument(max_lanes > 0, "lanes must be positive")?;
    require_argument(
        filler_count >= 4 && filler_count.is_power_of_two(),
        "column_count must be a power of two above 2",
    )?;
    session.extend_transcript(&("prepare", filler_count, max_lanes, &submission_counts));
    let choose_grid = |&submission_count| Grid::choose(submission_count, filler_count, max_lanes);
    let grid = std::cmp::min_by_key(
        choose_grid(submission_counts.end()),
        choose_grid(submission_counts.start()),
        Grid::get_tile_count,
    );

    let requests = [
        PowerTable::request_keys(grid.block_size, grid.block_count, grid.lanes),
        PowerTable::request_keys(grid.block_count, grid.block_size, grid.lanes),
        PaddingMask::request_seeds(),
    ];
    let [first_keys, second_keys, seeds] = reshare(session, Step::Powers, requests).await?;
    let [squares] = reshare(session, Step::Padding, [PaddingMask::request_squares(&seeds, grid.lanes)]).await?;
    let [squares] = open(session, Step::Padding, [&squares]).await?;
    let mut padding = PaddingMask::new(&seeds, &squares, filler_count)?;
    let mut first_powers = PowerTable::new(first_keys, grid.block_size);
    let mut second_powers = PowerTable::new(second_keys, grid.block_count);
    run_pipelines(session, Step::Powers, &mut [&mut first_powers, &mut second_powers, &mut padding]).await?;

    let tensors = [first_powers.get_power_sums(), second_powers.get_power_sums()];
    let [first_sums, second_sums] = open(session, Step::PowerSums, tensors).await?;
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
    let mut requests = request_copies(&first_permutations, session.config.threshold);
    requests.push(Request::transpose(sealed_permutations.clone(), grid.lanes));
    let mut first_permutations = match verification {
        Verification::Immediate => {
            let (results, check) = reshare_and_verify_degrees(session, Step::Permutations, requests).await?;
            check.finish(session, &[]).await?;
            results
        }
        Verification::Deferred => reshare_all(session, Step::Permutations, requests).await?,
    };
    let [second_permutations] = take_array(&mut first_permutations);
    Ok(Preparation {
        grid,
        digest: session.get_transcript(),
        first_permutations,
        second_permutations,
        sealed_permutations,
        padding,
        filler_count,
        threshold: session.config.threshold,
        participant_count: session.config.participants.len(),
    })
}
