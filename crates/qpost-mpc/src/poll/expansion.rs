//! The selectors of long windows, which servers compute from two digits each.
//!
//! A first layer gives each fetch its own lane, in which servers multiply its digits. A second layer checks the
//! products, and packs them as a client would have packed the whole selector.

use std::cmp::Reverse;

use qpost_field::Fp;
use qpost_protocol::parameters::{COLUMN_COUNT, get_dealer_quorum, get_degree, get_expansion_lanes};
use qpost_protocol::poll::LONG_POLL_ELEMENTS;
use qpost_protocol::selector::multiply_digits;

use super::merging::Transposition;
use super::plan::PollPlan;
use crate::layer::{Request, Shared};
use crate::{Layout, SessionConfig, Tensor, balance_lanes};

/// The tiles of the products alternate between this many requests, whose disjoint lane points allow merging.
pub(super) const PRODUCT_REQUEST_COUNT: usize = 2;

/// The long fetches of one input group.
pub(super) struct Expansion {
    /// The index of each fetch in its group and in the plan, longest first, so that a tile has similar lengths.
    inputs: Vec<(usize, usize)>,
    /// The fetches of one tile.
    lanes: usize,
    input_lanes: usize,
    /// The selector elements of one tile of the products.
    pub output_lanes: usize,
    /// For each tile of the products, its tile of fetches and its tile of selector elements.
    tiles: Vec<[usize; 2]>,
}

impl Expansion {
    /// Returns `None` if `inputs` is empty.
    pub fn new(plan: &PollPlan, mut inputs: Vec<(usize, usize)>, config: &SessionConfig) -> Option<Self> {
        let get_length = |&(_, fetch): &(usize, usize)| plan.fetches[fetch].get_selector_length();
        inputs.sort_by_key(|input| Reverse(get_length(input)));
        let scheme = plan.fetches[inputs.first()?.1].scheme;
        let max_lanes = get_expansion_lanes(config.member_count, config.participants.len(), config.threshold);
        // With all lanes, a layer's check needs more shares than remain if `threshold` receivers withhold theirs.
        let output_lanes = scheme.get_long_lanes().div_ceil(if config.is_robust { 2 } else { 1 });
        let (lanes, mut tiles) = (balance_lanes(inputs.len(), max_lanes), Vec::new());
        for (fetch_tile, inputs) in inputs.chunks(lanes).enumerate() {
            tiles.extend((0..get_length(&inputs[0]).div_ceil(output_lanes)).map(|index| [fetch_tile, index]));
        }
        Some(Self { inputs, lanes, input_lanes: scheme.input_lanes, output_lanes, tiles })
    }

    /// Returns the transposition to `[input row, digit element; fetch]` from the group's `shares`, which have the packing of `layout`.
    pub fn arrange_digits(&self, layout: Layout, shares: &Shared<Vec<&[Fp]>>) -> Transposition {
        let plane_count = (COLUMN_COUNT * LONG_POLL_ELEMENTS).div_ceil(self.input_lanes);
        let layout = Layout { plane_count, row_count: self.inputs.len(), ..layout };
        let arrange_shares =
            |shares: &Vec<&[Fp]>| Tensor::from_fn(layout, |_, row, index| shares[self.inputs[index].0][row]);
        Transposition { source: shares.as_ref().map(arrange_shares), first_lane: 0, lanes: self.lanes }
    }

    /// Requests `[tile and poll, fetch; selector element]`.
    pub fn request_products(&self, digits: &Shared) -> [Request; PRODUCT_REQUEST_COUNT] {
        let Layout { plane_count, row_count, degree, .. } = digits.get_layout();
        std::array::from_fn(|request_index| {
            let tiles = Vec::from_iter(self.tiles.iter().skip(request_index).step_by(PRODUCT_REQUEST_COUNT));
            let layout =
                Layout::new([tiles.len() * COLUMN_COUNT, self.output_lanes, self.lanes], self.lanes, 2 * degree);
            let products = digits.as_ref().map(|digits| {
                Tensor::from_fn(layout, |_, plane, row| {
                    let ([fetch_tile, element_tile], poll) = (tiles[plane / COLUMN_COUNT], plane % COLUMN_COUNT);
                    let digits =
                        &digits.get_shares()[fetch_tile * plane_count * row_count + poll * LONG_POLL_ELEMENTS..];
                    // The scan ignores the elements by which the last tile exceeds a selector.
                    multiply_digits(&digits[..LONG_POLL_ELEMENTS], element_tile * self.output_lanes + row)
                })
            });
            Request::transpose(products, self.output_lanes).with_first_lane(request_index * self.output_lanes)
        })
    }

    /// Returns the servers that must hold the digits, so that their products can be checked.
    pub fn count_required_holders(&self, threshold: usize) -> usize {
        get_dealer_quorum(threshold, 2 * get_degree(threshold, self.lanes))
    }

    /// Returns the index of each fetch in the products and in the plan.
    pub fn list_outputs(&self) -> Vec<(usize, usize)> {
        self.inputs.iter().map(|&(_, fetch)| fetch).enumerate().collect()
    }

    fn find_tile(&self, output: usize, element_tile: usize) -> usize {
        self.tiles.partition_point(|&tile| tile < [output / self.lanes, element_tile])
    }

    /// Returns the index of the first lane point of [`Self::get_product`].
    pub fn get_first_lane(&self, output: usize, element_tile: usize) -> usize {
        self.find_tile(output, element_tile) % PRODUCT_REQUEST_COUNT * self.output_lanes
    }

    /// Returns the share of one tile of the selector of `poll`, in the fetch with the index `output` in `products`.
    pub fn get_product(&self, products: &[&Tensor], output: usize, element_tile: usize, poll: usize) -> Fp {
        let tile = self.find_tile(output, element_tile);
        let plane = tile / PRODUCT_REQUEST_COUNT * COLUMN_COUNT + poll;
        products[tile % PRODUCT_REQUEST_COUNT].get_share(0, plane, output % self.lanes)
    }
}
