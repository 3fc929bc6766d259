//! Delivery: adds the powers of each cell's position to its recipient's mailbox.
//!
//! The mailboxes form a grid, indexed by the two digits of an address. One sharing holds a rectangle of
//! `high_lanes` by `low_lanes` mailboxes. Each digit is then replicated across one side of the rectangle
//! only, instead of across all lanes.

use qpost_field::Fp;
use qpost_protocol::ServerSet;
use qpost_protocol::cell::{combine_digits, split_address};
use qpost_protocol::parameters::{CellLayout, MAILBOX_ELEMENTS};

use super::{MailboxLayout, MailboxShares};
use crate::layer::{Request, Shared};
use crate::products::{Factors, LeftFactor};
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

/// The arrangement of the mailboxes in rectangles, `[rectangle, e; lane]`.
#[derive(Clone, Copy)]
pub(crate) struct Delivery {
    client_count: usize,
    high_lanes: usize,
    low_lanes: usize,
}

impl Delivery {
    /// Returns the arrangement for which the fewest sharings are dealt.
    pub fn choose(client_count: usize, cell_count: usize, lanes: Lanes) -> Self {
        let Lanes { product: max_lanes, mailbox: mailbox_lanes, .. } = lanes;
        let CellLayout { high_digit_base: high_base, low_digit_base } = CellLayout::from_capacity(client_count);
        let create_candidate = |high_limit: usize| {
            let high_lanes = balance_lanes(high_base, high_limit);
            let low_lanes = balance_lanes(low_digit_base, max_lanes / high_lanes);
            Self { client_count, high_lanes, low_lanes }
        };
        let count_sharings = |candidate: &Self| {
            let (high_count, low_count) = candidate.get_rectangle_counts();
            high_count * low_count * 2 * MAILBOX_ELEMENTS.div_ceil(mailbox_lanes)
                + (high_count + low_count) * cell_count.div_ceil(max_lanes)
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

    /// Requests the previous mailboxes as `[rectangle, e; lane]`.
    pub fn request_previous(&self, PreviousMailboxes { layout, holders, shares }: PreviousMailboxes) -> Request {
        let (high_count, low_count) = self.get_rectangle_counts();
        let source_layout =
            Layout::new([high_count * low_count, self.get_lanes(), MAILBOX_ELEMENTS], layout.lanes, layout.degree);
        let source = shares.filter(|shares| shares.get_layout() == layout).map(|shares| {
            Tensor::from_fn(source_layout, |tile, rectangle, lane| {
                let share = shares.get_share_at(self.get_client(rectangle, lane)).get(tile);
                share.copied().unwrap_or_default()
            })
        });
        Request::transpose(Shared::new(source_layout, holders, source), self.get_lanes())
    }

    /// Turns the addresses of `cells`, `[w, b; j]`, into `[(side, lane), b; j]`. There is one side for each range of
    /// `high_lanes` high digits, then one for each range of `low_lanes` low digits.
    pub fn arrange_digits(&self, cells: &Tensor, cell_layout: CellLayout) -> LeftFactor {
        let ((high_count, low_count), lanes) = (self.get_rectangle_counts(), self.get_lanes());
        let high_digits = CellLayout::HIGH_DIGIT_INDEX..cell_layout.get_low_digit_index();
        let low_digits = high_digits.end..cell_layout.get_element_count();
        let tensor = cells.gather_rows((high_count + low_count) * lanes, cells.get_layout().row_count, |plane, row| {
            let (side, lane) = (plane / lanes, plane % lanes);
            let element = match side.checked_sub(high_count) {
                None => high_digits.clone().nth(side * self.high_lanes + lane / self.low_lanes),
                Some(side) => low_digits.clone().nth(side * self.low_lanes + lane % self.low_lanes),
            };
            Some((element?, row))
        });
        LeftFactor::Dense { tensor, row_count: lanes }
    }

    /// Returns the factors of `previous` plus the new power sums, `[rectangle, e; lane]`. `digits` is
    /// `[(side, m), j; lane]`, and `points` has the position element of each (m, j).
    pub fn factor_mailboxes(&self, digits: &Tensor, points: Vec<Fp>, previous: Option<Tensor>) -> Factors {
        let ((high_count, low_count), block_count) = (self.get_rectangle_counts(), digits.get_layout().row_count);
        let [tensor, right] = [0..high_count, high_count..high_count + low_count].map(|sides| {
            digits.gather_rows(sides.len(), points.len(), |side, cell| {
                let index = (sides.start + side) * points.len() + cell;
                Some((index / block_count, index % block_count))
            })
        });
        Factors { left: LeftFactor::Powers { tensor, points, row_count: MAILBOX_ELEMENTS }, right, addend: previous }
    }

    /// Orders `mailboxes`, `[rectangle, lane; e]`, by client.
    pub fn extract_mailboxes(&self, mailboxes: &Tensor) -> MailboxShares {
        let Layout { lanes, degree, .. } = mailboxes.get_layout();
        MailboxShares::from_fn(MailboxLayout { client_count: self.client_count, lanes, degree }, |client, row| {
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
                256,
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
