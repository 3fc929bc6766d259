//! Location of the dealers of wrong values: Freivalds' test of what each dealer of a product has dealt.
//!
//! The layer's coin compresses the factors to two vectors a and b of sharings. The dealer at point x must have dealt
//! values whose weighted sum is the inner product of a(x) and b(x). The dealings of a linear reshare of a and b,
//! interpolated to x, are sharings of a(x) and b(x). They have so few lanes that syndromes can check their product.
//!
//! Only the difference is opened, as a fresh sharing. It is a function of that dealer's own errors, and needs no mask.

use qpost_field::{Fp, Matrix, Prf, compute_interpolation_matrix, dot_product, multiply_matrices};
use qpost_protocol::ServerSet;

use super::factors::{Factors, Weights};
use super::weights::{combine_rows, multiply_pairs};
use crate::coin::{CHALLENGE_COUNT, draw_challenges};
use crate::layer::{Dealings, Request, Shared, open, run_requests};
use crate::session::get_server_points;
use crate::{Channel, Layout, MpcError, OpenedTensor, Session, Step, Tensor};

/// The compressed statement that the dealers of one product have dealt their shares.
pub(super) struct Claim {
    dealers: ServerSet,
    factors: Shared<Factors>,
    weights: Weights,
    tile_weights: Matrix,
    /// The weighted sum of each dealer's sharings, `[challenge, dealer; j]`.
    dealt_sums: Shared,
    /// The weights of j.
    row_weights: Matrix,
}

impl Claim {
    /// `dealings` have transposed `source` to `result`, and were fixed before the challenges of `stream`.
    pub fn new(
        factors: Shared<Factors>,
        dealers: ServerSet,
        dealings: Shared<&Dealings>,
        [source, result]: [Layout; 2],
        stream: &mut Prf,
    ) -> Self {
        let weights = factors.get_public(|factors| factors.draw_weights(stream));
        let tile_weights = draw_challenges(stream, source.get_tile_count());
        let [plane_weights, row_weights] = weights.get_product_weights();
        let sharing_weights = multiply_pairs(&tile_weights, &plane_weights);
        let dealt_sums = dealings.map(|dealings| sum_dealings(&dealings.shares, &sharing_weights, result));
        Self { dealers, factors, weights, tile_weights, dealt_sums, row_weights }
    }

    /// Returns a and b, each `[challenge, h; c]`. a is negated, and has the weights of the tiles.
    fn compress_factors(&self) -> [Shared; 2] {
        let factors = self.factors.as_ref().map(|factors| {
            let [left, right] = factors.compress_factors(&self.weights);
            let scale_share = |tile, index, row| -self.tile_weights[(index, tile)] * left.get_share(tile, index, row);
            [Tensor::from_fn(left.get_layout(), scale_share), right]
        });
        [0, 1].map(|index| factors.as_ref().map(|factors| factors[index].clone()))
    }

    /// Turns one row for each dealer into one for each of `servers`. Those of the other servers are zero.
    fn spread_rows(&self, tensor: &Tensor, servers: &ServerSet) -> Tensor {
        let dealers = Vec::from_iter(self.dealers.iter());
        let rows = Vec::from_iter(servers.iter().map(|id| dealers.binary_search(&id).ok()));
        tensor.gather_rows(CHALLENGE_COUNT, rows.len(), |challenge, index| Some((challenge, rows[index]?)))
    }

    /// Returns the product `[challenge, dealer; lane]`, whose lanes add up to the negation of what the dealer should have
    /// dealt. `dealings` are those of a and b, which have `source_degree`, and whose results have `layout`.
    fn compute_expected_sums(&self, dealings: [&Dealings; 2], source_degree: usize, layout: Layout) -> Tensor {
        let [left, right] = dealings.map(|Dealings { dealers, shares }| {
            let (points, sharing_count) = (&get_server_points(dealers)[..=source_degree], shares.column_count());
            let basis = shares.as_slice()[..points.len() * sharing_count].to_vec();
            compute_interpolation_matrix(points, &get_server_points(&self.dealers)).multiply(&Matrix::from_vec(
                points.len(),
                sharing_count,
                basis,
            ))
        });
        let shape = [CHALLENGE_COUNT, self.dealers.len(), layout.lanes];
        let mut sums = Tensor::zeros(Layout::new(shape, layout.lanes, 2 * layout.degree));
        for (dealer, (left, right)) in left.iter_rows().zip(right.iter_rows()).enumerate() {
            let planes = left.chunks(layout.get_tile_count()).zip(right.chunks(layout.get_tile_count()));
            for (index, (left, right)) in planes.enumerate() {
                sums.get_plane_mut(0, index % CHALLENGE_COUNT)[dealer] += dot_product(left, right);
            }
        }
        sums
    }
}

/// Returns `[challenge, dealer; j]`. `weights` has one entry for each source tile and plane.
fn sum_dealings(shares: &Matrix, weights: &Matrix, layout: Layout) -> Tensor {
    let tile_count = layout.get_tile_count();
    let mut sums = Matrix::zeros(shares.row_count(), CHALLENGE_COUNT * tile_count);
    for (dealer, shares) in shares.iter_rows().enumerate() {
        let output = sums.row_mut(dealer);
        multiply_matrices(weights.as_slice(), shares, output, CHALLENGE_COUNT, weights.column_count(), tile_count);
    }
    let layout = Layout { plane_count: CHALLENGE_COUNT, row_count: shares.row_count(), ..layout };
    Tensor::from_fn(layout, |tile, challenge, dealer| sums[(dealer, challenge * tile_count + tile)])
}

/// Returns the sum of one or more `terms`.
fn add_tensors(terms: impl IntoIterator<Item = Shared>) -> Shared {
    Shared::zip_all(terms).map(|mut terms| {
        let mut sum = terms.swap_remove(0);
        terms.iter().for_each(|term| sum.add_tensor(term));
        sum
    })
}

/// Opens `[challenge, 1; dealer]`: the errors of `dealers`.
async fn open_errors<C: Channel>(
    session: &mut Session<C>,
    claims: &[Claim],
    dealers: &ServerSet,
    expected_sums: Shared,
    lanes: usize,
) -> Result<OpenedTensor, MpcError> {
    let dealt_sums = claims.iter().map(|claim| claim.dealt_sums.as_ref().map(|sums| claim.spread_rows(sums, dealers)));
    let requests = dealt_sums.chain([expected_sums]).map(|source| Request::transpose(source, lanes)).collect();
    let mut results = run_requests(session, Step::ProductCheck, requests).await?.results;
    let expected = results.pop().map(|sums| sums.map(|sums| sums.sum_rows()));
    let dealt =
        results.into_iter().zip(claims).map(|(sums, claim)| sums.map(|sums| combine_rows(&sums, &claim.row_weights)));
    let errors = add_tensors(dealt.chain(expected));
    let [opened] = open(session, Step::ProductErrors, [&errors]).await?;
    Ok(opened)
}

/// Returns and accuses the dealers for which one of `claims` is false. It takes two layers and an opening, and needs
/// the product quorum of `lanes`. There must be at least one claim.
pub(super) async fn find_wrong_dealers<C: Channel>(
    session: &mut Session<C>,
    claims: Vec<Claim>,
    lanes: usize,
) -> Result<ServerSet, MpcError> {
    let dealers: ServerSet = claims.iter().flat_map(|claim| claim.dealers.iter()).collect();
    let factors = Vec::from_iter(claims.iter().flat_map(Claim::compress_factors));
    let requests = factors.iter().map(|factor| Request::transpose(factor.clone(), lanes)).collect();
    let layer = run_requests(session, Step::ProductCheck, requests).await?;
    let expected_sums = add_tensors(claims.iter().zip((0..).step_by(2)).map(|(claim, index): (&Claim, usize)| {
        let (degree, layout) = (factors[index].get_layout().degree, layer.results[index].get_layout());
        layer.dealings[index].as_ref().zip(layer.dealings[index + 1].as_ref()).map(|(left, right)| {
            claim.spread_rows(&claim.compute_expected_sums([left, right], degree, layout), &dealers)
        })
    }));
    drop(layer);
    let opened = open_errors(session, &claims, &dealers, expected_sums, lanes).await?;
    let is_wrong = |column| (0..CHALLENGE_COUNT).any(|challenge| opened.get_value(challenge, 0, column) != Fp::ZERO);
    let wrong_dealers = dealers.iter().zip(0..).filter(|&(_, column)| is_wrong(column)).map(|(id, _)| id).collect();
    session.convict_servers(&wrong_dealers);
    Ok(wrong_dealers)
}
