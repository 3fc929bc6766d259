//! Hooks and weakened code for the privacy tests. They exist only in the lab's build of this crate.

use qpost_field::{Fp, compute_interpolation_matrix, get_lane_points};
use qpost_protocol::Digest;

use crate::layer::{Shared, open};
use crate::{Channel, Layout, MpcError, Session, Step, Tensor};

/// Sees the public values of a session.
pub trait Interceptor: Send + Sync {
    /// Sees the lanes of each opened tensor, and the label of its attempt.
    fn observe_opening(&self, _label: Digest, _step: &str, _values: &[Fp]) {}

    /// Sees the plane and the block of each submission before the shuffle.
    fn observe_slots(&self, _slots: &[(usize, usize)]) {}

    /// Returns whether every permutation of the shuffle is replaced with the identity.
    fn is_shuffle_disabled(&self) -> bool {
        false
    }

    /// Returns whether an attempt opens the entries of the sender table before the ledger commits it.
    fn has_early_entries(&self) -> bool {
        false
    }
}

impl Interceptor for () {}

/// Returns `permutations`, or identity matrices if the shuffle is disabled.
pub(crate) fn weaken_permutations<C: Channel>(session: &Session<C>, permutations: Shared) -> Shared {
    if !session.channel.get_interceptor().is_shuffle_disabled() {
        return permutations;
    }
    let layout @ Layout { lanes, .. } = permutations.get_layout();
    let lane_weights = compute_interpolation_matrix(&get_lane_points(lanes), &[session.get_own_point()]).into_vec();
    let get_share = |tile, plane: usize, _| if plane / lanes == tile { lane_weights[plane % lanes] } else { Fp::ZERO };
    permutations.map(|_| Tensor::from_fn(layout, get_share))
}

/// Opens `entries` if the interceptor says so.
pub(crate) async fn open_early_entries<C: Channel>(session: &mut Session<C>, entries: &Shared) -> Result<(), MpcError> {
    if session.channel.get_interceptor().has_early_entries() {
        open(session, Step::Validation, [entries]).await?;
    }
    Ok(())
}
