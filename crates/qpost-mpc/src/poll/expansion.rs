//! The selectors of long windows, which servers compute from two digits each.
//!
//! A first layer gives each fetch its own lane, in which servers multiply its digits. A second layer checks the
//! products, and packs them as a client would have packed the whole selector.

use std::cmp::Reverse;

use qpost_field::Fp;
use qpost_protocol::parameters::{FETCH_CELLS, get_lanes};
use qpost_protocol::poll::{FetchScheme, LONG_POLL_ELEMENTS};
use qpost_protocol::window::multiply_digits;

use super::inputs::Transposition;
use super::plan::PollPlan;
use super::selectors::SelectorTile;
use crate::layer::{Request, Shared};
use crate::{Layout, SessionConfig, Tensor, balance_lanes};

/// Returns the most long fetches in one sharing. Their product needs at most 75% of the key holders, and 90% of the
/// participants.
pub fn get_expansion_lanes(scheme: &FetchScheme, participant_count: usize) -> usize {
    get_lanes(participant_count.min(scheme.holder_count * 5 / 6), scheme.threshold)
}

/// The long fetches of one input group.
pub(super) struct Expansion {
    /// The index of each fetch in its group and in the plan, longest first, so that a tile has similar lengths.
    inputs: Vec<(usize, usize)>,
    /// The fetches of one tile.
    lanes: usize,
    input_lanes: usize,
    /// For each plane of the products, its tile of fetches, its tile of selector elements and its poll.
    planes: Vec<[usize; 3]>,
}

impl Expansion {
    /// Returns `None` if `inputs` is empty.
    pub fn new(plan: &PollPlan, mut inputs: Vec<(usize, usize)>, config: &SessionConfig) -> Option<Self> {
        let get_length = |&(_, fetch): &(usize, usize)| plan.fetches[fetch].get_selector_length();
        inputs.sort_by_key(|input| Reverse(get_length(input)));
        let scheme = plan.fetches[inputs.first()?.1].scheme;
        let max_lanes =
            get_expansion_lanes(&FetchScheme { threshold: config.threshold, ..scheme }, config.participants.len());
        let (lanes, mut planes) = (balance_lanes(inputs.len(), max_lanes), Vec::new());
        for (fetch_tile, inputs) in inputs.chunks(lanes).enumerate() {
            for element_tile in 0..get_length(&inputs[0]).div_ceil(scheme.input_lanes) {
                planes.extend((0..FETCH_CELLS).map(|poll| [fetch_tile, element_tile, poll]));
            }
        }
        Some(Self { inputs, lanes, input_lanes: scheme.input_lanes, planes })
    }

    /// Returns the transposition to `[input row, digit element; fetch]` from the group's `shares`, which have the packing of `layout`.
    pub fn arrange_digits(&self, layout: Layout, shares: &Shared<Vec<&[Fp]>>) -> Transposition {
        let plane_count = (FETCH_CELLS * LONG_POLL_ELEMENTS).div_ceil(self.input_lanes);
        let layout = Layout { plane_count, row_count: self.inputs.len(), ..layout };
        let arrange_shares =
            |shares: &Vec<&[Fp]>| Tensor::from_fn(layout, |_, row, index| shares[self.inputs[index].0][row]);
        Transposition { source: shares.as_ref().map(arrange_shares), first_lane: 0, lanes: self.lanes }
    }

    /// Requests `[plane, fetch; selector element]`.
    pub fn request_products(&self, digits: &Shared) -> Request {
        let Layout { plane_count, row_count, degree, .. } = digits.get_layout();
        let layout = Layout::new([self.planes.len(), self.input_lanes, self.lanes], self.lanes, 2 * degree);
        let products = digits.as_ref().map(|digits| {
            Tensor::from_fn(layout, |_, plane, row| {
                let [fetch_tile, element_tile, poll] = self.planes[plane];
                let digits = &digits.get_shares()[fetch_tile * plane_count * row_count + poll * LONG_POLL_ELEMENTS..];
                // The scan ignores the elements by which the last tile exceeds a selector.
                multiply_digits(&digits[..LONG_POLL_ELEMENTS], element_tile * self.input_lanes + row)
            })
        });
        Request::transpose(products, self.input_lanes)
    }

    /// Returns the index of each fetch in the products and in the plan.
    pub fn list_outputs(&self) -> Vec<(usize, usize)> {
        self.inputs.iter().map(|&(_, fetch)| fetch).enumerate().collect()
    }

    /// Returns the share of one tile of the selector of `poll`.
    pub fn get_product(&self, products: &Tensor, tile: &SelectorTile, poll: usize) -> Fp {
        let plane = self.planes.partition_point(|&plane| plane < [tile.input / self.lanes, tile.index, poll]);
        products.get_share(0, plane, tile.input % self.lanes)
    }
}
