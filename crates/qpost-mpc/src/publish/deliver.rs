//! Delivery: adds the powers of each cell's locators, weighted by its position, to its recipient's mailbox.
//!
//! The mailboxes form a grid, indexed by the two digits of an address. One sharing holds a rectangle of
//! `high_lanes` by `low_lanes` mailboxes. Each digit is then replicated across one side of the rectangle
//! only, instead of across all lanes.

use std::ops::Range;

use qpost_field::{Fp, Prf, add_scaled};
use qpost_protocol::ServerSet;
use qpost_protocol::cell::{combine_digits, split_address};
use qpost_protocol::mailbox::{MAILBOX_ELEMENTS, SumSet};
use qpost_protocol::parameters::{CellLayout, get_dealer_quorum, get_degree};

use super::merging::{get_merged_layout, merge_tensors, split_transposition};
use super::{MailboxLayout, MailboxShares};
use crate::coin::draw_challenges;
use crate::layer::{Request, Shared, get_spare_count, take_array};
use crate::products::weights::{combine_planes, create_unit_weights, gather_weights, multiply_pairs};
use crate::products::{Equation, Factors, LeftFactor, PowerFamily, ProductChecks, evaluate_polynomials};
use crate::{Channel, Lanes, Layout, MpcError, Session, Step, Tensor, balance_lanes};

/// The mailboxes of the latest commit.
pub struct PreviousMailboxes {
    /// The layout in the ledger.
    pub layout: MailboxLayout,
    /// The servers that may hold shares.
    pub holders: ServerSet,
    /// This server's shares. They are ignored unless they have `layout`.
    pub shares: Option<MailboxShares>,
}

impl PreviousMailboxes {
    /// Returns this server's shares, if they have the layout.
    pub(super) fn find_shares(&self) -> Option<&MailboxShares> {
        self.shares.as_ref().filter(|shares| shares.get_layout() == self.layout)
    }
}

/// The previous total or partition in the arrangement of a [`Delivery`].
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
    /// Each `[element, b; i]`: the high digit times the cell's position, and the low digit.
    pub digits: [Shared; 2],
    /// The sums of a mailbox, with the locator of each (b, i).
    pub families: Vec<PowerFamily>,
}

/// What the choice of a [`Delivery`] depends on.
#[derive(Clone, Copy)]
pub(crate) struct DeliveryInputs {
    pub client_count: usize,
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
    client_count: usize,
    high_lanes: usize,
    low_lanes: usize,
    /// Whether both digits are dealt as [one sharing](super::merging).
    pub is_merged: bool,
}

impl Delivery {
    /// Returns the arrangement with the fewest bytes.
    pub fn choose(
        DeliveryInputs { client_count, digits, previous, allows_merging }: DeliveryInputs,
        lanes: Lanes,
    ) -> Self {
        let (threshold, sharing_count) = (digits.degree + 1 - digits.lanes, digits.row_count * digits.get_tile_count());
        let CellLayout { high_digit_base: high_base, low_digit_base } = CellLayout::from_capacity(client_count);
        let create_candidate = |high_limit: usize, is_merged| {
            let high_lanes = balance_lanes(high_base, high_limit);
            let low_lanes = balance_lanes(low_digit_base, lanes.product / high_lanes);
            Self { client_count, high_lanes, low_lanes, is_merged }
        };
        let count_dealings = |candidate: &Self| {
            let ((high_count, low_count), spare_count) =
                (candidate.get_rectangle_counts(), get_spare_count(5 * threshold));
            let (side_count, digit_degree) = match candidate.is_merged {
                true => (high_count.max(low_count), digits.degree + digits.lanes),
                false => (high_count + low_count, digits.degree),
            };
            let (row_count, degree) = previous.map_or((0, 0), |layout| (layout.get_row_count(), layout.degree));
            let product_degree = 2 * get_degree(threshold, candidate.get_lanes());
            (side_count * sharing_count + high_count * low_count * row_count)
                * (digit_degree.max(degree) + 1 + spare_count)
                + high_count * low_count * MAILBOX_ELEMENTS.div_ceil(lanes.mailbox) * (product_degree + 1 + spare_count)
        };
        // The test of a merged reshare must need no more dealers than a product does.
        let can_merge = allows_merging
            && get_dealer_quorum(threshold, digits.degree + digits.lanes) <= lanes.get_product_quorum(threshold);
        let candidates =
            (1..=lanes.product).flat_map(|limit| [false, can_merge].map(|each| create_candidate(limit, each)));
        candidates.min_by_key(count_dealings).unwrap_or(create_candidate(1, false))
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

    fn count_rectangles(&self) -> usize {
        let (high_count, low_count) = self.get_rectangle_counts();
        high_count * low_count
    }

    pub(super) fn arrange_previous(&self, previous: &PreviousMailboxes) -> PreviousSums {
        let MailboxLayout { lanes, degree, sum_set, .. } = previous.layout;
        let indices = sum_set.get_indices();
        let layout = Layout::new([self.count_rectangles(), self.get_lanes(), indices.len()], lanes, degree);
        let source = previous.find_shares().map(|shares| {
            Tensor::from_fn(layout, |tile, rectangle, lane| {
                shares.get_share_at(self.get_client(rectangle, lane)).get(tile).copied().unwrap_or_default()
            })
        });
        PreviousSums { shares: Shared::new(layout, previous.holders.clone(), source), indices }
    }

    /// Turns each of `digits` into `[(side, b), lane; i]`. A side is a range of `high_lanes` high digits, or of `low_lanes` low ones.
    fn arrange_digits(&self, [high, low]: &[Shared; 2]) -> [Shared; 2] {
        let (high_count, low_count) = self.get_rectangle_counts();
        let sides = [(high, high_count, self.high_lanes, self.low_lanes), (low, low_count, self.low_lanes, 1)];
        sides.map(|(digit, side_count, side_length, stride)| {
            let Layout { plane_count, row_count: block_count, .. } = digit.get_layout();
            let get_source = |plane: usize, lane: usize| {
                let element = plane / block_count * side_length + lane / stride % side_length;
                (element < plane_count).then_some((element, plane % block_count))
            };
            digit.as_ref().map(|digit| digit.gather_rows(side_count * block_count, self.get_lanes(), get_source))
        })
    }

    /// Replicates the digits, and transposes the `previous` total and the `partition`. Returns the factors of the sum of that total
    /// and the new power sums, `[rectangle, e; lane]`, and the partition minus that total.
    pub(super) async fn factor_mailboxes<C: Channel>(
        &self,
        session: &mut Session<C>,
        checks: &mut ProductChecks,
        Addresses { digits, families }: &Addresses,
        (previous, partition): (Option<&PreviousSums>, Option<PreviousSums>),
    ) -> Result<(Shared<Factors>, Option<Shared>), MpcError> {
        let ([high, low], own_point) = (self.arrange_digits(digits), session.get_own_point());
        let layouts = [high.get_layout(), low.get_layout()];
        let merged_layout = get_merged_layout(layouts).filter(|_| self.is_merged);
        let mut sources = match merged_layout {
            Some(layout) => vec![high.zip(low).map(|(high, low)| merge_tensors([&high, &low], layout, own_point))],
            None => vec![high, low],
        };
        sources.extend(previous.map(|sums| sums.shares.clone()));
        let sources = sources.into_iter().map(|source| (source, self.get_lanes())).collect();
        #[cfg(test)]
        let partition = partition.map(|sums| PreviousSums {
            shares: crate::products::tests::inject_partition_error(sums.shares, session, Step::Addresses),
            ..sums
        });
        let requests = Vec::from_iter(partition.map(|sums| Request::transpose(sums.shares, self.get_lanes())));
        let has_partition = !requests.is_empty();
        let mut results = checks.run_linear_layer(session, Step::Addresses, sources, requests).await?;
        let difference = results.pop_if(|_| has_partition).map(|partition| match previous.zip(results.last()) {
            Some((previous, total)) => partition.zip(total.as_ref()).map(|(mut sums, total)| {
                add_scaled(sums.get_shares_mut(), -Fp::ONE, previous.pad_sums(total).get_shares());
                sums
            }),
            None => partition,
        });
        let factors = Shared::zip_all(results).map(|mut results| {
            let addend = previous.and_then(|previous| Some(previous.pad_sums(&results.pop()?)));
            let [high, low] = match merged_layout {
                Some(_) => split_transposition(&results.remove(0), layouts),
                None => take_array(&mut results),
            };
            let (high_count, low_count) = self.get_rectangle_counts();
            let (tensor, families) = (high.reshape_planes(high_count), families.clone());
            Factors::new(
                LeftFactor::Powers { tensor, families, row_count: MAILBOX_ELEMENTS },
                low.reshape_planes(low_count),
            )
            .with_addend(addend)
        });
        Ok((factors, difference))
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
        if let Some(PreviousSums { shares, indices, .. }) = previous {
            let exponents = gather_weights(exponents, indices.len(), |index| Some(indices.start + index));
            equation.add_sum(shares, [weights[0], weights[1], &exponents]);
        }

        let Addresses { digits: [high, low], families } = addresses;
        let layout @ Layout { column_count, lanes, .. } = high.get_layout();
        let values = evaluate_polynomials(exponents, families);
        let values = Tensor::from_public_values(
            Layout { plane_count: values.row_count(), degree: lanes - 1, ..layout },
            own_point,
            |challenge, block, index| values[(challenge, block * column_count + index)],
        );
        let factors = high.as_ref().zip(low.as_ref()).map(|(high, low)| {
            let [high, low] =
                [(high, high_sides, high_lanes), (low, low_sides, low_lanes)].map(|(digit, sides, lanes)| {
                    let weights = multiply_pairs(sides, lanes);
                    let get_source = |plane| (plane < weights.column_count()).then_some(plane);
                    combine_planes(digit, &gather_weights(&weights, digit.get_layout().plane_count, get_source))
                });
            [high.multiply_elements(&values), low]
        });
        equation.add_product(factors, create_unit_weights(column_count));
        equation
    }

    /// Orders `mailboxes`, `[rectangle, lane; e]`, by client.
    pub(super) fn extract_mailboxes(&self, mailboxes: &Tensor) -> MailboxShares {
        let Layout { lanes, degree, .. } = mailboxes.get_layout();
        let layout = MailboxLayout { client_count: self.client_count, lanes, degree, sum_set: SumSet::All };
        MailboxShares::from_fn(layout, |client, row| {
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
                DeliveryInputs {
                    client_count,
                    digits: Layout::new([1, 256, 1], 1, 1),
                    previous: None,
                    allows_merging: true,
                },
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
