//! The part of a shuffle that needs no input: the permutation matrices, and the position of each slot.

use std::ops::Range;

use qpost_field::Fp;
use qpost_protocol::parameters::{COLUMN_COUNT, WideLanes, get_dealer_quorum, get_degree, get_round_quorum};
use qpost_protocol::{Digest, ServerSet};
use serde::{Deserialize, Serialize};

use super::grid::{Grid, StoredGrid};
use super::permutation::generate_permutations;
use super::positions::compute_positions;
use crate::error::require_argument;
use crate::layer::Shared;
use crate::{Channel, Lanes, Layout, MpcError, Session, SessionConfig, Tensor, balance_lanes};

/// The most preparations that one attempt computes.
pub const MAX_BATCH_SIZE: u64 = 8;
/// The cells of a batch beyond which it is smaller, so that it fits between a commit and the next deadline.
const MAX_BATCH_CELLS: usize = 150_000;

/// The public description of a [`Preparation`], which all its holders have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PreparationId {
    /// Orders the preparations. A commit uses up those with its highest number or a lower one.
    pub serial: u64,
    transcript: Digest,
    cell_count: usize,
    /// The most lanes of its sharings.
    lanes: usize,
    /// The lanes for which its grid was chosen.
    grid_lanes: usize,
    /// Whether that grid is another than the one of narrow lanes, with which a shuffle of it would cost far more.
    pub has_wide_grid: bool,
    threshold: usize,
}

impl PreparationId {
    pub(crate) fn get_grid(&self) -> Grid {
        Grid::choose(self.cell_count, self.grid_lanes)
    }

    /// Returns whether it can share a shuffle with `other`. Both must be valid.
    pub fn is_compatible(&self, other: &Self) -> bool {
        (self.get_grid().block_size, self.lanes) == (other.get_grid().block_size, other.lanes)
    }

    /// Returns the most cells that it shuffles. It must be valid.
    pub fn get_slot_count(&self) -> usize {
        self.get_grid().get_slot_count()
    }

    /// Returns whether publishing its empty slots costs more than a new preparation for `submission_count` submissions.
    pub fn is_oversized(&self, submission_count: usize) -> bool {
        self.cell_count > add_slot_margin(submission_count) * 5 / 4 + COLUMN_COUNT
    }

    /// Returns the most lanes that its sharings may have.
    pub fn get_max_lanes(&self) -> usize {
        self.lanes
    }

    /// Returns the holders that a shuffle needs. It must be valid.
    pub fn get_dealer_quorum(&self) -> usize {
        let Grid { block_size, block_count } = self.get_grid();
        let lanes = balance_lanes(block_size, self.lanes).max(balance_lanes(block_count, self.lanes));
        get_dealer_quorum(self.threshold, get_degree(self.threshold, lanes))
    }

    /// Returns whether it was made for `threshold` and for at most `client_capacity` cells.
    pub fn is_valid(&self, client_capacity: usize, threshold: usize) -> bool {
        [self.lanes, self.grid_lanes].iter().all(|lanes| (1..=usize::from(u16::MAX)).contains(lanes))
            && self.threshold == threshold
            && self.cell_count <= client_capacity
    }
}

/// This server's shares of the permutations of one shuffle.
///
/// An attempt opens nothing that depends on them, so its retries can use them too. Once the ledger has committed one of
/// those attempts, the published rows reveal parts of them, and they must not be used again.
#[derive(Clone)]
pub struct Preparation {
    id: PreparationId,
    /// The servers that have received all its shares.
    holders: ServerSet,
    /// The fields of [`Permutations`], in their order.
    tensors: Vec<Tensor>,
}

/// The shared permutations of one shuffle.
pub(super) struct Permutations {
    /// The first stage, `[j, b; i]`.
    pub first: Shared,
    /// The second stage of each preparation, `[m, j; b]`, which permutes only its own blocks.
    pub second: Vec<Shared>,
    /// `[1, b; i]`: the index of each slot's cell in the output.
    pub positions: Shared,
}

impl Permutations {
    /// Computes and verifies those of each of `grids`.
    pub async fn generate_batch<C: Channel>(
        session: &mut Session<C>,
        grids: &[StoredGrid],
        lanes: Lanes,
    ) -> Result<Vec<Self>, MpcError> {
        let grids = generate_permutations(session, grids, lanes).await?;
        let positions = compute_positions(session, lanes, &grids).await?;
        let combine_parts =
            |([first, second], positions): ([Shared; 2], _)| Self { first, second: vec![second], positions };
        Ok(grids.into_iter().zip(positions).map(combine_parts).collect())
    }
}

impl Preparation {
    /// Returns the public description.
    pub fn get_id(&self) -> PreparationId {
        self.id
    }

    /// Returns the servers that have received shares of it. Some may have lost them since.
    pub fn get_holders(&self) -> &ServerSet {
        &self.holders
    }
}

/// A preparation that an attempt uses.
pub struct PreparedShuffle {
    /// Its description.
    pub id: PreparationId,
    /// The servers that may hold shares of it.
    pub holders: ServerSet,
    /// This server's shares. They are ignored unless they have `id`.
    pub shares: Option<Preparation>,
}

impl PreparedShuffle {
    fn into_tensors(self) -> [Shared; 3] {
        let Grid { block_size, block_count } = self.id.get_grid();
        let mut shares = self.shares.filter(|shares| shares.id == self.id).into_iter().flat_map(|own| own.tensors);
        let shapes = [
            [block_size, block_count, block_size],
            [block_count, block_size, block_count],
            [1, block_count, block_size],
        ];
        shapes.map(|shape| {
            let lanes = balance_lanes(shape[2], self.id.lanes);
            let layout = Layout::new(shape, lanes, get_degree(self.id.threshold, lanes));
            Shared::new(layout, self.holders.clone(), shares.next())
        })
    }
}

/// Returns the `cell_count` to prepare after a round with `submission_count` submissions. Every unused slot is published,
/// so the margin is only twice the standard deviation of a count of independent clients.
pub fn add_slot_margin(submission_count: usize) -> usize {
    submission_count + 2 * submission_count.isqrt()
}

/// Returns the number of preparations for `cell_count` cells in a full batch, whose rounds share its exchanges.
pub fn choose_batch_size(cell_count: usize) -> u64 {
    ((MAX_BATCH_CELLS / cell_count.max(1)) as u64).clamp(2, MAX_BATCH_SIZE)
}

/// The product lanes on which a batch depends.
#[derive(Clone, Copy)]
pub(crate) struct BatchLanes {
    /// Those of its attempt.
    pub attempt: usize,
    /// Those of an attempt of the same servers without wide lanes.
    pub narrow: usize,
    /// Those of an attempt of the fewest servers that can commit.
    pub outage: usize,
}

impl BatchLanes {
    pub fn new(member_count: usize, participant_count: usize, threshold: usize, attempt: usize) -> Self {
        let choose_lanes = |count| Lanes::choose(member_count, count, threshold).product.min(attempt);
        Self {
            attempt,
            narrow: choose_lanes(participant_count),
            outage: choose_lanes(get_round_quorum(member_count, threshold)),
        }
    }

    /// Returns the grid of each preparation of a batch, and the lanes for which it was chosen.
    ///
    /// The last ones are *reserves*, and are used last. Their grid suits narrow lanes, and their results need so few holders that
    /// they survive an outage. The retry and the next round thus have a preparation. With full batches of under 4, a server
    /// keeps the reserves of two. A shorter batch has only reserves, since one shuffle may need them all.
    pub fn list_grids(self, cell_count: usize, batch_size: usize) -> Vec<(StoredGrid, usize)> {
        let reserve_count = match batch_size {
            _ if (batch_size as u64) < choose_batch_size(cell_count) => batch_size,
            ..4 => 1,
            _ => 2,
        };
        let [ordinary, reserve] = [(self.attempt, self.attempt), (self.narrow, self.outage)]
            .map(|(grid_lanes, lanes)| (StoredGrid { grid: Grid::choose(cell_count, grid_lanes), lanes }, grid_lanes));
        [vec![ordinary; batch_size - reserve_count], vec![reserve; reserve_count]].concat()
    }
}

/// Returns the receivers of each layer of a batch with `wide` lanes. The deepest outage leaves a dealer quorum of its reserves.
fn get_wide_batch_quorum(member_count: usize, threshold: usize, wide: WideLanes) -> usize {
    let lanes = BatchLanes::new(member_count, member_count, threshold, wide.lanes.product).outage;
    let absent_count = member_count.saturating_sub(get_round_quorum(member_count, threshold));
    wide.receiver_count.max(get_dealer_quorum(threshold, get_degree(threshold, lanes)) + absent_count)
}

/// Concatenates the rows of one or more `parts`.
fn concatenate_blocks(parts: Vec<Tensor>) -> Tensor {
    let row_count = parts.iter().map(|part| part.get_layout().row_count).sum();
    let (mut blocks, mut first_block) = (Tensor::zeros(Layout { row_count, ..parts[0].get_layout() }), 0);
    for part in parts {
        blocks.write_block(0, first_block, &part);
        first_block += part.get_layout().row_count;
    }
    blocks
}

/// Concatenates the blocks of one or more `preparations`.
pub(super) fn combine_preparations(
    preparations: Vec<PreparedShuffle>,
    submission_count: usize,
    client_capacity: usize,
    threshold: usize,
) -> Result<(Grid, Permutations), MpcError> {
    let ids = Vec::from_iter(preparations.iter().map(|preparation| preparation.id));
    let are_compatible = ids.iter().all(|id| id.is_valid(client_capacity, threshold))
        && ids.is_sorted_by(|left, right| left.serial < right.serial && left.is_compatible(right));
    require_argument(are_compatible, "preparations must be valid, ascending and compatible")?;
    // Every slot is published, so a leader must not add any that are unneeded.
    let count_slots = |ids: &[PreparationId]| ids.iter().map(PreparationId::get_slot_count).sum::<usize>();
    let is_last_needed = ids.len() == 1 || count_slots(&ids[..ids.len() - 1]) < submission_count;
    require_argument(
        is_last_needed && submission_count <= count_slots(&ids),
        "preparations must be the fewest that have a slot for each submission",
    )?;
    let (mut first, mut second, mut positions) = (Vec::new(), Vec::new(), Vec::new());
    for (index, preparation) in preparations.into_iter().enumerate() {
        let [own_first, own_second, own_positions] = preparation.into_tensors();
        first.push(own_first);
        second.push(own_second);
        positions.push(own_positions.map(|own| own.add_constant(Fp::from_u64(count_slots(&ids[..index]) as u64))));
    }
    let [first, positions] = [first, positions].map(|parts| Shared::zip_all(parts).map(concatenate_blocks));
    let Layout { plane_count: block_size, row_count: block_count, .. } = first.get_layout();
    Ok((Grid { block_size, block_count }, Permutations { first, second, positions }))
}

/// Computes and verifies one preparation for each of `serials`, each for up to `cell_count` submissions of a later
/// [`shuffle_cells`](super::shuffle_cells). Returns none if this server was too late to receive shares.
pub async fn prepare_shuffles<C: Channel>(
    session: &mut Session<C>,
    lanes: Lanes,
    cell_count: usize,
    serials: Range<u64>,
) -> Result<Vec<Preparation>, MpcError> {
    session.extend_transcript(&("prepare", lanes, cell_count, &serials));
    let SessionConfig { member_count, ref participants, threshold, .. } = session.config;
    let batch_lanes = BatchLanes::new(member_count, participants.len(), threshold, lanes.product);
    let (grids, grid_lanes): (Vec<_>, Vec<_>) =
        batch_lanes.list_grids(cell_count, serials.clone().count()).into_iter().unzip();
    if let Some(wide) = WideLanes::choose(member_count, threshold).filter(|wide| wide.lanes == lanes) {
        session.require_receivers(get_wide_batch_quorum(member_count, threshold, wide));
    }
    let result = Permutations::generate_batch(session, &grids, lanes).await;
    let batch = session.abort_on_error(result)?;
    let transcript = session.get_transcript();
    let create_preparation = |(index, (serial, Permutations { first, second, positions }))| {
        let (StoredGrid { grid, lanes }, grid_lanes) = (grids[index], grid_lanes[index]);
        let has_wide_grid = grid != Grid::choose(cell_count, batch_lanes.narrow);
        let tensors = Shared::zip_all([first].into_iter().chain(second).chain([positions]));
        Some(Preparation {
            id: PreparationId { serial, transcript, cell_count, lanes, grid_lanes, has_wide_grid, threshold },
            holders: tensors.get_holders().clone(),
            tensors: tensors.into_held()?,
        })
    };
    Ok(serials.zip(batch).enumerate().filter_map(create_preparation).collect())
}

#[cfg(test)]
mod tests {
    use qpost_protocol::parameters::get_threshold;

    use super::*;

    #[test]
    fn reserves_of_a_batch_with_the_fewest_holders_survive_the_deepest_outage() {
        for member_count in (55..=1000).step_by(5) {
            let (threshold, cell_count) = (get_threshold(member_count), 10 * member_count);
            let wide = WideLanes::choose(member_count, threshold).unwrap();
            let grids =
                BatchLanes::new(member_count, member_count, threshold, wide.lanes.product).list_grids(cell_count, 8);
            let holder_count = get_wide_batch_quorum(member_count, threshold, wide);
            assert!(holder_count <= wide.receiver_count + wide.spare_count / 2, "member_count is {member_count}");
            let survivor_count = holder_count - (member_count - get_round_quorum(member_count, threshold));
            let has_survived = |&(StoredGrid { lanes, .. }, grid_lanes)| {
                let id = PreparationId {
                    serial: 1,
                    transcript: [0; 32],
                    cell_count,
                    lanes,
                    grid_lanes,
                    has_wide_grid: false,
                    threshold,
                };
                id.get_dealer_quorum() <= survivor_count
            };
            assert!(grids[6..].iter().all(has_survived), "member_count is {member_count}");
            assert_eq!(grids[5].0.lanes, wide.lanes.product);
        }
    }
}
