//! The test of the values of deferred reshares: one layer and one opening, for any number of them.
//!
//! An equation is a sum of weighted tensors and inner products that is zero if the results are right. The layer
//! reshares its terms to so few lanes that the sum, a product, can be opened with surplus shares.

use qpost_field::{Fp, Matrix, dot_product};

use super::weights::{combine_planes, combine_rows};
use crate::coin::CHALLENGE_COUNT;
use crate::layer::{Request, Shared, build_zero_mask, open_sums, request_zero_mask, run_requests, take_array};
use crate::tensor::compute_lane_weights;
use crate::{Channel, MpcError, Session, Step, Tensor};

/// Terms that add up to zero in each challenge. Each has its weights of the columns c.
#[derive(Default)]
pub(crate) struct Equation {
    /// `[1, challenge; c]`.
    sums: Vec<(Shared, Matrix)>,
    /// Two factors `[challenge, h; c]` of an inner product over h.
    products: Vec<(Shared<[Tensor; 2]>, Matrix)>,
}

impl Equation {
    /// Adds the elements of `tensor`, each multiplied by the weights of its plane, row and column.
    pub fn add_sum(&mut self, tensor: &Shared, [planes, rows, columns]: [&Matrix; 3]) {
        let sums = tensor.as_ref().map(|tensor| combine_rows(&combine_planes(tensor, planes), rows).reshape_planes(1));
        self.sums.push((sums, columns.clone()));
    }

    /// Subtracts what [`Self::add_sum`] adds.
    pub fn subtract_sum(&mut self, tensor: &Shared, [planes, rows, columns]: [&Matrix; 3]) {
        let negated = Matrix::from_fn(CHALLENGE_COUNT, columns.column_count(), |row, column| -columns[(row, column)]);
        self.add_sum(tensor, [planes, rows, &negated]);
    }

    /// Adds the inner product of `factors` in each column, multiplied by its weight in `columns`.
    pub fn add_product(&mut self, factors: Shared<[Tensor; 2]>, columns: Matrix) {
        self.products.push((factors, columns));
    }

    /// Adds `other`, whose weights must be independent of those so far.
    pub fn add_equation(&mut self, other: Self) {
        self.sums.extend(other.sums);
        self.products.extend(other.products);
    }

    fn request_terms(&self, lanes: usize) -> impl Iterator<Item = Request> {
        let factors = (self.products.iter())
            .flat_map(|(factors, _)| [0, 1].map(|index| factors.as_ref().map(|factors| factors[index].clone())));
        self.sums.iter().map(|(sums, _)| sums.clone()).chain(factors).map(move |term| Request::transpose(term, lanes))
    }

    /// Returns this server's share of the sums, in lane `challenge % lanes`. `terms` are the results of the requests.
    fn evaluate_sums(&self, terms: &[Tensor], challenge: usize) -> Fp {
        let evaluate_sum = |((_, columns), term): (&(_, Matrix), &Tensor)| {
            dot_product(columns.row(challenge), term.get_plane(challenge / term.get_layout().lanes, 0))
        };
        self.sums.iter().zip(terms).map(evaluate_sum).sum()
    }

    /// Returns this server's share of a sharing whose lanes add up to the inner products.
    fn evaluate_products(&self, terms: &[Tensor], challenge: usize) -> Fp {
        let evaluate_product = |((_, columns), factors): (&(_, Matrix), &[Tensor])| -> Fp {
            let product = factors[0].multiply_elements(&factors[1]);
            let tiles = 0..product.get_layout().get_tile_count();
            tiles.map(|tile| dot_product(columns.row(challenge), product.get_plane(tile, challenge))).sum()
        };
        self.products.iter().zip(terms[self.sums.len()..].chunks(2)).map(evaluate_product).sum()
    }
}

/// Requests the `lane_masks` of [`test_equation`], which an earlier layer must provide.
pub(super) fn request_lane_masks(lanes: usize) -> Request {
    Request::randomize([CHALLENGE_COUNT, lanes, 1], 1)
}

/// Returns whether `equation` and `precondition`, which has only sums, both hold. It needs the product quorum of `lanes`.
///
/// It reveals only the value of `equation` if `precondition` holds, and a uniformly random value otherwise.
pub(super) async fn test_equation<C: Channel>(
    session: &mut Session<C>,
    equation: &Equation,
    precondition: &Equation,
    lane_masks: Shared,
    lanes: usize,
) -> Result<bool, MpcError> {
    Ok(test_equation_with_requests(session, [equation, precondition], lane_masks, lanes, Vec::new()).await?.is_some())
}

/// Like [`test_equation`], whose layer also runs `other_requests`. Returns their results if the test passes.
pub(super) async fn test_equation_with_requests<C: Channel>(
    session: &mut Session<C>,
    [equation, precondition]: [&Equation; 2],
    lane_masks: Shared,
    lanes: usize,
    other_requests: Vec<Request>,
) -> Result<Option<Vec<Shared>>, MpcError> {
    let (threshold, own_point) = (session.config.threshold, session.get_own_point());
    // The cyclic differences of random values are uniform among the vectors whose sum is zero.
    let lane_masks = lane_masks.map(|random| {
        Tensor::from_fn(random.get_layout(), |tile, challenge, row| {
            random.get_share(tile, challenge, row) - random.get_share(tile, challenge, (row + 1) % lanes)
        })
    });
    let masks = [
        Request::transpose(lane_masks, lanes),
        request_zero_mask([CHALLENGE_COUNT, 1, lanes], lanes, threshold),
        Request::randomize([CHALLENGE_COUNT, CHALLENGE_COUNT, 1], 1),
    ];
    let (terms, other_count) =
        (precondition.request_terms(lanes).chain(equation.request_terms(lanes)), other_requests.len());
    let requests = terms.chain(masks).chain(other_requests).collect();
    let mut results = run_requests(session, Step::ProductCheck, requests).await?.results;
    let other_results = results.split_off(results.len() - other_count);
    let values = Shared::zip_all(results).map(|mut terms| {
        let ([lane_masks, randomness, multipliers], selectors) =
            (take_array(&mut terms), compute_lane_weights(lanes, own_point));
        let (precondition_terms, terms) = terms.split_at(precondition.sums.len());
        // A multiplier has degree `threshold`, so it is secret and uniform at any one lane point.
        let violations: [Fp; CHALLENGE_COUNT] = std::array::from_fn(|challenge| {
            selectors[challenge % lanes] * precondition.evaluate_sums(precondition_terms, challenge)
        });
        let mut values = build_zero_mask(&randomness, threshold, own_point);
        values.add_tensor(&lane_masks);
        for (challenge, value) in values.get_shares_mut().iter_mut().enumerate() {
            *value += selectors[challenge % lanes] * equation.evaluate_sums(terms, challenge)
                + equation.evaluate_products(terms, challenge)
                + dot_product(multipliers.get_plane(0, challenge), &violations);
        }
        values
    });
    let sums = open_sums(session, Step::ProductErrors, values).await?;
    Ok(sums.into_iter().all(|sum| sum == Fp::ZERO).then_some(other_results))
}
