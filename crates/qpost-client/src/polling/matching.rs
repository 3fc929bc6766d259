//! Assigns the unread cells of one column to its future polls, or *slots*, so that they are read as early as possible.
//!
//! Each slot in turn gets a cell along an augmenting path, which moves other cells between earlier slots. The matched
//! slots are thus the earliest possible ones, for every number of cells.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

/// The pairs of a cell and a slot after which a matching ignores later slots. It bounds the time of one choice.
const MAX_EDGES: usize = 1 << 14;

#[derive(Clone, Copy, Default)]
struct CellNode {
    /// The index of its slot.
    slot: Option<usize>,
    /// The index of the slot from which a search has reached it. It stays after a failure, since no later path can use it.
    parent: Option<usize>,
}

struct SlotNode {
    number: u64,
    readable_cells: Vec<usize>,
    cell: Option<usize>,
}

/// Returns the cell of each matched slot. Where it makes no difference, a lower cell gets an earlier slot.
///
/// Cells are the indices below `cell_count`. `find_slot(cell, slot)` returns the first slot from `slot` on that can read it.
pub fn match_cells(cell_count: usize, find_slot: impl Fn(usize, u64) -> Option<u64>) -> BTreeMap<u64, usize> {
    let find_edge = |cell, slot| Some(Reverse((find_slot(cell, slot)?, cell)));
    let mut edges = BinaryHeap::from_iter((0..cell_count).filter_map(|cell| find_edge(cell, 0)));
    let (mut cells, mut slots) = (vec![CellNode::default(); cell_count], Vec::new());
    let (mut unmatched_count, mut edge_count) = (edges.len(), 0);
    while let Some(&Reverse((number, _))) = edges.peek().filter(|_| unmatched_count > 0 && edge_count < MAX_EDGES) {
        let mut readable_cells = Vec::new();
        while let Some(&Reverse((_, cell))) = edges.peek().filter(|Reverse((slot, _))| *slot == number) {
            edges.pop();
            edges.extend(find_edge(cell, number + 1));
            readable_cells.push(cell);
        }
        edge_count += readable_cells.len();
        slots.push(SlotNode { number, readable_cells, cell: None });
        unmatched_count -= usize::from(match_last_slot(&mut cells, &mut slots));
    }
    slots.into_iter().filter_map(|slot| Some((slot.number, slot.cell?))).collect()
}

/// Searches breadth-first for a path from the last of `slots` to an unmatched cell. Returns whether it has applied one.
fn match_last_slot(cells: &mut [CellNode], slots: &mut [SlotNode]) -> bool {
    let (mut queue, mut visited_cells, mut free_cell) = (vec![slots.len() - 1], Vec::new(), None);
    for index in 0.. {
        let Some(&slot) = queue.get(index).filter(|_| free_cell.is_none()) else { break };
        for &cell in &slots[slot].readable_cells {
            if free_cell.is_none() && cells[cell].parent.is_none() {
                cells[cell].parent = Some(slot);
                visited_cells.push(cell);
                queue.extend(cells[cell].slot);
                free_cell = cells[cell].slot.is_none().then_some(cell);
            }
        }
    }
    if free_cell.is_none() {
        return false;
    }
    while let Some((cell, slot)) = free_cell.and_then(|cell| Some((cell, cells[cell].parent?))) {
        cells[cell].slot = Some(slot);
        free_cell = slots[slot].cell.replace(cell);
    }
    visited_cells.into_iter().for_each(|cell| cells[cell].parent = None);
    true
}

#[cfg(test)]
mod tests {
    use qpost_runtime::Rng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Returns the most cells that `free_slots` can read. Each cell's slots, and `free_slots`, are bit masks.
    fn count_readable_cells(cells: &[u16], free_slots: u16) -> usize {
        let Some((&slots, others)) = cells.split_first() else { return 0 };
        let choices = (0..16).map(|slot| 1 << slot).filter(|bit| slots & free_slots & bit != 0);
        let counts = choices.map(|bit| 1 + count_readable_cells(others, free_slots & !bit));
        counts.fold(count_readable_cells(others, free_slots), usize::max)
    }

    #[test]
    fn every_prefix_of_the_slots_reads_as_many_cells_as_an_exhaustive_search() {
        let mut rng = Rng::seed_from_u64(1);
        for _ in 0..200 {
            let cells: [u16; 6] = std::array::from_fn(|_| rng.random::<u16>() & rng.random::<u16>() & 0x1ff);
            let matching = match_cells(6, |cell, first| (first..16).find(|slot| cells[cell] >> slot & 1 == 1));
            assert!(matching.iter().all(|(slot, &cell)| cells[cell] >> slot & 1 == 1));
            assert_eq!(std::collections::BTreeSet::from_iter(matching.values()).len(), matching.len());
            for end in 1..10 {
                assert_eq!(matching.range(..end).count(), count_readable_cells(&cells, (1 << end) - 1), "{cells:?}");
            }
        }
    }

    #[test]
    fn cells_that_every_slot_can_read_keep_their_order() {
        assert!(match_cells(20, |_, slot| Some(slot)).into_iter().eq((0..20).zip(0..20)));
    }
}
