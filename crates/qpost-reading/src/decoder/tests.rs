use std::ops::Range;

use qpost_field::{PackedDealer, add_products, get_lane_points, get_party_point};
use qpost_protocol::code::Code;
use rand::seq::{SliceRandom, index};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const CODEWORD_COUNT: usize = 3;
const SELECTOR_LENGTH: usize = 3;

#[derive(Clone, Copy, Debug)]
enum Errors {
    /// That many shares are random.
    Random(usize),
    /// That many shares are moved to another codeword through the honest ones, so the gateway locates none.
    Codeword(usize),
}

/// A network with the product's threshold and code, and a batch of its first `lanes`.
struct Network {
    threshold: usize,
    code: Code,
    reply_code: SyndromeCode,
    points: Vec<Fp>,
    rng: ChaCha8Rng,
}

impl Network {
    fn new(server_count: u16) -> Self {
        let threshold = usize::from(server_count / 5);
        let code = Code::from_membership(server_count.into(), threshold);
        let reply_code = SyndromeCode::new(code, threshold, 0..code.get_lanes());
        let points = (0..server_count).map(get_party_point).collect();
        Self { threshold, code, reply_code, points, rng: ChaCha8Rng::seed_from_u64(server_count.into()) }
    }

    fn with_batch(self, lanes: Range<usize>) -> Self {
        Self { reply_code: SyndromeCode::new(self.code, self.threshold, lanes), ..self }
    }

    fn draw_matrix(&mut self, row_count: usize, column_count: usize) -> Matrix {
        Matrix::from_fn(row_count, column_count, |_, _| Fp::random(&mut self.rng))
    }

    /// Scans a random window as servers do. Returns a row of shares for each server, and the values of the real lanes.
    fn scan_window(&mut self, is_real: &[bool]) -> (Matrix, Matrix) {
        let (lane_points, stripe_lanes) = (self.reply_code.lane_points.clone(), self.code.get_stripe_lanes());
        let mut selectors = Matrix::zeros(lane_points.len(), SELECTOR_LENGTH);
        for column in (0..is_real.len() / stripe_lanes).filter(|column| is_real[column * stripe_lanes]) {
            for element in index::sample(&mut self.rng, SELECTOR_LENGTH, 2) {
                let factor = Fp::random(&mut self.rng);
                (0..stripe_lanes).for_each(|lane| selectors.row_mut(column * stripe_lanes + lane)[element] = factor);
            }
        }
        let seeded_shares = self.draw_matrix(self.threshold, SELECTOR_LENGTH);
        let (seeded_points, other_points) = self.points.split_at(self.threshold);
        let dealt =
            PackedDealer::from_lane_points(&lane_points, seeded_points, other_points).deal(&selectors, &seeded_shares);
        // The lanes are evaluated like further servers.
        let points = [&self.points[..], &lane_points].concat();
        let elements = [seeded_shares.into_vec(), dealt.into_vec(), selectors.into_vec()].concat();
        let selector_shares = Matrix::from_vec(points.len(), SELECTOR_LENGTH, elements);
        let encoder = qpost_field::compute_interpolation_matrix(&get_lane_points(self.code.get_lanes()), &points);
        let mut sums = vec![Fp::ZERO; points.len() * CODEWORD_COUNT];
        for (low, high) in (0..SELECTOR_LENGTH).flat_map(|high| (0..high).map(move |low| (low, high))) {
            let row_shares = encoder.multiply(&self.draw_matrix(self.code.get_lanes(), CODEWORD_COUNT));
            let weights = selector_shares.iter_rows().flat_map(|share| [share[low] * share[high]; CODEWORD_COUNT]);
            add_products(&mut sums, &Vec::from_iter(weights), row_shares.as_slice());
        }
        let lane_values = sums.split_off(self.points.len() * CODEWORD_COUNT);
        let expected = lane_values.chunks(CODEWORD_COUNT).zip(is_real).filter(|&(_, &is_real)| is_real);
        let expected = Vec::from_iter(expected.flat_map(|(values, _)| values.iter().copied()));
        assert!(expected.iter().all(|&value| value != Fp::ZERO));
        (
            Matrix::from_vec(self.points.len(), CODEWORD_COUNT, sums),
            Matrix::from_vec(expected.len() / CODEWORD_COUNT, CODEWORD_COUNT, expected),
        )
    }

    /// Returns whether `real_count` polls decode from the first `part_count` parts. The gateway drops no share, and combines
    /// all wrong ones. Fails if a decoded value is wrong.
    fn run_fetch(&mut self, replier_count: usize, errors: Errors, real_count: usize, part_count: usize) -> bool {
        let (lane_count, stripe_lanes) = (self.reply_code.lane_points.len(), self.code.get_stripe_lanes());
        let real_columns = index::sample(&mut self.rng, lane_count / stripe_lanes, real_count).into_vec();
        let is_real = Vec::from_iter((0..lane_count).map(|lane| real_columns.contains(&(lane / stripe_lanes))));
        self.points.shuffle(&mut self.rng);
        let (mut shares, expected) = self.scan_window(&is_real);
        let (Errors::Random(wrong_count) | Errors::Codeword(wrong_count)) = errors;
        let offsets = match errors {
            Errors::Random(_) => self.draw_matrix(wrong_count, CODEWORD_COUNT),
            Errors::Codeword(_) => {
                assert!(replier_count - wrong_count < self.reply_code.full_quorum);
                let values =
                    multiply_differences(&self.points[..wrong_count], &self.points[wrong_count..replier_count]);
                Matrix::from_vec(wrong_count, 1, values).multiply(&self.draw_matrix(1, CODEWORD_COUNT))
            }
        };
        qpost_field::add_assign(&mut shares.as_mut_slice()[..offsets.as_slice().len()], offsets.as_slice());
        let take_rows = |matrix: &Matrix, count: usize| {
            Matrix::from_vec(count, CODEWORD_COUNT, matrix.as_slice()[..count * CODEWORD_COUNT].to_vec())
        };
        let coefficients = self.draw_matrix(1, CODEWORD_COUNT).into_vec();
        let checksums = take_rows(&shares, replier_count).multiply_vector(&coefficients);
        let shape = self.reply_code.choose_shape(replier_count);
        let combined = take_rows(&shares, shape.server_count);
        let syndromes = self.reply_code.compute_syndromes(shape, &self.points[..shape.server_count], &combined);
        assert!(shape.syndrome_count <= lane_count);
        let syndromes = take_rows(&syndromes, shape.syndrome_count.min(lane_count * part_count / 2));
        let reply =
            BatchReply { replier_points: &self.points[..replier_count], checksums: &checksums, syndromes: &syndromes };
        let values = reply.decode_lanes(&self.reply_code, |lane| is_real[lane]);
        values.inspect(|values| assert!(*values == expected, "{replier_count} repliers, {errors:?}")).is_some()
    }
}

#[test]
fn reference_network_decodes_the_documented_polls_and_no_further_one() {
    let mut network = Network::new(500);
    let cases = [
        (448, Errors::Random(0), 12, 6),
        (405, Errors::Random(0), 10, 6),
        (360, Errors::Random(0), 6, 3),
        (315, Errors::Random(0), 3, 3),
        (282, Errors::Random(0), 1, 1),
        (281, Errors::Random(0), 0, 0),
        (450, Errors::Random(55), 2, 0),
        (450, Errors::Codeword(37), 8, 0),
        (500, Errors::Codeword(100), 2, 0),
        (500, Errors::Random(100), 0, 0),
    ];
    for (replier_count, errors, both_count, first_count) in cases {
        for (part_count, count) in [(2, both_count), (1, first_count)] {
            let case = format!("{replier_count} repliers, {errors:?}, {part_count} parts");
            assert!(network.run_fetch(replier_count, errors, count, part_count), "{case}");
            assert!(count == 12 || !network.run_fetch(replier_count, errors, count + 1, part_count), "{case}");
        }
    }
}

#[test]
fn predicted_lanes_decode_in_every_batch_of_small_and_large_codes() {
    let mut decoded_count = 0;
    for server_count in [5, 10, 15, 22, 30, 60, 74, 100, 200] {
        let code = Network::new(server_count).code;
        let column_counts =
            (1..=code.get_group_columns()).filter(|&count| code.get_group_columns().is_multiple_of(count));
        for lane_count in column_counts.map(|count| count * code.get_stripe_lanes()) {
            let mut network = Network::new(server_count).with_batch(code.get_lanes() - lane_count..code.get_lanes());
            for _ in 0..20 {
                let replier_count = network.rng.random_range(server_count * 6 / 10..=server_count).into();
                let wrong_count = network.rng.random_range(0..=network.threshold / 2);
                let lane_count = count_decodable_lanes(&network.reply_code, replier_count, wrong_count);
                let real_count = lane_count / code.get_stripe_lanes();
                assert!(network.run_fetch(replier_count, Errors::Random(wrong_count), real_count, 2));
                decoded_count += usize::from(real_count > 0);
            }
        }
    }
    assert!(decoded_count > 150, "only {decoded_count} fetches had a real poll");
}

/// This is why no request may depend on a decoding.
#[test]
fn error_of_79_colluders_is_invisible_only_if_a_chosen_column_is_real() {
    let mut network = Network::new(500);
    let is_in_column = |column| move |lane: usize| lane / 6 == column;
    let guessed_dummies = (0..72).filter(|&lane| !is_in_column(3)(lane)).map(qpost_field::get_lane_point);
    let roots = [&Vec::from_iter(guessed_dummies).repeat(2), &network.points[79..360]].concat();
    let errors = multiply_differences(&network.points[..79], &roots);
    let results = [3, 4].map(|column| {
        let (shares, _) = network.scan_window(&Vec::from_iter((0..72).map(is_in_column(column))));
        let mut checksums = shares.transpose().row(0)[..360].to_vec();
        qpost_field::add_assign(&mut checksums[..79], &errors);
        let syndromes = Matrix::zeros(72, 1);
        let reply = BatchReply { replier_points: &network.points[..360], checksums: &checksums, syndromes: &syndromes };
        reply.decode_lanes(&network.reply_code, is_in_column(column)).is_some()
    });
    assert_eq!(results, [true, false]);
}

#[test]
fn malformed_reply_is_refused() {
    let network = Network::new(100);
    for (replier_count, checksum_count, syndrome_count) in [(0, 0, 12), (90, 89, 12), (10, 10, 12), (90, 90, 0)] {
        let (checksums, syndromes) = (vec![Fp::ZERO; checksum_count], Matrix::zeros(syndrome_count, CODEWORD_COUNT));
        let reply = BatchReply {
            replier_points: &network.points[..replier_count],
            checksums: &checksums,
            syndromes: &syndromes,
        };
        assert!(reply.decode_lanes(&network.reply_code, |lane| lane == 0).is_none());
    }
}
