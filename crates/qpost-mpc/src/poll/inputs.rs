//! The first two layers of a poll: the clients' sharings, and the products of their digits.
//!
//! Syndromes need t surplus dealers, which would deal 29% of the largest step of a round. So only D + 1 servers deal the
//! sharings. In the next layer D + 1 + t servers deal random combinations of them, whose syndromes are checked, and
//! which must equal the same combinations of the first results. If that fails, the sharings are corrected and dealt in full.

use qpost_field::{Fp, Matrix, dot_product, multiply_matrices};

use super::merging::{group_transpositions, merge_sources, split_result};
use crate::coin::{CHALLENGE_COUNT, draw_challenges};
use crate::correction::Correction;
use crate::layer::{ClientInputs, Request, Shared, open_all, run_requests, try_requests};
use crate::{Channel, Layout, MpcError, OpenedTensor, Session, Step, Tensor};

#[cfg(test)]
thread_local! {
    /// The servers that add an error to one lane of each transposition without surplus dealers.
    pub(super) static WRONG_DEALERS: std::cell::RefCell<qpost_protocol::ServerSet> = Default::default();
}

/// A tensor of clients' sharings, and the lanes to which it is transposed.
pub(super) struct Transposition {
    pub source: Shared,
    pub first_lane: usize,
    pub lanes: usize,
}

impl Transposition {
    /// Requests the transposition of `transform(source)`.
    pub fn create_request(&self, transform: impl FnOnce(&Tensor) -> Tensor) -> Request {
        Request::transpose(self.source.as_ref().map(transform), self.lanes).with_first_lane(self.first_lane)
    }
}

/// Results whose degree and values are verified.
pub(super) struct CheckedInputs {
    pub transposed: Vec<Shared>,
    pub products: Vec<Shared>,
    /// One for each group, or none if no correction was needed.
    pub corrections: Vec<Correction>,
}

/// Runs the transpositions that `arrange_inputs` derives from the shares of `groups`, and then the requests that
/// `request_products` derives from their results.
pub(super) async fn reshare_inputs<C: Channel>(
    session: &mut Session<C>,
    mut groups: Vec<ClientInputs>,
    min_lanes: usize,
    arrange_inputs: impl Fn(&[Shared<Vec<&[Fp]>>]) -> Vec<Transposition>,
    request_products: impl Fn(&[Shared]) -> Vec<Request>,
) -> Result<CheckedInputs, MpcError> {
    let mut corrections = Vec::new();
    if groups.iter().any(|group| group.dealers.is_empty()) {
        corrections = ClientInputs::correct_groups(session, &mut groups, min_lanes).await?;
    }
    let transpositions = ClientInputs::map_shares(&groups, &arrange_inputs);
    if let Some(checked) = reshare_without_surplus(session, transpositions, &request_products).await? {
        return Ok(CheckedInputs { corrections, ..checked });
    }
    if corrections.is_empty() {
        corrections = ClientInputs::correct_groups(session, &mut groups, min_lanes).await?;
    }
    let transpositions = ClientInputs::map_shares(&groups, &arrange_inputs);
    let requests =
        transpositions.into_iter().map(|transposition| transposition.create_request(Tensor::clone)).collect();
    let transposed = run_requests(session, Step::PollSelectors, requests).await?.results;
    let requests = request_products(&transposed);
    let products = if requests.is_empty() {
        Vec::new()
    } else {
        run_requests(session, Step::PollProducts, requests).await?.results
    };
    Ok(CheckedInputs { transposed, products, corrections })
}

/// Returns `None` if a client or a dealer has caused an error.
async fn reshare_without_surplus<C: Channel>(
    session: &mut Session<C>,
    transpositions: Vec<Transposition>,
    request_products: impl Fn(&[Shared]) -> Vec<Request>,
) -> Result<Option<CheckedInputs>, MpcError> {
    let copy_source = Tensor::clone;
    #[cfg(test)]
    let copy_source = |source: &Tensor| {
        let mut source = copy_source(source);
        source.get_shares_mut()[0] +=
            Fp::new(WRONG_DEALERS.with_borrow(|ids| ids.contains(session.config.own_id)).into());
        source
    };
    let (groups, own_point) = (group_transpositions(&session.config, &transpositions), session.get_own_point());
    let requests = groups
        .iter()
        .map(|group| merge_sources(group, own_point).create_request(copy_source).defer_value_check())
        .collect();
    let layer = run_requests(session, Step::PollSelectors, requests).await?;
    let mut stream = layer.coin.create_stream("selector combinations");
    let transposed = Vec::from_iter(
        groups.into_iter().zip({ layer }.results).flat_map(|(group, result)| split_result(group, result)),
    );
    let weights =
        Vec::from_iter(transposed.iter().map(|result| draw_challenges(&mut stream, result.get_layout().plane_count)));

    let requests = (transpositions.into_iter().zip(&weights))
        .map(|(transposition, weights)| transposition.create_request(|source| combine_planes(source, weights)))
        .chain(request_products(&transposed));
    let Some(mut layer) = try_requests(session, Step::PollProducts, requests.collect()).await? else { return Ok(None) };
    let products = layer.results.split_off(transposed.len());

    let mut differences = Vec::new();
    for ((checked, unchecked), weights) in layer.results.into_iter().zip(&transposed).zip(&weights) {
        // The fresh sharing masks the opening, so no coin may give it a weight of zero.
        let mut row_weights = draw_challenges(&mut stream, checked.get_layout().row_count);
        (0..CHALLENGE_COUNT).for_each(|plane| row_weights[(plane, 0)] = Fp::ONE);
        differences.push(checked.zip(unchecked.as_ref()).map(|(checked, unchecked)| {
            let unchecked = combine_planes(unchecked, weights);
            Tensor::from_fn(Layout { row_count: 1, ..checked.get_layout() }, |tile, plane, _| {
                let combine_rows = |tensor: &Tensor| dot_product(row_weights.row(plane), tensor.get_plane(tile, plane));
                combine_rows(&checked) - combine_rows(&unchecked)
            })
        }));
    }
    let opened = open_all(session, Step::PollValueCheck, &Vec::from_iter(&differences)).await?;
    Ok(opened.iter().all(OpenedTensor::is_zero).then_some(CheckedInputs {
        transposed,
        products,
        corrections: Vec::new(),
    }))
}

/// Returns one linear combination of the planes for each row of `weights`.
fn combine_planes(tensor: &Tensor, weights: &Matrix) -> Tensor {
    let layout @ Layout { plane_count, row_count, .. } = tensor.get_layout();
    let mut combined = Tensor::zeros(Layout { plane_count: weights.row_count(), ..layout });
    let outputs = combined.get_shares_mut().chunks_mut(weights.row_count() * row_count);
    for (tile, output) in tensor.get_shares().chunks(plane_count * row_count).zip(outputs) {
        multiply_matrices(weights.as_slice(), tile, output, weights.row_count(), plane_count, row_count);
    }
    combined
}
