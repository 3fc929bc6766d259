//! The predicted traffic of a round without failures. It lists the shapes of the shared tensors, and takes their packing
//! from the functions that the protocol uses.

use std::collections::BTreeMap;

use qpost_protocol::code::Code;
use qpost_protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT, CellLayout, MAILBOX_ELEMENTS, get_degree};

use crate::coin::CHALLENGE_COUNT;
use crate::layer::{ELEMENT_BYTES, get_spare_count};
use crate::publish::Delivery;
use crate::shuffle::{Grid, TERM_COUNT, list_power_counts};
use crate::{BodyLayout, Lanes, Layout, MAX_BATCH_SIZE, Step, balance_lanes};

/// The mean of what a server sends in the joint computations of a round, without message headers.
#[derive(Clone, Debug)]
pub struct Traffic {
    /// The bytes of shares in each step.
    pub share_bytes: BTreeMap<Step, usize>,
    /// The number of layers.
    pub layer_count: usize,
    /// The all-to-all exchanges outside layers.
    pub opening_count: usize,
    live_count: usize,
    threshold: usize,
    lanes: Lanes,
}

/// Returns the rows that a shuffle for `cell_count` cells adds to the dropbox.
pub fn predict_row_count(cell_count: usize, lanes: Lanes) -> usize {
    Grid::choose(cell_count, lanes.product).get_slot_count() / COLUMN_COUNT
}

impl Traffic {
    /// Returns the empty prediction for `live_count` of `server_count` servers.
    pub fn new(server_count: usize, live_count: usize, threshold: usize) -> Self {
        let lanes = Lanes::choose(server_count, live_count, threshold);
        Self { share_bytes: BTreeMap::new(), layer_count: 0, opening_count: 0, live_count, threshold, lanes }
    }

    fn add_shares(&mut self, step: Step, share_count: usize) {
        *self.share_bytes.entry(step).or_default() += share_count * ELEMENT_BYTES;
    }

    fn add_opening(&mut self, step: Step, share_count: usize) {
        self.add_shares(step, share_count * (self.live_count - 1));
    }

    /// Returns the servers that deal a request which needs `required_count` dealers.
    fn count_dealers(&self, required_count: usize) -> usize {
        (required_count + get_spare_count(self.live_count)).min(self.live_count)
    }

    fn add_dealings(&mut self, step: Step, source: Layout, lanes: usize, surplus_count: usize) {
        let sharing_count = source.get_tile_count() * source.plane_count * source.row_count.div_ceil(lanes);
        let pair_count = self.count_dealers(source.degree + 1 + surplus_count) * (self.live_count - self.threshold - 1);
        self.add_shares(step, sharing_count * pair_count / self.live_count);
    }

    /// Adds the transposition of `source` to `lanes` lanes, checked by syndromes.
    pub fn add_transposition(&mut self, step: Step, source: Layout, lanes: usize) {
        self.add_dealings(step, source, lanes, self.threshold);
    }

    /// Returns the layout of a fresh sharing with at most `max_lanes` lanes.
    fn get_layout(&self, shape: [usize; 3], max_lanes: usize) -> Layout {
        let lanes = balance_lanes(shape[2], max_lanes);
        Layout::new(shape, lanes, get_degree(self.threshold, lanes))
    }

    fn add_factor(&mut self, step: Step, shape: [usize; 3]) {
        self.add_transposition(step, self.get_layout(shape, self.lanes.product), self.lanes.product);
    }

    /// Adds a product of `shape`, whose elements are sums of `term_count` terms, and its part of the check.
    fn add_product(&mut self, step: Step, shape: [usize; 3], term_count: usize, lanes: usize) {
        let factor = self.get_layout([CHALLENGE_COUNT, term_count, shape[2]], self.lanes.product);
        self.add_dealings(step, Layout::new(shape, factor.lanes, 2 * factor.degree), lanes, 0);
        for source in [factor, factor, self.get_layout([CHALLENGE_COUNT, 1, shape[1]], lanes)] {
            self.add_transposition(Step::ProductCheck, source, self.lanes.check);
        }
    }

    fn add_product_check(&mut self) {
        let lanes = self.lanes.check;
        let sums = self.get_layout([CHALLENGE_COUNT, 1, lanes], lanes);
        self.add_transposition(Step::ProductCheck, Layout { degree: 2 * sums.degree, ..sums }, lanes);
        self.add_opening(Step::ProductErrors, CHALLENGE_COUNT);
        (self.layer_count, self.opening_count) = (self.layer_count + 2, self.opening_count + 1);
    }

    /// The rounds of a batch share its exchanges.
    fn add_preparation(&mut self, grid: Grid) {
        let (layer_count, opening_count) = (self.layer_count, self.opening_count);
        for (size, count) in [(grid.block_size, grid.block_count), (grid.block_count, grid.block_size)] {
            for counts in list_power_counts(size, grid).windows(2).filter(|counts| counts[1] > counts[0]) {
                self.add_factor(Step::Powers, [counts[0], size, count]);
                self.add_product(Step::Powers, [counts[1] - counts[0], size, count], size, self.lanes.product);
            }
            self.add_opening(Step::PowerSums, size * count.div_ceil(self.lanes.product));
            self.add_factor(Step::Permutations, [size, size, count]);
        }
        self.add_product_check();
        (self.layer_count, self.opening_count) =
            (layer_count + (list_power_counts(1, grid).len() + 3).div_ceil(MAX_BATCH_SIZE as usize), opening_count + 1);
    }

    /// Adds the preparation, the shuffle, the delivery and the rows of `cell_count` cells with `input_lanes` lanes.
    pub fn add_round(&mut self, cell_count: usize, client_capacity: usize, input_lanes: usize, code: Code) {
        let (lanes, element_count) = (self.lanes, CellLayout::from_capacity(client_capacity).get_element_count());
        let grid @ Grid { block_size, block_count } = Grid::choose(cell_count, lanes.product);
        self.add_preparation(grid);

        let (plane_count, input_degree) =
            (grid.count_input_planes(cell_count), get_degree(self.threshold, input_lanes));
        let inputs = Layout::new([plane_count, block_count, element_count], input_lanes, input_degree);
        self.add_transposition(Step::Input, inputs, lanes.product);
        self.add_factor(Step::Input, [block_size, block_count, block_size]);

        self.add_product(Step::FirstStage, [element_count, block_size, block_count], plane_count, lanes.product);
        self.add_factor(Step::FirstStage, [block_count, block_size, block_count]);
        let terms = self.get_layout([CHALLENGE_COUNT * TERM_COUNT, plane_count, block_count], lanes.product);
        self.add_transposition(Step::FirstStage, terms, lanes.check);
        self.add_opening(Step::Validation, CHALLENGE_COUNT * plane_count.div_ceil(lanes.check));

        let delivery = Delivery::choose(client_capacity, grid.get_slot_count(), lanes);
        let ((high_count, low_count), area) = (delivery.get_rectangle_counts(), delivery.get_lanes());
        self.add_product(Step::SecondStage, [BODY_ELEMENTS, block_count, block_size], block_count, lanes.body);
        self.add_product(
            Step::SecondStage,
            [(high_count + low_count) * block_count, area, block_size],
            block_count,
            area,
        );
        let previous = self.get_layout([high_count * low_count, area, MAILBOX_ELEMENTS], lanes.mailbox);
        self.add_transposition(Step::SecondStage, previous, area);
        let shape = [high_count * low_count, MAILBOX_ELEMENTS, area];
        self.add_product(Step::Mailboxes, shape, grid.get_slot_count() + 1, lanes.mailbox);
        self.add_product_check();

        let bodies = self.get_layout([BODY_ELEMENTS, block_size, block_count], lanes.body);
        let bodies = BodyLayout::from_tensor_layout(bodies);
        let receiver_count = bodies.count_first_senders(self.live_count, self.threshold) - 1;
        self.add_shares(Step::Rows, bodies.get_message_elements(code) * receiver_count);
        (self.layer_count, self.opening_count) = (self.layer_count + 4, self.opening_count + 2);
    }
}
