//! The local product of the selector shares and the stored code shares.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use qpost_field::{Fp, add_assign, add_scaled, multiply_matrices};
use qpost_protocol::code::Code;
use qpost_protocol::selector::{count_low_indices, get_entry_pair};
use qpost_protocol::table::LineIndex;
use qpost_protocol::window::{ResidueClass, StridedRange, intersect_rows};

use super::page_scan::{PageRows, has_page_rows, list_page_ranges};
use super::plan::{PlannedFetch, PollPlan};
use super::rows::{ClassRows, PlannedRows, RowSource};
use super::selectors::SelectorShares;

/// The most stored elements that are in memory at once.
const BLOCK_ELEMENTS: usize = 1 << 20;
/// The most rows of a block. Each block streams every selector and reply through the cache.
const BLOCK_ROWS: u64 = 768;
/// The most batches in one matrix product. Their weights and a block fit an L2 cache of 1 MB.
const PRODUCT_BATCHES: usize = 120;

/// The scan of one range of a window, for one batch of its fetch.
struct BatchScan<'a> {
    fetch_index: usize,
    batch_index: usize,
    group: usize,
    /// It has only rows of the plan.
    range: StridedRange,
    selector: &'a [Fp],
}

/// This server's share of the reply to each fetch, unless it must not reply.
type ReplyShares = [Option<Vec<Fp>>];

/// Iterates over the ranges of the window of `fetch`, without the rows that are not in `stored_rows`.
fn iter_stored_ranges(fetch: &PlannedFetch, stored_rows: &Range<u64>) -> impl Iterator<Item = StridedRange> {
    fetch.header.window.iter_ranges(&fetch.scheme.levels, fetch.id.round).map(|range| range.clip_rows(stored_rows))
}

/// Returns whether `has_rows` holds for all that the scan of `fetch` reads of `stored_rows` and `lines`. The window must be valid.
pub fn has_window_rows(
    fetch: &PlannedFetch,
    stored_rows: &Range<u64>,
    lines: &LineIndex,
    has_rows: impl Fn(Range<u64>) -> bool,
) -> bool {
    iter_stored_ranges(fetch, stored_rows).all(|StridedRange { class, indices, .. }| {
        indices.is_empty() || has_rows(class.get_row(indices.start)..class.get_row(indices.end - 1) + 1)
    }) && has_page_rows(&fetch.header.window.pages, stored_rows, lines, has_rows)
}

/// Returns this server's share of the reply to each fetch. It blocks, and reads a row once per residue class.
///
/// The share is `None` unless the server has the fetch's selectors and every row of its window. Any other value would be
/// an error that depends on the selector, and the gateway sees errors.
pub fn scan_windows(
    plan: &PollPlan,
    selectors: &SelectorShares,
    source: &(impl RowSource + Sync),
) -> Vec<Option<Vec<Fp>>> {
    let source = &PlannedRows { plan, source };
    let create_reply = |(fetch, selectors): (&PlannedFetch, &Vec<_>)| {
        (!selectors.is_empty() && has_window_rows(fetch, &plan.rows, &plan.lines, |rows| source.has_rows(rows)))
            .then(|| vec![Fp::ZERO; fetch.scheme.get_reply_share_length(plan.get_width(fetch))])
    };
    let mut replies = Vec::from_iter(plan.fetches.iter().zip(&selectors.fetches).map(create_reply));
    let (mut scans_by_class, mut scans_by_series) =
        (BTreeMap::<ResidueClass, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for (fetch_index, fetch) in plan.fetches.iter().enumerate().filter(|&(index, _)| replies[index].is_some()) {
        let batches = fetch.scheme.list_batches(plan.get_width(fetch)).into_iter().zip(&selectors.fetches[fetch_index]);
        for (batch_index, (batch, selector)) in batches.enumerate() {
            let create_scan = |range| BatchScan { fetch_index, batch_index, group: batch.group, range, selector };
            for range in iter_stored_ranges(fetch, &plan.rows) {
                scans_by_class.entry(range.class).or_default().push(create_scan(range));
            }
            for (series, range) in list_page_ranges(fetch) {
                scans_by_series.entry(series).or_default().push(create_scan(range));
            }
        }
    }
    for (class, scans) in scans_by_class {
        scan_blocks(plan.code, scans, &ClassRows { class, source }, &mut replies);
    }
    for (series, scans) in scans_by_series {
        scan_blocks(plan.code, scans, &PageRows::new(plan, series, source), &mut replies);
    }
    replies
}

/// Reads the rows of `pending` in blocks, and adds their terms to `replies`. Removes the share
/// of each fetch with an unreadable block from `replies`.
fn scan_blocks(code: Code, mut pending: Vec<BatchScan<'_>>, source: &impl RowSource, replies: &mut ReplyShares) {
    pending.retain(|scan| !scan.range.indices.is_empty());
    pending.sort_by_key(|scan| Reverse(scan.range.indices.start));
    let (mut active, mut start, mut buffer) = (Vec::<BatchScan<'_>>::new(), 0, Vec::new());
    let block_rows = BLOCK_ROWS.min((BLOCK_ELEMENTS / code.get_row_elements()) as u64);
    while let Some(first) = active.first().map(|_| start).or(pending.last().map(|scan| scan.range.indices.start)) {
        let limit = first + block_rows;
        // The block has no row outside the windows, since the server may lack that row.
        let mut end = active.iter().map(|scan| scan.range.indices.end).fold(first, u64::max);
        while let Some(scan) = pending.pop_if(|scan| scan.range.indices.start <= end.min(limit - 1)) {
            end = end.max(scan.range.indices.end);
            active.push(scan);
        }
        let indices = first..end.min(limit);
        match source.read_rows(indices.clone()) {
            Some(elements) => scan_row_block(code, &indices, &elements, &mut active, replies, &mut buffer),
            None => active.drain(..).for_each(|scan| replies[scan.fetch_index] = None),
        }
        start = indices.end;
        active.retain(|scan| scan.range.indices.end > start);
    }
}

/// Adds the terms of the rows with `indices` to the `replies` of `scans`. It overwrites `buffer`.
fn scan_row_block(
    code: Code,
    indices: &Range<u64>,
    elements: &[Fp],
    scans: &mut [BatchScan<'_>],
    replies: &mut ReplyShares,
    buffer: &mut Vec<Fp>,
) {
    let (row_count, codeword_count) = ((indices.end - indices.start) as usize, code.get_group_codewords());
    scans.sort_by_key(|scan| scan.group);
    for scans in scans.chunk_by(|left, right| left.group == right.group) {
        let group_rows = elements[scans[0].group * codeword_count..].chunks(code.get_row_elements());
        let copy_codewords = || Vec::from_iter(group_rows.map(|row| &row[..codeword_count])).concat();
        let codewords = if code.get_group_count() == 1 { elements } else { &copy_codewords() };
        for scans in scans.chunks(PRODUCT_BATCHES) {
            buffer.clear();
            buffer.resize(scans.len() * (row_count + codeword_count), Fp::ZERO);
            let (weights, products) = buffer.split_at_mut(scans.len() * row_count);
            for (scan, weights) in scans.iter().zip(weights.chunks_mut(row_count)) {
                scan.write_weights(indices, weights);
            }
            multiply_matrices(weights, codewords, products, scans.len(), row_count, codeword_count);
            for (scan, product) in scans.iter().zip(products.chunks(codeword_count)) {
                scan.find_reply(code, replies).into_iter().for_each(|reply| add_assign(reply, product));
            }
        }
    }
}

impl BatchScan<'_> {
    /// Returns the batch's part of its fetch's share in `replies`.
    fn find_reply<'a>(&self, code: Code, replies: &'a mut ReplyShares) -> Option<&'a mut [Fp]> {
        replies[self.fetch_index].as_mut()?.chunks_mut(code.get_group_codewords()).nth(self.batch_index)
    }

    /// Writes `x[a] x[b]` for each of `block_indices` that is in the range to the zeros in `weights`.
    fn write_weights(&self, block_indices: &Range<u64>, weights: &mut [Fp]) {
        let indices = intersect_rows(&self.range.indices, block_indices);
        let mut weights =
            &mut weights[(indices.start - block_indices.start) as usize..(indices.end - block_indices.start) as usize];
        let [mut low_index, mut high_index] =
            get_entry_pair(self.range.first_entry + indices.start - self.range.indices.start);
        while !weights.is_empty() {
            let (run, remainder) = weights.split_at_mut((count_low_indices(high_index) - low_index).min(weights.len()));
            add_scaled(run, self.selector[high_index], &self.selector[low_index..][..run.len()]);
            (weights, low_index, high_index) = (remainder, 0, high_index + 1);
        }
    }
}
