//! The second shuffle stage, for the kept cells only.
//!
//! The opened keep bits name the kept outputs m of each block j. Row m of the block's permutation matrix,
//! multiplied by the block's cells, gives that output. Blocks are lanes, so the work is proportional to the
//! most kept cells that any block has.

use qpost_protocol::ServerSet;
use qpost_protocol::parameters::{BODY_ELEMENTS, CellLayout, get_dealer_quorum, get_degree};

use crate::verify::reshare_and_verify;
use crate::{
    Channel, Layout, MpcError, Request, Session, SessionConfig, ShuffledLayout, Step, Tensor, balance_lanes, reshare,
};

/// The input of the second stage. The tensors are this server's shares, if it has any.
pub(super) struct SealedCells {
    pub layout: ShuffledLayout,
    pub holders: ServerSet,
    /// `[w, b; j]`.
    pub cells: Option<Tensor>,
    /// `[m, j; b]`.
    pub permutations: Option<Tensor>,
}

impl SealedCells {
    /// Returns whether the holders can reshare a product of the cells about as reliably as the participants can
    /// reshare any other product of an attempt with `max_lanes`. Each comparison has a small tolerance.
    fn can_multiply_in_place(&self, config: &SessionConfig, max_lanes: usize) -> bool {
        let (lanes, holder_count) = (self.layout.get_lanes(), self.holders.intersection(&config.participants).len());
        let product_degree = self.layout.get_degree() + get_degree(config.threshold, lanes);
        19 * holder_count / 20 >= get_dealer_quorum(config.threshold, product_degree)
            && 20 * holder_count >= 19 * config.participants.len()
            && 8 * lanes <= 9 * max_lanes
    }
}

/// Returns a number of kept cells that any block exceeds in under 1% of the rounds: four standard deviations
/// above the mean. In all other rounds, message sizes do not depend on where the kept cells are.
pub(crate) fn get_plane_count(kept_count: usize, block_count: usize, block_size: usize) -> usize {
    ((kept_count + 4 * (kept_count * block_count).isqrt()) / block_count + 2).min(block_size)
}

/// Returns the unverified bodies and addresses, both `[r, j; w]`, and the plane and row that each of `kept`
/// has in them. `kept` lists the outputs (m, j).
pub(super) async fn select_kept_cells<C: Channel>(
    session: &mut Session<C>,
    sealed: SealedCells,
    kept: &[(usize, usize)],
    max_lanes: usize,
) -> Result<([Tensor; 2], Vec<(usize, usize)>), MpcError> {
    let is_in_place = sealed.can_multiply_in_place(&session.config, max_lanes);
    let [_, cell_layout, permutation_layout] = sealed.layout.get_tensor_layouts();
    let (block_count, block_size) = (cell_layout.column_count, cell_layout.row_count);
    let mut outputs = vec![Vec::new(); block_count];
    let assign_slot = |&(output, block): &(usize, usize)| {
        outputs[block].push(output);
        (outputs[block].len() - 1, block)
    };
    let slots = kept.iter().map(assign_slot).collect();
    let plane_count =
        outputs.iter().map(Vec::len).fold(get_plane_count(kept.len(), block_count, block_size), usize::max);

    let get_output = |plane: usize, block: usize| Some((*outputs[block].get(plane)?, block));
    let rows = sealed.permutations.map(|permutations| permutations.gather_rows(plane_count, block_count, get_output));
    let lanes = if is_in_place { cell_layout.lanes } else { balance_lanes(block_count, max_lanes) };
    let row_layout = Layout { plane_count, ..permutation_layout };
    let request = Request::transpose_from(sealed.holders.clone(), row_layout, rows, lanes);
    // Both factors are verified first. With a wrong share of one, a later check would test a guess of the other's share.
    let (selectors, holders, cell_degree, cells) = if is_in_place {
        let [selectors] = reshare_and_verify(session, Step::Selection, [request]).await?;
        (selectors, sealed.holders, cell_layout.degree, sealed.cells)
    } else {
        // The first transposition hands the cells to the participants, and the second restores the layout.
        let handover =
            Request::transpose_from(sealed.holders, cell_layout, sealed.cells, balance_lanes(block_size, max_lanes));
        let [selectors, cells] = reshare(session, Step::Selection, [request, handover]).await?;
        let [cells] = reshare_and_verify(session, Step::Selection, [Request::transpose(cells, lanes)]).await?;
        (selectors, session.config.participants.clone(), cells.get_layout().degree, Some(cells))
    };

    // `[r, b; j]` by `[b, w; j]`.
    let product = cells.map(|cells| selectors.multiply_columns(&cells.swap_planes_and_rows()));
    let degree = selectors.get_layout().degree + cell_degree;
    let requests = [0..BODY_ELEMENTS, CellLayout::HIGH_DIGIT_INDEX..cell_layout.plane_count].map(|elements| {
        let layout = Layout::new([plane_count, elements.len(), block_count], lanes, degree);
        let source = product.as_ref().map(|product| product.slice_rows(elements));
        Request::transpose_from(holders.clone(), layout, source, balance_lanes(layout.row_count, max_lanes))
    });
    Ok((reshare(session, Step::SecondStage, requests).await?, slots))
}
