//! The tensors that take each selector from its client's sharing to the lanes of its columns.

use std::collections::BTreeMap;

use qpost_field::Fp;
use qpost_protocol::ServerSet;
use qpost_protocol::poll::PollBatch;

use super::expansion::{Expansion, PRODUCT_REQUEST_COUNT};
use super::merging::Transposition;
use super::plan::{PlannedFetch, PollPlan};
use crate::layer::{Request, Shared, get_spare_count};
use crate::{Layout, SessionConfig, Tensor};

/// The public arrangement of all selectors of a plan.
pub(super) struct SelectorLayout {
    pub groups: Vec<InputGroup>,
    /// See [`FetchInputs::row_holders`](super::FetchInputs::row_holders).
    pub row_holders: Option<ServerSet>,
}

impl SelectorLayout {
    pub fn new(plan: &PollPlan, config: &SessionConfig, row_holders: Option<ServerSet>) -> Self {
        let mut fetches_by_packing: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (index, fetch) in plan.fetches.iter().enumerate() {
            let packing = (fetch.scheme.input_lanes, fetch.scheme.get_long_lanes(), fetch.scheme.threshold);
            fetches_by_packing.entry(packing).or_default().push(index);
        }
        Self {
            groups: fetches_by_packing.into_values().map(|fetches| InputGroup::new(plan, fetches, config)).collect(),
            row_holders,
        }
    }

    /// Returns the only servers that need selectors, unless they are too few to multiply the digits.
    pub fn get_receivers(&self, config: &SessionConfig) -> Option<&ServerSet> {
        let required_counts =
            self.iter_expansions().map(|(expansion, _)| expansion.count_required_holders(config.threshold));
        let required_count = required_counts.max().unwrap_or(0) + get_spare_count(config.participants.len());
        self.row_holders.as_ref().filter(|holders| holders.len() >= required_count)
    }

    fn iter_expansions(&self) -> impl Iterator<Item = &(Expansion, Vec<Spread>)> {
        self.groups.iter().filter_map(|group| group.expansion.as_ref())
    }

    /// Returns the transpositions of the short selectors, and then of the digits, from the clients' shares of each group.
    pub fn arrange_inputs(&self, sources: &[Shared<Vec<&[Fp]>>]) -> Vec<Transposition> {
        let get_share =
            |shares: &&Vec<&[Fp]>, tile: &SelectorTile, poll| shares[tile.input][poll * tile.count + tile.index];
        let (mut selectors, mut digits) = (Vec::new(), Vec::new());
        for (InputGroup { layout, short_spreads, expansion, .. }, source) in self.groups.iter().zip(sources) {
            selectors
                .extend(short_spreads.iter().map(|spread| spread.arrange_source(*layout, source.as_ref(), get_share)));
            digits.extend(expansion.iter().map(|(expansion, _)| expansion.arrange_digits(*layout, source)));
        }
        selectors.append(&mut digits);
        selectors
    }

    /// Requests the products of the digits among `inputs`, the results of [`Self::arrange_inputs`].
    pub fn request_products(&self, inputs: &[Shared]) -> Vec<Request> {
        let digits = &inputs[inputs.len() - self.iter_expansions().count()..];
        self.iter_expansions()
            .zip(digits)
            .flat_map(|((expansion, _), digits)| expansion.request_products(digits))
            .collect()
    }

    /// Returns the shape and the lanes of the source of each of [`Self::arrange_products`].
    pub fn list_product_layouts(&self) -> Vec<Layout> {
        let list_layouts = |(expansion, spreads): &(Expansion, Vec<Spread>)| {
            let layout = Layout::new([0, 0, expansion.output_lanes], expansion.output_lanes, 0);
            Vec::from_iter(spreads.iter().map(|spread| spread.get_source_layout(layout)))
        };
        self.iter_expansions().flat_map(list_layouts).collect()
    }

    /// Returns the transpositions of the long selectors, from the results of [`Self::request_products`].
    pub fn arrange_products(&self, products: &[Shared]) -> Vec<Transposition> {
        let mut transpositions = Vec::new();
        for ((expansion, spreads), products) in self.iter_expansions().zip(products.chunks(PRODUCT_REQUEST_COUNT)) {
            let (layout, products) = (products[0].get_layout(), Shared::zip_all(products.iter().map(Shared::as_ref)));
            let get_share = |products: &&Vec<&Tensor>, tile: &SelectorTile, poll| {
                expansion.get_product(products, tile.input, tile.index, poll)
            };
            transpositions
                .extend(spreads.iter().map(|spread| spread.arrange_source(layout, products.as_ref(), get_share)));
        }
        transpositions
    }

    /// Writes the results of [`Self::arrange_inputs`] and [`Self::arrange_products`] to the `selectors` of each fetch and batch.
    pub fn store_results(&self, inputs: Vec<Shared>, products: Vec<Shared>, selectors: &mut [Vec<Vec<Fp>>]) {
        let short_results = self.groups.iter().flat_map(|group| &group.short_spreads).zip(inputs);
        let long_results = self.iter_expansions().flat_map(|(_, spreads)| spreads).zip(products);
        short_results.chain(long_results).for_each(|(spread, result)| spread.store_result(result, selectors));
    }
}

/// The fetches whose clients' sharings have the same lanes and degree.
pub(super) struct InputGroup {
    /// The packing of a client's sharing.
    pub layout: Layout,
    /// Indices into the plan.
    pub fetches: Vec<usize>,
    short_spreads: Vec<Spread>,
    /// The long fetches, and the spreads of their products.
    expansion: Option<(Expansion, Vec<Spread>)>,
}

impl InputGroup {
    fn new(plan: &PollPlan, fetches: Vec<usize>, config: &SessionConfig) -> Self {
        let scheme = plan.fetches[fetches[0]].scheme;
        let (long_inputs, short_inputs) =
            fetches.iter().copied().enumerate().partition(|&(_, fetch)| plan.fetches[fetch].is_long());
        let get_input_lane = |tile: &SelectorTile| {
            let PlannedFetch { id, header, scheme } = &plan.fetches[tile.fetch];
            scheme.get_first_input_lane(id.client, &header.window)
        };
        let expansion = Expansion::new(plan, long_inputs, config).map(|expansion| {
            let get_first_lane = |tile: &SelectorTile| expansion.get_first_lane(tile.input, tile.index);
            let spreads = plan_spreads(plan, &expansion.list_outputs(), expansion.output_lanes, get_first_lane);
            (expansion, spreads)
        });
        Self {
            layout: Layout::new([0, 0, scheme.input_lanes], scheme.input_lanes, scheme.get_input_degree()),
            fetches,
            expansion,
            short_spreads: plan_spreads(plan, &short_inputs, scheme.input_lanes, get_input_lane),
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
struct SelectorTile {
    /// The index of the fetch in the plan.
    fetch: usize,
    batch: usize,
    first_poll: usize,
    /// The index of the fetch in the source.
    input: usize,
    /// The index of the tile in its selector.
    index: usize,
    /// The tiles of that selector.
    count: usize,
}

/// Returns the requests for `inputs`, each of which is the index of a fetch in the source and in `plan`.
fn plan_spreads(
    plan: &PollPlan,
    inputs: &[(usize, usize)],
    source_lanes: usize,
    get_first_source_lane: impl Fn(&SelectorTile) -> usize,
) -> Vec<Spread> {
    let mut tiles_by_lanes: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for &(input, fetch) in inputs {
        let planned = &plan.fetches[fetch];
        let count = planned.get_selector_length().div_ceil(source_lanes);
        for (batch, PollBatch { polls, lanes, .. }) in
            planned.scheme.list_batches(plan.get_width(planned)).into_iter().enumerate()
        {
            for index in 0..count {
                let tile = SelectorTile { fetch, batch, first_poll: polls.start, input, index, count };
                tiles_by_lanes.entry((lanes.start, lanes.len(), get_first_source_lane(&tile))).or_default().push(tile);
            }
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
    /// Returns the layout of the source, which has the packing of `layout`.
    fn get_source_layout(&self, layout: Layout) -> Layout {
        Layout { plane_count: self.tiles.len(), row_count: self.lanes, first_lane: self.first_source_lane, ..layout }
    }

    /// `get_share(source, tile, poll)` returns this server's share, which has the packing of `layout`.
    fn arrange_source<T>(
        &self,
        layout: Layout,
        source: Shared<T>,
        get_share: impl Fn(&T, &SelectorTile, usize) -> Fp,
    ) -> Transposition {
        let source = source.map(|source| {
            Tensor::from_fn(self.get_source_layout(layout), |_, plane, lane| {
                get_share(&source, &self.tiles[plane], self.tiles[plane].first_poll + lane / self.stripe_lanes)
            })
        });
        Transposition { source, first_lane: self.first_lane, lanes: self.lanes }
    }

    fn store_result(&self, result: Shared, selectors: &mut [Vec<Vec<Fp>>]) {
        let Some(result) = result.into_held() else { return };
        for (plane, tile) in self.tiles.iter().enumerate() {
            let batches = &mut selectors[tile.fetch];
            batches.resize(batches.len().max(tile.batch + 1), Vec::new());
            let (selector, elements) = (&mut batches[tile.batch], result.get_plane(0, plane));
            selector.resize(tile.count * elements.len(), Fp::ZERO);
            selector[tile.index * elements.len()..][..elements.len()].copy_from_slice(elements);
        }
    }
}
