//! The local product of the selector shares and the stored code shares.

use std::cmp::Reverse;
use std::ops::Range;

use qpost_field::{Fp, add_assign, add_scaled, multiply_matrices};
use qpost_protocol::code::Code;
use qpost_protocol::index::{get_entry_codewords, get_page_length, get_page_rows};
use qpost_protocol::window::{Window, count_low_indices, get_entry_pair};

use super::plan::{PlannedFetch, PollPlan};
use super::rows::{PlannedRows, RowSource, SampledRows};
use super::selectors::SelectorShares;

/// The most stored elements that are in memory at once.
const BLOCK_ELEMENTS: usize = 1 << 20;
/// The most rows of a block of several index pages. Each block streams every selector and reply through the cache.
const BLOCK_ROWS: u64 = 768;
/// The most batches in one matrix product. Their weights and a block fit an L2 cache of 1 MB.
const PRODUCT_BATCHES: usize = 120;

/// The consecutive rows of a window, or its sample, in which indices take the role of rows.
#[derive(Clone)]
struct Part {
    window: Window,
    /// The rows of `window` that are in the plan.
    rows: Range<u64>,
    /// The entry of `window.start`.
    first_entry: u64,
    has_pages: bool,
}

/// The scan of one batch of a fetch.
struct BatchScan<'a> {
    fetch_index: usize,
    group: usize,
    part: Part,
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
    let create_reply = |(fetch, selectors): (&PlannedFetch, &Vec<_>)| {
        (!selectors.is_empty() && is_included(fetch))
            .then(|| vec![Fp::ZERO; fetch.scheme.get_reply_share_length(fetch.header.is_narrow)])
    };
    let mut replies = Vec::from_iter(plan.fetches.iter().zip(&selectors.fetches).map(create_reply));
    let Some(round) = plan.fetches.first().map(|fetch| fetch.id.round) else { return replies };
    let source = &PlannedRows { plan, source };
    let sampled_rows = SampledRows { sample: Window::default().get_sample(round), source };
    scan_parts(plan, selectors, &mut replies, &sampled_rows, |window| {
        let (sample, first_entry) = (window.get_sample(round), window.get_first_sample_entry(plan.code));
        Part { rows: sample.intersect_rows(&plan.rows), window: sample.indices.into(), first_entry, has_pages: false }
    });
    scan_parts(plan, selectors, &mut replies, source, |window| Part {
        window,
        rows: window.intersect_rows(&plan.rows),
        first_entry: 0,
        has_pages: true,
    });
    replies
}

/// Adds the terms of one part of each window to its share in `replies`, or removes the share if a row is unreadable.
fn scan_parts(
    plan: &PollPlan,
    selectors: &SelectorShares,
    replies: &mut [Option<Vec<Fp>>],
    source: &impl RowSource,
    get_part: impl Fn(Window) -> Part,
) {
    let mut pending = Vec::new();
    for (fetch_index, (fetch, reply)) in plan.fetches.iter().zip(&mut *replies).enumerate() {
        let part = get_part(fetch.header.window);
        reply.take_if(|_| !source.has_rows(part.rows.clone()));
        let Some(reply) = reply else { continue };
        let batches = fetch.scheme.list_batches(&fetch.header).into_iter().zip(&selectors.fetches[fetch_index]);
        for ((batch, selector), reply) in batches.zip(reply.chunks_mut(plan.code.get_group_codewords())) {
            pending.push(BatchScan { fetch_index, group: batch.group, part: part.clone(), selector, reply });
        }
    }
    for fetch_index in scan_batches(plan.code, pending, source) {
        replies[fetch_index] = None;
    }
}

/// Sweeps over the rows in blocks. Returns the fetches whose rows were unreadable.
fn scan_batches(code: Code, mut pending: Vec<BatchScan<'_>>, source: &impl RowSource) -> Vec<usize> {
    pending.retain(|scan| !scan.part.rows.is_empty());
    pending.sort_by_key(|scan| Reverse(scan.part.rows.start));
    let (mut active, mut failed_fetches, mut start) = (Vec::<BatchScan<'_>>::new(), Vec::new(), 0);
    let (page_count, mut buffer) = ((BLOCK_ROWS / get_page_length(code)).max(1), Vec::new());
    while let Some(first_row) = active.first().map(|_| start).or(pending.last().map(|scan| scan.part.rows.start)) {
        let limit = (get_page_rows(code, first_row).start + page_count * get_page_length(code))
            .min(first_row + (BLOCK_ELEMENTS / code.get_row_elements()) as u64);
        // The block has no row outside the windows, since the server may lack that row.
        let mut end = active.iter().map(|scan| scan.part.rows.end).fold(first_row, u64::max);
        while let Some(scan) = pending.pop_if(|scan| scan.part.rows.start <= end && scan.part.rows.start < limit) {
            end = end.max(scan.part.rows.end);
            active.push(scan);
        }
        let rows = first_row..end.min(limit);
        match source.read_rows(rows.clone()) {
            Some(elements) => scan_block(code, &rows, &elements, &mut active, &mut buffer),
            None => failed_fetches.extend(active.drain(..).map(|scan| scan.fetch_index)),
        }
        start = rows.end;
        active.retain(|scan| scan.part.rows.end > start);
    }
    failed_fetches
}

/// Adds the terms of `rows`, and of their parts of index pages, to the replies of `scans`. It overwrites `buffer`.
fn scan_block(code: Code, rows: &Range<u64>, elements: &[Fp], scans: &mut [BatchScan<'_>], buffer: &mut Vec<Fp>) {
    let (row_count, codeword_count) = ((rows.end - rows.start) as usize, code.get_group_codewords());
    scans.sort_by_key(|scan| scan.group);
    for scans in scans.chunk_by_mut(|left, right| left.group == right.group) {
        let group_rows = elements[scans[0].group * codeword_count..].chunks(code.get_row_elements());
        let copy_codewords = |count| Vec::from_iter(group_rows.clone().map(|row| &row[..count])).concat();
        let codewords = if code.get_group_count() == 1 { elements } else { &copy_codewords(codeword_count) };
        let page_entries = copy_codewords(get_entry_codewords(code));
        for scans in scans.chunks_mut(PRODUCT_BATCHES) {
            buffer.clear();
            buffer.resize(scans.len() * (row_count + codeword_count), Fp::ZERO);
            let (weights, products) = buffer.split_at_mut(scans.len() * row_count);
            scans
                .iter()
                .zip(weights.chunks_mut(row_count))
                .for_each(|(scan, weights)| scan.write_weights(rows, weights));
            multiply_matrices(weights, codewords, products, scans.len(), row_count, codeword_count);
            for (scan, product) in scans.iter_mut().zip(products.chunks(codeword_count)) {
                add_assign(scan.reply, product);
                if scan.part.has_pages {
                    scan.add_page_entries(code, rows, &page_entries);
                }
            }
        }
    }
}

impl BatchScan<'_> {
    /// Writes `x[a] x[b]` for each of `block_rows` that is in the window to the zeros in `weights`.
    fn write_weights(&self, block_rows: &Range<u64>, weights: &mut [Fp]) {
        let rows = self.part.window.intersect_rows(block_rows);
        let mut weights =
            &mut weights[(rows.start - block_rows.start) as usize..(rows.end - block_rows.start) as usize];
        let [mut low_index, mut high_index] =
            get_entry_pair(self.part.first_entry + rows.start - self.part.window.start);
        while !weights.is_empty() {
            let (run, remainder) = weights.split_at_mut((count_low_indices(high_index) - low_index).min(weights.len()));
            add_scaled(run, self.selector[high_index], &self.selector[low_index..][..run.len()]);
            (weights, low_index, high_index) = (remainder, 0, high_index + 1);
        }
    }

    fn add_page_entries(&mut self, code: Code, block_rows: &Range<u64>, page_entries: &[Fp]) {
        let (mut rows, entry_codewords) = (self.part.window.intersect_rows(block_rows), get_entry_codewords(code));
        let get_offset = |row_count: u64| row_count as usize * entry_codewords;
        while !rows.is_empty() {
            let [low_index, high_index] = get_entry_pair(self.part.window.get_page_entry(code, rows.start));
            let (weight, page_rows) =
                (self.selector[low_index] * self.selector[high_index], get_page_rows(code, rows.start));
            let entries = &page_entries
                [get_offset(rows.start - block_rows.start)..get_offset(rows.end.min(page_rows.end) - block_rows.start)];
            add_scaled(&mut self.reply[get_offset(rows.start - page_rows.start)..][..entries.len()], weight, entries);
            rows.start = page_rows.end;
        }
    }
}
