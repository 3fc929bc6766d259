//! Delivery: adds the powers of each kept cell's position to its recipient's mailbox.
//!
//! The mailboxes form a grid, indexed by the two digits of an address. One sharing holds a rectangle of
//! `high_lanes` by `low_lanes` mailboxes. Each digit is then replicated across one side of the rectangle
//! only, instead of across all lanes.

use qpost_field::{Fp, Matrix};
use qpost_protocol::ServerSet;
use qpost_protocol::cell::{join_digits, split_address};
use qpost_protocol::parameters::{CellLayout, MAILBOX_ELEMENTS};

use super::{MailboxLayout, MailboxShares};
use crate::{Layout, Request, Tensor, balance_lanes};

/// The kept cells whose position powers are in memory at one time.
const CELLS_PER_BATCH: usize = 256;

/// Returns the lanes of the mailboxes that an attempt with `max_lanes` stores.
///
/// They are never multiplied, so they can have about twice the lanes. Their holder quorum is then still at most the
/// product quorum of `max_lanes`, which the attempt needs anyway.
pub fn get_mailbox_lanes(max_lanes: usize) -> usize {
    balance_lanes(MAILBOX_ELEMENTS, (2 * max_lanes).saturating_sub(1))
}

/// The arrangement of the mailboxes in rectangles, `[rectangle, e; lane]`.
#[derive(Clone, Copy)]
pub(crate) struct Delivery {
    /// The layout of the sealed cells, which is narrower than the grid if the capacity has risen since.
    cell_layout: CellLayout,
    client_count: usize,
    high_lanes: usize,
    low_lanes: usize,
    /// The lanes of the stored mailboxes.
    pub mailbox_lanes: usize,
}

impl Delivery {
    /// Returns the arrangement for which the fewest sharings are dealt. `max_lanes` must be positive.
    pub fn choose(cell_layout: CellLayout, client_count: usize, kept_count: usize, max_lanes: usize) -> Self {
        let mailbox_lanes = get_mailbox_lanes(max_lanes);
        let CellLayout { high_digit_base: high_base, low_digit_base } = CellLayout::from_capacity(client_count);
        let create_candidate = |high_limit: usize| {
            let high_lanes = balance_lanes(high_base, high_limit);
            let low_lanes = balance_lanes(low_digit_base, max_lanes / high_lanes);
            Self { cell_layout, client_count, high_lanes, low_lanes, mailbox_lanes }
        };
        let count_sharings = |candidate: &Self| {
            let (high_count, low_count) = candidate.get_rectangle_counts();
            high_count * low_count * 2 * MAILBOX_ELEMENTS.div_ceil(mailbox_lanes)
                + (high_count + low_count) * kept_count.div_ceil(max_lanes)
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
        join_digits(high_digit, low_digit)
    }

    /// Returns the rectangle and the lane of the mailbox of `client`.
    fn locate_client(&self, client: usize) -> (usize, usize) {
        let (_, low_count) = self.get_rectangle_counts();
        let (high_digit, low_digit) = split_address(client);
        let rectangle = high_digit / self.high_lanes * low_count + low_digit / self.low_lanes;
        (rectangle, high_digit % self.high_lanes * self.low_lanes + low_digit % self.low_lanes)
    }

    /// Requests the previous mailboxes as `[rectangle, e; lane]`.
    pub fn request_previous(
        &self,
        holders: ServerSet,
        layout: MailboxLayout,
        shares: Option<MailboxShares>,
    ) -> Request {
        let (high_count, low_count) = self.get_rectangle_counts();
        let source_layout =
            Layout::new([high_count * low_count, self.get_lanes(), MAILBOX_ELEMENTS], layout.lanes, layout.degree);
        let source = shares.filter(|shares| shares.get_layout() == layout).map(|shares| {
            Tensor::from_fn(source_layout, |tile, rectangle, lane| {
                let share = shares.get_share_at(self.get_client(rectangle, lane)).get(tile);
                share.copied().unwrap_or_default()
            })
        });
        Request::transpose_from(holders, source_layout, source, self.get_lanes())
    }

    /// Turns `addresses`, `[1, w; cell]`, into `[side, cell; lane]`. There is one side for each range of
    /// `high_lanes` high digits, then one for each range of `low_lanes` low digits.
    pub fn request_digits(&self, addresses: &Tensor) -> Request {
        let CellLayout { high_digit_base, low_digit_base } = self.cell_layout;
        let (high_count, low_count) = self.get_rectangle_counts();
        let sides = addresses.gather_rows(high_count + low_count, self.get_lanes(), |side, lane| {
            let (first_row, digit, base) = match side.checked_sub(high_count) {
                None => (0, side * self.high_lanes + lane / self.low_lanes, high_digit_base),
                Some(side) => (high_digit_base, side * self.low_lanes + lane % self.low_lanes, low_digit_base),
            };
            (digit < base).then_some((0, first_row + digit))
        });
        Request::transpose(sides, self.get_lanes())
    }

    /// Requests `previous` plus the new power sums, as `[rectangle, lane; e]`.
    pub fn request_updated(&self, digits: &Tensor, positions: &[Fp], previous: Option<Tensor>) -> Request {
        let (high_count, low_count) = self.get_rectangle_counts();
        let rectangle_count = high_count * low_count;
        let layout = Layout::new(
            [rectangle_count, MAILBOX_ELEMENTS, self.get_lanes()],
            self.get_lanes(),
            2 * digits.get_layout().degree,
        );
        let mut mailboxes = previous.unwrap_or_else(|| Tensor::zeros(layout));
        for (batch, positions) in positions.chunks(CELLS_PER_BATCH).enumerate() {
            let indicators = Matrix::from_fn(rectangle_count, positions.len(), |rectangle, index| {
                let get_digit = |side| digits.get_share(0, side, batch * CELLS_PER_BATCH + index);
                get_digit(rectangle / low_count) * get_digit(high_count + rectangle % low_count)
            });
            let powers = positions.iter().flat_map(|&position| {
                std::iter::successors(Some(Fp::ONE), move |&power| Some(power * position)).take(MAILBOX_ELEMENTS)
            });
            let sums = indicators.multiply(&Matrix::from_vec(positions.len(), MAILBOX_ELEMENTS, powers.collect()));
            mailboxes.add_tensor(&Tensor::from_fn(layout, |_, rectangle, exponent| sums[(rectangle, exponent)]));
        }
        Request::transpose(mailboxes, self.mailbox_lanes)
    }

    /// Orders the result of [`Self::request_updated`] by client.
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
            let delivery = Delivery::choose(CellLayout::from_capacity(client_count), client_count, 256, max_lanes);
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
