//! The algebra of repair: interpolation, and verification by fingerprints.
//!
//! A row is split into blocks of columns, and a fingerprint is a random linear combination of a share's blocks. So the
//! fingerprints of a row's shares are the shares of a row of one block, in every code whose lane points are the same in all blocks.

use qpost_field::{
    Elements, Fp, Prf, add_scaled, compute_interpolation_matrix, dot_product, get_party_point, locate_errors,
};
use qpost_protocol::ServerId;
use qpost_protocol::parameters::STORED_CELL_ELEMENTS;
use qpost_protocol::position::{compute_code_weights, get_code_points, get_lane_set_count};
use serde::{Deserialize, Serialize};

use super::message::{FINGERPRINT_ELEMENTS, Fingerprint};

/// The shares of k distinct servers, which determine the share of every server in every code.
#[derive(Serialize, Deserialize)]
pub(super) struct Codeword(Vec<(ServerId, Elements)>);

impl Codeword {
    /// The `shares` must have equal lengths and distinct servers.
    pub fn new(shares: Vec<(ServerId, Elements)>) -> Self {
        Self(shares)
    }

    /// Returns whether the codeword is that of a row of `column_count` stored cells.
    pub fn has_shape(&self, column_count: usize) -> bool {
        let (lanes, row_elements) = (self.0.len(), column_count * STORED_CELL_ELEMENTS);
        column_count.is_multiple_of(lanes) && self.0.iter().all(|(_, share)| share.len() == row_elements / lanes)
    }

    /// Returns the share of `server` in the code with `code_lanes`, for a row of `column_count` columns. Both the
    /// codeword's lanes and `code_lanes` must be powers of two that divide `column_count`.
    pub fn compute_share(&self, server: ServerId, code_lanes: usize, column_count: usize) -> Elements {
        let source_lanes = self.0.len();
        let cell_length = self.0.first().map_or(0, |(_, share)| share.len()) * source_lanes / column_count;
        let source_points: Vec<Fp> = self.0.iter().map(|(source, _)| get_party_point(source.0)).collect();
        let iter_lane_sets = |lanes: usize| 0..get_lane_set_count(lanes).min(column_count / lanes);
        let create_decoder =
            |group| compute_interpolation_matrix(&source_points, &get_code_points(source_lanes, group));
        let create_encoder = |group| compute_code_weights(code_lanes, group, get_party_point(server.0));
        let decoders = Vec::from_iter(iter_lane_sets(source_lanes).map(create_decoder));
        let encoders = Vec::from_iter(iter_lane_sets(code_lanes).map(create_encoder));
        let mut output = vec![Fp::ZERO; column_count / code_lanes * cell_length];
        // The columns of a run are in one group of each code.
        let run_length = code_lanes.min(source_lanes);
        for first_column in (0..column_count).step_by(run_length) {
            let decoder = &decoders[first_column / source_lanes % decoders.len()];
            let encoder = &encoders[first_column / code_lanes % encoders.len()];
            let mut weights = vec![Fp::ZERO; source_lanes];
            for column in first_column..first_column + run_length {
                add_scaled(&mut weights, encoder[column % code_lanes], decoder.row(column % source_lanes));
            }
            let cell = &mut output[first_column / code_lanes * cell_length..][..cell_length];
            for (weight, (_, share)) in weights.into_iter().zip(&self.0) {
                add_scaled(cell, weight, &share[first_column / source_lanes * cell_length..][..cell_length]);
            }
        }
        output.into()
    }
}

/// Returns the columns of a block with which the fingerprints in one code determine those in the other.
pub(super) fn get_block_columns(source_lanes: usize, code_lanes: usize, column_count: usize) -> usize {
    let get_period = |lanes: usize| lanes * get_lane_set_count(lanes);
    // Interpolation within one code does not depend on its lane points.
    if source_lanes == code_lanes {
        code_lanes
    } else {
        get_period(source_lanes).max(get_period(code_lanes)).min(column_count)
    }
}

/// The random linear forms of one verification. Each has one cell of coefficients per block.
pub(super) struct Challenge([Vec<Fp>; FINGERPRINT_ELEMENTS]);

impl Challenge {
    pub fn from_seed(seed: &[u8; 32], block_count: usize) -> Self {
        let mut prf = Prf::new(seed, b"dropbox fingerprint");
        Self(std::array::from_fn(|_| prf.take_elements(block_count * STORED_CELL_ELEMENTS)))
    }

    /// `share` must have the same positive number of cells in each block.
    pub fn compute_fingerprint(&self, share: &[Fp]) -> Fingerprint {
        let groups_per_block = share.len() / self.0[0].len();
        let apply_form = |group: usize, form: &[Fp]| -> Fp {
            let cells = share.chunks(STORED_CELL_ELEMENTS).skip(group).step_by(groups_per_block);
            form.chunks(STORED_CELL_ELEMENTS).zip(cells).map(|(weights, cell)| dot_product(weights, cell)).sum()
        };
        let values = (0..groups_per_block).flat_map(|group| self.0.each_ref().map(|form| apply_form(group, form)));
        values.collect::<Vec<_>>().into()
    }
}

/// Returns a codeword of `code_lanes` lanes on which at least `quorum` of the `fingerprints` lie, and the servers whose
/// fingerprints do not. With at most `quorum - code_lanes` wrong fingerprints, that codeword is the true one, and it is
/// found as soon as `quorum` correct fingerprints are present. All must have the same length.
pub(super) fn decode_fingerprints(
    fingerprints: &[(ServerId, Fingerprint)],
    code_lanes: usize,
    quorum: usize,
) -> Option<(Codeword, Vec<ServerId>)> {
    let max_errors = fingerprints.len().checked_sub(quorum)?;
    let points: Vec<Fp> = fingerprints.iter().map(|(server, _)| get_party_point(server.0)).collect();
    let mut wrong_servers = Vec::new();
    for element_index in 0..fingerprints.first()?.1.len() {
        let values: Vec<Fp> = fingerprints.iter().map(|(_, fingerprint)| fingerprint[element_index]).collect();
        wrong_servers
            .extend(locate_errors(&points, &values, code_lanes - 1)?.iter().map(|&index| fingerprints[index].0));
    }
    wrong_servers.sort_unstable();
    wrong_servers.dedup();
    if wrong_servers.len() > max_errors {
        return None;
    }
    let agreeing = fingerprints.iter().filter(|(server, _)| !wrong_servers.contains(server));
    let shares = agreeing.take(code_lanes).cloned().collect();
    Some((Codeword(shares), wrong_servers))
}

#[cfg(test)]
mod tests {
    use qpost_field::Matrix;

    use super::*;

    const CODE_LANES: usize = 32;
    const THRESHOLD: u16 = 100;
    const QUORUM: usize = CODE_LANES + THRESHOLD as usize;

    /// Returns a codeword that agrees with that of every other `variant` on servers 1 to k - 1.
    fn create_codeword(variant: u8) -> Codeword {
        let create_share = |id: u16| {
            Prf::new(&[if id == 0 { variant } else { 0 }; 32], &id.to_le_bytes()).take_elements(STORED_CELL_ELEMENTS)
        };
        Codeword((0..CODE_LANES as u16).map(|id| (ServerId(id), create_share(id).into())).collect())
    }

    fn compute_fingerprints(codeword: &Codeword, ids: std::ops::Range<u16>) -> Vec<(ServerId, Fingerprint)> {
        let challenge = Challenge::from_seed(&[5; 32], 1);
        ids.map(ServerId)
            .map(|server| {
                (server, challenge.compute_fingerprint(&codeword.compute_share(server, CODE_LANES, CODE_LANES)))
            })
            .collect()
    }

    #[test]
    fn colluding_servers_cannot_substitute_the_nearest_codeword() {
        let (correct, forged) = (create_codeword(0), create_codeword(1));
        let expected = compute_fingerprints(&correct, 499..500).remove(0).1;
        let mut fingerprints = compute_fingerprints(&forged, 300..300 + THRESHOLD);
        for (index, honest) in compute_fingerprints(&correct, 1..1 + QUORUM as u16).into_iter().enumerate() {
            assert!(decode_fingerprints(&fingerprints, CODE_LANES, QUORUM).is_none(), "{index} honest servers");
            fingerprints.push(honest);
        }
        let (decoded, wrong_servers) = decode_fingerprints(&fingerprints, CODE_LANES, QUORUM).unwrap();
        assert_eq!(decoded.compute_share(ServerId(499), CODE_LANES, CODE_LANES), expected);
        assert_eq!(wrong_servers, (300..300 + THRESHOLD).map(ServerId).collect::<Vec<_>>());
    }

    #[test]
    fn shares_and_fingerprints_of_one_code_determine_those_of_every_other() {
        const COLUMN_COUNT: usize = 32;
        let cells = Prf::new(&[3; 32], b"").take_elements(COLUMN_COUNT * STORED_CELL_ELEMENTS);
        let encode_row = |server: u16, lanes: usize| -> Elements {
            let encode_group = |(group, cells): (usize, &[Fp])| {
                let weights = Matrix::from_vec(1, lanes, compute_code_weights(lanes, group, get_party_point(server)));
                weights.multiply(&Matrix::from_vec(lanes, STORED_CELL_ELEMENTS, cells.to_vec())).into_vec()
            };
            cells.chunks(lanes * STORED_CELL_ELEMENTS).enumerate().flat_map(encode_group).collect::<Vec<_>>().into()
        };
        for (source_lanes, lanes) in [1, 2, 8, 16].into_iter().flat_map(|source| [1, 4, 8].map(|lanes| (source, lanes)))
        {
            let shares =
                Vec::from_iter((0..source_lanes as u16).map(|id| (ServerId(id), encode_row(id, source_lanes))));
            let block_columns = get_block_columns(source_lanes, lanes, COLUMN_COUNT);
            let challenge = Challenge::from_seed(&[5; 32], COLUMN_COUNT / block_columns);
            let fingerprints = shares.iter().map(|(server, share)| (*server, challenge.compute_fingerprint(share)));
            let expected = Codeword(fingerprints.collect()).compute_share(ServerId(40), lanes, block_columns);
            let mut share = Codeword(shares).compute_share(ServerId(40), lanes, COLUMN_COUNT);
            assert!(share == encode_row(40, lanes));
            assert_eq!(challenge.compute_fingerprint(&share), expected);
            *share.last_mut().unwrap() += Fp::ONE;
            assert_ne!(challenge.compute_fingerprint(&share), expected);
        }
    }

    #[test]
    fn an_error_in_any_element_is_located() {
        let mut fingerprints = compute_fingerprints(&create_codeword(0), 0..QUORUM as u16 + 2);
        fingerprints[3].1[0] += Fp::ONE;
        fingerprints[8].1[1] += Fp::ONE;
        assert_eq!(decode_fingerprints(&fingerprints, CODE_LANES, QUORUM).unwrap().1, [ServerId(3), ServerId(8)]);
        assert!(decode_fingerprints(&fingerprints[..QUORUM + 1], CODE_LANES, QUORUM).is_none());
    }
}
