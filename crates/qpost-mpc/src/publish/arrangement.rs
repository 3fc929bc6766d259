//! The lanes in which a delivery computes the mailboxes.
//!
//! The identifiers form a *grid*, indexed by the two digits of an address. One sharing holds a rectangle of `high_lanes` by
//! `low_lanes` mailboxes. Each digit is then replicated across one side of the rectangle only, instead of across all lanes.
//!
//! If few identifiers of the grid have a mailbox, a *list* is cheaper. Its rectangles have one lane for each of `high_lanes`
//! consecutive mailboxes, and each needs its own replication of both digits.

use qpost_protocol::cell::split_address;
use qpost_protocol::mailbox::MAILBOX_ELEMENTS;
use qpost_protocol::parameters::{CellLayout, get_dealer_quorum, get_degree};

use super::MailboxLayout;
use crate::coin::CHALLENGE_COUNT;
use crate::layer::get_spare_count;
use crate::{Lanes, Layout, balance_lanes};

/// What the choice of a [`Delivery`] depends on.
#[derive(Clone, Copy)]
pub(crate) struct DeliveryInputs {
    /// The number of mailboxes.
    pub client_count: usize,
    /// Their identifiers are below it.
    pub id_end: usize,
    /// The layout of the high digit.
    pub digits: Layout,
    /// The layout of the previous mailboxes, if they are reshared.
    pub previous: Option<MailboxLayout>,
    /// Whether the digits have adjacent lanes, and are dealt without syndromes.
    pub allows_merging: bool,
}

/// The arrangement of the mailboxes in rectangles, `[rectangle, e; lane]`.
#[derive(Clone, Copy)]
pub(crate) struct Delivery {
    /// The number of sides along the high digit and along the low digit. Each rectangle of a list has one of each.
    side_counts: (usize, usize),
    pub(super) high_lanes: usize,
    pub(super) low_lanes: usize,
    pub is_list: bool,
    /// Whether both digits are dealt as [one sharing](super::merging).
    pub is_merged: bool,
}

impl DeliveryInputs {
    fn get_threshold(&self) -> usize {
        self.digits.degree + 1 - self.digits.lanes
    }

    /// Returns the sharings that all dealers together deal for the mailboxes in the arrangement `delivery`.
    fn count_dealings(&self, delivery: &Delivery, lanes: Lanes) -> usize {
        let (Self { digits, previous, .. }, threshold) = (*self, self.get_threshold());
        let ((high_count, low_count), spare_count) = (delivery.side_counts, get_spare_count(5 * threshold));
        let (side_count, digit_degree) = match delivery.is_merged {
            true => (high_count.max(low_count), digits.degree + digits.lanes),
            false => (high_count + low_count, digits.degree),
        };
        let (row_count, degree) = previous.map_or((0, 0), |layout| (layout.get_row_count(), layout.degree));
        let address_count =
            side_count * digits.row_count * digits.get_tile_count() + delivery.count_rectangles() * row_count;
        let product_degree = 2 * get_degree(threshold, delivery.get_lanes());
        // The equation of a list has one term for each high digit, instead of one for all.
        let term_count = if delivery.is_list { self.client_count.min(self.id_end.isqrt() + 1) } else { 0 };
        let equation_count =
            2 * CHALLENGE_COUNT * digits.get_tile_count() * (term_count * digits.row_count).div_ceil(lanes.check);
        address_count * (digit_degree.max(degree) + 1 + spare_count)
            + delivery.count_result_sharings(lanes) * (product_degree + 1 + spare_count)
            + equation_count * get_dealer_quorum(threshold, digits.degree + digits.lanes)
    }
}

impl Delivery {
    /// Returns the arrangement with the fewest bytes.
    pub fn choose(inputs: DeliveryInputs, lanes: Lanes) -> Self {
        let (DeliveryInputs { client_count, id_end, digits, .. }, threshold) = (inputs, inputs.get_threshold());
        let CellLayout { high_digit_base, low_digit_base } = CellLayout::from_capacity(id_end);
        let create_grid = |high_limit: usize, is_merged| {
            let high_lanes = balance_lanes(high_digit_base, high_limit);
            let low_lanes = balance_lanes(low_digit_base, lanes.product / high_lanes);
            let side_counts = (high_digit_base.div_ceil(high_lanes), low_digit_base.div_ceil(low_lanes));
            Self { side_counts, high_lanes, low_lanes, is_list: false, is_merged }
        };
        // The test of a merged reshare must need no more dealers than a product does.
        let can_merge = inputs.allows_merging
            && get_dealer_quorum(threshold, digits.degree + digits.lanes) <= lanes.get_product_quorum(threshold);
        let count_dealings = |candidate: &Self| inputs.count_dealings(candidate, lanes);
        let grids = (1..=lanes.product).flat_map(|limit| [false, can_merge].map(|each| create_grid(limit, each)));
        let grid = grids.min_by_key(count_dealings).unwrap_or(create_grid(1, false));

        let high_lanes = balance_lanes(client_count, lanes.product);
        let count = client_count.div_ceil(high_lanes);
        // Locating a wrong dealer reshares every term of a list. That must fit the limits that the grid sets for a message.
        let location_count =
            2 * CHALLENGE_COUNT * (count * digits.row_count * digits.column_count).div_ceil(lanes.check);
        let lists = [false, can_merge]
            .map(|is_merged| Self { side_counts: (count, count), high_lanes, low_lanes: 1, is_list: true, is_merged })
            .into_iter()
            .filter(|_| client_count < id_end && location_count <= grid.count_result_sharings(lanes));
        std::iter::once(grid).chain(lists).min_by_key(count_dealings).unwrap_or(grid)
    }

    pub fn get_lanes(&self) -> usize {
        self.high_lanes * self.low_lanes
    }

    /// Returns the number of sides along the high digit and along the low digit.
    pub fn get_side_counts(&self) -> (usize, usize) {
        self.side_counts
    }

    pub fn count_rectangles(&self) -> usize {
        let (high_count, low_count) = self.side_counts;
        if self.is_list { high_count } else { high_count * low_count }
    }

    fn count_result_sharings(&self, lanes: Lanes) -> usize {
        self.count_rectangles() * MAILBOX_ELEMENTS.div_ceil(lanes.mailbox)
    }

    /// Returns the rectangle and the lane of the mailbox with `index` among the ascending `ids`.
    pub(super) fn locate_mailbox(&self, ids: &[usize], index: usize) -> (usize, usize) {
        if self.is_list {
            return (index / self.high_lanes, index % self.high_lanes);
        }
        let (high_digit, low_digit) = split_address(ids[index]);
        let rectangle = high_digit / self.high_lanes * self.side_counts.1 + low_digit / self.low_lanes;
        (rectangle, high_digit % self.high_lanes * self.low_lanes + low_digit % self.low_lanes)
    }

    /// Returns the elements of the high and of the low digit that `lane` of their `side` has, if the mailboxes have `ids`.
    pub(super) fn find_digits(&self, ids: &[usize], side: usize, lane: usize) -> Option<[usize; 2]> {
        match self.is_list {
            true => ids.get(side * self.high_lanes + lane).map(|&id| split_address(id).into()),
            false => {
                Some([side * self.high_lanes + lane / self.low_lanes, side * self.low_lanes + lane % self.low_lanes])
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn choose_delivery(ids: &[usize], max_lanes: usize) -> Delivery {
        let (client_count, id_end) = (ids.len(), ids[ids.len() - 1] + 1);
        let digits = Layout::new([1, client_count.isqrt() + 1, client_count.isqrt()], max_lanes, 2 * max_lanes);
        let lanes = Lanes { product: max_lanes, check: max_lanes.div_ceil(2), body: max_lanes, mailbox: max_lanes };
        Delivery::choose(DeliveryInputs { client_count, id_end, digits, previous: None, allows_merging: true }, lanes)
    }

    #[test]
    fn every_mailbox_has_its_own_lane_with_the_digits_of_its_identifier() {
        for (id_end, step) in
            [1, 2, 17, 300, 5000].into_iter().flat_map(|id_end| [1, 2, 199].map(|step| (id_end, step)))
        {
            for max_lanes in [1, 2, 9, 75] {
                let ids = Vec::from_iter((0..id_end).step_by(step));
                let (delivery, mut locations) = (choose_delivery(&ids, max_lanes), BTreeSet::new());
                assert!(delivery.get_lanes() <= max_lanes);
                for (index, &id) in ids.iter().enumerate() {
                    let (rectangle, lane) = delivery.locate_mailbox(&ids, index);
                    assert!(rectangle < delivery.count_rectangles() && lane < delivery.get_lanes());
                    assert!(locations.insert((rectangle, lane)));
                    let low_count = delivery.side_counts.1;
                    let sides =
                        if delivery.is_list { [rectangle; 2] } else { [rectangle / low_count, rectangle % low_count] };
                    let digits = [0, 1].map(|digit| delivery.find_digits(&ids, sides[digit], lane).unwrap()[digit]);
                    assert_eq!(split_address(id), digits.into());
                }
            }
        }
    }

    #[test]
    fn only_sparse_identifiers_get_a_list() {
        for (step, expected) in [(1, false), (2, false), (10, true), (200, true)] {
            let ids = Vec::from_iter((0..5000).step_by(step));
            assert_eq!([1, 9, 75].map(|lanes| choose_delivery(&ids, lanes).is_list), [expected; 3], "step is {step}");
        }
    }
}
