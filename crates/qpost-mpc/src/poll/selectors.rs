//! Resharing of the selectors from the clients' sharings to the lanes of the polled columns.

use std::collections::{BTreeMap, BTreeSet};

use qpost_field::Fp;
use qpost_protocol::ServerSet;
use qpost_protocol::poll::FetchShare;

use super::expansion::Expansion;
use super::inputs::{CheckedInputs, Transposition, reshare_inputs};
use super::plan::{PlannedFetch, PollPlan};
use crate::correction::ClientSharings;
use crate::error::require_argument;
use crate::layer::{ClientInputs, Shared, exchange_endorsements, run_requests};
use crate::{Channel, Layout, MpcError, Session, SessionConfig, Step, Tensor};

/// One server's shares of the clients' sharings.
pub struct FetchInputs<'a> {
    /// The participants that deal in a correction.
    pub holders: ServerSet,
    /// The holders that deal first. If there are none, the selectors start with a correction. The caller must ensure
    /// that the honest ones have the same nonce for each fetch.
    pub dealers: ServerSet,
    /// This server's share of each fetch of the plan. One with another header than the plan's counts as missing.
    pub shares: Vec<Option<&'a FetchShare>>,
}

/// One server's verified shares of the selectors, under the only transcript of their round that can be answered.
pub struct SelectorShares {
    /// For each fetch of the plan, the selector of each batch. It is empty if this server must not reply.
    pub(super) fetches: Vec<Vec<Vec<Fp>>>,
}

/// Selector shares that must not be used before [`endorse_selectors`].
pub struct UnendorsedSelectors(SelectorShares);

/// The fetches whose clients' sharings have the same lanes and degree.
struct InputGroup {
    /// The packing of a client's sharing.
    layout: Layout,
    /// Indices into the plan.
    fetches: Vec<usize>,
    short_spreads: Vec<Spread>,
    expansion: Option<Expansion>,
}

impl InputGroup {
    fn new(plan: &PollPlan, fetches: Vec<usize>, config: &SessionConfig) -> Self {
        let scheme = plan.fetches[fetches[0]].scheme;
        let (long_inputs, short_inputs) =
            fetches.iter().copied().enumerate().partition(|&(_, fetch)| plan.fetches[fetch].is_long());
        Self {
            layout: Layout::new([0, 0, scheme.input_lanes], scheme.input_lanes, scheme.get_input_degree()),
            fetches,
            expansion: Expansion::new(plan, long_inputs, config),
            short_spreads: plan_spreads(plan, &short_inputs),
        }
    }

    /// Pads all sharings to the longest with rows of zeros, so that one correction covers them.
    fn collect_inputs(&self, plan: &PollPlan, inputs: &FetchInputs<'_>) -> ClientInputs {
        let planned = self.fetches.iter().map(|&fetch| plan.fetches[fetch]);
        let row_count = planned.map(|fetch| fetch.scheme.get_input_rows(fetch.header.window)).max().unwrap_or(0);
        let pad_share = |share: &FetchShare| {
            Vec::from_iter(share.shares.iter().copied().chain(std::iter::repeat(Fp::ZERO)).take(row_count))
        };
        let shares = self.fetches.iter().map(|&fetch| inputs.shares[fetch]);
        ClientInputs {
            sharings: ClientSharings {
                holders: inputs.holders.clone(),
                degree: self.layout.degree,
                input_count: self.fetches.len(),
                row_count,
                shares: Some(shares.clone().map(|share| share.map(pad_share)).collect()),
                refuted: BTreeSet::new(),
            },
            dealers: inputs.dealers.clone(),
            nonces: shares.map(|share| share.map(|share| share.context.nonce).unwrap_or_default()).collect(),
        }
    }
}

/// One request that transposes `[tile of a batch, lane; element]` to the lanes of the dropbox code.
struct Spread {
    first_source_lane: usize,
    first_lane: usize,
    lanes: usize,
    stripe_lanes: usize,
    tiles: Vec<SelectorTile>,
}

/// The elements of a batch's selectors that fill the lanes of one source sharing.
pub(super) struct SelectorTile {
    /// The index of the fetch in the plan.
    fetch: usize,
    batch: usize,
    first_poll: usize,
    /// The index of the fetch in the source.
    pub input: usize,
    /// The index of the tile in its selector.
    pub index: usize,
    /// The tiles of that selector.
    count: usize,
}

/// Returns the requests for `inputs`, each of which is the index of a fetch in the source and in `plan`.
fn plan_spreads(plan: &PollPlan, inputs: &[(usize, usize)]) -> Vec<Spread> {
    let mut tiles_by_lanes: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for &(input, fetch) in inputs {
        let planned = &plan.fetches[fetch];
        let count = planned.get_selector_length().div_ceil(planned.scheme.input_lanes);
        let first_source_lane = planned.scheme.get_first_input_lane(planned.id.client, planned.header.window);
        for (batch, polls) in planned.scheme.list_batches(&planned.header).into_iter().enumerate() {
            let tiles = (0..count).map(|index| SelectorTile {
                fetch,
                batch,
                first_poll: polls.polls.start,
                input,
                index,
                count,
            });
            tiles_by_lanes.entry((polls.lanes.start, polls.lanes.len(), first_source_lane)).or_default().extend(tiles);
        }
    }
    let stripe_lanes = plan.code.get_stripe_lanes();
    tiles_by_lanes
        .into_iter()
        .map(|((first_lane, lanes, first_source_lane), tiles)| Spread {
            first_source_lane,
            first_lane,
            lanes,
            stripe_lanes,
            tiles,
        })
        .collect()
}

impl Spread {
    /// `get_share(source, tile, poll)` returns this server's share, which has the packing of `layout`.
    fn arrange_source<T>(
        &self,
        layout: Layout,
        source: Shared<T>,
        get_share: impl Fn(&T, &SelectorTile, usize) -> Fp,
    ) -> Transposition {
        let layout = Layout {
            plane_count: self.tiles.len(),
            row_count: self.lanes,
            first_lane: self.first_source_lane,
            ..layout
        };
        let source = source.map(|source| {
            Tensor::from_fn(layout, |_, plane, lane| {
                get_share(&source, &self.tiles[plane], self.tiles[plane].first_poll + lane / self.stripe_lanes)
            })
        });
        Transposition { source, first_lane: self.first_lane, lanes: self.lanes }
    }

    fn store_result(&self, result: Shared, selectors: &mut SelectorShares) {
        let Some(result) = result.into_held() else { return };
        for (plane, tile) in self.tiles.iter().enumerate() {
            let batches = &mut selectors.fetches[tile.fetch];
            batches.resize(batches.len().max(tile.batch + 1), Vec::new());
            batches[tile.batch].extend(result.get_plane(0, plane));
        }
    }
}

/// Reshares the selectors of `plan`, and checks their degree and their syndromes.
///
/// It takes two layers, and a third if a window is long. A fetch whose sharing does not decode gets no selectors.
pub async fn share_selectors<C: Channel>(
    session: &mut Session<C>,
    plan: &PollPlan,
    mut inputs: FetchInputs<'_>,
) -> Result<UnendorsedSelectors, MpcError> {
    let message = "inputs.shares must have one entry for each fetch of plan";
    session.abort_on_error(require_argument(inputs.shares.len() == plan.fetches.len(), message))?;
    session.extend_transcript(plan);
    let mut selectors = SelectorShares { fetches: vec![Vec::new(); plan.fetches.len()] };
    let mut fetches_by_packing: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (index, (fetch, share)) in plan.fetches.iter().zip(&mut inputs.shares).enumerate() {
        share.take_if(|share| PlannedFetch::from_context(&share.context) != *fetch);
        fetches_by_packing.entry((fetch.scheme.input_lanes, fetch.scheme.threshold)).or_default().push(index);
    }
    let groups =
        Vec::from_iter(fetches_by_packing.into_values().map(|fetches| InputGroup::new(plan, fetches, &session.config)));
    if groups.is_empty() {
        return Ok(UnendorsedSelectors(selectors));
    }

    let arrange_inputs = |sources: &[Shared<Vec<&[Fp]>>]| {
        let selectors = groups.iter().zip(sources).flat_map(|(group, source)| {
            let get_share =
                |shares: &&Vec<&[Fp]>, tile: &SelectorTile, poll| shares[tile.input][poll * tile.count + tile.index];
            group
                .short_spreads
                .iter()
                .map(move |spread| spread.arrange_source(group.layout, source.as_ref(), get_share))
        });
        let digits = (groups.iter().zip(sources))
            .filter_map(|(group, source)| Some(group.expansion.as_ref()?.arrange_digits(group.layout, source)));
        selectors.chain(digits).collect()
    };
    let client_inputs = groups.iter().map(|group| group.collect_inputs(plan, &inputs)).collect();
    let min_lanes = plan.code.get_fetch_lanes();
    let expansions = Vec::from_iter(groups.iter().filter_map(|group| group.expansion.as_ref()));
    let request_products = |transposed: &[Shared]| {
        let digits = &transposed[transposed.len() - expansions.len()..];
        expansions.iter().zip(digits).map(|(expansion, digits)| expansion.request_products(digits)).collect()
    };
    let CheckedInputs { transposed, products, corrections } =
        reshare_inputs(session, client_inputs, min_lanes, arrange_inputs, request_products).await?;
    for (spread, result) in groups.iter().flat_map(|group| &group.short_spreads).zip(transposed) {
        spread.store_result(result, &mut selectors);
    }
    if !products.is_empty() {
        share_long_selectors(session, plan, expansions, products, &mut selectors).await?;
    }

    let invalid = (groups.iter().zip(&corrections))
        .flat_map(|(group, correction)| correction.invalid.iter().map(|&input| group.fetches[input]));
    let missing = (0..plan.fetches.len()).filter(|&fetch| inputs.shares[fetch].is_none());
    invalid.chain(missing).for_each(|fetch| selectors.fetches[fetch].clear());
    Ok(UnendorsedSelectors(selectors))
}

/// Reshares the `products` of each of `expansions` like short selectors.
async fn share_long_selectors<C: Channel>(
    session: &mut Session<C>,
    plan: &PollPlan,
    expansions: Vec<&Expansion>,
    products: Vec<Shared>,
    selectors: &mut SelectorShares,
) -> Result<(), MpcError> {
    let (mut spreads, mut requests) = (Vec::new(), Vec::new());
    for (expansion, products) in expansions.into_iter().zip(products) {
        for spread in plan_spreads(plan, &expansion.list_outputs()) {
            let get_share = |products: &&Tensor, tile: &SelectorTile, poll| expansion.get_product(products, tile, poll);
            requests.push(
                spread
                    .arrange_source(products.get_layout(), products.as_ref(), get_share)
                    .create_request(Tensor::clone),
            );
            spreads.push(spread);
        }
    }
    let results = run_requests(session, Step::PollLongSelectors, requests).await?.results;
    spreads.iter().zip(results).for_each(|(spread, result)| spread.store_result(result, selectors));
    Ok(())
}

/// Endorses the session's transcript, and waits until so many members have done so that no other transcript can follow.
///
/// A server must call this at most once per round, also across restarts. Replies under two transcripts would have the
/// same pads, and their syndromes would show the difference of two sharings.
pub async fn endorse_selectors<C: Channel>(
    session: &mut Session<C>,
    selectors: UnendorsedSelectors,
) -> Result<SelectorShares, MpcError> {
    exchange_endorsements(session, Step::PollEndorsement).await?;
    Ok(selectors.0)
}
