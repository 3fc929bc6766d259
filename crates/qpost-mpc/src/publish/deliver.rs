//! Delivery: adds the powers of each cell's locators, weighted by its position, to its recipient's mailbox.

use std::collections::BTreeMap;
use std::ops::Range;

use qpost_field::{Fp, Matrix, Prf, add_scaled};
use qpost_protocol::cell::split_address;
use qpost_protocol::mailbox::{MAILBOX_ELEMENTS, SumSet};
use qpost_protocol::{ClientSet, ServerSet};

use super::merging::{get_merged_layout, merge_tensors, split_transposition};
use super::{Delivery, MailboxLayout, MailboxShares};
use crate::coin::{CHALLENGE_COUNT, draw_challenges};
use crate::layer::{Request, Shared, take_array};
use crate::products::weights::{combine_planes, create_unit_weights, gather_weights, multiply_pairs};
use crate::products::{Equation, Factors, LeftFactor, PowerFamily, ProductChecks, evaluate_polynomials};
use crate::{Channel, Layout, MpcError, Session, Step, Tensor};

/// The mailboxes of the latest commit.
pub struct PreviousMailboxes {
    /// The layout in the ledger.
    pub layout: MailboxLayout,
    /// The identifiers of the mailboxes, whose shares are in ascending order.
    pub clients: ClientSet,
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

    /// Keeps only the mailboxes of `clients`, and adds an empty one for each that is new.
    pub(super) fn select_clients(&mut self, clients: &ClientSet) {
        if self.clients != *clients {
            let old_ids = list_indices(&self.clients);
            let indices = Vec::from_iter(list_indices(clients).iter().map(|id| old_ids.binary_search(id).ok()));
            self.shares = self.find_shares().map(|shares| shares.gather_mailboxes(&indices));
            (self.layout.client_count, self.clients) = (indices.len(), clients.clone());
        }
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

/// Returns the identifiers of `clients` in ascending order.
pub(super) fn list_indices(clients: &ClientSet) -> Vec<usize> {
    clients.iter().map(|client| client.0 as usize).collect()
}

impl Delivery {
    /// `previous` must have the mailboxes `ids`.
    pub(super) fn arrange_previous(&self, ids: &[usize], previous: &PreviousMailboxes) -> PreviousSums {
        let MailboxLayout { lanes, degree, sum_set, .. } = previous.layout;
        let indices = sum_set.get_indices();
        let layout = Layout::new([self.count_rectangles(), self.get_lanes(), indices.len()], lanes, degree);
        let source = previous.find_shares().map(|shares| {
            let mut source = Tensor::zeros(layout);
            for index in 0..ids.len() {
                let (rectangle, lane) = self.locate_mailbox(ids, index);
                for (tile, &share) in shares.get_share(index).iter().enumerate() {
                    source.get_plane_mut(tile, rectangle)[lane] = share;
                }
            }
            source
        });
        PreviousSums { shares: Shared::new(layout, previous.holders.clone(), source), indices }
    }

    /// Turns each of `digits` into `[(side, b), lane; i]`.
    fn arrange_digits(&self, ids: &[usize], digits: &[Shared; 2]) -> [Shared; 2] {
        let side_counts: [usize; 2] = self.get_side_counts().into();
        [0, 1].map(|index| {
            let Layout { plane_count, row_count: block_count, .. } = digits[index].get_layout();
            let get_source = |plane: usize, lane: usize| {
                let element = self.find_digits(ids, plane / block_count, lane)?[index];
                (element < plane_count).then_some((element, plane % block_count))
            };
            let gather_rows =
                |digit: &Tensor| digit.gather_rows(side_counts[index] * block_count, self.get_lanes(), get_source);
            digits[index].as_ref().map(gather_rows)
        })
    }

    /// Replicates the digits, and transposes the `previous` total and the `partition`. Returns the factors of the sum of that total
    /// and the new power sums, `[rectangle, e; lane]`, and the partition minus that total.
    pub(super) async fn factor_mailboxes<C: Channel>(
        &self,
        session: &mut Session<C>,
        checks: &mut ProductChecks,
        (ids, Addresses { digits, families }): (&[usize], &Addresses),
        (previous, partition): (Option<&PreviousSums>, Option<PreviousSums>),
    ) -> Result<(Shared<Factors>, Option<Shared>), MpcError> {
        let ([high, low], own_point) = (self.arrange_digits(ids, digits), session.get_own_point());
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
            let (high_count, low_count) = self.get_side_counts();
            let (tensor, families) = (high.reshape_planes(high_count), families.clone());
            Factors::new(
                LeftFactor::Powers { tensor, families, row_count: MAILBOX_ELEMENTS, is_paired: self.is_list },
                low.reshape_planes(low_count),
            )
            .with_addend(addend)
        });
        Ok((factors, difference))
    }

    /// Returns the equation that `mailboxes` are `previous`, both `[rectangle, lane; e]`, plus the cells of `addresses`.
    ///
    /// In a grid, a mailbox's weight is the product of one for each digit, and those of e are the coefficients of one polynomial
    /// per family. A cell thus adds the product of its two weighted digits and of the sum of those at its locators. The slots
    /// are in the lanes here, so that inner product is `lanes` times shorter than the one of the factors.
    pub(super) fn build_equation(
        &self,
        (ids, addresses): (&[usize], &Addresses),
        (previous, mailboxes): (Option<&PreviousSums>, &Shared),
        own_point: Fp,
        stream: &mut Prf,
    ) -> Equation {
        let (high_count, _) = self.get_side_counts();
        let [high_sides, high_lanes, low_sides, low_lanes, exponents] =
            &[high_count, self.high_lanes, self.count_rectangles() / high_count, self.low_lanes, MAILBOX_ELEMENTS]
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
            if self.is_list {
                return weigh_listed_digits(ids, &multiply_pairs(weights[0], weights[1]), [high, low], &values);
            }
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

    /// Returns the mailboxes `ids` of `mailboxes`, `[rectangle, lane; e]`.
    pub(super) fn extract_mailboxes(&self, ids: &[usize], mailboxes: &Tensor) -> MailboxShares {
        let Layout { lanes, degree, .. } = mailboxes.get_layout();
        let layout = MailboxLayout { client_count: ids.len(), lanes, degree, sum_set: SumSet::All };
        MailboxShares::from_fn(layout, |index, row| {
            let (rectangle, lane) = self.locate_mailbox(ids, index);
            mailboxes.get_share(row, rectangle, lane)
        })
    }
}

/// Returns two factors `[challenge, (term, b); i]`. Their inner product over the terms is the weight of a cell's mailbox, times
/// `values` and the cell's position, or zero if its recipient is not among `ids`. A term has the mailboxes of one high digit.
fn weigh_listed_digits(ids: &[usize], weights: &Matrix, [high, low]: [&Tensor; 2], values: &Tensor) -> [Tensor; 2] {
    let Layout { plane_count: low_base, row_count: block_count, .. } = low.get_layout();
    let mut terms = BTreeMap::<usize, Vec<Option<usize>>>::new();
    for (index, (high_digit, low_digit)) in ids.iter().map(|&id| split_address(id)).enumerate() {
        let indices = terms.entry(high_digit).or_insert_with(|| vec![None; low_base]);
        indices.get_mut(low_digit).into_iter().for_each(|entry| *entry = Some(index));
    }
    let compute_term = |high_digit: usize, indices: &[Option<usize>]| {
        let get_source = |_, block| (high_digit < high.get_layout().plane_count).then_some((high_digit, block));
        let left = high.gather_rows(CHALLENGE_COUNT, block_count, get_source).multiply_elements(values);
        [left, combine_planes(low, &gather_weights(weights, low_base, |low_digit| indices[low_digit]))]
    };
    let terms = Vec::from_iter(terms.iter().map(|(&high_digit, indices)| compute_term(high_digit, indices)));
    [0, 1].map(|side| {
        let mut factor = Tensor::zeros(Layout { row_count: terms.len() * block_count, ..terms[0][side].get_layout() });
        terms.iter().enumerate().for_each(|(index, term)| factor.write_block(0, index * block_count, &term[side]));
        factor
    })
}
