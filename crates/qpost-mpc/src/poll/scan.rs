//! The local product of the digit shares and the stored code shares.

use std::ops::Range;

use qpost_field::{Fp, Matrix, add_assign, add_scaled, get_party_point, multiply_matrices};
use qpost_protocol::parameters::{BODY_ELEMENTS, CHECKSUM_ELEMENTS, STORED_CELL_ELEMENTS, WINDOW_SIDE};
use qpost_protocol::position::{Position, compute_body_checksum, compute_code_weights, compute_position_checksum};
use qpost_protocol::window::{HIGH_DIGIT_BASE, INDEX_LINE_START, LINE_ROWS, get_row_digits, open_filler_stream};

use super::digits::DigitShares;
use super::index_line::{INDEX_ROWS, IndexLine};
use super::plan::{PollPlan, WindowPlan};

/// One server's shares of the polled cells, before they are reshared.
pub struct ScannedReplies {
    /// For each window of the plan that this server holds, one cell per reply plane.
    pub(super) windows: Vec<Option<Vec<Fp>>>,
}

/// The reason that a scan failed.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum ScanError<E> {
    /// `read_rows` returned an error.
    #[error("cannot read the dropbox: {0}")]
    Read(E),
    /// `read_rows` succeeded, but did not pass exactly the requested rows in ascending order.
    #[error("the dropbox did not return exactly the rows {0:?}")]
    WrongRows(Range<u64>),
}

/// Multiplies the digits by every window of `plan` that this server holds. It blocks.
///
/// `read_rows(range, consume)` must pass the rows of `range` in ascending order to
/// `consume(first_row, rows)`, whole rows at a time. A row is one stored cell per group. Each stored
/// row is read once per window, and at most [`LINE_ROWS`] rows are in memory.
pub fn scan_windows<E>(
    plan: &PollPlan,
    digits: &DigitShares,
    mut read_rows: impl FnMut(Range<u64>, &mut dyn FnMut(u64, &[Fp])) -> Result<(), E>,
) -> Result<ScannedReplies, ScanError<E>> {
    let mut line = Line {
        groups: vec![Matrix::zeros(WINDOW_SIDE, STORED_CELL_ELEMENTS); plan.group_count],
        code_weights: (0..plan.group_count)
            .map(|group| compute_code_weights(plan.code_lanes, group, get_party_point(digits.own_id.0)))
            .collect(),
    };
    let scan_window = |window: &WindowPlan| {
        if !window.holders.contains(digits.own_id) {
            return Ok(None);
        }
        let mut replies = vec![Fp::ZERO; window.batches.len() * STORED_CELL_ELEMENTS];
        let mut index_line = IndexLine::new(plan.group_count);
        for line_index in window.rows.start / LINE_ROWS..window.rows.end.div_ceil(LINE_ROWS) {
            let rows = line_index * LINE_ROWS..(line_index + 1) * LINE_ROWS;
            let stored_rows = rows.start.max(window.rows.start)..rows.end.min(window.rows.end);
            line.load_rows(stored_rows.clone(), &mut read_rows)?;
            index_line.add_rows(stored_rows, &line.groups);
            rows.clone().filter(|row| !window.rows.contains(row)).for_each(|row| line.write_filler(row));
            line.add_products(plan, window, &digits.shares, get_row_digits(rows.start)[0], &mut replies);
        }
        for row in INDEX_ROWS {
            (0..plan.group_count).for_each(|group| line.write_cell(row, group, index_line.get_body(row, group)));
        }
        line.add_products(plan, window, &digits.shares, get_row_digits(INDEX_LINE_START)[0], &mut replies);
        let mut planes = vec![Fp::ZERO; window.reply_plane_count * STORED_CELL_ELEMENTS];
        for (reply, plane) in replies.chunks(STORED_CELL_ELEMENTS).zip(&window.reply_planes) {
            add_assign(&mut planes[plane * STORED_CELL_ELEMENTS..][..STORED_CELL_ELEMENTS], reply);
        }
        Ok(Some(planes))
    };
    Ok(ScannedReplies { windows: plan.windows.iter().map(scan_window).collect::<Result<_, _>>()? })
}

/// This server's code shares of the rows that have one high digit.
struct Line {
    /// For each group, one cell per low digit.
    groups: Vec<Matrix>,
    /// For each group, turns one public value per column into this server's code share.
    code_weights: Vec<Vec<Fp>>,
}

impl Line {
    fn load_rows<E>(
        &mut self,
        rows: Range<u64>,
        read_rows: &mut impl FnMut(Range<u64>, &mut dyn FnMut(u64, &[Fp])) -> Result<(), E>,
    ) -> Result<(), ScanError<E>> {
        let row_length = self.groups.len() * STORED_CELL_ELEMENTS;
        let (mut next_row, mut is_in_order) = (rows.start, true);
        let mut consume = |first_row: u64, elements: &[Fp]| {
            is_in_order &= first_row == next_row && elements.len().is_multiple_of(row_length);
            for row in elements.chunks_exact(row_length) {
                for (group, cell) in self.groups.iter_mut().zip(row.chunks_exact(STORED_CELL_ELEMENTS)) {
                    group.row_mut(get_row_digits(next_row)[1]).copy_from_slice(cell);
                }
                next_row += 1;
            }
        };
        read_rows(rows.clone(), &mut consume).map_err(ScanError::Read)?;
        if is_in_order && next_row == rows.end { Ok(()) } else { Err(ScanError::WrongRows(rows)) }
    }

    /// Writes the code shares of `row` as if each of its cells held the row's filler body.
    fn write_filler(&mut self, row: u64) {
        // All columns have the same body, so its codeword is constant.
        let body = open_filler_stream(row).take_elements(BODY_ELEMENTS);
        (0..self.groups.len()).for_each(|group| self.write_cell(row, group, &body));
    }

    /// Writes the code share `body` of a row that is not stored, and the code share of its checksum.
    fn write_cell(&mut self, row: u64, group: usize, body: &[Fp]) {
        let mut checksum: [Fp; CHECKSUM_ELEMENTS] = compute_body_checksum(body);
        for (lane, &weight) in self.code_weights[group].iter().enumerate() {
            let column = group * self.code_weights[group].len() + lane;
            add_scaled(&mut checksum, weight, &compute_position_checksum(Position { row, column }));
        }
        let cell = self.groups[group].row_mut(get_row_digits(row)[1]);
        cell[..BODY_ELEMENTS].copy_from_slice(body);
        cell[BODY_ELEMENTS..].copy_from_slice(&checksum);
    }

    /// Adds this line's terms to `replies`, with one matrix product per group.
    fn add_products(
        &self,
        plan: &PollPlan,
        window: &WindowPlan,
        digits: &Matrix,
        high_digit: usize,
        replies: &mut [Fp],
    ) {
        let mut offset = 0;
        for batches in plan.batches[window.batches.clone()].chunk_by(|left, right| left.group == right.group) {
            let mut selectors = Matrix::zeros(batches.len(), WINDOW_SIDE);
            for index in 0..batches.len() {
                let (high, low) = digits.row(window.batches.start + offset + index).split_at(HIGH_DIGIT_BASE);
                add_scaled(selectors.row_mut(index), high[high_digit], low);
            }
            let cells = self.groups[batches[0].group].as_slice();
            let output = &mut replies[offset * STORED_CELL_ELEMENTS..][..batches.len() * STORED_CELL_ELEMENTS];
            multiply_matrices(selectors.as_slice(), cells, output, batches.len(), WINDOW_SIDE, STORED_CELL_ELEMENTS);
            offset += batches.len();
        }
    }
}
