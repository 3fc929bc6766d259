//! The parts of a cell that bypass the shuffle: its address, its tag and its mask. They stay in the cell's slot, whose
//! submission is public, and are combined there with its secret position x.

use std::collections::BTreeMap;

use qpost_field::Fp;
use qpost_protocol::SubmissionId;
use qpost_protocol::mailbox::{CELL_SUMS, SENDER_SUMS, get_cell_locator, get_sender_locator};
use qpost_protocol::parameters::CellLayout;
use qpost_protocol::table::{MASK_INDEX, TAG_INDEX};

use super::grid::Slot;
use crate::layer::{Request, Shared};
use crate::products::{Factors, LeftFactor, PowerFamily};
use crate::publish::Addresses;
use crate::{Layout, Tensor};

/// The public description of the cells in the grid.
pub(super) struct Bypass {
    pub cell_layout: CellLayout,
    /// The submission in each slot, unless it is known to be invalid.
    pub submissions: BTreeMap<Slot, SubmissionId>,
    pub own_point: Fp,
}

impl Bypass {
    /// Returns the product `[w, i; b]` that has x times each element of the high digit, and then x. That is zero in a slot
    /// without a submission, whose entry would otherwise reveal its position.
    pub fn factor_positions(&self, cells: &Tensor, positions: Tensor) -> Factors {
        let is_used = |_, plane, block| Fp::new(self.submissions.contains_key(&Slot { plane, block }).into());
        let used_slots = Tensor::from_public_values(positions.get_layout(), self.own_point, is_used);
        let high_digit = cells.slice_planes(CellLayout::HIGH_DIGIT_INDEX..self.cell_layout.get_low_digit_index());
        Factors::new(LeftFactor::Diagonal(positions), high_digit.concatenate_planes(&used_slots))
    }

    /// Requests the transpositions of the low digit, and of the tag and the mask, of `cells`, `[w, i; b]`. The low digit gets
    /// the lanes after those of the high digit, so that the delivery can merge them.
    pub fn request_other_elements(&self, cells: &Shared, lanes: usize) -> [Request; 2] {
        let low_digit = self.cell_layout.get_low_digit_index()..self.cell_layout.get_element_count();
        let entries = cells.as_ref().map(|cells| {
            cells.gather_rows(2, cells.get_layout().row_count, |index, plane| {
                Some(([TAG_INDEX, MASK_INDEX][index], plane))
            })
        });
        [
            Request::transpose(cells.as_ref().map(|cells| cells.slice_planes(low_digit)), lanes).with_first_lane(lanes),
            Request::transpose(entries, lanes),
        ]
    }

    /// Turns the results of both into the addresses, and the entries `[2, b; i]`: the tag, and x plus the mask.
    pub fn combine_results(&self, products: Shared, [low_digit, entries]: [Shared; 2]) -> (Addresses, Shared) {
        let (layout, high_digit_base) = (products.get_layout(), self.cell_layout.high_digit_base);
        let digits = [products.as_ref().map(|products| products.slice_planes(0..high_digit_base)), low_digit];
        let entries = products.zip(entries).map(|(products, entries)| {
            let mut masks = entries.slice_planes(1..2);
            masks.add_tensor(&products.slice_planes(high_digit_base..high_digit_base + 1));
            entries.slice_planes(0..1).concatenate_planes(&masks)
        });
        let families = vec![
            PowerFamily { rows: SENDER_SUMS, points: self.list_locators(layout, |id| get_sender_locator(id.client)) },
            PowerFamily { rows: CELL_SUMS, points: self.list_locators(layout, get_cell_locator) },
        ];
        (Addresses { digits, families }, entries)
    }

    /// Returns the locator of each (b, i) of `layout`.
    fn list_locators(&self, layout: Layout, get_locator: fn(SubmissionId) -> Fp) -> Vec<Fp> {
        let mut locators = vec![Fp::ZERO; layout.row_count * layout.column_count];
        for (slot, &id) in &self.submissions {
            locators[slot.block * layout.column_count + slot.plane] = get_locator(id);
        }
        locators
    }
}
