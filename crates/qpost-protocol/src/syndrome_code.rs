//! The reduction of a batch's reply to one *syndrome* per lane, which serves any number of real polls.
//!
//! A reply multiplies two elements of a selector, and a dummy's selector is zero in its lanes. Those lanes are thus double
//! roots of the reply's polynomial, and only the client knows them. Nothing here depends on them. `qpost-reading` has the
//! decoder, and journal/syndrome-replies.md the derivation.

use std::ops::Range;

use qpost_field::{Fp, Matrix, batch_invert, get_lane_point, multiply_differences};

use crate::code::Code;

/// The dimensions of the reply to one batch.
#[derive(Clone, Debug)]
pub struct SyndromeCode {
    /// The points of the batch's lanes.
    pub lane_points: Vec<Fp>,
    /// The shares that determine the reply if every lane is real.
    pub full_quorum: usize,
}

/// How a gateway combines the shares. It follows from the number of repliers alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SyndromeShape {
    /// The syndromes that each real lane uses up: 1, or 2 with few repliers.
    pub pole_order: usize,
    /// The repliers whose shares are combined.
    pub server_count: usize,
    /// The syndromes that are computed. A further one would depend on the dummy lanes, and is sent as zero.
    pub syndrome_count: usize,
}

impl SyndromeCode {
    /// Returns the code of a batch that reads `lanes` of `code` under the privacy threshold `threshold`.
    pub fn new(code: Code, threshold: usize, lanes: Range<usize>) -> Self {
        let full_quorum = code.get_reply_quorum(threshold, lanes.len());
        Self { lane_points: lanes.map(get_lane_point).collect(), full_quorum }
    }

    /// Returns the shape of a reply from `replier_count` shares.
    pub fn choose_shape(&self, replier_count: usize) -> SyndromeShape {
        let lane_count = self.lane_points.len();
        let pole_order = if replier_count + lane_count / 4 >= self.full_quorum { 1 } else { 2 };
        let server_count = replier_count.min(self.full_quorum.saturating_sub((pole_order - 1) * lane_count));
        let syndrome_count = (server_count + pole_order * lane_count).saturating_sub(self.full_quorum);
        SyndromeShape { pole_order, server_count, syndrome_count }
    }

    /// Returns, for each of `targets`, the product of its nonzero differences from `server_points`, and from the lanes
    /// `pole_order` times.
    pub fn compute_denominators(&self, targets: &[Fp], server_points: &[Fp], pole_order: usize) -> Vec<Fp> {
        multiply_differences(targets, &[server_points, &self.lane_points.repeat(pole_order)].concat())
    }

    /// Returns one row for each syndrome of `shares`, which have a row for each of the `shape.server_count` distinct
    /// `server_points`. It is linear, so a client subtracts the syndromes of its pads.
    pub fn compute_syndromes(&self, shape: SyndromeShape, server_points: &[Fp], shares: &Matrix) -> Matrix {
        let mut weights = self.compute_denominators(server_points, server_points, shape.pole_order);
        batch_invert(&mut weights);
        Matrix::from_weighted_powers(shape.syndrome_count, server_points, &weights).multiply(shares)
    }
}
