//! Freivalds' test of what each dealer of a product has dealt.
//!
//! The layer's coin compresses the factors to two vectors a and b of sharings. The dealer at point x must have dealt
//! values whose weighted sum is the inner product of a(x) and b(x). The dealings of a linear reshare of a and b,
//! interpolated to x, are sharings of a(x) and b(x). They have so few lanes that syndromes can check their product.
//!
//! Only the difference is opened, as a fresh sharing. It is a function of that dealer's own errors, and needs no mask.

use qpost_field::{Fp, Matrix, Prf, add_scaled, compute_interpolation_matrix, dot_product};
use qpost_protocol::ServerSet;

use super::factors::{Factors, Weights, multiply_pairs};
use crate::coin::{CHALLENGE_COUNT, draw_challenges};
use crate::layer::{Dealings, Request, Shared, open, run_requests};
use crate::session::get_server_points;
use crate::{Channel, Layout, MpcError, OpenedTensor, Session, Step, Tensor};

/// The compressed statement that the dealers of one product have dealt their shares.
pub(super) struct Claim {
    dealers: ServerSet,
    /// a and b, each `[challenge, h; c]`.
    factors: [Shared; 2],
    /// The weighted sum of each dealer's sharings, `[challenge, dealer; j]`.
    dealt_sums: Shared,
    /// The weights of j in each challenge.
    row_weights: Vec<Vec<Fp>>,
}

impl Claim {
    /// `dealings` have produced a result of `layout`, and were fixed before the challenges of `stream`.
    pub fn new(
        factors: Shared<&Factors>,
        dealers: ServerSet,
        dealings: Shared<&Dealings>,
        layout: Layout,
        stream: &mut Prf,
    ) -> Self {
        let (mut challenges, mut tile_weights) = (Vec::new(), Vec::new());
        let factors = factors.map(|factors| {
            let tile_count = factors.right.get_layout().get_tile_count();
            for _ in 0..CHALLENGE_COUNT {
                let [groups, planes, rows] = factors.get_dimensions().map(|count| stream.take_elements(count));
                challenges.push(Weights { groups, planes, rows });
                tile_weights.push(stream.take_elements(tile_count));
            }
            let [left, right] = factors.compress_factors(&challenges);
            let scale_share =
                |tile: usize, index: usize, row| tile_weights[index][tile] * left.get_share(tile, index, row);
            [Tensor::from_fn(left.get_layout(), scale_share), right]
        });
        let factors = [0, 1].map(|index| factors.as_ref().map(|factors| factors[index].clone()));
        let sharing_weights = (challenges.iter().zip(&tile_weights))
            .map(|(weights, tiles)| multiply_pairs(tiles, &multiply_pairs(&weights.groups, &weights.planes)));
        let sharing_weights = sharing_weights.flatten().collect::<Vec<Fp>>();
        let dealt_sums = dealings.map(|dealings| sum_dealings(&dealings.shares, sharing_weights, layout));
        Self { dealers, factors, dealt_sums, row_weights: challenges.into_iter().map(|weights| weights.rows).collect() }
    }

    /// Turns one row for each dealer into one for each of `servers`. Those of the other servers are zero.
    fn spread_rows(&self, tensor: &Tensor, servers: &ServerSet) -> Tensor {
        let dealers = Vec::from_iter(self.dealers.iter());
        let rows = Vec::from_iter(servers.iter().map(|id| dealers.binary_search(&id).ok()));
        tensor.gather_rows(CHALLENGE_COUNT, rows.len(), |challenge, index| Some((challenge, rows[index]?)))
    }

    /// Returns the product `[challenge, dealer; lane]`, whose lanes add up to what the dealer should have dealt.
    /// `dealings` are those of a and b, whose results have `layout`.
    fn compute_expected_sums(&self, dealings: [&Dealings; 2], layout: Layout) -> Tensor {
        let source_degree = self.factors[0].get_layout().degree;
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

    /// Turns the dealt sums `[challenge, j; group]` into their negated weighted sum, `[challenge, 1; group]`.
    fn combine_rows(&self, sums: &Tensor) -> Tensor {
        Tensor::from_fn(Layout { row_count: 1, ..sums.get_layout() }, |tile, challenge, _| {
            -dot_product(&self.row_weights[challenge], sums.get_plane(tile, challenge))
        })
    }
}

/// Returns `[challenge, dealer; j]`. `weights` has one entry for each challenge, source tile and plane.
fn sum_dealings(shares: &Matrix, weights: Vec<Fp>, layout: Layout) -> Tensor {
    let (tile_count, weight_count) = (layout.get_tile_count(), weights.len() / CHALLENGE_COUNT);
    let sum_sharings = |weights: &[Fp], shares: &[Fp]| {
        if tile_count == 1 {
            return vec![dot_product(weights, shares)];
        }
        let mut sums = vec![Fp::ZERO; tile_count];
        weights.iter().zip(shares.chunks(tile_count)).for_each(|(&weight, tiles)| add_scaled(&mut sums, weight, tiles));
        sums
    };
    let sum_challenge = |weights| Vec::from_iter(shares.iter_rows().map(|shares| sum_sharings(weights, shares)));
    let sums = Vec::from_iter(weights.chunks(weight_count).map(sum_challenge));
    let layout = Layout { plane_count: CHALLENGE_COUNT, row_count: shares.row_count(), ..layout };
    Tensor::from_fn(layout, |tile, challenge, dealer| sums[challenge][dealer][tile])
}

/// Returns the sum of one or more `terms`.
fn add_tensors(terms: impl IntoIterator<Item = Shared>) -> Shared {
    Shared::zip_all(terms).map(|mut terms| {
        let mut sum = terms.swap_remove(0);
        terms.iter().for_each(|term| sum.add_tensor(term));
        sum
    })
}

/// Opens `[challenge, 1; group]`: the errors of `dealers`, whose rows `group_rows` combines linearly.
async fn open_errors<C: Channel>(
    session: &mut Session<C>,
    (claims, dealers, expected_sums): (&[Claim], &ServerSet, &Shared),
    lanes: usize,
    group_rows: impl Fn(Tensor) -> Tensor,
) -> Result<OpenedTensor, MpcError> {
    let dealt_sums = claims.iter().map(|claim| claim.dealt_sums.as_ref().map(|sums| claim.spread_rows(sums, dealers)));
    let sources = dealt_sums.chain([expected_sums.clone()]);
    let requests = sources.map(|source| Request::transpose(source.map(&group_rows), lanes)).collect();
    let mut results = run_requests(session, Step::ProductCheck, requests).await?.results;
    let expected = results.pop().map(|sums| sums.map(|sums| sums.sum_rows()));
    let dealt = results.into_iter().zip(claims).map(|(sums, claim)| sums.map(|sums| claim.combine_rows(&sums)));
    let errors = add_tensors(dealt.chain(expected));
    let [opened] = open(session, Step::ProductErrors, [&errors]).await?;
    Ok(opened)
}

/// Returns and accuses the dealers for which one of `claims` is false. It needs the product quorum of `lanes`.
///
/// Two layers and an opening test a random combination of the dealers. If that fails, a third tests each by itself.
pub(super) async fn find_wrong_dealers<C: Channel>(
    session: &mut Session<C>,
    claims: Vec<Claim>,
    lanes: usize,
) -> Result<ServerSet, MpcError> {
    let dealers: ServerSet = claims.iter().flat_map(|claim| claim.dealers.iter()).collect();
    if claims.is_empty() {
        return Ok(dealers);
    }
    let factors = claims.iter().flat_map(|claim| claim.factors.clone());
    let requests = factors.map(|factor| Request::transpose(factor, lanes)).collect();
    let layer = run_requests(session, Step::ProductCheck, requests).await?;
    let expected_sums = add_tensors(claims.iter().zip((0..).step_by(2)).map(|(claim, index): (&Claim, usize)| {
        layer.dealings[index].as_ref().zip(layer.dealings[index + 1].as_ref()).map(|(left, right)| {
            claim.spread_rows(&claim.compute_expected_sums([left, right], layer.results[index].get_layout()), &dealers)
        })
    }));
    let weights = draw_challenges(&mut { layer }.coin.create_stream("dealers"), dealers.len());
    let combine_dealers = |sums: Tensor| {
        Tensor::from_fn(Layout { row_count: 1, ..sums.get_layout() }, |tile, challenge, _| {
            dot_product(weights.row(challenge), sums.get_plane(tile, challenge))
        })
    };
    let sums = (&claims[..], &dealers, &expected_sums);
    if open_errors(session, sums, 1, combine_dealers).await?.is_zero() {
        return Ok(ServerSet::default());
    }
    let opened = open_errors(session, sums, lanes, |sums| sums).await?;
    let is_wrong = |column| (0..CHALLENGE_COUNT).any(|challenge| opened.get_value(challenge, 0, column) != Fp::ZERO);
    let wrong_dealers = dealers.iter().zip(0..).filter(|&(_, column)| is_wrong(column)).map(|(id, _)| id).collect();
    session.convict_servers(&wrong_dealers);
    Ok(wrong_dealers)
}
