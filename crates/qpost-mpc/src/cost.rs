//! The predicted traffic of a round without failures. It lists the shapes of the shared tensors, and takes
//! their packing and slicing from the functions that the protocol uses.

use std::collections::BTreeMap;

use qpost_protocol::parameters::{
    BODY_ELEMENTS, FETCH_CELLS, MAILBOX_ELEMENTS, Parameters, STORED_CELL_ELEMENTS, get_degree, get_input_lanes,
    get_max_lanes, get_publish_lanes, get_reply_degree,
};
use qpost_protocol::poll::{DIGIT_ELEMENTS, DigitLayout};
use qpost_protocol::position::get_lane_set_count;
use qpost_protocol::reply::{ReplyFormat, ReplyKind};
use qpost_protocol::{ServerId, ServerSet};

use crate::coin::CHALLENGE_COUNT;
use crate::dealing::ELEMENT_BYTES;
use crate::inbox::HEADER_BYTES;
use crate::merge::Merge;
use crate::poll::{select_component_count, select_format};
use crate::publish::{Delivery, get_plane_count, get_word_layout};
use crate::shuffle::{Components, Grid, get_component_count, list_power_counts};
use crate::slices::Slicing;
use crate::{Layout, Request, Step, balance_lanes};

/// The verifications of a round: after the preparation, the input, the first stage, the selectors, the second stage and
/// the mailboxes.
const VERIFICATION_COUNT: usize = 6;
/// The masks that a verification deals, and those of the step that it shares an exchange with.
const MASKS_PER_VERIFICATION: usize = 7;
/// The exchanges other than those of the powers: 21 before the seal, 14 after it, and 5 for the polls.
const FIXED_EXCHANGE_COUNT: usize = 40;

/// What one server other than the leader sends in the joint computations of a round.
#[derive(Clone, Debug)]
pub struct Traffic {
    /// The bytes of shares in each step.
    pub share_bytes: BTreeMap<Step, usize>,
    /// The all-to-all exchanges.
    pub exchange_count: usize,
    /// The bytes of the message headers and digest masks of all exchanges.
    pub header_bytes: usize,
    /// The format of the replies to polls.
    pub reply_format: ReplyFormat,
    /// The format of the mailboxes.
    pub mailbox_format: ReplyFormat,
}

struct Tally {
    servers: ServerSet,
    threshold: usize,
    share_bytes: BTreeMap<Step, usize>,
}

impl Tally {
    fn add_shares(&mut self, step: Step, share_count: usize, receiver_count: usize) {
        *self.share_bytes.entry(step).or_default() += share_count * receiver_count * ELEMENT_BYTES;
    }

    fn add_opening(&mut self, step: Step, share_count: usize) {
        self.add_shares(step, share_count, self.servers.len() - 1);
    }

    fn add_request(&mut self, step: Step, request: &Request) {
        let task = request.describe_task(&self.servers, self.threshold);
        let Slicing { dealt_count, witness_count, .. } = Slicing::choose(&task, self.servers.len());
        let receiver_count = self.servers.len() + task.layout.lanes - task.layout.degree - 2;
        self.add_shares(step, dealt_count, receiver_count);
        self.add_shares(Step::Witnesses, witness_count, receiver_count);
    }

    fn add_transposition(&mut self, step: Step, source: Layout, lanes: usize) {
        self.add_request(step, &Request::transpose_from(self.servers.clone(), source, None, lanes));
    }

    /// Returns the layout of a product of `factor_count` fresh sharings.
    fn get_layout(&self, shape: [usize; 3], lanes: usize, factor_count: usize) -> Layout {
        Layout::new(shape, lanes, factor_count * get_degree(self.threshold, lanes))
    }

    fn add_shuffle(&mut self, grid: Grid, element_count: usize, input_lanes: usize) {
        let Grid { lanes, block_size, block_count, .. } = grid;
        let components = Components::new(get_component_count(lanes, self.threshold), element_count, input_lanes);
        for elements in &components.elements {
            let input = self.get_layout([grid.input_plane_count, block_count, elements.len()], input_lanes, 1);
            self.add_transposition(Step::Input, input, lanes);
        }
        for _ in 1..components.elements.len() {
            let copy = self.get_layout([block_size, block_count, block_size], lanes, 1);
            self.add_transposition(Step::Permutations, copy, lanes);
            // The lanes of each component have their own syndromes in two verifications, and those of the input.
            self.add_opening(Step::SyndromeCheck, 3 * CHALLENGE_COUNT);
        }
        let fillers = Request::randomize([grid.filler_plane_count, BODY_ELEMENTS, block_count], lanes);
        self.add_request(Step::Input, &fillers);
        for (size, count) in [(block_size, block_count), (block_count, block_size)] {
            for power_count in list_power_counts(size) {
                self.add_transposition(Step::Powers, self.get_layout([power_count, size, count], lanes, 2), lanes);
            }
            self.add_opening(Step::PowerSums, count * size.div_ceil(lanes));
            self.add_transposition(Step::Permutations, self.get_layout([size, count, size], lanes, 1), lanes);
        }
        let merge = components.describe_products(grid, self.threshold);
        self.add_request(Step::FirstStage, &Request::transpose_merged(self.servers.clone(), merge, Vec::new(), lanes));
    }

    /// Returns the lanes of the mailboxes.
    fn add_publication(&mut self, parameters: &Parameters, grid: Grid, kept_count: usize, max_lanes: usize) -> usize {
        let (cell_layout, code_lanes) = (parameters.get_cell_layout(), parameters.code_lanes);
        // The second stage has `grid.block_size` blocks.
        let (block_count, block_size) = (grid.block_size, grid.block_count);
        let keep_bits = self.get_layout([1, block_count, block_size], grid.lanes, 1);
        self.add_opening(Step::KeepBits, get_word_layout(keep_bits).get_share_count());
        let plane_count = get_plane_count(kept_count, block_count, block_size);
        self.add_transposition(Step::Selection, Layout { plane_count, ..keep_bits }, grid.lanes);
        let address_length = cell_layout.high_digit_base + cell_layout.low_digit_base;
        let [body_lanes, address_lanes] = [BODY_ELEMENTS, address_length].map(|length| {
            let lanes = balance_lanes(length, max_lanes);
            let product = self.get_layout([plane_count, length, block_count], grid.lanes, 2);
            self.add_transposition(Step::SecondStage, product, lanes);
            lanes
        });

        let bodies = self.get_layout([kept_count / code_lanes, code_lanes, BODY_ELEMENTS], body_lanes, 1);
        let request = Request::transpose_from(self.servers.clone(), bodies, None, code_lanes).without_privacy();
        self.add_request(Step::Results, &request);
        let cell_lanes = balance_lanes(kept_count, max_lanes);
        let addresses = self.get_layout([1, kept_count, address_length], address_lanes, 1);
        self.add_transposition(Step::KeptAddresses, addresses, cell_lanes);

        let delivery = Delivery::choose(cell_layout, parameters.client_capacity, kept_count, max_lanes);
        let ((high_count, low_count), lanes) = (delivery.get_rectangle_counts(), delivery.get_lanes());
        let digits = self.get_layout([high_count + low_count, lanes, kept_count], cell_lanes, 1);
        self.add_transposition(Step::Addresses, digits, lanes);
        let previous = self.get_layout([high_count * low_count, lanes, MAILBOX_ELEMENTS], delivery.mailbox_lanes, 1);
        self.add_transposition(Step::Addresses, previous, lanes);
        let updated = self.get_layout([high_count * low_count, MAILBOX_ELEMENTS, lanes], lanes, 2);
        self.add_transposition(Step::Results, updated, delivery.mailbox_lanes);
        delivery.mailbox_lanes
    }

    fn add_polls(&mut self, parameters: &Parameters) -> ReplyFormat {
        let (code_lanes, group_count) = (parameters.code_lanes, parameters.get_group_count());
        let (poll_count, lane_set_count) =
            (parameters.client_capacity * FETCH_CELLS, group_count.min(get_lane_set_count(code_lanes)));
        let batch_count = group_count / lane_set_count * predict_maximum(poll_count / group_count, code_lanes);
        let DigitLayout { lanes, degree } = DigitLayout::new(self.threshold, code_lanes);
        let digits = Layout::new([batch_count, code_lanes, DIGIT_ELEMENTS], lanes, degree);
        let request = Request::transpose_from(self.servers.clone(), digits, None, code_lanes).without_checks();
        (0..lane_set_count).for_each(|_| self.add_request(Step::PollDigits, &request));
        let (format, degree) =
            (select_format(self.servers.len(), self.threshold), get_reply_degree(self.threshold, code_lanes));
        // The reply planes of a lane set are about as many as the polls of the busiest lane of all sets.
        let plane_count = predict_maximum(poll_count, lane_set_count * code_lanes);
        let first = Layout::new([plane_count, STORED_CELL_ELEMENTS, code_lanes], code_lanes, degree);
        let component_count = select_component_count(first, lane_set_count, self.servers.len());
        let merge = Merge { first, component_count };
        let request = Request::transpose_merged(self.servers.clone(), merge, Vec::new(), format.lanes).without_checks();
        (0..lane_set_count / component_count).for_each(|_| self.add_request(Step::PollReplies, &request));
        format
    }
}

/// Returns the expected size of the fullest of `bin_count` bins that `item_count` items choose at random.
fn predict_maximum(item_count: usize, bin_count: usize) -> usize {
    let mean = item_count as f64 / bin_count as f64;
    let (mut log_probability, mut cumulative, mut expectation) = (-mean, 0.0, 0.0);
    for size in 1..=item_count.min(4 * mean as usize + 40) {
        cumulative += log_probability.exp();
        expectation += 1.0 - f64::powi(cumulative, bin_count as i32);
        log_probability += (mean / size as f64).ln();
    }
    expectation.round() as usize
}

/// Predicts a round in which `live_count` of `server_count` servers take part, every client submits and
/// polls the same window, and `real_count` cells are real. `live_count` must meet the round quorum.
pub fn predict_traffic(parameters: &Parameters, server_count: usize, live_count: usize, real_count: usize) -> Traffic {
    let (threshold, column_count) = (parameters.min_threshold, parameters.column_count);
    let servers = (0..live_count).map(|index| ServerId(index as u16)).collect();
    let mut tally = Tally { servers, threshold, share_bytes: BTreeMap::new() };
    let grid = Grid::choose(parameters.client_capacity, column_count, get_max_lanes(live_count, threshold));
    let max_lanes = get_publish_lanes(live_count, threshold, grid.lanes);
    tally.add_shuffle(grid, parameters.get_cell_layout().get_element_count(), get_input_lanes(server_count, threshold));
    let lanes = tally.add_publication(parameters, grid, (real_count / column_count + 1) * column_count, max_lanes);
    let reply_format = tally.add_polls(parameters);
    tally.add_shares(Step::Count, VERIFICATION_COUNT * MASKS_PER_VERIFICATION, live_count - threshold);
    tally.add_opening(Step::DegreeCheck, VERIFICATION_COUNT * CHALLENGE_COUNT);
    tally.add_opening(Step::SyndromeCheck, VERIFICATION_COUNT * CHALLENGE_COUNT);

    let exchange_count = FIXED_EXCHANGE_COUNT + list_power_counts(grid.block_count).len();
    // About two thirds of the exchanges deal, and each of those has one digest mask.
    let mask_bytes = 2 * exchange_count / 3 * (live_count - threshold) * ELEMENT_BYTES;
    let kind = ReplyKind::Mailbox { version: 0, first_row: 0 };
    Traffic {
        share_bytes: tally.share_bytes,
        exchange_count,
        header_bytes: exchange_count * (live_count - 1) * HEADER_BYTES + mask_bytes,
        reply_format,
        mailbox_format: ReplyFormat { kind, degree: get_degree(threshold, lanes), lanes },
    }
}
