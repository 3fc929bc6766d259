//! A round that version 0.1.0 sealed after its first stage, and did not commit before the upgrade.

use qpost_field::{Elements, Fp};
use qpost_protocol::ServerSet;
use qpost_protocol::legacy::{POWER_SUMS, encode_position};
use qpost_protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT, CellLayout, get_degree};
use qpost_protocol::position::Position;
use qpost_protocol::table::CommitLines;
use serde::{Deserialize, Serialize};

use crate::error::require_argument;
use crate::layer::{Request, Shared, run_layer};
use crate::products::{PowerFamily, ProductChecks};
use crate::publish::{Addresses, SecondStage, deliver_cells, replace_tags};
use crate::{Channel, Destination, Lanes, Layout, MpcError, RoundOutput, Session, Step, Tensor};

/// The bound on each dimension of a valid layout, which keeps size computations from overflowing.
const MAX_DIMENSION: usize = 1 << 16;

/// The public layout of [`ShuffledShares`], which the ledger has recorded with the seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShuffledLayout {
    /// The blocks of the second stage.
    block_count: usize,
    /// The cells in each of them.
    block_size: usize,
    cell_layout: CellLayout,
    lanes: usize,
    threshold: usize,
}

impl ShuffledLayout {
    fn is_valid(&self) -> bool {
        let CellLayout { high_digit_base, low_digit_base } = self.cell_layout;
        let dimensions = [self.block_count, self.block_size, high_digit_base, low_digit_base, self.lanes];
        dimensions.iter().all(|dimension| (1..=MAX_DIMENSION).contains(dimension)) && self.threshold <= MAX_DIMENSION
    }

    /// Returns the degree of the sharings.
    pub fn get_degree(&self) -> usize {
        get_degree(self.threshold, self.lanes)
    }
}

/// One server's stored shares of a sealed round.
#[derive(Clone, Serialize, Deserialize)]
pub struct ShuffledShares {
    layout: ShuffledLayout,
    /// A tensor that is now unused, the cells `[w, b; j]`, and the second stage's permutations `[m, j; b]`.
    tensors: [Elements; 3],
}

/// Runs the second stage of the sealed round of `layout`, and delivers its cells to `destination`. Every repetition
/// gives the same rows and mailbox contents. The senders of its cells are unknown, so it is delivered as in protocol 3, and
/// each body ends with `stamp`.
pub async fn complete_sealed_round<C: Channel>(
    session: &mut Session<C>,
    lanes: Lanes,
    (layout, holders, shares): (ShuffledLayout, ServerSet, Option<ShuffledShares>),
    stamp: Fp,
    destination: Destination,
) -> Result<RoundOutput, MpcError> {
    session.abort_on_error(require_argument(layout.is_valid(), "the sealed layout is out of range"))?;
    session.extend_transcript(&("sealed round", lanes, layout, &holders, stamp));
    let result = destination.extend_transcript(session);
    session.abort_on_error(result)?;
    let ShuffledLayout { block_count, block_size, cell_layout, .. } = layout;
    let mut tensors = shares.filter(|shares| shares.layout == layout).into_iter().flat_map(|own| own.tensors).skip(1);
    let shapes = [[cell_layout.get_element_count(), block_size, block_count], [block_size, block_count, block_size]];
    let [cells, permutations] = shapes.map(|shape| {
        let layout = Layout::new(shape, layout.lanes, layout.get_degree());
        Shared::new(layout, holders.clone(), tensors.next().and_then(|shares| Tensor::from_shares(layout, shares.0)))
    });
    // The cells pass to the current members, and empty blocks complete the last row of the dropbox.
    let [cells] = run_layer(session, Step::FirstStage, [Request::transpose_factor(lanes, cells)]).await?;
    let pad_blocks = |tensor: Tensor| {
        let (plane_count, row_count) = (tensor.get_layout().plane_count, block_count.next_multiple_of(COLUMN_COUNT));
        tensor.gather_rows(plane_count, row_count, |plane, block| (block < block_count).then_some((plane, block)))
    };
    let requests = [cells, permutations].map(|source| Request::transpose_factor(lanes, source.map(pad_blocks)));
    let [cells, permutations] = run_layer(session, Step::FirstStage, requests).await?;
    let mut stage = SecondStage { cells, permutations, stripe_count: 1, checks: ProductChecks::new(lanes) };
    let deliver = async {
        let elements = CellLayout::HIGH_DIGIT_INDEX..cell_layout.get_element_count();
        let digits = stage.permute_elements(session, elements, lanes.fit_columns(block_size)).await?;
        let (block_count, first_index) = (digits.get_layout().row_count, destination.first_row * COLUMN_COUNT as u64);
        let indices = (0..block_count).flat_map(|block| (0..block_size).map(move |index| index * block_count + block));
        let points = indices.map(|index| encode_position(Position::from_linear_index(first_index + index as u64)));
        let families = vec![PowerFamily { rows: POWER_SUMS, points: points.collect() }];
        let CellLayout { high_digit_base: high_base, low_digit_base } = cell_layout;
        let digits = [0..high_base, high_base..high_base + low_digit_base]
            .map(|planes| digits.as_ref().map(|digits| digits.slice_planes(planes)));
        let addresses = Addresses { digits, families };
        let assemble = |bodies: Shared, _| (bodies.map(|bodies| replace_tags(bodies, stamp)), CommitLines::default());
        deliver_cells(session, lanes, (stage, BODY_ELEMENTS, Vec::new()), addresses, destination, assemble).await
    };
    let result = deliver.await;
    session.abort_on_error(result)
}
