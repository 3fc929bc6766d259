//! The requests of a layer, and the computation of their results.

use std::ops::Range;

use qpost_field::{Fp, Matrix, compute_interpolation_matrix, get_lane_point, multiply_matrices};
use qpost_protocol::ServerSet;
use qpost_protocol::parameters::get_dealer_quorum;
use rand_chacha::ChaCha20Rng;

use super::Shared;
use crate::session::get_server_points;
use crate::{Lanes, Layout, Tensor};

/// One tensor to produce in a layer.
#[derive(Clone)]
pub struct Request {
    /// `None` for a random tensor.
    source: Option<Shared>,
    /// The shape of the result.
    shape: [usize; 3],
    first_lane: usize,
    lanes: usize,
    is_public: bool,
    has_syndromes: bool,
}

impl Request {
    /// Turns `source`, `[a, b; c]` of any degree, into `[a, c; b]` with `lanes` lanes and degree
    /// `threshold + lanes - 1`. Needs `source degree + 1 + threshold` dealers.
    pub fn transpose(source: Shared, lanes: usize) -> Self {
        let Layout { plane_count, row_count, column_count, .. } = source.get_layout();
        Self {
            source: Some(source),
            has_syndromes: true,
            ..Self::randomize([plane_count, column_count, row_count], lanes)
        }
    }

    /// Requests the transposition of `source` with the lanes of a factor.
    pub(crate) fn transpose_factor(lanes: Lanes, source: Shared) -> Self {
        let lanes = lanes.fit_columns(source.get_layout().row_count);
        Self::transpose(source, lanes)
    }

    /// Creates a uniformly random tensor of `[planes, rows, columns]` that no `threshold` servers know.
    pub fn randomize(shape: [usize; 3], lanes: usize) -> Self {
        Self { source: None, shape, first_lane: 0, lanes: lanes.max(1), is_public: false, has_syndromes: false }
    }

    /// Verifies only the degree, so that `source degree + 1` dealers suffice. A dealer can then add an error to the
    /// result: the caller must check its values before it opens or stores anything that depends on them.
    pub fn defer_value_check(self) -> Self {
        Self { has_syndromes: false, ..self }
    }

    /// Sets the result's [`Layout::first_lane`].
    pub fn with_first_lane(self, first_lane: usize) -> Self {
        Self { first_lane, ..self }
    }

    /// Deals without random points, which gives degree `lanes - 1` and reveals the source.
    pub(crate) fn without_privacy(self) -> Self {
        Self { is_public: true, ..self }
    }

    /// Returns the public description of the request, if only `candidates` may deal.
    pub(super) fn describe_part(&self, candidates: &ServerSet, threshold: usize) -> Part {
        let degree = self.lanes - 1 + if self.is_public { 0 } else { threshold };
        let layout = Layout { first_lane: self.first_lane, ..Layout::new(self.shape, self.lanes, degree) };
        let source = self.source.as_ref().map(Shared::get_layout);
        let (sharing_count, min_dealer_count) = match source {
            Some(source) => (
                source.get_tile_count() * source.plane_count * layout.get_tile_count(),
                get_dealer_quorum(if self.has_syndromes { threshold } else { 0 }, source.degree),
            ),
            // A dealer quorum has `degree + 1` honest dealers, and yields that many sharings for each one dealt.
            None => (layout.get_share_count().div_ceil(degree + 1), get_dealer_quorum(threshold, degree)),
        };
        let holders = self.source.as_ref().map_or(candidates, Shared::get_holders).intersection(candidates);
        let has_syndromes = self.has_syndromes;
        Part { layout, source, first_sharing: 0, sharing_count, holders, min_dealer_count, has_syndromes }
    }

    /// Returns this server's secrets of `part`, with one row per lane and one column per sharing, if it holds the source.
    pub(super) fn create_secrets(&self, part: &Part, rng: &mut ChaCha20Rng) -> Option<Matrix> {
        let Some(source) = &self.source else { return Some(part.draw_secrets(rng)) };
        let source = source.as_ref().into_held()?;
        let mut secrets = Vec::with_capacity(part.sharing_count * self.lanes);
        let planes = source.get_shares().chunks(source.get_layout().row_count.max(1));
        for values in
            planes.flat_map(|plane| plane.chunks(self.lanes)).skip(part.first_sharing).take(part.sharing_count)
        {
            secrets.extend_from_slice(values);
            secrets.resize(secrets.len().next_multiple_of(self.lanes), Fp::ZERO);
        }
        Some(Matrix::from_vec(part.sharing_count, self.lanes, secrets).transpose())
    }
}

/// The public description of the sharings that each dealer contributes to one request, or to one of its slices.
#[derive(Clone, serde::Serialize)]
pub(super) struct Part {
    /// The layout of the result.
    pub layout: Layout,
    pub source: Option<Layout>,
    /// The index of its first sharing among those of the request.
    pub first_sharing: usize,
    pub sharing_count: usize,
    /// The servers that may deal.
    pub holders: ServerSet,
    pub min_dealer_count: usize,
    /// Whether the layer verifies that the dealt values are shares of the source.
    pub has_syndromes: bool,
}

impl Part {
    /// Returns the number of shares of each sharing that come from seeds: `threshold`, or 0 without privacy.
    pub fn get_seeded_count(&self) -> usize {
        self.layout.degree + 1 - self.layout.lanes
    }

    /// Returns random secrets for every sharing.
    pub fn draw_secrets(&self, rng: &mut ChaCha20Rng) -> Matrix {
        Matrix::from_fn(self.layout.lanes, self.sharing_count, |_, _| Fp::random(rng))
    }

    /// Computes the result of the request from the dealings of at least `min_dealer_count` dealers.
    pub fn combine_dealings(&self, dealings: &Dealings) -> Tensor {
        let Some(source) = self.source else {
            // Every square submatrix of an interpolation matrix is invertible, so the honest dealers
            // alone make the outputs uniform.
            let outputs = dealings.interpolate_lanes(dealings.dealers.len(), 0..self.layout.degree + 1);
            let mut shares = outputs.into_vec().into_iter();
            return Tensor::from_fn(self.layout, |_, _, _| shares.next().unwrap_or_default());
        };
        self.arrange_outputs(source, &dealings.interpolate_lanes(source.degree + 1, source.get_used_lanes()))
    }

    /// Like [`Self::combine_dealings`], from the dealings of each slice of the request, which has `source`.
    pub fn combine_slices(&self, source: Layout, slices: &[Dealings]) -> Tensor {
        let interpolate = |dealings: &Dealings| dealings.interpolate_lanes(source.degree + 1, source.get_used_lanes());
        let (outputs, lane_count) = (Vec::from_iter(slices.iter().map(interpolate)), source.get_used_lanes().len());
        let rows = Vec::from_iter((0..lane_count).flat_map(|lane| outputs.iter().map(move |slice| slice.row(lane))));
        let sharing_count = outputs.iter().map(Matrix::column_count).sum();
        self.arrange_outputs(source, &Matrix::from_vec(lane_count, sharing_count, rows.concat()))
    }

    /// Arranges `outputs`, which has one row per lane of `source` and one column per sharing, as the result.
    pub fn arrange_outputs(&self, source: Layout, outputs: &Matrix) -> Tensor {
        let (plane_count, tile_count) = (self.layout.plane_count, self.layout.get_tile_count());
        Tensor::from_fn(self.layout, |tile, plane, row| {
            outputs[(row % source.lanes, (row / source.lanes * plane_count + plane) * tile_count + tile)]
        })
    }
}

/// This server's shares of the sharings that the dealers of one request have dealt.
#[derive(Clone)]
pub(crate) struct Dealings {
    pub dealers: ServerSet,
    /// One row per dealer, and one column per sharing. Sharings are ordered by source tile, plane and result tile.
    pub shares: Matrix,
}

impl Dealings {
    /// Iterates over each dealer and its shares.
    pub fn iter_dealers(&self) -> impl Iterator<Item = (qpost_protocol::ServerId, &[Fp])> {
        self.dealers.iter().enumerate().map(|(index, dealer)| (dealer, self.shares.row(index)))
    }

    /// Removes the dealers outside `retained`.
    pub(super) fn retain_dealers(&mut self, retained: &ServerSet) {
        if !self.dealers.is_subset(retained) {
            let rows = self.iter_dealers().filter(|&(dealer, _)| retained.contains(dealer)).map(|(_, row)| row);
            let (shares, dealers) = (Vec::from_iter(rows).concat(), self.dealers.intersection(retained));
            *self = Self { shares: Matrix::from_vec(dealers.len(), self.shares.column_count(), shares), dealers };
        }
    }

    /// Returns the transposition of `source` to `layout` that the dealings of `holders` determine.
    pub fn combine_dealers(mut self, holders: ServerSet, source: Layout, layout: Layout) -> Tensor {
        self.retain_dealers(&holders);
        let (sharing_count, min_dealer_count) = (self.shares.column_count(), source.degree + 1);
        let (source, first_sharing) = (Some(source), 0);
        Part { layout, source, first_sharing, sharing_count, holders, min_dealer_count, has_syndromes: false }
            .combine_dealings(&self)
    }

    /// Interpolates each sharing from the first `dealer_count` dealers to the points of `lanes`.
    fn interpolate_lanes(&self, dealer_count: usize, lanes: Range<usize>) -> Matrix {
        let (lane_count, sharing_count) = (lanes.len(), self.shares.column_count());
        let mut outputs = Matrix::zeros(lane_count, sharing_count);
        if sharing_count > 0 {
            let points = &get_server_points(&self.dealers)[..dealer_count];
            let weights = compute_interpolation_matrix(points, &Vec::from_iter(lanes.map(get_lane_point)));
            let shares = &self.shares.as_slice()[..dealer_count * sharing_count];
            multiply_matrices(
                weights.as_slice(),
                shares,
                outputs.as_mut_slice(),
                lane_count,
                dealer_count,
                sharing_count,
            );
        }
        outputs
    }
}
