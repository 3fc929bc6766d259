//! The dropbox rows as a scan reads them.

use std::ops::Range;

use qpost_field::Fp;
use qpost_protocol::window::{ResidueClass, intersect_rows};

use super::plan::PollPlan;

/// Reads the part of some rows that has the given index.
pub type ReadPart<'a> = dyn Fn(usize) -> Option<Vec<Fp>> + Sync + 'a;

/// One server's verified code shares of the dropbox.
pub trait RowSource {
    /// Returns whether all of `rows` are stored.
    fn has_rows(&self, rows: Range<u64>) -> bool;

    /// Returns the concatenated shares of `rows`, or `None` if one is missing or damaged.
    fn read_rows(&self, rows: Range<u64>) -> Option<Vec<Fp>>;

    /// Returns `read_part(index)` for each index below `count`, unless one fails. A source may run them concurrently.
    fn read_parts(&self, count: usize, read_part: &ReadPart<'_>) -> Option<Vec<Vec<Fp>>> {
        (0..count).map(read_part).collect()
    }
}

/// The rows of `source`, with zeros in those that `plan` voids or has lost.
pub(super) struct PlannedRows<'a, S> {
    pub plan: &'a PollPlan,
    pub source: &'a S,
}

impl<S: RowSource> RowSource for PlannedRows<'_, S> {
    fn has_rows(&self, rows: Range<u64>) -> bool {
        self.plan.lost_rows.list_other_rows(&rows).into_iter().all(|part| self.source.has_rows(part))
    }

    fn read_rows(&self, rows: Range<u64>) -> Option<Vec<Fp>> {
        let get_offset = |row: u64| (row - rows.start) as usize * self.plan.code.get_row_elements();
        let mut elements = Vec::new();
        for part in self.plan.lost_rows.list_other_rows(&rows) {
            let (start, end) = (get_offset(part.start), get_offset(part.end));
            let stored = self.source.read_rows(part).filter(|stored| stored.len() == end - start)?;
            if start == 0 {
                elements = stored;
            } else {
                elements.resize(start, Fp::ZERO);
                elements.extend(stored);
            }
        }
        elements.resize(get_offset(rows.end), Fp::ZERO);
        for row in self.plan.voided_rows.iter().flat_map(|voided| intersect_rows(&rows, voided)) {
            elements[get_offset(row)..get_offset(row + 1)].fill(Fp::ZERO);
        }
        Some(elements)
    }

    fn read_parts(&self, count: usize, read_part: &ReadPart<'_>) -> Option<Vec<Vec<Fp>>> {
        self.source.read_parts(count, read_part)
    }
}

/// The rows of `source` that are in `class`, by their indices.
pub(super) struct ClassRows<'a, S> {
    pub class: ResidueClass,
    pub source: &'a S,
}

impl<S: RowSource + Sync> RowSource for ClassRows<'_, S> {
    fn has_rows(&self, indices: Range<u64>) -> bool {
        let get_rows = || self.class.get_row(indices.start)..self.class.get_row(indices.end - 1) + 1;
        indices.is_empty() || self.source.has_rows(get_rows())
    }

    fn read_rows(&self, indices: Range<u64>) -> Option<Vec<Fp>> {
        if self.class.get_stride() == 1 {
            return self.source.read_rows(indices);
        }
        let read_row = |offset: usize| {
            let row = self.class.get_row(indices.start + offset as u64);
            self.source.read_rows(row..row + 1)
        };
        Some(self.source.read_parts(indices.clone().count(), &read_row)?.concat())
    }
}
