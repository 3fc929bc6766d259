//! Epochs, keys and inputs for the tests of the share encodings.

use std::time::Duration;

use qpost_field::{Fp, Matrix, compute_interpolation_matrix, compute_parity_matrix, get_lane_points, get_party_point};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::admission::Endpoint;
use crate::code::Code;
use crate::epoch::{Epoch, KeyHolder};
use crate::keys::{ExchangeKey, LinkKey, Secret, SigningKey};
use crate::parameters::{COLUMN_COUNT, Parameters, get_degree, get_input_lanes, get_threshold};
use crate::poll::{FetchHeader, PollTarget, Window};
use crate::table::{Page, PageShape};
use crate::window::PageWindow;
use crate::{ClientId, ServerId, SubmissionId};

pub const ID: SubmissionId = SubmissionId { round: 17, client: ClientId(43) };

pub struct Fixture {
    pub epoch: Epoch,
    pub keys: Vec<LinkKey>,
    pub rng: ChaCha8Rng,
}

impl Fixture {
    /// Creates an epoch whose holder identifiers differ from the holder indices.
    pub fn new(holder_count: usize) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(holder_count as u64);
        let organizer = SigningKey::from_seed(&Secret::generate(&mut rng));
        let parameters = Parameters::derive_defaults(holder_count, 5000, Duration::from_secs(60), 0);
        let create_holder = |index| KeyHolder {
            id: ServerId(index + index / 3 + 1),
            endpoint: Endpoint { address: String::new(), transport_key: ExchangeKey([0; 32]) },
            epoch_key: ExchangeKey([0; 32]),
        };
        let threshold = get_threshold(holder_count);
        let epoch = Epoch {
            number: 2,
            first_round: 0,
            parameters: organizer.sign_value(organizer.get_verifying_key(), parameters).into(),
            threshold,
            input_lanes: get_input_lanes(holder_count, threshold),
            code_lanes: Code::from_membership(holder_count, threshold).get_lanes(),
            holders: (0..holder_count as u16).map(create_holder).collect(),
            committee_coin: [1; 32],
            ancestry: Default::default(),
            rendezvous: None,
            announcers: Default::default(),
            is_v3: false,
        };
        Self { epoch, keys: (0..holder_count).map(|_| LinkKey(Secret::generate(&mut rng))).collect(), rng }
    }

    pub fn list_points(&self) -> Vec<Fp> {
        self.epoch.holders.iter().map(|holder| get_party_point(holder.id.0)).collect()
    }

    /// Asserts that the holders' `shares` have degree exactly t + `lanes` - 1, and returns the
    /// `lanes` x rows matrix of secrets.
    pub fn reconstruct_secrets(&self, shares: &[Vec<Fp>], lanes: usize, first_lane: usize) -> Matrix {
        let (points, degree) = (self.list_points(), get_degree(self.epoch.threshold, lanes));
        let shares = Matrix::from_vec(shares.len(), shares[0].len(), shares.concat());
        let compute_syndromes = |degree| compute_parity_matrix(&points, degree).multiply(&shares);
        assert!(compute_syndromes(degree).as_slice().iter().all(|&syndrome| syndrome == Fp::ZERO));
        assert!(!compute_syndromes(degree - 1).row(points.len() - degree - 1).contains(&Fp::ZERO));
        compute_interpolation_matrix(&points, &get_lane_points(first_lane + lanes)[first_lane..]).multiply(&shares)
    }
}

pub fn create_short_header() -> FetchHeader {
    let pages = PageWindow { end_line: 900, slice_count: 2, legacy_rows: (0, 2000), ..PageWindow::default() };
    FetchHeader {
        window: Window { pages, ..Window::from_end(6000) },
        max_width: crate::poll::FetchWidth::Whole,
        ..FetchHeader::default()
    }
}

pub const TARGETS: [Option<PollTarget>; COLUMN_COUNT] = [
    Some(PollTarget::Cell(4500)),
    Some(PollTarget::Cell(5999)),
    None,
    Some(PollTarget::IndexPage(1)),
    Some(PollTarget::Page(Page { shape: PageShape::Short, block: 49, slice: 1 })),
    Some(PollTarget::Cell(5000)),
    None,
    Some(PollTarget::Cell(5999)),
    None,
    Some(PollTarget::Cell(4000)),
    None,
    Some(PollTarget::Cell(5001)),
];

pub fn generate_elements(rng: &mut ChaCha8Rng, count: usize) -> Vec<Fp> {
    (0..count).map(|_| Fp::random(rng)).collect()
}
