//! The three layers of a poll: the clients' sharings, the products of their digits, and the long selectors.
//!
//! Syndromes need t surplus dealers, which would deal 29% of the largest step of a round. So only D + 1 servers deal the
//! clients' sharings. In the next layer D + 1 + t servers deal random combinations of them, whose syndromes are checked,
//! and whose *differences* from the same combinations of the first results must be zero. If that fails, the sharings are
//! corrected and dealt in full.

use super::combinations::{
    MaskedSums, combine_planes, compute_difference, divide_differences, prepend_mask, remove_mask, request_mask,
};
use super::merging::{Transposition, group_transpositions, merge_sources, split_result};
use super::spreads::SelectorLayout;
use crate::coin::{Coin, draw_challenges};
use crate::correction::Correction;
use crate::layer::{ClientInputs, Request, Shared, open_all, run_requests, run_requests_for, try_requests};
use crate::{Channel, MpcError, OpenedTensor, Session, Step, Tensor};

/// The tiles of long selectors from which dealing them without surplus saves more than their masks and sums cost.
const MIN_MASKED_TILES: usize = 400;

#[cfg(test)]
thread_local! {
    /// The servers that add an error to one lane of each transposition without surplus dealers in a step.
    pub(super) static WRONG_DEALERS: std::cell::RefCell<Vec<(Step, qpost_protocol::ServerId)>> = Default::default();
}

/// Results whose degree and values are verified.
pub(super) struct CheckedSelectors {
    /// The result of each of [`SelectorLayout::arrange_inputs`].
    pub inputs: Vec<Shared>,
    /// The result of each of [`SelectorLayout::arrange_products`].
    pub products: Vec<Shared>,
}

/// Reshares the selectors of `layout` from `groups`. Also returns one correction for each group, if any was needed.
pub(super) async fn reshare_selectors<C: Channel>(
    session: &mut Session<C>,
    layout: &SelectorLayout,
    mut groups: Vec<ClientInputs>,
    min_lanes: usize,
) -> Result<(CheckedSelectors, Vec<Correction>), MpcError> {
    let mut corrections = Vec::new();
    if groups.iter().any(|group| group.dealers.is_empty()) {
        corrections = ClientInputs::correct_groups(session, &mut groups, min_lanes).await?;
    }
    let arrange_inputs = |groups: &[_]| ClientInputs::map_shares(groups, |shares| layout.arrange_inputs(shares));
    if let Some(checked) = reshare_without_surplus(session, layout, arrange_inputs(&groups)).await? {
        return Ok((checked, corrections));
    }
    if corrections.is_empty() {
        corrections = ClientInputs::correct_groups(session, &mut groups, min_lanes).await?;
    }
    let inputs = deal_with_surplus(session, Step::PollSelectors, create_requests(&arrange_inputs(&groups))).await?;
    let products = deal_with_surplus(session, Step::PollProducts, layout.request_products(&inputs)).await?;
    let requests = create_requests(&layout.arrange_products(&products));
    let products = deal_with_surplus(session, Step::PollLongSelectors, requests).await?;
    Ok((CheckedSelectors { inputs, products }, corrections))
}

fn create_requests(transpositions: &[Transposition]) -> Vec<Request> {
    transpositions.iter().map(|transposition| transposition.create_request(Tensor::clone)).collect()
}

/// Runs any number of `requests`, and removes and accuses the dealers of wrong values.
async fn deal_with_surplus<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    requests: Vec<Request>,
) -> Result<Vec<Shared>, MpcError> {
    Ok(if requests.is_empty() { Vec::new() } else { run_requests(session, step, requests).await?.results })
}

/// Runs `transpositions` for the servers that reply, and verifies only the degree of their results.
async fn deal_without_surplus<C: Channel>(
    session: &mut Session<C>,
    layout: &SelectorLayout,
    step: Step,
    transpositions: &[Transposition],
) -> Result<(Vec<Shared>, Coin), MpcError> {
    let copy_source = Tensor::clone;
    #[cfg(test)]
    let copy_source = |source: &Tensor| {
        let mut source = copy_source(source);
        let is_wrong = WRONG_DEALERS.with_borrow(|dealers| dealers.contains(&(step, session.config.own_id)));
        *source.get_shares_mut().last_mut().unwrap() += qpost_field::Fp::new(is_wrong.into());
        source
    };
    let (groups, own_point) = (group_transpositions(&session.config, layout, transpositions), session.get_own_point());
    let request_group = |group: &&[_]| merge_sources(group, own_point).create_request(copy_source).defer_value_check();
    let requests = groups.iter().map(request_group).collect();
    let receivers = layout.get_receivers(&session.config);
    let layer = run_requests_for(session, step, requests, receivers).await?;
    let results = groups.into_iter().zip(layer.results).flat_map(|(group, result)| split_result(group, result));
    drop(layer.dealings);
    Ok((results.collect(), layer.coin))
}

/// Returns `None` if a client, or a dealer of the first two layers, has caused an error.
async fn reshare_without_surplus<C: Channel>(
    session: &mut Session<C>,
    layout: &SelectorLayout,
    transpositions: Vec<Transposition>,
) -> Result<Option<CheckedSelectors>, MpcError> {
    let (inputs, coin) = deal_without_surplus(session, layout, Step::PollSelectors, &transpositions).await?;
    let mut stream = coin.create_stream("selector combinations");
    let weights =
        Vec::from_iter(inputs.iter().map(|input| draw_challenges(&mut stream, input.get_layout().plane_count)));

    let mut masked_layouts = layout.list_product_layouts();
    if masked_layouts.iter().map(|layout| layout.plane_count).sum::<usize>() < MIN_MASKED_TILES {
        masked_layouts.clear();
    }
    let requests = (transpositions.into_iter().zip(&weights))
        .map(|(transposition, weights)| transposition.create_request(|source| combine_planes(source, weights)))
        .chain(masked_layouts.iter().copied().map(request_mask))
        .chain(layout.request_products(&inputs));
    let layer = try_requests(session, Step::PollProducts, requests.collect()).await?;
    let Some(mut results) = layer.map(|layer| layer.results) else { return Ok(None) };
    let products = layout.arrange_products(&results.split_off(inputs.len() + masked_layouts.len()));
    let masks = results.split_off(inputs.len());
    let differences = Vec::from_iter(
        (results.into_iter().zip(&inputs).zip(&weights))
            .map(|((checked, unchecked), weights)| compute_difference(checked, unchecked, weights, &mut stream)),
    );

    let checked_products = if products.is_empty() || session.config.is_robust {
        None
    } else if !masks.is_empty() && group_transpositions(&session.config, layout, &products).len() < products.len() {
        deal_masked_products(session, layout, &products, &masks, &differences).await?
    } else {
        deal_products_and_differences(session, &products, &differences).await?
    };
    if let Some(products) = checked_products {
        return Ok(Some(CheckedSelectors { inputs, products }));
    }
    if !verify_values(session, &differences, &[]).await? {
        return Ok(None);
    }
    let products = deal_with_surplus(session, Step::PollLongSelectors, create_requests(&products)).await?;
    Ok(Some(CheckedSelectors { inputs, products }))
}

/// Deals `products` with syndromes, which also test `differences` and thus save their opening. Returns `None` unless
/// both are verified.
async fn deal_products_and_differences<C: Channel>(
    session: &mut Session<C>,
    products: &[Transposition],
    differences: &[Shared],
) -> Result<Option<Vec<Shared>>, MpcError> {
    let (mut requests, threshold) = (create_requests(products), session.config.threshold);
    let source = divide_differences(differences, threshold, session.get_own_point());
    requests.push(Transposition { source, ..products[0] }.create_request(Tensor::clone));
    let Some(mut layer) = try_requests(session, Step::PollLongSelectors, requests).await? else { return Ok(None) };
    let honest_count = layer.dealers[products.len()].len() - threshold;
    layer.results.pop();
    Ok(differences.iter().all(|difference| honest_count > difference.get_layout().degree).then_some(layer.results))
}

/// Deals `products` without surplus, and checks them in the opening of `differences`. Returns `None` unless both are verified.
async fn deal_masked_products<C: Channel>(
    session: &mut Session<C>,
    layout: &SelectorLayout,
    products: &[Transposition],
    masks: &[Shared],
    differences: &[Shared],
) -> Result<Option<Vec<Shared>>, MpcError> {
    let masked = Vec::from_iter(products.iter().zip(masks).map(|(product, mask)| prepend_mask(product, mask)));
    // Only one transcript passes the layer's check, so all honest servers use the masks with the same coin.
    let (results, coin) = deal_without_surplus(session, layout, Step::PollLongSelectors, &masked).await?;
    let mut stream = coin.create_stream("product sums");
    let sums = Vec::from_iter(
        masked.into_iter().zip(&results).map(|(masked, result)| MaskedSums::new(&masked.source, result, &mut stream)),
    );
    let is_verified = verify_values(session, differences, &sums).await?;
    Ok(is_verified.then(|| results.into_iter().map(remove_mask).collect()))
}

/// Opens `differences` and `sums`, and returns whether they show no error.
async fn verify_values<C: Channel>(
    session: &mut Session<C>,
    differences: &[Shared],
    sums: &[MaskedSums],
) -> Result<bool, MpcError> {
    let sharings = Vec::from_iter(differences.iter().chain(sums.iter().flat_map(|sums| &sums.sharings)));
    let opened = open_all(session, Step::PollValueCheck, &sharings).await?;
    let (differences, opened_sums) = opened.split_at(differences.len());
    Ok(differences.iter().all(OpenedTensor::is_zero)
        && sums.iter().zip(opened_sums.chunks(2)).all(|(sums, opened)| sums.are_equal(opened)))
}
