//! The local product of the selector shares and the stored code shares.

use std::cmp::Reverse;
use std::ops::Range;

use qpost_field::{Fp, Matrix, add_assign, add_scaled, multiply_matrices};
use qpost_protocol::code::Code;
use qpost_protocol::index::{get_entry_codewords, get_page_length, get_page_rows};
use qpost_protocol::window::{Window, count_low_indices, get_entry_pair};

use super::plan::{PlannedFetch, PollPlan};
use super::selectors::SelectorShares;

/// The most stored elements that are in memory at once.
const BLOCK_ELEMENTS: usize = 1 << 20;
/// The most batches in one matrix product.
const PRODUCT_BATCHES: usize = 240;

/// One server's verified code shares of the dropbox.
pub trait RowSource {
    /// Returns whether all of `rows` are stored.
    fn has_rows(&self, rows: Range<u64>) -> bool;

    /// Returns the concatenated shares of `rows`, or `None` if one is missing or damaged.
    fn read_rows(&self, rows: Range<u64>) -> Option<Vec<Fp>>;
}

/// The scan of one batch of a fetch.
struct BatchScan<'a> {
    fetch_index: usize,
    group: usize,
    window: Window,
    /// The rows of `window` that are in the plan.
    rows: Range<u64>,
    selector: &'a [Fp],
    reply: &'a mut [Fp],
}

/// Returns this server's share of the reply to each included fetch. It blocks, and reads each row at most once.
///
/// The share is `None` unless the server has the fetch's selectors and every row of its window. Any other value would be
/// an error that depends on the selector, and the gateway sees errors.
pub fn scan_windows(
    plan: &PollPlan,
    selectors: &SelectorShares,
    is_included: impl Fn(&PlannedFetch) -> bool,
    source: &impl RowSource,
) -> Vec<Option<Vec<Fp>>> {
    let mut replies = vec![None; plan.fetches.len()];
    let mut pending = Vec::new();
    for (fetch_index, (fetch, reply)) in plan.fetches.iter().zip(&mut replies).enumerate() {
        let (window, rows) = (fetch.header.window, fetch.header.window.intersect_rows(&plan.rows));
        let selectors = &selectors.fetches[fetch_index];
        if selectors.is_empty() || !is_included(fetch) || !source.has_rows(rows.clone()) {
            continue;
        }
        let reply = reply.insert(vec![Fp::ZERO; fetch.scheme.get_reply_share_length(fetch.header.is_narrow)]);
        let batches = fetch.scheme.list_batches(&fetch.header).into_iter().zip(selectors);
        for ((batch, selector), reply) in batches.zip(reply.chunks_mut(plan.code.get_group_codewords())) {
            pending.push(BatchScan { fetch_index, group: batch.group, window, rows: rows.clone(), selector, reply });
        }
    }
    for fetch_index in scan_batches(plan, pending, source) {
        replies[fetch_index] = None;
    }
    replies
}

/// Sweeps over the rows in blocks, none of which spans two index pages. Returns the fetches whose rows were unreadable.
fn scan_batches(plan: &PollPlan, mut pending: Vec<BatchScan<'_>>, source: &impl RowSource) -> Vec<usize> {
    let code = plan.code;
    pending.retain(|scan| !scan.rows.is_empty());
    pending.sort_by_key(|scan| Reverse(scan.rows.start));
    let (mut active, mut failed_fetches, mut start) = (Vec::<BatchScan<'_>>::new(), Vec::new(), 0);
    while let Some(first_row) = active.first().map(|_| start).or(pending.last().map(|scan| scan.rows.start)) {
        let limit =
            get_page_rows(code, first_row).end.min(first_row + (BLOCK_ELEMENTS / code.get_row_elements()) as u64);
        // The block has no row outside the windows, since the server may lack that row.
        let mut end = active.iter().map(|scan| scan.rows.end).fold(first_row, u64::max);
        while let Some(scan) = pending.pop_if(|scan| scan.rows.start <= end && scan.rows.start < limit) {
            end = end.max(scan.rows.end);
            active.push(scan);
        }
        let rows = first_row..end.min(limit);
        let expected_length = (rows.end - rows.start) as usize * code.get_row_elements();
        match source.read_rows(rows.clone()).filter(|elements| elements.len() == expected_length) {
            Some(mut elements) => {
                for row in plan.voided_rows.iter().flat_map(|voided| Window::from(rows.clone()).intersect_rows(voided))
                {
                    elements[(row - first_row) as usize * code.get_row_elements()..][..code.get_row_elements()]
                        .fill(Fp::ZERO);
                }
                scan_block(code, &rows, &elements, &mut active);
            }
            None => failed_fetches.extend(active.drain(..).map(|scan| scan.fetch_index)),
        }
        start = rows.end;
        active.retain(|scan| scan.rows.end > start);
    }
    failed_fetches
}

/// Adds the terms of `rows`, and of their part of an index page, to the replies of `scans`.
fn scan_block(code: Code, rows: &Range<u64>, elements: &[Fp], scans: &mut [BatchScan<'_>]) {
    let (row_count, codeword_count) = ((rows.end - rows.start) as usize, code.get_group_codewords());
    scans.sort_by_key(|scan| scan.group);
    for scans in scans.chunk_by_mut(|left, right| left.group == right.group) {
        let group_rows = elements[scans[0].group * codeword_count..].chunks(code.get_row_elements());
        let copy_codewords = |count| Vec::from_iter(group_rows.clone().map(|row| &row[..count])).concat();
        let codewords = if code.get_group_count() == 1 { elements } else { &copy_codewords(codeword_count) };
        let page_entries = copy_codewords(get_entry_codewords(code));
        for scans in scans.chunks_mut(PRODUCT_BATCHES) {
            let (mut weights, mut products) =
                (Matrix::zeros(scans.len(), row_count), Matrix::zeros(scans.len(), codeword_count));
            scans.iter().enumerate().for_each(|(index, scan)| scan.write_weights(rows, weights.row_mut(index)));
            multiply_matrices(
                weights.as_slice(),
                codewords,
                products.as_mut_slice(),
                scans.len(),
                row_count,
                codeword_count,
            );
            for (scan, product) in scans.iter_mut().zip(products.iter_rows()) {
                add_assign(scan.reply, product);
                scan.add_page_entries(code, rows, &page_entries);
            }
        }
    }
}

impl BatchScan<'_> {
    /// Writes `x[a] x[b]` for each of `block_rows` that is in the window to the zeros in `weights`.
    fn write_weights(&self, block_rows: &Range<u64>, weights: &mut [Fp]) {
        let rows = self.window.intersect_rows(block_rows);
        let mut weights =
            &mut weights[(rows.start - block_rows.start) as usize..(rows.end - block_rows.start) as usize];
        let [mut low_index, mut high_index] = get_entry_pair(rows.start - self.window.start);
        while !weights.is_empty() {
            let (run, remainder) = weights.split_at_mut((count_low_indices(high_index) - low_index).min(weights.len()));
            add_scaled(run, self.selector[high_index], &self.selector[low_index..][..run.len()]);
            (weights, low_index, high_index) = (remainder, 0, high_index + 1);
        }
    }

    fn add_page_entries(&mut self, code: Code, block_rows: &Range<u64>, page_entries: &[Fp]) {
        let (rows, entry_codewords) = (self.window.intersect_rows(block_rows), get_entry_codewords(code));
        let [low_index, high_index] = get_entry_pair(self.window.get_page_entry(code, rows.start));
        let weight = self.selector[low_index] * self.selector[high_index];
        let get_offset = |row_count: u64| row_count as usize * entry_codewords;
        let entries = &page_entries[get_offset(rows.start - block_rows.start)..get_offset(rows.end - block_rows.start)];
        add_scaled(&mut self.reply[get_offset(rows.start % get_page_length(code))..][..entries.len()], weight, entries);
    }
}
