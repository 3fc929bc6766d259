//! The part of a shuffle that needs no input: the permutation matrices.

use qpost_protocol::parameters::get_degree;
use qpost_protocol::{Digest, ServerSet};
use serde::{Deserialize, Serialize};

use super::grid::Grid;
use super::permutation::generate_permutations;
use crate::layer::Shared;
use crate::{Channel, Lanes, Layout, MpcError, Session, Tensor, balance_lanes};

/// The public description of a [`Preparation`], which all its holders have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PreparationId {
    transcript: Digest,
    cell_count: usize,
    lanes: usize,
    threshold: usize,
}

impl PreparationId {
    pub(super) fn get_grid(&self) -> Grid {
        Grid::choose(self.cell_count, self.lanes)
    }

    /// Returns the highest degree of its sharings. It must be usable.
    pub fn get_degree(&self) -> usize {
        get_degree(self.threshold, self.lanes)
    }

    /// Returns whether it has room for `submission_count` cells, and was made for `threshold` and for at most
    /// `client_capacity` cells.
    pub fn is_usable(&self, submission_count: usize, client_capacity: usize, threshold: usize) -> bool {
        (1..=usize::from(u16::MAX)).contains(&self.lanes)
            && self.threshold == threshold
            && self.cell_count <= client_capacity
            && submission_count <= self.get_grid().get_slot_count()
    }
}

/// This server's shares of the permutations of one shuffle.
///
/// An attempt opens nothing that depends on them, so its retries can use them too. Once the ledger has committed one of
/// those attempts, the published rows reveal parts of them, and they must not be used again.
#[derive(Clone)]
pub struct Preparation {
    id: PreparationId,
    permutations: [Tensor; 2],
}

impl Preparation {
    /// Returns the public description.
    pub fn get_id(&self) -> PreparationId {
        self.id
    }
}

/// The preparation that an attempt uses.
pub struct PreparedShuffle {
    /// Its description.
    pub id: PreparationId,
    /// The servers that may hold shares of it.
    pub holders: ServerSet,
    /// This server's shares. They are ignored unless they have `id`.
    pub shares: Option<Preparation>,
}

impl PreparedShuffle {
    pub(super) fn into_permutations(self) -> [Shared; 2] {
        let Grid { block_size, block_count } = self.id.get_grid();
        let mut shares = self.shares.filter(|shares| shares.id == self.id).into_iter().flat_map(|own| own.permutations);
        [(block_size, block_count), (block_count, block_size)].map(|(size, count)| {
            let lanes = balance_lanes(size, self.id.lanes);
            let layout = Layout::new([size, count, size], lanes, get_degree(self.id.threshold, lanes));
            Shared::new(layout, self.holders.clone(), shares.next())
        })
    }
}

/// Returns the `cell_count` to prepare after a round with `submission_count` submissions. Every unused slot is published,
/// so the margin is only twice the standard deviation of a count of independent clients.
pub fn add_slot_margin(submission_count: usize) -> usize {
    submission_count + 2 * submission_count.isqrt()
}

/// Computes and verifies the permutations for a later [`shuffle_cells`](super::shuffle_cells) of up to `cell_count`
/// submissions. Returns `None` if this server was too late to receive shares.
pub async fn prepare_shuffle<C: Channel>(
    session: &mut Session<C>,
    lanes: Lanes,
    cell_count: usize,
) -> Result<Option<Preparation>, MpcError> {
    session.extend_transcript(&("prepare", lanes, cell_count));
    let result = generate_permutations(session, Grid::choose(cell_count, lanes.product), lanes).await;
    let [first, second] = session.abort_on_error(result)?;
    let (transcript, threshold) = (session.get_transcript(), session.config.threshold);
    let id = PreparationId { transcript, cell_count, lanes: lanes.product, threshold };
    Ok(first.zip(second).into_held().map(|permutations| Preparation { id, permutations: permutations.into() }))
}
