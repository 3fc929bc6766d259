//! Delivery: adds the powers of each cell's locators, weighted by its position, to its recipient's mailbox.
//!
//! The mailboxes form a grid, indexed by the two digits of an address. One sharing holds a rectangle of
//! `high_lanes` by `low_lanes` mailboxes. Each digit is then replicated across one side of the rectangle
//! only, instead of across all lanes.

use std::ops::Range;

use qpost_field::{Fp, Prf};
use qpost_protocol::ServerSet;
use qpost_protocol::cell::{combine_digits, split_address};
use qpost_protocol::mailbox::{MAILBOX_ELEMENTS, SumSet};
use qpost_protocol::parameters::CellLayout;

use super::{MailboxLayout, MailboxShares};
use crate::coin::draw_challenges;
use crate::layer::Shared;
use crate::products::weights::{combine_planes, create_unit_weights, gather_weights, multiply_pairs};
use crate::products::{Equation, Factors, LeftFactor, PowerFamily, evaluate_polynomials};
use crate::{Lanes, Layout, Tensor, balance_lanes};

/// The mailboxes of the latest commit.
pub struct PreviousMailboxes {
    /// The layout in the ledger.
    pub layout: MailboxLayout,
    /// The servers that may hold shares.
    pub holders: ServerSet,
    /// This server's shares. They are ignored unless they have `layout`.
    pub shares: Option<MailboxShares>,
}

/// The previous mailboxes in the arrangement of a [`Delivery`].
pub(super) struct PreviousSums {
    /// `[rectangle, lane; e]`.
    pub shares: Shared,
    /// The index in a mailbox of each e.
    indices: Range<usize>,
}

impl PreviousSums {
    /// Adds the missing sums to `transposed`, `[rectangle, e; lane]`. They are zero.
    pub fn pad_sums(&self, transposed: &Tensor) -> Tensor {
        let mut sums = Tensor::zeros(Layout { row_count: MAILBOX_ELEMENTS, ..transposed.get_layout() });
        sums.write_block(0, self.indices.start, transposed);
        sums
    }
}

/// The addresses of the cells.
pub(crate) struct Addresses {
    /// `[digit, b; i]`: the elements of the high digit times the cell's position, and then those of the low digit.
    pub digits: Shared,
    /// The elements of the high digit.
    pub high_digit_base: usize,
    /// The sums of a mailbox, with the locator of each (b, i).
    pub families: Vec<PowerFamily>,
}

/// The arrangement of the mailboxes in rectangles, `[rectangle, e; lane]`.
#[derive(Clone, Copy)]
pub(crate) struct Delivery {
    client_count: usize,
    high_lanes: usize,
    low_lanes: usize,
}

impl Delivery {
    /// Returns the arrangement with the fewest bytes, for addresses of layout `digits`.
    pub fn choose(client_count: usize, digits: Layout, lanes: Lanes) -> Self {
        let sharing_count = digits.row_count * digits.get_tile_count();
        let Lanes { product: max_lanes, mailbox: mailbox_lanes, .. } = lanes;
        let CellLayout { high_digit_base: high_base, low_digit_base } = CellLayout::from_capacity(client_count);
        let create_candidate = |high_limit: usize| {
            let high_lanes = balance_lanes(high_base, high_limit);
            let low_lanes = balance_lanes(low_digit_base, max_lanes / high_lanes);
            Self { client_count, high_lanes, low_lanes }
        };
        let count_sharings = |candidate: &Self| {
            let (high_count, low_count) = candidate.get_rectangle_counts();
            // The mailboxes are reshared linearly and then as a product, which has twice the dealers.
            high_count * low_count * 3 * MAILBOX_ELEMENTS.div_ceil(mailbox_lanes)
                + (high_count + low_count) * sharing_count
        };
        (1..=max_lanes).map(create_candidate).min_by_key(count_sharings).unwrap_or(create_candidate(1))
    }

    pub fn get_lanes(&self) -> usize {
        self.high_lanes * self.low_lanes
    }

    /// Returns the number of rectangles along the high digit and along the low digit.
    pub fn get_rectangle_counts(&self) -> (usize, usize) {
        let CellLayout { high_digit_base, low_digit_base } = CellLayout::from_capacity(self.client_count);
        (high_digit_base.div_ceil(self.high_lanes), low_digit_base.div_ceil(self.low_lanes))
    }

    /// Returns the client whose mailbox is in `lane` of `rectangle`, which may exceed `client_count`.
    fn get_client(&self, rectangle: usize, lane: usize) -> usize {
        let (_, low_count) = self.get_rectangle_counts();
        let high_digit = rectangle / low_count * self.high_lanes + lane / self.low_lanes;
        let low_digit = rectangle % low_count * self.low_lanes + lane % self.low_lanes;
        combine_digits(high_digit, low_digit)
    }

    /// Returns the rectangle and the lane of the mailbox of `client`.
    fn locate_client(&self, client: usize) -> (usize, usize) {
        let (_, low_count) = self.get_rectangle_counts();
        let (high_digit, low_digit) = split_address(client);
        let rectangle = high_digit / self.high_lanes * low_count + low_digit / self.low_lanes;
        (rectangle, high_digit % self.high_lanes * self.low_lanes + low_digit % self.low_lanes)
    }

    pub(super) fn arrange_previous(
        &self,
        PreviousMailboxes { layout, holders, shares }: PreviousMailboxes,
    ) -> PreviousSums {
        let indices = layout.sum_set.get_indices();
        let (high_count, low_count) = self.get_rectangle_counts();
        let source_layout =
            Layout::new([high_count * low_count, self.get_lanes(), indices.len()], layout.lanes, layout.degree);
        let source = shares.filter(|shares| shares.get_layout() == layout).map(|shares| {
            Tensor::from_fn(source_layout, |tile, rectangle, lane| {
                let share = shares.get_share_at(self.get_client(rectangle, lane)).get(tile);
                share.copied().unwrap_or_default()
            })
        });
        PreviousSums { shares: Shared::new(source_layout, holders, source), indices }
    }

    /// Turns `addresses` into `[(side, b), lane; i]`. There is one side for each range of `high_lanes` high digits, then
    /// one for each range of `low_lanes` low digits.
    pub fn arrange_digits(&self, Addresses { digits, high_digit_base, .. }: &Addresses) -> Shared {
        let (high_count, low_count) = self.get_rectangle_counts();
        let Layout { plane_count, row_count: block_count, .. } = digits.get_layout();
        let get_source = |plane: usize, lane: usize| {
            let side = plane / block_count;
            let digit = match side.checked_sub(high_count) {
                None => (0..*high_digit_base).nth(side * self.high_lanes + lane / self.low_lanes),
                Some(side) => (*high_digit_base..plane_count).nth(side * self.low_lanes + lane % self.low_lanes),
            };
            Some((digit?, plane % block_count))
        };
        digits
            .as_ref()
            .map(|digits| digits.gather_rows((high_count + low_count) * block_count, self.get_lanes(), get_source))
    }

    /// Returns the factors of `previous` plus the new power sums, `[rectangle, e; lane]`. `digits` is
    /// `[(side, b), i; lane]`.
    pub fn factor_mailboxes(&self, digits: Tensor, families: Vec<PowerFamily>, previous: Option<Tensor>) -> Factors {
        let (high_count, low_count) = self.get_rectangle_counts();
        let sides = digits.reshape_planes(high_count + low_count);
        let [tensor, right] =
            [0..high_count, high_count..high_count + low_count].map(|range| sides.slice_planes(range));
        Factors::new(LeftFactor::Powers { tensor, families, row_count: MAILBOX_ELEMENTS }, right).with_addend(previous)
    }

    /// Returns the equation that `mailboxes` are `previous`, both `[rectangle, lane; e]`, plus the cells of `addresses`.
    ///
    /// A mailbox's weight is the product of one for each digit, and those of e are the coefficients of one polynomial per
    /// family. A cell thus adds the product of its two weighted digits and of the sum of those at its locators. The slots
    /// are in the lanes here, so that inner product is `lanes` times shorter than the one of the factors.
    pub(super) fn build_equation(
        &self,
        addresses: &Addresses,
        (previous, mailboxes): (Option<&PreviousSums>, &Shared),
        own_point: Fp,
        stream: &mut Prf,
    ) -> Equation {
        let (high_count, low_count) = self.get_rectangle_counts();
        let [high_sides, high_lanes, low_sides, low_lanes, exponents] =
            &[high_count, self.high_lanes, low_count, self.low_lanes, MAILBOX_ELEMENTS]
                .map(|count| draw_challenges(stream, count));
        let weights = [&multiply_pairs(high_sides, low_sides), &multiply_pairs(high_lanes, low_lanes), exponents];
        let mut equation = Equation::default();
        equation.subtract_sum(mailboxes, weights);
        if let Some(PreviousSums { shares, indices }) = previous {
            let exponents = gather_weights(exponents, indices.len(), |index| Some(indices.start + index));
            equation.add_sum(shares, [weights[0], weights[1], &exponents]);
        }

        let &Addresses { ref digits, high_digit_base, ref families } = addresses;
        let layout @ Layout { plane_count, column_count, lanes, .. } = digits.get_layout();
        let values = evaluate_polynomials(exponents, families);
        let values = Tensor::from_public_values(
            Layout { plane_count: values.row_count(), degree: lanes - 1, ..layout },
            own_point,
            |challenge, block, index| values[(challenge, block * column_count + index)],
        );
        let digit_weights = [
            gather_weights(&multiply_pairs(high_sides, high_lanes), plane_count, |plane| {
                (0..high_digit_base).nth(plane)
            }),
            gather_weights(&multiply_pairs(low_sides, low_lanes), plane_count, |plane| {
                plane.checked_sub(high_digit_base)
            }),
        ];
        let factors = digits.as_ref().map(|digits| {
            let [high, low] = digit_weights.map(|weights| combine_planes(digits, &weights));
            [high.multiply_elements(&values), low]
        });
        equation.add_product(factors, create_unit_weights(column_count));
        equation
    }

    /// Returns the layout of the mailboxes whose tensor has `layout`.
    pub fn get_mailbox_layout(&self, Layout { lanes, degree, .. }: Layout) -> MailboxLayout {
        MailboxLayout { client_count: self.client_count, lanes, degree, sum_set: SumSet::All }
    }

    /// Orders `mailboxes`, `[rectangle, lane; e]`, by client.
    pub fn extract_mailboxes(&self, mailboxes: &Tensor) -> MailboxShares {
        MailboxShares::from_fn(self.get_mailbox_layout(mailboxes.get_layout()), |client, row| {
            let (rectangle, lane) = self.locate_client(client);
            mailboxes.get_share(row, rectangle, lane)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_client_has_its_own_lane() {
        for (client_count, max_lanes) in
            [1, 2, 17, 300, 5000].into_iter().flat_map(|count| [1, 2, 9, 75].map(|lanes| (count, lanes)))
        {
            let delivery = Delivery::choose(
                client_count,
                Layout::new([1, 256, 1], 1, 1),
                Lanes { product: max_lanes, check: 1, body: max_lanes, mailbox: max_lanes },
            );
            let (high_count, low_count) = delivery.get_rectangle_counts();
            assert!(delivery.get_lanes() <= max_lanes);
            for client in 0..client_count {
                let (rectangle, lane) = delivery.locate_client(client);
                assert!(rectangle < high_count * low_count && lane < delivery.get_lanes());
                assert_eq!(delivery.get_client(rectangle, lane), client);
            }
        }
    }
}
