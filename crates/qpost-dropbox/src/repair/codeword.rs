//! The algebra of repair: interpolation, conversion between encodings, and verification by fingerprints.
//!
//! A challenge cuts every cell into blocks that hold whole stripes of both encodings, and combines the blocks linearly.
//! The fingerprint of a share is the share of these short cells, so it converts between the encodings like any share.

use std::collections::{BTreeMap, BTreeSet};

use qpost_field::{
    Elements, Fp, Matrix, Prf, add_scaled, compute_interpolation_matrix, dot_product, get_lane_point, get_party_point,
    locate_errors, multiply_matrices,
};
use qpost_protocol::ServerId;
use qpost_protocol::code::Code;
use qpost_protocol::codec::hash_value;
use qpost_protocol::parameters::BODY_ELEMENTS;

use super::message::Span;
use crate::Encoding;

/// The independent combinations of a challenge. A wrong share passes each with probability 2^-30.
const REPETITION_COUNT: usize = 2;

/// The shares of k distinct servers, which determine the share of every server in every code.
pub(super) struct Codewords {
    points: Vec<Fp>,
    shares: Matrix,
}

impl Codewords {
    /// The `shares` must be at least one, with equal lengths and distinct servers.
    pub fn new(shares: &[(ServerId, Elements)]) -> Self {
        let points = shares.iter().map(|(server, _)| get_party_point(server.0)).collect();
        let elements = shares.iter().flat_map(|(_, share)| share.iter().copied()).collect();
        Self { points, shares: Matrix::from_vec(shares.len(), shares[0].1.len(), elements) }
    }

    /// Returns the share of `server` in the same encoding.
    pub fn interpolate_share(&self, server: ServerId) -> Vec<Fp> {
        compute_interpolation_matrix(&self.points, &[get_party_point(server.0)]).multiply(&self.shares).into_vec()
    }

    /// Returns the lanes x codewords matrix of `span` in `code`. The shares must be those of the groups of `source` that
    /// hold `span`, whose cells have `cell_elements` elements.
    pub fn decode_lane_values(&self, source: Encoding, code: Code, span: Span, cell_elements: usize) -> Matrix {
        let (source_stripe, source_columns) = (source.get_stripe_lanes(), source.get_group_columns());
        let (stripe, group_codewords) = (code.get_stripe_lanes(), cell_elements.div_ceil(code.get_stripe_lanes()));
        let (source_codewords, cells) = (cell_elements.div_ceil(source_stripe), span.get_cells());
        let mut output =
            Matrix::zeros(code.get_lanes(), span.get_row_count() * code.get_group_count() * group_codewords);
        let mut decoders = BTreeMap::new();
        for (index, group) in source.get_groups(span.get_rows()).enumerate() {
            let decoder = decoders.entry(source.get_first_lane(group)).or_insert_with_key(|&first_lane| {
                let lane_points = Vec::from_iter((first_lane..first_lane + source.get_lanes()).map(get_lane_point));
                compute_interpolation_matrix(&self.points, &lane_points)
            });
            let shares =
                self.shares.iter_rows().flat_map(|share| &share[index * source_codewords..][..source_codewords]);
            let values =
                decoder.multiply(&Matrix::from_vec(self.points.len(), source_codewords, shares.copied().collect()));
            let group_cells = (group * source_columns as u64..).take(source_columns).enumerate();
            for (source_column, cell) in group_cells.filter(|(_, cell)| cells.contains(cell)) {
                let cell_index = (cell - cells.start) as usize;
                let first_lane = cell_index % code.get_group_columns() * stripe;
                let first_codeword = cell_index / code.get_group_columns() * group_codewords;
                let slots = iter_stripe_slots(stripe, group_codewords);
                for ((lane, codeword), (source_lane, source_codeword)) in
                    slots.zip(iter_stripe_slots(source_stripe, source_codewords))
                {
                    output.row_mut(first_lane + lane)[first_codeword + codeword] =
                        values.row(source_column * source_stripe + source_lane)[source_codeword];
                }
            }
        }
        output
    }
}

/// Iterates over the lane and the codeword of each slot of a cell, relative to its first slot.
fn iter_stripe_slots(stripe_lanes: usize, codeword_count: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..codeword_count).flat_map(move |codeword| (0..stripe_lanes).map(move |lane| (lane, codeword)))
}

/// Returns the share of `server` of the codewords of `code` that have `lane_values`.
pub(super) fn compute_share(lane_values: &Matrix, code: Code, server: ServerId) -> Vec<Fp> {
    let weights = code.compute_share_weights(get_party_point(server.0));
    Matrix::from_vec(1, code.get_lanes(), weights).multiply(lane_values).into_vec()
}

/// The random linear forms with which stored shares in `source` verify a share in `target`. Unless the two are equal,
/// `target` is striped.
pub(super) struct Challenge {
    source: Encoding,
    target: Encoding,
    /// A multiple of both stripe widths.
    block_elements: usize,
    /// The weights of the rows and of the blocks in each repetition.
    weights: [(Vec<Fp>, Vec<Fp>); REPETITION_COUNT],
}

impl Challenge {
    /// Returns the challenge of `seed` for `spans`.
    pub fn from_seed(seed: &[u8; 32], source: Encoding, target: Encoding, spans: &[Span]) -> Self {
        let block_elements = source.get_stripe_lanes() * if source == target { 1 } else { target.get_stripe_lanes() };
        let row_count = spans.iter().map(|span| span.get_row_count()).max().unwrap_or(0);
        let mut prf = Prf::new(seed, b"dropbox fingerprint");
        let draw_weights =
            |_| (prf.take_elements(row_count), prf.take_elements(BODY_ELEMENTS.div_ceil(block_elements)));
        Self { source, target, block_elements, weights: std::array::from_fn(draw_weights) }
    }

    /// Returns the rows of short cells to which `span` is reduced. The groups of 0.1.0 are not aligned with rows, so
    /// only with a striped source are the rows combined into one.
    fn reduce_span(&self, span: Span) -> Span {
        if matches!(self.source, Encoding::Striped(_)) { Span::from_rows(0..1) } else { span }
    }

    /// Returns the length of the fingerprint of a stored share of `span`.
    pub fn get_fingerprint_elements(&self, span: Span) -> usize {
        let group_count = self.source.get_groups(self.reduce_span(span).get_rows()).count();
        group_count * REPETITION_COUNT * self.block_elements / self.source.get_stripe_lanes()
    }

    /// Returns the fingerprint of `share`, which must be a share of `span` in `encoding`, the source or the target.
    pub fn compute_fingerprint(&self, encoding: Encoding, span: Span, share: &[Fp]) -> Vec<Fp> {
        let combined_length = share.len() * self.reduce_span(span).get_row_count() / span.get_row_count();
        let (group_codewords, width) =
            (encoding.get_group_codewords(), self.block_elements / encoding.get_stripe_lanes());
        let mut fingerprint = vec![Fp::ZERO; combined_length / group_codewords * REPETITION_COUNT * width];
        for (repetition, (row_weights, block_weights)) in self.weights.iter().enumerate() {
            let mut combined = vec![Fp::ZERO; combined_length];
            let row_count = share.len() / combined_length;
            multiply_matrices(&row_weights[..row_count], share, &mut combined, 1, row_count, combined_length);
            let outputs = fingerprint.chunks_mut(width).skip(repetition).step_by(REPETITION_COUNT);
            for (output, group) in outputs.zip(combined.chunks(group_codewords)) {
                match output {
                    [element] => *element = dot_product(block_weights, group),
                    _ => (block_weights.iter().zip(group.chunks(width)))
                        .for_each(|(&weight, block)| add_scaled(&mut output[..block.len()], weight, block)),
                }
            }
        }
        fingerprint
    }

    /// Returns whether `share` is the share of `owner` in the target, given the decoded `fingerprints` of `span`.
    pub fn verify_share(&self, fingerprints: &Codewords, span: Span, owner: ServerId, share: &[Fp]) -> bool {
        let expected = match self.target {
            Encoding::Striped(code) if self.source != self.target => {
                let cell_elements = REPETITION_COUNT * self.block_elements;
                let lane_values =
                    fingerprints.decode_lane_values(self.source, code, self.reduce_span(span), cell_elements);
                compute_share(&lane_values, code, owner)
            }
            _ => fingerprints.interpolate_share(owner),
        };
        expected == self.compute_fingerprint(self.target, span, share)
    }
}

/// The random linear forms that reduce the shares of all spans of a batch, in one code, to one fingerprint. An element's
/// weight is the product of two, as in a [`Challenge`], so a wrong share passes as rarely.
pub(super) struct BatchChallenge {
    /// The weights of the spans and of a share's elements in each repetition.
    weights: [(Vec<Fp>, Vec<Fp>); REPETITION_COUNT],
}

impl BatchChallenge {
    /// The length of a fingerprint.
    pub const FINGERPRINT_ELEMENTS: usize = REPETITION_COUNT;

    /// Returns the challenge of `seed` for shares of `spans` in `code`.
    pub fn from_seed(seed: &[u8; 32], code: Code, spans: &[Span]) -> Self {
        let mut prf = Prf::new(seed, &hash_value("dropbox batch fingerprint", &(code, spans)));
        let share_length = spans.iter().map(|span| span.get_row_count()).max().unwrap_or(0) * code.get_row_elements();
        Self { weights: std::array::from_fn(|_| (prf.take_elements(spans.len()), prf.take_elements(share_length))) }
    }

    /// Returns the fingerprint of the `shares` of the spans, or `None` if one is missing.
    pub fn compute_fingerprint(&self, shares: impl Iterator<Item = Option<impl AsRef<[Fp]>>>) -> Option<Vec<Fp>> {
        let mut fingerprint = vec![Fp::ZERO; REPETITION_COUNT];
        for (index, share) in shares.enumerate() {
            let share = share.as_ref()?.as_ref();
            for (sum, (span_weights, element_weights)) in fingerprint.iter_mut().zip(&self.weights) {
                *sum += span_weights[index] * dot_product(&element_weights[..share.len()], share);
            }
        }
        Some(fingerprint)
    }
}

/// Returns codewords of `code_lanes` lanes on which at least `quorum` of the `fingerprints` lie, and the servers whose
/// fingerprints do not. With at most `quorum - code_lanes` wrong fingerprints, those codewords are the true ones, and
/// they are found as soon as `quorum` correct fingerprints are present. All must have the same length.
pub(super) fn decode_fingerprints(
    fingerprints: &[(ServerId, Elements)],
    code_lanes: usize,
    quorum: usize,
) -> Option<(Codewords, Vec<ServerId>)> {
    let max_errors = fingerprints.len().checked_sub(quorum)?;
    let points: Vec<Fp> = fingerprints.iter().map(|(server, _)| get_party_point(server.0)).collect();
    let mut wrong_servers = BTreeSet::new();
    for element_index in 0..fingerprints.first()?.1.len() {
        let values: Vec<Fp> = fingerprints.iter().map(|(_, fingerprint)| fingerprint[element_index]).collect();
        wrong_servers
            .extend(locate_errors(&points, &values, code_lanes - 1)?.iter().map(|&index| fingerprints[index].0));
    }
    if wrong_servers.len() > max_errors {
        return None;
    }
    let agreeing = fingerprints.iter().filter(|(server, _)| !wrong_servers.contains(server));
    let codewords = Codewords::new(&Vec::from_iter(agreeing.take(code_lanes).cloned()));
    Some((codewords, wrong_servers.into_iter().collect()))
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use qpost_protocol::parameters::COLUMN_COUNT;

    use super::*;

    const CODE_LANES: usize = 72;
    const THRESHOLD: u16 = 100;
    const QUORUM: usize = CODE_LANES + THRESHOLD as usize;

    /// Returns shares of codewords that agree with those of every other `variant` on servers 1 to k - 1.
    fn create_fingerprints(variant: u8, ids: Range<u16>) -> Vec<(ServerId, Elements)> {
        let create_share =
            |id: u16| Prf::new(&[if id == 0 { variant } else { 0 }; 32], &id.to_le_bytes()).take_elements(2);
        let shares = Vec::from_iter((0..CODE_LANES as u16).map(|id| (ServerId(id), create_share(id).into())));
        ids.map(ServerId).map(|server| (server, Codewords::new(&shares).interpolate_share(server).into())).collect()
    }

    #[test]
    fn colluding_servers_cannot_substitute_the_nearest_codeword() {
        let expected = create_fingerprints(0, 499..500).remove(0).1;
        let mut fingerprints = create_fingerprints(1, 300..300 + THRESHOLD);
        for (index, honest) in create_fingerprints(0, 1..1 + QUORUM as u16).into_iter().enumerate() {
            assert!(decode_fingerprints(&fingerprints, CODE_LANES, QUORUM).is_none(), "{index} honest servers");
            fingerprints.push(honest);
        }
        let (decoded, wrong_servers) = decode_fingerprints(&fingerprints, CODE_LANES, QUORUM).unwrap();
        assert!(decoded.interpolate_share(ServerId(499)) == expected.0);
        assert_eq!(wrong_servers, (300..300 + THRESHOLD).map(ServerId).collect::<Vec<_>>());
    }

    #[test]
    fn shares_and_fingerprints_of_one_code_determine_those_of_every_other() {
        let span = Span::from_rows(7..10);
        let cells = Prf::new(&[3; 32], b"").take_elements(3 * COLUMN_COUNT * BODY_ELEMENTS);
        let (codes, owner) = ([1, 2, 3, 6, 12, 24, 48, 60, 72, 84].map(Code::from_lanes), ServerId(400));
        for (source_code, code) in codes.into_iter().flat_map(|source| codes.map(|code| (source, code))) {
            let source = Encoding::Striped(source_code);
            let points = Vec::from_iter((0..source.get_lanes() as u16).map(get_party_point));
            let shares = source_code.encode_cells(&cells, &points);
            let challenge = Challenge::from_seed(&[5; 32], source, Encoding::Striped(code), &[span]);
            let fingerprints =
                shares.iter_rows().map(|share| challenge.compute_fingerprint(source, span, share).into());
            let fingerprints = Codewords::new(&Vec::from_iter((0..).map(ServerId).zip(fingerprints)));
            assert_eq!(fingerprints.shares.column_count(), challenge.get_fingerprint_elements(span));

            let lane_values = Codewords { points, shares }.decode_lane_values(source, code, span, BODY_ELEMENTS);
            let share = compute_share(&lane_values, code, owner);
            assert!(share == code.encode_cells(&cells, &[get_party_point(owner.0)]).into_vec());
            assert!(challenge.verify_share(&fingerprints, span, owner, &share));
            for index in [0, share.len() / 2, share.len() - 1] {
                let mut wrong_share = share.clone();
                wrong_share[index] += Fp::ONE;
                assert!(!challenge.verify_share(&fingerprints, span, owner, &wrong_share));
            }
        }
    }

    #[test]
    fn batch_fingerprints_form_codewords_and_reveal_errors_in_any_span_even_if_they_cancel() {
        let spans = [Span::from_rows(3..6), Span::from_rows(0..3)];
        let cells = Prf::new(&[3; 32], b"").take_elements(6 * COLUMN_COUNT * BODY_ELEMENTS);
        for code in [3, 72].map(Code::from_lanes) {
            let span_elements = 3 * code.get_row_elements();
            let compute_fingerprint = |shares: &[Fp]| {
                let shares = shares.chunks(span_elements).map(Some);
                BatchChallenge::from_seed(&[5; 32], code, &spans).compute_fingerprint(shares).unwrap()
            };
            let points = Vec::from_iter((0..code.get_lanes() as u16).map(get_party_point));
            let stored = code.encode_cells(&cells, &points);
            let fingerprints = stored.iter_rows().map(|shares| compute_fingerprint(shares).into());
            let expected =
                Codewords::new(&Vec::from_iter((0..).map(ServerId).zip(fingerprints))).interpolate_share(ServerId(400));
            let correct = code.encode_cells(&cells, &[get_party_point(400)]).into_vec();
            assert!(compute_fingerprint(&correct) == expected);
            for errors in [[Fp::ONE, Fp::ZERO], [Fp::ZERO, Fp::ONE], [Fp::ONE, -Fp::ONE]] {
                let mut shares = correct.clone();
                shares.chunks_mut(span_elements).zip(errors).for_each(|(share, error)| share[5] += error);
                assert!(
                    compute_fingerprint(&shares).iter().zip(&expected).all(|(actual, expected)| actual != expected)
                );
            }
        }
    }

    #[test]
    fn an_error_in_any_element_is_located() {
        let mut fingerprints = create_fingerprints(0, 0..QUORUM as u16 + 2);
        fingerprints[3].1[0] += Fp::ONE;
        fingerprints[8].1[1] += Fp::ONE;
        assert_eq!(decode_fingerprints(&fingerprints, CODE_LANES, QUORUM).unwrap().1, [ServerId(3), ServerId(8)]);
        assert!(decode_fingerprints(&fingerprints[..QUORUM + 1], CODE_LANES, QUORUM).is_none());
    }
}
