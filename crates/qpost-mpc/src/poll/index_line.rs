//! One server's code shares of the index pages of a window, which it collects during the scan.

use std::ops::Range;

use qpost_field::{Fp, Matrix};
use qpost_protocol::index::{create_empty_page, get_index_row, get_page, write_entry};
use qpost_protocol::window::{INDEX_LINE_START, LINE_ROWS, get_row_digits};

/// The rows of the index line.
pub(super) const INDEX_ROWS: Range<u64> = INDEX_LINE_START..INDEX_LINE_START + LINE_ROWS;

pub(super) struct IndexLine {
    /// For each low digit, one body per group.
    pages: Vec<Vec<Vec<Fp>>>,
}

impl IndexLine {
    /// Returns empty pages. All columns have the same body, so its codeword is constant.
    pub fn new(group_count: usize) -> Self {
        Self { pages: INDEX_ROWS.map(|row| vec![create_empty_page(row); group_count]).collect() }
    }

    /// Adds the entries of the stored `rows`. `groups` has, for each group, one cell per low digit.
    pub fn add_rows(&mut self, rows: Range<u64>, groups: &[Matrix]) {
        for row in rows {
            let page_digit = get_row_digits(get_index_row(get_page(row)))[1];
            for (page, cells) in self.pages[page_digit].iter_mut().zip(groups) {
                write_entry(page, row, cells.row(get_row_digits(row)[1]));
            }
        }
    }

    /// Returns the code share of the body in `row` of the index line.
    pub fn get_body(&self, row: u64, group: usize) -> &[Fp] {
        &self.pages[get_row_digits(row)[1]][group]
    }
}
