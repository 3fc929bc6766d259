//! Resharing the clients' sharings into the grid.

use std::collections::BTreeSet;

use qpost_field::{Elements, Fp};
use qpost_protocol::confirmation::get_cell_id;
use qpost_protocol::parameters::{CellLayout, get_degree};
use qpost_protocol::poll::Nonce;
use qpost_protocol::table::TAG_INDEX;
use qpost_protocol::{ServerSet, SubmissionId};

use super::grid::{Grid, Slot};
use crate::coin::Coin;
use crate::correction::ClientSharings;
use crate::error::require_argument;
use crate::layer::{ClientInputs, Request, Shared, open_privately, run_input_layer, take_array};
use crate::tensor::compute_lane_weights;
use crate::{Channel, Lanes, Layout, MpcError, Session, Step, Tensor, balance_lanes};

/// The submissions of one epoch. Everything but `shares`, `refuted` and `nonces` is the same on all participants.
pub struct InputGroup {
    /// The servers that deal first. If there are none, the attempt starts with a correction of all submissions. The caller must
    /// ensure that the honest ones have each submission outside `incomplete`, and the same nonce for it.
    pub dealers: ServerSet,
    /// The indices of the submissions that are corrected before `dealers` deal.
    pub incomplete: BTreeSet<usize>,
    /// The servers that deal in a correction, which include `dealers`.
    pub holders: ServerSet,
    /// l_in.
    pub lanes: usize,
    /// The threshold of the group's epoch, which may differ from the session's. Each client's sharing
    /// has degree `threshold + lanes - 1`.
    pub threshold: usize,
    /// The `client_capacity` of the group's epoch, which may be below the current one.
    pub client_capacity: usize,
    /// The submissions.
    pub ids: Vec<SubmissionId>,
    /// Whether their bodies end with a tag, which those of protocol 3 lack. Otherwise the round is the tag.
    pub has_tags: bool,
    /// This server's shares of each submission that it holds, or `None` unless it is one of `holders`.
    pub shares: Option<Vec<Option<Vec<Fp>>>>,
    /// The indices of the submissions that this server lacks because their client has sent it no valid share.
    pub refuted: BTreeSet<usize>,
    /// The nonce of each of `shares`, and zeros for a missing one.
    pub nonces: Vec<Nonce>,
}

/// The arrangement of one [`InputGroup`] in the grid.
struct GroupLayout<'a> {
    /// `[index into tiles, b % block lanes; w]`.
    layout: Layout,
    /// The ascending pairs of a plane and a tile of blocks in which the group has a slot. It deals no others.
    tiles: Vec<(usize, usize)>,
    cell_layout: CellLayout,
    slots: &'a [Slot],
    /// The public tag of each submission, or none if they have their own.
    public_tags: Vec<Fp>,
}

impl GroupLayout<'_> {
    /// Arranges this server's `shares` of each submission. The slots of other groups are zero.
    fn arrange_shares(&self, shares: &[&[Fp]]) -> Tensor {
        let mut source = Tensor::zeros(self.layout);
        for (share, slot) in shares.iter().zip(self.slots) {
            let (block_tile, lane) = (slot.block / self.layout.row_count, slot.block % self.layout.row_count);
            let index = self.tiles.partition_point(|&pair| pair < (slot.plane, block_tile));
            share.iter().zip(0..).for_each(|(&value, tile)| source.get_plane_mut(tile, index)[lane] = value);
        }
        source
    }

    /// Adds the group's `result`, the transposition of `layout`, to `cells`, `[w, i; b]`. The digits of `wider_layout` that the group's
    /// epoch lacks stay zero.
    fn add_cells(&self, cells: &mut Tensor, wider_layout: CellLayout, result: &Tensor, own_point: Fp) {
        let weights = compute_lane_weights(self.layout.row_count, own_point);
        for (&Slot { plane, block }, &tag) in self.slots.iter().zip(&self.public_tags) {
            cells.get_plane_mut(block / weights.len(), TAG_INDEX)[plane] += tag * weights[block % weights.len()];
        }
        let is_dealt = |&element: &usize| element != TAG_INDEX || self.public_tags.is_empty();
        for element in (0..wider_layout.get_element_count()).filter(is_dealt) {
            let Some(row) = self.cell_layout.find_narrow_index(wider_layout, element) else { continue };
            for (index, &(plane, tile)) in self.tiles.iter().enumerate() {
                cells.get_plane_mut(tile, element)[plane] += result.get_share(0, index, row);
            }
        }
    }
}

/// The result of the input layer.
pub(super) struct Inputs {
    /// `[w, i; b]`: element w of the cell in input plane i of block b.
    pub cells: Shared,
    /// The first stage's permutations, `[j, i; b]`, and the positions, `[1, i; b]`.
    pub factors: [Shared; 2],
    /// The slot of each submission of the concatenated groups.
    pub slots: Vec<Slot>,
    /// The submissions that do not decode. Their cells are zero.
    pub invalid: BTreeSet<usize>,
    /// The invalid submissions that could be valid with more holders, in ascending order.
    pub unproven: Vec<usize>,
    /// The identifier of each submission's cell.
    pub cell_ids: Vec<Fp>,
    /// A coin that was drawn after the cells were fixed.
    pub coin: Coin,
}

/// Returns the cell identifiers of a group, which are the first elements of the public nonces. No share of a cell is involved.
///
/// All honest dealers have the nonces of the sharings that they have dealt. Unless a correction has replaced the
/// `first_dealers`, those use their own. One of them fails unless it `has_all_inputs`. Each dealer sends every other participant its symbol of
/// their Reed-Solomon code, which has up to `max_lanes` of them per codeword.
async fn distribute_cell_ids<C: Channel>(
    session: &mut Session<C>,
    ClientInputs { sharings, dealers, nonces }: &ClientInputs,
    (first_dealers, has_all_inputs): (ServerSet, bool),
    max_lanes: usize,
) -> Result<Vec<Fp>, MpcError> {
    let lanes = balance_lanes(sharings.input_count, max_lanes.min(sharings.degree + 1));
    let layout = Layout::new([1, 1, sharings.input_count], lanes, lanes - 1);
    let weights = compute_lane_weights(lanes, session.get_own_point());
    let encode_tile = |tile: usize, _, _| {
        nonces.iter().skip(tile * lanes).zip(&weights).map(|(nonce, &weight)| get_cell_id(nonce) * weight).sum()
    };
    let symbols = sharings.shares.as_ref().map(|_| Tensor::from_fn(layout, encode_tile));
    let informed_servers = if first_dealers == *dealers { first_dealers } else { ServerSet::default() };
    let receivers = session.config.participants.difference(&informed_servers);
    let symbols = Shared::new(layout, dealers.clone(), symbols)
        .map(|symbols| receivers.iter().map(|receiver| (receiver, symbols.clone())).collect());
    let cell_ids = match open_privately(session, Step::CellIds, symbols).await? {
        Some(opened) => opened.get_row(0, 0),
        None => {
            let is_complete = has_all_inputs && nonces.len() == sharings.input_count;
            require_argument(is_complete, "a dealer must have every submission of its group")?;
            nonces.iter().map(get_cell_id).collect()
        }
    };
    session.extend_transcript(&Elements(cell_ids.clone()));
    Ok(cell_ids)
}

/// Reshares `groups`, in the order that the transcript seeds, and transposes `factors`.
pub(super) async fn reshare_inputs<C: Channel>(
    session: &mut Session<C>,
    (grid, cell_layout, lanes): (Grid, CellLayout, Lanes),
    groups: Vec<InputGroup>,
    factors: &[Shared; 2],
) -> Result<Inputs, MpcError> {
    let submission_count = groups.iter().map(|group| group.ids.len()).sum();
    let slots = grid.assign_slots(submission_count, session.get_transcript());
    let (plane_count, block_lanes) = (grid.count_input_planes(submission_count), lanes.fit_columns(grid.block_count));
    let (mut layouts, mut inputs, mut incomplete, mut free_slots) = (Vec::new(), Vec::new(), Vec::new(), &slots[..]);
    for group in groups.into_iter().filter(|group| !group.ids.is_empty()) {
        require_argument(group.lanes > 0, "the lanes of an input group must be positive")?;
        incomplete.push(group.incomplete);
        let InputGroup { dealers, holders, ids, has_tags, shares, refuted, nonces, .. } = group;
        let (input_count, public_tags) =
            (ids.len(), ids.iter().filter(|_| !has_tags).map(|id| Fp::from_u64(id.round)).collect());
        let (cell_layout, degree) =
            (CellLayout::from_capacity(group.client_capacity), get_degree(group.threshold, group.lanes));
        let slots = free_slots.split_off(..input_count).unwrap_or_default();
        let tiles = BTreeSet::from_iter(slots.iter().map(|slot| (slot.plane, slot.block / block_lanes)));
        let layout = Layout::new([tiles.len(), block_lanes, cell_layout.get_element_count()], group.lanes, degree);
        let row_count = layout.get_tile_count();
        let sharings = ClientSharings { holders, degree, input_count, row_count, shares, refuted };
        inputs.push(ClientInputs { sharings, dealers, nonces });
        layouts.push(GroupLayout { layout, tiles: Vec::from_iter(tiles), cell_layout, slots, public_tags });
    }
    let create_requests = |groups: &[Shared<Vec<&[Fp]>>]| {
        let sources = (groups.iter().zip(&layouts))
            .map(|(shares, layout)| shares.as_ref().map(|shares| layout.arrange_shares(shares)));
        sources.chain(factors.clone()).map(|source| Request::transpose(source, block_lanes)).collect()
    };
    let first_dealers = Vec::from_iter(inputs.iter().zip(&incomplete).map(|(group, incomplete)| {
        let dealers = if incomplete.is_empty() { group.dealers.clone() } else { ServerSet::default() };
        (dealers, group.sharings.get_complete_shares().is_some())
    }));
    let (mut layer, corrections) =
        run_input_layer(session, Step::Input, (&mut inputs, &incomplete), lanes.product, create_requests).await?;

    let mut cell_ids = Vec::new();
    for (group, first_dealers) in inputs.iter().zip(first_dealers) {
        cell_ids.extend(distribute_cell_ids(session, group, first_dealers, lanes.product).await?);
    }

    let (mut invalid, mut unproven, mut first_index) = (BTreeSet::new(), Vec::new(), 0);
    for (correction, layout) in corrections.iter().zip(&layouts) {
        invalid.extend(correction.invalid.iter().map(|index| first_index + index));
        unproven.extend(correction.unproven.iter().map(|index| first_index + index));
        first_index += layout.slots.len();
    }
    let shape = [cell_layout.get_element_count(), plane_count, grid.block_count];
    let mut cells = Tensor::zeros(Layout::new(shape, block_lanes, get_degree(session.config.threshold, block_lanes)));
    let own_point = session.get_own_point();
    let cells = Shared::zip_all(layer.results.iter().map(Shared::as_ref)).map(|results| {
        layouts
            .iter()
            .zip(results)
            .for_each(|(layout, result)| layout.add_cells(&mut cells, cell_layout, result, own_point));
        cells
    });
    Ok(Inputs { cells, factors: take_array(&mut layer.results), slots, invalid, unproven, cell_ids, coin: layer.coin })
}
