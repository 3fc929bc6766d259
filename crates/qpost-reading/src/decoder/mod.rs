//! Recovers the real lanes of one batch from its syndromes.
//!
//! With P the reply, Z the polynomial that vanishes at the combined servers and V the one that vanishes at the lanes,
//! syndrome e is the sum of the residues of x^e P / (Z V^order) at those servers. All residues sum to zero, and dummy
//! lanes have none. So a combination of the syndromes that cancels the other real lanes and the wrong shares leaves one lane.

#[cfg(test)]
mod tests;

use qpost_field::{Fp, Matrix, batch_invert, locate_errors, multiply_differences, multiply_linear_factors};
use qpost_protocol::syndrome_code::SyndromeCode;

/// The reply to one batch, after the client has subtracted its pads.
pub struct BatchReply<'a> {
    /// The points of the repliers, which must be distinct. The gateway has combined the first ones.
    pub replier_points: &'a [Fp],
    /// One random linear combination of each replier's share.
    pub checksums: &'a [Fp],
    /// The lowest syndromes, which are all of them once both parts have arrived.
    pub syndromes: &'a Matrix,
}

/// Returns the most real lanes that decode from both parts of a reply by `replier_count` servers, of which up to
/// `wrong_count` send any shares.
pub fn count_decodable_lanes(code: &SyndromeCode, replier_count: usize, wrong_count: usize) -> usize {
    let shape = code.choose_shape(replier_count);
    let surplus_count = (replier_count + 2 * code.lane_points.len()).saturating_sub(code.full_quorum + 2 * wrong_count);
    (surplus_count / 2).min(shape.syndrome_count.saturating_sub(wrong_count) / shape.pole_order)
}

/// Syndromes over the shares of `server_points`.
struct Syndromes<'a> {
    code: &'a SyndromeCode,
    server_points: &'a [Fp],
    pole_order: usize,
    rows: Matrix,
}

impl Syndromes<'_> {
    /// Returns a row of values for each of `real_points`, or `None` if they and the shares at `wrong_points` are too many.
    fn solve_lanes(&self, real_points: &[Fp], wrong_points: &[Fp]) -> Option<Matrix> {
        let poles = [&real_points.repeat(self.pole_order), wrong_points].concat();
        let row_count = self.rows.row_count();
        if poles.len() > row_count {
            return None;
        }
        let (locator, mut inverse_scales) =
            (multiply_linear_factors(&poles), multiply_differences(real_points, &poles));
        batch_invert(&mut inverse_scales);
        let denominators = self.code.compute_denominators(real_points, self.server_points, self.pole_order);
        let mut weights = Matrix::zeros(real_points.len(), row_count);
        for (index, &point) in real_points.iter().enumerate() {
            // The scaled quotient of the locator by x - point.
            let (scale, mut coefficient) = (-denominators[index] * inverse_scales[index], Fp::ZERO);
            for exponent in (0..poles.len()).rev() {
                coefficient = coefficient * point + locator[exponent + 1];
                weights.row_mut(index)[exponent] = scale * coefficient;
            }
        }
        Some(weights.multiply(&self.rows))
    }

    /// Returns the syndromes over all `replier_points`, whose shares must lie on one codeword. There are more of them,
    /// so they cancel more wrong shares. It needs a syndrome for every lane.
    fn extend_to_repliers<'a>(&'a self, replier_points: &'a [Fp]) -> Option<Syndromes<'a>> {
        let SyndromeCode { lane_points, full_quorum } = self.code;
        let values = self.solve_lanes(lane_points, &[])?;
        let mut weights = self.code.compute_denominators(lane_points, replier_points, 1);
        batch_invert(&mut weights);
        weights.iter_mut().for_each(|weight| *weight = -*weight);
        let row_count = replier_points.len() + lane_points.len() - full_quorum;
        let rows = Matrix::from_weighted_powers(row_count, lane_points, &weights).multiply(&values);
        Some(Syndromes { code: self.code, server_points: replier_points, pole_order: 1, rows })
    }
}

impl BatchReply<'_> {
    /// Returns the ascending indices of the repliers whose checksums lie on no reply with double roots at `dummy_points`.
    fn locate_wrong_shares(&self, code: &SyndromeCode, dummy_points: &[Fp]) -> Option<Vec<usize>> {
        let dimension = code.full_quorum - 2 * dummy_points.len();
        if self.checksums.len() != self.replier_points.len() || self.checksums.len() < dimension {
            return None;
        }
        let mut quotients = multiply_differences(self.replier_points, &dummy_points.repeat(2));
        batch_invert(&mut quotients);
        quotients.iter_mut().zip(self.checksums).for_each(|(quotient, &checksum)| *quotient *= checksum);
        locate_errors(self.replier_points, &quotients, dimension - 1)
    }

    /// Returns a row of values for each lane of `code` for which `is_real` holds. Returns `None` if the shares do not
    /// suffice for that many. Only the decryption of a cell shows whether the gateway has altered its values.
    pub fn decode_lanes(&self, code: &SyndromeCode, is_real: impl Fn(usize) -> bool) -> Option<Matrix> {
        let list_points = |are_real| {
            let lanes = (0..code.lane_points.len()).filter(|&lane| is_real(lane) == are_real);
            Vec::from_iter(lanes.map(|lane| code.lane_points[lane]))
        };
        let real_points = list_points(true);
        if real_points.is_empty() {
            return Some(Matrix::zeros(0, self.syndromes.column_count()));
        }
        let wrong_indices = self.locate_wrong_shares(code, &list_points(false))?;
        let shape = code.choose_shape(self.replier_points.len());
        let row_count = self.syndromes.row_count().min(shape.syndrome_count);
        let rows =
            Matrix::from_fn(row_count, self.syndromes.column_count(), |row, column| self.syndromes[(row, column)]);
        let server_points = &self.replier_points[..shape.server_count];
        let solve_lanes = |syndromes: &Syndromes<'_>| {
            let wrong_points = wrong_indices.iter().filter_map(|&index| syndromes.server_points.get(index).copied());
            syndromes.solve_lanes(&real_points, &Vec::from_iter(wrong_points))
        };
        let syndromes = Syndromes { code, server_points, pole_order: shape.pole_order, rows };
        solve_lanes(&syndromes).or_else(|| {
            let is_codeword = self.replier_points.len() >= code.full_quorum
                && locate_errors(self.replier_points, self.checksums, code.full_quorum - 1)?.is_empty();
            solve_lanes(&is_codeword.then(|| syndromes.extend_to_repliers(self.replier_points))??)
        })
    }
}
