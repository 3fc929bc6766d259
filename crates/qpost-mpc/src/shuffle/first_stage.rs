//! The first stage of the shuffle, whose reshare is the largest of a round.
//!
//! The elements of a cell are divided into components. Each component is shared at its own lane points, and is
//! multiplied by its own copy of the permutations. The products are [merged](crate::merge) before their reshare.

use std::ops::Range;

use qpost_protocol::parameters::{BODY_ELEMENTS, get_degree};

use super::grid::Grid;
use crate::merge::Merge;
use crate::{Channel, Layout, MpcError, Request, Session, Step, Tensor, reshare};

/// Each further component saves less, and costs a copy of the permutations.
const MAX_COMPONENT_COUNT: usize = 4;

/// Returns the most components whose merged product the product quorum of `lanes` determines.
pub(crate) fn get_component_count(lanes: usize, threshold: usize) -> usize {
    (1 + threshold / lanes).min(MAX_COMPONENT_COUNT)
}

/// Requests the copy `[j, i; b]` of `permutations`, `[j, b; i]`, for each component.
pub(super) fn request_copies(permutations: &Tensor, threshold: usize) -> Vec<Request> {
    let lanes = permutations.get_layout().lanes;
    let request_copy = |component| Request::transpose(permutations.clone(), lanes).with_first_lane(component * lanes);
    (0..get_component_count(lanes, threshold)).map(request_copy).collect()
}

/// The elements of a cell that belong to each component. Component g has the lanes from g times the grid's lanes.
#[derive(Clone)]
pub(crate) struct Components {
    pub elements: Vec<Range<usize>>,
}

impl Components {
    /// Divides `element_count` elements between the rows of a client's sharing with `input_lanes` lanes. Component 0
    /// has the last elements, so that the keep bit and the address are validated in the first lanes.
    pub fn new(component_count: usize, element_count: usize, input_lanes: usize) -> Self {
        let row_count = element_count.div_ceil(input_lanes);
        let get_bound = |index: usize| match index * row_count / component_count {
            _ if index == component_count => element_count,
            row => row.min(BODY_ELEMENTS / input_lanes) * input_lanes,
        };
        Self { elements: (0..component_count).rev().map(|index| get_bound(index)..get_bound(index + 1)).collect() }
    }

    /// Returns the description of the products `[w, j; b]`, in which every component has the length of the longest.
    pub fn describe_products(&self, grid: Grid, threshold: usize) -> Merge {
        let length = self.elements.iter().map(Range::len).max().unwrap_or(0);
        let shape = [length, grid.block_size, grid.block_count];
        let first = Layout::new(shape, grid.lanes, 2 * get_degree(threshold, grid.lanes));
        Merge { first, component_count: self.elements.len() }
    }
}

/// Permutes each block of `cells`, `[i, w; b]`, whose rows have the lanes of their components. Returns `[w, b; j]`: the
/// cells at position j of all blocks form block j of the second stage.
pub(super) async fn run_first_stage<C: Channel>(
    session: &mut Session<C>,
    grid: Grid,
    components: &Components,
    permutations: Vec<Tensor>,
    cells: Tensor,
) -> Result<Tensor, MpcError> {
    let (merge, element_count) =
        (components.describe_products(grid, session.config.threshold), cells.get_layout().row_count);
    let multiply_component = |(permutations, elements): (Tensor, &Range<usize>)| {
        let get_source = |position, row| (row < elements.len()).then_some((position, elements.start + row));
        let rows = cells.gather_rows(grid.block_size, merge.first.plane_count, get_source);
        permutations
            .multiply_columns(&rows.with_first_lane(permutations.get_layout().first_lane))
            .swap_planes_and_rows()
    };
    let products = permutations.into_iter().zip(&components.elements).map(multiply_component).collect();
    drop(cells);
    let holders = session.config.participants.clone();
    let [merged] =
        reshare(session, Step::FirstStage, [Request::transpose_merged(holders, merge, products, grid.lanes)]).await?;
    Ok(merged.gather_rows(element_count, grid.block_count, |element, block| {
        let component = components.elements.iter().position(|elements| elements.contains(&element))?;
        Some((element - components.elements[component].start, merge.get_column(component, block)))
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn components_cover_a_cell_and_the_first_has_its_address() {
        for (count, lanes) in
            (1..=MAX_COMPONENT_COUNT).flat_map(|count| [1, 3, 150, 300, 2000].map(|lanes| (count, lanes)))
        {
            for element_count in [1127, 1265, 1571, 3123] {
                let Components { elements } = Components::new(count, element_count, lanes);
                assert!(elements.iter().rev().cloned().flatten().eq(0..element_count));
                assert!(elements.len() == count && elements[0].start <= BODY_ELEMENTS);
            }
        }
        assert_eq!(Components::new(get_component_count(73, 100), 1265, 150).elements, [600..1265, 0..600]);
    }
}
