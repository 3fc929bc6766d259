//! The dropbox rows as a scan reads them.

use std::ops::Range;

use qpost_field::Fp;
use qpost_protocol::window::{ResidueClass, intersect_rows};

use super::plan::PollPlan;

/// One server's verified code shares of the dropbox.
pub trait RowSource {
    /// Returns whether all of `rows` are stored.
    fn has_rows(&self, rows: Range<u64>) -> bool;

    /// Returns the concatenated shares of `rows`, or `None` if one is missing or damaged.
    fn read_rows(&self, rows: Range<u64>) -> Option<Vec<Fp>>;
}

/// Returns the rows of `class` that have `indices`, with zeros in those that `plan` voids.
pub(super) fn read_class_rows(
    plan: &PollPlan,
    source: &impl RowSource,
    class: ResidueClass,
    indices: Range<u64>,
) -> Option<Vec<Fp>> {
    let elements = if class.get_stride() == 1 {
        source.read_rows(indices.clone())?
    } else {
        let rows = indices.clone().map(|index| class.get_row(index)).map(|row| source.read_rows(row..row + 1));
        rows.collect::<Option<Vec<_>>>()?.concat()
    };
    let get_offset = |index: u64| (index - indices.start) as usize * plan.code.get_row_elements();
    let mut elements = Some(elements).filter(|elements| elements.len() == get_offset(indices.end))?;
    for index in plan.voided_rows.iter().flat_map(|voided| intersect_rows(&indices, &class.get_indices(voided))) {
        elements[get_offset(index)..get_offset(index + 1)].fill(Fp::ZERO);
    }
    Some(elements)
}
