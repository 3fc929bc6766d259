//! The predicted traffic of a round without failures. It lists the shapes of the shared tensors, and takes their packing
//! from the functions that the protocol uses.

mod attempt;
mod time;

use std::collections::BTreeMap;

use qpost_field::dense;
use qpost_protocol::code::Code;
use qpost_protocol::mailbox::{MAILBOX_ELEMENTS, SumSet};
use qpost_protocol::parameters::{
    BODY_ELEMENTS, COLUMN_COUNT, CellLayout, MAILBOX_RESHARE_ROUNDS, get_degree, has_partitions,
};
use qpost_protocol::table::{CIPHERTEXT_ELEMENTS, CommitLines};

pub use self::attempt::ShuffleSize;
use self::time::LayerSize;
pub use self::time::LinkRates;
use crate::coin::CHALLENGE_COUNT;
use crate::layer::{ELEMENT_BYTES, get_spare_count};
use crate::publish::{Delivery, DeliveryInputs, get_merged_layout};
use crate::shuffle::{Basis, BatchLanes, Grid, Stage, StoredGrid, TERM_COUNT, list_stages};
use crate::{BodyLayout, Lanes, Layout, MailboxLayout, Step, balance_lanes, choose_batch_size};

/// The headers, masks and check that a layer sends to each other server.
const LAYER_BYTES_PER_PEER: usize = 70;
/// One in this many participants has joined since the epoch began, and so holds no submission.
const NEWCOMER_DIVISOR: usize = 20;

/// The mean of what a server sends in the joint computations of a round, without message headers.
#[derive(Clone, Debug)]
pub struct Traffic {
    /// The bytes of shares in each step.
    pub share_bytes: BTreeMap<Step, usize>,
    /// The bytes of shares in the longest message of each step.
    pub message_bytes: BTreeMap<Step, usize>,
    /// The number of layers.
    pub layer_count: usize,
    /// The all-to-all exchanges outside layers.
    pub opening_count: usize,
    layers: Vec<LayerSize>,
    live_count: usize,
    threshold: usize,
    lanes: Lanes,
    /// The lanes of products after a failure.
    narrow_lanes: usize,
    /// The lanes of the reserves of a batch of preparations, unless it has those of the attempt.
    outage_lanes: Option<usize>,
    keeps_mailboxes: bool,
    keeps_partition: bool,
}

/// One request of a layer.
#[derive(Clone, Copy)]
struct Transposition {
    source: Layout,
    lanes: usize,
    /// The dealers for its syndromes.
    surplus_count: usize,
}

/// Returns the rows of the bodies of a shuffle for `cell_count` cells.
pub fn predict_row_count(cell_count: usize, lanes: Lanes) -> usize {
    Grid::choose(cell_count, lanes.product).get_slot_count() / COLUMN_COUNT
}

impl Traffic {
    /// Returns the empty prediction for `live_count` of `server_count` servers.
    pub fn new(server_count: usize, live_count: usize, threshold: usize) -> Self {
        Self::from_lanes(live_count, threshold, Lanes::choose(server_count, live_count, threshold))
    }

    /// Returns the empty prediction for a network that has its wide lanes, if there are any.
    pub fn from_healthy_network(server_count: usize, threshold: usize) -> Self {
        let lanes = Lanes::choose_healthy(server_count, threshold);
        let outage_lanes = Some(BatchLanes::new(server_count, server_count, threshold, lanes.product).outage);
        Self { lanes, outage_lanes, ..Self::new(server_count, server_count, threshold) }
    }

    pub(crate) fn from_lanes(live_count: usize, threshold: usize, lanes: Lanes) -> Self {
        let (share_bytes, message_bytes) = Default::default();
        let narrow_lanes = lanes.product;
        Self {
            share_bytes,
            message_bytes,
            layer_count: 0,
            opening_count: 0,
            layers: Vec::new(),
            live_count,
            threshold,
            lanes,
            narrow_lanes,
            outage_lanes: None,
            keeps_mailboxes: false,
            keeps_partition: false,
        }
    }

    fn list_grids(&self, cell_count: usize, batch_size: usize) -> Vec<StoredGrid> {
        let attempt = self.lanes.product;
        let lanes = BatchLanes { attempt, narrow: self.narrow_lanes, outage: self.outage_lanes.unwrap_or(attempt) };
        lanes.list_grids(cell_count, batch_size).into_iter().map(|(grid, _)| grid).collect()
    }

    /// Adds one round's part of `batch`, which is the traffic of `round_count` rounds.
    fn add_mean(&mut self, batch: Self, round_count: usize) {
        batch.share_bytes.into_iter().for_each(|(step, byte_count)| self.add_bytes(step, byte_count / round_count));
        batch.message_bytes.into_iter().for_each(|(step, byte_count)| self.record_message(step, byte_count));
        let divide_layer = |layer: LayerSize| LayerSize { dealing_bytes: layer.dealing_bytes / round_count, ..layer };
        self.layers.extend(batch.layers.into_iter().map(divide_layer));
        self.layer_count += batch.layer_count / round_count;
        self.opening_count += batch.opening_count.div_ceil(round_count);
    }

    /// Returns the bytes of the layers that `share_bytes` omits.
    pub fn get_overhead_bytes(&self) -> usize {
        self.layer_count * self.live_count * LAYER_BYTES_PER_PEER
    }

    fn add_bytes(&mut self, step: Step, byte_count: usize) {
        *self.share_bytes.entry(step).or_default() += byte_count;
    }

    fn record_message(&mut self, step: Step, byte_count: usize) {
        let max_bytes = self.message_bytes.entry(step).or_default();
        *max_bytes = byte_count.max(*max_bytes);
    }

    fn add_opening(&mut self, step: Step, share_count: usize) {
        self.record_message(step, share_count * ELEMENT_BYTES);
        self.add_bytes(step, share_count * ELEMENT_BYTES * (self.live_count - 1));
    }

    /// Returns the servers that deal a request which needs `required_count` dealers.
    fn count_dealers(&self, required_count: usize) -> usize {
        (required_count + get_spare_count(self.live_count)).min(self.live_count)
    }

    /// Adds one layer's dealings. Each server that deals one of `transpositions` deals all of them.
    fn add_dealings(&mut self, step: Step, transpositions: &[Transposition]) {
        self.add_dealings_for(step, transpositions, self.live_count);
    }

    fn add_dealings_for(&mut self, step: Step, transpositions: &[Transposition], receiver_count: usize) {
        let count_sharings = |Transposition { source, lanes, .. }: &Transposition| {
            source.get_tile_count() * source.plane_count * source.row_count.div_ceil(*lanes)
        };
        let quorums = transpositions.iter().map(|each| each.source.degree + 1 + each.surplus_count);
        let dealer_count = quorums.max().unwrap_or(0);
        let pair_count = self.count_dealers(dealer_count) * (receiver_count - self.threshold - 1);
        let dealing_bytes = dense::get_byte_count(transpositions.iter().map(count_sharings).sum());
        self.layers.push(LayerSize { dealing_bytes, dealer_count, receiver_count });
        self.record_message(step, dealing_bytes);
        self.add_bytes(step, dealing_bytes * pair_count / self.live_count);
    }

    /// Adds the transposition of `source` to `lanes` lanes for `receiver_count` servers, checked by syndromes.
    pub fn add_transposition(&mut self, step: Step, source: Layout, lanes: usize, receiver_count: usize) {
        self.add_dealings_for(step, &[Transposition { source, lanes, surplus_count: self.threshold }], receiver_count);
    }

    /// Returns the layout of a fresh sharing with at most `max_lanes` lanes.
    fn get_layout(&self, shape: [usize; 3], max_lanes: usize) -> Layout {
        let lanes = balance_lanes(shape[2], max_lanes);
        Layout::new(shape, lanes, get_degree(self.threshold, lanes))
    }

    /// Describes the transposition of a factor of `shape`, checked by syndromes.
    fn describe_factor(&self, shape: [usize; 3], lanes: usize) -> Transposition {
        Transposition { source: self.get_layout(shape, self.lanes.product), lanes, surplus_count: self.threshold }
    }

    /// Describes the transposition of a product of `shape`.
    fn describe_product(&self, shape: [usize; 3], lanes: usize) -> Transposition {
        let factor = self.get_layout(shape, self.lanes.product);
        Transposition { source: Layout { degree: 2 * factor.degree, ..factor }, lanes, surplus_count: 0 }
    }

    /// Adds the test of an equation with inner products of the given length and columns, and sums of the given columns.
    fn add_equation(&mut self, products: &[[usize; 2]], sums: &[usize]) {
        let factors = products.iter().map(|&[length, column_count]| [2 * CHALLENGE_COUNT, length, column_count]);
        let shapes = factors.chain(sums.iter().map(|&column_count| [1, CHALLENGE_COUNT, column_count]));
        let terms = Vec::from_iter(shapes.map(|shape| self.describe_factor(shape, self.lanes.check)));
        self.add_dealings(Step::ProductCheck, &terms);
        self.add_opening(Step::ProductErrors, CHALLENGE_COUNT);
    }

    /// Adds one round's part of a batch of `batch_size` preparations for `cell_count` cells.
    pub fn add_preparation(&mut self, cell_count: usize, batch_size: usize) {
        let (lanes, grids) = (self.lanes.product, self.list_grids(cell_count, batch_size));
        let mut batch = Self::from_lanes(self.live_count, self.threshold, self.lanes);
        let (mut layer_count, mut sum_count, mut sum_lanes) = (0, 0, 1);
        for Stage { block_size: size, block_count: count, table_lanes } in list_stages(&grids) {
            let basis = Basis::choose(size);
            let plane_counts = Vec::from_iter(basis.iter_plane_counts());
            // Each layer transposes, and the last one leaves the blocks in the lanes.
            for (&plane_count, [rows, columns]) in
                plane_counts.iter().rev().zip([[count, size], [size, count]].into_iter().cycle())
            {
                batch.add_dealings(Step::Powers, &[self.describe_product([plane_count, rows, columns], lanes)]);
            }
            let power_count = basis.get_power_count();
            let products = [([power_count, size, count], table_lanes), ([1, power_count, count], lanes)];
            batch.add_dealings(Step::Permutations, &products.map(|(shape, lanes)| self.describe_product(shape, lanes)));
            batch.add_equation(&[[count, size]], &[count, 4 * size]);
            layer_count = layer_count.max(plane_counts.len() + 3);
            sum_count += count * power_count.div_ceil(lanes);
            sum_lanes = sum_lanes.max(balance_lanes(power_count, lanes));
        }
        batch.add_opening(Step::PowerSums, sum_count.div_ceil(self.threshold + sum_lanes) * (sum_lanes + 1));
        let describe_matrices = |&StoredGrid { grid, lanes }: &StoredGrid| {
            let source = self.get_layout([grid.block_size, grid.block_count, grid.block_size], lanes);
            Transposition { source, lanes, surplus_count: self.threshold }
        };
        batch.add_dealings(Step::Inversion, &Vec::from_iter(grids.iter().map(describe_matrices)));
        let describe_positions = |&StoredGrid { grid, lanes }: &StoredGrid| {
            self.describe_product([1, grid.block_size, grid.block_count], lanes)
        };
        batch.add_dealings(Step::Positions, &Vec::from_iter(grids.iter().map(describe_positions)));
        let (products, sums): (Vec<_>, Vec<_>) =
            grids.iter().map(|StoredGrid { grid, .. }| ([grid.block_size, grid.block_count], grid.block_size)).unzip();
        batch.add_equation(&products, &sums);
        (batch.layer_count, batch.opening_count) = (layer_count + 4, 1);
        self.add_mean(batch, batch_size);
    }

    /// Adds the shuffle, the delivery and the rows of `cell_count` cells with `input_lanes` lanes. That is the mean over
    /// the grids of a batch of preparations, and over the rounds that keep the mailboxes or their partition.
    pub fn add_round(&mut self, cell_count: usize, client_capacity: usize, input_lanes: usize, code: Code) {
        let grids = self.list_grids(cell_count, choose_batch_size(cell_count) as usize);
        let mut batch = Self::from_lanes(self.live_count, self.threshold, self.lanes);
        let period = MAILBOX_RESHARE_ROUNDS as usize;
        for (grid, round) in grids.iter().flat_map(|stored| (0..period).map(move |round| (stored.grid, round))) {
            batch.keeps_mailboxes = round > 0 && self.lanes.product > self.narrow_lanes;
            batch.keeps_partition = round > 0;
            batch.add_shuffle(grid, cell_count, client_capacity, &[input_lanes], code);
        }
        self.add_mean(batch, grids.len() * period);
    }

    /// Like [`Self::add_round`] on `grid`, with one input group for each of `input_lanes`.
    pub(crate) fn add_shuffle(
        &mut self,
        grid: Grid,
        cell_count: usize,
        client_capacity: usize,
        input_lanes: &[usize],
        code: Code,
    ) {
        let cell_layout @ CellLayout { high_digit_base, low_digit_base } = CellLayout::from_capacity(client_capacity);
        let (lanes, element_count) = (self.lanes, cell_layout.get_element_count());
        let (Grid { block_size, block_count }, plane_count) = (grid, grid.count_input_planes(cell_count));

        let matrices = self.describe_factor([block_size + 1, block_count, block_size], lanes.product);
        // Each group deals the sharings in which it has a cell, so a sharing has at most one group for each lane.
        let mut input_lanes = input_lanes.to_vec();
        input_lanes.sort_unstable();
        let groups = input_lanes.into_iter().take(lanes.product).map(|lanes| Transposition {
            source: Layout::new([plane_count, block_count, element_count], lanes, get_degree(self.threshold, lanes)),
            ..matrices
        });
        self.add_dealings(Step::Input, &Vec::from_iter(groups.chain([matrices])));
        let symbol_bytes = cell_count.div_ceil(lanes.product) * ELEMENT_BYTES;
        self.record_message(Step::CellIds, symbol_bytes);
        self.add_bytes(Step::CellIds, symbol_bytes * (self.live_count / NEWCOMER_DIVISOR));

        let stripe_count = grid.choose_stripe_count(lanes.product);
        let (striped_size, striped_planes) =
            (stripe_count * block_size, CIPHERTEXT_ELEMENTS.len().div_ceil(stripe_count));
        let cells = self.describe_product([striped_planes, striped_size, block_count], lanes.product);
        let positions = self.describe_product([high_digit_base + 1, plane_count, block_count], lanes.product);
        let others = self.describe_factor([low_digit_base + 2, plane_count, block_count], lanes.product);
        let matrices = self.describe_factor([block_count, striped_size, block_count], lanes.product);
        let terms = self.describe_factor([CHALLENGE_COUNT * TERM_COUNT, plane_count, block_count], lanes.check);
        self.add_dealings(Step::FirstStage, &[cells, positions, others, matrices, terms]);
        self.add_opening(Step::Validation, CHALLENGE_COUNT * plane_count.div_ceil(lanes.check));

        let cells = self.describe_product([striped_planes, block_count, striped_size], lanes.body);
        let entries = self.describe_factor([2, block_count, plane_count], lanes.body);
        let mailboxes = self.add_addresses([block_count, plane_count], client_capacity);
        self.add_dealings(Step::Results, &[&[cells, entries], &mailboxes[..]].concat());
        let sum_count = if self.keeps_mailboxes { 1 } else { 4 } * MAILBOX_ELEMENTS;
        let first_factors = [plane_count, block_count];
        let products = [first_factors, first_factors, [block_count, striped_size], [block_count, plane_count]];
        self.add_equation(&products, &[striped_size, 3 * plane_count, block_count, sum_count]);

        let bodies = self.get_layout([BODY_ELEMENTS, block_size, block_count], lanes.body);
        let bodies = BodyLayout::from_tensor_layout(bodies, CommitLines { line_count: 1, ..CommitLines::default() });
        let receiver_count = bodies.count_first_senders(self.live_count, self.threshold) - self.threshold;
        let message_bytes = dense::get_byte_count(bodies.get_message_elements(code));
        self.record_message(Step::Rows, message_bytes);
        self.add_bytes(Step::Rows, message_bytes * receiver_count);
        (self.layer_count, self.opening_count) = (self.layer_count + 5, self.opening_count + 3);
    }

    /// Adds the layer of the addresses, and describes the transpositions of the mailboxes.
    fn add_addresses(&mut self, [block_count, plane_count]: [usize; 2], client_count: usize) -> Vec<Transposition> {
        let (lanes, digits) = (self.lanes, self.get_layout([1, block_count, plane_count], self.lanes.product));
        let Layout { lanes: mailbox_lanes, degree, .. } = self.get_layout([1, 1, MAILBOX_ELEMENTS], lanes.mailbox);
        let previous = MailboxLayout { client_count, lanes: mailbox_lanes, degree, sum_set: SumSet::All };
        let inputs = DeliveryInputs {
            client_count,
            digits,
            previous: (!self.keeps_mailboxes).then_some(previous),
            allows_merging: true,
        };
        let delivery = Delivery::choose(inputs, lanes);
        let ((high_count, low_count), area) = (delivery.get_rectangle_counts(), delivery.get_lanes());
        let sides = [(high_count, 0), (low_count, digits.lanes)].map(|(count, first_lane)| Layout {
            plane_count: count * block_count,
            row_count: area,
            first_lane,
            ..digits
        });
        let mut sources =
            get_merged_layout(sides).filter(|_| delivery.is_merged).map_or(sides.into(), |layout| vec![layout]);
        let rectangle_count = high_count * low_count;
        let stored = [rectangle_count, area, MAILBOX_ELEMENTS];
        sources.extend(inputs.previous.map(|_| self.get_layout(stored, lanes.mailbox)));
        let describe_source = |source| Transposition { source, lanes: area, surplus_count: 0 };
        let mut addresses = Vec::from_iter(sources.into_iter().map(describe_source));
        let transposed = [rectangle_count, MAILBOX_ELEMENTS, area];
        let mut results = vec![self.describe_product(transposed, lanes.mailbox)];
        if !self.keeps_partition && has_partitions(client_count, self.threshold) {
            let source = self.get_layout(stored, lanes.mailbox);
            addresses.push(Transposition { source, lanes: area, surplus_count: self.threshold });
            results.push(self.describe_factor(transposed, lanes.mailbox));
        }
        self.add_dealings(Step::Addresses, &addresses);
        results
    }
}
